//! What is kept of each vehicle.

use bytemuck::{Pod, Zeroable};
use convoy_core::geo::{LON_E7_MAX, wrap_lon};
use convoy_core::{Millis, Point};

use crate::model::{FLOW_BITS, Flow, HABIT_TRIPS, Model};

/// An anchor's unit of latitude and longitude is 2^10 of a point's: about 11 m.
const ANCHOR_SHIFT: u32 = 10;
pub(super) const WORDS: usize = size_of::<State>() / size_of::<u32>();

/// A point within 360 km of the anchor: the low halves of its coordinates, in the anchor's units.
pub(crate) type Nearby = [u16; 2];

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

/// Its fields are in the order of how many vehicles have them, since the zeros at its end are not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct State {
    /// The low halves of the anchor, where the vehicle last moved to.
    pub low: Nearby,
    pub flags: u16,
    pub high: [i8; 2],
    /// Its vehicle's [`convoy_core::hash_prefix`], or 0 if only an earlier release has seen that.
    pub prefix: u32,
    /// The moves since its fork. While it is parked: by how many the looks at which its position was pinned
    /// lead those at which it was not.
    pub streak: u16,
    /// The headings of its last move and, from bit 4, those at its fork. Then its [`note`]s.
    pub headings: u16,
    /// See [`Self::origin`].
    pub origin_low: Nearby,
    /// Two points of its way so far, the later first.
    pub passed: [Nearby; 2],
    /// How long it has been seen at its anchor.
    pub still_s: u16,
    /// How long it has had no position.
    pub missed_s: u16,
    /// The flow that it follows, or 0. Above that, how many of its trips must have gone the same way.
    pub guide: u32,
    /// While its trip is lost: when it was last seen.
    pub run: Run,
    /// Where it last kept to a usual road, while it is off them.
    pub fork: Nearby,
    /// How far it has since driven back towards there.
    pub retreat_m: u16,
    /// How far it has lately driven on no street that the fleet knows.
    pub uncharted_m: u16,
    /// Once it has been reported, its moves in a row with its company.
    pub return_looks: u8,
    /// Whether a closure has excused its leaving them.
    pub excused: u8,
    /// The hash of its declared destination when the guide was chosen.
    pub bound_for: u16,
    /// The origin's other bits, as far as they differ from the anchor's. They seldom do.
    pub origin_rest: [u16; 2],
    /// Not 0 if release 0.3.0 or an earlier one left it. It fits in the low half.
    pub outdated: u32,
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

#[inline]
fn nearby(point: Point) -> Nearby {
    [point.lat_e7, point.lon_e7].map(|e7| (e7 >> ANCHOR_SHIFT) as u16)
}

