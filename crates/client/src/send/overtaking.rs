//! Tells a frame that is stuck with one node from a frame on a slow link, or at a busy cluster.
//!
//! Those two delay all frames. So a frame is *overtaken* only once another has been confirmed that set out
//! well after it: later by more than the other connections' frames have lately taken.

use std::time::Duration;

use tokio::time::Instant;

/// A request is given up by itself, and a balancer may give its repeat to the same node again.
pub const REQUEST_LEAD: Duration = Duration::from_millis(400);
/// A connection takes more with it. A living node leaves no frame unread for longer.
pub const CONNECTION_LEAD: Duration = Duration::from_millis(1_500);
/// What fits one packet crosses a link at once.
const PACKET_BYTES: usize = 1_400;
/// Frames do not share a link evenly.
const MARGIN: f64 = 2.0;

/// A frame that has just been confirmed.
#[derive(Clone, Copy)]
pub struct Overtaker {
    pub sent_at: Instant,
    pub bytes: usize,
    pub took: Duration,
}

impl Overtaker {
    /// How much of its lead over a frame may be due to its size alone. `drain` is from [`Pace::drain`].
    pub fn handicap(&self, frame_bytes: usize, drain: Duration) -> Duration {
        let times = frame_bytes as f64 / self.bytes.max(PACKET_BYTES) as f64;
        self.took.mul_f64(MARGIN * times).min(drain)
    }
}

/// The bytes a second that the link is known to carry.
#[derive(Default)]
pub struct Pace(f64);

impl Pace {
    /// A slow frame shows that the link may have narrowed.
    pub fn note(&mut self, frame: Overtaker) {
        let known = if frame.took < REQUEST_LEAD { self.0 } else { 0.0 };
        self.0 = known.max(frame.bytes as f64 / frame.took.as_secs_f64());
    }

    /// The longest that so many bytes need.
    pub fn drain(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(MARGIN * bytes as f64 / self.0.max(PACKET_BYTES as f64))
    }
}

/// The longest that frames have lately taken. Each counts for twice its time.
#[derive(Default)]
pub struct Slowest(Option<(Duration, Instant)>);

impl Slowest {
    pub fn note(&mut self, took: Duration, now: Instant) {
        if took >= self.at(now) {
            self.0 = Some((took, now));
        }
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.0.filter(|&(took, at)| now - at <= 2 * took).map_or(Duration::ZERO, |it| it.0)
    }
}
