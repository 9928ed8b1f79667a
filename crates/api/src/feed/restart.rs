//! The webhooks' message that all groups have restarted, after a loss of disks.
//!
//! The control log may have forgotten that an endpoint was told of an alert, and then nothing can name it.
//! So this message ends groups by their age.

use convoy_core::time::rfc3339;
use convoy_core::{Settings, Slice};
use convoy_service::wire::Losses;
use serde_json::{Value, json};

/// The end of its `webhook-id`, in place of an index.
pub const KEY: &str = "restart";

pub fn data(settings: &Settings, losses: &Losses, slice: Slice) -> Value {
    json!({
        "type": "groups.restarted", "id": format!("{KEY}-{slice}"), "vehicles": [], "zones": [],
        "slice": slice, "slice_end": rfc3339(settings.end_of(slice)),
        "lost_from": losses.first_lost_before(slice),
    })
}
