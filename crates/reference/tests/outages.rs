//! Silence hides no convoy, and makes few of a crowd. `docs/quality.md` states how few. A failure names its seed.
//!
//! Each case is run by the reference and by the shards, which must agree.

use std::convert::Infallible;
use std::f64::consts::TAU;
use std::ops::Range;

use convoy_core::{
    Ending, Event, Fix, Group, GroupChange, Kind, Millis, Point, ReceivedBatch, Roster, Settings,
    Slice, SliceEvents,
};
use convoy_detect::Shard;
use convoy_detect::local::Local;
use convoy_reference::{Reference, Report};
use rand::prelude::*;
use rayon::prelude::*;

#[allow(dead_code, reason = "the other tests use the rest")]
mod common;
#[path = "../../detect/tests/common/moves.rs"]
mod moves;
#[path = "../../../tests/quality.rs"]
mod quality;
use common::{moved, seeds};

const START_MS: Millis = 1_780_300_800_000;
/// The first five vehicles are those that may drive off.
const LEAVERS: usize = 5;

/// When it was received, and whose it is.
type Row = (Millis, String, Fix);

/// Vehicles in lanes along a bend.
#[derive(Clone, Debug)]
struct Crowd {
    size: usize,
    lanes: usize,
    spacing_m: f64,
    speed_mps: f64,
    /// The bend's radius.
    bend_m: f64,
    /// How much faster each lane is than the one before.
    shear_mps: f64,
    /// How far stop-and-go waves move a vehicle to and fro, against the mean flow.
    wave_m: f64,
    /// The shortest and the longest interval of its trackers.
    intervals_s: [f64; 2],
    delay_s_max: f64,
}

/// Whose trackers stop.
#[derive(Clone, Copy, Debug)]
enum Victims {
    /// Those of one carrier.
    Scattered,
    /// Those of one stretch of the crowd.
    Stretch,
    /// Each in its turn, as the crowd drives through a dead spot that is as long as the outage.
    Tunnel,
    /// Those of one carrier, one after another in no order, within five minutes.
    Trickle,
    /// Those of one carrier, from one end of the crowd to the other, within so many seconds.
    Sweep(f64),
}

#[derive(Clone, Debug)]
struct Outage {
    span_s: Range<f64>,
    share: f64,
    victims: Victims,
    /// Whether trackers send what they have missed when they are back.
    has_backlog: bool,
}

#[derive(Clone, Debug)]
struct Case {
    seed: u64,
    crowd: Crowd,
    outage: Option<Outage>,
    /// When five turn off, and drive away at 15 m/s.
    leave_s: Option<f64>,
    /// When the front half of the crowd does so.
    part_s: Option<f64>,
    end_s: f64,
}

impl Crowd {
    fn new(rng: &mut StdRng) -> Self {
        let (lanes, spacing_m, speed_mps) = match rng.random_range(0..4) {
            0 => (rng.random_range(1..12), rng.random_range(6.0..20.0), 0.0),
            1 => (rng.random_range(1..4), rng.random_range(8.0..20.0), rng.random_range(0.3..2.5)),
            2 => (rng.random_range(1..4), rng.random_range(12.0..25.0), rng.random_range(2.5..8.0)),
            _ => {
                (rng.random_range(1..3), rng.random_range(20.0..40.0), rng.random_range(8.0..25.0))
            }
        };
        let is_slow = speed_mps > 0.0 && speed_mps < 8.0;
        let rates_s = [[2.0, 5.0], [10.0, 10.0], [30.0, 30.0], [2.0, 30.0], [12.0, 20.0]];
        Self {
            size: (60.0 * 8.0_f64.powf(rng.random())) as usize,
            lanes,
            spacing_m,
            speed_mps,
            bend_m: 9_000.0,
            shear_mps: if is_slow && rng.random() { rng.random_range(0.0..0.3) } else { 0.0 },
            wave_m: if is_slow && rng.random() { 10.0 * speed_mps } else { 0.0 },
            intervals_s: *rates_s.choose(rng).unwrap(),
            delay_s_max: *[1.0, 10.0, 44.0].choose(rng).unwrap(),
        }
    }

