//! Holds assembled traces until their commit, and cuts them into lots.

mod lot_size;

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_assemble::Origin;
use reqpath_records::{MILLISECOND_NS, SpanId, Trace, TraceId};
use reqpath_segments::SpanTable;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use self::lot_size::{LOT_SPANS_MAX, LotSize};
use crate::receipt::Causes;

/// A larger lot becomes several segments, so that it is encoded on several cores.
const PART_SPANS_MAX: usize = 250_000;
/// Past any of these the linkers stop feeding the assembler.
const QUEUED_SPANS_MAX: usize = 2 * LOT_SPANS_MAX;
const QUEUED_FOR_MAX: Duration = Duration::from_secs(3);
const OVER_A_LOT_QUEUED_FOR_MAX: Duration = Duration::from_secs(1);

/// Traces between the assembler and their commit.
#[derive(Default)]
pub(crate) struct SealQueue(Mutex<Queued>);

#[derive(Default)]
struct Queued {
    parts: VecDeque<Part>,
    /// How many of the first part's traces have gone into lots.
    taken: usize,
    /// Empty, for the next part.
    spare: SpanTable,
    spans: usize,
    added: VecDeque<Added>,
    lot_size: LotSize,
}

/// The traces of one step of the assembler.
struct Added {
    at: Instant,
    horizon_ns: i64,
    traces_left: usize,
}

/// The traces of one segment, each with its origin. Those of one tree are together.
#[derive(Default)]
pub(crate) struct Part {
    pub table: SpanTable,
    pub origins: Vec<Origin>,
}

/// The traces of one commit.
#[derive(Default)]
pub(crate) struct Lot {
    /// None is empty.
    pub parts: Vec<Part>,
    /// How far their times have been moved back.
    pub ahead_ns: i64,
    /// What this seat's linkers have found since its last lot.
    pub causes: Causes,
}

impl Part {
    /// A copy of some of its traces.
    pub fn select(&self, traces: impl Iterator<Item = usize> + Clone) -> Part {
        Part {
            table: traces.clone().map(|it| self.table.trace(it)).collect(),
            origins: traces.map(|it| self.origins[it]).collect(),
        }
    }
}

impl Queued {
    fn waited(&self) -> Duration {
        self.added.front().map_or(Duration::ZERO, |added| added.at.elapsed())
    }

    fn add(&mut self, trace: &Trace, origin: Origin) {
        let has_room = |part: &Part| part.table.rows().len() < PART_SPANS_MAX || part.origins.last() == Some(&origin);
        if !self.parts.back().is_some_and(has_room) {
            self.parts.push_back(Part { table: std::mem::take(&mut self.spare), origins: Vec::new() });
        }
        let part = self.parts.back_mut().expect("one has room");
        part.table.push(trace);
        part.origins.push(origin);
        self.spans += trace.spans.len();
    }

    /// Whole trees of the first part, until they have so many spans.
    fn take_part(&mut self, spans_wanted: usize) -> Option<Part> {
        let (first @ Part { table, origins }, start) = (self.parts.front()?, self.taken);
        let (mut end, mut spans) = (start, 0);
        while end < origins.len() && (spans < spans_wanted || origins[end] == origins[end - 1]) {
            (end, spans) = (end + 1, spans + table.rows_of(end).len());
        }
        (self.spans, self.taken) = (self.spans - spans, end % origins.len());
        let copy = (end - start < origins.len()).then(|| first.select(start..end));
        let emptied = self.parts.pop_front_if(|first| end == first.origins.len());
        emptied.iter().for_each(|part| self.spare = SpanTable::sized_like(&part.table));
        copy.or(emptied)
    }
}

impl SealQueue {
    /// It takes some time for each span, so it is for the assembler's thread, which has them in its cache.
    pub fn push(&self, mut traces: Vec<Trace>, origins: Vec<Origin>, horizon_ns: i64) {
        make_distinct(traces.iter_mut().map(|trace| &mut trace.id));
        if !traces.is_empty() {
            let mut queued = self.0.lock();
            queued.added.push_back(Added { at: Instant::now(), horizon_ns, traces_left: traces.len() });
            traces.iter().zip(origins).for_each(|(trace, origin)| queued.add(trace, origin));
        }
    }

    pub fn spans(&self) -> usize {
        self.0.lock().spans
    }

    /// The horizon at which the first of them was assembled.
    pub fn oldest_horizon_ns(&self) -> Option<i64> {
        self.0.lock().added.front().map(|added| added.horizon_ns)
    }

    pub fn is_backed_up(&self) -> bool {
        let queued = self.0.lock();
        let wait_max = if queued.spans > queued.lot_size.spans { OVER_A_LOT_QUEUED_FOR_MAX } else { QUEUED_FOR_MAX };
        queued.spans > QUEUED_SPANS_MAX || queued.waited() > wait_max
    }

    /// A lot of this many spans took that long to write.
    pub fn note_written(&self, spans: usize, took: Duration) {
        self.0.lock().lot_size.note(spans, took);
    }

    pub fn take(&self) -> Lot {
        let (queued, mut lot, mut count) = (&mut *self.0.lock(), Lot::default(), 0);
        let mut spans_left = queued.lot_size.spans;
        while spans_left > 0
            && let Some(part) = queued.take_part(spans_left)
        {
            (count, spans_left) = (count + part.origins.len(), spans_left.saturating_sub(part.table.rows().len()));
            lot.parts.push(part);
        }
        while let Some(taken) = queued.added.pop_front_if(|added| added.traces_left <= count) {
            count -= taken.traces_left;
        }
        queued.added.front_mut().into_iter().for_each(|added| added.traces_left -= count);
        lot
    }
}

/// Roots share an id if a file is replayed twice, or a machine is copied. The later is then dated a millisecond on.
fn make_distinct<'a>(ids: impl Iterator<Item = &'a mut TraceId>) {
    let mut given = FxHashSet::default();
    for id in ids {
        while !given.insert(*id) {
            *id = TraceId::new(id.assembled_ns() + MILLISECOND_NS, id.assembler(), SpanId(id.0 as u64));
        }
    }
}
