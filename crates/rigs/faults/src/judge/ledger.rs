//! The ledger adds up at every read, and agrees with what agents captured, sent and were told.

use reqpath_records::status::{Ledger, Status};

use super::Breaches;
use super::Promise::{Counted, Durable};
use crate::history::{Agent, Record};

pub(super) fn check(record: &Record, breaches: &mut Breaches) {
    let sent = Running::of(record.batches.values().map(|batch| (batch.sent_ns, batch.count)));
    let acknowledged =
        Running::of(record.batches.values().filter_map(|batch| Some((batch.acknowledged_ns?, batch.count))));
    for read in &record.statuses {
        let Status { ledger, agents, .. } = &read.answer;
        for ledger in agents.iter().map(|agent| &agent.ledger).chain([ledger]) {
            breaches.require(ledger.adds_up(), Counted, "a ledger does not add up", || format!("{ledger:?}"));
        }
        let taken = ledger.stored + ledger.refused;
        let (least, most) = (acknowledged.before(read.asked_ns), sent.before(read.answered_ns + 1));
        let counts = || format!("{taken} taken, {least} acknowledged and {most} sent at {}", read.asked_ns);
        // An accepted loss is counted only as agents report, so it is the closing ledger that must be exact.
        let has_all = taken >= least || record.accepted_loss.is_some();
        breaches.require(has_all, Durable, "the ledger lacks acknowledged spans", counts);
        breaches.require(taken <= most, Counted, "the ledger has more than was sent", counts);
    }
    for (status, _) in &record.audits {
        for (&host, agent) in &record.agents {
            let ledger = status.agents.iter().find(|agent| agent.host == host).map(|agent| agent.ledger.clone());
            check_closing(agent, &ledger.unwrap_or_default(), breaches);
        }
    }
}

fn check_closing(agent: &Agent, ledger: &Ledger, breaches: &mut Breaches) {
    let host = agent.host.name;
    let example = || format!("{host} captured {} with {} excused: {ledger:?}", agent.captured, agent.uncountable);
    let countable = agent.captured.saturating_sub(agent.uncountable)..=agent.captured;
    breaches.require(countable.contains(&ledger.captured), Counted, "captured spans are miscounted", example);
    breaches.require(ledger.in_flight <= agent.uncountable, Counted, "spans stay in flight", example);
}

/// A total that grows with time.
struct Running(Vec<(i64, u64)>);

impl Running {
    fn of(additions: impl Iterator<Item = (i64, u64)>) -> Self {
        let mut totals: Vec<_> = additions.collect();
        totals.sort_unstable();
        (1..totals.len()).for_each(|index| totals[index].1 += totals[index - 1].1);
        Running(totals)
    }

    fn before(&self, time_ns: i64) -> u64 {
        self.0[..self.0.partition_point(|&(at_ns, _)| at_ns < time_ns)].last().map_or(0, |&(_, total)| total)
    }
}
