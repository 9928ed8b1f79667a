//! What a node holds between the stages of an attempt. Only the newest slice is kept, and of
//! that, the coordinator's newest attempt and each hedger's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_detect::Draft;
use convoy_detect::cells::{Clustered, Routing};
use convoy_detect::chain::Reducer;
use convoy_net::{Address, Lane};
use convoy_replica::NodeId;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::layout::Layout;
use crate::Node;
use crate::rpc::{Call, Fault, Result, unavailable};

/// Names an attempt. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub slice: Slice,
    /// The control log's term.
    pub term: u64,
    pub number: u64,
    /// The node that runs it, if it is a hedge.
    pub hedger: Option<NodeId>,
    /// How long a step may lag before its node is blamed.
    pub patience: Duration,
}

/// The kinds of data that pass between stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Post {
    Segments,
    Labels,
    Candidates,
    Recalled,
    Assignments,
}

#[derive(Default)]
pub struct Desk {
    run: Run,
    pub layout: Option<Arc<Layout>>,
    /// By kind and recipient, then by sender. Each is a shard or a part.
    mail: BTreeMap<(Post, usize), BTreeMap<usize, Bytes>>,
    /// By shard.
    pub routings: BTreeMap<usize, Routing>,
    pub drafts: BTreeMap<usize, Draft>,
    /// By part.
    pub clusters: BTreeMap<usize, Clustered>,
    pub reducers: BTreeMap<usize, Reducer>,
    /// Chunks of events, each with its annex.
    pub events: BTreeMap<usize, Vec<(usize, Bytes)>>,
}

#[derive(Default)]
pub struct Mailbox {
    /// By hedger.
    desks: Mutex<BTreeMap<Option<NodeId>, Desk>>,
}

pub fn superseded() -> Fault {
    unavailable("this attempt has been superseded, or the node has restarted")
}

impl Mailbox {
    pub fn with<T>(&self, run: Run, work: impl FnOnce(&mut Desk) -> Option<T>) -> Result<T> {
        let mut desks = self.desks.lock();
        let in_hand = desks.values().next().map(|desk| desk.run.slice);
        if in_hand > Some(run.slice) {
            return Err(superseded());
        } else if in_hand < Some(run.slice) {
            desks.clear();
        }
        let desk = desks.entry(run.hedger).or_insert_with(|| Desk { run, ..Desk::default() });
        if run > desk.run {
            *desk = Desk { run, ..Desk::default() };
        }
        (run == desk.run).then(|| work(desk)).flatten().ok_or_else(superseded)
    }

    /// Keeps something for a later stage.
    pub fn keep<T>(&self, run: Run, put: impl FnOnce(&mut Desk) -> T) -> Result<()> {
        self.with(run, |desk| Some(put(desk))).map(drop)
    }

    /// A recipient's mail, in the senders' order. Every sender must have delivered.
    pub fn collect(&self, run: Run, post: Post, to: usize, senders: usize) -> Result<Vec<Bytes>> {
        self.with(run, |desk| {
            let mail = desk.mail.remove(&(post, to)).filter(|mail| mail.len() == senders)?;
            Some(mail.into_values().collect())
        })
    }

    /// The coordinator's latest attempt at a slice, if this node has a part in it.
    pub fn main_attempt(&self, slice: Slice) -> Option<(Run, Arc<Layout>)> {
        let desks = self.desks.lock();
        let desk = desks.get(&None).filter(|desk| desk.run.slice == slice)?;
        Some((desk.run, desk.layout.clone()?))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Deliver {
    run: Run,
    post: Post,
    to: usize,
    from: usize,
}

impl Call for Deliver {
    const LANE: Lane = Lane::Slice;
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, body: Bytes) -> Result<()> {
        let Self { run, post, to, from } = self;
        node.mailbox.keep(run, |desk| desk.mail.entry((post, to)).or_default().insert(from, body))
    }
}

impl Node {
    /// Delivers one letter to each recipient.
    pub(crate) async fn post(
        &self,
        run: Run,
        post: Post,
        from: usize,
        letters: Vec<Bytes>,
        recipients: &[Address],
    ) -> Result<()> {
        let letters = letters.into_iter().zip(recipients).enumerate();
        let calls = letters.map(|(to, (letter, address))| async move {
            let call = Deliver { run, post, to, from };
            let delivery = timeout(2 * run.patience, self.call(address, &call, letter)).await;
            delivery.unwrap_or_else(|_| Err(Fault::Unreachable(address.clone())))
        });
        try_join_all(calls).await.map(drop)
    }
}
