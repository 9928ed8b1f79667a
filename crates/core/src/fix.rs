//! One reported position, and what can become of it.

use serde::{Deserialize, Serialize};

use crate::geo::{LAT_E7_MAX, LON_E7_MAX};
use crate::time::{LATE_AGE_MS_MAX, TIME_END_MS};
use crate::{Alarms, DeliveryId, Millis, Point};

/// A vehicle's ID: opaque text, ordered by its bytes.
pub type Vehicle = compact_str::CompactString;

pub const VEHICLE_BYTES_MAX: usize = 128;

/// A reported position, without its vehicle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fix {
    pub time_ms: Millis,
    pub point: Point,
    /// Speed in cm/s. Stored and exported, but not used.
    pub speed_cms: Option<u16>,
    /// Heading in hundredths of a degree, below 36,000. Stored and exported, but not used.
    pub heading_cdeg: Option<u16>,
    pub alarms: Alarms,
}

/// Why a fix can never be saved, whatever the clock says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("the vehicle ID is empty")]
    NoVehicle,
    #[error("the vehicle ID is longer than {VEHICLE_BYTES_MAX} bytes")]
    LongVehicle,
    #[error("the vehicle ID is not UTF-8 text")]
    VehicleNotText,
    #[error("the position is exactly (0, 0), which trackers send when they have no fix")]
    NullIsland,
    #[error("lat is outside -85 to 85; are lat and lon swapped?")]
    SwappedAxes,
    #[error("the position is off the map (lat -85 to 85, lon -180 to 180)")]
    OffMap,
    #[error("the time is outside the years 1970 to 9998")]
    TimeOutOfRange,
    #[error("the heading is 360 degrees or more")]
    Heading,
}

/// Checks a vehicle ID.
#[inline]
pub fn check_vehicle(vehicle: &[u8]) -> Result<(), Invalid> {
    match vehicle.len() {
        0 => Err(Invalid::NoVehicle),
        length if length > VEHICLE_BYTES_MAX => Err(Invalid::LongVehicle),
        _ if vehicle.is_ascii() || str::from_utf8(vehicle).is_ok() => Ok(()),
        _ => Err(Invalid::VehicleNotText),
    }
}

impl Fix {
    /// A clock may stand still, so that a new alarm has the bytes of an old one. A retry comes so soon.
    pub const RESENT_WITHIN_MS: Millis = 120_000;

    /// The guard allows every fix this much error, so no better accuracy is kept.
    pub const USUAL_ERROR_M: u16 = 30;

    #[inline]
    pub fn new(time_ms: Millis, point: Point) -> Self {
        Self { time_ms, point, speed_cms: None, heading_cdeg: None, alarms: Alarms::NONE }
    }

    /// The accuracy that its tracker stated, if that is worse than usual. A fix with alarms keeps none.
    #[inline]
    pub fn accuracy_m(&self) -> Option<u16> {
        self.alarms.accuracy_m()
    }

    #[inline]
    pub fn state_accuracy(&mut self, accuracy_cm: i64) {
        if accuracy_cm > 100 * i64::from(Self::USUAL_ERROR_M) && self.alarms.is_empty() {
            let accuracy_m = accuracy_cm.unsigned_abs().div_ceil(100);
            self.alarms = Alarms::of_accuracy(accuracy_m.try_into().unwrap_or(u16::MAX));
        }
    }

    /// Alarms without a position, as a sender passes them on and a shard keeps them. It is at (0, 0),
    /// which no position is. A sender's has the time 0 if its row had none.
    pub fn unplaced(time_ms: Option<Millis>, alarms: Alarms) -> Self {
        let time_ms = time_ms.filter(|it| (0..TIME_END_MS).contains(it)).unwrap_or(0);
        Self { alarms, ..Self::new(time_ms, Point::default()) }
    }

    /// The stand-in for an alarm's time that lacks its zone, from that time as if it were in UTC.
    pub fn zoneless_ms(local_ms: Millis) -> Millis {
        1 + local_ms.rem_euclid(8 * 3_600_000)
    }

    /// Its alarms, with the ID of a source's row of this number. A source that uses a number again for a
    /// row of another time hides nothing.
    pub fn alarms_sent_by(&self, source: &[u8], number: u64) -> Alarms {
        let source = [source, &self.time_ms.to_le_bytes()].concat();
        self.alarms.delivered_as(DeliveryId::new(&source, number))
    }

