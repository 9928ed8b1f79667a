//! The coordinator keeps the one set of erasures and revocations, and copies it to every [`Place`].
//!
//! It gathers the set anew in each term. [`Keeper::sync`] is the only routine that copies: it runs at each
//! order, for a node that joins or returns, before a takeover, and on a timer. No log reads a place for
//! itself. It asks here ([`AskOrders`]), and is told when there is news.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{Found, JournalEntry, Lineage, Note, Notes, Orders, is_most, journal_of};
use convoy_replica::GroupId;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell, oneshot};
use tokio::time::{Instant, timeout};

use super::journal::{Contents, Place, founded_as};
use super::other_stores::OtherStore;
use super::read::HEAD_START;
use super::recall::Obey;
use super::remote::{INTERVAL, SWEEP_EVERY};
use super::{History, HistoryNode, Job};
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::{CONTROL, Role};

/// How often a drill reads the store, where its original may go on giving orders.
pub(super) const FOLLOW_EVERY: Duration = Duration::from_secs(30);
/// How long an order that most holders have waits for the other nodes.
const STRAGGLERS_WAIT: Duration = Duration::from_millis(250);
/// An order is answered without a store that takes nothing for so long.
const STORE_SILENCE_MAX: Duration = Duration::from_secs(1);
/// A new coordinator of a large cluster must not call all its nodes at once.
const TENDED_AT_ONCE: usize = 16;
/// For an order that must first bring a store up to date.
const PATIENCE: Duration = Duration::from_secs(25);

#[derive(Default)]
pub struct Keeper {
    term: u64,
    state: Mutex<State>,
    /// Set once the store and the control log's disks have had their chance to answer, and once all have.
    gathered: [OnceCell<()>; 2],
    /// Each tells that its place has taken more.
    progress: Mutex<BTreeMap<Place, Arc<Notify>>>,
}

#[derive(Default)]
struct State {
    orders: Orders,
    places: BTreeMap<Place, Heard>,
    /// How often a place has told something that the logs may not know.
    finds: usize,
}

/// A place that has been read in this term.
struct Heard {
    vouches: Notes,
    /// When it was read, unless it may have changed since.
    at: Option<Instant>,
    /// It has what the set had at this count.
    count: usize,
    /// For a disk, its node's `history_store`.
    store_url: Option<String>,
}

/// Fails on any node but the coordinator.
fn keeper(node: &HistoryNode) -> Result<Arc<Keeper>> {
    let (control, replica) = (node.of(CONTROL)?, node.replica(CONTROL));
    let now = replica.map(|it| it.state()).filter(|it| it.leading && node.known_charter().is_ok());
    let slot = &mut control.state.lock().keeper;
    slot.take_if(|it| now.as_ref().is_none_or(|now| now.term != it.term));
    let term = now.ok_or(Fault::Elsewhere(None))?.term;
    Ok(slot.get_or_insert_with(|| Arc::new(Keeper { term, ..Keeper::default() })).clone())
}

fn disks(node: &HistoryNode) -> Vec<Place> {
    let members =
        node.view().map(|it| Vec::from_iter(it.topology.by_address().into_keys().cloned()));
    members.into_iter().flatten().map(Place::Disk).collect()
}

/// A holder that is away or leaving does not count, or a log that has its votes could take no order.
fn disks_of(node: &HistoryNode, group: GroupId) -> Result<Vec<Place>> {
    let topology = &node.view()?.topology;
    let is_wanted = |(id, _): &_| topology.groups[group as usize].wanted.contains(id);
    Ok(topology.holders(group).into_iter().filter(is_wanted).map(|it| Place::Disk(it.1)).collect())
}

impl Keeper {
    pub(super) fn passed_ms(&self) -> Millis {
        self.state.lock().orders.passed_ms
    }

    fn progress_of(&self, place: &Place) -> Arc<Notify> {
        self.progress.lock().entry(place.clone()).or_default().clone()
    }

