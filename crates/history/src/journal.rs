//! What a cluster writes down outside its data, so that a restore can learn what came after its backup.
//!
//! A cluster and each of its restores is a [`Timeline`]. Each log of each timeline has a journal: a
//! set of [`JournalEntry`]s. An entry is an empty file with a telling name, so one
//! listing reads a journal, and copies are merged by putting them in one folder.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{Millis, Slice, VEHICLE_BYTES_MAX, Vehicle};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Catalog, Erasure, Kind, Segment};

/// The ID that a cluster got when it was founded or restored.
pub type Timeline = u64;

/// An erasure without its vehicle's ID. It can only confirm an ID that one already has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Record {
    before_ms: Millis,
    digest: u128,
}

impl Record {
    /// The time salts the hash, so two erasures of one vehicle do not look alike.
    fn of(vehicle: &[u8], before_ms: Millis) -> Self {
        let hash = Sha256::new().chain_update(before_ms.to_le_bytes()).chain_update(vehicle);
        let digest = u128::from_be_bytes(*hash.finalize().first_chunk().expect("it has 32 bytes"));
        Self { before_ms, digest }
    }
}

/// In place of the ID it has the digest, padded to be longer than any ID.
impl From<Record> for Erasure {
    fn from(Record { before_ms, digest }: Record) -> Self {
        let vehicle = format!("{digest:0width$x}", width = VEHICLE_BYTES_MAX + 1).into();
        Self { vehicle, before_ms }
    }
}

impl Erasure {
    /// `None` for an erasure that was made from its [`Record`].
    pub fn named(&self) -> Option<&Vehicle> {
        (self.vehicle.len() <= VEHICLE_BYTES_MAX).then_some(&self.vehicle)
    }

    pub fn record(&self) -> Record {
        let digest = || u128::from_str_radix(self.vehicle.get(VEHICLE_BYTES_MAX - 31..)?, 16).ok();
        match digest() {
            Some(digest) if self.named().is_none() => Record { before_ms: self.before_ms, digest },
            _ => Record::of(self.vehicle.as_bytes(), self.before_ms),
        }
    }

    pub fn is_of(&self, vehicle: &[u8]) -> bool {
        match self.named() {
            Some(named) => named.as_bytes() == vehicle,
            None => Record::of(vehicle, self.before_ms) == self.record(),
        }
    }
}

/// A token that has been revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    /// The first half of its SHA-256.
    pub digest: u128,
    /// In real time. The entry is of no use afterwards.
    pub expires_ms: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum JournalEntry {
    Erased(Record),
    /// The journal has every erasure with a later bound than this. It is written after them.
    Since(Millis),
    /// The timeline has taken over, so its erasures bind every other.
    Owner,
    /// Another timeline has taken over from this one. Only taking over again removes it.
    Fenced,
    /// The one entry that is not empty. It holds the latest [`Statement`].
    Statement,
    /// Only the control log has these.
    Revoked(Revocation),
}

impl JournalEntry {
    pub fn file_name(self, timeline: Timeline) -> String {
        let rest = match self {
            Self::Erased(it) => format!("erased.{}.{:032x}", it.before_ms, it.digest),
            Self::Since(bound_ms) => format!("since.{bound_ms}"),
            Self::Owner => "owner".into(),
            Self::Fenced => "fenced".into(),
            Self::Statement => "statement".into(),
            Self::Revoked(it) => format!("revoked.{}.{:032x}", it.expires_ms, it.digest),
        };
        format!("{timeline:016x}.{rest}")
    }

    /// Whether it is the revocation of a token that had expired by then.
    pub fn is_spent_at(self, real_ms: Millis) -> bool {
        matches!(self, Self::Revoked(it) if it.expires_ms < real_ms)
    }

    /// `None` for a stranger's file, and for the periods of retention that release 0.6.1 noted.
    pub fn parse(file_name: &str) -> Option<(Timeline, Self)> {
        let parts = Vec::from_iter(file_name.split('.'));
        let entry = match parts[1..] {
            ["erased", before_ms, digest] => Self::Erased(Record {
                before_ms: before_ms.parse().ok()?,
                digest: u128::from_str_radix(digest, 16).ok()?,
            }),
            ["since", bound_ms] => Self::Since(bound_ms.parse().ok()?),
            ["revoked", expires_ms, digest] => Self::Revoked(Revocation {
                expires_ms: expires_ms.parse().ok()?,
                digest: u128::from_str_radix(digest, 16).ok()?,
            }),
            ["owner"] => Self::Owner,
            ["fenced"] => Self::Fenced,
            ["statement"] => Self::Statement,
            _ => return None,
        };
        Some((Timeline::from_str_radix(parts[0], 16).ok()?, entry))
    }
}

