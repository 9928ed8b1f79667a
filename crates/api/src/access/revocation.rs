//! Ends the requests that outlast their caller's rights.

use std::sync::Arc;

use tokio::time::{Instant, sleep};

use super::issued::{FRESH_FOR, Issued};
use super::tokens::{Entry, Grant, Scope};
use super::{sign_in, unknown};
use crate::ApiError;

/// Tells a handler that outlasts its request when the caller's token is revoked, expires, loses a
/// right, or can no longer be checked.
#[derive(Clone, Default)]
pub(crate) struct Revocation(Option<Arc<(Grant, Source)>>);

/// What vouches for a token.
pub(super) enum Source {
    File,
    Records(Arc<Issued>),
    /// With the token itself.
    Provider(Arc<Issued>, Box<[u8]>),
}

fn revoked() -> ApiError {
    unknown("the token has been revoked, or has expired")
}

impl Revocation {
    pub(super) fn of(grant: Grant, source: Source) -> Self {
        Self(Some(Arc::new((grant, source))))
    }

    /// There is none on a node that has no tokens.
    pub(super) fn entry(&self) -> Option<&Entry> {
        self.0.as_deref().map(|((entry, _), _)| entry)
    }

    /// Gives the refusal.
    pub async fn wait(&self) -> ApiError {
        let Some(((entry, signal), source)) = self.0.as_deref() else {
            return std::future::pending().await;
        };
        let watch = async {
            while !entry.has_expired() {
                sleep(FRESH_FOR).await;
                if let Err(refusal) = source.check(entry).await {
                    return refusal;
                }
            }
            revoked()
        };
        signal.run_until_cancelled(watch).await.unwrap_or_else(revoked)
    }
}

impl Source {
    /// The records tell nobody of a change, so a request that lasts has them read as a new one would.
    /// A list that drops a token cancels its grant's signal.
    async fn check(&self, held: &Entry) -> Result<(), ApiError> {
        let (Self::Records(issued) | Self::Provider(issued, _)) = self else { return Ok(()) };
        issued.read_since(Instant::now() - FRESH_FOR).await;
        issued.check_lease()?;
        let Self::Provider(_, token) = self else { return Ok(()) };
        let (now, _) = Box::pin(sign_in::find(issued, token)).await?.ok_or_else(revoked)?;
        let has_lost = |scope| held.allows(scope) && !now.allows(scope);
        match now.tenant != held.tenant || Scope::ALL.into_iter().any(has_lost) {
            true => Err(revoked()),
            false => Ok(()),
        }
    }
}
