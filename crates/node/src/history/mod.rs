//! Each log's history, kept apart from its checkpoints, so that a log costs the same at any age.
//!
//! A log replicates only the catalog of its history ([`machine`]). The files lie in a [`folder`] of
//! their own on each holder. The log's leader takes files over from the log and merges them, and
//! edits the catalog only once a majority has the new file ([`compaction`]). Every holder fetches
//! what it lacks and deletes what has been struck off, in the background ([`upkeep`]). Whoever wants
//! to [`read`] takes checked pieces from any holder. Older files may move to an object store
//! ([`remote`]). Erasures are also kept in a journal ([`keeper`]), which a restore replays, and a [`takeover`] makes
//! a restore the owner of what it has inherited. `journal/history.md` gives the reasons.

mod bucket;
pub mod compaction;
pub mod folder;
pub mod former;
pub mod home;
mod inherit;
pub mod journal;
pub mod keeper;
pub mod lease;
pub mod lineage;
pub mod logs;
mod loss;
pub mod machine;
pub mod missed;
pub mod other_stores;
pub mod read;
mod recall;
pub mod remote;
mod resume;
mod room;
pub mod sifting;
mod statement;
pub mod takeover;
pub mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use convoy_core::Millis;
use convoy_history::{Catalog, Kind, Segment};
use convoy_replica::{GroupId, Replica};
use convoy_service::{HistoryStatus, LostFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use self::folder::Folder;
use self::logs::Archivist;
use crate::base::BaseNode;
use crate::base::Token;
use crate::rpc::{Fault, Result};
use crate::topology::{Role, Topology};

crate::rpc::calls! {
    HistoryNode, 190..220;
    190 => read::ReadPiece,
    191 => read::Suspect,
    192 => read::Hold,
    193 => upkeep::Prepare,
    196 => lease::Lease,
    197 => missed::FindObject,
    198 => journal::WriteJournal,
    199 => journal::ReadJournal,
    200 => takeover::FindRivals,
    201 => takeover::TakeOver,
    202 => takeover::FindLastCopies,
    203 => lineage::AskDescent,
    204 => resume::AskRestored,
    205 => keeper::Record,
    206 => recall::ForgoStore,
    207 => inherit::IsUnexplained,
    208 => keeper::Gather,
    209 => keeper::AskOrders,
    210 => recall::Obey,
    211 => keeper::HandIn,
    212 => former::AskInUse,
    213 => other_stores::ReadStore,
    214 => other_stores::WriteStore,
}

/// How long a file outlasts its merge or erasure, for the exports that are under way.
const GRACE: Duration = Duration::from_secs(60);
/// Within this time every running export says again what it holds.
const HOLDS_HEARD: Duration = GRACE.checked_div(2).expect("two is not zero");
/// What all of a node's copying and merging may write by default. It is half of what a small cloud disk takes.
const BYTES_PER_S: f64 = (64 << 20) as f64;
const REFUSAL_AGE_MAX: Duration = Duration::from_secs(5);

/// All the history on a node.
pub struct HistoryNode {
    this: Weak<Self>,
    base: Arc<BaseNode>,
    copies: Mutex<BTreeMap<GroupId, Arc<History>>>,
    /// When the bytes that have been let through so far are paid for.
    paced_until: Mutex<Option<Instant>>,
    merging: tokio::sync::Mutex<()>,
    /// The turn to use a slow link to the object store.
    uploading: tokio::sync::Mutex<()>,
    /// Whether this node's store has been found to be the cluster's.
    is_at_home: AtomicBool,
    /// Each log's turn to name files, which passes from one copy to the next.
    naming: Mutex<BTreeMap<GroupId, Arc<tokio::sync::Mutex<()>>>>,
    /// What the files that are being written have yet to take of the disk.
    claimed_bytes: AtomicU64,
    /// When there was last no room for a new copy of a log. Its leader asks again and again.
    log_refused: Mutex<Option<Instant>>,
    /// What edits have added to the disk since the start, less what they have removed.
    growth_bytes: Arc<AtomicI64>,
    /// Each [`Pin`] shares it.
    pins: Arc<()>,
}

/// While it lasts, the node deletes no file that has been struck off.
pub struct Pin {
    _count: Arc<()>,
}

/// One node's copy of one log's history.
pub struct History {
    group: GroupId,
    log: Arc<dyn Archivist>,
    folder: Folder,
    state: Mutex<State>,
    changed: Notify,
    /// Wakes compaction, to list an upload.
    uploaded: Notify,
    /// Held from the making of a file until the edit that lists it, which any other edit would void.
    editing: tokio::sync::Mutex<()>,
    /// Held while a file is being put in the folder.
    obtaining: tokio::sync::Mutex<()>,
    /// Cancelled when the copy ends. Its folder is then deleted, or passes to the next copy.
    stop: CancellationToken,
    growth_bytes: Arc<AtomicI64>,
}

#[derive(Default)]
struct State {
    catalog: Arc<Catalog>,
    /// Segments that were struck off, and until when their files stay.
    retired: Vec<(Segment, Instant)>,
    /// The segments' names that exports hold, and until when. A copy that has restarted does not know
    /// them as retired.
    held: BTreeMap<String, Instant>,
    /// Likewise the files on the disks that they read. See [`read::Holding::files`].
    held_files: BTreeMap<String, Instant>,
    /// Until when a copy that has just started may not have heard from every export.
    listens_until: Option<Instant>,
    /// Whether files that are neither listed nor retired were left on the disk, for an export or a backup.
    has_strays: bool,
    /// The log's files that were adopted since its last checkpoint, and before that one, and when
    /// each begins.
    adopted: [BTreeMap<String, Millis>; 2],
    /// The names of the files, here or remote, that have failed a check or a read.
    damaged: BTreeSet<String>,
    /// By file name, the segments that no holder had, and when to seek them again.
    lost: BTreeMap<String, (Segment, Instant)>,
    /// The version of the catalog that the folder was last held against, and the bytes that it lacked.
    checked: Option<(u64, u64)>,
    /// Whether this node has looked for one of the objects since its start.
    has_probed: bool,
    /// A segment whose upload has been checked, and that the catalog does not have as remote yet.
    uploaded: Option<Segment>,
    /// The addresses of the holders for which it waits, since they do not find it.
    awaited: Vec<String>,
    /// The version of the catalog for which the object store is known to hold nothing else.
    swept: Option<u64>,
    /// The latest version that calls for a sweep.
    struck: u64,
    /// How many of the erasures this leader has carried out in all but lost files. They stay in the
    /// catalog, since such a file may be put back.
    erased_but_for_lost: usize,
    /// If a pending erasure was found in a journal: when this leader first saw it. Erased fixes may have
    /// been sent again until then, and kept as late ones.
    learnt_ms: Option<Millis>,
    /// How many of the catalog's recorded erasures are known to be in the store's journal.
    journaled: usize,
    /// The latest term in which this leader has asked for the orders that it missed.
    recalled_in_term: Option<u64>,
    /// When this copy first saw that its log awaits the store. What that has missed was ordered earlier.
    awaits_store_since_ms: Option<Millis>,
    /// What the control log's leader knows of the journal.
    keeper: Option<Arc<keeper::Keeper>>,
    /// From when on each running export needs the fixes, and when its word lapses.
    leases: BTreeMap<Token, (Millis, Instant)>,
    /// How far the fixes have been due to expire while this copy has led.
    fronts: sifting::Fronts,
    /// The latest term in which this copy has led, and since when.
    led: Option<(u64, Instant)>,
    /// The jobs that wait for room on the disk, each under its name.
    cramped: BTreeSet<&'static str>,
    /// What is going wrong.
    trouble: BTreeMap<Job, String>,
    /// Why another node's store takes no orders. That is no fault of this node, so it only warns.
    other_store_failure: Option<String>,
}

/// A job's trouble may be the cause of that of a later one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Upkeep,
    DiskJournal,
    RemoteCheck,
    Journal,
    StoredJournal,
    Rivals,
    Compaction,
    Remote,
}

