//! A query's cells, added up along each axis that its answer has.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use crate::figures::{Accusation, Beyond, Figures, Sheet, Site, Troubled};
use reqpath_records::{Endpoint, Kind, Member, Name, Reason};
use rustc_hash::FxHashMap;

use super::addresses::{Listeners, bound_listeners, sole_owners};
use super::{Calls, Fact, Group, Origin, Spread, Spreads, Tally};
use crate::*;

/// Each `Vec` has an item for each step.
#[derive(Default)]
pub(super) struct Sums {
    counts: Vec<Step>,
    requests: Vec<Tally>,
    entries: FxHashMap<Operation, Tally>,
    loose: FxHashMap<Operation, Tally>,
    /// By site and reason: all of them, and the count in each step.
    failures: FxHashMap<(Site, Name), (Tally, Vec<f64>)>,
    sites: FxHashMap<Site, Vec<(Tally, Figures)>>,
    served: FxHashMap<[Name; 2], Tally>,
    reaches: FxHashMap<Site, u64>,
    statuses: FxHashMap<(Site, u16), u64>,
    listeners: Listeners,
    failed_connections: Listeners,
    relays: BTreeMap<Name, bool>,
    gaps: BTreeMap<Reason, u64>,
    key_checks: BTreeMap<NonZeroU32, u64>,
    members: FxHashMap<Member, Vec<MemberStep>>,
    pub member_steps: usize,
    versions: BTreeMap<(Name, Name, usize), u64>,
    processes: BTreeSet<(Member, i64)>,
    teams: BTreeSet<(Name, usize, Name)>,
    passages: FxHashMap<(Operation, bool, Site), Vec<Spread>>,
}

impl Sums {
    pub fn new(steps: usize) -> Self {
        Sums { counts: vec![Step::default(); steps], requests: vec![Tally::default(); steps], ..Sums::default() }
    }

    pub fn add(&mut self, group: &Group, is_request: bool, step: usize, fact: Fact, tally: &Tally) {
        let (steps, count) = (self.counts.len(), tally.count as f64);
        match fact {
            Fact::Traces => self.add_traces(group, is_request, step, tally),
            Fact::Incomplete => self.counts[step].incomplete += tally.count,
            Fact::HiddenRequests if is_request => {
                self.counts[step].hidden += tally.count;
                self.counts[step].wholly_hidden += tally.amount;
            }
            Fact::Failure(site, reason) if is_request => {
                let (all, counts) = self.failures.entry((site, reason)).or_default();
                counts.resize(steps, 0.0);
                counts[step] += count;
                all.merge(tally);
            }
            Fact::Answers(Site { service, kind: Kind::Client, beyond: Beyond::Service(callee), .. }) => {
                self.served.entry([service, callee]).or_default().merge(tally);
            }
            Fact::Answers(site) if is_request => {
                let answers = &mut self.site(site, step).1.answers;
                for (sort, count) in tally.latency.buckets() {
                    answers.get_mut(sort).into_iter().for_each(|sum| *sum += count);
                }
            }
            Fact::Reaches(site) if site.kind == Kind::Server && site.beyond != Beyond::Nothing => {
                *self.reaches.entry(site).or_default() += tally.count;
            }
            Fact::HiddenRequests | Fact::Answers(_) | Fact::Failure(..) | Fact::Reaches(_) => {}
            Fact::Spans(site) => {
                if let Some(entry) = group.entry {
                    let spreads = self.passages.entry((entry, is_request, site));
                    spreads.or_insert_with(|| vec![Spread::default(); steps])[step].0.merge(tally);
                }
                let (all, figures) = self.site(site, step);
                all.merge(tally);
                if is_request {
                    figures.in_requests += count;
                    figures.own_ns += tally.amount as f64 * 1000.0;
                }
            }
            Fact::Trouble(site, trouble) => {
                let ns = tally.latency.sum_us as f64 * 1000.0;
                self.site(site, step)
                    .1
                    .add_trouble(trouble, Troubled { spans: count, passed: tally.amount as f64, ns });
            }
            Fact::Hidden(site) => {
                let sizes = &mut self.site(site, step).1.hidden;
                for (class, count) in tally.latency.buckets() {
                    sizes.resize(sizes.len().max(class + 1), 0.0);
                    sizes[class] += count;
                }
            }
            Fact::Listens(listener) if group.origin == Origin::Loose => {
                self.failed_connections.entry(listener).or_insert_with(|| vec![0.0; steps])[step] += count;
            }
            Fact::Listens(listener) => {
                self.listeners.entry(listener).or_insert_with(|| vec![0.0; steps])[step] += count
            }
            Fact::Member(member) => {
                let cells = self.members.entry(member).or_default();
                let place = cells.partition_point(|it| it.step < step);
                if cells.get(place).is_none_or(|it| it.step != step) {
                    cells.insert(place, MemberStep { member, step, requests: Requests::default() });
                    self.member_steps += 1;
                }
                cells[place].requests.add_tally(group.origin, tally);
            }
            Fact::Process(member, started_s) => _ = self.processes.insert((member, started_s)),
            Fact::Team(service, team) => _ = self.teams.insert((service, step, team)),
            Fact::KeyCheck(check) => *self.key_checks.entry(check).or_default() += tally.count,
            Fact::Version(service, version) => {
                *self.versions.entry((service, version, step)).or_default() += tally.count
            }
            Fact::Status(site, status) => *self.statuses.entry((site, status)).or_default() += tally.count,
            Fact::Gap(reason) => *self.gaps.entry(reason).or_default() += tally.count,
        }
    }

