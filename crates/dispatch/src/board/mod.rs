//! The open and recent incidents: one node's index of the feed, which all its consoles share.
//!
//! The board is derived from the feed, the rules, the actions and triage's assessments, so it is
//! never stored, and every node arrives at the same one. It does no I/O; [`mod@follow`] feeds it.

pub mod alarm;
pub mod backlog;
mod follow;
mod forming;
pub mod incident;
pub mod query;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use convoy_core::{
    Event, GroupChange, Kind, Millis, Point, Roster, Settings, Slice, SliceEvents, Vehicle,
};

use self::backlog::Backlog;
pub use self::follow::{Beat, Shared, catch_up, follow, read_assessments, show_own_change};
use self::incident::{Happening, Incident, IncidentId};
use self::query::{Listing, Page};
use crate::actions::{Action, State};
use crate::ledger::{Found, hour_of};
use crate::locate::WITNESSES;
use crate::rules::Rules;
use crate::triage::assessment::Assessment;

/// How long an alert that has been handled stays after it has ended.
pub const RECENT_MS: Millis = 3_600_000;
/// Past this many ended alerts, the older ones leave early: handled ones first, and then those of
/// least priority.
const ENDED_MAX: usize = 50_000;
/// So many of an incident's actions are kept, besides the one that decides its state.
const ACTIONS_MAX: usize = 200;
/// How long a standing group or a crowd stays after it has ended, so that an open page sees its end.
const LINGER_SLICES: Slice = 12;
/// How many vehicles are looked up after each slice.
const LOCATED_MAX: usize = 6_000;

pub struct Board {
    pub settings: Settings,
    pub published: Slice,
    incidents: BTreeMap<IncidentId, Incident>,
    pub rules: Arc<Rules>,
    /// Each incident's, oldest first.
    actions: HashMap<IncidentId, Vec<Action>>,
    /// The number up to which the ledger of actions has been read.
    pub last_action: u64,
    /// The number up to which it has expired.
    expired_action: u64,
    pub last_assessment: u64,
    /// Those of slices that the board has yet to read.
    assessments_ahead: BTreeMap<Slice, Vec<Assessment>>,
    pub backlog: Backlog,
    warnings: forming::Warnings,
    /// No alert that closed after this slice has been missed, or has left for want of room.
    whole_after: Slice,
    /// The pages made since consoles were last told of a change.
    pages: RefCell<VecDeque<(Listing, Arc<Page>)>>,
}

impl Board {
    /// A board that holds the groups of one slice.
    pub fn new(settings: Settings, published: Slice, roster: &Roster, rules: Arc<Rules>) -> Self {
        let groups = roster.groups.iter();
        let incidents = groups.map(|(id, group)| (id.into(), Incident::under_way(id.born, group)));
        let (incidents, actions) = (incidents.collect(), HashMap::new());
        Self {
            settings,
            published,
            incidents,
            rules,
            actions,
            last_action: 0,
            expired_action: 0,
            last_assessment: 0,
            warnings: Default::default(),
            whole_after: published,
            assessments_ahead: BTreeMap::new(),
            backlog: Backlog::after(hour_of(&settings, published)),
            pages: RefCell::default(),
        }
    }

    /// Moves on to `through`. Call [`Self::settle`] before the board is read.
    pub fn advance(&mut self, slices: &[Arc<SliceEvents>], through: Slice) {
        self.replay(slices, through);
        self.forget();
    }

    /// The same, but nothing leaves the board.
    pub fn replay(&mut self, slices: &[Arc<SliceEvents>], through: Slice) {
        for SliceEvents { slice, events } in slices.iter().map(Arc::as_ref) {
            self.assess_through(slice - 1);
            events.iter().for_each(|event| self.apply(*slice, event));
        }
        self.published = through;
        self.assess_through(through);
    }

