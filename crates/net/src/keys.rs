//! A cluster's certificates: one private authority, which signs a certificate for each machine.
//!
//! Holding such a certificate is what makes a process a member of the cluster. The same one serves
//! HTTPS. Clients get the authority's certificate and a token, never a certificate of their own.

use std::sync::Arc;

use parking_lot::RwLock;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::client::{
    ResolvesClientCert, Resumption, WebPkiServerVerifier, danger::ServerCertVerifier,
};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig, SignatureScheme};
use time::{Duration, OffsetDateTime};

use crate::stream::host_of;

const AUTHORITY_DAYS: i64 = 20 * 365;
/// A machine whose clock is behind must still accept a new certificate.
const BACKDATE: Duration = Duration::days(2);

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error(transparent)]
    Making(#[from] rcgen::Error),
    #[error("not valid PEM: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Authority(#[from] rustls::server::VerifierBuilderError),
    #[error("{0:?} is not a host name or an IP address")]
    Host(String),
}

/// A certificate and its private key.
pub struct PemPair {
    pub certificate: String,
    pub key: String,
}

impl PemPair {
    /// For serving clients, who show no certificate.
    pub fn https(&self) -> Result<Arc<ServerConfig>, KeyError> {
        let (chain, key) = self.parse()?;
        let config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        Ok(Arc::new(config))
    }

    fn parse(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), KeyError> {
        let chain = CertificateDer::pem_slice_iter(self.certificate.as_bytes());
        Ok((chain.collect::<Result<_, _>>()?, PrivateKeyDer::from_pem_slice(self.key.as_bytes())?))
    }
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // P-384 is too slow for a large cluster's handshakes, and a server picks it if it is listed.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..default_provider() };
    // Peers take the first. It has ten rounds for AES-256's fourteen, and is as strong as those groups.
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// Signs the certificates of one cluster.
pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// Makes a new authority's certificate and key.
    pub fn generate() -> Result<PemPair, KeyError> {
        let key = generate_key()?;
        let certificate = authority_params().self_signed(&key)?.pem();
        Ok(PemPair { certificate, key: key.serialize_pem() })
    }

    /// Takes the key that [`Authority::generate`] made.
    pub fn from_key(key_pem: &str) -> Result<Self, KeyError> {
        Ok(Self(Issuer::new(authority_params(), KeyPair::from_pem(key_pem)?)))
    }

    /// Makes a certificate for a machine with these host names and IP addresses.
    pub fn issue(&self, hosts: &[&str], days: u16) -> Result<PemPair, KeyError> {
        for host in hosts {
            server_name(host)?;
        }
        let names: Vec<_> = hosts.iter().map(|&host| host.to_owned()).collect();
        let mut params = dated(CertificateParams::new(names)?, "convoy node", days.into());
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = generate_key()?;
        let certificate = params.signed_by(&key, &self.0)?.pem();
        Ok(PemPair { certificate, key: key.serialize_pem() })
    }
}

/// P-256, which browsers accept. A handshake with `rcgen`'s default, P-384, takes far longer, and
/// a whole cluster shakes hands with a new coordinator at once.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority_params() -> CertificateParams {
    let mut params = dated(CertificateParams::default(), "convoy cluster", AUTHORITY_DAYS);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn dated(mut params: CertificateParams, name: &str, days: i64) -> CertificateParams {
    let now = OffsetDateTime::now_utc();
    params.not_before = now - BACKDATE;
    params.not_after = now + Duration::days(days);
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

fn server_name(host: &str) -> Result<ServerName<'_>, KeyError> {
    ServerName::try_from(host).map_err(|_| KeyError::Host(host.to_owned()))
}

/// A source of certificates that can be replaced while it is in use.
#[derive(Debug)]
pub struct Renewable<T: ?Sized>(RwLock<Arc<T>>);

impl<T: ?Sized> Renewable<T> {
    pub fn set(&self, source: Arc<T>) {
        *self.0.write() = source;
    }
}

impl Renewable<dyn ResolvesServerCert> {
    pub fn put_into(config: &mut ServerConfig) -> Arc<Self> {
        let renewable = Arc::new(Self(config.cert_resolver.clone().into()));
        config.cert_resolver = renewable.clone();
        renewable
    }
}

impl ResolvesServerCert for Renewable<dyn ResolvesServerCert> {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.0.read().resolve(hello)
    }
}

impl ResolvesClientCert for Renewable<dyn ResolvesClientCert> {
    fn resolve(&self, roots: &[&[u8]], schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.read().resolve(roots, schemes)
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// How one node proves itself to its peers, and checks them.
#[derive(Clone)]
pub struct NodeKeys {
    pub(crate) peer_client: Arc<ClientConfig>,
    pub(crate) peer_server: Arc<ServerConfig>,
    as_client: Arc<Renewable<dyn ResolvesClientCert>>,
    as_server: Arc<Renewable<dyn ResolvesServerCert>>,
    chain: Vec<CertificateDer<'static>>,
    verifier: Arc<WebPkiServerVerifier>,
}

impl NodeKeys {
    /// `authority_pem` may hold several certificates, as it does while one replaces another.
    pub fn from_pem(authority_pem: &str, node: &PemPair) -> Result<Self, KeyError> {
        let provider = provider();
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(authority_pem.as_bytes()) {
            roots.add(certificate?)?;
        }
        let roots = Arc::new(roots);
        let (chain, key) = node.parse()?;

        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut peer_client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(verifier.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        peer_client.resumption = Resumption::disabled();
        let as_client = Arc::new(Renewable(peer_client.client_auth_cert_resolver.clone().into()));
        peer_client.client_auth_cert_resolver = as_client.clone();

        let members =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut peer_server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(members)
            .with_single_cert(chain.clone(), key)?;
        peer_server.send_tls13_tickets = 0;

        Ok(Self {
            as_client,
            as_server: Renewable::put_into(&mut peer_server),
            peer_client: Arc::new(peer_client),
            peer_server: Arc::new(peer_server),
            chain,
            verifier,
        })
    }

    /// Has these keys and their clones show another certificate from now on. The authority stays.
    pub fn renew(&self, new: &Self) {
        self.as_client.set(new.peer_client.client_auth_cert_resolver.clone());
        self.as_server.set(new.peer_server.cert_resolver.clone());
    }

    /// Checks this node's certificate as a peer would that called it at `host:port`.
    pub fn check(&self, address: &str) -> Result<(), KeyError> {
        let (own, intermediates) = self.chain.split_first().expect("the key matched a certificate");
        let name = server_name(host_of(address))?;
        self.verifier.verify_server_cert(own, intermediates, &name, &[], UnixTime::now())?;
        Ok(())
    }
}
