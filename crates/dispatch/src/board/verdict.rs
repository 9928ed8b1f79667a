//! An incident's state, and whether it is muted. The list, the search and its own page all go by this.

use convoy_core::{Millis, Settings, Slice};

use super::incident::Incident;
use crate::actions::{Action, State};
use crate::rules::Rules;

/// What incidents are judged by.
#[derive(Clone, Copy)]
pub struct Judge<'a> {
    pub settings: &'a Settings,
    pub rules: &'a Rules,
    pub published: Slice,
    pub now_ms: Millis,
}

impl Judge<'_> {
    pub fn settle(&self, incident: &mut Incident, actions: &[Action]) {
        incident.state = state_after(decision(incident, actions));
        incident.owed = is_owed(incident, actions);
        // What closed under a mute does not come back when the mute ends.
        let closed = incident.closes(self.settings).filter(|it| *it <= self.published);
        incident.closed_muted = closed.is_some_and(|closed| self.was_muted(incident, closed));
        let muted = incident.closed_muted
            || incident.is_muted_by(self.rules, self.rules.present_ms(self.now_ms));
        if incident.muted && !muted {
            incident.surfaced = self.published;
        }
        incident.muted = muted;
    }

    /// Tags change and mutes are forgotten, so triage's last word counts if there is one.
    fn was_muted(&self, incident: &Incident, closed: Slice) -> bool {
        let last = incident.assessment.as_ref().filter(|it| it.slice >= closed);
        match last.and_then(|it| it.ruling.as_ref()) {
            // No zone covers an alert that is owed, which triage cannot know.
            Some(ruling) if incident.owed => {
                ruling.muted
                    && incident.has_muted_members(self.rules, self.settings.close_of(closed))
            }
            Some(ruling) => ruling.muted,
            None => incident.is_muted_by(self.rules, self.settings.close_of(closed)),
        }
    }
}

/// Whether it was waiting in New when it was raised again inside a muted zone.
fn is_owed(incident: &Incident, actions: &[Action]) -> bool {
    incident.shown_since.is_some_and(|shown| {
        let earlier = |it: &&Action| follows(it, shown) && !follows(it, incident.raised.0);
        state_after(last_change(actions.iter().filter(earlier))) == State::New
    })
}

/// Whether an action's author could have seen the alert that was raised in a slice.
fn follows(action: &Action, raised: Slice) -> bool {
    action.slice > raised || (action.slice == raised && action.of_alert)
}

fn last_change<'a>(actions: impl Iterator<Item = &'a Action>) -> Option<&'a Action> {
    let change = |decided, action: &'a Action| {
        if action.state == state_after(decided) { decided } else { Some(action) }
    };
    actions.filter(|action| !action.note_only).fold(None, change)
}

/// The action that put an incident in its present state.
pub fn decision<'a>(incident: &Incident, actions: &'a [Action]) -> Option<&'a Action> {
    let has_seen = |it: &Action| follows(it, incident.raised.0) && it.alarms >= incident.alarms();
    last_change(actions.iter().filter(|it| !incident.is_alert() || has_seen(it)))
}

fn state_after(decision: Option<&Action>) -> State {
    decision.map_or(State::New, |action| action.state)
}
