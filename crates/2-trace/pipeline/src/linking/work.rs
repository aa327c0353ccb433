//! What an owner keeps in memory for one host, and how a job is made from its book and entered in it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use reqpath_catalog::Cost;
use reqpath_link::{InstanceReport, Robbed};
use reqpath_records::{FINAL_WITHIN_NS, HostProgress, Linked, MILLISECOND_NS, Name, SECOND_NS, Seat, Seats, Span};
use tokio::time::Instant;

use super::job::{Done, Job, Linker, Output, Redo};
use super::overdue::CatchUp;
use super::pace::Pace;
use super::pin::Pin;
use crate::assemble_stage::Input;
use crate::books::{Book, Books, Loan, Stored};
use crate::horizon::CATCHING_UP_NS;
use crate::stay::Stay;

/// Short steps keep a backlog flowing, since the other seats hear of each only when it ends.
const STEP_NS_MAX: i64 = SECOND_NS;
const STEP_SPANS_MAX: u64 = 50_000;
/// Long enough for an agent to find another node, and too long for any trace that waits on it to be on time.
pub(super) const SILENT_AFTER_NS: i64 = 6500 * MILLISECOND_NS;
/// A batch of a backlog reaches up to 12 s past the horizon. One that claims more has a wrong clock.
const AHEAD_OF_HORIZON_NS_MAX: i64 = 15 * SECOND_NS;
/// A span that is unsealed after the slowest seat has linked this far past it belongs to a long request.
const SURVIVOR_AFTER_NS: i64 = 12 * SECOND_NS;
/// Batches that wait for an anchor hold the horizon at most this far behind their host. Ingest takes batches only up to
/// 12 s past the horizon, and must take the one with the anchor.
const UNDATED_HOLD_NS_MAX: i64 = 10 * SECOND_NS;
/// That hold ends when no batch has come for this long. It keeps the horizon from ever finding the agent silent.
const UNDATED_PATIENCE: Duration = Duration::from_secs(7);
const SAVE_INTERVAL: Duration = Duration::from_secs(4);
/// A host that is silent this long needs no linker, and its models are out of date.
const DORMANT_AFTER_NS: i64 = 600 * SECOND_NS;
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// While the other hosts are this late, one that asks for more than its share gets one step in each such time.
const HURRY_NS: i64 = 1500 * MILLISECOND_NS;
const GREEDY_WAIT: Duration = Duration::from_secs(1);
/// How much of a greedy host's backlog is kept here rather than in its agent's spool.
const GREEDY_SPANS_MAX: u64 = 500_000;

/// The times that a turn of the linking goes by.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub instant: Instant,
    pub time_ns: i64,
    /// This seat's two horizons, and the least of all seats'.
    pub shipped_ns: i64,
    pub linked_ns: i64,
    pub slowest_ns: i64,
    pub stuck_after: Duration,
}

impl Moment {
    /// Whether the traces that are being assembled are late, as they are in a backlog.
    pub fn is_late(self) -> bool {
        self.time_ns - self.slowest_ns > FINAL_WITHIN_NS
    }
}

#[derive(Default)]
pub(crate) struct Work {
    /// Away during a job.
    linker: Option<Box<Linker>>,
    running: bool,
    /// It has taken its last step before a hand-over.
    stopped: bool,
    /// The view in which the assemblers have heard of all its open spans, and its progress.
    pub(super) announced_view: u64,
    progress: Option<HostProgress>,
    /// How far its last batch reached, until it has been flushed.
    heard_ns: Option<i64>,
    /// When the first batch was due that its linker keeps back for want of an anchor, if the horizon was catching up.
    undated_since_ns: Option<i64>,
    had_batch: Option<Instant>,
    began: Option<Instant>,
    computing_since: Arc<OnceLock<Instant>>,
    saved: Option<Instant>,
    /// Since when its batches cannot be read.
    failing: Option<Instant>,
    pub(super) catch_up: Option<CatchUp>,
    /// Its [overdue](super::overdue) batches hold the horizon no further back than this.
    pub(super) put_off_until_ns: i64,
    pub(super) pace: Pace,
    /// It asks for more than its share, and gets what the other hosts leave.
    pub is_greedy: bool,
    pub(super) seems_greedy_since: Option<Instant>,
    pin: Pin,
    /// As of its last step, here or on an earlier owner.
    pub reports: Option<Vec<InstanceReport>>,
}

impl Work {
    pub(super) fn is_running(&self) -> bool {
        self.running
    }

    pub(super) fn has_stopped(&self) -> bool {
        !self.running && (self.stopped || self.linker.is_none())
    }

