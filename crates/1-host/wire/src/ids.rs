//! The values that people find a request by. Only their keyed hashes are kept, but for the random ids of W3C and B3.

use percent_encoding::percent_decode;
use reqpath_records::{SpanId, TraceContext, TraceId};

use crate::calls::Calls;
use crate::routes::RouteTree;

/// A header whose name ends so holds an id, whoever's prefix it has.
const ID_SUFFIXES: [&str; 6] = ["request-id", "requestid", "correlation-id", "correlationid", "trace-id", "traceid"];
const HEADERS: [(&str, Holds); 14] = [
    ("traceparent", Holds::Id),
    ("traceresponse", Holds::Id),
    ("b3", Holds::B3),
    ("x-b3-traceid", Holds::B3),
    ("x-b3-spanid", Holds::B3Span),
    ("x-cloud-trace-context", Holds::Id),
    ("x-amz-cf-id", Holds::Id),
    ("cf-ray", Holds::Id),
    ("x-forwarded-for", Holds::Addresses),
    ("x-real-ip", Holds::Addresses),
    ("cf-connecting-ip", Holds::Addresses),
    ("true-client-ip", Holds::Addresses),
    ("forwarded", Holds::Forwarded),
    ("location", Holds::Target),
];

/// A firm's own ids.
#[derive(Clone, Debug, Default)]
pub struct IdRules {
    /// Their named variables, in any path that begins so.
    pub routes: RouteTree,
    /// Of the query.
    pub parameters: Vec<String>,
    pub headers: Vec<String>,
}

/// What a header's value is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holds {
    Id,
    /// A trace id, and perhaps more fields that begin with a span id.
    B3,
    B3Span,
    /// The client's, and then its proxies'.
    Addresses,
    /// The same as RFC 7239 writes them.
    Forwarded,
    /// A path or a URL, such as that of the order that was just made.
    Target,
}

impl Holds {
    /// Whether it differs from one request to the next.
    pub(crate) fn is_own(self) -> bool {
        matches!(self, Holds::Id | Holds::B3 | Holds::B3Span)
    }

    /// A `traceparent` is known by its form, since HTTP/2 may have sent its name before the agent started.
    fn context_in(self, value: &[u8]) -> Option<TraceContext> {
        let number = |digits: &[u8], lengths: &[usize]| {
            let digit = |digit: &u8| char::from(*digit).to_digit(16).map(u128::from);
            lengths.contains(&digits.len()).then(|| digits.iter().try_fold(0, |all, it| Some(all << 4 | digit(it)?)))?
        };
        let span = |digits: Option<&[u8]>| number(digits?, &[16]).map(|id| SpanId(id as u64));
        let mut fields = value.trim_ascii().split(|byte| *byte == b'-');
        let (trace, span) = match self {
            Holds::Id => {
                number(fields.next()?, &[2])?;
                (Some(number(fields.next()?, &[32])?), Some(span(fields.next())?))
            }
            Holds::B3 => (Some(number(fields.next()?, &[16, 32])?), span(fields.next())),
            Holds::B3Span => (None, span(fields.next())),
            Holds::Addresses | Holds::Forwarded | Holds::Target => return None,
        };
        Some(TraceContext::new(trace.map(TraceId), span))
    }
}

/// CGI writes a dash as an underscore.
fn is_named(name: &[u8], wanted: &str) -> bool {
    let plain = |byte: &u8| if *byte == b'_' { b'-' } else { byte.to_ascii_lowercase() };
    name.len() == wanted.len() && name.iter().map(plain).eq(wanted.as_bytes().iter().map(plain))
}

/// For a value whose header's name is unknown: whether it has the form of a UUID, a trace id or a `traceparent`.
pub(crate) fn looks_like_id(value: &[u8]) -> bool {
    matches!(value.len(), 32 | 36 | 55) && value.iter().all(|byte| byte.is_ascii_hexdigit() || *byte == b'-')
}

impl IdRules {
    pub(crate) fn what_is_in(&self, name: &[u8]) -> Option<Holds> {
        let ends_with = |suffix: &&str| is_named(&name[name.len().saturating_sub(suffix.len())..], suffix);
        let is_id = || ID_SUFFIXES.iter().any(ends_with);
        let known = HEADERS.iter().find(|(known, _)| is_named(name, known)).map(|&(_, holds)| holds);
        let is_listed = self.headers.iter().any(|wanted| is_named(name, wanted));
        known.filter(|&holds| holds == Holds::B3 || !is_listed).or_else(|| (is_listed || is_id()).then_some(Holds::Id))
    }

    fn for_each_id(&self, holds: Holds, value: &[u8], visit: &mut dyn FnMut(&[u8])) {
        let first = value.split(|byte| *byte == b',').next().unwrap_or_default();
        match holds {
            Holds::Id | Holds::B3 => visit(value),
            Holds::B3Span => {}
            Holds::Addresses => visit(first),
            Holds::Forwarded => {
                let pairs = first.split(|byte| *byte == b';').filter_map(|pair| pair.trim_ascii().split_at_checked(4));
                pairs.filter(|(key, _)| key.eq_ignore_ascii_case(b"for=")).for_each(|(_, client)| visit(client));
            }
            Holds::Target => self.for_each_in_target(value, visit),
        }
    }

    fn for_each_in_target(&self, target: &[u8], visit: &mut dyn FnMut(&[u8])) {
        if self.routes.is_empty() && self.parameters.is_empty() {
            return;
        }
        let target = target.split(|byte| *byte == b'#').next().unwrap_or_default();
        let (path, query) = target.split_at(memchr::memchr(b'?', target).unwrap_or(target.len()));
        // In a URL the path begins at the third slash.
        let start = memchr::memchr_iter(b'/', path).nth(if path.starts_with(b"/") { 0 } else { 2 });
        let values = start
            .into_iter()
            .flat_map(|start| self.routes.beginning(&path[start..]).flat_map(move |it| it.values(&path[start..])));
        values.for_each(|value| visit(&Vec::from_iter(percent_decode(value))));
        for (name, value) in form_urlencoded::parse(query.get(1..).unwrap_or_default()) {
            if self.parameters.iter().any(|wanted| *wanted == name) {
                visit(value.as_bytes());
            }
        }
    }
}

impl Calls<'_> {
    pub fn note_ids(&mut self, index: usize, holds: Holds, value: &[u8]) {
        let (Some(key), Some(call)) = (&self.findings.hash_key, self.open.get_mut(index)) else { return };
        // The first header counts, and a later one of the same trace may complete it.
        let known = call.trace_context;
        let agrees = |new: &TraceContext| known.trace().zip(new.trace()).is_none_or(|(known, new)| known == new);
        if let Some(new) = holds.context_in(value).filter(agrees) {
            call.trace_context = TraceContext::new(known.trace().or(new.trace()), known.span().or(new.span()));
        }
        self.findings.id_rules.for_each_id(holds, value, &mut |id| {
            if !id.trim_ascii().is_empty() {
                call.ids.insert(key.of_id(id));
            }
        });
    }

    /// Of a request or its response.
    pub fn note_ids_in_headers<'h>(&mut self, index: usize, headers: impl Iterator<Item = (&'h [u8], &'h [u8])>) {
        for (name, value) in headers {
            if let Some(holds) = self.findings.id_rules.what_is_in(name) {
                self.note_ids(index, holds, value.trim_ascii());
            }
        }
    }
}
