//! What a log's leader does for its history: it adopts, merges, erases and deletes.
//!
//! Every step first makes its file, then has a majority store it, and only then edits the catalog,
//! in one entry that counts only if nothing else has changed it. A crash before that entry leaves a
//! stray file, and one after it leaves old files. Upkeep deletes both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, Vehicle};
use convoy_formats::archive::decode_block;
use convoy_history::{
    Catalog, Edit, Erasure, Filter, Kind, Policy, Repeats, Rewriter, Segment, Task, plan,
};
use convoy_replica::{NodeId, Replica};
use convoy_service::Charter;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout, timeout_at};

use super::HistoryNode;
use super::folder::PIECE_BYTES;
use super::machine::commit;
use super::read::{Reader, runs};
use super::room::Claim;
use super::upkeep::{Outcome, Prepare};
use super::{History, Job, pace};
use crate::rpc::{PATIENCE, Result, unavailable};

const INTERVAL: Duration = Duration::from_secs(2);
/// A log's files are adopted without waiting for more once they have this many bytes.
const ADOPT_BYTES: u64 = 4 << 20;
/// Shared among the inputs of a rewrite.
const READ_AHEAD_PIECES: usize = 64;
const ADOPT_FILES_MAX: usize = 64;
/// Fewer failures in a row are what any failover causes.
const FAILURES_BORNE: u32 = 30;
/// A merge needs room for so many times its input. The other two holders may be making one each,
/// and fixes go on arriving until the inputs are deleted.
const ROOM_A_MERGED_BYTE: u64 = 4;
/// How long a majority may take to store a file.
const SPREAD_TIME_MAX: Duration = Duration::from_secs(600);
const MERGING: &str = "merging history";
const ERASING: &str = "an erasure";

struct Compactor<'a> {
    node: &'a HistoryNode,
    history: &'a History,
    replica: &'a Replica,
    /// The erasures in hand, and the checksums of the segments that have nothing of theirs.
    clean: (Vec<Erasure>, BTreeSet<u64>),
    /// Rewrites whose files are here, and the version that they are for. A retry need not make them again.
    unlisted: Vec<(u64, Range<usize>, Segment)>,
}

enum Duty {
    ListUpload,
    Tidy,
    Adopt,
    Erase,
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    let mut compactor = Compactor::new(node, history, replica);
    let mut failures = 0;
    loop {
        let outcome =
            if replica.state().leading { compactor.step().await } else { compactor.rest() };
        failures = if outcome.is_err() { failures + 1 } else { 0 };
        let fault = outcome.as_ref().err().filter(|_| failures > FAILURES_BORNE);
        history
            .note_trouble(Job::Compaction, fault.map(|it| format!("cannot compact history: {it}")));
        match outcome {
            Ok(true) => continue,
            Ok(false) => {}
            Err(fault) => tracing::debug!(group = history.group, %fault, "compaction failed"),
        }
        timeout_at(node.host.store().next_multiple(INTERVAL), history.uploaded.notified())
            .await
            .ok();
    }
}

fn bytes_of<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> u64 {
    segments.into_iter().map(|segment| segment.length).sum()
}

/// Lists the repeats that were found while the catalog was `seen`, and how far the search went.
/// Returns false if another search or an erasure has come between.
pub async fn note_sifted(
    node: &HistoryNode,
    history: &History,
    replica: &Replica,
    seen: &Catalog,
    until_ms: Millis,
    repeats: Repeats,
) -> Result<bool> {
    let _editing = history.editing.lock().await;
    let catalog = history.catalog();
    if catalog.sifted_until_ms != seen.sifted_until_ms || catalog.erased != seen.erased {
        return Ok(false);
    }
    let born = catalog.version + 1;
    let mut segment = None;
    if let Some((file, made)) = node.env.background.run(move || repeats.into_file(born)).await {
        let _turn = node.merging.lock().await;
        let room = Claim::new(node, made.length).map_err(unavailable)?;
        let mut draft = history.folder.draft("repeats", room).await.map_err(unavailable)?;
        draft.append(file.into()).await.map_err(unavailable)?;
        assert!(draft.finish(&made).await.map_err(unavailable)?, "it has the bytes that were made");
        segment = Some(made);
    }
    let edit = Edit::Sifted(until_ms, segment);
    Compactor::new(node, history, replica).spread(&edit).await?;
    commit(replica, catalog.version, edit).await
}

