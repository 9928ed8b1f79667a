//! The folder in which `verify` keeps what it has learned of routes, one file for each run's end.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use convoy_core::Slice;
use convoy_reference::Reference;
use convoy_service::ClusterStatus;

use crate::route_checkpoint::can_start_at;

pub struct StartingPoints {
    folder: PathBuf,
    /// Points of another cluster, or from before a restore, are of no use, and another release may have other rules.
    prefix: String,
    /// In order, the slices from which a run can go on with what the cluster still has.
    usable: Vec<Slice>,
    /// Whether the node has named its history. One of 0.4.0 does not.
    tells_restores: bool,
}

impl StartingPoints {
    pub fn open(folder: &Path, status: &ClusterStatus, timeline: Option<String>) -> Result<Self> {
        let tells_restores = timeline.is_some();
        let timeline = timeline.as_ref().unwrap_or(&status.charter.cluster);
        let prefix = format!("{timeline}-{}-", env!("CARGO_PKG_VERSION"));
        let entries = match folder.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            other => other.with_context(|| folder.display().to_string())?.flatten().collect(),
        };
        let slice_of = |name: &str| name.strip_prefix(&prefix)?.parse().ok();
        let mut usable: Vec<Slice> =
            entries.iter().filter_map(|entry| slice_of(entry.file_name().to_str()?)).collect();
        usable.retain(|&slice| {
            let from_ms = Reference::warm_up_from_ms(
                &status.charter.settings.longest(&status.charter.changes),
                slice,
            );
            let can_warm_up = status.retains(from_ms) && status.erased_before_ms() <= Some(from_ms);
            can_warm_up && can_start_at(status, slice)
        });
        usable.sort_unstable();
        Ok(Self { folder: folder.into(), prefix, usable, tells_restores })
    }

    pub fn may_predate_a_restore(&self) -> bool {
        !self.tells_restores && !self.usable.is_empty()
    }

    /// It then only saves.
    pub fn without_earlier(self) -> Self {
        Self { usable: Vec::new(), ..self }
    }

    /// The latest that is not after a slice.
    pub fn latest(&self, slice: Slice) -> Option<Slice> {
        self.usable.iter().copied().rfind(|&point| point <= slice)
    }

    pub fn load(&self, slice: Slice, reference: Reference) -> Result<Reference> {
        let path = self.path(slice);
        let bytes = std::fs::read(&path).with_context(|| path.display().to_string())?;
        let loaded = reference.with_starting_point(&bytes);
        loaded.with_context(|| format!("{} is damaged; remove it", path.display()))
    }

    /// The reference must have closed every slice before `next`.
    pub fn save(&self, next: Slice, reference: &Reference) -> Result<()> {
        crate::whole_file::write(&self.path(next), reference.starting_point(), 0o600)
    }

    fn path(&self, slice: Slice) -> PathBuf {
        self.folder.join(format!("{}{slice}", self.prefix))
    }
}
