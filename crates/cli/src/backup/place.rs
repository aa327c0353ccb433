//! Where backups are, as the command line says it.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use reqpath_blobs::{Archive, S3Config};

#[derive(clap::Args)]
#[command(next_help_heading = "For s3://, with keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")]
pub struct StoreArgs {
    /// Such as https://s3.eu-west-1.amazonaws.com
    #[arg(long, value_name = "URL", env = "AWS_ENDPOINT_URL", hide_env_values = true)]
    s3_endpoint: Option<String>,
    /// [default: us-east-1]
    #[arg(long, value_name = "NAME", env = "AWS_REGION")]
    s3_region: Option<String>,
    /// PEM certificates to trust in place of the system's
    #[arg(long, value_name = "FILE", env = "AWS_CA_BUNDLE")]
    s3_ca_file: Option<PathBuf>,
    /// Needed for an http:// endpoint that is not on loopback
    #[arg(long)]
    s3_allow_http: bool,
}

impl StoreArgs {
    /// A new folder is for its owner alone, since it will hold every trace.
    pub fn create(&self, place: &str) -> Result<Archive> {
        if !place.contains("://") {
            // A node keeps its own copies under the same names, and deletes them.
            ensure!(!Path::new(place).join("consensus").exists(), "{place} is a node's data folder. Choose another");
            for folder in Archive::FOLDERS.map(|name| Path::new(place).join(name)) {
                let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
                made.with_context(|| format!("cannot create {place}"))?;
            }
        }
        self.open(place)
    }

    pub fn open(&self, place: &str) -> Result<Archive> {
        let archive = match place.split_once("://") {
            None => Archive::in_folder(Path::new(place)),
            Some(("s3", path)) => Archive::in_store(&self.config(path)?),
            Some(_) => bail!("{place} is neither a folder nor s3://BUCKET/PREFIX"),
        };
        archive.with_context(|| format!("cannot open {place}"))
    }

    fn config(&self, path: &str) -> Result<S3Config> {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let key =
            |name| std::env::var(name).ok().with_context(|| format!("an S3 store needs {name} in the environment"));
        Ok(S3Config {
            endpoint: self.s3_endpoint.clone().context("an S3 store needs --s3-endpoint")?,
            bucket: bucket.into(),
            prefix: prefix.into(),
            access_key_id: key("AWS_ACCESS_KEY_ID")?,
            secret_access_key: key("AWS_SECRET_ACCESS_KEY")?,
            session_token: key("AWS_SESSION_TOKEN").ok().filter(|token| !token.is_empty()),
            region: self.s3_region.clone(),
            ca_file: self.s3_ca_file.clone(),
            allow_http: self.s3_allow_http,
        })
    }
}
