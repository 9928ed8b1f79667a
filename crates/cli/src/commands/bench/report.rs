//! The benchmark's result, as JSON and as text.

use std::fmt;

use convoy_client::SendTally;
use serde::Serialize;

use super::acks::Ingest;
use super::fault::Fault;
use super::feed::Alerts;
use super::planted::Outcome;
use super::surge::Surge;
use super::usage::Usage;

/// Of the JSON. Fields may be added within a version.
pub const VERSION: u32 = 1;
const MIB: f64 = (1 << 20) as f64;
/// A larger gap between the clocks is worth a warning.
const CLOCK_OFFSET_MS_MAX: i64 = 100;
const NODES_LISTED_MAX: usize = 12;

#[derive(Serialize)]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Waits {
    pub fn by(quantile: impl Fn(f64) -> f64) -> Self {
        Self { p50: quantile(0.5), p99: quantile(0.99), max: quantile(1.0) }
    }

    /// By nearest rank, so with under 100 waits the p99 is the maximum.
    pub fn of(mut waits: Vec<f64>) -> Self {
        waits.sort_by(f64::total_cmp);
        let rank = |share: f64| ((share * waits.len() as f64).ceil() as usize).saturating_sub(1);
        Self::by(|share| waits.get(rank(share)).copied().unwrap_or_default())
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms", self.p50, self.p99, self.max)
    }
}

/// Only part 0 has `alerts`, `cluster` and `planted`. Waits and rates are in real time.
#[derive(Serialize)]
pub struct Report {
    pub version: u32,
    pub vehicles: u32,
    pub part: String,
    pub warm_up_s: u32,
    pub duration_s: u32,
    pub clock_speed: u32,
    /// This machine's clock less the cluster's, plus the time that one answer took.
    pub clock_offset_ms: i64,
    pub ingest: Ingest,
    /// What became of this part's fixes after the warm-up.
    pub fixes: SendTally,
    pub alerts: Option<Alerts>,
    pub cluster: Option<Usage>,
    pub planted: Option<Outcome>,
    pub faults: Vec<Fault>,
    pub surge: Option<Surge>,
    pub verified: Option<bool>,
}

impl Report {
    /// Wrong or missing answers. Slowness alone is no failure.
    pub fn failures(&self) -> Vec<String> {
        let mut failures = Vec::new();
        let slices = self.alerts.iter().flat_map(|alerts| &alerts.slices);
        let missing = slices.filter(|slice| !slice.arrived).count();
        failures.extend((missing > 0).then(|| format!("{missing} slices never arrived")));
        if let Some(planted) = &self.planted {
            for (names, what) in [
                (&planted.missed, "convoys missed"),
                (&planted.reported_twice, "convoys reported more than once"),
                (&planted.near_misses_reported, "near misses reported"),
            ] {
                failures
                    .extend((!names.is_empty()).then(|| format!("{what}: {}", names.join(" "))));
            }
        }
        failures.extend((self.verified == Some(false)).then(|| "verify failed".into()));
        failures
    }

    fn write_slices(&self, f: &mut fmt::Formatter<'_>, alerts: &Alerts) -> fmt::Result {
        writeln!(f, "    slice   wait ms   events       MiB")?;
        for slice in &alerts.slices {
            let (number, mib) = (slice.slice, slice.bytes as f64 / MIB);
            write!(f, "{number:9} {:9.1} {:8} {mib:9.2}", slice.wait_ms, slice.events)?;
            if let Some(fault) = self.faults.iter().find(|fault| fault.slice == number) {
                let role = if fault.was_coordinator { " (coordinator)" } else { "" };
                let Fault { kind, node, recovery_ms, .. } = fault;
                write!(
                    f,
                    "  {kind:?} node {node}{role}, ready {recovery_ms:.0} ms after its return"
                )?;
            }
            writeln!(f, "{}", if slice.arrived { "" } else { "  never arrived" })?;
        }
        writeln!(f)
    }
}

fn write_usage(f: &mut fmt::Formatter<'_>, usage: &Usage) -> fmt::Result {
    let mut nodes: Vec<_> = usage.nodes.iter().collect();
    nodes.sort_by(|a, b| b.cores.total_cmp(&a.cores));
    for node in nodes.iter().take(NODES_LISTED_MAX) {
        let (url, cores, mib) = (&node.url, node.cores, node.memory_bytes_max as f64 / MIB);
        let calls = node.calls_per_s;
        writeln!(f, "node            {url}: {cores:.2} cores, {mib:.0} MiB, {calls:.0} calls/s")?;
    }
    let Usage { points_per_s, cores, points_per_core_s, .. } = usage;
    write!(f, "cluster         {points_per_s:.0} points/s on {cores:.2} cores")?;
    writeln!(f, " of {} nodes: {points_per_core_s:.0} points/s a core", nodes.len())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(alerts) = &self.alerts {
            self.write_slices(f, alerts)?;
        }
        let Self { vehicles, part, duration_s, clock_speed, clock_offset_ms, ingest, .. } = self;
        write!(f, "load            {vehicles} vehicles, part {part}")?;
        writeln!(f, ", {duration_s} s at clock speed {clock_speed}")?;
        if clock_offset_ms.abs() > CLOCK_OFFSET_MS_MAX {
            writeln!(
                f,
                "warning         this clock may be {clock_offset_ms} ms off the cluster's"
            )?;
        }
        if let Some(usage) = &self.cluster {
            write_usage(f, usage)?;
        }
        let SendTally { saved, late, invalid, conflict, unsent, retries, .. } = self.fixes;
        write!(f, "fixes           {saved} saved ({:.0} points/s)", ingest.points_per_s)?;
        writeln!(f, ", {late} late, {invalid} invalid, {conflict} in conflict, {unsent} unsent")?;
        writeln!(f, "sent again      {retries} fixes")?;
        writeln!(f, "ack             {}", ingest.ack_ms)?;
        writeln!(f, "longest stall   {:.0} ms", ingest.stall_ms_max)?;
        let lost = ingest.late_though_in_time;
        let percent = 100.0 * lost as f64 / (saved + lost).max(1) as f64;
        write!(f, "sent in time    {lost} ended as late ({percent:.3}%)")?;
        writeln!(f, ", {} with over 1 s to spare", ingest.late_with_time_to_spare)?;
        self.surge.iter().try_for_each(|surge| surge.fmt(f))?;
        if let Some(Outcome {
            convoys,
            missed,
            reported_twice,
            near_misses,
            near_misses_reported,
        }) = &self.planted
        {
            let [missed, twice, wrong] =
                [missed, reported_twice, near_misses_reported].map(Vec::len);
            write!(
                f,
                "planted         {convoys} convoys ({missed} missed, {twice} reported twice)"
            )?;
            writeln!(f, ", {near_misses} near misses ({wrong} reported)")?;
        }
        if let Some(verified) = self.verified {
            writeln!(f, "verify          {}", if verified { "passed" } else { "FAILED" })?;
        }
        if let Some(Alerts { close_to_alert_ms, events, bytes, slices }) = &self.alerts {
            let (count, mib) = (slices.len(), *bytes as f64 / MIB);
            writeln!(f, "events          {events} in {count} slices, {mib:.1} MiB")?;
            writeln!(f, "close to alert  {close_to_alert_ms}")?;
        }
        Ok(())
    }
}
