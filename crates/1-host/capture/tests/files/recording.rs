//! Builds the packets of well-behaved TCP connections, which a test may then damage.

use std::collections::HashSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use etherparse::PacketBuilder;
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapTsResolution, PcapWriter};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_capture::{Options, Report, Totals, file};
use reqpath_records::{Batch, Exchange, Kind, MILLISECOND_NS, SECOND_NS, Span};

pub const START_NS: i64 = 1_800_000_000 * SECOND_NS;
pub const CLIENT: usize = 0;
pub const SERVER: usize = 1;
pub const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

pub fn get(target: &str) -> String {
    format!("GET {target} HTTP/1.1\r\nHost: shop\r\n\r\n")
}

#[derive(Clone, Copy, PartialEq)]
pub enum Flag {
    Syn,
    SynAck,
    Ack,
    Fin,
    Reset,
    /// From a host that has no such connection.
    BareReset,
}

#[derive(Clone)]
pub struct Packet {
    pub time_ns: i64,
    pub ip: Vec<u8>,
}

#[derive(Clone, Copy)]
pub struct Connection {
    pub ends: [SocketAddr; 2],
    pub next: [u32; 2],
}

impl Connection {
    pub fn new(client: &str, server: &str) -> Self {
        let ends: [SocketAddr; 2] = [client.parse().unwrap(), server.parse().unwrap()];
        Connection { ends, next: [u32::from(ends[0].port()) * 7919, 500_000] }
    }
}

/// Packets are a millisecond apart unless a test waits.
pub struct Recording {
    pub packets: Vec<Packet>,
    pub now_ns: i64,
    pub step_ns: i64,
    pub on: Connection,
    pub snap_length: usize,
    /// By sender.
    pub windows: [u16; 2],
}

impl Recording {
    /// The connection was open before the capture began.
    pub fn midway() -> Self {
        let on = Connection::new("198.18.0.1:40000", "198.18.0.2:8080");
        Recording {
            packets: Vec::new(),
            now_ns: START_NS,
            step_ns: MILLISECOND_NS,
            on,
            snap_length: usize::MAX,
            windows: [u16::MAX; 2],
        }
    }

    pub fn connected() -> Self {
        let mut recording = Recording::midway();
        recording.connect(recording.on);
        recording
    }

    pub fn connect(&mut self, connection: Connection) -> &mut Self {
        self.on = connection;
        self.send(CLIENT, Flag::Syn, b"").send(SERVER, Flag::SynAck, b"").send(CLIENT, Flag::Ack, b"")
    }

    pub fn ask(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.send(CLIENT, Flag::Ack, bytes.as_ref())
    }

    pub fn answer(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.send(SERVER, Flag::Ack, bytes.as_ref())
    }

    pub fn wait_ms(&mut self, milliseconds: i64) -> &mut Self {
        self.now_ns += milliseconds * MILLISECOND_NS;
        self
    }

    pub fn lose_last(&mut self) -> &mut Self {
        self.packets.pop();
        self
    }

    pub fn send(&mut self, from: usize, flag: Flag, payload: &[u8]) -> &mut Self {
        let (source, destination) = (self.on.ends[from], self.on.ends[1 - from]);
        let ip = match (source.ip(), destination.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), 64),
            (IpAddr::V6(from), IpAddr::V6(to)) => PacketBuilder::ipv6(from.octets(), to.octets(), 64),
            _ => unreachable!("both ends are of one family"),
        };
        let (tcp, ack) =
            (ip.tcp(source.port(), destination.port(), self.on.next[from], self.windows[from]), self.on.next[1 - from]);
        let (tcp, flag_bytes) = match flag {
            Flag::Syn => (tcp.syn(), 1),
            Flag::SynAck => (tcp.syn().ack(ack), 1),
            Flag::Ack => (tcp.ack(ack), 0),
            Flag::Fin => (tcp.fin().ack(ack), 1),
            Flag::Reset => (tcp.rst().ack(ack), 0),
            Flag::BareReset => (tcp.rst(), 0),
        };
        let mut ip = Vec::new();
        tcp.write(&mut ip, payload).unwrap();
        self.on.next[from] = self.on.next[from].wrapping_add(payload.len() as u32 + flag_bytes);
        self.now_ns += self.step_ns;
        self.packets.push(Packet { time_ns: self.now_ns, ip });
        self
    }

    /// `link_header` gives what stands before each packet, by the packet's index.
    pub fn pcap(&self, header: PcapHeader, link_header: impl Fn(usize) -> Vec<u8>) -> Vec<u8> {
        let mut writer = PcapWriter::with_header(Vec::new(), PcapHeader { snaplen: 262_144, ..header }).unwrap();
        for (index, packet) in self.packets.iter().enumerate() {
            let frame = [&link_header(index), &packet.ip[..]].concat();
            let (time, kept) = (Duration::from_nanos(packet.time_ns as u64), frame.len().min(self.snap_length));
            writer.write_packet(&PcapPacket::new(time, frame.len() as u32, &frame[..kept]).unwrap()).unwrap();
        }
        writer.into_inner()
    }

    pub fn raw_pcap(&self) -> Vec<u8> {
        self.pcap(header(DataLink::RAW), |_| Vec::new())
    }

    pub fn read(&self) -> Found {
        Found::in_file(&self.raw_pcap(), &keyed_options()).unwrap()
    }
}

pub fn keyed_options() -> Options {
    Options { hash_key: Some(reqpath_records::HashKey::derive(b"a token")), ..Options::new("host".into()) }
}

pub fn header(datalink: DataLink) -> PcapHeader {
    PcapHeader { datalink, ts_resolution: PcapTsResolution::NanoSecond, ..PcapHeader::default() }
}

