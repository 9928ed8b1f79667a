//! Which standing groups and crowds call for a dispatcher.
//!
//! A crowd does if it drives. A small group that stands or creeps does unless the place is one where
//! vehicles usually stand, as in a depot, or others stand around it, as in a jam.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use convoy_core::{Millis, Point, Settings, Vehicle};
use convoy_service::{Service, Sighting};

use super::approach::{Archive, Meeting};
use super::assessment::Concern;
use super::case::{Case, TripAlerts};
use super::facts::{self, Course, Tracks};
use super::places::Places;
use super::standing::{self, AWAY_M, Debt, Patrol, Standings};
use crate::board::Board;
use crate::board::incident::IncidentKind;
use crate::locate;
use crate::tags::Tags;

/// A crowd that is slower than this is a jam.
const CROWD_KMH_MIN: u32 = 25;
/// A standing group that is faster than this may be setting off, and will then soon be a convoy.
const CREEPING_KMH: RangeInclusive<u32> = 3..=12;
/// A group is in a jam or a depot if this many vehicles around it are slower than this.
pub const QUEUE_VEHICLES_MIN: usize = 3;
const QUEUE_KMH_MAX: f64 = 15.0;
/// A young model that finds more unknown places than this in this time is still learning the depots.
const DISCOVERIES_MAX: usize = 20;
const DISCOVERIES_MS: Millis = 600_000;
/// Meanwhile, a place in which some members had long been standing gets this long to prove a depot.
const YARD_HOLD_MS: Millis = 900_000;

pub struct Concerns {
    pub places: Places,
    pub standings: Standings,
    archive: Archive,
    /// The settings in force.
    settings: Settings,
    /// When groups were lately found alone in unknown places.
    discoveries: VecDeque<Millis>,
}

impl Concerns {
    pub fn new(places: Places, settings: Settings) -> Self {
        let (standings, archive) = (Standings::default(), Archive::new());
        Self { places, standings, archive, settings, discoveries: VecDeque::new() }
    }

    /// Learns from the standing groups, and returns those that are no alerts but may have to be.
    pub fn suspects(
        &mut self,
        board: &Board,
        trips: &TripAlerts,
        now_ms: Millis,
    ) -> (Vec<Case>, Patrol) {
        self.settings = board.settings_at(board.published);
        let (due, patrol) =
            self.standings.review(board, &mut self.places, self.settings.closed_at(now_ms));
        let crowds = (board.iter())
            .filter(|(_, it)| it.kind == IncidentKind::Crowd && standing::is_at_rest(board, it));
        (crowds.chain(due).map(|(id, it)| Case::suspect(board, trips, id, it)).collect(), patrol)
    }

    pub fn note_patrol(&mut self, patrol: Patrol, tracks: &Tracks, now_ms: Millis) {
        self.standings.note_patrol(patrol, tracks, &self.places, now_ms);
    }

    /// Raises a suspect that moves. Returns whether it may be a gathering instead. One that lacks
    /// evidence stays due.
    pub fn judge(
        &mut self,
        case: &mut Case,
        around: Option<&Sighting>,
        tracks: &Tracks,
        now_ms: Millis,
    ) -> bool {
        let (settings, slice) = (&self.settings, case.assessment.slice);
        let group = self.standings.get(&case.assessment.incident);
        let (Some(group), Some(around), Some(place)) = (group, around, case.latest_place(tracks))
        else {
            return false;
        };
        if !group.pass(settings, slice, case.has_left(group.place, tracks).then_some(place)) {
            return false;
        }
        let bystanders = bystanders(case, around, tracks);
        let vehicles = case.members.len() + bystanders;
        if bystanders >= QUEUE_VEHICLES_MIN {
            group.excuse(settings, slice, vehicles);
            return false;
        } else if self.places.is_usual(place, now_ms) {
            group.excuse(settings, slice, usize::MAX);
            return false;
        }
        let heard = case.members.iter().filter_map(|it| Some(tracks.get(it)?.last()?.point));
        if group.is_outside(&self.places, &Vec::from_iter(heard), now_ms)
            && stays(settings, case, place, tracks, now_ms)
        {
            group.move_to(slice, place);
        }
        if !group.find_alone(slice, vehicles) {
            return false;
        }
        if group.has_moved {
            case.assessment.place = place;
        }
        let latest = facts::motion(tracks, &case.sample(), now_ms);
        let speeds_kmh = [speed_kmh(case), latest.map_or(0, |motion| motion.speed_kmh)];
        if stays(settings, case, place, tracks, now_ms)
            || (speeds_kmh[0] < *CREEPING_KMH.start() && !group.has_waited)
        {
            if !group.has_come {
                group.debt = Debt::Alone { bystanders, held_until: None };
            }
            return true;
        }
        // One that was setting off would be a convoy by now.
        if group.keeps_moving(settings, slice)
            || speeds_kmh.iter().all(|it| CREEPING_KMH.contains(it))
        {
            raise(case, Concern::Creeping);
        }
        false
    }

