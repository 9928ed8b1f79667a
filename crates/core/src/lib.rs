//! The vocabulary that every other crate shares: settings, fixes, geometry and events.
//!
//! Nothing here reads a clock, a file or a socket. `docs/definition.md` defines the terms.

mod alarm;
mod batch;
mod delivery;
mod event;
pub mod evidence;
mod fix;
pub mod geo;
mod json;
pub mod nearby;
pub mod prefetch;
pub mod rest;
mod roster;
mod route_input;
mod segment;
mod settings;
mod shard_map;
pub mod tenant;
pub mod time;
mod trip_event;
mod vicinity;

pub use alarm::{Alarms, Dating};
pub use batch::{BatchError, BatchSummary, FixBatch, ReceivedBatch};
pub use delivery::DeliveryId;
pub use event::{
    Ending, Event, EventType, GroupChange, GroupEvent, GroupId, Kind, SliceEvents, Warning,
};
pub use fix::{Fix, Invalid, VEHICLE_BYTES_MAX, Vehicle, Verdict, check_vehicle};
pub use geo::Point;
pub use json::EventWriter;
pub use roster::{Group, Roster};
pub use route_input::{
    PAST_TRIP_POINTS_MAX, ROUTE_INPUT_LAPSES_MS, ROUTES_SMALL_FLEET, RouteInput, RouteInputLine,
};
pub use segment::Segment;
pub use settings::{
    ROUTE_MEMORY_MIB_USUAL, SettingError, Settings, SettingsChange, WARNING_SLICES_MAX,
};
pub use shard_map::{
    BadMove, Handover, HashRange, MapShare, Move, PREFIX_HASHES, RangeSet, SHARDS_MAX, ShardMap,
    ShardMaps, Sizing, hash_prefix, shard_of, vehicle_hash,
};
pub use time::{Millis, Slice};
pub use trip_event::{TripEvent, TripEventType};
