//! Every stage of detection in one process, on the current rayon pool.
//!
//! The stages and their messages are the cluster's own, so any count of shards, parts and reducers
//! gives the cluster's answer.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{
    Fix, Millis, Move, ReceivedBatch, Roster, Settings, SettingsChange, ShardMap, Slice,
    SliceEvents, Verdict,
};
use rayon::prelude::*;

use crate::cells::{self, Label, Plan};
use crate::chain::{Reducer, Scope, Trust, Wanted, cut_tag};
use crate::{SHARDS_MAX, Segments, Shard};
use convoy_core::prefetch::prefetch;

/// How many positions a plan is balanced on.
const SAMPLE_POINTS: usize = 4096;
/// The fewest and the most fixes a slice that suit a shard. Each has a fixed cost in every stage.
const FIXES_A_SHARD: [usize; 2] = [2_048, 262_144];
/// A thread that is done early can take a shard from another.
const SHARDS_A_THREAD: usize = 4;
/// Small shards scatter their segments in groups of about so many, which fit in a core's own cache. Each message,
/// and each strip in it, has a fixed cost.
const SEGMENTS_A_SOURCE: usize = 32_768;

const NO_COLLISION: &str = "two digests under a random key are equal once in 2^64 pairs";

/// How many fixes got each verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Verdicts([u64; Verdict::Moved as usize + 1]);

impl Verdicts {
    pub fn count(&self, verdict: Verdict) -> u64 {
        self.0[verdict as usize]
    }
}

/// A step of [`Local::detect_under`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Clusters,
    Rejudge,
    Nominate,
    Reduce,
    Advance,
}

/// The groups that were found are not those that were expected.
#[derive(Debug, thiserror::Error)]
#[error("the fixes do not give the expected groups")]
pub struct OtherGroups;

/// A shard, and what became of its fixes.
struct Lane {
    shard: Shard,
    verdicts: Verdicts,
    latest_saved_ms: Option<Millis>,
    outcome: Bytes,
}

impl Lane {
    fn new(shard: Shard) -> Self {
        Self { shard, verdicts: Verdicts::default(), latest_saved_ms: None, outcome: Bytes::new() }
    }
}

/// A whole fleet's shards.
pub struct Local {
    /// For digests. No result depends on it.
    key: u64,
    map: ShardMap,
    lanes: Vec<Lane>,
    /// The rows being ingested, by thread and shard. It is kept for its memory.
    dealt: Vec<Vec<ReceivedBatch>>,
    /// The slice at which a warm-up ends, and the groups that it should end with.
    expected: Option<(Slice, Trust)>,
}

impl Local {
    /// `first` is the earliest slice that is open.
    pub fn new(settings: Settings, shards: usize, first: Slice) -> Self {
        let lane = |shard| Lane::new(Shard::new(settings, shard, shards, first));
        Self {
            #[allow(clippy::disallowed_methods, reason = "no input may be able to foresee it")]
            key: RandomState::new().hash_one(()),
            map: ShardMap::equal(shards),
            lanes: (0..shards).map(lane).collect(),
            dealt: Vec::new(),
            expected: None,
        }
    }

    /// The count of shards that is quickest for that many fixes a slice, on the current pool.
    pub fn best_shards(fixes_a_slice: usize) -> usize {
        let [most, fewest] = FIXES_A_SHARD.map(|fixes| fixes_a_slice / fixes);
        let threads = rayon::current_num_threads();
        let busy = if threads == 1 { 1 } else { SHARDS_A_THREAD * threads };
        busy.clamp(fewest, most).clamp(1, SHARDS_MAX)
    }

    pub fn shards(&self) -> impl ExactSizeIterator<Item = &Shard> {
        self.lanes.iter().map(|lane| &lane.shard)
    }

    pub fn shards_mut(&mut self) -> impl ExactSizeIterator<Item = &mut Shard> {
        self.lanes.iter_mut().map(|lane| &mut lane.shard)
    }

    /// Each shard's outcome of the last slice that was detected, as a cluster would log it.
    pub fn outcomes(&self) -> impl Iterator<Item = &Bytes> {
        self.lanes.iter().map(|lane| &lane.outcome)
    }

