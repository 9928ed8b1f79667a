//! Objects that a restored cluster has inherited, and that its original has deleted since.
//!
//! Retention does not count the time since the backup, but the original's has. An inherited object
//! that is gone, and past its period by the clocks too, shows that this time has really passed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::Kind;
use convoy_service::SECOND_VERSION;
use serde::{Deserialize, Serialize};

use super::History;
use crate::Node;
use crate::cluster::topology::CONTROL;
use crate::rpc::{Call, Result};

/// Names the kind and the last instant of an inherited object that no holder finds.
#[derive(Serialize, Deserialize)]
pub struct Outlived(Kind, Millis);

impl Call for Outlived {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<()> {
        let (Self(kind, last_ms), control) = (self, node.leading_control()?);
        let Some(wall_ms) = node.agreed_wall_ms(&control.replica.state().voters) else {
            return Ok(());
        };
        let now_ms = node.known_charter()?.clock_ms(wall_ms);
        if control.machine.state.lock().is_kept_only_for_a_stop(kind, last_ms, now_ms) {
            tracing::warn!(
                "the original has deleted expired objects: the time since the backup counts"
            );
            control.tally(node, Duration::ZERO, true).await?;
        }
        Ok(())
    }
}

/// Reports the newest such object, if it is one of an unbroken run from the oldest segment on, as
/// retention leaves them. Any other loss is an accident, and must delete nothing.
pub(super) async fn report(node: &Node, history: &History) -> Result<()> {
    let view = node.view()?;
    let newest = {
        let state = history.state.lock();
        let gone = state.catalog.segments.iter().take_while(|it| {
            it.remote.is_some_and(|uploader| uploader != view.cluster) && state.is_lost(it)
        });
        gone.last().map(|it| Outlived(it.kind, it.span_ms.1))
    };
    match newest.filter(|_| view.topology.version_in_force() >= Some(SECOND_VERSION)) {
        Some(call) => node.ask(CONTROL, &call).await,
        None => Ok(()),
    }
}
