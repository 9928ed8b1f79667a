//! The list of a log's segments. Field order is the stored format.

use std::collections::BTreeSet;
use std::ops::Range;

use convoy_core::{Millis, Vehicle};
use serde::{Deserialize, Serialize};

use crate::{Fork, Lineage, Record, Tombstones};

/// The first and the last instant of some data. For fixes, it goes by `received`.
pub type Span = (Millis, Millis);

pub fn overlaps((first_ms, last_ms): Span, window: &Range<Millis>) -> bool {
    first_ms < window.end && last_ms >= window.start
}

pub fn cover(spans: impl IntoIterator<Item = Span>) -> Option<Span> {
    spans.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Blocks of tracks, in the order of the vehicles' IDs.
    Fixes,
    /// Small files of any content, each under its name.
    Pack,
    /// Like `Fixes`, of those that came after their slice had closed. Detection never reads them.
    Late,
    /// Copies of those late fixes that repeat another. See [`crate::Repeats`].
    Repeats,
}

impl Kind {
    pub fn is_late(self) -> bool {
        matches!(self, Self::Late | Self::Repeats)
    }
}

/// No catalog is edited so often.
const VERSIONS_A_LIFE: u64 = 1 << 32;

/// The level of a segment that was made from an object. It is merged no more.
pub(crate) const FETCHED_LEVEL: u8 = u8::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub kind: Kind,
    /// For a file that the log wrote, the name that it gave it.
    pub name: String,
    pub length: u64,
    pub checksum: u64,
    /// The only version of the catalog that can be the first to list it.
    pub born: u64,
    pub span_ms: Span,
    /// How often its contents have been merged, or [`FETCHED_LEVEL`].
    pub level: u8,
    /// The length and the checksum of the index at its end. A file that the log wrote has none.
    pub index: Option<(u64, u64)>,
    /// The cluster that moved it to the object store. It is then no longer on the nodes' disks.
    pub remote: Option<u64>,
}

impl Segment {
    /// A file as the log wrote it.
    pub fn of_log(
        kind: Kind,
        name: &str,
        (length, checksum): (u64, u64),
        span_ms: Span,
        born: u64,
    ) -> Self {
        let name = name.into();
        Self { kind, name, length, checksum, born, span_ms, level: 0, index: None, remote: None }
    }

    /// This segment as the rewritten form of an object, which backups may list. It keeps that one's name.
    pub fn in_place_of(self, object: &Self) -> Self {
        Self { name: object.name.clone(), level: FETCHED_LEVEL, ..self }
    }

    /// Whether a file is a later form of this object.
    pub fn is_rewritten_as(&self, file_name: &str) -> bool {
        file_name.split('.').next() == Some(&self.name)
            && Catalog::born(file_name) > Some(self.born)
    }

    /// Whether it replaces an object, and is not one yet. Until then that object must stay.
    pub fn is_owed_to_store(&self) -> bool {
        self.level == FETCHED_LEVEL && self.remote.is_none()
    }

    /// Whether it is to be uploaded, if history from before an instant is.
    pub fn is_due_in_store(&self, before_ms: Millis) -> bool {
        self.is_owed_to_store() || (self.remote.is_none() && self.span_ms.1 < before_ms)
    }

    /// What the log called a file with these very bytes, if it wrote it.
    pub fn stem(&self) -> String {
        format!("{}.{:016x}", self.name, self.checksum)
    }

    pub fn file_name(&self) -> String {
        format!("{}.{}", self.stem(), self.born)
    }
}

