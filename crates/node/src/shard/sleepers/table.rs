//! The table of sleepers itself. It knows nothing of the store of recent fixes, or of logs.

use std::collections::BTreeMap;
use std::ops::Range;

use convoy_core::{Fix, Millis, Settings, Slice, Vehicle, rest};
use convoy_history::Erasure;
use serde::{Deserialize, Serialize};

use super::row::{self, Entry, OUTLASTS_MS, PackedRow, Row};

/// A row's share of the map's nodes, which are about two thirds full, and the allocator's header.
const ROW_BYTES: usize = size_of::<(Vehicle, PackedRow)>() * 3 / 2 + 16;

#[derive(Clone)]
pub struct Table {
    settings: Settings,
    rows: BTreeMap<Vehicle, PackedRow>,
    /// Those whose vehicles' erased fixes may yet be offered to it.
    erasures: Vec<Erasure>,
    bytes: usize,
}

/// Some rows, for a checkpoint or for another shard.
#[derive(Default, Serialize, Deserialize)]
pub struct Extract {
    rows: Vec<(Vehicle, PackedRow)>,
    erasures: Vec<Erasure>,
}

fn bytes_of(vehicle: &Vehicle, row: &PackedRow) -> usize {
    ROW_BYTES + row.bytes() + if vehicle.is_heap_allocated() { vehicle.len() } else { 0 }
}

