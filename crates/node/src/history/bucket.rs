//! Requests to the object store: when one has failed, and when an object is absent.
//!
//! A proxy without a route answers 404 as well, and so does a bucket that does not exist. So only a
//! listing shows that an object is absent.

use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore};
use tokio::time::{Instant, timeout};

use crate::rpc::{Fault, Result, unavailable};

pub(super) const REQUEST_TIME_MAX: Duration = Duration::from_secs(60);
/// In this time a link of 20 kbit/s carries the largest request.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(3600);

fn failure(error: object_store::Error) -> Fault {
    unavailable(format!("the object store has failed: {error}"))
}

fn silence() -> Fault {
    unavailable("the object store does not answer")
}

pub(super) async fn require<T>(
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T> {
    timeout(REQUEST_TIME_MAX, request).await.map_err(|_| silence())?.map_err(failure)
}

/// Makes a request for the object at `path`. `None` if there is no such object.
pub(super) async fn ask<T>(
    objects: &dyn ObjectStore,
    path: &Path,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<Option<T>> {
    match timeout(REQUEST_TIME_MAX, request).await.map_err(|_| silence())? {
        Err(object_store::Error::NotFound { .. }) if !is_listed(objects, path).await? => Ok(None),
        answer => answer.map(Some).map_err(failure),
    }
}

/// Skips the part of its folder's listing that sorts before the object.
pub(super) async fn is_listed(objects: &dyn ObjectStore, path: &Path) -> Result<bool> {
    let key = path.as_ref();
    let folder = Path::from(key.rsplit_once('/').map_or("", |(folder, _)| folder));
    let just_before = Path::from(&key[..key.len() - 1]);
    contains(objects.list_with_offset(Some(&folder), &just_before), path).await
}

/// A store may list its keys in any order, so only the end of a listing shows that one is absent.
async fn contains(
    mut listing: BoxStream<'_, object_store::Result<ObjectMeta>>,
    path: &Path,
) -> Result<bool> {
    while let Some(object) = require(listing.try_next()).await? {
        if object.location == *path {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The time that a log gives each request of an upload.
///
/// The client cannot see how many bytes have crossed the link. So an upload that runs out of time,
/// while the store does answer, is taken for one on a slow link: the next gets twice as long.
pub(super) struct Uplink {
    time_max: Duration,
}

impl Default for Uplink {
    fn default() -> Self {
        Self { time_max: REQUEST_TIME_MAX }
    }
}

impl Uplink {
    pub(super) fn is_slow(&self) -> bool {
        self.time_max > REQUEST_TIME_MAX
    }

    /// Makes a request that carries bytes for the object at `path`.
    pub(super) async fn send<T>(
        &mut self,
        objects: &dyn ObjectStore,
        path: &Path,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let (began, time_max) = (Instant::now(), self.time_max);
        let Ok(answer) = timeout(time_max, request).await else {
            is_listed(objects, path).await?;
            self.time_max = UPLOAD_TIME_MAX.min(2 * time_max);
            let seconds = time_max.as_secs();
            return Err(unavailable(format!(
                "the object store has not taken an upload in {seconds} s; is the link slow?"
            )));
        };
        if answer.is_ok() && 4 * began.elapsed() < time_max {
            self.time_max = REQUEST_TIME_MAX.max(time_max / 2);
        }
        answer.map_err(failure)
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::sleep;

    use super::*;

    fn store() -> ThrottledStore<InMemory> {
        ThrottledStore::new(InMemory::new(), ThrottleConfig::default())
    }

    #[tokio::test(start_paused = true)]
    async fn a_404_means_absent_only_if_a_listing_lacks_the_object() {
        let (store, path) = (store(), Path::from("a/1/merged-5.ab.12"));
        let gateway = || async {
            let source = "404 page not found".into();
            Err::<(), _>(object_store::Error::NotFound { path: path.to_string(), source })
        };
        for neighbour in ["a/1/merged-5.ab.1", "a/1/merged-5.ab.11", "a/1/merged-5.ab.120"] {
            store.put(&neighbour.into(), "x".into()).await.unwrap();
        }
        assert_eq!(ask(&store, &path, gateway()).await.unwrap(), None);
        store.put(&path, "x".into()).await.unwrap();
        assert!(ask(&store, &path, gateway()).await.is_err());
        store.delete(&path).await.unwrap();
        store.config_mut(|config| config.wait_list_per_call = Duration::from_secs(3600));
        assert!(ask(&store, &path, gateway()).await.is_err());
    }

    #[tokio::test]
    async fn an_object_is_found_in_a_listing_of_any_order() {
        let store = InMemory::new();
        for key in ["a/1.fenced", "a/1.owner", "a/2.owner"] {
            store.put(&key.into(), "".into()).await.unwrap();
        }
        let sorted: Vec<_> = store.list(None).try_collect().await.unwrap();
        let reversed = || Box::pin(futures::stream::iter(sorted.iter().rev().cloned().map(Ok)));
        assert!(contains(reversed(), &"a/1.fenced".into()).await.unwrap());
        assert!(!contains(reversed(), &"a/2.fenced".into()).await.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_gets_more_time_from_a_slow_link_but_not_from_a_dead_store() {
        let (store, path, mut uplink) = (store(), Path::from("a/b"), Uplink::default());
        let mut attempts = async |count, seconds| {
            let mut outcomes = Vec::new();
            for _ in 0..count {
                let request = async {
                    sleep(Duration::from_secs(seconds)).await;
                    Ok(())
                };
                outcomes.push(uplink.send(&store, &path, request).await.is_ok());
            }
            (outcomes, uplink.is_slow())
        };
        assert_eq!(attempts(4, 200).await, (vec![false, false, true, true], true));
        assert_eq!(attempts(2, 1).await, (vec![true, true], false));
        store.config_mut(|config| config.wait_list_per_call = Duration::from_secs(3600));
        assert_eq!(attempts(2, 100).await, (vec![false, false], false));
    }
}
