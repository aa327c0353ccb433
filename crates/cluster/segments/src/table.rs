//! The catalog's list of segments: a pure state machine.
//!
//! Each added segment takes the next sequence number. Compaction only replaces neighbours, so the segments always
//! cover disjoint runs of numbers, and a trace keeps its number for ever. That is what an export's cursor holds.

use std::collections::BTreeSet;
use std::ops::Range;

use reqpath_blobs::{BlobId, NewBlob};
use reqpath_records::{Name, SECOND_NS, Trace, TraceId};
use serde::{Deserialize, Serialize};

use crate::cursor::Giver;
use crate::history::{History, Leg, Past};
use crate::runs::{Run, Runs};
use crate::{Bounds, Coverage, ExportCursor, RetentionClock, SegmentSummary};

pub const SEGMENT_BYTES: u64 = 64 << 20;
/// Merging sends every byte to two more nodes, so a segment of this size is left as it is: after no merge, after one,
/// and after more.
const LARGE_BYTES: [u64; 3] = [256 << 10, 2 << 20, SEGMENT_BYTES / 2];
/// A commit of so many spans from a large fleet is mostly dictionary, which merging shares out. Fewer spans make a
/// large segment only by long names, which it cannot shorten.
const SPARSE_SPANS: Range<u64> = 2_000..32_000;
/// The target for the disks.
const SPAN_BYTES_MAX: u64 = 25;
/// A running cluster publishes several times a second, and even a change of its leader takes less than this.
const STEADY_STEP_NS: Range<i64> = 0..3 * SECOND_NS;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SegmentTable {
    visible: Runs,
    /// In order of commit. They take their numbers as they become visible.
    unpublished: Vec<(u64, BlobId, SegmentSummary)>,
    last_sequence: u64,
    totals: SegmentTotals,
    /// The greatest number of a dropped segment, and `spans_expired` just after the last drop.
    dropped_sequence: u64,
    dropped_at: u64,
    /// The latest stamp of a dropped trace.
    #[serde(default)]
    dropped_sealed_ns: Option<i64>,
    clock: RetentionClock,
    #[serde(default)]
    history: History,
    /// The thinned segments that also hold the slow traces of incidents.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    with_slow: BTreeSet<BlobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub blob: BlobId,
    pub summary: SegmentSummary,
    pub first_sequence: u64,
    pub last_sequence: u64,
    /// The stamps of its traces.
    pub sealed_ns: Bounds,
    /// How many merges it has been through. At level zero its traces take their number and stamp from here.
    pub level: u8,
    /// For a segment that holds only failed traces, `spans_expired` just after the others were removed.
    pub thinned_at: Option<u64>,
}

impl Segment {
    /// Whether it is large enough to be left alone. Thinned segments are kept too long for that.
    pub fn is_large(&self) -> bool {
        self.thinned_at.is_none() && self.summary.bytes >= LARGE_BYTES[usize::from(self.level).min(2)]
    }

    /// Whether it is a large commit that merging would make much smaller.
    pub fn is_sparse(&self) -> bool {
        let SegmentSummary { bytes, spans, .. } = self.summary;
        self.is_large() && self.level == 0 && SPARSE_SPANS.contains(&spans) && bytes > SPAN_BYTES_MAX * spans
    }

    /// The stamp that its traces are still to be given.
    pub fn stamp_ns(&self) -> Option<i64> {
        (self.level == 0 && self.sealed_ns.min == self.sealed_ns.max).then_some(self.sealed_ns.min)
    }

    /// Whether that stamp makes any trace late, which the segment's index and roll-ups cannot know.
    pub fn hides_lateness(&self) -> bool {
        self.stamp_ns().is_some_and(|sealed_ns| Trace::is_late(self.summary.coverage.end_ns.min, sealed_ns))
    }
}

/// Of one copy, unpublished segments included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentTotals {
    pub segments: u64,
    pub bytes: u64,
    pub traces: u64,
    pub spans: u64,
    pub spans_expired: u64,
}

/// Replaces neighbouring segments with one or none. It has no effect unless they are all still there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentCommand {
    pub first_sequence: u64,
    pub inputs: Vec<BlobId>,
    pub output: Option<(NewBlob, SegmentSummary)>,
    /// The output holds only what outlasts the shorter retention.
    pub thinned: bool,
    /// The spans left out, by host. Those of a segment that was dropped unread are missing.
    pub expired: Vec<(Name, u64)>,
    /// Splits the one input: the output is its earlier part, and this the later. From level 2 on.
    #[serde(default)]
    pub rest: Option<Box<(NewBlob, Cut)>>,
    /// The thinning has kept the slow traces of incidents too. From level 3 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spares_slow: bool,
}

