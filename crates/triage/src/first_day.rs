//! Tells gatherings from depots on the first day, when no place is known to be usual yet.
//!
//! A place is taken for a depot if members come and go, or if they were there all along.

use std::cmp::Reverse;
use std::ops::Range;

use convoy_core::evidence::{Ask, Tracks};
use convoy_core::{GroupId, Millis, Point, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use crate::look::{Look, is_away};
use crate::machine::Round;
use crate::places::DAY_MS;
use crate::standing::SETTLED_MS;
use crate::state::State;
use crate::{Concern, slices};

/// How long before they met the members must have been elsewhere.
const APPROACH_MS: Millis = 360_000;
/// Older fixes are in files, which cost less to read than those that are not yet.
const FILED_MS: Millis = 120_000;
/// No question reaches further back than this and a duration. A group that is older has made its place usual.
pub const REACH_MS: Millis = SETTLED_MS + APPROACH_MS;
/// The most groups whose approach is read in a slice, and the most members of each. It takes the archive.
const APPROACHES_MAX: usize = 64;
const MEMBERS_MAX: usize = 7;
/// Triage that finds more unknown places than this in this time is still learning the depots.
const DISCOVERIES_MAX: usize = 20;
const DISCOVERIES_MS: Millis = 600_000;
/// Meanwhile, a place in which some members had long been standing gets this long to prove a depot.
const YARD_HOLD_MS: Millis = 900_000;
const NEWCOMERS_MAX: usize = 32;
/// Stands for the start of the first day, until that has come.
pub const NOT_BEGUN_MS: Millis = Millis::MAX;

/// What may yet show that a group stands in a depot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// The members that have joined it, and those that have left and not come back.
    joined: Vec<Vehicle>,
    left: Vec<Vehicle>,
    /// Where it would have been raised on any other day.
    owed_at: Option<Point>,
    /// Since when it has waited for its approach to be read. That counts towards its hold.
    queued_in: Option<Slice>,
    /// From when it may be raised, if it is known to have come from elsewhere.
    clear_from: Option<Slice>,
    /// Whether it is held because some of its members had long been standing where the others came.
    may_be_yard: bool,
}

impl Doubt {
    /// That of a group which has been seen to move.
    pub fn cleared() -> Self {
        Self { clear_from: Some(Slice::MIN), ..Self::default() }
    }

    /// One that was being held is still owed its alert, where it stood.
    pub fn note_move(&mut self) {
        *self =
            Self { owed_at: self.owed_at.filter(|_| self.clear_from.is_some()), ..Self::cleared() };
    }

    pub fn excuse(&mut self) {
        (self.owed_at, self.queued_in) = (None, None);
    }

    pub fn note_members(&mut self, joined: &[Vehicle], left: &[Vehicle]) {
        // One that has left and come back may only have had bad fixes.
        self.joined.extend(joined.iter().filter(|it| !self.left.contains(it)).cloned());
        self.joined.retain(|it| left.binary_search(it).is_err());
        self.left.retain(|it| joined.binary_search(it).is_err());
        self.left.extend_from_slice(left);
        self.joined.truncate(NEWCOMERS_MAX);
        self.left.truncate(NEWCOMERS_MAX);
    }

    fn is_depot(&self, round: &Round, id: &GroupId) -> bool {
        let is_old = (round.slice - id.born) * round.settings.slice_ms > SETTLED_MS;
        let has_turnover = !self.joined.is_empty() && !self.left.is_empty();
        self.clear_from != Some(Slice::MIN) && (has_turnover || is_old)
    }
}

/// A group whose members' approach has to be read.
pub struct Meeting {
    id: GroupId,
    place: Point,
    look: Option<Look>,
    met_ms: Millis,
    /// When its members must have been elsewhere. They may have met on the road, and driven on together.
    before_ms: Range<Millis>,
    /// Those that have been members from the start.
    founders: Vec<Vehicle>,
}

impl State {
    pub fn is_in_first_day(&self, now_ms: Millis) -> bool {
        now_ms - DAY_MS < self.head.learning_since_ms
    }