    /// The leavers are in the middle.
    fn rank(&self, vehicle: usize) -> usize {
        (vehicle + self.size / 2) % self.size
    }

    /// Metres east and north.
    fn place_m(&self, vehicle: usize, time_s: f64) -> [f64; 2] {
        let (row, lane) = if vehicle < LEAVERS {
            (self.rank(0) / self.lanes + vehicle, 0)
        } else {
            (self.rank(vehicle) / self.lanes, self.rank(vehicle) % self.lanes)
        };
        let back_m = row as f64 * self.spacing_m;
        let wave_m = self.wave_m * (TAU * (time_s / 90.0 - back_m / 900.0)).sin();
        let speed_mps = self.speed_mps + lane as f64 * self.shear_mps;
        let angle = (speed_mps * time_s - back_m + wave_m) / self.bend_m;
        let radius_m = self.bend_m - 4.0 * lane as f64;
        [radius_m * angle.sin(), radius_m * angle.cos()]
    }
}

impl Outage {
    fn new(rng: &mut StdRng, crowd: &Crowd) -> Self {
        let start_s = rng.random_range(260.0..300.0);
        Self {
            span_s: start_s..start_s + 30.0 * 28.0_f64.powf(rng.random()),
            share: if rng.random_bool(0.25) { 1.0 } else { rng.random_range(0.03..0.97) },
            victims: match rng.random_range(0..10) {
                0..6 => Victims::Scattered,
                6..8 if crowd.speed_mps >= 8.0 => Victims::Tunnel,
                _ => Victims::Stretch,
            },
            has_backlog: rng.random(),
        }
    }

    /// How much later than the first a vehicle meets it.
    fn lag_s(&self, crowd: &Crowd, vehicle: usize) -> f64 {
        let back_m = (crowd.rank(vehicle) / crowd.lanes) as f64 * crowd.spacing_m;
        match self.victims {
            Victims::Scattered | Victims::Stretch => 0.0,
            Victims::Tunnel => back_m / crowd.speed_mps,
            Victims::Trickle => StdRng::seed_from_u64(vehicle as u64).random_range(0.0..300.0),
            Victims::Sweep(span_s) => span_s * crowd.rank(vehicle) as f64 / crowd.size as f64,
        }
    }
}

impl Case {
    fn new(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let crowd = Crowd::new(rng);
        let outage = Outage::new(rng, &crowd);
        let end_s = outage.span_s.end + 300.0;
        let outage = Some(outage);
        Self { seed, crowd, end_s, outage, leave_s: None, part_s: None }
    }

    /// A single file, in which the outage opens only a few gaps.
    fn of_large_pieces(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let mut case = Self::new(seed);
        case.crowd = Crowd {
            size: rng.random_range(150..=400),
            lanes: 1,
            spacing_m: rng.random_range(10.0..16.0),
            shear_mps: 0.0,
            wave_m: 0.0,
            ..case.crowd
        };
        let outage = case.outage.as_mut().unwrap();
        outage.span_s.end = outage.span_s.start + rng.random_range(60.0..400.0);
        outage.share = rng.random_range(0.2..0.45);
        case.end_s = outage.span_s.end + 300.0;
        case
    }

    fn place_m(&self, vehicle: usize, time_s: f64) -> [f64; 2] {
        let leave_s = self.leave_s.filter(|_| vehicle < LEAVERS);
        let part_s = self.part_s.filter(|_| self.crowd.rank(vehicle) < self.crowd.size / 2);
        let Some(leave_s) = leave_s.or(part_s).filter(|&it| time_s > it) else {
            return self.crowd.place_m(vehicle, time_s);
        };
        // They turn outwards for 15 s, and keep their places in the file.
        let since_s = time_s - leave_s;
        let turned_s = if since_s < 15.0 { since_s * since_s / 30.0 } else { since_s - 7.5 };
        let from_m = self.crowd.place_m(vehicle, time_s - turned_s);
        let first_m = self.crowd.place_m(0, leave_s);
        let scale = 15.0 * turned_s / first_m[0].hypot(first_m[1]);
        [from_m[0] + first_m[0] * scale, from_m[1] + first_m[1] * scale]
    }

