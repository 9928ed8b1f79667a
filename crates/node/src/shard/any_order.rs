//! Drives real shards with valid commands in any order. All copies must live and agree, and every saved fix must be filed.
//!
//! Each copy is a log of its own on a simulated disk, and all copies of a shard get the same entries. The first
//! gives the verdicts, as a leader does. The others restart and are read at random, and so merge, settle and
//! restore at other moments.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::{
    Alarms, Fix, FixBatch, HashRange, Millis, Move, Point, Settings, SettingsChange, ShardMap,
    Slice, Vehicle, Verdict,
};
use convoy_detect::local::Local;
use convoy_detect::{Edition, PackedFixes};
use convoy_formats::archive::decode_tracks;
use convoy_history::{Erasure, Kind};
use convoy_replica::sim::{self, SimDisk, SimNet};
use convoy_replica::{Applied, Files, Host, Machine, Replica, Store, Timing};
use convoy_routes::{Knowledge, ShardFleet};
use rand::prelude::*;

use super::continuity::Terms;
use super::handover::Step;
use super::late::LateHeader;
use super::sleepers::{Recalled, Room, Sleepers};
use super::{Command, ShardMachine, State, TripsOutcome};
use crate::Compute;
use crate::codec::{Verdicts, decode, encode, entry};
use crate::history::logs::Archivist;

const FIRST: Slice = 1_000_000;
/// Two have ranges at first.
const SHARDS: usize = 3;
const FLEET: usize = 60;
/// No command begins with it.
const ERASURE_TAG: u8 = 126;

/// It hands erasures to the shard, as the catalog does.
struct WithErasures(Arc<ShardMachine>);

#[async_trait]
impl Machine for WithErasures {
    async fn apply(&self, entry: Bytes) -> Applied {
        let Some(erasure) = entry.strip_prefix(&[ERASURE_TAG]) else {
            return self.0.apply(entry).await;
        };
        self.0.erase(decode(erasure)).await;
        Applied::default()
    }

    async fn restore(&self, saved: Bytes, files: Files) -> io::Result<()> {
        self.0.restore(saved, files).await
    }
}

struct Copy {
    disk: SimDisk,
    host: Arc<Host>,
    replica: Arc<Replica>,
    machine: Arc<ShardMachine>,
}

impl Copy {
    async fn start(disk: SimDisk, settings: Settings, shard: usize) -> Self {
        let compute = Compute::inline(|| Duration::ZERO);
        let machine = Arc::new(ShardMachine::alone(settings, (shard, 2), FIRST, compute));
        // As after the upgrade from 0.6.1, the sleepers have yet to be recalled.
        let unfilled = Sleepers::restore(settings, Vec::new(), FIRST).unwrap();
        machine.change(0, |state| state.sleepers = unfilled).await;
        let (store, network) =
            (Store::open(disk.mount(), 1).unwrap(), SimNet::new(0).attach("a:1"));
        let host = Host::new(store, "a:1".into(), network, Timing::default());
        let (log, founders) = (Arc::new(WithErasures(machine.clone())), [(1, "a:1".into())]);
        let replica = host.start(1, log, Some(founders.into())).await.unwrap();
        while replica.read_barrier().await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Self { disk, host, replica, machine }
    }

