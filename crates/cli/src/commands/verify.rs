//! `convoy verify`: runs a cluster's saved fixes through the reference, and compares the alerts.
//!
//! The export is read a stretch of `received` time at a time, and the feed a page at a time, so
//! memory does not grow with the window. A window that does not start at the cluster's first slice
//! starts from the cluster's own groups, after a warm-up on the fixes just before it. Route and pace
//! events depend on every trip before them, so trips are followed from the cluster's first slice
//! whatever the window. Where that cannot be done, they are followed from the cluster's checkpoint of
//! routes, and earlier events are counted instead.

use std::collections::VecDeque;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use convoy_client::{AlertQuery, Client, ConnectArgs};
use convoy_core::time::rfc3339;
use convoy_core::{Millis, ReceivedBatch, Roster, Settings, Slice, SliceEvents, Verdict};
use convoy_formats::Epochs;
use convoy_reference::{Reference, Report};
use convoy_service::{CLUSTER_VERSIONS, ClusterStatus, SIXTH_VERSION};
use rayon::prelude::*;
use tokio::runtime::Runtime;

use crate::detection::{self, parse_time};
use crate::node_feeds::{self, Digests};
use crate::route_checkpoint;
use crate::starting_points::StartingPoints;
use crate::stretches::{Overtaken, Stretch, Stretches};
use crate::triage_check::TriageCheck;

/// How often retention or an erasure may overtake the check before it gives up.
const ATTEMPTS_MAX: u32 = 5;
/// How long a node may take to learn of a slice that another has called published.
const FEED_PATIENCE: Duration = Duration::from_secs(60);
/// How long an erasure may have taken effect before the status tells of it.
const STATUS_LAG: Duration = Duration::from_secs(2);
const BATCHES_AT_ONCE: usize = 128;
const SHOWN_BYTES: usize = 400;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    /// Check the slices that end at or after this time [default: all that are retained]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<Millis>,
    /// Check the slices that end at or before this time [default: all that are published]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Millis>,
    /// Leave out route and pace events, whose check reads every fix since the cluster's first slice
    #[arg(long)]
    no_routes: bool,
    /// Also check the events of triage, by the rules that held in each slice. It needs the cluster's
    /// whole life, and keeps up to 70 minutes of fixes in memory
    #[arg(long, conflicts_with_all = ["from", "no_routes", "starting_points"])]
    triage: bool,
    /// Keep what has been learned of routes in this folder, and go on from there. Without --from,
    /// check what has been published since the last such run
    #[arg(long, value_name = "DIR", conflicts_with = "no_routes")]
    starting_points: Option<std::path::PathBuf>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Difference(String);

pub fn run(mut args: Args) -> Result<()> {
    let cluster = Cluster { client: args.connect.connect()?, runtime: Runtime::new()? };
    let (mut attempts, mut ignores_points) = (1, false);
    loop {
        let mut status = cluster.runtime.block_on(cluster.client.status())?;
        // A window needs both.
        status.fixes_retained_from = status.fixes_retained_from.max(status.retained_from);
        let open = |folder: &std::path::Path| {
            let timeline = cluster.runtime.block_on(cluster.client.timeline())?;
            let points = StartingPoints::open(folder, &status, timeline)?;
            anyhow::Ok(if ignores_points { points.without_earlier() } else { points })
        };
        let points = args.starting_points.as_deref().map(open).transpose()?;
        let is_in_doubt = points.as_ref().is_some_and(StartingPoints::may_predate_a_restore);
        let resume = points.as_ref().and_then(|points| points.latest(Slice::MAX));
        let (first, last) = window(&args, &status, resume)?;
        let outcome = verify(&cluster, &args, status.clone(), (first, last), points);
        let Err(error) = outcome else { return Ok(()) };
        let knows_cuts_from = earliest_by(&status, Reference::cuts_from_ms);
        if error.is::<Difference>() && cluster.has_erased_since(&status)? {
            let cause = "a vehicle's fixes were erased during the check";
            ensure!(attempts < ATTEMPTS_MAX, cause);
            eprintln!("convoy: {cause}; starting again");
        } else if error.is::<Difference>() && is_in_doubt {
            let doubt = "the starting point may predate a restore, which 0.4.0 does not tell";
            if reason_to_skip_trips(&args, &status).is_some() {
                return Err(error.context(doubt));
            }
            eprintln!("convoy: {doubt}; starting again without it");
            ignores_points = true;
        } else if error.is::<Difference>() && first < knows_cuts_from {
            let from_ms = status.charter.settings.end_of(knows_cuts_from);
            let doubt = format!(
                "slices before {} may depend on a silence whose fixes the cluster no longer has",
                rfc3339(from_ms)
            );
            if args.from.is_some() || knows_cuts_from > last {
                return Err(anyhow!("{error:#}\n{doubt}"));
            }
            eprintln!("convoy: {error:#}\n{doubt}; starting again from there");
            args.from = Some(from_ms);
        } else if !error.is::<Overtaken>() || attempts >= ATTEMPTS_MAX {
            return Err(error);
        }
        attempts += 1;
    }
}

