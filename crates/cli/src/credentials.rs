//! The option of every command that talks to a cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reqpath_access::ClientCredentials;
use reqpath_agent::{Urls, http_client, http_client_with};

#[derive(clap::Args)]
pub struct Credentials {
    /// A file from `reqpath init`, for nodes with https addresses
    #[arg(long, value_name = "FILE", env = "REQPATH_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

impl Credentials {
    /// All agents of a cluster have one token, which is in nothing that it stores.
    pub fn message_secret(&self) -> Result<Option<reqpath_capture::MessageSecret>> {
        let credentials = self.credentials.as_deref().map(ClientCredentials::load).transpose()?;
        Ok(credentials.map(|credentials| reqpath_capture::MessageSecret::derive(credentials.token.as_bytes())))
    }

    /// A token is never sent in the clear, so plain addresses get a client without one.
    pub fn client_for(&self, urls: &Urls) -> Result<reqwest::Client> {
        let Some(secured) = urls.as_slice().iter().find(|url| url.starts_with("https:")) else {
            return Ok(http_client()?);
        };
        let needed = || format!("{secured} needs credentials: pass --credentials FILE, or set REQPATH_CREDENTIALS");
        let path = self.credentials.as_ref().with_context(needed)?;
        let client = http_client_with(&ClientCredentials::load(path)?).map_err(anyhow::Error::from_boxed);
        client.with_context(|| path.display().to_string())
    }
}
