//! Trips, the route model, and route and pace alerts, free of I/O and clocks.
//!
//! ```text
//!  Knowledge ──▶ Trips::assess ──▶ events ──▶ merge_events
//!  (every node)  (source; revise)  ├─▶ lesson ──▶ Lesson::merge ──▶ Knowledge::learn
//!                                  └─▶ outcome ──▶ Trips::advance (every copy)
//! ```
//!
//! [`Trips`] holds one shard's vehicles, and looks at each of them every 30 seconds. [`Knowledge`]
//! holds what the whole fleet has taught: the route model, and the roads on which everyone is held
//! up just now. The knowledge for a slice is a function of the [`Lesson`]s of the slices before it,
//! so whoever has the lessons can rebuild it, and a slice can run again anywhere.
//!
//! Arithmetic is integers and IEEE basics, and no result depends on the order of a hash table or on
//! how vehicles are spread over shards. `docs/routes.md` describes the rules.

mod checkpoint;
mod conditions;
mod format;
mod knowledge;
mod legacy;
mod lesson;
pub mod local;
mod look;
mod model;
mod novelty;
mod plane;
mod quota;
mod relay;
mod trail;
mod trips;

pub use checkpoint::Checkpoint;
pub use format::FormatError;
pub use knowledge::Knowledge;
pub use legacy::Format2Knowledge;
pub use lesson::{Census, Lesson, merge_events};
pub use look::LOST_MS_MAX;
pub use model::Model;
pub use trips::{Assessment, Fleet, OpenEpisodes, ShardFleet, Trips};
