//! Where one log's copies are, and where they are going.

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// The voters to be: the preferred leader first, and each next one in another zone if it can be.
    pub wanted: Vec<NodeId>,
    /// Every node that may be a voter now, and so must keep its copy. It includes `wanted`.
    pub holders: Vec<NodeId>,
    /// The first voters, until the group is known to have started.
    pub founders: Vec<NodeId>,
    /// Grows whenever other nodes are wanted.
    pub epoch: u64,
    /// How many holders there were when the group was last settled. They come first.
    pub(crate) settled_count: usize,
}

impl Placement {
    pub fn new(voters: Vec<NodeId>) -> Self {
        let (wanted, holders) = (voters.clone(), voters.clone());
        Self { wanted, holders, settled_count: voters.len(), founders: voters, epoch: 0 }
    }

    pub fn is_settled(&self) -> bool {
        self.founders.is_empty()
            && [self.wanted.len(), self.settled_count] == [self.holders.len(); 2]
    }

    /// The holders when the group was last settled, which have its history.
    pub fn settled(&self) -> &[NodeId] {
        &self.holders[..self.settled_count]
    }

    /// Whether the node has become a holder since the group was last settled with several copies.
    pub fn is_moving_to(&self, id: NodeId) -> bool {
        self.settled_count > 1 && self.holders[self.settled_count..].contains(&id)
    }

    /// Whether so many voters are no majority of those that the group last settled with. Only an
    /// operator's order leaves it so few.
    pub fn is_minority(&self, voters: usize) -> bool {
        2 * voters <= self.settled_count
    }

    /// Records that the voters are now the wanted ones.
    pub fn settle(&mut self) {
        self.holders.clone_from(&self.wanted);
        self.settled_count = self.holders.len();
        self.founders.clear();
    }

    /// Wants other voters, or the same in another order.
    pub fn want(&mut self, wanted: Vec<NodeId>) {
        let are_same =
            wanted.len() == self.wanted.len() && wanted.iter().all(|id| self.wanted.contains(id));
        if are_same && self.is_settled() {
            self.holders.clone_from(&wanted);
        }
        let newcomers = Vec::from_iter(wanted.iter().filter(|id| !self.holders.contains(id)));
        self.holders.extend(newcomers);
        self.wanted = wanted;
        self.epoch += u64::from(!are_same);
    }
}
