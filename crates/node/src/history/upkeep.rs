//! Keeps a copy's folder in step with the catalog: fetches, repairs and deletes.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::Segment;
use convoy_net::Lane;
use convoy_replica::{GroupId, Replica};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::HistoryNode;
use super::folder::{draft_name, pieces};
use super::loss::{knows_the_holders, marked, was_lost};
use super::read::{holders, read_from};
use super::room::Claim;
use super::{History, Job, pace, remote};
use crate::rpc::{Call, Fault, Result, unavailable};

/// How often the folder is looked at when nothing has changed, and when something is missing.
const REST: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// And when files wait to be deleted.
const STRAYS_REST: Duration = Duration::from_secs(5);
/// A long backfill reports its progress this often.
const STINT: Duration = Duration::from_secs(1);
/// A holder that takes longer over a piece of a copy is passed over.
const PIECE_TIME_MAX: Duration = Duration::from_secs(20);
const SCRUB_BYTES_PER_S: f64 = (512 << 10) as f64;
/// So that a small history is not read over and over.
const SCRUB_REST: Duration = Duration::from_secs(60);
const COPYING: &str = "copying history";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Here,
    /// A holder that may have it has not answered.
    Unanswered,
    /// No holder has a good copy.
    Lost,
    /// No other holder has a good copy, and this disk fails to read its own. It is never sent.
    Unreadable,
}

/// Asks a holder to get segments that are about to be listed. The reply says if it has them durably.
#[derive(Serialize, Deserialize)]
pub struct Prepare {
    pub group: GroupId,
    pub segments: Vec<Segment>,
}

impl Call for Prepare {
    const LANE: Lane = Lane::Bulk;
    type Reply = Outcome;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Outcome> {
        let history = node.of(self.group)?;
        let replica = node.replica(self.group).ok_or(Fault::Elsewhere(None))?;
        let obtain = history.obtain_all(node, &replica, &self.segments);
        let outcome =
            history.stop.run_until_cancelled(obtain).await.ok_or(Fault::Elsewhere(None))?;
        Ok(match outcome.map_err(unavailable)? {
            Outcome::Unreadable => Outcome::Unanswered,
            outcome => outcome,
        })
    }
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    let mut is_open = false;
    loop {
        let round = async {
            if !is_open {
                history.folder.open().await?;
                let present = history.folder.list().await?;
                let were_lost = present.iter().filter_map(|name| marked(name)).map(String::from);
                history.state.lock().damaged.extend(were_lost);
                is_open = true;
            }
            history.tidy(node, replica).await
        };
        let outcome = round.await;
        let trouble = outcome.as_ref().err().map(|error| format!("cannot keep history: {error}"));
        history.note_trouble(Job::Upkeep, trouble);
        timeout(outcome.unwrap_or(RETRY_PAUSE), history.changed.notified()).await.ok();
    }
}

/// Slowly reads every file, for ever, to find damage while other copies are still good.
pub(super) async fn scrub(history: &History) {
    let rest = |bytes| sleep(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S));
    loop {
        sleep(SCRUB_REST).await;
        let catalog = history.catalog();
        // A node that restarts often must not always begin with the same files.
        let (early, late) =
            catalog.segments.split_at(catalog.version as usize % catalog.segments.len().max(1));
        for segment in late.iter().chain(early).filter(|segment| segment.remote.is_none()) {
            let name = segment.file_name();
            let holds = history.folder.holds(&history.folder.path(&name), segment, rest).await;
            if !holds.unwrap_or(false) {
                history.suspect(name);
            }
        }
    }
}

impl History {
    pub(super) fn suspect(&self, file_name: String) {
        if self.state.lock().damaged.insert(file_name) {
            self.changed.notify_one();
        }
    }

