//! The distance to the nearest of some places.

use convoy_core::Point;
use convoy_core::geo::EARTH_RADIUS_M;
use rstar::RTree;
use rstar::primitives::GeomWithData;

/// Up to so many places are quicker to try than to search.
const FEW_MAX: usize = 64;
/// A distance on the flat map is at least this share of the straight line through the earth.
const CHORD_SHARE_MIN: f64 = 0.999;

pub enum Places {
    Few(Vec<Point>),
    /// Without a tree, two halves of a hot spot would cost the product of their sizes.
    Many(RTree<GeomWithData<[f64; 3], Point>>),
}

fn in_space_m(place: Point) -> [f64; 3] {
    let (lat, lon) = (place.lat().to_radians(), place.lon().to_radians());
    [lat.cos() * lon.cos(), lat.cos() * lon.sin(), lat.sin()].map(|axis| axis * EARTH_RADIUS_M)
}

impl Places {
    pub fn new(places: impl Iterator<Item = Point>) -> Self {
        let mut places = Vec::from_iter(places);
        if places.len() <= FEW_MAX {
            return Self::Few(places);
        }
        places.sort_unstable();
        places.dedup();
        let entries = places.into_iter().map(|it| GeomWithData::new(in_space_m(it), it));
        Self::Many(RTree::bulk_load(entries.collect()))
    }

    /// The least [`Point::distance_m`], to the bit. The tree only says which places to try.
    pub fn distance_m(&self, to: Point) -> f64 {
        let mut least_m2 = f64::INFINITY;
        match self {
            Self::Few(places) => {
                for place in places {
                    least_m2 = least_m2.min(place.distance_m2(to));
                }
            }
            Self::Many(tree) => {
                for (entry, chord_m2) in tree.nearest_neighbor_iter_with_distance_2(in_space_m(to))
                {
                    if CHORD_SHARE_MIN.powi(2) * chord_m2 > least_m2 {
                        break;
                    }
                    least_m2 = least_m2.min(entry.data.distance_m2(to));
                }
            }
        }
        least_m2.sqrt()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_tree_finds_the_very_distance_that_trying_all_places_does() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (lat, lon) in [(0.0, 0.0), (48.0, 11.0), (84.0, 179.999), (-60.0, -179.999)] {
            for extent_m in [1.0, 300.0, 50_000.0] {
                let mut draw = |scale: f64| {
                    let offset_m = [(); 2].map(|()| scale * rng.random_range(-extent_m..extent_m));
                    Point::from_degrees(lat, lon).moved_m(offset_m)
                };
                let places = Vec::from_iter((0..300).map(|_| draw(1.0)));
                let tree = Places::new(places.iter().copied());
                let list = Places::Few(places);
                for to in (0..100).map(|_| draw(2.0)) {
                    assert_eq!(tree.distance_m(to), list.distance_m(to));
                }
            }
        }
    }
}
