use bytes::Bytes;
use reqpath_platform::Disk;
use reqpath_platform::simulation::{World, run};
use reqpath_records::{Batch, Coverage};

use crate::cluster::Ingest;
use crate::rig::{ROOMY, Rig, batch, wait_ms};

#[test]
fn a_hundred_thousand_records_through_a_tiny_spool_add_up() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        rig.ingest().unable_to_commit = true;
        let shipper = rig.boot(20_000).await;
        for first in (0..100_000).step_by(100) {
            rig.ingest().unable_to_commit = first < 90_000;
            shipper.ship(batch(first..first + 100)).await;
            let on_disk: u64 = rig.host.disk.list("spool").await.unwrap().iter().map(|(_, bytes)| bytes).sum();
            assert!(shipper.status().spool_bytes <= 20_000 && on_disk <= 25_000);
            wait_ms(50).await;
        }
        let report = rig.finish(&shipper).await;
        assert_eq!(rig.ingest().ledger().captured, 100_000);
        assert!((88_000..91_000).contains(&report.dropped[&"spool_full".into()]));
        assert_eq!(rig.host.disk.paths(), ["answer.v1", "finished.v1"]);

        // Exactly the batches that follow a loss say so.
        for pair in rig.ingest().batches.windows(2) {
            assert_eq!(pair[1].lossy, pair[0].spans[99].id.0 + 1 != pair[1].spans[0].id.0);
        }
    });
}

#[test]
fn a_source_that_can_wait_loses_nothing_to_a_tiny_spool() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        let shipper = rig.boot(1000).await;
        for first in (0..5000).step_by(100) {
            shipper.ship_waiting(batch(first..first + 100)).await;
        }
        assert_eq!(rig.finish(&shipper).await.acknowledged, 5000);
    });
}

#[test]
fn a_backlog_too_large_for_memory_comes_back_from_disk() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        rig.ingest().pushing_back = true;
        let shipper = rig.boot(ROOMY).await;
        for first in (0..1_500_000).step_by(10_000) {
            shipper.ship(batch(first..first + 10_000)).await;
        }
        assert!(shipper.status().spool_bytes > 20 << 20);
        rig.ingest().pushing_back = false;
        rig.finish(&shipper).await;
        assert_eq!(rig.ingest().ledger().stored, 1_500_000);
    });
}

#[test]
fn damage_to_the_spool_is_counted_and_costs_only_what_it_touches() {
    for seed in 0..50 {
        run(seed, |world| async move {
            let rig = Rig::new(world);
            rig.ingest().pushing_back = true;
            let shipper = rig.boot(ROOMY).await;
            for first in (0..1000).step_by(100) {
                shipper.ship(batch(first..first + 100)).await;
            }
            shipper.ship(batch(1000..1000)).await;
            rig.lose_power();
            rig.host.disk.corrupt(&rig.host.disk.paths()[0]);
            rig.ingest().pushing_back = false;
            let report = rig.finish(&*rig.boot(ROOMY).await).await;
            let ledger = rig.ingest().ledger();
            assert!(ledger.captured == 1000 && ledger.stored >= 900, "{ledger:?}");
            assert_eq!(report.gaps.len(), 1, "the time between the starts is a gap");
        });
    }
}

#[test]
fn a_full_disk_does_not_stop_the_shipping() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        let shipper = rig.boot(ROOMY).await;
        for round in 0..30 {
            rig.host.disk.set_full((10..20).contains(&round));
            shipper.ship(batch(round * 10..round * 10 + 10)).await;
        }
        let report = rig.finish(&shipper).await;
        assert_eq!((report.acknowledged, report.unseen[&"spool_write_errors".into()]), (300, 10));
    });
}

#[test]
fn a_stream_goes_on_to_a_new_cluster_through_a_crash() {
    for seed in 0..100 {
        run(seed, |world| async move {
            let rig = Rig::new(world.clone());
            let shipper = rig.boot(ROOMY).await;
            shipper.count_dropped("known_to_the_old_cluster", 7);
            shipper.ship(batch(0..100)).await;
            wait_ms(2000).await;
            *rig.ingest() = Ingest::default();
            for first in (100..500).step_by(100) {
                shipper.ship(batch(first..first + 100)).await;
            }
            wait_ms(world.rng.below(40) as u64).await;
            rig.lose_power();
            rig.finish(&*rig.boot(ROOMY).await).await;
            assert_eq!(rig.ingest().ledger().dropped, 100 + 7);
            assert_eq!(rig.ingest().span_ids(), (100..500).collect::<Vec<_>>());
        });
    }
}

#[test]
fn an_old_copy_of_the_disk_doubles_nothing() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        let shipper = rig.boot(ROOMY).await;
        shipper.ship(batch(0..100)).await;
        let old_disk = rig.host.disk.image();
        shipper.ship(batch(100..200)).await;
        rig.finish(&shipper).await;
        rig.host.disk.restore(old_disk);
        let shipper = rig.boot(ROOMY).await;
        shipper.ship(batch(200..300)).await;
        rig.finish(&shipper).await;
        assert_eq!(rig.ingest().ledger().stored, 300);
    });
}

#[test]
fn a_spool_from_a_later_release_is_refused_by_name() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        rig.host.disk.write("spool/0.0.v2", vec![Bytes::from("new")]).await.unwrap();
        assert!(rig.try_boot(ROOMY).await.err().unwrap().to_string().starts_with("spool/0.0.v2: "));
    });
}

