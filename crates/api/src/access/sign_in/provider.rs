//! The calls to the identity provider, and the check of its tokens.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use convoy_service::ServiceError;
use oauth2::basic::{
    BasicErrorResponse, BasicRevocationErrorResponse, BasicTokenIntrospectionResponse,
    BasicTokenType,
};
use oauth2::{
    AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet, EndpointNotSet,
    EndpointSet, ExtraTokenFields, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl,
    RequestTokenError, Scope, StandardRevocableToken, StandardTokenResponse,
};
use openidconnect::core::CoreProviderMetadata;
use openidconnect::reqwest::{self, Certificate, redirect};
use openidconnect::{
    ClaimsVerificationError, IssuerUrl, Nonce, NonceVerifier, SignatureVerificationError,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::Instant;

use super::jwt::Jwt;
use super::settings::Settings;
use crate::ApiError;
use crate::access::unknown;

const CALL_TIME_MAX: Duration = Duration::from_secs(4);
/// So soon a key that the provider has withdrawn is noticed.
const KEYS_FRESH_FOR: Duration = Duration::from_secs(600);
/// Anybody can show a token with an unknown key, so that must not flood the provider.
const FETCH_GAP_MIN: Duration = Duration::from_secs(5);
/// How far the provider's clock may be ahead, since it dates `nbf` to the moment of issue.
const CLOCK_SLACK_S: i64 = 60;

/// The ID token as text, for [`Jwt`] to read.
#[derive(Debug, Serialize, Deserialize)]
struct IdTokenField {
    id_token: Option<String>,
}

impl ExtraTokenFields for IdTokenField {}

type Client = oauth2::Client<
    BasicErrorResponse,
    StandardTokenResponse<IdTokenField, BasicTokenType>,
    BasicTokenIntrospectionResponse,
    StandardRevocableToken,
    BasicRevocationErrorResponse,
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
>;

pub(crate) struct Provider {
    pub settings: Settings,
    issuer: IssuerUrl,
    http: reqwest::Client,
    /// Its endpoints and keys, which are kept while it is down, and when to look for new ones.
    known: Mutex<Option<(Arc<CoreProviderMetadata>, Instant)>>,
    fetched: tokio::sync::Mutex<Option<Fetch>>,
}

struct Fetch {
    ended: Instant,
    outcome: Result<Arc<CoreProviderMetadata>, String>,
}

/// What a browser keeps while it is at the provider. So no node has to, and any can finish.
#[derive(Serialize, Deserialize)]
pub(crate) struct Attempt {
    redirect: RedirectUrl,
    state: CsrfToken,
    nonce: Nonce,
    verifier: PkceCodeVerifier,
}

fn causes(error: &(dyn std::error::Error + 'static)) -> String {
    let chain = std::iter::successors(Some(error), |it| it.source());
    Vec::from_iter(chain.map(ToString::to_string)).join(": ")
}

fn unavailable(cause: &str) -> ApiError {
    ServiceError::Unavailable(format!("the identity provider cannot be used: {cause}")).into()
}

impl Provider {
    pub fn new(settings: Settings) -> Result<Arc<Self>, String> {
        settings.check()?;
        let issuer =
            IssuerUrl::new(settings.issuer.clone()).map_err(|why| format!("issuer: {why}"))?;
        let host = issuer.url().host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        if issuer.url().scheme() != "https" && !is_loopback {
            return Err("issuer must start with https://".into());
        }
        let http =
            reqwest::Client::builder().redirect(redirect::Policy::none()).timeout(CALL_TIME_MAX);
        let http = if is_loopback { http.no_proxy() } else { http.https_only(true) };
        let roots =
            Certificate::from_pem_bundle(settings.ca.as_deref().unwrap_or_default().as_bytes());
        let roots = roots.map_err(|_| "ca must hold certificates in PEM")?;
        let http = roots.into_iter().fold(http, |http, root| http.add_root_certificate(root));
        let (http, (known, fetched)) =
            (http.build().map_err(|it| causes(&it))?, Default::default());
        Ok(Arc::new(Self { settings, issuer, http, known, fetched }))
    }

    /// What the provider says now, or said a moment ago.
    pub async fn fetch(&self) -> Result<Arc<CoreProviderMetadata>, ApiError> {
        let mut fetched = self.fetched.lock().await;
        if fetched.as_ref().is_none_or(|last| last.ended.elapsed() >= FETCH_GAP_MIN) {
            let found = CoreProviderMetadata::discover_async(self.issuer.clone(), &self.http).await;
            let outcome = found.map(Arc::new).map_err(|it| causes(&it));
            if let Ok(metadata) = &outcome {
                *self.known.lock() = Some((metadata.clone(), Instant::now() + KEYS_FRESH_FOR));
            }
            *fetched = Some(Fetch { ended: Instant::now(), outcome });
        }
        let last = fetched.as_ref().expect("it was set above");
        last.outcome.clone().map_err(|cause| unavailable(&cause))
    }

    /// Once they are due, one caller fetches them anew while the others go on with the old.
    async fn metadata(&self) -> Result<Arc<CoreProviderMetadata>, ApiError> {
        let mut old = None;
        if let Some((known, due)) = &mut *self.known.lock() {
            if Instant::now() < *due {
                return Ok(known.clone());
            }
            *due = Instant::now() + KEYS_FRESH_FOR;
            old = Some(known.clone());
        }
        self.fetch().await.or_else(|error| old.ok_or(error))
    }

    fn client_id(&self) -> ClientId {
        ClientId::new(self.settings.client_id.clone())
    }

    async fn client(&self, redirect: RedirectUrl) -> Result<Client, ApiError> {
        let metadata = self.metadata().await?;
        let client = oauth2::Client::new(self.client_id())
            .set_auth_uri(metadata.authorization_endpoint().clone())
            .set_token_uri_option(metadata.token_endpoint().cloned())
            .set_redirect_uri(redirect);
        Ok(match self.settings.client_secret.clone() {
            Some(secret) => client.set_client_secret(ClientSecret::new(secret)),
            None => client,
        })
    }

    /// Where to send a browser, for the authorization code flow with PKCE.
    pub async fn begin(&self, redirect: RedirectUrl) -> Result<(String, Attempt), ApiError> {
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let asked = self.settings.request.clone().unwrap_or(vec!["email".into(), "profile".into()]);
        let nonce = Nonce::new_random();
        let (url, state) = (self.client(redirect.clone()).await?)
            .authorize_url(CsrfToken::new_random)
            .add_scope(Scope::new("openid".into()))
            .add_scopes(asked.into_iter().map(Scope::new))
            .add_extra_param("nonce", nonce.secret())
            .set_pkce_challenge(challenge)
            .url();
        Ok((url.into(), Attempt { redirect, state, nonce, verifier }))
    }

    /// The claims of the person whom the provider has sent back with a code.
    pub async fn finish(
        &self,
        attempt: Attempt,
        code: String,
        state: &str,
    ) -> Result<Value, ApiError> {
        if attempt.state.secret() != state {
            return Err(unknown("this sign-in was not begun in this tab"));
        }
        let client = self.client(attempt.redirect).await?;
        let request = client.exchange_code(AuthorizationCode::new(code));
        let request = request.map_err(|it| unavailable(&causes(&it)))?;
        let answer = request.set_pkce_verifier(attempt.verifier).request_async(&self.http).await;
        let answer = answer.map_err(|error| match error {
            RequestTokenError::ServerResponse(why) => {
                unknown(format!("the identity provider says {why}"))
            }
            error => unavailable(&causes(&error)),
        })?;
        let token = answer.extra_fields().id_token.as_ref();
        self.claims(token.ok_or_else(|| unavailable("it gave no ID token"))?, &attempt.nonce).await
    }

    /// A token's claims, once its signature, issuer, audience, start and expiry have been checked.
    pub async fn claims(
        &self,
        token: &str,
        nonce: impl NonceVerifier + Copy,
    ) -> Result<Value, ApiError> {
        let token =
            Jwt::parse(token).map_err(|why| unknown(format!("the token cannot be read: {why}")))?;
        let check =
            |metadata: &CoreProviderMetadata| token.verify(metadata, self.client_id(), nonce);
        let mut outcome = check(&*self.metadata().await?);
        // The provider may have a new key.
        if let Err(ClaimsVerificationError::SignatureVerification(fault)) = &outcome {
            match self.fetch().await {
                Ok(metadata) => outcome = check(&metadata),
                Err(error) if *fault == SignatureVerificationError::NoMatchingKey => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        outcome.map_err(|why| unknown(format!("the token is refused: {}", causes(&why))))?;
        let claims = token.claims;
        let latest_s = (jiff::Timestamp::now().as_second() + CLOCK_SLACK_S) as f64;
        if claims.get("nbf").is_some_and(|it| it.as_f64().is_none_or(|start| start > latest_s)) {
            return Err(unknown("the token is refused: its nbf is not a time that has come"));
        }
        Ok(claims)
    }
}