impl<'a> Compactor<'a> {
    fn new(node: &'a HistoryNode, history: &'a History, replica: &'a Replica) -> Self {
        Self { node, history, replica, clean: Default::default(), unlisted: Vec::new() }
    }
}

impl Compactor<'_> {
    /// What is left to do while another copy leads.
    fn rest(&self) -> Result<bool> {
        self.history.state.lock().erased_but_for_lost = 0;
        self.history.state.lock().awaited.clear();
        self.history.note_cramped(MERGING, false);
        self.history.note_cramped(ERASING, false);
        Ok(false)
    }

    /// Makes one edit, if any is due. A kind of edit that waits or fails holds up no other.
    async fn step(&mut self) -> Result<bool> {
        let Ok(charter) = self.node.known_charter() else { return Ok(false) };
        if self.history.require_replayed(self.node).is_err() {
            return Ok(false);
        }
        let _editing = self.history.editing.lock().await;
        let (catalog, policy) = (self.history.catalog(), self.policy(&charter).await);
        self.note_learnt();
        let mut outcome = Ok(false);
        for duty in [Duty::ListUpload, Duty::Tidy, Duty::Adopt, Duty::Erase] {
            let edit = match duty {
                Duty::ListUpload => self.uploaded(&catalog).await,
                Duty::Tidy => self.tidying(&catalog, policy).await,
                Duty::Adopt => Ok(self.adoptable(&catalog, &charter).await.map(Edit::Adopt)),
                Duty::Erase => self.erasing(&catalog, policy).await,
            };
            let edit = match edit {
                Ok(None) => continue,
                Ok(Some(edit)) => self.spread(&edit).await.map(|()| edit),
                Err(fault) => Err(fault),
            };
            match edit {
                Ok(edit) => return commit(self.replica, catalog.version, edit).await,
                Err(fault) => outcome = Err(fault),
            }
        }
        outcome
    }

    fn note_learnt(&self) {
        let (now_ms, state) = (self.node.readers_ms(), &mut *self.history.state.lock());
        if state.catalog.erasures.iter().any(|it| it.named().is_none()) {
            state.learnt_ms.get_or_insert(now_ms);
        }
    }

    /// An upload waits while some holder answers that it cannot find it, as when a store is being
    /// turned on node by node. That holder could not read the history that has moved.
    async fn uploaded(&self, catalog: &Catalog) -> Result<Option<Edit>> {
        let Some(remote) = self.history.state.lock().uploaded.clone() else {
            self.history.state.lock().awaited.clear();
            return Ok(None);
        };
        let (node, name) = (self.node, remote.file_name());
        let call = &Prepare { group: self.history.group, segments: vec![remote.clone()] };
        let misses = async |(_, address): (NodeId, String)| {
            let answer = timeout(INTERVAL, node.call(&address, call, Bytes::new())).await;
            matches!(answer, Ok(Ok(outcome)) if outcome != Outcome::Here).then_some(address)
        };
        let holders = node.view()?.topology.holders(call.group);
        let missing =
            Vec::from_iter(join_all(holders.into_iter().map(misses)).await.into_iter().flatten());
        let place = catalog.segments.iter().position(|it| it.file_name() == name);
        let mut state = self.history.state.lock();
        if place.is_some() && !missing.is_empty() && !missing.contains(&node.config.address) {
            state.awaited = missing;
            return Ok(None);
        }
        (state.uploaded, state.awaited) = (None, Vec::new());
        Ok(place.map(|place| Edit::Replace(place..place + 1, Some(remote))))
    }

    /// Deletes what has expired, or merges.
    async fn tidying(&mut self, catalog: &Catalog, policy: Policy) -> Result<Option<Edit>> {
        match plan(&catalog.segments, policy, self.at_hand()) {
            Some(Task::Delete(places)) => Ok(Some(Edit::Replace(places, None))),
            Some(Task::Rewrite(places)) => {
                let bytes = bytes_of(&catalog.segments[places.clone()]);
                let need = if places.len() > 1 { ROOM_A_MERGED_BYTE * bytes } else { bytes };
                self.replacing(catalog, policy, places, (MERGING, need)).await
            }
            None => {
                self.history.note_cramped(MERGING, false);
                Ok(None)
            }
        }
    }

    async fn erasing(&mut self, catalog: &Catalog, policy: Policy) -> Result<Option<Edit>> {
        if let Some(place) = self.find_erased(catalog).await? {
            self.history.state.lock().erased_but_for_lost = 0;
            let need = catalog.segments[place].length;
            return self.replacing(catalog, policy, place..place + 1, (ERASING, need)).await;
        }
        self.history.note_cramped(ERASING, false);
        if !self.has_erased_all(catalog).await {
            return Ok(None);
        }
        if catalog.segments.iter().all(|segment| self.is_clean(segment)) {
            return Ok(Some(Edit::Erased));
        }
        self.history.state.lock().erased_but_for_lost = catalog.erasures.len();
        Ok(None)
    }

    /// Makes the segment that is to replace some, unless the job has to wait for the room that it needs.
    async fn replacing(
        &mut self,
        catalog: &Catalog,
        policy: Policy,
        places: Range<usize>,
        (job, need): (&'static str, u64),
    ) -> Result<Option<Edit>> {
        let (node, version, inputs) =
            (self.node, catalog.version, &catalog.segments[places.clone()]);
        let is_it = |it: &&(u64, Range<usize>, Segment)| (it.0, &it.1) == (version, &places);
        if let Some((.., made)) = self.unlisted.iter().find(is_it) {
            return Ok(Some(Edit::Replace(places.clone(), Some(made.clone()))));
        }
        // A node's logs come due together, so each looks at the disk only when its turn has come.
        let _turn = node.merging.lock().await;
        let leaving = self.leaving_bytes(catalog, inputs);
        self.history.note_cramped(job, !node.has_room_for_history(need.saturating_sub(leaving)));
        // What is on its way out takes at most half of the room, however long the job is.
        if !node.has_room_for_history(need + leaving) || node.pressure().is_some() {
            return Ok(None);
        }
        let filter =
            Filter { keep_from_ms: policy.keep_from_ms, erasures: catalog.erasures.clone() };
        let segment = self.rewrite(inputs, filter, version + 1).await?;
        self.unlisted.retain(|it| it.0 == version);
        self.unlisted.extend(segment.clone().map(|it| (version, places.clone(), it)));
        Ok(Some(Edit::Replace(places, segment)))
    }

    /// The files here that have been replaced, and before an object is fetched, those due for upload.
    fn leaving_bytes(&self, catalog: &Catalog, inputs: &[Segment]) -> u64 {
        let store = self.node.env.remote.as_ref().filter(|_| inputs[0].remote.is_some());
        let before_ms = store.map_or(Millis::MIN, |store| self.node.readers_ms() - store.after_ms);
        let state = self.history.state.lock();
        let due = catalog
            .segments
            .iter()
            .filter(|it| it.is_due_in_store(before_ms) && !state.is_lost(it));
        let retired = state.retired.iter().map(|(segment, _)| segment);
        bytes_of(due.chain(retired).filter(|segment| segment.remote.is_none()))
    }

    async fn policy(&self, charter: &Charter) -> Policy {
        let due_ms = self.history.log.keep_from_ms(&charter.settings).await;
        let has_expired = due_ms > charter.settings.start_of(charter.first_slice);
        Policy {
            limits: self.node.env.history_limits,
            local_ms: self.node.env.remote.as_ref().map(|store| store.after_ms),
            keep_from_ms: self.history.keep_from_ms(self.node, due_ms),
            retention_ms: has_expired.then(|| self.node.readers_ms() - due_ms),
        }
    }

    /// Which segments can be read now.
    fn at_hand(&self) -> impl Fn(&Segment) -> bool + use<> {
        let state = self.history.state.lock();
        let lost = Vec::from_iter(state.lost.values().map(|(segment, _)| segment.checksum));
        let has_store = self.node.env.remote.is_some() && !state.trouble.contains_key(&Job::Remote);
        move |it| !lost.contains(&it.checksum) && (has_store || it.remote.is_none())
    }

    /// The log's finished files, if there are enough of them.
    async fn adoptable(&self, catalog: &Catalog, charter: &Charter) -> Option<Vec<Segment>> {
        let on_disk: BTreeMap<_, _> = self.replica.files().list();
        let names: Vec<&str> = {
            let adopted = &self.history.state.lock().adopted;
            let is_new = |name: &&String| adopted.iter().all(|names| !names.contains_key(*name));
            on_disk.keys().filter(is_new).map(String::as_str).collect()
        };
        let describe = |(name, span_ms): (String, _)| {
            Segment::of_log(
                self.history.log.kind(&name),
                &name,
                on_disk[&name],
                span_ms,
                catalog.version + 1,
            )
        };
        let finished = self.history.log.finished(&names, &charter.settings).await;
        let segments: Vec<_> = finished.into_iter().take(ADOPT_FILES_MAX).map(describe).collect();
        let mut series = segments.chunk_by(|a, b| a.kind == b.kind);
        let is_enough = series.any(|it| it.len() >= self.node.env.history_limits.adopt_files)
            || bytes_of(&segments) >= ADOPT_BYTES
            || segments.iter().any(|segment| self.history.state.lock().is_erasing(segment));
        is_enough.then_some(segments)
    }

    /// Has the holders store an edit's new segments. Those that are down or slow fetch them later.
    async fn spread(&mut self, edit: &Edit) -> Result<()> {
        let segments = match edit {
            Edit::Adopt(segments) => segments.clone(),
            Edit::Replace(_, Some(segment)) | Edit::Sifted(_, Some(segment)) => {
                vec![segment.clone()]
            }
            Edit::Replace(_, None)
            | Edit::Sifted(_, None)
            | Edit::Erase(_)
            | Edit::Erased
            | Edit::Lineage(_)
            | Edit::Restored(..)
            | Edit::Anew(_) => {
                return Ok(());
            }
        };
        let (node, group, mut stored) = (self.node, self.history.group, Vec::new());
        for segment in segments {
            let one = std::slice::from_ref(&segment);
            match self.history.obtain_all(node, self.replica, one).await.map_err(unavailable)? {
                Outcome::Here => stored.push(segment),
                // It is listed all the same, so that the loss stays known and holds up nothing.
                Outcome::Lost | Outcome::Unreadable
                    if segment.index.is_none() && segment.kind != Kind::Repeats => {}
                _ => {
                    self.unlisted.clear();
                    return Err(unavailable(format!("{} cannot be read", segment.name)));
                }
            }
        }
        let call = Prepare { group, segments: stored };
        let ask = async |(id, address): (NodeId, String)| {
            if id == node.id {
                return Ok(id);
            }
            match node.call(&address, &call, Bytes::new()).await {
                Ok(Outcome::Here) => Ok(id),
                Ok(_) => Err(format!("{address} cannot get it")),
                Err(fault) => Err(format!("{address}: {fault}")),
            }
        };
        let holders = node.view()?.topology.holders(group);
        let mut answers = FuturesUnordered::from_iter(holders.into_iter().map(ask));
        let (began, mut have, mut cause) = (Instant::now(), Vec::new(), None);
        let mut deadline = began + SPREAD_TIME_MAX;
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            match answer {
                Ok(id) => have.push(id),
                Err(why) => cause = Some(why),
            }
            if self.is_enough(&have)? {
                deadline = deadline.min(Instant::now() + began.elapsed().max(INTERVAL));
            }
        }
        if self.is_enough(&have)? {
            Ok(())
        } else {
            let cause = cause.unwrap_or_else(|| "no answer in time".into());
            Err(unavailable(format!("too few copies can store a new file ({cause})")))
        }
    }

    /// The wanted nodes count too, since the others may leave as soon as those are the voters.
    fn is_enough(&self, have: &[NodeId]) -> Result<bool> {
        let voters = self.replica.state().voters.keys().copied().collect();
        let is_covered =
            |ids: &Vec<NodeId>| ids.iter().filter(|id| have.contains(id)).count() > ids.len() / 2;
        let wanted = &self.node.view()?.topology.groups[self.history.group as usize].wanted;
        Ok(is_covered(&voters) && is_covered(wanted))
    }

    /// Writes one segment in place of some. `None` if nothing is left of them.
    async fn rewrite(
        &self,
        inputs: &[Segment],
        filter: Filter,
        born: u64,
    ) -> Result<Option<Segment>> {
        let node = self.node;
        let room = Claim::new(node, bytes_of(inputs)).map_err(unavailable)?;
        let (mut readers, mut indexed) = (Vec::new(), Vec::new());
        for segment in inputs {
            let reader = Reader::open(node, self.history.group, segment.clone(), PATIENCE).await?;
            indexed.push((segment.clone(), reader.index.clone()));
            readers.push(reader.into_stream(READ_AHEAD_PIECES.div_ceil(inputs.len())));
        }
        let mut draft = self.history.folder.draft("merge", room).await.map_err(unavailable)?;
        let (mut rewriter, mut unwritten) = (Rewriter::new(indexed, filter), Vec::new());
        while let Some((number, _)) = rewriter.wanted() {
            let piece = readers[number].try_next().await?.expect("the index lists it");
            let fed;
            (fed, rewriter) =
                node.env.background.run(move || (rewriter.feed(&piece), rewriter)).await;
            unwritten.extend(fed.map_err(unavailable)?);
            if unwritten.len() as u64 >= PIECE_BYTES {
                pace(node, unwritten.len(), None).await;
                draft.append(std::mem::take(&mut unwritten).into()).await.map_err(unavailable)?;
            }
        }
        let finished = node.env.background.run(move || rewriter.finish(born)).await;
        let Some((rest, segment)) = finished else { return Ok(None) };
        let segment = match inputs {
            [old] if old.remote.is_some() || old.is_owed_to_store() => segment.in_place_of(old),
            _ => segment,
        };
        draft.append([unwritten, rest].concat().into()).await.map_err(unavailable)?;
        assert!(
            draft.finish(&segment).await.map_err(unavailable)?,
            "it has the bytes that were made"
        );
        Ok(Some(segment))
    }

    fn is_clean(&self, segment: &Segment) -> bool {
        !self.history.state.lock().is_erasing(segment) || self.clean.1.contains(&segment.checksum)
    }

    /// The place of a segment that still has erased fixes, and is not lost. For a drill's own
    /// erasure, every inherited object counts as one, so that an operator can delete their whole folder.
    async fn find_erased(&mut self, catalog: &Catalog) -> Result<Option<usize>> {
        if self.clean.0 != catalog.erasures {
            self.clean = (catalog.erasures.clone(), BTreeSet::new());
        }
        if catalog.erasures.is_empty() {
            return Ok(None);
        }
        let named = catalog.erasures.iter().map(|it| it.named().cloned());
        let copies_all = catalog.lineage.is_drill() && named.clone().any(|it| it.is_some());
        let vehicles: Option<Vec<_>> = named.collect();
        let filter = Filter { keep_from_ms: Millis::MIN, erasures: catalog.erasures.clone() };
        let mut unreadable = Ok(None);
        for (place, segment) in catalog.segments.iter().enumerate() {
            if self.is_clean(segment) || self.history.state.lock().is_lost(segment) {
                continue;
            }
            let is_inherited = copies_all && catalog.is_inherited(segment);
            match self.has_erased(segment, vehicles.as_deref(), &filter).await {
                Ok(has_any) if has_any || is_inherited => return Ok(Some(place)),
                Ok(_) => drop(self.clean.1.insert(segment.checksum)),
                Err(fault) => unreadable = Err(fault),
            }
        }
        unreadable
    }

    /// Without the `vehicles`' names it reads every block.
    async fn has_erased(
        &self,
        segment: &Segment,
        vehicles: Option<&[Vehicle]>,
        filter: &Filter,
    ) -> Result<bool> {
        let reader = Reader::open(self.node, self.history.group, segment.clone(), PATIENCE).await?;
        for run in runs(&reader.index.blocks(&(Millis::MIN..Millis::MAX), vehicles)) {
            for block in reader.read(run).await? {
                let (filter, kind) = (filter.clone(), segment.kind);
                let look = move || {
                    decode_block(&block).map(|tracks| {
                        tracks.iter().any(|(id, rows)| {
                            let keeps = filter.keeps(id, kind);
                            rows.iter().any(|row| !keeps(&row.0, row.1))
                        })
                    })
                };
                if self.node.env.background.run(look).await.map_err(unavailable)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Given that the segments are clean: whether the log's own files and the retired ones are too.
    async fn has_erased_all(&self, catalog: &Catalog) -> bool {
        if catalog.erasures.is_empty() {
            return false;
        }
        let recent_from_ms = self.history.log.recent_from_ms().await;
        let recent_late = self.history.log.late_span_from(Millis::MIN).await;
        let state = self.history.state.lock();
        let adopted_late =
            state.adopted[0].iter().filter(|it| self.history.log.kind(it.0).is_late());
        let mut late = adopted_late.map(|it| *it.1).chain(recent_late.map(|span| span.0));
        let mut of_log = state.adopted[0].values().copied().chain(recent_from_ms);
        !of_log.any(|from_ms| catalog.is_erasing(from_ms))
            && !state.retired.iter().any(|(segment, _)| state.holds_up_erasure(segment))
            && !late.any(|from_ms| Some(from_ms) <= state.learnt_ms)
            && !state.has_strays
            && (self.node.env.remote.is_none() || state.is_swept() && state.journaled >= catalog.erased.len())
            // Otherwise this node may have swept the wrong bucket.
            && state.missed_objects().all(|segment| state.is_lost(segment))
    }
}
