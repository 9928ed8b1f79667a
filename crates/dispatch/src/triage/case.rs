//! The incidents that triage has to look at, copied off the board. It does no I/O.

use std::collections::HashMap;
use std::sync::Arc;

use convoy_core::{Group, Millis, Point, Settings, Slice, Vehicle};

use super::assessment::{Assessment, Concern};
use super::facts::{self, Tracks};
use super::priority::{self, Reason, Signs, Such};
use super::ruling::Ruling;
use super::standing::AWAY_M;
use crate::board::Board;
use crate::board::incident::{Incident, IncidentId, IncidentKind, Subject};
use crate::locate;
use crate::rules::Rules;

/// An open alert is assessed anew at least this often, so a new board soon finds it.
pub const RENEW_SLICES: Slice = 6;
/// So many members of a group are looked up.
const SAMPLE_MAX: usize = 40;
/// For this long, a member that has left is still missed if it is silent.
const MISSED_MS: Millis = 600_000;

pub struct Case {
    pub kind: IncidentKind,
    pub members: Vec<Vehicle>,
    /// How long a group had been together when it was born.
    pub lead_ms: Millis,
    left_lately: Vec<Vehicle>,
    /// Former members that a mute must cover too.
    strangers: Vec<Vehicle>,
    on_trip_alert: Option<Such>,
    /// A zone mutes the alert while it holds both this and its place.
    raised_at: Point,
    /// The raising that no zone can mute any more, if there is one.
    out_of_zones: Option<Slice>,
    /// Whether it is outside a zone that was muted since its last assessment. Only a new one shows that.
    evades_new_mute: bool,
    /// Whether today's fixes say anything about it.
    pub is_live: bool,
    pub is_alert: bool,
    pub has_closed: bool,
    pub previous: Option<Arc<Assessment>>,
    /// What is known so far.
    pub assessment: Assessment,
}

/// The vehicles that have an open route or pace alert, with how many each has.
pub struct TripAlerts<'a>(HashMap<&'a Vehicle, u8>);

impl<'a> TripAlerts<'a> {
    pub fn on(board: &'a Board) -> Self {
        let mut counts = HashMap::new();
        for (id, _) in board.iter().filter(|(_, it)| it.trip.is_some() && it.ended.is_none()) {
            *counts.entry(&id.vehicle).or_default() += 1;
        }
        Self(counts)
    }
}

/// Whether an alert has had no assessment since it was raised.
pub fn is_new(incident: &Incident) -> bool {
    incident.is_alert()
        && incident.assessment.as_ref().is_none_or(|it| it.slice < incident.raised.0)
}

/// Whether an alert has closed since its last assessment.
pub fn has_just_closed(board: &Board, incident: &Incident) -> bool {
    is_current(board, incident) && board.closed(incident).is_some()
}

/// Whether an alert is still open, or has closed since its last assessment.
pub fn is_current(board: &Board, incident: &Incident) -> bool {
    let assessed = incident.assessment.as_ref().map_or(Slice::MIN, |it| it.slice);
    incident.is_alert() && board.closed(incident).is_none_or(|closed| assessed < closed)
}

impl Case {
    pub fn new(board: &Board, trips: &TripAlerts, id: &IncidentId, incident: &Incident) -> Self {
        let slice = board.closed(incident).unwrap_or(board.published);
        let since = slice - MISSED_MS / board.settings.slice_ms;
        let lately = incident.timeline.iter().filter(|(when, _)| *when > since);
        let left = lately.flat_map(|(_, what)| what.left());
        let left = left.filter(|vehicle| incident.vehicles.binary_search(vehicle).is_err());
        let own = u8::from(incident.trip.is_some() && incident.ended.is_none());
        let has_other = |member: &&Vehicle| trips.0.get(member).is_some_and(|count| *count > own);
        let previous = incident.assessment.clone().filter(|_| incident.is_alert());
        let kept = previous.as_deref().filter(|it| it.slice >= incident.raised.0);
        let assessment = Assessment {
            incident: id.clone(),
            slice,
            raised: incident.raised.0,
            raised_at: (!incident.raised_unseen).then_some(incident.raised.1),
            called: incident.alarm.rests_since().unwrap_or(slice),
            place: incident.place,
            concern: kept.and_then(|it| it.concern),
            silence: kept.and_then(|it| it.silence),
            motion: kept.and_then(|it| it.motion),
            others_near: kept.and_then(|it| it.others_near),
            reasons: Vec::new(),
            earlier: kept.map(|it| it.earlier.clone()).unwrap_or_default(),
            ruling: None,
            bygone: None,
        };
        Self {
            kind: incident.kind,
            members: incident.vehicles.clone(),
            lead_ms: board.settings_at(id.born).duration_ms,
            left_lately: left.take(SAMPLE_MAX).cloned().collect(),
            strangers: incident.strangers.clone(),
            on_trip_alert: Such::of(incident.vehicles.iter().filter(has_other)),
            raised_at: incident.raised.1,
            out_of_zones: incident.zone_anchor().is_none().then_some(incident.raised.0),
            evades_new_mute: false,
            is_live: slice + 1 >= board.published,
            is_alert: incident.is_alert(),
            has_closed: board.closed(incident).is_some(),
            previous,
            assessment,
        }
    }

