//! A running node's credentials, which follow their file.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use reqpath_platform::PeerTls;
use reqpath_records::HashKey;
use rustls::client::verify_server_name;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::files::{self, NodeCredentials, Role};

const RELOAD_PAUSE: Duration = Duration::from_secs(1);

#[expect(deprecated, reason = "ring lacks post-quantum key exchange; aws-lc adds two CPU minutes to each build")]
fn crypto() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// Must run before an HTTP client is built. Running it again does nothing.
pub fn install_crypto() {
    drop(crypto().install_default());
}

pub struct Keys {
    path: PathBuf,
    /// The name by which the other nodes call this one.
    host: Option<ServerName<'static>>,
    current: RwLock<Current>,
    peers: watch::Sender<PeerTls>,
}

struct Current {
    file: NodeCredentials,
    https: TlsAcceptor,
}

impl Keys {
    /// Reads the file now, and again every second. A file that has become unusable changes nothing.
    pub fn follow(path: &Path, peer_address: &str) -> Result<Arc<Self>> {
        let host = peer_address.rsplit_once(':').map_or(peer_address, |(host, _port)| host);
        let host = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).ok();
        let file = read(path)?;
        let (https, peers) = tls(&file).with_context(|| path.display().to_string())?;
        let current = RwLock::new(Current { file, https });
        let keys = Arc::new(Self { path: path.to_owned(), host, current, peers: watch::Sender::new(peers) });
        let followed = Arc::downgrade(&keys);
        std::thread::Builder::new().name("credentials".into()).spawn(move || keep_reloading(followed))?;
        Ok(keys)
    }

    pub fn peers(&self) -> watch::Receiver<PeerTls> {
        self.peers.subscribe()
    }

    pub fn hash_keys(&self) -> Vec<HashKey> {
        self.current.read().file.hash_keys()
    }

    pub(crate) fn vault(&self) -> crate::Vault {
        crate::Vault::new(&self.current.read().file.lasting_keys())
    }

    pub(crate) fn https(&self) -> TlsAcceptor {
        self.current.read().https.clone()
    }

    pub(crate) fn role_of(&self, digest: &str) -> Option<Role> {
        self.current.read().file.token_digests.get(digest).copied()
    }

    /// Takes up a change of the file now.
    pub fn reload(&self) -> Result<()> {
        let mut current = self.current.upgradable_read();
        let file = read(&self.path)?;
        if current.file != file {
            if let Some(host) = self.host.as_ref().filter(|host| names(&current.file, host)) {
                ensure!(names(&file, host), "{}: its certificate is not for {}", self.path.display(), host.to_str());
            }
            let (https, peers) = tls(&file).with_context(|| self.path.display().to_string())?;
            current.with_upgraded(|current| *current = Current { file, https });
            self.peers.send_replace(peers);
            tracing::info!(file = %self.path.display(), "took up new credentials");
        }
        Ok(())
    }
}

fn keep_reloading(keys: Weak<Keys>) {
    let mut known_failure = None;
    while let Some(reloaded) = keys.upgrade().map(|keys| keys.reload()) {
        let failure = reloaded.err().map(|cause| format!("{cause:#}"));
        if let Some(cause) = failure.as_ref().filter(|_| failure != known_failure) {
            tracing::warn!("keeping the credentials in use: {cause}");
        }
        known_failure = failure;
        std::thread::sleep(RELOAD_PAUSE);
    }
}

fn names(file: &NodeCredentials, host: &ServerName) -> bool {
    let chain = files::certificates(&file.certificate).unwrap_or_default();
    let certificate = chain.first().and_then(|first| ParsedCertificate::try_from(first).ok());
    certificate.is_some_and(|certificate| verify_server_name(&certificate, host).is_ok())
}

fn read(path: &Path) -> Result<NodeCredentials> {
    files::load(path, "a node's")
}

fn tls(file: &NodeCredentials) -> Result<(TlsAcceptor, PeerTls)> {
    let chain = files::certificates(&file.certificate).context("`certificate`")?;
    let key = PrivateKeyDer::from_pem_slice(file.key.as_bytes()).context("`key`")?;
    let mut roots = RootCertStore::empty();
    files::certificates(&file.authorities)
        .context("`authorities`")?
        .into_iter()
        .try_for_each(|root| roots.add(root))?;
    let (roots, crypto) = (Arc::new(roots), Arc::new(crypto()));
    let server = |verifier, alpn_protocols| {
        let config = ServerConfig::builder_with_provider(crypto.clone()).with_safe_default_protocol_versions()?;
        let config = config.with_client_cert_verifier(verifier);
        let mut config = config.with_single_cert(chain.clone(), key.clone_key())?;
        config.alpn_protocols = alpn_protocols;
        Ok::<_, rustls::Error>(TlsAcceptor::from(Arc::new(config)))
    };
    // HTTP/2 comes last, so that only gRPC gets it.
    let https = server(WebPkiClientVerifier::no_client_auth(), ["http/1.1", "http/1.0", "h2"].map(Vec::from).into())?;
    let acceptor =
        server(WebPkiClientVerifier::builder_with_provider(roots.clone(), crypto.clone()).build()?, Vec::new())?;
    let client = ClientConfig::builder_with_provider(crypto).with_safe_default_protocol_versions()?;
    let client = client.with_root_certificates(roots).with_client_auth_cert(chain, key)?;
    Ok((https, PeerTls { acceptor, connector: Arc::new(client).into() }))
}
