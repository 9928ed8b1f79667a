//! How the ledger of alarms reads the shards.

use std::collections::BTreeSet;

use convoy_core::{Fix, Millis, Slice, Vehicle};
use serde::{Deserialize, Serialize};

/// Asks one shard for the rows with alarms that it has received since a slice's close.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlarmQuery {
    pub shard: usize,
    pub after: Slice,
    pub wanted: WantedAlarms,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WantedAlarms {
    /// All the rows of some sealed slices. If the shard has sealed no later one, it waits a while for that.
    Sealed,
    /// The rows of the last seconds that have an SOS, whether their slices are sealed or not.
    RecentSos,
    /// The same of some vehicles' other rows, or of all.
    RecentOthers(Option<BTreeSet<Vehicle>>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AlarmRows {
    /// Timely or kept, each with when it was received. One that is stored twice is here twice.
    pub rows: Vec<(Vehicle, Fix, Millis)>,
    /// The shard will never have another row of the slices that were asked for up to this one.
    pub through: Slice,
}
