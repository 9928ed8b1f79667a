//! Writes fixes in forms that [`crate::file`] reads back exactly.

mod parquet;
mod text;

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use convoy_core::ReceivedBatch;
use flate2::{Compression, write::GzEncoder};

use self::parquet::ParquetWriter;
pub use text::{TextFormat, header, rows};
pub(crate) use text::{looks_like_formula, row};

/// Text is handed on in pieces of about this size.
const FLUSH_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    #[default]
    Csv,
    #[value(name = "jsonl", alias = "ndjson", alias = "json-lines")]
    JsonLines,
    Parquet,
}

impl Format {
    /// The format that a file's name suggests, ignoring `.gz`; CSV if it suggests none.
    pub fn of_path(path: &Path) -> Self {
        let name = path.to_string_lossy().to_lowercase();
        match name.trim_end_matches(".gz").rsplit_once('.') {
            Some((_, "jsonl" | "ndjson" | "json")) => Self::JsonLines,
            Some((_, "parquet")) => Self::Parquet,
            _ => Self::Csv,
        }
    }
}

/// The columns to write after `vehicle,time,lat,lon`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Columns {
    pub received: bool,
    /// Speed and heading.
    pub motion: bool,
    pub alarm: bool,
    /// Only the text formats can have it.
    pub(crate) accuracy: bool,
}

impl Columns {
    /// Those of an export.
    pub const ALL: Self = Self { received: true, motion: true, alarm: true, accuracy: false };
    pub const RECEIVED: Self = Self { motion: false, alarm: false, ..Self::ALL };

    fn names(self) -> Vec<&'static str> {
        let mut names = vec!["vehicle", "time", "lat", "lon"];
        names.extend(self.received.then_some("received"));
        names.extend(["speed", "heading"].iter().filter(|_| self.motion));
        names.extend(self.alarm.then_some("alarm"));
        names.extend(self.accuracy.then_some("accuracy"));
        names
    }
}

type Output = Box<dyn Write + Send>;

enum Sink {
    Plain(Output),
    Zipped(Box<GzEncoder<Output>>),
}

/// Writes a file of fixes. The file is whole only after [`Writer::finish`].
pub struct Writer(Inner);

enum Inner {
    Text { format: TextFormat, columns: Columns, text: Vec<u8>, sink: Sink },
    Parquet(Box<ParquetWriter<Sink>>),
}

impl Writer {
    pub fn new(
        format: Format,
        out: impl Write + Send + 'static,
        columns: Columns,
    ) -> io::Result<Self> {
        Self::with_sink(format, Sink::Plain(Box::new(out)), columns)
    }

    /// Writes to a file, or to standard output for `-`. A name that ends in `.gz` is gzipped.
    pub fn create(path: &Path, format: Option<Format>, columns: Columns) -> io::Result<Self> {
        let format = format.unwrap_or_else(|| Format::of_path(path));
        if path == Path::new("-") {
            return Self::new(format, io::stdout(), columns);
        }
        let named = |why: io::Error| {
            io::Error::new(why.kind(), format!("cannot create {}: {why}", path.display()))
        };
        let file: Output = Box::new(File::create(path).map_err(named)?);
        let sink = match path.extension() {
            Some(end) if end == "gz" => {
                Sink::Zipped(Box::new(GzEncoder::new(file, Compression::new(2))))
            }
            _ => Sink::Plain(file),
        };
        Self::with_sink(format, sink, columns)
    }

    fn with_sink(format: Format, sink: Sink, columns: Columns) -> io::Result<Self> {
        let format = match format {
            Format::Csv => TextFormat::Csv,
            Format::JsonLines => TextFormat::JsonLines,
            Format::Parquet => {
                return Ok(Self(Inner::Parquet(Box::new(ParquetWriter::new(sink, columns)?))));
            }
        };
        let mut text = Vec::new();
        header(format, columns, &mut text);
        Ok(Self(Inner::Text { format, columns, text, sink }))
    }

    pub fn write(&mut self, batch: &ReceivedBatch) -> io::Result<()> {
        match &mut self.0 {
            Inner::Parquet(writer) => Ok(writer.write(batch)?),
            Inner::Text { format, columns, text, sink } => {
                for fix in batch.iter() {
                    row(*format, *columns, fix, text);
                    if text.len() >= FLUSH_BYTES {
                        sink.write_all(text)?;
                        text.clear();
                    }
                }
                Ok(())
            }
        }
    }

    pub fn finish(self) -> io::Result<()> {
        let sink = match self.0 {
            Inner::Parquet(writer) => writer.finish()?,
            Inner::Text { text, mut sink, .. } => sink.write_all(&text).map(|()| sink)?,
        };
        match sink {
            Sink::Plain(mut out) => out.flush(),
            Sink::Zipped(encoder) => encoder.finish()?.flush(),
        }
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Plain(out) => out.write(bytes),
            Self::Zipped(encoder) => encoder.write(bytes),
        }
    }

    /// Only [`Writer::finish`] flushes.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
