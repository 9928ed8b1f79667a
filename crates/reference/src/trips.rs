//! Route and pace events, from the reference's own views, with the whole fleet as one shard.
//!
//! The scoring rules are the production code's. What this checks is everything around them: views,
//! sharding, replication, reruns, and the order in which the model learns.

use convoy_core::{Fix, Segment, Settings, Slice};

use crate::fleet::Fleet;

pub struct Present<'a> {
    fleet: &'a Fleet,
    settings: &'a Settings,
    slice: Slice,
    numbers: Vec<u32>,
    segments: Vec<Segment>,
}

impl<'a> Present<'a> {
    /// `segments` has each vehicle's, by number.
    pub fn new(
        fleet: &'a Fleet,
        settings: &'a Settings,
        slice: Slice,
        segments: &[Option<Segment>],
    ) -> Self {
        let present =
            segments.iter().enumerate().filter_map(|(at, segment)| Some((at as u32, (*segment)?)));
        let (numbers, segments) = present.unzip();
        Self { fleet, settings, slice, numbers, segments }
    }
}

impl convoy_routes::Fleet for Present<'_> {
    fn keys(&self) -> &[u32] {
        &self.numbers
    }

    fn segments(&self) -> &[Segment] {
        &self.segments
    }

    fn vehicle(&self, at: usize) -> &[u8] {
        self.fleet.vehicle(self.numbers[at] as usize).as_bytes()
    }

    fn view(&self, at: usize) -> Vec<Fix> {
        self.fleet.view(self.settings, self.slice, self.slice, self.numbers[at] as usize)
    }
}
