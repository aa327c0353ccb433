//! Decides what to merge, thin and drop. Every node makes the same plan from the same table, and takes its share.

use reqpath_blobs::NewBlob;
use reqpath_records::Name;
use reqpath_segments::{Due, RETENTION_PARTS, SEGMENT_BYTES, SMALL_COMMITS_MERGED_MIN};

use crate::{Bounds, Run, Segment, SegmentCommand, SegmentSummary, SegmentTable};

/// A run of fewer segments has been merged before, and may be merged with its neighbours.
const BUSY_RUN_SEGMENTS_MIN: u32 = 64;
/// These two bound a plan's memory.
const STRETCH_SEGMENTS_MAX: usize = 1 << 17;
const JOBS_MAX: usize = 4096;
const INPUTS_MAX: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Ages count from when a trace became final.
    pub all_ns: i64,
    pub failed_ns: i64,
    /// For one copy of all segments.
    pub bytes: u64,
    /// Beyond this even large segments are merged, to keep the catalog in bounds.
    pub segments: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Merge,
    /// Keep only the failed traces, and the slow ones of incidents.
    Thin,
    /// Keep only the failed traces.
    Strip,
    Drop,
    /// Part what was sealed up to this time from the rest, so that it can expire.
    Split {
        until_ns: i64,
    },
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
            thinned: matches!(self.action, Action::Thin | Action::Strip),
            expired,
            rest: None,
            spares_slow: false,
        }
    }
}

/// Jobs that share no segment, oldest first. A long backlog is left to later plans.
pub fn plan(table: &SegmentTable, now_ns: i64, limits: &Limits) -> Vec<Job> {
    let (mut jobs, need) = (Vec::new(), Need::of(table, limits));
    let mut expiry = Expiry::new(table, now_ns, limits);
    let (mut stretch, mut action) = (Vec::new(), None);
    let mut plan_stretch = |stretch: &mut Vec<Segment>, action: Option<Action>| {
        match action {
            None => plan_merges(stretch, limits, need, &mut jobs),
            Some(action) => jobs.extend(groups(stretch, limits).map(|(inputs, _)| job(action, inputs))),
        }
        stretch.clear();
        jobs.len() < JOBS_MAX
    };
    'runs: for run in table.runs() {
        let is_busy = run.segment_count >= BUSY_RUN_SEGMENTS_MIN && run.thinned_at.is_none();
        let is_settled = is_busy && !need.may_concern(run) && !expiry.may_concern(run);
        // One segment of a settled run is enough to part what comes before it from what follows.
        for segment in run.segments().take(if is_settled { 1 } else { usize::MAX }) {
            let due = expiry.of(&segment);
            if (due != action || stretch.len() >= STRETCH_SEGMENTS_MAX) && !plan_stretch(&mut stretch, action) {
                break 'runs;
            }
            stretch.push(segment);
            action = due;
        }
        if is_settled {
            plan_stretch(&mut stretch, action);
        }
    }
    plan_stretch(&mut stretch, action);
    jobs
}

/// What merging is for at present. Encoding a commit again costs as much as writing it did, and twice the traffic.
#[derive(Clone, Copy)]
enum Need {
    /// Only small segments are merged.
    Usual,
    /// Half of the budget is used, so a quarter fewer bytes will soon keep traces longer.
    FewerBytes,
    /// The catalog is too long.
    FewerSegments,
}

impl Need {
    fn of(table: &SegmentTable, limits: &Limits) -> Self {
        match table.totals() {
            totals if totals.segments > limits.segments => Need::FewerSegments,
            totals if totals.bytes > limits.bytes / 2 => Need::FewerBytes,
            _ => Need::Usual,
        }
    }

    fn concerns(self, segment: &Segment) -> bool {
        match self {
            Need::Usual => !segment.is_large(),
            Need::FewerBytes => !segment.is_large() || segment.is_sparse(),
            Need::FewerSegments => true,
        }
    }

    fn may_concern(self, run: &Run) -> bool {
        match self {
            Need::Usual => run.may_merge,
            Need::FewerBytes => run.may_merge || run.has_sparse,
            Need::FewerSegments => true,
        }
    }
}

/// Says what each segment is due for, oldest first. Over the budget the oldest go first, and failed traces may keep
/// half of it. None of those goes to make room for a slow one.
struct Expiry<'a> {
    table: &'a SegmentTable,
    limits: &'a Limits,
    now_ns: i64,
    /// Of all segments, of the thinned ones and of those with slow traces, less the ones that are too old or were found due.
    bytes: u64,
    thin_bytes: u64,
    slow_bytes: u64,
}

impl<'a> Expiry<'a> {
    fn new(table: &'a SegmentTable, now_ns: i64, limits: &'a Limits) -> Self {
        let bytes = table.staying_bytes(now_ns, limits.all_ns, limits.failed_ns);
        let mut expiry = Expiry { table, limits, now_ns, bytes, thin_bytes: 0, slow_bytes: 0 };
        for segment in table.runs().filter(|run| run.thinned_at.is_some()).flat_map(Run::segments) {
            if expiry.due(&segment) != Due::Nothing {
                continue;
            }
            expiry.thin_bytes += if segment.thinned_at.is_some() { segment.summary.bytes } else { 0 };
            expiry.slow_bytes += if table.spares_slow(&segment) { segment.summary.bytes } else { 0 };
        }
        expiry
    }

