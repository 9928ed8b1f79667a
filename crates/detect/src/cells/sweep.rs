//! Finds the neighbours among segments: as connected components, or pair by pair.
//!
//! The sweep takes each row of the [`Grid`] in [`Block`]s, and tests a block against what lies
//! within reach further along its row and in the next row. That is quickest for ordinary traffic
//! but quadratic in a crowd, so crowded stretches go to a [`Tree`] instead. So do the segments
//! beside the antimeridian, which the grid does not wrap around.
//!
//! Only a segment with missing fixes has a mean that reaches further than face value. So the grid for
//! components has that reach, and each such *wide* segment then searches around itself.

use std::ops::Range;

use convoy_core::Segment;
use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX};
use fearless_simd::{Level, dispatch, i32x8, prelude::*};

use super::block::{Block, Candidate, LANES_MAX, Reach, Stretch, longest_reach_m};
use super::grid::{Entry, Grid};
use super::lon_span_e7;
use super::sets::Sets;
use super::tree::{Tree, item_of};
use convoy_core::prefetch::prefetch;

/// A stretch is crowded if more segments than this are within reach of one place in it.
const CANDIDATES_MAX: usize = 512;
/// The same for one row around a wide segment.
const WIDE_CANDIDATES_MAX: usize = 128;
const PREFETCH_AHEAD: usize = 32;

/// The count of components, and the number of each segment's.
pub fn components(radius_m: f64, segments: &[Segment]) -> (usize, Vec<u32>) {
    if segments.is_empty() {
        return (0, Vec::new());
    }
    let slack = Segment::FACE_VALUE[2];
    let grid = Grid::new(Segment::reach_m(radius_m, slack), segments);
    let (entries, mut sets) = (&grid.entries, Sets::new(segments.len()));
    let left_over = sweep(radius_m, segments, (&grid, slack), &mut sets);
    let mut items = Vec::with_capacity(left_over.iter().map(Range::len).sum());
    for ids in left_over {
        items.extend(ids.map(|id| {
            let ahead = entries.get(id + PREFETCH_AHEAD).map_or(0, |entry| entry.index());
            prefetch(segments.as_ptr().wrapping_add(ahead));
            item_of(&segments[entries[id].index()], id as u32)
        }));
    }
    Tree::new(radius_m, items).connect(&mut sets);

    let ((count, by_id), mut numbers) = (sets.number(), vec![0; segments.len()]);
    for (entry, number) in entries.iter().zip(by_id) {
        numbers[entry.index()] = number;
    }
    (count, numbers)
}

/// Calls `each` with the indexes of two neighbours, at most once a pair. It gives the indexes of
/// the segments among which it may have missed pairs.
pub fn pairs(
    radius_m: f64,
    segments: &[Segment],
    mut each: impl FnMut(usize, usize),
) -> Vec<usize> {
    if segments.is_empty() {
        return Vec::new();
    }
    let grid = Grid::new(Segment::mean_reach_m(radius_m), segments);
    let entries = &*grid.entries;
    let mut lister = Lister(|a, b| each(entries[a as usize].index(), entries[b as usize].index()));
    let left_over = sweep(radius_m, segments, (&grid, Segment::SLACK_MAX[2]), &mut lister);
    left_over.into_iter().flatten().map(|id| entries[id].index()).collect()
}

/// What becomes of a block and the segments within its reach.
trait Visitor {
    fn visit<S: Simd>(&mut self, block: &Block<S>, stretches: [Stretch; 2]);
}

impl Visitor for Sets {
    #[inline(always)]
    fn visit<S: Simd>(&mut self, block: &Block<S>, stretches: [Stretch; 2]) {
        let mut roots = block.roots(self);
        for stretch in stretches {
            block.link(stretch, &mut roots, self);
        }
    }
}

struct Lister<F>(F);

impl<F: FnMut(u32, u32)> Visitor for Lister<F> {
    #[inline(always)]
    fn visit<S: Simd>(&mut self, block: &Block<S>, stretches: [Stretch; 2]) {
        for stretch in stretches {
            block.list(stretch, &mut self.0);
        }
    }
}

