//! Marks each span's link, each whole trace and each first failure.

use std::collections::BTreeMap;
use std::hash::Hash;

use rayon::prelude::*;
use reqpath_records::{Endpoint, Instance, Kind, Name, SECOND_NS, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::shape::{check_trace, fits};
use crate::tally::Claims;
use crate::{AnswerTrace, Key, Report, Share, Tally};

/// A link is sure if it is rated at least this.
const SURE: f64 = 0.9;
const WINDOW_S: i64 = 5;

/// What the traces said of one span.
#[derive(Clone, Copy, Default)]
struct Said {
    stored: bool,
    is_root: bool,
    /// Its parent, or else what caused its trace.
    link: Option<SpanId>,
    confidence: Option<f64>,
    /// Its trace's first failure and confidence, if it is the root.
    blamed: Option<SpanId>,
    is_blame_sure: bool,
    trace_confidence: Option<f64>,
}

pub struct Scorer<'a> {
    key: &'a Key,
    /// The key has only some of the true traces.
    is_share: bool,
    said: Vec<Said>,
    strangers: FxHashSet<SpanId>,
    /// The spans that were given a child from outside the key.
    invaded: FxHashSet<usize>,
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
    /// By instance and the window's first second.
    sure_links: FxHashMap<(Instance, i64), Share>,
    sure_links_by_service: FxHashMap<Name, Share>,
    /// These two are by true root.
    whole: FxHashMap<usize, bool>,
    causes: FxHashMap<usize, Vec<usize>>,
    /// The spans that were parted from their true child or parent, and those that were given a wrong child.
    lacking: FxHashSet<usize>,
    invaded: FxHashSet<usize>,
    link_claims: Claims,
    sure_failures: FxHashMap<Name, Share>,
}

/// The part of scoring a trace that needs no other trace, and can run on any thread.
pub(crate) struct Checked {
    faults: Vec<&'static str>,
    /// Each span's place in the key.
    places: Vec<Option<usize>>,
}

impl Checked {
    pub fn new(trace: &AnswerTrace, key: &Key, is_share: bool) -> Self {
        let (places, mut faults) = (trace.spans.iter().map(|span| key.place(span.id)).collect(), Vec::new());
        check_trace(trace, key, is_share, &mut |fault, present| faults.extend(present.then_some(fault)));
        Checked { faults, places }
    }
}

impl<'a> Scorer<'a> {
    /// For a key that holds every span.
    pub fn new(key: &'a Key) -> Self {
        let (strangers, invaded, trace_ids, complete, faults) = Default::default();
        let said = vec![Said::default(); key.spans.len()];
        Scorer { key, is_share: false, said, strangers, invaded, trace_ids, complete, faults }
    }

    /// For a key that holds some true traces, each of them whole. It must be given every answer that has one of their
    /// spans. A span from outside the key is no fault, but a trace that holds one is not exact.
    pub fn of_share(key: &'a Key) -> Self {
        Scorer { is_share: true, ..Scorer::new(key) }
    }

    pub fn add(&mut self, trace: &AnswerTrace) {
        self.add_all(&[trace]);
    }

    /// Uses every core.
    pub fn add_all(&mut self, traces: &[&AnswerTrace]) {
        let (key, is_share) = (self.key, self.is_share);
        let check = |&trace: &&AnswerTrace| {
            let mut ids = trace.spans.iter().map(|span| span.id).chain(trace.caused_by);
            (!is_share || ids.any(|id| key.place(id).is_some())).then(|| Checked::new(trace, key, is_share))
        };
        for (trace, checked) in traces.iter().zip(traces.par_iter().map(check).collect::<Vec<_>>()) {
            checked.into_iter().for_each(|checked| self.add_checked(trace, checked));
        }
    }

