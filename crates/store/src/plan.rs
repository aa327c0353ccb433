//! Decides what to merge, thin and drop. Every node makes the same plan from the same table, and takes its share.

use reqpath_blobs::NewBlob;
use reqpath_records::Name;

use crate::{Bounds, Segment, SegmentCommand, SegmentSummary, SegmentTable};

const SEGMENT_BYTES: u64 = 64 << 20;
/// Merging sends every byte to two more nodes, so a commit of this size is left as it is. So is a merged segment that
/// is this many times larger for each merge that it has been through.
const LARGE_COMMIT_BYTES: u64 = 1 << 20;
const LARGE_GROWTH: u64 = 8;
/// Six hours of six busy nodes' commits. Beyond this even large segments are merged, to keep the catalog in bounds.
const SEGMENTS_MAX: u64 = 400_000;
const INPUTS_MAX: usize = 16;
/// A segment expires whole, so it may take only this share of a retention or of the budget.
const SEGMENTS_MIN: u64 = 12;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Ages count from when a trace became final.
    pub all_ns: i64,
    pub failed_ns: i64,
    /// For one copy of all segments.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Merge,
    /// Keep only the failed traces.
    Thin,
    Drop,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Job {
    pub action: Action,
    /// Neighbours, oldest first.
    pub inputs: Vec<Segment>,
}

impl Job {
    pub fn command(&self, output: Option<(NewBlob, SegmentSummary)>, expired: Vec<(Name, u64)>) -> SegmentCommand {
        SegmentCommand {
            first_sequence: self.inputs[0].first_sequence,
            inputs: self.inputs.iter().map(|input| input.blob).collect(),
            output,
            thinned: self.action == Action::Thin,
            expired,
        }
    }
}

/// Jobs that share no segment, oldest first.
pub fn plan(table: &SegmentTable, now_ns: i64, limits: &Limits) -> Vec<Job> {
    let segments: Vec<&Segment> = table.visible().collect();
    let (mut jobs, is_crowded) = (Vec::new(), table.totals().segments > SEGMENTS_MAX);
    let mut rest = &segments[..];
    for run in expiries(&segments, now_ns, limits).chunk_by(|a, b| a == b) {
        let run_segments = rest.split_off(..run.len()).expect("one action for each segment");
        match run[0] {
            None => plan_merges(run_segments, limits, is_crowded, &mut jobs),
            Some(action) => jobs.extend(groups(run_segments, limits).map(|(inputs, _)| job(action, inputs))),
        }
    }
    jobs
}

/// What each segment is due for. Over the budget the oldest go first, and failed traces may keep half of it.
fn expiries(segments: &[&Segment], now_ns: i64, limits: &Limits) -> Vec<Option<Action>> {
    let is_thin = |segment: &Segment| segment.thinned_at.is_some();
    let mut bytes: u64 = segments.iter().map(|segment| segment.summary.bytes).sum();
    let mut thin_bytes: u64 = segments.iter().filter(|segment| is_thin(segment)).map(|thin| thin.summary.bytes).sum();
    let expiry = |segment: &&Segment| {
        let (age_ns, over_budget) = (now_ns.saturating_sub(segment.sealed_ns.max), bytes > limits.bytes);
        let action = if age_ns > limits.failed_ns.max(limits.all_ns) {
            Action::Drop
        } else if is_thin(segment) {
            (over_budget && thin_bytes > limits.bytes / 2).then_some(Action::Drop)?
        } else {
            (over_budget || age_ns > limits.all_ns).then_some(Action::Thin)?
        };
        bytes -= segment.summary.bytes;
        thin_bytes -= if is_thin(segment) { segment.summary.bytes } else { 0 };
        Some(action)
    };
    segments.iter().map(expiry).collect()
}

/// Merges neighbours of one level, so that a trace is never rewritten at full load, and a few times at most.
fn plan_merges(segments: &[&Segment], limits: &Limits, is_crowded: bool, jobs: &mut Vec<Job>) {
    let is_done = |segment: &Segment| (segment.is_large() && !is_crowded) || limits.is_reached(&[segment], 2);
    let level = |segment: &Segment| if is_done(segment) { u8::MAX } else { segment.level };
    let class = |segment: &Segment| (segment.thinned_at.is_some(), level(segment));
    let mut runs = segments.chunk_by(|a, b| class(a) == class(b)).peekable();
    while let Some(run) = runs.next() {
        // A run grows only while what follows it may still reach its level.
        let (thin, level) = class(run[0]);
        let has_ended = runs.peek().map(|next| class(next[0])).is_some_and(|next| next.0 == thin && next.1 > level);
        if level < u8::MAX {
            let ready = groups(run, limits).filter(|(inputs, full)| inputs.len() > 1 && (*full || has_ended));
            jobs.extend(ready.map(|(inputs, _)| job(Action::Merge, inputs)));
        }
    }
}

/// Cuts a run into groups, and says of each whether it is full.
fn groups<'a>(mut run: &'a [&'a Segment], limits: &Limits) -> impl Iterator<Item = (&'a [&'a Segment], bool)> {
    std::iter::from_fn(move || {
        let fitting =
            (2..=run.len().min(INPUTS_MAX)).take_while(|&count| !limits.is_reached(&run[..count], 1)).count() + 1;
        let group = run.split_off(..fitting)?;
        Some((group, !run.is_empty() || fitting == INPUTS_MAX))
    })
}

impl Segment {
    /// Whether it is worth leaving alone. Thinned segments are kept too long for that.
    pub fn is_large(&self) -> bool {
        let large_bytes = LARGE_COMMIT_BYTES.saturating_mul(LARGE_GROWTH.saturating_pow(self.level.into()));
        self.thinned_at.is_none() && self.summary.bytes >= large_bytes.min(SEGMENT_BYTES / 2)
    }
}

impl Limits {
    /// Whether these segments are together beyond one `share`th of what a segment may hold, in bytes or in time.
    fn is_reached(&self, segments: &[&Segment], share: u64) -> bool {
        // Rounded, so that the plan does not change with every change in the default budget.
        let bytes_max = SEGMENT_BYTES.min(1 << (self.bytes / SEGMENTS_MIN).max(1).ilog2());
        let kept_ns = if segments[0].thinned_at.is_some() { self.failed_ns } else { self.all_ns };
        let sealed_ns = segments.iter().fold(Bounds::default(), |all, segment| all.union(segment.sealed_ns));
        segments.iter().map(|segment| segment.summary.bytes).sum::<u64>() > bytes_max / share
            || sealed_ns.max.abs_diff(sealed_ns.min) > kept_ns as u64 / SEGMENTS_MIN / share
    }
}

fn job(action: Action, inputs: &[&Segment]) -> Job {
    Job { action, inputs: inputs.iter().map(|&&input| input).collect() }
}
