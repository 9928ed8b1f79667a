//! One connection to the broker: MQTT 5 at QoS 1, with acknowledgements of the bridge's own choice.
//!
//! The link lives as long as bytes come from the broker. Reading goes on while a write is blocked, and
//! pings go between the acknowledgements. So a slow uplink yields answers, whatever buffers it has.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use anyhow::anyhow;
use bytes::BytesMut;
use rumqttc::v5::mqttbytes::v5::{
    ConnAck, ConnectReturnCode, DisconnectReasonCode, Packet, PingReq, PubAck, Subscribe,
    SubscribeReasonCode, Unsubscribe,
};
use rumqttc::v5::mqttbytes::{self, QoS};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::TICK;
use super::claim::Claim;
use super::intake::Intake;
use super::window::Window;
use crate::BridgeOptions;

/// How many messages the broker may send before the first is acknowledged.
pub(crate) const WINDOW: u16 = 16_384;
pub(crate) const KEEP_ALIVE_S: u16 = 10;
const PACKETS_A_PING: usize = 128;
/// A connection that has lasted this long has no rival for its client ID.
pub(crate) const PROBATION: Duration = Duration::from_secs(10);

/// Why a connection ended.
pub(crate) enum Fault {
    Passing(String),
    /// The broker closed it in a way that fits another client taking its ID.
    Closed(String),
    /// Final, unless the bridge has been connected before.
    Certificate(anyhow::Error),
    Final(anyhow::Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Passing(error.to_string())
    }
}

/// Runs a connection until it fails.
pub(crate) async fn run(
    socket: impl AsyncRead + AsyncWrite,
    options: &BridgeOptions,
    intake: &RefCell<Intake>,
    claim: &mut Claim,
) -> Result<Infallible, Fault> {
    let ((inlet, outlet), (packets, queue)) = (tokio::io::split(socket), mpsc::unbounded_channel());
    let mut session = Session {
        options,
        intake,
        packets,
        window: Window::default(),
        keep_alive: Duration::from_secs(KEEP_ALIVE_S.into()),
        claim,
        has_warned: false,
        sent: 0,
        unanswered: VecDeque::new(),
    };
    session.send(options.broker.login());
    tokio::select! {
        biased;
        ended = session.read(inlet) => ended,
        never = write(outlet, queue) => match never {},
    }
}

async fn write(
    mut outlet: impl AsyncWrite + Unpin,
    mut queue: mpsc::UnboundedReceiver<Packet>,
) -> Infallible {
    let (mut packets, mut bytes) = (Vec::new(), BytesMut::new());
    while queue.recv_many(&mut packets, PACKETS_A_PING).await > 0 {
        for packet in packets.drain(..) {
            packet.write(&mut bytes, None).expect("it is within the protocol's limits");
        }
        if outlet.write_all_buf(&mut bytes).await.is_err() || outlet.flush().await.is_err() {
            break;
        }
    }
    // The reader finds the end too, and first whatever the broker said about it.
    std::future::pending().await
}

struct Session<'a> {
    options: &'a BridgeOptions,
    intake: &'a RefCell<Intake>,
    packets: mpsc::UnboundedSender<Packet>,
    window: Window,
    keep_alive: Duration,
    claim: &'a mut Claim,
    has_warned: bool,
    /// Counts the packets, but for the pings between them.
    sent: usize,
    unanswered: VecDeque<Ping>,
}

/// What the answer to a ping shows, besides that the link lives.
enum Ping {
    /// Nothing more. It went between acknowledgements.
    Between,
    /// The connection is seconds old, so the broker has sent again all that it will.
    Timed,
}

