//! Hosts whose requests have no ids: those with an agent of release 0.1.0, and all until an upgrade from it is finished.
//! Their spans have no facts at all.

use reqpath_records::{Kind, Name, Trace};
use reqpath_store::{About, Filter, RollupQuery};

use super::tally::whole;
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;

const DRAWN: usize = 100;
const FIRST_MS: i64 = 10_000;

fn host_in(traces: &[Trace]) -> Option<Name> {
    let mut spans = traces.iter().flat_map(|trace| &trace.spans).map(|placed| &placed.span);
    spans.find(|span| span.kind == Kind::Server && span.is_web() && span.facts.is_empty()).map(|it| it.instance.host())
}

impl Sources {
    pub(super) async fn host_without_ids(&self, period: Period) -> Result<Option<Name>, Problem> {
        // The search itself has said whether anything is out of reach.
        let unread = &Unread::default();
        let query = RollupQuery { about: About::Members, ..whole(period, false) };
        let members = self.traces.rollup(&query).await?.noting(unread).members;
        if let Some(cell) = members.iter().find(|it| it.requests.without_facts() > 0) {
            return Ok(Some(cell.member.instance.host()));
        }
        // Earlier releases did not count them. What they stored comes first, however little it is.
        let Some(period) = self.stored().await?.and_then(|stored| stored.overlap(period)) else { return Ok(None) };
        for part in [Period { until_ms: period.until_ms.min(period.since_ms + FIRST_MS), ..period }, period] {
            let within =
                Filter { from_ns: Some(part.since_ns()), until_ns: Some(part.until_ns()), ..Filter::default() };
            let drawn = self.traces.draw(&within, DRAWN).await?.noting(unread).traces;
            if let Some(host) = host_in(&self.traces.fitting(&drawn).await?) {
                return Ok(Some(host));
            }
        }
        Ok(None)
    }
}
