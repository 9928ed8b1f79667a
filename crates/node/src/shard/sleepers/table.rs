//! The table of sleepers itself. It knows nothing of the store of recent fixes, or of logs.

use std::ops::Range;

use convoy_core::{Fix, Millis, Settings, Slice, Vehicle, rest};
use convoy_history::Erasure;
use serde::{Deserialize, Serialize};

use super::packed_map::{PackedMap, Pairs, PairsWriter};
use super::row::{self, Entry, OUTLASTS_MS, Row, Worth, changed_in};
use crate::contain::Faults;

/// The edit that removes a row.
const GONE: Option<Vec<u8>> = Some(Vec::new());

#[derive(Clone)]
pub struct Table {
    settings: Settings,
    /// Each is a [`Row::pack`].
    rows: PackedMap,
    /// Those whose vehicles' erased fixes may yet be offered to it.
    erasures: Vec<Erasure>,
    faults: Faults,
}

/// Some rows, for a checkpoint or for another shard. An empty one stands for a row that is gone.
#[derive(Default, Serialize, Deserialize)]
pub struct Extract {
    rows: Pairs,
    erasures: Vec<Erasure>,
}

impl Table {
    pub fn new(settings: Settings, faults: Faults) -> Self {
        Self { settings, rows: PackedMap::default(), erasures: Vec::new(), faults }
    }

