//! Whether a vehicle has driven through a zone in which it has sent one fix, or none.
//!
//! That fix may be a wild one, and the road between two fixes may lead round the zone. So each fix
//! must be borne out by others, and there must have been no time for a way round.

use std::f64::consts::TAU;

use convoy_core::{Fix, Millis, Point};

use super::scene::{DEEP_M, Scene, WILD_MS};
use super::track::is_jerk;

/// So many of the last fixes are looked at: two on each side of the one in doubt.
pub const FIXES: usize = 5;
/// A fix is borne out this near to a leg of others, and by so much further for each metre from them.
const NOISE_M: f64 = 30.0;
const BEND: f64 = 0.05;
/// A leg leads on for this many times as far as its own speed would.
const REACH: f64 = 1.25;
/// Between two fixes a vehicle may drive this much faster than on any leg nearby, or at 60 km/h.
const HASTE: f64 = 1.1;
const TOWN_MPS: f64 = 16.7;
/// No truck speeds up, brakes or swerves harder, in metres a second each second.
const SWERVE_MAX: f64 = 5.0;
/// Noise seldom puts a fix further off its course than so many times the tracker's mean.
const SCATTER: f64 = 4.0;
/// A shorter leg gives more noise than course.
const COURSE_MS: Millis = 4_000;
/// How many ways round are tried.
const DETOURS: u32 = 32;

fn seconds(from: &Fix, to: &Fix) -> f64 {
    to.time_ms.abs_diff(from.time_ms).max(1) as f64 / 1e3
}

pub fn speed_mps(from: &Fix, to: &Fix) -> f64 {
    from.point.distance_m(to.point) / seconds(from, to)
}

/// Where a leg leads in so many more seconds.
fn beyond(from: &Fix, to: &Fix, s: f64) -> Point {
    to.point.moved_m(from.point.offset_m(to.point).map(|m| m * REACH * s / seconds(from, to)))
}

/// Whether a fix lies between its neighbours, or where the two on one side of it lead.
/// If it is deep in a zone, they must put it in that zone too.
fn is_borne_out(scene: &Scene, zone: &str, track: &[Fix], at: usize) -> bool {
    let (fix, other) = (&track[at], |step| track.get(at.checked_add_signed(step)?));
    let is_on = |[far, near]: [isize; 2]| {
        let (is_between, far, near) = (far == -near, other(far)?, other(near)?);
        let end = if is_between { far.point } else { beyond(far, near, seconds(near, fix)) };
        let off_m = fix.point.distance_to_leg_m(near.point, end);
        let agrees = || {
            let (leg, step) = (near.point.offset_m(end), near.point.offset_m(fix.point));
            let along = |[east, north]: [f64; 2]| east * leg[0] + north * leg[1];
            let part = (along(step) / along(leg).max(1.0)).clamp(0.0, 1.0);
            let place = near.point.moved_m(leg.map(|m| m * part));
            // Noise counts for more beyond two fixes than between them.
            let holds = if is_between { Scene::holds } else { Scene::holds_deep };
            !scene.holds_deep(zone, fix.point) || holds(scene, zone, place)
        };
        Some(off_m <= NOISE_M + BEND * near.point.distance_m(fix.point) && agrees())
    };
    [[-1, 1], [-2, -1], [2, 1]].into_iter().any(|it| is_on(it) == Some(true))
}

/// The fixes of a track that are not wild, and how far each was from where those before it led.
struct Trail<'a> {
    fixes: Vec<&'a Fix>,
    off_m: Vec<f64>,
}

impl Trail<'_> {
    fn noise_m(&self) -> f64 {
        SCATTER * self.off_m.iter().sum::<f64>() / self.off_m.len().max(1) as f64
    }

    /// How far a fix is from where it leads, and whether driving and noise can have put it there.
    fn swerve(&self, fix: &Fix) -> (f64, bool) {
        let to = self.fixes[self.fixes.len() - 1];
        let from = self.fixes.iter().rfind(|it| to.time_ms - it.time_ms >= COURSE_MS);
        let from = *from.unwrap_or(&self.fixes[0]);
        let (before_s, s) = (seconds(from, to), seconds(to, fix));
        let off_m = beyond(from, to, s / REACH).distance_m(fix.point);
        let most_m = 2.0 * NOISE_M + SWERVE_MAX * s * (before_s + s) / 2.0;
        (off_m, off_m <= self.noise_m() || (!is_jerk(to, fix) && (from == to || off_m <= most_m)))
    }
}

/// Whether a track has jerked aside just before a fix, and not yet back. Such fixes bear each other out.
fn is_astray(track: &[Fix], fix: &Fix) -> bool {
    let mut good = Trail { fixes: vec![&track[0]], off_m: Vec::new() };
    let mut aside = None::<(Millis, f64)>;
    for next in track[1..].iter().take_while(|it| it.time_ms <= fix.time_ms) {
        let (off_m, is_possible) = good.swerve(next);
        match aside {
            None if !is_possible => aside = Some((next.time_ms, off_m)),
            Some((since_ms, thrown_m)) if off_m > good.noise_m().max(thrown_m / 2.0) => {
                if next.time_ms - since_ms >= WILD_MS {
                    (good.fixes, aside) = (vec![next], None);
                }
            }
            _ => {
                good.off_m
                    .extend((aside.take().is_none() && good.fixes.len() > 1).then_some(off_m));
                good.fixes.push(next);
            }
        }
    }
    aside.is_some()
}