    /// The vehicles whose trackers stop.
    fn victims(&self) -> Vec<bool> {
        let (rng, size) = (&mut StdRng::seed_from_u64(!self.seed), self.crowd.size);
        let Some(outage) = &self.outage else { return vec![false; size] };
        let count = (outage.share * size as f64) as usize;
        let from = rng.random_range(0..=size - count);
        let is_victim = |vehicle| match outage.victims {
            _ if vehicle < LEAVERS && self.leave_s.is_some() => false,
            Victims::Tunnel => true,
            Victims::Scattered | Victims::Trickle | Victims::Sweep(_) => {
                rng.random_bool(outage.share)
            }
            Victims::Stretch => (from..from + count).contains(&self.crowd.rank(vehicle)),
        };
        (0..size).map(is_victim).collect()
    }

    fn rows(&self) -> Vec<Row> {
        let (origin, crowd) = (Point::from_degrees(48.0, 11.0), &self.crowd);
        let mut rows = Vec::new();
        for (vehicle, is_victim) in self.victims().into_iter().enumerate() {
            let rng = &mut StdRng::seed_from_u64(self.seed << 16 | vehicle as u64);
            let interval_s = rng.random_range(crowd.intervals_s[0]..=crowd.intervals_s[1]);
            let phase_s = 2.0 + rng.random_range(0.0..interval_s);
            let delay_s = rng.random_range(0.0..crowd.delay_s_max);
            // All are heard from the start, so that they are a crowd from the start.
            let times_s = (0..).map(|step| phase_s + f64::from(step) * interval_s);
            for time_s in [0.0].into_iter().chain(times_s.take_while(|&it| it < self.end_s + 45.0))
            {
                let place_m = self.place_m(vehicle, time_s);
                let point = moved(origin, place_m.map(|it| it + rng.random_range(-4.0..4.0)));
                let mut received_s = time_s + delay_s;
                if let Some(outage) = &self.outage
                    && is_victim
                    && let lag_s = outage.lag_s(crowd, vehicle)
                    && outage.span_s.contains(&(time_s - lag_s))
                {
                    if !outage.has_backlog {
                        continue;
                    }
                    received_s = outage.span_s.end + lag_s + delay_s;
                }
                let fix = Fix::new(millis(time_s), point);
                rows.push((millis(received_s), format!("v{vehicle:03}"), fix));
            }
        }
        rows.sort_by_key(|row| row.0);
        rows
    }

    /// The reference's events, with cuts from a slice on.
    fn reference(&self, rows: &[Row], cuts_from: Slice) -> Vec<SliceEvents> {
        let (settings, last) = (settings(), slice_of(self.end_s));
        let mut reference =
            Reference::new(settings, slice_of(0.0), Roster::default()).with_cuts_from(cuts_from);
        let mut slices = Vec::new();
        let each = &mut |report: Report| {
            slices.extend(Some(report.events).filter(|it| !it.events.is_empty()));
            Ok::<_, Infallible>(())
        };
        let rows = Vec::from_iter(rows.iter().map(|(ms, id, fix)| (id.as_bytes(), *fix, *ms)));
        for rows in rows.chunk_by(|a, b| settings.closed_at(a.2) == settings.closed_at(b.2)) {
            let Ok(()) = reference.close(settings.closed_at(rows[0].2).min(last), each);
            reference.ingest(rows);
        }
        let Ok(()) = reference.close(last, each).and_then(|()| reference.flush(each));
        slices
    }

