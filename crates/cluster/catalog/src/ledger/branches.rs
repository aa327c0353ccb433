//! Tells a repeat from a new batch with a used number.
//!
//! A machine that goes back to a snapshot with its memory, or is copied while it runs, goes on in its old stream. So a
//! batch is known by its number and its cut together, and from the first that differs the stream has a *branch*. That
//! gets an id and counts of its own, and is a stream like any other to the rest of the host states.
//!
//! A shipment names the batch that it follows on from, and so its branch. During an upgrade it may not, and is then
//! placed by its counts.
//!
//! Until its first answer such an agent reckons cluster time on from the snapshot's, so its batches look like repeats that
//! a paused node has held up. Their [fingerprints](super::fingerprints) tell: the recent ones are kept here, and an arrival
//! brings the older ones that it needs.
//!
//! Where those are lost, a used number is new if its cut is later than all that were forgotten. The others are passed
//! over, and counted as [unverified](super::unverified) once a branch follows on from them.
//!
//! If it restarts first, it ships them as an old copy of its disk ships repeats. But such a copy holds no more than the
//! stream has had waiting at once, so what lies beyond that is new.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use reqpath_records::{BatchId, Name, SECOND_NS, StreamId, StreamReport};
use serde::{Deserialize, Serialize};

use super::{ABANDONED_AFTER_NS, Account, Fingerprints, Stream, sum, take_count};
use crate::log_object::{Arrival, BatchArrival, CLOCK_SLACK_NS};

/// About 8 s. Every checkpoint holds them.
const RECENT_CUTS_MAX: usize = 32;
/// About two minutes, in 2.5 kB of every checkpoint. A trail that others outlast by as long gives them up.
const PRINTS_MAX: usize = 512;
const PRINTS_KEPT_NS: i64 = 128 * SECOND_NS;
const DOUBTFUL_RUNS_MAX: usize = 8;
/// What an agent gives a batch that its spool has lost.
const UNKNOWN_CUT_NS: i64 = 0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Branches {
    trails: Vec<Trail>,
    /// Oldest first.
    doubtful: Vec<Run>,
    /// No stream that was folded has been heard since.
    folded_ns: i64,
}

/// The cuts of the batches that were taken of a stream, or of a branch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
struct Trail {
    id: StreamId,
    /// What its agent calls it.
    origin: StreamId,
    /// Of a branch: the number and the agent's counts at which it begins.
    first_number: u64,
    base: Option<StreamReport>,
    next_number: u64,
    recent_ns: VecDeque<i64>,
    /// The latest of the cuts before those, but for any that lay in the future.
    older_ns: i64,
    /// Of those, the last batch's number and the latest cut. An agent goes by its host's clock until its first answer.
    future: Option<(u64, i64)>,
    /// Its first batches were taken before their cuts were kept.
    is_partial: bool,
    /// The most spans by which a report has reached past all that were acknowledged before it. Of the batches that wait
    /// in its spool at any time, the first report to acknowledge one has all but the last, so that one begins within this.
    /// `None` unless it has been kept from the stream's first batch on.
    backlog_max: Option<u64>,
    prints: Fingerprints,
    /// When it last took a batch.
    noted_ns: i64,
    /// What this node has yet to file, which decides no batch's fate. `None` stands for all of `prints`.
    #[serde(skip)]
    unfiled: Option<Fingerprints>,
}

/// Consecutive batches that were passed over without proof that they are repeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Run {
    origin: StreamId,
    numbers: Range<u64>,
    spans_before: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Taken {
    Surely,
    Perhaps,
    Never,
}

