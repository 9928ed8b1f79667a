//! A file's bytes: opening, unzipping, decoding and showing progress.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::path::Path;

use flate2::read::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::{Error, Result};

pub(super) type Stream = Box<dyn Read + Send>;

/// Shorter files are read in a moment, and get no progress bar.
const PROGRESS_FROM_BYTES: u64 = 16 << 20;

pub(super) struct Source {
    bytes: Stream,
    /// The file and its length, if it is a regular one.
    regular: Option<(File, u64)>,
}

pub(super) enum Content {
    /// UTF-8, without a byte order mark.
    Text(Stream),
    Parquet(File),
}

impl Source {
    pub fn open(path: &Path) -> Result<Self> {
        if path == Path::new("-") {
            return Ok(Self { bytes: Box::new(io::stdin()), regular: None });
        }
        let open = || {
            let file = File::open(path)?;
            let about = file.metadata()?;
            let regular =
                if about.is_file() { Some((file.try_clone()?, about.len())) } else { None };
            Ok(Self { bytes: Box::new(file), regular })
        };
        open().map_err(Error::io(format!("cannot read {}", path.display())))
    }

    pub fn is_regular(&self) -> bool {
        self.regular.is_some()
    }

    pub fn content(self) -> Result<Content> {
        let (file, length) = self.regular.unzip();
        let (mut magic, mut bytes) = peek(Box::new(progress(length).wrap_read(self.bytes)))?;
        let zipped = magic.starts_with(&[0x1f, 0x8b]);
        if zipped {
            (magic, bytes) = peek(Box::new(MultiGzDecoder::new(bytes)))?;
        }
        match (&magic[..], file) {
            (b"PAR1", Some(file)) if !zipped => Ok(Content::Parquet(file)),
            // Parquet is read from its end, which a stream cannot do.
            (b"PAR1", _) => tempfile::tempfile()
                .and_then(|mut copy| {
                    io::copy(&mut bytes, &mut copy).map(|_| Content::Parquet(copy))
                })
                .map_err(Error::io("cannot copy the Parquet stream to a temporary file")),
            (b"PK\x03\x04" | b"\xd0\xcf\x11\xe0", _) => Err(Error::unreadable(
                "this is a workbook or a zip archive; save or unpack it as CSV first",
            )),
            _ => Ok(Content::Text(Box::new(crate::text::decoder(bytes)))),
        }
    }
}

/// A stream's first bytes, and the whole stream.
fn peek(mut stream: Stream) -> Result<(Vec<u8>, Stream)> {
    let mut magic = Vec::new();
    stream.by_ref().take(4).read_to_end(&mut magic).map_err(Error::io("cannot read the file"))?;
    Ok((magic.clone(), Box::new(Cursor::new(magic).chain(stream))))
}

/// A bar on standard error, if that is a terminal.
pub(super) fn progress(length: Option<u64>) -> ProgressBar {
    let (bar, template) = match length {
        Some(..PROGRESS_FROM_BYTES) => return ProgressBar::hidden(),
        Some(length) => {
            (ProgressBar::new(length), "reading {wide_bar} {bytes}/{total_bytes}, {eta} left")
        }
        None => (ProgressBar::no_length(), "reading {bytes}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    bar.with_style(style).with_finish(ProgressFinish::AndClear)
}
