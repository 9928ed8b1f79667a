//! Which standing groups and crowds call for a dispatcher.
//!
//! A crowd does if it drives. A small group that stands or creeps does unless the place is one where
//! vehicles usually stand, as in a depot, or others stand around it, as in a jam.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use convoy_core::{Millis, Point, Settings, Slice, Vehicle};
use convoy_service::{Service, Sighting};
use tokio::time::Instant;

use super::assessment::Concern;
use super::case::{Case, TripAlerts};
use super::facts::{self, Course, Tracks};
use super::places::{self, Places};
use crate::board::Board;
use crate::board::incident::{Happening, Incident, IncidentId, IncidentKind};
use crate::locate;
use crate::tags::Tags;

/// A crowd that is slower than this is a jam.
const CROWD_KMH_MIN: u32 = 25;
/// A standing group that is faster than this is setting off, and will soon be a convoy.
const CREEPING_KMH: RangeInclusive<u32> = 3..=12;
/// A standing group of over this many times the least size is a depot or a jam by itself.
const SIZE_FACTOR_MAX: usize = 3;
/// A group is in a jam or a depot if this many vehicles around it are slower than this.
const QUEUE_VEHICLES_MIN: usize = 3;
const QUEUE_KMH_MAX: f64 = 15.0;
/// More new groups than this in one slice are a fleet that has just been connected.
const NEW_MAX: usize = 500;
/// So many standing groups are looked up after each slice, in turn, in case they have crept away.
const PATROL_GROUPS: usize = 2_000;
/// A vehicle that is this far from a place is somewhere else.
const AWAY_M: f64 = 300.0;
/// How long before they met the members of a gathering must have been elsewhere.
const APPROACH_MS: Millis = 360_000;
const APPROACH_TIME_MAX: Duration = Duration::from_secs(8);
/// Reading approaches from the archive takes at most one part in this many of the time.
const APPROACH_REST_FACTOR: u32 = 20;
/// A young model that finds more unknown places than this in this time is still learning the depots.
const DISCOVERIES_MAX: usize = 20;
const DISCOVERIES_MS: Millis = 600_000;
/// A group that has stood for this long makes its place usual.
const SETTLED_MS: Millis = 3_600_000;

pub struct Concerns {
    pub places: Places,
    /// The groups born up to this slice have been taken up.
    born_through: Slice,
    /// The last group that was patrolled.
    patrolled: Option<IncidentId>,
    /// Groups that have left their place without ever becoming convoys.
    strays: BTreeSet<IncidentId>,
    /// New groups that wait for their approach to be read.
    waiting: BTreeSet<IncidentId>,
    approach_after: Instant,
    /// When groups were lately found alone in unknown places.
    discoveries: VecDeque<Millis>,
}

/// A standing group, with the one member that is looked up for it.
pub type Patrol = Vec<(IncidentId, Point, Vehicle)>;

fn has_no_parent(incident: &Incident) -> bool {
    matches!(incident.timeline.front(), Some((_, Happening::Started { from, .. })) if from.count == 0)
}

impl Concerns {
    pub fn new(places: Places) -> Self {
        Self {
            places,
            born_through: Slice::MIN,
            patrolled: None,
            strays: BTreeSet::new(),
            waiting: BTreeSet::new(),
            approach_after: Instant::now(),
            discoveries: VecDeque::new(),
        }
    }

