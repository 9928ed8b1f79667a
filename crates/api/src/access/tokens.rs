//! Tokens, and the hashed entries by which nodes know them.
//!
//! A token is 256 random bits, so a plain SHA-256 is as hard to undo as a password hash would be,
//! and is cheap enough to check on every request.

use std::collections::HashMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use jiff::Timestamp;
use parking_lot::RwLock;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio_util::sync::CancellationToken;

use super::Tenant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Send positions.
    Ingest,
    /// Read alerts, groups, fixes, status and metrics.
    Read,
    /// Read, and act on alerts.
    Dispatch,
    /// Everything.
    Admin,
    /// Read the metrics, which name no vehicle.
    Metrics,
}

impl Scope {
    pub const ALL: [Self; 5] =
        [Self::Ingest, Self::Read, Self::Dispatch, Self::Admin, Self::Metrics];

    pub fn includes(self, other: Self) -> bool {
        self == other
            || self == Self::Admin
            || matches!((self, other), (Self::Dispatch | Self::Read, Self::Read | Self::Metrics))
    }

    pub(super) fn suits_tenants(self) -> bool {
        matches!(self, Self::Ingest | Self::Read | Self::Dispatch)
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Scope {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// What a node keeps of a token. The token cannot be had from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// Who holds the token.
    pub name: String,
    pub scopes: Vec<Scope>,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant: Option<Tenant>,
    /// By the clock of the node that it is shown to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<Timestamp>,
    /// The identity provider, if a sign-in has made it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub issuer: Option<String>,
}

/// An entry, and the signal of its revocation.
pub(super) type Grant = (Entry, CancellationToken);

/// Makes a new token, and its entry.
pub fn generate(name: &str, scopes: &[Scope]) -> (String, Entry) {
    generate_marked("convoy_", name, scopes)
}

pub(super) fn generate_marked(mark: &str, name: &str, scopes: &[Scope]) -> (String, Entry) {
    // `rand::random` draws from a CSPRNG that the operating system seeds.
    let token = format!("{mark}{}", hex::encode(rand::random::<[u8; 32]>()));
    let sha256 = Sha256::digest(&token).into();
    let (tenant, expires, issuer) = Default::default();
    (token, Entry { name: name.into(), scopes: scopes.to_vec(), sha256, tenant, expires, issuer })
}

impl Entry {
    pub(super) fn id(&self) -> String {
        hex::encode(&self.sha256[..8])
    }

    pub(super) fn has_expired(&self) -> bool {
        self.expires.is_some_and(|it| it <= Timestamp::now())
    }

    pub(super) fn allows(&self, scope: Scope) -> bool {
        self.scopes.iter().any(|held| held.includes(scope))
    }
}

/// The entries in force. Clones share them.
#[derive(Clone, Debug)]
pub struct List(Arc<RwLock<HashMap<[u8; 32], Grant>>>);

impl List {
    pub fn new(entries: Vec<Entry>) -> Self {
        let list = Self(Arc::default());
        list.replace(entries);
        list
    }

    /// Holds for every request that arrives from now on, and ends the reads and streams of each token
    /// that may no longer read or ingest.
    pub fn replace(&self, entries: Vec<Entry>) {
        let mut list = self.0.write();
        let mut old = std::mem::take(&mut *list);
        for entry in entries {
            // What lasts is a read, or a stream of positions.
            let loses = |before: &Entry| {
                (&before.tenant, before.expires) != (&entry.tenant, entry.expires)
                    || [Scope::Read, Scope::Ingest]
                        .into_iter()
                        .any(|it| before.allows(it) && !entry.allows(it))
            };
            let is_kept = old.get(&entry.sha256).is_some_and(|(before, _)| !loses(before));
            let kept = is_kept.then(|| old.remove(&entry.sha256)).flatten();
            list.insert(entry.sha256, (entry, kept.map(|(_, signal)| signal).unwrap_or_default()));
        }
        old.values().for_each(|(_, signal)| signal.cancel());
    }

    pub(super) fn add(&self, entry: Entry) {
        self.0.write().entry(entry.sha256).or_insert((entry, Default::default()));
    }

    pub(super) fn has(&self, is_wanted: impl Fn(&Entry) -> bool) -> bool {
        self.0.read().values().any(|(entry, _)| is_wanted(entry))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.read().is_empty()
    }

    /// Only hashes are compared, so the time taken says nothing about how near a wrong token came.
    pub(super) fn find(&self, token: &[u8]) -> Option<Grant> {
        self.0.read().get(&<[u8; 32]>::from(Sha256::digest(token))).cloned()
    }
}
