//! JSON Lines and JSON arrays of objects.
//!
//! A row's fate depends on that row and on the options alone. What is kept from row to row is only
//! a cache of what each set of keys means.
//!
//! Rows are told apart before they are parsed, so a malformed one costs no other, unless it hides
//! where an array's element ends. Numbers are kept as text, to be rounded exactly as in CSV.

use std::borrow::Cow;
use std::fmt;

use fearless_simd::Level;
use serde::de::{Deserialize, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::nested;
use super::plain::{PlainRows, Syntax, Template};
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
    parse_with(Some(Level::new()), framing, text, (options, with_received), refused_max)
}

/// Without a `level` of vector instructions, it does not take the fast path.
pub(super) fn parse_with<'a>(
    level: Option<Level>,
    framing: Framing,
    mut text: &'a [u8],
    (options, with_received): (&'a ReadOptions, bool),
    refused_max: usize,
) -> Rows {
    let mut parser = Parser::new(options, with_received);
    let (syntax, row_end) = match framing {
        Framing::Lines => (Syntax::JsonLines, b'\n'),
        Framing::Elements => (Syntax::JsonElements, b'}'),
    };
    let mut plain = PlainRows::new(level, syntax, options);
    parser.rows.reserve(text, row_end);
    while !text.is_empty() && !parser.rows.is_hopeless(refused_max) {
        plain.take(&mut text, &mut parser.rows);
        let row = text;
        if !text.is_empty()
            && parser.take(framing, &mut text)
            && plain.wants_model(parser.shapes[0].rows, text)
            && let Some(template) = parser.template(syntax, &row[..row.len() - text.len()])
        {
            plain.learn(template, &mut parser.rows.keys);
        }
    }
    plain.finish(&mut parser.rows.keys);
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
    rows: Rows,
}

impl<'a> Parser<'a> {
    const SHAPES_MAX: usize = 16;

    fn new(options: &'a ReadOptions, with_received: bool) -> Self {
        Self {
            options,
            with_received,
            object: Object::default(),
            shapes: vec![],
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

    /// Takes the first row, and says whether it gave a fix.
    fn take(&mut self, framing: Framing, text: &mut &'a [u8]) -> bool {
        let fixes_before = self.rows.batch.fixes.len();
        match framing {
            Framing::Lines => {
                let line;
                (line, *text) = split_line(text);
                self.add(after_marks(line), refuse_line);
            }
            Framing::Elements => {
                let end = element_end(text).unwrap_or(text.len());
                self.add(&text[..end], refuse_element);
                *text = text.get(end + 1..).unwrap_or_default();
            }
        }
        self.rows.batch.fixes.len() > fixes_before
    }

    /// For rows like the last one, which is given with its end.
    fn template(&self, syntax: Syntax, row: &[u8]) -> Option<Template> {
        if self.options.vehicle.is_some() {
            return None;
        }
        let Shape { keys, mapping, .. } = &self.shapes[0];
        let columns = Vec::from_iter(self.object.values.iter().map(|it| it.get().as_bytes()));
        let mut template = Template::of_json(mapping, &columns, syntax, row)?;
        template.chosen = self.with_received.then(|| mapping.chosen(keys));
        Some(template)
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
            self.shapes.insert(0, Shape { keys, mapping, fault, rows: 0 });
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
