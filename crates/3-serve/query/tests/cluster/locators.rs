//! Finding a key with no time given.

use reqpath_platform::simulation::run;
use reqpath_query::Retention;
use reqpath_store::{KeyQuery, Traces};
use tokio::time::sleep;

use crate::rig::{Cluster, NODES};
use crate::{SECOND, seal_many};

#[test]
fn a_key_is_found_through_locators_whichever_node_is_lost() {
    run(31, |world| async move {
        let mut cluster = Cluster::start(world, Retention::default()).await;
        cluster.padding_bytes = 256 << 10;
        let sealed = seal_many(&mut cluster, 530).await;
        sleep(10 * SECOND).await;
        for lost in 0..NODES {
            cluster.hosts[lost].lose_power();
            sleep(3 * SECOND).await;
            let asker = (lost + 1) % NODES;
            let located =
                |cluster: &Cluster| cluster.nodes[asker].traces.backend().counters().get("runs_located").copied();
            let before = located(&cluster).unwrap_or(0);
            let wanted = [&sealed[lost], &sealed[sealed.len() * 2 / 3], &sealed[sealed.len() - 1]];
            for trace in wanted {
                let query = KeyQuery {
                    keys: Vec::from_iter(trace.root().span.facts.message_key),
                    limit: 9,
                    ..KeyQuery::default()
                };
                let found =
                    cluster.on(asker, |node| async move { node.traces.keyed(&query).await }).await.unwrap().unwrap();
                assert_eq!(
                    (Vec::from_iter(found.traces.iter().map(|it| it.id)), found.partial),
                    (vec![trace.id], None)
                );
            }
            assert_eq!(located(&cluster), Some(before + 2 * wanted.len() as u64));
            cluster.nodes[lost] = cluster.boot(lost).await;
            sleep(10 * SECOND).await;
        }
    });
}
