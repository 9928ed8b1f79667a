//! The road-network traffic generator.
//!
//! A vehicle's position, and the times at which it reports, are pure functions of the seed, the
//! vehicle and the Unix time. Nothing is simulated step by step, and vehicles do not react to each
//! other. So a run starts anywhere in time with no warm-up, parts on different machines agree
//! without talking, and a generator that is restarted repeats its fixes instead of contradicting them.
//!
//! - `roads` finds ways between junctions, and `path` puts times on them.
//! - `fleet` shuttles the ordinary vehicles between depots and customers.
//! - `scenes` adds the hot spot, the jam, convoys and near misses.
//! - `tracker` turns true positions into reports, and `stream` orders them as they are received.
//! - `outage` holds some reports back.
//! - `live` sends that stream to a cluster, on the cluster's clock.

mod dice;
mod fleet;
mod live;
mod options;
mod outage;
mod path;
mod planted;
mod roads;
mod scenes;
mod stream;
mod tracker;
mod world;

pub use live::Live;
pub use options::{Part, Preset, TrafficError, TrafficOptions};
pub use outage::{Outage, OutageOptions};
pub use planted::{Anomaly, AnomalyKind, Company, Planted, Shape, Throng, Trip, Upset};
pub use stream::Stream;
pub use tracker::{Name, Report};
pub use world::World;
