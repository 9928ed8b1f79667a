//! The control log's record of which object store has the cluster's history.

use std::sync::Arc;

use bytes::Bytes;

use super::{Command, ControlNode};
pub use crate::history::logs::{AskHome, Home, SetHome};
use crate::rpc::{Call, Result};

impl Call for AskHome {
    type Reply = Option<Home>;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Option<Home>> {
        let control = node.leading()?;
        control.replica.read_barrier().await?;
        Ok(control.machine.state.lock().home.clone())
    }
}

impl Call for SetHome {
    type Reply = ();

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<()> {
        let control = node.leading()?;
        if control.machine.state.lock().home.as_ref() == Some(&self.0) {
            return Ok(());
        }
        control.propose(&Command::Home(Some(self.0)), &[]).await
    }
}
