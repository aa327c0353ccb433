//! An agent is killed while its disk hangs, so its next start finds a tally, a spool or both that are out of date.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use reqpath_agent::{Boot, Shipper, ShipperConfig, Tally};
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Cluster, SECOND, Scenario, Uplink};
use reqpath_platform::simulation::World;
use reqpath_records::{Batch, Instance, Name, SECOND_NS, Span, SpanId};
use reqpath_sim::Mesh;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const HOSTS: u64 = 48;
const BATCH_SPANS: u64 = 10;

/// What became of one host's spans, as only the test knows it.
struct Truth {
    host: Name,
    begun: u64,
    /// Of those, the ones that had begun before the hang or began after the restart.
    tallied: u64,
    killed_ns: i64,
}

async fn crash_in_a_hang(
    cluster: &Cluster,
    world: &World,
    uplink: &Uplink,
    pattern: Span,
    number: u64,
) -> Result<Truth> {
    let [spool_hangs, is_cut_off, reboots] = [1, 2, 4].map(|bit| number & bit != 0);
    let (host, folder, rng) = (Name::new(&format!("h{number}")), TempDir::new()?, &world.rng);
    let (machine, tally_path) = (world.host(host.as_str()), folder.path().join("tally.v1"));
    let start = async |boot| {
        let clock = world.clone();
        let config = ShipperConfig {
            clock: Arc::new(move || clock.now_ns()),
            boot,
            disk: Some(machine.disk.clone()),
            tally: Some(Arc::new(Tally::open_patient(folder.path())?)),
            seed: rng.random(),
            ..ShipperConfig::new(host, cluster.urls())
        };
        anyhow::Ok(Shipper::start(config, Arc::new(uplink.clone())).await?)
    };
    let begun = std::cell::Cell::new(0);
    let begin = |shipper: &Shipper, spans: u64| {
        shipper.tally().expect("it was given one").add(spans as i64);
        begun.replace(begun.get() + spans)
    };
    let capture = async |shipper: &Shipper, batches: usize| {
        for _ in 0..batches {
            let (first, start_ns) = (begin(shipper, BATCH_SPANS), world.now_ns());
            sleep(SECOND / 4).await;
            let instance = Instance::new(host, "cart".into(), "cart-1".into());
            let span =
                |id| Span { id: SpanId(number << 32 | id), instance, start_ns, end_ns: Some(start_ns), ..pattern };
            let spans = (first..first + BATCH_SPANS).map(span).collect();
            shipper.ship(Batch { spans, ..Batch::empty(host, world.now_ns()) }).await;
        }
    };

    let boot = Boot { id: 0, ..Boot::unique() };
    let shipper = start(boot.clone()).await?;
    capture(&shipper, 4 + rng.below(8)).await;
    // These stay open. With enough of them, the old tally counts more than the cluster has heard of by the end.
    begin(&shipper, [0, 25, 1000][number as usize % 3]);
    let (old_tally, before_hang, hang) = (std::fs::read(&tally_path)?, begun.get(), rng.duration(SECOND..=9 * SECOND));
    if spool_hangs {
        machine.disk.stall(hang + SECOND);
    }
    let cut_off = async {
        sleep(hang / 2).await;
        uplink.set_host_cut(host, is_cut_off);
    };
    let _ = timeout(hang, async { futures::join!(capture(&shipper, usize::MAX), cut_off) }).await;
    drop(shipper);
    let (untallied, killed_ns) = (begun.get() - before_hang, world.now_ns());
    if reboots {
        machine.lose_power();
    }
    std::fs::write(&tally_path, old_tally)?;
    sleep(2 * SECOND).await;
    uplink.set_host_cut(host, false);
    let shipper = start(if reboots { Boot { id: 1, ..Boot::unique() } } else { boot }).await?;
    // What a node heard of and never got stays in flight for a minute.
    capture(&shipper, 280).await;
    shipper.finish().await;
    Ok(Truth { host, begun: begun.get(), tallied: begun.get() - untallied, killed_ns })
}

#[test]
fn the_ledger_adds_up_and_what_it_cannot_count_lies_in_a_gap() {
    let scenario = Scenario::calm(7);
    let step =
        Mesh::new(&scenario.workload, &scenario.options).unwrap().advance(scenario.options.start_ns + 2 * SECOND_NS);
    let pattern = step.handovers.into_iter().flat_map(|it| it.batch.spans).next().unwrap();
    let script = async |cluster: &Cluster, world: &World, uplink: Uplink| {
        let agents = try_join_all((0..HOSTS).map(|number| crash_in_a_hang(cluster, world, &uplink, pattern, number)));
        let watch = async {
            loop {
                sleep(SECOND / 2).await;
                for agent in cluster.any().status().await.into_iter().flat_map(|status| status.agents) {
                    ensure!(agent.ledger.adds_up(), "{agent:?}");
                }
            }
        };
        let truths = tokio::select! {
            truths = agents => truths?,
            unbalanced = watch => return unbalanced,
        };
        sleep(15 * SECOND).await;
        let status = cluster.any().status().await?;
        for Truth { host, begun, tallied, killed_ns } in truths {
            let agent = status.agents.iter().find(|agent| agent.host == host).unwrap();
            let ledger = &agent.ledger;
            println!("{host} began {begun}, of which {tallied} are tallied: {ledger:?}");
            ensure!((tallied..=begun).contains(&ledger.captured), "{host} is miscounted");
            ensure!(ledger.in_traces + ledger.dropped == ledger.captured, "{host} has spans under way");
            ensure!(agent.gaps.iter().any(|gap| (gap.from_ns..gap.until_ns).contains(&killed_ns)), "{host} has no gap");
        }
        Ok(())
    };
    scenario.run_with_own_agents(script).unwrap();
}
