use reqpath_blobs::{BlobCommand, LEASE_TERM, LeaseStep};
use reqpath_platform::simulation::run;

use crate::rig::{Cluster, content, wait};

fn step(cluster: &Cluster, lease: u64, step: LeaseStep) {
    let table = &mut cluster.catalog.lock().table;
    table.advance_to(cluster.world.now_ns());
    table.apply(BlobCommand::Lease(lease, step));
}

#[test]
fn a_lease_keeps_and_repairs_what_was_there_at_its_start_and_nothing_later() {
    run(1, |world| async move {
        let (cluster, data) = (Cluster::start(world, 4).await, content(1, 1000));
        let renew_for = async |seconds: u64| {
            for _ in 0..seconds / 10 {
                step(&cluster, 1, LeaseStep::Renew);
                wait(10).await;
            }
        };
        let early = cluster.commit(0, &data).await;
        [1, 2].into_iter().for_each(|lease| step(&cluster, lease, LeaseStep::Begin));
        renew_for(70).await;
        let late = cluster.commit(1, &data).await;
        [early, late].into_iter().for_each(|id| cluster.catalog.lock().table.release(id));
        step(&cluster, 2, LeaseStep::End);
        renew_for(10).await;
        assert!(cluster.files(late).is_empty());

        cluster.take_down(0);
        renew_for(70).await;
        assert_eq!(cluster.files(early).len(), 4);
        assert_eq!(cluster.read(3, early, 0..1000).await.unwrap(), data);

        wait(LEASE_TERM.as_secs()).await;
        renew_for(10).await;
        assert!(!cluster.catalog.lock().table.has_lease(1));
        assert_eq!(cluster.files(early), [0].into());
    });
}
