//! Which turns one vehicle has taken behind another, by the fixes of both.
//!
//! Each fix is held against the other's way. A slow tracker's way cuts corners, so a fix can lie on
//! it, lie where it may have led, or lie off it. Turns count between fixes of the first kind.

use std::ops::Range;

use convoy_core::evidence::place_at;
use convoy_core::{Fix, Millis, Point};

use super::scene::WILD_MS;

/// Nearer fixes give no heading.
const STEP_M: f64 = 50.0;
/// What noise and lanes put between two vehicles on one street.
const STREET_M: f64 = 30.0;
/// A red light can leave a follower this far behind.
const GAP_M_MAX: f64 = 1_000.0;
/// One that is behind by more time is waiting, and may shunt about.
const LAG_MS_MAX: Millis = 150_000;
/// A turn is a change of heading between legs of at least this length.
const LEG_M: f64 = 100.0;
/// The cosine of the least: 35 degrees.
const TURN_COSINE: f64 = 0.82;
/// A leg that cuts a corner shows it as two bends. Those are one turn up to 125 degrees.
const CORNER_COSINE: f64 = -0.57;
/// Under 17 degrees, a bend may be noise.
const BEND_COSINE: f64 = 0.955;
/// Noise bends single legs, but seldom takes a way this far from a straight line.
const STRAIGHT_M: f64 = 2.0 * STREET_M;
/// For a noisier tracker, it is so many times the median distance of a fix from its neighbours' line.
const SCATTER: f64 = 7.0;
/// Between neighbours that are further apart, that distance tells more of the streets than of noise.
const NEIGHBOURS_MS: Millis = 15_000;
/// Fixes that leave the other's way again within so long are not just wild.
const CALM_MS: Millis = 90_000;
/// Whoever leaves out so many turns in a row has not been following.
const MISSED_MIN: usize = 2;

/// The cosine and the sine of the angle from one leg to another.
fn angle([a, b]: [Point; 2], [c, d]: [Point; 2]) -> [f64; 2] {
    let ([x, y], [east, north]) = (a.offset_m(b), c.offset_m(d));
    let lengths = (a.distance_m(b) * c.distance_m(d)).max(1.0);
    [(x * east + y * north) / lengths, (x * north - y * east) / lengths]
}

/// The way between two fixes.
struct Leg {
    from: Fix,
    to: Fix,
    /// How far the vehicle had come before.
    along_m: f64,
    /// How far aside it may have driven, to judge by the bends at both ends.
    slack_m: f64,
}

impl Leg {
    fn ends(&self) -> [Point; 2] {
        [self.from.point, self.to.point]
    }

    fn length_m(&self) -> f64 {
        self.from.point.distance_m(self.to.point)
    }

    /// When it came nearest to a place.
    fn passes_ms(&self, place: Point) -> Millis {
        let [cosine, _] = angle(self.ends(), [self.from.point, place]);
        let part = (cosine * self.from.point.distance_m(place) / self.length_m()).clamp(0.0, 1.0);
        self.from.time_ms + (part * (self.to.time_ms - self.from.time_ms) as f64) as Millis
    }

    /// The corners of all right angles from one end to the other lie on a circle.
    fn may_pass(&self, place: Point) -> bool {
        let [from, to] = self.ends();
        let middle = from.moved_m(from.offset_m(to).map(|m| m / 2.0));
        place.distance_to_leg_m(from, to) <= STREET_M + self.slack_m
            && place.distance_m(middle) <= STREET_M + self.length_m() / 2.0
    }
}

fn legs(track: &[Fix], least_m: f64) -> Vec<Leg> {
    let mut marks = track.to_vec();
    marks.dedup_by(|next, kept| kept.point.distance_m(next.point) < least_m);
    let mut along_m = 0.0;
    let leg = |at: usize| {
        let (from, to) = (marks[at - 1], marks[at]);
        let bend = |first: Option<usize>| match first.and_then(|it| marks.get(it..it + 2)) {
            Some([a, b]) => match angle([a.point, b.point], [from.point, to.point]) {
                [cosine, sine] if cosine > 0.0 => sine.abs(),
                _ => 1.0,
            },
            _ => 1.0,
        };
        let length_m = from.point.distance_m(to.point);
        let slack_m = length_m * bend(at.checked_sub(2)).max(bend(Some(at)));
        // It may have stood at the first place.
        let left_ms = track[track.partition_point(|it| it.time_ms < to.time_ms).max(1) - 1].time_ms;
        along_m += length_m;
        Leg { from: Fix::new(left_ms, from.point), to, along_m: along_m - length_m, slack_m }
    };
    (1..marks.len()).map(leg).collect()
}

