//! A record file that has been checked and sorted by host, with only its index in memory.

use std::fs::File;
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use reqpath_records::files::{self, FileError};
use reqpath_records::{Name, Record};
use rustc_hash::FxHashMap;

use crate::feed::Feed;
use crate::host::{Host, Period};
use crate::ids::{Ids, Repeat};
use crate::lines::{self, LineReader, Numbered};
use crate::offsets::CallSample;
use crate::progress;
use crate::spill::Spill;

const BLOCK_RECORDS: usize = 1 << 17;

pub struct Recording {
    hosts: Vec<Host>,
    spill: Spill,
    spans: u64,
}

struct Builder<'a> {
    path: &'a Path,
    recording: Recording,
    places: FxHashMap<Name, usize>,
    ids: Ids,
    calls: CallSample,
}

impl Recording {
    /// Reads the whole file, and fails at its first bad line or repeated id.
    pub fn read(path: &Path) -> Result<Self> {
        let file = File::open(path).map_err(|cause| FileError::new(path, None, cause))?;
        let bar = progress::bar("reading", file.metadata().map_or(0, |metadata| metadata.len()));
        let mut reader = LineReader::new(path, files::unpack(path, bar.wrap_read(file))?);
        let mut builder = Builder::new(path)?;
        let mut block = reader.block(0)?;
        while !block.is_empty() {
            let hosts = builder.recording.hosts();
            let (next, added) = rayon::join(|| reader.block(hosts), || builder.add(&lines::parse(path, block)?));
            added?;
            block = next?;
        }
        builder.finish()
    }

    /// For records that come from something other than lines. `source` names them in errors.
    pub fn from_records(source: &Path, records: impl IntoIterator<Item = Record>) -> Result<Self> {
        let mut builder = Builder::new(source)?;
        let mut records = (1..).zip(records).peekable();
        while records.peek().is_some() {
            builder.add(&[records.by_ref().take(BLOCK_RECORDS).collect()])?;
        }
        builder.finish()
    }

    pub fn spans(&self) -> u64 {
        self.spans
    }

    pub fn hosts(&self) -> usize {
        self.hosts.len()
    }

    /// From the first start to the last end or shipping, on one clock. `None` if there is no record.
    pub(crate) fn timeline(&self) -> Option<Period> {
        let last_ns =
            |host: &Host| host.to_timeline(host.active.until_ns).max(host.last_shipped_ns.unwrap_or(i64::MIN));
        let from_ns = self.hosts.iter().map(|host| host.to_timeline(host.active.from_ns)).min()?;
        Some(Period { from_ns, until_ns: self.hosts.iter().map(last_ns).max()? })
    }

    pub(crate) fn feeds(&self) -> impl Iterator<Item = Feed<'_>> {
        self.hosts.iter().map(|host| Feed::new(host, &self.spill))
    }
}

impl<'a> Builder<'a> {
    fn new(path: &'a Path) -> Result<Self> {
        let recording = Recording { hosts: Vec::new(), spill: Spill::new()?, spans: 0 };
        Ok(Builder { path, recording, places: FxHashMap::default(), ids: Ids::new(), calls: CallSample::default() })
    }

    fn add(&mut self, block: &[Vec<Numbered>]) -> Result<()> {
        let Recording { hosts, spill, spans } = &mut self.recording;
        let mut by_host = vec![Vec::new(); hosts.len()];
        for (line, record) in block.iter().flatten() {
            let place = *self.places.entry(record.span.instance.host()).or_insert_with_key(|&name| {
                hosts.push(Host::new(name));
                by_host.push(Vec::new());
                hosts.len() - 1
            });
            by_host[place].push(record);
            self.ids.add(record.span.id, *line, spill)?;
            self.calls.add(&record.span);
            *spans += 1;
        }
        hosts.par_iter_mut().zip(by_host).try_for_each(|(host, records)| host.add(&records, spill))
    }

    fn finish(self) -> Result<Recording> {
        let Builder { path, mut recording, ids, calls, .. } = self;
        if let Some(Repeat { line, first_line, id }) = ids.first_repeat(&recording.spill)? {
            return Err(
                FileError::new(path, Some(line), format!("the id {id} was already used on line {first_line}")).into()
            );
        }
        let hosts = &mut recording.hosts;
        hosts.sort_by_key(|host| host.name);
        let clocks = calls.solve(hosts.iter().map(|host| (host.name, host.guess_clock())));
        let mut users: FxHashMap<u128, usize> = FxHashMap::default();
        hosts
            .iter()
            .flat_map(|host| host.addresses.keys())
            .for_each(|&address| *users.entry(address).or_default() += 1);
        for host in hosts {
            host.offset_ns = clocks.offset_ns(host.name, host.active.from_ns);
            host.pages.sort_by_key(|page| page.first_start_ns);
            // An agent reports its host's addresses even while they are idle.
            host.addresses
                .iter_mut()
                .filter(|(address, _)| users[*address] == 1)
                .for_each(|(_, used)| *used = Period::ALWAYS);
        }
        Ok(recording)
    }
}
