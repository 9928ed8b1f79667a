//! Textbook DBSCAN (Ester, Kriegel, Sander and Xu, 1996) on an R-tree of the segments' means.
//!
//! The tree holds points in space, so the antimeridian is nothing special. It only proposes
//! candidates; the neighbour test decides. A core leaves the tree when a cluster reaches it, so no
//! list of neighbours is kept and a crowd is not searched again by each of its members.

use std::collections::VecDeque;

use convoy_core::geo::EARTH_RADIUS_M;
use convoy_core::{Segment, Settings};
use rayon::prelude::*;
use rstar::primitives::GeomWithData;
use rstar::{AABB, Envelope, RTree, SelectionFunction};

/// A segment's mean, with the segment and its index.
type Entry = GeomWithData<[f64; 3], (Segment, usize)>;

/// Selects the neighbours of one segment, itself included, whose means are in a box around it.
#[derive(Clone, Copy)]
struct Near {
    segment: Segment,
    radius_m: f64,
    reach: AABB<[f64; 3]>,
}

impl Near {
    /// All of them: the box holds the longest reach, with 1% to spare.
    fn new(settings: &Settings, entry: &Entry) -> Self {
        Self::within(settings, entry, 1.01 * Segment::mean_reach_m(settings.radius_m))
    }

    /// In a crowd, looking close by first saves passing over thousands that are out of reach.
    fn close_by(settings: &Settings, entry: &Entry) -> Self {
        Self::within(settings, entry, settings.radius_m / 2.0)
    }

    fn within(settings: &Settings, entry: &Entry, limit_m: f64) -> Self {
        let [lower, upper] = [-limit_m, limit_m].map(|by_m| entry.geom().map(|axis| axis + by_m));
        let reach = AABB::from_corners(lower, upper);
        Self { segment: entry.data.0, radius_m: settings.radius_m, reach }
    }
}

impl SelectionFunction<Entry> for Near {
    #[inline]
    fn should_unpack_parent(&self, envelope: &AABB<[f64; 3]>) -> bool {
        self.reach.intersects(envelope)
    }

    #[inline]
    fn should_unpack_leaf(&self, entry: &Entry) -> bool {
        self.reach.contains_point(entry.geom())
            && self.segment.is_neighbour(&entry.data.0, self.radius_m)
    }
}

fn entry((index, segment): (usize, &Segment)) -> Entry {
    let (lat, lon) = (segment.mean.lat().to_radians(), segment.mean.lon().to_radians());
    let unit = [lat.cos() * lon.cos(), lat.cos() * lon.sin(), lat.sin()];
    Entry::new(unit.map(|axis| axis * EARTH_RADIUS_M), (*segment, index))
}

/// Each segment's cluster, named by one of its members; `None` for noise.
pub fn dbscan(settings: &Settings, segments: &[Segment]) -> Vec<Option<usize>> {
    let density = settings.core_size() as usize;
    let all = RTree::bulk_load(segments.par_iter().enumerate().map(entry).collect());
    let is_core = |entry: &Entry| {
        [Near::close_by(settings, entry), Near::new(settings, entry)]
            .into_iter()
            .any(|near| all.locate_with_selection_function(near).take(density).count() == density)
    };
    let entries: Vec<&Entry> = all.iter().collect();
    let (cores, others): (Vec<&Entry>, Vec<&Entry>) =
        entries.into_par_iter().partition(|entry| is_core(entry));

    let mut unreached = RTree::bulk_load(cores.iter().map(|&&entry| entry).collect());
    let nearest_core = |border: &&Entry| {
        let rank = |core: &Entry| core.data.0.rank_from(&border.data.0);
        let nearest = unreached
            .locate_with_selection_function(Near::new(settings, border))
            .min_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("distances are finite"));
        nearest.map(|core| (border.data.1, core.data.1))
    };
    let borders: Vec<_> = others.par_iter().filter_map(nearest_core).collect();

    let mut clusters = vec![None; segments.len()];
    for &seed in &cores {
        if clusters[seed.data.1].is_some() {
            continue;
        }
        // Each core looks close by, and then, once no other has yet to do so, as far as it reaches.
        let (mut reached, mut looked) = (vec![*seed], VecDeque::new());
        loop {
            let near = if let Some(core) = reached.pop() {
                clusters[core.data.1] = Some(seed.data.1);
                looked.push_back(core);
                Near::close_by(settings, &core)
            } else if let Some(core) = looked.pop_front() {
                Near::new(settings, &core)
            } else {
                break;
            };
            // Draining takes the tree apart even if it finds nothing, as it mostly does.
            if unreached.locate_with_selection_function(near).next().is_some() {
                reached.extend(unreached.drain_with_selection_function(near));
            }
        }
    }
    for (border, core) in borders {
        clusters[border] = clusters[core];
    }
    clusters
}
