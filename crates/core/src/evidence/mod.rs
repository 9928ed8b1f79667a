//! What triage asks of the saved fixes, and the answer.
//!
//! An answer holds only timely fixes that were received before its slice closed. So it is the same
//! whenever it is worked out, and however the vehicles are divided among shards.

mod packed;
mod thinning;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::packed::PackedTrack;
pub use self::thinning::SECOND_MS;
use crate::vicinity::Vicinities;
use crate::{Fix, Millis, Point, Settings, Slice, Vehicle, rest, vehicle_hash};

/// How far from a place the vehicles around it may be.
pub const AROUND_M: f64 = 300.0;
/// A vehicle that is slower than this stands or crawls.
pub const CRAWLING_KMH_MAX: f64 = 15.0;
/// Speed is taken over about this long, so that the noise of single fixes counts for little.
const SPAN_MS: Millis = 30_000;
const SPAN_MS_MIN: Millis = 4_000;

/// How far behind a follower can seem: 50 to 500 m, and what slow trackers add at a corner.
const BEHIND_M: f64 = 600.0;
/// A late follower's last fix can be so much further off, after 30 s.
const STALE_M: f64 = 750.0;
const PATH_STEP_MS: Millis = 10_000;
/// How far from a lead's path a vehicle on its street can seem, whatever its tracker.
const ASIDE_M: f64 = 75.0;
/// Noise decides the heading of a shorter step.
const HEADING_M_MIN: f64 = 20.0;
/// Only so many are named around a site, the first by ID.
const NAMED_MAX: usize = 32;
/// So many are named behind a vehicle, the nearest to its path.
const BEHIND_MAX: usize = 64;

/// How far noise and shunting take the fixes of a vehicle that stands.
const STANDS_M: f64 = 50.0;

/// Each vehicle's fixes, in order. One that has none is missing.
pub type Tracks = BTreeMap<Vehicle, Vec<Fix>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    pub slice: Slice,
    /// Only fixes with these times count.
    pub times_ms: Range<Millis>,
    /// Those whose tracks are wanted.
    pub vehicles: BTreeSet<Vehicle>,
    /// Those whose [`rest`] and last late position are wanted, whatever `times_ms` says.
    pub sleepers: BTreeSet<Vehicle>,
    /// Where to count the vehicles at the slice's end.
    pub places: Vec<Point>,
    /// Where to name those that stand or crawl then.
    pub sites: Vec<Point>,
    /// Whom to look behind.
    pub leads: Vec<Lead>,
    /// Whether the fixes must have the speeds and accuracies that their trackers gave. Only the archive has those.
    pub with_speeds: bool,
    /// Whether [`Evidence::erased_ms`] is wanted.
    pub with_alarms: bool,
    /// Whether the gateways are to say which of the vehicles they have lately refused.
    pub with_refused: bool,
    /// Of whom to take a [`Census`].
    pub sample: Option<Sample>,
}

/// One of some equal parts of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub one_in: u32,
    pub part: u32,
}

impl Sample {
    #[inline]
    fn has(self, vehicle: &Vehicle) -> bool {
        vehicle_hash(vehicle.as_bytes()) as u32 % self.one_in == self.part
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    /// How many vehicles have fixes, in the sample or not.
    pub fleet: u32,
    /// Those of the sample whose fixes are all in one place.
    pub standing: BTreeMap<Vehicle, Point>,
}

pub fn stands_at(track: &[Fix], place: Point) -> bool {
    track.iter().all(|it| it.point.distance_m2(place) <= STANDS_M * STANDS_M)
}

/// A vehicle that may be followed: where it is at an instant, and where it was a little earlier.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    pub time_ms: Millis,
    pub place: Point,
    /// Its places at even steps, with that instant in the middle.
    path: [Point; 9],
    /// How far it may have been from that path, between two fixes.
    slack_m: f64,
}

impl Lead {
    pub fn new(track: &[Fix], time_ms: Millis) -> Option<Self> {
        let place = place_at(track, time_ms)?;
        let path = Self::steps(time_ms).map(|it| place_at(track, it).unwrap_or(place));
        let legs = track.windows(2).filter(|it| it[0].time_ms < time_ms);
        let slack_m = legs.map(|it| it[0].point.distance_m(it[1].point) / 2.0).fold(0.0, f64::max);
        Some(Self { time_ms, place, path, slack_m })
    }

