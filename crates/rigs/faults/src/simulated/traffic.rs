//! What nodes say to each other when they have many agents and hardly any spans: the cost of being a cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use reqpath_agent::{Shipper, ShipperConfig, Urls};
use reqpath_platform::Service;
use reqpath_platform::simulation::{HEADER_BYTES, World, run};
use reqpath_records::{Batch, Endpoint, Instance, Kind, MILLISECOND_NS, Name, Span, SpanId};
use reqpath_sim::BATCH_NS;
use tokio::time::sleep;

use super::door::Wire;
use super::{Cluster, Scenario};

/// A message has the names of its variants near its start. The kind is the first name of each list that it has there.
const NAMES: [&[&str]; 2] = [
    &["Standing", "Propose", "ReadIndex", "Append", "Snapshot", "Vote", "Store", "Pull", "Read"],
    &["Pulse", "Pack", "Seal", "Checkpoint", "Segments", "Blobs"],
];
const NAMED_WITHIN_BYTES: usize = 200;
/// Enough for every node to seal all the time.
const BATCHES_WITH_A_SPAN: f64 = 0.05;

/// Calls, and bytes with their headers.
#[derive(Clone, Copy, Default)]
pub struct Volume {
    pub calls: u64,
    pub sent: u64,
    pub received: u64,
}

/// By node, then by kind of message.
pub type Traffic = BTreeMap<String, BTreeMap<String, Volume>>;

#[derive(Default)]
pub(super) struct Meter(Mutex<Traffic>);

impl Meter {
    pub fn kind(service: Service, start: &[u8]) -> String {
        let start = &start[..start.len().min(NAMED_WITHIN_BYTES)];
        let is_there = |name: &&&str| start.windows(name.len()).any(|window| window == name.as_bytes());
        let request = NAMES[0].iter().find(is_there).filter(|_| matches!(service, Service::Consensus | Service::Blobs));
        let command = NAMES[1].iter().find(is_there).filter(|_| request == Some(&"Propose"));
        request.into_iter().chain(command).fold(format!("{service:?}"), |kind, name| kind + " " + name)
    }

    pub fn count(&self, [from, to]: [&str; 2], kind: String, [request, answer]: [usize; 2]) {
        let traffic = &mut *self.0.lock();
        for (node, sent, received) in
            [(from, request, answer), (to, answer, request)].into_iter().filter(|_| from != to)
        {
            let volume = traffic.entry(node.into()).or_default().entry(kind.clone()).or_default();
            volume.calls += 1;
            volume.sent += (sent + HEADER_BYTES) as u64;
            volume.received += (received + HEADER_BYTES) as u64;
        }
    }
}

/// Gives `report` the traffic of each period, with the leader's address, for as long as it asks for more.
pub fn measure_traffic(
    nodes: usize,
    agents: u32,
    period: Duration,
    mut report: impl FnMut(Traffic, Option<&str>) -> bool + Send,
) -> Result<()> {
    let play = async |world: World| {
        let cluster = Cluster::found(world, &Scenario { nodes, ..Scenario::calm(1) }).await?;
        let meter = Arc::<Meter>::default();
        for server in &cluster.servers {
            server.dials.lock().meter = Some((meter.clone(), server.host.address.clone()));
        }
        let urls = cluster.urls();
        let mut shipping = tokio::task::JoinSet::new();
        (0..agents).for_each(|number| drop(shipping.spawn(ship(cluster.clone(), urls.clone(), number))));
        loop {
            sleep(period).await;
            let traffic = std::mem::take(&mut *meter.0.lock());
            if !report(traffic, cluster.leader().map(|leader| leader.host.address.as_str())) {
                return Ok(());
            }
        }
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(16 << 20).build()?.install(|| run(1, play))
}

async fn ship(cluster: Arc<Cluster>, urls: Urls, number: u32) {
    let (world, host) = (cluster.world.clone(), Name::new(&format!("host-{number}")));
    let (clock, period) = (world.clone(), Duration::from_nanos(BATCH_NS as u64));
    let config = ShipperConfig {
        clock: Arc::new(move || clock.now_ns()),
        seed: world.rng.random(),
        ..ShipperConfig::new(host, urls)
    };
    sleep(world.rng.duration(Duration::ZERO..=period)).await;
    let shipper = Shipper::start(config, Arc::new(Wire(cluster))).await.expect("a spool in memory opens");
    let address = std::net::Ipv4Addr::from_bits((10 << 24) + number).into();
    shipper.greet(vec![address]).await;
    loop {
        sleep(period).await;
        let now_ns = world.now_ns();
        let request = world.rng.chance(BATCHES_WITH_A_SPAN).then(|| Span {
            id: SpanId(world.rng.random()),
            ordinal: 0,
            instance: Instance::new(host, "web".into(), host),
            kind: Kind::Server,
            method: "GET /".into(),
            start_ns: now_ns - 2 * MILLISECOND_NS,
            end_ns: Some(now_ns - MILLISECOND_NS),
            local: Endpoint::new(address, 80),
            peer: Endpoint::new([192, 0, 2, 1].into(), 40_000),
            seq: world.rng.random() as u32,
            status: 200,
            error: Some(false),
            opaque: false,
            req_bytes: 0,
            resp_bytes: 0,
            thread: 0,
            end_thread: 0,
            shares: None,
            facts: Default::default(),
        });
        shipper
            .ship(Batch {
                spans: request.into_iter().collect(),
                addresses: vec![address],
                ..Batch::empty(host, now_ns)
            })
            .await;
    }
}
