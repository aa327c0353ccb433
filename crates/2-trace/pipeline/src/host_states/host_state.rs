//! All that is durable about one host: its account, and what is left to do with its spans.
//!
//! A host state is a function of the ingest log's entries, so whoever reads them from the same checkpoint gives each
//! span the same ordinal. Receipts name spans by those.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use reqpath_assemble::{ForgottenCalls, WAIT_NS};
use reqpath_blobs::BlobId;
use reqpath_catalog::{Account, Arrival, BatchArrival, CLOCK_SLACK_NS, Hosts, Moment, Taken};
use reqpath_link::{InstanceReport, MayLackCalls};
use reqpath_records::status::Ledger;
use reqpath_records::{
    BATCH_SPANS_MAX, BatchId, CaptureGap, Name, REQUEST_NS_MAX, SECOND_NS, ServedByService, Span, StreamId, WorkerId,
};
use serde::{Deserialize, Serialize};

use super::ahead::{Ahead, Origin};
use super::capture_losses::CaptureLosses;
use super::copies::Copies;
use super::dedup_candidates::DedupCandidates;
use super::doubt::Doubt;
use super::former_clocks::{BATCH_GAP_NS_MAX, FormerClocks};
use super::given_up::GivenUp;
use super::hand_over::LiveLoan;
use super::long_requests::LongRequests;
use super::losses::Losses;
use super::salt::{Salted, Window};
use super::saved::in_runs;
use super::unsure_calls::UnsureCalls;
use crate::clashing_agents::ClashingAgents;
use crate::detached::Detached;
use crate::ordinals::Ordinals;
use crate::pace::Pace;
use crate::packed;

