//! Requests that come at a fixed rate and overlap, so that each has a later one's call just before its response.

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

#[test]
fn periodic_requests_keep_their_own_calls() {
    for wait_ms in [1500.0, 3000.0, 12_000.0] {
        let mut process = Process::new(1);
        for turn in 0..90 {
            let at_ns = EPOCH_NS + turn * ms(1000.0) + process.about_ns(0.5);
            process.serve_one("GET /updates", at_ns, |handler| {
                handler.call("session", 4.0);
                handler.now_ns += ms(wait_ms);
            });
        }
        assert_at_least(process.link().percent_right_during(20.0..90.0), 97.0);
    }
}
