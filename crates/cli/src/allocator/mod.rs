//! The allocator, and when it gives freed memory back to the system.
//!
//! Each slice needs much the same memory as the one before. By default mimalloc would return it
//! after a second, and the next slice would wait for the system to clear and map it again. Returning
//! small pieces also breaks up huge pages. So freed memory is kept through a cycle of
//! checkpoints. What only a burst needed goes back after that, and all of it if memory is short.
//!
//! mimalloc spreads large blocks over all its address space, and would in time keep two thirds more
//! than was ever in use. So on Linux a node takes those from a [`Pool`].

#![allow(unsafe_code)]

mod gaps;
mod pool;
mod small;

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_long;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

use self::pool::{ALIGN_BYTES, HUGE_PAGE_BYTES, Pool};
use self::small::Small;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator(OnceLock::new());

/// `mi_option_purge_delay` and `mi_option_minimal_purge_size`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const PURGE_KIB_MIN: mi_option_t = 44;
/// So long that only the watch ever purges.
const PURGE_DELAY_MS: c_long = 3_600_000;
/// While memory is short, pieces this small go back, so that a flood's scattered blocks hold little.
const SHORT_PIECE_BYTES: usize = 64 << 10;
/// A little more than the minute in which a node does everything once.
const KEEP: Duration = Duration::from_secs(70);
const WATCH_EVERY: Duration = Duration::from_millis(250);
const WATCH_WITH_ROOM_EVERY: Duration = Duration::from_secs(1);
/// Above about this, mimalloc would set 512 KiB or more aside for each size and thread.
const SMALL_BYTES_MAX: usize = 8 << 10;

/// mimalloc has whatever is small, and whatever the pool has no room for.
struct Allocator(OnceLock<Pool>);

impl Allocator {
    #[inline]
    fn pool_for(&self, layout: Layout) -> Option<&Pool> {
        let suits = layout.size() > SMALL_BYTES_MAX && layout.align() <= ALIGN_BYTES;
        if suits { self.0.get() } else { None }
    }

    #[inline]
    fn pool_of(&self, block: *mut u8, layout: Layout) -> Option<&Pool> {
        self.pool_for(layout).filter(|pool| pool.owns(block))
    }
}

