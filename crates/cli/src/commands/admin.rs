//! `convoy admin`: operators' orders.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use convoy_client::{Client, ConnectArgs};
use convoy_core::SettingsChange;
use convoy_core::time::{TIME_END_MS, rfc3339};
use convoy_service::Order;
use futures::TryStreamExt;
use jiff::{Span, SpanRelativeTo, Unit};

/// An erasure waits no longer to learn whether its vehicle has fixes. It must work while a store is down.
const LOOK_TIME_MAX: Duration = Duration::from_secs(5);

const ORDERS_AT_RISK: &str = "Without an object store, an erasure or a revocation that only the lost \
    disks had is undone: give it again";

#[derive(clap::Args)]
#[command(mut_args = |arg| arg.global(true))]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Found a cluster on seeds that are all empty, and print its ID. A repeat changes nothing
    Init,
    /// Move every copy off a node, and give it no more work
    Drain {
        /// The node's address, as `convoy status` shows it
        node: String,
    },
    /// Let a drained node take copies and work again
    Undrain {
        /// The node's address, as `convoy status` shows it
        node: String,
    },
    /// Say that a node may be away for a while, so that its history is not copied elsewhere meanwhile
    Maintenance {
        /// The node's address, as `convoy status` shows it
        node: String,
        /// How long from now, such as 2h, up to 7d. `0` ends the wait
        #[arg(long = "for", value_name = "PERIOD", value_parser = parse_wait_s)]
        seconds: u64,
    },
    /// Forget a node that holds no copies
    Remove {
        /// The node's address, as `convoy status` shows it
        node: String,
    },
    /// Let the node at --url vote although it cannot hear from all its peers, and let its logs go on
    /// without a majority whose disks have been replaced
    TrustDisk {
        /// Trust every node that answers and has a log without a leader, as after a power loss
        #[arg(long)]
        all: bool,
        /// Accept that saved fixes are lost if no trusted disk has them
        #[arg(long, required = true)]
        accept_loss: bool,
    },
    /// Begin anew the logs whose every disk has been replaced
    StartEmpty {
        /// Their names, as `convoy status` shows them, such as shard-3; or `control` alone
        #[arg(required = true, value_name = "LOG")]
        logs: Vec<String>,
        /// Accept that all they held is lost
        #[arg(long, required = true)]
        accept_loss: bool,
    },
    /// Split or merge shards until there are so many, or leave their count to the cluster
    Shards {
        /// 1 to 1024, or `auto`
        #[arg(value_parser = parse_shards)]
        count: std::option::Option<usize>,
    },
    /// Follow the clocks after a jump or a long stop, and count that time towards retention
    TrustClock,
    /// Let uploads go to a new history_store, although the earlier objects are gone for good
    TrustStore,
    /// Change radius_m, group_size, duration_ms, density, crowd_above, rejudge_slices, linger_slices,
    /// warning_slices or route_memory_mib; or copies, which is 3 or 5
    Set {
        #[arg(required = true, value_name = "NAME=VALUE", value_parser = parse_setting)]
        values: Vec<(String, f64)>,
        /// The first slice to go by them [default: the third after the latest close]
        #[arg(long, value_name = "SLICE")]
        from_slice: Option<i64>,
    },
    /// Delete saved fixes and alerts once they are older than a period
    Retain {
        /// Such as 30d or 12h, or `forever`
        #[arg(value_parser = parse_period_s)]
        period: u64,
        /// Leave the period for the other kind as it is
        #[arg(long)]
        only: Option<Retained>,
    },
    /// Delete the fixes that have been saved of a vehicle, for good
    Erase {
        /// Its ID
        vehicle: String,
    },
    /// Make a restored cluster take its original's place. Until then it is a drill
    ///
    /// With an object store, it watches for 30 s that the original has stopped. It then deletes those
    /// of the original's objects that it does not need.
    TakeOver {
        /// Go ahead although the original has left no lease in the store, as releases up to 0.5.0 do not.
        /// If the store does not answer, webhooks are delivered all the same
        #[arg(long)]
        without_lease: bool,
        /// Also end the wait for a dead store after a restore or trust-disk. Until that answers,
        /// erased vehicles can be read and revoked tokens work, if only the store knows of them
        #[arg(long)]
        without_journal: bool,
        /// Accept that history which only the other cluster has uploaded is deleted, and its later backups spoiled
        #[arg(long)]
        accept_loss: bool,
    },
    /// Have every running node save its data, all as of one slice, in backups/NAME in its folder
    Backup {
        /// Letters, digits, - and _
        name: String,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Retained {
    Fixes,
    /// With their actions
    Alerts,
}

fn retain(seconds: u64, only: Option<Retained>) -> (String, Order) {
    let (what, order) = match only {
        None => ("fixes and alerts", Order::Retain { seconds }),
        Some(Retained::Fixes) => ("fixes", Order::RetainFixes { seconds }),
        Some(Retained::Alerts) => ("alerts", Order::RetainAlerts { seconds }),
    };
    let period = if seconds == 0 { "ever".into() } else { format!("{seconds} s") };
    (format!("{what} are kept for {period}"), order)
}

fn parse_wait_s(text: &str) -> Result<u64, &'static str> {
    match text {
        "0" => Ok(0),
        "forever" => Err("the longest wait is 7d"),
        period => parse_period_s(period),
    }
}

