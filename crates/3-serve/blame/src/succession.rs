//! Whether the requests that a route has lost live on under another name, as after a release.
//!
//! Users who cannot get what they came for also turn up at other routes. So it takes evidence that the heir does the
//! same work: its name, its duration, or the calls that it makes.

use reqpath_records::Name;

use crate::change::DEVIATIONS;
use crate::flow::{Flow, Series};
use crate::purpose::{is_same_resource, is_same_route, is_web, verb};
use crate::unusual::Comparison;
use crate::{Evidence, Party};

/// Heirs must have gained this share of what was lost.
const TAKEN_SHARE_MIN: f64 = 0.5;
/// Only this share of an heir's requests are usual ones, or this share if it is new.
const DOUBLED_SHARE_MAX: f64 = 0.5;
const NEW_SHARE_MAX: f64 = 0.1;
const NEW_REQUESTS_MIN: f64 = 50.0;
/// A route under a new name takes as long as it did, within this factor. One that was busy already is held to less.
const RENAMED_FACTOR_MAX: f64 = 2.0;
const MERGED_FACTOR_MAX: f64 = 1.3;
/// A like name that answers faster than this does none of the work, as a static page or a redirect.
const SPEEDUP_MAX: f64 = 10.0;

fn is_within(factor: f64, [one, other]: [f64; 2]) -> bool {
    one <= factor * other && other <= factor * one
}

impl Comparison<'_> {
    pub(crate) fn has_heirs(&self, service: Name, flow: &Flow, route: &Series) -> bool {
        let (count, expected) = self.served(route);
        let lost = expected - count;
        let heirs = flow.series.iter().filter(|heir| heir.method != route.method);
        heirs.clone().map(|heir| self.taken_over(heir, route)).sum::<f64>() >= TAKEN_SHARE_MIN * lost
            || heirs.into_iter().any(|heir| self.has_absorbed(service, heir, route, lost))
    }

    /// The routes whose users may have come to this one, so that it is held to their figures until it has its own.
    pub(crate) fn forerunners<'a>(&self, flow: &'a Flow, heir: &Series) -> Vec<&'a Series> {
        let (count, expected) = self.served(heir);
        if expected > DOUBLED_SHARE_MAX * count {
            return Vec::new();
        }
        let fallen = flow.series.iter().filter(|route| {
            let (left, usually) = self.served(route);
            usually > 0.0 && (left == 0.0 || usually - left >= DEVIATIONS * usually.sqrt())
        });
        let is_source = |route: &Series| {
            let (left, usually) = self.served(route);
            usually > left && usually - left >= TAKEN_SHARE_MIN * (count - expected)
        };
        let is_namesake = |route: &Series| is_same_route(route.method, heir.method);
        // A route that is seldom used may also appear by chance.
        let is_new = |route: &&Series| count >= NEW_REQUESTS_MIN || fallen.clone().any(|it| it.method == route.method);
        if let Some(namesake) = flow.series.iter().filter(|it| is_source(it) && is_namesake(it)).find(is_new) {
            return vec![namesake];
        }
        // Over hours any route may have lost requests. One of another name may have taken in several.
        let is_heir = !self.is_distant()
            && expected <= NEW_SHARE_MAX * count
            && fallen.clone().any(|route| is_source(route) && self.taken_over(heir, route) > 0.0);
        fallen.filter(|_| is_heir).collect()
    }

    /// How many requests a route has gained, if it has at least doubled and may be the other under a new name.
    fn taken_over(&self, heir: &Series, route: &Series) -> f64 {
        let (count, expected) = self.served(heir);
        let usually = self.quiet_rate(|step| heir.steps[step].served().0) * self.now.sum(&self.timeline.seconds);
        let means_ns = [heir.over(self.now), route.over(self.before)].map(|figures| figures.served().1);
        let is_credible = (1.0 / SPEEDUP_MAX..=RENAMED_FACTOR_MAX).contains(&(means_ns[0] / means_ns[1]));
        let is_same_name = is_credible && is_same_resource(heir.method, route.method);
        let is_alike = match (verb(route.method), verb(heir.method)) {
            // All routes become one as an entry turns to TLS.
            _ if is_web(heir.method) != is_web(route.method) => true,
            (old, new) if old == new => is_same_name || is_within(RENAMED_FACTOR_MAX, means_ns),
            // A broken form is only shown, and no longer sent.
            (_, "GET" | "HEAD" | "OPTIONS") => false,
            _ => is_same_name && usually <= NEW_SHARE_MAX * count,
        };
        if is_alike && usually <= DOUBLED_SHARE_MAX * count { (count - expected).max(0.0) } else { 0.0 }
    }

    /// Whether a route that has always done the same work has clearly gained what the other lost.
    fn has_absorbed(&self, service: Name, heir: &Series, route: &Series, lost: f64) -> bool {
        let ((count, expected), usual_ns) = (self.served(heir), route.over(self.before).served().1);
        let takes_as_long = |steps| is_within(MERGED_FACTOR_MAX, [heir.over(steps).served().1, usual_ns]);
        verb(heir.method) == verb(route.method)
            && lost >= DEVIATIONS * expected.sqrt()
            && count - expected >= TAKEN_SHARE_MIN * lost
            && [self.now, self.before].into_iter().all(takes_as_long)
            && self.calls_go_on(service, [heir.method, route.method], lost, count)
    }

    /// Whether all calls below a service keep their rates, but for the two routes themselves as proxies pass them on. One must
    /// be about as frequent as the heir's requests and have a telling name, which `SELECT` is not.
    fn calls_go_on(&self, service: Name, routes: [Name; 2], lost: f64, requests: f64) -> bool {
        let calls = calls_below(self.evidence, service).filter(|call| !routes.contains(&call.method));
        let calls: Vec<_> = calls.map(|call| (call.method, self.served(call))).collect();
        calls.iter().all(|(_, (count, expected))| (count - expected).abs() < TAKEN_SHARE_MIN * lost)
            && calls.iter().any(|&(method, (count, _))| is_web(method) && count >= requests - TAKEN_SHARE_MIN * lost)
    }
}

fn calls_below(evidence: &Evidence, service: Name) -> impl Iterator<Item = &Series> {
    let (mut callers, mut next) = (vec![service], 0);
    while let Some(&caller) = callers.get(next) {
        for edge in evidence.edges_from(caller) {
            if let Party::Service(callee) = edge.callee
                && !callers.contains(&callee)
            {
                callers.push(callee);
            }
        }
        next += 1;
    }
    callers.into_iter().flat_map(|caller| evidence.edges_from(caller)).flat_map(|edge| &edge.flow.series)
}
