//! Keeps track of the standing groups that are no alerts, and says which to judge next. It does no I/O.
//!
//! No verdict is final. A group in company is judged again every minute and whenever it changes, and
//! any group when it has moved. So a successor needs little of this: it judges them all once more.
//! One that ends before its verdict is left to [`super::bygone`], and a break in the looks to [`super::missed`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use convoy_core::{GroupId, Kind, Millis, Point, Roster, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use super::facts::Tracks;
use super::missed::Missed;
use super::places::{self, Places};
use crate::board::Board;
use crate::board::incident::{Happening, Incident, IncidentId, IncidentKind};

/// A standing group of over this many times the least size is a depot or a jam by itself.
const SIZE_FACTOR_MAX: usize = 3;
/// So many groups are judged after a slice. The rest wait.
pub const JUDGED_MAX: usize = 500;
/// So many others are looked up after each slice, in turn, in case they have moved.
const PATROL_GROUPS: usize = 2_000;
/// A vehicle that is this far from a place is somewhere else.
pub const AWAY_M: f64 = 300.0;
/// How often a group in company is judged, and how long one that has driven off must be alone.
pub const AGAIN_MS: Millis = 60_000;
/// When groups must wait, a watched one goes before those that have waited up to this much longer.
/// So does one that has not been seen in company.
const HEAD_START_MS: Millis = 600_000;
/// A group that has stood for this long makes its place usual.
const SETTLED_MS: Millis = 3_600_000;
/// Missed looks whose fixes cannot be read for this long are given up.
const MISSED_MS: Millis = 3_600_000;

/// Whether a group would be owed a verdict if it ended now.
#[derive(Clone, Copy, PartialEq)]
pub enum Debt {
    Unjudged,
    /// It has been seen alone, but for so many bystanders. It waits for its approach to be read, or
    /// that has been, and it is held.
    Alone {
        bystanders: usize,
        held_until: Option<Slice>,
    },
    Settled,
}

/// What was known of a group that has ended.
pub struct Departed {
    pub debt: Debt,
    /// Whether it has yet to count towards a usual place.
    pub is_visit: bool,
}

/// Some groups that stand alone, and some whose company can be counted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Waits {
    /// The slice from which each of the former may be raised.
    pub clear_from: BTreeMap<IncidentId, Slice>,
    /// Those of either that have moved, each with where it is and since when.
    pub moved_to: BTreeMap<IncidentId, (Point, Slice)>,
    /// How many vehicles stood with each of the latter, its members included.
    pub company: BTreeMap<IncidentId, usize>,
    /// The last look, and the earlier ones that have yet to be made up for.
    reviewed: Option<Review>,
    missed: Vec<(IncidentId, Missed)>,
}

/// A look at the groups of a slice. It sees the fixes of the latest to have closed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Review {
    slice: Slice,
    closed: Slice,
}

impl Waits {
    /// The first so many that stand alone, and the youngest so many in company.
    pub fn first(&self, count: usize) -> Self {
        let mut first = self.clone();
        if let Some(next) = self.clear_from.keys().nth(count) {
            first.clear_from.split_off(next);
        }
        let oldest = self.moved_to.keys().rev().take(count).next_back();
        first.moved_to.retain(|id, _| first.clear_from.contains_key(id) || Some(id) >= oldest);
        first.missed.truncate(count);
        let youngest = self.company.iter().rev().take(count);
        Self { company: youngest.map(|(id, company)| (id.clone(), *company)).collect(), ..first }
    }

    pub fn remove(&mut self, id: &IncidentId) {
        self.clear_from.remove(id);
        self.moved_to.remove(id);
    }
}

pub struct Stock {
    /// The groups that have ended since stock was last taken.
    pub departed: Vec<(IncidentId, Departed)>,
    /// Those that stand, and may yet be raised with no change around them.
    pub undecided: Vec<(IncidentId, Debt)>,
    pub waits: Waits,
}