    /// Takes newer assessments. Returns whether there were any.
    pub fn learn_assessments(&mut self, found: Found<Assessment>) -> bool {
        let is_news = found.through > self.last_assessment;
        if is_news {
            self.last_assessment = found.through;
            for assessment in found.entries {
                self.assessments_ahead.entry(assessment.slice).or_default().push(assessment);
            }
            self.assess_through(self.published);
        }
        is_news
    }

    fn assess_through(&mut self, slice: Slice) {
        let ahead = self.assessments_ahead.split_off(&(slice + 1));
        for assessment in
            std::mem::replace(&mut self.assessments_ahead, ahead).into_values().flatten()
        {
            let id = assessment.incident.clone();
            if !self.incidents.contains_key(&id) {
                self.incidents.extend(Incident::of_silence(&assessment).map(|it| (id.clone(), it)));
            }
            if let Some(incident) = self.incidents.get_mut(&id) {
                incident.assess(Arc::new(assessment));
                let now_ms = self.settings.close_of(self.published);
                let actions = self.actions.get(&id).map_or(&[][..], Vec::as_slice);
                incident.state = state(incident, actions);
                incident.muted |= is_muted(&self.rules, incident, now_ms);
            }
        }
    }

    pub fn apply(&mut self, slice: Slice, event: &Event) {
        if let Event::Warning(warning) = event {
            return self.warnings.add(slice, warning);
        }
        let id = IncidentId::of(event);
        if let Some(started) = Incident::started_by(slice, event) {
            self.incidents.insert(id, started);
        } else if let Some(incident) = self.incidents.get_mut(&id) {
            incident.apply(&self.settings, &self.rules, slice, event);
        } else if let Some(mut incident) = Incident::ending(event) {
            incident.apply(&self.settings, &self.rules, slice, event);
            self.incidents.insert(id, incident);
        }
        let Event::Group(event) = event else { return };
        if event.kind == Kind::Convoy
            && let Some(convoy) = self.incidents.get(&IncidentId::from(&event.id))
        {
            self.warnings.fulfil(&convoy.vehicles);
        }
        let mut tell = |other, happening: &dyn Fn(String) -> Happening| {
            if let Some(other) = self.incidents.get_mut(&IncidentId::from(other)) {
                other.note(slice, happening(event.id.to_string()));
            }
        };
        match &event.change {
            GroupChange::Started { from, .. } => {
                from.iter().for_each(|parent| tell(parent, &|into| Happening::Split { into }));
            }
            GroupChange::Ended(convoy_core::Ending::Merged(heir)) => {
                tell(heir, &|group| Happening::Absorbed { group })
            }
            _ => {}
        }
    }

    /// The slice in which an incident ended or its alert lapsed, if one of them has.
    pub fn closed(&self, incident: &Incident) -> Option<Slice> {
        incident.closes(&self.settings).filter(|closes| *closes <= self.published)
    }

    /// Removes what has ended, and returns the alerts that have closed, each with when.
    pub fn take_closed(&mut self) -> Vec<(Slice, (IncidentId, Incident))> {
        let mut closed = Vec::new();
        self.incidents.retain(|id, incident| {
            let closes = incident.closes(&self.settings).filter(|it| *it <= self.published);
            if let Some(slice) = closes.filter(|_| incident.is_alert()) {
                closed.push((slice, (id.clone(), incident.clone())));
                incident.calm();
            }
            incident.ended.is_none()
        });
        closed
    }

    fn forget(&mut self) {
        let recent = self.published - RECENT_MS / self.settings.slice_ms;
        let is_recent = |actions: &Vec<Action>| actions.last().is_some_and(|it| it.slice > recent);
        self.incidents.retain(|id, incident| match incident.ended {
            Some(ended) if incident.is_alert() => {
                ended > recent
                    || incident.is_unhandled()
                    || self.actions.get(id).is_some_and(is_recent)
            }
            Some(ended) => ended > self.published - LINGER_SLICES,
            None => {
                if incident.alarm.has_lapsed(&self.settings, recent) && !incident.is_unhandled() {
                    incident.calm();
                }
                true
            }
        });
        self.make_room(recent);
        // An action may come before its incident is on the board.
        self.actions.retain(|id, actions| is_recent(actions) || self.incidents.contains_key(id));
    }

