//! Every copy of one blob is lost, while many spans of other blobs are pending.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqpath_blobs::BlobId;
use reqpath_catalog::{Arrival, IngestLogItem, Start, State};
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Mishap, Rig, SECOND, eventually};
use reqpath_node::operator::Order;
use reqpath_platform::Disk;
use reqpath_records::status::Ledger;
use reqpath_records::{Name, SECOND_NS, Shipment};
use reqpath_sim::Workload;
use tokio::time::sleep;

use crate::{WARM, closing_ledger, lasting, prompt, survive_with};

const OF_ANY_LOSS: [&str; 2] = ["acknowledged spans are in no trace", "the ledger lacks acknowledged spans"];

/// The file of the newest log object that has any spans, and their number.
async fn newest_log_object(rig: &Rig) -> Result<(String, u64)> {
    let server = rig.cluster.leader().context("no leader")?;
    let entries =
        server.catalog().context("it is down")?.read(|state| state.ingest_log.since(state.ingest_log.end() - 10));
    for entry in entries.context("the ingest log is short")?.iter().rev() {
        let IngestLogItem::LogObject { blob, head, .. } = &entry.item else { continue };
        let path = format!("blobs/{blob}.v1");
        let head = server.host.disk.read_range(&path, head.start.into()..head.end.into()).await?;
        let batches = Arrival::decode_all(&head)?.into_iter().flat_map(|arrival| arrival.batches);
        match batches.map(|batch| u64::from(batch.spans)).sum() {
            0 => {}
            spans => return Ok((path, spans)),
        }
    }
    anyhow::bail!("no recent log object has a span")
}

/// Returns the spans in the log object, and all that were pending.
async fn lose_a_log_object_and_write_it_off(rig: &Rig) -> Result<(u64, u64)> {
    sleep(WARM).await;
    // Only while much more is pending can the loss of the log object be told from a loss of everything.
    let choose = async || {
        let pending = rig.cluster.any().status().await?.ledger.pending;
        let (path, spans) = newest_log_object(rig).await?;
        ensure!(spans < pending / 2, "it has {spans} of {pending} pending spans");
        Ok((path, spans, pending))
    };
    let (path, spans, pending) = eventually("a pack", 5 * SECOND, choose).await?;
    lose_and_write_off(rig, &path).await?;
    Ok((spans, pending))
}

async fn lose_and_write_off(rig: &Rig, path: &str) -> Result<()> {
    lose(rig, path).await?;
    rig.cluster.order(Order::WriteOff).await
}

async fn lose(rig: &Rig, path: &str) -> Result<()> {
    lose_all(rig, &[path.to_owned()]).await
}

async fn lose_all(rig: &Rig, paths: &[String]) -> Result<()> {
    let servers = &rig.cluster.servers;
    let leader = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
    let hosts = leader.read(|state| state.hosts.iter().count());
    servers.iter().for_each(|server| server.kill());
    for server in servers {
        for path in paths {
            server.host.disk.remove(path).await?;
        }
    }
    servers.iter().for_each(|server| server.release());
    let is_noticed = async || {
        let lost = rig.cluster.any().partial_status().await?.storage.blobs_lost;
        ensure!(lost == paths.len() as u64, "{lost} blobs are lost");
        Ok(())
    };
    eventually("the loss to be noticed", 60 * SECOND, is_noticed).await?;
    let status = rig.cluster.any().partial_status().await?;
    ensure!(status.agents.len() + status.unaccounted_hosts.len() == hosts, "a host is left out: {status:?}");
    Ok(())
}

fn counted_as_lost(ledger: &Ledger) -> u64 {
    ["written_off", "missing_after_acknowledgement"]
        .iter()
        .filter_map(|&it| ledger.dropped_by_reason.get(&it.into()))
        .sum()
}

