//! A part's connected components, found strip by strip from south to north.
//!
//! The segments at a strip's northern rim are *carried* into the next, which joins the two strips' sets.
//! What the strips leave over, and any strip that is dense, goes to the [sweep] at
//! the end. So a crowd that lies in several strips is searched only once.

use std::mem::take;

use convoy_core::Segment;
use fearless_simd::Simd;

use super::Pieces;
use super::scale::{Gauge, Scale};
use super::sets::Sets;
use super::stitch::Piece;
use super::strip::Strip;
use super::sweep;
use super::wire::{Rows, Stream};

/// What is known of a row so far. One that is carried has either or both.
#[derive(Clone, Copy, Default)]
struct Known {
    set: Option<u32>,
    /// Its index among those that are left over.
    left_over: Option<u32>,
}

/// The segments among which links are still to be found.
#[derive(Default)]
struct LeftOver {
    segments: Vec<Segment>,
    /// For each run of those that no set has counted, the index of the first, their keys and their origins.
    uncounted: Vec<(usize, Vec<u32>, Vec<u32>)>,
    /// The index and the set of each that has one.
    in_sets: Vec<[u32; 2]>,
}

/// Numbers the sets of each strip after those of the strips before.
struct Strips {
    scale: Scale,
    strip: Strip,
    /// Those that were carried, and then the strip's own.
    rows: Rows,
    carried: Vec<Known>,
    /// Each row's set.
    row_sets: Vec<u32>,
    /// By set, what the part owns of it.
    pieces: Vec<Piece>,
    /// Pairs of sets that are of one component.
    joins: Vec<[u32; 2]>,
    left_over: LeftOver,
    /// By origin, each segment's set.
    sets: Vec<u32>,
}

/// The components of all that the streams hold. Their origins are below `origins`.
#[inline(always)]
pub fn components<S: Simd>(
    simd: S,
    scale: Scale,
    streams: &mut [Stream],
    origins: usize,
) -> Pieces {
    let mut strips = Strips {
        scale,
        strip: Strip::default(),
        rows: Rows::default(),
        carried: Vec::new(),
        row_sets: Vec::new(),
        pieces: Vec::with_capacity(origins / 2),
        joins: Vec::new(),
        left_over: LeftOver::default(),
        sets: vec![Pieces::NONE; origins],
    };
    // Each stream's next strip.
    let mut heads = Vec::with_capacity(streams.len());
    for stream in &mut *streams {
        heads.push(stream.read_below(simd, scale, i32::MIN, &mut strips.rows));
    }
    let mut number = heads.iter().copied().fold(Stream::END, i32::min);
    while number != Stream::END {
        for (stream, head) in streams.iter_mut().zip(&mut heads) {
            if *head == number {
                *head = stream.read_below(simd, scale, number + 1, &mut strips.rows);
            }
        }
        let next = heads.iter().copied().fold(Stream::END, i32::min);
        strips.link(simd, number, next == number + 1);
        number = next;
    }
    strips.finish()
}

impl Strips {
    #[inline(always)]
    fn link<S: Simd>(&mut self, simd: S, number: i32, has_next: bool) {
        if self.rows.segments.is_empty() {
            return;
        }
        let gauge = Gauge::new(self.scale, number);
        let rim_e7 = if has_next { gauge.rim_e7 } else { i32::MAX };
        if self.strip.is_dense(&gauge, &self.rows.segments) {
            self.leave_all_over(rim_e7);
        } else {
            self.strip.link(simd, &gauge, &self.rows.segments);
            self.sum_up();
            self.leave_some_over(rim_e7);
        }
        self.rows.keys.clear();
        self.rows.origins.clear();
    }

    fn sum_up(&mut self) {
        let rows = &self.rows;
        self.row_sets.resize(rows.segments.len(), 0);
        let count = self.strip.number(self.pieces.len() as u32, &mut self.row_sets);
        self.pieces.resize(count as usize, Piece::EMPTY);
        for (known, &set) in self.carried.iter().zip(&self.row_sets) {
            match *known {
                Known { set: Some(earlier), .. } => self.joins.push([earlier, set]),
                Known { left_over, .. } => {
                    self.left_over.in_sets.extend(left_over.map(|it| [it, set]))
                }
            }
        }
        let (pieces, sets) = (&mut self.pieces[..], &mut self.sets[..]);
        let own_sets = &self.row_sets[self.carried.len()..];
        for ((&set, &key), &origin) in own_sets.iter().zip(&rows.keys).zip(&rows.origins) {
            pieces[set as usize].absorb(Piece::of(key));
            sets[origin as usize] = set;
        }
    }