/// More than any log objects hold that an owner had read since its checkpoint. An agent's counts can claim any number.
const PASSED_OVER_MAX: u64 = 1 << 20;
/// Less than this behind the horizon is only a late agent's usual delay.
const OVERDUE_NS_MIN: i64 = 10 * SECOND_NS;
/// Verdicts take a host that has been silent for longer to be gone, whether it is retired or not.
const SILENCE_NS_MAX: i64 = 600 * SECOND_NS;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct HostState {
    pub account: Account,
    pub heard: Moment,
    /// In cluster time, like `shipped_through_ns`.
    pub watermark_ns: i64,
    pub shipped_through_ns: i64,
    /// Every span that the agent was told is taken has one, even if it was refused or lost.
    pub(super) next_ordinal: u64,
    /// In committed traces, or never to be.
    #[serde(with = "in_runs")]
    pub sealed: Ordinals,
    pub doubt: Doubt,
    /// With spans that may be unsealed.
    #[serde(skip)]
    pub linked: VecDeque<Stored>,
    #[serde(skip)]
    pub unlinked: VecDeque<Stored>,
    pub ahead: Option<Ahead>,
    /// The unsealed spans of long requests, copied out of their batches so that they do not pin the ingest log.
    #[serde(with = "packed")]
    pub survivors: Vec<Span>,
    #[serde(with = "packed")]
    pub loans: Vec<Loan>,
    /// In order: the unsealed spans that an earlier owner had been given in time, and could not lend yet. Most wait for a
    /// request that is still open.
    #[serde(with = "packed", skip_serializing_if = "Vec::is_empty")]
    pub undecided: Vec<u64>,
    /// In which the assemblers have heard of its [inherited](Marks::is_inherited) batches.
    pub inherited_view: u64,
    /// Only on its way to an heir.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub live_loan: Option<LiveLoan>,
    #[serde(with = "packed")]
    pub given_up: GivenUp,
    #[serde(with = "packed", skip_serializing_if = "ForgottenCalls::is_empty")]
    pub forgotten_calls: ForgottenCalls,
    #[serde(skip_serializing_if = "super::models::are_compressed")]
    pub models: Bytes,
    /// As of its last step. Without it a next owner would begin a costly host with its longest step at full effort.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved_pace: Option<Pace>,
    /// Of its last arrival, unless a checkpoint had that.
    #[serde(skip)]
    pub(super) heard_position: Option<u64>,
    /// The uptime at which its agent was last kept waiting or told to keep its batches, unless it has caught up since.
    #[serde(skip)]
    pub(super) refused_ns: Option<i64>,
    pub(super) first_heard_ns: Option<i64>,
    /// From the first to the last of the receipts that name ordinals which no batch here has, as after a log object is
    /// lost.
    pub(super) overrun_ns: Option<(i64, i64)>,
    #[serde(rename = "suspects")]
    pub dedup_candidates: DedupCandidates,
    /// Its last owner's at the checkpoint, until it is taken over. The ingest log since then goes by this, as a backlog
    /// moves the horizon so fast that batches which came in time would seem overdue by today's.
    #[serde(skip)]
    pub former_horizon_ns: Option<i64>,
    pub former_clocks: FormerClocks,
    #[serde(rename = "robbed")]
    pub may_lack_calls: MayLackCalls,
    #[serde(skip_serializing_if = "Detached::is_empty")]
    pub detached: Detached,
    /// While it has several, only its linker can tell how far all of its agents have come.
    #[serde(skip_serializing_if = "ClashingAgents::is_empty")]
    #[serde(rename = "namesakes")]
    pub name_clash: ClashingAgents,
    pub losses: Losses,
    #[serde(skip_serializing_if = "CaptureLosses::is_empty")]
    pub capture_losses: CaptureLosses,
    /// When it was last retired, unless its agent had stopped before.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) retired_ns: Option<i64>,
    pub long_requests: LongRequests,
    #[serde(with = "packed", skip_serializing_if = "UnsureCalls::is_empty")]
    pub unsure_calls: UnsureCalls,
    /// The latest [parting](BatchArrival::is_parting), and its stream as its agent calls it.
    pub(super) parting: Option<(StreamId, BatchId)>,
    pub(super) copies: Copies,
    /// The newest branch, and when it was first heard.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) branched: Option<(StreamId, i64)>,
    #[serde(skip_serializing_if = "Salted::is_empty")]
    pub(super) salted: Salted,
    /// Of the batches that have come since these were last collected.
    #[serde(skip)]
    pub(super) served: ServedByService,
    /// As of its last step, here or on an earlier owner.
    #[serde(skip)]
    pub reports: Option<Vec<InstanceReport>>,
}

/// A batch in a log object.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub position: u64,
    pub blob: BlobId,
    pub bytes: Range<u32>,
    pub ordinals: Range<u64>,
    /// The owner's horizon waits here until the batch is joined. It is when the batch was cut, unless the horizon had
    /// passed that before the batch came.
    pub due_ns: i64,
    pub cut_ns: i64,
    pub stream: StreamId,
    /// How long after its watermark it was cut. It only orders the work, so a checkpoint does without it.
    #[serde(skip)]
    pub late_ns: i64,
    /// No node had it before this. A checkpoint's batches may have been sent at any time.
    #[serde(skip)]
    pub sent_after_ns: i64,
    #[serde(skip)]
    pub marks: Marks,
}

impl Stored {
    pub fn spans(&self) -> u64 {
        self.ordinals.end - self.ordinals.start
    }

    /// The cluster time of its watermark, roughly.
    pub fn reach_ns(&self) -> i64 {
        self.cut_ns.saturating_sub(self.late_ns)
    }

    pub fn is_overdue(&self) -> bool {
        self.due_ns.saturating_sub(self.cut_ns) > OVERDUE_NS_MIN
    }
}

