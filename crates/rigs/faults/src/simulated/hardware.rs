//! Stands between a node and its simulated machine, to make it slow and to tell when it is about to commit a blob.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use reqpath_platform::{
    Class, Disk, Handler, Machine, Memory, NetError, Network, Platform, ProcessorTime, Service, Uptime,
};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::traffic::Meter;

pub(super) const BLOB_FOLDER: &str = "blobs/";
/// What blobs leave free on a small disk.
const RESERVE_BYTES: u64 = 256 << 20;

/// What outlasts a process.
#[derive(Default)]
pub(super) struct Dials {
    pub compute_delay: Duration,
    pub has_jumped: bool,
    pub is_at_reserve: bool,
    pub memory: Option<Memory>,
    /// Since when its hypervisor has taken this share of its time.
    pub steal: Option<(Instant, f64)>,
    pub spans_linked: u64,
    pub time_to_link_a_span: Duration,
    pub linking_until: Option<Instant>,
    /// All but its most urgent calls to this address are held for that long, as on one stalled connection.
    pub stall: Option<(String, Duration)>,
    /// What its disk offers to blobs beyond their reserve, if it is small.
    pub disk_room_bytes: Option<u64>,
    pub fails_blobs: bool,
    pub blob_bytes_written: u64,
    pub blob_bytes_per_second: Option<f64>,
    pub disk_busy_until: Option<Instant>,
    /// Told when a blob that this node wrote gets a copy on another node, which is what its commit waits for.
    pub tripwires: Vec<oneshot::Sender<()>>,
    /// Counts the calls that are answered. With this node's address.
    pub meter: Option<(Arc<Meter>, String)>,
}

struct Hardware {
    inner: Platform,
    dials: Arc<Mutex<Dials>>,
}

pub(super) fn wrap(inner: Platform, dials: Arc<Mutex<Dials>>) -> Platform {
    let hardware = Arc::new(Hardware { inner, dials });
    Platform { machine: hardware.clone(), network: hardware.clone(), disk: hardware }
}

impl Machine for Hardware {
    fn wall_ns(&self) -> i64 {
        self.inner.machine.wall_ns()
    }

    fn uptime(&self) -> Option<Uptime> {
        self.inner.machine.uptime()
    }

    fn random(&self) -> u64 {
        self.inner.machine.random()
    }

    fn remember(&self, key: u64, note: &[u8]) {
        self.inner.machine.remember(key, note);
    }

    fn recall(&self, key: u64) -> Option<Vec<u8>> {
        self.inner.machine.recall(key)
    }

    fn cores(&self) -> usize {
        self.inner.machine.cores()
    }

    fn memory(&self) -> Memory {
        self.dials.lock().memory.unwrap_or(Memory::UNLIMITED)
    }

    fn processor_time(&self) -> ProcessorTime {
        let Some((since, share)) = self.dials.lock().steal else { return ProcessorTime::default() };
        let [used, stolen] = [1.0 - share, share].map(|share| since.elapsed().mul_f64(share));
        ProcessorTime { used, stolen, idle: Duration::ZERO }
    }

    fn foresee_linking(&self, spans: u64) {
        self.inner.machine.foresee_linking(spans);
        let dials = &mut *self.dials.lock();
        dials.spans_linked += spans;
        let takes = dials.time_to_link_a_span * spans as u32;
        dials.linking_until = dials.linking_until.max(Some(Instant::now())).map(|free_at| free_at + takes);
    }

    fn spawn_compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.inner.machine.spawn_compute(self.slowed(work, Duration::ZERO));
    }

    fn spawn_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        let queued = self.dials.lock().linking_until.map_or(Duration::ZERO, |until| until - Instant::now());
        self.inner.machine.spawn_bulk(self.slowed(work, queued));
    }
}

