//! A carrier's backlog, which is late, shares its requests with timely rows, and meets a fault.

use std::time::Duration;

use anyhow::Result;
use convoy_core::Millis;
use tokio::time::sleep;

use super::PLAIN;
use super::burst::Flood;
use super::strikes::HOLD;
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, Shape};
use crate::promise::Promise;
use crate::record::answer::Said;

/// A late row may wait for room, so there is no limit on the time until its status.
pub const SHAPE: Shape = Shape {
    flags: &["--cores=2", "--memory=512MiB", "--clock-speed=10", "--duration-ms=60000"],
    memory_bytes_max: (512 + 256) << 20,
    timed: &[Promise::AlertTime, Promise::Timely],
    ..PLAIN
};

const VEHICLES: u64 = 100_000;
/// The rows of the first part may still be repeats of saved ones, and those of the second are surely late.
const AGES_MS: [Millis; 2] = [80_000, 600_000];
const ROWS_A_S: f64 = 40_000.0;
const LENGTH: Duration = Duration::from_secs(16);

pub async fn with_a_kill(lab: &mut Lab) -> Result<()> {
    let [recent, old] = AGES_MS.map(|age_ms| Flood::new(lab, VEHICLES).aged(age_ms));
    let send = async {
        for flood in [recent, old] {
            flood.burst(ROWS_A_S, LENGTH / 2).await.0.join_all().await;
        }
    };
    let kill = async {
        sleep((LENGTH - HOLD) / 2).await;
        let node = lab.holder(Role::Coordinator).await?;
        lab.suffer(Fault::Kill, node, HOLD).await
    };
    tokio::join!(send, kill).1?;
    if lab.recorder.figures.lock().count(Said::Late) < VEHICLES {
        lab.recorder.findings.add(Promise::Exercised, || "little of the backlog was kept".into());
    }
    Ok(())
}
