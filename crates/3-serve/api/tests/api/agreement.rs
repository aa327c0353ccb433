//! Every read against the export, for drawn filters and periods that are not round. Each agrees or says that it is partial,
//! which only a fault allows.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{Instance, Kind, Labels, MILLISECOND_NS, Span, Trace, TraceLine};
use serde_json::{Value, json};

use crate::out_of_reach::{answer, router};
use crate::support::{Cluster, Request, START_NS, Server, lot};

const START_MS: i64 = START_NS / MILLISECOND_NS;
const SERVICES: [&str; 2] = ["cart", "stock"];

/// Four minutes, with a new version every 47 s. Some errors are handled.
fn drawn_traces(seed: u64) -> Vec<Trace> {
    let trace = |number: u64| {
        let draw = |what: &str, below: u64| lot((seed, number, what)) % below;
        let (at_ms, callee) = ((700_000 + number * 100 + draw("at", 100)) as i64, SERVICES[draw("callee", 2) as usize]);
        let mut trace =
            Request { at_ms, callee, callee_ms: draw("ms", 300) as i64, fails: draw("fails", 7) == 0 }.trace(number);
        let (served, host) = (&mut trace.spans[2].span, draw("host", 3));
        served.instance = Instance::named(&format!("h{host}"), callee, &format!("{callee}-{}", host % 2));
        served.facts.labels =
            Labels::new([("zone", ["a", "a", "b"][host as usize]), ("version", &(at_ms / 47_000).to_string())]);
        served.error = Some(served.failed() || draw("handled", 9) == 0);
        trace
    };
    (0..2400).map(trace).collect()
}

struct Question<'a> {
    server: &'a Server,
    /// It gives the export, and is `server` too if there is no fault.
    sound: &'a Server,
    seed: (u64, u64),
    period: Value,
    service: &'static str,
}

fn times(period: &Value) -> String {
    format!("since={}&until={}", period["since_ms"], period["until_ms"])
}

fn ids<'a>(traces: impl IntoIterator<Item = &'a Trace>) -> BTreeSet<String> {
    traces.into_iter().map(|trace| trace.id.to_string()).collect()
}