    /// Tells every shard of the changes to come, in order.
    pub fn schedule(&mut self, changes: &[SettingsChange]) {
        let key = self.key;
        self.shards_mut().for_each(|shard| shard.schedule(changes, |_| Some(key)));
    }

    pub fn map(&self) -> &ShardMap {
        &self.map
    }

    /// Moves ranges between shards, and adds any that a move names, as a cluster does between two slices.
    ///
    /// # Panics
    /// If the map does not allow the moves.
    pub fn move_ranges(&mut self, moves: &[Move]) {
        self.map = self.map.after(moves).expect("the caller has checked the moves");
        self.dealt.clear();
        for shard in self.lanes.len()..self.map.shards() {
            self.lanes.push(Lane::new(self.lanes[0].shard.empty_sibling(shard)));
        }
        for (shard, lane) in self.lanes.iter_mut().enumerate() {
            lane.shard.follow(self.map.share_of(shard));
        }
        let release = |it: &Move| self.lanes[it.from].shard.release(&[it.range]);
        let parcels = Vec::from_iter(moves.iter().flat_map(release));
        for (it, parcel) in moves.iter().zip(parcels) {
            self.lanes[it.to].shard.adopt(parcel);
        }
    }

    /// Those of slice [`Self::next`].
    pub fn settings(&self) -> &Settings {
        self.lanes[0].shard.settings()
    }

    /// The next slice to detect.
    pub fn next(&self) -> Slice {
        self.lanes[0].shard.next()
    }

    pub fn verdicts(&self) -> Verdicts {
        let sum = |verdict| self.lanes.iter().map(|lane| lane.verdicts.0[verdict]).sum();
        Verdicts(std::array::from_fn(sum))
    }

    /// The time of the latest saved fix.
    pub fn latest_saved_ms(&self) -> Option<Millis> {
        self.lanes.iter().filter_map(|lane| lane.latest_saved_ms).max()
    }

    pub fn seal(&mut self, through: Slice) {
        self.shards_mut().for_each(|shard| shard.seal(through));
    }

    /// Judges fixes in order. All were received between the last seal's close and the next close.
    pub fn ingest(&mut self, batches: &[ReceivedBatch]) {
        self.ingest_with(batches, &mut vec![(); self.lanes.len()], |(), _, _, _| {});
    }

    /// [`Self::ingest`], which also hands each saved fix to the companion of its shard.
    pub fn ingest_with<T: Send>(
        &mut self,
        batches: &[ReceivedBatch],
        companions: &mut [T],
        saved: impl Fn(&mut T, &[u8], &Fix, Millis) + Sync,
    ) {
        let shards = self.lanes.len();
        assert_eq!(companions.len(), shards, "each shard has one companion");
        if shards > 1 {
            self.deal(batches);
        }
        let lanes = self.lanes.par_iter_mut().zip(companions).enumerate();
        lanes.for_each(|(index, (lane, companion))| {
            let hands = match shards {
                1 => Vec::from_iter(batches),
                _ => self.dealt.iter().map(|hands| &hands[index]).collect(),
            };
            let hands = hands.into_iter();
            let mut received_ms = hands.clone().flat_map(|hand| &hand.received_ms);
            lane.shard.ingest_rows(hands.flat_map(ReceivedBatch::iter), |vehicle, fix, verdict| {
                let received_ms = *received_ms.next().expect("each fix has a time");
                lane.verdicts.0[verdict as usize] += 1;
                if verdict == Verdict::Saved {
                    lane.latest_saved_ms = lane.latest_saved_ms.max(Some(fix.time_ms));
                    saved(companion, vehicle, fix, received_ms);
                }
            });
        });
    }

    /// Deals the rows out to the shards, each thread taking a run of batches.
    fn deal(&mut self, batches: &[ReceivedBatch]) {
        let shards = self.lanes.len();
        let runs = batches.par_chunks(batches.len().div_ceil(rayon::current_num_threads()).max(1));
        self.dealt.resize_with(runs.len(), || vec![ReceivedBatch::default(); shards]);
        runs.zip(&mut self.dealt).for_each(|(run, hands)| {
            for hand in &mut *hands {
                hand.fixes.clear();
                hand.received_ms.clear();
            }
            for batch in run {
                for (vehicle, fix, received_ms) in batch.iter() {
                    let hand = &mut hands[self.map.shard_of(vehicle)];
                    hand.push(vehicle, &fix, received_ms).expect("the fix comes from a batch");
                    // The processor cannot follow so many streams by itself.
                    prefetch(hand.fixes.as_bytes().as_ptr_range().end.wrapping_add(64));
                    prefetch(hand.received_ms.as_ptr_range().end.wrapping_add(8));
                }
            }
        });
    }

