//! Fetches what a host's owner needs to tell whether old batches are repeats, so that it is in their log object.

use std::time::Duration;

use parking_lot::Mutex;
use reqpath_catalog::{Catalog, Fingerprints, Recall};
use reqpath_platform::{Network, Service};
use reqpath_records::{EncodedBatch, Name, SECOND_NS, Shipment, StreamId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Half of what a host state remembers.
const REMEMBERED_NS: i64 = 60 * SECOND_NS;
/// Longer than the owner waits for the others, and shorter than an agent waits for this node.
const ANSWER_LIMIT: Duration = Duration::from_millis(900);
/// So that an ordinary backlog costs few questions.
const EMPTY_ANSWER_LASTS: Duration = Duration::from_secs(20);

pub(crate) struct Recaller {
    /// Since that moment: the streams for which there was nothing to recall, from which number on.
    empty: Mutex<(Instant, Numbers)>,
}

type Numbers = FxHashMap<(Name, StreamId), u64>;

impl Recaller {
    pub fn new() -> Self {
        Recaller { empty: Mutex::new((Instant::now(), Numbers::default())) }
    }

    /// Without an answer the shipment is taken all the same, and the owner counts what it cannot verify.
    pub async fn recall(
        &self,
        network: &dyn Network,
        catalog: &Catalog,
        shipment: &Shipment,
    ) -> Option<Vec<Fingerprints>> {
        let Shipment { host, stream, ref batches, .. } = *shipment;
        let is_old = |batch: &&EncodedBatch| batch.cluster_cut_ns() < catalog.now_ns() - REMEMBERED_NS;
        let first = batches.first().filter(is_old)?.number;
        if self.is_empty(host, stream, first) {
            return None;
        }
        let [owner, own] = catalog.read(|state| {
            let owner = state.roster.worker(state.host_partitions.of_host(host).owner).map(|it| it.address.clone());
            [owner, state.roster.nodes().get(&catalog.id()).map(|it| it.address.clone())]
        });
        let is_suspect = batches.iter().all(|it| is_old(&it))
            && batches.iter().map(|it| u64::from(it.spans)).sum::<u64>() == shipment.report.in_flight;
        let numbers = first..first.saturating_add(batches.len() as u64);
        let recall = Recall::OfStream { host, stream, numbers, is_suspect };
        let mut answer = None;
        for address in [owner, own.filter(|_| is_suspect)].into_iter().flatten() {
            if answer.is_none() {
                answer = network.ask::<_, Vec<_>>(&address, Service::Fingerprints, &recall, ANSWER_LIMIT).await.ok();
            }
        }
        let found = answer.filter(|found| !found.is_empty());
        if found.is_none() {
            self.empty.lock().1.insert((host, stream), first);
        }
        found
    }

    fn is_empty(&self, host: Name, stream: StreamId, number: u64) -> bool {
        let (since, streams) = &mut *self.empty.lock();
        if since.elapsed() > EMPTY_ANSWER_LASTS {
            (*since, *streams) = (Instant::now(), Numbers::default());
        }
        streams.get(&(host, stream)).is_some_and(|&from| from <= number)
    }
}
