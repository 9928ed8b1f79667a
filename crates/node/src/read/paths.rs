//! The route model's normal paths.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Point;
use serde::{Deserialize, Serialize};

use super::ReadNode;
use crate::base::replicas::require_current;
use crate::rpc::{Call, Result};

/// Asks for the normal paths from a place.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadPaths(pub Point);

impl Call for ReadPaths {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Vec<Vec<Point>>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Self::Reply> {
        let control = node.control.copy()?;
        require_current(&control.replica)?;
        let knowledge = control.machine.knowledge().get().await;
        Ok(knowledge.model().normal_paths(self.0))
    }
}
