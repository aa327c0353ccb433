//! What reasons and the status say of an agent agrees with what that agent sent, and when it was answered.

use std::collections::BTreeMap;
use std::ops::Range;

use reqpath_records::status::{AgentState, Status};
use reqpath_records::{
    ClockAnchor, FINAL_WITHIN_NS, Kind, Name, PlacedSpan, Reason, SECOND_NS, SpanId, StreamId, Trace,
};
use reqpath_sim::BATCH_NS;
use rustc_hash::FxHashMap;

use super::Breaches;
use super::Promise::{Counted, Final};
use crate::history::{Read, Record, SentBatch};

/// An agent whose acknowledged batches never fall this far behind is prompt by any measure.
const PROMPT_NS: i64 = 3 * SECOND_NS / 2;
/// The status calls an agent late at 2 s. The rest is for cluster time.
const BEHIND_NS: i64 = 4 * SECOND_NS;
/// A smaller step of a clock goes unnoticed, so the cluster cannot tell a call this near to a restart from one during it.
const DATING_NS: i64 = 3 * ClockAnchor::STEP_NS_MIN / 2;

/// One agent's batches, each with its watermark in true time, in order of acknowledgement.
struct Conduct<'a>(Vec<(&'a SentBatch, i64)>);

impl Conduct<'_> {
    fn acknowledged(&self) -> impl Iterator<Item = (i64, i64)> {
        self.0.iter().filter_map(|&(batch, watermark_ns)| Some((batch.acknowledged_ns?, watermark_ns)))
    }

    fn was_prompt(&self, from_ns: i64, until_ns: i64) -> bool {
        let mut reached_ns = i64::MIN;
        for (at_ns, watermark_ns) in self.acknowledged() {
            let has_paused = reached_ns < until_ns && reached_ns < watermark_ns - 3 * BATCH_NS / 2;
            if at_ns > from_ns && (has_paused || reached_ns < at_ns.min(until_ns) - PROMPT_NS) {
                return false;
            }
            reached_ns = reached_ns.max(watermark_ns);
        }
        reached_ns >= until_ns - PROMPT_NS
    }

    fn has_sent(&self, by_ns: i64, is_such: impl Fn(&SentBatch, i64) -> bool) -> bool {
        self.0.iter().any(|&(batch, watermark_ns)| batch.sent_ns <= by_ns && is_such(batch, watermark_ns))
    }
}

pub(super) fn check(record: &Record, breaches: &mut Breaches) {
    let mut conducts: FxHashMap<Name, Conduct> = FxHashMap::default();
    for (&(host, ..), batch) in &record.batches {
        let watermark_ns = batch.watermark_ns.map(|ns| record.agents[&host].true_ns(ns));
        conducts.entry(host).or_insert(Conduct(Vec::new())).0.extend(watermark_ns.map(|ns| (batch, ns)));
    }
    // One clashing agent can be prompt while another is silent.
    conducts.retain(|host, _| !record.agents[host].has_name_clash);
    conducts.values_mut().for_each(|conduct| conduct.0.sort_by_key(|(batch, _)| batch.acknowledged_ns));
    check_reasons(record, &conducts, breaches);
    check_states(record, &conducts, breaches);
}

/// The true times between the runs of a host's agent. One that is shorter than a batch leaves no gap in its watermarks.
fn restarts_ns(record: &Record, host: Name) -> Vec<Range<i64>> {
    let mut runs = BTreeMap::<StreamId, Range<i64>>::new();
    for (&(_, stream, _), batch) in record.batches.iter().filter(|(key, _)| key.0 == host) {
        if let Some((watermark_ns, covered_ns)) = batch.watermark_ns.zip(batch.covered_ns) {
            let until_ns = record.agents[&host].true_ns(watermark_ns);
            runs.entry(stream).or_insert(until_ns.saturating_sub(covered_ns)..until_ns).end = until_ns;
        }
    }
    let before = |run: &Range<i64>| runs.values().filter(|it| it.start < run.start).map(|it| it.end).max();
    runs.values().filter_map(|run| Some(before(run)?..run.start)).filter(|down| !down.is_empty()).collect()
}