/// The first and the last slice to check.
fn window(args: &Args, status: &ClusterStatus, resume: Option<Slice>) -> Result<(Slice, Slice)> {
    let (settings, oldest) = (status.charter.settings, status.charter.first_slice);
    let end = |slice| rfc3339(settings.end_of(slice));
    let longest = settings.longest(&status.charter.changes);
    let erased_ms = status.erased_before_ms();
    let cause = match erased_ms.filter(|&erased_ms| status.retains(erased_ms)) {
        Some(ms) => format!("a vehicle's fixes from before {} have been erased", rfc3339(ms)),
        None => "those fixes are no longer retained".into(),
    };
    if erased_ms.is_some() && args.from.is_none() && resume.is_none() {
        eprintln!("earlier slices cannot be checked: {cause}");
    }
    let earliest = earliest_by(status, Reference::warm_up_from_ms);
    let (earliest, cause) = match rule_began(status).filter(|&from| from > oldest) {
        Some(from) if Reference::first_after(&longest, from) > earliest => {
            let earliest = Reference::first_after(&longest, from);
            let cause =
                format!("groups were found by an earlier release's rule until {}", end(from - 1));
            eprintln!("the comparison begins at {} at the earliest: {cause}", end(earliest));
            (earliest, cause)
        }
        _ => (earliest, cause),
    };
    let first =
        args.from.map_or(resume.unwrap_or(earliest), |ms| settings.slice_of(ms - 1).max(oldest));
    let last = args.until.map_or(Slice::MAX, |ms| settings.slice_of(ms) - 1).min(status.published);
    ensure!(first >= earliest, "{cause}; the earliest --from is {}", end(earliest));
    ensure!(
        first <= last,
        "nothing to verify: the first slice to check ends at {}, and the last at {}",
        end(first),
        end(last)
    );
    Ok((first, last))
}

/// The first slice for which the cluster has all the fixes that a warm-up needs.
fn earliest_by(status: &ClusterStatus, needs_from_ms: fn(&Settings, Slice) -> Millis) -> Slice {
    let charter = &status.charter;
    let longest = charter.settings.longest(&charter.changes);
    let slice = (status.retained_from..).find(|&it| has_fixes(status, needs_from_ms(&longest, it)));
    slice.map_or(charter.first_slice, |slice| slice.max(charter.first_slice))
}

/// Whether the cluster has every fix that it received from a time on.
fn has_fixes(status: &ClusterStatus, from_ms: Millis) -> bool {
    status.retains(from_ms) && status.erased_before_ms() <= Some(from_ms)
}

/// The first slice whose groups were found by this release's rule.
fn rule_began(status: &ClusterStatus) -> Option<Slice> {
    status.charter.versions.iter().find(|it| it.version >= SIXTH_VERSION).map(|it| it.from_slice)
}

/// Why route and pace events are not compared, if the cluster has them and they are not.
fn reason_to_skip_trips(args: &Args, status: &ClusterStatus) -> Option<String> {
    let (settings, oldest) = (status.charter.settings, status.charter.first_slice);
    if !settings.routes {
        None
    } else if args.no_routes {
        Some("--no-routes was given".into())
    } else if status.erased_before_ms().is_some() {
        Some("they depend on every fix, and some have been erased".into())
    } else if status.charter.version_at(oldest) < status.charter.version() {
        Some("they depend on every fix, and an earlier release judged some by other rules".into())
    } else {
        let retained_from = status.fixes_retained_from;
        (retained_from > oldest).then(|| {
            format!(
                "they depend on every fix since {}, and those before {} are no longer retained",
                rfc3339(settings.start_of(oldest)),
                rfc3339(settings.start_of(retained_from))
            )
        })
    }
}

