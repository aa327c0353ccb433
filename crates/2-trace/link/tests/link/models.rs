//! What is learned outlives a linker, and serves other instances.

use rand::Rng;
use reqpath_link::{HostLinker, Library, Options, RestoreError};

use crate::process::{Process, assert_at_least, serve_shop};

/// Hard enough that a cold start shows.
fn shop(seed: u64, seconds: f64) -> Process {
    let mut process = Process::new(seed);
    process.gap_ms = 0.5;
    serve_shop(&mut process, 1000.0, 0.0..seconds);
    process
}

fn restore(bytes: &[u8]) -> Result<HostLinker, RestoreError> {
    HostLinker::restore("host".into(), Options::default(), bytes)
}

#[test]
fn a_restored_or_borrowed_model_is_accurate_at_once() {
    let veteran = shop(1, 5.0);
    let learned = veteran.link();
    let steady = learned.percent_right_during(3.0..5.0);
    let saved = learned.linker.save();
    assert!(saved.len() < 20_000, "{} bytes", saved.len());

    let mut successor = shop(2, 2.0);
    let mut library = Library::default();
    library.learn_from(&learned.linker);
    let borrowed = successor.link_with(HostLinker::new("host".into(), Options::default()), &library);
    assert_at_least(borrowed.percent_right_during(0.0..1.0), steady - 1.0);
    let mut newcomer = HostLinker::new("host".into(), Options::default());
    newcomer.step(&successor.batches()[..1], &library);
    assert_eq!(newcomer.reports_with_plans()[0].plans.len(), 2, "plans are known before any request has ended");

    successor.spans.iter_mut().for_each(|span| span.instance = veteran.instance);
    let restored = successor.link_with(restore(&saved).unwrap(), &Library::default());
    assert_at_least(restored.percent_right_during(0.0..1.0), steady - 1.0);
}

#[test]
fn damaged_models_are_refused() {
    let saved = shop(3, 1.0).link().linker.save();
    for place in (0..saved.len()).step_by(97) {
        let mut flipped = saved.clone();
        flipped[place] ^= 4;
        assert!(restore(&flipped).is_err() && restore(&saved[..place]).is_err());
    }
}

#[test]
fn reports_describe_the_plan_and_survive_postcard() {
    let process = shop(4, 3.0);
    let reports = process.link().linker.reports_with_plans();
    assert_eq!(postcard::from_bytes::<Vec<_>>(&postcard::to_stdvec(&reports).unwrap()), Ok(reports.clone()));
    let order = reports[0].plans.iter().find(|plan| plan.method.as_str() == "GET /order").unwrap();
    let usual: Vec<_> = order.steps.iter().filter(|step| step.per_request > 0.9).collect();
    let mut calls: Vec<_> = usual.iter().map(|step| step.call.map(|call| call.as_str())).collect();
    calls.sort();
    assert_eq!(calls, [None, Some("query"), Some("stock"), Some("token")]);
    assert!(usual.iter().all(|step| (400_000..650_000).contains(&step.gap.p50_ns)));
}

#[test]
fn an_instance_keeps_its_own_model_if_its_service_is_known_only_for_other_routes() {
    let mut library = Library::default();
    library.learn_from(&shop(5, 3.0).link().linker);
    let mut canary = Process::new(6);
    canary.serve("GET /beta", 100.0, 0.0..2.0, |handler| _ = handler.call("query", 10.0));
    let mut linker = restore(&canary.link().linker.save()).unwrap();
    linker.step(&canary.batches()[..1], &library);
    let plans = &linker.reports_with_plans()[0].plans;
    assert_eq!(plans.iter().map(|plan| plan.method.as_str()).collect::<Vec<_>>(), ["GET /beta"]);
}

fn monolith(seed: u64, seconds: f64) -> Process {
    let mut process = Process::new(seed);
    process.gap_ms = 0.3;
    process.serve("", 1500.0, 0.0..seconds, |handler| {
        let page: u32 = handler.process.rng.random_range(0..1000);
        handler.request().method = format!("GET /page/{page}").as_str().into();
        let part = |number: u32| format!("GET /part/{}", (page * 7 + number * 311) % 900);
        handler.fan_out(&[part(0).as_str(), &part(1), &part(2)][..=page as usize % 3], 60.0);
        (0..page % 4).for_each(|step| _ = handler.call(&part(3 + step), 60.0));
    });
    process
}

#[test]
fn a_thousand_methods_each_learn_a_plan_and_the_commonest_are_saved() {
    let veteran = monolith(5, 8.0);
    let learned = veteran.link();
    assert_at_least(learned.percent_right_during(5.0..8.0), 97.0);

    let restored = restore(&learned.linker.save()).unwrap();
    assert_eq!(restored.reports_with_plans()[0].plans.len(), 400);
    let mut successor = monolith(6, 5.0);
    successor.spans.iter_mut().for_each(|span| span.instance = veteran.instance);
    assert_at_least(successor.link_with(restored, &Library::default()).percent_right_during(3.0..5.0), 97.0);
}
