//! Searches for what a service's figures count. Those are single spans, of which the index knows only the names, so
//! the traces that may hold one are read.

use std::cmp::Reverse;

use reqpath_blame::Directory;
use reqpath_records::{Kind, PlacedSpan, Trace};
use reqpath_store::figures::Site;
use reqpath_store::{Filter, Partial, SEARCH_LIMIT_MAX, Search, SearchAnswer, SearchCursor, TraceSummary};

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
    labels: Vec<(String, String)>,
    directory: Directory,
}

impl Focus<'_> {
    fn candidates(&self, filter: Filter) -> Filter {
        Filter { service: self.selection.caller.clone().or(filter.service), failed: None, ..filter }
    }

    fn may_match(&self, trace: &TraceSummary) -> bool {
        self.selection.failed != Some(true) || trace.error_spans > 0
    }

    fn is_counted(&self, placed: &PlacedSpan, site: &Site) -> bool {
        let Selection { side, service, method, instance, caller, failed, .. } = self.selection;
        let is = |wanted: &Option<String>, name: &str| wanted.as_ref().is_none_or(|wanted| wanted == name);
        let is_there = match (side, site.kind) {
            (Some(Side::Served), Kind::Server) => is(service, site.service.as_str()),
            (Some(Side::Called), Kind::Client) => {
                is(caller, site.service.as_str()) && is(service, &self.directory.party(site).to_string())
            }
            _ => false,
        };
        is_there
            && is(method, site.method.as_str())
            && is(instance, placed.span.instance.name().as_str())
            && placed.span.member().has_all(&self.labels)
            && failed.is_none_or(|failed| failed == placed.span.failed())
    }

    /// The duration of its slowest span that counts, if one does.
    fn measure(&self, trace: &Trace) -> Option<Option<i64>> {
        let mut sites = Vec::new();
        Site::load(&trace.spans, &mut sites);
        let counted = trace.spans.iter().zip(&sites).filter(|(placed, site)| self.is_counted(placed, site));
        counted.map(|(placed, _)| placed.end_ns.map(|end_ns| end_ns.saturating_sub(placed.start_ns))).max()
    }

    async fn search(
        &self,
        sources: &Sources,
        related: &Related,
        mut search: Search,
        unread: &Unread,
    ) -> Result<(Vec<(TraceSummary, Option<i64>)>, Option<SearchCursor>), Problem> {
        let (limit, by_slowness) = (search.limit, self.selection.order == Some(Order::Slowest));
        let (mut found, mut spans) = (Vec::<(TraceSummary, Option<i64>)>::new(), 0);
        'pages: for _ in 0..PAGES_MAX {
            let mut page = related.search(sources, &search, unread).await?;
            page.traces.retain(|trace| self.may_match(trace));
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
                let traces = sources.traces.traces(&Vec::from_iter(summaries.iter().map(|it| it.id))).await?;
                found.extend(traces.iter().filter_map(|trace| Some((TraceSummary::of(trace), self.measure(trace)?))));
                if by_slowness {
                    found.sort_by_key(|&(_, duration_ns)| Reverse(duration_ns));
                }
                found.truncate(limit);
                match found.get(limit - 1) {
                    // No span outlasts its root.
                    Some(&(_, least_ns)) if by_slowness => {
                        search.filter.duration_ns_min = search.filter.duration_ns_min.max(least_ns)
                    }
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
        let mut focus = Focus { selection, labels: Label::pairs(&selection.label), directory: Directory::default() };
        if selection.side == Some(Side::Called) {
            let rollup = self.traces.rollup(&whole(period, true)).await?.noting(unread);
            focus.directory.learn(&rollup);
        }
        let filter = focus.candidates(search.filter);
        let related = match (selection.side, &selection.caller) {
            (Some(Side::Called), None) => Related::of(self, &filter, period, status_snapshot, unread).await?,
            _ => Related::default(),
        };
        let (found, next) = focus.search(self, &related, Search { filter, ..search }, unread).await?;
        let (traces, durations_ns) = found.into_iter().unzip();
        Ok((SearchAnswer { traces, next, partial: None }, durations_ns))
    }
}