/// A reference that reports from `first`, and follows trips from `start` if it is given one.
fn reference(
    cluster: &Cluster,
    status: &ClusterStatus,
    first: Slice,
    start: Option<Slice>,
) -> Result<Reference> {
    let settings = Settings { routes: start.is_some(), ..status.charter.settings };
    let roster = match first > status.charter.first_slice {
        true => cluster.runtime.block_on(cluster.client.groups(&settings, Some(first - 1)))?.1,
        false => Roster::default(),
    };
    if let Some(earlier @ 1..) = start.map(|start| first - start) {
        eprintln!("following trips through {earlier} earlier slices; --no-routes skips that");
    }
    let reference =
        Reference::new(settings, first, roster).with_changes(status.charter.changes.clone());
    let reference = reference.with_cuts_from(rule_began(status).unwrap_or(Slice::MAX));
    Ok(reference.with_trips_from(start.unwrap_or(first)))
}

fn verify(
    cluster: &Cluster,
    args: &Args,
    status: ClusterStatus,
    (first, last): (Slice, Slice),
    points: Option<StartingPoints>,
) -> Result<()> {
    let latest_point = |slice| points.as_ref().and_then(|points| points.latest(slice));
    let settings = status.charter.settings;
    let version = status.charter.version_at(last);
    ensure!(
        version <= *CLUSTER_VERSIONS.end(),
        "this build does not know the rules of cluster version {version}: use the cluster's release"
    );
    let (end, point) = (|slice| rfc3339(settings.end_of(slice)), latest_point(first));
    let skip_reason = reason_to_skip_trips(args, &status).filter(|_| point.is_none());
    let checkpoint = match skip_reason.is_some() && !args.no_routes {
        true => {
            cluster.runtime.block_on(route_checkpoint::fetch(&cluster.client, &status, last))?
        }
        false => None,
    };
    let trusted = checkpoint.as_ref().map(|(slice, _)| *slice);
    let routes = settings.routes && skip_reason.is_none() || trusted.is_some();
    let start =
        if routes { point.or(trusted).unwrap_or(status.charter.first_slice) } else { first };
    let mut reference = reference(cluster, &status, first, routes.then_some(start))?;
    let longest = settings.longest(&status.charter.changes);
    let viewed_ms = route_checkpoint::viewed_from_ms(&status.charter, start);
    let needed_ms = Reference::warm_up_from_ms(&longest, first).min(viewed_ms);
    // As far back as cuts can reach, and the cluster has the fixes.
    let mut from_ms = (Reference::cuts_from_ms(&longest, first)..needed_ms)
        .step_by(settings.slice_ms as usize)
        .find(|&from_ms| has_fixes(&status, from_ms))
        .unwrap_or(needed_ms);
    // A restart within the warm-up has ended the cuts before it.
    let mut restarts = cluster.restarts(settings.slice_of(from_ms), last)?;
    reference = reference.with_restarts(restarts.clone());
    restarts.retain(|&slice| slice >= first);
    if let Some((points, point)) = points.as_ref().zip(point) {
        reference = points.load(point, reference)?;
    } else if let Some((_, scorer)) = checkpoint {
        reference = reference.with_scorer(scorer);
    }
    // A checkpoint has the inputs that apply from its own slice.
    let mut inputs_from = routes.then_some(start + Slice::from(trusted.is_some()));
    let trips_from = if routes || !settings.routes { start } else { Slice::MAX };
    let mut feed = Feed::new(cluster, settings, first, trips_from);
    if args.triage {
        feed.triage =
            Some(TriageCheck::new(&cluster.client, &cluster.runtime, &status.charter, first)?);
    }
    let mut fixes = 0;
    for stretch in
        Stretches::new(args.connect.connect()?, &cluster.runtime, settings, from_ms, last)
    {
        let Stretch { through, fixes: count, mut epochs } = stretch?;
        cluster.add_route_inputs(&mut reference, &mut inputs_from, through)?;
        if let Some(triage) = &mut feed.triage {
            triage.add_kept(from_ms, settings.close_of(through))?;
        }
        // Every fix must be saved, so to the reference their order within an epoch is all the same.
        let next = if args.triage { Epochs::next } else { Epochs::next_unordered };
        while let Some(epoch) = next(&mut epochs).transpose()? {
            reference.close(epoch.epoch.min(last), &mut |report| feed.expect(report))?;
            feed.triage.iter_mut().for_each(|triage| triage.add(&epoch.batches));
            epoch
                .batches
                .chunks(BATCHES_AT_ONCE)
                .try_for_each(|it| ingest_saved(&mut reference, it))?;
        }
        (fixes, from_ms) = (fixes + count, settings.close_of(through));
        if std::io::stderr().is_terminal() {
            eprintln!("read {fixes} fixes; {} slices to go", last - through);
        }
    }
    reference.close(last, &mut |report| feed.expect(report))?;
    reference.flush(&mut |report| feed.expect(report))?;
    feed.expect_events(&SliceEvents { slice: last, events: Vec::new() })?;
    let unread = cluster.compare_nodes(&feed.digests, first, last)?;
    if let Some(points) = points.filter(|_| routes) {
        points.save(last + 1, &reference)?;
    }
    println!(
        "verified {} slices, ending {} to {}: {fixes} fixes give the cluster's {} events",
        last - first + 1,
        end(first),
        end(last),
        feed.matched
    );
    for slice in restarts {
        println!(
            "by the cluster's word, all groups restarted at {} after a loss of disks",
            end(slice)
        );
    }
    let [unchecked, checked] = feed.trip_events;
    if trips_from <= last {
        println!("{checked} of them are route and pace events");
    }
    if let Some(slice) = trusted {
        println!("routes were checked from the cluster's own checkpoint of {}", end(slice - 1));
    }
    if let Some(reason) = skip_reason.filter(|_| trips_from > first) {
        println!("{unchecked} route and pace events were NOT compared: {reason}");
    }
    if let Some(triage) = feed.triage {
        println!("so do the {} events of triage", triage.matched);
    }
    for (url, cause) in unread {
        println!("the feed of {url} was NOT compared: {cause:#}");
    }
    Ok(())
}

