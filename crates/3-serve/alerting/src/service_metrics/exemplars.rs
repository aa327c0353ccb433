//! Recent traces that stand for series. They are looked up for each scrape, since roll-ups keep none for a span.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use reqpath_api::reading::{Sources, Unread};
use reqpath_records::{Kind, MILLISECOND_NS, SECOND_NS, Trace, TraceId};
use reqpath_store::Filter;
use tokio::time::timeout;

use super::counters::{Key, bucket_of};

const REACH_NS: i64 = 60 * SECOND_NS;
/// The newest failed traces are taken, and the newest that took at least each of these.
const DURATIONS_MS: [i64; 4] = [0, 250, 1_000, 4_000];
const TRACES_MAX: usize = 40;
/// The counts do not wait longer for them.
const FOUND_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Exemplars(HashMap<Key, Vec<(Slot, Exemplar)>>);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Slot {
    Calls {
        failed: bool,
    },
    Latency {
        bucket: usize,
    },
    /// Of an edge.
    Failures,
}

#[derive(Clone, Copy)]
pub(super) struct Exemplar {
    pub trace: TraceId,
    pub value: f64,
    pub time_ns: i64,
}

impl Exemplars {
    pub async fn find(sources: &Sources) -> Self {
        let recent = Filter { from_ns: Some(reqpath_api::wall_ns() - REACH_NS), ..Filter::default() };
        let slower = |ms: i64| Filter { duration_ns_min: (ms > 0).then_some(ms * MILLISECOND_NS), ..recent.clone() };
        let filters = DURATIONS_MS.map(slower).into_iter().chain([Filter { failed: Some(true), ..recent.clone() }]);
        let unread = Unread::default();
        let samples =
            join_all(filters.map(|filter| timeout(FOUND_WITHIN, sources.traces.sample(filter, TRACES_MAX, &unread))))
                .await;
        let mut exemplars = Exemplars::default();
        samples.into_iter().flatten().flatten().flatten().for_each(|trace| exemplars.add(&trace));
        exemplars
    }

    fn add(&mut self, trace: &Trace) {
        for placed in &trace.spans {
            let (span, service) = (&placed.span, placed.span.instance.service().to_string());
            let one = Exemplar { trace: trace.id, value: 1.0, time_ns: placed.last_ns() };
            let call = placed.parent.map(|parent| &trace.spans[parent as usize].span);
            if let Some(call) = call.filter(|call| call.kind == Kind::Client && call.failed()) {
                self.offer((call.instance.service().to_string(), service.clone(), false), Slot::Failures, one);
            }
            let key = (service, span.method.to_string(), span.kind == Kind::Client);
            if let Some(duration_us) = placed.end_ns.map(|end_ns| end_ns.saturating_sub(placed.start_ns) / 1000) {
                let slot = Slot::Latency { bucket: bucket_of(duration_us.max(1).ilog2() as usize) };
                self.offer(key.clone(), slot, Exemplar { value: duration_us as f64 / 1e6, ..one });
            }
            self.offer(key, Slot::Calls { failed: span.failed() }, one);
        }
    }

    /// The newest stays.
    fn offer(&mut self, key: Key, slot: Slot, exemplar: Exemplar) {
        let slots = self.0.entry(key).or_default();
        match slots.iter_mut().find(|(known, _)| *known == slot) {
            Some((_, known)) if known.time_ns < exemplar.time_ns => *known = exemplar,
            Some(_) => {}
            None => slots.push((slot, exemplar)),
        }
    }

    pub fn get(&self, key: &Key, slot: Slot) -> Option<Exemplar> {
        self.0.get(key)?.iter().find(|(known, _)| *known == slot).map(|&(_, exemplar)| exemplar)
    }
}
