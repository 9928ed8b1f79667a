//! The files of logs that have left this node.
//!
//! A node that returns late keeps them for a while, since those logs may come back. No compaction
//! rewrites them. So it asks the present holders what they still list, and deletes the rest: erased and
//! expired fixes leave this disk as they leave theirs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::Segment;
use convoy_net::Lane;
use convoy_replica::GroupId;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::HistoryNode;
use super::folder::{self, Folder};
use super::read::HEAD_START;
use crate::base::replicas::require_current;
use crate::rpc::{Call, Fault, Result};
use crate::topology::Topology;

/// It is well under the time for which a replaced file holds up the end of an erasure. So this node has
/// deleted its copy by the time that status says so.
pub const CHECK_EVERY: Duration = super::GRACE.checked_div(4).expect("four is not zero");

/// The names of the files that each of some logs has a use for.
pub struct InUse(Vec<(GroupId, BTreeSet<String>)>);

/// Asks a current copy which files a new copy of its log would have to fetch.
#[derive(Serialize, Deserialize)]
pub struct AskInUse(GroupId);

impl Call for AskInUse {
    const LANE: Lane = Lane::Bulk;
    type Reply = BTreeSet<String>;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Self::Reply> {
        let history = node.of(self.0)?;
        require_current(&*node.replica(self.0).ok_or(Fault::Elsewhere(None))?)?;
        let state = history.state.lock();
        // An erasure cannot rewrite a file that the holders have lost, and does not wait for it.
        let escapes = |it: &Segment| state.is_lost(it) && state.catalog.is_erasing(it.span_ms.0);
        let local = state.catalog.segments.iter().filter(|it| it.remote.is_none() && !escapes(it));
        Ok(local.map(Segment::file_name).collect())
    }
}

async fn logs(node: &HistoryNode, topology: &Topology) -> io::Result<Vec<GroupId>> {
    let has_left = |group: &GroupId| {
        topology.groups.get(*group as usize).is_some_and(|it| !it.holders.contains(&node.id))
    };
    Ok(folder::groups(node).await?.into_iter().filter(has_left).collect())
}

pub async fn discard_all(node: &HistoryNode, topology: &Topology) -> io::Result<()> {
    for group in logs(node, topology).await? {
        Folder::new(node, group).discard().await?;
    }
    Ok(())
}

/// Leaves out a log that does not answer. Its files stay until the next check.
pub async fn ask_holders(node: &HistoryNode, topology: &Topology) -> io::Result<InUse> {
    let ask = async |group| {
        let names = node.call_group(group, &AskInUse(group), Bytes::new(), 2 * HEAD_START).await;
        Some((group, names.ok()?))
    };
    let answers = join_all(logs(node, topology).await?.into_iter().map(ask)).await;
    Ok(InUse(answers.into_iter().flatten().collect()))
}

/// The caller must have started no copy of these logs since it asked, and start none meanwhile.
pub async fn discard_unused(node: &HistoryNode, in_use: InUse) -> io::Result<()> {
    for (group, names) in in_use.0 {
        let folder = Folder::new(node, group);
        for name in folder.list().await?.difference(&names) {
            folder.remove(name).await?;
        }
    }
    Ok(())
}