    /// The shards' events, while ranges move and shards restart.
    fn partitioned(&self, rows: &[Row]) -> Vec<SliceEvents> {
        let (settings, rng) = (settings(), &mut StdRng::seed_from_u64(self.seed));
        let mut local = Local::new(settings, rng.random_range(1..6), settings.closed_at(START_MS));
        let (mut slices, mut rows) = (Vec::new(), rows.iter().peekable());
        let mut archives = Vec::<Vec<(Vec<u8>, [(Fix, Millis); 1])>>::new();
        for slice in local.next()..=slice_of(self.end_s) {
            let mut batch = ReceivedBatch::default();
            while let Some((ms, id, fix)) = rows.next_if(|row| row.0 < settings.close_of(slice)) {
                batch.push(id.as_bytes(), fix, *ms).unwrap();
            }
            archives.resize(local.shards().len(), Vec::new());
            local.ingest_with(&[batch], &mut archives, |archive, vehicle, fix, received_ms| {
                archive.push((vehicle.to_vec(), [(*fix, received_ms)]));
            });
            local.seal(slice);
            let plan = local.plan(rng.random_range(1..5));
            let events = local.detect_under(&plan, rng.random_range(1..5), |_| {});
            slices.extend(Some(events).filter(|it| !it.events.is_empty()));
            if rng.random_bool(0.03) {
                local.move_ranges(&moves::random_moves(local.map(), rng));
            } else if rng.random_bool(0.03) {
                let (shard, archive) = local.shards_mut().zip(&archives).choose(rng).unwrap();
                *shard = Shard::load(&shard.capture().save()).unwrap();
                for (vehicle, track) in archive {
                    shard.reload([(&vehicle[..], &track[..])].into_iter());
                }
                shard.tidy();
            }
        }
        slices
    }

    fn events(&self) -> Vec<SliceEvents> {
        self.events_of(&self.rows())
    }

    fn events_of(&self, rows: &[Row]) -> Vec<SliceEvents> {
        let events = self.reference(rows, Slice::MIN);
        assert!(self.partitioned(rows) == events, "the shards differ: {self:?}");
        events
    }

    /// The same traffic, with no outage.
    fn heard(&self) -> Self {
        Self { outage: None, ..self.clone() }
    }

    /// Those of a rule that takes the unheard for gone.
    fn events_without_cuts(&self) -> Vec<SliceEvents> {
        self.reference(&self.rows(), Slice::MAX)
    }
}

fn settings() -> Settings {
    Settings { routes: false, ..Settings::default() }
}

fn millis(time_s: f64) -> Millis {
    START_MS + (time_s * 1e3) as Millis
}

fn slice_of(time_s: f64) -> Slice {
    settings().slice_of(millis(time_s))
}

/// The first slice with a warning, or with a group that is no crowd.
fn first_alert(slices: &[SliceEvents]) -> Option<Slice> {
    let is_alert = |event: &Event| !matches!(event, Event::Group(it) if it.kind == Kind::Crowd);
    slices.iter().find(|it| it.events.iter().any(is_alert)).map(|it| it.slice)
}

/// The first slice in which the leavers are a convoy.
fn leavers_found(slices: &[SliceEvents]) -> Option<Slice> {
    let leavers = Vec::from_iter((0..LEAVERS).map(|vehicle| format!("v{vehicle:03}")));
    let mut roster = Roster::default();
    let found = slices.iter().find(|slice| {
        roster.apply(&slice.events);
        roster.groups.values().any(|it| it.kind == Kind::Convoy && it.vehicles == leavers)
    });
    found.map(|it| it.slice)
}

/// The changes of a case's groups.
fn changes(slices: &[SliceEvents]) -> impl Iterator<Item = &GroupChange> {
    slices.iter().flat_map(|it| &it.events).filter_map(|event| match event {
        Event::Group(event) => Some(&event.change),
        _ => None,
    })
}

/// How many groups start beside another, or from one.
fn pieces(slices: &[SliceEvents]) -> usize {
    let is_piece = |it: &&_| matches!(it, GroupChange::Started { from, .. } if !from.is_empty());
    let mut roster = Roster::default();
    let most = slices.iter().map(|slice| {
        roster.apply(&slice.events);
        roster.groups.len()
    });
    most.max().unwrap_or(0).saturating_sub(1) + changes(slices).filter(is_piece).count()
}

/// The sizes of the groups that a case ends with.
fn last_sizes(slices: &[SliceEvents]) -> Vec<usize> {
    let mut roster = Roster::default();
    slices.iter().for_each(|slice| roster.apply(&slice.events));
    roster.groups.values().map(|it| it.vehicles.len()).collect()
}

