//! Whether the requests that a route has lost live on under another name, as after a release.
//!
//! Users who cannot get what they came for also turn up at other routes. So it takes evidence that the heir does the
//! same work: its name, its duration, or the calls that it makes.

use reqpath_records::Name;

use super::Comparison;
use crate::Steps;
use crate::change::{Contrast, quantile};
use crate::evidence::closure;
use crate::flow::{Flow, Series, Track};
use crate::purpose::{is_same_resource, is_same_route, is_web, verb};
use crate::scale::*;

fn mean_ns(series: &Series, steps: Steps) -> f64 {
    series.over(steps).served().1
}

fn is_within(factor: f64, ratio: f64) -> bool {
    (1.0 / factor..=factor).contains(&ratio)
}

impl Comparison<'_> {
    pub(super) fn has_heirs(&self, service: Name, flow: &Flow, route: &Series) -> bool {
        let lost = -self.served(route).excess();
        let mut heirs = flow.series.iter().filter(|heir| heir.method != route.method);
        heirs.clone().map(|heir| self.taken_over(heir, route)).sum::<f64>() >= HALF * lost
            || heirs.any(|heir| self.has_absorbed(service, heir, route, lost))
    }

    /// A new route with the past of those whose users have come to it, so that it is held to their figures until it has its own.
    pub(super) fn with_forerunners(&self, flow: &Flow, heir: &Series) -> Option<Track> {
        let own = heir.per(|it| it.spans, &self.timeline.seconds).change(self.contrast);
        if !own.rose(DOUBLED, LIKELY) {
            return None;
        }
        let is_source = |route: &&Series| -self.served(route).excess() >= HALF * own.excess();
        let mut sources =
            Vec::from_iter(flow.series.iter().filter(is_source).find(|it| is_same_route(it.method, heir.method)));
        // Over hours any route may have lost requests. One of another name may have taken in several.
        if sources.is_empty() && !self.is_distant() && own.expected() <= TENTH * own.now.amount {
            sources.extend(flow.series.iter().filter(|route| self.served(route).fell(0.0, CLEAR)));
        }
        let past = Track::sum(sources.into_iter().map(|route| &**route));
        (-self.served(&past).excess() >= HALF * own.excess())
            .then(|| Track::sum([&**heir, &past.within(self.contrast.calm)]))
    }

    /// How many requests a route has gained, if it has at least doubled and may be the other under a new name.
    fn taken_over(&self, heir: &Series, route: &Series) -> f64 {
        let (served, Contrast { hot, calm }) = (self.served(heir), self.contrast);
        let rates = calm.iter().map(|step| heir.steps()[step].well() / self.timeline.seconds[step].max(1.0));
        let usual_share = quantile(rates, SOME).unwrap_or(0.0) / served.now.rate();
        let ratio = mean_ns(heir, hot) / mean_ns(route, calm);
        // A like name that answers ten times as fast does none of the work, as a static page or a redirect.
        let is_same_name = (TENTH..=DOUBLED).contains(&ratio) && is_same_resource(heir.method, route.method);
        let is_alike = match (verb(route.method), verb(heir.method)) {
            // All routes become one as an entry turns to TLS.
            _ if is_web(heir.method) != is_web(route.method) => true,
            (old, new) if old == new => is_same_name || is_within(DOUBLED, ratio),
            // A broken form is only shown, and no longer sent.
            (_, "GET" | "HEAD" | "OPTIONS") => false,
            _ => is_same_name && usual_share <= TENTH,
        };
        if is_alike && usual_share <= HALF { served.excess().max(0.0) } else { 0.0 }
    }

    /// Whether a route that has always done the same work has clearly gained what the other lost.
    fn has_absorbed(&self, service: Name, heir: &Series, route: &Series, lost: f64) -> bool {
        let (served, Contrast { hot, calm }) = (self.served(heir), self.contrast);
        verb(heir.method) == verb(route.method)
            && served.rose(1.0, HINT)
            && served.excess() >= HALF * lost
            && [hot, calm].into_iter().all(|steps| is_within(NUDGED, mean_ns(heir, steps) / mean_ns(route, calm)))
            && self.calls_go_on(service, [heir.method, route.method], lost, served.now.amount)
    }

    /// Whether all calls below a service keep their rates, but for the two routes themselves as proxies pass them on. One must
    /// be about as frequent as the heir's requests and have a telling name, which `SELECT` is not.
    fn calls_go_on(&self, service: Name, routes: [Name; 2], lost: f64, requests: f64) -> bool {
        let edges_from = |caller| self.evidence.edges_from(caller).iter();
        let below = closure([service], |caller| edges_from(caller).filter_map(|edge| edge.callee.service()));
        let calls = below.into_iter().flat_map(edges_from).flat_map(|edge| &edge.flow.series);
        let calls =
            Vec::from_iter(calls.filter(|it| !routes.contains(&it.method)).map(|it| (it.method, self.served(it))));
        calls.iter().all(|(_, served)| served.excess().abs() < HALF * lost)
            && calls.iter().any(|(method, served)| is_web(*method) && served.now.amount >= requests - HALF * lost)
    }
}
