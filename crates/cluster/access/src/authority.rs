//! Issues a cluster's credentials. Its file stays with the operator; no node needs it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use reqpath_records::HashKey;
use serde::{Deserialize, Serialize};

use crate::files::{self, ClientCredentials, NodeCredentials, Role};
use crate::hash_keys::implied_by;

#[derive(Serialize, Deserialize)]
pub struct Authority {
    /// The nodes' addresses in the order of their numbers, for whoever issues their files.
    pub nodes: Vec<String>,
    /// How many of them the cluster started with.
    pub founders: usize,
    /// Those of them that only vote. Earlier releases listed none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<String>,
    /// By address, of those that have one. Earlier releases listed none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub zones: BTreeMap<String, String>,
    /// For their files. Earlier releases drew none.
    pub origin: Option<u32>,
    /// It outlasts every generation, so that stored ids are still found. Earlier releases drew none.
    hash_key: Option<HashKey>,
    /// Further names of every node, such as that of a load balancer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aliases: Vec<String>,
    current: Generation,
    /// Trusted already, but not yet shown by nodes.
    next: Option<Generation>,
    /// No longer shown, but still trusted.
    previous: Option<Generation>,
}

/// The step of a change of credentials that was just taken. The files of neighbouring steps work together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// Nodes accept the new credentials beside the old, and clients show the new.
    Introduced,
    /// Nodes show their new certificates.
    Switched,
    /// The old credentials are refused.
    Retired,
}

#[derive(Serialize, Deserialize)]
struct Generation {
    name: String,
    certificate: String,
    key: String,
    tokens: BTreeMap<Role, String>,
}

/// Whether a certificate can name it: a DNS name or an IP address.
pub fn is_host(host: &str) -> bool {
    rustls::pki_types::ServerName::try_from(host).is_ok()
}

/// The library's own begin in 1975, and a machine that has lost the time starts in 1970.
fn timeless_params(hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    Ok(params)
}

/// The library's own are P-384, with which a handshake costs several times as much. The key exchange is no stronger than this.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn authority_params(name: &str) -> Result<CertificateParams> {
    let mut params = timeless_params(Vec::new())?;
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

impl Generation {
    fn new() -> Result<Self> {
        let (name, key) = (format!("reqpath cluster {:08x}", rand::random::<u32>()), new_key()?);
        let token = |role: Role| (role, format!("reqpath_{}_{}", role.name(), hex::encode(rand::random::<[u8; 32]>())));
        let certificate = authority_params(&name)?.self_signed(&key)?.pem();
        Ok(Self { name, certificate, key: key.serialize_pem(), tokens: Role::ALL.map(token).into() })
    }
}

impl Authority {
    pub fn new() -> Result<Self> {
        let (origin, current) = (Some(rand::random()), Generation::new()?);
        let hash_key = Some(HashKey::derive(&rand::random::<[u8; 32]>()));
        Ok(Self {
            nodes: Vec::new(),
            founders: 0,
            witnesses: Vec::new(),
            zones: BTreeMap::new(),
            origin,
            hash_key,
            aliases: Vec::new(),
            current,
            next: None,
            previous: None,
        })
    }

    pub fn load(path: &Path) -> Result<Self> {
        let authority: Self = files::load(path, "an authority's")?;
        let implied = implied_by(&files::digest(authority.token(Role::Agent)?));
        Ok(Self { hash_key: authority.hash_key.or(Some(implied)), ..authority })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::save(path, self)
    }

    /// Takes the next of three steps. All files must be issued anew and handed out before the one after it.
    pub fn rotate(&mut self) -> Result<Rotation> {
        if self.previous.take().is_some() {
            return Ok(Rotation::Retired);
        }
        if let Some(next) = self.next.take() {
            self.previous = Some(std::mem::replace(&mut self.current, next));
            return Ok(Rotation::Switched);
        }
        self.next = Some(Generation::new()?);
        Ok(Rotation::Introduced)
    }

    fn trusted(&self) -> impl Iterator<Item = &Generation> {
        self.previous.iter().chain([&self.current]).chain(&self.next)
    }

    /// In PEM, for browsers and other tools.
    pub fn certificates(&self) -> String {
        self.trusted().map(|generation| generation.certificate.as_str()).collect()
    }

    /// The one that clients show.
    fn token(&self, role: Role) -> Result<&String> {
        self.next.as_ref().unwrap_or(&self.current).tokens.get(&role).context("a token is missing")
    }

    pub fn issue_client(&self, role: Role) -> Result<ClientCredentials> {
        let hash_key = self.hash_key.filter(|_| role != Role::Reader);
        Ok(ClientCredentials { token: self.token(role)?.clone(), authorities: self.certificates(), hash_key })
    }

    /// `host` is a DNS name or an IP address. The certificate never expires, so that no date or wrong clock can stop
    /// a cluster; [`rotate`](Self::rotate) withdraws it.
    pub fn issue_node(&self, host: &str) -> Result<NodeCredentials> {
        let mut params = timeless_params([&[host.to_owned()], &self.aliases[..]].concat())?;
        params.distinguished_name.push(DnType::CommonName, "reqpath node");
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(authority_params(&self.current.name)?, KeyPair::from_pem(&self.current.key)?);
        let key = new_key()?;
        let tokens = self.trusted().flat_map(|generation| &generation.tokens);
        Ok(NodeCredentials {
            certificate: params.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
            authorities: self.certificates(),
            hash_key: self.hash_key,
            token_digests: tokens.map(|(role, token)| (files::digest(token), *role)).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};
    use rustls::server::WebPkiClientVerifier;

    use super::*;

    #[test]
    fn a_nodes_certificate_holds_from_the_first_second_of_1970() {
        let issued = Authority::new().unwrap().issue_node("127.0.0.1").unwrap();
        let parse = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(parse(&issued.authorities)).unwrap();
        #[expect(deprecated, reason = "it is the provider that nodes use")]
        let provider = rustls::crypto::ring::default_provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.into()).build().unwrap();
        let now = UnixTime::since_unix_epoch(std::time::Duration::ZERO);
        verifier.verify_client_cert(&parse(&issued.certificate), &[], now).unwrap();
    }
}
