//! The end of a reset's slice: `alerts.reset`, and then the start of all that is open.
//!
//! It comes after the slice's own events, so no end without a start follows it. Its indexes lie far above
//! theirs, so that they are the same with and without triage's events.

use std::collections::HashMap;

use convoy_core::time::rfc3339;
use convoy_core::{EventWriter, Roster, Settings, Slice, SliceEvents, TripEvent};
use convoy_service::wire::Reset;
use convoy_triage::Entry;
use serde_json::json;

use super::rendered::{Class, Role};
use super::shares::{Dealer, Lines};
use super::source::Notes;

/// No tenant has this name. Its share is that of all who have none of their own.
pub const ANY_TENANT: &str = "";

/// All that is open after a reset's slice.
pub struct Restatement {
    reset: Reset,
    /// That of `alerts.reset`.
    index: u32,
    starts: SliceEvents,
    alerts: Vec<Entry>,
}

impl Restatement {
    pub fn new(
        reset: Reset,
        first_index: u32,
        (groups, episodes, alerts): (Roster, Vec<TripEvent>, Vec<Entry>),
    ) -> Self {
        let episodes = episodes.into_iter().map(convoy_core::Event::Trip).collect();
        let starts = SliceEvents::merge(reset.slice, vec![groups.into_starts(), episodes]);
        Self { reset, index: first_index + Reset::INDEX, starts, alerts }
    }

    pub fn lines(&self, settings: &Settings) -> Lines {
        let (writer, mut lines) = (EventWriter::new(settings, self.reset.slice), Lines::new());
        let first = self.index as usize + 1;
        for event in &self.starts.events {
            let mut bytes = Vec::new();
            writer.write(first + lines.len(), event, &mut bytes);
            lines.push((Class::of(event), bytes));
        }
        for line in convoy_triage::lines(settings, &self.alerts, first + lines.len()) {
            let mut bytes = Vec::new();
            line.write(&mut bytes);
            lines.push((Class::of_line(&line), bytes));
        }
        self.announce(settings, lines)
    }

    /// The lines of each tenant that has anything open, and of [`ANY_TENANT`].
    pub fn shares(self, settings: &Settings, secret: &[u8]) -> HashMap<String, Lines> {
        let notes = Notes { entries: self.alerts.clone(), ..Notes::default() };
        let start = (settings, secret, self.index + 1);
        let mut shares = Dealer::deal(start, &self.starts, &notes, &mut Roster::default());
        shares.insert(ANY_TENANT.into(), Lines::new());
        shares.into_iter().map(|(tenant, lines)| (tenant, self.announce(settings, lines))).collect()
    }

    /// Puts `alerts.reset` before some starts, and marks them.
    fn announce(&self, settings: &Settings, starts: Lines) -> Lines {
        let marked = starts.into_iter().map(|(class, mut bytes)| {
            bytes.pop();
            bytes.extend_from_slice(br#","restated":true}"#);
            (Class { role: Role::Restated, ..class }, bytes)
        });
        let class = Class { role: Role::Reset, ..Class::default() };
        let event = event(settings, self.reset.slice, self.reset.lost_from, self.index);
        [(class, event.into_bytes())].into_iter().chain(marked).collect()
    }
}

/// Like every event, it begins with `slice_end`, by which clients find it in a page.
fn event(settings: &Settings, slice: Slice, lost_from: Option<Slice>, index: u32) -> String {
    let (end, name, lost_from) = (rfc3339(settings.end_of(slice)), Reset::TYPE, json!(lost_from));
    format!(
        r#"{{"slice_end":"{end}","type":"{name}","id":"reset-{slice}","lost_from":{lost_from},"slice":{slice},"index":{index}}}"#
    )
}
