//! Whether the link to the broker lives: some byte must come between two pings.
//!
//! A ping's answer queues behind the messages, and on a slow link one of those can take longer than
//! that. The MQTT client shows neither its socket nor a packet that is still arriving. But its timer
//! and its requests each end in an event, so if it wakes and has none, the socket has moved.

use std::future::poll_fn;
use std::pin::pin;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rumqttc::Outgoing;
use rumqttc::v5::{ConnectionError, Event, EventLoop, StateError};

#[derive(Default)]
pub(crate) struct Pulse {
    /// Whether anything has come since the last ping.
    is_heard: bool,
}

impl Pulse {
    pub async fn next_event(&mut self, events: &mut EventLoop) -> Result<Event, ConnectionError> {
        let (event, wakes) = counting_wakes(events.poll()).await;
        let event = event?;
        self.is_heard |= wakes > 1 || matches!(event, Event::Incoming(_));
        if matches!(event, Event::Outgoing(Outgoing::PingReq)) {
            if !std::mem::take(&mut self.is_heard) {
                return Err(StateError::AwaitPingResp.into());
            }
            events.state.await_pingresp = false;
        }
        Ok(event)
    }
}

/// Also says how often the future was woken, apart from all else in its task.
async fn counting_wakes<T>(future: impl Future<Output = T>) -> (T, u64) {
    let (mut future, mut polls) = (pin!(future), 0);
    let counted = poll_fn(|context| {
        polls += 1;
        future.as_mut().poll(context)
    });
    // It gives its member a waker of its own, and polls it only when that is woken.
    let output = FuturesUnordered::from_iter([counted]).next().await;
    (output.expect("it has a member"), polls - 1)
}
