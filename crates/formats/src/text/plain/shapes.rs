//! The shapes that one stretch of a template has had. A row takes a look-up, one comparison and one shuffle.

use fearless_simd::prelude::*;
use fearless_simd::{i16x32, u8x16, u8x64, u16x32};

use super::RUN_ROWS;
use super::shape::{EMPTY, LANES, SHAPE_BYTES, SLOTS, Shape};

/// A slot's lanes may reach past the shape's end.
pub(super) const WINDOW_BYTES: usize = SHAPE_BYTES + LANES;
const SHAPES_MAX: usize = 512;
const KEY_BITS: u32 = 10;
/// Shapes with one key differ in what the key leaves out, such as a time's hour or zone.
const WAYS: usize = 4;

pub(super) type Window = [u8; WINDOW_BYTES];
pub(super) type Digits = [u8; SLOTS * LANES];

#[derive(Default)]
pub(super) struct Shapes {
    pub all: Vec<Shape>,
    /// For each key, the places of its shapes, the latest first.
    places: Vec<[u16; WAYS]>,
}

/// Where a text has no digits, up to its so-manieth separator or line end. It is only a hint.
#[inline(always)]
pub(super) fn key_of<S: Simd>(bytes: u8x64<S>, separator: u8, separators: usize) -> usize {
    let mut ends = (bytes.simd_eq(separator) | bytes.simd_eq(b'\n')).to_bitmask();
    for _ in 1..separators {
        ends &= ends.wrapping_sub(1);
    }
    let others = (bytes - b'0').simd_gt(9).to_bitmask() & (ends ^ ends.wrapping_sub(1));
    (others.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - KEY_BITS)) as usize
}

impl Shapes {
    /// Makes room for a run in which each row has a new shape.
    pub fn prepare(&mut self) {
        if self.places.is_empty() || self.all.len() + RUN_ROWS > SHAPES_MAX {
            *self = Self { all: Vec::new(), places: vec![[u16::MAX; WAYS]; 1 << KEY_BITS] };
        }
    }

    /// The place of a shape that the bytes fit.
    #[inline(always)]
    pub fn find<S: Simd>(&self, key: usize, bytes: u8x64<S>) -> Option<usize> {
        for place in self.places[key].map(usize::from) {
            let (shape, simd) = (self.all.get(place)?, bytes.simd);
            let excess = bytes - u8x64::load_array_ref(simd, &shape.lows);
            if excess.simd_gt(u8x64::load_array_ref(simd, &shape.spans)).all_false() {
                return Some(place);
            }
        }
        None
    }

    pub fn add(&mut self, key: usize, shape: Shape) -> usize {
        let place = self.all.len();
        self.places[key].rotate_right(1);
        self.places[key][0] = place as u16;
        self.all.push(shape);
        place
    }
}

#[inline(always)]
fn lanes_from<S: Simd>(simd: S, window: &Window, start: u8) -> u8x16<S> {
    u8x16::from_slice(simd, &window[usize::from(start) % SHAPE_BYTES..][..LANES])
}

/// Moves each digit of a text to its lane.
#[inline(always)]
pub(super) fn gather<S: Simd>(simd: S, shape: &Shape, window: &Window) -> Digits {
    // A shuffle within 16 bytes is quick at every level.
    let starts = &shape.starts;
    let low = lanes_from(simd, window, starts[0]).combine(lanes_from(simd, window, starts[1]));
    let high = lanes_from(simd, window, starts[2]).combine(lanes_from(simd, window, starts[3]));
    let bytes = low.combine(high);
    let sources = u8x64::from_slice(simd, shape.sources.as_flattened());
    let digits = bytes.swizzle_dyn_within_blocks(sources) & 0xf;
    sources.simd_eq(EMPTY).select(u8x64::splat(simd, 0), digits).to_array()
}

/// The first and the last eight digits of each slot. Each step joins neighbours: digits into pairs,
/// then fours, then eights.
#[inline(always)]
pub(super) fn join<S: Simd>(simd: S, digits: &Digits) -> [[u32; 2]; SLOTS] {
    let digits: u16x32<S> = u8x64::load_array_ref(simd, digits).bitcast();
    let pairs: i16x32<S> = ((digits * 0x0a01) >> 8).bitcast();
    let fours = pairs.pairwise_dot_product(i16x32::from_fn(simd, |lane| [100, 1][lane % 2]));
    let fours = fours.relaxed_narrow(fours);
    let eights = fours.pairwise_dot_product(i16x32::from_fn(simd, |lane| [10_000, 1][lane % 2]));
    bytemuck::cast(eights.cast_unsigned().split().0.to_array())
}
