//! The open and recent incidents: one node's index of the feed, which all its consoles share.
//!
//! The board is derived from the feed, the rules and the actions, so it is never stored, and every
//! node arrives at the same one. It does no I/O; [`mod@follow`] feeds it.

mod follow;
pub mod incident;
pub mod query;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use convoy_core::{
    Event, GroupChange, Millis, Point, Roster, Settings, Slice, SliceEvents, Vehicle,
};

pub use self::follow::{Beat, Shared, catch_up, follow, show_own_change};
use self::incident::{Happening, Incident, IncidentId};
use self::query::{Listing, Page};
use crate::actions::{Action, State};
use crate::ledger::Found;
use crate::locate::WITNESSES;
use crate::rules::Rules;

/// How long an alert stays after it has ended, and a stopped convoy stays an alert.
pub const RECENT_MS: Millis = 3_600_000;
/// Past this many ended alerts, the oldest leave early.
const ENDED_MAX: usize = 50_000;
/// How long a standing group or a crowd stays after it has ended, so that an open page sees its end.
const LINGER_SLICES: Slice = 12;
/// How many vehicles are looked up after each slice.
const LOCATED_MAX: usize = 6_000;

pub struct Board {
    settings: Settings,
    pub published: Slice,
    incidents: BTreeMap<IncidentId, Incident>,
    rules: Arc<Rules>,
    /// Each incident's, oldest first.
    actions: HashMap<IncidentId, Vec<Action>>,
    /// The number up to which the ledger of actions has been read.
    pub last_action: u64,
    /// The number up to which it has expired.
    expired_action: u64,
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
            pages: RefCell::default(),
        }
    }

    /// Moves on to `through`. Call [`Self::settle`] before the board is read.
    pub fn advance(&mut self, slices: &[Arc<SliceEvents>], through: Slice) {
        for SliceEvents { slice, events } in slices.iter().map(Arc::as_ref) {
            events.iter().for_each(|event| self.apply(*slice, event));
        }
        self.published = through;
        self.forget();
    }

    pub fn apply(&mut self, slice: Slice, event: &Event) {
        let id = IncidentId::of(event);
        if let Some(started) = Incident::started_by(slice, event) {
            self.incidents.insert(id, started);
        } else if let Some(incident) = self.incidents.get_mut(&id) {
            let (place, time_ms) = (incident.place, self.settings.close_of(slice));
            incident.apply(slice, event, self.rules.mutes_places(place, place, time_ms));
        }
        let Event::Group(event) = event else { return };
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

    fn forget(&mut self) {
        let recent = self.published - RECENT_MS / self.settings.slice_ms;
        let alerts = self.incidents.values().filter(|incident| incident.is_alert());
        let mut ends: Vec<Slice> = alerts.filter_map(|incident| incident.ended).collect();
        let crowded_out =
            ends.len().checked_sub(ENDED_MAX + 1).map(|nth| *ends.select_nth_unstable(nth).1);
        let alerts_after = crowded_out.unwrap_or(recent).max(recent);
        self.incidents.retain(|_, incident| match incident.ended {
            Some(ended) if incident.is_alert() => ended > alerts_after,
            Some(ended) => ended > self.published - LINGER_SLICES,
            None => {
                incident.alert_until.take_if(|until| *until <= recent);
                true
            }
        });
        // An action may come before the board has read its incident's first slice.
        self.actions.retain(|id, _| id.born > self.published || self.incidents.contains_key(id));
    }

    /// Takes newer rules and actions. Returns whether there were any.
    pub fn learn(&mut self, rules: Arc<Rules>, actions: Found<Action>, now_ms: Millis) -> bool {
        let before = (self.rules.version, self.last_action);
        for action in actions.entries.into_iter().filter(|action| action.number > before.1) {
            let Ok(id) = action.incident.parse::<IncidentId>() else { continue };
            let all = self.actions.entry(id.clone()).or_default();
            all.push(action);
            if let Some(incident) = self.incidents.get_mut(&id) {
                incident.state = state(incident, all);
            }
        }
        self.last_action = self.last_action.max(actions.through);
        if actions.expired > self.expired_action {
            self.expired_action = actions.expired;
            self.actions.values_mut().for_each(|all| all.retain(|it| it.number > actions.expired));
        }
        if rules.version > before.0 {
            self.rules = rules;
            self.settle(now_ms);
        }
        before != (self.rules.version, self.last_action)
    }

    /// Works out every incident's state, and whether it is muted.
    pub fn settle(&mut self, now_ms: Millis) {
        for (id, incident) in &mut self.incidents {
            incident.state = state(incident, self.actions.get(id).map_or(&[], Vec::as_slice));
            let raised_at = if incident.is_alert() { incident.raised.1 } else { incident.place };
            let is_muted_at = |time_ms| {
                self.rules.mutes_places(raised_at, incident.place, time_ms)
                    || self.rules.mutes_vehicles(&incident.vehicles, time_ms)
            };
            // What ended under a mute does not come back when the mute ends.
            let end_ms = incident.ended.map(|ended| self.settings.close_of(ended));
            let muted = is_muted_at(now_ms) || end_ms.is_some_and(is_muted_at);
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

    pub fn put(&mut self, id: IncidentId, incident: Incident) {
        self.incidents.insert(id, incident);
    }

    pub fn get(&self, id: &IncidentId) -> Option<&Incident> {
        self.incidents.get(id)
    }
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