impl Trail {
    fn has_taken(&self, batch: &BatchArrival, arrival: &Arrival, now_ns: i64) -> Taken {
        if !(self.first_number..self.next_number).contains(&batch.number) {
            return Taken::Never;
        }
        if let Some(is_same) = self.recognises(batch, arrival) {
            return if is_same { Taken::Surely } else { Taken::Never };
        }
        let first_recent = self.next_number - self.recent_ns.len() as u64;
        match batch.number.checked_sub(first_recent).map(|index| self.recent_ns[index as usize]) {
            Some(cut_ns) if cut_ns == UNKNOWN_CUT_NS || batch.cut_ns == UNKNOWN_CUT_NS => Taken::Perhaps,
            Some(cut_ns) if cut_ns == batch.cut_ns => Taken::Surely,
            Some(_) => Taken::Never,
            None if self.is_partial && arrival.report.ended => Taken::Perhaps,
            None => {
                let future_ns = self.future.filter(|&(last, _)| batch.number <= last).map(|(_, cut_ns)| cut_ns);
                // The batches of a lost log object are known only to come before the recent ones.
                let next_ns = self.recent_ns.iter().copied().find(|&cut_ns| cut_ns != UNKNOWN_CUT_NS);
                match next_ns {
                    Some(next_ns) => {
                        by_age(batch, future_ns.unwrap_or(next_ns).max(next_ns).max(self.older_ns), now_ns)
                    }
                    None => Taken::Perhaps,
                }
            }
        }
    }

    /// `None` if there is no fingerprint for its number.
    fn recognises(&self, batch: &BatchArrival, arrival: &Arrival) -> Option<bool> {
        let recalled = arrival.recalled.as_ref()?.iter().filter(|prints| prints.branch == self.id);
        self.prints.has(batch.id()).or_else(|| recalled.filter_map(|prints| prints.has(batch.id())).max())
    }

    fn note(&mut self, batch: &BatchArrival, now_ns: i64) {
        self.unfiled.get_or_insert_with(|| self.prints.clone()).push(self.id, batch.id(), Fingerprints::BATCHES_MAX);
        self.prints.push(self.id, batch.id(), PRINTS_MAX);
        self.noted_ns = now_ns;
        self.keep_recent(if batch.number == self.next_number { RECENT_CUTS_MAX - 1 } else { 0 });
        self.recent_ns.push_back(batch.cut_ns);
        self.next_number = batch.number.saturating_add(1);
        if batch.cut_ns > now_ns.saturating_add(CLOCK_SLACK_NS) {
            self.future = Some((batch.number, self.future.map_or(batch.cut_ns, |(_, it)| it.max(batch.cut_ns))));
        }
    }

    fn keep_recent(&mut self, count: usize) {
        let first = self.next_number - self.recent_ns.len() as u64;
        for (cut_ns, number) in self.recent_ns.drain(..self.recent_ns.len().saturating_sub(count)).zip(first..) {
            if self.future.is_none_or(|(last, _)| number > last) {
                self.older_ns = self.older_ns.max(cut_ns);
            }
        }
    }

    /// `None` if all of its cuts lay in the future.
    fn latest_ns(&self) -> Option<i64> {
        let is_dated = self.future.is_none_or(|(last, _)| last + 1 < self.next_number);
        self.recent_ns.back().copied().filter(|_| is_dated)
    }

    /// `None` if either cut is unknown.
    fn ends_with(&self, id: BatchId) -> Option<bool> {
        let last_ns = *self.recent_ns.back().filter(|&&ns| ns != UNKNOWN_CUT_NS && id.cut_ns != UNKNOWN_CUT_NS)?;
        Some((self.next_number, last_ns) == (id.number + 1, id.cut_ns))
    }

    /// As its agent counts them.
    fn spans_taken(&self, stream: &Stream) -> u64 {
        stream.taken.saturating_add(self.base.as_ref().map_or(0, |base| base.acknowledged))
    }
}

/// For a used number whose cut is forgotten, but was no later than `latest_ns`.
fn by_age(batch: &BatchArrival, latest_ns: i64, now_ns: i64) -> Taken {
    let is_later = batch.cut_ns > latest_ns && batch.cut_ns <= now_ns.saturating_add(CLOCK_SLACK_NS);
    if is_later { Taken::Never } else { Taken::Perhaps }
}

impl Branches {
    /// For a batch that is taken.
    pub fn note(&mut self, stream: &Stream, batch: &BatchArrival) {
        let (id, is_partial) = (stream.id, batch.number > 0);
        if self.trails.iter().all(|trail| trail.id != id) {
            let backlog_max = (!is_partial).then(|| spooled(&stream.report));
            self.trails.push(Trail { id, origin: id, is_partial, backlog_max, ..Trail::default() });
        }
        for trail in &mut self.trails {
            if trail.id == id {
                trail.note(batch, stream.heard_ns);
            } else if stream.heard_ns.saturating_sub(trail.noted_ns) > PRINTS_KEPT_NS {
                trail.prints = Fingerprints::default();
            }
        }
    }

