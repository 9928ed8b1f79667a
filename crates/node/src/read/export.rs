//! The saved fixes, shard after shard and file after file.
//!
//! Fixes travel in the blocks that they are stored in, so what is made of them on the way to the client
//! stays small. One vehicle's blocks are picked out by a node that has the files.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, ReceivedBatch, ShardMaps, Vehicle};

use convoy_formats::archive::decode_block;
use convoy_history::{Erasure, Filter, Kind, Segment, Span, overlaps};
use convoy_net::{Address, Lane};
use convoy_service::{ClusterStatus, ServiceError};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::ReadNode;
use super::late::LateReader;
use super::screen::Screen;
use super::young::{self, Local, Wanted};
use crate::base::replicas::require_current;
use crate::cluster::{losses, lost_logs};
use crate::history::History;
use crate::history::folder::Folder;
use crate::history::lease::{self, Leases};
use crate::history::read::{Holding, Reader, first_to_have, hold, runs};
use crate::history::sifting::DELAY_MS_MAX;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::State;
use crate::shard::handover::fresh_maps;

/// An export would rather wait out a failover or a busy node than break off.
pub(super) const PATIENCE: Duration = Duration::from_secs(60);
/// An export does not depend on the coordinator, so it does not wait long for one.
const STATUS_TIME_MAX: Duration = Duration::from_secs(1);
/// Long enough for a failover. The client has no answer yet, and gets a refusal that it can retry.
const MAPS_TIME_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const READS_IN_FLIGHT: usize = 2;
/// One vehicle's are small, and mostly wait.
const VEHICLE_READS_IN_FLIGHT: usize = 8;

/// The fixes of a shard that were received in a window.
#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    pub shard: usize,
    /// The timely fixes, or the late ones.
    pub kind: Kind,
    pub window: Range<Millis>,
    /// `None` for all.
    pub vehicles: Option<Vec<Vehicle>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Source {
    History(Segment),
    /// A file that the log still has.
    Recent(String, Span),
}

impl Source {
    /// What keeps some sources readable.
    pub(super) fn holding<'a>(sources: impl IntoIterator<Item = &'a Self>) -> Holding {
        let mut holding = Holding::default();
        for source in sources {
            match source {
                Self::History(segment) => holding.add_segment(segment),
                Self::Recent(name, _) => holding.add_file_of_log(name),
            }
        }
        holding
    }

    pub fn span_ms(&self) -> Span {
        let (Self::History(Segment { span_ms, .. }) | Self::Recent(_, span_ms)) = self;
        *span_ms
    }
}

impl Query {
    /// Where to look, oldest first, and what to leave out. Each fix is in one of them, or in none yet.
    pub fn sources(&self, state: &State, history: &History) -> (Vec<Source>, Vec<Erasure>) {
        let (catalog, window) = (history.catalog(), &self.window);
        let series = catalog.segments.iter().filter(|it| it.kind == self.kind);
        // The latest files that were adopted may not have left the log's list yet.
        let is_adopted = |(name, _): &(String, _)| {
            series.clone().rev().take_while(|it| it.index.is_none()).any(|it| it.name == *name)
        };
        let recent = state.archive.files(self.kind).skip_while(is_adopted);
        let recent = recent.filter(|(_, span_ms)| overlaps(*span_ms, window));
        let segments = series.clone().filter(|it| overlaps(it.span_ms, window)).cloned();
        let sources =
            segments.map(Source::History).chain(recent.map(|(name, at)| Source::Recent(name, at)));
        (sources.collect(), catalog.erasures.clone())
    }

    /// The blocks of a source that may have what is asked for. This node must have a copy of the shard.
    pub async fn blocks(&self, node: &ReadNode, source: Source) -> Result<Vec<Bytes>> {
        self.wanted_blocks(node, source, self.wanted()).await
    }

    /// The same for a reader of alarms. It may get blocks without any too.
    pub async fn alarm_blocks(&self, node: &ReadNode, source: Source) -> Result<Vec<Bytes>> {
        self.wanted_blocks(node, source, Wanted::WithAlarms).await
    }

