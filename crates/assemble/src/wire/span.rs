//! A span in two parts: its core, which is all that the join needs, and its details.

use bytes::{Buf, BufMut};
use reqpath_records::{Endpoint, Inference, Kind, Span, SpanId};

use super::{Encoder, Glossary, Result, put, read_rare, take, write_rare};

const CORE_BYTES: usize = 47;
/// An IPv4 address is the last four bytes of its IPv6-mapped form.
const IPV4_PREFIX: [u8; PREFIX_BYTES] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff];
const PREFIX_BYTES: usize = 12;

mod core_flag {
    pub const CLIENT: u8 = 1;
    pub const ENDED: u8 = 1 << 1;
    pub const OUTCOME_SEEN: u8 = 1 << 2;
    pub const FAILED: u8 = 1 << 3;
    pub const OPAQUE: u8 = 1 << 4;
    /// The rest of both addresses follows.
    pub const IPV6: u8 = 1 << 5;
    /// The duration does not fit its field, and the end follows.
    pub const LONG: u8 = 1 << 6;
}

mod detail_flag {
    pub const ORDINAL: u8 = 1;
    pub const SIZES: u8 = 1 << 1;
    pub const THREADS: u8 = 1 << 2;
    pub const INFERRED: u8 = 1 << 3;
    pub const RUNNERS_UP: u8 = 1 << 4;
}

fn flag_if(is_set: bool, flag: u8) -> u8 {
    u8::from(is_set) * flag
}

impl Encoder {
    pub fn write_core(&mut self, span: &Span, out: &mut Vec<u8>) {
        let end_ns = span.end_ns.unwrap_or(span.start_ns);
        let duration_ns = u32::try_from(end_ns.wrapping_sub(span.start_ns));
        let ends = [span.local, span.peer];
        let is_ipv6 = ends.iter().any(|end| !end.octets.starts_with(&IPV4_PREFIX));
        let flags = flag_if(span.kind == Kind::Client, core_flag::CLIENT)
            | flag_if(span.end_ns.is_some(), core_flag::ENDED)
            | flag_if(span.error.is_some(), core_flag::OUTCOME_SEEN)
            | flag_if(span.failed(), core_flag::FAILED)
            | flag_if(span.opaque, core_flag::OPAQUE)
            | flag_if(is_ipv6, core_flag::IPV6)
            | flag_if(duration_ns.is_err(), core_flag::LONG);
        let (instance, method) = (self.instances.number(span.instance), self.methods.number(span.method));
        put::<CORE_BYTES>(out, |fields| {
            fields.put_u8(flags);
            fields.put_u64_le(span.id.0);
            fields.put_u32_le(instance);
            fields.put_u32_le(method);
            fields.put_i64_le(span.start_ns);
            fields.put_u32_le(duration_ns.unwrap_or(0));
            fields.put_u32_le(span.seq);
            fields.put_u16_le(span.status);
            for end in &ends {
                fields.put_slice(&end.octets[PREFIX_BYTES..]);
                fields.put_u16_le(end.port);
            }
        });
        if is_ipv6 {
            ends.iter().for_each(|end| out.put_slice(&end.octets[..PREFIX_BYTES]));
        }
        if duration_ns.is_err() {
            out.put_i64_le(end_ns);
        }
    }
}

/// The details are left at zero.
#[inline]
pub(super) fn read_core(rest: &mut &[u8], glossary: &Glossary) -> Result<Span> {
    let mut fields = take::<CORE_BYTES>(rest)?;
    let (flags, id) = (fields.get_u8(), SpanId(fields.get_u64_le()));
    let has = |flag: u8| flags & flag != 0;
    let (instance, method) = glossary.look_up(fields.get_u32_le(), fields.get_u32_le())?;
    let (start_ns, duration_ns) = (fields.get_i64_le(), fields.get_u32_le());
    let (seq, status) = (fields.get_u32_le(), fields.get_u16_le());
    let mut read_end = || -> Result<Endpoint> {
        let mut octets = [0; 16];
        octets[..PREFIX_BYTES].copy_from_slice(if has(core_flag::IPV6) {
            take::<PREFIX_BYTES>(rest)?
        } else {
            &IPV4_PREFIX
        });
        octets[PREFIX_BYTES..].copy_from_slice(&fields.get_u32_le().to_le_bytes());
        Ok(Endpoint { octets, port: fields.get_u16_le() })
    };
    let (local, peer) = (read_end()?, read_end()?);
    let end_ns =
        if has(core_flag::LONG) { take::<8>(rest)?.get_i64_le() } else { start_ns.wrapping_add(duration_ns.into()) };
    Ok(Span {
        id,
        ordinal: 0,
        instance,
        kind: if has(core_flag::CLIENT) { Kind::Client } else { Kind::Server },
        method,
        start_ns,
        end_ns: has(core_flag::ENDED).then_some(end_ns),
        local,
        peer,
        seq,
        status,
        error: has(core_flag::OUTCOME_SEEN).then_some(has(core_flag::FAILED)),
        opaque: has(core_flag::OPAQUE),
        req_bytes: 0,
        resp_bytes: 0,
        thread: 0,
        end_thread: 0,
    })
}

fn pair(low: u32, high: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

fn unpair(pair: u64) -> (u32, u32) {
    (pair as u32, (pair >> 32) as u32)
}

pub(crate) fn write_details(span: &Span, inference: Option<&Inference>, out: &mut Vec<u8>) {
    let [ordinal, sizes, threads] =
        [span.ordinal, pair(span.req_bytes, span.resp_bytes), pair(span.thread, span.end_thread)];
    let runners_up = inference.map(|inference| &inference.runners_up).filter(|runners_up| !runners_up.is_empty());
    out.push(
        flag_if(ordinal != 0, detail_flag::ORDINAL)
            | flag_if(sizes != 0, detail_flag::SIZES)
            | flag_if(threads != 0, detail_flag::THREADS)
            | flag_if(inference.is_some(), detail_flag::INFERRED)
            | flag_if(runners_up.is_some(), detail_flag::RUNNERS_UP),
    );
    for word in [ordinal, sizes, threads] {
        if word != 0 {
            out.extend_from_slice(&word.to_le_bytes());
        }
    }
    if let Some(inference) = inference {
        out.extend_from_slice(&inference.confidence.to_le_bytes());
    }
    if let Some(runners_up) = runners_up {
        write_rare(runners_up, out);
    }
}

#[inline]
pub(super) fn read_details(rest: &mut &[u8], span: &mut Span) -> Result<Option<Inference>> {
    let flags = take::<1>(rest)?[0];
    let has = |flag: u8| flags & flag != 0;
    let mut word = |flag: u8| -> Result<u64> { Ok(if has(flag) { take::<8>(rest)?.get_u64_le() } else { 0 }) };
    span.ordinal = word(detail_flag::ORDINAL)?;
    (span.req_bytes, span.resp_bytes) = unpair(word(detail_flag::SIZES)?);
    (span.thread, span.end_thread) = unpair(word(detail_flag::THREADS)?);
    if !has(detail_flag::INFERRED) {
        return Ok(None);
    }
    let confidence = take::<4>(rest)?.get_f32_le();
    let runners_up = if has(detail_flag::RUNNERS_UP) { read_rare(rest)? } else { Box::default() };
    Ok(Some(Inference { confidence, runners_up }))
}
