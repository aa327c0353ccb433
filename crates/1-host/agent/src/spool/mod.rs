//! Batches that are not yet acknowledged, and the counts that go with them.

mod answer;
mod catch_up;
mod errand;
mod finished;
mod frame;
mod log;
mod recover;
mod stream;
mod tally;
mod unsent;

use std::collections::VecDeque;

use reqpath_records::{BatchId, Overtaken, Parting, Position, SECOND_NS, Shipment, StreamReport, TIME_NS_MAX, Unsent};

use crate::clock::ClusterTime;

pub(crate) use answer::{load_answer, save_answer};
pub(crate) use catch_up::{CatchUp, Written};
pub(crate) use finished::FinishedStreams;
pub(crate) use frame::Frame;
pub(crate) use log::{Log, Place, WRITE_ERRORS, WRITE_LIMIT, no_answer};
pub(crate) use recover::recover;
pub(crate) use stream::{Alias, Preparation, Queued, Stream, add_counts, since};
pub(crate) use tally::Entry;
pub use tally::Tally;
pub(crate) use unsent::Note;

/// Ten seconds' worth.
const BACKLOG_BATCHES_MIN: u64 = 40;

/// Streams that have ended, oldest first, and then the running one.
pub(crate) struct Spool {
    streams: VecDeque<Stream>,
    /// The running stream begins with a greeting, which has not had its turn.
    pub owes_greeting: bool,
    turn: Option<Turn>,
    /// The index of the stream whose turn it is.
    due: usize,
    /// The order of this start's first stream.
    own_order: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Oldest,
    Greeting,
    /// Only the running stream's counts. Were the end of a crashed stream heard first, it would pass for a clean stop.
    Introduction,
    /// The oldest batches that were cut after the end of an overtaken backlog.
    Ahead,
}

impl Spool {
    pub fn new(streams: Vec<Stream>) -> Self {
        let own_order = streams.last().map_or(0, |running| running.order);
        Spool { streams: streams.into(), owes_greeting: false, turn: None, due: 0, own_order }
    }

    pub fn bytes(&self) -> u64 {
        self.streams.iter().map(Stream::bytes).sum()
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.streams.back().map_or(0, |running| running.unwritten_bytes)
    }

    pub fn running(&mut self) -> &mut Stream {
        self.streams.back_mut().expect("the running stream is never removed")
    }

    /// The spans that wait in this start's ended streams.
    pub fn own_backlog(&self) -> u64 {
        self.streams.iter().rev().skip(1).filter(|stream| stream.order >= self.own_order).map(Stream::in_flight).sum()
    }

    /// The index of an overtaken backlog's last stream, and its last batch. An earlier start may have overtaken it.
    fn parting(&self) -> Option<(usize, BatchId)> {
        let parting = |index: usize| {
            let stream = &self.streams[index];
            Some((index, stream.last_waiting().filter(|_| stream.successor_id() == self.streams[index + 1].id)?))
        };
        (0..self.streams.len() - 1).rev().find_map(parting)
    }

    pub fn has_backlog(&self) -> bool {
        self.streams.iter().map(|it| it.next_number() - it.first_number).sum::<u64>() >= BACKLOG_BATCHES_MIN
    }

    /// Whether a backlog that has not been overtaken would keep the present from the cluster for seconds.
    pub fn should_overtake(&self, bytes_min: u64) -> bool {
        // A first batch that is a greeting would not be taken for a parting.
        let has_begun = !self.owes_greeting && self.streams.back().is_some_and(|running| running.next_number() > 0);
        has_begun
            && self.has_backlog()
            && self.bytes() >= bytes_min
            && self.streams.iter().map(Stream::in_flight).sum::<u64>() <= Overtaken::SPANS_MAX
            && self.parting().is_none()
    }

    /// Ends the running stream and begins another, as a restart does. Returns the ended one's counts.
    pub fn roll_over(&mut self) -> StreamReport {
        let old = self.running();
        let (new, counts) = (old.successor(), old.counts.clone());
        old.counts.ended = true;
        self.streams.push_back(new);
        counts
    }

    /// Settles which stream is `due` until the next answer: the oldest, but the running one is heard of first. The present
    /// gets every other turn beside a backlog that it has overtaken.
    pub fn begin_turn(&mut self) {
        let running = self.streams.len() - 1;
        let parting = self.parting().filter(|_| !self.streams[running].counts.ended);
        let present = parting.and_then(|(last, _)| (last + 1..=running).find(|&index| !self.streams[index].is_empty()));
        let (turn, due) = match (std::mem::take(&mut self.owes_greeting), self.turn, present) {
            _ if running == 0 => (Turn::Oldest, 0),
            (true, ..) => (Turn::Greeting, running),
            (false, None, _) => (Turn::Introduction, running),
            (false, Some(Turn::Oldest), Some(present)) => (Turn::Ahead, present),
            (false, Some(_), _) => (Turn::Oldest, 0),
        };
        (self.turn, self.due) = (Some(turn), due);
    }

