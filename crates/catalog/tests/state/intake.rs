use reqpath_catalog::{Arrival, Command, Taken};
use reqpath_records::SECOND_NS;

use crate::rig::{Rig, arrival};

#[test]
fn a_stream_takes_only_its_next_number_and_a_new_stream_starts_again() {
    let mut rig = Rig::with_nodes(1);
    assert_eq!(rig.ingest(arrival("h", 1, 0..2)), 2);
    assert_eq!(rig.ingest(arrival("h", 1, 0..3)), 3);
    assert_eq!(rig.ingest(arrival("h", 1, 0..1)), 3);
    assert_eq!(rig.ingest(arrival("h", 2, 0..1)), 1);
    let ledger = rig.state.ledger();
    assert_eq!((ledger.captured, ledger.stored, ledger.in_flight, ledger.pending), (40, 40, 0, 40));
    assert_eq!(rig.state.feed.end(), 3, "a blob of repeats does not enter the feed");
}

#[test]
fn refused_and_abandoned_spans_are_counted_by_reason() {
    let mut rig = Rig::with_nodes(1);
    let mut shipped = arrival("h", 1, 0..5);
    shipped.batches.truncate(2);
    shipped.batches[1].taken = Taken::Refused("malformed".into());
    assert_eq!(rig.ingest(shipped), 2);
    assert_eq!(rig.state.ledger().in_flight, 30);
    rig.apply(Command::RetireHost("h".into())).unwrap();
    let ledger = rig.state.ledger();
    assert!(ledger.adds_up());
    assert_eq!(ledger.refused_by_reason, [("malformed".into(), 10)].into());
    assert_eq!(ledger.dropped_by_reason, [("host_retired".into(), 30)].into());
}

#[test]
fn spans_acknowledged_before_a_restore_are_counted_as_lost() {
    let mut rig = Rig::with_nodes(1);
    assert_eq!(rig.ingest(arrival("h", 1, 3..4)), 0);
    assert_eq!(rig.ingest(arrival("h", 2, 0..1)), 1);
    let ledger = rig.state.ledger();
    assert!(ledger.adds_up());
    assert_eq!((ledger.captured, ledger.stored, ledger.dropped), (40, 10, 30));
}

#[test]
fn an_agent_with_an_old_disk_does_not_lower_the_counts() {
    let mut rig = Rig::with_nodes(1);
    rig.ingest(arrival("h", 1, 0..5));
    let mut from_old_disk = arrival("h", 1, 1..2);
    from_old_disk.report.ended = true;
    assert_eq!(rig.ingest(from_old_disk), 5);
    assert!(rig.state.ledger().adds_up());
}

#[test]
fn the_horizon_waits_for_a_fleet_with_a_backlog_but_only_seconds_for_one_straggler_or_the_dead() {
    let horizon_lag_s = |behind: usize, then_silent_ms| {
        let mut rig = Rig::with_nodes(1);
        let outage_ns = rig.at.time_ns;
        for round in 0..2 {
            for host in 0..40 {
                let backlog_since_ns = (host < behind).then_some(outage_ns);
                rig.ingest(Arrival { backlog_since_ns, ..arrival(&host.to_string(), 1, round..round + 1) });
            }
            rig.at.time_ns = outage_ns + 30 * SECOND_NS;
        }
        rig.run(then_silent_ms, &[1], |_| {});
        (rig.at.time_ns - rig.state.feed.horizon_ns()) / SECOND_NS
    };
    assert_eq!(horizon_lag_s(40, 200), 29);
    assert_eq!(horizon_lag_s(1, 200), 28);
    assert_eq!(horizon_lag_s(1, 9000), 0);
    assert_eq!(horizon_lag_s(40, 9000), 0);
}

#[test]
fn a_checkpoint_releases_the_feed_and_an_idle_host_goes_dormant_until_it_ships() {
    let mut rig = Rig::with_nodes(1);
    rig.ingest(arrival("h", 1, 0..1));
    rig.run(601_000, &[1], |_| {});
    assert_eq!(rig.state.feed.since(0).count(), 1);
    rig.checkpoint(1, &[("h", 1)]).unwrap();
    rig.run(1200, &[1], |_| {});
    assert_eq!((rig.state.feed.since(0).count(), rig.owner("h")), (0, None));
    assert_eq!(rig.state.blobs.totals(&[]).blobs, 0);
    rig.ingest(arrival("h", 1, 1..2));
    assert_eq!(rig.owner("h"), Some(1));
}
