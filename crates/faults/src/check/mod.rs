//! The checker: once the faults and the load have ended, it holds the record against the cluster.

mod dispatch;
mod export;
mod incidents;
mod reference;
mod writes;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use convoy_core::Slice;
use reqwest::Method;
use serde::Serialize;
use tokio::task::block_in_place;
use tokio::time::timeout;

use self::export::{Audit, HEADER};
use self::reference::{Difference, Reference};
use crate::http::eventually;
use crate::promise::{ALERT_MS_MAX, Evidence, Promise, STALL_MS_MAX};
use crate::record::Recorder;
use crate::record::answer::Said;
use crate::record::feed::{self, Feed, Place, Style};
use crate::record::figures::{Figures, Margin};
use crate::record::ledger::Ledger;

const PATIENCE: Duration = Duration::from_secs(120);
const EXPORT_CHUNKS_AHEAD: usize = 2_000;
const EXPORT_BLOCK_BYTES: usize = 8 << 20;

pub struct Checks {
    /// The binary that has the reference.
    pub convoy: PathBuf,
    /// The nodes that should be serving.
    pub serving: Vec<usize>,
    /// How many of them to take an export from.
    pub exports: usize,
    /// The timed promises that hold under the run's faults.
    pub timed: Vec<Promise>,
    pub memory_bytes_max: Option<u64>,
}

#[derive(Serialize)]
pub struct Verdict {
    pub broken: BTreeMap<Promise, Evidence>,
    pub figures: Figures,
}

impl Verdict {
    /// For a run that broke off. It judges what the answers show without the cluster.
    pub fn of_wreck(recorder: &Recorder, error: &anyhow::Error) -> Self {
        recorder.findings.add(Promise::Recovers, || format!("{error:#}"));
        take_ledger(recorder);
        Self::of(recorder)
    }

    pub fn of(recorder: &Recorder) -> Self {
        Self { broken: recorder.findings.broken(), figures: recorder.figures.lock().clone() }
    }

    /// Whether every promise held, the timed ones aside.
    pub fn is_right(&self) -> bool {
        self.broken.keys().all(|promise| promise.is_timed())
    }

    /// The earliest, without its time.
    pub fn first_finding(&self) -> Option<String> {
        let firsts =
            self.broken.iter().flat_map(|(promise, it)| Some((it.examples.first()?, promise)));
        let (example, promise) = firsts.min()?;
        Some(format!("{promise:?}: {}", example.split_once(' ')?.1))
    }

    pub fn word(&self) -> &'static str {
        match (self.is_right(), self.broken.is_empty()) {
            (false, _) => "FAILED",
            (true, false) => "SLOW",
            (true, true) => "passed",
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures {
            exported,
            events,
            episodes,
            convoys,
            guarded,
            messages,
            messages_released,
            messages_repeated,
            ..
        } = self.figures;
        write!(out, "{}: {exported} fixes, {events} events ", self.word())?;
        write!(out, "({episodes} episodes, {convoys} scripted convoys, ")?;
        write!(out, "{guarded} scripted silences and gatherings), {}", self.figures)?;
        write!(out, "\n  {messages} webhook messages ({messages_released} released), ")?;
        write!(out, "{messages_repeated} repeats; writes {:?}, ", self.figures.writes_kept)?;
        write!(out, "answered {:?}", self.figures.write_answers)?;
        self.figures.remarks.iter().try_for_each(|remark| write!(out, "\n  {remark}"))?;
        for (name, seconds) in &self.figures.windows {
            write!(out, "\n  {name}: {}", self.figures.during(seconds.clone()))?;
        }
        write!(out, "\n  the slowest batch: {}", self.figures.longest_stall.1)?;
        let margins = Vec::from_iter(self.figures.margins.iter().map(ToString::to_string));
        if !margins.is_empty() {
            write!(out, "\n  limits: {}", margins.join(", "))?;
        }
        for (promise, Evidence { count, examples }) in &self.broken {
            write!(out, "\n  {promise:?} broken {count} times, such as:")?;
            examples.iter().try_for_each(|example| write!(out, "\n    {example}"))?;
        }
        Ok(())
    }
}

impl Checks {
    /// Waits for the load's last slice, ends the recording, and checks every promise.
    pub async fn run(&self, recorder: &Arc<Recorder>) -> Verdict {
        if let Err(error) = self.compare(recorder).await {
            recorder.findings.add(Promise::Recovers, || format!("{error:#}"));
        }
        recorder.ended.cancel();
        self.judge_figures(recorder);
        Verdict::of(recorder)
    }

