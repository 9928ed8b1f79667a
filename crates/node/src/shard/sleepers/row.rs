//! One vehicle's row in the table of sleepers, and its packed form.

use convoy_core::{Fix, Millis, Point, Slice};
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};

/// Triage may be behind, so an entry stays for this long after it has ceased to hold.
pub const OUTLASTS_MS: Millis = 3_600_000;
/// A slow tracker rests after each fix, so a vehicle keeps only so many entries of a kind.
const ENTRIES_MAX: usize = 6;
/// Those include the latest so many, which span two minutes of rests at the least.
const LATEST_ENTRIES: usize = 4;

/// A rest, or a late position.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    /// In order, and never empty.
    pub fixes: Vec<Fix>,
    /// For a rest, the time of the vehicle's next fix. For a late position, when a later one was received.
    pub until_ms: Option<Millis>,
    /// When a late position was received. For a rest, the time of its last fix.
    pub from_ms: Millis,
}

impl Entry {
    pub fn last(&self) -> Fix {
        *self.fixes.last().expect("an entry has a fix")
    }

    /// Whether it holds just before an instant.
    pub fn holds_before(&self, time_ms: Millis) -> bool {
        self.from_ms < time_ms && self.until_ms.is_none_or(|until_ms| time_ms <= until_ms)
    }
}

/// Adds the latest entry. If there are too many, the earlier one that held most briefly goes.
pub fn push(entries: &mut Vec<Entry>, entry: Entry) {
    entries.push(entry);
    if entries.len() > ENTRIES_MAX {
        let held_ms =
            |index: &usize| entries[*index].until_ms.map(|it| it - entries[*index].from_ms);
        let briefest =
            (0..entries.len() - LATEST_ENTRIES).min_by_key(held_ms).expect("some are earlier");
        entries.remove(briefest);
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Row {
    /// Oldest first.
    pub rests: Vec<Entry>,
    pub late: Vec<Entry>,
}

impl Row {
    pub fn is_empty(&self) -> bool {
        self.rests.is_empty() && self.late.is_empty()
    }

    /// The time of its latest fix.
    pub fn heard_ms(&self) -> Option<Millis> {
        self.rests.iter().chain(&self.late).map(|entry| entry.last().time_ms).max()
    }

    /// Retention goes by when a fix was received. Only for a late one is that far from its time.
    pub fn retain_from(&mut self, keep_from_ms: Millis) {
        let mut late = std::mem::take(&mut self.late);
        late.retain(|entry| entry.from_ms >= keep_from_ms);
        self.forget(keep_from_ms, Millis::MIN);
        self.late = late;
    }

    /// Forgets the fixes before one instant, and the entries that had ceased to hold before another.
    pub fn forget(&mut self, fixes_before_ms: Millis, over_before_ms: Millis) {
        for entries in [&mut self.rests, &mut self.late] {
            entries.retain_mut(|entry| {
                entry.fixes.retain(|fix| fix.time_ms >= fixes_before_ms);
                !entry.fixes.is_empty() && entry.until_ms.is_none_or(|it| it >= over_before_ms)
            });
        }
    }
}

/// A row in about 40 bytes, after the slice in which it last changed.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedRow(Box<[u8]>);

/// Each number is a difference, which postcard writes short.
#[derive(Serialize, Deserialize)]
struct PackedEntry {
    from_ms: Millis,
    held_ms: Option<Millis>,
    /// Time, latitude and longitude, less those of the fix before. The first time is less `from_ms`.
    steps: Vec<[i64; 3]>,
}

impl From<&Entry> for PackedEntry {
    fn from(Entry { fixes, until_ms, from_ms }: &Entry) -> Self {
        let mut before = [*from_ms, 0, 0];
        let step = |Fix { time_ms, point, .. }: &Fix| {
            let now = [*time_ms, point.lat_e7.into(), point.lon_e7.into()];
            let step = [0, 1, 2].map(|axis| now[axis] - before[axis]);
            before = now;
            step
        };
        let steps = fixes.iter().map(step).collect();
        Self { from_ms: *from_ms, held_ms: until_ms.map(|it| it - from_ms), steps }
    }
}

impl From<PackedEntry> for Entry {
    fn from(PackedEntry { from_ms, held_ms, steps }: PackedEntry) -> Self {
        let mut now = [from_ms, 0, 0];
        let fix = |step: [i64; 3]| {
            now = [0, 1, 2].map(|axis| now[axis] + step[axis]);
            Fix::new(now[0], Point { lat_e7: now[1] as i32, lon_e7: now[2] as i32 })
        };
        let fixes = steps.into_iter().map(fix).collect();
        Self { fixes, from_ms, until_ms: held_ms.map(|it| from_ms + it) }
    }
}

/// The times and places of some fixes, in a few bytes each.
pub struct PackedTrack(Box<[u8]>);

impl PackedTrack {
    pub fn new(fixes: Vec<Fix>) -> Self {
        let entry = Entry { fixes, until_ms: None, from_ms: 0 };
        Self(encode(&PackedEntry::from(&entry)).into())
    }

    pub fn unpack(&self) -> Vec<Fix> {
        Entry::from(decode::<PackedEntry>(&self.0)).fixes
    }
}

impl PackedRow {
    pub fn new(row: &Row, changed: Slice) -> Self {
        let pack = |entries: &Vec<Entry>| Vec::from_iter(entries.iter().map(PackedEntry::from));
        Self(encode(&(changed, [&row.rests, &row.late].map(pack))).into())
    }

    pub fn changed(&self) -> Slice {
        decode(&self.0)
    }

    pub fn unpack(&self) -> Row {
        let (_, lists): (Slice, [Vec<PackedEntry>; 2]) = decode(&self.0);
        let [rests, late] = lists.map(|list| list.into_iter().map(Entry::from).collect());
        Row { rests, late }
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}
