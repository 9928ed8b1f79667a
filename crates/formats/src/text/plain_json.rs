//! The fast path for JSON: one pass over a flat object whose keys have been seen before.
//!
//! It only ever accepts, and only valid JSON. Any row that it does not fully understand goes to the
//! general reader, and a property test holds the two to the same results.

use convoy_core::{Fix, Millis};

use super::ROW_BYTES_MAX;
use super::plain::{columns, take_until};
use crate::ReadOptions;
use crate::row::{Field, Mapping, decimal, heading_cdeg, time};

pub(super) struct PlainObjects {
    /// Each key with its quotes, and what its value is.
    members: Vec<(Vec<u8>, Option<Field>)>,
}

impl PlainObjects {
    /// `None` if no object with these keys can take the fast path.
    pub fn new(keys: &[impl AsRef<str>], mapping: &Mapping, options: &ReadOptions) -> Option<Self> {
        let suits = options.vehicle.is_none()
            && mapping.required_found() == Field::REQUIRED.len()
            && mapping.column(Field::Date).is_none();
        let quoted = |key: &str| serde_json::to_vec(key).expect("text is JSON");
        let fields = columns(mapping, keys.len()).filter(|_| suits)?;
        let members = keys.iter().zip(fields).map(|(key, field)| (quoted(key.as_ref()), field));
        Some(Self { members: members.collect() })
    }

    /// Reads the first object: its vehicle, its unchecked fix, its received time, and the text after it.
    #[inline]
    pub fn read<'a>(
        &self,
        whole: &'a [u8],
        is_space: impl Fn(u8) -> bool + Copy,
        options: &ReadOptions,
    ) -> Option<(&'a [u8], Fix, Millis, &'a [u8])> {
        let (mut vehicle, mut fix, mut received_ms) = (&[][..], Fix::default(), None);
        let (mut text, mut before) = (whole, b'{');
        for (key, field) in &self.members {
            text = after_mark(text, std::mem::replace(&mut before, b','), is_space)?;
            text = after_mark(text.strip_prefix(&key[..])?, b':', is_space)?;
            let text = &mut text;
            match field {
                Some(Field::Vehicle) => {
                    vehicle = take_string(text).or_else(|| take_integer(text))?
                }
                Some(Field::Time) => fix.time_ms = take_time(text, options)?,
                Some(Field::Received) => received_ms = Some(take_time(text, options)?),
                Some(Field::Lat) => fix.point.lat_e7 = take_decimal::<7>(text)?.try_into().ok()?,
                Some(Field::Lon) => fix.point.lon_e7 = take_decimal::<7>(text)?.try_into().ok()?,
                _ if take_word(text, b"null") => {}
                Some(Field::Speed) => fix.speed_cms = take_decimal::<2>(text)?.try_into().ok(),
                Some(Field::Heading) => fix.heading_cdeg = heading_cdeg(take_decimal::<2>(text)?),
                Some(Field::Accuracy) => {
                    fix.state_accuracy(
                        take_decimal::<2>(text).filter(|&cm| options.is_accurate(cm))?,
                    );
                }
                Some(Field::Valid | Field::FixValid) => {
                    (take_word(text, b"true") || take_word(text, b"1")).then_some(())?
                }
                Some(Field::Alarm) => {
                    [&b"\"\""[..], b"0", b"false"].iter().find(|word| take_word(text, word))?;
                }
                Some(Field::Satellites) => {
                    take_decimal::<0>(text).filter(|&count| options.has_satellites(count))?;
                }
                _ if take_word(text, b"true") || take_word(text, b"false") => {}
                _ if take_string(text).is_some() || take_decimal::<2>(text).is_some() => {}
                _ => _ = take_integer(text)?,
            }
        }
        let rest = after_mark(text, b'}', is_space)?;
        let row = &whole[..whole.len() - rest.len()];
        let is_text = row.is_ascii() || str::from_utf8(row).is_ok();
        let received_ms = received_ms.unwrap_or(fix.time_ms);
        (is_text && row.len() <= ROW_BYTES_MAX).then_some((vehicle, fix, received_ms, rest))
    }
}

/// The text after a mark and the spaces on both its sides.
#[inline(always)]
fn after_mark(mut text: &[u8], mark: u8, is_space: impl Fn(u8) -> bool) -> Option<&[u8]> {
    let skip_spaces = |text: &mut &[u8]| {
        while text.first().is_some_and(|&byte| is_space(byte)) {
            *text = &text[1..];
        }
    };
    skip_spaces(&mut text);
    text = text.strip_prefix(&[mark])?;
    skip_spaces(&mut text);
    Some(text)
}

#[inline(always)]
fn take_word(text: &mut &[u8], word: &[u8]) -> bool {
    text.strip_prefix(word).map(|rest| *text = rest).is_some()
}

/// Takes a string that has no escapes. Like the others, it leaves `text` alone if it fails.
#[inline(always)]
fn take_string<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = text.strip_prefix(b"\"")?;
    let string = take_until(&mut rest, b'\\')?;
    *text = rest.strip_prefix(b"\"")?;
    Some(string)
}

/// Takes a number with `take`, unless it is one such as `01` or `1.`, which JSON forbids.
#[inline(always)]
fn take_number<T>(text: &mut &[u8], take: impl Fn(&mut &[u8]) -> Option<T>) -> Option<T> {
    let mut rest = *text;
    let value = take(&mut rest)?;
    match text[..text.len() - rest.len()] {
        [] | [.., b'.'] | [b'0', b'0'..=b'9', ..] | [b'-', b'0', b'0'..=b'9', ..] => return None,
        _ => *text = rest,
    }
    Some(value)
}

#[inline(always)]
fn take_decimal<const PLACES: usize>(text: &mut &[u8]) -> Option<i64> {
    take_number(text, decimal::take::<PLACES>)
}

fn take_integer<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (start, length) = (*text, decimal::split_digits(text).0.len());
    take_number(text, |rest| rest.split_off(..length).map(|_| &start[..length]))
}

#[inline(always)]
fn take_time(text: &mut &[u8], options: &ReadOptions) -> Option<Millis> {
    match take_string(text) {
        Some(string) if string == string.trim_ascii() => time::parse(string, options).ok(),
        Some(_) => None,
        None => take_number(text, time::take_unix),
    }
}