// SAFETY: the pool gives out aligned ranges that do not overlap. A block goes back to where it came
// from: its address tells, and one of the pool's is never resized to be small. The callers'
// promises are passed on unchanged.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pooled = self.pool_for(layout).and_then(|pool| pool.take(layout.size()));
        pooled.unwrap_or_else(|| unsafe { Small.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(block) = self.pool_for(layout).and_then(|pool| pool.take(layout.size())) else {
            return unsafe { Small.alloc_zeroed(layout) };
        };
        unsafe { block.write_bytes(0, layout.size()) };
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match self.pool_of(block, layout) {
            Some(pool) => unsafe { pool.put(block, layout.size()) },
            None => unsafe { Small.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(bytes, old.align()) };
        match (self.pool_of(block, old), self.pool_for(new)) {
            (None, None) => return unsafe { Small.realloc(block, old, bytes) },
            (Some(pool), Some(_)) if unsafe { pool.resize(block, old.size(), bytes) } => {
                return block;
            }
            _ => {}
        }
        let moved = unsafe { self.alloc(new) };
        if !moved.is_null() {
            unsafe {
                moved.copy_from_nonoverlapping(block, old.size().min(bytes));
                self.dealloc(block, old);
            }
        }
        moved
    }
}

/// Packs large blocks closely, for a process that lives long and may hold `bytes_max`.
pub fn pool_large_blocks(bytes_max: u64) {
    let bytes = usize::try_from(bytes_max.saturating_mul(2)).ok();
    if let Some(pool) = bytes.filter(|_| cfg!(target_os = "linux")).and_then(Pool::reserve) {
        ALLOCATOR.0.set(pool).ok();
    }
}

/// Keeps freed memory for reuse, for a while, or until the process holds nearly `bytes_max`.
pub fn keep_freed_memory(bytes_max: u64) {
    set_option(PURGE_DELAY, PURGE_DELAY_MS);
    std::thread::spawn(move || {
        let (mut collected, mut pause) = (Instant::now(), WATCH_EVERY);
        loop {
            std::thread::sleep(pause);
            let held = memory_stats::memory_stats().map_or(bytes_max, |m| m.physical_mem as u64);
            pause = if held < bytes_max / 2 { WATCH_WITH_ROOM_EVERY } else { WATCH_EVERY };
            let is_short = held > bytes_max / 16 * 15;
            let (idle, piece_bytes) = if is_short {
                (Duration::ZERO, SHORT_PIECE_BYTES)
            } else {
                (KEEP, HUGE_PAGE_BYTES)
            };
            if is_short || collected.elapsed() > KEEP {
                set_option(PURGE_KIB_MIN, (piece_bytes >> 10) as c_long);
                // SAFETY: it has no precondition, and may be called from any thread.
                unsafe { mi_collect(true) };
                collected = Instant::now();
            }
            if let Some(pool) = ALLOCATOR.0.get() {
                pool.give_back(idle, piece_bytes);
            }
        }
    });
}

fn set_option(option: mi_option_t, value: c_long) {
    // SAFETY: it stores one aligned word, which other threads only read, and any value is valid.
    unsafe { mi_option_set(option, value) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_option_is_the_purge_delay() {
        // SAFETY: it only reads the option.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) };
        assert_eq!(delay_ms, 1_000, "no other option of mimalloc 3 has this default");
    }

    #[test]
    fn the_other_option_is_the_least_purge() {
        unsafe extern "C" {
            safe fn mi_option_get_size(option: mi_option_t) -> usize;
        }
        assert_eq!(mi_option_get_size(PURGE_KIB_MIN), 0);
        set_option(PURGE_KIB_MIN, 2_048);
        assert_eq!(
            mi_option_get_size(PURGE_KIB_MIN),
            2 << 20,
            "no other late option is such a size"
        );
    }

    #[test]
    fn blocks_keep_their_contents_in_and_out_of_a_pool_that_overflows() {
        let allocator = Allocator(Pool::reserve(16 << 20).unwrap().into());
        let pool = allocator.0.get().unwrap();
        let sizes = [100, SMALL_BYTES_MAX, SMALL_BYTES_MAX + 1, 300_001, 5 << 20, 9 << 20];
        let layout = |bytes| Layout::from_size_align(bytes, 64).unwrap();
        let (mut blocks, mut places) = ([None; 5], [0; 2]);
        for step in 1..400_usize {
            let draw = step.wrapping_mul(step).wrapping_mul(0x9e37_79b9) >> 16;
            let (at, bytes) = (draw % blocks.len(), sizes[draw / 8 % sizes.len()]);
            // SAFETY: each block is used within its size, and freed with its layout.
            unsafe {
                let (block, kept, value) = match blocks[at] {
                    Some((block, old)) if step % 4 > 0 => {
                        (allocator.realloc(block, layout(old), bytes), bytes.min(old), at as u8 + 1)
                    }
                    old => {
                        old.inspect(|&(block, old)| allocator.dealloc(block, layout(old)));
                        (allocator.alloc_zeroed(layout(bytes)), bytes, 0)
                    }
                };
                assert!(std::slice::from_raw_parts(block, kept) == vec![value; kept]);
                block.write_bytes(at as u8 + 1, bytes);
                blocks[at] = Some((block, bytes));
                places[usize::from(pool.owns(block))] += usize::from(bytes > SMALL_BYTES_MAX);
            }
            if step % 16 == 0 {
                pool.give_back(Duration::ZERO, SHORT_PIECE_BYTES);
            }
        }
        assert!(places.iter().all(|&count| count > 0), "{places:?}");
    }
}
