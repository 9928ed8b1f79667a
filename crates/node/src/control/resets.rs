//! Decides in which slice the feed *resets*: it tells its readers to close all that they hold, and
//! states again what is open.
//!
//! One follows each [epoch](super::epochs), and each restart of the groups. A reader may have had any slice
//! that has closed, from the log that is lost. But slices are time, so nobody has passed one that is still
//! open. The reset therefore waits until the cluster has caught up with the clock.
//!
//! The feed makes its events when it is read: of the slice's groups, the episodes kept here, and triage's notes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Slice, TripEvent};
use convoy_service::EpochCause;
use convoy_service::wire::Reset;
use serde::{Deserialize, Serialize};

use super::{ControlNode, State};
use crate::rpc::{Call, Fault, Result};
use crate::topology::CONTROL;

/// For each reset whose slice is in a file, the starts of the episodes that were open after it.
pub type FiledEpisodes = BTreeMap<Slice, Arc<Vec<TripEvent>>>;

impl State {
    pub fn owes_reset(&self) -> bool {
        let last = self.alerts.losses.resets.last();
        self.is_in_doubt() || last.is_some_and(|reset| reset.slice == Reset::PENDING)
    }

    /// One reset serves all causes that are waiting for it.
    pub(super) fn owe_reset(&mut self, lost_from: Option<Slice>) {
        let resets = &mut self.alerts.losses.resets;
        let published = self.alerts.published;
        let waiting = resets.pop_if(|reset| reset.slice > published);
        let lost_from =
            waiting.and_then(|reset| reset.lost_from).into_iter().chain(lost_from).min();
        resets.push(Reset { slice: Reset::PENDING, lost_from });
    }

    /// For the epoch that has just begun. The readers that a takeover gains parted from it at its restore.
    pub(super) fn owe_reset_for_epoch(&mut self) {
        let epoch = self.epochs.last().expect("one has begun");
        let restore = self.epochs.iter().rfind(|it| it.cause == EpochCause::Restore);
        let parting = restore.filter(|_| epoch.cause == EpochCause::TakeOver).unwrap_or(epoch);
        self.owe_reset(Some(parting.lost_from));
    }

    /// The next slice has yet to close.
    pub(super) fn place_reset(&mut self) {
        self.end_doubt();
        let slice = (self.alerts.published + 1).max(self.continuity.restart_at);
        let last = self.alerts.losses.resets.last_mut();
        if let Some(reset) = last.filter(|reset| reset.slice == Reset::PENDING) {
            reset.slice = slice;
        }
    }

    /// For a slice of the open volume.
    fn episodes_after(&self, slice: Slice) -> Vec<TripEvent> {
        self.episodes.clone().open_before(self.alerts.open_volume(), slice + 1)
    }

    /// Must come before the open volume is filed.
    pub(super) fn file_episodes_of_resets(&mut self) {
        let unfiled = self.alerts.open_volume().after + 1..=self.alerts.published;
        let slices = self.alerts.losses.resets.iter().map(|reset| reset.slice);
        for slice in Vec::from_iter(slices.filter(|slice| unfiled.contains(slice))) {
            self.filed_episodes.insert(slice, Arc::new(self.episodes_after(slice)));
        }
        self.filed_episodes = self.filed_episodes.split_off(&self.alerts.retained_from());
    }
}

/// Asks the control log for the starts of the episodes that are open after a reset's slice.
#[derive(Serialize, Deserialize)]
pub struct ReadOpenEpisodes(pub Slice);

impl Call for ReadOpenEpisodes {
    type Reply = Vec<TripEvent>;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Vec<TripEvent>> {
        let Self(slice) = self;
        let (replica, _) = node.keeper(CONTROL)?;
        let control = node.copy()?;
        let (episodes, volume) = {
            let state = control.machine.state.lock();
            if state.alerts.published < slice {
                return Err(Fault::Elsewhere(replica.state().leader));
            } else if slice <= state.alerts.open_volume().after {
                return Ok(state.filed_episodes.get(&slice).map_or(Vec::new(), |it| it.to_vec()));
            }
            (state.episodes.clone(), state.alerts.open_volume().clone())
        };
        Ok(node.env.compute.run(move || episodes.open_before(&volume, slice + 1)).await)
    }
}
