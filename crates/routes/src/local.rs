//! Every shard's scoring in one process, on the current rayon pool, by the cluster's own steps.

use std::collections::VecDeque;

use convoy_core::{
    Move, ReceivedBatch, RouteInput, Settings, SettingsChange, ShardMap, Slice, TripEvent,
};
use convoy_detect::local::Local;
use convoy_detect::{Segments, Shard};
use rayon::prelude::*;

use crate::legacy::Rules;
use crate::{Fleet, Knowledge, Lesson, ShardFleet, Trips, merge_events};

pub struct Scorer {
    map: ShardMap,
    pub shards: Vec<Trips>,
    pub knowledge: Knowledge,
    /// How many looks were at a trip that could be scored, and how many at any trip.
    looks: [u64; 2],
    /// Inputs that are yet to apply, each with its first slice.
    inputs: VecDeque<(Slice, RouteInput)>,
    /// Likewise, the values of `route_memory_mib`.
    bounds: VecDeque<(Slice, u32)>,
}

impl Scorer {
    pub fn new(settings: Settings, shards: usize) -> Self {
        let (map, shards) = (ShardMap::equal(shards), vec![Trips::new(settings); shards]);
        Self {
            map,
            shards,
            knowledge: Knowledge::new(settings),
            looks: [0; 2],
            inputs: VecDeque::new(),
            bounds: VecDeque::new(),
        }
    }

    /// Takes an input that applies from a slice yet to be scored. Those for one slice keep their order.
    pub fn add_input(&mut self, from: Slice, input: RouteInput) {
        let at = self.inputs.partition_point(|(slice, _)| *slice <= from);
        self.inputs.insert(at, (from, input));
    }

    /// Follows a cluster's changes of its `first` settings, but for those before slice `from`, which a
    /// loaded knowledge has had. They replace any that are waiting.
    pub fn schedule(&mut self, first: &Settings, changes: &[SettingsChange], from: Slice) {
        let slices = changes.iter().map(|change| change.from_slice).filter(|slice| *slice >= from);
        let bound = |slice| (slice, first.for_routes(changes, slice).route_memory_mib);
        self.bounds = slices.map(bound).collect();
    }

    /// The slice from which the first of the waiting inputs and changes applies.
    pub fn next_input(&self) -> Option<Slice> {
        let firsts = [self.inputs.front().map(|it| it.0), self.bounds.front().map(|it| it.0)];
        firsts.into_iter().flatten().min()
    }

    /// As in a cluster, the past trips for a slice are learned before its bound holds.
    fn catch_up(&mut self, slice: Slice) {
        while let Some((from, mib)) = self.bounds.pop_front_if(|(from, _)| *from <= slice) {
            self.apply_inputs(from);
            let untaught = Knowledge::new(*self.knowledge.settings());
            self.knowledge = std::mem::replace(&mut self.knowledge, untaught).with_memory(mib);
        }
        self.apply_inputs(slice);
    }

    fn apply_inputs(&mut self, slice: Slice) {
        while let Some((from, input)) = self.inputs.pop_front_if(|(from, _)| *from <= slice) {
            match &input {
                RouteInput::Destination { vehicle, to }
                | RouteInput::FirmDestination { vehicle, to } => {
                    let shard = self.map.shard_of(vehicle.as_bytes());
                    self.shards[shard].declare(vehicle.as_bytes(), *to, input.is_firm(), from);
                }
                RouteInput::Guarded(vehicle) => {
                    let shard = self.map.shard_of(vehicle.as_bytes());
                    self.shards[shard].guard(vehicle.as_bytes(), from);
                }
                RouteInput::PastTrip(points) => {
                    self.knowledge.learn_past_trip(from - 1, Rules::Current, points)
                }
            }
        }
    }

    /// The trips' side of [`Local::move_ranges`].
    pub fn move_ranges(&mut self, moves: &[Move]) {
        self.map = self.map.after(moves).expect("the caller has checked the moves");
        let shards = self.map.shards().max(self.shards.len());
        self.shards.resize(shards, Trips::new(self.shards[0].settings));
        let parcels = Vec::from_iter(moves.iter().map(|it| self.shards[it.from].release(it.range)));
        moves.iter().zip(parcels).for_each(|(it, trips)| self.shards[it.to].absorb(trips));
    }

