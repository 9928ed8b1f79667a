//! Text files: cut into blocks of whole rows, which are parsed while the next ones are read.

use std::io::{ErrorKind, Read};

use rayon::prelude::*;

use super::Table;
use super::source::Stream;
use crate::row::{Chosen, Rows, time};
use crate::text::json::Framing;
use crate::text::{csv, json, split_line, whole_lines};
use crate::{Error, ReadOptions, Result};

/// Small enough to be parsed from the cache that reading has just filled.
const BLOCK_BYTES: usize = 512 << 10;

const FORMS: &str = "the forms that are read are CSV, JSON Lines, a JSON array of objects, \
    and Parquet, each with one row for each fix";

enum Syntax {
    Csv(Box<csv::Layout>),
    JsonLines,
    JsonArray,
}

impl Syntax {
    fn parse(&self, text: &[u8], options: &ReadOptions) -> Rows {
        match self {
            Self::Csv(layout) => layout.parse(Rows::default(), text, options, usize::MAX),
            Self::JsonLines => parse_json(Framing::Lines, text, options),
            Self::JsonArray => parse_json(Framing::Elements, text, options),
        }
    }
}

pub(super) struct TextFile {
    syntax: Syntax,
    options: ReadOptions,
    chosen: Option<Chosen>,
    /// How much is missing to a block's worth of any rows.
    opening_left: usize,
    /// What stands above a CSV header, until it has been reported.
    above: Option<Rows>,
    blocks: Blocks,
    /// Blocks that have been read but not parsed.
    waiting: Vec<Vec<u8>>,
}

struct Blocks {
    stream: Stream,
    /// Read, but not yet part of a block.
    pending: Vec<u8>,
    ended: bool,
    /// Whether the stream tells of its pauses, at which the rows in hand are given out.
    is_live: bool,
    /// Whether `pending` ends at one.
    is_paused: bool,
    /// Parsed blocks. Reading into one saves clearing new memory, on the one thread that reads.
    spare: Vec<Vec<u8>>,
}

impl TextFile {
    pub fn new(stream: Stream, options: &ReadOptions, is_live: bool) -> Result<Self> {
        let (pending, spare) = Default::default();
        let mut blocks = Blocks { stream, pending, ended: false, is_live, is_paused: false, spare };
        blocks.fill()?;
        while blocks.is_paused && !has_a_row(&blocks.pending, options) {
            blocks.fill()?;
        }
        let text = blocks.pending.trim_ascii_start();
        let mut above = None;
        let survey = |framing, text| parse_json(framing, text, options).keys.usual().cloned();
        let (syntax, chosen, skipped) = match text {
            [b'{', ..] if json::is_document(text, options) => {
                return Err(Error::unreadable(format!(
                    "this is one JSON object, not a list of fixes; {FORMS}. To take an array out \
                     of an object, use jq .KEY"
                )));
            }
            [] | [b'{', ..] => (Syntax::JsonLines, survey(Framing::Lines, text), 0),
            [b'[', rest @ ..] if begins_elements(rest) => {
                let elements = rest.trim_ascii_end().strip_suffix(b"]").unwrap_or(rest);
                let skipped = blocks.pending.len() - rest.len();
                (Syntax::JsonArray, survey(Framing::Elements, elements), skipped)
            }
            _ => {
                let layout =
                    csv::Layout::find(&blocks.pending, options, true).map_err(|error| {
                        other_format(text).or_else(|| json_under_text(text)).unwrap_or(error)
                    })?;
                let chosen = Some(layout.mapping.chosen(&layout.names));
                if options.columns.is_none() && csv::has_lost_line_ends(text.trim_ascii_end()) {
                    return Err(Error::unreadable(
                        "the file is a single line, but a header and each row need their own",
                    ));
                }
                let skipped = layout.header_bytes;
                above = Some(layout.above(&blocks.pending));
                (Syntax::Csv(Box::new(layout)), chosen, skipped)
            }
        };
        blocks.pending.drain(..skipped);
        // Blocks are read apart, so the first decides for all.
        let has_exact_floats = time::shows_exact_floats(&blocks.pending)
            && syntax.parse(&blocks.pending, options).has_no_rounded_column();
        Ok(Self {
            syntax,
            options: ReadOptions { has_exact_floats, ..options.clone() },
            chosen,
            opening_left: if blocks.is_paused { BLOCK_BYTES } else { 0 },
            above,
            blocks,
            waiting: Vec::new(),
        })
    }
}

/// Whether this follows the `[` of a JSON array of rows, and not that of a title such as `[INFO]`.
fn begins_elements(text: &[u8]) -> bool {
    matches!(text.trim_ascii_start(), [b'{' | b']', ..])
}

/// Whether the start of a stream is enough to tell how it is written.
fn has_a_row(text: &[u8], options: &ReadOptions) -> bool {
    let text = text.trim_ascii_start();
    let has_line = |text| whole_lines(text) > 0;
    match text {
        // Only what follows tells a greeting from an object that holds all the rows.
        [b'{', ..] if split_line(text).1.trim_ascii().is_empty() => {
            has_line(text) && !json::is_document(text, options)
        }
        [b'{', ..] => true,
        [b'[', rest @ ..] if begins_elements(rest) && json::whole_elements(rest) > 0 => true,
        _ => csv::Layout::find(&text[..whole_lines(text)], options, true).map_or_else(
            // The header may follow some titles.
            |_| memchr::memchr_iter(b'\n', text).count() > csv::TITLE_LINES_MAX,
            |layout| has_line(&text[layout.header_bytes..]),
        ),
    }
}

