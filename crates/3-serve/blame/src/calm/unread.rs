//! What can be told of answers that cannot be read. An error often has a size of its own, and leaves calls out. But so does a
//! new release, so these signs withhold the all-clear and accuse nobody.

use std::collections::BTreeSet;

use reqpath_records::Name;
use reqpath_store::figures::Figures;

use super::{Comparison, END_SECONDS_MIN, Sign, Unusual};
use crate::change::Change;
use crate::evidence::{Edge, closure};
use crate::flow::{Flow, Series, Track};
use crate::purpose::is_web;
use crate::scale::*;
use crate::{Evidence, Party};

fn is_hidden(track: &Track) -> bool {
    track.steps().iter().any(|figures| !figures.hidden.is_empty())
}

/// Whether half of them have about one size, as an error page has.
fn are_alike(sizes: &[f64]) -> bool {
    sizes.len() < 2 || sizes.windows(2).any(|pair| pair[0] + pair[1] >= HALF * sizes.iter().sum::<f64>())
}

impl Evidence {
    /// The services that requests reach through no answer that can be read, and whose own cannot be.
    pub(super) fn unread_services(&self) -> BTreeSet<Name> {
        let entries =
            self.served.keys().copied().filter(|&service| !self.is_read(service) && self.has_entries(service));
        closure(entries, |caller| {
            let hidden = self.edges_from(caller).iter().filter(|edge| is_hidden(&edge.flow));
            hidden.filter_map(|edge| edge.callee.service()).filter(|&callee| !self.is_read(callee))
        })
    }
}

impl Comparison<'_> {
    /// By size: the answers that are new, if they are many and replace usual ones. Pages change their sizes over hours.
    fn resized(&self, track: &Track) -> Option<Vec<f64>> {
        let sizes = track.new_sizes(self.contrast).filter(|_| !self.is_distant())?;
        let (count, all) = (sizes.iter().sum::<f64>(), self.served(track));
        let is_on_top = all.excess() > (HALF * count).max(HINT * all.expected().sqrt());
        (count >= MANY.max(SLIGHT * all.expected()) && !is_on_top).then_some(sizes)
    }

    /// An entry's answers of many new sizes are no error page, if it passes its requests on as ever to where their answers
    /// can be read. It has begun to compress them, say.
    pub(super) fn new_sizes(&self, service: Name, flow: &Flow, series: &Series) -> Option<Sign> {
        let sizes = is_hidden(series).then(|| self.resized(flow))??;
        let calls = self.evidence.edges_from(service).iter().flat_map(|edge| edge.flow.work());
        let read = Track::sum(calls.filter(|call| is_web(call.method)).map(|call| &**call));
        let (passed_on, count) =
            (read.per(Figures::well, &flow.counts()).change(self.contrast), sizes.iter().sum::<f64>());
        let is_repacked = !are_alike(&sizes) && passed_on.usual.rate() >= MOST && -passed_on.excess() < SOME * count;
        (!is_repacked).then(|| Sign::NewSizes(count / self.contrast.hot.sum(&flow.counts())))
    }

    /// A new size of an inner service's answers from which something follows as from an error, or else calls that are left out.
    pub(super) fn behind_unread(&self, services: &BTreeSet<Name>) -> Option<Unusual> {
        // The first answers of a process are those of opening its connections.
        if self.is_distant() || self.timeline.length(self.contrast.calm) < END_SECONDS_MIN {
            return None;
        }
        let edges = || services.iter().flat_map(|&service| self.evidence.edges_from(service));
        let odd = Vec::from_iter(edges().filter_map(|edge| Some((edge, self.error_like(&edge.flow)?))));
        let skipped = Vec::from_iter(edges().filter_map(|edge| Some((edge, self.skipped(edge)?))));
        // A cache's answers grow as it fills, and save its caller other calls.
        let is_cache = |edge: &Edge| self.evidence.edges_of(edge.callee).is_empty() && self.have_grown(&edge.flow);
        let has_effect = |&&(edge, count): &&(&Edge, f64)| {
            let is_near =
                |it: &Edge| Party::Service(it.caller) == edge.callee || it.caller == edge.caller && !is_cache(edge);
            odd.iter().any(|&(above, passed)| above.callee == Party::Service(edge.caller) && passed >= HALF * count)
                || skipped.iter().any(|(it, calls)| is_near(it) && -calls.excess() >= HALF * count)
        };
        let deepest = odd.iter().filter(has_effect).max_by_key(|(edge, _)| self.evidence.upstream(edge.caller).len());
        if let Some(&(Edge { callee, flow, .. }, count)) = deepest {
            let entry = Some((callee.to_string().as_str().into(), flow.worst_method(&[], self.contrast.hot)?));
            return Some(Unusual { entry, sign: Sign::NewSizes(count / self.contrast.hot.sum(&flow.counts())) });
        }
        let is_saved = |edge: &Edge| odd.iter().any(|(other, _)| other.caller == edge.caller && is_cache(other));
        let (edge, calls) = skipped.iter().find(|(edge, calls)| calls.fell(TENTH, CLEAR) && !is_saved(edge))?;
        let sign = Sign::SkipsCalls { service: edge.caller, callee: edge.callee, share: 1.0 - calls.factor() };
        Some(Unusual { entry: None, sign })
    }

    /// An edge's calls for each request, if they seem to have fallen, and have not just moved to another callee.
    fn skipped(&self, edge: &Edge) -> Option<Change> {
        let load = Track::sum(self.evidence.served.get(&edge.caller)?.work().map(|it| &**it)).counts();
        let calls = |edge: &Edge| edge.flow.per(|it| it.spans, &load).change(self.contrast);
        let own = Some(calls(edge)).filter(|own| own.fell(SLIGHT, HINT))?;
        let moved: f64 = self.evidence.siblings(edge).map(|other| calls(other).excess().max(0.0)).sum();
        let is_for_requests = edge.flow.over(self.contrast.calm).in_requests >= HALF * own.usual.amount;
        (is_for_requests && moved < -HALF * own.excess()).then_some(own)
    }

    /// The answers of about one new size, unless it is next to one that has lost as many, as when a number gains a digit.
    fn error_like(&self, track: &Track) -> Option<f64> {
        let sizes = self.resized(track).filter(|sizes| are_alike(sizes))?;
        let lost = |class: usize| {
            let count = |it: &Figures| it.hidden.get(class).copied().unwrap_or(0.0);
            (-track.ratio(count, |it| it.spans).change(self.contrast).excess()).max(0.0)
        };
        let leaps = (1..).zip(sizes).filter(|&(class, count)| lost(class - 1) + lost(class + 1) < HALF * count);
        Some(leaps.map(|(_, count)| count).sum()).filter(|&count| count >= MANY)
    }

    fn have_grown(&self, track: &Track) -> bool {
        let classes = |it: &Figures| it.hidden.iter().zip(0..).map(|(count, class)| count * f64::from(class)).sum();
        track.ratio(classes, |it| it.hidden.iter().sum()).change(self.contrast).excess() > 0.0
    }
}
