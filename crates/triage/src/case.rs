//! An alert in one slice: what is known of it, its priority, and whether that is news.

use std::collections::BTreeMap;

use convoy_core::evidence::Around;
use convoy_core::{Event, Fix, GroupChange, GroupId, Millis, Point, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use crate::ledger::Presses;
use crate::look::{self, CREEPING_KMH, Look};
use crate::machine::{Earlier, Round};
use crate::motion::{are_together, move_alike};
use crate::priority::{self, Signs, Such};
use crate::standing::CROWD_KMH_MIN;
use crate::state::State;
use crate::{
    Assessment, Concern, Entry, IncidentId, IncidentKind, Intake, Life, Motion, Reason, Rule,
    Ruling, Silence, SilenceEnd, Subject, is_end, motion, slices,
};

/// An open alert is assessed anew at least this often, so a new board soon finds it.
pub const RENEW_SLICES: Slice = 6;
/// For this long, a member that has left is still missed if it is silent.
const MISSED_MS: Millis = 600_000;
const MISSED_MAX: usize = 40;

/// What is remembered of an alert.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    pub life: Life,
    pub last: Option<Assessment>,
    /// The members that have left lately, each with when.
    left: Vec<(Slice, Vehicle)>,
    /// Whether it is a route alert for a mere gap in the positions. That earns no points.
    is_gap: bool,
    /// How a guarded vehicle has broken its rule, in words.
    pub breach: Option<String>,
}

impl Alert {
    pub fn new(life: Life, last: Option<Assessment>) -> Self {
        Self { life, last, left: Vec::new(), is_gap: false, breach: None }
    }

    /// Whether it is a silence of a vehicle that may only have sent a wild fix before it parked.
    pub fn may_be_parked(&self) -> bool {
        self.last.iter().flat_map(|it| &it.reasons).any(|it| it.0 == Reason::MayBeParked)
    }

    /// Whether it has yet to be assessed as closed.
    pub fn is_open(&self) -> bool {
        self.last.as_ref().is_none_or(|it| !it.is_closed() || it.slice < self.life.raised.0)
    }

    pub fn apply(&mut self, round: &Round, event: &Event) {
        self.life.apply(&round.settings, &*round.rules, true, round.slice, event);
        if let Event::Group(event) = event
            && let GroupChange::Changed { joined, left, .. } = &event.change
        {
            self.left.retain(|(_, it)| joined.binary_search(it).is_err());
            self.left.extend(left.iter().map(|it| (round.slice, it.clone())));
            self.left.drain(..self.left.len().saturating_sub(MISSED_MAX));
        }
    }
}

/// A group lingers for a few slices after its members have parted, and how they scatter is not its motion.
fn as_a_group(round: &Round, members: &[Vehicle], before: Motion, now: Motion) -> Motion {
    let Round { tracks, settings, .. } = round;
    let are_together_in =
        |ms| are_together(tracks, members, round.end_ms() + ms, settings.radius_m);
    if !move_alike(tracks, members, round.end_ms()) && !are_together_in(settings.slice_ms) {
        before
    } else if are_together_in(0) {
        now
    } else {
        Motion { length_m: before.length_m, ..now }
    }
}

pub struct Case {
    pub alert: Alert,
    /// What is known so far.
    pub assessment: Assessment,
    pub has_ended: bool,
    /// Whether its positions may be spoofed. That is only a mark, since true ones can look the same.
    pub is_suspect: bool,
    /// The tracker's alarms, if it is an alert of those.
    pub presses: Option<Presses>,
    /// See [`Alert::may_be_parked`].
    pub may_be_parked: bool,
    /// Whether its members' fixes have been asked for.
    is_seen: bool,
}

