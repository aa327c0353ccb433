//! What a crash catches between the capture and the spool, and how the next start begins.

use std::sync::Arc;
use std::time::Duration;

use reqpath_agent::{Shipper, Tally};
use reqpath_platform::Disk;
use reqpath_platform::simulation::run;
use reqpath_records::CaptureGap;
use tempfile::TempDir;

use crate::cluster::Ingest;
use crate::rig::{ROOMY, Rig, batch, wait_ms};

async fn boot(rig: &Rig, folder: &TempDir) -> (Arc<Shipper>, Arc<Tally>) {
    let tally = Arc::new(Tally::open_patient(folder.path()).unwrap());
    (rig.try_boot_with(ROOMY, Some(tally.clone())).await.unwrap(), tally)
}

#[test]
fn spans_that_never_reached_the_spool_are_counted_once() {
    for seed in 0..100 {
        run(seed, |world| async move {
            let (rig, folder, mut made) = (Rig::new(world.clone()), TempDir::new().unwrap(), 0);
            for _ in 0..8 {
                let (shipper, tally) = boot(&rig, &folder).await;
                rig.ingest().pushing_back = world.rng.chance(0.3);
                for _ in 0..world.rng.below(4) {
                    let (first, spans) = (made, world.rng.below(50) as u64);
                    tally.add(spans as i64);
                    made += spans;
                    let shipper = shipper.clone();
                    // The kill may come before this is written, or before it is synced.
                    rig.host.process().spawn(async move { shipper.ship(batch(first..first + spans)).await });
                    wait_ms(world.rng.below(3).pow(8) as u64).await;
                }
                let in_hand = world.rng.below(3) as u64;
                tally.add(in_hand as i64);
                made += in_hand;
                rig.host.process().kill();
            }
            rig.ingest().pushing_back = false;
            rig.finish(&boot(&rig, &folder).await.0).await;
            rig.finish(&boot(&rig, &folder).await.0).await;
            assert_eq!(rig.ingest().ledger().captured, made, "seed {seed}");
        });
    }
}

#[test]
fn spans_of_a_spools_damaged_end_are_counted_once() {
    for kept_percent in (0..100).step_by(9) {
        run(1, |world| async move {
            let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
            let (shipper, tally) = boot(&rig, &folder).await;
            for first in (0..1000).step_by(100) {
                rig.ingest().pushing_back = first >= if kept_percent < 40 { 0 } else { 300 };
                tally.add(100);
                shipper.ship(batch(first..first + 100)).await;
                wait_ms(250).await;
            }
            rig.host.process().kill();
            let (disk, path) = (&rig.host.disk, &rig.host.disk.paths()[0]);
            let file = disk.read(path).await.unwrap();
            disk.write(path, vec![file.slice(..file.len() * kept_percent / 100)]).await.unwrap();
            rig.ingest().pushing_back = false;
            rig.finish(&boot(&rig, &folder).await.0).await;
            rig.finish(&boot(&rig, &folder).await.0).await;
            let ledger = rig.ingest().ledger();
            assert_eq!([ledger.captured, ledger.stored + ledger.dropped + ledger.refused], [1000; 2], "{ledger:?}");
        });
    }
}

#[test]
fn spans_of_a_flipped_last_frame_or_a_lost_last_file_are_counted_once() {
    // How far before the file's end a bit is flipped, if the file is not lost.
    for flipped in (1..700).step_by(13).map(Some).chain([None]) {
        run(1, |world| async move {
            let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
            let (shipper, tally) = boot(&rig, &folder).await;
            for first in (0..100).step_by(10) {
                rig.ingest().pushing_back = first >= 30 || flipped.is_none();
                tally.add(10);
                shipper.ship(batch(first..first + 10)).await;
                wait_ms(250).await;
            }
            rig.host.process().kill();
            let (disk, path) = (&rig.host.disk, &rig.host.disk.paths()[0]);
            let mut file = disk.read(path).await.unwrap().to_vec();
            if let Some(back) = flipped {
                *file.iter_mut().nth_back(back - 1).unwrap() ^= 1;
                disk.write(path, vec![file.into()]).await.unwrap();
            } else {
                disk.remove(path).await.unwrap();
            }
            rig.ingest().pushing_back = false;
            rig.finish(&boot(&rig, &folder).await.0).await;
            let ledger = rig.ingest().ledger();
            assert_eq!([ledger.captured, ledger.stored + ledger.dropped + ledger.refused], [100; 2], "{flipped:?}");
            assert!(ledger.stored >= 90 || flipped.is_none(), "{flipped:?}");
        });
    }
}

