//! What is kept of each vehicle, and the few bytes that tell a copy how it changed.

use bytemuck::{Pod, Zeroable};
use convoy_core::Point;
use serde::{Deserialize, Serialize};

use crate::format::{write_number, write_shorts};
use crate::model::PlaceId;

/// An anchor's unit of latitude and longitude is 2^10 of a point's: about 11 m.
const ANCHOR_SHIFT: u32 = 10;
const LANES: usize = size_of::<State>() / 2;
type Lanes = [u16; LANES];

const _: () = assert!(cfg!(target_endian = "little"), "lanes are saved in little-endian order");

/// The fields that change at most looks come first, so that one byte says which did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable, Serialize, Deserialize)]
#[serde(from = "Lanes", into = "Lanes")]
#[repr(C)]
pub(crate) struct State {
    /// The low halves of the anchor, where the vehicle last moved to, and of its progress.
    low: [u16; 3],
    pub flags: u16,
    /// The time lost, and gained, against the usual pace, since the pace was last usual.
    pub lost_s: u16,
    pub gained_s: u16,
    /// How long it has been seen at its anchor.
    pub still_s: u16,
    /// How long it has had no position.
    pub missed_s: u16,
    /// The time that has passed since its progress along the guide was last known.
    pub unplaced_s: u16,
    /// How long its pace has been unusual, and the usual time for the way that it has come since.
    pub odd_s: u16,
    pub odd_usual_s: u16,
    /// Looks in a row at which it was off its routes or, once astray, back on one. While it is
    /// parked: by how many the looks at which its position was pinned lead those at which it was not.
    pub streak: u16,
    /// The ID of the route that it follows, or 0, and that route's index when last seen.
    pub guide: u16,
    pub guide_index: u16,
    /// The hash of its declared destination when the guide was chosen.
    pub bound_for: u16,
    high: [u16; 3],
    /// Where its trip started, if the model knew of ways from there; else 0.
    pub origin: PlaceId,
    /// When its trip started, in Unix seconds, wrapping.
    pub departed_s: u32,
}

impl From<Lanes> for State {
    fn from(lanes: Lanes) -> Self {
        bytemuck::cast(lanes)
    }
}

impl From<State> for Lanes {
    fn from(state: State) -> Self {
        bytemuck::cast(state)
    }
}

/// The bits of [`State::flags`]. The lowest two are the heading.
pub(crate) mod flag {
    pub const HEADING: u16 = 3;
    /// It has voted for trouble on the stretch that it is on.
    pub const VOTED: u16 = 1 << 2;
    pub const TRAVELLING: u16 = 1 << 3;
    pub const RECORDING: u16 = 1 << 4;
    /// It met a delay or a closure that others shared.
    pub const HELD_UP: u16 = 1 << 5;
    /// It has left its routes, and been reported.
    pub const ASTRAY: u16 = 1 << 6;
    /// It has been astray on this trip, so its past says nothing of its destination.
    pub const REJOINED: u16 = 1 << 7;
    pub const ROUTE_ALERT: u16 = 1 << 8;
    pub const SLOW_ALERT: u16 = 1 << 9;
    pub const FAST_ALERT: u16 = 1 << 10;
    pub const HALT_ALERT: u16 = 1 << 11;
    /// It has been seen parked, which a vehicle that appears on the move has not.
    pub const RESTED: u16 = 1 << 12;
    /// Trips from its origin to its declared destination are regular, whatever others do.
    pub const REGULAR_PAIR: u16 = 1 << 13;
    /// Its tracker's position mostly wandered while it was parked, or mostly stayed the same to the bit.
    pub const JITTERS: u16 = 1 << 14;
    pub const PINS: u16 = 1 << 15;
    pub const PACE_ALERT: u16 = SLOW_ALERT | FAST_ALERT | HALT_ALERT;
}

impl State {
    pub fn parked_at(anchor: Point) -> Self {
        let mut state = Self::zeroed();
        state.set_anchor(anchor);
        state
    }

    fn wide(&self, at: usize) -> i32 {
        i32::from(self.high[at]) << 16 | i32::from(self.low[at])
    }

    fn set_wide(&mut self, at: usize, value: i32) {
        (self.high[at], self.low[at]) = ((value >> 16) as u16, value as u16);
    }

    pub fn anchor(&self) -> Point {
        Point { lat_e7: self.wide(0) << ANCHOR_SHIFT, lon_e7: self.wide(1) << ANCHOR_SHIFT }
    }

    pub fn set_anchor(&mut self, point: Point) {
        self.set_wide(0, point.lat_e7 >> ANCHOR_SHIFT);
        self.set_wide(1, point.lon_e7 >> ANCHOR_SHIFT);
    }

    /// How far along its guide it has come.
    pub fn along_m(&self) -> f32 {
        self.wide(2) as f32 * 16.0
    }

    pub fn set_along_m(&mut self, along_m: f32) {
        self.set_wide(2, (along_m / 16.0 + 0.5) as i32);
    }

    /// Whether any of the flags is set.
    pub fn has(&self, flags: u16) -> bool {
        self.flags & flags != 0
    }

    pub fn set(&mut self, flags: u16, on: bool) {
        self.flags = if on { self.flags | flags } else { self.flags & !flags };
    }

    pub fn heading(&self) -> u8 {
        (self.flags & flag::HEADING) as u8
    }

    /// Appends what serialising it gives.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        write_shorts(&Lanes::from(*self), out);
    }

    /// Appends a mask of the lanes that differ in `new`, and then each difference.
    pub fn write_change(&self, new: &Self, out: &mut Vec<u8>) {
        let (old, new) = (Lanes::from(*self), Lanes::from(*new));
        let mut mask = (0..LANES).fold(0, |mask, at| mask | u32::from(old[at] != new[at]) << at);
        write_number(mask.into(), out);
        while mask != 0 {
            let at = mask.trailing_zeros() as usize;
            let change = new[at].wrapping_sub(old[at]) as i16;
            write_number(u64::from((change << 1 ^ change >> 15) as u16), out);
            mask &= mask - 1;
        }
    }

    pub fn read_change(&mut self, input: &mut &[u8]) {
        let lanes: &mut Lanes = bytemuck::cast_mut(self);
        let mut mask = read_number(input);
        while mask != 0 {
            let (lane, folded) = (&mut lanes[mask.trailing_zeros() as usize], read_number(input));
            *lane = lane.wrapping_add((folded >> 1 ^ (folded & 1).wrapping_neg()) as u16);
            mask &= mask - 1;
        }
    }
}

#[inline]
pub(super) fn read_number(input: &mut &[u8]) -> u32 {
    let (number, rest) = postcard::take_from_bytes(input).expect("an outcome is whole");
    *input = rest;
    number
}
