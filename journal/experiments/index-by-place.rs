//! Measures an index by place for `nearby` against the plain scan. See ../guarding-a-load.md.
//!
//! Copy it to crates/traffic/examples/, with convoy-formats as a dependency. It makes one-minute files
//! of one of 12 shards, and gives each block a Bloom filter of the cells that its fixes lie in.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use convoy_core::nearby::{Centre, Nearby, Search};
use convoy_core::{Point, shard_of};
use convoy_formats::archive::{Encoder, decode_block};
use convoy_traffic::{TrafficOptions, World};

const START_MS: i64 = 1_800_000_000_000;

fn bits([row, column]: [i32; 2], size: usize) -> [usize; 4] {
    let hash = ((row as u64) << 32 | u64::from(column as u32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = (hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    [0, 1, 2, 3]
        .map(|it| ((hash >> 32) as u32).wrapping_add((hash as u32).wrapping_mul(it)))
        .map(|it| (u64::from(it) * size as u64 >> 32) as usize)
}

fn main() {
    let options = TrafficOptions { vehicles: Some(2_000_000), ..Default::default() };
    let mut tracks = BTreeMap::<_, Vec<_>>::new();
    for row in World::new(&options).unwrap().stream(START_MS..START_MS + 60_000).flatten() {
        if shard_of(row.vehicle.as_bytes(), 12) == 0 {
            let id = row.vehicle.as_bytes().to_vec();
            tracks.entry(id).or_default().push((row.fix(), row.received_ms));
        }
    }
    tracks.values_mut().for_each(|it| it.sort_by_key(|it| it.0.time_ms));
    let mut encoder = Encoder::default();
    let mut blocks = Vec::from_iter(tracks.iter().filter_map(|(id, it)| encoder.push(id, it)));
    blocks.extend(encoder.flush());
    let rows = tracks.values().map(Vec::len).sum::<usize>() as f64;
    let places = Vec::from_iter(tracks.values().step_by(1_000).map(|it| it[0].0.point));
    let points = |block: &[u8]| {
        let tracks = decode_block(block).unwrap();
        Vec::from_iter(tracks.iter().flat_map(|it| it.1).map(|it| it.0.point))
    };
    let points = Vec::from_iter(blocks.iter().map(|it| points(&it.1)));
    let best = |work: &mut dyn FnMut()| {
        let mut best = Duration::MAX;
        for _ in 0..9 {
            let began = Instant::now();
            work();
            best = best.min(began.elapsed());
        }
        best.as_nanos() as f64 / rows
    };
    let (centre, times_ms) = (Centre::Place(places[5]), START_MS..START_MS + 60_000);
    let search = Search::new(Nearby { centre, radius_m: 100.0, times_ms, gap_ms_max: 65_000 });
    let scan_ns = best(&mut || {
        for block in &blocks {
            let tracks = decode_block(&block.1).unwrap();
            std::hint::black_box(
                tracks.iter().flat_map(|it| it.1).filter(|it| search.keeps(&it.0)).count(),
            );
        }
    });
    let bytes = blocks.iter().map(|it| it.1.len()).sum::<usize>() as f64 / rows;
    println!("{rows} fixes, {} blocks, {bytes:.2} B a fix; scan {scan_ns:.1} ns", blocks.len());
    for (shift, reach_m) in [(18, 2_100.0), (17, 2_100.0), (16, 500.0), (15, 100.0)] {
        let cell = |it: Point| [it.lat_e7 >> shift, it.lon_e7 >> shift];
        let mut filters = Vec::new();
        let build_ns = best(&mut || {
            filters = Vec::from_iter(points.iter().map(|points| {
                let mut cells = Vec::from_iter(points.iter().map(|it| cell(*it)));
                cells.dedup();
                let mut filter = vec![0u8; 2 * cells.len()];
                for bit in cells.iter().flat_map(|it| bits(*it, 16 * cells.len())) {
                    filter[bit / 8] |= 1 << (bit % 8);
                }
                filter
            }));
        });
        let read = |place: &Point| {
            let [low, high] = [-reach_m, reach_m].map(|m| cell(place.moved_m([m, m])));
            let cells = (low[0]..=high[0]).flat_map(|a| (low[1]..=high[1]).map(move |b| [a, b]));
            let has = |it: &[u8], cell| {
                bits(cell, 8 * it.len()).iter().all(|bit| it[bit / 8] >> (bit % 8) & 1 == 1)
            };
            filters.iter().filter(|it| cells.clone().any(|cell| has(it, cell))).count()
        };
        let part = places.iter().map(read).sum::<usize>() * 100 / (places.len() * blocks.len());
        let bytes = filters.iter().map(Vec::len).sum::<usize>() as f64 / rows;
        println!(
            "cells of 2^{shift}, reach {reach_m} m: {part}% read, {bytes:.2} B and {build_ns:.1} ns a fix"
        );
    }
}
