//! One simulated host with an agent.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use reqpath_agent::{Boot, Shipper, ShipperConfig, Tally};
use reqpath_platform::simulation::{Host, World};
use reqpath_records::{Batch, Instance, Kind, Span, SpanId, StreamReport};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Ingest};

pub const URLS: [&str; 3] = ["http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"];
pub const ROOMY: u64 = 256 << 20;

pub async fn wait_ms(milliseconds: u64) {
    sleep(Duration::from_millis(milliseconds)).await;
}

/// It begins at `id` µs, and lasts up to 7 µs.
pub fn span(id: u64) -> Span {
    Span {
        id: SpanId(id),
        ordinal: 0,
        instance: Instance::named("h1", "billing", "billing-1"),
        kind: Kind::Server,
        method: "GET /".into(),
        start_ns: id as i64 * 1000,
        end_ns: Some((id + id * 5 % 8) as i64 * 1000),
        local: "10.0.0.1:80".parse().unwrap(),
        peer: "10.0.0.2:40000".parse().unwrap(),
        seq: id as u32,
        status: 200,
        error: Some(false),
        opaque: false,
        req_bytes: 0,
        resp_bytes: 0,
        thread: 0,
        end_thread: 0,
        shares: None,
        facts: Default::default(),
    }
}

pub fn batch(ids: Range<u64>) -> Batch {
    Batch { spans: ids.clone().map(span).collect(), ..Batch::empty("h1".into(), (ids.end + 8) as i64 * 1000) }
}

pub struct Rig {
    pub host: Arc<Host>,
    pub cluster: Arc<Cluster>,
    boot: Mutex<Boot>,
}

impl Rig {
    pub fn new(world: World) -> Self {
        Rig {
            host: world.host("h1"),
            cluster: Arc::new(Cluster { world, ingest: Default::default() }),
            boot: Boot::unique().into(),
        }
    }

    pub fn lose_power(&self) {
        self.host.lose_power();
        *self.boot.lock() = Boot::unique();
    }

    pub fn ingest(&self) -> MutexGuard<'_, Ingest> {
        self.cluster.ingest.lock()
    }

    /// Kills the agent that was running, if any.
    pub async fn try_boot(&self, spool_bytes_max: u64) -> std::io::Result<Arc<Shipper>> {
        self.try_boot_with(spool_bytes_max, None).await
    }

    pub async fn try_boot_with(
        &self,
        spool_bytes_max: u64,
        tally: Option<Arc<Tally>>,
    ) -> std::io::Result<Arc<Shipper>> {
        let (process, platform) = self.host.boot();
        let config = ShipperConfig {
            seed: platform.machine.random(),
            clock: Arc::new(move || platform.machine.wall_ns()),
            boot: self.boot.lock().clone(),
            disk: Some(platform.disk),
            spool_bytes_max,
            tally,
            ..ShipperConfig::new("h1".into(), URLS.join(",").parse().unwrap())
        };
        process.spawn(Shipper::start(config, self.cluster.clone())).await.unwrap().map(Arc::new)
    }

    pub async fn boot(&self, spool_bytes_max: u64) -> Arc<Shipper> {
        self.try_boot(spool_bytes_max).await.unwrap()
    }

    /// Finishes, and checks that the ledger adds up and that no span was doubled or reordered.
    pub async fn finish(&self, shipper: &Shipper) -> StreamReport {
        let report = timeout(Duration::from_secs(120), shipper.finish()).await.expect("the agent is stuck");
        let (ledger, ids) = {
            let ingest = self.ingest();
            (ingest.ledger(), ingest.span_ids())
        };
        assert!(ledger.adds_up() && ledger.in_flight == 0, "{ledger:?}");
        assert!(ids.is_sorted_by(|earlier, later| earlier < later));
        report
    }
}