impl Session<'_> {
    fn send(&mut self, packet: Packet) {
        self.packets.send(packet).ok();
        self.sent += 1;
        if self.sent.is_multiple_of(PACKETS_A_PING) {
            self.ping(Ping::Between);
        }
    }

    fn ping(&mut self, ping: Ping) {
        self.packets.send(Packet::PingReq(PingReq)).ok();
        self.unanswered.push_back(ping);
    }

    fn acknowledge(&mut self, numbers: Vec<u16>, intake: &mut Intake) {
        intake.deliveries.forget(numbers.iter().copied());
        numbers.into_iter().for_each(|it| self.send(Packet::PubAck(PubAck::new(it, None))));
    }

    async fn read(&mut self, mut inlet: impl AsyncRead + Unpin) -> Result<Infallible, Fault> {
        let (mut bytes, mut ticks) = (BytesMut::new(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut heard_at, mut pinged_at) = (Instant::now(), Instant::now());
        let mut settled = self.intake.borrow().watch();
        loop {
            let has_room = self.window.has_room() && self.intake.borrow().sender.has_room();
            if !has_room {
                heard_at = Instant::now();
            }
            bytes.reserve(16 << 10);
            // The last branch, so that bytes which came while this process was paused count.
            let silence_left = (self.keep_alive * 3 / 2).saturating_sub(heard_at.elapsed());
            let is_tick = tokio::select! {
                biased;
                _ = ticks.tick() => true,
                _ = settled.changed() => false,
                read = timeout(silence_left, inlet.read_buf(&mut bytes)), if has_room => {
                    match read.map_err(|_| Fault::Passing("the broker is silent".into()))? {
                        Ok(0) => return Err(Fault::Closed("the broker has closed it".into())),
                        Err(error) => return Err(Fault::Closed(error.to_string())),
                        Ok(_) => heard_at = Instant::now(),
                    }
                    self.take_all(&mut bytes)?;
                    false
                }
            };
            if self.claim.is_connected() && pinged_at.elapsed() >= self.keep_alive / 2 {
                pinged_at = Instant::now();
                self.ping(Ping::Timed);
            }
            let intake = &mut *self.intake.borrow_mut();
            if !self.claim.is_held(Instant::now()) {
                intake.flush().map_err(Fault::Final)?;
                continue;
            }
            let is_sure = self.claim.has_lasted(PROBATION, Instant::now());
            let released = self.window.release(intake, is_tick, is_sure).map_err(Fault::Final)?;
            self.acknowledge(released, intake);
        }
    }

    fn take_all(&mut self, bytes: &mut BytesMut) -> Result<(), Fault> {
        // A CONNACK with no properties is that of an older protocol.
        if !self.claim.is_connected() && bytes.starts_with(&[0x20, 2]) {
            return Err(Fault::Final(anyhow!("the broker does not speak MQTT 5")));
        }
        loop {
            match Packet::read(bytes, None) {
                Ok(packet) => self.take(packet)?,
                Err(mqttbytes::Error::InsufficientBytes(_)) => return Ok(()),
                Err(error) => return Err(Fault::Passing(error.to_string())),
            }
        }
    }

    fn take(&mut self, packet: Packet) -> Result<(), Fault> {
        let topics = &self.options.topics;
        match packet {
            Packet::ConnAck(answer) => self.begin(answer)?,
            Packet::SubAck(answer) => {
                for (topic, code) in topics.wanted().zip(answer.return_codes) {
                    if code != SubscribeReasonCode::Success(QoS::AtLeastOnce) {
                        let error =
                            anyhow!("the broker does not grant QoS 1 on {topic:?}: {code:?}");
                        return Err(Fault::Final(error));
                    }
                }
                self.intake.borrow_mut().deliveries.subscribe();
                tracing::info!("subscribed to {}", Vec::from_iter(topics.wanted()).join(", "));
            }
            Packet::Publish(mut message) => {
                if message.qos == QoS::AtMostOnce && !std::mem::replace(&mut self.has_warned, true)
                {
                    tracing::info!(
                        "a message was published at QoS 0; the broker never resends those"
                    );
                }
                let is_wanted = topics.covers(&message.topic);
                let serial = is_wanted.then(|| self.intake.borrow_mut().take(&mut message));
                self.window.add(message, serial);
            }
            Packet::PingResp(_) => {
                if let Some(Ping::Timed) = self.unanswered.pop_front() {
                    self.intake.borrow_mut().deliveries.end_resending();
                }
            }
            Packet::Disconnect(notice) => {
                let cause = format!("the broker has closed it: {:?}", notice.reason_code);
                let is_evicted = notice.reason_code == DisconnectReasonCode::SessionTakenOver;
                return Err(if is_evicted { Fault::Closed(cause) } else { Fault::Passing(cause) });
            }
            _ => {}
        }
        Ok(())
    }

    fn begin(
        &mut self,
        ConnAck { session_present, code, properties }: ConnAck,
    ) -> Result<(), Fault> {
        use ConnectReturnCode::*;
        let refusal = format!("the broker refused the connection: {code:?}");
        match code {
            Success => self.claim.connect(!session_present, Instant::now()),
            BadUserNamePassword
            | NotAuthorized
            | Banned
            | BadAuthenticationMethod
            | ClientIdentifierNotValid
            | UnsupportedProtocolVersion => {
                return Err(Fault::Final(anyhow!(refusal)));
            }
            _ => return Err(Fault::Passing(refusal)),
        }
        self.intake.borrow_mut().deliveries.connect(session_present);
        let session = if session_present { "resuming its session" } else { "with a new session" };
        tracing::info!("connected to the broker, {session}");
        if let Some(properties) = properties {
            // With 0 the broker needs no pings, but the bridge does.
            if let Some(seconds @ 1..KEEP_ALIVE_S) = properties.server_keep_alive {
                self.keep_alive = Duration::from_secs(seconds.into());
            }
            let asked_s = self.options.broker.session_s;
            if let Some(seconds) = properties.session_expiry_interval.filter(|it| *it < asked_s) {
                tracing::info!(
                    "the broker lets the session expire after {seconds} s, not the {asked_s} of \
                     --session-s; it drops the bridge's messages after a longer absence"
                );
            }
        }
        // In this order, so that no message falls between an old filter and a new one.
        let subscribe = Subscribe::new_many(self.options.topics.subscriptions(), None);
        self.send(Packet::Subscribe(Subscribe { pkid: 1, ..subscribe }));
        let filters = Vec::from_iter(self.options.topics.unwanted().map(String::from));
        if !filters.is_empty() {
            self.send(Packet::Unsubscribe(Unsubscribe { pkid: 2, filters, properties: None }));
        }
        Ok(())
    }
}
