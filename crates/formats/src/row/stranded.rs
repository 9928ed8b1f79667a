//! The alarms of a refused row, and the time by which they are known.

use convoy_core::{Alarms, Fix, Millis};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::time::TimeFault;
use super::{Field, Fields};
use crate::ReadOptions;
use crate::refusal::Cause;

/// An [unplaced](Fix::unplaced) alarm with an earlier time had none that could be read.
pub const UNDATED_UNTIL_MS: Millis = 30_000_000;

/// The time of an alarm that has no usable one. The same text gives the same, so a repeat is known.
pub fn stand_in_ms(text: &[u8]) -> Millis {
    1 + (convoy_core::vehicle_hash(text) % (UNDATED_UNTIL_MS as u64 - 1)) as Millis
}

/// An [unplaced](Fix::unplaced) fix, or just the alarms if their time needs an option to be read.
/// Those are not stored: they may be old, and would be stored again once the option is given.
pub type Stranded = Result<Fix, Alarms>;

impl Fields<'_> {
    pub fn strand(&self, alarms: Alarms, options: &ReadOptions) -> Stranded {
        let time_ms = match self.fix_time(options).map_err(|it| (it.cause, it.value)) {
            Ok(time_ms) => Some(time_ms),
            Err((cause, _)) if cause.is_of_column() => return Err(alarms),
            Err((Cause::Missing(Field::Time), _)) => None,
            Err((Cause::Time(_, TimeFault::ClockChange), _)) => self.earlier_reading(options),
            // Such as 0000-00-00, which every alarm of that tracker has.
            Err((_, text)) if !text.contains(|it| ('1'..='9').contains(&it)) => None,
            Err((_, text)) => Some(stand_in_ms(text.as_bytes())),
        };
        Ok(Fix::unplaced(time_ms, alarms))
    }

    /// Of a time that a change of the clocks skips or repeats.
    fn earlier_reading(&self, options: &ReadOptions) -> Option<Millis> {
        let in_utc = ReadOptions { time_zone: Some(TimeZone::UTC), ..options.clone() };
        let local = TimeZone::UTC
            .to_datetime(Timestamp::from_millisecond(self.fix_time(&in_utc).ok()?).ok()?);
        Some(
            options
                .time_zone
                .as_ref()?
                .to_ambiguous_timestamp(local)
                .earlier()
                .ok()?
                .as_millisecond(),
        )
    }
}
