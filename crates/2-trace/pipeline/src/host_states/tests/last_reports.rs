//! Agents tell the last reports of their finished streams again, in case the cluster was restored.

use reqpath_records::Finished;

use super::*;

fn last_report(spans: u64) -> StreamReport {
    StreamReport { captured: spans, acknowledged: spans, ended: true, ..StreamReport::default() }
}

fn tell_again(host_states: &mut HostStates, streams: impl Iterator<Item = (u64, u64)>) -> [u64; 3] {
    let finished = |(stream, spans)| Finished {
        stream: StreamId(stream),
        report: last_report(spans),
        cluster: 1,
        received_ns: at(stream as f64).time_ns,
    };
    let running = Arrival { finished: streams.map(finished).collect(), ..arrival("h", 9999, 0..0) };
    host_states.enter(log_object(), at(9999.0), Some(vec![running]));
    let ledger = host_states.ledger("h");
    [ledger.captured, ledger.stored, ledger.dropped]
}

#[test]
fn what_a_backup_lacks_of_finished_streams_is_counted_once() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 0..3));
    for _ in 0..2 {
        assert_eq!(tell_again(&mut host_states, [(1, 50), (2, 7)].into_iter()), [57, 30, 27]);
    }
    host_states.ship(Arrival { report: last_report(0), ..arrival("h", 9999, 0..0) });
    assert!(host_states.host_state("h").account.has_stopped());
}

#[test]
fn so_it_is_after_many_restores() {
    let mut host_states = HostStates::of_all();
    for streams in [0..200, 100..300, 200..400, 0..200] {
        tell_again(&mut host_states, streams.map(|stream| (stream, 1)));
    }
    assert_eq!(host_states.ledger("h").dropped, 400);
}

#[test]
fn streams_that_were_heard_to_their_end_add_nothing_however_many_have_followed() {
    let mut host_states = HostStates::of_all();
    for stream in 0..200 {
        let last = Arrival { report: last_report(10), ..arrival("h", stream, 0..0) };
        host_states.enter(log_object(), at(stream as f64), Some(vec![arrival("h", stream, 0..1), last]));
    }
    let all = || (0..200).map(|stream| (stream, 10));
    assert_eq!(tell_again(&mut host_states, all()), [2000, 2000, 0]);
    host_states.host_state("h").account = host_states.host_state("h").account.after_loss();
    assert_eq!(tell_again(&mut host_states, all()), [2000, 2000, 0]);
}
