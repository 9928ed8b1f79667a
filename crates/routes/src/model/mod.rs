//! The road model, which the whole fleet teaches.
//!
//! It is an inverted index. For each cell of the map and each direction, it lists the *flows* that
//! drove there, with their counts, and keeps the fleet's usual time. Starts and stops are listed in the
//! same way. So "how many of the trips that came this way went on there" is an intersection of a few
//! lists, wherever those trips began. It knows no places, routes or order of cells.
//!
//! It is a function of the journeys that it has learned and their order. Tiles are shared between
//! versions and copied on write, and each stands alone, so the model can be cut up by area.

mod calls;
mod cell;
mod coverage;
mod districts;
mod grid;
mod learn;
mod pair;
mod paths;
mod table;
mod tile;

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::{Millis, Point};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::calls::{Call, Stop};
pub(crate) use self::cell::{FLOW_BITS, Flow, Posting, Usual, kind};
use self::cell::{Road, slot};
pub(crate) use self::districts::{District, Districts};
pub(crate) use self::grid::{CELL_M, heading, headings, opposite};
use self::grid::{Cell, Site, TileId, across, patch};
pub(crate) use self::learn::{STRETCH_M, YARD_M};
use self::pair::{Pair, Passage};
use self::table::{Recent, Table};
use self::tile::Tile;
use crate::format;
use crate::plane::{self, Spot};

/// So many trips make a way or a stop a habit.
pub(crate) const HABIT_TRIPS: u8 = 3;
const DAY_MS: Millis = 86_400_000;
/// Each flow's counts are halved on one day in so many.
const HALF_LIFE_DAYS: i64 = 28;
/// Until release 0.6.1, a full model looked for rare postings in one part in so many of its flows at a time.
const EVICTION_PARTS: u32 = 8;

/// How many of the flows that did one thing in one cell a look reads. A trunk road has one for
/// nearly every trip, and a jam on it has thousands of looks.
pub(crate) const FLOWS_MAX: usize = 128;

/// A street through any of these places beside a point may be the point's, in 256ths of a cell.
const NEARBY: [[i32; 2]; 4] = [[32, 32], [-32, -32], [32, -32], [-32, 32]];

/// Serialising it leaves out its tiles, which are saved in [parts](Model::part).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Model {
    #[serde(skip)]
    tiles: Table,
    #[serde(skip)]
    bytes: usize,
    /// The day to which the counts have aged, once any trip has been learned.
    day: Option<i64>,
    evictions: u32,
    /// [`Knowledge::save_head`](crate::Knowledge::save_head) adds them.
    #[serde(skip)]
    pub(crate) districts: Districts,
    /// The places of an earlier release's model, for the trips that were under way at the upgrade.
    pub(crate) former_places: Arc<BTreeMap<u32, Point>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub tiles: Tiles,
    /// For each of those, unless none can have any.
    pub pairs: Vec<Pairs>,
    pub calls: Vec<Calls>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tiles(Vec<(TileId, Ways)>);

/// What the first release with tiles kept of each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Ways {
    #[serde(with = "format::plain")]
    postings: Vec<Posting>,
    #[serde(with = "format::plain")]
    roads: Vec<Road>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pairs(#[serde(with = "format::plain")] Vec<Pair>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Calls(#[serde(with = "format::plain")] Vec<Call>);

/// One of `count` shares of a model's tiles, with all else that learning them depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Share {
    pub number: usize,
    pub count: usize,
    pub part: Part,
    pub day: Option<i64>,
}

/// Some trips from one place, and those that went where it is a habit to go from there.
#[derive(Default)]
struct Habits {
    all: u32,
    habitual: u32,
}

impl Habits {
    /// Counts the trips of one flow.
    fn add(&mut self, trips: u8) {
        self.all += u32::from(trips);
        self.habitual += if trips >= HABIT_TRIPS { u32::from(trips) } else { 0 };
    }

    /// Whether there are some, and they are three in four.
    fn prevail(&self) -> bool {
        self.habitual >= 2 * u32::from(HABIT_TRIPS) && 4 * self.habitual >= 3 * self.all
    }
}

/// The cells within half a cell of a point, each as its tile and its index there. Those that have no
/// tile are left out.
#[derive(Clone, Copy)]
pub(crate) struct Around<'a>([Option<(&'a Tile, u8)>; 4]);

