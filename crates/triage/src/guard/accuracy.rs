//! Holds an `exit` or a `corridor` against the accuracy that its fixes state. Only the archive has that, so it is read
//! for those that seem to have left, within the same slice.
//!
//! An `entry` is not held so. A thief soon gets further out than any accuracy, but may stay in a small zone for good.

use std::f64::consts::TAU;

use convoy_core::evidence::{Ask, SECOND_MS, Tracks};
use convoy_core::{Fix, Millis, Point};

use super::exit::Exits;
use super::memo::Memo;
use super::rule::Finding::Broken;
use super::scene::Scene;
use super::sides::Sides;
use super::{Breach, Inquiry, corridor};
use crate::machine::Round;

/// A fix's circle is tried at so many places, on each of so many rings.
const SPOKES: u32 = 16;
const RINGS: u32 = 4;

/// What a rule knew when it was broken. The plan may have ended by the slice's end.
pub enum Bounds {
    Zones(Exits),
    Corridors(Sides),
}

/// A breach that the fixes' places alone would raise.
pub struct Leaving {
    pub(super) breach: Breach,
    /// The time of the fix that showed it.
    pub(super) seen_ms: Millis,
    pub(super) bounds: Bounds,
    /// Through the slice's end.
    pub(super) track: Vec<Fix>,
}

/// Places all over the circle of a fix's accuracy, if it states one.
pub(super) fn circle(fix: &Fix) -> impl Iterator<Item = Point> {
    let rings = fix.accuracy_m().into_iter().flat_map(|accuracy_m| {
        (1..=RINGS).map(move |ring| f64::from(accuracy_m) * f64::from(ring) / f64::from(RINGS))
    });
    rings.flat_map(move |radius_m| {
        (0..SPOKES).map(move |spoke| {
            let (north, east) = (TAU * f64::from(spoke) / f64::from(SPOKES)).sin_cos();
            fix.point.moved_m([east, north].map(|it| it * radius_m))
        })
    })
}

/// Whether a fix may have been in a zone, by the accuracy that it states. A zone may be too small
/// for the rings to find it, so the place where the vehicle was secured is tried too.
pub(super) fn may_be_in(scene: &Scene, zone: &str, fix: &Fix, secured_at: Option<Point>) -> bool {
    let Some(accuracy_m) = fix.accuracy_m().map(f64::from) else { return false };
    let secured_at = secured_at.filter(|it| it.distance_m(fix.point) <= accuracy_m);
    secured_at.into_iter().chain(circle(fix)).any(|it| scene.holds(zone, it))
}

impl Round {
    pub(super) fn inquire_into_exits(&mut self) {
        let all = std::mem::take(&mut self.patrol.exits);
        let Some(first_ms) = all.iter().map(|it| it.breach.2.time_ms).min() else { return };
        // The first fix outside may be from before a sleep. That one's accuracy is not worth the search.
        let from_ms =
            first_ms.max(self.end_ms() - 2 * self.settings.gap_ms_max - self.settings.slice_ms);
        // Only a whole second is thinned as it was for the guard.
        let from_ms = from_ms - from_ms.rem_euclid(SECOND_MS);
        let (times_ms, vehicles) =
            (from_ms..self.end_ms(), all.iter().map(|it| it.breach.0.clone()).collect());
        let ask =
            Ask { slice: self.slice, times_ms, vehicles, with_speeds: true, ..Ask::default() };
        self.patrol.inquiries.push((Inquiry::Exits(all), ask));
    }

    /// A fix that the answer lacks states no accuracy, so a read that fails hides no exit.
    pub(super) fn take_exits(&mut self, all: Vec<Leaving>, stated: &Tracks) {
        for mut leaving in all {
            let mut has_vague = false;
            for fix in stated
                .get(&leaving.breach.0)
                .into_iter()
                .flatten()
                .filter(|it| it.accuracy_m().is_some())
            {
                if let Ok(index) = leaving.track.binary_search_by_key(&fix.time_ms, |it| it.time_ms)
                {
                    (leaving.track[index], has_vague) = (*fix, true);
                }
            }
            let breach = if has_vague { self.sure_exit(leaving) } else { Some(leaving.breach) };
            breach.into_iter().for_each(|it| self.raise_once(it));
        }
    }

    /// Judges the slice's fixes again, from the one that showed it.
    fn sure_exit(
        &self,
        Leaving { breach: (vehicle, rule, ..), seen_ms, mut bounds, track }: Leaving,
    ) -> Option<Breach> {
        let orders = self.orders(&vehicle);
        let memo = Memo::new(&track);
        let end = Scene { memo: Some(&memo), ..Scene::new(self, &orders, &track) };
        for (index, fix) in track.iter().enumerate().filter(|it| it.1.time_ms >= seen_ms) {
            let scene = Scene { now_ms: fix.time_ms, track: &track[..=index], ..end };
            let finding = match &mut bounds {
                Bounds::Zones(exits) => exits.judge_again(&scene),
                Bounds::Corridors(alerts) => alerts.new_breach(&scene, corridor::see(&scene)),
            };
            if let Some(Broken(first, words)) = finding {
                return Some((vehicle, rule, Fix::new(first.time_ms, first.point), words));
            }
        }
        None
    }
}