#[test]
fn writing_off_a_log_object_gives_up_only_its_own_spans() {
    let mut all_dropped = 0;
    for seed in 51..55 {
        let (mut in_log_object, mut pending) = (0, 0);
        let script =
            async |rig: &Rig| lose_a_log_object_and_write_it_off(rig).await.map(|it| (in_log_object, pending) = it);
        let (verdict, history) = prompt(seed, &[]).run_with(script).unwrap();
        let ledger = closing_ledger(&history);
        let lost = verdict.acknowledged_spans - ledger.in_traces;
        println!(
            "{lost} spans lost, of {in_log_object} in the log object and {pending} pending: {ledger:?}\n{verdict}"
        );
        assert!(lost <= in_log_object && in_log_object < pending / 2);
        assert!(verdict.breaches.0.keys().all(|(_, fault)| OF_ANY_LOSS.contains(fault)));
        assert_eq!(counted_as_lost(&ledger), lost);
        all_dropped += lost;
    }
    assert!(all_dropped > 0);
}

fn lose_no_span_with(seeds: std::ops::Range<u64>, choose: fn(&State) -> Option<BlobId>) {
    for seed in seeds {
        let script = async |rig: &Rig| {
            // Later a checkpoint holds the spans of long requests itself.
            sleep(10 * SECOND).await;
            let chosen = async || rig.cluster.leader().and_then(|it| it.catalog()?.read(choose)).context("none");
            let blob = eventually("such a blob", 5 * SECOND, chosen).await?;
            lose_and_write_off(rig, &format!("blobs/{blob}.v1")).await
        };
        let (verdict, history) = prompt(seed, &[]).run_with(script).unwrap();
        let ledger = closing_ledger(&history);
        println!("{ledger:?}\n{verdict}");
        assert_eq!((ledger.in_traces, counted_as_lost(&ledger)), (verdict.acknowledged_spans, 0));
        assert!(verdict.is_clean());
        for agent in history.statuses().pop().unwrap().agents {
            let is_exact = counted_as_lost(&agent.ledger) == 0 && agent.ledger.unseen.is_empty();
            assert!(is_exact, "sealed spans count as dropped: {agent:?}");
        }
    }
}

#[test]
fn writing_off_a_receipt_gives_up_no_span() {
    lose_no_span_with(55..58, |state| {
        let entries = state.ingest_log.since(state.ingest_log.end() - 5)?;
        let newest = entries.iter().rfind(|entry| matches!(entry.item, IngestLogItem::Receipt { .. }))?;
        newest.item.head().map(|(blob, _)| blob)
    });
}

#[test]
fn writing_off_a_checkpoint_gives_up_no_span() {
    lose_no_span_with(58..61, checkpoint);
}

fn checkpoint(state: &State) -> Option<BlobId> {
    let unlent =
        state.host_partitions.iter().filter(|_| state.host_partitions.iter().all(|(_, it)| it.lenders.is_empty()));
    unlent.map(|(_, holding)| &holding.resume.start).find_map(|start| match *start {
        Start::Checkpoint { blob, .. } => Some(blob),
        _ => None,
    })
}

async fn path_of_a_checkpoint(rig: &Rig) -> Result<String> {
    let chosen = async || rig.cluster.leader().and_then(|it| it.catalog()?.read(checkpoint)).context("none");
    Ok(format!("blobs/{}.v1", eventually("a checkpoint", 5 * SECOND, chosen).await?))
}

#[test]
fn a_lost_checkpoint_that_holds_no_span_is_replaced_within_a_minute_with_no_order() {
    let (_, history) = survive_with(&lasting(60 * SECOND, 65), async |rig: &Rig| {
        sleep(10 * SECOND).await;
        lose(rig, &path_of_a_checkpoint(rig).await?).await?;
        let catalog = rig.cluster.any().catalog().context("it is down")?;
        let position = catalog.read(|state| state.ingest_log.end());
        sleep(60 * SECOND).await;
        ensure!(catalog.read(|state| state.ingest_log.since(position).is_none()), "the ingest log is not trimmed");
        Ok(())
    });
    assert_eq!(counted_as_lost(&closing_ledger(&history)), 0);
}