fn column(rows: &Value, field: &str) -> Vec<Value> {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

fn texts(values: Vec<Value>) -> BTreeSet<String> {
    let texts = BTreeSet::from_iter(values.iter().map(|value| value.as_str().unwrap().to_owned()));
    assert_eq!(texts.len(), values.len(), "one came twice");
    texts
}

fn counts(traffic: &Value) -> [usize; 2] {
    ["calls", "failed"].map(|field| traffic[field].as_u64().unwrap_or(0) as usize)
}

impl Question<'_> {
    /// Each with a chance of one in three.
    fn some_of(&self, filters: &[&str]) -> String {
        filters.iter().filter(|it| lot((self.seed, it)).is_multiple_of(3)).map(|it| format!("&{it}")).collect()
    }

    /// `None` if it says that it is partial.
    async fn whole(&self, address: &str) -> Option<Value> {
        let (status, is_part, text) = answer(self.server, address).await;
        if is_part || status == 503 {
            assert_ne!(self.server.url, self.sound.url, "{address}: {text:.300}");
            return None;
        }
        assert_eq!(status, 200, "{address}: {text}");
        Some(serde_json::from_str(&text).unwrap())
    }

    async fn ask(&self, route: &str, filters: &str) -> Option<Value> {
        self.whole(&format!("/api/v1/{route}?{}{filters}", times(&self.period))).await
    }

    async fn export(&self, period: &Value, filters: &str) -> Vec<Trace> {
        let page = self.sound.get(&format!("/api/v1/export?{}{filters}", times(period))).await;
        assert_eq!(page.headers()["reqpath-caught-up"], "true");
        let trace = |line: &str| serde_json::from_str::<TraceLine>(line).unwrap().try_into().unwrap();
        page.text().await.unwrap().lines().map(trace).collect()
    }

    async fn all_pages(&self, filters: &str) -> Option<BTreeSet<String>> {
        let (mut found, mut after) = (Vec::new(), String::new());
        loop {
            let page = self.ask("traces", &format!("{filters}&limit=130{after}")).await?;
            found.extend(column(&page["traces"], "id"));
            let Some(next) = page["next"].as_str() else { return Some(texts(found)) };
            after = format!("&after={next}");
        }
    }

    async fn searches(&self) -> Option<()> {
        let service = format!("service={}", self.service);
        let filters = self.some_of(&[&service, "failed=true", "min_duration=120ms", "label=zone=a", "instance=cart-0"]);
        assert_eq!(self.all_pages(&filters).await?, ids(&self.export(&self.period, &filters).await), "{filters}");

        let filters = format!("&{service}{}", self.some_of(&["label=zone=a"]));
        let traces = self.export(&self.period, &filters).await;
        let failed = ids(traces.iter().filter(|trace| trace.spans[2].span.failed()));
        assert_eq!(self.all_pages(&format!("{filters}&side=served&failed=true")).await?, failed);
        for (side, span, field) in [("", 0, "duration_ns"), ("&side=served", 2, "span_duration_ns")] {
            let mut all_ns = Vec::from_iter(traces.iter().map(|it| it.spans[span].last_ns() - it.spans[span].start_ns));
            all_ns.sort_by_key(|ns| -ns);
            all_ns.truncate(20);
            assert_eq!(
                column(&self.ask("traces", &format!("{filters}{side}&order=slowest&limit=20")).await?["traces"], field),
                all_ns
            );
        }
        Some(())
    }

    async fn overview(&self) -> Option<()> {
        let filters = self.some_of(&["entry_service=web", "label=zone=b"]);
        let answer = self.ask("overview", &filters).await?;
        let traces = self.export(&answer["period"], &filters).await;
        let failed = traces.iter().filter(|trace| trace.first_failure.is_some()).count();
        assert_eq!(counts(&answer["totals"]["requests"]), [traces.len(), failed], "{filters}");
        Some(())
    }

    async fn hosts(&self) -> Option<()> {
        let filters = self.some_of(&["label=zone=a"]);
        let groups = self.ask("labels", &format!("{filters}&by=host&service={}", self.service)).await?;
        let page = self.ask(&format!("services/{}", self.service), &filters).await?;
        for (answer, rows, host) in [(groups, "/groups", "/values/0"), (page, "/instances/rows", "/detail")] {
            let mut expected = BTreeMap::<&str, [usize; 2]>::new();
            let is_served =
                |span: &&Span| span.kind == Kind::Server && span.instance.service().as_str() == self.service;
            let traces = self.export(&answer["period"], &filters).await;
            for span in traces.iter().flat_map(|it| &it.spans).map(|it| &it.span).filter(is_served) {
                let [all, failed] = expected.entry(span.instance.host().as_str()).or_default();
                (*all, *failed) = (*all + 1, *failed + usize::from(span.failed()));
            }
            let rows = answer.pointer(rows).unwrap().as_array().unwrap().iter();
            let shown = rows.map(|row| (row.pointer(host).unwrap().as_str().unwrap(), counts(&row["traffic"])));
            assert_eq!(BTreeMap::from_iter(shown), expected, "{filters}");
        }
        Some(())
    }

    async fn comparison(&self) -> Option<()> {
        let filters = format!("&service={}&label=host=h1", self.service);
        let answer = self.ask("compare", &format!("{filters}&by=failed")).await?;
        for (set, failed) in [("subject", true), ("baseline", false)] {
            assert_eq!(
                answer[set]["requests"],
                self.export(&self.period, &format!("{filters}&failed={failed}")).await.len()
            );
        }
        Some(())
    }

    async fn releases(&self) -> Option<()> {
        let filters = format!("&service={}{}", self.service, self.some_of(&["label=zone=a"]));
        let mut first_ms = BTreeMap::new();
        for trace in self.export(&json!({ "since_ms": START_MS, "until_ms": START_MS + 1_000_000 }), &filters).await {
            let at_ms = trace.root().start_ns / MILLISECOND_NS / 1000 * 1000;
            let first = first_ms.entry(trace.spans[2].span.member().label("version")).or_insert(at_ms);
            *first = at_ms.min(*first);
        }
        // The first version ran for only 5 s, which is too short to show that the second did not.
        let within = self.period["since_ms"].as_i64().unwrap() - 999..self.period["until_ms"].as_i64().unwrap();
        let expected = Vec::from_iter(first_ms.into_values().skip(2).filter(|at_ms| within.contains(at_ms)));
        assert_eq!(column(&self.ask("releases", &filters).await?["releases"], "at_ms"), expected, "{filters}");
        Some(())
    }

    async fn jaeger(&self) -> Option<()> {
        let Question { period, service, .. } = self;
        let query = format!(
            "start={}000&end={}000&service={service}&minDuration=280ms&limit=500",
            period["since_ms"], period["until_ms"]
        );
        let found = self.whole(&format!("/api/traces?{query}")).await?;
        let exported = self.export(&self.period, &format!("&service={service}&min_duration=280ms")).await;
        assert_eq!(texts(column(&found["data"], "traceID")), ids(&exported));
        Some(())
    }

    /// Each point is of the whole step of 10 s that it ends.
    async fn monitor(&self) -> Option<()> {
        let [since_ms, until_ms] = ["since_ms", "until_ms"].map(|end| self.period[end].as_i64().unwrap());
        let query = format!("service={}&endTs={until_ms}&lookback={}&step=10000", self.service, until_ms - since_ms);
        let rates = self.whole(&format!("/api/metrics/calls?{query}")).await?;
        let errors = self.whole(&format!("/api/metrics/errors?{query}")).await?;
        let points = |family: &Value| column(&family["metrics"][0]["metricPoints"], "gaugeValue");
        let steps = Vec::from_iter((since_ms / 10_000 * 10_000..until_ms.min(START_MS + 940_000)).step_by(10_000));
        for (index, from_ms) in steps.into_iter().enumerate() {
            let step = json!({ "since_ms": from_ms, "until_ms": from_ms + 10_000 });
            let traces = self.export(&step, &format!("&service={}", self.service)).await;
            let (all, failed) = (traces.len() as f64, traces.iter().filter(|it| it.spans[2].span.failed()).count());
            for (family, expected) in [(&rates, all / 10.0), (&errors, failed as f64 / all)] {
                let shown = points(family)[index]["doubleValue"].as_f64().unwrap();
                assert!((shown - expected).abs() <= 0.02 * expected, "{query}: {shown} for {expected} in step {index}");
            }
        }
        Some(())
    }
}