/// Whether it says that an agent was absent, which was restarting during a call between two services that lacks a side.
fn names_a_restart(record: &Record, trace: &Trace, reason: &Reason) -> bool {
    let Some(host) = reason.subject.filter(|_| reason.code.as_str() == "agent_silent") else { return false };
    let has_caller =
        |id| record.truth.iter().flat_map(|it| &it.spans).any(|it| it.record.span.id == id && it.parent.is_some());
    let is_broken = |&(index, placed): &(u32, &PlacedSpan)| match placed.span.kind {
        Kind::Client if placed.unobserved_beyond || placed.span.went_unanswered() || placed.callee.is_some() => false,
        Kind::Client => trace.spans.iter().all(|it| it.parent != Some(index)),
        Kind::Server => index == 0 && trace.caused_by.is_none() && has_caller(placed.span.id),
    };
    let restarts_ns = restarts_ns(record, host);
    (0..).zip(&trace.spans).filter(is_broken).any(|(_, PlacedSpan { span, .. })| {
        let ended_ns = record.true_end_ns(span);
        let began_ns = ended_ns - (span.last_ns() - span.start_ns);
        restarts_ns.iter().any(|down| down.start - DATING_NS <= ended_ns && began_ns <= down.end + DATING_NS)
    })
}

fn check_reasons(record: &Record, conducts: &FxHashMap<Name, Conduct>, breaches: &mut Breaches) {
    // A part of a request can wait for the rest, and is then marked if an agent falls silent before the request ends.
    let ends =
        record.truth.iter().flat_map(|truth| truth.spans.iter().map(|it| (it.record.span.id, truth.root_end_ns)));
    let request_ends_ns: FxHashMap<SpanId, i64> = ends.collect();
    for seen in record.seen() {
        let (trace, root) = (&seen.trace, &seen.trace.root().span);
        let ended_ns = record.true_end_ns(root);
        let began_ns = ended_ns - (root.last_ns() - root.start_ns);
        let awaited_ns = request_ends_ns.get(&root.id).map_or(ended_ns, |&ns| ns.max(ended_ns));
        for reason in &trace.reasons {
            let Some(conduct) = reason.subject.and_then(|host| conducts.get(&host)) else { continue };
            let example = || format!("{reason} in {}, whose root ended at {ended_ns}", trace.id);
            match reason.code.as_str() {
                "agent_silent" | "agent_late" | "peer_unproven" => {
                    let until_ns = seen.first_ns.min(awaited_ns + FINAL_WITHIN_NS);
                    let is_untrue =
                        conduct.was_prompt(began_ns - SECOND_NS, until_ns) && !names_a_restart(record, trace, reason);
                    breaches.require(!is_untrue, Final, "a reason blames a prompt agent", example);
                }
                "agent_dropped" => {
                    let has_lost = conduct.has_sent(seen.first_ns, |batch, _| batch.lossy);
                    breaches.require(has_lost, Final, "a reason blames an agent that lost nothing", example);
                }
                _ => {}
            }
        }
    }
}

fn check_states(record: &Record, conducts: &FxHashMap<Name, Conduct>, breaches: &mut Breaches) {
    // A cluster that has just come back may answer as of an earlier time, and says so.
    let is_current =
        |read: &&Read<Status>| (read.asked_ns - SECOND_NS..read.answered_ns + SECOND_NS).contains(&read.answer.now_ns);
    for read in record.statuses.iter().filter(is_current) {
        for agent in &read.answer.agents {
            let Some(conduct) = conducts.get(&agent.host) else { continue };
            let (asked_ns, answered_ns) = (read.asked_ns, read.answered_ns);
            let (is_true, fault) = match agent.state {
                AgentState::Prompt => {
                    let has_greeted_lately =
                        record.agents[&agent.host].contact_ns.is_none_or(|ns| ns > asked_ns - BEHIND_NS);
                    let is_recent = |_: &SentBatch, watermark_ns| watermark_ns > asked_ns - BEHIND_NS;
                    (
                        has_greeted_lately || conduct.has_sent(answered_ns, is_recent),
                        "an agent that is behind is shown as prompt",
                    )
                }
                AgentState::Late | AgentState::Silent => (
                    !conduct.was_prompt(asked_ns - BEHIND_NS, answered_ns),
                    "a prompt agent is shown as late or silent",
                ),
                AgentState::Stopped => (has_stopped(record, agent.host, read), "a running agent is shown as stopped"),
            };
            let example = || format!("{} is {:?}, {} ms behind, at {asked_ns}", agent.host, agent.state, agent.lag_ms);
            breaches.require(is_true, Counted, fault, example);
        }
    }
}

