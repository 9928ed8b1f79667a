//! Kafka in both directions. `journal/kafka.md` has the reasons.
//!
//! The topic is the bridge's queue, and the broker keeps its progress, so a bridge has no state of its
//! own. Any number may run with the same flags: they share the partitions, and one writes the alerts.

mod alerts;
mod backlog;
mod dating;
mod epochs;
mod fitness;
mod member;
mod offsets;
mod positions;
mod stalls;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use convoy_client::{Client, SendOptions, Sender, Start};
use krafka::auth::{AuthConfig, TlsConfig};
use krafka::consumer::{AutoOffsetReset, Consumer, ConsumerBuilder, IsolationLevel};
use krafka::error::{ErrorCode, KrafkaError};
use krafka::producer::Producer;
use krafka::{Compression, Kafka, KafkaBuilder, Record};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::member::Member;
use crate::address::{BrokerOptions, is_loopback};
use crate::record::Recorder;
use crate::{BridgeOptions, COMPLAIN_EVERY, RECONNECT_PAUSE};

/// So long a dead bridge's partitions wait for another. It is well within a slice's lateness.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIME_MAX: Duration = Duration::from_secs(10);
/// A consumer's round of fetches ends when every broker has answered, and one with no records holds its
/// answer for this long. A round takes 1 MiB from each partition.
const FETCH_WAIT: Duration = Duration::from_millis(25);
/// A whole answer must come within [`REQUEST_TIME_MAX`], or the same is asked for again. This takes under 2 Mbit/s.
const FETCH_BYTES_MAX: i32 = 2 << 20;
/// A client answers from memory who leads a partition, if it has asked within this time.
const LAYOUT_AGE_MAX: Duration = Duration::from_millis(500);
/// A group's leader deals out the other members' topics as it remembers them, however long ago that was. So a
/// member forgets each topic that it does not keep asking for.
const LAYOUT_MEMORY: Duration = LAYOUT_AGE_MAX.saturating_mul(3);

#[derive(clap::Args)]
#[command(next_help_heading = "Kafka")]
#[group(id = "kafka", conflicts_with_all =
    ["client_id", "session_s", "spool", "no_spool", "share", "unsubscribe", "vehicle_from_topic"])]
