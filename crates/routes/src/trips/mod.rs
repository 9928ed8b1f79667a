//! One shard's trips.
//!
//! A vehicle is known by a 64-bit hash of its ID, which also deals it into one *batch* of the round.
//! A slice looks at one batch: it sorts the segments due by hash and walks them beside the batch's
//! sorted states, so there is no index to keep, and nothing depends on a shard's own numbering. Only
//! the source does that. It writes down what changed, and every copy applies that without a model.

mod assessment;
pub(crate) mod change;
mod destinations;
mod episodes;
mod guarded;
mod handover;
pub(crate) mod state;
mod states;
pub(crate) mod trails;

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytemuck::Zeroable;
use convoy_core::{Fix, Point, ROUTE_INPUT_LAPSES_MS, Segment, Settings, Slice, Vehicle};
use convoy_detect::Edition;
use convoy_detect::{Segments, Shard};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::assessment::Assessment;
use self::change::{Advance, read_number};
pub use self::episodes::OpenEpisodes;
use self::guarded::Guarded;
use self::state::{State, note};
pub(crate) use self::states::States;
use self::trails::{Edit, Trails};
use crate::format::{self, FormatError};
use crate::knowledge::round_slices;
use crate::legacy::{self, FormerState};
use crate::trail::{Steps, Trail};

/// The vehicles that have a segment in a slice.
pub trait Fleet {
    /// For each segment, in ascending order, a number that its vehicle keeps through the slice.
    fn keys(&self) -> &[u32];
    fn segments(&self) -> &[Segment];
    /// The ID of the vehicle with that segment.
    fn vehicle(&self, at: usize) -> &[u8];
    /// Its view for the slice, in time order, before any cleaning. Few vehicles are asked.
    fn view(&self, at: usize) -> Vec<Fix>;
    fn view_len(&self, at: usize) -> usize {
        self.view(at).len()
    }
    /// That view, if it is known that all its steps are legs and that cleaning drops nothing. It only saves
    /// work: what is known depends on fixes after the close, so no result may.
    fn smooth_view(&self, _at: usize) -> Option<Vec<Fix>> {
        None
    }
    /// Whether its segment and its view are from the longest view, since the usual one gives no segment.
    fn is_straggler(&self, _at: usize) -> bool {
        false
    }
    fn edition(&self) -> Edition {
        Edition::default()
    }
    /// A hint that these vehicles' views are about to be read.
    fn expect_views(&self, _ats: &[u32]) {}
}

/// A shard with its segments for the slice that it is about to detect.
pub struct ShardFleet<'a> {
    shard: &'a Shard,
    segments: Cow<'a, Segments>,
    /// A bit for each segment, up to the last straggler's.
    stragglers: Vec<u64>,
}

impl<'a> ShardFleet<'a> {
    pub fn new(shard: &'a Shard, segments: &'a Segments) -> Self {
        let (segments, keys) = if shard.settings().routes {
            shard.with_stragglers(segments)
        } else {
            (Cow::Borrowed(segments), Vec::new())
        };
        let mut stragglers = Vec::new();
        for key in keys {
            let at = segments.keys().partition_point(|&it| it < key);
            stragglers.resize(at / 64 + 1, 0);
            stragglers[at / 64] |= 1 << (at % 64);
        }
        Self { shard, segments, stragglers }
    }
}

impl Fleet for ShardFleet<'_> {
    #[inline]
    fn keys(&self) -> &[u32] {
        self.segments.keys()
    }

    #[inline]
    fn segments(&self) -> &[Segment] {
        self.segments.segments()
    }

    #[inline]
    fn vehicle(&self, at: usize) -> &[u8] {
        self.shard.vehicle_of(self.segments.keys()[at])
    }

    fn view(&self, at: usize) -> Vec<Fix> {
        let key = self.keys()[at];
        if self.is_straggler(at) {
            self.shard.longest_view_of(key)
        } else {
            self.shard.view_of(key)
        }
    }

    #[inline]
    fn is_straggler(&self, at: usize) -> bool {
        self.stragglers.get(at / 64).is_some_and(|bits| bits >> (at % 64) & 1 == 1)
    }

    fn view_len(&self, at: usize) -> usize {
        if self.is_straggler(at) {
            self.view(at).len()
        } else {
            self.shard.view_len_of(self.keys()[at])
        }
    }

    fn smooth_view(&self, at: usize) -> Option<Vec<Fix>> {
        self.shard.smooth_view_of(self.keys()[at]).filter(|_| !self.is_straggler(at))
    }

    fn edition(&self) -> Edition {
        self.shard.edition()
    }

    fn expect_views(&self, ats: &[u32]) {
        self.shard.prefetch_views(ats.iter().map(|&at| self.segments.keys()[at as usize]));
    }
}

/// A vehicle's open alerts: the slices in which its route and pace episodes started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Episodes {
    pub vehicle: Vehicle,
    pub since: [Option<Slice>; 2],
}

/// A change to what only some vehicles have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Note {
    TrailStarted(Trail),
    TrailGrew(Steps),
    TrailEnded,
    Episodes(Episodes),
    /// It has stopped at its declared destination.
    Delivered,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Outcome<N = (u32, Note)> {
    slice: Slice,
    /// The hashes of the new vehicles, in order. They count as following the batch's last.
    added: Vec<u64>,
    /// For each vehicle that changed: how many were skipped since the last, and its change.
    changes: bytes::Bytes,
    removed: Vec<u32>,
    /// Each has an index in the batch.
    notes: Vec<N>,
}

