//! A restore on nodes whose files still name founders that have left.

use reqpath_consensus::{Config, Replica};
use reqpath_platform::simulation::{DiskImage, run};
use tokio::time::sleep;

use crate::rig::{List, SECOND};

#[test]
fn a_backup_is_restored_on_its_members_though_none_is_a_founder() {
    run(1, async |world| {
        let hosts = ["d", "e", "f"].map(|address| world.host(address));
        let start_empty = |founders: [&str; 3]| {
            hosts.iter().for_each(|host| host.lose_power());
            hosts.each_ref().map(|host| {
                host.disk.restore(DiskImage::default());
                let ((process, platform), founders) = (host.boot(), founders.map(String::from).into());
                let config = Config { address: host.address.clone(), founders, ..Config::default() };
                process.enter(|| Replica::<List>::open(platform, config))
            })
        };
        let [first, ..] = start_empty(["d", "e", "f"]);
        first.found_when_possible(|| true).await;
        sleep(5 * SECOND).await;
        let backup = first.snapshot().await.unwrap();
        let restored = start_empty(["a", "b", "c"]);
        restored[0].restore(backup, |_, _| ()).await.unwrap();
        sleep(10 * SECOND).await;
        assert_eq!(restored.map(|replica| (replica.readiness(), replica.members().len())), [const { (Ok(()), 3) }; 3]);
    });
}
