//! A toy process that writes spans and remembers the truth, and an agent that feeds them to a linker.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reqpath_link::{HostLinker, Library, Matcher, Options};
use reqpath_records::{Batch, Endpoint, Fragment, Inference, Instance, Kind, MILLISECOND_NS, Span, SpanId};

pub const EPOCH_NS: i64 = 1_800_000_000_000_000_000;
pub const BATCH_NS: i64 = 250 * MILLISECOND_NS;

pub fn ms(milliseconds: f64) -> i64 {
    (milliseconds * 1e6) as i64
}

pub struct Process {
    pub rng: StdRng,
    pub instance: Instance,
    pub spans: Vec<Span>,
    /// Each call's request; `None` for background work.
    pub truth: BTreeMap<SpanId, Option<SpanId>>,
    /// The median time to react to an input.
    pub gap_ms: f64,
}

/// A request being handled.
pub struct Handler<'a> {
    pub process: &'a mut Process,
    pub now_ns: i64,
    /// When its customer gave up, if so.
    pub left_ns: Option<i64>,
    request: usize,
}

impl Process {
    pub fn new(seed: u64) -> Self {
        let instance = Instance::named("host", "shop", &format!("shop-{seed}"));
        Process { rng: StdRng::seed_from_u64(seed), instance, spans: Vec::new(), truth: BTreeMap::new(), gap_ms: 0.15 }
    }

    /// Roughly lognormal, with a sigma of a half.
    pub fn about_ns(&mut self, median_ms: f64) -> i64 {
        let normal: f64 = (0..3).map(|_| self.rng.random_range(-1.0..1.0)).sum();
        ms(median_ms * (0.5 * normal).exp())
    }

    pub fn add(&mut self, kind: Kind, method: &str, start_ns: i64, end_ns: i64) -> usize {
        let endpoint = |port| Endpoint::new([192, 0, 2, 1].into(), port);
        self.spans.push(Span {
            id: SpanId(self.rng.random()),
            ordinal: self.spans.len() as u64,
            instance: self.instance,
            kind,
            method: method.into(),
            start_ns,
            end_ns: Some(end_ns),
            local: endpoint(self.rng.random()),
            peer: endpoint(80),
            seq: self.rng.random(),
            status: 200,
            error: Some(false),
            opaque: false,
            req_bytes: 0,
            resp_bytes: 0,
            thread: 0,
            end_thread: 0,
            shares: None,
            facts: Default::default(),
        });
        self.spans.len() - 1
    }

    /// `request` is a place among the spans.
    pub fn add_call(&mut self, request: usize, method: &str, start_ns: i64, end_ns: i64) -> &mut Span {
        let call = self.add(Kind::Client, method, start_ns, end_ns);
        self.truth.insert(self.spans[call].id, Some(self.spans[request].id));
        &mut self.spans[call]
    }

    pub fn background(&mut self, method: &str, start_ns: i64) {
        let end_ns = start_ns + self.about_ns(5.0);
        let call = self.add(Kind::Client, method, start_ns, end_ns);
        self.truth.insert(self.spans[call].id, None);
    }

    /// Serves requests that arrive at random over these seconds.
    pub fn serve(
        &mut self,
        method: &str,
        per_second: f64,
        seconds: std::ops::Range<f64>,
        handle: impl Fn(&mut Handler),
    ) {
        let mut at_s = seconds.start;
        loop {
            at_s -= self.rng.random::<f64>().ln() / per_second;
            if at_s >= seconds.end {
                return;
            }
            self.serve_one(method, EPOCH_NS + ms(at_s * 1e3), &handle);
        }
    }

    /// Returns the time of the response.
    pub fn serve_one(&mut self, method: &str, now_ns: i64, handle: impl Fn(&mut Handler)) -> i64 {
        let request = self.add(Kind::Server, method, now_ns, now_ns);
        let mut handler = Handler { process: self, now_ns, left_ns: None, request };
        handle(&mut handler);
        handler.react();
        handler.request().end_ns = Some(handler.now_ns);
        if let end_ns @ Some(_) = handler.left_ns {
            *handler.request() = Span { end_ns, status: 0, error: Some(true), ..*handler.request() };
        }
        handler.now_ns
    }

