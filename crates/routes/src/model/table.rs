//! The model's tiles by their IDs.
//!
//! It is a plain table with linear probing, since the usual maps cannot say where an entry will be.
//! Loading a few dozen entries together takes little longer than waiting for one.

use convoy_core::prefetch::prefetch;

use super::coverage::Coverage;
use super::grid::TileId;
use super::tile::Tile;

/// It grows by half once so many eighths of it are taken.
const EIGHTHS_MAX: usize = 5;

#[derive(Clone, Debug, Default)]
pub(super) struct Table {
    places: Vec<Option<(TileId, Tile)>>,
    len: usize,
    pub coverage: Coverage,
}

impl Table {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Where the search for a tile begins.
    #[inline]
    fn home(&self, id: TileId) -> usize {
        let hash = u64::from(id).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((hash * self.places.len() as u64) >> 32) as usize
    }

    /// The place that has a tile, or else the free one where it belongs.
    #[inline]
    fn place(&self, id: TileId) -> usize {
        let mut at = self.home(id);
        while self.places.get(at).is_some_and(|it| it.as_ref().is_some_and(|it| it.0 != id)) {
            at = if at + 1 == self.places.len() { 0 } else { at + 1 };
        }
        at
    }

    #[inline]
    pub fn prefetch(&self, id: TileId) {
        let home = self.places.as_ptr().wrapping_add(self.home(id));
        prefetch(home);
        prefetch(home.wrapping_add(2));
    }

    #[inline]
    pub fn get(&self, id: TileId) -> Option<&Tile> {
        self.places.get(self.place(id))?.as_ref().map(|(_, tile)| tile)
    }

    pub fn get_mut(&mut self, id: TileId) -> Option<&mut Tile> {
        let at = self.place(id);
        self.places.get_mut(at)?.as_mut().map(|(_, tile)| tile)
    }

    pub fn get_or_insert_with(&mut self, id: TileId, new: impl FnOnce() -> Tile) -> &mut Tile {
        if (self.len + 1) * 8 > self.places.len() * EIGHTHS_MAX {
            self.rebuild(self.len + self.len / 2 + 8);
        }
        let at = self.place(id);
        if self.places[at].is_none() {
            self.len += 1;
            self.coverage.add(id);
        }
        &mut self.places[at].get_or_insert_with(|| (id, new())).1
    }

    /// Places the tiles afresh, with room for so many.
    fn rebuild(&mut self, room: usize) {
        let places = vec![None; room * 8 / EIGHTHS_MAX + 1];
        self.coverage = Coverage::with_room(room + 1);
        for (id, tile) in std::mem::replace(&mut self.places, places).into_iter().flatten() {
            let at = self.place(id);
            self.places[at] = Some((id, tile));
            self.coverage.add(id);
        }
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(TileId, &mut Tile) -> bool) {
        let before = self.len;
        for place in &mut self.places {
            self.len -= usize::from(place.take_if(|(id, tile)| !keeps(*id, tile)).is_some());
        }
        if self.len < before {
            self.rebuild(self.len + self.len / 4);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &(TileId, Tile)> {
        self.places.iter().flatten()
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.iter().all(|(id, tile)| other.get(*id) == Some(tile))
    }
}

/// Finds tiles that mostly come several times in a row.
pub(super) struct Recent<'a> {
    table: &'a Table,
    last: Option<(TileId, Option<&'a Tile>)>,
}

impl<'a> Recent<'a> {
    #[inline]
    pub fn new(table: &'a Table) -> Self {
        Self { table, last: None }
    }

    #[inline]
    pub fn get(&mut self, id: TileId) -> Option<&'a Tile> {
        match self.last {
            Some((last, tile)) if last == id => tile,
            _ => self.last.insert((id, self.table.get(id))).1,
        }
    }
}
