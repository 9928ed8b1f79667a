//! A shard's rows that have alarms, by when they were received, for the ledger of alarms.
//!
//! A shard keeps no list of them. Its open file has them apart, and a filed block says whether it has any.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Alarms, Fix, Millis, Settings, Slice, Vehicle, vehicle_hash};
use convoy_formats::archive::{decode_block, has_alarms};
use convoy_history::{Filter, Kind};
use convoy_service::{AlarmQuery, AlarmRows, ServiceError, WantedAlarms};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ReadNode;
use super::export::{Query, Source};
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::State;

/// How long a call waits for the next seal.
const SEAL_WAIT: Duration = Duration::from_secs(12);
/// Sealed slices may have to be read from an object store.
const SEALED_PATIENCE: Duration = Duration::from_secs(60);
const RECENT_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub struct ReadAlarms(AlarmQuery);

pub async fn read(node: &ReadNode, query: AlarmQuery) -> Result<AlarmRows> {
    let is_sealed = query.wanted == WantedAlarms::Sealed;
    let patience = if is_sealed { SEALED_PATIENCE } else { RECENT_PATIENCE };
    node.call_group(node.log_of(query.shard)?, &ReadAlarms(query), Bytes::new(), patience).await
}

/// The shards that may have just stored a row of this vehicle: a timely one, or else a kept one.
pub fn shards_of(node: &ReadNode, vehicle: &[u8]) -> Result<Vec<usize>> {
    let (maps, hash) = (node.view()?.topology.shard_maps.clone(), vehicle_hash(vehicle));
    let closed = node.known_charter()?.settings.closed_at(node.guessed_ms());
    let donors = maps.moves_after(closed - 1).filter(|it| it.range.has(hash)).map(|it| it.from);
    let holders = [&maps.current, maps.latest()].map(|it| it.shard_of(vehicle));
    Ok(donors.chain(holders).chain([maps.founder_of(vehicle)]).collect())
}

/// The last slice of a page that begins after another: it has about one file of each kind, however
/// many slices that spans.
fn page_end(settings: &Settings, after: Slice, files: &[Vec<Source>; 2]) -> Slice {
    let second_ms = files.iter().filter_map(|it| Some(it.get(1)?.span_ms().0));
    let ends = second_ms.map(|it| settings.closed_at(it) + 1);
    ends.min().map_or(Slice::MAX, |it| it.max(after + 1))
}

impl Call for ReadAlarms {
    type Reply = AlarmRows;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<AlarmRows> {
        let AlarmQuery { shard, after, wanted } = self.0;
        let copy = node.shards.copy(shard)?;
        let (settings, mut progress) =
            (copy.machine.charter.settings, copy.machine.progress.subscribe());
        copy.replica.read_barrier().await?;
        if wanted == WantedAlarms::Sealed {
            // A copy that loses touch meanwhile would never see the seal.
            let sealed = async { progress.wait_for(|it| it.sealed > after).await.is_ok() };
            let is_sealed = tokio::select! {
                waited = timeout(SEAL_WAIT, sealed) => waited.is_ok(),
                _ = copy.replica.changed() => false,
            };
            if !is_sealed {
                return Ok(AlarmRows { rows: Vec::new(), through: after });
            }
        }
        let history = node.histories.of(node.log_of(shard)?)?;
        let query = |kind, window| Query { shard, kind, window, vehicles: None };
        let is_sos = wanted == WantedAlarms::RecentSos;
        let look = |state: &State| {
            let sealed = state.shard.sealed();
            let is_page = wanted == WantedAlarms::Sealed;
            let from_ms = settings.close_of(if is_page { after } else { after.max(sealed - 1) });
            let list = |kind| query(kind, from_ms..Millis::MAX).sources(state, &history);
            let [(timely, erasures), (late, _)] = [Kind::Fixes, Kind::Late].map(list);
            let (mut files, mut in_memory) = ([timely, late], state.shard.unfiled_alarms());
            // The newest files may still be waiting for their turn to be written.
            for sources in files.iter_mut().filter(|_| is_sos) {
                if let Some(Source::Recent(name, _)) = sources.last()
                    && let Some(rows) = state.archive.sos_in(name)
                {
                    in_memory.extend_from_slice(rows);
                    sources.pop();
                }
            }
            let through =
                if is_page { sealed.min(page_end(&settings, after, &files)) } else { after };
            let until_ms = if is_page { settings.close_of(through) } else { Millis::MAX };
            let unfiled = (in_memory, state.archive.late().clone());
            (through, from_ms..until_ms, files, erasures, unfiled)
        };
        let (through, window, files, erasures, (in_memory, late)) = copy.machine.glance(look).await;
        let mut blocks = Vec::new();
        for (kind, files) in [Kind::Fixes, Kind::Late].into_iter().zip(files) {
            for file in files.into_iter().filter(|it| it.span_ms().0 < window.end) {
                match query(kind, window.clone()).alarm_blocks(node, file).await {
                    // No copy has the file, and waiting for it would stop the ledger for good.
                    Err(Fault::Service(ServiceError::Rejected(_))) => {}
                    found => blocks.extend(found?),
                }
            }
        }
        // The background threads may be busy with a long export, and an SOS must not queue behind that.
        let threads = if is_sos { &node.env.urgent } else { &node.env.background };
        let work = move || {
            let (filter, mut rows) = (Filter { keep_from_ms: window.start, erasures }, Vec::new());
            let mut take = |(id, fix, received_ms): (&[u8], Fix, Millis)| {
                if is_wanted(&wanted, id, fix.alarms)
                    && (filter.floor_ms(id)..window.end).contains(&received_ms)
                {
                    rows.push((Vehicle::from_utf8_lossy(id), fix, received_ms));
                }
            };
            in_memory.iter().for_each(|(id, fix, at_ms)| take((id.as_bytes(), *fix, *at_ms)));
            late.alarms_in(&window).for_each(&mut take);
            for block in blocks.iter().filter(|it| has_alarms(it).unwrap_or(true)) {
                for (id, rows) in decode_block(block).map_err(unavailable)?.iter() {
                    rows.iter().for_each(|&(fix, received_ms)| take((id, fix, received_ms)));
                }
            }
            Ok(AlarmRows { rows, through })
        };
        threads.run(work).await
    }
}

fn is_wanted(wanted: &WantedAlarms, vehicle: &[u8], alarms: Alarms) -> bool {
    let has_sos = alarms.contains(Alarms::SOS);
    !alarms.is_empty()
        && match wanted {
            WantedAlarms::Sealed => true,
            WantedAlarms::RecentSos => has_sos,
            WantedAlarms::RecentOthers(None) => !has_sos,
            WantedAlarms::RecentOthers(Some(vehicles)) => {
                !has_sos && vehicles.contains(&*String::from_utf8_lossy(vehicle))
            }
        }
}
