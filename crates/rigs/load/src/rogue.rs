//! One more host, which asks far more of the cluster than its share. No other host's traces pass through it.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use reqpath_records::{Batch, Endpoint, Instance, Kind, MILLISECOND_NS, NAME_BYTES_MAX, Name, SECOND_NS, Span, SpanId};
use reqpath_sim::BATCH_NS;
use serde::{Deserialize, Serialize};

use crate::Counts;
use crate::hit::Hit;

/// Also the name of its host.
pub const SERVICE: &str = "rogue";
const ADDRESS: [u8; 4] = [198, 51, 100, 1];
const CALLERS_ADDRESS: [u8; 4] = [198, 51, 100, 2];
const DATABASE_ADDRESS: [u8; 4] = [198, 51, 100, 3];
const FLOOD_REQUESTS_PER_S: i64 = 100_000;
const FLOOD_CALLS: i64 = 9;
const NAMES: u64 = 600_000;
const NAMES_PER_S: i64 = 20_000;
const OPEN_REQUESTS: i64 = 100_000;
const OPENED_PER_S: i64 = 20_000;
const SHORT_REQUESTS_PER_S: i64 = 200;
/// No short request lasts longer, so none is open when its batch is cut.
const SHORT_NS_MAX: i64 = 10 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rogue {
    /// A million spans a second.
    Flood,
    /// 600,000 methods with the longest names allowed.
    Names,
    /// 100,000 requests that stay open until the end.
    Open,
}

impl FromStr for Rogue {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "flood" => Ok(Rogue::Flood),
            "names" => Ok(Rogue::Names),
            "open" => Ok(Rogue::Open),
            _ => Err("expected flood, names or open".into()),
        }
    }
}

pub fn owns(hit: &Hit) -> bool {
    hit.entry.service.as_str() == SERVICE
}

/// Its batches between two true times. Its clock is right.
pub struct Batches {
    rogue: Rogue,
    times_ns: Range<i64>,
    instance: Instance,
    methods: [Name; 2],
    spans: u64,
    open: Vec<Span>,
}

impl Batches {
    pub fn new(rogue: Rogue, times_ns: Range<i64>) -> Self {
        let (instance, methods) = (Instance::named(SERVICE, SERVICE, SERVICE), ["GET /", "SELECT"].map(Name::new));
        Batches { rogue, times_ns, instance, methods, spans: 0, open: Vec::new() }
    }

    pub fn addresses() -> Vec<std::net::IpAddr> {
        vec![ADDRESS.into()]
    }

    fn span(&mut self, kind: Kind, start_ns: i64, end_ns: Option<i64>) -> Span {
        self.spans += 1;
        let (own, far) =
            (1024 + (self.spans % 60_000) as u16, |address: [u8; 4], port| Endpoint::new(address.into(), port));
        let (local, peer) = match kind {
            Kind::Server => (far(ADDRESS, 80), far(CALLERS_ADDRESS, own)),
            Kind::Client => (far(ADDRESS, own), far(DATABASE_ADDRESS, 5432)),
        };
        Span {
            id: SpanId((self.times_ns.end as u64).rotate_left(32).wrapping_add(self.spans)),
            ordinal: 0,
            instance: self.instance,
            kind,
            method: self.methods[usize::from(kind == Kind::Client)],
            start_ns,
            end_ns,
            local,
            peer,
            seq: rand::random(),
            status: if end_ns.is_some() { 200 } else { 0 },
            error: end_ns.map(|_| false),
            opaque: false,
            req_bytes: 100,
            resp_bytes: if end_ns.is_some() { 1000 } else { 0 },
            thread: 0,
            end_thread: 0,
            shares: None,
            facts: Default::default(),
        }
    }

    fn add_request(&mut self, start_ns: i64, calls: i64, spans: &mut Vec<Span>) {
        let mut at_ns = start_ns;
        let mut step = |most_ns: i64| {
            at_ns += rand::random_range(most_ns / 4..most_ns);
            at_ns
        };
        for _ in 0..calls {
            spans.push(self.span(Kind::Client, step(100_000), Some(step(800_000))));
        }
        let mut request = self.span(Kind::Server, start_ns, Some(step(100_000)));
        if self.rogue == Rogue::Names {
            request.method = Name::new(&format!("GET /{:0>1$}", self.spans % NAMES, NAME_BYTES_MAX - "GET /".len()));
        }
        spans.push(request);
    }
}

