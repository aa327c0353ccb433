//! The only way from payload to a call's name. Names live as long as the process, so their number is bounded.

mod identifiers;
mod words;

use reqpath_records::Name;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) use self::identifiers::{Spelling, write_identifier};
pub use self::words::{HashedWord, WordRules};
pub(crate) use self::words::{VARIABLE, Words};
use crate::routes::{RoutePattern, Routes, Ticket, Visit};

pub(crate) const HTTP_METHODS: [&str; 10] =
    ["GET", "POST", "PUT", "DELETE", "HEAD", "PATCH", "OPTIONS", "CONNECT", "TRACE", "QUERY"];
const EXTENSION_METHODS: [&str; 10] =
    ["PROPFIND", "PROPPATCH", "MKCOL", "COPY", "MOVE", "LOCK", "UNLOCK", "REPORT", "SEARCH", "PURGE"];

/// For a call whose name the capture does not hold.
pub(crate) const UNKNOWN: &str = "unknown";

const RPC_BYTES_MAX: usize = 200;
const RECENT_MAX: usize = 8192;

/// Each kind has its own budget, so that a flood of one kind leaves the others named.
struct Budget {
    known: FxHashMap<&'static str, Name>,
    limit: usize,
    refused: u64,
}

impl Budget {
    fn new(limit: usize) -> Self {
        Budget { known: FxHashMap::default(), limit, refused: 0 }
    }

    fn name(&mut self, text: &str) -> Option<Name> {
        if let Some(name) = self.known.get(text) {
            return Some(*name);
        }
        if self.known.len() >= self.limit {
            self.refused += 1;
            return None;
        }
        let name = Name::new(text);
        self.known.insert(name.as_str(), name);
        Some(name)
    }
}

/// What an operation is done to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    Table,
    Topic,
    /// Of a list or a stream in Redis.
    Key,
    Host,
    /// Of GraphQL, SOAP or an API of AWS.
    Operation,
}

/// All that is remembered of what the rules have decided, by the hash of what it was made from. New rules drop it, so a
/// parser keeps no name for a later call, and asks again.
#[derive(Default)]
struct Recent {
    subjects: FxHashMap<u64, Name>,
    statements: FxHashMap<u64, Option<Name>>,
}

pub struct Names {
    pub(crate) routes: Routes,
    pub(crate) words: Words,
    http: Budget,
    rpcs: Budget,
    /// By [`Subject`].
    subjects: [Budget; 5],
    statements: Budget,
    recent: Recent,
    /// The requests of each route that hides a word, since they were last taken.
    unnamed: FxHashMap<Name, u64>,
    text: String,
    /// Such as `.svc.k8s.example.com`.
    services_suffix: Option<String>,
}

impl Default for Names {
    fn default() -> Self {
        Names::new(&[])
    }
}

impl Names {
    /// `patterns`, such as `/users/{name}`, are tried before any template that is learned.
    pub fn new(patterns: &[RoutePattern]) -> Self {
        let (http, rpcs) = (Budget::new(4096), Budget::new(2048));
        let (subjects, statements) = ([2048, 1024, 1024, 1024, 1024].map(Budget::new), Budget::new(2048));
        Names {
            routes: Routes::new(patterns),
            words: Words::default(),
            http,
            rpcs,
            subjects,
            statements,
            recent: Recent::default(),
            unnamed: FxHashMap::default(),
            text: String::new(),
            services_suffix: None,
        }
    }

    pub fn with_words(mut self, rules: WordRules) -> Self {
        self.words.rules = rules;
        self
    }

    /// What has been learned of routes stays.
    pub fn set_rules(&mut self, patterns: Vec<RoutePattern>, words: WordRules) {
        (self.routes.patterns, self.words.rules) = (patterns.into_iter().collect(), words);
        self.recent = Recent::default();
    }

    pub fn take_unnamed_routes(&mut self) -> Vec<(Name, u64)> {
        self.unnamed.drain().collect()
    }

    /// Keeps what was learned of routes and learns no more, for a second reading of the same traffic.
    pub fn frozen(mut self) -> Self {
        self.routes.trials.freeze();
        Names { routes: self.routes, ..Names::default() }
    }

    /// Under any other public domain, a host that is spelled like a Service's may be a person's.
    pub fn set_cluster_domain(&mut self, domain: &str) {
        let suffix = Some(format!(".svc.{}", domain.trim_end_matches('.').to_ascii_lowercase()));
        if std::mem::replace(&mut self.services_suffix, suffix) != self.services_suffix {
            self.recent = Recent::default();
        }
    }

    /// How many calls got a general name since the last time, because a budget was spent.
    pub fn take_refused(&mut self) -> u64 {
        let budgets = self.subjects.iter_mut().chain([&mut self.http, &mut self.rpcs]);
        budgets.map(|budget| std::mem::take(&mut budget.refused)).sum()
    }

