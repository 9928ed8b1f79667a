//! A few vehicles' late positions, by which triage places their alarms.

use convoy_core::evidence::{Ask, Evidence};
use convoy_history::{Filter, Kind};
use convoy_service::ServiceError;

use crate::read::ReadNode;
use crate::read::export::Query;
use crate::rpc::{Fault, Result};
use crate::shard::ShardCopy;

pub async fn add(
    node: &ReadNode,
    (shard, copy): (usize, &ShardCopy),
    ask: Ask,
    mut evidence: Evidence,
) -> Result<Evidence> {
    let settings = copy.machine.charter.settings;
    let window = ask.received_ms(&settings).start..settings.close_of(ask.slice);
    let vehicles = Some(ask.vehicles.iter().cloned().collect());
    let query = Query { shard, kind: Kind::Late, window, vehicles };
    let history = node.histories.of(node.log_of(shard)?)?;
    let look = copy.machine.glance(|it| (query.sources(it, &history), it.archive.late().clone()));
    let (((sources, erasures), unfiled), mut blocks) = (look.await, Vec::new());
    for source in sources {
        match query.blocks(node, source).await {
            // No copy has the file.
            Err(Fault::Service(ServiceError::Rejected(_))) => {}
            found => blocks.extend(found?),
        }
    }
    let work = move || {
        let filed = blocks.iter().map(|it| query.decode(it, &[])).collect::<Result<Vec<_>>>()?;
        let filter = Filter { keep_from_ms: query.window.start, erasures };
        let rows = filed.iter().flat_map(|it| it.iter()).chain(unfiled.rows_in(&query.window));
        let asked = rows.filter_map(|(id, fix, received_ms)| {
            let vehicle = ask.vehicles.get(str::from_utf8(id).ok()?)?;
            (received_ms >= filter.floor_ms(id)).then_some((vehicle, fix, received_ms))
        });
        evidence.add_kept((&settings, &ask), asked);
        Ok(evidence)
    };
    node.env.background.run(work).await
}
