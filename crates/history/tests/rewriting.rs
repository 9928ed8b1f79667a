//! Whatever is merged, in however many steps, reads back as the same fixes.

use std::ops::Range;

use convoy_core::{Fix, Millis, Point, Vehicle};
use convoy_formats::archive::{Buffer, decode_block};
use convoy_history::{Damage, Erasure, Filter, Index, Kind, Rewriter, Segment};
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

const ALWAYS: Range<Millis> = 0..Millis::MAX;
const KEEP_ALL: Filter = Filter { keep_from_ms: 0, erasures: Vec::new() };

/// The vehicle, and when its fix was received.
type Row = (String, Millis);

#[derive(Clone)]
struct File(Segment, Vec<u8>);

fn fix(received_ms: Millis) -> Fix {
    Fix::new(received_ms + 5, Point { lat_e7: received_ms as i32, lon_e7: 1 })
}

impl File {
    fn plain(kind: Kind, name: &str, span_ms: (Millis, Millis), bytes: Vec<u8>) -> Self {
        Self(Segment::of_log(kind, name, (bytes.len() as u64, xxh3_64(&bytes)), span_ms, 0), bytes)
    }

    fn of(rows: &[Row]) -> Self {
        let mut buffer = Buffer::default();
        rows.iter().for_each(|(id, at_ms)| buffer.push(id.as_bytes(), &fix(*at_ms), *at_ms));
        Self::plain(Kind::Fixes, "fixes", (rows[0].1, rows[rows.len() - 1].1), buffer.encode())
    }

    fn piece(&self, place: &Range<u64>) -> &[u8] {
        &self.1[place.start as usize..place.end as usize]
    }

    fn index(&self) -> Result<Index, Damage> {
        Index::read(&self.0, self.piece(&Index::place_in(&self.0)))
    }

    /// The sorted rows of a vehicle or of all, and how many blocks were read for them.
    fn read(&self, vehicle: Option<&str>) -> Result<(Vec<Row>, usize), Damage> {
        let vehicles = vehicle.map(|id| [Vehicle::from(id)]);
        let blocks = self.index()?.blocks(&ALWAYS, vehicles.as_ref().map(|it| &it[..]));
        let mut rows = Vec::new();
        for entry in &blocks {
            entry.check(self.piece(&entry.bytes))?;
            for (id, track) in decode_block(self.piece(&entry.bytes)).unwrap().iter() {
                let (first_ms, last_ms) = entry.span_ms;
                assert!(
                    track
                        .iter()
                        .all(|it| it.0 == fix(it.1) && (first_ms..=last_ms).contains(&it.1))
                );
                rows.extend(track.iter().map(|it| (String::from_utf8_lossy(id).into(), it.1)));
            }
        }
        rows.retain(|row: &Row| vehicle.is_none_or(|id| row.0 == id));
        rows.sort();
        Ok((rows, blocks.len()))
    }
}

fn rewrite(files: &[File], filter: Filter) -> Option<File> {
    let inputs = files.iter().map(|file| (file.0.clone(), file.index().unwrap()));
    let (mut rewriter, mut bytes) = (Rewriter::new(inputs.collect(), filter), Vec::new());
    while let Some((number, entry)) = rewriter.wanted() {
        bytes.extend(rewriter.feed(files[number].piece(&entry.bytes)).unwrap());
    }
    let (rest, segment) = rewriter.finish(1)?;
    bytes.extend(rest);
    assert_eq!((segment.length, segment.checksum), (bytes.len() as u64, xxh3_64(&bytes)));
    Some(File(segment, bytes))
}

/// A third of the rows are `v1`'s, so its track fills several blocks.
fn traffic(count: Millis, vehicles: Millis) -> Vec<Row> {
    let number = |at: Millis| if at % 3 == 0 { 1 } else { at * 7919 % vehicles };
    (1..=count).map(|at| (format!("v{}", number(at)), at)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]
    #[test]
    fn merging_trimming_and_erasing_change_only_what_they_should(
        count in 2..90_000_i64,
        vehicles in 2..3_000_i64,
        files in 1..20_usize,
        erased in 0..4_usize,
        shares in (0.0..0.7, 0.0..1.3),
    ) {
        let mut rows = traffic(count, vehicles);
        let plain = Vec::from_iter(rows.chunks(rows.len().div_ceil(files)).map(File::of));
        let tier = Vec::from_iter(plain.chunks(4).flat_map(|some| rewrite(some, KEEP_ALL)));
        let merged = rewrite(&tier, KEEP_ALL).unwrap();
        rows.sort();
        prop_assert_eq!(&merged.read(None).unwrap().0, &rows);

        let [keep_from_ms, before_ms] = [shares.0, shares.1].map(|it| (it * count as f64) as Millis);
        let erased = format!("v{erased}");
        let erasures = vec![Erasure { vehicle: erased.as_str().into(), before_ms }];
        rows.retain(|(id, at)| *at >= keep_from_ms && (*id != erased || *at >= before_ms));
        for inputs in [&[merged][..], &tier, &plain] {
            let file = rewrite(inputs, Filter { keep_from_ms, erasures: erasures.clone() });
            let read = |id| file.as_ref().map_or(Vec::new(), |file| file.read(id).unwrap().0);
            prop_assert_eq!(&read(None), &rows);
            for id in ["v0", "v1", "v2", "v999", "w"] {
                prop_assert!(read(Some(id)).iter().eq(rows.iter().filter(|row| row.0 == id)));
            }
        }
    }
}

#[test]
fn one_vehicle_costs_a_block_or_two() {
    let rows = traffic(200_000, 5_000);
    let merged = rewrite(&Vec::from_iter(rows.chunks(50_000).map(File::of)), KEEP_ALL).unwrap();
    let ((found, blocks), all) = (merged.read(Some("v2500")).unwrap(), merged.read(None).unwrap());
    assert!(!found.is_empty() && blocks <= 2 && all.1 > 20);
}

#[test]
fn every_flipped_byte_is_noticed() {
    let merged = rewrite(&Vec::from_iter(traffic(60, 9).chunks(20).map(File::of)), KEEP_ALL);
    for file in [merged.unwrap(), File::of(&traffic(20, 9))] {
        for place in 0..file.1.len() {
            let mut damaged = file.clone();
            damaged.1[place] ^= 1;
            assert!(damaged.read(None).is_err(), "byte {place}");
        }
    }
}

#[test]
fn a_pack_gives_back_each_file_that_has_not_expired() {
    let file = |at: Millis| File::plain(Kind::Pack, &format!("f{at}"), (at, at), vec![at as u8; 3]);
    let halves =
        [1..4, 4..7].map(|half| rewrite(&Vec::from_iter(half.map(file)), KEEP_ALL).unwrap());
    let pack = rewrite(&halves, Filter { keep_from_ms: 3, ..KEEP_ALL }).unwrap();
    let index = pack.index().unwrap();
    let read = |name| index.file(name).map(|entry| pack.piece(&entry.bytes).to_vec());
    assert_eq!(["f2", "f3", "f6"].map(read), [None, Some(vec![3; 3]), Some(vec![6; 3])]);
}
