//! Marks the sampled traces against the truth.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use reqpath_records::{FINAL_WITHIN_NS, Kind, Name, Span, SpanId};
use reqpath_score::{Key, Scorer, Share, Tally, fits};
use reqpath_sim::{HostClock, Mesh};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::estimate::Estimate;
use crate::hunt::{Absent, Found, Hunts, Role, hunt};
use crate::map::Edges;
use crate::nodes::Nodes;

use crate::sample::Sample;
use crate::seen::{Claim, Seen};
use crate::timeliness::{Request, SHIFT_NS_MAX, Timeliness};
use crate::truth::{Facts, Given, Rerun};

const EXAMPLES_MAX: u64 = 3;

/// Of the unannounced sample, but for `timeliness` and what says otherwise. Faults are of both.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// With the faults that only the benchmark can see.
    pub score: Tally,
    pub timeliness: Timeliness,
    pub(crate) marks: Marks,
    pub(crate) watched_score: Tally,
    pub(crate) watched_marks: Marks,
    pub(crate) hunts: Hunts,
    pub(crate) edges: Edges,
    /// Of the first few faults of each kind.
    pub(crate) examples: Vec<String>,
    /// Of each request, in one part.
    pub(crate) copies: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Marks {
    /// Of the calls that the sample's requests really made and could hold, those that they were given. The scorer marks
    /// the calls that are in the sample, so it cannot see one that is in no trace.
    pub calls: Estimate,
    pub busy_calls: Estimate,
    /// Of the requests that are owed a complete trace, those that have one.
    pub complete: Share,
    /// Of the requests that lost a record, those marked incomplete.
    pub losses_shown: Share,
    /// Calls of complete traces that came late, as traces of their own: those that were met, and how many they stand for.
    pub late_calls_met: u64,
    pub late_calls: f64,
}

pub struct Judge<'a> {
    pub watched: &'a Sample,
    pub unannounced: &'a Sample,
    /// The spans of the hits that were looked up.
    pub looked_up: Vec<Claim>,
    pub nodes: &'a Nodes,
    /// Of the whole fleet.
    pub clocks: FxHashMap<Name, HostClock>,
    /// Those whose truth this part does not have.
    pub other_hosts: FxHashSet<Name>,
    /// Every host that should have an agent has one, so a tracer can tell where records were lost.
    pub are_losses_known: bool,
    /// The cluster said that all was sealed, and the samples were read to their ends.
    pub is_settled: bool,
    /// In true time. What began before is left out of accuracy, completeness and timeliness.
    pub from_ns: i64,
    /// Cluster time minus true time.
    pub cluster_offset_ns: i64,
}

#[derive(Default)]
struct Faults {
    counts: BTreeMap<Name, u64>,
    examples: Vec<String>,
}

impl Faults {
    fn count(&mut self, fault: &str, count: u64) {
        if count > 0 {
            *self.counts.entry(fault.into()).or_default() += count;
        }
    }

    fn add(&mut self, fault: &str, example: impl fmt::Debug) {
        self.count(fault, 1);
        if self.counts[&fault.into()] <= EXAMPLES_MAX {
            self.examples.push(format!("{fault}: {example:?}"));
        }
    }

    fn check(&mut self, fault: &str, is_present: bool, example: impl fmt::Debug) {
        is_present.then(|| self.add(fault, example));
    }
}

/// What one sample comes to.
#[derive(Default)]
struct Marked {
    marks: Marks,
    edges: Edges,
    faults: Faults,
}

