//! Calls that are no longer made. A closed channel, an open breaker or a balancer stops calling a callee that has broken, but
//! so does a service that fails before it calls. So they explain nothing without a sign from the callee's side.

use reqpath_records::{MILLISECOND_NS, Trouble};

use super::leads::FAILING;
use super::waiting::stall_ns;
use super::{Complaint, Inquiry, Lead};
use crate::change::{Change, Contrast, Measure};
use crate::evidence::Edge;
use crate::flow::{FAILED, Flow, Series, Track, UNANSWERED};
use crate::purpose::{is_connect, is_handshake, is_probe};
use crate::scale::*;
use crate::{Culprit, Doubt, Fault, Steps};

/// Calls that take less open no breaker.
const TRIPPING_NS: f64 = 100.0 * MILLISECOND_NS as f64;
/// Nor do failures of a smaller share of the calls. Most breakers open at half.
const TRIPPING_SHARE: f64 = 0.3;
/// Common breakers stay open for up to this long.
const OPEN_SECONDS_MAX: f64 = 60.0;

impl<'a> Inquiry<'a> {
    pub(super) fn missing_calls(&self, accused: &Culprit, edge: &'a Edge, complaint: Complaint) -> Option<Lead<'a>> {
        let calls = self.calls(edge);
        let Complaint::Failures(failures) = complaint else {
            // Requests that wait for a connection have not ended, so the calls that they would make are missed by time.
            // However briefly the callee was down, they leave a queue behind.
            let is_broken = |lead: &Lead| {
                let is_harmless = lead.fault == Fault::Errors && self.failures_were_borne(calls);
                lead.fault != Fault::Hangs && self.since_onset().extra(calls, &FAILED) >= FEW && !is_harmless
            };
            let last_calls = || self.way_of_failing(edge).filter(|lead| is_broken(lead) && self.has_stopped(edge));
            let lead = self.shut_connections(edge).or_else(last_calls)?;
            let is_confirmed = self.refused_calls(edge) >= FEW && self.refusals_at(edge) > 0.0;
            let (pace, failed) = (self.pace(calls), calls.troubles(&FAILED));
            // But nothing queues for an instance that requests keep going around.
            let is_avoided = calls.are_got_past(self.contrast.hot)
                && self.contrast.since_onset().hot.filter(|step| failed.at(step).rate() >= RARE).has_neighbours();
            let share =
                (pace.loss() / pace.expected().max(1.0)).max(if is_confirmed && !is_avoided { HALF } else { 0.0 });
            return (share > 0.0).then_some(Lead { strength: FAILING * share, ..lead });
        };
        let load = self.load_of(edge.caller);
        let Some((series, missing)) = calls.missing(self.contrast, &load) else {
            // With nothing to compare with, it is enough that connections are refused.
            let is_unknown = calls.over(self.contrast.calm).spans == 0.0;
            let shut = self
                .shut_connections(edge)
                .filter(|_| is_unknown && (self.contrast.calm.is_empty() || edge.is_unreadable()));
            return shut.or_else(|| {
                // The period may hold only a breaker's last seconds.
                let (series, _) = calls.missing(self.contrast.since_onset(), &load)?;
                let missing = (-series.per(|it| it.spans, &load).change(self.contrast).excess()).max(0.0);
                let lead = self.unless_mended(self.was_tripped(edge, series, &load)?, series, &load)?;
                Some(lead.explaining(missing / failures, FAILING))
            });
        };
        // Requests that got past its last failures may fail of something else.
        let recent = self.evidence.timeline.recent().before(self.contrast.hot.last()? + 1);
        let failing = recent.filter(|step| calls.steps()[step].troubled(&FAILED).spans > 0.0);
        let were_passed = calls.were_passed(failing.iter().rev().take(2).collect());
        let shut = || {
            self.shut_connections(edge)
                .filter(|it| !were_passed || it.fault == Fault::Handshakes || self.refused_calls(edge) == 0.0)
        };
        let doubted = |lead: Lead<'a>| Lead {
            is_ambiguous: lead.is_ambiguous || were_passed && lead.fault != Fault::Slow,
            ..lead
        };
        let breaker = || self.tripped(edge, series, &load).or_else(|| self.was_tripped(edge, series, &load));
        // Refused attempts stood for the calls of any method.
        let lost: &Track = if is_connect(series.method) { calls } else { series };
        let tripped = || self.unless_mended(shut().or_else(|| breaker().map(doubted))?, lost, &load);
        let lead = tripped().map(|it| (it, FAILING)).or_else(|| Some((self.vanished(accused, edge)?, MOST)));
        lead.map(|(lead, weight)| lead.explaining(missing / failures, weight))
    }

