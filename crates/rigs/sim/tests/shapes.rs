//! Measures `production` against the shapes that have been published. `--nocapture` prints the figures.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use reqpath_records::{Instance, Kind, Name, SECOND_NS, Span, SpanId};
use reqpath_sim::{Mesh, Options, TrueTrace, Workload};
use rustc_hash::{FxHashMap, FxHashSet};

fn one_cell(seed: u64, seconds: f64) -> Options {
    Options { scale: 0.02, seconds: Some(seconds), ..Options::seeded(seed) }
}

fn production(options: &Options) -> Mesh {
    Mesh::new(&Workload::named("production").unwrap(), options).unwrap().without_batches()
}

#[derive(Default)]
struct Misses(Vec<&'static str>);

impl Misses {
    fn check(&mut self, name: &'static str, value: f64, wanted: RangeInclusive<f64>) {
        println!("{name:50} {value:10.2}   {wanted:?}");
        self.0.extend((!wanted.contains(&value)).then_some(name));
    }
}

fn quantile(values: impl IntoIterator<Item = usize>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values[((values.len() as f64 * share) as usize).min(values.len() - 1)] as f64
}

fn percent(part: usize, whole: usize) -> f64 {
    100.0 * part as f64 / whole as f64
}

#[derive(Default)]
struct Shapes {
    spans: usize,
    failed: usize,
    /// For each user request.
    calls: Vec<usize>,
    depths: Vec<usize>,
    widest: usize,
    longest_loop: usize,
    /// Pairs of a request and a service that it calls, and those with several calls.
    edges: usize,
    repeated_edges: usize,
    callers: FxHashMap<Name, FxHashSet<Name>>,
    methods: FxHashMap<Name, FxHashSet<Name>>,
    links: FxHashMap<Instance, usize>,
    first_seen_ns: FxHashMap<Instance, i64>,
}

impl Shapes {
    fn add(&mut self, trace: &TrueTrace) {
        self.spans += trace.spans.len();
        let by_id: FxHashMap<SpanId, _> = trace.spans.iter().map(|it| (it.record.span.id, it)).collect();
        let mut calls_of = FxHashMap::<SpanId, Vec<(&Span, Name)>>::default();
        let mut depth = 0;
        for it in &trace.spans {
            let span = &it.record.span;
            self.first_seen_ns.entry(span.instance).or_insert(span.start_ns);
            if span.kind == Kind::Client {
                *self.links.entry(span.instance).or_default() += usize::from(it.parent.is_some());
                depth = depth.max(std::iter::successors(Some(it), |it| by_id.get(&it.parent?).copied()).count() / 2);
                continue;
            }
            let service = span.instance.service();
            self.methods.entry(service).or_default().insert(span.method);
            let callers = self.callers.entry(service).or_default();
            if let Some(call) = it.parent.and_then(|id| by_id.get(&id)) {
                callers.insert(call.record.span.instance.service());
                call.parent.inspect(|&request| calls_of.entry(request).or_default().push((&call.record.span, service)));
            }
        }
        calls_of.into_values().for_each(|calls| self.add_request(calls));
        if trace.root().is_some_and(|root| root.record.span.kind == Kind::Server) {
            self.calls.push(trace.spans.iter().filter(|it| it.record.span.kind == Kind::Client).count());
            self.depths.push(depth);
            self.failed += usize::from(trace.failed);
        }
    }

    fn add_request(&mut self, mut calls: Vec<(&Span, Name)>) {
        calls.sort_by_key(|(call, _)| call.start_ns);
        let (mut open_until_ns, mut widest, mut by_callee) = (Vec::new(), 0, BTreeMap::<Name, usize>::new());
        for (call, callee) in calls {
            open_until_ns.retain(|&end_ns| end_ns > call.start_ns);
            open_until_ns.push(call.last_ns());
            widest = widest.max(open_until_ns.len());
            *by_callee.entry(callee).or_default() += 1;
        }
        self.widest = self.widest.max(widest);
        if widest == 1 {
            self.longest_loop = by_callee.values().copied().fold(self.longest_loop, usize::max);
        }
        self.edges += by_callee.len();
        self.repeated_edges += by_callee.values().filter(|&&calls| calls > 1).count();
    }

    /// The share of the other services that call one of the twentieth with the most callers.
    fn served_by_hubs(&self) -> f64 {
        let mut services = Vec::from_iter(&self.callers);
        services.sort_by_key(|&(&name, callers)| (std::cmp::Reverse(callers.len()), name));
        let (hubs, others) = services.split_at(services.len() / 20);
        percent(others.iter().filter(|(name, _)| hubs.iter().any(|(_, it)| it.contains(name))).count(), others.len())
    }
}

#[test]
fn production_has_its_stated_size_and_the_published_shapes() {
    let (seconds, mut shapes, mut misses) = (60.0, Shapes::default(), Misses::default());
    let mut mesh = production(&one_cell(1, seconds));
    let at_start: Vec<usize> = mesh.addresses().values().map(Vec::len).collect();
    mesh.steps().flat_map(|step| step.truth).for_each(|trace| shapes.add(&trace));
    let (concurrency, links) = (mesh.concurrency(), shapes.links.values().sum());
    let in_fleet = |count: usize| count as f64 * 50.0 / seconds;
    let busy = shapes.links.iter().filter(|(instance, _)| concurrency.is_busy(**instance));
    busy.clone().for_each(|(it, links)| println!("{it:?}: {:.0} at once, {links} links", concurrency.0[it]));

    misses.check("services", shapes.methods.len() as f64, 380.0..=380.0);
    misses.check("hosts", 50.0 * mesh.hosts().count() as f64, 2400.0..=2400.0);
    misses.check("user requests a second", in_fleet(shapes.calls.len()), 88e3..=93e3);
    misses.check("calls a second", in_fleet(links), 1.43e6..=1.6e6);
    misses.check("spans a second", in_fleet(shapes.spans), 2.9e6..=3.3e6);
    misses.check("% of links on busy instances", percent(busy.map(|(_, n)| n).sum(), links), 10.0..=20.0);
    misses.check("% of requests that fail", percent(shapes.failed, shapes.calls.len()), 0.01..=1.0);
    misses.check("% of services that hubs serve", shapes.served_by_hubs(), 90.0..=100.0);
    misses.check("calls in a trace, median", quantile(shapes.calls.clone(), 0.5), 3.0..=3.0);
    misses.check("calls in a trace, p90", quantile(shapes.calls.clone(), 0.9), 10.0..=50.0);
    misses.check("calls in a trace, p99", quantile(shapes.calls.clone(), 0.99), 400.0..=3000.0);
    misses.check("calls in a trace, p99.9", quantile(shapes.calls.clone(), 0.999), 1000.0..=10_000.0);
    misses.check("calls in a trace, most", quantile(shapes.calls.clone(), 1.0), 3000.0..=10_000.0);
    let deep = shapes.depths.iter().filter(|&&depth| depth > 10).count();
    misses.check("% of traces deeper than 10", percent(deep, shapes.depths.len()), 4.0..=6.0);
    misses.check("parallel calls of a request, most", shapes.widest as f64, 50.0..=55.0);
    misses.check("like calls one after another, most", shapes.longest_loop as f64, 1000.0..=3000.0);
    misses.check("% of edges with repeated calls", percent(shapes.repeated_edges, shapes.edges), 14.0..=19.0);
    misses.check(
        "callers of a service, p99",
        quantile(shapes.callers.values().map(|it| it.len()), 0.99),
        150.0..=200.0,
    );
    misses.check("methods of a service, p99", quantile(shapes.methods.values().map(|it| it.len()), 0.99), 60.0..=130.0);
    misses.check("processes on a host, median", quantile(at_start.clone(), 0.5), 8.0..=70.0);
    let new_pods = concurrency.0.len() - at_start.iter().sum::<usize>();
    misses.check("% of pods replaced in a minute", percent(new_pods, at_start.iter().sum()), 1.0..=6.0);
    assert!(misses.0.is_empty(), "{:?}", misses.0);
}

#[test]
fn the_incident_is_a_retry_storm_that_passes() {
    let options = Options { incident: "10..25".parse().ok(), ..one_cell(2, 50.0) };
    let periods = [5..10, 18..25, 42..50];
    // For each period: time spent in requests by service, spans, and user requests that ended well or failed.
    let mut served = BTreeMap::<Name, [f64; 3]>::new();
    let (mut spans, mut outcomes, mut callers) = ([0.0; 3], [[0; 2]; 3], BTreeSet::new());
    let mut mesh = production(&options);
    for trace in mesh.steps().flat_map(|step| step.truth) {
        let period = |at_ns: i64| periods.iter().position(|it| it.contains(&((at_ns - options.start_ns) / SECOND_NS)));
        period(trace.root_end_ns).inspect(|&period| outcomes[period][usize::from(trace.failed)] += 1);
        for it in &trace.spans {
            let (span, Some(period)) = (&it.record.span, period(it.record.span.start_ns)) else { continue };
            let seconds = (periods[period].end - periods[period].start) as f64;
            spans[period] += 1.0 / seconds;
            if span.kind == Kind::Server {
                served.entry(span.instance.service()).or_default()[period] +=
                    (span.last_ns() - span.start_ns) as f64 / 1e9 / seconds;
            }
            if span.instance.service().as_str() == "ledger-db" {
                let call = trace.spans.iter().find(|call| Some(call.record.span.id) == it.parent);
                callers.extend(call.map(|call| call.record.span.instance.service()));
            }
        }
    }
    let mut misses = Misses::default();
    for (service, [calm, storm, after]) in callers.iter().map(|service| (service, served[service])) {
        println!("{service}: {calm:.1}, {storm:.0} and {after:.1} requests at once");
        misses.check("times the requests at once", storm / calm, 10.0..=1000.0);
        misses.check("the same afterwards", after / calm, 0.5..=2.0);
    }
    let all = |period: usize| served.values().map(|it| it[period]).sum::<f64>();
    misses.check("times the requests at once in the whole fleet", all(1) / all(0), 1.5..=20.0);
    misses.check("times the spans", spans[1] / spans[0], 0.85..=1.5);
    let [_, storm, after] = outcomes.map(|[well, failed]| percent(failed, well + failed));
    misses.check("% of requests that fail in the storm", storm, 5.0..=40.0);
    misses.check("% that fail afterwards", after, 0.0..=1.0);
    assert!(callers.len() == 4 && misses.0.is_empty(), "{:?}", misses.0);
}
