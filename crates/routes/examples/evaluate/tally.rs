//! Compares alerts with what was planted.

use std::collections::BTreeMap;
use std::fmt;

use convoy_core::{Millis, Settings, Slice, TripEvent, TripEventType};
use convoy_traffic::{Anomaly, AnomalyKind};

/// An alert may come this long after an anomaly is over.
const SLACK_MS: Millis = 180_000;
/// A detour is to be flagged within this long of being 500 m off.
const IN_TIME_MS: Millis = 60_000;

/// An episode's start, and the end of its slice.
pub type Alert = (Millis, TripEvent);

/// Each vehicle's alerts.
pub fn alerts(events: Vec<(Slice, TripEvent)>) -> BTreeMap<String, Vec<Alert>> {
    let mut alerts: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (slice, event) in events {
        if matches!(event.event_type, TripEventType::RouteStarted | TripEventType::PaceStarted) {
            let at_ms = Settings::default().end_of(slice);
            alerts.entry(event.vehicle.to_string()).or_default().push((at_ms, event));
        }
    }
    alerts
}

fn is_of_kind(alert: &TripEvent, kind: AnomalyKind) -> bool {
    match kind {
        AnomalyKind::Detour | AnomalyKind::Switch => {
            alert.event_type == TripEventType::RouteStarted
        }
        AnomalyKind::Slow => alert.reason == "slow",
        AnomalyKind::Fast => alert.reason == "fast",
        AnomalyKind::Halt => alert.reason == "halt",
    }
}

/// Whether an anomaly is a detour, and was found too late.
fn is_late(anomaly: Anomaly, alerts: &[Alert]) -> bool {
    let Anomaly { kind, from_ms, until_ms } = anomaly;
    let found = alerts.iter().find(|alert| is_of_kind(&alert.1, kind));
    kind == AnomalyKind::Detour
        && found
            .is_some_and(|alert| from_ms + IN_TIME_MS < alert.0 && alert.0 < until_ms + SLACK_MS)
}

#[derive(Default)]
pub struct Tally {
    /// By kind: found, and planted.
    kinds: BTreeMap<String, [u32; 2]>,
    /// Flagged, and all.
    normal: [u32; 2],
    /// On a planted anomaly, and all.
    alerts: [u32; 2],
    /// Alerts on an anomaly beyond its first.
    repeats: u32,
    detour_delays_ms: Vec<Millis>,
}

impl Tally {
    /// The anomalies found, and those planted.
    pub fn found(&self) -> [u32; 2] {
        self.kinds.values().fold([0, 0], |sum, kind| [sum[0] + kind[0], sum[1] + kind[1]])
    }

    /// Counts a trip and its alerts. Returns whether they were just right.
    pub fn add(&mut self, anomaly: Option<Anomaly>, alerts: &[Alert]) -> bool {
        self.alerts[1] += alerts.len() as u32;
        let Some(anomaly @ Anomaly { kind, from_ms, until_ms }) = anomaly else {
            self.normal[0] += u32::from(!alerts.is_empty());
            self.normal[1] += 1;
            return alerts.is_empty();
        };
        // A detour's `from_ms` is when it is 500 m off, which can be long after it left its path.
        let strays = matches!(kind, AnomalyKind::Detour | AnomalyKind::Switch);
        let during =
            |alert: &&Alert| (strays || alert.0 >= from_ms) && alert.0 < until_ms + SLACK_MS;
        let on_it = alerts.iter().filter(during).count() as u32;
        self.alerts[0] += on_it;
        self.repeats += on_it.saturating_sub(1);
        let found = alerts.iter().filter(during).find(|alert| is_of_kind(&alert.1, kind));
        let counts = self.kinds.entry(format!("{kind:?}").to_lowercase()).or_default();
        *counts = [counts[0] + u32::from(found.is_some()), counts[1] + 1];
        if kind == AnomalyKind::Detour {
            self.detour_delays_ms.extend(found.map(|alert| alert.0 - from_ms));
        }
        found.is_some() && !is_late(anomaly, alerts) && alerts.len() == 1
    }
}

pub fn share([part, whole]: [u32; 2]) -> String {
    format!("{:.2}% ({part} of {whole})", 100.0 * f64::from(part) / f64::from(whole.max(1)))
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds: Vec<_> =
            self.kinds.iter().map(|(kind, [a, b])| format!("{kind} {a}/{b}")).collect();
        writeln!(f, "  found           {}: {}", share(self.found()), kinds.join(", "))?;
        writeln!(f, "  normal flagged  {}", share(self.normal))?;
        writeln!(f, "  alerts on one   {}, {} of them repeats", share(self.alerts), self.repeats)?;
        let mut delays = self.detour_delays_ms.clone();
        delays.sort_unstable();
        let in_time =
            [delays.partition_point(|&ms| ms <= IN_TIME_MS), delays.len()].map(|n| n as u32);
        let at = |rank: usize| delays.get(rank).map_or(0, |ms| ms / 1_000);
        let (median, most) = (at(delays.len() / 2), at(delays.len().saturating_sub(1)));
        write!(f, "  detours in 60 s {}: median {median} s, longest {most} s", share(in_time))
    }
}
