//! From `reqpath init` to a cluster that takes spans over TLS while its credentials are replaced.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use reqpath_records::status::Status;

use crate::support::{Running, eventually, reqpath, run, start_node};

#[test]
#[cfg(target_os = "linux")]
fn a_secured_cluster_grows_and_changes_its_credentials_without_losing_a_span() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    // Loopback addresses of this process's own, so that the ports are free.
    let [.., high, low] = std::process::id().to_be_bytes();
    let hosts = [2, 3, 4].map(|last| format!("127.{}.{low}.{last}", high | 1));
    let urls = hosts.clone().map(|host| format!("https://{host}:7700"));
    let start = |number| start_node(dir, number);
    let status = |role: &str, url: &str| {
        let printed = run(dir, &format!("status --json --credentials {role}.credentials --from {url}"))?;
        Ok::<Status, String>(serde_json::from_str(&printed).unwrap())
    };
    let all_serve = |role| urls.iter().for_each(|url| drop(eventually(|| status(role, url))));

    run(dir, &format!("init {},{} --dir .", hosts[0], hosts[1])).unwrap();
    let _founders = [start(1), start(2)];
    run(dir, &format!("init {} --dir .", hosts[2])).unwrap();
    let _added = start(3);
    all_serve("reader");
    assert!(status("agent", &urls[0]).unwrap_err().contains("needs the reader's credential"));
    assert!(run(dir, &format!("status --from {}", urls[0])).unwrap_err().contains("--credentials"));

    std::fs::copy(dir.join("reader.credentials"), dir.join("old.credentials")).unwrap();
    run(dir, "rotate-credentials --dir .").unwrap();
    all_serve("reader");
    all_serve("old");
    let feed = format!("sim tiny --labels --seconds 6 --credentials agent.credentials --to {}", urls.join(","));
    let mut feed = Running(reqpath(dir, &feed).stdout(Stdio::null()).spawn().unwrap());
    eventually(|| (status("reader", &urls[0])?.ledger.stored > 0).then_some(()).ok_or("nothing is stored".into()));
    let old_token = std::fs::read_to_string(dir.join("old.credentials")).unwrap();
    let old_token = old_token.split_once("authorities").unwrap().0;
    for _step in 2..=3 {
        run(dir, "rotate-credentials --dir .").unwrap();
        all_serve("reader");
    }
    let authorities = std::fs::read_to_string(dir.join("authority.pem")).unwrap();
    std::fs::write(dir.join("old.credentials"), format!("{old_token}authorities = '''{authorities}'''")).unwrap();
    assert!(eventually(|| status("old", &urls[0]).err().ok_or("it still works".into())).contains("valid credential"));

    assert!(feed.0.wait().unwrap().success());
    eventually(|| {
        let ledger = status("reader", &urls[2])?.ledger;
        (ledger.in_traces == ledger.captured && ledger.adds_up()).then_some(()).ok_or(format!("{ledger:?}"))
    });
    let read = |what: &str| run(dir, &format!("{what} --credentials reader.credentials --from {}", urls[1])).unwrap();
    assert!(read("search --id 203.0.113.1 --label namespace=prod").starts_with("TRACE"));

    // An id is denied only for a time in which the agents still ran, and only once nothing of that time is under way.
    let newest: serde_json::Value = serde_json::from_str(&read("search --json --limit 1")).unwrap();
    let running_until_ms = newest["traces"][0]["start_ms"].as_i64().unwrap() - 1000;
    let denial = eventually(|| {
        let answer = read(&format!("search --id 203.0.113.255 --until {running_until_ms}"));
        if answer.starts_with("This id was not found, but") { Err(answer) } else { Ok(answer) }
    });
    assert!(denial.contains("never seen"), "{denial}");
    let of_all_time = read("search --id 203.0.113.255");
    assert!(of_all_time.starts_with("This id was") && !of_all_time.contains("key"), "{of_all_time}");
    let key = reqpath_access::ClientCredentials::load(&dir.join("agent.credentials")).unwrap().hash_key.unwrap();
    assert!(!read("export --out -").contains(&String::from(key)));
}

#[test]
#[cfg(target_os = "linux")]
fn copied_files_found_a_cluster_only_by_an_order_and_never_a_second() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, [.., high, low]) = (folder.path(), std::process::id().to_be_bytes());
    let host = format!("127.{}.{low}.5", high | 1);
    let ask = |what| run(dir, &format!("{what} --credentials issued/operator.credentials --from https://{host}:7700"));
    let waits = || eventually(|| ask("status").err().filter(|why| why.contains("cluster found")).ok_or("no".into()));
    run(dir, &format!("init {host} --dir issued")).unwrap();
    for file in dir.join("issued").read_dir().unwrap().flatten() {
        std::fs::copy(file.path(), dir.join(file.file_name())).unwrap();
    }
    let node = start_node(dir, 1);
    waits();
    assert_eq!(eventually(|| ask("cluster found")), "Done.\n");
    assert!(eventually(|| ask("cluster found")).contains("already"));
    drop(node);
    std::fs::remove_dir_all(dir.join("node-1")).unwrap();
    let _node = start_node(dir, 1);
    waits();
}

