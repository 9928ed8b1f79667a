//! The streets that some buses drove, as a directed graph of 50 m squares, and ways round on them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use convoy_core::{Fix, Point};

const SQUARE_E7: [i32; 2] = [4_500, 7_300];
/// A longer leg may have cut a corner.
const LEG_M_MAX: f64 = 200.0;
const WAY_M_MAX: u32 = 4_000;

pub type Square = [i32; 2];

#[derive(Default)]
pub struct Streets(BTreeMap<Square, BTreeSet<Square>>);

fn square(point: Point) -> Square {
    [point.lat_e7 / SQUARE_E7[0], point.lon_e7 / SQUARE_E7[1]]
}

fn centre(square: Square) -> Point {
    let [lat_e7, lon_e7] = [0, 1].map(|axis| square[axis] * SQUARE_E7[axis] + SQUARE_E7[axis] / 2);
    Point { lat_e7, lon_e7 }
}

impl Streets {
    pub fn add(&mut self, track: &[Fix]) {
        for leg in track.windows(2).filter(|leg| leg[0].point.distance_m(leg[1].point) < LEG_M_MAX)
        {
            self.0.entry(square(leg[0].point)).or_default().insert(square(leg[1].point));
        }
    }

    /// The shortest way to a goal that keeps off some squares.
    fn way(
        &self,
        from: Point,
        is_goal: impl Fn(Point) -> bool,
        is_open: impl Fn(Point) -> bool,
    ) -> Option<Vec<Point>> {
        let mut queue = BinaryHeap::from([Reverse((0, square(from), None))]);
        let mut came_from = BTreeMap::new();
        while let Some(Reverse((length_m @ ..WAY_M_MAX, at, before))) = queue.pop() {
            if came_from.contains_key(&at) {
                continue;
            }
            came_from.insert(at, before);
            if is_goal(centre(at)) {
                let back = std::iter::successors(Some(at), |at| came_from[at]).map(centre);
                return Some(Vec::from_iter(back).into_iter().rev().collect());
            }
            for &next in self.0.get(&at).into_iter().flatten().filter(|&&it| is_open(centre(it))) {
                let step_m = centre(at).distance_m(centre(next)) as u32;
                queue.push(Reverse((length_m + step_m, next, Some(at))));
            }
        }
        None
    }

    /// A way between two points that gets 500 m away from every street of a line, and comes back by
    /// another street.
    pub fn way_round(&self, [from, to]: [Point; 2], line: &[Point]) -> Option<Vec<Point>> {
        let is_near = |points: &[Point], to: Point, within_m: f64| {
            points.iter().any(|point| point.distance_m2(to) < within_m * within_m)
        };
        let out = self.way(from, |at| !is_near(line, at, 500.0), |_| true)?;
        let turn = out[out.len() - 1];
        let driven = Vec::from_iter(out.iter().copied().filter(|at| at.distance_m(turn) > 250.0));
        let back =
            self.way(turn, |at| at.distance_m(to) < 60.0, |at| !is_near(&driven, at, 120.0))?;
        Some([out, back].concat())
    }
}
