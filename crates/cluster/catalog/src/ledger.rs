//! One host's account of its spans: what its agent says that it captured, against what the cluster took.

mod branches;
mod fingerprints;
mod unread;
mod unverified;

use std::collections::{BTreeMap, VecDeque};

use reqpath_records::status::Ledger;
use reqpath_records::{AGENT_CRASHED, CaptureGap, Name, REPORT_ITEMS_MAX, SECOND_NS, StreamId, StreamReport};
use serde::{Deserialize, Serialize};

use self::branches::Branches;
pub use self::fingerprints::{Fingerprints, Recall};
use self::unverified::Unverified;
use crate::command::QuietStream;
use crate::log_object::{BatchArrival, Taken};

/// Older streams are folded into one total.
const STREAMS_MAX: usize = 64;
/// Of those, so many are still known if an old copy of the agent's disk sends them again.
const FOLDED_STREAMS_MAX: usize = 4096;

/// A stream left silent this long while a later one of its host ships has lost its spool.
const ABANDONED_AFTER_NS: i64 = 60 * SECOND_NS;

pub(crate) const MISSING: &str = "missing_after_acknowledgement";
pub(crate) const WRITTEN_OFF: &str = "written_off";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    streams: Vec<Stream>,
    /// The counts of older streams, and what the cluster itself has lost.
    folded: StreamReport,
    refused: BTreeMap<Name, u64>,
    pub(crate) stored: u64,
    pub retired: bool,
    /// Only the first release counted these two here.
    pub(crate) sealed: u64,
    pub(crate) expired: u64,
    /// An account is stored by position, so this is stored apart.
    #[serde(skip)]
    pub memo: StreamMemo,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StreamMemo {
    /// The last that was heard before it had ended. The order of hearing does not tell, since it greets first.
    running: Option<StreamId>,
    /// When such a stream last brought more than a greeting. Its agent had no earlier stream left to ship by then.
    shipping_ns: Option<i64>,
    branches: Branches,
    unverified: Unverified,
    folded: VecDeque<StreamId>,
    /// When the latest of all folded streams was last heard.
    #[serde(skip_serializing_if = "Option::is_none")]
    folded_ns: Option<i64>,
    missed: Vec<Missed>,
    /// Last reports that were lost, and that the catalog or the agent has told again. They count, and decide no batch's fate.
    unread: Vec<Stream>,
    /// Of the missing spans, those of which only a lost checkpoint knew. Most are in traces.
    #[serde(skip_serializing_if = "Option::is_none")]
    unproven: Option<u64>,
    /// Spans that several branches report as captured, beyond the first time.
    copies: u64,
    /// Only an old copy of the disk has said that the running stream ended, as a machine from its image does.
    ended_by_copy: Option<StreamId>,
}

/// The latest time at which a stream's spans were counted as missing. Their batches' numbers are not known.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Missed {
    stream: StreamId,
    /// Its spans up to here were then taken or counted.
    taken: u64,
    at_ns: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stream {
    id: StreamId,
    pub next_number: u64,
    /// Spans stored, refused or found to be missing.
    pub taken: u64,
    /// The agent was past batches that the first release, restored from a backup, did not have. It moved what it
    /// still held to a new stream, and counted it there.
    pub broken_off: bool,
    report: StreamReport,
    heard_ns: i64,
}

impl Stream {
    /// The agent's own count, less what was taken after it counted.
    fn in_flight(&self) -> u64 {
        self.report.in_flight.saturating_sub(self.taken.saturating_sub(self.report.acknowledged))
    }

    fn is_done(&self) -> bool {
        self.report.ended && self.in_flight() == 0
    }

    fn add_to(&self, total: &mut StreamReport, lost_as: Option<&str>) {
        let missing = self.report.acknowledged.saturating_sub(self.taken);
        let (moved, in_flight) = if self.broken_off { (self.in_flight(), 0) } else { (0, self.in_flight()) };
        add_count(&mut total.dropped, MISSING.into(), missing);
        total.captured = total.captured.saturating_add(self.report.captured.saturating_sub(moved));
        // An old copy of the agent's disk takes spans for lost in a crash that the original went on to ship.
        let mut dropped = self.report.dropped.clone();
        let shipped = self.taken.saturating_sub(self.report.acknowledged.saturating_add(self.report.in_flight));
        take_count(&mut dropped, AGENT_CRASHED.into(), shipped);
        add_counts(&mut total.dropped, &dropped);
        add_counts(&mut total.unseen, &self.report.unseen);
        match lost_as {
            Some(reason) => add_count(&mut total.dropped, reason.into(), in_flight),
            None => total.in_flight = total.in_flight.saturating_add(in_flight),
        }
    }
}

