//! Codes a stream of signed numbers.
//!
//! A number's *class* is its bit length after zigzag folding. Classes get a Huffman code fitted to
//! the stream, and the bits below the leading one follow as they are, since they are noise. A
//! stream of zeros takes no room at all.
//!
//! A stream is its count, and, unless it is all zeros, the number of classes, their code lengths,
//! the length of the bits and the bits. Counts and lengths are 4 bytes, little-endian.

use super::bits::{BitWriter, fold, peek, unfold, width_of};

const CLASSES: usize = 65;
/// A number of a lower class is written in one step.
const SHORT_CLASSES: usize = 48;
const CODE_BITS_MAX: u32 = 8;

fn count_classes(classes: &[u8]) -> [u32; CLASSES] {
    // Neighbours often share a class. With separate counters, they do not wait on each other.
    let mut counts = [[0u32; 256]; 4];
    for (at, &class) in classes.iter().enumerate() {
        counts[at % 4][usize::from(class)] += 1;
    }
    std::array::from_fn(|class| counts.iter().map(|counts| counts[class]).sum())
}

/// Huffman code lengths. Counts are flattened until no code is too long.
fn code_lengths(counts: &[u32; CLASSES]) -> [u8; CLASSES] {
    let mut floor = 1;
    loop {
        let used = (0..CLASSES).filter(|&class| counts[class] > 0);
        // Each tree is its weight and the set of its classes.
        let mut trees: Vec<(u64, u128)> =
            used.map(|class| (u64::from(counts[class]).max(floor), 1 << class)).collect();
        trees.sort_unstable_by(|a, b| b.cmp(a));
        let mut lengths = [0u8; CLASSES];
        loop {
            let (a, b) = (trees.pop().unwrap_or_default(), trees.pop().unwrap_or_default());
            let classes = a.1 | b.1;
            let mut left = classes;
            while left != 0 {
                lengths[left.trailing_zeros() as usize] += 1;
                left &= left - 1;
            }
            if trees.is_empty() {
                break;
            }
            let tree = (a.0 + b.0, classes);
            trees.insert(trees.partition_point(|&other| other > tree), tree);
        }
        if lengths.iter().all(|&length| u32::from(length) <= CODE_BITS_MAX) {
            return lengths;
        }
        floor = (floor * 2)
            .max(counts.iter().map(|&count| u64::from(count)).sum::<u64>() >> CODE_BITS_MAX);
    }
}

/// The canonical code of each class, first bit lowest; `None` if the lengths allow no code.
fn codes(lengths: &[u8]) -> Option<[u8; CLASSES]> {
    let (mut codes, mut next) = ([0; CLASSES], 0u32);
    for length in 1..=CODE_BITS_MAX {
        for class in (0..lengths.len()).filter(|&class| u32::from(lengths[class]) == length) {
            *codes.get_mut(class)? = u8::try_from(next).ok()?.reverse_bits();
            next += 1 << (CODE_BITS_MAX - length);
        }
    }
    lengths.iter().all(|&length| u32::from(length) <= CODE_BITS_MAX).then_some(codes)
}

