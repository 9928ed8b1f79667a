//! What another copy needs of an assessment to give the slice's events without repeating its looks.
//!
//! That is the events so far, and what each look read. [`Trips::revise`] then looks again only where
//! that has changed. Copies apply one log, so their keys agree and their views grow alike.

use super::{Assessment, Due, Looked};
use crate::format;
use crate::look::Sighting;
use crate::trips::Trips;
use crate::trips::state::{read_number, write_number};

impl Assessment {
    /// The bytes for [`Trips::take_brief`] on a copy that is at the same slice.
    pub fn brief(&self) -> Vec<u8> {
        let head = (self.slice, &self.events, self.keys.len(), self.due.len());
        let mut out = format::encode(format::TRIPS, &head);
        out.reserve(self.keys.len() + 20 * self.due.len());
        let mut before = 0;
        for &key in &self.keys {
            write_number(key - std::mem::replace(&mut before, key), &mut out);
        }
        let mut before = 0;
        for due in &self.due {
            write_number(due.at - std::mem::replace(&mut before, due.at), &mut out);
            write_number(due.viewed.map_or(0, |fixes| fixes + 1), &mut out);
            out.extend_from_slice(&due.hash.to_le_bytes());
            out.extend_from_slice(&due.end.to_bytes());
        }
        out
    }

    /// Whether it can give only the events, and no outcome or lesson.
    pub fn is_brief(&self) -> bool {
        self.is_brief
    }
}

fn read_bytes<const N: usize>(input: &mut &[u8]) -> [u8; N] {
    let (bytes, rest) = input.split_first_chunk().expect("a brief is whole");
    *input = rest;
    *bytes
}

impl Trips {
    /// An assessment that, once revised, has the same events as a fresh one.
    pub fn take_brief(&self, brief: &[u8]) -> Assessment {
        let ((slice, events, keys, due), mut input): ((_, _, usize, usize), _) =
            postcard::take_from_bytes(&brief[1..]).expect("a brief is whole");
        let (mut key, mut at) = (0, 0);
        let keys = Vec::from_iter((0..keys).map(|_| {
            key += read_number(&mut input);
            key
        }));
        let due = Vec::from_iter((0..due).map(|_| {
            at += read_number(&mut input);
            let viewed = read_number(&mut input).checked_sub(1);
            let hash = u64::from_le_bytes(read_bytes(&mut input));
            let end = Sighting::from_bytes(read_bytes(&mut input));
            Due { hash, at, end, viewed, records: None }
        }));
        let looked = vec![Looked::default(); self.batches[self.batch_of(slice)].states.len()];
        Assessment { slice, keys, due, looked, events, is_brief: true, ..Assessment::default() }
    }
}
