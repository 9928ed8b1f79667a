//! Finds the ends of rows and of texts, with vectors.

use fearless_simd::prelude::*;
use fearless_simd::{i8x64, u8x32, u8x64};

/// The most bytes of a literal that are compared at once.
pub(super) const LITERAL_BYTES: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(in crate::text) enum Syntax {
    Csv {
        delimiter: u8,
    },
    JsonLines,
    /// A row is an object and the comma behind it.
    JsonElements,
}

impl Syntax {
    pub(super) fn is_json(self) -> bool {
        !matches!(self, Self::Csv { .. })
    }

    /// What stands between two values.
    pub(super) fn separator(self) -> u8 {
        if let Self::Csv { delimiter } = self { delimiter } else { b',' }
    }

    /// What ends a text, besides a quote and a control character.
    pub(super) fn special(self, is_quoted: bool) -> u8 {
        match self {
            Self::Csv { delimiter } if !is_quoted => delimiter,
            Self::Csv { .. } => b'"',
            Self::JsonLines | Self::JsonElements => b'\\',
        }
    }
}

/// Finds where rows may start, of which the first is 0. Gives their count.
#[inline(always)]
pub(super) fn find_starts<S: Simd>(
    simd: S,
    syntax: Syntax,
    text: &[u8],
    starts: &mut [u32],
) -> usize {
    let (mut count, mut follows_brace) = (1, 0);
    starts[0] = 0;
    for (block, at) in text.as_chunks().0.iter().zip((1..).step_by(64)) {
        // The next run's text would otherwise come from memory only when it is needed.
        convoy_core::prefetch::prefetch(block.as_ptr().wrapping_add(4 << 10));
        let bytes = u8x64::load_array_ref(simd, block);
        let mut ends = bytes.simd_eq(b'\n').to_bitmask();
        if syntax == Syntax::JsonElements {
            let braces = bytes.simd_eq(b'}').to_bitmask();
            ends = bytes.simd_eq(b',').to_bitmask() & (braces << 1 | follows_brace);
            follows_brace = braces >> 63;
        }
        // A block seldom has more than two. Writing two in any case spares a branch on their count.
        loop {
            let Some(pair) = starts[count..].first_chunk_mut::<2>() else { return count };
            for start in pair {
                *start = at + ends.trailing_zeros();
                count += usize::from(ends != 0);
                ends &= ends.wrapping_sub(1);
            }
            if ends == 0 {
                break;
            }
        }
    }
    count
}

/// Bytes that every row of a template has at one place.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Literal {
    bytes: [u8; LITERAL_BYTES],
    length: u8,
}

impl Literal {
    pub fn new(text: &[u8]) -> Self {
        let mut bytes = [0; LITERAL_BYTES];
        bytes[..text.len()].copy_from_slice(text);
        Self { bytes, length: text.len() as u8 }
    }

    #[inline(always)]
    pub fn length(&self) -> usize {
        usize::from(self.length).min(LITERAL_BYTES)
    }

    /// `text` must have [`LITERAL_BYTES`].
    #[inline(always)]
    pub fn begins<S: Simd>(&self, simd: S, text: &[u8]) -> bool {
        let own = u8x32::load_array_ref(simd, &self.bytes);
        let differences = u8x32::from_slice(simd, &text[..LITERAL_BYTES]).simd_ne(own);
        differences.to_bitmask() & ((1 << self.length()) - 1) == 0
    }
}

/// How many bytes come before a quote, a control character or `special`. It gives up on a text that
/// is long or is not ASCII.
#[inline(always)]
pub(super) fn usual_length<S: Simd>(simd: S, text: &[u8], special: u8) -> Option<usize> {
    let bytes = u8x64::from_slice(simd, &text[..64]);
    // As a signed number, any byte beyond ASCII is below a space too.
    let unusual = bytes.bitcast::<i8x64<S>>().simd_lt(b' ' as i8);
    let stops = (unusual | bytes.simd_eq(b'"') | bytes.simd_eq(special)).to_bitmask();
    let length = stops.trailing_zeros() as usize;
    (length < 64 && text[length].is_ascii()).then_some(length)
}

/// The same for any text.
#[cold]
pub(super) fn any_length(text: &[u8], special: u8, must_be_utf8: bool) -> Option<usize> {
    let length = text.iter().position(|&byte| byte < b' ' || byte == b'"' || byte == special)?;
    let is_fit = !must_be_utf8 || str::from_utf8(&text[..length]).is_ok();
    // The general reader takes a byte order mark off a row's start.
    (is_fit && !text.starts_with("\u{feff}".as_bytes())).then_some(length)
}