#[test]
fn one_that_holds_a_long_requests_spans_is_waited_for_and_pins_log_objects_for_ten_minutes_at_most() {
    let mut scenario = prompt(65, &[]);
    scenario.set_many_long_requests();
    scenario.options.seconds = Some(60.0);
    let script = async |rig: &Rig| {
        sleep(20 * SECOND).await;
        lose(rig, &path_of_a_checkpoint(rig).await?).await?;
        let catalog = rig.cluster.any().catalog().context("it is down")?;
        let position = catalog.read(|state| state.ingest_log.end());
        let is_kept = || catalog.read(|state| state.ingest_log.since(position).is_some());
        sleep(540 * SECOND).await;
        ensure!(is_kept(), "it was not waited for");
        sleep(120 * SECOND).await;
        ensure!(!is_kept(), "the ingest log is not trimmed");
        Ok(())
    };
    let (verdict, history) = scenario.run_with(script).unwrap();
    let ledger = closing_ledger(&history);
    println!("{ledger:?}\n{verdict}");
    assert!(verdict.breaches.0.keys().all(|(_, fault)| OF_ANY_LOSS.contains(fault)));
    assert_eq!(counted_as_lost(&ledger), verdict.acknowledged_spans - ledger.in_traces);
}

#[test]
fn a_repeat_after_a_lost_checkpoint_puts_no_span_in_two_traces() {
    let script = async |rig: &Rig| {
        sleep(WARM).await;
        // The feed then has no batch left that would tell how far the agents had come.
        rig.fleet.uplink.set_cut(true);
        sleep(30 * SECOND).await;
        lose_and_write_off(rig, &path_of_a_checkpoint(rig).await?).await?;
        sleep(3 * SECOND).await;
        ensure!(rig.fleet.uplink.repeat_latest().await > 0, "no repeat was answered");
        rig.fleet.uplink.set_cut(false);
        Ok(())
    };
    let (verdict, history) = prompt(66, &[]).run_with(script).unwrap();
    let ledger = closing_ledger(&history);
    println!("{ledger:?}\n{verdict}");
    assert!(verdict.breaches.0.keys().all(|(_, fault)| OF_ANY_LOSS.contains(fault)), "more than a loss: {verdict}");
    assert_eq!(ledger.in_traces + counted_as_lost(&ledger), verdict.acknowledged_spans);
}

#[test]
fn a_log_object_that_is_written_off_and_sent_again_puts_no_span_in_two_traces() {
    for (seed, quiet) in (61..).zip([SECOND / 10, SECOND / 2, SECOND, 2 * SECOND]) {
        let script = async |rig: &Rig| {
            sleep(WARM).await;
            // No later report then tells the owners how many spans the log object had.
            rig.fleet.uplink.set_cut(true);
            sleep(SECOND / 10).await;
            let (path, _) = newest_log_object(rig).await?;
            sleep(quiet).await;
            lose_and_write_off(rig, &path).await?;
            sleep(3 * SECOND).await;
            ensure!(rig.fleet.uplink.repeat_latest().await > 0, "no repeat was answered");
            rig.fleet.uplink.set_cut(false);
            Ok(())
        };
        let (verdict, history) = prompt(seed, &[]).run_with(script).unwrap();
        let ledger = closing_ledger(&history);
        println!("{ledger:?}\n{verdict}");
        assert!(verdict.breaches.0.keys().all(|(_, fault)| OF_ANY_LOSS.contains(fault)), "more than a loss: {verdict}");
        assert_eq!(ledger.in_traces + counted_as_lost(&ledger), verdict.acknowledged_spans);
    }
}

