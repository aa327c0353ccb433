//! Two releases whose commands and states differ, in one cluster.

use std::sync::Arc;

use reqpath_consensus::{Applied, Config, Replica, State};
use reqpath_platform::simulation::{Host, run};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::rig::{SECOND, noise};

#[derive(Default, Serialize, Deserialize)]
struct Older {
    sum: u64,
}

#[derive(Serialize, Deserialize)]
enum OlderCommand {
    Add { amount: u64 },
}

impl State for Older {
    type Command = OlderCommand;
    type Reply = u64;

    fn apply(&mut self, _: Applied, OlderCommand::Add { amount }: OlderCommand) -> u64 {
        self.sum += amount;
        self.sum
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Newer {
    #[serde(default)]
    doublings: u32,
    sum: u64,
}

#[derive(Serialize, Deserialize)]
enum NewerCommand {
    Double,
    Add {
        #[serde(default)]
        note: bytes::Bytes,
        amount: u64,
    },
}

impl State for Newer {
    type Command = NewerCommand;
    type Reply = u64;
    const LEVEL: u32 = 1;

    fn apply(&mut self, _: Applied, command: NewerCommand) -> u64 {
        match command {
            NewerCommand::Double => (self.sum, self.doublings) = (2 * self.sum, self.doublings + 1),
            NewerCommand::Add { amount, .. } => self.sum += amount,
        }
        self.sum
    }
}

fn start<S: State>(hosts: &[Arc<Host>], node: usize) -> Replica<S> {
    let (process, platform) = hosts[node].boot();
    let founders = hosts.iter().map(|host| host.address.clone()).collect();
    process.enter(|| {
        Replica::open(platform, Config { address: hosts[node].address.clone(), founders, ..Config::default() })
    })
}

#[test]
fn two_releases_work_together_and_an_unknown_command_only_makes_a_node_wait_for_its_upgrade() {
    run(1, async |world| {
        let hosts = ["a", "b", "c"].map(|address| world.host(address));
        let [first, _, older] = [0, 1, 2].map(|node| start::<Older>(&hosts, node));
        first.found_when_possible(|| true).await;
        sleep(5 * SECOND).await;
        assert_eq!(older.propose(OlderCommand::Add { amount: 1 }).await, Ok(1));
        for node in [0, 1] {
            let newer = start::<Newer>(&hosts, node);
            sleep(5 * SECOND).await;
            // Large enough for a snapshot.
            newer.propose(NewerCommand::Add { note: noise(300_000), amount: 1 }).await.unwrap();
            assert_eq!(older.propose(OlderCommand::Add { amount: 1 }).await, Ok(3 + 2 * node as u64));
        }
        let newer = start::<Newer>(&hosts, 1);
        sleep(5 * SECOND).await;
        if newer.leader() == Some(older.id()) {
            hosts[2].process().pause();
            sleep(3 * SECOND).await;
            hosts[2].process().resume();
        }
        assert_eq!(newer.propose(NewerCommand::Double).await, Ok(10));
        sleep(5 * SECOND).await;
        assert!(older.readiness().unwrap_err().contains("must be upgraded"));
        assert_eq!(older.read(|state| state.sum), 5);
        assert_eq!(newer.told_level(older.id()), Some(0));

        let upgraded = start::<Newer>(&hosts, 2);
        sleep(5 * SECOND).await;
        assert_eq!(upgraded.propose(NewerCommand::Add { note: noise(0), amount: 1 }).await, Ok(11));
        assert_eq!(upgraded.id(), older.id());
        assert_eq!(newer.told_level(older.id()), Some(1));
    });
}

#[test]
fn a_node_that_starts_with_too_old_a_release_says_so() {
    for (seed, has_its_disk) in [(1, true), (2, true), (3, false), (4, false)] {
        run(seed, async |world| {
            let hosts = ["a", "b", "c"].map(|address| world.host(address));
            let [first, _, left] = [0, 1, 2].map(|node| start::<Newer>(&hosts, node));
            first.found_when_possible(|| true).await;
            sleep(5 * SECOND).await;
            let id = left.id();
            hosts[2].process().kill();
            sleep(3 * SECOND).await;
            first.propose(NewerCommand::Double).await.unwrap();
            if !has_its_disk {
                hosts[2].disk.restore(Default::default());
            }
            let older = start::<Older>(&hosts, 2);
            for _ in 0..3 {
                sleep(10 * SECOND).await;
                let reason = older.readiness().unwrap_err();
                assert!(reason.contains("must be upgraded"), "{reason}");
            }
            assert!(!has_its_disk || first.told_level(id) == Some(0));

            let upgraded = start::<Newer>(&hosts, 2);
            sleep(5 * SECOND).await;
            assert_eq!(upgraded.propose(NewerCommand::Add { note: noise(0), amount: 1 }).await, Ok(1));
        });
    }
}