    /// Learns from the standing groups, and returns those that are no alerts but may have to be.
    pub fn suspects(&mut self, board: &Board, trips: &TripAlerts) -> (Vec<Case>, Patrol) {
        let (settings, now_ms) = (&board.settings, board.settings.close_of(board.published));
        let size_max = SIZE_FACTOR_MAX * settings.group_size as usize;
        let (mut suspects, mut new, mut patrol) = (Vec::new(), Vec::new(), Patrol::new());
        for (id, incident) in board.iter().filter(|(_, it)| it.ended.is_none()) {
            let is_standing = incident.kind == IncidentKind::Stationary;
            let is_small = is_standing && incident.vehicles.len() <= size_max;
            let age_ms = (board.published - id.born) * settings.slice_ms;
            let is_its_turn = (board.published - id.born) % places::PARTS as Slice == 0;
            if is_standing && is_its_turn && age_ms > SETTLED_MS && !incident.is_alert() {
                self.places.learn(incident.place, None, now_ms);
            }
            if incident.is_alert() {
                continue;
            } else if !is_standing || self.strays.contains(id) || self.waiting.contains(id) {
                suspects.push((id, incident));
            } else if id.born > self.born_through && has_no_parent(incident) {
                match is_small && !self.places.is_usual(incident.place) {
                    true => new.push((id, incident)),
                    false => self.places.learn(incident.place, Some(&id.vehicle), now_ms),
                }
            } else if is_small && patrol.len() < PATROL_GROUPS && Some(id) > self.patrolled.as_ref()
            {
                patrol.push((id.clone(), incident.place, incident.vehicles[0].clone()));
            }
        }
        let is_watched =
            |it: &Incident| it.vehicles.iter().any(|it| board.rules.tags.of(it).watched);
        new.sort_by_cached_key(|(id, incident)| (!is_watched(incident), -id.born));
        for (_, incident) in new.split_off(new.len().min(NEW_MAX)) {
            self.places.learn(incident.place, None, now_ms);
        }
        self.waiting = suspects
            .iter()
            .map(|it| it.0)
            .filter(|id| self.waiting.contains(id))
            .cloned()
            .collect();
        self.waiting.extend(new.iter().map(|(id, _)| (*id).clone()));
        self.born_through = board.published;
        self.patrolled = patrol.get(PATROL_GROUPS - 1).map(|(id, ..)| id.clone());
        let cases = suspects.into_iter().chain(new).map(|(id, it)| Case::new(board, trips, id, it));
        (cases.collect(), patrol)
    }

    pub fn note_strays(&mut self, patrol: Patrol, tracks: &Tracks) {
        let has_left = |(_, place, member): &(IncidentId, Point, Vehicle)| {
            let latest = tracks.get(member).and_then(|track| track.last());
            latest.is_some_and(|fix| fix.point.distance_m(*place) > AWAY_M)
        };
        self.strays = patrol.into_iter().filter(has_left).take(NEW_MAX).map(|it| it.0).collect();
    }

    /// Raises a suspect that moves. Returns whether it may be a gathering instead.
    pub fn judge(
        &mut self,
        case: &mut Case,
        around: Option<&Sighting>,
        tracks: &Tracks,
        now_ms: Millis,
    ) -> bool {
        let (id, speed_kmh) = (case.assessment.incident.clone(), speed_kmh(case));
        if case.kind == IncidentKind::Crowd {
            return false;
        }
        let (Some(around), Some(place)) = (around, case.latest_place(tracks)) else { return false };
        let is_slow = |vehicle: &&Vehicle| {
            let course = tracks.get(*vehicle).and_then(|track| Course::of(track, Millis::MAX));
            course.is_none_or(|course| course.speed_kmh() < QUEUE_KMH_MAX)
        };
        let latest = facts::motion(tracks, &case.sample(), now_ms);
        let latest_kmh = latest.map_or(0, |motion| motion.speed_kmh);
        let is_quiet = self.places.is_usual(place)
            || others(case, around).filter(is_slow).count() >= QUEUE_VEHICLES_MIN;
        if !is_quiet && [speed_kmh, latest_kmh].iter().all(|it| CREEPING_KMH.contains(it)) {
            raise(case, Concern::Creeping);
            self.waiting.remove(&id);
        } else if (is_quiet || speed_kmh >= *CREEPING_KMH.start()) && self.waiting.remove(&id) {
            self.places.learn(place, Some(&id.vehicle), now_ms);
        }
        self.waiting.contains(&id)
    }