    fn steps(time_ms: Millis) -> [Millis; 9] {
        std::array::from_fn(|step| time_ms + (step as Millis - 4) * PATH_STEP_MS)
    }

    /// How far a vehicle is from the way that the lead has come, if it may be following.
    ///
    /// They are compared at the time of its nearest fix.
    fn misfit_m(&self, track: &[Fix]) -> Option<u16> {
        let Fix { time_ms, point, .. } = track[nearest(track, self.time_ms)?];
        ((time_ms - self.time_ms).abs() <= 3 * PATH_STEP_MS).then_some(())?;
        let steps = Self::steps(self.time_ms);
        let path: [_; 9] = std::array::from_fn(|it| Fix::new(steps[it], self.path[it]));
        let place = place_at(&path, time_ms)?;
        (place.distance_m(point) < BEHIND_M).then_some(())?;
        let agree = |[a, b]: [f64; 2], [c, d]: [f64; 2]| a * c + b * d >= 0.0;
        let (from, to) = (place_at(track, time_ms - 4_000)?, place_at(track, time_ms + 4_000)?);
        let heads = |way| from.distance_m(to) < HEADING_M_MIN || agree(from.offset_m(to), way);
        let (mut oldest, mut known_m, mut off_m) = (place, 0.0, BEHIND_M);
        for earlier in path.iter().rev().filter(|it| it.time_ms < time_ms) {
            if earlier.point != oldest && heads(earlier.point.offset_m(oldest)) {
                off_m = off_m.min(point.distance_to_leg_m(earlier.point, oldest));
            }
            known_m += oldest.distance_m(earlier.point);
            oldest = earlier.point;
        }
        let beyond_m = oldest.distance_m(point);
        let is_further_back = beyond_m < BEHIND_M - known_m && heads(point.offset_m(oldest));
        (off_m <= ASIDE_M.max(self.slack_m) || is_further_back)
            .then_some(off_m.min(beyond_m) as u16)
    }
}

/// Where a vehicle was at an instant between two of its fixes, or at the nearest if there is none on one side.
pub fn place_at(track: &[Fix], time_ms: Millis) -> Option<Point> {
    let next = track.partition_point(|fix| fix.time_ms < time_ms);
    match (track[..next].last(), track.get(next)) {
        (Some(from), Some(to)) => {
            let part = (time_ms - from.time_ms) as f64 / (to.time_ms - from.time_ms) as f64;
            Some(from.point.moved_m(from.point.offset_m(to.point).map(|m| m * part)))
        }
        (from, to) => from.or(to).map(|fix| fix.point),
    }
}

/// How many vehicles are within [`AROUND_M`] of a place, and how many of them stand or crawl.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Around {
    pub all: u32,
    pub slow: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// Those of fast trackers are thinned to about a fix a second. One that has none is missing.
    pub tracks: BTreeMap<Vehicle, PackedTrack>,
    /// The [`rest`] of each sleeper that was silent at [`rest::silent_at_ms`].
    pub rests: Tracks,
    /// Each sleeper's latest late position that was received before the close.
    pub last_late: BTreeMap<Vehicle, Fix>,
    /// One for each place.
    pub around: Vec<Around>,
    /// For each site, the vehicles that stand or crawl around it, in order.
    pub company: Vec<Vec<Vehicle>>,
    /// For each lead, the vehicles that may drive behind it, by their metres from its path.
    pub behind: Vec<Vec<(u16, Vehicle)>>,
    pub census: Census,
    /// Whether any fix was saved between the close before and this slice's.
    pub has_saved: bool,
    /// The vehicles asked for whose shards saved none in that time. If that is asked, also those that a
    /// gateway has refused within `gap_ms_max` of the close, or since.
    pub unreached: BTreeSet<Vehicle>,
    /// If alarms are asked for, the vehicles that have been erased, and when. An erasure that a restore
    /// has repeated is told only in some slices.
    pub erased_ms: BTreeMap<Vehicle, Millis>,
    /// Whether it is empty only because the answer took too long.
    pub is_given_up: bool,
    /// If it is known, the last slice whose answer has no fix of these times or later ones.
    pub empty_through: Option<Slice>,
}

impl Ask {
    pub fn is_empty(&self) -> bool {
        self.vehicles.is_empty() && self.sleepers.is_empty() && !self.needs_all()
    }

