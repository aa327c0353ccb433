//! Agents that run side by side under one name, as on a cloned machine. Each batch speaks only for its own agent, so it
//! is made to speak for all: it goes as far as the slowest has come, with what each had finished and had open by then.

use std::collections::VecDeque;
use std::mem::take;

use reqpath_records::{Batch, BatchEnd, Span, StreamId, Uncovered};

use crate::clashing_agents::{ClashingAgents, Run, SILENT_AFTER_NS, machine};

/// The linker marks the open requests of any more, as it does those of a silent one.
const AGENTS_MAX: usize = 16;
/// Over twice what an agent cuts before the slowest counts as silent.
const WAITING_BATCHES_MAX: usize = 64;

/// A batch's stream, and when it was cut.
pub(crate) type Source = (StreamId, i64);

#[derive(Default)]
pub(crate) struct NameClash {
    /// The latest to be heard is last.
    agents: Vec<Agent>,
    /// One was heard again after another. A restarted agent's streams only follow each other.
    take_turns: bool,
    /// Those that took turns and fell behind with no farewell. The others cannot vouch for them.
    missed: ClashingAgents,
    /// The watermark of the last batch, as the linker got it.
    passed_ns: i64,
    /// Between one agent's batches, which the linker cannot tell apart.
    seams: Vec<Uncovered>,
}

#[derive(Default)]
struct Agent {
    run: Run,
    left_off: Option<BatchEnd>,
    /// Of the last batch that was passed on.
    passed_ns: i64,
    open: Vec<Span>,
    is_lossy: bool,
    /// Those that are ahead of another agent.
    waiting: VecDeque<Batch>,
}

impl Agent {
    fn pass_on(&mut self, until_ns: i64, to: &mut Batch) {
        to.lossy |= self.is_lossy;
        while (self.passed_ns < until_ns || self.waiting.len() > WAITING_BATCHES_MAX)
            && let Some(mut batch) = self.waiting.pop_front()
        {
            if batch.watermark_ns > until_ns && self.waiting.len() < WAITING_BATCHES_MAX {
                let earlier = split_off_until(&mut batch, until_ns);
                self.waiting.push_front(std::mem::replace(&mut batch, earlier));
            }
            to.spans.extend(batch.spans);
            to.lossy |= batch.lossy;
            (self.passed_ns, self.open, self.is_lossy) = (batch.watermark_ns, batch.open, batch.lossy);
        }
    }
}

/// The batch that its agent would have cut at an earlier time. One that stalled may cover seconds.
fn split_off_until(batch: &mut Batch, until_ns: i64) -> Batch {
    let spans = batch.spans.extract_if(.., |span| span.last_ns() < until_ns).collect();
    let begun = batch.spans.iter().chain(&batch.open).filter(|span| span.start_ns < until_ns);
    let open = begun.map(|span| Span { end_ns: None, ordinal: 0, ..*span }).collect();
    Batch { spans, open, lossy: batch.lossy, ..Batch::empty(batch.host, until_ns) }
}

impl NameClash {
    pub fn after(missed: ClashingAgents) -> Self {
        NameClash { missed, ..NameClash::default() }
    }

    /// For a host's next batches, each with its [source](Source). If it `flushes`, nothing is left waiting.
    pub fn merge_all(&mut self, sources: &[Source], batches: &mut Vec<Batch>, flushes: bool) {
        self.seams.clear();
        sources.iter().zip(&mut *batches).for_each(|(&source, batch)| self.merge(source, batch));
        batches.extend(flushes.then(|| self.flush()).flatten());
    }

    /// For a next linker.
    pub fn clashing_agents(&self) -> ClashingAgents {
        let mut clashing_agents = self.missed.clone();
        let running = self.agents.iter().filter(|agent| self.take_turns && !agent.run.has_stopped);
        clashing_agents.add(running.map(|agent| Run { is_inherited: true, ..agent.run }));
        clashing_agents
    }

