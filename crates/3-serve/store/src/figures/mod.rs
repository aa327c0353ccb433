//! What roll-ups say of each place, step by step: all that the verdict on a period rests on.

mod answer;
mod methods;
mod status;

use std::ops::AddAssign;

use reqpath_records::{Endpoint, Exchange, Kind, Name, PlacedSpan, TraceId, Trouble};
use serde::{Deserialize, Serialize};

pub use answer::Answer;
pub use methods::{always_waits, is_among, is_probe, is_web};
pub use status::StatusClass;

/// Hidden answers are told apart by size: short ones, as errors are, to the byte, and others more coarsely.
const EXACT_BYTES_MAX: u32 = 128;
const SIZE_GRAIN_BYTES: u32 = 8;
const SIZE_CLASS_MAX: u32 = 240;
/// About an eighth of a second, at the edge of a histogram's bucket.
pub const TAIL_FROM_NS: f64 = 131_072_000.0;
/// A histogram's buckets in each class of the tail, which is a doubling.
pub const CLASS_BUCKETS: usize = 4;

/// Where spans ran. As in a span, `service` is the side that recorded them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site {
    pub service: Name,
    pub method: Name,
    pub kind: Kind,
    pub beyond: Beyond,
}

/// What lies on the other side of a client span. Roll-ups store it by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Beyond {
    /// A server span, or a call to a peer with no agent whose address was not kept.
    Nothing,
    Service(Name),
    /// The callee's side is in another trace, or was lost.
    Missing,
    /// Like `Missing` and `Nothing`, with the address.
    MissingAt(Endpoint),
    UnobservedAt(Endpoint),
    /// Like those two, at one of this service's many addresses. Only answers have it, so it is never stored or sent.
    MissingIn(Name),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub spans: f64,
    pub durations: Durations,
    /// Those in requests' traces, and their own time on the critical paths.
    pub in_requests: f64,
    pub own_ns: f64,
    pub troubles: Vec<(Trouble, Troubled)>,
    /// Calls and roots whose outcome is hidden, by the [`size_class`] of their answers.
    pub hidden: Vec<f64>,
    /// For each bucket from [`TAIL_FROM_NS`] on, how many took that long or longer.
    pub tail: Vec<f64>,
    /// Those that went to users, by their [`Answer`]. Older roll-ups have none.
    pub answers: [f64; Answer::SORTS],
}

/// Sums over the spans that ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Durations {
    pub count: f64,
    pub ns: f64,
    pub squares: f64,
    pub logarithms: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Troubled {
    pub spans: f64,
    /// Calls whose request was seen to succeed all the same.
    pub passed: f64,
    pub ns: f64,
}

/// Failed requests whose traces name one site for one reason.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Accusation {
    pub site: Site,
    pub reason: Name,
    pub requests: f64,
    /// Each request counts by its first failure's confidence.
    pub weight: f64,
    /// The requests in each step.
    pub steps: Vec<f64>,
    /// The surest and then the newest first.
    pub examples: Vec<TraceId>,
}

/// A service that was seen to answer at an address, as `seen_by` knows that address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listener {
    pub address: Endpoint,
    pub service: Name,
    pub seen_by: Name,
}

/// One roll-up's figures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheet {
    /// Sorted, with an item for each step.
    pub sites: Vec<(Site, Vec<Figures>)>,
    /// Each with how often it was in each step's sample.
    pub listeners: Vec<(Listener, Vec<f64>)>,
    /// Where connections were refused or their handshakes failed, with the marks in each step. Nothing need listen there.
    pub failed_connections: Vec<(Listener, Vec<f64>)>,
    /// The services that made calls for no request that was seen, each with whether any was HTTP or gRPC.
    pub relays: Vec<(Name, bool)>,
    /// A sample of calls, each as the site of the request that made it with the call's `beyond`.
    pub reaches: Vec<(Site, u64)>,
}

/// Zero where the size is not known.
pub fn size_class(bytes: u32) -> u8 {
    let beyond = bytes.saturating_sub(EXACT_BYTES_MAX).div_ceil(SIZE_GRAIN_BYTES);
    (bytes.min(EXACT_BYTES_MAX) + beyond).min(SIZE_CLASS_MAX) as u8
}

/// Where a bucket of the tail begins.
pub fn bucket_from_ns(bucket: usize) -> f64 {
    TAIL_FROM_NS
        * ((bucket / CLASS_BUCKETS) as f64).exp2()
        * (1.0 + (bucket % CLASS_BUCKETS) as f64 / CLASS_BUCKETS as f64)
}

impl Beyond {
    #[inline]
    pub(crate) fn without_child(kind: Kind, is_unobserved: bool, peer: Endpoint) -> Self {
        match (kind, is_unobserved) {
            (Kind::Server, _) => Beyond::Nothing,
            (Kind::Client, true) => Beyond::UnobservedAt(peer),
            (Kind::Client, false) => Beyond::MissingAt(peer),
        }
    }
}

impl Site {
    /// As if it had no child.
    #[inline]
    pub fn alone(PlacedSpan { span, unobserved_beyond, .. }: &PlacedSpan) -> Self {
        let beyond = Beyond::without_child(span.kind, *unobserved_beyond, span.peer);
        // These are told from calls by their names alone.
        let method = match span.facts.exchange {
            Some(Exchange::Connect) => "connect".into(),
            Some(Exchange::Handshake) => "handshake".into(),
            Some(Exchange::Unread) => "unreadable".into(),
            _ => span.method,
        };
        Site { service: span.instance.service(), method, kind: span.kind, beyond }
    }

