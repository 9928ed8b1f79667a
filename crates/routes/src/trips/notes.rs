//! The changes to what only some vehicles have, as an outcome lists them.
//!
//! Nearly all are a step or two for a trail. So each is encoded as soon as it is made, and applied
//! soon after it is decoded, and only a few are ever on the heap.

use serde::{Deserialize, Serialize};

use super::Episodes;
use super::state::read_number;
use crate::format::{self, write_number};
use crate::trail::{Step, Trail};

/// The number by which postcard knows [`Note::TrailGrew`].
const TRAIL_GREW: u8 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Note {
    TrailStarted(Trail),
    TrailGrew(Vec<Step>),
    TrailEnded,
    Episodes(Episodes),
    /// It has stopped at its declared destination.
    Delivered,
}

#[derive(Default)]
pub(super) struct Notes {
    bytes: Vec<u8>,
    /// For each note, its vehicle's index in the batch, and where it starts and ends.
    spans: Vec<(u32, u32, u32)>,
}

impl Notes {
    pub fn push(&mut self, index: u32, note: &Note) {
        let start = self.bytes.len() as u32;
        write_number(index.into(), &mut self.bytes);
        if let Note::TrailGrew(steps) = note {
            self.bytes.push(TRAIL_GREW);
            Step::write_all(steps, &mut self.bytes);
        } else {
            format::append(note, &mut self.bytes);
        }
        self.spans.push((index, start, self.bytes.len() as u32));
    }

    /// Appends them as a list of index and note, by index and then in the order in which they came.
    pub fn write(mut self, out: &mut Vec<u8>) {
        self.spans
            .sort_unstable_by_key(|&(index, start, _)| u64::from(index) << 32 | u64::from(start));
        write_number(self.spans.len() as u64, out);
        out.reserve(self.bytes.len());
        for (_, start, end) in self.spans {
            out.extend_from_slice(&self.bytes[start as usize..end as usize]);
        }
    }

    /// Reads such a list.
    pub fn read(mut input: &[u8]) -> impl Iterator<Item = (u32, Note)> {
        (0..read_number(&mut input)).map(move |_| {
            let (note, rest) = postcard::take_from_bytes(input).expect("an outcome is whole");
            input = rest;
            note
        })
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{Fix, Point};

    use super::*;
    use crate::trail::Mark;

    #[test]
    fn notes_are_written_as_postcard_writes_a_sorted_list() {
        let trail = Trail::new(Mark { time_ms: 0, point: Point::default() });
        let corner = |at: i32| Point { lat_e7: at % 2 * 90_000, lon_e7: at * -50_000 };
        let fixes = Vec::from_iter((1..20).map(|at| Fix::new(i64::from(at) * 9_000, corner(at))));
        let grew = Note::TrailGrew(trail.steps_through(&fixes).unwrap());
        let mut list = vec![(300, Note::TrailEnded), (7, grew), (300, Note::TrailStarted(trail))];
        let (mut notes, mut bytes) = (Notes::default(), Vec::new());
        list.iter().for_each(|(index, note)| notes.push(*index, note));
        notes.write(&mut bytes);
        list.sort_by_key(|(index, _)| *index);
        assert_eq!(bytes, postcard::to_stdvec(&list).unwrap());
        assert_eq!(Vec::from_iter(Notes::read(&bytes)), list);
    }
}
