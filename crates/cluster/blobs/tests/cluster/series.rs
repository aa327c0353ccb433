//! Blobs that travel as changes are stored whole, whatever their nodes have lost.

use bytes::Bytes;
use reqpath_blobs::{BlobId, Part, Series};
use reqpath_platform::simulation::run;
use reqpath_records::{Batch, Name, Record, Span, SpanId};

use crate::rig::{Cluster, content, path, wait};

/// A hundred requests stay open, and five more end in each batch.
fn batch(host: &str, number: u64) -> Part {
    let record = format!(
        r#"{{"id":"0000000000000001","host":"{host}","service":"s","instance":"s-1","kind":"server","method":"GET /",
        "start_ns":1,"end_ns":2,"local":"10.0.0.1:80","peer":"10.0.0.2:4000","seq":1,"status":200,"error":false}}"#
    );
    let span = serde_json::from_str::<Record>(&record).unwrap().span;
    let open = |id: u64| Span { id: SpanId(id), seq: id as u32 * 7919, start_ns: id as i64, end_ns: None, ..span };
    let ended = (5 * number..5 * number + 5).map(|id| Span { end_ns: Some(1000), ..open(id) }).collect();
    let open = (5 * number + 5..5 * number + 105).map(open).collect();
    (Some(host.into()), Batch { spans: ended, open, ..Batch::empty(host.into(), 1000) }.encode())
}

fn models(host: &str, version: u64, bytes: usize) -> Part {
    (Some(host.into()), content(Name::new(host).stable_hash() + version, bytes))
}

impl Cluster {
    /// Also says what share of its two copies did not travel.
    async fn commit_in(&self, series: Series, parts: Vec<Part>) -> (BlobId, f64) {
        let (blobs, before) = (self.nodes[0].clone(), self.counter("spared_bytes"));
        let data = Bytes::from_iter(parts.iter().flat_map(|(_, part)| part.clone()));
        let blob =
            self.hosts[0].process().spawn(async move { blobs.put_in(series, parts).await }).await.unwrap().unwrap();
        self.catalog.lock().table.admit(&blob).unwrap();
        wait(3).await;
        self.assert_three_sound_copies(blob.id, &data).await;
        (blob.id, (self.counter("spared_bytes") - before) as f64 / (2 * data.len()) as f64)
    }

    fn partner(&self, id: BlobId) -> usize {
        self.files(id).into_iter().find(|&node| node != 0).unwrap()
    }
}

#[test]
fn batches_travel_as_changes_while_other_blobs_take_turns_among_the_nodes() {
    run(1, |world| async move {
        let (cluster, mut other_holders) = (Cluster::start(world, 6).await, std::collections::BTreeSet::new());
        for number in 0..30 {
            let parts =
                vec![batch("a", 2 * number), batch("a", 2 * number + 1), batch("b", number), (None, "head".into())];
            let (_, spared) = cluster.commit_in(Series::LogObjects, parts).await;
            assert!(spared > if number == 0 { 0.2 } else { 0.7 }, "{spared} of blob {number}");
            let other = cluster.commit(0, &content(number, 100)).await;
            wait(1).await;
            other_holders.extend(cluster.files(other));
        }
        assert_eq!((other_holders.len(), cluster.counter("failed_rebuilds")), (6, 0));
    });
}

#[test]
fn only_the_changed_parts_of_a_checkpoint_travel_however_large_it_is() {
    for bytes in [10_000, 5_000_000] {
        run(2, |world| async move {
            let cluster = Cluster::start(world, 5).await;
            let parts = |version| {
                vec![
                    (None, content(version, 50)),
                    models("a", 0, bytes),
                    models("b", version, bytes),
                    models("c", 0, 2 * bytes),
                ]
            };
            assert_eq!(cluster.commit_in(Series::Checkpoints, parts(0)).await.1, 0.0);
            let (_, spared) = cluster.commit_in(Series::Checkpoints, parts(1)).await;
            assert!((0.73..0.75).contains(&spared), "{spared}");
        });
    }
}

#[test]
fn a_node_whose_earlier_blob_is_damaged_is_sent_the_whole_of_the_next() {
    for series in [Series::LogObjects, Series::Checkpoints] {
        run(3, |world| async move {
            let mut cluster = Cluster::start(world, 5).await;
            let parts =
                |number| vec![if series == Series::LogObjects { batch("a", number) } else { models("a", 0, 9000) }];
            let (first, _) = cluster.commit_in(series, parts(0)).await;
            let partner = cluster.partner(first);
            cluster.restart(partner).await;
            let (second, spared) = cluster.commit_in(series, parts(1)).await;
            assert!(spared > 0.7, "its disk serves as well as its cache, but {spared} was spared");
            cluster.restart(partner).await;
            cluster.hosts[partner].disk.corrupt(&path(second));
            let (third, spared) = cluster.commit_in(series, parts(2)).await;
            assert!(spared < 0.5 && cluster.files(third).contains(&partner));
            assert_eq!(cluster.counter("failed_rebuilds"), 1);
            assert!(cluster.commit_in(series, parts(3)).await.1 > 0.7);
        });
    }
}

#[test]
fn a_node_that_stands_in_for_another_is_sent_no_changes_from_what_it_lacks() {
    run(4, |world| async move {
        let cluster = Cluster::start(world, 5).await;
        let (first, _) = cluster.commit_in(Series::LogObjects, vec![batch("a", 0)]).await;
        cluster.take_down(cluster.partner(first));
        assert!((0.3..0.5).contains(&cluster.commit_in(Series::LogObjects, vec![batch("a", 1)]).await.1));
        assert!(cluster.commit_in(Series::LogObjects, vec![batch("a", 2)]).await.1 > 0.7);
        assert_eq!(cluster.counter("failed_rebuilds"), 0);
    });
}

#[test]
fn a_batch_in_an_unusual_spelling_is_stored_as_it_came() {
    run(5, |world| async move {
        let (cluster, (host, usual)) = (Cluster::start(world, 3).await, batch("a", 1));
        // The count of its ended spans, in two bytes.
        let at = usual.iter().position(|&byte| byte == 5 << 1 | 1).unwrap();
        let unusual = Bytes::from([&usual[..at], &[5 << 2 | 2, 0], &usual[at + 1..]].concat());
        assert_eq!(Batch::decode(&unusual), Batch::decode(&usual));
        cluster.commit_in(Series::LogObjects, vec![batch("a", 0)]).await;
        assert_eq!(cluster.commit_in(Series::LogObjects, vec![(host, unusual)]).await.1, 0.0);
        assert_eq!(cluster.counter("failed_rebuilds"), 2);
    });
}
