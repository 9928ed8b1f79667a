//! What history needs to know of each kind of log.

use std::collections::BTreeSet;

use async_trait::async_trait;
use convoy_core::{Millis, Settings, Slice};
use convoy_history::{Erasure, Kind, Span, Timeline};
use convoy_replica::Machine;
use convoy_service::EpochCause;
use serde::{Deserialize, Serialize};

/// The files of the control log and the annexes that are history. Each name ends in a slice, and the
/// file has expired once that is before the slice that precedes the oldest one retained.
const PACKED: [&str; 4] = ["alerts-", "groups-", "route-inputs-", "ledger-"];

/// A machine whose checkpoints add files that can become history.
#[async_trait]
pub trait Archivist: Machine {
    fn kind(&self, file_name: &str) -> Kind;

    /// Those of its files on disk that no restore needs, each kind oldest first.
    async fn finished(&self, on_disk: &[&str], settings: &Settings) -> Vec<(String, Span)>;

    /// Forgets files that history has taken over. It is called as part of applying the log.
    async fn release(&self, _names: &[String]) {}

    /// An erasure covers what was received before this, so nothing new may be dated so early.
    fn note_erased(&self, _before_ms: Millis) {}

    /// Forgets what it keeps of a vehicle outside its files. It is called as part of applying the log.
    async fn erase(&self, _erasure: Erasure) {}

    /// What is earlier has expired.
    async fn keep_from_ms(&self, settings: &Settings) -> Millis;

    /// The first slice from which on it has everything, if the files from before an instant are gone too.
    async fn whole_from(&self, gone_before_ms: Millis, settings: &Settings) -> Slice {
        first_slice_from(gone_before_ms.max(self.expired_ms().await), settings)
    }

    /// Fixes from before this may be gone.
    async fn expired_ms(&self) -> Millis {
        Millis::MIN
    }

    /// The first span of late fixes that have not been taken over, of those that reach an instant.
    async fn late_span_from(&self, _from_ms: Millis) -> Option<Span> {
        None
    }

    /// The first `received` of the fixes that have not been taken over.
    async fn recent_from_ms(&self) -> Option<Millis> {
        None
    }
}

/// The first slice that begins at an instant or later.
pub fn first_slice_from(time_ms: Millis, settings: &Settings) -> Slice {
    settings.slice_of(time_ms.saturating_sub(1)) + 1
}

/// The instant under which a file of the control log or of an annex is kept.
pub fn date_of(name: &str, settings: &Settings) -> Option<Millis> {
    let slice: Slice = name.rsplit_once('-')?.1.parse().ok()?;
    PACKED.iter().any(|kind| name.starts_with(kind)).then(|| settings.start_of(slice))
}

/// Asks the coordinator before which instant history is older than a period that the cluster has, or
/// had when it went back.
#[derive(Serialize, Deserialize)]
pub struct AskDue {
    pub of_fixes: bool,
}

/// Tells the coordinator that a retention which it has forgotten has deleted some of a log's history.
#[derive(Serialize, Deserialize)]
pub struct NoteExpiry {
    pub of_fixes: bool,
    pub whole_from: Slice,
}

/// Has the coordinator revoke those of some tokens that the control log still has.
#[derive(Serialize, Deserialize)]
pub struct RevokeAgain(pub Vec<u128>);

/// Has the coordinator log an epoch, unless it has one with this ID.
#[derive(Serialize, Deserialize)]
pub struct BeginEpoch {
    pub id: u64,
    pub cause: EpochCause,
}

/// Where a cluster's objects are, as its control log records it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Home {
    pub url: String,
    /// Those that have uploaded.
    pub timelines: BTreeSet<Timeline>,
}

#[derive(Serialize, Deserialize)]
pub struct AskHome;

#[derive(Serialize, Deserialize)]
pub struct SetHome(pub Home);
