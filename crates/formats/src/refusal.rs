//! Why a row was refused, and the count of refusals that a command reports.

use std::collections::BTreeMap;
use std::fmt;

use convoy_core::{Fix, Invalid, Millis, Vehicle, Verdict};

use crate::row::time::TimeFault;
use crate::row::{Field, KeyUse};

const EXAMPLES_MAX: usize = 3;
const SHOWN_CHARS_MAX: usize = 60;

/// A kind of bad row. It holds nothing of the row itself, so kinds can be counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Cause {
    #[error("{0} is missing")]
    Missing(Field),
    #[error("{0} is given twice")]
    Twice(Field),
    #[error("two keys could be the {0}; choose with --{0}-column")]
    Rivals(Field),
    #[error("{0} is missing; name its key with --{0}-column")]
    NoKey(Field),
    #[error("the row lacks the key that is named with --{0}-column")]
    NoSuchKey(Field),
    #[error("{0} is an object or an array; name a value in it with --{0}-column")]
    Nested(Field),
    #[error("this key may not be the vehicle's; if it is, name it with --vehicle-column")]
    Undeclared,
    #[error("the request names two vehicles; send one ID, or choose with --vehicle-column")]
    TwoVehicles,
    #[error("{0} is not a number")]
    NotNumber(Field),
    #[error("{0} {1}")]
    Time(Field, TimeFault),
    #[error("the vehicle ID is neither text nor a whole number")]
    VehicleType,
    #[error(
        "the vehicle ID has lost digits to a spreadsheet's scientific notation; format the \
         column as text"
    )]
    RoundedId,
    #[error("{0} is a {1}-bit float, which has lost its last digits")]
    CoarseFloat(Field, u8),
    #[error("valid is neither true nor false")]
    NotBoolean,
    #[error("the device flagged the position as not valid")]
    Flagged,
    #[error(
        "the device saw too few satellites, so the position may be an old one; lower the limit \
         with --satellites-min"
    )]
    NoSatellites,
    #[error("the message is about a region, and is not a report of a position")]
    NotLocation,
    #[error("the position is marked as approximate, as one from a cell tower is")]
    Approximate,
    #[error(
        "the position's accuracy is too poor, as that of one from a cell tower is; allow it with \
         --accuracy-m-max"
    )]
    Inaccurate,
    #[error("a negative lat or lon is marked as north or east")]
    Hemisphere,
    #[error("the row has more fields than the header; is a decimal comma outside quotes?")]
    DecimalComma,
    #[error(
        "the row has more fields than the header; text that holds the delimiter, such as an \
         address, must be in quotes"
    )]
    LongRow,
    #[error("the row has fewer fields than the header")]
    ShortRow,
    #[error("a quoted field is not closed, or has text after its closing quote")]
    Quote,
    #[error("location is not two numbers with a comma between")]
    Location,
    #[error("the request has no lat and lon, but has parameters that are not understood")]
    NotUnderstood,
    #[error("speed_unit must be one of mps, kmh, mph, knots")]
    SpeedUnit,
    #[error("the row is longer than {} KiB", crate::text::ROW_BYTES_MAX >> 10)]
    TooLong,
    #[error("the row is not a JSON object")]
    NotObject,
    #[error("the row shares its line with another; JSON Lines has one object to a line")]
    SharedLine,
    #[error("the row stands above the header; put the header first")]
    AboveHeader,
    #[error("the row is inside a pair of quotes that spans several rows; is one of them stray?")]
    Enclosed,
    #[error(
        "the JSON array is broken or cut short here, so its rows cannot be told apart; there \
         must be one array, of objects"
    )]
    Tangled,
    #[error("a second header has other columns than the first; read the parts separately")]
    OtherHeader,
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

/// A cause, with the start of the value that had it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Fault {
    pub cause: Cause,
    pub value: Box<str>,
    /// The row's keys, where the fault is in those.
    keys: Option<Box<str>>,
}

impl Cause {
    /// Whether it comes from how a whole column is written, not from a slip in one row.
    pub fn is_of_column(self) -> bool {
        match self {
            Self::Time(_, why) => why.is_of_column(),
            other => matches!(other, Self::RoundedId | Self::CoarseFloat(..)),
        }
    }

    /// Whether the rows after it can no longer be counted, or be trusted to mean the same.
    pub fn ends_reading(self) -> bool {
        matches!(self, Self::Tangled | Self::OtherHeader)
    }

    #[cold]
    pub fn at(self, value: &[u8]) -> Fault {
        let text = String::from_utf8_lossy(&value[..value.len().min(4 * SHOWN_CHARS_MAX)]);
        Fault { cause: self, value: text.chars().take(SHOWN_CHARS_MAX).collect(), keys: None }
    }
}

impl Fault {
    pub fn among(self, keys: String) -> Self {
        Self { keys: (!keys.is_empty()).then(|| keys.into()), ..self }
    }

