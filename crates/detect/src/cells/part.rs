//! A cell owner's side of clustering: one part's pieces, its boundary summary and its labels.

use std::ops::Range;

use bytes::Bytes;
use convoy_core::Settings;
use fearless_simd::{Level, dispatch};

use super::scale::Scale;
use super::stitch::{Boundary, Runs};
use super::wire::{self, Parcel, Shared};
use super::{Label, NO_LABEL, Pieces, Plan, amend, dbscan, is_chained, label_of, strips};

/// So many labels stay in a core's own cache.
const CACHED_LABELS: usize = 16_384;

/// One part's clusters, waiting for the labels of those that cross its edges.
pub struct Clustered {
    /// By origin, each segment's piece.
    numbers: Vec<u32>,
    /// See [`Pieces::joined`].
    joined: Vec<[u32; 2]>,
    /// The origins that the part owns, in runs that each go from south to north.
    lists: Vec<Range<u32>>,
    /// For each source, the origins that the part owns in each of its parcels.
    origins: Vec<Vec<Range<u32>>>,
    owned: usize,
    /// Each piece's label.
    labels: Vec<Label>,
    /// The pieces in the boundary summary, whose labels are yet to come.
    open: Vec<u32>,
}

/// Clusters one part, and gives its boundary summary too. `inputs` has each source's message, with
/// the sources in the same order for every part. `amendments` has what [`amend()`](super::amend())
/// has made of each, or is empty.
pub fn cluster(
    settings: &Settings,
    plan: &Plan,
    part: usize,
    inputs: &[Bytes],
    amendments: &[Bytes],
) -> (Clustered, Bytes) {
    assert!(part < plan.parts(), "the part is in the plan");
    assert!(plan.radius_m == settings.radius_m, "sources have sorted by this radius's strips");
    cluster_at(Level::new(), settings, inputs, amendments)
}

pub(super) fn cluster_at(
    level: Level,
    settings: &Settings,
    inputs: &[Bytes],
    amendments: &[Bytes],
) -> (Clustered, Bytes) {
    assert!(
        [0, inputs.len()].contains(&amendments.len()),
        "each source has an amendment, or none has"
    );
    let mut parcels: Vec<Parcel> = Vec::new();
    let mut origins = Vec::new();
    for (source, sent) in inputs.iter().enumerate() {
        let amendment = amendments.get(source).map_or(&[][..], |bytes| bytes);
        let opened = amend::open(sent, amendment, parcels.last().map_or(0, Parcel::end));
        origins.push(opened.iter().map(|parcel| parcel.first..parcel.owned_end()).collect());
        parcels.extend(opened);
    }
    let count = parcels.last().map_or(0, Parcel::end) as usize;
    let streams = &mut Vec::from_iter(parcels.iter().flat_map(Parcel::streams));
    let found = if is_chained(settings) {
        let scale = Scale::new(settings.radius_m);
        dispatch!(level, simd => strips::components(simd, scale, streams, count))
    } else {
        dispatch!(level, simd => dbscan::pieces(simd, settings, streams, count))
    };

    let mut labels = Vec::from_iter(found.pieces.iter().map(|&piece| label_of(settings, piece)));
    let (boundary, open) = summarise(&parcels, &found, &mut labels);
    let summary = postcard::to_stdvec(&boundary).expect("a summary has only numbers");
    let owned = parcels.iter().map(Parcel::owned).sum();
    let lists = parcels.iter().flat_map(Parcel::owned_lists).collect();
    let Pieces { numbers, joined, .. } = found;
    (Clustered { numbers, joined, lists, origins, owned, labels, open }, summary.into())
}

/// The boundary summary, and the numbers of the pieces in it. Until the stitch, each such piece's
/// label holds its place in the summary.
fn summarise(parcels: &[Parcel], found: &Pieces, labels: &mut [Label]) -> (Boundary, Vec<u32>) {
    let mut open = Vec::new();
    let mut place_of = |origin: usize| {
        let number = found.whole_of(origin);
        if !found.is_link(origin) || found.pieces[number as usize].size == 0 {
            return None;
        }
        let place = &mut labels[number as usize];
        if open.get(*place as usize) != Some(&number) {
            *place = open.len() as u32;
            open.push(number);
        }
        Some(*place)
    };
    let mut runs_of = |list_of: for<'a> fn(&Parcel<'a>) -> &'a [Shared]| {
        let mut by_part = Vec::<Vec<_>>::new();
        for parcel in parcels {
            for &shared in list_of(parcel) {
                let Some(origin) = parcel.origin_of(shared) else { continue };
                let part = shared.part as usize;
                by_part.resize_with(by_part.len().max(part + 1), Vec::new);
                by_part[part].push((shared.rank, place_of(origin as usize)));
            }
        }
        let lists = (0..).zip(by_part).filter(|(_, list)| !list.is_empty());
        lists.map(|(part, list)| (part, Runs::new(list))).collect()
    };
    let exports = runs_of(|parcel| parcel.exports);
    let imports = runs_of(|parcel| parcel.imports);
    let pieces = open.iter().map(|&number| found.pieces[number as usize]).collect();
    (Boundary { pieces, exports, imports }, open)
}

/// Replaces the numbers of pieces in some lists by their labels.
///
/// Pieces are numbered from south to north too. So if all lists go north together, each label is fetched from
/// memory once, and not once for each list.
fn look_up(numbers: &mut [u32], lists: &[Range<u32>], labels: &[Label]) {
    let steps = labels.len() / CACHED_LABELS + 1;
    for step in 0..steps {
        for list in lists {
            let place = |step: usize| list.start as usize + list.len() * step / steps;
            for number in &mut numbers[place(step)..place(step + 1)] {
                *number = labels.get(*number as usize).copied().unwrap_or(NO_LABEL);
            }
        }
    }
}

impl Clustered {
    /// How many segments this part owns.
    pub fn owned(&self) -> usize {
        self.owned
    }

    /// Takes this part's reply from [`super::stitch()`], and makes one message for each source.
    pub fn labels(self, mut stitched: &[u8]) -> Vec<Bytes> {
        let Self { mut numbers, joined, lists, origins, mut labels, open, .. } = self;
        let mut open_labels = vec![NO_LABEL; open.len()];
        wire::read_labels(&mut stitched, &mut open_labels);
        for (&number, label) in open.iter().zip(open_labels) {
            labels[number as usize] = label;
        }
        for [piece, whole] in joined {
            labels[piece as usize] = labels[whole as usize];
        }
        look_up(&mut numbers, &lists, &labels);
        let reply = |parcels: Vec<Range<u32>>| {
            let mut bytes = Vec::new();
            for Range { start, end } in parcels {
                wire::write_labels(&numbers[start as usize..end as usize], |&it| it, &mut bytes);
            }
            bytes.into()
        };
        origins.into_iter().map(reply).collect()
    }
}
