//! Runs of calls that several requests could have made.

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

fn assert_sure_links_are_right(process: &Process) {
    let outcome = process.link();
    let sure = || outcome.links.iter().filter(|(_, (_, link))| link.confidence >= 0.9);
    let wrong = sure().filter(|(call, _)| !outcome.is_right(**call)).count();
    assert!(wrong <= process.truth.len() / 50, "{wrong} of {} sure links are wrong", sure().count());
}

/// Two customers, whose requests each make 100 calls in turn on the process's one connection.
pub fn loops(are_named: bool) -> Process {
    let mut process = Process::new(1);
    for _customer in 0..2 {
        let mut at_ns = EPOCH_NS;
        for _ in 0..80 {
            at_ns += process.about_ns(100.0);
            at_ns = process.serve_one("GET /report", at_ns, |handler| {
                let shares = Some(handler.request().id).filter(|_| are_named);
                for _ in 0..100 {
                    handler.now_ns += ms(1.0);
                    let call = handler.call("GET", 0.1);
                    (call.local.port, call.shares) = (1, shares);
                }
            });
        }
    }
    process
}

#[test]
fn a_loop_is_not_folded_against_its_shared_values() {
    assert_at_least(loops(true).link().percent(), 99.9);
}

#[test]
fn loops_that_share_a_connection_are_not_mixed_up_and_called_sure() {
    assert_sure_links_are_right(&loops(false));
}

#[test]
fn requests_that_fan_out_together_are_not_merged() {
    let mut process = Process::new(2);
    for page in 0..120 {
        let at_ns = EPOCH_NS + page * ms(330.0) + process.about_ns(50.0);
        for (method, delay_ms) in [("GET /cart", 0.0), ("GET /offers", 0.5)] {
            process.serve_one(method, at_ns + ms(delay_ms), |handler| handler.fan_out(&["price"; 12], 20.0));
        }
    }
    assert_sure_links_are_right(&process);
    assert_at_least(process.link().percent(), 80.0);
}

#[test]
fn wide_fan_outs_that_one_thread_sends_in_turn_are_told_apart() {
    let mut process = Process::new(3);
    for page in 0..120 {
        let at_ns = EPOCH_NS + page * ms(330.0) + process.about_ns(50.0);
        let mut free_ns = at_ns;
        for (method, delay_ms) in [("GET /cart", 0.0), ("GET /offers", 0.2)] {
            process.serve_one(method, at_ns + ms(delay_ms), |handler| {
                handler.now_ns = handler.now_ns.max(free_ns) + ms(0.2);
                handler.fan_out(&["price"; 30], 20.0);
            });
            free_ns = process.spans[process.spans.len() - 1].start_ns;
        }
    }
    assert_sure_links_are_right(&process);
    assert_at_least(process.link().percent(), 95.0);
}
