//! Which standing groups and crowds call for a dispatcher.
//!
//! A small group is *alone* where vehicles do not usually stand and fewer than three others stand or
//! crawl around it. It is a gathering once it has stood alone for `duration_ms`, or for [`HALT_MS`] if
//! it has driven there from its company. It is creeping if it has been alone for `duration_ms` and
//! moves on slowly. A crowd is an alert if it drives.

use convoy_core::{Group, GroupChange, GroupId, Kind, Millis, Point, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use crate::case::Case;
use crate::first_day::Doubt;
use crate::look::{self, Look, is_away};
use crate::machine::Round;
use crate::state::State;
use crate::{Concern, slices};

/// A standing group of over this many times the least size is a depot or a jam by itself.
const SIZE_FACTOR_MAX: usize = 3;
/// A group is in a jam or a depot if this many vehicles around it stand or crawl.
pub const COMPANY_MIN: u32 = 3;
/// Longer than the wait at a light.
const HALT_MS: Millis = 105_000;
/// A group that is this far from where it stopped has moved on.
const HALT_M: f64 = 60.0;
/// A crowd that is slower than this is a jam.
pub const CROWD_KMH_MIN: u32 = 25;
/// How often a group is looked at while nothing is in suspense.
const PATROL_MS: Millis = 30_000;
/// The most groups in suspense that are looked at in a slice, and the most others.
const LOOKS_MAX: usize = 2_000;
/// A group that has stood for this long makes its place usual.
pub const SETTLED_MS: Millis = 3_600_000;
/// It does so again in every so many slices, so that the place is not forgotten.
const RELEARN_SLICES: Slice = 64;

/// What is known of a standing group or a crowd that is no open alert.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stand {
    /// Where it is, to within [`look::AWAY_M`], and since when.
    place: Point,
    since: Slice,
    /// The slice of its next look, and whether that is likely to decide something.
    due: Slice,
    is_in_suspense: bool,
    /// Whether it has formed by itself, so that it was alone before its first look if it is then.
    is_whole: bool,
    /// Where it last stayed in company, or was first seen.
    origin: Option<Point>,
    /// How many vehicles stood there, its members included, if they were counted.
    company: Option<u32>,
    /// Since when it has been alone, and where that began.
    alone: Option<(Millis, Point)>,
    /// Where it has stopped, and when.
    halt: Option<(Point, Millis)>,
    /// Whether it has been an alert here, or may have been. It is not raised again until it moves.
    is_settled: bool,
    /// Where it met. That counts towards a usual place only later, or it could excuse itself.
    visit: Option<Point>,
    pub doubt: Doubt,
}

fn is_small(settings: &Settings, group: &Group) -> bool {
    group.kind == Kind::Stationary
        && group.vehicles.len() <= SIZE_FACTOR_MAX * settings.group_size as usize
}

impl Stand {
    /// A piece of a larger group, or one whose past is not known.
    pub fn new(slice: Slice, place: Point) -> Self {
        Self { place, since: slice, due: slice, is_in_suspense: true, ..Self::default() }
    }

    pub fn formed(slice: Slice, place: Point) -> Self {
        Self { is_whole: true, visit: Some(place), ..Self::new(slice, place) }
    }

    /// An alert that others have taken over. It has driven here, or this is no depot.
    pub fn taken_over(slice: Slice, place: Point) -> Self {
        Self { is_whole: true, doubt: Doubt::cleared(), ..Self::new(slice, place) }
    }

    pub fn settled(since: Slice, place: Point) -> Self {
        Self { is_settled: true, is_in_suspense: false, ..Self::new(since, place) }
    }

    /// Takes an event that has left the group as it now is.
    pub fn change(&mut self, round: &Round, id: &GroupId, change: &GroupChange) {
        let group = round.group(id);
        let GroupChange::Changed { joined, left, .. } = change else { return };
        if !is_small(&round.settings, group) {
            let since = if is_away(self.place, group.place) { round.slice } else { self.since };
            *self = Self { since, visit: self.visit, ..Self::new(round.slice, group.place) };
        }
        // Those that came together qualify up to a tracker's gap apart, and are no newcomers.
        let is_forming =
            round.slice - id.born <= slices(&round.settings, round.settings.gap_ms_max);
        self.doubt.note_members(if is_forming { &[] } else { joined }, left);
        self.is_whole &= left.is_empty();
        (self.due, self.is_in_suspense) = (round.slice, true);
    }