/// What is known of one group.
pub struct Standing {
    /// Where it is, or a part of it, to within [`AWAY_M`], and since when.
    pub place: Point,
    since: Slice,
    /// Whether it has been seen somewhere else.
    pub has_moved: bool,
    /// Whether it is a piece of a larger group, and so may have been born on its way.
    has_split: bool,
    /// Whether the patrol has found one of its members somewhere else.
    may_have_moved: bool,
    /// When it is to be judged. One that has been an alert here is not, until it moves.
    due: Option<Slice>,
    judged: Option<Slice>,
    /// It is not raised before this slice.
    clear_from: Slice,
    /// Whether it has had to wait for that.
    pub has_waited: bool,
    /// How many vehicles stood here, its members included, when it was last seen in company.
    /// In a usual place, or in a group that is too large, they are past counting.
    company: Option<usize>,
    /// Where it met. That counts towards a usual place only once it is over, or it could excuse itself.
    visit: Option<Point>,
    /// When its approach was last asked for.
    pub traced: Option<Slice>,
    /// Whether its approach shows that it came from elsewhere.
    pub has_come: bool,
    /// When it was last due, the members that had never joined it, and whether others had come and gone.
    pub founders: Vec<Vehicle>,
    pub has_turnover: bool,
    pub debt: Debt,
    pub missed: Option<Missed>,
}

/// Some groups, each with the one member that is looked up for it.
pub type Patrol = Vec<(IncidentId, Vehicle)>;

#[derive(Default)]
pub struct Standings {
    groups: BTreeMap<IncidentId, Standing>,
    /// The slice of the first look. A predecessor may have counted the visits of earlier groups.
    began: Option<Slice>,
    /// The last group that was patrolled.
    patrolled: Option<IncidentId>,
    reviewed: Option<Review>,
    departed: Vec<(IncidentId, Departed)>,
    /// Until the first look: a predecessor has excused the groups born before a slice, but for some.
    inherited: Option<(Slice, BTreeSet<IncidentId>)>,
    /// Until the first look: the groups that it had found alone, and that waited.
    inherited_waits: Waits,
}

pub fn slices(settings: &Settings, span_ms: Millis) -> Slice {
    (span_ms + settings.slice_ms - 1) / settings.slice_ms
}

/// Whether it formed by itself, rather than being a piece of a larger group.
pub fn has_formed_alone(incident: &Incident) -> bool {
    matches!(incident.timeline.front(), Some((_, Happening::Started { from, .. })) if from.count == 0)
}

/// Whether it is not the remains of a larger group either.
fn is_whole(incident: &Incident) -> bool {
    has_formed_alone(incident) && incident.timeline.iter().all(|(_, what)| what.left().is_empty())
}

/// Whether a group stands, and is no depot or jam by itself.
pub fn is_small(settings: &Settings, kind: IncidentKind, members: &[Vehicle]) -> bool {
    kind == IncidentKind::Stationary
        && members.len() <= SIZE_FACTOR_MAX * settings.group_size as usize
}

/// Whether another group than this one stands or crawls by a place.
pub fn is_beside_another(roster: &Roster, id: &GroupId, place: Point) -> bool {
    (roster.groups.iter()).any(|(other, it)| {
        other != id && it.kind != Kind::Convoy && it.place.distance_m(place) <= AWAY_M
    })
}

impl Standing {
    fn new(settings: &Settings, slice: Slice, id: &IncidentId, incident: &Incident) -> Self {
        let wait_ms = if is_whole(incident) { 0 } else { settings.duration_ms };
        let alerted_at = incident.assessment.as_ref().map(|it| it.place);
        // Only its birthplace can show that it has moved, if it is first seen after a later event.
        let may_move =
            !incident.is_alert() && is_small(settings, incident.kind, &incident.vehicles);
        let first_at = if may_move { incident.raised.1 } else { incident.place };
        Self {
            place: alerted_at.unwrap_or(first_at),
            since: id.born,
            has_moved: false,
            has_split: !has_formed_alone(incident),
            may_have_moved: false,
            has_waited: false,
            due: (!incident.is_alert()).then_some(slice),
            judged: incident.is_alert().then_some(slice),
            clear_from: slice + slices(settings, wait_ms),
            company: None,
            visit: None,
            traced: None,
            has_come: false,
            founders: Vec::new(),
            has_turnover: false,
            debt: if incident.is_alert() { Debt::Settled } else { Debt::Unjudged },
            missed: None,
        }
    }