#[test]
fn init_never_changes_a_file_under_its_reader() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("node-1.toml");
    run(folder.path(), "init a --dir .").unwrap();
    let (text, reader) = (std::fs::read_to_string(&file).unwrap(), std::fs::File::open(&file).unwrap());
    run(folder.path(), "init b --dir .").unwrap();
    assert_eq!(std::io::read_to_string(reader).unwrap(), text);
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn init_writes_zones_for_new_nodes_and_known_ones() {
    let folder = tempfile::tempdir().unwrap();
    let zones =
        || [1, 2].map(|n| reqpath_node::Config::load(&folder.path().join(format!("node-{n}.toml"))).unwrap().zone);
    run(folder.path(), "init a/east-1,b:7800 --dir .").unwrap();
    assert_eq!(zones(), [Some("east-1".into()), None]);
    let said = run(folder.path(), "init a/east-1,b:7800/west --dir .").unwrap();
    assert!(said.contains("node-2.toml has a new zone") && !said.contains("node-1.toml"), "{said}");
    assert_eq!(zones(), [Some("east-1".into()), Some("west".into())]);
}

#[test]
fn an_added_node_gets_the_store_whose_paths_are_relative_to_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let file = |number: u16| folder.path().join(format!("node-{number}.toml"));
    run(folder.path(), "init a --dir .").unwrap();
    let table = "[blobs.s3]\nendpoint = 'https://s'\nbucket = 'b'\naccess_key_id = 'a'\nsecret_access_key = 's'\nca_file = 'ca.pem'";
    std::fs::write(file(1), std::fs::read_to_string(file(1)).unwrap() + table).unwrap();
    run(folder.path(), "init b --dir .").unwrap();
    let [first, added] = [1, 2].map(|number| reqpath_node::Config::load(&file(number)).unwrap().blobs.s3.unwrap());
    assert_eq!((&added, added.ca_file.clone()), (&first, Some(folder.path().join("ca.pem"))));
}

#[test]
fn init_refuses_what_could_not_work_and_writes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let cases = [
        ("a,b,A:7700", "given twice"),
        ("a,a:7750", "50 ports below"),
        ("https://a", "is not a host"),
        ("a,,b", "is not a host"),
        ("0.0.0.0", "is not a host"),
        ("a:65535", "must be from 1 to"),
    ];
    for (hosts, reason) in cases {
        assert!(run(folder.path(), &format!("init {hosts}")).unwrap_err().contains(reason), "{hosts}");
    }
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
#[test]
fn the_first_founder_is_given_every_later_node_to_ask_and_keeps_its_other_settings() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, file) = (folder.path(), folder.path().join("node-1.toml"));
    run(dir, "init a --dir .").unwrap();
    let edited = format!("# Ours.\n{}", std::fs::read_to_string(&file).unwrap());
    std::fs::write(&file, &edited).unwrap();
    assert!(run(dir, "init b --dir .").unwrap().contains("node-1.toml has changed"));
    assert!(run(dir, "init c --dir .").unwrap().contains("node-1.toml has changed"));
    assert!(!run(dir, "init c --dir .").unwrap().contains("node-1.toml"));
    assert_eq!(
        std::fs::read_to_string(&file).unwrap(),
        edited.replace(r#"["a:7750"]"#, r#"["a:7750", "b:7750", "c:7750"]"#)
    );
}

#[test]
fn a_closed_pipe_is_no_error() {
    let folder = tempfile::tempdir().unwrap();
    let commands =
        ["init a", "rotate-credentials", "sim tiny --print", "sim tiny --seconds 1 --out s", "score s --timing"];
    for arguments in commands {
        let (_, closed) = std::io::pipe().unwrap();
        assert!(reqpath(folder.path(), arguments).stdout(closed).status().unwrap().success(), "{arguments}");
    }
}

#[test]
fn keys_in_a_configuration_file_stay_private() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, file) = (folder.path(), folder.path().join("node-1.toml"));
    run(dir, "init 127.0.0.1 --dir .").unwrap();
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0);
    std::fs::set_permissions(&file, Permissions::from_mode(0o644)).unwrap();
    let settings = std::fs::read_to_string(&file).unwrap()
        + "[blobs.s3]\nendpoint = 'http://127.0.0.1:1'\nbucket = 'b'\naccess_key_id = 'id'\n";
    let bad_line = format!("line {}", settings.lines().count() + 1);
    for (secret, reason) in [("'CANARY'", "chmod"), ("CANARY", &bad_line)] {
        std::fs::write(&file, format!("{settings}secret_access_key = {secret}")).unwrap();
        let refusal = run(dir, "node --until-input-closes --config node-1.toml").unwrap_err();
        assert!(refusal.contains(reason) && !refusal.contains("CANARY"), "{refusal}");
    }
}