    /// Takes in what a place has, unless that was read within `age_max`, and gives it what it lacks.
    async fn sync(&self, node: &HistoryNode, place: &Place, age_max: Duration) -> Result<()> {
        let is_fresh = |it: &Heard| it.at.is_some_and(|at| at.elapsed() < age_max);
        let mut found = Notes::new();
        if !self.state.lock().places.get(place).is_some_and(is_fresh) {
            let contents = place.read(node).await?;
            self.take_in(node, place, &contents)?;
            found = contents.notes;
        }
        let (owed, count, passed_ms) = {
            let State { orders, places, .. } = &*self.state.lock();
            let known = places.get(place).map_or(0, |it| it.count);
            if known == orders.count() {
                return Ok(());
            }
            let owed = orders.since(known).filter(|it| !found.contains(it));
            (owed.cloned().collect(), orders.count(), orders.passed_ms)
        };
        let outcome = place.write(node, owed, passed_ms, &self.progress_of(place)).await;
        self.state.lock().places.entry(place.clone()).and_modify(|it| match outcome {
            Ok(()) => it.count = count.max(it.count),
            // It may have taken some.
            Err(_) => it.at = None,
        });
        outcome
    }

    fn take_in(&self, node: &HistoryNode, place: &Place, contents: &Contents) -> Result<()> {
        let Contents { notes: found, store_url } = contents;
        let own = node.view()?.cluster;
        let lineage = node.of(CONTROL)?.catalog().lineage_as(own, founded_as(node)?);
        let State { orders, places, finds } = &mut *self.state.lock();
        let count = orders.count();
        match place {
            Place::Disk(_) => orders.merge(found),
            Place::OtherStore(_) => {}
            Place::Store => {
                orders.merge_stored(found, lineage.ancestors.into_iter().chain([own]).collect());
            }
        }
        let vouches = found.iter().filter(|it| it.vouches()).cloned().collect();
        let heard = Heard {
            vouches,
            at: Some(Instant::now()),
            count: orders.count_in(found),
            store_url: store_url.clone(),
        };
        let is_first = places.insert(place.clone(), heard).is_none();
        *finds += usize::from(orders.count() > count || (is_first && *place == Place::Store));
        Ok(())
    }

    /// The stores that nodes have in place of this one's, each through one of them that is not down.
    fn other_stores(&self, node: &HistoryNode) -> Vec<Place> {
        let own = node.env.remote.as_ref().map(|it| &it.url);
        let mut ways = BTreeMap::new();
        for disk in disks(node) {
            let url = self.state.lock().places.get(&disk).and_then(|it| it.store_url.clone());
            if let (Place::Disk(address), Some(url)) = (disk, url)
                && Some(&url) != own
                && !node.is_down(&address)
            {
                ways.entry(url).or_insert(address);
            }
        }
        ways.into_iter().map(|(url, via)| Place::OtherStore(OtherStore { url, via })).collect()
    }

    /// Fails if a node that is up does.
    async fn sync_disks(
        &self,
        node: &HistoryNode,
        disks: &[Place],
        age_max: Duration,
    ) -> Result<()> {
        let up = disks.iter().filter(|it| !it.is_down(node));
        join_all(Vec::from_iter(up.map(|it| self.sync(node, it, age_max))))
            .await
            .into_iter()
            .collect()
    }

    /// Most of the control log's disks have every order, unless that log has gone back.
    async fn until_gathered(&self, node: &HistoryNode) -> Result<()> {
        let has_gone_back = node.of(CONTROL)?.require_replayed(node).is_err();
        let disks = if has_gone_back { disks(node) } else { disks_of(node, CONTROL)? };
        let ask = async |place| timeout(HEAD_START, self.sync(node, &place, SWEEP_EVERY)).await;
        let all =
            async { drop(join_all(disks.into_iter().chain(Place::store(node)).map(ask)).await) };
        self.gathered[usize::from(has_gone_back)].get_or_init(|| all).await;
        if has_gone_back {
            self.gathered[0].set(()).ok();
        }
        Ok(())
    }

