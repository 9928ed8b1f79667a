//! What the cluster relies on, on the generator's traffic.

use convoy_core::{Fix, Millis, Segment, Settings, Slice, TripEvent};
use convoy_routes::local::Scorer;
use convoy_routes::{
    Assessment, Checkpoint, Fleet, Knowledge, Lesson, ShardFleet, Trips, merge_events,
};
use convoy_traffic::{Preset, TrafficOptions, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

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

/// A fleet in which up to ten vehicles have one hash, as IDs that were chosen for that do.
struct Colliding<'a, F>(&'a F);

impl<F: Fleet> Fleet for Colliding<'_, F> {
    fn keys(&self) -> &[u32] {
        self.0.keys()
    }

    fn segments(&self) -> &[Segment] {
        self.0.segments()
    }

    fn vehicle(&self, at: usize) -> &[u8] {
        self.0.vehicle(at).split_last().unwrap().1
    }

    fn view(&self, at: usize) -> Vec<Fix> {
        self.0.view(at)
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
    // Each tracker is silent for six minutes in every hour.
    let stream = stream.map(|mut reports| {
        let turn = |vehicle: &[u8]| (xxh3_64(vehicle) % 10) as Millis;
        reports.retain(|it| it.time_ms / 360_000 % 10 != turn(it.vehicle.as_bytes()));
        reports
    });
    let mut scorer = Scorer::new(Settings::default(), shards);
    (run::replay(run::batches(stream), &mut scorer, score), scorer.knowledge)
}

#[test]
fn a_short_cut_leads_where_a_whole_look_does() {
    events(2, |scorer, slice, fleets| {
        let mut thorough = scorer.knowledge.clone();
        thorough.looks_in_full = true;
        for (trips, fleet) in scorer.shards.iter().zip(fleets) {
            let [quick, whole] = [&scorer.knowledge, &thorough].map(|knowledge| {
                let made = trips.assess(slice, fleet, knowledge);
                (made.events(), made.lesson(), trips.outcome(&made, fleet, knowledge))
            });
            assert!(quick == whole, "slice {slice}");
        }
        // As in a large fleet, the model covers only some of the map, and it keeps changing.
        if slice % 720 == 0 {
            scorer.knowledge = Knowledge::new(Settings::default());
        }
        scorer.score(slice, fleets)
    });
}

#[test]
fn shards_early_starts_and_restarts_change_nothing() {
    let plain = events(1, |scorer, slice, fleets| scorer.score(slice, fleets));
    for reason in ["detour", "slow", "fast", "halt", "rejoined", "unobserved"] {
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

#[test]
fn vehicles_with_one_hash_give_outcomes_that_every_copy_can_apply() {
    let mut looks = 0;
    events(1, |scorer, slice, fleets| {
        let (trips, knowledge) = (&mut scorer.shards[0], &scorer.knowledge);
        let (early, fleet) = (Unfinished::new(&fleets[0], slice), Colliding(&fleets[0]));
        let mut made = trips.assess(slice, &Colliding(&early), knowledge);
        trips.revise(&mut made, &fleet, knowledge);
        looks += made.lesson().census().travelling;
        trips.advance(&trips.outcome(&made, &fleet, knowledge));
        assert!(Trips::load(&trips.save()).unwrap() == *trips, "slice {slice}");
        Vec::new()
    });
    assert!(looks > 100, "{looks}");
}

#[test]
fn one_scorer_goes_on_from_a_checkpoint_of_several_shards() {
    let (at, mut parts) = (Settings::default().slice_of(START_MS + 4 * 3_600_000), Vec::new());
    let (mut whole, _) = events(3, |scorer, slice, fleets| {
        if slice == at {
            let (knowledge, shards) = (&scorer.knowledge, scorer.shards.iter().map(Trips::save));
            let tiles = (0..knowledge.parts()).map(|number| knowledge.save_part(number));
            let saved = [knowledge.save_head()].into_iter().chain(shards).chain(tiles);
            parts = saved.map(|it| Checkpoint::new(at, 3, knowledge).wrap(&it)).collect();
        }
        scorer.score(slice, fleets)
    });
    let (later, _) = events(1, |scorer, slice, fleets| {
        for (number, part) in parts.iter().enumerate().filter(|_| slice == at) {
            let (checkpoint, saved) = Checkpoint::unwrap(part).unwrap();
            checkpoint.load(number, saved, scorer).unwrap();
        }
        if slice >= at { scorer.score(slice, fleets) } else { Vec::new() }
    });
    whole.retain(|(slice, _)| *slice >= at);
    assert!(whole.len() > 10 && whole == later);
    assert!(Checkpoint::unwrap(&parts[1][..parts[1].len() - 1]).is_err());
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