/// Counts the cases whose events are wrong, of those that are wrong without cuts and right without the outage.
fn count_wrong(
    name: &str,
    count: u64,
    draw: impl Fn(u64) -> Case + Sync + Send,
    is_wrong: impl Fn(&[SliceEvents]) -> bool + Sync,
) {
    let try_one = |case: Case| {
        // Lanes that draw apart, or deep waves, do break a crowd up.
        if is_wrong(&case.heard().events_without_cuts()) {
            return None;
        }
        let (with_cuts, without) =
            (is_wrong(&case.events()), is_wrong(&case.events_without_cuts()));
        assert!(without || !with_cuts, "only the cuts make it wrong: {case:?}");
        without.then_some(with_cuts)
    };
    let results: Vec<bool> = seeds(count).into_par_iter().map(draw).filter_map(try_one).collect();
    quality::assert_as_stated(&[(name, results.iter().filter(|it| **it).count(), results.len())]);
}

fn has_an_alert(slices: &[SliceEvents]) -> bool {
    first_alert(slices).is_some()
}

#[test]
fn silence_makes_few_groups_of_a_part_of_a_crowd() {
    count_wrong("outage-small-group", 60, Case::new, has_an_alert);
}

#[test]
fn a_crowd_that_falls_silent_at_once_gives_no_other_group_and_ends_as_silent() {
    seeds(20).into_par_iter().for_each(|seed| {
        let mut case = Case::new(seed);
        case.crowd.shear_mps = 0.0;
        case.crowd.wave_m = 0.0;
        let outage = case.outage.as_mut().unwrap();
        outage.span_s.end = outage.span_s.end.max(outage.span_s.start + 250.0);
        (outage.share, outage.victims) = (1.0, Victims::Scattered);
        case.end_s = outage.span_s.end + 300.0;
        let events = case.events();
        assert!(!has_an_alert(&events), "{case:?}");
        let mut ends = changes(&events).filter(|it| matches!(it, GroupChange::Ended(_)));
        assert_eq!(ends.next(), Some(&GroupChange::Ended(Ending::Silent)), "{case:?}");
    });
}

#[test]
fn a_jam_that_loses_half_of_its_trackers_for_four_minutes_gives_no_other_group() {
    let needs_a_cut = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::new(seed);
        case.crowd = Crowd {
            size: rng.random_range(200..=400),
            lanes: 2,
            spacing_m: rng.random_range(15.0..25.0),
            speed_mps: rng.random_range(0.0..6.0),
            shear_mps: 0.0,
            wave_m: 0.0,
            ..case.crowd
        };
        let outage = case.outage.as_mut().unwrap();
        outage.span_s.end = outage.span_s.start + 240.0;
        (outage.share, outage.victims) = (0.5, Victims::Scattered);
        case.end_s = outage.span_s.end + 300.0;
        let events = case.events();
        assert!(!has_an_alert(&events) && pieces(&events) == 0, "{case:?}");
        pieces(&case.events_without_cuts()) > 0
    };
    assert!(seeds(12).into_par_iter().filter(|&seed| needs_a_cut(seed)).count() >= 4);
}

#[test]
fn trackers_that_stop_one_after_another_make_convoys_at_the_stated_rate() {
    let draw = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::new(seed);
        case.crowd = Crowd {
            size: rng.random_range(60..=150),
            lanes: 1,
            spacing_m: rng.random_range(25.0..45.0),
            speed_mps: rng.random_range(8.0..25.0),
            wave_m: 0.0,
            ..case.crowd
        };
        let outage = case.outage.as_mut().unwrap();
        outage.span_s.end = outage.span_s.start + rng.random_range(180.0..400.0);
        outage.share = rng.random_range(0.05..0.5);
        outage.victims = Victims::Trickle;
        case.end_s = outage.span_s.end + 500.0;
        case
    };
    count_wrong("outage-trickle", 20, draw, has_an_alert);
}