    fn add(&self, node: &HistoryNode, group: GroupId, entries: Vec<JournalEntry>) -> Result<()> {
        let view = node.view()?;
        let (log, timeline) = (view.topology.name(group), view.cluster);
        let notes = entries.into_iter().map(|entry| Note { log: log.clone(), timeline, entry });
        self.state.lock().orders.add(notes);
        Ok(())
    }

    /// Copies in the background, so that no caller's impatience stops it. The future says if it has.
    fn send(self: &Arc<Self>, node: &HistoryNode, place: Place) -> oneshot::Receiver<Place> {
        let (this, shared, (done, is_done)) = (self.clone(), node.shared(), oneshot::channel());
        node.spawn(async move {
            if this.sync(&shared, &place, Duration::MAX).await.is_ok() {
                done.send(place).ok();
            }
        });
        is_done
    }
}

/// An order that is on its way to every place.
pub struct Recording {
    keeper: Arc<Keeper>,
    on_disks: FuturesUnordered<oneshot::Receiver<Place>>,
    in_store: Option<oneshot::Receiver<Place>>,
}

impl Recording {
    /// Adds to the set what this timeline has ordered for a log. Only the coordinator can.
    pub fn begin(
        node: &HistoryNode,
        group: GroupId,
        entries: Vec<JournalEntry>,
        passed_ms: Option<Millis>,
    ) -> Result<Self> {
        let keeper = keeper(node)?;
        keeper.add(node, group, entries)?;
        passed_ms.inspect(|it| keeper.state.lock().orders.passed_ms = *it);
        // An old backup may give the log to any node.
        let on_disks = disks(node).into_iter().map(|it| keeper.send(node, it)).collect();
        let in_store = Place::store(node).map(|it| keeper.send(node, it));
        Ok(Self { keeper, on_disks, in_store })
    }

    /// Waits until most holders of this log, and most of the control log's, have the set on their disks.
    pub async fn until_on_disks(&mut self, node: &HistoryNode, group: GroupId) -> Result<()> {
        let (teams, mut done) = ([disks_of(node, group)?, disks_of(node, CONTROL)?], Vec::new());
        let has_most = |team: &[Place], done: &[Place]| {
            is_most(team.iter().filter(|it| done.contains(it)).count(), team.len())
        };
        while !teams.iter().all(|team| has_most(team, &done)) {
            let cause = "the order has begun, but too few nodes have it in their journal";
            done.extend(self.on_disks.next().await.ok_or_else(|| unavailable(cause))?.ok());
        }
        timeout(STRAGGLERS_WAIT, self.on_disks.by_ref().count()).await.ok();
        Ok(())
    }

    /// Waits for each store for as long as that one takes more. The disks have told by now which there are.
    pub async fn until_in_store(self, node: &HistoryNode) {
        let Self { keeper, in_store, .. } = self;
        let own = in_store.map(|is_done| (keeper.progress_of(&Place::Store), is_done));
        let others = keeper.other_stores(node).into_iter();
        let others = others.map(|it| (keeper.progress_of(&it), keeper.send(node, it)));
        let sent = Vec::from_iter(own.into_iter().chain(others));
        join_all(sent.into_iter().map(until_done_or_silent)).await;
    }
}

async fn until_done_or_silent((progress, is_done): (Arc<Notify>, oneshot::Receiver<Place>)) {
    let takes_more = || timeout(STORE_SILENCE_MAX, progress.notified());
    tokio::select! {
        biased;
        _ = is_done => {}
        () = async { while takes_more().await.is_ok() {} } => {}
    }
}

