//! The evidence that an SDK's span and a captured request are one and the same.
//!
//! No single sign decides. Proxies and retries repeat a header, a port is shared by a connection's requests and recurs by
//! chance elsewhere, and an SDK may name its service and host otherwise than the agent does.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{self as otlp, span::SpanKind};
use reqpath_records::{Kind, MILLISECOND_NS, Outcome, Protocol, Span, SpanId, TraceContext, TraceId};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::sdk::{SdkSpan, serves, text_at, trace_of};

const SERVICE: &str = "service.name";
const HOST: &str = "host.name";
/// JavaScript's SDK starts a span at a whole millisecond.
pub const EARLY_NS: i64 = 2 * MILLISECOND_NS;
/// A span begins soon after its request has come, and ends some time before or after its response is written.
pub const NEAR_NS: i64 = 10 * MILLISECOND_NS;
/// The same if its process is made to wait. Only strong evidence allows for that.
const FAR_NS: i64 = 500 * MILLISECOND_NS;
/// The handler goes on after these, though the captured request has ended.
pub const UNANSWERED: [Outcome; 3] = [Outcome::GaveUp, Outcome::Reset, Outcome::Closed];

// As the conventions have named them over time.
const PEER_PORT: [&str; 4] = ["network.peer.port", "net.sock.peer.port", "net.peer.port", "client.port"];
const PEER_ADDRESS: [&str; 3] = ["network.peer.address", "net.sock.peer.addr", "net.peer.ip"];
const STATUS: [&str; 2] = ["http.response.status_code", "http.status_code"];
const METHOD: [&str; 2] = ["http.request.method", "http.method"];
const PATHS: [&str; 3] = ["http.route", "url.path", "http.target"];

/// What parcels index of the request that an SDK's span served. It is stored positionally.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub trace: TraceId,
    pub service: Option<String>,
    pub host: Option<String>,
    pub start_ns: i64,
    pub end_ns: i64,
    pub peer_port: Option<u16>,
    pub status: Option<u16>,
}

/// All that an SDK's span tells of the request that it served.
pub struct Served {
    pub request: Request,
    id: SpanId,
    parent: Option<SpanId>,
    is_message: bool,
    peer_address: Option<IpAddr>,
    /// As the agent might name it.
    methods: Vec<String>,
}

#[derive(Clone, Copy)]
pub struct Captured<'a> {
    pub span: &'a Span,
    /// Its process made a call with the very header that it came with, as a proxy does.
    passes_on: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Header {
    Absent,
    /// It has the span's trace, and no span or the span's own id. B3 gives both sides of a call one id.
    OfTrace,
    OfParent,
}

/// The strongest sign comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Signs {
    parent: bool,
    service: bool,
    port: bool,
    host: bool,
    /// The span began while the request was open.
    start: bool,
    status: bool,
    trace: bool,
}

/// How well a span and a request fit.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    signs: Signs,
    distance_ns: u64,
    /// No request of another trace could fit better.
    pub is_conclusive: bool,
}

/// Whether the candidate that stood out did so by more than its times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// It is only clearly the nearest of several that ran side by side.
    Likely,
    Sure,
}

impl<'a> Captured<'a> {
    /// The spans of one tree.
    pub fn all_of(spans: impl Iterator<Item = &'a Span> + Clone) -> Vec<Self> {
        let header = |span: &Span| {
            let context = span.facts.trace_context;
            Some((span.instance, context.trace()?, context.span()?))
        };
        let sent = FxHashSet::from_iter(spans.clone().filter(|span| span.kind == Kind::Client).filter_map(header));
        spans.map(|span| Captured { span, passes_on: header(span).is_some_and(|it| sent.contains(&it)) }).collect()
    }
}

/// The requests of its connection follow each other.
pub fn is_serial(captured: &Span) -> bool {
    captured.facts.protocol == Some(Protocol::Http1)
}

fn is_answered(captured: &Span) -> bool {
    captured.end_ns.is_some() && captured.facts.outcome.is_none_or(|it| !UNANSWERED.contains(&it))
}

