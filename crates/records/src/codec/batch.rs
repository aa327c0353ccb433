//! A batch as bytes: a header, one row per span, and [tagged sections](super::sections).
//!
//! Most of a span repeats, so a row refers to a *shape* (instance, method, outcome and the like) and to a peer's
//! address. Each is spelled out where it first occurs, and is a small index from then on. What remains is close to
//! random: id, sequence number, client port and two times. [`changes`](super::changes) reads the same layout.

use std::hash::Hash;
use std::net::Ipv6Addr;

use branches::prefetch_write_data;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::allowance::Allowance;
use super::wire::{Reader, Writer, low_bytes_mask};
use super::{DecodeError, check_limit, sections};
use crate::{Batch, ClockAnchor, Endpoint, Facts, Instance, Kind, Name, Span, SpanId};

const VERSION: u8 = 1;
/// Adds [`Span::shares`]. A batch with none is written in the first version.
const VERSION_WITH_SHARES: u8 = 2;
/// Adds sections, likewise only if there are any.
const VERSION_WITH_SECTIONS: u8 = 3;

/// Applies to `spans` and to `open`, each.
pub const BATCH_SPANS_MAX: usize = 65_536;
pub const BATCH_BYTES_MAX: usize = 6 << 20;
pub const BATCH_ADDRESSES_MAX: usize = 16_384;
/// Times and offsets lie within this of zero (146 years), so that any two can be added or subtracted.
pub const TIME_NS_MAX: i64 = i64::MAX / 2;

/// A row's two indexes, sequence number, port and start.
const ROW_BYTES_MIN: usize = 9;
pub(super) const ROW_BYTES_TYPICAL: usize = 32;
/// Of a batch's names, shapes or peers.
const ENTRIES_TYPICAL: usize = 64;
/// Reading so many rows takes as long as a wait for memory.
const SPANS_AHEAD: usize = 6;
const CACHE_LINE_BYTES: usize = 64;

impl Batch {
    /// Ordinals are not carried. [`Batch::decode`] enforces the limits, so split a large batch first.
    pub fn encode(&self) -> Bytes {
        let rows = || self.spans.iter().chain(&self.open);
        let mut out = Writer(Vec::with_capacity(256 + ROW_BYTES_TYPICAL * (self.spans.len() + self.open.len())));
        let has_sections = sections::are_needed(self);
        out.0.push(match has_sections {
            true => VERSION_WITH_SECTIONS,
            false if rows().any(|span| span.shares.is_some()) => VERSION_WITH_SHARES,
            false => VERSION,
        });
        out.text(self.host.as_str());
        out.signed(self.watermark_ns);
        out.flags([self.lossy, self.last, self.anchor.is_some()]);
        if let Some(anchor) = self.anchor {
            out.signed(anchor.offset_ns);
            out.signed(anchor.uncertainty_ns);
        }
        out.number(self.addresses.len() as u64);
        self.addresses.iter().for_each(|&ip| out.address(Endpoint::new(ip, 0).octets));

        // An agent's ids often differ only in their low bytes.
        let first_id = rows().next().map_or(0, |span| span.id.0);
        let id_bytes = 8 - rows().fold(0, |varying, span| varying | span.id.0 ^ first_id).leading_zeros() as usize / 8;
        out.number(id_bytes as u64);
        out.number(first_id & !low_bytes_mask(id_bytes));

        let mut encoder = RowEncoder { id_bytes, previous_start_ns: self.watermark_ns, ..RowEncoder::default() };
        for spans in [&self.spans, &self.open] {
            out.number(spans.len() as u64);
            spans.iter().for_each(|span| encoder.row(span, &mut out));
        }
        if has_sections {
            sections::write(self, &mut out);
        }
        out.0.into()
    }

    /// Whether an encoded batch needs a cluster that reads sections.
    pub fn has_sections(bytes: &[u8]) -> bool {
        bytes.first() == Some(&VERSION_WITH_SECTIONS)
    }

    /// Fails if an encoded batch is of a later release.
    pub fn check_version(bytes: &[u8]) -> Result<(), DecodeError> {
        let later = bytes.first().filter(|&&version| version > VERSION_WITH_SECTIONS);
        later.map_or(Ok(()), |&version| Err(DecodeError::UnknownVersion(version)))
    }

    /// Leaves as much of an encoded batch as a cluster can take that does not read sections.
    pub fn take_sections(body: &mut Bytes) -> Bytes {
        let mut input = Reader(body);
        let mut rows =
            || Self::decode_rows(&mut input, Allowance::Unlimited, |_| Allowance::Unlimited, 0, |_| (), |_| ());
        if !Self::has_sections(body) || rows().is_err() {
            return Bytes::new();
        }
        let sections = body.slice_ref(input.0);
        *body = [&[VERSION_WITH_SHARES], &body[1..body.len() - sections.len()]].concat().into();
        sections
    }

