//! Changes of the detection settings in a running cluster.
//!
//! The charter lists them, each with its first slice. A shard hears of one in the entry that moves it
//! on to that slice, which is proposed only once the slice before is settled. So the control log takes
//! a change only while that slice is not, and all shards and attempts then agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::time::TIME_END_MS;
use convoy_core::{SHARDS_MAX, SettingsChange, Sizing, Slice};
use convoy_service::{Charter, ServiceError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ControlNode;
use super::annex::Partitioning;
use crate::control::ControlCopy;
use crate::rpc::Result;
use crate::topology::Topology;

/// The charter travels with every topology, and a change takes about 75 bytes.
const CHANGES_MAX: usize = 1_000;

/// Whether two topologies agree on the settings, the version, the shard map and the event partitions
/// of every slice before the first that is free.
pub fn agree(old: &Topology, new: &Topology, first_free: Slice) -> bool {
    let (Some(a), Some(b)) = (&old.charter, &new.charter) else { return true };
    let division = |it: &Topology| {
        (it.shard_maps.at(first_free - 1).version(), Partitioning::of(it).count_at(first_free - 1))
    };
    let begun =
        |changes: &[SettingsChange]| changes.partition_point(|it| it.from_slice < first_free);
    a.changes[..begun(&a.changes)] == b.changes[..begun(&b.changes)]
        && division(old) == division(new)
        && a.version_at(first_free - 1) == b.version_at(first_free - 1)
}

/// Carries out an order to fix the count of shards, or to leave it to the cluster.
pub fn set_shards(topology: &mut Topology, count: Option<usize>) -> convoy_service::Result<()> {
    if let Some(count) = count.filter(|it| !(1..=SHARDS_MAX).contains(it)) {
        return Err(ServiceError::Rejected(format!(
            "shards is {count}; allowed: 1 to {SHARDS_MAX}"
        )));
    }
    let maps = Arc::make_mut(&mut topology.shard_maps);
    (maps.sizing, maps.goal) =
        (count.map_or(Sizing::Automatic, Sizing::Fixed), count.unwrap_or(maps.goal));
    Ok(())
}

/// Carries out an order to set some values. If it names no slice, the changes that are due later stay,
/// and take those values too: the clocks may have dated an earlier order after this one.
pub fn set(
    (node, control): (&ControlNode, &ControlCopy),
    topology: &mut Topology,
    values: &BTreeMap<String, f64>,
    from_slice: Option<Slice>,
) -> Result<()> {
    let (charter, free) = (node.known_charter()?, control.machine.state.lock().first_free_slice());
    let free = free.max(charter.settings.closed_at(node.readers_ms()) + 2);
    let keeps_later = from_slice.is_none();
    // One more leaves time for the order to be committed.
    let from_slice = from_slice.unwrap_or(free + 1);
    let allowed = free..TIME_END_MS / charter.settings.slice_ms;
    if !allowed.contains(&from_slice) {
        let why = format!(
            "from_slice is {from_slice}; allowed: {} to {}",
            allowed.start,
            allowed.end - 1
        );
        return Err(ServiceError::Rejected(why).into());
    }
    let mut changes =
        vec![SettingsChange { from_slice, settings: charter.at(from_slice).settings }];
    changes.extend(charter.changes.iter().filter(|it| keeps_later && it.from_slice > from_slice));
    let charter = topology.charter.insert(charter);
    for change in changes {
        let settings = change.settings.with_values(values);
        let settings = settings.map_err(|error| ServiceError::Rejected(error.to_string()))?;
        schedule(Arc::make_mut(charter), SettingsChange { settings, ..change })?;
    }
    let key = xxh3_64_with_seed(&from_slice.to_le_bytes(), node.env.secret);
    topology.change_keys.entry(from_slice).or_insert(key);
    // A shard that is behind may still need the key of a change that has begun.
    topology.change_keys.retain(|from, _| charter.changes.iter().any(|it| it.from_slice == *from));
    Ok(())
}

/// Puts a change in place of any from its slice on. One that alters nothing is left out, so that an
/// order is safe to repeat.
pub fn schedule(charter: &mut Charter, change: SettingsChange) -> convoy_service::Result<()> {
    charter.changes.retain(|earlier| earlier.from_slice < change.from_slice);
    if charter.at(change.from_slice).settings == change.settings {
        return Ok(());
    }
    if charter.changes.len() == CHANGES_MAX {
        return Err(ServiceError::Rejected(format!(
            "a cluster takes at most {CHANGES_MAX} changes of its settings"
        )));
    }
    charter.changes.push(change);
    Ok(())
}
