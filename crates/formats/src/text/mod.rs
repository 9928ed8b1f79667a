//! The text formats. Each can find where a block's last whole row ends, so that blocks can be
//! parsed on separate threads.

pub(crate) mod csv;
pub(crate) mod json;
mod later_header;
mod nested;
mod plain;
mod record;
#[cfg(test)]
mod tests;
pub(crate) mod unread;

use std::borrow::Cow;
use std::io::Read;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// The longest row. It bounds how far an unclosed quote or bracket is followed.
pub(crate) const ROW_BYTES_MAX: usize = 64 << 10;

/// Gives UTF-8 with no byte order mark, for UTF-8 or for UTF-16 that has one.
pub(crate) fn decoder(bytes: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes)
}

/// The same for bytes in memory, which are not copied if they cannot start with a mark.
pub(crate) fn decoded(bytes: &[u8]) -> Cow<'_, [u8]> {
    if bytes.first().is_none_or(u8::is_ascii) {
        return bytes.into();
    }
    let mut text = Vec::new();
    decoder(bytes).read_to_end(&mut text).expect("reading from memory succeeds");
    text.into()
}

/// Joined files may have a byte order mark at the start of any row, or several if some were empty.
#[inline(always)]
pub(crate) fn after_marks(mut row: &[u8]) -> &[u8] {
    while let Some(rest) = row.strip_prefix("\u{feff}".as_bytes()) {
        row = rest;
    }
    row
}

/// Splits off the first line, whether it ends in LF, CRLF, CR or nothing.
pub(crate) fn split_line(text: &[u8]) -> (&[u8], &[u8]) {
    let Some(end) = memchr::memchr2(b'\n', b'\r', text) else { return (text, &[]) };
    (&text[..end], &text[end + if text[end..].starts_with(b"\r\n") { 2 } else { 1 }..])
}

/// The length of the whole lines in `text`. A final CR may yet be followed by its LF.
pub(crate) fn whole_lines(text: &[u8]) -> usize {
    let text = text.strip_suffix(b"\r").unwrap_or(text);
    memchr::memrchr2(b'\n', b'\r', text).map_or(0, |end| end + 1)
}
