//! Each vehicle's *anchor*: the latest time that it has told, and cannot have told before the session began.
//!
//! Any clock shows that by running on, and a right one also by its time. The table outlasts the bridge as
//! a log, which is never synced. An outdated anchor only sets two bridges apart.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use convoy_core::{Fix, Millis, vehicle_hash};

/// How far a tracker's clock may be ahead of the bridge's, and still pass for right.
pub(super) const SKEW_MS: Millis = 2_000;
/// A clock that is further off may start at the same time after each boot.
const WRONG_MS_MAX: Millis = 86_400_000;
/// Vehicles that share a place borrow each other's anchors, which at worst sets two bridges apart.
const PLACES: usize = 1 << 20;
/// A place, and its word.
const RECORD_BYTES: usize = 12;
const LOG_BYTES_MAX: usize = 4 * PLACES * RECORD_BYTES;
const OWNER_BITS: u32 = 19;

/// Why a time is an anchor.
#[derive(Clone, Copy, PartialEq)]
enum Proof {
    None,
    /// It is after the session's beginning. A fast clock that has stopped can feign that.
    Time,
    /// The session has had an earlier one.
    RunningOn,
}

/// A place's time, which takes one word in the table.
#[derive(Clone, Copy)]
struct Told {
    time_ms: Millis,
    /// More bits of the vehicle's hash.
    owner: u64,
    proof: Proof,
}

impl Told {
    fn from_word(word: u64) -> Self {
        let proof = [Proof::None, Proof::Time, Proof::RunningOn, Proof::None][word as usize % 4];
        let (time_ms, owner) =
            ((word >> 2 >> OWNER_BITS) as Millis, (word >> 2) % (1 << OWNER_BITS));
        Self { time_ms, owner, proof }
    }

    fn word(self) -> u64 {
        ((self.time_ms as u64) << OWNER_BITS | self.owner) << 2 | self.proof as u64
    }
}

/// A time with its proof, in the order of the times. A feigned one then gives no name that a true one has.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Anchor(pub u64);

impl Anchor {
    fn new(time_ms: Millis, proof: Proof) -> Self {
        Self((time_ms as u64) << 2 | proof as u64)
    }

    /// One that goes by a bridge's own clock.
    pub fn at(time_ms: Millis) -> Self {
        Self::new(time_ms, Proof::None)
    }
}

pub(crate) struct Anchors {
    words: Vec<u64>,
    /// `None` without a spool.
    path: Option<PathBuf>,
    log: Log,
    unwritten: Vec<u8>,
}

enum Log {
    /// The next write begins it anew, with the whole table.
    Closed,
    Open {
        file: File,
        bytes: usize,
    },
    /// It is left alone until the next connection.
    Failed,
}

fn place_and_owner(vehicle: &[u8]) -> (usize, u64) {
    let hash = vehicle_hash(vehicle);
    (hash as usize % PLACES, hash >> (u64::BITS - OWNER_BITS))
}

fn push_record(place: usize, word: u64, out: &mut Vec<u8>) {
    out.extend((place as u32).to_le_bytes());
    out.extend(word.to_le_bytes());
}

impl Anchors {
    pub fn new(path: Option<PathBuf>) -> Self {
        Self { words: vec![0; PLACES], path, log: Log::Closed, unwritten: Vec::new() }
    }

    pub fn get(&self, vehicle: &[u8]) -> Option<Anchor> {
        let told = Told::from_word(self.words[place_and_owner(vehicle).0]);
        (told.proof != Proof::None).then(|| Anchor::new(told.time_ms, told.proof))
    }

    /// Takes a row of a session that has had every message since some time.
    pub fn note(&mut self, (vehicle, fix): (&[u8], &Fix), since_ms: Millis, now_ms: Millis) {
        let ((place, owner), time_ms) = (place_and_owner(vehicle), fix.time_ms);
        let last = Told::from_word(self.words[place]);
        if (last.owner, last.time_ms) == (owner, time_ms) {
            return;
        }
        let is_right = time_ms > since_ms && Fix::is_credible(time_ms, now_ms + SKEW_MS);
        // An alarm may bear the time of an earlier position, however the clock has run since.
        let shows_clock = fix.alarms.is_empty() && (time_ms - now_ms).abs() <= WRONG_MS_MAX;
        let has_run_on = shows_clock && last.owner == owner && (1..time_ms).contains(&last.time_ms);
        let proof = if has_run_on {
            Proof::RunningOn
        } else if is_right {
            Proof::Time
        } else if shows_clock && last.proof == Proof::None {
            Proof::None
        } else {
            return;
        };
        self.words[place] = Told { time_ms, owner, proof }.word();
        if matches!(self.log, Log::Open { .. }) {
            push_record(place, self.words[place], &mut self.unwritten);
        }
    }

    /// Takes up what this session's earlier runs have written.
    pub fn load(&mut self) {
        self.save();
        let bytes = self.path.as_ref().and_then(|it| fs::read(it).ok()).unwrap_or_default();
        for [a, b, c, d, word @ ..] in bytes.as_chunks::<RECORD_BYTES>().0 {
            self.words[u32::from_le_bytes([*a, *b, *c, *d]) as usize % PLACES] =
                u64::from_le_bytes(*word);
        }
        self.log = Log::Closed;
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.path.take());
        self.remove_log();
    }

    /// Appends what has been noted. A log that is closed stays so.
    pub fn save(&mut self) {
        let Log::Open { file, bytes } = &mut self.log else { return };
        let written = file.write_all(&self.unwritten);
        *bytes += self.unwritten.len();
        self.unwritten.clear();
        match written {
            Ok(()) if *bytes > LOG_BYTES_MAX => self.log = Log::Closed,
            Ok(()) => {}
            Err(_) => self.fail(),
        }
    }

    /// Begins the log anew, if it is closed.
    pub fn open(&mut self) {
        if matches!(self.log, Log::Closed) && self.rewrite().is_err() {
            self.fail();
        }
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let mut file = File::create(self.path.as_ref().ok_or(io::ErrorKind::NotFound)?)?;
        let mut records = Vec::new();
        for (place, word) in self.words.iter().enumerate().filter(|it| *it.1 != 0) {
            push_record(place, *word, &mut records);
        }
        file.write_all(&records)?;
        self.log = Log::Open { file, bytes: records.len() };
        Ok(())
    }

    fn fail(&mut self) {
        self.log = Log::Failed;
        self.remove_log();
    }

    fn remove_log(&self) {
        if let Some(path) = &self.path {
            fs::remove_file(path).ok();
        }
    }
}