/// What a pipeline notes on a batch.
#[derive(Clone, Copy, Default)]
pub(crate) struct Marks {
    /// The live pipeline reads it.
    pub is_copied: bool,
    /// The other pipeline answers for its spans.
    pub is_foreign: bool,
    /// The live pipeline is done with it, so an heir's does not read it.
    pub is_passed: bool,
    /// An earlier owner has linked it. It is read again for what that one's matcher held, and nothing waits for it.
    pub is_inherited: bool,
    /// The linker's lookahead has it.
    pub is_scanned: bool,
    /// It is read without its anchor, and so waits for the next.
    pub has_stale_anchor: bool,
    /// It is of a branch, whose first spans get new ids.
    pub salted: Option<Window>,
}

impl Marks {
    pub fn is_lent(self) -> bool {
        self.is_copied && self.is_foreign
    }
}

/// The unsealed spans that an earlier owner had linked when it handed the host over. It sees them through.
#[derive(Serialize, Deserialize)]
pub(crate) struct Loan {
    pub lender: WorkerId,
    /// In order.
    pub ordinals: Vec<u64>,
}

/// Where and when an arrival entered the ingest log.
#[derive(Clone, Copy)]
pub(crate) struct Entered {
    pub position: u64,
    pub blob: BlobId,
    pub at: Moment,
    pub horizon_ns: i64,
    /// An earlier release would not know a salted span for a copy.
    pub may_salt: bool,
}

impl HostState {
    /// For a host whose checkpoint is lost. Its ordinals begin beyond any that it had.
    pub(super) fn after_loss(account: Account, next_ordinal: u64) -> Self {
        let sealed = Ordinals::below(next_ordinal, std::iter::empty());
        // Its next arrival is not its first, so only a watermark can show that it is up to date.
        HostState { account, next_ordinal, sealed, first_heard_ns: Some(0), ..HostState::default() }
    }

    /// Takes the batches that are not repeats.
    pub(super) fn hear(&mut self, mut arrival: Arrival, mut entered: Entered) {
        entered.horizon_ns = entered.horizon_ns.min(self.former_horizon_ns.unwrap_or(i64::MAX));
        self.give_up_silent_backlog(entered.at, entered.horizon_ns);
        for finished in arrival.finished.drain(..) {
            if self.account.note_finished(finished) {
                self.losses.note_lost_stream();
            }
        }
        let (origin, ends_backlog) =
            (Origin::of(&arrival), self.ahead.as_ref().is_some_and(|it| it.is_reached_by(&arrival)));
        if self.account.follow_branches(&mut arrival, entered.at.time_ns) {
            self.note_progress(&arrival, origin, entered);
            self.take_batches(arrival, origin, entered);
        }
        if ends_backlog || self.ahead.is_some() && self.account.is_closed() {
            self.end_ahead(entered.horizon_ns);
        }
    }

    fn note_progress(&mut self, arrival: &Arrival, origin: Origin, Entered { position, at, may_salt, .. }: Entered) {
        if arrival.stream != origin.stream && self.account.last_heard(arrival.stream).is_none() {
            self.dedup_candidates.note_fork(arrival, origin.stream, &self.account, at.time_ns);
            self.branched = Some((arrival.stream, at.time_ns));
            if may_salt {
                self.salted.begin(arrival, at.time_ns);
            }
        }
        self.doubt.hear(arrival, &self.account, self.next_ordinal);
        let greeted_ns = self.first_heard_ns.filter(|&ns| ns > 0 && self.watermark_ns == 0);
        self.losses.of_stream(origin, |losses| losses.hear(arrival, &self.account, greeted_ns, at.time_ns));
        (self.heard, self.heard_position) = (at, Some(position));
        self.first_heard_ns.get_or_insert(at.time_ns);
        if arrival.overtaken().is_some() {
            self.ahead.iter_mut().for_each(|ahead| ahead.note_progress(arrival, at.time_ns));
            return;
        }
        let through_ns = self.shipped_through_ns(arrival).min(at.time_ns);
        self.shipped_through_ns = self.ahead.as_ref().map_or(through_ns, |ahead| ahead.from_ns.min(through_ns));
        let refused_ns = arrival.batches.is_empty().then_some(at.uptime_ns);
        self.refused_ns = arrival.backlog_since_ns.and(refused_ns.or(self.refused_ns));
    }

