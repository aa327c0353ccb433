//! A query's cells, added up along each axis that its answer has.

use std::collections::BTreeMap;

use reqpath_records::{Kind, Name};

use super::follow::{Abandoned, Call};
use super::{Beyond, Fact, Group, Origin, Site, Tally};
use crate::*;

/// Each `Vec` has an item for each step.
#[derive(Default)]
pub(super) struct Sums {
    counts: Vec<Step>,
    requests: Vec<Tally>,
    entries: BTreeMap<Operation, Tally>,
    loose: BTreeMap<Operation, Tally>,
    /// By site and reason, then by step, since most steps have few of them.
    failures: BTreeMap<(Site, Name), BTreeMap<usize, Tally>>,
    /// Spans and their own time.
    time: BTreeMap<Site, Vec<(u64, u64)>>,
    services: BTreeMap<Name, Vec<Tally>>,
    calls: BTreeMap<Site, Vec<Tally>>,
    /// How often each service was seen to answer a call.
    callees: BTreeMap<Call, BTreeMap<Name, u64>>,
    abandoned_failures: Abandoned<Name>,
    abandoned_time: Abandoned<()>,
    abandoned_examples: BTreeMap<(Site, Name), Tally>,
}

impl Sums {
    pub fn new(steps: usize) -> Self {
        Sums { counts: vec![Step::default(); steps], requests: vec![Tally::default(); steps], ..Sums::default() }
    }

    pub fn add(&mut self, group: &Group, step: usize, fact: Fact, tally: &Tally) {
        let (request, steps) = (group.origin == Origin::Request, self.counts.len());
        let no_tallies = || vec![Tally::default(); steps];
        match fact {
            Fact::Traces => {
                self.counts[step].traces += tally.count;
                if request {
                    self.requests[step].merge(tally);
                }
                match (group.origin, group.entry) {
                    (Origin::Request, Some(entry)) => self.entries.entry(entry).or_default().merge(tally),
                    (Origin::Loose, Some(entry)) => self.loose.entry(entry).or_default().merge(tally),
                    _ => {}
                }
            }
            Fact::Incomplete => self.counts[step].incomplete += tally.count,
            Fact::Failure(site, reason) if request => {
                self.failures.entry((site, reason)).or_default().entry(step).or_default().merge(tally);
            }
            Fact::Failure(..) | Fact::Slowest(_) => {}
            Fact::Spans(site) => {
                if request {
                    let (spans, own_us) = &mut self.time.entry(site).or_insert_with(|| vec![(0, 0); steps])[step];
                    (*spans, *own_us) = (*spans + tally.count, own_us.saturating_add(tally.amount));
                }
                if let Beyond::Service(callee) = site.beyond {
                    *self.callees.entry(site.call()).or_default().entry(callee).or_default() += tally.count;
                }
                let tallies = match site.operation.kind {
                    Kind::Server => self.services.entry(site.operation.service).or_insert_with(no_tallies),
                    Kind::Client => self.calls.entry(site).or_insert_with(no_tallies),
                };
                tallies[step].merge(tally);
            }
        }
    }

    pub fn add_abandoned(&mut self, group: &Group, fact: Fact, tally: &Tally) {
        let (Origin::AbandonedBy(caller), Some(entry)) = (group.origin, group.entry) else { return };
        let call = (caller, entry.method);
        match fact {
            Fact::Traces => {
                self.abandoned_failures.add_callees(call, tally.count);
                self.abandoned_time.add_callees(call, tally.count);
                *self.callees.entry(call).or_default().entry(entry.service).or_default() += tally.count;
            }
            Fact::Failure(site, reason) => self.add_abandoned_end(call, (site, reason), tally),
            Fact::Slowest(site) => self.add_abandoned_end(call, (site, "slow".into()), tally),
            Fact::Spans(site) => self.abandoned_time.add(call, (site, ()), tally.amount),
            Fact::Incomplete => {}
        }
    }

    fn add_abandoned_end(&mut self, call: Call, end: (Site, Name), tally: &Tally) {
        self.abandoned_failures.add(call, end, tally.count);
        self.abandoned_examples.entry(end).or_default().add_examples(&tally.examples);
    }

