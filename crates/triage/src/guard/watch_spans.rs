//! A watch holds for the fixes from its own time.
//!
//! Fixes are judged up to a minute after their time, and the rules have only the watches at the close. So
//! the machine notes between which two closes a watch came or went. Alarms count when they arrive.

use std::collections::BTreeSet;

use convoy_core::{Millis, Settings, Vehicle};
use serde::{Deserialize, Serialize};

use crate::state::{State, walk};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WatchSpan {
    /// `None` if it is older than the machine.
    from_ms: Option<Millis>,
    until_ms: Option<Millis>,
    /// Whether nothing but its last fixes has kept its vehicle guarded in the last slice.
    is_leaving: bool,
}

impl WatchSpan {
    fn reaches(&self, time_ms: Millis) -> bool {
        self.until_ms.is_none_or(|it| time_ms < it)
    }

    pub fn covers(&self, time_ms: Millis) -> bool {
        self.from_ms.is_none_or(|it| it <= time_ms) && self.reaches(time_ms)
    }
}

impl State {
    /// Takes those that are watched at the slice's close, in order. Gives those that no longer are,
    /// but were within the slice.
    pub fn follow_watches(&mut self, settings: &Settings, watched: &[Vehicle]) -> Vec<Vehicle> {
        let (slice, mut changed) = (self.head.slice, Vec::new());
        let start_ms = settings.start_of(slice);
        let from_ms = self.knows_watches.then(|| settings.close_of(slice - 1));
        let mut known = walk(&self.watch_spans);
        for vehicle in watched {
            let before = known(vehicle).copied();
            let going_on = before.filter(|it| it.reaches(start_ms));
            let from_ms = going_on.map_or(from_ms, |it| it.from_ms);
            let span = WatchSpan { from_ms, until_ms: None, ..before.unwrap_or_default() };
            changed.extend((before != Some(span)).then(|| (vehicle.clone(), span)));
        }
        drop(known);
        changed.into_iter().for_each(|(vehicle, span)| self.watch_spans.put(vehicle, span));
        self.knows_watches = true;

        let mut watched = watched.iter().peekable();
        let ended = self.watch_spans.keys().filter(|it| watched.next_if_eq(it).is_none());
        let mut ended = Vec::from_iter(ended.cloned());
        ended.retain(|vehicle| {
            let mut span = self.watch_spans[vehicle];
            span.until_ms.get_or_insert(settings.close_of(slice));
            let is_due = span.reaches(start_ms);
            match is_due || span.is_leaving {
                true => self.watch_spans.put(vehicle.clone(), span),
                false => _ = self.watch_spans.remove(vehicle),
            }
            is_due
        });
        ended
    }

    pub(super) fn note_leaving(&mut self, leaving: &BTreeSet<Vehicle>) {
        let marked = self.watch_spans.iter().filter(|it| it.1.is_leaving).map(|it| it.0);
        for vehicle in Vec::from_iter(marked.chain(leaving).cloned()) {
            let span = self.watch_spans[&vehicle];
            let is_leaving = leaving.contains(&vehicle);
            self.watch_spans.put(vehicle, WatchSpan { is_leaving, ..span });
        }
    }
}
