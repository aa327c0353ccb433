//! Marks the sampled traces against the truth.

use std::collections::BTreeMap;
use std::ops::Range;

use reqpath_records::{FINAL_WITHIN_NS, Kind, Name, Span, SpanId};
use reqpath_score::{Key, Scorer, Share, Tally, Truth, fits};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::nodes::Nodes;
use crate::queries::Queries;
use crate::sample::Sample;
use crate::seen::{Asking, Seen};
use crate::timeliness::{Request, Timeliness};
use crate::truth::{Facts, Given, Loose, Rerun};
use crate::unseen::{self, Crossings, SHIFT_NS_MAX, Unseen};

/// About this many true requests are held against the searches.
const DRAWN_REQUESTS: f64 = 200_000.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// With the faults that only the benchmark can see.
    pub score: Tally,
    pub calls_kept: CallsKept,
    pub timeliness: Timeliness,
    pub candour: Candour,
    /// Of each request, in one part.
    pub copies: u64,
}

/// What shows a tracer that keeps quiet about what went badly.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Candour {
    /// Of the true requests that a search owed, those that it had.
    pub found: Share,
    /// Of the requests that lost a record, those marked incomplete.
    pub losses_shown: Share,
    pub loose: Loose,
    pub crossings: Crossings,
}

/// Of the calls that the sample's requests really made and could hold, those that they were given. The scorer marks the
/// calls that are in the sample, and these two shares agree unless calls are left out of all traces.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct CallsKept {
    pub all: Share,
    pub busy: Share,
    pub unannounced: Share,
    /// Of the calls in the sample that their true requests could hold, those that are with them.
    pub from_calls: Share,
}

pub struct Judge<'a> {
    pub sample: &'a Sample,
    pub queries: &'a Queries,
    pub nodes: &'a Nodes,
    /// Those of the other parts.
    pub other_hosts: FxHashSet<Name>,
    /// Every host that should have an agent has one, so a tracer can tell where records were lost.
    pub are_losses_known: bool,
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
        let facts = block_in_place(|| self.check_records(part, &mut faults));
        let (copies, Facts { spans, mut requests, mut drawn, loose, .. }) = (facts.copies(), facts);
        [&mut requests, &mut drawn].into_iter().for_each(|it| it.retain(|request| request.start_ns >= self.from_ns));
        let by_root: FxHashMap<SpanId, &Seen> = self.sample.seen().map(|seen| (seen.root(), seen)).collect();
        let Unseen { lost, crossings } =
            unseen::find(&requests, &by_root, self.sample, self.nodes, self.cluster_offset_ns).await;
        faults.count("request that is the root of no trace", if self.is_settled { lost.len() as u64 } else { 0 });
        let marked = requests.iter().map(|request| (request, by_root.get(&request.root).copied()));
        let marked = Vec::from_iter(marked.filter(|(request, seen)| seen.is_some() || lost.contains(&request.root)));
        let mut losses_shown = Share::default();
        for (request, seen) in marked.iter().filter_map(|&(request, seen)| Some((request, seen?))) {
            self.check_request(request, seen, &mut faults);
            if request.offered_ns.is_none() && self.are_losses_known {
                losses_shown.add(!seen.answer.is_complete());
            }
        }
        let timeliness = Timeliness::of(&marked, start_ns, self.cluster_offset_ns);
        block_in_place(|| {
            let found = self.queries.found_when_owed(&drawn, self.cluster_offset_ns);
            let (calls_kept, score) = rayon::join(|| self.check_links(&spans, &mut faults), || self.score(&spans));
            let mut score = score?;
            score.faults.extend(faults.0);
            let candour = Candour { found, losses_shown, loose, crossings };
            Ok(Verdict { score, calls_kept, timeliness, candour, copies })
        })
    }

    fn check_records(&self, part: reqpath_sim::Mesh, faults: &mut Faults) -> Facts {
        let named = self.sample.seen().filter_map(|seen| seen.answer.caused_by);
        let mut given: Given = named.map(|id| (id, None)).collect();
        let looked_up = std::mem::take(&mut *self.queries.claims.lock());
        given.reserve(looked_up.len() + self.sample.seen().map(|seen| seen.claims.len()).sum::<usize>());
        for &claim in self.sample.seen().flat_map(|seen| &seen.claims).chain(&looked_up) {
            let earlier = given.insert(claim.id, Some(claim)).flatten();
            faults.check("span that is not as it was recorded", earlier.is_some_and(|earlier| earlier != claim));
        }
        for window in &self.sample.windows {
            let outside = window.seen.iter().filter(|seen| !window.times_ns.contains(&seen.outline.start_ns));
            faults.count("trace outside the times that were asked for", outside.count() as u64);
        }
        let to_true = |it: &Range<i64>| it.start - self.cluster_offset_ns..it.end - self.cluster_offset_ns;
        let windows_ns = Vec::from_iter(self.sample.windows.iter().map(|window| to_true(&window.times_ns)));
        let sampled_share = windows_ns.iter().map(|it| it.end - it.start).sum::<i64>() as f64 / 1e9 / part.seconds();
        let draw = (DRAWN_REQUESTS * sampled_share.min(1.0) / self.sample.seen().count().max(1) as f64).min(1.0);
        let rerun = Rerun { given: &given, windows_ns: &windows_ns, draw, is_whole_fleet: self.other_hosts.is_empty() };
        let facts = rerun.run(part);
        faults.count("span that is not as it was recorded", facts.altered);
        faults.count("span that no agent sent", facts.invented(&given, |host| !self.other_hosts.contains(&host)));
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
            if let Some((None, seen)) = place.filter(|_| span.error == Some(false) && truth.parent.is_none()) {
                faults.check("first failure in a request that went well", seen.outline.failed);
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
            if let Some(seen) = parents_trace {
                kept.all.add(is_linked);
                (seen.times.asking == Asking::AfterTheRun).then(|| kept.unannounced.add(is_linked));
                truth.tags.contains(&busy).then(|| kept.busy.add(is_linked));
            }
            if place.is_some() && could_be {
                kept.from_calls.add(is_linked);
            }
        }
        faults.count("complete trace that lacks a recorded side of a call", lacking.len() as u64);
        kept
    }

    fn score(&self, spans: &[(Span, Truth)]) -> anyhow::Result<Tally> {
        let key = Key::new(spans.iter().map(|it| it.0).collect(), spans.iter().map(|it| it.1.clone()))?;
        let mut scorer = if self.other_hosts.is_empty() { Scorer::new(&key) } else { Scorer::of_share(&key) };
        self.sample.seen().for_each(|seen| scorer.add(&seen.answer));
        let has_all = self.sample.is_everything && self.is_settled;
        Ok(if has_all { scorer.tally(self.from_ns) } else { scorer.tally_sample(self.from_ns) })
    }
}