impl State {
    /// The file names of the segments that are listed, here or remote, or not yet to be deleted.
    fn names_in_use(&self) -> BTreeSet<String> {
        let retired = self.retired.iter().map(|(segment, _)| segment);
        self.catalog.segments.iter().chain(retired).map(Segment::file_name).collect()
    }

    /// Whether an export or a backup may still need an object that has been struck off.
    fn is_held(&self, file_name: &str) -> bool {
        let name = file_name.split('.').next().unwrap_or_default();
        self.held.get(name).is_some_and(|until| *until > Instant::now())
            || self.owed_to_store().any(|segment| segment.name == name)
    }

    /// Whether an export may still need a file of this disk that has been struck off.
    fn is_file_held(&self, file_name: &str) -> bool {
        let name_in_log = file_name.split('.').next().unwrap_or_default();
        let holds = [file_name, name_in_log].map(|name| self.held_files.get(name).copied());
        holds.into_iter().chain([self.listens_until]).flatten().any(|until| until > Instant::now())
    }

    fn owed_to_store(&self) -> impl Iterator<Item = &Segment> {
        self.catalog.segments.iter().filter(|it| it.is_owed_to_store() && !self.is_lost(it))
    }

    /// Whether a remote segment is listed, or has lately been.
    fn has_objects(&self) -> bool {
        let retired = self.retired.iter().map(|(segment, _)| segment);
        self.catalog.segments.iter().chain(retired).any(|segment| segment.remote.is_some())
    }