    /// Makes a change. If that panics outside the editing of one row, which costs only that, all rows go.
    pub fn change<T: Default>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        self.faults.clone().contain(|| change(self)).unwrap_or_else(|| {
            self.rows = PackedMap::default();
            T::default()
        })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.rows.memory_bytes()
    }

    fn row(&self, vehicle: &str) -> Row {
        Row::unpack(self.rows.get(vehicle.as_bytes()))
    }

    fn edit(&mut self, vehicle: &[u8], slice: Slice, edit: impl FnOnce(&mut Row)) {
        let repack = |packed: &[u8]| {
            let mut row = Row::unpack(packed);
            edit(&mut row);
            let changed = if packed.is_empty() { slice } else { changed_in(packed) };
            let edited = row.pack(changed);
            (edited != packed).then(|| if changed == slice { edited } else { row.pack(slice) })
        };
        self.rows.edit(vehicle, |packed| self.faults.contain(|| repack(packed)).unwrap_or(GONE));
    }

    /// Has every row forget some of its fixes, before slice `next`. It lists the rows that are gone.
    fn forget_in_all(&mut self, next: Slice, gone: &mut PairsWriter, forget: impl Fn(&mut Row)) {
        let repack = |packed: &[u8]| {
            let mut row = Row::unpack(packed);
            let before = row.len();
            forget(&mut row);
            (row.len() < before).then(|| row.pack(changed_in(packed).max(next - 1)))
        };
        self.rows.edit_all(|(vehicle, packed)| {
            let edited = self.faults.contain(|| repack(packed)).unwrap_or(GONE);
            if edited == GONE {
                gone.push((vehicle, &[]));
            }
            edited
        });
    }

    /// An erasure goes by when a fix was received, which may be before its time.
    fn erased_before_ms(&self, vehicle: &[u8]) -> Millis {
        let its = self.erasures.iter().filter(|erasure| erasure.is_of(vehicle));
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
        let mut table = Self::new(self.settings, self.faults.clone());
        table.erasures.clone_from(&self.erasures);
        table.rows.edit(vehicle.as_bytes(), |_| Some(self.rows.get(vehicle.as_bytes()).into()));
        table
    }

    pub fn has_row(&self, vehicle: &[u8]) -> bool {
        !self.rows.get(vehicle).is_empty()
    }

    pub fn has_rest(&self, vehicle: &str) -> bool {
        !self.row(vehicle).rests.is_empty()
    }

    /// Notes when a vehicle wakes and comes to rest in some slices. `track` has all its fixes from
    /// [`rest::remembered_from_ms`] of the first through the last.
    pub fn follow(&mut self, vehicle: &[u8], mut track: Vec<Fix>, slices: &Range<Slice>) {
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
                        rests.push(Entry { fixes, from_ms: fix.time_ms, until_ms: None });
                        row::trim(rests);
                    }
                }
            }
        });
    }

    /// Takes a vehicle's last fixes from history, unless it has a rest.
    pub fn recall(&mut self, vehicle: &[u8], mut fixes: Vec<Fix>, slice: Slice) {
        let erased_before_ms = self.erased_before_ms(vehicle);
        fixes.retain(|fix| fix.time_ms >= erased_before_ms);
        let Some(from_ms) = fixes.last().map(|fix| fix.time_ms) else { return };
        self.edit(vehicle, slice, |Row { rests, .. }| {
            if rests.is_empty() {
                rests.push(Entry { fixes, from_ms, until_ms: None });
            }
        });
    }

    /// Takes a late position. They may come in any order, since history is recalled while the log goes on.
    pub fn hear_late(&mut self, vehicle: &[u8], fix: Fix, received_ms: Millis, slice: Slice) {
        if fix.time_ms < self.erased_before_ms(vehicle) {
            return;
        }
        // No question tells apart two instants between the same closes.
        let from_ms = self.settings.close_of(self.settings.closed_at(received_ms));
        self.edit(vehicle, slice, |row| row.hear_late(fix, from_ms));
    }

    pub fn erase(&mut self, erasure: Erasure, slice: Slice) {
        let vehicles = match erasure.named() {
            Some(vehicle) => vec![vehicle.as_bytes().to_vec()],
            None => {
                self.rows.iter().filter(|it| erasure.is_of(it.0)).map(|it| it.0.into()).collect()
            }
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
    pub fn expire(&mut self, next: Slice, keep_from_ms: Millis, gone: &mut PairsWriter) {
        let over_before_ms = self.settings.start_of(next) - OUTLASTS_MS;
        self.forget_in_all(next, gone, |row| {
            row.forget(over_before_ms - rest::KEPT_MS, over_before_ms);
            row.retain_from(keep_from_ms);
        });
    }

    /// Forgets earlier entries, and then the rows of least [`Worth`] that were heard longest ago, until the rest
    /// fit. Returns whether it has forgotten any that is not awake.
    pub fn shrink_to(&mut self, bytes_max: usize, next: Slice, gone: &mut PairsWriter) -> bool {
        if self.bytes() > bytes_max {
            self.forget_in_all(next, gone, Row::thin_out);
        }
        let mut excess = self.bytes().saturating_sub(bytes_max);
        if excess == 0 {
            return false;
        }
        let worth = |(index, pair): (u32, (&[u8], &[u8]))| {
            let row = Row::unpack(pair.1);
            let heard_ms = row.heard_ms().expect("a row has a fix");
            (row.worth(), heard_ms, index, PackedMap::memory_bytes_of(pair) as u16)
        };
        let mut all = Vec::from_iter((0..).zip(self.rows.iter()).map(worth));
        all.sort_unstable();
        let (mut is_forgotten, mut has_lost_a_sleeper) = (vec![false; all.len()], false);
        for (worth, _, index, bytes) in all {
            if excess == 0 {
                break;
            }
            excess = excess.saturating_sub(bytes.into());
            is_forgotten[index as usize] = true;
            has_lost_a_sleeper |= worth > Worth::Awake;
        }
        let mut is_forgotten = is_forgotten.into_iter();
        self.rows.edit_all(|(vehicle, _)| {
            is_forgotten.next().filter(|it| *it)?;
            gone.push((vehicle, &[]));
            GONE
        });
        has_lost_a_sleeper
    }

    /// The rows that have changed in a slice or since, after the list of those that are `gone`.
    pub fn changed_since(&self, slice: Slice, gone: PairsWriter) -> Extract {
        let mut rows = gone;
        self.rows.iter().filter(|it| changed_in(it.1) >= slice).for_each(|pair| rows.push(pair));
        Extract { rows: rows.finish(), erasures: self.erasures.clone() }
    }

    /// Takes an extract of this same table, which is later than all that it has.
    pub fn load(&mut self, Extract { rows, erasures }: Extract) {
        rows.iter().for_each(|(vehicle, row)| self.rows.edit(vehicle, |_| Some(row.into())));
        self.erasures = erasures;
    }

    /// Gives up the rests of some vehicles. Their late positions stay, as their late fixes do.
    pub fn release(&mut self, is_leaving: impl Fn(&[u8]) -> bool, slice: Slice) -> Extract {
        let mut rows = PairsWriter::default();
        self.rows.edit_all(|(vehicle, packed)| {
            let mut row = is_leaving(vehicle).then(|| Row::unpack(packed))?;
            let leaving = Row { rests: std::mem::take(&mut row.rests), late: Vec::new() };
            rows.push((vehicle, &leaving.pack(slice)));
            (!leaving.is_empty()).then(|| row.pack(slice))
        });
        Extract { rows: rows.finish(), erasures: self.erasures.clone() }
    }

    /// Takes what another shard has released.
    pub fn adopt(&mut self, Extract { rows, erasures }: Extract, slice: Slice) {
        for (vehicle, packed) in rows.iter() {
            let mut adopted = Row::unpack(packed);
            adopted.forget(self.erased_before_ms(vehicle), Millis::MIN);
            self.edit(vehicle, slice, |row| row.rests = adopted.rests);
        }
        // Each range brings all of its donor's, and so would double them on its way back.
        let new = Vec::from_iter(erasures.into_iter().filter(|it| !self.erasures.contains(it)));
        self.erasures.extend(new);
    }
}
