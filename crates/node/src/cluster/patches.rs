//! A new topology as its difference from the one that a node has.
//!
//! Every node fetches each change within one heartbeat. Sent whole, that would cost the coordinator bytes
//! by the square of the nodes. A patch is a zstd frame that refers to the older topology's bytes.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::topology::Topology;

/// A node that is more changes behind gets the whole.
const BASES_MAX: usize = 8;
/// Stands for no topology. Before the first change, nodes need not have the same one.
pub const NO_BASE: u64 = 0;

#[derive(Clone, Serialize, Deserialize)]
pub struct Patch(Bytes);

impl Patch {
    fn between(old: &[u8], new: &[u8]) -> io::Result<Self> {
        let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), 0, old)?;
        encoder.include_checksum(true)?;
        encoder.set_pledged_src_size(Some(new.len() as u64))?;
        encoder.write_all(new)?;
        Ok(Self(encoder.finish()?.into()))
    }

    /// `None` if it was made for another topology of that version, as may be after a restore.
    pub fn apply(&self, old: &Topology) -> Option<Topology> {
        let (old, mut new) = (encode(old), Vec::new());
        zstd::Decoder::with_ref_prefix(&self.0[..], &old).ok()?.read_to_end(&mut new).ok()?;
        postcard::from_bytes(&new).ok()
    }
}

/// The topologies that a coordinator has lately told of.
#[derive(Default)]
pub struct Patches {
    latest: Topology,
    /// The earlier ones, encoded, with their versions.
    bases: VecDeque<(u64, Vec<u8>)>,
    /// Those that lead to the latest, by the version that they start from.
    made: BTreeMap<u64, Patch>,
}

impl Patches {
    /// What leads from the version that a node `has` to this topology, if that is newer.
    pub fn leading_to(&mut self, topology: &Topology, has: u64) -> Option<Patch> {
        let is_due = has < topology.version;
        if self.latest.version != topology.version || (is_due && self.latest != *topology) {
            let former = std::mem::replace(&mut self.latest, topology.clone());
            self.bases.truncate(BASES_MAX - 1);
            self.bases.push_front((former.version, encode(&former)));
            self.made.clear();
        }
        let base = self.bases.iter().find(|(version, _)| *version == has && has != NO_BASE);
        let (version, old) = base.map_or((NO_BASE, &[][..]), |(version, old)| (*version, old));
        let make = || Patch::between(old, &encode(topology)).expect("a vector has room");
        is_due.then(|| self.made.entry(version).or_insert_with(make).clone())
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::topology::{Member, Placement, Standing};

    /// A thousand nodes, whose control log moves with each version.
    fn topology(domain: &str, version: u64) -> Topology {
        let member = |number: u32| {
            let machine = format!("machine-{}.{domain}", number / 33);
            let [address, url] = [7_000, 9_000].map(|port| format!("{machine}:{}", port + number));
            let (id, standing) = (xxh3_64(address.as_bytes()), Standing::Active);
            (id, Member { address, url, machine, zone: None, cores: 1, standing })
        };
        let nodes = BTreeMap::from_iter((0..1_000).map(member));
        let ids = Vec::from_iter(nodes.keys().copied());
        let groups = vec![Placement::new(ids[version as usize..][..3].to_vec())];
        let teams = ids.chunks(3).map(Vec::from).collect();
        Topology { version, nodes, groups, teams, ..Topology::default() }
    }

    #[test]
    fn a_node_gets_little_more_than_the_change_unless_it_is_far_behind() {
        let (mut patches, latest) = (Patches::default(), topology("example", 11));
        for version in 1..=11 {
            assert!(patches.leading_to(&topology("example", version), version).is_none());
        }
        for has in 0..11 {
            let patch = patches.leading_to(&latest, has).unwrap();
            assert_eq!(patch.apply(&topology("example", has)).as_ref(), Some(&latest));
            let (bytes, whole) = (patch.0.len(), encode(&latest).len());
            println!("from version {has}: {bytes} of {whole} bytes");
            assert_eq!(100 * bytes < whole, has >= 3);
        }
    }

    #[test]
    fn a_patch_for_another_topology_is_refused_and_the_whole_is_taken() {
        let (mut patches, latest) = (Patches::default(), topology("example", 2));
        patches.leading_to(&topology("example", 1), 1);
        let mut fetch = |has| patches.leading_to(&latest, has)?.apply(&topology("invalid", 1));
        assert_eq!(fetch(1), None);
        assert_eq!(fetch(NO_BASE).as_ref(), Some(&latest));
    }
}
