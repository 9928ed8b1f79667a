//! Saves the alarms whose own rows cannot be stored, as those of a jammed tracker or of a wrong clock.
//!
//! Each is kept as a row of its own, with the time that its tracker gave, and its position if that is
//! valid. Senders that read rows themselves pass such an alarm on, so its fate is decided only here.

use std::collections::HashMap;

use convoy_core::{Alarms, Dating, Fix, FixBatch, Millis, Verdict};
use convoy_formats::Stranded;
use convoy_formats::body::Parsed;
use convoy_formats::trackers::Report;
use convoy_service::{Code, Refusal, RefusalStatus, Service, ServiceError};

/// The time for a row that has none.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub time_ms: Millis,
    /// The clocks have gone back, so a position with this time may get `retry` until they return.
    is_ahead: bool,
}

impl Arrival {
    pub async fn now(service: &dyn Service) -> Result<Self, ServiceError> {
        service.learn_time().await?;
        let (now_ms, measured_ms) = (service.now_ms(), service.measured_ms());
        let Some(time_ms) = measured_ms else {
            return Ok(Self { time_ms: now_ms, is_ahead: false });
        };
        Ok(Self { time_ms, is_ahead: time_ms > now_ms + service.charter()?.settings.ahead_ms_max })
    }

    /// Marks an alarm that was given this time, and keeps it from waiting with its position.
    pub fn spare_alarm(self, report: Report) -> Report {
        let has_this_time = |fix: &Fix| fix.time_ms == self.time_ms && !fix.alarms.is_empty();
        match report {
            Report::Unplaced { vehicle, reason, fix: Ok(fix) } if has_this_time(&fix) => {
                Report::Unplaced { vehicle, reason, fix: Ok(self.date(fix, 0)) }
            }
            Report::Position { vehicle, fix } if has_this_time(&fix) => {
                let fix = self.date(fix, 0);
                if !self.is_ahead {
                    return Report::Position { vehicle, fix };
                }
                let reason = "it has no time, and the cluster's clocks have gone back".into();
                Report::Unplaced { vehicle: Some(vehicle), reason, fix: Ok(fix) }
            }
            report => report,
        }
    }

    /// Gives a row that was sent without a time the one that is stored.
    /// A vehicle's presses in one request get a millisecond each, so that exports have them all.
    fn date(self, sent: Fix, earlier_presses: Millis) -> Fix {
        let alarms = sent.alarms.dated_by(Dating::Arrival);
        Fix { time_ms: self.time_ms + earlier_presses, alarms, ..sent }
    }
}

fn is_timeless(sent: &Fix) -> bool {
    sent.time_ms == 0 || sent.alarms.dating() == Dating::Bridge
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Unknown,
    Stored,
    Lost,
}

struct Alarm {
    row: usize,
    alarms: Alarms,
    fate: Fate,
}

/// What has become of the alarms on a body's rows that are not stored.
#[derive(Default)]
pub struct Rescue(Vec<Alarm>);

impl Rescue {
    /// `verdicts` are those of the body's fixes.
    pub async fn run(
        service: &dyn Service,
        token: &str,
        parsed: &Parsed,
        verdicts: &[Verdict],
    ) -> Self {
        let (mut all, mut batch, mut asked) = (Vec::new(), FixBatch::default(), Vec::new());
        let stranded = stranded(parsed, verdicts);
        let has_timeless = stranded.iter().any(|it| it.2.as_ref().is_ok_and(is_timeless));
        let arrival = if has_timeless { Arrival::now(service).await.ok() } else { None };
        let mut presses = HashMap::<_, Millis>::new();
        let mut date = |vehicle, sent: Fix| {
            if !is_timeless(&sent) {
                return Some(sent);
            }
            let earlier = presses.entry(vehicle).or_default();
            let fix = arrival?.date(sent, *earlier);
            *earlier += Millis::from(sent.alarms.has_press());
            Some(fix)
        };
        for (row, vehicle, sent) in stranded {
            let (alarms, mut fate) = (sent.map_or_else(|it| it, |it| it.alarms), Fate::Lost);
            if let (Some(vehicle), Ok(sent)) = (vehicle, sent) {
                if let Some(fix) = date(vehicle, sent) {
                    batch.push_any(vehicle, &fix).expect("its vehicle has been checked");
                    asked.push(all.len());
                }
                fate = Fate::Unknown;
            }
            all.push(Alarm { row, alarms, fate });
        }
        if !batch.is_empty() {
            let verdicts = service.keep_alarms(token, batch).await.verdicts;
            for (at, verdict) in asked.into_iter().zip(verdicts) {
                all[at].fate = match verdict {
                    Verdict::Kept => Fate::Stored,
                    _ if verdict.must_be_retried() => Fate::Unknown,
                    _ => Fate::Lost,
                };
            }
        }
        all.sort_by_key(|it| it.row);
        Self(all)
    }

    /// Whether none of the rows must be sent again.
    pub fn is_final(&self) -> bool {
        self.0.iter().all(|it| it.fate != Fate::Unknown)
    }

    pub fn lost(&self) -> usize {
        self.0.iter().filter(|it| it.fate == Fate::Lost).count()
    }

    /// Has a refusal say what became of its row's alarm.
    pub fn tell(&self, refusal: &mut Refusal) {
        let Ok(at) = self.0.binary_search_by_key(&refusal.index, |it| it.row) else { return };
        let (alarms, why) = (self.0[at].alarms, &refusal.reason);
        let (code, reason) = match self.0[at].fate {
            Fate::Stored => {
                (refusal.code, format!("{why}; the alarm {alarms} is stored all the same"))
            }
            Fate::Lost => (
                if refusal.status == RefusalStatus::Invalid {
                    Code::AlarmLost
                } else {
                    refusal.code
                },
                Refusal::reason_of_loss(alarms, why),
            ),
            Fate::Unknown => {
                (Code::Deferred, format!("the alarm {alarms} is not known to be stored"))
            }
        };
        *refusal = Refusal::new(refusal.index, code, reason);
    }
}

/// The alarms of the rows that could not be read, or that are refused for their time, each with its
/// row and its vehicle.
fn stranded<'a>(
    parsed: &'a Parsed,
    verdicts: &[Verdict],
) -> Vec<(usize, Option<&'a [u8]>, Stranded)> {
    let unread = parsed.unplaced().map(|(row, id, sent)| (row, id.map(|it| it.as_bytes()), sent));
    let mut all = Vec::from_iter(unread);
    let is_mistimed = |it: &Verdict| matches!(it, Verdict::Ahead | Verdict::Late | Verdict::Erased);
    if verdicts.iter().any(is_mistimed) {
        for (((id, fix), &row), verdict) in parsed.fixes.iter().zip(&parsed.indexes).zip(verdicts) {
            if is_mistimed(verdict) && !fix.alarms.is_empty() {
                let sent = if *verdict == Verdict::Ahead { Ok(fix) } else { Err(fix.alarms) };
                all.push((row as usize, Some(id), sent));
            }
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use convoy_core::Point;

    use super::*;

    #[test]
    fn the_alarm_of_an_erased_fix_is_not_rescued_even_ahead_of_the_clock() {
        let fix = Fix { alarms: Alarms::SOS, ..Fix::new(50_000, Point::from_degrees(50.0, 8.0)) };
        let mut parsed = Parsed { indexes: vec![0], ..Parsed::default() };
        parsed.fixes.push(b"truck", &fix).unwrap();
        let is_rescued = |verdict| stranded(&parsed, &[verdict])[0].2.is_ok();
        assert_eq!([Verdict::Erased, Verdict::Ahead].map(is_rescued), [false, true]);
    }
}
