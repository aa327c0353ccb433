//! The loss of every node in a zone at once.

use reqpath_faults::simulated::{SECOND, Scenario};
use tokio::time::sleep;

use crate::{WARM, prompt, survive_with};

#[test]
fn the_leaders_zone_can_be_lost_for_good() {
    for nodes in [6, 9] {
        let scenario = Scenario { nodes, zones: Some(3), ..prompt(nodes as u64, &[]) };
        let (verdict, history) = survive_with(&scenario, async |rig| {
            sleep(WARM).await;
            let zone = rig.cluster.leader().unwrap().zone();
            rig.cluster.servers.iter().filter(|server| server.zone() == zone).for_each(|server| server.lose_power());
            Ok(())
        });
        assert!(verdict.longest_acknowledgement <= 3 * SECOND && verdict.prompt_complete.percent() >= 99.0);
        assert!(history.statuses().iter().all(|status| status.storage.blobs_unreachable == 0));
    }
}
