//! The cluster's link and assemble stages in one process, on a recording's timeline and at full speed.

use std::path::Path;

use anyhow::Result;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use reqpath_assemble::{Assembler, ClockReport, WAIT_NS};
use reqpath_link::{HostLinker, Library, STEP_NS};
use reqpath_records::files::{self, FileError};
use reqpath_records::{Instance, Linked, SECOND_NS, Trace};

use crate::accuracy::Accuracies;
use crate::feed::{BATCH_NS, Feed};
use crate::host::Period;
use crate::{Recording, progress};

/// Hosts are linked side by side for this long before they wait for each other.
const ROUND_NS: i64 = 2 * STEP_NS;
/// How much of each host's traffic its linker sees in advance. Only a quiet host needs more than the least.
const REHEARSAL_NS_MIN: i64 = 4 * SECOND_NS;
const REHEARSAL_NS_MAX: i64 = 10 * SECOND_NS;
const REHEARSAL_SPANS: u64 = 1000;
/// After this long with no record, every deadline has passed, and the timeline can skip to the next one.
const QUIET_NS: i64 = 2 * WAIT_NS;
/// Assembling and writing have a few threads of their own. In the common pool each of their many short parallel
/// sections would wake all its threads, to spin in search of work.
const LINKERS_PER_FINISHER: usize = 3;
const SHARDS: usize = 4;

#[derive(Clone, Copy, Default)]
pub struct Options {
    pub link: reqpath_link::Options,
    /// Learn nothing in advance, and take steps as long as a node's. Otherwise each batch is a step, which links best.
    pub live: bool,
}

#[derive(Default)]
pub struct Summary {
    pub spans: u64,
    pub traces: u64,
    pub incomplete: u64,
    pub failed: u64,
    /// The instances whose share of right links may be under 90% over the whole recording, worst first.
    pub below_floor: Vec<(Instance, f32)>,
    pub clocks: Vec<ClockReport>,
}

struct LinkedHost<'a> {
    feed: Feed<'a>,
    linker: HostLinker,
}

/// What the linkers made of one step's batches.
struct Tick {
    now_ns: i64,
    linked: Vec<Linked>,
}

struct Linking<'a> {
    hosts: Vec<LinkedHost<'a>>,
    library: Library,
    accuracies: Accuracies,
    timeline: Period,
    step_ns: i64,
    now_ns: i64,
    /// When a batch last held a span.
    busy_ns: i64,
    finished: bool,
}

struct Output<'a> {
    path: &'a Path,
    file: files::Output,
    summary: Summary,
}

/// Writes the traces to `out`. The result does not depend on the number of cores.
pub fn reconstruct(recording: &Recording, options: Options, out: &Path) -> Result<Summary> {
    let mut output = Output { path: out, file: files::create(out)?, summary: Summary::default() };
    let mut linking = Linking::new(recording, options)?;
    let mut assembler = Assembler::new(SHARDS, 0);
    recording.feeds().for_each(|feed| assembler.know(feed.known()));
    assembler.declare_unmonitored(recording.unmonitored.clone());
    let linkers = rayon::current_num_threads().min(recording.parallelism());
    let finishers = ThreadPoolBuilder::new().num_threads(linkers.div_ceil(LINKERS_PER_FINISHER)).build()?;
    let bar = progress::bar("reconstructing", recording.spans());
    let (mut ticks, mut sealed) = (linking.round()?, Vec::new());
    while !ticks.is_empty() {
        let (mut next_sealed, mut written) = (Vec::new(), Ok(()));
        let next_ticks = finishers.in_place_scope(|scope| {
            scope.spawn(|_| next_sealed = assemble(&mut assembler, ticks));
            scope.spawn(|_| written = output.write(sealed));
            linking.round()
        });
        written?;
        (ticks, sealed) = (next_ticks?, next_sealed);
        bar.set_position(output.summary.spans);
    }
    finishers.install(|| {
        let mut now_ns = linking.now_ns;
        output.write(sealed)?;
        while assembler.held_spans() > 0 {
            now_ns += SECOND_NS;
            output.write(assembler.step(now_ns, now_ns).sealed)?;
        }
        anyhow::Ok(())
    })?;
    output.file.finish().map_err(|cause| FileError::new(out, None, cause))?;
    Ok(Summary { below_floor: linking.accuracies.below_floor(), clocks: assembler.clock_reports(), ..output.summary })
}

fn assemble(assembler: &mut Assembler, ticks: Vec<Tick>) -> Vec<Trace> {
    let mut sealed = Vec::new();
    for Tick { now_ns, linked } in ticks {
        assembler.accept(&linked.iter().collect::<Vec<_>>());
        sealed.extend(assembler.step(now_ns, now_ns).sealed);
    }
    sealed
}