    pub fn holes(&self, newest: &Batch) -> impl Iterator<Item = Uncovered> {
        self.missed.holes(newest)
    }

    /// What each agent has left uncovered in the batches that were last merged.
    pub fn seams(&self) -> &[Uncovered] {
        &self.seams
    }

    fn merge(&mut self, source: Source, batch: &mut Batch) {
        let heard_ns = batch.watermark_ns;
        let is_apart = |agent: &mut Agent| heard_ns.abs_diff(agent.run.heard_ns) >= SILENT_AFTER_NS as u64;
        let mut gone = Vec::from_iter(self.agents.extract_if(.., is_apart));
        let (took_turns, mut agent) = (self.take_turns, self.take_out(source));
        if self.take_turns && !took_turns {
            // The linker has had these too early. It marks the requests when they go missing.
            self.agents.iter_mut().filter(|it| it.passed_ns > heard_ns).for_each(|it| it.open.clear());
        }
        gone.extend(self.agents.drain(..self.agents.len().saturating_sub(AGENTS_MAX - 1)));
        self.take_turns &= !self.agents.is_empty();
        (agent.run.heard_ns, agent.run.has_stopped) = (heard_ns, batch.last);
        agent.run.offset_ns = batch.anchor.map(|anchor| anchor.offset_ns);
        agent.run.machine = machine(&batch.addresses);
        let left_off = agent.left_off.replace(BatchEnd::of(batch));
        if self.take_turns {
            left_off.into_iter().for_each(|left_off| self.close_seam(left_off, batch));
            let (spans, open, lossy) = (take(&mut batch.spans), take(&mut batch.open), take(&mut batch.lossy));
            agent.waiting.push_back(Batch { spans, open, lossy, ..Batch::empty(batch.host, heard_ns) });
        } else {
            agent.is_lossy = false;
            agent.pass_on(i64::MAX, batch);
            // Copying the list is wasted on the usual host, whose agent is alone.
            (agent.passed_ns, agent.open) =
                (heard_ns, if self.agents.is_empty() { vec![] } else { batch.open.clone() });
        }
        let run = agent.run;
        self.agents.push(agent);
        gone.iter_mut().for_each(|agent| agent.pass_on(i64::MAX, batch));
        self.missed.add(
            gone.iter().map(|agent| agent.run).filter(|run| took_turns && !run.has_stopped && run.heard_ns < heard_ns),
        );
        self.missed.hear_addresses(batch);
        self.missed.forget_dead(heard_ns);
        self.missed.hear(run, self.take_turns);
        if self.take_turns {
            let heard = Vec::from_iter(self.agents.iter().map(|agent| agent.run));
            self.missed.tick_off(&heard);
            self.agents[heard.len() - 1].run.company = self.missed.company(&heard);
            self.speak_for_all(batch);
        }
        self.passed_ns = batch.watermark_ns;
    }

    /// A batch goes on from its own agent's last. The linker would hold it against another's, and find a restart.
    fn close_seam(&mut self, left_off: BatchEnd, batch: &mut Batch) {
        self.seams.extend(Uncovered::among(Some(left_off), std::slice::from_ref(batch)));
        batch.coverage.iter_mut().for_each(|coverage| coverage.from_ns = self.passed_ns);
    }

    fn take_out(&mut self, (stream, cut_ns): Source) -> Agent {
        let Some(place) = self.agents.iter().position(|agent| agent.run.stream == stream) else {
            return Agent { run: Run { stream, cuts_ns: (cut_ns, cut_ns), ..Run::default() }, ..Agent::default() };
        };
        let mut agent = self.agents.remove(place);
        agent.run.cuts_ns.1 = cut_ns;
        // A node that was paused can commit an ended stream's batch long after, but that is from before the others.
        let overlaps = |other: &Agent| other.run.cuts_ns.0 <= cut_ns && agent.run.cuts_ns.0 <= other.run.cuts_ns.1;
        self.take_turns |= self.agents[place..].iter().any(overlaps);
        agent
    }

