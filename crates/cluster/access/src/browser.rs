//! Keeps other sites' pages out. A browser reaches loopback for any page, and sends a remembered login along for it.

use std::net::IpAddr;

use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method};

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

/// A site can point its own name at 127.0.0.1, which makes the node its own origin. The `Host` header gives that away.
pub(crate) fn names_loopback(headers: &HeaderMap) -> bool {
    let Some(authority) = text(headers, HOST.as_str()).and_then(|host| host.parse::<Authority>().ok()) else {
        return false;
    };
    let host = authority.host().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

/// Following a link is allowed: the other site cannot see the page that opens.
pub(crate) fn is_from_foreign_page(method: &Method, headers: &HeaderMap) -> bool {
    let origin = text(headers, ORIGIN.as_str()).map(|origin| origin.split_once("://").map_or("null", |(_, host)| host));
    let is_foreign_origin = origin.is_some() && origin != text(headers, HOST.as_str());
    let is_foreign_site = !matches!(text(headers, "sec-fetch-site"), None | Some("same-origin" | "none"));
    let is_link = method == Method::GET && text(headers, "sec-fetch-dest") == Some("document");
    is_foreign_origin || (is_foreign_site && !is_link)
}

/// For browsers that do not say where a request comes from: no other page may embed the answer.
pub(crate) fn forbid_embedding(headers: &mut HeaderMap) {
    let rules = [
        ("cross-origin-resource-policy", "same-origin"),
        ("x-content-type-options", "nosniff"),
        ("x-frame-options", "DENY"),
    ];
    for (name, value) in rules {
        headers.insert(name, HeaderValue::from_static(value));
    }
}
