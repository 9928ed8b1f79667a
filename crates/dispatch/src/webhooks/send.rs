//! Signs and posts one message, as the Standard Webhooks specification says.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, Mac};
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Certificate, Client, Url, redirect};
use sha2::Sha256;
use tokio::time::timeout;

const SECRET_PREFIX: &str = "whsec_";
const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(15);
/// An answer's body is read only so that its connection can be used again. That is worth about as much
/// time as a new one takes.
const BODY_TIME_MAX: Duration = Duration::from_millis(100);
const BODY_BYTES_MAX: usize = 64 << 10;

pub fn new_secret() -> String {
    format!("{SECRET_PREFIX}{}", BASE64_STANDARD.encode(rand::random::<[u8; 32]>()))
}

pub fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[derive(Clone)]
pub struct Failure {
    pub cause: String,
    pub retry_after: Option<Duration>,
}

/// `Retry-After` is a number of seconds, or an HTTP date.
fn wait_in(retry_after: &str) -> Option<Duration> {
    let until_date =
        || httpdate::parse_http_date(retry_after).ok()?.duration_since(SystemTime::now()).ok();
    retry_after.parse().ok().map(Duration::from_secs).or_else(until_date)
}

pub struct Sender {
    client: Client,
    url: String,
    key: Hmac<Sha256>,
}

impl Sender {
    pub fn new(url: &str, secret: &str, ca: Option<&str>) -> Result<Self, String> {
        let key = secret.strip_prefix(SECRET_PREFIX).and_then(|it| BASE64_STANDARD.decode(it).ok());
        let key = key.filter(|key| (24..=64).contains(&key.len()));
        let key = key.ok_or("a secret is whsec_ and then 24 to 64 bytes in base64")?;
        let mut builder = Client::builder()
            // Another crate turns on HTTP/2 and the system's roots, which must not change this client.
            .http1_only()
            .tls_built_in_root_certs(false)
            .tls_built_in_webpki_certs(true)
            .user_agent(concat!("convoy/", env!("CARGO_PKG_VERSION")))
            // Only an admin chooses where alerts go, not a receiver.
            .redirect(redirect::Policy::none())
            .connect_timeout(CONNECT_TIME_MAX)
            .timeout(ANSWER_TIME_MAX);
        // A proxy would get the alerts unencrypted, and pass them to its own loopback.
        if Url::parse(url).is_ok_and(|url| is_loopback(&url)) {
            builder = builder.no_proxy();
        }
        if let Some(pem) = ca {
            let roots =
                Certificate::from_pem_bundle(pem.as_bytes()).ok().filter(|it| !it.is_empty());
            let roots = roots.ok_or("ca must hold certificates in PEM")?;
            builder =
                roots.into_iter().fold(builder, |builder, it| builder.add_root_certificate(it));
        }
        let key = Hmac::new_from_slice(&key).expect("HMAC takes any length");
        Ok(Self { client: builder.build().map_err(cause)?, url: url.into(), key })
    }

    fn signature(&self, id: &str, time_s: i64, body: &[u8]) -> String {
        let signed = self.key.clone().chain_update(format!("{id}.{time_s}.")).chain_update(body);
        format!("v1,{}", BASE64_STANDARD.encode(signed.finalize().into_bytes()))
    }

    pub async fn post(&self, id: &str, body: &[u8]) -> Result<(), Failure> {
        #[cfg(test)]
        if let Some(outcome) = crate::reset_tests::receive(&self.url, id, body).await {
            return outcome.map_err(|cause| Failure { cause, retry_after: None });
        }
        // Real time, which the receiver compares with its own clock.
        let time_s = jiff::Timestamp::now().as_second();
        let request = (self.client.post(&self.url))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", time_s)
            .header("webhook-signature", self.signature(id, time_s, body));
        let sent = request.body(body.to_vec()).send().await;
        let mut answer =
            sent.map_err(|error| Failure { cause: cause(error), retry_after: None })?;
        if !answer.status().is_success() {
            let retry_after =
                answer.headers().get(RETRY_AFTER).and_then(|it| wait_in(it.to_str().ok()?));
            let cause = format!("it answered {}", answer.status());
            return Err(Failure { cause, retry_after });
        }
        let drain = async {
            let mut read = 0;
            while read < BODY_BYTES_MAX
                && let Ok(Some(chunk)) = answer.chunk().await
            {
                read += chunk.len();
            }
        };
        timeout(BODY_TIME_MAX, drain).await.ok();
        Ok(())
    }
}

/// The innermost cause, without the URL, which may hold a secret.
fn cause(error: reqwest::Error) -> String {
    let error = error.without_url();
    let chain = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    chain.last().map(ToString::to_string).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::body::{Body, Bytes};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_message_is_taken_though_the_body_of_its_answer_never_ends() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        let endless =
            async || Body::from_stream(futures::stream::pending::<Result<Bytes, Infallible>>());
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(endless)).into_future());
        let sender = Sender::new(&url, &new_secret(), None).unwrap();
        let posted =
            timeout(ANSWER_TIME_MAX - Duration::from_secs(1), sender.post("id", b"{}")).await;
        assert!(matches!(posted, Ok(Ok(()))));
    }
}
