//! `convoy nearby`: the vehicles that came near a vehicle or a place.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use convoy_client::{ConnectArgs, Method};
use convoy_core::Millis;
use convoy_core::time::rfc3339;
use serde_json::value::RawValue;

use crate::detection::parse_time;

#[derive(clap::Args)]
pub struct Args {
    /// The vehicle to search around
    #[arg(long, value_name = "ID", required_unless_present = "at", conflicts_with = "at")]
    vehicle: Option<String>,
    /// The place to search around
    #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true, value_parser = parse_place)]
    at: Option<(f64, f64)>,
    /// How near, up to 5000
    #[arg(long, default_value_t = 100)]
    within_m: u32,
    /// RFC 3339, or Unix seconds or milliseconds [default: an hour before --until]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<Millis>,
    /// At most 24 hours after --from [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Millis>,
    #[command(flatten)]
    connect: ConnectArgs,
}

fn parse_place(text: &str) -> Result<(f64, f64)> {
    let (lat, lon) = text.split_once(',').context("expected LAT,LON, such as 51.4,9.7")?;
    Ok((lat.trim().parse()?, lon.trim().parse()?))
}

#[derive(serde::Deserialize)]
struct Found {
    contacts: Vec<Box<RawValue>>,
    total: usize,
    from: String,
    missing_share: f64,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let mut query = vec![("radius_m", args.within_m.to_string())];
    query.extend(args.vehicle.map(|it| ("vehicle", it)));
    query.extend(args.at.map(|(lat, _)| ("lat", lat.to_string())));
    query.extend(args.at.map(|(_, lon)| ("lon", lon.to_string())));
    query.extend(args.from.map(|it| ("from", rfc3339(it))));
    query.extend(args.until.map(|it| ("until", rfc3339(it))));
    let client = args.connect.connect()?;
    // A slow GET would be made again at every node.
    let answer = client.request_bytes(Method::POST, "/v1/nearby", |it| it.query(&query)).await?;
    let Found { contacts, total, from, missing_share } = serde_json::from_slice(&answer)?;
    let mut out = std::io::stdout().lock();
    contacts.iter().try_for_each(|it| writeln!(out, "{it}"))?;
    eprintln!("{} of {total} contacts from {from} on", contacts.len());
    ensure!(
        missing_share == 0.0,
        "{:.0}% of the fleet was not searched, since its shards have no leader. See `convoy status`",
        (missing_share * 100.0).max(1.0)
    );
    Ok(())
}
