//! A coordinator whose nodes do all that it plans.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_topology::*;

#[derive(Default)]
pub struct Model {
    pub topology: Topology,
    pub up: BTreeSet<NodeId>,
    /// How many copies have been made since the founding.
    pub copied: usize,
    absences: Absences,
    now: Duration,
}

/// Real IDs are random, and ties go by them.
pub fn id(node: u64) -> NodeId {
    (node + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

pub fn member(node: u64, machine: u64, zone: Option<u64>) -> Member {
    Member {
        address: format!("node-{node}"),
        url: String::new(),
        machine: format!("machine-{machine:04}"),
        zone: zone.map(|zone| format!("zone-{zone}")),
        cores: 2,
        standing: Standing::Active,
    }
}

pub fn plain(node: u64) -> Member {
    member(node, node, None)
}

pub fn zoned(node: u64) -> Member {
    member(node, node, Some(node % 3))
}

impl Model {
    pub fn found(nodes: u64, shards: usize, member: impl Fn(u64) -> Member) -> Self {
        Self::found_by(&[0, 1, 2], nodes, shards, member)
    }

    pub fn found_by(
        seeds: &[u64],
        nodes: u64,
        shards: usize,
        member: impl Fn(u64) -> Member,
    ) -> Self {
        let mut model = Self::default();
        (0..nodes).for_each(|node| model.start(node, member(node)));
        model.topology.groups.push(Placement::new(seeds.iter().map(|seed| id(*seed)).collect()));
        place_first_logs(&mut model.topology, &model.up, shards, shards / 12).unwrap();
        model.topology.groups.iter_mut().for_each(Placement::settle);
        model
    }

    pub fn start(&mut self, node: u64, member: Member) {
        self.topology.admit(id(node), member);
        self.up.insert(id(node));
    }

    pub fn stop(&mut self, nodes: impl IntoIterator<Item = u64>) {
        nodes.into_iter().for_each(|node| _ = self.up.remove(&id(node)));
    }

    pub fn drain(&mut self, node: u64) {
        self.topology.nodes.get_mut(&id(node)).unwrap().standing = Standing::Draining;
    }

    /// Plans once, and says whether that has changed anything.
    pub fn step(&mut self) -> bool {
        let before = self.topology.clone();
        let presence = self.absences.observe(&self.topology, self.up.clone(), self.now);
        plan(&mut self.topology, &presence);
        for (old, new) in before.groups.iter().zip(&self.topology.groups) {
            assert!(old.holders.iter().chain(&new.wanted).all(|id| new.holders.contains(id)));
            assert!(new.holders[old.holders.len()..].iter().all(|id| self.up.contains(id)));
            assert_eq!(BTreeSet::from_iter(&new.wanted).len(), new.wanted.len());
            self.copied += new.holders.len() - old.holders.len();
        }
        self.topology != before
    }

    pub fn rest(&mut self) {
        for _ in 0..2000 {
            if !self.step() {
                return;
            }
            self.topology.groups.iter_mut().for_each(Placement::settle);
        }
        panic!("the moves never end: {:?}", self.topology.teams);
    }

    pub fn wait(&mut self, seconds: u64) {
        self.rest();
        self.now += Duration::from_secs(seconds);
        self.rest();
    }

    /// The fewest and the most shards in which an active node has one of the first places.
    pub fn range(&self, places: usize) -> (usize, usize) {
        let count = |(id, _)| {
            let shards = self.topology.shard_placements();
            shards.filter(|it| it.wanted.iter().take(places).any(|it| *it == id)).count()
        };
        let counts = BTreeSet::from_iter(self.topology.active().map(count));
        (*counts.first().unwrap(), *counts.last().unwrap())
    }

    /// How many pairs of nodes share a log. With three copies, each such pair can stop the alerts.
    pub fn pairs(&self) -> usize {
        let pairs =
            self.topology.groups.iter().flat_map(|it| {
                it.wanted.iter().flat_map(|a| it.wanted.iter().map(move |b| (a, b)))
            });
        BTreeSet::from_iter(pairs.filter(|(a, b)| a < b)).len()
    }

    /// The most copies of one log that have the same key.
    pub fn most_in<K: Ord>(&self, key: impl Fn(&Member) -> K) -> usize {
        let most = |placement: &Placement| {
            let mut counts = BTreeMap::<K, usize>::new();
            for id in &placement.wanted {
                *counts.entry(key(&self.topology.nodes[id])).or_default() += 1;
            }
            counts.into_values().max()
        };
        self.topology.groups.iter().filter_map(most).max().unwrap()
    }

    pub fn most_in_a_zone(&self) -> usize {
        self.most_in(|node| node.zone.clone())
    }

    pub fn holders(&self) -> Vec<BTreeSet<NodeId>> {
        self.topology.groups.iter().map(|it| it.wanted.iter().copied().collect()).collect()
    }
}
