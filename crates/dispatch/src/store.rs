//! Typed values in the service's replicated records.

use std::time::Duration;

use convoy_api::Change;
use convoy_service::{Record, RecordChange, Result, Service, ServiceError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::console::writes;

/// The first byte of every value.
const FORMAT: u8 = 1;
const ADDED_FIELDS_MAX: usize = 32;
const PAGE_RECORDS: usize = 2_000;
const CHANGE_TRIES: u32 = 24;

pub struct Stored<T> {
    /// The key, less the prefix that was asked for.
    pub name: String,
    pub version: u64,
    pub value: T,
}

pub fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("a vector has room")
}

/// A type may gain fields at its end. An older value is read as if zeros followed it, which in
/// postcard are `false`, `None`, 0 and empty lists.
pub fn from_bytes<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(&[bytes.strip_prefix(&[FORMAT])?, &[0; ADDED_FIELDS_MAX]].concat()).ok()
}

fn decode<T: DeserializeOwned>(record: &Record, prefix: &str) -> Result<Stored<T>> {
    let value = from_bytes(&record.value);
    let unreadable =
        || ServiceError::Unavailable(format!("this version cannot read the record {}", record.key));
    let name = record.key[prefix.len()..].to_owned();
    Ok(Stored { name, version: record.version, value: value.ok_or_else(unreadable)? })
}

pub async fn get<T: DeserializeOwned>(
    service: &dyn Service,
    key: &str,
) -> Result<Option<Stored<T>>> {
    let first = service.records(key, None, 1).await?.pop();
    first.filter(|record| record.key == key).map(|record| decode(&record, key)).transpose()
}

/// A record's version and value, or 0 and the default.
pub async fn get_or_default<T: DeserializeOwned + Default>(
    service: &dyn Service,
    key: &str,
) -> Result<(u64, T)> {
    Ok(get(service, key).await?.map(|stored| (stored.version, stored.value)).unwrap_or_default())
}

/// Up to `limit` records under a prefix, whose names sort after `after`.
pub async fn list<T: DeserializeOwned>(
    service: &dyn Service,
    prefix: &str,
    after: &str,
    limit: usize,
) -> Result<Vec<Stored<T>>> {
    let (mut found, mut after) = (Vec::new(), format!("{prefix}{after}"));
    loop {
        let asked = PAGE_RECORDS.min(limit - found.len());
        let page = service.records(prefix, Some(&after), asked).await?;
        for record in &page {
            found.push(decode(record, prefix)?);
        }
        match page.last() {
            Some(last) if page.len() == asked && found.len() < limit => after = last.key.clone(),
            _ => return Ok(found),
        }
    }
}

pub async fn all<T: DeserializeOwned>(
    service: &dyn Service,
    prefix: &str,
) -> Result<Vec<Stored<T>>> {
    list(service, prefix, "", usize::MAX).await
}

/// The values of all records under a prefix as they are stored, by their whole keys.
pub async fn raw(service: &dyn Service, prefix: &str) -> Result<Vec<(String, bytes::Bytes)>> {
    raw_after(service, prefix, None).await
}

/// The same of those whose keys sort after one.
pub async fn raw_after(
    service: &dyn Service,
    prefix: &str,
    after: Option<&str>,
) -> Result<Vec<(String, bytes::Bytes)>> {
    let mut found = Vec::<(String, _)>::new();
    loop {
        let after = found.last().map(|it| &*it.0).or(after);
        let page = service.records(prefix, after, PAGE_RECORDS).await?;
        let is_last = page.len() < PAGE_RECORDS;
        found.extend(page.into_iter().map(|it| (it.key, it.value)));
        if is_last {
            return Ok(found);
        }
    }
}

pub fn put(key: impl Into<String>, value: &impl Serialize) -> RecordChange {
    RecordChange { key: key.into(), if_version: None, value: Some(to_bytes(value).into()) }
}

/// Like [`put`], if the record still has this version.
pub fn swap(key: impl Into<String>, version: u64, value: &impl Serialize) -> RecordChange {
    RecordChange { if_version: Some(version), ..put(key, value) }
}

pub fn remove(key: impl Into<String>) -> RecordChange {
    RecordChange { key: key.into(), if_version: None, value: None }
}

/// Commits the changes that `plan` makes from what it reads, and enters them in the log. It also
/// says, in words, what they replace.
pub async fn change<T, F>(service: &dyn Service, logged: &Change, plan: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<(Vec<RecordChange>, String, T)>>,
{
    let attempt = || async {
        let (changes, was, outcome) = plan().await?;
        // After the read, so that of two changes to one thing the later has the later stamp.
        let logged = Change { at_ms: service.stamp_ms().await?, ..logged.clone().replacing(was) };
        Ok(service.append(writes::bind(changes)?, logged.append()).await.map(|()| outcome))
    };
    retry(attempt).await
}

/// Repeats an attempt, whose inner result is that of a commit, while other writers come between. A
/// writer that keeps losing is told to try again later.
pub async fn retry<T, E, F>(attempt: impl Fn() -> F) -> std::result::Result<T, E>
where
    E: From<ServiceError>,
    F: Future<Output = std::result::Result<Result<T>, E>>,
{
    let mut tries = 0;
    loop {
        tries += 1;
        match attempt().await? {
            Err(ServiceError::Rejected(_)) if tries < CHANGE_TRIES => {}
            Err(ServiceError::Rejected(why)) => return Err(ServiceError::Unavailable(why).into()),
            committed => return Ok(committed?),
        }
        let pause_ms = rand::random_range(0..10 * u64::from(tries));
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::stamp;
    use crate::rules::mutes::Mute;
    use crate::webhooks::endpoints::Endpoint;

    #[test]
    fn mutes_and_webhooks_in_the_form_of_release_0_3_0_are_read() {
        let old = ("id", None::<&str>, vec!["a"], stamp(1), stamp(2), "ana", "why");
        let mute: Mute = from_bytes(&to_bytes(&old)).unwrap();
        assert_eq!((mute.until, mute.note.as_str(), mute.tag), (stamp(2), "why", None));

        let old = ("url", "secret", None::<&str>, (vec![2_u8], vec![3_u8], vec!["depot"], true));
        let Endpoint { filter, .. } = from_bytes(&to_bytes(&old)).unwrap();
        let expected = serde_json::json!({
            "types": ["group.ended"], "kinds": ["route"], "zones": ["depot"], "every_change": true,
            "tags": [], "min_priority": 0, "warnings": false,
        });
        assert_eq!(serde_json::json!(filter), expected);
    }
}
