//! The way to the API server, as a pod's service account.

use std::env::var;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::{Certificate, Client, Method, RequestBuilder, Response};
use serde::Deserialize;

const ACCOUNT: &str = "/var/run/secrets/kubernetes.io/serviceaccount";
const ANSWER_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Api {
    http: Client,
    url: String,
    account: PathBuf,
}

/// The body of a refusal.
#[derive(Default, Deserialize)]
struct Status {
    message: String,
}

impl Api {
    pub fn in_pod() -> Result<Self> {
        let (Ok(host), Ok(port)) = (var("KUBERNETES_SERVICE_HOST"), var("KUBERNETES_SERVICE_PORT")) else {
            bail!("this is no Kubernetes pod: KUBERNETES_SERVICE_HOST or KUBERNETES_SERVICE_PORT is not set");
        };
        let url = match (host.parse::<IpAddr>(), port.parse()) {
            (Ok(address), Ok(port)) => format!("https://{}", SocketAddr::new(address, port)),
            _ => format!("https://{host}:{port}"),
        };
        Self::new(url, Path::new(ACCOUNT))
    }

    /// `account` holds `ca.crt`, `token` and `namespace`.
    pub fn new(url: String, account: &Path) -> Result<Self> {
        reqpath_access::install_crypto();
        let authorities = Certificate::from_pem_bundle(read(account, "ca.crt")?.as_bytes())?;
        // In HTTP/2 a time limit ends only the stream, so each new try would go to the same frozen server.
        let http = Client::builder().http1_only().no_proxy().redirect(reqwest::redirect::Policy::none());
        let http = http.tls_certs_only(authorities).user_agent("reqpath").timeout(ANSWER_LIMIT).build()?;
        Ok(Api { http, url, account: account.into() })
    }

    pub(crate) fn namespace(&self) -> Result<String> {
        read(&self.account, "namespace")
    }

    /// The token is read each time, since the kubelet replaces it.
    pub(crate) fn request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        let request = self.http.request(method, format!("{}/api/v1/{path}", self.url));
        Ok(request.bearer_auth(read(&self.account, "token")?))
    }
}

fn read(account: &Path, name: &str) -> Result<String> {
    let path = account.join(name);
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim().to_owned())
}

pub(crate) async fn accepted(response: Response) -> Result<Response> {
    let status = response.status();
    if !status.is_success() {
        bail!("the API server answered {status}: {}", response.json::<Status>().await.unwrap_or_default().message);
    }
    Ok(response)
}
