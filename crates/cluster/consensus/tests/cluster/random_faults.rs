//! Faults drawn from a seed, several at once. Half are aimed at the leader.
//!
//! Any number of nodes may crash, pause, stall or be cut off together. One disk in each round may forget, since
//! nothing can keep a command that is lost from every disk that had it.

use std::time::Duration;

use rayon::prelude::*;
use reqpath_platform::simulation::{DiskImage, run};
use tokio::time::sleep;

use crate::rig::{Rig, SECOND};

const ROUNDS: usize = 3;
const FAULTS_PER_ROUND: usize = 6;

struct Storm {
    rig: Rig,
    old_disks: Vec<Vec<DiskImage>>,
    may_forget: bool,
    /// Processes end in place of machines, so high-water marks outlast them.
    keeps_power: bool,
}

impl Storm {
    fn keep_copies(&mut self) {
        self.rig.hosts.iter().zip(&mut self.old_disks).for_each(|(host, copies)| copies.push(host.disk.image()));
    }

    fn stop(&mut self, node: usize) {
        if self.keeps_power {
            self.rig.hosts[node].process().kill();
            self.rig.replicas.remove(&node);
        } else {
            self.rig.stop(node);
        }
    }

    fn injected_fault(&mut self) {
        let (rng, nodes) = (self.rig.world.rng.clone(), self.rig.hosts.len());
        let node = self.rig.leader().filter(|_| rng.chance(0.5)).unwrap_or_else(|| rng.below(nodes));
        let host = self.rig.hosts[node].clone();
        match rng.below(16) {
            0 => self.stop(node),
            1 => self.rig.start(node),
            2 => {
                self.stop(node);
                self.rig.start(node);
            }
            3 => (0..nodes).for_each(|node| self.stop(node)),
            4 => host.process().pause(),
            5 => host.disk.stall(rng.duration(SECOND..=5 * SECOND)),
            6 => host.disk.set_full(true),
            7 => host.disk.set_failing(true),
            8 => self.mend(),
            9..=11 if self.may_forget && nodes >= 3 => self.forget(node),
            _ => self.harm_network(node),
        }
    }

    fn harm_network(&self, node: usize) {
        let Rig { world, hosts, .. } = &self.rig;
        let (here, there) = (&hosts[node].address, &hosts[world.rng.below(hosts.len())].address);
        match world.rng.below(8) {
            0 | 1 => self.rig.isolate(node),
            2 => world.network.cut(here, there),
            3 => world.network.cut_one_way(there, here),
            4 => world.network.flap(here, there, world.rng.duration(SECOND / 10..=2 * SECOND)),
            5 => world.network.set_loss(0.1),
            6 => world.network.slow_down(here, world.rng.duration(SECOND / 20..=SECOND / 2)),
            _ => world.network.set_delay(Duration::ZERO..=world.rng.duration(SECOND / 100..=SECOND / 2)),
        }
    }

    fn forget(&mut self, node: usize) {
        self.may_forget = false;
        self.stop(node);
        let (rng, disk, copies) = (&self.rig.world.rng, &self.rig.hosts[node].disk, &self.old_disks[node]);
        let paths = disk.paths();
        match rng.below(6) {
            0 => disk.restore(DiskImage::default()),
            1 => disk.corrupt(&paths[rng.below(paths.len())]),
            2 => disk.truncate(&paths[rng.below(paths.len())]),
            _ => disk.restore(copies[rng.below(copies.len())].clone()),
        }
        self.rig.start(node);
    }

    fn mend(&mut self) {
        self.rig.world.network.heal();
        for (node, host) in self.rig.hosts.clone().iter().enumerate() {
            host.disk.set_full(false);
            host.disk.set_failing(false);
            host.process().resume();
            if !host.process().is_alive() {
                self.rig.start(node);
            }
        }
    }

    async fn round(&mut self) {
        self.may_forget = true;
        for _ in 0..FAULTS_PER_ROUND {
            self.keep_copies();
            self.injected_fault();
            let rng = &self.rig.world.rng;
            sleep(rng.duration(Duration::ZERO..=[SECOND / 20, SECOND, 3 * SECOND, 12 * SECOND][rng.below(4)])).await;
        }
        self.mend();
        self.rig.settle().await;
        let voters = [0, 1, 2, 3, 3, 5, 5][self.rig.hosts.len()];
        self.rig.wait_until("full set of voters", 20 * SECOND, async |rig| rig.ids(0, true).len() == voters).await;
    }
}

/// Returns the final list.
fn weather(seed: u64, keeps_power: bool) -> Vec<u64> {
    run(seed, async |world| {
        let nodes = [1, 2, 3, 3, 3, 3, 4, 5, 6][world.rng.below(9)];
        let mut storm = Storm {
            rig: Rig::stopped(world, nodes),
            old_disks: vec![Vec::new(); nodes],
            may_forget: false,
            keeps_power,
        };
        storm.mend();
        for _ in 0..10 {
            sleep(SECOND / 20).await;
            storm.keep_copies();
        }
        storm.rig.settle().await;
        for _ in 0..ROUNDS {
            storm.round().await;
        }
        storm.rig.replicas[&0].read(|list| list.values.clone())
    })
}

fn survive(seeds: std::ops::Range<u64>, keeps_power: bool) {
    let failed = seeds.into_par_iter().filter(|seed| std::panic::catch_unwind(|| weather(*seed, keeps_power)).is_err());
    assert_eq!(failed.collect::<Vec<_>>(), [0; 0], "these seeds failed");
}

#[test]
fn no_acknowledged_command_is_lost_and_no_read_goes_back() {
    survive(0..200, false);
}

#[test]
fn the_same_holds_on_machines_that_stay_up() {
    survive(20_000..20_060, true);
}

#[test]
#[ignore = "takes minutes"]
fn the_same_holds_for_ten_thousand_seeds() {
    survive(200..10_200, false);
    survive(20_060..22_000, true);
}

#[test]
fn a_seed_replays_exactly() {
    (0..5).for_each(|seed| assert!(weather(seed, false) == weather(seed, false)));
}