    /// A group that is no alert now, though it may have been one that has lapsed or been taken over.
    pub fn suspect(
        board: &Board,
        trips: &TripAlerts,
        id: &IncidentId,
        incident: &Incident,
    ) -> Self {
        let case = Self::new(board, trips, id, incident);
        let assessment = Assessment {
            slice: board.published,
            concern: None,
            motion: None,
            others_near: None,
            ..case.assessment
        };
        Self {
            strangers: Vec::new(),
            is_live: true,
            is_alert: false,
            has_closed: false,
            assessment,
            ..case
        }
    }

    /// A group that has ended, as a gathering of those who stood in `group`.
    pub fn bygone(board: &Board, id: &IncidentId, incident: &Incident, group: Group) -> Self {
        let case = Self::new(board, &TripAlerts(HashMap::new()), id, incident);
        let assessment = Assessment {
            raised: id.born,
            raised_at: Some(group.place),
            place: group.place,
            concern: Some(Concern::Gathering),
            ..case.assessment
        };
        Self { members: group.vehicles, is_live: false, is_alert: true, assessment, ..case }
    }

    /// A vehicle that has just gone silent.
    pub fn of_silence(assessment: Assessment) -> Self {
        Self {
            kind: IncidentKind::Silent,
            members: vec![assessment.incident.vehicle.clone()],
            lead_ms: 0,
            left_lately: Vec::new(),
            strangers: Vec::new(),
            on_trip_alert: None,
            raised_at: assessment.place,
            out_of_zones: None,
            evades_new_mute: false,
            is_live: false,
            is_alert: true,
            has_closed: false,
            previous: None,
            assessment,
        }
    }

    pub fn is_group(&self) -> bool {
        self.assessment.incident.subject == Subject::Group
    }

    pub fn sample(&self) -> Vec<Vehicle> {
        self.members
            .iter()
            .step_by(self.members.len().div_ceil(SAMPLE_MAX).max(1))
            .cloned()
            .collect()
    }

    /// The vehicles whose fixes it needs.
    pub fn witnesses(&self) -> impl Iterator<Item = Vehicle> {
        let all = self.sample().into_iter().chain(self.left_lately.iter().cloned());
        all.filter(|_| self.is_live && self.kind != IncidentKind::Silent)
    }

    /// Where one of its members was last seen, which is later than the slice. But a vehicle that drives
    /// off stays a member for a while, so a standing group is where most of its members are.
    pub fn latest_place(&self, tracks: &Tracks) -> Option<Point> {
        let latest = self.sample().into_iter().filter_map(|it| tracks.get(&it)?.last().copied());
        if self.kind != IncidentKind::Stationary {
            return latest.max_by_key(|fix| fix.time_ms).map(|fix| fix.point);
        }
        let latest = Vec::from_iter(latest.map(|fix| fix.point));
        latest.first()?;
        let stood = self.assessment.motion.is_none_or(|it| it.heading_deg.is_none());
        // One that has just broken up is judged where it stood.
        locate::middle_of_most(latest, self.sample().len())
            .or(stood.then_some(self.assessment.place))
    }

    /// Whether it has left a place. The middle of a long row is far from its ends, so a group is
    /// still where one of its members is.
    pub fn has_left(&self, place: Point, tracks: &Tracks) -> bool {
        let is_there = |member: &Vehicle| {
            let latest = tracks.get(member).and_then(|track| track.last());
            latest.is_some_and(|fix| fix.point.distance_m(place) <= AWAY_M / 2.0)
        };
        self.latest_place(tracks).is_some_and(|latest| latest.distance_m(place) > AWAY_M)
            && !self.sample().iter().any(is_there)
    }

    pub fn is_due(&self) -> bool {
        self.previous.as_ref().is_none_or(|it| it.slice + RENEW_SLICES <= self.assessment.slice)
    }

