//! Older history in an object store.
//!
//! A log's leader uploads a segment, reads it back, and only then has the catalog say that it is
//! remote. This runs beside compaction, so a slow or dead store holds up nothing but itself.
//! Only bytes that have the segment's checksum become an object, so a former leader's upload can do
//! no harm, however late it lands. An object that has been rewritten stays until its new form is an
//! object too, since a backup may list it.
//!
//! Objects lie under the ID of the cluster that uploaded them, and no other deletes them unless it
//! is told to take over. A restored cluster has a new ID, so a drill cannot harm its original.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::{Catalog, Edit, Segment, Timeline};
use convoy_replica::{GroupId, Replica};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectMeta, ObjectStore};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::HistoryNode;
use super::bucket::{Uplink, ask, require};
use super::folder::pieces;
use super::home::require_home;
use super::journal::Stored;
use super::lineage::Heir;
use super::machine::commit;
use super::takeover::{announce_deletion, delete};
use super::{HOLDS_HEARD, History, Job, pace};
use crate::RemoteStore;
use crate::rpc::{Result, unavailable};

/// S3 wants at least 5 MiB in each part but the last.
const PART_BYTES: u64 = 8 << 20;
pub(super) const INTERVAL: Duration = Duration::from_secs(2);
/// Listing the objects also shows whether the store still answers.
pub(super) const SWEEP_EVERY: Duration = Duration::from_secs(600);

fn folder(cluster: u64, group: GroupId) -> Path {
    Path::from(format!("{cluster:016x}/{group}"))
}

/// The store of this node, and where a remote segment is in it.
fn locate<'a>(
    node: &'a HistoryNode,
    group: GroupId,
    segment: &Segment,
) -> Result<(&'a dyn ObjectStore, Path)> {
    let missing = || unavailable(format!("{} has no history_store set", node.config.address));
    let store = node.env.remote.as_ref().ok_or_else(missing)?;
    let cluster = segment.remote.expect("it is remote");
    Ok((&*store.objects, folder(cluster, group).child(segment.file_name())))
}

/// Unchecked bytes of a remote segment. `None` if the store does not have it.
pub(super) async fn read(
    node: &HistoryNode,
    group: GroupId,
    segment: &Segment,
    bytes: Range<u64>,
) -> Result<Option<Bytes>> {
    if bytes.is_empty() {
        return Ok(Some(Bytes::new()));
    }
    let (objects, path) = locate(node, group, segment)?;
    ask(objects, &path, objects.get_range(&path, bytes)).await
}

/// Whether this node, with its own settings, finds a remote segment.
pub(super) async fn has(node: &HistoryNode, group: GroupId, segment: &Segment) -> Result<bool> {
    let (objects, path) = locate(node, group, segment)?;
    let object = ask(objects, &path, objects.head(&path)).await?;
    Ok(object.is_some_and(|object| object.size == segment.length))
}

/// Whether the store gives back a segment's very bytes.
pub(super) async fn is_sound(
    node: &HistoryNode,
    group: GroupId,
    segment: &Segment,
) -> Result<bool> {
    let mut checksum = Xxh3::new();
    for bytes in pieces(segment.length) {
        let Some(piece) = read(node, group, segment, bytes).await? else { return Ok(false) };
        checksum.update(&piece);
        node.give_way_to_alerts().await;
    }
    Ok(checksum.digest() == segment.checksum)
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    let Some(store) = &node.env.remote else { return miss_store(node, history).await };
    let (mut swept, mut uplink) = (None::<Instant>, Uplink::default());
    let heard_at = Instant::now() + HOLDS_HEARD;
    loop {
        if !replica.state().leading || history.require_replayed(node).is_err() {
            history.note_trouble(Job::Remote, None);
            (swept, history.state.lock().uploaded) = (None, None);
            sleep(INTERVAL).await;
            continue;
        }
        let step = async {
            let is_due = swept.is_none_or(|at| at.elapsed() > SWEEP_EVERY);
            if is_due || history.state.lock().needs_sweep() {
                swept = None;
                sweep(Heir { node, history, replica }, store, heard_at).await?;
                swept = Some(Instant::now());
            }
            upload_next(node, history, store, &mut uplink).await
        };
        let outcome = step.await;
        history.note_trouble(Job::Remote, outcome.as_ref().err().map(ToString::to_string));
        sleep(if outcome.is_ok_and(|was_busy| was_busy) { INTERVAL / 20 } else { INTERVAL }).await;
    }
}

