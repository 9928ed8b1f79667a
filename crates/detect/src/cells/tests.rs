//! Every level of vector instructions gives the same messages, and the clusters that trying all pairs gives.
//! The traffic is made for the weak spots of coarse positions. `crates/reference/tests` has the plainer kind.

use bytes::Bytes;
use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX, METRES_PER_E7};
use convoy_core::{Point, Segment, Settings};
use fearless_simd::Level;
use rand::prelude::*;
use rayon::prelude::*;

use super::part::cluster_at;
use super::scale::Scale;
use super::scatter::scatter_at;
use super::sets::Sets;
use super::{Label, NO_LABEL, Plan, stitch};
use crate::local::exchange;

/// All that this processor has.
fn levels() -> Vec<Level> {
    let mut levels = vec![Level::baseline(), Level::new()];
    #[cfg(target_arch = "x86_64")]
    {
        levels.extend(Level::new().as_sse4_2().map(Level::Sse4_2));
        levels.extend(Level::new().as_avx2().map(Level::Avx2));
    }
    levels
}

/// Patches at the edge between two strips. Some ends lie where coarse positions wrap around.
fn traffic(rng: &mut StdRng, radius_m: f64) -> Vec<Segment> {
    let scale = Scale::new(radius_m);
    let lat_e7 =
        *[0, 480_000_000, LAT_E7_MAX - 9_000_000, 9_000_000 - LAT_E7_MAX].choose(rng).unwrap();
    let lon_e7 = *[0, 110_000_000, LON_E7_MAX - 1].choose(rng).unwrap();
    let origin = Point { lat_e7: scale.strip_of(lat_e7) << scale.strip_bits(), lon_e7 };
    let turn_m = f64::from(1 << (16 + scale.unit_bits)) * METRES_PER_E7;
    let mut segments = Vec::new();
    for _ in 0..rng.random_range(1..5) {
        let sides_m = [(); 2].map(|()| radius_m * [0.3, 3.0, 12.0, 60.0].choose(rng).unwrap());
        let travels_m = [0.0, 0.0, 0.0, 0.17 * turn_m, 0.19 * turn_m, turn_m];
        let travels_m = [(); 2].map(|()| *travels_m.choose(rng).unwrap());
        let way = *[[1.0, 0.0], [0.0, -origin.lat().signum()]].choose(rng).unwrap();
        let slack_share = *[0.0, 0.02, 0.3].choose(rng).unwrap();
        for _ in 0..*[20, 100, 600].choose(rng).unwrap() {
            let mean = origin.moved_m(sides_m.map(|side_m| side_m * rng.random_range(-0.5..0.5)));
            let end = mean.moved_m(way.map({
                let travel_m = *travels_m.choose(rng).unwrap();
                move |share| share * travel_m
            }));
            let has_slack = rng.random_bool(slack_share);
            let slack =
                Segment::SLACK_MAX.map(|most| rng.random_range(0..=most) * u16::from(has_slack));
            let ends = [*[mean, end].choose(rng).unwrap(), end];
            segments.push(Segment { ends, mean, slack, jumps: 0 });
        }
    }
    segments
}

fn labels_by_all_pairs(settings: &Settings, segments: &[Segment]) -> Vec<Label> {
    let mut sets = Sets::new(segments.len());
    for (a, segment) in (0..).zip(segments) {
        for b in (0..a).filter(|&b| segment.is_neighbour(&segments[b as usize], settings.radius_m))
        {
            sets.join(a, b);
        }
    }
    let roots = Vec::from_iter((0..segments.len() as u32).map(|member| sets.root(member)));
    let mut sizes = vec![0; segments.len()];
    roots.iter().for_each(|&root| sizes[root as usize] += 1);
    let label =
        |root: u32| if sizes[root as usize] >= settings.group_size { root } else { NO_LABEL };
    roots.into_iter().map(label).collect()
}

/// The parcels of one source, and its labels.
fn run(
    level: Level,
    settings: &Settings,
    plan: &Plan,
    segments: &[Segment],
) -> (Vec<Bytes>, Vec<Label>) {
    let keys = Vec::from_iter(0..segments.len() as u32);
    let (parcels, routing) = scatter_at(level, plan, segments, &keys);
    let cluster = |parcel| cluster_at(level, settings, std::slice::from_ref(parcel), &[]);
    let (parts, boundaries): (Vec<_>, Vec<_>) = parcels.iter().map(cluster).unzip();
    let replies = parts.into_iter().zip(stitch(settings, &boundaries));
    let replies = exchange(replies.map(|(part, stitched)| part.labels(&stitched)).collect());
    (parcels, routing.gather(&replies[0]))
}

#[test]
fn every_level_finds_the_links_that_trying_all_pairs_finds() {
    (0..400).into_par_iter().for_each(|seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let radius_m = *[1.0, 20.0, 60.0, 90.0, 92.0, 1_000.0].choose(rng).unwrap();
        let settings = Settings { radius_m, group_size: 2, ..Settings::default() };
        let segments = traffic(rng, radius_m);
        let sample = Vec::from_iter(segments.iter().step_by(9).map(|it| it.mean));
        let plan = Plan::balance(&settings, &sample, *[1, 1, 3].choose(rng).unwrap());
        let first = run(Level::baseline(), &settings, &plan, &segments);
        assert!(first.1 == labels_by_all_pairs(&settings, &segments), "seed {seed}");
        for level in levels() {
            assert!(run(level, &settings, &plan, &segments) == first, "seed {seed}, {level:?}");
        }
    });
}
