//! The labels that belong to a whole service, such as its team, by which its alerts are routed.

use std::collections::BTreeMap;

use reqpath_api::reading::{Sources, Unread};
use reqpath_api::{Period, Problem};
use reqpath_store::{About, MemberStep, OPERATION_GRAIN_NS, RollupQuery};

pub(crate) type Labels = BTreeMap<String, String>;

/// The names that alerts and series have for themselves. A service's label with one of them gets a prefix.
const TAKEN: [&str; 7] = ["alertname", "cluster_id", "incident", "instance", "job", "service", "severity"];

/// Of each service that served requests in the period, counting only instances that have all of `within`.
pub(crate) async fn by_service(
    sources: &Sources,
    service: Option<&str>,
    within: &Labels,
    period: Period,
) -> Result<BTreeMap<String, Labels>, Problem> {
    let period = period.widened(OPERATION_GRAIN_NS);
    let (from_ns, until_ns, service) = (period.since_ns(), period.until_ns(), service.map(String::from));
    let query = RollupQuery {
        about: About::Members,
        service,
        from_ns,
        until_ns,
        step_ns: until_ns - from_ns,
        ..Default::default()
    };
    let members = sources.traces.rollup(&query).await?.noting(&Unread::default()).members;
    let (within, mut by_service) = (Vec::from_iter(within.clone()), BTreeMap::<_, Vec<_>>::new());
    for cell in members.iter().filter(|cell| cell.member.has_all(&within)) {
        by_service.entry(cell.member.instance.service().to_string()).or_default().push(cell);
    }
    Ok(by_service.into_iter().map(|(service, cells)| (service, shared(&cells))).collect())
}

/// A label counts if no instance has another value, and those that have it serve most requests. So a new instance whose
/// labels are not known yet takes none away.
fn shared(cells: &[&MemberStep]) -> Labels {
    let mut by_key = BTreeMap::new();
    for cell in cells {
        for (key, value) in cell.member.labels() {
            let (agreed, requests) = by_key.entry(key).or_insert((Some(value), 0));
            (*agreed, *requests) = (agreed.filter(|&it| it == value), *requests + cell.requests.count());
        }
    }
    let all: u64 = cells.iter().map(|cell| cell.requests.count()).sum();
    let labels = by_key.into_iter().filter(|(_, (_, requests))| 2 * requests >= all);
    labels.filter_map(|(key, (value, _))| Some((key.into(), value?.into()))).collect()
}

/// With the keys spelled as Prometheus and Alertmanager require.
pub(crate) fn for_prometheus(labels: &Labels) -> Labels {
    let spell = |key: &str| {
        let name = key.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
        let is_free = name.starts_with(|it: char| it.is_ascii_alphabetic()) && !TAKEN.contains(&&*name);
        if is_free { name } else { format!("label_{name}") }
    };
    labels.iter().map(|(key, value)| (spell(key), value.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_become_names_that_prometheus_takes_and_replace_none_of_an_alerts_own() {
        let labels =
            ["team", "example.com/cost-centre", "severity", "24x7", "__name__"].map(|key| (key.into(), "a".into()));
        let names = Vec::from_iter(for_prometheus(&labels.into()).into_keys());
        assert_eq!(names, ["example_com_cost_centre", "label_24x7", "label___name__", "label_severity", "team"]);
    }
}