    fn due(&self, segment: &Segment) -> Due {
        segment.due(self.now_ns, self.limits.all_ns, self.limits.failed_ns)
    }

    fn is_crowded_without(&self, bytes: u64) -> bool {
        self.bytes - bytes > self.limits.bytes && self.thin_bytes - bytes > self.limits.bytes / 2
    }

    /// For a run with no thinned segment.
    fn may_concern(&self, run: &Run) -> bool {
        self.bytes > self.limits.bytes || self.now_ns.saturating_sub(run.sealed_ns.min) > self.limits.all_ns
    }

    fn of(&mut self, segment: &Segment) -> Option<Action> {
        let (limits, is_thin, has_slow) = (self.limits, segment.thinned_at.is_some(), self.table.spares_slow(segment));
        match self.due(segment) {
            Due::All if Due::of(segment.sealed_ns, self.now_ns, limits.failed_ns) == Due::All => {
                return Some(Action::Drop);
            }
            Due::All => return Some(Action::Thin),
            Due::Part { until_ns } if segment.first_sequence < segment.last_sequence => {
                return Some(Action::Split { until_ns });
            }
            Due::Part { .. } => return None,
            Due::Nothing => {}
        }
        let action = if is_thin && self.is_crowded_without(self.slow_bytes) {
            Action::Drop
        } else if has_slow && self.is_crowded_without(0) {
            Action::Strip
        } else if !is_thin && self.bytes > limits.bytes {
            Action::Thin
        } else {
            return None;
        };
        self.bytes -= segment.summary.bytes;
        self.thin_bytes -= if is_thin { segment.summary.bytes } else { 0 };
        self.slow_bytes -= if has_slow { segment.summary.bytes } else { 0 };
        Some(action)
    }
}

/// Merges neighbours of one level, so that a trace is never rewritten at full load, and a few times at most.
fn plan_merges(segments: &[Segment], limits: &Limits, need: Need, jobs: &mut Vec<Job>) {
    let is_done = |segment: &Segment| !need.concerns(segment) || limits.is_reached(&[*segment], 2);
    let level = |segment: &Segment| if is_done(segment) { u8::MAX } else { segment.level };
    let class = |segment: &Segment| (segment.thinned_at.is_some(), level(segment));
    let mut runs = segments.chunk_by(|a, b| class(a) == class(b)).peekable();
    while let Some(run) = runs.next() {
        // A run grows only while what follows it may still reach its level.
        let (thin, level) = class(&run[0]);
        let has_ended = runs.peek().map(|next| class(&next[0])).is_some_and(|next| next.0 == thin && next.1 > level);
        let is_large_commit = |next: &&[Segment]| next[0].level == 0 && next[0].is_large();
        let is_stray = level == 0 && run.len() < SMALL_COMMITS_MERGED_MIN && runs.peek().is_some_and(is_large_commit);
        if level < u8::MAX && !(is_stray && matches!(need, Need::Usual)) {
            let ready = groups(run, limits).filter(|(inputs, full)| inputs.len() > 1 && (*full || has_ended));
            jobs.extend(ready.map(|(inputs, _)| job(Action::Merge, inputs)));
        }
    }
}

/// Cuts a run into groups, and says of each whether it is full.
fn groups<'a>(mut run: &'a [Segment], limits: &Limits) -> impl Iterator<Item = (&'a [Segment], bool)> {
    std::iter::from_fn(move || {
        let fitting =
            (2..=run.len().min(INPUTS_MAX)).take_while(|&count| !limits.is_reached(&run[..count], 1)).count() + 1;
        let group = run.split_off(..fitting)?;
        Some((group, !run.is_empty() || fitting == INPUTS_MAX))
    })
}

impl Limits {
    /// Whether these segments are together beyond one `share`th of what a segment may hold, in bytes or in time.
    fn is_reached(&self, segments: &[Segment], share: u64) -> bool {
        // Rounded, so that the plan does not change with every change in the default budget.
        let bytes_max = SEGMENT_BYTES.min(1 << (self.bytes / RETENTION_PARTS).max(1).ilog2());
        let kept_ns = if segments[0].thinned_at.is_some() { self.failed_ns } else { self.all_ns };
        let sealed_ns = segments.iter().fold(Bounds::default(), |all, segment| all.union(segment.sealed_ns));
        segments.iter().map(|segment| segment.summary.bytes).sum::<u64>() > bytes_max / share
            || sealed_ns.max.abs_diff(sealed_ns.min) > kept_ns as u64 / RETENTION_PARTS / share
    }
}

fn job(action: Action, inputs: &[Segment]) -> Job {
    Job { action, inputs: inputs.to_vec() }
}
