//! What a log's leader does for its history: it adopts, merges, erases and deletes.
//!
//! Every step first makes its file, then has a majority store it, and only then edits the catalog,
//! in one entry that counts only if nothing else has changed it. A crash before that entry leaves a
//! stray file, and one after it leaves old files. Upkeep deletes both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, Vehicle};
use convoy_formats::archive::decode_block;
use convoy_history::{Catalog, Edit, Erasure, Filter, Policy, Rewriter, Segment, Task, plan};
use convoy_replica::{NodeId, Replica};
use convoy_service::{Charter, Service};
use futures::TryStreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::folder::PIECE_BYTES;
use super::machine::commit;
use super::read::{Reader, runs};
use super::upkeep::{Outcome, Prepare};
use super::{History, Job, pace};
use crate::Node;
use crate::cluster::topology::group_of;
use crate::rpc::{Call, PATIENCE, Result, unavailable};

const INTERVAL: Duration = Duration::from_secs(2);
/// A log's files are adopted without waiting for more once they have this many bytes.
const ADOPT_BYTES: u64 = 4 << 20;
/// Shared among the inputs of a rewrite.
const READ_AHEAD_PIECES: usize = 64;
const ADOPT_FILES_MAX: usize = 64;
/// Fewer failures in a row are what any failover causes.
const FAILURES_BORNE: u32 = 30;

struct Compactor<'a> {
    node: &'a Node,
    history: &'a History,
    replica: &'a Replica,
    /// The erasures in hand, and the checksums of the segments that have nothing of theirs.
    clean: (Vec<Erasure>, BTreeSet<u64>),
    /// A rewrite whose file is here, and the version that it is for. A retry need not make it again.
    unlisted: Option<(u64, Range<usize>, Segment)>,
}

pub(super) async fn run(node: &Node, history: &History, replica: &Replica) {
    let mut compactor =
        Compactor { node, history, replica, clean: Default::default(), unlisted: None };
    let mut failures = 0;
    loop {
        let outcome = if replica.state().leading { compactor.step().await } else { Ok(false) };
        failures = if outcome.is_err() { failures + 1 } else { 0 };
        let fault = outcome.as_ref().err().filter(|_| failures > FAILURES_BORNE);
        history
            .note_trouble(Job::Compaction, fault.map(|it| format!("cannot compact history: {it}")));
        match outcome {
            Ok(true) => continue,
            Ok(false) => {}
            Err(fault) => tracing::debug!(group = history.group, %fault, "compaction failed"),
        }
        timeout(INTERVAL, history.uploaded.notified()).await.ok();
    }
}

