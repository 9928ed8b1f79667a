//! The bytes of everything that this crate saves or sends: a version, then postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A slice's change to a shard's trips.
pub(crate) const OUTCOME: u8 = 3;
pub(crate) const TRIPS: u8 = 5;
/// The parts of the knowledge, and its head.
pub(crate) const KNOWLEDGE: u8 = 6;
pub(crate) const HEAD: u8 = 7;
pub(crate) const CHECKPOINT: u8 = 1;

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("the route data is not in format {0}")]
    Version(u8),
    #[error("the route data is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

pub(crate) fn encode(version: u8, value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(version, value)).expect("a vector takes any length")
}

pub(crate) fn decode<T: DeserializeOwned>(version: u8, bytes: &[u8]) -> Result<T, FormatError> {
    match bytes {
        [found, rest @ ..] if *found == version => Ok(postcard::from_bytes(rest)?),
        _ => Err(FormatError::Version(version)),
    }
}

/// For `#[serde(with)]`: a list of plain values as its bytes, which is many times as fast as postcard's
/// numbers.
pub(crate) mod plain {
    use bytemuck::Pod;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    const _: () = assert!(cfg!(target_endian = "little"), "plain values are little-endian");

    pub fn serialize<T: Pod, S: Serializer>(list: &[T], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytemuck::cast_slice(list))
    }

    pub fn deserialize<'de, T: Pod, D: Deserializer<'de>>(from: D) -> Result<Vec<T>, D::Error> {
        let values = <&[u8]>::deserialize(from)?.chunks_exact(size_of::<T>());
        if !values.remainder().is_empty() {
            return Err(D::Error::custom("a value is cut short"));
        }
        Ok(values.map(bytemuck::pod_read_unaligned).collect())
    }
}
