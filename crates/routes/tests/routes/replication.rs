//! What the cluster relies on, on the generator's traffic.

use convoy_core::{Fix, Millis, Segment, Settings, Slice, TripEvent};
use convoy_routes::local::Scorer;
use convoy_routes::{
    Assessment, Fleet, Knowledge, Lesson, Rulebook, ShardFleet, Trips, merge_events,
};
use convoy_traffic::{Preset, TrafficOptions, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::Xxh3;

use crate::run;
use crate::world::{self, DETOUR, Drive};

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
    rulebook: Rulebook,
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
    scorer.rulebook = rulebook;
    (run::replay(run::batches(stream), &mut scorer, score), scorer.knowledge)
}

#[test]
fn shards_early_starts_and_restarts_change_nothing() {
    // The rules change after two hours.
    let rulebook = Rulebook::of([(Settings::default().slice_of(START_MS + 2 * 3_600_000), 2)]);
    let plain = events(1, rulebook.clone(), |scorer, slice, fleets| scorer.score(slice, fleets));
    for reason in ["detour", "slow", "fast", "halt", "rejoined"] {
        assert!(plain.0.iter().any(|(_, event)| event.reason == reason), "no {reason}");
    }
    let troubled = events(5, rulebook, |scorer, slice, fleets| {
        let (mut events, mut lessons) = (Vec::new(), Vec::new());
        for (trips, fleet) in scorer.shards.iter_mut().zip(fleets).rev() {
            let (knowledge, rules) = (&scorer.knowledge, scorer.rulebook.at(slice));
            let results = |trips: &Trips, made: &Assessment| {
                (made.events(), made.lesson(), trips.outcome(made, fleet, knowledge))
            };
            let fresh = results(trips, &trips.assess(slice, rules, fleet, knowledge));
            if slice % 7 == 0 {
                let loaded = Trips::load(&trips.save()).unwrap();
                assert!(loaded == *trips, "slice {slice}");
                *trips = loaded;
            }
            let mut early = trips.assess(slice, rules, &Unfinished::new(fleet, slice), knowledge);
            let mut briefed = trips.take_brief(&early.brief(), rules);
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
        scorer.knowledge.learn(slice, &Lesson::from_bytes(&Lesson::merge(lessons).to_bytes()));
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

/// A fleet of which nothing is known to be smooth, as the reference's is.
struct Unstudied<'a>(&'a ShardFleet<'a>);

impl Fleet for Unstudied<'_> {
    fn keys(&self) -> &[u32] {
        self.0.keys()
    }

    fn segments(&self) -> &[Segment] {
        self.0.segments()
    }

    fn vehicle(&self, at: usize) -> &[u8] {
        self.0.vehicle(at)
    }

    fn view(&self, at: usize) -> Vec<Fix> {
        self.0.view(at)
    }
}

/// Each tracker has five fixes a second, and corrects its position by 200 m in three of them.
#[test]
fn knowing_that_a_view_is_smooth_changes_no_event() {
    let events =
        |is_known: bool| {
            let mut world = world::World::with_history();
            world.interval_s = 0.2;
            for truck in 0..5 {
                let east_e7 = world.point([67.0, 0.0]).lon_e7 - world.zero.lon_e7;
                let fixes = world.send(&format!("x{truck}"), Drive::new().via(DETOUR));
                for (at, fix) in (0..).zip(&mut fixes[1_850 + truck..]) {
                    fix.point.lon_e7 += east_e7 * at.min(3);
                }
                world.now_s += 3_600.0;
            }
            let tracks = world.tracks.iter().map(|(name, fixes)| (&name[..], &fixes[..]));
            run::replay(run::in_order(tracks), &mut world.scorer, |scorer, slice, fleets| {
                match is_known {
                    true => scorer.score(slice, fleets),
                    false => scorer.score(slice, &[Unstudied(&fleets[0])]),
                }
            })
        };
    assert!(!events(false).is_empty());
    assert_eq!(events(true), events(false));
}

/// Nodes of that release work beside these until the cluster version rises, and read what they write.
#[test]
fn the_first_rules_give_the_events_and_the_bytes_of_release_0_4_0() {
    let mut written = Xxh3::new();
    let (events, knowledge) = events(1, Rulebook::of([]), |scorer, slice, fleets| {
        let (events, lesson) = scorer.score_only(slice, fleets);
        scorer.knowledge.learn(slice, &lesson);
        written.update(&lesson.to_bytes());
        events
    });
    written.update(&postcard::to_stdvec(&events).unwrap());
    let saved = [knowledge.save_head(), knowledge.save_part(0)].map(|it| (it[0], it.len()));
    assert_eq!(written.digest(), 9_964_090_166_243_295_451);
    assert_eq!((saved, knowledge.model().bytes()), ([(4, 1_356), (4, 73_470)], 112_740));
}
