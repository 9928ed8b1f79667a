//! The bytes of everything that this crate saves or sends: a version, then postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A shard's trips and their outcomes.
pub(crate) const TRIPS: u8 = 2;
pub(crate) const KNOWLEDGE: u8 = 3;

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("the route data is not in format {0}")]
    Version(u8),
    #[error("the route data is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

pub(crate) fn encode(version: u8, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![version]).expect("a vector takes any length")
}

pub(crate) fn decode<T: DeserializeOwned>(version: u8, bytes: &[u8]) -> Result<T, FormatError> {
    match bytes {
        [found, rest @ ..] if *found == version => Ok(postcard::from_bytes(rest)?),
        _ => Err(FormatError::Version(version)),
    }
}