    /// Whether slices without segments may be skipped.
    pub fn idle(&self) -> bool {
        self.shards.iter().all(Trips::idle)
    }

    /// Scores a slice, given each shard's fleet, and learns from it.
    pub fn score(&mut self, slice: Slice, fleets: &[impl Fleet + Sync]) -> Vec<TripEvent> {
        let (events, lesson) = self.score_only(slice, fleets);
        self.knowledge.learn(slice, &lesson);
        self.looks =
            [self.looks[0] + lesson.census.scorable, self.looks[1] + lesson.census.travelling];
        events
    }

    /// The share of the trips under way that could be scored, on average so far, if there were any.
    pub fn scorable_share(&self) -> Option<f64> {
        (self.looks[1] > 0).then(|| self.looks[0] as f64 / self.looks[1] as f64)
    }

    /// Scores a slice, and leaves its lesson to the caller.
    pub fn score_only(
        &mut self,
        slice: Slice,
        fleets: &[impl Fleet + Sync],
    ) -> (Vec<TripEvent>, Lesson) {
        assert_eq!(fleets.len(), self.shards.len(), "each shard has one fleet");
        self.catch_up(slice);
        let score = |(trips, fleet): (&mut Trips, _)| {
            let assessment = trips.assess(slice, fleet, &self.knowledge);
            trips.advance(&trips.outcome(&assessment, fleet, &self.knowledge));
            (assessment.events(), assessment.lesson())
        };
        let (events, lessons): (Vec<_>, Vec<_>) =
            self.shards.par_iter_mut().zip(fleets).map(score).unzip();
        (merge_events(events), Lesson::merge(lessons))
    }
}

/// Pairs the shards with their segments.
pub fn fleets<'a>(
    shards: impl Iterator<Item = &'a Shard>,
    segments: &'a [Segments],
) -> Vec<ShardFleet<'a>> {
    shards.zip(segments).map(|(shard, segments)| ShardFleet::new(shard, segments)).collect()
}

/// Runs fixes through shards and a scorer, for what `score` makes of each slice. Groups are dropped.
pub struct Replayer<'a, F> {
    local: Local,
    scorer: &'a mut Scorer,
    score: F,
}

impl<'a, T, F: FnMut(&mut Scorer, Slice, &[ShardFleet]) -> Vec<T>> Replayer<'a, F> {
    pub fn new(settings: Settings, scorer: &'a mut Scorer, score: F) -> Self {
        Self {
            local: Local::new(settings, scorer.shards.len(), settings.closed_at(0) + 1),
            scorer,
            score,
        }
    }

    /// Closes the slices through `epoch`, and takes the fixes received before the next close.
    pub fn push(&mut self, epoch: Slice, batches: &[ReceivedBatch]) -> Vec<T> {
        let (local, mut results) = (&mut self.local, Vec::new());
        local.seal(epoch);
        loop {
            if self.scorer.idle() {
                local.skip_idle(epoch + 1);
            }
            let (slice, parts) = (local.next(), self.scorer.shards.len());
            if slice > epoch {
                break;
            }
            let segments = local.segments();
            results.extend((self.score)(self.scorer, slice, &fleets(local.shards(), &segments)));
            local.detect_from(segments, &local.plan(parts), parts, |_| {});
        }
        local.ingest(batches);
        results
    }

    /// Moves the ranges that `choose` picks.
    pub fn move_ranges(&mut self, choose: impl FnOnce(&ShardMap) -> Vec<Move>) {
        let moves = choose(self.local.map());
        self.local.move_ranges(&moves);
        self.scorer.move_ranges(&moves);
    }

    /// Lets every trip end in silence.
    pub fn finish(mut self) -> Vec<T> {
        const SLICES: Slice = 3_600;
        self.push(self.local.next() + SLICES, &[])
    }
}
