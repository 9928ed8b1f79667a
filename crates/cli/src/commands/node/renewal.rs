//! Reads the certificates and tokens again: on SIGHUP, and on Linux whenever their folders change.
//!
//! Files that cannot be used change nothing. Open connections stay, and a new authority needs a restart.

use std::path::Path;
use std::sync::Arc;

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
use crate::key_folder::{TOKENS_FILE, read_tokens};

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
        #[cfg(target_os = "linux")]
        if let Err(error) = watch(options, changes.clone()) {
            tracing::warn!(%error, "cannot watch the keys, so only SIGHUP reads them again");
        }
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

/// It watches folders, since files are replaced by renaming, and Kubernetes renames a link beside them.
#[cfg(target_os = "linux")]
fn watch(options: &NodeOptions, changes: Arc<Notify>) -> std::io::Result<()> {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    /// A certificate and its key are written one after the other.
    const SETTLING_TIME: std::time::Duration = std::time::Duration::from_secs(1);

    let Some(keys) = options.common.keys.as_deref() else { return Ok(()) };
    let events = inotify::init(CreateFlags::CLOEXEC)?;
    let files = [&options.own.https_certificate, &options.own.https_key];
    for folder in files.into_iter().flatten().filter_map(|file| file.parent()).chain([keys]) {
        let kinds = WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_TO | WatchFlags::CREATE;
        inotify::add_watch(&events, Path::new(".").join(folder), kinds)?;
    }
    let tell = move || {
        while rustix::io::retry_on_intr(|| rustix::io::read(&events, &mut [0; 4096])).is_ok() {
            std::thread::sleep(SETTLING_TIME);
            changes.notify_one();
        }
    };
    std::thread::Builder::new().name("keys".into()).spawn(tell).map(drop)
}
