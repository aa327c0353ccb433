//! Nodes with the real catalog, blobs and queries, and a stand-in for the stages that seal traces.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_blobs::{Blobs, BlobsConfig};
use reqpath_catalog::{Catalog, Command, Controller, HEARTBEAT_INTERVAL, Heartbeat, Join, LEVEL, Profile, Seal};
use reqpath_consensus::{Config, Replica};
use reqpath_platform::simulation::{Host, World};
use reqpath_platform::{Machine, Platform, spawn};
use reqpath_query::{ClusterTraces, Retention};
use reqpath_records::*;
use reqpath_store::{EncodedSegment, SegmentSummary, encode};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::volume::{Shape, Volume};

pub const NODES: usize = 5;

pub struct Node {
    pub catalog: Catalog,
    pub traces: Arc<ClusterTraces>,
    pub blobs: Blobs,
    _tasks: JoinSet<()>,
}

type AroundMachine = dyn Fn(Arc<dyn Machine>) -> Arc<dyn Machine> + Send + Sync;

pub struct Cluster {
    pub world: World,
    pub hosts: Vec<Arc<Host>>,
    pub nodes: Vec<Arc<Node>>,
    pub volumes: Vec<Arc<Mutex<Shape>>>,
    retention: Retention,
    batches: u64,
    /// Added to each segment, so that it counts as large.
    pub padding_bytes: usize,
    /// Stands between each node that boots from now on and its machine.
    pub around_machine: Option<Box<AroundMachine>>,
}

fn address(index: usize) -> String {
    format!("node-{index}")
}

async fn start_node(platform: Platform, address: String, retention: Retention, shape: Arc<Mutex<Shape>>) -> Arc<Node> {
    let config =
        Config { address: address.clone(), founders: (0..NODES).map(self::address).collect(), ..Config::default() };
    let catalog = Catalog::new(Replica::start(platform.clone(), config).await);
    catalog.await_first_level().await;
    let on_volume = Platform { disk: Arc::new(Volume(platform.disk.clone(), shape)), ..platform.clone() };
    let blobs = Blobs::start(on_volume, Arc::new(catalog.clone()), BlobsConfig::default()).await.unwrap();
    let join = Join {
        node: catalog.id(),
        incarnation: platform.machine.random(),
        address,
        url: String::new(),
        cores: 1,
        level: reqpath_catalog::LEVEL,
    };
    while catalog.propose(Command::Join(join.clone())).await.is_err() {
        sleep(HEARTBEAT_INTERVAL).await;
    }
    spawn(heartbeat(catalog.clone(), join));
    let mut tasks = JoinSet::new();
    let profile = Profile { level: LEVEL, retention: Some(retention), is_original: true, ..Profile::default() };
    spawn(catalog.clone().keep_introduced(profile, blobs.clone()));
    let traces = reqpath_query::start(platform, blobs.clone(), catalog.clone(), &mut tasks);
    Arc::new(Node { catalog, traces, blobs, _tasks: tasks })
}

