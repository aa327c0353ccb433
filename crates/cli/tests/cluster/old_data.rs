//! Data folders that earlier builds wrote, by `data/write-cluster.sh`. They are never written again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use reqpath_catalog::Retention;
use reqpath_node::Config;
use reqpath_records::status::Ledger;
use reqpath_records::{MILLISECOND_NS, SECOND_NS, files};
use serde_json::{Value, json};

use crate::support::{Cluster, eventually, run, start_node};

const CENTURY: std::time::Duration = std::time::Duration::from_hours(100 * 365 * 24);

#[test]
fn the_first_format_keeps_its_traces_and_links_its_pending_spans() {
    check("tests/data/cluster-1");
}

#[test]
fn the_first_release_keeps_its_traces_and_links_its_pending_spans() {
    check("tests/data/cluster-2");
}

#[test]
fn the_second_release_keeps_its_traces_and_links_its_pending_spans() {
    check("tests/data/cluster-3");
}

#[test]
fn the_third_release_keeps_its_traces_and_its_cursors_and_links_its_pending_spans() {
    check_cursor(&check("tests/data/cluster-4"), include_str!("../data/cluster-4/cursor"));
}

/// Its spans have labels, and what probes observe.
#[test]
fn the_fourth_release_keeps_its_traces_and_its_cursors_and_links_its_pending_spans() {
    check_cursor(&check("tests/data/cluster-5"), include_str!("../data/cluster-5/cursor"));
}

#[test]
fn the_fifth_release_keeps_its_traces_and_its_cursors_and_links_its_pending_spans() {
    check_cursor(&check("tests/data/cluster-6"), include_str!("../data/cluster-6/cursor"));
}

#[test]
fn the_sixth_release_keeps_its_traces_and_its_cursors_and_links_its_pending_spans() {
    check_cursor(&check("tests/data/cluster-7"), include_str!("../data/cluster-7/cursor"));
}

/// The earlier ones had no such command. It was taken as the folders are, by `cluster backup` in place of the kill.
#[test]
fn the_fourth_releases_backup_gives_back_its_traces_and_its_pending_spans() {
    let (mut cluster, fixture) = unpack("tests/data/backup-1");
    cluster.start_with(&["--restore", "backups"]);
    check_whole(&cluster, &fixture, 50);
}

/// Its release knew no witnesses, and the cluster is at its level until the restore is over.
#[test]
fn the_fourth_releases_backup_is_restored_beside_a_witness() {
    let (cluster, _) = unpack("tests/data/backup-1");
    let (dir, [first, second, witness]) =
        (cluster.dir(), [0, 1, 2].map(|it| format!("127.0.0.1:{}", cluster.port + it)));
    run(dir, &format!("init {first}/east,{second}/west --witness {witness} --dir .")).unwrap();
    std::fs::remove_file(dir.join("node-1.found")).unwrap();
    let _nodes = [1, 2, 3].map(|number| start_node(dir, number));
    let ask = |what| run(dir, &format!("{what} --credentials operator.credentials --from https://{first}"));
    eventually(|| ask("cluster restore backups"));
    eventually(|| ask("cluster finish-upgrade"));
}

/// Its nodes cannot run beside this release's, so nothing waits for the upgrade to be finished.
#[test]
fn the_fifth_releases_folder_stores_newer_facts_at_once() {
    let (cluster, _) = start("tests/data/cluster-6");
    assert_eq!(cluster.until(|_| true).level, 5);
    let before = trace_with_new_facts(&cluster, 1);
    eventually(|| cluster.ask("cluster finish-upgrade"));
    let after = trace_with_new_facts(&cluster, 2);
    let facts = |trace: &Value| trace["spans"][1]["unproven"].clone();
    assert_eq!([facts(&before), facts(&after)], [json!(["outcome"]), json!(["outcome"])]);
    for trace in [before, after] {
        let known = ["observed_by", "destination", "message_key"].map(|name| trace["spans"][1][name].as_str());
        assert_eq!(known, ["unproven", "0123456789ab", "00000000000a"].map(Some));
        assert!(trace["confidence"].as_f64().unwrap() <= 0.5, "{trace}");
    }
}