impl Judge<'_> {
    /// `part` is the mesh that was fed, anew.
    pub async fn run(self, part: Mesh) -> anyhow::Result<Verdict> {
        let (start_ns, mut faults, pieces) = (part.start_ns(), Faults::default(), part.split());
        let facts = block_in_place(|| self.check_records(pieces, &mut faults));
        let (copies, Facts { spans, truth, mut requests, mut absent, .. }) = (facts.copies(), facts);
        requests.retain(|request| request.start_ns >= self.from_ns);
        absent.retain(|_| self.is_settled);
        let timed = absent.into_iter().map(|it| (it, self.cluster_time_ns(&it.span)));
        let hunting = tokio::spawn(hunt(self.nodes.clone(), timed.collect()));
        let key = block_in_place(|| Key::new(spans, truth))?;
        let (mut watched_score, mut score) =
            block_in_place(|| rayon::join(|| self.score(self.watched, &key), || self.score(self.unannounced, &key)));
        let (hunts, hunted) = hunting.await?.unwrap_or_else(|cause| {
            faults.add("export that got no answer after the run", cause.to_string());
            Default::default()
        });
        hunted.iter().for_each(|(absent, found)| faults.check("span that is in no trace", found.is_none(), absent));
        let mark = |sample| self.mark(sample, &key, &requests, hunts, &hunted);
        let (watched, unannounced) = block_in_place(|| rayon::join(|| mark(self.watched), || mark(self.unannounced)));
        let examples = [faults.examples, watched.faults.examples, unannounced.faults.examples].concat();
        let counts = [
            faults.counts,
            watched.faults.counts,
            unannounced.faults.counts,
            std::mem::take(&mut watched_score.faults),
        ];
        // The samples may overlap, so a fault is counted where it is commonest.
        for (fault, count) in counts.into_iter().flatten() {
            score.faults.entry(fault).and_modify(|most| *most = count.max(*most)).or_insert(count);
        }
        let (timeliness, watched_marks) = (self.time(&requests, start_ns), watched.marks);
        let Marked { marks, edges, .. } = unannounced;
        Ok(Verdict { score, timeliness, marks, watched_score, watched_marks, hunts, edges, examples, copies })
    }

    /// Of its start.
    fn cluster_time_ns(&self, span: &Span) -> i64 {
        let error_ns = self.clocks[&span.instance.host()].at(span.start_ns) - span.start_ns;
        span.start_ns - error_ns + self.cluster_offset_ns
    }

    fn check_records(&self, pieces: Vec<Mesh>, faults: &mut Faults) -> Facts {
        let seen = self.watched.seen().chain(self.unannounced.seen());
        let mut given: Given = seen.clone().filter_map(|seen| Some((seen.answer.caused_by?, None))).collect();
        given.reserve(self.looked_up.len() + seen.clone().map(|seen| seen.claims.len()).sum::<usize>());
        for &claim in seen.flat_map(|seen| &seen.claims).chain(&self.looked_up) {
            let earlier = given.insert(claim.id, Some(claim)).flatten();
            faults.check("span that is not as it was recorded", earlier.is_some_and(|earlier| earlier != claim), claim);
        }
        let windows = [self.watched, self.unannounced].map(|sample| &sample.windows);
        for window in windows.into_iter().flatten() {
            let outside = window.seen.iter().filter(|seen| !window.times_ns.contains(&seen.outline.hit.start_ns()));
            faults.count("trace outside the times that were asked for", outside.count() as u64);
        }
        let to_true = |it: &Range<i64>| it.start - self.cluster_offset_ns..it.end - self.cluster_offset_ns;
        let windows_ns = windows.map(|windows| Vec::from_iter(windows.iter().map(|it| to_true(&it.times_ns))));
        let rerun = Rerun::new(given, move |time_ns| {
            let holds = |all: &Vec<Range<i64>>| {
                all.get(all.partition_point(|it| it.end <= time_ns)).is_some_and(|next| next.start <= time_ns)
            };
            windows_ns.iter().any(holds)
        });
        let facts = rerun.run(pieces);
        faults.count("span that is not as it was recorded", facts.altered);
        let said_to_be_own = rerun.given.values().flatten().filter(|claim| !self.other_hosts.contains(&claim.host));
        faults.count("span that no agent sent", (said_to_be_own.count() as u64).saturating_sub(facts.sent));
        facts
    }

    /// Once all is sealed, a request that its window lacks was shown beside it, or else the census and the hunts fail.
    fn time(&self, requests: &[Request], start_ns: i64) -> Timeliness {
        let by_root: FxHashMap<SpanId, &Seen> = self.watched.seen().map(|seen| (seen.root(), seen)).collect();
        let is_missed = |it: &Request| !self.is_settled && self.watched.covers(it.start_ns + self.cluster_offset_ns);
        let marked = requests.iter().map(|request| (request, by_root.get(&request.root).copied()));
        let marked = Vec::from_iter(marked.filter(|(request, seen)| seen.is_some() || is_missed(request)));
        Timeliness::of(&marked, start_ns, self.cluster_offset_ns)
    }

    fn mark(
        &self,
        sample: &Sample,
        key: &Key,
        requests: &[Request],
        hunts: Hunts,
        hunted: &[(Absent, Option<Found>)],
    ) -> Marked {
        let mut placed = vec![None; key.spans.len()];
        for (seen, span) in sample.seen().flat_map(|seen| seen.answer.spans.iter().map(move |span| (seen, span))) {
            key.place(span.id).into_iter().for_each(|place| placed[place] = Some((span.parent, seen)));
        }
        let mut marked = self.mark_links(sample, key, &placed);
        for (absent, found) in hunted.iter().filter_map(|&(absent, found)| Some((absent, found?))) {
            marked.faults.check("trace that its window's export left out", sample.covers(found.hit.start_ns()), found);
            let parents_trace = absent.parent.and_then(|id| placed[key.place(id)?]).map(|(_, seen)| seen);
            let came_late = absent.role == Role::Call && found.is_late && found.hit.root() == absent.span.id;
            if came_late && parents_trace.is_some_and(|seen| seen.answer.is_complete()) {
                marked.marks.late_calls_met += 1;
                marked.marks.late_calls += hunts.absent as f64 / hunts.found.of as f64;
            }
        }
        for request in requests {
            let Some((None, seen)) = key.place(request.root).and_then(|place| placed[place]) else { continue };
            let (is_complete, hit) = (seen.answer.is_complete(), &seen.outline.hit);
            let was_overdue = seen.times.absent_ns.is_some_and(|ns| ns - request.end_ns > FINAL_WITHIN_NS);
            marked.faults.check(
                "complete trace that was not visible within 10 s",
                was_overdue && is_complete,
                (hit, seen.times),
            );
            let shift_ns = hit.start_ns().saturating_sub(self.cluster_offset_ns + request.start_ns);
            marked.faults.check(
                "request shown at the wrong time",
                shift_ns.saturating_abs() > SHIFT_NS_MAX,
                (hit, request),
            );
            request.is_owed().then(|| marked.marks.complete.add(is_complete));
            (request.offered_ns.is_none() && self.are_losses_known)
                .then(|| marked.marks.losses_shown.add(!is_complete));
        }
        marked
    }

    /// Goes through the true links that have an end in the sample. `placed` has each span's given parent and trace.
    fn mark_links(&self, sample: &Sample, key: &Key, placed: &[Option<(Option<SpanId>, &Seen)>]) -> Marked {
        let (mut faults, busy, mut lacking) = (Faults::default(), Name::new("busy"), FxHashSet::default());
        let (mut calls, mut edges) = (vec![[Share::default(); 2]; sample.windows.len()], FxHashMap::default());
        let mut late_calls_met = 0;
        for number in (0..placed.len()).filter(|&number| key.spans[number].start_ns >= self.from_ns) {
            let (span, truth, place) = (&key.spans[number], &key.truth[number], placed[number]);
            if let Some((None, seen)) = place.filter(|_| truth.parent.is_none()) {
                let (is_request, blames) = (span.kind == Kind::Server, seen.answer.first_failure.is_some());
                faults.check(
                    "failed request with no first failure",
                    span.failed() && is_request && !blames,
                    seen.outline.hit,
                );
                faults.check(
                    "first failure in a request that went well",
                    span.error == Some(false) && blames,
                    seen.outline.hit,
                );
            }
            let Some(parents_place) = key.parents[number] else { continue };
            let (parent, is_linked) = (&key.spans[parents_place], place.is_some_and(|place| place.0 == truth.parent));
            let parents_trace = placed[parents_place].map(|place| place.1).filter(|_| fits(span, parent));
            if span.kind == Kind::Server {
                let is_stray = |it: &&Seen| it.root() == span.id && it.answer.caused_by.is_none();
                let traces = [parents_trace.filter(|_| !is_linked), place.map(|place| place.1).filter(is_stray)];
                let complete = traces.into_iter().flatten().filter(|it| it.answer.is_complete());
                for id in complete.map(|it| it.outline.hit.id).filter(|&id| lacking.insert(id)) {
                    faults.add("complete trace that lacks a recorded side of a call", (id, parent, span));
                }
                is_linked.then(|| *edges.entry((parent.instance.service(), span.instance.service())).or_default() += 1);
            } else if let Some(window) = parents_trace.and_then(|seen| sample.number_at(seen.outline.hit.start_ns())) {
                calls[window][0].add(is_linked);
                let came_late = place.is_some_and(|(parent, seen)| parent.is_none() && seen.is_late);
                late_calls_met += u64::from(came_late && parents_trace.is_some_and(|seen| seen.answer.is_complete()));
                truth.tags.contains(&busy).then(|| calls[window][1].add(is_linked));
            }
        }

        let [calls, busy_calls] = [0, 1].map(|which| Estimate::of(calls.iter().map(|window| window[which])));
        let edges = edges.into_iter().map(|((caller, callee), calls)| (caller, callee, calls)).collect();
        Marked {
            marks: Marks { calls, busy_calls, late_calls_met, late_calls: late_calls_met as f64, ..Marks::default() },
            edges,
            faults,
        }
    }

    fn score(&self, sample: &Sample, key: &Key) -> Tally {
        let mut scorer = if self.other_hosts.is_empty() { Scorer::new(key) } else { Scorer::of_share(key) };
        scorer.add_all(&Vec::from_iter(sample.seen().map(|seen| &seen.answer)));
        let has_all = sample.is_everything && self.is_settled;
        if has_all { scorer.tally(self.from_ns) } else { scorer.tally_sample(self.from_ns) }
    }
}

impl std::ops::AddAssign for Verdict {
    fn add_assign(&mut self, other: Self) {
        self.score += other.score;
        self.timeliness += other.timeliness;
        self.marks += other.marks;
        self.watched_score += other.watched_score;
        self.watched_marks += other.watched_marks;
        self.hunts += other.hunts;
        self.edges.extend(other.edges);
        self.examples.extend(other.examples);
        self.copies = self.copies.max(other.copies);
    }
}
