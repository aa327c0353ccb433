//! Marks the sampled traces against the truth.

use std::collections::BTreeMap;

use reqpath_records::{FINAL_WITHIN_NS, Kind, Name, Span, SpanId};
use reqpath_score::{Key, Scorer, Share, Tally, Truth, fits};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::nodes::Nodes;
use crate::sample::Sample;
use crate::seen::{Claim, Seen};
use crate::timeliness::{Request, Timeliness};
use crate::truth::{Facts, Given};
use crate::unseen::{self, SHIFT_NS_MAX};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// With the faults that only the benchmark can see.
    pub score: Tally,
    pub calls_kept: CallsKept,
    pub timeliness: Timeliness,
}

/// Of the calls that the sample's requests really made and could hold, those that they were given. The scorer marks the
/// calls that are in the sample, and these two shares agree unless calls are left out of all traces.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct CallsKept {
    pub all: Share,
    pub busy: Share,
    /// Of the calls in the sample that their true requests could hold, those that are with them.
    pub from_calls: Share,
}

pub struct Judge<'a> {
    pub sample: &'a Sample,
    /// The spans of other traces that readers were given.
    pub claims: Vec<Claim>,
    pub nodes: &'a Nodes,
    /// No other part made any of the spans.
    pub is_whole_fleet: bool,
    /// The cluster said that all was sealed, and the sample was read to its end.
    pub is_settled: bool,
    /// In true time. What began before is left out of accuracy, completeness and timeliness.
    pub from_ns: i64,
    /// Cluster time minus true time.
    pub cluster_offset_ns: i64,
}

#[derive(Default)]
struct Faults(BTreeMap<Name, u64>);

impl Faults {
    fn count(&mut self, fault: &str, count: u64) {
        if count > 0 {
            *self.0.entry(fault.into()).or_default() += count;
        }
    }

    fn check(&mut self, fault: &str, is_present: bool) {
        self.count(fault, is_present.into());
    }
}

