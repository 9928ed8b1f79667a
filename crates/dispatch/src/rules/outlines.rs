//! Every name and outline that the zones are known to have had, by ID and by place.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use convoy_core::{Millis, Point};
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{AABB, RTree};

use super::zones::Zone;

pub struct Outline {
    pub span_ms: Range<Millis>,
    pub zone: Arc<Zone>,
    /// When the zone got this shape, if it had another before. A rename does not count.
    pub redrawn_ms: Option<Millis>,
}

#[derive(Default)]
pub struct Outlines {
    all: Vec<Outline>,
    /// Each zone's part of that list.
    by_id: HashMap<String, Range<usize>>,
    bounds: RTree<GeomWithData<Rectangle<[f64; 2]>, usize>>,
}

fn planar(point: Point) -> [f64; 2] {
    [point.lon(), point.lat()]
}

impl Outlines {
    /// Each zone's versions come together, oldest first.
    pub fn new(versions: impl IntoIterator<Item = (Range<Millis>, Arc<Zone>)>) -> Self {
        let (mut all, mut by_id) = (Vec::<Outline>::new(), HashMap::new());
        for (span_ms, zone) in versions {
            let redrawn_ms = match all.last().filter(|it| it.zone.id == zone.id) {
                Some(before) if before.zone.shape == zone.shape => before.redrawn_ms,
                before => before.map(|_| span_ms.start),
            };
            by_id.entry(zone.id.clone()).or_insert(all.len()..all.len()).end += 1;
            all.push(Outline { span_ms, zone, redrawn_ms });
        }
        let boxes = all.iter().enumerate().map(|(index, outline)| {
            let [low, high] = outline.zone.shape.bounds.map(planar);
            GeomWithData::new(Rectangle::from_corners(low, high), index)
        });
        Self { bounds: RTree::bulk_load(boxes.collect()), all, by_id }
    }

    /// A zone at an instant. Before it was drawn it has its first outline, and once it is deleted its last.
    pub fn of(&self, id: &str, time_ms: Millis) -> Option<&Outline> {
        self.with_span(id, time_ms).map(|it| it.0)
    }

    /// The same, and all the instants that give it.
    pub fn with_span(&self, id: &str, time_ms: Millis) -> Option<(&Outline, Range<Millis>)> {
        let versions = &self.all[self.by_id.get(id)?.clone()];
        let replaced = &versions[..versions.len() - 1];
        let at = replaced.partition_point(|it| it.span_ms.end <= time_ms);
        let from_ms = replaced[..at].last().map_or(Millis::MIN, |it| it.span_ms.end);
        let until_ms = replaced.get(at).map_or(Millis::MAX, |it| it.span_ms.end);
        Some((&versions[at], from_ms..until_ms))
    }

    /// Those whose bounds meet the area between two corners.
    pub fn near(&self, corners: [Point; 2]) -> impl Iterator<Item = &Outline> {
        let [low, high] = corners.map(planar);
        let found = self.bounds.locate_in_envelope_intersecting(&AABB::from_corners(low, high));
        found.map(|it| &self.all[it.data])
    }

    /// The zones that held a place at an instant.
    pub fn holding(&self, place: Point, time_ms: Millis) -> impl Iterator<Item = &Zone> {
        let then = self.near([place; 2]).filter(move |it| it.span_ms.contains(&time_ms));
        then.map(|it| &*it.zone).filter(move |it| it.shape.contains(place))
    }
}