/// How many answers agreed, and how many said that they are partial.
async fn ask_all(server: &Server, sound: &Server, seed: u64) -> [usize; 2] {
    let mut counts = [0; 2];
    for seed in (0..10).map(|turn| (seed, turn)) {
        let since_ms = START_MS + 710_000 + (lot((seed, "since")) % 200_000) as i64;
        let period =
            json!({ "since_ms": since_ms, "until_ms": since_ms + 3_000 + (lot((seed, "until")) % 150_000) as i64 });
        println!("seed {seed:?}, period {period}");
        let question = Question { server, sound, seed, period, service: SERVICES[lot(seed) as usize % 2] };
        let outcomes = [
            question.searches().await,
            question.overview().await,
            question.hosts().await,
            question.comparison().await,
            question.releases().await,
            question.jaeger().await,
            question.monitor().await,
        ];
        outcomes.into_iter().for_each(|outcome| counts[usize::from(outcome.is_none())] += 1);
    }
    counts
}

#[tokio::test]
async fn reads_agree_with_the_export() {
    for seed in 0..3 {
        let server = Server::with(&drawn_traces(seed), Cluster::default()).await;
        assert_eq!(ask_all(&server, &server, seed).await, [70, 0]);
    }
}

#[tokio::test]
async fn with_some_traces_out_of_reach_reads_agree_or_say_so() {
    for seed in 3..6 {
        let traces = drawn_traces(seed);
        let batches = Vec::from_iter(traces.chunks(190));
        let broken = Server::of(router(&batches, 3 + (lot(seed) % 5) as u32)).await;
        let [whole, partial] = ask_all(&broken, &Server::of(router(&batches, 0)).await, seed).await;
        assert!(whole > 0 && partial > 0, "{whole} whole, {partial} partial");
    }
}
