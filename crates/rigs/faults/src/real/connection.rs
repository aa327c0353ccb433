//! How the witness's agents and readers reach nodes over HTTP.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use async_trait::async_trait;
use parking_lot::Mutex;
use reqpath_access::ClientCredentials;
use reqpath_agent::{HttpTransport, Transport, Urls, http_client, http_client_with};
use reqpath_api::v1::Selection;
use reqpath_api::{Client, Moment};
use reqpath_records::status::Status;
use reqpath_records::{Ack, Shipment, Trace, TraceId};
use reqpath_store::{ExportCursor, ExportPage, Filter};
use tokio::time::timeout;

use crate::{Hit, Hits, Reader};

/// The client would go on retrying for a minute, and a page proves less the longer ago it was asked for.
const PAGE_LIMIT: Duration = Duration::from_secs(15);
const HITS_MAX: usize = 2000;

/// Clones share their connections and credentials.
#[derive(Clone)]
pub struct Connection {
    credentials: Option<PathBuf>,
    http: Arc<Mutex<reqwest::Client>>,
}

impl Connection {
    pub fn open(credentials: Option<PathBuf>) -> Result<Self> {
        Ok(Connection { http: Arc::new(connect(credentials.as_deref())?.into()), credentials })
    }

    /// Takes up new credentials from the same file.
    pub fn reopen(&self) -> Result<()> {
        *self.http.lock() = connect(self.credentials.as_deref())?;
        Ok(())
    }

    pub fn http(&self) -> reqwest::Client {
        self.http.lock().clone()
    }

    pub fn reader(&self, url: &str) -> NodeReader {
        NodeReader { connection: self.clone(), node: url.parse().expect("the address was parsed before") }
    }
}

fn connect(credentials: Option<&Path>) -> Result<reqwest::Client> {
    let Some(path) = credentials else { return Ok(http_client()?) };
    http_client_with(&ClientCredentials::load(path)?).map_err(|cause| anyhow!("{}: {cause}", path.display()))
}

#[async_trait]
impl Transport for Connection {
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String> {
        HttpTransport(self.http()).send(url, shipment).await
    }
}

pub struct NodeReader {
    connection: Connection,
    node: Urls,
}

impl NodeReader {
    fn client(&self) -> Client {
        Client::new(self.connection.http(), self.node.clone())
    }
}

#[async_trait]
impl Reader for NodeReader {
    async fn export(&self, after: ExportCursor) -> Result<ExportPage> {
        let mut export = self.client().export(Selection { after: Some(after.to_string()), ..Selection::default() });
        Ok(timeout(PAGE_LIMIT, export.next_page()).await??)
    }

    async fn trace(&self, id: TraceId) -> Result<Option<Trace>> {
        Ok(self.client().trace(id).await?)
    }

    async fn search(&self, filter: &Filter) -> Result<Hits> {
        let [since, until] = [filter.from_ns, filter.until_ns].map(|time_ns| time_ns.map(Moment::UnixNs));
        let (failed, complete, limit) = (filter.failed, filter.complete, Some(HITS_MAX));
        let selection = Selection { since, until, failed, complete, limit, ..Selection::default() };
        let found = self.client().search(&selection).await?;
        let lacks_data = found.coverage.partial_because.iter().any(|cause| cause.contains("out of reach"));
        let hits = found.traces.iter().map(|trace| Hit {
            id: trace.id,
            spans: trace.spans,
            complete: trace.complete,
            failed: trace.first_failure.is_some(),
        });
        Ok(Hits { hits: hits.collect(), are_all: found.next.is_none() && !lacks_data })
    }

    async fn status(&self) -> Result<Status> {
        Ok(self.client().status().await?)
    }
}