    pub(super) fn is_stuck(&self, now: Moment) -> bool {
        self.has_failed_for(now, now.stuck_after)
    }

    pub(super) fn has_failed_for(&self, now: Moment, time: Duration) -> bool {
        self.failing.is_some_and(|since| now.instant - since > time)
    }

    pub fn cost(&self, horizon_ns: i64) -> Cost {
        Cost { millionths: (self.pace.cores() * 1e6) as u32, is_pinned: self.pin.holds(horizon_ns) }
    }

    /// `None` during a job.
    pub fn plans(&self) -> Option<Vec<InstanceReport>> {
        let plans = self.linker.as_ref().map(|linker| linker.matcher.reports_with_plans());
        plans.or_else(|| (!self.running).then(|| self.reports.clone().unwrap_or_default()))
    }

    /// Waiting for a blob does not count, since that is no fault of the host.
    pub(super) fn has_computed_for(&self, now: Moment, time: Duration) -> bool {
        self.running && self.computing_since.get().is_some_and(|&since| now.instant - since >= time)
    }

    fn has_waited(&self, now: Moment, time: Duration) -> bool {
        self.began.is_none_or(|began| now.instant - began >= time)
    }

    fn is_due_to_save(&self, now: Moment) -> bool {
        self.saved.is_none_or(|saved| now.instant - saved >= SAVE_INTERVAL)
    }
}

impl Book {
    pub(super) fn oldest_due_ns(&self) -> Option<i64> {
        self.unlinked.front().map(|batch| batch.due_ns.max(self.work.put_off_until_ns))
    }

    /// The horizon waits here.
    pub(super) fn unlinked_since_ns(&self) -> Option<i64> {
        let Some(undated_ns) = self.work.undated_since_ns else { return self.oldest_due_ns() };
        let next_ns = self.oldest_due_ns().unwrap_or(self.shipped_through_ns);
        Some(undated_ns.max(next_ns.saturating_sub(UNDATED_HOLD_NS_MAX)))
    }

    pub(super) fn give_up_on_anchor(&mut self, now: Moment) {
        let has_stopped = self.work.had_batch.is_some_and(|at| now.instant - at > UNDATED_PATIENCE);
        self.work.undated_since_ns.take_if(|_| has_stopped && self.unlinked.is_empty());
    }

    pub(super) fn has_lost_lender(&self, seats: &Seats) -> bool {
        self.loans.iter().any(|loan| !seats.contains(loan.lender))
    }

    /// Whether its agent should keep its batches for now.
    pub(super) fn has_queued_enough(&self) -> bool {
        self.has_long_backlog()
            || self.work.is_greedy && self.unlinked.iter().map(Stored::spans).sum::<u64>() > GREEDY_SPANS_MAX
    }

    /// So that a next owner does not hold the horizon for what this one has put off.
    pub fn note_put_off(&mut self) {
        self.unlinked.iter_mut().for_each(|batch| batch.due_ns = batch.due_ns.max(self.work.put_off_until_ns));
    }

    pub(super) fn has_been_flushed(&self) -> bool {
        self.work.heard_ns.is_none()
    }

    fn has_gone_silent(&self, now: Moment) -> bool {
        self.unlinked.is_empty() && self.work.heard_ns.is_some_and(|it| now.shipped_ns - it > SILENT_AFTER_NS)
    }

    fn old_batches(&self, now: Moment) -> impl Iterator<Item = &Stored> {
        self.linked.iter().take_while(move |batch| now.slowest_ns - batch.due_ns > SURVIVOR_AFTER_NS)
    }

    /// No batch that is due after `until_ns` is linked yet, unless the horizon waits for the anchor that it may have.
    pub(super) fn is_due(&self, now: Moment, until_ns: i64, seats: &Seats, is_leaving: bool) -> bool {
        let work = &self.work;
        if work.running || work.failing.is_some() && !work.has_waited(now, RETRY_AFTER) {
            return false;
        }
        if is_leaving {
            return !work.has_stopped();
        }
        if work.is_greedy && now.time_ns - now.linked_ns > HURRY_NS && !work.has_waited(now, GREEDY_WAIT) {
            return false;
        }
        let may_link = |due_ns| due_ns <= until_ns || work.undated_since_ns.is_some();
        self.oldest_due_ns().is_some_and(may_link) && !self.is_held()
            || self.has_gone_silent(now)
            || self.has_lost_lender(seats)
            || work.is_due_to_save(now) && self.old_batches(now).next().is_some()
    }