    fn take_batches(
        &mut self,
        mut arrival: Arrival,
        origin: Origin,
        entered @ Entered { at, horizon_ns, .. }: Entered,
    ) {
        let mut spans_before = arrival.report.acknowledged;
        let spans_cut = spans_before.saturating_add(arrival.report.in_flight);
        let mut missing = self.account.hear(arrival.stream, std::mem::take(&mut arrival.report), at.time_ns);
        let follows_gap =
            arrival.batches.first().is_some_and(|first| first.number > self.account.next_number(origin.stream));
        if let Some(left_out) = arrival.left_out.filter(|_| follows_gap && arrival.stream == origin.stream) {
            // Its node knew them to be in a log object, which has been lost since.
            spans_before += left_out;
            missing += self.account.count_missing(origin.stream, spans_before, at.time_ns);
        }
        let spare = self.spare_ordinals(origin, spans_cut.saturating_sub(spans_before));
        self.pass_over(origin, missing.min(spare), horizon_ns);
        for mut batch in std::mem::take(&mut arrival.batches) {
            let was_given_up = self.account.was_given_up(arrival.stream, &batch, spans_before, at.time_ns);
            spans_before = spans_before.saturating_add(batch.spans.into());
            if matches!(batch.taken, Taken::Refused(_)) && !was_given_up {
                batch.spans = self.account.unaccounted(arrival.stream, batch.spans, spans_before);
            }
            let is_new_start = batch.spans > 0 && self.account.taken(arrival.stream) == 0;
            let take = if arrival.overtaken().is_some() { Account::take_ahead } else { Account::take };
            if was_given_up || !take(&mut self.account, arrival.stream, &batch) {
                continue;
            }
            if is_new_start
                && self.sealed.end() > self.next_ordinal
                && !self.repeats_lost_log_object(batch.cluster_cut_ns())
            {
                // Receipts have used the ordinals of a lost log object, whose stream has not said how many there were.
                self.overrun_ns.into_iter().for_each(|it| self.dedup_candidates.note_unexplained(it.1, it));
                self.sealed.insert_all(self.next_ordinal..self.sealed.end());
                self.next_ordinal = self.sealed.end();
            }
            self.follow_succession(&arrival, origin, &batch, at.time_ns);
            match arrival.overtaken() {
                Some(overtaken) => self.go_ahead(arrival.stream, overtaken, batch.cluster_cut_ns().min(at.time_ns)),
                None if matches!(batch.taken, Taken::Greeting) => {}
                // Its agent has nothing older left.
                None if self.ahead.as_ref().is_some_and(|ahead| !ahead.awaits(origin)) => self.end_ahead(horizon_ns),
                None => {}
            }
            let is_branch = arrival.stream != origin.stream;
            self.losses.of_stream(origin, |losses| losses.take(arrival.stream, is_branch, &batch, at.time_ns));
            self.losses.settle_aside(origin.stream, batch.number);
            self.store(&arrival, &batch, origin, entered);
        }
    }

    /// A new stream names the one before only while that has batches left. Their common cut always tells.
    fn follow_succession(&mut self, arrival: &Arrival, origin: Origin, batch: &BatchArrival, now_ns: i64) {
        let parted = self.parting.take_if(|(_, parting)| batch.number == 0 && parting.cut_ns == batch.cut_ns);
        if let Some((ended, parting)) = parted {
            self.dedup_candidates.note_successor(ended, parting, arrival.stream, batch, now_ns);
            self.losses.go_on_in(arrival.stream);
        } else if let Some(overtaken) = arrival.overtaken() {
            self.dedup_candidates.note_overtaking(overtaken, arrival.stream, batch, &self.account, now_ns);
        } else if batch.is_parting() {
            self.parting = Some((origin.stream, batch.id()));
        }
        if arrival.position.is_some() {
            self.dedup_candidates.follow_overtaken(origin, batch.id());
        }
    }

