//! A bound on the large answers that the kernel keeps for dropped senders.

use tokio::time::sleep;

use super::Places;
use super::socket::{LAST_BYTES_MAX, LAST_BYTES_TIME};

/// An answer up to this size is never refused: in overload every sender of a usual batch has one.
const USUAL_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone)]
pub struct Leftovers(Places);

impl Leftovers {
    /// There is always room for one answer.
    pub fn new(bytes: usize) -> Self {
        Self(Places::new(bytes.max(LAST_BYTES_MAX as usize), "bytes of untaken answers"))
    }

    /// Whether the kernel may be given an answer of this length. Nobody tells when a closed
    /// connection's bytes are gone, so they count for as long as the kernel waits for its client.
    pub fn admit(&self, bytes: u64) -> bool {
        if bytes <= USUAL_BYTES_MAX {
            return true;
        }
        let mut share = self.0.open(None);
        let has_room = share.grow(bytes.min(LAST_BYTES_MAX.into()) as usize).is_ok();
        if has_room {
            tokio::spawn(async move {
                sleep(LAST_BYTES_TIME).await;
                drop(share);
            });
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_answers_count_while_the_kernel_may_keep_them_and_usual_ones_always_pass() {
        let leftovers = Leftovers::new(6 << 20);
        let admitted = [9, 2, 2, 1].map(|mib| leftovers.admit(mib << 20));
        assert_eq!(admitted, [true, true, false, true]);
        sleep(LAST_BYTES_TIME / 2).await;
        assert!(!leftovers.admit(2 << 20));
        sleep(LAST_BYTES_TIME).await;
        assert!(leftovers.admit(2 << 20));
    }
}