fn parse_shards(text: &str) -> Result<Option<usize>, &'static str> {
    (text != "auto").then(|| text.parse().map_err(|_| "expected a number, or `auto`")).transpose()
}

/// A name may be written as its flag is.
fn parse_setting(text: &str) -> Result<(String, f64), &'static str> {
    let parts =
        text.split_once('=').and_then(|(name, value)| Some((name, value.parse::<f64>().ok()?)));
    let (name, value) = parts
        .filter(|(_, value)| value.is_finite())
        .ok_or("expected a name and a number, such as radius_m=80")?;
    Ok((name.replace('-', "_"), value))
}

/// Gives the order, and says from when on the values hold.
async fn set(
    client: &Client,
    values: BTreeMap<String, f64>,
    from_slice: Option<i64>,
) -> anyhow::Result<()> {
    if let Some(&count) = values.get("copies") {
        // Two orders could leave one carried out and the other refused.
        ensure!(
            values.len() == 1 && from_slice.is_none(),
            "set copies alone: it holds at once, and not from a slice on"
        );
        ensure!([3.0, 5.0].contains(&count), "copies must be 3 or 5");
        client.order(&Order::Copies { count: count as usize }).await?;
        eprintln!("every log is to have {count} copies; `convoy status --wait` waits for that");
        return Ok(());
    }
    client.order(&Order::Set { values, from_slice }).await?;
    let charter = client.status().await?.charter;
    match charter.changes.last() {
        Some(&SettingsChange { from_slice, settings }) => {
            let end = rfc3339(settings.end_of(from_slice));
            eprintln!("these settings hold from slice {from_slice} on, which ends at {end}");
        }
        None => eprintln!("the cluster keeps the settings that it was founded with"),
    }
    println!("{}", serde_json::to_string(&charter.at(i64::MAX).settings)?);
    Ok(())
}

/// Names the order that turns retention on again, also after a takeover that got only part of the way.
async fn take_over(client: &Client, order: Order) -> anyhow::Result<()> {
    let outcome = client.order(&order).await;
    if outcome.is_ok() {
        eprintln!("this cluster has taken its original's place");
    }
    if let Ok(status) = client.status().await
        && let Some(warning) = status.former_retention.warning()
    {
        eprintln!("{warning}");
    }
    outcome?;
    Ok(())
}

