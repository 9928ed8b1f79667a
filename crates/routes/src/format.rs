//! The bytes of everything that this crate saves or sends: a version, then postcard.
//!
//! Trips and routes are hundreds of megabytes of short numbers, which postcard writes a byte at a
//! time. So their types also have a `write`, which gives the same bytes with the helpers here.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A shard's trips and their outcomes.
pub(crate) const TRIPS: u8 = 2;
pub(crate) const KNOWLEDGE: u8 = 3;
/// So many short numbers are written together.
const AT_ONCE: usize = 24;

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
    decode_start(version, bytes).map(|(value, _)| value)
}

/// Also returns the bytes that follow the value.
pub(crate) fn decode_start<T: DeserializeOwned>(
    version: u8,
    bytes: &[u8],
) -> Result<(T, &[u8]), FormatError> {
    match bytes {
        [found, rest @ ..] if *found == version => Ok(postcard::take_from_bytes(rest)?),
        _ => Err(FormatError::Version(version)),
    }
}

/// Appends a value, as part of a larger one.
pub(crate) fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("a vector takes any length");
}

/// Appends a number as postcard does.
#[inline]
pub(crate) fn write_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Postcard's form of a signed number, which keeps a small one short.
#[inline]
pub(crate) fn fold(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

/// Appends short numbers as postcard does. They are most of all that is saved, and their lengths
/// cannot be predicted, so this has no branch on them.
#[inline]
pub(crate) fn write_shorts(shorts: &[u16], out: &mut Vec<u8>) {
    for shorts in shorts.chunks(AT_ONCE) {
        let (mut room, mut length) = ([0; 3 * AT_ONCE + 8], 0);
        for short in shorts.iter().map(|&short| u32::from(short)) {
            let [two, three] = [0x80, 0x4000].map(|least| u32::from(short >= least));
            let sevens = short & 0x7f | (short & 0x3f80) << 1 | (short & 0xc000) << 2;
            room[length..][..4].copy_from_slice(&(sevens | two << 7 | three << 15).to_le_bytes());
            length += (1 + two + three) as usize;
        }
        let end = out.len() + length;
        out.extend_from_slice(&room);
        out.truncate(end);
    }
}

/// Appends a list as postcard does, if each of its items is a few short numbers.
#[inline]
pub(crate) fn write_list<T, const N: usize>(
    items: &[T],
    out: &mut Vec<u8>,
    shorts: impl Fn(&T) -> [u16; N],
) {
    write_number(items.len() as u64, out);
    for items in items.chunks(AT_ONCE / N) {
        let mut all = [0; AT_ONCE];
        all.as_chunks_mut().0.iter_mut().zip(items).for_each(|(some, item)| *some = shorts(item));
        write_shorts(&all[..N * items.len()], out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_written_as_postcard_writes_them() {
        let (shorts, mut written) = (Vec::from_iter(0..=u16::MAX), vec![TRIPS]);
        write_number(shorts.len() as u64, &mut written);
        write_shorts(&shorts, &mut written);
        let signed = [0, -1, 64, -65, i64::MIN, i64::MAX];
        signed.iter().for_each(|&number| write_number(fold(number), &mut written));
        assert!(written == encode(TRIPS, &(shorts, signed)));
    }
}
