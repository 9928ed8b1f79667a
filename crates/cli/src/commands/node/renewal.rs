//! Reads the certificates and tokens again: on SIGHUP, and whenever their files change.
//!
//! Files that cannot be used change nothing. Open connections stay, and a new authority needs a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use convoy_api::{Access, tokens};
use convoy_net::{NodeKeys, Renewable};
use convoy_node::Node;
use convoy_service::{Report, Service};
use rustls::server::ResolvesServerCert;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::Notify;

use super::{Security, security};
use crate::config::NodeOptions;
use crate::key_folder::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, TOKENS_FILE, read_tokens};

const LOOK_GAP: Duration = Duration::from_secs(1);

pub struct Renewal {
    options: NodeOptions,
    hangups: Signal,
    changes: Arc<Notify>,
    peer: Option<NodeKeys>,
    https: Option<Arc<Renewable<dyn ResolvesServerCert>>>,
    access: Access,
}

impl Renewal {
    /// SIGHUP is caught without keys too, or reloading such a node would end it.
    pub fn of(options: &NodeOptions, security: &mut Security) -> Result<Self> {
        let changes = Arc::new(Notify::new());
        watch(options, changes.clone())?;
        let https = security.https.as_mut().map(Arc::make_mut);
        Ok(Self {
            options: options.clone(),
            hangups: signal(SignalKind::hangup())?,
            changes,
            peer: security.peer.clone(),
            https: https.map(Renewable::put_into),
            access: security.access.clone(),
        })
    }

    pub async fn run(mut self, node: Arc<Node>) {
        loop {
            tokio::select! {
                _ = self.hangups.recv() => {}
                () = self.changes.notified() => {}
            }
            if let (Some(folder), Access::Tokens(list)) = (&self.options.common.keys, &self.access)
            {
                tokio::task::block_in_place(|| {
                    reread_tokens(folder, list);
                    self.reread_certificates(&node);
                });
            }
        }
    }

    fn reread_certificates(&self, node: &Node) {
        match security(&self.options) {
            Ok(new) => {
                self.peer.iter().zip(new.peer).for_each(|(keys, new)| keys.renew(&new));
                self.https
                    .iter()
                    .zip(new.https)
                    .for_each(|(it, new)| it.set(new.cert_resolver.clone()));
                new.expiry_ms.inspect(|ms| node.report(Report::CertificateExpiry(*ms)));
                tracing::info!("read the certificates again");
            }
            Err(error) => {
                tracing::error!(error = format!("{error:#}"), "kept the old certificates")
            }
        }
    }
}

fn reread_tokens(folder: &Path, list: &tokens::List) {
    match read_tokens(&folder.join(TOKENS_FILE)) {
        Ok(entries) => {
            let count = entries.len();
            list.replace(entries);
            tracing::info!(count, "read the tokens again");
        }
        Err(error) => tracing::error!(error = format!("{error:#}"), "kept the old tokens"),
    }
}

/// It compares what the paths lead to. The system's notices follow a folder, and so miss that another
/// has taken its place, or that a link on the way has changed.
fn watch(options: &NodeOptions, changes: Arc<Notify>) -> std::io::Result<()> {
    let Some(keys) = options.common.keys.as_deref() else { return Ok(()) };
    let own = [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, TOKENS_FILE].map(|it| keys.join(it));
    let public = options.own.https_certificate.iter().chain(&options.own.https_key);
    let files: Vec<PathBuf> = public.cloned().chain(own).collect();
    let look = move || Vec::from_iter(files.iter().map(|it| std::fs::read(it).ok()));
    let (mut seen, mut was_changing) = (look(), false);
    let tell = move || {
        loop {
            std::thread::sleep(LOOK_GAP);
            let is_changing = std::mem::replace(&mut seen, look()) != seen;
            // A certificate and its key are written one after the other.
            if was_changing && !is_changing {
                changes.notify_one();
            }
            was_changing = is_changing;
        }
    };
    std::thread::Builder::new().name("keys".into()).spawn(tell).map(drop)
}