/// A node without a store can neither read a log's objects nor delete them.
async fn miss_store(node: &HistoryNode, history: &History) {
    loop {
        let trouble = "some history is in an object store, but this node has no history_store set";
        let (has_objects, has_probed) = {
            let state = history.state.lock();
            (state.has_objects(), state.has_probed)
        };
        history.note_trouble(Job::Remote, has_objects.then(|| trouble.into()));
        node.next_tick(if has_probed { INTERVAL } else { INTERVAL / 40 }).await;
    }
}

/// A log's objects, held against its catalog.
pub(super) struct Survey<'a> {
    /// Those that it will never list, of this timeline and of the taken ones, with their uploaders.
    pub(super) strays: Vec<(Timeline, ObjectMeta)>,
    /// Those that it lists, and the store lacks.
    pub(super) missing: Vec<&'a Segment>,
}

pub(super) fn file_name(object: &ObjectMeta) -> &str {
    object.location.filename().unwrap_or_default()
}

/// No object with one of the `kept` names is a stray.
pub(super) async fn survey<'a>(
    node: &HistoryNode,
    (store, group): (&RemoteStore, GroupId),
    (catalog, kept): (&'a Catalog, &BTreeSet<String>),
    taken: &BTreeSet<Timeline>,
) -> Result<Survey<'a>> {
    let (own, mut sizes, mut strays) = (node.view()?.cluster, BTreeMap::new(), Vec::new());
    let uploaders = catalog.segments.iter().filter_map(|segment| segment.remote).chain([own]);
    for cluster in &BTreeSet::from_iter(uploaders) | taken {
        let listing = store.objects.list(Some(&folder(cluster, group)));
        for object in require(listing.try_collect::<Vec<_>>()).await? {
            let name = file_name(&object);
            // No catalog of this timeline will list more of another's than it does.
            let has_passed = match cluster == own {
                true => catalog.has_passed(name),
                false => taken.contains(&cluster) && Catalog::born(name).is_some(),
            };
            sizes.insert((cluster, name.to_owned()), object.size);
            if has_passed && !kept.contains(name) {
                strays.push((cluster, object));
            }
        }
    }
    let is_missing = |it: &&Segment| {
        it.remote.is_some_and(|cluster| sizes.get(&(cluster, it.file_name())) != Some(&it.length))
    };
    Ok(Survey { strays, missing: catalog.segments.iter().filter(is_missing).collect() })
}

/// Whether a timeline has any object of a log.
pub(super) async fn has_any(
    objects: &dyn ObjectStore,
    timeline: Timeline,
    group: GroupId,
) -> Result<bool> {
    Ok(require(objects.list(Some(&folder(timeline, group))).try_next()).await?.is_some())
}

/// The latest version of a log's catalog that has given birth to one of a timeline's objects.
async fn last_born(stored: &Stored<'_>, group: GroupId) -> Result<Option<u64>> {
    let listing = stored.objects.list(Some(&folder(stored.own, group)));
    let objects = require(listing.try_collect::<Vec<_>>()).await?;
    Ok(objects.iter().filter_map(|it| Catalog::born(file_name(it))).max())
}

/// A timeline's objects of the logs from `first` on.
pub(super) async fn of_logs_from(
    store: &RemoteStore,
    timeline: Timeline,
    first: GroupId,
) -> Result<Vec<ObjectMeta>> {
    let (root, mut objects) = (Path::from(format!("{timeline:016x}")), Vec::new());
    let mut listing = store.objects.list(Some(&root));
    while let Some(object) = require(listing.try_next()).await? {
        let log = object.location.parts().nth(1).and_then(|it| it.as_ref().parse().ok());
        if log >= Some(first) && Catalog::born(file_name(&object)).is_some() {
            objects.push(object);
        }
    }
    Ok(objects)
}