/// The files are never regenerated. Each release's agent captured both ends of ten calls, and was killed amid another.
/// The first kept no tally.
#[test]
fn the_spool_and_tally_of_each_release_open_whole() {
    for (release, counted) in [("5aeb9ab", 0), ("5935a2f", 2), ("f070e7d", 2), ("1cf00ac1", 2)] {
        run(1, |world| async move {
            let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
            for file in std::fs::read_dir(format!("tests/fixtures/spool-{release}")).unwrap().map(Result::unwrap) {
                let (name, bytes) = (file.file_name(), std::fs::read(file.path()).unwrap());
                if name == "tally.v1" {
                    std::fs::write(folder.path().join(name), bytes).unwrap();
                } else {
                    rig.host.disk.write(&format!("spool/{}", name.display()), vec![bytes.into()]).await.unwrap();
                }
            }
            boot(&rig, &folder).await.0.finish().await;
            let ledger = rig.ingest().ledger();
            assert_eq!([ledger.stored, ledger.dropped, ledger.captured], [20, counted, 20 + counted], "{release}");
        });
    }
}

#[test]
fn a_gap_runs_from_the_last_watermark_until_capture_resumes() {
    for is_clean_stop in [false, true] {
        run(1, |world| async move {
            let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
            let (shipper, _) = boot(&rig, &folder).await;
            shipper.ship(batch(0..10)).await;
            if is_clean_stop {
                rig.finish(&shipper).await;
            }
            // This start ships what is left, and dies before it has captured anything.
            boot(&rig, &folder).await;
            wait_ms(5000).await;
            let (shipper, _) = boot(&rig, &folder).await;
            wait_ms(5000).await;
            shipper.ship(batch(9000..9000)).await;
            let gap = CaptureGap { from_ns: batch(0..10).watermark_ns, until_ns: batch(9000..9000).watermark_ns };
            assert_eq!(rig.finish(&shipper).await.gaps, [gap]);
        });
    }
}

#[test]
fn the_addresses_leave_at_once_and_nothing_else_passes_a_backlog() {
    for backlog in [0, 50] {
        run(1, |world| async move {
            let (rig, addresses) = (Rig::new(world), vec!["10.0.0.7".parse().unwrap()]);
            rig.ingest().unable_to_commit = true;
            let shipper = rig.boot(ROOMY).await;
            for first in (0..backlog * 1000).step_by(1000) {
                shipper.ship(batch(first..first + 1000)).await;
            }
            rig.ingest().unable_to_commit = false;
            rig.ingest().commit_time = Duration::from_millis(100);
            let shipper = rig.boot(ROOMY).await;
            shipper.greet(addresses.clone()).await;
            if backlog > 0 {
                shipper.ship(batch(90_000..90_001)).await;
            }
            wait_ms(290).await;
            let greeting = rig.ingest().batches.iter().find(|batch| batch.is_greeting()).cloned();
            assert_eq!(greeting.map(|batch| batch.addresses), Some(addresses), "with a backlog of {backlog}");
            rig.finish(&shipper).await;
        });
    }
}

#[test]
fn spans_that_waited_in_memory_for_a_full_disk_are_counted_too() {
    run(1, |world| async move {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        let (shipper, tally) = boot(&rig, &folder).await;
        for round in 0..10 {
            rig.host.disk.set_full(round >= 2);
            rig.ingest().unable_to_commit = round >= 6;
            tally.add(10);
            shipper.ship(batch(round * 10..round * 10 + 10)).await;
            wait_ms(250).await;
        }
        rig.host.process().kill();
        rig.host.disk.set_full(false);
        rig.ingest().unable_to_commit = false;
        let (shipper, _) = boot(&rig, &folder).await;
        let report = shipper.finish().await;
        assert_eq!((rig.ingest().span_ids().len(), report.dropped[&"agent_crashed".into()]), (60, 40));
    });
}

