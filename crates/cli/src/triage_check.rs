//! `verify --triage`: runs triage on the reference's events, and compares its own with the cluster's.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, bail, ensure};
use convoy_client::{AlertQuery, Client, Method};
use convoy_core::{Millis, ReceivedBatch, Slice, SliceEvents};
use convoy_dispatch::{AlarmPage, RuleFiles, TriageInputs};
use convoy_service::Charter;
use futures::TryStreamExt;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::triage::Triage;

/// How long triage may take to reach a slice that is published.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct TriageCheck<'a> {
    client: &'a Client,
    runtime: &'a Runtime,
    triage: Triage,
    inputs: TriageInputs,
    /// How far the ledger of alarms has been read.
    last_alarm: u64,
    query: AlertQuery,
    /// The cluster's events that have been read up to a slice, but not yet matched.
    unmatched: VecDeque<Value>,
    through: Slice,
    pub matched: u64,
}

/// Without what the route events decide.
fn comparable(line: &str) -> Result<Value> {
    let mut event: serde_json::Map<String, Value> = serde_json::from_str(line)?;
    event.remove("index");
    Ok(event.into())
}

fn get(client: &Client, runtime: &Runtime, path: &str) -> Result<Vec<u8>> {
    Ok(runtime.block_on(client.request_bytes(Method::GET, path, |it| it))?)
}

impl<'a> TriageCheck<'a> {
    /// For a check that begins at a slice.
    pub fn new(
        client: &'a Client,
        runtime: &'a Runtime,
        charter: &Charter,
        first: Slice,
    ) -> Result<Self> {
        let began =
            serde_json::from_slice::<Value>(&get(client, runtime, "/v1/triage")?)?["first_slice"]
                .as_i64();
        let whole = "triage depends on all that it has seen";
        ensure!(
            began == Some(charter.first_slice),
            "{whole}, and this cluster's did not begin at its first slice"
        );
        ensure!(
            first == charter.first_slice,
            "{whole}, so --triage must check from the cluster's first slice"
        );
        let rules = RuleFiles::default();
        Ok(Self {
            client,
            runtime,
            triage: Triage::new(charter.settings, charter.changes.clone(), rules.finish(), first),
            inputs: TriageInputs::default(),
            last_alarm: 0,
            query: AlertQuery { triage: true, ..AlertQuery::after_slice(first - 1) },
            unmatched: VecDeque::new(),
            through: first - 1,
            matched: 0,
        })
    }

    pub fn add(&mut self, batches: &[ReceivedBatch]) {
        for (vehicle, fix, received_ms) in batches.iter().flat_map(ReceivedBatch::iter) {
            self.triage.add(vehicle, fix, received_ms);
        }
    }

    /// Reads the alarms that came in some time with kept fixes, which the plain export lacks.
    pub fn add_kept(&mut self, from_ms: Millis, until_ms: Millis) -> Result<()> {
        self.runtime.block_on(async {
            let mut batches = self.client.export_with_repeats(from_ms, until_ms).await?;
            while let Some(batch) = batches.try_next().await? {
                self.triage.add_alarms(&[batch]);
            }
            Ok(())
        })
    }

    /// Takes a slice of the reference, and fails at the first difference up to there.
    pub fn expect(&mut self, events: &SliceEvents) -> Result<()> {
        self.read_through(events.slice)?;
        let text = self.triage.take_under(|slice| self.inputs.of(slice), events);
        if let Some(fault) = self.triage.local.alarm_fault() {
            bail!("by slice {}, {fault}", events.slice);
        }
        let text = String::from_utf8(text.into_values().flatten().collect())?;
        let mut lines = text.lines();
        loop {
            let expected = lines.next().map(comparable).transpose()?;
            let found =
                self.unmatched.pop_front_if(|it| it["slice"].as_i64() <= Some(events.slice));
            if found != expected {
                let [found, expected] = [found, expected]
                    .map(|it| it.map_or("(no more events)".into(), |it| it.to_string()));
                bail!(
                    "triage differs by slice {}, after {} equal events\n  \
                     cluster:   {found}\n  reference: {expected}",
                    events.slice,
                    self.matched
                );
            } else if found.is_none() {
                return Ok(());
            }
            self.matched += 1;
        }
    }

    fn read_through(&mut self, slice: Slice) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while self.through < slice {
            ensure!(Instant::now() < deadline, "triage stops at slice {}", self.through);
            let page = self
                .runtime
                .block_on(self.client.alerts(&mut self.query, Duration::from_secs(1)))?;
            for line in page.events() {
                let event = comparable(line)?;
                if event.get("priority").is_some() && event.get("restated").is_none() {
                    self.unmatched.push_back(event);
                }
            }
            self.through = page.next.through();
            self.read_inputs()?;
            self.read_alarms()?;
        }
        Ok(())
    }

    fn read_alarms(&mut self) -> Result<()> {
        loop {
            let path = format!("/v1/triage/alarms/{}", self.last_alarm);
            let page =
                AlarmPage::read(&get(self.client, self.runtime, &path)?).map_err(Error::msg)?;
            let is_last = page.is_last();
            self.last_alarm = page.through;
            self.triage.local.follow_alarms(&self.triage.settings, page.entries);
            if is_last {
                return Ok(());
            }
        }
    }

    fn read_inputs(&mut self) -> Result<()> {
        loop {
            let path = format!("/v1/triage/inputs/{}", self.inputs.after());
            if !self.inputs.add(&get(self.client, self.runtime, &path)?).map_err(Error::msg)? {
                return Ok(());
            }
        }
    }
}
