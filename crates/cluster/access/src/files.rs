//! Credentials files. Each is TOML, and only its owner can read it.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use reqpath_records::HashKey;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const VERSION: i64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Ships spans, and reads nothing.
    Agent,
    /// Reads traces, status and metrics.
    Reader,
    /// May do anything.
    Operator,
}

impl Role {
    pub const ALL: [Role; 3] = [Role::Agent, Role::Reader, Role::Operator];

    pub fn name(self) -> &'static str {
        match self {
            Role::Agent => "agent",
            Role::Reader => "reader",
            Role::Operator => "operator",
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ClientCredentials {
    pub token: String,
    /// In PEM. The client trusts these and no others.
    pub authorities: String,
    /// Only for those who ship spans. Read it by [`Self::hash_key`].
    pub hash_key: Option<HashKey>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct NodeCredentials {
    pub(crate) certificate: String,
    pub(crate) key: String,
    pub(crate) authorities: String,
    pub(crate) hash_key: Option<HashKey>,
    /// The role of each token, by its [`digest`].
    pub(crate) token_digests: BTreeMap<String, Role>,
}

impl ClientCredentials {
    pub fn load(path: &Path) -> Result<Self> {
        let credentials: Self = load(path, "an agent's, reader's or operator's")?;
        certificates(&credentials.authorities).with_context(|| format!("{}: `authorities`", path.display()))?;
        Ok(credentials)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        save(path, self)
    }
}

impl NodeCredentials {
    pub fn save(&self, path: &Path) -> Result<()> {
        save(path, self)
    }
}

/// Tokens are random and long, so a plain hash is enough, and comparing digests leaks nothing through timing.
pub(crate) fn digest(token: &str) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, token.as_bytes()))
}

pub(crate) fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    ensure!(!certificates.is_empty(), "there is no certificate in it");
    Ok(certificates)
}

/// To print with the error's message. The error as a whole quotes the line, which may hold a secret.
pub fn line_of(text: &str, error: &toml::de::Error) -> usize {
    1 + text.bytes().take(error.span().map_or(0, |span| span.start)).filter(|byte| *byte == b'\n').count()
}

pub(crate) fn load<T: DeserializeOwned>(path: &Path, whose: &str) -> Result<T> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let explain = |cause: toml::de::Error| {
        anyhow!("{}:{}: not {whose} credentials: {}", path.display(), line_of(&text, &cause), cause.message())
    };
    let version = toml::from_str::<toml::Table>(&text).map_err(explain)?.remove("version");
    ensure!(version == Some(VERSION.into()), "{}: not {whose} credentials with `version = {VERSION}`", path.display());
    toml::from_str(&text).map_err(explain)
}

/// Replaces the file in one step, since a running node may be reading it.
pub(crate) fn save(path: &Path, contents: &impl Serialize) -> Result<()> {
    let write = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("it is not a file")?)?;
        write!(file, "version = {VERSION}\n{}", toml::to_string(contents)?)?;
        // Its node may run as another user than this command.
        if let Ok(old) = path.metadata() {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
            file.as_file().set_permissions(Permissions::from_mode(old.mode() & 0o770))?;
        }
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_file_keeps_its_owner_and_its_groups_rights() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.credentials");
        let rights = || path.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        save(&path, &toml::Table::new()).unwrap();
        std::fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        // Only root can give a file away.
        let _ = std::os::unix::fs::chown(&path, Some(1), Some(1));
        let before = rights();
        save(&path, &toml::Table::new()).unwrap();
        assert_eq!(rights(), before);
    }
}
