//! A small replicated key-value store, for zones, mutes, acknowledgements and webhooks.

use std::fmt;

use bytes::Bytes;
use convoy_core::Millis;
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
    /// Triage's checkpoint. It takes none of the store's room, since all alerts wait for it and nobody
    /// can make it smaller. Triage's own limits bound it.
    pub const TRIAGE_PREFIX: &str = "triage-state/";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordChange {
    pub key: String,
    /// The version that the record must have now; 0 if it must not exist.
    pub if_version: Option<u64>,
    /// `None` deletes the record.
    pub value: Option<Bytes>,
}

/// Asks the store to keep what a change replaces. It is never stored.
const KEEP_PREFIX: &str = "keep/";

/// The key under which the store keeps what a record was until some change.
#[derive(Debug, PartialEq)]
pub struct PastKey<'a> {
    /// That of the change, by which these keys sort.
    pub version: u64,
    /// The change's stamp.
    pub until_ms: Millis,
    /// The record's own key.
    pub of: &'a str,
}

impl<'a> PastKey<'a> {
    pub const PREFIX: &'static str = "past/";

    pub fn parse(key: &'a str) -> Option<Self> {
        let (version, rest) = key.strip_prefix(Self::PREFIX)?.split_once('/')?;
        let (until_ms, of) = rest.split_once('/')?;
        Some(Self { version: version.parse().ok()?, until_ms: until_ms.parse().ok()?, of })
    }
}

impl fmt::Display for PastKey<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:020}/{:015}/{}", Self::PREFIX, self.version, self.until_ms, self.of)
    }
}

impl RecordChange {
    /// Has the store keep each record under a prefix that the same commit changes, as it was, under a
    /// [`PastKey`]. One that did not exist is kept as empty.
    pub fn keep_replaced(prefix: &str) -> Self {
        Self { key: format!("{KEEP_PREFIX}{prefix}"), if_version: None, value: None }
    }

    /// Has the store keep a value under a [`PastKey`] of this key.
    pub fn keep(key: &str, value: Bytes) -> Self {
        Self { value: Some(value), ..Self::keep_replaced(key) }
    }

    /// For a store: turns what a commit asks it to keep into plain changes.
    pub fn with_past(
        changes: Vec<Self>,
        version: u64,
        stamp_ms: Millis,
        stored: impl Fn(&str) -> Option<Bytes>,
    ) -> Vec<Self> {
        let (asks, mut changes): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|it| it.key.starts_with(KEEP_PREFIX));
        let past = |of: &str, value: Bytes| Self {
            key: PastKey { version, until_ms: stamp_ms, of }.to_string(),
            if_version: None,
            value: Some(value),
        };
        let mut kept = Vec::new();
        for Self { key, value, .. } in asks {
            let key = &key[KEEP_PREFIX.len()..];
            if let Some(value) = value {
                kept.push(past(key, value));
                continue;
            }
            for change in changes.iter().filter(|it| it.key.starts_with(key)) {
                let old = stored(&change.key);
                if old != change.value {
                    kept.push(past(&change.key, old.unwrap_or_default()));
                }
            }
        }
        changes.extend(kept);
        changes
    }
}