/// Visits every block that is not crowded, and gives the IDs that are left over, each once. The grid
/// comes with the slack that its reach allows for.
fn sweep(
    radius_m: f64,
    segments: &[Segment],
    (grid, grid_slack): (&Grid, u16),
    visitor: &mut impl Visitor,
) -> Vec<Range<usize>> {
    let mut sweep = Sweep {
        segments,
        grid,
        entries: &grid.entries,
        prefetched: 0,
        reach: Reach::new(radius_m),
        seam_e7: (i64::from(LON_E7_MAX) - lon_span_e7(longest_reach_m(radius_m), LAT_E7_MAX.into()))
            as u32,
        left_over: Vec::new(),
        grid_slack,
        wide: Vec::new(),
    };
    dispatch!(Level::new(), simd => {
        sweep.run(simd, visitor);
        sweep.visit_wide(simd, radius_m, visitor);
    });
    sweep.left_over.sort_unstable_by_key(|ids| ids.start);
    let mut done = 0;
    for ids in &mut sweep.left_over {
        *ids = ids.start.max(done)..ids.end.max(done);
        done = ids.end;
    }
    sweep.left_over
}

/// A segment's ID is its place in the grid's order.
struct Sweep<'a> {
    segments: &'a [Segment],
    grid: &'a Grid,
    entries: &'a [Entry],
    /// The segments before this ID are on their way into the cache.
    prefetched: usize,
    reach: Reach,
    /// From this longitude on, a neighbour may be across the antimeridian.
    seam_e7: u32,
    /// The IDs whose links to each other are left to the tree. They may overlap.
    left_over: Vec<Range<usize>>,
    grid_slack: u16,
    /// The IDs whose means have more.
    wide: Vec<usize>,
}

#[derive(Default)]
struct Row {
    first: usize,
    /// Each candidate's column, and then a vector's worth of padding that no search passes.
    columns: Vec<u32>,
    candidates: Vec<Candidate>,
    /// The furthest that a mean is from the equator.
    lat_e7_max: u32,
}

impl Row {
    #[inline(always)]
    fn stretch(&self, range: Range<usize>) -> Stretch<'_> {
        (&self.candidates[range.clone()], (self.first + range.start) as u32)
    }

    /// Moves a cursor on to the first entry at or after a column.
    #[inline(always)]
    fn seek<S: Simd>(&self, simd: S, cursor: &mut usize, column: u32) -> usize {
        loop {
            let columns = S::u32s::from_slice(simd, &self.columns[*cursor..][..S::u32s::LEN]);
            let passed = columns.simd_lt(column).to_bitmask().count_ones() as usize;
            *cursor += passed;
            if passed < S::u32s::LEN {
                return *cursor;
            }
        }
    }
}

