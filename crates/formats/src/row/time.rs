//! Times as people and devices write them. Nothing is guessed: a time without a zone, or a date
//! whose day and month could be swapped, needs an option.

use convoy_core::Millis;
use convoy_core::time::TIME_END_MS;
use jiff::civil::{Date, DateTime};
use jiff::fmt::temporal::{Pieces, PiecesOffset};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::decimal;
use crate::{Arrival, DateOrder, ReadOptions, TimeFormat};

/// Numbers from here up are milliseconds. It is 1973 in milliseconds, and 5138 in seconds.
pub(crate) const MILLISECONDS_FROM: i64 = 100_000_000_000;
/// In 2001. Any small number reads as an earlier time.
pub(crate) const SURE_FROM_MS: Millis = 1_000_000_000_000;
/// The years 2000 to 2099 as `YYYYMMDDhhmmss`. As milliseconds, they would lie six centuries ahead.
const RUN_TOGETHER_FROM: i64 = 20_000_000_000_000;
const RUN_TOGETHER_UNTIL: i64 = 21_000_000_000_000;
/// The years 2000 to 2099 as a spreadsheet counts days, in thousandths. With more places than a
/// count of milliseconds needs, such a number is hardly a time on the first day of 1970.
const DAY_COUNTS_FROM: i64 = 36_526_000;
const DAY_COUNTS_UNTIL: i64 = 73_051_000;
/// `YYMMDDhhmmss` and `YYYYMMDDhhmm` are below this until 2070. As milliseconds, it is 1992.
const TWELVE_DIGIT_DATES_UNTIL: i64 = 700_000_000_000;
/// September 2001 in microseconds, and beyond the year 9998 in milliseconds.
const MICROSECONDS_FROM: i64 = 1_000_000_000_000_000;
/// Any time of day as `hhmmssSSS`, or as milliseconds since midnight, is below this.
const TIMES_OF_DAY_UNTIL: i64 = 240_000_000;
/// In any unit, a Unix time needs so many digits to tell the second.
const SECONDS_DIGITS: usize = 10;
/// So many may be an exact time without its last zeros. `%g` rounds to six, and `%e` to seven.
const SHORTENED_DIGITS: usize = 8;
/// A live row arrives within so long of its time, also from a clock that is a little off.
const LIVE_MS_MAX: Millis = 120_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum TimeFault {
    #[error(
        "is not Unix seconds, Unix milliseconds or a date and time such as 2026-06-01T08:00:00Z"
    )]
    Unreadable,
    #[error("is outside the years 1970 to 9998")]
    OutOfRange,
    #[error("has no time zone; name one with --time-zone, or add Z or an offset")]
    NoZone,
    #[error("is skipped or repeated by a change of the clocks in that zone; add an offset")]
    ClockChange,
    #[error("could have its day or its month first; say which with --date-order")]
    DateOrder,
    #[error("looks like a spreadsheet's count of days; format the column as a date and time")]
    DayCount,
    #[error(
        "has lost digits to a spreadsheet's scientific notation; format the column as a number"
    )]
    Rounded,
    #[error(
        "is outside the years 1970 to 9998; if it counts microseconds (us) or nanoseconds (ns), \
         say which with --time-format"
    )]
    FineUnit,
    #[error(
        "could be Unix milliseconds (ms) or a date (such as %y%m%d%H%M%S); say which with \
         --time-format"
    )]
    TwelveDigits,
    #[error("looks like a time of day; write it as hh:mm:ss or hhmmss, beside a date column")]
    TimeOfDay,
    #[error("does not fit the time format that was given")]
    Format,
}

impl TimeFault {
    /// Whether it comes from how a whole column is written, not from a slip in one row.
    pub fn is_of_column(self) -> bool {
        !matches!(self, Self::Unreadable | Self::OutOfRange | Self::ClockChange | Self::Format)
    }
}