/// Returns once a restore would find the entries: on these machines, and in the store unless that is silent.
pub async fn record(node: &HistoryNode, group: GroupId, entries: Vec<JournalEntry>) -> Result<()> {
    node.call_group(CONTROL, &Record(group, entries), Bytes::new(), PATIENCE).await
}

#[derive(Serialize, Deserialize)]
pub struct Record(GroupId, Vec<JournalEntry>);

impl Call for Record {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let mut recording = Recording::begin(node, self.0, self.1, None)?;
        recording.until_on_disks(node, self.0).await?;
        // The next coordinator must read the disks only after this.
        node.replica(CONTROL).ok_or(Fault::Elsewhere(None))?.read_barrier().await?;
        recording.until_in_store(node).await;
        Ok(())
    }
}

/// Adds what a log has on record anyway. It reaches the places in the background.
#[derive(Serialize, Deserialize)]
pub struct HandIn(pub(super) GroupId, pub(super) Vec<JournalEntry>);

impl Call for HandIn {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let keeper = keeper(node)?;
        keeper.add(node, self.0, self.1)?;
        keeper.sync_disks(node, &disks_of(node, CONTROL)?, Duration::MAX).await.ok();
        Ok(())
    }
}

/// Reads again the disk of each node that is up, and perhaps the store.
pub(super) async fn gather(node: &HistoryNode, with_store: bool) -> Result<()> {
    node.call_group(CONTROL, &Gather { with_store }, Bytes::new(), PATIENCE).await
}

#[derive(Serialize, Deserialize)]
pub struct Gather {
    with_store: bool,
}

impl Call for Gather {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let keeper = keeper(node)?;
        keeper.sync_disks(node, &disks(node), Duration::ZERO).await.map_err(|fault| {
            unavailable(format!("a node fails at its journal/ folder; mend or stop it: {fault}"))
        })?;
        match Place::store(node).filter(|_| self.with_store) {
            Some(store) => keeper.sync(node, &store, Duration::ZERO).await,
            None => Ok(()),
        }
    }
}

/// Asks what the set has for a log with this lineage.
#[derive(Serialize, Deserialize)]
pub struct AskOrders(pub(super) GroupId, pub(super) Lineage);

impl Call for AskOrders {
    type Reply = Found;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Found> {
        let (Self(group, lineage), keeper) = (self, keeper(node)?);
        keeper.until_gathered(node).await?;
        node.replica(CONTROL).ok_or(Fault::Elsewhere(None))?.read_barrier().await?;
        let (view, control) = (node.view()?, node.of(CONTROL)?);
        let (own, log) = (view.cluster, view.topology.name(group));
        let is_current = control.require_revocations(node).is_ok();
        let has_taken_over = is_current && control.catalog().lineage.taken.is_some();
        let State { orders, places, .. } = &*keeper.state.lock();
        // Another restore may have had other shards. Only a vehicle's first one is the same in all.
        let maps = &view.topology.shard_maps;
        let founders = if group == CONTROL || maps.past.is_empty() { 0 } else { maps.founders };
        let founders = Vec::from_iter((0..founders).map(|it| Role::Shard(it).to_string()));
        let (binding, tried_out) = orders.sort_for(&log, &lineage, own, &founders);
        let vouches = |place: &Place| Some(journal_of(&log, &places.get(place)?.vouches));
        let team = disks_of(node, CONTROL)?;
        let heard = team.iter().filter(|it| places.contains_key(it)).count();
        Ok(Found {
            binding,
            tried_out,
            on_disks: disks_of(node, group)?.iter().map(vouches).collect(),
            in_store: vouches(&Place::Store),
            lacks_store: node.env.remote.is_some() && !places.contains_key(&Place::Store),
            is_whole: is_current && is_most(heard, team.len()),
            has_taken_over,
        })
    }
}

