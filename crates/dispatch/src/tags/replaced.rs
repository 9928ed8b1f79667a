//! What an import would take away: the watches that it ends, and the owners and cargoes that it replaces.
//!
//! A file does not say how old it is, so only its user can tell whether it undoes a colleague's work.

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
    /// Stands for them all. It is `none` if there are none.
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

    /// Whether it would take away a tag that has been saved since the `seen` ones.
    pub(super) fn undoes(&self, seen: Tagged, now: Tagged) -> bool {
        let is_unseen = |word| self.replaced_words(seen).all(|it| it != word);
        (self.ends_watch(now) && !seen.watched) || self.replaced_words(now).any(is_unseen)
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
            digest.update(told.as_bytes());
            if found.first.len() < NAMED_MAX {
                found.first.push(told);
            }
        };
        for row in edits.iter().filter(|row| row.ends_watch(tags.of(&row.vehicle))) {
            found.watches += 1;
            note(format!("{}: no longer watched", shown(&row.vehicle)));
        }
        for row in edits.iter() {
            for [tag, old, new] in row.replaced_words(tags.of(&row.vehicle)) {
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
    }
}
