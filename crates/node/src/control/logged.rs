//! Commits an order, or some route inputs, together with the entry that tells of it in the log of
//! changes. So the log has it exactly if it was made, and once however often it was sent.

use bytes::Bytes;
use convoy_service::{Append, Result};

use super::State;
use super::receipts::{Effect, OrderNumber};

impl State {
    pub(super) fn obey_logged(
        &mut self,
        number: OrderNumber,
        effect: Effect,
        entry: Append,
    ) -> Result<()> {
        if !self.has_obeyed(number) {
            self.obey(number, effect)?;
            self.enter(entry);
        }
        Ok(())
    }

    /// The shards have `room` for more destinations.
    pub(super) fn queue_logged(&mut self, inputs: &Bytes, room: u64, entry: Append) -> Result<()> {
        let before = self.school.inputs.waiting();
        self.school.inputs.push(inputs, room)?;
        if self.school.inputs.waiting() > before {
            self.enter(entry);
        }
        Ok(())
    }

    fn enter(&mut self, entry: Append) {
        let stamp_ms = self.stamp_of_change_ms();
        self.ledgers.push(entry.stamped(stamp_ms));
    }
}
