//! The built-in network: a bent lattice with cities, main roads and motorways.
//!
//! Two million vehicles need about as much road as a large country has, or they all stand in one
//! queue. So the network is never stored or searched: a junction's place, and each road's speed,
//! follow from its column and row, and a route is a few turns on the way to the goal. Cities use
//! every line; the country keeps to main roads.

use convoy_core::Point;

use super::{Junction, Roads, Step};
use crate::dice::Dice;
use crate::path::moved;

const CENTRE: Point = Point { lat_e7: 510_000_000, lon_e7: 100_000_000 };
const BLOCK_M: f64 = 300.0;
/// Every so many lines is a main road, or a motorway.
const MAIN_BLOCKS: i32 = 4;
const MOTORWAY_BLOCKS: i32 = 84;
/// Each square tile of this side, about 50 km, holds one city.
const TILE_BLOCKS: i32 = 168;
const CITY_BLOCKS_MIN: f64 = 10.0;
const CITY_BLOCKS_MAX: f64 = 60.0;
const CITY_SHARE: f64 = 0.6;
/// A trip of more blocks than this makes for a motorway.
const LONG_HAUL_BLOCKS: i32 = 100;
/// On an uneven map, the density changes over so many tiles, about 500 km.
const REGION_TILES: i32 = 10;
/// The density of its most crowded region over that of the emptiest.
const REGION_CONTRAST: f64 = 400.0;

/// A column and a row.
type Spot = [i32; 2];

struct City {
    centre: Spot,
    radius_blocks: f64,
    /// The weight of this city and all before it.
    weight_so_far: f64,
}

pub struct Lattice {
    dice: Dice,
    tiles: [i32; 2],
    /// Tile by tile, row by row.
    cities: Vec<City>,
    /// On an uneven map, the density of each tile and all before it.
    density_so_far: Option<Vec<f64>>,
    /// For each line, how far the lines that cross it are pushed sideways there.
    bend_m: Vec<[f64; 2]>,
}

fn junction([column, row]: Spot) -> Junction {
    (column as u64) << 32 | row as u64
}

fn spot(junction: Junction) -> Spot {
    [(junction >> 32) as i32, junction as i32]
}

fn round_to(line: i32, every: i32) -> i32 {
    (line + every / 2) / every * every
}

impl Lattice {
    pub fn new(size_km: [f64; 2], uneven: bool, dice: Dice) -> Self {
        let tiles = size_km
            .map(|km| (km * 1_000.0 / (BLOCK_M * f64::from(TILE_BLOCKS))).round().max(1.0) as i32);
        let (count, middle) = (tiles[0] * tiles[1], tiles.map(|tiles| tiles / 2));
        let place = |tile: i32| [tile % tiles[0], tile / tiles[0]];
        let density = |tile| match uneven {
            true => {
                region_density(dice.about("region"), [0, 1].map(|a| place(tile)[a] - middle[a]))
            }
            false => 1.0,
        };
        let mut weight_so_far = 0.0;
        let city = |tile: i32| {
            let mut dice = dice.about("city").branch(tile as u64);
            let at = place(tile);
            // City sizes follow a power law, and the middle tile has the largest.
            let radius_blocks = match at == middle {
                true => CITY_BLOCKS_MAX * 1.15,
                false => (CITY_BLOCKS_MIN / dice.unit().sqrt()).min(CITY_BLOCKS_MAX),
            };
            let play = f64::from(TILE_BLOCKS / 2) - radius_blocks;
            let centre =
                at.map(|at| at * TILE_BLOCKS + TILE_BLOCKS / 2 + dice.between(-play, play) as i32);
            weight_so_far += radius_blocks * radius_blocks * radius_blocks.sqrt() * density(tile);
            City { centre, radius_blocks, weight_so_far }
        };
        let cities = (0..count).map(city).collect();
        let add = |sum: &mut f64, tile| {
            *sum += density(tile);
            Some(*sum)
        };
        let density_so_far = uneven.then(|| (0..count).scan(0.0, add).collect());
        let bend = |line| ["east", "north"].map(|axis| bend_m(dice.about(axis), line));
        let bend_m = (0..=tiles[0].max(tiles[1]) * TILE_BLOCKS).map(bend).collect();
        Self { dice: dice.about("junction"), tiles, cities, density_so_far, bend_m }
    }