impl Around<'_> {
    /// Calls `each` with the lists of postings for a set of kinds, each in order of flow.
    #[inline]
    pub fn lists(&self, kinds: u8, mut each: impl FnMut(&[Posting])) {
        for (tile, index) in self.0.iter().flatten() {
            tile.lists(*index, kinds, &mut each);
        }
    }

    /// Whether no trip did any of some things there.
    #[inline]
    pub fn lacks(&self, kinds: u8) -> bool {
        self.0.iter().flatten().all(|&(tile, index)| tile.kinds(index, kinds) == 0)
    }

    /// Whether so many of a flow's trips did one of some things there.
    #[inline]
    pub fn find(&self, flow: Flow, trips: u8, kinds: u8) -> bool {
        self.0.iter().flatten().any(|&(tile, index)| {
            kinds_in(tile.kinds(index, kinds)).any(|it| tile.trips(slot(index, it), flow) >= trips)
        })
    }
}

/// The kinds in a set.
#[inline]
fn kinds_in(mut set: u8) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let kind = (set != 0).then(|| set.trailing_zeros() as u8);
        set &= set.wrapping_sub(1);
        kind
    })
}

impl Model {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many squares of a kilometre it knows a road or a stop in.
    pub fn places(&self) -> usize {
        self.tiles.len()
    }

    /// One of `count` shares of its tiles.
    pub(crate) fn part(&self, number: usize, count: usize) -> Part {
        let tiles = self.tiles.iter().filter(|(id, _)| *id as usize % count == number);
        // In the table's own order, they would all go to one end of the table that they are loaded into.
        let mut tiles = Vec::from_iter(tiles);
        tiles.sort_unstable_by_key(|(id, _)| *id);
        let each = |(id, tile): &(TileId, Tile)| {
            let ways = Ways { postings: tile.postings().into(), roads: tile.roads() };
            ((*id, ways), Pairs(tile.pairs().into()), Calls(tile.calls().into()))
        };
        let (tiles, pairs, calls) = tiles.into_iter().map(each).collect();
        Part { tiles: Tiles(tiles), pairs, calls }
    }

    pub(crate) fn add_part(&mut self, Part { tiles: Tiles(tiles), pairs, calls }: Part) {
        for (at, (id, Ways { postings, roads })) in tiles.into_iter().enumerate() {
            let pairs = pairs.get(at).map_or(&[][..], |it| &it.0);
            let calls = calls.get(at).map_or(&[][..], |it| &it.0);
            let tile = Tile::new(&roads, pairs, &postings, calls);
            self.bytes += tile.bytes();
            self.tiles.get_or_insert_with(id, || tile);
        }
    }

    pub(crate) fn share(&self, number: usize, count: usize) -> Share {
        Share { number, count, part: self.part(number, count), day: self.day }
    }

    /// Puts another model's share in place of its own.
    pub(crate) fn replace(&mut self, Share { number, count, part, day }: Share) {
        self.tiles.retain(|id, tile| {
            let is_replaced = id as usize % count == number;
            self.bytes -= if is_replaced { tile.bytes() } else { 0 };
            !is_replaced
        });
        self.add_part(part);
        // Until the last share, copies may differ in what they have given up, and must still learn alike.
        self.districts.reopen();
        self.day = day;
    }

    /// Moves another model's tiles into one that has none.
    pub(crate) fn take_tiles(&mut self, from: &mut Self) {
        (self.tiles, self.bytes) =
            (std::mem::take(&mut from.tiles), std::mem::take(&mut from.bytes));
    }

