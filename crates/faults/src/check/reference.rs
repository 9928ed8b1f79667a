//! Runs `convoy reference` on an export as it streams by, and compares its events with the feed's.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow, ensure};
use convoy_core::Slice;
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::record::feed::Place;

const LOG: &str = "log";

/// Where the feed and the reference first part. Either may have ended there.
#[derive(Debug, PartialEq)]
pub struct Difference {
    /// That of the feed's event.
    pub place: Option<Place>,
    /// The reference's event.
    pub expected: Option<String>,
}

pub struct Reference {
    child: Child,
    comparison: Option<JoinHandle<Result<Option<Difference>>>>,
    folder: TempDir,
}

impl Reference {
    pub fn start(
        convoy: &Path,
        settings_json: &str,
        route_inputs: &[u8],
        last: Slice,
        feed: Vec<(Place, u64)>,
    ) -> Result<Self> {
        let folder = TempDir::new()?;
        let [settings_path, inputs_path, log] =
            ["settings.json", "inputs.jsonl", LOG].map(|name| folder.path().join(name));
        fs::write(&settings_path, settings_json)?;
        fs::write(&inputs_path, route_inputs)?;
        let mut command = Command::new(convoy);
        command.args(["reference", "-", "--warnings", "--last-slice", &last.to_string()]);
        command.arg("--settings").arg(settings_path).arg("--route-inputs").arg(inputs_path);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(log)?);
        let mut child = command.spawn().with_context(|| format!("running {}", convoy.display()))?;
        let events = BufReader::new(child.stdout.take().expect("it is piped"));
        let comparison = Some(std::thread::spawn(move || first_difference(events, &feed)));
        Ok(Self { child, comparison, folder })
    }

    pub fn take(&mut self, csv: &[u8]) -> Result<()> {
        let written = self.child.stdin.as_mut().expect("it is piped").write_all(csv);
        written.with_context(|| self.complaint())
    }

    /// The first difference, if there is one.
    pub fn finish(mut self) -> Result<Option<Difference>> {
        ensure!(self.child.wait()?.success(), self.complaint());
        let comparison = self.comparison.take().expect("it is finished once");
        comparison.join().map_err(|_| anyhow!("the comparison panicked"))?
    }

    fn complaint(&self) -> String {
        let log = fs::read_to_string(self.folder.path().join(LOG)).unwrap_or_default();
        format!("the reference failed: {log}")
    }
}

impl Drop for Reference {
    fn drop(&mut self) {
        // It has usually exited already.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn first_difference(reference: impl BufRead, feed: &[(Place, u64)]) -> Result<Option<Difference>> {
    let mut feed = feed.iter();
    let mut difference = None;
    // It reads on after a difference, or the reference would never end.
    for line in reference.lines() {
        let line = line?;
        let event = feed.next();
        if difference.is_none() && event.is_none_or(|(_, hash)| *hash != xxh3_64(line.as_bytes())) {
            let place = event.map(|(place, _)| *place);
            difference = Some(Difference { place, expected: Some(line) });
        }
    }
    let extra = feed.next().map(|(place, _)| Difference { place: Some(*place), expected: None });
    Ok(difference.or(extra))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_missing_and_extra_events_differ() {
        let feed = [((1, 0), xxh3_64(b"a")), ((1, 1), xxh3_64(b"b"))];
        let difference = |lines: &str| first_difference(lines.as_bytes(), &feed).unwrap();
        let at = |place, expected: Option<&str>| {
            Some(Difference { place, expected: expected.map(String::from) })
        };
        assert_eq!(difference("a\nb\n"), None);
        assert_eq!(difference("a\nc\n"), at(Some((1, 1)), Some("c")));
        assert_eq!(difference("a\n"), at(Some((1, 1)), None));
        assert_eq!(difference("a\nb\nc\n"), at(None, Some("c")));
    }
}
