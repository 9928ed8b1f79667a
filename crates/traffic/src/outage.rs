//! A mobile carrier drops out. Its trackers keep their fixes, and send them all when it returns.

use std::ops::Range;

use convoy_core::Millis;

use crate::Report;
use crate::dice::Dice;

#[derive(Clone, Debug)]
pub struct Outage {
    pub span_ms: Range<Millis>,
    /// The share of the fleet that uses this carrier.
    pub share: f64,
}

impl Outage {
    /// When the backlog arrives: in the 4 s after the outage.
    pub fn backlog_ms(&self) -> Range<Millis> {
        self.span_ms.end..self.span_ms.end + 4_000
    }

    /// Moves a report that the outage holds back to its place in the backlog, the newest first.
    pub(crate) fn delay(&self, report: &mut Report) {
        let Range { start, end } = self.span_ms;
        let dice = |dice: Dice, byte: &u8| dice.branch(u64::from(*byte));
        if self.span_ms.contains(&report.received_ms)
            && report.vehicle.as_bytes().iter().fold(Dice::new(0), dice).chance(self.share)
        {
            let age_ms = end - 1 - report.received_ms;
            report.received_ms = end + age_ms * (self.backlog_ms().end - end) / (end - start);
        }
    }
}
