//! A shard's trips, and how its checkpoints hold them.
//!
//! The trips are most of a checkpoint, and a minute's outcomes are a fraction of their size. So only
//! some checkpoints save them whole, as their first part. Each of the others keeps the parts of the
//! one before it, and adds one with the outcomes since. Each of those is followed by a part of the sleepers.

use std::io;
use std::ops::Deref;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_detect::Deferred;
use convoy_replica::Files;
use convoy_routes::Trips;

use super::TripsOutcome;
use crate::Compute;
use crate::codec::{encode, split_entry};

/// One checkpoint in so many saves the trips whole. More would write less, and make a restart longer.
const WHOLE_EVERY: u8 = 5;
/// In the checkpoint's state, this and the count of parts stand where releases up to 0.5.0 had the
/// trips themselves. Those never start with it.
const IN_PARTS: u8 = 0;
/// How many parts each checkpoint adds. Releases up to 0.6.1 added one, and did not say so.
pub const PARTS_EACH: u8 = 2;

pub struct ShardTrips {
    trips: Deferred<Trips>,
    /// How many of its own parts in the last checkpoint the next can keep: all or none.
    parts: u8,
    /// The outcomes since then, each encoded after the slice that follows it.
    unsaved: Vec<Box<[u8]>>,
}

/// The trips' share of a checkpoint.
pub struct Capture {
    pub kept_parts: u8,
    whole: Option<Deferred<Trips>>,
    outcomes: Vec<Box<[u8]>>,
}

impl Capture {
    /// What goes in the state, and the new part.
    pub fn save(self) -> (Bytes, Vec<u8>) {
        let part = self.whole.map_or_else(|| self.outcomes.concat(), |trips| trips.save());
        (vec![IN_PARTS, self.kept_parts + 1, PARTS_EACH].into(), part)
    }
}

impl Deref for ShardTrips {
    type Target = Deferred<Trips>;

    fn deref(&self) -> &Deferred<Trips> {
        &self.trips
    }
}

impl ShardTrips {
    pub fn new(trips: Trips) -> Self {
        Self { trips: Deferred::new(trips), parts: 0, unsaved: Vec::new() }
    }

    /// Takes in the outcome of the slice before `next`, once the trips are next read.
    pub fn advance(&mut self, outcome: TripsOutcome, next: Slice) {
        self.unsaved.extend((self.parts > 0).then(|| encode(&(next, &outcome))[..].into()));
        self.trips.defer(move |trips| outcome.apply(trips, next));
    }

    /// For any other change, after which the next checkpoint saves them whole.
    pub fn get_mut(&mut self) -> &mut Trips {
        (self.parts, self.unsaved) = (0, Vec::new());
        self.trips.get_mut()
    }

    /// The same, once the trips are next read.
    pub fn change(&mut self, change: impl FnOnce(&mut Trips) + Send + 'static) {
        (self.parts, self.unsaved) = (0, Vec::new());
        self.trips.defer(change);
    }

    /// Shards save their trips whole in turn, by the checkpoint's `number`.
    pub fn capture(&mut self, number: i64, wants_whole: bool) -> Capture {
        // Idle slices are skipped, and with them perhaps the number whose turn it was.
        let is_due = number % i64::from(WHOLE_EVERY) == 0 || self.parts >= WHOLE_EVERY;
        let kept_parts = if is_due || wants_whole { 0 } else { self.parts };
        self.parts = kept_parts + 1;
        let whole = (kept_parts == 0).then(|| self.trips.clone());
        Capture { kept_parts, whole, outcomes: std::mem::take(&mut self.unsaved) }
    }

    /// Also returns the sleepers' parts.
    pub async fn restore(
        saved: Bytes,
        files: &Files,
        compute: &Compute,
    ) -> io::Result<(Self, Vec<Bytes>)> {
        let (parts, parts_each, whole) = match saved[..] {
            [IN_PARTS, parts, PARTS_EACH] => (parts, PARTS_EACH, files.read_part(0).await?),
            [IN_PARTS, parts] => (parts, 1, files.read_part(0).await?),
            _ => (0, 1, saved),
        };
        let mut trips = compute.run(move || Trips::load(&whole)).await.map_err(io::Error::other)?;
        for number in 1..parts {
            let mut outcomes = files.read_part((number * parts_each).into()).await?;
            let replay = move || {
                while !outcomes.is_empty() {
                    let ((next, outcome), rest): ((_, TripsOutcome), _) = split_entry(&outcomes);
                    outcome.apply(&mut trips, next);
                    outcomes = rest;
                }
                trips
            };
            trips = compute.run(replay).await;
        }
        let mut of_sleepers = Vec::new();
        for number in (0..parts * parts_each).filter(|number| number % parts_each == 1) {
            of_sleepers.push(files.read_part(number.into()).await?);
        }
        Ok((Self { parts, ..Self::new(trips) }, of_sleepers))
    }
}