impl Judge<'_> {
    /// `part` is the mesh that was fed, anew.
    pub async fn run(self, part: reqpath_sim::Mesh) -> anyhow::Result<Verdict> {
        let (start_ns, mut faults) = (part.start_ns(), Faults::default());
        let Facts { spans, mut requests, .. } = block_in_place(|| self.check_records(part, &mut faults));
        requests.retain(|request| request.start_ns >= self.from_ns);
        let by_root: FxHashMap<SpanId, &Seen> = self.sample.seen().map(|seen| (seen.root(), seen)).collect();
        let lost = unseen::lost(&requests, &by_root, self.sample, self.nodes, self.cluster_offset_ns).await;
        faults.count("request that is the root of no trace", if self.is_settled { lost.len() as u64 } else { 0 });
        let marked = requests.iter().map(|request| (request, by_root.get(&request.root).copied()));
        let marked = Vec::from_iter(marked.filter(|(request, seen)| seen.is_some() || lost.contains(&request.root)));
        for (request, seen) in marked.iter().filter_map(|&(request, seen)| Some((request, seen?))) {
            self.check_request(request, seen, &mut faults);
        }
        let timeliness = Timeliness::of(&marked, start_ns, self.cluster_offset_ns);
        block_in_place(|| {
            let calls_kept = self.check_links(&spans, &mut faults);
            let mut score = self.score(spans)?;
            score.faults.extend(faults.0);
            Ok(Verdict { score, calls_kept, timeliness })
        })
    }

    fn check_records(&self, part: reqpath_sim::Mesh, faults: &mut Faults) -> Facts {
        let named = self.sample.seen().filter_map(|seen| seen.answer.caused_by);
        let mut given: Given = named.map(|id| (id, None)).collect();
        for &(id, hash) in self.sample.seen().flat_map(|seen| &seen.claims).chain(&self.claims) {
            let earlier = given.insert(id, Some(hash)).flatten();
            faults.check("span that is not as it was recorded", earlier.is_some_and(|earlier| earlier != hash));
        }
        let to_true = |ns| ns - self.cluster_offset_ns;
        let windows = self.sample.windows.iter().map(|it| &it.times_ns);
        let near_ns =
            Vec::from_iter(windows.map(|it| to_true(it.start) - SHIFT_NS_MAX..to_true(it.end) + SHIFT_NS_MAX));
        let facts = Facts::rerun(part, &given, &near_ns);
        faults.count("span that is not as it was recorded", facts.altered);
        if self.is_whole_fleet {
            faults.count("span that no agent sent", given.values().flatten().count() as u64 - facts.recognised);
        }
        facts
    }

    fn check_request(&self, request: &Request, seen: &Seen, faults: &mut Faults) {
        let was_overdue = seen.times.absent_ns.is_some_and(|ns| ns - request.end_ns > FINAL_WITHIN_NS);
        faults.check("complete trace that was not visible within 10 s", was_overdue && seen.answer.is_complete());
        let shift_ns = seen.outline.start_ns.saturating_sub(self.cluster_offset_ns + request.start_ns);
        faults.check("request shown at the wrong time", shift_ns.saturating_abs() > SHIFT_NS_MAX);
    }

    /// Goes through the true links that have an end in the sample.
    fn check_links(&self, spans: &[(Span, Truth)], faults: &mut Faults) -> CallsKept {
        let records: FxHashMap<SpanId, &Span> = spans.iter().map(|(span, _)| (span.id, span)).collect();
        let placed: FxHashMap<SpanId, (Option<SpanId>, &Seen)> = (self.sample.seen())
            .flat_map(|seen| seen.answer.spans.iter().map(move |span| (span.id, (span.parent, seen))))
            .collect();
        let (mut kept, busy, mut lacking) = (CallsKept::default(), Name::new("busy"), FxHashSet::default());
        for (span, truth) in spans.iter().filter(|(span, _)| span.start_ns >= self.from_ns) {
            let place = placed.get(&span.id);
            if let Some((None, seen)) = place.filter(|_| span.failed() && truth.parent.is_none()) {
                faults.check("failed request with no first failure", span.kind == Kind::Server && !seen.outline.failed);
            }
            let Some(parent) = truth.parent.and_then(|id| records.get(&id)) else { continue };
            let (is_linked, could_be) = (place.is_some_and(|place| place.0 == truth.parent), fits(span, parent));
            let parents_trace = placed.get(&parent.id).map(|place| place.1).filter(|_| could_be);
            if span.kind == Kind::Server {
                let is_stray = |it: &&Seen| it.root() == span.id && it.answer.caused_by.is_none();
                let traces = [parents_trace.filter(|_| !is_linked), place.map(|place| place.1).filter(is_stray)];
                lacking
                    .extend(traces.into_iter().flatten().filter(|it| it.answer.is_complete()).map(|it| it.outline.id));
                continue;
            }
            if parents_trace.is_some() {
                kept.all.add(is_linked);
                truth.tags.contains(&busy).then(|| kept.busy.add(is_linked));
            }
            if place.is_some() && could_be {
                kept.from_calls.add(is_linked);
            }
        }
        faults.count("complete trace that lacks a recorded side of a call", lacking.len() as u64);
        kept
    }

    fn score(&self, spans: Vec<(Span, Truth)>) -> anyhow::Result<Tally> {
        let (spans, truth): (_, Vec<_>) = spans.into_iter().unzip();
        let key = Key::new(spans, truth)?;
        let mut scorer = if self.is_whole_fleet { Scorer::new(&key) } else { Scorer::of_share(&key) };
        self.sample.seen().for_each(|seen| scorer.add(&seen.answer));
        let has_all = self.sample.is_everything && self.is_settled;
        Ok(if has_all { scorer.tally(self.from_ns) } else { scorer.tally_sample(self.from_ns) })
    }
}