impl<'a> Linking<'a> {
    fn new(recording: &'a Recording, options: Options) -> Result<Self> {
        let fresh = |feed: Feed<'a>| LinkedHost { linker: HostLinker::new(feed.host.name, options.link), feed };
        let (mut hosts, mut library): (Vec<_>, _) = (recording.feeds().map(fresh).collect(), Library::default());
        if !options.live {
            let bar = progress::bar("learning", hosts.len() as u64);
            hosts
                .par_iter_mut()
                .with_max_len(1)
                .try_for_each(|host| host.rehearse(&library).inspect(|()| bar.inc(1)))?;
            for (host, feed) in hosts.iter_mut().zip(recording.feeds()) {
                library.learn_from(&host.linker);
                *host = LinkedHost {
                    linker: HostLinker::restore(feed.host.name, options.link, &host.linker.save())?,
                    feed,
                };
            }
        }
        let timeline = recording.timeline().unwrap_or(Period { from_ns: 0, until_ns: 0 });
        let (step_ns, now_ns) = (if options.live { STEP_NS } else { BATCH_NS }, timeline.from_ns);
        Ok(Linking {
            hosts,
            library,
            accuracies: Accuracies::default(),
            timeline,
            step_ns,
            now_ns,
            busy_ns: now_ns,
            finished: false,
        })
    }

    /// Empty once the last batches have been linked.
    fn round(&mut self) -> Result<Vec<Tick>> {
        if self.finished {
            return Ok(Vec::new());
        }
        if self.now_ns.saturating_sub(self.busy_ns) > QUIET_NS {
            // What has been due for so long waits for a later event.
            let from_ns = self.now_ns - QUIET_NS;
            let next_ns = self.hosts.iter().filter_map(|host| host.feed.next_event_ns(from_ns)).min();
            self.now_ns = self.now_ns.max(next_ns.unwrap_or(self.timeline.until_ns) - BATCH_NS);
        }
        let times: Vec<i64> = (1..=ROUND_NS / self.step_ns).map(|step| self.now_ns + step * self.step_ns).collect();
        let last_ns = times.last().copied().filter(|_| self.now_ns > self.timeline.until_ns);
        (self.now_ns, self.finished) = (self.now_ns + ROUND_NS, last_ns.is_some());
        let cut_before = self.spans_cut();
        let link = |host: &mut LinkedHost| -> Result<Vec<Option<Linked>>> {
            times
                .iter()
                .map(|&now_ns| host.link(now_ns, self.step_ns, Some(now_ns) == last_ns, &self.library))
                .collect()
        };
        let mut by_host: Vec<_> = self.hosts.par_iter_mut().with_max_len(1).map(link).collect::<Result<_>>()?;
        if self.spans_cut() > cut_before {
            self.busy_ns = self.now_ns;
            self.hosts.iter().for_each(|host| self.library.learn_from(&host.linker));
        }
        self.hosts.iter().flat_map(|host| host.linker.reports()).for_each(|report| self.accuracies.observe(&report));
        let mut linked_at = |index: usize| by_host.iter_mut().filter_map(|linked| linked[index].take()).collect();
        Ok(times.iter().enumerate().map(|(index, &now_ns)| Tick { now_ns, linked: linked_at(index) }).collect())
    }

    fn spans_cut(&self) -> u64 {
        self.hosts.iter().map(|host| host.feed.spans_cut).sum()
    }
}

impl LinkedHost<'_> {
    fn link(&mut self, now_ns: i64, step_ns: i64, last: bool, library: &Library) -> Result<Option<Linked>> {
        let mut batches = Vec::new();
        for left in (0..step_ns / BATCH_NS).rev() {
            batches.extend(self.feed.cut(now_ns - left * BATCH_NS, last && left == 0)?);
        }
        Ok((!batches.is_empty()).then(|| self.feed.host.unsorted.mark(self.linker.step(&batches, library))))
    }

    fn rehearse(&mut self, library: &Library) -> Result<()> {
        let from_ns = self.feed.host.first_heard_ns();
        for batch in 1..=REHEARSAL_NS_MAX / BATCH_NS {
            self.link(from_ns + batch * BATCH_NS, BATCH_NS, false, library)?;
            if batch * BATCH_NS >= REHEARSAL_NS_MIN && self.feed.spans_cut >= REHEARSAL_SPANS {
                break;
            }
        }
        Ok(())
    }
}

impl Output<'_> {
    fn write(&mut self, mut traces: Vec<Trace>) -> Result<()> {
        for trace in &mut traces {
            // Only a cluster's ordinals mean anything to a reader.
            trace.spans.iter_mut().for_each(|placed| placed.span.ordinal = 0);
            self.summary.traces += 1;
            self.summary.spans += trace.spans.len() as u64;
            self.summary.incomplete += u64::from(!trace.is_complete());
            self.summary.failed += u64::from(trace.first_failure.is_some());
        }
        Ok(self.file.write_traces(traces).map_err(|cause| FileError::new(self.path, None, cause))?)
    }
}
