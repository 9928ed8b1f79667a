//! Compares an export with the ledger, fix by fix and in both directions.
//!
//! The CSV is read here with integer arithmetic, so a rounding error in the product cannot cancel out.

use std::sync::atomic::Ordering::Relaxed;

use convoy_core::{Fix, Millis, Point, Settings};
use rayon::prelude::*;

use crate::promise::{Findings, Promise};
use crate::record::ledger::{
    CONFLICT, Entry, KEPT, Ledger, NEVER_SAVED, SAVED, SENT_IN_TIME, UNSURE, fingerprint,
};

pub const HEADER: &str = "vehicle,time,lat,lon,received,speed,heading,alarm";

pub struct Audit<'a> {
    pub ledger: &'a Ledger,
    pub settings: &'a Settings,
    pub started_ms: Millis,
    pub findings: &'a Findings,
    pub url: &'a str,
    /// Whether the export is the one that has the late fixes too.
    pub with_late: bool,
}

impl Audit<'_> {
    /// Forgets any earlier export.
    pub fn begin(&self) {
        let entries = self.ledger.slices.par_iter().flat_map_iter(|(_, entries)| entries);
        entries.for_each(|entry| entry.exported.store(false, Relaxed));
    }

    /// Takes whole lines of the export, and counts them.
    pub fn take(&self, lines: &str) -> u64 {
        let take = |line| {
            if let Err((promise, fault)) = self.take_line(line) {
                self.findings.add(promise, || format!("{} exports {line}: {fault}", self.url));
            }
        };
        lines.par_lines().filter(|line| *line != HEADER).map(take).count() as u64
    }

    fn take_line(&self, line: &str) -> Result<(), (Promise, &'static str)> {
        let (vehicle, fix, received_ms) = parse(line).ok_or((Promise::Durable, "unreadable"))?;
        let Settings { slice_ms, lateness_ms, ahead_ms_max, .. } = *self.settings;
        let slice = fix.time_ms.div_euclid(slice_ms);
        let (key, content) = fingerprint(vehicle.as_bytes(), &fix);
        let versions = self.ledger.versions(slice, key);
        let Some(entry) = versions.iter().find(|entry| entry.content == content) else {
            let is_earlier = received_ms < self.started_ms;
            return if is_earlier { Ok(()) } else { Err((Promise::NothingElse, "never sent")) };
        };
        if entry.exported.swap(true, Relaxed) {
            let promise = if self.with_late { Promise::LateIsKept } else { Promise::Durable };
            return Err((promise, "stored twice"));
        }
        let open_ms = fix.time_ms - ahead_ms_max..(slice + 1) * slice_ms + lateness_ms;
        if self.with_late && received_ms >= open_ms.end {
            let may_be_kept = entry.fate & (KEPT | UNSURE) != 0;
            return may_be_kept.then_some(()).ok_or((Promise::NothingElse, "it was never late"));
        }
        if entry.fate & (NEVER_SAVED | CONFLICT) != 0 || entry.fate & (SAVED | UNSURE) == 0 {
            return Err((Promise::NothingElse, "it was refused for good"));
        }
        if entry.fate & SENT_IN_TIME == 0 {
            return Err((Promise::TrueStatus, "it was first sent after its slice was published"));
        }
        if !open_ms.contains(&received_ms) {
            return Err((Promise::TrueStatus, "by its own times it is late or too far ahead"));
        }
        Ok(())
    }

    /// Looks for what the whole export should have held.
    pub fn end(&self) {
        let judge = if self.with_late { judge_kept } else { judge_versions };
        self.ledger.slices.par_iter().for_each(|(slice, entries)| {
            for versions in entries.chunk_by(|a, b| a.key == b.key) {
                if let Err((promise, fault)) = judge(versions) {
                    let time_ms = slice * self.settings.slice_ms + i64::from(versions[0].offset_ms);
                    let describe = || format!("{}: a fix of time {time_ms} {fault}", self.url);
                    self.findings.add(promise, describe);
                }
            }
        });
    }
}

/// Closes the ledger, and reports the lost fixes that the answers show by themselves. This needs no
/// export, so it works on a cluster that has not survived its loss.
pub fn close_ledger(mut ledger: Ledger, slice_ms: Millis, findings: &Findings) -> Ledger {
    ledger.close();
    ledger.slices.par_iter().for_each(|(slice, entries)| {
        for versions in entries.chunk_by(|a, b| a.key == b.key) {
            let mut saved = versions.iter().filter(|entry| entry.fate & SAVED != 0);
            let Some(entry) = saved.next() else { continue };
            if entry.fate & (NEVER_SAVED | CONFLICT) != 0 || saved.next().is_some() {
                let time_ms = slice * slice_ms + i64::from(entry.offset_ms);
                findings.add(Promise::Durable, || {
                    format!("a fix of time {time_ms} was saved, and another answer denies it")
                });
            }
        }
    });
    ledger
}

fn judge_versions(versions: &[Entry]) -> Result<(), (Promise, &'static str)> {
    let exported = |entry: &&Entry| entry.exported.load(Relaxed);
    if versions.iter().any(|entry| entry.fate & SAVED != 0 && !exported(&entry)) {
        return Err((Promise::Durable, "was saved, and is not in the export"));
    }
    match versions.iter().filter(exported).count() {
        0 if versions.iter().any(|entry| entry.fate & CONFLICT != 0) => {
            Err((Promise::TrueStatus, "was a conflict, with nothing saved"))
        }
        0 | 1 => Ok(()),
        _ => Err((Promise::NothingElse, "is saved with two positions")),
    }
}