    fn wanted(&self) -> Wanted<'_> {
        self.vehicles.as_deref().map_or(Wanted::All, Wanted::Of)
    }

    async fn wanted_blocks(
        &self,
        node: &ReadNode,
        source: Source,
        wanted: Wanted<'_>,
    ) -> Result<Vec<Bytes>> {
        let group = node.log_of(self.shard)?;
        let open = |segment| Reader::open(&node.histories, group, segment, PATIENCE);
        match source {
            Source::Recent(name, _) => {
                let replica = node.shards.copy(self.shard)?.replica.clone();
                require_current(&replica)?;
                let found = replica.files().path(&name).zip(replica.files().list().remove(&name));
                let local = found.map(|(path, (_, checksum))| Local { path, checksum });
                let whole = losses::read(&node.cluster, self.shard, &name);
                young::blocks(node, local, wanted, whole).await
            }
            Source::History(segment) if segment.index.is_none() => {
                let path = Folder::new(&node.histories, group).path(&segment.file_name());
                let local = Local { path, checksum: segment.checksum };
                let whole = open(segment).map_ok(Reader::into_whole);
                young::blocks(node, Some(local), wanted, whole).await
            }
            Source::History(segment) => {
                let (reader, mut blocks) = (open(segment).await?, Vec::new());
                for run in runs(&reader.index.blocks(&self.window, self.vehicles.as_deref())) {
                    blocks.extend(reader.read(run).await?);
                }
                Ok(blocks)
            }
        }
    }

    /// Whether a vehicle is among those asked for.
    pub fn wants(&self, vehicle: &[u8]) -> bool {
        self.vehicles.as_ref().is_none_or(|ids| ids.iter().any(|id| id.as_bytes() == vehicle))
    }

    fn pick(&self, file: Bytes) -> Result<Vec<Bytes>> {
        young::blocks_in(&file, self.wanted())
    }

    /// What a block has of the answer.
    pub fn decode(&self, block: &[u8], erasures: &[Erasure]) -> Result<ReceivedBatch> {
        let filter = Filter { keep_from_ms: self.window.start, erasures: erasures.to_vec() };
        let mut batch = ReceivedBatch::default();
        for (vehicle, rows) in decode_block(block).map_err(unavailable)?.iter() {
            if !self.wants(vehicle) {
                continue;
            }
            let keeps = filter.keeps(vehicle, self.kind);
            let is_wanted = |row: &&(_, Millis)| row.1 < self.window.end && keeps(&row.0, row.1);
            for (fix, received_ms) in rows.iter().filter(is_wanted) {
                batch.push(vehicle, fix, *received_ms).map_err(unavailable)?;
            }
        }
        Ok(batch)
    }
}

/// Asks a shard's leader where the fixes are, as of now.
#[derive(Serialize, Deserialize)]
pub struct ListArchive(Query);

#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub(super) sources: Vec<Source>,
    pub(super) erasures: Vec<Erasure>,
    /// The blocks of the fixes that are in no file yet.
    pub(super) unfiled: Vec<Bytes>,
    pub(super) unfiled_span_ms: Option<Span>,
    /// For late fixes: the files that list the repeats.
    pub(super) repeats: Vec<Source>,
    /// Fixes from before this may be gone.
    expired_ms: Millis,
    /// How many erasures the shard had had, at least.
    erased_count: usize,
}

impl Call for ListArchive {
    const LANE: Lane = Lane::Bulk;
    type Reply = Listing;

    async fn serve(self, node: &Arc<ReadNode>, body: Bytes) -> Result<Listing> {
        let Self(query) = self;
        let history = node.histories.of(node.log_of(query.shard)?)?;
        history.require_erasures(&node.histories, query.window.start)?;
        ListEvidence(query).serve(node, body).await
    }
}

/// [`ListArchive`] for triage, whose alerts must not wait for a silent store.
#[derive(Serialize, Deserialize)]
pub struct ListEvidence(pub(super) Query);

