//! A file's packets in order of time, whatever their order in the file.
//!
//! A recorder writes each interface's packets in short runs, which a buffer sorts. Recordings that were joined end to
//! end are too long for that. So the file is cut into *pieces* where its time falls far back, and pieces that overlap
//! in time are read side by side, each *lane* of them by a reader of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use reqpath_records::SECOND_NS;
use reqpath_records::files::FileError;

use super::clocks::{Clocks, StepSearch};
use super::packets::{Item, Packets};

/// As much traffic as the buffer may have to hold.
const BUFFERED_NS_MAX: i64 = SECOND_NS;
/// Each costs up to one more pass over the file.
const LANES_MAX: usize = 64;

struct Piece {
    items: Range<u64>,
    earliest_ns: i64,
    latest_ns: i64,
}

pub(super) struct Order<'a> {
    path: &'a Path,
    stop: &'a AtomicBool,
    lanes: Vec<Vec<Piece>>,
    /// The furthest that time falls back within a piece.
    disorder_ns: i64,
    clock_steps: BTreeSet<u64>,
}

struct Reader<'a> {
    order: &'a Order<'a>,
    packets: Packets<'a>,
    clocks: Clocks,
    /// How many it has read.
    items: u64,
    /// By which the last of those is sorted. One that is no packet stays beside the packet before it.
    time_ns: i64,
}

impl<'a> Reader<'a> {
    fn open(order: &'a Order) -> Result<Self> {
        Ok(Reader { order, packets: Packets::open(order.path)?, clocks: Clocks::default(), items: 0, time_ns: 0 })
    }

    fn next_as_recorded(&mut self) -> Result<Option<Item>> {
        ensure!(!self.order.stop.load(Ordering::Relaxed), "stopped before the end of {}", self.order.path.display());
        Ok(self.packets.next()?)
    }

    fn next(&mut self) -> Result<Option<Item>> {
        let mut item = self.next_as_recorded()?;
        if let Some(Item::Packet(packet)) = &mut item {
            self.time_ns = self.packets.in_range(self.clocks.correct(packet, &self.order.clock_steps))?;
        }
        self.items += 1;
        Ok(item)
    }

    fn next_among(&mut self, pieces: &mut &[Piece]) -> Result<Option<Item>> {
        while let Some(piece) = pieces.first() {
            if self.items == piece.items.end {
                pieces.split_off_first();
            } else if self.items >= piece.items.start {
                return self.next();
            } else {
                self.next()?;
            }
        }
        Ok(None)
    }
}

impl<'a> Order<'a> {
    pub fn of(path: &'a Path, stop: &'a AtomicBool) -> Result<Self> {
        let mut unknown = Order { path, stop, lanes: Vec::new(), disorder_ns: 0, clock_steps: BTreeSet::new() };
        unknown.clock_steps = unknown.find_clock_steps()?;
        let (mut reader, mut lanes, mut disorder_ns) = (Reader::open(&unknown)?, Vec::<Vec<Piece>>::new(), 0);
        let mut place = |piece: Piece| {
            match lanes.iter_mut().find(|lane| lane.last().is_some_and(|last| last.latest_ns <= piece.earliest_ns)) {
                Some(lane) => lane.push(piece),
                None => lanes.push(vec![piece]),
            }
            let cause = || format!("over {LANES_MAX} of its parts overlap in time; sort it with `reordercap`");
            if lanes.len() <= LANES_MAX { Ok(()) } else { Err(FileError::new(path, None, cause())) }
        };
        let starting = |item| Piece { items: item..u64::MAX, earliest_ns: i64::MAX, latest_ns: 0 };
        let mut piece = starting(0);
        while let Some(item) = reader.next()? {
            if piece.latest_ns - reader.time_ns > BUFFERED_NS_MAX {
                piece.items.end = reader.items - 1;
                place(std::mem::replace(&mut piece, starting(reader.items - 1)))?;
            }
            if let Item::Packet(_) = item {
                disorder_ns = disorder_ns.max(piece.latest_ns - reader.time_ns);
                piece.earliest_ns = piece.earliest_ns.min(reader.time_ns);
                piece.latest_ns = piece.latest_ns.max(reader.time_ns);
            }
        }
        place(piece)?;
        Ok(Order { lanes, disorder_ns, ..unknown })
    }

    fn find_clock_steps(&self) -> Result<BTreeSet<u64>> {
        let (mut reader, mut search) = (Reader::open(self)?, StepSearch::default());
        while let Some(item) = reader.next_as_recorded()? {
            if let Item::Packet(packet) = item {
                search.see(&packet);
            }
        }
        Ok(search.steps)
    }

    pub fn read(&self, mut sink: impl FnMut(Item) -> Result<()>) -> Result<()> {
        sink(Item::Note("clock_steps", self.clock_steps.len() as u64))?;
        let mut lanes = Vec::new();
        for (number, pieces) in (0..).zip(&self.lanes) {
            lanes.push((number, Reader::open(self)?, &pieces[..]));
        }
        let mut buffer = BTreeMap::<(i64, u64), Item>::new();
        while let Some(hindmost) = (0..lanes.len()).min_by_key(|&lane| lanes[lane].1.time_ns) {
            let (number, reader, pieces) = &mut lanes[hindmost];
            while let Some(first) = buffer.first_entry().filter(|it| it.key().0 <= reader.time_ns - self.disorder_ns) {
                sink(first.remove())?;
            }
            let Some(mut item) = reader.next_among(pieces)? else {
                lanes.remove(hindmost);
                continue;
            };
            // Recordings of the same time are of different interfaces, though each numbers its own from zero.
            if let Item::Packet(packet) = &mut item {
                packet.interface ^= *number << 24;
            }
            buffer.insert((reader.time_ns, reader.items), item);
        }
        buffer.into_values().try_for_each(sink)
    }
}
