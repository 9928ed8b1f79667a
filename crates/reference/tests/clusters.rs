//! Clustering in cells gives the reference's clusters, whatever the plan. A failure names its seed.

use bytes::Bytes;
use convoy_core::{Point, Segment, Settings};
use convoy_detect::cells::{self, Label, Plan};
use rand::prelude::*;
use rayon::prelude::*;

mod common;
#[path = "common/labels.rs"]
mod labels;
use common::{moved, random_origin, seeds};
use labels::{column, expected_labels};

struct Case {
    settings: Settings,
    segments: Vec<Segment>,
    keys: Vec<u32>,
    plan: Plan,
    shards: usize,
}

struct Run {
    labels: Vec<Label>,
    /// The segments that each part owned.
    owned: Vec<usize>,
    sent_bytes: usize,
    boundary_bytes: usize,
}

/// Adds one patch of traffic. Lengths are in radii.
fn add_patch(rng: &mut StdRng, origin: Point, radius_m: f64, segments: &mut Vec<Segment>) {
    let mut pick = |choices: &[f64]| *choices.choose(rng).unwrap() * radius_m;
    let (away_m, travel_m) = (pick(&[0.0, 2.0, 20.0]), pick(&[0.0, 4.0, 12.0]));
    let sides_m = [pick(&[0.0, 0.5, 2.0, 10.0, 80.0]), pick(&[0.0, 0.5, 2.0, 10.0, 30.0])];
    let stray_m = pick(&[0.0, 0.0, 0.5, 3.0, 20.0]);
    let (behind_m, blur_m) = (pick(&[0.0, 12.0]), pick(&[0.0, 0.0, 1.0, 6.0]));
    // A lattice makes ties, and distances within a rounding of the reach.
    let pitch_m = pick(&[1e-6, 1e-6, 0.5, 1.0, Segment::reach_m(1.0, 0)]);
    let slacks = [0.0..=0.0, 0.0..=0.05, 0.0..=1.0, 1.0..=1.0].choose(rng).unwrap().clone();
    let count = *[3, 30, 100, 300, 1_000].choose(rng).unwrap();
    let offset = |rng: &mut StdRng, sides_m: [f64; 2]| {
        sides_m.map(|side_m| (rng.random_range(-0.5..0.5) * side_m / pitch_m).round() * pitch_m)
    };
    let (centre, travel) = (moved(origin, offset(rng, [away_m; 2])), offset(rng, [travel_m; 2]));
    let behind = offset(rng, [behind_m; 2]);
    for _ in 0..count {
        let start = moved(centre, offset(rng, sides_m));
        let end = moved(moved(start, travel), offset(rng, [stray_m; 2]));
        let mean = moved(moved(start, behind), offset(rng, [blur_m; 2]));
        let slack = Segment::SLACK_MAX
            .map(|most| (f64::from(most) * rng.random_range(slacks.clone())) as u16);
        segments.push(Segment { ends: [start, end], mean, slack, jumps: 0 });
    }
}

type Sent = ((Vec<Bytes>, Vec<Bytes>), cells::Routing);

impl Case {
    fn new(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let settings = Settings {
            radius_m: *[1.0, 25.0, 60.0, 60.0, 1_000.0].choose(rng).unwrap(),
            density: *[2, 3, 3, 3, 3, 4, 5, 9, 40].choose(rng).unwrap(),
            group_size: rng.random_range(2..8),
            ..Settings::default()
        };
        let mut segments = Vec::new();
        for _ in 0..rng.random_range(1..3) {
            let origin = random_origin(rng);
            for _ in 0..rng.random_range(0..7) {
                add_patch(rng, origin, settings.radius_m, &mut segments);
            }
        }
        segments.shuffle(rng);
        let stride = *[1, 12, 300_000].choose(rng).unwrap();
        let mut keys: Vec<u32> = (0..segments.len() as u32).map(|index| index * stride).collect();
        if rng.random() {
            keys.shuffle(rng);
        }
        // A tiny sample gives cuts in arbitrary places.
        let count = *[0, 2, 8, 30, 500].choose(rng).unwrap();
        let sample: Vec<_> = segments.choose_multiple(rng, count).map(|s| s.mean).collect();
        let plan = Plan::balance(&settings, &sample, *[1, 2, 3, 6, 17, 60].choose(rng).unwrap());
        Self { settings, segments, keys, plan, shards: rng.random_range(1..6) }
    }