/// The first place on a leg that is deep in a zone, and what part of the leg lies before it.
fn meets(scene: &Scene, zone: &str, from: Point, to: Point) -> Option<(Point, f64)> {
    let steps = (from.distance_m(to) / DEEP_M).ceil().max(1.0);
    let at = |step: f64| {
        let part = (step / steps).clamp(0.0, 1.0);
        (from.moved_m(from.offset_m(to).map(|m| m * part)), part)
    };
    let inside = (0..=steps as u32).map(f64::from).filter(|it| scene.holds(zone, at(*it).0));
    // The deep part of a thin zone may lie between two steps.
    let mut places = inside.flat_map(|step| [-0.5, -0.25, 0.0, 0.25].map(|it| at(step + it)));
    places.find(|it| scene.holds_deep(zone, it.0))
}

/// Whether two fixes are near enough in time and place to tell the way between them.
pub fn is_leg(scene: &Scene, from: &Fix, to: &Fix) -> bool {
    let settings = &scene.round.settings;
    to.time_ms - from.time_ms <= settings.gap_ms_max
        && speed_mps(from, to) <= settings.speed_mps_max
}

/// Whether a way of this length, with one corner, leads past a zone. Such corners lie on an ellipse.
fn has_way_round(scene: &Scene, zone: &str, [from, to]: [Point; 2], length_m: f64) -> bool {
    let ([east, north], leg_m) = (from.offset_m(to), from.distance_m(to).max(1.0));
    let long = length_m / leg_m / 2.0;
    let short = (long * long - 0.25).max(0.0).sqrt();
    // Each direction is turned from the last by plain arithmetic, which is the same on every machine.
    let (step, mut turn) = (TAU / f64::from(DETOURS), [0.0, 1.0_f64]);
    (0..DETOURS).any(|_| {
        let [x, y] = turn;
        turn = [x - step * y, y + step * x].map(|it| it / (1.0 + step * step).sqrt());
        let (along, across) = (0.5 + long * x, short * y);
        let corner = from.moved_m([along * east - across * north, along * north + across * east]);
        [from, to].into_iter().all(|end| meets(scene, zone, end, corner).is_none())
    })
}

/// The scene, and the same at each other outline that a zone had at its last fixes.
fn by_outlines<'a>(scene: &Scene<'a>, zone: &str) -> impl Iterator<Item = Scene<'a>> {
    let (scene, mut later_ms) = (*scene, scene.redrawn_ms(zone));
    let earlier = scene.track.iter().rev().take(FIXES).filter_map(move |fix| {
        later_ms.filter(|it| fix.time_ms < *it)?;
        let then = scene.at(fix.time_ms);
        later_ms = then.redrawn_ms(zone);
        Some(then)
    });
    std::iter::once(scene).chain(earlier)
}

/// Where and when its last fixes first show it in a zone, as that was drawn then, at an instant that `counts`.
pub fn crossing(scene: &Scene, zone: &str, counts: impl Fn(&Scene) -> bool) -> Option<Fix> {
    let is_breach = |it: &Fix| {
        let then = scene.at(it.time_ms);
        then.holds(zone, it.point) && counts(&then)
    };
    by_outlines(scene, zone).find_map(|it| crossing_of_outline(&it, zone, is_breach))
}

fn crossing_of_outline(scene: &Scene, zone: &str, is_breach: impl Fn(&Fix) -> bool) -> Option<Fix> {
    let track = &scene.track[scene.track.len().saturating_sub(FIXES)..];
    let fastest_mps = track.windows(2).map(|it| speed_mps(&it[0], &it[1])).fold(0.0, f64::max);
    let most_mps = (HASTE * fastest_mps).min(scene.round.settings.speed_mps_max).max(TOWN_MPS);
    (0..track.len())
        .filter(|at| is_borne_out(scene, zone, track, *at))
        .filter_map(|at| {
            let from = &track[at];
            if scene.holds_deep(zone, from.point) {
                return Some(*from).filter(|it| !is_astray(scene.track, it));
            }
            let to = track.get(at + 1).filter(|to| is_leg(scene, from, to))?;
            let (place, part) = meets(scene, zone, from.point, to.point)?;
            let is_sure = is_borne_out(scene, zone, track, at + 1)
                && [from, to].iter().all(|it| !is_astray(scene.track, it))
                && !has_way_round(
                    scene,
                    zone,
                    [from.point, to.point],
                    most_mps * seconds(from, to),
                );
            is_sure.then(|| Fix::new(from.time_ms + (part * seconds(from, to) * 1e3) as i64, place))
        })
        .find(is_breach)
}

/// Where its last leg leads, if the next fix takes half as long again.
pub fn ahead(scene: &Scene) -> Option<Point> {
    let [from, to] = scene.last_two().filter(|[from, to]| is_leg(scene, from, to))?;
    Some(beyond(&from, &to, 1.5 * seconds(&from, &to)))
}

/// Whether its last fixes may yet help to show a crossing.
pub fn is_in_prospect(scene: &Scene, zone: &str) -> bool {
    let legs = scene.track.windows(2).rev().take(2).filter(|it| is_leg(scene, &it[0], &it[1]));
    let next = scene.track.last().map(|it| it.point).zip(ahead(scene));
    let mut legs = legs.map(|it| (it[0].point, it[1].point)).chain(next);
    legs.any(|(from, to)| by_outlines(scene, zone).any(|it| meets(&it, zone, from, to).is_some()))
}
