//! The scenarios. A seed fixes the traffic's world and the choice and timing of faults, but the
//! processes are real, so no two runs interleave alike.

mod backlog;
mod burst;
mod disks;
mod full_load;
mod history;
mod links;
mod many_nodes;
mod members;
mod ranges;
mod routes;
mod slow;
mod sos;
mod strikes;
mod swamped;
mod zones;

use anyhow::Result;
use convoy_traffic::TrafficOptions;
use futures::FutureExt;
use futures::future::BoxFuture;

use self::strikes::Moment;
use crate::lab::fault::{Fault, HOUR_MS};
use crate::lab::{Lab, Shape};
use crate::promise::Promise;

type Story = Box<dyn for<'a> Fn(&'a mut Lab) -> BoxFuture<'a, Result<()>> + Send + Sync>;

pub struct Scenario {
    pub name: String,
    pub shape: Shape,
    pub story: Story,
}

impl Scenario {
    /// How many cores its nodes are held to, if they are.
    pub fn held_cores(&self) -> usize {
        self.shape.cores.iter().max().map_or(0, |rank| rank + 1)
    }

    /// How many cores it gets to itself: about twice what it takes, so that it is never short.
    pub fn cores(&self) -> usize {
        /// For the senders of a flood, and the check of all that they have saved.
        const FLOOD_CORES: usize = 5;
        match self.held_cores() {
            _ if self.shape.is_large => usize::MAX,
            0 => self.shape.nodes / 3 + 1,
            held => held + FLOOD_CORES,
        }
    }
}

/// A slice a second, and groups after six, so that a short run sees many of both.
const PLAIN: Shape = Shape {
    nodes: 3,
    spares: 0,
    zones: 0,
    flags: &["--cores=2", "--memory=1GiB", "--clock-speed=10", "--duration-ms=60000"],
    traffic: town,
    proxied: false,
    round_trips_ms: &[],
    can_lose_power: false,
    small_disks: false,
    cores: &[],
    slow_by: None,
    has_keys: false,
    is_large: false,
    memory_bytes_max: 1 << 30,
    timed: Promise::TIMED,
};
/// With two machines down, nothing is promised about time.
const UNTIMED: Shape = Shape { timed: &[], ..PLAIN };
const PROXIED: Shape = Shape { proxied: true, ..PLAIN };
const LOSSY: Shape = Shape { can_lose_power: true, ..PLAIN };
const EVERY_FAULT: Shape = Shape { proxied: true, ..LOSSY };

/// Its busiest part is just dense enough to chain, so that every link across a cell edge matters.
fn town() -> TrafficOptions {
    TrafficOptions {
        vehicles: Some(2_000),
        hot_spot: Some(1_000),
        hot_spot_side_m: Some(1_500.0),
        jam: Some(200),
        ..TrafficOptions::default()
    }
}

/// A port with a truck every 30 m, which a carrier's outage cuts into hundreds of pieces.
fn busy_port() -> TrafficOptions {
    TrafficOptions {
        vehicles: Some(41_000),
        hot_spot: Some(40_000),
        hot_spot_side_m: Some(6_000.0),
        hot_spot_busy: Some(true),
        ..TrafficOptions::default()
    }
}

fn scenario(
    name: impl Into<String>,
    shape: Shape,
    story: impl for<'a> Fn(&'a mut Lab) -> BoxFuture<'a, Result<()>> + Send + Sync + 'static,
) -> Scenario {
    Scenario { name: name.into(), shape, story: Box::new(story) }
}

