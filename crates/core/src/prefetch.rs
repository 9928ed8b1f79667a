//! Hints that memory will soon be read.

/// Starts loading a cache line.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    hint::<true, T>(address);
}

/// Starts loading a line into the second cache, for a long run of scattered reads.
#[inline(always)]
pub fn prefetch_far<T>(address: *const T) {
    hint::<false, T>(address);
}

/// Loads a line into the nearest cache, or only the second, which can wait for more lines at once.
/// It does nothing on other processors than x86-64.
#[inline(always)]
fn hint<const NEAREST: bool, T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: SSE is part of x86-64, and a prefetch neither faults nor reads, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        if NEAREST {
            _mm_prefetch::<_MM_HINT_T0>(address.cast());
        } else {
            _mm_prefetch::<_MM_HINT_T1>(address.cast());
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

pub fn prefetch_slice<T>(items: &[T]) {
    for offset in (0..size_of_val(items)).step_by(64) {
        prefetch(items.as_ptr().wrapping_byte_add(offset));
    }
}

/// Loads the lines of some scattered words, all at once.
///
/// A prefetch holds up the instructions behind it until its address is translated, so only those
/// that stand side by side overlap. And a busy processor drops some, so each word is then read.
#[inline]
pub fn load_together(words: &[&u32]) {
    words.iter().for_each(|&word| hint::<false, u32>(word));
    std::hint::black_box(words.iter().fold(0, |all, &&word| all | word));
}
