//! Times the reading of request bodies, as different programs write them: `bodies_bench [SEED [FEED]]`.
//!
//! Each figure is the best of several passes over 100 bodies of 5,000 rows, which no cache holds.

use std::time::Instant;

use convoy_formats::ReadOptions;
use convoy_formats::body::{self, BodyFormat};
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BODIES: usize = 100;
const ROWS: usize = 5_000;
const PASSES: usize = 5;

struct Row {
    id: String,
    uuid: String,
    time_ms: i64,
    lat: f64,
    lon: f64,
    speed: f64,
    heading: u16,
    /// Below 1,000.
    roll: u16,
}

impl Row {
    fn random(random: &mut StdRng) -> Self {
        let hex = format!("{:032x}", random.random::<u128>());
        let digits = random.random_range(6..9);
        Self {
            id: format!(
                "v{:07}-{:0digits$}",
                random.random_range(0..9_999_999),
                random.random_range(0..999_999)
            ),
            uuid: [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"),
            time_ms: 1_780_300_850_000 + random.random_range(0..20_000),
            lat: random.random_range(36.0..62.0),
            lon: random.random_range(-9.0..30.0),
            speed: f64::from(random.random_range(0..3_500)) / 100.0,
            heading: random.random_range(0..360),
            roll: random.random_range(0..1_000),
        }
    }

    fn seconds(&self) -> String {
        format!("{}.{:03}", self.time_ms / 1_000, self.time_ms % 1_000)
    }

    fn iso(&self) -> String {
        convoy_core::time::rfc3339(self.time_ms)
    }

    fn csv(&self, id: &str, time: &str) -> String {
        format!("{id},{time},{:.7},{:.7}", self.lat, self.lon)
    }

    fn plain(&self) -> String {
        self.csv(&self.id, &self.seconds())
    }

    /// Five rows in 1,000 are bad, ten come twice, and one has a rival that wins.
    fn dirty(&self) -> String {
        let (line, start) = (self.plain(), format!("{},{}", self.id, self.seconds()));
        match self.roll {
            0..5 => format!("{start},0,0"),
            5..15 => format!("{line}\n{line}"),
            15 => format!("{line}\n{start},1,1"),
            _ => line,
        }
    }

    fn json(&self, time: &str, more: &str) -> String {
        let Self { id, lat, lon, .. } = self;
        format!(r#"{{"vehicle":"{id}","time":{time},"lat":{lat:.7},"lon":{lon:.7}{more}}}"#)
    }

    /// Its writer leaves out the motion of a third of the vehicles.
    fn sparse_json(&self) -> String {
        let motion = format!(r#","speed":{},"heading":{}"#, self.speed, self.heading);
        self.json(&self.time_ms.to_string(), if self.roll < 333 { "" } else { &motion })
    }
}

type Feed = (&'static str, BodyFormat, &'static str, fn(&Row) -> String);

const FEEDS: [Feed; 12] = {
    use BodyFormat::{Csv, JsonArray, JsonLines};
    const USUAL: &str = "vehicle,time,lat,lon\n";
    [
        ("CSV", Csv, USUAL, Row::plain),
        ("UUIDs", Csv, USUAL, |it| it.csv(&it.uuid, &it.seconds())),
        ("ISO times", Csv, USUAL, |it| it.csv(&it.id, &it.iso())),
        ("whole doubles", Csv, USUAL, |it| {
            format!("{},{},{},{}", it.id, it.time_ms, it.lat, it.lon)
        }),
        ("quoted", Csv, USUAL, |it| format!("\"{}\"", it.plain().replace(',', "\",\""))),
        ("dirty", Csv, USUAL, Row::dirty),
        ("motion", Csv, "vehicle,time,lat,lon,speed,heading\n", |it| {
            format!("{},{},{}", it.plain(), it.speed, it.heading)
        }),
        ("km/h", Csv, "vehicle,time,lat,lon,speed_kmh\n", |it| {
            format!("{},{}", it.plain(), it.speed)
        }),
        ("JSON Lines", JsonLines, "", |it| it.json(&it.seconds(), "")),
        ("JSON array", JsonArray, "", |it| it.json(&it.seconds(), "")),
        ("JSON, ISO times", JsonLines, "", |it| it.json(&format!("{:?}", it.iso()), "")),
        ("JSON, sparse", JsonLines, "", Row::sparse_json),
    ]
};

fn main() {
    let seed = std::env::args().nth(1).map_or(0, |it| it.parse().expect("a seed is a number"));
    let mut random = StdRng::seed_from_u64(seed);
    let rows = Vec::from_iter((0..BODIES * ROWS).map(|_| Row::random(&mut random)));
    let only = std::env::args().nth(2);
    for (name, format, header, write) in FEEDS {
        if only.as_ref().is_some_and(|it| it != name) {
            continue;
        }
        let bodies = Vec::from_iter(rows.chunks(ROWS).map(|rows| {
            let lines = Vec::from_iter(rows.iter().map(write));
            match format {
                BodyFormat::JsonArray => format!("[{}]", lines.join(",")),
                _ => format!("{header}{}\n", lines.join("\n")),
            }
        }));
        let read = |body: &String| body::parse(format, body.as_bytes(), &ReadOptions::default());
        let time = |order: bool| {
            let pass = |_| {
                let began = Instant::now();
                for body in &bodies {
                    let mut parsed = read(body).expect("it can be read");
                    if order {
                        parsed.put_winners_first();
                    }
                    std::hint::black_box(parsed);
                }
                began.elapsed().as_nanos() as f64 / rows.len() as f64
            };
            (0..PASSES).map(pass).fold(f64::MAX, f64::min)
        };
        let mut parsed = read(&bodies[0]).expect("it can be read");
        parsed.put_winners_first();
        let digest = convoy_core::vehicle_hash(format!("{parsed:?}").as_bytes());
        println!(
            "{name:<16}{:>6.1} ns a row,{:>6.1} with winners first; digest {digest:016x}",
            time(false),
            time(true)
        );
    }
}
