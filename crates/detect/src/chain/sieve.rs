//! Sorting a reducer's candidates into blocks.
//!
//! Most blocks are too small for a group, or are one group that carries on unchanged. One pass finds
//! those from sums alone, and only the candidates of the others are read again.

use std::ops::Range;

use convoy_core::{Kind, Settings};
use foldhash::{HashMap, HashMapExt};

use super::wire::{self, SAME_LABELS};
use super::{Candidate, Scope, quiet};
use super::{Labels, NO_LABELS};

/// What the first pass knows of a block.
struct Summary {
    /// The first candidate's labels in slices `n` and `n-D`.
    labels: [Labels; 2],
    /// Whether any candidate has other labels.
    mixed: bool,
    /// Whether any candidate's group lingers.
    lingers: bool,
    size: u32,
    moving: u32,
    /// The kind and size of one of its groups in slice `n-1`.
    was: Option<(Kind, u32)>,
}

impl Summary {
    fn may_have_events(&self, settings: &Settings, scope: Scope) -> bool {
        if self.lingers {
            return true;
        }
        if scope == Scope::All && self.size < settings.group_size {
            return false;
        }
        let (was, size) = self.was.map_or((None, self.size), |(kind, size)| (Some(kind), size));
        let is_counted = match self.labels {
            _ if scope == Scope::All => true,
            [SAME_LABELS, SAME_LABELS] => was.is_some(),
            [SAME_LABELS, _] => false,
            [_, SAME_LABELS] if was.is_none() => {
                !quiet::may_have_been_held_with(settings, size as usize)
            }
            _ => size == self.size,
        };
        if self.mixed || !is_counted || size < self.size {
            return true;
        }
        if self.labels[0] == NO_LABELS || size < settings.group_size {
            return was.is_some();
        }
        let quiet = (size - self.size) as usize;
        let kind = quiet::sure_kind(settings, size as usize, self.moving as usize, quiet);
        kind.is_none() || kind != was
    }
}

/// Blocks are numbered as they are met.
pub struct Sieve<'a> {
    summaries: Vec<Summary>,
    /// Each input's candidates, with the block and the distance from the input's end of each.
    inputs: Vec<(&'a [u8], Vec<[u32; 2]>)>,
}

impl<'a> Sieve<'a> {
    /// `inputs` are the candidates of each nomination.
    pub fn new(inputs: &[&'a [u8]]) -> Self {
        let most = |bytes: &[u8]| bytes.len() / wire::CANDIDATE_BYTES_MIN;
        let likely_blocks = inputs.iter().map(|input| most(input)).sum::<usize>() / 4;
        let mut numbers = HashMap::with_capacity(likely_blocks);
        let mut summaries = Vec::with_capacity(likely_blocks);
        let read = |&input: &&'a [u8]| {
            let mut rest = input;
            let mut left = u32::try_from(rest.len()).expect("a message is below 4 GiB");
            let mut rows = Vec::with_capacity(most(rest));
            while let Some(candidate) = wire::take_candidate(&mut rest) {
                let labels = [candidate.label, candidate.old_label];
                let block = *numbers.entry(candidate.digest).or_insert_with(|| {
                    summaries.push(Summary {
                        labels,
                        mixed: false,
                        lingers: false,
                        size: 0,
                        moving: 0,
                        was: None,
                    });
                    summaries.len() as u32 - 1
                });
                let summary = &mut summaries[block as usize];
                summary.mixed |= summary.labels != labels;
                summary.lingers |= candidate.lingers;
                summary.size += 1;
                summary.moving += u32::from(candidate.moving);
                summary.was = candidate.old_group().or(summary.was);
                rows.push([block, std::mem::replace(&mut left, rest.len() as u32)]);
            }
            (input, rows)
        };
        let inputs = inputs.iter().map(read).collect();
        Self { summaries, inputs }
    }

    /// The candidates of the blocks that may have events, and each block's range among them.
    pub fn gather_eventful(
        self,
        settings: &Settings,
        scope: Scope,
    ) -> (Vec<Candidate<'a>>, Vec<Range<usize>>) {
        let eventful = self.summaries.iter().map(|s| s.may_have_events(settings, scope));
        let eventful: Vec<_> = eventful.collect();
        let (mut ranges, mut total) = (Vec::with_capacity(eventful.len()), 0);
        for (summary, &eventful) in self.summaries.iter().zip(&eventful) {
            ranges.push(total..total);
            total += summary.size as usize * usize::from(eventful);
        }
        let mut candidates = vec![Candidate::default(); total];
        for (bytes, rows) in self.inputs {
            for [block, left] in rows.into_iter().filter(|row| eventful[row[0] as usize]) {
                let candidate = wire::take_candidate(&mut &bytes[bytes.len() - left as usize..]);
                let range = &mut ranges[block as usize];
                candidates[range.end] = candidate.expect("it was read before");
                range.end += 1;
            }
        }
        ranges.retain(|range| !range.is_empty());
        (candidates, ranges)
    }
}
