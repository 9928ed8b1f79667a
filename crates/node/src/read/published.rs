//! The latest slice published, for certain.
//!
//! The feed is read from any copy, which may lag. So before a node says that something does not exist
//! yet, it asks the leader, which checks that it still leads. No clock is involved.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Slice;
use serde::{Deserialize, Serialize};

use super::ReadNode;
use crate::rpc::{Call, Result};

#[derive(Serialize, Deserialize)]
pub struct ReadPublished;

impl Call for ReadPublished {
    type Reply = Slice;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Slice> {
        let control = node.control.leading()?;
        control.replica.read_barrier().await?;
        Ok(*control.machine.published.borrow())
    }
}
