//! The option of every command that asks a cluster something.

use reqpath_agent::Urls;
use reqpath_api::Client;

#[derive(clap::Args)]
pub struct Remote {
    /// Nodes' HTTP addresses, separated by commas. When one fails, the next is asked
    #[arg(long, value_name = "URLS", env = "REQPATH_FROM", default_value = "http://127.0.0.1:7700")]
    pub from: Urls,
    #[command(flatten)]
    pub credentials: crate::credentials::Credentials,
}

impl Remote {
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.http()?, self.from.clone()))
    }

    pub fn http(&self) -> anyhow::Result<reqwest::Client> {
        self.credentials.client_for(&self.from)
    }
}
