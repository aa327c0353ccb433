//! Whether a culprit's trouble is confined to one version, host or zone, and whether a release came just before it.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_blame::{Party, Verdict};
use reqpath_records::{Labels, MILLISECOND_NS, Name};
use reqpath_store::{About, MemberStep, Requests, Rollup, RollupQuery};

use super::evidence_loader::{EvidenceLoader, Scope};
use super::tally::whole;
use super::{Finding, Mood, Release};
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::text::{duration, percent};

/// What is usual is learned from this long before the trouble, in which a release also counts as just before it.
const EARLIER_MS: i64 = 10 * 60_000;
/// A service has many callers, so a release of theirs must be closer.
const CALLERS_EARLIER_MS: i64 = 60_000;
/// A version that has served nothing for this long, while another has, was taken back.
const SERVED_WITHIN_MS: i64 = 20_000;
const STEPS: i64 = 100;
/// A request is slow if it took this many times the usual 90th percentile.
const SLOW_FACTOR: f64 = 1.5;
const USUAL_REQUESTS_MIN: u64 = 30;
/// The G statistic of the split. Among a thousand labels chance reaches it about once in 2,000 tries.
const EVIDENCE_MIN: f64 = 25.0;
/// The others may be hit this much as hard, and hold this share of all that is more than usual.
const OTHERS_RISE_MAX: f64 = 0.15;
const OTHERS_SHARE_MAX: f64 = 0.25;
/// Of the best split's evidence. One slow request as the old version stops must not turn a release into a bad host.
const AS_GOOD_SHARE: f64 = 0.85;
/// Where several labels pick the same instances, these say most.
const NARROW_KEYS: [&str; 3] = [Labels::VERSION, Labels::HOST, Labels::POD];

/// What makes a request bad, and how many usually are.
#[derive(Clone, Copy)]
struct Measure {
    slower_than_ns: Option<i64>,
    usual_share: f64,
}

#[derive(Clone, Copy, Default)]
struct Hits {
    bad: f64,
    all: f64,
}

/// The labels that part the troubled instances from the others equally well.
struct Split {
    measure: Measure,
    labels: BTreeMap<&'static str, &'static str>,
    inside: Hits,
    outside: Hits,
    evidence: f64,
}

impl Hits {
    fn share(self) -> f64 {
        self.bad / self.all.max(1.0)
    }

    fn log_likelihood(self) -> f64 {
        let term = |count: f64| if count > 0.0 { count * (count / self.all).ln() } else { 0.0 };
        term(self.bad) + term(self.all - self.bad)
    }
}

fn sum<'a>(parts: impl IntoIterator<Item = &'a Requests>) -> Requests {
    parts.into_iter().fold(Requests::default(), |mut sum, more| {
        sum += more;
        sum
    })
}

impl Measure {
    /// From the calmer half of the steps, since an earlier bout may be among them.
    fn both(mut calm: Vec<&Requests>) -> Vec<Measure> {
        calm.retain(|step| step.count() > 0);
        let half = calm.len().div_ceil(2);
        calm.sort_by_key(|step| step.failed() * 1_000_000 / step.count());
        let usual = sum(calm[..half].iter().copied());
        let failing =
            Measure { slower_than_ns: None, usual_share: usual.failed() as f64 / usual.count().max(1) as f64 };
        calm.sort_by_key(|step| step.load().mean_ns);
        let usual = sum(calm[..half].iter().copied());
        let limit_ns = (usual.load().p90_ns as f64 * SLOW_FACTOR) as i64;
        let usual_share = usual.slower_than(limit_ns) as f64 / usual.count().max(1) as f64;
        let slow =
            (usual.count() >= USUAL_REQUESTS_MIN).then_some(Measure { slower_than_ns: Some(limit_ns), usual_share });
        [failing].into_iter().chain(slow).collect()
    }

    fn hits(self, requests: &Requests) -> Hits {
        let bad = self.slower_than_ns.map_or(requests.failed(), |limit_ns| requests.slower_than(limit_ns));
        Hits { bad: bad as f64, all: requests.count() as f64 }
    }

    fn rise(self, hits: Hits) -> f64 {
        (hits.share() - self.usual_share).max(0.0)
    }

    /// How many more are bad than usual, if that is no chance.
    fn excess(self, hits: Hits) -> Option<f64> {
        let excess = self.rise(hits) * hits.all;
        (excess >= 3.0 + 4.0 * (self.usual_share * hits.all).sqrt()).then_some(excess)
    }

