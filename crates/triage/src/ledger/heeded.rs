//! Which of a row's alarms call for a dispatcher.

use std::sync::LazyLock;

use convoy_core::{Alarms, Settings};

use super::AlarmRow;
use crate::Rules;

/// Those that tell of an attack. The rest, such as hard braking or an open door, are part of a day's work.
static GRAVE: LazyLock<Alarms> = LazyLock::new(|| {
    Alarms::parse(
        b"sos,general,other,accident,tow,powerCut,jamming,gpsAntennaCut,tampering,removing",
    )
});

/// An SOS counts for any vehicle, the other grave alarms for a guarded one, and the rest if a plan names them.
pub fn heeded(settings: &Settings, rules: &dyn Rules, vehicle: &str, row: &AlarmRow) -> Alarms {
    let sent = row.fix.alarms;
    if sent == Alarms::SOS {
        return Alarms::SOS;
    }
    let time_ms = row.time_ms(settings).min(row.received_ms);
    let (then, at_arrival) = (rules.at(time_ms), rules.at(row.received_ms));
    let mut wanted = Alarms::SOS.union(then.planned_alarms(vehicle));
    // A time that is long past may be a wrong one.
    if row.received_ms - time_ms > settings.lateness_ms + settings.slice_ms {
        wanted = wanted.union(at_arrival.planned_alarms(vehicle));
    }
    if then.is_guarded(vehicle) || at_arrival.is_guarded(vehicle) {
        wanted = wanted.union(*GRAVE);
    }
    sent.each().filter(|it| wanted.contains(*it)).fold(Alarms::NONE, Alarms::union)
}
