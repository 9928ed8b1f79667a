//! Holds the bytes that the work on late fixes claims to those that the allocator gives it.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use convoy_core::{Fix, FixBatch, Point, ReceivedBatch};
use convoy_formats::archive;
use convoy_history::{Filter, Repeats, Sieve, encode_late};

thread_local! {
    /// The bytes that this thread holds, and the most that it has held.
    static BYTES: Cell<[isize; 2]> = const { Cell::new([0; 2]) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(freed: usize, taken: usize) {
    let [live, peak] = BYTES.get();
    let live = live + taken as isize - freed as isize;
    BYTES.set([live, peak.max(live)]);
}

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(0, layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(layout.size(), 0);
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(layout.size(), bytes);
        unsafe { System.realloc(block, layout, bytes) }
    }
}

/// What some work makes, and the most bytes that it held at once.
fn measured<T>(work: impl FnOnce() -> T) -> (T, usize) {
    BYTES.set([0; 2]);
    let made = work();
    (made, BYTES.get()[1] as usize)
}

const ROWS: usize = 1 << 17;
/// The length of the IDs, and the fixes of each vehicle.
const SHAPES: [(usize, usize); 4] = [(16, 1), (16, 64), (128, 1), (36, 4)];

fn backlog((id_bytes, fixes_each): (usize, usize)) -> FixBatch {
    let mut batch = FixBatch::default();
    for row in 0..ROWS {
        let (vehicle, time_ms) = (format!("{:0id_bytes$}", row / fixes_each), row % fixes_each);
        let fix = Fix::new(time_ms as i64, Point::from_degrees(50.0, 8.0));
        batch.push(vehicle.as_bytes(), &fix).unwrap();
    }
    batch
}

fn sieve_of(rows: &FixBatch) -> (Sieve, usize) {
    let mut blocks = vec![ReceivedBatch::default(); ROWS / 1_024];
    for (row, (vehicle, fix)) in rows.iter().enumerate() {
        blocks[row / 1_024].push(vehicle, &fix, 1_000_000).unwrap();
    }
    measured(|| {
        let mut sieve = Sieve::default();
        (0..).zip(&blocks).for_each(|(number, block)| sieve.add(block, (0, number), 0));
        assert!(!sieve.vehicles_in(&(0..=0), false).is_empty());
        sieve
    })
}

#[test]
fn a_sieve_takes_about_what_it_claims_however_many_vehicles_it_has() {
    for shape in SHAPES {
        let (sieve, bytes) = sieve_of(&backlog(shape));
        let claimed = sieve.bytes();
        assert!(
            (claimed * 3 / 4..claimed * 11 / 10).contains(&bytes),
            "{shape:?}: {bytes}, {claimed}"
        );
    }
}

#[test]
fn a_list_of_repeats_takes_about_what_it_claims() {
    for shape in SHAPES {
        let rows = backlog(shape);
        let (mut sieve, _) = sieve_of(&rows);
        let stored = encode_late(&[(100, rows.as_bytes())], |_| true);
        for tracks in archive::decode_tracks(&stored, 0).unwrap() {
            sieve.strike(&tracks.unwrap(), &Filter { keep_from_ms: 0, erasures: Vec::new() }, None);
        }
        let mut repeats = Repeats::default();
        sieve.list_repeats(&mut repeats);
        let claimed = repeats.bytes();
        measured(|| drop(repeats));
        let bytes = -BYTES.get()[0] as usize;
        assert!(
            bytes > ROWS && (claimed..claimed * 11 / 10).contains(&bytes),
            "{shape:?}: {bytes}"
        );
    }
}

#[test]
fn filing_late_fixes_takes_less_than_twice_their_bytes() {
    for shape in SHAPES {
        let rows = backlog(shape);
        let (_, bytes) = measured(|| encode_late(&[(100, rows.as_bytes())], |_| true));
        assert!(bytes < 2 * rows.as_bytes().len() + (8 << 20), "{shape:?}: {bytes}");
    }
}