/// Gives exported fixes to the reference, which must save them too.
fn ingest_saved(reference: &mut Reference, batches: &[ReceivedBatch]) -> Result<()> {
    let rows: Vec<_> = batches.par_iter().flat_map_iter(|batch| batch.iter()).collect();
    for (&(vehicle, fix, received_ms), verdict) in rows.iter().zip(reference.ingest(&rows)) {
        ensure!(
            verdict == Verdict::Saved,
            "the cluster exports a fix whose verdict should be {verdict:?}: vehicle {:?}, time {}, received {}",
            String::from_utf8_lossy(vehicle),
            rfc3339(fix.time_ms),
            rfc3339(received_ms)
        );
    }
    Ok(())
}

/// A client with the runtime that drives it, since the reference blocks.
struct Cluster {
    client: Client,
    runtime: Runtime,
}

impl Cluster {
    fn has_erased_since(&self, earlier: &ClusterStatus) -> Result<bool> {
        std::thread::sleep(STATUS_LAG);
        let status = self.runtime.block_on(self.client.status());
        let status = status.context("the alerts differ, but an erasure cannot be ruled out")?;
        Ok(status.erased_before_ms() > earlier.erased_before_ms())
    }

    /// The restarts of the groups that bear on some slices. Each is known from the slice before it.
    fn restarts(&self, first: Slice, last: Slice) -> Result<Vec<Slice>> {
        let types = vec!["group.ended".into()];
        let mut query = AlertQuery { types, ..AlertQuery::after_slice(last - 1) };
        let page = self.runtime.block_on(self.client.alerts(&mut query, FEED_PATIENCE))?;
        Ok(page.group_restarts.into_iter().filter(|it| (first..=last + 1).contains(it)).collect())
    }

    /// Fails if a node serves other events than those checked. Gives the nodes that it cannot read.
    fn compare_nodes(
        &self,
        checked: &Digests,
        first: Slice,
        last: Slice,
    ) -> Result<Vec<(&str, anyhow::Error)>> {
        let mut unread = Vec::new();
        if self.client.node_count() == 1 {
            return Ok(unread);
        }
        let outcomes = node_feeds::compare(&self.client, checked, first..=last);
        for (node, outcome) in self.runtime.block_on(outcomes).into_iter().enumerate() {
            let url = self.client.url(node);
            match outcome {
                Ok(None) => {}
                Ok(Some(slice)) => bail!(Difference(format!(
                    "{url} serves other events in slice {slice} than those that were checked; \
                     give only that --url to see them"
                ))),
                Err(cause) => unread.push((url, cause)),
            }
        }
        Ok(unread)
    }

