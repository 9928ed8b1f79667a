//! What history needs to know of each kind of log.

use async_trait::async_trait;
use convoy_core::{Millis, Settings, Slice};
use convoy_history::{Erasure, Kind, Period, Span};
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

    /// Fixes from before this may be gone.
    async fn expired_ms(&self) -> Millis {
        Millis::MIN
    }

    /// The first `received` of the fixes that have not been taken over.
    async fn recent_from_ms(&self) -> Option<Millis> {
        None
    }
}

/// The instant under which a file of the control log or of an annex is kept.
pub fn date_of(name: &str, settings: &Settings) -> Option<Millis> {
    let slice: Slice = name.rsplit_once('-')?.1.parse().ok()?;
    PACKED.iter().any(|kind| name.starts_with(kind)).then(|| settings.start_of(slice))
}

/// Tells the coordinator of a restore that its original's retention has deleted what was older than
/// `until_ms`. So much of the time since the backup then counts as running time, and no more.
#[derive(Serialize, Deserialize)]
pub struct CountAge {
    pub of_fixes: bool,
    pub until_ms: Millis,
}

/// Has the coordinator of a restore take those of some periods that are longer than its own.
#[derive(Serialize, Deserialize)]
pub struct RetainAgain(pub Vec<Period>);

/// Has the coordinator revoke those of some tokens that the control log still has.
#[derive(Serialize, Deserialize)]
pub struct RevokeAgain(pub Vec<u128>);

/// Has the coordinator log an epoch, unless it has one with this ID.
#[derive(Serialize, Deserialize)]
pub struct BeginEpoch {
    pub id: u64,
    pub cause: EpochCause,
}