impl Account {
    /// Returns how many spans the agent was told are taken, and this account lacks: the cluster was restored from a
    /// backup, or a log object was lost. They are counted, and the stream goes on after them.
    pub fn hear(&mut self, id: StreamId, report: StreamReport, now_ns: i64) -> u64 {
        if self.memo.folded.contains(&id) {
            return 0;
        }
        if self.stream(id).is_none() && self.streams.len() >= STREAMS_MAX {
            self.fold_oldest();
        }
        self.memo.shipping_ns = Some(self.shipping_ns());
        if let Some(stream) = self.streams.iter().rfind(|stream| stream.id == id) {
            self.memo.branches.note_backlog(stream, &report);
            let was_open = !stream.report.ended || self.memo.ended_by_copy == Some(id);
            if report.ended && was_open && self.memo.running == Some(id) {
                self.memo.ended_by_copy = (report.captured < stream.report.captured).then_some(id);
            }
        }
        let stream = self.note_report(id, report, now_ns);
        let (acknowledged, has_ended) = (stream.report.acknowledged, stream.report.ended);
        self.memo.running = if has_ended { self.memo.running } else { Some(id) };
        self.count_missing(id, acknowledged, now_ns)
    }

    /// The cluster once took a stream's first so many spans. Counts and returns those that this account lacks.
    pub fn count_missing(&mut self, id: StreamId, spans: u64, now_ns: i64) -> u64 {
        let Some(stream) = self.streams.iter_mut().rfind(|stream| stream.id == id) else { return 0 };
        let missing = spans.saturating_sub(stream.taken);
        (stream.taken, stream.broken_off) = (stream.taken + missing, false);
        let missed = Missed { stream: id, taken: stream.taken, at_ns: now_ns };
        if stream.is_done() {
            self.memo.branches.note_done(id);
        }
        if missing > 0 {
            self.memo.missed.retain(|it| it.stream != id);
            self.memo.missed.push(missed);
        }
        add_count(&mut self.folded.dropped, MISSING.into(), missing);
        missing
    }

    /// The running stream, if it has come further than `known` says.
    pub fn quiet_stream(&self, known: &Account) -> Option<QuietStream> {
        let stream = self.stream(self.memo.running?).filter(|it| it.taken > known.taken(it.id) && !self.retired)?;
        let (acknowledged, in_flight) = (stream.taken, stream.in_flight());
        let report = StreamReport { acknowledged, in_flight, gaps: Vec::new(), ..stream.report.clone() };
        Some(QuietStream { id: stream.id, report, heard_ns: stream.heard_ns })
    }

    pub(crate) fn note_quiet(&mut self, QuietStream { id, report, heard_ns }: QuietStream) {
        let retired = self.retired;
        self.hear(id, report, heard_ns + 1);
        // The catalog does not keep the memo, so nothing may depend on it.
        (self.retired, self.memo.running) = (retired, None);
    }

    /// For a host whose host states are lost, from the last reports that the catalog has. All their spans count as
    /// missing.
    pub fn after_loss(&self) -> Account {
        let missed = |stream: &Stream| Missed { stream: stream.id, taken: stream.taken, at_ns: stream.heard_ns };
        let heard_ns = self.streams.iter().map(|stream| stream.heard_ns);
        let folded_ns = heard_ns.max().filter(|_| self.streams.len() >= STREAMS_MAX);
        let memo = StreamMemo { missed: self.streams.iter().map(missed).collect(), folded_ns, ..StreamMemo::default() };
        Account { memo, ..self.clone() }
    }

    /// For such an account, once it has heard what is left of the ingest log.
    pub fn note_rebuilt(&mut self) {
        self.memo.unproven = self.ledger(0).dropped_by_reason.get(&MISSING.into()).copied();
    }

    pub fn unproven(&self) -> Option<u64> {
        self.memo.unproven
    }