    fn ended_alerts(&self) -> impl Iterator<Item = (&IncidentId, &Incident)> {
        self.iter().filter(|(_, incident)| incident.is_alert() && incident.ended.is_some())
    }

    fn make_room(&mut self, recent: Slice) {
        let mut ended = Vec::from_iter(self.ended_alerts());
        let Some(excess) = ended.len().checked_sub(ENDED_MAX) else { return };
        ended.select_nth_unstable_by_key(excess, |&(id, it)| {
            (it.ended > Some(recent), it.is_unhandled(), it.priority(), it.ended, id)
        });
        let leaving = Vec::from_iter(ended[..excess].iter().map(|(id, _)| (*id).clone()));
        for incident in leaving.iter().filter_map(|id| self.incidents.remove(id)) {
            let closed = incident.closes(&self.settings);
            self.whole_after = self.whole_after.max(closed.unwrap_or(Slice::MIN));
            let closed = closed.filter(|_| incident.is_unhandled());
            self.backlog.crowded_out.extend(closed.map(|closed| hour_of(&self.settings, closed)));
        }
    }

    /// The board has every alert that closed after this slice.
    pub fn whole_after(&self) -> Slice {
        self.whole_after.max(self.published - RECENT_MS / self.settings.slice_ms)
    }

    /// Whether another hour's alerts would fit.
    pub fn has_room(&self) -> bool {
        self.ended_alerts().count() < ENDED_MAX * 4 / 5
    }

    /// Completes an alert of the past. One that lapsed is over, unless it is still on the board.
    pub fn recall(&self, id: &IncidentId, incident: &mut Incident, actions: &[Action]) {
        let closed = incident.closes(&self.settings);
        if self.get(id).is_none_or(|known| known.ended.is_some()) {
            incident.ended = incident.ended.or(closed);
        }
        let closed_ms = closed.map(|closed| self.settings.close_of(closed));
        incident.closed_muted = closed_ms.is_some_and(|it| is_muted(&self.rules, incident, it));
        (incident.muted, incident.state) = (incident.closed_muted, state(incident, actions));
    }

    /// Adds those of some past alerts that nobody has handled. Returns whether there were any.
    pub fn add_unhandled(
        &mut self,
        alerts: Vec<(IncidentId, Incident, Vec<Action>)>,
        now_ms: Millis,
    ) -> bool {
        let mut is_news = false;
        for (id, mut old, mut actions) in alerts {
            actions.extend_from_slice(self.actions_on(&id));
            actions.sort_by_key(|action| action.number);
            actions.dedup_by_key(|action| action.number);
            self.recall(&id, &mut old, &actions);
            if !old.is_unhandled() || self.get(&id).is_some_and(Incident::is_alert) {
                continue;
            }
            let known = self.incidents.entry(id.clone()).or_insert_with(|| old.clone());
            (known.alarm, known.assessment) = (old.alarm, old.assessment);
            (known.raised, known.raised_unseen) = (old.raised, old.raised_unseen);
            self.actions.insert(id, actions);
            is_news = true;
        }
        if is_news {
            self.settle(now_ms);
        }
        is_news
    }