/// The journals of one log, in all timelines.
pub type Journal = BTreeSet<(Timeline, JournalEntry)>;

/// What a timeline's lease in the store said, if it had one. It changes for as long as that runs.
pub type Leases = BTreeMap<Timeline, Option<u64>>;

/// Where a log's history comes from. The default is that of a cluster which was never restored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The restore that has replayed the journals into this catalog.
    pub restored_as: Option<Timeline>,
    /// Oldest first.
    pub ancestors: Vec<Timeline>,
    /// How far each ancestor's history of each kind had come in the backup that left it.
    pub shared_through_ms: Vec<(Timeline, Kind, Millis)>,
    /// The ancestors whose journals were not found, each with the bound of its backup's erasures.
    pub unheard: BTreeMap<Timeline, Millis>,
    /// The timelines whose objects this one has taken over. Without that order a restore is a drill.
    pub taken: Option<Leases>,
    /// Whether a drill has erased a vehicle that its ancestors' objects may still have.
    pub has_left_fixes: bool,
}

impl Lineage {
    pub fn is_drill(&self) -> bool {
        self.restored_as.is_some() && self.taken.is_none()
    }

    pub fn has_taken(&self) -> impl Iterator<Item = Timeline> {
        self.taken.iter().flat_map(Leases::keys).copied()
    }
}

/// Where a restore left the timeline of its backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    pub parent: Timeline,
    pub restore: Timeline,
    /// The last version of the catalog that the two share.
    pub version: u64,
    /// The last slice that they share. Backups of releases up to 0.6.0 do not tell it.
    pub slice: Option<Slice>,
}

impl Catalog {
    /// Whether it is a drill that began as one which posts to no webhook. A restore by a release up to
    /// 0.6.0 has been posting, and goes on doing so, though it owns nothing until it takes over.
    pub fn is_muted_drill(&self) -> bool {
        self.lineage.is_drill() && !self.forks.is_empty()
    }

    /// Whether another timeline's object is of a segment that this catalog has listed too.
    pub fn has_shared(&self, uploader: Timeline, file_name: &str) -> bool {
        let fork = self.forks.iter().find(|fork| fork.parent == uploader);
        fork.is_some_and(|fork| Self::is_born_by(file_name, fork.version))
    }

    /// The lineage that this catalog has in a new restore, before any journal has been found.
    pub fn lineage_as(&self, restore: Timeline, founded_as: Timeline) -> Lineage {
        let Lineage {
            restored_as,
            mut ancestors,
            mut shared_through_ms,
            mut unheard,
            has_left_fixes,
            ..
        } = self.lineage.clone();
        let parent = restored_as.unwrap_or(founded_as);
        // Earlier releases kept no lineage.
        let uploaders = self.segments.iter().filter_map(|segment| segment.remote);
        for timeline in [parent].into_iter().chain(uploaders) {
            if timeline != restore && !ancestors.contains(&timeline) {
                ancestors.push(timeline);
                shared_through_ms
                    .extend(self.ends_ms().into_iter().map(|(kind, ms)| (timeline, kind, ms)));
            }
        }
        unheard.insert(parent, self.erased_before_ms.unwrap_or(0));
        Lineage {
            restored_as: Some(restore),
            ancestors,
            shared_through_ms,
            unheard,
            taken: None,
            has_left_fixes,
        }
    }

    /// The last instant in the segments of each kind.
    fn ends_ms(&self) -> Vec<(Kind, Millis)> {
        let mut ends = Vec::<(Kind, Millis)>::new();
        for segment in &self.segments {
            match ends.iter_mut().find(|(kind, _)| *kind == segment.kind) {
                Some((_, end_ms)) => *end_ms = segment.span_ms.1.max(*end_ms),
                None => ends.push((segment.kind, segment.span_ms.1)),
            }
        }
        ends
    }

    /// Whether a restored log has a segment in the store under the ID of another timeline.
    pub fn is_inherited(&self, segment: &Segment) -> bool {
        segment.remote.zip(self.lineage.restored_as).is_some_and(|(uploader, own)| uploader != own)
    }

    /// What the journal of this log must have.
    pub fn journal_entries(&self) -> impl Iterator<Item = JournalEntry> {
        self.erased.iter().copied().map(JournalEntry::Erased)
    }
}

