//! A replayed file against clusters that lose a node, a majority's disks, or the time since a backup.

use std::cell::RefCell;
use std::process::Command;

use crate::support::{Cluster, eventually, run, start_node};

#[test]
fn with_the_leader_killed_every_acknowledged_span_is_exported_exactly_once() {
    let mut cluster = Cluster::new(3);
    cluster.start();
    let (mut replay, spans) = cluster.replay(1);
    let status = cluster.until(|status| status.ledger.stored > 0 && status.nodes.iter().any(|node| node.leader));
    let leader = status.nodes.iter().find(|node| node.leader).unwrap();
    let port: u16 = leader.url.rsplit(':').next().unwrap().parse().unwrap();
    cluster.kill_node(port - cluster.port + 1);
    assert!(replay.0.wait().unwrap().success());

    let ledger = cluster.until(|status| status.ledger.pending == 0).ledger;
    assert_eq!((ledger.captured, ledger.in_traces), (spans, spans));
    cluster.export(spans);
    let score = run(cluster.dir(), "score . traces.jsonl --json").unwrap();
    let score: serde_json::Value = serde_json::from_str(&score).unwrap();
    assert_eq!(score["faults"], serde_json::json!({}));
    assert!(score["shares"]["inferred links"]["percent"].as_f64() > Some(90.0), "{score}");
    let printed = eventually(|| cluster.ask("status"));
    assert!(printed.lines().any(|line| line.contains(&leader.url) && line.contains("down")), "{printed}");
}

#[test]
fn when_every_copy_is_lost_the_cluster_says_so_and_an_operator_can_count_the_loss_and_go_on() {
    let mut cluster = Cluster::new(3);
    cluster.start();
    let (mut replay, spans) = cluster.replay(2);
    cluster.until(|status| status.ledger.in_traces > 0 && status.ledger.pending > 0);
    assert!(cluster.ask("cluster write-off --accept-data-loss").is_err());
    cluster.stop();
    std::fs::remove_dir_all(cluster.dir().join("node-1/blobs")).unwrap();
    let _last = start_node(cluster.dir(), 1);

    eventually(|| cluster.ask("cluster abandon-missing --accept-data-loss"));
    cluster.until(|status| status.storage.blobs_lost > 0);
    assert!(eventually(|| cluster.ask("status")).contains("cluster write-off"));
    assert!(cluster.ask("cluster write-off").unwrap_err().contains("--accept-data-loss"));
    // Again and again, since the node may still be finding out what it lacks.
    let said = RefCell::new(String::new());
    eventually(|| {
        said.borrow_mut().extend(cluster.ask("cluster write-off --accept-data-loss"));
        let lost = cluster.until(|_| true).storage.blobs_lost;
        if lost == 0 { Ok(()) } else { Err(format!("{lost} blobs are still lost")) }
    });
    assert!(replay.0.wait().unwrap().success());

    let ledger = cluster.until(|status| status.ledger.pending == 0).ledger;
    let counts = said.take().lines().filter_map(|line| line.rsplit_once(": ")?.1.parse::<u64>().ok()).sum();
    assert!((1..=ledger.dropped_by_reason[&"written_off".into()]).contains(&counts), "{counts} of {ledger:?}");
    assert_eq!((ledger.captured, ledger.in_traces + ledger.dropped, ledger.expired), (spans, spans, 0));
    cluster.export(ledger.in_traces);

    let (mut replay, more) = cluster.replay(3);
    assert!(replay.0.wait().unwrap().success());
    cluster.export(ledger.in_traces + more);
}

#[test]
fn a_cluster_that_is_restored_from_a_backup_counts_what_it_had_acknowledged_since() {
    let mut cluster = Cluster::new(3);
    let shell = |cluster: &Cluster, script| {
        assert!(Command::new("sh").args(["-ec", script]).current_dir(cluster.dir()).status().unwrap().success());
    };
    cluster.start();
    let (mut replay, spans) = cluster.replay(4);
    cluster.until(|status| status.ledger.stored > 0);
    cluster.stop();
    shell(&cluster, "tar -cf backup.tar node-1 node-2 node-3");
    cluster.start();
    let backed_up = cluster.until(|_| true).ledger.stored;
    cluster.until(|status| status.ledger.stored > backed_up || status.ledger.stored == spans);
    cluster.stop();
    shell(&cluster, "rm -r node-1 node-2 node-3; tar -xf backup.tar");
    cluster.start();
    assert!(replay.0.wait().unwrap().success());

    let ledger = cluster.until(|status| status.ledger.pending == 0).ledger;
    assert!(ledger.dropped_by_reason.keys().all(|reason| reason.as_str() == "missing_after_acknowledgement"));
    assert_eq!((ledger.captured, ledger.in_traces + ledger.dropped), (spans, spans), "{ledger:?}");
    cluster.export(ledger.in_traces);
}
