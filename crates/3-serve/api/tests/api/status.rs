use crate::support::{Cluster, Server, client};

#[tokio::test]
async fn a_status_that_lacks_hosts_goes_only_to_those_who_ask_for_a_part() {
    let server = Server::with(&[], Cluster { unaccounted_hosts: vec!["db-host".into()], ..Cluster::default() }).await;
    let refusal = server.json("/api/v1/status", 503).await;
    assert!(refusal["error"].as_str().unwrap().contains("1 host are out of reach"), "{refusal}");
    let part = client(&[&server.url]).partial_status().await.unwrap();
    assert_eq!(part.unaccounted_hosts, ["db-host".into()]);
}
