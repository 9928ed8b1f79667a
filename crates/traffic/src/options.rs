//! What traffic to make.

use std::path::PathBuf;
use std::str::FromStr;

/// The fleet that fills a region 600 km across, and sends 250,000 points a second.
const PEAK_VEHICLES: u32 = 2_000_000;
const CONTINENT_KM: [f64; 2] = [4_000.0, 3_000.0];
/// The smallest fleet that gets the hot spot and the jam unasked.
const LARGE_VEHICLES: u32 = 500_000;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TrafficError(pub(crate) String);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Preset {
    /// 2,000 vehicles in one city, for 10 minutes
    #[default]
    Town,
    /// 2,000,000 vehicles with IDs of 15 to 17 bytes, the busy hot spot and the jam, for 260 s
    Peak,
    /// Like peak, with 16,000,000 vehicles spread very unevenly over 4,000 by 3,000 km
    Continent,
    /// 400 vehicles for 10 hours: tens of trips a pair, with anomalies in the second half
    Routes,
}

/// One share of the fleet, counted from 0. The parts of a run add up to the whole run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub index: usize,
    pub count: usize,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn holds(self, number: usize) -> bool {
        number % self.count == self.index
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| part.index < part.count);
        part.ok_or("expected I/N with I from 0 to N-1, such as 0/4")
    }
}

/// Every unset field takes its value from the preset, or from the size of the fleet.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Traffic")]
pub struct TrafficOptions {
    /// The defaults to start from
    #[arg(long, value_enum, default_value_t)]
    pub preset: Preset,
    /// The same seed gives the same traffic
    #[arg(long, default_value_t)]
    pub seed: u64,
    /// The size of the fleet, hot spot and jam included. Eight vehicles send one point a second
    #[arg(long)]
    pub vehicles: Option<u32>,
    /// The side of the region [default: 600 for 2,000,000 vehicles; the area grows with the fleet]
    #[arg(long)]
    pub side_km: Option<f64>,
    /// Drive on the roads of an OpenStreetMap extract (.osm.pbf) instead of the built-in ones
    #[arg(long, value_name = "FILE", conflicts_with = "side_km")]
    pub roads: Option<PathBuf>,
    /// Make only one share of the fleet, counted from 0, such as 0/4
    #[arg(long, value_name = "I/N")]
    pub part: Option<Part>,
    /// Vehicles in the hot spot [default: 40000 in a fleet of 500,000 or more, else 0]
    #[arg(long, value_name = "VEHICLES")]
    pub hot_spot: Option<u32>,
    /// The side of the hot spot; 0 puts every fix on one point [default: 1000]
    #[arg(long)]
    pub hot_spot_side_m: Option<f64>,
    /// Whether vehicles arrive in the hot spot and switch off, and four in five of its parked ones fall silent for 90 s in every 300 [default: true for peak]
    #[arg(long, value_name = "BOOL")]
    pub hot_spot_busy: Option<bool>,
    /// Vehicles in the stop-and-go jam [default: 5000 in a fleet of 500,000 or more, else 0]
    #[arg(long, value_name = "VEHICLES")]
    pub jam: Option<u32>,
    /// Planted convoys under way at a time; every five bring three near misses [default: 7 to 40]
    #[arg(long)]
    pub convoys: Option<u32>,
    /// The share of trips with a planted anomaly, at most 0.125 [default: 0.005]
    #[arg(long)]
    pub anomaly_share: Option<f64>,
    /// Plant no anomaly in trips that leave in the first so many seconds
    #[arg(long)]
    pub calm_s: Option<u32>,
    /// Make every vehicle report at this interval [default: its own, from 1 to 30]
    #[arg(long)]
    pub interval_s: Option<f64>,
    /// The standard deviation of a fix's error, east and north [default: 3]
    #[arg(long)]
    pub noise_m: Option<f64>,
    /// The share of vehicles whose fixes arrive late [default: 0.1]
    #[arg(long)]
    pub late_share: Option<f64>,
    /// How late those fixes can be [default: 45]
    #[arg(long)]
    pub late_s_max: Option<f64>,
    /// The share of fixes that are sent twice [default: 0.005]
    #[arg(long)]
    pub duplicate_share: Option<f64>,
    /// The share of normal trips on which the coordinates stick for 1 to 15 minutes [default: 0.02 for routes, else 0]
    #[arg(long)]
    pub stuck_share: Option<f64>,
    /// The share of depots whose trips all take longer from 07:00, 15:00 and 23:00 UTC, for an hour [default: 0]
    #[arg(long)]
    pub rush_share: Option<f64>,
    /// The share of customers whose busiest path is closed for one hour in eight [default: 0]
    #[arg(long)]
    pub closure_share: Option<f64>,
    /// The share of junctions with a traffic light, at which half of all trips wait up to a minute [default: 0]
    #[arg(long)]
    pub light_share: Option<f64>,
    /// How much longer or shorter than usual a normal trip takes, at most, as a share [default: 0.1]
    #[arg(long)]
    pub driver_spread: Option<f64>,
}