    pub fn is_oldest_due(&self) -> bool {
        self.turn.is_none_or(|turn| turn == Turn::Oldest)
    }

    pub fn is_present_due(&self) -> bool {
        self.turn == Some(Turn::Ahead)
    }

    pub fn due(&mut self) -> &mut Stream {
        &mut self.streams[self.due]
    }

    /// Of the stream that is due. `answered_ns` is the latest answer's time.
    pub fn shipment(
        &mut self,
        bytes_max: usize,
        answered_ns: Option<i64>,
        has_greeted: bool,
    ) -> (Shipment, Vec<Preparation>) {
        let bytes_max = if self.is_oldest_due() || self.is_present_due() { bytes_max } else { 0 };
        let is_early = self.due > 0 && self.due == self.streams.len() - 1;
        let (mut position, stream) = (self.position(), &mut self.streams[self.due]);
        let (mut shipment, preparations) = stream.shipment(bytes_max);
        // The running stream's end says that the agent has stopped and shipped everything, so earlier streams come first.
        shipment.report.ended &= !is_early;
        shipment.batches.retain(|_| self.turn != Some(Turn::Introduction));
        // Any other batch waits to be dated.
        shipment.batches.retain(|batch| answered_ns.is_some() || has_greeted && batch.number == 0);
        if let Some((first, last)) = shipment.batches.first().zip(shipment.batches.last())
            && let Some(first_number) = stream.first_unsent
        {
            let at_ns = answered_ns.filter(|&at_ns| at_ns.saturating_sub(first.cluster_cut_ns()) > SECOND_NS);
            position.unsent =
                at_ns.map(|at_ns| Unsent { first_number, at_ns, is_from_disk: stream.order < self.own_order });
            stream.first_unsent = Some(first_number.max(last.number + 1));
        }
        shipment.position = Some(position);
        (shipment, preparations)
    }

    fn position(&mut self) -> Position {
        let position = Position { run: self.running().id, after: self.due().after, ..Position::default() };
        match self.parting() {
            Some((last, parting)) if self.is_present_due() => {
                let (stream, spans) = (&self.streams[last], self.streams.range(..=last).map(Stream::in_flight).sum());
                let since_ns = stream.first_cut_ns().unwrap_or(parting.cut_ns);
                let first_unsent = stream.first_unsent.unwrap_or(stream.next_number());
                let (last_number, parting) =
                    (parting.number, Some(Parting { cut_ns: parting.cut_ns, since_ns, first_unsent }));
                Position { overtaken: Some(Overtaken { spans, stream: stream.id, last_number, parting }), ..position }
            }
            Some((last, parting)) if self.due <= last => Position { parting: Some(parting), ..position },
            _ => position,
        }
    }

    /// What the disk must be told before the shipment that was just made leaves.
    pub fn notes_due(&self) -> Vec<Note> {
        self.streams.iter().filter_map(Stream::note_due).collect()
    }

    pub fn handle_note(&mut self, note: Note, is_written: bool) {
        self.streams.iter_mut().filter(|it| it.order == note.order).for_each(|it| it.handle_note(note, is_written));
    }

    /// Dates all that was cut before this run's first answer. The host's clock showed `host_ns` at that answer.
    pub fn learn_time(&mut self, time: ClusterTime, host_ns: i64) {
        let boot = self.running().dating.boot;
        let (mut offset_ns, mut next_ns) = (time.anchor(time.uptime_ns, host_ns).offset_ns, time.at(0).cluster_ns);
        for stream in self.streams.iter_mut().rev() {
            if stream.dating.boot == boot {
                stream.dating.time = Some(time);
            }
            if let Some(cut_ns) = stream.last_undated_cut_ns().filter(|_| stream.dating.time.is_none()) {
                // A spool of an earlier release may be of this boot.
                let limit_ns = if stream.dating.boot.is_some() { next_ns } else { time.cluster_ns };
                offset_ns = offset_ns.max(cut_ns.saturating_sub(limit_ns)).min(TIME_NS_MAX);
                stream.dating.guessed_offset_ns = offset_ns;
                stream.dating.answer_uncertainty_ns = time.uncertainty_ns;
            }
            next_ns = stream.first_cut_ns().map_or(next_ns, |cut_ns| cut_ns.min(next_ns));
        }
    }

    /// False if only the running stream is left.
    pub fn drop_oldest(&mut self) -> bool {
        self.streams.len() > 1 && self.streams.pop_front().is_some()
    }
}
