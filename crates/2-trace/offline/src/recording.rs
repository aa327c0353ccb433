//! A record file that has been checked and sorted by host, with only its index in memory.

use std::fs::File;
use std::path::Path;

use anyhow::Result;
use ipnet::IpNet;
use parking_lot::Mutex;
use rayon::prelude::*;
use reqpath_records::files::{self, FileError};
use reqpath_records::lines::{LineReader, Numbered};
use reqpath_records::{Batch, Name, Record, Recorder};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::feed::Feed;
use crate::host::{Host, Page, Period};
use crate::ids::{Ids, Repeat};
use crate::offsets::CallSample;
use crate::progress;
use crate::repeats::find_strays;
use crate::spill::{Spill, SpillWriter};

/// Each host has up to this many in memory, first while the file is read and then while its batches are cut.
const PAGE_RECORDS: usize = 512;
/// A record with the longest names, all escaped, is far shorter.
const LINE_BYTES_MAX: u64 = 1 << 20;

pub struct Recording {
    /// By name, and each host's eras in order.
    hosts: Vec<Host>,
    spill: Spill,
    /// The addresses that are known to have had no agent.
    pub unmonitored: Vec<IpNet>,
}

/// Takes records from many threads, in any order.
struct Builder {
    spill: SpillWriter,
    /// Each with its records that are in no page yet.
    hosts: Mutex<FxHashMap<Name, (Host, Vec<Record>)>>,
    pages: Mutex<Vec<(Name, Page)>>,
}

/// What is learned from all hosts' records together.
struct Survey {
    ids: Ids,
    calls: CallSample,
}

impl Recording {
    /// Reads the whole file, and fails at its first bad line or repeated id.
    pub fn read(path: &Path) -> Result<Self> {
        let file = File::open(path).map_err(|cause| FileError::new(path, None, cause))?;
        let bar = progress::bar("reading", file.metadata().map_or(0, |metadata| metadata.len()));
        let reader = LineReader::new(path, files::unpack(path, bar.wrap_read(file))?, LINE_BYTES_MAX);
        let (builder, mut survey) = (Builder::new()?, Survey::new());
        reader.read_records(|run| builder.add(&run).map(|()| run), |run| survey.add(&run, &builder.spill))?;
        builder.finish(survey, path)
    }

    /// For records that come from something other than lines. `source` names them in errors.
    pub fn from_records(source: &Path, records: impl IntoIterator<Item = Record>) -> Result<Self> {
        let (builder, mut survey) = (Builder::new()?, Survey::new());
        for record in (1..).zip(records) {
            builder.add(&[record])?;
            survey.add(&[record], &builder.spill)?;
        }
        builder.finish(survey, source)
    }

    /// For one agent's batches, in order, as a [`Recorder`] takes them.
    pub fn from_batches(source: &Path, batches: impl IntoIterator<Item = (Batch, Option<i64>)>) -> Result<Self> {
        let mut recorder = Recorder::default();
        Self::from_records(source, batches.into_iter().flat_map(|(batch, since_ns)| recorder.records(&batch, since_ns)))
    }

    pub fn spans(&self) -> u64 {
        self.hosts.iter().map(|host| host.spans).sum()
    }

    /// About how many threads linking can keep busy, since each host has only one.
    pub(crate) fn parallelism(&self) -> usize {
        self.hosts.iter().map(|host| host.spans).max().map_or(1, |most| self.spans().div_ceil(most) as usize)
    }

    pub fn hosts(&self) -> usize {
        self.feeds().count()
    }

    /// From the first start to the last end or shipping, on one clock. `None` if there is no record.
    pub(crate) fn timeline(&self) -> Option<Period> {
        let last_ns =
            |host: &Host| host.to_timeline(host.active.until_ns).max(host.last_shipped_ns.unwrap_or(i64::MIN));
        let from_ns = self.hosts.iter().map(|host| host.to_timeline(host.active.from_ns)).min()?;
        Some(Period { from_ns, until_ns: self.hosts.iter().map(last_ns).max()? })
    }

    pub(crate) fn feeds(&self) -> impl Iterator<Item = Feed<'_>> {
        self.hosts.chunk_by(|one, next| one.name == next.name).map(|eras| Feed::new(eras, &self.spill))
    }
}

impl Builder {
    fn new() -> Result<Self> {
        Ok(Builder { spill: SpillWriter::new()?, hosts: Mutex::default(), pages: Mutex::default() })
    }

