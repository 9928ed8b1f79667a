//! Random sequences of orders, backups, restores and losses, held against a model of a few sets.
//!
//! 1. A fix that the surviving copy had is still exported, unless an erasure or a period of this epoch
//!    covers it, or another timeline has deleted the only object that had it.
//! 2. No answered erasure or revocation of an owner is undone, while the journals on the disks survive,
//!    or the store that was up at the order.
//!
//! `SIM_SEEDS` picks other seeds. A failure prints its steps.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};
use convoy_node::Node;
use convoy_replica::sim::DiskImage;
use convoy_service::{Order, Service};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::restored::replace_data;
use super::{EAGER, LOCAL_MS, Row, Store, remote, rows};
use crate::cluster::Cluster;
use crate::losses::images_of;
use crate::recall::{CROWD, issue, revoke, tokens};
use crate::runner::run_all;
use crate::seconds;

const STEPS: usize = 12;
const VEHICLES: usize = 12;
const TOKENS: [u8; 4] = [1, 2, 3, 4];

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Long enough for uploads, and for the shortest period to pass.
    Wait,
    Erase(usize),
    Revoke(u8),
    Retain(u64),
    TrustClock,
    BackUp,
    /// The first number picks the backup.
    Restore(usize, Machines),
    TakeOver,
    /// Stops the first node, whose copies then grow stale.
    FallBehind,
    /// Leaves the first node's as the last copies.
    LoseTwoDisks,
    ToggleStore,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Machines {
    Old,
    New,
}

fn draw(random: &mut StdRng) -> Step {
    let machines = *[Machines::Old, Machines::New].choose(random).unwrap();
    let weighted = [
        (Step::Wait, 4),
        (Step::Erase(random.random_range(0..VEHICLES)), 4),
        (Step::Revoke(*TOKENS.choose(random).unwrap()), 1),
        (Step::Retain(*[0, 600, 900, 1_500].choose(random).unwrap()), 5),
        (Step::TrustClock, 1),
        (Step::BackUp, 3),
        (Step::Restore(random.random_range(0..STEPS), machines), 4),
        (Step::TakeOver, 2),
        (Step::FallBehind, 1),
        (Step::LoseTwoDisks, 2),
        (Step::ToggleStore, 1),
    ];
    weighted.choose_weighted(random, |it| it.1).unwrap().0
}

/// What a backup or a stopped node has.
#[derive(Clone)]
struct Copy {
    fixes: BTreeSet<Row>,
    /// Of earlier fixes it may have only a reference to an object.
    local_from_ms: Millis,
    period_s: u64,
    /// The numbers of the backups in its past.
    descent: Vec<usize>,
}

#[derive(Default)]
struct Model {
    /// Those that the cluster must export.
    fixes: BTreeSet<Row>,
    /// The period that was last ordered in this epoch, or 0.
    period_s: u64,
    /// How far any timeline's retention may have come.
    expired_before_ms: Millis,
    /// A timeline may have deleted objects sooner than the one that now runs would have.
    may_have_lost_files: bool,
    /// Each vehicle with the time of its erasure, in any timeline, answered or not.
    erasures: BTreeSet<(Vec<u8>, Millis)>,
    /// Those of the erasures that must stand, with the time just before the order.
    standing_erasures: BTreeSet<(Vec<u8>, Millis)>,
    standing_revocations: BTreeSet<u8>,
    /// Those of the two that were ordered while a store was up.
    stored: (BTreeSet<(Vec<u8>, Millis)>, BTreeSet<u8>),
    is_drill: bool,
    /// The numbers of the backups in this timeline's past.
    descent: Vec<usize>,
}

fn covers(erasures: &BTreeSet<(Vec<u8>, Millis)>, row: &Row) -> bool {
    erasures.iter().any(|(vehicle, before_ms)| *vehicle == row.0 && row.2 < *before_ms)
}

impl Model {
    fn let_time_pass(&mut self, now_ms: Millis) {
        let period_ms = self.period_s as Millis * 1000;
        let due_ms = if period_ms == 0 { Millis::MIN } else { now_ms - period_ms };
        self.expired_before_ms = self.expired_before_ms.max(due_ms);
        self.fixes.retain(|row| row.2 >= due_ms && !covers(&self.erasures, row));
    }