impl Case {
    pub fn new(slice: Slice, id: &IncidentId, alert: Alert) -> Self {
        let life = &alert.life;
        let kept = alert.last.as_ref().filter(|it| it.slice >= life.raised.0);
        let assessment = Assessment {
            incident: id.clone(),
            slice,
            raised: life.raised.0,
            raised_at: (!life.raised_unseen).then_some(life.raised.1),
            called: life.alarm.rests_since().unwrap_or(slice),
            place: life.place,
            concern: kept.and_then(|it| it.concern),
            silence: kept.and_then(|it| it.silence),
            motion: kept.and_then(|it| it.motion),
            others_near: kept.and_then(|it| it.others_near),
            reasons: Vec::new(),
            earlier: kept.map(|it| it.earlier.clone()).unwrap_or_default(),
            ruling: None,
            bygone: None,
        };
        let presses = kept.and_then(Assessment::presses).map(|it| it.into_owned());
        Self {
            may_be_parked: alert.may_be_parked(),
            alert,
            assessment,
            has_ended: false,
            is_suspect: false,
            presses,
            is_seen: false,
        }
    }

    pub fn after(round: &Round, event: &Event, mut alert: Alert) -> Self {
        alert.is_gap |= matches!(event, Event::Trip(event) if event.reason == "unobserved");
        Self { has_ended: is_end(event), ..Self::new(round.slice, &IncidentId::of(event), alert) }
    }

    /// A group that is about to be raised, though it may have been before.
    pub fn of_group(state: &State, round: &mut Round, id: &GroupId) -> Self {
        let (incident, has_ended) = (IncidentId::from(id), round.ended.contains_key(id));
        let known = round.cases.remove(&incident).map(|it| it.alert);
        let alert = known.or_else(|| state.alerts.get(&incident).cloned()).unwrap_or_else(|| {
            let group = round.group(id);
            Alert::new(
                Life::new(group.kind.into(), group.vehicles.clone(), id.born, group.place),
                None,
            )
        });
        Self { has_ended, ..Self::new(round.slice, &incident, alert) }
    }

    pub fn of_silence(slice: Slice, id: &IncidentId, last: Fix) -> Self {
        let life = Life::new(id.subject.kind(), vec![id.vehicle.clone()], slice, last.point);
        let mut case = Self::new(slice, id, Alert::new(life, None));
        case.assessment.silence = Some(Silence { last_fix_ms: last.time_ms, ended: None });
        case
    }

    /// `place` is where the vehicle has come back.
    pub fn end_silence(&mut self, round: &Round, why: SilenceEnd, place: Option<Point>) {
        self.assessment.silence.iter_mut().for_each(|it| it.ended = Some((round.slice, why)));
        place.into_iter().for_each(|place| self.move_to(round, place));
        self.has_ended = true;
    }

    /// One that ends in this slice is dated in the one before, the last in which it was a group.
    pub fn raise(&mut self, round: &Round, concern: Concern, place: Point) {
        let (life, slice) = (&mut self.alert.life, round.slice - Slice::from(self.has_ended));
        life.raise_anew(&round.settings, &*round.rules, (slice, place));
        life.alarm.hear(slice, true);
        life.place = place;
        let Assessment { incident, motion, earlier, .. } = self.assessment.clone();
        let anew = Self::new(round.slice, &incident, self.alert.clone()).assessment;
        let concern = Some(concern);
        self.assessment = Assessment { concern, motion, earlier, others_near: None, ..anew };
    }

    fn move_to(&mut self, round: &Round, place: Point) {
        (self.alert.life.place, self.assessment.place) = (place, place);
        self.alert.life.pass(&*round.rules, place, round.settings.close_of(round.slice));
    }

    fn is_closed(&self, round: &Round) -> bool {
        self.has_ended || self.alert.life.alarm.has_lapsed(&round.settings, round.slice)
    }

    fn is_due(&self) -> bool {
        self.alert.last.as_ref().is_none_or(|it| it.slice + RENEW_SLICES <= self.assessment.slice)
    }

    fn witnesses(&self, round: &Round) -> Vec<Vehicle> {
        let since = round.slice - slices(&round.settings, MISSED_MS);
        let left = self.alert.left.iter().filter(|it| it.0 > since).map(|it| it.1.clone());
        look::sample(&self.alert.life.vehicles).into_iter().chain(left).collect()
    }

    /// The vehicles whose fixes it needs. Those of a group that has ended say nothing of it any more.
    pub fn summon(&mut self, round: &Round) -> Vec<Vehicle> {
        self.is_seen = !self.has_ended && self.alert.life.kind != IncidentKind::Silent;
        if self.is_seen { self.witnesses(round) } else { Vec::new() }
    }

