//! The check that a restored cluster's folders are all of one backup.
//!
//! Raft would take a folder from another time for a disk that has fallen behind, or for the newest
//! one, log by log, and the logs would no longer fit each other. So a backup leaves a [`Mark`] in
//! each folder, and a node that finds one starts no copy until every holder has shown the same.
//!
//! A folder that has run since an earlier restore has that mark too. So each draws a ticket when it
//! is first opened, and a node that has started vouches only for the tickets that it saw, and once
//! for each holder that it was told to do without.
//!
//! Every restore is a history of its own, with a cluster ID of its own. So it is deaf to the nodes of
//! any other, such as one that joined later, and deletes none of their objects. The first of the
//! restored holders draws the ID, and the others take it from a node that vouches for them. Two must
//! never draw, so none does without one that it has heard, or without the [`Consent`] of most of the
//! control log's holders.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::Cut;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::ClusterNode;
use super::founding::{VIEW_NOTE, common_view, greet, remember};
use crate::codec::{decode, encode};
use crate::history::lineage::RESTORED_NOTE;
use crate::rpc::{Call, Result, unavailable};
use crate::topology::{CONTROL, View};

/// The note that holds the mark. Its name carries the format's version.
const NOTE: &str = "backup-1";
/// The note that lists the holders which were silent when the check passed.
const ABSENT_NOTE: &str = "backup-absent-1";
const ASKED_AT_ONCE: usize = 16;
/// Asked with by a node that needs no vouching.
const NO_TICKET: u64 = 0;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Serialize, Deserialize)]
pub struct Backup {
    /// No other backup has this number.
    pub id: u64,
    pub name: String,
    /// The nodes that held copies.
    pub holders: Vec<Address>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    backup: Backup,
    ticket: Option<u64>,
    /// Once the check has passed, the tickets of the folders that were restored with this one.
    companions: Option<Vec<u64>>,
}

/// Marks a node's part of a backup. Its cluster ID is that of no running cluster.
pub fn mark(cut: &mut Cut, backup: Backup, view: &View) {
    cut.set_note(VIEW_NOTE, encode(&View { cluster: backup.id, ..view.clone() }));
    cut.set_note(NOTE, encode(&Mark { backup, ticket: None, companions: None }));
}

fn read_mark(node: &ClusterNode) -> Option<Mark> {
    node.host.store().note(NOTE).map(|note| decode(&note))
}

/// Whether the folder has been restored, and has yet to pass the check.
pub(super) fn is_pending(store: &convoy_replica::Store) -> bool {
    store.note(NOTE).is_some_and(|note| decode::<Mark>(&note).companions.is_none())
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
    const IS_FOR_STRANGERS: bool = true;
    type Reply = Origin;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<Origin> {
        Ok(match read_mark(node) {
            Some(Mark { backup: Backup { id, name, .. }, ticket, companions: None }) => {
                let ticket = ticket.ok_or_else(|| unavailable("it is starting"))?;
                Origin::Restored { id, name, ticket }
            }
            Some(Mark { companions: Some(seen), .. }) if seen.contains(&self.ticket) => {
                Origin::Companion
            }
            Some(mark) if admit_latecomer(node, &mark, self.ticket).await? => Origin::Companion,
            _ if node.host.stored_groups().is_empty() => Origin::Empty,
            _ => Origin::Used,
        })
    }
}

/// For each backup, the one node that this one has let begin its restore. A restart forgets them, which
/// is the way out if that node is lost before anybody has its ID.
pub type Consents = Mutex<BTreeMap<u64, Address>>;

/// Asks for leave to draw a restore's ID. It is answered across clusters, with the node that has it.
#[derive(Serialize, Deserialize)]
pub struct Consent {
    backup: u64,
    to: Address,
}

impl Call for Consent {
    const IS_FOR_STRANGERS: bool = true;
    type Reply = Address;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<Address> {
        Ok(node.consents.lock().entry(self.backup).or_insert(self.to).clone())
    }
}

