//! A cell owner's side of clustering: one part's pieces, its boundary summary and its labels.

use std::collections::BTreeMap;

use bytes::Bytes;
use convoy_core::Settings;

use super::amend;
use super::dbscan::Pieces;
use super::stitch::{Boundary, Piece, Runs};
use super::wire::{self, Parcel, Tagged};
use super::{Label, NO_LABEL, Plan, label_of};

/// One part's clusters, waiting for the labels of those that cross its edges.
pub struct Clustered {
    /// Each owned segment's piece, source by source.
    numbers: Vec<u32>,
    /// How many of them each source sent.
    counts: Vec<usize>,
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
    assert!(
        [0, inputs.len()].contains(&amendments.len()),
        "each source has an amendment, or none has"
    );
    assert!(part < plan.parts(), "the part is in the plan");
    let (mut parcels, mut counts) = (Vec::new(), Vec::<usize>::new());
    for (source, first) in inputs.iter().enumerate() {
        let sent = amend::open(first, amendments.get(source).map_or(&[], |bytes| bytes));
        counts.push(sent.iter().map(Parcel::owned_len).sum());
        parcels.extend(sent);
    }
    let owned: usize = counts.iter().sum();
    let ghosts: usize = parcels.iter().map(|parcel| parcel.ghosts.len()).sum();
    let mut segments = Vec::with_capacity(owned + ghosts);
    parcels.iter().flat_map(|parcel| &parcel.owned).for_each(|class| class.unpack(&mut segments));
    parcels.iter().for_each(|parcel| parcel.ghosts.unpack(&mut segments));

    let found = Pieces::find(settings, &segments);
    let mut pieces = vec![Piece::EMPTY; found.count];
    for (tagged, &number) in segments[..owned].iter().zip(&found.numbers) {
        if let Some(piece) = pieces.get_mut(number as usize) {
            piece.absorb(Piece { size: 1, key_min: tagged.tag });
        }
    }
    let mut labels: Vec<_> = pieces.iter().map(|&piece| label_of(settings, piece)).collect();

    let (boundary, open) = summarise(settings, &parcels, &segments, &found, &pieces, &mut labels);
    let summary = postcard::to_stdvec(&boundary).expect("a summary has only numbers");
    let mut numbers = found.numbers;
    numbers.truncate(owned);
    (Clustered { numbers, counts, labels, open }, summary.into())
}

/// The boundary summary, and the numbers of the pieces in it. Until the stitch, each such piece's
/// label holds its place in the summary.
fn summarise(
    settings: &Settings,
    parcels: &[Parcel],
    segments: &[Tagged],
    found: &Pieces,
    pieces: &[Piece],
    labels: &mut [Label],
) -> (Boundary, Vec<u32>) {
    let (mut open, numbers) = (Vec::new(), &*found.numbers);
    let mut shared = |index: usize| {
        let number = numbers[index];
        let place = (found.is_link(index) && pieces[number as usize].size > 0).then(|| {
            let place = &mut labels[number as usize];
            if open.get(*place as usize) != Some(&number) {
                *place = open.len() as u32;
                open.push(number);
            }
            *place
        });
        (&segments[index].segment, place)
    };
    let (mut exports, mut imports) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    let mut first = 0;
    for parcel in parcels {
        for (index, holder) in parcel.exports() {
            exports.entry(holder).or_default().push(shared(first + index));
        }
        first += parcel.owned_len();
    }
    for (index, ghost) in segments.iter().enumerate().skip(first) {
        imports.entry(ghost.tag).or_default().push(shared(index));
    }
    let [exports, imports] = [exports, imports].map(|lists| {
        lists.into_iter().map(|(part, shared)| (part, Runs::new(settings, &shared))).collect()
    });
    let pieces = open.iter().map(|&number| pieces[number as usize]).collect();
    (Boundary { pieces, exports, imports }, open)
}

impl Clustered {
    /// How many segments this part owns.
    pub fn owned(&self) -> usize {
        self.numbers.len()
    }

    /// Takes this part's reply from [`super::stitch()`], and makes one message for each source.
    pub fn labels(self, stitched: &[u8]) -> Vec<Bytes> {
        let Self { mut numbers, counts, mut labels, open } = self;
        let stitched = wire::decode_labels(stitched);
        assert_eq!(stitched.len(), open.len(), "the reply is to this part's summary");
        for (&number, label) in open.iter().zip(stitched) {
            labels[number as usize] = label;
        }
        for number in &mut numbers {
            *number = labels.get(*number as usize).copied().unwrap_or(NO_LABEL);
        }
        let mut rest = &*numbers;
        let reply =
            |&count| wire::encode_labels(rest.split_off(..count).expect("the counts add up"));
        counts.iter().map(reply).collect()
    }
}
