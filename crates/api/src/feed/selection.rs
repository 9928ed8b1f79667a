//! Which of a slice's events are rendered. Readers with the same selection share one rendering.
//!
//! It has only what many readers are likely to have in common, so no vehicle.

use std::str::FromStr;

use convoy_core::{EventType, Kind};

/// The events whose index leaves this remainder.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Part {
    remainder: usize,
    count: usize,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let part = text.split_once('/').and_then(|(remainder, count)| {
            Some(Self { remainder: remainder.parse().ok()?, count: count.parse().ok()? })
        });
        part.filter(|it| it.remainder < it.count && it.count <= 1_000)
            .ok_or("part must be I/N, with I from 0 to N-1 and N up to 1000, such as 0/4")
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Selection {
    /// A bit for each that passes.
    types: u32,
    kinds: u32,
    part: Option<Part>,
}

impl Selection {
    pub const ALL: Self = Self { types: u32::MAX, kinds: u32::MAX, part: None };

    pub fn new(types: Option<&[EventType]>, kinds: Option<&[Kind]>, part: Option<Part>) -> Self {
        Self {
            types: types
                .map_or(u32::MAX, |all| all.iter().fold(0, |bits, &it| bits | 1 << it as u32)),
            kinds: kinds
                .map_or(u32::MAX, |all| all.iter().fold(0, |bits, &it| bits | 1 << it as u32)),
            part,
        }
    }

    /// Whether it leaves out any type or kind.
    pub fn filters(self) -> bool {
        Self { part: None, ..self } != Self::ALL
    }

    /// Triage's events have no type, and only a group's have a kind. What has none passes.
    pub fn has(self, index: usize, event_type: Option<EventType>, kind: Option<Kind>) -> bool {
        self.part.is_none_or(|part| index % part.count == part.remainder)
            && event_type.is_none_or(|it| self.types & 1 << it as u32 != 0)
            && kind.is_none_or(|it| self.kinds & 1 << it as u32 != 0)
    }
}
