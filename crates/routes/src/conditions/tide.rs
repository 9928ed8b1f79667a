//! How slow a whole area is just now: its *tide*.
//!
//! A rush hour or a snowfall slows many roads that are each too quiet to show it. So in every round
//! the vehicles that are running late are counted, by district and by how slow they are, beside a
//! sample of the rest. Odd trucks are one or two in a hundred, so an eighth is already a crowd, long
//! before it is a majority. The crowd's median is the tide, and only what is slower than that is news.
//! A district with little traffic takes the tide of its region, or else of the whole fleet.

use std::collections::BTreeMap;

use convoy_core::{Millis, Point};

use super::{Condition, Conditions, Stretch, Trouble, Votes};

/// The side of a district, a region and the world, as powers of two of a point's units. A district
/// is about 23 km from south to north, and a region 190 km.
const SHIFTS: [u32; 3] = [21, 24, 32];
/// Marks a square as an area. Below it are the scale, row, column and grade, of 12 bits each.
const AREA: u64 = 1 << 48;
/// A vehicle of grade 1 takes this many times the typical time, and each further grade a step more.
pub(crate) const LATE_FACTOR: f32 = 1.25;
const GRADE_STEP: f32 = 1.05;
/// About three times the typical time. What is slower still is a jam, which stretches show.
const GRADES: u8 = 18;
/// A crowd is so many late vehicles more than one in so many of all. A tide lasts on half that share.
const CROWD_VEHICLES: u32 = 3;
const CROWD_ONE_IN: u32 = 8;
/// An area with so many vehicles speaks for itself.
const AMPLE_VEHICLES: u32 = 100;
/// Without a crowd, a tide falls by a grade in so many rounds.
const EBB_ROUNDS: i64 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Area {
    scale: usize,
    row: u64,
    column: u64,
}

const WORLD: Area = Area { scale: 2, row: 0, column: 0 };

impl Area {
    fn district(point: Point) -> Self {
        let [row, column] =
            [point.lat_e7, point.lon_e7].map(|e7| u64::from(e7 as u32 >> SHIFTS[0]));
        Self { scale: 0, row, column }
    }

    /// A district, and the areas that it lies in.
    fn outwards(self) -> [Self; 3] {
        [0, 1, 2].map(|scale| {
            let shift = SHIFTS[scale] - SHIFTS[0];
            Self { scale, row: self.row >> shift, column: self.column >> shift }
        })
    }

    /// Where its vehicles of a grade are counted. Grade 0 is on time, and also holds the tide.
    fn key(self, grade: u8) -> Stretch {
        let area = (self.scale as u64) << 24 | self.row << 12 | self.column;
        Stretch { square: AREA | area << 12 | u64::from(grade), origin: 0 }
    }

    fn of(key: Stretch) -> Option<(Self, u8)> {
        let [grade, column, row, scale] = [0, 12, 24, 36].map(|at| key.square >> at & 0xfff);
        (key.square & AREA != 0)
            .then_some((Self { scale: scale as usize, row, column }, grade as u8))
    }
}

/// The least factor of each grade, from 1 up.
fn factors() -> impl Iterator<Item = f32> {
    std::iter::successors(Some(LATE_FACTOR), |factor| Some(factor * GRADE_STEP)).take(GRADES.into())
}

/// Of how many looks at a vehicle that is on time one is counted, with so many on a trip.
pub(crate) fn sample_looks(travelling: u64) -> u32 {
    (travelling / 1_000).clamp(1, 16) as u32
}

/// Counts vehicles at a point that take so many times the typical time.
pub(crate) fn count(point: Point, factor: f32, heads: u32) -> (Stretch, Votes) {
    let grade = factors().take_while(|&least| least <= factor).count() as u8;
    (Area::district(point).key(grade), Votes { heads, ..Votes::default() })
}

/// The counts that a district's count is also part of.
pub(super) fn wider(key: Stretch) -> impl Iterator<Item = Stretch> {
    let wider = |(area, grade): (Area, u8)| area.outwards().map(|area| area.key(grade));
    Area::of(key).map(wider).into_iter().flatten().skip(1)
}

/// The median grade of the late vehicles, if they are a crowd.
fn crowd_grade(heads: &[u32], has_tide: bool) -> Option<u8> {
    let late: u32 = heads[1..].iter().sum();
    let one_in = CROWD_ONE_IN << u32::from(has_tide);
    // A count that has overflowed gives no share.
    let is_crowd = late >= CROWD_VEHICLES + (late + heads[0]).div_ceil(one_in)
        && heads[0] < u32::from(u16::MAX);
    let mut quicker = 0;
    (1..=GRADES).filter(|_| is_crowd).find(|&grade| {
        quicker += heads[usize::from(grade)];
        2 * quicker >= late
    })
}

impl Conditions {
    /// How many times the typical time the crowd around a point takes, if there is one.
    pub fn tide(&self, point: Point, now_ms: Millis) -> Option<f32> {
        let areas = Area::district(point).outwards().into_iter();
        let grade = |area: &Condition| area.lead[Trouble::Slow as usize];
        let speaking = areas
            .filter_map(|area| self.get(area.key(0), now_ms))
            .find(|area| grade(area) > 0 || u32::from(area.heads[1]) >= AMPLE_VEHICLES)?;
        factors().nth(usize::from(grade(speaking)).checked_sub(1)?)
    }

    /// Sets the tides from the counts of the round before, unless this round has begun already.
    pub(super) fn turn_tides(&mut self, now_ms: Millis, round: i64) {
        if self.stretches.get(&WORLD.key(0)).is_some_and(|world| world.round == round) {
            return;
        }
        let mut areas = BTreeMap::from([(WORLD, [0; GRADES as usize + 1])]);
        for (key, condition) in &self.stretches {
            if let Some((area, grade)) = Area::of(*key) {
                let heads = if condition.round == round - 1 { condition.heads[0] } else { 0 };
                areas.entry(area).or_default()[usize::from(grade)] = u32::from(heads);
            }
        }
        for (area, heads) in areas {
            let condition = self.stretches.entry(area.key(0)).or_default();
            let tide = &mut condition.lead[Trouble::Slow as usize];
            let ebbed = tide.saturating_sub(u8::from(round % EBB_ROUNDS == 0));
            *tide = crowd_grade(&heads, *tide > 0).unwrap_or(ebbed);
            if *tide > 0 || heads.iter().any(|&count| count > 0) || area == WORLD {
                condition.count(0, round);
                condition.heard_ms = now_ms;
            }
        }
    }
}
