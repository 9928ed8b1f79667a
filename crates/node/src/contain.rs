//! Keeps a panic in state that is only advice from ending the process.
//!
//! The log would repeat that panic on every copy and at every start. Saved positions and published events
//! must never be worked on in here: a copy that cannot trust those has to stop.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Tells a panic hook whether the node will deal with a panic on this thread.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Counts the panics that it has caught. Clones share the count.
#[derive(Clone, Default)]
pub struct Faults(Arc<AtomicUsize>);

impl Faults {
    /// `None` if the work panics. The caller must then drop whatever that was changing.
    pub fn contain<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let was_contained = IS_CONTAINED.replace(true);
        let outcome = catch_unwind(AssertUnwindSafe(work));
        IS_CONTAINED.set(was_contained);
        if outcome.is_err() {
            self.0.fetch_add(1, Relaxed);
        }
        outcome.ok()
    }

    pub fn count(&self) -> usize {
        self.0.load(Relaxed)
    }
}
