//! Cuts one CSV record into fields.
//!
//! Quoting is RFC 4180's, with one difference that general CSV libraries lack: a quoted field may
//! hold line ends only if its record then comes out well formed and as wide as the header.
//! Otherwise its first line alone is bad, so a stray quote cannot swallow the rows after it.

use std::borrow::Cow;

use super::{ROW_BYTES_MAX, after_marks, split_line};

pub(super) const COLUMNS_MAX: usize = 2000;

/// A record's fields. Spaces outside quotes are dropped.
pub(super) type Record<'a> = Vec<Cow<'a, [u8]>>;

/// Takes a record off the front of `text`, and says whether it was well formed.
pub(super) fn take<'a>(
    text: &mut &'a [u8],
    delimiter: u8,
    width: Option<usize>,
    record: &mut Record<'a>,
) -> bool {
    let (line, after_line) = split_line(text);
    if split(line, delimiter, COLUMNS_MAX, record).is_some() {
        *text = after_line;
        return true;
    }
    let window = &text[..text.len().min(ROW_BYTES_MAX)];
    let length = split(window, delimiter, width.unwrap_or(COLUMNS_MAX), record).filter(|&length| {
        length < ROW_BYTES_MAX && width.is_none_or(|width| record.len() == width)
    });
    *text = length.map_or(after_line, |length| split_line(&text[length..]).1);
    length.is_some()
}

/// Whether `text` ends inside a quoted field of its first record.
pub(super) fn is_open(text: &[u8], delimiter: u8) -> bool {
    let closed = [text, b"\""].concat();
    split(&closed, delimiter, COLUMNS_MAX, &mut Record::new()) == Some(closed.len())
}

/// Splits up to the first line end outside quotes, and gives the length used.
fn split<'a>(
    text: &'a [u8],
    delimiter: u8,
    width_max: usize,
    record: &mut Record<'a>,
) -> Option<usize> {
    let skip_spaces = |text: &'a [u8]| &text[text.iter().take_while(|&&b| b == b' ').count()..];
    let ends_field = |byte: &u8| [delimiter, b'\n', b'\r'].contains(byte);
    record.clear();
    let mut rest = after_marks(text);
    loop {
        if let [b'"', quoted @ ..] = skip_spaces(rest) {
            let (field, after) = unquote(quoted)?;
            record.push(field);
            rest = skip_spaces(after);
        } else {
            let (field, after) =
                rest.split_at(rest.iter().position(ends_field).unwrap_or(rest.len()));
            record.push(field.trim_ascii().into());
            rest = after;
        }
        match rest {
            [] | [b'\n' | b'\r', ..] => return Some(text.len() - rest.len()),
            [first, after @ ..] if *first == delimiter && record.len() < width_max => rest = after,
            _ => return None,
        }
    }
}

/// Reads from just after an opening quote to just after the closing one.
fn unquote(mut text: &[u8]) -> Option<(Cow<'_, [u8]>, &[u8])> {
    let mut field = Cow::Borrowed(&[][..]);
    loop {
        let quote = memchr::memchr(b'"', text)?;
        let doubled = text.get(quote + 1) == Some(&b'"');
        let part = &text[..quote + usize::from(doubled)];
        if field.is_empty() {
            field = part.into();
        } else {
            field.to_mut().extend_from_slice(part);
        }
        text = &text[part.len() + 1..];
        if !doubled {
            break;
        }
    }
    // Undo the apostrophe that the writer puts before text that a spreadsheet would run.
    if field.starts_with(b"'") && crate::write::looks_like_formula(&field) {
        field.to_mut().remove(0);
    }
    Some((field, text))
}