    /// Undoes [`take_sections`](Self::take_sections).
    pub fn put_sections(body: &mut Bytes, sections: &[u8]) {
        if let Some(rows) = body.get(1..).filter(|_| !sections.is_empty()) {
            *body = [&[VERSION_WITH_SECTIONS], rows, sections].concat().into();
        }
    }

    /// Reads only the first bytes.
    pub fn has_anchor(bytes: &[u8]) -> Result<bool, DecodeError> {
        let mut input = Reader(bytes);
        let (_version, _host, _watermark_ns) = (input.take(1)?, input.text()?, input.signed()?);
        input.flags().map(|[_lossy, _last, anchored]| anchored)
    }

    pub fn decode(bytes: &[u8]) -> Result<Batch, DecodeError> {
        Ok(Self::decode_within(bytes, Allowance::NewHost, Allowance::Spans, usize::MAX, |_| (), |_| ())?.0)
    }

    /// Fails as [`decode`](Self::decode) does, but keeps only the first of `spans` and of `open`. Also counts `spans`.
    pub fn check(bytes: &[u8]) -> Result<(Batch, usize), DecodeError> {
        Self::check_each(bytes, |_| (), |_| ())
    }

    /// The same, and shows each of `spans`, without its facts.
    pub fn check_each(
        bytes: &[u8],
        see: impl FnMut(&Span),
        see_open: impl FnMut(&Span),
    ) -> Result<(Batch, usize), DecodeError> {
        Self::decode_within(bytes, Allowance::NewHost, Allowance::Spans, 1, see, see_open)
    }

    /// For a batch that some node has accepted, which must not be refused because this one holds more names.
    pub fn decode_stored(bytes: &[u8]) -> Result<Batch, DecodeError> {
        Ok(Self::decode_within(bytes, Allowance::Unlimited, |_| Allowance::Unlimited, usize::MAX, |_| (), |_| ())?.0)
    }

    fn decode_within(
        bytes: &[u8],
        for_host: Allowance,
        of_host: fn(Name) -> Allowance,
        kept_max: usize,
        see: impl FnMut(&Span),
        see_open: impl FnMut(&Span),
    ) -> Result<(Batch, usize), DecodeError> {
        check_limit(bytes.len() as u64, BATCH_BYTES_MAX, "bytes in a batch")?;
        let mut input = Reader(bytes);
        let (mut batch, rows) = Self::decode_rows(&mut input, for_host, of_host, kept_max, see, see_open)?;
        if Self::has_sections(bytes) {
            let allowance = of_host(batch.host);
            sections::read(&mut batch, rows, allowance, &mut input)?;
        }
        input.finish()?;
        Ok((batch, rows[0]))
    }

    /// Also counts the ended and the open spans.
    fn decode_rows(
        input: &mut Reader,
        for_host: Allowance,
        of_host: fn(Name) -> Allowance,
        kept_max: usize,
        see: impl FnMut(&Span),
        see_open: impl FnMut(&Span),
    ) -> Result<(Batch, [usize; 2]), DecodeError> {
        input.version(input.0.first().map_or(VERSION, |&found| found.clamp(VERSION, VERSION_WITH_SECTIONS)))?;
        let host = for_host.name(input.text()?)?;
        let watermark_ns = checked_time(input.signed()?)?;
        let [lossy, last, anchored] = input.flags()?;
        let anchor = anchored.then(|| read_anchor(input)).transpose()?;
        let addresses = input.list(BATCH_ADDRESSES_MAX, "addresses in a batch", |input| {
            Ok(Ipv6Addr::from(input.address()?).to_canonical())
        })?;
        let id_bytes = check_limit(input.number()?, 8, "bytes in an id")?;
        let id_high = input.number()?;

        let names = Names { host, allowance: of_host(host), known: Vec::with_capacity(ENTRIES_TYPICAL), last: None };
        let (shapes, peers) = (Vec::with_capacity(ENTRIES_TYPICAL), Vec::with_capacity(ENTRIES_TYPICAL));
        let mut decoder = RowDecoder { id_bytes, id_high, previous_start_ns: watermark_ns, names, shapes, peers };
        let (spans, count) = decoder.rows(input, kept_max, see)?;
        let (open, open_count) = decoder.rows(input, kept_max, see_open)?;
        let batch = Batch { spans, open, addresses, anchor, lossy, last, ..Batch::empty(host, watermark_ns) };
        Ok((batch, [count, open_count]))
    }
}

fn read_anchor(input: &mut Reader) -> Result<ClockAnchor, DecodeError> {
    Ok(ClockAnchor { offset_ns: checked_time(input.signed()?)?, uncertainty_ns: checked_time(input.signed()?)? })
}

