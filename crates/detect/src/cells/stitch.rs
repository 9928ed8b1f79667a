//! Joins the pieces of clusters that cross cell edges.
//!
//! Two parts list the segments that one copied to the other in the same order, so a summary names
//! no segment: it gives only each one's piece, as runs. The order keeps near segments together, so a
//! hot spot on an edge is a few long runs.

use std::collections::BTreeMap;

use bytes::Bytes;
use convoy_core::{Segment, Settings};
use serde::{Deserialize, Serialize};

use super::scale::Scale;
use super::sets::Sets;
use super::{NO_LABEL, label_of};

/// The segments of one cluster that one part owns.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Piece {
    pub size: u32,
    pub key_min: u32,
}

impl Piece {
    pub const EMPTY: Self = Self { size: 0, key_min: u32::MAX };

    /// That of one segment. A ghost has no key, and counts for nothing.
    #[inline]
    pub fn of(key: u32) -> Self {
        Self { size: u32::from(key != NO_LABEL), key_min: key }
    }

    #[inline]
    pub fn absorb(&mut self, other: Self) {
        *self = Self { size: self.size + other.size, key_min: self.key_min.min(other.key_min) };
    }
}

/// The pieces of a list of shared segments: each a place in [`Boundary::pieces`], if the segment
/// links anything here, and how many segments in a row have it.
#[derive(Serialize, Deserialize)]
pub struct Runs(Vec<(Option<u32>, u32)>);

/// What shared segments are sorted by, so that near ones come together.
#[inline]
pub fn rank(scale: Scale, segment: &Segment) -> u32 {
    // Each coordinate is cut to a byte that counts columns.
    let shift = scale.column_bits();
    let coordinates: [i32; 4] = bytemuck::cast(segment.ends);
    u32::from_be_bytes(coordinates.map(|e7| (e7 >> shift) as u8))
}

impl Runs {
    /// Takes the [`rank`] and the piece of each shared segment, in the order in which they were sent.
    pub fn new(mut shared: Vec<(u32, Option<u32>)>) -> Self {
        // A hot spot is often one piece, and so one run in any order.
        if shared.iter().any(|it| it.1 != shared[0].1) {
            shared.sort_by_key(|it| it.0);
        }
        Self(shared.chunk_by(|a, b| a.1 == b.1).map(|run| (run[0].1, run.len() as u32)).collect())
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
    let label_of = |&number: &u32| label_of(settings, clusters[number as usize]);
    let reply = |(boundary, first): (&Boundary, u32)| {
        let mut bytes = Vec::new();
        let numbers = &numbers[first as usize..][..boundary.pieces.len()];
        super::wire::write_labels(numbers, label_of, &mut bytes);
        bytes.into()
    };
    boundaries.iter().zip(firsts).map(reply).collect()
}
