//! A mobile carrier drops out. Its trackers keep their fixes, and send them all when it returns.

use std::ops::Range;

use convoy_core::Millis;

use crate::dice::Dice;
use crate::{Report, TrafficError};

/// By default, a backlog makes so many times the usual rate.
const SURGE: f64 = 9.0;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Surges")]
pub struct OutageOptions {
    /// Let a mobile carrier drop out for so long. Its trackers then send their backlog, newest first
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=600))]
    outage_s: Option<u32>,
    /// The carrier's share of the fleet [default: so large that the backlog makes nine times the usual rate]
    #[arg(long, requires = "outage_s")]
    outage_share: Option<f64>,
    /// When the outage begins, after any warm-up
    #[arg(long, requires = "outage_s", default_value_t = 10)]
    outage_after_s: u32,
    /// How long the backlog takes to arrive
    #[arg(long, requires = "outage_s", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=600))]
    backlog_s: u32,
}

impl OutageOptions {
    /// The outage, if one is asked for, of a run that starts at this time.
    pub fn outage(&self, start_ms: Millis) -> Result<Option<Outage>, TrafficError> {
        let Some(outage_s) = self.outage_s else { return Ok(None) };
        let surging = (SURGE - 1.0) * f64::from(self.backlog_s) / f64::from(outage_s);
        let share = self.outage_share.unwrap_or(surging.min(1.0));
        if !(0.0..=1.0).contains(&share) {
            return Err(TrafficError(format!("--outage-share is {share}; allowed: 0 to 1")));
        }
        let [after_ms, length_ms, drain_ms] =
            [self.outage_after_s, outage_s, self.backlog_s].map(|s| Millis::from(s) * 1_000);
        let from_ms = start_ms + after_ms;
        Ok(Some(Outage { span_ms: from_ms..from_ms + length_ms, share, drain_ms }))
    }
}

#[derive(Clone, Debug)]
pub struct Outage {
    pub span_ms: Range<Millis>,
    /// The share of the fleet that uses this carrier.
    pub share: f64,
    /// How long the backlog takes to arrive.
    pub drain_ms: Millis,
}

impl Outage {
    /// When the backlog arrives.
    pub fn backlog_ms(&self) -> Range<Millis> {
        self.span_ms.end..self.span_ms.end + self.drain_ms
    }

    /// Moves a report that the outage holds back to its place in the backlog, the newest first.
    pub(crate) fn delay(&self, report: &mut Report) {
        let Range { start, end } = self.span_ms;
        let dice = |dice: Dice, byte: &u8| dice.branch(u64::from(*byte));
        if self.span_ms.contains(&report.received_ms)
            && report.vehicle.as_bytes().iter().fold(Dice::new(0), dice).chance(self.share)
        {
            let age_ms = end - 1 - report.received_ms;
            report.received_ms = end + age_ms * self.drain_ms / (end - start);
        }
    }
}