#[test]
fn nor_do_log_objects_that_held_the_end_of_one_stream_and_the_start_of_the_next() {
    for seed in 71..74 {
        let script = async |rig: &Rig| {
            sleep(WARM).await;
            let catalog = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
            let checkpoints = || {
                catalog.read(|state| {
                    BTreeSet::from_iter(state.host_partitions.iter().map(|it| it.1.resume.log_objects_position))
                })
            };
            // Its worker's next checkpoint is then seconds away.
            let earlier = checkpoints();
            while checkpoints() == earlier {
                sleep(SECOND / 100).await;
            }
            let position = catalog.read(|state| state.ingest_log.end());
            sleep(SECOND / 4).await;
            rig.fleet.agents.iter().for_each(|(_, mishaps)| drop(mishaps.send(Mishap::default())));
            sleep(SECOND).await;
            rig.fleet.uplink.set_cut(true);
            sleep(SECOND).await;
            let entries = catalog.read(|state| state.ingest_log.since(position)).context("the ingest log is short")?;
            let log_objects = entries.iter().filter(|entry| matches!(entry.item, IngestLogItem::LogObject { .. }));
            let paths = Vec::from_iter(log_objects.filter_map(|it| Some(format!("blobs/{}.v1", it.item.head()?.0))));
            lose_all(rig, &paths).await?;
            rig.cluster.order(Order::WriteOff).await?;
            sleep(3 * SECOND).await;
            let mut new_streams = BTreeSet::new();
            let is_new = |shipment: &Shipment| {
                new_streams.extend(Some(shipment.stream).filter(|_| shipment.report.captured == 0));
                new_streams.contains(&shipment.stream)
            };
            ensure!(rig.fleet.uplink.repeat_latest_if(is_new).await > 0, "no repeat was answered");
            rig.fleet.uplink.set_cut(false);
            Ok(())
        };
        let (verdict, history) = prompt(seed, &[]).run_with(script).unwrap();
        println!("{:?}\n{verdict}", closing_ledger(&history));
        assert!(verdict.breaches.0.keys().all(|(_, fault)| OF_ANY_LOSS.contains(fault)), "more than a loss: {verdict}");
    }
}

/// The lost blobs of a scene, by the bits of its seed. `None` if every worker's checkpoint has passed the last log
/// object.
fn choose_losses(state: &State, seed: u64) -> Result<Option<BTreeSet<BlobId>>> {
    let [has_checkpoints, has_receipts, has_traces] = [!seed.is_multiple_of(3), seed % 3 != 1, seed.is_multiple_of(2)];
    let resumes = || state.host_partitions.iter().map(|(_, holding)| &holding.resume);
    let needed = state.ingest_log.since(resumes().map(|it| it.receipts_position).min().unwrap()).context("no feed")?;
    let is_log_object = |item: &IngestLogItem| matches!(item, IngestLogItem::LogObject { .. });
    let Some(last_ns) = needed.iter().rfind(|it| is_log_object(&it.item)).map(|it| it.at.time_ns) else {
        return Ok(None);
    };
    let recent =
        needed.iter().filter(|it| it.at.time_ns > last_ns - SECOND_NS && (has_receipts || is_log_object(&it.item)));
    let mut lost = BTreeSet::from_iter(recent.filter_map(|entry| Some(entry.item.head()?.0)));
    lost.extend(resumes().filter_map(|resume| match resume.start {
        Start::Checkpoint { blob, .. } if has_checkpoints => Some(blob),
        _ => None,
    }));
    let segments = state.segments.visible().filter(|it| has_traces && it.sealed_ns.min > last_ns - SECOND_NS);
    lost.extend(segments.step_by(2).map(|segment| segment.blob));
    Ok(Some(lost))
}

/// The last log objects go with checkpoints, receipts or traces. Their shipments come again in any order, before the
/// write-off or after it, while the agents are cut off or have ended.
/// Returns whether any log object could still be lost so long after the cut.
fn lose_much_and_repeat(seed: u64, wait: Duration) -> Result<bool> {
    let (have_ended, repeats_early, mut is_staged) = (seed % 12 < 6, seed % 24 < 12, false);
    let script = async |rig: &Rig| {
        sleep(12 * SECOND).await;
        while have_ended && rig.fleet.agents.iter().any(|(_, mishaps)| !mishaps.is_closed()) {
            sleep(SECOND / 20).await;
        }
        rig.fleet.uplink.set_cut(true);
        sleep(wait).await;
        let catalog = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
        let Some(lost) = catalog.read(|state| choose_losses(state, seed))? else {
            rig.fleet.uplink.set_cut(false);
            return Ok(());
        };
        is_staged = true;
        rig.cluster.servers.iter().for_each(|server| server.kill());
        for (server, blob) in rig.cluster.servers.iter().flat_map(|it| lost.iter().map(move |blob| (it, blob))) {
            server.host.disk.remove(&format!("blobs/{blob}.v1")).await?;
        }
        rig.cluster.servers.iter().for_each(|server| server.release());
        let repeat = async || {
            for share in [0.1, 0.3, 1.0] {
                rig.fleet.uplink.repeat_latest_if(|_| rig.world.rng.chance(share)).await;
            }
        };
        sleep(10 * SECOND).await;
        if repeats_early {
            repeat().await;
        }
        for _ in 0..5 {
            if rig.cluster.any().partial_status().await?.storage.blobs_lost > 0 {
                rig.cluster.order(Order::WriteOff).await?;
            }
            sleep(SECOND).await;
        }
        repeat().await;
        rig.fleet.uplink.set_cut(false);
        Ok(())
    };
    let (verdict, history) = lasting(if have_ended { 12 } else { 16 } * SECOND, seed).run_with(script)?;
    let ledger = closing_ledger(&history);
    println!("seed {seed}: {} of {} spans are given up", counted_as_lost(&ledger), verdict.acknowledged_spans);
    ensure!(verdict.breaches.0.keys().all(|(_, fault)| *fault != "a span is stored twice"), "{verdict}");
    let unshipped = ledger.dropped_by_reason.get(&"capture_overflow".into()).unwrap_or(&0);
    let counts = [ledger.captured - unshipped, ledger.in_traces + counted_as_lost(&ledger)];
    ensure!(counts == [verdict.acknowledged_spans; 2], "{} acknowledged: {ledger:?}", verdict.acknowledged_spans);
    Ok(is_staged)
}