    /// To be called before the stream takes the report. One from its past proves no backlog, as it may be a copy's.
    pub fn note_backlog(&mut self, Stream { id, report: known, .. }: &Stream, report: &StreamReport) {
        let own = if spooled(report) >= spooled(known) { report.in_flight } else { 0 };
        let backlog = spooled(report).saturating_sub(known.acknowledged).max(own);
        for trail in self.trails.iter_mut().filter(|trail| trail.id == *id) {
            trail.backlog_max = trail.backlog_max.map(|max| max.max(backlog));
        }
    }

    /// A stream that is done needs only the cut that tells whether a batch follows on from it.
    pub fn note_done(&mut self, id: StreamId) {
        self.trails.iter_mut().filter(|trail| trail.id == id).for_each(|trail| trail.keep_recent(1));
    }

    pub fn fold(&mut self, stream: &Stream) {
        self.trails.retain(|trail| trail.id != stream.id);
        self.folded_ns = self.folded_ns.max(stream.heard_ns.saturating_add(CLOCK_SLACK_NS));
    }

    pub fn has_any(&self, origin: StreamId) -> bool {
        self.trails.iter().any(|trail| trail.origin == origin && trail.base.is_some())
    }

    /// Of the streams that have been known from their first batch, the one with the latest cut.
    pub fn newest(&self) -> Option<StreamId> {
        self.trails.iter().filter(|trail| !trail.is_partial).max_by_key(|it| it.latest_ns()).map(|trail| trail.id)
    }

    /// The run that a batch of this number follows on from or repeats.
    fn run_up_to(&self, origin: StreamId, number: u64) -> Option<usize> {
        self.doubtful
            .iter()
            .rposition(|it| it.origin == origin && (it.numbers.start..=it.numbers.end).contains(&number))
    }

    /// Joins it to any earlier part, and returns the spans before the whole. It stays for other copies of one snapshot.
    fn note_run(&mut self, mut run: Run) -> u64 {
        if let Some(earlier) = self.run_up_to(run.origin, run.numbers.start).map(|index| self.doubtful.remove(index)) {
            run = Run { numbers: earlier.numbers.start..earlier.numbers.end.max(run.numbers.end), ..earlier };
        }
        let spans_before = run.spans_before;
        self.doubtful.extend(Some(run).filter(|run| !run.numbers.is_empty()));
        self.doubtful.drain(..self.doubtful.len().saturating_sub(DOUBTFUL_RUNS_MAX));
        spans_before
    }
}

/// Whose batches an arrival brings.
enum Way {
    Along(StreamId),
    /// A new branch begins at the batch of this index.
    Fork(usize),
    /// None is known to be new. The counts may fit a stream.
    Repeat(Option<StreamId>),
}

impl Account {
    /// The fingerprints that have come since this was last called, or all after a checkpoint was loaded.
    pub fn take_unfiled(&mut self) -> impl Iterator<Item = Fingerprints> {
        let take = |it: &mut Trail| it.unfiled.replace(Fingerprints::default()).unwrap_or_else(|| it.prints.clone());
        self.memo.branches.trails.iter_mut().map(take).filter(|prints| !prints.numbers().is_empty())
    }

    /// A backlog can pass through the host state before any of it is filed.
    pub fn unfiled(&self, branches: &[StreamId], numbers: &Range<u64>) -> Vec<Fingerprints> {
        let trails = self.memo.branches.trails.iter().filter(|trail| branches.contains(&trail.id));
        trails.filter_map(|trail| trail.unfiled.as_ref()?.within(numbers)).collect()
    }

    /// Of a stream and its branches, those that have taken some of these numbers and no longer have their fingerprints.
    pub fn forgetful(&self, origin: StreamId, numbers: &Range<u64>) -> Vec<StreamId> {
        let has_forgotten = |trail: &&Trail| {
            let first_kept = trail.prints.numbers().next().unwrap_or(trail.next_number);
            // The original may take more before the arrival is read.
            let first_safe = trail.next_number.saturating_sub(PRINTS_MAX as u64 / 2).max(first_kept);
            trail.origin == origin && trail.first_number.max(numbers.start) < first_safe.min(numbers.end)
        };
        self.memo.branches.trails.iter().filter(has_forgotten).map(|trail| trail.id).collect()
    }