    fn go_back_to(&mut self, copy: &Copy) {
        let gone_before_ms = self.expired_before_ms.min(copy.local_from_ms);
        self.fixes = copy.fixes.iter().filter(|row| row.2 >= gone_before_ms).cloned().collect();
        self.may_have_lost_files |= self.fixes.len() < copy.fixes.len() && copy.period_s != 600;
        (self.period_s, self.descent) = (0, copy.descent.clone());
    }

    fn lose_journals(&mut self) {
        (self.standing_erasures, self.standing_revocations) = self.stored.clone();
    }
}

struct Run {
    cluster: Arc<Cluster>,
    store: Store,
    has_store: bool,
    is_store_dead: bool,
    model: Model,
    /// `None` for one that a takeover has spoiled.
    backups: Vec<Option<(Vec<DiskImage>, Copy)>>,
    /// What the first node had when it was stopped.
    behind: Option<Copy>,
    /// How many fixes have been required of a cluster that has gone back.
    proven: usize,
}

impl Run {
    /// It never falls behind.
    fn node(&self) -> Arc<Node> {
        self.cluster.node(1).unwrap()
    }

    fn copy(&self) -> Copy {
        let Model { fixes, period_s, descent, .. } = &self.model;
        let local_from_ms = if self.has_store { self.cluster.now_ms() - LOCAL_MS } else { 0 };
        Copy { fixes: fixes.clone(), local_from_ms, period_s: *period_s, descent: descent.clone() }
    }

    async fn save(&mut self) {
        let (mut batch, node) = (FixBatch::default(), self.node());
        let now_ms = node.now_ms();
        for vehicle in 0..VEHICLES {
            let point = Point { lat_e7: 100_000 * vehicle as i32, lon_e7: 1 };
            batch.push(name(vehicle).as_bytes(), &Fix::new(now_ms, point)).unwrap();
        }
        let verdicts = node.ingest("", batch).await.verdicts;
        let saved = (0..VEHICLES).filter(|it| verdicts[*it] == Verdict::Saved);
        // The model dates a fix by its own time, which is just before it is received.
        self.model.fixes.extend(saved.map(|it| (name(it).into_bytes(), now_ms, now_ms)));
        sleep(seconds(3.0)).await;
    }

    async fn insist(&self, order: Order) {
        let deadline = Instant::now() + seconds(90.0);
        while let Err(error) = self.node().order(order.clone()).await {
            assert!(Instant::now() < deadline, "{order:?}: {error}");
            sleep(seconds(0.1)).await;
        }
    }

    async fn take(&mut self, step: Step) {
        match step {
            Step::Wait => sleep(seconds(130.0)).await,
            Step::Erase(vehicle) => self.erase(name(vehicle)).await,
            Step::Revoke(_) if self.is_store_dead => {}
            Step::Revoke(token) => self.revoke(token).await,
            Step::Retain(seconds) => {
                self.insist(Order::Retain { seconds }).await;
                self.model.let_time_pass(self.cluster.now_ms());
                self.model.period_s = seconds;
            }
            Step::TrustClock => self.insist(Order::TrustClock).await,
            Step::BackUp => self.back_up().await,
            Step::Restore(pick, machines) => self.restore(pick, machines).await,
            Step::TakeOver => self.take_over().await,
            Step::FallBehind => self.fall_behind().await,
            Step::LoseTwoDisks => self.lose_two_disks().await,
            Step::ToggleStore => self.set_store_dead(!self.is_store_dead).await,
        }
    }

    async fn revoke(&mut self, token: u8) {
        tokens(&*self.node()).await;
        revoke(&*self.node(), token).await;
        if !self.model.is_drill {
            self.model.standing_revocations.insert(token);
            self.model.stored.1.extend(self.has_store.then_some(token));
        }
    }

    async fn erase(&mut self, vehicle: String) {
        let began_ms = self.cluster.now_ms();
        let answer = self.node().order(Order::Erase { vehicle: vehicle.clone() }).await;
        // Its bound may lie a little ahead.
        sleep(seconds(10.0)).await;
        self.model.erasures.insert((vehicle.clone().into(), self.cluster.now_ms()));
        if answer.is_ok() && !self.model.is_drill {
            let erasure = (vehicle.into_bytes(), began_ms);
            self.model
                .stored
                .0
                .extend((self.has_store && !self.is_store_dead).then(|| erasure.clone()));
            self.model.standing_erasures.insert(erasure);
        }
    }

