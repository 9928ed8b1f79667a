//! Who is asking, and what they may do.
//!
//! One layer identifies the caller of every request but refuses only event streams, so that health checks and
//! the console's files stay open. A handler states the scope that it needs by taking an [`Allowed`].
//! That refuses tenants too, unless the handler says that it confines them, with [`scope::OrTenant`].

pub(crate) mod alias;
pub(crate) mod holders;
pub(crate) mod holdings;
pub(crate) mod issued;
mod loopback;
pub(crate) mod quota;
mod revocation;
pub(crate) mod sign_in;
pub(crate) mod tenant;
pub mod tokens;

use std::marker::PhantomData;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, stream};

use crate::feed::events;
use crate::{Api, ApiError};
pub(crate) use revocation::Revocation;
use revocation::Source;
pub use tenant::Tenant;
use tokens::Scope;

/// The only paths that take `?token=`: URLs end up in logs, but some trackers can set nothing else.
const TRACKER_PATHS: [&str; 2] = ["/v1/osmand", "/v1/traccar"];

/// Set on every answer that does not set them itself.
const SAFETY_HEADERS: [(HeaderName, HeaderValue); 4] = [
    (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
    (
        HeaderName::from_static("cross-origin-resource-policy"),
        HeaderValue::from_static("same-origin"),
    ),
    (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    (header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY")),
];

#[derive(Clone, Debug)]
pub enum Access {
    /// Programs on this machine may do everything, and nobody else anything.
    Loopback,
    /// Everybody needs a token, on loopback too.
    Tokens(tokens::List),
}

#[derive(Clone, serde::Serialize, utoipa::ToSchema)]
pub(crate) struct Caller {
    /// The token's name. Null on a node that has no tokens.
    name: Option<String>,
    /// Every scope that the caller may use.
    scopes: Vec<Scope>,
    /// The tenant to whose vehicles the caller is confined, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Tenant>,
    #[serde(skip)]
    revoked: Revocation,
}

type Identity = Result<Caller, ApiError>;

impl Access {
    /// Notes in a request who sent it, and answers it. A read may last for ever, so it ends when its
    /// token is revoked. A write is left to finish, since a refusal must mean that nothing was saved.
    pub(crate) async fn answer(&self, api: &Api, mut request: Request, next: Next) -> Response {
        if let Some(refusal) = crate::ingest::trackers::misdirected(request.uri()) {
            return refusal.into_response();
        }
        let identity = match self.token(&request) {
            Ok(token) => self.identify(api, &token).await,
            Err(refusal) => Err(refusal),
        };
        let of_stream = events::are_asked_for(&request).then(|| request.headers().clone());
        let refuse = |refusal: ApiError| match &of_stream {
            Some(headers) => events::answer(headers, Err(refusal)).into_response(),
            None => refusal.into_response(),
        };
        let refusal = of_stream.as_ref().and(identity.as_ref().err()).cloned();
        let reads = request.method() == Method::GET && !is_from_tracker(&request);
        let caller = identity.as_ref().ok().filter(|it| reads && it.scopes.contains(&Scope::Read));
        let revoked = caller.map(|caller| caller.revoked.clone()).filter(|it| it.entry().is_some());
        let tenant = identity.as_ref().ok().and_then(|it| it.tenant.clone());
        request.extensions_mut().insert(identity);
        let answer = async {
            let Some(tenant) = tenant else { return next.run(request).await };
            Box::pin(api.quotas.answer(tenant, request, next)).await.into_response()
        };
        let mut response = match (refusal, revoked) {
            (Some(refusal), _) => refuse(refusal),
            (None, Some(revoked)) => {
                Box::pin(answer_until(revoked, answer)).await.unwrap_or_else(refuse)
            }
            (None, None) => answer.await,
        };
        for (name, value) in SAFETY_HEADERS {
            response.headers_mut().entry(name).or_insert(value);
        }
        response
    }

    /// The request's token. A node that has no tokens checks where the request is from instead.
    fn token(&self, request: &Request) -> Result<Vec<u8>, ApiError> {
        let from_tracker = is_from_tracker(request);
        if let Self::Loopback = self {
            loopback::check(request, from_tracker && request.method() != Method::POST)
                .map_err(|why| ApiError::new(StatusCode::FORBIDDEN, why))?;
            return Ok(Vec::new());
        }
        let in_url = || path_token(request).map(Into::into).or_else(|| query_token(request));
        let token = header_token(request).or_else(|| in_url().filter(|_| from_tracker));
        token.ok_or_else(|| unknown("send a token as `Authorization: Bearer TOKEN`"))
    }

    async fn identify(&self, api: &Api, token: &[u8]) -> Identity {
        let Self::Tokens(in_file) = self else {
            let (name, tenant, revoked) = (None, None, Revocation::default());
            return Ok(Caller { name, scopes: Scope::ALL.to_vec(), tenant, revoked });
        };
        let (grant, source) = match in_file.find(token) {
            None if token.starts_with(issued::MARK.as_bytes()) => {
                (api.issued.find(token).await?, Source::Records(api.issued.clone()))
            }
            // A JWT begins with `{"` in base64.
            None if token.starts_with(b"ey") => {
                let grant = Box::pin(sign_in::find(&api.issued, token)).await?;
                (grant, Source::Provider(api.issued.clone(), token.into()))
            }
            found => (found, Source::File),
        };
        let grant @ (entry, _) = &grant.ok_or_else(|| unknown("the token is unknown"))?;
        if entry.has_expired() {
            return Err(unknown("the token has expired"));
        }
        Ok(Caller {
            name: Some(entry.name.clone()),
            scopes: Scope::ALL.into_iter().filter(|scope| entry.allows(*scope)).collect(),
            tenant: entry.tenant.clone(),
            revoked: Revocation::of(grant.clone(), source),
        })
    }
}

fn unknown(why: impl ToString) -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, why.to_string())
}

fn is_from_tracker(request: &Request) -> bool {
    TRACKER_PATHS.contains(&request.uri().path().trim_end_matches('/'))
        || path_token(request).is_some()
}

/// For an app that replaces its URL's query. Metrics name the route's pattern, never its path.
fn path_token(request: &Request) -> Option<&str> {
    request.uri().path().trim_end_matches('/').strip_prefix("/v1/osmand/")
}

/// A body that has begun ends in an error, which cuts the connection, so that it never looks whole.
async fn answer_until(
    revoked: Revocation,
    answer: impl Future<Output = Response>,
) -> Result<Response, ApiError> {
    let response = tokio::select! {
        biased;
        refusal = revoked.wait() => return Err(refusal),
        response = answer => response,
    };
    if response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let mut allowed =
        body.into_data_stream().take_until(Box::pin(async move { revoked.wait().await }));
    let cut = stream::poll_fn(move |context| {
        let next = allowed.poll_next_unpin(context);
        next.map(|it| it.or_else(|| Some(Err(axum::Error::new(allowed.take_result()?)))))
    });
    Ok(Response::from_parts(parts, Body::from_stream(cut)))
}

/// A bearer token, or the password of Basic authentication.
fn header_token(request: &Request) -> Option<Vec<u8>> {
    let value = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, credentials) = value.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(credentials.trim().into()),
        "basic" => {
            let pair = BASE64_STANDARD.decode(credentials.trim()).ok()?;
            pair.splitn(2, |&byte| byte == b':').nth(1).map(<[u8]>::to_vec)
        }
        _ => None,
    }
}

