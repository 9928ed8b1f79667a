//! Why an endpoint failed its latest test, for every admin to see.

use convoy_service::{RecordChange, Result, Service};
use serde::{Deserialize, Serialize};

use super::state::{PROGRESS_PREFIX, Progress};
use crate::store;

pub const PREFIX: &str = "webhook-trial/";

#[derive(Serialize, Deserialize)]
pub struct FailedTrial {
    url: String,
    /// The endpoint's count of messages then.
    delivered: u64,
    problem: String,
}

impl FailedTrial {
    /// It holds until the URL changes, or a message gets through.
    pub fn problem(&self, url: &str, progress: &Progress) -> Option<String> {
        (self.url == url && self.delivered == progress.delivered).then(|| self.problem.clone())
    }
}

pub fn forget(name: &str) -> RecordChange {
    store::remove(format!("{PREFIX}{name}"))
}

pub async fn note(
    service: &dyn Service,
    name: &str,
    url: String,
    problem: Option<String>,
) -> Result<()> {
    let progress = store::get::<Progress>(service, &format!("{PROGRESS_PREFIX}{name}")).await?;
    let change = match problem.zip(progress) {
        Some((problem, progress)) => {
            let failed = FailedTrial { url, delivered: progress.value.delivered, problem };
            store::put(format!("{PREFIX}{name}"), &failed)
        }
        None => forget(name),
    };
    service.change_records(vec![change]).await
}