    /// Takes newer rules and actions. Returns whether there were any.
    pub fn learn(&mut self, rules: Arc<Rules>, actions: Found<Action>, now_ms: Millis) -> bool {
        let before = (self.rules.revision(), self.last_action);
        for action in actions.entries.into_iter().filter(|action| action.number > before.1) {
            let Ok(id) = action.incident.parse::<IncidentId>() else { continue };
            let all = self.actions.entry(id.clone()).or_default();
            all.push(action);
            if all.len() > 2 * ACTIONS_MAX {
                let decided = all.drain(..ACTIONS_MAX).rfind(|action| !action.note_only);
                all.splice(..0, decided);
            }
            if let Some(incident) = self.incidents.get_mut(&id) {
                incident.state = state(incident, all);
            }
        }
        self.last_action = self.last_action.max(actions.through);
        if actions.expired > self.expired_action {
            self.expired_action = actions.expired;
            self.actions.values_mut().for_each(|all| all.retain(|it| it.number > actions.expired));
        }
        if rules.revision() > before.0 {
            self.rules = rules;
            self.settle(now_ms);
        }
        before != (self.rules.revision(), self.last_action)
    }

    /// Works out every incident's state, and whether it is muted.
    pub fn settle(&mut self, now_ms: Millis) {
        for (id, incident) in &mut self.incidents {
            incident.state = state(incident, self.actions.get(id).map_or(&[], Vec::as_slice));
            // What closed under a mute does not come back when the mute ends.
            let closed = incident.closes(&self.settings).filter(|it| *it <= self.published);
            let closed_ms = closed.map(|closed| self.settings.close_of(closed));
            incident.closed_muted = closed_ms.is_some_and(|it| is_muted(&self.rules, incident, it));
            let muted = incident.closed_muted || is_muted(&self.rules, incident, now_ms);
            if incident.muted && !muted {
                incident.surfaced = self.published;
            }
            incident.muted = muted;
        }
    }

    /// The incidents to look up, each with the vehicles to ask about. Muted ones come first, since
    /// their place decides whether anybody is told; then the newest.
    pub fn moving(&self) -> (Vec<IncidentId>, Vec<Vec<Vehicle>>) {
        let moving = self.incidents.iter().rev().filter(|(_, incident)| incident.may_move());
        let mut moving: Vec<_> = moving.collect();
        moving.sort_by_key(|(_, incident)| !incident.muted);
        let mut left = LOCATED_MAX;
        let witnessed = moving.into_iter().map_while(|(id, incident)| {
            let count = if incident.muted { WITNESSES } else { 1 };
            left = left.checked_sub(count)?;
            Some((id.clone(), incident.vehicles.iter().take(count).cloned().collect()))
        });
        witnessed.unzip()
    }

    pub fn relocate(&mut self, ids: &[IncidentId], places: &[Option<Point>]) {
        for (id, place) in ids.iter().zip(places) {
            if let Some(incident) = self.incidents.get_mut(id).filter(|it| it.may_move()) {
                incident.place = place.unwrap_or(incident.place);
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&IncidentId, &Incident)> {
        self.incidents.iter()
    }

    pub fn put(&mut self, id: IncidentId, incident: Incident) {
        self.incidents.insert(id, incident);
    }

    pub fn get(&self, id: &IncidentId) -> Option<&Incident> {
        self.incidents.get(id)
    }
}

fn is_muted(rules: &Rules, incident: &Incident, time_ms: Millis) -> bool {
    let raised_at = if incident.is_alert() { incident.raised.1 } else { incident.place };
    rules.mutes_places(raised_at, incident.place, time_ms)
        || rules.mutes_vehicles(&incident.vehicles, time_ms)
}

/// The action that put an incident in its present state. One counts only if its author could have
/// seen the alert.
fn decision<'a>(incident: &Incident, actions: &'a [Action]) -> Option<&'a Action> {
    let saw_it = |action: &&Action| {
        !incident.is_alert() || (action.of_alert && action.slice >= incident.raised.0)
    };
    let mut decided: Option<&Action> = None;
    for action in actions.iter().filter(saw_it).filter(|action| !action.note_only) {
        if action.state != decided.map_or(State::New, |it| it.state) {
            decided = Some(action);
        }
    }
    decided
}

fn state(incident: &Incident, actions: &[Action]) -> State {
    decision(incident, actions).map_or(State::New, |action| action.state)
}
