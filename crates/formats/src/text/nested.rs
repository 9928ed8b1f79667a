//! Values inside a JSON row's objects and arrays, named by paths such as `geometry.coordinates.0`.
//!
//! Only what an option names is read, and the flags beside a position. So a nested `device.id` is
//! never a rival of a row's own keys, and a large attachment is skipped without being taken apart.

use std::borrow::Cow;

use serde_json::value::RawValue;

use super::json::Object;
use crate::ReadOptions;
use crate::row::{is_wanted, leads_to_wanted, looks_required, may_name_a_time};

/// Nothing inside a value with a longer path is read or listed.
const PATH_BYTES_MAX: usize = 128;
/// A list of keys stops after this much.
const LIST_BYTES_MAX: usize = 300;
const LISTED_PATHS_MAX: usize = 200;
const LISTED_DEPTH_MAX: usize = 6;
const LISTED_ELEMENTS_MAX: usize = 3;

pub(super) fn is_container(value: &RawValue) -> bool {
    value.get().starts_with(['{', '['])
}

/// An object's members, or the first of an array's elements, each with its path.
fn children<'a>(
    path: &str,
    value: &'a RawValue,
    elements_max: usize,
) -> impl Iterator<Item = (String, &'a RawValue)> {
    let names: Vec<(Cow<str>, _)> = match value.get().as_bytes() {
        _ if path.len() > PATH_BYTES_MAX => Vec::new(),
        text @ [b'{', ..] => {
            let object = Object::parse(text).unwrap_or_default();
            object.members().map(|(key, value)| (key.clone(), value)).collect()
        }
        text @ [b'[', ..] => {
            let elements: Vec<&RawValue> = serde_json::from_slice(text).unwrap_or_default();
            let numbered = elements.into_iter().take(elements_max).enumerate();
            numbered.map(|(at, value)| (at.to_string().into(), value)).collect()
        }
        _ => Vec::new(),
    };
    names.into_iter().map(move |(name, value)| ([path, ".", &name].concat(), value))
}

/// The values inside `value` that are read.
pub(super) fn wanted<'a>(
    path: &str,
    value: &'a RawValue,
    options: &ReadOptions,
) -> Vec<(String, &'a RawValue)> {
    let mut found = Vec::new();
    if leads_to_wanted(path, options) {
        for (path, value) in children(path, value, usize::MAX) {
            if is_container(value) {
                found.extend(wanted(&path, value, options));
            }
            if is_wanted(&path, options) {
                found.push((path, value));
            }
        }
    }
    found
}

/// A value whose name may be that of a time.
pub(super) struct Time<'a> {
    pub value: &'a RawValue,
    /// Whether the object that has it also holds the position, at any depth.
    pub is_beside: bool,
}

/// Those of a row whose latitude has this path.
pub(super) fn times<'a>(
    members: impl Iterator<Item = (impl AsRef<str>, &'a RawValue)>,
    lat: &str,
) -> Vec<Time<'a>> {
    let mut left = Vec::from_iter(members.map(|(key, value)| (key.as_ref().to_owned(), value, 0)));
    let mut found = Vec::new();
    while let Some((path, value, name_at)) = left.pop() {
        let inner = children(&path, value, LISTED_ELEMENTS_MAX);
        left.extend(inner.map(|(inner, value)| (inner, value, path.len() + 1)));
        let (parent, name) = path.split_at(name_at);
        if may_name_a_time(name) {
            found.push(Time { value, is_beside: lat.starts_with(parent) });
        }
    }
    found
}

/// The names by which an option could choose each of a row's values. If the list must be cut, the
/// names that look like a vehicle's, a time's or a position's come first.
pub(super) fn list<'a>(members: impl Iterator<Item = (impl AsRef<str>, &'a RawValue)>) -> String {
    let mut paths = Vec::new();
    members.for_each(|(key, value)| add_paths(key.as_ref(), value, LISTED_DEPTH_MAX, &mut paths));
    if paths.iter().map(|path| path.len() + 2).sum::<usize>() > LIST_BYTES_MAX {
        paths.sort_by_cached_key(|path| !looks_required(path));
    }
    let mut list = paths.join(", ");
    if list.len() > LIST_BYTES_MAX {
        let end = (0..=LIST_BYTES_MAX).rfind(|&end| list.is_char_boundary(end)).unwrap_or_default();
        list.replace_range(end.., "…");
    }
    list
}

fn add_paths(path: &str, value: &RawValue, depth_left: usize, paths: &mut Vec<String>) {
    let count = paths.len();
    if count == LISTED_PATHS_MAX {
        return;
    }
    if depth_left > 0 {
        for (path, value) in children(path, value, LISTED_ELEMENTS_MAX) {
            add_paths(&path, value, depth_left - 1, paths);
        }
    }
    if paths.len() == count {
        paths.push(path.escape_debug().take(LIST_BYTES_MAX + 1).collect());
    }
}