    /// While a young model keeps finding places, it takes those of unwatched groups for depots.
    pub fn spare_while_learning(
        &mut self,
        cases: &mut Vec<&mut Case>,
        tags: &Tags,
        now_ms: Millis,
    ) {
        self.discoveries.retain(|found_ms| *found_ms > now_ms - DISCOVERIES_MS);
        if self.places.is_young(now_ms) && self.discoveries.len() + cases.len() > DISCOVERIES_MAX {
            let is_unwatched =
                |case: &mut &mut Case| !case.members.iter().any(|it| tags.of(it).watched);
            for case in cases.extract_if(.., is_unwatched) {
                self.conclude(case, None, now_ms);
            }
        }
    }

    /// Without a `visitor`, the place becomes usual.
    fn conclude(&mut self, case: &Case, visitor: Option<&Vehicle>, now_ms: Millis) {
        self.waiting.remove(&case.assessment.incident);
        self.places.learn(case.assessment.place, visitor, now_ms);
        self.discoveries.push_back(now_ms);
    }

    /// Raises the groups that stand alone in an unknown place. While the model is young every depot
    /// is unknown, so most members must also be seen to have come from elsewhere.
    pub async fn raise_gatherings(
        &mut self,
        service: &dyn Service,
        settings: &Settings,
        cases: Vec<&mut Case>,
    ) {
        let (now_ms, began) = (service.now_ms(), Instant::now());
        let met_ms =
            |case: &Case| settings.end_of(case.assessment.incident.born) - settings.duration_ms;
        let Some(first_ms) = cases.iter().map(|case| met_ms(case)).min() else { return };
        let mut approaches = None;
        if self.places.is_young(now_ms) {
            if began < self.approach_after {
                return;
            }
            let last_ms = cases.iter().map(|case| met_ms(case)).max().unwrap_or(first_ms);
            let members = cases.iter().flat_map(|case| case.members.iter().cloned()).collect();
            let window = first_ms - APPROACH_MS..last_ms.min(first_ms + APPROACH_MS);
            approaches = Some((
                window.end,
                locate::tracks(service, members, window, APPROACH_TIME_MAX).await,
            ));
            self.approach_after = began + began.elapsed() * APPROACH_REST_FACTOR;
        }
        for case in cases {
            let (id, place) = (case.assessment.incident.clone(), case.assessment.place);
            let has_come = match &approaches {
                Some((until_ms, _)) if met_ms(case) > *until_ms => continue,
                Some((_, tracks)) => {
                    let was_away = |member: &&Vehicle| {
                        let mut fixes = tracks.get(*member).into_iter().flatten();
                        fixes.any(|fix| fix.point.distance_m(place) > AWAY_M)
                    };
                    2 * case.members.iter().filter(was_away).count() > case.members.len()
                }
                None => true,
            };
            self.conclude(case, has_come.then_some(&id.vehicle), now_ms);
            if has_come {
                raise(case, Concern::Gathering);
            }
        }
    }
}

fn speed_kmh(case: &Case) -> u32 {
    case.assessment.motion.map_or(0, |motion| motion.speed_kmh)
}

/// The nearest vehicles around a group that are not its members.
pub fn others<'a>(case: &'a Case, around: &'a Sighting) -> impl Iterator<Item = &'a Vehicle> {
    let named = around.vehicles.iter().map(|(vehicle, _)| vehicle);
    named.filter(|vehicle| case.members.binary_search(vehicle).is_err())
}

fn raise(case: &mut Case, concern: Concern) {
    let assessment = &mut case.assessment;
    if !case.is_alert {
        (assessment.raised, assessment.raised_at) = (assessment.slice, Some(assessment.place));
    }
    (assessment.concern, assessment.called, case.is_alert) =
        (Some(concern), assessment.slice, true);
}

/// Raises a crowd that drives, and keeps the alert on a group that still creeps from lapsing.
pub fn follow(case: &mut Case) {
    match (case.kind, case.assessment.concern) {
        _ if case.has_closed => {}
        (IncidentKind::Crowd, _) if speed_kmh(case) >= CROWD_KMH_MIN => {
            raise(case, Concern::MovingCrowd)
        }
        (_, Some(Concern::Creeping)) if CREEPING_KMH.contains(&speed_kmh(case)) => {
            raise(case, Concern::Creeping)
        }
        _ => {}
    }
}