    async fn compare(&self, recorder: &Arc<Recorder>) -> Result<()> {
        recorder.faults_are_over.store(true, Relaxed);
        let wanted = recorder.clock.now_ms().div_euclid(recorder.settings.slice_ms);
        recorder.clock.sleep_until(recorder.close_ms(wanted)).await;
        let caught_up = eventually(PATIENCE, || async {
            ensure!(recorder.published() >= wanted, "slice {wanted} is not published");
            Ok(())
        });
        if let Err(error) = caught_up.await {
            recorder.findings.add(Promise::Recovers, || format!("{error:#}"));
        }
        let followed = recorder.end().await?;
        let (ledger, last) = (take_ledger(recorder), recorder.published());
        let (feed, serving) = self.compare_feeds(recorder, &followed, last).await?;
        let events = feed.events_through(last);
        recorder.figures.lock().events = events.len();
        let (shared, nodes) = (recorder.clone(), serving.clone());
        let dispatch = tokio::spawn(async move { dispatch::check(&shared, &nodes, last).await });
        let exports = self.compare_exports(recorder, ledger, &serving, last, events).await;
        dispatch.await?.and(exports)
    }

    async fn compare_exports(
        &self,
        recorder: &Recorder,
        ledger: Ledger,
        serving: &[usize],
        last: Slice,
        events: &[(Place, u64)],
    ) -> Result<()> {
        let started = Instant::now();
        // The whole status, since it also has the changes of the settings.
        let status = eventually(PATIENCE, || recorder.nodes.status::<serde_json::Value>()).await?;
        let mut export = recorder.nodes.command(&self.convoy, "export", serving[0]);
        let inputs = export.arg("--route-inputs").output().await?;
        ensure!(
            inputs.status.success(),
            "route inputs: {}",
            String::from_utf8_lossy(&inputs.stderr)
        );
        let mut reference = Reference::start(
            &self.convoy,
            &status.to_string(),
            &inputs.stdout,
            last,
            events.into(),
        )?;
        for (turn, node) in serving.iter().copied().take(self.exports).enumerate() {
            let reference = (turn == 0).then_some(&mut reference);
            let audited = audit_export(recorder, &ledger, node, false, reference).await;
            audited.with_context(|| format!("exporting from {}", recorder.nodes.url(node)))?;
        }
        let node = *serving.last().context("no node serves")?;
        let audited = audit_export(recorder, &ledger, node, true, None).await;
        audited
            .with_context(|| format!("exporting late fixes from {}", recorder.nodes.url(node)))?;
        drop(ledger);
        let exported = started.elapsed();
        if let Some(difference) = block_in_place(|| reference.finish())? {
            let text = describe_difference(recorder, node, difference).await;
            recorder.findings.add(Promise::Reference, || text);
        }
        let more = started.elapsed() - exported;
        let remark = format!("exports took {exported:.0?}, and the reference {more:.0?} more");
        recorder.figures.lock().remarks.push(remark);
        Ok(())
    }

    /// Reads the feed afresh from each node, and compares it with all that was read before.
    /// Returns it, and the nodes that gave it.
    async fn compare_feeds(
        &self,
        recorder: &Recorder,
        followed: &[Feed],
        last: Slice,
    ) -> Result<(Feed, Vec<usize>)> {
        let (mut whole, mut serving) = (None, Vec::new());
        for &node in &self.serving {
            let url = recorder.nodes.url(node);
            let feed = match eventually(PATIENCE, || read_feed(recorder, node, last)).await {
                Ok(feed) => feed,
                Err(error) => {
                    recorder.findings.add(Promise::Recovers, || format!("{url}: {error:#}"));
                    continue;
                }
            };
            for other in followed.iter().chain(&whole) {
                let through = other.through().min(last);
                let (now, then) = (feed.events_through(through), other.events_through(through));
                if now != then {
                    let same = now.iter().zip(then).take_while(|(now, then)| now == then).count();
                    let (now, then) = (now.get(same), then.get(same));
                    let describe = || format!("{url} has {now:?} where a reader got {then:?}");
                    recorder.findings.add(Promise::Once, describe);
                }
            }
            whole = Some(feed);
            serving.push(node);
        }
        Ok((whole.context("no node serves the feed")?, serving))
    }

