//! Which of a host's traces cannot be shown to be on time, after an outage that no monotonic clock measured.
//!
//! The wall clocks may have been set back meanwhile, so the outage may have been longer than cluster time says, by any
//! amount. No time from before it then proves anything, and neither does one that an agent reckoned from such a time.
//! So doubt goes by where a span stands in its host's shipments: it ends once the agent has had an answer from the
//! restarted cluster, and has shipped all that it cut before.

use reqpath_catalog::{Account, Arrival, Taken};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Doubt {
    Backlog,
    /// It has shipped all that it had, but may have cut more before the answer reached it.
    CaughtUp,
    /// The spans from this ordinal on are timed by the restarted cluster.
    Below(u64),
}

impl Default for Doubt {
    fn default() -> Self {
        Doubt::Below(0)
    }
}

impl Doubt {
    pub fn after_outage(account: &Account, next_ordinal: u64) -> Self {
        if account.is_closed() { Doubt::Below(next_ordinal) } else { Doubt::Backlog }
    }

    /// Whether a trace with this span as its root may be later than it looks.
    pub fn covers(self, ordinal: u64) -> bool {
        !matches!(self, Doubt::Below(end) if end <= ordinal)
    }

    /// To be called before the arrival is taken.
    pub fn hear(&mut self, arrival: &Arrival, account: &Account, next_ordinal: u64) {
        let first = arrival.batches.first().filter(|batch| !matches!(batch.taken, Taken::Greeting));
        let is_new = first.is_some_and(|batch| batch.number == account.next_number(arrival.stream));
        // An ended stream has later ones behind it.
        let is_all = is_new && arrival.backlog_since_ns.is_none() && !arrival.report.ended;
        let was_answered = arrival.report.acknowledged >= account.taken(arrival.stream);
        match *self {
            Doubt::Backlog if is_all => *self = Doubt::CaughtUp,
            Doubt::CaughtUp if is_all && was_answered => {
                let spans: u64 = arrival.batches.iter().map(|batch| u64::from(batch.spans)).sum();
                *self = Doubt::Below(next_ordinal + spans);
            }
            _ => {}
        }
    }
}
