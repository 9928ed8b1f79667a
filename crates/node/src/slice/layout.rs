//! Who does what in an attempt: a plain function of the survey's findings.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_core::{SettingsChange, ShardMap, Slice};
use convoy_detect::cells::Plan;
use convoy_detect::chain::Scope;
use convoy_net::Address;
use convoy_replica::NodeId;
use convoy_service::{Charter, ClusterVersion};
use serde::{Deserialize, Serialize};

use super::survey::{Findings, Standpoint};
use crate::control::annex::Partitioning;
use crate::control::continuity::Continuity;
use crate::topology::{Standing, Topology};

/// Fewer vehicles than this are not worth a part of their own.
const PART_VEHICLES_MIN: usize = 20_000;
/// Each shard writes to each part. A letter about fewer vehicles costs more than its part saves.
const LETTER_VEHICLES_MIN: usize = 2_000;
/// The cap on parts, which keeps the letters of a slice to shards times this.
const PARTS_MAX: usize = 64;
/// A copy with more log entries than this still to apply would hold up the slice.
const LAG_ENTRIES_MAX: u64 = 100;
/// Working out a segment, looking at the trip, and scattering, on a core that also ingests.
const EARLY_WORK_A_VEHICLE: Duration = Duration::from_micros(1);
/// The least and the most work that a core is given, against the median one's.
const SPEEDS: [f64; 2] = [0.4, 2.0];

#[derive(Serialize, Deserialize)]
pub struct Layout {
    /// The slice's settings.
    pub rule: SettingsChange,
    pub plan: Plan,
    pub map: ShardMap,
    pub partitioning: Partitioning,
    pub continuity: Continuity,
    /// Whose rules the slice is judged by. A worker's own charter may not have the latest change.
    pub version: ClusterVersion,
    /// By shard.
    pub sources: Vec<Address>,
    /// By shard: the life of its source that was surveyed.
    pub lives: Vec<u64>,
    /// By part. A part's owner clusters its cell, and later reduces a share of the candidates.
    pub owners: Vec<Address>,
    /// About how long a core works before the close.
    pub early_work: Duration,
}

impl Layout {
    pub fn choose(
        findings: &Findings,
        topology: &Topology,
        charter: &Charter,
        slice: Slice,
        continuity: Continuity,
    ) -> Self {
        let casting = Casting::new(findings, topology, slice);
        let sources = casting.sources();
        let owners = casting.owners(&sources);
        let sample: Vec<_> =
            findings.copies.iter().flat_map(|copies| &copies[0].1.sample).copied().collect();
        let weights: Vec<_> = owners.iter().map(|id| casting.speed(id)).collect();
        let charter = topology.charter.as_deref().unwrap_or(charter);
        let rule = charter.at(slice);
        let plan = Plan::weighted(&rule.settings, &sample, &weights);
        let address = |id: &NodeId| topology.nodes[id].address.clone();
        Self {
            sources: sources.iter().map(address).collect(),
            lives: sources.iter().map(|id| findings.lives[id]).collect(),
            owners: owners.iter().map(address).collect(),
            early_work: EARLY_WORK_A_VEHICLE * (findings.vehicles() / owners.len()) as u32,
            version: charter.version_at(slice),
            partitioning: Partitioning::of(topology),
            map: topology.shard_maps.at(slice).clone(),
            continuity,
            rule,
            plan,
        }
    }

    /// How long before a close the sources should start on their segments.
    pub fn head_start(&self) -> Duration {
        Duration::from_millis(300) + 2 * self.early_work
    }

    pub fn scope(&self, slice: Slice) -> Scope {
        if self.continuity.is_restarting(slice) {
            return Scope::All;
        }
        Scope::best(self.sources.len(), self.owners.len())
    }
}

struct Casting<'a> {
    findings: &'a Findings,
    topology: &'a Topology,
    slice: Slice,
    /// The nodes that should share the work.
    fit: BTreeSet<NodeId>,
    median_segments_per_s: f64,
}

/// Whether a copy that is merely behind can be passed over. One of only two cannot: it is behind
/// because both are busy, and the other would get twice the work.
fn can_spare_one(copies: &[(NodeId, Standpoint)]) -> bool {
    copies.len() > 2
}

fn lags(copy: &Standpoint, copies: &[(NodeId, Standpoint)]) -> bool {
    can_spare_one(copies)
        && copies.iter().any(|(_, other)| copy.applied + LAG_ENTRIES_MAX < other.applied)
}