    fn blocks(&self, axis: usize) -> i32 {
        self.tiles[axis] * TILE_BLOCKS
    }

    /// A place that takes no account of the cities, in blocks.
    fn anywhere(&self, dice: &mut Dice) -> [f64; 2] {
        let Some(so_far) = &self.density_so_far else {
            return [0, 1].map(|axis| dice.unit() * f64::from(self.blocks(axis)));
        };
        let density = dice.unit() * so_far[so_far.len() - 1];
        let tile = so_far.partition_point(|&sum| sum < density) as i32;
        [tile % self.tiles[0], tile / self.tiles[0]]
            .map(|at| (f64::from(at) + dice.unit()) * f64::from(TILE_BLOCKS))
    }

    fn in_city(&self, at: Spot) -> bool {
        let [column, row] = [0, 1].map(|axis| (at[axis] / TILE_BLOCKS).min(self.tiles[axis] - 1));
        let city = &self.cities[(row * self.tiles[0] + column) as usize];
        let distance2 = (at[0] - city.centre[0]).pow(2) + (at[1] - city.centre[1]).pow(2);
        f64::from(distance2) <= city.radius_blocks * city.radius_blocks
    }

    /// The nearest junction on the map that has roads.
    fn snap(&self, at: [f64; 2]) -> Spot {
        // Folding at the edge, unlike clamping, does not pile places up on it.
        let at = [0, 1].map(|axis| {
            let blocks = f64::from(self.blocks(axis));
            (blocks - (blocks - at[axis].abs()).abs()).max(0.0).round() as i32
        });
        if self.in_city(at) { at } else { at.map(|line| round_to(line, MAIN_BLOCKS)) }
    }

    fn point(&self, at: Spot) -> Point {
        let mut dice = self.dice.branch(junction(at));
        let on_motorway = at.iter().any(|line| line % MOTORWAY_BLOCKS == 0);
        let play_m = if on_motorway { 0.0 } else { 25.0 };
        let offset_m = |axis: usize| {
            let along_m = f64::from(at[axis] - self.blocks(axis) / 2) * BLOCK_M;
            along_m + self.bend_m[at[1 - axis] as usize][axis] + dice.between(-play_m, play_m)
        };
        let [east_m, north_m] = [0, 1].map(offset_m);
        moved(moved(CENTRE, [0.0, north_m]), [east_m, 0.0])
    }

    /// The step onto a junction, along an axis.
    fn step(&self, at: Spot, axis: usize) -> Step {
        let mut dice = self.dice.branch(junction(at)).branch(axis as u64);
        let line = at[1 - axis];
        let (speed_mps, stop_share) = match self.in_city(at) {
            _ if line % MOTORWAY_BLOCKS == 0 => (dice.between(23.0, 25.0), 0.0),
            true if line % MAIN_BLOCKS == 0 => (dice.between(11.0, 15.0), 0.15),
            true => (dice.between(8.0, 12.0), 0.2),
            false => (dice.between(16.0, 21.0), 0.02),
        };
        let stop_s = if dice.chance(stop_share) { dice.between(5.0, 35.0) as f32 } else { 0.0 };
        Step { junction: junction(at), point: self.point(at), speed_mps: speed_mps as f32, stop_s }
    }

