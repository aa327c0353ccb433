use reqpath_catalog::{Arrival, State};
use reqpath_consensus::State as _;
use reqpath_platform::tagged;
use reqpath_records::SECOND_NS;

use crate::rig::{Rig, arrival};

fn doubted_spans(state: &State) -> usize {
    (0..1000).take_while(|&ordinal| state.doubts.covers("a".into(), ordinal)).count()
}

#[test]
fn doubt_lasts_until_an_agent_has_caught_up_and_been_answered() {
    let mut rig = Rig::with_nodes(3);
    rig.ingest(arrival("a", 1, 0..2));
    assert_eq!(doubted_spans(&rig.state), 0);
    rig.state.after_unmeasured_outage(rig.at);
    let repeat = arrival("a", 1, 0..2);
    let with_backlog = Arrival { backlog_since_ns: Some(0), ..arrival("a", 1, 2..4) };
    let mut unanswered = arrival("a", 1, 5..6);
    unanswered.report.acknowledged = 40;
    for arrival in [repeat.clone(), repeat, with_backlog, arrival("a", 1, 4..5), unanswered] {
        rig.ingest(arrival);
        assert_eq!(doubted_spans(&rig.state), 1000);
    }
    rig.ingest(arrival("a", 1, 6..7));
    assert_eq!(doubted_spans(&rig.state), 70);

    let restored: State = tagged::decode(&tagged::encode(&rig.state)).unwrap();
    assert_eq!(doubted_spans(&restored), 70);
}

#[test]
fn only_an_agent_in_doubt_may_move_the_time_and_only_by_a_day() {
    let mut rig = Rig::with_nodes(3);
    let may_vouch = |rig: &Rig, host: &str, ahead_s: i64| {
        rig.state.doubts.may_vouch(host.into(), &rig.state.hosts, rig.at.time_ns + ahead_s * SECOND_NS)
    };
    rig.ingest(arrival("a", 1, 0..1));
    assert!(!may_vouch(&rig, "a", 1));
    rig.state.after_unmeasured_outage(rig.at);
    rig.ingest(arrival("new", 2, 0..1));
    assert!(may_vouch(&rig, "a", 3600) && !may_vouch(&rig, "a", 90_000) && !may_vouch(&rig, "new", 1));
    (1..4).for_each(|number| _ = rig.ingest(arrival("a", 1, number..number + 1)));
    assert!(!may_vouch(&rig, "a", 1));
}
