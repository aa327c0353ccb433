//! Each mistake gets a failure that says where it is and what is wrong.

use std::io::Write;
use std::net::TcpStream;

use crate::support::{Cluster, eventually, free_ports, run, start_node};

fn assert_says(outcome: Result<String, String>, words: &[&str]) {
    let error = outcome.expect_err(words[0]);
    assert!(words.iter().all(|word| error.contains(word)) && !error.contains("panicked"), "{words:?}: {error}");
}

#[test]
fn a_node_refuses_a_bad_configuration() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    let (dir, good) = (cluster.dir().to_owned(), cluster.text("node-1.toml"));
    let start_with = |text: String| {
        std::fs::write(dir.join("bad.toml"), text).unwrap();
        run(&dir, "node --config bad.toml")
    };
    assert_says(start_with(good.clone()), &["node-1", "another"]);
    assert_says(start_with(good.replace("node-1", "other")), &["in use", &(cluster.port + 50).to_string()]);
    cluster.stop();

    assert_says(run(&dir, "node --config absent.toml"), &["absent.toml", "No such file"]);
    assert_says(start_with(format!("lisen = 1\n{good}")), &["bad.toml", "line 1", "lisen"]);
    assert_says(start_with(format!("{good}[retention]\nall = \"six\"")), &["bad.toml", "line", "six"]);
    assert_says(start_with(good.replace("data = ", "# ")), &["bad.toml", "missing field `data`"]);
    assert_says(start_with(good.replace("\nlisten = \"127.0.0.1", "\nlisten = \"0.0.0.0")), &["credentials"]);
    assert_says(start_with(format!("credentials = \"absent\"\n{good}")), &["absent", "No such file"]);
    assert_says(run(&dir, &format!("cluster up --dir . --port {}", free_ports())), &["node-1.toml", "use its port"]);
}

#[test]
fn bad_input_and_orders_are_refused_and_change_nothing() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    run(cluster.dir(), "sim tiny --seconds 1 --out .").unwrap();
    let spans = cluster.text("spans.jsonl");
    let first = spans.lines().next().unwrap();
    let replay = |text: String| {
        std::fs::write(cluster.dir().join("bad.jsonl"), text).unwrap();
        run(cluster.dir(), &format!("replay bad.jsonl --to {}", cluster.urls()))
    };
    assert_says(replay(format!("{first}\n{}", &first[..40])), &["bad.jsonl:2"]);
    assert_says(replay(first.replace("\"host\"", "\"hots\"")), &["bad.jsonl:1", "host"]);
    assert_says(run(cluster.dir(), "replay spans.jsonl --to ftp://localhost"), &["http or https"]);
    assert_says(run(cluster.dir(), &format!("status --from 127.0.0.1:{}", cluster.port + 1)), &["refused"]);
    let refusal =
        |order| eventually(|| cluster.ask(order).err().filter(|why| !why.contains("no node could")).ok_or("".into()));
    assert_says(Err(refusal("cluster drain 1")), &["no other node"]);
    assert_says(Err(refusal("cluster resume 9")), &["does not know this node"]);
    assert_says(Err(refusal("cluster remove 9 --force")), &["does not know this node"]);
    assert_says(Err(refusal("cluster retire-host nobody")), &["does not know this host"]);
    assert_eq!(cluster.until(|_| true).ledger.captured, 0);
}

#[test]
fn a_node_without_its_peers_says_why_in_the_apis_own_form() {
    let mut cluster = Cluster::new(3);
    cluster.start();
    cluster.stop();
    let _alone = start_node(cluster.dir(), 1);
    let mut stream = eventually(|| TcpStream::connect(("127.0.0.1", cluster.port)).map_err(|cause| cause.to_string()));
    stream.write_all(b"GET /api/v1/instances HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n").unwrap();
    let answer = std::io::read_to_string(stream).unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("\r\n\r\n{\"error\":\""), "{answer}");
}

#[test]
fn a_node_that_is_process_1_ends_at_sigterm() {
    let mut cluster = crate::support::Cluster::new(1);
    cluster.start();
    cluster.stop();
    let mut unshare = std::process::Command::new("unshare");
    unshare.args(["--map-root-user", "--pid", "--kill-child", env!("CARGO_BIN_EXE_reqpath"), "node", "--config"]);
    let mut parent = crate::support::Running(unshare.arg(cluster.dir().join("node-1.toml")).spawn().unwrap());
    cluster.until(|_| true);
    let node = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.0.id())).unwrap();
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(node.trim().parse().unwrap()), nix::sys::signal::SIGTERM)
        .unwrap();
    crate::support::eventually(|| cluster.ask("status").err().ok_or("it still serves".into()));
    assert!(parent.0.wait().unwrap().success());
}