    /// Whether a batch that came then, after so many spans of its stream, repeats spans that were counted as missing.
    /// Some of them may be in traces all the same.
    pub fn was_given_up(&self, id: StreamId, batch: &BatchArrival, spans_before: u64, now_ns: i64) -> bool {
        self.counted_ns(id, batch, spans_before, now_ns).is_some_and(|at_ns| at_ns <= now_ns)
    }

    /// When such a batch's spans were counted as missing. That may be after it came, if the ingest log is read again.
    fn counted_ns(&self, id: StreamId, batch: &BatchArrival, spans_before: u64, now_ns: i64) -> Option<i64> {
        // The previous release believes the cut, and may read a log object that has no anchors.
        let cut_ns = if batch.anchor.is_some() { batch.cut_after_ns(now_ns) } else { batch.cluster_cut_ns() };
        self.missed(id).filter(|it| spans_before < it.taken && cut_ns <= it.at_ns).map(|it| it.at_ns)
    }

    fn missed(&self, id: StreamId) -> Option<Missed> {
        self.memo.missed.iter().copied().find(|missed| missed.stream == id)
    }

    fn fold_oldest(&mut self) {
        let claim = |stream: &Stream| (Some(stream.id) == self.memo.running, !stream.is_done(), stream.heard_ns);
        let Some(oldest) = (0..self.streams.len()).min_by_key(|&index| claim(&self.streams[index])) else { return };
        let stream = self.streams.remove(oldest);
        self.memo.folded_ns = self.memo.folded_ns.max(Some(stream.heard_ns));
        self.fold(stream);
    }

    fn fold(&mut self, stream: Stream) {
        self.with_last_report(&stream).add_to(&mut self.folded, Some("spool_lost"));
        let gaps = &mut self.folded.gaps;
        gaps.extend(&stream.report.gaps);
        gaps.sort_unstable();
        gaps.dedup();
        gaps.drain(..gaps.len().saturating_sub(REPORT_ITEMS_MAX));
        self.memo.unread.retain(|unread| unread.id != stream.id);
        self.memo.branches.fold(&stream);
        self.memo.missed.retain(|missed| missed.stream != stream.id);
        self.memo.folded.extend(stream.is_done().then_some(stream.id));
        self.memo.folded.drain(..self.memo.folded.len().saturating_sub(FOLDED_STREAMS_MAX));
    }

    /// For a stream that was just heard. Returns false if the batch is a repeat.
    pub fn take(&mut self, id: StreamId, batch: &BatchArrival) -> bool {
        let is_read_again = self.stream(id).is_some_and(|stream| self.is_read_again(stream));
        let stream = self.streams.iter_mut().rfind(|stream| stream.id == id && batch.number >= stream.next_number);
        let Some(stream) = stream else { return false };
        stream.next_number = batch.number.saturating_add(1);
        match is_read_again {
            true => _ = take_count(&mut self.folded.dropped, MISSING.into(), batch.spans.into()),
            false => stream.taken += u64::from(batch.spans),
        }
        self.memo.branches.note(stream, batch);
        if !stream.report.ended && !matches!(batch.taken, Taken::Greeting) {
            self.memo.shipping_ns = Some(stream.heard_ns);
        }
        match batch.taken {
            Taken::Stored { .. } | Taken::Greeting => self.stored += u64::from(batch.spans),
            Taken::Refused(reason) => self.refuse(reason, batch.spans.into()),
        }
        true
    }

    /// The same for a batch that has overtaken a backlog, whose streams may wait their turn for any time.
    pub fn take_ahead(&mut self, id: StreamId, batch: &BatchArrival) -> bool {
        let (shipping_ns, is_new) = (self.memo.shipping_ns, self.take(id, batch));
        self.memo.shipping_ns = shipping_ns;
        is_new
    }

    /// Of a damaged batch's spans, after which its agent counts `spans_through` in the stream. The last of several
    /// damaged batches bears the spans of all, and the earlier ones may have been taken before the damage.
    pub fn unaccounted(&self, id: StreamId, spans: u32, spans_through: u64) -> u32 {
        match self.stream(id).filter(|stream| !self.is_read_again(stream)) {
            Some(stream) => spans_through.saturating_sub(stream.taken).min(spans.into()) as u32,
            None => spans,
        }
    }

