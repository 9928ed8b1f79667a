//! Route and pace events, from the reference's own views, with the whole fleet as one shard.
//!
//! The scoring rules are the production code's. What this checks is everything around them: views,
//! sharding, replication, reruns, and the order in which the model learns.

use convoy_core::{Fix, Segment, Settings, Slice};
use convoy_detect::track::{Judgement, segment};

use crate::fleet::Fleet;

pub struct Present<'a> {
    fleet: &'a Fleet,
    settings: &'a Settings,
    slice: Slice,
    usual: &'a [Option<Segment>],
    earliest: Slice,
    numbers: Vec<u32>,
    segments: Vec<Segment>,
}

impl<'a> Present<'a> {
    /// `usual` has each vehicle's segment, by number. One without is tried with the view of the earliest slice.
    pub fn new(
        fleet: &'a Fleet,
        settings: &'a Settings,
        [earliest, slice]: [Slice; 2],
        usual: &'a [Option<Segment>],
    ) -> Self {
        let by_longest_view = |number| {
            segment(
                settings,
                slice,
                Judgement::First,
                &fleet.view(settings, earliest, slice, number),
            )
        };
        let present = |at: usize| Some((at as u32, usual[at].or_else(|| by_longest_view(at))?));
        let (numbers, segments) = (0..usual.len()).filter_map(present).unzip();
        Self { fleet, settings, slice, usual, earliest, numbers, segments }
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
        let number = self.numbers[at] as usize;
        let from = if self.usual[number].is_some() { self.slice } else { self.earliest };
        self.fleet.view(self.settings, from, self.slice, number)
    }
}