/// Every scenario, in the order of starting: the large and the long ones first, so that the last ones end together.
pub fn all() -> Vec<Scenario> {
    let outage = Shape { can_lose_power: true, ..UNTIMED };
    let mut all = vec![
        scenario("full-load", full_load::SHAPE, |lab| full_load::faults(lab).boxed()),
        scenario("burst", burst::SHAPE, |lab| burst::bursts(lab, burst::SHORT).boxed()),
        scenario("overload", burst::UNEVEN, |lab| burst::bursts(lab, burst::LASTING).boxed()),
        scenario("swamped", swamped::SHAPE, |lab| swamped::faults(lab).boxed()),
        scenario("routes", routes::DEFAULT_SLICES, |lab| routes::seeded(lab, 4).boxed()),
        scenario("busy-port", Shape { traffic: busy_port, ..EVERY_FAULT }, |lab| {
            strikes::medley(lab).boxed()
        }),
        scenario("twenty-nodes", many_nodes::SHAPE, |lab| many_nodes::around_closes(lab).boxed()),
        scenario("twelve-nodes", Shape { nodes: 12, ..EVERY_FAULT }, |lab| {
            strikes::medley(lab).boxed()
        }),
    ];
    all.extend(zones::all());
    all.extend(slow::all());
    all.extend(links::all());
    all.extend([
        scenario("sos", sos::SHAPE, |lab| sos::stalls_and_failovers(lab).boxed()),
        scenario("history", history::SHAPE, |lab| history::cuts(lab).boxed()),
        scenario("reboot", Shape { nodes: 6, ..history::SHAPE }, |lab| {
            history::reboot(lab).boxed()
        }),
        scenario("dead-for-good", Shape { nodes: 4, ..PLAIN }, |lab| members::dead(lab).boxed()),
        scenario("routes-long-slices", routes::LONG_SLICES, |lab| routes::seeded(lab, 1).boxed()),
        scenario("late-backlog", backlog::SHAPE, |lab| backlog::with_a_kill(lab).boxed()),
        scenario("medley", EVERY_FAULT, |lab| strikes::medley(lab).boxed()),
        scenario("flipped-bits", PLAIN, |lab| disks::flipped_bits(lab).boxed()),
        scenario("empty-disk", UNTIMED, |lab| disks::forgetful(lab, false).boxed()),
        scenario("rolled-back-disk", UNTIMED, |lab| disks::forgetful(lab, true).boxed()),
        scenario("three-new-disks", PLAIN, |lab| disks::replace_all(lab).boxed()),
        scenario("disks-nearly-full", Shape { small_disks: true, ..UNTIMED }, |lab| {
            disks::nearly_full(lab).boxed()
        }),
        scenario("add-drain-remove", Shape { spares: 2, ..PLAIN }, |lab| {
            members::renew(lab).boxed()
        }),
        scenario("split-and-merge", EVERY_FAULT, |lab| ranges::split_and_merge(lab).boxed()),
        scenario("cloned-folder", Shape { spares: 1, proxied: true, ..UNTIMED }, |lab| {
            members::cloned(lab).boxed()
        }),
        scenario("two-down", UNTIMED, |lab| members::two_down(lab).boxed()),
        scenario("kill-all", UNTIMED, |lab| strikes::blackouts(lab).boxed()),
        scenario("power-loss-all", outage, |lab| strikes::blackouts(lab).boxed()),
        scenario("power-loss-mid-sync", outage, |lab| strikes::blackouts_mid_sync(lab).boxed()),
        scenario("hours-down", UNTIMED, |lab| strikes::hours_down(lab).boxed()),
        scenario("born-with-wrong-clock", PLAIN, |lab| strikes::restart_wrong(lab).boxed()),
    ]);
    for (name, shape, fault) in [
        ("kill", PLAIN, Fault::Kill),
        ("pause", PLAIN, Fault::Pause),
        ("cut", PROXIED, Fault::Cut),
        ("mute", PROXIED, Fault::Mute),
        ("deaf", PROXIED, Fault::Deaf),
        ("slow-disk", PLAIN, Fault::SlowDisk),
    ] {
        for (when, moment) in [("close", Moment::Close), ("random", Moment::Random)] {
            let name = format!("{name}-at-{when}");
            all.push(scenario(name, shape, move |lab| {
                strikes::each_role(lab, fault, moment).boxed()
            }));
        }
    }
    for (name, shape, fault) in [
        ("power-loss-one", LOSSY, Fault::PowerLoss),
        ("rolling-restart", PLAIN, Fault::Stop),
        ("one-link-cut", PROXIED, Fault::CutOneLink),
        ("disk-full", PLAIN, Fault::FullDisk),
        ("clock-hour-fast", PLAIN, Fault::Clock(HOUR_MS)),
        ("clock-hour-slow", PLAIN, Fault::Clock(-HOUR_MS)),
        ("clock-just-fast", PLAIN, Fault::Clock(400)),
        ("clock-jumping", PLAIN, Fault::JumpingClock),
    ] {
        all.push(scenario(name, shape, move |lab| {
            strikes::each_role(lab, fault, Moment::Close).boxed()
        }));
    }
    all
}
