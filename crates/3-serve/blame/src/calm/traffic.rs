//! Whether requests, or work that no request waits for, have gone.

use reqpath_records::Name;
use reqpath_store::figures::Figures;

use super::{Comparison, END_SECONDS_MIN, Sign};
use crate::Steps;
use crate::change::{Change, Contrast, Measure, quantile};
use crate::evidence::Edge;
use crate::flow::{FAILED, Track};
use crate::scale::*;

/// A stretch of time beside failed handshakes must be this long to speak against them.
const STRETCH_SECONDS_MIN: f64 = 20.0;

impl Comparison<'_> {
    /// The spans that went well, for each second.
    pub(super) fn served(&self, track: &Track) -> Change {
        track.per(Figures::well, &self.timeline.seconds).change(self.contrast)
    }

    /// Traffic has its day and night, so against another hour more must have gone.
    pub(super) fn gone_share(&self) -> f64 {
        if self.is_distant() { 1.0 - SLIGHT } else { MOST }
    }

    /// The share that is left, if nearly all have gone. It goes by a quiet earlier step, so a burst that has passed is no loss.
    pub(super) fn fewer(&self, counts: &[f64]) -> Option<f64> {
        let (measure, Contrast { hot, calm }) = (Measure::of(counts, &self.timeline.seconds), self.contrast);
        let quiet = quantile(calm.iter().map(|step| measure.at(step).rate()), SOME)?;
        let (now, is_clear) = (measure.over(hot), measure.change(self.contrast).fell(self.gone_share(), CLEAR));
        let is_long_enough = now.exposure >= END_SECONDS_MIN && quiet * now.exposure >= PLENTY;
        Some(now.rate() / quiet).filter(|&left| is_clear && is_long_enough && left <= 1.0 - self.gone_share())
    }

    /// A consumer or a producer whose queue cannot be read shows only in the calls that it makes for no request.
    pub(super) fn background(&self) -> Option<Sign> {
        let mut callers = self.evidence.edges.chunk_by(|a, b| a.caller == b.caller).filter(|_| !self.is_distant());
        callers.find_map(|edges| {
            let (service, is_front) = (edges[0].caller, self.evidence.fronts().contains(&edges[0].caller));
            let work = |edge: &Edge| {
                let calls = Track::sum(edge.flow.work().map(|it| &**it).chain([&*edge.marks]));
                let is_apart = is_front || calls.total(|it| it.in_requests) < HALF * calls.total(|it| it.spans);
                if is_apart { calls } else { Track::default() }
            };
            let tracks = Vec::from_iter(edges.iter().map(work));
            let failing = edges.iter().zip(&tracks).find_map(|(edge, track)| {
                let change = track.troubles(&FAILED).change(self.contrast);
                (change.now.amount >= MANY && change.now.rate() >= HALF && change.rose(DOUBLED, LIKELY))
                    .then(|| Sign::BackgroundFails { service, callee: edge.callee, share: change.now.rate() })
            });
            let done = Vec::from_iter(Track::sum(&tracks).steps().iter().map(Figures::well));
            failing.or_else(|| Some(Sign::Idle { service, share_left: self.fewer(&done)? }))
        })
    }

    /// Whether users are lost because their handshakes fail. Those of scanners and health checks fail too, and traffic dips for
    /// harmless reasons, so the two are taken for one unless their times tell them apart.
    pub(super) fn shut_out(&self) -> Option<Sign> {
        let per_second = |counts: &[f64]| Measure::of(counts, &self.timeline.seconds);
        self.evidence.handshakes.iter().find_map(|(&service, marks): (&Name, _)| {
            let (marks, requests) = (per_second(marks), per_second(&self.evidence.served.get(&service)?.counts()));
            let (failed, left) = (marks.change(self.contrast), requests.change(self.contrast));
            let coincide = failed.now.amount >= SEVERAL && failed.rose(DOUBLED, LIKELY) && left.fell(TENTH, CLEAR);
            (coincide && self.evidence.has_entries(service) && !self.are_apart(&marks, &requests))
                .then(|| Sign::ShutOut { service, share_left: left.factor() })
        })
    }

    /// Whether requests were missing before the marks, or long after them. Marks may well come first, since users on old
    /// connections are served until those close. And a client that backs off waits for less time than it has tried.
    fn are_apart(&self, marks: &Measure, requests: &Measure) -> bool {
        let (timeline, recent) = (self.timeline, self.timeline.recent());
        let Some(Contrast { hot: marked, .. }) = marks.spell(timeline, DOUBLED) else { return false };
        let end_of = |steps: Steps| {
            let mut ends = steps.iter().rev().map(|first| steps - steps.before(first));
            ends.find(|&end| timeline.length(end) >= STRETCH_SECONDS_MIN)
        };
        let earlier = marked.first().and_then(|first| end_of(recent.before(first)));
        let later = marked
            .last()
            .map(|last| recent.after(last))
            .filter(|&it| timeline.length(it) >= MOST * timeline.length(marked));
        let fell = |hot, calm, deviations| requests.change(Contrast { hot, calm }).fell(TENTH, deviations);
        let mut beside = earlier.into_iter().chain(later.and_then(end_of));
        beside.any(|steps| fell(steps, self.contrast.calm - steps, LIKELY) && !fell(marked, steps, HINT))
    }
}
