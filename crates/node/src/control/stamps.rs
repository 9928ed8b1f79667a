//! Dates what is stored. The control log's leader logs each stamp, so none is earlier than one that
//! was given before, whichever nodes ask and lead.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Command;
use super::{ControlNode, State};
use crate::rpc::{Call, Result};

/// A leader that has just started hears the other clocks well within so many waits.
const WAITS_MAX: u32 = 20;
const WAIT: Duration = Duration::from_millis(20);

impl State {
    /// The stamp of a change that is applied now. It is after the close of each published slice, so
    /// whoever has seen a slice published and then reads the records has all its changes.
    pub(super) fn stamp_of_change_ms(&self) -> Millis {
        let Some(charter) = &self.topology.charter else { return self.stamp_ms };
        self.stamp_ms.max(charter.settings.close_of(self.alerts.published) + 1)
    }
}

#[derive(Serialize, Deserialize)]
pub struct AskStamp {
    /// The real time that a coordinator has told the caller, for a leader that has none.
    pub told_wall_ms: Option<Millis>,
}

impl Call for AskStamp {
    type Reply = Millis;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Millis> {
        let (control, charter) = (node.leading()?, node.known_charter()?);
        let (voters, told_ms) =
            (control.replica.state().voters, node.told_wall_ms().or(self.told_wall_ms));
        for _ in 0..WAITS_MAX {
            if told_ms.is_none() && node.clocks_ms(&voters).is_none() {
                sleep(WAIT).await;
            }
        }
        let wall_ms = node.agreed_wall_ms(&voters).or(told_ms);
        let known_ms = wall_ms.or(node.ran_wall_ms()).map(|wall_ms| charter.clock_ms(wall_ms));
        let published_ms = charter.settings.close_of(*control.machine.published.borrow());
        control.propose(&Command::Stamp(known_ms.unwrap_or(0).max(published_ms)), &[]).await?;
        let stamp_ms = control.machine.state.lock().stamp_ms;
        if wall_ms.is_some() {
            return Ok(stamp_ms);
        }
        // Doubted clocks that are ahead may be right, as after the restore of an old backup. They
        // are not logged, or wrong ones would date all that comes after them.
        let doubted_ms = node.clocks_ms(&voters).map(|clocks| charter.clock_ms(*clocks.start()));
        Ok(doubted_ms.max(node.stopped_at_ms()).unwrap_or(0).max(stamp_ms))
    }
}
