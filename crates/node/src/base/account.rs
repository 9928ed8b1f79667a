//! What a node holds for work that can wait, and the order in which that work gives way.
//!
//! The fleet has its memory set aside when its vehicles are admitted, and timely fixes are refused only
//! once the process is at its limit. All that is counted here stops short of that:
//!
//! - A background read [reserves](Account::reserve) its bytes before it takes them, and waits its turn.
//! - Late rows cannot wait, since a copy must apply its log. They are charged until they have been filed,
//!   and leaders defer further ones while some copy [has no room](Account::has_room_for_late_rows).
//! - A checkpoint that waits to be made holds the old version of all that changes meanwhile, which is soon
//!   its whole shard. It waits when the processors are short, so late rows then leave those to it.
//!
//! `journal/late-backlog.md` has the reasons and the figures.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Late rows may always take `memory` divided by this.
pub const LATE_OWN_DIVISOR: u64 = 32;
/// They may take `memory` divided by this, while as much again is free.
pub const LATE_MOST_DIVISOR: u64 = 8;
/// To enter so many rows among the sleepers takes a core about a second, which the next alerts can spare.
const UNENTERED_ROWS_A_CORE: u64 = 1_500_000;
/// With the usual slices, a shard's tracks are next merged, and so copied, about so long after a checkpoint.
const CHECKPOINT_WAIT_MAX: Duration = Duration::from_secs(5);
/// Background reads share `memory` divided by this.
const READS_DIVISOR: u64 = 16;

/// A sum of the [`Charge`]s that are alive. Clones share it.
#[derive(Clone, Default)]
pub struct Tally(Arc<AtomicU64>);

/// Counts towards its [`Tally`] until it is dropped.
pub struct Charge(Tally, u64);

impl Tally {
    pub fn charge(&self, amount: usize) -> Charge {
        self.0.fetch_add(amount as u64, Relaxed);
        Charge(self.clone(), amount as u64)
    }

    pub fn sum(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}

pub struct Account {
    memory_bytes_max: u64,
    cores: u64,
    /// Of the late rows that anything still holds: a shard, a checkpoint, or a reader.
    pub late_bytes: Tally,
    /// Those that the table of sleepers has yet to take in. That is done once a slice, so this count
    /// sets their pace by what the processors really manage.
    pub unentered_rows: Tally,
    /// When each checkpoint that is not made yet was taken.
    checkpoints: Mutex<Vec<Weak<Instant>>>,
    reads_mib: Arc<Semaphore>,
    reads_mib_max: u32,
}

impl Account {
    pub fn new(memory_bytes_max: u64, cores: usize) -> Self {
        let reads_mib_max = ((memory_bytes_max / READS_DIVISOR) >> 20).clamp(1, 1 << 20) as u32;
        Self {
            memory_bytes_max,
            cores: cores as u64,
            late_bytes: Tally::default(),
            unentered_rows: Tally::default(),
            checkpoints: Mutex::default(),
            reads_mib: Arc::new(Semaphore::new(reads_mib_max as usize)),
            reads_mib_max,
        }
    }

    pub fn has_room_for_late_rows(&self, resident_bytes: u64) -> bool {
        let most_bytes = self.memory_bytes_max / LATE_MOST_DIVISOR;
        let bytes_max = match resident_bytes < self.memory_bytes_max - most_bytes {
            true => most_bytes,
            false => self.memory_bytes_max / LATE_OWN_DIVISOR,
        };
        let is_overdue = |taken: Arc<Instant>| taken.elapsed() > CHECKPOINT_WAIT_MAX;
        self.late_bytes.sum() < bytes_max
            && self.unentered_rows.sum() < UNENTERED_ROWS_A_CORE * self.cores
            && !self.checkpoints.lock().iter().filter_map(Weak::upgrade).any(is_overdue)
    }

    /// Counts a checkpoint as waiting until what this returns is dropped.
    pub fn note_checkpoint(&self) -> Arc<Instant> {
        let (taken, mut all) = (Arc::new(Instant::now()), self.checkpoints.lock());
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&taken));
        taken
    }

    /// Waits until a background read may take so many bytes. One that needs more than all have together
    /// runs alone. Never keep the permit while waiting for a client.
    pub async fn reserve(&self, bytes: usize) -> OwnedSemaphorePermit {
        let mib = bytes.div_ceil(1 << 20).min(self.reads_mib_max as usize) as u32;
        self.reads_mib.clone().acquire_many_owned(mib).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn late_rows_keep_only_their_own_share_of_a_node_that_is_nearly_full() {
        let account = Account::new(1_024 << 20, 1);
        let has_room = || [895, 896].map(|mib| account.has_room_for_late_rows(mib << 20));
        let own = account.late_bytes.charge(32 * MIB - 1);
        assert_eq!(has_room(), [true, true]);
        let _more = account.late_bytes.charge(1);
        assert_eq!(has_room(), [true, false]);
        let _most = account.late_bytes.charge(96 * MIB);
        assert_eq!(has_room(), [false, false]);
        drop(own);
        assert_eq!(has_room(), [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn late_rows_wait_while_the_work_that_they_bring_is_behind() {
        let account = Account::new(1_024 << 20, 2);
        let checkpoint = account.note_checkpoint();
        assert!(account.has_room_for_late_rows(0));
        tokio::time::sleep(2 * CHECKPOINT_WAIT_MAX).await;
        assert!(!account.has_room_for_late_rows(0));
        drop(checkpoint);
        let _rows = account.unentered_rows.charge(UNENTERED_ROWS_A_CORE as usize);
        assert!(account.has_room_for_late_rows(0));
        let _more = account.unentered_rows.charge(UNENTERED_ROWS_A_CORE as usize);
        assert!(!account.has_room_for_late_rows(0));
    }

    #[test]
    fn background_reads_take_turns_once_their_share_is_used() {
        let account = Account::new(1_024 << 20, 1);
        let reserve = |mib| account.reserve(mib * MIB).now_or_never();
        let two = [reserve(32).unwrap(), reserve(32).unwrap()];
        assert!(reserve(1).is_none());
        drop(two);
        assert!(reserve(5_000).is_some());
    }
}
