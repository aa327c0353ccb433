//! Compaction and retention. A job writes its blob and then commits one command, so a crash at any point leaves at
//! most a blob that was never admitted, and two nodes that do the same job only waste work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reqpath_blobs::{BlobError, BlobId, Registry};
use reqpath_catalog::{Command, ProposeError};
use reqpath_platform::Class;
use reqpath_records::{Name, SECOND_NS};
use reqpath_store::{
    Action, Corrupt, Job, Limits, Merger, Pieces, QueryError, ReadError, SegmentCommand, SlowTraces, Spared, plan,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::budget::limits;
use crate::worker::BlobSource;
use crate::{ClusterTraces, Node, pick};

const PLAN_PAUSE: Duration = Duration::from_millis(500);
/// A plan looks at every run of segments, so it serves for many jobs.
const PLAN_PAUSE_PER_RUN: Duration = Duration::from_micros(200);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// While a slice is open, a merge waits for up to this long, since it takes a linker's thread.
const DEFERRED_MAX: Duration = Duration::from_secs(120);
/// While linking is behind, merging rests this many times as long as it works.
const REST_FACTOR: u32 = 7;
/// A job that is left undone for this long passes to the next node.
const TURN: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
enum JobError {
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Query(#[from] QueryError),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
    #[error(transparent)]
    Propose(#[from] ProposeError),
}

/// The jobs that are due, by their first input.
#[derive(Default)]
struct Agenda(BTreeMap<BlobId, Due>);

#[derive(Clone, Copy)]
struct Due {
    since: Instant,
    retry_at: Instant,
}

impl Agenda {
    /// The jobs that are this node's to do now, oldest first.
    fn own(&mut self, node: &Node, jobs: Vec<Job>) -> Vec<Job> {
        let now = Instant::now();
        let due = |first: BlobId| (first, self.0.get(&first).copied().unwrap_or(Due { since: now, retry_at: now }));
        self.0 = jobs.iter().map(|job| due(job.inputs[0].blob)).collect();
        let mut peers = node.peers_up();
        peers.retain(|peer| !peer.draining);
        let has_backlog = node.catalog.read(|state| state.has_backlog());
        let is_own = |job: &Job| {
            let due = self.0[&job.inputs[0].blob];
            let owner = pick(job.inputs[0].first_sequence, (now - due.since).as_secs() / TURN.as_secs(), peers.len());
            let awaits_zone = || node.catalog.read(|state| state.must_merge_wait(job.inputs.iter().map(|it| it.blob)));
            let is_deferred =
                job.action == Action::Merge && (has_backlog && now - due.since < DEFERRED_MAX || awaits_zone());
            !is_deferred && due.retry_at <= now && owner.is_some_and(|owner| peers[owner].id == node.catalog.node_id())
        };
        jobs.into_iter().filter(is_own).collect()
    }

    fn put_off(&mut self, job: &Job) {
        self.0.entry(job.inputs[0].blob).and_modify(|due| due.retry_at = Instant::now() + RETRY_PAUSE);
    }
}

pub(crate) async fn run(traces: Arc<ClusterTraces>) {
    let node = &traces.backend().0;
    let (mut agenda, mut doubted_ns) = (Agenda::default(), 0);
    loop {
        doubted_ns = node.warn_of_leap(doubted_ns);
        let limits = limits(&node.catalog);
        let table = node.catalog.read(|state| state.segments.clone());
        let pause = PLAN_PAUSE.max(PLAN_PAUSE_PER_RUN * table.runs().count() as u32);
        let make_plan = move || plan(&table, table.clock().now_ns(), &limits);
        // A short plan takes less than the hand-over would, and need not wait for linking.
        let jobs = if pause == PLAN_PAUSE { make_plan() } else { node.platform.compute(make_plan).await };
        let planned = Instant::now();
        for job in agenda.own(node, jobs).into_iter().take_while(|_| planned.elapsed() < pause) {
            let began = Instant::now();
            if let Err(cause) = node.carry_out(&traces, &job, &limits).await {
                tracing::warn!(action = ?job.action, first = %job.inputs[0].blob, %cause, "a job on segments will be tried again");
                node.count("segment_jobs_failed", 1);
                agenda.put_off(&job);
            }
            if job.action == Action::Merge && node.catalog.is_behind() {
                sleep(REST_FACTOR * began.elapsed()).await;
            }
        }
        sleep_until(planned + pause).await;
    }
}

impl Node {
    fn warn_of_leap(&self, known_ns: i64) -> i64 {
        let doubted_ns = self.catalog.read(|state| state.segments.clock().doubted_ns());
        if doubted_ns > known_ns {
            tracing::warn!(
                seconds = doubted_ns / SECOND_NS,
                "cluster time has leapt ahead. If that was no outage, check the clocks: retention follows it in a day"
            );
        }
        doubted_ns
    }

    async fn carry_out(&self, traces: &ClusterTraces, job: &Job, limits: &Limits) -> Result<(), JobError> {
        let command = match job.action {
            Action::Drop => job.command(None, self.hosts(job).await?),
            Action::Split { until_ns } => self.split(job, until_ns).await?,
            Action::Merge => self.rewrite(traces, job).await?,
            Action::Thin | Action::Strip => match self.rewrite(traces, job).await {
                // Over the budget and with no room to write what is to be kept, only keeping less lets ingest go on.
                Err(JobError::Blob(BlobError::Full(_))) if self.exceeds(limits) => {
                    let action = if self.slow_traces(job).is_empty() { Action::Drop } else { Action::Strip };
                    return Box::pin(self.carry_out(traces, &Job { action, ..job.clone() }, limits)).await;
                }
                command => command?,
            },
        };
        let counter = match (&command.output, job.action) {
            (None, _) => "segments_dropped",
            (Some(_), Action::Thin | Action::Strip) => "segments_thinned",
            (Some(_), Action::Split { .. }) => "segments_split",
            (Some(_), _) => "segments_merged",
        };
        self.count("segment_bytes_rewritten", command.new_blobs().map(|blob| blob.bytes).sum());
        if job.action != Action::Merge && self.is_outdated(limits).await? {
            return Ok(());
        }
        match self.catalog.propose(Command::Segments(command)).await {
            Ok(_) => self.count(counter, job.inputs.len() as u64),
            Err(ProposeError::Rejected(reqpath_catalog::Rejection::Conflict)) => self.count("segment_jobs_outrun", 1),
            Err(cause) => return Err(cause.into()),
        }
        Ok(())
    }

    /// Whether retention has been lengthened since a job was planned, or had been while this node lagged.
    async fn is_outdated(&self, planned: &Limits) -> Result<bool, ProposeError> {
        (*self.catalog).barrier().await?;
        let now = limits(&self.catalog);
        Ok(now.all_ns > planned.all_ns || now.failed_ns > planned.failed_ns || now.bytes > planned.bytes)
    }

    /// Those that the job is to keep.
    fn slow_traces(&self, job: &Job) -> Vec<SlowTraces> {
        let concerns = |slow: &&SlowTraces| {
            job.action == Action::Thin
                && job.inputs.iter().any(|it| it.summary.coverage.start_ns.overlaps(slow.start_ns))
        };
        self.catalog
            .read(|state| state.alerting.incidents.iter().map(|it| &it.slow).filter(concerns).cloned().collect())
    }

    async fn rewrite(&self, traces: &ClusterTraces, job: &Job) -> Result<SegmentCommand, JobError> {
        let (blobs, is_thinning) = (self.blobs.with_class(Class::Bulk), job.action != Action::Merge);
        let source = BlobSource(blobs.clone(), self.platform.disk.clone());
        let calls = if is_thinning { traces.calls_of_failed_requests(&job.inputs).await? } else { Vec::new() };
        let spared = Spared { slow: self.slow_traces(job), calls };
        let mut merger = Merger::new(&job.inputs, is_thinning).sparing(spared.clone());
        for &input in &job.inputs {
            let bytes = Pieces::read(&source, &input, is_thinning.then_some(&spared)).await?;
            merger = self.platform.compute_bulk(move || merger.add(&input, &bytes).map(|()| merger)).await?;
        }
        let (merged, expired) = self.platform.compute_bulk(move || merger.finish()).await;
        let parts = vec![merged.bytes];
        let blob =
            if is_thinning { blobs.put_to_free_room(parts).await? } else { blobs.put_replacement(parts).await? };
        Ok(SegmentCommand {
            spares_slow: !spared.slow.is_empty(),
            ..job.command(Some((blob, merged.summary)), expired)
        })
    }

    async fn split(&self, job: &Job, until_ns: i64) -> Result<SegmentCommand, JobError> {
        let (blobs, whole) = (self.blobs.with_class(Class::Bulk), job.inputs[0]);
        let bytes = Pieces::read(&BlobSource(blobs.clone(), self.platform.disk.clone()), &whole, None).await?;
        let ([earlier, later], cut) =
            self.platform.compute_bulk(move || Merger::split(&whole, &bytes, until_ns)).await?;
        let output = (blobs.put_to_free_room(vec![earlier.bytes]).await?, earlier.summary);
        let rest = Some(Box::new((blobs.put_to_free_room(vec![later.bytes]).await?, cut)));
        Ok(SegmentCommand { rest, ..job.command(Some(output), Vec::new()) })
    }

    fn exceeds(&self, limits: &Limits) -> bool {
        self.catalog.read(|state| state.segments.totals().bytes > limits.bytes)
    }

    /// The job's spans by host. A segment whose copies are all lost for good can no longer say.
    async fn hosts(&self, job: &Job) -> Result<Vec<(Name, u64)>, ReadError> {
        let mut spans_by_host = BTreeMap::<Name, u64>::new();
        for input in &job.inputs {
            let hosts = match self.reader.hosts(input).await {
                Err(_) if self.blobs.holders(input.blob).is_empty() => Vec::new(),
                hosts => hosts?,
            };
            hosts.into_iter().for_each(|(host, spans)| *spans_by_host.entry(host).or_default() += spans);
        }
        Ok(spans_by_host.into_iter().collect())
    }
}
