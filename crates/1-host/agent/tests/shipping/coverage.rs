//! What a run declares that it captured, and lost.

use std::ops::Range;

use reqpath_platform::simulation::run;
use reqpath_records::{Batch, Coverage, Loss, Span};

use crate::rig::{ROOMY, Rig, batch, span, wait_ms};

/// The last span ends in the next batch.
fn declared(ids: Range<u64>) -> Batch {
    let coverage = Some(Coverage::since(0, ids.start as i64 * 1000, Vec::new()));
    Batch { coverage, watermark_ns: ids.end as i64 * 1000, ..batch(ids.start.saturating_sub(1)..ids.end - 1) }
}

fn coverages(rig: &Rig) -> Vec<(Coverage, i64)> {
    rig.ingest().batches.iter().map(|batch| (batch.coverage.clone().unwrap(), batch.watermark_ns)).collect()
}

#[test]
fn exactly_the_spans_that_were_dropped_lie_in_declared_losses() {
    for seed in 0..20 {
        run(seed, |world| async move {
            let rig = Rig::new(world.clone());
            let shipper = rig.boot(3000).await;
            for first in (0..2000).step_by(50) {
                rig.ingest().pushing_back = world.rng.chance(0.7) && first < 1500;
                let mut batch = declared(first..first + 50);
                batch.spans[7].method = "x".repeat(if world.rng.chance(0.2) { 2000 } else { 1 }).as_str().into();
                shipper.ship(batch).await;
                wait_ms(250).await;
            }
            assert!(rig.finish(&shipper).await.dropped.contains_key(&"spool_full".into()));
            let stored = rig.ingest().span_ids();
            let coverages = coverages(&rig);
            assert!(coverages.is_sorted_by(|(_, watermark_ns), (next, _)| next.from_ns == *watermark_ns));
            for Span { id, start_ns, .. } in (0..1999).map(span) {
                let holds = |loss: &Loss| (loss.from_ns..loss.until_ns).contains(&start_ns);
                let is_lost = coverages.iter().flat_map(|(it, _)| &it.losses).any(holds);
                // One that began in a dropped batch may end in the next.
                assert!(is_lost != stored.contains(&id.0) || is_lost && id.0 % 50 == 49, "seed {seed}: {id:?}");
            }
        });
    }
}

#[test]
fn each_start_is_another_run_whose_pieces_follow_on() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        rig.boot(ROOMY).await.ship(declared(0..10)).await;
        let shipper = rig.boot(ROOMY).await;
        let mut large = declared(20..100_020);
        large.spans.iter_mut().for_each(|span| span.end_ns = Some(span.start_ns));
        shipper.ship(large).await;
        rig.finish(&shipper).await;
        let [(first, _), (second, middle_ns), (third, _)] = &coverages(&rig)[..] else { panic!() };
        assert!(first.run != second.run && second.run == third.run);
        assert_eq!([second.from_ns, third.began_ns, third.from_ns], [20_000, 20_000, *middle_ns]);
    });
}

#[test]
fn coverage_waits_in_the_spool_through_a_restart() {
    run(1, |world| async move {
        let rig = Rig::new(world);
        let shipper = rig.boot(ROOMY).await;
        shipper.ship(declared(0..10)).await;
        wait_ms(250).await;
        rig.ingest().unable_to_commit = true;
        shipper.ship(declared(10..20)).await;
        let shipper = rig.boot(ROOMY).await;
        rig.ingest().unable_to_commit = false;
        rig.finish(&shipper).await;
        let ingest = rig.ingest();
        assert_eq!(Vec::from_iter(ingest.batches.iter().map(|it| it.coverage.is_some())), [true, true]);
        assert_eq!(ingest.span_ids(), Vec::from_iter(0..19));
    });
}
