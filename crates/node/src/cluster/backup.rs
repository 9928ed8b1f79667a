//! A backup of the whole cluster, taken while it runs.
//!
//! The logs depend on each other: a shard moves on when the control log has settled a slice, which
//! it does when every shard has the outcome. Copies from different slices fit together no more, and
//! a cluster restored from them waits for ever. So every node takes its cut in the lull between
//! settling one slice and publishing the next. Nothing waits for that: the control log is asked
//! before and after, and the cuts are taken again if it has moved. Only then are they written.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_net::Address;
use convoy_replica::{Cut, GroupId};
use convoy_service::{Health, ServiceError};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::ClusterNode;
use super::restore::{self, Backup};
use crate::codec::encode;
use crate::control::{Command, annex};
use crate::history::Pin;
use crate::history::lineage::SLICE_NOTE;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::{CONTROL, Placement};

const NAME_BYTES_MAX: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long to look for a lull.
const PATIENCE: Duration = Duration::from_secs(20);
/// A cut keeps old files on the disk, so one that nobody asks for is let go.
const KEEP_CUT: Duration = Duration::from_secs(30);

/// This node's latest cut, under the number of the attempt that asked for it.
pub type Held = Mutex<Option<(u64, Cut, Pin)>>;

/// Has every node write `backups/NAME` in its folder.
pub async fn take(node: &ClusterNode, name: String) -> Result<()> {
    check_name(&name)?;
    let logs = 0..node.view()?.topology.groups.len() as GroupId;
    super::lost_logs::require_leaders(node, logs.collect()).await?;
    let deadline = Instant::now() + PATIENCE;
    let (attempt, nodes) = loop {
        match cut_all(node, &name).await? {
            Some(cuts) => break cuts,
            None if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
            None => return Err(rejected("alerts are behind, so there is no lull to back up in")),
        }
    };
    let save = SaveCut { attempt };
    let saved = join_all(nodes.iter().map(|address| node.call(address, &save, Bytes::new()))).await;
    let failure =
        nodes.iter().zip(saved).find_map(|(address, saved)| Some((address, saved.err()?)));
    match failure {
        Some((address, fault)) => Err(rejected(format!("the backup failed on {address}: {fault}"))),
        None => Ok(()),
    }
}

/// The attempt's number and the nodes that hold its cuts, unless it missed the lull.
async fn cut_all(node: &ClusterNode, name: &str) -> Result<Option<(u64, Vec<Address>)>> {
    let Some(lull) = node.ask(CONTROL, &FindLull).await? else { return Ok(None) };
    let id = xxh3_64(&encode(&(node.token(), lull.settled)));
    let cut =
        TakeCut(Backup { id, name: name.into(), holders: lull.holders.clone() }, lull.settled);
    try_join_all(lull.nodes.iter().map(|address| node.call(address, &cut, Bytes::new()))).await?;
    let after = node.ask(CONTROL, &FindLull).await?;
    Ok(after.filter(|after| *after == lull).map(|lull| (id, lull.nodes)))
}

fn check_name(name: &str) -> Result<()> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_plain) {
        return Ok(());
    }
    Err(rejected(format!("a backup's name is 1 to {NAME_BYTES_MAX} letters, digits, - or _")))
}

fn rejected(why: impl ToString) -> Fault {
    ServiceError::Rejected(why.to_string()).into()
}

#[derive(Serialize, Deserialize)]
pub struct FindLull;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Lull {
    settled: Slice,
    topology_version: u64,
    holders: Vec<Address>,
    /// The holders, and the other nodes that are up.
    nodes: Vec<Address>,
}

impl Call for FindLull {
    /// Nothing, while a slice is stored or published but not settled.
    type Reply = Option<Lull>;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<Option<Lull>> {
        node.await_first_reports().await?;
        let control = node.control.leading()?;
        // An entry that is not applied yet may be in a cut already.
        control.propose(&Command::Barrier, &[]).await?;
        let (view, up) = (node.view()?, node.fresh_reports());
        let topology = &view.topology;
        if topology.charter.is_none() || !topology.groups.iter().all(Placement::is_settled) {
            return Err(rejected("copies are being placed or moved: back up when that is done"));
        }
        let (mut holders, mut nodes) = (Vec::new(), Vec::new());
        for (id, member) in &topology.nodes {
            let holds = topology.held_by(*id).next().is_some();
            holders.extend(holds.then(|| member.address.clone()));
            nodes.extend((holds || up.contains_key(id)).then(|| member.address.clone()));
        }
        // An annex must not hold a slice that a restored cluster would work out anew.
        let annexes = topology.partition_logs.clone();
        let stored =
            node.control.tell_annexes(annexes, annex::Command::Barrier, |_| Bytes::new()).await?;
        let alerts = &control.machine.state.lock().alerts;
        let latest = stored.into_iter().fold(alerts.published, Slice::max);
        let lull =
            Lull { settled: alerts.settled, topology_version: topology.version, holders, nodes };
        // A donor's cut from before its release would take fixes that the receiver's cut takes too.
        let is_still = topology.shard_maps.due_at(alerts.settled + 1).is_none();
        Ok((alerts.settled == latest && is_still).then_some(lull))
    }
}

#[derive(Serialize, Deserialize)]
pub struct TakeCut(Backup, Slice);

impl Call for TakeCut {
    type Reply = ();

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<()> {
        let Self(backup, settled) = self;
        check_name(&backup.name)?;
        // A copy that is still catching up may lack what this node once acknowledged.
        let address = &node.config.address;
        let Health { mut problems, warnings, .. } = node.own_health();
        problems.retain(|problem| !warnings.contains(problem));
        if !problems.is_empty() {
            return Err(unavailable(format!("{address}: {}", problems.join("; "))));
        }
        // The cut lists files of history, which are linked only when it is saved.
        let pin = node.histories.pin();
        let cut = node.host.cut(&backup.name).await;
        let mut cut = cut.map_err(|error| rejected(format!("{address}: {error}")))?;
        crate::history::folder::paths(&node.histories)
            .await
            .map_err(rejected)?
            .into_iter()
            .for_each(|path| cut.include(path));
        let id = backup.id;
        restore::mark(&mut cut, backup, &*node.view()?);
        cut.set_note(SLICE_NOTE, encode(&settled));
        *node.backup.lock() = Some((id, cut, pin));
        let holder = node.clone();
        node.spawn(async move {
            sleep(KEEP_CUT).await;
            holder.backup.lock().take_if(|(attempt, ..)| *attempt == id);
        });
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct SaveCut {
    attempt: u64,
}

impl Call for SaveCut {
    type Reply = ();

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<()> {
        let held = node.backup.lock().take_if(|(attempt, ..)| *attempt == self.attempt);
        let (_, cut, _pin) =
            held.ok_or_else(|| rejected("it restarted, or another backup has begun"))?;
        cut.save(self.attempt).await.map_err(rejected)?;
        tracing::info!("saved a backup");
        Ok(())
    }
}