pub struct KafkaOptions {
    /// The consumer group. Its bridges share the partitions, so each cluster needs its own
    #[arg(long, value_name = "NAME")]
    pub group: Option<String>,
    /// Write refusals to this topic
    #[arg(long, value_name = "TOPIC", conflicts_with = "refusals", requires = "group")]
    pub dead_letters: Option<String>,
    /// Write the cluster's alert feed to this topic
    #[arg(long, value_name = "TOPIC", requires = "group")]
    pub alerts_topic: Option<String>,
    /// If the group has written no alerts yet, begin with new ones, and not with the oldest retained
    #[arg(long, requires = "alerts_topic")]
    pub alerts_from_now: bool,
    /// How --broker-user logs in [default: scram-sha-512]
    #[arg(long, value_name = "MECHANISM", requires_all = ["broker_user", "group"])]
    pub sasl: Option<Mechanism>,
    /// The bridge's own certificate (PEM), for a broker that asks for one
    #[arg(long, value_name = "FILE", requires_all = ["broker_key", "group"])]
    pub broker_cert: Option<PathBuf>,
    /// That certificate's key (PEM)
    #[arg(long, value_name = "FILE", requires = "broker_cert")]
    pub broker_key: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Mechanism {
    Plain,
    #[value(name = "scram-sha-256")]
    ScramSha256,
    #[value(name = "scram-sha-512")]
    ScramSha512,
}

impl KafkaOptions {
    fn security(&self, broker: &BrokerOptions, servers: &str, has_tls: bool) -> Result<AuthConfig> {
        let login = broker.broker_user.as_deref().zip(broker.broker_password.as_deref());
        ensure!(
            broker.broker_user.is_some() == broker.broker_password.is_some(),
            "give both --broker-user and CONVOY_BROKER_PASSWORD, or neither"
        );
        let security = match (login, self.sasl.unwrap_or(Mechanism::ScramSha512)) {
            (None, _) => AuthConfig::plaintext(),
            (Some((user, word)), Mechanism::Plain) => AuthConfig::sasl_plain(user, word),
            (Some((user, word)), Mechanism::ScramSha256) => {
                AuthConfig::sasl_scram_sha256(user, word)
            }
            (Some((user, word)), Mechanism::ScramSha512) => {
                AuthConfig::sasl_scram_sha512(user, word)
            }
        };
        if !has_tls {
            let mut hosts = servers.split(',').filter_map(|it| Some(it.rsplit_once(':')?.0));
            ensure!(
                login.is_none() || hosts.all(is_loopback),
                "a password needs kafkas:// beyond loopback"
            );
            ensure!(
                broker.broker_ca.is_none() && self.broker_cert.is_none(),
                "certificates need a kafkas:// broker"
            );
            return Ok(security);
        }
        let mut tls = match &broker.broker_ca {
            Some(path) => TlsConfig::new().with_ca_cert(path.to_string_lossy()),
            None => TlsConfig::new().with_native_roots(),
        };
        if let Some((certificate, key)) = self.broker_cert.as_ref().zip(self.broker_key.as_ref()) {
            tls = tls.with_client_cert(certificate.to_string_lossy(), key.to_string_lossy());
        }
        Ok(security.with_tls(tls))
    }
}

/// Runs until it is stopped, or until a fault that no retry can mend.
pub(crate) async fn run(
    options: &BridgeOptions,
    (servers, has_tls): (&str, bool),
    cluster: Client,
    stop: &CancellationToken,
) -> Result<()> {
    let KafkaOptions { group, alerts_topic, alerts_from_now, .. } = &options.kafka;
    let group = group.as_deref().unwrap_or_default();
    ensure!(!group.is_empty(), "Kafka needs --group, which no other cluster's bridges may share");
    let written = Vec::from_iter(alerts_topic.iter().chain(&options.kafka.dead_letters));
    let topics = &options.topics.topics;
    ensure!(!written.iter().any(|it| topics.contains(it)), "a bridge cannot write to its --topic");
    let security = options.kafka.security(&options.broker, servers, has_tls)?;
    let mut recorder = Recorder::open(options.refusals.as_deref())?;
    let all_topics = Vec::from_iter(topics.iter().chain(written));
    // A broker answers a connection's requests in order, and holds a join until the group is whole. On
    // a shared connection, one group's rebalance would stop the other's heartbeats.
    let plain = || Kafka::builder(servers).security(security.clone());
    let connect = |builder| connect(builder, &all_topics);
    let connect = persist(async || {
        let forgetful = plain().metadata_topic_cache_ttl(Some(LAYOUT_MEMORY));
        Ok((connect(forgetful).await?, connect(plain()).await?, connect(plain()).await?))
    });
    let Some((kafka, for_gaps, for_alerts)) =
        stop.run_until_cancelled(connect).await.transpose()?
    else {
        return Ok(());
    };
    tracing::info!("connected to Kafka");

    let (answered, receipts) = tokio::sync::mpsc::unbounded_channel();
    let observe = move |receipt| _ = answered.send(receipt);
    let sender = (!topics.is_empty())
        .then(|| Sender::observed(cluster.clone(), SendOptions::default(), observe));
    let of_gaps = reader(for_gaps.consumer_without_group()).await?;
    let fit = watch::Sender::new(true);
    let reader = Member::new(kafka, fit.subscribe(), group.into()).await?;
    let writer = Member::new(for_alerts, fit.subscribe(), format!("{group}.alerts")).await?;
    let read = async {
        let Some(sender) = &sender else { return std::future::pending().await };
        positions::read((&reader, &of_gaps), options, (&cluster, sender, receipts), &mut recorder)
            .await
    };
    let write = async {
        let Some(topic) = alerts_topic else { return std::future::pending().await };
        let first = if *alerts_from_now { Start::Now } else { Start::Oldest };
        alerts::write(&writer, topic, &cluster, first).await
    };
    let judge = fitness::judge((&cluster, sender.as_ref()), alerts_topic.is_some(), &fit);
    let all = async { tokio::try_join!(read, write, judge) };
    let ended = stop.run_until_cancelled(all).await;
    tokio::join!(reader.leave(), writer.leave());
    if let Some(tally) = sender.map(|it| it.tally()) {
        tracing::info!("{}", crate::summary(&tally, recorder.count() + tally.kept));
    }
    ended.transpose().map(drop)
}

/// Connects, and waits until the topics exist.
async fn connect(builder: KafkaBuilder, topics: &[&String]) -> krafka::Result<Kafka> {
    let builder = builder.client_id("convoy-bridge").metadata_max_age(LAYOUT_AGE_MAX);
    let kafka = builder.request_timeout(REQUEST_TIME_MAX).connect().await?;
    let known = kafka.admin().list_topics(Default::default()).await?;
    if let Some(topic) = topics.iter().find(|it| !known.contains(it)) {
        return Err(KrafkaError::unknown_topic(*topic));
    }
    Ok(kafka)
}

/// A consumer that commits only when it is told to. It joins its group once it subscribes.
async fn reader(builder: ConsumerBuilder) -> krafka::Result<Consumer> {
    builder
        .enable_auto_commit(false)
        .auto_offset_reset(AutoOffsetReset::Earliest)
        .isolation_level(IsolationLevel::ReadCommitted)
        .session_timeout(SESSION_TIMEOUT)
        .heartbeat_interval(SESSION_TIMEOUT / 10)
        .fetch_max_wait(FETCH_WAIT)
        .fetch_max_bytes(FETCH_BYTES_MAX)
        .max_poll_records(positions::POLL_RECORDS)
        .max_buffered_records(50 * positions::POLL_RECORDS)
        .metrics_push(false)
        .build()
        .await
}

/// It is idempotent, and waits for all the replicas that are in sync.
async fn producer(kafka: &Kafka) -> Result<Producer> {
    let build =
        async || kafka.producer().compression(Compression::Lz4).metrics_push(false).build().await;
    persist(build).await
}

/// Writes records in order, and waits until the brokers have them all. After a failure it repeats them all.
async fn publish(producer: &Producer, records: &[Record]) -> Result<()> {
    let attempt = async || {
        let mut deliveries = Vec::with_capacity(records.len());
        for record in records {
            deliveries.push(producer.enqueue(record.clone()).await?);
        }
        for delivery in deliveries {
            let _ = delivery.await?;
        }
        Ok(())
    };
    persist(attempt).await
}

/// Repeats a call until it succeeds, or fails for good.
async fn persist<T>(call: impl AsyncFn() -> krafka::Result<T>) -> Result<T> {
    let mut patience = Patience::default();
    loop {
        if let Some(value) = patience.bear(call().await).await? {
            return Ok(value);
        }
    }
}

/// Tells of the faults that may pass, without filling the log.
#[derive(Default)]
struct Patience {
    complained_at: Option<Instant>,
}

impl Patience {
    /// After a fault that may pass, it pauses and gives `None`.
    async fn bear<T>(&mut self, outcome: krafka::Result<T>) -> Result<Option<T>> {
        let error = match outcome {
            Ok(value) => return Ok(Some(value)),
            Err(error) => error,
        };
        ensure!(!is_final(&error), "Kafka: {error}");
        self.complain(error);
        sleep(RECONNECT_PAUSE / 4).await;
        Ok(None)
    }

    fn complain(&mut self, fault: impl std::fmt::Display) {
        if self.complained_at.is_none_or(|at| at.elapsed() >= COMPLAIN_EVERY) {
            self.complained_at = Some(Instant::now());
            tracing::info!("waiting for Kafka: {fault}");
        }
    }
}

fn is_final(error: &KrafkaError) -> bool {
    use ErrorCode::{GroupAuthorizationFailed, MessageTooLarge, TopicAuthorizationFailed};
    error.is_fatal()
        || matches!(
            error,
            KrafkaError::Config { .. }
                | KrafkaError::Broker {
                    code: TopicAuthorizationFailed | GroupAuthorizationFailed | MessageTooLarge,
                    ..
                }
        )
}
