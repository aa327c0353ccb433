use std::time::Duration;

use bytes::Bytes;
use reqpath_blobs::{AdmitError, BUCKET, BlobId, NewBlob};
use reqpath_platform::simulation::run;
use reqpath_platform::{Disk, NodeId};

use crate::rig::{Cluster, content, path, wait};

async fn fill(cluster: &Cluster, count: usize, bytes: usize) -> Vec<(BlobId, Bytes)> {
    let mut blobs = Vec::new();
    for seed in 0..count {
        let data = content(seed as u64, bytes);
        blobs.push((cluster.commit(seed % cluster.nodes.len(), &data).await, data));
    }
    wait(3).await;
    blobs
}

#[test]
fn third_copies_are_recorded_in_a_few_entries() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 5).await;
        let entries_before = cluster.catalog.lock().entries;
        let blobs = fill(&cluster, 300, 100).await;
        assert!(blobs.iter().all(|&(id, _)| cluster.nodes[0].holders(id).len() == 3));
        assert!(cluster.catalog.lock().entries - entries_before < 30);
    });
}

#[test]
fn a_new_blob_is_short_of_copies_only_if_its_third_does_not_come() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        cluster.hosts[2].disk.set_full(true);
        cluster.commit(0, &content(0, 100)).await;
        assert_eq!(cluster.short_of_copies(), 0);
        cluster.change_peer(2, |peer| peer.up = false);
        assert_eq!(cluster.short_of_copies(), 1);
        cluster.change_peer(2, |peer| peer.up = true);
        wait(4).await;
        assert_eq!(cluster.short_of_copies(), 1);
    });
}

#[test]
fn a_brief_absence_costs_no_repair_and_a_long_one_is_repaired_once() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 6).await;
        let blobs = fill(&cluster, 60, 1000).await;
        let held = cluster.hosts[0].disk.paths().len() as u64;
        cluster.take_down(0);
        wait(50).await;
        assert_eq!((cluster.short_of_copies(), cluster.counter("repaired_bytes")), (held, 0));
        wait(15).await;
        assert_eq!((cluster.short_of_copies(), cluster.counter("repaired_bytes")), (0, held * 1000));

        cluster.restart(0).await;
        wait(70).await;
        for (id, data) in &blobs {
            cluster.assert_three_sound_copies(*id, data).await;
        }
    });
}

#[test]
fn a_last_copy_is_repaired_within_seconds_and_a_full_node_is_passed_over() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 6).await;
        let id = fill(&cluster, 1, 1000).await[0].0;
        let holders = cluster.files(id);
        holders.iter().skip(1).for_each(|&node| cluster.take_down(node));
        cluster.hosts[(0..6).find(|node| !holders.contains(node)).unwrap()].disk.set_full(true);
        wait(7).await;
        assert!(cluster.files(id).len() > 3);
        wait(100).await;
        assert_eq!(cluster.short_of_copies(), 0);
    });
}

#[test]
fn repair_keeps_to_its_rate() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 1).await;
        let data = content(0, 8 << 20);
        for _ in 0..20 {
            cluster.commit(0, &data).await;
        }
        cluster.add_node().await;
        while cluster.counter("repaired_bytes") == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        wait(1).await;
        assert!((56 << 20..=72 << 20).contains(&cluster.counter("repaired_bytes")));
    });
}

#[test]
fn repair_gives_way_while_the_cluster_is_behind() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 2).await;
        fill(&cluster, 100, 1 << 20).await;
        cluster.catalog.lock().is_behind = true;
        cluster.add_node().await;
        wait(65).await;
        assert!((24 << 20..=48 << 20).contains(&cluster.counter("repaired_bytes")));
        cluster.catalog.lock().is_behind = false;
        wait(4).await;
        assert_eq!(cluster.short_of_copies(), 0);
    });
}

#[test]
fn disk_operations_that_never_return_stop_neither_repair_nor_removal() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 2).await;
        let blobs = fill(&cluster, 10, 1000).await;
        cluster.add_node().await;
        let hang_until_overdue = async |count| {
            cluster.hosts[2].disk.set_latency(Duration::from_hours(1000)..=Duration::from_hours(1000));
            while cluster.counter("overdue_upkeep") < count {
                wait(1).await;
            }
            cluster.hosts[2].disk.set_latency(Duration::ZERO..=Duration::ZERO);
            wait(30).await;
        };
        hang_until_overdue(1).await;
        assert_eq!(cluster.short_of_copies(), 0);
        blobs.iter().for_each(|&(id, _)| cluster.catalog.lock().table.release(id));
        hang_until_overdue(cluster.counter("overdue_upkeep") + 1).await;
        assert!(cluster.hosts[2].disk.paths().len() <= 2);
    });
}