    fn store(&mut self, arrival: &Arrival, batch: &BatchArrival, origin: Origin, entered: Entered) {
        let Entered { position, blob, at, horizon_ns, .. } = entered;
        let Taken::Stored { bytes, watermark_ns } = batch.taken.clone() else {
            return self.pass_over(origin, u64::from(batch.spans).min(BATCH_SPANS_MAX as u64), horizon_ns);
        };
        // A time to come says nothing of how far the host has come.
        let watermark_ns = if watermark_ns > at.time_ns + CLOCK_SLACK_NS { i64::MIN } else { watermark_ns };
        let cut_ns = batch.cluster_cut_ns().min(at.time_ns);
        self.salted.follow(arrival.stream, batch);
        let stored = Stored {
            position,
            blob,
            bytes,
            ordinals: self.number(origin, batch.spans.into(), horizon_ns),
            due_ns: cut_ns.max(horizon_ns),
            cut_ns,
            stream: arrival.stream,
            late_ns: cut_ns.saturating_sub(watermark_ns).clamp(0, WAIT_NS),
            sent_after_ns: arrival.sent_after_ns(batch, at.time_ns),
            marks: self.first_marks(arrival.stream, cut_ns),
        };
        match self.dedup_candidates.forks.iter().any(|fork| fork.may_hold(arrival.stream, batch.began_ns)) {
            true => self.withhold(&batch.served),
            false => self.served.add(&batch.served),
        }
        if let Some(age_s) = batch.open_for_s {
            self.note_open(i64::from(age_s.get()) * SECOND_NS, stored.reach_ns());
        }
        let (queue, reached_ns) = match self.ahead.as_mut().filter(|_| arrival.overtaken().is_some()) {
            Some(ahead) => (&mut ahead.batches, &mut ahead.watermark_ns),
            None => (&mut self.unlinked, &mut self.watermark_ns),
        };
        // A node that was paused can commit a batch of an earlier stream long after. No clock may set it ahead.
        *reached_ns = watermark_ns.max(*reached_ns).min(at.time_ns);
        match self.dedup_candidates.admit(&stored, arrival.surely_sent_after_ns(batch, at.time_ns)) || batch.spans == 0
        {
            true => queue.push_back(stored),
            false => self.give_up(stored),
        }
    }

    /// Until its first answer, a machine that has gone back to a snapshot reckons cluster time on from there.
    pub(super) fn first_marks(&self, stream: StreamId, cut_ns: i64) -> Marks {
        let is_stale = |(branch, heard_ns)| branch == stream && cut_ns.saturating_add(CLOCK_SLACK_NS) < heard_ns;
        let has_stale_anchor = self.branched.is_some_and(is_stale);
        Marks { has_stale_anchor, salted: self.salted.window(stream), ..Marks::default() }
    }

    fn note_open(&mut self, age_ns: i64, at_ns: i64) {
        if self.long_requests.note(at_ns.saturating_sub(age_ns), at_ns) {
            let unsealed_ns = self.batches().map(Stored::reach_ns).chain(self.clashing_agent_missed_since_ns());
            let sealed_until_ns = unsealed_ns.fold(self.watermark_ns, i64::min);
            self.long_requests.forget_before(sealed_until_ns, &self.losses.periods());
        }
    }

    /// Spans that are missing before its first batch were in a lost log object, or in what the catalog itself has lost.
    pub(super) fn date_first_loss(&mut self, until_ns: i64, name: Name, hosts: &Hosts) {
        // A lost checkpoint knew of the earlier ones, and most are in traces.
        let first_heard_ns = self.first_heard_ns.filter(|&ns| ns > 0);
        if let Some(from_ns) = first_heard_ns.and_then(|heard_ns| hosts.unknown_since_ns(name, heard_ns)) {
            self.losses.note(from_ns, until_ns);
        }
    }

