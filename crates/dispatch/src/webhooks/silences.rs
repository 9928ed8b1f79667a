//! Tells an endpoint of silences and breaches.
//!
//! One outage can raise them for every guarded vehicle, and at every endpoint at once. So they are judged
//! a batch at a time, and each message is written only when its turn has come.

use std::borrow::Cow;

use convoy_core::Slice;
use convoy_service::Result;
use convoy_triage::{Assessment, Silence};
use tokio::task::yield_now;

use super::delivery::Delivery;
use super::memory::{Entry, Memory};
use super::message::Writer;
use super::policy::Judge;
use super::state::State;

/// Far more than any window, which runs dry after each batch.
const BATCH: usize = 1_024;

/// A start or an end that is to be sent, and what the memory has of its alert afterwards.
type Due<'a> = (Cow<'a, Assessment>, Entry);

/// Delivers what is due after the judge's slice. Without a `delivery`, it only counts as told.
pub async fn tell(
    (judge, writer): (&Judge<'_>, &Writer<'_>),
    state: &mut State<'_>,
    delivery: Option<&Delivery>,
) -> Result<()> {
    if !judge.filter.types.is_empty() {
        return Ok(());
    }
    let mut all = judge.assessed.values();
    while all.len() > 0 {
        let mut batch = Vec::new();
        for assessment in all.by_ref().take(BATCH) {
            hear(judge, state, assessment, &mut batch);
        }
        let Some(delivery) = delivery else {
            state.learn(batch.into_iter().map(|it| it.1).collect());
            continue;
        };
        let write = |(assessment, learnt): Due| {
            let mut message = writer.of_silence(&assessment, assessment.silence?, judge.slice);
            message.receipt.learnt.push(learnt);
            Some(message)
        };
        delivery.deliver(state, &mut batch.into_iter().filter_map(write)).await?;
        yield_now().await;
    }
    Ok(())
}

fn hear<'a>(judge: &Judge, state: &mut State, assessment: &'a Assessment, due: &mut Vec<Due<'a>>) {
    let (id, Some(silence)) = (&assessment.incident, assessment.silence) else { return };
    // An alarm's end is due here only if release 0.6.1 has sent its start.
    if assessment.is_from_ledger() && silence.ended.is_none() {
        return;
    }
    // Only its end may show that it is out of its mute.
    let may_start = assessment.slice == judge.slice && !assessment.is_from_ledger();
    let open = (silence.ended.is_some() && may_start).then(|| {
        let silence = Some(Silence { ended: None, ..silence });
        Cow::Owned(Assessment { silence, ..assessment.clone() })
    });
    let (before, mut memory, count) = (state.silences().entry(id), Memory::default(), due.len());
    memory.set(before.clone());
    for it in open.into_iter().chain([Cow::Borrowed(assessment)]) {
        if memory.hear(judge, &it, id.subject.kind(), std::slice::from_ref(&id.vehicle)) {
            due.push((it, memory.entry(id)));
        }
    }
    if due.len() == count && memory.entry(id) != before {
        state.learn(vec![memory.entry(id)]);
    }
}

/// Starts again, in slice `now`, those that outlast the parting of a timeline at `first`. Another may
/// have ended them.
pub async fn restate(
    writer: &Writer<'_>,
    [first, now]: [Slice; 2],
    state: &mut State<'_>,
    delivery: &Delivery,
) -> Result<()> {
    // What an original of release 0.6.1 foretold of that slice is voided too, and so must be told again.
    let foretold = state.silences().told.iter().filter(|(_, it)| it.since == Some(first));
    state.learn(foretold.map(|(id, _)| Memory::default().entry(id)).collect());
    let told = state.silences().told.keys().filter_map(|id| writer.assessed.get(id));
    let older = Vec::from_iter(told.filter(|it| it.raised < first));
    let mut again = older.into_iter().filter_map(|assessment| {
        let silence = assessment.silence.filter(|it| it.ended.is_none())?;
        Some(writer.of_silence(assessment, silence, now))
    });
    delivery.deliver(state, &mut again).await
}
