//! What a method's or a service's name says of its purpose.

use reqpath_records::{Exchange, Name};
use reqpath_store::figures::{always_waits, is_among};
pub use reqpath_store::figures::{is_probe, is_web};

const WAITING_WORDS: [&str; 11] =
    ["events", "listen", "longpoll", "poll", "sse", "stream", "streaming", "subscribe", "updates", "wait", "watch"];
const MAY_BLOCK: [&str; 3] = ["WAIT", "XREAD", "XREADGROUP"];

const ERROR_WORDS: [&str; 15] = [
    "blocked",
    "denied",
    "error",
    "expired",
    "failed",
    "failure",
    "fallback",
    "forbidden",
    "maintenance",
    "offline",
    "oops",
    "outage",
    "sorry",
    "unauthorized",
    "unavailable",
];
const LOGIN_WORDS: [&str; 7] = ["auth", "authorize", "captcha", "login", "logon", "signin", "sso"];

const PROXIES: [&str; 8] = ["apache2", "caddy", "envoy", "haproxy", "httpd", "nginx", "openresty", "traefik"];

/// By the name that an agent gives it, such as `nginx` or `cart-envoy`.
pub(crate) fn is_proxy(service: Name) -> bool {
    service.as_str().split('-').any(|word| is_among(word, &PROXIES))
}

/// An attempt to connect, which roll-ups keep under this name.
pub(crate) fn is_connect(method: Name) -> bool {
    method.as_str() == Exchange::Connect.word()
}

pub(crate) fn is_handshake(method: Name) -> bool {
    method.as_str() == Exchange::Handshake.word()
}

/// The queue of a method such as `send orders` or `process orders`.
pub fn topic(method: Name, exchange: Exchange) -> Option<&'static str> {
    method.as_str().strip_prefix(exchange.word())?.strip_prefix(' ')
}

/// A read of a queue, which lasts until there is work.
pub(crate) fn is_blocking(method: Name) -> bool {
    always_waits(method) || MAY_BLOCK.contains(&method.as_str())
}

/// Whether it is named like a long poll or a stream. `GET /events` may also be a plain list.
pub(crate) fn sounds_patient(method: Name) -> bool {
    ends_in(method, &WAITING_WORDS)
}

/// Whether it is named like a page to which users are sent when they cannot be served.
pub(crate) fn sounds_like_an_error(method: Name) -> bool {
    ends_in(method, &ERROR_WORDS)
}

pub(crate) fn sounds_like_a_login(method: Name) -> bool {
    ends_in(method, &LOGIN_WORDS) || method.as_str().contains("/sign-in") || method.as_str().contains("/sign_in")
}

/// HTTP's, and nothing for other protocols.
pub(crate) fn verb(method: Name) -> &'static str {
    method.as_str().split_once(' ').map_or("", |(verb, _)| verb)
}

/// Whether two paths differ only in a version, such as `/api/v2` or gRPC's `shop.v1beta1`.
pub(crate) fn is_same_resource(one: Name, other: Name) -> bool {
    let is_version =
        |part: &str| part.strip_prefix('v').is_some_and(|rest| rest.starts_with(|it: char| it.is_ascii_digit()));
    let parts = |method: Name| {
        let path = &method.as_str()[verb(method).len()..];
        path.split([' ', '/', '.']).filter(move |&part| !matches!(part, "" | "api") && !is_version(part))
    };
    is_web(one) && is_web(other) && parts(one).eq(parts(other))
}

/// The same with the same verb.
pub(crate) fn is_same_route(one: Name, other: Name) -> bool {
    verb(one) == verb(other) && is_same_resource(one, other)
}

/// Whether the last fixed part of its path has one of these words.
fn ends_in(method: Name, words: &[&str]) -> bool {
    let last = method.as_str().rsplit('/').find(|part| !part.is_empty() && !part.starts_with('{')).unwrap_or_default();
    let starts = last.char_indices().filter(|&(at, letter)| at == 0 || !letter.is_lowercase()).map(|(at, _)| at);
    let ends = starts.clone().skip(1).chain([last.len()]);
    is_web(method) && starts.zip(ends).any(|(from, to)| is_among(last[from..to].trim_matches(['-', '_']), words))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_and_streams_are_known_by_their_last_word() {
        let patient = ["/tasks.Queue/Poll", "/etcd.Kv/WatchKeys", "GET /rooms/{id}/events", "GET /long-poll/{id}"];
        assert!(patient.iter().all(|&method| sounds_patient(method.into())));
        assert!(
            !["GET /polls", "GET /stream/{id}/title", "WATCH", "GET /é"].iter().any(|&it| sounds_patient(it.into()))
        );
    }
}
