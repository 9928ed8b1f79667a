//! Joins the pieces of clusters that cross cell edges.
//!
//! Two parts list the segments that one copied to the other in the same order, so a summary names
//! no segment: it gives only each one's piece, as runs. The order keeps near segments together, so a
//! hot spot on an edge is a few long runs.

use std::collections::BTreeMap;

use bytes::Bytes;
use convoy_core::{Segment, Settings};
use serde::{Deserialize, Serialize};

use super::sets::Sets;
use super::{Label, label_of, lat_span_e7};

/// The segments of one cluster that one part owns.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Piece {
    pub size: u32,
    pub key_min: u32,
}

impl Piece {
    pub const EMPTY: Self = Self { size: 0, key_min: u32::MAX };

    #[inline]
    pub fn absorb(&mut self, other: Self) {
        *self = Self { size: self.size + other.size, key_min: self.key_min.min(other.key_min) };
    }
}

/// The pieces of a list of shared segments: each a place in [`Boundary::pieces`], if the segment
/// links anything here, and how many segments in a row have it.
#[derive(Serialize, Deserialize)]
pub struct Runs(Vec<(Option<u32>, u32)>);

impl Runs {
    /// Takes the shared segments, in the order in which they were sent, each with its piece.
    pub fn new(settings: &Settings, shared: &[(&Segment, Option<u32>)]) -> Self {
        // Each coordinate is cut to a byte that counts steps of about half the radius.
        let shift = lat_span_e7(settings.radius_m / 2.0).ilog2();
        let key = |(index, (segment, _)): (usize, &(&Segment, _))| {
            let coordinates: [i32; 4] = bytemuck::cast(segment.ends);
            let place = u32::from_be_bytes(coordinates.map(|e7| (e7 >> shift) as u8));
            u64::from(place) << 32 | index as u64
        };
        let mut keys: Vec<u64> = shared.iter().enumerate().map(key).collect();
        keys.sort_unstable();
        let pieces: Vec<_> = keys.iter().map(|&key| shared[key as u32 as usize].1).collect();
        Self(pieces.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u32)).collect())
    }

    /// Calls `link` for each stretch of segments that has a piece on both sides.
    fn zip(&self, other: &Self, mut link: impl FnMut(u32, u32)) {
        let (mut others, mut theirs, mut left) = (other.0.iter(), None, 0);
        for &(ours, mut length) in &self.0 {
            while length > 0 {
                if left == 0 {
                    (theirs, left) = *others.next().expect("both sides list the same segments");
                }
                if let (Some(ours), Some(theirs)) = (ours, theirs) {
                    link(ours, theirs);
                }
                let step = length.min(left);
                (length, left) = (length - step, left - step);
            }
        }
    }
}

/// What the coordinator needs to know of one part.
#[derive(Serialize, Deserialize)]
pub struct Boundary {
    /// The pieces that may go on in another cell.
    pub pieces: Vec<Piece>,
    /// This part's segments that have ghosts, by the part that holds the ghosts.
    pub exports: BTreeMap<u32, Runs>,
    /// This part's ghosts, by their owner.
    pub imports: BTreeMap<u32, Runs>,
}

/// Takes each part's boundary summary, and gives each part the labels of the pieces in it.
pub fn stitch(settings: &Settings, boundaries: &[Bytes]) -> Vec<Bytes> {
    let decode = |bytes: &Bytes| postcard::from_bytes(bytes).expect("a boundary summary");
    let boundaries: Vec<Boundary> = boundaries.iter().map(decode).collect();
    let (mut pieces, mut firsts) = (Vec::new(), Vec::new());
    for boundary in &boundaries {
        firsts.push(pieces.len() as u32);
        pieces.extend_from_slice(&boundary.pieces);
    }
    let mut sets = Sets::new(pieces.len());
    for (owner, boundary) in boundaries.iter().enumerate() {
        for (&holder, exports) in &boundary.exports {
            let imports = &boundaries[holder as usize].imports[&(owner as u32)];
            exports.zip(imports, |ours, theirs| {
                sets.join(firsts[owner] + ours, firsts[holder as usize] + theirs);
            });
        }
    }
    let (count, numbers) = sets.number();
    let mut clusters = vec![Piece::EMPTY; count];
    for (&number, piece) in numbers.iter().zip(pieces) {
        clusters[number as usize].absorb(piece);
    }
    let mut labels = numbers.iter().map(|&number| label_of(settings, clusters[number as usize]));
    let reply = |boundary: &Boundary| {
        let labels: Vec<Label> = labels.by_ref().take(boundary.pieces.len()).collect();
        super::wire::encode_labels(&labels)
    };
    boundaries.iter().map(reply).collect()
}
