//! Holds the fast path to the general readers' results, on random feeds with every kind of dirt.

use fearless_simd::{Level, Simd};
use rand::prelude::*;

use super::json::Framing;
use super::plain::{PlainRows, Syntax, Template};
use super::{csv, json};
use crate::row::{Mapping, Rows};
use crate::{ReadOptions, TimeFormat};

const FEEDS: u64 = 2_000;
const ROWS_MAX: usize = 150;

const REQUIRED: [&str; 4] = ["vehicle", "time", "lat", "lon"];
const OPTIONAL: [&str; 13] = [
    "speed",
    "speed_kmh",
    "heading",
    "accuracy",
    "satellites",
    "valid",
    "gps_valid",
    "alarm",
    "received",
    "date",
    "note",
    "odometer",
    "a_rather_long_name_for_a_column_that_is_not_read",
];

/// The values that a column has when all is well. A feed keeps to one of them.
const USUAL_IDS: [&str; 6] = [
    "v#######-######",
    "########-ab##-4###-9c##-############",
    "###############",
    "żuk #",
    "WDB963####L######a-very-long-name-that-goes-on-and-on-for-more-than-sixty-four-bytes",
    "t?",
];
const USUAL_TIMES: [&str; 13] = [
    "4####.?",
    "17803###########",
    "1.6.2026 8:##:##",
    "1 Jun 2026 08:0#:0#.# PM",
    "17803#####",
    "17803#####.###",
    "17803#####.?",
    "17803########",
    "2026-06-01T08:0#:5#Z",
    "2026-06-01T08:00:0#.###+02:00",
    "2026-10-25 02:5#:1#.?",
    "2026-03-29T0#:59:5#.9996-0330",
    "#####",
];
const USUAL_DEGREES: [&str; 5] = ["4#.#######", "-#.?", "1#.##############", "#", "-7#.#######5"];

/// A `#` stands for a digit, and a `?` for up to twelve.
#[rustfmt::skip]
const ODD: [&str; 58] = [
    "", " ", "-", "null", "NaN", "n/a", "true", "false", "TRUE", "A", "V", "0", "1", "-0", "00",
    "01.5", "1.", ".5", "-.5", "+1", "1e3", "1.5E+14", "3.56001E+14", "--1", "1.2.3", "1,5", " 5 ",
    "'=1", "sos", "sos|@17", "é", "\u{feff}x", "a\\\"b", "a\"\"b", "\t", "?", "?.?", "-?.?", "0?",
    "#.?????", "360", "360.004", "655.355", "85.00000005", "-180.00000005", "214.7483648",
    "99999999999.9995", "20260601080000", "260601080000", "0999999999", "0999999999999",
    "2026-06-01T08:00:60Z", "2026-06-01T08:00:5Z", "2026-02-30T08:00:00Z", "1970-01-01T00:00:00Z",
    "2026-06-01T08:00:00,5Z", "2026-06-01T08:00:00.Z", "9998-12-31T23:59:59.9999Z",
];
const DAMAGE: &[u8] = b"0019-+.,;:eE\"'\\{}[] \t\r\n\x0c\0\xffn";

fn fill(pattern: &str, random: &mut StdRng) -> String {
    let mut text = String::new();
    for letter in pattern.chars() {
        let count = match letter {
            '#' => 1,
            '?' => random.random_range(1..=12),
            _ => {
                text.push(letter);
                continue;
            }
        };
        // Zeros, fives and nines meet the edges of rounding.
        text.extend((0..count).map(|_| char::from(*b"00123455678999".choose(random).unwrap())));
    }
    text
}

struct Column {
    name: &'static str,
    usual: &'static str,
    is_quoted: bool,
}

impl Column {
    fn new(name: &'static str, is_json: bool, random: &mut StdRng) -> Self {
        let patterns: &[_] = match name {
            "vehicle" => &USUAL_IDS,
            "time" | "time_utc" | "received" => &USUAL_TIMES,
            "lat" | "lon" => &USUAL_DEGREES,
            "speed" | "speed_kmh" | "heading" | "accuracy" => &["#", "1#.##", "2##.?"],
            "satellites" => &["#", "1#"],
            "valid" | "gps_valid" => &["1", "true", "A"],
            "alarm" => &["", "0", "false"],
            "date" => &["2026-06-01"],
            _ => &["?", "-#.?", "true", "on the road", "Łódź"],
        };
        let usual = *patterns.choose(random).unwrap();
        let is_bare = !usual.is_empty()
            && usual.trim_start_matches('-').chars().all(|it| "0123456789#?.".contains(it));
        let must_be_quoted = is_json && !is_bare && !["true", "false"].contains(&usual);
        Self { name, usual, is_quoted: must_be_quoted || random.random_ratio(1, 6) }
    }