/// The options with every default filled in and every range checked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Recipe {
    pub part: Part,
    pub vehicles: u32,
    /// From west to east, and from south to north.
    pub size_km: [f64; 2],
    /// Whether whole regions are crowded or nearly empty.
    pub uneven: bool,
    pub hot_spot: u32,
    pub hot_spot_side_m: f64,
    pub hot_spot_is_busy: bool,
    pub jam: u32,
    pub convoys: u32,
    pub anomaly_share: f64,
    pub calm_s: Option<u32>,
    pub interval_s: Option<f64>,
    pub noise_m: f64,
    pub late_share: f64,
    pub late_s_max: f64,
    pub duplicate_share: f64,
    pub stuck_share: f64,
    pub rush_share: f64,
    pub closure_share: f64,
    pub light_share: f64,
    pub driver_spread: f64,
    /// Whether ordinary vehicles have IDs as long as real ones.
    pub long_ids: bool,
    /// The most vehicles that shuttle between one depot and one customer.
    pub pair_vehicles_max: usize,
    /// The share of customers that are a long haul away.
    pub long_haul_share: f64,
}

impl Preset {
    pub fn duration_s(self) -> u32 {
        match self {
            Self::Town => 600,
            Self::Peak | Self::Continent => 260,
            Self::Routes => 36_000,
        }
    }

    fn vehicles(self) -> u32 {
        match self {
            Self::Town => 2_000,
            Self::Peak => PEAK_VEHICLES,
            Self::Continent => 16_000_000,
            Self::Routes => 400,
        }
    }
}

impl TrafficOptions {
    pub(crate) fn recipe(&self) -> Result<Recipe, TrafficError> {
        let vehicles = self.vehicles.unwrap_or(self.preset.vehicles());
        let large = u32::from(vehicles >= LARGE_VEHICLES);
        let routes = self.preset == Preset::Routes;
        let side_km = 600.0 * (f64::from(vehicles) / f64::from(PEAK_VEHICLES)).sqrt();
        let continent = self.preset == Preset::Continent;
        let size_km = if continent { CONTINENT_KM } else { [side_km.clamp(50.0, 5_000.0); 2] };
        let convoys = if routes { 0 } else { (vehicles / 50_000).clamp(7, 40) };
        let recipe = Recipe {
            part: self.part.unwrap_or(Part::WHOLE),
            vehicles,
            size_km: self.side_km.map_or(size_km, |side_km| [side_km; 2]),
            uneven: continent,
            hot_spot: self.hot_spot.unwrap_or(large * 40_000),
            hot_spot_side_m: self.hot_spot_side_m.unwrap_or(1_000.0),
            hot_spot_is_busy: self.hot_spot_busy.unwrap_or(self.preset == Preset::Peak),
            jam: self.jam.unwrap_or(large * 5_000),
            convoys: self.convoys.unwrap_or(convoys),
            anomaly_share: self.anomaly_share.unwrap_or(if routes { 0.05 } else { 0.005 }),
            calm_s: self.calm_s.or(routes.then_some(18_000)),
            interval_s: self.interval_s,
            noise_m: self.noise_m.unwrap_or(3.0),
            late_share: self.late_share.unwrap_or(0.1),
            late_s_max: self.late_s_max.unwrap_or(45.0),
            duplicate_share: self.duplicate_share.unwrap_or(0.005),
            stuck_share: self.stuck_share.unwrap_or(if routes { 0.02 } else { 0.0 }),
            rush_share: self.rush_share.unwrap_or(0.0),
            closure_share: self.closure_share.unwrap_or(0.0),
            light_share: self.light_share.unwrap_or(0.0),
            driver_spread: self.driver_spread.unwrap_or(0.1),
            long_ids: continent || self.preset == Preset::Peak,
            pair_vehicles_max: if routes { 12 } else { 18 },
            long_haul_share: if routes { 0.0 } else { 0.08 },
        };
        recipe.check()?;
        Ok(recipe)
    }
}

impl Recipe {
    fn check(&self) -> Result<(), TrafficError> {
        let beside_hot_spot = self.vehicles.saturating_sub(self.hot_spot).min(200_000);
        let ranges = [
            ("vehicles", f64::from(self.vehicles), 0.0, 1e8),
            ("side-km", self.size_km[0], 50.0, 5_000.0),
            ("hot-spot", f64::from(self.hot_spot), 0.0, f64::from(self.vehicles)),
            ("hot-spot-side-m", self.hot_spot_side_m, 0.0, 20_000.0),
            ("jam", f64::from(self.jam), 0.0, f64::from(beside_hot_spot)),
            ("convoys", f64::from(self.convoys), 0.0, 500.0),
            ("anomaly-share", self.anomaly_share, 0.0, 0.125),
            ("interval-s", self.interval_s.unwrap_or(1.0), 0.1, 3_600.0),
            ("noise-m", self.noise_m, 0.0, 1_000.0),
            ("late-share", self.late_share, 0.0, 1.0),
            ("late-s-max", self.late_s_max, 0.0, 600.0),
            ("duplicate-share", self.duplicate_share, 0.0, 1.0),
            ("stuck-share", self.stuck_share, 0.0, 1.0),
            ("rush-share", self.rush_share, 0.0, 1.0),
            ("closure-share", self.closure_share, 0.0, 1.0),
            ("light-share", self.light_share, 0.0, 1.0),
            ("driver-spread", self.driver_spread, 0.0, 0.5),
        ];
        match ranges.iter().find(|(_, value, least, most)| !(least..=most).contains(&value)) {
            Some((flag, value, least, most)) => {
                Err(TrafficError(format!("--{flag} is {value}; allowed: {least} to {most}")))
            }
            None => Ok(()),
        }
    }
}