    /// Whether any vehicle may bear on the answer.
    pub fn needs_all(&self) -> bool {
        !self.places.is_empty()
            || !self.sites.is_empty()
            || !self.leads.is_empty()
            || self.sample.is_some()
    }

    /// Questions about so many of its vehicles and sleepers each, whose [merged](Evidence::merge) answers are its own.
    pub fn parts(&self, most: usize) -> impl Iterator<Item = Self> {
        let most = if self.needs_all() { usize::MAX } else { most };
        let count = self.vehicles.len().max(self.sleepers.len()).div_ceil(most).max(1);
        let (mut vehicles, mut sleepers) = (self.vehicles.iter(), self.sleepers.iter());
        (0..count).map(move |_| Self {
            vehicles: vehicles.by_ref().take(most).cloned().collect(),
            sleepers: sleepers.by_ref().take(most).cloned().collect(),
            times_ms: self.times_ms.clone(),
            places: self.places.clone(),
            sites: self.sites.clone(),
            leads: self.leads.clone(),
            ..*self
        })
    }

    /// When the fixes that count were received.
    pub fn received_ms(&self, settings: &Settings) -> Range<Millis> {
        let Range { start, end } = self.times_ms;
        let latest_ms = end.saturating_add(settings.slice_ms + settings.lateness_ms);
        start - settings.ahead_ms_max..latest_ms.min(settings.close_of(self.slice))
    }

    /// The answer of a cluster that has no fixes.
    pub fn nothing(&self) -> Evidence {
        let (around, unreached) =
            (vec![Around::default(); self.places.len()], self.vehicles.clone());
        Evidence {
            around,
            unreached,
            company: vec![Vec::new(); self.sites.len()],
            behind: vec![Vec::new(); self.leads.len()],
            ..Evidence::default()
        }
    }
}

fn add_name<T: Ord>(all: &mut Vec<T>, name: T, most: usize) {
    if all.get(most - 1).is_none_or(|last| name < *last) {
        all.truncate(most - 1);
        all.insert(all.partition_point(|it| *it < name), name);
    }
}

impl Evidence {
    pub fn track(&self, vehicle: &Vehicle) -> Vec<Fix> {
        self.tracks.get(vehicle).map(PackedTrack::unpack).unwrap_or_default()
    }

    /// Unpacks the tracks of some vehicles.
    pub fn tracks_of<'a>(&self, vehicles: impl IntoIterator<Item = &'a Vehicle>) -> Tracks {
        let found = vehicles.into_iter().filter_map(|it| self.tracks.get_key_value(it));
        found.map(|(vehicle, track)| (vehicle.clone(), track.unpack())).collect()
    }

    pub fn all_tracks(&self) -> Tracks {
        self.tracks_of(self.tracks.keys())
    }

    /// Adds another shard's answer.
    pub fn merge(mut self, mut other: Self) -> Self {
        self.tracks.append(&mut other.tracks);
        self.rests.append(&mut other.rests);
        self.last_late.append(&mut other.last_late);
        for (vehicle, ms) in other.erased_ms {
            self.erased_ms.entry(vehicle).and_modify(|it| *it = ms.max(*it)).or_insert(ms);
        }
        self.unreached.append(&mut other.unreached);
        for (around, more) in self.around.iter_mut().zip(other.around) {
            (around.all, around.slow) = (around.all + more.all, around.slow + more.slow);
        }
        for (all, more) in self.behind.iter_mut().zip(other.behind) {
            more.into_iter().for_each(|it| add_name(all, it, BEHIND_MAX));
        }
        for (all, more) in self.company.iter_mut().zip(other.company) {
            more.into_iter().for_each(|it| add_name(all, it, NAMED_MAX));
        }
        self.census.fleet += other.census.fleet;
        self.census.standing.extend(other.census.standing);
        self.has_saved |= other.has_saved;
        self.empty_through = self.empty_through.min(other.empty_through);
        self
    }
}

/// Where a vehicle was at an instant, and its velocity then.
#[derive(Clone, Copy)]
pub struct Course {
    pub fix: Fix,
    /// Metres a second, east and north.
    pub velocity: [f64; 2],
}

