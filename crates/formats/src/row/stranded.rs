//! The alarms of a refused row, and the time by which they are known.

use convoy_core::{Alarms, Fix, Millis};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::time::{SURE_FROM_MS, TimeFault};
use super::{Field, Fields};
use crate::ReadOptions;
use crate::options::{DateOrder, TimeFormat};
use crate::refusal::Cause;

/// An alarm with an earlier time had none that could be read.
pub const UNDATED_UNTIL_MS: Millis = 30_000_000;
/// No zone is so far from UTC.
const ZONE_MS_MAX: u64 = 15 * 3_600_000;

/// The time of an alarm that has no usable one. The same text gives the same, so a repeat is known.
fn stand_in_ms(text: &[u8]) -> Millis {
    1 + (convoy_core::vehicle_hash(text) % (UNDATED_UNTIL_MS as u64 - 1)) as Millis
}

/// A row to keep, or just the alarms if their time needs an option to be read, and cannot be the
/// present. Those are not stored until the option is given, since an old alarm must not be dated now.
pub type Stranded = Result<Fix, Alarms>;

impl Fields<'_> {
    pub fn strand(&self, alarms: Alarms, options: &ReadOptions) -> Stranded {
        let time_ms = match self.fix_time(options).map_err(|it| (it.cause, it.value)) {
            Ok(time_ms) => Some(time_ms),
            Err((cause, _)) if cause.is_of_column() && !self.may_be_live(cause, options) => {
                return Err(alarms);
            }
            Err((Cause::Missing(Field::Time), _)) => None,
            Err((Cause::Time(_, TimeFault::ClockChange), _)) => self.earlier_reading(options),
            Err((Cause::Time(_, TimeFault::NoZone), text)) => {
                let in_utc = ReadOptions { time_zone: Some(TimeZone::UTC), ..options.clone() };
                Some(self.fix_time(&in_utc).map_or(stand_in_ms(text.as_bytes()), Fix::zoneless_ms))
            }
            // Such as 0000-00-00, which every alarm of that tracker has.
            Err((_, text)) if !text.contains(|it| ('1'..='9').contains(&it)) => None,
            Err((_, text)) => Some(stand_in_ms(text.as_bytes())),
        };
        let unplaced = Fix::unplaced(time_ms, alarms);
        // With a usable time, a sender would pass it on as a position, which its row has failed to be.
        let has_stand_in = (1..UNDATED_UNTIL_MS).contains(&unplaced.time_ms);
        let point = self.check_quality(options).and_then(|()| self.point(options)).ok();
        let placed = point.map(|point| Fix { point, ..unplaced });
        Ok(placed.filter(|it| has_stand_in && it.check().is_ok()).unwrap_or(unplaced))
    }

    /// Whether a position without a time has one among its `unread` values, and none that can be the present.
    pub fn is_old_by(
        &self,
        unread: impl Iterator<Item = impl AsRef<str>>,
        options: &ReadOptions,
    ) -> bool {
        if self.get(Field::Time).is_some() || self.get(Field::Lat).is_none() {
            return false;
        }
        let now_ms = Timestamp::now().as_millisecond();
        let is_old = |text: &str| {
            let mut alone = Fields::default();
            alone.set(Field::Time, text.as_bytes());
            match alone.fix_time(options).map_err(|it| it.cause) {
                Ok(time_ms) if time_ms.abs_diff(now_ms) < ZONE_MS_MAX => Some(false),
                Ok(time_ms) => (SURE_FROM_MS..now_ms).contains(&time_ms).then_some(true),
                Err(cause) if cause.is_of_column() && alone.may_be_live(cause, options) => {
                    Some(false)
                }
                Err(Cause::Time(_, TimeFault::NoZone | TimeFault::DateOrder)) => Some(true),
                Err(_) => None,
            }
        };
        unread.filter_map(|it| is_old(it.as_ref())).min() == Some(true)
    }

    /// Whether some option would read its time as the present.
    fn may_be_live(&self, cause: Cause, options: &ReadOptions) -> bool {
        let unix = |exponent| Some(TimeFormat::Unix { exponent });
        let formats = match cause {
            Cause::Time(_, TimeFault::TimeOfDay) => return true,
            Cause::Time(_, TimeFault::FineUnit) => vec![unix(-3), unix(-6)],
            Cause::Time(_, TimeFault::TwelveDigits) => ["%y%m%d%H%M%S", "%d%m%y%H%M%S"]
                .map(|it| Some(TimeFormat::Pattern(it.into())))
                .into(),
            _ => vec![options.time_format.clone()],
        };
        let now_ms = Timestamp::now().as_millisecond();
        formats.into_iter().any(|time_format| {
            let mut guess =
                ReadOptions { time_zone: Some(TimeZone::UTC), time_format, ..options.clone() };
            [DateOrder::Dmy, DateOrder::Mdy].into_iter().any(|order| {
                guess.date_order = options.date_order.or(Some(order));
                self.fix_time(&guess).is_ok_and(|it| it.abs_diff(now_ms) < ZONE_MS_MAX)
            })
        })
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
