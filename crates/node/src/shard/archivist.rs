//! What a shard tells its history.

use async_trait::async_trait;
use convoy_core::{Millis, Settings};
use convoy_history::{Erasure, Kind, Span};

use super::ShardMachine;
use super::archive::kind_of;
use crate::history::logs::Archivist;

#[async_trait]
impl Archivist for ShardMachine {
    fn kind(&self, file_name: &str) -> Kind {
        kind_of(file_name)
    }

    async fn finished(&self, on_disk: &[&str], _: &Settings) -> Vec<(String, Span)> {
        let is_on_disk = |(name, _): &(String, Span)| on_disk.binary_search(&&name[..]).is_ok();
        self.glance(|state| {
            let is_old = |(_, (_, last_ms)): &(_, Span)| *last_ms < state.shard.reload_from_ms();
            let finished =
                |kind| state.archive.files(kind).take_while(is_old).take_while(is_on_disk);
            finished(Kind::Fixes).chain(finished(Kind::Late)).collect()
        })
        .await
    }

    async fn release(&self, names: &[String]) {
        let names = names.to_vec();
        self.change(0, move |state| state.archive.release(&names)).await;
    }

    fn note_erased(&self, before_ms: Millis) {
        self.note_erasure(before_ms);
    }

    async fn erase(&self, erasure: Erasure) {
        self.change(0, move |state| state.sleepers.erase(erasure, state.shard.next())).await;
    }

    async fn keep_from_ms(&self, _: &Settings) -> Millis {
        self.glance(|state| state.archive.keep_from_ms()).await
    }

    async fn late_span_from(&self, from_ms: Millis) -> Option<Span> {
        self.glance(|super::State { archive, .. }| {
            let filed = archive.files(Kind::Late).map(|(_, span)| span);
            filed.chain(archive.unfiled_span(Kind::Late)).find(|span| span.1 >= from_ms)
        })
        .await
    }

    async fn recent_from_ms(&self) -> Option<Millis> {
        let look = |super::State { shard, archive, .. }: &super::State| {
            let adopted_ms = shard.has_adopted_fixes().then(|| shard.reload_from_ms());
            archive.span().map(|(first_ms, _)| first_ms).into_iter().chain(adopted_ms).min()
        };
        // The fixes in the inbox are the latest.
        let has_earlier = self.glance(|state| state.archive.spans().next().is_some()).await;
        if has_earlier { self.glance(look).await } else { self.peek(look).await }
    }

    async fn expired_ms(&self) -> Millis {
        self.glance(|state| state.archive.expired_ms()).await
    }
}