pub(crate) fn parse(text: &[u8], options: &ReadOptions) -> Result<Millis, TimeFault> {
    let time_ms = match &options.time_format {
        None => return parse_usual(text, options),
        Some(TimeFormat::Unix { .. })
            if is_rounded(text, SHORTENED_DIGITS) && !may_be_shortest(text) =>
        {
            return Err(TimeFault::Rounded);
        }
        Some(TimeFormat::Unix { exponent }) => {
            decimal::parse(text, *exponent).ok_or(TimeFault::Format)?
        }
        Some(TimeFormat::Pattern(pattern)) => {
            let parts = jiff::fmt::strtime::parse(pattern, text).map_err(|_| TimeFault::Format)?;
            match (parts.to_timestamp(), parts.to_datetime()) {
                (Ok(instant), _) => rounded_ms(instant),
                (_, Ok(local)) => in_zone(local, options.time_zone.as_ref(), options.arrival)?,
                _ => return Err(TimeFault::Format),
            }
        }
    };
    in_range(time_ms)
}

/// Reads a time that has a date column beside it, which counts if the time has no date of its own.
pub(crate) fn parse_on(
    date: &[u8],
    text: &[u8],
    options: &ReadOptions,
) -> Result<Millis, TimeFault> {
    let has_colon = text.iter().take(3).any(|&byte| byte == b':');
    let is_small = decimal::parse(text, 0).is_some_and(|number| number < TIMES_OF_DAY_UNTIL);
    let date = if options.time_format.is_none() { without_midnight(date) } else { date };
    match (&options.time_format, decimal::split_digits(text)) {
        (Some(TimeFormat::Unix { .. }), _) => parse(text, options),
        _ if !has_colon && !is_small => parse(text, options),
        (format, _) if has_colon || format.is_some() => {
            parse(&[date, b" ", text].concat(), options)
        }
        (_, (&[h, hh, m, mm, s, ss], fraction)) => {
            parse(&[date, &[b' ', h, hh, b':', m, mm, b':', s, ss], fraction].concat(), options)
        }
        _ => Err(TimeFault::TimeOfDay),
    }
}

/// Spreadsheets and data frames write a day as its midnight.
fn without_midnight(date: &[u8]) -> &[u8] {
    let Some(colon) = memchr::memchr(b':', date) else { return date };
    let Some(gap) = memchr::memrchr2(b' ', b'T', &date[..colon]) else { return date };
    let rest = &date[colon..];
    let zeros = rest.iter().take_while(|byte| b"0:.".contains(byte)).count();
    match (&date[gap + 1..colon], rest[zeros..].trim_ascii()) {
        (b"0" | b"00", b"" | b"Z") | (b"12", b"AM" | b"am") => &date[..gap],
        _ => date,
    }
}

/// Whether a time beside a date column surely has a date of its own.
#[inline]
pub(crate) fn is_beyond_a_day(time_ms: Millis) -> bool {
    time_ms >= TIMES_OF_DAY_UNTIL * 1000
}

/// Whether a number such as `1.799448E+12` lacks whole digits, and shows fewer than `digits_min`.
/// Java's form has no plus, and drops only zeros.
fn is_rounded(text: &[u8], digits_min: usize) -> bool {
    let [shown @ .., b'E' | b'e', b'+', tens, ones] = text else { return false };
    let digits = shown.iter().filter(|it| it.is_ascii_digit()).count();
    digits < digits_min && decimal::parse(&[*tens, *ones], 0) >= Some(digits as i64)
}

/// A float's shortest exact form has a small `e`, unlike a spreadsheet's, and no zero before it.
fn may_be_shortest(text: &[u8]) -> bool {
    matches!(text, [.., b'1'..=b'9', b'e', _, _, _])
}

fn digits_needed(text: &[u8], options: &ReadOptions) -> usize {
    match (may_be_shortest(text), options.has_exact_floats) {
        (true, true) => 0,
        (true, false) => SHORTENED_DIGITS,
        (false, _) => SECONDS_DIGITS,
    }
}

/// Whether some Unix time in a text has more digits than `%g` or `%e` would have left it. Its writer
/// then drops only zeros, which no single shorter time can show.
pub(crate) fn shows_exact_floats(text: &[u8]) -> bool {
    memchr::memmem::find_iter(text, b"e+").any(|at| {
        let Some(exponent) = text.get(at + 2..at + 4) else { return false };
        let shown = text[..at].iter().rev().take_while(|it| it.is_ascii_digit() || **it == b'.');
        let number = &text[at - shown.count()..at + 4];
        matches!(exponent, b"09" | b"12")
            && may_be_shortest(number)
            && !is_rounded(number, SHORTENED_DIGITS)
    })
}

