//! Looks at the feed, the queries and the nodes every few seconds, and prints a row each time.

use std::convert::Infallible;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use reqpath_api::Client;
use serde::Serialize;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::queries::Queries;
use crate::{Feed, TrueClock};

const EVERY: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const HEADINGS: &str = "second   spans/s  generator  ack p50  ack p99    spooled   lag ms    pending  nodes  cores     MiB  look-up   search";

/// Delays are p99s in milliseconds unless they say otherwise. Like rates, they are since the previous row.
#[derive(Clone, Debug, Serialize)]
pub struct Row {
    second: f64,
    spans_per_s: f64,
    generator_ms: f64,
    acknowledgement_p50_ms: f64,
    acknowledgement_ms: f64,
    spooled_spans: u64,
    /// Like the next, absent if no node gave its status.
    pub lag_ms: Option<u64>,
    pending_spans: Option<u64>,
    nodes_answering: usize,
    cores_used: f64,
    largest_node_mib: u64,
    lookup_ms: f64,
    search_ms: f64,
}

pub struct Watch<'a> {
    feed: &'a Feed,
    queries: &'a Queries,
    cluster: &'a Client,
    /// Each node alone, with its CPU seconds when it last answered.
    nodes: Vec<(Client, Option<f64>)>,
    clock: TrueClock,
    start_ns: i64,
    /// The time and the count of spans at the previous row.
    previous: (i64, u64),
    pub rows: Vec<Row>,
    /// Of all nodes. A node that dies takes its last few seconds with it.
    pub cpu_seconds: f64,
    pub peak_resident_bytes: u64,
}

impl<'a> Watch<'a> {
    pub fn new(feed: &'a Feed, queries: &'a Queries, cluster: &'a Client, nodes: Vec<Client>, start_ns: i64) -> Self {
        let nodes = nodes.into_iter().map(|node| (node, None)).collect();
        let (clock, previous, rows) = (feed.clock, (start_ns, 0), Vec::new());
        Watch {
            feed,
            queries,
            cluster,
            nodes,
            clock,
            start_ns,
            previous,
            rows,
            cpu_seconds: 0.0,
            peak_resident_bytes: 0,
        }
    }

    pub async fn run(&mut self) -> Infallible {
        tokio::time::sleep(self.clock.until(self.start_ns)).await;
        let mut ticks = interval(EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.tick().await;
        self.measure_nodes().await;
        eprintln!("{HEADINGS}");
        loop {
            ticks.tick().await;
            self.add_row().await;
        }
    }

    pub async fn add_row(&mut self) {
        let (meters, now_ns, cpu_before) = (&self.feed.meters, self.clock.now_ns(), self.cpu_seconds);
        let spans = meters.spans.load(Relaxed);
        let (then_ns, spans_then) = std::mem::replace(&mut self.previous, (now_ns, spans));
        let elapsed_s = (now_ns - then_ns) as f64 / 1e9;
        let (status, resident_bytes) =
            tokio::join!(timeout(ANSWER_WITHIN, self.cluster.status()), self.measure_nodes());
        let (status, acknowledgement) = (status.ok().and_then(Result::ok), meters.acknowledgement.take_recent());
        let row = Row {
            second: (now_ns - self.start_ns) as f64 / 1e9,
            spans_per_s: (spans - spans_then) as f64 / elapsed_s,
            generator_ms: meters.generator.take_recent().p99_ms,
            acknowledgement_p50_ms: acknowledgement.p50_ms,
            acknowledgement_ms: acknowledgement.p99_ms,
            spooled_spans: self.feed.waiting_spans(),
            lag_ms: status.as_ref().map(|status| status.lag_ms),
            pending_spans: status.map(|status| status.ledger.pending),
            nodes_answering: resident_bytes.len(),
            cores_used: (self.cpu_seconds - cpu_before) / elapsed_s,
            largest_node_mib: resident_bytes.into_iter().max().unwrap_or(0) >> 20,
            lookup_ms: self.queries.lookups.delays.take_recent().p99_ms,
            search_ms: self.queries.searches.delays.take_recent().p99_ms,
        };
        eprintln!("{row}");
        self.rows.push(row);
    }

    /// Returns the resident bytes of each node that answered.
    async fn measure_nodes(&mut self) -> Vec<u64> {
        let answers = join_all(self.nodes.iter().map(|(node, _)| timeout(ANSWER_WITHIN, node.process()))).await;
        let mut resident_bytes = Vec::new();
        for ((_, known_s), answer) in self.nodes.iter_mut().zip(answers) {
            let Ok(Ok(process)) = answer else { continue };
            let before_s = known_s.replace(process.cpu_seconds).unwrap_or(process.cpu_seconds);
            let has_restarted = process.cpu_seconds < before_s;
            self.cpu_seconds += process.cpu_seconds - if has_restarted { 0.0 } else { before_s };
            self.peak_resident_bytes = self.peak_resident_bytes.max(process.peak_resident_bytes);
            resident_bytes.push(process.resident_bytes);
        }
        resident_bytes
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [lag, pending] = [self.lag_ms, self.pending_spans].map(|it| it.map_or("?".into(), |it| it.to_string()));
        write!(f, "{:6.0} {:9.0} {:10.0} ", self.second, self.spans_per_s, self.generator_ms)?;
        write!(f, "{:8.0} {:8.0} {:10} ", self.acknowledgement_p50_ms, self.acknowledgement_ms, self.spooled_spans)?;
        write!(
            f,
            "{lag:>8} {pending:>10} {:6} {:6.2} {:7} ",
            self.nodes_answering, self.cores_used, self.largest_node_mib
        )?;
        write!(f, "{:8.0} {:8.0}", self.lookup_ms, self.search_ms)
    }
}