    pub(crate) fn add_checked(&mut self, trace: &AnswerTrace, Checked { faults, places }: Checked) {
        let mut check = |fault, present| {
            if present {
                *self.faults.entry(fault).or_default() += 1;
            }
        };
        faults.into_iter().for_each(|fault| check(fault, true));
        check("trace id used twice", !self.trace_ids.insert(trace.trace_id.clone()));
        // An answer may bear on several shares, but its root is in one.
        let has_root = trace.spans.iter().zip(&places).any(|(span, place)| span.parent.is_none() && place.is_some());
        if has_root || !self.is_share {
            self.complete.add(trace.is_complete());
        }
        for (span, place) in trace.spans.iter().zip(places) {
            let link = span.parent.or(trace.caused_by);
            let Some(said) = place.map(|place| &mut self.said[place]) else {
                check("span stored twice", !self.strangers.insert(span.id));
                self.invaded.extend(link.and_then(|id| self.key.place(id)));
                continue;
            };
            check("span stored twice", std::mem::replace(&mut said.stored, true));
            said.link = link;
            said.confidence = span.confidence.or(said.confidence);
            if span.parent.is_none() {
                (said.is_root, said.blamed, said.trace_confidence) = (true, trace.first_failure, trace.confidence);
                said.is_blame_sure = trace.first_failure_confidence.is_some_and(|confidence| confidence >= SURE);
            }
        }
    }

    /// Spans of the first `after_s` seconds are left out of accuracy.
    pub fn finish(self, after_s: f64) -> Report {
        let from_ns = self.scored_from_ns(after_s);
        self.tally(from_ns).report()
    }

    /// Spans that began before `from_ns` are left out of accuracy.
    pub fn tally(mut self, from_ns: i64) -> Tally {
        let missing = self.said.iter().filter(|said| !said.stored).count() as u64;
        self.faults.extend((missing > 0).then_some(("span missing", missing)));
        self.mark_all(from_ns, |_| true)
    }

    /// For a sample of the traces, whose key must hold their spans' true ancestors and children. Only their own spans
    /// are marked. A trace is judged whole or exact without its detached parts, unless those are in the sample too.
    pub fn tally_sample(self, from_ns: i64) -> Tally {
        let spans = self.said.iter().filter(|said| said.stored).count();
        Tally { spans, ..self.mark_all(from_ns, |said| said.stored) }
    }

    /// Those that a recorded server answered, and has no record of. All behind such a call is missing too.
    fn calls_that_lack_a_callee(&self) -> Vec<usize> {
        let Key { spans, parents, .. } = self.key;
        let requests = || spans.iter().zip(parents).filter(|(span, _)| span.kind == Kind::Server);
        let served: FxHashSet<Endpoint> = requests().map(|(span, _)| span.local).collect();
        let joined: FxHashSet<usize> = requests().filter_map(|(_, &call)| call).collect();
        let answered = spans.iter().enumerate().filter(|(_, it)| it.kind == Kind::Client && it.error == Some(false));
        let lacking =
            answered.filter(|(place, it)| !it.is_one_sided() && served.contains(&it.peer) && !joined.contains(place));
        lacking.map(|(place, _)| place).collect()
    }

    /// Whether it is a callee's work on a call that had timed out, and heads a trace of its own.
    fn is_served_late(&self, place: usize) -> bool {
        let spans = &self.key.spans;
        let has_failed_caller = self.key.parents[place].is_some_and(|call| spans[call].failed());
        self.said[place].is_root && spans[place].kind == Kind::Server && has_failed_caller
    }

    /// The root of the trace whose confidence answers for this span. That of a call cannot answer for work that came after its timeout.
    fn rated_root(&self, place: usize) -> usize {
        let mut ancestors = std::iter::successors(Some(place), |&place| self.key.parents[place]);
        ancestors.find(|&place| self.is_served_late(place)).unwrap_or(self.key.roots[place])
    }

