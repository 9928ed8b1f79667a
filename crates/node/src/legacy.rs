//! Decoders of what earlier releases have stored. Nothing writes these forms.

use std::collections::BTreeMap;
use std::{fmt, io};

use bytes::Bytes;
use convoy_core::{SettingsChange, Slice};
use convoy_history::Catalog;
use convoy_replica::GroupId;
use convoy_routes::{Format2Knowledge, Knowledge};
use serde::de::{Error, SeqAccess, Visitor};

use crate::codec::{decode, decode_stored, split_entry};
use crate::control::State;
use crate::shard::archive::{Bounds, FileList};
use crate::topology::{Fields, Placement, STORED_MARK, Topology};

/// The control log's checkpoint in release 0.2.0, which has the whole route model in it.
const WHOLE_STATE_VERSION: u8 = 4;
/// That of release 0.3.0, which has no ledgers.
const PARTED_STATE_VERSION: u8 = 5;
/// That of release 0.4.0, and of 0.5.0 before its first order, which has no receipts.
const PLAIN_STATE_VERSION: u8 = 6;
/// A checkpoint of the control log without the latest stamp.
const UNSTAMPED_STATE_VERSION: u8 = 7;

/// Reads a checkpoint of the control log, if it has an earlier form. The count is of the parts that
/// its knowledge still lacks.
pub fn control_state(saved: &[u8]) -> io::Result<Option<(State, Knowledge, usize)>> {
    let (state, head): (State, Bytes) = match saved.first() {
        Some(&WHOLE_STATE_VERSION) => {
            let (topology, alerts, records, knowledge, school): (_, _, _, Format2Knowledge, _) =
                decode_stored(WHOLE_STATE_VERSION, saved)?;
            let state = State::without_ledgers(topology, alerts, records, school);
            return Ok(Some((state, knowledge.into(), 0)));
        }
        Some(&PARTED_STATE_VERSION) => {
            let (topology, alerts, records, school, head) =
                decode_stored(PARTED_STATE_VERSION, saved)?;
            (State::without_ledgers(topology, alerts, records, school), head)
        }
        Some(&PLAIN_STATE_VERSION) => decode_stored(PLAIN_STATE_VERSION, saved)?,
        Some(&UNSTAMPED_STATE_VERSION) => {
            let (mut state, head, receipts): (State, _, _) =
                decode_stored(UNSTAMPED_STATE_VERSION, saved)?;
            state.receipts = receipts;
            (state, head)
        }
        _ => return Ok(None),
    };
    let (knowledge, parts) = Knowledge::load_head(&head).map_err(io::Error::other)?;
    Ok(Some((state, knowledge, parts)))
}

/// A shard's archive in version 2, which has no late fixes. Releases up to 0.4.0 stored no bounds.
pub fn archive(saved: &[u8]) -> Option<(FileList, Bounds)> {
    let without_bounds = |_| decode_stored(2, saved).map(|files| (files, Bounds::default()));
    decode_stored(2, saved).or_else(without_bounds).ok()
}

/// A catalog of history in version 1, which does not say whom its finished erasures were of.
pub fn catalog(saved: &[u8]) -> Option<Catalog> {
    let mut catalog: Catalog = decode_stored(1, saved).ok()?;
    catalog.tombstones.unnamed_before_ms = catalog.erased_before_ms;
    Some(catalog)
}

/// Reads the payload of a shard's `Advance`. Releases up to 0.5.0 wrote no keys, and up to 0.3.0 nothing.
pub fn changes_and_keys(payload: &Bytes) -> (Vec<SettingsChange>, BTreeMap<Slice, u64>) {
    if payload.is_empty() {
        return Default::default();
    }
    let (changes, keys) = split_entry(payload);
    (changes, if keys.is_empty() { BTreeMap::new() } else { decode(&keys) })
}

/// Reads a topology in today's form, or in that of releases up to 0.5.0. There shard `s` has log
/// `s + 1`, and the event partitions have the last ones.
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
            return parts.next_element()?.map(|Fields(topology)| topology).ok_or_else(cut_short);
        }
        let (charter, nodes, groups, partitions, retention_s): (_, _, Vec<Placement>, GroupId, _) =
            parts.next_element()?.ok_or_else(cut_short)?;
        let end = groups.len() as GroupId;
        let first_partition = end.checked_sub(partitions).ok_or_else(cut_short)?;
        let (shard_logs, partition_logs) =
            ((1..first_partition).collect(), (first_partition..end).collect());
        Ok(Topology {
            version,
            charter,
            nodes,
            groups,
            shard_logs,
            partition_logs,
            retention_s,
            shard_maps: convoy_core::ShardMaps::new((1..first_partition).len()).into(),
            ..Topology::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    #[test]
    fn an_earlier_topology_keeps_its_logs_numbers_and_a_new_shard_takes_none_of_them() {
        let (no_charter, no_nodes, groups) = (0u8, 0u8, vec![Placement::new(vec![7]); 6]);
        let stored = encode(&(9u64, no_charter, no_nodes, groups, 2usize, 60u64, "next"));
        let (mut topology, next): (Topology, String) = decode(&stored);
        assert_eq!((topology.version, topology.retention_s, &*next), (9, 60, "next"));
        topology.add_shard(Placement::new(vec![7]));
        assert_eq!(
            Vec::from_iter((0..8).map(|log| topology.name(log))).join(" "),
            "control shard-0 shard-1 shard-2 annex-0 annex-1 shard-3 log-7"
        );
        assert_eq!(decode::<Topology>(&encode(&topology)), topology);
    }
}
