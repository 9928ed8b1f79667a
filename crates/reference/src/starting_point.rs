//! What the reference knows of trips and routes after a slice, so that a later run can go on from there.
//!
//! Groups need nothing saved: a few minutes of fixes and the cluster's roster rebuild them.

use convoy_routes::{Knowledge, Trips};
use xxhash_rust::xxh3::xxh3_64;

use crate::Reference;

impl Reference {
    /// A checksum, then the trips, the knowledge and its parts, each of which has its own version.
    pub fn starting_point(&self) -> Vec<u8> {
        let knowledge = &self.scorer.knowledge;
        let parts = Vec::from_iter((0..knowledge.parts()).map(|part| knowledge.save_part(part)));
        let content = (self.scorer.shards[0].save(), knowledge.save_head(), parts);
        let mut bytes = postcard::to_extend(&content, vec![0; 8]).expect("bytes serialise");
        let checksum = xxh3_64(&bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Takes up the point of a run that ended just before the slice given to [`Self::with_trips_from`].
    /// `None` if it is damaged, or in another format.
    pub fn with_starting_point(mut self, bytes: &[u8]) -> Option<Self> {
        let (_, content) = (bytes.split_first_chunk())
            .filter(|(checksum, content)| u64::from_le_bytes(**checksum) == xxh3_64(content))?;
        let (trips, head, parts): (&[u8], &[u8], Vec<&[u8]>) =
            postcard::from_bytes(content).ok()?;
        let (mut knowledge, _) = Knowledge::load_head(head).ok()?;
        parts.into_iter().try_for_each(|part| knowledge.load_part(part)).ok()?;
        (self.scorer.shards, self.scorer.knowledge) = (vec![Trips::load(trips).ok()?], knowledge);
        self.scorer.schedule(&self.settings, &self.changes, self.trips_from);
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{Point, Roster, RouteInput, Settings};

    use super::*;

    #[test]
    fn an_input_that_came_while_no_vehicle_reported_is_in_the_point() {
        let point = |to: Option<Point>| {
            let mut reference = Reference::new(Settings::default(), 1_000, Roster::default());
            reference.add_route_input(1_050, RouteInput::Destination { vehicle: "a".into(), to });
            reference.close(1_060, &mut |_| Ok::<_, ()>(())).unwrap();
            reference.starting_point()
        };
        assert_ne!(point(Some(Point::from_degrees(50.0, 10.0))), point(None));
    }
}
