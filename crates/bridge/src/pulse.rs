//! Whether the link to the broker lives: some byte must come between two pings.
//!
//! A ping's answer queues behind the messages, and on a slow link one of those can take longer than
//! that. The MQTT client shows neither its socket nor a packet that is still arriving. But its timer
//! and its requests each end in an event, so if it wakes and has none, the socket has moved.
//!
//! While a write is blocked the client sends no ping, so it must also wake now and then.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rumqttc::Outgoing;
use rumqttc::v5::{ConnectionError, Event, EventLoop, StateError};
use tokio::sync::Notify;
use tokio::time::sleep;

#[derive(Default)]
pub(crate) struct Pulse {
    /// Whether anything has come since the last ping.
    is_heard: bool,
}

impl Pulse {
    pub async fn next_event(&mut self, events: &mut EventLoop) -> Result<Event, ConnectionError> {
        // As long as a broker waits for a silent client.
        let sleep_max = events.options.keep_alive() * 3 / 2;
        let (event, wakes) = counting_wakes(events.poll(), sleep_max)
            .await
            .ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, "it takes no bytes"))?;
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

/// Also says how often the future was woken, apart from all else in its task. Gives it up once it
/// has not been for `sleep_max`.
async fn counting_wakes<T>(
    future: impl Future<Output = T>,
    sleep_max: Duration,
) -> Option<(T, u64)> {
    let (mut future, mut polls, polled) = (pin!(future), 0, Notify::new());
    let counted = poll_fn(|context| {
        polls += 1;
        polled.notify_one();
        future.as_mut().poll(context)
    });
    // It gives its member a waker of its own, and polls it only when that is woken.
    let mut apart = FuturesUnordered::from_iter([counted]);
    let output = loop {
        tokio::select! {
            biased;
            output = apart.next() => break output.expect("it has a member"),
            () = polled.notified() => {}
            () = sleep(sleep_max) => return None,
        }
    };
    drop(apart);
    Some((output, polls - 1))
}

#[cfg(test)]
mod tests {
    use rumqttc::v5::mqttbytes::QoS;
    use rumqttc::v5::{AsyncClient, MqttOptions};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_write_goes_on_while_it_moves() {
        let write = async {
            for _ in 0..10 {
                sleep(Duration::from_secs(14)).await;
            }
        };
        assert_eq!(counting_wakes(write, Duration::from_secs(15)).await, Some(((), 10)));
    }

    /// Whether the link is given up in this time, if its broker reads so many bytes ten times a second.
    /// One large message fills the socket, as thousands of acknowledgements do.
    async fn is_given_up(within: Duration, read_bytes: usize) -> bool {
        let broker = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let options = MqttOptions::new("a", "127.0.0.1", broker.local_addr().unwrap().port());
        let (client, mut events) = AsyncClient::new(options, 1);
        client.try_publish("t", QoS::AtMostOnce, false, vec![0; 64 << 20]).unwrap();
        tokio::spawn(async move {
            let (mut stream, _) = broker.accept().await.unwrap();
            // It accepts the connection, and asks for a ping each second.
            stream.write_all(&[0x20, 6, 0, 0, 3, 0x13, 0, 1]).await.unwrap();
            while stream.read_exact(&mut vec![0; read_bytes]).await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        });
        let mut pulse = Pulse::default();
        pulse.next_event(&mut events).await.expect("it connects");
        let ended = async { while pulse.next_event(&mut events).await.is_ok() {} };
        timeout(within, ended).await.is_ok()
    }

    #[tokio::test]
    async fn a_link_that_takes_no_bytes_is_given_up() {
        assert!(is_given_up(Duration::from_secs(20), 0).await);
    }

    /// A known issue: a writer is woken only once much of the socket's buffer is free.
    #[tokio::test]
    #[should_panic(expected = "a living link is given up")]
    async fn a_link_that_takes_few_bytes_is_kept() {
        assert!(!is_given_up(Duration::from_secs(20), 500).await, "a living link is given up");
    }
}
