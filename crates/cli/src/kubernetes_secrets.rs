//! Keeps the folder of `reqpath init` in Kubernetes Secrets, one for each kind of holder.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use reqpath_access::{ClientCredentials, Role};
use reqpath_kubernetes::{Api, Files};

use crate::init::AUTHORITY_FILE;

const HOLDERS: [&str; 5] = ["authority", "node", "agent", "reader", "operator"];
const ORDER: &str = "order";

#[derive(clap::Args)]
pub struct Secrets {
    /// In a pod: keep the folder's files in the Secrets PREFIX-authority, -node, -agent, -reader and -operator
    #[arg(long = "kubernetes-secrets", value_name = "PREFIX")]
    prefix: Option<String>,
}

impl Secrets {
    /// It is also the name of the nodes' StatefulSet.
    pub fn prefix(&self) -> Option<&str> {
        self.prefix.as_deref()
    }

    /// Fills the folder from the Secrets, has it changed, and writes it back.
    pub fn around<T>(&self, dir: &Path, change: impl FnOnce() -> Result<T>) -> Result<T> {
        let Some(prefix) = &self.prefix else { return change() };
        let api = Api::in_pod().context("--kubernetes-secrets")?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        for holder in HOLDERS {
            for (name, text) in runtime.block_on(api.read_secret(&format!("{prefix}-{holder}")))? {
                ensure!(!name.contains('/'), "{name:?} is no name of a file");
                std::fs::write(dir.join(name), text)?;
            }
        }
        let is_new = !dir.join(AUTHORITY_FILE).exists();
        let outcome = change()?;
        if is_new {
            runtime.block_on(FoundingOrder::new(prefix)?.set(Files::from([(ORDER.into(), "unspent".into())])))?;
        }
        for holder in order_of_writing(is_new) {
            runtime.block_on(api.write_secret(&format!("{prefix}-{holder}"), &files_of(holder, dir)?))?;
        }
        Ok(outcome)
    }
}

/// In case the command is broken off: a new authority can issue the rest again, but a step of a rotation counts only once
/// all of its files are written.
fn order_of_writing(is_new: bool) -> [&'static str; 5] {
    let mut holders = HOLDERS;
    holders.rotate_left(usize::from(!is_new));
    holders
}

/// Says that the cluster of these Secrets has never been founded. Empty nodes cannot tell that from the loss of their volumes.
pub struct FoundingOrder {
    api: Api,
    secret: String,
}

impl FoundingOrder {
    pub fn new(prefix: &str) -> Result<Self> {
        Ok(FoundingOrder { api: Api::in_pod().context("--kubernetes-secrets")?, secret: format!("{prefix}-founding") })
    }

    pub async fn is_spent(&self) -> Result<bool> {
        Ok(!self.api.read_secret(&self.secret).await?.contains_key(ORDER))
    }

    pub async fn spend(&self) -> Result<()> {
        if self.is_spent().await? { Ok(()) } else { self.set(Files::new()).await }
    }

    async fn set(&self, files: Files) -> Result<()> {
        self.api.write_secret(&self.secret, &files).await
    }
}

fn files_of(holder: &str, dir: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in std::fs::read_dir(dir)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(holder) && (name.ends_with(".credentials") || name.ends_with(".toml")) {
            files.insert(name.clone(), std::fs::read_to_string(dir.join(name))?);
        }
    }
    // Prometheus, Grafana and proxies take these two by themselves.
    if holder == Role::Reader.name() {
        let ClientCredentials { token, authorities, .. } = ClientCredentials::load(&dir.join("reader.credentials"))?;
        files.extend([("token".into(), token), ("authority.pem".into(), authorities)]);
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_authority_is_written_before_what_it_has_issued() {
        assert_eq!([order_of_writing(true)[0], order_of_writing(false)[4]], ["authority"; 2]);
    }
}
