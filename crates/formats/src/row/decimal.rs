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