    fn mark_all(mut self, from_ns: i64, is_sampled: fn(Said) -> bool) -> Tally {
        let mut marks = Marks { invaded: std::mem::take(&mut self.invaded), ..Marks::default() };
        let scored = (0..self.said.len()).filter(|&place| self.key.spans[place].start_ns >= from_ns);
        let busy = Name::new("busy");
        for place in scored.clone() {
            let root = self.key.roots[place];
            if self.key.truth[place].cause && is_sampled(self.said[root]) {
                marks.causes.entry(root).or_default().push(self.call_of(place));
            }
            if is_sampled(self.said[place]) {
                self.mark(place, busy, &mut marks);
            } else if let Some(parent) = self.key.parents[place].filter(|&parent| self.said[parent].stored) {
                let is_lacking = fits(&self.key.spans[place], &self.key.spans[parent]);
                *marks.whole.entry(root).or_insert(true) &= !is_lacking;
                marks.lacking.extend(is_lacking.then_some(parent));
            }
        }
        marks.whole.retain(|&root, _| is_sampled(self.said[root]));
        self.mark_failures(&mut marks);
        let true_roots = |places: &mut dyn Iterator<Item = &usize>| -> FxHashSet<usize> {
            places.map(|&place| self.key.roots[place]).collect()
        };
        let (mut trace_claims, unanswered) = (Claims::default(), self.calls_that_lack_a_callee());
        let (invaded, incomplete) = (true_roots(&mut marks.invaded.iter()), true_roots(&mut unanswered.iter()));
        let is_exact = |root: &usize| marks.whole.get(root) != Some(&false) && !invaded.contains(root);
        let spoiled = marks.lacking.iter().chain(&marks.invaded).chain(&unanswered);
        let spoiled: FxHashSet<usize> = spoiled.map(|&place| self.rated_root(place)).collect();
        for root in scored.filter(|&place| self.key.roots[place] == place || self.is_served_late(place)) {
            let Some(confidence) = self.said[root].trace_confidence else { continue };
            trace_claims.add(confidence, !spoiled.contains(&root));
            if confidence >= SURE {
                add(&mut marks.totals, "sure traces that are exact", !spoiled.contains(&root));
            }
            if self.key.roots[root] == root && self.key.spans[root].kind == Kind::Server {
                let is_whole = is_exact(&root) && !incomplete.contains(&root);
                add(&mut marks.totals, "traces sure and exact", confidence >= SURE && is_whole);
            }
        }
        marks.totals.insert("traces marked complete", self.complete);
        marks.totals.insert("whole traces", marks.whole.values().copied().collect());
        marks.totals.insert("exact traces", marks.whole.keys().map(is_exact).collect());

        let mut shares = named(marks.totals, |name| name.into());
        shares.extend(named(marks.tags, |(tag, busy)| {
            format!("inferred links: {}{tag}", if busy { "busy, " } else { "" })
        }));
        Tally {
            spans: self.said.len(),
            shares,
            busy_instances: named(marks.busy_instances, |it| format!("{}/{}", it.host(), it.name())),
            services: named(marks.services, |service| service.to_string()),
            sure_links: named(marks.sure_links, |(it, second)| format!("{}/{} at {second}", it.host(), it.name())),
            sure_links_by_service: named(marks.sure_links_by_service, |service| service.to_string()),
            sure_failures: named(marks.sure_failures, |service| service.to_string()),
            link_claims: marks.link_claims,
            trace_claims,
            faults: self.faults.into_iter().map(|(fault, count)| (fault.into(), count)).collect(),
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
            marks.link_claims.add(confidence, right);
            add(&mut marks.totals, "links rated sure", confidence >= SURE);
            if confidence >= SURE {
                let second = span.start_ns.div_euclid(WINDOW_S * SECOND_NS) * WINDOW_S;
                add(&mut marks.sure_links, (span.instance, second), right);
                add(&mut marks.sure_links_by_service, span.instance.service(), right);
            }
        }
        if said.link != truth.parent {
            marks.invaded.extend(said.link.and_then(|id| key.place(id)));
        }
        if truth.parent.is_none() && is_call {
            add(&mut marks.totals, "background calls left alone", right);
        }
        let Some(parent) = key.parents[place] else { return };
        *marks.whole.entry(root).or_insert(true) &= right && !needlessly_split;
        if !right || needlessly_split {
            marks.lacking.extend([parent, place]);
        }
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
                if self.said[root].is_blame_sure {
                    let culprit = callee(calls[0]).unwrap_or(spans[calls[0]].instance.service());
                    add(&mut marks.sure_failures, culprit, named.is_some_and(same_service));
                }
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
