//! The alarms and the late fixes that reached a shard between two closes, for triage.
//!
//! A shard keeps no list of them. Its open file has them apart, and a filed block says whether it has any.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::arrivals::Arrivals;
use convoy_core::evidence::{Ask, Evidence};
use convoy_core::{Fix, Millis, Slice, Vehicle};
use convoy_formats::archive::{decode_block, has_alarms};
use convoy_history::{Filter, Kind};
use convoy_service::ServiceError;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::read::ReadNode;
use crate::read::export::Query;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::ShardCopy;
use crate::shard::owners::Guess;

/// After this, an alarm is left to the close.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct ReadAlarms {
    shard: usize,
    ask: Ask,
}

impl Call for ReadAlarms {
    type Reply = Evidence;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Evidence> {
        let copy = node.shards.copy(self.shard)?;
        copy.replica.read_barrier().await?;
        // Until its slice is sealed, a timely alarm may be in the backlog, which this stores.
        copy.machine.peek(|_| ()).await;
        add(node, (self.shard, &copy), self.ask, Evidence::default()).await
    }
}

/// Those that are stored so far of a slice which need not have closed, from the shards that answer.
pub async fn so_far(node: &ReadNode, slice: Slice, vehicles: Vec<Vehicle>) -> Result<Arrivals> {
    let (settings, guess) = (node.known_charter()?.settings, Guess::first(node, PATIENCE)?);
    let (times_ms, vehicles) =
        (settings.start_of(slice)..Millis::MAX, vehicles.into_iter().collect());
    let ask = Ask { slice, times_ms, vehicles, with_alarms: true, ..Ask::default() };
    let parts = super::divide(&settings, &guess, &ask).into_iter();
    let calls = parts.filter(|it| !it.heard.is_empty()).map(async |it| {
        let call = ReadAlarms { shard: it.shard, ask: Ask { vehicles: it.heard, ..it.ask } };
        node.call_group(node.log_of(call.shard)?, &call, Bytes::new(), PATIENCE).await
    });
    Ok(join_all(calls)
        .await
        .into_iter()
        .flatten()
        .fold(Evidence::default(), Evidence::merge)
        .alarms)
}

/// Adds those of the vehicles that are asked for. They are all there once the slice is sealed.
pub async fn add(
    node: &ReadNode,
    (shard, copy): (usize, &ShardCopy),
    ask: Ask,
    mut evidence: Evidence,
) -> Result<Evidence> {
    let settings = copy.machine.charter.settings;
    let epoch = settings.close_of(ask.slice - 1)..settings.close_of(ask.slice);
    let query = |kind, window| Query { shard, kind, window, vehicles: None };
    let queries = [Kind::Fixes, Kind::Late].map(|kind| query(kind, epoch.clone()));
    let history = node.histories.of(node.log_of(shard)?)?;
    let look = copy.machine.glance(|state| {
        // A slice without timely fixes must not be skipped if it has kept ones.
        let empty_through = evidence.empty_through.map(|through| {
            let later = query(Kind::Late, epoch.start..Millis::MAX).sources(state, &history).0;
            let spans = later.iter().map(|it| it.span_ms()).chain(state.archive.late().span());
            let spans = spans.filter(|it| it.0 >= epoch.start);
            spans.map(|it| settings.closed_at(it.0)).fold(through, Ord::min)
        });
        let unfiled = (state.shard.unfiled_alarms(), state.archive.late().clone());
        (queries.each_ref().map(|it| it.sources(state, &history)), unfiled, empty_through)
    });
    let ([(timely, erasures), (late, _)], (unfiled, unfiled_late), empty_through) = look.await;
    let mut blocks = Vec::new();
    for (query, sources) in queries.iter().zip([timely, late]) {
        // A late file may span a long stop, and only its later rows tell when that ended.
        let until_ms = if query.kind == Kind::Late { Millis::MAX } else { epoch.end };
        let query = Query { window: epoch.start..until_ms, ..query.clone() };
        for source in sources {
            match query.blocks(node, source).await {
                // No copy has the file, and waiting for it would stop triage for good.
                Err(Fault::Service(ServiceError::Rejected(_))) => {}
                found => blocks.extend(found?.into_iter().map(|it| (it, query.kind == Kind::Late))),
            }
        }
    }
    let work = move || {
        let filter = Filter { keep_from_ms: epoch.start, erasures };
        let asked = HashSet::<&[u8]>::from_iter(ask.vehicles.iter().map(|it| it.as_bytes()));
        let mut empty_through = empty_through;
        let mut take = |row @ (id, fix, received_ms): (&[u8], Fix, Millis), is_kept: bool| {
            if is_kept && received_ms >= epoch.start {
                empty_through = empty_through.map(|it| it.min(settings.closed_at(received_ms)));
            }
            if (is_kept || !fix.alarms.is_empty())
                && received_ms < epoch.end
                && asked.contains(id)
                && received_ms >= filter.floor_ms(id)
            {
                evidence.alarms.add(&settings, row, is_kept);
            }
        };
        unfiled.iter().for_each(|(id, fix, at_ms)| take((id.as_bytes(), *fix, *at_ms), false));
        unfiled_late.rows_in(&(epoch.start..Millis::MAX)).for_each(|row| take(row, true));
        for (block, is_kept) in blocks.iter().filter(|it| it.1 || has_alarms(&it.0).unwrap_or(true))
        {
            for (id, rows) in decode_block(block).map_err(unavailable)?.iter() {
                rows.iter().for_each(|&(fix, received_ms)| take((id, fix, received_ms), *is_kept));
            }
        }
        evidence.alarms.finish();
        Ok(Evidence { empty_through, ..evidence })
    };
    node.env.background.run(work).await
}
