//! Writes the alert feed to a topic, in order and at least once.
//!
//! The bridges form a second consumer group on that topic, which reads nothing. The member that is
//! given partition 0 writes, and commits the last slice that it has written as that partition's offset.
//! Not every broker keeps an offset's metadata.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use convoy_client::{AlertPage, AlertQuery, Client, ClientError, Start};
use convoy_service::wire::{Cursor, Reset, WAY_ON};
use krafka::Record;
use krafka::consumer::{OffsetAndMetadata, TopicPartition};
use krafka::producer::Producer;
use serde_json::{Map, Value};
use tokio::sync::watch;
use tokio::time::sleep;

use super::member::Member;
use super::{Patience, persist, producer, publish};
use crate::RECONNECT_PAUSE;

const FEED_WAIT: Duration = Duration::from_secs(10);
/// A broker takes 1 MiB by default.
const EVENT_BYTES_MAX: usize = 900_000;

pub async fn write(
    member: &Member,
    topic: &str,
    cluster: &Client,
    first: Start,
) -> Result<Infallible> {
    let (producer, topics) = (producer(&member.kafka).await?, [topic.to_owned()]);
    let (chosen, mut is_chosen) = watch::channel(false);
    let write_while_chosen = async {
        loop {
            is_chosen.wait_for(|it| *it).await?;
            tokio::select! {
                ended = copy((member, &producer), topic, cluster, first) => return ended,
                _ = is_chosen.changed() => {}
            }
        }
    };
    tokio::select! {
        ended = member.attend(&topics) => ended,
        ended = stand_by(member, topic, &chosen) => ended,
        ended = write_while_chosen => ended,
    }
}

/// Stays in the group, and tells whether this member is the one to write.
async fn stand_by(
    member: &Member,
    topic: &str,
    chosen: &watch::Sender<bool>,
) -> Result<Infallible> {
    let mut patience = Patience::default();
    loop {
        let consumer = member.consumer();
        let partitions = consumer.assignment().await.remove(topic).unwrap_or_default();
        consumer.pause(topic, &partitions).await;
        let is_chosen = partitions.contains(&0);
        chosen.send_if_modified(|was| std::mem::replace(was, is_chosen) != is_chosen);
        patience.bear(member.poll(RECONNECT_PAUSE).await).await?;
    }
}

async fn copy(
    (member, producer): (&Member, &Producer),
    topic: &str,
    cluster: &Client,
    first: Start,
) -> Result<Infallible> {
    let committed = persist(async || member.committed(&[(topic, 0)]).await).await?;
    let slice = committed.into_values().find(|it| *it > 0);
    let (cursor, partition) = (slice.map(Cursor::after_slice), TopicPartition::new(topic, 0));
    let after = cursor.map_or(String::new(), |cursor| format!(", after {cursor}"));
    tracing::info!("writing alerts to {topic}{after}");
    let start = cursor.map_or(first, Start::After);
    let (mut query, mut patience) =
        (AlertQuery { start, triage: true, ..AlertQuery::default() }, Patience::default());
    loop {
        let page = next_page(cluster, &mut query).await?;
        publish(producer, &records(producer, topic, &page).await?).await?;
        let place = OffsetAndMetadata::new(page.next.through());
        // If this fails, the next page's commit covers it.
        patience.bear(member.consumer().commit_offsets([(&partition, place)]).await).await?;
    }
}

/// Waits out a fault that may pass, and goes on past a file that the cluster has lost.
async fn next_page(cluster: &Client, query: &mut AlertQuery) -> Result<AlertPage> {
    loop {
        let error = match cluster.alerts(query, FEED_WAIT).await {
            Ok(page) => return Ok(page),
            Err(error) => error,
        };
        if error.is_retryable() {
            tracing::info!("waiting for the cluster's alerts: {error}");
            sleep(RECONNECT_PAUSE).await;
        } else if let Some(start) = way_on(&error).filter(|it| *it != query.start) {
            tracing::info!("passing over alerts that are lost: {error}");
            query.start = start;
        } else {
            return Err(error).context("cannot read the alerts");
        }
    }
}

/// Where a refusal says that the feed goes on.
fn way_on(error: &ClientError) -> Option<Start> {
    let ClientError::Refused { message, .. } = error else { return None };
    Some(Start::After(message.rsplit_once(WAY_ON)?.1.parse().ok()?))
}

#[derive(serde::Deserialize)]
struct Named {
    id: String,
    r#type: String,
}

/// A reset bears on every incident, so each partition gets it.
async fn records(producer: &Producer, topic: &str, page: &AlertPage) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for event in page.events() {
        let named: Named = serde_json::from_str(event)?;
        let record = record(topic, named.id, event)?;
        if named.r#type == Reset::TYPE {
            let partitions = persist(async || producer.partitions_for(topic).await).await?;
            records.extend(partitions.iter().map(|it| record.clone().partition(it.partition)));
        } else {
            records.push(record);
        }
    }
    Ok(records)
}

/// The key is the incident's ID, so its events stay in one partition, in order.
fn record(topic: &str, id: String, event: &str) -> Result<Record> {
    if event.len() <= EVENT_BYTES_MAX {
        return Ok(Record::new(topic, event.to_owned()).key(id));
    }
    let mut fields: Map<String, Value> = serde_json::from_str(event)?;
    fields.values_mut().filter_map(Value::as_array_mut).for_each(|list| list.truncate(1_000));
    fields.insert("abridged".into(), true.into());
    Ok(Record::new(topic, serde_json::to_vec(&fields)?).key(id))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use convoy_client::ConnectArgs;
    use serde_json::json;

    use super::*;

    /// A node that serves the feed after slice 9, and refuses all other cursors for this cause.
    fn node(cause: &'static str) -> Client {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let wanted = format!("after={}&", Cursor::after_slice(9));
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = String::from_iter(lines.take_while(|it| !it.is_empty()));
                let next = json!(Cursor::after_slice(12));
                let (status, body) = match head.contains(&wanted) {
                    true => (
                        200,
                        format!(
                            r#"{{"events":[],"next":{next},"published":12,"published_slice_end":""}}"#
                        ),
                    ),
                    false => (409, json!({"error": cause}).to_string()),
                };
                let head = format!("connection: close\r\ncontent-length: {}", body.len());
                write!(stream, "HTTP/1.1 {status} \r\n{head}\r\n\r\n{body}").ok();
            }
        });
        ConnectArgs::of_urls([url]).connect().unwrap()
    }

    #[tokio::test]
    async fn only_a_refusal_that_names_a_way_on_is_passed() {
        let read = async |cause| next_page(&node(cause), &mut AlertQuery::after_slice(3)).await;
        let page = read("a file is lost; read on after slice 9").await.unwrap();
        assert_eq!(page.next, Cursor::after_slice(12));
        assert!(read("a file is lost; read on after slice 5").await.is_err());
        assert!(read("slice 4 has expired").await.is_err());
    }

    #[test]
    fn an_event_that_no_broker_would_take_is_abridged() {
        let event = json!({"id": "1-a", "size": 99_000, "vehicles": vec!["truck-12345"; 99_000]});
        let record = record("t", "1-a".into(), &event.to_string()).unwrap();
        let sent: Value = serde_json::from_str(record.value_str().unwrap()).unwrap();
        assert_eq!((record.key_str(), &sent["size"]), (Some("1-a"), &event["size"]));
        assert!(sent["abridged"] == true && record.estimated_size() < EVENT_BYTES_MAX);
    }
}
