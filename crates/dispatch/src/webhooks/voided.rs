//! The message that a restore has taken the place of its original.
//!
//! It cannot know which alerts that has sent since the backup, so this ends them by their slice.

use std::ops::RangeInclusive;

use convoy_core::time::rfc3339;
use convoy_core::{Settings, Slice};
use convoy_service::Descent;
use serde_json::{Value, json};

pub const TYPE: &str = "alerts.voided";
/// The end of its `webhook-id`, in place of an index.
pub const KEY: &str = "void";

/// Those of some slices that are the first after a restored backup. The message comes before their events.
pub fn among(descent: &Descent, slices: RangeInclusive<Slice>) -> Vec<Slice> {
    let firsts = descent.restores.iter().filter_map(|(_, shared)| Some((*shared)? + 1));
    firsts.filter(|it| slices.contains(it)).collect()
}

pub fn data(settings: &Settings, slice: Slice) -> Value {
    json!({
        "type": TYPE, "id": format!("{KEY}-{slice}"), "vehicles": [], "zones": [],
        "slice": slice, "slice_end": rfc3339(settings.end_of(slice)),
    })
}
