//! Delivers one batch as a good client would, and writes down every answer.
//!
//! A batch goes to one node, and to another if that one refuses or is slow. The slow request is not
//! dropped: its answer may still contradict the others. Waits grow with the batch's age and ignore
//! `Retry-After`, so that the measured stall is the cluster's and not the client's.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use convoy_core::Millis;
use convoy_formats::body::BodyFormat;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use reqwest::{Method, header};
use tokio::time::{Instant, sleep_until};

use super::Recorder;
use super::answer::{self, Exchange, Raw, Said};
use super::ledger::{Fate, SAVED, SENT_IN_TIME};
use super::row::{self, Row};
use crate::clock::real_now_ms;
use crate::promise::{Promise, STALL_MS_MAX};

const HEDGE_AFTER: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(40);
const PATIENCE: Duration = Duration::from_secs(300);
const AVOID_MS: i64 = 1_000;

/// Each row that was sent, by its index in the batch, with what was said and what that implies.
type Outcomes = Vec<(usize, Said, Fate)>;

impl Recorder {
    /// Sends rows until each has a final status. Returns whether all were saved.
    pub async fn deliver(&self, rows: Vec<Row>, format: BodyFormat) -> bool {
        let (started, started_real_ms) = (Instant::now(), real_now_ms());
        let mut fates = self.first_fates(&rows);
        let mut open = vec![true; rows.len()];
        let (timely_from_ms, mut timely_but_late) = (self.timely_from_ms(), 0);
        let mut attempts = FuturesUnordered::new();
        let (mut next_try, mut node) = (started, None);
        let mut story = format!("{} rows at {:.3}", rows.len(), jiff::Timestamp::now());
        while open.contains(&true) {
            if started.elapsed() > PATIENCE {
                let describe = || format!("a batch had no final status after {PATIENCE:?}");
                self.findings.add(Promise::Answered, describe);
                break;
            }
            tokio::select! {
                biased;
                Some((answerer, outcomes)) = attempts.next() => {
                    let outcomes: Outcomes = outcomes;
                    for (index, said, fate) in outcomes {
                        fates[index] |= fate;
                        let is_timely = rows[index].fix.time_ms >= timely_from_ms;
                        timely_but_late += u64::from(open[index] && said == Said::Late && is_timely);
                        open[index] &= matches!(said, Said::Retry | Said::Nothing);
                    }
                    let (at_ms, left) = (started.elapsed().as_millis(), open.iter().filter(|it| **it));
                    story += &format!(", +{at_ms} node {answerer} leaves {}", left.count());
                    next_try = next_try.min(Instant::now() + RETRY_AFTER + started.elapsed() / 8);
                }
                () = sleep_until(next_try) => {
                    let chosen = self.choose_node(node);
                    let indexes = (0..rows.len()).filter(|index| open[*index]).collect();
                    let attempt = self.attempt(chosen, &rows, indexes, format);
                    attempts.push(attempt.map(move |outcomes| (chosen, outcomes)));
                    story += &format!(", +{} to node {chosen}", started.elapsed().as_millis());
                    node = Some(chosen);
                    next_try = Instant::now() + HEDGE_AFTER + started.elapsed() / 4;
                }
            }
        }
        self.figures.lock().waited(started_real_ms, started.elapsed().as_millis() as i64, story);
        self.figures.lock().ended_late(started_real_ms, timely_but_late);
        while let Some((_, outcomes)) = attempts.next().await {
            outcomes.into_iter().for_each(|(index, _, fate)| fates[index] |= fate);
        }
        self.enter(&rows, &fates);
        fates.iter().all(|fate| fate & SAVED != 0)
    }