/// How far noise may take a track from a straight line.
fn straight_m(track: &[Fix]) -> f64 {
    let near = track.windows(3).filter(|it| it[2].time_ms - it[0].time_ms <= NEIGHBOURS_MS);
    let mut off_m =
        Vec::from_iter(near.map(|it| it[1].point.distance_to_leg_m(it[0].point, it[2].point)));
    off_m.sort_by(f64::total_cmp);
    let median_m = off_m.get(off_m.len() / 2).filter(|_| 2 * off_m.len() > track.len());
    median_m.map_or(0.0, |it| SCATTER * it).max(STRAIGHT_M)
}

/// Where a track bends once it is drawn with few lines, by Douglas and Peucker's method.
fn corners(track: &[Fix]) -> Vec<Point> {
    let (mut kept, mut ends) = (vec![0], Vec::from_iter(track.len().checked_sub(1)));
    let straight_m = straight_m(track);
    while let (Some(&from), Some(&to)) = (kept.last(), ends.last()) {
        let off_m =
            |at: usize| track[at].point.distance_to_leg_m(track[from].point, track[to].point);
        match (from + 1..to).map(|at| (off_m(at), at)).max_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((off_m, at)) if off_m > straight_m => ends.push(at),
            _ => kept.extend(ends.pop()),
        }
    }
    let bends = kept.windows(3).map(|it| [0, 1, 2].map(|at| track[it[at]].point));
    bends.filter(|&[a, b, c]| angle([a, b], [b, c])[0] < BEND_COSINE).map(|it| it[1]).collect()
}

/// Removes the corner that is nearest to a leg, if one is near.
fn take_corner(corners: &mut Vec<Point>, from: Point, to: Point) -> Option<Point> {
    let away_m = corners.iter().map(|it| it.distance_to_leg_m(from, to)).enumerate();
    let (at, away_m) = away_m.min_by(|a, b| a.1.total_cmp(&b.1))?;
    (away_m <= LEG_M).then(|| corners.remove(at))
}

/// When a vehicle has turned between two instants, by no more than the angle with this cosine.
fn turns(track: &[Fix], [from_ms, until_ms]: [Millis; 2], sharpest: f64) -> Vec<Millis> {
    let end = |time_ms| Some(Fix::new(time_ms, place_at(track, time_ms)?));
    let between = track.iter().filter(|it| from_ms < it.time_ms && it.time_ms < until_ms).copied();
    let part = end(from_ms).into_iter().chain(between).chain(end(until_ms.max(from_ms)));
    let part = Vec::from_iter(part);
    let (legs, mut corners, mut turns) = (legs(&part, LEG_M), corners(&part), Vec::new());
    let mut rest = &legs[..];
    while let [before, after, later @ ..] = rest {
        let [cosine, sine] = angle(before.ends(), after.ends());
        let whole = later.first().and_then(|next| {
            let [whole, side] = angle(before.ends(), next.ends());
            (side * sine > 0.0 && (CORNER_COSINE..cosine).contains(&whole)).then_some(whole)
        });
        let end = if whole.is_some() { after.to } else { before.to };
        let is_turn = (sharpest..BEND_COSINE).contains(&cosine)
            && whole.unwrap_or(cosine) < TURN_COSINE
            && take_corner(&mut corners, before.to.point, end.point).is_some();
        turns.extend(is_turn.then_some(before.to.time_ms));
        rest = &rest[1 + usize::from(is_turn && whole.is_some())..];
    }
    turns
}

enum Fit {
    /// With the time at which the other vehicle was there.
    On(Millis),
    Unsure,
    Off,
}

/// Holds a fix against the way that another vehicle has just come, or is about to go.
fn fit(fix: &Fix, way: &[Leg], is_behind: bool) -> Fit {
    let now = way.partition_point(|it| it.to.time_ms < fix.time_ms);
    let Some(current) = way.get(now).or(way.last()) else { return Fit::Unsure };
    let near = if is_behind {
        let first = way.partition_point(|it| it.along_m < current.along_m - GAP_M_MAX);
        &way[first.saturating_sub(1)..way.len().min(now + 1)]
    } else {
        let reach_m = current.along_m + current.length_m() + GAP_M_MAX;
        let end = way.partition_point(|it| it.along_m < reach_m);
        &way[now..end]
    };
    let off_m = |leg: &Leg| fix.point.distance_to_leg_m(leg.from.point, leg.to.point);
    match near.iter().min_by(|a, b| off_m(a).total_cmp(&off_m(b))) {
        Some(leg) if off_m(leg) <= STREET_M => Fit::On(leg.passes_ms(fix.point)),
        _ if near.iter().any(|it| it.may_pass(fix.point)) => Fit::Unsure,
        _ => Fit::Off,
    }
}

