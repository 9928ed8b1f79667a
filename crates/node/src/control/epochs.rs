//! The one record that the control log has gone back, or that its cluster has taken another's place.
//!
//! A restore logs an epoch as its first step, and so does a log that goes on from a stale copy. Until
//! then no slice runs and no order is taken. So whatever must follow from going back is done once, in
//! [`State::begin_epoch`]. An upgrade begins no epoch.

use std::sync::Arc;

use bytes::Bytes;
use convoy_service::{Epoch, EpochCause};
use serde::{Deserialize, Serialize};

use super::{Command, ControlCopy, ControlNode, State};
pub use crate::history::logs::BeginEpoch;
use crate::rpc::{Call, Fault, Result};
use crate::topology::CONTROL;

pub const WAITING: &str = "the control log has been restored, and has yet to record that";

impl State {
    fn has_epoch(&self, id: u64) -> bool {
        self.epochs.iter().any(|epoch| epoch.id == id)
    }

    pub(super) fn begin_epoch(&mut self, id: u64, cause: EpochCause) {
        if self.has_epoch(id) {
            return;
        }
        if cause != EpochCause::TakeOver {
            self.suspend_retention();
        }
        self.epochs.push(Epoch { id, cause, lost_from: self.alerts.published + 1 });
        self.owe_reset_for_epoch();
    }
}

impl ControlNode {
    /// Whether this copy is of a restore whose epoch has not begun. One by an earlier release has none.
    pub(crate) fn awaits_epoch(&self, control: &ControlCopy) -> bool {
        let (Ok(_), Some(own)) = (self.known_charter(), self.cluster_id()) else { return false };
        let is_resumed = self.histories.of(CONTROL).is_ok_and(|it| it.is_resumed(&self.histories));
        !is_resumed && !control.machine.state.lock().has_epoch(own)
    }

    /// [`Self::governing`], for a caller that must come after the present epoch's entry. Callers retry.
    pub(crate) fn leading_in_epoch(&self) -> Result<Arc<ControlCopy>> {
        let control = self.governing()?;
        if self.awaits_epoch(&control) { Err(Fault::Elsewhere(None)) } else { Ok(control) }
    }
}

impl Call for BeginEpoch {
    type Reply = ();

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<()> {
        let control = node.leading()?;
        if control.has_started_empty() {
            // It has no slices yet by which to date an epoch.
            return Err(Fault::Elsewhere(None));
        }
        if control.machine.state.lock().has_epoch(self.id) {
            return Ok(());
        }
        control.propose(&Command::Epoch { id: self.id, cause: self.cause }, &[]).await
    }
}

#[derive(Serialize, Deserialize)]
pub struct ReadEpochs;

impl Call for ReadEpochs {
    type Reply = Vec<Epoch>;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Vec<Epoch>> {
        let control = node.leading_in_epoch()?;
        control.replica.read_barrier().await?;
        Ok(control.machine.state.lock().epochs.clone())
    }
}
