//! An agent that crashes again and again, at any point, against a cluster that comes and goes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_agent::Shipper;
use reqpath_platform::simulation::{SharedRng, run};
use tokio::time::sleep;

use crate::rig::{Rig, URLS, batch};

/// In spans. A crash in the middle of `ship` may leave its batch counted or not.
#[derive(Default)]
struct Source {
    next_id: u64,
    offered: u64,
    taken: u64,
}

async fn capture(shipper: Arc<Shipper>, source: Arc<Mutex<Source>>, rng: SharedRng) {
    loop {
        let (spans, dropped) = (rng.below(60) as u64, rng.below(2) as u64);
        let first = source.lock().next_id;
        source.lock().next_id += spans;
        source.lock().offered += spans + dropped;
        shipper.count_dropped("table_full", dropped);
        shipper.ship(batch(first..first + spans)).await;
        source.lock().taken += spans + dropped;
        sleep(rng.duration(Duration::ZERO..=Duration::from_millis(60))).await;
    }
}

fn disturb(rig: &Rig, rng: &SharedRng) {
    let mut ingest = rig.ingest();
    ingest.pushing_back = rng.chance(0.2);
    ingest.unable_to_commit = rng.chance(0.2);
    ingest.silent = URLS.iter().filter(|_| rng.chance(0.2)).map(|&url| url.into()).collect();
    ingest.owner_url = Some(URLS[rng.below(3)].into());
    ingest.chance_of_losing_an_ack = [0.0, 0.3][rng.below(2)];
    ingest.commit_time = Duration::from_millis(1 << rng.below(12));
}

fn simulate(seed: u64) {
    run(seed, |world| async move {
        let (rig, rng, source) = (Rig::new(world.clone()), world.rng, Arc::<Mutex<Source>>::default());
        let spool_bytes = 2000 << rng.below(10);
        for _ in 0..12 {
            let shipper = rig.boot(spool_bytes).await;
            rig.host.process().spawn(capture(shipper, source.clone(), rng.clone()));
            for _ in 0..rng.below(4) {
                disturb(&rig, &rng);
                sleep(rng.duration(Duration::ZERO..=Duration::from_secs(3))).await;
            }
            if rng.chance(0.5) { rig.lose_power() } else { rig.host.process().kill() }
        }
        {
            let mut ingest = rig.ingest();
            (ingest.pushing_back, ingest.unable_to_commit, ingest.commit_time) = Default::default();
            ingest.silent.clear();
        }
        rig.finish(&*rig.boot(spool_bytes).await).await;
        let (ledger, source) = (rig.ingest().ledger(), source.lock());
        assert!((source.taken..=source.offered).contains(&ledger.captured) && ledger.refused == 0, "{ledger:?}");
        assert_eq!(rig.host.disk.paths(), ["answer.v1", "finished.v1"]);
    });
}

#[test]
fn every_span_is_stored_once_or_counted_across_crashes() {
    (0..300).for_each(simulate);
}

#[test]
fn files_of_a_finished_stream_that_a_power_loss_brings_back_do_no_harm() {
    for seed in 0..50 {
        run(seed, |world| async move {
            let rig = Rig::new(world);
            let shipper = rig.boot(2000).await;
            for first in 0..20 {
                shipper.ship_waiting(batch(first..first + 1)).await;
            }
            rig.finish(&shipper).await;
            rig.ingest().pushing_back = true;
            rig.boot(2000).await.ship(batch(20..30)).await;
            rig.lose_power();
            rig.ingest().pushing_back = false;
            rig.finish(&*rig.boot(2000).await).await;
            assert_eq!(rig.ingest().ledger().stored, 30);
        });
    }
}

#[test]
fn a_torn_last_segment_does_not_displace_the_latest_counts() {
    simulate(4858);
}

#[test]
#[ignore = "takes minutes"]
fn and_so_across_many_more() {
    (300..10_000).for_each(simulate);
}