impl Call for ListEvidence {
    const LANE: Lane = Lane::Bulk;
    type Reply = Listing;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Listing> {
        let Self(query) = self;
        let copy = node.shards.copy(query.shard)?;
        let history = node.histories.of(node.log_of(query.shard)?)?;
        history.require_replayed(&node.histories)?;
        crate::ingest::leader::settle_until(&node.ingest, query.shard, query.window.end).await?;
        copy.replica.read_barrier().await?;
        let catalog = history.catalog();
        let erased_count = catalog.erased.len();
        let is_needed = |it: &&Segment| {
            (query.kind, it.kind) == (Kind::Late, Kind::Repeats)
                && overlaps(it.span_ms, &query.window)
        };
        let repeats =
            Vec::from_iter(catalog.segments.iter().filter(is_needed).cloned().map(Source::History));
        let look = |state: &State| {
            let ((sources, erasures), archive) = (query.sources(state, &history), &state.archive);
            let (unfiled_span_ms, expired_ms) =
                (archive.unfiled_span(query.kind), archive.expired_ms());
            Listing {
                sources,
                erasures,
                unfiled: Vec::new(),
                unfiled_span_ms,
                repeats: repeats.clone(),
                expired_ms,
                erased_count,
            }
        };
        if query.kind == Kind::Fixes {
            let (machine, vehicles) = (&copy.machine, query.vehicles.as_deref());
            let (listing, file) =
                node.shards.peek_with_unfiled(machine, &query.window, vehicles, look).await;
            let unfiled = file.map_or(Ok(Vec::new()), |file| query.pick(file))?;
            return Ok(Listing { unfiled, ..listing });
        }
        let (listing, late) = copy.machine.glance(|it| (look(it), it.archive.late().clone())).await;
        let encode = move || query.pick(late.encode(&query.window, |id| query.wants(id)).into());
        Ok(Listing { unfiled: node.env.background.run(encode).await?, ..listing })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadArchive(pub(super) Query, pub(super) Source);

impl Call for ReadArchive {
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Bytes>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Vec<Bytes>> {
        node.shards.copy(self.0.shard)?;
        self.0.blocks(node, self.1).await
    }
}

/// A read that has not begun.
type Read<T> = BoxFuture<'static, Result<Vec<T>>>;
pub(super) type Reads<T> = BoxStream<'static, Result<Read<T>>>;
/// A batch, and what it must pass at the last moment.
type Unscreened = (Arc<Screen>, ReceivedBatch);

pub async fn stream(
    node: Arc<ReadNode>,
    window: Range<Millis>,
    vehicle: Option<Vehicle>,
    kind: Kind,
) -> Result<BoxStream<'static, convoy_service::Result<ReceivedBatch>>> {
    stream_rows(node, window, vehicle, kind, kind == Kind::Late).await
}

/// Only late fixes have repeats to strike.
pub async fn stream_rows(
    node: Arc<ReadNode>,
    window: Range<Millis>,
    vehicle: Option<Vehicle>,
    kind: Kind,
    strikes_repeats: bool,
) -> Result<BoxStream<'static, convoy_service::Result<ReceivedBatch>>> {
    node.known_charter()?;
    let shards = shards_to_read(&node.view()?.topology.shard_maps, vehicle.as_ref(), kind);
    let logs = shards.iter().map(|shard| node.log_of(*shard)).collect::<Result<_>>()?;
    lost_logs::require_leaders(&node.cluster, logs).await?;
    let in_flight = if vehicle.is_some() { VEHICLE_READS_IN_FLIGHT } else { READS_IN_FLIGHT };
    // A late fix may repeat one in any earlier file.
    let mut kept = if strikes_repeats { Millis::MIN..window.end } else { window.clone() };
    if let Ok(Ok(status)) = timeout(STATUS_TIME_MAX, super::status::fetch(&node)).await {
        // Files that have expired may go at any moment. The rest is kept for this export.
        if !status.retains(kept.start) {
            kept.start = status.charter.settings.start_of(status.fixes_retained_from);
            let mut heard_ms = node.meters.retained_from_ms.lock();
            *heard_ms = heard_ms.max(Some(kept.start));
        }
        let read = kept.start.max(window.start)..window.end;
        require_none_lost(&node, &status, &read, vehicle.as_ref(), kind).await?;
    } else if let Some(heard_ms) = *node.meters.retained_from_ms.lock() {
        // The late fixes of the same export were held only against the timely ones from there on.
        kept.start = kept.start.max(heard_ms);
    }
    // Late fixes are held against the timely ones of every shard, so those are kept too.
    let leased = shards_to_read(&node.view()?.topology.shard_maps, vehicle.as_ref(), Kind::Fixes);
    let lease_from_ms = if strikes_repeats { compared_from_ms(kept.start) } else { kept.start };
    let leases = Arc::new(lease::take(node.histories.clone(), leased.clone(), lease_from_ms).await);
    kept.start = kept.start.max(leases.expired_ms());
    let (is_heavy, courteous, lease) = (vehicle.is_none(), node.clone(), leases.clone());
    // Waiting for a leader belongs in the stream, so that the client has its answer's head at once.
    let reads = async move {
        let maps = fresh_maps(&node, shards[0], PATIENCE);
        let maps = lost_logs::unless_lost(&node.cluster, node.log_of(shards[0])?, maps).await?;
        let all = shards_to_read(&maps, vehicle.as_ref(), kind);
        let to_lease = shards_to_read(&maps, vehicle.as_ref(), Kind::Fixes);
        let leases = if to_lease == leased {
            leases
        } else {
            Arc::new(lease::take(node.histories.clone(), to_lease, lease_from_ms).await)
        };
        let list = move |shard| {
            let (window, vehicles) = (window.clone(), vehicle.clone().map(|id| vec![id]));
            let (node, query) = (node.clone(), Query { shard, kind, window, vehicles });
            ahead(match strikes_repeats {
                true => read_late(node, query, kept.clone(), leases.clone()).boxed(),
                false => read_shard(node, query, kept.clone(), leases.clone()).boxed(),
            })
        };
        Ok::<_, Fault>(stream::iter(all).then(list).try_flatten())
    };
    let reads = stream::once(reads).try_flatten();
    let batches = reads.map_ok(ahead).try_buffered(in_flight);
    let batches = batches.map_ok(|batches| stream::iter(batches).map(Ok::<_, Fault>)).try_flatten();
    let paced = batches.then(move |batch| {
        let (node, _kept) = (courteous.clone(), &lease);
        async move {
            if is_heavy {
                node.give_way_to_alerts().await;
            }
            let (screen, batch) = batch?;
            ahead(async move { screen.sift(&node, batch).await }).await
        }
    });
    let paced = paced.try_filter(|batch| std::future::ready(!batch.fixes.is_empty()));
    Ok(paced.map_err(ServiceError::from).boxed())
}