    pub(super) fn retire(&mut self, at: Moment) {
        if !self.account.retired {
            self.retired_ns = (!self.account.has_stopped()).then_some(at.time_ns);
        }
        self.account.retire();
    }

    /// The times within which it lost spans. A retired host's backlog and silence count only until it is heard again.
    pub fn loss_periods(&self) -> Vec<CaptureGap> {
        let heard_ns = self.heard.time_ns;
        let silence_ns =
            self.retired_ns.filter(|_| self.account.retired).map(|ns| (ns - heard_ns).clamp(0, SILENCE_NS_MAX));
        let unheard = silence_ns.or(self.account.has_retired_backlog().then_some(0)).map(|silence_ns| CaptureGap {
            from_ns: self.watermark_ns.min(heard_ns - 1),
            until_ns: heard_ns + silence_ns,
        });
        self.losses.periods().into_iter().chain(unheard).collect()
    }

    /// To be called before the arrival is heard. It speaks of one stream, and a restarted agent may have more in others.
    fn shipped_through_ns(&self, Arrival { stream, report, batches, backlog_since_ns, .. }: &Arrival) -> i64 {
        let last_cut_ns = batches.iter().rfind(|it| !matches!(it.taken, Taken::Greeting)).map(|it| it.cluster_cut_ns());
        let is_beginning = !report.ended && last_cut_ns.is_none() && self.account.next_number(*stream) <= 1;
        match *backlog_since_ns {
            // It was pushed back, so this stream is the oldest that its agent has.
            Some(since_ns) if batches.is_empty() => since_ns,
            _ if !self.account.has_unfinished_besides(*stream) => backlog_since_ns.unwrap_or(i64::MAX),
            since_ns if is_beginning => since_ns.unwrap_or(i64::MAX).min(self.shipped_through_ns),
            None if report.ended => last_cut_ns.unwrap_or(i64::MIN).max(self.shipped_through_ns),
            since_ns => since_ns.unwrap_or(i64::MAX),
        }
    }

    /// Whether batches are known to follow those that are linked, so that a farewell among them was not the host's last.
    pub fn has_more_to_come(&self) -> bool {
        let is_awaited = |id| self.losses.last_stream().is_some_and(|last| last != id);
        !self.unlinked.is_empty() || self.ahead.is_some() || self.account.new_stream().is_some_and(is_awaited)
    }

    /// For a stream's first spans: whether a lost log object held them too, so that they must get the same ordinals
    /// again.
    fn repeats_lost_log_object(&self, cut_ns: i64) -> bool {
        self.overrun_ns.is_some_and(|(at_ns, _)| cut_ns <= at_ns && !self.account.has_broken_off_before(at_ns))
    }

    /// Takes what a receipt of that time says.
    pub(super) fn seal(&mut self, ordinals: &[u64], at_ns: i64) {
        let was_overrun = self.sealed.end() > self.next_ordinal;
        ordinals.iter().for_each(|&ordinal| self.sealed.insert(ordinal));
        let earlier_ns = self.overrun_ns.filter(|_| was_overrun).map(|(first_ns, _)| first_ns);
        self.overrun_ns = (self.sealed.end() > self.next_ordinal).then(|| (earlier_ns.unwrap_or(at_ns), at_ns));
    }

    /// How far it has reported. One that has only greeted owes nothing from before that.
    pub fn reported_ns(&self) -> i64 {
        if self.watermark_ns == 0 { self.first_heard_ns.unwrap_or(self.heard.time_ns) } else { self.watermark_ns }
    }

    /// The cluster time since which one of its agents is silent, while another is heard.
    pub fn clashing_agent_missed_since_ns(&self) -> Option<i64> {
        let (linked_ns, anchor) = self.former_clocks.left_off_before(None)?;
        Some(self.name_clash.silent_since_ns(linked_ns)?.saturating_sub(anchor.offset_ns))
    }