#[test]
fn a_count_that_could_be_neither_written_nor_sent_outlasts_more_crashes() {
    run(1, |world| async move {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        rig.host.disk.set_full(true);
        rig.ingest().unable_to_commit = true;
        for round in 0..3 {
            let (shipper, tally) = boot(&rig, &folder).await;
            tally.add(10);
            shipper.ship(batch(round * 10..round * 10 + 10)).await;
            rig.host.process().kill();
        }
        rig.host.disk.set_full(false);
        rig.ingest().unable_to_commit = false;
        rig.finish(&boot(&rig, &folder).await.0).await;
        assert_eq!(rig.ingest().ledger().captured, 30);
    });
}

#[test]
fn an_agent_that_restarts_on_a_failing_disk_ships_from_memory() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        let shipper = rig.boot(ROOMY).await;
        shipper.ship(batch(0..10)).await;
        rig.host.disk.set_failing(true);
        shipper.ship(batch(10..20)).await;
        wait_ms(2000).await;
        assert_eq!(rig.ingest().span_ids().len(), 20);
        let shipper = rig.try_boot(ROOMY).await.expect("it does not start");
        shipper.ship(batch(20..30)).await;
        wait_ms(2000).await;
        assert_eq!(rig.ingest().span_ids().len(), 30);
    });
}

#[test]
fn the_backlog_that_such_a_start_left_alone_is_shipped_and_counted_once_when_the_disk_works_again() {
    run(1, |world| async move {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        let (shipper, tally) = boot(&rig, &folder).await;
        rig.ingest().unable_to_commit = true;
        tally.add(13);
        shipper.ship(batch(0..10)).await;
        rig.host.disk.set_failing(true);
        let (shipper, _) = boot(&rig, &folder).await;
        rig.ingest().unable_to_commit = false;
        assert!(shipper.tally().is_none());
        shipper.ship(batch(20..30)).await;
        assert_eq!(shipper.finish().await.unseen[&"spool_write_errors".into()], 1);
        rig.host.disk.set_failing(false);
        boot(&rig, &folder).await.0.finish().await;
        let ledger = rig.ingest().ledger();
        let mut ids = rig.ingest().span_ids();
        ids.sort_unstable();
        assert!(ids.into_iter().eq((0..10).chain(20..30)));
        assert!(ledger.adds_up() && ledger.in_flight == 0 && ledger.captured == 23, "{ledger:?}");
    });
}

#[test]
fn a_disk_that_hangs_holds_up_neither_the_source_nor_the_shipping() {
    for is_killed in [false, true] {
        run(1, |world| async move {
            let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
            let (mut shipper, tally) = boot(&rig, &folder).await;
            let began = tokio::time::Instant::now();
            for round in 0..40 {
                if round == 4 {
                    rig.host.disk.stall(Duration::from_secs(60));
                }
                tally.add(10);
                shipper.ship(batch(round * 10..round * 10 + 10)).await;
                wait_ms(250).await;
            }
            assert!(began.elapsed() < Duration::from_secs(15), "the source was held up");
            assert_eq!(rig.ingest().span_ids().len(), 400);
            wait_ms(60_000).await;
            shipper.ship(batch(400..400)).await;
            if is_killed {
                shipper = boot(&rig, &folder).await.0;
            }
            rig.finish(&shipper).await;
            rig.finish(&boot(&rig, &folder).await.0).await;
            assert_eq!(rig.ingest().span_ids().len(), 400);
            assert_eq!(rig.ingest().ledger().captured, 400);
        });
    }
}

/// What began after the last sync leaves no trace on the disk, however much it was.
#[test]
fn spans_that_a_power_loss_takes_are_counted_up_to_the_last_sync_and_then_lie_in_a_gap() {
    for after_last_sync in [0, 1000] {
        run(1, |world| async move {
            let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
            let (shipper, tally) = boot(&rig, &folder).await;
            let path = folder.path().join("tally.v1");
            let on_disk = std::fs::read(&path).unwrap();
            tally.add(15);
            shipper.ship(batch(0..10)).await;
            tally.add(after_last_sync);
            rig.lose_power();
            std::fs::write(&path, on_disk).unwrap();
            let (shipper, _) = boot(&rig, &folder).await;
            shipper.ship(batch(9000..9000)).await;
            let gap = CaptureGap { from_ns: batch(0..10).watermark_ns, until_ns: batch(9000..9000).watermark_ns };
            assert_eq!(rig.finish(&shipper).await.gaps, [gap]);
            let ledger = rig.ingest().ledger();
            assert_eq!((ledger.captured, ledger.dropped), (15, 5));
        });
    }
}

