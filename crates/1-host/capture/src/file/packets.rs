//! The packets of a pcap or pcapng file.

use std::collections::HashMap;
use std::error::Error;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use pcap_file::DataLink;
use pcap_file::pcap::{PcapReader, PcapTsResolution};
use reqpath_records::files::{self, FileError};
use reqpath_records::{MILLISECOND_NS, TIME_NS_MAX};

use super::pcapng::{Block, Blocks};
use crate::packet::{Link, Packet};

/// One interface's packets are never this far out of order, so the clock must have been set back.
const CLOCK_STEP_NS: i64 = 50 * MILLISECOND_NS;

pub(super) enum Item<'a> {
    Packet(Packet<'a>),
    Note(&'static str, u64),
    Loss(&'static str, u64),
}

enum Format {
    Pcap,
    PcapNg,
}

fn format_of(input: &mut dyn BufRead) -> io::Result<Option<Format>> {
    Ok(match input.fill_buf()? {
        [0xa1, 0xb2, 0xc3, 0xd4, ..] | [0xd4, 0xc3, 0xb2, 0xa1, ..] => Some(Format::Pcap),
        [0xa1, 0xb2, 0x3c, 0x4d, ..] | [0x4d, 0x3c, 0xb2, 0xa1, ..] => Some(Format::Pcap),
        [0x0a, 0x0d, 0x0d, 0x0a, ..] => Some(Format::PcapNg),
        _ => None,
    })
}

fn open(path: &Path) -> Result<impl BufRead + use<>, FileError> {
    let file = File::open(path).map_err(|cause| FileError::new(path, None, cause))?;
    files::decompress(path, file).map(BufReader::new)
}

/// Whether a plain file begins like a capture, whatever its name.
pub fn is_capture(path: &Path) -> bool {
    path.is_file() && open(path).is_ok_and(|mut input| matches!(format_of(&mut input), Ok(Some(_))))
}

pub(super) fn read(path: &Path, sink: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let mut input = open(path)?;
    let mut reader = Reader { path, sink, packets: 0, unsupported: None, read_any: false, clocks: HashMap::new() };
    match format_of(&mut input).map_err(|cause| FileError::new(path, None, cause))? {
        Some(Format::Pcap) => reader.read_pcap(input)?,
        Some(Format::PcapNg) => reader.read_pcapng(input)?,
        None => return Err(FileError::new(path, None, "not a pcap or pcapng file, plain or as .gz or .zst").into()),
    }
    match reader.unsupported.filter(|_| !reader.read_any) {
        Some(link) => Err(FileError::new(path, None, format!("its link type, {link:?}, is not supported")).into()),
        None => Ok(()),
    }
}

#[derive(Default)]
struct Clock {
    latest_ns: i64,
    stepped_ns: i64,
}

struct Reader<'a, Sink> {
    path: &'a Path,
    sink: Sink,
    packets: u64,
    unsupported: Option<DataLink>,
    read_any: bool,
    /// By interface, since a file may hold each one's packets in runs.
    clocks: HashMap<u32, Clock>,
}

impl<Sink: FnMut(Item) -> Result<()>> Reader<'_, Sink> {
    fn read_pcap(&mut self, input: impl BufRead) -> Result<()> {
        let mut reader = PcapReader::new(input).map_err(|cause| self.error(&cause))?;
        let header = reader.header();
        let tick_ns = if header.ts_resolution == PcapTsResolution::MicroSecond { 1000 } else { 1 };
        // The checked reader refuses packets longer than the stated snap length, which real files have.
        while let Some(packet) = reader.next_raw_packet() {
            let packet = match packet {
                Ok(packet) => packet,
                Err(cause) => return self.stop(&cause),
            };
            let time =
                Duration::from_secs(packet.ts_sec.into()) + Duration::from_nanos(u64::from(packet.ts_frac) * tick_ns);
            self.packet(header.datalink, 0, time, &packet.data, packet.orig_len)?;
        }
        Ok(())
    }

    fn read_pcapng(&mut self, input: impl BufRead) -> Result<()> {
        let mut blocks = Blocks::new(input);
        loop {
            match blocks.next() {
                Ok(Some(Block::Packet { link, interface, time, bytes, wire_bytes })) => {
                    self.packet(link, interface, time, bytes, wire_bytes)?
                }
                Ok(Some(Block::PacketWithoutTime)) => (self.sink)(Item::Note("unreadable_packets", 1))?,
                Ok(Some(Block::Dropped(packets))) => (self.sink)(Item::Loss("kernel_dropped_packets", packets))?,
                Ok(Some(Block::Other)) => {}
                Ok(None) => return Ok(()),
                Err(cause) => return self.stop(&cause),
            }
        }
    }

    fn packet(&mut self, link: DataLink, interface: u32, time: Duration, bytes: &[u8], wire_bytes: u32) -> Result<()> {
        let clock = self.clocks.entry(interface).or_default();
        let time_ns = i64::try_from(time.as_nanos()).unwrap_or(i64::MAX).saturating_add(clock.stepped_ns);
        if time_ns >= TIME_NS_MAX {
            return Err(self.error(&io::Error::other("its time is out of range")).into());
        }
        let step_ns = Some(clock.latest_ns - time_ns).filter(|step_ns| *step_ns > CLOCK_STEP_NS).unwrap_or(0);
        let time_ns = time_ns + step_ns;
        (clock.latest_ns, clock.stepped_ns) = (clock.latest_ns.max(time_ns), clock.stepped_ns + step_ns);
        if step_ns > 0 {
            (self.sink)(Item::Note("clock_steps", 1))?;
        }
        self.packets += 1;
        let link = match link {
            DataLink::ETHERNET => Link::Ethernet,
            DataLink::LINUX_SLL => Link::Cooked,
            DataLink::LINUX_SLL2 => Link::CookedV2,
            DataLink::NULL | DataLink::LOOP => Link::Loopback,
            DataLink::RAW | DataLink::IPV4 | DataLink::IPV6 => Link::Raw,
            other => {
                self.unsupported = Some(other);
                return (self.sink)(Item::Note("unreadable_packets", 1));
            }
        };
        self.read_any = true;
        let cut_bytes = wire_bytes.saturating_sub(bytes.len() as u32);
        (self.sink)(Item::Packet(Packet { link, bytes, cut_bytes, interface, is_outgoing: false, time_ns }))
    }

    /// A recorder that is killed leaves half a packet, and all before it is good.
    fn stop(&mut self, cause: &(dyn Error + 'static)) -> Result<()> {
        let source = anyhow::Chain::new(cause).find_map(|source| source.downcast_ref::<io::Error>());
        if source.is_some_and(|source| source.kind() == io::ErrorKind::UnexpectedEof) {
            return (self.sink)(Item::Loss("cut_off_files", 1));
        }
        Err(self.error(cause).into())
    }

    fn error(&self, cause: &(dyn Error + 'static)) -> FileError {
        let causes: Vec<_> = anyhow::Chain::new(cause).map(ToString::to_string).collect();
        FileError::new(self.path, None, format!("at packet {}: {}", self.packets + 1, causes.join(": ")))
    }
}