    pub fn batches(&self) -> Vec<Batch> {
        let place = |time_ns: i64| ((time_ns - EPOCH_NS) / BATCH_NS) as usize;
        let count = self.spans.iter().map(|span| place(span.last_ns())).max().unwrap_or(0) + 5;
        let watermark_ns = |place: usize| EPOCH_NS + (place as i64 + 1) * BATCH_NS;
        let mut batches: Vec<Batch> =
            (0..count).map(|place| Batch::empty("host".into(), watermark_ns(place))).collect();
        for span in &self.spans {
            batches[place(span.last_ns())].spans.push(*span);
            for batch in &mut batches[place(span.start_ns)..place(span.last_ns())] {
                batch.open.push(Span { end_ns: None, error: None, ..*span });
            }
        }
        batches[count - 1].last = true;
        batches
    }

    pub fn link(&self) -> Outcome<'_> {
        self.link_with(HostLinker::new("host".into(), Options::default()), &Library::default())
    }

    /// With the search alone, for tests of its own means.
    pub fn search(&self, library: &Library) -> Outcome<'_> {
        self.link_with(HostLinker::new("host".into(), Options { matcher: Matcher::Search }), library)
    }

    /// The share of the rounds from this second on in which it is flagged.
    pub fn flagged_share_from(&self, second: f64) -> f64 {
        let mut linker = HostLinker::new("host".into(), Options::default());
        let flag = |batch| {
            linker.step(batch, &Library::default());
            linker.reports().iter().any(|report| report.below_floor)
        };
        let flags =
            self.batches().chunks(1).map(flag).collect::<Vec<_>>().split_off((ms(second * 1e3) / BATCH_NS) as usize);
        flags.iter().filter(|&&is_flagged| is_flagged).count() as f64 / flags.len() as f64
    }

    pub fn link_with(&self, mut linker: HostLinker, library: &Library) -> Outcome<'_> {
        let fragments: Vec<Fragment> =
            self.batches().chunks(1).flat_map(|batch| linker.step(batch, library).fragments).collect();
        let mut links = BTreeMap::new();
        for fragment in &fragments {
            match fragment {
                Fragment::Request { request, calls, .. } => {
                    links.extend(calls.iter().map(|call| (call.span.id, (request.id, call.inference()))));
                }
                Fragment::Detached { call, cause, .. } => drop(links.insert(call.span.id, (*cause, call.inference()))),
                Fragment::Lone { .. } | Fragment::Unmatched { .. } => {}
            }
        }
        Outcome { process: self, linker, fragments, links }
    }
}

impl Handler<'_> {
    pub fn request(&mut self) -> &mut Span {
        &mut self.process.spans[self.request]
    }

    pub fn react(&mut self) {
        self.now_ns += self.process.about_ns(self.process.gap_ms);
    }

    pub fn wait(&mut self, median_ms: f64) {
        self.now_ns += self.process.about_ns(median_ms);
    }

    /// Sends a call at this time, and does not wait for it.
    pub fn send_at(&mut self, start_ns: i64, method: &str, median_ms: f64) -> &mut Span {
        let end_ns = start_ns + self.process.about_ns(median_ms);
        self.process.add_call(self.request, method, start_ns, end_ns)
    }

    pub fn call(&mut self, method: &str, median_ms: f64) -> &mut Span {
        self.react();
        self.now_ns = self.send_at(self.now_ns, method, median_ms).last_ns();
        self.process.spans.last_mut().expect("a call was just added")
    }

    pub fn fan_out(&mut self, methods: &[&str], median_ms: f64) {
        self.react();
        let mut start_ns = self.now_ns;
        for method in methods {
            self.now_ns = self.now_ns.max(self.send_at(start_ns, method, median_ms).last_ns());
            start_ns += self.process.about_ns(0.03);
        }
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.process.rng.random_bool(probability)
    }
}

pub struct Outcome<'a> {
    pub process: &'a Process,
    pub linker: HostLinker,
    pub fragments: Vec<Fragment>,
    pub links: BTreeMap<SpanId, (SpanId, Inference)>,
}