    pub fn answer(&self, from_ns: i64, step_ns: i64, partial: Option<Partial>) -> Rollup {
        let step = |step: usize| Step { requests: self.requests[step].load(), ..self.counts[step].clone() };
        let service = |(&service, steps): (_, &Vec<Tally>)| ServiceLoad { service, steps: loads(steps) };
        Rollup {
            from_ns,
            step_ns,
            steps: (0..self.counts.len()).map(step).collect(),
            entries: busiest_first(&self.entries),
            loose: busiest_first(&self.loose),
            failures: self.failures(&Abandoned::default()),
            culprits: self.failures(&self.abandoned_failures),
            time: self.time(),
            services: self.services.iter().map(service).collect(),
            edges: self.edges(),
            partial,
        }
    }

    fn failures(&self, abandoned: &Abandoned<Name>) -> Vec<FailureGroup> {
        #[derive(Default)]
        struct Blame {
            reasons: BTreeMap<Name, f64>,
            steps: Vec<f64>,
            examples: Tally,
        }
        let mut blames: BTreeMap<Operation, Blame> = BTreeMap::new();
        for (&failure, steps) in &self.failures {
            let requests = steps.values().map(|tally| tally.count).sum();
            for ((site, reason), share) in abandoned.follow(failure, requests) {
                let blame = blames.entry(site.operation).or_default();
                *blame.reasons.entry(reason).or_default() += share * requests as f64;
                blame.steps.resize(self.counts.len(), 0.0);
                for (&step, tally) in steps {
                    blame.steps[step] += share * tally.amount as f64 / 1000.0;
                    // Not every request that timed out leads here, so only an abandoned callee can show the way.
                    let shown =
                        if (site, reason) == failure { tally } else { &self.abandoned_examples[&(site, reason)] };
                    blame.examples.add_examples(&shown.examples);
                }
            }
        }
        let group = |(operation, blame): (Operation, Blame)| {
            Some(FailureGroup {
                operation,
                reason: *blame.reasons.iter().max_by(|a, b| a.1.total_cmp(b.1))?.0,
                requests: blame.reasons.values().sum(),
                weight: blame.steps.iter().sum(),
                steps: blame.steps,
                examples: blame.examples.examples.iter().map(|(_, id)| id.0).collect(),
            })
        };
        let mut groups: Vec<_> = blames.into_iter().filter_map(group).collect();
        groups.sort_by(|a, b| b.weight.total_cmp(&a.weight));
        groups
    }

    fn time(&self) -> Vec<TimeSpent> {
        let mut spent: BTreeMap<Operation, Vec<f64>> = BTreeMap::new();
        for (&site, steps) in self.time.iter().filter(|(_, steps)| steps.iter().any(|&(_, own_us)| own_us > 0)) {
            for ((site, ()), share) in
                self.abandoned_time.follow((site, ()), steps.iter().map(|(spans, _)| spans).sum())
            {
                let sums = spent.entry(site.operation).or_insert_with(|| vec![0.0; steps.len()]);
                sums.iter_mut().zip(steps).for_each(|(sum, &(_, own_us))| *sum += share * own_us as f64 * 1000.0);
            }
        }
        let mut spent: Vec<_> = spent.into_iter().map(|(operation, steps)| TimeSpent { operation, steps }).collect();
        spent.sort_by_cached_key(|spent| std::cmp::Reverse(spent.steps.iter().sum::<f64>() as u128));
        spent
    }

    /// A call whose other side is missing goes to the service that most often answers that caller and method.
    fn edges(&self) -> Vec<Edge> {
        let mut edges: BTreeMap<(Name, Option<Name>), Vec<Tally>> = BTreeMap::new();
        for (site, steps) in &self.calls {
            let usual = || Some(*self.callees.get(&site.call())?.iter().max_by_key(|(_, calls)| **calls)?.0);
            let callee = match site.beyond {
                Beyond::Service(callee) => Some(callee),
                Beyond::Missing => usual(),
                Beyond::Nothing => None,
            };
            let sums =
                edges.entry((site.operation.service, callee)).or_insert_with(|| vec![Tally::default(); steps.len()]);
            sums.iter_mut().zip(steps).for_each(|(sum, tally)| sum.merge(tally));
        }
        edges.into_iter().map(|((caller, callee), steps)| Edge { caller, callee, steps: loads(&steps) }).collect()
    }
}

fn busiest_first(roots: &BTreeMap<Operation, Tally>) -> Vec<Entry> {
    let mut entries: Vec<_> =
        roots.iter().map(|(&operation, tally)| Entry { operation, requests: tally.load() }).collect();
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.requests.count));
    entries
}

fn loads(steps: &[Tally]) -> Vec<Load> {
    steps.iter().map(Tally::load).collect()
}
