//! Holds the deletion of fixes back until the late fixes that may repeat them have been sifted.
//!
//! A shard's leader refuses late fixes from before the instant to which retention is due, its *front*.
//! It deletes up to a front once every late fix that came before that front did has been sifted.
//! `journal/expired-repeats.md` gives the reasons.

use std::collections::VecDeque;

use convoy_core::Millis;
use convoy_history::{Kind, Span};

use super::{History, HistoryNode};
use crate::rpc::Result;

/// Deletion waits no longer, so that a dead store cannot stop retention. A repeat may then come back.
pub const DELAY_MS_MAX: Millis = 1_200_000;

/// The fronts that a leader has been told in one term.
#[derive(Default)]
pub(super) struct Fronts {
    term: u64,
    /// When each came and where it was, oldest first.
    waiting: VecDeque<(Millis, Millis)>,
    /// The latest one that waits no more.
    cleared_ms: Option<Millis>,
}

impl Fronts {
    /// Notes a front, and clears those that came before the oldest unsifted fix.
    fn advance(&mut self, now_ms: Millis, front_ms: Millis, unsifted_from_ms: Millis) {
        self.waiting.push_back((now_ms, front_ms));
        let clear_before_ms = unsifted_from_ms.max(now_ms - DELAY_MS_MAX);
        while let Some((_, front_ms)) = self.waiting.pop_front_if(|it| it.0 < clear_before_ms) {
            self.cleared_ms = Some(front_ms);
        }
    }

    fn latest_ms(&self) -> Option<Millis> {
        self.waiting.back().map(|(_, front_ms)| *front_ms).or(self.cleared_ms)
    }
}

impl History {
    /// When the oldest late fixes that are not yet sifted were received. It may begin too early.
    pub async fn oldest_unsifted(&self) -> Option<Span> {
        let from_ms = self.catalog().sifted_until_ms.unwrap_or(Millis::MIN);
        // The log comes first, since a file enters the catalog before it leaves the log.
        let recent = self.log.late_span_from(from_ms).await;
        let catalog = self.catalog();
        let late = catalog.segments.iter().filter(|it| it.kind == Kind::Late);
        let adopted = late.map(|it| it.span_ms).find(|span| span.1 >= from_ms);
        let (first_ms, last_ms) = adopted.or(recent)?;
        Some((first_ms.max(from_ms), last_ms))
    }

    /// The latest front that this copy has been told as a leader.
    pub fn front_ms(&self) -> Option<Millis> {
        self.state.lock().fronts.latest_ms()
    }

    /// The `received` time from which on the first copies of unsifted fixes lie.
    pub async fn needed_from_ms(&self, node: &HistoryNode) -> Result<Millis> {
        let settings = node.known_charter()?.settings;
        let cleared_ms = self.state.lock().fronts.cleared_ms;
        Ok(match cleared_ms {
            // A fix may have been received that long before its time.
            Some(front_ms) => front_ms.saturating_sub(settings.ahead_ms_max),
            None => self.log.keep_from_ms(&settings).await,
        })
    }

    /// Notes a front, and returns how far the sifting lets fixes expire.
    pub(super) async fn note_due(
        &self,
        node: &HistoryNode,
        term: u64,
        due_ms: Millis,
    ) -> Result<Millis> {
        let unsifted_from_ms = self.oldest_unsifted().await.map_or(Millis::MAX, |span| span.0);
        let now_ms = node.readers_ms();
        {
            let fronts = &mut self.state.lock().fronts;
            if fronts.term != term {
                *fronts = Fronts { term, ..Fronts::default() };
            }
            fronts.advance(now_ms, due_ms, unsifted_from_ms);
        }
        if node.disk_is_nearly_full() {
            return Ok(due_ms);
        }
        Ok(self.needed_from_ms(node).await?.min(due_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_front_waits_for_the_late_fixes_that_came_before_it_but_not_for_ever() {
        let mut fronts = Fronts::default();
        let mut cleared = |now_ms, front_ms, unsifted_from_ms| {
            fronts.advance(now_ms, front_ms, unsifted_from_ms);
            assert_eq!(fronts.latest_ms(), Some(front_ms));
            fronts.cleared_ms
        };
        assert_eq!(cleared(100, 1, 90), None);
        assert_eq!(cleared(110, 2, Millis::MAX), Some(2));
        assert_eq!(cleared(120, 3, 115), Some(2));
        assert_eq!(cleared(130, 4, 125), Some(3));
        assert_eq!(cleared(131 + DELAY_MS_MAX, 5, 125), Some(4));
    }
}