/// Gives 0 for `forever`, and for nothing else.
pub fn parse_period_s(text: &str) -> Result<u64, &'static str> {
    if text == "forever" {
        return Ok(0);
    }
    let in_seconds = (Unit::Second, SpanRelativeTo::days_are_24_hours());
    match text.parse().and_then(|span: Span| span.total(in_seconds)) {
        // `6m` may well mean months, and what it deletes does not come back.
        Ok(_) if text.ends_with(['m', 'M']) => Err("write `min` for minutes, or months as days"),
        // Either mark may be meant for thousands, as in `8,760h`.
        Ok(_)
            if text
                .split([',', '.'])
                .skip(1)
                .any(|it| it.bytes().take_while(u8::is_ascii_digit).count() == 3) =>
        {
            Err("write thousands without a comma or a point")
        }
        Ok(seconds) if seconds >= 1.0 => Ok(seconds as u64),
        _ => Err("expected a period in weeks, days, hours or less, such as 30d; or `forever`"),
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (done, order) = match args.action {
        Action::Set { values, from_slice } => {
            return set(&args.connect.connect()?, values.into_iter().collect(), from_slice).await;
        }
        Action::Init => {
            println!("{}", args.connect.connect()?.init().await?);
            return Ok(());
        }
        Action::StartEmpty { logs, .. } => {
            (format!("{} started empty", logs.join(", ")), Order::StartEmpty { logs })
        }
        Action::Drain { node } => {
            (format!("{node} is draining; `convoy status` shows its copies"), Order::Drain { node })
        }
        Action::Undrain { node } => (format!("{node} takes work again"), Order::Undrain { node }),
        Action::Maintenance { node, seconds } => {
            let done =
                format!("if {node} is away, its history is copied after {seconds} s from now");
            (done, Order::Maintenance { node, seconds })
        }
        Action::Remove { node } => (format!("{node} is removed"), Order::Remove { node }),
        Action::TrustDisk { all: true, .. } => {
            (format!("the nodes that answered now vote. {ORDERS_AT_RISK}"), Order::TrustDisks)
        }
        Action::TrustDisk { .. } => {
            (format!("the node now votes. {ORDERS_AT_RISK}"), Order::TrustDisk)
        }
        Action::Shards { count } => {
            let goal = count.map_or("as many as the load needs".into(), |it| it.to_string());
            (format!("shards split or merge until there are {goal}"), Order::Shards { count })
        }
        Action::TrustClock => ("the cluster follows its clocks".into(), Order::TrustClock),
        Action::TrustStore => ("uploads go to this node's history_store".into(), Order::TrustStore),
        Action::Retain { period, only } => retain(period, only),
        Action::Erase { vehicle } => return erase(&args.connect.connect()?, vehicle).await,
        Action::TakeOver { without_lease, without_journal, accept_loss } => {
            let order = Order::TakeOver { without_lease, without_journal, accept_loss };
            return take_over(&args.connect.connect()?, order).await;
        }
        Action::Backup { name } => {
            (format!("each node has saved backups/{name} in its folder"), Order::Backup { name })
        }
    };
    args.connect.connect()?.order(&order).await?;
    eprintln!("{done}");
    Ok(())
}

/// The order is given even if no fix is found, since it also binds backups and late arrivals.
async fn erase(client: &Client, vehicle: String) -> anyhow::Result<()> {
    let look = async {
        let mut batches = client.export_of(Some(&vehicle), true, 0, TIME_END_MS).await?.batches;
        while let Some(batch) = batches.try_next().await? {
            if !batch.fixes.is_empty() {
                return Ok(true);
            }
        }
        anyhow::Ok(false)
    };
    let had_fixes = tokio::time::timeout(LOOK_TIME_MAX, look).await.ok().and_then(Result::ok);
    client.order(&Order::Erase { vehicle: vehicle.clone() }).await?;
    ensure!(
        had_fixes != Some(false),
        "the cluster had no fix of {vehicle:?}, so the order has deleted none. Unless it was erased \
         before, check the ID: a tenant's vehicle is TENANT::ID"
    );
    eprintln!(
        "the fixes of {vehicle} can no longer be read; `convoy status` says while they are still in files"
    );
    if had_fixes.is_none() {
        eprintln!("history could not be searched in time for whether it had any, so check the ID");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::parse_period_s;

    #[test]
    fn the_period_that_status_asks_for_is_read_as_the_former_one() {
        for seconds in [601, 660, 7_200, 90_000, 30 * 86_400] {
            let former = convoy_service::FormerRetention { fixes_s: Some(seconds), alerts_s: None };
            let warning = former.warning().unwrap();
            let (_, words) = warning.split_once("`convoy admin retain ").unwrap();
            assert_eq!(
                super::parse_period_s(words.strip_suffix(" --only fixes`").unwrap()),
                Ok(seconds)
            );
        }
    }

    #[test]
    fn a_period_is_never_guessed() {
        assert_eq!(parse_period_s("30d"), Ok(30 * 86_400));
        assert_eq!(parse_period_s("90min"), Ok(5400));
        assert_eq!(parse_period_s("1.5h"), Ok(5400));
        assert_eq!(parse_period_s("forever"), Ok(0));
        for unclear in ["30", "0s", "-1d", "6m", "6mo", "8,760h", "1.000h", ""] {
            assert!(parse_period_s(unclear).is_err(), "{unclear}");
        }
    }
}
