//! A node's configuration file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reqpath_blobs::BlobsConfig;
use reqpath_query::Retention;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The data folder, relative to the file.
    pub data: PathBuf,
    /// Where agents and readers reach this node.
    pub url: String,
    pub listen: String,
    /// Where the other nodes reach this node.
    pub peer_address: String,
    pub peer_listen: String,
    /// The peer addresses of the nodes that the cluster started with, in the same order in every node's file.
    pub founders: Vec<String>,
    /// The node's credentials, relative to the file. Without them it listens only on loopback.
    pub credentials: Option<PathBuf>,
    #[serde(default)]
    pub retention: Retention,
    #[serde(default)]
    pub blobs: BlobsConfig,
}

impl Config {
    /// A node that listens on loopback only.
    pub fn local(data: PathBuf, http_port: u16, peer_address: String, founders: Vec<String>) -> Self {
        let listen = format!("127.0.0.1:{http_port}");
        Config {
            data,
            url: format!("http://{listen}"),
            listen,
            peer_listen: peer_address.clone(),
            peer_address,
            founders,
            credentials: None,
            retention: Retention::default(),
            blobs: BlobsConfig::default(),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let mut config: Config = toml::from_str(&std::fs::read_to_string(path)?)?;
            ensure!(!config.founders.is_empty(), "`founders` must name at least one node");
            let folder = path.parent().unwrap_or(Path::new(""));
            config.data = folder.join(config.data);
            config.credentials = config.credentials.map(|file| folder.join(file));
            Ok(config)
        };
        read().with_context(|| path.display().to_string())
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, toml::to_string(self)?).with_context(|| format!("cannot write {}", path.display()))
    }
}