/// Fails if an export would need a file that is known to be lost. Whether a loss concerns one vehicle
/// goes by fresh maps, since this node may not have heard of its latest move.
async fn require_none_lost(
    node: &ReadNode,
    status: &ClusterStatus,
    window: &Range<Millis>,
    vehicle: Option<&Vehicle>,
    kind: Kind,
) -> Result<()> {
    let in_any_log = losses::require_none_in(status, window, kind, None);
    let (Some(id), Err(_)) = (vehicle, &in_any_log) else { return in_any_log };
    let founder = node.view()?.topology.shard_maps.founder_of(id.as_bytes());
    for shard in shards_to_read(&*fresh_maps(node, founder, MAPS_TIME_MAX).await?, vehicle, kind) {
        let log = node.view()?.topology.name(node.log_of(shard)?);
        losses::require_none_in(status, window, kind, Some(&log))?;
    }
    Ok(())
}

/// The shards that may have some fixes.
fn shards_to_read(maps: &ShardMaps, vehicle: Option<&Vehicle>, kind: Kind) -> Vec<usize> {
    match (vehicle, kind) {
        (Some(id), Kind::Late) => vec![maps.founder_of(id.as_bytes())],
        (Some(id), _) => Vec::from_iter(maps.shards_ever(id.as_bytes())),
        (None, Kind::Late) => Vec::from_iter(0..maps.founders),
        (None, _) => Vec::from_iter(0..maps.extent()),
    }
}