    /// All that must be the same on every copy, by name.
    async fn contents(&self) -> [(&'static str, Vec<u8>); 4] {
        let save = |State { shard, trips, sleepers, archive, .. }: &State| {
            let of_sleepers = sleepers.contents();
            assert_eq!(sleepers.faults(), 0);
            [
                ("vehicles", shard.capture().save()),
                ("trips", trips.save()),
                ("sleepers", of_sleepers),
                ("archive", archive.save().into()),
            ]
        };
        self.machine.peek(save).await
    }
}

struct World {
    random: StdRng,
    settings: Settings,
    shards: Vec<Vec<Copy>>,
    /// It works out the outcomes, from clones of the shards.
    detector: Local,
    /// For each shard, the entries that may come again.
    earlier: Vec<Vec<Bytes>>,
    saved: BTreeSet<(Vec<u8>, Millis)>,
    next: Slice,
}

/// Some IDs are as long as one may be.
fn vehicle(number: usize) -> Vehicle {
    format!("{number:0width$}", width = [2, 25, convoy_core::VEHICLE_BYTES_MAX][number % 3]).into()
}

impl World {
    async fn new(seed: u64) -> Self {
        let usual = Settings::default();
        let settings = match seed % 4 {
            0 | 1 => usual,
            2 => Settings { slice_ms: 1_000, duration_ms: 5_000, lateness_ms: 0, ..usual },
            _ => Settings { slice_ms: 60_000, look_back_ms: 0, ahead_ms_max: 600_000, ..usual },
        };
        let mut shards = Vec::from_iter((0..SHARDS).map(|_| Vec::new()));
        for shard in (0..3 * SHARDS).map(|it| it % SHARDS) {
            shards[shard].push(Copy::start(SimDisk::new(seed), settings, shard).await);
        }
        Self {
            random: StdRng::seed_from_u64(seed),
            settings,
            shards,
            detector: Local::new(settings, 2, FIRST),
            earlier: vec![Vec::new(); SHARDS],
            saved: BTreeSet::new(),
            next: FIRST,
        }
    }

    fn leader(&self, shard: usize) -> Arc<ShardMachine> {
        self.shards[shard][0].machine.clone()
    }

    fn sealed(&self, shard: usize) -> Slice {
        self.leader(shard).progress.borrow().sealed
    }

    /// Returns the first copy's reply.
    async fn log(&mut self, shard: usize, entry: Bytes) -> Bytes {
        let (_awaiting, mut replies) = (self.leader(shard).await_verdicts(), Vec::new());
        for copy in &self.shards[shard] {
            replies.push(copy.replica.propose(entry.clone()).await.expect("the copy lives"));
        }
        replies.swap_remove(0)
    }

    /// Logs a command that may come again at any later time.
    async fn command(&mut self, shard: usize, command: Command, payload: &[u8]) {
        let entry = entry(&command, payload);
        self.earlier[shard].push(entry.clone());
        self.log(shard, entry).await;
    }

    fn now_ms(&mut self, shard: usize) -> Millis {
        self.settings.close_of(self.sealed(shard))
            + self.random.random_range(0..self.settings.slice_ms)
    }

    /// Most vehicles drive or stand in fives. Now and then one is anywhere at all.
    fn fix(&mut self, number: usize, time_ms: Millis) -> Fix {
        let east_m = (number / 5 % 2) as f64 * 0.015 * (time_ms % 100_000_000) as f64;
        let mut point =
            Point::from_degrees((1 + number / 5) as f64, (east_m + number as f64) / 111e3);
        if self.random.random_ratio(1, 100) {
            let [lat, lon] =
                [85.0, 180.0].map(|it| [-it, 1e-7, it].choose(&mut self.random).copied());
            point = Point::from_degrees(lat.unwrap(), lon.unwrap());
        }
        let mut fix = Fix::new(time_ms, point);
        if self.random.random_ratio(1, 10) {
            fix.speed_cms = *[None, Some(0), Some(30_000)].choose(&mut self.random).unwrap();
            fix.heading_cdeg = *[None, Some(0), Some(35_999)].choose(&mut self.random).unwrap();
            fix.alarms = if self.random.random() { Alarms::SOS } else { Alarms::default() };
            fix.state_accuracy(10_i64.pow(self.random.random_range(0..9)));
        }
        fix
    }

    fn late_fix(&mut self, number: usize, received_ms: Millis) -> Fix {
        let age_ms = [100_000, 1_000_000, received_ms].choose(&mut self.random).copied().unwrap();
        let time_ms = received_ms - self.random.random_range(0..=age_ms);
        self.fix(number, time_ms)
    }

