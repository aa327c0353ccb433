//! No agent reaches a node for minutes, while the cluster stays sound.

use reqpath_faults::simulated::{Rig, SECOND, Server};
use reqpath_sim::Workload;
use tokio::time::sleep;

use crate::{WARM, prompt, survive_with};

#[test]
#[should_panic(expected = "the backlog was held at once")]
fn known_issue_a_backlog_of_minutes_is_not_held_in_memory_at_once() {
    let (cut, drain, mut scenario, mut most) = (240 * SECOND, 30 * SECOND, prompt(71, &[]), 0);
    let text = scenario.workload.text().replace("waits = 8", "waits = 1");
    scenario.workload = Workload::parse(&text, "test".as_ref()).unwrap();
    let seconds = (WARM + cut + drain).as_secs_f64();
    scenario.options.seconds = Some(seconds);
    let (verdict, _) = survive_with(&scenario, async |rig: &Rig| {
        sleep(WARM).await;
        rig.fleet.uplink.set_cut(true);
        sleep(cut).await;
        rig.fleet.uplink.set_cut(false);
        for _ in 0..1000 {
            sleep(drain / 1000).await;
            most = most.max(rig.cluster.servers.iter().map(Server::held_spans).sum());
        }
        Ok(())
    });
    let held_s = most as f64 * seconds / verdict.acknowledged_spans as f64;
    println!("at most {most} spans were held, or {held_s:.0} s of traffic");
    assert!(held_s < 60.0, "the backlog was held at once");
}
