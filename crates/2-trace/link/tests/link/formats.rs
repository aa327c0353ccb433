//! Models that a release saved must go on loading. Never write their files again.

use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::Instance;

use crate::process::{Process, assert_at_least, serve_shop};

/// Saved after 5 s of `serve_shop` and of a third method whose calls are retried.
fn first_release() -> HostLinker {
    HostLinker::restore("host".into(), Options::default(), include_bytes!("../fixtures/models-v3")).unwrap()
}

#[test]
fn plans_and_gaps_of_the_first_release_read_as_they_did_in_it() {
    let plans = &first_release().reports_with_plans()[0].plans;
    let outlines: Vec<_> = plans.iter().map(|plan| (plan.method.as_str(), plan.steps.len())).collect();
    assert_eq!(outlines, [("GET /flaky", 2), ("GET /order", 4), ("POST /ship", 13)]);
    let steps: Vec<_> =
        plans[1].steps.iter().map(|step| (step.call.map(|call| call.as_str()), step.gap.p50_ns / 10_000)).collect();
    assert_eq!(steps, [(Some("token"), 49), (Some("query"), 51), (Some("stock"), 50), (None, 48)]);
}

#[test]
fn models_of_the_first_release_still_link_well() {
    let mut process = Process::new(2);
    (process.instance, process.gap_ms) = (Instance::named("host", "shop", "shop-1"), 0.5);
    serve_shop(&mut process, 1000.0, 0.0..2.0);
    assert_at_least(process.link_with(first_release(), &Library::default()).percent_right_during(0.0..1.0), 99.0);
}

#[test]
fn a_saved_delay_of_30_ms_reads_as_it_did() {
    let bytes = include_bytes!("../fixtures/models-v3-delays");
    let restored = HostLinker::restore("host".into(), Options::default(), bytes).unwrap();
    let usual = restored.reports_with_plans()[0].plans[0].steps.clone().into_iter().filter(|it| it.per_request > 0.5);
    assert_eq!(usual.map(|step| step.gap.p50_ns / 1_000_000).collect::<Vec<_>>(), [30; 4]);
}

/// A change to what the flow saves needs a way to read this, or every process would start cold after an upgrade.
#[test]
fn a_flows_model_reads_as_it_did() {
    let bytes = include_bytes!("../fixtures/models-v3-flow");
    let restored = HostLinker::restore("host".into(), Options::default(), bytes).unwrap();
    assert_eq!(restored.searches(), 0);
    let plans = restored.reports_with_plans().remove(0).plans;
    let order = plans.iter().find(|plan| plan.method.as_str() == "GET /order").unwrap();
    let usual = Vec::from_iter(order.steps.iter().filter(|step| step.per_request > 0.9));
    assert!(usual.len() == 4 && usual.iter().all(|step| (400_000..650_000).contains(&step.gap.p50_ns)), "{usual:?}");
    let mut process = Process::new(2);
    (process.instance, process.gap_ms) = (Instance::named("host", "shop", "shop-1"), 0.5);
    serve_shop(&mut process, 1000.0, 0.0..2.0);
    assert_at_least(process.link_with(restored, &Library::default()).percent_right_during(0.0..1.0), 99.0);
}