    /// Each vehicle is silent in some stretches. Times are coarse, so that many fixes are repeats or conflicts.
    async fn send(&mut self, shard: usize) {
        let (received_ms, mut batch) = (self.now_ms(shard), FixBatch::default());
        let Settings { lateness_ms, ahead_ms_max, slice_ms, .. } = self.settings;
        let is_awake = |number: &usize| (received_ms / 50_000 + *number as i64 / 5) % 7 > 1;
        for number in (0..2 * FLEET).map(|it| it % FLEET).filter(is_awake) {
            let offsets_ms = match self.random.random_ratio(1, 8) {
                true => -lateness_ms - 3 * slice_ms..ahead_ms_max + slice_ms,
                false => -slice_ms..slice_ms,
            };
            let time_ms = (received_ms + self.random.random_range(offsets_ms)) / 500 * 500;
            batch.push(vehicle(number).as_bytes(), &self.fix(number, time_ms)).unwrap();
        }
        if self.random.random_ratio(1, 100) {
            for time_ms in received_ms - 2_000..received_ms {
                batch.push(vehicle(0).as_bytes(), &self.fix(0, time_ms)).unwrap();
            }
        }
        let mut packed = encode(&Command::PackedFixes { received_ms });
        let named_rows = self.leader(shard).pack(batch.as_bytes(), &mut packed);
        // A leader may have logged a seal since it packed them.
        if self.random.random_ratio(1, 20) {
            self.seal(shard, 1).await;
        }
        let verdicts = match named_rows.filter(|_| self.random.random_ratio(3, 4)) {
            Some(named_rows) => {
                let Verdicts(verdicts) = decode(&self.log(shard, packed.into()).await);
                PackedFixes::reorder(verdicts, &named_rows)
            }
            None => {
                let named = entry(&Command::Fixes { received_ms }, batch.as_bytes());
                decode::<Verdicts>(&self.log(shard, named).await).0
            }
        };
        for ((id, fix), _) in batch.iter().zip(verdicts).filter(|it| it.1 == Verdict::Saved) {
            assert!(self.saved.insert((id.to_vec(), fix.time_ms)), "a fix is saved twice");
        }
    }

    async fn send_late(&mut self, shard: usize) {
        let (received_ms, mut batch) = (self.now_ms(shard), FixBatch::default());
        for _ in 0..self.random.random_range(1..10) {
            let number = self.random.random_range(0..FLEET + 20);
            batch.push(vehicle(number).as_bytes(), &self.late_fix(number, received_ms)).unwrap();
        }
        let wants_room = self.random.random_ratio(1, 20);
        let header = LateHeader { received_ms, erased_before_ms: None, wants_room };
        self.command(shard, Command::Late(header), batch.as_bytes()).await;
    }

    /// History has what was received at any earlier time.
    async fn recall(&mut self, shard: usize) {
        let before_ms = self.leader(shard).glance(|it| it.sleepers.unfilled_before_ms()).await;
        let goes_on = self.random.random_ratio(19, 20);
        let after_ms = before_ms.filter(|_| goes_on).map(|it| it - 1);
        let mut recalled =
            Recalled { unfilled_before_ms: [before_ms, after_ms], ..Default::default() };
        for _ in 0..before_ms.map_or(0, |_| 40) {
            let number = self.random.random_range(0..FLEET + 20);
            let received_ms = self.now_ms(shard) - self.random.random_range(0..1_000_000);
            let fix = self.late_fix(number, received_ms);
            recalled.late.insert(vehicle(number), (fix, received_ms));
            let last = self.late_fix(number, self.settings.start_of(self.next - 30));
            recalled.last_fixes.insert(vehicle(number), vec![last]);
        }
        self.command(shard, Command::RecallSleepers, &encode(&recalled)).await;
    }

