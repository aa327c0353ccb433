//! A node under a low open-file limit.

use std::fs::File;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use crate::support::{Running, eventually, free_ports, run};

#[test]
fn silent_callers_at_both_ports_leave_descriptors_for_the_nodes_files() {
    let (folder, port) = (tempfile::tempdir().unwrap(), free_ports());
    let (dir, log) = (folder.path(), folder.path().join("log"));
    run(dir, &format!("init 127.0.0.1:{port} --dir .")).unwrap();
    let limited = r#"ulimit -n 400 && exec "$0" node --until-input-closes --config node-1.toml"#;
    let mut node = Command::new("sh");
    node.args(["-c", limited, env!("CARGO_BIN_EXE_reqpath")]).current_dir(dir);
    let _node = Running(node.stdin(Stdio::piped()).stderr(File::create(&log).unwrap()).spawn().unwrap());
    let order = format!("cluster finish-upgrade --credentials operator.credentials --from https://127.0.0.1:{port}");
    eventually(|| run(dir, &order));

    let ports = [port, port + 50].into_iter().flat_map(|port| [port; 220]);
    let _silent = Vec::from_iter(ports.map(|port| TcpStream::connect(("127.0.0.1", port)).unwrap()));
    eventually(|| run(dir, &order));
    let log = std::fs::read_to_string(log).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
}
