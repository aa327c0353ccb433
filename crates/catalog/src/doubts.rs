//! Which traces cannot be shown to be on time, after an outage that no monotonic clock measured.
//!
//! The wall clocks may have been set back meanwhile, so the outage may have been longer than cluster time says, by any
//! amount. No time from before it then proves anything, and neither does one that an agent reckoned from such a time.
//! So doubt goes by where a span stands in its host's shipments: it ends once the agent has had an answer from the
//! restarted cluster, and has shipped all that it cut before.

use reqpath_records::{Name, SECOND_NS};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::command::Arrival;
use crate::hosts::{Host, Hosts};

/// How far agents can move cluster time past the end of the outage, which bounds the harm that a wrong one does.
const HIDDEN_NS_MAX: i64 = 24 * 3600 * SECOND_NS;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Doubts {
    by_host: FxHashMap<Name, Doubt>,
    resumed_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Doubt {
    Backlog,
    /// It has shipped all that it had, but may have cut more before the answer reached it.
    CaughtUp,
    /// The spans from this ordinal on are timed by the restarted cluster.
    Below(u64),
}

impl Doubts {
    /// Whether a trace with this span as its root may be later than it looks.
    pub fn covers(&self, host: Name, ordinal: u64) -> bool {
        self.reaches(host, ordinal + 1)
    }

    /// Whether a host whose newest batches were just taken may be believed that cluster time has come this far.
    pub fn may_vouch(&self, name: Name, hosts: &Hosts, time_ns: i64) -> bool {
        let is_in_doubt = hosts.get(name).is_some_and(|host| self.reaches(name, host.account.stored));
        is_in_doubt && time_ns < self.resumed_ns + HIDDEN_NS_MAX
    }

    fn reaches(&self, host: Name, spans: u64) -> bool {
        self.by_host.get(&host).is_some_and(|doubt| !matches!(doubt, Doubt::Below(end) if *end < spans))
    }

    pub(crate) fn after_outage(hosts: &Hosts, resumed_ns: i64) -> Self {
        let doubt = |host: &Host| match host.account.is_closed() {
            true => Doubt::Below(host.account.stored),
            false => Doubt::Backlog,
        };
        Doubts { by_host: hosts.iter().map(|(name, host)| (name, doubt(host))).collect(), resumed_ns }
    }

    /// To be called before the arrival is taken.
    pub(crate) fn hear(&mut self, arrival: &Arrival, hosts: &Hosts) {
        let Some((doubt, host)) = self.by_host.get_mut(&arrival.host).zip(hosts.get(arrival.host)) else { return };
        let is_new = arrival.batches.first().is_some_and(|batch| batch.number == host.next_number(arrival.stream));
        // An ended stream has later ones behind it.
        let is_all = is_new && arrival.backlog_since_ns.is_none() && !arrival.report.ended;
        let was_answered = arrival.report.acknowledged >= host.account.taken(arrival.stream);
        match *doubt {
            Doubt::Backlog if is_all => *doubt = Doubt::CaughtUp,
            Doubt::CaughtUp if is_all && was_answered => {
                let spans: u64 = arrival.batches.iter().map(|batch| u64::from(batch.spans)).sum();
                *doubt = Doubt::Below(host.account.stored + spans);
            }
            _ => {}
        }
    }

    pub(crate) fn forget_all_but(&mut self, hosts: &Hosts) {
        self.by_host.retain(|&name, _| hosts.get(name).is_some());
    }
}