    /// A cluster that is not whole refuses.
    async fn back_up(&mut self) {
        let number = self.backups.len();
        let name = format!("backup-{}", self.cluster.now_ms());
        if self.behind.is_none()
            && self.node().order(Order::Backup { name: name.clone() }).await.is_ok()
        {
            self.model.descent.push(number);
            self.backups.push(Some((images_of(&self.cluster, 3, &name), self.copy())));
        }
    }

    async fn restore(&mut self, pick: usize, machines: Machines) {
        let usable = Vec::from_iter(self.backups.iter().flatten());
        let Some((images, copy)) = usable.get(pick % usable.len().max(1)) else { return };
        (0..3).for_each(|server| self.cluster.crash(server));
        for (server, image) in images.iter().enumerate() {
            replace_data(&self.cluster, server, image);
            if machines == Machines::New {
                self.cluster.servers[server].disk.mount().remove("journal").unwrap();
            }
            self.cluster.start(server).await;
        }
        self.model.go_back_to(copy);
        if machines == Machines::New {
            self.model.lose_journals();
        }
        (self.model.is_drill, self.behind) = (true, None);
        self.until_it_runs().await;
    }

    async fn take_over(&mut self) {
        if !self.model.is_drill {
            return;
        }
        let order =
            Order::TakeOver { without_lease: true, without_journal: true, accept_loss: true };
        _ = self.node().order(order).await;
        self.model.is_drill = self.node().descent().await.unwrap().is_drill;
        for (number, backup) in self.backups.iter_mut().enumerate() {
            backup.take_if(|_| self.has_store && !self.model.descent.contains(&number));
        }
    }

    async fn fall_behind(&mut self) {
        if self.behind.is_none() {
            self.behind = Some(self.copy());
            self.cluster.crash(0);
            sleep(seconds(12.0)).await;
        }
    }

    async fn lose_two_disks(&mut self) {
        self.fall_behind().await;
        self.model.let_time_pass(self.cluster.now_ms());
        for server in 1..3 {
            self.cluster.crash(server);
            self.cluster.servers[server].disk.wipe();
        }
        for server in 0..3 {
            self.cluster.start(server).await;
        }
        sleep(seconds(5.0)).await;
        self.cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
        self.model.go_back_to(&self.behind.take().unwrap());
        self.model.lose_journals();
        self.until_it_runs().await;
        self.model.is_drill = self.node().descent().await.unwrap().is_drill;
    }

    /// Revokes hundreds of tokens, and loses all machines the moment that is answered. Then, without
    /// the store, only a node that joins just before the takeover has the journal.
    async fn end_with_hasty_restores(&mut self, random: &mut StdRng) {
        self.take_over().await;
        self.store.config_mut(|it| it.wait_put_per_call = seconds(0.05));
        self.revoke(CROWD).await;
        let (revoked, files) =
            (self.model.standing_revocations.clone(), self.cluster.servers[1].disk.files());
        assert!(revoked.contains(&CROWD));
        self.restore(0, Machines::New).await;
        self.check().await;

        self.cluster.servers.iter().for_each(|it| it.lacks_store.store(true, Relaxed));
        self.restore(0, Machines::New).await;
        let disk = self.cluster.servers[3].disk.mount();
        for path in files.keys().filter(|it| it.starts_with("journal/")) {
            disk.create_folder("journal").unwrap();
            disk.create_folder(path.rsplit_once('/').unwrap().0).unwrap();
            disk.create(path).unwrap();
        }
        sleep(seconds(random.random_range(0.0..2.0))).await;
        self.cluster.start(3).await;
        self.cluster.until("it has joined", |it| it.nodes.len() == 4).await;
        self.take_over().await;
        let valid = BTreeSet::from_iter(tokens(&*self.node()).await);
        assert!(valid.is_disjoint(&revoked), "{valid:?} are valid after the takeover");
    }

    async fn until_it_runs(&self) {
        let runs = |it: &_| Cluster::is_redundant(it) && it.lag_slices <= 1;
        self.cluster.within(seconds(200.0), "it has caught up", runs).await;
        sleep(seconds(5.0)).await;
    }

