//! The last words of a run that failed, for a reader who has only the end of its output.
//!
//! Each failure gets its report again, after what the nodes and the faults did just before its first
//! finding. Log lines and findings start with times of one form, so they sort as text. The very last
//! lines name every failure.

use std::path::{Path, PathBuf};

use crate::record::figures::Margin;

/// All failures share this much of the logs.
const LOG_BYTES: usize = 5_000;
const LINE_CHARS: usize = 200;
/// All first findings share this much of the last lines.
const FINDINGS_CHARS: usize = 480;
const NEAR_MISSES_MAX: usize = 5;

#[derive(Default)]
pub struct Failure {
    pub name: String,
    pub first_finding: String,
    pub report: String,
    pub folder: PathBuf,
}

pub fn write(failures: &[Failure]) -> String {
    let logs = failures.iter().map(|failure| {
        let heading = &failure.name;
        let excerpt =
            excerpt(read_logs(&failure.folder), &failure.report, LOG_BYTES / failures.len());
        format!("\nThe logs of {heading}, up to its first finding:\n{excerpt}")
    });
    let reports = failures.iter().map(|failure| format!("\n{}\n", failure.report));
    logs.chain(reports).collect()
}

/// A line with the scenarios that came nearest to a limit.
pub fn near_misses(mut margins: Vec<(String, Margin)>) -> String {
    margins.sort_by_key(|(_, margin)| -margin.percent_used());
    let nearest = margins.iter().take(NEAR_MISSES_MAX).map(|(name, it)| format!("{name} ({it})"));
    match Vec::from_iter(nearest).join(", ") {
        list if list.is_empty() => list,
        list => format!("nearest to a limit: {list}\n"),
    }
}

/// One short line for each failure. `.ci/run` looks for their first word.
pub fn last_lines(failures: &[Failure]) -> String {
    let line = |Failure { name, first_finding, .. }: &Failure| {
        let (finding, chars) = (first_finding.replace('\n', " "), FINDINGS_CHARS / failures.len());
        format!("FAILED {name}: {finding:.chars$}\n")
    };
    failures.iter().map(line).collect()
}

/// A line of a log. One without a time, as in a panic's message, has that of the line before.
struct Line {
    time: String,
    text: String,
}

fn time_of(line: &str) -> Option<&str> {
    line.split_whitespace().next().filter(|word| word.parse::<jiff::Timestamp>().is_ok())
}

fn lines(source: &str, log: &str) -> Vec<Line> {
    let mut time = "";
    let line = |text| {
        time = time_of(text).unwrap_or(time);
        let text = text.split_once('T').filter(|_| text.starts_with(time)).map_or(text, |it| it.1);
        Line { time: time.into(), text: format!("  {source} {text:.LINE_CHARS$}\n") }
    };
    log.lines().map(line).collect()
}

fn read_logs(folder: &Path) -> Vec<Line> {
    let read = |source: &str, file: PathBuf| {
        std::fs::read(file).ok().map(|log| lines(source, &String::from_utf8_lossy(&log)))
    };
    let nodes = (0..).map(|number| format!("node-{number}"));
    let nodes = nodes.map_while(|node| read(&node, folder.join(&node).join("log")));
    nodes.chain(read("faults", folder.join("faults.log"))).flatten().collect()
}

/// Any panics, and then the lines that led up to the report's first finding.
fn excerpt(mut lines: Vec<Line>, report: &str, bytes: usize) -> String {
    let panics = lines.windows(2).filter(|pair| pair[0].text.contains("panicked at"));
    let mut text: String = panics.take(2).flatten().map(|line| line.text.as_str()).collect();
    if let Some(first) = report.lines().filter_map(time_of).min() {
        lines.retain(|line| *line.time <= *first);
    }
    lines.sort_by(|a, b| a.time.cmp(&b.time));
    let mut used = text.len();
    let fitting = lines.iter().rev().take_while(|line| {
        used += line.text.len();
        used <= bytes
    });
    let skipped = lines.len() - fitting.count();
    text.extend(lines[skipped..].iter().map(|line| line.text.as_str()));
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_lines_name_every_failure_however_long_its_finding() {
        let failures = ["kill", "pause", "cut"].map(|name| Failure {
            name: name.into(),
            first_finding: "lost\n".repeat(500),
            ..Failure::default()
        });
        let text = last_lines(&failures);
        let starts = Vec::from_iter(text.lines().map(|line| &line[..17]));
        assert_eq!(starts, ["FAILED kill: lost", "FAILED pause: los", "FAILED cut: lost "]);
        assert!(text.len() < 600);
    }

    #[test]
    fn an_excerpt_has_the_panics_and_what_led_to_the_finding() {
        let node = "2027-01-05T10:00:01.000001Z old\n2027-01-05T10:00:03.000001Z down\n\
                    2027-01-05T10:00:09.000001Z after\npanicked at x.rs\nwhy\n";
        let mut all = lines("node-0", node);
        all.extend(lines("faults", "2027-01-05T10:00:02.000Z Kill\n"));
        assert_eq!(
            excerpt(all, "kill FAILED\n    2027-01-05T10:00:04.000Z lost", 110),
            "  node-0 panicked at x.rs\n  node-0 why\n  faults 10:00:02.000Z Kill\n  \
             node-0 10:00:03.000001Z down\n"
        );
    }
}
