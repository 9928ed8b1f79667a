//! Numbers in blocks of 128: the smallest, and then each one's excess over it in as few bits as the
//! largest needs. Logs store this form, so it must not change.

use bitpacking::{BitPacker, BitPacker4x};
use bytes::Buf;

pub const BLOCK_LEN: usize = BitPacker4x::BLOCK_LEN;
/// A block with fewer numbers, which only the last can be, is shorter unpacked than padded.
const PACKED_LEN_MIN: usize = BLOCK_LEN / 2;

pub type Column = [i32; BLOCK_LEN];

#[inline(always)]
pub fn put_block(values: &[i32], out: &mut Vec<u8>) {
    if values.len() < PACKED_LEN_MIN {
        return values.iter().for_each(|&value| out.extend_from_slice(&value.to_le_bytes()));
    }
    let (mut least, mut excesses) = (i32::MAX, [0; BLOCK_LEN]);
    for &value in values {
        least = least.min(value);
    }
    for (excess, value) in excesses.iter_mut().zip(values) {
        *excess = value.wrapping_sub(least) as u32;
    }
    let (packer, mut packed) = (BitPacker4x::new(), [0; 4 * BLOCK_LEN]);
    let bits = packer.num_bits(&excesses);
    let length = packer.compress(&excesses, &mut packed, bits);
    out.extend_from_slice(&least.to_le_bytes());
    out.push(bits);
    out.extend_from_slice(&packed[..length]);
}

#[inline(always)]
pub fn get_block(bytes: &mut &[u8], values: &mut [i32]) {
    if values.len() < PACKED_LEN_MIN {
        return values.fill_with(|| bytes.get_i32_le());
    }
    let (least, bits, mut excesses) = (bytes.get_i32_le(), bytes.get_u8(), [0; BLOCK_LEN]);
    bytes.advance(BitPacker4x::new().decompress(bytes, &mut excesses, bits));
    for (value, &excess) in values.iter_mut().zip(&excesses) {
        *value = least.wrapping_add_unsigned(excess);
    }
}
