//! The check that a restored cluster's folders are all of one backup.
//!
//! Raft would take a folder from another time for a disk that has fallen behind, or for the newest
//! one, log by log, and the logs would no longer fit each other. So a backup leaves a [`Mark`] in
//! each folder, and a node that finds one starts no copy until every holder has shown the same.
//!
//! A folder that has run since an earlier restore has that mark too. So each draws a ticket when it
//! is first opened, and a node that has started vouches only for the tickets that it saw.
//!
//! A backup also has a cluster ID of its own, so that a restored cluster is deaf to the nodes that
//! it knows nothing of, such as one that joined later.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::Cut;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::founding::VIEW_NOTE;
use super::topology::View;
use crate::Node;
use crate::codec::{decode, encode};
use crate::rpc::{Call, Result, unavailable};

/// The note that holds the mark. Its name carries the format's version.
const NOTE: &str = "backup-1";
const ASKED_AT_ONCE: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Serialize, Deserialize)]
pub struct Backup {
    /// No other backup has this number.
    pub id: u64,
    pub name: String,
    /// The nodes that held copies.
    pub holders: Vec<Address>,
}

#[derive(Serialize, Deserialize)]
struct Mark {
    backup: Backup,
    ticket: Option<u64>,
    /// Once the check has passed, the tickets of the folders that were restored with this one.
    companions: Option<Vec<u64>>,
}

/// Marks a node's part of a backup.
pub fn mark(cut: &mut Cut, backup: Backup, view: &View) {
    cut.set_note(VIEW_NOTE, encode(&View { cluster: backup.id, ..view.clone() }));
    cut.set_note(NOTE, encode(&Mark { backup, ticket: None, companions: None }));
}

fn read_mark(node: &Node) -> Option<Mark> {
    node.host.store().note(NOTE).map(|note| decode(&note))
}

/// Asks where a node's folder comes from. It is answered across clusters.
#[derive(Serialize, Deserialize)]
pub struct AskOrigin {
    ticket: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Origin {
    /// It has no copies, so it can do no harm.
    Empty,
    /// From a backup, and waiting too.
    Restored {
        id: u64,
        name: String,
        ticket: u64,
    },
    /// It has passed the check, with the asker's folder among the others.
    Companion,
    Used,
}

impl Call for AskOrigin {
    type Reply = Origin;

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<Origin> {
        Ok(match read_mark(node) {
            Some(Mark { backup: Backup { id, name, .. }, ticket, companions: None }) => {
                let ticket = ticket.ok_or_else(|| unavailable("it is starting"))?;
                Origin::Restored { id, name, ticket }
            }
            Some(Mark { companions: Some(seen), .. }) if seen.contains(&self.ticket) => {
                Origin::Companion
            }
            _ if node.host.stored_groups().is_empty() => Origin::Empty,
            _ => Origin::Used,
        })
    }
}

/// Returns at once, unless the folder has just been restored.
pub async fn check(node: &Node) -> io::Result<()> {
    let Some(mut mark) = read_mark(node).filter(|mark| mark.companions.is_none()) else {
        return Ok(());
    };
    let (store, ticket) = (node.host.store(), *mark.ticket.get_or_insert(node.env.fresh_id));
    store.set_note(NOTE, encode(&mark)).await?;
    let backup = &mark.backup;
    let companions = loop {
        let obstacle = match ask_holders(node, backup, ticket).await {
            Ok(companions) => break companions,
            Err(obstacle) => format!("restored from the backup {}, but {obstacle}", backup.name),
        };
        if node.meters.isolation.lock().replace(obstacle.clone()).as_ref() != Some(&obstacle) {
            tracing::warn!(obstacle, "waiting for the other folders of a backup");
        }
        sleep(RETRY_PAUSE).await;
    };
    tracing::info!(backup = backup.name, "restored");
    store.set_note(NOTE, encode(&Mark { companions: Some(companions), ..mark })).await
}

/// The tickets of the other folders, or what is wrong with them.
async fn ask_holders(
    node: &Node,
    backup: &Backup,
    ticket: u64,
) -> std::result::Result<Vec<u64>, String> {
    let (mut tickets, mut strays, mut silent) = (Vec::new(), Vec::new(), Vec::new());
    if !backup.holders.contains(&node.config.address) {
        return Ok(tickets);
    }
    let ask = |at: Address| async move {
        (node.call(&at, &AskOrigin { ticket }, Bytes::new()).await, at)
    };
    let mut answers = stream::iter(backup.holders.clone()).map(ask).buffered(ASKED_AT_ONCE);
    while let Some((origin, at)) = answers.next().await {
        match origin {
            Ok(Origin::Companion) => return Ok(tickets),
            Ok(Origin::Empty) => {}
            Ok(Origin::Restored { id, ticket, .. }) if id == backup.id => tickets.push(ticket),
            Ok(Origin::Restored { name, .. }) => {
                strays.push(format!("{at} has a folder from another backup, {name}"));
            }
            Ok(Origin::Used) => strays.push(format!("{at} was not restored with this node")),
            Err(_) => silent.push(at),
        }
    }
    if !strays.is_empty() {
        let advice = "Restore every node from one backup; to mend one node, empty its folder";
        return Err(format!("{}. {advice}", strays.join(", and ")));
    }
    if !silent.is_empty() && !node.host.is_disk_trusted() {
        let advice = "if one is lost for good, see `convoy admin trust-disk`";
        return Err(format!("waiting to hear from {} ({advice})", silent.join(", ")));
    }
    Ok(tickets)
}