    /// Takes its members' fixes. Returns where the vehicles around it are to be counted, if they are.
    pub fn see(&mut self, round: &Round) -> Option<Point> {
        if !self.is_seen || self.is_closed(round) {
            return None;
        }
        let (kind, sample) = (self.alert.life.kind, look::sample(&self.alert.life.vehicles));
        let now = motion(&round.tracks, &sample, round.end_ms());
        self.assessment.motion = match (self.assessment.motion, now) {
            (Some(before), Some(now)) if sample.len() == self.alert.life.vehicles.len() => {
                Some(as_a_group(round, &sample, before, now))
            }
            (before, now) => now.or(before),
        };
        let stands = kind == IncidentKind::Stationary;
        if let Some(place) = look::latest_place(&round.tracks, &sample, stands) {
            self.move_to(round, place);
        }
        self.follow(round, &sample, now?.speed_kmh);
        let is_due = self.is_due() || self.assessment.others_near.is_none();
        (is_due && self.assessment.incident.subject == Subject::Group).then_some(())?;
        Look::of(&round.tracks, &sample, round.end_ms()).map(|it| it.place)
    }

    /// Keeps the alert on a crowd that drives, or on a group that creeps, from lapsing.
    fn follow(&mut self, round: &Round, sample: &[Vehicle], speed_kmh: u32) {
        let life = &self.alert.life;
        let concern = match (life.kind, self.assessment.concern) {
            (IncidentKind::Crowd, _) if speed_kmh >= CROWD_KMH_MIN => Concern::MovingCrowd,
            (IncidentKind::Stationary, Some(Concern::Creeping))
                if speed_kmh >= *CREEPING_KMH.start() =>
            {
                Concern::Creeping
            }
            (IncidentKind::Stationary, Some(Concern::Gathering))
                if speed_kmh <= *CREEPING_KMH.end()
                    && look::crawls_away_from(life.raised.1, &round.tracks, sample) =>
            {
                // It is raised anew, like one that becomes a convoy.
                return self.raise(round, Concern::Creeping, life.place);
            }
            _ => return,
        };
        (self.assessment.concern, self.assessment.called) = (Some(concern), round.slice);
        self.alert.life.alarm.hear(round.slice, true);
    }

    pub fn count_others(&mut self, round: &Round, place: Point, around: Around) {
        let seen = (&round.tracks, round.end_ms());
        let others = look::others(around, place, seen, &self.alert.life.vehicles);
        self.assessment.others_near = Some(others.all);
    }

    /// The members that have not been heard for longer than their tracks can be reckoned on.
    fn silent(&self, round: &Round) -> Option<Such> {
        match self.alert.life.kind {
            IncidentKind::Silent => Such::of(self.alert.life.vehicles.iter()),
            IncidentKind::Convoy | IncidentKind::Crowd if self.is_seen => {
                let heard_ms = round.end_ms() - round.settings.reckon_ms_max;
                let last_ms = |it| Some(round.tracks.get(it)?.last()?.time_ms);
                Such::of(self.witnesses(round).iter().filter(|it| last_ms(*it) < Some(heard_ms)))
            }
            IncidentKind::Convoy | IncidentKind::Crowd => {
                self.alert.last.as_ref()?.reasons.iter().find_map(|(reason, _)| match reason {
                    Reason::Silent(such) => Some(such.clone()),
                    _ => None,
                })
            }
            // Parked vehicles switch their trackers off.
            _ => None,
        }
    }

    /// If this slice raises it for a breach or a silence, the instant whose tags and zones it carries.
    /// The guard may have ended by the close, and the alert must still reach those who asked for it.
    pub fn breach_ms(&self, round: &Round) -> Option<Millis> {
        let Assessment { incident, silence, .. } = &self.assessment;
        let silence = silence.filter(|_| self.alert.last.is_none())?;
        let from_ms = match incident.subject.rule() {
            Some(Rule::Alarm) => return None,
            Some(Rule::Corridor | Rule::Exit | Rule::Entry | Rule::Leap) => silence.last_fix_ms,
            // These have only now lasted long enough.
            _ => round.settings.start_of(round.slice),
        };
        let ruled_ms = round.ruled_ms();
        round
            .orders(&incident.vehicle)
            .first_guarded_ms(&(from_ms.max(ruled_ms.start)..ruled_ms.end))
    }

