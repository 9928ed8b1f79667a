//! Turns a finished trip into visits to cells.

use convoy_core::Millis;

use super::Model;
use super::cell::{Visit, flow_of, kind, slot};
use super::grid::{CELL_M, Cell, Locator, TileId, across, heading, patch};
use super::pair::Passage;
use super::tile::Tile;
use crate::legacy::Rules;
use crate::plane::{self, Spot};
use crate::trail::{Ends, Journey, Mark};

/// So much of a trip at each end is the yard, where pace is neither learned nor judged.
pub(crate) const YARD_M: f32 = 300.0;
/// A road's time is for this distance up to it, as the crow flies, which is how a look measures.
pub(crate) const STRETCH_M: f32 = 400.0;
const TRIP_M_MIN: f32 = 3.0 * YARD_M;
const SAMPLE_M: f32 = CELL_M / 2.5;
/// A longer leg says nothing of the road between its ends.
const LEG_M_MAX: f32 = 2_500.0;

/// A point of a trip.
#[derive(Clone, Copy)]
struct Sample {
    tile: TileId,
    slot: u8,
    /// Where in its cell it lies.
    within: [u8; 2],
    along_m: f32,
    /// The index of its leg, and how far along that it lies.
    leg: u32,
    share: f32,
}

/// The way between two marks.
struct Leg {
    offset: Spot,
    /// Both from the trip's start.
    ends: [Spot; 2],
    times_s: [f32; 2],
}

/// A path, as points about [`SAMPLE_M`] apart.
struct Path {
    legs: Vec<Leg>,
    samples: Vec<Sample>,
}

impl Path {
    fn new(marks: &[Mark]) -> Self {
        let mut path = Self {
            legs: Vec::with_capacity(marks.len()),
            samples: Vec::with_capacity(6 * marks.len()),
        };
        let (mut locator, mut start, mut gone_m) = (Locator::default(), [0.0; 2], 0.0);
        for (leg, two) in (0..).zip(marks.windows(2)) {
            let offset = plane::spot(two[0].point, two[1].point);
            let (length_m, heading) = (plane::length_m(offset), heading(offset));
            let steps = if length_m <= LEG_M_MAX { (length_m / SAMPLE_M) as u32 + 1 } else { 0 };
            path.samples.extend((1..steps + 1).map(|step| {
                let share = step as f32 / steps as f32;
                let point = plane::towards(two[0].point, two[1].point, share);
                let (Cell { tile, index }, within) = locator.locate(point);
                let along_m = gone_m + share * length_m;
                Sample { tile, slot: slot(index, heading), within, along_m, leg, share }
            }));
            let end = [start[0] + offset[0], start[1] + offset[1]];
            let times_s = [0, 1].map(|at| (two[at].time_ms - marks[0].time_ms) as f32 / 1e3);
            path.legs.push(Leg { offset, ends: [start, end], times_s });
            (start, gone_m) = (end, gone_m + length_m);
        }
        path
    }

    /// Where and when a sample is, from the trip's start.
    fn place(&self, sample: &Sample) -> (Spot, f32) {
        let Leg { ends: [start, end], times_s: [from_s, to_s], .. } =
            self.legs[sample.leg as usize];
        (plane::between(start, end, sample.share), from_s + sample.share * (to_s - from_s))
    }

    /// How a trip that began at an instant drove the stretch between two samples.
    fn passage(&self, start_ms: Millis, from: &Sample, to: &Sample) -> Passage {
        let [(from_spot, from_s), (to_spot, to_s)] = [self.place(from), self.place(to)];
        let chord_m = plane::distance_m(from_spot, to_spot);
        Passage {
            across: across(
                to.within.map(i32::from),
                self.legs[to.leg as usize].offset,
                to.slot & 7,
            ),
            time_ms: start_ms + (to_s * 1e3) as i64,
            took_s: (to_s - from_s) * STRETCH_M / chord_m.max(STRETCH_M / 4.0),
        }
    }
}

fn without_road(tile: TileId, index: u8, kind: u8) -> (TileId, Visit) {
    (tile, Visit { slot: slot(index, kind), patches: 0, passage: None })
}

