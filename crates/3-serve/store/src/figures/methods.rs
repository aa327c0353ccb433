//! What a method's name says of it. Roll-ups keep nothing else of a method.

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

/// Redis's and Kafka's that wait whatever their arguments are.
const WAITS: [&str; 11] = [
    "BLMOVE",
    "BLMPOP",
    "BLPOP",
    "BRPOP",
    "BRPOPLPUSH",
    "BZMPOP",
    "BZPOPMAX",
    "BZPOPMIN",
    "JoinGroup",
    "SyncGroup",
    "poll",
];

/// In any case.
pub fn is_among(word: &str, words: &[&str]) -> bool {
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
pub fn always_waits(method: Name) -> bool {
    WAITS.contains(&method.as_str())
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
}
