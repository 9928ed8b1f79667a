//! The ledger for triage in one process: made from its own rows, or a cluster's, held against them.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::evidence::Recording;
use convoy_core::time::rfc3339;
use convoy_core::{Alarms, Fix, Millis, Point, Settings, Slice, Vehicle};

use super::repeats::is_press;
use super::{AlarmEntry, AlarmNews, AlarmRow, Sheet, Terms, heeded};
use crate::Rules;

/// A change of the rules that is so near a row may or may not have counted for it.
const RACE_MS: Millis = 5_000;

pub enum Ledger {
    Own(BTreeMap<Vehicle, Sheet>),
    Given(Audit),
}

impl Ledger {
    /// The first slice that has entries, or may have them without any row.
    pub fn next_slice(&self) -> Option<Slice> {
        match self {
            Self::Own(_) => None,
            Self::Given(audit) => audit.waiting.keys().next().copied(),
        }
    }

    /// The entries of the slice `terms.open_from`.
    pub fn take(&mut self, terms: Terms, fixes: &Recording) -> Vec<AlarmEntry> {
        match self {
            Self::Own(sheets) => decide(sheets, terms, fixes),
            Self::Given(audit) => audit.take(terms, fixes),
        }
    }
}

/// A slice's rows that have alarms, in the order in which a cluster decides them.
fn rows(settings: &Settings, slice: Slice, fixes: &Recording) -> Vec<(Vehicle, AlarmRow)> {
    let all = fixes.alarms_in(settings.close_of(slice - 1)..settings.close_of(slice));
    let mut rows = Vec::from_iter(all.map(|(id, fix, ms)| (id.clone(), AlarmRow::new(fix, ms))));
    rows.sort_by_key(|it| it.1.order());
    rows
}

fn decide(
    sheets: &mut BTreeMap<Vehicle, Sheet>,
    terms: Terms,
    fixes: &Recording,
) -> Vec<AlarmEntry> {
    let Terms { settings, rules, open_from: slice } = terms;
    let (mut entries, mut looked_up) = (Vec::new(), BTreeSet::new());
    for (vehicle, row) in rows(settings, slice, fixes) {
        let heeded = heeded(settings, rules, &vehicle, &row);
        if heeded.is_empty() {
            continue;
        }
        let (sheet, mut track) = (sheets.entry(vehicle.clone()).or_default(), Vec::new());
        if sheet.needs_track(settings, &row, heeded) {
            track = fixes.positions(settings, &vehicle, row.received_ms);
            looked_up.insert(vehicle.clone());
        }
        entries.extend(sheet.hear(terms, (&vehicle, &row), heeded, &track));
    }
    let close_ms = settings.close_of(slice);
    for (vehicle, sheet) in sheets.iter_mut() {
        if looked_up.contains(vehicle) {
            let track = fixes.positions(settings, vehicle, close_ms - 1);
            entries.extend(sheet.place(terms, &track, close_ms));
        }
        if sheet.ends_in(settings).is_some_and(|it| it <= slice) {
            entries.extend(sheet.end(terms, slice, None));
        }
    }
    sheets.retain(|_, it| !it.is_spent(settings, slice));
    entries
}

type RowKey = (Vehicle, (Millis, Millis, Point, u64));

/// Checks that each of a cluster's entries is of a stored row, and that each row has the entry that it must.
#[derive(Default)]
pub struct Audit {
    waiting: BTreeMap<Slice, Vec<AlarmEntry>>,
    /// The rows that the entries so far are of, by their own slices, which may precede the entries'.
    claimed: BTreeMap<Slice, BTreeMap<RowKey, usize>>,
    /// The states that some entry has raised.
    raised: BTreeMap<Vehicle, Alarms>,
    pub fault: Option<String>,
}

impl Audit {
    pub fn add(&mut self, settings: &Settings, entry: AlarmEntry) {
        if let Some(row) = entry.row() {
            let claims = self.claimed.entry(row.slice(settings)).or_default();
            *claims.entry((entry.vehicle.clone(), row.order())).or_default() += 1;
        }
        if let AlarmNews::Raised(row, _) = &entry.news {
            let raised = self.raised.entry(entry.vehicle.clone()).or_default();
            *raised = raised.union(row.fix.alarms);
        }
        self.waiting.entry(entry.slice).or_default().push(entry);
    }

    fn take(&mut self, terms: Terms, fixes: &Recording) -> Vec<AlarmEntry> {
        let Terms { settings, rules, open_from: slice } = terms;
        let later = self.claimed.split_off(&(slice + 1));
        let due = std::mem::replace(&mut self.claimed, later);
        let mut claims = BTreeMap::from_iter(due.into_values().flatten());
        for (vehicle, row) in rows(settings, slice, fixes) {
            let key = (vehicle, row.order());
            match claims.get_mut(&key) {
                Some(left @ 1..) => *left -= 1,
                _ if self.is_owed_an_entry(settings, rules, &key.0, &row) => {
                    self.note("has no entry in the ledger of alarms", &key);
                }
                _ => {}
            }
        }
        if let Some((key, _)) = claims.iter().find(|it| *it.1 > 0) {
            self.note("has more entries in the ledger of alarms than stored rows", key);
        }
        let later = self.waiting.split_off(&(slice + 1));
        std::mem::replace(&mut self.waiting, later).into_values().flatten().collect()
    }

    /// Each press that counts has an entry. Of a state, only the first report must.
    fn is_owed_an_entry(
        &self,
        settings: &Settings,
        rules: &dyn Rules,
        vehicle: &Vehicle,
        row: &AlarmRow,
    ) -> bool {
        let heeded_at = |shift_ms: Millis| {
            let fix = Fix { time_ms: row.fix.time_ms + shift_ms, ..row.fix };
            heeded(settings, rules, vehicle, &AlarmRow::new(fix, row.received_ms + shift_ms))
        };
        let heeded = [-RACE_MS, 0, RACE_MS].map(heeded_at);
        let raised = self.raised.get(vehicle).copied().unwrap_or_default();
        let mut sure = row.fix.alarms.each().filter(|it| heeded.iter().all(|of| of.contains(*it)));
        sure.any(|it| is_press(it) || !raised.contains(it))
    }

    fn note(&mut self, what: &str, (vehicle, (received_ms, ..)): &RowKey) {
        let at = rfc3339(*received_ms);
        self.fault.get_or_insert(format!("an alarm of {vehicle}, received at {at}, {what}"));
    }
}