impl Iterator for Batches {
    type Item = Batch;

    fn next(&mut self) -> Option<Batch> {
        let from_ns = self.times_ns.start;
        if self.times_ns.is_empty() {
            return None;
        }
        self.times_ns.start += BATCH_NS;
        let starts_ns = |per_s: i64| {
            let count = per_s * BATCH_NS / SECOND_NS;
            (0..count).map(move |number| from_ns + number * (BATCH_NS - SHORT_NS_MAX) / count)
        };
        let (per_s, calls) = match self.rogue {
            Rogue::Flood => (FLOOD_REQUESTS_PER_S, FLOOD_CALLS),
            Rogue::Names => (NAMES_PER_S, 0),
            Rogue::Open => (SHORT_REQUESTS_PER_S, FLOOD_CALLS),
        };
        let mut batch = Batch::empty(self.instance.host(), self.times_ns.start);
        (batch.addresses, batch.last) = (Self::addresses(), self.times_ns.is_empty());
        starts_ns(per_s).for_each(|start_ns| self.add_request(start_ns, calls, &mut batch.spans));
        let to_open = if self.rogue == Rogue::Open { OPEN_REQUESTS as usize - self.open.len() } else { 0 };
        for start_ns in starts_ns(OPENED_PER_S).take(to_open) {
            let request = self.span(Kind::Server, start_ns, None);
            self.open.push(request);
        }
        if batch.last {
            let (end_ns, error) = (Some(batch.watermark_ns - 1), Some(false));
            batch.spans.extend(self.open.drain(..).map(|open| Span { end_ns, error, status: 200, ..open }));
        }
        batch.spans.sort_unstable_by_key(|span| span.end_ns);
        batch.open.clone_from(&self.open);
        Some(batch)
    }
}

/// What became of its spans. They may wait or be dropped, but each must be counted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fate {
    /// These three by its agent, just before the cluster gave its ledger.
    pub captured: u64,
    pub acknowledged: u64,
    pub dropped: u64,
    pub ledger: Counts,
}

impl Fate {
    pub fn is_counted(&self) -> bool {
        let Counts { captured, stored, refused, .. } = self.ledger;
        self.ledger.adds_up() && captured <= self.captured as i64 && stored + refused >= self.acknowledged as i64
    }
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Fate { captured, acknowledged, dropped, .. }, Counts { stored, refused, .. }) = (self, self.ledger);
        write!(f, "{captured} spans: {acknowledged} acknowledged, {dropped} dropped by its full spool; ")?;
        write!(f, "{stored} stored, {} sealed, {refused} refused", self.ledger.sealed())
    }
}

#[cfg(test)]
mod tests {
    use rustc_hash::FxHashSet;

    use super::*;

    fn batches(rogue: Rogue, seconds: i64) -> Vec<Batch> {
        let batches = Vec::from_iter(Batches::new(rogue, 1000 * SECOND_NS..(1000 + seconds) * SECOND_NS));
        assert!(batches.iter().all(|batch| batch.spans.iter().all(|span| span.last_ns() < batch.watermark_ns)));
        batches
    }

    #[test]
    fn each_kind_asks_for_as_much_as_it_says() {
        assert_eq!(batches(Rogue::Flood, 1).iter().map(|batch| batch.spans.len()).sum::<usize>(), 1_000_000);
        let names = FxHashSet::from_iter(batches(Rogue::Names, 1).iter().flat_map(|it| &it.spans).map(|it| it.method));
        assert!(names.len() == 20_000 && names.iter().all(|name| name.as_str().len() == NAME_BYTES_MAX));
        let open = Vec::from_iter(batches(Rogue::Open, 6).iter().map(|batch| batch.open.len()));
        assert_eq!(open[open.len() - 3..], [100_000, 100_000, 0]);
    }
}
