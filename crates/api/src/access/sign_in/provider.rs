//! The calls to the identity provider, and the check of its tokens.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use convoy_service::ServiceError;
use openidconnect::core::{
    CoreAuthenticationFlow, CoreClient, CoreIdToken, CoreIdTokenVerifier, CoreProviderMetadata,
};
use openidconnect::reqwest::{self, Certificate, redirect};
use openidconnect::{
    AuthorizationCode, ClaimsVerificationError, ClientId, ClientSecret, CsrfToken,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, IssuerUrl, JsonWebTokenType, Nonce,
    NonceVerifier, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, RequestTokenError,
    TokenResponse,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::Instant;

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

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

pub(crate) struct Provider {
    pub settings: Settings,
    issuer: IssuerUrl,
    http: reqwest::Client,
    /// Its endpoints and keys, which are kept while it is down, and when to look for new ones.
    known: Mutex<Option<(Arc<CoreProviderMetadata>, Instant)>>,
    /// The end of the last fetch, and why it failed.
    fetched: tokio::sync::Mutex<Option<(Instant, String)>>,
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

    pub async fn fetch(&self) -> Result<Arc<CoreProviderMetadata>, ApiError> {
        let mut fetched = self.fetched.lock().await;
        if fetched.as_ref().is_none_or(|(at, _)| at.elapsed() >= FETCH_GAP_MIN) {
            let found = CoreProviderMetadata::discover_async(self.issuer.clone(), &self.http).await;
            let keep =
                |it| *self.known.lock() = Some((Arc::new(it), Instant::now() + KEYS_FRESH_FOR));
            let cause = found.map(keep).err().map(|it| causes(&it)).unwrap_or_default();
            *fetched = Some((Instant::now(), cause));
        }
        let known = self.known.lock().clone().map(|it| it.0);
        known.ok_or_else(|| unavailable(fetched.as_ref().map_or("", |it| &it.1)))
    }

    /// Once they are due, one caller fetches them anew while the others go on with the old.
    async fn metadata(&self) -> Result<Arc<CoreProviderMetadata>, ApiError> {
        if let Some((known, due)) = &mut *self.known.lock() {
            if Instant::now() < *due {
                return Ok(known.clone());
            }
            *due = Instant::now() + KEYS_FRESH_FOR;
        }
        self.fetch().await
    }

    async fn client(&self, redirect: RedirectUrl) -> Result<Client, ApiError> {
        let (id, secret) = (self.settings.client_id.clone(), self.settings.client_secret.clone());
        let metadata = Arc::unwrap_or_clone(self.metadata().await?);
        let client = CoreClient::from_provider_metadata(
            metadata,
            ClientId::new(id),
            secret.map(ClientSecret::new),
        );
        Ok(client.set_redirect_uri(redirect))
    }

    /// Where to send a browser, for the authorization code flow with PKCE.
    pub async fn begin(&self, redirect: RedirectUrl) -> Result<(String, Attempt), ApiError> {
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let asked = self.settings.request.clone().unwrap_or(vec!["email".into(), "profile".into()]);
        let (url, state, nonce) = (self.client(redirect.clone()).await?)
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                CsrfToken::new_random,
                Nonce::new_random,
            )
            .add_scopes(asked.into_iter().map(openidconnect::Scope::new))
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
        let token = answer.id_token().ok_or_else(|| unavailable("it gave no ID token"))?;
        self.claims(token, &attempt.nonce).await
    }

    /// A token's claims, once its signature, issuer, audience, start and expiry have been checked.
    pub async fn claims(
        &self,
        token: &CoreIdToken,
        nonce: impl NonceVerifier + Copy,
    ) -> Result<Value, ApiError> {
        let check = |metadata: &CoreProviderMetadata| {
            let (id, keys) =
                (ClientId::new(self.settings.client_id.clone()), metadata.jwks().clone());
            let types = ["JWT", "at+jwt"].map(|it| JsonWebTokenType::new(it.into()).normalize());
            let verifier = CoreIdTokenVerifier::new_public_client(id, self.issuer.clone(), keys)
                .set_allowed_algs(metadata.id_token_signing_alg_values_supported().clone())
                .set_allowed_jose_types(types.into_iter().flatten())
                .set_other_audience_verifier_fn(|_| true);
            token.claims(&verifier, nonce).map(drop)
        };
        let outcome = match check(&*self.metadata().await?) {
            // The provider may have a new key.
            Err(ClaimsVerificationError::SignatureVerification(_)) => check(&*self.fetch().await?),
            outcome => outcome,
        };
        outcome.map_err(|why| unknown(format!("the token is refused: {}", causes(&why))))?;
        // The library knows only the standard claims.
        let payload =
            token.to_string().split('.').nth(1).map(|it| BASE64_URL_SAFE_NO_PAD.decode(it));
        let claims = payload.and_then(|it| serde_json::from_slice(&it.ok()?).ok());
        let claims: Value = claims.ok_or_else(|| unknown("the token cannot be read"))?;
        let latest_s = (jiff::Timestamp::now().as_second() + CLOCK_SLACK_S) as f64;
        if claims.get("nbf").is_some_and(|it| it.as_f64().is_none_or(|start| start > latest_s)) {
            return Err(unknown("the token is refused: its nbf is not a time that has come"));
        }
        Ok(claims)
    }
}
