//! The sender in the cluster simulation, beside its usual clients and under its random faults.

use std::collections::BTreeSet;
use std::sync::Arc;

use convoy_client::{ClientError, Event, Line, Receipt, Rows, SendOptions, Sender, Transport};
use convoy_core::{Fix, Point, Verdict};
use convoy_service::stream::{Answer, BEAT, NodeState, Notice};
use convoy_service::{Code, IngestAnswer, Refusal, Service};
use convoy_simulation::cluster::Cluster;
use convoy_simulation::traffic::{self, Clients, Record};
use convoy_simulation::{faults, promises, runner, seconds};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{interval, sleep};

const VEHICLES: i32 = 40;

/// A node that has crashed or stopped falls silent, with no word to its senders.
#[derive(Clone)]
struct Nodes {
    cluster: Arc<Cluster>,
    record: Arc<Mutex<Record>>,
}

impl Nodes {
    fn note(&self, rows: &Rows, verdicts: &[Verdict]) {
        let answered_ms = self.cluster.now_ms();
        let answers = rows.iter().zip(verdicts).map(|((vehicle, fix, _), &verdict)| {
            traffic::Answer { vehicle: vehicle.into(), fix, verdict, answered_ms }
        });
        self.record.lock().answers.extend(answers);
    }

    async fn answer(&self, node: &dyn Service, frame: u64, rows: Arc<Rows>) -> Notice {
        // It may be saved, even if it is never answered.
        self.note(&rows, &vec![Verdict::Retry; rows.len()]);
        let (ingested, mut answer) =
            (node.ingest("", rows.fixes().clone()).await, IngestAnswer::default());
        self.note(&rows, &ingested.verdicts);
        for (index, verdict) in ingested.verdicts.iter().enumerate() {
            let code = match verdict {
                Verdict::Saved | Verdict::Repeat => None,
                Verdict::Retry => {
                    Some(ingested.retry_cause.as_ref().map_or(Code::Other, |it| it.code()))
                }
                Verdict::Deferred => Some(Code::Deferred),
                Verdict::Kept => Some(Code::Closed),
                _ => panic!("a good row is {verdict:?}"),
            };
            answer.saved += usize::from(code.is_none());
            answer.refused.extend(code.map(|code| Refusal::new(index, code, String::new())));
        }
        let shards = Vec::from_iter(rows.iter().map(|(vehicle, ..)| node.shard_of(vehicle)));
        Notice::Answer(Answer::new(frame, answer, |index| shards[index]))
    }

    async fn connect(self, index: usize, Line { mut frames, report, .. }: Line) -> ClientError {
        let Some(node) = self.cluster.node(index) else {
            return ClientError::unanswered("a node", "connection refused");
        };
        report(Event::Opened { is_stream: true, state: NodeState::of(&*node) });
        let (mut saving, mut beats, mut count) = (FuturesUnordered::new(), interval(BEAT), 0);
        loop {
            let notice = tokio::select! {
                biased;
                _ = beats.tick() => Notice::State(NodeState::of(&*node)),
                Some(answer) = saving.next() => answer,
                Some(rows) = frames.recv() => {
                    saving.push(self.answer(&*node, count, rows));
                    count += 1;
                    Notice::Received(count)
                }
            };
            if !self.cluster.node(index).is_some_and(|now| Arc::ptr_eq(&now, &node)) {
                break;
            }
            report(Event::Notice(notice));
        }
        drop(saving);
        drop(node);
        std::future::pending().await
    }
}

impl Transport for Nodes {
    fn urls(&self) -> Vec<String> {
        vec!["a node".into(); self.cluster.servers.len()]
    }

    fn dial(&self, node: usize, _: SendOptions, line: Line) -> BoxFuture<'static, ClientError> {
        self.clone().connect(node, line).boxed()
    }
}

/// Sends while `trouble` lasts, checks the promises and that each row was settled once, and gives
/// how many were late.
async fn send_through(seed: u64, trouble: impl AsyncFnOnce(&Cluster)) -> u64 {
    let cluster = Cluster::found(seed, 3 + 2 * (seed as usize % 2)).await;
    let (clients, settled) =
        (Clients::start(&cluster, seed), Arc::new(Mutex::new(BTreeSet::new())));
    let (nodes, seen) =
        (Nodes { cluster: cluster.clone(), record: clients.record.clone() }, settled.clone());
    let observe = move |receipt: Receipt| {
        for (&tag, fate) in receipt.rows.tags().iter().zip(receipt.fates()) {
            assert!(
                fate.is_some_and(|it| it.is_retry()) || seen.lock().insert(tag),
                "it is settled twice"
            );
        }
    };
    let (sender, mut count) = (Sender::observed(nodes, SendOptions::default(), observe), 0);
    let feed = async {
        loop {
            let mut rows = Rows::default();
            for vehicle in 0..VEHICLES {
                let point =
                    Point { lat_e7: 400_000_000 + 1_000_000 * vehicle, lon_e7: 100_000_000 };
                rows.push(
                    format!("sent{vehicle}").as_bytes(),
                    &Fix::new(cluster.now_ms(), point),
                    count,
                );
                count += 1;
            }
            sender.offer(rows).unwrap();
            sleep(seconds(0.5)).await;
        }
    };
    tokio::select! {
        biased;
        () = trouble(&cluster) => {}
        () = feed => {}
    }
    cluster.heal().await;
    sender.finish().await.unwrap();
    assert!(settled.lock().iter().copied().eq(0..count), "a row is given up");
    promises::check(&cluster, clients).await;
    sender.tally().late
}

#[test]
fn no_row_is_given_up_under_any_faults() {
    runner::run_all(0..8, async |seed| {
        send_through(seed, async |cluster| faults::inflict(cluster, seed, seconds(45.0)).await)
            .await
    });
}

#[test]
fn no_row_is_late_while_one_machine_at_a_time_fails() {
    runner::run_all(0..8, async |seed| {
        let late =
            send_through(seed, async |cluster| faults::inflict_singly(cluster, seed, 4).await);
        assert_eq!(late.await, 0);
    });
}