    pub fn is_unplaced(&self) -> bool {
        self.point == Point::default() && !self.alarms.is_empty()
    }

    /// Whether a tracker's clock can be right. One that was never set, or has rolled over, is decades behind.
    pub fn is_credible(time_ms: Millis, latest_ms: Millis) -> bool {
        (0..10 * 365 * 86_400_000).contains(&(latest_ms - time_ms))
    }

    /// Whether it is an alarm from a clock that is decades behind, or further ahead than a slip puts it.
    pub fn has_unset_clock(&self, received_ms: Millis) -> bool {
        self.is_misdated(received_ms, LATE_AGE_MS_MAX)
    }

    /// Whether it is an alarm whose time cannot be right.
    pub fn is_misdated(&self, received_ms: Millis, ahead_ms_max: Millis) -> bool {
        !self.alarms.is_empty()
            && !Self::is_credible(self.time_ms, received_ms.saturating_add(ahead_ms_max))
    }

    /// What a track has of a stored row. Of a misdated one, that is only its alarms, at their arrival.
    pub fn on_track(self, received_ms: Millis, ahead_ms_max: Millis) -> Self {
        match self.is_misdated(received_ms, ahead_ms_max) {
            true => Self::unplaced(Some(received_ms), self.alarms),
            false => self,
        }
    }

    /// Whether this fix tells nothing of its vehicle that a stored one has not told.
    pub fn repeats(&self, stored: &Self) -> bool {
        (self.time_ms, self.point) == (stored.time_ms, stored.point)
            && stored.alarms.contains(self.alarms)
    }

    /// Whether exports and replays take this row for one that was received earlier.
    pub fn is_copy(&self, received_ms: Millis, (earlier, earlier_ms): &(Self, Millis)) -> bool {
        self.repeats(earlier)
            && (!self.has_unset_clock(received_ms)
                || received_ms - earlier_ms <= Self::RESENT_WITHIN_MS)
    }

    /// [`Self::check`], which [unplaced](Self::unplaced) alarms pass too.
    #[inline]
    pub fn check_any(&self) -> Result<(), Invalid> {
        let is_alarm = || self.is_unplaced() && (0..TIME_END_MS).contains(&self.time_ms);
        self.check().or_else(|why| if is_alarm() { Ok(()) } else { Err(why) })
    }

    /// Checks everything that does not depend on the clock.
    #[inline]
    pub fn check(&self) -> Result<(), Invalid> {
        let (lat, lon) = (self.point.lat_e7.unsigned_abs(), self.point.lon_e7.unsigned_abs());
        let (lat_max, lon_max) = (LAT_E7_MAX as u32, LON_E7_MAX as u32);
        if lat > lat_max || lon > lon_max {
            let fits_swapped = lon <= lat_max && lat <= lon_max;
            Err(if fits_swapped { Invalid::SwappedAxes } else { Invalid::OffMap })
        } else if lat == 0 && lon == 0 {
            Err(Invalid::NullIsland)
        } else if !(0..TIME_END_MS).contains(&self.time_ms) {
            Err(Invalid::TimeOutOfRange)
        } else if self.heading_cdeg.is_some_and(|heading| heading >= 36_000) {
            Err(Invalid::Heading)
        } else {
            Ok(())
        }
    }
}

/// What became of a fix that passed [`Fix::check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Saved by this request.
    Saved,
    /// Already saved, which the client also sees as `saved`.
    Repeat,
    /// Too far ahead of the clock, which the client sees as `invalid`.
    Ahead,
    /// The vehicle already has another position at that time.
    Conflict,
    /// Its slice has closed. A cluster goes on to keep it, and says this only if it is too old for that.
    Late,
    /// Not known to be saved: send it again.
    Retry,
    /// Late, and stored apart from the timely fixes.
    Kept,
    /// Late, and from before an erasure of its vehicle.
    Erased,
    /// Late or in a flood of alarms, and there is no room for it now: send it again.
    Deferred,
    /// Not judged, since ranges have moved between shards. A gateway deals it out again.
    Moved,
}

impl Verdict {
    /// Like `contains`, for one that is seldom there. It has no early exit, so it runs on vectors.
    pub fn is_among(self, verdicts: &[Self]) -> bool {
        verdicts.iter().fold(false, |is_found, it| is_found | (*it == self))
    }

    pub fn must_be_retried(self) -> bool {
        matches!(self, Self::Retry | Self::Deferred | Self::Moved)
    }
}
