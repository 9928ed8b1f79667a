//! `/v1/tokens`: tokens that are made and revoked on a running cluster, and kept in its records.
//!
//! A node reads them every few seconds once one has been shown to it. What it has read holds for a lease,
//! which outlasts a failover. After that it cannot tell a revoked token from a good one, and takes neither.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use axum::http::StatusCode;
use convoy_service::{LedgerEntry, Record, RecordChange, Service, ServiceError};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::{RwLock, watch};
use tokio::time::{Instant, sleep, timeout};

use super::sign_in::{self, Provider};
use super::tokens::{self, Entry, Grant, List, Scope};
use super::{Access, Allowed, Tenant, scope};
use crate::{Api, ApiError, ApiState, Change, ErrorBody, JsonBody};

/// The start of each such token.
pub(super) const MARK: &str = "convoy_i_";
const PREFIX: &str = Record::TOKEN_PREFIX;
const HEAD_KEY: &str = Record::TOKENS_HEAD;
/// Each new token clears away the expired ones among so many others.
const SWEPT: usize = 16;
const NAME_BYTES_MAX: usize = 200;
/// So soon a revocation holds on every node.
pub(super) const FRESH_FOR: Duration = Duration::from_secs(2);
/// From the start of a read, which may be two [`FRESH_FOR`] before an outage.
const LEASE: Duration = Duration::from_secs(10);
const READ_TIME_MAX: Duration = Duration::from_secs(2);
/// How long a known token waits to hear whether it has been revoked.
const CHECK_TIME_MAX: Duration = Duration::from_millis(250);
/// For the search of a new tenant's prefix. A client must still be waiting for the answer.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(8);

/// This node's copy of the tokens, and of the identity provider's settings.
pub(crate) struct Issued {
    service: Arc<dyn Service>,
    list: List,
    provider: parking_lot::Mutex<Option<Arc<Provider>>>,
    /// That of the copy, after its era. It is locked while the records are read.
    version: Arc<RwLock<(u64, u64)>>,
    /// When the last finished read began, and whether it succeeded.
    read: watch::Sender<Option<(Instant, bool)>>,
    lease: parking_lot::Mutex<Option<Lease>>,
}

/// When the last read that succeeded began.
#[derive(Clone, Copy)]
struct Lease {
    began: Instant,
    /// By [`Issued::real_ms`].
    began_ms: i64,
}

async fn head(service: &dyn Service) -> convoy_service::Result<u64> {
    Ok(service.records(HEAD_KEY, None, 1).await?.first().map_or(0, |it| it.version))
}

pub(super) async fn all(service: &dyn Service) -> convoy_service::Result<Vec<Entry>> {
    let (mut entries, mut after) = (Vec::new(), None);
    loop {
        let page = service.records(PREFIX, after.as_deref(), 2_000).await?;
        let Some(last) = page.last() else { return Ok(entries) };
        after = Some(last.key.clone());
        entries.extend(page.iter().filter_map(entry));
    }
}

impl Issued {
    pub fn new(service: Arc<dyn Service>) -> Arc<Self> {
        let (list, (provider, version, read, lease)) = (List::new(Vec::new()), Default::default());
        let issued = Arc::new(Self { service, list, provider, version, read, lease });
        tokio::spawn(Self::keep_fresh(Arc::downgrade(&issued)));
        issued
    }

    /// So that an idle node meets an outage with the revocations that came before it.
    async fn keep_fresh(this: Weak<Self>) {
        loop {
            sleep(FRESH_FOR).await;
            let Some(this) = this.upgrade() else { return };
            if !this.list.is_empty() || this.provider.lock().is_some() {
                this.read_since(Instant::now() - FRESH_FOR).await;
            }
        }
    }

    /// The cluster's word for the real time. Unlike an [`Instant`], it goes on while this machine sleeps.
    fn real_ms(&self) -> i64 {
        let now_ms = self.service.now_ms();
        self.service.charter().map_or(now_ms, |charter| charter.real_ms(now_ms))
    }

    /// For how long this machine has slept since the lease began.
    fn slept(&self) -> Duration {
        let Some(lease) = *self.lease.lock() else { return Duration::ZERO };
        let passed = Duration::from_millis((self.real_ms() - lease.began_ms).max(0) as u64);
        passed.saturating_sub(lease.began.elapsed())
    }

    pub(super) fn check_lease(&self) -> convoy_service::Result<()> {
        let lease = self.lease.lock().ok_or_else(unreadable)?;
        (lease.began.elapsed() + self.slept() < LEASE).then_some(()).ok_or_else(unreadable)
    }

