//! A merge replaces old traces, so a node that lacks its result is no backup of them.

use reqpath_blobs::{BlobId, Registry};
use reqpath_platform::simulation::{World, run};
use reqpath_query::Retention;
use tokio::time::sleep;

use crate::SECOND;
use crate::rig::Cluster;

/// Seals on two nodes until the first merge, and gives its blob as that is committed.
async fn until_merged(cluster: &mut Cluster) -> BlobId {
    for commit in 0..100 {
        cluster.seal(commit % 2).await;
        for _ in 0..100 {
            sleep(SECOND / 100).await;
            let node = &cluster.nodes[0];
            if let Some(merged) = node.catalog.read(|state| state.segments.visible().find(|it| it.level > 0)) {
                return merged.blob;
            }
        }
    }
    panic!("nothing was merged");
}

async fn with_room_for_two_copies(world: World) -> Cluster {
    let cluster = Cluster::start(world, Retention::default()).await;
    cluster.volumes[2..].iter().for_each(|volume| volume.lock().fails_writes = true);
    cluster
}

/// Whether this blob is one of those that the status counts.
fn is_short_of_copies(cluster: &Cluster, blob: BlobId) -> bool {
    let catalog = &cluster.nodes[0].catalog;
    let (peers, mut table) = (catalog.peers(), catalog.read(|state| state.blobs.clone()));
    let with_it = table.totals(&peers).blobs_short_of_copies;
    table.release(blob);
    with_it > table.totals(&peers).blobs_short_of_copies
}

#[test]
fn a_merge_is_committed_with_all_three_copies() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, Retention::default()).await;
        let merged = until_merged(&mut cluster).await;
        assert_eq!(cluster.nodes[0].blobs.holders(merged).len(), 3);
    });
}

#[test]
fn a_merge_whose_third_copy_fails_goes_on_and_is_short_of_copies_at_once() {
    run(1, |world| async move {
        let mut cluster = with_room_for_two_copies(world).await;
        let merged = until_merged(&mut cluster).await;
        assert!(is_short_of_copies(&cluster, merged));
    });
}

#[test]
#[should_panic(expected = "a new trace lacks its third copy unseen")]
fn known_issue_a_backup_of_one_node_can_lack_the_last_seconds() {
    run(1, |world| async move {
        let mut cluster = with_room_for_two_copies(world).await;
        assert!(cluster.seal(0).await.1);
        sleep(SECOND).await;
        let segment = cluster.nodes[0].catalog.read(|state| state.segments.visible().next()).unwrap();
        assert!(is_short_of_copies(&cluster, segment.blob), "a new trace lacks its third copy unseen");
    });
}
