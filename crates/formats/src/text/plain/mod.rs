//! The fast path for CSV and JSON: reads ordinary rows by a [`Template`], a run of them at a time.
//!
//! It only ever accepts. Any row that it does not fully understand goes to the general reader, and
//! random feeds hold the two to the same results.
//!
//! Within a row, each value's place depends on the one before it. So the rows' starts are found first,
//! and then each step is taken for all rows, which the processor overlaps. `journal/the-way-in.md` has
//! the measurements.

mod scan;
mod shape;
mod shapes;
mod step;
mod template;

use fearless_simd::{Level, Simd, dispatch};

pub(super) use self::scan::Syntax;
use self::step::{Input, OUT, Reading, Row, apart};
pub(super) use self::template::Template;
use super::ROW_BYTES_MAX;
use crate::row::{KeyUse, Rows};
use crate::{Arrival, ReadOptions};

const RUN_ROWS: usize = 64;
/// Optional keys and quotes come and go from row to row, and each set of them has its own template.
const TEMPLATES_MAX: usize = 8;
/// For less text, a template costs more than it saves.
const WORTHWHILE_BYTES: usize = 512;

pub(super) struct PlainRows<'a> {
    /// Which vector instructions it uses. With `None` it reads nothing, for tests.
    level: Option<Level>,
    syntax: Syntax,
    /// They refuse a time that depends on its row's arrival.
    options: ReadOptions,
    templates: Vec<Template>,
    /// From the first template on.
    run: Option<Box<Run<'a>>>,
}

/// The places in a text at which rows seem to start, and what has been read there.
struct Run<'a> {
    /// It ends where the whole input does.
    text: &'a [u8],
    starts: [u32; RUN_ROWS],
    /// Where each row ends, and the template that has read it. Until one has, the end is [`OUT`].
    ends: [u32; RUN_ROWS],
    readers: [u8; RUN_ROWS],
    reading: Reading,
    len: usize,
    /// The rows before this one have been passed.
    next: usize,
    /// How many of the templates have been tried.
    tried: usize,
}

impl<'a> PlainRows<'a> {
    pub fn new(level: Option<Level>, syntax: Syntax, options: &ReadOptions) -> Self {
        let options = ReadOptions { arrival: Arrival::Unknown, ..options.clone() };
        Self { level, syntax, options, templates: Vec::new(), run: None }
    }

    /// Whether to learn from the so-manieth row of a kind that the general reader has taken. Such rows
    /// are soon odd only in their values, so ever fewer of them are models.
    pub fn wants_model(&self, count: u64, rest: &[u8]) -> bool {
        self.level.is_some() && count.is_power_of_two() && rest.len() >= WORTHWHILE_BYTES
    }

    /// Takes up a template, in place of the least used if there are too many.
    pub fn learn(&mut self, template: Template, keys: &mut KeyUse) {
        if self.templates.iter().any(|known| known.steps == template.steps) {
            return;
        }
        let run = self.run.get_or_insert_with(Run::new);
        if self.templates.len() == TEMPLATES_MAX {
            run.end(&mut self.templates);
            self.templates.pop().into_iter().for_each(|it| it.report(keys));
        }
        self.templates.push(template);
    }

    /// Says which keys its rows were read from.
    pub fn finish(self, keys: &mut KeyUse) {
        self.templates.into_iter().for_each(|it| it.report(keys));
    }

    /// Moves rows from the front of `text` to `rows`, up to the first that it does not understand.
    /// Each call gets a later part of the same text.
    pub fn take(&mut self, text: &mut &'a [u8], rows: &mut Rows) {
        if let Some(level) = self.level {
            dispatch!(level, simd => self.take_with(simd, text, rows));
        }
    }

    fn take_with<S: Simd>(&mut self, simd: S, text: &mut &'a [u8], rows: &mut Rows) {
        let Self { syntax, options, templates, run: Some(run), .. } = self else { return };
        while !text.is_empty() {
            if !run.reaches(text) {
                run.end(templates);
                run.begin(simd, *syntax, text);
            }
            run.try_templates(
                simd,
                templates,
                Input { text: run.readable(), syntax: *syntax, options },
            );
            apart!(simd, run.give(text, templates, rows));
            if run.reaches(text) {
                return;
            }
        }
    }
}

impl<'a> Run<'a> {
    fn new() -> Box<Self> {
        let (starts, ends, readers) = ([0; _], [OUT; _], [0; _]);
        let reading = Reading::new();
        Box::new(Self { text: &[], starts, ends, readers, reading, len: 0, next: 0, tried: 0 })
    }