    /// Waits for a read that began at or after an instant, and returns whether it succeeded.
    pub(super) async fn read_since(self: &Arc<Self>, since: Instant) -> bool {
        let outcome = || self.read.borrow().filter(|it| it.0 >= since).map(|it| it.1);
        if let Some(succeeded) = outcome() {
            return succeeded;
        }
        let mut version = self.version.clone().write_owned().await;
        if let Some(succeeded) = outcome() {
            return succeeded;
        }
        let (issued, began) = (self.clone(), Instant::now());
        let began_ms = self.real_ms();
        let read = async move {
            let update = async {
                let era = issued.service.era();
                let latest = timeout(READ_TIME_MAX, head(&*issued.service));
                let latest = (era, latest.await.map_err(|_| unreadable())??);
                if latest != *version {
                    issued.list.replace(all(&*issued.service).await?);
                    issued.read_provider().await?;
                    *version = latest;
                }
                *issued.lease.lock() = Some(Lease { began, began_ms });
                convoy_service::Result::Ok(())
            };
            let succeeded = matches!(timeout(LEASE, update).await, Ok(Ok(())));
            issued
                .read
                .send_replace(Some((if succeeded { began } else { Instant::now() }, succeeded)));
            succeeded
        };
        tokio::spawn(read).await.unwrap_or(false)
    }

    async fn read_provider(&self) -> convoy_service::Result<()> {
        let record = self.service.records(sign_in::KEY, None, 1).await?.pop();
        let settings = record.and_then(|it| serde_json::from_slice(&it.value).ok());
        let mut provider = self.provider.lock();
        if provider.as_ref().map(|it| &it.settings) != settings.as_ref() {
            *provider = settings.and_then(|it| Provider::new(it).ok());
        }
        Ok(())
    }

    /// Brings the copy up to date, if that is due. Only a recent read excuses a caller from waiting:
    /// a node that nobody has asked for an hour knows nothing of that hour.
    async fn freshen(self: &Arc<Self>) -> convoy_service::Result<()> {
        let slept = self.slept();
        let last_read = *self.read.borrow();
        let patience = match last_read.filter(|it| it.0.elapsed() < 2 * FRESH_FOR) {
            Some((_, false)) => Duration::ZERO,
            Some((_, true)) if slept < FRESH_FOR => CHECK_TIME_MAX,
            _ => READ_TIME_MAX,
        };
        let since = Instant::now() - FRESH_FOR.saturating_sub(slept);
        timeout(patience, self.read_since(since)).await.ok();
        self.check_lease()
    }

    /// A token that the copy lacks may be new, so its own record is read.
    pub(super) async fn find(self: &Arc<Self>, token: &[u8]) -> Result<Option<Grant>, ApiError> {
        if self.list.find(token).is_none() {
            let fetch = async {
                let _no_update = self.version.read().await;
                let found = self.service.records(&key(&Sha256::digest(token)), None, 1).await?;
                found.iter().filter_map(entry).for_each(|it| self.list.add(it));
                convoy_service::Result::Ok(())
            };
            timeout(READ_TIME_MAX, fetch).await.map_err(|_| unreadable())??;
        }
        self.freshen().await?;
        Ok(self.list.find(token))
    }

    pub(super) async fn provider(self: &Arc<Self>) -> Result<Option<Arc<Provider>>, ApiError> {
        if self.provider.lock().is_some() {
            self.freshen().await?;
        } else if !self.read_since(Instant::now()).await {
            return Err(unreadable().into());
        }
        Ok(self.provider.lock().clone())
    }
}

fn unreadable() -> ServiceError {
    ServiceError::Unavailable("this node cannot check the token now".into())
}

fn key(sha256: &[u8]) -> String {
    format!("{PREFIX}{}", hex::encode(sha256))
}

/// One that this release cannot read grants nothing.
fn entry(record: &Record) -> Option<Entry> {
    serde_json::from_slice(&record.value).ok()
}

pub(super) fn require_keys(api: &Api) -> convoy_service::Result<()> {
    match api.access {
        Access::Tokens(_) => Ok(()),
        Access::Loopback => {
            Err(ServiceError::Rejected("a cluster without `keys` asks for no tokens".into()))
        }
    }
}

fn record(entry: &Entry, stays: bool) -> RecordChange {
    let value = stays.then(|| serde_json::to_vec(entry).expect("it is text").into());
    RecordChange { key: key(&entry.sha256), if_version: None, value }
}