impl Table {
    pub fn new(settings: Settings) -> Self {
        Self { settings, rows: BTreeMap::new(), erasures: Vec::new(), bytes: 0 }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn row(&self, vehicle: &str) -> Row {
        self.rows.get(vehicle).map(PackedRow::unpack).unwrap_or_default()
    }

    fn remove(&mut self, vehicle: &Vehicle) {
        self.bytes -= self.rows.remove(vehicle).map_or(0, |row| bytes_of(vehicle, &row));
    }

    fn put(&mut self, vehicle: Vehicle, row: PackedRow) {
        self.remove(&vehicle);
        self.bytes += bytes_of(&vehicle, &row);
        self.rows.insert(vehicle, row);
    }

    fn edit(&mut self, vehicle: &Vehicle, slice: Slice, edit: impl FnOnce(&mut Row)) {
        let before = self.row(vehicle);
        let mut row = before.clone();
        edit(&mut row);
        if row.is_empty() {
            self.remove(vehicle);
        } else if row != before {
            self.put(vehicle.clone(), PackedRow::new(&row, slice));
        }
    }

    /// An erasure goes by when a fix was received, which may be before its time.
    fn erased_before_ms(&self, vehicle: &Vehicle) -> Millis {
        let its = self.erasures.iter().filter(|erasure| erasure.is_of(vehicle.as_bytes()));
        its.map(|it| it.before_ms + self.settings.ahead_ms_max).max().unwrap_or(Millis::MIN)
    }

    /// The rest and the late position that a slice is given.
    pub fn look_up(&self, vehicle: &str, slice: Slice) -> (Vec<Fix>, Option<Fix>) {
        let (Row { rests, late }, settings) = (self.row(vehicle), &self.settings);
        let given = |entries: Vec<Entry>, time_ms| {
            let entry = entries.into_iter().find(|entry| entry.holds_before(time_ms));
            let mut fixes = entry.map(|entry| entry.fixes).unwrap_or_default();
            fixes.retain(|fix| rest::given_ms(settings, slice).contains(&fix.time_ms));
            fixes
        };
        let rest = given(rests, rest::silent_at_ms(settings, slice));
        (rest, given(late, settings.close_of(slice)).pop())
    }

    /// A table with only this vehicle's row.
    pub fn of_one(&self, vehicle: &Vehicle) -> Self {
        let mut table = Self { erasures: self.erasures.clone(), ..Self::new(self.settings) };
        table.put(vehicle.clone(), PackedRow::new(&self.row(vehicle), Slice::MIN));
        table
    }

    pub fn has_rest(&self, vehicle: &str) -> bool {
        !self.row(vehicle).rests.is_empty()
    }

    /// Notes when a vehicle wakes and comes to rest in some slices. `track` has all its fixes from
    /// [`rest::remembered_from_ms`] of the first through the last.
    pub fn follow(&mut self, vehicle: &Vehicle, mut track: Vec<Fix>, slices: &Range<Slice>) {
        let (settings, erased_before_ms) = (self.settings, self.erased_before_ms(vehicle));
        track
            .retain(|fix| (erased_before_ms..settings.start_of(slices.end)).contains(&fix.time_ms));
        self.edit(vehicle, slices.start, |Row { rests, .. }| {
            for (index, fix) in track.iter().enumerate() {
                if let Some(latest) = rests.last_mut().filter(|it| it.from_ms < fix.time_ms) {
                    latest.until_ms.get_or_insert(fix.time_ms);
                }
                let is_new = rests.last().is_none_or(|latest| latest.from_ms < fix.time_ms);
                if is_new
                    && slices.contains(&rest::noted_in(&settings, fix))
                    && rest::lies_between(&settings, fix, track.get(index + 1))
                {
                    let from_ms =
                        rest::remembered_from_ms(&settings, rest::noted_in(&settings, fix));
                    let earlier = rests.iter().map(Entry::last).rfind(|it| it.time_ms < from_ms);
                    let fixes = rest::after(&settings, &track[..=index], earlier);
                    if !fixes.is_empty() {
                        row::push(rests, Entry { fixes, from_ms: fix.time_ms, until_ms: None });
                    }
                }
            }
        });
    }

    /// Takes a vehicle's last fixes from history, unless it has a rest.
    pub fn recall(&mut self, vehicle: &Vehicle, mut fixes: Vec<Fix>, slice: Slice) {
        let erased_before_ms = self.erased_before_ms(vehicle);
        fixes.retain(|fix| fix.time_ms >= erased_before_ms);
        let Some(from_ms) = fixes.last().map(|fix| fix.time_ms) else { return };
        self.edit(vehicle, slice, |Row { rests, .. }| {
            if rests.is_empty() {
                rests.push(Entry { fixes, from_ms, until_ms: None });
            }
        });
    }

    /// Takes a late position. They come in the order of the closes that they were received before.
    pub fn hear_late(&mut self, vehicle: &Vehicle, fix: Fix, received_ms: Millis, slice: Slice) {
        if fix.time_ms < self.erased_before_ms(vehicle) {
            return;
        }
        // No question tells apart two instants between the same closes.
        let from_ms = self.settings.close_of(self.settings.closed_at(received_ms));
        self.edit(vehicle, slice, |Row { late, .. }| {
            if late.last().is_some_and(|it| rest::recency(&it.last()) >= rest::recency(&fix)) {
                return;
            }
            late.pop_if(|latest| latest.from_ms >= from_ms);
            if let Some(latest) = late.last_mut() {
                latest.until_ms = Some(from_ms);
            }
            row::push(late, Entry { fixes: vec![fix], from_ms, until_ms: None });
        });
    }

    pub fn erase(&mut self, erasure: Erasure, slice: Slice) {
        let vehicles = match erasure.named() {
            Some(vehicle) => vec![vehicle.clone()],
            None => self.rows.keys().filter(|it| erasure.is_of(it.as_bytes())).cloned().collect(),
        };
        let before_ms = erasure.before_ms + self.settings.ahead_ms_max;
        for vehicle in &vehicles {
            self.edit(vehicle, slice, |row| row.forget(before_ms, Millis::MIN));
        }
        self.erasures.push(erasure);
    }

    /// Forgets the erasures of which no fix from this instant on can be.
    pub fn forget_erasures(&mut self, remembered_from_ms: Millis) {
        self.erasures.retain(|it| it.before_ms + self.settings.ahead_ms_max > remembered_from_ms);
    }

    /// Forgets what retention has passed, and what no slice that triage may yet take is given.
    pub fn expire(&mut self, next: Slice, keep_from_ms: Millis) {
        let over_before_ms = self.settings.start_of(next) - OUTLASTS_MS;
        self.rows.retain(|_, packed| {
            let before = packed.unpack();
            let mut row = before.clone();
            row.forget(over_before_ms - rest::KEPT_MS, over_before_ms);
            row.retain_from(keep_from_ms);
            if row != before {
                *packed = PackedRow::new(&row, packed.changed());
            }
            !row.is_empty()
        });
        self.bytes = self.rows.iter().map(|(vehicle, row)| bytes_of(vehicle, row)).sum();
    }

    /// Forgets the vehicles that are awake, and then those that were heard longest ago, until the rest fit.
    /// Returns whether it has forgotten any that is asleep.
    pub fn shrink_to(&mut self, bytes_max: usize) -> bool {
        if self.bytes <= bytes_max {
            return false;
        }
        let worth = |(vehicle, packed): (&Vehicle, &PackedRow)| {
            let row = packed.unpack();
            let is_asleep = row.rests.last().is_none_or(|it| it.until_ms.is_none());
            (is_asleep, row.heard_ms(), vehicle.clone())
        };
        let mut all = Vec::from_iter(self.rows.iter().map(worth));
        all.sort_unstable();
        let mut has_lost_a_sleeper = false;
        for (is_asleep, _, vehicle) in all {
            if self.bytes <= bytes_max {
                break;
            }
            self.remove(&vehicle);
            has_lost_a_sleeper |= is_asleep;
        }
        has_lost_a_sleeper
    }

    /// The rows that have changed in a slice or since.
    pub fn changed_since(&self, slice: Slice) -> Extract {
        let changed = self.rows.iter().filter(|(_, row)| row.changed() >= slice);
        let rows = changed.map(|(vehicle, row)| (vehicle.clone(), row.clone())).collect();
        Extract { rows, erasures: self.erasures.clone() }
    }

    /// Takes an extract of this same table, which is later than all that it has.
    pub fn load(&mut self, Extract { rows, erasures }: Extract) {
        rows.into_iter().for_each(|(vehicle, row)| self.put(vehicle, row));
        self.erasures = erasures;
    }

    /// Gives up the rests of some vehicles. Their late positions stay, as their late fixes do.
    pub fn release(&mut self, is_leaving: impl Fn(&Vehicle) -> bool, slice: Slice) -> Extract {
        let mut rows = Vec::new();
        for vehicle in Vec::from_iter(self.rows.keys().filter(|it| is_leaving(it)).cloned()) {
            let mut leaving = Row::default();
            self.edit(&vehicle, slice, |row| leaving.rests = std::mem::take(&mut row.rests));
            rows.push((vehicle, PackedRow::new(&leaving, slice)));
        }
        Extract { rows, erasures: self.erasures.clone() }
    }

    /// Takes what another shard has released.
    pub fn adopt(&mut self, Extract { rows, erasures }: Extract, slice: Slice) {
        for (vehicle, packed) in rows {
            let mut adopted = packed.unpack();
            adopted.forget(self.erased_before_ms(&vehicle), Millis::MIN);
            self.edit(&vehicle, slice, |row| row.rests = adopted.rests);
        }
        self.erasures.extend(erasures);
    }
}
