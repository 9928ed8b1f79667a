//! What is known of one vehicle's places within one slice.
//!
//! The rules judge each fix together with those of the last seconds, so they ask about one place many
//! times. Each question reaches a zone's outline or a corridor once. Most trucks are far from a zone's
//! edge, and then one answer serves their whole track.

use std::cell::{OnceCell, RefCell};

use convoy_core::{Fix, Millis, Point};
use foldhash::HashMap;

use super::plan::Corridor;
use super::scene::FENCE_M;
use crate::legs::{bounds, widened};
use crate::{Cover, Rules};

/// No vehicle gets further within a slice's evidence. A box around a wild fix could take in any number of zones.
const REACH_M: f64 = 5_000.0;

/// None looks further from its place than [`FENCE_M`]. Each is true well inside a zone, and false well outside.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Question {
    Holds,
    HoldsDeep,
    Reaches,
}

/// The answers of one outline.
struct Answers {
    cover: Cover,
    by_place: HashMap<(Question, Point), bool>,
}

pub struct Memo {
    /// The box around its track.
    area: [Point; 2],
    /// The zones that may come near that, in order. A plan may name a hundred others.
    near: OnceCell<Vec<String>>,
    zones: RefCell<HashMap<String, Vec<Answers>>>,
    /// By the corridor's address, which the vehicle's orders keep alive, the place and the part of the width.
    corridors: RefCell<HashMap<(*const Corridor, Point, u64), bool>>,
}

impl Memo {
    pub fn new(track: &[Fix]) -> Self {
        let last = track.last().map(|it| it.point).unwrap_or_default();
        let places = track.iter().map(|it| it.point);
        let area = bounds(places.filter(|it| it.distance_m2(last) <= REACH_M * REACH_M));
        Self {
            area: area.unwrap_or_default(),
            near: OnceCell::new(),
            zones: Default::default(),
            corridors: Default::default(),
        }
    }

    fn is_in_area(&self, Point { lat_e7, lon_e7 }: Point) -> bool {
        let [low, high] = self.area;
        (low.lat_e7..=high.lat_e7).contains(&lat_e7) && (low.lon_e7..=high.lon_e7).contains(&lon_e7)
    }

    /// Answers by the outline that a zone had at an instant. `work` does so without the memo.
    pub fn of_zone(
        &self,
        (rules, zone, time_ms): (&dyn Rules, &str, Millis),
        (question, place): (Question, Point),
        work: impl FnOnce() -> bool,
    ) -> bool {
        let near = self.near.get_or_init(|| rules.zones_between(widened(self.area, FENCE_M)));
        if self.is_in_area(place) && near.binary_search_by(|it| it.as_str().cmp(zone)).is_err() {
            return false;
        }
        let mut zones = self.zones.borrow_mut();
        let outlines = match zones.get_mut(zone) {
            Some(outlines) => outlines,
            None => zones.entry(zone.to_owned()).or_default(),
        };
        let known = outlines.iter().position(|it| it.cover.span_ms.contains(&time_ms));
        let at = known.unwrap_or_else(|| {
            let cover = rules.zone_cover(zone, widened(self.area, FENCE_M), time_ms);
            outlines.push(Answers { cover, by_place: HashMap::default() });
            outlines.len() - 1
        });
        match outlines[at].cover.holds_all.filter(|_| self.is_in_area(place)) {
            Some(answer) => answer,
            None => *outlines[at].by_place.entry((question, place)).or_insert_with(work),
        }
    }

    pub fn corridor_holds(&self, corridor: &Corridor, place: Point, part: f64) -> bool {
        let key = (std::ptr::from_ref(corridor), place, part.to_bits());
        *self.corridors.borrow_mut().entry(key).or_insert_with(|| corridor.holds(place, part))
    }
}
