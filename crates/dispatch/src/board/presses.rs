//! The times of an alert of a tracker's alarms. Each press has one, which the ledger has stored.

use convoy_core::{Millis, Slice};
use convoy_triage::ledger::Press;

use super::incident::{Happening, Incident, Names};
use super::query::TimelineEntry;
use crate::actions::Action;
use crate::input::stamp;

/// Its presses, and whether the first is among them. Releases up to 0.6.1 stored only the latest's time.
fn listed(incident: &Incident) -> (Vec<Press>, bool) {
    let presses = incident.assessment.as_ref().and_then(|it| it.presses());
    presses.map(|it| (it.listed.clone(), !it.began_unlisted)).unwrap_or_default()
}

pub fn first_ms(incident: &Incident) -> Option<Millis> {
    let (presses, has_first) = listed(incident);
    presses.first().filter(|_| has_first).map(|it| it.time_ms)
}

pub fn latest_ms(incident: &Incident) -> Option<Millis> {
    let alert = incident.assessment.as_ref().filter(|it| it.presses().is_some())?;
    Some(alert.silence?.last_fix_ms)
}

pub fn is_abridged(incident: &Incident) -> bool {
    match incident.assessment.as_ref().and_then(|it| it.presses()) {
        Some(presses) if !presses.listed.is_empty() => presses.is_abridged(),
        _ => incident.abridged,
    }
}

/// How many alarms an incident told of once a listed press was in. Those that are not listed follow the first.
fn alarms_through(incident: &Incident, presses: &[Press], index: usize, has_first: bool) -> u32 {
    let count = |presses: &[Press]| presses.iter().flat_map(|it| it.alarms.each()).count() as u32;
    match index == 0 && has_first {
        true => count(&presses[..1]),
        false => incident.alarms().saturating_sub(count(&presses[index + 1..])),
    }
}

/// Any incident's timeline, in which each press is an entry at its own time, in the order of their arrival.
pub fn timeline(
    incident: &Incident,
    actions: &[Action],
    of_slice: impl Fn(&(Slice, Happening)) -> TimelineEntry,
) -> Vec<TimelineEntry> {
    let (presses, has_first) = listed(incident);
    if presses.is_empty() {
        let mut timeline = Vec::from_iter(incident.timeline.iter().map(of_slice));
        // An earlier release has stored the time of only the latest press.
        let last = timeline.iter_mut().rfind(|it| !matches!(it.what, Happening::Ended { .. }));
        if let Some((last, time_ms)) = last.zip(latest_ms(incident)) {
            *last = TimelineEntry::dated(stamp(time_ms), last.what.clone(), actions);
        }
        return timeline;
    }
    let of_press = |(index, press): (usize, &Press)| {
        let what = match index == 0 && has_first {
            true => Happening::Started { kind: incident.kind, size: 1, from: Names::default() },
            false => Happening::Alarm { explanation: press.words() },
        };
        let at = stamp(press.time_ms);
        let count = alarms_through(incident, &presses, index, has_first);
        // Release 0.6.0 did not record how many alarms an action covered.
        let is_before = |it: &&Action| if it.alarms == 0 { it.at < at } else { it.alarms < count };
        TimelineEntry {
            at,
            what,
            after_action: actions.iter().rfind(is_before).map(|it| it.number),
        }
    };
    let start = incident.timeline.front().filter(|_| !has_first);
    let end = incident.timeline.back().filter(|it| matches!(it.1, Happening::Ended { .. }));
    let presses = presses.iter().enumerate().map(of_press);
    start.map(&of_slice).into_iter().chain(presses).chain(end.map(&of_slice)).collect()
}
