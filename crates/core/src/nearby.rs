//! Who came near a vehicle or a place.
//!
//! A [`Search`] first keeps the fixes that are roughly near, which is cheap. Then it follows each such
//! vehicle along straight lines between its fixes, so one that passes between two reports counts too.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::evidence::{Tracks, place_at};
use crate::{Fix, Millis, Point, Vehicle};

/// How far a vehicle can get in a minute. Fixes that are further off do not end a leg that comes near.
const SLACK_M: f64 = 2_000.0;
const MINUTE_MS: Millis = 60_000;
const STEP_MS: Millis = 1_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Centre {
    Place(Point),
    /// With its track, in order and [thinned](thin).
    Vehicle(Vehicle, Vec<Fix>),
}

/// Drops the fixes of a centre's track that lie within one step of the search, which leaves at most two
/// a second. Every longer leg stays as it is.
pub fn thin(track: &[Fix]) -> Vec<Fix> {
    let mut kept = Vec::<Fix>::new();
    for (at, fix) in track.iter().enumerate() {
        let around = kept.last().zip(track.get(at + 1));
        if around.is_none_or(|(last, next)| next.time_ms - last.time_ms > STEP_MS) {
            kept.push(*fix);
        }
    }
    kept
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Nearby {
    pub centre: Centre,
    pub radius_m: f64,
    pub times_ms: Range<Millis>,
    /// Nothing is known of a vehicle between fixes that are further apart.
    pub gap_ms_max: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    pub first_ms: Millis,
    pub last_ms: Millis,
    /// The time within the radius, to the second.
    pub together_ms: Millis,
    pub nearest_m: f64,
    /// When and where it was nearest.
    pub nearest: Fix,
}

pub type Contacts = BTreeMap<Vehicle, Contact>;

impl Contact {
    /// Adds another time of the same vehicle.
    pub fn join(self, other: Self) -> Self {
        Self {
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
            together_ms: self.together_ms + other.together_ms,
            ..if other.nearest_m < self.nearest_m { other } else { self }
        }
    }
}

pub struct Search {
    question: Nearby,
    /// The times of the fixes that can matter.
    pub times_ms: Range<Millis>,
    /// For each minute of those, circles that hold every such fix: a middle, and a squared radius.
    circles: Vec<Vec<(Point, f64)>>,
}

impl Search {
    pub fn new(question: Nearby) -> Self {
        let Nearby { centre, radius_m, times_ms, gap_ms_max } = &question;
        let times_ms = times_ms.start - gap_ms_max..times_ms.end + gap_ms_max;
        let circle = |middle, own_m: f64| {
            let reach_m = own_m + radius_m + SLACK_M;
            (middle, reach_m * reach_m)
        };
        let of_minute = |from_ms: Millis| match centre {
            Centre::Place(place) => vec![circle(*place, 0.0)],
            Centre::Vehicle(_, track) => {
                let [first, end] = [from_ms - gap_ms_max, from_ms + MINUTE_MS + gap_ms_max]
                    .map(|ms| track.partition_point(|it| it.time_ms < ms));
                let mut middles = Vec::<Point>::new();
                for fix in &track[first.saturating_sub(1)..track.len().min(end + 1)] {
                    if middles.iter().all(|it| it.distance_m(fix.point) > SLACK_M / 2.0) {
                        middles.push(fix.point);
                    }
                }
                middles.into_iter().map(|it| circle(it, SLACK_M / 2.0)).collect()
            }
        };
        let circles = times_ms.clone().step_by(MINUTE_MS as usize).map(of_minute).collect();
        Self { question, times_ms, circles }
    }

    pub fn is_centre(&self, id: &[u8]) -> bool {
        matches!(&self.question.centre, Centre::Vehicle(itself, _) if itself.as_bytes() == id)
    }

    /// Whether a fix may be part of a contact.
    #[inline]
    pub fn keeps(&self, fix: &Fix) -> bool {
        self.times_ms.contains(&fix.time_ms) && {
            let circles = &self.circles[((fix.time_ms - self.times_ms.start) / MINUTE_MS) as usize];
            circles.iter().any(|(middle, m2)| {
                // Most are ruled out by their latitude, of which a unit is over a centimetre.
                let north_m = f64::from(middle.lat_e7.abs_diff(fix.point.lat_e7)) * 0.01;
                north_m * north_m <= *m2
                    && middle.distance_m2(fix.point) <= *m2
                    && !fix.is_unplaced()
            })
        }
    }

    fn centre_at(&self, time_ms: Millis) -> Option<Point> {
        let track = match &self.question.centre {
            Centre::Place(place) => return Some(*place),
            Centre::Vehicle(_, track) => track,
        };
        let next = track.partition_point(|it| it.time_ms < time_ms);
        let (from, to) = (track[..next].last(), track.get(next)?);
        let is_known =
            to.time_ms == time_ms || to.time_ms - from?.time_ms <= self.question.gap_ms_max;
        place_at(&track[next.saturating_sub(1)..=next], time_ms).filter(|_| is_known)
    }

    /// Follows a leg second by second. `to` is `from` for a fix that no other follows.
    fn along(&self, from: Fix, to: Fix) -> impl Iterator<Item = Contact> {
        let Nearby { radius_m, times_ms, .. } = &self.question;
        let span_ms =
            from.time_ms.max(times_ms.start)..to.time_ms.max(from.time_ms + 1).min(times_ms.end);
        span_ms.step_by(STEP_MS as usize).filter_map(move |time_ms| {
            let next_ms = (time_ms + STEP_MS).min(to.time_ms).min(times_ms.end);
            let (centre, place) = (self.centre_at(time_ms)?, place_at(&[from, to], time_ms)?);
            // Where it gets to in this second, as the centre sees it.
            let step = self.centre_at(next_ms).zip(place_at(&[from, to], next_ms));
            let next = step.map_or(place, |(then, next)| centre.moved_m(then.offset_m(next)));
            let nearest_m = centre.distance_to_leg_m(place, next);
            let together_ms =
                if centre.distance_m(place) <= *radius_m { next_ms - time_ms } else { 0 };
            let (nearest, last_ms) = (Fix::new(time_ms, place), time_ms + together_ms);
            (nearest_m <= *radius_m).then_some(Contact {
                first_ms: time_ms,
                last_ms,
                together_ms,
                nearest_m,
                nearest,
            })
        })
    }

    /// Looks at a leg at the times of the centre's own fixes, which may be all that is known of that.
    fn at_centres_fixes(&self, from: Fix, to: Fix) -> impl Iterator<Item = Contact> {
        let Nearby { centre, radius_m, times_ms, .. } = &self.question;
        let track = if let Centre::Vehicle(_, track) = centre { &track[..] } else { &[] };
        let [first, end] =
            [from, to].map(|end| track.partition_point(|it| it.time_ms < end.time_ms));
        track[first..end].iter().filter_map(move |&Fix { time_ms, point, .. }| {
            let nearest = Fix::new(time_ms, place_at(&[from, to], time_ms)?);
            let nearest_m = point.distance_m(nearest.point);
            let contact =
                Contact { first_ms: time_ms, last_ms: time_ms, together_ms: 0, nearest_m, nearest };
            (times_ms.contains(&time_ms) && nearest_m <= *radius_m).then_some(contact)
        })
    }

    /// The contacts among the fixes that it keeps. Of a vehicle's fixes with one time, the first counts.
    pub fn contacts(&self, mut kept: Tracks) -> Contacts {
        kept.retain(|id, _| !self.is_centre(id.as_bytes()));
        let contact = |(vehicle, mut track): (Vehicle, Vec<Fix>)| {
            track.sort_by_key(|it| it.time_ms);
            track.dedup_by_key(|it| it.time_ms);
            let leg = |(at, from): (usize, &Fix)| {
                let next = track
                    .get(at + 1)
                    .filter(|it| it.time_ms - from.time_ms <= self.question.gap_ms_max);
                let to = *next.unwrap_or(from);
                self.along(*from, to).chain(self.at_centres_fixes(*from, to))
            };
            Some((vehicle, track.iter().enumerate().flat_map(leg).reduce(Contact::join)?))
        };
        kept.into_iter().filter_map(contact).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn track(every_s: usize, way: impl Fn(f64) -> [f64; 2]) -> Vec<Fix> {
        let fix =
            |s: i64| Fix::new(1_000 * s, Point::from_degrees(50.0, 8.0).moved_m(way(s as f64)));
        (0..=600).step_by(every_s).map(fix).collect()
    }

    /// Each contact's seconds together and nearest metres.
    fn search(centre: Centre) -> Vec<(String, Millis, u32)> {
        let search = Search::new(Nearby {
            centre,
            radius_m: 110.0,
            times_ms: 100_000..500_000,
            gap_ms_max: 65_000,
        });
        let mut tracks = Tracks::from([
            ("truck".into(), track(10, |s| [20.0 * s, 0.0])),
            ("tail".into(), track(7, |s| [20.0 * s - 40.0, 0.0])),
            ("oncoming".into(), track(60, |s| [6_300.0 - 25.0 * (s - 315.0), 12.0])),
            ("a minute later".into(), track(5, |s| [20.0 * (s - 60.0), 0.0])),
            ("seldom heard".into(), track(600, |s| [20.0 * s, 0.0])),
        ]);
        tracks.values_mut().for_each(|track| track.retain(|fix| search.keeps(fix)));
        let found = search.contacts(tracks).into_iter();
        found
            .map(|(id, it)| (id.into(), it.together_ms / 1_000, it.nearest_m.round() as u32))
            .collect()
    }

    #[test]
    fn a_fast_tracker_is_thinned_to_the_same_contacts_and_the_same_gaps() {
        let fix =
            |ms| Fix::new(ms, Point::from_degrees(50.0, 8.0).moved_m([ms as f64 / 50.0, 0.0]));
        let times_ms = (0..=200_300).step_by(100).chain((280_700..=600_000).step_by(100));
        let fast = Vec::from_iter(times_ms.map(fix));
        let thinned = thin(&fast);
        assert_eq!(thinned.len(), 523);
        assert!(thinned.windows(2).any(|it| it == [fix(200_300), fix(280_700)]));
        let around = |track| search(Centre::Vehicle("truck".into(), track));
        assert_eq!(around(thinned), around(fast));
        let slow = track(1, |s| [20.0 * s, 0.0]);
        assert_eq!(thin(&slow), slow);
    }

    #[test]
    fn a_centre_that_seldom_reports_has_contacts_at_its_own_fixes() {
        let fix =
            |ms| Fix::new(ms, Point::from_degrees(50.0, 8.0).moved_m([ms as f64 / 50.0, 0.0]));
        let seldom = (1_250..600_000).step_by(120_000).map(fix).collect();
        assert_eq!(search(Centre::Vehicle("truck".into(), seldom)), [("tail".into(), 0, 40)]);
    }

    #[test]
    fn a_contact_needs_the_same_place_at_the_same_time_but_no_fix_there() {
        let truck = Centre::Vehicle("truck".into(), track(10, |s| [20.0 * s, 0.0]));
        assert_eq!(search(truck), [("oncoming".into(), 5, 12), ("tail".into(), 400, 40)]);
        let place = Centre::Place(track(1, |_| [3_000.0, 0.0])[0].point);
        let passers =
            [("a minute later", 11, 0), ("oncoming", 9, 12), ("tail", 11, 0), ("truck", 11, 0)];
        assert_eq!(search(place), passers.map(|(id, s, m)| (id.to_owned(), s, m)));
    }
}