    async fn seal(&mut self, shard: usize, slices: Slice) {
        self.command(shard, Command::Seal(self.sealed(shard) + slices), &[]).await;
    }

    /// Stages the outcome of the next slice.
    async fn detect(&mut self) {
        let (slice, knowledge) = (self.next, Knowledge::new(self.settings));
        let (mut clones, mut assessed) = (Vec::new(), Vec::new());
        let shards = self.detector.shards().len();
        for shard in 0..shards {
            self.command(shard, Command::Seal(slice), &[]).await;
            let source = self.shards[shard].choose(&mut self.random).unwrap().machine.clone();
            let (clone, trips) = source.study(|it| (it.shard.clone(), it.trips.clone())).await;
            let segments = clone.segments();
            let fleet = ShardFleet::new(&clone, &segments);
            assessed.push(trips.outcome(
                &trips.assess(slice, &fleet, &knowledge),
                &fleet,
                &knowledge,
            ));
            clones.push(clone);
        }
        self.detector.shards_mut().zip(clones).for_each(|(own, clone)| *own = clone);
        self.detector.detect_under(&self.detector.plan(2), 2, |_| {});
        let outcomes = Vec::from_iter(self.detector.outcomes().cloned());
        for (shard, (assessed, groups)) in assessed.into_iter().zip(outcomes).enumerate() {
            let trips = TripsOutcome { assessed: assessed.into(), destinations: vec![0].into() };
            self.command(shard, Command::Stage(slice), &entry(&trips, &groups)).await;
        }
    }

    /// Has all shards go on to a slice, with a handover before it if there are any moves.
    async fn advance(&mut self, next: Slice, before: &ShardMap, moves: &[Move]) {
        let after = self.detector.map().clone();
        for shard in 0..SHARDS {
            let ownership = Some((before.ranges_of(shard), after.share_of(shard)));
            let (changes, keys) = (Vec::<SettingsChange>::new(), BTreeMap::<Slice, u64>::new());
            let payload = encode(&(changes, keys, ownership, Terms::default()));
            let command = Command::Advance { next, keep_from_ms: 0, edition: Edition::default() };
            self.command(shard, Command::Seal(next - 1), &[]).await;
            self.command(shard, command, &payload).await;
        }
        self.next = next;
        for &Move { range, from, to } in moves {
            self.disturb().await;
            self.command(from, Command::Handover(Step::Release(next)), &encode(&vec![range])).await;
            self.disturb().await;
            let donor = self.shards[from].choose(&mut self.random).unwrap();
            let shipment = donor.machine.glance(|it| it.shipments[&range].clone()).await;
            self.command(to, Command::Handover(Step::Adopt(next, range)), &shipment).await;
        }
    }

    async fn run_slice(&mut self) {
        self.detect().await;
        self.disturb().await;
        let before = self.detector.map().clone();
        let range = HashRange::equal(self.random.random_range(0..8), 8);
        let from = (0..SHARDS).find(|it| before.ranges_of(*it).covers(range)).unwrap();
        let it = Move { range, from, to: self.random.random_range(0..SHARDS) };
        let is_moved =
            self.random.random_ratio(1, 8) && it.to != from && before.after(&[it]).is_ok();
        let moves = Vec::from_iter(is_moved.then_some(it));
        if is_moved {
            self.detector.move_ranges(&moves);
        }
        self.advance(self.next + 1, &before, &moves).await;
    }

    /// Goes on as a log does that has lost the outcomes of all closed slices.
    async fn pass_over(&mut self, more_slices: Slice) {
        let next = (0..SHARDS).map(|it| self.sealed(it)).max().unwrap() + 1 + more_slices;
        self.advance(next, &self.detector.map().clone(), &[]).await;
    }

    async fn restart(&mut self, shard: usize, copy: usize) {
        let Copy { disk, host, .. } = self.shards[shard].remove(copy);
        host.shutdown().await;
        drop(host);
        self.shards[shard].insert(copy, Copy::start(disk, self.settings, shard).await);
    }

