//! Only what the harmed requests call can be their culprit.

use reqpath_records::Name;

use super::{Complaint, Inquiry};
use crate::Culprit;
use crate::evidence::Edge;
use crate::flow::{FAILED, Series, UNANSWERED};
use crate::scale::*;

impl<'a> Inquiry<'a> {
    /// The accused's edges that its harmed requests use, and those that it uses for no request.
    pub(super) fn reach(
        &self,
        accused: &Culprit,
        service: Name,
        complaint: Complaint,
    ) -> (Vec<&'a Edge>, Vec<&'a Edge>) {
        let edges = self.evidence.edges_from(service).iter().filter(|edge| !accused.has_passed(edge.callee));
        let served = self.evidence.served.get(&service).filter(|_| !self.evidence.unread.contains(&service));
        let Some(served) = served else { return (edges.collect(), Vec::new()) };
        let (apart, mut reached): (Vec<_>, Vec<_>) = edges.partition(|edge| self.is_background(edge));
        // Any request can hold a worker that another waits for, so only failures are told apart by method.
        if let (Complaint::Failures(_), Some(own)) = (complaint, served.method(accused.method)) {
            let is_failing = |it: &&Series| it.method == own.method || self.extra(it, &FAILED) >= FEW;
            let failing = Vec::from_iter(served.series.iter().filter(is_failing));
            reached.retain(|edge| edge.is_unreadable() || self.may_call(&failing, edge));
        }
        (reached, apart)
    }

    /// Whether its calls are in no request, as a consumer's or an error tracker's, though its caller's others are.
    fn is_background(&self, edge: &Edge) -> bool {
        let in_requests = |edge: &Edge| edge.flow.total(|it| it.in_requests);
        in_requests(edge) < RARE * edge.flow.total(|it| it.spans - it.troubled(&UNANSWERED).spans)
            && !edge.is_unreadable()
            && self.evidence.siblings(edge).any(|other| in_requests(other) > 0.0)
    }

    /// False if the sample of an edge's calls would hold some for these methods, were there one for each request that can fail.
    fn may_call(&self, methods: &[&Series], edge: &Edge) -> bool {
        let at_risk = |it: &&Series| it.troubles(&FAILED).over(self.contrast.hot).rate() * it.total(|it| it.spans);
        let share = methods.iter().map(at_risk).sum::<f64>() / edge.flow.total(|it| it.spans).max(1.0);
        let expected = share.min(1.0) * edge.parents.values().sum::<f64>();
        expected < FEW || methods.iter().filter_map(|it| edge.parents.get(&it.method)).sum::<f64>() > SLIGHT * expected
    }
}
