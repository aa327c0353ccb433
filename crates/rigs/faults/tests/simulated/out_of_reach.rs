//! Half of six nodes stop answering, and with them every copy of some blobs that are needed for linking.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqpath_faults::simulated::{Rig, SECOND, Scenario, Server};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{WARM, lasting, survive_with};

/// Returns the reasons that traces were given.
fn pause_half_for(pause: Duration, seed: u64) -> BTreeSet<String> {
    let wait = async |rig: &Rig| {
        let resumes_at = Instant::now() + pause;
        sleep(6 * SECOND).await;
        let status = rig.cluster.leader().context("no leader")?.partial_status().await?;
        ensure!(status.storage.blobs_unreachable > 0, "all blobs are in reach");
        sleep_until(resumes_at).await;
        Ok(())
    };
    pause_half_while(wait, pause, seed)
}

fn pause_half_while(
    watch: impl AsyncFnOnce(&Rig) -> Result<()> + Send,
    pause: Duration,
    seed: u64,
) -> BTreeSet<String> {
    let scenario = Scenario { nodes: 6, ..lasting(2 * WARM + pause, seed) };
    let (_, history) = survive_with(&scenario, async |rig: &Rig| {
        sleep(WARM).await;
        let leader = rig.cluster.leader().and_then(Server::catalog).context("no leader")?;
        let mut members = leader.members().to_vec();
        // The catalog keeps its majority.
        members.sort_by_key(|member| (member.voter, member.id == leader.id()));
        let is_chosen = |server: &&Server| members[..3].iter().any(|member| member.address == server.host.address);
        let paused = Vec::from_iter(rig.cluster.servers.iter().filter(is_chosen).map(|server| server.host.process()));
        paused.iter().for_each(|process| process.pause());
        watch(rig).await?;
        paused.iter().for_each(|process| process.resume());
        Ok(())
    });
    history.traces().iter().flat_map(|trace| &trace.reasons).map(|reason| reason.code.to_string()).collect()
}

#[test]
fn blobs_that_are_out_of_reach_for_a_while_make_traces_late_and_not_broken() {
    for seed in 81..84 {
        let reasons = pause_half_for(20 * SECOND, seed);
        assert!(
            ["agent_silent", "agent_late", "out_of_reach", "queued"].iter().all(|&it| !reasons.contains(it)),
            "{reasons:?}"
        );
    }
}

#[test]
fn no_agent_is_blamed_for_blobs_that_stay_out_of_reach() {
    let loses_reach = |seed| {
        let reasons = pause_half_for(150 * SECOND, seed);
        assert!(!reasons.contains("agent_silent") && !reasons.contains("agent_late"), "{reasons:?}");
        // No trace is late if every blob that linking needs has a copy in reach, as in one run of eight.
        let (is_held_up, lacks_hosts) = (reasons.contains("late"), reasons.contains("out_of_reach"));
        // A checkpoint that was waited for in vain may hold no host. Traces are then late, but none is split.
        let is_split = ["sealed_apart", "caller_apart", "queued"].iter().any(|code| reasons.contains(*code));
        assert!(if lacks_hosts { is_held_up } else { !(is_held_up && is_split) }, "{reasons:?}");
        lacks_hosts
    };
    assert!((84..88).any(loses_reach));
}

#[test]
fn the_status_answers_within_its_routes_limit_while_blobs_are_out_of_reach() {
    let mut unaccounted = 0;
    for seed in 81..84 {
        let watch = async |rig: &Rig| {
            let leader = rig.cluster.leader().context("no leader")?;
            sleep(6 * SECOND).await;
            for _ in 0..6 {
                let status = timeout(4 * SECOND, leader.partial_status()).await.context("no status")??;
                ensure!(status.storage.blobs_unreachable > 0, "all blobs are in reach");
                unaccounted += status.unaccounted_hosts.len();
                sleep(2 * SECOND).await;
            }
            Ok(())
        };
        pause_half_while(watch, 30 * SECOND, seed);
    }
    assert!(unaccounted > 0, "no host's state ever waited for a blob");
}

/// A request of 23 s comes just after its call, which gave up at its start, has been forgotten.
#[test]
fn a_long_request_that_was_out_of_reach_does_not_deny_its_call() {
    pause_half_for(150 * SECOND, 89);
}