/// Asks in turn, so that of two rivals the one that is ahead gets them all.
async fn win_consent(
    node: &ClusterNode,
    backup: &Backup,
    voters: &[Address],
) -> std::result::Result<(), String> {
    let call = Consent { backup: backup.id, to: node.config.address.clone() };
    let (mut won, mut obstacle) = (0, String::new());
    for at in voters {
        match node.call(at, &call, Bytes::new()).await {
            Ok(to) if to == call.to => won += 1,
            Ok(to) => {
                let advice = format!("if it is lost for good, restart {at}");
                obstacle = format!("waiting to hear from {to}, which may have begun it ({advice})");
            }
            Err(_) if !obstacle.is_empty() => {}
            Err(_) => obstacle = format!("waiting to hear from {at}"),
        }
    }
    if 2 * won > voters.len() { Ok(()) } else { Err(obstacle) }
}

/// Vouches for a holder that was absent, unless the backup is being restored anew without this node.
async fn admit_latecomer(node: &ClusterNode, mark: &Mark, asker: u64) -> Result<bool> {
    let store = node.host.store();
    let mut absent: Vec<Address> = store.note(ABSENT_NOTE).map_or(Vec::new(), |it| decode(&it));
    let mut seen = mark.companions.clone().unwrap_or_default();
    if absent.is_empty() || asker == NO_TICKET {
        return Ok(false);
    }
    let mut latecomer = None;
    for (origin, at) in ask_origins(node, &mark.backup, NO_TICKET).await {
        match origin {
            Ok(Origin::Restored { ticket, .. }) if seen.contains(&ticket) => {}
            Ok(Origin::Restored { id, ticket, .. })
                if id == mark.backup.id && absent.contains(&at) =>
            {
                latecomer = latecomer.or((ticket == asker).then_some(at));
            }
            Ok(Origin::Restored { .. }) => return Ok(false),
            _ => {}
        }
    }
    let Some(latecomer) = latecomer else { return Ok(false) };
    absent.retain(|at| *at != latecomer);
    seen.push(asker);
    let mark = Mark { companions: Some(seen), ..mark.clone() };
    store.set_note(NOTE, encode(&mark)).await.map_err(unavailable)?;
    store.set_note(ABSENT_NOTE, encode(&absent)).await.map_err(unavailable)?;
    Ok(true)
}

/// Each holder's answer, in their order. It is boxed, since answering may mean asking.
fn ask_origins<'a>(
    node: &'a ClusterNode,
    backup: &Backup,
    ticket: u64,
) -> BoxFuture<'a, Vec<(Result<Origin>, Address)>> {
    let ask = move |at: Address| async move {
        (node.call(&at, &AskOrigin { ticket }, Bytes::new()).await, at)
    };
    Box::pin(stream::iter(backup.holders.clone()).map(ask).buffered(ASKED_AT_ONCE).collect())
}

/// Returns at once, unless the folder has just been restored.
pub async fn check(node: &ClusterNode) -> io::Result<()> {
    let Some(mut mark) = read_mark(node).filter(|mark| mark.companions.is_none()) else {
        return Ok(());
    };
    let (store, ticket) = (node.host.store(), *mark.ticket.get_or_insert(node.env.fresh_id));
    store.set_note(NOTE, encode(&mark)).await?;
    let (backup, mut so_far) = (&mark.backup, Default::default());
    let Passed { cluster, companions, absent } = loop {
        let obstacle = match ask_holders(node, backup, ticket, &mut so_far).await {
            Ok(outcome) => break outcome,
            Err(obstacle) => format!("restored from the backup {}, but {obstacle}", backup.name),
        };
        if node.meters.isolation.lock().replace(obstacle.clone()).as_ref() != Some(&obstacle) {
            tracing::warn!(obstacle, "waiting for the other folders of a backup");
        }
        sleep(RETRY_PAUSE).await;
    };
    let view = View { cluster, ..View::clone(&*node.view().map_err(io::Error::other)?) };
    store.set_note(RESTORED_NOTE, encode(&cluster)).await?;
    remember(node, &view).await?;
    store.set_note(ABSENT_NOTE, encode(&absent)).await?;
    node.view.send_replace(Some(Arc::new(view)));
    tracing::info!(backup = backup.name, cluster = format!("{cluster:016x}"), "restored");
    store.set_note(NOTE, encode(&Mark { companions: Some(companions), ..mark })).await
}

