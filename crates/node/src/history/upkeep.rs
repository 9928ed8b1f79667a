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

use super::folder::{draft_name, pieces};
use super::read::{holders, read_from};
use super::{History, Job, pace, remote};
use crate::Node;
use crate::rpc::{Call, Fault, Result, unavailable};

/// How often the folder is looked at when nothing has changed, and when something is missing.
const REST: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A long backfill reports its progress this often.
const STINT: Duration = Duration::from_secs(1);
const SCRUB_BYTES_PER_S: f64 = (512 << 10) as f64;
/// So that a small history is not read over and over.
const SCRUB_REST: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Here,
    /// A holder that may have it has not answered.
    Unanswered,
    /// No holder has a good copy.
    Lost,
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

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<Outcome> {
        let history = node.histories.of(self.group)?;
        let replica = node.replica(self.group).ok_or(Fault::Elsewhere(None))?;
        history.obtain_all(node, &replica, &self.segments).await.map_err(unavailable)
    }
}

pub(super) async fn run(node: &Node, history: &History, replica: &Replica) {
    let mut is_open = false;
    loop {
        let round = async {
            if !is_open {
                history.folder.open().await?;
                is_open = true;
            }
            history.tidy(node, replica).await
        };
        let outcome = round.await;
        history.note_trouble(
            Job::Upkeep,
            outcome.as_ref().err().map(|error| format!("cannot store history: {error}")),
        );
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
            if !history.folder.holds(&history.folder.path(&name), segment, rest).await {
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
    async fn tidy(&self, node: &Node, replica: &Replica) -> io::Result<Duration> {
        let catalog = self.catalog();
        let mut present = self.folder.list().await?;
        let local = catalog.segments.iter().filter(|segment| segment.remote.is_none());
        let listed: Vec<_> = local.map(|segment| (segment.file_name(), segment)).collect();
        let mut wanted: BTreeSet<_> = listed.iter().map(|(name, _)| name.clone()).collect();
        {
            let state = &mut *self.state.lock();
            state.damaged.retain(|name| wanted.contains(name));
            state.lost.retain(|name, _| wanted.contains(name));
            state.retired.retain(|(_, until)| *until > Instant::now());
            wanted.extend(state.retired.iter().map(|(segment, _)| segment.file_name()));
        }
        for name in present.iter().filter(|it| catalog.has_passed(it) && !wanted.contains(*it)) {
            self.folder.remove(name).await?;
        }
        // Work that broke off leaves a draft, which may hold fixes that are to be erased.
        for (purpose, work) in [
            ("copy", &self.obtaining),
            ("link", &self.obtaining),
            ("merge", &node.histories.merging),
        ] {
            let name = draft_name(purpose);
            if let (true, Ok(_idle)) = (present.contains(&name), work.try_lock()) {
                self.folder.remove(&name).await?;
            }
        }
        // An old catalog lists files that are gone, and lacks those that matter.
        if !replica.state().current {
            return Ok(RETRY_PAUSE / 5);
        }
        let missing: Vec<_> = {
            let state = &mut *self.state.lock();
            present.retain(|name| !state.damaged.contains(name));
            let absent = listed.iter().rev().filter(|(name, _)| !present.contains(name));
            let sought = absent.clone().filter(|(name, _)| !state.lost.contains_key(name));
            state.checked = Some((catalog.version, sought.map(|(_, it)| it.length).sum()));
            let is_due = |name| state.lost.get(name).is_none_or(|(_, at)| at.elapsed() >= REST);
            absent.filter(|(name, _)| is_due(name)).map(|(_, segment)| *segment).collect()
        };
        if missing.is_empty() { Ok(REST) } else { self.backfill(node, replica, &missing).await }
    }

    async fn backfill(
        &self,
        node: &Node,
        replica: &Replica,
        missing: &[&Segment],
    ) -> io::Result<Duration> {
        let (mut stint, mut pause) = (None, RETRY_PAUSE);
        for &segment in missing {
            match self.obtain(node, replica, segment).await? {
                Outcome::Here => {
                    stint.get_or_insert_with(Instant::now);
                    pause = Duration::ZERO;
                }
                Outcome::Unanswered => {}
                Outcome::Lost => self.note_lost(replica, segment).await,
            }
            if stint.is_some_and(|began| began.elapsed() > STINT) {
                break;
            }
        }
        self.folder.sync().await.map(|()| pause)
    }

    /// The other holders may have deleted the file by an edit that has not been applied here yet.
    async fn note_lost(&self, replica: &Replica, segment: &Segment) {
        sleep(RETRY_PAUSE).await;
        let (now, state) = (replica.state(), &mut *self.state.lock());
        if now.current && now.leader.is_some() && state.catalog.segments.contains(segment) {
            let name = segment.file_name();
            if state.lost.insert(name.clone(), (segment.clone(), Instant::now())).is_none() {
                tracing::error!(group = self.group, name, "no copy has a file of history");
            }
        }
    }

    /// Stops at the first segment that cannot be had.
    pub(super) async fn obtain_all(
        &self,
        node: &Node,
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
        node: &Node,
        replica: &Replica,
        segment: &Segment,
    ) -> io::Result<Outcome> {
        if segment.remote.is_some() {
            let has_it = remote::has(node, self.group, segment).await.is_ok_and(|has_it| has_it);
            return Ok(if has_it { Outcome::Here } else { Outcome::Unanswered });
        }
        let _turn = self.obtaining.lock().await;
        let (files, mut outcome) = (replica.files(), Outcome::Here);
        let mut paths =
            self.folder.candidates(segment, &node.host.store().set_aside().await?).await?;
        let mut is_unanswered = false;
        if let Some(path) = files.path(&segment.name) {
            // This has the log repair its file, if that is damaged.
            let read = files.read(&segment.name).await;
            is_unanswered = read.is_err_and(|error| error.kind() == io::ErrorKind::HostUnreachable);
            paths.push(path);
        }
        if !self.salvage(paths, segment).await? {
            outcome = self.download(node, segment).await?;
        }
        if outcome == Outcome::Here {
            let (state, name) = (&mut *self.state.lock(), segment.file_name());
            state.damaged.remove(&name);
            state.lost.remove(&name);
        }
        Ok(if is_unanswered && outcome == Outcome::Lost { Outcome::Unanswered } else { outcome })
    }

    async fn salvage(&self, paths: Vec<String>, segment: &Segment) -> io::Result<bool> {
        for path in paths {
            if !self.folder.holds(&path, segment, |_| async {}).await {
                continue;
            }
            if path != self.folder.path(&segment.file_name()) {
                match self.folder.link(path, segment).await {
                    // A checkpoint has just removed it.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    linked => linked?,
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    async fn download(&self, node: &Node, segment: &Segment) -> io::Result<Outcome> {
        let mut outcome = Outcome::Lost;
        let holders = holders(node, self.group).map_err(io::Error::other)?;
        'holders: for holder in holders.iter().filter(|at| **at != node.config.address) {
            let mut draft = None;
            for bytes in pieces(segment.length) {
                let piece = match read_from(node, holder, self.group, segment, bytes).await {
                    Ok(Some(piece)) => piece,
                    Ok(None) => continue 'holders,
                    Err(_) => {
                        outcome = Outcome::Unanswered;
                        continue 'holders;
                    }
                };
                pace(node, piece.len()).await;
                let draft = match &mut draft {
                    Some(draft) => draft,
                    None => draft.insert(self.folder.draft("copy").await?),
                };
                draft.append(piece).await?;
            }
            if let Some(draft) = draft
                && draft.finish(segment).await?
            {
                return Ok(Outcome::Here);
            }
        }
        Ok(outcome)
    }
}