#[test]
fn a_new_node_takes_its_share_of_old_blobs_and_then_nothing_moves() {
    (0..8).for_each(add_two_nodes);
}

fn add_two_nodes(seed: u64) {
    run(seed, |world| async move {
        let mut cluster = Cluster::start(world, 3).await;
        let blobs = fill(&cluster, 200, 1000).await;
        cluster.add_node().await;
        cluster.add_node().await;
        wait(180).await;
        let moved_bytes = cluster.counter("moved_bytes");
        wait(180).await;
        assert_eq!(cluster.counter("moved_bytes"), moved_bytes);
        // Writers keep their copies, and the other four nodes share the rest: 100 each.
        let held = Vec::from_iter(cluster.hosts.iter().map(|host| host.disk.paths().len()));
        assert!(held[..3].iter().all(|count| (130..=137).contains(count)), "{held:?}");
        assert!(held[3..].iter().all(|count| (97..=103).contains(count)), "{held:?}");
        for (id, data) in &blobs {
            cluster.assert_three_sound_copies(*id, data).await;
        }
    });
}

#[test]
fn old_blobs_in_a_table_of_several_slices_are_repaired_and_removed() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 4).await;
        let real = fill(&cluster, 8, 100).await;
        let after = NewBlob { copies: vec![BUCKET], ..cluster.put(1, &real[0].1).await.unwrap() };
        for number in 1000..20_000 {
            cluster
                .catalog
                .lock()
                .table
                .admit(&NewBlob { id: BlobId { number, ..after.id }, ..after.clone() })
                .unwrap();
        }
        wait(125).await;
        cluster.take_down(0);
        wait(70).await;
        assert!(real.iter().all(|&(id, _)| cluster.files(id).is_superset(&[1, 2, 3].into())));
        real.iter().for_each(|&(id, _)| cluster.catalog.lock().table.release(id));
        wait(12).await;
        assert!(real.iter().all(|&(id, _)| cluster.files(id).is_subset(&[0].into())));
    });
}

#[test]
fn a_drained_node_can_leave_with_nothing_lost() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 4).await;
        let blobs = fill(&cluster, 20, 1000).await;
        let is_drained = || {
            let catalog = cluster.catalog.lock();
            catalog.table.is_drained(NodeId(0), &catalog.peers)
        };
        cluster.change_peer(0, |peer| peer.draining = true);
        assert!(!is_drained());
        assert!(!cluster.put(0, &blobs[0].1).await.unwrap().copies.contains(&NodeId(0)));
        wait(8).await;
        assert!(is_drained());
        cluster.take_down(0);
        cluster.hosts[0].disk.restore(Default::default());
        cluster.catalog.lock().table.forget_node(NodeId(0));
        wait(1).await;
        for (id, data) in &blobs {
            cluster.assert_three_sound_copies(*id, data).await;
        }
    });
}

#[test]
fn a_rolled_back_disk_reuses_no_name_and_is_filled_again() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 3).await;
        let old_disk = cluster.hosts[0].disk.image();
        let blobs = fill(&cluster, 9, 1000).await;
        cluster.take_down(0);
        cluster.hosts[0].disk.restore(old_disk);
        cluster.hosts[0].jump_clock(-3_600_000_000_000);
        cluster.restart(0).await;
        wait(3).await;
        assert!(blobs.iter().all(|&(id, _)| cluster.nodes[0].holders(id).len() == 2));
        assert!(cluster.put(0, &blobs[0].1).await.unwrap().id.generation > blobs[0].0.generation);
        wait(65).await;
        for (id, data) in &blobs {
            cluster.assert_three_sound_copies(*id, data).await;
        }
    });
}

#[test]
fn scrubbing_finds_a_flipped_bit_a_short_file_and_a_missing_one() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        let blobs = fill(&cluster, 3, 50_000).await;
        cluster.hosts[0].disk.corrupt(&path(blobs[0].0));
        cluster.hosts[1].disk.truncate(&path(blobs[1].0));
        cluster.hosts[2].disk.remove(&path(blobs[2].0)).await.unwrap();
        wait(100).await;
        assert_eq!(cluster.counter("damaged_copies"), 3);
        for (id, data) in &blobs {
            cluster.assert_three_sound_copies(*id, data).await;
        }
    });
}

#[test]
fn three_copies_damaged_in_different_places_fix_each_other() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 3).await;
        let (id, data) = fill(&cluster, 1, 6_000_000).await.remove(0);
        for node in 0..3 {
            let disk = cluster.hosts[node].disk.clone();
            let mut file = disk.read(&path(id)).await.unwrap().to_vec();
            file[node * 2_500_000] ^= 1;
            disk.write(&path(id), vec![file.into()]).await.unwrap();
            cluster.restart(node).await;
        }
        wait(60).await;
        cluster.assert_three_sound_copies(id, &data).await;
    });
}

