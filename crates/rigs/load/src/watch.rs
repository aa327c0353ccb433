//! Looks at the feed, the queries and the nodes every few seconds, and prints a row each time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use reqpath_records::SECOND_NS;
use serde::{Deserialize, Serialize};
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::nodes::{Nodes, Status};
use crate::queries::Queries;
use crate::timeliness::PERIOD_S;
use crate::{Feed, TrueClock};

const EVERY: Duration = Duration::from_secs(PERIOD_S as u64);
/// A node's metrics cost it far more than a probe.
const METRICS_EVERY_ROWS: usize = 2;
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const HEADINGS: &str = "second   spans/s  generator  ack p50  ack p99    spooled   lag ms    pending  nodes  cores     MiB  look-up   search";

/// Delays are p99s in milliseconds unless they say otherwise. Like rates, they are since the previous row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    second: f64,
    spans_per_s: f64,
    generator_ms: f64,
    acknowledgement_p50_ms: f64,
    acknowledgement_ms: f64,
    spooled_spans: u64,
    /// Like the next two, absent if no node gave its status.
    pub lag_ms: Option<u64>,
    pending_spans: Option<i64>,
    leader: Option<String>,
    nodes_answering: Vec<String>,
    cores_used: f64,
    largest_node_mib: u64,
    lookup_ms: f64,
    search_ms: f64,
}

/// The worst of five seconds, in all parts. A delay counts where it ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub acknowledgement_ms: f64,
    pub query_ms: f64,
    /// Since the previous status. Absent if no node gave one.
    pub sealed_per_s: Option<f64>,
}

impl std::ops::AddAssign for Period {
    fn add_assign(&mut self, other: Self) {
        self.acknowledgement_ms = self.acknowledgement_ms.max(other.acknowledgement_ms);
        self.query_ms = self.query_ms.max(other.query_ms);
        self.sealed_per_s = self.sealed_per_s.or(other.sealed_per_s);
    }
}

/// Of all nodes. One that dies takes its last few seconds with it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub peak_resident_bytes: u64,
    pub peer_bytes: f64,
    /// Of one copy of all that the cluster holds in final traces.
    pub disk_bytes_per_span: f64,
    pub timeline: Vec<Row>,
}

/// A node's count, which begins again when the node does.
#[derive(Clone, Copy, Default)]
struct Counter(Option<f64>);

impl Counter {
    fn rise_to(&mut self, count: f64) -> f64 {
        let before = self.0.replace(count).unwrap_or(count);
        if count < before { count } else { count - before }
    }
}

pub struct Watch<'a> {
    feed: &'a Feed,
    queries: &'a Queries,
    nodes: &'a Nodes,
    /// One part asks for the status and the metrics, which are large and the same for all.
    is_first_part: bool,
    cpu_seconds: Vec<Counter>,
    peer_bytes: Vec<Counter>,
    clock: TrueClock,
    start_ns: i64,
    /// The time and the count of spans at the previous row.
    previous: (i64, u64),
    /// The same for the spans sealed, at the previous status.
    sealed: Option<(i64, i64)>,
    usage: Usage,
    /// By their first second.
    pub periods: BTreeMap<i64, Period>,
}

impl<'a> Watch<'a> {
    pub fn new(feed: &'a Feed, queries: &'a Queries, nodes: &'a Nodes, start_ns: i64, is_first_part: bool) -> Self {
        let [cpu_seconds, peer_bytes] = [(); 2].map(|()| vec![Counter::default(); nodes.urls().count()]);
        let (clock, previous, usage) = (feed.clock, (start_ns, 0), Usage::default());
        let (sealed, periods) = Default::default();
        Watch {
            feed,
            queries,
            nodes,
            is_first_part,
            cpu_seconds,
            peer_bytes,
            clock,
            start_ns,
            previous,
            sealed,
            usage,
            periods,
        }
    }