/// Before they are unheard, the silent are reckoned along a tangent, far off the road.
#[test]
fn silence_on_a_long_bend_makes_convoys_at_the_stated_rate() {
    let draw = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::new(seed);
        let (size, lanes) = (rng.random_range(100..=200), rng.random_range(2..=3));
        let (spacing_m, speed_mps) = (rng.random_range(15.0..25.0), rng.random_range(10.0..25.0));
        // The column must not catch up with its own tail.
        let least_m = (size / lanes) as f64 * spacing_m / 4.0;
        let sideways_mps2: f64 = rng.random_range(0.2..1.0);
        let bend_m = (speed_mps * speed_mps / sideways_mps2).max(least_m);
        let (shear_mps, wave_m) = (0.0, 0.0);
        case.crowd =
            Crowd { size, lanes, spacing_m, speed_mps, bend_m, shear_mps, wave_m, ..case.crowd };
        let outage = case.outage.as_mut().unwrap();
        outage.span_s.end = outage.span_s.start + rng.random_range(60.0..170.0);
        outage.share = rng.random_range(0.5..0.8);
        outage.victims = Victims::Scattered;
        case.end_s = outage.span_s.end + 240.0;
        case
    };
    count_wrong("outage-bend", 24, draw, has_an_alert);
}

#[test]
fn silence_makes_second_convoys_at_the_stated_rate() {
    let draw = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::new(seed);
        case.crowd = Crowd {
            size: rng.random_range(15..=50),
            lanes: 1,
            spacing_m: rng.random_range(20.0..45.0),
            speed_mps: rng.random_range(8.0..25.0),
            wave_m: 0.0,
            ..case.crowd
        };
        // With too few heard, the convoy ends, and is rightly a new one when they are back.
        let outage = case.outage.as_mut().unwrap();
        outage.share = rng.random_range(0.05..0.5);
        outage.victims = *[Victims::Scattered, Victims::Stretch].choose(rng).unwrap();
        case
    };
    count_wrong("outage-second-convoy", 60, draw, |events| pieces(events) > 0);
}

#[test]
fn silence_makes_second_crowds_at_the_stated_rate_and_all_merge_again() {
    let draw = |seed| {
        let mut case = Case::of_large_pieces(seed);
        let outage = case.outage.as_ref().unwrap();
        case.end_s +=
            (0..case.crowd.size).map(|it| outage.lag_s(&case.crowd, it)).fold(0.0, f64::max);
        assert_eq!(last_sizes(&case.events()), [case.crowd.size], "{case:?}");
        case
    };
    count_wrong("outage-second-crowd", 24, draw, |events| pieces(events) > 0);
}

#[test]
fn a_crowd_that_parts_in_an_outage_is_two_crowds() {
    let is_two = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::of_large_pieces(seed);
        case.crowd.size = case.crowd.size.max(200);
        let outage = case.outage.as_mut().unwrap();
        outage.share = rng.random_range(0.05..0.15);
        outage.victims = Victims::Scattered;
        let part_s = rng.random_range(outage.span_s.clone());
        case.part_s = Some(part_s);
        case.end_s = part_s + 120.0;
        let sizes = last_sizes(&case.events());
        let has_two = |sizes: &[usize]| sizes.iter().filter(|&&size| size > 50).count() >= 2;
        let is_due = has_two(&last_sizes(&case.events_without_cuts()));
        assert!(has_two(&sizes) || !is_due, "{sizes:?}: {case:?}");
        has_two(&sizes)
    };
    assert!(seeds(8).into_par_iter().filter(|&seed| is_two(seed)).count() >= 2);
}

#[test]
fn a_standing_crowd_that_fades_and_returns_is_a_small_group_at_the_stated_rate() {
    let draw = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::new(seed);
        case.crowd = Crowd {
            size: rng.random_range(100..=300),
            lanes: rng.random_range(2..6),
            spacing_m: rng.random_range(8.0..15.0),
            speed_mps: *[0.0, 1.0].choose(rng).unwrap(),
            shear_mps: 0.0,
            wave_m: 0.0,
            ..case.crowd
        };
        let outage = case.outage.as_mut().unwrap();
        outage.span_s.end = outage.span_s.start + rng.random_range(180.0..400.0);
        outage.share = rng.random_range(0.5..1.0);
        let sweep = Victims::Sweep(rng.random_range(150.0..300.0));
        outage.victims = *[sweep, Victims::Trickle].choose(rng).unwrap();
        case.end_s = outage.span_s.end + 540.0;
        case
    };
    count_wrong("outage-fading", 24, draw, has_an_alert);
}

