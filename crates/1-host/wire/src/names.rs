//! The only way from payload to a call's name. Names live as long as the process, so their number is bounded.

use reqpath_records::Name;
use rustc_hash::FxHashMap;

use crate::routes::{RoutePattern, Routes, Ticket, Visit};

pub(crate) const HTTP_METHODS: [&str; 10] =
    ["GET", "POST", "PUT", "DELETE", "HEAD", "PATCH", "OPTIONS", "CONNECT", "TRACE", "QUERY"];
const EXTENSION_METHODS: [&str; 10] =
    ["PROPFIND", "PROPPATCH", "MKCOL", "COPY", "MOVE", "LOCK", "UNLOCK", "REPORT", "SEARCH", "PURGE"];

/// For a call whose name the capture does not hold.
pub(crate) const UNKNOWN: &str = "unknown";

const RPC_BYTES_MAX: usize = 200;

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

pub struct Names {
    pub(crate) routes: Routes,
    http: Budget,
    rpcs: Budget,
    text: String,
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
        Names { routes: Routes::new(patterns), http, rpcs, text: String::new() }
    }

    /// Keeps what was learned of routes and learns no more, for a second reading of the same traffic.
    pub fn frozen(mut self) -> Self {
        self.routes.trials.freeze();
        Names { routes: self.routes, ..Names::default() }
    }

    /// How many calls got a general name since the last time, because a budget was spent.
    pub fn take_refused(&mut self) -> u64 {
        std::mem::take(&mut self.http.refused) + std::mem::take(&mut self.rpcs.refused)
    }

    pub(crate) fn http(&mut self, method: &[u8], target: &[u8], visit: Visit) -> (Name, Option<Ticket>) {
        let method = http_method(method).unwrap_or("HTTP");
        self.text.clear();
        self.text.push_str(method);
        let end = target.iter().position(|byte| matches!(byte, b'?' | b'#' | b';'));
        let ticket = path_of(&target[..end.unwrap_or(target.len())]).and_then(|path| {
            self.text.push(' ');
            self.routes.write_template(path, &Visit { cut: visit.cut && end.is_none(), ..visit }, &mut self.text)
        });
        (self.http.name(&self.text).unwrap_or_else(|| Name::new(method)), ticket)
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
