//! From a query's cells to its answer.

use std::collections::BTreeMap;

use reqpath_records::{Kind, Name, SECOND_NS};
use serde::{Deserialize, Serialize};

use super::follow::{Abandoned, Call};
use super::{Beyond, Cells, Detail, Fact, Group, Origin, Site, Tally};
use crate::*;

/// A query with its steps laid on the grain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    query: RollupQuery,
    steps: usize,
}

impl Window {
    pub fn new(query: &RollupQuery) -> Result<Self, QueryError> {
        let (grain_ns, steps_max) = match query.operations {
            true => (OPERATION_GRAIN_NS, ROLLUP_OPERATION_STEPS_MAX),
            false => (REQUEST_GRAIN_NS, ROLLUP_STEPS_MAX),
        };
        if query.from_ns < 0 || query.until_ns <= query.from_ns || query.step_ns < 0 {
            return Err(QueryError::Invalid(
                "a range must begin after 1970 and before its end, in steps above zero".into(),
            ));
        }
        let from_ns = query.from_ns / grain_ns * grain_ns;
        let range_ns = (query.until_ns - from_ns) as u64;
        let step_ns =
            if query.step_ns == 0 { range_ns } else { query.step_ns as u64 }.next_multiple_of(grain_ns as u64);
        let steps = range_ns.div_ceil(step_ns);
        if steps > steps_max as u64 {
            return Err(QueryError::Invalid(format!("the range has {steps} steps, and the limit is {steps_max}")));
        }
        let clamp = |time_ns: u64| i64::try_from(time_ns).unwrap_or(i64::MAX);
        let until_ns = from_ns.saturating_add(clamp(step_ns.saturating_mul(steps)));
        Ok(Window {
            query: RollupQuery { from_ns, until_ns, step_ns: clamp(step_ns), ..query.clone() },
            steps: steps as usize,
        })
    }

    pub fn start_ns(&self) -> Bounds {
        Bounds::between(Some(self.query.from_ns), Some(self.query.until_ns))
    }

    pub fn details(&self) -> &'static [Detail] {
        if self.query.operations { &[Detail::Requests, Detail::Operations] } else { &[Detail::Requests] }
    }

    pub fn needs_entries(&self, detail: Detail) -> bool {
        detail == Detail::Requests || self.query.entry_service.is_some() || self.query.entry_method.is_some()
    }

    /// Moves a stored group to the start of its step. Abandoned callees are kept whatever the entry, to be followed.
    pub(super) fn regroup(&self, group: Group) -> Option<Group> {
        let abandoned = matches!(group.origin, Origin::AbandonedBy(_));
        (self.start_ns().holds(group.start_ns()) && (abandoned || self.admits(&group))).then(|| Group {
            second: (self.query.from_ns + self.step_of(&group) as i64 * self.query.step_ns) / SECOND_NS,
            ..group.for_any_entry()
        })
    }

    fn admits(&self, group: &Group) -> bool {
        let is = |wanted: &Option<String>, name: Name| wanted.as_ref().is_none_or(|wanted| wanted == name.as_str());
        let RollupQuery { entry_service, entry_method, .. } = &self.query;
        group.entry.is_none_or(|entry| is(entry_service, entry.service) && is(entry_method, entry.method))
    }

    fn step_of(&self, group: &Group) -> usize {
        ((group.start_ns() - self.query.from_ns) / self.query.step_ns) as usize
    }

    pub fn answer(&self, cells: &Cells, partial: Option<Partial>) -> Rollup {
        let mut sums = Sums::new(self.steps);
        for (group, facts) in &cells.groups {
            for (&fact, tally) in facts {
                sums.add_abandoned(group, fact, tally);
                if self.admits(group) {
                    sums.add(group, self.step_of(group), fact, tally);
                }
            }
        }
        let step = |step: usize| Step { requests: sums.requests[step].load(), ..sums.counts[step].clone() };
        let mut entries: Vec<_> =
            sums.entries.iter().map(|(&operation, tally)| Entry { operation, requests: tally.load() }).collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.requests.count));
        let service = |(&service, steps): (_, &Vec<Tally>)| ServiceLoad { service, steps: loads(steps) };
        Rollup {
            from_ns: self.query.from_ns,
            step_ns: self.query.step_ns,
            steps: (0..self.steps).map(step).collect(),
            entries,
            failures: sums.failures(&Abandoned::new()),
            culprits: sums.failures(&sums.abandoned_failures),
            time: sums.time(),
            services: sums.services.iter().map(service).collect(),
            edges: sums.edges(),
            partial,
        }
    }
}

/// The cells added up along each axis that the answer has. Each `Vec` has an item for each step.
struct Sums {
    counts: Vec<Step>,
    requests: Vec<Tally>,
    entries: BTreeMap<Operation, Tally>,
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
}

impl Sums {
    fn new(steps: usize) -> Self {
        let (entries, failures, time, services, calls, callees) = Default::default();
        let (counts, requests) = (vec![Step::default(); steps], vec![Tally::default(); steps]);
        let (abandoned_failures, abandoned_time) = (Abandoned::new(), Abandoned::new());
        Sums { counts, requests, entries, failures, time, services, calls, callees, abandoned_failures, abandoned_time }
    }

    fn add(&mut self, group: &Group, step: usize, fact: Fact, tally: &Tally) {
        let (request, steps) = (group.origin == Origin::Request, self.counts.len());
        let no_tallies = || vec![Tally::default(); steps];
        match fact {
            Fact::Traces => {
                self.counts[step].traces += tally.count;
                if let Some(entry) = group.entry.filter(|_| request) {
                    self.requests[step].merge(tally);
                    self.entries.entry(entry).or_default().merge(tally);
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

    fn add_abandoned(&mut self, group: &Group, fact: Fact, tally: &Tally) {
        let (Origin::AbandonedBy(caller), Some(entry)) = (group.origin, group.entry) else { return };
        let call = (caller, entry.method);
        match fact {
            Fact::Traces => {
                self.abandoned_failures.add_callees(call, tally.count);
                self.abandoned_time.add_callees(call, tally.count);
                *self.callees.entry(call).or_default().entry(entry.service).or_default() += tally.count;
            }
            Fact::Failure(site, reason) => self.abandoned_failures.add(call, (site, reason), tally.count),
            Fact::Slowest(site) => self.abandoned_failures.add(call, (site, "slow".into()), tally.count),
            Fact::Spans(site) => self.abandoned_time.add(call, (site, ()), tally.amount),
            Fact::Incomplete => {}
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
                    blame.examples.add_examples(&tally.examples);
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

fn loads(steps: &[Tally]) -> Vec<Load> {
    steps.iter().map(Tally::load).collect()
}