impl Sweep<'_> {
    #[inline(always)]
    fn run<S: Simd>(&mut self, simd: S, visitor: &mut impl Visitor) {
        let (mut row, mut above) = (Row::default(), Row::default());
        let mut first = 0;
        for &end in self.grid.row_ends.iter().chain(self.grid.row_ends.last()) {
            std::mem::swap(&mut row, &mut above);
            self.load(simd, &mut above, first..end as usize);
            if !row.candidates.is_empty() {
                self.visit_row(simd, &row, &above, visitor);
            }
            first = end as usize;
        }
    }

    #[inline(always)]
    fn visit_wide<S: Simd>(&mut self, simd: S, radius_m: f64, visitor: &mut impl Visitor) {
        let candidate = |id: usize| {
            let mut candidate = Candidate::default();
            candidate.segment = self.segments[self.entries[id].index()];
            candidate.prepare(simd, &self.reach);
            candidate
        };
        let mut others = Vec::new();
        for &id in &self.wide {
            let own = [candidate(id)];
            let Segment { mean, slack, .. } = own[0].segment;
            let block = Block::new(simd, &self.reach, (&own, id as u32));
            for ids in self.grid.around(id, mean.lat_e7, Segment::reach_m(radius_m, slack[2])) {
                if ids.len() > WIDE_CANDIDATES_MAX {
                    self.left_over.extend([id..id + 1, ids]);
                    continue;
                }
                others.clear();
                others.extend(ids.clone().map(candidate));
                visitor.visit(&block, [(&others, ids.start as u32), (&[], 0)]);
            }
        }
    }

    #[inline(always)]
    fn load<S: Simd>(&mut self, simd: S, row: &mut Row, ids: Range<usize>) {
        let entries = &self.entries[ids.clone()];
        self.prefetched = ids.end;
        row.first = ids.start;
        row.columns.clear();
        row.columns.extend(entries.iter().map(|entry| entry.column()));
        row.columns.extend([u32::MAX; LANES_MAX]);
        row.candidates.resize(entries.len(), Candidate::default());
        // This loop waits for memory, so it is kept short enough for many loads to be under way.
        for ((candidate, entry), id) in row.candidates.iter_mut().zip(entries).zip(ids.clone()) {
            let ahead = self.entries.get(id + 2 * PREFETCH_AHEAD).map_or(0, |entry| entry.index());
            let ahead = self.segments.as_ptr().wrapping_add(ahead);
            prefetch(ahead);
            prefetch(ahead.wrapping_byte_add(size_of::<Segment>() - 1));
            candidate.segment = self.segments[entry.index()];
        }
        let mut furthest = i32x8::splat(simd, 0);
        for (candidate, id) in row.candidates.iter_mut().zip(ids.clone()) {
            candidate.prepare(simd, &self.reach);
            let words =
                i32x8::from_slice(simd, bytemuck::cast_ref::<_, [i32; 8]>(&candidate.segment));
            furthest = furthest.max(words.max(-words));
            if candidate.segment.slack[2] > self.grid_slack {
                self.wide.push(id);
            }
        }
        let furthest: Segment = bytemuck::cast(furthest.to_array());
        row.lat_e7_max = furthest.mean.lat_e7.unsigned_abs();
        let is_at_seam =
            |it: &Segment| it.points().iter().any(|it| it.lon_e7.unsigned_abs() >= self.seam_e7);
        if is_at_seam(&furthest) {
            let at_seam = ids.zip(&row.candidates).filter(|(_, it)| is_at_seam(&it.segment));
            self.left_over.extend(at_seam.map(|(id, _)| id..id + 1));
        }
    }

    #[inline(always)]
    fn visit_row<S: Simd>(&mut self, simd: S, row: &Row, above: &Row, visitor: &mut impl Visitor) {
        let columns = self.grid.reach_columns(row.lat_e7_max);
        let mut cursors = [0; 4];
        for start in (0..row.candidates.len()).step_by(S::f32s::LEN) {
            let end = row.candidates.len().min(start + S::f32s::LEN);
            let (west, east) = (row.columns[start], row.columns[end - 1]);
            let along = start + 1..row.seek(simd, &mut cursors[0], east + columns + 1);
            let over = above.seek(simd, &mut cursors[1], west.saturating_sub(columns))
                ..above.seek(simd, &mut cursors[2], east + columns + 1);
            // Only what the next block may look at again can make the work quadratic.
            let again = over.end - above.seek(simd, &mut cursors[3], east.saturating_sub(columns));
            if along.end - end + again > CANDIDATES_MAX {
                self.left_over.push(row.first + start..row.first + along.end);
                self.left_over.push(above.first + over.start..above.first + over.end);
                continue;
            }
            for entry in self.entries.iter().skip(self.prefetched).take(S::f32s::LEN) {
                let ahead = self.segments.as_ptr().wrapping_add(entry.index());
                prefetch(ahead);
                prefetch(ahead.wrapping_byte_add(size_of::<Segment>() - 1));
            }
            self.prefetched += S::f32s::LEN;
            let block = Block::new(simd, &self.reach, row.stretch(start..end));
            visitor.visit(&block, [row.stretch(along), above.stretch(over)]);
        }
    }
}
