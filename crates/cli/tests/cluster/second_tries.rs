//! The documented steps after a mistake, or after the cluster has changed.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc;

use crate::support::{Cluster, eventually, reqpath, run, start_node};

/// A store that has nothing, and the lines of the heads that it is sent.
fn empty_store() -> (SocketAddr, mpsc::Receiver<String>) {
    let (store, (tell, lines)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = store.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut socket in store.incoming().flatten() {
            let head = BufReader::new(&socket).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            head.for_each(|line| drop(tell.send(line)));
            let _ = socket.write_all(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
        }
    });
    (address, lines)
}

#[test]
fn temporary_keys_are_sent_with_their_token() {
    let ((address, lines), folder) = (empty_store(), tempfile::tempdir().unwrap());
    let restore = format!("cluster restore s3://b --s3-endpoint http://{address} --from http://{address}");
    let keys = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"].map(|name| (name, name));
    reqpath(folder.path(), &restore).envs(keys).output().unwrap();
    assert!(lines.try_iter().any(|line| line == "x-amz-security-token: AWS_SESSION_TOKEN"));
}

#[test]
fn a_working_node_is_not_let_in_with_a_bucket_that_does_not_exist() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    cluster.stop();
    assert_kept_out_with_a_typo(&cluster, 1);
}

#[test]
fn nor_is_one_that_replaces_a_working_node() {
    let mut cluster = Cluster::new(3);
    cluster.start();
    cluster.until(|status| status.nodes.iter().filter(|node| node.voter).count() == 3);
    cluster.kill_node(3);
    for port in [cluster.port + 2, cluster.port + 52] {
        eventually(|| TcpListener::bind(("127.0.0.1", port)).map_err(|cause| cause.to_string()));
    }
    std::fs::rename(cluster.dir().join("node-3"), cluster.dir().join("old")).unwrap();
    assert_kept_out_with_a_typo(&cluster, 3);
}

fn assert_kept_out_with_a_typo(cluster: &Cluster, number: u16) {
    let ((address, _), file) = (empty_store(), format!("node-{number}.toml"));
    let s3 = format!("endpoint = 'http://{address}'\nbucket = 'typo'\naccess_key_id = 'a'\nsecret_access_key = 's'");
    let config = format!("{}\n[blobs.s3]\n{s3}\n", cluster.text(&file));
    std::fs::write(cluster.dir().join(file), config).unwrap();
    let _node = start_node(cluster.dir(), number);
    eventually(|| match run(cluster.dir(), &format!("status --from 127.0.0.1:{}", cluster.port + number - 1)) {
        Err(why) if why.contains("typo/, which cannot be listed") => Ok(()),
        other => Err(format!("{other:?}")),
    });
}

#[test]
fn a_restore_does_not_wait_for_a_founder_that_was_removed_even_if_that_was_the_first() {
    let mut cluster = Cluster::new(3);
    cluster.start();
    cluster.until(|status| status.nodes.iter().filter(|node| node.voter).count() == 3);
    eventually(|| cluster.ask("cluster drain 1"));
    cluster.kill_node(1);
    eventually(|| {
        drop(cluster.ask("cluster remove 1"));
        (cluster.until(|_| true).nodes.len() == 2).then_some(()).ok_or("it is still a member".into())
    });
    cluster.ask("cluster backup backups").unwrap();
    cluster.stop();
    let _nodes = [2, 3].map(|number| {
        std::fs::remove_dir_all(cluster.dir().join(format!("node-{number}"))).unwrap();
        start_node(cluster.dir(), number)
    });
    cluster.ask("cluster restore backups").unwrap();
    cluster.until(|status| status.nodes.len() == 2);
}

/// The first node's file, after `init` was run as the chart does for each of these lists of hosts.
fn first_file(tries: &[&str]) -> String {
    let folder = tempfile::tempdir().unwrap();
    tries.iter().for_each(|hosts| drop(run(folder.path(), &format!("init {hosts} --only --dir files")).unwrap()));
    std::fs::read_to_string(folder.path().join("files/node-1.toml")).unwrap()
}

#[test]
fn the_founders_follow_the_hosts_that_are_said_to_be_all() {
    let [three, one] = ["a.invalid,b.invalid,c.invalid", "a.invalid"];
    assert!(!first_file(&[three, one]).contains("b.invalid"), "it waits for a founder that never ran");
    assert!(first_file(&[three, one, three]).contains(r#""b.invalid:7750", "c.invalid:7750""#));
}

#[test]
fn a_file_with_other_line_ends_is_not_said_to_have_changed() {
    let (folder, init) = (tempfile::tempdir().unwrap(), "init a.invalid --dir .");
    run(folder.path(), init).unwrap();
    let file = folder.path().join("node-1.toml");
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace('\n', "\r\n")).unwrap();
    assert!(!run(folder.path(), init).unwrap().contains("changed"));
}

#[test]
fn a_witness_stays_one_and_is_no_model_for_later_nodes_or_a_target_for_agents() {
    let folder = tempfile::tempdir().unwrap();
    let file = |number: u16| folder.path().join(format!("node-{number}.toml"));
    let (text, reserve) = (|number| std::fs::read_to_string(file(number)).unwrap(), "reserve_bytes = 7");
    let told = run(folder.path(), "init a.invalid --witness w.invalid --dir .").unwrap();
    assert!(told.contains("--to https://a.invalid:7700\n"), "{told}");
    std::fs::write(file(1), text(1).replace("reserve_bytes = ", reserve)).unwrap();
    std::fs::remove_file(file(2)).unwrap();
    run(folder.path(), "init b.invalid --dir .").unwrap();
    assert!(text(2).contains("witness = true") && text(3).contains(reserve), "{}{}", text(2), text(3));
}

#[test]
fn a_missing_file_comes_back_with_its_zone() {
    let (folder, init) = (tempfile::tempdir().unwrap(), |hosts| format!("init {hosts} --dir ."));
    let file = folder.path().join("node-2.toml");
    run(folder.path(), &init("a.invalid/east,b.invalid/west")).unwrap();
    let before = std::fs::read_to_string(&file).unwrap();
    std::fs::remove_file(&file).unwrap();
    run(folder.path(), &init("a.invalid")).unwrap();
    assert!(before.contains("west") && std::fs::read_to_string(&file).unwrap() == before);
}

#[test]
fn a_node_with_a_name_listens_in_both_families() {
    assert_eq!(first_file(&["a.invalid"]).matches("[::]:").count(), 2, "it listens only on IPv4");
}

#[test]
fn a_node_that_waits_for_a_founder_goes_on_once_its_file_lacks_that() {
    let (folder, port) = (tempfile::tempdir().unwrap(), crate::support::free_ports());
    let ask = |what: &str| run(folder.path(), what);
    let status = || ask(&format!("status --credentials reader.credentials --from https://127.0.0.1:{port}"));
    ask(&format!("init 127.0.0.1:{port},127.0.0.1:{} --dir .", port + 1)).unwrap();
    let _node = start_node(folder.path(), 1);
    eventually(|| status().err().filter(|why| why.contains("waits to hear from")).ok_or("it does not wait".into()));
    ask(&format!("init 127.0.0.1:{port} --only --dir .")).unwrap();
    eventually(status);
}
