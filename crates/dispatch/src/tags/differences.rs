//! What a save changes, in words for the log.

use convoy_api::Change;
use convoy_core::Vehicle;

use super::{Tagged, Tags};

type Difference<'a> = (&'a Vehicle, Tagged<'a>, Tagged<'a>);

fn in_words((vehicle, old, new): &Difference) -> String {
    let words = [("owner", old.owner, new.owner), ("cargo", old.cargo, new.cargo)];
    let words = words.into_iter().filter(|(_, old, new)| old != new);
    let mut told = Vec::from_iter(words.map(|(tag, old, new)| format!("{tag} {old:?} to {new:?}")));
    if old.watched != new.watched {
        told.push(format!("watched {} to {}", old.watched, new.watched));
    } else if told.is_empty() {
        told.push("the tenant's watch is taken over".into());
    }
    format!("{vehicle}: {}", told.join(", "))
}

/// Adds to an entry each tag that differs in some buckets. The vehicles that were watched come
/// first, and then those that had any tag.
pub(super) fn tell(entry: Change, old: &Tags, new: &Tags, buckets: &[usize]) -> Change {
    let pairs = Vec::from_iter(buckets.iter().map(|it| (old.bucket(*it), new.bucket(*it))));
    let mut found: Vec<Difference> = Vec::new();
    for (old, new) in &pairs {
        found.extend(old.differing(new).into_iter().map(|it| (it, old.get(it), new.get(it))));
    }
    found.sort_by_key(|(_, was, _)| (!was.watched, *was == Tagged::default()));
    let subject = if let [(vehicle, ..)] = found[..] { vehicle.to_string() } else { String::new() };
    let detail = Change::list(found.iter().map(in_words));
    Change { subject, ..entry }.with(if found.is_empty() { "no tag changed" } else { &detail })
}