/// For each seed, by how many slices an outage delays five that leave at a time drawn from its span.
fn delays(choose: impl Fn(&mut StdRng, Range<f64>) -> f64 + Sync) -> Vec<Slice> {
    let delay = |seed| {
        let case = Case::new(seed);
        let outage = case.outage.as_ref().unwrap();
        let last = (0..case.crowd.size).map(|it| outage.lag_s(&case.crowd, it)).fold(0.0, f64::max);
        let span_s = outage.span_s.start..outage.span_s.end + last;
        let leave_s = choose(&mut StdRng::seed_from_u64(seed), span_s);
        let case = Case { leave_s: Some(leave_s), end_s: leave_s + 330.0, ..case };
        let due = leavers_found(&case.heard().events_without_cuts());
        let due = due.unwrap_or_else(|| panic!("they are no convoy: {case:?}"));
        leavers_found(&case.events()).unwrap_or_else(|| panic!("they are hidden: {case:?}")) - due
    };
    let mut delays: Vec<_> = seeds(30).into_par_iter().map(delay).collect();
    delays.sort_unstable();
    println!("{delays:?}");
    delays
}

#[test]
fn five_that_leave_a_crowd_before_or_after_an_outage_are_reported_no_later_for_it() {
    let delays = delays(|rng, span_s| match rng.random_bool(0.8) {
        true => span_s.end + rng.random_range(30.0..240.0),
        false => span_s.start - 70.0,
    });
    assert!(delays.iter().all(|&slices| slices <= 0), "{delays:?}");
}

#[test]
fn five_that_leave_a_crowd_in_an_outage_are_reported_and_most_of_them_in_time() {
    let delays = delays(|rng, span_s| rng.random_range(span_s.start - 30.0..span_s.end));
    assert!(delays[delays.len() / 2] <= 0, "{delays:?}");
    assert!(delays[delays.len() * 4 / 5] <= 3, "{delays:?}");
    assert!(delays.iter().all(|&slices| slices <= 20), "{delays:?}");
}

/// The fixes, one in 10 s, of vehicles that are heard wherever they have a place.
fn told(size: usize, end_s: f64, place_m: impl Fn(usize, f64) -> Option<[f64; 2]>) -> Vec<Row> {
    let mut rows = Vec::new();
    for time_s in (0..end_s as usize + 45).map(|it| it as f64) {
        for vehicle in (0..size).filter(|it| time_s == 0.0 || it % 10 == time_s as usize % 10) {
            let Some(place_m) = place_m(vehicle, time_s) else { continue };
            let fix = Fix::new(millis(time_s), moved(Point::from_degrees(48.0, 11.0), place_m));
            rows.push((fix.time_ms, format!("v{vehicle:03}"), fix));
        }
    }
    rows
}

fn events_told(
    size: usize,
    end_s: f64,
    place_m: impl Fn(usize, f64) -> Option<[f64; 2]>,
) -> Vec<SliceEvents> {
    Case { end_s, ..Case::new(size as u64) }.events_of(&told(size, end_s, place_m))
}

/// The first slice from a time on in which a group that is no crowd has just these vehicles.
fn found_from(slices: &[SliceEvents], from_s: f64, vehicles: Range<usize>) -> Option<Slice> {
    let vehicles = Vec::from_iter(vehicles.map(|vehicle| format!("v{vehicle:03}")));
    let mut roster = Roster::default();
    let found = slices.iter().find(|slice| {
        roster.apply(&slice.events);
        let is_it = |it: &Group| it.kind != Kind::Crowd && it.vehicles == vehicles;
        slice.slice >= slice_of(from_s) && roster.groups.values().any(is_it)
    });
    found.map(|it| it.slice)
}