    /// Passes over closed slices in which nothing can happen, but not beyond `limit`.
    pub fn skip_idle(&mut self, limit: Slice) {
        let next = self.shards().map(Shard::idle_until).fold(limit, Slice::min);
        self.lanes.par_iter_mut().for_each(|lane| lane.shard.skip_to(next));
    }

    /// A plan that gives each part an equal share of the vehicles.
    pub fn plan(&self, parts: usize) -> Plan {
        let count = SAMPLE_POINTS.div_ceil(self.lanes.len());
        let sample: Vec<_> = self.shards().flat_map(|shard| shard.sample(count)).collect();
        Plan::balance(self.settings(), &sample, parts)
    }

    /// Detects slice [`Self::next`], which must be sealed. `done` is told as each stage ends.
    pub fn detect_under(
        &mut self,
        plan: &Plan,
        reducers: usize,
        done: impl FnMut(Stage),
    ) -> SliceEvents {
        self.detect_from(self.segments(), plan, reducers, done)
    }

    /// Each shard's segments for slice [`Self::next`].
    pub fn segments(&self) -> Vec<Segments> {
        self.lanes.par_iter().map(|lane| lane.shard.segments()).collect()
    }

    /// [`Self::detect_under`], for a caller that already has the segments.
    pub fn detect_from(
        &mut self,
        segments: Vec<Segments>,
        plan: &Plan,
        reducers: usize,
        mut done: impl FnMut(Stage),
    ) -> SliceEvents {
        let labels = label(self.settings(), plan, &segments);
        done(Stage::Clusters);
        let again: Option<Vec<_>> =
            self.lanes.par_iter().map(|it| it.shard.second_segments()).collect();
        let again = again.map(|segments| (label(self.settings(), plan, &segments), segments));
        done(Stage::Rejudge);
        self.chain(&segments, labels, again, reducers, Scope::Restless, done)
    }

    /// The stages that follow clustering. `labels` are aligned with `segments`, and `again` has the
    /// same of the slice that is judged again.
    pub fn chain(
        &mut self,
        segments: &[Segments],
        labels: Vec<Vec<Label>>,
        again: Option<(Vec<Vec<Label>>, Vec<Segments>)>,
        parts: usize,
        scope: Scope,
        mut done: impl FnMut(Stage),
    ) -> SliceEvents {
        let (settings, slice) = (*self.settings(), self.next());
        let (nominations, mut drafts): (Vec<_>, Vec<_>) = (&self.lanes, segments, labels)
            .into_par_iter()
            .map(|(lane, segments, labels)| {
                lane.shard.nominate(segments, labels, parts, scope, self.key)
            })
            .unzip();
        done(Stage::Nominate);
        let last_found = 1..=Slice::from(settings.linger_slices_max()) + 1;
        let expected =
            self.expected.as_ref().filter(|(first, _)| last_found.contains(&(first - slice)));
        let reducer = |_| {
            Reducer::under(settings, slice, self.map.clone())
                .trusting(expected.map(|it| it.1.clone()))
        };
        let mut reducers = Vec::from_iter((0..parts).map(reducer));
        let mut reduce = |nominations| -> (Vec<_>, Vec<_>) {
            let inputs = (&mut reducers, exchange(nominations)).into_par_iter();
            inputs.map(|(reducer, inputs)| reducer.reduce(&inputs).expect(NO_COLLISION)).unzip()
        };
        let (mut events, requests) = reduce(nominations);
        if requests.iter().any(|request| !request.is_empty()) {
            let wanted = Wanted::read(&requests.concat());
            let recalled = (&self.lanes, segments, &drafts)
                .into_par_iter()
                .map(|(lane, segments, draft)| lane.shard.recall(segments, draft, &wanted, parts));
            events.extend(reduce(recalled.collect()).0);
        }
        let assignments = reducers.into_iter().map(Reducer::finish).collect();
        let events = SliceEvents::merge(slice, events);
        done(Stage::Reduce);
        if let Some((labels, segments)) = again {
            (&self.lanes, &mut drafts, segments, labels).into_par_iter().for_each(
                |(lane, draft, segments, labels)| {
                    lane.shard.rejudge(draft, &lane.shard.motions(&segments), &labels)
                },
            );
        }
        let mut answers = exchange(assignments);
        // Shards that have retired are no longer in the map.
        answers.resize(self.lanes.len(), Vec::new());
        (&mut self.lanes, drafts, answers).into_par_iter().for_each(|(lane, draft, answers)| {
            lane.outcome = draft.finish(&answers);
            lane.shard.advance(&lane.outcome);
        });
        done(Stage::Advance);
        events
    }

