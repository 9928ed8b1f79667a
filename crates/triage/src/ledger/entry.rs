//! What the ledger of alarms holds.

use convoy_core::time::rfc3339;
use convoy_core::{Alarms, Fix, Millis, Point, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use crate::{Assessment, Rules};

/// An alert lists its first press and its latest, so many in all.
const PRESSES_MAX: usize = 16;

/// A row with alarms, as its shard has stored it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlarmRow {
    pub fix: Fix,
    pub received_ms: Millis,
}

impl AlarmRow {
    /// It keeps no speed or heading.
    pub fn new(fix: Fix, received_ms: Millis) -> Self {
        Self { fix: Fix { alarms: fix.alarms, ..Fix::new(fix.time_ms, fix.point) }, received_ms }
    }

    /// The slice that closes next after its arrival.
    pub fn slice(&self, settings: &Settings) -> Slice {
        settings.closed_at(self.received_ms) + 1
    }

    /// Its tracker's time, or its arrival if that cannot be right.
    pub fn time_ms(&self, settings: &Settings) -> Millis {
        self.fix.on_track(self.received_ms, settings.ahead_ms_max).time_ms
    }

    /// The order in which a vehicle's rows are decided.
    pub fn order(&self) -> (Millis, Millis, Point, u64) {
        (self.received_ms, self.fix.time_ms, self.fix.point, self.fix.alarms.bits())
    }
}

/// One decision about a vehicle's alarms. It is made once, and never changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlarmEntry {
    pub vehicle: Vehicle,
    /// The slice in which the feed has it. That of a vehicle's next entry is no earlier, but that of
    /// another vehicle's may be.
    pub slice: Slice,
    pub news: AlarmNews,
    /// Stands for the token that sent a press, if that is known. Webhooks serve senders in turn.
    pub sender: Option<u32>,
}

/// Each assessment is the whole alert after its entry, with the tags, zones and mutes that held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AlarmNews {
    /// The row starts an alert, or raises the open one anew.
    Raised(AlarmRow, Assessment),
    /// The row has a press that was entered before. Nobody is told again.
    Repeated(AlarmRow),
    /// The open alert has got its place, or other rules hold for it, as when its mute has ended.
    Changed(Assessment),
    Ended(Assessment),
}

impl AlarmEntry {
    pub fn alert(&self) -> Option<&Assessment> {
        match &self.news {
            AlarmNews::Raised(_, alert) | AlarmNews::Changed(alert) | AlarmNews::Ended(alert) => {
                Some(alert)
            }
            AlarmNews::Repeated(_) => None,
        }
    }

    /// The stored row that it decides.
    pub fn row(&self) -> Option<&AlarmRow> {
        match &self.news {
            AlarmNews::Raised(row, _) | AlarmNews::Repeated(row) => Some(row),
            AlarmNews::Changed(_) | AlarmNews::Ended(_) => None,
        }
    }
}

/// The new alarms of one row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Press {
    pub alarms: Alarms,
    /// The one time that is shown for it: its tracker's, or its arrival if that cannot be right.
    pub time_ms: Millis,
    pub whence: Whence,
}

/// Where a press has its place from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Whence {
    Own,
    /// Its own, though its row had no usable time.
    Undated,
    /// Its vehicle's position of this time.
    Borrowed(Millis),
    Unknown,
}

impl Press {
    pub fn words(&self) -> String {
        let whence = match self.whence {
            Whence::Own => format!("with its position of {}", rfc3339(self.time_ms)),
            Whence::Undated => "with a position, but without a usable time".into(),
            Whence::Borrowed(time_ms) => {
                format!("without a position; this place is that of {}", rfc3339(time_ms))
            }
            Whence::Unknown => "without a position; its place is unknown".into(),
        };
        format!("its tracker has sent {}, {whence}", list(self.alarms))
    }
}

fn list(alarms: Alarms) -> String {
    Vec::from_iter(alarms.names()).join(", ")
}

/// The alarms that an alert tells of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presses {
    /// Stored, so that what has been published stays as it is.
    pub words: String,
    pub count: u32,
    pub names: Alarms,
    /// In the order of their entries.
    pub listed: Vec<Press>,
    /// Whether a release that listed no presses has raised the alert.
    pub began_unlisted: bool,
}

impl Presses {
    pub fn add(&mut self, press: Press) {
        if self.listed.len() == PRESSES_MAX {
            self.listed.remove(1);
        }
        self.listed.push(press);
        self.count += press.alarms.each().count() as u32;
        self.names = self.names.union(press.alarms);
        self.reword();
    }

    /// Gives the latest press the place of a position, and returns that.
    pub fn place_at(&mut self, position: Fix) -> Point {
        if let Some(latest) = self.listed.last_mut() {
            latest.whence = Whence::Borrowed(position.time_ms);
        }
        self.reword();
        position.point
    }

    /// A mute hides an alert only if it names all its alarms.
    pub fn is_muted(&self, rules: &dyn Rules, vehicle: &Vehicle, time_ms: Millis) -> bool {
        rules.muted_alarms(vehicle, time_ms).contains(self.names)
    }

    /// Whether it counts alarms that it does not list.
    pub fn is_abridged(&self) -> bool {
        self.listed.iter().flat_map(|it| it.alarms.each()).count() < self.count as usize
    }

    fn reword(&mut self) {
        let Some(latest) = self.listed.last() else { return };
        self.words = latest.words();
        if self.count > 1 {
            self.words += &format!(" ({} alarms in all: {})", self.count, list(self.names));
        }
    }
}