    fn labels(&self) -> Vec<Label> {
        self.run().labels
    }

    fn run(&self) -> Run {
        self.run_from(None)
    }

    /// One source's messages, amendments and routing. With `wrong`, that share of what it first
    /// sends is misplaced, missing or one too many.
    fn send(&self, segments: &[Segment], keys: &[u32], wrong: Option<f64>) -> Sent {
        let plan = &self.plan;
        let Some(wrong) = wrong else {
            let (first, routing) = cells::scatter(plan, segments, keys);
            return ((first, vec![Bytes::new(); plan.parts()]), routing);
        };
        let (rng, mut early) = (&mut StdRng::seed_from_u64(keys[0].into()), Vec::new());
        let mut replaced = Vec::new();
        for (&segment, &key) in segments.iter().zip(keys) {
            let other = *self.segments.choose(rng).unwrap();
            let fault = rng.random_bool(wrong).then(|| rng.random_range(0..3));
            // The list may also name a key twice, or one that was not sent or has not changed.
            if fault == Some(0) || (fault.is_some() && key % 3 == 0) {
                replaced.extend(std::iter::repeat_n(key, 1 + key as usize % 2));
            }
            // The one too many may have the next vehicle's key.
            replaced.extend((fault == Some(1)).then_some(key + 1));
            match fault {
                None => early.push((segment, key)),
                Some(0) => early.push((other, key)),
                Some(1) => early.extend([(segment, key), (other, key + 1)]),
                Some(_) => {}
            }
        }
        let early: (Vec<_>, Vec<_>) = early.into_iter().unzip();
        let (first, routing) = cells::scatter(plan, &early.0, &early.1);
        let (amendments, routing) =
            cells::amend(plan, &routing, &early.1, &replaced, (segments, keys));
        ((first, amendments), routing)
    }

    fn run_from(&self, wrong: Option<f64>) -> Run {
        let Self { settings, plan, .. } = self;
        let len = self.segments.len().div_ceil(self.shards).max(1);
        let ((sent, amendments), routings): ((Vec<_>, Vec<_>), Vec<_>) =
            (self.segments.chunks(len).zip(self.keys.chunks(len)))
                .map(|(segments, keys)| self.send(segments, keys, wrong))
                .unzip();
        let (parts, boundaries): (Vec<_>, Vec<_>) = (0..plan.parts())
            .map(|part| {
                cells::cluster(
                    settings,
                    plan,
                    part,
                    &column(&sent, part),
                    &column(&amendments, part),
                )
            })
            .unzip();
        let owned: Vec<_> = parts.iter().map(cells::Clustered::owned).collect();
        assert_eq!(owned.iter().sum::<usize>(), self.segments.len());
        let stitched = cells::stitch(settings, &boundaries);
        let replies: Vec<_> = parts
            .into_iter()
            .zip(stitched)
            .map(|(part, stitched)| part.labels(&stitched))
            .collect();
        let gather =
            |(shard, routing): (usize, &cells::Routing)| routing.gather(&column(&replies, shard));
        Run {
            labels: routings.iter().enumerate().flat_map(gather).collect(),
            owned,
            sent_bytes: sent.iter().flatten().map(|message| message.len()).sum(),
            boundary_bytes: boundaries.iter().map(|message| message.len()).sum(),
        }
    }

    fn expected(&self) -> Vec<Label> {
        expected_labels(&self.settings, &self.segments, &self.keys)
    }
}

#[test]
fn any_plan_gives_the_references_clusters() {
    seeds(1_000).into_par_iter().for_each(|seed| {
        let case = Case::new(seed);
        assert!(case.labels() == case.expected(), "seed {seed}");
    });
}

#[test]
fn an_amended_scatter_gives_the_references_clusters() {
    seeds(1_000).into_par_iter().for_each(|seed| {
        let (mut case, wrong) = (Case::new(seed), [0.0, 0.02, 0.3, 1.0][seed as usize % 4]);
        case.keys.sort_unstable();
        assert!(case.run_from(Some(wrong)).labels == case.expected(), "seed {seed}");
    });
}

