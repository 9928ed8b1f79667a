//! The standing orders of a cluster and of all its restores: one set, which only grows.
//!
//! Its copies are merged by union. Each [`Note`] says which timeline wrote it, and that decides whom it
//! binds: an erasure that was tried out in a drill must not reach the history of that drill's original.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::Millis;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Journal, JournalEntry, Lineage, Timeline};

/// Among a lineage's `unheard`, the bound of a drill whose erasures were found. No journal vouches for it.
pub const NOT_REPEATED: Millis = Millis::MIN;
/// Likewise, that of a timeline whose orders only the store can have, which has not answered.
pub const AWAITS_STORE: Millis = Millis::MIN + 1;
/// The name of the log whose journal has the revocations.
const CONTROL: &str = "control";

pub fn is_most(some: usize, all: usize) -> bool {
    2 * some > all
}

/// An entry of the journal, with the log that it is about and the timeline that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Note {
    /// By its role, since a shard may have had another log at the time of a backup.
    pub log: String,
    pub timeline: Timeline,
    pub entry: JournalEntry,
}

pub type Notes = BTreeSet<Note>;

impl Note {
    /// Each log has a folder, whose name begins with the cluster's `prefix`.
    pub fn path(&self, prefix: &str) -> String {
        format!("{prefix}{}/{}", self.log, self.entry.file_name(self.timeline))
    }

    /// `None` for another cluster's file, or a stranger's.
    pub fn parse(prefix: &str, path: &str) -> Option<Self> {
        let (log, name) = path.strip_prefix(prefix)?.split_once('/')?;
        JournalEntry::parse(name).map(|(timeline, entry)| Self { log: log.into(), timeline, entry })
    }

    /// Whether it says that the place where it lies is complete. That holds for no other place.
    pub fn vouches(&self) -> bool {
        matches!(self.entry, JournalEntry::Since(_))
    }

    /// Whether it is true wherever it lies.
    fn travels(&self) -> bool {
        use JournalEntry::{Erased, Owner, Revoked};
        matches!(self.entry, Erased(_) | Revoked(_) | Owner)
    }
}

/// Those of some notes that are about one log.
pub fn journal_of<'a>(log: &str, notes: impl IntoIterator<Item = &'a Note>) -> Journal {
    notes.into_iter().filter(|it| it.log == log).map(|it| (it.timeline, it.entry)).collect()
}

/// The other timelines that have a say in a log: its ancestors, and those that the journal names as owners.
pub fn authors(lineage: &Lineage, journal: &Journal, own: Timeline) -> BTreeSet<Timeline> {
    let owners = journal.iter().filter(|(_, entry)| *entry == JournalEntry::Owner);
    let all = lineage.ancestors.iter().chain(owners.map(|(timeline, _)| timeline));
    all.copied().filter(|timeline| *timeline != own).collect()
}

#[derive(Default)]
pub struct Orders {
    /// Each with the [`Self::count`] at which it came.
    notes: BTreeMap<Note, usize>,
    /// The real time that has surely passed. Tokens that expired before it need no revocation.
    pub passed_ms: Millis,
}

impl Orders {
    pub fn count(&self) -> usize {
        self.notes.len()
    }

    pub fn add(&mut self, notes: impl IntoIterator<Item = Note>) {
        for note in notes {
            let count = self.count();
            self.notes.entry(note).or_insert(count);
        }
    }

    /// Takes in what a disk of this cluster has.
    pub fn merge(&mut self, found: &Notes) {
        self.add(found.iter().filter(|it| it.travels()).cloned());
    }

    /// Takes in what the store has, but for the orders of drills that are not `kin`. Those run elsewhere.
    pub fn merge_stored(&mut self, found: &Notes, mut kin: BTreeSet<Timeline>) {
        let owners = self.notes.keys().chain(found).filter(|it| it.entry == JournalEntry::Owner);
        kin.extend(owners.map(|it| it.timeline));
        self.add(found.iter().filter(|it| it.travels() && kin.contains(&it.timeline)).cloned());
    }

    /// The latest count at which the set had nothing that is not among these notes.
    pub fn count_in(&self, found: &Notes) -> usize {
        let lacking = self.since(0).filter(|it| !found.contains(it));
        lacking.map(|it| self.notes[it]).min().unwrap_or(self.count())
    }

    /// What has come since the set had this count, and is still of use.
    pub fn since(&self, count: usize) -> impl Iterator<Item = &Note> {
        let later = self.notes.iter().filter(move |(_, came_at)| **came_at >= count);
        later.map(|(note, _)| note).filter(|it| !it.entry.is_spent_at(self.passed_ms))
    }

    /// What binds a log of the timeline `own`, and what earlier drills have only tried out. The orders of
    /// owners that are not its ancestors are also sought in the logs `elsewhere`.
    pub fn sort_for(
        &self,
        log: &str,
        lineage: &Lineage,
        own: Timeline,
        elsewhere: &[String],
    ) -> (Journal, Journal) {
        let mut journal = journal_of(log, self.since(0));
        let mut say = authors(lineage, &journal, own);
        if lineage.is_drill() {
            // A takeover without the store is noted only there. It binds no original, which may still run.
            say.extend(authors(lineage, &journal_of(CONTROL, self.since(0)), own));
        }
        let is_sibling = |it| say.contains(&it) && !lineage.ancestors.contains(&it);
        let more =
            self.since(0).filter(|it| is_sibling(it.timeline) && elsewhere.contains(&it.log));
        journal.extend(more.map(|it| (it.timeline, it.entry)));
        // A revocation that an earlier drill only tried out destroys nothing: a new token can be issued.
        let heeds_all = log == CONTROL && lineage.is_drill();
        journal.into_iter().partition(|(it, _)| heeds_all || *it == own || say.contains(it))
    }
}