fn spells_a_date(text: &[u8]) -> bool {
    let fits = |form| DateTime::strptime(form, text).is_ok();
    text.len() == 12
        && decimal::parse(text, 0).is_some_and(|number| number < TWELVE_DIGIT_DATES_UNTIL)
        && (fits("%y%m%d%H%M%S") || (text.starts_with(b"20") && fits("%Y%m%d%H%M")))
}

/// Reads a time in any form that is clear without a format.
pub(crate) fn parse_usual(text: &[u8], options: &ReadOptions) -> Result<Millis, TimeFault> {
    let time_ms = match decimal::parse(text, 3) {
        Some(_) if spells_a_date(text) => return Err(TimeFault::TwelveDigits),
        Some(_) if matches!(decimal::split_digits(text).0, [b'0', _, _, _, _, _]) => {
            return Err(TimeFault::TimeOfDay);
        }
        Some(DAY_COUNTS_FROM..DAY_COUNTS_UNTIL) if text.len() > "46174.375".len() => {
            return Err(TimeFault::DayCount);
        }
        Some(_) if is_rounded(text, digits_needed(text, options)) => {
            return Err(TimeFault::Rounded);
        }
        Some(time_ms) if time_ms < MILLISECONDS_FROM * 1000 => time_ms,
        Some(_) => match decimal::parse(text, 0).ok_or(TimeFault::Unreadable)? {
            RUN_TOGETHER_FROM..RUN_TOGETHER_UNTIL
                if let Ok(local) = DateTime::strptime("%Y%m%d%H%M%S", text) =>
            {
                in_zone(local, options.time_zone.as_ref(), options.arrival)?
            }
            MICROSECONDS_FROM.. => return Err(TimeFault::FineUnit),
            time_ms => time_ms,
        },
        None => parse_calendar(text, options)?,
    };
    in_range(time_ms)
}

#[inline]
pub(crate) fn in_range(time_ms: Millis) -> Result<Millis, TimeFault> {
    (0..TIME_END_MS).contains(&time_ms).then_some(time_ms).ok_or(TimeFault::OutOfRange)
}

fn parse_calendar(text: &[u8], options: &ReadOptions) -> Result<Millis, TimeFault> {
    // ISO 8601 would read `22-05` as a whole hour with an offset.
    if matches!(text, [.., b' ' | b'T' | b't', _, _, b'-', _, _]) {
        return Err(TimeFault::Unreadable);
    }
    let respelled;
    let pieces = match Pieces::parse(text) {
        Ok(pieces) => pieces,
        Err(_) => {
            let text = str::from_utf8(text).map_err(|_| TimeFault::Unreadable)?;
            respelled = respell(text, options.date_order)?;
            Pieces::parse(&respelled).map_err(|_| TimeFault::Unreadable)?
        }
    };
    let local = pieces.date().to_datetime(pieces.time().ok_or(TimeFault::Unreadable)?);
    let named = pieces.to_time_zone().map_err(|_| TimeFault::Unreadable)?;
    let fixed = pieces.offset().as_ref().map(PiecesOffset::to_numeric_offset).map(TimeZone::fixed);
    let zone = fixed.as_ref().or(named.as_ref()).or(options.time_zone.as_ref());
    in_zone(local, zone, options.arrival)
}

/// The instant at which a zone's clocks showed `local`.
fn in_zone(
    local: DateTime,
    zone: Option<&TimeZone>,
    arrival: Arrival,
) -> Result<Millis, TimeFault> {
    let at = |offset: Offset| {
        offset.to_timestamp(local).map(rounded_ms).map_err(|_| TimeFault::OutOfRange)
    };
    match zone.ok_or(TimeFault::NoZone)?.to_ambiguous_timestamp(local).offset() {
        AmbiguousOffset::Unambiguous { offset } => at(offset),
        AmbiguousOffset::Gap { .. } => Err(TimeFault::ClockChange),
        AmbiguousOffset::Fold { before, after } => {
            settle(at(before)?, at(after)?, arrival).ok_or(TimeFault::ClockChange)
        }
    }
}