impl Course {
    /// From the first fix at or after the instant, or else the last, and one some time before that.
    pub fn of(track: &[Fix], time_ms: Millis) -> Option<Self> {
        let next = track.partition_point(|fix| fix.time_ms < time_ms);
        let to = next.max(1).min(track.len().checked_sub(1)?);
        let from = track.partition_point(|fix| fix.time_ms <= track[to].time_ms - SPAN_MS);
        let (from, to) = (track[from.saturating_sub(1)], track[to]);
        let span_ms = to.time_ms - from.time_ms;
        let velocity = from.point.offset_m(to.point).map(|m| m * 1000.0 / span_ms as f64);
        (span_ms >= SPAN_MS_MIN).then_some(Self { fix: to, velocity })
    }

    pub fn speed_kmh(self) -> f64 {
        let [east, north] = self.velocity;
        (east * east + north * north).sqrt() * 3.6
    }
}

/// The index of the fix that is nearest to an instant. Of two, it is the earlier.
pub fn nearest(track: &[Fix], time_ms: Millis) -> Option<usize> {
    let next = track.partition_point(|fix| fix.time_ms < time_ms);
    let both = next.saturating_sub(1)..track.len().min(next + 1);
    both.min_by_key(|at| track[*at].time_ms.abs_diff(time_ms))
}

impl Around {
    /// Counts a vehicle, if it was near a place at an instant.
    pub fn count(&mut self, place: Point, track: &[Fix], time_ms: Millis) {
        if nearest(track, time_ms).is_some_and(|at| is_around(place, track[at].point)) {
            self.add(is_slow(track, time_ms));
        }
    }

    fn add(&mut self, is_slow: bool) {
        self.all += 1;
        self.slow += u32::from(is_slow);
    }
}

fn is_around(place: Point, point: Point) -> bool {
    point.distance_m2(place) <= AROUND_M * AROUND_M
}

fn is_slow(track: &[Fix], time_ms: Millis) -> bool {
    Course::of(track, time_ms).is_none_or(|it| it.speed_kmh() < CRAWLING_KMH_MAX)
}

/// Works out an answer from tracks that are already cut to what the question allows.
pub struct Collector {
    ask: Ask,
    end_ms: Millis,
    /// The places, and then the sites.
    places: Vicinities,
    leads: Vicinities,
    evidence: Evidence,
}

impl Collector {
    pub fn new(settings: &Settings, ask: Ask) -> Self {
        // A metre more covers the rounding, and the Earth's curve.
        let places = Vicinities::new(ask.places.iter().chain(&ask.sites).copied(), AROUND_M + 1.0);
        let leads = Vicinities::new(ask.leads.iter().map(|it| it.place), BEHIND_M + STALE_M);
        Self { end_ms: settings.end_of(ask.slice), places, leads, evidence: ask.nothing(), ask }
    }

    pub fn ask(&self) -> &Ask {
        &self.ask
    }

    /// Takes a vehicle that was asked for.
    pub fn keep(&mut self, vehicle: &Vehicle, track: &[Fix]) {
        let mut track = thinning::thin(track);
        if !self.ask.with_speeds {
            track.iter_mut().for_each(|fix| *fix = Fix::new(fix.time_ms, fix.point));
        }
        self.evidence
            .tracks
            .extend((!track.is_empty()).then(|| (vehicle.clone(), PackedTrack::new(&track))));
    }

    /// Takes the place of [`Self::count`] for a vehicle whose other fixes cannot matter, as is so for nearly
    /// all, and says whether this is one. `around` has its last fix before the slice's end and its first from
    /// then on, of which it has at least one.
    #[inline]
    pub fn count_if_aside(&mut self, around: &[Fix], vehicle: &Vehicle) -> bool {
        let is_sampled = self.ask.sample.is_some_and(|it| it.has(vehicle));
        let is_by_a_lead =
            || place_at(around, self.end_ms).is_some_and(|it| self.leads.has_near(it));
        let is_by_a_place = || around.iter().any(|fix| self.places.has_near(fix.point));
        if is_sampled || (!self.leads.is_empty() && is_by_a_lead()) || is_by_a_place() {
            return false;
        }
        self.evidence.census.fleet += u32::from(self.ask.sample.is_some());
        true
    }

