//! Late fixes: which may be kept, and which of those that are kept only repeat another.
//!
//! A shard remembers its fixes for two minutes, so it cannot tell whether a late one is new. It keeps
//! them all, and repeats are dropped afterwards: within a file when that is made, and across files by
//! the reader's [`Sieve`]. Of two equal fixes, the one that was received first stays.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub use convoy_core::time::LATE_AGE_MS_MAX;
use convoy_core::{Fix, Millis, ReceivedBatch, Vehicle};
use convoy_formats::archive::{self, Tracks};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Erasure, Filter, Repeats};

/// The erasures that a late fix could still undo. They outlast the [`Erasure`]s themselves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tombstones {
    /// Each vehicle's latest erasure, by a hash of its ID.
    before_ms: BTreeMap<u64, Millis>,
    /// Those that a restore has taken from a journal, which does not name their vehicles.
    replayed: Vec<Erasure>,
    /// The latest erasure that was ordered before there were tombstones. It may be of any vehicle.
    pub unnamed_before_ms: Option<Millis>,
}

impl Tombstones {
    pub fn add(&mut self, erasure: &Erasure) {
        let before_ms = erasure.before_ms;
        // Twice the age leaves room for fixes that were ahead of the clock.
        let is_needed = |earlier_ms: Millis| before_ms - earlier_ms < 2 * LATE_AGE_MS_MAX;
        self.before_ms.retain(|_, earlier_ms| is_needed(*earlier_ms));
        self.replayed.retain(|earlier| is_needed(earlier.before_ms));
        let Some(vehicle) = erasure.named() else { return self.replayed.push(erasure.clone()) };
        let latest_ms = self.before_ms.entry(xxh3_64(vehicle.as_bytes())).or_insert(before_ms);
        *latest_ms = before_ms.max(*latest_ms);
    }

    /// The bound of a vehicle's latest erasure. Each replayed one costs a SHA-256 to look at.
    pub fn bound_ms(&self, vehicle: &[u8], with_replayed: bool) -> Option<Millis> {
        let replayed = if with_replayed { &self.replayed[..] } else { &[] };
        let replayed = replayed.iter().filter(|it| it.is_of(vehicle)).map(|it| it.before_ms);
        replayed.chain(self.before_ms.get(&xxh3_64(vehicle)).copied()).max()
    }

    /// Whether an erasure of the vehicle has a bound after this instant.
    pub fn covers(&self, vehicle: &[u8], at_ms: Millis) -> bool {
        self.before_ms.get(&xxh3_64(vehicle)).is_some_and(|before_ms| at_ms < *before_ms)
            || self.replayed.iter().any(|it| at_ms < it.before_ms && it.is_of(vehicle))
    }
}

/// Sorts one vehicle's fixes. Of those with one time and place the first stays, and all that have
/// alarms, since those of a clock that stands still are new.
pub(crate) fn drop_repeats(track: &mut Vec<(Fix, Millis)>) {
    track.sort_by_key(|(fix, received_ms)| (fix.time_ms, fix.point, *received_ms));
    track.dedup_by(|(fix, _), (earlier, _)| fix.alarms.is_empty() && fix.repeats(earlier));
}

/// Tells a block of late fixes from every other. It decides between fixes that were received together.
pub type BlockId = (usize, u64);

struct Candidate {
    fix: Fix,
    rank: (Millis, BlockId),
    /// Whether it came before any timely fix of its time could.
    is_ahead: bool,
    is_repeat: bool,
    /// Whether every copy with this `received` time is a repeat, whichever block it is in.
    are_all_repeats: bool,
}

/// Some late fixes, from which those that repeat any other fix are struck out.
#[derive(Default)]
pub struct Sieve {
    /// Each is in the order of time and place.
    tracks: BTreeMap<Vehicle, Vec<Candidate>>,
    bytes: usize,
}

/// What a vehicle takes in a [`Sieve`] besides its ID and its fixes. The map's nodes may be half empty,
/// and [`Sieve::vehicles_in`] may name it again.
const TRACK_BYTES: usize = 2 * size_of::<(Vehicle, Vec<Candidate>)>() + 2 * size_of::<Vehicle>();