    /// Whether objects may be waiting to be deleted.
    fn needs_sweep(&self) -> bool {
        !self.is_swept() && self.is_sweepable()
    }

    fn is_swept(&self) -> bool {
        self.swept.is_some_and(|version| version >= self.struck)
    }

    /// Whether a sweep would leave nothing for later.
    fn is_sweepable(&self) -> bool {
        !self.retired.iter().any(|(segment, _)| self.calls_for_sweep(segment))
            && self.owed_to_store().next().is_none()
    }

    /// A local segment that is struck off may have been uploaded as well, which matters only to an erasure.
    fn calls_for_sweep(&self, struck: &Segment) -> bool {
        struck.remote.is_some() || self.holds_up_erasure(struck)
    }

    /// Whether a segment may have fixes that a pending erasure covers.
    fn is_erasing(&self, segment: &Segment) -> bool {
        let from_ms = segment.span_ms.0;
        self.catalog.is_erasing(from_ms)
            || (segment.kind.is_late() && Some(from_ms) <= self.learnt_ms)
    }

    /// One that has only moved to the store is still listed, and is dealt with there.
    fn holds_up_erasure(&self, struck: &Segment) -> bool {
        let is_it = |it: &Segment| (it.checksum, it.born) == (struck.checksum, struck.born);
        self.is_erasing(struck) && !self.catalog.segments.iter().any(is_it)
    }
}

/// What a heartbeat says of a copy's history.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    pub version: u64,
    checked: Option<(u64, u64)>,
    /// As this copy's catalog has it. The coordinator fills in the copies.
    pub status: HistoryStatus,
    /// A hash of the vehicle of each pending erasure.
    pub erasing: Vec<u64>,
}

impl Report {
    /// What the copy lacks, if it knows.
    pub fn missing_bytes(&self) -> Option<u64> {
        self.checked.map(|(_, missing_bytes)| missing_bytes)
    }

    /// Whether the copy has every file of that version of the catalog, or of a later one.
    pub fn has_all_of(&self, version: u64) -> bool {
        self.checked
            .is_some_and(|(checked, missing_bytes)| checked >= version && missing_bytes == 0)
    }
}

