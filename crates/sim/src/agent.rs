//! One host's clock, and what its agent sees and reports.

use std::net::IpAddr;

use rand::Rng as _;
use rand_distr::Exp1;
use reqpath_records::{Batch, MILLISECOND_NS, Name, Record, Span, SpanId};
use slab::Slab;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::schema::{Agents, Loss};
use crate::{Rng, nanoseconds};

/// How often an agent closes a batch.
pub const BATCH_NS: i64 = 250 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HostClock {
    start_ns: i64,
    offset_ns: i64,
    drift: f64,
}

impl HostClock {
    /// What the host's clock shows at a true Unix time.
    pub fn at(self, true_ns: i64) -> i64 {
        true_ns + self.offset_ns + ((true_ns - self.start_ns) as f64 * self.drift) as i64
    }

    fn after(self, elapsed_ns: i64) -> i64 {
        self.at(self.start_ns + elapsed_ns)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Handover {
    /// The true Unix time at which the agent gives the batch to its shipper.
    pub at_ns: i64,
    pub batch: Batch,
    /// How many spans the agent missed since its previous batch.
    pub missed: u64,
}

/// A span that has begun. It has an id even if no agent saw it, since the truth may name it.
#[derive(Clone, Copy, Debug)]
pub struct Begun {
    pub id: SpanId,
    slot: Option<u32>,
}

/// How a span ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    pub status: u16,
    pub resp_bytes: u32,
}

impl Outcome {
    pub const TIMED_OUT: Outcome = Outcome { status: 0, resp_bytes: 0 };

    pub fn failed(self) -> bool {
        self.status != 200
    }
}

/// Times count from the start of the run.
pub struct Agent {
    pub host: Name,
    pub address: IpAddr,
    pub clock: HostClock,
    pub installed: bool,
    pub late_ns: i64,
    /// It hands nothing over from then on.
    pub dies_ns: i64,
    pub next_cut_ns: i64,
    next_id: u64,
    open: Slab<Span>,
    ended: Vec<Span>,
    loss: Option<Loss>,
    loss_from_ns: i64,
    missed: u64,
}

impl Agent {
    pub fn new(host: Name, address: IpAddr, installed: bool, agents: &Agents, start_ns: i64, rng: &mut Rng) -> Self {
        let offset_ms = agents.clock_offset_ms;
        let offset_ns = rng.random_range(f64::from(offset_ms.least)..=f64::from(offset_ms.most)) * 1e6;
        let clock = HostClock {
            start_ns,
            offset_ns: if rng.random() { offset_ns as i64 } else { -offset_ns as i64 },
            drift: rng.random_range(-1.0..=1.0) * agents.clock_drift_ppm.0 * 1e-6,
        };
        Agent {
            host,
            address,
            clock,
            installed,
            late_ns: 0,
            dies_ns: i64::MAX,
            next_cut_ns: rng.random_range(0..BATCH_NS),
            // Another run of the same seed is another start of the agent, with ids of its own.
            next_id: xxh3_64_with_seed(&start_ns.to_le_bytes(), rng.random()),
            open: Slab::new(),
            ended: Vec::new(),
            loss: agents.loss,
            loss_from_ns: agents.loss.map_or(i64::MAX, |loss| until_next(loss, rng)),
            missed: 0,
        }
    }

    pub fn is_reporting(&self) -> bool {
        self.installed && self.next_cut_ns + self.late_ns < self.dies_ns
    }

    fn is_losing(&mut self, now_ns: i64, rng: &mut Rng) -> bool {
        let Some(loss) = self.loss else { return false };
        let length_ns = nanoseconds(loss.length_ms.0 / 1e3);
        while now_ns >= self.loss_from_ns + length_ns {
            self.loss_from_ns += length_ns + until_next(loss, rng);
        }
        now_ns >= self.loss_from_ns
    }

    /// Gives the span its id and its start.
    pub fn begin(&mut self, span: Span, now_ns: i64, rng: &mut Rng) -> Begun {
        self.next_id = self.next_id.wrapping_add(1);
        let id = SpanId(self.next_id);
        let missed = self.is_losing(now_ns, rng);
        self.missed += u64::from(missed);
        let seen = self.is_reporting() && !missed;
        Begun {
            id,
            slot: seen.then(|| self.open.insert(Span { id, start_ns: self.clock.after(now_ns), ..span }) as u32),
        }
    }

    /// Returns the record, if it will be shipped.
    pub fn end(&mut self, begun: Begun, outcome: Outcome, now_ns: i64) -> Option<Record> {
        let span = Span {
            end_ns: Some(self.clock.after(now_ns)),
            status: outcome.status,
            error: Some(outcome.failed()),
            resp_bytes: outcome.resp_bytes,
            ..self.open.remove(begun.slot? as usize)
        };
        self.is_reporting().then(|| {
            self.ended.push(span);
            Record { span, shipped_ns: Some(self.handover_ns()) }
        })
    }

    fn handover_ns(&self) -> i64 {
        self.clock.start_ns + self.next_cut_ns + self.late_ns
    }

    pub fn cut(&mut self, last: bool) -> Handover {
        let missed = std::mem::take(&mut self.missed);
        let room = Vec::with_capacity(self.ended.len() * 9 / 8);
        let mut open: Vec<Span> = self.open.iter().map(|(_, span)| *span).collect();
        // A reused slot would hint at which span had just ended when this one began.
        open.sort_unstable_by_key(|span| span.id);
        let batch = Batch {
            spans: std::mem::replace(&mut self.ended, room),
            open,
            addresses: vec![self.address],
            lossy: missed > 0,
            last,
            ..Batch::empty(self.host, self.clock.after(self.next_cut_ns))
        };
        let handover = Handover { at_ns: self.handover_ns(), batch, missed };
        self.next_cut_ns += BATCH_NS;
        handover
    }
}

fn until_next(loss: Loss, rng: &mut Rng) -> i64 {
    nanoseconds(loss.every_s.0 * rng.sample::<f64, _>(Exp1))
}
