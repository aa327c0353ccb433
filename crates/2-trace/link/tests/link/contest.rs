//! The flow has a settled process to itself.

use rand::Rng;
use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Batch, Fragment, Kind, SECOND_NS, Span};

use crate::process::{BATCH_NS, EPOCH_NS, Process, assert_at_least, ms};

fn serve(process: &mut Process, calls: [&str; 2], seconds: std::ops::Range<f64>) {
    process.serve("GET /order", 400.0, seconds.clone(), |handler| {
        calls.iter().for_each(|method| _ = handler.call(method, 20.0));
    });
    process.serve("POST /ship", 200.0, seconds, |handler| handler.fan_out(&["stock", "quote"], 30.0));
}

fn settled_process(seed: u64) -> Process {
    let mut process = Process::new(seed);
    serve(&mut process, ["token", "query"], 0.0..8.0);
    process
}

/// Whether the flow had the process to itself after each batch, and all the fragments.
fn replay(batches: &[Batch]) -> (Vec<bool>, Vec<Fragment>) {
    let (mut linker, mut fragments) = (HostLinker::new("host".into(), Options::default()), Vec::new());
    let step = |batch| {
        fragments.extend(linker.step(batch, &Library::default()).fragments);
        assert_eq!(linker.reports()[0].matcher_failures, 0);
        linker.searches() == 0
    };
    (batches.chunks(1).map(step).collect(), fragments)
}

#[test]
fn a_settled_process_needs_no_search_and_its_sure_requests_leave_in_the_step_that_brings_them() {
    let process = settled_process(1);
    assert_at_least(process.link().percent_right_during(4.0..8.0), 99.0);
    let (mut linker, batches) = (HostLinker::new("host".into(), Options::default()), process.batches());
    batches[..16].chunks(1).for_each(|batch| _ = linker.step(batch, &Library::default()));
    assert_eq!(linker.searches(), 0);
    let linked = linker.step(&batches[16..17], &Library::default());
    let ended = batches[16].spans.iter().filter(|span| span.kind == Kind::Server);
    let left = ended.clone().filter(|request| linked.fragments.iter().any(|it| it.head().id == request.id));
    assert_at_least(100.0 * left.count() as f64 / ended.count() as f64, 85.0);
}

#[test]
fn a_process_that_moves_needs_no_search() {
    let process = settled_process(2);
    let restored = HostLinker::restore("host".into(), Options::default(), &process.link().linker.save()).unwrap();
    assert_eq!(restored.searches(), 0);
    assert_at_least(process.link_with(restored, &Library::default()).percent_right_during(0.0..1.0), 98.5);
}

#[test]
fn a_process_needs_no_search_once_the_plans_of_a_deploy_have_settled() {
    let mut process = Process::new(3);
    serve(&mut process, ["token", "query"], 0.0..5.0);
    process.serve("GET /order", 400.0, 5.0..16.0, |handler| {
        handler.fan_out(&["rates", "query", "stock"], 20.0);
        handler.call("audit", 20.0);
    });
    let (alone, _) = replay(&process.batches());
    assert!(alone[19] && alone[62], "{alone:?}");
    let outcome = process.link();
    let is_sure = |call: &Span| outcome.links.get(&call.id).is_some_and(|(_, link)| link.confidence >= 0.9);
    for second in 5..8 {
        let is_counted = |call: &Span| (call.start_ns - EPOCH_NS) / SECOND_NS == second && is_sure(call);
        assert_at_least(outcome.percent_right(is_counted), 95.0);
    }
    assert_at_least(outcome.percent_right_during(8.0..16.0), 98.0);
}

#[test]
fn every_span_leaves_once_whatever_befalls_the_records_of_a_settled_process() {
    let damages: [fn(&mut Span, i64); 6] = [
        |span, _| span.end_ns = None,
        |span, _| span.end_ns = Some(span.start_ns - ms(5.0)),
        |span, _| span.end_ns = Some(span.start_ns),
        |span, _| span.error = Some(true),
        |span, by_ns| (span.start_ns, span.end_ns) = (span.start_ns - by_ns, Some(span.last_ns() - by_ns)),
        |span, by_ns| (span.start_ns, span.end_ns) = (span.start_ns + by_ns, Some(span.last_ns() + by_ns)),
    ];
    for (seed, damage) in (10..).zip(damages) {
        let mut process = settled_process(seed);
        let mut batches = process.batches();
        for batch in &mut batches[(5 * SECOND_NS / BATCH_NS) as usize..] {
            batch.spans.retain(|_| process.rng.random_bool(0.998));
            for span in &mut batch.spans {
                if process.rng.random_bool(0.003) {
                    damage(span, [ms(300.0), 3600 * SECOND_NS, EPOCH_NS][process.rng.random_range(0..3)]);
                }
            }
        }
        let (alone, fragments) = replay(&batches);
        assert!(alone[19], "seed {seed}");
        let mut left = Vec::from_iter(fragments.iter().flat_map(Fragment::spans).map(|span| span.id));
        let mut given = Vec::from_iter(batches.iter().flat_map(|batch| &batch.spans).map(|span| span.id));
        left.sort_unstable();
        given.sort_unstable();
        assert!(left == given, "seed {seed}");
    }
}

#[test]
fn processes_that_are_spread_over_threads_get_the_links_that_each_would_alone() {
    let processes = [5, 6].map(|seed| {
        let mut process = Process::new(seed);
        process.serve("GET /order", 4500.0, 0.0..2.0, |handler| _ = handler.call("stock", 3.0));
        process
    });
    let [mut together, other] = processes.each_ref().map(Process::batches);
    for (batch, other) in together.iter_mut().zip(other) {
        batch.spans.extend(other.spans);
        batch.open.extend(other.open);
    }
    let (_, fragments) = replay(&together);
    for process in &processes {
        let own = fragments.iter().filter(|fragment| fragment.head().instance == process.instance);
        assert!(own.eq(&process.link().fragments));
    }
}