#[test]
fn a_paused_writer_cannot_commit_a_blob_that_was_cleaned_away() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        let blob = cluster.put(0, &content(0, 100)).await.unwrap();
        for second in 0..200 {
            let admissible = cluster.catalog.lock().table.check(&blob).is_ok();
            assert!(admissible || second >= 120);
            wait(1).await;
            assert!(!admissible || cluster.files(blob.id).len() == 3);
        }
        assert!(cluster.files(blob.id).is_empty());
        assert_eq!(cluster.catalog.lock().table.admit(&blob), Err(AdmitError::GenerationClosed));
    });
}

#[test]
fn copies_spread_over_zones_once_there_are_any_and_again_after_one_was_lost() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 9).await;
        let assert_spread = async |cluster: &Cluster, blobs: &[(BlobId, Bytes)]| {
            for (id, data) in blobs {
                cluster.assert_three_sound_copies(*id, data).await;
                assert!(cluster.files(*id).iter().map(|node| node / 3).eq(0..3), "{:?}", cluster.files(*id));
            }
        };
        let mut blobs = fill(&cluster, 72, 100).await;
        (0..9).for_each(|node| cluster.change_peer(node, |peer| peer.zone = Some(["a", "b", "c"][node / 3].into())));
        assert_spread(&cluster, &fill(&cluster, 72, 100).await).await;
        wait(300).await;
        assert_spread(&cluster, &blobs).await;

        (6..9).for_each(|node| cluster.take_down(node));
        for seed in 0..24 {
            let (data, writer) = (content(seed as u64, 100), seed % 6);
            let blob = cluster.put(writer, &data).await.unwrap();
            assert!(blob.copies.iter().any(|node| node.0 as usize / 3 != writer / 3));
            cluster.catalog.lock().table.admit(&blob).unwrap();
            blobs.push((blob.id, data));
        }
        wait(100).await;
        assert_eq!(cluster.short_of_copies(), 0);
        for node in 6..9 {
            cluster.restart(node).await;
        }
        wait(300).await;
        assert_spread(&cluster, &blobs).await;
    });
}

#[test]
fn blobs_that_one_site_alone_has_are_short_of_copies_until_the_other_has_fetched_them() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 6).await;
        (0..6).for_each(|node| cluster.change_peer(node, |peer| peer.zone = Some(["a", "b"][node / 3].into())));
        (3..6).for_each(|node| cluster.take_down(node));
        let mut blobs = Vec::new();
        for seed in 0..24 {
            blobs.push(cluster.commit(seed % 3, &content(seed as u64, 100)).await);
        }
        wait(10).await;
        for node in 3..6 {
            cluster.restart(node).await;
        }
        assert_eq!(cluster.short_of_copies(), 24);
        wait(10).await;
        assert_eq!(cluster.short_of_copies(), 0);
        assert!(blobs.iter().all(|&id| cluster.files(id).iter().any(|&node| node >= 3)));

        let (last_in_site, catalog) = (*cluster.files(blobs[0]).last().unwrap(), cluster.catalog.lock());
        assert!(!catalog.table.is_drained(NodeId(last_in_site as u64), &catalog.peers));
    });
}

#[test]
fn neither_puts_nor_repair_make_third_copies_that_would_not_fit() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 4).await;
        let old = fill(&cluster, 12, 100).await;
        wait(5).await;
        cluster.take_down(3);
        cluster.catalog.lock().lacks_room = true;
        let new = cluster.commit(0, &content(99, 100)).await;
        wait(200).await;
        assert_eq!((cluster.files(new).len(), cluster.counter("repaired_bytes")), (2, 0));
        cluster.catalog.lock().lacks_room = false;
        wait(200).await;
        assert!(old.iter().map(|it| it.0).chain([new]).all(|id| (0..3).all(|node| cluster.files(id).contains(&node))));
    });
}

#[test]
fn a_put_settles_for_its_own_zone_if_the_other_says_that_it_is_full_but_not_if_it_is_silent() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        (0..3).for_each(|node| cluster.change_peer(node, |peer| peer.zone = Some(["a", "b"][node / 2].into())));
        cluster.catalog.lock().asks_two_zones = true;
        cluster.hosts[2].disk.set_full(true);
        assert_eq!(cluster.put(0, &content(1, 100)).await.unwrap().copies.len(), 2);
        cluster.hosts[2].lose_power();
        cluster.put(0, &content(2, 100)).await.unwrap_err();
    });
}
