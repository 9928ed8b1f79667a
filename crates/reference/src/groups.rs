//! A slice's groups: the intersections of the clusters of the last duration's slices.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use convoy_core::{Kind, Segment, Settings, Slice, Vehicle};
use convoy_detect::track::{Judgement, Trace, moving_lead_m};
use foldhash::HashMap;
use rayon::prelude::*;

use crate::dbscan_in_bands;
use crate::fleet::Fleet;

/// The tree of so many fits in a core's cache.
const BAND_SEGMENTS: usize = 30_000;

/// One slice's vehicles, by number.
#[derive(Clone)]
pub struct Snapshot {
    clusters: Vec<Option<NonZeroU32>>,
    /// Only a segment in a cluster counts as moving.
    moving: Vec<bool>,
}

/// A group that has no ID yet.
pub struct Found {
    /// Sorted.
    pub vehicles: Vec<Vehicle>,
    /// The same by number, sorted.
    pub numbers: Vec<usize>,
    pub kind: Kind,
    pub is_suspect: bool,
}

/// The vehicles whose segment had a jump within the duration, and when last.
#[derive(Default)]
pub struct Jumps(HashMap<usize, Slice>);

impl Jumps {
    /// Takes in a slice's first judgement.
    pub fn note(&mut self, settings: &Settings, slice: Slice, segments: &[Option<Segment>]) {
        self.0.retain(|_, last| slice - *last < settings.duration_slices() as Slice);
        let jumps = |&number: &usize| segments[number].is_some_and(|it| it.jumps > 0);
        self.0.extend((0..segments.len()).filter(jumps).map(|number| (number, slice)));
    }

    pub fn has(&self, number: usize) -> bool {
        self.0.contains_key(&number)
    }
}

impl Snapshot {
    pub fn new(settings: &Settings, segments: &[Option<Segment>], judgement: Judgement) -> Self {
        let clusters = dbscan_in_bands(settings, segments, BAND_SEGMENTS);
        let mut sizes = vec![0; segments.len()];
        clusters.iter().flatten().for_each(|&cluster| sizes[cluster as usize] += 1);
        // A cluster that is too small for a group now counts for none after a change either.
        let counts = |&cluster: &u32| sizes[cluster as usize] >= settings.group_size;
        let name = |cluster: &Option<u32>| NonZeroU32::new(cluster.filter(counts)? + 1);
        let clusters: Vec<_> = clusters.par_iter().map(name).collect();
        let lead_m = moving_lead_m(settings, judgement);
        let is_moving =
            |it: Segment| it.is_moving() || lead_m.is_some_and(|m| it.is_ahead_of_its_mean(m));
        let moves = |(segment, cluster): (&Option<Segment>, &Option<_>)| {
            cluster.is_some() && segment.is_some_and(is_moving)
        };
        Self { moving: segments.par_iter().zip(&clusters).map(moves).collect(), clusters }
    }

    pub fn is_moving(&self, number: usize) -> bool {
        self.moving.get(number) == Some(&true)
    }

    pub fn cluster(&self, number: usize) -> Option<NonZeroU32> {
        *self.clusters.get(number)?
    }

    /// The intersections of a set of vehicles with each cluster.
    fn intersect(&self, set: Vec<usize>) -> Vec<Vec<usize>> {
        let with_cluster = |number: usize| Some((self.cluster(number)?, number));
        let mut members = Vec::from_iter(set.into_iter().filter_map(with_cluster));
        members.par_sort_unstable();
        let sets = members.chunk_by(|a, b| a.0 == b.0);
        sets.map(|set| set.iter().map(|member| member.1).collect()).collect()
    }
}

/// The parts of a set that are large enough for a group, and shared a cluster in every snapshot.
pub fn refine<'a>(
    settings: &Settings,
    set: Vec<usize>,
    snapshots: impl Iterator<Item = &'a Snapshot>,
) -> Vec<Vec<usize>> {
    refine_to(settings.group_size as usize, set, snapshots)
}

/// Likewise those that have at least so many members.
pub fn refine_to<'a>(
    size_min: usize,
    set: Vec<usize>,
    snapshots: impl Iterator<Item = &'a Snapshot>,
) -> Vec<Vec<usize>> {
    let mut sets = vec![set];
    for snapshot in snapshots {
        sets = sets.into_par_iter().flat_map_iter(|set| snapshot.intersect(set)).collect();
        sets.retain(|set| set.len() >= size_min);
    }
    sets
}

/// In how many slices of a history a vehicle was moving.
pub fn moves(history: &VecDeque<Snapshot>, number: usize) -> usize {
    history.iter().filter(|it| it.is_moving(number)).count()
}

fn is_under_way(history: &VecDeque<Snapshot>, number: usize) -> bool {
    moves(history, number) > history.len() / 4 + 2
}

/// Whether a chain of close traces joins enough of them for a group.
pub fn is_confirmed(settings: &Settings, mut traces: Vec<Trace>) -> bool {
    while let Some(first) = traces.pop() {
        let (mut chain, mut next) = (vec![first], 0);
        while let Some(from) = chain.get(next).cloned() {
            chain.extend(traces.extract_if(.., |it| from.is_close_to(it, settings.radius_m)));
            next += 1;
        }
        if chain.len() >= settings.group_size as usize {
            return true;
        }
    }
    false
}

/// The groups of the last slice of `history`. A small set that is under way counts only if it `passes`.
pub fn find(
    settings: &Settings,
    fleet: &Fleet,
    history: &VecDeque<Snapshot>,
    jumps: &Jumps,
    passes: impl Fn(&Found) -> bool + Sync,
) -> Vec<Found> {
    if history.len() < settings.duration_slices() {
        return Vec::new();
    }
    let sets = refine(settings, (0..fleet.len()).collect(), history.iter());
    let found = |set: &Vec<usize>| {
        let moves =
            history.iter().flat_map(|it| set.iter().filter(|&&number| it.is_moving(number)));
        let kind = if set.len() > settings.crowd_above as usize {
            Kind::Crowd
        } else if 2 * moves.count() >= set.len() * history.len() {
            Kind::Convoy
        } else {
            Kind::Stationary
        };
        let mut vehicles: Vec<_> =
            set.iter().map(|&number| fleet.vehicle(number).clone()).collect();
        vehicles.sort();
        let jumped = set.iter().filter(|&&number| jumps.has(number)).count();
        let is_suspect = Settings::is_suspect(set.len(), jumped);
        Found { vehicles, numbers: set.clone(), kind, is_suspect }
    };
    let is_under_way = |&number: &usize| is_under_way(history, number);
    let counts = |set: &Found| {
        let is_small = settings.warning_sizes().contains(&set.numbers.len());
        !(is_small && set.numbers.iter().all(is_under_way)) || passes(set)
    };
    sets.par_iter().map(found).filter(counts).collect()
}
