//! The forms that the HTTP interface writes and its client reads.

mod cursor;
pub mod export;
mod losses;
mod routes;

use convoy_core::Kind;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use cursor::{Cursor, WAY_ON, towards_remains};
pub use losses::{Losses, Reset};
pub use routes::{RouteInputs, RouteInputsSaved};

use crate::RefusalStatus;

/// How far a reader of the alert feed has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// Pass it as `after`, to any node, to go on.
    #[schema(value_type = String)]
    pub next: Cursor,
    /// The latest slice published.
    pub published: i64,
    pub published_slice_end: String,
    /// Only after a loss of data: every group that was born before this slice has ended, with or without an event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups_restarted: Option<i64>,
    /// Every such slice in rising order, also those that the reader has yet to reach.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub group_restarts: Vec<i64>,
    /// Only until `alerts.reset`, after the cluster has gone back: events that were read from this slice on
    /// may be gone, so an end or a change may come without its start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_from: Option<i64>,
}

/// Some of one slice's groups, in ID order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupsPage {
    pub slice: i64,
    pub slice_end: String,
    /// How many groups of the kinds asked for the slice has, on all pages together.
    pub total: usize,
    pub groups: Vec<ListedGroup>,
    /// Pass it as `after` for the next page of the same slice. Null on the last page.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListedGroup {
    pub id: String,
    pub kind: Kind,
    /// Sorted.
    #[schema(value_type = Vec<String>)]
    pub vehicles: Vec<convoy_core::Vehicle>,
    /// Where the group's latest event was.
    pub lat: f64,
    pub lon: f64,
}

/// What one node remembers of a vehicle's refused fixes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RefusalLookup {
    /// The node that answered. It knows only of fixes that were sent to it since it started.
    pub node: String,
    pub vehicle: String,
    pub last: Option<LastRefusal>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LastRefusal {
    /// When the fix was refused.
    pub at: String,
    pub status: RefusalStatus,
    pub reason: String,
}
