//! Plays a mesh's requests into a store as they end, while the watch for incidents looks on. Its time is tokio's paused one.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use reqpath_alerting::{Past, Watch};
use reqpath_api::v1::{Finding, OverviewQuery};
use reqpath_api::{Health, Measure};
use reqpath_catalog::{Alerting, Incident};
use reqpath_records::reports::{ClockReport, InstanceReport};
use reqpath_records::status::Status;
use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS, Stuck, Trace};
use reqpath_store::MemoryTraces;
use tokio::time::{Instant, sleep};

use super::mesh::Mesh;
use crate::scene::play;
use crate::support::{Cluster, START_NS};

/// Overviews are asked for these last seconds in turn.
const LENGTHS_S: [i64; 3] = [15, 60, 300];

/// Times are seconds from its start.
#[derive(Default)]
pub struct Replay {
    pub requests: Vec<Request>,
    /// Each with its period.
    pub overviews: Vec<([i64; 2], Finding)>,
    /// Each as it was left, and when its end was declared.
    pub incidents: Vec<(Incident, Option<i64>)>,
}

pub struct Request {
    pub method: Name,
    pub times: [f64; 2],
    /// The faults that harmed it, as bits.
    pub harmed_by: u8,
}

pub struct Stage {
    began: Instant,
    stuck: parking_lot::Mutex<Vec<(&'static str, Stuck)>>,
}

impl Stage {
    pub fn begin() -> Arc<Self> {
        Arc::new(Stage { began: Instant::now(), stuck: Default::default() })
    }

    /// Reports the spans of these traces that are open now.
    pub fn hold(&self, unended: &[Trace]) {
        *self.stuck.lock() = stuck_in(unended, START_NS + self.began.elapsed().as_nanos() as i64);
    }
}

#[async_trait]
impl Health for Stage {
    async fn status(&self) -> Result<Status, String> {
        Ok(Status { now_ns: START_NS + self.began.elapsed().as_nanos() as i64, ..Cluster::default().status().await? })
    }

    async fn instances(&self) -> Result<Vec<InstanceReport>, String> {
        let stuck = self.stuck.lock().clone();
        Cluster { stuck, ..Cluster::default() }.instances().await
    }

    async fn plans(&self, _: Name) -> Result<Vec<InstanceReport>, String> {
        Ok(Vec::new())
    }

    async fn clocks(&self) -> Result<Vec<ClockReport>, String> {
        Ok(Vec::new())
    }

    fn measures(&self) -> Vec<Measure> {
        Vec::new()
    }
}

pub fn second_of(unix_ms: i64) -> i64 {
    (unix_ms * MILLISECOND_NS - START_NS) / SECOND_NS
}

fn stuck_in(unended: &[Trace], now_ns: i64) -> Vec<(&'static str, Stuck)> {
    let spans = unended.iter().filter(|it| it.root().start_ns < now_ns).flat_map(|it| &it.spans).map(|it| &it.span);
    let mut open = Vec::from_iter(spans.filter(|it| it.end_ns > Some(now_ns)));
    open.sort_by_key(|it| it.instance.service().as_str());
    let services = open.chunk_by(|a, b| a.instance.service() == b.instance.service());
    services
        .flat_map(|open| Stuck::among(open, now_ns).into_iter().map(|it| (open[0].instance.service().as_str(), it)))
        .collect()
}

impl Replay {
    pub async fn of(mesh: &Mesh) -> Self {
        let ticks = Vec::from_iter((0..10 * mesh.seconds).map(|tick| mesh.requests(tick)));
        let mut traces = play(0..mesh.seconds, |tick| ticks[tick as usize].iter().map(|it| it.0.clone()));
        let request = |(trace, &(_, harmed_by)): (&Trace, &(_, u8))| {
            let times = [trace.root().start_ns, trace.root().last_ns()].map(|ns| (ns - START_NS) as f64 / 1e9);
            Request { method: trace.root().span.method, times, harmed_by }
        };
        let requests = traces.iter().zip(ticks.iter().flatten()).map(request).collect();
        let mut replay = Replay { requests, ..Replay::default() };
        traces.sort_by_key(|it| it.root().last_ns());

        let (store, stage) = (Arc::new(MemoryTraces::new([])), Stage::begin());
        let (mut watch, mut alerting) = (Watch::new(store.clone(), stage.clone()), Alerting::default());
        let mut unended = &traces[..];
        for second in (2..=mesh.seconds).step_by(2) {
            sleep(Duration::from_secs(2)).await;
            let heard_ns = START_NS + (second - 1) * SECOND_NS;
            store.add(unended.split_off(..unended.partition_point(|it| it.root().last_ns() <= heard_ns)).unwrap());
            *stage.stuck.lock() = stuck_in(unended, heard_ns);
            let commands = watch.look_around(Past::of(&alerting)).await.unwrap();
            commands.into_iter().for_each(|command| alerting.apply(command).unwrap());
            let ended_at =
                |at: usize, it: &Incident| replay.incidents.get(at).and_then(|it| it.1).or(it.end.map(|_| second));
            replay.incidents =
                alerting.incidents.iter().enumerate().map(|(at, it)| (it.clone(), ended_at(at, it))).collect();
            if second >= 30 && second % 4 == 0 {
                let length = LENGTHS_S[second as usize / 4 % LENGTHS_S.len()];
                let query = OverviewQuery { since: format!("{length}s").parse().ok(), ..OverviewQuery::default() };
                replay.overviews.push(([second - length, second], watch.overview(query).await.unwrap().finding));
            }
        }
        replay
    }
}
