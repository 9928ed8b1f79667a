//! JSON Lines and JSON arrays of objects.
//!
//! A row's fate depends on that row and on the options alone. What is kept from row to row is only
//! a cache of what each set of keys means.
//!
//! Rows are told apart before they are parsed, so a malformed one costs no other, unless it hides
//! where an array's element ends. Numbers are kept as text, to be rounded exactly as in CSV.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserialize, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::nested;
use super::plain_json::PlainObjects;
use super::unread::alarms_in;
use super::{ROW_BYTES_MAX, after_marks, split_line};
use crate::ReadOptions;
use crate::refusal::{Cause, Fault};
use crate::row::{Field, Fields, Mapping, Rows};

/// An object's keys and unparsed values, in order.
#[derive(Default)]
pub(crate) struct Object<'a> {
    keys: Vec<Cow<'a, str>>,
    values: Vec<&'a RawValue>,
}

#[derive(serde::Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Visitor<'a> for &mut Object<'a> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some((Text(key), value)) = map.next_entry()? {
            self.keys.push(key);
            self.values.push(value);
        }
        Ok(())
    }
}

impl<'a> Object<'a> {
    pub fn parse(text: &'a [u8]) -> Result<Self, Fault> {
        let mut object = Self::default();
        object.reparse(text).map(|()| object)
    }

    fn reparse(&mut self, text: &'a [u8]) -> Result<(), Fault> {
        self.keys.clear();
        self.values.clear();
        let refuse = || Cause::NotObject.at(text);
        let mut parser =
            serde_json::Deserializer::from_str(str::from_utf8(text).map_err(|_| refuse())?);
        parser.deserialize_map(self).and_then(|()| parser.end()).map_err(|_| refuse())
    }

    /// Adds the nested values that are read, each under its path.
    fn lift_nested(&mut self, options: &ReadOptions) {
        for at in 0..self.keys.len() {
            if nested::is_container(self.values[at]) {
                for (path, value) in nested::wanted(&self.keys[at], self.values[at], options) {
                    self.keys.push(path.into());
                    self.values.push(value);
                }
            }
        }
    }

    pub fn get(&self, key: &str) -> Option<&'a RawValue> {
        self.keys.iter().position(|known| known == key).map(|at| self.values[at])
    }

    pub fn members(&self) -> impl Iterator<Item = (&Cow<'a, str>, &'a RawValue)> {
        self.keys.iter().zip(self.values.iter().copied())
    }

    /// The object under a key, or an empty one.
    pub fn child(&self, key: &str) -> Self {
        self.get(key).and_then(|raw| Self::parse(raw.get().as_bytes()).ok()).unwrap_or_default()
    }
}

/// A string's contents, nothing for null, and any other value as it is written.
pub(crate) fn value_text(raw: &RawValue) -> Cow<'_, str> {
    match raw.get() {
        "null" => "".into(),
        text if !text.starts_with('"') => text.into(),
        text if !text.contains('\\') => text[1..text.len() - 1].into(),
        text => Text::deserialize(raw).map_or(text.into(), |Text(text)| text),
    }
}

/// Checks that a value is fit to be an ID: `123` and `"123"` are one vehicle, but `1.23e2` is none.
pub(crate) fn check_id(raw: &RawValue) -> Result<(), Fault> {
    let text = raw.get();
    let fits = match text.as_bytes() {
        [b'"', ..] => !text.contains('\\') || Text::deserialize(raw).is_ok(),
        b"null" => true,
        bytes => bytes.iter().all(|&byte| byte.is_ascii_digit() || byte == b'-'),
    };
    if fits { Ok(()) } else { Err(Cause::VehicleType.at(text.as_bytes())) }
}

/// A set of keys, in order, and what they mean.
struct Shape<'a> {
    keys: Vec<Cow<'a, str>>,
    mapping: Mapping,
    plain: Option<PlainObjects>,
    /// Why no row with these keys can be read.
    fault: Option<Fault>,
    /// How many rows it has read, or refused for their values.
    rows: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Framing {
    Lines,
    /// The text between an array's brackets, or a run of it.
    Elements,
}

/// Reads rows. `with_received` is false where the receiver's own clock gives that time.
pub(crate) fn parse(
    framing: Framing,
    text: &[u8],
    (options, with_received): (&ReadOptions, bool),
    refused_max: usize,
) -> Rows {
    parse_with(true, framing, text, (options, with_received), refused_max)
}

pub(super) fn parse_with(
    has_fast_path: bool,
    framing: Framing,
    text: &[u8],
    (options, with_received): (&ReadOptions, bool),
    refused_max: usize,
) -> Rows {
    let mut parser = Parser::new(options, with_received);
    parser.tries *= usize::from(has_fast_path);
    match framing {
        Framing::Lines => parser.lines(text, refused_max),
        Framing::Elements => parser.elements(text, refused_max),
    }
    parser.keep_shapes(0);
    parser.rows
}