    /// Only groups that stand teach places. So the day begins with the first, and not with a stray old
    /// row, or with a cluster that then waits for its feed.
    pub fn begin_first_day(&mut self, now_ms: Millis) {
        if !self.stands.is_empty() {
            self.head.learning_since_ms = self.head.learning_since_ms.min(now_ms);
        }
    }

    /// Takes a group that has stood alone for long enough, but that was not seen to drive there.
    pub fn consider(&mut self, round: &mut Round, id: &GroupId, look: &Look) {
        let is_first_day = self.is_in_first_day(round.end_ms());
        let Some(doubt) = self.stands.edit(id).map(|it| &mut it.doubt) else { return };
        doubt.owed_at = Some(look.place);
        if is_first_day && doubt.is_depot(round, id) {
            doubt.excuse();
            self.places.learn(look.place, None, round.end_ms());
        } else if !is_first_day || doubt.clear_from.is_some_and(|it| it <= round.slice) {
            self.raise(round, id, Concern::Gathering, look.place, Some(look));
        } else if doubt.clear_from.is_none() {
            doubt.queued_in.get_or_insert(round.slice);
            round.meetings.push(Meeting::new(round, id, doubt, look.place, Some(*look)));
            // Its turn may not come in this slice.
            self.stands.edit(id).into_iter().for_each(|it| it.look_again(round.slice));
        }
    }

    /// Takes the end of a group, which ends any wait.
    pub fn consider_last(&mut self, round: &mut Round, id: &GroupId) {
        let Some(doubt) = self.stands.get(id).map(|it| &it.doubt) else { return };
        let is_owed =
            |it: &Point| !doubt.is_depot(round, id) && !self.places.is_usual(*it, round.end_ms());
        match doubt.owed_at.filter(is_owed) {
            Some(place) if doubt.may_be_yard => round.partings.push((id.clone(), place)),
            Some(place) if doubt.clear_from.is_some() => {
                self.raise(round, id, Concern::Gathering, place, None)
            }
            Some(place) => round.meetings.push(Meeting::new(round, id, doubt, place, None)),
            None => {}
        }
    }

    /// A small group ends when its first member leaves, so its events never show a turnover. If most
    /// stand on, vehicles have come and gone there one by one, as in a depot. A meeting breaks up.
    pub fn weigh_partings(&mut self, round: &mut Round) {
        for (id, place) in std::mem::take(&mut round.partings) {
            let rest = Look::of(&round.tracks, &round.group(&id).vehicles, round.end_ms());
            if !rest.is_some_and(|it| it.stands() && it.is_slow() && !is_away(place, it.place)) {
                self.raise(round, &id, Concern::Gathering, place, None);
            }
        }
    }

    pub fn weigh_approaches(&mut self, round: &mut Round, past: &Tracks) {
        let (meetings, discoveries) =
            (std::mem::take(&mut round.meetings), &mut self.head.discoveries);
        let from = round.slice - slices(&round.settings, DISCOVERIES_MS);
        discoveries.retain(|(slice, _)| *slice > from);
        discoveries.extend((!meetings.is_empty()).then_some((round.slice, meetings.len())));
        let is_learning = discoveries.iter().map(|it| it.1).sum::<usize>() > DISCOVERIES_MAX;
        for meeting in meetings {
            let came =
                meeting.founders.iter().filter(|it| meeting.has_come(it, past, round)).count();
            let Meeting { id, place, look, founders, .. } = &meeting;
            if 2 * came <= founders.len() {
                self.places.learn(*place, None, round.end_ms());
            } else if !is_learning || look.is_none() || round.has_watched(&round.group(id).vehicles)
            {
                self.raise(round, id, Concern::Gathering, *place, look.as_ref());
            } else if let Some(stand) = self.stands.edit(id) {
                // Most such places are depots, which show themselves in a while.
                let all_came = came == founders.len();
                let hold_ms = if all_came { round.settings.duration_ms } else { YARD_HOLD_MS };
                let from = stand.doubt.queued_in.unwrap_or(round.slice);
                stand.doubt.may_be_yard = !all_came;
                stand.doubt.clear_from = Some(from + slices(&round.settings, hold_ms));
            }
        }
    }
}

