//! Decimal text to fixed point, with no floating point between, so rounding is exact.

/// Reads a number in units of `10^-places`, rounding halves away from zero and saturating.
///
/// It takes a sign, a point or a comma as the decimal mark, and an exponent.
pub(crate) fn parse(text: &[u8], places: i32) -> Option<i64> {
    let (negative, text) = split_sign(text);
    let (whole, rest) = split_digits(text);
    let (fraction, rest) = match rest {
        [b'.' | b',', rest @ ..] => split_digits(rest),
        _ => (&[][..], rest),
    };
    if whole.is_empty() && fraction.is_empty() {
        return None;
    }
    let exponent = match rest {
        [] => 0,
        [b'e' | b'E', rest @ ..] => parse_exponent(rest)?,
        _ => return None,
    };
    // How many of the digits stand before the point once the number is scaled.
    let kept = whole.len() as i64 + exponent + i64::from(places);
    let mut digits = whole.iter().chain(fraction).map(|digit| i64::from(digit - b'0'));
    let mut value = 0i64;
    for _ in 0..kept {
        value = value.saturating_mul(10).saturating_add(digits.next().unwrap_or(0));
    }
    if kept >= 0 && digits.next().is_some_and(|digit| digit >= 5) {
        value = value.saturating_add(1);
    }
    Some(if negative { -value } else { value })
}

fn parse_exponent(text: &[u8]) -> Option<i64> {
    let (negative, text) = split_sign(text);
    let (digits @ ([_] | [_, _] | [_, _, _]), []) = split_digits(text) else { return None };
    let value = digits.iter().fold(0, |value, digit| value * 10 + i64::from(digit - b'0'));
    Some(if negative { -value } else { value })
}

fn split_sign(text: &[u8]) -> (bool, &[u8]) {
    match text {
        // The second form is the typographic minus, U+2212.
        [b'-', rest @ ..] | [0xe2, 0x88, 0x92, rest @ ..] => (true, rest),
        [b'+', rest @ ..] => (false, rest),
        _ => (false, text),
    }
}

pub(crate) fn split_digits(text: &[u8]) -> (&[u8], &[u8]) {
    text.split_at(text.iter().position(|byte| !byte.is_ascii_digit()).unwrap_or(text.len()))
}

/// The fast path: takes a plain number such as `-12.345` off the front of `text`, eight digits at a
/// time, with the value that [`parse`] gives it. It leaves `text` alone if it gives `None`.
#[inline(always)]
pub(crate) fn take<const PLACES: usize>(text: &mut &[u8]) -> Option<i64> {
    let negative = text.first() == Some(&b'-');
    let mut rest = &text[usize::from(negative)..];
    let (whole, 1..8) = take_digits(&mut rest)? else { return None };
    let value = whole * POWERS[PLACES] + take_fraction::<PLACES>(&mut rest)?;
    *text = rest;
    Some(if negative { -value } else { value })
}

pub(crate) const POWERS: [i64; 9] =
    [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];

/// Takes a point and its digits, if they are there, and rounds them to `PLACES` places.
#[inline(always)]
pub(crate) fn take_fraction<const PLACES: usize>(text: &mut &[u8]) -> Option<i64> {
    let Some(mut rest) = text.strip_prefix(b".") else { return Some(0) };
    let (digits, count) = take_digits(&mut rest)?;
    *text = if count == 8 { split_digits(rest).1 } else { rest };
    if count <= PLACES {
        return Some(digits * POWERS[PLACES - count]);
    }
    let unit = POWERS[8 - PLACES];
    Some((digits * POWERS[8 - count] + unit / 2) / unit)
}

/// Takes up to eight digits: their value and their count. It needs eight bytes of text.
#[inline(always)]
pub(crate) fn take_digits(text: &mut &[u8]) -> Option<(i64, usize)> {
    const ONES: u64 = u64::MAX / 255;
    let word = u64::from_le_bytes(*text.first_chunk()?) ^ (ONES * u64::from(b'0'));
    let others = (word | word.wrapping_add(ONES * 0x76)) & (ONES * 0x80);
    // Branching on the count, which a column seldom changes, lets the CPU start on the next field.
    let count = match others {
        _ if others & 0x80_8080 == 0x80_0000 => 2,
        0 => 8,
        _ if others == 0x80 << 56 => 7,
        _ => others.trailing_zeros() as usize / 8,
    };
    *text = &text[count..];
    let digits = word.unbounded_shl(64 - 8 * count as u32);
    // Each step joins neighbours: digits into pairs, pairs into fours, fours into eight.
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    Some(((fours.wrapping_mul(10_000 << 32 | 1) >> 32) as i64, count))
}