impl Request {
    /// All that [`of`](Self::of) reads of a resource, which may have thousands of attributes.
    pub fn names_in(resource: &Resource) -> Resource {
        let named = |key: &str| resource.attributes.iter().find(|it| it.key == key).cloned();
        Resource { attributes: [SERVICE, HOST].into_iter().filter_map(named).collect(), ..Resource::default() }
    }

    pub fn of(resource: &Resource, span: &otlp::Span) -> Self {
        let number = |keys: &[&str]| text_at(&span.attributes, keys)?.parse().ok();
        let time_ns = |ns: u64| ns.min(i64::MAX as u64 / 2) as i64;
        Request {
            trace: trace_of(span),
            service: text_at(&resource.attributes, &[SERVICE]),
            host: text_at(&resource.attributes, &[HOST]),
            start_ns: time_ns(span.start_time_unix_nano),
            end_ns: time_ns(span.end_time_unix_nano),
            peer_port: number(&PEER_PORT),
            status: number(&STATUS),
        }
    }

    /// Whether it can be found by its times. One with a parent is too, as its header may be of a kind that agents do not read.
    pub fn is_indexed(span: &otlp::Span) -> bool {
        serves(span)
    }

    /// When an SDK can have begun its span of this captured request.
    pub fn starts_for(captured: &Span) -> RangeInclusive<i64> {
        let late_ns = if is_answered(captured) { EARLY_NS } else { FAR_NS };
        captured.start_ns.saturating_sub(EARLY_NS)..=captured.last_ns().saturating_add(late_ns)
    }

    /// A server that believes a proxy's headers gives the port zero.
    pub fn port(&self) -> Option<u16> {
        self.peer_port.filter(|&port| port > 0)
    }

    /// The most by which its times can differ from those of a request with no header.
    pub fn slack_ns(&self) -> i64 {
        if self.port().is_some() { FAR_NS } else { NEAR_NS }
    }

    /// False if a request with no header cannot be its own, whatever else the span tells.
    pub fn may_be(&self, captured: &Span) -> bool {
        (self.has_times(captured, self.slack_ns()) || self.outlasts(captured))
            && self.has_status(captured)
            && self.has_port(captured).unwrap_or_else(|| self.has_service(captured) || self.has_host(captured))
    }

    pub fn distance_ns(&self, captured: &Span) -> u64 {
        let outlives = !is_answered(captured) && self.end_ns >= captured.last_ns();
        let end_ns = if outlives { 0 } else { self.end_ns.abs_diff(captured.last_ns()) };
        self.start_ns.abs_diff(captured.start_ns).saturating_add(end_ns)
    }

    /// On a connection that has one request at a time, the start tells which it is, however long the handler goes on.
    fn outlasts(&self, captured: &Span) -> bool {
        self.shares_serial_connection(captured)
            && self.begins_within(captured, NEAR_NS)
            && self.begins_while_open(captured)
            && self.end_ns >= captured.last_ns()
    }

    fn shares_serial_connection(&self, captured: &Span) -> bool {
        is_serial(captured) && self.has_port(captured) == Some(true) && self.has_service(captured)
    }

    /// So near that no request before or after this one can be nearer.
    fn fills(&self, captured: &Span) -> bool {
        self.distance_ns(captured) < captured.last_ns().abs_diff(captured.start_ns) / 3
    }

    fn begins_within(&self, captured: &Span, late_ns: i64) -> bool {
        (-EARLY_NS..=late_ns).contains(&self.start_ns.saturating_sub(captured.start_ns))
    }

    fn begins_while_open(&self, captured: &Span) -> bool {
        self.begins_within(captured, captured.last_ns().saturating_sub(captured.start_ns).saturating_add(EARLY_NS))
    }

    fn has_times(&self, captured: &Span, slack_ns: i64) -> bool {
        (self.begins_while_open(captured) && self.end_ns.abs_diff(captured.last_ns()) <= slack_ns as u64)
            || (!is_answered(captured) && self.begins_within(captured, slack_ns) && self.end_ns >= captured.last_ns())
    }