fn query_token(request: &Request) -> Option<Vec<u8>> {
    let mut pairs = form_urlencoded::parse(request.uri().query()?.as_bytes());
    pairs.find(|(name, _)| name == "token").map(|(_, token)| token.into_owned().into())
}

fn caller(parts: &Parts) -> Identity {
    let unguarded =
        || Err(ApiError::new(StatusCode::FORBIDDEN, "this route is outside the router"));
    parts.extensions.get::<Identity>().cloned().unwrap_or_else(unguarded)
}

/// The scopes as types, for [`Allowed`].
pub mod scope {
    use super::Scope;

    pub trait Needed {
        const SCOPE: Scope;
        const ADMITS_TENANTS: bool = false;
    }

    /// Opens a route to tenants. Its handler must then confine itself to [`super::Allowed::tenant`].
    pub struct OrTenant<N>(N);

    impl<N: Needed> Needed for OrTenant<N> {
        const SCOPE: Scope = N::SCOPE;
        const ADMITS_TENANTS: bool = true;
    }

    pub struct Ingest;
    pub struct Read;
    pub struct Dispatch;
    pub struct Admin;
    pub struct Metrics;

    impl Needed for Metrics {
        const SCOPE: Scope = Scope::Metrics;
    }
    impl Needed for Ingest {
        const SCOPE: Scope = Scope::Ingest;
    }
    impl Needed for Read {
        const SCOPE: Scope = Scope::Read;
    }
    impl Needed for Dispatch {
        const SCOPE: Scope = Scope::Dispatch;
    }
    impl Needed for Admin {
        const SCOPE: Scope = Scope::Admin;
    }
}

/// Proof that the caller holds a scope, such as `Allowed<scope::Read>`. Make it a handler's first
/// argument, so that nothing is read from a caller who is refused.
pub struct Allowed<N> {
    /// The token's name. On a node that has no tokens, the name that the caller gives, if any.
    pub name: Option<String>,
    pub tenant: Option<Tenant>,
    needed: PhantomData<fn() -> N>,
}

impl<N: scope::Needed, S: Sync> FromRequestParts<S> for Allowed<N> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let Caller { name, scopes, tenant, .. } = caller(parts)?;
        if !scopes.contains(&N::SCOPE) {
            let message = format!("this needs a token with the {} scope", N::SCOPE);
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        if tenant.is_some() && !N::ADMITS_TENANTS {
            return Err(ApiError::new(StatusCode::FORBIDDEN, "this is closed to tenants"));
        }
        Ok(Self { name: name.or_else(|| claimed_name(parts)), tenant, needed: PhantomData })
    }
}

impl<S: Sync> FromRequestParts<S> for Revocation {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(caller(parts)?.revoked)
    }
}

/// The header `Convoy-Name`, which is percent-encoded.
fn claimed_name(parts: &Parts) -> Option<String> {
    const BYTES_MAX: usize = 100;
    let (name, _) = form_urlencoded::parse(parts.headers.get("convoy-name")?.as_bytes()).next()?;
    let is_fit = (1..=BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control);
    is_fit.then(|| name.into_owned())
}

/// Show the caller's name and scopes
#[utoipa::path(get, path = "/v1/whoami", tag = "cluster",
    responses((status = 200, description = "The caller", body = Caller)))]
pub(crate) async fn whoami(parts: Parts) -> Result<Json<Caller>, ApiError> {
    caller(&parts).map(Json)
}