#[test]
fn spans_that_a_crash_caught_are_counted_in_the_stream_that_made_them() {
    run(1, |world| async move {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        let (shipper, tally) = boot(&rig, &folder).await;
        tally.add(15);
        shipper.ship(batch(0..10)).await;
        rig.host.process().kill();
        let report = boot(&rig, &folder).await.0.finish().await;
        assert_eq!((report.captured, rig.ingest().ledger().captured), (0, 15));
    });
}

#[test]
fn a_new_start_is_heard_of_before_the_end_of_the_stream_that_crashed() {
    run(1, |world| async move {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        boot(&rig, &folder).await.0.ship(batch(0..10)).await;
        rig.host.process().kill();
        let _silent = boot(&rig, &folder).await;
        let ended = || Vec::from_iter(rig.ingest().streams.values().map(|stream| stream.report.ended));
        while !ended().contains(&true) {
            wait_ms(1).await;
        }
        assert!(ended().contains(&false), "the host seems to have stopped cleanly");
    });
}

#[test]
fn a_write_that_hung_and_landed_late_costs_no_batch() {
    for before in 1..6 {
        run(1, |world| async move {
            let rig = Rig::new(world);
            rig.ingest().unable_to_commit = true;
            let shipper = rig.boot(ROOMY).await;
            // Each is large enough for a request of its own.
            for round in 0..before + 3 {
                if round == before {
                    rig.host.disk.stall(Duration::from_secs(5));
                }
                shipper.ship(batch(round * 20_000..round * 20_000 + 20_000)).await;
                wait_ms(if round == before { 5000 } else { 250 }).await;
            }
            rig.host.process().kill();
            rig.ingest().unable_to_commit = false;
            rig.finish(&*rig.boot(ROOMY).await).await;
            assert_eq!(rig.ingest().ledger().stored, (before + 3) * 20_000, "after {before}");
        });
    }
}

#[test]
fn a_disk_whose_every_write_is_overdue_still_gets_the_backlog() {
    for rounds in 100..125 {
        run(rounds, |world| async move {
            let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
            let (shipper, tally) = boot(&rig, &folder).await;
            rig.ingest().unable_to_commit = true;
            rig.host.disk.set_latency(Duration::from_millis(2500)..=Duration::from_millis(2500));
            for round in 0..rounds {
                tally.add(10);
                shipper.ship(batch(round * 10..round * 10 + 10)).await;
                wait_ms(250).await;
            }
            rig.host.process().kill();
            rig.host.disk.set_latency(Duration::ZERO..=Duration::ZERO);
            rig.ingest().unable_to_commit = false;
            rig.finish(&boot(&rig, &folder).await.0).await;
            let ledger = rig.ingest().ledger();
            assert_eq!((ledger.captured, ledger.refused), (rounds * 10, 0));
            assert!(ledger.dropped <= 220, "more than two writes' worth is lost: {ledger:?}");
        });
    }
}

#[test]
fn batches_that_never_reached_the_disk_are_not_taken_for_damaged() {
    run(1, |world| async move {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        let tally = Arc::new(Tally::open_patient(folder.path()).unwrap());
        let shipper = rig.try_boot_with(1 << 20, Some(tally.clone())).await.unwrap();
        rig.ingest().unable_to_commit = true;
        // More than one segment's worth is missed.
        for round in 0..50 {
            rig.host.disk.set_full((1..49).contains(&round));
            tally.add(400);
            shipper.ship(batch(round * 400..round * 400 + 400)).await;
        }
        rig.host.process().kill();
        rig.ingest().unable_to_commit = false;
        rig.finish(&boot(&rig, &folder).await.0).await;
        let ledger = rig.ingest().ledger();
        assert!(ledger.dropped > 0 && (ledger.captured, ledger.refused) == (20_000, 0), "{ledger:?}");
    });
}

