//! How a control log that has gone on from a stale copy gets level with the rest of the cluster.
//!
//! It first takes the newest topology that any member knows, and until then changes none and runs no slice.
//! Then it gives up the slices that the shards have left behind. If every shard may be as stale, nothing shows
//! what readers have had. All slices up to the present are then *in doubt*, and are numbered anew.
//! The groups keep their IDs unless some log finds a gap. Either way, a [reset](super::resets) tells the readers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::Slice;

use super::{Command, ControlCopy, ControlNode, State};
use crate::rpc::{Result, unavailable};
use crate::topology::{CONTROL, Topology};

pub const WAITING: &str =
    "the control log has lost its majority, and waits to hear most nodes of every log";

impl ControlCopy {
    /// Whether members may know a newer topology than this leader does.
    pub fn may_be_stale(&self) -> bool {
        if self.has_started_empty() {
            return true;
        }
        let (replica, state) = (self.replica.state(), self.machine.state.lock());
        let placement = state.topology.groups.get(CONTROL as usize);
        placement.is_some_and(|it| it.is_minority(replica.voters.len()))
            && self.adopted_in_term.load(Relaxed) != replica.term
    }

    pub async fn adopt(&self, mut topology: Topology, has_witness: bool, epoch: u64) -> Result<()> {
        let term = self.replica.state().term;
        topology.begin_era();
        self.propose(&Command::Adopt { topology, has_witness, epoch }, &[]).await?;
        self.adopted_in_term.store(term, Relaxed);
        Ok(())
    }
}

impl ControlNode {
    /// [`Self::leading`], for a caller that relies on having the latest topology.
    pub(crate) fn governing(&self) -> Result<Arc<ControlCopy>> {
        Some(self.leading()?).filter(|it| !it.may_be_stale()).ok_or_else(|| unavailable(WAITING))
    }
}

impl State {
    pub(super) fn adopt(&mut self, topology: Topology, has_witness: bool) {
        if topology.version > self.topology.version {
            self.adopt_period(&topology);
            self.topology = topology;
            let in_doubt = self.alerts.published + 1..=Slice::MAX;
            self.alerts.losses.slices.extend((!has_witness).then_some(in_doubt));
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.alerts.losses.first_index(Slice::MAX) > 0
    }

    /// Whether it is in doubt, and has yet to find that some log has lost a slice.
    pub fn may_be_whole(&self) -> bool {
        let runs = self.alerts.losses.slices.iter();
        let in_doubt = runs.filter(|it| *it.end() == Slice::MAX);
        in_doubt.map(|it| *it.start()).min().is_some_and(|from| self.continuity.restart_at < from)
    }

    pub(super) fn end_doubt(&mut self) {
        // An annex may have held the slice of an earlier restart already, and so have ended no group in it.
        if self.is_in_doubt() && !self.may_be_whole() {
            self.restart_groups();
        }
        self.close_doubted_runs();
    }

    pub(super) fn end_doubt_of_old(&mut self) {
        if self.is_in_doubt() {
            self.restart_groups();
        }
        self.close_doubted_runs();
    }

    fn close_doubted_runs(&mut self) {
        for run in self.alerts.losses.slices.iter_mut().filter(|it| *it.end() == Slice::MAX) {
            *run = *run.start()..=self.alerts.published;
        }
    }

    pub(super) fn rejoin(&mut self, from: Slice, to: Slice) {
        let published = self.alerts.published;
        if from != self.alerts.settled + 1 || to <= from {
            return;
        }
        // Readers may have had slice `to` as well, as another route model judged it.
        self.alerts.losses.slices.push(published + 1..=to);
        (self.alerts.published, self.alerts.settled) = (to - 1, to - 1);
        self.school.miss_lessons_before(to);
        if published < to - 1 {
            self.continuity.detected = to - 1;
            self.restart_groups();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_that_the_log_has_missed_never_shortens_that_of_the_fixes() {
        for (own_s, missed_s, kept_s) in
            [(0, 600, 0), (900, 600, 900), (600, 900, 900), (600, 0, 0)]
        {
            let mut state = State::default();
            state.topology.retention_s = own_s;
            let version = state.topology.version + 1;
            state
                .adopt(Topology { version, retention_s: missed_s, ..state.topology.clone() }, true);
            assert_eq!([state.fixes_retention_s(), state.topology.retention_s], [kept_s, missed_s]);
        }
    }
}