/// What a trip did in each cell, in the order in which it did so.
fn visits(marks: &[Mark], ends: Ends, is_timed: bool) -> Vec<(TileId, Visit)> {
    let path = Path::new(marks);
    let samples = &path.samples;
    let Some(length_m) = samples.last().map(|last| last.along_m).filter(|&m| m >= TRIP_M_MIN)
    else {
        return Vec::new();
    };
    let (mut visits, mut back) = (Vec::with_capacity(samples.len()), 0);
    for run in samples.chunk_by(|a, b| (a.tile, a.slot) == (b.tile, b.slot)) {
        let to = &run[run.len() / 2];
        while samples.get(back + 1).is_some_and(|next| next.along_m + STRETCH_M <= to.along_m) {
            back += 1;
        }
        let is_open_road =
            to.along_m >= YARD_M + STRETCH_M / 2.0 && to.along_m <= length_m - YARD_M / 2.0;
        let passage =
            (is_timed && is_open_road).then(|| path.passage(marks[0].time_ms, &samples[back], to));
        let patches = run.iter().fold(0, |all, sample| all | patch(sample.within));
        visits.push((to.tile, Visit { slot: to.slot, patches, passage }));
        if ends.was_reported() {
            visits.push(without_road(to.tile, to.slot >> 3, kind::REPORTED));
        }
    }
    let start = (!ends.resumed()).then_some((marks[0], kind::START));
    let end = (marks[marks.len() - 1], if ends.stayed() { kind::STAY } else { kind::FADE });
    let unfinished = start.filter(|_| ends.goes_on()).map(|(mark, _)| (mark, kind::REPORTED));
    for (mark, kind) in [start, unfinished, Some(end)].into_iter().flatten() {
        let cell = Cell::of(mark.point);
        visits.push(without_road(cell.tile, cell.index, kind));
    }
    visits
}

impl Model {
    pub(crate) fn learn(&mut self, journey: &Journey, rules: Rules) {
        let marks = Vec::from_iter(journey.trail.marks());
        self.learn_path(&marks, journey.ends, !journey.held_up, rules, 1);
    }

    /// Learns that so many trips took a path of at least one mark.
    pub(crate) fn learn_path(
        &mut self,
        marks: &[Mark],
        ends: Ends,
        is_timed: bool,
        rules: Rules,
        trips: u8,
    ) {
        let visits = visits(marks, ends, is_timed);
        let flow = flow_of([marks[0], marks[marks.len() - 1]].map(|mark| Cell::of(mark.point)));
        // By tile, slot and time. The lowest 24 bits are an index: no trail has that many cells.
        let key = |(at, (tile, visit)): (u64, &(TileId, Visit))| {
            u64::from(*tile) << 32 | u64::from(visit.slot) << 24 | at
        };
        let mut order = Vec::from_iter((0..).zip(&visits).map(key));
        order.sort_unstable();
        let by_tile = || order.chunk_by(|a, b| a >> 32 == b >> 32);
        let cell = |key: u64| Cell { tile: (key >> 32) as TileId, index: (key >> 24) as u8 >> 3 };
        self.prefetch_cells(&Vec::from_iter(by_tile().map(|keys| cell(keys[0]))));
        let mut in_tile = Vec::<Visit>::with_capacity(16);
        for keys in by_tile() {
            if !self.districts.admit(cell(keys[0]).tile, ends.is_guarded()) {
                continue;
            }
            for (_, visit) in keys.iter().map(|key| visits[*key as usize & 0xff_ffff]) {
                match in_tile.last_mut().filter(|first| first.slot == visit.slot) {
                    // A winding road comes through a cell more than once.
                    Some(first) if rules.tell_streets_apart() => first.patches |= visit.patches,
                    Some(_) => {}
                    None => in_tile.push(visit),
                }
            }
            let tile = self.tiles.get_or_insert_with(cell(keys[0]).tile, Tile::default);
            self.bytes -= if tile.postings().is_empty() { 0 } else { tile.bytes() };
            tile.add(&in_tile, flow, trips, rules.tell_streets_apart());
            self.bytes += tile.bytes();
            in_tile.clear();
        }
    }
}
