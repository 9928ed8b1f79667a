//! The descent that the endpoints' tasks go by. They all start anew when it changes, as at a takeover.

use std::sync::Arc;

use convoy_core::{Settings, Slice};
use convoy_service::{Descent, Service};
use tokio::sync::Mutex;

use super::lane::insist;

pub struct Timeline {
    service: Arc<dyn Service>,
    pub descent: Descent,
    pub settings: Settings,
    /// The descent was the same after this slice had been published.
    confirmed: Mutex<Slice>,
}

impl Timeline {
    pub async fn read(service: Arc<dyn Service>) -> Self {
        let read = || async { Ok((service.descent().await?, service.charter()?.settings)) };
        let (descent, settings) = insist(read).await;
        Self { service, descent, settings, confirmed: Mutex::new(Slice::MIN) }
    }

    pub async fn has_changed(&self) -> bool {
        insist(|| self.service.descent()).await != self.descent
    }

    /// Never returns if a published slice may be of a later timeline. An endpoint that went into it
    /// would miss that timeline's notice.
    pub async fn confirm(&self, slice: Slice) {
        let mut confirmed = self.confirmed.lock().await;
        if *confirmed < slice && self.has_changed().await {
            std::future::pending().await
        }
        *confirmed = slice.max(*confirmed);
    }
}
