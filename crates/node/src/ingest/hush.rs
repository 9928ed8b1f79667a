//! Around each close, a large cluster's gateways send on a long beat.
//!
//! Every gateway calls every shard on each beat, and those messages keep the slowest of many
//! machines nearly busy. Each stage of a slice waits for that machine. So while a slice is worked
//! out and read, fixes travel in few, large batches, and their answers take up to a beat longer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use convoy_core::{Millis, Slice};
use convoy_service::Charter;

use crate::Node;
use crate::clock::real_span;

const BEAT_MS: Millis = 200;
/// The hush lasts for this long on each side of a close, or for a tenth of a slice if that is less.
const REACH_MS: Millis = 1_000;
/// While the slice is not published, it lasts up to this many times as long after the close.
const LATE_REACHES: Millis = 3;

impl Node {
    /// The wait for the next long beat, during a hush. One beat comes `lead_ms` before the close.
    pub(super) fn hush(&self, lead_ms: Millis) -> Option<Duration> {
        let view = self.view().ok().filter(|view| !view.is_small())?;
        let charter = view.topology.charter.as_ref()?;
        let published = self.meters.published.load(Relaxed);
        until_beat(charter, published, lead_ms, charter.clock_ms(self.guessed_wall_ms()))
    }
}

fn until_beat(
    charter: &Charter,
    published: Slice,
    lead_ms: Millis,
    now_ms: Millis,
) -> Option<Duration> {
    let (settings, speed) = (&charter.settings, Millis::from(charter.clock_speed));
    let (beat_ms, reach_ms) = (BEAT_MS * speed, (REACH_MS * speed).min(settings.slice_ms / 10));
    let slice = settings.closed_at(now_ms + reach_ms);
    let since_ms = now_ms - settings.close_of(slice);
    let is_near = since_ms < reach_ms * if published < slice { LATE_REACHES } else { 1 };
    // A fast clock leaves no room for a beat.
    (is_near && beat_ms <= reach_ms).then(|| {
        real_span(beat_ms - (since_ms + lead_ms * speed).rem_euclid(beat_ms), charter.clock_speed)
    })
}

#[cfg(test)]
mod tests {
    use convoy_core::Settings;

    use super::*;

    /// The waits at some times after the close of slice 9.
    fn waits<const N: usize>(
        clock_speed: u32,
        published: Slice,
        after_ms: [Millis; N],
    ) -> [Option<u128>; N] {
        let settings = Settings::default();
        let charter = Charter {
            cluster: String::new(),
            settings,
            first_slice: 0,
            clock_origin_ms: 0,
            clock_speed,
            versions: Vec::new(),
        };
        let wait = |ms| until_beat(&charter, published, 30, settings.close_of(9) + ms);
        after_ms.map(|ms| wait(ms).map(|wait| wait.as_millis()))
    }

    #[test]
    fn a_beat_comes_just_before_the_close_and_the_hush_ends_a_second_away() {
        assert_eq!(waits(1, 9, [-1_000, -31, -30, 0, 999]), [170, 1, 200, 170, 171].map(Some));
        assert_eq!(waits(1, 9, [-1_001, 1_000, 5_000]), [None; 3]);
    }

    #[test]
    fn a_late_slice_prolongs_it_but_not_for_good() {
        assert_eq!(waits(1, 8, [1_000, 2_999, 3_000]), [Some(170), Some(171), None]);
    }

    #[test]
    fn a_fast_clock_has_no_hush() {
        assert_eq!(waits(10, 8, [-100, 0, 100]), [None; 3]);
    }
}
