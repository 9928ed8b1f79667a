//! The roads on which everyone is in the same trouble just now: a jam, a rush hour or a closure.
//!
//! Vehicles are the witnesses. One that is late, early or forced off its route votes for the stretch
//! of road concerned, once, and one that passes there as usual votes against. A stretch is listed
//! only while the votes for it lead, so a lone slow truck leaves no trace on a busy road, and the
//! table grows with the trouble and the area covered. Votes are sums, which any order gives alike.
//! A rush hour slows roads that are each too quiet to show it, which is the job of `tide`.

pub(crate) mod tide;

use convoy_core::geo::{METRES_PER_E7, cos_lat};
use convoy_core::{Millis, Point};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::lesson::{Lesson, LessonAnnex};
use crate::plane;

/// The sides of a stretch's square, and of one that marks a way round.
const MARK_E7: i32 = CELL_E7 / 2;
const CELL_E7: i32 = (700.0 / METRES_PER_E7) as i32;
/// Marks a square as part of a way round, in any direction.
const BYPASS: u64 = 1 << 49;
/// Marks a square in which vehicles are stranded. Their number is its lead for slowness.
const STRANDING: u64 = 1 << 51;
/// The lead that makes a trouble everyone's: a vehicle's own vote, and two more.
const SHARED_LEAD: i32 = 3;
/// But until one of them has been reported, it takes so many: a few may be in it together.
const UNREPORTED_LEAD: i32 = 5;
/// The lead is capped, so that a few ordinary passes clear a road again.
const LEAD_MAX: i32 = 8;
/// So many vehicles standing on one stretch are a queue.
const QUEUE_VEHICLES: u32 = 5;
/// An outage silences so many trips in one round, and one in so many more.
const OUTAGE_TRIPS: u64 = 1_000;
const OUTAGE_ONE_IN: u64 = 8;
/// A stretch is forgotten this long after the last vote for it.
const MEMORY_MS: Millis = 25 * 60_000;
/// A closure lasts longer than a jam, and it may be long until the next vehicle comes.
const AVOIDED_MEMORY_MS: Millis = 40 * 60_000;
/// A stranded vehicle may stand all night.
const STRANDED_MEMORY_MS: Millis = 12 * 3_600_000;
/// A fleet of 2M lists over 100,000, and a full table would turn new jams away.
const STRETCHES_MAX: usize = 1 << 20;

/// One direction of travel in one square of the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Stretch {
    square: u64,
    /// Always 0, but in what earlier releases stored.
    origin: u32,
}

/// A square's row and column, with two bits to spare below them.
#[inline]
fn square(point: Point, side_e7: i32) -> u64 {
    let row = point.lat_e7.div_euclid(side_e7);
    let squeeze = cos_lat(f64::from(row) * f64::from(side_e7)) / f64::from(side_e7);
    let column = ((f64::from(point.lon_e7) + 1.8e9) * squeeze) as u64;
    u64::from(row as u16) << 20 | column << 2
}

impl Stretch {
    /// No road: its heads count the vehicles that have left their company anywhere, habitual or not.
    pub fn strays(is_habitual: bool) -> Self {
        Self { square: 1 << 50 | u64::from(is_habitual), origin: 0 }
    }

    /// No road: its heads count the trips that silence will end at their next look.
    pub fn silences() -> Self {
        Self { square: 1 << 50 | 2, origin: 0 }
    }

    #[inline]
    pub fn new(point: Point, heading: u8) -> Self {
        Self { square: square(point, CELL_E7) | u64::from(heading), origin: 0 }
    }

    /// The square of a point, as part of a way round that a vehicle was reported for.
    pub fn bypass(point: Point) -> Self {
        Self { square: BYPASS | square(point, MARK_E7), origin: 0 }
    }