#[test]
fn a_source_in_haste_does_not_wait_for_the_disk_which_gets_its_batches_all_the_same() {
    for latency in [1, 1500].map(Duration::from_millis) {
        run(1, |world| async move {
            let rig = Rig::new(world);
            let (shipper, began) = (rig.boot(ROOMY).await, tokio::time::Instant::now());
            rig.ingest().unable_to_commit = true;
            rig.host.disk.set_latency(latency..=latency);
            for round in 0..40 {
                shipper.ship_in_haste(batch(round * 10..round * 10 + 10)).await;
                wait_ms(100).await;
            }
            assert!(began.elapsed() < Duration::from_secs(9), "the source was held up");
            tokio::time::timeout(Duration::from_secs(20), shipper.finish()).await.unwrap_err();
            rig.ingest().unable_to_commit = false;
            rig.finish(&*rig.boot(ROOMY).await).await;
            assert_eq!(rig.ingest().span_ids().len(), 400);
        });
    }
}

#[test]
fn a_kill_while_the_present_goes_ahead_of_a_backlog_loses_and_doubles_nothing() {
    let mut overtakings = 0;
    for seed in 0..40 {
        overtakings += run(seed, |world| async move {
            let (rig, folder, mut made) = (Rig::new(world.clone()), TempDir::new().unwrap(), 0);
            let tally = Arc::new(Tally::open_patient(folder.path()).unwrap());
            let shipper = rig.try_boot_with(1 << 20, Some(tally.clone())).await.unwrap();
            rig.ingest().commit_time = Duration::from_millis(200);
            // These are open until the kill.
            tally.add(3);
            for round in 0..201 + seed / 2 {
                rig.ingest().unable_to_commit = (1..200).contains(&round);
                tally.add(51);
                shipper.count_dropped("capture_overflow", 1);
                shipper.ship(batch(made..made + 50)).await;
                made += 50;
                wait_ms(250).await;
                let reqpath_records::StreamReport { captured, acknowledged, in_flight, .. } = shipper.status().report;
                assert_eq!((captured, acknowledged + in_flight), (made + made / 50, made));
            }
            if seed % 2 == 1 {
                rig.host.process().kill()
            } else {
                rig.lose_power()
            }
            boot(&rig, &folder).await.0.finish().await;
            let ledger = rig.ingest().ledger();
            let mut ids = rig.ingest().span_ids();
            let has_overtaken = rig.ingest().ahead.is_some();
            ids.sort_unstable();
            assert_eq!(ids, Vec::from_iter(0..made));
            assert!(ledger.adds_up() && (ledger.dropped, ledger.in_flight) == (3 + made / 50, 0), "{ledger:?}");
            u32::from(has_overtaken)
        });
    }
    assert!(overtakings > 20);
}

#[test]
fn a_restored_cluster_is_told_of_a_stream_that_ended_after_its_backup() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        let shipper = rig.boot(ROOMY).await;
        shipper.ship(batch(0..100)).await;
        rig.finish(&shipper).await;
        rig.lose_power();
        let shipper = rig.boot(ROOMY).await;
        wait_ms(2000).await;
        *rig.ingest() = Ingest::default();
        shipper.ship(batch(100..200)).await;
        rig.finish(&shipper).await;
        assert_eq!(rig.ingest().ledger().captured, 200, "spans are in no count");
    });
}

#[test]
fn the_tally_of_a_backlog_is_synced_and_that_of_a_prompt_agent_is_not() {
    run(1, |world| async move {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        let (shipper, tally) = boot(&rig, &folder).await;
        for first in (0..1000).step_by(100) {
            rig.ingest().pushing_back = first >= 500;
            tally.add(100);
            shipper.ship(batch(first..first + 100)).await;
            assert_eq!(tally.durable_spans(), if first < 700 { 0 } else { first + 100 });
            wait_ms(250).await;
        }
    });
}

#[test]
fn an_agent_that_is_stopped_as_it_starts_says_so_only_after_the_last_runs_backlog() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        rig.ingest().unable_to_commit = true;
        rig.boot(ROOMY).await.ship(batch(0..10)).await;
        let shipper = rig.boot(ROOMY).await;
        shipper.greet(Vec::new()).await;
        let have_ended = || Vec::from_iter(rig.ingest().streams.values().map(|stream| stream.report.ended));
        let watch = async {
            wait_ms(1000).await;
            rig.ingest().commit_time = Duration::from_millis(50);
            rig.ingest().unable_to_commit = false;
            while rig.ingest().span_ids().is_empty() {
                let have_ended = have_ended();
                assert!(have_ended.is_empty() || have_ended.contains(&false), "it passes for stopped");
                wait_ms(1).await;
            }
        };
        tokio::join!(rig.finish(&shipper), watch);
        assert_eq!(have_ended(), [true; 2]);
    });
}
