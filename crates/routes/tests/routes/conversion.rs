//! What the first start after release 0.3.0 must do before its node takes positions.

use std::time::Duration;

use convoy_core::Point;
use convoy_routes::Knowledge;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

/// A part of that release's model: places of four routes each, which wander for about 15 km.
fn former_part(places: u32) -> Vec<u8> {
    let mut rng = StdRng::seed_from_u64(1);
    let place = |id: u32| {
        let [lat, lon] = [48.0, 11.0].map(|least| least + rng.random_range(0.0..1.0));
        let route = |number: u16| {
            let mut spot = [0_i16; 2];
            let knots = Vec::from_iter((0..30_u16).map(|knot| {
                let knot = (spot, 500 * knot, 40 * knot);
                spot[rng.random_range(0..2)] += if number < 2 { 500 } else { -500 };
                knot
            }));
            let times = (&[0_u16; 0][..], &[0_u16; 0][..], 0_u8, None::<u8>, 0_f32, [0_u16; 24]);
            let line = (knots, 1_f32, 1_f32, times);
            (number, 5_f32, 0_f32, line, [0_f32; 3], true, &[0_f32; 0][..])
        };
        let (routes, counts) = (Vec::from_iter((0..4).map(route)), (false, [0_f32; 2], [0_u8; 3]));
        let rest = (None::<u8>, 0_f32, &[0_u32; 0][..]);
        (id, Point::from_degrees(lat, lon), [0_f32; 2], routes, counts, rest)
    };
    postcard::to_stdvec(&(3_u8, Vec::from_iter((0..places).map(place)))).unwrap()
}

/// Loads a model, and says how much of this thread's time that took.
fn load(head: &[u8], parts: &[Vec<u8>]) -> (Knowledge, Duration) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (start, (mut knowledge, _)) = (now(), Knowledge::load_head(head).unwrap());
    parts.iter().for_each(|part| knowledge.load_part(part).unwrap());
    (knowledge, now() - start)
}

#[test]
#[should_panic(expected = "K31")]
fn open_k31_a_model_of_release_0_3_0_loads_about_as_quickly_as_any() {
    let (model, first) = load(include_bytes!("../inputs/0.3.0/head"), &[former_part(1_000)]);
    assert!(model.model().bytes() > 2 << 20, "the routes were not learned");
    let parts = Vec::from_iter((0..model.parts()).map(|number| model.save_part(number)));
    let (_, later) = load(&model.save_head(), &parts);
    assert!(
        first < 3 * later,
        "K31: the first start waits for the conversion: {first:?}, {later:?}"
    );
}