    /// The next slice may decide something.
    pub fn look_again(&mut self, slice: Slice) {
        (self.due, self.is_in_suspense) = (slice + 1, true);
    }

    /// Whether it has driven away from where it last had company.
    fn has_driven_off(&self, place: Point) -> bool {
        self.origin.is_some_and(|origin| is_away(origin, place))
    }

    fn follow(&mut self, slice: Slice, look: &Look) {
        if self.origin.is_none() {
            (self.origin, self.place) = (Some(look.earlier_place), look.earlier_place);
        }
        if is_away(self.place, look.place) {
            (self.place, self.since, self.is_settled) = (look.place, slice, false);
            self.doubt.note_move();
        }
        self.halt.take_if(|(place, _)| place.distance_m(look.place) > HALT_M);
        if look.stands() {
            self.halt.get_or_insert((look.place, look.here_ms[0]));
        }
    }

    /// It is in a depot or a jam, so its time alone has yet to begin.
    fn excuse(&mut self, look: &Look, company: Option<u32>) {
        (self.alone, self.is_whole, self.company) = (None, false, company);
        self.doubt.excuse();
        if look.is_slow() {
            self.origin = Some(look.place);
        }
    }

    /// It is alone, with so many members and others standing there.
    fn weigh(&mut self, round: &Round, look: &Look, vehicles: u32) -> Option<Concern> {
        let (duration_ms, now_ms) = (round.settings.duration_ms, round.end_ms());
        let has_driven_off = self.has_driven_off(look.place);
        let was_joined = self.company.take().is_some_and(|it| it <= vehicles) && !has_driven_off;
        if std::mem::take(&mut self.is_whole) || was_joined {
            // It has been together for that long, and any company has become its members.
            let met_ms = now_ms.min(look.here_ms[1]) - duration_ms;
            self.alone = Some((met_ms, look.place));
            self.halt = self.halt.map(|(place, _)| (place, met_ms));
        }
        let stopped_ms = self.halt.map(|it| it.1).filter(|_| has_driven_off);
        let (alone_ms, alone_at) =
            *self.alone.get_or_insert((stopped_ms.unwrap_or(now_ms), look.place));
        if look.present < round.settings.group_size as usize {
            return None;
        }
        let needed_ms = if has_driven_off { HALT_MS.min(duration_ms) } else { duration_ms };
        let halt_ms = self.halt.map(|(_, from_ms)| look.here_ms[1] - from_ms.max(alone_ms));
        if look.stands() && halt_ms >= Some(needed_ms) {
            return Some(Concern::Gathering);
        }
        let (alone_for_ms, has_moved) = (now_ms - alone_ms, is_away(alone_at, look.place));
        let is_slow = look.creeps() || (has_moved && look.is_slow());
        // One that was setting off would be a convoy after twice that time.
        let keeps_moving = has_moved && alone_for_ms >= 2 * duration_ms;
        ((is_slow && alone_for_ms >= duration_ms) || keeps_moving).then_some(Concern::Creeping)
    }

    /// Where it stands, if it has driven there alone and was last seen standing.
    fn lonely_halt(&self) -> Option<Point> {
        let (place, _) = self.halt.filter(|_| self.alone.is_some() && !self.is_settled)?;
        self.has_driven_off(place).then_some(place)
    }
}

impl State {
    /// The groups to look at in this slice. Those with a watched member go first.
    pub fn due_stands(&self, round: &Round) -> Vec<(GroupId, Vec<Vehicle>)> {
        let mut queues = [Vec::new(), Vec::new()];
        for (id, stand) in self.stands.iter().filter(|(_, it)| it.due <= round.slice) {
            let Some(group) = round.roster.groups.get(id) else { continue };
            if group.kind == Kind::Crowd || is_small(&round.settings, group) {
                let is_last = !(stand.is_in_suspense && round.has_watched(&group.vehicles));
                queues[usize::from(stand.is_in_suspense)].push((is_last, stand.due, id, group));
            }
        }
        queues.iter_mut().for_each(|it| it.sort_by_key(|(is_last, due, ..)| (*is_last, *due)));
        let due = queues.iter().flat_map(|queue| queue.iter().take(LOOKS_MAX));
        due.map(|(.., id, group)| ((*id).clone(), look::sample(&group.vehicles))).collect()
    }

