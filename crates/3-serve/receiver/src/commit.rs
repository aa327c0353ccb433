//! Makes spans durable. The requests that come within a short time share one parcel and one commit.

use std::sync::Arc;
use std::time::Duration;

use reqpath_catalog::{Command, Parcel, ParcelCommand};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::{Contents, Receiver, parcel};

/// So a node adds at most five entries a second to the catalog's log. SDKs send in the background, and wait for 10 s.
const GATHER_FOR: Duration = Duration::from_millis(200);
/// Over twice as many as there are while merging keeps up.
const PARCELS_MAX: usize = 16_384;
/// A request waits for so many before a node that is behind refuses it.
const STALE_HEARTBEATS: usize = 5;

pub(crate) struct Waiting {
    contents: Contents,
    outcome: oneshot::Sender<Result<(), String>>,
}

impl Receiver {
    /// Returns once the spans are durable. After an error they may be stored all the same, and doubles are left out on reading.
    pub async fn store(&self, contents: Contents) -> Result<(), String> {
        if contents.spans == 0 {
            return Ok(());
        } else if !self.catalog.has_fifth_level() {
            return Err("OTLP is received once the upgrade is finished: run `reqpath cluster finish-upgrade`".into());
        } else if let Some(cause) = self.lasting_staleness().await {
            return Err(format!("this node cannot commit: {cause}"));
        } else if self.catalog.read(|state| state.parcels.all().len()) >= PARCELS_MAX {
            return Err("the spans that came earlier are still being merged".into());
        }
        let room = self.waiting_bytes.try_acquire_many(contents.bytes as u32);
        // It is given back once the spans are gone, and their sender may leave sooner.
        room.map_err(|_| "too many spans are waiting to be stored")?.forget();
        let ((outcome, committed), stopping) = (oneshot::channel(), "the node is stopping");
        self.waiting.send(Waiting { contents, outcome }).map_err(|_| stopping)?;
        committed.await.map_err(|_| stopping)?
    }

    /// After a step of the clock, the catalog looks stale until the next heartbeat.
    async fn lasting_staleness(&self) -> Option<String> {
        for _ in 0..STALE_HEARTBEATS {
            self.catalog.staleness()?;
            sleep(reqpath_catalog::HEARTBEAT_INTERVAL).await;
        }
        self.catalog.staleness()
    }

    pub(crate) async fn keep_committing(self: Arc<Self>, mut arrivals: mpsc::UnboundedReceiver<Waiting>) {
        while let Some(first) = arrivals.recv().await {
            sleep(GATHER_FOR).await;
            let (mut all, mut outcomes, mut bytes) = (Contents::default(), Vec::new(), 0);
            let mut memory = Vec::new();
            for Waiting { mut contents, outcome } in
                [first].into_iter().chain(std::iter::from_fn(|| arrivals.try_recv().ok()))
            {
                bytes += contents.bytes;
                memory.push(std::mem::take(&mut contents.memory));
                all.absorb(contents);
                outcomes.push(outcome);
            }
            let committed = self.commit(all).await;
            drop(memory);
            self.waiting_bytes.add_permits(bytes);
            outcomes.into_iter().for_each(|outcome| _ = outcome.send(committed.clone()));
        }
    }

    async fn commit(&self, Contents { traces, roots, start_ns, spans, .. }: Contents) -> Result<(), String> {
        let encoded = self.platform.machine.compute_in_background(|| parcel::encode([traces, roots])).await;
        let blob = self.blobs.put(vec![encoded.bytes]).await.map_err(|cause| cause.to_string())?;
        let parcel = Parcel { head_bytes: encoded.head_bytes, spans, start_ns, ..Parcel::default() };
        let command = Command::Parcels(ParcelCommand::Add(blob, parcel));
        self.catalog.propose(command).await.map(drop).map_err(|cause| cause.to_string())
    }
}
