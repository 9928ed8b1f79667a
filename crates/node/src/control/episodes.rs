//! The route and pace episodes that the feed has started and not ended.
//!
//! Only a shard can end one. So after a [loss](super::continuity) the shards take these over from the feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::{ShardMap, Slice, TripEvent, TripEventType, Vehicle};
use convoy_routes::OpenEpisodes;
use serde::{Deserialize, Serialize};

use super::alerts::Volume;

/// Those from before the alert log's open volume.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Episodes {
    /// The first slice that it has taken in. Releases up to 0.5.0 kept no such list.
    known_from: Option<Slice>,
    /// Each one's start, by vehicle and by whether it is of pace.
    starts: Arc<BTreeMap<(Vehicle, bool), TripEvent>>,
}

impl Episodes {
    /// Takes in the open volume's slices before `next`.
    pub fn follow(&mut self, volume: &Volume, next: Slice) {
        self.known_from.get_or_insert(volume.after + 1);
        let starts = Arc::make_mut(&mut self.starts);
        let slices = volume.slices.iter().filter(|it| it.slice < next);
        for event in slices.flat_map(|it| it.trip_events()) {
            let key = (event.vehicle.clone(), event.event_type >= TripEventType::PaceStarted);
            match event.event_type {
                TripEventType::RouteStarted | TripEventType::PaceStarted => {
                    starts.insert(key, event)
                }
                TripEventType::RouteEnded | TripEventType::PaceEnded => starts.remove(&key),
            };
        }
    }

    /// The starts of those that are open before slice `next`.
    pub fn open_before(mut self, volume: &Volume, next: Slice) -> Vec<TripEvent> {
        self.follow(volume, next);
        self.starts.values().cloned().collect()
    }

    /// Each shard's share of those that are open before slice `next`.
    pub fn deal(mut self, volume: &Volume, next: Slice, map: &ShardMap) -> Vec<OpenEpisodes> {
        self.follow(volume, next);
        let none = OpenEpisodes { known_from: self.known_from.unwrap_or(next), starts: Vec::new() };
        let mut dealt = vec![none; map.shards()];
        for start in self.starts.values() {
            let start = TripEvent { explanation: String::new(), ..start.clone() };
            dealt[map.shard_of(start.vehicle.as_bytes())].starts.push(start);
        }
        dealt
    }
}