    /// Anything that may come between any two entries.
    async fn disturb(&mut self) {
        let (shard, copy) = (self.random.random_range(0..SHARDS), self.random.random_range(1..3));
        let machine = self.shards[shard][copy].machine.clone();
        match self.random.random_range(0..20) {
            0..8 => self.send(shard).await,
            8..11 => self.send_late(shard).await,
            11 => self.recall(shard).await,
            12 if self.sealed(shard) < self.next + 8 => self.seal(shard, 1).await,
            13 => {
                let vehicle = vehicle(self.random.random_range(0..3 * FLEET));
                let erasure = Erasure { vehicle, before_ms: self.now_ms(shard) };
                self.log(shard, encode(&(ERASURE_TAG, erasure)).into()).await;
            }
            14 => {
                let bytes_max = *[0, 1_000, 3_000, 1 << 20].choose(&mut self.random).unwrap();
                let room = Room { bytes_max, is_shard_full: self.random.random_ratio(1, 4) };
                self.command(shard, Command::SleepersRoom(room), &[]).await;
            }
            15 => {
                let latest = &self.earlier[shard][self.earlier[shard].len().saturating_sub(30)..];
                if let Some(repeat) = latest.choose(&mut self.random).cloned() {
                    self.log(shard, repeat).await;
                }
            }
            16 => self.restart(shard, copy).await,
            17 => (machine.peek(|it| it.sleepers.settler()).await)(),
            _ => machine.study(|_| ()).await,
        }
    }

    async fn run(&mut self, slices: usize) {
        for _ in 0..slices {
            for _ in 0..self.random.random_range(0..16) {
                self.disturb().await;
            }
            self.run_slice().await;
            if self.random.random_ratio(1, 10) {
                self.compare().await;
            }
            if self.random.random_ratio(1, 60) {
                let slices = self.random.random_range(0..500);
                self.pass_over(slices).await;
            }
        }
    }

    async fn compare(&self) {
        for copies in &self.shards {
            let first = copies[0].contents().await;
            for copy in &copies[1..] {
                for ((name, own), (_, theirs)) in first.iter().zip(copy.contents().await) {
                    assert!(*own == theirs, "the {name} differ before slice {}", self.next);
                }
            }
        }
    }

    async fn finish(mut self) {
        self.pass_over(100).await;
        self.compare().await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        let mut filed = Vec::new();
        for copies in &self.shards {
            let files = copies[0].replica.files();
            assert!(copies.iter().all(|it| it.replica.files().list() == files.list()));
            let names =
                copies[0].machine.glance(|it| Vec::from_iter(it.archive.files(Kind::Fixes)));
            for (name, _) in names.await {
                for tracks in decode_tracks(&files.read(&name).await.unwrap(), 0).unwrap() {
                    for (id, rows) in tracks.unwrap().iter() {
                        filed.extend(rows.iter().map(|(fix, _)| (id.to_vec(), fix.time_ms)));
                    }
                }
            }
        }
        filed.sort();
        assert!(self.saved.len() > 500 && filed.iter().eq(&self.saved));
    }
}

/// `ANY_ORDER_SEEDS=1000` tries more.
#[test]
fn copies_live_and_agree_whatever_the_order_of_valid_commands() {
    let seeds = std::env::var("ANY_ORDER_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seeds {
        sim::run(seed, async {
            let mut world = World::new(seed).await;
            world.run(150).await;
            world.finish().await;
        });
    }
}

#[test]
fn copies_outlive_thousands_of_seals_with_no_advance() {
    sim::run(0, async {
        let mut world = World::new(0).await;
        world.run(30).await;
        for _ in 0..6_000 {
            world.send_late(0).await;
            world.seal(0, 1).await;
        }
        // That drops what is due, and then replays it all.
        world.restart(0, 1).await;
        world.run(30).await;
        world.finish().await;
    });
}
