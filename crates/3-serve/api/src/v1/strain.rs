//! Why a culprit is harmed, where its hosts have said: a strain that came with the harm, and spared what is not harmed.
//!
//! Strains are on spans and in no roll-up, so all of this goes by samples of traces.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_blame::{Harm, Party, Symptom};
use reqpath_records::{Instance, Kind, Name, SECOND_NS, Strain, Strains, Trace};
use reqpath_store::{About, Filter, RollupQuery, Search};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::evidence_loader::EvidenceLoader;
use super::related::Related;
use super::tally::whole;
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::text::percent;

const WORST_TRACES: usize = 40;
const DRAWN_TRACES: usize = 300;
const STRAINED_MIN: usize = 5;
const USUAL_MIN: usize = 20;
/// Of the harmed requests. A lost packet is seen to be sent again only on some of the calls that it delays.
const SHARE_MIN: f64 = 0.5;
const RETRANSMITTED_SHARE_MIN: f64 = 0.3;
/// Earlier requests, and those of instances that are not harmed, may have this much of that share.
const OTHERS_MAX: f64 = 0.25;
/// A request is slow if it took this many times the usual 90th percentile.
const SLOW_FACTOR: f64 = 1.5;
/// An instance is spared if it has under this part of the share of harmed requests that the worst one has.
const SPARED_MAX: f64 = 0.25;
const INSTANCES_NAMED: usize = 3;
const ROWS_MAX: usize = 100;

/// A request to a service, timed as its caller saw it, which includes lost packets.
#[derive(Clone, Copy)]
struct Visit {
    instance: Instance,
    duration_ns: i64,
    failed: bool,
    strains: Strains,
}

fn visits(traces: &[Trace], service: Name) -> Vec<Visit> {
    let of_trace = |trace: &'_ Trace| {
        let served =
            trace.spans.iter().filter(|it| it.span.kind == Kind::Server && it.span.instance.service() == service);
        Vec::from_iter(served.map(|placed| {
            let (own, call) = (&placed.span, placed.parent.map_or(&placed.span, |at| &trace.spans[at as usize].span));
            let on_the_way = call.facts.strain.words().filter(|&it| it == Strain::Retransmitted);
            Visit {
                instance: own.instance,
                duration_ns: call.last_ns().saturating_sub(call.start_ns),
                failed: own.failed() || call.failed(),
                strains: own.facts.strain | Vec::from_iter(on_the_way).into(),
            }
        }))
    };
    traces.iter().flat_map(of_trace).collect()
}

fn share<'a>(visits: impl IntoIterator<Item = &'a Visit>, is_counted: impl Fn(&Visit) -> bool) -> f64 {
    let (counted, all) =
        visits.into_iter().fold((0, 0), |(counted, all), it| (counted + u32::from(is_counted(it)), all + 1));
    f64::from(counted) / f64::from(all.max(1))
}

fn within(service: Name, period: Period) -> Filter {
    let (from_ns, until_ns) = (Some(period.since_ns()), Some(period.until_ns()));
    Filter { from_ns, until_ns, service: Some(service.to_string()), ..Filter::default() }
}

fn names<'a>(visits: impl IntoIterator<Item = &'a Visit>) -> String {
    let all =
        BTreeSet::from_iter(visits.into_iter().map(|it| format!("{} on {}", it.instance.name(), it.instance.host())));
    let named = Vec::from_iter(all.iter().take(INSTANCES_NAMED).cloned()).join(", ");
    if all.len() > INSTANCES_NAMED { format!("{named} and {} more", all.len() - INSTANCES_NAMED) } else { named }
}

/// Three samples of a culprit's requests.
struct Samples {
    /// The slowest or failed ones of the harm's time, and an even sample of that time and of a calm one before it.
    worst: Vec<Visit>,
    now: Vec<Visit>,
    usual: Vec<Visit>,
    is_slowness: bool,
}

