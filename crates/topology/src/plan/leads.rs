//! The order of a log's copies: the first leads, and the first majority applies the log.
//!
//! Each place goes to a node in another zone than those before it, where there is one, and among those
//! to the node that stands as early in the fewest other shards. A leader's shards get different
//! seconds, so that its leads spread out if it dies.

use std::collections::BTreeMap;

use super::Planner;
use crate::{CONTROL, NodeId};

/// In how many shards each node has one of the first places: in all, and behind each leader.
#[derive(Default)]
struct Counts {
    all: BTreeMap<NodeId, isize>,
    behind: BTreeMap<(NodeId, NodeId), isize>,
}

impl Counts {
    fn add(&mut self, nodes: &[NodeId], through_rank: usize, times: isize) {
        for (rank, id) in nodes.iter().enumerate().take(through_rank + 1) {
            *self.all.entry(*id).or_default() += times;
            if rank > 0 {
                *self.behind.entry((nodes[0], *id)).or_default() += times;
            }
        }
    }
}

impl Planner<'_> {
    fn counts(&self, through_rank: usize, but: Option<usize>) -> Counts {
        let mut counts = Counts::default();
        for log in self.busy_logs.iter().filter(|log| Some(**log) != but) {
            counts.add(&self.topology.groups[*log].wanted, through_rank, 1);
        }
        counts
    }

    /// Gives a place to the best of the nodes from there on, and says whether that is a change.
    fn fill(&self, nodes: &mut [NodeId], rank: usize, others: &Counts) -> bool {
        let demerit = |&at: &usize| {
            let behind = others.behind.get(&(nodes[0], nodes[at])).filter(|_| rank > 0);
            let counts = [behind, others.all.get(&nodes[at])].map(|it| it.copied().unwrap_or(0));
            (self.domains.zone_mates(nodes[at], &nodes[..rank]), counts)
        };
        let best = (rank..nodes.len()).min_by_key(demerit).filter(|best| *best != rank);
        best.inspect(|best| nodes[rank..=*best].rotate_right(1)).is_some()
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
                for log in self.busy_logs.clone() {
                    let mut nodes = self.topology.groups[log].wanted.clone();
                    counts.add(&nodes, rank, -1);
                    has_changed |= self.fill(&mut nodes, rank, &counts);
                    counts.add(&nodes, rank, 1);
                    self.want(log, nodes);
                }
            }
            let mut control = self.topology.groups[CONTROL as usize].wanted.clone();
            self.fill(&mut control, rank, &Counts::default());
            self.want(CONTROL as usize, control);
        }
    }
}
