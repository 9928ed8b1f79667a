//! What the fixes show of a group at a slice's end: where it is, and since when it has stood there.

use std::ops::RangeInclusive;

use convoy_core::evidence::{AROUND_M, Around, CRAWLING_KMH_MAX, Course, Tracks, nearest};
use convoy_core::{Fix, Millis, Point, Vehicle};

use crate::{Motion, motion};

/// A vehicle that is this far from a place is somewhere else.
pub const AWAY_M: f64 = AROUND_M;
/// A slower group stands. A faster one may be setting off, and will then soon be a convoy.
pub const CREEPING_KMH: RangeInclusive<u32> = 3..=12;
/// How far noise can take the fixes of a vehicle that stands.
const STILL_M: f64 = 40.0;
/// Over less time than this, noise alone gives a standing group the speed of one that creeps.
const CREEPING_MS_MIN: Millis = 20_000;
/// So many members of a group are looked up.
const SAMPLE_MAX: usize = 50;

pub fn sample(members: &[Vehicle]) -> Vec<Vehicle> {
    members.iter().step_by(members.len().div_ceil(SAMPLE_MAX).max(1)).cloned().collect()
}

/// The point that is nearest to all the others.
pub fn medoid(points: &[Point]) -> Option<Point> {
    let spread_m = |from: &Point| points.iter().map(|to| from.distance_m(*to)).sum::<f64>() as u64;
    points.iter().copied().min_by_key(spread_m)
}

/// The medoid, if most of so many members are near it. One that has no point is near nothing.
pub fn middle_of_most(points: &[Point], members: usize) -> Option<Point> {
    let middle = medoid(points)?;
    let near = points.iter().filter(|it| it.distance_m(middle) <= AWAY_M).count();
    (2 * near > members).then_some(middle)
}

pub fn is_away(from: Point, to: Point) -> bool {
    from.distance_m(to) > AWAY_M
}

/// The last of these fixes that is still at the first one's place. One bad fix does not end that.
fn stays_until<'a>(mut fixes: impl Iterator<Item = &'a Fix>) -> Millis {
    let first = fixes.next().expect("a track has a fix");
    let (mut until_ms, mut was_off) = (first.time_ms, false);
    for fix in fixes {
        let is_off = fix.point.distance_m(first.point) > STILL_M;
        match (was_off, is_off) {
            (true, true) => break,
            (_, false) => until_ms = fix.time_ms,
            _ => {}
        }
        was_off = is_off;
    }
    until_ms
}

fn median(mut times_ms: Vec<Millis>) -> Millis {
    let middle = times_ms.len() / 2;
    *times_ms.select_nth_unstable(middle).1
}

#[derive(Clone, Copy)]
pub struct Look {
    pub place: Point,
    /// Where it was at the first of the fixes, most of a minute earlier.
    pub earlier_place: Point,
    pub motion: Motion,
    /// By the last fixes, which are later than the slice.
    pub latest_kmh: u32,
    /// Whether most members were last seen driving. If each takes its own way, the group has no speed.
    most_drive: bool,
    /// How much time most members' fixes span. It shrinks once their trackers are off.
    span_ms: Millis,
    /// The first and the last fix that shows its members where they are.
    pub here_ms: [Millis; 2],
    /// How many of its members are not known to be elsewhere.
    pub present: usize,
}

impl Look {
    /// `None` if most members are not heard, or have parted.
    pub fn of(tracks: &Tracks, members: &[Vehicle], time_ms: Millis) -> Option<Self> {
        Self::around(tracks, members, time_ms, |points| middle_of_most(points, members.len()))
    }

    /// `None` if most members are not heard. A crowd may be kilometres long, with few near its middle.
    pub fn of_crowd(tracks: &Tracks, members: &[Vehicle], time_ms: Millis) -> Option<Self> {
        let middle = |points: &[Point]| medoid(points).filter(|_| 2 * points.len() > members.len());
        Self::around(tracks, members, time_ms, middle)
    }