    fn best_split(self, cells: &[&MemberStep]) -> Option<Split> {
        let (mut whole, mut groups) = (Hits::default(), BTreeMap::<_, Hits>::new());
        for cell in cells {
            let Hits { bad, all } = self.hits(&cell.requests);
            let add = |sum: &mut Hits| *sum = Hits { bad: sum.bad + bad, all: sum.all + all };
            add(&mut whole);
            cell.member.labels().for_each(|label| add(groups.entry(label).or_default()));
        }
        let split = |&inside: &Hits| {
            let outside = Hits { bad: whole.bad - inside.bad, all: whole.all - inside.all };
            let evidence = 2.0 * (inside.log_likelihood() + outside.log_likelihood() - whole.log_likelihood());
            let (excess, other_excess) = (self.excess(inside)?, self.rise(outside) * outside.all);
            let is_confined = self.rise(outside) <= OTHERS_RISE_MAX * self.rise(inside)
                && other_excess <= OTHERS_SHARE_MAX * (excess + other_excess);
            let labels = BTreeMap::new();
            (is_confined && evidence >= EVIDENCE_MIN).then_some(Split {
                measure: self,
                labels,
                inside,
                outside,
                evidence,
            })
        };
        let best = groups.values().filter_map(split).max_by(|a, b| a.evidence.total_cmp(&b.evidence))?;
        let is_as_good = |hits: &Hits| split(hits).is_some_and(|it| it.evidence >= AS_GOOD_SHARE * best.evidence);
        let labels = groups.iter().filter(|(_, hits)| is_as_good(hits)).map(|(&label, _)| label).collect();
        Some(Split { labels, ..best })
    }
}

impl Split {
    fn sentence(&self, service: Name) -> String {
        let labels = Vec::from_iter(self.labels.iter().map(|(key, value)| format!("{key} {value}")));
        let how =
            self.measure.slower_than_ns.map_or("fail".into(), |limit_ns| format!("take over {}", duration(limit_ns)));
        let [inside, outside] = [self.inside, self.outside].map(|hits| percent(hits.share()));
        format!(
            "The trouble in {service} is confined to {}: {inside} of the requests there {how}, against {outside} elsewhere.",
            labels.join(", ")
        )
    }
}

/// Those that served the requests in question. The counts of a sample would pass for stronger evidence than they are,
/// so among very many traces it is the instances that have the labels themselves.
async fn instances(sources: &Sources, query: RollupQuery, unread: &Unread) -> Result<Rollup, Problem> {
    if !query.labels.is_empty()
        && let Ok(rollup) = sources.members_through(query.clone()).await?.whole()
    {
        return Ok(rollup);
    }
    Ok(sources.traces.rollup(&query).await?.noting(unread))
}

/// The last of these that had not been taken back by the onset.
async fn last_in_service(
    sources: &Sources,
    releases: Vec<Release>,
    onset: Period,
    unread: &Unread,
) -> Result<Option<Release>, Problem> {
    let lately = Period { since_ms: (onset.since_ms - SERVED_WITHIN_MS).max(0), ..onset };
    for release in releases.into_iter().rev() {
        let query =
            RollupQuery { about: About::Versions, service: Some(release.service.clone()), ..whole(lately, false) };
        let versions = sources.traces.rollup(&query).await?.noting(unread).versions;
        // A service that serves nothing may be down with its release.
        if versions.is_empty() || versions.iter().any(|it| it.version.as_str() == release.version) {
            return Ok(Some(release));
        }
    }
    Ok(None)
}

/// A new version may ask more of its callee.
async fn callers_release(
    sources: &Sources,
    evidence_loader: &EvidenceLoader,
    callee: Name,
    onset: Period,
    scope: &Scope,
) -> Result<Option<String>, Problem> {
    let period = Period { since_ms: onset.since_ms - CALLERS_EARLIER_MS, ..onset };
    let mut releases = sources.releases_through(None, &scope.labels, period, &scope.unread).await?.releases;
    releases.retain(|it| evidence_loader.fleet.calls(&it.service, Party::Service(callee)));
    Ok(last_in_service(sources, releases, onset, &scope.unread).await?.as_ref().map(
        |release @ Release { service, version, previous, .. }| {
            let verb = release.verb();
            format!("It began soon after its caller {service} {verb} in version {version}, which followed {previous}.")
        },
    ))
}

