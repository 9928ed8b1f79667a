//! What is kept of each vehicle, and the few bytes that tell a copy how it changed.

use bytemuck::{Pod, Zeroable};
use convoy_core::geo::{LON_E7_MAX, wrap_lon};
use convoy_core::{Millis, Point};

use crate::model::{FLOW_BITS, Flow, HABIT_TRIPS, Model};

/// An anchor's unit of latitude and longitude is 2^10 of a point's: about 11 m.
const ANCHOR_SHIFT: u32 = 10;
const LANES: usize = size_of::<State>() / 2;
type Lanes = [u16; LANES];
pub(super) const WORDS: usize = LANES / 2;

/// Tells a state from one that an earlier release left.
const CURRENT: u16 = 1 << 15;

/// A point within 360 km of the anchor: the low halves of its coordinates, in the anchor's units.
type Nearby = [u16; 2];

/// The sums over a run of moves at an unusual pace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Run {
    pub took_s: u16,
    pub usual_s: u16,
    pub variance_s2: u16,
    /// The time that a slow area accounts for.
    pub excused_s: u16,
}

/// An outcome changes it in *lanes* of 16 bits. Those of earlier releases may still be in a shard's log,
/// so the anchor, the flags, the two times and the streak keep their lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct State {
    /// The low halves of the anchor, where the vehicle last moved to.
    low: Nearby,
    /// The headings of its last move and, from bit 4, those at its fork. Then its [`note`]s.
    headings: u16,
    pub flags: u16,
    /// The flow that it follows, or 0. Above that, how many of its trips must have gone the same way.
    guide: u32,
    /// How long it has been seen at its anchor.
    pub still_s: u16,
    /// How long it has had no position.
    pub missed_s: u16,
    /// Where it last kept to a usual road, while it is off them.
    fork: Nearby,
    /// How far it has since driven back towards there.
    pub retreat_m: u16,
    /// The moves since then. While it is parked: by how many the looks at which its position was pinned
    /// lead those at which it was not.
    pub streak: u16,
    /// Once it has been reported, its moves in a row with its company.
    pub return_looks: u8,
    /// Whether a closure has excused its leaving them.
    pub excused: u8,
    /// The hash of its declared destination when the guide was chosen.
    pub bound_for: u16,
    /// How far it has lately driven on no street that the fleet knows.
    pub uncharted_m: u16,
    high: [u16; 2],
    /// [`CURRENT`], in a lane that earlier releases kept small.
    version: u16,
    /// Where its trip started. Earlier releases kept the ID of a place in the latitude's lanes.
    pub origin: Point,
    /// While its trip is lost: when it was last seen.
    pub run: Run,
    /// Two points of its way so far, the later first.
    passed: [Nearby; 2],
    /// Its vehicle's [`convoy_core::hash_prefix`], or 0 if only an earlier release has seen that.
    pub prefix: u32,
}

/// A state, arranged so that few of its words are not zero: what every vehicle has, what a trip has, and
/// what few have.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Arranged {
    low: Nearby,
    flags: u16,
    high: [i8; 2],
    prefix: u32,
    headings: u16,
    still_s: u16,
    guide: u32,
    fork: Nearby,
    origin: Point,
    passed: [Nearby; 2],
    run: Run,
    missed_s: u16,
    streak: u16,
    retreat_m: u16,
    uncharted_m: u16,
    return_looks: u8,
    excused: u8,
    bound_for: u16,
    /// How the anchor's high lanes differ from `high`, and the version from [`CURRENT`].
    higher: [u8; 2],
    version: u16,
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
    /// Real fixes have shown that it has left its company.
    pub const STRAYED: u16 = 1 << 6;
    /// Its trip is within the bound on those that are scored.
    pub const SCORED: u16 = 1 << 7;
    pub const ROUTE_ALERT: u16 = 1 << 8;
    pub const SLOW_ALERT: u16 = 1 << 9;
    pub const FAST_ALERT: u16 = 1 << 10;
    pub const HALT_ALERT: u16 = 1 << 11;
    /// It has been seen parked, which a vehicle that appears on the move has not.
    pub const RESTED: u16 = 1 << 12;
    /// Its trip is taught in pieces, without waiting for its end.
    pub const PIECEWISE: u16 = 1 << 13;
    /// Its tracker's position mostly wandered while it was parked, or mostly stayed the same to the bit.
    pub const JITTERS: u16 = 1 << 14;
    pub const PINS: u16 = 1 << 15;
    pub const PACE_ALERT: u16 = SLOW_ALERT | FAST_ALERT | HALT_ALERT;
}

