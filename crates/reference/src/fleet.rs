//! Each vehicle's saved fixes: the statuses that admit them, and the views that they make.

use convoy_core::{Fix, Millis, Point, Segment, Settings, Slice, Vehicle, Verdict};
use convoy_detect::track::Judgement;
use foldhash::HashMap;
use rayon::prelude::*;

/// Vehicles are numbered in the order in which they were first seen.
#[derive(Default)]
pub struct Fleet {
    numbers: HashMap<Vehicle, usize>,
    vehicles: Vec<Vehicle>,
    /// Each vehicle's fixes in time order.
    tracks: Vec<Vec<Saved>>,
}

/// What counts of a fix. Tracks are most of the memory.
#[repr(Rust, packed(4))]
struct Saved {
    time_ms: Millis,
    point: Point,
    /// From its time until it was received. The settings keep that within minutes.
    delay_ms: i32,
}

/// Gives a fix its status, and saves it if it should be.
fn judge(settings: &Settings, track: &mut Vec<Saved>, fix: &Fix, received_ms: Millis) -> Verdict {
    if fix.time_ms > received_ms + settings.ahead_ms_max {
        return Verdict::Ahead;
    }
    let before = track.iter().rposition(|saved| saved.time_ms <= fix.time_ms);
    match before.map(|at| &track[at]).filter(|saved| saved.time_ms == fix.time_ms) {
        Some(saved) if saved.point == fix.point => Verdict::Repeat,
        Some(_) => Verdict::Conflict,
        None if received_ms >= settings.close_of(settings.slice_of(fix.time_ms)) => Verdict::Late,
        None => {
            // Doubling would waste too much.
            if track.len() == track.capacity() {
                track.reserve_exact(4 + track.len() / 8);
            }
            let delay_ms = (received_ms - fix.time_ms) as i32;
            let saved = Saved { time_ms: fix.time_ms, point: fix.point, delay_ms };
            track.insert(before.map_or(0, |at| at + 1), saved);
            Verdict::Saved
        }
    }
}

impl Fleet {
    pub fn number(&self, vehicle: &str) -> Option<usize> {
        self.numbers.get(vehicle).copied()
    }

    pub fn vehicle(&self, number: usize) -> &Vehicle {
        &self.vehicles[number]
    }

    pub fn len(&self) -> usize {
        self.tracks.len()
    }

    pub fn is_empty(&self) -> bool {
        self.tracks.iter().all(Vec::is_empty)
    }

    /// Judges fixes. Vehicles go in parallel, and each one's fixes in order.
    pub fn ingest(&mut self, settings: &Settings, rows: &[(&[u8], Fix, Millis)]) -> Vec<Verdict> {
        let number = |fleet: &Self, vehicle| fleet.number(&String::from_utf8_lossy(vehicle));
        let known: Vec<_> = rows.par_iter().map(|row| number(self, row.0)).collect();
        let mut order: Vec<(usize, usize)> = (known.into_iter().enumerate())
            .map(|(row, number)| (number.unwrap_or_else(|| self.enrol(rows[row].0)), row))
            .collect();
        order.par_sort_unstable();

        let (mut tracks, mut passed) = (self.tracks.iter_mut(), 0);
        let mut jobs = Vec::new();
        for job in order.chunk_by(|a, b| a.0 == b.0) {
            jobs.push((tracks.nth(job[0].0 - passed).expect("a number has a track"), job));
            passed = job[0].0 + 1;
        }
        let judged = jobs.into_par_iter().flat_map_iter(|(track, job)| {
            job.iter().map(move |&(_, row)| judge(settings, track, &rows[row].1, rows[row].2))
        });
        let mut verdicts = vec![Verdict::Saved; rows.len()];
        for (verdict, &(_, row)) in judged.collect::<Vec<_>>().into_iter().zip(&order) {
            verdicts[row] = verdict;
        }
        verdicts
    }

    fn enrol(&mut self, vehicle: &[u8]) -> usize {
        *self.numbers.entry(Vehicle::from_utf8_lossy(vehicle)).or_insert_with_key(|vehicle| {
            self.vehicles.push(vehicle.clone());
            self.tracks.push(Vec::new());
            self.tracks.len() - 1
        })
    }

    /// Drops the fixes that only the views of earlier slices can hold.
    pub fn forget_before(&mut self, settings: &Settings, slice: Slice) {
        self.tracks.par_iter_mut().for_each(|track| {
            track.retain(|saved| saved.time_ms >= settings.start_of(slice) - settings.look_back_ms);
            if track.is_empty() {
                track.shrink_to_fit();
            }
        });
    }

    /// Each vehicle's segment in a slice, by number, from the fixes received before `seen` closed.
    pub fn segments(&self, settings: &Settings, slice: Slice, seen: Slice) -> Vec<Option<Segment>> {
        let judgement = if seen == slice { Judgement::First } else { Judgement::Second };
        let segment = |number| {
            convoy_detect::track::segment(
                settings,
                slice,
                judgement,
                &self.view(settings, slice, seen, number),
            )
        };
        (0..self.tracks.len()).into_par_iter().map(segment).collect()
    }

    /// A vehicle's view for a slice, as of the close of `seen`.
    pub fn view(&self, settings: &Settings, slice: Slice, seen: Slice, number: usize) -> Vec<Fix> {
        let (track, close_ms) = (&self.tracks[number], settings.close_of(seen));
        let from_ms = settings.start_of(slice) - settings.look_back_ms;
        let in_view = track.iter().filter(|saved| {
            saved.time_ms + Millis::from(saved.delay_ms) < close_ms && saved.time_ms >= from_ms
        });
        let mut view = Vec::with_capacity(track.len());
        view.extend(in_view.map(|saved| Fix::new(saved.time_ms, saved.point)));
        view
    }
}