/// What the set has for one log, and how sure it is to be complete.
#[derive(Default, Serialize, Deserialize)]
pub struct Found {
    /// What the log must obey.
    pub binding: Journal,
    /// The erasures of earlier drills on these machines.
    pub tried_out: Journal,
    /// What each of the log's holders vouches for, if it has answered.
    pub on_disks: Vec<Option<Journal>>,
    /// Likewise the store.
    pub in_store: Option<Journal>,
    /// Whether there is a store, which has not answered.
    pub lacks_store: bool,
    /// Whether the set has all that this timeline has ordered, or the operator has said to do without.
    pub is_whole: bool,
    /// Whether this timeline has taken over, and waits for no store.
    pub has_taken_over: bool,
}

impl Found {
    pub fn has_most_disks(&self) -> bool {
        is_most(self.on_disks.iter().flatten().count(), self.on_disks.len())
    }

    /// Whether the set is sure to have what a timeline ordered after a backup with erasures up to a bound.
    fn has_all_since(&self, timeline: Timeline, bound_ms: Millis) -> bool {
        let [first, last] = [Millis::MIN, bound_ms].map(|it| (timeline, JournalEntry::Since(it)));
        let vouches = |it: &&Journal| it.range(first..=last).next().is_some();
        is_most(self.on_disks.iter().flatten().filter(vouches).count(), self.on_disks.len())
            || self.in_store.iter().any(|it| vouches(&it))
    }

    /// Leaves in a lineage only the warnings and waits that still hold, once its log has obeyed.
    pub fn settle(&self, lineage: &mut Lineage, own: Timeline, catalog: &Catalog) {
        lineage.unheard.retain(|&timeline, &mut bound_ms| match bound_ms {
            AWAITS_STORE if self.in_store.is_some() => false,
            // A stale copy's own disks are the ones that were lost.
            AWAITS_STORE => timeline == own || !self.has_all_since(timeline, 0),
            _ => !self.has_all_since(timeline, bound_ms),
        });
        let is_left = |it| matches!(it, JournalEntry::Erased(it) if !catalog.erased.contains(&it));
        let drills = self.tried_out.iter().filter(|(_, entry)| is_left(*entry));
        if lineage.is_drill() {
            lineage.unheard.extend(drills.map(|(timeline, _)| (*timeline, NOT_REPEATED)));
        }
    }

    /// What a log obeys, and the set does not have as this timeline's own. A later restore that goes by
    /// this timeline may not go by the one that gave the order. Only a log that `is_current` vouches.
    pub fn owed(&self, own: Timeline, catalog: &Catalog, is_current: bool) -> Vec<JournalEntry> {
        let obeyed = self.binding.iter().map(|(_, entry)| *entry);
        let revoked = obeyed.filter(|it| matches!(it, JournalEntry::Revoked(_)));
        let since = JournalEntry::Since(catalog.tombstones.unnamed_before_ms.unwrap_or(0));
        let vouch = (is_current && self.is_whole).then_some(since);
        let all = catalog.journal_entries().chain(revoked).chain(vouch);
        all.filter(|it| !self.binding.contains(&(own, *it))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Revocation;

    fn note(timeline: Timeline, entry: JournalEntry) -> Note {
        Note { log: "control".into(), timeline, entry }
    }

    fn revoked(timeline: Timeline, expires_ms: Millis) -> Note {
        note(timeline, JournalEntry::Revoked(Revocation { digest: 1, expires_ms }))
    }

    #[test]
    fn the_store_gives_the_orders_of_kin_and_of_owners_and_nothing_that_vouches() {
        let [ancestor, owner, drill] = [1, 2, 3];
        let taken = [revoked(ancestor, 9), note(owner, JournalEntry::Owner), revoked(owner, 9)];
        let left = [revoked(drill, 9), note(ancestor, JournalEntry::Since(0))];
        let mut orders = Orders::default();
        orders.merge_stored(&taken.iter().cloned().chain(left).collect(), [ancestor].into());
        assert!(orders.since(0).eq(&taken));
    }

    #[test]
    fn a_journal_that_began_after_an_erasure_does_not_vouch_for_an_earlier_backup() {
        let in_store = Some([(1, JournalEntry::Since(50)), (2, JournalEntry::Owner)].into());
        let found = Found { in_store, ..Found::default() };
        let cases = [(1, 49), (1, 50), (2, 50)];
        assert_eq!(cases.map(|(it, ms)| found.has_all_since(it, ms)), [false, true, false]);
    }

    #[test]
    fn a_place_is_owed_what_came_later_unless_the_token_has_expired() {
        let mut orders = Orders { passed_ms: 5, ..Orders::default() };
        orders.add([revoked(1, 9)]);
        let count = orders.count();
        orders.merge(&[revoked(1, 4), revoked(1, 7), revoked(1, 9)].into());
        assert!(orders.since(count).eq([&revoked(1, 7)]));
        assert_eq!(orders.count_in(&[revoked(1, 9)].into()), 2);
    }
}