    /// One round. Returns how long to wait for the next.
    async fn tidy(&self, node: &HistoryNode, replica: &Replica) -> io::Result<Duration> {
        let catalog = self.catalog();
        let mut present = self.folder.list().await?;
        let local = catalog.segments.iter().filter(|segment| segment.remote.is_none());
        let listed: Vec<_> = local.map(|segment| (segment.file_name(), segment)).collect();
        let mut wanted: BTreeSet<_> = listed.iter().map(|(name, _)| name.clone()).collect();
        {
            let state = &mut *self.state.lock();
            let all = BTreeSet::from_iter(catalog.segments.iter().map(Segment::file_name));
            state.damaged.retain(|name| all.contains(name) || !catalog.has_passed(name));
            state.lost.retain(|name, _| all.contains(name));
            state.retired.retain(|(_, until)| *until > Instant::now());
            wanted.extend(state.retired.iter().map(|(segment, _)| segment.file_name()));
        }
        let is_stray = |name: &&String| {
            catalog.has_passed(name) && !wanted.contains(*name) && marked(name).is_none()
        };
        // A disk that is nearly full waits for no export.
        let (is_pinned, has_room) = (node.is_pinned(), !node.disk_is_nearly_full());
        let mut has_strays = false;
        for name in present.iter().filter(is_stray) {
            if is_pinned || (has_room && self.state.lock().is_file_held(name)) {
                has_strays = true;
            } else {
                self.folder.remove(name).await?;
            }
        }
        self.state.lock().has_strays = has_strays;
        // Work that broke off leaves a draft, which may hold fixes that are to be erased.
        for (purpose, work) in [
            ("copy", &self.obtaining),
            ("link", &self.obtaining),
            ("merge", &node.merging),
            ("repeats", &node.merging),
        ] {
            let name = draft_name(purpose);
            if let (true, Ok(_idle)) = (present.contains(&name), work.try_lock()) {
                self.folder.remove(&name).await?;
            }
        }
        self.keep_marks(&catalog, &present).await?;
        // An old catalog lists files that are gone, and lacks those that matter.
        if !replica.state().current {
            return Ok(RETRY_PAUSE / 5);
        }
        let missing: Vec<_> = {
            let state = &mut *self.state.lock();
            // A lost file that has been put back must be checked too.
            present.retain(|name| !state.damaged.contains(name) && !state.lost.contains_key(name));
            let absent = listed.iter().rev().filter(|(name, _)| !present.contains(name));
            let sought = absent.clone().filter(|(name, _)| !state.lost.contains_key(name));
            state.checked = Some((catalog.version, sought.map(|(_, it)| it.length).sum()));
            absent.filter(|(name, _)| state.is_due(name)).map(|(_, segment)| *segment).collect()
        };
        if missing.is_empty() {
            self.note_cramped(COPYING, false);
            return Ok(if has_strays { STRAYS_REST } else { REST });
        }
        if node.view().is_ok_and(|it| !it.topology.needs_history(self.group, node.id)) {
            return Ok(remote::INTERVAL);
        }
        self.backfill(node, replica, &missing).await
    }

