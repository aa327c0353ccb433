//! A node's configuration file.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use reqpath_blobs::BlobsConfig;
use reqpath_catalog::Retention;
use reqpath_platform::Memory;
use reqpath_records::Name;
use serde::{Deserialize, Serialize};

/// An idle node takes a good part of this, so less is more likely a missing unit.
const MEMORY_MIN: ByteSize = ByteSize::mib(256);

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
    /// A number that all files of one `init` share, and that the cluster takes at its founding.
    pub origin: Option<u32>,
    /// The node's credentials, relative to the file. Without them it listens only on loopback.
    pub credentials: Option<PathBuf>,
    /// Where it logs who asked for what, relative to the file.
    pub access_log: Option<PathBuf>,
    /// Nodes that can fail together, such as those in one rack or availability zone, give the same name.
    pub zone: Option<Name>,
    /// The node only votes. It stores no spans and does no work on them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub witness: bool,
    /// The most that the node may use, if that is less than its cgroup's limit or the machine's memory.
    pub memory: Option<ByteSize>,
    pub retention: Option<Retention>,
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
            origin: None,
            credentials: None,
            access_log: None,
            zone: None,
            witness: false,
            memory: None,
            retention: None,
            blobs: BlobsConfig::default(),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let mut config: Config = parse(&std::fs::read_to_string(path)?)?;
            let is_public = path.metadata()?.mode() & 0o004 != 0;
            ensure!(!is_public || config.blobs.s3.is_none(), "it holds S3 keys that any user can read; chmod o-r it");
            ensure!(!config.founders.is_empty(), "`founders` must name at least one node");
            ensure!(config.memory.is_none_or(|it| it >= MEMORY_MIN), "`memory` must be at least {MEMORY_MIN}");
            let folder = path.parent().unwrap_or(Path::new(""));
            config.data = folder.join(config.data);
            config.credentials = config.credentials.map(|file| folder.join(file));
            config.access_log = config.access_log.map(|file| folder.join(file));
            if let Some(s3) = &mut config.blobs.s3 {
                s3.ca_file = s3.ca_file.take().map(|file| folder.join(file));
            }
            Ok(config)
        };
        read().with_context(|| path.display().to_string())
    }

    /// A node that could not even idle inside its limit would hold all the others back.
    pub(crate) fn check_memory(&self, memory: Memory) -> Result<()> {
        let limit = ByteSize::b(memory.limit_bytes);
        ensure!(
            self.witness || limit >= MEMORY_MIN,
            "a node needs {MEMORY_MIN} of memory, and its cgroup or its machine leaves it {limit}"
        );
        Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_witness_starts_with_too_little_memory() {
        let starts = |(witness, mib): (bool, u64)| {
            let config = Config { witness, ..Config::local("data".into(), 1, "a:2".into(), vec!["a:2".into()]) };
            config.check_memory(Memory { used_bytes: 0, limit_bytes: mib << 20 }).is_ok()
        };
        assert_eq!([(false, 255), (false, 256), (true, 100)].map(starts), [false, true, true]);
    }

    #[test]
    fn the_store_s_certificates_are_found_beside_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let mut config = Config::local("data".into(), 1, "a:2".into(), vec!["a:2".into()]);
        let s3 =
            "endpoint = 'https://s'\nbucket = 'b'\naccess_key_id = 'a'\nsecret_access_key = 's'\nca_file = 'ca.pem'";
        config.blobs.s3 = Some(toml::from_str(s3).unwrap());
        let path = folder.path().join("node.toml");
        config.save(&path).unwrap();
        assert_eq!(Config::load(&path).unwrap().blobs.s3.unwrap().ca_file, Some(folder.path().join("ca.pem")));
    }
}
