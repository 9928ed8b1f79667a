//! Whether any vehicle's ID has a prefix, on the live map or anywhere in history.
//!
//! A file is sorted by ID, so the block in which the prefix itself would lie has the first such vehicle.
//! In each shard, the search therefore costs what one vehicle's export does.

use std::sync::Arc;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Millis, Vehicle};
use convoy_formats::archive::decode_block;
use convoy_history::Kind;
use convoy_service::Phrase;
use futures::{StreamExt, TryStreamExt, stream};

use super::ReadNode;
use super::export::{Query, ReadArchive, list_present, read_on_a_holder};
use crate::rpc::{Result, unavailable};

const SERIES_IN_FLIGHT: usize = 8;
/// In each series.
const READS_IN_FLIGHT: usize = 8;

pub async fn find_any(node: Arc<ReadNode>, prefix: &str) -> Result<Option<Vehicle>> {
    // The map has those whose fixes are in no file yet.
    let live = super::find::gather(&node, Phrase::new(""), prefix).await?;
    if let Some((vehicle, _)) = live.found.vehicles.into_iter().next() {
        return Ok(Some(vehicle));
    }
    if live.missing_share > 0.0 {
        return Err(unavailable("some shards do not answer"));
    }
    let maps = node.view()?.topology.shard_maps.clone();
    let timely = (0..maps.extent()).map(|shard| (shard, Kind::Fixes));
    let late = (0..maps.founders).map(|shard| (shard, Kind::Late));
    let searches = stream::iter(Vec::from_iter(timely.chain(late)))
        .map(|(shard, kind)| find_in_files(node.clone(), shard, kind, prefix.into()))
        .buffer_unordered(SERIES_IN_FLIGHT);
    first_found(searches.boxed()).await
}

async fn find_in_files(
    node: Arc<ReadNode>,
    shard: usize,
    kind: Kind,
    prefix: Vehicle,
) -> Result<Option<Vehicle>> {
    let vehicles = Some(vec![prefix.clone()]);
    let query = Query { shard, kind, window: Millis::MIN..TIME_END_MS, vehicles };
    let (listing, _held) = list_present(&node, query.clone()).await?;
    let search = move |source| {
        let (node, prefix) = (node.clone(), prefix.clone());
        let call = ReadArchive(query.clone(), source);
        async move {
            let blocks = read_on_a_holder(node.clone(), call).await?;
            node.env.background.run(move || find_in_blocks(&blocks, &prefix)).await
        }
    };
    first_found(stream::iter(listing.sources).map(search).buffer_unordered(READS_IN_FLIGHT).boxed())
        .await
}

fn find_in_blocks(blocks: &[bytes::Bytes], prefix: &str) -> Result<Option<Vehicle>> {
    for block in blocks {
        let tracks = decode_block(block).map_err(unavailable)?;
        if let Some((id, _)) = tracks.iter().find(|(id, _)| id.starts_with(prefix.as_bytes())) {
            return Ok(Some(Vehicle::from_utf8_lossy(id)));
        }
    }
    Ok(None)
}

async fn first_found(
    mut searches: stream::BoxStream<'_, Result<Option<Vehicle>>>,
) -> Result<Option<Vehicle>> {
    while let Some(found) = searches.try_next().await? {
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}