impl Meeting {
    fn new(round: &Round, id: &GroupId, doubt: &Doubt, place: Point, look: Option<Look>) -> Self {
        let founders = round.group(id).vehicles.iter().filter(|it| !doubt.joined.contains(it));
        let founders = founders.take(MEMBERS_MAX).cloned().collect();
        let met_ms = round.settings.end_of(id.born) - round.settings.duration_ms;
        let until_ms = round.settings.end_of(id.born).min(round.end_ms() - FILED_MS).max(met_ms);
        Self {
            id: id.clone(),
            place,
            look,
            met_ms,
            before_ms: met_ms - APPROACH_MS..until_ms,
            founders,
        }
    }

    fn has_come(&self, member: &Vehicle, past: &Tracks, round: &Round) -> bool {
        // In a long row, it may have stood far from the group's place all along.
        let own = round.tracks.get(member).and_then(|it| it.first()).map(|it| it.point);
        let mut before = past.get(member).into_iter().flatten();
        before.any(|fix| {
            self.before_ms.contains(&fix.time_ms)
                && own.iter().chain([&self.place]).all(|it| is_away(fix.point, *it))
        })
    }
}

/// Keeps the first few meetings, all of about one time, and asks for their founders' fixes before
/// they met. Those that have ended go first, then the watched, then the newest.
pub fn ask_for_approaches(round: &mut Round) -> Ask {
    let mut meetings = std::mem::take(&mut round.meetings);
    meetings.sort_by_cached_key(|it| {
        let is_watched = round.has_watched(&round.group(&it.id).vehicles);
        (it.look.is_some(), !is_watched, Reverse(it.met_ms))
    });
    let first_ms = meetings.first().map_or(0, |it| it.met_ms);
    meetings.retain(|it| it.look.is_none() || (it.met_ms - first_ms).abs() <= APPROACH_MS);
    meetings.truncate(APPROACHES_MAX);
    let times_ms = meetings.iter().fold(first_ms..first_ms, |all, it| {
        all.start.min(it.before_ms.start)..all.end.max(it.before_ms.end)
    });
    let vehicles = meetings.iter().flat_map(|it| &it.founders).cloned().collect();
    round.meetings = meetings;
    Ask { slice: round.slice, times_ms, vehicles, ..Ask::default() }
}

#[cfg(test)]
mod tests {
    use convoy_core::{Group, Kind, Roster, Settings};

    use super::*;
    use crate::{Machine, Seed};

    const FIRST: Slice = 180_000_000;

    fn standing_since(born: Slice) -> Roster {
        let (vehicle, place) = (Vehicle::from("van"), Point::from_degrees(50.0, 8.0));
        let group = Group { kind: Kind::Stationary, vehicles: vec![vehicle.clone()], place };
        Roster { groups: [(GroupId { born, vehicle }, group)].into() }
    }

    #[test]
    fn the_first_day_does_not_begin_again_at_a_restart_though_nothing_was_learnt() {
        let settings = Settings::default();
        let end_ms = settings.end_of(FIRST) + DAY_MS;
        let mut machine = Machine::new(&settings, FIRST, standing_since(FIRST), Seed::default());
        for (restart, roster) in [(1, Roster::default()), (2, standing_since(FIRST + 200))] {
            machine = Machine::load([machine.save(true)], Roster::default());
            machine.skip_to(&settings, FIRST + 100 * restart, roster);
            assert!(machine.is_in_first_day(end_ms - 1) && !machine.is_in_first_day(end_ms));
        }
    }

    #[test]
    fn the_days_before_any_group_stands_are_not_the_first() {
        let (settings, later) = (Settings::default(), FIRST + 20_000);
        let end_ms = settings.end_of(later) + DAY_MS;
        let mut machine = Machine::new(&settings, FIRST, Roster::default(), Seed::default());
        machine.skip_to(&settings, later, standing_since(later));
        assert!(machine.is_in_first_day(end_ms - 1) && !machine.is_in_first_day(end_ms));
    }
}