    /// Begins a warm-up that [`Self::adopt`] will end before slice `first`. A run that began earlier may
    /// have confirmed the `known` groups long ago, so they are not asked to show it again.
    pub fn expect(&mut self, first: Slice, known: &Roster) {
        let sets: HashSet<_> = known.groups.values().map(|it| it.vehicles.clone()).collect();
        self.expected = Some((first, Arc::new(move |set| sets.contains(set))));
    }

    /// Takes over the IDs of a run that began earlier. `found` is the roster that this run's events
    /// have led to, and `known` is the other run's for the same slice.
    pub fn adopt(&mut self, found: &Roster, known: &Roster) -> Result<(), OtherGroups> {
        fn by_members(roster: &Roster) -> HashMap<&[convoy_core::Vehicle], convoy_core::Kind> {
            roster.groups.values().map(|group| (&group.vehicles[..], group.kind)).collect()
        }
        if by_members(found) != by_members(known) {
            return Err(OtherGroups);
        }
        let ids: HashMap<_, _> =
            known.groups.iter().map(|(id, group)| (&group.vehicles[0], id)).collect();
        let tags = found.groups.iter().map(|(id, it)| (cut_tag(id), cut_tag(ids[&it.vehicles[0]])));
        let tags = tags.collect();
        self.shards_mut().for_each(|shard| shard.rename_groups(&ids, &tags));
        Ok(())
    }
}

/// Each shard's labels, aligned with its segments.
pub fn label(settings: &Settings, plan: &Plan, segments: &[Segments]) -> Vec<Vec<Label>> {
    let count: usize = segments.iter().map(|it| it.keys().len()).sum();
    let sources = (count / SEGMENTS_A_SOURCE).max(rayon::current_num_threads());
    let group = segments.len().div_ceil(sources);
    let scatter = |group: &[Segments]| {
        if let [only] = group {
            return cells::scatter(plan, only.segments(), only.keys());
        }
        let keys = Vec::from_iter(group.iter().map(Segments::keys)).concat();
        cells::scatter(plan, &Vec::from_iter(group.iter().map(Segments::segments)).concat(), &keys)
    };
    let (scattered, routings): (Vec<_>, Vec<_>) = segments.par_chunks(group).map(scatter).unzip();
    let (clustered, boundaries): (Vec<_>, Vec<_>) = exchange(scattered)
        .into_par_iter()
        .enumerate()
        .map(|(part, inputs)| cells::cluster(settings, plan, part, &inputs, &[]))
        .unzip();
    let stitched = cells::stitch(settings, &boundaries);
    let replies = (clustered, stitched).into_par_iter().map(|(part, s)| part.labels(&s)).collect();
    let gathered = (routings, exchange(replies), segments.par_chunks(group)).into_par_iter();
    let split = gathered.flat_map_iter(|(routing, replies, group)| {
        let mut labels = routing.gather(&replies).into_iter();
        group.iter().map(move |shard| labels.by_ref().take(shard.keys().len()).collect())
    });
    split.collect()
}

/// Turns each sender's messages into each receiver's.
pub fn exchange(sent: Vec<Vec<Bytes>>) -> Vec<Vec<Bytes>> {
    let mut received = vec![Vec::new(); sent[0].len()];
    for messages in sent {
        for (inbox, message) in received.iter_mut().zip(messages) {
            inbox.push(message);
        }
    }
    received
}