    fn note_members(&mut self, incident: &Incident) {
        let happenings = || incident.timeline.iter().map(|(_, what)| what);
        let joined = BTreeSet::from_iter(happenings().flat_map(Happening::joined));
        let left = BTreeSet::from_iter(happenings().flat_map(Happening::left));
        // One that has left and come back may only have had bad fixes.
        let is_new = |it: &&Vehicle| joined.contains(it) && !left.contains(it);
        self.founders = incident.vehicles.iter().filter(|it| !is_new(it)).cloned().collect();
        self.has_turnover = !incident.is_alert()
            && self.founders.len() < incident.vehicles.len()
            && left.iter().any(|it| incident.vehicles.binary_search(it).is_err());
    }

    /// Takes where it has just been seen, if it has left its place. Returns whether it is to be judged.
    pub fn pass(&mut self, settings: &Settings, slice: Slice, moved_to: Option<Point>) -> bool {
        self.may_have_moved = false;
        // A late look does not show how it stood at its birth.
        if self.debt == Debt::Unjudged && slice <= self.since && !self.has_moved {
            self.debt = Debt::Settled;
        }
        if let Some(place) = moved_to {
            self.move_to(slice, place);
            self.due = Some(self.due.map_or(slice, |due| due.min(slice)));
            self.clear_from = self.clear_from.min(slice + slices(settings, AGAIN_MS));
        }
        self.due.is_some()
    }

    /// Whether only its place is usual, which it may just have passed, and none of some points is.
    pub fn is_outside(&self, places: &Places, points: &[Point], now_ms: Millis) -> bool {
        (self.has_split || self.has_moved)
            && places.is_usual(self.place, now_ms)
            && !points.iter().any(|it| places.is_usual(*it, now_ms))
    }

    /// Takes where it now is. Its wait stays as it is.
    pub fn move_to(&mut self, slice: Slice, place: Point) {
        (self.place, self.since, self.has_moved) = (place, slice, true);
    }

    /// Whether it may yet be raised with no change around it.
    fn is_undecided(&self) -> bool {
        self.due.is_some() && self.company.is_none()
    }

    /// Notes the looks that it has missed, if it was alone before them, or so new that it may
    /// have been on its way out of a depot. One that has not moved may need its approach read first.
    fn miss(
        &mut self,
        settings: &Settings,
        id: &IncidentId,
        looks: RangeInclusive<Slice>,
        is_first_day: bool,
    ) {
        let was_alone = self.is_undecided() && self.judged.is_some();
        let is_new = self.due.is_some()
            && id.born + slices(settings, settings.duration_ms) >= *looks.start();
        if let Some(missed) = &mut self.missed {
            missed.slices = *missed.slices.start()..=*looks.end();
        } else if was_alone || is_new {
            let was_waiting = was_alone && (self.has_moved || self.has_come || !is_first_day);
            let clear_from = was_waiting.then_some(self.clear_from);
            self.missed = Some(Missed { slices: looks, place: self.place, clear_from });
        }
    }

    /// Its missed looks show no halt. But its minute alone may have begun in one of them.
    pub fn make_up(&mut self, clear_from: Option<Slice>) {
        self.missed = None;
        if let Some(clear_from) = clear_from.filter(|_| self.has_moved && self.company.is_none()) {
            self.clear_from = self.clear_from.min(clear_from);
        }
    }

    /// It is not raised for so long.
    pub fn hold(&mut self, settings: &Settings, slice: Slice, span_ms: Millis) {
        (self.clear_from, self.has_waited) = (slice + slices(settings, span_ms), true);
        if let Debt::Alone { held_until, .. } = &mut self.debt {
            *held_until = Some(self.clear_from);
        }
    }

    /// Whether it has moved, and been free to be raised for as long as a convoy takes to form.
    pub fn keeps_moving(&self, settings: &Settings, slice: Slice) -> bool {
        self.has_moved && slice >= self.clear_from + slices(settings, settings.duration_ms)
    }

