//! The option of every command that talks to a cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reqpath_access::{ClientCredentials, machine_hash_key};
use reqpath_agent::{Urls, http_client, http_client_with};
use reqpath_records::HashKey;

#[derive(clap::Args)]
pub struct Credentials {
    /// A file from `reqpath init`, for nodes with https addresses
    #[arg(long, value_name = "FILE", env = "REQPATH_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

impl Credentials {
    /// The key for spans that go to these nodes, or to a file. Plain addresses are of a cluster without credentials.
    pub fn hash_key(&self, urls: Option<&Urls>) -> Result<HashKey> {
        let is_secured = urls.is_none_or(|urls| urls.as_slice().iter().any(|url| url.starts_with("https:")));
        let credentials =
            self.credentials.as_deref().filter(|_| is_secured).map(ClientCredentials::load).transpose()?;
        Ok(credentials.map_or_else(machine_hash_key, |credentials| credentials.hash_key()))
    }

    /// A token is never sent in the clear, so plain addresses get none.
    pub fn load_for(&self, urls: &Urls) -> Result<Option<ClientCredentials>> {
        let Some(secured) = urls.as_slice().iter().find(|url| url.starts_with("https:")) else { return Ok(None) };
        let needed = || format!("{secured} needs credentials: pass --credentials FILE, or set REQPATH_CREDENTIALS");
        ClientCredentials::load(self.credentials.as_ref().with_context(needed)?).map(Some)
    }

    pub fn client_for(&self, urls: &Urls) -> Result<reqwest::Client> {
        let Some((credentials, path)) = self.load_for(urls)?.zip(self.credentials.as_ref()) else {
            return Ok(http_client()?);
        };
        http_client_with(&credentials).map_err(anyhow::Error::from_boxed).with_context(|| path.display().to_string())
    }
}