impl Samples {
    fn sentence(&self) -> Option<String> {
        let mut durations = Vec::from_iter(self.usual.iter().map(|it| it.duration_ns));
        durations.sort_unstable();
        let limit_ns =
            SLOW_FACTOR * *durations.get(durations.len() * 9 / 10).filter(|_| durations.len() >= USUAL_MIN)? as f64;
        let is_harmed = |it: &Visit| if self.is_slowness { it.duration_ns as f64 > limit_ns } else { it.failed };
        let harmed = Vec::from_iter(self.worst.iter().chain(&self.now).filter(|it| is_harmed(it)));
        // The calls to a dead instance fail without reaching it, so only for slowness can it be asked to show harm itself.
        let is_killed = |it: &&Visit| it.strains.has(Strain::KilledForMemory) && (!self.is_slowness || is_harmed(it));
        let killed = Vec::from_iter(self.worst.iter().chain(&self.now).filter(is_killed));
        if !killed.is_empty() && share(&self.usual, |it| it.strains.has(Strain::KilledForMemory)) == 0.0 {
            return Some(format!("A process of {} was killed for lack of memory.", names(killed)));
        }
        let mut by_instance = BTreeMap::<_, Vec<_>>::new();
        self.now.iter().for_each(|it| by_instance.entry(it.instance).or_default().push(*it));
        let worst_share = by_instance.values().map(|own| share(own, is_harmed)).fold(0.0, f64::max);
        let is_spared = |own: &&Vec<Visit>| share(*own, is_harmed) < SPARED_MAX * worst_share;
        let spared = Vec::from_iter(by_instance.values().filter(is_spared).flatten());
        let present = harmed.iter().fold(Strains::NONE, |all, it| all | it.strains);
        present.words().find_map(|strain| {
            let has_it = |it: &Visit| it.strains.has(strain);
            let strained = Vec::from_iter(harmed.iter().copied().filter(|it| has_it(it)));
            let (now, before) = (strained.len() as f64 / harmed.len() as f64, share(&self.usual, has_it));
            let least = if strain == Strain::Retransmitted { RETRANSMITTED_SHARE_MIN } else { SHARE_MIN };
            let others = before.max(share(spared.iter().copied(), has_it));
            let (kind, conduct) = (if self.is_slowness { "slow" } else { "failed" }, conduct(strain)?);
            (strained.len() >= STRAINED_MIN && now >= least && others <= OTHERS_MAX * now).then(|| {
                format!(
                    "In {} of its {kind} requests, {} {conduct}, against {} before.",
                    percent(now),
                    names(strained),
                    percent(before)
                )
            })
        })
    }
}

fn conduct(strain: Strain) -> Option<&'static str> {
    Some(match strain {
        Strain::Throttled => "was held to its CPU quota",
        Strain::MemoryPressure => "waited for memory",
        Strain::IoPressure => "waited for its disks",
        Strain::CpuWait => "waited for a processor",
        Strain::Retransmitted => "had packets sent again",
        Strain::KilledForMemory | Strain::Other => return None,
    })
}

/// An instance that was strained or restarted.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct InstanceStrain {
    pub instance: String,
    pub host: String,
    pub sampled: usize,
    /// The share of those requests with each: `killed_for_memory`, `throttled`, `memory_pressure`, `io_pressure`,
    /// `cpu_wait` and `retransmitted`.
    pub shares: BTreeMap<String, f64>,
    /// The processes of it that began in the period.
    pub starts: usize,
}

impl Sources {
    async fn drawn_visits(&self, service: Name, filter: &Filter, unread: &Unread) -> Result<Vec<Visit>, Problem> {
        let drawn = self.traces.draw(filter, DRAWN_TRACES).await?.noting(unread);
        Ok(visits(&self.traces.fitting(&drawn.traces).await?, service))
    }