#[inline]
pub(super) fn checked_time(ns: i64) -> Result<i64, DecodeError> {
    if ns.unsigned_abs() <= TIME_NS_MAX as u64 { Ok(ns) } else { Err(DecodeError::Malformed("a time is out of range")) }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Shape {
    instance: Instance,
    method: Name,
    local_address: u128,
    server_port: u16,
    status: u16,
    client: bool,
    error: Option<bool>,
    opaque: bool,
    has_end: bool,
    has_sizes: bool,
    has_threads: bool,
    has_shares: bool,
}

#[derive(Default)]
struct RowEncoder {
    id_bytes: usize,
    previous_start_ns: i64,
    names: FxHashMap<Name, u64>,
    shapes: FxHashMap<Shape, u64>,
    peers: FxHashMap<u128, u64>,
}

/// Writes the key's index, and says whether the key is new, so that its definition must follow.
#[inline]
pub(super) fn write_index<Key: Hash + Eq>(table: &mut FxHashMap<Key, u64>, key: Key, out: &mut Writer) -> bool {
    let next = table.len() as u64;
    let index = *table.entry(key).or_insert(next);
    out.number(index);
    index == next
}

impl RowEncoder {
    #[inline]
    fn row(&mut self, span: &Span, out: &mut Writer) {
        let client = span.kind == Kind::Client;
        let (client_side, server_side) = if client { (span.local, span.peer) } else { (span.peer, span.local) };
        let shape = Shape {
            instance: span.instance,
            method: span.method,
            local_address: u128::from_be_bytes(span.local.octets),
            server_port: server_side.port,
            status: span.status,
            client,
            error: span.error,
            opaque: span.opaque,
            has_end: span.end_ns.is_some(),
            has_sizes: span.req_bytes | span.resp_bytes != 0,
            has_threads: span.thread | span.end_thread != 0,
            has_shares: span.shares.is_some(),
        };
        if write_index(&mut self.shapes, shape, out) {
            self.define(&shape, out);
        }
        if write_index(&mut self.peers, u128::from_be_bytes(span.peer.octets), out) {
            out.address(span.peer.octets);
        }
        out.fixed(span.id.0, self.id_bytes);
        out.fixed(u64::from(client_side.port) << 32 | u64::from(span.seq), 6);
        out.signed(span.start_ns.wrapping_sub(self.previous_start_ns));
        self.previous_start_ns = span.start_ns;
        if let Some(end_ns) = span.end_ns {
            out.signed(end_ns.wrapping_sub(span.start_ns));
        }
        if shape.has_sizes {
            out.number(span.req_bytes.into());
            out.number(span.resp_bytes.into());
        }
        if shape.has_threads {
            out.number(span.thread.into());
            out.number((span.thread ^ span.end_thread).into());
        }
        if let Some(other) = span.shares {
            out.signed(span.id.0.wrapping_sub(other.0) as i64);
        }
    }

    fn define(&mut self, shape: &Shape, out: &mut Writer) {
        let Shape { instance, client, error, opaque, has_end, has_sizes, has_threads, has_shares, .. } = *shape;
        for name in [instance.host(), instance.service(), instance.name(), shape.method] {
            if write_index(&mut self.names, name, out) {
                out.text(name.as_str());
            }
        }
        out.address(shape.local_address.to_be_bytes());
        out.number(shape.server_port.into());
        out.number(shape.status.into());
        out.flags([client, error.is_some(), error == Some(true), opaque, has_end, has_sizes, has_threads, has_shares]);
    }
}

struct Names {
    host: Name,
    allowance: Allowance,
    known: Vec<Name>,
    /// Of the latest shape. A process's rows mostly lie together.
    last: Option<Instance>,
}

struct RowDecoder {
    id_bytes: usize,
    id_high: u64,
    previous_start_ns: i64,
    names: Names,
    shapes: Vec<Shape>,
    peers: Vec<[u8; 16]>,
}

#[inline(always)]
pub(super) fn read_indexed<'table, 'input, T>(
    table: &'table mut Vec<T>,
    input: &mut Reader<'input>,
    define: impl FnOnce(&mut Reader<'input>) -> Result<T, DecodeError>,
) -> Result<&'table T, DecodeError> {
    let index = input.index()?;
    if index == table.len() {
        // A copy is lent, so that the caller can keep its own in registers.
        let mut rest = Reader(input.0);
        table.push(define(&mut rest)?);
        *input = rest;
    }
    table.get(index).ok_or(DecodeError::Malformed("an index names nothing"))
}

impl RowDecoder {
    /// The first ones, and how many there were.
    fn rows(
        &mut self,
        all: &mut Reader,
        kept_max: usize,
        mut see: impl FnMut(&Span),
    ) -> Result<(Vec<Span>, usize), DecodeError> {
        let count = all.count(BATCH_SPANS_MAX, "spans in a batch")?;
        let (input, kept) = (&mut Reader(all.0), count.min(kept_max));
        let mut spans = Vec::with_capacity(kept.min(input.0.len() / ROW_BYTES_MIN));
        for _ in 0..kept {
            spans.spare_capacity_mut().get(SPANS_AHEAD).into_iter().for_each(warm_for_writing);
            let row = self.row(input)?;
            // Unlike `push`, this makes room first, so the span is built where it stays.
            spans.extend(std::iter::once_with(|| row.span()));
        }
        spans.iter().for_each(&mut see);
        for _ in kept..count {
            see(&self.row(input)?.span());
        }
        all.0 = input.0;
        Ok((spans, count))
    }

    #[inline(always)]
    fn row(&mut self, input: &mut Reader) -> Result<Row<'_>, DecodeError> {
        let shape = read_indexed(&mut self.shapes, input, |input| read_shape(&mut self.names, input))?;
        let peer_octets = read_indexed(&mut self.peers, input, Reader::address)?;
        let id = SpanId(self.id_high | input.fixed(self.id_bytes)?);
        let port_and_seq = input.fixed(6)?;
        let start_ns = checked_time(self.previous_start_ns.wrapping_add(input.signed()?))?;
        self.previous_start_ns = start_ns;
        let end_ns = if shape.has_end { Some(checked_time(start_ns.wrapping_add(input.signed()?))?) } else { None };
        let (req_bytes, resp_bytes) = if shape.has_sizes { (input.narrow()?, input.narrow()?) } else { (0, 0) };
        let (thread, change): (u32, u32) = if shape.has_threads { (input.narrow()?, input.narrow()?) } else { (0, 0) };
        let shares = if shape.has_shares { Some(SpanId(id.0.wrapping_sub(input.signed()? as u64))) } else { None };
        let (sizes, threads) = ([req_bytes, resp_bytes], [thread, thread ^ change]);
        Ok(Row { shape, peer_octets, id, port_and_seq, start_ns, end_ns, sizes, threads, shares })
    }
}

