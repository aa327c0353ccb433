//! What a method's or a service's name says of its purpose.

use reqpath_records::Name;

const PROBE_WORDS: [&str; 17] = [
    "alive",
    "hc",
    "health",
    "healthcheck",
    "healthy",
    "healthz",
    "heartbeat",
    "live",
    "liveness",
    "livez",
    "metrics",
    "ping",
    "readiness",
    "ready",
    "readyz",
    "startupz",
    "up",
];
/// Words that may stand before one of those, as in `/api/v1/health` and `/actuator/health/db`.
const PROBE_PREFIXES: [&str; 10] =
    ["", "actuator", "admin", "api", "internal", "management", "q", "status", "v1", "v2"];
const WAITING_WORDS: [&str; 11] =
    ["events", "listen", "longpoll", "poll", "sse", "stream", "streaming", "subscribe", "updates", "wait", "watch"];
const BLOCKING_COMMANDS: [&str; 11] = [
    "BLMOVE",
    "BLMPOP",
    "BLPOP",
    "BRPOP",
    "BRPOPLPUSH",
    "BZMPOP",
    "BZPOPMAX",
    "BZPOPMIN",
    "WAIT",
    "XREAD",
    "XREADGROUP",
];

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

fn is_among(word: &str, words: &[&str]) -> bool {
    words.iter().any(|known| known.eq_ignore_ascii_case(word))
}

/// A health check or a scrape, which no user is waiting for.
pub fn is_probe(method: Name) -> bool {
    match method.as_str().split_once(' ') {
        Some(("GET" | "HEAD", path)) => {
            let mut words = path.split(['/', '-', '_']).skip_while(|word| is_among(word, &PROBE_PREFIXES));
            let first = words.next().unwrap_or_default();
            let is_parent = is_among(first, &["health", "healthz", "livez", "readyz"]);
            is_among(first, &PROBE_WORDS) && words.all(|word| word.is_empty() || is_parent && !word.starts_with('{'))
        }
        Some(("OPTIONS", path)) => matches!(path, "/" | "*"),
        _ => matches!(method.as_str(), "PING" | "/grpc.health.v1.Health/Check" | "/grpc.health.v1.Health/Watch"),
    }
}

/// A read of a queue, which lasts until there is work.
pub(crate) fn is_blocking(method: Name) -> bool {
    BLOCKING_COMMANDS.contains(&method.as_str())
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

/// HTTP or gRPC, and not a database's command.
pub fn is_web(method: Name) -> bool {
    method.as_str().contains('/')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_are_told_from_pages_with_like_names() {
        let probes = ["GET /healthz", "HEAD /-/ready", "GET /api/v1/health/", "GET /actuator/health/db", "OPTIONS /"];
        assert!(probes.iter().all(|&method| is_probe(method.into())));
        let pages =
            ["GET /", "POST /metrics", "GET /patients/{id}/health", "GET /live/{id}", "GET /health/{id}", "GET"];
        assert!(!pages.iter().any(|&method| is_probe(method.into())));
    }

    #[test]
    fn polls_and_streams_are_known_by_their_last_word() {
        let patient = ["/tasks.Queue/Poll", "/etcd.Kv/WatchKeys", "GET /rooms/{id}/events", "GET /long-poll/{id}"];
        assert!(patient.iter().all(|&method| sounds_patient(method.into())));
        assert!(
            !["GET /polls", "GET /stream/{id}/title", "WATCH", "GET /é"].iter().any(|&it| sounds_patient(it.into()))
        );
    }
}
