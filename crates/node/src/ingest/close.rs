//! How near a close is.

use std::time::Duration;

use convoy_core::{FixBatch, Millis, Settings};

use crate::Node;
use crate::clock::real_span;

/// A fix with less time left waits for no batch. Any other leaves its gateway and its leader's queue
/// before half of this has passed.
pub const URGENT: Duration = Duration::from_millis(900);

/// The time until the first of these fixes becomes late, among those that are not late yet.
fn left_ms(settings: &Settings, fixes: &FixBatch, now_ms: Millis) -> Option<Millis> {
    let open_from_ms = settings.end_of(settings.closed_at(now_ms));
    let times_ms = fixes.iter().map(|(_, fix)| fix.time_ms);
    let first_ms = times_ms.filter(|time_ms| *time_ms >= open_from_ms).min()?;
    Some(settings.close_of(settings.slice_of(first_ms)) - now_ms)
}

impl Node {
    pub(super) fn is_urgent(&self, fixes: &FixBatch) -> bool {
        self.known_charter().is_ok_and(|charter| {
            left_ms(&charter.settings, fixes, charter.clock_ms(self.guessed_wall_ms()))
                .is_some_and(|left_ms| real_span(left_ms, charter.clock_speed) < URGENT)
        })
    }
}
