//! The calls between replicas.
//!
//! A head is [`CALL_TAG`], the protocol's version, and a [`Call`]. An answer is a `Result` of the
//! request's own answer type or a [`Refusal`]. Every call names the node that it is meant for, so
//! a node on a new disk never speaks for the one that had its address.

use std::sync::Arc;

use bytes::Bytes;
use convoy_net::{Address, Lane, NetError, Network};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteRequest,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::manifest::Blob;
use crate::raft::{LogId, Types, Vote, swap_command};
use crate::{CALL_TAG, GroupId, NodeId};

const VERSION: u8 = 2;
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
    /// The entries lack their commands, which make up the body and have these lengths.
    Append(AppendEntriesRequest<Types>, Vec<usize>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    /// Fetch the archive files of the manifest in the body.
    Prepare,
    /// Fetch all that the manifest in the body lists, and adopt it.
    Install(Vote),
    /// Answered with a [`crate::recovery::Report`], even for a group that is not running.
    Survey,
    /// Answered with a blob's bytes from an offset, even for a group that is not running.
    Chunk(Blob, u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Progress {
    pub current: bool,
    pub applied: u64,
}

/// `openraft`'s answer to an append, which it gives no encoding.
#[derive(Serialize, Deserialize)]
pub(crate) enum Appended {
    Through(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(answer: Appended) -> Self {
        match answer {
            Appended::Through(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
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

/// Moves the commands into a body. A lone one, as every large one is, is not copied.
pub(crate) fn pack_append(mut append: AppendEntriesRequest<Types>) -> (Request, Bytes) {
    let mut commands: Vec<_> =
        append.entries.iter_mut().map(|entry| swap_command(entry, Bytes::new())).collect();
    let lengths = commands.iter().map(Bytes::len).collect();
    let body = if commands.len() == 1 { commands.remove(0) } else { commands.concat().into() };
    (Request::Append(append, lengths), body)
}

pub(crate) fn unpack_append(
    mut append: AppendEntriesRequest<Types>,
    lengths: &[usize],
    mut body: Bytes,
) -> Result<AppendEntriesRequest<Types>, Refusal> {
    if lengths.len() != append.entries.len() {
        return Err(Refusal::Unreadable);
    }
    for (entry, &length) in append.entries.iter_mut().zip(lengths) {
        if length > body.len() {
            return Err(Refusal::Unreadable);
        }
        swap_command(entry, body.split_to(length));
    }
    Ok(append)
}

/// Makes calls on behalf of one replica.
#[derive(Clone)]
pub(crate) struct Caller {
    pub network: Arc<dyn Network>,
    pub cluster: u64,
    pub group: GroupId,
    pub node: NodeId,
    pub address: Address,
}

impl Caller {
    pub async fn call<T: DeserializeOwned>(
        &self,
        (to, address): (NodeId, &str),
        lane: Lane,
        request: Request,
        body: Bytes,
    ) -> Result<T, CallError> {
        let from = (self.node, self.address.clone());
        let call = Call { to, cluster: self.cluster, group: self.group, from, request };
        let head = postcard::to_extend(&call, vec![CALL_TAG, VERSION]);
        let head = head.expect("messages have known lengths").into();
        let answer = self.network.call(address, lane, head, body).await?;
        Ok(decode::<Result<T, Refusal>>(&answer)??)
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
