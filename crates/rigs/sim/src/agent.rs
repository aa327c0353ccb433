//! One host's clock, and what its agent sees and reports.

use std::net::IpAddr;

use rand::Rng as _;
use rand::seq::SliceRandom;
use rand_distr::Exp1;
use reqpath_records::{Batch, Coverage, MILLISECOND_NS, Name, Record, Span, SpanId};
use slab::Slab;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::schema::{Agents, File, Loss};
use crate::{Options, Rng, nanoseconds};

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
    /// Each with the time until which the host has it.
    pub addresses: Vec<(IpAddr, i64)>,
    pub clock: HostClock,
    pub installed: bool,
    pub has_probes: bool,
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
    /// The times of those, as an agent knows them from the kernel's count of dropped packets.
    losses: Vec<reqpath_records::Loss>,
}

impl Agent {
    pub fn new(host: Name, installed: bool, agents: &Agents, start_ns: i64, rng: &mut Rng) -> Self {
        let offset_ms = agents.clock_offset_ms;
        let offset_ns = rng.random_range(f64::from(offset_ms.least)..=f64::from(offset_ms.most)) * 1e6;
        let clock = HostClock {
            start_ns,
            offset_ns: if rng.random() { offset_ns as i64 } else { -offset_ns as i64 },
            drift: rng.random_range(-1.0..=1.0) * agents.clock_drift_ppm.0 * 1e-6,
        };
        Agent {
            host,
            addresses: Vec::new(),
            clock,
            installed,
            has_probes: false,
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
            losses: Vec::new(),
        }
    }

    pub fn addresses(&self) -> Vec<IpAddr> {
        self.addresses.iter().map(|&(address, _)| address).collect()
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
        if now_ns < self.loss_from_ns {
            return false;
        }
        let [from_ns, until_ns] = [0, length_ns].map(|after_ns| self.clock.after(self.loss_from_ns + after_ns));
        let loss = reqpath_records::Loss::of_host(from_ns, until_ns);
        self.losses.extend((self.losses.last() != Some(&loss)).then_some(loss));
        true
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

    pub fn open_span(&mut self, begun: Begun) -> Option<&mut Span> {
        Some(&mut self.open[begun.slot? as usize])
    }

    /// Notes how long the reply waited, and returns that, unless its span has been shipped meanwhile.
    pub fn read_reply(&mut self, begun: Begun, read_ns: i64) -> Option<i32> {
        let span = self.ended.iter_mut().rfind(|span| span.id == begun.id)?;
        Some(*span.facts.end_lag_us.insert(((self.clock.after(read_ns) - span.last_ns()).max(0) / 1000) as i32))
    }

    pub fn name_worker(&mut self, begun: Begun, id: u32) {
        if let Some(span) = self.open_span(begun) {
            (span.thread, span.end_thread) = (id, id);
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
            Record { span, shipped_ns: Some(self.handover_ns()), lossy_ns: None }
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
        self.addresses.retain(|&(_, until_ns)| self.next_cut_ns < until_ns);
        let [began_ns, from_ns] = [0, self.next_cut_ns - BATCH_NS].map(|ns| self.clock.after(ns));
        let batch = Batch {
            spans: std::mem::replace(&mut self.ended, room),
            open,
            addresses: self.addresses(),
            lossy: missed > 0,
            last,
            coverage: Some(Coverage::since(began_ns, from_ns, std::mem::take(&mut self.losses))),
            ..Batch::empty(self.host, self.clock.after(self.next_cut_ns))
        };
        let handover = Handover { at_ns: self.handover_ns(), batch, missed };
        self.next_cut_ns += BATCH_NS;
        handover
    }
}

/// Picks the hosts of one cell that go without an agent, and those whose agent is late or dies.
pub fn impair<'a>(
    agents: impl Iterator<Item = &'a mut Agent>,
    file: &File,
    options: &Options,
    cell: usize,
    rng: &mut Rng,
) {
    let mut agents: Vec<_> = agents.filter(|it| it.installed).collect();
    agents.shuffle(rng);
    let kept = agents.len() - (agents.len() as f64 * options.unmonitored).round() as usize;
    agents.drain(kept..).for_each(|agent| agent.installed = false);

    // Spread evenly up to the limit, so that the worst case is in every run.
    let late = if options.prompt_agents { 0 } else { (kept as f64 * file.agents.late_share.0).ceil() as i64 };
    let latest_ns = (nanoseconds(file.agents.late_s.0) - BATCH_NS).max(0);
    agents.iter_mut().zip(1..=late).for_each(|(agent, rank)| agent.late_ns = latest_ns * rank / late);

    let cells = options.cells(file);
    let dying = options.dead_agents / cells + usize::from(cell < options.dead_agents % cells);
    let dies_ns = nanoseconds(options.seconds(file) / 3.0);
    agents.iter_mut().rev().take(dying).for_each(|agent| agent.dies_ns = dies_ns);
}

fn until_next(loss: Loss, rng: &mut Rng) -> i64 {
    nanoseconds(loss.every_s.0 * rng.sample::<f64, _>(Exp1))
}