/// Rewrites the bare `NaN` and `Infinity` that Python writes as JSON that means the same here.
pub(crate) fn standard(text: &[u8]) -> Cow<'_, [u8]> {
    const WORDS: [(&[u8], &[u8]); 2] = [(b"NaN", b"null"), (b"Infinity", b"1e999")];
    if WORDS.iter().all(|(word, _)| memchr::memmem::find(text, word).is_none()) {
        return text.into();
    }
    let (mut rest, mut out, mut in_string) = (text, Vec::with_capacity(text.len()), false);
    while let Some(&byte) = rest.first() {
        let word = WORDS.iter().find(|(word, _)| !in_string && rest.starts_with(word));
        let is_escape = in_string && matches!(rest, [b'\\', b'"' | b'\\', ..]);
        let same = &rest[..1 + usize::from(is_escape)];
        let (old, new) = word.copied().unwrap_or((same, same));
        out.extend_from_slice(new);
        rest = &rest[old.len()..];
        in_string = (in_string != (byte == b'"')) && !matches!(byte, b'\n' | b'\r');
    }
    out.into()
}

/// Reads objects as rows. It works out which key is which only when the keys change.
struct Parser<'a> {
    options: &'a ReadOptions,
    with_received: bool,
    object: Object<'a>,
    /// The latest few sets of keys: optional fields come and go from row to row.
    shapes: Vec<Shape<'a>>,
    /// How many of them the fast path tries on a row.
    tries: usize,
    rows: Rows,
}

impl<'a> Parser<'a> {
    const SHAPES_MAX: usize = 16;
    const TRIES_MAX: usize = 4;

    fn new(options: &'a ReadOptions, with_received: bool) -> Self {
        Self {
            options,
            with_received,
            object: Object::default(),
            shapes: vec![],
            tries: Self::TRIES_MAX,
            rows: Rows::default(),
        }
    }

    /// Forgets all but the latest shapes. A file's summary is told of the others.
    fn keep_shapes(&mut self, count: usize) {
        for shape in self.shapes.drain(count.min(self.shapes.len())..).rev() {
            if self.with_received && shape.rows > 0 {
                self.rows.keys.add(shape.mapping.chosen(&shape.keys), shape.rows);
            }
        }
    }

    fn lines(&mut self, mut text: &'a [u8], refused_max: usize) {
        while !text.is_empty() && !self.rows.is_hopeless(refused_max) {
            if self.add_plain(&mut text, |byte| matches!(byte, b' ' | b'\t'), &[b"\n", b"\r\n"]) {
                continue;
            }
            let line;
            (line, text) = split_line(text);
            self.add(after_marks(line), refuse_line);
        }
    }

    fn elements(&mut self, mut text: &'a [u8], refused_max: usize) {
        while !text.is_empty() && !self.rows.is_hopeless(refused_max) {
            if self.add_plain(
                &mut text,
                |byte| matches!(byte, b' ' | b'\t' | b'\n' | b'\r'),
                &[b","],
            ) {
                continue;
            }
            let end = element_end(text).unwrap_or(text.len());
            self.add(&text[..end], refuse_element);
            text = text.get(end + 1..).unwrap_or_default();
        }
    }

    /// Takes the first row and one of `ends` after it, if the fast path can.
    #[inline(always)]
    fn add_plain(
        &mut self,
        text: &mut &'a [u8],
        is_space: impl Fn(u8) -> bool + Copy,
        ends: &[&[u8]],
    ) -> bool {
        for at in 0..self.shapes.len().min(self.tries) {
            if let Some(plain) = &self.shapes[at].plain
                && let Some((vehicle, fix, received_ms, rest)) =
                    plain.read(text, is_space, self.options)
                && let Some(rest) = ends.iter().find_map(|&end| rest.strip_prefix(end))
                && self.rows.batch.push(vehicle, &fix, received_ms).is_ok()
            {
                (*text, self.rows.place) = (rest, self.rows.place + 1);
                self.shapes[at].rows += 1;
                return true;
            }
        }
        false
    }

    /// `refuse_unparsed` is for text that is not one object, and so may hold any number of rows.
    fn add(&mut self, text: &'a [u8], refuse_unparsed: fn(&mut Rows, &[u8], Fault)) {
        let text = text.trim_ascii();
        if !text.is_empty()
            && let Err(fault) = self.try_add(text)
        {
            match fault.cause {
                Cause::NotObject | Cause::TooLong => refuse_unparsed(&mut self.rows, text, fault),
                _ => self.rows.refuse_losing(alarms_in(text), fault),
            }
        }
        self.rows.place += 1;
    }