    /// `episodes` has how many open route and pace alerts each vehicle has.
    fn rank(&mut self, round: &Round, episodes: &BTreeMap<Vehicle, u8>) {
        let (life, is_closed) = (&self.alert.life, self.is_closed(round));
        let Assessment { incident, raised, place, others_near, .. } = &self.assessment;
        let own = u8::from(incident.is_episode() && !self.has_ended);
        let has_other = |it: &&Vehicle| episodes.get(*it).is_some_and(|count| *count > own);
        let age_ms = (round.slice - raised) * round.settings.slice_ms;
        let (is_group, time_ms) =
            (incident.subject == Subject::Group, round.settings.close_of(round.slice));
        let was_refused = (self.alert.last.as_ref())
            .is_none_or(|last| last.reasons.iter().any(|it| it.0 == Reason::Refused));
        let is_refused =
            life.kind == IncidentKind::Silent && was_refused && round.intake == Intake::Refusing;
        let ranked_ms = self.breach_ms(round).unwrap_or(time_ms);
        let signs = Signs {
            members: &life.vehicles,
            zones: &round.rules.at(ranked_ms).zones_of(*place),
            silent: self.silent(round),
            on_trip_alert: Such::of(life.vehicles.iter().filter(has_other)),
            age_ms: (!is_closed).then_some(age_ms),
            together_ms: if is_group { age_ms + round.settings.duration_ms } else { 0 },
            others_near: *others_near,
            breach: (self.presses.clone().map(Reason::Presses))
                .or_else(|| self.alert.breach.clone().map(Reason::Breach)),
            excuse: self
                .may_be_parked
                .then_some(Reason::MayBeParked)
                .or(is_refused.then_some(Reason::Refused)),
        };
        if !self.alert.is_gap {
            self.assessment.reasons = priority::reasons(signs, round.rules.at(ranked_ms));
        }
        self.assessment.reasons.extend(self.is_suspect.then_some((Reason::Suspect, 0)));
        let mut ruling = Ruling::new(&*round.rules, life, time_ms);
        if ranked_ms != time_ms {
            ruling = Ruling { muted: ruling.muted, ..Ruling::new(&*round.rules, life, ranked_ms) };
        }
        let muted = match &self.presses {
            Some(presses) => presses.is_muted(&*round.rules, &life.vehicles[0], time_ms),
            None => ruling.muted,
        };
        self.assessment.ruling = Some(Ruling { closed: is_closed, muted, ..ruling });
    }

    fn is_news(&self) -> bool {
        let (old, new) = (self.alert.last.as_ref(), &self.assessment);
        self.is_due()
            || old.is_some_and(|old| {
                (old.raised, &old.reasons, old.concern, old.silence, old.others_near, &old.ruling)
                    != (
                        new.raised,
                        &new.reasons,
                        new.concern,
                        new.silence,
                        new.others_near,
                        &new.ruling,
                    )
            })
    }

    /// Ranks it, and gives what is to be remembered, and the entry if it says anything new.
    pub fn conclude(
        mut self,
        round: &Round,
        episodes: &BTreeMap<Vehicle, u8>,
        earlier: Earlier,
    ) -> (Alert, Option<Entry>) {
        self.rank(round, episodes);
        if !self.is_news() {
            return (self.alert, None);
        }
        let Self { mut alert, mut assessment, has_ended, .. } = self;
        let (Assessment { incident, raised, .. }, members) = (&assessment, &alert.life.vehicles);
        if alert.last.is_none() && incident.subject == Subject::Group {
            assessment.earlier = earlier(incident, *raised, members);
        }
        let last = alert.last.replace(assessment.clone());
        let is_raised = last.as_ref().is_none_or(|it| it.raised != assessment.raised);
        let entry = Entry {
            kind: alert.life.kind,
            raised: is_raised.then(|| alert.life.vehicles.clone()),
            has_ended,
            is_reranked: last.is_some_and(|it| it.priority() != assessment.priority()),
            assessment,
        };
        (alert, Some(entry))
    }
}
