//! Numbers of any width, side by side, first bit lowest.

/// The most bits that are written or read in one step.
pub const STEP_BITS: u32 = 56;

/// Zigzag folding: a number near zero, of either sign, takes few bits.
#[inline]
pub fn fold(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

#[inline]
pub fn unfold(folded: u64) -> i64 {
    (folded >> 1) as i64 ^ -((folded & 1) as i64)
}

/// The bits that a number takes.
#[inline]
pub fn width_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

pub struct BitWriter<'a> {
    out: &'a mut [u8],
    at: usize,
    held: u64,
    held_bits: u32,
}

impl<'a> BitWriter<'a> {
    /// `out` must have 8 bytes more than are written.
    #[inline]
    pub fn new(out: &'a mut [u8]) -> Self {
        Self { out, at: 0, held: 0, held_bits: 0 }
    }

    /// For at most [`STEP_BITS`].
    #[inline(always)]
    pub fn put(&mut self, bits: u64, count: u32) {
        self.held |= bits << self.held_bits;
        self.held_bits += count;
        self.out[self.at..self.at + 8].copy_from_slice(&self.held.to_le_bytes());
        self.at += (self.held_bits / 8) as usize;
        self.held >>= self.held_bits & !7;
        self.held_bits &= 7;
    }

    /// Two numbers of up to 64 bits each, in one step if they are short.
    #[inline(always)]
    pub fn put_pair(&mut self, values: [u64; 2], widths: [u32; 2]) {
        if widths[0] + widths[1] <= STEP_BITS {
            return self.put(values[0] | values[1] << widths[0], widths[0] + widths[1]);
        }
        for (value, width) in values.into_iter().zip(widths) {
            self.put(value & 0xffff_ffff, width.min(32));
            self.put(value >> 32, width.saturating_sub(32));
        }
    }

    /// What has been written. Zeros fill its last byte.
    #[inline]
    pub fn finish(self) -> &'a [u8] {
        let length = self.at + usize::from(self.held_bits > 0);
        self.out[self.at] = self.held as u8;
        &self.out[..length]
    }
}

/// It reads zeros past the end, so its user checks [`Self::bytes_read`] afterwards.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> BitReader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    /// For at most [`STEP_BITS`].
    #[inline(always)]
    pub fn take(&mut self, count: u32) -> u64 {
        let bits = peek(self.bytes, self.at) & ((1 << count) - 1);
        self.at += count as usize;
        bits
    }

    /// What [`BitWriter::put_pair`] has written.
    #[inline(always)]
    pub fn take_pair(&mut self, widths: [u32; 2]) -> [u64; 2] {
        if widths[0] + widths[1] <= STEP_BITS {
            let both = self.take(widths[0] + widths[1]);
            return [both & ((1 << widths[0]) - 1), both >> widths[0]];
        }
        let mut take =
            |width: u32| self.take(width.min(32)) | self.take(width.saturating_sub(32)) << 32;
        [take(widths[0]), take(widths[1])]
    }

    #[inline]
    pub fn bytes_read(&self) -> usize {
        self.at.div_ceil(8)
    }
}

/// At least 57 bits from bit `at` on, with zeros past the end.
#[inline(always)]
pub fn peek(bytes: &[u8], at: usize) -> u64 {
    #[cold]
    fn tail(bytes: &[u8], from: usize) -> u64 {
        bytes.iter().skip(from).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }
    let word = match bytes.get(at / 8..at / 8 + 8) {
        Some(word) => u64::from_le_bytes(word.try_into().expect("8 bytes")),
        None => tail(bytes, at / 8),
    };
    word >> (at % 8)
}