    /// `None` unless a strain moved with the harm.
    pub(super) async fn strain_sentence(
        &self,
        harm: &Harm,
        loader: &EvidenceLoader,
    ) -> Result<Option<String>, Problem> {
        let (Party::Service(service), Some(hot), Some(calm)) =
            (harm.culprit.party, loader.last_run_of(harm.hot()), loader.last_run_of(harm.calm()))
        else {
            return Ok(None);
        };
        // Whatever cannot be read only makes the samples smaller.
        let (is_slowness, unread) = (harm.symptom == Symptom::Slowness, &Unread::default());
        let worst = match is_slowness {
            true => {
                let search = Search { filter: within(service, hot), limit: WORST_TRACES, after: None };
                self.slowest(search, &Related::default(), unread).await?.traces
            }
            false => {
                let failed = Filter { failed: Some(true), ..within(service, hot) };
                let mut drawn = self.traces.draw(&failed, WORST_TRACES).await?.noting(unread).traces;
                // A service that was killed fails its callers' calls, and none of its own. Its first spans since tell of the kill.
                let onset = loader.each_of(harm.hot()).next().unwrap_or(hot);
                let onset = within(service, Period { since_ms: onset.since_ms - onset.length_ms(), ..onset });
                drawn.extend(
                    self.traces
                        .search(&Search { filter: onset, limit: STRAINED_MIN, after: None })
                        .await?
                        .noting(unread)
                        .traces,
                );
                drawn.sort_unstable_by_key(|trace| trace.id);
                drawn.dedup_by_key(|trace| trace.id);
                drawn
            }
        };
        let worst = visits(&self.traces.fitting(&worst).await?, service);
        if worst.iter().all(|it| it.strains.is_empty()) {
            return Ok(None);
        }
        let [hot, calm] = [hot, calm].map(|period| within(service, period));
        let (now, usual) =
            tokio::try_join!(self.drawn_visits(service, &hot, unread), self.drawn_visits(service, &calm, unread))?;
        Ok(Samples { worst, now, usual, is_slowness }.sentence())
    }

    /// In the requests that pass through the labels. The most strained come first.
    pub(super) async fn strains(
        &self,
        service: Name,
        through: &[(String, String)],
        period: Period,
        unread: &Unread,
    ) -> Result<Vec<InstanceStrain>, Problem> {
        let filter = Filter { through: through.to_vec(), ..within(service, period) };
        let mut by_instance = BTreeMap::<_, (Vec<_>, BTreeSet<_>)>::new();
        for visit in self.drawn_visits(service, &filter, unread).await? {
            by_instance.entry(visit.instance).or_default().0.push(visit);
        }
        let query = RollupQuery { about: About::Versions, service: Some(service.to_string()), ..whole(period, false) };
        for (member, start_s) in self.traces.rollup(&query).await?.noting(unread).processes {
            let is_listed = member.has_all(through) || by_instance.contains_key(&member.instance);
            if is_listed && start_s >= period.since_ns() / SECOND_NS {
                by_instance.entry(member.instance).or_default().1.insert(start_s);
            }
        }
        let row = |(instance, (visits, starts)): (Instance, (Vec<Visit>, BTreeSet<i64>))| {
            let present = visits.iter().fold(Strains::NONE, |all, it| all | it.strains).words();
            InstanceStrain {
                instance: instance.name().to_string(),
                host: instance.host().to_string(),
                sampled: visits.len(),
                shares: present
                    .map(|strain| (strain.word().into(), share(&visits, |it| it.strains.has(strain))))
                    .collect(),
                // A process's age is in whole seconds, so it may give two neighbouring starts.
                starts: starts.iter().filter(|&start_s| !starts.contains(&(start_s - 1))).count(),
            }
        };
        let mut rows =
            Vec::from_iter(by_instance.into_iter().map(row).filter(|it| it.starts > 0 || !it.shares.is_empty()));
        let worst = |row: &InstanceStrain| row.shares.values().copied().fold(0.0, f64::max);
        rows.sort_by(|one, other| worst(other).total_cmp(&worst(one)).then(other.starts.cmp(&one.starts)));
        rows.truncate(ROWS_MAX);
        Ok(rows)
    }
}