    fn try_add(&mut self, text: &'a [u8]) -> Result<(), Fault> {
        if text.len() > ROW_BYTES_MAX {
            return Err(Cause::TooLong.at(text));
        }
        self.object.reparse(text)?;
        let own_keys = self.object.keys.len();
        self.object.lift_nested(self.options);
        let known = self.shapes.iter().position(|shape| shape.keys == self.object.keys);
        let shape = known.unwrap_or_else(|| {
            self.keep_shapes(Self::SHAPES_MAX - 1);
            let keys = self.object.keys.clone();
            let mapping = Mapping::new(&keys, self.options, self.with_received);
            let fault = mapping.fault_of_row(&keys, self.options, self.with_received);
            let plain = PlainObjects::new(&keys, &mapping, self.options)
                .filter(|_| fault.is_none() && keys.len() == own_keys);
            self.shapes.insert(0, Shape { keys, mapping, plain, fault, rows: 0 });
            0
        });
        self.shapes[..=shape].rotate_right(1);
        let (Shape { mapping, fault, rows, .. }, values) =
            (&mut self.shapes[0], &self.object.values);
        let vehicle = match &self.options.vehicle {
            Some(vehicle) => Ok(Cow::from(vehicle.as_str())),
            None => mapping
                .column(Field::Vehicle)
                .map_or(Ok("".into()), |at| check_id(values[at]).map(|()| value_text(values[at]))),
        };
        let keys = || nested::list(self.object.members().take(own_keys));
        let is_nested = |&field: &Field| {
            (field != Field::Vehicle || self.options.vehicle.is_none())
                && mapping.column(field).is_some_and(|at| nested::is_container(values[at]))
        };
        let nested = || Some(Cause::Nested(Field::REQUIRED.into_iter().find(is_nested)?).at(b""));
        let texts =
            Field::ALL.map(|f| mapping.column(f).map_or("".into(), |at| value_text(values[at])));
        let mut fields = Fields::under(mapping, |field| texts[field as usize].as_bytes());
        let marked = Vec::from_iter(mapping.marks.iter().map(|it| value_text(values[it.column])));
        for (mark, text) in mapping.marks.iter().zip(&marked) {
            fields.heed(mark, text.as_bytes(), self.options);
        }
        if let Some(fault) = fault.clone().or_else(nested) {
            let is_known =
                !matches!(fault.cause, Cause::Rivals(Field::Vehicle) | Cause::Undeclared);
            let vehicle = vehicle.ok().filter(|_| is_known).unwrap_or_default();
            fields.set(Field::Vehicle, vehicle.as_bytes());
            let lat = mapping.column(Field::Lat).map_or("", |at| &self.object.keys[at]);
            let members = self.object.members().take(own_keys);
            let times = nested::times(members.filter(|_| !fields.alarms().is_empty()), lat);
            // Only a time beside the position can show it to be old, but any can show it to be live.
            let is_old = [true, false].into_iter().all(|beside_only| {
                let unread = times.iter().filter(|it| it.is_beside || !beside_only);
                fields.is_old_by(unread.map(|it| value_text(it.value)), self.options)
            });
            match is_old {
                true => self.rows.refuse_losing(fields.alarms(), fault.among(keys())),
                false => self.rows.refuse_of(&fields, self.options, fault.among(keys())),
            }
            return Ok(());
        }
        let vehicle = vehicle?;
        fields.set(Field::Vehicle, vehicle.as_bytes());
        self.rows.add(&fields, self.options, mapping.speed_unit);
        *rows += 1;
        Ok(())
    }
}

/// Refuses each of the objects on a line, or else the line.
fn refuse_line(rows: &mut Rows, line: &[u8], fault: Fault) {
    let (mut rest, mut objects) = (line, Vec::new());
    loop {
        let between = rest.iter().take_while(|byte| b"[], \t".contains(byte)).count();
        let mut values = serde_json::Deserializer::from_slice(&rest[between..]).into_iter();
        let (Some(b'{'), Some(Ok(IgnoredAny))) = (rest.get(between), values.next()) else {
            rest = &rest[between..];
            break;
        };
        let object;
        (object, rest) = rest[between..].split_at(values.byte_offset());
        objects.push(object);
    }
    objects.extend(Some(rest).filter(|rest| rest.contains(&b'{')));
    match objects[..] {
        [] | [_] => rows.refuse_losing(alarms_in(line), fault),
        _ => objects
            .iter()
            .for_each(|object| rows.refuse_losing(alarms_in(object), Cause::SharedLine.at(object))),
    }
}

/// An array's element is refused alone only if it can hide no other row, nor a missing end.
fn refuse_element(rows: &mut Rows, text: &[u8], fault: Fault) {
    let count = |mark| memchr::memchr_iter(mark, text).count();
    let is_alone = match (count(b'{'), count(b'}')) {
        (0, 0 | 1) => true,
        (1, 1) if text.ends_with(b"}") => true,
        _ => !text.starts_with(b"[") && serde_json::from_slice::<IgnoredAny>(text).is_ok(),
    };
    rows.refuse_losing(alarms_in(text), if is_alone { fault } else { Cause::Tangled.at(text) });
}

