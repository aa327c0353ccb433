use reqpath_records::{Callee, Instance, Kind, Labels, Member};

use super::*;

fn filter(service: Option<&str>, labels: &[(&str, &str)]) -> Filter {
    let labels = labels.iter().map(|&(key, value)| (key.into(), value.into())).collect();
    Filter { service: service.map(Into::into), labels, ..Filter::default() }
}

/// Its last commit has failed requests that timed out on an instance of which no span is stored.
fn with_timeouts(seed: u64) -> (Rig, Vec<Trace>) {
    let (mut rig, labels) = (Rig::filled(seed), Labels::new([("version", "3"), ("pod", "stuck-1")]));
    let callee = Callee::new(Member { instance: Instance::named("far", "stuck", "stuck-1"), labels });
    let time_out = |mut trace: Trace| {
        trace.spans.iter_mut().find(|placed| placed.span.kind == Kind::Client)?.callee = Some(callee);
        trace.first_failure.and(Some(trace))
    };
    let traces = Vec::from_iter(std::iter::repeat_with(|| rig.traffic.trace(rig.now_ns)).filter_map(time_out).take(5));
    rig.commit(traces);
    let timed_out = rig.published[rig.published.len() - 5..].to_vec();
    (rig, timed_out)
}

#[test]
fn a_callees_labels_find_its_callers_also_after_thinning() {
    let (mut rig, timed_out) = with_timeouts(36);
    let check = |rig: &Rig| {
        assert_same(&rig.export(&filter(None, &[("host", "far")])), &timed_out);
        assert_same(&rig.export(&filter(Some("stuck"), &[("version", "3"), ("pod", "stuck-1")])), &timed_out);
    };
    rig.at_every_stage(check);
    rig.now_ns += 1_000 * SECOND_NS;
    rig.tidy(&Limits { all_ns: SECOND_NS, ..NO_LIMITS });
    check(&rig);
}

#[test]
fn a_search_reads_only_the_segments_in_which_one_instance_has_its_labels() {
    let (rig, _) = with_timeouts(37);
    rig.make_skip_indexes();
    let segments = Vec::from_iter(rig.table().visible());
    for (filter, count) in [
        (filter(None, &[("host", "none")]), 0),
        (filter(None, &[("host", "far")]), 1),
        (filter(Some("s1"), &[("version", "3")]), 0),
        (filter(None, &[("host", "far"), ("version", "1")]), 0),
    ] {
        let read = Task::for_search(&filter, 10, None).sift(&rig.store.backend().reader, &segments);
        assert_eq!(read.len(), count, "{filter:?}");
    }
}