    /// It is in a depot or a jam of so many vehicles, so its time alone has yet to begin.
    pub fn excuse(&mut self, settings: &Settings, slice: Slice, company: usize) {
        (self.judged, self.company, self.debt) = (Some(slice), Some(company), Debt::Settled);
        self.due = self.due.map(|_| slice + slices(settings, AGAIN_MS));
        self.hold(settings, slice, settings.duration_ms);
    }

    /// It is alone, with so many members and bystanders. Returns whether that has lasted.
    pub fn find_alone(&mut self, slice: Slice, vehicles: usize) -> bool {
        // Its company has not left, but joined it.
        if self.company.take().is_some_and(|company| company <= vehicles) && !self.has_moved {
            self.clear_from = slice;
        }
        (self.judged, self.due) = (Some(slice), Some(slice + 1));
        self.has_waited |= slice < self.clear_from;
        slice >= self.clear_from
    }
}

impl Standings {
    pub fn get(&mut self, id: &IncidentId) -> Option<&mut Standing> {
        self.groups.get_mut(id)
    }

    pub fn missed(&self) -> impl Iterator<Item = (&IncidentId, &Missed)> {
        self.groups.iter().filter_map(|(id, group)| Some((id, group.missed.as_ref()?)))
    }

    pub fn inherit(&mut self, judged_before: Slice, undecided: BTreeSet<IncidentId>, waits: Waits) {
        (self.inherited, self.inherited_waits) = (Some((judged_before, undecided)), waits);
    }

