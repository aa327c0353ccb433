//! Hosts whose requests have no ids: those with an agent of release 0.1.0, and all until an upgrade from it is finished.
//! Their spans have no facts at all.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use reqpath_records::{Kind, Labels, Name, Trace};
use reqpath_store::{About, Filter, RollupQuery};

use super::tally::whole;
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;

const DRAWN: usize = 100;
/// Of the hosts that the sample missed and that have no labels, so many are looked into.
const HOSTS_MAX: usize = 32;

fn host_in(traces: &[Trace]) -> Option<Name> {
    let mut spans = traces.iter().flat_map(|trace| &trace.spans).map(|placed| &placed.span);
    spans.find(|span| span.kind == Kind::Server && span.is_web() && span.facts.is_empty()).map(|it| it.instance.host())
}

impl Sources {
    pub(super) async fn host_without_ids(&self, period: Period) -> Result<Option<Name>, Problem> {
        let within =
            Filter { from_ns: Some(period.since_ns()), until_ns: Some(period.until_ns()), ..Filter::default() };
        // The search itself has said whether anything is out of reach.
        let unread = &Unread::default();
        let drawn = self.traces.draw(&within, DRAWN).await?.noting(unread).traces;
        let drawn = self.traces.fitting(&drawn).await?;
        if let Some(host) = host_in(&drawn) {
            return Ok(Some(host));
        }
        let seen = BTreeSet::from_iter(drawn.iter().flat_map(|it| &it.spans).map(|it| it.span.instance.host()));
        let query = RollupQuery { about: About::Members, ..whole(period, false) };
        let members = self.traces.rollup(&query).await?.noting(unread).members.into_iter().map(|it| it.member);
        let unseen = members.filter(|it| it.labels().count() == 1 && !seen.contains(&it.instance.host()));
        let unseen = BTreeMap::from_iter(unseen.map(|it| (it.instance.host(), it.instance.name())));
        let newest = |(host, instance): (Name, Name)| {
            let (instance, labels) = (Some(instance.to_string()), vec![(Labels::HOST.into(), host.to_string())]);
            self.traces.sample(Filter { instance, labels, ..within.clone() }, 1, unread)
        };
        Ok(host_in(&try_join_all(unseen.into_iter().take(HOSTS_MAX).map(newest)).await?.concat()))
    }
}
