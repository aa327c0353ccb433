use bytes::Buf;
use reqpath_records::{Endpoint, Instance, Kind, Name, Span, SpanId};
use serde::de::DeserializeOwned;
use slotmap::KeyData;

use super::{IPV4_PREFIX, LONG_INTERVAL, MalformedMessage, Section, beyond, flag, letter};
use crate::mail::{Beyond, Claim, Delivery, Home, Mail, Node, Piece, SeqHash, Spot, Stub, Verdict};

type Result<T> = std::result::Result<T, MalformedMessage>;

/// No span is shorter, which bounds what a count may make us allocate.
const SPAN_BYTES_MIN: usize = 44;

/// Reads the letters of one shard of one other member.
#[derive(Default)]
pub(crate) struct Decoder {
    names: Vec<Name>,
    instances: Vec<Instance>,
}

#[derive(Clone, Copy)]
pub(crate) struct Recipient {
    pub member: usize,
    pub members: usize,
    pub shards: usize,
}

impl Decoder {
    /// Adds each letter to the mail of the shard that it is for.
    pub fn read(&mut self, section: Section<&[u8]>, recipient: Recipient, mail: &mut [Mail]) -> Result<()> {
        self.names.extend(section.new_names);
        self.instances.extend(section.new_instances);
        let mut reader = Reader { decoder: self, recipient, rest: section.letters };
        while !reader.rest.is_empty() {
            reader.letter(mail)?;
        }
        Ok(())
    }
}

struct Reader<'a> {
    decoder: &'a Decoder,
    recipient: Recipient,
    rest: &'a [u8],
}

