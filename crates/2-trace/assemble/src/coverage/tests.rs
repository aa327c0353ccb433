//! A host changes hands soon after its clock was set.

use reqpath_records::{Instance, Kind, Span, SpanId};

use super::*;

const NOW_NS: i64 = 1000 * SECOND_NS;
const SET_BY_NS: i64 = 20 * SECOND_NS;
const OTHER: WorkerId = WorkerId(2);

fn progress(age_s: i64, offset_ns: i64) -> Progress {
    Progress {
        host: "web".into(),
        reported_ns: NOW_NS - age_s * SECOND_NS + offset_ns,
        unlinked_s: 0,
        age_ns: 0,
        cohort: None,
        anchor: Some(ClockAnchor { offset_ns, uncertainty_ns: 1 }),
        last: false,
        is_declared: true,
        uncovered: Vec::new(),
    }
}

fn news(progress: Progress) -> News {
    News { hosts: vec![progress], watermarks: None }
}

fn dating_offset_ns(clocks: &Clocks) -> i64 {
    let instance = Instance::named("web", "web", "web");
    clocks.offset_of(instance.host(), &Span::new(SpanId(1), instance, Kind::Server, "GET /".into(), NOW_NS))
}

/// It can restate a host as soon as it has the checkpoint, before it has linked a batch.
#[test]
fn a_worker_that_owns_a_host_again_does_not_restate_the_anchor_of_its_last_turn() {
    let (mut coverage, clocks) = (Coverage { now_ns: NOW_NS, ..Coverage::new() }, &mut Clocks::default());
    coverage.hear_own(&[progress(30, 0)], clocks);
    coverage.hear(OTHER, news(progress(1, SET_BY_NS)), clocks);
    let restated = coverage.host("web".into()).unwrap().restate("web".into(), NOW_NS);
    assert_eq!(restated.by_anchor_ns(), NOW_NS - SECOND_NS);
}

#[test]
fn another_workers_news_from_before_the_jump_misdates_nothing_that_was_linked_here() {
    for is_next_owner in [false, true] {
        let (mut coverage, clocks) = (Coverage { now_ns: NOW_NS, ..Coverage::new() }, &mut Clocks::default());
        coverage.hear_own(&[progress(3, SET_BY_NS)], clocks);
        for age_s in [6, 5] {
            coverage.hear(OTHER, news(progress(age_s, 0)), clocks);
            assert_eq!(dating_offset_ns(clocks), SET_BY_NS);
        }
        match is_next_owner {
            true => coverage.hear_own(&[progress(1, -SET_BY_NS)], clocks),
            false => coverage.hear(OTHER, news(progress(1, -SET_BY_NS)), clocks),
        }
        assert_eq!(dating_offset_ns(clocks), -SET_BY_NS, "a later jump is followed");
    }
}
