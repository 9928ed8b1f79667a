//! No circle runs between the node's folders: each names only earlier ones.

use std::fs;
use std::path::{Path, PathBuf};

const LAYERS: [&str; 10] = [
    "base", "history", "shard", "control", "ingest", "routes", "cluster", "ranges", "slice", "read",
];
/// What wires the layers together, and so is above them all.
const TOP: [&str; 3] = ["node", "Node", "service"];

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_dir() { entries(&path).into_iter().flat_map(files).collect() } else { vec![path] }
}

/// The first name of each path from the crate's root.
fn roots_named(source: &str) -> impl Iterator<Item = &str> {
    let paths = source.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split(';').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    paths.filter_map(|path| path.trim().split(|it: char| !it.is_alphanumeric() && it != '_').next())
}

#[test]
fn each_folder_names_only_earlier_ones() {
    let sample = "use crate::read::feed;\nuse crate::{Env, slice::Run};";
    assert_eq!(Vec::from_iter(roots_named(sample)), ["read", "Env", "slice"]);
    let folders = entries(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    let mut faults = Vec::new();
    for folder in folders.into_iter().filter(|it| it.is_dir()) {
        let rank = LAYERS.iter().position(|it| folder.ends_with(it));
        let later = &LAYERS[rank.unwrap_or_else(|| panic!("{folder:?} is in no layer")) + 1..];
        for file in files(folder) {
            let source = fs::read_to_string(&file).unwrap();
            let above = roots_named(&source).filter(|it| later.contains(it) || TOP.contains(it));
            faults.extend(above.map(|name| format!("{} names crate::{name}", file.display())));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}
