//! Long answers, made a piece at a time from data that many readers share.
//!
//! A reader holds that data only while it reads. One that stalls keeps its position and a piece or
//! two, and gets the data again if it resumes.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{Stream, stream};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::ApiError;

/// How long a reader may take over one piece before it counts as stalled.
const STALL: Duration = Duration::from_secs(2);

pub trait Pieces: Send + 'static {
    type Piece: Send;

    /// An error breaks the answer off.
    fn next(&mut self) -> impl Future<Output = Result<Option<Self::Piece>, ApiError>> + Send;

    /// Drops whatever can be fetched again.
    fn let_go(&mut self);
}

/// Nothing polls the body of a stalled reader, so a task makes the pieces.
pub fn stream<P: Pieces>(mut pieces: P) -> impl Stream<Item = Result<P::Piece, ApiError>> {
    let (sender, mut receiver) = mpsc::channel(1);
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            if timeout(STALL, sender.reserve()).await.is_err() {
                pieces.let_go();
            }
            let Ok(room) = sender.reserve().await else { return };
            match pieces.next().await {
                Ok(Some(piece)) => room.send(Ok(piece)),
                Ok(None) => return,
                Err(error) => return room.send(Err(error)),
            }
        }
    }));
    stream::poll_fn(move |context| {
        let _ends_with_the_body = &task;
        receiver.poll_recv(context)
    })
}

/// What has left a cache, but may still be held by slow readers.
pub struct Evicted<T>(Vec<Weak<T>>);

impl<T> Default for Evicted<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Evicted<T> {
    pub fn push(&mut self, value: Arc<T>) {
        self.0.retain(|held| held.strong_count() > 0);
        self.0.push(Arc::downgrade(&value));
    }

    pub fn held(&self) -> Vec<Arc<T>> {
        self.0.iter().filter_map(Weak::upgrade).collect()
    }
}
