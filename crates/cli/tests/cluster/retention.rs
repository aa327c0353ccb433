//! Retention is the cluster's, whatever one node's file says.

use std::io::Write;
use std::time::Duration;

use crate::support::{Cluster, eventually, reqpath};

#[test]
fn one_short_file_deletes_nothing_and_an_order_does() {
    let mut cluster = Cluster::new(3);
    cluster.start();
    let (_replay, spans) = cluster.replay(5);
    cluster.until(|status| status.ledger.in_traces == spans);
    cluster.stop();
    let mut file = std::fs::File::options().append(true).open(cluster.dir().join("node-2.toml")).unwrap();
    writeln!(file, "[retention]\nall = \"1s\"\nfailed = \"1s\"").unwrap();
    cluster.start();

    cluster.until(|status| status.retention.disagreeing_nodes.len() == 1);
    std::thread::sleep(Duration::from_secs(3));
    let status = cluster.until(|_| true);
    assert_eq!((status.ledger.expired, status.retention.all_seconds), (0, Some(6 * 3600)));
    assert!(cluster.ask("status").unwrap().contains("file disagrees"));

    assert!(cluster.ask("cluster retention --all 1s --failed 1s").unwrap_err().contains("--accept-data-loss"));
    cluster.ask("cluster retention --all 1s --failed 1s --accept-data-loss").unwrap();
    cluster.until(|status| status.ledger.expired == spans && status.retention.disagreeing_nodes.is_empty());

    let says_so = |command: &str| {
        let output = reqpath(cluster.dir(), &format!("{command} --from {}", cluster.urls())).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() && text.contains("retention has removed traces") { Ok(()) } else { Err(text) }
    };
    for command in ["export --out traces.jsonl", "failures --since 1h", "search --since 1h"] {
        eventually(|| says_so(command));
    }
}

#[test]
fn an_order_succeeds_though_it_cannot_say_so() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    let (_, closed) = std::io::pipe().unwrap();
    let mut order = reqpath(cluster.dir(), &format!("cluster retention --all 7h --from {}", cluster.urls()));
    assert!(order.stdout(closed).status().unwrap().success());
    cluster.until(|status| status.retention.all_seconds == Some(7 * 3600));
}
