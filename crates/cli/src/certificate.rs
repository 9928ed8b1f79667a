//! What a certificate says of itself.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

pub struct Certificate {
    der: CertificateDer<'static>,
    /// Host names and IP addresses.
    pub names: Vec<String>,
    pub valid: RangeInclusive<Timestamp>,
}

impl Certificate {
    /// Reads the first certificate of a chain.
    pub fn from_pem(chain: &str) -> Result<Self> {
        let der =
            CertificateDer::from_pem_slice(chain.as_bytes()).context("no certificate in PEM")?;
        let (_, parsed) = parse_x509_certificate(&der)?;
        let alternatives = parsed.subject_alternative_name()?;
        let names = alternatives.iter().flat_map(|it| &it.value.general_names).filter_map(text_of);
        let validity = parsed.validity();
        // The usual date for "never", the end of the year 9999, is past what a `Timestamp` holds.
        let [from, until] = [validity.not_before, validity.not_after]
            .map(|time| Timestamp::from_second(time.timestamp()).unwrap_or(Timestamp::MAX));
        let names = names.collect();
        Ok(Self { der, names, valid: from..=until })
    }

    /// Checks what a client would, but for the signer: the dates, and that it names one of the hosts.
    pub fn check(&self, hosts: &[&str]) -> Result<()> {
        let (now, from, until) = (Timestamp::now(), self.valid.start(), self.valid.end());
        ensure!(now <= *until, "it expired at {until}");
        ensure!(now >= *from, "it is not valid before {from}");
        let parsed = ParsedCertificate::try_from(&self.der)?;
        let names = |host: &&str| {
            ServerName::try_from(*host).is_ok_and(|it| verify_server_name(&parsed, &it).is_ok())
        };
        ensure!(
            hosts.iter().any(names),
            "it is for {:?}, but clients are sent to {}; set --public-url",
            self.names,
            hosts[0]
        );
        Ok(())
    }
}

fn text_of(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) => Some(name.into()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    }
}