    /// Reads pages of route inputs from `next` on, until they reach past a slice.
    fn add_route_inputs(
        &self,
        reference: &mut Reference,
        next: &mut Option<Slice>,
        through: Slice,
    ) -> Result<()> {
        while let Some(from) = next.filter(|&from| from <= through) {
            let page = self.runtime.block_on(self.client.route_inputs(from))?;
            for line in &page.inputs {
                let (from, input) = detection::route_input(line)?;
                reference.add_route_input(from, input);
            }
            *next = page.next;
        }
        Ok(())
    }
}

/// The cluster's alerts, matched line by line.
struct Feed<'a> {
    cluster: &'a Cluster,
    settings: Settings,
    query: AlertQuery,
    /// Read, but not yet matched.
    lines: VecDeque<(Key, String)>,
    /// Every event up to this slice has been read.
    through: Slice,
    /// Of all that has been read.
    digests: Digests,
    matched: u64,
    /// The first slice whose route and pace events are compared.
    trips_from: Slice,
    /// How many of those have been passed before it, and since.
    trip_events: [u64; 2],
    /// The latest slice in which some were not compared, and how many.
    skipped: (Slice, u32),
    /// Whether a release up to 0.3.0 may have published the next event. Those called a silent group
    /// dispersed, and neither judged again nor lingered.
    may_lack_silent: bool,
    triage: Option<TriageCheck<'a>>,
}

#[derive(serde::Deserialize)]
struct Key {
    slice: Slice,
    index: u32,
    /// Only route and pace events have one.
    vehicle: Option<serde::de::IgnoredAny>,
}

impl<'a> Feed<'a> {
    fn new(cluster: &'a Cluster, settings: Settings, first: Slice, trips_from: Slice) -> Self {
        let (query, lines) =
            (AlertQuery { warnings: true, ..AlertQuery::after_slice(first - 1) }, VecDeque::new());
        Self {
            cluster,
            settings,
            query,
            lines,
            through: first - 1,
            digests: Digests::default(),
            matched: 0,
            trips_from,
            trip_events: [0; 2],
            skipped: (first, 0),
            may_lack_silent: settings == settings.with_first_rule(),
            triage: None,
        }
    }

    fn expect(&mut self, Report { events, .. }: Report<'_>) -> Result<()> {
        self.expect_events(&events)
    }

    fn expect_events(&mut self, events: &SliceEvents) -> Result<()> {
        let mut lines = Vec::new();
        events.write_lines(&self.settings, &mut lines);
        str::from_utf8(&lines)?
            .lines()
            .try_for_each(|line| self.compare(events.slice, Some(line)))?;
        self.compare(events.slice, None)?;
        self.triage.as_mut().map_or(Ok(()), |triage| triage.expect(events))
    }

    /// The cluster's next event to compare, up to a slice.
    fn next(&mut self, through: Slice) -> Result<Option<(Slice, String)>> {
        let deadline = Instant::now() + FEED_PATIENCE;
        loop {
            while self.lines.is_empty() && self.through < through {
                let before = self.through;
                self.read_page()?;
                ensure!(
                    self.through > before || Instant::now() < deadline,
                    "the feed stops at slice {before}"
                );
            }
            let Some((key, line)) = self.lines.pop_front_if(|(key, _)| key.slice <= through) else {
                return Ok(None);
            };
            let with_trips = key.slice >= self.trips_from;
            self.trip_events[usize::from(with_trips)] += u64::from(key.vehicle.is_some());
            let skipped = if self.skipped.0 == key.slice { self.skipped.1 } else { 0 };
            if with_trips || key.vehicle.is_none() {
                return Ok(Some((key.slice, renumber(line, key.index, skipped))));
            }
            self.skipped = (key.slice, skipped + 1);
        }
    }

