//! What a user can tell the reader about a file.

use jiff::tz::{Offset, TimeZone};

/// Worse than a phone's GPS or Wi-Fi position, and better than most positions from a cell tower.
const ACCURACY_M_MAX_DEFAULT: u32 = 200;

/// How to read positions. The defaults read convoy's own files and most others.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading positions")]
pub struct ReadOptions {
    /// The zone of times that name none: UTC, an offset such as +01:00, or a name such as
    /// Europe/Warsaw
    #[arg(long, alias = "timezone", alias = "tz", value_name = "ZONE")]
    #[arg(value_parser = ReadOptions::parse_zone, allow_hyphen_values = true)]
    pub time_zone: Option<TimeZone>,
    /// How to read a date such as 01/02/2026
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
    /// How times are written, where that is not clear from them: the unit of Unix times (s, ms, us
    /// or ns), or a strftime pattern such as %y%m%d%H%M%S
    #[arg(long, value_name = "FORMAT")]
    pub time_format: Option<TimeFormat>,
    /// Refuse positions whose stated accuracy is worse than this [default: 200]
    #[arg(long, value_name = "METRES")]
    pub accuracy_m_max: Option<u32>,
    /// Refuse positions that state fewer satellites, unless they state an accuracy or are flagged
    /// as valid [default: 1]
    #[arg(long, value_name = "COUNT")]
    pub satellites_min: Option<u8>,
    /// The names of the columns, in order, for CSV that has no header: vehicle,time,lon,lat
    #[arg(long, value_name = "NAMES")]
    pub columns: Option<String>,
    /// Ignore the file's received times, so that no fix is late
    #[arg(long, conflicts_with = "received_column")]
    pub no_received: bool,
    /// The unit of speeds [default: the one in the column's name, or else mps]
    #[arg(long, value_name = "UNIT")]
    pub speed_unit: Option<SpeedUnit>,
    /// The column that holds the vehicle's ID, or several in order of preference: vehicle_id,imei.
    /// Here and below, dots name a nested JSON key or an element: device.id, coordinates.0
    #[arg(long, value_name = "NAME")]
    pub vehicle_column: Option<String>,
    /// The column that holds the fix's time
    #[arg(long, value_name = "NAME")]
    pub time_column: Option<String>,
    /// The column that holds the latitude
    #[arg(long, value_name = "NAME")]
    pub lat_column: Option<String>,
    /// The column that holds the longitude
    #[arg(long, value_name = "NAME")]
    pub lon_column: Option<String>,
    /// The column that holds the time at which the fix was received
    #[arg(long, value_name = "NAME")]
    pub received_column: Option<String>,
    /// The column that holds the speed
    #[arg(long, value_name = "NAME")]
    pub speed_column: Option<String>,
    /// The column that holds the heading
    #[arg(long, value_name = "NAME")]
    pub heading_column: Option<String>,
    /// The column that says whether the device had a fix
    #[arg(long, value_name = "NAME")]
    pub valid_column: Option<String>,
    /// The column that holds the position's accuracy, in metres
    #[arg(long, value_name = "NAME")]
    pub accuracy_column: Option<String>,
    /// The column that holds a tracker's alarms, such as sos
    #[arg(long, value_name = "NAME")]
    pub alarm_column: Option<String>,
    /// The column that holds the day, where the time column has only the time of day
    #[arg(long, value_name = "NAME")]
    pub date_column: Option<String>,
    /// For JSON from a source that names the vehicle outside its rows.
    #[arg(skip)]
    pub vehicle: Option<convoy_core::Vehicle>,
    /// For a sender: a file's tally holds the alarms of its refused rows.
    #[arg(skip)]
    pub keeps_unplaced: bool,
    #[arg(skip)]
    pub arrival: Arrival,
    /// The text has shown that its writer gives a time such as `1.7e+09` all the digits that it needs.
    #[arg(skip)]
    pub has_exact_floats: bool,
}

/// When a row has arrived. That settles a local time which a change of the clocks repeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Arrival {
    /// As it is read, like a request, a message or a row of a pipe.
    #[default]
    Now,
    At(convoy_core::Millis),
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// Day, month, year
    Dmy,
    /// Month, day, year
    Mdy,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TimeFormat {
    /// Unix time, in units of `10^exponent` ms.
    Unix { exponent: i32 },
    /// A `strftime` pattern.
    Pattern(String),
}

impl std::str::FromStr for TimeFormat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(match text {
            "s" => Self::Unix { exponent: 3 },
            "ms" => Self::Unix { exponent: 0 },
            "us" => Self::Unix { exponent: -3 },
            "ns" => Self::Unix { exponent: -6 },
            pattern if pattern.contains('%') => Self::Pattern(pattern.into()),
            _ => {
                return Err(
                    "a time format is s, ms, us, ns or a pattern such as %y%m%d%H%M%S".into()
                );
            }
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SpeedUnit {
    Mps,
    Kmh,
    Mph,
    Knots,
}

impl SpeedUnit {
    pub(crate) fn symbol(self) -> &'static str {
        match self {
            Self::Mps => "m/s",
            Self::Kmh => "km/h",
            Self::Mph => "mph",
            Self::Knots => "knots",
        }
    }

    /// The metres that one unit covers in an hour, times 1,000.
    pub(crate) fn mm_per_hour(self) -> i64 {
        match self {
            Self::Mps => 3_600_000,
            Self::Kmh => 1_000_000,
            Self::Mph => 1_609_344,
            Self::Knots => 1_852_000,
        }
    }
}

impl ReadOptions {
    /// Whether a position of this accuracy can show who is near whom.
    #[inline]
    pub(crate) fn is_accurate(&self, accuracy_cm: i64) -> bool {
        accuracy_cm <= 100 * i64::from(self.accuracy_m_max.unwrap_or(ACCURACY_M_MAX_DEFAULT))
    }

    /// Whether so many satellites can give a position. A negative count means "unknown".
    #[inline]
    pub(crate) fn has_satellites(&self, count: i64) -> bool {
        !(0..self.satellites_min.unwrap_or(1).into()).contains(&count)
    }

    /// Reads a zone's name or offset. The host's own zone is never used.
    pub fn parse_zone(text: &str) -> Result<TimeZone, String> {
        let offset =
            || jiff::fmt::strtime::parse("%:z", text).ok()?.offset().map(Offset::to_time_zone);
        offset().or_else(|| TimeZone::get(text).ok()).ok_or_else(|| {
            format!("{text:?} is not a time zone; try UTC, +01:00 or a name such as Europe/Warsaw")
        })
    }

    /// Reads one instant, in any form that a time column may have without a `time_format`.
    pub fn parse_time(&self, text: &str) -> Result<convoy_core::Millis, String> {
        let options = Self { arrival: Arrival::Unknown, ..self.clone() };
        crate::row::time::parse_usual(text.trim().as_bytes(), &options).map_err(|it| it.to_string())
    }
}
