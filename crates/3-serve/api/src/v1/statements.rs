//! Roll-ups know a query by its verb and table, so its text is taken from traces: all of the period's if they are few.
//! Otherwise from its slowest, which hold the rare slow queries, and an even sample of the rest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reqpath_platform::question;
use reqpath_records::{Kind, Name, SpanId, Trace, TraceId};
use reqpath_store::figures::Site;
use reqpath_store::{EXPORT_SPANS_MAX, ExportQuery, Filter, Search};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::related::Related;
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;

const SLOWEST_TRACES: usize = 200;
const DRAWN_TRACES: usize = 1_000;
const STATEMENTS_MAX: usize = 100;
/// They take a core about a third of a second.
const WHOLE_SPANS_MAX: usize = 3 * EXPORT_SPANS_MAX;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// Without its literals.
    pub text: String,
    pub sampled: u64,
    pub mean_ns: i64,
    pub slowest_ns: i64,
    /// A trace that was not read took long enough to hold a slower one.
    #[serde(default)]
    pub may_be_slower: bool,
    /// The trace in which it was slowest.
    #[schema(value_type = String)]
    pub example: TraceId,
    /// Its span there.
    #[schema(value_type = Option<String>)]
    pub example_span: Option<SpanId>,
}

/// One statement's runs. Each stands for as many as its trace's weight.
#[derive(Default)]
struct Runs {
    sampled: u64,
    weight: f64,
    all_ns: f64,
    slowest: Option<(i64, TraceId, SpanId)>,
}

struct Tally<F> {
    is_counted: F,
    runs: BTreeMap<Name, Runs>,
}

impl<F: Fn(&Site) -> bool> Tally<F> {
    fn add(&mut self, trace: &Trace, weight: f64) {
        let mut sites = Vec::new();
        Site::load(&trace.spans, &mut sites);
        for (placed, site) in trace.spans.iter().zip(&sites).filter(|(_, site)| (self.is_counted)(site)) {
            let call = placed.parent.filter(|_| site.kind == Kind::Server).map(|call| &trace.spans[call as usize]);
            let is_counted_at_caller = call.is_some_and(|call| call.span.facts.statement.is_some());
            if let Some((text, end_ns)) =
                placed.span.facts.statement.zip(placed.end_ns).filter(|_| !is_counted_at_caller)
            {
                let (runs, duration_ns) = (self.runs.entry(text).or_default(), end_ns.saturating_sub(placed.start_ns));
                runs.sampled += 1;
                runs.weight += weight;
                runs.all_ns += weight * duration_ns as f64;
                runs.slowest = runs.slowest.max(Some((duration_ns, trace.id, placed.span.id)));
            }
        }
    }

    /// No trace that was left unread took longer than `unread_ns_max`.
    fn statements(self, unread_ns_max: i64) -> Vec<Statement> {
        let mut all = Vec::from_iter(self.runs);
        all.sort_by_key(|(_, runs)| Reverse(runs.all_ns as i64));
        let statement = |(text, runs): (Name, Runs)| {
            let (slowest_ns, example, span) = runs.slowest?;
            Some(Statement {
                text: text.to_string(),
                sampled: runs.sampled,
                mean_ns: (runs.all_ns / runs.weight) as i64,
                slowest_ns,
                may_be_slower: slowest_ns < unread_ns_max,
                example,
                example_span: Some(span),
            })
        };
        all.into_iter().take(STATEMENTS_MAX).filter_map(statement).collect()
    }
}

impl Sources {
    /// Those of the counted sites, in the requests that pass through the service and the labels, with most time first.
    pub(super) async fn statements(
        &self,
        service: Option<String>,
        through: Vec<(String, String)>,
        period: Period,
        is_counted: impl Fn(&Site) -> bool,
        unread: &Unread,
    ) -> Result<Vec<Statement>, Problem> {
        let (from_ns, until_ns) = (Some(period.since_ns()), Some(period.until_ns()));
        let relatives = self.traces.relatives(&through, period).await?.noting(unread);
        let filter = Filter { from_ns, until_ns, service, through, relatives, ..Filter::default() };
        let mut drawn = self.traces.draw(&filter, DRAWN_TRACES).await?.noting(unread);
        let (search, unsearched) =
            (Search { filter: filter.clone(), limit: SLOWEST_TRACES, after: None }, Unread::default());
        let slowest = self.slowest(search, &Related::default(), &unsearched).await?.traces;
        let slow = self.traces.fitting(&slowest).await?;
        let mean_spans =
            drawn.traces.iter().map(|it| f64::from(it.spans)).sum::<f64>() / drawn.traces.len().max(1) as f64;
        let slow_ids = BTreeSet::from_iter(slow.iter().map(|trace| trace.id));
        drawn.traces.retain(|trace| !slow_ids.contains(&trace.id));
        let rest = self.traces.fitting(&drawn.traces).await?;
        let rest_count = drawn.of.saturating_sub(slow.len() as u64).max(rest.len() as u64);
        let is_thinned = self.removals(period.until_ns()).all_kept_since_ns() > from_ns;
        let unread_ns_max = match slowest.get(slow.len()).or(slowest.last()) {
            _ if is_thinned => i64::MAX,
            _ if rest_count == rest.len() as u64 => 0,
            Some(next) if unsearched.cause().is_none() => next.duration_ns.unwrap_or(i64::MAX),
            _ => i64::MAX,
        };

        let mut tally = Tally { is_counted: &is_counted, runs: BTreeMap::new() };
        slow.iter().for_each(|trace| tally.add(trace, 1.0));
        rest.iter().for_each(|trace| tally.add(trace, rest_count as f64 / rest.len() as f64));
        let sampled = tally.statements(unread_ns_max);
        let are_few = !is_thinned && drawn.of as f64 * mean_spans <= WHOLE_SPANS_MAX as f64;
        let is_in_doubt = sampled.iter().any(|it| it.may_be_slower);
        let all = if are_few && is_in_doubt { self.all_statements(filter, &is_counted).await } else { None };
        Ok(all.unwrap_or(sampled))
    }

    /// `None` if their traces turn out too many, or out of reach.
    async fn all_statements(&self, filter: Filter, is_counted: impl Fn(&Site) -> bool) -> Option<Vec<Statement>> {
        let mut query = ExportQuery { filter, after: Default::default(), spans: EXPORT_SPANS_MAX };
        let mut tally = Tally { is_counted, runs: BTreeMap::new() };
        // A page may be far from full.
        for _ in 0..2 * WHOLE_SPANS_MAX / EXPORT_SPANS_MAX {
            let page = question::briefly(self.traces.export(&query)).await.ok()?;
            page.traces.iter().for_each(|trace| tally.add(trace, 1.0));
            if page.caught_up {
                return Some(tally.statements(0));
            }
            query.after = page.next;
        }
        None
    }
}