    /// The ingest log is being read again after a loss, and still has batches that were counted as missing.
    fn is_read_again(&self, stream: &Stream) -> bool {
        self.missed(stream.id).is_some_and(|missed| stream.heard_ns < missed.at_ns)
    }

    pub fn write_off(&mut self, spans: u64) {
        // A live pipeline's account is empty.
        self.stored = self.stored.saturating_sub(spans);
        add_count(&mut self.folded.dropped, WRITTEN_OFF.into(), spans);
    }

    /// For stored spans that another branch has brought too.
    pub fn forget_copies(&mut self, spans: u64) {
        (self.stored, self.memo.copies) = (self.stored - spans, self.memo.copies + spans);
    }

    /// For stored spans that another branch may have brought too.
    pub fn count_possible_copies(&mut self, spans: u64) {
        add_count(&mut self.folded.unseen, Ledger::POSSIBLE_COPIES.into(), spans);
    }

    /// What its agent had not shipped is lost, unless that is heard again.
    pub fn retire(&mut self) {
        self.retired = true;
    }

    pub fn has_retired_backlog(&self) -> bool {
        self.retired && self.streams.iter().any(|stream| self.with_last_report(stream).in_flight() > 0)
    }

    /// Records a stream's report, unless a newer one overtook it.
    pub(crate) fn note_report(&mut self, id: StreamId, report: StreamReport, now_ns: i64) -> &mut Stream {
        self.retired = false;
        let index = self.streams.iter().rposition(|stream| stream.id == id).unwrap_or_else(|| {
            // Only the replay of the first release's log gets here with no room, and must fold as that did.
            if self.streams.len() == STREAMS_MAX {
                let oldest = (0..STREAMS_MAX).min_by_key(|&index| self.streams[index].heard_ns).unwrap_or(0);
                self.streams.remove(oldest).add_to(&mut self.folded, Some("spool_lost"));
            }
            self.streams.push(Stream {
                id,
                next_number: 0,
                taken: 0,
                broken_off: false,
                report: StreamReport::default(),
                heard_ns: 0,
            });
            self.streams.len() - 1
        });
        let stream = &mut self.streams[index];
        // An agent that is back with an old copy of its disk ends its stream with lower counts than it once sent.
        let ended = stream.report.ended || report.ended;
        if (report.captured, report.acknowledged) >= (stream.report.captured, stream.report.acknowledged) {
            stream.report = report;
        }
        stream.report.ended = ended;
        stream.broken_off |= stream.report.acknowledged > stream.taken;
        stream.heard_ns = now_ns;
        stream
    }

    /// Whether a stream that had more to ship has not been heard since then.
    pub fn has_broken_off_before(&self, time_ns: i64) -> bool {
        self.streams.iter().any(|stream| !stream.is_done() && stream.heard_ns <= time_ns)
    }

    pub fn streams_heard_since(&self, time_ns: i64) -> usize {
        self.streams.iter().filter(|stream| stream.heard_ns >= time_ns).count()
    }

    /// Whether any other stream may have more to ship.
    pub fn has_unfinished_besides(&self, id: StreamId) -> bool {
        self.streams.iter().any(|stream| stream.id != id && !stream.is_done())
    }

    /// The running stream, if no more than a greeting has been taken of it.
    pub fn new_stream(&self) -> Option<StreamId> {
        self.stream(self.memo.running?).filter(|it| !it.report.ended && it.next_number <= 1).map(|stream| stream.id)
    }

    pub fn next_number(&self, id: StreamId) -> u64 {
        self.stream(id).map_or(0, |stream| stream.next_number)
    }

    pub fn taken(&self, id: StreamId) -> u64 {
        self.stream(id).map_or(0, |stream| stream.taken)
    }

    /// When a stream was last heard, and how many spans it had dropped by then.
    pub fn last_heard(&self, id: StreamId) -> Option<(i64, u64)> {
        self.stream(id).map(|stream| (stream.heard_ns, sum(&stream.report.dropped)))
    }

    fn stream(&self, id: StreamId) -> Option<&Stream> {
        self.streams.iter().rfind(|stream| stream.id == id)
    }

