//! The journal in a store that some node has, and the coordinator does not.
//!
//! Either of the two may be the mistyped one, or the store may be changing node by node. Nobody can tell
//! which a restore will be given, so each gets the orders, through a node that has it. None is told
//! that it is complete: the node that has it may be down while an order is given.
//!
//! It may also be the store of a drill, or of a drill's original, and one node's setting must not let
//! either bind the other. So nothing in it is obeyed, and it is told of no takeover.

use std::sync::Arc;

use bytes::Bytes;
use convoy_history::{JournalEntry, Note, Notes};
use convoy_net::{Address, Lane};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::HistoryNode;
use super::bucket::REQUEST_TIME_MAX;
use super::journal::{PUTS_AT_ONCE, read_store, write_store};
use crate::rpc::{Call, Fault, Result, Tagged, unavailable};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OtherStore {
    pub(super) url: String,
    pub(super) via: Address,
}

impl OtherStore {
    pub(super) async fn read(&self, node: &HistoryNode) -> Result<Notes> {
        self.call(node, &ReadStore { url: self.url.clone() }).await
    }

    pub(super) async fn write(
        &self,
        node: &HistoryNode,
        notes: Notes,
        progress: &Notify,
    ) -> Result<()> {
        let is_order =
            |it: &Note| matches!(it.entry, JournalEntry::Erased(_) | JournalEntry::Revoked(_));
        let orders = Vec::from_iter(notes.into_iter().filter(is_order));
        for some in orders.chunks(PUTS_AT_ONCE) {
            self.call(node, &WriteStore { url: self.url.clone(), notes: some.to_vec() }).await?;
            progress.notify_waiters();
        }
        Ok(())
    }

    async fn call<C: Tagged>(&self, node: &HistoryNode, call: &C) -> Result<C::Reply> {
        // A store's silence is for that node to tell.
        let answer = timeout(2 * REQUEST_TIME_MAX, node.call(&self.via, call, Bytes::new())).await;
        answer.map_err(|_| Fault::Unreachable(self.via.clone()))?
    }
}

/// The node may have been restarted with another store since the coordinator has heard from it.
fn require_url(node: &HistoryNode, url: &str) -> Result<()> {
    match &node.env.remote {
        Some(store) if store.url == url => Ok(()),
        _ => Err(Fault::Elsewhere(None)),
    }
}

fn failure(node: &HistoryNode, fault: Fault) -> Fault {
    let address = &node.config.address;
    unavailable(format!(
        "{address} has another history_store than the coordinator, and cannot keep erasures and \
         revocations there: {fault}"
    ))
}

#[derive(Serialize, Deserialize)]
pub struct ReadStore {
    url: String,
}

impl Call for ReadStore {
    const LANE: Lane = Lane::Bulk;
    type Reply = Notes;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Notes> {
        require_url(node, &self.url)?;
        read_store(node).await.map_err(|fault| failure(node, fault))
    }
}

#[derive(Serialize, Deserialize)]
pub struct WriteStore {
    url: String,
    notes: Vec<Note>,
}

impl Call for WriteStore {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        require_url(node, &self.url)?;
        let notes = Notes::from_iter(self.notes);
        write_store(node, notes, &Notify::new()).await.map_err(|fault| failure(node, fault))
    }
}
