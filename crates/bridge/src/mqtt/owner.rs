//! Whose messages a file of the spool holds.
//!
//! They are stored as they came, so a bridge with other flags would misread them, and one with another
//! token might give them to another tenant.

use rumqttc::v5::mqttbytes::v5::Publish;
use sha2::{Digest, Sha256};
use url::Url;

use crate::BridgeOptions;
use crate::payload::PayloadOptions;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Owner {
    /// As `HOST:PORT`.
    broker: String,
    client_id: String,
    urls: Vec<String>,
    /// A digest of the token, and of the flags for reading messages.
    manner: String,
}

/// Files keep this digest across upgrades, so it leaves out the fields from `arrival` on, which are no flags.
fn manner(options: &PayloadOptions, token: Option<&str>) -> String {
    let fields = format!("{options:?}");
    let (flags, _) = fields.rsplit_once(", arrival: ").expect("the options have that field");
    format!("{:x}", Sha256::digest(format!("{flags} }} }} {token:?}")))
}

impl Owner {
    /// The topic of a file's first packet.
    pub const TOPIC: &[u8] = b"owner";

    pub fn new(options: &BridgeOptions, url: &Url, urls: Vec<String>, token: Option<&str>) -> Self {
        Self {
            broker: format!("{}:{}", url.host_str().unwrap_or_default(), super::broker::port(url)),
            client_id: options.broker.client_id.clone(),
            urls,
            manner: manner(&options.payload, token),
        }
    }

    /// Whom a file waits for, unless this bridge may send it. If its folder `is_named` by the user,
    /// other URLs are taken for the same cluster's. Files from before 0.6.1 name only URLs, so the
    /// caller must say whether one `seems_own`. Other flags may read it only if its topics `are_covered`.
    pub fn other(
        &self,
        head: &Publish,
        is_named: bool,
        seems_own: bool,
        are_covered: bool,
    ) -> Option<String> {
        let text = String::from_utf8_lossy(&head.payload);
        let knows = |url: &str| self.urls.iter().any(|it| it == url);
        let Ok(Self { broker, client_id, urls, manner }) = serde_json::from_str(&text) else {
            let is_own = seems_own && (is_named || text.split(' ').any(knows));
            return (!is_own).then(|| format!("the bridge that wrote it for {text}"));
        };
        let is_same_session = broker == self.broker && client_id == self.client_id;
        let is_own = match urls.iter().any(|it| knows(it)) {
            true => is_same_session || manner == self.manner,
            false => is_same_session && is_named,
        };
        let is_own = is_own && (are_covered || manner == self.manner);
        (!is_own).then(|| format!("the bridge {client_id:?} from {broker} to {}", urls.join(" ")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_flags_have_the_digest_that_release_0_6_1_stored() {
        let options =
            PayloadOptions { payload: None, vehicle_from_topic: None, read: Default::default() };
        let stored = "7ba8c378b2a088fe4167b80a1cf1ddccb469db18006705a7ed454d0dbd941e47";
        assert_eq!(manner(&options, None), stored);
    }
}