    /// Raises the groups that stand alone in an unknown place. While the model is young every depot is
    /// unknown. A place is then taken for one if members come and go, or if they were there all along.
    pub async fn raise_gatherings(
        &mut self,
        service: &dyn Service,
        tags: &Tags,
        cases: Vec<&mut Case>,
        tracks: &Tracks,
    ) {
        let (now_ms, mut untraced) = (service.now_ms(), Vec::new());
        for case in cases {
            let Some(group) = self.standings.get(&case.assessment.incident) else { continue };
            if group.has_moved || !self.places.is_young(now_ms) {
                raise(case, Concern::Gathering);
            } else if group.has_turnover {
                self.places.learn(case.assessment.place, None, now_ms);
            } else if group.has_come {
                raise(case, Concern::Gathering);
            } else {
                // Only one that has waited is known to be still together.
                let stands_at = case.latest_place(tracks).filter(|_| group.has_waited);
                untraced.push((group.traced, group.founders.clone(), stands_at, case));
            }
        }
        if untraced.is_empty() || self.archive.is_resting() {
            return;
        }
        // They take turns to be first, so that fixes which cannot be read hold up no other group.
        untraced.sort_by_key(|(traced, ..)| *traced);
        let meetings = untraced.iter().map(|(_, founders, stands_at, case)| {
            Meeting::of(&self.settings, case, founders).standing_at(*stands_at, tracks)
        });
        let answers = self.archive.approaches(service, &Vec::from_iter(meetings)).await;
        self.discover(answers.iter().flatten().count(), now_ms);
        for (index, ((_, founders, _, case), came)) in untraced.into_iter().zip(answers).enumerate()
        {
            let hold_ms =
                came.and_then(|came| self.weigh_approach(tags, case, came, founders.len(), now_ms));
            let Some(group) = self.standings.get(&case.assessment.incident) else { continue };
            if index == 0 {
                group.traced = Some(case.assessment.slice);
            }
            match hold_ms {
                None => {}
                Some(0) => raise(case, Concern::Gathering),
                Some(hold_ms) => {
                    group.hold(&self.settings, case.assessment.slice, hold_ms);
                    group.has_come = true;
                }
            }
        }
    }

    /// Notes that so many groups have been found alone in unknown places.
    pub fn discover(&mut self, count: usize, now_ms: Millis) {
        self.discoveries.retain(|found_ms| *found_ms > now_ms - DISCOVERIES_MS);
        self.discoveries.extend(std::iter::repeat_n(now_ms, count));
    }

    /// For how long a group must wait, if so many of its founders came from elsewhere. `None` if its
    /// place is a depot.
    pub fn weigh_approach(
        &mut self,
        tags: &Tags,
        case: &Case,
        came: usize,
        founders: usize,
        now_ms: Millis,
    ) -> Option<Millis> {
        if 2 * came <= founders {
            self.places.learn(case.assessment.place, None, now_ms);
            return None;
        }
        let is_learning = self.discoveries.len() > DISCOVERIES_MAX;
        if !is_learning || case.members.iter().any(|it| tags.of(it).watched) {
            return Some(0);
        }
        // Most such places are depots, which show themselves in a while.
        Some(if came < founders { YARD_HOLD_MS } else { self.settings.duration_ms })
    }
}

