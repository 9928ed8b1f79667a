//! One machine that is slow, in each way and across every timeout, and sites that are far apart.

use std::time::Duration;

use convoy_replica::sim::Slowness;
use convoy_service::ClusterStatus;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// What a dead machine may cost too.
const ALERT_MS_MAX: i64 = 3_000;
const STALL_MS_MAX: i64 = 3_000;
/// Machines, and nodes on each. The last has more nodes than a cluster that hedges.
const SHAPES: [(usize, usize); 3] = [(3, 1), (6, 1), (6, 3)];

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Delay { ms: u64 },
    Jitter { ms_max: u64 },
    Loss { percent: u8 },
    Bandwidth { bytes_per_s: u32 },
    Disk { ms: u64 },
    Processor { ms_a_job: u64 },
}

pub const KINDS: [Kind; 24] = {
    use Kind::*;
    [
        Delay { ms: 40 },
        Delay { ms: 70 },
        Delay { ms: 110 },
        Delay { ms: 160 },
        Delay { ms: 220 },
        Delay { ms: 270 },
        Delay { ms: 320 },
        Delay { ms: 550 },
        Delay { ms: 800 },
        Delay { ms: 1_500 },
        Jitter { ms_max: 100 },
        Jitter { ms_max: 350 },
        Jitter { ms_max: 900 },
        Loss { percent: 5 },
        Loss { percent: 40 },
        Bandwidth { bytes_per_s: 3_000 },
        Bandwidth { bytes_per_s: 20_000 },
        Disk { ms: 40 },
        Disk { ms: 150 },
        Disk { ms: 400 },
        Disk { ms: 2_500 },
        Processor { ms_a_job: 20 },
        Processor { ms_a_job: 120 },
        Processor { ms_a_job: 700 },
    ]
};

/// Makes a machine slow, or with `None` sound again.
pub fn set(cluster: &Cluster, machine: usize, kind: Option<Kind>) {
    let ms = Duration::from_millis;
    let (mut link, mut disk, mut job) = (Slowness::default(), ms(1)..=ms(3), Duration::ZERO);
    match kind {
        Some(Kind::Delay { ms: delay }) => link.delay = ms(delay)..=ms(delay),
        Some(Kind::Jitter { ms_max }) => link.delay = ms(0)..=ms(ms_max),
        Some(Kind::Loss { percent }) => link.resends = f64::from(percent) / 100.0,
        Some(Kind::Bandwidth { bytes_per_s }) => link.bytes_per_s = bytes_per_s.into(),
        Some(Kind::Disk { ms: delay }) => disk = ms(delay * 4 / 5)..=ms(delay),
        Some(Kind::Processor { ms_a_job }) => job = ms(ms_a_job),
        None => {}
    }
    for server in cluster.on(machine).into_iter().map(|index| &cluster.servers[index]) {
        cluster.net.set_slowness(&server.address, link.clone());
        server.disk.set_delay(disk.clone());
        *server.job_delay.lock() = job;
    }
}

/// The coordinator's machine is slow for a while, then the next one's, on and off, and then a third.
#[test]
fn a_slow_machine_costs_about_what_a_dead_one_does() {
    let seeds = crate::seeds().start..crate::seeds().start + (KINDS.len() * SHAPES.len()) as u64;
    let waits = run_all(seeds, async |seed| {
        let kind = KINDS[seed as usize % KINDS.len()];
        let (machines, nodes_each) = SHAPES[seed as usize / KINDS.len() % SHAPES.len()];
        let cluster = Cluster::found_crowded(seed, machines, nodes_each).await;
        let clients = Clients::start(&cluster, seed);
        cluster.heal().await;
        sleep(seconds(4.0 + seed as f64 * 0.37 % 2.0)).await;
        for (turn, (on_s, times)) in [(12.0, 1), (1.3, 5), (8.0, 1)].into_iter().enumerate() {
            let coordinator = cluster.servers[cluster.coordinator().unwrap()].machine;
            let machine = (coordinator + turn / 2) % machines;
            for _ in 0..times {
                set(&cluster, machine, Some(kind));
                sleep(seconds(on_s)).await;
                set(&cluster, machine, None);
                sleep(seconds(0.9)).await;
            }
            cluster.heal().await;
        }
        let summary = promises::check(&cluster, clients).await;
        let (alert_ms, stall_ms) = (summary.slowest_alert_ms, summary.longest_stall_ms);
        println!("{kind:?} on {machines}x{nodes_each}: alert {alert_ms} ms, stall {stall_ms} ms");
        assert!(alert_ms <= ALERT_MS_MAX && stall_ms <= STALL_MS_MAX, "{kind:?}: {summary:?}");
        alert_ms
    });
    println!("slowest alert: {:?} ms", waits.iter().max());
}

#[test]
fn three_sites_work_and_survive_the_loss_of_one() {
    run_all(0..9, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let one_way_ms = [[15, 15, 15], [15, 15, 85], [50, 50, 50]][seed as usize % 3];
        for (machine, ms) in one_way_ms.into_iter().enumerate() {
            set(&cluster, machine, Some(Kind::Delay { ms }));
        }
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(20.0)).await;
        let status = cluster.until("it shows no problem", Cluster::is_whole).await;
        assert!(status.slices.iter().rev().take(5).all(|slice| slice.attempts == 1), "{status:?}");
        crate::faults::power_cut(&cluster, &[seed as usize / 3], seconds(15.0)).await;
        let summary = promises::check(&cluster, clients).await;
        let (alert_ms, stall_ms) = (summary.slowest_alert_ms, summary.longest_stall_ms);
        assert!(alert_ms <= 5_000 && stall_ms <= STALL_MS_MAX, "{summary:?}");
    });
}

/// As when one jam is most of a slice: one shard's part takes minutes, whichever of its copies is asked.
#[test]
fn a_slice_is_published_however_long_a_part_of_it_takes() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 6).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(10.0)).await;
        let status = cluster.heal().await;
        let coordinator = cluster.servers[cluster.coordinator().unwrap()].address.to_string();
        let shard = status.replicas.iter().find(|it| !it.wanted.contains(&coordinator)).unwrap();
        for server in
            cluster.servers.iter().filter(|it| shard.wanted.contains(&it.address.to_string()))
        {
            set(&cluster, server.machine, Some(Kind::Processor { ms_a_job: 30_000 }));
        }
        sleep(seconds(60.0)).await;
        let before = cluster.until("it answers", |_| true).await.published;
        let goes_on = |status: &ClusterStatus| status.published > before;
        cluster.within(seconds(3_000.0), "a slice is published", goes_on).await;
        drop(clients);
    });
}
