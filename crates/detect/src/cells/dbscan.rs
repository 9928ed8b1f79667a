//! DBSCAN above density 3, over the segments that one part can see.
//!
//! Cores are found by counting, clusters are the components of the cores, and each
//! border segment then joins its nearest core. A ghost at the rim of the halo may be a core without
//! looking like one, but it is too far out to be the neighbour of a segment that this part owns.

use convoy_core::Settings;
use fearless_simd::Simd;

use super::Pieces;
use super::scale::Scale;
use super::stitch::Piece;
use super::sweep::{components, pairs};
use super::tree::{Tree, item_of};
use super::wire::{Rows, Stream, Tagged};

/// The pieces of all that the streams hold. Their origins are below `origins`.
#[inline(always)]
pub fn pieces<S: Simd>(
    simd: S,
    settings: &Settings,
    streams: &mut [Stream],
    origins: usize,
) -> Pieces {
    // Each is tagged with its origin.
    let mut segments = Vec::with_capacity(origins);
    let mut keys = Vec::with_capacity(origins);
    for stream in streams {
        let mut rows = Rows::default();
        stream.read_below(simd, Scale::new(settings.radius_m), Stream::END, &mut rows);
        let tagged = |(segment, tag)| Tagged { segment, tag };
        segments.extend(rows.segments.into_iter().zip(rows.origins).map(tagged));
        keys.append(&mut rows.keys);
    }
    find(settings, &segments, &keys, origins)
}

fn find(settings: &Settings, segments: &[Tagged], keys: &[u32], origins: usize) -> Pieces {
    let (is_core, nearest_cores) = classify(settings, segments);
    let cores = Vec::from_iter(segments.iter().zip(is_core).filter(|it| it.1).map(|it| *it.0));
    let (count, core_numbers) = components(settings.radius_m, &cores);
    let mut found = Pieces {
        pieces: vec![Piece::EMPTY; count],
        numbers: vec![Pieces::NONE; origins],
        cores: vec![false; origins],
    };
    for (core, number) in cores.iter().zip(core_numbers) {
        found.numbers[core.tag as usize] = number;
        found.cores[core.tag as usize] = true;
    }
    for ((tagged, &key), nearest_core) in segments.iter().zip(keys).zip(nearest_cores) {
        let origin = tagged.tag as usize;
        if let Some(core) = nearest_core {
            found.numbers[origin] = found.numbers[segments[core as usize].tag as usize];
        }
        if let Some(piece) = found.pieces.get_mut(found.numbers[origin] as usize) {
            piece.absorb(Piece::of(key));
        }
    }
    found
}

/// Whether each segment is a core; and, for each border segment, its nearest core.
fn classify(settings: &Settings, segments: &[Tagged]) -> (Vec<bool>, Vec<Option<u32>>) {
    let (density, mut counts) = (settings.core_size() as usize, vec![1u32; segments.len()]);
    let mut unsure = pairs(settings.radius_m, segments, |a, b| {
        counts[a] += 1;
        counts[b] += 1;
    });
    let mut cores: Vec<bool> = counts.iter().map(|&count| count >= settings.core_size()).collect();

    unsure.retain(|&index| !cores[index]);
    let searched = if unsure.is_empty() { &[] } else { segments };
    let items = searched.iter().zip(0..).map(|(tagged, id)| item_of(&tagged.segment, id));
    let (mut tree, mut near) = (Tree::new(settings.radius_m, items.collect()), Vec::new());
    for &index in &unsure {
        tree.neighbours(&segments[index].segment, density, &mut near);
        cores[index] = near.len() == density;
    }

    let mut nearest = vec![None; segments.len()];
    let mut offer = |border: usize, core: usize| {
        let rank = |core: usize| segments[core].segment.rank_from(&segments[border].segment);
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
        tree.neighbours(&segments[border].segment, density, &mut near);
        let others = near.iter().map(|&id| id as usize);
        others.filter(|&other| cores[other]).for_each(|core| offer(border, core));
    }
    (cores, nearest)
}
