//! How much of a process's time may go to one kind of second opinion, which about doubles the work while it runs.
//!
//! A process with little signal is in doubt for ever, and would ask for one all the time.

use reqpath_records::SECOND_NS;

/// They take one part in this many of the time, beyond a few seconds.
const TIME_PARTS: i64 = 20;
const BURST_NS: i64 = 5 * SECOND_NS;
/// None counts for more, so a debt beyond this stems from a clock that was set back.
const SPENT_NS_MAX: i64 = 120 * SECOND_NS;

#[derive(Default)]
pub struct Budget {
    /// When the time taken so far will have been earned.
    repaid_ns: i64,
}

impl Budget {
    pub fn has_room(&mut self, now_ns: i64) -> bool {
        self.repaid_ns = self.repaid_ns.min(now_ns + TIME_PARTS * SPENT_NS_MAX);
        self.repaid_ns - now_ns < TIME_PARTS * BURST_NS
    }

    pub fn spend(&mut self, spent_ns: i64, now_ns: i64) {
        self.repaid_ns = self.repaid_ns.max(now_ns) + TIME_PARTS * spent_ns.clamp(0, SPENT_NS_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_always_asks_gets_a_twentieth_of_the_time_after_its_first_seconds() {
        let (mut budget, mut granted) = (Budget::default(), 0);
        for second in 0..2000 {
            if budget.has_room(second * SECOND_NS) {
                budget.spend(SECOND_NS, second * SECOND_NS);
                granted += 1;
            }
        }
        assert_eq!(granted, 105);
    }
}
