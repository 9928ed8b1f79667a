//! mimalloc, without its calls for aligned blocks where no alignment is asked for.
//!
//! Those calls add a few bytes to nearly every block, to have room to align it. A block that just
//! fits one of mimalloc's sizes then takes the next, which is up to a quarter larger.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys::{mi_malloc, mi_realloc, mi_zalloc};
use mimalloc::MiMalloc;

/// Every block of mimalloc's is aligned to a word.
const ALIGN_BYTES: usize = size_of::<usize>();

pub struct Small;

// SAFETY: the plain calls serve only layouts whose alignment they meet, and all blocks are
// mimalloc's, which frees them alike. The callers' promises are passed on unchanged.
unsafe impl GlobalAlloc for Small {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.align() > ALIGN_BYTES {
            return unsafe { MiMalloc.alloc(layout) };
        }
        unsafe { mi_malloc(layout.size()).cast() }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.align() > ALIGN_BYTES {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        unsafe { mi_zalloc(layout.size()).cast() }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        if old.align() > ALIGN_BYTES {
            return unsafe { MiMalloc.realloc(block, old, bytes) };
        }
        unsafe { mi_realloc(block.cast(), bytes).cast() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_blocks_of_fixes_and_of_the_archive_take_no_more_than_they_ask() {
        for bytes in [56 << 10, 14 << 10] {
            let layout = Layout::from_size_align(bytes, 4).unwrap();
            // SAFETY: the block is only measured, and is freed with its layout.
            unsafe {
                let block = Small.alloc(layout);
                assert_eq!(libmimalloc_sys::mi_usable_size(block.cast()), bytes);
                Small.dealloc(block, layout);
            }
        }
    }
}
