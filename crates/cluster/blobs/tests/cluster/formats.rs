//! Files as the first release wrote them. They are never regenerated.

use std::collections::BTreeMap;

use reqpath_blobs::{AdmitError, BlobId, BlobTable, NewBlob};
use reqpath_platform::simulation::run;
use reqpath_platform::{Disk, NodeId, tagged};

use crate::rig::{Cluster, content, path};

const ID: BlobId = BlobId { writer: NodeId(0), generation: 1_798_761_600, number: 1 };

/// The catalog reads a table of that release into frozen types, and passes it on in the tagged form.
#[derive(serde::Serialize, serde::Deserialize)]
struct FirstTable {
    blobs: BTreeMap<BlobId, FirstBlob>,
    writers: BTreeMap<NodeId, (BTreeMap<u64, Vec<u8>>, bool)>,
    cluster_name: Option<u64>,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct FirstBlob {
    bytes: u64,
    holders: Vec<NodeId>,
    damaged: Vec<NodeId>,
}

#[test]
fn a_blob_and_a_table_in_the_first_format_still_open() {
    run(1, |world| async move {
        let first: FirstTable = postcard::from_bytes(include_bytes!("../fixtures/table-v1")).unwrap();
        let table: BlobTable = tagged::decode(&tagged::encode(&first)).unwrap();
        assert_eq!(tagged::decode(&tagged::encode(&table)).as_ref(), Ok(&table));
        let released = NewBlob { id: BlobId { number: 0, ..ID }, bytes: 1, copies: vec![NodeId(0)] };
        assert_eq!((table.size(ID), table.check(&released)), (Some(17_000), Err(AdmitError::SeenBefore)));

        let mut cluster = Cluster::start(world, 1).await;
        cluster.catalog.lock().table = table;
        cluster.hosts[0].disk.write(&path(ID), vec![include_bytes!("../fixtures/blob-v1")[..].into()]).await.unwrap();
        cluster.restart(0).await;
        assert_eq!(cluster.read(0, ID, 0..17_000).await, Ok(content(1, 17_000)));
    });
}

#[test]
fn a_sound_file_under_another_name_is_not_believed() {
    run(1, |world| async move {
        let mut cluster = Cluster::start(world, 1).await;
        let (one, other) = (cluster.commit(0, &content(1, 100)).await, cluster.commit(0, &content(2, 100)).await);
        let disk = cluster.hosts[0].disk.clone();
        disk.write(&path(other), vec![disk.read(&path(one)).await.unwrap()]).await.unwrap();
        cluster.restart(0).await;
        assert!(cluster.read(0, other, 0..100).await.is_err());
    });
}
