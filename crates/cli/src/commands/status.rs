//! `convoy status`: nodes, replicas, cells and lag, or what became of one vehicle's fixes.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use comfy_table::{Table, presets};
use convoy_client::{Client, ClientError, ConnectArgs};
use convoy_core::time::rfc3339;
use convoy_service::{ClusterStatus, HistoryStatus, NodeStatus};
use futures::future::join_all;

const WAIT_GAP: Duration = Duration::from_millis(500);
/// A coordinator that takes longer is probably not just being elected.
const ANSWER_TIME_USUAL: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    /// Print JSON, not tables
    #[arg(long)]
    json: bool,
    /// Show this vehicle's last refused fix on each node instead
    #[arg(long, value_name = "ID")]
    vehicle: Option<String>,
    /// First wait until every node of --url is ready, every copy is in place and current, and no
    /// alert is overdue. Fail if that takes longer than this
    #[arg(long, value_name = "SECONDS", conflicts_with = "vehicle")]
    wait: Option<u32>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connect.connect()?;
    let status = match args.wait {
        Some(seconds) => Ok(wait_until_whole(client.clone(), seconds).await?),
        None => ask_promptly(&client).await,
    };
    let text = match (&args.vehicle, args.json) {
        (Some(vehicle), _) => refusals(&args, vehicle, status).await?,
        (None, true) => serde_json::to_string(&status?)?,
        (None, false) => {
            let status = status?;
            let parts = [summary, zones, nodes, replicas, problems].map(|part| part(&status));
            Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join("\n\n")
        }
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Without a coordinator, only the nodes themselves can say what they are waiting for. Their words go
/// to standard error.
async fn ask_promptly(client: &Client) -> Result<ClusterStatus, ClientError> {
    let until_none_is_ready = async {
        tokio::time::sleep(ANSWER_TIME_USUAL).await;
        loop {
            let answers = join_all((0..client.node_count()).map(|node| client.check_ready(node)));
            let complaints = Vec::from_iter(answers.await.into_iter().filter_map(Result::err));
            if complaints.len() == client.node_count() {
                return complaints;
            }
            tokio::time::sleep(WAIT_GAP).await;
        }
    };
    tokio::select! {
        status = client.status() => status,
        mut complaints = until_none_is_ready => {
            let last = complaints.pop().expect("a client has a node");
            complaints.iter().for_each(|complaint| eprintln!("convoy: {complaint}"));
            Err(last)
        }
    }
}

/// Says on standard error what it is waiting for, whenever that changes.
async fn wait_until_whole(client: Client, seconds: u32) -> anyhow::Result<ClusterStatus> {
    let (client, started) = (client.with_patience(Duration::ZERO), Instant::now());
    let mut said = String::new();
    loop {
        let cause = match ask_all(&client).await {
            Ok(Ok(status)) => return Ok(status),
            Ok(Err(cause)) => cause,
            Err(error) if error.is_retryable() => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        let is_over = started.elapsed().as_secs() >= seconds.into();
        anyhow::ensure!(!is_over, "not whole after {seconds} s: {cause}");
        if cause != said {
            eprintln!("waiting: {cause}");
            said = cause;
        }
        tokio::time::sleep(WAIT_GAP).await;
    }
}

/// The status of a whole cluster, or why it is not whole. The nodes speak for themselves, since the
/// coordinator may not have noticed a restart yet.
async fn ask_all(client: &Client) -> Result<Result<ClusterStatus, String>, ClientError> {
    for node in 0..client.node_count() {
        client.check_ready(node).await?;
    }
    let status = client.status().await?;
    if let Some(cause) = unfinished(&status) {
        return Ok(Err(cause));
    }
    // Two restores of one backup have the same charter, but not the same coordinator.
    let name = |it: &ClusterStatus| format!("{} under {}", it.charter.cluster, it.coordinator);
    let is_member = |url: &str| status.nodes.iter().any(|member| member.url == url);
    for node in (0..client.node_count()).filter(|&node| !is_member(client.url(node))) {
        let (ours, theirs) = (name(&status), name(&client.only(node).status().await?));
        if theirs != ours {
            let url = client.url(node);
            return Ok(Err(format!("{url} is in another cluster: {theirs}, not {ours}")));
        }
    }
    Ok(Ok(status))
}

/// Why it is not yet safe to stop another node, if it is not.
fn unfinished(status: &ClusterStatus) -> Option<String> {
    let moving = status.replicas.iter().filter(|set| set.current.len() != set.wanted.len()).count();
    let warnings = &status.warnings;
    match (status.problems.iter().find(|it| !warnings.contains(it)), moving, status.lag_slices) {
        (Some(problem), ..) => Some(problem.clone()),
        (None, 1.., _) => Some(format!("{moving} replica sets are being moved")),
        (None, 0, lag @ 1..) => Some(format!("{lag} closed slices are not yet published")),
        _ => None,
    }
}

/// Asks every node of the cluster, or only those of `--url` if the cluster cannot list its nodes.
async fn refusals(
    args: &Args,
    vehicle: &str,
    status: Result<ClusterStatus, ClientError>,
) -> anyhow::Result<String> {
    let mut connect = args.connect.clone();
    match status {
        Ok(status) => connect.urls = status.nodes.into_iter().map(|node| node.url).collect(),
        Err(error) if error.is_retryable() => eprintln!("convoy: cannot list the nodes: {error}"),
        Err(error) => return Err(error.into()),
    }
    let mut answers = Vec::new();
    for answer in connect.connect()?.refusals(vehicle).await {
        match answer {
            Ok(answer) => answers.push(answer),
            Err(error) => eprintln!("convoy: {error}"),
        }
    }
    anyhow::ensure!(!answers.is_empty(), "no node answered");
    if args.json {
        return Ok(serde_json::to_string(&answers)?);
    }
    let rows = answers.into_iter().map(|answer| match answer.last {
        Some(last) => {
            [answer.node, last.at, format!("{:?}", last.status).to_lowercase(), last.reason]
        }
        None => [answer.node, "-".into(), "-".into(), "remembers no refusal".into()],
    });
    Ok(table(["NODE", "REFUSED AT", "STATUS", "REASON"], rows))
}

fn summary(status: &ClusterStatus) -> String {
    let settings = &status.charter.settings;
    let vehicles: u64 = status.replicas.iter().map(|set| set.vehicles).sum();
    let up = status.nodes.iter().filter(|node| node.up);
    let saved_per_s: u64 = up.map(|node| node.health.saved_per_s.round() as u64).sum();
    let mut lines = vec![
        format!("cluster    {}, coordinated by {}", status.charter.cluster, status.coordinator),
        format!("version    {}", version(status)),
        format!("clock      {}", rfc3339(status.now_ms / 1000 * 1000)),
        format!("published  through {}", rfc3339(settings.end_of(status.published))),
        format!(
            "lag        {} closed slices not yet published, {} published ones not yet triaged",
            status.lag_slices, status.triage_lag_slices
        ),
        format!("traffic    {vehicles} vehicles, {saved_per_s} fixes/s"),
        format!(
            "trips      {} under way, {:.0}% with enough history to be scored; the model knows {} places in {:.1} MB",
            status.routes.trips,
            100.0 * status.routes.scorable_share,
            status.routes.places,
            status.routes.model_bytes as f64 / 1e6
        ),
    ];
    if status.routes.districts_given_up > 0 {
        lines.push(format!(
            "routes     the model was full, and judges nobody in {} districts; raise `route_memory_mib` to cover them",
            status.routes.districts_given_up
        ));
    }
    lines.extend(history(status));
    let waits_ms = status.slices.iter().map(|slice| slice.close_to_alert_ms);
    if let (Some(latest_ms), Some(worst_ms)) = (waits_ms.clone().next_back(), waits_ms.max()) {
        let count = status.slices.len();
        lines.push(format!(
            "alerts     {latest_ms} ms after the close; at worst {worst_ms} ms in {count} slices"
        ));
    }
    if status.routes.inputs_waiting > 0 {
        lines.push(format!(
            "waiting    {} declared destinations and past trips",
            status.routes.inputs_waiting
        ));
    }
    lines.join("\n")
}

/// The cluster version, and the nodes that keep it from rising.
fn version(status: &ClusterStatus) -> String {
    let version = status.charter.version();
    let (ahead, others): (Vec<_>, Vec<_>) =
        status.nodes.iter().partition(|node| node.newest_version > Some(version));
    if ahead.is_empty() || others.is_empty() {
        return version.to_string();
    }
    let others: Vec<_> = others.iter().map(|node| node.address.as_str()).collect();
    format!("{version}; it rises once these run a newer release too: {}", others.join(" "))
}

fn history(status: &ClusterStatus) -> Vec<String> {
    let kept = |seconds, from| {
        let from = rfc3339(status.charter.settings.start_of(from));
        match seconds {
            0 => format!("for ever, from {from}"),
            _ => format!("for {:#}, from {from}", jiff::SignedDuration::from_secs(seconds as i64)),
        }
    };
    let fixes = kept(status.fixes_retention_s, status.fixes_retained_from);
    let alerts = kept(status.retention_s, status.retained_from);
    let mut lines = vec![if fixes == alerts {
        format!("kept       {fixes}")
    } else {
        format!("kept       fixes {fixes}; alerts {alerts}")
    }];
    let histories = || status.replicas.iter().map(|set| &set.history);
    let sum = |figure: fn(&HistoryStatus) -> u64| histories().map(figure).sum::<u64>();
    let megabytes = |figure| sum(figure) as f64 / 1e6;
    let copies = histories().map(|history| history.complete.len()).min().unwrap_or(0);
    let (files, local) = (sum(|it| it.files), megabytes(|it| it.local_bytes));
    let mut line =
        format!("history    {files} files, {local:.1} MB on disk; whole copies: {copies}");
    for (megabytes, what) in [
        (megabytes(|it| it.remote_bytes), "in the object store"),
        (megabytes(|it| it.missing_bytes), "still to copy"),
    ] {
        line.extend((megabytes > 0.0).then(|| format!("; {megabytes:.1} MB {what}")));
    }
    lines.push(line);
    if histories().next().is_some_and(|control| control.is_drill) {
        lines.push(
            "restored   as a drill, which posts to no webhook, until `convoy admin take-over`"
                .into(),
        );
    }
    let erasures = sum(|it| it.vehicles_erasing);
    if erasures > 0 {
        lines.push(format!("erasing    {erasures} vehicles from the files"));
    } else if status.replicas.iter().any(|set| set.current.is_empty()) {
        lines.push("erasing    unknown, until a current copy of each log has reported".into());
    }
    lines
}

fn zones(status: &ClusterStatus) -> String {
    if status.zones.is_empty() {
        return String::new();
    }
    let rows = status.zones.iter().map(|zone| {
        let stopped = match zone.loss_would_stop.len() {
            0 => "nothing".into(),
            logs => format!("ALL ALERTS: {logs} of {} logs", status.replicas.len()),
        };
        [zone.name.clone(), format!("{} of {}", zone.nodes_up, zone.nodes), stopped]
    });
    let others = Vec::from_iter(status.nodes.iter().filter(|node| node.zone.is_none()));
    let up = format!("{} of {}", others.iter().filter(|node| node.up).count(), others.len());
    let others =
        others.first().map(|_| ["(none)".into(), up, "unknown: give each a `zone`".into()]);
    table(["ZONE", "NODES UP", "ITS LOSS WOULD STOP"], rows.chain(others))
}

fn nodes(status: &ClusterStatus) -> String {
    let row = |node: &NodeStatus| {
        let NodeStatus { address, health, .. } = node;
        let state = match (node.up, node.draining, health.ready) {
            (false, ..) => "DOWN",
            (_, true, _) => "draining",
            (.., false) => "catching up",
            _ => "up",
        };
        let sets = || status.replicas.iter();
        let held =
            sets().filter(|set| set.wanted.contains(address) || set.current.contains(address));
        let led = sets().filter(|set| set.leader.as_ref() == Some(address));
        let cells = status.cells.iter().filter(|cell| cell.owner == *address);
        let share = cells.clone().fold(0.0, |sum, cell| sum + cell.share);
        let days = health.disk_days_left.map_or(String::new(), |days| match days {
            ..2.0 => format!(", {:.1} hours", days * 24.0),
            _ => format!(", {days:.0} days"),
        });
        let if_up = |figure: String| if node.up { figure } else { "-".into() };
        [
            address.clone(),
            node.url.clone(),
            node.zone.iter().fold(node.machine.clone(), |name, zone| format!("{name} ({zone})")),
            state.into(),
            (node.release.as_ref().zip(node.newest_version))
                .map_or("-".into(), |(release, newest)| format!("{release} ({newest})")),
            format!("{}, leads {}", held.count(), led.count()),
            format!("{}, {:.0}%", cells.count(), share * 100.0),
            if_up(format!("{:.0}", health.saved_per_s)),
            if_up(format!("{} MiB", health.memory_bytes >> 20)),
            if_up(format!("{:.1} GiB{days}", health.disk_free_bytes as f64 / f64::from(1 << 30))),
        ]
    };
    let header = [
        "NODE",
        "URL",
        "MACHINE",
        "STATE",
        "RELEASE",
        "COPIES",
        "CELLS",
        "FIXES/S",
        "MEMORY",
        "DISK FREE",
    ];
    table(header, status.nodes.iter().map(row))
}

fn replicas(status: &ClusterStatus) -> String {
    let rows = status.replicas.iter().map(|set| {
        let behind = set.wanted.iter().filter(|node| !set.current.contains(node));
        [
            set.name.clone(),
            set.leader.clone().unwrap_or("NONE".into()),
            format!("{} of {}", set.current.len(), set.wanted.len()),
            set.sealed.map_or("-".into(), |_| set.vehicles.to_string()),
            behind.map(String::as_str).collect::<Vec<_>>().join(" "),
        ]
    });
    table(["LOG", "LEADER", "CURRENT", "VEHICLES", "DOWN OR BEHIND"], rows)
}

fn problems(status: &ClusterStatus) -> String {
    let problems = status.problems.iter().map(|problem| format!("PROBLEM: {problem}"));
    let lost = status.lost_files().into_iter().map(|file| format!("LOST: {file}"));
    let lines: Vec<_> = problems.chain(lost).collect();
    if lines.is_empty() { "no problems".into() } else { lines.join("\n") }
}

fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    // A reason may quote what a tracker sent, which must not steer the terminal.
    let rows = rows.map(|row| row.map(|cell| cell.replace(char::is_control, "\u{fffd}")));
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 1)));
    table.trim_fmt()
}