    fn refused_calls(&self, edge: &Edge) -> f64 {
        self.since_onset().extra(&edge.flow, &[Trouble::Refused, Trouble::Unreachable])
    }

    /// As the callee's host tells of them.
    pub(super) fn refusals_at(&self, edge: &Edge) -> f64 {
        let marks = edge.callee.service().and_then(|service| self.evidence.refusals.get(&service));
        marks.map_or(0.0, |marks| self.contrast.since_onset().hot.sum(marks))
    }

    /// Connections that are refused, or fail in their handshake. Either end may have the wrong certificates, and a restart with
    /// a bad one also refuses a few.
    fn shut_connections(&self, edge: &'a Edge) -> Option<Lead<'a>> {
        let failing = self.way_of_failing(edge);
        let marks = edge.callee.service().and_then(|service| self.evidence.handshakes.get(&service));
        let handshakes =
            marks.map_or(0.0, |it| Measure::of(it, &self.evidence.timeline.seconds).change(self.contrast).gain());
        // Some clients close with no alert. So does one that found another connection, but its calls go on.
        let have_failed = |series: &Series| {
            self.extra(series, &FAILED) > self.refused_calls(edge)
                || self.pace(series).gain() >= SEVERAL.max(MOST * self.pace(&edge.flow).now.amount)
        };
        if edge.flow.series.iter().any(|it| is_handshake(it.method) && have_failed(it)) {
            Some(Lead { method: Some("handshake".into()), ..Lead::new(edge, Fault::Handshakes) })
        } else if handshakes >= FEW.max(self.refusals_at(edge))
            && failing.is_none_or(|it| !matches!(it.fault, Fault::Hangs | Fault::Unreachable))
        {
            Some(Lead { is_ambiguous: true, ..Lead::new(edge, Fault::Drops) })
        } else if self.refused_calls(edge) > 0.0 {
            failing
        } else {
            // A pool tries again only now and then, but the host also tells of whom else it refused.
            (self.refusals_at(edge) > 0.0 && self.has_stopped(edge)).then(|| Lead::new(edge, Fault::Refuses))
        }
    }

    /// A breaker that has opened: the last calls failed, or those that are still tried fail or take far longer.
    fn tripped(&self, edge: &'a Edge, series: &Series, load: &[f64]) -> Option<Lead<'a>> {
        let left = self.by_the_end(series.per(|it| it.spans, load)).factor();
        let failed = series.troubles(&FAILED).rise(self.contrast);
        let failed_share = if failed.gain() > 0.0 { failed.now.rate() } else { 0.0 };
        let is_telling = |lead: &Lead| {
            let is_own =
                lead.method.is_some_and(|method| method == series.method || is_probe(method)) || self.has_stopped(edge);
            lead.fault != Fault::Errors || is_own && self.since_onset().extra(&edge.flow, &FAILED) >= FEW
        };
        // No breaker fails requests over a callee that they do without, or opens long after its calls began to fail.
        let is_harmless =
            series.are_got_past(self.contrast.hot) && (failed_share >= MOST || self.failures_were_borne(series));
        // Of errors that it always had, a few more may come by chance. Those open none that lets calls through step after step.
        let (hot, last) = (self.contrast.hot, edge.flow.troubles(&FAILED).rise(self.contrast.since_onset()));
        let later = hot.after(hot.first()?);
        let may_reopen = last.rose(RISEN, CLEAR) && last.now.rate().max(failed_share) >= SLIGHT;
        let go_on = !may_reopen && !later.is_empty() && later.iter().all(|step| series.steps()[step].well() > 0.0);
        let may_be_open = left <= SOME && (last.rose(RISEN, LIKELY) || !(go_on && later.has_neighbours()));
        if let Some(lead) = self.way_of_failing(edge).filter(is_telling)
            && !is_harmless
            && (may_be_open || failed_share >= TRIPPING_SHARE)
        {
            let is_sign = lead.fault != Fault::Errors || last.rose(RISEN, LIKELY);
            let is_open = left <= SOME && (failed_share >= TRIPPING_SHARE || is_sign && !go_on);
            return Some(Lead { is_ambiguous: !is_open && failed_share < MOST, ..lead });
        }
        let time = series.durations().rise(self.contrast.since_onset());
        let has_stalled = stall_ns(&time).is_some_and(|each_ns| each_ns >= TRIPPING_NS.max(FAR * time.usual.rate()));
        // Stalls that requests had borne for a while may not have opened it, and surely have not if they do not fail fast.
        let before = Change { now: series.durations().over(self.contrast.since_onset().last_calm()), ..time };
        let were_borne = before.factor() >= RISEN && before.factor() - 1.0 >= SOME * (time.factor() - 1.0);
        let failed = self.evidence.served.get(&edge.caller).map(|it| it.over(hot).troubled(&FAILED));
        let fail_slowly = failed.is_some_and(|it| Some(it.ns) > stall_ns(&time).map(|ns| FAR * ns * it.spans));
        (left <= HALF && has_stalled && !(were_borne && fail_slowly)).then(|| Lead {
            method: Some(series.method),
            is_ambiguous: were_borne,
            ..Lead::new(edge, Fault::Slow)
        })
    }

    /// A breaker stays open for a while after its callee is fixed, whose good calls then dilute the failed ones. So it
    /// is judged as of the last of those.
    fn was_tripped(&self, edge: &'a Edge, series: &Series, load: &[f64]) -> Option<Lead<'a>> {
        let (timeline, Contrast { hot, calm }) = (&self.evidence.timeline, self.contrast);
        let (calls, last) = (series.per(|it| it.spans, load), hot.last()?);
        let is_below = |share: f64, step| calls.at(step).rate() < share * calls.over(calm).rate();
        // Each of a caller's instances has its own, and they close one by one.
        let short =
            Steps::from_iter(timeline.recent().before(last).iter().rev().take_while(|&it| is_below(1.0 - TENTH, it)));
        let is_open = |&step: &usize| is_below(SOME, step);
        let open = Steps::from_iter(short.iter().rev().skip_while(|it| !is_open(it)).take_while(is_open));
        let failed = timeline.recent().before(last + 1).filter(|step| {
            let refused = edge.flow.steps()[step].troubled(&[Trouble::Refused, Trouble::Unreachable]);
            series.steps()[step].troubled(&FAILED).spans > 0.0 || refused.passed < MOST * refused.spans
        });
        let since = short.after(failed.last().filter(|step| Some(step + 1) >= open.first())?);
        let hot = open - since.after(open.first()?);
        let lead = Inquiry { contrast: Contrast { hot, calm }, ..*self }.tripped(edge, series, load)?;
        let is_ambiguous = lead.is_ambiguous || series.over(since).well() >= SEVERAL;
        (timeline.length(since) <= OPEN_SECONDS_MAX).then_some(Lead { is_ambiguous, ..lead })
    }

    /// Once calls go well again, a callee's failures explain only those that a breaker or a backoff may still hold back: for
    /// a while, and no more of them than before.
    fn unless_mended(&self, lead: Lead<'a>, lost: &Track, load: &[f64]) -> Option<Lead<'a>> {
        let (timeline, Contrast { hot, calm }) = (&self.evidence.timeline, self.contrast);
        let failed = match lead.fault {
            Fault::Slow | Fault::Handshakes => return Some(lead),
            Fault::Errors | Fault::Throttles => self.calls(lead.edge).troubles(&FAILED),
            _ => self.calls(lead.edge).troubles(&UNANSWERED),
        };
        let refusals = lead.edge.callee.service().and_then(|service| self.evidence.refusals.get(&service));
        let usual = failed.rise(self.contrast.since_onset()).usual.rate();
        let steps = timeline.recent().before(hot.last()? + 1);
        let failing =
            steps.filter(|it| failed.at(it).rate() > FAR * usual || refusals.is_some_and(|marks| marks[it] > 0.0));
        let since = failing.last().map_or(Steps::default(), |last| steps.after(last));
        let Some(mended) = since.iter().find(|&step| lost.over(since.before(step + 1)).well() >= SEVERAL) else {
            return Some(lead);
        };
        let calls = lost.per(|it| it.spans, load);
        let lost_in = |hot| -calls.change(Contrast { hot, calm }).excess();
        if lost_in(hot.after(mended)) <= HALF * lost_in(hot) {
            return Some(lead);
        }
        let fell_again = since
            .after(mended)
            .iter()
            .any(|step| Change { now: calls.at(step), usual: calls.over(since.before(step)) }.fell(SOME, LIKELY));
        let too_late = (hot & since).filter(|step| timeline.length(since.before(step)) >= OPEN_SECONDS_MAX);
        (!fell_again && lost_in(too_late) <= TENTH * lost_in(hot)).then_some(Lead { is_ambiguous: true, ..lead })
    }

    /// Whether an edge's calls all but stopped while nothing was wrong with them. Later ones that are slow are not why.
    pub(super) fn stopped_while_well(&self, edge: &Edge) -> bool {
        let (timeline, Contrast { hot, calm }) = (&self.evidence.timeline, self.contrast.since_onset());
        let flow = self.calls(edge);
        let calls = flow.per(|it| it.spans, &self.load_of(edge.caller));
        let has_stopped = |&step: &usize| Change { now: calls.at(step), usual: calls.over(calm) }.fell(MOST, CLEAR);
        let is_onset_seen =
            |&step: &usize| !timeline.skips_incident && !(calm & timeline.recent()).before(step).is_empty();
        hot.iter().find(has_stopped).filter(is_onset_seen).is_some_and(|stopped| {
            let until = Inquiry { contrast: Contrast { hot: hot.before(stopped + 1), calm }, ..*self };
            let since_seconds = timeline.recent().after(stopped).sum(&timeline.seconds);
            let mut open = [flow, &edge.flow].into_iter().flat_map(|it| &it.series).flat_map(|it| &it.overdue);
            open.all(|it| it.age_seconds < since_seconds)
                && flow.durations().rise(until.contrast).factor() < RISEN
                && flow.troubles(&UNANSWERED).rise(until.contrast).excess() <= 0.0
                && until.extra(flow, &FAILED) == 0.0
        })
    }

    /// A callee whose name no longer resolves refuses nothing. But its health checks or its other callers stop too, or the
    /// caller says that an upstream failed it, while all its other calls go on.
    fn vanished(&self, accused: &Culprit, edge: &'a Edge) -> Option<Lead<'a>> {
        if !self.has_stopped(edge) || !self.has_ceased(&edge.flow, &self.load_of(edge.caller)) {
            return None;
        }
        let probes = |flow: &Flow| {
            flow.series.iter().filter(|it| is_probe(it.method)).map(|it| it.over(self.contrast.calm).spans).sum::<f64>()
        };
        let has_lost = |other: &Edge| other.flow.missing(self.contrast, &self.load_of(other.caller)).is_some();
        let was_probed =
            self.evidence.served_by(edge.callee).is_some_and(|it| probes(it) >= FEW) && probes(&edge.flow) == 0.0;
        // One may have the address cached for longer. But two callers that break one after the other look the same.
        let others = Vec::from_iter(self.evidence.other_callers(edge).filter(|it| self.has_left(it)));
        let have_siblings_lost = |edge: &Edge| self.evidence.siblings(edge).map(has_lost).reduce(|a, b| a || b);
        let is_alone = have_siblings_lost(edge) == Some(false);
        // So do two that break at once. The callee is singled out only if one's other calls go on, and neither's are missing.
        let is_singled_out = |other: &Edge| {
            let both = [edge, other].map(have_siblings_lost);
            both.contains(&Some(false)) && !both.contains(&Some(true))
        };
        let is_confirmed = was_probed || others.iter().any(|it| is_singled_out(it) && self.stopped_with(it, edge));
        (was_probed || !others.is_empty() || is_alone && accused.has(Doubt::UnseenUpstream))
            .then(|| Lead { is_ambiguous: !is_confirmed, ..Lead::new(edge, Fault::Gone) })
    }

    /// Whether its calls are missing, and not because its requests fail at another callee first.
    fn has_left(&self, edge: &Edge) -> bool {
        let elsewhere: f64 = self.evidence.siblings(edge).map(|it| self.extra(&it.flow, &FAILED)).sum();
        edge.flow.missing(self.contrast, &self.load_of(edge.caller)).is_some_and(|(_, lost)| elsewhere < HALF * lost)
    }

    fn stopped_with(&self, other: &Edge, edge: &Edge) -> bool {
        let [last, others_last] =
            [edge, other].map(|it| it.flow.steps().iter().rposition(|it| it.spans > 0.0).unwrap_or(0));
        let contrast =
            Contrast { hot: (last.min(others_last)..=last.max(others_last)).collect(), ..self.contrast.since_onset() };
        let both = Track::sum([&*edge.flow, &*other.flow]).counts();
        let shifts = [edge, other].map(|it| it.flow.per(|it| it.spans, &both).change(contrast).deviations().abs());
        last.abs_diff(others_last) <= 1 && shifts.iter().all(|&it| it < HINT)
    }

    /// Whether, by the end, the edge has no more calls and its callee no more requests from anyone.
    pub(super) fn has_stopped(&self, edge: &Edge) -> bool {
        let is_silent = |track: &Track| self.has_ceased(track, &self.evidence.timeline.seconds);
        is_silent(&edge.flow) && self.evidence.served_by(edge.callee).is_none_or(|flow| is_silent(flow))
    }

    /// Whether, by the end, the edge has no more calls for its caller's requests.
    pub(super) fn has_ceased_altogether(&self, edge: &Edge) -> bool {
        self.has_ceased(self.calls(edge), &self.load_of(edge.caller))
    }

    fn has_ceased(&self, track: &Track, exposure: &[f64]) -> bool {
        let pace = self.by_the_end(track.per(|it| it.spans, exposure));
        pace.now.amount + HINT * pace.now.amount.sqrt() <= TENTH * pace.expected()
    }
}
