//! The stored form of a [`Statement`].
//!
//! It is the one form that an *earlier* release must read: the way back from an upgrade is to restore a backup
//! on the old release, which then needs to know what became of the backup's objects. So its version stays,
//! and whatever that release does not know follows the statement, where it does not look.

use std::io;

use convoy_core::Millis;
use convoy_history::{Kind, Segment, Statement, Timeline};
use convoy_service::{Charter, FIFTH_VERSION};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{decode_stored, encode};

const VERSION: u8 = 1;

/// All that a statement says of [`Kind::Repeats`], which release 0.6.1 cannot decode.
#[derive(Default, Serialize, Deserialize)]
struct OfRepeats {
    segments: Vec<Segment>,
    shared_through_ms: Vec<(Timeline, Kind, Millis)>,
}

pub(super) fn store(mut statement: Statement, charter: &Charter) -> Vec<u8> {
    let mut apart = OfRepeats::default();
    // The way back of a cluster that has had version 5 leads there, and that looks for them among the rest.
    if charter.versions.iter().all(|it| it.version != FIFTH_VERSION) {
        let Statement { catalog, lineage, .. } = &mut statement;
        apart.segments.extend(catalog.segments.extract_if(.., |it| it.kind == Kind::Repeats));
        let shared = lineage.shared_through_ms.extract_if(.., |it| it.1 == Kind::Repeats);
        apart.shared_through_ms.extend(shared);
    }
    let content = encode(&(VERSION, statement, apart));
    [&xxh3_64(&content).to_le_bytes()[..], &content].concat()
}

/// A damaged statement explains nothing. One that is sound and cannot be read is an error, so that the
/// objects which it would explain are not taken for lost.
pub(super) fn load(stored: &[u8]) -> io::Result<Option<Statement>> {
    let parts = stored.split_first_chunk();
    let Some((_, content)) = parts.filter(|(sum, it)| u64::from_le_bytes(**sum) == xxh3_64(it))
    else {
        return Ok(None);
    };
    // Before cluster version 6, nothing followed it.
    let (mut statement, apart): (Statement, OfRepeats) = decode_stored(VERSION, content)
        .or_else(|_| decode_stored(VERSION, content).map(|it| (it, OfRepeats::default())))?;
    statement.catalog.segments.extend(apart.segments);
    statement.lineage.shared_through_ms.extend(apart.shared_through_ms);
    Ok(Some(statement))
}

#[cfg(test)]
mod tests {
    use convoy_history::Catalog;
    use convoy_service::{FOURTH_VERSION, SIXTH_VERSION, VersionChange};

    use super::*;

    /// A restored log's, with an object of each of these kinds.
    fn statement(kinds: &[Kind]) -> Statement {
        let object = |kind: &Kind| Segment::of_log(*kind, "name", (1, 2), (3, 4), 5);
        let catalog =
            Catalog { segments: kinds.iter().map(object).collect(), ..Catalog::default() };
        Statement::new(7, catalog.clone(), catalog.lineage_as(2, 1))
    }

    fn stored_after_upgrade_from(version: u8) -> Vec<u8> {
        let versions =
            [version, SIXTH_VERSION].map(|version| VersionChange { from_slice: 0, version });
        let charter = Charter {
            cluster: String::new(),
            settings: Default::default(),
            first_slice: 0,
            clock_speed: 1,
            clock_origin_ms: 0,
            versions: versions.into(),
            changes: Vec::new(),
        };
        store(statement(&[Kind::Fixes, Kind::Repeats]), &charter)
    }

    fn with_checksum(content: &[u8]) -> Vec<u8> {
        [&xxh3_64(content).to_le_bytes()[..], content].concat()
    }

    #[test]
    fn it_begins_with_what_the_release_before_the_upgrade_would_write_and_loses_nothing() {
        let (old, all) = (statement(&[Kind::Fixes]), statement(&[Kind::Fixes, Kind::Repeats]));
        for (version, known) in [(FOURTH_VERSION, &old), (FIFTH_VERSION, &all)] {
            let (stored, theirs) = (stored_after_upgrade_from(version), encode(&(1_u8, known)));
            assert!(stored[8..].starts_with(&theirs));
            assert_eq!(encode(&load(&stored).unwrap()), encode(&Some(&all)));
            assert_eq!(encode(&load(&with_checksum(&theirs)).unwrap()), encode(&Some(known)));
        }
    }

    #[test]
    fn a_later_form_is_not_taken_for_damage() {
        assert!(load(&with_checksum(&[VERSION + 1])).is_err());
        assert!(load(&stored_after_upgrade_from(FOURTH_VERSION)[1..]).unwrap().is_none());
    }
}