/// Replays a request with an unproven send to Kafka, on a host of its own.
fn trace_with_new_facts(cluster: &Cluster, number: u8) -> Value {
    let host = format!("newer-{number}");
    let record = |side: u8, kind: &str, [start_ms, end_ms]: [i64; 2], [local, peer]: [u16; 2]| {
        let [start_ns, end_ns] = [start_ms, end_ms].map(|ms| 1_800_000_000 * SECOND_NS + ms * MILLISECOND_NS);
        json!({
            "id": format!("ffffffffffff{number:02x}{side:02x}"), "host": host, "service": "shop", "instance": host,
            "kind": kind, "method": "GET /", "start_ns": start_ns, "end_ns": end_ns, "seq": 1, "status": 0, "error": false,
            "local": format!("10.99.0.{number}:{local}"), "peer": format!("10.99.1.1:{peer}"),
        })
    };
    let (request, mut send) = (record(1, "server", [0, 4], [80, 40_000]), record(2, "client", [1, 3], [40_000, 9092]));
    let facts = [
        ("protocol", "kafka"),
        ("exchange", "send"),
        ("observed", request["id"].as_str().unwrap()),
        ("observed_by", "unproven"),
        ("message_key", "00000000000a"),
        ("destination", "0123456789ab"),
    ];
    facts.into_iter().for_each(|(name, value)| send[name] = value.into());
    send["unproven"] = json!(["outcome"]);
    std::fs::write(cluster.dir().join("newer.jsonl"), format!("{request}\n{send}\n")).unwrap();
    run(cluster.dir(), &format!("replay newer.jsonl --to {}", cluster.urls())).unwrap();
    eventually(|| {
        cluster.ask("export --out traces.jsonl")?;
        let traces = cluster.text("traces.jsonl");
        Ok(serde_json::from_str(traces.lines().find(|it| it.contains(&host)).ok_or("it is not final yet")?).unwrap())
    })
}

fn check_cursor(cluster: &Cluster, cursor: &str) {
    let page_after = |cursor: &str| cluster.export_page(&format!("limit=100&after={cursor}")).1;
    let same_place = cluster.export_page("limit=100").0["reqpath-next"].to_str().unwrap().to_owned();
    let page = page_after(cursor);
    assert!(!page.is_empty() && page == page_after(&same_place));
    // The first two releases' cursors had only these fields.
    assert!(page == page_after(&Vec::from_iter(cursor.split('.').take(3)).join(".")));
}

fn unpack(fixture: &str) -> (Cluster, PathBuf) {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(fixture);
    let cluster = Cluster::new(1);
    let mut tar = Command::new("tar");
    assert!(tar.arg("-xzf").arg(fixture.join("data.tar.gz")).current_dir(cluster.dir()).status().unwrap().success());
    (cluster, fixture)
}

fn start(fixture: &str) -> (Cluster, PathBuf) {
    let (mut cluster, fixture) = unpack(fixture);
    let peer = format!("127.0.0.1:{}", cluster.port + 50);
    let mut config = Config::local("node-1".into(), cluster.port, peer.clone(), vec![peer]);
    config.retention = Some(Retention { all: CENTURY, failed: CENTURY, disk_budget: None });
    config.save(&cluster.dir().join("node-1.toml")).unwrap();
    cluster.start();
    (cluster, fixture)
}

fn check(fixture: &str) -> Cluster {
    let (cluster, fixture) = start(fixture);
    check_whole(&cluster, &fixture, 100);
    cluster
}

fn check_whole(cluster: &Cluster, fixture: &Path, traces_min: usize) {
    let read = |name| std::io::read_to_string(files::open(&fixture.join(name)).unwrap()).unwrap();
    let then: Ledger = serde_json::from_str(&read("ledger.json")).unwrap();
    let now = cluster.until(|status| status.ledger.pending == 0).ledger;
    assert_eq!((now.captured, now.in_traces), (then.captured, then.stored));
    assert_eq!(cluster.until(|_| true).level, 5);
    eventually(|| cluster.ask("cluster finish-upgrade"));
    cluster.export(now.in_traces);
    let (old, new) = (read("traces.jsonl.zst"), cluster.text("traces.jsonl"));
    let new: BTreeSet<&str> = new.lines().collect();
    assert!(old.lines().count() > traces_min && new.len() > old.lines().count());
    old.lines().for_each(|trace| assert!(new.contains(trace), "{trace} has changed or is gone"));
    assert!(cluster.ask("search --since 1000000000 --service billing").unwrap().contains("web"));
}
