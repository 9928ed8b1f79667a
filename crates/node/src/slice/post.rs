//! Letters between sources and owners. All that go from one node to another at one time are one call.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_net::{Address, Lane};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::SliceNode;
use super::layout::Layout;
use super::mailbox::Run;
use crate::chunks::scale_patience;
use crate::rpc::{Call, Fault, Result};

/// The kinds of data that pass between stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Post {
    Segments,
    Amendments,
    Labels,
    Candidates,
    Wanted,
    Recalled,
    Assignments,
    SecondSegments,
    SecondLabels,
}

impl Layout {
    /// Where a kind's senders are, and where its recipients.
    pub fn ends(&self, post: Post) -> (&[Address], &[Address]) {
        match post {
            Post::Segments
            | Post::Amendments
            | Post::Candidates
            | Post::Recalled
            | Post::SecondSegments => (&self.sources, &self.owners),
            Post::Labels | Post::Wanted | Post::Assignments | Post::SecondLabels => {
                (&self.owners, &self.sources)
            }
        }
    }
}

/// Its sender and its recipient are each a shard or a part.
pub struct Letter {
    pub from: usize,
    pub to: usize,
    pub bytes: Bytes,
}

impl Letter {
    /// Addresses what a sender has made for each recipient in turn.
    pub fn each(from: usize, contents: Vec<Bytes>) -> impl Iterator<Item = Self> {
        contents.into_iter().enumerate().map(move |(to, bytes)| Self { from, to, bytes })
    }
}

/// The call's body is the letters, end to end.
#[derive(Serialize, Deserialize)]
pub struct Deliver {
    run: Run,
    post: Post,
    /// Each letter's sender, recipient and length.
    letters: Vec<[usize; 3]>,
}

impl Call for Deliver {
    const LANE: Lane = Lane::Slice;
    type Reply = ();

    async fn serve(self, node: &Arc<SliceNode>, mut body: Bytes) -> Result<()> {
        node.mailbox.keep(self.run, |desk| {
            for [from, to, length] in self.letters {
                desk.mail.entry((self.post, to)).or_default().insert(from, body.split_to(length));
            }
        })
    }
}

impl SliceNode {
    /// Delivers letters. `recipients` says where each recipient is.
    pub(super) async fn post(
        &self,
        run: Run,
        post: Post,
        letters: Vec<Letter>,
        recipients: &[Address],
    ) -> Result<()> {
        let mut bags = BTreeMap::<_, Vec<_>>::new();
        for letter in letters {
            bags.entry(&recipients[letter.to]).or_default().push(letter);
        }
        let deliver = async |(address, bag): (&Address, Vec<Letter>)| {
            let letters = bag.iter().map(|it| [it.from, it.to, it.bytes.len()]).collect();
            let contents = Vec::from_iter(bag.into_iter().map(|letter| letter.bytes));
            let bytes = contents.iter().map(Bytes::len).sum();
            let body = self.copy(bytes, move || contents.concat()).await;
            let call = Deliver { run, post, letters };
            let delivery = self.insist(run.slice, address, &call, body.into());
            let delivery =
                timeout(scale_patience(2 * self.patience(run.slice), bytes), delivery).await;
            delivery.unwrap_or_else(|_| Err(Fault::Unreachable(address.clone())))
        };
        try_join_all(bags.into_iter().map(deliver)).await.map(drop)
    }
}
