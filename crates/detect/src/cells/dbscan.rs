//! DBSCAN above density 3, over the segments that one part can see.
//!
//! Cores are found by counting, clusters are the components of the cores, and each
//! border segment then joins its nearest core. A ghost at the rim of the halo may be a core without
//! looking like one, but it is too far out to be the neighbour of a segment that this part owns.

use convoy_core::{Segment, Settings};
use fearless_simd::Simd;

use super::Pieces;
use super::scale::Scale;
use super::stitch::Piece;
use super::sweep::{components, pairs};
use super::tree::{Tree, item_of};
use super::wire::{Rows, Stream};

/// The pieces of all that the streams hold. Their origins are below `origins`.
#[inline(always)]
pub fn pieces<S: Simd>(
    simd: S,
    settings: &Settings,
    streams: &mut [Stream],
    origins: usize,
) -> Pieces {
    let mut rows = Rows::with_capacity(origins);
    for stream in streams {
        stream.read_below(simd, Scale::new(settings.radius_m), Stream::END, &mut rows);
    }
    find(settings, &rows, origins)
}

fn find(settings: &Settings, rows: &Rows, origins: usize) -> Pieces {
    let (is_core, nearest_cores) = classify(settings, &rows.segments);
    let cores = Vec::from_iter((0..is_core.len()).filter(|&row| is_core[row]));
    let core_segments = Vec::from_iter(cores.iter().map(|&row| rows.segments[row]));
    let (count, core_numbers) = components(settings.radius_m, &core_segments);
    let mut found = Pieces {
        pieces: vec![Piece::EMPTY; count],
        numbers: vec![Pieces::NONE; origins],
        joined: Vec::new(),
        cores: vec![false; origins],
    };
    for (row, number) in cores.into_iter().zip(core_numbers) {
        found.numbers[rows.origins[row] as usize] = number;
        found.cores[rows.origins[row] as usize] = true;
    }
    for ((&origin, &key), nearest_core) in rows.origins.iter().zip(&rows.keys).zip(nearest_cores) {
        if let Some(core) = nearest_core {
            found.numbers[origin as usize] = found.numbers[rows.origins[core as usize] as usize];
        }
        if let Some(piece) = found.pieces.get_mut(found.numbers[origin as usize] as usize) {
            piece.absorb(Piece::of(key));
        }
    }
    found
}

/// Whether each segment is a core; and, for each border segment, its nearest core.
fn classify(settings: &Settings, segments: &[Segment]) -> (Vec<bool>, Vec<Option<u32>>) {
    let (density, mut counts) = (settings.core_size() as usize, vec![1u32; segments.len()]);
    let mut unsure = pairs(settings.radius_m, segments, |a, b| {
        counts[a] += 1;
        counts[b] += 1;
    });
    let mut cores: Vec<bool> = counts.iter().map(|&count| count >= settings.core_size()).collect();

    unsure.retain(|&index| !cores[index]);
    let searched = if unsure.is_empty() { &[] } else { segments };
    let items = searched.iter().zip(0..).map(|(segment, id)| item_of(segment, id));
    let (mut tree, mut near) = (Tree::new(settings.radius_m, items.collect()), Vec::new());
    for &index in &unsure {
        tree.neighbours(&segments[index], density, &mut near);
        cores[index] = near.len() == density;
    }

    let mut nearest = vec![None; segments.len()];
    let mut offer = |border: usize, core: usize| {
        let rank = |core: usize| segments[core].rank_from(&segments[border]);
        if nearest[border].is_none_or(|best| rank(core) < rank(best as usize)) {
            nearest[border] = Some(core as u32);
        }
    };
    pairs(settings.radius_m, segments, |a, b| match (cores[a], cores[b]) {
        (false, true) => offer(a, b),
        (true, false) => offer(b, a),
        _ => {}
    });
    for border in unsure.into_iter().filter(|&index| !cores[index]) {
        tree.neighbours(&segments[border], density, &mut near);
        let others = near.iter().map(|&id| id as usize);
        others.filter(|&other| cores[other]).for_each(|core| offer(border, core));
    }
    (cores, nearest)
}