    #[inline]
    pub(crate) fn around(&self, point: Point) -> Around<'_> {
        self.with_cells(Cell::around(point))
    }

    #[inline]
    fn with_cells(&self, cells: [Cell; 4]) -> Around<'_> {
        let mut tiles = Recent::new(&self.tiles);
        let mut find = |cell: Cell| Some((tiles.get(cell.tile)?, cell.index));
        Around([find(cells[0]), find(cells[1]), find(cells[2]), find(cells[3])])
    }

    /// [`Around::lists`] for a point.
    #[inline]
    pub(crate) fn lists(&self, point: Point, kinds: u8, each: impl FnMut(&[Posting])) {
        if kinds != 0 {
            self.around(point).lists(kinds, each);
        }
    }

    /// The same for all points of a path, but for the ends of very long legs. No cell comes twice.
    pub(crate) fn lists_along(&self, path: &[Point], kinds: u8, mut each: impl FnMut(&[Posting])) {
        const LEG_STEPS_MAX: usize = 32;
        let (mut found, mut last) = (SmallVec::<[(Cell, &Tile); 8]>::new(), None);
        let mut tiles = Recent::new(&self.tiles);
        for leg in path.windows(2) {
            let steps = (leg[0].distance_m(leg[1]) as f32 / (CELL_M / 2.0)) as u32 + 1;
            for step in (0..=steps).take(LEG_STEPS_MAX) {
                let point = plane::towards(leg[0], leg[1], step as f32 / steps as f32);
                if last.replace(point) == Some(point) {
                    continue;
                }
                for cell in Cell::around(point) {
                    let tile = tiles.get(cell.tile).filter(|it| it.kinds(cell.index, kinds) != 0);
                    found.extend(tile.map(|tile| (cell, tile)));
                }
            }
        }
        found.sort_unstable_by_key(|(cell, _)| *cell);
        found.dedup_by_key(|(cell, _)| *cell);
        found.into_iter().for_each(|(cell, tile)| tile.lists(cell.index, kinds, &mut each));
    }

    /// Calls `each` with the postings of [`Self::lists`], at most so many of each. Flows are hashes, so
    /// that is a fair sample. A flow may come several times.
    #[inline]
    pub(crate) fn postings(
        &self,
        point: Point,
        kinds: u8,
        most: usize,
        mut each: impl FnMut(Posting),
    ) {
        self.lists(point, kinds, |list| list.iter().take(most).copied().for_each(&mut each));
    }

    /// The first thing that is found in the slots of a set of kinds round a point.
    #[inline]
    fn search<'a, T>(
        &'a self,
        point: Point,
        kinds: u8,
        look: impl Fn(&'a Tile, u8) -> Option<T>,
    ) -> Option<T> {
        let in_cell = |cell: Cell| {
            let tile = self.tiles.get(cell.tile)?;
            kinds_in(tile.kinds(cell.index, kinds))
                .find_map(|kind| look(tile, slot(cell.index, kind)))
        };
        let site = Site::of(point);
        in_cell(site.beside([0; 2]).0).or_else(|| site.neighbours().into_iter().find_map(in_cell))
    }

    /// Whether so many of a flow's trips did one of some things by a point.
    #[inline]
    pub(crate) fn find(&self, flow: Flow, trips: u8, point: Point, kinds: u8) -> bool {
        self.search(point, kinds, |tile, slot| (tile.trips(slot, flow) >= trips).then_some(()))
            .is_some()
    }

    /// The usual time on the nearest road that has one.
    pub(crate) fn usual(&self, point: Point, headings: u8) -> Option<Usual> {
        self.search(point, headings, |tile, slot| tile.road(slot)?.usual())
    }

    /// The usual time for a vehicle that has come to a point in a direction, and took so long for a stretch.
    ///
    /// Its own street is the one that runs through its patch, and of those the one nearest its heading.
    pub(crate) fn usual_for(
        &self,
        point: Point,
        direction: Spot,
        time_ms: Millis,
        took_s: f32,
    ) -> Option<Usual> {
        let nearest = heading(direction);
        let others = headings(direction) & !(1 << nearest);
        let site = Site::of(point);
        let on_street = |by: [i32; 2]| {
            let (cell, within) = site.beside(by);
            let tile = self.tiles.get(cell.tile)?;
            std::iter::once(nearest).chain(kinds_in(others)).find_map(|heading| {
                let slot = slot(cell.index, heading);
                let road = tile.road(slot).filter(|road| road.patches & patch(within) != 0)?;
                let across =
                    across([0, 1].map(|at| i32::from(within[at]) - by[at]), direction, heading);
                let passage = Passage { across, time_ms, took_s };
                Some(tile.pair(slot).and_then(|pair| pair.usual(passage)).or_else(|| road.usual()))
            })
        };
        std::iter::once([0; 2]).chain(NEARBY).find_map(on_street)?
    }

    #[inline]
    pub(crate) fn has_tile(&self, point: Point) -> bool {
        self.tiles.get(Cell::of(point).tile).is_some()
    }

    /// For each of some points, whether any trip has driven round it with one of some headings.
    pub(crate) fn are_driven(&self, places: &[(Point, u8)]) -> Vec<bool> {
        let mut cells = Vec::with_capacity(places.len());
        for (at, &(point, _)) in places.iter().enumerate() {
            if self.may_know(point) {
                let (_, around) = cells.push_mut((at, Cell::around(point)));
                around.iter().for_each(|cell| self.tiles.prefetch(cell.tile));
            }
        }
        let mut found = Vec::with_capacity(cells.len());
        for (at, cells) in cells {
            let (_, around) = found.push_mut((at, self.with_cells(cells)));
            around.0.iter().flatten().for_each(|(tile, _)| tile.prefetch_head());
        }
        let mut are_driven = vec![false; places.len()];
        for (at, around) in found {
            are_driven[at] = !around.lacks(places[at].1);
        }
        are_driven
    }

    /// If not, it knows nothing round a point.
    #[inline]
    pub(crate) fn may_know(&self, point: Point) -> bool {
        self.tiles.coverage.may_have(point)
    }

    /// How many flows start by a point, and how many trips.
    pub(crate) fn starts(&self, point: Point) -> (u32, u32) {
        let (mut flows, mut trips) = (0, 0);
        self.postings(point, 1 << kind::START, FLOWS_MAX, |it| {
            (flows, trips) = (flows + 1, trips + u32::from(it.trips()))
        });
        (flows, trips)
    }

    /// Whether the trips from a point keep to habits.
    pub(crate) fn has_habits(&self, origin: Point) -> bool {
        let mut habits = Habits::default();
        self.postings(origin, 1 << kind::START, FLOWS_MAX, |it| habits.add(it.trips()));
        habits.prevail()
    }

    /// Whether any trip has driven within 30 to 90 m of a point, with one of some headings or against it.
    /// Where it has given up, any may have.
    pub(crate) fn is_street(&self, point: Point, headings: u8) -> bool {
        let headings = headings | opposite(headings);
        let site = Site::of(point);
        let is_driven = |by| {
            let (cell, within) = site.beside(by);
            let Some(tile) = self.tiles.get(cell.tile) else { return false };
            let mut roads = kinds_in(headings).filter_map(|it| tile.road(slot(cell.index, it)));
            roads.any(|road| road.patches & patch(within) != 0)
        };
        NEARBY.into_iter().any(is_driven) || self.has_given_up(point)
    }

    /// Loads the tiles round some points. One at a time, each would be a wait for the table and another
    /// for the tile. Taken together, those waits overlap.
    pub(crate) fn prefetch(&self, points: &[Point]) {
        let mut cells = Vec::with_capacity(2 * points.len());
        for &point in points.iter().filter(|&&point| self.may_know(point)) {
            Site::of(point).add_one_cell_a_tile(&mut cells);
        }
        self.prefetch_cells(&cells);
    }

    fn prefetch_cells(&self, cells: &[Cell]) {
        cells.iter().for_each(|cell| self.tiles.prefetch(cell.tile));
        let mut large = Vec::with_capacity(cells.len());
        for cell in cells {
            if let Some(tile) = self.tiles.get(cell.tile) {
                tile.prefetch();
                large.extend(tile.is_large().then_some((tile, cell.index)));
            }
        }
        large.iter().for_each(|(tile, index)| tile.prefetch_near(*index));
    }

    fn recount(&mut self, trips: impl Fn(Posting) -> u8) {
        self.tiles.retain(|_, tile| {
            let calls = tile.calls().iter().map(|call| &call.posting);
            if tile.postings().iter().chain(calls).any(|&it| trips(it) != it.trips()) {
                self.bytes -= tile.bytes();
                *tile = tile.recounted(&trips);
                self.bytes += if tile.postings().is_empty() { 0 } else { tile.bytes() };
            }
            !tile.postings().is_empty()
        });
    }

    /// Halves the counts of the flows whose day has come since the last time.
    pub(crate) fn age(&mut self, now_ms: Millis) {
        let (day, before) = (now_ms.div_euclid(DAY_MS), self.day);
        self.day = before.max(Some(day));
        if let Some(before) = before.filter(|&before| before < day) {
            self.recount(|posting| {
                let lives = |day: i64| (day + i64::from(posting.flow())).div_euclid(HALF_LIFE_DAYS);
                posting.trips() >> (lives(day) - lives(before)).min(7)
            });
            self.districts.end_day();
            if day - before > 1 || day % 7 == 0 {
                self.former_places = Arc::default();
            }
        }
    }

    /// [`Self::fit`] until release 0.6.1: it forgets what the fewest trips did, everywhere.
    pub(crate) fn thin_out(&mut self, bytes_max: usize) {
        if self.bytes <= bytes_max {
            return;
        }
        for step in 0.. {
            let (part, rare) = (self.evictions % EVICTION_PARTS, 1 << (step / EVICTION_PARTS));
            self.evictions = self.evictions.wrapping_add(1);
            let goes = |it: Posting| it.flow() % EVICTION_PARTS == part && it.trips() <= rare;
            self.recount(|posting| if goes(posting) { 0 } else { posting.trips() });
            if self.bytes <= bytes_max / 8 * 7 {
                return;
            }
        }
    }
}