/// The changes that revoke some tokens.
pub(super) async fn removals(
    api: &Api,
    doomed: impl Fn(&Entry) -> bool,
) -> convoy_service::Result<Vec<RecordChange>> {
    Ok(all(&*api.service)
        .await?
        .iter()
        .filter(|it| doomed(it))
        .map(|it| record(it, false))
        .collect())
}

pub(super) async fn revoke(
    api: &Api,
    logged: Change,
    doomed: impl Fn(&Entry) -> bool,
) -> convoy_service::Result<()> {
    let changes = removals(api, doomed).await?;
    if changes.is_empty() {
        return Err(ServiceError::NotFound("there is no such token".into()));
    }
    commit(api, changes, logged).await
}

/// Makes changes that every node is to read.
pub(super) async fn commit(
    api: &Api,
    mut changes: Vec<RecordChange>,
    logged: Change,
) -> convoy_service::Result<()> {
    let mut append = logged.append();
    if changes.iter().all(|it| it.value.is_none()) {
        append.entries[0].key = LedgerEntry::REVOCATION.into();
    }
    changes.push(RecordChange { key: HEAD_KEY.into(), if_version: None, value: Some("1".into()) });
    api.service.append(changes, append).await?;
    api.issued.read_since(Instant::now()).await;
    Ok(())
}

#[derive(Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewToken {
    /// Who holds it, as the log will say. Several tokens may share a name.
    pub name: String,
    pub scopes: Vec<Scope>,
    /// Confines it to this tenant's vehicles.
    pub tenant: Option<Tenant>,
    /// By default it never expires.
    pub expires_in_s: Option<u32>,
    /// For a tenant's first token: the vehicles whose IDs already begin with `TENANT::` are its own.
    #[serde(default)]
    pub adopt: bool,
}

#[derive(Serialize, utoipa::ToSchema)]
pub(crate) struct Token {
    /// Only in the answer that makes it.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    id: String,
    name: String,
    scopes: Vec<Scope>,
    tenant: Option<Tenant>,
    #[schema(value_type = Option<String>)]
    expires: Option<Timestamp>,
}

impl From<Entry> for Token {
    fn from(entry: Entry) -> Self {
        let (id, Entry { name, scopes, tenant, expires, .. }) = (entry.id(), entry);
        Self { token: None, id, name, scopes, tenant, expires }
    }
}

/// Makes a token, and enters it in the log as `what`.
pub(super) async fn make(
    api: &Api,
    new: NewToken,
    issuer: Option<String>,
    by: Option<String>,
    what: &str,
) -> Result<Token, ApiError> {
    require_keys(api)?;
    let NewToken { name, scopes, tenant, expires_in_s, .. } = new;
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains(char::is_control) {
        return Err(ApiError::bad_request(format!(
            "a name is 1 to {NAME_BYTES_MAX} bytes on one line"
        )));
    } else if !(1..=Scope::ALL.len()).contains(&scopes.len()) {
        return Err(ApiError::bad_request("give at least one scope, and each once"));
    } else if tenant.is_some() && !scopes.iter().all(|it| it.suits_tenants()) {
        return Err(ApiError::bad_request("a tenant's token may have ingest, read and dispatch"));
    }
    let (token, entry) = tokens::generate_marked(MARK, &name, &scopes);
    let service = &*api.service;
    let (now_ms, published) = tokio::try_join!(service.stamp_ms(), service.published())?;
    let charter = service.charter()?;
    let real = |ms| Timestamp::UNIX_EPOCH + SignedDuration::from_millis(charter.real_ms(ms));
    // Nodes judge an expiry by their own clocks, which the cluster's time need not follow.
    let expires = expires_in_s.map(|it| Timestamp::now() + Duration::from_secs(it.into()));
    let entry = Entry { tenant, expires, issuer, ..entry };
    let made = Token::from(entry.clone());
    let logged = Change::new(by, now_ms, what, &name);
    let others = api.service.records(PREFIX, Some(&key(&entry.sha256)), SWEPT).await?;
    // No one clock can close a slice early.
    let closed = real(charter.settings.close_of(published));
    let is_over = |it: &Entry| it.has_expired() && it.expires <= Some(closed);
    let expired = others.iter().filter_map(self::entry).filter(is_over);
    let changes = expired.map(|it| record(&it, false)).chain([record(&entry, true)]).collect();
    api.service.append(changes, logged.with(serde_json::json!(made).to_string()).append()).await?;
    // So that this node knows it, should the records then fail.
    api.issued.find(token.as_bytes()).await.ok();
    Ok(Token { token: Some(token), ..made })
}