impl Reader<'_> {
    fn letter(&mut self, mail: &mut [Mail]) -> Result<()> {
        match self.rest.try_get_u8()? {
            tag @ (letter::STUB | letter::OPEN_STUB) => {
                let span = self.span()?;
                let fragment_end_ns = self.rest.try_get_i64_le()?;
                let spot = if tag == letter::STUB { Some(self.spot()?) } else { None };
                mail[SeqHash::of(span.seq).shard(mail.len())].stubs.push(Stub { span, spot, fragment_end_ns });
            }
            tag @ (letter::VERDICT | letter::VERDICT_WITH_NOTES) => {
                let (to, beyond) = (self.spot()?, self.beyond()?);
                let (gap, cause) = if tag == letter::VERDICT { (None, None) } else { self.rare()? };
                mail[self.shard_of(to.home)?].verdicts.push(Verdict { to, beyond, gap, cause });
            }
            letter::CLAIM => {
                let claim = Claim { fragment: self.home()?, root: self.home()? };
                mail[self.shard_of(claim.fragment)?].claims.push(claim);
            }
            letter::DELIVERY => {
                let delivery = Delivery { root: self.home()?, piece: self.piece()? };
                mail[self.shard_of(delivery.root)?].deliveries.push(delivery);
            }
            _ => return Err(MalformedMessage("a letter is of an unknown kind")),
        }
        Ok(())
    }

    fn shard_of(&self, home: Home) -> Result<usize> {
        let is_ours = usize::from(home.member) == self.recipient.member;
        is_ours.then_some(home.shard.into()).ok_or(MalformedMessage("a letter is for another member"))
    }

    fn piece(&mut self) -> Result<Piece> {
        let (home, gaps, count) = (self.home()?, self.rare()?, self.rest.try_get_u32_le()? as usize);
        let mut nodes = Vec::with_capacity(count.min(self.rest.len() / SPAN_BYTES_MIN));
        for _ in 0..count {
            nodes.push(Node { span: self.span()?, beyond: self.beyond()?, inference: self.rare()? });
        }
        Ok(Piece { home, nodes, gaps })
    }

    fn span(&mut self) -> Result<Span> {
        let flags = self.rest.try_get_u16_le()?;
        let has = |flag: u16| flags & flag != 0;
        let id = SpanId(self.rest.try_get_u64_le()?);
        let instance = defined(&self.decoder.instances, self.rest.try_get_u32_le()?)?;
        let method = defined(&self.decoder.names, self.rest.try_get_u32_le()?)?;
        let start_ns = self.rest.try_get_i64_le()?;
        let (seq, status) = (self.rest.try_get_u32_le()?, self.rest.try_get_u16_le()?);
        let (local, peer) = (self.endpoint(has(flag::IPV4))?, self.endpoint(has(flag::IPV4))?);
        let end_ns = if has(flag::ENDED) { Some(self.time_since(start_ns)?) } else { None };
        let ordinal = if has(flag::ORDINAL) { self.rest.try_get_u64_le()? } else { 0 };
        let (req_bytes, resp_bytes) = self.pair_if(has(flag::SIZES))?;
        let (thread, end_thread) = self.pair_if(has(flag::THREADS))?;
        Ok(Span {
            id,
            ordinal,
            instance,
            kind: if has(flag::CLIENT) { Kind::Client } else { Kind::Server },
            method,
            start_ns,
            end_ns,
            local,
            peer,
            seq,
            status,
            error: has(flag::OUTCOME_SEEN).then_some(has(flag::FAILED)),
            opaque: has(flag::OPAQUE),
            req_bytes,
            resp_bytes,
            thread,
            end_thread,
        })
    }

    fn pair_if(&mut self, present: bool) -> Result<(u32, u32)> {
        Ok(if present { (self.rest.try_get_u32_le()?, self.rest.try_get_u32_le()?) } else { (0, 0) })
    }

    fn endpoint(&mut self, is_ipv4: bool) -> Result<Endpoint> {
        let octets = if is_ipv4 {
            let mut octets = [0; 16];
            octets[..IPV4_PREFIX.len()].copy_from_slice(&IPV4_PREFIX);
            octets[IPV4_PREFIX.len()..].copy_from_slice(&self.rest.try_get_u32_le()?.to_le_bytes());
            octets
        } else {
            self.rest.try_get_u128_le()?.to_le_bytes()
        };
        Ok(Endpoint { octets, port: self.rest.try_get_u16_le()? })
    }

    fn time_since(&mut self, base_ns: i64) -> Result<i64> {
        Ok(match self.rest.try_get_u32_le()? {
            LONG_INTERVAL => self.rest.try_get_i64_le()?,
            interval => base_ns.wrapping_add(interval.into()),
        })
    }

    fn beyond(&mut self) -> Result<Beyond> {
        match self.rest.try_get_u8()? {
            beyond::CALLEE => Ok(Beyond::Callee(self.home()?)),
            beyond::UNOBSERVED => Ok(Beyond::Unobserved),
            beyond::NOTHING => Ok(Beyond::Nothing),
            _ => Err(MalformedMessage("a verdict is of an unknown kind")),
        }
    }

    fn spot(&mut self) -> Result<Spot> {
        Ok(Spot { home: self.home()?, index: self.rest.try_get_u32_le()? })
    }

    fn home(&mut self) -> Result<Home> {
        let key = KeyData::from_ffi(self.rest.try_get_u64_le()?).into();
        let (member, shard) = (self.rest.try_get_u16_le()?, self.rest.try_get_u16_le()?);
        let is_ours = usize::from(member) == self.recipient.member;
        if usize::from(member) >= self.recipient.members || is_ours && usize::from(shard) >= self.recipient.shards {
            return Err(MalformedMessage("a letter names a shard that does not exist"));
        }
        Ok(Home { key, member, shard })
    }

    fn rare<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.rest)?;
        self.rest = rest;
        Ok(value)
    }
}

fn defined<T: Copy>(entries: &[T], number: u32) -> Result<T> {
    entries.get(number as usize).copied().ok_or(MalformedMessage("a letter uses a name that was not defined"))
}