#[test]
fn those_of_a_convoy_that_drive_on_after_a_silent_break_are_reported_in_time() {
    for (size, drivers) in [(12, 11), (12, 5), (20, 19), (40, 12), (70, 45)] {
        let events = events_told(size, 800.0, |vehicle, time_s| {
            let is_off = time_s >= 320.0 && (time_s < 550.0 || vehicle >= drivers);
            let driven_s = time_s.min(300.0) + (time_s - 560.0).max(0.0);
            (!is_off).then_some([15.0 * driven_s - 30.0 * vehicle as f64, 0.0])
        });
        let found = found_from(&events, 550.0, 0..drivers);
        assert!(found.is_some_and(|it| it <= slice_of(560.0 + 180.0)), "{drivers} of {size}");
    }
}

/// Each pack keeps the distance from the other at which it stood, as the pieces of a queue would.
#[test]
fn packs_that_leave_a_silent_lay_by_together_are_at_most_200_s_late() {
    let stories =
        [(15, 30, 0.0), (26, 30, 0.0), (16, 30, 50.0), (15, 6, 0.0), (26, 6, 0.0), (30, 9, 70.0)];
    stories.into_par_iter().for_each(|(pack, between, halt_s): (usize, usize, f64)| {
        let (size, leave_s) = (2 * pack + between, 400.0);
        let [heard, silent] = [false, true].map(|has_outage| {
            events_told(size, 800.0, |vehicle, time_s| {
                let stays = (pack..pack + between).contains(&vehicle);
                let since_s = if stays { 0.0 } else { (time_s - leave_s).max(0.0) };
                let driven_s = (since_s / 120.0).floor() * (120.0 - halt_s)
                    + (since_s % 120.0).min(120.0 - halt_s);
                let is_off = has_outage && stays && time_s >= 300.0;
                (!is_off).then_some([20.0 * vehicle as f64, 15.0 * driven_s])
            })
        });
        for vehicles in [0..pack, pack + between..size] {
            let due = found_from(&heard, leave_s, vehicles.clone()).expect("it is a group");
            let found = found_from(&silent, leave_s, vehicles.clone());
            assert!(found.is_some_and(|it| it <= due + 20), "{vehicles:?} of {size}: {found:?}");
        }
    });
}

#[test]
fn standing_lanes_side_by_side_stay_one_crowd_through_a_long_outage() {
    let rng = &mut StdRng::seed_from_u64(1);
    let lanes = (0..240).map(|it| [40.0 * f64::from(it % 60), 80.0 * f64::from(it / 60)]);
    let places = Vec::from_iter(lanes.chain((0..8).map(|it| [-40.0, 40.0 * f64::from(it)])));
    let victims = Vec::from_iter(places.iter().map(|_| rng.random_bool(0.15)));
    let events = events_told(places.len(), 1_200.0, |vehicle, time_s| {
        (!victims[vehicle] || !(300.0..900.0).contains(&time_s)).then_some(places[vehicle])
    });
    assert!(!has_an_alert(&events));
    assert_eq!((pieces(&events), last_sizes(&events)), (0, vec![places.len()]));
}

/// In each slice, one in 45 of the port switches off for 70 s.
#[test]
fn a_crowd_that_is_cut_in_every_slice_takes_no_more_room_for_it() {
    let rows = told(900, 1_200.0, |vehicle, time_s| {
        let is_off = time_s > 200.0 && (time_s as usize / 10 + vehicle / 10) % 45 < 7;
        (!is_off).then_some([vehicle % 30, vehicle / 30].map(|it| 5.0 * it as f64))
    });
    let (settings, mut sizes) = (settings(), Vec::new());
    let mut local = Local::new(settings, 1, settings.closed_at(START_MS));
    let mut rows = rows.iter().peekable();
    for slice in local.next()..slice_of(1_200.0) {
        let mut batch = ReceivedBatch::default();
        while let Some((ms, id, fix)) = rows.next_if(|row| row.0 < settings.close_of(slice)) {
            batch.push(id.as_bytes(), fix, *ms).unwrap();
        }
        local.ingest(&[batch]);
        local.seal(slice);
        local.detect_under(&local.plan(1), 1, |_| {});
        let shard = local.shards_mut().next().unwrap();
        shard.merge();
        sizes.push(shard.capture().save().len());
    }
    let (uncut, last) = (sizes[22], sizes[sizes.len() - 1]);
    assert!((uncut + 900 * 10..uncut + 900 * 40).contains(&last), "{sizes:?}");
}
