//! Where a shard's vehicles fell silent, and the latest late position of those whose late fixes it keeps.
//!
//! The table lies apart from the recent fixes. All that it needs of them is [`Shard::pausing`], once a
//! slice, so no fix that arrives touches it. Entries of the log only note their changes, which a compute
//! thread makes afterwards. A checkpoint has the rows that have changed, and every few minutes all.
//! The table is only advice to the guards, so a panic in it costs rows, and never the node.
//! `journal/sleepers.md` has the reasons.

mod packed_map;
mod row;
mod table;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc;

use bytes::Bytes;
use convoy_core::{Fix, FixBatch, HashRange, Millis, Settings, Slice, Vehicle, rest, vehicle_hash};
use convoy_detect::{Deferred, Shard};
use convoy_history::Erasure;
use serde::{Deserialize, Serialize};

use self::packed_map::PairsWriter;
use self::row::{pack_track, unpack_track};
use self::table::{Extract, Table};
use crate::codec::{decode, decode_stored, encode_large};
use crate::contain::Faults;

const VERSION: u8 = 2;
/// Its parts end before the room, and do not list the rows that are gone.
const VERSION_WITHOUT_ROOM: u8 = 1;

/// How much memory the table may take. The leader logs it, so that all copies forget the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub bytes_max: usize,
    /// Whether the shard refuses new vehicles.
    pub is_shard_full: bool,
}

impl Room {
    const UNBOUNDED: Self = Self { bytes_max: usize::MAX, is_shard_full: false };
}

/// The rows of a [`FixBatch`] that is kept apart.
struct LateBatch {
    rows: Bytes,
    received_ms: Millis,
    /// Whether those of vehicles without a row in the table are left out.
    are_strangers: bool,
}

pub struct Sleepers {
    settings: Settings,
    table: Deferred<Table>,
    pub room: Room,
    faults: Faults,
    /// The late fixes since the last seal.
    late: Vec<LateBatch>,
    /// The last checkpoint's next slice, if the next checkpoint can build on that one.
    saved_before: Option<Slice>,
    /// After the upgrade from a release without this table, the fixes before this are yet to be recalled.
    unfilled_before_ms: Option<Millis>,
}

/// Some rows, in a checkpoint or on their way to another shard.
#[derive(Serialize, Deserialize)]
pub struct Part {
    extract: Extract,
    unfilled_before_ms: Option<Millis>,
}

/// What a stretch of history says of the vehicles that the table lacks.
#[derive(Default, Serialize, Deserialize)]
pub struct Recalled {
    /// [`Sleepers::unfilled_before_ms`] when the stretch was chosen, and afterwards.
    pub unfilled_before_ms: [Option<Millis>; 2],
    pub last_fixes: BTreeMap<Vehicle, Vec<Fix>>,
    /// Each with when it was received.
    pub late: BTreeMap<Vehicle, (Fix, Millis)>,
}

/// Whether a shard has a vehicle's range, and remembers no fix of it after these.
fn are_last(shard: &Shard, vehicle: &Vehicle, fixes: &[Fix]) -> bool {
    let last_ms = fixes.last().map_or(Millis::MIN, |fix| fix.time_ms);
    shard.ranges().has(vehicle.as_bytes()) && !shard.has_fix_after(vehicle.as_bytes(), last_ms)
}

/// A backlog has many rows for each vehicle, and only one of them need look at the table.
fn latest_positions<'a>(
    settings: &Settings,
    rows: &'a [u8],
    received_ms: Millis,
) -> Vec<(&'a [u8], Fix)> {
    let position =
        |(vehicle, fix)| Some((vehicle, rest::late_position(settings, fix, received_ms)?));
    let mut all: Vec<(&[u8], Fix)> = FixBatch::rows_of(rows).filter_map(position).collect();
    all.sort_unstable_by_key(|(vehicle, fix)| (*vehicle, Reverse(rest::recency(fix))));
    all.dedup_by_key(|it| it.0);
    all
}

/// A part of a checkpoint, with the retention and the room of that time.
fn decode_part(bytes: &[u8]) -> io::Result<(Part, Millis, Room)> {
    if bytes.first() == Some(&VERSION_WITHOUT_ROOM) {
        let (part, keep_from_ms) = decode_stored(VERSION_WITHOUT_ROOM, bytes)?;
        return Ok((part, keep_from_ms, Room::UNBOUNDED));
    }
    decode_stored(VERSION, bytes)
}