/// What a log's leader writes before it deletes an object. Nothing else explains a missing one.
#[derive(Serialize, Deserialize)]
pub struct Statement {
    /// How far its retention had come.
    pub keep_from_ms: Millis,
    pub catalog: Catalog,
    /// The catalog's own is not stored with it.
    pub lineage: Lineage,
}

/// Why an inherited object may be gone.
#[derive(Debug, PartialEq)]
pub struct Fate {
    /// What it was rewritten as, if anything was left of it.
    pub successor: Option<Segment>,
    /// Retention has deleted what it had from before this instant.
    pub expired_before_ms: Option<Millis>,
}

/// How far retention has come in the log that reads a statement.
#[derive(Clone, Copy)]
pub struct Expiry {
    /// It deletes what is earlier by itself.
    pub keep_from_ms: Millis,
    /// What is earlier is older than a period that it has, or had when it went back. An object that
    /// was deleted sooner has gone by a period that this log never knew, and is a loss to it.
    pub due_ms: Millis,
}

impl Statement {
    /// It leaves out the erasures that are under way, which name their vehicles.
    pub fn new(keep_from_ms: Millis, catalog: Catalog, lineage: Lineage) -> Self {
        Self { keep_from_ms, catalog: Catalog { erasures: Vec::new(), ..catalog }, lineage }
    }

    /// What `author` did with one of the `heir`'s segments.
    pub fn fate(
        &self,
        author: Timeline,
        segment: &Segment,
        heir: &Catalog,
        expiry: Expiry,
    ) -> Option<Fate> {
        let is_in = |catalog: &Catalog, it: &Segment| {
            catalog.segments.iter().any(|own| (own.checksum, own.born) == (it.checksum, it.born))
        };
        let (first_ms, last_ms) = segment.span_ms;
        if last_ms < expiry.keep_from_ms || is_in(&self.catalog, segment) {
            return None;
        }
        let is_cut = self.keep_from_ms > first_ms.max(expiry.keep_from_ms);
        let expired_before_ms = is_cut.then(|| self.keep_from_ms.min(last_ms + 1));
        if expired_before_ms > Some(expiry.due_ms) {
            return None;
        }
        let ends_as = |successor| Some(Fate { successor, expired_before_ms });
        if self.keep_from_ms > last_ms {
            return ends_as(None);
        }
        if !self.has_held(author, segment, &heir.lineage) {
            return None;
        }
        let overlapping = Vec::from_iter(self.catalog.segments.iter().filter(|it| {
            let overlaps = crate::overlaps(it.span_ms, &(first_ms..last_ms + 1));
            it.kind == segment.kind && overlaps && !is_in(heir, it)
        }));
        let may_be_erased = self.catalog.erased_before_ms > Some(last_ms);
        let is_within = |it: &&&Segment| first_ms <= it.span_ms.0 && it.span_ms.1 <= last_ms;
        match Vec::from_iter(overlapping.iter().filter(is_within))[..] {
            [] if overlapping.is_empty() && may_be_erased => ends_as(None),
            // It may have been uploaded only after the statement.
            [&new] => ends_as(Some(Segment { remote: new.remote.or(Some(author)), ..new.clone() })),
            _ => None,
        }
    }

