//! Who came near a vehicle or a place. Each shard scans its own files, the kept late fixes too.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::evidence::Tracks;
use convoy_core::nearby::{Contacts, Nearby, Search};
use convoy_core::{Millis, Vehicle};
use convoy_formats::archive::{decode_block, split};
use convoy_history::{Filter, Kind, LATE_AGE_MS_MAX, Segment, encode_late};
use convoy_service::ServiceError;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::ReadNode;
use super::export::{Query, Source};
use crate::history::read::Reader;
use crate::history::read::hold;
use crate::history::read::runs;
use crate::rpc::{Call, Result, unavailable};

const PATIENCE: Duration = Duration::from_secs(900);
/// The most fixes that one search holds in all shards, at 32 bytes each, unless they are very many.
const KEPT_MAX: usize = 16_000_000;
const KEPT_A_SHARD: [usize; 2] = [100_000, 2_000_000];
/// A background thread is taken for so many blocks or vehicles at a time, so that triage gets its turn.
const STEP_BLOCKS: usize = 16;
const STEP_VEHICLES: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct SearchNearby {
    shard: usize,
    question: Nearby,
    kept_max: usize,
}

fn sift(search: &Search, filter: &Filter, blocks: &[Bytes]) -> Result<Tracks> {
    let mut kept = Tracks::new();
    for block in blocks {
        for (id, rows) in decode_block(block).map_err(unavailable)?.iter() {
            let near = rows.iter().filter(|it| search.keeps(&it.0) && it.1 >= filter.floor_ms(id));
            let mut near = near.map(|it| it.0).peekable();
            if near.peek().is_some() {
                kept.entry(Vehicle::from_utf8_lossy(id)).or_default().extend(near);
            }
        }
    }
    Ok(kept)
}

/// The fixes that a search has kept so far.
struct Sieve {
    search: Arc<Search>,
    kept: Tracks,
    room: usize,
}

impl Sieve {
    async fn read(
        &mut self,
        node: &ReadNode,
        filter: &Arc<Filter>,
        query: &Query,
        source: Source,
    ) -> Result<()> {
        let Source::History(segment) = source else {
            return self.take(node, filter, query.blocks(node, source).await?).await;
        };
        // A merged file is large, so it is read a run at a time.
        let reader =
            Reader::open(&node.histories, node.log_of(query.shard)?, segment, PATIENCE).await?;
        for run in runs(&reader.index.blocks(&query.window, None)) {
            self.take(node, filter, reader.read(run).await?).await?;
        }
        Ok(())
    }

    async fn take(
        &mut self,
        node: &ReadNode,
        filter: &Arc<Filter>,
        blocks: Vec<Bytes>,
    ) -> Result<()> {
        for blocks in blocks.chunks(STEP_BLOCKS) {
            node.give_way_to_alerts().await;
            let (search, filter, blocks) = (self.search.clone(), filter.clone(), blocks.to_vec());
            for (id, fixes) in
                node.env.background.run(move || sift(&search, &filter, &blocks)).await?
            {
                let why = "too many positions are near; search a shorter time or a smaller radius";
                self.room = self
                    .room
                    .checked_sub(fixes.len())
                    .ok_or_else(|| ServiceError::Rejected(why.into()))?;
                self.kept.entry(id).or_default().extend(fixes);
            }
        }
        Ok(())
    }
}

impl Call for SearchNearby {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Contacts;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Contacts> {
        let (settings, search) =
            (node.known_charter()?.settings, Arc::new(Search::new(self.question)));
        let mut sieve = Sieve { search: search.clone(), kept: Tracks::new(), room: self.kept_max };
        let (copy, history) =
            (node.shards.copy(self.shard)?, node.histories.of(node.log_of(self.shard)?)?);
        history.require_replayed(&node.histories)?;
        copy.replica.read_barrier().await?;
        let timely_ms = settings.lateness_ms + settings.slice_ms;
        for (kind, delay_ms) in [(Kind::Fixes, timely_ms), (Kind::Late, LATE_AGE_MS_MAX)] {
            let window =
                search.times_ms.start - settings.ahead_ms_max..search.times_ms.end + delay_ms;
            let query = Query { shard: self.shard, kind, window, vehicles: None };
            let look = copy.machine.peek(|state| {
                let timely = state.archive.unfiled_in(&query.window).cloned();
                (query.sources(state, &history), timely, state.archive.late().clone())
            });
            let ((sources, erasures), timely, late) = look.await;
            let window = query.window.clone();
            let encode = move || match timely.filter(|_| kind == Kind::Fixes) {
                Some(timely) => timely.encode(),
                None => encode_late(late.rows_in(&window).take_while(|_| kind == Kind::Late)),
            };
            let names = sources
                .iter()
                .map(|it| {
                    let (Source::History(Segment { name, .. }) | Source::Recent(name, _)) = it;
                    name.clone()
                })
                .collect();
            let _held = AbortOnDropHandle::new(tokio::spawn(hold(
                node.histories.clone(),
                node.log_of(self.shard)?,
                names,
            )));
            let filter = Arc::new(Filter { keep_from_ms: Millis::MIN, erasures });
            for source in sources {
                sieve.read(node, &filter, &query, source).await?;
            }
            let unfiled = Bytes::from(node.env.background.run(encode).await);
            let blocks = split(&unfiled)
                .map_err(unavailable)?
                .into_iter()
                .map(|it| unfiled.slice(it.1))
                .collect();
            sieve.take(node, &filter, blocks).await?;
        }
        let (mut contacts, mut kept) = (Contacts::new(), sieve.kept.into_iter());
        while kept.len() > 0 {
            let (search, some) = (search.clone(), kept.by_ref().take(STEP_VEHICLES).collect());
            contacts.extend(node.env.background.run(move || search.contacts(some)).await);
        }
        Ok(contacts)
    }
}

pub async fn gather(node: &ReadNode, question: Nearby) -> Result<Contacts> {
    node.known_charter()?;
    let shards = node.view()?.topology.shard_count();
    let kept_max = (KEPT_MAX / shards).clamp(KEPT_A_SHARD[0], KEPT_A_SHARD[1]);
    let calls = (0..shards).map(async |shard| {
        let call = SearchNearby { shard, question: question.clone(), kept_max };
        node.call_group(node.log_of(shard)?, &call, Bytes::new(), PATIENCE).await
    });
    let mut contacts = Contacts::new();
    // A vehicle may have been on several shards.
    for (vehicle, more) in try_join_all(calls).await?.into_iter().flatten() {
        contacts.entry(vehicle).and_modify(|it| *it = it.join(more)).or_insert(more);
    }
    Ok(contacts)
}
