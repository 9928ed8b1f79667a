//! The faults that strike one node, and the roles that they are aimed at.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::Lab;
use super::proxy::{Direction, Network};
use super::shim::Knob;
use crate::http::Status;

pub const HOUR_MS: i64 = 3_600_000;
const SLOW_SYNC_MS: i64 = 4_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    /// SIGTERM.
    Stop,
    PowerLoss,
    Pause,
    /// Nothing passes between it and the other nodes. Clients still reach it.
    Cut,
    /// What it sends to other nodes does not arrive.
    Mute,
    /// What other nodes send to it does not arrive.
    Deaf,
    /// Cut off from just one other node.
    CutOneLink,
    SlowDisk,
    /// Every write fails.
    FullDisk,
    /// Its clock is off by this many real milliseconds.
    Clock(i64),
    JumpingClock,
}

#[derive(Clone, Copy, Debug)]
pub enum Role {
    Coordinator,
    ShardLeader,
    CellOwner,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Coordinator, Self::ShardLeader, Self::CellOwner];
}

impl Lab {
    /// A node that has a role. It is the coordinator only if it must be.
    pub async fn holder(&mut self, role: Role) -> Result<usize> {
        let status: Status = self.healthy().await?;
        let holders: Vec<&String> = match role {
            Role::Coordinator => Vec::new(),
            Role::ShardLeader => status.replicas.iter().flat_map(|set| &set.leader).collect(),
            Role::CellOwner => status.cells.iter().map(|cell| &cell.owner).collect(),
        };
        let coordinator = status.coordinator.as_ref();
        // The cells are those of the last slice, whose owners may have moved to other addresses since.
        let is_member = |holder: &String| status.nodes.iter().any(|node| node.address == *holder);
        let others = holders.into_iter().filter(|it| Some(*it) != coordinator && is_member(it));
        let address = others.choose(&mut self.dice).or(coordinator).context("no coordinator")?;
        self.node_at(address)
    }

    /// Strikes several nodes at one instant, and mends them after a while. A cut leaves them each other.
    pub async fn suffer_together(
        &mut self,
        fault: Fault,
        nodes: &[usize],
        hold: Duration,
    ) -> Result<()> {
        match fault {
            Fault::PowerLoss => self.cut_power(nodes).await?,
            Fault::Cut => self.cut_off(nodes)?,
            _ => {
                for &node in nodes {
                    self.strike(fault, node).await?;
                }
            }
        }
        sleep(hold).await;
        for &node in nodes {
            self.mend(fault, node).await?;
        }
        Ok(())
    }

    /// Strikes a node, and mends it after a while.
    pub async fn suffer(&mut self, fault: Fault, node: usize, hold: Duration) -> Result<()> {
        let until = Instant::now() + hold;
        self.strike(fault, node).await?;
        while fault == Fault::JumpingClock && Instant::now() < until {
            let size_ms = [300, 3_000, HOUR_MS][self.dice.random_range(0..3)];
            let offset_ms = self.dice.random_range(-size_ms..size_ms);
            self.machines[node].control.set(Knob::ClockOffsetMs, offset_ms)?;
            sleep(Duration::from_millis(self.dice.random_range(20..700))).await;
        }
        tokio::time::sleep_until(until).await;
        self.mend(fault, node).await
    }

    pub async fn strike(&mut self, fault: Fault, node: usize) -> Result<()> {
        self.note(format_args!("{fault:?} strikes node {node}"));
        let ip = self.machines[node].ip;
        let others: Vec<_> = self.machines.iter().map(|it| it.ip).filter(|it| *it != ip).collect();
        let sent = |others: &[_]| others.iter().map(|other| (ip, *other)).collect::<Vec<_>>();
        let heard = |others: &[_]| others.iter().map(|other| (*other, ip)).collect::<Vec<_>>();
        let machine = &mut self.machines[node];
        match fault {
            Fault::Kill => machine.kill().await,
            Fault::Stop => {
                machine.signal(Signal::TERM)?;
                let exit = tokio::time::timeout(Duration::from_secs(60), machine.reap()).await??;
                ensure!(exit.success(), "on SIGTERM, node {node} ended with {exit}");
                Ok(())
            }
            Fault::PowerLoss => self.cut_power(&[node]).await,
            Fault::Pause => machine.signal(Signal::STOP),
            Fault::Cut => self.block([sent(&others), heard(&others)].concat()),
            Fault::Mute => self.block(sent(&others)),
            Fault::Deaf => self.block(heard(&others)),
            Fault::CutOneLink => {
                let other = [others[self.dice.random_range(0..others.len())]];
                self.block([sent(&other), heard(&other)].concat())
            }
            Fault::SlowDisk => machine.control.set(Knob::SyncDelayMs, SLOW_SYNC_MS),
            Fault::FullDisk => machine.control.set(Knob::DiskFull, 1),
            Fault::Clock(offset_ms) => machine.control.set(Knob::ClockOffsetMs, offset_ms),
            Fault::JumpingClock => Ok(()),
        }
    }

    pub async fn mend(&mut self, fault: Fault, node: usize) -> Result<()> {
        self.note(format_args!("{fault:?} leaves node {node}"));
        let machine = &mut self.machines[node];
        match fault {
            Fault::Kill | Fault::Stop | Fault::PowerLoss => machine.start(),
            Fault::Pause => machine.signal(Signal::CONT),
            Fault::Cut | Fault::Mute | Fault::Deaf | Fault::CutOneLink => self.block(Vec::new()),
            Fault::SlowDisk => machine.control.set(Knob::SyncDelayMs, machine.usual_sync_ms),
            Fault::Clock(_) | Fault::JumpingClock => machine.control.set(Knob::ClockOffsetMs, 0),
            Fault::FullDisk => {
                // A node may exit when it cannot write. Its supervisor then starts it again.
                machine.control.set(Knob::DiskFull, 0)?;
                sleep(Duration::from_secs(1)).await;
                if machine.exit()?.is_some() { machine.start() } else { Ok(()) }
            }
        }
    }

    /// Kills nodes at one instant, and takes back their unsynced writes if the lab can.
    pub async fn cut_power(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.machines[*node].signal(Signal::KILL))?;
        for &node in nodes {
            self.machines[node].reap().await?;
            self.machines[node].control.set(Knob::Boot, crate::clock::real_now_ms())?;
            let lost = self.machines[node].lose_unsynced(&mut self.dice)?;
            self.note(format_args!("node {node} is off, and lost {lost} unsynced writes"));
        }
        Ok(())
    }

    pub(super) fn block(&self, directions: Vec<Direction>) -> Result<()> {
        self.change_network(|network| network.blocked = directions)
    }

    pub(super) fn change_network(&self, change: impl FnOnce(&mut Network)) -> Result<()> {
        ensure!(self.shape.proxied, "a fault of the network needs proxies");
        self.network.send_modify(change);
        Ok(())
    }
}
