//! A place in the alert feed.
//!
//! Events are a pure function of the saved fixes, so an event's slice and index name it on every
//! node and after every restart. A cursor is just that name, and no node keeps state for a reader.

use std::fmt;
use std::str::FromStr;

use convoy_core::Slice;
use convoy_core::time::TIME_END_MS;
use serde::{Deserialize, Serialize};

/// No slice is shorter than a second.
const SLICE_MAX: Slice = TIME_END_MS / 1000;

/// A refusal that a reader can get past ends with these words and the cursor to go on from.
pub const WAY_ON: &str = "; read on after slice ";

/// The refusal at a lost file for a reader of triage's events that has come as far as a slice. Detection and
/// triage keep files of their own, so it must not skip the lost one's slices.
pub fn towards_remains(loss: &str, after: Slice) -> String {
    let cause = loss.rsplit_once(WAY_ON).map_or(loss, |(cause, _)| cause);
    format!("{cause}{WAY_ON}{}", Cursor::before_remains(after + 1))
}

/// Written `SLICE.INDEX` for the place after that event, or `SLICE` for the place after that slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    pub slice: Slice,
    /// The last event read, unless the whole slice has been.
    pub index: Option<u32>,
}

impl Cursor {
    /// The first index of a slice's *remains*: what is left of it once a file is lost. They are numbered
    /// apart from its whole events, so a cursor shows that its reader has accepted the loss.
    pub const REMAINS_INDEX: u32 = 900_000_000;

    pub fn after_slice(slice: Slice) -> Self {
        Self { slice, index: None }
    }

    pub fn before_remains(slice: Slice) -> Self {
        Self { slice, index: Some(Self::REMAINS_INDEX - 1) }
    }

    pub fn is_in_remains(self) -> bool {
        self.index >= Some(Self::REMAINS_INDEX - 1)
    }

    /// The latest slice that lies wholly behind the cursor.
    pub fn through(self) -> Slice {
        self.slice - Slice::from(self.index.is_some())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.slice)?;
        self.index.map_or(Ok(()), |index| write!(f, ".{index}"))
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "a cursor is SLICE or SLICE.INDEX, such as 178030097.12";
        let (slice, index) = match text.split_once('.') {
            Some((slice, index)) => (slice, Some(index.parse().map_err(|_| FORM)?)),
            None => (text, None),
        };
        let slice = slice.parse().ok().filter(|slice| (-1..SLICE_MAX).contains(slice));
        Ok(Self { slice: slice.ok_or(FORM)?, index })
    }
}

impl TryFrom<String> for Cursor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}