    /// Takes each vehicle once, if the question [needs all](Ask::needs_all).
    pub fn count(&mut self, vehicle: &Vehicle, track: &[Fix]) {
        if let Some((sample, last)) = self.ask.sample.zip(track.last()) {
            let census = &mut self.evidence.census;
            census.fleet += 1;
            if sample.has(vehicle) && stands_at(track, last.point) {
                census.standing.insert(vehicle.clone(), last.point);
            }
        }
        if !self.leads.is_empty()
            && let Some(place) = place_at(track, self.end_ms)
            && self.leads.has_near(place)
            && (track.len() == 1 || !stands_at(track, place))
        {
            for index in self.leads.near(place) {
                if let Some(off_m) = self.ask.leads[index].misfit_m(track) {
                    let name = (off_m, vehicle.clone());
                    add_name(&mut self.evidence.behind[index], name, BEHIND_MAX);
                }
            }
        }
        let Some(at) = nearest(track, self.end_ms) else { return };
        let (point, is_slow) = (track[at].point, is_slow(track, self.end_ms));
        for index in self.places.near(point) {
            match index.checked_sub(self.ask.places.len()) {
                None if is_around(self.ask.places[index], point) => {
                    self.evidence.around[index].add(is_slow)
                }
                Some(site) if is_slow && is_around(self.ask.sites[site], point) => {
                    add_name(&mut self.evidence.company[site], vehicle.clone(), NAMED_MAX)
                }
                _ => {}
            }
        }
    }

    pub fn finish(mut self, has_saved: bool) -> Evidence {
        self.evidence.unreached.retain(|_| !has_saved);
        Evidence { has_saved, ..self.evidence }
    }
}

/// Saved fixes with their `received` times, which can answer for any slice.
#[derive(Clone, Default)]
pub struct Recording(Rows, Alarmed, LatePositions);

/// Each vehicle's fixes, with their `received` times.
type Rows = HashMap<Vehicle, Vec<(Fix, Millis)>>;
/// The late rows that were the latest position of their vehicle when they came, or may have been.
type LatePositions = Rows;

/// The fixes that have alarms or were kept, by when they were received, and whether they were kept.
type Alarmed = BTreeMap<Millis, Vec<(Vehicle, Fix, bool)>>;

/// The latest position among some late rows that a slice is given.
fn last_late(settings: &Settings, rows: &[(Fix, Millis)], slice: Slice) -> Option<Fix> {
    let received = rows.iter().filter(|(_, received_ms)| *received_ms < settings.close_of(slice));
    let positions = received.filter_map(|&(fix, at_ms)| rest::late_position(settings, fix, at_ms));
    let given = positions.filter(|fix| rest::given_ms(settings, slice).contains(&fix.time_ms));
    given.max_by_key(rest::recency)
}

impl Recording {
    /// Takes timely fixes of a vehicle, in any order.
    pub fn add(&mut self, vehicle: &[u8], rows: impl IntoIterator<Item = (Fix, Millis)>) {
        let track = self.0.entry(Vehicle::from_utf8_lossy(vehicle)).or_default();
        for row in rows {
            track.insert(track.partition_point(|it| it.0.time_ms < row.0.time_ms), row);
            if !row.0.alarms.is_empty() {
                self.1.entry(row.1).or_default().push((
                    Vehicle::from_utf8_lossy(vehicle),
                    row.0,
                    false,
                ));
            }
        }
    }

    /// Drops the fixes of a vehicle that no thinned track will have. All that are added must be in
    /// the view of the question to come, and that must not [need all](Ask::needs_all).
    pub fn shortlist(&mut self, vehicle: &[u8]) {
        self.0
            .get_mut(&Vehicle::from_utf8_lossy(vehicle))
            .into_iter()
            .for_each(thinning::shortlist);
        self.1.clear();
    }

    /// Takes a fix that was kept apart from the timely ones.
    pub fn add_kept(&mut self, vehicle: &[u8], fix: Fix, received_ms: Millis) {
        self.2.entry(Vehicle::from_utf8_lossy(vehicle)).or_default().push((fix, received_ms));
        self.1.entry(received_ms).or_default().push((Vehicle::from_utf8_lossy(vehicle), fix, true));
    }

    /// The rows with alarms that were received in a window, timely or kept.
    pub fn alarms_in(
        &self,
        window: Range<Millis>,
    ) -> impl Iterator<Item = (&Vehicle, Fix, Millis)> {
        let rows = self.1.range(window);
        let rows =
            rows.flat_map(|(at_ms, rows)| rows.iter().map(|(id, fix, _)| (id, *fix, *at_ms)));
        rows.filter(|it| !it.1.alarms.is_empty())
    }

