//! Saves the alarms whose own rows cannot be stored, as those of a jammed tracker or of a wrong clock.
//!
//! Each is kept as a row of its own, with the time that its tracker gave, and its position if that is
//! valid. Senders that read rows themselves pass such an alarm on, so its fate is decided only here.

use convoy_core::{Alarms, Fix, FixBatch, Verdict};
use convoy_formats::Stranded;
use convoy_formats::body::Parsed;
use convoy_service::{Code, Refusal, RefusalStatus, Service};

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
pub struct Rescue(Vec<Alarm>);

impl Rescue {
    /// `verdicts` are those of the body's fixes.
    pub async fn run(service: &dyn Service, parsed: &Parsed, verdicts: &[Verdict]) -> Self {
        let (mut all, mut batch, now_ms) = (Vec::new(), FixBatch::default(), service.now_ms());
        for (row, vehicle, sent) in stranded(parsed, verdicts) {
            let (alarms, mut fate) = (sent.map_or_else(|it| it, |it| it.alarms), Fate::Lost);
            if let (Some(vehicle), Ok(sent)) = (vehicle, sent) {
                let time_ms = if sent.time_ms == 0 { now_ms } else { sent.time_ms };
                let fix = Fix { time_ms, ..sent };
                batch.push_any(vehicle, &fix).expect("its vehicle has been checked");
                fate = Fate::Unknown;
            }
            all.push(Alarm { row, alarms, fate });
        }
        if !batch.is_empty() {
            let verdicts = service.keep_alarms(batch).await.verdicts;
            for (alarm, verdict) in
                all.iter_mut().filter(|it| it.fate == Fate::Unknown).zip(verdicts)
            {
                alarm.fate = match verdict {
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
                format!("the alarm {alarms} is not stored, since {why}"),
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
