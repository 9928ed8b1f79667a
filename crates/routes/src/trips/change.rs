//! The few bytes that tell a copy how a vehicle's [`State`] changed.
//!
//! Most changes are a plain [`Advance`], which takes three bytes and is applied in place. Any other lists the
//! *lanes* of 16 bits that differ. The lowest bit of the first byte says which it is.

use super::state::{State, WORDS, flag};

const LANES: usize = 2 * WORDS;
type Lanes = [u16; LANES];

/// The words of a [`State`] that an advance changes.
mod word {
    pub const ANCHOR: usize = 0;
    pub const FLAGS: usize = 1;
    /// In its high half.
    pub const HEADINGS: usize = 3;
    pub const PASSED: usize = 5;
}

/// The first words of a travelling vehicle's state.
pub(super) type Front = [u32; word::PASSED + 2];

/// A move of a travelling vehicle that changes only where it is, its headings and the points it has passed.
#[derive(Clone, Copy)]
pub(super) struct Advance {
    /// From the lowest bit: 1, whether it has passed a point, its heading, and its headings.
    bits: u8,
    /// North and east, in the anchor's units.
    by: [i8; 2],
}

impl Advance {
    /// The one that leads from one state to another, if any does without changing their length.
    #[inline]
    fn between(old: &State, new: &State) -> Option<Self> {
        let passes = u8::from(old.passed != new.passed);
        let advance = Self {
            bits: 1 | passes << 1 | new.heading() << 2 | new.headings() << 4,
            by: [0, 1].map(|at| new.low[at].wrapping_sub(old.low[at]) as i8),
        };
        let mut words = old.to_words();
        advance.apply(words.first_chunk_mut().expect("a state is longer"));
        let differences = words.iter().zip(new.to_words()).fold(0, |all, (a, b)| all | a ^ b);
        (differences == 0 && old.passed[1] != [0; 2] && new.passed[1] != [0; 2]).then_some(advance)
    }

    /// Takes the next change, if it is one.
    #[inline]
    pub fn read(input: &mut &[u8]) -> Option<Self> {
        let (&[bits, north, east], rest) = input.split_first_chunk()?;
        (bits & 1 == 1).then(|| {
            *input = rest;
            Self { bits, by: [north as i8, east as i8] }
        })
    }

    #[inline]
    pub fn apply(self, words: &mut Front) {
        let (bits, before) = (u32::from(self.bits), words[word::ANCHOR]);
        let moved = |low: u32, by: i8| u32::from((low as u16).wrapping_add_signed(by.into()));
        let anchor = moved(before, self.by[0]) | moved(before >> 16, self.by[1]) << 16;
        words[word::ANCHOR] = anchor;
        words[word::FLAGS] = words[word::FLAGS] & !u32::from(flag::HEADING) | bits >> 2 & 3;
        words[word::HEADINGS] = words[word::HEADINGS] & !(15 << 16) | bits >> 4 << 16;
        let (later, earlier) = (words[word::PASSED], words[word::PASSED + 1]);
        [words[word::PASSED], words[word::PASSED + 1]] =
            std::hint::select_unpredictable(bits & 2 == 0, [later, earlier], [anchor, later]);
    }
}

impl State {
    #[inline]
    pub fn write_change(&self, new: &Self, out: &mut Vec<u8>) {
        match Advance::between(self, new) {
            Some(Advance { bits, by }) => out.extend_from_slice(&[bits, by[0] as u8, by[1] as u8]),
            None => write_lanes(bytemuck::cast_ref(self), bytemuck::cast_ref(new), out),
        }
    }

    pub fn read_change(&mut self, input: &mut &[u8]) {
        match Advance::read(input) {
            Some(advance) => {
                let words: &mut [u32; WORDS] = bytemuck::cast_mut(self);
                advance.apply(words.first_chunk_mut().expect("a state is longer"));
            }
            None => read_lanes(bytemuck::cast_mut(self), 1, input),
        }
    }
}

/// Appends a mask of the lanes that differ, above a clear bit, and then each difference.
fn write_lanes(old: &Lanes, new: &Lanes, out: &mut Vec<u8>) {
    let mut mask = (0..LANES).fold(0, |mask, at| mask | u32::from(old[at] != new[at]) << at);
    debug_assert_eq!(mask >> (LANES - 1), 0, "the last lane is always zero");
    write_number(mask << 1, out);
    while mask != 0 {
        let at = mask.trailing_zeros() as usize;
        write_signed(new[at].wrapping_sub(old[at]) as i16, out);
        mask &= mask - 1;
    }
}

/// Applies a list of lanes whose mask has so many other bits below it.
pub(crate) fn read_lanes(lanes: &mut Lanes, bits_below: u32, input: &mut &[u8]) {
    let mut mask = read_number(input) >> bits_below;
    while mask != 0 {
        let lane = &mut lanes[mask.trailing_zeros() as usize];
        *lane = lane.wrapping_add_signed(read_signed(input));
        mask &= mask - 1;
    }
}

/// Reads a number of seven bits to a byte, the lowest first, as postcard writes it.
#[inline]
pub(crate) fn read_number(input: &mut &[u8]) -> u32 {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *input.split_off_first().expect("an outcome is whole");
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return number;
        }
        shift += 7;
    }
}

/// Appends what [`read_number`] reads. Through postcard, that took a twentieth of all scoring.
#[inline]
pub(crate) fn write_number(mut number: u32, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// A number near zero takes one byte, whatever its sign.
#[inline]
pub(crate) fn write_signed(number: i16, out: &mut Vec<u8>) {
    write_number(u32::from((number << 1 ^ number >> 15) as u16), out);
}

#[inline]
pub(crate) fn read_signed(input: &mut &[u8]) -> i16 {
    let folded = read_number(input);
    (folded >> 1 ^ (folded & 1).wrapping_neg()) as i16
}

#[cfg(test)]
mod tests {
    use convoy_core::Point;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_plain_move_takes_three_bytes_and_any_change_leads_to_its_state() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut at = Point::from_degrees(48.0, 11.0);
        let mut old = State::parked_at(at);
        old.set_out(at);
        for _ in 0..2_000 {
            let (mut new, reach_e7) = (old, *[100_000, 100_000, 9_000_000].choose(rng).unwrap());
            at.lat_e7 += rng.random_range(-reach_e7..reach_e7) / 8;
            at.lon_e7 += rng.random_range(-reach_e7..reach_e7);
            new.set_anchor(at);
            new.set_headings(rng.random_range(0..4), rng.random_range(0..16));
            if rng.random() {
                new.pass(at);
            }
            new.still_s += u16::from(rng.random_bool(0.1));
            let (mut bytes, mut copy) = (Vec::new(), old);
            old.write_change(&new, &mut bytes);
            let is_plain =
                reach_e7 == 100_000 && (new.still_s, new.high) == (old.still_s, old.high);
            assert!(!is_plain || bytes.len() == 3);
            let mut rest = &bytes[..];
            copy.read_change(&mut rest);
            assert!(copy == new && rest.is_empty());
            assert_eq!(new.origin(), Point::from_degrees(48.0, 11.0));
            old = new;
        }
    }
}