/// A store that hangs holds up no disk, and a log without a leader holds up neither.
pub(super) async fn run(node: &HistoryNode, history: &History) {
    if history.group == CONTROL {
        tokio::join!(
            tend_disks(node, history),
            tend_store(node, history),
            tend_other_stores(node, history),
            tell_logs(node)
        );
    }
}

async fn tend_disks(node: &HistoryNode, history: &History) {
    let mut ids = BTreeMap::new();
    loop {
        let mut failure = None;
        if let (Ok(keeper), Ok(view)) = (keeper(node), node.view()) {
            keeper.until_gathered(node).await.ok();
            for (address, id) in view.topology.by_address() {
                let is_new = ids.insert(address.clone(), id).is_some_and(|former| former != id);
                // One that is down may come back with another disk.
                if is_new || node.is_down(address) {
                    let places = &mut keeper.state.lock().places;
                    places.entry(Place::Disk(address.clone())).and_modify(|it| it.at = None);
                }
            }
            for some in disks(node).chunks(TENDED_AT_ONCE) {
                failure = failure.or(keeper.sync_disks(node, some, SWEEP_EVERY).await.err());
                if some.len() == TENDED_AT_ONCE {
                    node.next_tick(INTERVAL / 2).await;
                }
            }
        }
        // Status tells of a node that does not answer in other words.
        let failure = failure.filter(|it| matches!(it, Fault::Service(_)));
        history.note_trouble(Job::DiskJournal, failure.map(|it| it.to_string()));
        node.next_tick(INTERVAL).await;
    }
}

fn store_age_max(history: &History) -> Duration {
    if history.catalog().lineage.is_drill() { FOLLOW_EVERY } else { SWEEP_EVERY }
}

async fn tend_store(node: &HistoryNode, history: &History) {
    while let Some(store) = Place::store(node) {
        let mut failure = None;
        if let Ok(keeper) = keeper(node) {
            keeper.until_gathered(node).await.ok();
            failure = keeper.sync(node, &store, store_age_max(history)).await.err();
        }
        history.note_trouble(Job::StoredJournal, failure.map(|it| it.to_string()));
        node.next_tick(INTERVAL).await;
    }
}

/// The coordinator's own store may be the one that hangs, so these do not wait for it.
async fn tend_other_stores(node: &HistoryNode, history: &History) {
    loop {
        let mut failure = None;
        if let Ok(keeper) = keeper(node) {
            let tend = async |place: Place| {
                let outcome = keeper.sync(node, &place, store_age_max(history)).await;
                if let (Err(Fault::Elsewhere(_)), Place::OtherStore(store)) = (&outcome, place) {
                    // That node has a new store, which the next reading of its disk tells.
                    keeper.state.lock().places.entry(Place::Disk(store.via)).and_modify(|it| {
                        (it.at, it.store_url) = (None, None);
                    });
                }
                outcome.err().filter(|it| matches!(it, Fault::Service(_)))
            };
            let failures = join_all(keeper.other_stores(node).into_iter().map(tend)).await;
            failure = failures.into_iter().flatten().next();
        }
        history.state.lock().other_store_failure = failure.map(|it| it.to_string());
        node.next_tick(INTERVAL).await;
    }
}

/// Has each log obey what has been found. At a term's start that also has each hand in what it knows.
async fn tell_logs(node: &HistoryNode) {
    let mut told = BTreeMap::new();
    loop {
        if let (Ok(keeper), Ok(view)) = (keeper(node), node.view()) {
            keeper.until_gathered(node).await.ok();
            let news = (keeper.term, keeper.state.lock().finds);
            let logs = [CONTROL].into_iter().chain(view.topology.shard_logs.iter().copied());
            let due = Vec::from_iter(logs.filter(|log| told.get(log) != Some(&news)));
            let tell = async |log| node.ask(log, &Obey(log)).await.map(|()| (log, news));
            told.extend(join_all(due.into_iter().map(tell)).await.into_iter().flatten());
        }
        node.next_tick(INTERVAL).await;
    }
}
