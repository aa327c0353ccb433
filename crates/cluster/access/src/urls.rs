//! Nodes' addresses, as people give them.

use std::net::SocketAddr;
use std::str::FromStr;

use url::Url;

/// Nodes' HTTP addresses, each as [`parse_url`] spells it. Parsed from a comma-separated list; never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Urls(Vec<String>);

impl Urls {
    pub fn as_slice(&self) -> &[String] {
        &self.0
    }

    /// It blocks while names are looked up, and leaves out those that are not found.
    pub fn resolve(&self) -> Vec<SocketAddr> {
        self.0.iter().filter_map(|url| Url::parse(url).ok()?.socket_addrs(|| None).ok()).flatten().collect()
    }
}

impl FromStr for Urls {
    type Err = String;

    fn from_str(list: &str) -> Result<Self, String> {
        let mut urls = Vec::new();
        for text in list.split(',').filter(|text| !text.trim().is_empty()) {
            let url = parse_url(text)?;
            if !urls.contains(&url) {
                urls.push(url);
            }
        }
        if urls.is_empty() { Err("no node's address is given".into()) } else { Ok(Urls(urls)) }
    }
}

/// A node's address, with a scheme (`http` if none is given) and without a final slash, so that a path can follow.
pub fn parse_url(text: &str) -> Result<String, String> {
    let text = text.trim();
    let refuse = |cause: &str| format!("{text:?} is not a node's address, such as http://127.0.0.1:7700: {cause}");
    let spelled = if text.contains("://") { text.to_owned() } else { format!("http://{text}") };
    let url = Url::parse(&spelled).map_err(|cause| refuse(&cause.to_string()))?;
    if !url.username().is_empty() || url.password().is_some() {
        return Err("a node's address must not hold a user name or password".into());
    }
    if !matches!(url.scheme(), "http" | "https") {
        return Err(refuse("the scheme must be http or https"));
    }
    if url.query().is_some() || url.fragment().is_some() {
        return Err(refuse("it has a query or a fragment"));
    }
    // The URL standard reads a bare number as an IPv4 address, but whoever types one means a port.
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(refuse("it has no host"));
    }
    Ok(url.as_str().trim_end_matches('/').to_owned())
}
