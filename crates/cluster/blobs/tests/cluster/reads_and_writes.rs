use std::time::Duration;

use reqpath_blobs::{AdmitError, BlobError};
use reqpath_platform::simulation::run;
use tokio::time::Instant;

use crate::rig::{Cluster, content, path, wait};

#[test]
fn any_range_of_any_size_reads_back_on_every_node() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 5).await;
        let mut blobs = Vec::new();
        for bytes in [0, 1, 16_383, 16_384, 16_385, 3 * 16_384, 5_000_000, 17_000_000] {
            let data = content(bytes as u64, bytes);
            blobs.push((cluster.commit(0, &data).await, data));
        }
        wait(3).await;
        for node in 0..5 {
            cluster.restart(node).await;
        }
        wait(1).await;
        for (id, data) in &blobs {
            cluster.assert_three_sound_copies(*id, data).await;
            let end = data.len();
            for (node, range) in [0..end, end / 3..end / 2, end.saturating_sub(1)..end, end..end].iter().enumerate() {
                assert_eq!(cluster.read(node, *id, range.clone()).await, Ok(data.slice(range.clone())));
            }
            assert!(matches!(cluster.read(4, *id, 0..end + 1).await, Err(BlobError::OutOfRange { .. })));
        }
    });
}

#[test]
fn a_put_survives_losing_power_everywhere_and_then_any_one_disk() {
    for seed in 0..20 {
        run(seed, |world| async move {
            let mut cluster = Cluster::start(world, 3).await;
            let data = content(seed, 1000);
            let id = cluster.commit(0, &data).await;
            (0..3).for_each(|node| cluster.take_down(node));
            cluster.hosts[seed as usize % 3].disk.restore(Default::default());
            for node in 0..3 {
                cluster.restart(node).await;
            }
            assert_eq!(cluster.read(1, id, 0..1000).await, Ok(data));
        });
    }
}

#[test]
fn one_copy_is_enough_only_in_a_cluster_of_one() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 1).await;
        assert_eq!(cluster.put(0, &content(0, 10)).await.unwrap().copies.len(), 1);
        cluster.add_node().await;
        cluster.take_down(1);
        assert!(matches!(cluster.put(0, &content(0, 10)).await, Err(BlobError::Unavailable(_))));
    });
}

#[test]
fn silent_full_and_stalled_nodes_cost_a_put_a_fraction_of_a_second() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 5).await;
        cluster.hosts[0].disk.stall(Duration::from_secs(600));
        cluster.hosts[1].process().pause();
        cluster.hosts[2].disk.set_full(true);
        for seed in 0..50 {
            let began = Instant::now();
            let mut copies: Vec<_> = cluster.put(0, &content(seed, 1000)).await.unwrap().copies;
            copies.sort();
            assert_eq!(copies.iter().map(|node| node.0).collect::<Vec<_>>(), [3, 4]);
            assert!(began.elapsed() < Duration::from_millis(650), "{:?}", began.elapsed());
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    });
}

#[test]
fn a_read_passes_over_a_damaged_and_a_silent_holder() {
    for seed in 0..10 {
        run(seed, |world| async move {
            let mut cluster = Cluster::start(world, 3).await;
            let data = content(seed, 100_000);
            let id = cluster.commit(0, &data).await;
            wait(3).await;
            cluster.hosts[0].disk.corrupt(&path(id));
            cluster.restart(0).await;
            wait(1).await;
            cluster.hosts[1 + seed as usize % 2].process().pause();
            let began = Instant::now();
            assert_eq!(cluster.read(0, id, 0..100_000).await, Ok(data.clone()));
            assert!(began.elapsed() < Duration::from_millis(150));
            assert_eq!(cluster.counter("damaged_copies"), 1);
            wait(5).await;
            cluster.assert_three_sound_copies(id, &data).await;
        });
    }
}

#[test]
fn a_blob_with_no_sound_copy_gives_an_error_and_shows_in_the_totals() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 1).await;
        let id = cluster.commit(0, &content(0, 1000)).await;
        cluster.hosts[0].disk.corrupt(&path(id));
        cluster.restart(0).await;
        assert!(matches!(cluster.read(0, id, 0..1000).await, Err(BlobError::Unavailable(_))));
        wait(3).await;
        cluster.restart(0).await;
        wait(3).await;
        let catalog = cluster.catalog.lock();
        assert_eq!(catalog.table.totals(&catalog.peers).blobs_unreachable, 1);
    });
}

#[test]
fn a_released_blob_is_readable_briefly_and_can_never_come_back() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 4).await;
        let data = content(0, 1000);
        let blob = cluster.put(0, &data).await.unwrap();
        cluster.catalog.lock().table.admit(&blob).unwrap();
        cluster.catalog.lock().table.release(blob.id);
        assert_eq!(cluster.catalog.lock().table.admit(&blob), Err(AdmitError::SeenBefore));
        wait(3).await;
        assert_eq!(cluster.read(3, blob.id, 0..1000).await, Ok(data));
        wait(6).await;
        assert_eq!(cluster.read(3, blob.id, 0..1000).await, Err(BlobError::Gone(blob.id)));
        assert!(cluster.files(blob.id).is_empty());
    });
}
