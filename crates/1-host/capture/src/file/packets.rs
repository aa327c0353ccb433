//! The packets of a pcap or pcapng file, in the file's order.

use std::error::Error;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use pcap_file::DataLink;
use reqpath_records::TIME_NS_MAX;
use reqpath_records::files::{self, FileError};

use super::pcap::{Encoding, Records};
use super::pcapng::{Block, Blocks};
use crate::packet::{Link, Packet};

pub(super) struct Recorded {
    link: Link,
    bytes: Vec<u8>,
    cut_bytes: u32,
    pub number: u64,
    pub section: u32,
    pub interface: u32,
    pub time_ns: i64,
}

impl Recorded {
    pub fn view(&self) -> Packet<'_> {
        let Recorded { link, ref bytes, cut_bytes, interface, time_ns, .. } = *self;
        Packet { link, bytes, cut_bytes, interface, is_outgoing: false, time_ns }
    }
}

pub(super) enum Item {
    Packet(Recorded),
    Note(&'static str, u64),
    Loss(&'static str, u64),
}

enum Format {
    Pcap,
    PcapNg,
}

fn format_of(input: &mut dyn BufRead) -> io::Result<Option<Format>> {
    Ok(match input.fill_buf()? {
        bytes if Encoding::of(bytes).is_some() => Some(Format::Pcap),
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

enum Source {
    Pcap(Records<Box<dyn BufRead>>),
    PcapNg(Blocks<Box<dyn BufRead>>),
    Ended,
}

pub(super) struct Packets<'a> {
    path: &'a Path,
    source: Source,
    section: u32,
    packets: u64,
    unsupported: Option<DataLink>,
    read_any: bool,
}

impl<'a> Packets<'a> {
    pub fn open(path: &'a Path) -> Result<Self, FileError> {
        let mut input: Box<dyn BufRead> = Box::new(open(path)?);
        let ended = Packets { path, source: Source::Ended, section: 0, packets: 0, unsupported: None, read_any: false };
        let source = match format_of(&mut input).map_err(|cause| FileError::new(path, None, cause))? {
            Some(Format::Pcap) => Source::Pcap(Records::new(input)),
            Some(Format::PcapNg) => Source::PcapNg(Blocks::new(input)),
            None => return Err(FileError::new(path, None, "not a pcap or pcapng file, plain or as .gz or .zst")),
        };
        Ok(Packets { source, ..ended })
    }

    pub fn next(&mut self) -> Result<Option<Item>, FileError> {
        let (link, interface, time, bytes, wire_bytes) = loop {
            let block = match &mut self.source {
                Source::Pcap(records) => records.next(),
                Source::PcapNg(blocks) => blocks.next(),
                Source::Ended => {
                    let Some(link) = self.unsupported.filter(|_| !self.read_any) else { return Ok(None) };
                    return Err(FileError::new(self.path, None, format!("its link type, {link:?}, is not supported")));
                }
            };
            match block {
                Ok(Some(Block::Packet { link, interface, time, bytes, wire_bytes })) => {
                    break (link, interface, time, bytes.to_vec(), wire_bytes);
                }
                Ok(Some(Block::PacketWithoutTime)) => return Ok(Some(Item::Note("unreadable_packets", 1))),
                Ok(Some(Block::Dropped(packets))) => return Ok(Some(Item::Loss("kernel_dropped_packets", packets))),
                Ok(Some(Block::Section)) => self.section += 1,
                Ok(Some(Block::Other)) => {}
                Ok(None) => self.source = Source::Ended,
                Err(cause) => return self.stop(&cause),
            }
        };
        let time_ns = self.in_range(time.as_nanos().try_into().unwrap_or(i64::MAX))?;
        self.packets += 1;
        let link = match link {
            DataLink::ETHERNET => Link::Ethernet,
            DataLink::LINUX_SLL => Link::Cooked,
            DataLink::LINUX_SLL2 => Link::CookedV2,
            DataLink::NULL | DataLink::LOOP => Link::Loopback,
            DataLink::RAW | DataLink::IPV4 | DataLink::IPV6 => Link::Raw,
            other => {
                self.unsupported = Some(other);
                return Ok(Some(Item::Note("unreadable_packets", 1)));
            }
        };
        self.read_any = true;
        let cut_bytes = wire_bytes.saturating_sub(bytes.len() as u32);
        let (number, section) = (self.packets, self.section);
        Ok(Some(Item::Packet(Recorded { link, bytes, cut_bytes, number, section, interface, time_ns })))
    }

    pub fn in_range(&self, time_ns: i64) -> Result<i64, FileError> {
        if time_ns < TIME_NS_MAX { Ok(time_ns) } else { Err(self.error(&io::Error::other("its time is out of range"))) }
    }

    /// A recorder that is killed leaves half a packet, and all before it is good.
    fn stop(&mut self, cause: &(dyn Error + 'static)) -> Result<Option<Item>, FileError> {
        let source = anyhow::Chain::new(cause).find_map(|source| source.downcast_ref::<io::Error>());
        if source.is_some_and(|source| source.kind() == io::ErrorKind::UnexpectedEof) {
            self.source = Source::Ended;
            return Ok(Some(Item::Loss("cut_off_files", 1)));
        }
        Err(self.error(cause))
    }

    fn error(&self, cause: &(dyn Error + 'static)) -> FileError {
        let causes: Vec<_> = anyhow::Chain::new(cause).map(ToString::to_string).collect();
        FileError::new(self.path, None, format!("at packet {}: {}", self.packets + 1, causes.join(": ")))
    }
}
