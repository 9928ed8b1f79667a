//! One connection to the broker: a lasting session, at-least-once delivery, manual acknowledgements.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{
    ConnectReturnCode, DisconnectReasonCode, Packet, Publish, SubscribeReasonCode,
};
use rumqttc::v5::{AsyncClient, ConnectionError, Event, EventLoop, MqttOptions, StateError};
use rumqttc::{NetworkOptions, Transport};
use tokio::sync::{Semaphore, mpsc};
use url::Url;

use crate::TopicOptions;
use crate::pulse::Pulse;

/// How many messages the broker may send before the first is acknowledged.
const WINDOW: u16 = 16_384;
/// Past this, the bridge stops reading from the broker.
const HELD_BYTES_MAX: usize = 64 << 20;
/// The protocol's own limit. With a lower one, the broker would drop larger messages in silence.
const PACKET_BYTES_MAX: u32 = 268_435_455;
const KEEP_ALIVE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Broker")]
pub struct BrokerOptions {
    /// The MQTT 5 broker: mqtt://HOST:1883, or mqtts://HOST:8883 for TLS; the port is optional
    #[arg(long, value_name = "URL")]
    pub broker: Url,
    /// Names the session in which the broker keeps messages. Each bridge needs its own
    #[arg(long, value_name = "ID", default_value = "convoy-bridge")]
    pub client_id: String,
    /// How long the broker keeps the session while the bridge is away
    #[arg(long, default_value_t = 86_400, value_parser = clap::value_parser!(u32).range(1..))]
    pub session_s: u32,
    /// The user to log in as
    #[arg(long, value_name = "NAME")]
    pub broker_user: Option<String>,
    /// That user's password
    #[arg(long, env = "CONVOY_BROKER_PASSWORD", hide_env_values = true, value_name = "PASSWORD")]
    pub broker_password: Option<String>,
    /// The broker's CA certificate (PEM), trusted instead of the system's roots
    #[arg(long, value_name = "FILE")]
    pub broker_ca: Option<PathBuf>,
}

/// Why a connection ended.
pub(crate) enum Fault {
    Passing {
        cause: String,
        was_connected: bool,
        /// Whether another client with this ID may have taken the session.
        may_be_evicted: bool,
    },
    Final(anyhow::Error),
}

impl Fault {
    pub fn last(error: impl Into<anyhow::Error>) -> Self {
        Self::Final(error.into())
    }
}

/// The side that talks to the broker.
pub(crate) struct Connection {
    events: EventLoop,
    messages: mpsc::UnboundedSender<Publish>,
    /// Bounds the bytes in `messages`.
    room: Arc<Semaphore>,
    topics: Vec<String>,
}

/// The side that takes messages and acknowledges them.
pub(crate) struct Inbox {
    client: AsyncClient,
    messages: mpsc::UnboundedReceiver<Publish>,
    room: Arc<Semaphore>,
}

impl BrokerOptions {
    /// Nothing is sent until the connection runs.
    pub(crate) fn connect(&self, topics: &TopicOptions) -> Result<(Connection, Inbox)> {
        let (client, events) = AsyncClient::new(self.mqtt_options()?, WINDOW.into());
        // In this order, so that no message falls between an old filter and a new one.
        client.try_subscribe_many(topics.subscriptions())?;
        for filter in topics.unwanted() {
            client.try_unsubscribe(filter)?;
        }
        let (sender, messages) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(HELD_BYTES_MAX));
        let connection = Connection {
            events,
            messages: sender,
            room: room.clone(),
            topics: topics.wanted().map(String::from).collect(),
        };
        Ok((connection, Inbox { client, messages, room }))
    }

    fn mqtt_options(&self) -> Result<MqttOptions> {
        const FORM: &str = "--broker must be mqtt://HOST[:PORT] or mqtts://HOST[:PORT]";
        let (url, host) = (&self.broker, self.broker.host_str().context(FORM)?);
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "{FORM}; log in with --broker-user and CONVOY_BROKER_PASSWORD"
        );
        ensure!(!self.client_id.is_empty(), "--client-id must not be empty");
        let (transport, port) = match (url.scheme(), &self.broker_ca) {
            ("mqtt", None) => (Transport::tcp(), 1883),
            ("mqtt", Some(_)) => bail!("--broker-ca needs an mqtts:// broker"),
            ("mqtts", None) => (Transport::tls_with_default_config(), 8883),
            ("mqtts", Some(path)) => {
                let pem = std::fs::read(path)
                    .with_context(|| format!("--broker-ca {}", path.display()))?;
                (Transport::tls(pem, None, None), 8883)
            }
            _ => bail!(FORM),
        };
        let mut options = MqttOptions::new(&self.client_id, host, url.port().unwrap_or(port));
        if self.broker_user.is_some() || self.broker_password.is_some() {
            let address = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
            let private = url.scheme() == "mqtts"
                || host == "localhost"
                || address.is_ok_and(|ip| ip.is_loopback());
            ensure!(
                private || self.broker_password.is_none(),
                "a password needs mqtts:// beyond loopback"
            );
            let [user, password] = [&self.broker_user, &self.broker_password]
                .map(|text| text.clone().unwrap_or_default());
            options.set_credentials(user, password);
        }
        let mut network = NetworkOptions::new();
        network.set_tcp_nodelay(true);
        options
            .set_transport(transport)
            .set_network_options(network)
            .set_keep_alive(KEEP_ALIVE)
            .set_clean_start(false)
            .set_session_expiry_interval(Some(self.session_s))
            .set_receive_maximum(Some(WINDOW))
            .set_max_packet_size(Some(PACKET_BYTES_MAX))
            .set_manual_acks(true);
        Ok(options)
    }
}

