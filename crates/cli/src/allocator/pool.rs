//! One stretch of address space for large blocks, which always fills the smallest gap that fits.
//!
//! So the memory that it has ever touched stays close to the most that was in use at once.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

#[cfg(target_os = "linux")]
use rustix::mm::{Advice, madvise};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

use super::gaps::Gaps;

/// Every block starts on a multiple of this, and takes a whole number of them.
pub const ALIGN_BYTES: usize = 2 << 10;
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// TLS takes and frees blocks of up to this size for each record. A few of each size are kept at hand,
/// which spares two searches of the gaps, and gives a block that is still in the cache.
const SPARE_BYTES_MAX: usize = 36 << 10;
const SPARES_A_SIZE: usize = 8;

pub struct Pool {
    addresses: Range<usize>,
    free: Mutex<Free>,
}

struct Free {
    /// Its own nodes are small, so changing it never comes back to the pool.
    gaps: Gaps,
    /// The number of the huge page in which the pool starts.
    first_page: usize,
    /// For each huge page from there, when a block last left it, unless it has gone back since.
    freed: Vec<Option<Instant>>,
    /// The starts of free blocks that are not among the gaps, by [`size_class`].
    spares: Vec<Vec<usize>>,
}

impl Free {
    fn put(&mut self, block: Range<usize>) {
        let [first, last] = [block.start, block.end - 1].map(|at| self.page_of(at));
        self.freed[first..=last].fill(Some(Instant::now()));
        self.gaps.put(block);
    }

    fn give_up_spares(&mut self) {
        for class in 0..self.spares.len() {
            while let Some(start) = self.spares[class].pop() {
                self.put(start..start + class * ALIGN_BYTES);
            }
        }
    }

    fn page_of(&self, address: usize) -> usize {
        address / HUGE_PAGE_BYTES - self.first_page
    }

    /// The number and the start of the first huge page, from a number on, that no block has left for so long.
    fn next_idle_page(&mut self, from: usize, idle: Duration) -> Option<(usize, usize)> {
        let now = Instant::now();
        (from..self.freed.len()).find_map(|number| {
            // If part of it is in use, the time will be set again when that is freed.
            self.freed[number].take_if(|freed| now - *freed >= idle)?;
            Some((number, (self.first_page + number) * HUGE_PAGE_BYTES))
        })
    }
}

fn span(block: *mut u8, bytes: usize) -> Range<usize> {
    block.addr()..block.addr() + bytes.next_multiple_of(ALIGN_BYTES)
}

fn size_class(bytes: usize) -> usize {
    bytes.div_ceil(ALIGN_BYTES)
}

fn pointer<T>(address: usize) -> *mut T {
    std::ptr::with_exposed_provenance_mut(address)
}

impl Pool {
    /// Reserves address space for good. It takes memory only where it is used.
    pub fn reserve(bytes: usize) -> Option<Self> {
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the system chooses the place, so nothing that exists is replaced.
        let start = unsafe { mmap_anonymous(std::ptr::null_mut(), bytes, access, flags) }.ok()?;
        #[cfg(target_os = "linux")]
        // SAFETY: the advice is about our own mapping, and changes no contents.
        unsafe { madvise(start, bytes, Advice::LinuxHugepage) }.ok();
        let start = start.expose_provenance();
        let freed = vec![None; bytes / HUGE_PAGE_BYTES + 2];
        let classes = 0..=size_class(SPARE_BYTES_MAX);
        let spares = classes.map(|_| Vec::with_capacity(SPARES_A_SIZE)).collect();
        let first_page = start / HUGE_PAGE_BYTES;
        let mut free = Free { gaps: Gaps::default(), first_page, freed, spares };
        free.gaps.put(start..start + bytes);
        Some(Self { addresses: start..start + bytes, free: Mutex::new(free) })
    }

