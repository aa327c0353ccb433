//! The whole product, as `reqpath bench` drives it. Speeds and delays are left alone, since they depend on the machine.

use std::process::Command;

use serde_json::Value;

#[test]
fn a_real_cluster_stores_every_simulated_span_once_and_leaves_nothing_behind() {
    let (data, results) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let figures = results.path().join("figures.json");
    let mut bench = Command::new(env!("CARGO_BIN_EXE_reqpath"));
    bench.args(["bench", "tiny", "--seconds", "6", "--dir"]).arg(data.path()).arg("--json").arg(&figures);
    let output = bench.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);

    let figures: Value = serde_json::from_slice(&std::fs::read(figures).expect(&printed)).unwrap();
    let (fed, score) = (&figures["fed"], &figures["score"]);
    assert!(fed["spans"].as_u64() > Some(500), "{printed}");
    for count in [&fed["acknowledged"], &figures["ledger"]["fleet"]["in_traces"], &score["spans"]] {
        assert_eq!(count, &fed["spans"], "{printed}");
    }
    assert_eq!(score["faults"], serde_json::json!({}), "{printed}");
    assert!(score["shares"]["inferred links"]["percent"].as_f64() > Some(90.0), "{printed}");
    assert!(String::from_utf8_lossy(&output.stdout).lines().last().unwrap().contains("spans per CPU second"));
    assert_eq!(data.path().read_dir().unwrap().count(), 0);
}