fn no_span_is_stored_or_counted_twice(seeds: std::ops::Range<u64>) {
    // Each run is judged in full, and each seed must lose its log objects in one.
    let judge = |seed: u64| {
        for fifths in (1..=2 + seed as u32 % 5).rev() {
            if lose_much_and_repeat(seed, SECOND * fifths / 5)? {
                return Ok(());
            }
        }
        bail!("no log object was left to lose")
    };
    let failures = Vec::from_iter(seeds.filter_map(|it| Some(format!("seed {it}: {:#}", judge(it).err()?))));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn repeats_from_ended_agents_before_a_wide_write_off_double_nothing() {
    no_span_is_stored_or_counted_twice(0..6);
}

#[test]
fn repeats_from_running_agents_before_a_wide_write_off_double_nothing() {
    no_span_is_stored_or_counted_twice(6..12);
}

#[test]
fn repeats_from_ended_agents_after_a_wide_write_off_double_nothing() {
    no_span_is_stored_or_counted_twice(12..18);
}

#[test]
fn repeats_from_running_agents_after_a_wide_write_off_double_nothing() {
    no_span_is_stored_or_counted_twice(18..24);
}

#[test]
#[ignore = "takes minutes; `FIRST_SEED` says where to begin"]
fn repeats_around_many_wide_write_offs_double_nothing() {
    let first = std::env::var("FIRST_SEED").map_or(24, |text| text.parse().unwrap());
    no_span_is_stored_or_counted_twice(first..first + 48);
}

#[test]
fn a_backlog_that_was_never_sent_outlasts_its_agents_restart_and_a_write_off_of_checkpoints_and_traces() {
    let (mut unsent_ns, mut hosts) = (0..0, Vec::new());
    let script = async |rig: &Rig| {
        sleep(WARM).await;
        // The others move the ingest log on, beyond the time of the backlog.
        hosts.extend(rig.fleet.agents.iter().step_by(2).map(|(host, _)| Name::new(&host.address)));
        hosts.iter().for_each(|&host| rig.fleet.uplink.set_host_cut(host, true));
        // The first attempts fail, but an agent cannot know that they were not stored.
        sleep(5 * SECOND).await;
        unsent_ns.start = rig.history.now_ns();
        sleep(22 * SECOND).await;
        unsent_ns.end = rig.history.now_ns();
        // The crash loses what is not yet spooled.
        sleep(3 * SECOND).await;
        rig.fleet.agents.iter().for_each(|(_, mishaps)| drop(mishaps.send(Mishap::default())));
        let catalog = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
        let newest = catalog.read(|state| state.segments.visible().last()).context("no segment")?;
        lose_all(rig, &[path_of_a_checkpoint(rig).await?, format!("blobs/{}.v1", newest.blob)]).await?;
        rig.cluster.order(Order::WriteOff).await?;
        sleep(5 * SECOND).await;
        hosts.iter().for_each(|&host| rig.fleet.uplink.set_host_cut(host, false));
        Ok(())
    };
    let scenario = lasting(WARM + 35 * SECOND, 67);
    let ((verdict, history), (_, unharmed)) = (scenario.run_with(script).unwrap(), crate::survive(&scenario));
    let ledger = closing_ledger(&history);
    println!("{ledger:?}\n{verdict}");
    assert!(verdict.breaches.0.keys().all(|(_, fault)| *fault != "a span is stored twice"));
    let [kept, all] = [history, unharmed].map(|history| {
        let spans = history.traces().into_iter().flat_map(|trace| trace.spans);
        spans.filter(|it| hosts.contains(&it.span.instance.host()) && unsent_ns.contains(&it.span.start_ns)).count()
    });
    assert!(kept == all && all > 1000, "{kept} of {all} spans are kept");
}

/// Its file, and the number of its spans.
fn newest_segment(rig: &Rig) -> Result<(String, u64)> {
    let catalog = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
    let segment = catalog.read(|state| state.segments.visible().last()).context("no segment")?;
    Ok((format!("blobs/{}.v1", segment.blob), segment.summary.spans))
}

#[test]
fn a_checkpoint_and_an_older_segment_that_are_lost_together_cost_only_that_segment() {
    let mut gone = 0;
    let script = async |rig: &Rig| {
        sleep(30 * SECOND).await;
        let checkpoint = path_of_a_checkpoint(rig).await?;
        let catalog = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
        let oldest = catalog.read(|state| state.segments.visible().next()).context("no segment")?;
        gone = oldest.summary.spans;
        lose_all(rig, &[checkpoint, format!("blobs/{}.v1", oldest.blob)]).await?;
        rig.cluster.order(Order::WriteOff).await
    };
    // A checkpoint holds the spans of long requests itself.
    let mut scenario = lasting(35 * SECOND, 68);
    scenario.workload = Workload::parse(&scenario.workload.text().replace("11000", "110"), "test".as_ref()).unwrap();
    let (verdict, history) = scenario.run_with(script).unwrap();
    assert!(verdict.breaches.0.keys().all(|(_, fault)| *fault != "a span is stored twice"), "{verdict}");
    assert_eq!(counted_as_lost(&closing_ledger(&history)), gone);
}

/// Nothing then tells which of the pending spans the lost traces held.
#[test]
#[should_panic(expected = "sound spans are given up")]
fn known_issue_a_checkpoint_and_a_segment_that_are_lost_together_cost_only_that_segment() {
    let mut gone = 0;
    let script = async |rig: &Rig| {
        sleep(10 * SECOND).await;
        let (checkpoint, (segment, spans)) = (path_of_a_checkpoint(rig).await?, newest_segment(rig)?);
        gone = spans;
        lose_all(rig, &[checkpoint, segment]).await?;
        rig.cluster.order(Order::WriteOff).await
    };
    let (_, history) = lasting(WARM, 68).run_with(script).unwrap();
    assert!(counted_as_lost(&closing_ledger(&history)) <= gone, "sound spans are given up");
}

#[test]
fn the_services_counters_go_on_past_a_lost_segment() {
    let mut counted = Vec::new();
    let script = async |rig: &Rig| {
        sleep(10 * SECOND).await;
        let leader = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
        let uncounted = |it: &State| it.segments.next_sequence() - it.alerting.counted.next_sequence.unwrap_or(0);
        // Just after one count, the next is seconds away.
        for has_uncounted in [true, false, true] {
            while (leader.read(uncounted) > 0) != has_uncounted {
                sleep(SECOND / 100).await;
            }
        }
        lose(rig, &newest_segment(rig)?.0).await?;
        let catalog = rig.cluster.any().catalog().context("it is down")?;
        sleep(40 * SECOND).await;
        counted.extend(
            catalog.read(|state| [state.alerting.counted.next_sequence.unwrap(), state.segments.next_sequence()]),
        );
        rig.cluster.order(Order::WriteOff).await
    };
    reqpath_faults::simulated::Scenario { oversees: true, ..lasting(WARM, 69) }.run_with(script).unwrap();
    assert!(counted[0] == counted[1], "the counters stand still");
}
