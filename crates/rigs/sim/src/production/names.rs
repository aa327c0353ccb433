//! Names of services and methods. None says anything about who calls whom.

pub const DOMAINS: [&str; 25] = [
    "booking",
    "billing",
    "customs",
    "tracking",
    "claims",
    "routing",
    "fleet",
    "tariffs",
    "returns",
    "contracts",
    "yards",
    "drivers",
    "manifests",
    "parcels",
    "insurance",
    "customers",
    "carriers",
    "invoices",
    "ports",
    "rail",
    "air",
    "depots",
    "fuel",
    "labels",
    "reports",
];
pub const ROLES: [&str; 16] = [
    "api", "rules", "search", "history", "quotes", "status", "admin", "sync", "audit", "plans", "rates", "alerts",
    "export", "limits", "events", "views",
];
const NOUNS: [&str; 21] = [
    "item", "order", "leg", "slot", "account", "note", "offer", "rate", "stop", "document", "task", "zone", "load",
    "bill", "seal", "scan", "route", "limit", "grant", "label", "event",
];
const VERBS: [&str; 4] = ["Get", "List", "Put", "Check"];
const SQL: [&str; 4] = ["SELECT", "UPDATE", "INSERT", "DELETE"];
const REDIS: [&str; 6] = ["GET", "MGET", "SET", "HGETALL", "INCR", "EXPIRE"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protocol {
    Http,
    Grpc,
    Sql,
    Redis,
}

/// A service's method of that rank. There are 84 for HTTP and gRPC.
pub fn method(protocol: Protocol, service: &str, rank: usize) -> String {
    let (noun, verb) = (NOUNS[(service.len() * 5 + rank) % NOUNS.len()], rank % VERBS.len());
    match protocol {
        Protocol::Http => {
            let (verb, tail) = [("GET", "/{id}"), ("GET", ""), ("POST", ""), ("PUT", "/{id}")][verb];
            format!("{verb} /{}/{noun}s{tail}", service.replace('-', "/"))
        }
        Protocol::Grpc => {
            format!("/{}.Api/{}{}{}", service.replace('-', "."), VERBS[verb], noun[..1].to_uppercase(), &noun[1..])
        }
        Protocol::Sql => SQL[rank].into(),
        Protocol::Redis => REDIS[rank].into(),
    }
}