impl Outcome<'_> {
    pub fn is_right(&self, call: SpanId) -> bool {
        self.links.get(&call).map(|(parent, _)| *parent) == self.process.truth[&call]
    }

    /// The percentage of these calls that got their true parent, or none if they have none.
    pub fn percent_right(&self, is_counted: impl Fn(&Span) -> bool) -> f64 {
        let calls = self.process.spans.iter().filter(|span| span.kind == Kind::Client && is_counted(span));
        let rights: Vec<bool> = calls.map(|call| self.is_right(call.id)).collect();
        assert!(rights.len() >= 3, "too few calls to judge");
        100.0 * rights.iter().filter(|&&is_right| is_right).count() as f64 / rights.len() as f64
    }

    pub fn percent_right_during(&self, seconds: std::ops::Range<f64>) -> f64 {
        self.percent_right(|call| seconds.contains(&((call.start_ns - EPOCH_NS) as f64 / 1e9)))
    }

    /// The percentage of the calls from this second on that are linked with a confidence of 0.9 or more.
    pub fn percent_sure_from(&self, second: f64) -> f64 {
        let is_counted = |span: &&Span| span.kind == Kind::Client && span.start_ns >= EPOCH_NS + ms(second * 1e3);
        let calls = || self.process.spans.iter().filter(is_counted);
        let sure = calls().filter(|call| self.links.get(&call.id).is_some_and(|(_, link)| link.confidence >= 0.9));
        100.0 * sure.count() as f64 / calls().count() as f64
    }

    /// The percentage of these calls that are linked rightly with a confidence of 0.8 or more. Where little can be sure, a floor
    /// on it keeps a matcher that doubts everything from passing.
    pub fn percent_right_and_likely(&self, is_counted: impl Fn(&Span) -> bool) -> f64 {
        let calls = || self.process.spans.iter().filter(|span| span.kind == Kind::Client && is_counted(span));
        let likely = calls().filter(|call| self.links.get(&call.id).is_some_and(|(_, link)| link.confidence >= 0.8));
        100.0 * likely.filter(|call| self.is_right(call.id)).count() as f64 / calls().count() as f64
    }

    /// Those that began from this second on, with their confidences.
    pub fn requests_from(&self, second: f64) -> impl Iterator<Item = (&Span, f32)> {
        self.fragments.iter().filter_map(move |fragment| match fragment {
            Fragment::Request { request, confidence, .. } if request.start_ns >= EPOCH_NS + ms(second * 1e3) => {
                Some((request, confidence.get()))
            }
            _ => None,
        })
    }

    /// Of those that are rated 0.9 or more, the percentage that have just their own calls. It is 100 if none is.
    pub fn percent_exact_if_sure_from(&self, second: f64) -> f64 {
        let wrong = self.process.truth.iter().filter(|(call, _)| !self.is_right(**call));
        let owners = wrong.flat_map(|(call, &request)| [request, self.links.get(call).map(|link| link.0)]);
        let spoiled: BTreeSet<SpanId> = owners.flatten().collect();
        let sure: Vec<_> = self.requests_from(second).filter(|(_, confidence)| *confidence >= 0.9).collect();
        let inexact = sure.iter().filter(|(request, _)| spoiled.contains(&request.id)).count();
        100.0 - 100.0 * inexact as f64 / sure.len().max(1) as f64
    }

    /// From this second on 99% of links are right and 90% sure, and in the end the instance is not flagged.
    #[track_caller]
    pub fn assert_right_and_sure_from(&self, second: f64) {
        assert_at_least(self.percent_right_during(second..f64::MAX), 99.0);
        assert_at_least(self.percent_sure_from(second), 90.0);
        assert!(self.linker.reports().iter().all(|report| !report.below_floor), "flagged");
    }

    pub fn percent(&self) -> f64 {
        self.percent_right(|_| true)
    }
}

/// Two endpoints that share callees, at about 500 requests at once for a rate of 1,000.
pub fn serve_shop(process: &mut Process, per_second: f64, seconds: std::ops::Range<f64>) {
    process.serve("GET /order", 0.7 * per_second, seconds.clone(), |handler| {
        for method in ["token", "query", "stock"] {
            handler.call(method, 150.0);
        }
    });
    process.serve("POST /ship", 0.3 * per_second, seconds, |handler| {
        handler.fan_out(&["stock", "quote", "route"], 200.0);
        handler.call("query", 150.0);
    });
}

#[track_caller]
pub fn assert_at_least(percent: f64, least: f64) {
    assert!(percent >= least, "{percent:.2}% is below {least}%");
}

/// For a test that is expected to miss 90%. A fall below `floor` fails it in another way.
#[track_caller]
pub fn assert_nine_in_ten(percent: f64, floor: f64) {
    assert!(percent >= floor, "{percent:.2}% has fallen under the {floor}% that was reached");
    assert_at_least(percent, 90.0);
}