/// Picks between the two instants of a repeated local time. The later one counts only for a live
/// row, since any other may be a backlog from the earlier.
fn settle(earlier_ms: Millis, later_ms: Millis, arrival: Arrival) -> Option<Millis> {
    let arrived_ms = match arrival {
        Arrival::Now => jiff::Timestamp::now().as_millisecond(),
        Arrival::At(arrived_ms) => arrived_ms,
        Arrival::Unknown => return None,
    };
    let has_come = |time_ms| time_ms <= arrived_ms + LIVE_MS_MAX;
    if has_come(later_ms) {
        return (arrived_ms - later_ms <= LIVE_MS_MAX).then_some(later_ms);
    }
    has_come(earlier_ms).then_some(earlier_ms)
}

fn rounded_ms(instant: jiff::Timestamp) -> Millis {
    instant.as_second() * 1000 + (i64::from(instant.subsec_nanosecond()) + 500_000) / 1_000_000
}

/// Rewrites a spreadsheet's date and time, such as `19.2.2024 3:41:54 PM UTC`, as ISO 8601.
fn respell(text: &str, order: Option<DateOrder>) -> Result<String, TimeFault> {
    let before_colon = &text[..text.find(':').ok_or(TimeFault::Unreadable)?];
    let gap = before_colon.rfind([' ', 'T']).ok_or(TimeFault::Unreadable)?;
    let (date, clock) = (text[..gap].trim_end(), text[gap + 1..].to_ascii_uppercase());
    let (hour, rest) = clock.split_once(':').ok_or(TimeFault::Unreadable)?;
    let hour: u8 = hour.parse().map_err(|_| TimeFault::Unreadable)?;
    let end = rest.find(|c| !matches!(c, '0'..='9' | ':' | '.' | ',')).unwrap_or(rest.len());
    let (minutes, rest) = (&rest[..end], rest[end..].trim_start());
    let (hour, zone) = match (rest.split_at_checked(2), hour) {
        (Some(("AM", zone)), 1..=12) => (hour % 12, zone),
        (Some(("PM", zone)), 1..=12) => (hour % 12 + 12, zone),
        _ => (hour, rest),
    };
    let zone = match zone.trim_start() {
        "UTC" | "GMT" => "Z",
        zone => zone,
    };
    Ok(format!("{}T{hour:02}:{minutes}{zone}", parse_date(date.trim_end_matches(','), order)?))
}

fn parse_date(text: &str, order: Option<DateOrder>) -> Result<Date, TimeFault> {
    if text.contains(char::is_alphabetic) {
        return parse_named_month(text).ok_or(TimeFault::Unreadable);
    }
    let parts: Vec<&str> = text.split(['-', '/', '.']).collect();
    let [year, month, day] = match (&parts[..], order) {
        (&[year, month, day], _) if year.len() >= 4 => [year, month, day],
        (&[_, _, year], _) if year.len() < 4 => return Err(TimeFault::Unreadable),
        (&[day, month, year], Some(DateOrder::Dmy)) => [year, month, day],
        (&[month, day, year], Some(DateOrder::Mdy)) => [year, month, day],
        // Where dates are written with dots, the day comes first.
        (&[day, month, year], None) if text.contains('.') => [year, month, day],
        (&[_, _, _], None) => return Err(TimeFault::DateOrder),
        _ => return Err(TimeFault::Unreadable),
    };
    if year.len() > 4 {
        return Err(TimeFault::OutOfRange);
    }
    let date = || Date::new(year.parse().ok()?, month.parse().ok()?, day.parse().ok()?).ok();
    date().ok_or(TimeFault::Unreadable)
}

/// A date with its month in English, such as `1 Jun 2026`, `01-JUN-2026` or `June 1, 2026`.
fn parse_named_month(text: &str) -> Option<Date> {
    let text = text.replace(['-', '/', ','], " ");
    let forms = ["%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y"];
    // A year of two digits could be the day, or in any century.
    forms.iter().find_map(|form| Date::strptime(form, &text).ok()).filter(|date| date.year() > 999)
}
