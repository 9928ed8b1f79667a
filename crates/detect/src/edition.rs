//! Which release's rules a shard goes by.

use serde::{Deserialize, Serialize};

/// The rules of a slice, as far as they must not change under a shard: it replays its log, and may be asked
/// again for the slice that was under way at an upgrade. The entry that moves it to a slice names them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edition {
    /// Cluster versions up to 3. Their own rules are gone, so this is the same as [`Self::Fourth`].
    Third,
    Fourth,
    Fifth,
    #[default]
    Sixth,
}