    /// The book changes only when the job is finished, so a checkpoint can be taken meanwhile.
    pub(super) fn begin(&mut self, host: Name, now: Moment, seats: &Seats, is_leaving: bool) -> Job {
        let is_new = self.work.linker.is_none();
        let linker = self.work.linker.take().unwrap_or_else(|| Linker::new(host, self.spoken_for()));
        let (mut batches, mut spans) = (Vec::<Stored>::new(), 0);
        for batch in self.unlinked.iter().filter(|_| !is_leaving && (is_new || !self.is_held())) {
            let is_full = batches.first().is_some_and(|first| batch.cut_ns.saturating_sub(first.cut_ns) >= STEP_NS_MAX);
            // An open span is left out only if the batch in which it ends is read too.
            if (is_full || spans >= STEP_SPANS_MAX) && !(is_new && batch.ordinals.start < linker.finished.end()) {
                break;
            }
            spans += batch.spans();
            batches.push(batch.clone());
        }
        let lost = self.loans.iter().filter(|loan| !seats.contains(loan.lender) && !is_leaving);
        let redo = |Loan { lender, ordinals }: &Loan| {
            let ordinals: Vec<u64> = ordinals.iter().copied().filter(|&it| !self.sealed.contains(it)).collect();
            let has_some = |batch: &&Stored| ordinals.iter().any(|ordinal| batch.ordinals.contains(ordinal));
            Redo { lender: *lender, batches: self.batches().filter(has_some).cloned().collect(), ordinals }
        };
        let (redos, saves) = (lost.map(redo).collect::<Vec<_>>(), is_leaving || self.work.is_due_to_save(now));
        let backlog_ns = batches.first().map_or(0, |first| now.shipped_ns - first.due_ns);
        let job = Job {
            host,
            unexplained_ns: self.unexplained_ns.filter(|it| batches.iter().any(|batch| batch.cut_ns <= it.1)),
            flushes: !is_leaving && self.has_gone_silent(now),
            effort: self.work.pace.effort(backlog_ns).min(self.work.pace.effort_max(spans)),
            old_batches: self.old_batches(now).filter(|_| saves).cloned().collect(),
            survivors: if is_new || !redos.is_empty() { self.survivors.clone() } else { Vec::new() },
            models: self.models.clone(),
            robbed: if is_new || !redos.is_empty() { self.robbed.clone() } else { Robbed::default() },
            left_off: self.former_clocks.left_off_before(self.unlinked.front()),
            linker,
            is_new,
            batches,
            redos,
            saves,
            is_leaving,
            computing_since: Arc::default(),
        };
        self.work.computing_since = job.computing_since.clone();
        (self.work.running, self.work.stopped, self.work.began) = (true, is_leaving, Some(now.instant));
        job
    }