    /// A branch that has just begun, and those that it may be a copy of.
    pub fn lineage(&self, id: StreamId) -> Vec<StreamId> {
        let trails = &self.memo.branches.trails;
        let Some(branch) = trails.iter().find(|trail| trail.id == id) else { return Vec::new() };
        let was_there = |it: &&Trail| (it.first_number..=it.next_number).contains(&branch.first_number);
        trails.iter().filter(|trail| trail.origin == branch.origin).filter(was_there).map(|trail| trail.id).collect()
    }

    /// Puts a last report that comes with no batch in the terms of the branch that was heard last. `None` if some branch
    /// has ended with it.
    pub(super) fn place_last_report(&self, origin: StreamId, report: StreamReport) -> Option<(StreamId, StreamReport)> {
        let trails = self.memo.branches.trails.iter().filter(|trail| trail.origin == origin);
        let members = Vec::from_iter(trails.filter_map(|trail| Some((trail, self.stream(trail.id)?))));
        if members.iter().any(|(trail, stream)| stream.is_done() && trail.spans_taken(stream) == report.acknowledged) {
            return None;
        }
        Some(match members.into_iter().max_by_key(|(_, stream)| stream.heard_ns) {
            Some((Trail { id, base: Some(base), .. }, _)) => (*id, since(&report, base)),
            _ => (origin, report),
        })
    }

    /// To be called before an arrival is heard. Puts it in the terms of the branch that it belongs to, and returns false
    /// if it has nothing to tell.
    pub fn follow_branches(&mut self, arrival: &mut Arrival, now_ns: i64) -> bool {
        let Some(family) = Family::of(self, arrival, now_ns) else {
            self.memo.unverified.settle(arrival, spans_before(arrival, arrival.batches.len()));
            return true;
        };
        let (repeats, is_alone, way) = (family.repeats, family.is_alone(), family.way());
        let is_heard = |(_, stream): &&(&Trail, &Stream)| now_ns - stream.heard_ns < ABANDONED_AFTER_NS;
        let are_side_by_side = family.members.iter().filter(is_heard).count() > 1;
        let is_chained = family.members.iter().any(|(trail, _)| family.follows(trail) == Some(true));
        let is_from_the_past =
            matches!(way, Way::Repeat(_)) && repeats > 0 && !is_chained && arrival.recalled.is_some();
        let goes_on = matches!(way, Way::Along(_));
        let [first, end] = [repeats, arrival.batches.len()].map(|index| spans_before(arrival, index));
        match way {
            Way::Repeat(_) if repeats == 0 && !is_chained => {}
            Way::Repeat(_) => self.memo.unverified.settle(arrival, first),
            Way::Along(_) | Way::Fork(_) => self.memo.unverified.settle(arrival, end),
        }
        let id = match way {
            Way::Along(id) => id,
            Way::Fork(index) => self.fork(arrival, repeats..index),
            Way::Repeat(id) => {
                if repeats < arrival.batches.len() {
                    self.memo.branches.note_run(run_of(arrival, repeats..arrival.batches.len()));
                    self.memo.unverified.doubt(arrival, first..end);
                }
                let Some(id) = id else { return false };
                if !is_alone {
                    arrival.batches.clear();
                }
                id
            }
        };
        let trail = self.memo.branches.trails.iter().find(|trail| trail.id == id);
        if let Some((trail, base)) = trail.and_then(|trail| Some((trail, trail.base.as_ref()?))) {
            let before = arrival.batches.extract_if(.., |it| it.number < trail.first_number).last().map(|it| it.id());
            arrival.position.iter_mut().for_each(|position| position.after = before.or(position.after));
            (arrival.stream, arrival.report) = (id, since(&arrival.report, base));
        }
        if let Some(stream) = self.streams.iter_mut().rfind(|it| it.id == id).filter(|_| goes_on) {
            stream.report.ended &= !outlives_its_end(stream, arrival, now_ns);
        }
        // A spool that has more than its stream may be a copy's, which only its later batches show.
        if let Some(stream) =
            self.stream(id).filter(|it| is_from_the_past && spooled(&arrival.report) > spooled(&it.report))
        {
            arrival.report = StreamReport { ended: arrival.report.ended, ..stream.report.clone() };
        }
        // Copies that ship equal counts can be mistaken for each other, so just the report that brings a batch is believed.
        let is_running = |stream: &&mut Stream| stream.id == id && !stream.report.ended && !arrival.report.ended;
        if let Some(stream) = self.streams.iter_mut().rfind(is_running).filter(|_| are_side_by_side) {
            match arrival.batches.is_empty() {
                true => arrival.report.clone_from(&stream.report),
                false => stream.report.clone_from(&arrival.report),
            }
        }
        true
    }

