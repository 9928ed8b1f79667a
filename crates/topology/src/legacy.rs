//! The topology as releases up to 0.6.1 have stored it. Nothing writes these forms.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};

use crate::{Fields, GroupId, Member, NodeId, Placement, STORED_MARK, Topology};

/// Releases 0.6.0 and 0.6.1 began with this, and stored no period for fixes.
const SECOND_MARK: u64 = u64::MAX;

/// Reads a topology in today's form, or in an earlier one. In that of releases up to 0.5.0, shard `s`
/// has log `s + 1`, and the event partitions have the last ones.
pub struct AnyTopology;

impl<'de> Visitor<'de> for AnyTopology {
    type Value = Topology;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a topology")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Topology, A::Error> {
        let cut_short = || A::Error::custom("the topology is cut short");
        let version = parts.next_element()?.ok_or_else(cut_short)?;
        if version == STORED_MARK {
            let (Fields(topology), fixes_retention_s, reboots) =
                parts.next_element()?.ok_or_else(cut_short)?;
            return Ok(Topology { fixes_retention_s, reboots, ..topology });
        }
        if version == SECOND_MARK {
            return parts.next_element()?.map(|Fields(topology)| topology).ok_or_else(cut_short);
        }
        type Earlier<C, N, G> = (C, BTreeMap<NodeId, N>, Vec<G>, GroupId, u64);
        let (charter, nodes, groups, partitions, retention_s): Earlier<_, _, _> =
            parts.next_element()?.ok_or_else(cut_short)?;
        let member = |(id, (address, url, machine, cores, standing))| {
            (id, Member { address, url, machine, zone: None, cores, standing })
        };
        let placement = |(wanted, holders, founders, epoch): (Vec<_>, _, _, _)| Placement {
            settled_count: wanted.len(),
            wanted,
            holders,
            founders,
            epoch,
        };
        let end = groups.len() as GroupId;
        let first_partition = end.checked_sub(partitions).ok_or_else(cut_short)?;
        Ok(Topology {
            version,
            charter,
            nodes: nodes.into_iter().map(member).collect(),
            groups: groups.into_iter().map(placement).collect(),
            shard_logs: (1..first_partition).collect(),
            shard_maps: convoy_core::ShardMaps::new((1..first_partition).len()).into(),
            partition_logs: (first_partition..end).collect(),
            retention_s,
            ..Topology::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use postcard::{from_bytes, to_stdvec};

    use super::*;

    #[test]
    fn the_period_for_fixes_is_stored_and_is_unknown_in_the_second_form() {
        let old = Topology { retention_s: 60, ..Topology::default() };
        let new = Topology { fixes_retention_s: Some(600), ..old.clone() };
        let stored = to_stdvec(&(SECOND_MARK, Fields(new.clone()), &new, "next")).unwrap();
        assert_eq!(from_bytes(&stored), Ok((old, new, "next")));
    }

    #[test]
    fn an_earlier_topology_keeps_its_logs_numbers_and_a_new_shard_takes_none_of_them() {
        let nodes = BTreeMap::from([(7u64, ("host:1", "http://host", "host", 2usize, 0u8))]);
        let (no_charter, groups) = (0u8, vec![(vec![7u64], vec![7u64], vec![7u64], 0u64); 6]);
        let stored = to_stdvec(&(9u64, no_charter, nodes, groups, 2usize, 60u64, "next")).unwrap();
        let (mut topology, next): (Topology, String) = from_bytes(&stored).unwrap();
        assert_eq!((topology.version, topology.retention_s, &*next), (9, 60, "next"));
        assert_eq!((topology.copies, topology.nodes[&7].cores, topology.zone_of(7)), (3, 2, None));
        topology.add_shard(Placement::new(vec![7]));
        assert_eq!(
            Vec::from_iter((0..8).map(|log| topology.name(log))).join(" "),
            "control shard-0 shard-1 shard-2 annex-0 annex-1 shard-3 log-7"
        );
        assert_eq!(from_bytes::<Topology>(&to_stdvec(&topology).unwrap()).unwrap(), topology);
    }
}
