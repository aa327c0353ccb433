//! Links and processors that take time, so that a simulation can be overloaded. Both are endless until limited.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Class, Service};

/// The frame's, TLS's and TCP's headers.
pub const HEADER_BYTES: usize = 100;
/// How much of a link's time one connection may have queued, with all other traffic waiting behind it: Linux's largest
/// send buffer, 4 MiB, at 2 Gbit/s. As a time, it lets a small cluster on slow links stand for a large one.
const WINDOW_S: f64 = 0.016;
/// Between nodes the transport queues 40 ms in all, and shares that among the classes by their weights.
const WINDOW_S_PER_WEIGHT: f64 = 0.002;
const PIECES_PER_WINDOW: usize = 4;

/// Works bytes off in the order in which they came.
#[derive(Default)]
struct Queue {
    bytes_per_second: Option<f64>,
    free_at: Option<Instant>,
    bytes: u64,
}

impl Queue {
    fn limit(&mut self, bytes_per_second: Option<f64>) {
        (self.bytes_per_second, self.free_at) = (bytes_per_second, self.free_at.filter(|_| bytes_per_second.is_some()));
    }

    /// When these bytes will be done, if there is a limit.
    fn push(&mut self, bytes: usize) -> Option<Instant> {
        self.bytes = self.bytes.saturating_add(bytes as u64);
        let takes = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second?);
        self.free_at = self.free_at.max(Some(Instant::now())).map(|free_at| free_at + takes);
        self.free_at
    }
}

/// What a machine has been given to do so far, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub sent: u64,
    pub received: u64,
    pub processed: u64,
}

/// A machine's link, each way, and its processor.
///
/// Real timings would not replay, so work is priced by the bytes that a machine takes in. What it is sent delays all its
/// jobs. What it fetches, from a peer or its disk, delays only its bulk jobs, which have the lower priority.
#[derive(Default)]
pub struct Capacity(Mutex<Queues>);

#[derive(Default)]
struct Queues {
    out: Queue,
    into: Queue,
    short_jobs: Queue,
    all_jobs: Queue,
}

impl Capacity {
    /// Each way.
    pub fn limit_bandwidth(&self, bytes_per_second: Option<f64>) {
        let Queues { out, into, .. } = &mut *self.0.lock();
        [out, into].into_iter().for_each(|queue| queue.limit(bytes_per_second));
    }

    pub fn limit_processor(&self, bytes_per_second: Option<f64>) {
        let Queues { short_jobs, all_jobs, .. } = &mut *self.0.lock();
        [short_jobs, all_jobs].into_iter().for_each(|queue| queue.limit(bytes_per_second));
    }

    pub fn usage(&self) -> Usage {
        let queues = self.0.lock();
        Usage { sent: queues.out.bytes, received: queues.into.bytes, processed: queues.all_jobs.bytes }
    }

    pub(super) fn was_sent(&self, bytes: usize) {
        self.0.lock().short_jobs.push(bytes);
        self.fetched(bytes);
    }

    pub(super) fn fetched(&self, bytes: usize) {
        self.0.lock().all_jobs.push(bytes);
    }

    /// When a job that is started now ends, if not at once.
    pub(super) fn job_ends(&self, is_bulk: bool) -> Option<Instant> {
        let queues = self.0.lock();
        if is_bulk { queues.all_jobs.free_at } else { queues.short_jobs.free_at }.filter(|&at| at > Instant::now())
    }
}

/// One direction of one connection. A client that is not a node has no service.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flow {
    pub from: String,
    pub to: String,
    pub service: Option<(Service, Class)>,
    pub is_answer: bool,
}

/// The pieces that are queued at links, each with the time at which it will have passed.
type Window = tokio::sync::Mutex<VecDeque<(Instant, usize)>>;

#[derive(Default)]
pub(super) struct Links {
    machines: Mutex<BTreeMap<String, Arc<Capacity>>>,
    windows: Mutex<BTreeMap<Flow, Arc<Window>>>,
    /// By sender and class. Each flow that is sending holds a clone.
    sending: Mutex<BTreeMap<(String, Class), Arc<()>>>,
}

impl Links {
    pub fn of(&self, address: &str) -> Arc<Capacity> {
        self.machines.lock().entry(address.to_owned()).or_default().clone()
    }

    /// Waits until a message has passed both machines' links, after the flow's earlier ones. As on a real connection,
    /// the rest of one that is no longer wanted is not sent.
    pub async fn carry(&self, flow: Flow, bytes: usize, is_wanted: impl Fn() -> bool) -> Option<()> {
        if flow.from == flow.to {
            return Some(());
        }
        let (from, to, mut left) = (self.of(&flow.from), self.of(&flow.to), HEADER_BYTES + bytes);
        let push = |bytes| {
            let left_at = from.0.lock().out.push(bytes);
            left_at.max(to.0.lock().into.push(bytes))
        };
        let limits = [&from, &to].map(|machine| machine.0.lock().out.bytes_per_second);
        let Some(bytes_per_second) = limits.into_iter().flatten().reduce(f64::min) else {
            push(left);
            return Some(());
        };
        let class = flow.service.map(|(_, class)| (flow.from.clone(), class));
        let window = self.windows.lock().entry(flow).or_default().clone();
        let mut queued = window.lock().await;
        let sending = class.map(|key| (key.1, self.sending.lock().entry(key).or_default().clone()));
        while left > 0 {
            is_wanted().then_some(())?;
            let window_s = sending.as_ref().map_or(WINDOW_S, |(class, flows)| {
                WINDOW_S_PER_WEIGHT * f64::from(class.weight()) / (Arc::strong_count(flows) - 1) as f64
            });
            let window_bytes = ((bytes_per_second * window_s.max(WINDOW_S_PER_WEIGHT)) as usize).max(PIECES_PER_WINDOW);
            let piece = left.min(window_bytes / PIECES_PER_WINDOW);
            while queued.front().is_some_and(|&(at, _)| at <= Instant::now())
                || queued.iter().map(|(_, bytes)| bytes).sum::<usize>() + piece > window_bytes
            {
                let (passed_at, _) = queued.pop_front().expect("a piece fits an empty window");
                sleep_until(passed_at).await;
            }
            queued.push_back((push(piece).unwrap_or_else(Instant::now), piece));
            left -= piece;
        }
        let (passed_at, _) = queued[queued.len() - 1];
        drop((queued, sending));
        sleep_until(passed_at).await;
        Some(())
    }
}