impl Finding {
    /// One bad instance of many may harm too few requests to be accused. Where there is no all-clear either, the
    /// service with most of the little harm is looked into, since against its siblings the instance stands out.
    pub(super) async fn confine(
        &mut self,
        sources: &Sources,
        verdict: &Verdict,
        evidence_loader: &EvidenceLoader,
        watched: Period,
        scope @ Scope { labels, unread, .. }: &Scope,
    ) -> Result<(), Problem> {
        let failing = verdict.blames.first().and_then(|parts| parts.first()).filter(|_| verdict.has_late_failures);
        let (party, hot) = match &verdict.headline {
            // What has come back often enough is no worse than before, and may be confined all the same.
            Some(harm) if harm.hot().is_empty() => (Some(harm.culprit.party), vec![watched]),
            Some(harm) => (Some(harm.culprit.party), Vec::from_iter(evidence_loader.each_of(harm.hot()))),
            None if self.mood == Mood::Unknown => {
                (failing.map(|it| it.culprit.party).or(verdict.slight), vec![watched])
            }
            None => return Ok(()),
        };
        let (Some(Party::Service(service)), Some(first), Some(last)) = (party, hot.first(), hot.last()) else {
            return Ok(());
        };
        let period = Period { since_ms: (first.since_ms - EARLIER_MS).max(0), until_ms: last.until_ms };
        let (period, step_ns) = period.in_steps(STEPS);
        let query = RollupQuery {
            about: About::Members,
            service: Some(service.to_string()),
            labels: labels.clone(),
            step_ns,
            ..whole(period, false)
        };
        let (rollup, changes) = tokio::try_join!(
            instances(sources, query, unread),
            sources.releases_through(Some(service.as_str()), labels, period, unread)
        )?;
        let step_of = |step: usize| {
            let at_ms = |step: usize| (rollup.from_ns + step as i64 * rollup.step_ns) / MILLISECOND_NS;
            Period { since_ms: at_ms(step), until_ms: at_ms(step + 1) }
        };
        let mut totals = vec![Requests::default(); rollup.steps.len()];
        rollup.members.iter().for_each(|cell| totals[cell.step] += &cell.requests);
        let (hot, calm): (BTreeSet<_>, _) =
            (0..totals.len()).partition(|&step| hot.iter().any(|it| it.overlap(step_of(step)).is_some()));
        let measures = Measure::both(calm.iter().map(|&step| &totals[step]).collect());
        let cells = Vec::from_iter(rollup.members.iter().filter(|cell| hot.contains(&cell.step)));
        // It is judged by the way in which most of its requests are harmed, so that a side effect confines nothing.
        let all = sum(cells.iter().map(|cell| &cell.requests));
        let harmed = |measure: &Measure| measure.rise(measure.hits(&all));
        let Some(measure) = measures.into_iter().max_by(|a, b| harmed(a).total_cmp(&harmed(b))) else { return Ok(()) };
        let mut split = measure.best_split(&cells);
        if split.is_none() && verdict.headline.is_none() {
            return Ok(());
        }

        let is_troubled = |step: &&usize| measure.excess(measure.hits(&totals[**step])).is_some();
        let onset = hot.iter().find(is_troubled).map_or(*first, |&step| step_of(step));
        let is_just_before = |release: &Release| (onset.since_ms - EARLIER_MS..onset.until_ms).contains(&release.at_ms);
        let fits = |release: &Release| {
            split.as_ref().is_none_or(|it| it.labels.get(Labels::VERSION) == Some(&&*release.version))
        };
        let releases =
            changes.releases.into_iter().filter(|release| is_just_before(release) && fits(release)).collect();
        self.release = last_in_service(sources, releases, onset, unread).await?;
        if let Some(Split { labels, .. }) = &mut split {
            let telling = if self.release.is_some() { &NARROW_KEYS[..1] } else { &NARROW_KEYS };
            if telling.iter().any(|key| labels.contains_key(key)) {
                labels.retain(|key, _| telling.contains(key));
            }
            self.confined_to = Some(labels.iter().map(|(&key, &value)| (key.into(), value.into())).collect());
        }
        let release = self.release.as_ref().map(|release @ Release { version, previous, .. }| {
            format!("It began soon after {service} version {version} {}, which followed {previous}.", release.verb())
        });
        let callers = match release.is_none() && split.is_none() {
            true => callers_release(sources, evidence_loader, service, onset, scope).await?,
            false => None,
        };
        let sentences = [self.detail.clone()]
            .into_iter()
            .chain(split.map(|split| split.sentence(service)))
            .chain(release.or(callers));
        self.detail = Vec::from_iter(sentences).join(" ").trim().into();
        Ok(())
    }
}
