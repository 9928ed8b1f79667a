//! What an import would take away: the watches that it ends, and the owners and cargoes that it replaces.
//!
//! A file does not say how old it is, so only its user can tell whether it undoes a colleague's work.

use std::hash::Hash;

use convoy_core::Vehicle;
use serde::Serialize;
use utoipa::ToSchema;
use xxhash_rust::xxh3::Xxh3;

use super::rows::{Edits, Row};
use super::{Tagged, Tags};

const NAMED_MAX: usize = 20;

#[derive(Default, Serialize, ToSchema)]
#[schema(as = TagsReplaced)]
pub struct Replaced {
    /// How many watches would end.
    watches: usize,
    /// How many owners and cargoes would be replaced or removed.
    words: usize,
    /// The first 20 in words, watches first.
    first: Vec<String>,
    /// Stands for all present tags of the file's vehicles. It is `none` if none would be taken away.
    pub digest: String,
}

impl Row {
    fn ends_watch(&self, old: Tagged) -> bool {
        old.watched && self.watched == Some(false)
    }

    /// The name of each word that it replaces, with the old and the new one.
    fn replaced_words<'a>(&'a self, old: Tagged<'a>) -> impl Iterator<Item = [&'a str; 3]> {
        let words = [("owner", old.owner, &self.owner), ("cargo", old.cargo, &self.cargo)];
        let given = words.into_iter().filter_map(|(tag, old, new)| Some([tag, old, new.as_ref()?]));
        given.filter(|[_, old, new]| !old.is_empty() && old != new)
    }

    /// Whether it would overwrite anything that has been saved since the `seen` tags, even a removal.
    pub(super) fn undoes(&self, seen: Tagged, now: Tagged) -> bool {
        fn overwrites<T: PartialEq>(new: Option<T>, seen: T, now: T) -> bool {
            seen != now && new.is_some_and(|new| new != now)
        }
        overwrites(self.watched, seen.watched, now.watched)
            || overwrites(self.owner.as_deref(), seen.owner, now.owner)
            || overwrites(self.cargo.as_deref(), seen.cargo, now.cargo)
    }
}

impl Replaced {
    pub fn of(edits: &Edits, tags: &Tags) -> Self {
        let shown = |id: &Vehicle| match &edits.tenant {
            Some(tenant) => tenant.own(id).unwrap_or_default().to_owned(),
            None => id.to_string(),
        };
        let (mut found, mut digest) = (Self::default(), Xxh3::new());
        let mut note = |told: String| {
            if found.first.len() < NAMED_MAX {
                found.first.push(told);
            }
        };
        for row in edits.iter().filter(|row| row.ends_watch(tags.of(&row.vehicle))) {
            found.watches += 1;
            note(format!("{}: no longer watched", shown(&row.vehicle)));
        }
        for row in edits.iter() {
            let present @ Tagged { owner, cargo, watched, .. } = tags.of(&row.vehicle);
            (&row.vehicle, owner, cargo, watched).hash(&mut digest);
            (&row.owner, &row.cargo, row.watched).hash(&mut digest);
            for [tag, old, new] in row.replaced_words(present) {
                found.words += 1;
                note(format!("{}: {tag} {old:?} to {new:?}", shown(&row.vehicle)));
            }
        }
        found.digest = match found.first.is_empty() {
            true => "none".into(),
            false => format!("{:016x}", digest.digest()),
        };
        found
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::{BUCKETS, rows::read_csv};
    use super::*;

    #[test]
    fn an_import_under_way_stops_only_at_a_tag_that_its_user_has_not_agreed_to_replace() {
        let tags = |rows| Tags::from_csv(&format!("vehicle,owner,watched\n{rows}"));
        let mut edits = read_csv(b"vehicle,owner,watched\na,new,no\nb,new,no").unwrap();
        edits.agreed = Some(Arc::new(tags("a,old,yes")));
        let stops_at = |rows| tags(rows).edited(&edits, 0..BUCKETS).is_err();
        assert!(!stops_at("a,old,yes\nb,new,no\nc,other,yes"));
        assert!(stops_at("a,other,yes"));
        assert!(stops_at("a,old,yes\nb,,yes"));
        assert!(stops_at("a,,yes"), "a colleague has removed its owner");
    }

    #[test]
    fn an_agreement_does_not_cover_putting_back_what_a_colleague_has_since_removed() {
        let edits = read_csv(b"vehicle,cargo,watched\na,,no\nb,gold,yes").unwrap();
        let digest = |rows| {
            let tags = Tags::from_csv(&format!("vehicle,cargo,watched\na,,yes\n{rows}"));
            Replaced::of(&edits, &tags).digest
        };
        assert_eq!(digest("b,gold,yes"), digest("b,gold,yes\nc,sand,yes"));
        assert_ne!(digest("b,gold,yes"), digest("b,gold,no"));
        assert_ne!(digest("b,gold,yes"), digest("b,,yes"));
    }
}
