//! Scenes in which causes, dates, periods of loss and the warnings of answers are judged too.

use reqpath_faults::simulated::Scenario;

use crate::survive;

fn survive_exactly(scenario: Scenario) {
    survive(&Scenario { is_judged_exactly: true, ..scenario });
}

/// An agent that is 5 s late drops spans in second 3.
#[test]
fn a_late_agents_loss_is_shown_at_its_own_time() {
    survive_exactly(Scenario { injected_faults: Vec::new(), ..Scenario::pinned(1_000_003) });
}

/// It has many long requests, for which shorter ones wait.
#[test]
fn no_answer_lacks_an_overdue_trace_unawares_in_an_overload() {
    survive_exactly(Scenario::pinned(30_000_004));
}
