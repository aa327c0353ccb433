//! Requests that come at a fixed rate and overlap, so that each has a later one's call just before its response.

use crate::process::{EPOCH_NS, Process, ms};

#[test]
fn periodic_requests_keep_their_own_calls_and_are_sure_of_them() {
    for (wait_ms, calls) in [(1500.0, 1), (3000.0, 1), (12_000.0, 1), (3000.0, 2), (5000.0, 3)] {
        let mut process = Process::new(1);
        for turn in 0..90 {
            let at_ns = EPOCH_NS + turn * ms(1000.0) + process.about_ns(0.5);
            process.serve_one("GET /updates", at_ns, |handler| {
                ["session", "inbox", "feed"][..calls].iter().for_each(|method| _ = handler.call(method, 4.0));
                handler.now_ns += ms(wait_ms);
            });
        }
        process.link().assert_right_and_sure_from(20.0);
    }
}