/// A new list is in no cache, and half of the decoder's time went on stores that waited for it.
#[inline(always)]
fn warm_for_writing<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>()).step_by(CACHE_LINE_BYTES).for_each(|at| prefetch_write_data::<_, 0>(start.wrapping_add(at)));
}

/// One that has been read. Making its span cannot fail.
struct Row<'a> {
    shape: &'a Shape,
    peer_octets: &'a [u8; 16],
    id: SpanId,
    port_and_seq: u64,
    start_ns: i64,
    end_ns: Option<i64>,
    sizes: [u32; 2],
    threads: [u32; 2],
    shares: Option<SpanId>,
}

impl Row<'_> {
    #[inline(always)]
    fn span(self) -> Span {
        let Row { shape, peer_octets, id, port_and_seq, start_ns, end_ns, sizes, threads, shares } = self;
        let ([req_bytes, resp_bytes], [thread, end_thread]) = (sizes, threads);
        let client_port = (port_and_seq >> 32) as u16;
        let (kind, local_port, peer_port) = match shape.client {
            true => (Kind::Client, client_port, shape.server_port),
            false => (Kind::Server, shape.server_port, client_port),
        };
        Span {
            id,
            ordinal: 0,
            instance: shape.instance,
            kind,
            method: shape.method,
            start_ns,
            end_ns,
            local: Endpoint { octets: shape.local_address.to_be_bytes(), port: local_port },
            peer: Endpoint { octets: *peer_octets, port: peer_port },
            seq: port_and_seq as u32,
            status: shape.status,
            error: shape.error,
            opaque: shape.opaque,
            req_bytes,
            resp_bytes,
            thread,
            end_thread,
            shares,
            facts: Facts::default(),
        }
    }
}

#[inline(never)]
fn read_shape(names: &mut Names, input: &mut Reader) -> Result<Shape, DecodeError> {
    let Names { host, allowance, .. } = *names;
    let mut name = || read_indexed(&mut names.known, input, |input| allowance.read_name(input)).copied();
    if name()? != host {
        return Err(DecodeError::Malformed("a span belongs to another host"));
    }
    let (service, process, method) = (name()?, name()?, name()?);
    let same = names.last.filter(|last| (last.service(), last.name()) == (service, process));
    let instance = *names.last.insert(same.map_or_else(|| allowance.instance(host, service, process), Ok)?);
    let local_address = u128::from_be_bytes(input.address()?);
    let (server_port, status) = (input.narrow()?, input.narrow()?);
    let [client, outcome_seen, failed, opaque, has_end, has_sizes, has_threads, has_shares] = input.flags()?;
    let error = outcome_seen.then_some(failed);
    Ok(Shape {
        instance,
        method,
        local_address,
        server_port,
        status,
        client,
        error,
        opaque,
        has_end,
        has_sizes,
        has_threads,
        has_shares,
    })
}