/// An order to forget the fixes of a vehicle that were received before an instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// Read it through [`Self::named`] or [`Self::is_of`].
    pub vehicle: Vehicle,
    pub before_ms: Millis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// One more with each edit.
    pub version: u64,
    /// By kind, and then oldest first.
    pub segments: Vec<Segment>,
    /// Those that are still being carried out. Readers apply them meanwhile.
    pub erasures: Vec<Erasure>,
    /// Fixes that were received before this may have been erased.
    pub erased_before_ms: Option<Millis>,
    /// This field and those below are stored after the rest.
    #[serde(skip)]
    pub tombstones: Tombstones,
    /// Every erasure so far, for the journal.
    #[serde(skip)]
    pub erased: BTreeSet<Record>,
    #[serde(skip)]
    pub lineage: Lineage,
    /// Oldest first. Restores by releases up to 0.6.0 have none.
    #[serde(skip)]
    pub forks: Vec<Fork>,
    /// The repeats among the late fixes that were received before this are listed.
    #[serde(skip)]
    pub sifted_until_ms: Option<Millis>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// Takes over files from the log.
    Adopt(Vec<Segment>),
    Replace(Range<usize>, Option<Segment>),
    Erase(Erasure),
    /// Every erasure has been carried out.
    Erased,
    Lineage(Lineage),
    /// Ends the replay of the journals in a restored log.
    Restored(Lineage, Fork),
    /// Begins the empty catalog of a log whose every copy was lost, in a [life](Catalog::life) of this number.
    Anew(u64),
    /// Late fixes have been sifted up to an instant, and these are the new repeats among them.
    Sifted(Millis, Option<Segment>),
}

impl Catalog {
    /// Makes an edit that was meant for this version. Returns the segments that it has struck off.
    pub fn apply(&mut self, edit: Edit) -> Vec<Segment> {
        self.version += 1;
        match edit {
            Edit::Adopt(segments) => {
                self.segments.extend(segments);
                self.segments.sort_by_key(|segment| segment.kind);
            }
            Edit::Replace(places, new) => return self.segments.splice(places, new).collect(),
            Edit::Erase(erasure) => {
                self.erased_before_ms = self.erased_before_ms.max(Some(erasure.before_ms));
                self.tombstones.add(&erasure);
                self.erased.insert(erasure.record());
                self.lineage.has_left_fixes |= self.lineage.is_drill() && erasure.named().is_some();
                self.erasures.push(erasure);
            }
            Edit::Erased => self.erasures.clear(),
            Edit::Lineage(lineage) => self.lineage = lineage,
            Edit::Restored(lineage, fork) => {
                self.lineage = lineage;
                self.forks.push(fork);
            }
            Edit::Sifted(until_ms, repeats) => {
                self.sifted_until_ms = Some(until_ms);
                // Theirs is the last kind.
                self.segments.extend(repeats);
            }
            Edit::Anew(life) => self.version = self.version.max(life * VERSIONS_A_LIFE),
        }
        Vec::new()
    }

    /// Whether a file that is not listed now will never be listed by a later version. This holds
    /// however far the catalog is behind, so no copy has to know that it is current in order to delete.
    pub fn has_passed(&self, file_name: &str) -> bool {
        Self::is_born_by(file_name, self.version)
    }

    /// Which beginning of its log a version belongs to. A catalog knows nothing of the files of an
    /// earlier life, which backups may list, and so never takes them for its own strays.
    pub fn life(version: u64) -> u64 {
        version / VERSIONS_A_LIFE
    }

    /// Whether a file was born in a version's life, and no later than that version.
    pub(crate) fn is_born_by(file_name: &str, version: u64) -> bool {
        let born = Self::born(file_name);
        born.is_some_and(|born| born <= version && Self::life(born) == Self::life(version))
    }

    /// The version in a segment's file name. `None` for a stranger's file.
    pub fn born(file_name: &str) -> Option<u64> {
        // What follows a stem is a checksum, which may be all digits.
        let (_, born) =
            file_name.rsplit_once('.').filter(|_| file_name.matches('.').count() == 2)?;
        born.parse().ok()
    }

    /// Whether an erasure that is under way covers fixes that were received at this instant.
    pub fn is_erasing(&self, received_ms: Millis) -> bool {
        self.erasures.iter().any(|erasure| received_ms < erasure.before_ms)
    }

    pub fn bytes(&self, is_remote: bool) -> u64 {
        self.segments.iter().filter(|it| it.remote.is_some() == is_remote).map(|it| it.length).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_may_yet_be_listed_has_not_passed_and_nor_has_a_strangers() {
        let catalog = Catalog { version: 7, ..Catalog::default() };
        let names = ["fixes-1.00ab.7", "fixes-1.00ab.8", "fixes-1.0000000000000005", "notes"];
        assert_eq!(names.map(|name| catalog.has_passed(name)), [true, false, false, false]);
    }
}