    fn value(&self, dirt: u32, random: &mut StdRng) -> String {
        let is_odd = random.random_ratio(dirt, 1_000);
        let text = fill(if is_odd { ODD.choose(random).unwrap() } else { self.usual }, random);
        let is_quoted = self.is_quoted != random.random_ratio(dirt, 3_000);
        if is_quoted { format!("\"{text}\"") } else { text }
    }
}

struct Feed {
    random: StdRng,
    columns: Vec<Column>,
    /// Of 1,000 values, how many are odd.
    dirt: u32,
    options: ReadOptions,
}

impl Feed {
    fn new(seed: u64, is_json: bool) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let count = random.random_range(0..4);
        let mut names = Vec::from(REQUIRED);
        names.extend(OPTIONAL.choose_multiple(&mut random, count));
        if names.contains(&"speed") {
            names.retain(|it| *it != "speed_kmh");
        }
        if random.random_ratio(1, 8) {
            names[1] = "time_utc";
        }
        if random.random() {
            names.shuffle(&mut random);
        }
        let columns = names.into_iter().map(|it| Column::new(it, is_json, &mut random)).collect();
        let zone = ["UTC", "Europe/Warsaw"].get(random.random_range(0..3));
        let exponent = *[3, 0, -3, -6].choose(&mut random).unwrap();
        let options = ReadOptions {
            time_zone: zone.map(|it| ReadOptions::parse_zone(it).unwrap()),
            time_format: random.random_ratio(1, 20).then_some(TimeFormat::Unix { exponent }),
            satellites_min: random.random_ratio(1, 4).then_some(4),
            arrival: crate::Arrival::At(1_792_893_300_000),
            ..ReadOptions::default()
        };
        Self { dirt: *[0, 10, 100].choose(&mut random).unwrap(), random, columns, options }
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.random).unwrap()
    }

    /// Rows that `write` makes, of which some are damaged. The last may lack its end.
    fn text(&mut self, end: &str, write: impl Fn(&mut Self) -> String) -> Vec<u8> {
        let mut text = Vec::new();
        for _ in 0..self.random.random_range(1..=ROWS_MAX) {
            let mut row = (write(self) + end).into_bytes();
            while self.random.random_ratio(self.dirt, 500) && !row.is_empty() {
                let at = self.random.random_range(0..row.len());
                let byte = DAMAGE.choose(&mut self.random).filter(|_| self.random.random());
                row.splice(at..at + self.random.random_range(0..2), byte.copied());
            }
            text.extend(row);
        }
        if self.random.random() {
            text.truncate(text.len().saturating_sub(end.len()));
        }
        text
    }
}

/// Each that this processor has.
fn levels() -> Vec<Level> {
    let best = Level::new();
    let mut levels = vec![best, Level::baseline()];
    #[cfg(target_arch = "x86_64")]
    levels.extend(
        [best.as_sse4_2().map(Simd::level), best.as_avx2().map(Simd::level)].into_iter().flatten(),
    );
    levels
}

/// Fails unless all ways give the same, and gives the count of fixes.
fn compare(seed: u64, text: &[u8], read: impl Fn(Option<Level>) -> Rows) -> usize {
    let general = read(None);
    let described = format!("{general:?}");
    for level in levels() {
        let (fast, text) = (read(Some(level)), text.escape_ascii());
        let mut pairs = fast.batch.iter().zip(general.batch.iter());
        assert_eq!(pairs.find(|(fast, general)| fast != general), None, "seed {seed}: {text}");
        assert_eq!(format!("{fast:?}"), described, "seed {seed}, {level:?}: {text}");
    }
    general.batch.fixes.len()
}

