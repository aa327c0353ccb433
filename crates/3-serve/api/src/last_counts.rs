//! Keeps the ledger's counters going while some hosts' counts are out of reach, which can last until a write-off.
//! A counter that falls is taken to have restarted, so those hosts go in with the counts that they had last.

use std::collections::BTreeMap;

use reqpath_records::Name;
use reqpath_records::status::{Ledger, Status};

#[derive(Default)]
pub(crate) struct LastCounts {
    hosts: BTreeMap<Name, Ledger>,
    stored: u64,
}

impl LastCounts {
    /// `None` if this node has never seen the counts of a host that the status lacks.
    pub fn complete(&mut self, status: &Status) -> Option<Ledger> {
        self.hosts.retain(|host, _| status.unaccounted_hosts.binary_search(host).is_ok());
        self.hosts.extend(status.agents.iter().map(|agent| (agent.host, agent.ledger.clone())));
        let mut total = status.ledger.clone();
        for host in &status.unaccounted_hosts {
            let last = self.hosts.get(host)?;
            // What it has in traces is in the total already.
            let unseen_stored = self.stored.saturating_sub(total.stored);
            total.captured += unseen_stored + last.captured.saturating_sub(last.stored);
            (total.stored, total.pending) = (total.stored + unseen_stored, total.pending + unseen_stored);
            total.in_flight += last.in_flight;
            total.dropped += last.dropped;
            total.refused += last.refused;
            for (counts, more) in [
                (&mut total.dropped_by_reason, &last.dropped_by_reason),
                (&mut total.refused_by_reason, &last.refused_by_reason),
                (&mut total.unseen, &last.unseen),
            ] {
                more.iter().for_each(|(&reason, count)| *counts.entry(reason).or_default() += count);
            }
        }
        self.stored = total.stored;
        Some(total)
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::status::{AgentState, AgentStatus};

    use super::*;

    fn ledger(stored: u64, dropped: u64) -> Ledger {
        let dropped_by_reason = [("spool_full".into(), dropped)].into();
        Ledger { captured: stored + dropped, stored, pending: stored, dropped, dropped_by_reason, ..Ledger::default() }
    }

    fn agent(host: &str, ledger: Ledger) -> AgentStatus {
        let (host, state) = (host.into(), AgentState::Prompt);
        AgentStatus {
            served_ns: None,
            host,
            state,
            retired: false,
            node: None,
            heard_ns: 0,
            lag_ms: 0,
            leap_ms: 0,
            ledger,
            gaps: Vec::new(),
            losses: Vec::new(),
            capture_losses: Vec::new(),
            long_requests: Vec::new(),
            held_calls: Vec::new(),
        }
    }

    #[test]
    fn the_other_hosts_are_still_counted_while_one_is_out_of_reach() {
        let agents = vec![agent("a", ledger(10, 1)), agent("b", ledger(20, 2))];
        let whole = Status { agents, ledger: ledger(30, 3), ..Status::default() };
        let (agents, unaccounted_hosts) = (vec![agent("a", ledger(15, 5))], vec!["b".into()]);
        let part = Status { agents, unaccounted_hosts, ledger: ledger(15, 5), ..Status::default() };
        let mut counts = LastCounts::default();
        let shown = [&part, &whole, &part, &part].map(|status| counts.complete(status));
        assert_eq!(shown, [None, Some(ledger(30, 3)), Some(ledger(30, 7)), Some(ledger(30, 7))]);
    }
}
