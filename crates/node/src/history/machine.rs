//! Adds the catalog to a log's state machine.
//!
//! An edit is an entry with a first byte that no command has. A checkpoint is a zero byte, the
//! catalog, and then the machine's own, which never begins with zero. So the checkpoint of an earlier
//! release reads as an empty catalog, and its files are then taken over like any others.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_history::{Catalog, Edit, Segment};
use convoy_replica::{Applied, Checkpoint, Files, Machine, Replica};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::HistoryNode;
use super::{GRACE, History};
use crate::Compute;
use crate::codec::{decode, decode_stored, encode, split_entry};
use crate::rpc::Result;

const EDIT_TAG: u8 = 126;
const CATALOG_TAG: u8 = 0;
const CATALOG_VERSION: u8 = 4;

pub struct WithHistory {
    history: Arc<History>,
    compute: Compute,
}

/// Commits an edit, unless the catalog has left that version. Returns whether it was made.
pub async fn commit(replica: &Replica, version: u64, edit: Edit) -> Result<bool> {
    Ok(decode(&replica.propose(encode(&(EDIT_TAG, version, edit)).into()).await?))
}

fn load_catalog(stored: &[u8]) -> io::Result<Catalog> {
    if let Some(catalog) = crate::legacy::catalog(stored) {
        return Ok(catalog);
    }
    let (catalog, (tombstones, erased, lineage, forks, sifted_until_ms)) =
        decode_stored(CATALOG_VERSION, stored)?;
    Ok(Catalog { tombstones, erased, lineage, forks, sifted_until_ms, ..catalog })
}

impl WithHistory {
    pub fn new(node: &HistoryNode, history: Arc<History>) -> Arc<Self> {
        Arc::new(Self { history, compute: node.env.compute.clone() })
    }

    /// The catalog changes before the machine does, so that a reader finds a file in both, not neither.
    async fn edit(&self, version: u64, edit: Edit) -> bool {
        let history = &self.history;
        let (adopted, starts_ms): (Vec<_>, Vec<_>) = match &edit {
            Edit::Adopt(all) => all.iter().map(|it| (it.name.clone(), it.span_ms.0)).unzip(),
            _ => Default::default(),
        };
        let erasure = if let Edit::Erase(erasure) = &edit { Some(erasure.clone()) } else { None };
        {
            let state = &mut *history.state.lock();
            if state.catalog.version != version {
                return false;
            }
            let (before, is_replaced) =
                (state.catalog.bytes(false), matches!(edit, Edit::Replace(_, Some(_))));
            let is_order = matches!(edit, Edit::Erase(_) | Edit::Lineage(_) | Edit::Restored(..));
            if let Edit::Erased = edit {
                // The leader has waited for its own, but a copy that restarted counts from later.
                let mut retired = std::mem::take(&mut state.retired);
                retired.retain(|(segment, _)| !state.holds_up_erasure(segment));
                (state.retired, state.erased_but_for_lost) = (retired, 0);
                state.listens_until = None;
            }
            if matches!(edit, Edit::Erase(_) | Edit::Erased) {
                state.learnt_ms = None;
            }
            let retired = Arc::make_mut(&mut state.catalog).apply(edit).into_iter();
            if is_order || retired.as_slice().iter().any(|segment| state.calls_for_sweep(segment)) {
                state.struck = state.catalog.version;
            }
            state.catalog.erased_before_ms.inspect(|&it| history.log.note_erased(it));
            let until = Instant::now() + GRACE;
            // An export holds retention back with a lease, so what has expired can go at once.
            let may_be_read = |it: &Segment| is_replaced || state.is_erasing(it);
            let retired = Vec::from_iter(retired.filter(may_be_read));
            state.retired.extend(retired.into_iter().map(|segment| (segment, until)));
            state.adopted[0].extend(adopted.iter().cloned().zip(starts_ms));
            // An adopted file is a link to one that the log has counted.
            if adopted.is_empty() {
                let growth = state.catalog.bytes(false) as i64 - before as i64;
                history.growth_bytes.fetch_add(growth, Relaxed);
            }
        }
        history.log.release(&adopted).await;
        if let Some(erasure) = erasure {
            history.log.erase(erasure).await;
        }
        history.changed.notify_one();
        true
    }

    fn extend(&self, checkpoint: BoxFuture<'static, Checkpoint>) -> BoxFuture<'static, Checkpoint> {
        let state = &mut *self.history.state.lock();
        state.adopted = [Default::default(), std::mem::take(&mut state.adopted[0])];
        let (catalog, adopted) = (state.catalog.clone(), state.adopted[1].clone());
        let compute = self.compute.clone();
        let extend = move |mut checkpoint: Checkpoint| {
            let Catalog { tombstones, erased, lineage, forks, sifted_until_ms, .. } = &*catalog;
            let rest = (tombstones, erased, lineage, forks, sifted_until_ms);
            let catalog = Bytes::from(encode(&(CATALOG_VERSION, &catalog, rest)));
            checkpoint.state.splice(..0, encode(&(CATALOG_TAG, catalog)));
            checkpoint.handed_over.extend(adopted.keys().cloned());
            checkpoint.remove_files.extend(adopted.into_keys());
            checkpoint.remove_files.sort();
            checkpoint.remove_files.dedup();
            checkpoint
        };
        checkpoint.then(async move |made| compute.run(move || extend(made)).await).boxed()
    }
}

#[async_trait]
impl Machine for WithHistory {
    async fn apply(&self, entry: Bytes) -> Applied {
        if let Some(edit) = entry.strip_prefix(&[EDIT_TAG]) {
            let (version, edit) = decode(edit);
            let reply = encode(&self.edit(version, edit).await).into();
            return Applied { reply, checkpoint: None };
        }
        let Applied { reply, checkpoint } = self.history.log.apply(entry).await;
        Applied { reply, checkpoint: checkpoint.map(|checkpoint| self.extend(checkpoint)) }
    }

    async fn restore(&self, mut saved: Bytes, files: Files) -> io::Result<()> {
        let mut catalog = Catalog::default();
        if saved.first() == Some(&CATALOG_TAG) {
            let ((_, stored), rest): ((u8, Bytes), _) = split_entry(&saved);
            (catalog, saved) = (load_catalog(&stored)?, rest);
        }
        self.history.log.restore(saved, files).await?;
        catalog.erased_before_ms.inspect(|&it| self.history.log.note_erased(it));
        let state = &mut *self.history.state.lock();
        (state.catalog, state.adopted, state.checked) = (catalog.into(), Default::default(), None);
        (state.swept, state.erased_but_for_lost, state.learnt_ms) = (None, 0, None);
        self.history.changed.notify_one();
        Ok(())
    }
}