    /// A vehicle's timely and kept positions that were received by an instant, in no order.
    pub fn positions(&self, settings: &Settings, vehicle: &Vehicle, by_ms: Millis) -> Vec<Fix> {
        let timely = self.0.get(vehicle).into_iter().flatten().filter(|it| it.1 <= by_ms);
        let kept = self.1.range(..=by_ms).flat_map(|(at_ms, rows)| {
            let own = rows.iter().filter(|it| it.2 && it.0 == *vehicle);
            own.map(|it| it.1.on_track(*at_ms, settings.ahead_ms_max))
        });
        timely.map(|it| it.0).chain(kept).filter(|it| !it.is_unplaced()).collect()
    }

    /// When the first alarm or kept fix was received, from an instant on.
    pub fn next_arrival_ms(&self, from_ms: Millis) -> Option<Millis> {
        self.1.range(from_ms..).next().map(|it| *it.0)
    }

    /// Keeps the fixes from an instant on, and what the slices from `next` on are given of sleepers.
    pub fn forget_before(&mut self, settings: &Settings, from_ms: Millis, next: Slice) {
        let (silent_at_ms, given_ms) =
            (rest::silent_at_ms(settings, next), rest::given_ms(settings, next));
        self.1 = self.1.split_off(&from_ms);
        self.0.retain(|_, track| {
            let count_before = |ms| track.partition_point(|it| it.0.time_ms < ms);
            let rest_from = track[..count_before(silent_at_ms)].last().map_or(0, |(last, _)| {
                let noted = rest::noted_in(settings, last);
                count_before(rest::remembered_from_ms(settings, noted)).saturating_sub(1)
            });
            let expired = count_before(given_ms.start - settings.look_back_ms);
            track.drain(..rest_from.max(expired).min(count_before(from_ms)));
            track.shrink_to(2 * track.len());
            !track.is_empty()
        });
        self.2.retain(|_, rows| {
            let last = last_late(settings, rows, next - 1);
            let close_ms = settings.close_of(next - 1);
            rows.retain(|&(fix, received_ms)| {
                let position = rest::late_position(settings, fix, received_ms);
                position.is_some() && (received_ms >= close_ms || position == last)
            });
            !rows.is_empty()
        });
    }

    fn add_sleepers(&self, settings: &Settings, ask: &Ask, evidence: &mut Evidence) {
        let silent_at_ms = rest::silent_at_ms(settings, ask.slice);
        for vehicle in &ask.sleepers {
            let rows = self.0.get(vehicle).map_or(&[][..], |rows| rows);
            let through_next = rows.partition_point(|it| it.0.time_ms < silent_at_ms) + 1;
            let track = Vec::from_iter(rows.iter().take(through_next).map(|it| it.0));
            let rest = rest::of_track(settings, &track, ask.slice);
            evidence.rests.extend((!rest.is_empty()).then(|| (vehicle.clone(), rest)));
            let late = self.2.get(vehicle).and_then(|rows| last_late(settings, rows, ask.slice));
            evidence.last_late.extend(late.map(|fix| (vehicle.clone(), fix)));
        }
    }

    pub fn answer(&self, settings: &Settings, ask: &Ask) -> Evidence {
        let (close_ms, Range { start, end }) = (settings.close_of(ask.slice), &ask.times_ms);
        let view = |rows: &[(Fix, Millis)]| {
            let rows = rows[rows.partition_point(|it| it.0.time_ms < *start)..].iter();
            let seen = rows.take_while(|it| it.0.time_ms < *end).filter(|it| it.1 < close_ms);
            Vec::from_iter(seen.map(|it| it.0))
        };
        let mut collector = Collector::new(settings, ask.clone());
        for (vehicle, rows) in ask.vehicles.iter().filter_map(|it| self.0.get_key_value(it)) {
            collector.keep(vehicle, &view(rows));
        }
        if ask.needs_all() {
            self.0.iter().for_each(|(id, rows)| collector.count(id, &view(rows)));
        }
        let epoch = settings.close_of(ask.slice - 1)..close_ms;
        let has_saved =
            self.0.values().any(|rows| rows.iter().rev().any(|it| epoch.contains(&it.1)));
        let mut evidence = collector.finish(has_saved);
        self.add_sleepers(settings, ask, &mut evidence);
        evidence
    }
}
