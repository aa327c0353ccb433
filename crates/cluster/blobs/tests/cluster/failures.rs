//! What a failed read or write proves, and what it does not.

use reqpath_blobs::BlobError;
use reqpath_platform::simulation::run;

use crate::rig::{Cluster, content, wait};

#[test]
fn a_copy_that_cannot_be_read_for_a_while_is_not_lost() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 1).await;
        let id = cluster.commit(0, &content(0, 100)).await;
        cluster.take_down(0);
        cluster.restart(0).await;
        cluster.hosts[0].disk.set_failing(true);
        assert!(cluster.read(0, id, 0..100).await.is_err());
        wait(60).await;
        assert!(!cluster.catalog.lock().table.is_lost(id));
        cluster.hosts[0].disk.set_failing(false);
        assert_eq!(cluster.read(0, id, 0..100).await, Ok(content(0, 100)));
    });
}

#[test]
fn a_put_is_refused_as_full_only_if_full_disks_alone_prevent_it() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        cluster.hosts[0].disk.set_full(true);
        cluster.hosts[1].disk.set_failing(true);
        assert!(matches!(cluster.put(0, &content(0, 10)).await, Err(BlobError::Unavailable(_))));
        assert!(!cluster.nodes[0].is_full());
        cluster.hosts[2].disk.set_full(true);
        assert!(matches!(cluster.put(0, &content(0, 10)).await, Err(BlobError::Full(_))));
        assert!(cluster.nodes[0].is_full());
        wait(6).await;
        assert!(!cluster.nodes[0].is_full());
    });
}

#[test]
fn full_disks_are_a_fault_of_storage_while_they_refuse_puts() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        cluster.hosts.iter().for_each(|host| host.disk.set_full(true));
        assert!(cluster.put(0, &content(0, 10)).await.is_err());
        assert!(cluster.nodes[0].store_fault().is_some_and(|fault| fault.contains("full")));
        wait(6).await;
        assert_eq!(cluster.nodes[0].store_fault(), None);
    });
}

#[test]
fn puts_that_keep_failing_are_named_until_one_succeeds() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        cluster.hosts.iter().for_each(|host| host.disk.set_failing(true));
        for has_lasted in [false, true] {
            assert!(cluster.put(0, &content(0, 10)).await.is_err());
            assert_eq!(cluster.nodes[0].put_fault().is_some(), has_lasted);
            assert_eq!(cluster.nodes[0].store_fault().is_some(), has_lasted);
            wait(11).await;
        }
        cluster.hosts.iter().for_each(|host| host.disk.set_failing(false));
        cluster.put(0, &content(0, 10)).await.unwrap();
        assert_eq!(cluster.nodes[0].put_fault(), None);
    });
}

#[test]
fn a_draining_node_of_three_still_gets_every_blob() {
    run(1, |world| async move {
        let cluster = Cluster::start(world, 3).await;
        cluster.change_peer(2, |peer| peer.draining = true);
        let at_once = cluster.commit(0, &content(0, 100)).await;
        wait(3).await;
        cluster.assert_three_sound_copies(at_once, &content(0, 100)).await;
        cluster.hosts[2].disk.set_full(true);
        let missed = cluster.commit(0, &content(1, 100)).await;
        wait(4).await;
        assert_eq!(cluster.short_of_copies(), 1);
        cluster.hosts[2].disk.set_full(false);
        wait(65).await;
        cluster.assert_three_sound_copies(missed, &content(1, 100)).await;
    });
}
