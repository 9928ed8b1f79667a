//! Two trackers under one ID, as on a tractor and its trailer, or when thieves leave a clone behind.
//!
//! Once they part, each fix of the slower one looks wild, and the other rules forgive it. Wild fixes are scattered,
//! but these lie on a track of their own.

use convoy_core::rest::SAME_PLACE_M;
use convoy_core::{Fix, Millis};
use serde::{Deserialize, Serialize};

use super::presence::{STRAY_PART, reckoned};
use super::rule::Finding::{self, Broken};
use super::scene::{Scene, WILD_MS};
use super::track::is_jerk;

/// A reflection throws a fix about this far at most, and may do so to one place again and again.
const THROWN_M: f64 = 300.0;
/// Two fixes give a course, and two more bear it out.
const SPIKES_MIN: usize = 4;
/// A second track has ended after so long without a fix.
const ENDED_MS: Millis = 600_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Twin {
    /// The last few fixes that lay far from both of their neighbours, and on one course.
    spikes: Vec<Fix>,
    /// When those last were enough, while its alert is open.
    seen_ms: Option<Millis>,
}

/// Whether a vehicle that stands or keeps its course gives these fixes.
fn is_on_course([first, second]: &[Fix; 2], third: &Fix) -> bool {
    let expected = reckoned(first, second, third);
    let stray_m = SAME_PLACE_M + STRAY_PART * second.point.distance_m(expected);
    !is_jerk(second, third) && expected.distance_m(third.point) <= stray_m
}

impl Twin {
    pub fn is_raised(&self) -> bool {
        self.seen_ms.is_some()
    }

    /// Takes a fix, which shows whether the one before it is a spike. Gives a breach that no alert tells of.
    pub fn follow(&mut self, scene: &Scene) -> Option<Finding> {
        let [before, fix, after] = scene.track.last_chunk()?;
        let has_ended = |time_ms: Millis| after.time_ms - time_ms > ENDED_MS;
        self.seen_ms.take_if(|it| has_ended(*it));
        if self.spikes.last().is_some_and(|it| has_ended(it.time_ms)) {
            self.spikes.clear();
        }
        let away_m = fix.point.distance_m(before.point).min(fix.point.distance_m(after.point));
        let is_spike = away_m > THROWN_M && before.point.distance_m(after.point) < away_m / 2.0;
        if !is_spike || self.is_of_last_spike(before, fix) {
            return None;
        }
        if self.spikes.last_chunk().is_some_and(|it| !is_on_course(it, fix)) {
            self.spikes.drain(..self.spikes.len() - 1);
        }
        self.spikes.push(*fix);
        if self.spikes.len() < SPIKES_MIN {
            return None;
        }
        self.spikes.remove(0);
        let is_news = scene.is_guarded() && self.seen_ms.replace(fix.time_ms).is_none();
        let words = || format!("two trackers seem to have its ID, {:.1} km apart", away_m / 1e3);
        is_news.then(|| Broken(*fix, words()))
    }

    /// Whether a spike is of the same burst as the last, or is only the way back from that.
    /// If both trackers have one rate, every fix is a spike, and only one tracker's are followed.
    fn is_of_last_spike(&self, before: &Fix, fix: &Fix) -> bool {
        let Some(last) = self.spikes.last() else { return false };
        let is_soon = |it: &Fix| it.time_ms - last.time_ms < WILD_MS;
        let away_m = |it: &Fix| it.point.distance_m(last.point);
        is_soon(fix) || (is_soon(before) && away_m(before) < away_m(fix))
    }
}