    /// Whether the author once had all that is in a segment. Only then can it have replaced that.
    fn has_held(&self, author: Timeline, segment: &Segment, heir: &Lineage) -> bool {
        let Some(uploader) = segment.remote else { return false };
        let rank = |timeline| heir.ancestors.iter().position(|it| *it == timeline);
        if author == uploader || rank(uploader).is_some_and(|it| rank(author) > Some(it)) {
            return self.catalog.version >= segment.born;
        }
        // Another restore has taken over. Its backup may be older than the heir's.
        self.lineage.shared_through_ms.iter().any(|&(ancestor, kind, through_ms)| {
            (ancestor, kind) == (uploader, segment.kind) && segment.span_ms.1 <= through_ms
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPIRY: Expiry = Expiry { keep_from_ms: 0, due_ms: 21 };

    fn replaced(successor: Option<Segment>) -> Option<Fate> {
        Some(Fate { successor, expired_before_ms: None })
    }

    #[test]
    fn an_erasure_comes_back_from_a_file_name_that_does_not_name_its_vehicle() {
        let erasure = Erasure { vehicle: "truck-7".into(), before_ms: 1234 };
        let name = JournalEntry::Erased(erasure.record()).file_name(0xab);
        assert_eq!(name, "00000000000000ab.erased.1234.3937da4abbead9ca1ddf3fe088fe4f75");
        let Some((0xab, JournalEntry::Erased(record))) = JournalEntry::parse(&name) else {
            panic!("{name}");
        };
        let replayed = Erasure::from(record);
        assert_eq!((replayed.named(), replayed.record()), (None, erasure.record()));
        assert!(replayed.is_of(b"truck-7") && !replayed.is_of(b"truck-70"));
        assert_eq!(
            ["", "notes", "ab.erased.x.1", "ab.retained.fixes.7.600"].map(JournalEntry::parse),
            [None; 4]
        );
    }

    #[test]
    fn only_what_a_later_statement_of_an_ancestor_has_struck_off_is_explained() {
        let object = |span_ms, born| Segment {
            remote: Some(1),
            ..Segment::of_log(Kind::Fixes, "fixes", (1, born), span_ms, born)
        };
        let (old, next, new) = (object((10, 20), 4), object((20, 30), 5), object((11, 20), 8));
        let mut heir = Catalog { segments: vec![old.clone(), next.clone()], ..Catalog::default() };
        heir.lineage = heir.lineage_as(2, 1);
        let fate = |author, version, keep_from_ms, segments: &[&Segment]| {
            let segments = segments.iter().copied().cloned().collect();
            let catalog =
                Catalog { version, segments, erased_before_ms: Some(21), ..Catalog::default() };
            Statement { keep_from_ms, catalog, lineage: Lineage::default() }
                .fate(author, &old, &heir, EXPIRY)
        };
        assert_eq!(fate(1, 9, 0, &[&new, &next]), replaced(Some(new.clone())));
        assert_eq!(fate(1, 9, 0, &[&next]), replaced(None));
        let expired = |successor, ms| Some(Fate { successor, expired_before_ms: Some(ms) });
        assert_eq!(fate(1, 9, 25, &[&next]), expired(None, 21));
        assert_eq!(fate(1, 9, 11, &[&new, &next]), expired(Some(new.clone()), 11));
        // The heir's period has not reached it.
        let early = Statement::new(40, Catalog::default(), Lineage::default());
        assert_eq!(early.fate(1, &next, &heir, EXPIRY), None);
        // It is still listed, is not yet born, is a stranger's, or was merged into something wider.
        assert_eq!(fate(1, 9, 15, &[&old, &next]), None);
        assert_eq!(fate(1, 3, 0, &[]), None);
        assert_eq!(fate(7, 9, 0, &[&new, &next]), None);
        assert_eq!(fate(1, 9, 0, &[&object((10, 30), 8)]), None);
    }

    #[test]
    fn an_object_is_not_taken_for_emptied_unless_an_erasure_has_covered_it() {
        let old = Segment {
            remote: Some(1),
            ..Segment::of_log(Kind::Fixes, "fixes", (1, 1), (10, 20), 4)
        };
        let mut heir = Catalog { segments: vec![old.clone()], ..Catalog::default() };
        heir.lineage = heir.lineage_as(2, 1);
        let fates = [None, Some(20), Some(21)].map(|erased_before_ms| {
            let catalog = Catalog { version: 9, erased_before_ms, ..Catalog::default() };
            Statement::new(Millis::MIN, catalog, Lineage::default()).fate(1, &old, &heir, EXPIRY)
        });
        assert_eq!(fates, [None, None, replaced(None)]);
    }

    #[test]
    fn another_restore_explains_only_what_its_own_backup_had() {
        let object = |span_ms, born, uploader| Segment {
            remote: Some(uploader),
            ..Segment::of_log(Kind::Fixes, "fixes", (1, born), span_ms, born)
        };
        let restore = |timeline, segments: &[Segment]| {
            let backup = Catalog { segments: segments.to_vec(), ..Catalog::default() };
            Catalog { version: 9, lineage: backup.lineage_as(timeline, 1), ..backup }
        };
        let (all, new) = ([object((10, 20), 4, 1), object((21, 30), 5, 1)], object((11, 20), 8, 2));
        let catalog = Catalog { segments: vec![new.clone()], ..restore(2, &all[..1]) };
        let (statement, heir) = (
            Statement { keep_from_ms: 0, lineage: catalog.lineage.clone(), catalog },
            restore(3, &all),
        );
        let fates = all.map(|segment| statement.fate(2, &segment, &heir, EXPIRY));
        assert_eq!(fates, [replaced(Some(new)), None]);
    }
}