#[async_trait]
impl Network for Hardware {
    async fn call_as(
        &self,
        class: Class,
        to: &str,
        service: Service,
        request: Vec<Bytes>,
        limit: Duration,
    ) -> Result<Bytes, NetError> {
        let stores_a_blob = service == Service::Blobs && request.len() > 1;
        let (meter, bytes) = (self.dials.lock().meter.clone(), request.iter().map(Bytes::len).sum());
        let metered = meter.map(|meter| (meter, Meter::kind(service, request.first().map_or(&[], |start| start))));
        let stall = self.dials.lock().stall.clone().filter(|(address, _)| address == to && class != Class::Control);
        let held = stall.map_or(Duration::ZERO, |(_, delay)| delay.min(limit));
        if !held.is_zero() {
            sleep(held).await;
        }
        let answer = self.inner.network.call_as(class, to, service, request, limit - held).await?;
        if let Some(((meter, from), kind)) = metered {
            meter.count([&from, to], kind, [bytes, answer.len()]);
        }
        let tripwire = if stores_a_blob { self.dials.lock().tripwires.pop() } else { None };
        if tripwire.is_some_and(|tripwire| tripwire.send(()).is_ok()) {
            sleep(Duration::from_millis(1)).await;
        }
        Ok(answer)
    }

    fn serve(&self, service: Service, handler: Arc<dyn Handler>) {
        self.inner.network.serve(service, handler);
    }
}

impl Hardware {
    fn slowed(&self, work: Box<dyn FnOnce() + Send>, queued: Duration) -> Box<dyn FnOnce() + Send> {
        let delay = self.dials.lock().compute_delay + queued;
        if delay.is_zero() {
            return work;
        }
        Box::new(move || drop(reqpath_platform::spawn(sleep(delay).map(|()| work()))))
    }

    fn check(&self, path: &str) -> io::Result<()> {
        let fails = path.starts_with(BLOB_FOLDER) && self.dials.lock().fails_blobs;
        if fails { Err(io::Error::other("the disk fails")) } else { Ok(()) }
    }

    /// When a throttled disk will have written these bytes, after all that it was given before.
    fn queue_write(&self, bytes: usize) -> Option<Instant> {
        let dials = &mut *self.dials.lock();
        dials.blob_bytes_written += bytes as u64;
        let takes = Duration::from_secs_f64(bytes as f64 / dials.blob_bytes_per_second?);
        dials.disk_busy_until = dials.disk_busy_until.max(Some(Instant::now())).map(|free_at| free_at + takes);
        dials.disk_busy_until
    }
}

#[async_trait]
impl Disk for Hardware {
    async fn write(&self, path: &str, parts: Vec<Bytes>) -> io::Result<()> {
        self.check(path)?;
        if path.starts_with(BLOB_FOLDER)
            && let Some(written_at) = self.queue_write(parts.iter().map(Bytes::len).sum())
        {
            // The queue drains at once when the throttle is lifted.
            while Instant::now() < written_at && self.dials.lock().blob_bytes_per_second.is_some() {
                sleep_until(written_at.min(Instant::now() + Duration::from_secs(1))).await;
            }
        }
        self.inner.disk.write(path, parts).await
    }

    async fn append(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.inner.disk.append(path, bytes).await
    }

    async fn sync(&self, path: &str) -> io::Result<()> {
        self.inner.disk.sync(path).await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.inner.disk.read(path).await
    }

    async fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.check(path)?;
        self.inner.disk.read_range(path, range).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.inner.disk.remove(path).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.inner.disk.list(folder).await
    }

    async fn space(&self) -> io::Result<(u64, u64)> {
        let (free_bytes, total_bytes) = self.inner.disk.space().await?;
        let free_bytes = if self.dials.lock().is_at_reserve { 0 } else { free_bytes };
        let Some(room_bytes) = self.dials.lock().disk_room_bytes else { return Ok((free_bytes, total_bytes)) };
        let blob_bytes: u64 = self.inner.disk.list(BLOB_FOLDER).await?.iter().map(|(_, bytes)| bytes).sum();
        Ok((free_bytes.min((RESERVE_BYTES + room_bytes).saturating_sub(blob_bytes)), RESERVE_BYTES + room_bytes))
    }
}