    pub async fn run(&mut self, before: &Status) -> Infallible {
        self.sealed = Some((self.start_ns, before.ledger.sealed()));
        tokio::time::sleep(self.clock.until(self.start_ns)).await;
        let mut ticks = interval(EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.tick().await;
        self.probe_nodes().await;
        eprintln!("{HEADINGS}");
        loop {
            if self.usage.timeline.len().is_multiple_of(METRICS_EVERY_ROWS) {
                self.count_peer_bytes().await;
            }
            ticks.tick().await;
            self.add_row().await;
        }
    }

    pub async fn add_last_row(&mut self) {
        self.add_row().await;
        self.count_peer_bytes().await;
    }

    pub fn usage(&self, after: Option<&Status>) -> Option<Usage> {
        let disk_bytes_per_span =
            after.map_or(0.0, |it| it.storage.trace_bytes as f64 / it.ledger.in_traces.max(1) as f64);
        self.is_first_part.then(|| Usage { disk_bytes_per_span, ..self.usage.clone() })
    }

    /// Unless some node that led just before this second answered then, and never again.
    pub fn why_no_leader_was_lost(&self, second: f64) -> Option<String> {
        let rows = &self.usage.timeline;
        let (before, after) = rows.split_at(rows.partition_point(|row| row.second < second));
        let leaders = before
            .iter()
            .rev()
            .take(2)
            .filter_map(|row| row.leader.as_ref().filter(|it| row.nodes_answering.contains(it)));
        let is_gone = |url: &&String| after.iter().skip(1).all(|row| !row.nodes_answering.contains(url));
        let was_lost = leaders.filter(is_gone).count() > 0 || !self.is_first_part;
        (!was_lost).then(|| format!("no leader was seen to go silent at second {second}"))
    }

    async fn add_row(&mut self) {
        let (meters, now_ns, cpu_before) = (&self.feed.meters, self.clock.now_ns(), self.usage.cpu_seconds);
        let spans = meters.spans.load(Relaxed);
        let (then_ns, spans_then) = self.previous;
        let (elapsed_s, nodes) = ((now_ns - then_ns).max(1) as f64 / 1e9, self.nodes);
        let status = OptionFuture::from(self.is_first_part.then(|| timeout(ANSWER_WITHIN, nodes.status())));
        let (status, answering) = tokio::join!(status, self.probe_nodes());
        let (status, acknowledgement) = (status.and_then(|it| it.ok()?.ok()), meters.acknowledgement.take_recent());
        let queries = [&self.queries.lookups.delays, &self.queries.searches.delays, &self.queries.exports];
        let queries = queries.map(|delays| delays.take_recent());
        let sealed_per_s = status.as_ref().map(|status| {
            let (now_ns, sealed) = (self.clock.now_ns(), status.ledger.sealed());
            let (then_ns, before) = self.sealed.replace((now_ns, sealed)).unwrap_or((now_ns, sealed));
            (sealed - before) as f64 * 1e9 / (now_ns - then_ns).max(1) as f64
        });
        let query_ms = queries.iter().map(|delays| delays.max_ms).fold(0.0, f64::max);
        let middle_s = ((then_ns + now_ns) / 2 - self.start_ns) / SECOND_NS;
        *self.periods.entry(middle_s - middle_s % PERIOD_S).or_default() +=
            Period { acknowledgement_ms: acknowledgement.max_ms, query_ms, sealed_per_s };
        let row = Row {
            second: (now_ns - self.start_ns) as f64 / 1e9,
            spans_per_s: (spans - spans_then) as f64 / elapsed_s,
            generator_ms: meters.generator.take_recent().p99_ms,
            acknowledgement_p50_ms: acknowledgement.p50_ms,
            acknowledgement_ms: acknowledgement.p99_ms,
            spooled_spans: self.feed.waiting_spans(),
            lag_ms: status.as_ref().map(|status| status.lag_ms),
            pending_spans: status.as_ref().map(|status| status.ledger.pending),
            leader: status.into_iter().flat_map(|status| status.nodes).find(|node| node.leader).map(|node| node.url),
            cores_used: (self.usage.cpu_seconds - cpu_before) / elapsed_s,
            largest_node_mib: answering.iter().map(|(_, bytes)| bytes >> 20).max().unwrap_or(0),
            nodes_answering: answering.into_iter().map(|(url, _)| url).collect(),
            lookup_ms: queries[0].p99_ms,
            search_ms: queries[1].p99_ms,
        };
        eprintln!("{row}");
        self.usage.timeline.push(row);
        self.previous = (now_ns, spans);
    }

    /// Returns the address and the resident bytes of each node that answered.
    async fn probe_nodes(&mut self) -> Vec<(String, u64)> {
        let answers = join_all((0..self.cpu_seconds.len()).map(|node| self.nodes.probe(node))).await;
        let mut answering = Vec::new();
        for ((url, counter), answer) in self.nodes.urls().zip(&mut self.cpu_seconds).zip(answers) {
            let Some(process) = answer else { continue };
            self.usage.cpu_seconds += counter.rise_to(process.cpu_seconds);
            self.usage.peak_resident_bytes = self.usage.peak_resident_bytes.max(process.peak_resident_bytes);
            answering.push((url.to_owned(), process.resident_bytes));
        }
        answering
    }

    async fn count_peer_bytes(&mut self) {
        let asked = if self.is_first_part { self.peer_bytes.len() } else { 0 };
        let counts = join_all((0..asked).map(|node| self.nodes.peer_bytes(node))).await;
        for (counter, count) in self.peer_bytes.iter_mut().zip(counts) {
            self.usage.peer_bytes += count.map_or(0.0, |count| counter.rise_to(count));
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let known = [self.lag_ms.map(|it| it as i64), self.pending_spans];
        let ([lag, pending], nodes) =
            (known.map(|it| it.map_or("?".into(), |it| it.to_string())), self.nodes_answering.len());
        write!(f, "{:6.0} {:9.0} {:10.0} ", self.second, self.spans_per_s, self.generator_ms)?;
        write!(f, "{:8.0} {:8.0} {:10} ", self.acknowledgement_p50_ms, self.acknowledgement_ms, self.spooled_spans)?;
        write!(f, "{lag:>8} {pending:>10} {nodes:6} {:6.2} {:7} ", self.cores_used, self.largest_node_mib)?;
        write!(f, "{:8.0} {:8.0}", self.lookup_ms, self.search_ms)
    }
}