/// How a segment was split between two commits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// These two are of the later part.
    pub first_sequence: u64,
    pub summary: SegmentSummary,
    /// Of the earlier part and of the later.
    pub sealed_ns: [Bounds; 2],
}

impl SegmentCommand {
    /// Check that they can be admitted before applying the command.
    pub fn new_blobs(&self) -> impl Iterator<Item = &NewBlob> {
        self.output.iter().map(|(blob, _)| blob).chain(self.rest.iter().map(|rest| &rest.0))
    }
}

/// Empty if the command came twice, lost a race or did not add up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Effects {
    pub admit: Vec<NewBlob>,
    pub release: Vec<BlobId>,
    pub expired: Vec<(Name, u64)>,
}

impl SegmentTable {
    pub fn of(segments: Vec<Segment>) -> Self {
        let mut table = SegmentTable::default();
        for segment in segments {
            table.totals.add(&segment.summary);
            table.last_sequence = segment.last_sequence;
            table.visible.push(segment);
        }
        table
    }

    /// Commit indexes never go down from one call to the next.
    pub fn add(&mut self, blob: BlobId, summary: SegmentSummary, commit_index: u64) {
        self.totals.add(&summary);
        self.unpublished.push((commit_index, blob, summary));
    }

    /// Makes the segments committed up to this index visible, stamped with this time.
    pub fn publish(&mut self, through_index: u64, time_ns: i64) {
        // A machine that goes back to a snapshot with its memory shows only in the time.
        let step_ns = self.clock.cluster_ns().map(|last_ns| time_ns.saturating_sub(last_ns));
        if step_ns.is_some_and(|step_ns| !STEADY_STEP_NS.contains(&step_ns)) {
            self.note_restart(time_ns);
        }
        self.clock.advance_to(time_ns);
        self.reveal(through_index, Bounds::at(time_ns));
    }

    /// To be called whenever a node starts, since that may be from a backup.
    pub fn note_restart(&mut self, time_ns: i64) {
        self.history.begin(Leg { began_ns: time_ns, ..self.present() });
    }

    fn present(&self) -> Leg {
        let began_ns = self.clock.cluster_ns().unwrap_or(0);
        Leg { began_ns, next_sequence: self.next_sequence(), spans_expired: self.totals.spans_expired }
    }

    pub fn past(&self) -> Past {
        Past { history: self.history.clone(), present: self.present() }
    }

    pub fn clock(&self) -> &RetentionClock {
        &self.clock
    }

    /// With empty bounds, traces keep whatever stamps they were encoded with.
    pub fn reveal(&mut self, through_index: u64, sealed_ns: Bounds) {
        let ready = self.unpublished.partition_point(|&(index, ..)| index <= through_index);
        for (_, blob, summary) in Vec::from_iter(self.unpublished.drain(..ready)) {
            self.show(blob, summary, sealed_ns);
        }
    }

    fn show(&mut self, blob: BlobId, summary: SegmentSummary, sealed_ns: Bounds) {
        self.last_sequence += 1;
        let (first_sequence, last_sequence) = (self.last_sequence, self.last_sequence);
        let segment = Segment { blob, summary, first_sequence, last_sequence, sealed_ns, level: 0, thinned_at: None };
        self.visible.push(segment);
    }

    /// Publishes one segment ahead of its turn, if it is unpublished.
    pub fn publish_one(&mut self, blob: BlobId, stamp_ns: i64) {
        for (_, blob, summary) in Vec::from_iter(self.unpublished.extract_if(.., |it| it.1 == blob)) {
            self.show(blob, summary, Bounds::at(stamp_ns));
        }
    }

    /// The table forgets them.
    pub fn take_unpublished(&mut self) -> Vec<(BlobId, SegmentSummary)> {
        self.unpublished.iter().for_each(|(.., summary)| self.totals.remove(summary));
        self.unpublished.drain(..).map(|(_, blob, summary)| (blob, summary)).collect()
    }

    pub fn add_published(&mut self, blob: BlobId, summary: SegmentSummary, stamp_ns: i64) {
        self.totals.add(&summary);
        self.show(blob, summary, Bounds::at(stamp_ns));
    }

    pub fn has_unpublished(&self) -> bool {
        !self.unpublished.is_empty()
    }

