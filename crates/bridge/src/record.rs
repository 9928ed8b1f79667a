//! The record of refusals: one JSON line each, written before the message is acknowledged.

use std::borrow::Cow;
use std::fs::File;
use std::io::ErrorKind::{InvalidInput, PermissionDenied};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use convoy_core::Fix;
use convoy_core::time::rfc3339;
use convoy_formats::body::Parsed;
use convoy_service::stream::Refused;
use convoy_service::{Code, Refusal, RefusalStatus};

/// How much of a topic or of an unreadable message is kept.
const SHOWN_BYTES_MAX: usize = 512;
const KEPT: &str = "its slice had closed, so it is stored but raises no alert";

#[derive(serde::Serialize)]
pub(crate) struct Line<'a> {
    at: String,
    topic: Cow<'a, str>,
    #[serde(flatten)]
    place: Option<Place>,
    index: usize,
    status: RefusalStatus,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    kept: bool,
    reason: Cow<'a, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    vehicle: Option<Cow<'a, str>>,
    #[serde(flatten)]
    content: Content<'a>,
}

#[derive(serde::Serialize)]
#[serde(untagged)]
enum Content<'a> {
    Fix { time: String, lat: f64, lon: f64 },
    Unread { payload: Cow<'a, str> },
}

/// Where a Kafka record is.
#[derive(serde::Serialize)]
struct Place {
    partition: i32,
    offset: i64,
}

/// A row whose alarm was passed on has been recorded already. It is again only if the alarm is lost.
pub(crate) fn is_news(fix: &Fix, refused: &Refused) -> bool {
    !is_stranded(fix) || refused.code == Code::AlarmLost
}

/// Whether it is the alarm of a row that the reader has refused.
pub(crate) fn is_stranded(fix: &Fix) -> bool {
    let has_stand_in = !fix.alarms.is_empty() && fix.time_ms < convoy_formats::UNDATED_UNTIL_MS;
    fix.is_unplaced() || has_stand_in
}

fn shown(bytes: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&bytes[..bytes.len().min(SHOWN_BYTES_MAX)])
}

fn now() -> String {
    rfc3339(jiff::Timestamp::now().as_millisecond())
}

impl<'a> Line<'a> {
    /// A row that gave no fix.
    pub fn unread(
        (topic, payload): (&'a [u8], &'a [u8]),
        index: usize,
        vehicle: Option<&'a str>,
        reason: &'a str,
    ) -> Self {
        Self {
            at: now(),
            topic: shown(topic),
            place: None,
            index,
            status: RefusalStatus::Invalid,
            kept: false,
            reason: reason.into(),
            vehicle: vehicle.map(Into::into),
            content: Content::Unread { payload: shown(payload) },
        }
    }

    /// Each such row of a message, which is given as its topic and its payload.
    pub fn all_unread(
        message: (&'a [u8], &'a [u8]),
        parsed: &'a Parsed,
    ) -> impl Iterator<Item = Self> {
        let rows = parsed.refused.iter().zip(&parsed.refused_vehicles);
        let mut alarmed = parsed.unplaced().peekable();
        rows.map(move |((index, why), vehicle)| {
            let line = Self::unread(message, *index, vehicle.as_deref(), why);
            // The cluster never hears of these, so it cannot tell of their loss.
            let lost = match alarmed.next_if(|it| it.0 == *index) {
                Some((_, _, Err(alarms)) | (_, None, Ok(Fix { alarms, .. }))) => alarms,
                _ => return line,
            };
            Self { reason: Refusal::reason_of_loss(lost, why).into(), ..line }
        })
    }

    pub fn at(self, partition: i32, offset: i64) -> Self {
        Self { place: Some(Place { partition, offset }), ..self }
    }

    pub fn refused(
        topic: &'a [u8],
        index: usize,
        vehicle: &'a [u8],
        fix: &Fix,
        refused: &'a Refused,
    ) -> Self {
        Self {
            at: now(),
            topic: shown(topic),
            place: None,
            index,
            status: refused.status,
            kept: refused.kept,
            reason: Cow::Borrowed(if refused.kept { KEPT } else { &refused.reason }),
            vehicle: Some(shown(vehicle)),
            content: Content::Fix {
                time: rfc3339(fix.time_ms),
                lat: fix.point.lat(),
                lon: fix.point.lon(),
            },
        }
    }
}

pub(crate) struct Recorder {
    /// `None` is standard output.
    file: Option<File>,
    unwritten: Vec<u8>,
    count: u64,
}

impl Recorder {
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let open = |path: &Path| {
            open_for_lines(path).with_context(|| format!("--refusals {}", path.display()))
        };
        Ok(Self { file: path.map(open).transpose()?, unwritten: Vec::new(), count: 0 })
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn add(&mut self, line: &Line) {
        serde_json::to_writer(&mut self.unwritten, line)
            .expect("a line is text and finite numbers");
        self.unwritten.push(b'\n');
        self.count += 1;
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.len()
    }

    /// What was added, for a caller that records it elsewhere.
    pub fn take_lines(&mut self) -> Vec<Vec<u8>> {
        let lines = std::mem::take(&mut self.unwritten);
        lines.split(|&byte| byte == b'\n').filter(|it| !it.is_empty()).map(Vec::from).collect()
    }

    /// Writes what was added; to a file, durably.
    pub fn commit(&mut self) -> Result<()> {
        let lines = std::mem::take(&mut self.unwritten);
        let written = match &mut self.file {
            _ if lines.is_empty() => Ok(()),
            Some(file) => file.write_all(&lines).and_then(|()| match file.sync_data() {
                // A pipe or a terminal cannot be synced.
                Err(error) if error.kind() == InvalidInput => Ok(()),
                synced => synced,
            }),
            None => io::stdout().write_all(&lines),
        };
        written.map_err(|error| anyhow!("cannot record refusals: {error}"))
    }
}

/// Opens a file for appending, and ends any line that a crash left unfinished.
fn open_for_lines(path: &Path) -> io::Result<File> {
    let mut file = File::options().create(true).read(true).append(true).open(path)?;
    let mut last = [b'\n'];
    if let Some(end) = file.metadata()?.len().checked_sub(1) {
        file.read_exact_at(&mut last, end)?;
    }
    if last != [b'\n'] {
        file.write_all(b"\n")?;
    }
    // A new file's name must outlast a loss of power too. A pipe has no folder.
    if file.metadata()?.is_file()
        && let Some(folder) = path.canonicalize().ok().as_deref().and_then(Path::parent)
    {
        sync_folder(folder)?;
    }
    Ok(file)
}

pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        // A folder may be closed to reading, and not every file system syncs one.
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput) => Ok(()),
        synced => synced,
    }
}