    fn leave_some_over(&mut self, rim_e7: i32) {
        let mut indexes = Vec::from_iter(self.carried.iter().map(|it| it.left_over));
        for row in self.strip.left_over() {
            if indexes.len() <= row {
                indexes.resize(self.rows.segments.len(), None);
            }
            if indexes[row].is_none() {
                indexes[row] =
                    Some(self.left_over.add(self.rows.segments[row], self.row_sets[row]));
            }
        }
        self.carried = keep_rim(&mut self.rows.segments, rim_e7, |row| Known {
            set: Some(self.row_sets[row]),
            left_over: indexes.get(row).copied().flatten(),
        });
    }

    fn leave_all_over(&mut self, rim_e7: i32) {
        let (carried, own) = self.rows.segments.split_at(self.carried.len());
        for (known, &segment) in self.carried.iter().zip(carried) {
            if let Known { set: Some(set), left_over: None } = *known {
                self.left_over.add(segment, set);
            }
        }
        let (carried, first) = (carried.len(), self.left_over.segments.len());
        self.left_over.segments.extend_from_slice(own);
        let (keys, origins) = (take(&mut self.rows.keys), take(&mut self.rows.origins));
        self.left_over.uncounted.push((first, keys, origins));
        // A strip is higher than its rim, so nothing is carried twice.
        self.carried = keep_rim(&mut self.rows.segments, rim_e7, |row| Known {
            set: None,
            left_over: Some((first + row - carried) as u32),
        });
    }

    fn finish(mut self) -> Pieces {
        // A crowd's strip was large, and the sweep can use its memory.
        drop((self.rows, self.strip, self.row_sets));
        // The components of what is left over become further sets.
        let LeftOver { segments, uncounted, in_sets } = self.left_over;
        let (count, components) = sweep::components(self.scale.radius_m, &segments);
        let first_set = self.pieces.len() as u32;
        self.pieces.resize(self.pieces.len() + count, Piece::EMPTY);
        for (first, keys, origins) in uncounted {
            for ((index, key), origin) in (first..).zip(keys).zip(origins) {
                let set = first_set + components[index];
                self.pieces[set as usize].absorb(Piece::of(key));
                self.sets[origin as usize] = set;
            }
        }
        let mut joined = Sets::new(self.pieces.len());
        for [index, set] in in_sets {
            joined.join(set, first_set + components[index as usize]);
        }
        for [a, b] in self.joins {
            joined.join(a, b);
        }

        let joined = joined.into_followers();
        for &[set, root] in &joined {
            let piece = self.pieces[set as usize];
            self.pieces[root as usize].absorb(piece);
        }
        Pieces { pieces: self.pieces, numbers: self.sets, joined, cores: Vec::new() }
    }
}

impl LeftOver {
    /// Adds a segment that has been counted in a set, and gives its index.
    fn add(&mut self, segment: Segment, set: u32) -> u32 {
        let index = self.segments.len() as u32;
        self.segments.push(segment);
        self.in_sets.push([index, set]);
        index
    }
}

/// Keeps only the segments whose means are at a latitude or north of it, and gives what is known of each.
fn keep_rim(
    segments: &mut Vec<Segment>,
    rim_e7: i32,
    known_of: impl Fn(usize) -> Known,
) -> Vec<Known> {
    let mut kept = Vec::with_capacity(segments.len() / 8);
    for first in (0..segments.len()).step_by(64) {
        // Found 64 at a time, since a branch for each could not be predicted.
        let mut at_rim = 0_u64;
        for (bit, segment) in segments[first..].iter().take(64).enumerate() {
            at_rim |= u64::from(segment.mean.lat_e7 >= rim_e7) << bit;
        }
        while at_rim != 0 {
            let row = first + at_rim.trailing_zeros() as usize;
            at_rim &= at_rim - 1;
            segments[kept.len()] = segments[row];
            kept.push(known_of(row));
        }
    }
    segments.truncate(kept.len());
    kept
}