/// The blocks that another shard has for a query, but for those of files that are lost.
pub(super) async fn fetch_blocks(
    node: &Arc<ReadNode>,
    query: Query,
) -> Result<(Vec<Bytes>, Vec<Erasure>)> {
    let (log, call) = (node.log_of(query.shard)?, ListEvidence(query.clone()));
    let Listing { sources, erasures, unfiled: mut blocks, .. } =
        node.call_group(log, &call, Bytes::new(), PATIENCE).await?;
    for source in sources {
        match read_on_a_holder(node.clone(), ReadArchive(query.clone(), source)).await {
            Err(Fault::Service(ServiceError::Rejected(_))) => {}
            found => blocks.extend(found?),
        }
    }
    Ok((blocks, erasures))
}

/// Runs a step as a task of its own. The stream is not polled while its client does not read, and
/// a step that stood still with it might have just been given a thread that others need.
fn ahead<T: Send + 'static>(
    step: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    AbortOnDropHandle::new(tokio::spawn(step)).map(|ended| ended.map_err(unavailable)?)
}

/// Lists the files that a query needs, and keeps them readable until the handle is dropped.
pub(super) async fn list_present(
    node: &Arc<ReadNode>,
    query: Query,
) -> Result<(Listing, AbortOnDropHandle<()>)> {
    let group = node.log_of(query.shard)?;
    let call = ListArchive(query);
    let listing = node.call_group(group, &call, Bytes::new(), PATIENCE);
    let listing = lost_logs::unless_lost(&node.cluster, group, listing).await?;
    let held = Source::holding(listing.sources.iter().chain(&listing.repeats));
    Ok((listing, AbortOnDropHandle::new(tokio::spawn(hold(node.histories.clone(), group, held)))))
}

/// [`list_present`], which fails if retention has taken any of what is to be `kept`.
async fn list(
    node: &Arc<ReadNode>,
    query: Query,
    kept: &Range<Millis>,
    leases: &Leases,
) -> Result<(Listing, AbortOnDropHandle<()>)> {
    let (listing, holding) = list_present(node, query).await?;
    lease::require_kept(&node.histories, kept, listing.expired_ms.max(leases.expired_ms()))?;
    Ok((listing, holding))
}

/// Late fixes are also held against those that have expired, and whose deletion waits for the sifter.
fn compared_from_ms(kept_from_ms: Millis) -> Millis {
    kept_from_ms.saturating_sub(DELAY_MS_MAX)
}

/// [`read_shard`] for late fixes. What they may repeat is listed after them, so that none is missed.
async fn read_late(
    node: Arc<ReadNode>,
    query: Query,
    kept: Range<Millis>,
    leases: Arc<Leases>,
) -> Result<Reads<Unscreened>> {
    let asked = Instant::now();
    let from_ms = compared_from_ms(kept.start).max(leases.expired_ms().min(kept.start));
    let earlier = |shard, kind| Query { shard, kind, window: from_ms..kept.end, ..query.clone() };
    let (late, hold) = list(&node, earlier(query.shard, Kind::Late), &kept, &leases).await?;
    let (mut timely, mut holds) = (Vec::new(), vec![hold]);
    for shard in fresh_maps(&node, query.shard, PATIENCE).await?.heirs_of(query.shard) {
        let (listing, hold) = list(&node, earlier(shard, Kind::Fixes), &kept, &leases).await?;
        timely.push((shard, listing));
        holds.push(hold);
    }
    let screen = Screen::new(query.shard, asked, late.erased_count);
    let reader = LateReader::new(node, query, kept.start, late, timely).await?;
    let step = |(mut reader, holds): (LateReader, _)| {
        ahead(async move {
            let read = reader.next().await?.map(|it| std::future::ready(Ok(it)).boxed());
            Ok(read.map(|read| (read, (reader, holds))))
        })
    };
    Ok(behind(screen, stream::try_unfold((reader, holds), step).boxed()))
}

