//! Where the broker is, and who logs in to it.

use std::net::IpAddr;
use std::path::PathBuf;

use url::Url;

#[derive(clap::Args)]
#[command(next_help_heading = "Broker")]
pub struct BrokerOptions {
    /// mqtt://HOST:1883 for MQTT 5, or kafka://HOST:9092,HOST:9092; for TLS, mqtts:// or kafkas://
    #[arg(long, value_name = "URL")]
    pub broker: Address,
    /// Names the MQTT session in which the broker keeps messages. Each bridge needs its own
    #[arg(long, value_name = "ID", default_value = "convoy-bridge")]
    pub client_id: String,
    /// How long the broker keeps that session while the bridge is away
    #[arg(long, default_value_t = 86_400, value_parser = clap::value_parser!(u32).range(1..))]
    pub session_s: u32,
    /// The user to log in as
    #[arg(long, value_name = "NAME")]
    pub broker_user: Option<String>,
    /// That user's password
    #[arg(long, env = "CONVOY_BROKER_PASSWORD", hide_env_values = true, value_name = "PASSWORD")]
    pub broker_password: Option<String>,
    /// The broker's CA certificate (PEM), trusted instead of the system's roots
    #[arg(long, value_name = "FILE")]
    pub broker_ca: Option<PathBuf>,
}

#[derive(Clone)]
pub enum Address {
    Mqtt(Url),
    /// Each server has its port.
    Kafka {
        servers: String,
        has_tls: bool,
    },
}

impl std::str::FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "it must be mqtt://HOST[:PORT] or mqtts://HOST[:PORT], or kafka:// or \
            kafkas:// and a list of HOST:PORT";
        let Some((scheme @ ("kafka" | "kafkas"), servers)) = text.split_once("://") else {
            let url = text.parse::<Url>().ok().filter(|it| matches!(it.scheme(), "mqtt" | "mqtts"));
            return url.map(Self::Mqtt).ok_or(FORM);
        };
        let is_server = |it: &str| {
            it.rsplit_once(':').is_some_and(|it| !it.0.contains('@') && it.1.parse::<u16>().is_ok())
        };
        let found = Self::Kafka { servers: servers.into(), has_tls: scheme == "kafkas" };
        servers.split(',').all(is_server).then_some(found).ok_or(FORM)
    }
}

pub fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