    /// How far it has reported ahead of a backlog.
    pub fn present_ns(&self) -> Option<i64> {
        self.ahead.as_ref().map(|ahead| ahead.watermark_ns)
    }

    /// Gives ordinals to spans that no batch here holds.
    fn pass_over(&mut self, origin: Origin, spans: u64, horizon_ns: i64) {
        if spans > 0 {
            let ordinals = self.number(origin, spans.min(PASSED_OVER_MAX), horizon_ns);
            self.sealed.insert_all(ordinals);
        }
    }

    /// Counts those of these spans as lost that are neither sealed nor in a lender's hands.
    pub fn write_off(&mut self, ordinals: impl IntoIterator<Item = u64>) {
        let mut noted = 0..0;
        for ordinal in ordinals {
            if !self.sealed.contains(ordinal) && !self.is_lent(ordinal) {
                self.sealed.insert(ordinal);
                self.account.write_off(1);
                if !noted.contains(&ordinal) {
                    noted = self.note_loss(ordinal);
                }
            }
        }
    }

    /// Notes the period of a lost span, and returns the ordinals that have the same.
    fn note_loss(&mut self, ordinal: u64) -> Range<u64> {
        let (from_ns, until_ns, ordinals) = match self.batches().find(|batch| batch.ordinals.contains(&ordinal)) {
            Some(batch) => (batch.reach_ns() - BATCH_GAP_NS_MAX, batch.cut_ns, batch.ordinals.clone()),
            // Only the spans of long requests outlive their batches.
            None => (self.heard.time_ns - REQUEST_NS_MAX, self.heard.time_ns, ordinal..ordinal + 1),
        };
        self.losses.note(from_ns, until_ns);
        ordinals
    }

    /// Batches that came by `sent_ns`, and of which this host state knows nothing, were sealed between these times. Its
    /// own have been looked for in those traces, of which some up to `gone_until_ns` were not there.
    pub(super) fn suspect_repeats(
        &mut self,
        sent_ns: i64,
        (from_ns, until_ns): (i64, i64),
        gone_until_ns: Option<i64>,
    ) {
        if let Some(gone_ns) = gone_until_ns {
            self.give_up_repeats(gone_ns.min(sent_ns));
            self.dedup_candidates.note_unknowable(gone_ns.min(sent_ns), (from_ns, until_ns));
        }
        if gone_until_ns < Some(sent_ns) {
            self.dedup_candidates.note_unexplained(sent_ns, (gone_until_ns.unwrap_or(from_ns), until_ns));
        }
    }

    /// Gives up every batch that may have been sent by then, also if it is yet to come.
    pub(super) fn give_up_repeats(&mut self, sent_ns: i64) {
        self.give_up_batches(|batch| batch.sent_after_ns <= sent_ns);
        self.dedup_candidates.unknowable_until_ns = self.dedup_candidates.unknowable_until_ns.max(Some(sent_ns));
    }

    /// For a host state that no linker has begun on. Linked without their spans, they would vouch that there were none.
    fn give_up_batches(&mut self, is_chosen: impl Fn(&Stored) -> bool) {
        let mut chosen = Vec::new();
        for queue in [&mut self.unlinked].into_iter().chain(self.ahead.as_mut().map(|ahead| &mut ahead.batches)) {
            chosen.extend(queue.iter().filter(|batch| is_chosen(batch)).cloned());
            queue.retain(|batch| !is_chosen(batch));
        }
        chosen.into_iter().for_each(|batch| self.give_up(batch));
    }

    fn give_up(&mut self, batch: Stored) {
        self.dedup_candidates.note_given_up(&batch);
        self.write_off(batch.ordinals);
    }

