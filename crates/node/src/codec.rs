//! How calls, log entries and checkpoints become bytes: postcard, so field order is the format.

use std::io;

use bytes::Bytes;
use convoy_core::Verdict;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types serialise")
}

/// For megabytes that are mostly runs of bytes. A buffer that grows as it is written takes up to twice as much.
pub fn encode_large(value: &impl Serialize) -> Vec<u8> {
    let size = postcard::experimental::serialized_size(value).expect("our own types serialise");
    postcard::to_extend(value, Vec::with_capacity(size)).expect("our own types serialise")
}

/// Decodes what this release wrote and a checksum or TLS has guarded since.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("our own bytes decode")
}

/// A log entry: a command, then its payload as it is.
pub fn entry(command: &impl Serialize, payload: &[u8]) -> Bytes {
    [&encode(command), payload].concat().into()
}

pub fn split_entry<T: DeserializeOwned>(entry: &Bytes) -> (T, Bytes) {
    let (command, payload) = postcard::take_from_bytes(entry).expect("our own entries decode");
    (command, entry.slice_ref(payload))
}

/// Decodes what was stored as `(version, value)`.
pub fn decode_stored<T: DeserializeOwned>(version: u8, bytes: &[u8]) -> io::Result<T> {
    match bytes.split_first() {
        Some((&found, value)) if found == version => {
            postcard::from_bytes(value).map_err(io::Error::other)
        }
        found => Err(io::Error::other(format!(
            "the stored format is version {}, and this release reads version {version}",
            found.map_or(0, |(found, _)| *found)
        ))),
    }
}

/// A batch's verdicts. Nearly all are alike, so they are encoded as runs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Verdicts(pub Vec<Verdict>);

impl<'a> IntoIterator for &'a mut Verdicts {
    type Item = &'a mut Verdict;
    type IntoIter = std::slice::IterMut<'a, Verdict>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter_mut()
    }
}

impl Serialize for Verdicts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let runs = self.0.chunk_by(PartialEq::eq).flat_map(|run| run.chunks(u16::MAX.into()));
        Vec::from_iter(runs.map(|run| (run[0], run.len() as u16))).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Verdicts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let runs = Vec::<(Verdict, u16)>::deserialize(deserializer)?;
        let mut all = Vec::with_capacity(runs.iter().map(|run| usize::from(run.1)).sum());
        for (verdict, count) in runs {
            all.resize(all.len() + usize::from(count), verdict);
        }
        Ok(Self(all))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verdicts_take_a_few_bytes_for_each_run() {
        let mut verdicts = Verdicts(vec![Verdict::Saved; 200_000]);
        verdicts.0[7] = Verdict::Late;
        assert!(encode(&verdicts).len() < 30);
        assert_eq!(decode::<Verdicts>(&encode(&verdicts)), verdicts);
    }
}
