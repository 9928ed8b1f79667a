//! The folder of keys that `convoy keys` writes for each machine, and that a node reads.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use convoy_api::tokens::Entry;
use convoy_core::Millis;
use convoy_net::{NodeKeys, PemPair};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::certificate::Certificate;

pub const AUTHORITY_FILE: &str = "ca.pem";
pub const CERTIFICATE_FILE: &str = "node.pem";
pub const KEY_FILE: &str = "node.key";
pub const TOKENS_FILE: &str = "tokens.toml";
const TOKENS_VERSION: u32 = 1;

pub struct KeyFolder {
    pub peer: NodeKeys,
    own: PemPair,
    pub tokens: Vec<Entry>,
}

impl KeyFolder {
    /// Reads the folder, and checks that peers would accept its certificate at `address`.
    pub fn read(folder: &Path, address: &str) -> Result<Self> {
        let flag = format!("--keys {}", folder.display());
        ensure!(
            !folder.join("hosts").is_dir(),
            "{flag}: give this machine's own folder, which is under hosts/"
        );
        let own = read_pair(&folder.join(CERTIFICATE_FILE), &folder.join(KEY_FILE))?;
        let peer = NodeKeys::from_pem(&read_text(&folder.join(AUTHORITY_FILE))?, &own);
        let peer = peer.context(flag.clone())?;
        peer.check(address).with_context(|| format!("{flag}: not usable at {address}"))?;
        Ok(Self { peer, own, tokens: read_tokens(&folder.join(TOKENS_FILE))? })
    }

    /// How to serve clients at `url`: with the node's own certificate, or with the given one and its
    /// key. Also gives the time at which the first of the node's certificates expires.
    pub fn https(
        &self,
        public: Option<(&Path, &Path)>,
        url: &str,
        address: &str,
    ) -> Result<(Arc<rustls::ServerConfig>, Millis)> {
        let own_end = *Certificate::from_pem(&self.own.certificate)?.valid.end();
        let Some((chain, key)) = public else {
            return Ok((self.own.https()?, own_end.as_millisecond()));
        };
        let read = || {
            let pair = read_pair(chain, key)?;
            let certificate = Certificate::from_pem(&pair.certificate)?;
            // A proxy at the public URL may know the node by its address.
            let urls = [Url::parse(url)?, Url::parse(&format!("https://{address}"))?];
            let hosts = urls.each_ref().map(|url| url.host_str().unwrap_or_default());
            certificate.check(&hosts.map(|host| host.trim_matches(['[', ']'])))?;
            anyhow::Ok((pair.https()?, own_end.min(*certificate.valid.end()).as_millisecond()))
        };
        read().with_context(|| format!("--https-certificate {}", chain.display()))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TokensFile {
    version: u32,
    token: Vec<Entry>,
}

pub fn read_tokens(path: &Path) -> Result<Vec<Entry>> {
    let name = path.display();
    let file: TokensFile = toml::from_str(&read_text(path)?).context(name.to_string())?;
    ensure!(file.version == TOKENS_VERSION, "{name}: unknown version {}", file.version);
    Ok(file.token)
}

pub fn tokens_text(token: Vec<Entry>) -> Result<String> {
    Ok(toml::to_string(&TokensFile { version: TOKENS_VERSION, token })?)
}

fn read_pair(certificate: &Path, key: &Path) -> Result<PemPair> {
    Ok(PemPair { certificate: read_text(certificate)?, key: read_text(key)? })
}

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
