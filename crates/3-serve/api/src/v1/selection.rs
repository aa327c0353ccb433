use std::net::IpAddr;
use std::str::FromStr;

use reqpath_store::Filter;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Label;
use crate::problem::Problem;
use crate::{HashKeys, Length, Moment};

/// Which traces to search or export. The same words are parameters of the API and options of the commands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Began at or after this time: `15m` (ago), RFC 3339, or Unix time
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// Began before this time
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
    /// Has this trace id, request or correlation id, `traceparent`, forwarded address, or id of a rule. With no `since`,
    /// all that is stored is searched
    #[arg(long, value_name = "VALUE")]
    pub id: Option<String>,
    /// Passes through an instance with this label, such as `version=2`, in `service` if that is given. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
    /// Passes through this service
    #[arg(long)]
    pub service: Option<String>,
    /// Has a span with this method, in that service if one is given
    #[arg(long)]
    pub method: Option<String>,
    /// Entered at this service
    #[arg(long, value_name = "SERVICE")]
    pub entry_service: Option<String>,
    /// Entered with this method
    #[arg(long, value_name = "METHOD")]
    pub entry_method: Option<String>,
    /// Passes through this instance
    #[arg(long)]
    pub instance: Option<String>,
    /// Took at least this long, such as `250ms`
    #[arg(long, value_name = "DURATION")]
    pub min_duration: Option<Length>,
    /// Took at most this long
    #[arg(long, value_name = "DURATION")]
    pub max_duration: Option<Length>,
    /// Failed, or did not. An error that was handled is no failure
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub failed: Option<bool>,
    /// First failed in this service
    #[arg(long, value_name = "SERVICE")]
    pub failure_service: Option<String>,
    /// First failed in this method
    #[arg(long, value_name = "METHOD")]
    pub failure_method: Option<String>,
    /// Was called from this IP address
    #[arg(long, value_name = "ADDRESS")]
    #[param(value_type = Option<String>)]
    pub client: Option<IpAddr>,
    /// Is complete, or is not
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub complete: Option<bool>,
    /// Has spans that match this TraceQL query, such as `{ span.http.response.status_code = 404 }`
    #[arg(long, value_name = "QUERY")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query: Option<String>,
    /// For a search: `service` and `failure_service` also find the requests whose call to it is in another trace or has no
    /// other side, and the failures that the overview puts there. Either may then be an address
    #[arg(skip)]
    pub related: Option<bool>,
    /// For a search: `method`, `instance`, `label`, `failed` and the slowest are about one span, as on a service's
    /// page. That is a request that `service` has `served`, or one in which it was `called`
    #[arg(skip)]
    #[param(inline)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub side: Option<Side>,
    /// With the side `called`: the service that made the call
    #[arg(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caller: Option<String>,
    /// For a search: is of a request that passes through an instance of any service with this label, as in the overview. Repeat it for more
    #[arg(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub through: Vec<Label>,
    /// The size of a page: traces for a search (100, at most 2,000), spans for an export (50,000, at most 200,000)
    #[arg(skip)]
    pub limit: Option<usize>,
    /// For a search. The slowest come in one page
    #[arg(skip)]
    #[param(inline)]
    pub order: Option<Order>,
    /// The `next` of the previous page
    #[arg(skip)]
    pub after: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    Newest,
    Slowest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    Served,
    Called,
}

impl Selection {
    pub(crate) fn is_relative(&self) -> bool {
        [self.since, self.until].iter().any(|time| matches!(time, Some(Moment::Ago(_))))
    }

    pub(crate) fn filter(&self, now_ns: i64, keys: &HashKeys) -> Result<Filter, Problem> {
        let Selection {
            service, method, entry_service, entry_method, instance, failure_service, failure_method, ..
        } = self.clone();
        let [from_ns, until_ns] = [self.since, self.until].map(|moment| moment.map(|moment| moment.unix_ns(now_ns)));
        let [duration_ns_min, duration_ns_max] =
            [self.min_duration, self.max_duration].map(|length| length.map(|length| length.0));
        if from_ns.zip(until_ns).is_some_and(|(from_ns, until_ns)| from_ns >= until_ns) {
            return Err(Problem::invalid("`since` must be before `until`"));
        }
        if duration_ns_min.zip(duration_ns_max).is_some_and(|(min, max)| min > max) {
            return Err(Problem::invalid("`min_duration` must not exceed `max_duration`"));
        }
        if self.caller.is_some() && self.side != Some(Side::Called) {
            return Err(Problem::invalid("`caller` is for the side `called`"));
        }
        let query = self.query.as_deref().map(|text| super::query::parse(text, keys)).transpose()?.map(|it| it.query);
        if query.as_ref().is_some_and(|query| query.metric.is_some()) {
            return Err(Problem::invalid("`query` chooses traces here, so it takes no function such as `rate()`"));
        }
        Ok(Filter {
            query: query.map(|query| query.spans),
            from_ns,
            until_ns,
            service,
            method,
            entry_service,
            entry_method,
            instance,
            duration_ns_min,
            duration_ns_max,
            failed: self.failed,
            failure_service,
            failure_method,
            client: self.client.map(|address| address.to_canonical()),
            complete: self.complete,
            keys: self.id.as_deref().map(|id| keys.of_id(id)).transpose()?.unwrap_or_default(),
            labels: Label::pairs(&self.label),
            through: Label::pairs(&self.through),
            ..Filter::default()
        })
    }

    pub(crate) fn cursor<Cursor: FromStr<Err = String>>(&self) -> Result<Option<Cursor>, Problem> {
        self.after.as_deref().map(str::parse).transpose().map_err(Problem::invalid)
    }
}
