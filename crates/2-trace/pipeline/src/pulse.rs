//! Tells the catalog that this node is alive, how far it has linked and whom it cannot reach.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use reqpath_blobs::BUCKET;
use reqpath_catalog::{Command, Join, LEVEL, PULSE_INTERVAL, ProposeError, Pulse, Rejection, Standing};
use reqpath_platform::{NodeId, PressureGauge};
use reqpath_records::SECOND_NS;
use tokio::time::Instant;

use crate::Context;
use crate::exchange::Exchange;
use crate::lane::{Assembled, CurrentStay, Stay};

const PROBE_LIMIT: Duration = Duration::from_millis(400);
/// Copies of packs go before fragments, so on full links a long lead of the agents would starve the sealing.
const CONGESTED_LEAD_NS: i64 = 3 * SECOND_NS;
const LOAD_WINDOW: Duration = Duration::from_secs(2);

/// What the last window was like.
struct Load {
    since: Instant,
    times: [Duration; 4],
    busy_percent: u8,
    strain_percent: u8,
    gauge: PressureGauge,
}

impl Load {
    fn new(context: &Context) -> Self {
        let gauge = PressureGauge::default();
        Load { since: Instant::now(), times: Self::times(context), busy_percent: 0, strain_percent: 0, gauge }
    }

    fn times(context: &Context) -> [Duration; 4] {
        let [linking, assembling, encoding] = context.busy_times();
        [context.busy.linking_or_queued.total() / context.cores() as u32, linking, assembling, encoding]
    }

    /// Gives the parts of a standing that tell of it.
    fn measure(&mut self, context: &Context) -> Standing {
        let window = self.since.elapsed();
        if window >= LOAD_WINDOW {
            let before = std::mem::replace(&mut self.times, Self::times(context));
            let [queued, stages @ ..]: [u8; 4] =
                std::array::from_fn(|at| (100.0 * (self.times[at] - before[at]).div_duration_f64(window)) as u8);
            self.busy_percent = stages.into_iter().fold(0, u8::max);
            (self.since, self.strain_percent) = (Instant::now(), self.busy_percent.max(queued).min(100));
        }
        let memory = self.gauge.note(context.platform.machine.memory());
        Standing { busy_percent: self.busy_percent, strain_percent: self.strain_percent, memory, ..Standing::default() }
    }
}

pub(crate) async fn run(context: Arc<Context>, current: CurrentStay, address: String, url: String) {
    let mut load = Load::new(&context);
    loop {
        let (node, incarnation, stay) = (context.node, context.incarnation(), current.get());
        let mut cannot_reach = if stay.is_some() { context.exchange.cannot_reach() } else { probe(&context).await };
        cannot_reach.extend(context.blobs.store_write_fault().map(|_| BUCKET));
        let applied = *context.catalog.applied().borrow();
        let pulse = Pulse {
            node,
            incarnation,
            applied_index: applied.index,
            applied_ns: applied.time_ns,
            cannot_reach,
            work: stay.map(|stay| standing(&stay, load.measure(&context))),
        };
        let outcome = context.catalog.propose(Command::Pulse(pulse)).await;
        // The controller must not take it for a node of the release that it ran before.
        let is_mistaken =
            context.catalog.read(|state| state.settings.profile(node).is_some_and(|it| it.level != LEVEL));
        if matches!(outcome, Err(ProposeError::Rejected(Rejection::UnknownNode))) && !is_mistaken {
            let (address, url, cores) = (address.clone(), url.clone(), context.cores() as u32);
            // If this fails, the next pulse is turned away too.
            let _ = context
                .catalog
                .join(Join { node, incarnation, address, url, cores, level: reqpath_catalog::LEVEL })
                .await;
        }
        let _ = tokio::time::timeout(PULSE_INTERVAL, context.pulse_now.notified()).await;
    }
}

fn standing(Stay { main, express }: &Stay, load: Standing) -> Standing {
    let Assembled { view, horizon_ns, slowest_ns, .. } = *main.assembled.lock();
    let express = express.lock().as_ref().map(|lane| (lane.channel(), lane.flow.lock().pacing.clone()));
    let (exchange, is_filling) = (&main.context.exchange, main.context.exchange.is_filling());
    let takes_until_ns = match is_filling && main.sealing.is_backed_up() {
        true => Some(slowest_ns),
        false => exchange.is_congested().then_some(slowest_ns + CONGESTED_LEAD_NS),
    };
    let flow = main.flow.lock();
    let (throttled, pacing) = (flow.throttled.clone(), flow.pacing.clone());
    Standing {
        seat: main.seat,
        linked_ns: horizon_ns,
        view,
        is_filling,
        throttled,
        takes_until_ns,
        main: pacing,
        express,
        ..load
    }
}

/// A node with no seat tries each worker first, so that it does not stall them by rejoining too soon.
async fn probe(context: &Context) -> Vec<NodeId> {
    let workers: Vec<_> = context.catalog.read(|state| state.roster.workers().map(|(_, it)| it.clone()).collect());
    let probes = workers.iter().map(|peer| Exchange::probe(&*context.platform.network, peer, PROBE_LIMIT));
    let answers = join_all(probes).await;
    workers.iter().zip(answers).filter(|(_, answered)| !answered).map(|(peer, _)| peer.node).collect()
}
