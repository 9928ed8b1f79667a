//! A small replicated key-value store, for zones, mutes, acknowledgements and webhooks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub key: String,
    /// Grows with every change to the store, and is never 0.
    pub version: u64,
    pub value: Bytes,
}

impl Record {
    /// An issued token's SHA-256 follows, in hex. The value is JSON, and may have `expires`.
    pub const TOKEN_PREFIX: &str = "token/";
    /// Its version changes with every revocation, and every change of the identity provider.
    pub const TOKENS_HEAD: &str = "tokens";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordChange {
    pub key: String,
    /// The version that the record must have now; 0 if it must not exist.
    pub if_version: Option<u64>,
    /// `None` deletes the record.
    pub value: Option<Bytes>,
}