/// A track without the fixes that leave another's way for just an instant.
fn tamed(track: &[Fix], other: &[Fix], is_behind: bool) -> Vec<Fix> {
    let [own, way] = [track, other].map(|it| legs(it, STEP_M));
    let is_off =
        Vec::from_iter(own.iter().map(|it| matches!(fit(&it.to, &way, is_behind), Fit::Off)));
    // A follower's first fixes and a leader's last lie beyond the other's track.
    let shared = match is_behind {
        true => is_off.iter().position(|it| !it).unwrap_or(0)..own.len(),
        false => 0..is_off.iter().rposition(|it| !it).unwrap_or(0),
    };
    let (off, mut track) = (Vec::from_iter(shared.filter(|at| is_off[*at])), track.to_vec());
    for run in off.chunk_by(|a, b| own[*b].to.time_ms - own[*a].to.time_ms <= CALM_MS) {
        let Some(back) = own.get(run[run.len() - 1] + 1) else { continue };
        let (from_ms, until_ms) = (own[run[0]].to.time_ms, back.from.time_ms);
        if until_ms - from_ms < WILD_MS {
            track.retain(|it| !(from_ms..=until_ms).contains(&it.time_ms));
        }
    }
    track
}

/// The stretches that both have driven. Each has some places, by the leader's and the follower's time there.
fn stretches(tracks: [&[Fix]; 2]) -> Vec<Vec<[Millis; 2]>> {
    let ways = tracks.map(|it| legs(it, STEP_M));
    let (mut shared, mut off_ms) = (Vec::new(), [Vec::new(), Vec::new()]);
    for (own, other) in [(0, 1), (1, 0)] {
        for Leg { to: fix, .. } in &ways[own] {
            match fit(fix, &ways[other], own == 1) {
                Fit::On(time_ms) if own == 0 => shared.push([fix.time_ms, time_ms]),
                Fit::On(time_ms) => shared.push([time_ms, fix.time_ms]),
                Fit::Unsure => {}
                Fit::Off => off_ms[own].push(fix.time_ms),
            }
        }
    }
    shared.sort_unstable();
    let partings =
        |at: &[Millis; 2]| [0, 1].map(|it| off_ms[it].partition_point(|ms| *ms < at[it]));
    let is_behind =
        |all: &&[[Millis; 2]]| 4 * all.iter().filter(|it| it[0] < it[1]).count() > 3 * all.len();
    shared.chunk_by(|a, b| partings(a) == partings(b)).filter(is_behind).map(Vec::from).collect()
}

fn were_apart(leader: &[Fix], follower: &[Fix], times_ms: Range<Millis>) -> bool {
    let is_far = |it: &Fix| {
        times_ms.contains(&it.time_ms)
            && place_at(leader, it.time_ms).is_some_and(|at| at.distance_m(it.point) > GAP_M_MAX)
    };
    follower.windows(2).any(|both| both.iter().all(is_far))
}

/// Adds the leader's times of the turns that the follower has taken after it. Those before a parting are dropped.
pub fn add_shared_turns(turns_ms: &mut Vec<Millis>, leader: &[Fix], follower: &[Fix]) {
    let Some(mut parted_ms) = leader.first().map(|it| it.time_ms) else { return };
    let leader = &tamed(leader, follower, false)[..];
    let follower = &tamed(follower, leader, true)[..];
    for stretch in stretches([leader, follower]) {
        let (first, last) = (stretch[0], stretch[stretch.len() - 1]);
        // The faster tracker shows more of them, but a follower that reverses may only be shunting.
        let of_follower =
            turns(follower, [first[1], last[1]], CORNER_COSINE).into_iter().map(|time_ms| {
                let near =
                    stretch.iter().min_by_key(|it| it[1].abs_diff(time_ms)).unwrap_or(&first);
                time_ms - near[1] + near[0]
            });
        let mut both = [of_follower.collect(), turns(leader, [first[0], last[0]], f64::MIN)];
        if stretch.iter().any(|it| it[1] - it[0] > LAG_MS_MAX) {
            both[0].clear();
        }
        let Some(taken) = both.into_iter().filter(|it| !it.is_empty()).max_by_key(Vec::len) else {
            continue;
        };
        if turns(leader, [parted_ms, first[0]], f64::MIN).len() >= MISSED_MIN
            || were_apart(leader, follower, parted_ms..first[0])
        {
            turns_ms.clear();
        }
        turns_ms.extend(taken);
        parted_ms = last[0];
    }
}
