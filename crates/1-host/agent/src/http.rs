//! How every command reaches a node over HTTP.

use std::error::Error;
use std::time::Duration;

use async_trait::async_trait;
use reqpath_access::ClientCredentials;
use reqpath_records::{Ack, Shipment};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue};
use reqwest::{Certificate, Client, ClientBuilder};

use crate::Transport;

const CONNECT_LIMIT: Duration = Duration::from_secs(5);
/// Shorter than a node keeps an idle connection, so that no request is sent on one that is being closed.
const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// Enough for an acknowledgement or an error message.
const ANSWER_BYTES_MAX: usize = 2048;

/// A client for nodes on loopback, which need no credentials.
pub fn http_client() -> reqwest::Result<Client> {
    client_builder().tls_certs_only([]).build()
}

/// A client that shows its token, and only over TLS to a node of the token's own cluster.
pub fn http_client_with(credentials: &ClientCredentials) -> Result<Client, Box<dyn Error + Send + Sync>> {
    let mut token = HeaderValue::try_from(format!("Bearer {}", credentials.token))?;
    token.set_sensitive(true);
    let authorities = Certificate::from_pem_bundle(credentials.authorities.as_bytes())?;
    let headers = HeaderMap::from_iter([(AUTHORIZATION, token)]);
    Ok(client_builder().https_only(true).tls_certs_only(authorities).default_headers(headers).build()?)
}

/// Talks only to the addresses it is given: it uses no proxy and follows no redirect.
fn client_builder() -> ClientBuilder {
    reqpath_access::install_crypto();
    let builder = Client::builder().http1_only().no_proxy().redirect(reqwest::redirect::Policy::none());
    builder.connect_timeout(CONNECT_LIMIT).pool_idle_timeout(IDLE_LIMIT)
}

/// One can serve any number of shippers, which then share its connections.
pub struct HttpTransport(pub Client);

#[async_trait]
impl Transport for HttpTransport {
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String> {
        let request = self.0.post(format!("{url}{}", Shipment::PATH)).header(CONTENT_TYPE, Shipment::CONTENT_TYPE);
        let mut response = request.body(shipment.encode()).send().await.map_err(root_cause)?;
        let mut answer = Vec::new();
        while answer.len() < ANSWER_BYTES_MAX
            && let Some(chunk) = response.chunk().await.map_err(root_cause)?
        {
            answer.extend_from_slice(&chunk);
        }
        answer.truncate(ANSWER_BYTES_MAX);
        if !response.status().is_success() {
            return Err(format!("{}: {}", response.status(), String::from_utf8_lossy(&answer).trim().escape_debug()));
        }
        let ack = Ack::decode(&answer).map_err(|cause| format!("the answer is not an acknowledgement: {cause}"))?;
        let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let (level, cluster) = (header(Shipment::LEVEL_HEADER).parse(), header(Shipment::CLUSTER_HEADER).parse());
        Ok(Ack { level: level.unwrap_or(0), cluster: cluster.unwrap_or(0), ..ack })
    }
}

fn root_cause(error: reqwest::Error) -> String {
    let mut cause: &dyn Error = &error;
    while let Some(source) = cause.source() {
        cause = source;
    }
    cause.to_string()
}
