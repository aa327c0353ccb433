//! Tells the catalog that this node is alive, how far it has linked and whom it cannot reach.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use reqpath_catalog::{Command, Join, PULSE_INTERVAL, ProposeError, Pulse, Rejection};
use reqpath_platform::NodeId;
use tokio::time::Instant;

use crate::Context;
use crate::exchange::Exchange;

const PROBE_LIMIT: Duration = Duration::from_millis(400);
const LOAD_WINDOW: Duration = Duration::from_secs(2);

/// The share of the last window in which the busiest stage was computing.
struct Load {
    since: Instant,
    busy_times: [Duration; 3],
    percent: u8,
}

impl Load {
    fn measure(&mut self, context: &Context) -> u8 {
        let (window, busy_times) = (self.since.elapsed(), context.busy_times());
        if window >= LOAD_WINDOW {
            let busiest = busy_times.iter().zip(self.busy_times).map(|(&now, before)| now - before).max();
            let percent = (100.0 * busiest.unwrap_or_default().div_duration_f64(window)) as u8;
            *self = Load { since: Instant::now(), busy_times, percent };
        }
        self.percent
    }
}

pub(crate) async fn run(context: Arc<Context>, join: Join) {
    let mut load = Load { since: Instant::now(), busy_times: context.busy_times(), percent: 0 };
    loop {
        let cannot_reach = unreachable_workers(&context).await;
        let (applied, progress) = (*context.catalog.applied().borrow(), *context.progress.lock());
        let pulse = Pulse {
            node: context.node,
            incarnation: context.incarnation,
            applied_index: applied.index,
            applied_ns: applied.time_ns,
            view: progress.view,
            linked_ns: progress.linked_ns,
            busy_percent: load.measure(&context),
            cannot_reach,
        };
        let outcome = context.catalog.propose(Command::Pulse(pulse)).await;
        if matches!(outcome, Err(ProposeError::Rejected(Rejection::UnknownNode))) {
            // If this fails, the next pulse is turned away too.
            let _ = context.catalog.propose(Command::Join(join.clone())).await;
        }
        let _ = tokio::time::timeout(PULSE_INTERVAL, context.pulse_now.notified()).await;
    }
}

/// A node outside the view tries each worker first, so that it does not stall them by rejoining too soon.
async fn unreachable_workers(context: &Context) -> Vec<NodeId> {
    let view = context.catalog.read(|state| state.roster.view().clone());
    if context.is_worker(&view) {
        return context.exchange.cannot_reach();
    }
    let probes = view.workers.iter().map(|peer| Exchange::probe(&*context.platform.network, peer, PROBE_LIMIT));
    let answers = join_all(probes).await;
    view.workers.iter().zip(answers).filter(|(_, answered)| !answered).map(|(peer, _)| peer.node).collect()
}