    pub fn apply(&mut self, command: SegmentCommand) -> Effects {
        let Some(inputs) = self.inputs_of(&command) else { return Effects::default() };
        let spans_before = self.totals.spans;
        inputs.iter().for_each(|input| self.totals.remove(&input.summary));
        command.output.iter().for_each(|(_, summary)| self.totals.add(summary));
        command.rest.as_deref().into_iter().for_each(|(_, cut)| self.totals.add(&cut.summary));
        self.totals.spans_expired += spans_before - self.totals.spans;

        let had_slow = inputs.iter().filter(|input| self.with_slow.remove(&input.blob)).count() > 0;
        if command.spares_slow || (had_slow && !command.thinned) {
            self.with_slow.extend(command.new_blobs().map(|blob| blob.id));
        }

        let last = inputs[inputs.len() - 1];
        if let (Some((earlier, summary)), Some((later, cut))) = (&command.output, command.rest.as_deref()) {
            let Cut { first_sequence, sealed_ns: [earlier_ns, later_ns], .. } = *cut;
            let (blob, summary, last_sequence) = (earlier.id, *summary, first_sequence - 1);
            self.visible
                .replace(&inputs, Some(Segment { blob, summary, last_sequence, sealed_ns: earlier_ns, ..last }));
            let (blob, summary) = (later.id, cut.summary);
            self.visible.insert(Segment { blob, summary, first_sequence, sealed_ns: later_ns, ..last });
        } else if let Some((blob, summary)) = &command.output {
            let thinned_at = inputs.iter().map(|input| input.thinned_at).max().flatten();
            let newly_thinned = command.thinned && (last.thinned_at.is_none() || had_slow);
            let level = inputs.iter().map(|input| input.level).max().filter(|_| !newly_thinned).unwrap_or(0);
            let segment = Segment {
                blob: blob.id,
                summary: *summary,
                first_sequence: command.first_sequence,
                last_sequence: last.last_sequence,
                sealed_ns: inputs.iter().fold(Bounds::default(), |all, input| all.union(input.sealed_ns)),
                level: level.saturating_add(1),
                thinned_at: if newly_thinned { Some(self.totals.spans_expired) } else { thinned_at },
            };
            self.visible.replace(&inputs, Some(segment));
        } else {
            self.visible.replace(&inputs, None);
            self.dropped_sequence = self.dropped_sequence.max(last.last_sequence);
            self.dropped_at = self.totals.spans_expired;
            self.dropped_sealed_ns = self.dropped_sealed_ns.max(inputs.iter().map(|it| it.sealed_ns.max).max());
        }
        Effects { admit: command.new_blobs().cloned().collect(), release: command.inputs, expired: command.expired }
    }

    /// The command's inputs, if they are all there and the spans add up.
    fn inputs_of(&self, command: &SegmentCommand) -> Option<Vec<Segment>> {
        let inputs = Vec::from_iter(self.visible.within(command.first_sequence..u64::MAX).take(command.inputs.len()));
        let present = inputs.first()?.first_sequence == command.first_sequence
            && inputs.iter().map(|input| &input.blob).eq(&command.inputs);
        let spans: u64 = inputs.iter().map(|input| input.summary.spans).sum();
        let expired: u64 = command.expired.iter().map(|(_, spans)| spans).sum();
        let adds_up = match (&command.output, command.rest.as_deref(), &inputs[..]) {
            (Some((_, output)), None, _) => output.spans + expired == spans && (command.thinned || expired == 0),
            (Some((_, output)), Some((_, cut)), [whole]) => {
                (output.spans + cut.summary.spans, expired) == (spans, 0)
                    && (whole.first_sequence + 1..=whole.last_sequence).contains(&cut.first_sequence)
            }
            (None, None, _) => expired <= spans,
            (_, Some(_), _) => false,
        };
        (present && adds_up).then_some(inputs)
    }

    pub fn spares_slow(&self, segment: &Segment) -> bool {
        self.with_slow.contains(&segment.blob)
    }

    pub fn totals(&self) -> SegmentTotals {
        self.totals
    }

    /// The published segments, oldest first.
    pub fn visible(&self) -> impl DoubleEndedIterator<Item = Segment> {
        self.runs().flat_map(Run::segments)
    }

