//! A position's accuracy, as people write lengths.

use super::decimal;

/// The names of each unit, and its length in micrometres.
const UNITS: [(&str, i64); 5] = [
    (" m meter meters metre metres", 1_000_000),
    ("km kilometer kilometers kilometre kilometres", 1_000_000_000),
    ("cm", 10_000),
    ("mm", 1_000),
    ("ft feet", 304_800),
];

/// The unit of a number that names none, in micrometres.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LengthUnit(i64);

impl Default for LengthUnit {
    fn default() -> Self {
        Self(UNITS[0].1)
    }
}

impl LengthUnit {
    fn named(word: &str) -> Option<Self> {
        let (_, unit_um) = UNITS.iter().find(|(names, _)| names.split(' ').any(|it| it == word))?;
        Some(Self(*unit_um))
    }

    /// Takes the unit off a simplified name such as `gpsaccuracyft`.
    pub fn split_off(plain: &str) -> (&str, Self) {
        let split = plain
            .rsplit_once("accuracy")
            .and_then(|(_, word)| Some((&plain[..plain.len() - word.len()], Self::named(word)?)));
        split.unwrap_or((plain, Self::default()))
    }
}

/// Spaces and apostrophes that may stand between thousands, in UTF-8 and then in Windows-1252.
const THOUSANDS_GAPS: [&[u8]; 8] = [
    b" ",
    b"'",
    "\u{a0}".as_bytes(),
    "\u{2009}".as_bytes(),
    "\u{202f}".as_bytes(),
    "’".as_bytes(),
    b"\xa0",
    b"\x92",
];

/// Part of a space, an apostrophe or a sign such as `±`, in any encoding.
fn is_filler(byte: &u8) -> bool {
    !byte.is_ascii_graphic() || b"'~>".contains(byte)
}

/// Leaves the first number and the unit of `5–10 m` or `25 ± 5 m`.
fn first_length(text: &[u8]) -> Option<Vec<u8>> {
    let runs = Vec::from_iter(text.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()));
    let is_gap = |byte: &u8| is_filler(byte) || b"+/-".contains(byte);
    let parts_numbers = |&at: &usize| {
        (runs[at].iter().any(is_filler) || runs[at].iter().all(is_gap))
            && !(THOUSANDS_GAPS.contains(&runs[at]) && runs[at + 1].len() == 3)
    };
    let Some(gap) = (1..runs.len().saturating_sub(1)).find(parts_numbers) else {
        return Some(text.into());
    };
    let unit = text.rsplit(u8::is_ascii_digit).next()?;
    runs[gap].iter().all(is_gap).then(|| [&runs[..gap].concat()[..], unit].concat())
}

/// The row's `lat` shows its decimal mark. A word, such as `high`, says nothing in metres.
pub(super) fn parse_cm(text: &[u8], lat: &[u8], usual: LengthUnit) -> Option<i64> {
    let may_be_grouped = matches!(text, [.., b'.' | b',', _, _, _]);
    if !may_be_grouped
        && usual == LengthUnit::default()
        && let Some(cm) = decimal::parse(text, 2)
    {
        return Some(cm);
    }
    let text = first_length(text)?;
    let kept = text.iter().filter(|it| !is_filler(it));
    let text = String::from_iter(kept.map(|it| char::from(it.to_ascii_lowercase())));
    let text = text.trim_start_matches("+/-");
    if matches!(text.trim_start_matches('+'), "inf" | "infinity") {
        return Some(i64::MAX);
    }
    let (number, unit) = text.split_at(text.trim_end_matches(char::is_alphabetic).len());
    let LengthUnit(unit_um) = if unit.is_empty() { usual } else { LengthUnit::named(unit)? };
    let marks_thousands = |&(mark, other): &(char, char)| {
        let groups = number.split(mark).skip(1);
        let is_decimal_mark =
            lat.contains(&(other as u8)) && (other == '.' || !lat.contains(&b'.'));
        (is_decimal_mark || number.rfind(other) > number.rfind(mark) || groups.clone().count() > 1)
            && number.contains(mark)
            && groups.into_iter().all(|it| decimal::split_digits(it.as_bytes()).0.len() == 3)
    };
    let mark = [(',', '.'), ('.', ',')].into_iter().find(marks_thousands).map(|it| it.0);
    let millionths = decimal::parse(number.replace(|it| Some(it) == mark, "").as_bytes(), 6)?;
    const PER_CM: i128 = 1_000_000 * 10_000;
    let scaled = i128::from(millionths) * i128::from(unit_um);
    Some(((scaled + scaled.signum() * PER_CM / 2) / PER_CM) as i64)
}