impl Sleepers {
    pub fn new(settings: Settings) -> Self {
        let faults = Faults::default();
        Self {
            settings,
            table: Deferred::new(Table::new(settings, faults.clone())),
            room: Room::UNBOUNDED,
            faults,
            late: Vec::new(),
            saved_before: None,
            unfilled_before_ms: None,
        }
    }

    /// From the parts of a checkpoint whose next slice this is. One of release 0.6.1 or earlier has none.
    pub fn restore(settings: Settings, parts: Vec<Bytes>, next: Slice) -> io::Result<Self> {
        let mut new = Self { unfilled_before_ms: Some(Millis::MAX), ..Self::new(settings) };
        let mut keep_from_ms = Millis::MIN;
        for bytes in parts {
            let part;
            (part, keep_from_ms, new.room) = decode_part(&bytes)?;
            drop(bytes);
            new.table.get_mut().change(|table| table.load(part.extract));
            (new.saved_before, new.unfilled_before_ms) = (Some(next), part.unfilled_before_ms);
        }
        // A part of the first version does not list the rows that have expired since an earlier one.
        let expire = |table: &mut Table| table.expire(next, keep_from_ms, &mut Default::default());
        new.table.get_mut().change(expire);
        Ok(new)
    }

    /// Has a change made before the table is next read.
    fn defer(&mut self, change: impl FnOnce(&mut Table) + Send + 'static) {
        self.table.defer(|table| table.change(change));
    }

    /// How often it has panicked since it was restored.
    pub fn faults(&self) -> usize {
        self.faults.count()
    }

    /// The work of making the changes that are due, after which a look is short.
    pub fn settler(&self) -> impl FnOnce() + Send + use<> {
        let table = self.table.clone();
        move || table.settle()
    }

    /// The rest and the late position that a sealed slice is given.
    pub fn look_up(
        &self,
        shard: &Shard,
        vehicle: &Vehicle,
        slice: Slice,
    ) -> (Vec<Fix>, Option<Fix>) {
        let look_up = || {
            if slice <= shard.next() {
                return self.table.look_up(vehicle, slice);
            }
            // Empty slices are published before the shards pass over them.
            let (mut ahead, id) = (self.table.of_one(vehicle), vehicle.as_bytes());
            ahead.follow(id, shard.track(id), &(shard.next()..slice));
            ahead.look_up(vehicle, slice)
        };
        self.faults.contain(look_up).unwrap_or_default()
    }

    /// Whether these fixes from history would be a vehicle's first rest.
    pub fn lacks(&self, shard: &Shard, vehicle: &Vehicle, fixes: &[Fix]) -> bool {
        are_last(shard, vehicle, fixes) && !self.table.has_rest(vehicle)
    }

    pub fn unfilled_before_ms(&self) -> Option<Millis> {
        self.unfilled_before_ms
    }

    /// Takes the slices that a shard is about to fold in or pass over.
    pub fn follow(&mut self, shard: &Shard, next: Slice) {
        self.seal(shard.next());
        let (slices, quiet) = (shard.next()..next, rest::quiet_slices(&self.settings));
        // A whole fleet can pause at once, and its plain fixes would take twice the memory that the shard does.
        let (mut pausing, mut packed) = (PairsWriter::default(), Vec::new());
        let end_ms = self.settings.start_of(next);
        for (id, track) in shard.pausing(slices.start - quiet..slices.end, quiet) {
            packed.clear();
            pack_track(&track[..track.partition_point(|fix| fix.time_ms < end_ms)], &mut packed);
            pausing.push((id.as_bytes(), &packed));
        }
        let pausing = pausing.finish();
        if pausing.iter().next().is_some() {
            self.defer(move |table| {
                for (id, track) in pausing.nearly_sorted() {
                    table.follow(id, unpack_track(track), &slices);
                }
            });
        }
    }

    /// Takes the rows of a [`FixBatch`] that is kept apart.
    pub fn hear_late(&mut self, rows: Bytes, received_ms: Millis) {
        self.late.push(LateBatch { rows, received_ms, are_strangers: false });
    }

    /// The same for a full shard, to which all fixes of the vehicles that it refuses come back as late
    /// ones. They get no new rows. A late position only keeps a vehicle from being secured, and one
    /// that has neither recent fixes nor a rest cannot be.
    pub fn hear_late_when_full(&mut self, shard: &Shard, batch: &FixBatch, received_ms: Millis) {
        let mut parts = [FixBatch::default(), FixBatch::default()];
        for ((vehicle, fix), is_held) in batch.iter().zip(shard.holds_each(batch)) {
            // Another shard may hold one whose range has moved.
            let is_stranger = !is_held && shard.ranges().has(vehicle);
            parts[usize::from(is_stranger)].push_any(vehicle, &fix).expect("it was in a batch");
        }
        for (part, are_strangers) in parts.iter().zip([false, true]) {
            let rows = Bytes::copy_from_slice(part.as_bytes());
            self.late.push(LateBatch { rows, received_ms, are_strangers });
        }
    }

