//! Queries over a range whose oldest segments the disk budget keeps thinning.

use bytesize::ByteSize;
use reqpath_platform::simulation::run;
use reqpath_query::Retention;
use reqpath_store::{Filter, Search, Traces};
use tokio::time::sleep;

use crate::rig::Cluster;
use crate::{Follower, SECOND};

#[test]
fn searches_stay_where_the_skip_indexes_are_and_the_status_explains_each_absence() {
    run(26, |world| async move {
        let retention = Retention { disk_budget: Some(ByteSize::mib(3 * 100)), ..Retention::default() };
        let mut cluster = Cluster::start(world, retention).await;
        cluster.padding_bytes = 1 << 20;
        let mut sealed = Vec::new();
        for _ in 0..95 {
            sealed.extend(cluster.seal(4).await.0);
        }
        sleep(10 * SECOND).await;
        let asker = cluster.nodes[0].clone();
        let searching = cluster.hosts[0].process().spawn(async move {
            let filter = Filter { service: Some("nobody".into()), ..Filter::default() };
            let search = Search { filter, limit: 1, after: None };
            for _ in 0..1000 {
                assert_eq!(asker.traces.search(&search).await.unwrap().partial, None);
            }
        });
        for _ in 0..40 {
            sealed.extend(cluster.seal(4).await.0);
            sleep(SECOND / 4).await;
        }
        searching.await.unwrap();
        let counters = cluster.nodes[0].traces.backend().counters();
        assert!(counters["query_listings_outdated"] > 0 && !counters.contains_key("query_tasks_taken_back"));

        sleep(SECOND).await;
        let mut follower = Follower::default();
        follower.catch_up(&cluster, 1).await;
        let storage = cluster
            .on(2, |node| async move { node.catalog.draft_status().await })
            .await
            .unwrap()
            .unwrap()
            .status
            .storage;
        assert!(follower.seen.len() < sealed.len() && storage.failed_kept_since_ns.is_none());
        let since_ns = storage.all_kept_since_ns.unwrap();
        for trace in sealed {
            let age_ns = since_ns - trace.id.assembled_ns();
            match follower.seen.contains_key(&trace.id) {
                true => assert!(trace.first_failure.is_some() || age_ns < SECOND.as_nanos() as i64),
                false => assert!(trace.first_failure.is_none() && age_ns > 0),
            }
        }
    });
}