/// It reads the files that overlap the `kept` part of the window.
async fn read_shard(
    node: Arc<ReadNode>,
    query: Query,
    kept: Range<Millis>,
    leases: Arc<Leases>,
) -> Result<Reads<Unscreened>> {
    let asked = Instant::now();
    let listed = Query { window: kept.clone(), ..query.clone() };
    let (Listing { sources, erasures, unfiled, erased_count, .. }, holding) =
        list(&node, listed, &kept, &leases).await?;
    let screen = Screen::new(query.shard, asked, erased_count);
    let shared = Arc::new((node, query, erasures, holding));
    let open = {
        let shared = shared.clone();
        move |source| ahead(read_source(shared.0.clone(), shared.1.clone(), source))
    };
    let unfiled = stream::iter([Ok(std::future::ready(Ok(unfiled)).boxed())]);
    let reads = stream::iter(sources).then(open).try_flatten().chain(unfiled);
    let decode = move |read: Read<Bytes>| {
        let shared = shared.clone();
        async move {
            let (node, query, ..) = &*shared;
            if query.vehicles.is_none() {
                node.give_way_to_alerts().await;
            }
            let (blocks, background) = (read.await?, node.env.background.clone());
            let decode = move || {
                let (_, query, erasures, _) = &*shared;
                let batches = blocks.iter().map(|block| query.decode(block, erasures));
                batches.filter(|it| !it.as_ref().is_ok_and(|it| it.fixes.is_empty())).collect()
            };
            background.run(decode).await
        }
        .boxed()
    };
    Ok(behind(screen, reads.map_ok(decode).boxed()))
}

fn behind(screen: Arc<Screen>, reads: Reads<ReceivedBatch>) -> Reads<Unscreened> {
    let pair = move |read: Read<ReceivedBatch>| {
        let screens = std::iter::repeat(screen.clone());
        read.map(|batches| Ok(screens.zip(batches?).collect())).boxed()
    };
    reads.map_ok(pair).boxed()
}

pub(super) async fn read_source(
    node: Arc<ReadNode>,
    query: Query,
    source: Source,
) -> Result<Reads<Bytes>> {
    let group = node.log_of(query.shard)?;
    if let (Source::History(segment), None) = (&source, &query.vehicles) {
        let reader =
            Arc::new(Reader::open(&node.histories, group, segment.clone(), PATIENCE).await?);
        let runs =
            Vec::from_iter(runs(&reader.index.blocks(&query.window, None)).map(<[_]>::to_vec));
        let read = move |run: Vec<_>| {
            let reader = reader.clone();
            Ok(async move { reader.read(&run).await }.boxed())
        };
        return Ok(stream::iter(runs).map(read).boxed());
    }
    Ok(stream::iter([Ok(read_on_a_holder(node, ReadArchive(query, source)).boxed())]).boxed())
}

/// Every copy has the same files, and the one here costs the network nothing.
pub(super) async fn read_on_a_holder(node: Arc<ReadNode>, call: ReadArchive) -> Result<Vec<Bytes>> {
    let (node, call, deadline) = (&node, &call, Instant::now() + PATIENCE);
    let ask = |holder: Address| async move {
        let blocks = match holder == node.config.address {
            true => call.clone().serve(node, Bytes::new()).await,
            false => node.call(&holder, call, Bytes::new()).await,
        };
        match blocks {
            // The file is lost, which no other holder can help.
            Ok(_) | Err(Fault::Service(ServiceError::Rejected(_))) => Ok(Some(blocks)),
            Err(fault) => Err(fault),
        }
    };
    loop {
        match first_to_have(&node.histories, node.log_of(call.0.shard)?, ask).await {
            Ok(Some(blocks)) => return blocks,
            Err(fault) if Instant::now() >= deadline => return Err(fault),
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}