    fn has_port(&self, captured: &Span) -> Option<bool> {
        self.port().map(|port| port == captured.peer.port || captured.facts.real_peer.is_some_and(|it| it.port == port))
    }

    /// True unless both have one of HTTP's, and those differ.
    fn has_status(&self, captured: &Span) -> bool {
        self.status.is_none_or(|status| status == captured.status || !(100..600).contains(&captured.status))
    }

    fn has_service(&self, captured: &Span) -> bool {
        self.service.as_deref() == Some(captured.instance.service().as_str())
    }

    /// In a pod, the host that an SDK knows is the pod. Either name may have its domain.
    fn has_host(&self, captured: &Span) -> bool {
        let names = [Some(captured.instance.host().as_str()), captured.member().label("pod")];
        let is_same =
            |name: &str, host: &str| name == host || name.strip_prefix(host).is_some_and(|it| it.starts_with('.'));
        self.host
            .as_deref()
            .is_some_and(|host| names.into_iter().flatten().any(|it| is_same(it, host) || is_same(host, it)))
    }
}

impl Served {
    pub fn of(sdk: &SdkSpan) -> Self {
        let text = |keys: &[&str]| text_at(&sdk.span.attributes, keys);
        let paths =
            PATHS.iter().filter_map(|key| Some(format!("{} {}", text(&METHOD)?, text(&[key])?.split('?').next()?)));
        Served {
            request: sdk.request(),
            id: sdk.id(),
            parent: sdk.parent(),
            is_message: sdk.span.kind() == SpanKind::Consumer,
            peer_address: text(&PEER_ADDRESS).and_then(|it| it.parse().ok()).map(|ip: IpAddr| ip.to_canonical()),
            methods: paths.chain([sdk.span.name.clone()]).collect(),
        }
    }

    /// Those that its request can have come with.
    pub fn headers(&self) -> impl Iterator<Item = TraceContext> {
        self.parent
            .map(Some)
            .into_iter()
            .chain([Some(self.id), None])
            .map(|id| TraceContext::new(Some(self.request.trace), id))
    }

    /// One request can hold a batch of messages.
    pub(crate) fn may_share_request(&self, fit: &Fit) -> bool {
        self.is_message && fit.signs.parent
    }

    /// `None` if the evidence is against it, or too little.
    pub fn fit(&self, Captured { span, passes_on }: Captured) -> Option<Fit> {
        let (request, context) = (&self.request, span.facts.trace_context);
        let header = match context.trace() {
            _ if span.kind != Kind::Server => return None,
            None => Header::Absent,
            // An SDK that does not read a mesh's header begins a trace. The connection then had no other request.
            Some(trace)
                if trace != request.trace
                    && self.parent.is_none()
                    && request.shares_serial_connection(span)
                    && request.fills(span) =>
            {
                Header::Absent
            }
            Some(trace) if trace != request.trace => return None,
            Some(_) if context.span().is_none_or(|id| id == self.id) => Header::OfTrace,
            Some(_) if context.span() == self.parent => Header::OfParent,
            Some(_) => return None,
        };
        let port = request.has_port(span);
        let signs = Signs {
            parent: header == Header::OfParent,
            service: request.has_service(span),
            port: port == Some(true),
            host: request.has_host(span),
            start: request.begins_while_open(span) || request.has_times(span, FAR_NS),
            status: request.has_status(span),
            trace: header != Header::Absent,
        };
        let (is_far, starts_near) =
            (request.has_times(span, FAR_NS) || request.outlasts(span), request.begins_within(span, NEAR_NS));
        let is_near = starts_near && request.has_times(span, NEAR_NS);
        let fits = match signs.parent {
            // An SDK's clock can be off, so where all else agrees the times need not.
            true => {
                (port != Some(false) || (signs.service && starts_near && is_far))
                    && (signs.status || is_far)
                    && (signs.service
                        || signs.port
                        || (!passes_on && (signs.start || signs.host || self.has_method(span) == Some(true))))
            }
            false => port != Some(false) && signs.status && is_far && self.fits_without_header(span, signs, is_near),
        };
        let distance_ns = request.distance_ns(span);
        let is_conclusive = match signs.parent {
            true => signs.status && port.map_or(is_near, |is_same| is_same && signs.start),
            false => signs.port && is_serial(span) && request.fills(span),
        };
        fits.then_some(Fit { signs, distance_ns, is_conclusive })
    }