impl Sieve {
    /// About how much memory it needs.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.tracks.is_empty()
    }

    /// Adds rows of one block, in which each vehicle's lie together.
    pub fn add(&mut self, rows: &ReceivedBatch, block: BlockId, ahead_ms_max: Millis) {
        for track in Vec::from_iter(rows.iter()).chunk_by(|a, b| a.0 == b.0) {
            let candidates = self.tracks.entry(Vehicle::from_utf8_lossy(track[0].0)).or_default();
            if candidates.is_empty() {
                // A vector would begin with room for four, and most vehicles may have one.
                candidates.reserve_exact(track.len());
                self.bytes += TRACK_BYTES + 2 * track[0].0.len();
            } else {
                self.bytes -= candidates.capacity() * size_of::<Candidate>();
            }
            let candidate = |&(_, fix, received_ms): &(_, Fix, Millis)| Candidate {
                fix,
                rank: (received_ms, block),
                is_ahead: fix.time_ms > received_ms + ahead_ms_max,
                is_repeat: false,
                are_all_repeats: false,
            };
            candidates.extend(track.iter().map(candidate));
            self.bytes += candidates.capacity() * size_of::<Candidate>();
            candidates.sort_by_key(|it| (it.fix.time_ms, it.fix.point, it.rank, it.fix.alarms));
            // Of copies with one rank, none is the earlier one that would strike the rest.
            candidates.dedup_by(|it, kept| it.rank == kept.rank && it.fix.repeats(&kept.fix));
        }
    }

    /// The vehicles that have a fix with one of these times. For a late file also those with one that
    /// came ahead of its time, since any such file may have its like.
    pub fn vehicles_in(&self, times_ms: &RangeInclusive<Millis>, is_late: bool) -> Vec<Vehicle> {
        let has_any = |track: &[Candidate]| {
            let first = track.partition_point(|it| it.fix.time_ms < *times_ms.start());
            track.get(first).is_some_and(|it| times_ms.contains(&it.fix.time_ms))
                || (is_late && track.iter().any(|it| it.is_ahead))
        };
        self.tracks.iter().filter(|(_, track)| has_any(track)).map(|(id, _)| id.clone()).collect()
    }

    /// Strikes out what repeats the fixes of a block, but for those that the filter leaves out. Timely
    /// ones have no `block`, and count as the earlier.
    pub fn strike(&mut self, stored: &Tracks, filter: &Filter, block: Option<BlockId>) {
        for (vehicle, rows) in stored.iter() {
            let Some(track) = self.tracks.get_mut(&*String::from_utf8_lossy(vehicle)) else {
                continue;
            };
            let floor_ms = filter.floor_ms(vehicle);
            let mut rows = Vec::from_iter(rows.iter().filter(|row| row.1 >= floor_ms));
            let whole = |(fix, _): &(Fix, Millis)| (fix.time_ms, fix.point, fix.alarms);
            rows.sort_by_key(|row| (whole(row), row.1));
            // A stuck tracker sends the same row all day, and only the last before each can strike it.
            for same in rows.chunk_by(|a, b| whole(a) == whole(b)) {
                let key = (same[0].0.time_ms, same[0].0.point);
                let first = track.partition_point(|it| (it.fix.time_ms, it.fix.point) < key);
                let alike = track[first..].iter_mut();
                for it in alike.take_while(|it| (it.fix.time_ms, it.fix.point) == key) {
                    let earlier = same.partition_point(|row| {
                        block.map_or(!it.is_ahead, |id| (row.1, id) < it.rank)
                    });
                    let last = same[..earlier].last();
                    if let Some(row) = last.filter(|row| it.fix.is_copy(it.rank.0, row)) {
                        it.is_repeat = true;
                        it.are_all_repeats |= block.is_none() || row.1 < it.rank.0;
                    }
                }
            }
        }
    }

    /// Strikes out the fixes that a block of [`Repeats`] lists, but for those from `whole_from_ms` on.
    /// Their first copies cannot have expired, so the files decide, and a repeat stands in for a lost one.
    pub fn strike_listed(&mut self, listed: &Tracks, whole_from_ms: Millis) {
        for (vehicle, rows) in listed.iter() {
            let Some(track) = self.tracks.get_mut(&*String::from_utf8_lossy(vehicle)) else {
                continue;
            };
            for (fix, received_ms) in rows {
                let key = (fix.time_ms, fix.point, *received_ms);
                let key_of = |it: &Candidate| (it.fix.time_ms, it.fix.point, it.rank.0);
                let first = track.partition_point(|it| key_of(it) < key);
                for it in track[first..].iter_mut().take_while(|it| key_of(it) == key) {
                    let may_have_expired = fix.time_ms < whole_from_ms || it.is_ahead;
                    it.is_repeat |= may_have_expired && it.fix.alarms == fix.alarms;
                }
            }
        }
    }

    /// Adds what has been struck out to a list.
    pub fn list_repeats(self, repeats: &mut Repeats) {
        for (vehicle, track) in self.tracks {
            for it in track.iter().filter(|it| it.are_all_repeats) {
                repeats.push(&vehicle, (it.fix, it.rank.0));
            }
        }
    }

    /// What has not been struck out.
    pub fn into_batches(self) -> Vec<ReceivedBatch> {
        let mut batches: Vec<ReceivedBatch> = Vec::new();
        for (vehicle, track) in self.tracks {
            for Candidate { fix, rank, .. } in track.iter().filter(|it| !it.is_repeat) {
                if batches.last().is_none_or(|it| it.fixes.len() == archive::BLOCK_ROWS) {
                    batches.push(ReceivedBatch::default());
                }
                let batch = batches.last_mut().expect("there is one");
                batch.push(vehicle.as_bytes(), fix, rank.0).expect("it was in a batch");
            }
        }
        batches
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{Alarms, Point};

    use super::*;

    fn fix(time_ms: Millis) -> Fix {
        Fix::new(time_ms, Point::from_degrees(50.0, 10.0))
    }

    fn file(rows: &[(Fix, Millis)]) -> Vec<u8> {
        let mut track = rows.to_vec();
        drop_repeats(&mut track);
        archive::encode([(&b"a"[..], &track[..])].into_iter())
    }

    fn rows(batch: &ReceivedBatch) -> Vec<(Fix, Millis)> {
        batch.iter().map(|(_, fix, received_ms)| (fix, received_ms)).collect()
    }

    #[test]
    fn a_file_has_the_first_of_equal_fixes_and_all_with_alarms() {
        let (moved, sos) =
            (Fix::new(1, Point::from_degrees(51.0, 10.0)), Fix { alarms: Alarms::SOS, ..fix(1) });
        let file = file(&[(fix(1), 21), (fix(1), 20), (sos, 22), (moved, 23), (sos, 24)]);
        let stored = rows(&archive::decode(&file).unwrap());
        assert_eq!(stored, [(fix(1), 20), (sos, 22), (moved, 23), (sos, 24)]);
    }

    #[test]
    fn of_equal_fixes_in_several_files_exactly_one_passes_the_sieve() {
        let timely = file(&[(fix(1), 2)]);
        let late = [
            file(&[(fix(1), 50), (fix(2), 50), (fix(3), 50)]),
            file(&[(fix(2), 50), (fix(3), 60), (fix(4), 60)]),
        ];
        let tracks = |file| archive::decode_tracks(file, 0).unwrap().next().unwrap().unwrap();
        let all = &Filter { keep_from_ms: 0, erasures: Vec::new() };
        let passed = |number: usize| {
            let mut sieve = Sieve::default();
            sieve.add(&archive::decode(&late[number]).unwrap(), (number, 0), 30_000);
            sieve.strike(&tracks(&timely), all, None);
            (0..2).for_each(|other| sieve.strike(&tracks(&late[other]), all, Some((other, 0))));
            rows(&sieve.into_batches()[0])
        };
        assert_eq!([0, 1].map(passed), [vec![(fix(2), 50), (fix(3), 50)], vec![(fix(4), 60)]]);
    }

    #[test]
    fn an_alarm_of_a_stuck_clock_is_new_after_a_pause_however_it_is_filed() {
        const NOW_MS: Millis = 1_780_000_000_000;
        let arrivals_ms = [0, 100_000, 200_000, 400_000, 401_000].map(|it| NOW_MS + it);
        for (time_ms, new) in [(1, &[0, 3][..]), (2 * NOW_MS, &[0, 3]), (NOW_MS + 7_200_000, &[0])]
        {
            let sent = arrivals_ms.map(|ms| (Fix { alarms: Alarms::SOS, ..fix(time_ms) }, ms));
            for rows_a_file in 1..=sent.len() {
                let (files, mut passed) =
                    (Vec::from_iter(sent.chunks(rows_a_file).map(file)), vec![]);
                for (number, own) in files.iter().enumerate() {
                    let mut sieve = Sieve::default();
                    sieve.add(&archive::decode(own).unwrap(), (number, 0), 30_000);
                    assert_eq!(sieve.vehicles_in(&(0..=NOW_MS), true), ["a"]);
                    for (other, file) in files.iter().enumerate() {
                        let stored = archive::decode_tracks(file, 0).unwrap().next().unwrap();
                        let all = &Filter { keep_from_ms: 0, erasures: Vec::new() };
                        sieve.strike(&stored.unwrap(), all, Some((other, 0)));
                    }
                    passed.extend(sieve.into_batches().iter().flat_map(rows));
                }
                assert_eq!(passed, Vec::from_iter(new.iter().map(|it| sent[*it])));
            }
        }
    }

    /// N354
    #[test]
    fn of_an_alarms_copies_that_were_received_together_one_passes_the_sieve() {
        const NOW_MS: Millis = 1_780_000_000_000;
        for time_ms in [1, NOW_MS - 600_000] {
            let sos = (Fix { alarms: Alarms::SOS, ..fix(time_ms) }, NOW_MS);
            let plain = (fix(time_ms), NOW_MS);
            let (file, mut sieve) = (file(&[plain, sos, sos, sos]), Sieve::default());
            sieve.add(&archive::decode(&file).unwrap(), (0, 0), 30_000);
            let stored = archive::decode_tracks(&file, 0).unwrap().next().unwrap().unwrap();
            sieve.strike(&stored, &Filter { keep_from_ms: 0, erasures: Vec::new() }, Some((0, 0)));
            assert_eq!(rows(&sieve.into_batches()[0]), [plain, sos]);
        }
    }

    #[test]
    fn a_tombstone_lasts_for_as_long_as_a_late_fix_could_undo_its_erasure() {
        let mut tombstones = Tombstones::default();
        let mut erase = |id: &str, before_ms| {
            tombstones.add(&Erasure { vehicle: id.into(), before_ms });
            [8, 9].map(|at_ms| tombstones.covers(b"a", at_ms))
        };
        assert_eq!(
            [erase("a", 9), erase("a", 5), erase("b", LATE_AGE_MS_MAX + 60_000)],
            [[true, false]; 3]
        );
        assert_eq!(erase("b", 3 * LATE_AGE_MS_MAX), [false; 2]);
    }
}
