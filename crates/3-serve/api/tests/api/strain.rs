//! The sentence on why a culprit is harmed, and a service's table of strains.

use reqpath_api::v1::{OverviewQuery, ServiceQuery};
use reqpath_records::{Instance, Strain, Strains, Trace};

use crate::support::{Cluster, Request, Server, client, traffic};

/// The last five minutes begin at this request.
const ONSET: i64 = 7_000;

/// `cart` has two instances, and from the onset the second's requests are changed.
fn scene(harmed: Request, strain: impl Fn(i64) -> Option<Strain>) -> Vec<Trace> {
    let change =
        |number, usual: Request| if is_harmed(number) { Request { at_ms: usual.at_ms, ..harmed } } else { usual };
    let mut traces = traffic(0..1000, change);
    for (number, trace) in (0..).zip(&mut traces) {
        let cart = &mut trace.spans[2].span;
        cart.instance =
            Instance::new("cart-host".into(), "cart".into(), format!("cart-{}", number % 2 + 1).as_str().into());
        cart.facts.process_age_s = (number == ONSET + 101).then_some(0);
        if let Some(strain) = strain(number) {
            let at = if strain == Strain::Retransmitted { 1 } else { 2 };
            trace.spans[at].span.facts.strain = Strains::of(strain);
        }
    }
    traces
}

fn is_harmed(number: i64) -> bool {
    number >= ONSET && number % 2 == 1
}

const SLOW: Request = Request { callee_ms: 200, ..Request::USUAL };

/// What follows the verdict's own figures.
async fn why(traces: Vec<Trace>) -> Option<String> {
    let server = Server::with(&traces, Cluster::default()).await;
    let finding = client(&[&server.url]).overview(&OverviewQuery::default()).await.unwrap().finding;
    assert_eq!(finding.place.unwrap().service, "cart");
    assert!(finding.strain.iter().all(|sentence| finding.detail.contains(sentence)));
    finding.strain
}

#[tokio::test]
async fn a_strain_that_came_with_the_harm_is_named_with_its_instance() {
    for (strain, conduct) in
        [(Strain::Throttled, "was held to its CPU quota"), (Strain::Retransmitted, "had packets sent again")]
    {
        let sentence = why(scene(SLOW, |number| is_harmed(number).then_some(strain))).await;
        assert_eq!(
            sentence.unwrap(),
            format!("In 100% of its slow requests, cart-2 on cart-host {conduct}, against 0% before.")
        );
    }
    let failing = Request { fails: true, ..Request::USUAL };
    let killed = |number| (is_harmed(number) && number < ONSET + 300).then_some(Strain::KilledForMemory);
    assert_eq!(
        why(scene(failing, killed)).await.unwrap(),
        "A process of cart-2 on cart-host was killed for lack of memory."
    );
}

#[tokio::test]
async fn none_is_named_that_is_absent_or_rare_or_was_there_before_or_also_holds_the_unharmed() {
    let cases: [fn(i64) -> bool; 4] =
        [|_| false, |number| is_harmed(number) && number % 10 == 1, |number| number % 2 == 1, |number| number >= ONSET];
    for (case, has_it) in cases.into_iter().enumerate() {
        assert_eq!(why(scene(SLOW, |number| has_it(number).then_some(Strain::CpuWait))).await, None, "case {case}");
    }
}

#[tokio::test]
async fn a_services_page_lists_the_instances_that_were_strained_or_started() {
    let server =
        Server::with(&scene(SLOW, |number| is_harmed(number).then_some(Strain::IoPressure)), Cluster::default()).await;
    let strains = client(&[&server.url]).service("cart", &ServiceQuery::default()).await.unwrap().strains;
    let rows =
        Vec::from_iter(strains.iter().map(|it| (&*it.instance, it.shares["io_pressure"], it.shares.len(), it.starts)));
    assert_eq!(rows, [("cart-2", 1.0, 1, 1)]);
}
