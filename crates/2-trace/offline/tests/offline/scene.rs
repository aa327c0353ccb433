//! Writes call records by hand. Host `n` is named `hn` and has the address 10.0.0.`n`; those from 100 have no agent.

use std::net::IpAddr;
use std::path::Path;

use reqpath_offline::{Options, Recording, Summary, reconstruct};
use reqpath_records::files;
use reqpath_records::{Endpoint, Instance, Kind, MILLISECOND_NS, Record, SECOND_NS, Span, SpanId, Trace, TraceLine};
use reqpath_score::{AnswerTrace, Key, Scorer, Truth};

pub const START_NS: i64 = 1_700_000_000 * SECOND_NS;
pub const USER: u8 = 250;
const ONE_WAY_NS: i64 = 100_000;

#[derive(Default)]
pub struct Scene {
    pub records: Vec<Record>,
    calls: u32,
}

#[derive(Clone, Copy)]
pub struct Sides {
    pub client: SpanId,
    pub server: SpanId,
}

pub struct Outcome {
    pub traces: Vec<Trace>,
    pub summary: Summary,
}

pub fn address(host: u8) -> IpAddr {
    IpAddr::from([10, 0, 0, host])
}

pub fn at_ms(time_ms: i64) -> i64 {
    START_NS + time_ms * MILLISECOND_NS
}

impl Scene {
    pub fn call(&mut self, caller: u8, callee: u8, from_ms: i64, until_ms: i64) -> Sides {
        self.calls += 1;
        let ends = [Endpoint::new(address(caller), self.calls as u16), Endpoint::new(address(callee), 80)];
        let ids = [0, 1].map(|side| SpanId(2 * u64::from(self.calls) + side));
        for (side, host, kind) in [(0, caller, Kind::Client), (1, callee, Kind::Server)] {
            let span = Span {
                id: ids[side],
                ordinal: 0,
                instance: Instance::named(&format!("h{host}"), &format!("service-{host}"), "main"),
                kind,
                method: format!("GET /{callee}").as_str().into(),
                start_ns: at_ms(from_ms) + side as i64 * ONE_WAY_NS,
                end_ns: Some(at_ms(until_ms) - side as i64 * ONE_WAY_NS),
                local: ends[side],
                peer: ends[1 - side],
                seq: self.calls.wrapping_mul(2_654_435_761),
                status: 200,
                error: Some(false),
                opaque: false,
                req_bytes: 0,
                resp_bytes: 0,
                thread: 0,
                end_thread: 0,
                shares: None,
                facts: Default::default(),
            };
            self.records.extend((host < 100).then_some(Record::of(span)));
        }
        Sides { client: ids[0], server: ids[1] }
    }

    /// Five times a second, a user calls host 1, which calls each of `callees` in turn for 3 ms.
    pub fn traffic(seconds: i64, callees: &[u8]) -> Self {
        let mut scene = Scene::default();
        for from_ms in (0..1000 * seconds).step_by(200) {
            scene.call(USER, 1, from_ms, from_ms + 1 + 4 * callees.len() as i64);
            for (turn, &callee) in (0..).zip(callees) {
                scene.call(1, callee, from_ms + 1 + 4 * turn, from_ms + 4 + 4 * turn);
            }
        }
        scene
    }

    pub fn record(&mut self, id: SpanId) -> &mut Record {
        self.records.iter_mut().find(|record| record.span.id == id).unwrap()
    }

    pub fn on_host(&mut self, host: &str) -> impl Iterator<Item = &mut Record> {
        self.records.iter_mut().filter(move |record| record.span.instance.host().as_str() == host)
    }

    pub fn shift_clock(&mut self, host: &str, from_ms: i64, by_ms: i64) {
        let shift = |time_ns: i64| if time_ns >= at_ms(from_ms) { time_ns + by_ms * MILLISECOND_NS } else { time_ns };
        for Record { span, .. } in self.on_host(host) {
            (span.start_ns, span.end_ns) = (shift(span.start_ns), span.end_ns.map(shift));
        }
    }

    pub fn recording(&self) -> Recording {
        Recording::from_records(Path::new("scene"), self.records.iter().copied()).unwrap()
    }

    /// As a cluster would have seen it. Fails if the traces break any structural promise.
    pub fn reconstruct(&self) -> Outcome {
        let out = tempfile::NamedTempFile::new().unwrap();
        let summary = reconstruct(&self.recording(), Options { live: true, ..Options::default() }, out.path()).unwrap();
        let lines = files::read_lines::<TraceLine>(out.path()).unwrap();
        let traces: Vec<Trace> = lines.map(|line| line.unwrap().1.try_into().unwrap()).collect();

        let no_truth = |record: &Record| Truth { id: record.span.id, parent: None, cause: false, tags: Vec::new() };
        let key = Key::new(self.records.iter().map(|it| it.span).collect(), self.records.iter().map(no_truth)).unwrap();
        let mut scorer = Scorer::new(&key);
        traces.iter().for_each(|trace| scorer.add(&AnswerTrace::from(trace)));
        assert_eq!(scorer.finish(0.0).faults, Default::default());
        Outcome { traces, summary }
    }
}

impl Outcome {
    pub fn trace_of(&self, id: SpanId) -> &Trace {
        self.traces.iter().find(|trace| trace.spans.iter().any(|placed| placed.span.id == id)).unwrap()
    }

    pub fn assert_all_complete(&self, traces: usize, spans: usize) {
        let odd = self.traces.iter().find(|trace| !trace.is_complete() || trace.spans.len() != spans);
        assert_eq!((self.traces.len(), odd), (traces, None));
    }
}