pub struct Found {
    pub batches: Vec<Batch>,
    totals: Totals,
}

impl Found {
    pub fn in_file(bytes: &[u8], options: &Options) -> anyhow::Result<Found> {
        Self::unchecked(bytes, options).inspect(|found| found.check_watermarks(|_| true))
    }

    pub fn unchecked(bytes: &[u8], options: &Options) -> anyhow::Result<Found> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, bytes)?;
        let mut found = Found { batches: Vec::new(), totals: Totals::default() };
        file::read(file.path(), options, &[], &AtomicBool::new(false), |report: Report| {
            found.totals.add(&report);
            found.batches.push(report.batch);
            Ok(())
        })?;
        Ok(found)
    }

    /// Every span is reported once. A checked one is listed as open by each earlier batch whose watermark it began before.
    pub fn check_watermarks(&self, is_checked: impl Fn(&Span) -> bool) {
        assert!(self.batches.is_sorted_by_key(|batch| batch.watermark_ns) && self.batches.last().unwrap().last);
        let open: Vec<HashSet<_>> =
            self.batches.iter().map(|batch| batch.open.iter().map(|span| span.id).collect()).collect();
        let mut ids = HashSet::new();
        for (index, batch) in self.batches.iter().enumerate() {
            batch.spans.iter().for_each(|span| assert!(ids.insert(span.id), "{span:?} is reported twice"));
            for span in batch.spans.iter().filter(|span| is_checked(span)) {
                let earlier = self.batches[..index].iter().zip(&open).rev();
                for (earlier, open) in earlier.take_while(|(earlier, _)| earlier.watermark_ns > span.start_ns) {
                    assert!(open.contains(&span.id), "{span:?} was not listed as open");
                    assert!(span.end_ns.is_none_or(|end_ns| end_ns >= earlier.watermark_ns), "{span:?} came late");
                }
            }
        }
    }

    /// In order of start.
    pub fn spans(&self, kind: Kind) -> Vec<Span> {
        self.select(|span| span.kind == kind && !span.is_blind_mark())
    }

    pub fn select(&self, is_wanted: impl Fn(&Span) -> bool) -> Vec<Span> {
        let mut spans: Vec<_> = self.batches.iter().flat_map(|batch| &batch.spans).copied().filter(is_wanted).collect();
        spans.sort_by_key(|span| (span.start_ns, span.seq));
        spans
    }

    /// The spans of the end that connected, each as `method status outcome`.
    pub fn calls(&self) -> Vec<String> {
        let describe = |span: Span| {
            let outcome = match (span.error, span.end_ns) {
                (Some(true), _) => "failed",
                (Some(false), Some(_)) => "ok",
                (None, Some(_)) => "ended",
                (_, None) => "endless",
            };
            format!("{} {} {outcome}", span.method, span.status)
        };
        let is_own = |span: &Span| span.kind == Kind::Client || span.exchange() == Exchange::Process;
        self.select(|span| is_own(span) && !span.is_blind_mark()).into_iter().map(describe).collect()
    }

    pub fn durations_ms(&self, kind: Kind) -> Vec<i64> {
        self.spans(kind).iter().map(|span| (span.last_ns() - span.start_ns) / MILLISECOND_NS).collect()
    }

    /// Whether some trace is declared to lack a call, perhaps.
    pub fn has_loss(&self) -> bool {
        self.batches.iter().flat_map(|batch| &batch.coverage).any(|coverage| !coverage.losses.is_empty())
    }

    pub fn unseen(&self, reason: &str) -> u64 {
        self.totals.unseen.get(reason).copied().unwrap_or(0)
    }
}

pub fn played(messages: &[(usize, &[u8])]) -> Found {
    let mut recording = Recording::connected();
    for (from, bytes) in messages {
        bytes.chunks(9000).for_each(|packet| _ = recording.send(*from, Flag::Ack, packet));
    }
    recording.read()
}

/// Plays a conversation whole, then with every message cut at every place, then a byte at a time.
pub fn assert_calls_however_split(messages: &[(usize, &[u8])], expected: &[&str]) {
    survives_damage(messages);
    let longest = messages.iter().map(|(_, bytes)| bytes.len()).max().unwrap();
    for first_bytes in (0..=longest).rev() {
        let mut recording = Recording::connected();
        recording.step_ns = 1000;
        for (from, bytes) in messages {
            let (first, rest) = bytes.split_at(first_bytes.min(bytes.len()));
            let pieces = [first].into_iter().chain(rest.chunks(if first_bytes == 0 { 1 } else { longest }));
            pieces.for_each(|piece| _ = recording.send(*from, Flag::Ack, piece));
        }
        let found = recording.read();
        assert_eq!(found.calls(), expected, "cut after {first_bytes} bytes");
        assert_eq!(found.unseen("unparsed_bytes"), 0, "cut after {first_bytes} bytes");
        assert_eq!(found.select(Span::is_blind_mark), [], "cut after {first_bytes} bytes");
    }
}

/// Whatever is changed, lost or cut, reading goes on and reports no span twice.
fn survives_damage(messages: &[(usize, &[u8])]) {
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut recording = Recording { snap_length: random.random_range(40..400), ..Recording::connected() };
        for (from, bytes) in messages.repeat(2) {
            let damage = |byte: &u8| if random.random_ratio(1, 40) { random.random() } else { *byte };
            recording.send(from, Flag::Ack, &bytes.iter().map(damage).collect::<Vec<_>>());
            if random.random_ratio(1, 10) {
                recording.lose_last();
            }
        }
        recording.read();
    }
}