    /// The square of a point, as a place where vehicles are stranded.
    pub fn stranding(point: Point) -> Self {
        Self { square: STRANDING | square(point, MARK_E7), origin: 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    Slow,
    Fast,
    Avoided,
    /// It is reported apart, but shares its lead with slowness.
    Standing,
}

impl Trouble {
    fn lead(self) -> usize {
        (if self == Self::Standing { Self::Slow } else { self }) as usize
    }

    fn bit(self) -> u8 {
        1 << self as u8
    }
}

/// What witnesses said of one stretch in one slice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Votes {
    /// By [`Trouble`]: those for, less those against.
    pub lead: [i32; 3],
    /// The vehicles that stand on a stretch, or that are counted in an area.
    pub heads: u32,
    /// The troubles for which a witness has been reported, a bit for each. Release 0.3.0 stored a speed here.
    pub reported: u8,
}

impl Votes {
    pub fn of(trouble: Trouble, count: i32) -> Self {
        let mut votes = Self::default();
        votes.lead[trouble as usize] = count;
        votes
    }

    pub fn of_report(trouble: Trouble) -> Self {
        Self { reported: trouble.bit(), ..Self::default() }
    }
}

/// Sorts votes and adds up those on the same stretch.
pub(crate) fn tally(votes: &mut Vec<(Stretch, Votes)>) {
    votes.sort_unstable_by_key(|(stretch, _)| *stretch);
    votes.dedup_by(|(stretch, more), (kept, sum)| {
        if stretch == kept {
            sum.lead = [0, 1, 2].map(|at| sum.lead[at] + more.lead[at]);
            sum.heads += more.heads;
            sum.reported |= more.reported;
        }
        stretch == kept
    });
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    lead: [u8; 3],
    reported: u8,
    /// The vehicles counted in the latest two rounds of looks.
    heads: [u16; 2],
    round: i64,
    heard_ms: Millis,
}

impl Condition {
    pub fn is_suspected(&self, trouble: Trouble) -> bool {
        self.lead[trouble as usize] > 0
    }

    fn is_remembered(&self, stretch: Stretch, now_ms: Millis) -> bool {
        let memory_ms = if stretch.square & STRANDING != 0 {
            STRANDED_MEMORY_MS
        } else if self.is_suspected(Trouble::Avoided) {
            AVOIDED_MEMORY_MS
        } else {
            MEMORY_MS
        };
        now_ms - self.heard_ms <= memory_ms
    }

    fn count(&mut self, more: u32, round: i64) {
        let [now, before] = match round - self.round {
            0 => self.heads,
            1 => [0, self.heads[0]],
            _ => [0, 0],
        };
        let more = more.try_into().unwrap_or(u16::MAX);
        (self.heads, self.round) = ([now.saturating_add(more), before], round);
    }

