use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use reqpath_platform::simulation::run;
use reqpath_platform::{Disk, Handler, Platform, Service, spawn};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Counter(AtomicU64);

#[async_trait::async_trait]
impl Handler for Counter {
    async fn handle(&self, _: Bytes) -> Result<Bytes, String> {
        Ok(self.0.fetch_add(1, Relaxed).to_string().into())
    }
}

#[test]
fn a_process_pauses_and_dies_with_the_tasks_that_its_tasks_started() {
    run(1, |world| async move {
        let (process, _) = world.host("a").boot();
        let ticks = Arc::new(AtomicU64::new(0));
        let ticking = ticks.clone();
        let tick = async move {
            loop {
                ticking.fetch_add(1, Relaxed);
                sleep(SECOND / 10).await;
            }
        };
        process.spawn(async { drop(spawn(tick)) });
        let is_ticking = async || {
            sleep(SECOND).await;
            ticks.swap(0, Relaxed) > 0
        };
        assert!(is_ticking().await);
        process.pause();
        assert!(!is_ticking().await);
        process.resume();
        assert!(is_ticking().await);
        process.kill();
        process.resume();
        assert!(!is_ticking().await);
        assert_eq!(Arc::strong_count(&ticks), 1);
    });
}

#[test]
#[should_panic(expected = "a task panicked")]
fn a_task_cannot_escape_its_process() {
    run(1, |world| async move {
        world.host("a").boot().0.spawn(async { drop(tokio::spawn(async {})) });
        sleep(SECOND).await;
    });
}

#[test]
fn a_one_way_cut_loses_the_answer_but_not_the_request() {
    run(1, |world| async move {
        let (a, b) = (world.host("a").boot().1, world.host("b").boot().1);
        b.network.serve(Service::Query, Arc::new(Counter::default()));
        world.network.cut_one_way("b", "a");
        assert!(a.network.call("b", Service::Query, vec![], SECOND).await.is_err());
        world.network.heal();
        assert_eq!(a.network.call("b", Service::Query, vec![], SECOND).await.unwrap(), "1");
    });
}

#[test]
fn a_power_loss_keeps_what_was_synced_and_any_prefix_of_the_rest() {
    let outcome = |seed| {
        run(seed, |world| async move {
            let host = world.host("a");
            host.disk.append("log", "ab".into()).await.unwrap();
            host.disk.sync("log").await.unwrap();
            host.disk.append("log", "cd".into()).await.unwrap();
            host.lose_power();
            host.disk.read("log").await.unwrap()
        })
    };
    assert_eq!((0..50).map(outcome).collect::<BTreeSet<_>>(), ["ab", "abc", "abcd"].map(Bytes::from).into());
}

#[test]
fn the_seed_decides_the_run() {
    let history = |seed| {
        run(seed, |world| async move {
            world.network.set_loss(0.2);
            world.host("server").boot().1.network.serve(Service::Query, Arc::new(Counter::default()));
            let go = tokio::sync::watch::Sender::new(());
            let mut calls = tokio::task::JoinSet::new();
            for client in 0..20 {
                let (network, mut go) = (world.host(&client.to_string()).boot().1.network, go.subscribe());
                calls.spawn(async move {
                    go.changed().await.unwrap();
                    (client, network.call("server", Service::Query, vec![], SECOND).await)
                });
            }
            sleep(SECOND).await;
            go.send_replace(());
            calls.join_all().await
        })
    };
    assert_eq!(history(1), history(1));
    assert_ne!(history(1), history(2));
}

#[test]
fn a_narrow_link_is_shared_by_its_connections_and_skips_calls_that_were_given_up() {
    run(1, |world| async move {
        let (a, b) = (world.host("a"), world.host("b"));
        let (network, server) = (a.boot().1.network, b.boot().1.network);
        for service in [Service::Blobs, Service::Consensus] {
            server.serve(service, Arc::new(Counter::default()));
        }
        b.capacity.limit_bandwidth(Some(1e6));
        let began = Instant::now();
        let call = async |service, bytes, limit| {
            let answer = network.call("b", service, vec![vec![0; bytes].into()], limit).await;
            answer.ok().map(|_| began.elapsed().as_millis())
        };
        let times = tokio::join!(
            biased;
            call(Service::Blobs, 2_000_000, 9 * SECOND),
            call(Service::Blobs, 5_000_000, SECOND),
            call(Service::Blobs, 1, 9 * SECOND),
            call(Service::Consensus, 1, 9 * SECOND),
        );
        assert!(matches!(times, (Some(2000..2020), None, Some(2000..2020), Some(6..16))), "{times:?}");
    });
}

#[test]
fn jobs_take_time_for_messages_and_spans_of_any_size_and_short_ones_go_first() {
    for bytes in [10, 10_000] {
        run(1, |world| async move {
            let host = world.host("a");
            let (_, platform) = host.boot();
            host.capacity.limit_processor(Some(100.0));
            host.disk.write("batches", vec![vec![0; bytes].into()]).await.unwrap();
            let began = Instant::now();
            host.disk.read("batches").await.unwrap();
            world.network.upload("agent", "a", bytes, 2).await;
            platform.machine.foresee_linking(2);
            let seconds = move || began.elapsed().as_secs();
            assert_eq!(tokio::join!(platform.compute_bulk(seconds), platform.compute(seconds)), (10, 8));
        });
    }
}

#[test]
fn work_on_one_link_disk_or_node_shifts_no_others_draws() {
    let draws = |other_rounds| {
        run(1, |world| async move {
            let [a, b, c] = ["a", "b", "c"].map(|address| world.host(address).boot().1);
            b.network.serve(Service::Blobs, Arc::new(Counter::default()));
            let work = async |platform: &Platform| {
                let began = Instant::now();
                platform.network.call("b", Service::Blobs, Vec::new(), SECOND).await.unwrap();
                platform.disk.write("file", Vec::new()).await.unwrap();
                (began.elapsed(), platform.machine.random())
            };
            let mut draws = Vec::new();
            for _ in 0..20 {
                for _ in 0..other_rounds {
                    work(&c).await;
                }
                draws.push((work(&a).await, world.rng.random()));
            }
            draws
        })
    };
    assert_eq!(draws(0), draws(3));
}