/// Whether the start of a file is one object that holds the rest, not the first of JSON Lines.
pub(crate) fn is_document(text: &[u8], options: &ReadOptions) -> bool {
    let (line, rest) = split_line(text);
    match Object::parse(line) {
        // A lone row may have an array too, such as its coordinates.
        Ok(mut object) => {
            let holds_rows = |value: &&RawValue| {
                let first = value.get().strip_prefix('[').map(str::trim_start);
                first.is_some_and(|first| first.starts_with(['{', '[', ']']))
            };
            object.lift_nested(options);
            rest.trim_ascii().is_empty()
                && object.values.iter().any(holds_rows)
                && Mapping::new(&object.keys, options, true).column(Field::Lat).is_none()
        }
        // The text is only the file's first block, so it may end inside the object.
        Err(_) => {
            let values = serde_json::Deserializer::from_slice(text);
            let first = values.into_iter::<IgnoredAny>().next();
            first.is_some_and(|first| match first {
                Ok(_) => !rest.is_empty() && !line.trim_ascii_end().ends_with(b"}"),
                Err(why) => why.is_eof() && text.len() > ROW_BYTES_MAX,
            })
        }
    }
}

/// Where the comma after the first element is.
pub(crate) fn element_end(text: &[u8]) -> Option<usize> {
    let (mut depth, mut at) = (0usize, 0);
    loop {
        match text.get(at)? {
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth = depth.saturating_sub(1),
            b',' if depth == 0 => return Some(at),
            b'"' => loop {
                at += 1;
                match text.get(at)? {
                    b'"' => break,
                    b'\\' => at += 1,
                    _ => {}
                }
            },
            _ => {}
        }
        at += 1;
    }
}

/// The length of the elements in `text` that a comma follows.
pub(crate) fn whole_elements(text: &[u8]) -> usize {
    let mut length = 0;
    while let Some(end) = element_end(&text[length..]) {
        length += end + 1;
    }
    length
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const ROWS: [&str; 5] = [
        r#"{"unit_id":1,"ts":1780315200,"lat":1,"lon":2,"valid":true,"gps_valid":1,"satellites":10,"alarm":0}"#,
        r#"{"vehicle":"a-1","time":1780315200.25,"lat":52.52,"lon":-0.1234567891}"#,
        r#"{"vehicle":10,"time":1780315200250,"lat":-5,"lon":13.4,"speed":0.5,"heading":null}"#,
        r#" { "vehicle" : "żuk", "time": "2026-06-01T08:00:00Z", "lat": 0.5, "lon": 100, "x": true } "#,
        r#"{"n":123456789012,"m":-1.5,"s":"","vehicle":"b","ts":"1780315200","lat":1,"lon":2,"received":1780315201}"#,
    ];

    /// Rows of which one in three is damaged in a place or two.
    fn text(random: &mut StdRng, end: &str) -> Vec<u8> {
        let mut text = Vec::new();
        for _ in 0..20 {
            let mut row = ROWS.choose(random).unwrap().as_bytes().to_vec();
            for _ in 0..random.random_range(0..6_u32).saturating_sub(3) {
                let at = random.random_range(0..row.len());
                let byte = b"0019-+.,:eE\"\\{}[] \t\r\n\x0c\xffn".choose(random).copied();
                row.splice(at..at + random.random_range(0..2), byte.filter(|_| random.random()));
            }
            text.extend(row.iter().chain(end.as_bytes()));
        }
        text
    }

    #[test]
    fn the_fast_path_changes_no_result() {
        let (options, mut random) = (ReadOptions::default(), StdRng::seed_from_u64(1));
        for end in ["\n", "\r\n", ",", "\n,\n"].repeat(5_000) {
            let text = text(&mut random, end);
            let [fast, general] = [Parser::TRIES_MAX, 0].map(|tries| {
                let mut parser = Parser { tries, ..Parser::new(&options, true) };
                let read = if end.contains(',') { Parser::elements } else { Parser::lines };
                read(&mut parser, &text, usize::MAX);
                parser.rows.keys = Default::default();
                format!("{:?}", parser.rows)
            });
            assert_eq!(fast, general, "{}", text.escape_ascii());
        }
    }

    #[test]
    fn ordinary_rows_take_the_fast_path() {
        let options = ReadOptions::default();
        for row in ROWS {
            let text = format!("{row}\n{row}\n");
            let mut parser = Parser::new(&options, true);
            parser.add(row.as_bytes(), refuse_line);
            assert!(parser.add_plain(&mut text.as_bytes(), |byte| byte == b' ', &[b"\n"]), "{row}");
        }
    }
}