impl<'a> Casting<'a> {
    /// A node that is loading one copy, or applying its backlog, has no thread to spare for any
    /// other. Such nodes are left out, unless they are the greater part.
    fn new(findings: &'a Findings, topology: &'a Topology, slice: Slice) -> Self {
        let mut fit = &findings.answered - &findings.loading;
        for copies in &findings.copies {
            for (id, _) in copies.iter().filter(|(_, copy)| lags(copy, copies)) {
                fit.remove(id);
            }
        }
        if 2 * fit.len() <= findings.answered.len() {
            fit.clone_from(&findings.answered);
        }
        let mut rates: Vec<_> = findings.segments_per_s.values().copied().collect();
        rates.sort_by(f64::total_cmp);
        let median_segments_per_s = rates.get(rates.len() / 2).copied().unwrap_or(1.0);
        Self { findings, topology, slice, fit, median_segments_per_s }
    }

    /// How fast one of a node's cores is, against the median.
    fn speed(&self, id: &NodeId) -> f64 {
        let rate = self.findings.segments_per_s.get(id);
        rate.map_or(1.0, |rate| (rate / self.median_segments_per_s).clamp(SPEEDS[0], SPEEDS[1]))
    }

    /// How many shards each fit node should be the source of. Each goes where it would end soonest.
    fn quotas(&self) -> BTreeMap<NodeId, usize> {
        let mut quotas: BTreeMap<_, _> = self.fit.iter().map(|id| (*id, 0)).collect();
        for _ in 0..self.findings.copies.len() {
            let end = |id: &NodeId, quota: usize| {
                (quota + 1) as f64 / (self.topology.nodes[id].cores as f64 * self.speed(id))
            };
            let soonest =
                quotas.iter_mut().min_by(|a, b| end(a.0, *a.1).total_cmp(&end(b.0, *b.1)));
            soonest.into_iter().for_each(|(_, quota)| *quota += 1);
        }
        quotas
    }

    /// What speaks against a copy as a source, worst first.
    fn flaws(&self, shard: usize, (id, copy): &(NodeId, Standpoint)) -> [bool; 3] {
        // A copy that is on its way out may be dropped from its group at any moment.
        let leaving =
            !self.topology.groups[self.topology.shard_logs[shard] as usize].wanted.contains(id);
        let copies = &self.findings.copies[shard];
        [
            copy.next != self.slice || lags(copy, copies),
            !self.fit.contains(id),
            !copy.in_step || leaving || (copy.disk_is_behind && can_spare_one(copies)),
        ]
    }

    /// The follower that could best be a shard's source, other than `source`.
    fn spare(&self, shard: usize, source: NodeId) -> Option<NodeId> {
        // A shard with two copies left could not go on after the loss of its source.
        let mut copies = Some(&self.findings.copies[shard]).filter(|it| can_spare_one(it))?.iter();
        let suits = |held: &&(NodeId, Standpoint)| {
            held.0 != source && !held.1.leading && !self.flaws(shard, held).contains(&true)
        };
        copies.find(suits).map(|(id, _)| *id)
    }

    /// A fair spread of copies that are up to date, keeping what work has been done. A follower is
    /// better than the leader, whose acknowledgements would wait while it works. The other
    /// followers of each source's shards are spread too, so that the survivors share its loss.
    fn sources(&self) -> Vec<NodeId> {
        let (copies, quotas) = (&self.findings.copies, self.quotas());
        let coldness = |copy: &Standpoint| (!copy.in_use, !copy.warm);
        let mut order: Vec<_> = (0..copies.len()).collect();
        order.sort_by_key(|&shard| copies[shard].iter().map(|(_, copy)| coldness(copy)).min());
        let (mut sources, mut loads) = (vec![0; order.len()], BTreeMap::<NodeId, usize>::new());
        let mut pairs = BTreeMap::<_, usize>::new();
        for shard in order {
            let cost = |held @ (id, copy): &&(NodeId, Standpoint)| {
                let [load, quota] = [&loads, &quotas].map(|of| of.get(id).copied().unwrap_or(0));
                let paired = pairs.get(&(*id, self.spare(shard, *id))).copied();
                let flaws = self.flaws(shard, held);
                (flaws, coldness(copy), load > quota, copy.leading, load >= quota, paired, load)
            };
            let (id, _) = copies[shard].iter().min_by_key(cost).expect("every shard has a copy");
            *loads.entry(*id).or_default() += 1;
            *pairs.entry((*id, self.spare(shard, *id))).or_default() += 1;
            sources[shard] = *id;
        }
        sources
    }