/// Whether a group stood in its slice, and still does. It outlasts its members' parting, which must
/// not count as time alone.
pub fn stays(
    settings: &Settings,
    case: &Case,
    place: Point,
    tracks: &Tracks,
    now_ms: Millis,
) -> bool {
    let latest_kmh = facts::motion(tracks, &case.sample(), now_ms).map_or(0, |it| it.speed_kmh);
    speed_kmh(case).max(latest_kmh) < *CREEPING_KMH.start()
        && count_near(case, place, tracks) >= settings.group_size as usize
}

/// How many of the others around a group stand or crawl.
pub fn bystanders(case: &Case, around: &Sighting, tracks: &Tracks) -> usize {
    others(case, around).filter(|it| is_slow(it, tracks)).count()
}

/// Whether a vehicle stood or crawled at its last fix.
fn is_slow(vehicle: &Vehicle, tracks: &Tracks) -> bool {
    let course = tracks.get(vehicle).and_then(|track| Course::of(track, Millis::MAX));
    course.is_none_or(|course| course.speed_kmh() < QUEUE_KMH_MAX)
}

/// How many members were last seen near a place, or cannot be seen.
fn count_near(case: &Case, place: Point, tracks: &Tracks) -> usize {
    let is_here = |member: &&Vehicle| {
        let latest = tracks.get(*member).and_then(|track| track.last());
        latest.is_none_or(|fix| fix.point.distance_m(place) <= AWAY_M)
    };
    case.members.iter().filter(is_here).count()
}

fn speed_kmh(case: &Case) -> u32 {
    case.assessment.motion.map_or(0, |motion| motion.speed_kmh)
}

/// The nearest vehicles around a group that are not its members.
pub fn others<'a>(case: &'a Case, around: &'a Sighting) -> impl Iterator<Item = &'a Vehicle> {
    let named = around.vehicles.iter().map(|(vehicle, _)| vehicle);
    named.filter(|vehicle| case.members.binary_search(vehicle).is_err())
}

pub fn raise(case: &mut Case, concern: Concern) {
    let assessment = &mut case.assessment;
    let sets_off = (assessment.concern, concern) == (Some(Concern::Gathering), Concern::Creeping);
    if !case.is_alert || sets_off {
        (assessment.raised, assessment.raised_at) = (assessment.slice, Some(assessment.place));
    }
    (assessment.concern, assessment.called, case.is_alert) =
        (Some(concern), assessment.slice, true);
}

/// Raises a crowd that drives, and keeps the alert on a group that still creeps from lapsing.
pub fn follow(case: &mut Case, tracks: &Tracks) {
    let (assessment, speed_kmh) = (&case.assessment, speed_kmh(case));
    let has_left = || assessment.raised_at.is_some_and(|place| case.has_left(place, tracks));
    // Its speed is that of the slice, and its members may have driven off or parted since.
    let crawls_together = || {
        let sample = case.sample();
        let slow = sample.iter().filter(|it| is_slow(it, tracks));
        let heard = slow.filter_map(|it| Some(tracks.get(it)?.last()?.point));
        locate::middle_of_most(heard.collect(), sample.len()).is_some()
    };
    match (case.kind, assessment.concern) {
        _ if case.has_closed => {}
        (IncidentKind::Crowd, _) if speed_kmh >= CROWD_KMH_MIN => raise(case, Concern::MovingCrowd),
        (IncidentKind::Stationary, Some(Concern::Creeping))
            if speed_kmh >= *CREEPING_KMH.start() =>
        {
            raise(case, Concern::Creeping)
        }
        // It is raised anew, like one that becomes a convoy.
        (IncidentKind::Stationary, Some(Concern::Gathering))
            if has_left() && speed_kmh <= *CREEPING_KMH.end() && crawls_together() =>
        {
            raise(case, Concern::Creeping)
        }
        _ => {}
    }
}
