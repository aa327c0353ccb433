//! Machines whose agents run under one host name.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use reqpath_records::{Batch, Instance, Name};
use reqpath_sim::{Mesh, TrueTrace};
use tokio::time::sleep;

use super::{Rig, Scenario};

/// All have the name of the first.
pub(super) struct NameClash(Vec<Name>);

impl NameClash {
    pub fn choose(mesh: &Mesh, scenario: &Scenario) -> Self {
        let random = &mut SmallRng::seed_from_u64(scenario.seed);
        NameClash(mesh.hosts().map(|host| host.name).choose_multiple(random, scenario.name_clash))
    }

    pub fn name(&self, machine: Name) -> Name {
        if self.0.contains(&machine) { self.0[0] } else { machine }
    }

    pub fn rename_truth(&self, truth: &mut [TrueTrace]) {
        truth.iter_mut().flat_map(|it| &mut it.spans).for_each(|it| self.rename(&mut it.record.span.instance));
    }

    pub fn rename_batch(&self, batch: &mut Batch) {
        batch.host = self.name(batch.host);
        let of_spans = batch.spans.iter_mut().chain(&mut batch.open).map(|span| &mut span.instance);
        let of_losses = batch.coverage.iter_mut().flat_map(|it| &mut it.losses).flat_map(|loss| &mut loss.instance);
        let of_processes = batch.processes.iter_mut().map(|process| &mut process.instance);
        of_spans.chain(of_losses).chain(of_processes).for_each(|instance| self.rename(instance));
    }

    fn rename(&self, instance: &mut Instance) {
        if self.0.contains(&instance.host()) {
            *instance = Instance::new(self.0[0], instance.service(), instance.name());
        }
    }
}

impl Rig {
    /// A third, if there is one, restarts meanwhile.
    pub(super) async fn cut_clashing_agent(&self, lasting: Duration) {
        let place = |name: &Name| self.fleet.agents.iter().position(|(machine, _)| machine.address == name.as_str());
        let places = Vec::from_iter(self.fleet.name_clash.0.iter().filter_map(place));
        let restart_third = async {
            sleep(lasting / 2).await;
            if let Some(&third) = places.get(2) {
                self.restart_agent(third, 0).await;
            }
        };
        futures::join!(self.cut_agent_for(places[1], lasting), restart_third);
    }
}
