//! Faults around a close in a cluster of over 16 nodes. Such a cluster runs no hedge, and its
//! gateways hold fixes for longer in the second on each side of a close.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;

use super::EVERY_FAULT;
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, Shape};

/// The clock is real and the slices short, so that gateways enter and leave those seconds often.
pub const SHAPE: Shape = Shape {
    nodes: 20,
    flags: &[
        "--cores=1",
        "--memory=1GiB",
        "--slice-ms=3000",
        "--lateness-ms=6000",
        "--duration-ms=12000",
    ],
    ..EVERY_FAULT
};
/// Longer than ingest may stall, and than a slice.
const HOLD: Duration = Duration::from_secs(4);

pub async fn around_closes(lab: &mut Lab) -> Result<()> {
    use Fault::*;
    let mut faults = [Kill, Stop, PowerLoss, Pause, Cut, Mute, Deaf, SlowDisk];
    faults.shuffle(&mut lab.dice);
    for (fault, role) in faults.into_iter().zip(Role::ALL.into_iter().cycle()) {
        let node = lab.holder(role).await?;
        let after_close_ms = if lab.dice.random() { -200..60 } else { -1_000..1_000 };
        let close_ms = lab.recorder.close_ms(lab.recorder.closing());
        lab.recorder.clock.sleep_until(close_ms + lab.dice.random_range(after_close_ms)).await;
        lab.suffer(fault, node, HOLD).await?;
    }
    Ok(())
}
