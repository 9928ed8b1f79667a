//! Makes alerts of triage from a slice's entries, which then are ranked and reach the feed like any other.

use std::collections::BTreeSet;

use convoy_core::Fix;
use convoy_core::evidence::Evidence;

use super::{AlarmEntry, AlarmNews};
use crate::case::Case;
use crate::machine::Round;
use crate::state::State;
use crate::{Assessment, IncidentId, Rule, SilenceEnd};

impl State {
    pub(crate) fn copy_alarms(&mut self, round: &mut Round, evidence: &Evidence) {
        // The ledger has adopted them before it let triage take a slice.
        self.alarm_logs.retain(|_, _| false);
        let mut ended = BTreeSet::new();
        for AlarmEntry { vehicle, news, .. } in std::mem::take(&mut round.alarms) {
            match news {
                AlarmNews::Raised(_, alert) => raise(round, &alert),
                AlarmNews::Changed(alert) => place(round, &alert),
                AlarmNews::Ended(alert) => _ = ended.insert((vehicle, alert.incident.born)),
                AlarmNews::Repeated(_) => {}
            }
        }
        if ended.is_empty() {
            return;
        }
        // An earlier alert may be open too: one of release 0.6.0, or one whose end is in a lost file.
        let has_ended = |IncidentId { born, vehicle, subject }: &IncidentId| {
            let next = ended.range((vehicle.clone(), *born)..).next();
            subject.rule() == Some(Rule::Alarm) && next.is_some_and(|it| it.0 == *vehicle)
        };
        for id in Vec::from_iter(round.cases.keys().filter(|it| has_ended(it)).cloned()) {
            let Some(mut case) = round.cases.remove(&id) else { continue };
            let last = evidence.track(&id.vehicle).pop();
            case.end_silence(round, SilenceEnd::Kept(Rule::Alarm), last.map(|it| it.point));
            round.cases.insert(id, case);
        }
    }
}

fn raise(round: &mut Round, alert: &Assessment) {
    let pressed = Fix::new(alert.silence.map_or(0, |it| it.last_fix_ms), alert.place);
    let mut case = Case::of_silence(round.slice, &alert.incident, pressed);
    case.presses = alert.presses().map(|it| it.into_owned());
    round.cases.insert(alert.incident.clone(), case);
}

/// Takes a place that was found after the press was entered. Triage rules on the rest for itself.
fn place(round: &mut Round, alert: &Assessment) {
    let presses = alert.presses().map(|it| it.into_owned());
    let case = round.cases.get_mut(&alert.incident).filter(|it| it.presses != presses);
    let Some(case) = case else { return };
    case.presses = presses;
    (case.alert.life.raised.1, case.assessment.raised_at) = (alert.place, alert.raised_at);
    (case.alert.life.place, case.assessment.place) = (alert.place, alert.place);
}