    /// Begins a branch after these doubtful batches, which the arrival then calls acknowledged so that they are counted.
    fn fork(&mut self, arrival: &mut Arrival, doubtful: Range<usize>) -> StreamId {
        let (origin, BatchArrival { number, cut_ns, .. }) = (arrival.stream, arrival.batches[doubtful.end].clone());
        let acknowledged = self.memo.branches.note_run(run_of(arrival, doubtful.clone()));
        let spans = spans_before(arrival, doubtful.end).saturating_sub(arrival.report.acknowledged);
        let report = &mut arrival.report;
        (report.acknowledged, report.in_flight) = (report.acknowledged + spans, report.in_flight.saturating_sub(spans));
        let before_branches = &mut self.memo.unverified.before_branches;
        *before_branches = before_branches.saturating_add(report.acknowledged.saturating_sub(acknowledged));

        // Its losses up to the snapshot have been counted, and are at most the original's.
        let original = self.stream(origin).map_or(&*report, |stream| &stream.report);
        let dropped = less(&report.dropped, &less(&report.dropped, &original.dropped));
        let unseen = less(&report.unseen, &less(&report.unseen, &original.unseen));
        let base = StreamReport { acknowledged, dropped, unseen, gaps: original.gaps.clone(), ..Default::default() };
        let id = StreamId(origin.0 ^ cut_ns as u64 ^ number.rotate_right(16));
        let trail =
            Trail { id, origin, first_number: number, base: Some(base), next_number: number, ..Trail::default() };
        self.memo.branches.trails.retain(|trail| trail.id != id);
        self.memo.branches.trails.push(trail);
        id
    }
}

/// The stream that an arrival names, and its branches.
struct Family<'a> {
    members: Vec<(&'a Trail, &'a Stream)>,
    /// The stream itself was folded.
    is_folded: bool,
    account: &'a Account,
    branches: &'a Branches,
    arrival: &'a Arrival,
    /// How many of its first batches are known to be taken.
    repeats: usize,
    now_ns: i64,
}

impl<'a> Family<'a> {
    /// `None` if nothing is known of its batches.
    fn of(account: &'a Account, arrival: &'a Arrival, now_ns: i64) -> Option<Self> {
        let (branches, origin) = (&account.memo.branches, arrival.stream);
        let trails = branches.trails.iter().filter(|trail| trail.origin == origin);
        let members = Vec::from_iter(trails.filter_map(|trail| Some((trail, account.stream(trail.id)?))));
        let is_folded =
            account.stream(origin).is_none() && (!members.is_empty() || account.memo.folded.contains(&origin));
        let family = Family { members, is_folded, account, branches, arrival, repeats: 0, now_ns };
        let is_repeat = |batch| family.members.iter().any(|(trail, _)| family.has_taken(trail, batch) == Taken::Surely);
        // Whatever comes before a repeat is one too.
        let repeats = arrival.batches.iter().rposition(is_repeat).map_or(0, |last| last + 1);
        (is_folded || !family.members.is_empty()).then_some(Family { repeats, ..family })
    }

    fn is_alone(&self) -> bool {
        self.members.len() == 1 && !self.is_folded
    }