    /// Enters the late positions so far. It must follow each seal.
    pub fn seal(&mut self, next: Slice) {
        let (settings, batches) = (self.settings, std::mem::take(&mut self.late));
        if batches.is_empty() {
            return;
        }
        self.defer(move |table| {
            for LateBatch { rows, received_ms, are_strangers } in batches {
                for (vehicle, fix) in latest_positions(&settings, &rows, received_ms) {
                    if !are_strangers || table.has_row(vehicle) {
                        table.hear_late(vehicle, fix, received_ms, next);
                    }
                }
            }
        });
    }

    /// Takes an encoded [`Recalled`].
    pub fn recall(&mut self, shard: &Shard, recalled: &[u8]) {
        let Some(mut recalled) = self.faults.contain(|| decode::<Recalled>(recalled)) else {
            self.unfilled_before_ms = None;
            return;
        };
        let ([before, after], next) = (recalled.unfilled_before_ms, shard.next());
        if self.unfilled_before_ms != before {
            return;
        }
        self.unfilled_before_ms = after;
        recalled.last_fixes.retain(|vehicle, fixes| are_last(shard, vehicle, fixes));
        self.defer(move |table| {
            for (vehicle, fixes) in recalled.last_fixes {
                table.recall(vehicle.as_bytes(), fixes, next);
            }
            for (vehicle, (fix, received_ms)) in recalled.late {
                table.hear_late(vehicle.as_bytes(), fix, received_ms, next);
            }
        });
    }

    /// The next checkpoint has all rows, so that no earlier part keeps the erased ones on the disk.
    pub fn erase(&mut self, erasure: Erasure, next: Slice) {
        self.saved_before = None;
        self.defer(move |table| table.erase(erasure, next));
    }

    pub fn release(&mut self, range: HashRange, next: Slice) -> Part {
        self.saved_before = None;
        let is_leaving = |vehicle: &[u8]| range.has(vehicle_hash(vehicle));
        let extract = self.table.get_mut().change(|table| table.release(is_leaving, next));
        Part { extract, unfilled_before_ms: self.unfilled_before_ms }
    }

    pub fn adopt(&mut self, part: Part, next: Slice) {
        self.seal(next);
        self.unfilled_before_ms = self.unfilled_before_ms.max(part.unfilled_before_ms);
        self.defer(move |table| table.adopt(part.extract, next));
    }

    /// All that copies must agree on.
    #[cfg(test)]
    pub fn contents(&self) -> Vec<u8> {
        let rows = self.table.changed_since(Slice::MIN, Default::default());
        encode_large(&(rows, self.room, self.unfilled_before_ms, self.saved_before))
    }

    pub fn wants_whole(&self) -> bool {
        self.saved_before.is_none()
    }

    /// Lets the table expire and shrink, and returns the work of making its part of the checkpoint
    /// before slice `next`.
    pub fn capture(
        &mut self,
        (next, keep_from_ms): (Slice, Millis),
        is_whole: bool,
    ) -> impl FnOnce() -> Vec<u8> + Send + use<> {
        let Self { settings, unfilled_before_ms, room, .. } = *self;
        let since = self.saved_before.replace(next).filter(|_| !is_whole);
        // Without this list, a restore would bring back from earlier parts what the other copies have forgotten.
        let (tell_gone, gone) = mpsc::channel();
        self.defer(move |table| {
            let mut gone = PairsWriter::default();
            table.expire(next, keep_from_ms, &mut gone);
            if unfilled_before_ms.is_none() {
                table.forget_erasures(rest::remembered_from_ms(&settings, next));
            }
            if table.shrink_to(room.bytes_max, next, &mut gone) {
                tracing::warn!(
                    "a shard lacks the memory to keep where all its vehicles fell silent"
                );
            }
            if since.is_some() {
                tell_gone.send(gone).ok();
            }
        });
        let (table, faults) = (self.table.clone(), self.faults.clone());
        move || {
            table.settle();
            let (since, gone) = (since.unwrap_or(Slice::MIN), gone.try_recv().unwrap_or_default());
            let extract = faults.contain(move || table.changed_since(since, gone));
            let part = Part { extract: extract.unwrap_or_default(), unfilled_before_ms };
            encode_large(&(VERSION, part, keep_from_ms, room))
        }
    }
}
