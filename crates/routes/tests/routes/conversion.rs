//! What the first start after release 0.3.0 must do before its node takes positions.

use convoy_core::Point;
use convoy_routes::Knowledge;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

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

#[test]
fn a_model_of_release_0_3_0_is_converted_as_it_loads() {
    let (mut model, _) = Knowledge::load_head(include_bytes!("../inputs/0.3.0/head")).unwrap();
    model.load_part(&former_part(1_000)).unwrap();
    assert!(model.model().bytes() > 2 << 20, "the routes were not learned");
}
