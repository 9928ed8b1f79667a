//! One vehicle's row in the table of sleepers, and its packed form.

use convoy_core::{Fix, Millis, Point, Slice, rest};

use super::packed_map::{put_number, take_number};

/// Triage may be behind, so an entry stays for this long after it has ceased to hold.
pub const OUTLASTS_MS: Millis = 3_600_000;
/// A slow tracker rests after each fix, so a vehicle keeps only so many entries of a kind.
const ENTRIES_MAX: usize = 6;
/// Those include the latest so many, which span two minutes of rests at the least.
const LATEST_ENTRIES: usize = 4;
/// So many do for triage that is not behind.
const ENTRIES_MIN: usize = 2;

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

/// If an entry has made one too many, the earlier one that held most briefly goes.
pub fn trim(entries: &mut Vec<Entry>) {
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

/// What it costs to forget a row, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worth {
    /// Only triage that is behind asks for its rests.
    Awake,
    /// A late position only keeps a truck from being secured, so its loss hides no theft.
    LateOnly,
    Asleep,
}

impl Row {
    pub fn worth(&self) -> Worth {
        match self.rests.last().map(|latest| latest.until_ms) {
            Some(Some(_)) => Worth::Awake,
            None => Worth::LateOnly,
            Some(None) => Worth::Asleep,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rests.is_empty() && self.late.is_empty()
    }

    /// The time of its latest fix.
    pub fn heard_ms(&self) -> Option<Millis> {
        self.rests.iter().chain(&self.late).map(|entry| entry.last().time_ms).max()
    }

    /// Enters a late position that was received at an instant. It holds from then until a more recent one came.
    pub fn hear_late(&mut self, fix: Fix, from_ms: Millis) {
        let late = &mut self.late;
        let overrules = |it: &Entry| rest::recency(&it.last()) >= rest::recency(&fix);
        if late.iter().any(|it| it.from_ms <= from_ms && overrules(it)) {
            return;
        }
        late.retain(|it| it.from_ms < from_ms || overrules(it));
        let place = late.partition_point(|it| it.from_ms < from_ms);
        if let Some(before) = late[..place].last_mut() {
            before.until_ms = Some(before.until_ms.map_or(from_ms, |it| it.min(from_ms)));
        }
        let until_ms = late.get(place).map(|after| after.from_ms);
        late.insert(place, Entry { fixes: vec![fix], from_ms, until_ms });
        trim(late);
    }

    /// Forgets the entries that triage needs only if it is behind.
    pub fn thin_out(&mut self) {
        for entries in [&mut self.rests, &mut self.late] {
            entries.drain(..entries.len().saturating_sub(ENTRIES_MIN));
        }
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

/// Zigzag folding makes a small number of either sign short.
fn put_signed(number: i64, out: &mut Vec<u8>) {
    put_number(((number << 1) ^ (number >> 63)) as u64, out);
}

fn take_signed(bytes: &mut &[u8]) -> i64 {
    let folded = take_number(bytes);
    (folded >> 1) as i64 ^ -((folded & 1) as i64)
}

/// Writes the count of some fixes, and each one's time and place less those `before` it.
fn put_fixes(fixes: &[Fix], before: &mut [i64; 3], out: &mut Vec<u8>) {
    put_number(fixes.len() as u64, out);
    for Fix { time_ms, point, .. } in fixes {
        let now = [*time_ms, point.lat_e7.into(), point.lon_e7.into()];
        (0..3).for_each(|axis| put_signed(now[axis] - before[axis], out));
        *before = now;
    }
}

fn take_fixes(bytes: &mut &[u8], now: &mut [i64; 3]) -> Vec<Fix> {
    let count = take_number(bytes);
    let fix = |_| {
        now.iter_mut().for_each(|value| *value += take_signed(bytes));
        Fix::new(now[0], Point { lat_e7: now[1] as i32, lon_e7: now[2] as i32 })
    };
    (0..count).map(fix).collect()
}

/// Writes the times and places of some fixes, in a few bytes each.
pub fn pack_track(fixes: &[Fix], out: &mut Vec<u8>) {
    put_fixes(fixes, &mut [0; 3], out);
}

pub fn unpack_track(mut packed: &[u8]) -> Vec<Fix> {
    take_fixes(&mut packed, &mut [0; 3])
}

/// The slice in which a packed row last changed.
pub fn changed_in(mut packed: &[u8]) -> Slice {
    take_signed(&mut packed)
}

impl Row {
    /// About 30 bytes for a rest of two fixes, and none for an empty row.
    ///
    /// They are the slice in which it has `changed`, and then each list's length and entries. An entry is its
    /// fixes, its `from_ms` less the last one's time, and 0 or one more than how long it held.
    pub fn pack(&self, changed: Slice) -> Vec<u8> {
        if self.is_empty() {
            return Vec::new();
        }
        let (mut out, mut before) = (Vec::with_capacity(256), [0; 3]);
        put_signed(changed, &mut out);
        for entries in [&self.rests, &self.late] {
            put_number(entries.len() as u64, &mut out);
            for Entry { fixes, until_ms, from_ms } in entries {
                put_fixes(fixes, &mut before, &mut out);
                put_signed(from_ms - before[0], &mut out);
                let held_ms = until_ms.map(|it| u64::try_from(it - from_ms).expect("it is later"));
                put_number(held_ms.map_or(0, |it| it + 1), &mut out);
            }
        }
        out
    }

    pub fn unpack(mut packed: &[u8]) -> Self {
        if packed.is_empty() {
            return Self::default();
        }
        let (bytes, mut now) = (&mut packed, [0; 3]);
        take_signed(bytes);
        let mut list = || {
            let count = take_number(bytes);
            let entry = |_| {
                let fixes = take_fixes(bytes, &mut now);
                let from_ms = now[0] + take_signed(bytes);
                let held_ms = take_number(bytes).checked_sub(1);
                Entry { fixes, from_ms, until_ms: held_ms.map(|it| from_ms + it as Millis) }
            };
            (0..count).map(entry).collect()
        };
        Self { rests: list(), late: list() }
    }

    /// How many fixes it has.
    pub fn len(&self) -> usize {
        self.rests.iter().chain(&self.late).map(|entry| entry.fixes.len()).sum()
    }
}