    fn speak_for_all(&mut self, batch: &mut Batch) {
        let slowest_ns =
            self.agents.iter().filter(|agent| !agent.run.has_stopped).map(|agent| agent.run.heard_ns).min();
        (batch.watermark_ns, batch.last) = (slowest_ns.unwrap_or(batch.watermark_ns), slowest_ns.is_none());
        for agent in &mut self.agents {
            agent.pass_on(slowest_ns.unwrap_or(i64::MAX), batch);
            batch.open.extend_from_slice(&agent.open);
        }
    }

    fn flush(&mut self) -> Option<Batch> {
        let waiting = self.agents.iter().filter_map(|agent| agent.waiting.back());
        let mut batch =
            waiting.max_by_key(|batch| batch.watermark_ns).map(|it| Batch::empty(it.host, it.watermark_ns))?;
        for agent in &mut self.agents {
            agent.pass_on(i64::MAX, &mut batch);
            batch.open.extend_from_slice(&agent.open);
        }
        self.passed_ns = batch.watermark_ns;
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use reqpath_link::{HostLinker, Library, Options};
    use reqpath_platform::tagged;
    use reqpath_records::{ClockAnchor, Coverage, Fragment, Instance, Kind, Lapse, MILLISECOND_NS, SpanId};

    use super::*;
    use crate::link_stage::tests::call;

    const START_MS: i64 = 1_000_000;

    /// One request at a time, of about 730 ms with eight calls.
    fn spans(agent: u64) -> Vec<Span> {
        let instance = Instance::named("host", "shop", &format!("shop-{agent}"));
        let span = |number: i64, kind, from_ms: i64, length_ms: i64| {
            let start_ns = (START_MS + agent as i64 * 37 + from_ms) * MILLISECOND_NS;
            let (id, end_ns) = (SpanId(agent << 32 | number as u64), Some(start_ns + length_ms * MILLISECOND_NS));
            Span { id, instance, kind, start_ns, end_ns, error: Some(false), status: 200, ..call(number as u64) }
        };
        let (mut spans, mut at_ms) = (Vec::new(), 0);
        for number in 0..40 {
            let from_ms = at_ms;
            for call in 9 * number + 1..9 * number + 9 {
                let length_ms = 60 + call * call * 7919 % 61;
                spans.push(span(call, Kind::Client, at_ms + 1, length_ms));
                at_ms += 1 + length_ms;
            }
            spans.push(span(9 * number, Kind::Server, from_ms, at_ms + 1 - from_ms));
            at_ms += 10;
        }
        spans
    }

    fn batch(agent: u64, number: i64) -> Batch {
        let watermark_ns = (START_MS + number * 250 + agent as i64 * 100) * MILLISECOND_NS;
        let (mut batch, period) = (Batch::empty("host".into(), watermark_ns), -250 * MILLISECOND_NS..0);
        for span in spans(agent) {
            if period.contains(&(span.last_ns() - watermark_ns)) {
                batch.spans.push(span);
            } else if span.start_ns < watermark_ns && span.last_ns() >= watermark_ns {
                batch.open.push(Span { end_ns: None, ..span });
            }
        }
        batch
    }

    /// How many requests have all their calls, how many others are marked, and how many are neither.
    fn link(ahead_ms: i64, batches_per_step: usize) -> [usize; 3] {
        let in_turn = (0..140).flat_map(|number| [0, 1].map(|agent| (agent, batch(agent, number))));
        link_shipped(in_turn, ahead_ms, batches_per_step)
    }

    fn link_shipped(shipped: impl Iterator<Item = (u64, Batch)>, ahead_ms: i64, batches_per_step: usize) -> [usize; 3] {
        let (mut name_clash, mut counts) = (NameClash::default(), [0; 3]);
        let mut linker = HostLinker::new("host".into(), Options::default());
        let batches = Vec::from_iter(shipped.map(|(agent, mut batch)| {
            let ahead_ns = agent as i64 * ahead_ms * MILLISECOND_NS;
            batch.watermark_ns += ahead_ns;
            for span in batch.spans.iter_mut().chain(&mut batch.open) {
                (span.start_ns, span.end_ns) = (span.start_ns + ahead_ns, span.end_ns.map(|ns| ns + ahead_ns));
            }
            name_clash.merge((StreamId(agent), batch.watermark_ns - ahead_ns), &mut batch);
            batch
        }));
        let rest = name_clash.flush();
        let steps = batches.chunks(batches_per_step).chain([rest.as_slice()]);
        for linked in steps.map(|step| linker.step(step, &Library::default())) {
            for fragment in &linked.fragments {
                let Fragment::Request { request, calls, .. } = fragment else { continue };
                counts
                    [if linked.may_lack_calls.contains(&request.id) { 1 } else { 2 * usize::from(calls.len() < 8) }] +=
                    1;
            }
        }
        counts
    }

    #[test]
    fn two_agents_under_one_name_keep_their_requests_whole() {
        for batches_per_step in [1, 2, 3, 8] {
            let [whole, _, wrong] = link(0, batches_per_step);
            assert!(whole >= 78 && wrong == 0, "{whole} are whole, and {wrong} lack calls unmarked");
        }
    }

    #[test]
    fn their_requests_are_whole_or_marked_however_far_their_clocks_are_apart() {
        let aheads_ms = [-60_000, -6500, -3000, -700, 400, 3000, 6300, 60_000];
        let counts = aheads_ms.map(|ahead_ms| [1, 2, 3, 8].map(|batches_per_step| link(ahead_ms, batches_per_step)));
        assert!(counts.iter().flatten().all(|&[whole, marked, _]| whole + marked == 80), "{counts:?}");
    }

    #[test]
    fn also_if_one_is_late_and_the_other_stalls_and_cuts_seconds_at_once() {
        let mut shipped = Vec::new();
        for number in 0..160 {
            shipped.extend((number >= 16).then(|| (0, batch(0, number - 16))));
            let first = if number % 24 == 23 { number - 11 } else { number };
            let spans = (first..=number).flat_map(|number| batch(1, number).spans).collect();
            shipped.extend((!(12..23).contains(&(number % 24))).then(|| (1, Batch { spans, ..batch(1, number) })));
        }
        let counts = [1, 2, 8].map(|batches_per_step| link_shipped(shipped.iter().cloned(), 0, batches_per_step));
        assert!(counts.iter().all(|&[whole, marked, _]| whole + marked == 80), "requests lack calls: {counts:?}");
    }

    #[test]
    fn one_does_not_vouch_for_another_that_is_silent_until_that_is_back_or_long_gone() {
        for (back_at, stream, last_hole) in [(100, 1, 100), (100, 2, 100), (1000, 1, 499)] {
            let (mut name_clash, mut with_hole) = (NameClash::default(), Vec::new());
            for number in 0..600 {
                let other = [(number < 20, 1), (number >= back_at, stream)].into_iter().filter(|it| it.0);
                for (agent, stream) in [(0, 0)].into_iter().chain(other.map(|it| (1, it.1))) {
                    let mut batch = batch(agent, number);
                    name_clash.merge((StreamId(stream), batch.watermark_ns), &mut batch);
                    with_hole.extend(name_clash.holes(&batch).map(|hole| (number, hole.from_ns)));
                }
            }
            with_hole.dedup();
            assert_eq!(with_hole, Vec::from_iter((46..=last_hole).map(|number| (number, batch(1, 19).watermark_ns))));
        }
    }

    #[test]
    fn a_silent_ones_hole_begins_by_its_own_clock() {
        for ahead_ms in [0, 64, 3000] {
            let (mut name_clash, mut starts_ns) = (NameClash::default(), Vec::new());
            for number in 0..80 {
                for agent in (0..2).filter(|&agent| agent == 0 || number < 20) {
                    let (mut batch, offset_ns) = (batch(agent, number), agent as i64 * ahead_ms * MILLISECOND_NS);
                    let source = (StreamId(agent), batch.watermark_ns);
                    batch.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 0 });
                    batch.watermark_ns += offset_ns;
                    name_clash.merge(source, &mut batch);
                    starts_ns.extend(name_clash.holes(&batch).map(|it| it.from_ns - it.anchor.unwrap().offset_ns));
                }
            }
            starts_ns.dedup();
            let early_ns = Vec::from_iter(starts_ns.iter().map(|ns| batch(1, 19).watermark_ns - ns));
            assert!(matches!(early_ns[..], [0..ClockAnchor::STEP_NS_MIN]), "{ahead_ms} ms ahead: {early_ns:?}");
        }
    }

    #[test]
    fn one_stays_silent_at_each_batch_of_a_third_that_is_late() {
        let (mut name_clash, mut silences) = (NameClash::default(), Vec::new());
        for number in 20..100 {
            for (agent, own) in [(0, number), (1, number), (2, number - 19)] {
                if agent != 1 || number < 40 {
                    let mut batch = batch(agent, own);
                    let watermark_ns = batch.watermark_ns;
                    name_clash.merge((StreamId(agent), number), &mut batch);
                    silences.push(name_clash.clashing_agents().silent_since_ns(watermark_ns));
                }
            }
        }
        silences.dedup();
        assert_eq!(silences, [None, Some(batch(1, 39).watermark_ns)]);
    }

    /// `streams` gives the stream of each agent that ships the batch of that number. The host gets a new linker at `moves_at`.
    fn batches_with_a_hole(
        moves_at: i64,
        has_own_address: bool,
        streams: impl Fn(i64) -> [Option<u64>; 3],
    ) -> Vec<i64> {
        let (mut name_clash, mut with_hole) = (NameClash::default(), Vec::new());
        for number in 0..140 {
            if number == moves_at {
                name_clash = NameClash::after(tagged::decode(&tagged::encode(&name_clash.clashing_agents())).unwrap());
            }
            let mut has_hole = false;
            for (agent, stream) in (0..).zip(streams(number)).filter_map(|(agent, stream)| Some((agent, stream?))) {
                let addresses = vec![[192, 0, 2, agent as u8 * u8::from(has_own_address)].into()];
                let mut batch = Batch { addresses, ..batch(agent, number) };
                name_clash.merge((StreamId(stream), batch.watermark_ns), &mut batch);
                has_hole = name_clash.holes(&batch).next().is_some();
            }
            with_hole.extend(has_hole.then_some(number));
        }
        with_hole
    }

    fn cut_off(number: i64) -> Option<u64> {
        (!(20..100).contains(&number)).then_some(1)
    }

    #[test]
    fn a_third_that_restarts_or_is_new_does_not_stand_for_the_silent_one() {
        for has_own_address in [false, true] {
            let restarted = |number| [Some(0), cut_off(number), Some(if number < 60 { 2 } else { 3 })];
            assert_eq!(batches_with_a_hole(-1, has_own_address, restarted), Vec::from_iter(45..101));
        }
        let added = |number| [Some(0), cut_off(number), (number >= 60).then_some(2)];
        assert_eq!(batches_with_a_hole(-1, true, added), Vec::from_iter(46..100));
    }

    #[test]
    fn one_that_has_stopped_is_missed_until_its_next_run_or_for_two_minutes() {
        for (back_at, last_hole) in [(100, 100), (1000, 499)] {
            let (mut name_clash, mut with_hole) = (NameClash::default(), Vec::new());
            for number in 0..600 {
                if number == 22 {
                    name_clash = NameClash::after(name_clash.clashing_agents());
                }
                let other = [(number < 20, 1), (number >= back_at, 2)].into_iter().filter(|it| it.0);
                for (agent, stream) in [(0, 0)].into_iter().chain(other.map(|it| (1, it.1))) {
                    let mut batch = Batch { last: (agent, number) == (1, 19), ..batch(agent, number) };
                    name_clash.merge((StreamId(stream), batch.watermark_ns), &mut batch);
                    with_hole.extend(name_clash.holes(&batch).map(|_| number));
                }
            }
            with_hole.dedup();
            assert!(with_hole == Vec::from_iter(20..=last_hole) && name_clash.missed.is_empty(), "{with_hole:?}");
        }
    }

    #[test]
    fn a_next_linker_misses_one_that_was_silent_already_and_no_other() {
        for (moves_at, first) in [(10, 46), (22, 22), (60, 46)] {
            let with_hole = batches_with_a_hole(moves_at, true, |number| [Some(0), cut_off(number), None]);
            assert_eq!(Vec::from_iter(with_hole.into_iter().filter(|&number| number > 10)), Vec::from_iter(first..101));
        }
    }

    #[test]
    fn agents_that_take_turns_leave_uncovered_only_the_batches_that_one_lacks() {
        for late_by in [0, 1, 12] {
            let (mut name_clash, mut batches) = (NameClash::default(), Vec::new());
            let in_turn = (20..60).flat_map(|number| [(0, number), (1, number - late_by)]);
            for (agent, number) in in_turn.filter(|&shipped| shipped != (1, 40)) {
                let [began_ns, from_ns] = [0, number - 1].map(|number| batch(agent, number).watermark_ns);
                let coverage = Some(Coverage { began_ns, from_ns, ..Coverage::default() });
                let mut batch = Batch { coverage, ..batch(agent, number) };
                name_clash.merge((StreamId(agent), batches.len() as i64), &mut batch);
                batches.push(batch);
            }
            assert_eq!(Uncovered::among(None, &batches[1..]), []);
            let missing = Uncovered::declared(batch(1, 39).watermark_ns, batch(1, 40).watermark_ns);
            assert_eq!(name_clash.seams(), [Uncovered { lapse: Lapse::Missing, ..missing }]);
        }
    }

    #[test]
    fn without_a_list_of_clashing_agents_each_shared_address_is_missed_until_a_batch_lists_it() {
        let address = |agent: u64| [192, 0, 2, agent as u8].into();
        let listed = (0..3).map(|agent| (address(agent), batch(agent, 0).watermark_ns));
        let (mut name_clash, mut with_hole) = (NameClash::after(ClashingAgents::of_addresses(listed)), Vec::new());
        for number in 60..140 {
            for agent in (0..3).filter(|&agent| agent != 1 || cut_off(number).is_some()) {
                let mut batch = Batch { addresses: vec![address(agent)], ..batch(agent, number) };
                name_clash.merge((StreamId(1 + agent), batch.watermark_ns), &mut batch);
            }
            with_hole.extend(name_clash.holes(&batch(0, number)).map(|_| number));
        }
        assert_eq!(with_hole, Vec::from_iter(60..100));
    }

    #[test]
    #[should_panic(expected = "requests are parted")]
    fn known_issue_clashing_agents_whose_backlogs_come_one_after_the_other_keep_their_requests_whole() {
        let mut shipped = Vec::from_iter((0..140).flat_map(|number| [(number, 0), (number, 1)]));
        shipped[40..200].sort_by_key(|&(_, agent)| agent);
        let [whole, ..] = link_shipped(shipped.into_iter().map(|(number, agent)| (agent, batch(agent, number))), 0, 2);
        assert!(whole >= link(0, 2)[0], "requests are parted");
    }

    #[test]
    fn a_restart_and_a_belated_batch_are_left_as_they_are() {
        let mut name_clash = NameClash::default();
        for (stream, number) in [(1, 0), (1, 1), (2, 4), (2, 5), (3, 7), (3, 8), (1, 2), (3, 9)] {
            let mut merged = batch(0, number);
            name_clash.merge((StreamId(stream), merged.watermark_ns), &mut merged);
            assert_eq!(merged, batch(0, number));
        }
    }
}
