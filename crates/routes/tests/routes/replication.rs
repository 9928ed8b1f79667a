//! What the cluster relies on, on the generator's traffic.

use convoy_core::{Fix, Millis, Segment, Settings, Slice, TripEvent};
use convoy_routes::local::Scorer;
use convoy_routes::{Assessment, Fleet, Knowledge, Lesson, ShardFleet, Trips, merge_events};
use convoy_traffic::{Preset, TrafficOptions, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::run;

const START_MS: Millis = 1_780_300_800_000;

/// A fleet as it might have been before some of its fixes came: with segments missing or elsewhere,
/// shorter views, and a vehicle whose segment a later fix takes away.
struct Unfinished<'a> {
    whole: &'a ShardFleet<'a>,
    /// Each one's index in the whole, and how many of its fixes are still to come.
    vehicles: Vec<(Option<usize>, usize)>,
    keys: Vec<u32>,
    segments: Vec<Segment>,
}

impl<'a> Unfinished<'a> {
    fn new(whole: &'a ShardFleet<'a>, seed: Slice) -> Self {
        let mut rng = StdRng::seed_from_u64(seed as u64);
        let mut fleet =
            Self { whole, vehicles: Vec::new(), keys: Vec::new(), segments: Vec::new() };
        for (at, (&key, mut segment)) in
            whole.keys().iter().zip(whole.segments().to_vec()).enumerate()
        {
            match rng.random_range(0..8) {
                0 => continue,
                1 => segment.ends[1].lat_e7 += 70_000,
                2 => segment.slack[1] ^= u16::MAX,
                _ => {}
            }
            fleet.push((Some(at), rng.random_range(0..5usize).saturating_sub(2)), key, segment);
            if at == whole.keys().len() / 2 {
                // No vehicle of this shard has that key.
                fleet.push((None, 0), key + 1, segment);
            }
        }
        fleet
    }

    fn push(&mut self, vehicle: (Option<usize>, usize), key: u32, segment: Segment) {
        self.vehicles.push(vehicle);
        self.keys.push(key);
        self.segments.push(segment);
    }
}

impl Fleet for Unfinished<'_> {
    fn keys(&self) -> &[u32] {
        &self.keys
    }

    fn segments(&self) -> &[Segment] {
        &self.segments
    }

    fn vehicle(&self, at: usize) -> &[u8] {
        self.vehicles[at].0.map_or(b"passing", |at| self.whole.vehicle(at))
    }

    fn view(&self, at: usize) -> Vec<Fix> {
        let (at, to_come) = self.vehicles[at];
        let mut view = at.map_or_else(Vec::new, |at| self.whole.view(at));
        view.truncate(view.len().saturating_sub(to_come));
        view
    }
}

fn events(
    shards: usize,
    score: impl FnMut(&mut Scorer, Slice, &[ShardFleet]) -> Vec<TripEvent>,
) -> (Vec<(Slice, TripEvent)>, Knowledge) {
    let options = TrafficOptions {
        preset: Preset::Routes,
        vehicles: Some(120),
        anomaly_share: Some(0.1),
        calm_s: Some(0),
        ..TrafficOptions::default()
    };
    let stream = World::new(&options).unwrap().stream(START_MS..START_MS + 6 * 3_600_000);
    let mut scorer = Scorer::new(Settings::default(), shards);
    (run::replay(run::batches(stream), &mut scorer, score), scorer.knowledge)
}

#[test]
fn shards_early_starts_and_restarts_change_nothing() {
    let plain = events(1, |scorer, slice, fleets| scorer.score(slice, fleets));
    for reason in ["detour", "slow", "fast", "halt", "rejoined"] {
        assert!(plain.0.iter().any(|(_, event)| event.reason == reason), "no {reason}");
    }
    let troubled = events(5, |scorer, slice, fleets| {
        let (mut events, mut lessons) = (Vec::new(), Vec::new());
        for (trips, fleet) in scorer.shards.iter_mut().zip(fleets).rev() {
            let knowledge = &scorer.knowledge;
            let results = |trips: &Trips, made: &Assessment| {
                (made.events(), made.lesson(), trips.outcome(made, fleet, knowledge))
            };
            let fresh = results(trips, &trips.assess(slice, fleet, knowledge));
            if slice % 7 == 0 {
                let loaded = Trips::load(&trips.save()).unwrap();
                assert!(loaded == *trips, "slice {slice}");
                *trips = loaded;
            }
            let mut early = trips.assess(slice, &Unfinished::new(fleet, slice), knowledge);
            let mut briefed = trips.take_brief(&early.brief());
            trips.revise(&mut briefed, fleet, knowledge);
            assert!(briefed.events() == fresh.0, "slice {slice}");
            trips.revise(&mut early, &Unfinished::new(fleet, slice + 1), knowledge);
            trips.revise(&mut early, fleet, knowledge);
            assert!(results(trips, &early) == fresh, "slice {slice}");
            trips.advance(&fresh.2);
            events.push(fresh.0);
            lessons.push(fresh.1);
        }
        if slice % 50 == 0 {
            let (mut loaded, parts) = Knowledge::load_head(&scorer.knowledge.save_head()).unwrap();
            (0..parts)
                .for_each(|part| loaded.load_part(&scorer.knowledge.save_part(part)).unwrap());
            assert!(loaded == scorer.knowledge, "slice {slice}");
            scorer.knowledge = loaded;
        }
        scorer.knowledge.learn(slice, &Lesson::merge(lessons));
        merge_events(events)
    });
    assert!(plain == troubled);

    let mut open = std::collections::BTreeSet::new();
    for (_, event) in &plain.0 {
        let starts = event.type_name().ends_with("started");
        assert!(if starts { open.insert(event.id()) } else { open.remove(&event.id()) });
    }
    assert!(open.is_empty(), "episodes that never ended: {open:?}");
}