    /// Such as `find shipments`, with the subject's values hidden. A host stands alone.
    pub(crate) fn of(&mut self, operation: &'static str, kind: Subject, subject: &[u8]) -> Name {
        let key = xxh3_64_with_seed(subject, xxh3_64(operation.as_bytes()) ^ kind as u64);
        if let Some(name) = self.recent.subjects.get(&key) {
            return *name;
        }
        self.text.clear();
        if kind != Subject::Host || subject.is_empty() {
            self.text.extend([operation, if subject.is_empty() { "" } else { " " }]);
        }
        let spelling = match kind {
            Subject::Table | Subject::Topic => Spelling::Resource,
            Subject::Key => Spelling::Key,
            Subject::Host if self.services_suffix.as_ref().is_some_and(|it| subject.ends_with(it.as_bytes())) => {
                Spelling::ClusterHost
            }
            Subject::Host => Spelling::Host,
            Subject::Operation => Spelling::Code,
        };
        write_identifier(subject, spelling, &mut self.words, &mut self.text);
        let Some(name) = self.subjects[kind as usize].name(&self.text) else { return operation.into() };
        if self.recent.subjects.len() >= RECENT_MAX {
            self.recent.subjects.clear();
        }
        *self.recent.subjects.entry(key).or_insert(name)
    }

    /// `key` stands for what `write` makes the text from. The text must hold no values.
    pub(crate) fn statement(&mut self, key: u64, write: impl FnOnce(&mut Words) -> String) -> Option<Name> {
        if self.recent.statements.len() >= RECENT_MAX {
            self.recent.statements.clear();
        }
        *self.recent.statements.entry(key).or_insert_with(|| self.statements.name(&write(&mut self.words)))
    }

    pub(crate) fn http(&mut self, method: &[u8], target: &[u8], visit: Visit) -> (Name, Option<Ticket>) {
        let method = http_method(method).unwrap_or("HTTP");
        self.text.clear();
        self.text.push_str(method);
        let end = target.iter().position(|byte| matches!(byte, b'?' | b'#' | b';'));
        let ticket = path_of(&target[..end.unwrap_or(target.len())]).and_then(|path| {
            self.text.push(' ');
            self.routes.write_template(
                path,
                &Visit { cut: visit.cut && end.is_none(), ..visit },
                &mut self.words,
                &mut self.text,
            )
        });
        let name = self.http.name(&self.text);
        if let Some(name) = name.filter(|_| std::mem::take(&mut self.routes.has_hidden_word)) {
            *self.unnamed.entry(name).or_default() += 1;
        }
        (name.unwrap_or_else(|| Name::new(method)), ticket)
    }

    /// The name of a gRPC method, if the path has the shape `/package.Service/Method`.
    pub(crate) fn rpc(&mut self, path: &[u8]) -> Option<Name> {
        let text = str::from_utf8(path).ok().filter(|text| text.len() <= RPC_BYTES_MAX)?;
        let (service, method) = text.strip_prefix('/')?.split_once('/')?;
        (is_identifier(service) && is_identifier(method)).then(|| self.rpcs.name(text).unwrap_or_else(|| "gRPC".into()))
    }
}

pub(crate) fn http_method(word: &[u8]) -> Option<&'static str> {
    HTTP_METHODS.iter().chain(&EXTENSION_METHODS).find(|known| known.as_bytes() == word).copied()
}

fn is_identifier(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphabetic())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'.')
}

/// Drops the scheme, credentials and host of a target that is sent to a proxy.
fn path_of(target: &[u8]) -> Option<&[u8]> {
    if target.starts_with(b"/") {
        return Some(target);
    }
    let authority = &target[memchr::memmem::find(target, b"://")? + 3..];
    Some(memchr::memchr(b'/', authority).map_or(b"/", |slash| &authority[slash..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_service_keeps_its_name_under_its_own_clusters_domain_alone() {
        let mut names = Names::default();
        let is_kept = |names: &mut Names, host: &str| {
            names.of("DNS", Subject::Host, host.as_bytes()).as_str().starts_with(&host[..5])
        };
        assert!(!is_kept(&mut names, "marrowgate.prod.svc.k8s.example.com"));
        names.set_cluster_domain("k8s.example.com.");
        assert!(is_kept(&mut names, "marrowgate.prod.svc.k8s.example.com"));
        for host in [
            "alice.eu.svc.example.com",
            "alice.example.com.svc.k8s.example.com",
            "alice.example.com.prod.svc.k8s.example.com",
        ] {
            assert!(!is_kept(&mut names, host), "{host}");
        }
    }
}