    /// Checks the cluster's next event up to a slice, or that it has none.
    fn compare(&mut self, through: Slice, expected: Option<&str>) -> Result<()> {
        let found = self.next(through)?;
        let (slice, found) =
            found.as_ref().map_or((through, None), |(slice, line)| (*slice, Some(line.as_str())));
        const SILENT: &str = r#","reason":"silent","#;
        self.may_lack_silent &= !found.is_some_and(|line| line.contains(SILENT));
        let as_of_old = |line: &str| line.replace(SILENT, r#","reason":"dispersed","#);
        if found != expected
            && !(self.may_lack_silent && found == expected.map(as_of_old).as_deref())
        {
            bail!(Difference(format!(
                "the first difference is in slice {slice}, which ends at {}, after {} equal events\n  cluster:   {}\n  reference: {}",
                rfc3339(self.settings.end_of(slice)),
                self.matched,
                excerpt(found, expected),
                excerpt(expected, found)
            )));
        }
        self.matched += u64::from(found.is_some());
        Ok(())
    }

    fn read_page(&mut self) -> Result<()> {
        let Cluster { client, runtime } = self.cluster;
        let page = runtime.block_on(client.alerts(&mut self.query, Duration::ZERO))?;
        if page.events().next().is_none() && page.next.through() <= self.through {
            client.move_on();
            std::thread::sleep(Duration::from_millis(200));
        }
        for event in page.events() {
            let key: Key = serde_json::from_str(event).context("an event has no slice")?;
            self.digests.add(key.slice, event);
            if !convoy_service::wire::Reset::has_index(key.index) {
                self.lines.push_back((key, event.to_owned()));
            }
        }
        self.through = page.next.through();
        Ok(())
    }
}

/// Warnings follow the route events, so a reference that has none of those numbers them lower.
fn renumber(line: String, index: u32, skipped: u32) -> String {
    let skipped = skipped + convoy_service::wire::Losses::first_index_with(index);
    match line.strip_suffix(&format!(":{index}}}")).filter(|_| skipped > 0) {
        Some(head) => format!("{head}:{}}}", index.saturating_sub(skipped)),
        None => line,
    }
}

/// A line; or, of a long one, its start and the place where it parts from the other.
fn excerpt(line: Option<&str>, other: Option<&str>) -> String {
    let Some(line) = line else { return "(no more events)".into() };
    let same = line.bytes().zip(other.unwrap_or("").bytes()).take_while(|(a, b)| a == b).count();
    let cut = |at: usize| line.floor_char_boundary(at);
    let from = same.saturating_sub(SHOWN_BYTES / 2).max(SHOWN_BYTES);
    let (head, tail) = (&line[..cut(SHOWN_BYTES)], &line[cut(from)..cut(from + SHOWN_BYTES)]);
    let gap = |is_cut: bool| if is_cut { " … " } else { "" };
    format!("{head}{}{tail}{}", gap(from > SHOWN_BYTES), gap(from + SHOWN_BYTES < line.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_are_found_that_share_a_page_or_have_only_had_their_ends() {
        let page = r#"{"events":[],"next":"20","published":20,"published_slice_end":"",
            "groups_restarted":15,"group_restarts":[4,12,15,21]}"#;
        let runtime = Runtime::new().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let node = axum::Router::new().fallback(move || async move { page });
        runtime.spawn(axum::serve(listener, node).into_future());
        let cluster = Cluster { client: ConnectArgs::of_urls([&*url]).connect().unwrap(), runtime };
        assert_eq!(cluster.restarts(10, 20).unwrap(), [12, 15, 21]);
        assert_eq!(cluster.restarts(4, 13).unwrap(), [4, 12]);
    }

    #[test]
    fn a_warning_after_route_events_that_are_not_compared_has_the_references_index() {
        let client = ConnectArgs::of_urls(["http://127.0.0.1"]).connect().unwrap();
        let cluster = Cluster { client, runtime: Runtime::new().unwrap() };
        let warning = |slice, index| format!(r#"{{"slice":{slice},"index":{index}}}"#);
        let route = r#"{"vehicle":"a","slice":5,"index":0}"#.to_owned();
        let mut feed = Feed::new(&cluster, Settings::default(), 5, Slice::MAX);
        let lines = [route, warning(5, 1), warning(6, 0), warning(6, 2)];
        feed.lines.extend(lines.map(|line| (serde_json::from_str(&line).unwrap(), line)));
        feed.through = 6;
        feed.compare(5, Some(&warning(5, 0))).unwrap();
        feed.compare(6, Some(&warning(6, 0))).unwrap();
        assert!(feed.compare(6, Some(&warning(6, 1))).is_err());
    }
}