    async fn set_store_dead(&mut self, is_dead: bool) {
        if !self.has_store || is_dead == self.is_store_dead {
            return;
        }
        self.is_store_dead = is_dead;
        let wait = seconds(if is_dead { 1e6 } else { 0.0 });
        self.store.config_mut(|it| {
            (it.wait_list_per_call, it.wait_get_per_call, it.wait_put_per_call) =
                (wait, wait, wait);
        });
        // The requests that hang must run out of time.
        sleep(seconds(if is_dead { 0.0 } else { 70.0 })).await;
    }

    /// Everything after the last file that is lost, and from when that is.
    async fn export(&self) -> (Vec<Row>, Millis) {
        let (node, deadline) = (self.node(), Instant::now() + seconds(120.0));
        loop {
            let read = async {
                let status = node.status().await?;
                let lost = status.lost_files();
                assert!(lost.is_empty() || self.model.may_have_lost_files, "{lost:?}");
                let ends_ms = lost.iter().filter_map(|it| it.received_ms).map(|it| it.1 + 1);
                let from_ms = ends_ms.max().unwrap_or(0);
                convoy_service::Result::Ok((
                    rows(node.export(from_ms, TIME_END_MS).await?).await?,
                    from_ms,
                ))
            };
            match read.await {
                Ok(export) => return export,
                Err(error) => assert!(Instant::now() < deadline, "{error}"),
            }
            sleep(seconds(1.0)).await;
        }
    }

    async fn check(&mut self) {
        let (rows, from_ms) = self.export().await;
        self.model.let_time_pass(self.cluster.now_ms());
        let exported = BTreeSet::from_iter(rows.iter().map(|row| (&row.0, row.1)));
        let due = Vec::from_iter(self.model.fixes.iter().filter(|row| row.2 >= from_ms));
        let missing = Vec::from_iter(due.iter().filter(|row| !exported.contains(&(&row.0, row.1))));
        assert!(missing.is_empty(), "{} fixes are gone, such as {:?}", missing.len(), missing[0]);
        let epochs = self.node().epochs().await.unwrap();
        self.proven += if epochs.is_empty() { 0 } else { due.len() };

        let undone = rows.iter().find(|row| covers(&self.model.standing_erasures, row));
        assert_eq!(undone, None, "an erasure is undone");
        let valid = BTreeSet::from_iter(tokens(&*self.node()).await);
        assert!(valid.is_disjoint(&self.model.standing_revocations), "{valid:?} are valid");
    }
}

fn name(vehicle: usize) -> String {
    format!("v{vehicle}")
}

/// Odd seeds have a store. Returns how many fixes it has required after going back.
async fn go_back_at_random(seed: u64) -> usize {
    let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let remote = (seed % 2 == 1).then(|| remote(&store));
    let cluster = Cluster::found_with_history_and_a_spare(seed, EAGER, remote).await;
    let mut run = Run {
        cluster,
        store,
        has_store: seed % 2 == 1,
        is_store_dead: false,
        model: Model::default(),
        backups: Vec::new(),
        behind: None,
        proven: 0,
    };
    issue(&*run.node(), &TOKENS, None).await;
    issue(&*run.node(), &[CROWD], None).await;
    let mut random = StdRng::seed_from_u64(seed);
    // Few runs would draw an early backup that has objects and a period.
    let period_s = *[0, 900, 1_500].choose(&mut random).unwrap();
    let mut steps = vec![Step::Retain(period_s), Step::Wait, Step::BackUp];
    steps.extend((0..STEPS).map(|_| draw(&mut random)));
    println!("seed {seed}: {steps:?}");
    for step in steps.into_iter().chain([Step::Wait]) {
        tracing::info!(seed, ?step, "the next step");
        run.save().await;
        run.model.let_time_pass(run.cluster.now_ms());
        run.take(step).await;
        run.model.let_time_pass(run.cluster.now_ms());
        if !run.is_store_dead {
            run.check().await;
        }
    }
    run.set_store_dead(false).await;
    run.check().await;
    run.end_with_hasty_restores(&mut random).await;
    run.proven
}

#[test]
fn no_way_of_going_back_deletes_history_or_undoes_a_standing_order() {
    let all = crate::seeds();
    let seeds = all.start..all.start + (all.clone().count() as u64).div_ceil(12);
    let proven = run_all(seeds, go_back_at_random);
    assert!(proven.iter().sum::<usize>() > 100 * proven.len(), "too few fixes to prove anything");
}
