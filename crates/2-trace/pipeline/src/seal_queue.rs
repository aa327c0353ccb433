//! Holds assembled traces until their commit, and cuts them into lots.

mod lot_size;

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_assemble::Origin;
use reqpath_records::{MILLISECOND_NS, SpanId, Trace, TraceId};
use reqpath_segments::SpanTable;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use self::lot_size::{LOT_SPANS_MAX, LotSize};
use crate::receipt::Causes;

/// A larger lot becomes several segments, so that it is encoded on several cores.
const PART_SPANS_MAX: usize = 250_000;
/// Past any of these the linkers stop feeding the assembler.
const QUEUED_SPANS_MAX: usize = 2 * LOT_SPANS_MAX;
const QUEUED_FOR_MAX: Duration = Duration::from_secs(3);
const OVER_A_LOT_QUEUED_FOR_MAX: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(1);

/// Traces between the assembler and their commit.
#[derive(Default)]
pub(crate) struct SealQueue {
    /// Held for a whole step's traces, so no task may block on it. It is taken before `queued`.
    parts: Mutex<Parts>,
    queued: Mutex<Queued>,
}

#[derive(Default)]
struct Parts {
    list: VecDeque<Part>,
    /// How many of the first one's traces have gone into lots.
    taken: usize,
    /// Empty, for the next part.
    spare: SpanTable,
}

#[derive(Default)]
struct Queued {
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
    /// What this worker's linkers have found since its last lot.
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

    fn note_taken(&mut self, lot: &Lot) {
        self.spans -= lot.parts.iter().map(|part| part.table.rows().len()).sum::<usize>();
        let mut traces = lot.parts.iter().map(|part| part.origins.len()).sum();
        while let Some(taken) = self.added.pop_front_if(|added| added.traces_left <= traces) {
            traces -= taken.traces_left;
        }
        self.added.front_mut().into_iter().for_each(|added| added.traces_left -= traces);
    }
}

impl Parts {
    fn add(&mut self, trace: &Trace, origin: Origin) {
        let has_room = |part: &Part| part.table.rows().len() < PART_SPANS_MAX || part.origins.last() == Some(&origin);
        if !self.list.back().is_some_and(has_room) {
            self.list.push_back(Part { table: std::mem::take(&mut self.spare), origins: Vec::new() });
        }
        let part = self.list.back_mut().expect("one has room");
        part.table.push(trace);
        part.origins.push(origin);
    }

    /// Whole trees of the first part, until they have so many spans.
    fn take_part(&mut self, spans_wanted: usize) -> Option<Part> {
        let (first @ Part { table, origins }, start) = (self.list.front()?, self.taken);
        let (mut end, mut spans) = (start, 0);
        while end < origins.len() && (spans < spans_wanted || origins[end] == origins[end - 1]) {
            (end, spans) = (end + 1, spans + table.rows_of(end).len());
        }
        self.taken = end % origins.len();
        let copy = (end - start < origins.len()).then(|| first.select(start..end));
        let emptied = self.list.pop_front_if(|first| end == first.origins.len());
        emptied.iter().for_each(|part| self.spare = SpanTable::sized_like(&part.table));
        copy.or(emptied)
    }
}

impl SealQueue {
    /// It takes some time for each span, so it is for the assembler's thread, which has them in its cache.
    pub fn push(&self, mut traces: Vec<Trace>, origins: Vec<Origin>, horizon_ns: i64) {
        make_distinct(traces.iter_mut().map(|trace| &mut trace.id));
        if !traces.is_empty() {
            let mut parts = self.parts.lock();
            traces.iter().zip(origins).for_each(|(trace, origin)| parts.add(trace, origin));
            let (spans, mut queued) = (traces.iter().map(|trace| trace.spans.len()).sum::<usize>(), self.queued.lock());
            queued.spans += spans;
            queued.added.push_back(Added { at: Instant::now(), horizon_ns, traces_left: traces.len() });
        }
    }

    pub fn spans(&self) -> usize {
        self.queued.lock().spans
    }

    /// The horizon at which the first of them was assembled.
    pub fn oldest_horizon_ns(&self) -> Option<i64> {
        self.queued.lock().added.front().map(|added| added.horizon_ns)
    }

    pub fn is_backed_up(&self) -> bool {
        let queued = self.queued.lock();
        let wait_max = if queued.spans > queued.lot_size.spans { OVER_A_LOT_QUEUED_FOR_MAX } else { QUEUED_FOR_MAX };
        queued.spans > QUEUED_SPANS_MAX || queued.waited() > wait_max
    }

    /// A lot of this many spans took that long to write.
    pub fn note_written(&self, spans: usize, took: Duration) {
        self.queued.lock().lot_size.note(spans, took);
    }

    pub async fn take(&self) -> Lot {
        loop {
            if let Some(lot) = self.try_take() {
                return lot;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    fn try_take(&self) -> Option<Lot> {
        let (mut parts, mut lot) = (self.parts.try_lock()?, Lot::default());
        let mut spans_left = self.queued.lock().lot_size.spans;
        while spans_left > 0
            && let Some(part) = parts.take_part(spans_left)
        {
            spans_left = spans_left.saturating_sub(lot.parts.push_mut(part).table.rows().len());
        }
        self.queued.lock().note_taken(&lot);
        Some(lot)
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