async fn heartbeat(catalog: Catalog, Join { node, incarnation, .. }: Join) {
    let mut controller = Controller::default();
    loop {
        let applied = *catalog.applied().borrow();
        let (applied_index, applied_ns) = (applied.index, applied.time_ns);
        let heartbeat = Heartbeat {
            node,
            incarnation,
            applied_index,
            applied_ns,
            cannot_reach: Vec::new(),
            refuses_copies: false,
            work: None,
        };
        let _ = catalog.propose(Command::Heartbeat(heartbeat)).await;
        if let Some(decision) =
            catalog.read(|state| controller.decide(state)).filter(|_| catalog.leader() == Some(node))
        {
            let _ = catalog.propose(Command::Decide(decision)).await;
        }
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

impl Cluster {
    pub async fn start(world: World, retention: Retention) -> Self {
        Self::start_on(world, retention, Shape::default()).await
    }

    pub async fn start_on(world: World, retention: Retention, shape: Shape) -> Self {
        let volumes = (0..NODES).map(|_| Arc::new(Mutex::new(shape))).collect();
        let hosts = (0..NODES).map(|index| world.host(&address(index))).collect();
        let mut cluster = Cluster {
            world,
            hosts,
            nodes: Vec::new(),
            volumes,
            retention,
            batches: 0,
            padding_bytes: 0,
            around_machine: None,
        };
        cluster.nodes = futures::future::join_all((0..NODES).map(|index| cluster.boot(index))).await;
        sleep(Duration::from_secs(1)).await;
        cluster
    }

    pub async fn boot(&self, index: usize) -> Arc<Node> {
        let (process, mut platform) = self.hosts[index].boot();
        if let Some(around) = &self.around_machine {
            platform.machine = around(platform.machine);
        }
        process
            .spawn(start_node(platform, address(index), self.retention.clone(), self.volumes[index].clone()))
            .await
            .unwrap()
    }

    /// Runs in the node's process. Gives nothing if that is dead or paused.
    pub async fn on<T: Send + 'static, Work>(&self, index: usize, work: impl FnOnce(Arc<Node>) -> Work) -> Option<T>
    where
        Work: Future<Output = T> + Send + 'static,
    {
        let running = self.hosts[index].process().spawn(work(self.nodes[index].clone()));
        let abort = running.abort_handle();
        timeout(Duration::from_secs(20), running).await.inspect_err(|_| abort.abort()).ok()?.ok()
    }

    /// Seals a few traces on one node. Returns them, and whether their commit is certain.
    pub async fn seal(&mut self, index: usize) -> (Vec<Trace>, bool) {
        let trace = |_| one_call(self.world.rng.random(), index as u16, self.world.now_ns());
        let traces: Vec<Trace> = (0..=self.world.rng.below(8)).map(trace).collect();
        let is_certain = self.commit(index, &traces).await;
        (traces, is_certain)
    }

    pub async fn commit(&mut self, index: usize, traces: &[Trace]) -> bool {
        self.batches += 1;
        let (batch, segment) = (self.batches, padded(encode(traces).remove(0), self.padding_bytes));
        let committed = self.on(index, move |node| async move { node.commit(batch, segment).await }).await;
        committed.flatten().is_some()
    }
}

impl Node {
    async fn commit(&self, batch: u64, segment: EncodedSegment) -> Option<()> {
        let spans = segment.summary.spans;
        let segments = vec![(self.blobs.put(vec![segment.bytes]).await.ok()?, segment.summary)];
        let receipt = self.blobs.put(vec!["receipt".into()]).await.ok()?;
        let (node, epoch) = (self.catalog.id(), self.catalog.read(|state| state.host_partitions.epoch()));
        let worker_id =
            self.catalog.read(|state| Some(state.roster.workers().find(|(_, worker)| worker.node == node)?.0))?;
        let seal = Seal { worker_id, epoch, number: batch, segments, spans, receipt, head: 0..1 };
        self.catalog.propose(Command::Seal(seal)).await.ok().map(drop)
    }
}

/// Nothing refers to the place just before the head.
fn padded(EncodedSegment { bytes, summary }: EncodedSegment, padding_bytes: usize) -> EncodedSegment {
    let (pages, head) = bytes.split_at(bytes.len() - summary.head_bytes as usize);
    let bytes = [pages, &vec![0; padding_bytes], head].concat();
    EncodedSegment { summary: SegmentSummary { bytes: bytes.len() as u64, ..summary }, bytes: bytes.into() }
}

/// A request and its call. One in eight fails.
pub fn one_call(random: u64, assembler: u16, now_ns: i64) -> Trace {
    let (failed, at) = (random.is_multiple_of(8), Endpoint::new([10, 0, 0, 1].into(), 80));
    let placed = |kind, parent: Option<u32>| {
        let (start_ns, end_ns) = (now_ns - (random >> 40) as i64, Some(now_ns));
        let span = Span {
            id: SpanId(random ^ u64::from(parent.is_some())),
            ordinal: 0,
            instance: Instance::named("host", "shop", "shop-1"),
            kind,
            method: "GET /".into(),
            start_ns,
            end_ns,
            local: at,
            peer: at,
            seq: random as u32,
            status: 200,
            error: Some(failed),
            opaque: false,
            req_bytes: 0,
            resp_bytes: 0,
            thread: 0,
            end_thread: 0,
            shares: None,
            facts: Facts { message_key: Some(Fingerprint::of(random)), ..Facts::default() },
        };
        PlacedSpan { span, parent, start_ns, end_ns, inference: None, unobserved_beyond: false, callee: None }
    };
    Trace {
        id: TraceId::new(now_ns, assembler, SpanId(random)),
        sealed_ns: None,
        confidence: None,
        doubt: None,
        reasons: Vec::new(),
        notes: Vec::new(),
        caused_by: None,
        first_failure: failed.then(|| FirstFailure {
            span: 1,
            reason: "error".into(),
            confidence: 1.0,
            shared_call: None,
        }),
        spans: vec![placed(Kind::Server, None), placed(Kind::Client, Some(0))],
    }
}
