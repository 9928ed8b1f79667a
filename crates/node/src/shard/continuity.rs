//! What the coordinator tells a log, so that it can tell whether it has lost a slice.

use std::collections::BTreeMap;

use convoy_core::{SettingsChange, Slice};
use convoy_routes::OpenEpisodes;
use serde::{Deserialize, Serialize};

use super::handover::Ownership;

/// The terms on which a shard or an annex goes on to a slice. Releases up to 0.5.0 logged none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Terms {
    /// A slice whose outcome or events it must have. Otherwise the entry changes nothing.
    pub needs: Option<Slice>,
    /// Whether no group carries on into the slice.
    pub drops_groups: bool,
}

impl Terms {
    /// Reads the end of the payload of a shard's `Advance`. Episodes follow only terms that drop the groups.
    pub(super) fn in_advance(payload: &[u8]) -> (Self, Option<OpenEpisodes>) {
        type Payload = (Vec<SettingsChange>, BTreeMap<Slice, u64>, Option<Ownership>, Terms);
        let read = postcard::take_from_bytes::<Payload>(payload);
        read.map(|(it, rest)| (it.3, postcard::from_bytes(rest).ok().flatten())).unwrap_or_default()
    }

    pub fn are_met(&self, latest_held: Slice) -> bool {
        self.needs <= Some(latest_held)
    }
}