    pub(crate) fn refuse(&mut self, reason: Name, spans: u64) {
        add_count(&mut self.refused, reason, spans);
    }

    /// The agent said that it was stopping, and has shipped everything.
    pub fn is_closed(&self) -> bool {
        self.is_closed_by(Stream::is_done)
    }

    /// The same as it is shown, which also goes by the last reports that were lost.
    pub fn has_stopped(&self) -> bool {
        self.is_closed_by(|stream| self.with_last_report(stream).is_done())
    }

    fn is_closed_by(&self, is_done: impl Fn(&Stream) -> bool) -> bool {
        // A slow node can commit an earlier start's greeting after the present one's.
        let present = [self.memo.running, self.memo.branches.newest()].into_iter().filter_map(|id| self.stream(id?));
        let may_run_on = self.memo.running.is_some() && self.memo.running == self.memo.ended_by_copy;
        self.retired || !may_run_on && present.chain(self.streams.last()).map(is_done).min() == Some(true)
    }

    pub fn gaps(&self) -> Vec<CaptureGap> {
        self.folded.gaps.iter().chain(self.streams.iter().flat_map(|stream| &stream.report.gaps)).copied().collect()
    }

    /// Earlier releases went by any stream.
    fn shipping_ns(&self) -> i64 {
        self.memo.shipping_ns.unwrap_or_else(|| self.streams.iter().map(|stream| stream.heard_ns).max().unwrap_or(0))
    }

    /// Spans that have expired count as in traces, since the catalog keeps their number.
    pub fn ledger(&self, pending: u64) -> Ledger {
        let (mut total, shipping_ns) = (self.folded.clone(), self.shipping_ns());
        for stream in &self.streams {
            let waits_its_turn = Some(stream.id) == self.memo.running && !stream.report.ended;
            let abandoned = !waits_its_turn && shipping_ns - stream.heard_ns > ABANDONED_AFTER_NS;
            let lost_as = self.retired.then_some("host_retired").or(abandoned.then_some("spool_lost"));
            self.with_last_report(stream).add_to(&mut total, lost_as);
        }
        for unheard in self.memo.unread.iter().filter(|unread| self.stream(unread.id).is_none()) {
            Stream { taken: 0, ..unheard.clone() }.add_to(&mut total, None);
        }
        self.memo.unverified.add_to(&mut total);
        Ledger {
            captured: total.captured.saturating_sub(self.memo.copies),
            stored: self.stored,
            in_flight: total.in_flight,
            dropped: sum(&total.dropped),
            refused: sum(&self.refused),
            in_traces: self.stored - pending,
            pending,
            expired: 0,
            dropped_by_reason: total.dropped,
            refused_by_reason: self.refused.clone(),
            unseen: total.unseen,
        }
    }
}

/// Adds what agents report and what was stored. The cluster's totals for traces are counted apart, as a check.
pub fn add_intake(total: &mut Ledger, host: &Ledger) {
    total.captured = total.captured.saturating_add(host.captured);
    total.in_flight = total.in_flight.saturating_add(host.in_flight);
    total.dropped = total.dropped.saturating_add(host.dropped);
    total.stored += host.stored;
    total.refused += host.refused;
    add_counts(&mut total.dropped_by_reason, &host.dropped_by_reason);
    add_counts(&mut total.refused_by_reason, &host.refused_by_reason);
    add_counts(&mut total.unseen, &host.unseen);
}

pub(crate) fn add_count(counts: &mut BTreeMap<Name, u64>, reason: Name, count: u64) {
    if count > 0 {
        let total = counts.entry(reason).or_default();
        *total = total.saturating_add(count);
    }
}

/// Returns how much of `count` there was to take.
pub(crate) fn take_count(counts: &mut BTreeMap<Name, u64>, reason: Name, count: u64) -> u64 {
    let total = counts.remove(&reason).unwrap_or(0);
    add_count(counts, reason, total.saturating_sub(count));
    total.min(count)
}

fn add_counts(counts: &mut BTreeMap<Name, u64>, more: &BTreeMap<Name, u64>) {
    more.iter().for_each(|(&reason, &count)| add_count(counts, reason, count));
}

fn sum(counts: &BTreeMap<Name, u64>) -> u64 {
    counts.values().fold(0, |total, &count| total.saturating_add(count))
}