    fn way(&self) -> Way {
        let Arrival { report, batches, .. } = self.arrival;
        if let Some(next) = batches.get(self.repeats) {
            let is_later = |trail: &Trail| trail.latest_ns() <= Some(next.cut_ns.saturating_add(CLOCK_SLACK_NS));
            let goes_on = |trail: &Trail, stream: &Stream| {
                trail.next_number == next.number
                    && self
                        .follows(trail)
                        .unwrap_or_else(|| self.has_last_repeat(trail) || self.fits(trail, stream) && is_later(trail))
            };
            if let Some(id) = self.nearest(goes_on) {
                return Way::Along(id);
            }
        }
        let is_new = |&index: &usize| {
            (self.is_new(&batches[index]) || self.is_beyond_any_backlog(index)) && !self.may_be_given_up(index)
        };
        if let Some(index) = (self.repeats..batches.len()).find(is_new) {
            return self.after_gap(index).map_or(Way::Fork(index), Way::Along);
        }
        Way::Repeat(self.nearest(|trail, stream| match self.is_alone() {
            // A running agent that has captured more than the stream, and been answered for less, is another.
            true => {
                report.ended && !self.may_branch_later(trail, stream)
                    || report.captured <= stream.report.captured
                    || report.acknowledged >= stream.report.acknowledged
            }
            false if batches.is_empty() => {
                self.follows(trail).unwrap_or(trail.spans_taken(stream) == report.acknowledged)
            }
            false => self.repeats == batches.len() && self.has_last_repeat(trail) && self.fits(trail, stream),
        }))
    }

    /// The member that a new batch belongs to if the cluster has lost those before it, as in a restore. Between branches
    /// that is a guess, which errs towards counting too much.
    fn after_gap(&self, index: usize) -> Option<StreamId> {
        let (number, acknowledged) = (self.arrival.batches[index].number, self.arrival.report.acknowledged);
        let &(trail, stream) = self.members.iter().max_by_key(|(_, stream)| stream.heard_ns)?;
        let follows_doubt = index > 0 || self.branches.run_up_to(trail.origin, number).is_some();
        let is_plausible = self.is_alone() || !follows_doubt && trail.spans_taken(stream) <= acknowledged;
        (number >= trail.next_number && is_plausible).then_some(trail.id)
    }

    fn has_taken(&self, trail: &Trail, batch: &BatchArrival) -> Taken {
        trail.has_taken(batch, self.arrival, self.now_ns)
    }

    fn is_new(&self, batch: &BatchArrival) -> bool {
        self.members.iter().all(|(trail, _)| self.has_taken(trail, batch) == Taken::Never)
            && (!self.is_folded
                || !self.arrival.report.ended && by_age(batch, self.branches.folded_ns, self.now_ns) == Taken::Never)
    }

    /// Whether the batch of this index may be among those that were counted as missing, whose spans may be in traces. Their
    /// cuts were never seen, and an answer can set an agent's time back, so a late cut does not make it new.
    fn may_be_given_up(&self, index: usize) -> bool {
        let (batch, spans_before) = (&self.arrival.batches[index], spans_before(self.arrival, index));
        let is_unseen =
            |trail: &Trail| batch.number < trail.next_number && trail.recognises(batch, self.arrival).is_none();
        self.arrival.recalled.is_some()
            && self.is_alone()
            && is_unseen(self.members[0].0)
            && self.account.counted_ns(self.arrival.stream, batch, spans_before, self.now_ns).is_some()
    }

    /// Whether no spool of the stream can have held the batch of this index together with the arrival's oldest.
    fn is_beyond_any_backlog(&self, index: usize) -> bool {
        let Arrival { report, batches, .. } = self.arrival;
        let is_beyond = |max: u64| spans_before(self.arrival, index) - report.acknowledged > max;
        report.ended
            && self.is_alone()
            && batches[index].cut_ns != UNKNOWN_CUT_NS
            && self.members[0].0.backlog_max.is_some_and(is_beyond)
    }

    /// Whether doubtful batches come from a spool that has more than the stream ever had waiting.
    fn may_branch_later(&self, trail: &Trail, stream: &Stream) -> bool {
        let Arrival { report, batches, .. } = self.arrival;
        self.repeats < batches.len()
            && spooled(report) > spooled(&stream.report)
            && trail.backlog_max.is_some_and(|max| report.in_flight > max)
    }

