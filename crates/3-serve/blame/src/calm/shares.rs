//! The last test of an all-clear: at no entry and no instance has the share of bad requests risen beyond chance.
//! Entries' slow requests are left to `stalls`, since only their traces tell them from one pause.

use std::collections::BTreeMap;

use reqpath_records::{Member, Name, Trouble};
use reqpath_store::{Requests, Rollup};
use rustc_hash::FxHashMap;

use super::{Sign, Unusual};
use crate::change::{Change, Contrast, Measure, Sample, quantile};
use crate::evidence::add_to;
use crate::flow::{MILD_NS, Series};
use crate::purpose::is_probe;
use crate::scale::*;
use crate::share::ShareTest;
use crate::{Evidence, Party, Steps};

impl Evidence {
    pub(super) fn risen_share(&self, failed: f64) -> Option<Unusual> {
        let entries = Vec::from_iter(self.entries().filter(|it| !is_probe(it.2.method)).chain(self.consumers()));
        let test = self.share_test(entries.len());
        let (period, all) = (self.timeline.period, self.all_failures());
        let in_fringe = failed - all.over(period).amount;
        let fringe =
            self.timeline.fringe.filter(|_| in_fringe >= SEVERAL.max(SLIGHT * all.over(self.timeline.fringe).amount));
        let mut of_entries = entries.iter().filter_map(|&(service, _, series)| {
            let sign = self
                .more_failures(series, fringe, test)
                .or_else(|| self.mostly_failing(series))
                .or_else(|| self.unbounded_failures(series))?;
            Some(Unusual { entry: Some((service, series.method)), sign })
        });
        of_entries.next().or_else(|| {
            let is_refused = |&&service: &&Name| {
                self.users_refused(service).is_some_and(|it| self.are_unbounded(&it) || test.rise(&it).is_some())
            };
            Some(Unusual { entry: None, sign: Sign::Refused(*self.refusals.keys().find(is_refused)?) })
        })
    }

