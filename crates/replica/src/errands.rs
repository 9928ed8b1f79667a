//! What a leader sends one follower beside the stream: large or old entries, and snapshots.
//!
//! No call has a deadline of its own, so a large entry or a slow link is waited for, never resent.

use std::ops::Range;
use std::sync::Arc;

use convoy_net::{Address, Lane};
use tokio::time::{Instant, sleep};

use crate::group::{Errand, Message};
use crate::wire::{self, Request};
use crate::{NodeId, Replica};

impl Replica {
    pub(crate) fn start_errand(self: &Arc<Self>, node: NodeId, address: Address, errand: Errand) {
        let replica = self.clone();
        self.context.spawn(async move {
            match errand {
                Errand::Append(append, range) => {
                    replica.send_append((node, &address), *append, range).await
                }
                Errand::Snapshot { term } => replica.offer_snapshot((node, &address), term).await,
            }
        });
    }

    async fn send_append(&self, to: (NodeId, &str), mut append: Message, range: Range<u64>) {
        let (context, term) = (&self.context, append.term);
        let entries = context.store.wal.read(context.group, range.clone(), usize::MAX).await;
        // The log may have been cut meanwhile, or replaced by another leader's.
        let is_whole = |entries: &Vec<_>| entries.len() as u64 == range.end - range.start;
        let is_sent = match entries.ok().filter(is_whole) {
            Some(entries) if self.group.lock().term() == term => {
                append.entries = entries;
                let (request, commands) = wire::pack(vec![append]);
                // A large command is always alone, and is not copied.
                let body =
                    if let [one] = &commands[..] { one.clone() } else { commands.concat().into() };
                context.caller.call::<()>(to, Lane::Slice, request, body).await.is_ok()
            }
            _ => false,
        };
        self.group.lock().note_append(to.0, term, is_sent.then_some(range.end), Instant::now());
        context.wake.notify_one();
    }

    async fn offer_snapshot(&self, to: (NodeId, &str), term: u64) {
        let is_needless = async {
            while self.group.lock().awaits_snapshot(to.0, term) {
                sleep(self.context.timing.heartbeat).await;
            }
        };
        let is_installed = tokio::select! {
            biased;
            () = is_needless => return,
            sent = self.send_snapshot(to) => sent.is_some(),
        };
        self.group.lock().note_snapshot(to.0, term, is_installed, Instant::now());
    }

    /// The peer fetches the files first, which can take long. If the log has moved past the
    /// checkpoint by then, the next try takes a newer one, and only the difference is left to do.
    async fn send_snapshot(&self, to: (NodeId, &str)) -> Option<()> {
        let context = &self.context;
        let manifest = context.files.manifest()?;
        context.files.note_sending(&manifest);
        let body = wire::encode(&*manifest);
        context.caller.call::<()>(to, Lane::Bulk, Request::Prepare, body.clone()).await.ok()?;
        if context.store.wal.head(context.group).purged.index > manifest.index() {
            return None;
        }
        context.caller.call(to, Lane::Bulk, Request::Install, body).await.ok()
    }
}
