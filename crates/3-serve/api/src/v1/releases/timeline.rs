//! The requests of each version over time. They are read in long steps, and then in ever shorter ones wherever a step
//! may hide a release: where a version appears, and where a service runs several.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use reqpath_records::{Instance, Labels, MILLISECOND_NS, Name};
use reqpath_store::{
    About, OPERATION_GRAIN_NS, Partial, REQUEST_GRAIN_NS, ROLLUP_MEMBER_STEPS_MAX, ROLLUP_STEPS_MAX, RollupQuery,
};

use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::v1::tally::whole;

const FIRST_STEPS: i64 = 100;
/// Bounds on the second looks of one question.
const LOOKS_MAX: usize = 160;
const LOOKS_AT_ONCE: usize = 8;
const CELLS_MAX: usize = 500_000;

#[derive(Clone, Copy)]
pub(super) struct Served {
    pub service: Name,
    pub version: Name,
    /// If they are read by instance.
    pub instance: Option<Instance>,
    pub step: Period,
    pub requests: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Timeline<'a> {
    pub sources: &'a Sources,
    pub labels: &'a [(String, String)],
    /// All if there are none.
    pub services: &'a BTreeSet<&'a str>,
    pub by_instance: bool,
    pub unread: &'a Unread,
}

/// Neighbouring steps in which these services may have had a release.
struct Doubt {
    period: Period,
    services: BTreeSet<Name>,
    has_new_version: bool,
}

impl Timeline<'_> {
    /// By service, version and time. Only the steps in `wanted` are made shorter.
    pub async fn read(&self, seen: Period, wanted: Period) -> Result<Vec<Served>, Problem> {
        let (seen, step_ns) = seen.in_steps(FIRST_STEPS);
        let service = self.services.first().copied().filter(|_| self.services.len() == 1);
        let mut cells = self.cells(service, seen, step_ns).await?;
        cells.retain(|cell| self.services.is_empty() || self.services.contains(cell.service.as_str()));
        let mut looks = 0;
        loop {
            let mut doubts = self.doubts(&cells, wanted);
            if doubts.is_empty() {
                return Ok(cells);
            }
            if looks >= LOOKS_MAX || cells.len() > CELLS_MAX {
                let cause = "in so long a period, releases may be missing or dated early".into();
                self.unread.note(Partial { segments_unread: 0, cause });
                return Ok(cells);
            }
            doubts.sort_by_key(|doubt| Reverse((doubt.has_new_version, doubt.period.since_ms)));
            doubts.truncate(LOOKS_AT_ONCE);
            looks += doubts.len();
            let finer = try_join_all(doubts.iter().map(|doubt| self.look_into(doubt))).await?;
            let settles = |doubt: &Doubt, cell: &Served| {
                doubt.period.overlap(cell.step).is_some() && doubt.services.contains(&cell.service)
            };
            cells.retain(|cell| !doubts.iter().any(|doubt| settles(doubt, cell)));
            cells.extend(finer.into_iter().flatten());
            cells.sort_by_key(|cell| (cell.service, cell.version, cell.step.since_ms));
        }
    }

    /// Only roll-ups by instance know labels.
    fn about(&self) -> About {
        if self.labels.is_empty() && !self.by_instance { About::Versions } else { About::Members }
    }

    /// The shortest step in milliseconds, and the most steps of one roll-up.
    fn limits(&self) -> (i64, i64) {
        let (grain_ns, steps_max) = match self.about() {
            About::Versions => (REQUEST_GRAIN_NS, ROLLUP_STEPS_MAX),
            _ => (OPERATION_GRAIN_NS, ROLLUP_MEMBER_STEPS_MAX),
        };
        (grain_ns / MILLISECOND_NS, steps_max as i64)
    }

    fn doubts(&self, cells: &[Served], wanted: Period) -> Vec<Doubt> {
        let (grain_ms, steps_max) = self.limits();
        let mut versions = BTreeMap::<_, Vec<Name>>::new();
        for Served { service, version, step, .. } in cells {
            versions.entry((*service, step.since_ms, step.until_ms)).or_default().push(*version);
        }
        let (mut steps, mut last) = (BTreeMap::new(), None::<(Name, &Vec<Name>)>);
        for (&(service, since_ms, until_ms), now) in &versions {
            let before = last.replace((service, now)).filter(|last| last.0 == service).map_or(now, |last| last.1);
            let (period, is_new) = (Period { since_ms, until_ms }, now.iter().any(|it| !before.contains(it)));
            if (is_new || now.len() > 1) && period.length_ms() > grain_ms && period.overlap(wanted).is_some() {
                let doubt = Doubt { period, services: BTreeSet::new(), has_new_version: false };
                let doubt = steps.entry((since_ms, until_ms)).or_insert(doubt);
                doubt.services.insert(service);
                doubt.has_new_version |= is_new;
            }
        }
        let mut doubts = Vec::<Doubt>::new();
        for step in steps.into_values() {
            let is_joined = |last: &&mut Doubt| {
                last.period.until_ms == step.period.since_ms
                    && last.services == step.services
                    && step.period.until_ms - last.period.since_ms <= grain_ms * steps_max
            };
            match doubts.last_mut().filter(is_joined) {
                Some(last) => {
                    last.period.until_ms = step.period.until_ms;
                    last.has_new_version |= step.has_new_version;
                }
                None => doubts.push(step),
            }
        }
        doubts
    }

    async fn look_into(&self, Doubt { period, services, .. }: &Doubt) -> Result<Vec<Served>, Problem> {
        let (grain_ms, steps_max) = self.limits();
        let step_ms = ((period.length_ms() - 1) / (grain_ms * steps_max) + 1) * grain_ms;
        let service = services.first().filter(|_| services.len() == 1).map(|only| only.as_str());
        // A roll-up runs on to a whole step, so what is left over is read by itself.
        let rest = Period { since_ms: period.until_ms - period.length_ms() % step_ms, ..*period };
        let mut cells =
            self.cells(service, Period { until_ms: rest.since_ms, ..*period }, step_ms * MILLISECOND_NS).await?;
        if rest.length_ms() > 0 {
            cells.extend(self.cells(service, rest, 0).await?);
        }
        cells.retain(|cell| services.contains(&cell.service));
        Ok(cells)
    }

    async fn cells(&self, service: Option<&str>, period: Period, step_ns: i64) -> Result<Vec<Served>, Problem> {
        let (service, labels) = (service.map(String::from), self.labels.to_vec());
        let query = RollupQuery { about: self.about(), service, labels, step_ns, ..whole(period, false) };
        let rollup = self.sources.traces.rollup(&query).await?.noting(self.unread);
        let mut sums = BTreeMap::from_iter(
            rollup.versions.iter().map(|it| ((it.service, it.version, it.step, None), it.requests)),
        );
        for cell in &rollup.members {
            if let Some(version) = cell.member.label(Labels::VERSION) {
                let instance = cell.member.instance;
                let key = (instance.service(), Name::new(version), cell.step, self.by_instance.then_some(instance));
                *sums.entry(key).or_default() += cell.requests.count();
            }
        }
        let at_ms = |step: usize| (rollup.from_ns + step as i64 * rollup.step_ns) / MILLISECOND_NS;
        let served = |((service, version, step, instance), requests)| Served {
            service,
            version,
            instance,
            step: Period { since_ms: at_ms(step), until_ms: at_ms(step + 1) },
            requests,
        };
        Ok(sums.into_iter().map(served).collect())
    }
}