    async fn backfill(
        &self,
        node: &HistoryNode,
        replica: &Replica,
        missing: &[&Segment],
    ) -> io::Result<Duration> {
        let (mut stint, mut pause) = (None, RETRY_PAUSE);
        let (mut is_cramped, mut unreadable) = (false, None);
        for &segment in missing {
            let asks_all = knows_the_holders(node, self.group, replica);
            match self.obtain(node, replica, segment).await {
                Ok(Outcome::Here) => {
                    stint.get_or_insert_with(Instant::now);
                    pause = Duration::ZERO;
                }
                Ok(Outcome::Lost) if asks_all => self.note_lost(replica, segment, REST).await,
                Ok(Outcome::Unanswered | Outcome::Lost) => {}
                Ok(Outcome::Unreadable) => unreadable = Some(segment.file_name()),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    is_cramped = true;
                    // The others may be on this disk already, or be small enough.
                    stint.get_or_insert_with(Instant::now);
                }
                Err(error) => return Err(error),
            }
            if stint.is_some_and(|began| began.elapsed() > STINT) {
                break;
            }
        }
        self.note_cramped(COPYING, is_cramped);
        self.folder.sync().await?;
        let failure = |name| format!("the disk fails to read {}", self.folder.path(name));
        unreadable.as_deref().map(failure).map_or(Ok(pause), |why| Err(io::Error::other(why)))
    }

    /// Stops at the first segment that cannot be had.
    pub(super) async fn obtain_all(
        &self,
        node: &HistoryNode,
        replica: &Replica,
        segments: &[Segment],
    ) -> io::Result<Outcome> {
        for segment in segments {
            match self.obtain(node, replica, segment).await? {
                Outcome::Here => {}
                failure => return Ok(failure),
            }
        }
        self.folder.sync().await.map(|()| Outcome::Here)
    }

    /// Puts a checked copy in the folder, from this disk if it has one. A remote one need only be found.
    async fn obtain(
        &self,
        node: &HistoryNode,
        replica: &Replica,
        segment: &Segment,
    ) -> io::Result<Outcome> {
        if segment.remote.is_some() {
            let has_it = remote::has(node, self.group, segment).await.is_ok_and(|has_it| has_it);
            return Ok(if has_it { Outcome::Here } else { Outcome::Unanswered });
        }
        let _turn = self.obtaining.lock().await;
        let (files, name) = (replica.files(), segment.file_name());
        let mut paths =
            self.folder.candidates(segment, &node.host.store().set_aside().await?).await?;
        let (of_log, mut is_unanswered) = (files.path(&segment.name), false);
        if let Some(path) = &of_log {
            // This has the log repair its file, if that is damaged.
            let read = files.read(&segment.name).await;
            is_unanswered = read.is_err_and(|error| error.kind() == io::ErrorKind::HostUnreachable);
            paths.push(path.clone());
        }
        let outcome = match self.salvage(paths, segment).await? {
            Outcome::Here => Outcome::Here,
            on_this_disk => match self.download(node, segment).await? {
                Outcome::Lost if is_unanswered => Outcome::Unanswered,
                Outcome::Lost => on_this_disk,
                elsewhere => elsewhere,
            },
        };
        match (outcome, of_log) {
            (Outcome::Here, _) => self.state.lock().note_found(&name),
            // The log is about to delete what may be the only copy, and a good one.
            (Outcome::Unreadable, Some(path)) if !self.folder.list().await?.contains(&name) => {
                self.folder.link(path, segment).await?;
                self.folder.sync().await?;
                self.suspect(name);
            }
            _ => {}
        }
        Ok(outcome)
    }

    /// Looks among files of this disk.
    async fn salvage(&self, paths: Vec<String>, segment: &Segment) -> io::Result<Outcome> {
        let mut outcome = Outcome::Lost;
        for path in paths {
            match self.folder.holds(&path, segment, |_| async {}).await {
                Ok(true) => {}
                Ok(false) => continue,
                Err(error) => {
                    tracing::debug!(path, %error, "cannot read a file of history");
                    outcome = Outcome::Unreadable;
                    continue;
                }
            }
            if path != self.folder.path(&segment.file_name()) {
                match self.folder.link(path, segment).await {
                    // A checkpoint has just removed it.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    linked => linked?,
                }
            }
            return Ok(Outcome::Here);
        }
        Ok(outcome)
    }

    async fn download(&self, node: &HistoryNode, segment: &Segment) -> io::Result<Outcome> {
        let (mut outcome, mut is_any_down) = (Outcome::Lost, false);
        let holders = holders(node, self.group).map_err(io::Error::other)?;
        'holders: for holder in holders.iter().filter(|at| **at != node.config.address) {
            let (mut draft, mut room) = (None, Some(Claim::new(node, segment.length)?));
            let mut began = Instant::now();
            for bytes in pieces(segment.length) {
                let read = read_from(node, holder, self.group, segment.file_name(), bytes);
                let piece = match timeout(PIECE_TIME_MAX, read).await {
                    Ok(Ok(Some(piece))) => piece,
                    Ok(Ok(None)) => continue 'holders,
                    Ok(Err(Fault::Unreachable(_))) if draft.is_none() => {
                        is_any_down = true;
                        continue 'holders;
                    }
                    Ok(Err(_)) | Err(_) => {
                        outcome = Outcome::Unanswered;
                        continue 'holders;
                    }
                };
                pace(node, piece.len(), Some(began.elapsed())).await;
                began = Instant::now();
                if let Some(room) = room.take() {
                    draft = Some(self.folder.draft("copy", room).await?);
                }
                draft.as_mut().expect("the first piece has made it").append(piece).await?;
            }
            if let Some(draft) = draft
                && draft.finish(segment).await?
            {
                return Ok(Outcome::Here);
            }
        }
        if outcome == Outcome::Lost && is_any_down && !was_lost(node, self.group, segment).await {
            return Ok(Outcome::Unanswered);
        }
        Ok(outcome)
    }
}