/// The point that a [`Nearby`] stands for. The globe is no whole number of a lane's periods round, so
/// one across the antimeridian is read as further off by the remainder.
#[inline]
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
        let mut state = Self::zeroed();
        state.set_anchor(anchor);
        state
    }

    /// Whether this release has made it, and it has no trip and nothing to tell.
    #[inline]
    pub fn is_parked(&self) -> bool {
        self.outdated == 0 && !self.has(flag::TRAVELLING) && !self.is(note::LOST | note::UNOBSERVED)
    }

    /// A state that an earlier release left keeps its trip and its alerts, and finds its company anew.
    #[inline]
    pub fn upgraded(self, model: &Model) -> Self {
        if self.outdated == 0 {
            return self;
        }
        let Self { flags, still_s, missed_s, streak, .. } = self;
        let mut state = Self { flags, still_s, missed_s, streak, ..Self::parked_at(self.anchor()) };
        if self.has(flag::TRAVELLING) {
            let place = model.former_places.get(&(self.origin().lat_e7 as u32 & !1));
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
        (self.is(note::LOST) && self.outdated == 0).then(|| bytemuck::cast(self.run))
    }

    /// Goes on with a lost trip.
    pub fn find_at(&mut self, anchor: Point) {
        self.set_anchor(anchor);
        (self.run, self.still_s, self.missed_s) = (Run::default(), 0, 0);
        self.note(note::LOST, false);
        self.note(note::RESUMED, true);
    }

    #[inline]
    pub fn anchor(&self) -> Point {
        let wide =
            |at: usize| (i32::from(self.high[at]) << 16 | i32::from(self.low[at])) << ANCHOR_SHIFT;
        Point { lat_e7: wide(0), lon_e7: wide(1) }
    }

    #[inline]
    pub fn set_anchor(&mut self, point: Point) {
        self.low = nearby(point);
        let high = [point.lat_e7, point.lon_e7].map(|e7| (e7 >> ANCHOR_SHIFT >> 16) as i8);
        if high != self.high {
            let origin = self.origin();
            self.high = high;
            self.set_origin(origin);
        }
    }

    /// What [`Self::origin_rest`] is the difference from. Without a trip, the origin is all zeros.
    #[inline]
    fn usual_origin_rest(&self) -> [u16; 2] {
        self.high.map(|high| if self.origin_low == [0; 2] { 0 } else { high as u16 & 63 })
    }

    /// Where its trip started. Earlier releases kept the ID of a place as the latitude.
    #[inline]
    pub fn origin(&self) -> Point {
        let usual = self.usual_origin_rest();
        let e7 = |at: usize| {
            let rest = u32::from(self.origin_rest[at] ^ usual[at]);
            (rest << 16 | u32::from(self.origin_low[at])).rotate_left(ANCHOR_SHIFT) as i32
        };
        Point { lat_e7: e7(0), lon_e7: e7(1) }
    }

    pub fn set_origin(&mut self, origin: Point) {
        self.origin_low = nearby(origin);
        let usual = self.usual_origin_rest();
        let rest = |e7: i32| ((e7 as u32).rotate_right(ANCHOR_SHIFT) >> 16) as u16;
        self.origin_rest = [rest(origin.lat_e7) ^ usual[0], rest(origin.lon_e7) ^ usual[1]];
    }

    /// One that is across the antimeridian comes out off the map: see [`onto_the_map`].
    #[inline]
    fn point(&self, nearby: Nearby) -> Point {
        let by_e7 =
            |at: usize| i32::from(nearby[at].wrapping_sub(self.low[at]) as i16) << ANCHOR_SHIFT;
        Point { lat_e7: self.anchor().lat_e7 + by_e7(0), lon_e7: self.anchor().lon_e7 + by_e7(1) }
    }

    /// Starts its way afresh.
    pub fn set_out(&mut self, origin: Point) {
        self.set_origin(origin);
        (self.fork, self.passed) = (nearby(origin), [nearby(origin); 2]);
    }

    #[inline]
    pub fn passed(&self) -> [Point; 2] {
        self.passed.map(|nearby| self.point(nearby))
    }

    #[inline]
    pub fn pass(&mut self, point: Point) {
        self.passed = [nearby(point), self.passed[0]];
    }

    pub fn fork(&self) -> (Point, u8) {
        (self.point(self.fork), self.headings as u8 >> 4)
    }

    #[inline]
    pub fn set_fork(&mut self, point: Point, headings: u8) {
        (self.fork, self.headings) =
            (nearby(point), self.headings & !0xf0 | u16::from(headings) << 4);
    }

    /// The same without a fork that nothing will read: a look that finds no streak sets it first.
    #[inline]
    pub fn without_idle_fork(mut self) -> Self {
        if self.streak == 0 {
            self.set_fork(Point::default(), 0);
        }
        self
    }

    #[inline]
    pub fn headings(&self) -> u8 {
        self.headings as u8 & 15
    }

    #[inline]
    pub fn set_headings(&mut self, nearest: u8, all: u8) {
        self.flags = self.flags & !flag::HEADING | u16::from(nearest);
        self.headings = self.headings & !15 | u16::from(all);
    }

    #[inline]
    pub fn is(&self, note: u16) -> bool {
        self.headings & note != 0
    }

    #[inline]
    pub fn note(&mut self, note: u16, is: bool) {
        self.headings = self.headings & !note | if is { note } else { 0 };
    }

    #[inline]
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
    #[inline]
    pub fn has(&self, flags: u16) -> bool {
        self.flags & flags != 0
    }

    #[inline]
    pub fn set(&mut self, flags: u16, on: bool) {
        self.flags = if on { self.flags | flags } else { self.flags & !flags };
    }

    #[inline]
    pub fn heading(&self) -> u8 {
        (self.flags & flag::HEADING) as u8
    }

    #[inline]
    pub(super) fn to_words(self) -> [u32; WORDS] {
        bytemuck::cast(self)
    }
}
