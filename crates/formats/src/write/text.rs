//! Rows as CSV or JSON Lines. Times are Unix seconds, speeds m/s and headings degrees, each with
//! just the places that convoy keeps.

use convoy_core::{Fix, Millis, ReceivedBatch};

use super::Columns;
use crate::row::sending::write_sending;
use crate::row::time::MILLISECONDS_FROM;
use crate::row::{is_nothing, is_rounded_id};
use crate::text::after_marks;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextFormat {
    Csv,
    JsonLines,
}

/// Appends what comes before the first row.
pub fn header(format: TextFormat, columns: Columns, out: &mut Vec<u8>) {
    if format == TextFormat::Csv {
        out.extend_from_slice(columns.names().join(",").as_bytes());
        out.push(b'\n');
    }
}

/// Appends a line for each fix.
pub fn rows(format: TextFormat, columns: Columns, batch: &ReceivedBatch, out: &mut Vec<u8>) {
    out.reserve(batch.fixes.as_bytes().len() * 3);
    batch.iter().for_each(|fix| row(format, columns, fix, out));
}

#[inline]
pub(crate) fn row(
    format: TextFormat,
    columns: Columns,
    (vehicle, fix, received_ms): (&[u8], Fix, Millis),
    out: &mut Vec<u8>,
) {
    let csv = format == TextFormat::Csv;
    let key = |json: &str, out: &mut Vec<u8>| {
        if csv { out.push(b',') } else { out.extend_from_slice(json.as_bytes()) }
    };
    if csv {
        csv_text(vehicle, out);
    } else {
        out.extend_from_slice(br#"{"vehicle":"#);
        serde_json::to_writer(&mut *out, &String::from_utf8_lossy(vehicle)).expect("text is JSON");
    }
    key(r#","time":"#, out);
    time(fix.time_ms, out);
    key(r#","lat":"#, out);
    fixed::<7>(fix.point.lat_e7.into(), out);
    key(r#","lon":"#, out);
    fixed::<7>(fix.point.lon_e7.into(), out);
    if columns.received {
        key(r#","received":"#, out);
        time(received_ms, out);
    }
    if columns.motion {
        for (json, value) in [(r#","speed":"#, fix.speed_cms), (r#","heading":"#, fix.heading_cdeg)]
        {
            if csv || value.is_some() {
                key(json, out);
            }
            if let Some(value) = value {
                fixed::<2>(value.into(), out);
            }
        }
    }
    if columns.alarm && (csv || !fix.alarms.is_empty()) {
        key(r#","alarm":""#, out);
        if !fix.alarms.is_empty() {
            out.extend_from_slice(fix.alarms.to_string().as_bytes());
            write_sending(fix.alarms, out);
        }
        out.extend((!csv).then_some(b'"'));
    }
    if columns.accuracy && (csv || fix.accuracy_m().is_some()) {
        key(r#","accuracy":"#, out);
        if let Some(accuracy_m) = fix.accuracy_m() {
            out.extend_from_slice(itoa::Buffer::new().format(accuracy_m).as_bytes());
        }
    }
    out.extend_from_slice(if csv { b"\n" } else { b"}\n" });
}

#[inline]
fn time(time_ms: Millis, out: &mut Vec<u8>) {
    // So many seconds would be read back as milliseconds.
    if time_ms >= MILLISECONDS_FROM * 1000 {
        out.extend_from_slice(itoa::Buffer::new().format(time_ms).as_bytes());
    } else {
        fixed::<3>(time_ms, out);
    }
}

/// Appends `value * 10^-PLACES`.
#[inline]
fn fixed<const PLACES: u32>(value: i64, out: &mut Vec<u8>) {
    let (one, size) = (10u64.pow(PLACES), value.unsigned_abs());
    if value < 0 {
        out.push(b'-');
    }
    out.extend_from_slice(itoa::Buffer::new().format(size / one).as_bytes());
    // Adding one keeps the fraction's leading zeros, and its digit makes room for the point.
    let point = out.len();
    out.extend_from_slice(itoa::Buffer::new().format(one + size % one).as_bytes());
    out[point] = b'.';
}

/// Whether a spreadsheet would run this text or take it for a rounded number or a missing value, once
/// any leading apostrophes are gone.
pub(crate) fn looks_like_formula(text: &[u8]) -> bool {
    let text = &text[text.iter().take_while(|&&byte| byte == b'\'').count()..];
    text.first().is_some_and(|byte| b"=+-@\t\r".contains(byte))
        || is_rounded_id(text)
        || (!text.is_empty() && is_nothing(text))
}

#[inline]
fn csv_text(text: &[u8], out: &mut Vec<u8>) {
    let formula = looks_like_formula(text);
    let has_mark = after_marks(text).len() < text.len();
    if !formula
        && !has_mark
        && !text.iter().any(|&byte| byte <= b' ' || matches!(byte, b'"' | b',' | b';'))
    {
        return out.extend_from_slice(text);
    }
    out.extend_from_slice(if formula { b"\"'" } else { b"\"" });
    for &byte in text {
        out.extend(std::iter::repeat_n(byte, if byte == b'"' { 2 } else { 1 }));
    }
    out.push(b'"');
}
