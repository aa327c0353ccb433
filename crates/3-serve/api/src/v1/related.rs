//! Finds the requests that concern a service though their traces hold no span of it. A callee that timed out is a trace of its
//! own, one with no agent has no span, and one that is down may not even be called.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use reqpath_platform::question;
use reqpath_records::{Kind, Name, Trace};
use reqpath_store::figures::{Beyond, Site};
use reqpath_store::{Filter, Partial, Search, SearchAnswer, SearchCursor};

use super::evidence_loader::{EvidenceLoader, Scope};
use super::tally::whole;
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::status_snapshot::StatusSnapshot;

const FILTERS_MAX: usize = 48;
const TRACES_AT_ONCE: usize = 50;
/// A page that is still short after this many rounds is given as it is, with its `next`.
const ROUNDS_MAX: usize = 8;

/// What else answers a filter's conditions on services. By default nothing does.
#[derive(Default)]
pub(super) struct Related {
    /// For `service`: the calls to it that lack their other side.
    calls: BTreeSet<Site>,
    /// For `failure_service`: the first failures that it is behind, with their reasons.
    failures: BTreeSet<(Site, Name)>,
}

fn is_named(service: &Option<String>, method: &Option<String>, place: (impl ToString, Name)) -> bool {
    service.as_ref().is_none_or(|it| *it == place.0.to_string())
        && method.as_ref().is_none_or(|it| it == place.1.as_str())
}

impl Related {
    /// From the same roll-ups and by the same blame as the overview.
    pub async fn of(
        sources: &Sources,
        filter: &Filter,
        asked: Period,
        status_snapshot: &StatusSnapshot,
        unread: &Unread,
    ) -> Result<Self, Problem> {
        let (mut related, stored) = (Related::default(), sources.stored().await?);
        let period = stored.and_then(|stored| status_snapshot.observed(stored).overlap(asked));
        let Some(period) = period.filter(|_| filter.service.is_some() || filter.failure_service.is_some()) else {
            return Ok(related);
        };
        let mut scope = Scope { unread: unread.clone(), ..Scope::default() };
        let evidence_loader = EvidenceLoader::hold(sources, &mut scope, period, stored, status_snapshot).await?;
        let rollup = scope.rollup(sources, whole(period, true)).await?;
        // A call has the labels of the callee that it names, and the search itself finds those.
        if filter.service.is_some() && filter.labels.is_empty() {
            let calls = rollup.sheet.sites.iter().map(|&(site, _)| site);
            let unjoined = calls.filter(|it| it.kind == Kind::Client && !matches!(it.beyond, Beyond::Service(_)));
            related.calls = unjoined
                .filter(|it| is_named(&filter.service, &filter.method, (evidence_loader.fleet.party(it), it.method)))
                .collect();
        }
        if filter.failure_service.is_some() {
            for (accusation, parts) in rollup.failures.iter().zip(evidence_loader.case().blame(&rollup.failures)) {
                let culprit = &parts[0].culprit;
                if is_named(&filter.failure_service, &filter.failure_method, (culprit.party, culprit.method)) {
                    related.failures.insert((accusation.site, accusation.reason));
                }
            }
        }
        Ok(related)
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// The filter itself, and then those that find the candidates.
    fn filters(&self, filter: &Filter) -> Vec<Filter> {
        let places = |own: [&Option<String>; 2], sites: &mut dyn Iterator<Item = &Site>| {
            let own = own.map(Clone::clone);
            let others = sites.map(|it| [it.service, it.method].map(|name| Some(name.to_string())));
            Vec::from_iter([own.clone()].into_iter().chain(BTreeSet::from_iter(others.filter(|it| *it != own))))
        };
        let spans = places([&filter.service, &filter.method], &mut self.calls.iter());
        let failures =
            places([&filter.failure_service, &filter.failure_method], &mut self.failures.iter().map(|it| &it.0));
        let pairs = spans.iter().flat_map(|span| failures.iter().map(move |failure| (span.clone(), failure.clone())));
        pairs
            .map(|([service, method], [failure_service, failure_method])| Filter {
                service,
                method,
                failure_service,
                failure_method,
                ..filter.clone()
            })
            .collect()
    }

    /// The index knows a call only by its caller and method, so each candidate is read.
    fn admits(&self, filter: &Filter, trace: &Trace) -> bool {
        let mut sites = Vec::new();
        Site::load(&trace.spans, &mut sites);
        let is_passed =
            |it: &Site| self.calls.contains(it) || is_named(&filter.service, &filter.method, (it.service, it.method));
        let is_behind = |site: Site, reason| {
            self.failures.contains(&(site, reason))
                || is_named(&filter.failure_service, &filter.failure_method, (site.service, site.method))
        };
        (!filter.labels.is_empty() || sites.iter().any(is_passed))
            && trace.first_failure.is_none_or(|it| is_behind(sites[it.span as usize], it.reason))
    }

    /// One page of the traces that match the search's filter, or are related.
    pub async fn search(&self, sources: &Sources, search: &Search, unread: &Unread) -> Result<SearchAnswer, Problem> {
        let mut filters = self.filters(&search.filter);
        if filters.len() == 1 {
            return Ok(sources.traces.search(search).await?.noting(unread));
        }
        if filters.drain(FILTERS_MAX.min(filters.len())..).len() > 0 {
            unread.note(Partial {
                segments_unread: 0,
                cause: "the service is reached in too many ways to search all".into(),
            });
        }
        let (mut found, mut after) = (BTreeMap::new(), search.after);
        for _ in 0..ROUNDS_MAX {
            let ask = async |filter: &Filter| {
                sources.traces.search(&Search { filter: filter.clone(), after, ..*search }).await
            };
            let pages =
                Vec::from_iter(try_join_all(filters.iter().map(ask)).await?.into_iter().map(|it| it.noting(unread)));
            // Only down to here have all been searched.
            after = pages.iter().filter_map(|page| page.next).max();
            let listed = |pages: &[SearchAnswer]| {
                let traces =
                    pages.iter().flat_map(|page| &page.traces).filter(|it| Some(SearchCursor::at(it)) >= after);
                BTreeMap::from_iter(traces.map(|trace| (trace.id, *trace)))
            };
            let (own, mut others) = (listed(&pages[..1]), listed(&pages[1..]));
            others.retain(|id, _| !own.contains_key(id));
            let mut admitted = Vec::from_iter(own.into_values());
            for ids in Vec::from_iter(others.keys().copied()).chunks(TRACES_AT_ONCE) {
                let traces = question::briefly(sources.traces.traces(ids)).await?;
                admitted.extend(traces.iter().filter(|it| self.admits(&search.filter, it)).map(|it| others[&it.id]));
            }
            found.extend(admitted.into_iter().map(|trace| (Reverse(SearchCursor::at(&trace)), trace)));
            if found.len() >= search.limit || after.is_none() {
                break;
            }
        }
        let (is_cut, traces) = (found.len() > search.limit, Vec::from_iter(found.into_values().take(search.limit)));
        Ok(SearchAnswer {
            next: if is_cut { traces.last().map(SearchCursor::at) } else { after },
            traces,
            partial: None,
        })
    }
}