    fn free(&self) -> MutexGuard<'_, Free> {
        self.free.lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline]
    pub fn owns(&self, block: *mut u8) -> bool {
        self.addresses.contains(&block.addr())
    }

    pub fn take(&self, bytes: usize) -> Option<*mut u8> {
        let mut free = self.free();
        let spare = free.spares.get_mut(size_class(bytes)).and_then(Vec::pop);
        spare.or_else(|| free.gaps.take_best(bytes.next_multiple_of(ALIGN_BYTES))).map(pointer)
    }

    /// # Safety
    /// The block must be this pool's, of that size, and no longer used.
    pub unsafe fn put(&self, block: *mut u8, bytes: usize) {
        let mut free = self.free();
        match free.spares.get_mut(size_class(bytes)).filter(|it| it.len() < SPARES_A_SIZE) {
            Some(spares) => spares.push(block.addr()),
            None => free.put(span(block, bytes)),
        }
    }

    /// Changes a block's size where it lies, if there is room.
    ///
    /// # Safety
    /// The block must be this pool's, of `old_bytes`, and not used beyond `new_bytes` afterwards.
    pub unsafe fn resize(&self, block: *mut u8, old_bytes: usize, new_bytes: usize) -> bool {
        let (old_end, new_end) = (span(block, old_bytes).end, span(block, new_bytes).end);
        if old_bytes.max(new_bytes) <= SPARE_BYTES_MAX {
            // To move it to a spare is quicker.
            return new_end == old_end;
        }
        let mut free = self.free();
        if new_end < old_end {
            free.put(new_end..old_end);
        }
        new_end <= old_end || free.gaps.take(old_end..new_end)
    }

    /// Returns the free pieces of each huge page that has been idle for so long to the system, and
    /// counts them. A piece is a power of two of the system's pages, up to a huge one. The lock is
    /// not held while the system works.
    pub fn give_back(&self, idle: Duration, piece_bytes: usize) -> usize {
        self.free().give_up_spares();
        let (mut from, mut count) = (0, 0);
        loop {
            let Some((number, page)) = self.free().next_idle_page(from, idle) else { return count };
            for start in (page..page + HUGE_PAGE_BYTES).step_by(piece_bytes) {
                let piece = start..start + piece_bytes;
                if !self.free().gaps.take(piece.clone()) {
                    continue;
                }
                // SAFETY: the piece is out of the gaps and in no block, so nothing reads it.
                #[cfg(target_os = "linux")]
                unsafe { madvise(pointer(start), piece_bytes, Advice::LinuxDontNeed) }.ok();
                self.free().gaps.put(piece);
                count += 1;
            }
            from = number + 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spare_is_given_out_once_and_keeps_no_page_from_going_back() {
        let pool = Pool::reserve(32 << 20).unwrap();
        let start = pool.addresses.start;
        pool.take(start.next_multiple_of(HUGE_PAGE_BYTES) - start + HUGE_PAGE_BYTES).unwrap();
        let take = || Vec::from_iter((0..2 * SPARES_A_SIZE).map(|_| pool.take(17 << 10).unwrap()));
        for _ in 0..2 {
            let mut blocks = take();
            blocks.sort();
            assert!(blocks.windows(2).all(|it| it[1].addr() - it[0].addr() >= 17 << 10));
            // SAFETY: each block is freed once, with its size, and never used.
            blocks.into_iter().for_each(|block| unsafe { pool.put(block, 17 << 10) });
        }
        assert_eq!(pool.give_back(Duration::ZERO, HUGE_PAGE_BYTES), 1);
    }

    #[test]
    fn a_page_goes_back_once_and_only_when_all_of_it_has_been_idle() {
        let pool = Pool::reserve(32 << 20).unwrap();
        let start = pool.addresses.start;
        pool.take(start.next_multiple_of(HUGE_PAGE_BYTES) - start + HUGE_PAGE_BYTES).unwrap();
        let [large, small] = [5 << 20, 1 << 20].map(|bytes| pool.take(bytes).unwrap());
        // SAFETY: each block is freed once, with its size, and never used.
        unsafe { pool.put(large, 5 << 20) };
        assert_eq!(pool.give_back(Duration::MAX, HUGE_PAGE_BYTES), 0);
        assert_eq!([(); 2].map(|()| pool.give_back(Duration::ZERO, HUGE_PAGE_BYTES)), [2, 0]);
        // SAFETY: as above.
        unsafe { pool.put(small, 1 << 20) };
        assert_eq!(pool.give_back(Duration::ZERO, HUGE_PAGE_BYTES), 1);
    }

    #[test]
    fn small_pieces_go_back_from_around_a_block_in_use() {
        let (pool, piece) = (Pool::reserve(32 << 20).unwrap(), 64 << 10);
        let start = pool.addresses.start;
        pool.take(start.next_multiple_of(HUGE_PAGE_BYTES) - start + HUGE_PAGE_BYTES).unwrap();
        let [freed, _kept] = [piece, ALIGN_BYTES].map(|bytes| pool.take(bytes).unwrap());
        // SAFETY: the block is freed once, with its size, and never used.
        unsafe { pool.put(freed, piece) };
        assert_eq!(pool.give_back(Duration::ZERO, piece), HUGE_PAGE_BYTES / piece - 1);
    }
}