    fn add(&self, records: &[Numbered<Record>]) -> Result<()> {
        let (mut hosts, mut full) = (self.hosts.lock(), Vec::new());
        for (_, record) in records {
            let name = record.span.instance.host();
            let (host, unpaged) = hosts.entry(name).or_insert_with(|| (Host::new(name), Vec::new()));
            host.note(record);
            unpaged.push(*record);
            if unpaged.len() == PAGE_RECORDS {
                full.push((name, std::mem::replace(unpaged, Vec::with_capacity(PAGE_RECORDS))));
            }
        }
        drop(hosts);
        full.into_iter().try_for_each(|(host, records)| self.store(host, &records))
    }

    fn store(&self, host: Name, records: &[Record]) -> Result<()> {
        let pages = Page::store(records, &self.spill)?;
        self.pages.lock().extend(pages.into_iter().map(|page| (host, page)));
        Ok(())
    }

    fn finish(self, Survey { ids, calls }: Survey, path: &Path) -> Result<Recording> {
        let mut hosts = std::mem::take(&mut *self.hosts.lock());
        hosts.par_iter_mut().try_for_each(|(&host, (_, records))| self.store(host, &std::mem::take(records)))?;
        let spill = self.spill.finish()?;
        if let Some(Repeat { line, first_line, id }) = ids.first_repeat(&spill)? {
            let cause = format!("the id {id} was already used on line {first_line}");
            return Err(FileError::new(path, Some(line), cause).into());
        }
        let mut pages = self.pages.into_inner();
        pages.sort_unstable_by_key(|(_, page)| page.first_start_ns);
        for (name, page) in pages {
            hosts.entry(name).and_modify(|(host, _)| host.pages.push(page));
        }
        let mut hosts: Vec<Host> = hosts.into_values().map(|(host, _)| host).collect();
        hosts.sort_by_key(|host| host.name);
        hosts.iter_mut().for_each(|host| host.losses.sort_unstable_by_key(|loss| loss.from_ns));
        let offsets = calls.solve(hosts.iter().map(|host| (host.name, host.guess_clock())));
        let periods = Vec::from_iter(hosts.iter().map(|host| offsets.of(host.name)));
        let timed = Vec::from_iter(hosts.into_iter().zip(periods));
        let mut eras = Vec::new();
        for jumped @ (host, several) in timed.iter().filter(|(_, eras)| eras.len() > 1) {
            let (strays, unsorted) = find_strays(jumped, &timed, &spill)?;
            let strays = strays.into();
            let era = |starts, offset_ns| {
                anyhow::Ok(Host { offset_ns, unsorted: unsorted.clone(), ..host.era(starts, &strays, &spill)? })
            };
            let whole: Vec<Host> =
                several.iter().map(|&(starts, offset_ns)| era(starts, offset_ns)).collect::<Result<_>>()?;
            for (one, &(starts, offset_ns)) in whole.iter().zip(several) {
                for part in one.parts_around(&whole, starts) {
                    eras.push(era(part, offset_ns)?);
                }
            }
        }
        let steady = timed.into_iter().filter(|(_, eras)| eras.len() == 1);
        eras.extend(steady.map(|(host, only)| Host { offset_ns: only[0].1, ..host }));
        eras.retain(|era| era.spans > 0);
        eras.sort_by_key(|era| (era.name, era.to_timeline(era.active.from_ns)));
        keep_unshared_addresses_always(&mut eras);
        Ok(Recording { hosts: eras, spill, unmonitored: Vec::new() })
    }
}

impl Survey {
    fn new() -> Self {
        Survey { ids: Ids::new(), calls: CallSample::default() }
    }

    fn add(&mut self, records: &[Numbered<Record>], spill: &SpillWriter) -> Result<()> {
        for (line, record) in records {
            self.ids.add(record.span.id, *line, spill)?;
            self.calls.add(&record.span);
        }
        Ok(())
    }
}

/// An agent reports its host's addresses even while they are idle.
fn keep_unshared_addresses_always(hosts: &mut [Host]) {
    let mut users: FxHashMap<u128, FxHashSet<Name>> = FxHashMap::default();
    for host in &*hosts {
        host.addresses.keys().for_each(|&address| _ = users.entry(address).or_default().insert(host.name));
    }
    let uses = hosts.iter_mut().flat_map(|host| &mut host.addresses);
    uses.filter(|(address, _)| users[*address].len() == 1).for_each(|(_, used)| *used = Period::ALWAYS);
}