/// What else is known of a trip, in the high bits of its headings.
pub(crate) mod note {
    /// When it took its guide, its company was large enough for a detour to be reported.
    pub const SCORABLE: u16 = 1 << 8;
    /// When it set out, most trips from its origin kept to habits.
    pub const HABITUAL: u16 = 1 << 9;
    /// It has left those habits unreported, and found other company.
    pub const ASTRAY: u16 = 1 << 10;
    /// It has been reported for its route since its trail began.
    pub const REPORTED: u16 = 1 << 11;
    /// It has ended in silence, but may turn out to go on.
    pub const LOST: u16 = 1 << 12;
    /// It began on the move, after a silence in mid-road. So it may have only passed its origin.
    pub const UNDER_WAY: u16 = 1 << 13;
    /// Its latest gap was reported, and that episode ends at the next look.
    pub const UNOBSERVED: u16 = 1 << 14;
    /// It has not kept to a usual road since a silence.
    pub const RESUMED: u16 = 1 << 15;
}

fn nearby(point: Point) -> Nearby {
    [point.lat_e7, point.lon_e7].map(|e7| (e7 >> ANCHOR_SHIFT) as u16)
}

/// The point that a [`Nearby`] stands for. The globe is no whole number of a lane's periods round, so
/// one across the antimeridian is read as further off by the remainder.
pub(crate) fn onto_the_map(point: Point) -> Point {
    const REMAINDER_E7: i64 = (-2 * LON_E7_MAX as i64).rem_euclid(1 << (16 + ANCHOR_SHIFT));
    let read_e7 = i64::from(point.lon_e7);
    if read_e7.abs() < i64::from(LON_E7_MAX) + REMAINDER_E7 / 2 {
        return point;
    }
    Point { lon_e7: wrap_lon(read_e7 - read_e7.signum() * REMAINDER_E7) as i32, ..point }
}

impl State {
    pub fn parked_at(anchor: Point) -> Self {
        let mut state = Self { version: CURRENT, ..Self::zeroed() };
        state.set_anchor(anchor);
        state
    }

    /// Whether this release has made it, and it has no trip and nothing to tell.
    #[inline]
    pub fn is_at_rest(&self) -> bool {
        self.version == CURRENT
            && self.flags & (flag::TRAVELLING | flag::RESTED) == flag::RESTED
            && self.missed_s == 0
            && !self.is(note::LOST | note::UNOBSERVED)
    }

    /// A state that an earlier release left keeps its trip and its alerts, and finds its company anew.
    #[inline]
    pub fn upgraded(self, model: &Model) -> Self {
        if self.version == CURRENT {
            return self;
        }
        let Self { flags, still_s, missed_s, streak, .. } = self;
        let mut state = Self { flags, still_s, missed_s, streak, ..Self::parked_at(self.anchor()) };
        if self.has(flag::TRAVELLING) {
            let place = model.former_places.get(&(self.origin.lat_e7 as u32 & !1));
            state.set_out(place.copied().unwrap_or(self.anchor()));
            state.set(flag::SCORED, true);
            state.streak = self.has(flag::ROUTE_ALERT).into();
            state.headings = 1 << self.heading();
        }
        state
    }

    #[inline]
    pub fn with_prefix(self, prefix: u32) -> Self {
        Self { prefix, ..self }
    }

    /// Keeps the trip of a vehicle that has had no position for a while.
    pub fn lose(&mut self, now_ms: Millis) {
        self.run = bytemuck::cast(now_ms - i64::from(self.missed_s) * 1_000);
        self.note(note::LOST, true);
    }

    /// When it was last seen, if its trip is lost.
    #[inline]
    pub fn lost_since_ms(&self) -> Option<Millis> {
        (self.is(note::LOST) && self.version == CURRENT).then(|| bytemuck::cast(self.run))
    }

    /// Goes on with a lost trip.
    pub fn find_at(&mut self, anchor: Point) {
        self.set_anchor(anchor);
        (self.run, self.still_s, self.missed_s) = (Run::default(), 0, 0);
        self.note(note::LOST, false);
        self.note(note::RESUMED, true);
    }

    pub fn anchor(&self) -> Point {
        let wide =
            |at: usize| (i32::from(self.high[at]) << 16 | i32::from(self.low[at])) << ANCHOR_SHIFT;
        Point { lat_e7: wide(0), lon_e7: wide(1) }
    }

    pub fn set_anchor(&mut self, point: Point) {
        self.low = nearby(point);
        self.high = [point.lat_e7, point.lon_e7].map(|e7| (e7 >> ANCHOR_SHIFT >> 16) as u16);
    }

