//! Errors on a way on which no answer can be read. An entry mixes pages of all sizes, but an inner service's error often has a
//! size of its own. So has the answer of its new release, so something must follow from it as from an error.

use std::ops::Range;

use reqpath_records::Name;

use crate::change::Change;
use crate::evidence::Edge;
use crate::purpose::{is_probe, is_web};
use crate::steps::Contrast;
use crate::unusual::Comparison;
use crate::{Evidence, Party, Sign, Unusual};

/// What follows from them must come about this often for each.
const FOLLOWING_EACH: Range<f64> = 0.5..10.0;
/// The first answers of a process are those of opening its connections, so a short past does not tell the usual sizes.
const USUAL_SECONDS_MIN: f64 = 30.0;

impl Evidence {
    /// The edges that requests reach through no answer that can be read, and whose own cannot be. The nearest come first.
    pub(crate) fn hidden_ways(&self) -> Vec<&Edge> {
        let is_read = |service: &Name| {
            let mut series = self.served.get(service).into_iter().flat_map(|flow| &flow.series);
            series.any(|it| is_web(it.method) && !is_probe(it.method))
        };
        let entries = self.served.keys().copied().filter(|&service| self.has_entries(service) && !is_read(&service));
        let (mut callers, mut edges) = (Vec::from_iter(entries), Vec::new());
        let mut next = 0;
        while let Some(&caller) = callers.get(next) {
            for edge in self.edges_from(caller).iter().filter(|it| it.flow.steps.iter().any(|it| !it.hidden.is_empty()))
            {
                edges.push(edge);
                if let Party::Service(callee) = edge.callee
                    && !callers.contains(&callee)
                    && !is_read(&callee)
                {
                    callers.push(callee);
                }
            }
            next += 1;
        }
        edges
    }
}

impl Comparison<'_> {
    /// The deepest new size that its caller passes up, or that goes with calls that are left out.
    pub(crate) fn hidden_errors(&self, edges: &[&Edge]) -> Option<Unusual> {
        if self.is_distant() || self.before.sum(&self.timeline.seconds) < USUAL_SECONDS_MIN {
            return None;
        }
        let change = |flow| Change::new(flow, Contrast { hot: self.now, calm: self.before });
        let odd = edges.iter().filter_map(|&edge| {
            let change = change(&edge.flow);
            let (count, expected) = (change.error_like_answers()?, change.expected(&self.timeline.seconds));
            (Self::are_many(count, expected) && change.are_displaced_by(count, expected))
                .then(|| (edge, count, count / change.now.spans))
        });
        let odd: Vec<_> = odd.collect();
        let leaves_out = |party: Party, odd: &Edge, count: f64| {
            let (Party::Service(service), Some(served)) = (party, self.evidence.served_by(party)) else { return false };
            let load: Vec<f64> = served.steps.iter().map(|figures| figures.spans).collect();
            let mut others = self.evidence.edges_from(service).iter().filter(|edge| edge.callee != odd.callee);
            others.any(|edge| FOLLOWING_EACH.contains(&(change(&edge.flow).lost(&load) / count)))
        };
        // A cache's answers also change their size as it fills, and save their callers other calls.
        let calls_on = |party| matches!(party, Party::Service(it) if !self.evidence.edges_from(it).is_empty());
        let &(edge, _, share) = odd.iter().rfind(|&&(edge, count, _)| {
            let caller = Party::Service(edge.caller);
            odd.iter().any(|&(above, passed, _)| above.callee == caller && FOLLOWING_EACH.contains(&(passed / count)))
                || calls_on(edge.callee) && leaves_out(caller, edge, count)
                || leaves_out(edge.callee, edge, count)
        })?;
        let method = change(&edge.flow).worst_method(&[])?;
        Some(Unusual { entry: Some((edge.callee.to_string().as_str().into(), method)), sign: Sign::NewSizes { share } })
    }
}