    /// The junctions at which a route changes its mind.
    fn turns(&self, from: Spot, to: Spot, dice: &mut Dice) -> [Spot; 3] {
        let span = [to[0] - from[0], to[1] - from[1]];
        let along = usize::from(span[1].abs() > span[0].abs());
        let mut turn = |low: f64, high: f64| {
            let mut at =
                [0, 1].map(|a| f64::from(from[a]) + f64::from(span[a]) * dice.between(low, high));
            at[1 - along] += f64::from(span[along]) * dice.between(-0.12, 0.12);
            self.snap(at)
        };
        if span[along].abs() <= LONG_HAUL_BLOCKS {
            return [turn(0.1, 0.45), turn(0.55, 0.9), to];
        }
        let (mut on, mut off) = (turn(0.0, 0.15), turn(0.85, 1.0));
        let motorway = round_to((on[1 - along] + off[1 - along]) / 2, MOTORWAY_BLOCKS);
        (on[1 - along], off[1 - along]) = (motorway, motorway);
        [on, off, to]
    }
}

/// How crowded the region is that lies so many tiles from the middle, which is the most crowded.
fn region_density(dice: Dice, at: [i32; 2]) -> f64 {
    let [column, row] = at.map(|tile| tile.div_euclid(REGION_TILES));
    let [east, north] =
        at.map(|tile| f64::from(tile.rem_euclid(REGION_TILES)) / f64::from(REGION_TILES));
    let knot = |column: i32, row: i32| match (column, row) {
        (0, 0) => 1.0,
        _ => dice.branch(column as u64).branch(row as u64).unit(),
    };
    let along = |row| knot(column, row) * (1.0 - east) + knot(column + 1, row) * east;
    REGION_CONTRAST.powf(along(row) * (1.0 - north) + along(row + 1) * north)
}

/// Smooth noise along a line of the lattice.
fn bend_m(dice: Dice, line: i32) -> f64 {
    let octave = |(blocks, size_m): (i32, f64)| {
        let knot =
            |knot: i32| dice.branch(blocks as u64).branch(knot as u64).between(-size_m, size_m);
        let share = f64::from(line % blocks) / f64::from(blocks);
        let (from, to) = (knot(line / blocks), knot(line / blocks + 1));
        from + (to - from) * share * share * (3.0 - 2.0 * share)
    };
    [(48, 2_000.0), (9, 250.0)].map(octave).iter().sum()
}

impl Roads for Lattice {
    fn centre(&self) -> Point {
        let [columns, rows] = self.tiles;
        self.point(self.cities[(rows / 2 * columns + columns / 2) as usize].centre)
    }

    fn site(&self, mut dice: Dice) -> Junction {
        if !dice.chance(CITY_SHARE) {
            return junction(self.snap(self.anywhere(&mut dice)));
        }
        let weight = dice.unit() * self.cities[self.cities.len() - 1].weight_so_far;
        let city = &self.cities[self.cities.partition_point(|city| city.weight_so_far < weight)];
        let out_blocks = city.radius_blocks * dice.unit().powf(0.75);
        let offset = dice.towards(out_blocks);
        junction(self.snap([0, 1].map(|axis| f64::from(city.centre[axis]) + offset[axis])))
    }

    fn near(&self, from: Junction, distance_m: f64, mut dice: Dice) -> Junction {
        let offset = dice.towards(distance_m / BLOCK_M);
        junction(self.snap([0, 1].map(|axis| f64::from(spot(from)[axis]) + offset[axis])))
    }

    fn route(&self, from: Junction, to: Junction, mut dice: Dice) -> Vec<Step> {
        let mut at = spot(from);
        let mut steps = vec![self.step(at, 0)];
        for turn in self.turns(at, spot(to), &mut dice) {
            let first = dice.below(2);
            for axis in [first, 1 - first] {
                while at[axis] != turn[axis] {
                    at[axis] += (turn[axis] - at[axis]).signum();
                    // Nobody drives up a road only to come straight back.
                    if steps.len() >= 2 && steps[steps.len() - 2].junction == junction(at) {
                        steps.pop();
                    } else {
                        steps.push(self.step(at, axis));
                    }
                }
            }
        }
        steps
    }
}