/// It has ended a stream, and none that goes on was heard just before. An agent that crashed ends its stream when it is back.
fn has_stopped(record: &Record, host: Name, read: &Read<Status>) -> bool {
    let has_ended = |stream| record.ends_ns.get(&(host, stream)).is_some_and(|&ns| ns <= read.answered_ns);
    let is_recent = |ns| (read.asked_ns - PROMPT_NS..read.asked_ns).contains(&ns);
    let runs_on = |(key, batch): (&(Name, StreamId, u64), &SentBatch)| {
        key.0 == host && batch.acknowledged_ns.is_some_and(is_recent) && !has_ended(key.1)
    };
    record.ends_ns.keys().any(|&(of, stream)| of == host && has_ended(stream)) && !record.batches.iter().any(runs_on)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;
    use crate::simulated::{Mishap, Rig, SECOND, Scenario};

    #[test]
    fn a_restart_between_two_batches_excuses_only_silence_during_a_broken_call() {
        let (mut scenario, host) = (Scenario::calm(66), Name::new("c1-h2"));
        scenario.options.prompt_agents = true;
        let restart_often = async |rig: &Rig| {
            let (_, agent) = rig.fleet.agents.iter().find(|(it, _)| it.address == host.as_str()).unwrap();
            let batches = || rig.history.record().batches.keys().filter(|key| key.0 == host).count();
            for _ in 0..20 {
                sleep(SECOND).await;
                let before = batches();
                while batches() == before {
                    sleep(Duration::from_millis(5)).await;
                }
                let mishap = Mishap { down_for: SECOND / 6, forgets_open_spans: true, ..Mishap::default() };
                assert!(agent.send(Mishap { keeps_uptime: true, ..mishap }).is_ok());
            }
            Ok(())
        };
        let (verdict, history) = scenario.run_with(restart_often).unwrap();
        assert!(verdict.is_clean(), "{verdict}");
        let [silent, late] =
            ["agent_silent", "agent_late"].map(|code| Reason { code: code.into(), subject: Some(host) });
        let (traces, record) = (history.traces(), &mut *history.record());
        let restarts_ns = restarts_ns(record, host);
        record.statuses.clear();
        let mut is_caught = |trace: &Trace, planted: Reason| {
            let mut breaches = Breaches::default();
            record.trace_ids = vec![trace.id];
            record.traces.get_mut(&trace.id).unwrap().trace.reasons = vec![planted];
            check(record, &mut breaches);
            !breaches.0.is_empty()
        };
        let is_near_a_restart = |it: &Trace, within_ns: i64| {
            let (from_ns, until_ns) = (it.root().start_ns - within_ns, it.root().last_ns() + within_ns);
            restarts_ns.iter().any(|down| from_ns < down.end && down.start < until_ns)
        };
        let while_prompt = Vec::from_iter(traces.iter().filter(|it| is_caught(it, late)));
        let (caught, excused): (Vec<&Trace>, Vec<_>) = while_prompt.into_iter().partition(|it| is_caught(it, silent));
        let lacks_a_side =
            |it: &Trace| it.confidence == Some(0.0) || it.reasons.iter().any(|it| it.subject == Some(host));
        assert!(!excused.is_empty());
        assert!(excused.iter().all(|it| lacks_a_side(it) && is_near_a_restart(it, 2 * DATING_NS)));
        assert!(caught.iter().any(|it| it.is_complete() && is_near_a_restart(it, 0)));
        assert!(caught.iter().any(|it| lacks_a_side(it) && !is_near_a_restart(it, DATING_NS)));
    }
}