async fn ship_fixture(world: World, name: &str) -> Rig {
    let rig = Rig::new(world);
    for file in std::fs::read_dir(format!("tests/fixtures/{name}")).unwrap().map(Result::unwrap) {
        let path = format!("spool/{}", file.file_name().display());
        rig.host.disk.write(&path, vec![std::fs::read(file.path()).unwrap().into()]).await.unwrap();
    }
    rig.finish(&*rig.boot(ROOMY).await).await;
    rig
}

/// The files are never regenerated: they hold spans 100..300 under an alias, and 7 spans dropped since it began.
#[test]
fn a_spool_in_the_first_format_still_ships() {
    run(1, |world| async move {
        let rig = ship_fixture(world, "spool-v1").await;
        let ingest = rig.ingest();
        let spans: Vec<_> = ingest.batches.iter().flat_map(|batch| batch.spans.clone()).collect();
        assert_eq!((spans, ingest.ledger().dropped), (batch(100..300).spans, 7));
    });
}

/// Otherwise a copy of its machine could leave the stream with nothing but repeats, and would not be known for a copy.
#[test]
fn an_overtaken_stream_ends_with_the_cut_that_begins_the_next() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        let shipper = rig.boot(1 << 20).await;
        rig.ingest().commit_time = std::time::Duration::from_millis(200);
        for round in 0..220 {
            rig.ingest().unable_to_commit = (1..200).contains(&round);
            shipper.ship(batch(round * 50..round * 50 + 50)).await;
            wait_ms(250).await;
        }
        rig.finish(&shipper).await;
        let ingest = rig.ingest();
        let mut cuts_ns = Vec::from_iter(ingest.streams.values().map(|it| Vec::from_iter(it.cuts_ns.values())));
        cuts_ns.sort_unstable();
        assert_eq!((cuts_ns.len(), cuts_ns[0].last()), (2, cuts_ns[1].first()));
        assert!(ingest.batches.iter().any(|batch| batch.is_greeting() && batch.anchor.is_some()));
    });
}

#[test]
fn later_starts_know_which_batches_of_a_backlog_were_never_sent() {
    for seed in 0..60 {
        run(seed, |world| async move {
            let rig = Rig::new(world.clone());
            let shipper = rig.boot(ROOMY).await;
            rig.ingest().pushing_back = true;
            for round in 0..200 {
                shipper.ship(batch(round * 50..round * 50 + 50)).await;
                wait_ms(250).await;
            }
            rig.ingest().pushing_back = false;
            rig.ingest().commit_time = std::time::Duration::from_millis(200);
            wait_ms(world.rng.below(1000) as u64).await;
            rig.lose_power();
            wait_ms(10).await;
            let sent: usize = rig.ingest().streams.values().map(|stream| stream.cuts_ns.len()).sum();
            rig.ingest().unable_to_commit = true;
            let _unanswered = rig.boot(ROOMY).await;
            wait_ms(2000).await;
            rig.lose_power();
            rig.ingest().unable_to_commit = false;
            rig.finish(&*rig.boot(ROOMY).await).await;
            let vouched: u64 = rig.ingest().streams.values().map(|stream| stream.vouched).sum();
            // A shipment may have been noted and never left.
            assert!(vouched as usize >= (200 - sent) / 2 && sent < 200, "{vouched} {sent}");
            assert_eq!(rig.host.disk.paths(), ["answer.v1", "finished.v1"]);
        });
    }
}

fn covered(round: u64) -> Batch {
    let batch = batch(round * 50..round * 50 + 50);
    Batch { coverage: Some(Coverage::since(0, batch.watermark_ns, Vec::new())), ..batch }
}

/// The files are never regenerated. They hold `covered(1..20)`, of which the first has been sent.
#[test]
fn a_spool_with_trailers_and_a_note_still_ships() {
    run(1, |world| async move {
        // They were cut in the first minute of a world.
        wait_ms(120_000).await;
        let rig = ship_fixture(world, "spool-v1-trailers").await;
        let ingest = rig.ingest();
        let spans: Vec<_> = ingest.batches.iter().flat_map(|batch| batch.spans.clone()).collect();
        assert_eq!(spans, Vec::from_iter((1..20).flat_map(|round| covered(round).spans)));
        assert!(ingest.batches.iter().all(|batch| batch.coverage.is_some()));
        assert_eq!(ingest.streams.values().map(|stream| stream.vouched).sum::<u64>(), 18);
    });
}

#[test]
fn the_present_overtakes_a_backlog_with_or_without_a_restart() {
    for restarts in [false, true] {
        run(1, |world| async move {
            let rig = Rig::new(world);
            let mut shipper = rig.boot(1 << 20).await;
            rig.ingest().commit_time = std::time::Duration::from_millis(200);
            for round in 0..220 {
                rig.ingest().unable_to_commit = (1..200).contains(&round);
                shipper.ship(batch(round * 50..round * 50 + 50)).await;
                wait_ms(250).await;
                if restarts && round == 190 {
                    rig.lose_power();
                    shipper = rig.boot(1 << 20).await;
                }
            }
            rig.finish(&shipper).await;
            assert!(rig.ingest().ahead.is_some());
        });
    }
}
