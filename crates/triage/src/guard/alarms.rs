//! A tracker's own alarms. They count in the slice that closes next after they arrive, whatever their time.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use convoy_core::time::rfc3339;
use convoy_core::{Alarms, Fix, Millis};
use serde::{Deserialize, Serialize};

use super::rule::Finding;

/// Those that tell of an attack. The rest, such as hard braking or an open door, are part of a day's work.
static GRAVE: LazyLock<Alarms> = LazyLock::new(|| {
    Alarms::parse(
        b"sos,general,other,accident,tow,powerCut,jamming,gpsAntennaCut,tampering,removing",
    )
});
const QUIET_MS: Millis = 600_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    /// The latest time of a fix with each alarm. So a row that is sent again is no news.
    latest_ms: BTreeMap<Alarms, Millis>,
    /// Those that have an open alert, and when the last of them arrived.
    open: Option<(Alarms, Millis)>,
    /// Those that its plans named at the last close. They count until the next, whatever changes meanwhile.
    planned: Alarms,
}

impl Heard {
    pub fn heeds(&self, alarms: Alarms) -> bool {
        let (open, _) = self.open.unwrap_or_default();
        GRAVE.union(self.planned).bits() & !open.bits() & alarms.bits() != 0
    }

    /// Takes the fixes with alarms that have arrived by `now_ms`. Only an alarm that has no open alert is `Broken`.
    pub fn take(&mut self, fixes: &[Fix], also: Alarms, now_ms: Millis) -> Option<Finding> {
        let (mut news, mut first) = (Alarms::NONE, None);
        let also = also.union(std::mem::replace(&mut self.planned, also));
        for fix in fixes {
            for alarm in fix.alarms.names().map(|it| Alarms::parse(it.as_bytes())) {
                if !GRAVE.union(also).contains(alarm)
                    || self.latest_ms.get(&alarm) >= Some(&fix.time_ms)
                {
                    continue;
                }
                self.latest_ms.insert(alarm, fix.time_ms);
                let (open, _) = self.open.unwrap_or_default();
                self.open = Some((open.union(alarm), now_ms));
                if !open.contains(alarm) {
                    (news, first) = (news.union(alarm), first.or(Some(*fix)));
                }
            }
        }
        if let Some(fix) = first {
            let names = Vec::from_iter(news.names()).join(", ");
            let words = format!(
                "its tracker has sent {names}, with its position of {}",
                rfc3339(fix.time_ms)
            );
            return Some(Finding::Broken(fix, words));
        }
        self.open.take_if(|(_, last_ms)| now_ms - *last_ms >= QUIET_MS).map(|_| Finding::Kept)
    }
}
