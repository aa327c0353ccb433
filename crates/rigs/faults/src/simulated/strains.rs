//! The faults that break nothing, and leave work waiting: in a connection, on a node, in log objects or in spools.

use std::time::Duration;

use reqpath_records::Name;
use tokio::time::sleep;

use super::faults::{during, switch};
use super::{Rig, SECOND, Server};

const MILLISECOND: Duration = Duration::from_millis(1);
const MEASURING_TIME: Duration = Duration::from_secs(3);

impl Rig {
    /// The connection is slow at first, so that its sender has learned to be patient.
    pub(super) async fn stall_at_a_loss(&self, victim: &Server, lasting: Duration) {
        let (rng, mut others) = (&self.world.rng, self.cluster.in_service());
        others.retain(|other| !std::ptr::eq(*other, victim));
        let first = rng.below(others.len().max(1));
        others.rotate_left(first);
        let [sender, receiver, ..] = others[..] else { return };
        let stall = |delay| sender.dials.lock().stall = Some((receiver.host.address.clone(), delay));
        stall(750 * MILLISECOND);
        sleep(1200 * MILLISECOND).await;
        stall(rng.duration(SECOND..=4 * SECOND));
        let stalled = during(2 * SECOND, || (), || sender.dials.lock().stall = None);
        futures::join!(stalled, during(lasting, || victim.kill(), || victim.release()));
    }

    pub(super) async fn slow_down_across_zones(&self, target: &Server, lasting: Duration) {
        let one_way = self.world.rng.duration(10 * MILLISECOND..=40 * MILLISECOND);
        target.slow_compute(self.world.rng.duration(SECOND / 5..=2 * SECOND));
        self.cluster.harm_network(lasting, move |network| network.set_delay(one_way..=one_way + MILLISECOND)).await;
        target.slow_compute(Duration::ZERO);
    }

    /// To this share of what each has been given, or to one that is drawn.
    pub async fn starve_processors(&self, share: Option<f64>, lasting: Duration) {
        let capacities = || self.cluster.servers.iter().map(|server| &server.host.capacity);
        let before = Vec::from_iter(capacities().map(|capacity| capacity.usage().processed));
        sleep(MEASURING_TIME).await;
        let share = share.unwrap_or_else(|| 0.5 + self.world.rng.below(5) as f64 / 10.0);
        for (capacity, before) in capacities().zip(before) {
            let work_per_second = (capacity.usage().processed - before) as f64 / MEASURING_TIME.as_secs_f64();
            capacity.limit_processor(Some(share * work_per_second.max(1e5)));
        }
        sleep(lasting).await;
        capacities().for_each(|capacity| capacity.limit_processor(None));
    }

    /// Measures for some seconds how much each node links, and then lets it link only this share of that.
    pub async fn starve_linkers(&self, share: f64, lasting: Duration) {
        let all_dials = || self.cluster.servers.iter().map(|server| server.dials.lock());
        all_dials().for_each(|mut dials| dials.spans_linked = 0);
        sleep(MEASURING_TIME).await;
        for mut dials in all_dials() {
            dials.time_to_link_a_span = MEASURING_TIME.div_f64(share * dials.spans_linked.max(100) as f64);
        }
        sleep(lasting).await;
        all_dials().for_each(|mut dials| dials.time_to_link_a_span = Duration::ZERO);
    }

    pub(super) async fn cut_fleet(&self, lasting: Duration) {
        let step = [1, 1, 2, 3][self.world.rng.below(4)];
        let cut = self.fleet.agents.iter().step_by(step).map(|(host, _)| {
            let lasting = lasting + self.world.rng.duration(Duration::ZERO..=2 * SECOND);
            switch(lasting, |on| self.fleet.uplink.set_host_cut(Name::new(&host.address), on))
        });
        futures::future::join_all(cut).await;
    }
}
