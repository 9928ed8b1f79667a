//! Decoders of what earlier releases have stored. Nothing writes these forms.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use convoy_core::{Millis, SettingsChange, Slice, Vehicle};
use convoy_history::Catalog;
use convoy_routes::{Format2Knowledge, Knowledge};
use serde::de::DeserializeOwned;

use crate::codec::{decode, decode_stored, split_entry};
use crate::control::State;
use crate::control::alerts::StoredLosses;
use crate::shard::archive::{Bounds, FileList};

/// The control log's checkpoint in release 0.2.0, which has the whole route model in it.
const WHOLE_STATE_VERSION: u8 = 4;
/// That of release 0.3.0, which has no ledgers.
const PARTED_STATE_VERSION: u8 = 5;
/// That of release 0.4.0, and of 0.5.0 before its first order, which has no receipts.
const PLAIN_STATE_VERSION: u8 = 6;
/// A checkpoint of the control log without the latest stamp.
const UNSTAMPED_STATE_VERSION: u8 = 7;
/// That of release 0.6.1, which has no epochs. The version before it has no losses either.
const EPOCHLESS_STATE_VERSION: u8 = 9;
const LOSSLESS_STATE_VERSION: u8 = EPOCHLESS_STATE_VERSION - 1;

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
        Some(&(LOSSLESS_STATE_VERSION | EPOCHLESS_STATE_VERSION)) => {
            let ((state, head, receipts, stamp_ms, continuity, episodes), losses) =
                with_losses(EPOCHLESS_STATE_VERSION, saved)?;
            State::assemble((state, head, receipts, stamp_ms, continuity, episodes, losses))
        }
        _ => return Ok(None),
    };
    let (knowledge, parts) = Knowledge::load_head(&head).map_err(io::Error::other)?;
    Ok(Some((state, knowledge, parts)))
}

/// Reads a checkpoint that ends with its alert log's losses, or one of the version before, which has none.
pub fn with_losses<T: DeserializeOwned>(
    version: u8,
    saved: &[u8],
) -> io::Result<(T, StoredLosses)> {
    if saved.first() == Some(&(version - 1)) {
        return Ok((decode_stored(version - 1, saved)?, StoredLosses::default()));
    }
    decode_stored(version, saved)
}

/// A shard's archive in version 2, which has no late fixes. Releases up to 0.4.0 stored no bounds.
pub fn archive(saved: &[u8]) -> Option<(FileList, Bounds)> {
    let without_bounds = |_| decode_stored(2, saved).map(|files| (files, Bounds::default()));
    decode_stored(2, saved).or_else(without_bounds).ok()
}

/// A catalog of history in version 3, of which nothing is sifted, in version 2, which has no forks, or
/// in version 1, which does not say whom its finished erasures were of either.
pub fn catalog(saved: &[u8]) -> Option<Catalog> {
    if let Ok((catalog, (tombstones, erased, lineage, forks))) = decode_stored(3, saved) {
        return Some(Catalog { tombstones, erased, lineage, forks, ..catalog });
    }
    if let Ok((catalog, (tombstones, erased, lineage))) = decode_stored(2, saved) {
        return Some(Catalog { tombstones, erased, lineage, ..catalog });
    }
    let mut catalog: Catalog = decode_stored(1, saved).ok()?;
    catalog.tombstones.unnamed_before_ms = catalog.erased_before_ms;
    Some(catalog)
}

/// The vehicle and the time, if an entry in release 0.5.0's log of actions is an order to erase.
pub fn order_to_erase(entry: &[u8]) -> Option<(Vehicle, Millis)> {
    let change: serde_json::Value = serde_json::from_slice(entry.strip_prefix(&[2])?).ok()?;
    let order = (change["subject"].as_str()?.into(), change["at_ms"].as_i64()?);
    (change["what"] == "erasure.ordered").then_some(order)
}

/// Reads the payload of a shard's `Advance`. Releases up to 0.5.0 wrote no keys, and up to 0.3.0 nothing.
pub fn changes_and_keys(payload: &Bytes) -> (Vec<SettingsChange>, BTreeMap<Slice, u64>) {
    if payload.is_empty() {
        return Default::default();
    }
    let (changes, keys) = split_entry(payload);
    (changes, if keys.is_empty() { BTreeMap::new() } else { decode(&keys) })
}