    /// Makes the places usual in which groups have stood for long.
    pub fn learn_places(&mut self, round: &Round) {
        for (id, stand) in self.stands.iter() {
            if (round.slice - id.born) % RELEARN_SLICES == 0
                && (round.slice - stand.since) * round.settings.slice_ms > SETTLED_MS
                && round.roster.groups.get(id).is_some_and(|it| it.kind == Kind::Stationary)
            {
                self.places.learn(stand.place, None, round.end_ms());
            }
        }
    }

    /// Takes a look at a group. Returns where the vehicles around it are to be counted, if they are.
    pub fn see(&mut self, round: &mut Round, id: &GroupId, look: Option<&Look>) -> Option<Point> {
        let stand = self.stands.edit(id)?;
        let is_new = stand.origin.is_none() && stand.is_in_suspense;
        stand.is_in_suspense = look.map_or(is_new, |it| !it.stands() && !it.creeps());
        let pause = if stand.is_in_suspense { 1 } else { slices(&round.settings, PATROL_MS) };
        stand.due = round.slice + pause;
        let look = look?;
        stand.follow(round.slice, look);
        if round.roster.groups[id].kind == Kind::Crowd {
            stand.due = round.slice + 1;
            if look.motion.speed_kmh >= CROWD_KMH_MIN {
                self.raise(round, id, Concern::MovingCrowd, look.place, Some(look));
            }
            return None;
        }
        if stand.is_settled || self.places.is_usual(look.place, round.end_ms()) {
            stand.excuse(look, None);
            return None;
        }
        Some(look.place)
    }

    /// Judges a small group around which so many others stand or crawl.
    pub fn judge(&mut self, round: &mut Round, id: &GroupId, look: &Look, bystanders: u32) {
        let Some(stand) = self.stands.edit(id) else { return };
        let vehicles = round.roster.groups[id].vehicles.len() as u32 + bystanders;
        if bystanders >= COMPANY_MIN {
            return stand.excuse(look, Some(vehicles));
        }
        match stand.weigh(round, look, vehicles) {
            Some(Concern::Gathering) if !stand.has_driven_off(look.place) => {
                self.consider(round, id, look)
            }
            Some(concern) => self.raise(round, id, concern, look.place, Some(look)),
            None => stand.look_again(round.slice),
        }
    }

    /// Takes the end of a group that is no open alert. Trucks that halt alone and are switched off
    /// never finish their wait, so that is raised now.
    pub fn depart(&mut self, round: &mut Round, id: &GroupId, is_silent: bool) {
        let Some(stand) = self.stands.get(id) else { return };
        let lingered = Slice::from(round.settings.linger_slices)
            + slices(&round.settings, round.settings.reckon_ms_max);
        let was_heard = self.head.deaf_slice.is_none_or(|it| it < round.slice - 2 * lingered);
        match stand.lonely_halt().filter(|_| is_silent && was_heard) {
            Some(place) => self.raise(round, id, Concern::Gathering, place, None),
            None => self.consider_last(round, id),
        }
    }

    /// Forgets a group, which then counts towards a usual place.
    pub fn leave(&mut self, round: &Round, id: &GroupId) {
        if let Some(place) = self.stands.remove(id).and_then(|it| it.visit) {
            self.places.learn(place, Some(&id.vehicle), round.end_ms());
        }
    }

    pub fn raise(
        &mut self,
        round: &mut Round,
        id: &GroupId,
        concern: Concern,
        place: Point,
        look: Option<&Look>,
    ) {
        self.leave(round, id);
        let mut case = Case::of_group(self, round, id);
        case.raise(round, concern, place);
        case.assessment.motion = look.map(|it| it.motion);
        round.cases.insert(id.into(), case);
    }
}