    /// What the row had, for a person.
    pub fn evidence(&self) -> Option<String> {
        let value = (!self.value.is_empty()).then(|| format!("{:?}", self.value));
        match (value, &self.keys) {
            (value, None) => value,
            (None, Some(keys)) => Some(format!("the keys {keys}")),
            (Some(value), Some(keys)) => Some(match self.cause {
                Cause::NoSuchKey(_) => format!("no {value} among the keys {keys}"),
                _ => format!("{value} among the keys {keys}"),
            }),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.evidence() {
            None => write!(f, "{}", self.cause),
            Some(evidence) => write!(f, "{} (found {evidence})", self.cause),
        }
    }
}

/// How many rows were read, and how many were refused for each reason, with examples.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub accepted: u64,
    /// The [unplaced](Fix::unplaced) alarms of refused rows, if they are asked for, until they are taken.
    pub unplaced: Vec<(Vehicle, Fix)>,
    /// The other refused rows that have alarms.
    pub alarms_lost: u64,
    /// The columns or keys that they were read from.
    pub(crate) keys: KeyUse,
    /// The fields, with the names that were given for them, that a JSON row may leave out.
    pub(crate) named: Vec<(Field, String)>,
    /// Lines inside quotes. A row that cannot be read looks like one, if two stray quotes enclose it.
    pub(crate) quoted_lines: u64,
    reasons: BTreeMap<String, Reason>,
}

#[derive(Clone, Debug, Default)]
struct Reason {
    count: u64,
    examples: Vec<String>,
}

impl Tally {
    /// The column that the received times come from, if there is one.
    pub fn received_column(&self) -> Option<&str> {
        self.keys.of(Field::Received).into_keys().next()
    }

    pub fn refused(&self) -> u64 {
        self.reasons.values().map(|reason| reason.count).sum()
    }

    /// Each reason with its count.
    pub fn reasons(&self) -> impl Iterator<Item = (&str, u64)> {
        self.reasons.iter().map(|(text, reason)| (text.as_str(), reason.count))
    }

    /// Counts a refusal. `reason` must come from a bounded set; `example` is called for the first
    /// few of each.
    pub fn refuse(&mut self, reason: String, example: impl FnOnce() -> String) {
        let reason = self.reasons.entry(reason).or_default();
        reason.count += 1;
        if reason.examples.len() < EXAMPLES_MAX {
            reason.examples.push(example());
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(columns) = self.keys.usual() {
            writeln!(f, "columns: {columns}")?;
        }
        write!(f, "read {} rows, refused {}", self.accepted + self.refused(), self.refused())?;
        for (text, Reason { count, examples }) in &self.reasons {
            write!(f, "\n{count:>9}  {text}")?;
            for example in examples {
                write!(f, "\n{:11}{example}", "")?;
            }
        }
        if self.alarms_lost > 0 {
            write!(f, "\nnote: the alarms of {} refused rows are left out", self.alarms_lost)?;
        }
        if self.quoted_lines > 0 {
            write!(
                f,
                "\nnote: {} lines were read as part of a quoted field; if no field should have \
                 several lines, look for stray quotes",
                self.quoted_lines
            )?;
        }
        for field in [Field::Vehicle, Field::Time] {
            let counts = self.keys.of(field);
            if counts.len() > 1 {
                write!(
                    f,
                    "\nnote: rows took their {field} from different keys: {counts:?}; if some have \
                     just left theirs out, refuse them with --{field}-column"
                )?;
            }
        }
        for (field, name) in &self.named {
            if self.accepted > 0 && self.keys.of(*field).is_empty() {
                write!(f, "\nnote: no row has the key {name:?}, which --{field}-column names")?;
            }
        }
        Ok(())
    }
}

/// Whether a fix of this age has the date of a receiver whose count of weeks has rolled over.
pub(crate) fn is_rolled_over(age_ms: Millis) -> bool {
    const DAY_MS: Millis = 86_400_000;
    /// GPS counts weeks in 10 bits, so an old receiver's date falls back by 1,024 weeks.
    const ROLLOVER_MS: Millis = 1024 * 7 * DAY_MS;
    (1..=2).any(|laps| (age_ms - laps * ROLLOVER_MS).abs() < 30 * DAY_MS)
}

/// The reason to give a sender for a verdict on its fix, at the clock's time `now_ms`.
pub fn explain(verdict: Verdict, fix: &Fix, now_ms: Millis) -> String {
    let age_ms = now_ms - fix.time_ms;
    let rolled_over = is_rolled_over(age_ms);
    let seconds = age_ms.abs() / 1000;
    match verdict {
        Verdict::Saved | Verdict::Repeat => "saved".into(),
        Verdict::Ahead => format!("the time is {seconds} s ahead of the clock"),
        Verdict::Conflict => "the vehicle already has another position at that time".into(),
        Verdict::Late if rolled_over => "its slice has closed: the date is a multiple of 19.6 \
            years old, which suggests GPS week rollover in the device"
            .into(),
        Verdict::Late => format!("its slice has closed: the fix is {seconds} s old"),
        Verdict::Kept => format!("its slice has closed: the fix is {seconds} s old, and is kept"),
        Verdict::Erased => "its vehicle has been erased since".into(),
        Verdict::Deferred => "there is no room yet for a late fix, or for a flood of alarms".into(),
        _ => "not known to be saved: send it again".into(),
    }
}
