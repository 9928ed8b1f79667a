//! The ways in which a node can be slow and yet alive, so that no peer is sure to give up on it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use tokio::time::{Instant, sleep, sleep_until};

use super::Lab;
use super::proxy::Uplink;
use super::shim::Knob;

/// A starved node runs for this long at a time.
const CPU_QUOTA: Duration = Duration::from_millis(20);
/// Slowness that comes and goes does either for this long.
const SPELL_MS: std::ops::Range<u64> = 100..2_000;

#[derive(Clone, Copy, Debug)]
pub enum Slowness {
    /// All that it sends to other nodes takes this much longer.
    DelayMs(u64),
    /// All that it sends takes up to this much longer, at random.
    JitterMs(u64),
    /// This share of what it sends is lost, and holds up its connection until it is sent again.
    LossPercent(u32),
    /// It can send no more than this, to all other nodes together.
    BandwidthKbitS(u64),
    /// Each fsync takes this much longer.
    FsyncMs(i64),
    /// It stands still for this long after each 20 ms, as under a container's CPU limit.
    CpuWaitMs(u64),
}

impl Lab {
    /// Makes a node slow for a while.
    pub async fn slow_down(&mut self, how: Slowness, node: usize, hold: Duration) -> Result<()> {
        self.note(format_args!("{how:?} strikes node {node}"));
        let (until, ms, healthy) =
            (Instant::now() + hold, Duration::from_millis, Uplink::default());
        match how {
            Slowness::DelayMs(delay) => {
                self.slow_uplink(Uplink { delay: ms(delay), ..healthy }, node, until).await
            }
            Slowness::JitterMs(jitter) => {
                self.slow_uplink(Uplink { jitter: ms(jitter), ..healthy }, node, until).await
            }
            Slowness::LossPercent(loss_percent) => {
                self.slow_uplink(Uplink { loss_percent, ..healthy }, node, until).await
            }
            Slowness::BandwidthKbitS(cap) => {
                self.slow_uplink(Uplink { kbit_s: Some(cap), ..healthy }, node, until).await
            }
            Slowness::FsyncMs(delay_ms) => self.slow_disk(delay_ms, node, until).await,
            Slowness::CpuWaitMs(wait) => self.starve(ms(wait), node, until).await,
        }?;
        self.note(format_args!("{how:?} leaves node {node}"));
        Ok(())
    }

    /// Makes a node slow and healthy by turns, for a while.
    pub async fn slow_down_in_spells(
        &mut self,
        how: Slowness,
        node: usize,
        hold: Duration,
    ) -> Result<()> {
        let until = Instant::now() + hold;
        while Instant::now() < until {
            let [slow, healthy] =
                [(); 2].map(|()| Duration::from_millis(self.dice.random_range(SPELL_MS)));
            self.slow_down(how, node, slow).await?;
            sleep(healthy).await;
        }
        Ok(())
    }

    async fn slow_uplink(&mut self, uplink: Uplink, node: usize, until: Instant) -> Result<()> {
        let ip = self.machines[node].ip;
        self.change_network(|network| drop(network.uplinks.insert(ip, Arc::new(uplink))))?;
        sleep_until(until).await;
        self.change_network(|network| drop(network.uplinks.remove(&ip)))
    }

    async fn slow_disk(&mut self, delay_ms: i64, node: usize, until: Instant) -> Result<()> {
        let machine = &self.machines[node];
        machine.control.set(Knob::SyncDelayMs, machine.usual_sync_ms + delay_ms)?;
        sleep_until(until).await;
        machine.control.set(Knob::SyncDelayMs, machine.usual_sync_ms)
    }

    async fn starve(&mut self, wait: Duration, node: usize, until: Instant) -> Result<()> {
        while Instant::now() < until {
            self.machines[node].signal(Signal::STOP)?;
            sleep(wait).await;
            self.machines[node].signal(Signal::CONT)?;
            sleep(CPU_QUOTA).await;
        }
        Ok(())
    }
}
