//! Tells the catalog that this node is alive, how far it has linked and whom it cannot reach.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use reqpath_blobs::BUCKET;
use reqpath_catalog::{
    Command, HEARTBEAT_INTERVAL, Heartbeat, Join, LEVEL, ProposeError, Rejection, SHORT_LEAD_NS, Standing,
};
use reqpath_platform::{NodeId, Pressure, PressureGauge, StealGauge};
use tokio::time::Instant;

use crate::Context;
use crate::exchange::Exchange;
use crate::pipeline::{Assembled, CurrentLease, Lease, Pipeline};

const PROBE_LIMIT: Duration = Duration::from_millis(400);
const LOAD_WINDOW: Duration = Duration::from_secs(2);
/// Waiting spans leave together, and gather at their roots' worker. So it must have room for several times its own.
const FREE_BYTES_PER_WAITING_SPAN: u64 = 1536;

/// What the last window was like.
struct Load {
    since: Instant,
    busy_times: [Duration; 3],
    busy_percent: u8,
    stolen_percent: u8,
    steal: StealGauge,
    pressure: PressureGauge,
}

impl Load {
    fn new(context: &Context) -> Self {
        let (steal, pressure) = (StealGauge::new(context.platform.machine.processor_time()), PressureGauge::default());
        Load {
            since: Instant::now(),
            busy_times: context.busy_times(),
            busy_percent: 0,
            stolen_percent: 0,
            steal,
            pressure,
        }
    }

    /// Gives the parts of a standing that tell of the load.
    fn measure(&mut self, context: &Context, main: &Pipeline) -> Standing {
        let (window, busy_times, machine) = (self.since.elapsed(), context.busy_times(), &context.platform.machine);
        if window >= LOAD_WINDOW {
            let busiest = busy_times.iter().zip(self.busy_times).map(|(&now, before)| now - before).max();
            self.busy_percent = (100.0 * busiest.unwrap_or_default().div_duration_f64(window)) as u8;
            self.stolen_percent = self.steal.note(machine.processor_time());
            (self.since, self.busy_times) = (Instant::now(), busy_times);
        }
        let Load { busy_percent, stolen_percent, .. } = *self;
        let (reading, Assembled { held_spans, stubs, .. }) = (machine.memory(), &*main.assembled.lock());
        let memory = match self.pressure.note(reading, held_spans + stubs) {
            _ if reading.is_tight() && *held_spans > reading.free_bytes() / FREE_BYTES_PER_WAITING_SPAN => {
                Pressure::Exhausted
            }
            pressure => pressure,
        };
        Standing { busy_percent, stolen_percent, memory, room_bytes: context.blobs.room_bytes(), ..Standing::default() }
    }
}

pub(crate) async fn run(context: Arc<Context>, current: CurrentLease, address: String, url: String) {
    let mut load = Load::new(&context);
    loop {
        let (node, incarnation, lease) = (context.node, context.incarnation(), current.get());
        let mut cannot_reach = if lease.is_some() { context.exchange.cannot_reach() } else { probe(&context).await };
        cannot_reach.extend(context.blobs.store_write_fault().map(|_| BUCKET));
        let applied = *context.catalog.applied().borrow();
        let heartbeat = Heartbeat {
            node,
            incarnation,
            applied_index: applied.index,
            applied_ns: applied.time_ns,
            cannot_reach,
            refuses_copies: context.blobs.refuses_copies(),
            work: lease.map(|lease| standing(&lease, load.measure(&context, &lease.main))),
        };
        let outcome = context.catalog.propose(Command::Heartbeat(heartbeat)).await;
        // The controller must not take it for a node of the release that it ran before.
        let is_mistaken =
            context.catalog.read(|state| state.settings.profile(node).is_some_and(|it| it.level != LEVEL));
        if matches!(outcome, Err(ProposeError::Rejected(Rejection::UnknownNode))) && !is_mistaken {
            let (address, url, cores) = (address.clone(), url.clone(), context.cores() as u32);
            // If this fails, the next heartbeat is turned away too.
            let _ = context
                .catalog
                .join(Join { node, incarnation, address, url, cores, level: reqpath_catalog::LEVEL })
                .await;
        }
        let _ = tokio::time::timeout(HEARTBEAT_INTERVAL, context.send_heartbeat_now.notified()).await;
    }
}

fn standing(Lease { main, live_pipeline, .. }: &Lease, load: Standing) -> Standing {
    let Assembled { view, horizon_ns, slowest_ns, .. } = *main.assembled.lock();
    let live_pipeline =
        live_pipeline.lock().as_ref().map(|pipeline| (pipeline.channel(), pipeline.flow.lock().pacing.clone()));
    let (exchange, is_filling) = (&main.context.exchange, main.context.exchange.is_filling());
    let takes_until_ns = match is_filling && main.sealing.is_backed_up() {
        true => Some(slowest_ns),
        // Copies of log objects go before fragments, so a long lead of the agents would starve the sealing.
        false => exchange.is_congested().then_some(slowest_ns + SHORT_LEAD_NS),
    };
    let flow = main.flow.lock();
    let (throttled, pacing) = (flow.throttled.clone(), flow.pacing.clone());
    Standing {
        worker_id: main.worker_id,
        linked_ns: horizon_ns,
        view,
        is_filling,
        throttled,
        takes_until_ns,
        main: pacing,
        live_pipeline,
        ..load
    }
}

/// A node with no worker tries each worker first, so that it does not stall them by rejoining too soon.
async fn probe(context: &Context) -> Vec<NodeId> {
    let workers: Vec<_> = context.catalog.read(|state| state.roster.workers().map(|(_, it)| it.clone()).collect());
    let probes = workers.iter().map(|peer| Exchange::probe(&*context.platform.network, peer, PROBE_LIMIT));
    let answers = join_all(probes).await;
    workers.iter().zip(answers).filter(|(_, answered)| !answered).map(|(peer, _)| peer.node).collect()
}
