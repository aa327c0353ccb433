//! Marks each span's link, each whole trace and each first failure.

use std::collections::BTreeMap;
use std::hash::Hash;

use reqpath_records::{Endpoint, Instance, Kind, Name, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::report::hundredths;
use crate::shape::{check_trace, fits};
use crate::{AnswerTrace, Key, Report, Share};

/// What the traces said of one span.
#[derive(Clone, Copy, Default)]
struct Said {
    stored: bool,
    is_root: bool,
    /// Its parent, or else what caused its trace.
    link: Option<SpanId>,
    confidence: Option<f64>,
    /// Its trace's first failure, if it is the root.
    blamed: Option<SpanId>,
}

pub struct Scorer<'a> {
    key: &'a Key,
    said: Vec<Said>,
    strangers: FxHashSet<SpanId>,
    trace_ids: FxHashSet<String>,
    complete: Share,
    faults: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
struct Marks {
    totals: FxHashMap<&'static str, Share>,
    /// By tag, and whether only links that are also `busy` count.
    tags: FxHashMap<(Name, bool), Share>,
    busy_instances: FxHashMap<Instance, Share>,
    services: FxHashMap<Name, Share>,
    /// By true root.
    whole: FxHashMap<usize, bool>,
    causes: FxHashMap<usize, Vec<usize>>,
    /// For each tenth of confidence, the sum of the confidences and the links.
    bands: [(f64, Share); 10],
}

/// The part of scoring a trace that needs no other trace, and can run on any thread.
pub(crate) struct Checked {
    faults: Vec<&'static str>,
    /// Each span's place in the key.
    places: Vec<Option<usize>>,
}

impl Checked {
    pub fn new(trace: &AnswerTrace, key: &Key) -> Self {
        let (places, mut faults) = (trace.spans.iter().map(|span| key.place(span.id)).collect(), Vec::new());
        check_trace(trace, key, &mut |fault, present| faults.extend(present.then_some(fault)));
        Checked { faults, places }
    }
}

impl<'a> Scorer<'a> {
    pub fn new(key: &'a Key) -> Self {
        let (strangers, trace_ids, complete, faults) = Default::default();
        Scorer { key, said: vec![Said::default(); key.spans.len()], strangers, trace_ids, complete, faults }
    }

    pub fn add(&mut self, trace: &AnswerTrace) {
        self.add_checked(trace, Checked::new(trace, self.key));
    }

    pub(crate) fn add_checked(&mut self, trace: &AnswerTrace, Checked { faults, places }: Checked) {
        let mut check = |fault, present| {
            if present {
                *self.faults.entry(fault).or_default() += 1;
            }
        };
        faults.into_iter().for_each(|fault| check(fault, true));
        check("trace id used twice", !self.trace_ids.insert(trace.trace_id.clone()));
        self.complete.add(trace.is_complete());
        for (span, place) in trace.spans.iter().zip(places) {
            let Some(said) = place.map(|place| &mut self.said[place]) else {
                check("span stored twice", !self.strangers.insert(span.id));
                continue;
            };
            check("span stored twice", std::mem::replace(&mut said.stored, true));
            said.link = span.parent.or(trace.caused_by);
            said.confidence = span.confidence.or(said.confidence);
            if span.parent.is_none() {
                (said.is_root, said.blamed) = (true, trace.first_failure);
            }
        }
    }

    /// Spans of the first `after_s` seconds are left out of accuracy.
    pub fn finish(mut self, after_s: f64) -> Report {
        let missing = self.said.iter().filter(|said| !said.stored).count() as u64;
        self.faults.extend((missing > 0).then_some(("span missing", missing)));
        self.report(after_s, |_| true)
    }

    /// For a sample of the traces, whose key must hold every true trace that shares a span with them.
    /// Only their own spans are marked, so whole traces cannot be judged.
    pub fn finish_sample(self, after_s: f64) -> Report {
        let spans = self.said.iter().filter(|said| said.stored).count();
        let mut report = self.report(after_s, |said| said.stored);
        report.shares.remove("whole traces");
        Report { spans, ..report }
    }

    fn report(self, after_s: f64, is_sampled: fn(Said) -> bool) -> Report {
        let (mut marks, from_ns, busy) = (Marks::default(), self.scored_from_ns(after_s), Name::new("busy"));
        for place in (0..self.said.len()).filter(|&place| self.key.spans[place].start_ns >= from_ns) {
            let root = self.key.roots[place];
            if self.key.truth[place].cause && is_sampled(self.said[root]) {
                marks.causes.entry(root).or_default().push(self.call_of(place));
            }
            if is_sampled(self.said[place]) {
                self.mark(place, busy, &mut marks);
            }
        }
        self.mark_failures(&mut marks);
        marks.totals.insert("traces marked complete", self.complete);
        marks.totals.insert("whole traces", marks.whole.values().copied().collect());

        let mut shares = named(marks.totals, |name| name.into());
        shares.extend(named(marks.tags, |(tag, busy)| {
            format!("inferred links: {}{tag}", if busy { "busy, " } else { "" })
        }));
        let rated: u64 = marks.bands.iter().map(|(_, links)| links.of).sum();
        let distance: f64 = marks.bands.iter().map(|(said, links)| (said - links.hits as f64).abs()).sum();
        Report {
            spans: self.said.len(),
            shares,
            busy_instances: named(marks.busy_instances, |it| format!("{}/{}", it.host(), it.name())),
            services: named(marks.services, |service| service.to_string()),
            calibration_error_percent: (rated > 0).then(|| hundredths(100.0 * distance / rated as f64)),
            faults: self.faults,
        }
    }

    /// The start is that of the thousandth part of the spans, so that a few wild clocks do not move it.
    fn scored_from_ns(&self, after_s: f64) -> i64 {
        if after_s == 0.0 || self.said.is_empty() {
            return i64::MIN;
        }
        let mut starts: Vec<i64> = self.key.spans.iter().map(|span| span.start_ns).collect();
        let (_, start_ns, _) = starts.select_nth_unstable(self.said.len() / 1000);
        (*start_ns as f64 + after_s * 1e9).ceil() as i64
    }

    fn mark(&self, place: usize, busy: Name, marks: &mut Marks) {
        let key = self.key;
        let (span, truth, said, root) = (&key.spans[place], &key.truth[place], self.said[place], key.roots[place]);
        let is_call = span.kind == Kind::Client;
        let needlessly_split = said.is_root && key.parents[place].is_some_and(|parent| fits(span, &key.spans[parent]));
        let right = said.link == truth.parent && !(needlessly_split && is_call);
        if let Some(confidence) = said.confidence.filter(|_| is_call) {
            let (sum, links) = &mut marks.bands[((confidence * 10.0) as usize).min(9)];
            *sum += confidence;
            links.add(right);
        }
        if truth.parent.is_none() && is_call {
            add(&mut marks.totals, "background calls left alone", right);
        }
        if key.parents[place].is_none() {
            return;
        }
        *marks.whole.entry(root).or_insert(true) &= right && !needlessly_split;
        if !is_call {
            return add(&mut marks.totals, "joined links", right);
        }
        add(&mut marks.totals, "inferred links", right);
        add(&mut marks.services, span.instance.service(), right);
        let is_busy = truth.tags.contains(&busy);
        if is_busy {
            add(&mut marks.busy_instances, span.instance, right);
        }
        for &tag in &truth.tags {
            add(&mut marks.tags, (tag, false), right);
            if is_busy && tag != busy {
                add(&mut marks.tags, (tag, true), right);
            }
        }
    }

    /// Both sides of a call go by its client span.
    fn call_of(&self, place: usize) -> usize {
        self.key.parents[place].filter(|_| self.key.spans[place].kind == Kind::Server).unwrap_or(place)
    }

    fn mark_failures(&self, marks: &mut Marks) {
        let spans = &self.key.spans;
        let mut callees = vec![None; spans.len()];
        for (place, span) in spans.iter().enumerate().filter(|(_, span)| span.kind == Kind::Server) {
            callees[self.call_of(place)] = Some(span.instance.service());
        }
        // A callee with no agent is known only by its address.
        let callee = |call: usize| -> Result<Name, Endpoint> { callees[call].ok_or(spans[call].peer) };
        for (&root, calls) in &marks.causes {
            if spans[root].failed() && spans[root].kind == Kind::Server {
                let named = self.said[root].blamed.and_then(|id| self.key.place(id)).map(|place| self.call_of(place));
                let same_service = |named| calls.iter().any(|&call| callee(call) == callee(named));
                add(&mut marks.totals, "first failure: call", named.is_some_and(|named| calls.contains(&named)));
                add(&mut marks.totals, "first failure: service", named.is_some_and(same_service));
            }
        }
    }
}

fn add<K: Hash + Eq>(shares: &mut FxHashMap<K, Share>, key: K, hit: bool) {
    shares.entry(key).or_default().add(hit);
}

fn named<K>(shares: FxHashMap<K, Share>, name: impl Fn(K) -> String) -> BTreeMap<String, Share> {
    let mut table = BTreeMap::<String, Share>::new();
    for (key, share) in shares.into_iter().filter(|(_, share)| share.of > 0) {
        *table.entry(name(key)).or_default() += share;
    }
    table
}
