//! A leader whose links keep dropping for a moment is never silent for long enough to be voted out, yet commits
//! little. So it keeps trying the other voters, and after losing its majority it hands over as soon as it can.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqpath_platform::NodeId;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::messages::{Request, Standing};
use crate::node::Node;

const PROBE_INTERVAL: Duration = Duration::from_millis(90);
const PROBE_LIMIT: Duration = Duration::from_millis(250);
/// One lapse is a lost packet.
const LAPSES_MIN: usize = 2;
const LAPSE_MEMORY: Duration = Duration::from_secs(2);

enum Probe {
    /// Too few voters answered.
    Lapse,
    /// With the voter that is best placed to lead, if any reaches a majority promptly.
    Majority(Option<NodeId>),
}

impl Node {
    pub async fn watch_for_lapses(self: Arc<Self>) {
        let (mut ticks, mut probes, mut lapses) = (interval(PROBE_INTERVAL), FuturesUnordered::new(), Vec::new());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let probe = tokio::select! {
                biased;
                due = ticks.tick() => {
                    // Answers that came while this thread was held up would look late.
                    if due.elapsed() > PROBE_INTERVAL {
                        probes.clear();
                    }
                    probes.push(self.probe_voters());
                    continue;
                }
                Some(probe) = probes.next() => probe,
            };
            lapses.retain(|at: &Instant| at.elapsed() < LAPSE_MEMORY);
            match probe {
                None => lapses.clear(),
                Some(Probe::Lapse) => lapses.push(Instant::now()),
                Some(Probe::Majority(Some(successor)))
                    if lapses.len() >= LAPSES_MIN && self.may_step_aside_for_speed() =>
                {
                    lapses.clear();
                    if let Ok(session) = self.session() {
                        tracing::info!(%successor, "handing over the catalog's leadership, as links keep dropping");
                        session.step_aside(&self, successor).await;
                    }
                }
                Some(Probe::Majority(_)) => {}
            }
        }
    }

    /// `None` unless this node leads voters that could do without it.
    async fn probe_voters(self: &Arc<Self>) -> Option<Probe> {
        let session = self.session().ok().filter(|session| session.raft.is_leader())?;
        let membership = session.membership();
        let voters = Some(membership.voter_ids().count()).filter(|&voters| voters >= 3)?;
        let ask = async |id| {
            let (address, request) =
                (self.address_of(id, membership.get_node(&id)?), Request::Standing { with_history: false });
            Some((id, self.ask::<Standing>(&address, Some(id), request, PROBE_LIMIT).await.ok()?))
        };
        let asks: FuturesUnordered<_> =
            membership.voter_ids().filter(|&id| id != session.identity.id).map(ask).collect();
        let answers: Vec<_> = asks.filter_map(std::future::ready).take(voters / 2).collect().await;
        if answers.len() < voters / 2 {
            return Some(Probe::Lapse);
        }
        let able = answers
            .iter()
            .filter(|(_, peer)| peer.is_fit && !peer.is_witness && peer.reach.answered_promptly > voters / 2);
        Some(Probe::Majority(able.max_by_key(|(_, peer)| peer.last_index).map(|&(id, _)| id)))
    }
}
