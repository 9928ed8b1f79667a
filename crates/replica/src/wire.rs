//! The calls and notes between replicas.
//!
//! A head is [`CALL_TAG`], the protocol's version, and a [`Call`]. An answer is a `Result` of the
//! request's own answer type or a [`Refusal`]. Every call names the node that it is meant for, so
//! a node on a new disk never speaks for the one that had its address.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use convoy_net::{Address, Lane, NetError, Network};
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::group::Message;
use crate::incarnations::Roll;
use crate::manifest::Blob;
use crate::recovery::Report;
use crate::{CALL_TAG, GroupId, Members, NodeId};

const VERSION: u8 = 5;
/// How much of a blob one call fetches.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Call {
    pub to: NodeId,
    pub cluster: u64,
    pub group: GroupId,
    pub from: (NodeId, Address),
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with [`Progress`], but only by a replica that would take entries.
    Progress,
    /// Raft's messages, for any groups. Their entries lack their commands, which make up the body
    /// and have these lengths. It is usually sent as a note, and is otherwise answered at once.
    Messages(Vec<Message>, Vec<usize>),
    /// Fetch the archive files of the manifest in the body.
    Prepare,
    /// Fetch all that the manifest in the body lists, and adopt it.
    Install,
    /// Answered with a [`crate::recovery::Report`] and the two nodes' rolls joined, even for a group that
    /// is not running. A running replica first leaves every term before `fence_term`.
    Survey { roll: Roll, fence_term: Option<u64> },
    /// Answered with a blob's bytes from an offset, even for a group that is not running.
    Chunk(Blob, u64),
    /// Answered by whichever node gets it, with its ID and its address.
    Identify,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Progress {
    pub current: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    /// Comes first, so that every version can read it.
    #[error("the call or its answer is malformed, or of another version")]
    Unreadable,
    #[error("another node has that address now")]
    OtherNode,
    #[error("the replica is not running")]
    NotRunning,
    #[error("the replica is recovering from a restart")]
    Recovering,
    #[error("the file is missing or damaged")]
    NoFile,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error(transparent)]
    Silent(#[from] NetError),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("messages have known lengths").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Refusal> {
    postcard::from_bytes(bytes).map_err(|_| Refusal::Unreadable)
}

pub(crate) fn decode_call(head: &[u8]) -> Result<Call, Refusal> {
    decode(head.strip_prefix(&[CALL_TAG, VERSION]).ok_or(Refusal::Unreadable)?)
}

/// Takes out the commands, which are the pieces of the body.
pub(crate) fn pack(mut messages: Vec<Message>) -> (Request, Vec<Bytes>) {
    let entries = messages.iter_mut().flat_map(|message| &mut message.entries);
    let commands: Vec<_> = entries.map(|entry| entry.swap_command(Bytes::new())).collect();
    let lengths = commands.iter().map(Bytes::len).collect();
    (Request::Messages(messages, lengths), commands)
}

pub(crate) fn unpack(
    messages: &mut [Message],
    lengths: &[usize],
    mut body: Bytes,
) -> Result<(), Refusal> {
    let mut lengths = lengths.iter().copied();
    for entry in messages.iter_mut().flat_map(|message| &mut message.entries) {
        let length = lengths.next().filter(|length| *length <= body.len());
        entry.swap_command(body.split_to(length.ok_or(Refusal::Unreadable)?));
    }
    Ok(())
}

/// Makes calls on behalf of one replica.
#[derive(Clone)]
pub(crate) struct Caller {
    pub network: Arc<dyn Network>,
    pub cluster: u64,
    pub group: GroupId,
    pub node: NodeId,
    pub address: Address,
    /// Where nodes are now. That counts for more than the address which a log has for one.
    pub directory: Arc<RwLock<Members>>,
}

impl Caller {
    pub fn locate<'a>(&self, node: NodeId, logged: &'a str) -> Cow<'a, str> {
        let directory = self.directory.read();
        directory
            .get(&node)
            .filter(|it| *it != logged)
            .map_or(logged.into(), |it| it.clone().into())
    }

    fn head(&self, to: NodeId, request: Request) -> Bytes {
        let from = (self.node, self.address.clone());
        let call = Call { to, cluster: self.cluster, group: self.group, from, request };
        let head = postcard::to_extend(&call, vec![CALL_TAG, VERSION]);
        head.expect("messages have known lengths").into()
    }

    /// Sends messages of any groups as one note. Returns false if they are known to be lost.
    pub fn tell(&self, (to, address): (NodeId, &str), messages: Vec<Message>) -> bool {
        let (request, body) = pack(messages);
        self.network.tell(&self.locate(to, address), self.head(to, request), body)
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        (to, address): (NodeId, &str),
        lane: Lane,
        request: Request,
        body: Bytes,
    ) -> Result<T, CallError> {
        let address = self.locate(to, address);
        let answer = self.network.call(&address, lane, self.head(to, request), body).await?;
        Ok(decode::<Result<T, Refusal>>(&answer)??)
    }

    /// Surveys a node, outside a recovery.
    pub async fn report_of(&self, node: (NodeId, &str)) -> Result<Report, CallError> {
        let survey = Request::Survey { roll: Roll::new(), fence_term: None };
        Ok(self.ask::<(Report, Roll)>(node, survey).await?.0)
    }

    /// A small call without a body.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        to: (NodeId, &str),
        request: Request,
    ) -> Result<T, CallError> {
        self.call(to, Lane::Quick, request, Bytes::new()).await
    }
}