    /// Returns what to give the assembler: the step's output, and the given-up calls in it that were sealed already.
    pub(super) fn finish(&mut self, Done { linker, output, .. }: Done, now: Moment) -> (Option<Linked>, Vec<Span>) {
        (self.work.linker, self.work.running) = (linker, false);
        let Some(output) = output else {
            self.work.failing.get_or_insert(now.instant);
            return (None, Vec::new());
        };
        let Output {
            mut linked,
            batches,
            heard_ns,
            awaits_anchor,
            lost,
            found,
            redone,
            retired,
            given_up,
            dated,
            models,
            reports,
            effort,
        } = output;
        found.into_iter().for_each(|ordinal| self.sealed.insert(ordinal));
        let work = &mut self.work;
        let jumps = dated.into_iter().filter(|&batch| self.former_clocks.follow(batch)).count();
        if let Some(linked) = linked.as_mut().filter(|_| jumps > 0 || work.progress.is_none()) {
            linked.former_clocks.clone_from(&self.former_clocks.clocks);
        }
        work.failing = None;
        work.pace.note(effort);
        if let Some(last) = batches.checked_sub(1) {
            let due_ns = self.unlinked[last].due_ns.max(work.put_off_until_ns);
            work.heard_ns = Some(heard_ns.unwrap_or(due_ns).clamp(due_ns, due_ns + AHEAD_OF_HORIZON_NS_MAX));
            work.had_batch = Some(now.instant);
            // Otherwise an agent that died now would make prompt traces late.
            let first_ns = self.unlinked[0].due_ns.max(work.put_off_until_ns);
            let behind_ns = (now.time_ns - first_ns >= CATCHING_UP_NS).then_some(first_ns);
            work.undated_since_ns = work.undated_since_ns.or(behind_ns).filter(|_| awaits_anchor);
        } else if linked.is_some() && redone.is_empty() {
            (work.heard_ns, work.undated_since_ns) = (None, None);
        }
        if work.linker.as_ref().is_some_and(|linker| linker.matcher.is_in_doubt()) {
            work.pin.note_doubt(now.linked_ns);
        }
        work.progress = linked.as_ref().map(|linked| linked.progress.clone()).or(work.progress.take());
        if let Some(mut reports) = reports {
            // Only a batch tells what is open. A flush has merely given up waiting for one.
            for earlier in work.reports.iter_mut().flatten().filter(|it| batches == 0 && !it.stuck.is_empty()) {
                let now = reports.iter_mut().find(|report| report.instance == earlier.instance);
                now.into_iter().for_each(|report| report.stuck = std::mem::take(&mut earlier.stuck));
            }
            work.reports = Some(reports);
        }
        if let Some(models) = models {
            (self.models, work.saved) = (models, Some(now.instant));
        }
        // Empty ones stay among the others, or a next owner would take their place for a pause of the agent.
        let done = self.unlinked.drain(..batches);
        self.linked.extend(done.map(|batch| Stored { due_ns: batch.due_ns.max(work.put_off_until_ns), ..batch }));
        if self.has_more_to_come() {
            let told = linked.iter_mut().map(|linked| &mut linked.progress);
            told.chain(&mut self.work.progress).for_each(|progress| progress.last = false);
        }
        for (ordinals, spans) in retired {
            self.linked.retain(|batch| batch.ordinals != ordinals);
            self.survivors.extend(spans.into_iter().filter(|span| !self.sealed.contains(span.ordinal)));
        }
        while self.linked.pop_front_if(|batch| batch.ordinals.is_empty()).is_some() {}
        self.loans.retain(|loan| !redone.contains(&loan.lender));
        self.write_off(lost);
        let mut given_up = self.given_up.take(given_up, now.linked_ns);
        given_up.retain(|call| self.sealed.contains(call.ordinal));
        (linked, given_up)
    }

    /// Keeps what the linker knows for a next owner, and says whether that has changed.
    pub(super) fn note_robbed(&mut self) -> bool {
        let robbed = self.work.linker.as_ref().map(|linker| &linker.matcher.robbed);
        robbed.filter(|&robbed| *robbed != self.robbed).map(|robbed| self.robbed = robbed.clone()).is_some()
    }

    /// Tells the seats that have taken over sectors what they need to know of this host.
    pub(super) fn announce_again(&mut self, stay: &Stay, view: u64) -> bool {
        let since_view = std::mem::replace(&mut self.work.announced_view, view);
        if since_view == view {
            return false;
        }
        let unfinished = self.work.linker.as_ref().map(|linker| linker.matcher.unfinished()).unwrap_or_default();
        let sealed_calls: Vec<_> = self.given_up.iter().filter(|call| self.sealed.contains(call.ordinal)).collect();
        if !unfinished.is_empty() || !sealed_calls.is_empty() {
            stay.tell_assembler(Input::Again { since_view, unfinished, sealed_calls });
        }
        true
    }

    /// Its survivors wait for its next batch, as they did on its last owner.
    pub fn take_over(&mut self, horizon_ns: i64) {
        self.work.heard_ns = (!self.survivors.is_empty()).then_some(horizon_ns);
        self.former_horizon_ns = None;
    }

    /// Leaves to this seat the spans that it has linked, so that the next owner does not link them again.
    pub fn lend(&mut self, seat: Seat) {
        (self.work.progress, self.work.undated_since_ns) = (None, None);
        if let Some(linker) = self.work.linker.take() {
            let loan = self.loan(seat, &linker.finished);
            self.loans.push(loan);
        }
    }

    pub fn rest_if_dormant(&mut self, horizon_ns: i64) {
        if horizon_ns - self.heard.time_ns > DORMANT_AFTER_NS && self.pending() == 0 && !self.work.running {
            self.models.clear();
            self.work = Work { announced_view: self.work.announced_view, ..Work::default() };
        }
    }
}

/// For the hosts that are in no job. The others are announced when theirs ends.
pub(super) fn announce_again(stay: &Stay, books: &mut Books) {
    let idle = books.hosts.values_mut().filter(|book| !book.work.running && !book.has_lost_lender(&books.seats));
    for book in idle {
        if book.announce_again(stay, books.view)
            && let Some(progress) = book.work.progress.clone()
        {
            let (linked, former_clocks) = (Linked::with(progress), book.former_clocks.clocks.clone());
            stay.tell_assembler(Input::Linked(Linked { former_clocks, ..linked }.into()));
        }
    }
}