fn parse_json(framing: Framing, text: &[u8], options: &ReadOptions) -> Rows {
    json::parse(framing, &json::standard(text), (options, true), usize::MAX)
}

/// A better complaint than a missing CSV header, for a format that is not read.
fn other_format(text: &[u8]) -> Option<Error> {
    let is_binary = |byte: &u8| matches!(byte, 1..=8 | 14..=25);
    let what = match text {
        [b'<', ..] => "XML, such as GPX or KML",
        [b'$', b'A'..=b'Z', b'A'..=b'Z', _, _, _, b',', ..] => "NMEA",
        _ if text.iter().take(256).any(is_binary) => {
            "a binary format, such as GTFS Realtime's protobuf, or is compressed but not with gzip"
        }
        _ => return None,
    };
    Some(Error::unreadable(format!("this is {what}; {FORMS}")))
}

/// A better complaint than a missing CSV header, if a comment or title stands above JSON.
fn json_under_text(text: &[u8]) -> Option<Error> {
    let opens_json =
        |line: &[u8]| matches!(line.trim_ascii(), [b'['] | [b'{', ..] | [b'[', b'{', ..]);
    let line = 1 + text.split(|&byte| byte == b'\n').take(10).position(opens_json)?;
    Some(Error::unreadable(format!("JSON seems to start at line {line}; remove the text above it")))
}

impl Table for TextFile {
    fn read(&mut self) -> Result<Vec<Rows>> {
        if let Some(above) = self.above.take().filter(|above| above.place > 0) {
            return Ok(vec![above]);
        }
        let count = (rayon::current_num_threads() * 4 - 3).min(64);
        if self.waiting.is_empty() {
            self.waiting = self.blocks.take(count, &self.syntax, &self.options)?;
            let bytes = self.waiting.iter().map(Vec::len).sum();
            self.opening_left = self.opening_left.saturating_sub(bytes);
        }
        let Self { syntax, options, blocks, waiting, .. } = self;
        let parse = || waiting.par_iter().map(|text| syntax.parse(text, options)).collect();
        // Reading ahead would hold these rows until more have come.
        if count == 1 || blocks.is_live {
            let rows = parse();
            blocks.spare.append(waiting);
            blocks.spare.truncate(count);
            return Ok(rows);
        }
        let (next, rows) = rayon::join(|| blocks.take(count, syntax, options), parse);
        blocks.spare.extend(std::mem::replace(waiting, next?));
        Ok(rows)
    }

    fn chosen(&self) -> Option<Chosen> {
        self.chosen.clone()
    }

    fn is_opening(&self) -> bool {
        self.opening_left > 0
    }

    fn unit(&self) -> &'static str {
        match &self.syntax {
            Syntax::Csv(_) | Syntax::JsonLines => "line",
            Syntax::JsonArray => "element",
        }
    }
}

impl Blocks {
    fn fill(&mut self) -> Result<()> {
        let (mut block, mut filled) = (self.spare.pop().unwrap_or_default(), self.pending.len());
        block.resize(BLOCK_BYTES, 0);
        block[..filled].copy_from_slice(&self.pending);
        self.is_paused = false;
        while filled < BLOCK_BYTES && !self.ended && !self.is_paused {
            match self.stream.read(&mut block[filled..]) {
                Ok(0) => self.ended = true,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock && self.is_live => {
                    self.is_paused = true
                }
                Err(error) => return Err(Error::io("cannot read the file to its end")(error)),
            }
        }
        block.truncate(filled);
        self.pending = block;
        Ok(())
    }

    fn take(
        &mut self,
        count: usize,
        syntax: &Syntax,
        options: &ReadOptions,
    ) -> Result<Vec<Vec<u8>>> {
        let mut blocks = Vec::new();
        while blocks.len() < count && !(self.ended && self.pending.is_empty()) {
            if !self.ended && !self.is_paused {
                self.fill()?;
            }
            if std::mem::take(&mut self.is_paused) {
                blocks.extend(self.cut_at_pause(syntax, options));
                if blocks.is_empty() {
                    continue;
                }
                break;
            }
            blocks.push(if self.ended { self.last(syntax)? } else { self.cut(syntax)? });
        }
        Ok(blocks)
    }

    fn cut_at_pause(&mut self, syntax: &Syntax, options: &ReadOptions) -> Option<Vec<u8>> {
        let length = match syntax {
            Syntax::Csv(layout) => layout.closed_rows(&self.pending, options),
            Syntax::JsonLines => whole_lines(&self.pending),
            Syntax::JsonArray => json::whole_elements(&self.pending),
        };
        (length > 0).then(|| self.pending.drain(..length).collect())
    }

    fn cut(&mut self, syntax: &Syntax) -> Result<Vec<u8>> {
        let length = match syntax {
            Syntax::Csv(layout) => layout.whole_rows(&self.pending),
            Syntax::JsonLines => whole_lines(&self.pending),
            Syntax::JsonArray => json::whole_elements(&self.pending),
        };
        if length == 0 {
            return Err(Error::unreadable(format!(
                "a row is longer than {} KiB",
                BLOCK_BYTES >> 10
            )));
        }
        let rest = self.pending.split_off(length);
        Ok(std::mem::replace(&mut self.pending, rest))
    }

    fn last(&mut self, syntax: &Syntax) -> Result<Vec<u8>> {
        let mut block = std::mem::take(&mut self.pending);
        if let Syntax::JsonArray = syntax {
            let elements = block.trim_ascii_end().strip_suffix(b"]");
            let cut_short = || {
                Error::unreadable("the JSON array has no closing bracket; is the file cut short?")
            };
            block.truncate(elements.ok_or_else(cut_short)?.len());
        }
        Ok(block)
    }
}