    /// Something must show that the process is the same. The less does, the nearer the times must be.
    fn fits_without_header(&self, span: &Span, signs: Signs, is_near: bool) -> bool {
        let peers = [Some(span.peer), span.facts.real_peer];
        let address = self.peer_address.map(|ip| peers.iter().flatten().any(|peer| peer.ip().to_canonical() == ip));
        let (method, is_named) = (self.has_method(span), signs.service || signs.trace);
        // The span came with a header, and the request showed none. Only a port tells a rare format from another request.
        let lacks_header = self.parent.is_some() && !signs.trace && !span.opaque && !self.is_message;
        if lacks_header && !signs.port {
            false
        } else if address == Some(false) {
            is_named && is_near
        } else if is_named {
            // With no port, it may be of a replica that has no agent.
            let differs = method == Some(false) || (self.request.host.is_some() && !signs.host);
            signs.trace
                || if signs.port {
                    is_near || method != Some(false)
                } else {
                    !differs && self.request.has_times(span, NEAR_NS)
                }
        } else if signs.port {
            let place = signs.host || address == Some(true);
            method.map_or(place && is_near, |is_same| is_same && (place || is_near))
        } else {
            signs.host && method == Some(true) && self.request.has_times(span, NEAR_NS)
        }
    }

    /// `None` unless both name a path, or they are equal.
    fn has_method(&self, captured: &Span) -> Option<bool> {
        let captured = captured.method.as_str();
        let is_open = |segment: &str| segment.contains(['{', '<', '[', ':', '*']);
        let is_same = |method: &String| {
            let [sent, captured] = [method, captured].map(|it| it.trim_matches('/').split('/'));
            sent.clone().count() == captured.clone().count()
                && sent.zip(captured).all(|(a, b)| a == b || is_open(a) || is_open(b))
        };
        let mut comparable =
            self.methods.iter().filter(|it| *it == captured || (it.contains('/') && captured.contains('/'))).peekable();
        comparable.peek().is_some().then(|| comparable.any(is_same))
    }

    /// The request that is its own, if one stands out. With neither a port nor a header, no other may fit as well.
    pub fn choose<'a, T>(&self, requests: impl Iterator<Item = (Captured<'a>, T)>) -> Option<(T, Fit, Certainty)> {
        let times_ns = |span: &Span| span.start_ns..=span.last_ns();
        let fitting = Vec::from_iter(requests.filter_map(|(it, key)| Some((self.fit(it)?, times_ns(it.span), key))));
        let best = fitting.iter().map(|(fit, ..)| fit.signs).max()?;
        let is_contested = fitting.iter().filter(|(fit, ..)| fit.signs == best).count() > 1;
        clearly_best(fitting).filter(|_| best.port || best.trace || !is_contested)
    }
}

/// Of one span's requests or of one request's spans, each with its times.
pub(crate) fn clearly_best<T>(mut candidates: Vec<(Fit, RangeInclusive<i64>, T)>) -> Option<(T, Fit, Certainty)> {
    candidates.sort_by_key(|(fit, ..)| (Reverse(fit.signs), fit.distance_ns));
    let mut candidates = candidates.into_iter();
    let ((best, times_ns, key), mut certainty) = (candidates.next()?, Certainty::Sure);
    for (rival, rivals_ns, _) in candidates.take_while(|(fit, ..)| fit.signs == best.signs) {
        let overlaps = times_ns.start() < rivals_ns.end() && rivals_ns.start() < times_ns.end();
        let noise_ns = if overlaps { 2 * EARLY_NS as u64 } else { 0 };
        // By a clock that is off, nearness means nothing.
        if !best.signs.start || best.distance_ns >= rival.distance_ns.saturating_sub(noise_ns) / 2 {
            return None;
        }
        certainty = if overlaps { Certainty::Likely } else { certainty };
    }
    Some((key, best, certainty))
}
