//! The nodes that attempts leave out for a while, because they held one up.
//!
//! When one node cannot reach another, either may be at fault, so both are marked, the silent one
//! more. If leaving out the one does not help, the next failure points at the other.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_net::Address;
use tokio::time::Instant;

use super::patience;

/// How long marks last after the latest one.
const MEMORY: Duration = Duration::from_secs(25);
const MARKS_TO_AVOID: u32 = 2;

/// How many of the nodes that are up an attempt can do without: a third. Of two, neither can be
/// spared, since one node alone would take longer than a slow pair.
pub fn spare(up: usize) -> usize {
    if up > 2 { up.div_ceil(3) } else { 0 }
}

#[derive(Default)]
pub struct Suspicion {
    marks: BTreeMap<Address, (u32, Instant)>,
    /// How often the slice in hand has run out of time with no node to blame.
    overruns: u32,
    /// How often it has been given up for stragglers, since it became very late.
    lopsided: u32,
}

impl Suspicion {
    pub fn blame(&mut self, node: &str) {
        self.mark(node, MARKS_TO_AVOID);
    }

    pub fn note_overrun(&mut self) {
        self.overruns += 1;
    }

    pub fn end_slice(&mut self) {
        (self.overruns, self.lopsided) = (0, 0);
    }

    /// How many times its usual time a stage may take. It grows, so that no slice is too large.
    pub fn allowance(&self) -> u32 {
        1 + self.overruns
    }

    /// Notes that an attempt was given up for a few nodes. If the slice is very late, others have had
    /// their turn, so the fault may lie with the part: one jam can be most of a slice.
    pub fn note_stragglers(&mut self, patience: Duration) {
        self.lopsided += u32::from(patience == patience::MOST);
    }

    /// How many times the usual time stragglers are waited for. It doubles, so that no part is too large.
    pub fn straggling_allowance(&self) -> u32 {
        1 << self.lopsided.min(16)
    }

    pub fn doubt(&mut self, node: &str) {
        self.mark(node, 1);
    }

    fn mark(&mut self, node: &str, marks: u32) {
        let before = self.marks.get(node).map_or(0, |(marks, _)| *marks);
        self.marks.insert(node.into(), (before + marks, Instant::now()));
    }

    /// The worst of the suspects, as far as they can be spared. `up` gives each node's machine.
    pub fn avoided(&mut self, up: &BTreeMap<&Address, &String>) -> BTreeSet<Address> {
        self.marks.retain(|_, (_, at)| at.elapsed() < MEMORY);
        let mut suspects: Vec<_> = self
            .marks
            .iter()
            .filter(|(node, (marks, _))| *marks >= MARKS_TO_AVOID && up.contains_key(node))
            .collect();
        // The latest suspect comes first, since an earlier one has been left out to no avail.
        suspects.sort_by_key(|(_, (marks, at))| Reverse((*at, *marks)));
        let (spare, mut avoided) = (spare(up.len()), BTreeSet::new());
        // A cut runs between machines, so it is no help to leave out a node on each side.
        if let [(worst, _), _, ..] = suspects[..] {
            let mates = up.keys().filter(|node| up[*node] == up[worst]);
            if mates.clone().count() <= spare {
                avoided.extend(mates.map(|node| (*node).clone()));
            }
        }
        for (node, _) in suspects {
            if avoided.len() < spare {
                avoided.insert(node.clone());
            }
        }
        avoided
    }
}
