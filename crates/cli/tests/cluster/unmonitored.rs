//! The ranges that an operator declares to have no agents.

use crate::support::Cluster;

#[test]
fn ranges_are_added_listed_and_removed_whole() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    let order = |arguments: &str| cluster.ask(&format!("cluster unmonitored {arguments}"));
    assert_eq!(order("--add 10.8.1.2/16,203.0.113.7").unwrap(), "10.8.0.0/16\n203.0.113.7/32\n");
    assert!(order("--remove 10.8.3.0/24").unwrap_err().contains("10.8.0.0/16 is"));
    assert!(order("--add 10.0.0.0/33").unwrap_err().contains("expected an address"));
    assert_eq!(order("--remove 203.0.113.7").unwrap(), "10.8.0.0/16\n");
}
