//! Files that every copy turns out to lack.
//!
//! A lost file fails when it is read, and is sought again now and then, since an operator may put it
//! back. It keeps nothing else from working, unless a checkpoint cannot be restored without it. If
//! the group works without this replica, it gives that checkpoint up, and starts again from
//! the leader's, which soon needs newer files. If not, there is no right way on, and it waits.
//! An empty file marks each, so that a restart forgets none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Files;
use crate::disk::offload;
use crate::manifest::Blob;
use crate::recovery::Report;
use crate::wire::{Progress, Request};
use crate::{GroupId, Store};

const SEEK_AGAIN_AFTER: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const MARK_PREFIX: &str = "lost-";

#[derive(Clone, Debug)]
pub struct Loss {
    pub group: GroupId,
    /// As the machine named it.
    pub name: String,
    /// Where it belongs, in the node's folder.
    pub path: String,
    /// What it holds, if the replica cannot start without it.
    pub needed_for: Option<String>,
    sought: Instant,
}

impl Loss {
    pub fn file_name(&self) -> String {
        self.path.rsplit('/').next().unwrap_or_default().to_owned()
    }
}

pub(crate) type Losses = Mutex<BTreeMap<(GroupId, Blob), Loss>>;

pub(super) fn is_lost(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

fn may_pass(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::HostUnreachable | io::ErrorKind::ResourceBusy)
}

/// It has no dot, which would make it a blob.
pub(super) fn mark(blob: &Blob) -> String {
    format!("{MARK_PREFIX}{}", blob.file_name().replace('.', "-"))
}

impl Store {
    /// The files that this node has sought on every copy, in vain.
    pub fn losses(&self) -> Vec<Loss> {
        self.losses.lock().values().cloned().collect()
    }
}

impl Files {
    /// Reads a file that [`crate::Machine::restore`] needs, for as long as that takes. `holding` tells
    /// the operator what is in it. The machine must pass an error on, and leave its state as it was.
    pub async fn read_needed(&self, name: &str, holding: String) -> io::Result<Bytes> {
        let group = self.0.caller.group;
        let mut tries = 0_u32;
        loop {
            tries += 1;
            let error = match self.read(name).await {
                Err(error) if is_lost(&error) && self.group_does_without().await => {
                    tracing::warn!(group, name, "giving up a checkpoint that needs a lost file");
                    self.0.given_up.store(true, Relaxed);
                    return Err(error);
                }
                Err(error) if is_lost(&error) || may_pass(&error) => error,
                outcome => return outcome,
            };
            for loss in self.0.store.losses.lock().values_mut() {
                if loss.group == group && loss.name == name {
                    loss.needed_for = Some(holding.clone());
                }
            }
            if tries.is_power_of_two() {
                tracing::warn!(group, %error, holding, "waiting for a good copy of a file");
            }
            sleep(RETRY_PAUSE * tries.min(10)).await;
        }
    }

    pub(crate) fn has_given_up(&self) -> bool {
        self.0.given_up.load(Relaxed)
    }

    /// Whether a peer is known to have all that was ever committed, and
    /// a majority is current. A copy that has itself given up would confirm, but holds nothing.
    async fn group_does_without(&self) -> bool {
        let caller = &self.0.caller;
        let (mut current, mut membership) = (BTreeSet::new(), None);
        for (node, address) in self.holders().iter().filter(|(node, _)| *node != caller.node) {
            let progress = caller.ask::<Progress>((*node, address), Request::Progress).await;
            current.extend(progress.is_ok_and(|progress| progress.current).then_some(*node));
            if let Ok(Report::HasAll(known)) = caller.report_of((*node, address)).await {
                membership = Some(known.membership);
            }
        }
        membership.is_some_and(|membership| membership.is_quorum(|node| current.contains(&node)))
    }

    pub(super) fn note_lost(&self, blob: &Blob) {
        let (group, sought) = (self.0.caller.group, Instant::now());
        let mut losses = self.0.store.losses.lock();
        // A search may outlast its copy, and nothing would ever take its note back.
        if self.is_discarded() {
            return;
        }
        let loss = losses.entry((group, blob.clone())).or_insert_with(|| {
            let path = format!("{}/{}", self.0.folder, blob.file_name());
            tracing::error!(group, path, "no replica has a good copy of a file");
            Loss { group, name: blob.name.clone(), path, needed_for: None, sought }
        });
        loss.sought = sought;
    }

    pub(super) fn note_found(&self, blob: &Blob) {
        self.0.missing.lock().remove(blob);
        self.0.store.losses.lock().remove(&(self.0.caller.group, blob.clone()));
    }

    /// Brings the marks on disk up to date, given what they are known to be.
    pub(super) async fn keep_marks(&self, known: &mut Option<BTreeSet<String>>) {
        let is_ours = |(group, _): &&(GroupId, Blob)| *group == self.0.caller.group;
        let wanted: BTreeSet<_> =
            self.0.store.losses.lock().keys().filter(is_ours).map(|(_, blob)| mark(blob)).collect();
        if known.as_ref() == Some(&wanted) {
            return;
        }
        let folder = self.0.folder.clone();
        let write = offload(&self.0.store.disk, move |disk| {
            let mut present = BTreeSet::from_iter(disk.list(&folder)?);
            present.retain(|name| name.starts_with(MARK_PREFIX) && !Blob::is_file_name(name));
            for name in present.symmetric_difference(&wanted) {
                let path = format!("{folder}/{name}");
                if wanted.contains(name) {
                    disk.create(&path).map(drop)
                } else {
                    disk.remove(&path)
                }?;
                disk.sync_folder(&folder)?;
            }
            Ok(wanted)
        });
        *known = write.await.ok();
    }

    /// The lost file that it is most overdue to seek again, if any is.
    pub(super) fn loss_to_seek(&self) -> Option<Blob> {
        let (losses, manifest) = (self.0.store.losses.lock(), self.manifest()?);
        let due = losses.iter().filter(|((group, blob), loss)| {
            *group == self.0.caller.group
                && manifest.lists(blob)
                && loss.sought.elapsed() > SEEK_AGAIN_AFTER
        });
        due.min_by_key(|(_, loss)| loss.sought).map(|((_, blob), _)| blob.clone())
    }
}
