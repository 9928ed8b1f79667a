//! Reaching the broker: its address, TLS, and the login to a lasting session.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rumqttc::v5::mqttbytes::v5::{Connect, ConnectProperties, Login, Packet};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;
use url::Url;

use super::session::{Fault, KEEP_ALIVE_S, WINDOW};
use crate::address::{BrokerOptions, is_loopback};

pub(crate) struct Broker {
    host: String,
    port: u16,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

pub(crate) fn port(url: &Url) -> u16 {
    url.port().unwrap_or(if url.scheme() == "mqtts" { 8883 } else { 1883 })
}

impl BrokerOptions {
    /// Checks the flags. Nothing is sent yet.
    pub(crate) fn broker(&self, url: &Url) -> Result<Broker> {
        const FORM: &str = "--broker must be mqtt://HOST[:PORT] or mqtts://HOST[:PORT]";
        let host = url.host_str().context(FORM)?.trim_matches(['[', ']']).to_owned();
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "{FORM}; log in with --broker-user and CONVOY_BROKER_PASSWORD"
        );
        ensure!(!self.client_id.is_empty(), "--client-id must not be empty");
        let tls = match (url.scheme(), &self.broker_ca) {
            ("mqtt", None) => None,
            ("mqtt", Some(_)) => bail!("--broker-ca needs an mqtts:// broker"),
            ("mqtts", _) => Some((self.connector()?, host.clone().try_into()?)),
            _ => bail!(FORM),
        };
        ensure!(
            tls.is_some() || is_loopback(&host) || self.broker_password.is_none(),
            "a password needs mqtts:// beyond loopback"
        );
        Ok(Broker { host, port: port(url), tls })
    }

    fn connector(&self) -> Result<TlsConnector> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = &self.broker_ca {
            let flag = format!("--broker-ca {}", path.display());
            let pem = std::fs::read(path).context(flag.clone())?;
            roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem).flatten());
            ensure!(!roots.is_empty(), "{flag}: no PEM certificate in it");
        } else {
            let found = rustls_native_certs::load_native_certs();
            roots.add_parsable_certificates(found.certs);
            let why = found.errors.first().map(|error| format!(" ({error})")).unwrap_or_default();
            ensure!(!roots.is_empty(), "the system has no root certificates{why}; use --broker-ca");
        }
        #[expect(deprecated, reason = "ring is the project's one provider")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Arc::new(config).into())
    }

    pub(crate) fn login(&self) -> Packet {
        // It names no largest packet, since the broker would drop larger messages in silence.
        let properties = Some(ConnectProperties {
            session_expiry_interval: Some(self.session_s),
            receive_maximum: Some(WINDOW),
            ..ConnectProperties::new()
        });
        let (user, password) = (self.broker_user.as_deref(), self.broker_password.as_deref());
        let login =
            user.or(password).map(|_| Login::new(user.unwrap_or(""), password.unwrap_or("")));
        let (keep_alive, client_id) = (KEEP_ALIVE_S, self.client_id.clone());
        Packet::Connect(
            Connect { keep_alive, client_id, clean_start: false, properties },
            None,
            login,
        )
    }
}

impl Broker {
    pub async fn dial(&self) -> Result<Either<TcpStream, TlsStream<TcpStream>>, Fault> {
        let socket = TcpStream::connect((&*self.host, self.port)).await?;
        socket.set_nodelay(true)?;
        let Some((tls, name)) = &self.tls else { return Ok(Either::Left(socket)) };
        tls.connect(name.clone(), socket).await.map(Either::Right).map_err(tls_fault)
    }
}

fn tls_fault(error: io::Error) -> Fault {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => Fault::Certificate(anyhow!(
            "the broker has an {error}. It needs one of X.509 version 3 that has the broker's host \
             in its subjectAltName, is not itself a CA's, and is signed by --broker-ca or a root"
        )),
        _ => error.into(),
    }
}