impl Compactor<'_> {
    /// Makes one edit, if any is due.
    async fn step(&mut self) -> Result<bool> {
        let Ok(charter) = self.node.known_charter() else { return Ok(false) };
        let catalog = self.history.catalog();
        let Some(edit) = self.next_edit(&catalog, &charter).await? else { return Ok(false) };
        let new = match &edit {
            Edit::Adopt(segments) => segments.clone(),
            Edit::Replace(_, segment) => Vec::from_iter(segment.clone()),
            Edit::Erase(_) | Edit::Erased => Vec::new(),
        };
        if !new.is_empty() {
            self.spread(new).await?;
        }
        commit(self.replica, catalog.version, edit).await
    }

    async fn next_edit(&mut self, catalog: &Catalog, charter: &Charter) -> Result<Option<Edit>> {
        let uploaded = self.history.state.lock().uploaded.take();
        if let Some(remote) = uploaded
            && let Some(place) =
                catalog.segments.iter().position(|it| it.file_name() == remote.file_name())
        {
            return Ok(Some(Edit::Replace(place..place + 1, Some(remote))));
        }
        let policy = self.policy(charter).await;
        let places = match plan(&catalog.segments, policy, self.at_hand()) {
            Some(Task::Delete(places)) => return Ok(Some(Edit::Replace(places, None))),
            Some(Task::Rewrite(places)) => places,
            None => {
                if let Some(segments) = self.adoptable(catalog, charter).await {
                    return Ok(Some(Edit::Adopt(segments)));
                }
                let Some(place) = self.find_erased(catalog).await? else {
                    return Ok(self.has_erased_all(catalog).await.then_some(Edit::Erased));
                };
                place..place + 1
            }
        };
        let made = self.unlisted.take().filter(|it| (it.0, &it.1) == (catalog.version, &places));
        let filter =
            Filter { keep_from_ms: policy.keep_from_ms, erasures: catalog.erasures.clone() };
        let segment = match made {
            Some((.., segment)) => Some(segment),
            None => {
                self.rewrite(&catalog.segments[places.clone()], filter, catalog.version + 1).await?
            }
        };
        self.unlisted = segment.clone().map(|it| (catalog.version, places.clone(), it));
        Ok(Some(Edit::Replace(places, segment)))
    }

    async fn policy(&self, charter: &Charter) -> Policy {
        let keep_from_ms = self.history.log.keep_from_ms(&charter.settings).await;
        let has_expired = keep_from_ms > charter.settings.start_of(charter.first_slice);
        Policy {
            limits: self.node.env.history_limits,
            local_ms: self.node.env.remote.as_ref().map(|store| store.after_ms),
            keep_from_ms,
            retention_ms: has_expired.then(|| self.node.now_ms() - keep_from_ms),
        }
    }

    /// Which segments can be rewritten now. That needs room for the new file before it frees any.
    fn at_hand(&self) -> impl Fn(&Segment) -> bool + use<> {
        let (has_room, state) = (self.node.pressure().is_none(), self.history.state.lock());
        let lost = Vec::from_iter(state.lost.values().map(|(segment, _)| segment.checksum));
        let has_store = self.node.env.remote.is_some() && !state.trouble.contains_key(&Job::Remote);
        move |it| has_room && !lost.contains(&it.checksum) && (has_store || it.remote.is_none())
    }

    /// The log's finished files, if there are enough of them.
    async fn adoptable(&self, catalog: &Catalog, charter: &Charter) -> Option<Vec<Segment>> {
        let on_disk: BTreeMap<_, _> = self.replica.files().list();
        let names: Vec<&str> = {
            let adopted = &self.history.state.lock().adopted;
            let is_new = |name: &&String| adopted.iter().all(|names| !names.contains(*name));
            on_disk.keys().filter(is_new).map(String::as_str).collect()
        };
        let describe = |(name, span_ms): (String, _)| {
            Segment::of_log(
                self.history.log.kind(),
                &name,
                on_disk[&name],
                span_ms,
                catalog.version + 1,
            )
        };
        let finished = self.history.log.finished(&names, &charter.settings).await;
        let segments: Vec<_> = finished.into_iter().take(ADOPT_FILES_MAX).map(describe).collect();
        let is_enough = segments.len() >= self.node.env.history_limits.adopt_files
            || segments.iter().map(|segment| segment.length).sum::<u64>() >= ADOPT_BYTES
            || !(segments.is_empty() || catalog.erasures.is_empty());
        is_enough.then_some(segments)
    }

    /// Has the holders store new segments. Those that are down fetch them later.
    async fn spread(&mut self, segments: Vec<Segment>) -> Result<()> {
        let (node, group, mut stored) = (self.node, self.history.group, Vec::new());
        for segment in segments {
            let one = std::slice::from_ref(&segment);
            match self.history.obtain_all(node, self.replica, one).await.map_err(unavailable)? {
                Outcome::Here => stored.push(segment),
                // It is listed all the same, so that the loss stays known and holds up nothing.
                Outcome::Lost if segment.index.is_none() => {}
                _ => {
                    self.unlisted = None;
                    return Err(unavailable(format!("{} cannot be read", segment.name)));
                }
            }
        }
        let call = Prepare { group, segments: stored };
        let ask = async |(id, address): (NodeId, String)| {
            let has_them = id == node.id
                || node
                    .call(&address, &call, Bytes::new())
                    .await
                    .is_ok_and(|it| it == Outcome::Here);
            has_them.then_some(id)
        };
        let holders = node.view()?.topology.holders(group);
        let have: Vec<_> =
            join_all(holders.into_iter().map(ask)).await.into_iter().flatten().collect();
        // The wanted nodes count too, since the others may leave as soon as those are the voters.
        let voters = self.replica.state().voters.keys().copied().collect();
        let is_covered =
            |ids: &Vec<NodeId>| ids.iter().filter(|id| have.contains(id)).count() > ids.len() / 2;
        let wanted = &node.view()?.topology.groups[group as usize].wanted;
        if is_covered(&voters) && is_covered(wanted) {
            Ok(())
        } else {
            Err(unavailable("too few copies can store a new file"))
        }
    }

    /// Writes one segment in place of some. `None` if nothing is left of them.
    async fn rewrite(
        &self,
        inputs: &[Segment],
        filter: Filter,
        born: u64,
    ) -> Result<Option<Segment>> {
        let (node, _turn) = (self.node, self.node.histories.merging.lock().await);
        let (mut readers, mut indexed) = (Vec::new(), Vec::new());
        for segment in inputs {
            let reader = Reader::open(node, self.history.group, segment.clone(), PATIENCE).await?;
            indexed.push((segment.clone(), reader.index.clone()));
            readers.push(reader.into_stream(READ_AHEAD_PIECES.div_ceil(inputs.len())));
        }
        let mut draft = self.history.folder.draft("merge").await.map_err(unavailable)?;
        let (mut rewriter, mut unwritten) = (Rewriter::new(indexed, filter), Vec::new());
        while let Some((number, _)) = rewriter.wanted() {
            let piece = readers[number].try_next().await?.expect("the index lists it");
            let fed;
            (fed, rewriter) =
                node.env.background.run(move || (rewriter.feed(&piece), rewriter)).await;
            unwritten.extend(fed.map_err(unavailable)?);
            if unwritten.len() as u64 >= PIECE_BYTES {
                pace(node, unwritten.len()).await;
                draft.append(std::mem::take(&mut unwritten).into()).await.map_err(unavailable)?;
            }
        }
        let finished = node.env.background.run(move || rewriter.finish(born)).await;
        let Some((rest, segment)) = finished else { return Ok(None) };
        draft.append([unwritten, rest].concat().into()).await.map_err(unavailable)?;
        assert!(
            draft.finish(&segment).await.map_err(unavailable)?,
            "it has the bytes that were made"
        );
        Ok(Some(segment))
    }

    /// The place of a segment that still has erased fixes.
    async fn find_erased(&mut self, catalog: &Catalog) -> Result<Option<usize>> {
        if self.clean.0 != catalog.erasures {
            self.clean = (catalog.erasures.clone(), BTreeSet::new());
        }
        let Some(before_ms) = catalog.erasures.iter().map(|it| it.before_ms).max() else {
            return Ok(None);
        };
        let vehicles: Vec<_> = catalog.erasures.iter().map(|it| it.vehicle.clone()).collect();
        let filter = Filter { keep_from_ms: Millis::MIN, erasures: catalog.erasures.clone() };
        let mut unreadable = Ok(None);
        for (place, segment) in catalog.segments.iter().enumerate() {
            if segment.span_ms.0 >= before_ms || self.clean.1.contains(&segment.checksum) {
                continue;
            }
            match self.has_erased(segment, &vehicles, &filter).await {
                Ok(true) => return Ok(Some(place)),
                Ok(false) => drop(self.clean.1.insert(segment.checksum)),
                Err(fault) => unreadable = Err(fault),
            }
        }
        unreadable
    }

    async fn has_erased(
        &self,
        segment: &Segment,
        vehicles: &[Vehicle],
        filter: &Filter,
    ) -> Result<bool> {
        let reader = Reader::open(self.node, self.history.group, segment.clone(), PATIENCE).await?;
        for run in runs(&reader.index.blocks(&(Millis::MIN..Millis::MAX), Some(vehicles))) {
            for block in reader.read(run).await? {
                let tracks = self.node.env.background.run(move || decode_block(&block)).await;
                let tracks = tracks.map_err(unavailable)?;
                if tracks
                    .iter()
                    .any(|(id, rows)| rows.iter().any(|row| row.1 < filter.floor_ms(id)))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Given that the segments are clean: whether the log's own files and the retired ones are too.
    async fn has_erased_all(&self, catalog: &Catalog) -> bool {
        let Some(before_ms) = catalog.erasures.iter().map(|it| it.before_ms).max() else {
            return false;
        };
        let recent_from_ms = self.history.log.recent_from_ms().await;
        let state = self.history.state.lock();
        let is_old = |(segment, _): &(Segment, _)| segment.span_ms.0 < before_ms;
        recent_from_ms.is_none_or(|from_ms| from_ms >= before_ms)
            && (self.node.env.remote.is_none() || state.swept == Some(catalog.version))
            && state.adopted[0].is_empty()
            && !state.retired.iter().any(is_old)
    }
}

/// Returns once no read gives the vehicle's fixes any more, and status, which is made of heartbeats,
/// tells `verify` so. The files follow in the background.
pub async fn erase(node: &Node, vehicle: Vehicle) -> Result<()> {
    node.known_charter()?;
    let shard = convoy_detect::shard_of(vehicle.as_bytes(), node.view()?.topology.shard_count());
    let before_ms = node.ask(group_of(shard), &Erase { shard, vehicle }).await?;
    while node.status().await?.erased_before_ms() < before_ms {
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Asks a shard's leader to erase the fixes of a vehicle that it has saved so far.
#[derive(Serialize, Deserialize)]
pub struct Erase {
    shard: usize,
    vehicle: Vehicle,
}

impl Call for Erase {
    /// The time before which they were saved, if the shard has any.
    type Reply = Option<Millis>;

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<Self::Reply> {
        let (copy, history) =
            (node.shard_copy(self.shard)?, node.histories.of(group_of(self.shard))?);
        loop {
            copy.replica.read_barrier().await?;
            let (recent_ms, catalog) =
                copy.machine.peek(|state| (state.archive.span(), history.catalog())).await;
            let last_ms = catalog
                .segments
                .iter()
                .map(|segment| segment.span_ms)
                .chain(recent_ms)
                .map(|it| it.1)
                .max();
            let Some(last_ms) = last_ms else { return Ok(None) };
            let erasure = Erasure { vehicle: self.vehicle.clone(), before_ms: last_ms + 1 };
            if commit(&copy.replica, catalog.version, Edit::Erase(erasure)).await? {
                return Ok(Some(last_ms + 1));
            }
        }
    }
}