    /// Whether what comes after the arrival's repeats follows on from the trail's last batch, if its agent says.
    fn follows(&self, trail: &Trail) -> Option<bool> {
        let last_repeat = self.arrival.batches[..self.repeats].last().map(BatchArrival::id);
        trail.ends_with(last_repeat.or(self.arrival.position?.after)?)
    }

    fn has_last_repeat(&self, trail: &Trail) -> bool {
        self.arrival.batches[..self.repeats].last().is_some_and(|last| self.has_taken(trail, last) == Taken::Surely)
    }

    /// Whether the agent's counts allow that it has sent just as many spans before the batches that may be new.
    fn fits(&self, trail: &Trail, stream: &Stream) -> bool {
        let Arrival { report, batches, .. } = self.arrival;
        let earlier_max = report.in_flight.saturating_sub(spans_of(&batches[self.repeats..]));
        (report.acknowledged..=report.acknowledged + earlier_max).contains(&trail.spans_taken(stream))
    }

    fn nearest(&self, is_possible: impl Fn(&Trail, &Stream) -> bool) -> Option<StreamId> {
        let distance = |&&(trail, stream): &&(&Trail, &Stream)| {
            let cuts_ns = self.arrival.batches.get(self.repeats).zip(trail.recent_ns.back());
            let pause_ns = cuts_ns.map(|(next, &last_ns)| next.cut_ns.abs_diff(last_ns));
            let by_counts = (!self.has_last_repeat(trail), trail.spans_taken(stream));
            (by_counts, pause_ns, stream.report.ended, Reverse(stream.heard_ns))
        };
        let possible = self.members.iter().filter(|(trail, stream)| is_possible(trail, stream));
        possible.min_by_key(distance).map(|(trail, _)| trail.id)
    }
}

/// A machine that starts from an image of a running host ends that host's stream. A shipment that was merely held up has
/// nothing from after the end.
fn outlives_its_end(stream: &Stream, Arrival { report, batches, .. }: &Arrival, now_ns: i64) -> bool {
    let is_cut_since = batches.last().is_some_and(|last| (stream.heard_ns + 1..=now_ns).contains(&last.cut_ns));
    stream.is_done() && !report.ended && (is_cut_since || spooled(report) > stream.taken)
}

fn spooled(report: &StreamReport) -> u64 {
    report.acknowledged.saturating_add(report.in_flight)
}

fn spans_of(batches: &[BatchArrival]) -> u64 {
    batches.iter().map(|batch| u64::from(batch.spans)).sum()
}

fn run_of(arrival: &Arrival, indexes: Range<usize>) -> Run {
    let first = arrival.batches[indexes.start].number;
    let (numbers, spans_before) = (first..first + indexes.len() as u64, spans_before(arrival, indexes.start));
    Run { origin: arrival.stream, numbers, spans_before }
}

/// As its agent counts. Ingest may have left the first batches out, which in an upgrade shows only if the agent has no more.
fn spans_before(Arrival { report, batches, backlog_since_ns, left_out, .. }: &Arrival, index: usize) -> u64 {
    let shown = backlog_since_ns.map_or(report.in_flight.saturating_sub(spans_of(batches)), |_| 0);
    report.acknowledged + left_out.unwrap_or(shown) + spans_of(&batches[..index])
}

fn since(report: &StreamReport, base: &StreamReport) -> StreamReport {
    let acknowledged = report.acknowledged.saturating_sub(base.acknowledged);
    let in_flight = report.in_flight.saturating_sub(base.acknowledged.saturating_sub(report.acknowledged));
    let (dropped, unseen) = (less(&report.dropped, &base.dropped), less(&report.unseen, &base.unseen));
    let gaps = report.gaps.iter().copied().filter(|gap| !base.gaps.contains(gap)).collect();
    let captured = (acknowledged + in_flight).saturating_add(sum(&dropped));
    StreamReport { captured, acknowledged, in_flight, dropped, unseen, gaps, ended: report.ended }
}

fn less(counts: &BTreeMap<Name, u64>, taken: &BTreeMap<Name, u64>) -> BTreeMap<Name, u64> {
    let mut rest = counts.clone();
    taken.iter().for_each(|(&reason, &count)| _ = take_count(&mut rest, reason, count));
    rest
}
