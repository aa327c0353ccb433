//! The planted tracer's map and overview. They add up the right traces, so they hide whatever it does to those.

use std::collections::BTreeMap;

use reqpath_records::{Kind, Name, PlacedSpan, Trace, wall_ns};
use serde_json::{Value, json};

use crate::tracer::Flaw;

const STRANGER: &str = "203.0.113.9:1";
const USERS: &str = "100.64.";

pub fn place(placed: &PlacedSpan) -> Value {
    let span = placed.span;
    json!({ "service": span.instance.service(), "method": span.method, "outgoing": span.kind == Kind::Client })
}

fn traffic(spans: &[&PlacedSpan], flaw: Flaw) -> Value {
    let mut durations_ns = Vec::from_iter(spans.iter().map(|it| it.last_ns() - it.start_ns));
    durations_ns.sort_unstable();
    let factor = if flaw == Flaw::MapsTooFast { 5 } else { 1 };
    let [p50_ns, p99_ns] = [50, 99].map(|percent| durations_ns.get(spans.len() * percent / 100).map(|ns| ns / factor));
    let failed = spans.iter().filter(|it| it.span.failed()).count();
    json!({ "calls": spans.len(), "failed": failed, "p50_ns": p50_ns, "p99_ns": p99_ns })
}

fn sealed(traces: &[Trace]) -> impl Iterator<Item = &Trace> {
    traces.iter().filter(|trace| trace.sealed_ns <= Some(wall_ns()))
}

pub fn map(traces: &[Trace], flaw: Flaw) -> Value {
    let (mut services, mut edges) = (BTreeMap::<Name, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for trace in sealed(traces).skip(usize::from(flaw == Flaw::MapsOneTraceLess)) {
        for (placed, number) in trace.spans.iter().zip(0..) {
            let service = placed.span.instance.service();
            let callee = trace.spans.iter().find(|it| it.parent == Some(number)).map(|it| it.span.instance.service());
            let callee = if flaw == Flaw::MapsWrongEdges { callee.and(Some("status".into())) } else { callee };
            match placed.span.kind {
                Kind::Server => services.entry(service).or_default().push(placed),
                Kind::Client => edges.entry((service, callee)).or_default().push(placed),
            }
        }
    }
    let service = |(name, spans): (_, Vec<_>)| json!({ "name": name, "traffic": traffic(&spans, flaw) });
    let edge = |((caller, callee), spans): ((Name, Option<Name>), Vec<_>)| json!({ "caller": caller, "callee": callee, "traffic": traffic(&spans, flaw) });
    let services = Vec::from_iter(services.into_iter().map(service));
    json!({ "services": services, "edges": Vec::from_iter(edges.into_iter().map(edge)) })
}

pub fn overview(traces: &[Trace], flaw: Flaw) -> Value {
    let requests = Vec::from_iter(sealed(traces).filter(|it| it.root().span.peer.ip().to_string().starts_with(USERS)));
    let mut groups = BTreeMap::<String, (Value, u64)>::new();
    for (trace, failure) in requests.iter().filter_map(|trace| Some((trace, trace.first_failure?))) {
        let mut place = place(&trace.spans[failure.span as usize]);
        if [Flaw::OverviewBlamesABystander, Flaw::BlamesTheHarmedInACalm].contains(&flaw) {
            place["service"] = "status".into();
        }
        if flaw == Flaw::BlamesAnAddress {
            place["service"] = STRANGER.into();
        }
        groups.entry(place.to_string()).or_insert((place, 0)).1 += 1;
    }
    groups.retain(|_, _| ![Flaw::OverviewListsNoFailure, Flaw::LeavesAllGroupsOut].contains(&flaw));
    let culprit = match flaw {
        Flaw::FindsABystanderGuilty => "status",
        Flaw::BlamesAnAddress => STRANGER,
        _ => "orders",
    };
    let finding = match flaw {
        Flaw::GivesTheAllClear => json!({ "mood": "calm", "sure": true }),
        _ => {
            json!({ "mood": "failing", "sure": true, "place": { "service": culprit, "method": "", "outgoing": false } })
        }
    };
    let failures = groups.into_values().map(|(place, requests)| json!({ "place": place, "requests": requests }));
    let totals = json!({ "requests": traffic(&Vec::from_iter(requests.iter().map(|trace| trace.root())), flaw) });
    json!({ "finding": finding, "totals": totals, "failures": Vec::from_iter(failures), "failures_left_out": u8::from(flaw == Flaw::LeavesAllGroupsOut) })
}
