//! Reading the timely fixes that are in no archive file yet.

use std::ops::Range;

use bytes::Bytes;
use convoy_core::{Millis, Vehicle};
use convoy_history::{Kind, overlaps};
use futures::future::OptionFuture;

use super::archive::encode_timely;
use super::{ShardMachine, ShardNode, State};

impl ShardNode {
    /// [`ShardMachine::peek`], and a file with that state's unfiled fixes, if some may have been
    /// received in the window. It may have other fixes too.
    pub async fn peek_with_unfiled<T>(
        &self,
        machine: &ShardMachine,
        window: &Range<Millis>,
        vehicles: Option<&[Vehicle]>,
        look: impl FnOnce(&State) -> T,
    ) -> (T, Option<Bytes>) {
        let vehicles = vehicles.map(<[_]>::to_vec);
        let has_any = machine.peek(|state| state.archive.has_unfiled_in(window)).await;
        let turn = (has_any && vehicles.is_none()).then(|| self.unfiled_turn.lock());
        let _turn = OptionFuture::from(turn).await;
        let state = machine.hold().await;
        let seen = look(&state);
        let span = state.archive.unfiled_span(Kind::Fixes).filter(|span| overlaps(*span, window));
        let Some(span) = span else { return (seen, None) };
        let copy = move || match vehicles {
            Some(vehicles) => state.shard.unfiled_of(&vehicles),
            None => state.shard.unfiled(),
        };
        let fixes = self.env.urgent.run(copy).await;
        (seen, Some(self.env.background.run(move || encode_timely(fixes, span)).await.into()))
    }
}