    pub(super) fn share_test(&self, chances: usize) -> ShareTest<'_> {
        ShareTest { timeline: &self.timeline, judged: self.timeline.period, chances, burst_share_min: f64::INFINITY }
    }

    fn more_failures(&self, series: &Series, fringe: Steps, test: ShareTest) -> Option<Sign> {
        let failures = series.failures();
        let test =
            ShareTest { judged: series.failing_in_period(&self.timeline) | fringe, burst_share_min: RARE, ..test };
        let change = failures.change(test.rise(&failures)?);
        Some(Sign::FailingMore { share: change.now.rate(), usual_share: change.usual.rate() })
    }

    /// Few requests can hide a large rise among chances. So where a share has risen, the all-clear needs a bound on that.
    fn unbounded_failures(&self, series: &Series) -> Option<Sign> {
        let (failures, period) = (series.failures(), self.timeline.period);
        let bout = failures.bout(period);
        let around = Contrast { hot: bout, calm: self.timeline.recent() - bout };
        [(self.timeline.against_the_past(), HINT), (around, LIKELY)].into_iter().find_map(|(contrast, deviations)| {
            let change @ Change { now, usual } = failures.rise(contrast);
            let (share, usual_share) = (now.rate(), usual.rate());
            let most_share = now.rate_at_most() - usual_share;
            (now.amount >= SEVERAL && change.odds_rose(DOUBLED, deviations) && most_share >= SLIGHT)
                .then_some(Sign::MayFailMore { share, usual_share, most_share })
        })
    }

    /// A host tells of about one refusal a second, however many there are. So only the time for which it did bounds them: that
    /// of a restart, and not one that goes on.
    fn are_unbounded(&self, refusals: &Measure) -> bool {
        let contrast = self.timeline.against_the_past();
        let last = contrast.hot.filter(|step| self.timeline.length(contrast.hot.after(step)) < FEW);
        let change = refusals.rise(contrast);
        let (seconds, goes_on) = (change.now.amount, refusals.over(last).amount > 0.0);
        seconds >= if goes_on { FEW } else { SEVERAL } && (change.is_unprecedented() || change.rose(DOUBLED, LIKELY))
    }

    /// Of the attempts to reach an entry. A host tells of only some refusals, so there were at least so many.
    pub(crate) fn users_refused(&self, service: Name) -> Option<Measure> {
        let marks = self.refusals.get(&service).filter(|_| self.has_entries(service))?;
        let calls =
            Vec::from_iter(self.edges_to(Party::Service(service)).map(|it| it.flow.troubles(&[Trouble::Refused])));
        let sample = |(step, served): (usize, f64)| {
            let refused = (marks[step] - calls.iter().map(|it| it.at(step).amount).sum::<f64>()).max(0.0);
            Sample::count(refused, refused + served)
        };
        Some(self.served[&service].counts().into_iter().enumerate().map(sample).collect())
    }

    /// An instance that fails or is slow more often than it was, and than the others of its service are. Their sum may hide
    /// that. `rollups` are of members, and follow each other on the timeline.
    pub fn odd_instance(&self, rollups: &[Rollup]) -> Option<Unusual> {
        let (length, mut first) = (self.timeline.seconds.len(), 0);
        let (none, mut members) = (Requests::default(), FxHashMap::default());
        let mut services = BTreeMap::<Name, BTreeMap<Member, Vec<&Requests>>>::new();
        for rollup in rollups {
            for cells in rollup.members.chunk_by(|one, next| one.member == next.member) {
                let steps = members.entry(cells[0].member).or_insert_with(|| vec![&none; length]);
                cells.iter().for_each(|cell| steps[first + cell.step] = &cell.requests);
            }
            first += rollup.steps.len();
        }
        for (member, steps) in members {
            services.entry(member.instance.service()).or_default().insert(member, steps);
        }
        services.retain(|service, members| {
            let flow = self.served.get(service).filter(|_| members.len() > 1);
            flow.is_some_and(|flow| flow.total(|it| it.in_requests) > 0.0)
        });
        let test = self.share_test(services.values().map(BTreeMap::len).sum());
        let sign = services.iter().find_map(|(&service, members)| self.odd_among(service, members, test))?;
        Some(Unusual { entry: None, sign })
    }

    fn odd_among(&self, service: Name, members: &BTreeMap<Member, Vec<&Requests>>, test: ShareTest) -> Option<Sign> {
        let mut all = vec![Requests::default(); self.timeline.seconds.len()];
        members.values().for_each(|steps| all.iter_mut().zip(steps).for_each(|(sum, &more)| *sum += more));
        let usual_ns = quantile(all.iter().filter(|it| it.count() > 0).map(|it| it.load().p90_ns as f64), TENTH)?;
        let limit_ns = DOUBLED * usual_ns + MILD_NS;
        // Retries may get past all errors of an instance.
        let felt = self.failures_begun_at(Party::Service(service));
        // Polls and slow routes may come to any instance.
        let long = self.served[&service].series.iter().filter(|it| it.is_patient || it.quick_ns() >= Some(limit_ns));
        let mut slow = Vec::from_iter(all.iter().map(|it| it.slower_than(limit_ns as i64) as f64));
        long.for_each(|series| add_to(&mut slow, series.steps().iter().map(|it| -it.spans)));
        let slow = Measure::of(&slow, &Vec::from_iter(all.iter().map(|it| it.count() as f64)));
        [None, Some(limit_ns)].into_iter().find_map(|slower_than_ns| {
            let bad = |it: &Requests| slower_than_ns.map_or(it.failed(), |ns| it.slower_than(ns as i64)) as f64;
            let of_all: Measure = all.iter().map(|it| Sample::count(bad(it), it.count() as f64)).collect();
            members.iter().find_map(|(member, steps)| {
                let counted = |it: &Requests| Sample::count(bad(it), it.count() as f64);
                let own: Measure = steps.iter().copied().map(counted).collect();
                // A new instance has its service's past.
                let past = (0..all.len()).map(|it| if own.at(it).exposure > 0.0 { own.at(it) } else { of_all.at(it) });
                let contrast @ Contrast { hot, .. } = test.rise_over(&own, &past.collect())?;
                let (now, whole) = (own.over(hot), of_all.over(hot));
                let others = Sample::count(whole.amount - now.amount, whole.exposure - now.exposure);
                let apart = Change { now, usual: others };
                let added = if slower_than_ns.is_some() { slow.change(contrast).excess() } else { hot.sum(&felt) };
                (added >= HALF * apart.excess() && apart.odds_rose(DOUBLED, LIKELY)).then(|| Sign::OddInstance {
                    instance: member.instance,
                    share: now.rate(),
                    slower_than_ns,
                })
            })
        })
    }
}