#[test]
fn a_narrowed_halo_is_caught() {
    for chained in [true, false] {
        let caught = (0..1_000).into_par_iter().any(|seed| {
            let case = Case::new(seed);
            let case = Case { plan: case.plan.clone().with_halo_scaled(0.5), ..case };
            (case.settings.density <= 3) == chained && case.labels() != case.expected()
        });
        assert!(caught);
    }
}

/// 100,000 standing vehicles in two squares whose centres are `apart_m` apart, in six parts.
fn crowds(density: u32, side_m: f64, apart_m: f64) -> Run {
    let (rng, origin) = (&mut StdRng::seed_from_u64(0), Point::from_degrees(53.5, 9.9));
    let settings = Settings { density, ..Settings::default() };
    let segment = |key: &u32| {
        let centre = moved(origin, [0.0, f64::from(key % 2) * apart_m]);
        let place = moved(centre, [0; 2].map(|_| rng.random_range(-0.5..0.5) * side_m));
        Segment::standing(place)
    };
    let keys: Vec<u32> = (0..100_000).collect();
    let segments: Vec<_> = keys.iter().map(segment).collect();
    let sample: Vec<_> = segments[..4_000].iter().map(|segment| segment.ends[0]).collect();
    Case { settings, segments, keys, plan: Plan::balance(&settings, &sample, 6), shards: 4 }.run()
}

#[test]
fn a_wide_hot_spot_is_shared() {
    let run = crowds(3, 1_000.0, 0.0);
    assert!(run.labels.iter().all(|&label| label == 0));
    assert!(run.owned.iter().all(|&owned| owned < 25_000), "{:?}", run.owned);
    assert!(run.boundary_bytes < 1_000, "{}", run.boundary_bytes);
}

#[test]
fn a_tight_hot_spot_is_not_copied_across_cuts() {
    for (density, side_m) in [(3, 100.0), (3, 0.0), (20, 100.0), (20, 0.0)] {
        let run = crowds(density, side_m, 0.0);
        assert!(run.labels.iter().all(|&label| label == 0));
        assert!(run.owned.iter().any(|&owned| owned > 99_000), "{:?}", run.owned);
        assert!(density > 3 || run.sent_bytes < 500_000, "{}", run.sent_bytes);
    }
}

#[test]
fn crowds_just_out_of_reach_stay_apart_in_a_small_summary() {
    for (side_m, apart_m) in [(100.0, 161.51), (0.0, 61.43)] {
        let run = crowds(3, side_m, apart_m);
        assert!(run.labels.iter().zip(0..).all(|(&label, key)| label == key % 2));
        assert!(run.boundary_bytes < 1_000, "{}", run.boundary_bytes);
    }
    assert!(crowds(3, 0.0, 61.39).labels.iter().all(|&label| label == 0));
}

#[test]
fn cells_tile_the_map() {
    for seed in seeds(100) {
        let cells = Case::new(seed).plan.cells();
        let area: f64 = cells.iter().map(|c| (c.north - c.south) * (c.east - c.west)).sum();
        assert!((area - 170.0 * 360.0).abs() < 1e-6, "seed {seed}");
        assert!(cells.iter().all(|c| c.south <= c.north && c.west <= c.east), "seed {seed}");
    }
}

#[test]
fn bands_give_the_clusters_of_the_whole() {
    fn by_first_member<T: Ord>(clusters: Vec<Option<T>>) -> Vec<Option<usize>> {
        let mut firsts = std::collections::BTreeMap::new();
        (0..).zip(clusters).map(|(at, it)| Some(*firsts.entry(it?).or_insert(at))).collect()
    }
    (0..200).into_par_iter().for_each(|seed| {
        let Case { settings, segments, .. } = Case::new(seed);
        let whole = convoy_reference::dbscan(&settings, &segments);
        let segments = Vec::from_iter(segments.into_iter().map(Some));
        let in_bands = convoy_reference::dbscan_in_bands(&settings, &segments, 1);
        assert!(by_first_member(in_bands) == by_first_member(whole), "seed {seed}");
    });
}
