//! A node's configuration file.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use reqpath_blobs::BlobsConfig;
use reqpath_catalog::Retention;
use reqpath_records::Name;
use serde::{Deserialize, Serialize};

/// `init` leaves this file beside a new cluster's others. It lets the first founder found the cluster, once.
pub const FOUNDING_MARK: &str = "not-yet-founded";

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
    /// Nodes that can fail together, such as those in one rack or availability zone, give the same name.
    pub zone: Option<Name>,
    pub retention: Option<Retention>,
    #[serde(default)]
    pub blobs: BlobsConfig,
    /// `None` for a node without credentials, whose whole cluster is on this machine.
    #[serde(skip)]
    pub founding_mark: Option<PathBuf>,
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
            zone: None,
            retention: None,
            blobs: BlobsConfig::default(),
            founding_mark: None,
        }
    }

    /// Uses the leave up, since the same files start a founder that has lost its disk.
    pub(crate) fn take_leave_to_found(&self) -> bool {
        let is_first = self.founders.first() == Some(&self.peer_address);
        self.founding_mark.as_ref().is_none_or(|mark| is_first && std::fs::remove_file(mark).is_ok())
    }

    /// As certificates name it.
    pub(crate) fn peer_host(&self) -> &str {
        self.peer_address.rsplit_once(':').map_or(&*self.peer_address, |(host, _)| host).trim_matches(['[', ']'])
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let mut config: Config = parse(&std::fs::read_to_string(path)?)?;
            let is_public = path.metadata()?.mode() & 0o004 != 0;
            ensure!(!is_public || config.blobs.s3.is_none(), "it holds S3 keys that any user can read; chmod o-r it");
            ensure!(!config.founders.is_empty(), "`founders` must name at least one node");
            let folder = path.parent().unwrap_or(Path::new(""));
            config.data = folder.join(config.data);
            config.credentials = config.credentials.map(|file| folder.join(file));
            config.founding_mark = config.credentials.as_ref().map(|_| folder.join(FOUNDING_MARK));
            Ok(config)
        };
        read().with_context(|| path.display().to_string())
    }

    /// Only its owner can read the file, since S3 keys may be added to it.
    pub fn save(&self, path: &Path) -> Result<()> {
        let text = toml::to_string(self)?;
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
        file.and_then(|mut file| file.write_all(text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn parse(text: &str) -> Result<Config> {
    toml::from_str(text).map_err(|cause| anyhow!("line {}: {}", reqpath_access::line_of(text, &cause), cause.message()))
}