/// Fails if a tenant's first token would get vehicles that are there already. They may be its own, which
/// a bridge has sent, or a stranger's. Only the admin knows.
async fn require_no_strangers(api: &Api, tenant: &Tenant) -> convoy_service::Result<()> {
    if all(&*api.service).await?.iter().any(|it| it.tenant.as_ref() == Some(tenant)) {
        return Ok(());
    }
    let prefix = tenant.prefix();
    let doubt = match timeout(SEARCH_TIME_MAX, api.service.vehicle_with_prefix(&prefix)).await {
        Ok(Ok(None)) => return Ok(()),
        Ok(Ok(Some(vehicle))) => format!("there are some, such as {vehicle:?}"),
        Ok(Err(error @ ServiceError::Unavailable(_))) => return Err(error),
        Ok(Err(error)) => format!("the search for them failed ({error})"),
        Err(_) => "the search for them takes too long".into(),
    };
    Err(ServiceError::Rejected(format!(
        "the tenant's first token gets every vehicle whose ID begins with {prefix}, with its \
         history, and {doubt}. If all such are the tenant's, add `adopt` (--adopt). Otherwise \
         choose another name"
    )))
}

/// Make a token
#[utoipa::path(post, path = "/v1/tokens", operation_id = "make_token", tag = "cluster",
    request_body = NewToken,
    responses(
        (status = 200, description = "It holds on every node", body = Token),
        (status = 409, description = "There are too many, or no keys, or a new tenant would get vehicles without `adopt`", body = ErrorBody),
    ))]
pub(crate) async fn post(
    caller: Allowed<scope::Admin>,
    api: ApiState,
    JsonBody(new): JsonBody<NewToken>,
) -> Result<Json<Token>, ApiError> {
    require_keys(&api)?;
    if let Some(tenant) = new.tenant.as_ref().filter(|_| !new.adopt) {
        require_no_strangers(&api, tenant).await?;
    }
    make(&api, new, None, caller.name, "token.made").await.map(Json)
}

#[derive(Serialize, utoipa::ToSchema)]
pub(crate) struct Tokens {
    tokens: Vec<Token>,
}

/// List the tokens, but for those in the nodes' files
#[utoipa::path(get, path = "/v1/tokens", operation_id = "tokens", tag = "cluster",
    responses((status = 200, description = "By tenant and name", body = Tokens)))]
pub(crate) async fn list(
    _: Allowed<scope::Admin>,
    api: ApiState,
) -> Result<Json<Tokens>, ApiError> {
    let entries = all(&*api.service).await?.into_iter().filter(|it| !it.has_expired());
    let mut tokens = Vec::from_iter(entries.map(Token::from));
    tokens.sort_by(|a, b| (&a.tenant, &a.name).cmp(&(&b.tenant, &b.name)));
    Ok(Json(Tokens { tokens }))
}

/// Revoke a token, or all of one name
#[utoipa::path(delete, path = "/v1/tokens/{id}", operation_id = "revoke_token", tag = "cluster",
    params(("id" = String, Path, description = "An ID or a name")),
    responses(
        (status = 204, description = "Every node refuses it within seconds"),
        (status = 404, description = "There is no such token", body = ErrorBody),
        (status = 409, description = "They are revoked, but for one of that name in the node's key folder", body = ErrorBody),
    ))]
pub(crate) async fn delete(
    caller: Allowed<scope::Admin>,
    api: ApiState,
    id: Result<Path<String>, axum::extract::rejection::PathRejection>,
) -> Result<StatusCode, ApiError> {
    let Path(id) = id.map_err(ApiError::bad_request)?;
    let logged = Change::new(caller.name, api.service.stamp_ms().await?, "token.revoked", &id);
    let is_meant = |it: &Entry| it.name == id || it.id() == id;
    let revoked = revoke(&api, logged, is_meant).await;
    let one_stays = matches!(&api.access,
        Access::Tokens(of_folder) if of_folder.has(|it| is_meant(it) && !it.has_expired()));
    let stays = "the key folder's token of that name still works; `convoy keys --revoke` ends it";
    Err(match revoked {
        Ok(()) if !one_stays => return Ok(StatusCode::NO_CONTENT),
        Ok(()) => ServiceError::Rejected(format!("the issued tokens are revoked, but {stays}")),
        Err(ServiceError::NotFound(_)) if one_stays => ServiceError::NotFound(stays.into()),
        Err(error) => error,
    }
    .into())
}
