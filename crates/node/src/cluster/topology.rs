//! The cluster's description of itself, as this node has it.

pub use convoy_topology::*;
use serde::{Deserialize, Serialize};

use crate::Founding;

/// What a node remembers of its cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    pub cluster: u64,
    pub founding: Founding,
    pub topology: Topology,
}

impl View {
    /// How many nodes there are, counting those that the founding still waits for.
    pub fn size(&self) -> usize {
        let awaited = if self.topology.charter.is_none() { self.founding.nodes } else { 0 };
        self.topology.nodes.len().max(awaited)
    }

    /// With more nodes, one that lags for a moment is common, and doing without it makes work for all.
    pub fn is_small(&self) -> bool {
        self.size() <= 16
    }
}
