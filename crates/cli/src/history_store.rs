//! The S3-compatible store that a node moves older history to.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use convoy_node::RemoteStore;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, RetryConfig};

use crate::commands::admin::parse_period_s;
use crate::config::Common;

const LOCAL_BY_DEFAULT: &str = "7d";

/// `None` if history is to stay on the disks.
pub fn open(options: &Common) -> Result<Option<RemoteStore>> {
    open_with(options, AmazonS3Builder::from_env())
}

fn open_with(options: &Common, builder: AmazonS3Builder) -> Result<Option<RemoteStore>> {
    let Some(url) = &options.history_store else {
        ensure!(options.history_local.is_none(), "history_local needs history_store");
        return Ok(None);
    };
    let Some(place) = url.strip_prefix("s3://").filter(|rest| !rest.is_empty()) else {
        bail!("history_store is {url}; expected s3://BUCKET or s3://BUCKET/PREFIX");
    };
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let local = options.history_local.as_deref().unwrap_or(LOCAL_BY_DEFAULT);
    let after_s = parse_period_s(local).map_err(anyhow::Error::msg).context("history_local")?;
    // Without a key, the library would ask the machine's metadata service for one.
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    ensure!(
        keys.iter().all(|key| builder.get_config_value(key).is_some_and(|it| !it.is_empty())),
        "history_store needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Under \
         systemd they go in /etc/convoy/store.env, which a shell must load for --check"
    );
    // The node limits each request's time itself, and gives an upload on a slow link more.
    let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
    // The node tries again by itself, and checks each upload by reading it back.
    let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
    let builder = builder.with_bucket_name(bucket).with_retry(retry).with_unsigned_payload(true);
    let objects = Arc::new(PrefixStore::new(builder.build().context("history_store")?, prefix));
    // `forever` reads what is in the store, and adds nothing to it.
    let after_ms = Some(after_s).filter(|&seconds| seconds > 0).unwrap_or(u64::MAX);
    Ok(Some(RemoteStore {
        objects,
        url: url.clone(),
        after_ms: after_ms.min(u32::MAX.into()) as i64 * 1000,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_setting_is_named_before_any_request_is_made() {
        let complaint = |store: Option<&str>, local: Option<&str>| {
            let [history_store, history_local] = [store, local].map(|it| it.map(String::from));
            let options = Common { history_store, history_local, ..Common::default() };
            format!("{:#}", open_with(&options, AmazonS3Builder::new()).err().unwrap())
        };
        assert!(complaint(Some("bucket"), None).contains("expected s3://BUCKET"));
        assert!(complaint(Some("s3://bucket"), Some("6m")).contains("history_local"));
        assert!(complaint(Some("s3://bucket"), None).contains("AWS_ACCESS_KEY_ID"));
        assert!(complaint(None, Some("7d")).contains("needs history_store"));
    }
}
