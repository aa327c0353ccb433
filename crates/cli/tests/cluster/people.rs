//! Named tokens, a proxy that speaks for people, and the log of who asked what.

use std::os::unix::fs::PermissionsExt;

use reqpath_access::ClientCredentials;
use serde_json::Value;

use crate::support::{eventually, run, start_node};

#[test]
#[cfg(target_os = "linux")]
fn tokens_end_one_by_one_or_with_a_rotation_and_the_log_says_who_used_them() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, [.., high, low]) = (folder.path(), std::process::id().to_be_bytes());
    let hosts = [11, 12].map(|last| format!("127.{}.{low}.{last}", high | 1));
    let at = |node: usize, who: &str, what: &str| {
        run(dir, &format!("{what} --credentials {who}.credentials --from https://{}:7700", hosts[node]))
    };
    let ask = |who: &str, what: &str| at(0, who, what);
    let is_refused = |node, who| {
        eventually(|| {
            at(node, who, "status").err().filter(|it| it.contains("valid credential")).ok_or("it works".into())
        })
    };
    run(dir, &format!("init {} --dir .", hosts.join(","))).unwrap();
    let config = std::fs::read_to_string(dir.join("node-1.toml")).unwrap();
    std::fs::write(dir.join("node-1.toml"), format!("access_log = 'access.jsonl'\n{config}")).unwrap();
    let (_first, second) = (start_node(dir, 1), start_node(dir, 2));
    eventually(|| ask("reader", "status"));
    for (name, options) in
        [("ann", ""), ("bob", ""), ("eve", " --operator"), ("sso", " --identity-header X-Forwarded-User")]
    {
        ask("operator", &format!("cluster tokens add {name} --out {name}.credentials{options}")).unwrap();
    }

    eventually(|| at(1, "ann", "status"));
    eventually(|| ask("ann", "search --service cart"));
    assert!(ask("ann", "cluster tokens withdraw bob").unwrap_err().contains("operator's credential"));
    assert!(ask("eve", "cluster tokens add x --out x.credentials").unwrap_err().contains("only operator.credentials"));
    assert!(ask("operator", "cluster tokens add ann --out x.credentials").unwrap_err().contains("already"));
    assert!(!dir.join("x.credentials").exists());
    assert!(ask("eve", "cluster tokens withdraw an").unwrap_err().contains("no token is named an"));
    eventually(|| ask("eve", "cluster notify --webhook https://hooks.example.com/hunter2"));
    eventually(|| ask("eve", "cluster tokens withdraw ann"));
    drop([is_refused(0, "ann"), is_refused(1, "ann")]);
    eventually(|| at(1, "bob", "status"));

    let through_proxy = |token: &str, people: &[&str]| {
        let credentials = ClientCredentials::load(&dir.join(format!("{token}.credentials"))).unwrap();
        let request = reqpath_agent::http_client_with(&credentials)
            .unwrap()
            .get(format!("https://{}:7700/api/v1/incidents", hosts[0]));
        let request = people.iter().fold(request, |request, person| request.header("x-forwarded-user", *person));
        let status =
            tokio::runtime::Runtime::new().unwrap().block_on(async { request.send().await }).unwrap().status().as_u16();
        if status == 503 { Err("the node is busy".into()) } else { Ok(status) }
    };
    let cases = [("sso", &["carol"][..]), ("sso", &[]), ("sso", &["forged", "carol"]), ("bob", &["forged"])];
    assert_eq!(cases.map(|(token, people)| eventually(|| through_proxy(token, people))), [200, 403, 403, 200]);

    let log = eventually(|| {
        let log = std::fs::read_to_string(dir.join("access.jsonl")).unwrap();
        (log.ends_with('\n') && log.lines().last().unwrap().contains("bob"))
            .then_some(log)
            .ok_or("bob is not logged".into())
    });
    let entries = Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let has = |token: &str, key: &str, part: &str| {
        entries.iter().any(|it| it["token"] == token && it[key].to_string().contains(part))
    };
    assert!(has("ann", "request", "GET /api/v1/traces?service=cart") && has("ann", "status", "403"), "{log}");
    assert!(has("eve", "order", "notify") && has("sso", "person", "carol"), "{log}");
    assert!(["hunter2", "forged", "reqpath_named_", "/ready"].iter().all(|it| !log.contains(it)), "{log}");
    assert_eq!(dir.join("access.jsonl").metadata().unwrap().permissions().mode() & 0o077, 0);

    drop(second);
    eventually(|| {
        ask("bob", "status").err().filter(|it| it.contains("withdrawn")).ok_or("it is taken unchecked".into())
    });
    let _second = start_node(dir, 2);
    eventually(|| ask("bob", "status"));

    for _step in 1..=3 {
        run(dir, "rotate-credentials --dir .").unwrap();
        [0, 1].into_iter().for_each(|node| drop(eventually(|| at(node, "operator", "status"))));
    }
    let bob = ClientCredentials::load(&dir.join("bob.credentials")).unwrap();
    let authorities = std::fs::read_to_string(dir.join("authority.pem")).unwrap();
    ClientCredentials { authorities, ..bob }.save(&dir.join("bob.credentials")).unwrap();
    is_refused(0, "bob");
    assert!(eventually(|| ask("operator", "cluster tokens list")).contains("ended by a rotation"));
}
