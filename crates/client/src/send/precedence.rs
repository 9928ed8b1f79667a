//! Lets the batches that were set aside go first, once the cluster takes them.
//!
//! They are the oldest, and have the least time left. New batches would share a slow link with them.

use tokio::sync::watch;

#[derive(Default)]
struct State {
    batches: usize,
    /// Whether the latest repeat of one of them was saved.
    are_taken: bool,
}

#[derive(Default)]
pub struct Precedence(watch::Sender<State>);

/// Counts a batch as set aside, until it is dropped.
pub struct Aside<'a>(&'a Precedence);

impl Precedence {
    pub fn set_aside(&self) -> Aside<'_> {
        self.0.send_modify(|it| (it.batches, it.are_taken) = (it.batches + 1, false));
        Aside(self)
    }

    /// Waits until a new batch may start.
    pub async fn give_way(&self) {
        self.0.subscribe().wait_for(|it| it.batches == 0 || !it.are_taken).await.ok();
    }
}

impl Aside<'_> {
    pub fn repeated(&self, is_taken: bool) {
        self.0.0.send_modify(|it| it.are_taken = is_taken);
    }
}

impl Drop for Aside<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|it| it.batches -= 1);
    }
}