/// The room that a message takes, with something for its bookkeeping.
fn weight(message: &Publish) -> usize {
    (message.topic.len() + message.payload.len() + 256).min(HELD_BYTES_MAX)
}

impl Connection {
    pub async fn run(mut self) -> Result<Infallible, Fault> {
        let (mut connected_at, mut warned, mut pulse) = (None, false, Pulse::default());
        loop {
            let event = pulse.next_event(&mut self.events).await;
            let event = event.map_err(|error| classify(error, connected_at))?;
            match event {
                Event::Incoming(Packet::ConnAck(answer)) => {
                    connected_at = Some(Instant::now());
                    let session = if answer.session_present {
                        "resuming its session"
                    } else {
                        "with a new session"
                    };
                    eprintln!("connected to the broker, {session}");
                }
                Event::Incoming(Packet::SubAck(answer)) => {
                    for (topic, code) in self.topics.iter().zip(answer.return_codes) {
                        if code != SubscribeReasonCode::Success(QoS::AtLeastOnce) {
                            let error =
                                anyhow!("the broker does not grant QoS 1 on {topic:?}: {code:?}");
                            return Err(Fault::Final(error));
                        }
                    }
                    eprintln!("subscribed to {}", self.topics.join(", "));
                }
                Event::Incoming(Packet::Publish(message)) => {
                    if message.qos == QoS::AtMostOnce && !std::mem::replace(&mut warned, true) {
                        eprintln!(
                            "a message was published at QoS 0; the broker never resends those"
                        );
                    }
                    let room = self.room.acquire_many(weight(&message) as u32).await;
                    room.map_err(Fault::last)?.forget();
                    self.messages.send(message).map_err(Fault::last)?;
                }
                _ => {}
            }
        }
    }
}

fn classify(error: ConnectionError, connected_at: Option<Instant>) -> Fault {
    use ConnectReturnCode::*;
    match error {
        ConnectionError::ConnectionRefused(
            code @ (BadUserNamePassword
            | NotAuthorized
            | Banned
            | BadAuthenticationMethod
            | BadClientId
            | ClientIdentifierNotValid
            | RefusedProtocolVersion
            | UnsupportedProtocolVersion),
        ) => Fault::Final(anyhow!("the broker refused the connection: {code:?}")),
        error => {
            let may_be_evicted = match &error {
                ConnectionError::MqttState(StateError::ServerDisconnect {
                    reason_code, ..
                }) => *reason_code == DisconnectReasonCode::SessionTakenOver,
                // Mosquitto 2.0.11 gives no reason, but a rival bridge comes back within a second or so.
                _ => connected_at.is_some_and(|at| at.elapsed() < KEEP_ALIVE),
            };
            let was_connected = connected_at.is_some();
            Fault::Passing { cause: error.to_string(), was_connected, may_be_evicted }
        }
    }
}

impl Inbox {
    /// Waits for ever once the connection has ended.
    pub async fn next(&mut self) -> Publish {
        match self.messages.recv().await {
            Some(message) => message,
            None => std::future::pending().await,
        }
    }

    pub fn next_if_any(&mut self) -> Option<Publish> {
        self.messages.try_recv().ok()
    }

    pub async fn acknowledge(&self, messages: Vec<Publish>) -> Result<(), Fault> {
        // First, since a connection that waits for room sends nothing.
        self.room.add_permits(messages.iter().map(weight).sum());
        for message in &messages {
            self.client.ack(message).await.map_err(Fault::last)?;
        }
        Ok(())
    }
}