impl History {
    pub fn new(
        node: &HistoryNode,
        group: GroupId,
        log: Arc<dyn Archivist>,
        stop: CancellationToken,
    ) -> Arc<Self> {
        let weak = Arc::downgrade(&node.shared());
        let has_room = move |bytes| weak.upgrade().is_some_and(|it| it.has_room_for_a_log(bytes));
        node.host.store().limit_new_copies(has_room);
        let listens_until = Some(Instant::now() + HOLDS_HEARD);
        Arc::new(Self {
            group,
            log,
            folder: Folder::new(node, group),
            state: Mutex::new(State { listens_until, ..State::default() }),
            changed: Notify::new(),
            uploaded: Notify::new(),
            editing: tokio::sync::Mutex::default(),
            obtaining: tokio::sync::Mutex::default(),
            stop,
            growth_bytes: node.growth_bytes.clone(),
        })
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.state.lock().catalog.clone()
    }

    fn is_shard(&self, node: &HistoryNode) -> Result<bool> {
        Ok(matches!(node.view()?.topology.role(self.group), Some(Role::Shard(_))))
    }

    pub fn report(&self) -> Report {
        let state = self.state.lock();
        let catalog = &state.catalog;
        let pending = catalog.erasures.iter().skip(state.erased_but_for_lost);
        let erasing = Vec::from_iter(pending.map(|it| xxh3_64(it.vehicle.as_bytes())));
        let status = HistoryStatus {
            files: catalog.segments.len() as u64,
            local_bytes: catalog.bytes(false),
            remote_bytes: catalog.bytes(true),
            erasures_pending: erasing.len() as u64,
            erased_before_ms: catalog.erased_before_ms,
            is_drill: catalog.is_muted_drill(),
            ..HistoryStatus::default()
        };
        Report { version: catalog.version, checked: state.checked, status, erasing }
    }

    fn note_trouble(&self, job: Job, what: Option<String>) {
        let trouble = &mut self.state.lock().trouble;
        match what {
            Some(what) => trouble.insert(job, what),
            None => trouble.remove(&job),
        };
    }

    fn note_cramped(&self, job: &'static str, is_cramped: bool) {
        let cramped = &mut self.state.lock().cramped;
        if is_cramped {
            cramped.insert(job);
        } else {
            cramped.remove(job);
        }
    }

    /// Serves this copy for as long as it is polled.
    pub async fn run(self: Arc<Self>, node: Arc<HistoryNode>, replica: Arc<Replica>) {
        tokio::join!(
            upkeep::run(&node, &self, &replica),
            upkeep::scrub(&self),
            compaction::run(&node, &self, &replica),
            remote::run(&node, &self, &replica),
            missed::run(&node, &self, &replica),
            journal::renew_lease(&node, &self),
            keeper::run(&node, &self),
            lineage::run(&node, &self, &replica),
            recall::run(&node, &self, &replica),
            takeover::watch_rivals(&node, &self, &replica),
        );
    }
}

fn lost_file(topology: &Topology, group: GroupId, segment: &Segment) -> LostFile {
    let received_ms = (segment.kind != Kind::Pack).then_some(segment.span_ms);
    LostFile { log: topology.name(group), name: segment.file_name(), received_ms }
}

crate::base::part!(HistoryNode);