    /// Replaces `sites` with those of a trace's spans.
    pub fn load(spans: &[PlacedSpan], sites: &mut Vec<Site>) {
        sites.clear();
        spans.iter().for_each(|placed| Site::alone(placed).push_under(placed.parent.map(|it| it as usize), sites));
    }

    /// Its service is then what lies beyond a parent that is a call.
    #[inline]
    pub(crate) fn push_under(self, parent: Option<usize>, sites: &mut Vec<Site>) {
        if let Some(call) = parent.and_then(|parent| sites.get_mut(parent)).filter(|it| it.kind == Kind::Client) {
            call.beyond = Beyond::Service(self.service);
        }
        sites.push(self);
    }

    /// Whether its spans are no calls, but an agent's signs of an unreadable connection, a stalled broker, a failed handshake or a port that refuses.
    pub fn is_mark(&self) -> bool {
        self.is_unreadable() || self.is_stall() || self.is_failed_connection()
    }

    pub fn is_stall(&self) -> bool {
        self.method.as_str() == "stalled"
    }

    pub fn is_failed_connection(&self) -> bool {
        self.kind == Kind::Server && matches!(self.method.as_str(), "connect" | "handshake")
    }

    pub fn is_unreadable(&self) -> bool {
        self.method.as_str() == "unreadable"
    }

    pub fn address(&self) -> Option<Endpoint> {
        match self.beyond {
            Beyond::MissingAt(address) | Beyond::UnobservedAt(address) => Some(address),
            _ => None,
        }
    }
}

impl Durations {
    pub fn mean_ns(&self) -> f64 {
        self.ns / self.count.max(1.0)
    }

    pub fn variance(&self) -> f64 {
        (self.squares / self.count.max(1.0) - self.mean_ns().powi(2)).max(0.0)
    }

    /// The geometric mean, which a few very slow spans barely move.
    pub fn typical_ns(&self) -> f64 {
        (self.logarithms / self.count.max(1.0)).exp()
    }
}

impl Figures {
    pub fn troubled(&self, kinds: &[Trouble]) -> Troubled {
        let mut sum = Troubled::default();
        self.troubles.iter().filter(|(kind, _)| kinds.contains(kind)).for_each(|&(_, more)| sum += more);
        sum
    }

    /// How many went well.
    pub fn well(&self) -> f64 {
        (self.spans - self.troubles.iter().map(|(_, it)| it.spans).sum::<f64>()).max(0.0)
    }

    /// The number and the mean duration of those that went well.
    pub fn served(&self) -> (f64, f64) {
        let troubled = self.troubles.iter().filter(|(kind, _)| *kind != Trouble::NoEnd);
        let (count, ns) = troubled
            .fold((self.durations.count, self.durations.ns), |(count, ns), (_, it)| (count - it.spans, ns - it.ns));
        (count.max(0.0), ns / count.max(1.0))
    }

    /// Those that were given up are taken to be alike, as a timeout makes them.
    pub fn without_given_up(&self) -> Durations {
        let (Troubled { spans, ns, .. }, all) = (self.troubled(&[Trouble::GaveUp]), self.durations);
        Durations { count: all.count - spans, ns: all.ns - ns, squares: all.squares - ns * ns / spans.max(1.0), ..all }
    }

    pub fn answered(&self, sorts: &[Answer]) -> f64 {
        sorts.iter().map(|&sort| self.answers[sort as usize]).sum()
    }

    pub fn tail_classes(&self) -> usize {
        self.tail.len().div_ceil(CLASS_BUCKETS)
    }

    pub fn in_tail(&self, class: usize) -> f64 {
        self.reaching(CLASS_BUCKETS * class)
    }

    /// Those in this bucket of the tail or beyond it.
    pub fn reaching(&self, bucket: usize) -> f64 {
        self.tail.get(bucket).copied().unwrap_or(0.0)
    }

    pub fn add_trouble(&mut self, kind: Trouble, more: Troubled) {
        match self.troubles.binary_search_by_key(&kind, |&(kind, _)| kind) {
            Ok(at) => self.troubles[at].1 += more,
            Err(at) => self.troubles.insert(at, (kind, more)),
        }
    }

    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Figures>) -> Figures {
        let mut sum = Figures::default();
        all.into_iter().for_each(|more| sum += more);
        sum
    }
}

impl AddAssign for Durations {
    fn add_assign(&mut self, more: Durations) {
        (self.count, self.ns) = (self.count + more.count, self.ns + more.ns);
        (self.squares, self.logarithms) = (self.squares + more.squares, self.logarithms + more.logarithms);
    }
}

impl AddAssign for Troubled {
    fn add_assign(&mut self, more: Troubled) {
        (self.spans, self.passed, self.ns) = (self.spans + more.spans, self.passed + more.passed, self.ns + more.ns);
    }
}

impl AddAssign<&Figures> for Figures {
    fn add_assign(&mut self, more: &Figures) {
        self.spans += more.spans;
        self.durations += more.durations;
        self.in_requests += more.in_requests;
        self.own_ns += more.own_ns;
        self.answers.iter_mut().zip(more.answers).for_each(|(sum, more)| *sum += more);
        more.troubles.iter().for_each(|&(kind, more)| self.add_trouble(kind, more));
        for (sums, more) in [(&mut self.hidden, &more.hidden), (&mut self.tail, &more.tail)] {
            sums.resize(sums.len().max(more.len()), 0.0);
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
        }
    }
}
