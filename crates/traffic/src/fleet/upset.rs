//! Rush hours and closures: trouble that every trip on a road meets.
//!
//! Each takes the same hour of every eight, by the clock, and hits the trips that leave in it.

use convoy_core::Millis;

use super::anomaly::Ground;
use super::pair::{Pair, Run, STOP_S_MIN};
use crate::Upset;
use crate::dice::Dice;
use crate::options::Recipe;
use crate::path::Path;
use crate::roads::Roads;

const HOUR_MS: Millis = 3_600_000;
const CYCLE_HOURS: usize = 8;
/// From 07:00, 15:00 and 23:00 UTC.
const RUSH_HOUR: usize = 7;
const RUSH_STRETCH: f64 = 1.7;
/// What a delayed trip leaves of the stop after it, at least.
const CUT_STOP_S: f64 = STOP_S_MIN / 2.0;

/// One depot's.
pub struct Upsets {
    rush_hour: Option<usize>,
    /// The pairs whose first path closes: each with the hour, and the way round from the depot.
    closures: Vec<(usize, usize, Path)>,
}

impl Upsets {
    pub fn new(roads: &dyn Roads, pairs: &[Pair], recipe: &Recipe, dice: Dice) -> Self {
        let closure = |(at, pair): (usize, &Pair)| {
            let mut dice = dice.branch(at as u64);
            let hour = dice.chance(recipe.closure_share).then(|| dice.below(CYCLE_HOURS))?;
            let run = Run { homeward: false, path: 0, ..pair.run(dice, 0) };
            let ground = Ground { roads, pair, pairs, run };
            let fits = |path: &Path| path.duration_s() < pair.room_s() - CUT_STOP_S;
            Some((at, hour, ground.detours(dice).find(fits)?))
        };
        Self {
            rush_hour: dice.about("rush").chance(recipe.rush_share).then_some(RUSH_HOUR),
            closures: pairs.iter().enumerate().filter_map(closure).collect(),
        }
    }

    /// What becomes of a pair's trip in the turn that starts at an instant, and its outward path.
    #[inline]
    pub fn apply<'a>(
        &'a self,
        (at, pair): (usize, &'a Pair),
        run: &mut Run,
        turn_start_ms: Millis,
    ) -> (&'a Path, Option<Upset>) {
        let usual = &pair.paths[run.path];
        if self.rush_hour.is_none() && self.closures.is_empty() {
            return (usual, None);
        }
        let hour = turn_start_ms.div_euclid(HOUR_MS).rem_euclid(CYCLE_HOURS as i64) as usize;
        let closed =
            self.closures.iter().find(|closure| (closure.0, closure.1, 0) == (at, hour, run.path));
        let (path, upset, stretch) = match closed {
            Some((_, _, bypass)) => (bypass, Upset::Closure, 1.0),
            None if self.rush_hour == Some(hour) => (usual, Upset::RushHour, RUSH_STRETCH),
            None => return (usual, None),
        };
        run.stretch = (run.stretch * stretch).min((pair.room_s() - CUT_STOP_S) / path.duration_s());
        (path, Some(upset))
    }
}