    /// For when nothing tells which of the spans that came before this position are in traces.
    pub(super) fn write_off_before(&mut self, position: u64) {
        let later = self.batches().find(|batch| batch.position > position);
        let end = later.map_or(u64::MAX, |batch| batch.ordinals.start).min(self.reserved().start);
        self.loans.clear();
        self.write_off(Vec::from_iter(self.sealed.missing(0..end)));
        self.give_up_batches(|batch| batch.position <= position);
    }

    pub fn is_lent(&self, ordinal: u64) -> bool {
        self.loans.iter().any(|loan| loan.ordinals.binary_search(&ordinal).is_ok())
    }

    /// How many of the batch's unsealed spans an earlier owner sees through.
    pub fn lent_spans(&self, Stored { ordinals, .. }: &Stored) -> u64 {
        let within = |Loan { ordinals: lent, .. }: &Loan| {
            let [first, end] = [ordinals.start, ordinals.end].map(|bound| lent.partition_point(|&it| it < bound));
            lent[first..end].iter().filter(|&&ordinal| !self.sealed.contains(ordinal)).count() as u64
        };
        self.loans.iter().map(within).sum()
    }

    /// What this worker would lend, given the spans that its linker has finished with.
    pub fn loan(&self, lender: WorkerId, finished: &Ordinals) -> Loan {
        let unsealed = self.sealed.missing(0..self.next_ordinal);
        Loan { lender, ordinals: unsealed.filter(|&it| finished.contains(it) && !self.is_lent(it)).collect() }
    }

    pub fn batches(&self) -> impl Iterator<Item = &Stored> {
        self.linked.iter().chain(&self.unlinked).chain(self.batches_ahead())
    }

    pub fn batches_mut(&mut self) -> impl Iterator<Item = &mut Stored> {
        let ahead = self.ahead.iter_mut().flat_map(|ahead| &mut ahead.batches);
        self.linked.iter_mut().chain(&mut self.unlinked).chain(ahead)
    }

    pub fn batches_ahead(&self) -> impl Iterator<Item = &Stored> {
        self.ahead.iter().flat_map(|ahead| &ahead.batches)
    }

    pub fn pending(&self) -> u64 {
        self.sealed.count_missing(0..self.reserved().start)
            + self.sealed.count_missing(self.reserved().end..self.next_ordinal)
    }

    pub fn ledger(&self) -> Ledger {
        self.account.ledger(self.pending())
    }

    /// From the oldest on. The newest stays beside any survivors: without a batch, a next owner would link those only when
    /// the agent is heard again, and their callers would not wait for that.
    pub fn forget_linked(&mut self, is_done: impl Fn(&Stored, &Ordinals) -> bool) {
        let kept = usize::from(!self.survivors.is_empty());
        while self.linked.len() > kept && self.linked.pop_front_if(|batch| is_done(batch, &self.sealed)).is_some() {}
    }

    pub fn forget_sealed(&mut self, horizon_ns: i64) {
        self.given_up.forget_old(horizon_ns, &mut self.forgotten_calls);
        self.sealed.shrink();
        self.survivors.retain(|span| !self.sealed.contains(span.ordinal));
        // A later batch stays, since a new linker learns from it which of the spans listed as open are sealed.
        self.forget_linked(|batch, sealed| sealed.count_missing(batch.ordinals.clone()) == 0);
        let sealed = &self.sealed;
        self.unsure_calls.forget(sealed);
        let first_pending = sealed.missing(0..self.next_ordinal).next();
        self.former_clocks.forget_before(first_pending.unwrap_or(self.next_ordinal));
        self.dedup_candidates.forget_before(first_pending.unwrap_or(self.next_ordinal));
        self.undecided.retain(|&ordinal| !sealed.contains(ordinal));
        self.loans.retain_mut(|loan| {
            loan.ordinals.retain(|&ordinal| !sealed.contains(ordinal));
            !loan.ordinals.is_empty()
        });
    }
}
