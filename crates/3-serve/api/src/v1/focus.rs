//! Searches for what a service's figures count. Those are single spans, so the search becomes a query, and the traces
//! that it finds are read for the span's duration and its callee.

use std::cmp::Reverse;

use reqpath_blame::Directory;
use reqpath_platform::question;
use reqpath_records::Trace;
use reqpath_store::figures::Site;
use reqpath_store::{Filter, Partial, SEARCH_LIMIT_MAX, Search, SearchAnswer, SearchCursor, TraceSummary};
use reqpath_traceql::{Comparison, Expr, Field, SpanKind, Spans, Status, Tree, Value};

use super::related::Related;
use super::selection::Side;
use super::tally::whole;
use super::{Label, Order, Selection};
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::status_snapshot::StatusSnapshot;

const PAGES_MAX: usize = 64;
const SPANS_MAX: u64 = 1_000_000;
const TRACES_AT_ONCE: usize = 100;

struct Focus<'a> {
    selection: &'a Selection,
    /// All that is asked of the span but whom it calls, which for a call with no other side only roll-ups tell.
    condition: Expr,
    directory: Directory,
}

fn condition_of(Selection { side, service, method, instance, caller, failed, label, .. }: &Selection) -> Expr {
    let (service, kinds) = match side {
        Some(Side::Called) => (caller, [SpanKind::Client, SpanKind::Producer]),
        _ => (service, [SpanKind::Server, SpanKind::Consumer]),
    };
    let named = [(Field::Service, service), (Field::Name, method), (Field::Instance, instance)];
    let named = named.into_iter().filter_map(|(field, name)| Some(field.is(name.clone()?)));
    let labels = label.iter().map(|Label { key, value }| Field::Label(key.clone()).is(value.clone()));
    let status = failed.map(|failed| Field::Status.is(if failed { Status::Error } else { Status::Unset }));
    Expr::All(named.chain(labels).chain(status).chain([Expr::Any(kinds.map(|it| Field::Kind.is(it)).into())]).collect())
}

impl Focus<'_> {
    /// The traces with a span that meets the condition, and that took so long if a time is given.
    fn candidates(&self, filter: &Filter, least_ns: Option<i64>) -> Filter {
        let slow = least_ns.map(|ns| Field::Duration.compared(Comparison::AtLeast, Value::Duration(ns)));
        let span = Spans::Filter(Expr::All(slow.into_iter().chain([self.condition.clone()]).collect()));
        Filter {
            service: self.selection.caller.clone().or(filter.service.clone()),
            failed: None,
            query: Some(Spans::All(filter.query.iter().cloned().chain([span]).collect())),
            // No span outlasts its root.
            duration_ns_min: filter.duration_ns_min.max(least_ns),
            ..filter.clone()
        }
    }

    /// The duration of its slowest span that counts, if one does.
    fn measure(&self, trace: &Trace) -> Option<Option<i64>> {
        let (mut sites, spans) = (Vec::new(), Spans::Filter(self.condition.clone()));
        Site::load(&trace.spans, &mut sites);
        let callee = self.selection.service.as_ref().filter(|_| self.selection.side == Some(Side::Called));
        let is_to_callee = |&at: &usize| callee.is_none_or(|it| *it == self.directory.party(&sites[at]).to_string());
        let set = spans.spansets(&Tree::new(trace)).next()?;
        let counted = set.spans().filter(is_to_callee).map(|at| &trace.spans[at]);
        counted.map(|placed| placed.end_ns.map(|end_ns| end_ns.saturating_sub(placed.start_ns))).max()
    }

    async fn search(
        &self,
        sources: &Sources,
        related: &Related,
        asked: &Search,
        unread: &Unread,
    ) -> Result<(Vec<(TraceSummary, Option<i64>)>, Option<SearchCursor>), Problem> {
        let mut search = Search { filter: self.candidates(&asked.filter, None), ..*asked };
        let (limit, by_slowness) = (search.limit, self.selection.order == Some(Order::Slowest));
        let (mut found, mut spans) = (Vec::<(TraceSummary, Option<i64>)>::new(), 0);
        'pages: for _ in 0..PAGES_MAX {
            let mut page = related.search(sources, &search, unread).await?;
            if by_slowness {
                page.traces.sort_by_key(|trace| Reverse(trace.duration_ns.unwrap_or(i64::MAX)));
            }
            for summaries in page.traces.chunks(TRACES_AT_ONCE) {
                if summaries[0].duration_ns.is_some_and(|ns| Some(ns) < search.filter.duration_ns_min) {
                    break;
                } else if spans > SPANS_MAX {
                    break 'pages;
                }
                spans += summaries.iter().map(|trace| u64::from(trace.spans)).sum::<u64>();
                let ids = Vec::from_iter(summaries.iter().map(|it| it.id));
                let traces = question::briefly(sources.traces.traces(&ids)).await?;
                found.extend(traces.iter().filter_map(|trace| Some((TraceSummary::of(trace), self.measure(trace)?))));
                if by_slowness {
                    found.sort_by_key(|&(_, duration_ns)| Reverse(duration_ns));
                }
                found.truncate(limit);
                match found.get(limit - 1) {
                    Some(&(_, least_ns)) if by_slowness => search.filter = self.candidates(&asked.filter, least_ns),
                    Some(&(last, _)) => return Ok((found, Some(SearchCursor::at(&last)))),
                    None => {}
                }
            }
            if page.next.is_none() {
                return Ok((found, None));
            }
            (search.after, search.limit) = (page.next, SEARCH_LIMIT_MAX);
        }
        unread.note(Partial { segments_unread: 0, cause: "the oldest were not searched; try a shorter period".into() });
        Ok((found, None))
    }
}

impl Sources {
    /// For a selection with `side`. With the duration of each trace's span.
    pub(super) async fn search_spans(
        &self,
        selection: &Selection,
        search: Search,
        period: Period,
        status_snapshot: &StatusSnapshot,
        unread: &Unread,
    ) -> Result<(SearchAnswer, Vec<Option<i64>>), Problem> {
        let mut focus = Focus { selection, condition: condition_of(selection), directory: Directory::default() };
        if selection.side == Some(Side::Called) {
            let rollup = self.traces.rollup(&whole(period, true)).await?.noting(unread);
            focus.directory.learn(&rollup);
        }
        let related = match (selection.side, &selection.caller) {
            (Some(Side::Called), None) => Related::of(self, &search.filter, period, status_snapshot, unread).await?,
            _ => Related::default(),
        };
        let (found, next) = focus.search(self, &related, &search, unread).await?;
        let (traces, durations_ns) = found.into_iter().unzip();
        Ok((SearchAnswer { traces, next, partial: None }, durations_ns))
    }
}
