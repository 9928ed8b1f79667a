//! `convoy alerts`: a cluster's output, in the bytes that `scan` prints for the same fixes.

use std::io::{self, Write};
use std::time::Duration;

use convoy_client::{AlertPage, AlertQuery, Client, ConnectArgs, GroupFold, Start};
use convoy_core::{Roster, Settings, Slice, SliceEvents};
use convoy_service::wire::Cursor;

use crate::detection;

const POLL_WAIT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    /// Keep printing as slices are published, through outages too
    #[arg(long, short)]
    follow: bool,
    /// Print each group in each slice, not events
    #[arg(long, conflicts_with_all = ["types", "kinds", "warnings", "triage", "vehicle", "part"])]
    groups: bool,
    /// Start after this: `now`, a SLICE, or an event's SLICE.INDEX [default: the oldest retained]
    #[arg(long, value_name = "CURSOR", value_parser = parse_start)]
    after: Option<Start>,
    /// Only these types of event, such as group.started,route.started
    #[arg(long = "type", value_name = "TYPE", value_delimiter = ',')]
    types: Vec<String>,
    /// Of the group events, only these kinds: convoy, stationary, crowd
    #[arg(long = "kind", value_name = "KIND", value_delimiter = ',')]
    kinds: Vec<String>,
    /// Also print the early warnings, group.forming
    #[arg(long)]
    warnings: bool,
    /// Also print the events of triage: priorities, gatherings and silences
    #[arg(long)]
    triage: bool,
    /// Only events that list this vehicle
    #[arg(long, value_name = "ID")]
    vehicle: Option<String>,
    /// Only one share of each slice's events, counted from 0, such as 0/4
    #[arg(long, value_name = "I/N")]
    part: Option<String>,
}

fn parse_start(text: &str) -> Result<Start, &'static str> {
    if text == "now" { Ok(Start::Now) } else { text.parse().map(Start::After) }
}

/// Unix seconds look like a slice, but unless slices last a second, it is one that is decades away.
fn check_start(start: Option<Start>, published: Slice) -> anyhow::Result<()> {
    const SECONDS_OF_2001: Slice = 1_000_000_000;
    let Some(Start::After(cursor)) = start else { return Ok(()) };
    anyhow::ensure!(
        cursor.slice < SECONDS_OF_2001.max(published + published / 2),
        "--after takes a slice, not a time: {cursor} is far beyond the latest slice, {published}"
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connect.connect()?;
    // Any node gives pages, and one that lags does not know that its feed is not the whole.
    let is_now = args.after == Some(Start::Now);
    let published = if is_now || !args.follow { Some(client.published().await?) } else { None };
    if let Some(published) = published {
        check_start(args.after, published)?;
    }
    let start = match published.filter(|_| is_now) {
        Some(published) => Start::After(Cursor::after_slice(published)),
        None => args.after.unwrap_or_default(),
    };
    let mut query = AlertQuery {
        start,
        types: args.types,
        kinds: args.kinds,
        warnings: args.warnings,
        triage: args.triage,
        vehicle: args.vehicle,
        part: args.part,
    };
    let mut printer = match args.groups {
        true => Printer::of_groups(&client, &mut query).await?,
        false => Printer::Events,
    };
    let (mut wait, mut has_answered) = (Duration::ZERO, published.is_some());
    loop {
        let page = match client.alerts(&mut query, wait).await {
            Ok(page) => page,
            Err(error) if args.follow && has_answered && error.is_retryable() => {
                eprintln!("convoy: {error}; still trying");
                continue;
            }
            Err(error) => return Err(error.into()),
        };
        check_start(args.after, page.published)?;
        printer.print(&page)?;
        if !args.follow && Some(page.next.through()) >= published {
            return Ok(());
        }
        (wait, has_answered) = (POLL_WAIT, true);
    }
}

enum Printer {
    Events,
    Groups(Settings, GroupFold),
}

impl Printer {
    /// Finds the groups at the start of the query, and pins the query there.
    async fn of_groups(client: &Client, query: &mut AlertQuery) -> anyhow::Result<Self> {
        let status = client.status().await?;
        let (settings, first) = (status.charter.settings, status.charter.first_slice);
        let slice = match query.start {
            Start::Oldest if status.retained_from > first => status.retained_from,
            Start::Oldest => first - 1,
            Start::Now => status.published,
            Start::After(cursor) => cursor.through().max(first - 1),
        };
        let roster = match slice < first {
            true => Roster::default(),
            false => client.groups(&settings, Some(slice)).await?.1,
        };
        if query.start == Start::Oldest {
            print_groups(&settings, slice, &roster)?;
        }
        query.start = Start::After(Cursor::after_slice(slice));
        Ok(Self::Groups(settings, GroupFold::new(slice, roster)))
    }

    fn print(&mut self, page: &AlertPage) -> io::Result<()> {
        match self {
            Self::Events => {
                let mut lines = Vec::new();
                page.write_lines(&mut lines);
                io::stdout().write_all(&lines)
            }
            Self::Groups(settings, fold) => {
                fold.push(page, |slice, roster| print_groups(settings, slice, roster))
            }
        }
    }
}

fn print_groups(settings: &Settings, slice: Slice, roster: &Roster) -> io::Result<()> {
    detection::print(settings, &SliceEvents { slice, events: Vec::new() }, Some(roster))
}