impl HistoryNode {
    pub fn new(base: &Arc<BaseNode>) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            base: base.clone(),
            copies: Default::default(),
            paced_until: Default::default(),
            merging: Default::default(),
            uploading: Default::default(),
            is_at_home: Default::default(),
            naming: Default::default(),
            claimed_bytes: Default::default(),
            log_refused: Default::default(),
            growth_bytes: Default::default(),
            pins: Default::default(),
        })
    }

    pub fn pin(&self) -> Pin {
        Pin { _count: self.pins.clone() }
    }

    fn is_pinned(&self) -> bool {
        Arc::strong_count(&self.pins) > 1
    }

    pub fn of(&self, group: GroupId) -> Result<Arc<History>> {
        self.copies.lock().get(&group).cloned().ok_or(Fault::Elsewhere(None))
    }

    pub fn add(&self, history: Arc<History>) {
        self.copies.lock().insert(history.group, history);
    }

    pub fn forget(&self, group: GroupId) {
        self.copies.lock().remove(&group);
    }

    pub fn forget_all(&self) {
        self.copies.lock().clear();
    }

    pub fn growth_bytes(&self) -> i64 {
        self.growth_bytes.load(Relaxed)
    }

    pub fn lost_files(&self, topology: &Topology) -> Vec<LostFile> {
        let mut files = Vec::new();
        for (&group, history) in self.copies.lock().iter() {
            let lost = &history.state.lock().lost;
            files.extend(lost.values().map(|(segment, _)| lost_file(topology, group, segment)));
        }
        files
    }

    /// The first thing that is wrong, since a failing disk makes every log say the same.
    pub fn problem(&self) -> Option<String> {
        let copies = self.copies.lock().clone();
        let troubles = copies.values().flat_map(|it| it.state.lock().trouble.clone());
        let is_unprobed = |it: &Arc<History>| {
            let state = it.state.lock();
            !state.has_probed && state.has_objects()
        };
        let probing =
            || copies.values().any(is_unprobed).then(|| "checking the object store".into());
        let replaying = || {
            self.known_charter().ok()?;
            let is_any = copies.values().any(|it| !it.is_resumed(self));
            is_any.then(|| "restored, and still looking for erasures since the backup".into())
        };
        troubles
            .min_by_key(|(job, _)| *job)
            .map(|(_, what)| what)
            .or_else(replaying)
            .or_else(probing)
    }

    /// Whatever waits for room or for another node, and what a restore has left undone.
    pub fn warnings(&self) -> Vec<String> {
        let copies = self.copies.lock();
        let mut cramped =
            BTreeSet::from_iter(copies.values().flat_map(|it| it.state.lock().cramped.clone()));
        let is_refused = self.log_refused.lock().is_some_and(|at| at.elapsed() < REFUSAL_AGE_MAX);
        cramped.extend(is_refused.then_some("a new copy of a log"));
        let awaited =
            BTreeSet::from_iter(copies.values().flat_map(|it| it.state.lock().awaited.clone()));
        let unfound = |address| {
            format!(
                "history stays on the disks: its uploads are not found by {address}; compare \
                 their history_store"
            )
        };
        let waiting = cramped.iter().map(|job| format!("{job} waits for room on the disk"));
        let undone = copies.values().flat_map(|it| lineage::warnings(self, it));
        let undone = BTreeSet::from_iter(undone).into_iter().map(String::from);
        let others = copies.values().filter_map(|it| it.state.lock().other_store_failure.clone());
        awaited.into_iter().map(unfound).chain(waiting).chain(undone).chain(others).collect()
    }
}

/// Waits until the node can afford to write so much history. By default, a piece of a copy that `took`
/// little time is cheaper: copying may keep the network and the disk busy for half of the time.
async fn pace(node: &HistoryNode, bytes: usize, took: Option<Duration>) {
    let at = |bytes_per_s: f64| Duration::from_secs_f64(bytes as f64 / bytes_per_s);
    let cost = match node.config.history_bytes_per_s {
        Some(ordered) => at(ordered as f64),
        None => at(BYTES_PER_S).min(took.map_or(Duration::MAX, |it| 2 * it)),
    };
    let start = {
        let mut until = node.paced_until.lock();
        let start = until.map_or(Instant::now(), |until| until.max(Instant::now()));
        *until = Some(start + cost);
        start
    };
    sleep_until(start).await;
    node.give_way_to_alerts().await;
}