    /// One that is across the antimeridian comes out off the map: see [`onto_the_map`].
    fn point(&self, nearby: Nearby) -> Point {
        let by_e7 =
            |at: usize| i32::from(nearby[at].wrapping_sub(self.low[at]) as i16) << ANCHOR_SHIFT;
        Point { lat_e7: self.anchor().lat_e7 + by_e7(0), lon_e7: self.anchor().lon_e7 + by_e7(1) }
    }

    /// Starts its way afresh.
    pub fn set_out(&mut self, origin: Point) {
        (self.origin, self.fork, self.passed) = (origin, nearby(origin), [nearby(origin); 2]);
    }

    pub fn passed(&self) -> [Point; 2] {
        self.passed.map(|nearby| self.point(nearby))
    }

    pub fn pass(&mut self, point: Point) {
        self.passed = [nearby(point), self.passed[0]];
    }

    pub fn fork(&self) -> (Point, u8) {
        (self.point(self.fork), self.headings as u8 >> 4)
    }

    pub fn set_fork(&mut self, point: Point, headings: u8) {
        (self.fork, self.headings) =
            (nearby(point), self.headings & !0xf0 | u16::from(headings) << 4);
    }

    pub fn headings(&self) -> u8 {
        self.headings as u8 & 15
    }

    pub fn set_headings(&mut self, nearest: u8, all: u8) {
        self.flags = self.flags & !flag::HEADING | u16::from(nearest);
        self.headings = self.headings & !15 | u16::from(all);
    }

    pub fn is(&self, note: u16) -> bool {
        self.headings & note != 0
    }

    pub fn note(&mut self, note: u16, is: bool) {
        self.headings = self.headings & !note | if is { note } else { 0 };
    }

    pub fn guide(&self) -> Option<(Flow, u8)> {
        (self.guide != 0)
            .then_some((self.guide & ((1 << FLOW_BITS) - 1), (self.guide >> FLOW_BITS) as u8))
    }

    /// A busy guide is followed only as far as it is a habit, and not along one trip's detour.
    pub fn set_guide(&mut self, guide: Option<(Flow, u8)>) {
        self.guide = guide.map_or(0, |(flow, trips)| {
            flow | u32::from((trips / 3).clamp(1, HABIT_TRIPS)) << FLOW_BITS
        });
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

    #[inline]
    pub(super) fn to_words(self) -> [u32; WORDS] {
        bytemuck::cast(Arranged {
            low: self.low,
            flags: self.flags,
            high: self.high.map(|lane| lane as i8),
            prefix: self.prefix,
            headings: self.headings,
            still_s: self.still_s,
            guide: self.guide,
            fork: self.fork,
            origin: self.origin,
            passed: self.passed,
            run: self.run,
            missed_s: self.missed_s,
            streak: self.streak,
            retreat_m: self.retreat_m,
            uncharted_m: self.uncharted_m,
            return_looks: self.return_looks,
            excused: self.excused,
            bound_for: self.bound_for,
            higher: self.high.map(|lane| ((lane ^ lane as i8 as u16) >> 8) as u8),
            version: self.version ^ CURRENT,
        })
    }

    #[inline]
    pub(super) fn from_words(words: [u32; WORDS]) -> Self {
        let it: Arranged = bytemuck::cast(words);
        Self {
            low: it.low,
            headings: it.headings,
            flags: it.flags,
            guide: it.guide,
            still_s: it.still_s,
            missed_s: it.missed_s,
            fork: it.fork,
            retreat_m: it.retreat_m,
            streak: it.streak,
            return_looks: it.return_looks,
            excused: it.excused,
            bound_for: it.bound_for,
            uncharted_m: it.uncharted_m,
            high: [0, 1].map(|at| it.high[at] as u16 ^ u16::from(it.higher[at]) << 8),
            version: it.version ^ CURRENT,
            origin: it.origin,
            run: it.run,
            passed: it.passed,
            prefix: it.prefix,
        }
    }

    /// Appends a mask of the lanes that differ in `new`, and then each difference.
    pub fn write_change(&self, new: &Self, out: &mut Vec<u8>) {
        let (old, new) = (bytemuck::cast::<_, Lanes>(*self), bytemuck::cast::<_, Lanes>(*new));
        let mut mask = (0..LANES).fold(0, |mask, at| mask | u32::from(old[at] != new[at]) << at);
        write_number(mask, out);
        while mask != 0 {
            let at = mask.trailing_zeros() as usize;
            let change = new[at].wrapping_sub(old[at]) as i16;
            write_number(u32::from((change << 1 ^ change >> 15) as u16), out);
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

/// Reads a number of seven bits to a byte, the lowest first, as postcard writes it.
#[inline]
pub(super) fn read_number(input: &mut &[u8]) -> u32 {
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
pub(super) fn write_number(mut number: u32, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}
