//! Stories of standing groups and silences, most of them from `journal/bugs/`. A model labelled them.
//!
//! Each is told in seconds from its start and in metres east and north, and lasts [`LENGTH_S`].

use convoy_triage::Concern::{self, Creeping, Gathering, MovingCrowd};

pub const LENGTH_S: i64 = 1_500;

/// Where a vehicle is at a second, unless its tracker is off.
pub type Way = Box<dyn Fn(f64) -> Option<[f64; 2]>>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Owed {
    Nothing,
    /// One of these, first raised within 150 m of so many metres east, if that is given.
    Concern(&'static [Concern], Option<f64>),
    Silence,
}

pub struct Story {
    pub name: &'static str,
    pub owed: Owed,
    /// The first is watched.
    pub ways: Vec<Way>,
}

/// Steady travel between some seconds and places. It stands before the first and after the last.
fn path(spots: &[(f64, f64)]) -> impl Fn(f64) -> f64 + Clone + use<> {
    let spots = spots.to_vec();
    move |s| {
        let leg = spots.windows(2).find(|it| s <= it[1].0);
        leg.map_or(spots[spots.len() - 1].1, |it| {
            it[0].1 + (it[1].1 - it[0].1) * (s - it[0].0).max(0.0) / (it[1].0 - it[0].0)
        })
    }
}

fn many(count: usize, way: impl Fn(f64, f64) -> Option<[f64; 2]> + Clone + 'static) -> Vec<Way> {
    let member = |number| {
        let way = way.clone();
        Box::new(move |s| way(number as f64, s)) as Way
    };
    (0..count).map(member).collect()
}

/// A row with 8 m between its members, which drive off each in its own direction at `parts_s`.
fn row(count: usize, east_m: impl Fn(f64) -> f64 + Clone + 'static, parts_s: f64) -> Vec<Way> {
    many(count, move |member, s| {
        let (gone_m, (sin, cos)) = (14.0 * (s - parts_s).max(0.0), (2.4 * member).sin_cos());
        Some([east_m(s) + 8.0 * member + gone_m * cos, gone_m * sin])
    })
}

const NEVER: f64 = 1e9;

fn parked(count: usize, east_m: f64) -> Vec<Way> {
    row(count, move |_| east_m, NEVER)
}

/// They come from all sides, one in every so many seconds, and stand in a row until they part.
fn meeting(count: usize, every_s: f64, spacing_m: f64, parts_s: f64) -> Vec<Way> {
    many(count, move |member, s| {
        let away_s = (200.0 + every_s * member - s).max(0.0) + (s - parts_s).max(0.0);
        let (sin, cos) = (2.4 * member + 0.7).sin_cos();
        Some([spacing_m * member + 14.0 * away_s * cos, 14.0 * away_s * sin])
    })
}

/// Five trucks leave a yard of so many at 300 s, and wait so far out for so long. Then they part, or
/// follow `next`, whose seconds and metres count from there.
fn outing(yard: usize, out_m: f64, halt_s: f64, next: &[(f64, f64)]) -> Vec<Way> {
    let (stops_s, mut spots) = (300.0 + out_m / 10.0, vec![(300.0, 0.0)]);
    spots.extend([(stops_s, out_m), (stops_s + halt_s, out_m)]);
    spots.extend(next.iter().map(|(s, m)| (stops_s + halt_s + s, out_m + m)));
    let parts_s = if next.is_empty() { stops_s + halt_s } else { NEVER };
    join([row(5, path(&spots), parts_s), parked(yard, -8.0 * yard as f64)])
}

const ONWARDS: &[(f64, f64)] = &[(2_000.0, 26_000.0)];

fn join<const N: usize>(parts: [Vec<Way>; N]) -> Vec<Way> {
    parts.into_iter().flatten().collect()
}

/// The first so many trackers send nothing for a while.
fn mute(mut ways: Vec<Way>, count: usize, seconds: std::ops::Range<f64>) -> Vec<Way> {
    let rest = ways.split_off(count);
    let cut = |way: Way| {
        let seconds = seconds.clone();
        Box::new(move |s| way(s).filter(|_| !seconds.contains(&s))) as Way
    };
    ways.into_iter().map(cut).chain(rest).collect()
}

/// A jam of twenty that creeps on by so much. Fifteen leave at 760 s, and the last five so much later.
fn jam(creep_m: f64, alone_s: f64) -> Vec<Way> {
    let queue = path(&[(0.0, -700.0), (45.0, 0.0), (480.0, 0.0), (530.0, creep_m)]);
    let ahead = queue.clone();
    join([row(5, queue, 760.0 + alone_s), row(15, move |s| ahead(s) + 40.0, 760.0)])
}

fn truck(spots: &[(f64, f64)], last_s: f64) -> Vec<Way> {
    mute(row(1, path(spots), NEVER), 1, last_s..NEVER)
}

/// Two have long been parked, and three come one by one. Each leaves at its second, in its own direction.
fn visit(leaves_s: [f64; 5]) -> Vec<Way> {
    many(5, move |member, s| {
        let comes_s = if member < 2.0 { 0.0 } else { 150.0 + 40.0 * member };
        let away_s = (comes_s - s).max(0.0) + (s - leaves_s[member as usize]).max(0.0);
        let (sin, cos) = (2.4 * member + 0.7).sin_cos();
        Some([8.0 * member + 14.0 * away_s * cos, 14.0 * away_s * sin])
    })
}

/// Groups that end while the first day holds them back. That takes many at once, and none watched.
pub fn held() -> Vec<Story> {
    let gathering = Owed::Concern(&[Gathering], Some(0.0));
    let stories = [
        (
            "a yard, of which so many are found first that the rest are held",
            Owed::Nothing,
            parked(5, 0.0),
        ),
        ("the first in a yard leaves", Owed::Nothing, visit([700.0, NEVER, NEVER, NEVER, NEVER])),
        ("both leave the yard", Owed::Nothing, visit([700.0, 720.0, NEVER, NEVER, NEVER])),
        ("all part at once", gathering, visit([700.0; 5])),
        ("all part, one every 15 s", gathering, visit([700.0, 715.0, 730.0, 745.0, 760.0])),
        ("the visitors leave", gathering, visit([NEVER, NEVER, 700.0, 700.0, 700.0])),
        ("all are switched off", gathering, mute(visit([NEVER; 5]), 5, 700.0..NEVER)),
    ];
    stories.into_iter().map(|(name, owed, ways)| Story { name, owed, ways }).collect()
}

/// Halts that are too short to tell from a light (F199). What the trucks do next raises them.
pub fn short_halts() -> Vec<Story> {
    let stories = [
        ("80 s, and on", outing(15, 450.0, 80.0, ONWARDS)),
        ("80 s, and back", outing(15, 600.0, 80.0, &[(60.0, -600.0)])),
        ("80 s, and switched off", mute(outing(15, 450.0, 900.0, &[]), 5, 425.0..NEVER)),
    ];
    stories.into_iter().map(|(name, ways)| Story { name, owed: Owed::Nothing, ways }).collect()
}

pub fn all() -> Vec<Story> {
    let gathering = |east_m| Owed::Concern(&[Gathering], Some(east_m));
    let (creeping, crowd) = (Owed::Concern(&[Creeping], None), Owed::Concern(&[MovingCrowd], None));
    let either = Owed::Concern(&[Gathering, Creeping], None);
    let arrives = || path(&[(100.0, -1_400.0), (200.0, 0.0)]);
    let stop_and_go = |s: f64| (s / 105.0).floor() * 300.0 + 10.0 * s.rem_euclid(105.0).min(30.0);
    let turnover = many(9, |member, s| {
        let comes_s = if member < 5.0 { 0.0 } else { 250.0 + 20.0 * member };
        let leaves_s = if member < 3.0 { 500.0 + 60.0 * member } else { NEVER };
        Some([8.0 * member, 14.0 * ((comes_s - s).max(0.0) + (s - leaves_s).max(0.0))])
    });
    let depot_leavers =
        join([row(2, path(&[(400.0, 0.0), (460.0, 900.0)]), NEVER), parked(6, 16.0)]);
    let two_lights = [(25.0, 300.0), (70.0, 300.0), (2_000.0, 26_000.0)];
    let stories = [
        ("five meet in a field", gathering(0.0), meeting(5, 10.0, 8.0, NEVER)),
        ("five meet for four minutes", gathering(0.0), meeting(5, 5.0, 8.0, 460.0)),
        ("twelve meet, one every 20 s", gathering(40.0), meeting(12, 20.0, 8.0, NEVER)),
        ("a long row meets", Owed::Concern(&[Gathering], None), meeting(15, 1.0, 40.0, NEVER)),
        ("five from a yard stand 650 m out", gathering(650.0), outing(15, 650.0, 900.0, &[])),
        (
            "a halt of 120 s, and back (F481)",
            gathering(600.0),
            outing(15, 600.0, 120.0, &[(60.0, -600.0)]),
        ),
        ("a halt of 150 s, and on", gathering(450.0), outing(15, 450.0, 150.0, ONWARDS)),
        ("225 s outside a known yard (F583)", gathering(450.0), outing(7, 450.0, 225.0, &[])),
        (
            "a halt, and switched off",
            gathering(500.0),
            mute(outing(15, 500.0, 900.0, &[]), 5, 425.0..NEVER),
        ),
        (
            "a halt through an outage",
            gathering(450.0),
            mute(outing(15, 450.0, 170.0, ONWARDS), 5, 400.0..475.0),
        ),
        ("five stay when their jam has cleared", gathering(0.0), jam(0.0, 400.0)),
        ("five stay when a jam that crept has cleared", gathering(400.0), jam(400.0, 400.0)),
        ("five creep at 6 km/h", creeping, row(5, |s| s / 0.6, NEVER)),
        ("five stop and go", either, row(5, stop_and_go, NEVER)),
        ("a column of 55 drives", crowd, row(55, |s| 18.0 * s, NEVER)),
        ("a yard of five", Owed::Nothing, parked(5, 0.0)),
        (
            "a long row that is parked",
            Owed::Nothing,
            many(15, |member, _| Some([40.0 * member, 0.0])),
        ),
        ("a yard where vehicles come and go", Owed::Nothing, turnover),
        ("two leave a yard of eight", Owed::Nothing, depot_leavers),
        (
            "the head of a queue",
            Owed::Nothing,
            join([row(5, arrives(), 900.0), row(4, move |s| arrives()(s) - 200.0, 900.0)]),
        ),
        ("a jam of 60", Owed::Nothing, meeting(60, 1.0, 6.0, NEVER)),
        ("the last five of a jam", Owed::Nothing, jam(0.0, 100.0)),
        ("the last five of a jam that crept (N15)", Owed::Nothing, jam(400.0, 120.0)),
        ("a light of 30 s after a yard", Owed::Nothing, outing(15, 450.0, 30.0, ONWARDS)),
        ("a light of 60 s after a yard (F199)", Owed::Nothing, outing(15, 450.0, 60.0, ONWARDS)),
        ("a light of 90 s after a yard (F199)", Owed::Nothing, outing(15, 450.0, 90.0, ONWARDS)),
        ("a light of 60 s after a known yard", Owed::Nothing, outing(7, 450.0, 60.0, ONWARDS)),
        ("two lights after a yard", Owed::Nothing, outing(15, 450.0, 45.0, &two_lights)),
        (
            "a light as an outage begins (F582)",
            Owed::Nothing,
            mute(outing(15, 450.0, 40.0, ONWARDS), 5, 380.0..455.0),
        ),
        ("a truck is cut off", Owed::Silence, truck(&[(0.0, 0.0), (900.0, 18_000.0)], 400.0)),
        (
            "cut off 25 s after setting off",
            Owed::Silence,
            truck(&[(375.0, 0.0), (900.0, 7_000.0)], 400.0),
        ),
        (
            "cut off after a U-turn (F246)",
            Owed::Silence,
            truck(&[(0.0, 0.0), (378.0, 5_000.0), (756.0, 0.0)], 400.0),
        ),
        (
            "a truck parks and is switched off",
            Owed::Nothing,
            truck(&[(0.0, 0.0), (330.0, 6_000.0)], 400.0),
        ),
        (
            "a truck in a tunnel for 40 s",
            Owed::Nothing,
            mute(row(1, |s| 20.0 * s, NEVER), 1, 400.0..440.0),
        ),
    ];
    stories.into_iter().map(|(name, owed, ways)| Story { name, owed, ways }).collect()
}