    /// The same in runs, which are far quicker to pass.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.visible.since(0)
    }

    pub fn starting_at(&self, sequence: u64) -> Option<Segment> {
        self.visible.within(sequence..sequence.saturating_add(1)).next()
    }

    /// The segments that end at or after this number, and whose coverage is wanted.
    pub fn covering_from(
        &self,
        sequence: u64,
        is_wanted: impl Fn(&Coverage) -> bool + Copy,
    ) -> impl Iterator<Item = Segment> {
        let first_run = self.touching(sequence..u64::MAX).next().map_or(u64::MAX, |first| first.run());
        let segments =
            self.visible.since(first_run).filter(move |run| is_wanted(&run.coverage)).flat_map(Run::segments);
        segments.filter(move |segment| segment.last_sequence >= sequence && is_wanted(&segment.summary.coverage))
    }

    fn touching(&self, Range { start, end }: Range<u64>) -> impl DoubleEndedIterator<Item = Segment> {
        let first = self.visible.within(0..start.saturating_add(1)).next_back().map_or(0, |it| it.first_sequence);
        self.visible.within(first..end.max(first)).filter(move |segment| segment.last_sequence >= start)
    }

    pub fn cursor_at(&self, sequence: u64, cluster: u64) -> ExportCursor {
        let present = self.present();
        let giver = Some(Giver { cluster, given_ns: present.began_ns, trail: self.history.trail(present) });
        ExportCursor { sequence, id: TraceId(0), spans_expired: present.spans_expired, giver }
    }

    /// Moves a cursor back if it has gone into a history that a restore has undone, or is of a cluster that this one
    /// has replaced. `None` if it is of one that has run beside this.
    pub fn place(&self, cursor: ExportCursor, cluster: u64) -> Option<ExportCursor> {
        let is_foreign = |giver: Giver| giver.cluster != cluster && !self.history.is_all_after(giver.given_ns);
        let placed = self.history.place(cursor, self.present());
        (!cursor.giver.is_some_and(is_foreign) && placed.sequence <= self.next_sequence()).then_some(placed)
    }

    /// Whether retention has removed traces ahead of the cursor since it was given out.
    pub fn has_overtaken(&self, cursor: ExportCursor, wants_only_failed: bool) -> bool {
        let is_news = |thinned_at: Option<u64>| !wants_only_failed && thinned_at > Some(cursor.spans_expired);
        let dropped = self.dropped_sequence >= cursor.sequence && self.dropped_at > cursor.spans_expired;
        let first_run = self.touching(cursor.sequence..u64::MAX).next().map_or(u64::MAX, |first| first.run());
        let ahead = self.visible.thinned().take_while(|run| run.number >= first_run);
        let mut suspects = ahead.filter(|run| is_news(run.thinned_at)).flat_map(Run::segments);
        let thinned = |segment: Segment| segment.last_sequence >= cursor.sequence && is_news(segment.thinned_at);
        cursor != ExportCursor::default() && (dropped || suspects.any(thinned))
    }

    /// The stamps from which on retention has removed no trace, and no failed one. `None` if it has removed none.
    pub fn kept_since_ns(&self, now_ns: i64) -> [Option<i64>; 2] {
        let newest = self.visible.thinned().next().and_then(|run| run.segments().rfind(|it| it.thinned_at.is_some()));
        let thinned_sequence = newest.map_or(0, |newest| newest.last_sequence);
        [thinned_sequence.max(self.dropped_sequence), self.dropped_sequence].map(|sequence| {
            let next = self.visible.within(sequence + 1..u64::MAX).next();
            // A write-off leaves a hole, and the next segment moves further off with each merge across it.
            let is_in_hole = self.touching(sequence..sequence + 1).any(|it| it.last_sequence > sequence);
            let until_ns = self.dropped_sealed_ns.filter(|_| is_in_hole).or(next.map(|next| next.sealed_ns.min));
            (sequence > 0).then(|| until_ns.unwrap_or(now_ns).saturating_add(1))
        })
    }

    /// The times of all visible traces.
    pub fn start_ns(&self) -> Bounds {
        self.runs().fold(Bounds::default(), |all, run| all.union(run.coverage.start_ns))
    }

    pub fn next_sequence(&self) -> u64 {
        self.last_sequence + 1
    }
}

impl SegmentTotals {
    fn add(&mut self, summary: &SegmentSummary) {
        self.segments += 1;
        self.bytes += summary.bytes;
        self.traces += summary.traces;
        self.spans += summary.spans;
    }

    fn remove(&mut self, summary: &SegmentSummary) {
        self.segments -= 1;
        self.bytes -= summary.bytes;
        self.traces -= summary.traces;
        self.spans -= summary.spans;
    }
}