    fn has_queue(&self, round: i64) -> bool {
        round - self.round <= 1 && u32::from(self.heads[0].max(self.heads[1])) >= QUEUE_VEHICLES
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Conditions {
    stretches: FxHashMap<Stretch, Condition>,
}

impl Conditions {
    #[inline]
    pub fn get(&self, stretch: Stretch, now_ms: Millis) -> Option<&Condition> {
        self.stretches.get(&stretch).filter(|condition| condition.is_remembered(stretch, now_ms))
    }

    /// Whether several vehicles have had the trouble there.
    pub fn is_shared(&self, stretch: Stretch, trouble: Trouble, now_ms: Millis) -> bool {
        self.get(stretch, now_ms)
            .is_some_and(|it| i32::from(it.lead[trouble.lead()]) >= SHARED_LEAD)
    }

    /// Whether the trouble there is no news: one of those who had it was reported, or they are many.
    pub fn is_old_news(&self, stretch: Stretch, trouble: Trouble, now_ms: Millis) -> bool {
        self.get(stretch, now_ms).is_some_and(|it| {
            it.reported & trouble.bit() != 0
                || i32::from(it.lead[trouble.lead()]) >= UNREPORTED_LEAD
        })
    }

    /// By how many the vehicles that have avoided a stretch lead those that have passed.
    pub fn avoiders(&self, stretch: Stretch, now_ms: Millis) -> u8 {
        self.get(stretch, now_ms).map_or(0, |condition| condition.lead[Trouble::Avoided as usize])
    }

    /// How many vehicles have lately been stranded in the four squares nearest a point.
    pub fn stranded(&self, point: Point, now_ms: Millis) -> u32 {
        const BY_M: f32 = (MARK_E7 as f64 * METRES_PER_E7 / 2.0) as f32;
        let spots = [[-BY_M, -BY_M], [BY_M, -BY_M], [-BY_M, BY_M], [BY_M, BY_M]];
        let squares = spots.map(|spot| Stretch::stranding(plane::point(point, spot)));
        let distinct = (0..4).filter(|&at| !squares[..at].contains(&squares[at]));
        let listed = distinct.filter_map(|at| self.get(squares[at], now_ms));
        listed.map(|it| u32::from(it.lead[Trouble::Slow as usize])).sum()
    }

    /// Whether so many of the trips under way end in silence in this round that the network must be at fault.
    pub fn has_outage(&self, travelling: u64, round: i64) -> bool {
        let least = (OUTAGE_TRIPS + travelling / OUTAGE_ONE_IN).min(u16::MAX.into());
        let counted = self.stretches.get(&Stretch::silences());
        let before = |it: &Condition| it.heads.get((it.round + 1 - round) as usize).copied();
        counted.and_then(before).is_some_and(|trips| u64::from(trips) >= least)
    }

    pub fn has_queue(&self, stretch: Stretch, now_ms: Millis, round: i64) -> bool {
        self.get(stretch, now_ms).is_some_and(|condition| condition.has_queue(round))
    }

    /// Takes a slice's tallied votes. In one round, every vehicle is looked at once.
    pub fn learn(&mut self, lesson: &Lesson, now_ms: Millis, round: i64) {
        self.stretches.retain(|&stretch, condition| {
            condition.is_remembered(stretch, now_ms)
                && (condition.lead != [0; 3] || round - condition.round <= 1)
        });
        self.turn_tides(now_ms, round);
        for (stretch, votes) in &lesson.votes {
            for stretch in std::iter::once(*stretch).chain(tide::wider(*stretch)) {
                self.add(stretch, votes, now_ms, round, lesson);
            }
        }
    }

    fn add(
        &mut self,
        stretch: Stretch,
        votes: &Votes,
        now_ms: Millis,
        round: i64,
        lesson: &Lesson,
    ) {
        let LessonAnnex { rules, reach, .. } = lesson.annex;
        let is_for = votes.heads > 0 || votes.lead.iter().any(|&lead| lead > 0);
        // Marked ways and places leave room for the rest.
        let room = if stretch.square & (BYPASS | STRANDING) != 0 {
            STRETCHES_MAX / 2
        } else {
            STRETCHES_MAX
        };
        if !self.stretches.contains_key(&stretch)
            && (!is_for || self.stretches.len() >= reach.times(room))
        {
            return;
        }
        let condition = self.stretches.entry(stretch).or_default();
        for (lead, more) in condition.lead.iter_mut().zip(votes.lead).filter(|(_, more)| *more != 0)
        {
            *lead = (i32::from(*lead) + more).clamp(0, LEAD_MAX) as u8;
        }
        if rules.keep_reports() {
            // A report stands for as long as its trouble does.
            let troubles = [Trouble::Slow, Trouble::Fast, Trouble::Avoided, Trouble::Standing];
            let lasting = troubles.into_iter().filter(|it| condition.lead[it.lead()] > 0);
            condition.reported =
                (condition.reported | votes.reported) & lasting.map(Trouble::bit).sum::<u8>();
        }
        if is_for {
            condition.heard_ms = now_ms;
        }
        if votes.heads > 0 {
            condition.count(votes.heads, round);
        }
    }
}
