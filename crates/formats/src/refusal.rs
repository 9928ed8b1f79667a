//! Why a row was refused, and the count of refusals that a command reports.

use std::collections::BTreeMap;
use std::fmt;

use convoy_core::{Fix, Invalid, Millis, Verdict};

use crate::row::time::TimeFault;
use crate::row::{Chosen, Field};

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
    #[error("the row lacks the key that gives other rows their {0}, and has another")]
    OtherKey(Field),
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
        Fault { cause: self, value: text.chars().take(SHOWN_CHARS_MAX).collect() }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.value {
            "" => write!(f, "{}", self.cause),
            value => write!(f, "{} (found {value:?})", self.cause),
        }
    }
}

/// How many rows were read, and how many were refused for each reason, with examples.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub accepted: u64,
    /// Those of a table's header, or of the first JSON row.
    pub(crate) columns: Option<Chosen>,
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
        self.columns.as_ref()?.name(Field::Received)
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
        if let Some(columns) = &self.columns {
            writeln!(f, "columns: {columns}")?;
        }
        write!(f, "read {} rows, refused {}", self.accepted + self.refused(), self.refused())?;
        for (text, Reason { count, examples }) in &self.reasons {
            write!(f, "\n{count:>9}  {text}")?;
            for example in examples {
                write!(f, "\n{:11}{example}", "")?;
            }
        }
        Ok(())
    }
}

/// The reason to give a sender for a verdict on its fix, at the clock's time `now_ms`.
pub fn explain(verdict: Verdict, fix: &Fix, now_ms: Millis) -> String {
    const DAY_MS: Millis = 86_400_000;
    /// GPS counts weeks in 10 bits, so an old receiver's date falls back by 1,024 weeks.
    const ROLLOVER_MS: Millis = 1024 * 7 * DAY_MS;
    let age_ms = now_ms - fix.time_ms;
    let rolled_over = (1..=2).any(|laps| (age_ms - laps * ROLLOVER_MS).abs() < 30 * DAY_MS);
    let seconds = age_ms.abs() / 1000;
    match verdict {
        Verdict::Saved | Verdict::Repeat => "saved".into(),
        Verdict::Ahead => format!("the time is {seconds} s ahead of the clock"),
        Verdict::Conflict => "the vehicle already has another position at that time".into(),
        Verdict::Late if rolled_over => "its slice has closed: the date is a multiple of 19.6 \
            years old, which suggests GPS week rollover in the device"
            .into(),
        Verdict::Late => format!("its slice has closed: the fix is {seconds} s old"),
        Verdict::Retry => "not known to be saved: send it again".into(),
    }
}