    fn judge_figures(&self, recorder: &Recorder) {
        let (figures, findings) = (recorder.figures.lock().clone(), &recorder.findings);
        let timed = [
            (Promise::AlertTime, &figures.close_to_alert_ms, ALERT_MS_MAX, "slice"),
            (Promise::IngestTime, &figures.ingest_wait_ms, STALL_MS_MAX, "a batch of second"),
        ];
        for (promise, waits_ms, limit_ms, what) in timed {
            if !self.timed.contains(&promise) {
                continue;
            }
            let worst_ms = waits_ms.values().copied().max().unwrap_or(0);
            recorder.figures.lock().note_margin(&format!("{promise:?}"), worst_ms, limit_ms);
            for (which, wait_ms) in waits_ms.iter().filter(|(_, wait_ms)| **wait_ms > limit_ms) {
                findings.add(promise, || format!("{what} {which} took {wait_ms} ms"));
            }
        }
        for (second, count) in
            figures.timely_but_late.iter().filter(|_| self.timed.contains(&Promise::Timely))
        {
            findings
                .add(Promise::Timely, || format!("{count} fixes of second {second} ended as late"));
        }
        recorder.figures.lock().margins.extend(self.memory_bytes_max.map(|limit| {
            let [worst, limit] =
                [figures.memory_bytes_max, limit].map(|bytes| (bytes >> 20) as i64);
            Margin { what: "Memory".into(), worst, limit, unit: "MiB".into() }
        }));
        if self.memory_bytes_max.is_some_and(|limit| figures.memory_bytes_max > limit) {
            findings.add(Promise::Memory, || format!("{} bytes", figures.memory_bytes_max));
        }
        for said in [Said::Saved, Said::Late, Said::Invalid, Said::Conflict] {
            if figures.count(said) == 0 {
                findings.add(Promise::Exercised, || format!("no fix was answered {said:?}"));
            }
        }
        for (count, what) in [
            (figures.events, "event"),
            (figures.events_roamed, "event of the roaming reader"),
            (figures.messages, "webhook message"),
            (figures.writes_kept.len(), "write"),
        ] {
            if count == 0 {
                findings.add(Promise::Exercised, || format!("no {what} was compared"));
            }
        }
    }
}

/// Readers keep only the hashes of events, so the feed's is fetched again.
async fn describe_difference(recorder: &Recorder, node: usize, difference: Difference) -> String {
    let published = match difference.place {
        Some(place) => match feed::event_at(recorder, node, place).await {
            Ok(event) => format!("at {place:?} {event:.600}"),
            Err(error) => format!("at {place:?} an event that cannot be read again ({error:#})"),
        },
        None => "no more".into(),
    };
    let expected = difference.expected.as_deref().unwrap_or("no more");
    format!("the feed has {published}, and the reference has {expected:.600}")
}

fn take_ledger(recorder: &Recorder) -> Ledger {
    let ledger = std::mem::take(&mut *recorder.ledger.lock());
    block_in_place(|| export::close_ledger(ledger, recorder.settings.slice_ms, &recorder.findings))
}

async fn read_feed(recorder: &Recorder, node: usize, last: Slice) -> Result<Feed> {
    recorder.nodes.ready(node).await?;
    let mut feed = Feed::before(recorder.first_slice);
    while feed.through() < last {
        let before = (feed.through(), feed.events.len());
        feed.advance(recorder, node, Style::PLAIN).await?;
        ensure!(before != (feed.through(), feed.events.len()), "the feed ends at {}", before.0);
    }
    Ok(feed)
}

async fn audit_export(
    recorder: &Recorder,
    ledger: &Ledger,
    node: usize,
    with_late: bool,
    mut reference: Option<&mut Reference>,
) -> Result<()> {
    let Recorder { nodes, settings, findings, started_ms, .. } = recorder;
    let (url, path) = (nodes.url(node), format!("/v1/export?late={with_late}"));
    let audit = Audit { ledger, settings, started_ms: *started_ms, findings, url, with_late };
    block_in_place(|| audit.begin());
    let mut answer = eventually(PATIENCE, || async {
        let request = nodes.request(Method::GET, node, &path);
        Ok(timeout(PATIENCE, request.send()).await??.error_for_status()?)
    })
    .await?;
    // It is read ahead, so that the node, the audit and the reference all work at once.
    let (arrived, mut chunks) = tokio::sync::mpsc::channel(EXPORT_CHUNKS_AHEAD);
    tokio::spawn(async move {
        while let Some(chunk) = answer.chunk().await.transpose() {
            let has_failed = chunk.is_err();
            if arrived.send(chunk).await.is_err() || has_failed {
                break;
            }
        }
    });
    let (mut block, mut rows, mut ended) = (Vec::new(), 0, false);
    while !ended {
        match timeout(PATIENCE, chunks.recv()).await? {
            Some(chunk) => block.extend_from_slice(&chunk?),
            None => ended = true,
        }
        if ended || block.len() >= EXPORT_BLOCK_BYTES {
            let whole = block.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
            let lines = str::from_utf8(&block[..whole])?;
            ensure!(rows > 0 || lines.starts_with(HEADER), "the export's header is not {HEADER}");
            let pass_on = || reference.as_mut().map_or(Ok(()), |to| to.take(lines.as_bytes()));
            let (passed, taken) = block_in_place(|| rayon::join(pass_on, || audit.take(lines)));
            rows += passed.map(|()| taken)?;
            block.drain(..whole);
        }
    }
    ensure!(block.is_empty(), "the export ends within a line");
    block_in_place(|| audit.end());
    if !with_late {
        recorder.figures.lock().exported = rows;
    }
    Ok(())
}