    fn around(
        tracks: &Tracks,
        members: &[Vehicle],
        time_ms: Millis,
        middle: impl Fn(&[Point]) -> Option<Point>,
    ) -> Option<Self> {
        let heard = members.iter().filter_map(|it| tracks.get(it));
        let heard = Vec::from_iter(heard.filter_map(|it| Some((it, nearest(it, time_ms)?))));
        let points = Vec::from_iter(heard.iter().map(|(track, at)| track[*at].point));
        let place = middle(&points)?;
        let earlier = Vec::from_iter(heard.iter().map(|(track, _)| track[0].point));
        let from_ms = heard.iter().map(|(track, at)| stays_until(track[..=*at].iter().rev()));
        let until_ms = heard.iter().map(|(track, at)| stays_until(track[*at..].iter()));
        let last_ms = heard.iter().map(|(track, _)| track[track.len() - 1].time_ms).max()?;
        // The ends of a long row are far from its middle, but not from the next member.
        let is_apart = |it: &&Point| {
            is_away(place, **it) && points.iter().filter(|to| !is_away(**it, **to)).count() < 3
        };
        let latest = heard.iter().filter_map(|(track, _)| Course::of(track, Millis::MAX));
        let driving = latest.filter(|it| it.speed_kmh() >= CRAWLING_KMH_MAX).count();
        let spans_ms = heard.iter().map(|(it, _)| it[it.len() - 1].time_ms - it[0].time_ms);
        Some(Self {
            span_ms: median(spans_ms.collect()),
            most_drive: 2 * driving > members.len(),
            place,
            earlier_place: medoid(&earlier)?,
            motion: motion(tracks, members, time_ms)?,
            latest_kmh: motion(tracks, members, last_ms)?.speed_kmh,
            here_ms: [median(from_ms.collect()), median(until_ms.collect())],
            present: members.len() - points.iter().filter(is_apart).count(),
        })
    }

    pub fn stands(&self) -> bool {
        self.motion.speed_kmh < *CREEPING_KMH.start()
    }

    /// Whether it is no faster than a creeping group, and is not about to be.
    pub fn is_slow(&self) -> bool {
        self.motion.speed_kmh.max(self.latest_kmh) <= *CREEPING_KMH.end()
    }

    pub fn creeps(&self) -> bool {
        !self.most_drive
            && self.span_ms >= CREEPING_MS_MIN
            && [self.motion.speed_kmh, self.latest_kmh].iter().all(|it| CREEPING_KMH.contains(it))
    }
}

/// Those around a place that are not members. `sample` is the part of `members` that was looked up.
pub fn others(
    around: Around,
    place: Point,
    (tracks, time_ms): (&Tracks, Millis),
    members: &[Vehicle],
) -> Around {
    let (mut own, sample) = (Around::default(), sample(members));
    sample.iter().filter_map(|it| tracks.get(it)).for_each(|it| own.count(place, it, time_ms));
    let unseen = (members.len() - sample.len()) as u32;
    let [all, slow] = [(around.all, own.all), (around.slow, own.slow)]
        .map(|(count, own)| count.saturating_sub(own + unseen));
    Around { all, slow }
}

/// Where the members were last seen, which is later than the slice. A vehicle that drives off stays
/// a member for a while, so a standing group is where most of them are.
pub fn latest_place(tracks: &Tracks, sample: &[Vehicle], stands: bool) -> Option<Point> {
    let latest = sample.iter().filter_map(|it| Some(tracks.get(it)?.last()?.point));
    let latest = Vec::from_iter(latest);
    if stands { middle_of_most(&latest, sample.len()) } else { medoid(&latest) }
}

/// Whether most members were last seen standing or crawling together, and none near a place.
pub fn crawls_away_from(place: Point, tracks: &Tracks, sample: &[Vehicle]) -> bool {
    let courses = sample.iter().filter_map(|it| Course::of(tracks.get(it)?, Millis::MAX));
    let courses = Vec::from_iter(courses);
    let slow = courses.iter().filter(|it| it.speed_kmh() < CRAWLING_KMH_MAX);
    let middle = middle_of_most(&Vec::from_iter(slow.map(|it| it.fix.point)), sample.len());
    // The middle of a long row is far from its ends, so it is still where one of its members is.
    middle.is_some_and(|it| is_away(place, it))
        && courses.iter().all(|it| it.fix.point.distance_m(place) > AWAY_M / 2.0)
}
