//! Follows a flow from cell to cell, to draw it or to say what road lay ahead of a vehicle.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use convoy_core::Point;

use super::cell::{Flow, kind, slot};
use super::grid::{Cell, headings, middle};
use super::{HABIT_TRIPS, Model, kinds_in};
use crate::plane;

const DRAWN_FLOWS_MAX: usize = 32;
/// About 500 km for each flow.
const DRAWN_CELLS_MAX: usize = 2_048;
/// A shorter branch is the other side of the same road.
const BRANCH_CELLS_MIN: usize = 4;

/// A walk along one flow, which takes no cell twice.
pub(crate) struct Walk<'a> {
    model: &'a Model,
    flow: Flow,
    trips_min: u8,
    /// 1 to go the way of its trips, or -1 to go against it.
    sense: f32,
    at: Point,
    taken: BTreeSet<Cell>,
}

impl Iterator for Walk<'_> {
    type Item = Point;

    /// Takes the neighbouring cell that leads onward: one that is a habit if it can, and the nearest.
    fn next(&mut self) -> Option<Point> {
        let probes = (0..9).map(|at| [at % 3 - 1, at / 3 - 1].map(|by| by * 256));
        let cells = probes.map(|by| Cell::beside(self.at, by).0);
        let roads = cells
            .filter(|cell| !self.taken.contains(cell))
            .filter_map(|cell| Some((cell, self.model.tiles.get(cell.tile)?)))
            .flat_map(|(cell, tile)| kinds_in(kind::DRIVING).map(move |it| (cell, tile, it)));
        let onward = roads.filter_map(|(cell, tile, heading)| {
            let slot = slot(cell.index, heading);
            let road = tile.road(slot)?;
            let trips = Some(tile.trips(slot, self.flow)).filter(|&it| it >= self.trips_min)?;
            let to = cell.point(middle(road.patches));
            let offset = plane::spot(self.at, to).map(|metres| metres * self.sense);
            let rank = (Reverse(trips.min(HABIT_TRIPS)), plane::length_m(offset) as u32);
            (headings(offset) >> heading & 1 == 1).then_some((rank, cell, to))
        });
        let (_, cell, to) = onward.min()?;
        self.taken.insert(cell);
        self.at = to;
        Some(to)
    }
}

impl Model {
    pub(crate) fn walk(&self, flow: Flow, from: Point, sense: f32) -> Walk<'_> {
        Walk { model: self, flow, trips_min: 1, sense, at: from, taken: [Cell::of(from)].into() }
    }

    /// The flows round a point, busiest first, each with its trips.
    fn flows(&self, point: Point, kinds: u8) -> Vec<(Flow, u8)> {
        let mut flows = BTreeMap::<_, u8>::new();
        self.postings(point, kinds, usize::MAX, |posting| {
            let trips = flows.entry(posting.flow()).or_default();
            *trips = posting.trips().max(*trips);
        });
        let mut flows = Vec::from_iter(flows);
        flows.sort_by_key(|(_, trips)| Reverse(*trips));
        flows
    }

    /// The usual ways from a point, busiest first, to within about 100 m. One that branches off another
    /// starts at their fork. Where no trips habitually start, they are those of the trips that pass.
    pub fn normal_paths(&self, origin: Point) -> Vec<Vec<Point>> {
        let mut flows = self.flows(origin, 1 << kind::START);
        flows.retain(|(_, trips)| *trips >= HABIT_TRIPS);
        if flows.is_empty() {
            flows = self.flows(origin, kind::DRIVING);
        }
        let mut paths = Vec::new();
        for (flow, trips) in flows.into_iter().take(DRAWN_FLOWS_MAX) {
            let trips_min = (trips / HABIT_TRIPS).clamp(1, HABIT_TRIPS);
            let mut walk = Walk { trips_min, ..self.walk(flow, origin, 1.0) };
            let mut forks = vec![origin];
            while let Some(fork) = forks.pop() {
                walk.at = fork;
                let room = DRAWN_CELLS_MAX.saturating_sub(walk.taken.len());
                let path = Vec::from_iter(std::iter::once(fork).chain(walk.by_ref().take(room)));
                forks.extend(path.iter().rev().skip(1));
                paths.extend((path.len() > BRANCH_CELLS_MIN).then_some(path));
            }
        }
        paths
    }
}
