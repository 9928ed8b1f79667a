//! The saved fixes, shard after shard and file after file.
//!
//! A file goes on in its blocks, so what is made of it on the way to the client stays small.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, ReceivedBatch};
use convoy_net::Lane;
use convoy_service::ServiceError;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use crate::Node;
use crate::cluster::hosting::require_current;
use crate::cluster::losses;
use crate::cluster::topology::group_of;
use crate::rpc::{Call, Fault, Result, unavailable};

/// An export would rather wait out a failover or a busy node than break off.
const PATIENCE: Duration = Duration::from_secs(60);
const FILES_IN_FLIGHT: usize = 2;

/// Asks a shard's leader where the fixes received in a window are, as of now.
#[derive(Serialize, Deserialize)]
pub struct ListArchive {
    shard: usize,
    window: Range<Millis>,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    files: Vec<u64>,
    /// The fixes that are in no file yet, encoded like one.
    unfiled: Option<Bytes>,
}

impl Call for ListArchive {
    const LANE: Lane = Lane::Bulk;
    type Reply = Listing;

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<Listing> {
        let copy = node.shard_copy(self.shard)?;
        copy.replica.read_barrier().await?;
        let look = copy.machine.peek(|state| {
            (state.archive.files_in(&self.window), state.archive.unfiled_in(&self.window).cloned())
        });
        let (files, unfiled) = look.await;
        let unfiled = node.env.background.run(|| unfiled.map(|fixes| fixes.encode().into())).await;
        Ok(Listing { files, unfiled })
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadArchive {
    shard: usize,
    number: u64,
}

impl Call for ReadArchive {
    const LANE: Lane = Lane::Bulk;
    type Reply = Bytes;

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<Bytes> {
        let copy = node.shard_copy(self.shard)?;
        require_current(&copy.replica)?;
        losses::read(node, self.shard, self.number).await
    }
}

pub fn stream(
    node: Arc<Node>,
    window: Range<Millis>,
) -> Result<BoxStream<'static, convoy_service::Result<ReceivedBatch>>> {
    node.known_charter()?;
    let shards = node.view()?.topology.shard_count();
    let list = {
        let (node, window) = (node.clone(), window.clone());
        move |shard| ahead(list_files(node.clone(), shard, window.clone()))
    };
    let files = stream::iter(0..shards)
        .then(list)
        .map_ok(|files| stream::iter(files).map(Ok::<_, Fault>))
        .try_flatten();
    let courteous = node.clone();
    let batches = files.map_ok(move |file| {
        let (node, window) = (node.clone(), window.clone());
        ahead(async move {
            node.give_way_to_alerts().await;
            let file = file.await?;
            node.env.background.run(move || decode_within(&file, &window)).await
        })
    });
    let blocks = batches
        .try_buffered(FILES_IN_FLIGHT)
        .map_ok(|blocks| stream::iter(blocks).map(Ok::<_, Fault>));
    let paced = blocks.try_flatten().then(move |block| {
        let node = courteous.clone();
        async move { node.give_way_to_alerts().map(|()| block).await }
    });
    Ok(paced.map_err(ServiceError::from).boxed())
}

/// Runs a step as a task of its own. The stream is not polled while its client does not read, and
/// a step that stood still with it might have just been given a thread that others need.
fn ahead<T: Send + 'static>(
    step: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    AbortOnDropHandle::new(tokio::spawn(step)).map(|ended| ended.map_err(unavailable)?)
}

type PendingFile = futures::future::BoxFuture<'static, Result<Bytes>>;

async fn list_files(
    node: Arc<Node>,
    shard: usize,
    window: Range<Millis>,
) -> Result<Vec<PendingFile>> {
    let group = group_of(shard);
    let listing =
        node.call_group(group, &ListArchive { shard, window }, Bytes::new(), PATIENCE).await?;
    let read = |number| {
        let node = node.clone();
        async move {
            // Every copy has the same files, and the one here costs the network nothing.
            let call = ReadArchive { shard, number };
            match call.serve(&node, Bytes::new()).await {
                Ok(file) => Ok(file),
                Err(_) => node.call_group(group, &call, Bytes::new(), PATIENCE).await,
            }
        }
        .boxed()
    };
    let unfiled = listing.unfiled.map(|fixes| std::future::ready(Ok(fixes)).boxed());
    Ok(listing.files.into_iter().map(read).chain(unfiled).collect())
}

fn decode_within(file: &[u8], window: &Range<Millis>) -> Result<Vec<ReceivedBatch>> {
    let blocks = convoy_formats::archive::decode_blocks(file).map_err(unavailable)?;
    blocks.map(|block| keep_within(block.map_err(unavailable)?, window)).collect()
}

fn keep_within(all: ReceivedBatch, window: &Range<Millis>) -> Result<ReceivedBatch> {
    if all.received_ms.iter().all(|received_ms| window.contains(received_ms)) {
        return Ok(all);
    }
    let mut within = ReceivedBatch::default();
    for (vehicle, fix, received_ms) in all.iter().filter(|row| window.contains(&row.2)) {
        within.push(vehicle, &fix, received_ms).map_err(unavailable)?;
    }
    Ok(within)
}