/// The ID of the cluster that these nodes are in.
async fn cluster_of(node: &ClusterNode, addresses: &[Address]) -> std::result::Result<u64, String> {
    let answers = greet(node, addresses).await.into_iter();
    let greetings = Vec::from_iter(answers.filter_map(|(_, greeting)| greeting));
    let silent = || format!("waiting to hear from {}", addresses.join(", "));
    Ok(common_view(&greetings)?.ok_or_else(silent)?.cluster)
}

struct Passed {
    cluster: u64,
    /// The tickets of the other folders.
    companions: Vec<u64>,
    absent: Vec<Address>,
}

/// Fails with what is wrong with the other folders. `heard` gathers the holders that have shown theirs.
async fn ask_holders(
    node: &ClusterNode,
    backup: &Backup,
    ticket: u64,
    (heard, has_asked): &mut (BTreeSet<Address>, bool),
) -> std::result::Result<Passed, String> {
    let (mut tickets, mut strays) = (Vec::new(), Vec::new());
    let [mut waiting, mut companions, mut running, mut silent]: [Vec<Address>; 4] = <_>::default();
    for (origin, at) in ask_origins(node, backup, ticket).await {
        match origin {
            Ok(Origin::Companion) => companions.push(at),
            Ok(Origin::Empty) => {}
            Ok(Origin::Restored { id, ticket, .. }) if id == backup.id => {
                tickets.push(ticket);
                heard.insert(at.clone());
                waiting.push(at);
            }
            Ok(Origin::Restored { name, .. }) => {
                strays.push(format!("{at} has a folder from another backup, {name}"));
            }
            Ok(Origin::Used) => {
                strays.push(format!("{at} was not restored with this node"));
                running.push(at);
            }
            Err(_) => silent.push(at),
        }
    }
    if !companions.is_empty() {
        let cluster = cluster_of(node, &companions[..1]).await?;
        return Ok(Passed { cluster, companions: tickets, absent: silent });
    }
    if !backup.holders.contains(&node.config.address) {
        // Nobody vouches for a folder without copies. It joins what most of the holders run.
        if !waiting.is_empty() || running.len() <= silent.len() {
            return Err("waiting for the nodes that hold the copies".into());
        }
        let cluster = cluster_of(node, &running).await?;
        return Ok(Passed { cluster, companions: Vec::new(), absent: Vec::new() });
    }
    if !strays.is_empty() {
        let advice = "Restore every node from one backup; to mend one node, empty its folder";
        return Err(format!("{}. {advice}", strays.join(", and ")));
    }
    if !silent.is_empty() && !node.host.is_disk_trusted() {
        let advice = "if one is lost for good, see `convoy admin trust-disk`";
        return Err(format!("waiting to hear from {} ({advice})", silent.join(", ")));
    }
    if let Some(at) = silent.iter().find(|at| heard.contains(*at)) {
        let advice = "if it is lost for good, restart this node and give `trust-disk` again";
        return Err(format!("waiting to hear from {at}, which may have begun it ({advice})"));
    }
    let voters = node.view().map_err(|fault| fault.to_string())?.topology.holders(CONTROL);
    let voters = Vec::from_iter(voters.into_iter().map(|(_, at)| at));
    if 2 * voters.iter().filter(|at| !silent.contains(at)).count() <= voters.len() {
        return Err(format!(
            "waiting to hear from more of {}, to make a majority",
            silent.join(", ")
        ));
    }
    // One that has asked may hold the consents that the first would need.
    if let Some(first) = waiting.first().filter(|it| **it != node.config.address && !*has_asked) {
        return Err(format!("waiting for {first} to begin the restore"));
    }
    *has_asked = true;
    win_consent(node, backup, &voters).await?;
    let cluster = xxh3_64(&encode(&(backup.id, node.env.fresh_id)));
    Ok(Passed { cluster, companions: tickets, absent: silent })
}
