//! Roll-ups know a query by its verb and table, so its text is taken from traces: the period's slowest, which hold
//! the rare slow queries, and an even sample of the rest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{Name, TraceId};
use reqpath_store::{Filter, Search};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::related::Related;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;

const SLOWEST_TRACES: usize = 200;
const DRAWN_TRACES: usize = 1_000;
const STATEMENTS_MAX: usize = 100;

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
}

/// One time that a statement ran, which stands for `weight` such times.
struct Run {
    duration_ns: i64,
    trace: TraceId,
    weight: f64,
}

impl Sources {
    /// Those that the service sent or served in the filter's traces, with most time first.
    pub(super) async fn statements(
        &self,
        service: &str,
        filter: Filter,
        unread: &Unread,
    ) -> Result<Vec<Statement>, Problem> {
        let mut drawn = self.traces.draw(&filter, DRAWN_TRACES).await?.noting(unread);
        let (search, unsearched) = (Search { filter, limit: SLOWEST_TRACES, after: None }, Unread::default());
        let slowest = self.slowest(search, &Related::default(), &unsearched).await?.traces;
        let slow = self.traces.fitting(&slowest).await?;
        let slow_ids = BTreeSet::from_iter(slow.iter().map(|trace| trace.id));
        drawn.traces.retain(|trace| !slow_ids.contains(&trace.id));
        let rest = self.traces.fitting(&drawn.traces).await?;
        let rest_count = drawn.of.saturating_sub(slow.len() as u64).max(rest.len() as u64);
        let unread_ns_max = match slowest.get(slow.len()).or(slowest.last()) {
            _ if rest_count == rest.len() as u64 => 0,
            Some(next) if unsearched.cause().is_none() => next.duration_ns.unwrap_or(i64::MAX),
            _ => i64::MAX,
        };

        let mut runs = BTreeMap::<Name, Vec<Run>>::new();
        let rest_weight = rest_count as f64 / rest.len().max(1) as f64;
        for (trace, weight) in slow.iter().map(|it| (it, 1.0)).chain(rest.iter().map(|it| (it, rest_weight))) {
            for placed in trace.spans.iter().filter(|placed| placed.span.instance.service().as_str() == service) {
                if let Some((text, end_ns)) = placed.span.facts.statement.zip(placed.end_ns) {
                    let duration_ns = end_ns.saturating_sub(placed.start_ns);
                    runs.entry(text).or_default().push(Run { duration_ns, trace: trace.id, weight });
                }
            }
        }
        let statement = |(text, runs): (Name, Vec<Run>)| {
            let slowest = runs.iter().max_by_key(|run| run.duration_ns)?;
            let all_ns: f64 = runs.iter().map(|run| run.weight * run.duration_ns as f64).sum();
            let statement = Statement {
                text: text.to_string(),
                sampled: runs.len() as u64,
                mean_ns: (all_ns / runs.iter().map(|run| run.weight).sum::<f64>()) as i64,
                slowest_ns: slowest.duration_ns,
                may_be_slower: slowest.duration_ns < unread_ns_max,
                example: slowest.trace,
            };
            Some((all_ns as i64, statement))
        };
        let mut statements = Vec::from_iter(runs.into_iter().filter_map(statement));
        statements.sort_by_key(|&(all_ns, _)| Reverse(all_ns));
        Ok(statements.into_iter().take(STATEMENTS_MAX).map(|(_, statement)| statement).collect())
    }
}
