//! The order of a log's copies: the first leads, and the first majority applies the log.
//!
//! Each place goes to a node in another zone than those before it, where there is one, and among those
//! to the node that stands as early in the fewest other shards.

use std::collections::BTreeMap;

use super::Planner;
use crate::{CONTROL, NodeId};

/// In how many shards each node has one of the first places.
type Counts = BTreeMap<NodeId, usize>;

impl Planner<'_> {
    fn counts(&self, through_rank: usize, but: Option<usize>) -> Counts {
        let mut counts = Counts::new();
        for log in
            self.topology.shard_logs.iter().map(|log| *log as usize).filter(|it| Some(*it) != but)
        {
            let firsts = self.topology.groups[log].wanted.iter().take(through_rank + 1);
            firsts.for_each(|id| *counts.entry(*id).or_default() += 1);
        }
        counts
    }

    /// Gives a place to the best of the nodes from there on, and says whether that is a change.
    fn fill(&self, nodes: &mut [NodeId], rank: usize, others: &Counts) -> bool {
        let demerit = |at: &usize| {
            let count = others.get(&nodes[*at]).copied().unwrap_or(0);
            (self.domains.zone_mates(nodes[*at], &nodes[..rank]), count)
        };
        let best = (rank..nodes.len()).min_by_key(demerit).filter(|best| *best != rank);
        best.inspect(|best| nodes.swap(rank, *best)).is_some()
    }

    /// Orders the nodes of one shard, which has no log yet if it is new.
    pub(super) fn rank(&self, log: Option<usize>, nodes: &mut [NodeId]) {
        for rank in 0..nodes.len() {
            self.fill(nodes, rank, &self.counts(rank, log));
        }
    }

    /// Reorders every log's nodes until no place has a better taker. The coordinator stays.
    pub(super) fn even_leads(&mut self) {
        for rank in 0..self.domains.copies {
            let (mut counts, mut has_changed) = (self.counts(rank, None), true);
            while std::mem::take(&mut has_changed) {
                for log in self.topology.shard_logs.clone() {
                    let mut nodes = self.topology.groups[log as usize].wanted.clone();
                    nodes.iter().take(rank + 1).for_each(|id| *counts.entry(*id).or_default() -= 1);
                    has_changed |= self.fill(&mut nodes, rank, &counts);
                    nodes.iter().take(rank + 1).for_each(|id| *counts.entry(*id).or_default() += 1);
                    self.want(log as usize, nodes);
                }
            }
            let mut control = self.topology.groups[CONTROL as usize].wanted.clone();
            self.fill(&mut control, rank, &Counts::new());
            self.want(CONTROL as usize, control);
        }
    }
}