    /// Sends rows once, and returns how many were saved.
    pub async fn offer(&self, rows: Vec<Row>, format: BodyFormat) -> usize {
        let mut fates = self.first_fates(&rows);
        let indexes = (0..rows.len()).collect();
        let outcomes = self.attempt(self.choose_node(None), &rows, indexes, format).await;
        outcomes.iter().for_each(|(index, _, fate)| fates[*index] |= fate);
        self.enter(&rows, &fates);
        outcomes.iter().filter(|(_, said, _)| *said == Said::Saved).count()
    }

    /// The start of the first slice that stays open for longer than ingest may stall.
    fn timely_from_ms(&self) -> Millis {
        let after_stall_ms =
            self.clock.now_ms() + STALL_MS_MAX * self.clock.speed() + self.tolerance_ms;
        self.closing_at(after_stall_ms) * self.settings.slice_ms
    }

    fn first_fates(&self, rows: &[Row]) -> Vec<Fate> {
        let open_from_ms = (self.published() + 1) * self.settings.slice_ms;
        let fate = |row: &Row| if row.fix.time_ms >= open_from_ms { SENT_IN_TIME } else { 0 };
        rows.iter().map(fate).collect()
    }

    fn enter(&self, rows: &[Row], fates: &[Fate]) {
        let mut ledger = self.ledger.lock();
        for (row, fate) in rows.iter().zip(fates) {
            ledger.add(self.settings.slice_ms, row.vehicle.as_bytes(), &row.fix, *fate);
        }
    }

    /// The next node in turn that has not failed lately, or else just the next.
    fn choose_node(&self, failed: Option<usize>) -> usize {
        let (now_ms, count) = (real_now_ms(), self.nodes.count());
        if let Some(node) = failed {
            self.avoid_until_ms[node].store(now_ms + AVOID_MS, Relaxed);
        }
        let turn = failed.map_or_else(|| self.turn.fetch_add(1, Relaxed), |node| node + 1);
        let mut in_turn = (turn..turn + count).map(|node| node % count);
        in_turn
            .find(|node| self.avoid_until_ms[*node].load(Relaxed) < now_ms)
            .unwrap_or(turn % count)
    }

    async fn attempt(
        &self,
        node: usize,
        rows: &[Row],
        indexes: Vec<usize>,
        format: BodyFormat,
    ) -> Outcomes {
        let (content_type, body) = row::encode(format, indexes.iter().map(|index| &rows[*index]));
        let earliest_ms = self.clock.now_ms() - self.tolerance_ms;
        let raw = self.post(node, content_type, body).await;
        let latest_ms = self.clock.now_ms() + self.tolerance_ms;
        let url = self.nodes.url(node);
        let raw = raw.map_err(|error| self.figures.lock().last_silence = format!("{error:?}"));
        let said = raw.ok().and_then(|raw| {
            let text =
                || format!("{url}: {} {:.300}", raw.code, String::from_utf8_lossy(&raw.body));
            let said = answer::read(&raw, indexes.len());
            said.map_err(|promise| self.findings.add(promise, text)).ok()
        });
        let said = said.unwrap_or_else(|| vec![Said::Nothing; indexes.len()]);
        self.figures.lock().heard(&said);
        let exchange = Exchange { settings: &self.settings, url, earliest_ms, latest_ms };
        let judge =
            |(index, said)| (index, said, exchange.judge(&rows[index], said, &self.findings));
        indexes.into_iter().zip(said).map(judge).collect()
    }

    async fn post(&self, node: usize, kind: &str, body: bytes::Bytes) -> reqwest::Result<Raw> {
        let request = self.nodes.request(Method::POST, node, "/v1/positions");
        let request = request.header(header::CONTENT_TYPE, kind).timeout(ANSWER_TIMEOUT);
        let answer = request.body(body).send().await?;
        let retry_after = answer.headers().get(header::RETRY_AFTER);
        let retry_after_s = retry_after.and_then(|value| value.to_str().ok()?.parse().ok());
        Ok(Raw { code: answer.status().as_u16(), retry_after_s, body: answer.bytes().await? })
    }
}
