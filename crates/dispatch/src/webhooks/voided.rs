//! The message that this cluster has taken the place of another.
//!
//! It cannot know which alerts that one has sent, so this ends them by their slice. One rule orders both
//! lanes of every endpoint: **no message counts as delivered before this one has been taken.** So it
//! closes nothing that this cluster has told. `journal/voided-comes-first.md` has the reasons.

use std::ops::RangeInclusive;

use convoy_core::Slice;
use convoy_core::time::rfc3339;
use convoy_service::Descent;
use convoy_service::wire::Cursor;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::lane::Post;
use super::send::Failure;
use super::timeline::Timeline;

const TYPE: &str = "alerts.voided";

/// Those of some slices with which a timeline begins.
pub fn among(descent: &Descent, slices: RangeInclusive<Slice>) -> Vec<Slice> {
    let firsts = descent.restores.iter().filter_map(|(_, shared)| Some((*shared)? + 1));
    firsts.filter(|it| slices.contains(it)).collect()
}

/// The notice that an endpoint is owed, if any. Either lane may deliver it.
#[derive(Default)]
pub struct Voiding(Mutex<Option<Owed>>);

struct Owed {
    notice: Post,
    /// The first slice of the present timeline. An admin skips the notice by it.
    first: Slice,
    /// When the last attempt ended, and how.
    failed: Option<(Instant, Failure)>,
}

impl Voiding {
    /// One notice serves all the timelines that an endpoint's cursor has yet to enter. Its ID is that of
    /// the present one alone, so a receiver never acts on a second.
    pub fn new(timeline: &Timeline, tenant: Option<&str>, after: Cursor) -> Self {
        let Timeline { descent, settings, .. } = timeline;
        let firsts = among(descent, after.slice + 1..=Slice::MAX);
        let slice = firsts.iter().map(|it| descent.differs_from(*it)).min();
        let Some((slice, &first)) = slice.zip(firsts.last()) else { return Self::default() };
        let data = json!({
            "type": TYPE, "id": format!("void-{first}"), "vehicles": [], "zones": [],
            "slice": slice, "slice_end": rfc3339(settings.end_of(slice)),
        });
        let body =
            json!({ "type": TYPE, "timestamp": rfc3339(settings.end_of(first)), "data": data });
        let tenant = tenant.map(|it| format!("_{it}")).unwrap_or_default();
        let id = format!("{}{tenant}_{first}_void", descent.timeline_of(first));
        let notice = Post { id, body: body.to_string().into() };
        Self(Mutex::new(Some(Owed { notice, first, failed: None })))
    }

    pub async fn is_owed(&self) -> bool {
        self.0.lock().await.is_some()
    }

    /// Makes an attempt, unless the notice has been taken. Callers that wait for one share its outcome.
    pub async fn tell<F: Future<Output = Result<(), Failure>>>(
        &self,
        post: impl Fn(Post) -> F,
    ) -> Result<(), Failure> {
        let (asked_at, mut state) = (Instant::now(), self.0.lock().await);
        let Some(owed) = &mut *state else { return Ok(()) };
        if let Some((_, failure)) = owed.failed.as_ref().filter(|it| it.0 > asked_at) {
            return Err(failure.clone());
        }
        if let Err(mut failure) = post(owed.notice.clone()).await {
            failure.cause = format!("{TYPE} of slice {}: {}", owed.first, failure.cause);
            owed.failed = Some((Instant::now(), failure.clone()));
            return Err(failure);
        }
        *state = None;
        Ok(())
    }

    /// One attempt of an alarm. A receiver that refuses the notice must still hear of an SOS. But the notice
    /// may close it later, so it then goes under another ID, and stays owed.
    pub async fn tell_before<F: Future<Output = Result<(), Failure>>>(
        &self,
        alarm: &Post,
        post: impl Fn(Post) -> F,
    ) -> Result<(), Failure> {
        let Err(failure) = self.tell(&post).await else { return post(alarm.clone()).await };
        post(Post { id: format!("{}_early", alarm.id), body: alarm.body.clone() }).await?;
        Err(failure)
    }
}