pub(super) fn encode(values: &[i64], out: &mut Vec<u8>) {
    out.extend_from_slice(&(values.len() as u32).to_le_bytes());
    if values.iter().all(|&value| value == 0) {
        return out.push(0);
    }
    let class_list: Vec<u8> = values.iter().map(|&value| width_of(fold(value)) as u8).collect();
    let counts = count_classes(&class_list);
    let lengths = code_lengths(&counts);
    let codes = codes(&lengths).expect("Huffman lengths make a code");
    let classes = lengths.iter().rposition(|&length| length > 0).map_or(0, |last| last + 1);
    let class_bits = |class: usize| usize::from(lengths[class]) + class.saturating_sub(1);
    let bits: usize = (0..classes).map(|class| counts[class] as usize * class_bits(class)).sum();
    out.push(classes as u8);
    out.extend_from_slice(&lengths[..classes]);
    out.extend_from_slice(&(bits.div_ceil(8) as u32).to_le_bytes());
    let start = out.len();
    out.resize(start + bits.div_ceil(8) + 8, 0);
    let mut writer = BitWriter::new(&mut out[start..]);
    // For each class: its whole length, and the mask that turns its leading one into its code.
    let mut table = [(0u32, 0u32, 0u64); 256];
    for class in 0..classes.min(SHORT_CLASSES) {
        let (length, top) = (u32::from(lengths[class]), (1 << class) >> 1);
        table[class] = (class_bits(class) as u32, length, top << length | u64::from(codes[class]));
    }
    for (&value, &class) in values.iter().zip(&class_list) {
        let (folded, class) = (fold(value), usize::from(class));
        if class < SHORT_CLASSES {
            let (whole, length, mask) = table[class];
            writer.put(folded << length ^ mask, whole);
        } else {
            writer.put(codes[class].into(), lengths[class].into());
            writer.put(folded & 0xffff_ffff, 32);
            writer.put((folded ^ 1 << (class - 1)) >> 32, class as u32 - 33);
        }
    }
    out.truncate(start + bits.div_ceil(8));
}

pub(super) fn take_u32(input: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*input.split_off(..4)?.first_chunk()?))
}

/// A stream that is decoded as it is read. Each number waits for the length of the one before, so
/// reading several streams in turn is faster than one after another.
#[derive(Clone)]
pub(super) struct Reader<'a> {
    /// For each value of the next 8 bits.
    table: [Code; 1 << CODE_BITS_MAX],
    bytes: &'a [u8],
    at: usize,
    left: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(align(4))]
struct Code {
    bits: u8,
    /// With the number's low bits.
    whole_bits: u8,
    /// Whether a one stands above those.
    has_top: bool,
}

impl<'a> Reader<'a> {
    /// Takes a stream of at most `count_max` numbers off the front of `input`.
    pub fn take(input: &mut &'a [u8], count_max: usize) -> Option<Self> {
        let left = Some(take_u32(input)? as usize).filter(|&count| count <= count_max)?;
        let mut table = [Code::default(); 1 << CODE_BITS_MAX];
        let classes = usize::from(*input.split_off_first()?);
        if classes == 0 {
            return Some(Self { table, bytes: &[], at: 0, left });
        }
        let lengths = input.split_off(..classes).filter(|_| classes <= CLASSES)?;
        let codes = codes(lengths)?;
        for (class, &bits) in lengths.iter().enumerate().filter(|&(_, &bits)| bits > 0) {
            let whole_bits = bits + class.saturating_sub(1) as u8;
            let slots = table.iter_mut().skip(codes[class].into()).step_by(1 << bits);
            slots.for_each(|slot| *slot = Code { bits, whole_bits, has_top: class > 0 });
        }
        let length = take_u32(input)? as usize;
        Some(Self { table, bytes: input.split_off(..length)?, at: 0, left })
    }

    /// A stream of exactly `N` numbers.
    pub fn take_all<const N: usize>(input: &mut &'a [u8]) -> Option<[i64; N]> {
        let mut reader = Self::take(input, N)?;
        let values: Vec<_> = reader.by_ref().collect();
        values.try_into().ok().filter(|_| reader.is_spent())
    }

    pub fn is_empty(&self) -> bool {
        self.left == 0
    }

    /// Whether every number has been read, and they filled the stream exactly.
    pub fn is_spent(&self) -> bool {
        self.left == 0 && self.at.div_ceil(8) == self.bytes.len()
    }
}

impl Iterator for Reader<'_> {
    type Item = i64;

    #[inline(always)]
    fn next(&mut self) -> Option<i64> {
        self.left = self.left.checked_sub(1)?;
        let next = peek(self.bytes, self.at);
        let Code { bits, whole_bits, has_top } = self.table[usize::from(next as u8)];
        let mut low = next >> bits;
        if whole_bits > 56 {
            low = low & 0xffff_ffff | peek(self.bytes, self.at + usize::from(bits) + 32) << 32;
        }
        self.at += usize::from(whole_bits);
        let top = u64::from(has_top) << (whole_bits - bits);
        let folded = top | low & top.saturating_sub(1);
        Some(unfold(folded))
    }
}