    /// One part for each core, as far as the load needs, on as many nodes as there are.
    fn owners(&self, sources: &[NodeId]) -> Vec<NodeId> {
        let known = &self.topology.nodes;
        let mut nodes: Vec<_> =
            self.fit.iter().filter(|id| known[id].standing == Standing::Active).collect();
        if nodes.is_empty() {
            nodes.push(&sources[0]);
        }
        nodes.sort_by_key(|id| Reverse(known[id].cores));
        let cores = |round| nodes.iter().filter(move |id| known[id].cores > round).map(|id| **id);
        let part_vehicles = PART_VEHICLES_MIN.max(LETTER_VEHICLES_MIN * sources.len());
        let parts = (self.findings.vehicles() / part_vehicles).clamp(nodes.len().min(4), PARTS_MAX);
        (0..PARTS_MAX).flat_map(cores).take(parts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::{Member, Placement};

    /// Three nodes of two cores with twelve shards, which they lead in turn.
    fn healthy() -> (Findings, Topology) {
        let member = |id| Member {
            zone: None,
            address: format!("node-{id}"),
            url: String::new(),
            machine: String::new(),
            cores: 2,
            standing: Standing::Active,
        };
        let topology = Topology {
            nodes: (0..3).map(|id| (id, member(id))).collect(),
            groups: vec![Placement::new(vec![0, 1, 2]); 13],
            shard_logs: (1..13).collect(),
            ..Topology::default()
        };
        let copy = |shard, id| Standpoint {
            shard,
            leading: shard as NodeId % 3 == id,
            in_step: true,
            applied: 1_000,
            vehicles: 100_000,
            ..Standpoint::default()
        };
        let copies = (0..12).map(|shard| (0..3).map(|id| (id, copy(shard, id))).collect());
        let findings = Findings {
            copies: copies.collect(),
            answered: [0, 1, 2].into(),
            ..Findings::default()
        };
        (findings, topology)
    }

    /// How many parts and how many sources each node gets.
    fn shares(findings: &Findings, topology: &Topology) -> [[usize; 3]; 2] {
        let casting = Casting::new(findings, topology, 0);
        let sources = casting.sources();
        [casting.owners(&sources), sources]
            .map(|ids| [0, 1, 2].map(|id| ids.iter().filter(|of| **of == id).count()))
    }

    #[test]
    fn followers_are_the_sources_and_each_ones_loss_is_shared() {
        let (findings, topology) = healthy();
        let casting = Casting::new(&findings, &topology, 0);
        let mut pairs = BTreeMap::<_, usize>::new();
        for (shard, source) in casting.sources().into_iter().enumerate() {
            let spare = casting.spare(shard, source).unwrap();
            assert!(![source, spare].contains(&(shard as NodeId % 3)));
            *pairs.entry((source, spare)).or_default() += 1;
        }
        assert_eq!(Vec::from_iter(pairs.into_values()), [2; 6]);
    }

    #[test]
    fn a_node_that_is_loading_or_behind_with_one_copy_gets_no_work() {
        let (mut findings, topology) = healthy();
        assert_eq!(shares(&findings, &topology), [[2, 2, 2], [4, 4, 4]]);
        findings.loading.insert(1);
        assert_eq!(shares(&findings, &topology), [[2, 0, 2], [6, 0, 6]]);
        findings.loading.clear();
        findings.copies[5][2].1.applied = 500;
        assert_eq!(shares(&findings, &topology), [[2, 2, 0], [6, 6, 0]]);
    }

    #[test]
    fn a_slow_node_is_the_source_of_fewer_shards_and_never_at_a_leaders_cost() {
        let (mut findings, topology) = healthy();
        findings.segments_per_s = [(0, 4e6), (1, 9e6), (2, 10e6)].into();
        assert_eq!(shares(&findings, &topology), [[2, 2, 2], [2, 5, 5]]);
        let sources = Casting::new(&findings, &topology, 0).sources();
        assert!((0..).zip(sources).all(|(shard, source)| source != shard % 3));
    }

    #[test]
    fn two_survivors_share_the_work_even_if_one_is_behind() {
        let (mut findings, topology) = healthy();
        findings.answered.remove(&2);
        for (shard, copies) in (0..).zip(&mut findings.copies) {
            copies.pop();
            copies.iter_mut().for_each(|(id, copy)| copy.leading = shard % 2 == *id);
            (copies[1].1.applied, copies[1].1.disk_is_behind) = (500, true);
        }
        assert_eq!(shares(&findings, &topology), [[2, 2, 0], [6, 6, 0]]);
    }

    #[test]
    fn when_most_nodes_are_loading_all_share_the_work() {
        let (mut findings, topology) = healthy();
        findings.loading.extend([0, 1]);
        assert_eq!(shares(&findings, &topology), [[2, 2, 2], [4, 4, 4]]);
    }
}