fn judge_kept(versions: &[Entry]) -> Result<(), (Promise, &'static str)> {
    let is_missing = |it: &Entry| it.fate & (SAVED | KEPT) != 0 && !it.exported.load(Relaxed);
    match versions.iter().any(is_missing) {
        true => Err((
            Promise::LateIsKept,
            "was saved or kept, and is not in the export with late fixes",
        )),
        false => Ok(()),
    }
}

fn parse(line: &str) -> Option<(&str, Fix, Millis)> {
    let mut fields = line.rsplitn(8, ',');
    let alarms = convoy_core::Alarms::parse(fields.next()?.as_bytes());
    let mut optional = || match fields.next()? {
        "" => Some(None),
        text => Some(Some(scaled(text, 2)?.try_into().ok()?)),
    };
    let (heading_cdeg, speed_cms) = (optional()?, optional()?);
    let mut number = |places| scaled(fields.next()?, places);
    let (received_ms, lon_e7, lat_e7, time_ms) = (number(3)?, number(7)?, number(7)?, number(3)?);
    let point = Point { lat_e7: lat_e7.try_into().ok()?, lon_e7: lon_e7.try_into().ok()? };
    Some((
        fields.next()?,
        Fix { speed_cms, heading_cdeg, alarms, ..Fix::new(time_ms, point) },
        received_ms,
    ))
}

/// A decimal number of at most `places` places, times ten to that power.
fn scaled(text: &str, places: u32) -> Option<i64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let padding = 10_i64.pow(places.checked_sub(fraction.len() as u32)?);
    let fraction = if fraction.is_empty() { 0 } else { fraction.parse::<i64>().ok()? * padding };
    let size = whole.parse::<i64>().ok()?.abs().checked_mul(10_i64.pow(places))? + fraction;
    Some(if text.starts_with('-') { -size } else { size })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::ledger::Fate;

    const LINE: &str = "a,100.5,-0.25,2,101,1.5,,\n";

    fn audit(fate: Fate, export: &str) -> Vec<Promise> {
        audit_of(false, fate, export)
    }

    fn audit_of(with_late: bool, fate: Fate, export: &str) -> Vec<Promise> {
        let point = Point { lat_e7: -2_500_000, lon_e7: 20_000_000 };
        let fix = Fix { speed_cms: Some(150), ..Fix::new(100_500, point) };
        let (mut ledger, findings) = (Ledger::default(), Findings::default());
        ledger.add(10_000, b"a", &fix, SENT_IN_TIME);
        ledger.add(10_000, b"a", &fix, fate);
        ledger.close();
        let settings = &Settings::default();
        let audit = Audit {
            ledger: &ledger,
            settings,
            started_ms: 0,
            findings: &findings,
            url: "",
            with_late,
        };
        audit.take(export);
        audit.end();
        findings.promises()
    }

    #[test]
    fn an_honest_export_passes() {
        for (fate, export) in [(SAVED, LINE), (UNSURE, LINE), (UNSURE, ""), (NEVER_SAVED, "")] {
            assert_eq!(audit(fate, export), []);
        }
    }

    #[test]
    fn a_kept_fix_must_be_in_the_export_with_late_fixes_once_and_in_no_other() {
        let late = &LINE.replace("101", "155");
        for (fate, export) in [(KEPT, late), (SAVED | KEPT, &LINE.into()), (UNSURE, late)] {
            assert_eq!(audit_of(true, fate, export), []);
        }
        assert_eq!(audit_of(true, KEPT, ""), [Promise::LateIsKept]);
        assert_eq!(audit_of(true, SAVED | KEPT, &[LINE, late].concat()), [Promise::LateIsKept]);
        assert_eq!(audit_of(true, CONFLICT, late), [Promise::NothingElse]);
        assert_eq!(audit(KEPT, late), [Promise::NothingElse]);
    }

    #[test]
    fn answers_that_deny_a_saved_fix_are_caught_without_an_export() {
        let is_caught = |answers: [(i32, Fate); 2]| {
            let (mut ledger, findings) = (Ledger::default(), Findings::default());
            for (lat_e7, fate) in answers {
                ledger.add(10_000, b"a", &Fix::new(1, Point { lat_e7, lon_e7: 1 }), fate);
            }
            close_ledger(ledger, 10_000, &findings);
            findings.promises() == [Promise::Durable]
        };
        assert!(is_caught([(1, SAVED), (1, NEVER_SAVED)]) && is_caught([(1, SAVED), (2, SAVED)]));
        assert!(!is_caught([(1, SAVED), (1, SAVED)]) && !is_caught([(1, SAVED), (2, CONFLICT)]));
    }

    #[test]
    fn each_kind_of_dishonest_export_is_caught() {
        use Promise::{Durable, NothingElse, TrueStatus};
        assert_eq!(audit(SAVED, ""), [Durable]);
        assert_eq!(audit(SAVED, &LINE.repeat(2)), [Durable]);
        assert_eq!(audit(SAVED, &LINE.replace(",2,", ",2.0000001,")), [Durable, NothingElse]);
        assert_eq!(audit(UNSURE | NEVER_SAVED, LINE), [NothingElse]);
        assert_eq!(audit(SAVED, &LINE.replace("101", "155")), [TrueStatus]);
        assert_eq!(audit(CONFLICT, ""), [TrueStatus]);
    }
}
