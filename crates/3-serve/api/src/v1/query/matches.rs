//! A search's traces, each with the spans that matched.

use reqpath_platform::question;
use reqpath_records::{SpanId, Trace};
use reqpath_store::{Filter, Operation, SEARCH_LIMIT_MAX, Search, SearchCursor};
use reqpath_traceql::{Field, Spans, Spanset, Tree};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Answered, Attribute, Question, up_to};
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::status_snapshot::StatusSnapshot;
use crate::streaming::encoded;
use crate::v1::{Coverage, Place, TraceSummary};

const USUAL_TRACES: usize = 20;
const USUAL_SPANS: usize = 3;
const SPANS_MAX: usize = 100;
/// Of one trace, which `by` may cut into a set for each span.
const SETS_MAX: usize = 20;
const SPANS_AT_ONCE: usize = 100_000;
/// What a span's field takes while its trace is shown, and what a shown trace takes for each byte of its JSON.
const SHOWN_FIELD_BYTES: usize = 1500;
const BYTES_PER_ENCODED_BYTE: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Match {
    pub trace: TraceSummary,
    /// It matched by way of its links, and is incomplete or under 90% sure.
    pub unsure: bool,
    /// One, unless the query groups them by something. Then up to 20.
    pub sets: Vec<MatchedSet>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MatchedSet {
    /// What `by` and the aggregates found.
    pub attributes: Vec<Attribute>,
    pub matched: usize,
    /// The first of them.
    pub spans: Vec<MatchedSpan>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MatchedSpan {
    #[schema(value_type = String)]
    pub id: SpanId,
    pub place: Place,
    /// From the root's start.
    pub offset_ns: i64,
    pub duration_ns: Option<i64>,
    pub failed: bool,
    /// The other fields that the query tests or selects.
    pub attributes: Vec<Attribute>,
}

impl Sources {
    /// The newest traces that match, each as `show` gives it, and the cursor of the next page.
    pub(crate) async fn matches<T: Serialize>(
        &self,
        spans: &Spans,
        period: Period,
        (limit, after): (usize, Option<SearchCursor>),
        unread: &Unread,
        show: impl Fn(&Tree, Vec<Spanset>) -> T,
    ) -> Result<(Vec<T>, Option<SearchCursor>), Problem> {
        let found = self.traces.search(&Search { filter: filter(spans, period), limit, after }).await?.noting(unread);
        let (mut shown, mut total, at_once) = (Vec::new(), 0, SPANS_AT_ONCE.min(self.traces.spans_max() / 4));
        let span_bytes = (1 + spans.shown_fields().len()) * SHOWN_FIELD_BYTES;
        let fills = |trace: &reqpath_store::TraceSummary| {
            total = if total >= at_once { 0 } else { total } + trace.spans as usize;
            total >= at_once
        };
        for some in Vec::from_iter(found.traces.split_inclusive(fills)) {
            let ids = Vec::from_iter(some.iter().map(|trace| trace.id));
            let (traces, _memory) = question::apart(self.traces.traces(&ids)).await;
            for trace in traces? {
                let tree = Tree::new(&trace);
                let sets = Vec::from_iter(spans.spansets(&tree).take(SETS_MAX));
                let count: usize = sets.iter().map(|set| set.spans().take(SPANS_MAX).count()).sum();
                let mut memory = question::reservation().unwrap_or_default();
                memory.try_resize(count * span_bytes)?;
                memory.try_resize(encoded(shown.push_mut(show(&tree, sets))).len() * BYTES_PER_ENCODED_BYTE)?;
                question::keep(memory);
                // A reader who has left ends the work here.
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok((shown, found.next))
    }

    pub(crate) fn coverage_of(
        &self,
        spans: &Spans,
        period: Period,
        status_snapshot: &StatusSnapshot,
        unread: &Unread,
    ) -> Coverage {
        let mut coverage = status_snapshot.coverage(period, None, unread);
        coverage
            .partial_because
            .extend(self.removals(status_snapshot.now_ns).of_search(period.since_ns(), &filter(spans, period)));
        coverage
    }
}

fn filter(spans: &Spans, period: Period) -> Filter {
    let (from_ns, until_ns) = (Some(period.since_ns()), Some(period.until_ns()));
    Filter { from_ns, until_ns, query: Some(spans.clone()), ..Filter::default() }
}

fn matched_span(tree: &Tree, index: usize, fields: &[&Field]) -> MatchedSpan {
    let (trace @ Trace { spans, .. }, node) = (tree.trace, tree.node(index));
    let values = fields.iter().map(|field| (field, field.read(&node))).filter(|(_, value)| !value.is_nil());
    MatchedSpan {
        id: spans[index].span.id,
        place: Operation::of(&spans[index].span).into(),
        offset_ns: spans[index].start_ns.saturating_sub(trace.root().start_ns),
        duration_ns: spans[index].end_ns.map(|end_ns| end_ns.saturating_sub(spans[index].start_ns)),
        failed: spans[index].span.failed(),
        attributes: values.map(|(field, value)| Attribute::new(field.name(), &value)).collect(),
    }
}

pub(super) async fn add_to(
    answer: &mut Answered,
    sources: &Sources,
    spans: &Spans,
    question: &Question,
    unread: &Unread,
) -> Result<(), Problem> {
    let limit = up_to("limit", question.limit, USUAL_TRACES, SEARCH_LIMIT_MAX)?;
    let after = question.after.as_deref().map(str::parse).transpose().map_err(Problem::invalid)?;
    let (spans_shown, rests_on_links) =
        (up_to("spans", question.spans, USUAL_SPANS, SPANS_MAX)?, spans.rests_on_links());
    let mut fields = spans.shown_fields();
    fields.retain(|field| !matches!(field, Field::Service | Field::Name | Field::Duration | Field::Status));
    let show = |tree: &Tree, sets: Vec<Spanset>| {
        let set = |set: &Spanset| MatchedSet {
            attributes: set.attributes.iter().map(|(name, value)| Attribute::new(*name, value)).collect(),
            matched: set.spans().count(),
            spans: set.spans().take(spans_shown).map(|index| matched_span(tree, index, &fields)).collect(),
        };
        let trace = reqpath_store::TraceSummary::of(tree.trace).into();
        Match { trace, unsure: rests_on_links && tree.is_unsure(), sets: sets.iter().map(set).collect() }
    };
    let (traces, next) = sources.matches(spans, answer.period, (limit, after), unread, show).await?;
    let unsure = traces.iter().filter(|trace| trace.unsure).count();
    answer.unsure_share = rests_on_links.then(|| unsure as f64 / traces.len().max(1) as f64);
    (answer.traces, answer.next) = (traces, next.map(String::from));
    Ok(())
}