/// Deletes the objects that no catalog will list again, by the same rule as files on disk, and
/// misses those that it lists.
///
/// A log that has gone on from a stale copy is behind its own objects. So it first learns what became
/// of those that it misses, from the statement that a deletion would overwrite.
async fn sweep(heir: Heir<'_>, store: &RemoteStore, heard_at: Instant) -> Result<()> {
    let Heir { node, history, .. } = heir;
    let (catalog, kept, mut is_final) = {
        let state = history.state.lock();
        (state.catalog.clone(), state.names_in_use(), state.is_sweepable())
    };
    let taken = BTreeSet::from_iter(catalog.lineage.has_taken());
    let Survey { mut strays, missing } =
        survey(node, (store, history.group), (&catalog, &kept), &taken).await?;
    let stored = Stored::of(node, history.group)?.expect("the node has a store");
    let is_listed = |it: &&Segment| history.state.lock().catalog.segments.contains(it);
    if !missing.is_empty() {
        heir.inherit().await?;
    }
    let mut is_behind = !missing.iter().all(is_listed);
    // Objects from beyond its version are no strays yet, and an erasure must leave none of them.
    if !is_behind && !catalog.erasures.is_empty() {
        let last_born = last_born(&stored, history.group).await?;
        is_behind = Some(catalog.version) < last_born;
        while Some(history.catalog().version) < last_born {
            commit(heir.replica, history.catalog().version, Edit::Replace(0..0, None)).await?;
        }
    }
    if is_behind {
        history.state.lock().swept = None;
        return Ok(());
    }
    // A later form of a missing object may be the last copy of its history.
    strays.retain(|(_, object)| !missing.iter().any(|it| it.is_rewritten_as(file_name(object))));
    strays.retain(|(_, object)| {
        let is_free =
            Instant::now() >= heard_at && !history.state.lock().is_held(file_name(object));
        is_final &= is_free;
        is_free
    });
    if !strays.is_empty() {
        announce_deletion(node, history, &catalog).await?;
    }
    let leases = catalog.lineage.taken.clone().unwrap_or_default();
    for (_, object) in &strays {
        delete(node, &stored, &leases, &object.location).await?;
    }
    if !catalog.erased.is_empty() {
        for author in taken.into_iter().chain([stored.own]) {
            stored.strike_names(author).await?;
        }
    }
    missing.into_iter().for_each(|segment| history.suspect(segment.file_name()));
    history.state.lock().swept = is_final.then_some(catalog.version);
    Ok(())
}

/// Uploads the first segment that is due, and leaves it for compaction to list. Says if one was due.
async fn upload_next(
    node: &HistoryNode,
    history: &History,
    store: &RemoteStore,
    uplink: &mut Uplink,
) -> Result<bool> {
    let before_ms = node.readers_ms() - store.after_ms;
    let due = {
        let state = history.state.lock();
        if state.uploaded.is_some() {
            return Ok(true);
        }
        let mut old = state.catalog.segments.iter().filter(|it| it.is_due_in_store(before_ms));
        old.find(|it| !state.is_lost(it) && !state.damaged.contains(&it.file_name())).cloned()
    };
    let Some(local) = due else { return Ok(false) };
    require_home(node, store).await?;
    let segment = Segment { remote: Some(node.view()?.cluster), ..local };
    let (objects, path) = locate(node, history.group, &segment)?;
    let name = segment.file_name();
    // Uploads that share a slow link would all end late, or not at all.
    let _turn = match uplink.is_slow() {
        true => Some(node.uploading.lock().await),
        false => None,
    };
    if segment.length <= PART_BYTES {
        // This copy may still be fetching the file.
        let Ok(whole) = history.folder.read(&name, 0..segment.length).await else {
            return Ok(false);
        };
        require_checksum(history, &segment, xxh3_64(&whole))?;
        uplink.send(objects, &path, objects.put(&path, whole.into())).await?;
    } else {
        let mut upload = require(objects.put_multipart(&path)).await?;
        if let Err(fault) = put_parts(node, history, &segment, &mut *upload, uplink).await {
            require(upload.abort()).await.ok();
            return Err(fault);
        }
    }
    if !is_sound(node, history.group, &segment).await? {
        return Err(unavailable(format!("the object store gave back other bytes for {name}")));
    }
    history.state.lock().uploaded = Some(segment);
    history.uploaded.notify_one();
    Ok(true)
}

fn require_checksum(history: &History, segment: &Segment, checksum: u64) -> Result<()> {
    if checksum == segment.checksum {
        return Ok(());
    }
    history.suspect(segment.file_name());
    Err(unavailable(format!("{} is damaged here, and is not uploaded", segment.file_name())))
}

async fn put_parts(
    node: &HistoryNode,
    history: &History,
    segment: &Segment,
    upload: &mut dyn MultipartUpload,
    uplink: &mut Uplink,
) -> Result<()> {
    let (objects, path) = locate(node, history.group, segment)?;
    let mut checksum = Xxh3::new();
    for start in (0..segment.length).step_by(PART_BYTES as usize) {
        let bytes = start..segment.length.min(start + PART_BYTES);
        let part = history.folder.read(&segment.file_name(), bytes).await.map_err(unavailable)?;
        checksum.update(&part);
        pace(node, part.len(), None).await;
        uplink.send(objects, &path, upload.put_part(part.into())).await?;
    }
    require_checksum(history, segment, checksum.digest())?;
    require(upload.complete()).await.map(drop)
}