    pub fn measure(&mut self, settings: &Settings, tracks: &Tracks) {
        let time_ms = settings.end_of(self.assessment.slice);
        // Members that are dispersing say nothing of the group that they were.
        if self.is_live && (self.assessment.motion.is_none() || !self.has_closed) {
            let motion = facts::motion(tracks, &self.sample(), time_ms);
            self.assessment.motion = motion.or(self.assessment.motion);
        }
    }

    /// The members that have not been heard for longer than their tracks can be reckoned on.
    fn silent(&self, settings: &Settings, tracks: &Tracks) -> Option<Such> {
        if self.kind == IncidentKind::Silent {
            return Such::of(self.members.iter());
        }
        let heard_ms = settings.end_of(self.assessment.slice) - settings.reckon_ms_max;
        let witnesses = Vec::from_iter(self.witnesses());
        // Parked vehicles switch their trackers off. One whose shard gave no answer has no track.
        if !matches!(self.kind, IncidentKind::Convoy | IncidentKind::Crowd) {
            return None;
        } else if witnesses.is_empty() || !witnesses.iter().all(|it| tracks.contains_key(it)) {
            return self.previous.as_ref()?.reasons.iter().find_map(|(reason, _)| match reason {
                Reason::Silent(such) => Some(such.clone()),
                _ => None,
            });
        }
        Such::of(
            witnesses
                .iter()
                .filter(|it| tracks[*it].last().is_none_or(|fix| fix.time_ms < heard_ms)),
        )
    }

    pub fn rank(&mut self, settings: &Settings, rules: &Rules, tracks: &Tracks) {
        let Assessment { slice, raised, place, others_near, .. } = self.assessment;
        let age_ms = (slice - raised) * settings.slice_ms;
        let is_over =
            self.has_closed || self.assessment.silence.is_some_and(|it| it.ended.is_some());
        let signs = Signs {
            members: &self.members,
            place,
            silent: self.silent(settings, tracks),
            on_trip_alert: self.on_trip_alert.clone(),
            age_ms: (!is_over).then_some(age_ms),
            together_ms: if self.is_group() { age_ms + self.lead_ms } else { 0 },
            others_near,
        };
        self.assessment.reasons = priority::reasons(signs, rules);
        let raised_at = self.assessment.raised_at.unwrap_or(self.raised_at);
        let anchor = (self.out_of_zones != Some(raised)).then_some(raised_at);
        let mut ruling = Ruling::new(
            rules,
            &self.members,
            &self.strangers,
            anchor,
            place,
            settings.close_of(slice),
        );
        ruling.closed = is_over;
        let was_in_muted_zone = |slice| rules.mutes_place(raised_at, settings.close_of(slice));
        self.evades_new_mute = anchor.is_none()
            && was_in_muted_zone(slice)
            && self.previous.as_ref().is_some_and(|it| !was_in_muted_zone(it.slice));
        self.assessment.ruling = Some(ruling);
    }

    /// Whether its assessment says anything that the last did not.
    pub fn is_news(&self) -> bool {
        let new = &self.assessment;
        self.is_due()
            || self.has_closed
            || self.evades_new_mute
            || self.previous.as_deref().is_some_and(|old| {
                old.slice < new.raised
                    || old.raised < new.raised
                    || (&old.reasons, old.concern, old.silence)
                        != (&new.reasons, new.concern, new.silence)
                    || (old.others_near, &old.earlier) != (new.others_near, &new.earlier)
                    || old.ruling != new.ruling
            })
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{Kind, Roster, SliceEvents};

    use super::*;
    use crate::testing::*;

    #[test]
    fn a_convoy_that_is_outside_its_zone_when_that_is_muted_is_assessed_at_once() {
        let (settings, id) = (Settings::default(), IncidentId::from(&id("a")));
        let rules = Arc::new(rules(vec![mute(3..100, Vec::new())]));
        let mut board = Board::new(settings, 0, &Roster::default(), rules.clone());
        let events = vec![starts("a", Kind::Convoy, DEPOT)];
        board.advance(&[Arc::new(SliceEvents { slice: 1, events })], 1);
        let assessed = (1..=5).filter(|slice| {
            board.advance(&[], *slice);
            board.relocate(std::slice::from_ref(&id), &[Some(at(ROAD))]);
            let mut case = Case::new(&board, &TripAlerts::on(&board), &id, board.get(&id).unwrap());
            case.rank(&settings, &rules, &Tracks::new());
            case.is_news().then(|| board.expect(vec![case.assessment])).is_some()
        });
        assert_eq!(Vec::from_iter(assessed), [1, 3]);
    }
}
