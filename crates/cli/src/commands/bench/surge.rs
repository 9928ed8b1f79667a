//! Two ways in which real fleets overload a cluster: a carrier's backlog, and a retry storm.

use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use convoy_core::Millis;
use convoy_traffic::OutageOptions;
use serde::Serialize;

use super::acks::{Acks, Ingest};
use super::report::Waits;

/// How far into the measured time a surge begins.
const CALM_S: u32 = 10;
/// The least time that is measured after it, to see the cluster recover.
const AFTERMATH_S: i64 = 20;

#[derive(clap::Args)]
#[command(next_help_heading = "Surges")]
pub struct SurgeArgs {
    #[command(flatten)]
    pub outage: OutageOptions,
    /// Send only a quarter of the fleet, and the rest for so long, from senders that time out
    /// after 1 s and ignore Retry-After
    #[arg(long, conflicts_with = "outage_s", value_parser = clap::value_parser!(u32).range(1..=3_600))]
    storm_s: Option<u32>,
}

impl SurgeArgs {
    pub fn check(&self, duration_s: u32) -> Result<()> {
        let span_ms = self.outage.outage(0)?.map(|it| it.span_ms).or(self.storm_ms(&(0..0)));
        let least_s = span_ms.map_or(0, |span_ms| span_ms.end / 1_000 + AFTERMATH_S);
        ensure!(
            i64::from(duration_s) >= least_s,
            "--duration-s is {duration_s}; this surge needs at least {least_s}"
        );
        Ok(())
    }

    pub fn has_storm(&self) -> bool {
        self.storm_s.is_some()
    }

    pub fn storm_ms(&self, window_ms: &Range<Millis>) -> Option<Range<Millis>> {
        self.storm_s.map(|length_s| span_ms(window_ms, length_s))
    }
}

fn span_ms(window_ms: &Range<Millis>, length_s: u32) -> Range<Millis> {
    let start_ms = window_ms.start + Millis::from(CALM_S) * 1_000;
    start_ms..start_ms + Millis::from(length_s) * 1_000
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Surge {
    Outage {
        /// Of the fixes that were due while the backlog arrived.
        ack_ms: Waits,
        recovery_ms: f64,
    },
    Storm {
        /// Both are of the impatient senders alone, while the storm lasted.
        offered_per_s: f64,
        saved_per_s: f64,
        /// What the steady quarter had saved meanwhile.
        steady_saved_per_s: f64,
        recovery_ms: f64,
    },
}

impl Surge {
    /// From the acknowledgements during the surge, and a storm's offered and saved rates.
    pub fn of(acks: &Acks, storm: Option<[f64; 2]>) -> Self {
        let (Ingest { ack_ms, points_per_s, .. }, recovery_ms) =
            (acks.summary(), acks.recovery_ms());
        let Some([offered_per_s, saved_per_s]) = storm else {
            return Self::Outage { ack_ms, recovery_ms };
        };
        Self::Storm { offered_per_s, saved_per_s, steady_saved_per_s: points_per_s, recovery_ms }
    }
}

impl fmt::Display for Surge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let recovery_ms = match self {
            Self::Outage { ack_ms, recovery_ms } => {
                writeln!(f, "backlog's ack   {ack_ms}")?;
                recovery_ms
            }
            Self::Storm { offered_per_s, saved_per_s, steady_saved_per_s, recovery_ms } => {
                write!(f, "storm           {saved_per_s:.0} of {offered_per_s:.0} points/s saved")?;
                writeln!(f, ", {:.0} with the steady senders'", saved_per_s + steady_saved_per_s)?;
                recovery_ms
            }
        };
        writeln!(f, "back to normal  {recovery_ms:.0} ms after its end")
    }
}