    /// Gives their [sole owners](sole_owners).
    pub fn bound_listeners(&mut self) -> FxHashMap<Endpoint, (Name, usize)> {
        let owners = sole_owners([&self.listeners, &self.failed_connections]);
        [&mut self.listeners, &mut self.failed_connections].into_iter().for_each(|it| bound_listeners(it, &owners));
        owners
    }

    fn add_traces(&mut self, group: &Group, is_request: bool, step: usize, tally: &Tally) {
        self.counts[step].traces += tally.count;
        if is_request {
            self.requests[step].merge(tally);
        }
        if let Origin::Relayed(service, is_web) = group.origin {
            *self.relays.entry(service).or_default() |= is_web;
        }
        let Some(entry) = group.entry else { return };

        if is_request { &mut self.entries } else { &mut self.loose }.entry(entry).or_default().merge(tally);
    }

    fn site(&mut self, site: Site, step: usize) -> &mut (Tally, Figures) {
        &mut self.sites.entry(site).or_insert_with(|| vec![Default::default(); self.counts.len()])[step]
    }

    pub fn answer(self, from_ns: i64, step_ns: i64, partial: Option<Partial>) -> Rollup {
        let version = |((service, version, step), requests)| VersionStep { service, version, step, requests };
        let passage = |((entry, is_request, site), steps)| Passage { entry, is_request, site, steps };
        let (services, calls) = self.graph();
        let step = |step: usize| Step { requests: self.requests[step].load(), ..self.counts[step].clone() };
        let [entries, loose] = [self.entries, self.loose].map(by_key);
        let served = self.served.into_iter().map(|(edge, tally)| (edge, Spread(tally))).collect();
        let figures = |(all, mut figures): (Tally, Figures)| {
            figures.tail = all.latency.tail();
            (Figures { spans: all.count as f64, durations: all.latency.durations(), ..figures }, Spread(all))
        };
        let by_step = |(site, steps): (Site, Vec<_>)| {
            let (figures, spreads) = steps.into_iter().map(figures).unzip();
            ((site, figures), (site, spreads))
        };
        let (sites, spreads) = by_key(self.sites).into_iter().map(by_step).unzip();
        let accusation = |((site, reason), (all, steps)): (_, (Tally, _))| Accusation {
            site,
            reason,
            requests: all.count as f64,
            weight: all.amount as f64 / 1000.0,
            steps,
            examples: all.examples.iter().map(|(_, id)| id.0).collect(),
        };
        let mut failures: Vec<_> = by_key(self.failures).into_iter().map(accusation).collect();
        failures.sort_by(|a, b| b.weight.total_cmp(&a.weight));
        Rollup {
            from_ns,
            step_ns,
            steps: (0..self.counts.len()).map(step).collect(),
            entries: busiest_first(&entries),
            loose: busiest_first(&loose),
            failures,
            gaps: Vec::from_iter(self.gaps),
            key_checks: Vec::from_iter(self.key_checks),
            sheet: Sheet {
                sites,
                listeners: by_key(self.listeners),
                failed_connections: by_key(self.failed_connections),
                relays: Vec::from_iter(self.relays),
                reaches: by_key(self.reaches),
            },
            services,
            calls: Calls(calls),
            spreads: Spreads {
                sites: spreads,
                entries: entries.into_iter().map(|(entry, tally)| (entry, Spread(tally))).collect(),
                served,
                statuses: BTreeMap::from_iter(self.statuses),
            },
            members: by_key(self.members).into_iter().flat_map(|(_, cells)| cells).collect(),
            processes: Vec::from_iter(self.processes),
            teams: Vec::from_iter(self.teams),
            passages: by_key(self.passages).into_iter().map(passage).collect(),
            versions: self.versions.into_iter().map(version).collect(),
            passed_members_max: None,
            partial,
        }
    }

    fn graph(&self) -> (Vec<ServiceLoad>, BTreeMap<Site, Tally>) {
        let (mut services, mut calls) = (FxHashMap::<_, Tally>::default(), FxHashMap::<_, Tally>::default());
        for (site, steps) in self.sites.iter().filter(|(site, _)| !site.is_mark()) {
            let sum = match site.kind {
                Kind::Server => services.entry(site.service).or_default(),
                Kind::Client => calls.entry(*site).or_default(),
            };
            steps.iter().for_each(|(tally, _)| sum.merge(tally));
        }
        let services = by_key(services).into_iter().map(|(service, all)| ServiceLoad { service, load: all.load() });
        (services.collect(), BTreeMap::from_iter(calls))
    }
}

fn by_key<Key: Ord, Value>(map: FxHashMap<Key, Value>) -> Vec<(Key, Value)> {
    let mut list = Vec::from_iter(map);
    list.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    list
}

fn busiest_first(roots: &[(Operation, Tally)]) -> Vec<Entry> {
    let mut entries: Vec<_> =
        roots.iter().map(|&(operation, ref tally)| Entry { operation, requests: tally.load() }).collect();
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.requests.count));
    entries
}