#[test]
fn the_fast_path_changes_nothing_in_csv() {
    let read = |seed| {
        let mut feed = Feed::new(seed, false);
        let (delimiter, end) = (feed.pick(&[",", ",", ";", "\t", "|"]), feed.pick(&["\n", "\r\n"]));
        let gap = format!("{delimiter}{}", feed.pick(&["", "", "", " "]));
        let header = Vec::from_iter(feed.columns.iter().map(|it| it.name)).join(delimiter);
        let mark = if delimiter == "," { "." } else { feed.pick(&[".", ","]) };
        let text = feed.text(end, |Feed { random, columns, dirt, .. }| {
            match random.random_ratio(*dirt, 5_000) {
                true => header.clone(),
                false => Vec::from_iter(
                    columns.iter().map(|it| it.value(*dirt, random).replace('.', mark)),
                )
                .join(&gap),
            }
        });
        let layout = csv::Layout::find(header.as_bytes(), &feed.options, true).unwrap();
        compare(seed, &text, |level| {
            layout.parse_with(level, Rows::default(), &text, &feed.options, usize::MAX)
        })
    };
    assert!((0..FEEDS).map(read).sum::<usize>() > FEEDS as usize * ROWS_MAX / 5);
}

#[test]
fn the_fast_path_changes_nothing_in_json() {
    let read = |seed| {
        let mut feed = Feed::new(seed, true);
        let end = feed.pick(&["\n", "\r\n", ",", ", ", ",\n  "]);
        let framing = if end.contains(',') { Framing::Elements } else { Framing::Lines };
        let inside = feed.pick(if end.contains(',') { &["", " ", "\n    "] } else { &["", " "] });
        let colon = feed.pick(&[":", ": "]);
        let [is_sparse, is_nested] = [3, 3].map(|sides| feed.random.random_ratio(1, sides));
        let text = feed.text(end, |Feed { random, columns, dirt, .. }| {
            let mut members = Vec::new();
            for column in columns {
                if !is_sparse || !OPTIONAL.contains(&column.name) || random.random() {
                    let value = column.value(*dirt, random);
                    let member = format!("{inside}\"{}\"{colon}{value}", column.name);
                    members.push(match column.name {
                        "alarm" | "accuracy" | "valid" | "note" if is_nested => {
                            format!("\"position\":{{{member},\"cells\":[{value},[]]}}")
                        }
                        _ => member,
                    });
                }
            }
            format!("{{{}{inside}}}", members.join(","))
        });
        compare(seed, &text, |level| {
            let mut rows =
                json::parse_with(level, framing, &text, (&feed.options, true), usize::MAX);
            rows.keys.sort();
            rows
        })
    };
    assert!((0..FEEDS).map(read).sum::<usize>() > FEEDS as usize * ROWS_MAX / 5);
}

/// Equal results would also come from a fast path that accepts nothing.
#[test]
fn ordinary_rows_take_the_fast_path() {
    let options = ReadOptions::default();
    let count_taken = |level, syntax, template: Option<Template>, row: &str| {
        let (mut plain, mut rows) =
            (PlainRows::new(Some(level), syntax, &options), Rows::default());
        let text = row.repeat(200);
        plain.learn(template.unwrap(), &mut rows.keys);
        plain.take(&mut text.as_bytes(), &mut rows);
        rows.batch.fixes.len()
    };
    let names = ["vehicle", "time", "lat", "lon", "speed_kmh", "valid", "alarm", "note"];
    let mapping = Mapping::new(&names, &options, false);
    for values in [
        [
            "\"a-1\"",
            "1780315200.25",
            "52.52",
            "-0.12345678912345678",
            "0.5",
            "true",
            "0",
            "\"a, b\"",
        ],
        ["10", "1780315200250", "-5", "\"13.4\"", "\"\"", "1", "\"\"", "123456789012"],
        ["\"żuk\"", "\"2026-06-01T08:00:00.5+02:00\"", "0.5", "100", "7", "null", "false", "null"],
    ] {
        let members = names.iter().zip(values).map(|(name, value)| format!("{name:?}: {value}"));
        let object = format!("{{{}}}\n", Vec::from_iter(members).join(", "));
        let line = values.join(",").replace("null", "") + "\r\n";
        let parsed = json::Object::parse(object.as_bytes()).unwrap();
        let columns = Vec::from_iter(parsed.members().map(|it| it.1.get().as_bytes()));
        for level in levels() {
            let of_csv = Template::of_csv(&mapping, names.len(), b',', line.as_bytes());
            let of_json =
                Template::of_json(&mapping, &columns, Syntax::JsonLines, object.as_bytes());
            // The last rows are too near the end.
            assert!(
                count_taken(level, Syntax::Csv { delimiter: b',' }, of_csv, &line) >= 196,
                "{line}"
            );
            assert!(count_taken(level, Syntax::JsonLines, of_json, &object) >= 198, "{object}");
        }
    }
}
