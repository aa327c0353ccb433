//! Delays and counts, for the whole run and since the last look.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use async_trait::async_trait;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use reqpath_agent::{HttpTransport, Transport};
use reqpath_records::{Ack, Shipment};
use serde::{Deserialize, Serialize};

use crate::TrueClock;

/// In milliseconds, to three significant digits.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Quantiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Quantiles {
    fn of(microseconds: &Histogram<u64>) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| microseconds.value_at_quantile(quantile) as f64 / 1e3);
        Quantiles { count: microseconds.len(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// Keeps the longer of each pair, which the quantile of both together cannot exceed.
impl std::ops::AddAssign for Quantiles {
    fn add_assign(&mut self, other: Self) {
        *self = Quantiles {
            count: self.count + other.count,
            p50_ms: self.p50_ms.max(other.p50_ms),
            p99_ms: self.p99_ms.max(other.p99_ms),
            p999_ms: self.p999_ms.max(other.p999_ms),
            max_ms: self.max_ms.max(other.max_ms),
        }
    }
}

impl fmt::Display for Quantiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Quantiles { count, p50_ms, p99_ms, p999_ms, max_ms } = self;
        if *count == 0 {
            return f.write_str("none");
        }
        write!(f, "p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, p99.9 {p999_ms:.0} ms, most {max_ms:.0} ms, of {count}")
    }
}

/// The whole run's, then the recent ones.
pub struct Delays(Mutex<[Histogram<u64>; 2]>);

impl Default for Delays {
    fn default() -> Self {
        Delays(Mutex::new([(); 2].map(|()| Histogram::new(3).expect("three digits are allowed"))))
    }
}

impl Delays {
    pub fn add(&self, delay_ns: i64) {
        for histogram in self.0.lock().iter_mut() {
            histogram.record(delay_ns.max(0) as u64 / 1000).expect("the histogram grows as needed");
        }
    }

    pub fn total(&self) -> Quantiles {
        Quantiles::of(&self.0.lock()[0])
    }

    pub fn take_recent(&self) -> Quantiles {
        let recent = &mut self.0.lock()[1];
        let quantiles = Quantiles::of(recent);
        recent.reset();
        quantiles
    }
}

#[derive(Default)]
pub struct FeedMeters {
    /// Handed to shippers.
    pub spans: AtomicU64,
    /// From when a batch was due until it was in its spool: how far the generator is behind.
    pub generator: Delays,
    /// From the spool until the acknowledgement left the node.
    pub acknowledgement: Delays,
    /// The shortest round trip so far, and cluster time minus true time as it measured that.
    pub cluster_offset: Mutex<Option<(i64, i64)>>,
}

pub struct MeteredTransport {
    pub inner: HttpTransport,
    pub meters: Arc<FeedMeters>,
    pub clock: TrueClock,
}

#[async_trait]
impl Transport for MeteredTransport {
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String> {
        let sent_ns = self.clock.now_ns();
        let ack = self.inner.send(url, shipment).await?;
        let (out_ns, back_ns) = (ack.received_ns - sent_ns, self.clock.now_ns() - ack.replied_ns);
        let sample = (out_ns + back_ns, (out_ns - back_ns) / 2);
        let mut best = self.meters.cluster_offset.lock();
        *best = Some(best.map_or(sample, |best| best.min(sample)));
        drop(best);
        for batch in shipment.batches.iter().filter(|batch| batch.number < ack.next_number) {
            self.meters.acknowledgement.add(ack.replied_ns - batch.cut_ns);
        }
        Ok(ack)
    }
}