    /// Follows the board, and teaches `places`. Returns the groups to judge, and those to patrol.
    pub fn review<'a>(
        &mut self,
        board: &'a Board,
        places: &mut Places,
        closed: Slice,
    ) -> (Vec<(&'a IncidentId, &'a Incident)>, Patrol) {
        let (slice, settings) = (board.published, &board.settings_at(board.published));
        let (now_ms, began) = (settings.close_of(slice), *self.began.get_or_insert(slice));
        let (inherited, waits) = (self.inherited.take(), std::mem::take(&mut self.inherited_waits));
        let (before, closed) = (self.reviewed.or(waits.reviewed), closed.max(slice));
        let mut missed = BTreeMap::from_iter(waits.missed);
        let has_missed =
            self.reviewed.replace(Review { slice, closed }).is_some_and(|it| it.slice + 1 < slice);
        let (mut earlier, mut due, mut patrol) = (std::mem::take(&mut self.groups), vec![], vec![]);
        for (id, incident) in board.iter().filter(|(_, it)| is_at_rest(board, it)) {
            let mut group = earlier.remove(id).unwrap_or_else(|| {
                let is_visit = id.born >= began && !incident.is_alert() && is_whole(incident);
                let visit = is_visit.then_some(incident.place);
                Standing { visit, ..Standing::new(settings, slice, id, incident) }
            });
            if let Some(&(place, since)) = waits.moved_to.get(id) {
                group.move_to(since, place);
            }
            if let Some(&clear_from) = waits.clear_from.get(id) {
                (group.clear_from, group.has_waited) = (clear_from, true);
                group.judged = Some(slice);
            } else if inherited
                .as_ref()
                .is_some_and(|(before, but)| id.born < *before && !but.contains(id))
            {
                // Its company may have just left.
                group.hold(settings, slice, settings.duration_ms);
                group.company = waits.company.get(id).copied();
            }
            let is_small = is_small(settings, incident.kind, &incident.vehicles);
            group.missed = group.missed.or(missed.remove(id));
            let unseen = before.map(|it| if id.born > it.slice { id.born } else { it.closed + 1 });
            if let Some(first) = unseen.filter(|it| *it < closed) {
                group.miss(settings, id, first..=closed, places.is_young(now_ms));
            }
            group.missed.take_if(|it| {
                !is_small || (slice - it.slices.end()) * settings.slice_ms > MISSED_MS
            });
            if group.due.is_none() && board.is_taken_over(incident) {
                // It was an alert, so it has driven here, or this is no depot.
                (group.place, group.since, group.has_come) = (incident.place, slice, true);
                (group.due, group.judged) = (Some(slice), None);
            }
            let is_standing = incident.kind == IncidentKind::Stationary;
            let is_excused = !is_small || places.is_usual(group.place, now_ms);
            if is_excused {
                group.excuse(settings, slice, usize::MAX);
            }
            let has_settled = (slice - group.since) * settings.slice_ms > SETTLED_MS;
            let is_its_turn = (slice - id.born) % places::PARTS as Slice == 0;
            if is_standing && has_settled && is_its_turn && group.judged.is_some() {
                places.learn(group.place, None, now_ms);
            }
            let has_changed = incident.timeline.back().map(|it| it.0) > group.judged;
            let turn = group.due.filter(|due| !is_excused && (*due <= slice || has_changed));
            match turn
                .or((is_small && group.may_have_moved).then_some(group.judged.unwrap_or(slice)))
            {
                Some(since) => {
                    group.note_members(incident);
                    let is_watched =
                        incident.vehicles.iter().any(|it| board.rules.tags.of(it).watched);
                    let starts = Slice::from(is_watched) + Slice::from(group.company.is_none());
                    due.push((since - starts * slices(settings, HEAD_START_MS), id, incident));
                }
                _ if is_small
                    && patrol.len() < PATROL_GROUPS
                    && Some(id) > self.patrolled.as_ref() =>
                {
                    patrol.push((id.clone(), incident.vehicles[0].clone()));
                }
                _ => {}
            }
            self.groups.insert(id.clone(), group);
        }
        for (id, group) in earlier {
            let has_ended = board.get(&id).is_none_or(|it| it.ended.is_some());
            // It may have stood alone since its last verdict, if triage has missed some slices.
            let debt = match group.debt {
                Debt::Settled if has_missed && group.is_undecided() => Debt::Unjudged,
                debt => debt,
            };
            if let Some(place) = group.visit.filter(|_| !has_ended || debt == Debt::Settled) {
                places.learn(place, Some(&id.vehicle), now_ms);
            }
            if has_ended {
                self.departed.push((id, Departed { debt, is_visit: group.visit.is_some() }));
            }
        }
        self.patrolled = patrol.get(PATROL_GROUPS - 1).map(|(id, _)| id.clone());
        due.sort_unstable_by_key(|&(turn, id, _)| (turn, -id.born, id));
        (due.into_iter().take(JUDGED_MAX).map(|(_, id, it)| (id, it)).collect(), patrol)
    }

    pub fn take_stock(&mut self) -> Stock {
        let undecided = self.groups.iter().filter(|(_, group)| group.is_undecided());
        let alone = undecided.clone().filter(|(_, group)| group.judged.is_some());
        let moved = self.groups.iter().filter(|(_, group)| group.has_moved && group.due.is_some());
        let in_company = self.groups.iter().filter_map(|(id, group)| {
            let company = group.company.filter(|it| *it < usize::MAX)?;
            Some((id.clone(), company))
        });
        let waits = Waits {
            company: in_company.collect(),
            reviewed: self.reviewed,
            missed: self.missed().map(|(id, it)| (id.clone(), it.clone())).collect(),
            clear_from: alone.map(|(id, group)| (id.clone(), group.clear_from)).collect(),
            moved_to: moved.map(|(id, group)| (id.clone(), (group.place, group.since))).collect(),
        };
        let undecided = undecided.map(|(id, group)| (id.clone(), group.debt)).collect();
        Stock { departed: std::mem::take(&mut self.departed), undecided, waits }
    }

    pub fn note_patrol(
        &mut self,
        patrol: Patrol,
        tracks: &Tracks,
        places: &Places,
        now_ms: Millis,
    ) {
        for (id, member) in patrol {
            let latest = tracks.get(&member).and_then(|track| track.last());
            if let (Some(group), Some(fix)) = (self.get(&id), latest) {
                group.may_have_moved = fix.point.distance_m(group.place) > AWAY_M
                    || group.is_outside(places, &[fix.point], now_ms);
            }
        }
    }
}

/// Whether it is a standing group or a crowd that is no alert, or whose alert has lapsed or been taken over.
pub fn is_at_rest(board: &Board, incident: &Incident) -> bool {
    incident.ended.is_none()
        && !incident.kind.is_alert()
        && (!super::case::is_current(board, incident) || board.is_taken_over(incident))
}
