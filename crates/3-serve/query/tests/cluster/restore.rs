//! An export that is followed across a restore from a backup.

use futures::future::join_all;
use reqpath_platform::simulation::{DiskImage, run};
use reqpath_query::Retention;
use reqpath_store::{ExportCursor, ExportPage, ExportQuery, Filter, QueryError, Traces};
use tokio::time::sleep;

use crate::rig::{Cluster, NODES};
use crate::{Follower, SECOND, seal_many};

/// Gives the disks as they were while the nodes were down.
async fn restart(cluster: &mut Cluster, from: Option<Vec<DiskImage>>) -> Vec<DiskImage> {
    cluster.hosts.iter().for_each(|host| host.lose_power());
    let images = cluster.hosts.iter().map(|host| host.disk.image()).collect();
    cluster.hosts.iter().zip(from.into_iter().flatten()).for_each(|(host, image)| host.disk.restore(image));
    sleep(3 * SECOND).await;
    cluster.nodes = join_all((0..NODES).map(|index| cluster.boot(index))).await;
    sleep(3 * SECOND).await;
    images
}

#[test]
fn a_cursor_from_an_undone_history_skips_nothing() {
    // The restored cluster has not yet come as far as the cursor, or has passed it and merged across the backup.
    for (seed, commits) in [(41, 5), (42, 80)] {
        run(seed, move |world| async move {
            let mut cluster = Cluster::start(world, Retention::default()).await;
            let (mut follower, mut idler) = (Follower::default(), Follower::default());
            seal_many(&mut cluster, 10).await;
            idler.catch_up(&cluster, 0).await;
            let backup = restart(&mut cluster, None).await;
            seal_many(&mut cluster, 20).await;
            follower.catch_up(&cluster, 1).await;

            restart(&mut cluster, Some(backup)).await;
            let sealed = seal_many(&mut cluster, commits).await;
            sleep(5 * SECOND).await;
            follower.expects_rewind = true;
            for follower in [&mut follower, &mut idler] {
                let seen_before = follower.seen.len();
                follower.cursor = follower.cursor.to_string().parse().unwrap();
                follower.catch_up(&cluster, 2).await;
                assert!(sealed.iter().all(|trace| follower.seen.contains_key(&trace.id)));
                assert_eq!(follower.seen.len(), seen_before + sealed.len());
            }
        });
    }
}

#[test]
fn nor_does_one_that_is_dated_after_the_restored_clusters_clocks() {
    run(46, |world| async move {
        let (mut cluster, mut follower) = (Cluster::start(world, Retention::default()).await, Follower::default());
        let backup = restart(&mut cluster, None).await;
        seal_many(&mut cluster, 10).await;
        follower.catch_up(&cluster, 0).await;
        cluster.hosts.iter().for_each(|host| host.jump_clock(-600 * SECOND.as_nanos() as i64));
        restart(&mut cluster, Some(backup)).await;
        let sealed = seal_many(&mut cluster, 30).await;
        let query = ExportQuery { filter: Filter::default(), after: follower.cursor, spans: 100_000 };
        let page = cluster.on(1, |node| async move { node.traces.export(&query).await }).await.unwrap().unwrap();
        assert!(sealed.iter().all(|trace| page.traces.iter().any(|it| it.id == trace.id)), "traces are skipped");
    });
}

/// An older backup is restored, makes this many commits, and gives way to a newer one, which is 20 commits further.
fn follow_across_two_restores(commits: usize) {
    run(45, move |world| async move {
        let (mut cluster, mut follower) = (Cluster::start(world, Retention::default()).await, Follower::default());
        let older = restart(&mut cluster, None).await;
        let in_newer = seal_many(&mut cluster, 20).await;
        let newer = restart(&mut cluster, Some(older)).await;
        seal_many(&mut cluster, commits).await;
        follower.catch_up(&cluster, 0).await;
        restart(&mut cluster, Some(newer)).await;
        follower.expects_rewind = true;
        follower.catch_up(&cluster, 1).await;
        assert!(in_newer.iter().all(|trace| follower.seen.contains_key(&trace.id)), "traces were skipped");
    });
}

#[test]
fn a_cursor_from_a_restore_of_an_older_backup_skips_nothing() {
    follow_across_two_restores(5);
}

#[test]
fn nor_does_one_that_had_come_further_than_the_newer_backup() {
    follow_across_two_restores(30);
}

/// Gives a cursor of a cluster that has made this many commits, and what that cluster says to `other`.
fn cursor_and_answer(seed: u64, commits: usize, other: ExportCursor) -> (ExportCursor, Result<ExportPage, QueryError>) {
    run(seed, move |world| async move {
        let (mut cluster, mut follower) = (Cluster::start(world, Retention::default()).await, Follower::default());
        seal_many(&mut cluster, commits).await;
        follower.catch_up(&cluster, 0).await;
        let query = ExportQuery { filter: Filter::default(), after: other, spans: 1000 };
        (follower.cursor, cluster.on(1, |node| async move { node.traces.export(&query).await }).await.unwrap())
    })
}

#[test]
fn a_cursor_of_a_cluster_that_ran_at_the_same_time_is_refused() {
    let (cursor, _) = cursor_and_answer(43, 10, ExportCursor::default());
    let (_, answer) = cursor_and_answer(44, 80, cursor.to_string().parse().unwrap());
    assert!(matches!(answer, Err(QueryError::Invalid(why)) if why.contains("another cluster's")));
}