    /// No row in this is too long.
    fn readable(&self) -> &'a [u8] {
        &self.text[..self.text.len().min(ROW_BYTES_MAX)]
    }

    fn offset_of(&self, rest: &[u8]) -> usize {
        self.text.len() - rest.len()
    }

    /// Whether it has a row that starts with this rest of its text, or further on.
    fn reaches(&self, rest: &[u8]) -> bool {
        self.starts[..self.len].last().is_some_and(|&it| it as usize >= self.offset_of(rest))
    }

    fn begin<S: Simd>(&mut self, simd: S, syntax: Syntax, text: &'a [u8]) {
        (self.text, self.ends, self.next, self.tried) = (text, [OUT; _], 0, 0);
        self.len = apart!(simd, scan::find_starts(simd, syntax, self.readable(), &mut self.starts));
    }

    /// Only now may the templates change places. The most used comes first.
    fn end(&mut self, templates: &mut [Template]) {
        self.len = 0;
        templates.sort_by_key(|it| std::cmp::Reverse(it.rows));
    }

    /// Tries those that are new to the run, on the rows that are left unread.
    fn try_templates<S: Simd>(&mut self, simd: S, templates: &mut [Template], input: Input) {
        let has_several = templates.len() > 1;
        for (number, template) in templates.iter_mut().enumerate().skip(self.tried) {
            if !apart!(simd, self.take_up_unread(has_several)) {
                break;
            }
            for (step, shapes) in template.steps.iter().zip(&mut template.shapes) {
                self.reading.take_step(simd, input, step, shapes);
            }
            apart!(simd, self.accept(number as u8));
        }
        self.tried = templates.len();
    }

    /// Sets the unread rows at their starts, and says whether there are any. A lone template overwrites
    /// all that it has left in a row.
    #[inline(always)]
    fn take_up_unread(&mut self, must_clear: bool) -> bool {
        let Reading { cursors, rows, .. } = &mut self.reading;
        let waiting = self.next as u32..self.len as u32;
        for (number, cursor) in cursors.iter_mut().enumerate() {
            let is_unread = (self.ends[number] == OUT) & waiting.contains(&(number as u32));
            *cursor = if is_unread { self.starts[number] } else { OUT };
        }
        let has_any = cursors.iter().fold(OUT, |least, it| least.min(*it)) != OUT;
        if must_clear && has_any {
            let unread = rows.iter_mut().zip(&*cursors).filter(|it| *it.1 != OUT);
            unread.for_each(|(row, _)| *row = Row::default());
        }
        has_any
    }

    /// Takes the rows that have fitted a template to its end for read.
    #[inline(always)]
    fn accept(&mut self, template: u8) {
        for (number, &cursor) in self.reading.cursors.iter().enumerate() {
            self.ends[number] = self.ends[number].min(cursor);
            self.readers[number] = if cursor == OUT { self.readers[number] } else { template };
        }
    }

    /// Gives the rows that follow each other from the front of `rest`.
    #[inline(always)]
    fn give(&mut self, rest: &mut &'a [u8], templates: &mut [Template], rows: &mut Rows) {
        loop {
            // A start that lies within a row, such as a line's within quotes, is passed over.
            let offset = self.offset_of(rest) as u32;
            self.next +=
                self.starts[self.next..self.len].iter().take_while(|it| **it < offset).count();
            let (first, starts) = (self.next, &self.starts[self.next..self.len]);
            if starts.first() != Some(&offset) || self.ends[first] == OUT {
                return;
            }
            let follows = |(start, ends): &(&u32, &[u32])| **start == ends[0] && ends[1] != OUT;
            let count = 1 + starts[1..]
                .iter()
                .zip(self.ends[first..].windows(2))
                .take_while(follows)
                .count();
            let read = &self.reading.rows[first..][..count];
            let text = self.text;
            let fixes = read
                .iter()
                .map(|it| (&text[it.vehicle_at as usize..], it.vehicle_bytes as usize, &it.fix));
            let taken = rows.batch.fixes.extend_from_texts(fixes);

            let received_ms =
                read[..taken].iter().map(|it| it.received_ms.unwrap_or(it.fix.time_ms));
            rows.batch.received_ms.extend(received_ms);
            rows.place += taken;
            for (template, number) in templates.iter_mut().zip(0..) {
                let own = self.readers[first..][..taken].iter().filter(|it| **it == number);
                template.rows += own.count() as u64;
            }
            self.next += taken;
            if taken > 0 {
                *rest = &text[self.ends[self.next - 1] as usize..];
            }
            if taken < count {
                return;
            }
        }
    }
}
