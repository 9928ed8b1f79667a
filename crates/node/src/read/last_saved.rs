//! When the cluster last saved a fix. The shards' archives know, whichever node took it.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::Kind;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::ReadNode;
use crate::base::replicas::require_current;
use crate::rpc::{Call, Result};

#[derive(Serialize, Deserialize)]
pub struct ReadLastSaved {
    shard: usize,
}

impl Call for ReadLastSaved {
    type Reply = Option<Millis>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Self::Reply> {
        let copy = node.shards.copy(self.shard)?;
        require_current(&copy.replica)?;
        let history = node.histories.of(node.log_of(self.shard)?)?;
        history.require_replayed(&node.histories)?;
        let look = copy.machine.peek(|state| {
            let (archive, catalog) = (&state.archive, history.catalog());
            let old = catalog.segments.iter().rfind(|it| it.kind == Kind::Fixes);
            let recent = archive.files(Kind::Fixes).last().map(|(_, span_ms)| span_ms);
            let spans_ms = [old.map(|it| it.span_ms), recent, archive.unfiled_span(Kind::Fixes)];
            spans_ms.into_iter().flatten().map(|(_, last_ms)| last_ms).max()
        });
        Ok(look.await)
    }
}

pub async fn gather(node: &ReadNode) -> Result<Option<Millis>> {
    let shards = 0..node.view()?.topology.shard_maps.holding();
    let calls =
        shards.map(async |shard| node.ask(node.log_of(shard)?, &ReadLastSaved { shard }).await);
    Ok(try_join_all(calls).await?.into_iter().flatten().max())
}