/// A declared destination.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Declared {
    pub to: Point,
    /// The first slice that it applied to.
    pub from: Slice,
    /// As [`State::prefix`].
    pub prefix: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub states: States,
    pub trails: Trails,
    pub episodes: BTreeMap<u64, Episodes>,
    /// See [`destinations`] for the keys.
    pub declared: BTreeMap<u64, Declared>,
    pub guarded: BTreeMap<u64, Guarded>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trips {
    pub(crate) settings: Settings,
    pub(crate) batches: Vec<Batch>,
}

/// A vehicle's hash, and its batch. The seed keeps it apart from the hash that picks a shard.
#[inline(always)]
fn deal(vehicle: &[u8], batches: usize) -> (u64, usize) {
    let hash = xxh3_64_with_seed(vehicle, 0x7472_6970);
    (hash, ((u64::from(hash as u32) * batches as u64) >> 32) as usize)
}

impl Trips {
    pub fn new(settings: Settings) -> Self {
        Self { settings, batches: vec![Batch::default(); round_slices(&settings) as usize] }
    }

    fn batch_of(&self, slice: Slice) -> usize {
        slice.rem_euclid(self.batches.len() as i64) as usize
    }

    /// Whether slices without segments change nothing, and so may be skipped.
    pub fn idle(&self) -> bool {
        let mut states = self.batches.iter().flat_map(|batch| batch.states.iter());
        states.all(|(_, state)| state.lost_since_ms().is_some() && !state.is(note::UNOBSERVED))
    }

    /// Applies the outcome of the slice that follows the last one applied.
    ///
    /// # Panics
    /// If the outcome did not come from an equal state: a copy must stop rather than diverge.
    pub fn advance(&mut self, outcome: &[u8]) {
        let is_former = outcome.first() == Some(&legacy::OUTCOME_BY_LANES);
        let version = if is_former { legacy::OUTCOME_BY_LANES } else { format::OUTCOME };
        let mut outcome: Outcome = format::decode(version, outcome).expect("an outcome is whole");
        let batch = self.batch_of(outcome.slice);
        let batch = &mut self.batches[batch];
        batch.take_notes(std::mem::take(&mut outcome.notes));
        outcome.apply(&mut batch.states, is_former);
        batch.declared.retain(|_, it| !has_lapsed(&self.settings, it.from, outcome.slice));
        batch.guarded.retain(|_, it| !has_lapsed(&self.settings, it.from, outcome.slice));
    }

    pub fn save(&self) -> Vec<u8> {
        format::encode(format::TRIPS, self)
    }

    pub fn load(bytes: &[u8]) -> Result<Self, FormatError> {
        match bytes.first() {
            Some(&legacy::SHORT_TRIPS) => legacy::load_trips(bytes),
            Some(&legacy::TRIPS_WITHOUT_PREFIXES) => legacy::load_trips_without_prefixes(bytes),
            Some(&legacy::UNPACKED_TRIPS) => legacy::load_unpacked_trips(bytes),
            _ => format::decode(format::TRIPS, bytes),
        }
    }
}

impl Outcome {
    /// Changes a batch's states. A former outcome is one of a release up to 0.6.1.
    fn apply(&self, states: &mut States, is_former: bool) {
        let (known, mut editor) = (states.len(), states.editor());
        let (mut changes, mut next, mut added) = (&self.changes[..], 0, self.added.iter());
        while !changes.is_empty() {
            let index = next + read_number(&mut changes) as usize;
            next = index + 1;
            if !is_former && let Some(advance) = Advance::read(&mut changes) {
                advance.apply(editor.front(index));
                continue;
            }
            let old = (index < known).then(|| editor.get(index));
            let mut state = old.unwrap_or(State::zeroed());
            if is_former {
                state = FormerState::changed(old, &mut changes);
            } else {
                state.read_change(&mut changes);
            }
            match old {
                Some(_) => editor.set(index, state),
                None => editor.add(*added.next().expect("the outcome is for these states"), state),
            }
        }
        assert!(added.len() == 0, "the outcome is for these states");
        self.removed.iter().for_each(|&index| editor.remove(index as usize));
        editor.finish();
    }
}

fn has_lapsed(settings: &Settings, from: Slice, now: Slice) -> bool {
    (now - from) * settings.slice_ms > ROUTE_INPUT_LAPSES_MS
}

impl Batch {
    fn take_notes(&mut self, mut notes: Vec<(u32, Note)>) {
        // A vehicle's own keep their order.
        notes.sort_by_key(|(index, _)| *index);
        let edits = notes.iter().filter_map(|(index, note)| {
            let edit = match note {
                Note::TrailStarted(trail) => Edit::Start(trail),
                Note::TrailGrew(steps) => Edit::Grow(steps),
                Note::TrailEnded => Edit::End,
                Note::Episodes(_) | Note::Delivered => return None,
            };
            Some((self.states.hashes()[*index as usize], edit))
        });
        self.trails.edit(edits);
        for (index, note) in notes {
            let hash = self.states.hashes()[index as usize];
            match note {
                Note::Episodes(open) if open.since == [None; 2] => {
                    self.episodes.remove(&hash);
                }
                Note::Episodes(open) => drop(self.episodes.insert(hash, open)),
                Note::Delivered => self.deliver(hash),
                Note::TrailStarted(_) | Note::TrailGrew(_) | Note::TrailEnded => {}
            }
        }
    }
}
