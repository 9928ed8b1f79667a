//! Turns retention off whenever the control log goes back, until the operator orders a period again.
//!
//! The log may have forgotten a longer period, and whatever else knew of that may be lost with it. So
//! nothing expires by a period of an earlier [epoch](super::epochs).
//!
//! What the forgotten retention had deleted stays gone, and readers are told from when on history is
//! whole. That start is kept apart from the one that retention moves: one log's gap must never make
//! another log delete.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Millis, Slice};
use convoy_service::FormerRetention;
use serde::{Deserialize, Serialize};

use super::{Command, ControlNode, State};
pub use crate::history::logs::{AskDue, NoteExpiry};
use crate::rpc::{Call, Result};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Former {
    /// The latest period that going back has turned off, or 0.
    period_s: u64,
    /// No period has been ordered since.
    pub(super) awaits_order: bool,
}

impl Former {
    fn after_turning_off(self, period_s: u64) -> Self {
        if period_s == 0 { self } else { Self { period_s, awaits_order: true } }
    }

    fn awaited_s(self) -> Option<u64> {
        self.awaits_order.then_some(self.period_s)
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Suspension {
    pub(super) fixes: Former,
    pub(super) alerts: Former,
    /// Some shard lacks fixes of earlier slices. The alert log has the like for alerts.
    fixes_whole_from: Option<Slice>,
}

impl State {
    pub(super) fn suspend_retention(&mut self) {
        let (before, fixes_s) = (self.suspension, self.fixes_retention_s());
        let alerts_s = self.topology.retention_s;
        if (fixes_s, alerts_s) != (0, 0) {
            self.retain_for_ever();
            self.suspension.fixes = before.fixes.after_turning_off(fixes_s);
            self.suspension.alerts = before.alerts.after_turning_off(alerts_s);
        }
    }

    pub fn former_retention(&self) -> FormerRetention {
        let Suspension { fixes, alerts, .. } = self.suspension;
        FormerRetention { fixes_s: fixes.awaited_s(), alerts_s: alerts.awaited_s() }
    }

    /// The oldest slice that has all its fixes. It is for readers, and never for what deletes.
    pub fn fixes_whole_from(&self) -> Slice {
        self.fixes_retained_from().max(self.suspension.fixes_whole_from.unwrap_or(Slice::MIN))
    }

    fn is_news(&self, note: &NoteExpiry) -> bool {
        note.whole_from
            > if note.of_fixes { self.fixes_whole_from() } else { self.alerts.whole_from() }
    }

    pub(super) fn note_expiry(&mut self, note: NoteExpiry) {
        if !self.is_news(&note) {
            return;
        }
        match note.of_fixes {
            true => self.suspension.fixes_whole_from = Some(note.whole_from),
            false => self.alerts.gone_before = Some(note.whole_from),
        }
    }
}

impl Call for AskDue {
    type Reply = Millis;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Millis> {
        let control = node.leading_in_epoch()?;
        let state = control.machine.state.lock();
        let periods_s = match self.of_fixes {
            true => [state.fixes_retention_s(), state.suspension.fixes.period_s],
            false => [state.topology.retention_s, state.suspension.alerts.period_s],
        };
        let Some(shortest_s) = periods_s.into_iter().filter(|it| *it > 0).min() else {
            return Ok(Millis::MIN);
        };
        let period_ms = Millis::try_from(shortest_s.saturating_mul(1000)).unwrap_or(Millis::MAX);
        Ok(node.readers_ms().saturating_sub(period_ms))
    }
}

impl Call for NoteExpiry {
    type Reply = ();

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<()> {
        let control = node.leading_in_epoch()?;
        if !control.machine.state.lock().is_news(&self) {
            return Ok(());
        }
        control.propose(&Command::NoteExpiry(self), &[]).await
    }
}

#[cfg(test)]
mod tests {
    use convoy_service::{EpochCause, Order};

    use super::*;
    use crate::control::retention::Periods;

    fn order(state: &mut State, order: Order) {
        state.set_periods(Periods::of(&order, state.topology.version).unwrap().unwrap()).unwrap();
    }

    fn periods(state: &State) -> ([u64; 2], [Option<u64>; 2]) {
        let FormerRetention { fixes_s, alerts_s } = state.former_retention();
        ([state.fixes_retention_s(), state.topology.retention_s], [fixes_s, alerts_s])
    }

    #[test]
    fn each_period_is_off_and_asked_for_until_it_is_ordered_again() {
        let mut state = State::default();
        order(&mut state, Order::RetainFixes { seconds: 600 });
        order(&mut state, Order::RetainAlerts { seconds: 900 });
        state.begin_epoch(1, EpochCause::Restore);
        state.begin_epoch(2, EpochCause::StaleCopy);
        assert_eq!(periods(&state), ([0, 0], [Some(600), Some(900)]));

        order(&mut state, Order::RetainAlerts { seconds: 700 });
        state.begin_epoch(3, EpochCause::TakeOver);
        assert_eq!(periods(&state), ([0, 700], [Some(600), None]));
        state.begin_epoch(4, EpochCause::Restore);
        assert_eq!(periods(&state), ([0, 0], [Some(600), Some(700)]));
        order(&mut state, Order::Retain { seconds: 0 });
        assert_eq!(periods(&state), ([0, 0], [None, None]));
    }

    #[test]
    fn a_gap_in_one_log_moves_what_readers_are_told_and_not_what_deletes() {
        let mut state = State::default();
        for of_fixes in [true, false] {
            state.note_expiry(NoteExpiry { of_fixes, whole_from: 50 });
            state.note_expiry(NoteExpiry { of_fixes, whole_from: 40 });
        }
        assert_eq!([state.fixes_whole_from(), state.alerts.whole_from()], [50, 50]);
        assert_eq!([state.fixes_retained_from(), state.alerts.retained_from()], [1, 1]);
    }
}
