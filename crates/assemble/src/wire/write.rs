use std::hash::Hash;

use bytes::{BufMut, Bytes};
use reqpath_records::{Endpoint, Inference, Instance, Kind, Name, Span};
use rustc_hash::FxHashMap;
use serde::Serialize;
use slotmap::Key;

use super::{IPV4_PREFIX, LONG_INTERVAL, Section, beyond, flag, letter};
use crate::mail::{Beyond, Claim, Delivery, Home, Spot, Stub, Verdict};

/// One shard's letters to all other members.
pub(crate) struct Encoder {
    names: Dictionary<Name>,
    instances: Dictionary<Instance>,
    letters: Vec<Vec<u8>>,
}

struct Dictionary<T> {
    numbers: FxHashMap<T, u32>,
    entries: Vec<T>,
    /// How many entries each member has been sent.
    told: Vec<usize>,
}

impl<T: Copy + Eq + Hash> Dictionary<T> {
    fn new(members: usize) -> Self {
        Dictionary { numbers: FxHashMap::default(), entries: Vec::new(), told: vec![0; members] }
    }

    fn number(&mut self, entry: T) -> u32 {
        *self.numbers.entry(entry).or_insert_with(|| {
            self.entries.push(entry);
            self.entries.len() as u32 - 1
        })
    }

    fn tell(&mut self, member: usize) -> Vec<T> {
        let told = std::mem::replace(&mut self.told[member], self.entries.len());
        self.entries[told..].to_vec()
    }
}

impl Encoder {
    pub fn new(members: usize) -> Self {
        let letters = vec![Vec::new(); members];
        Encoder { names: Dictionary::new(members), instances: Dictionary::new(members), letters }
    }

    pub fn to(&mut self, member: usize) -> Writer<'_> {
        Writer { names: &mut self.names, instances: &mut self.instances, out: &mut self.letters[member] }
    }

    pub fn has_letters(&self, member: usize) -> bool {
        !self.letters[member].is_empty()
    }

    pub fn take_section(&mut self, member: usize) -> Section<Bytes> {
        let next = Vec::with_capacity(self.letters[member].len() * 5 / 4);
        let letters = std::mem::replace(&mut self.letters[member], next).into();
        Section { new_names: self.names.tell(member), new_instances: self.instances.tell(member), letters }
    }
}

pub(crate) struct Writer<'a> {
    names: &'a mut Dictionary<Name>,
    instances: &'a mut Dictionary<Instance>,
    out: &'a mut Vec<u8>,
}

impl Writer<'_> {
    pub fn stub(&mut self, stub: &Stub) {
        self.out.put_u8(if stub.spot.is_some() { letter::STUB } else { letter::OPEN_STUB });
        self.span(&stub.span);
        self.out.put_i64_le(stub.fragment_end_ns);
        if let Some(spot) = stub.spot {
            self.spot(spot);
        }
    }

    pub fn verdict(&mut self, verdict: &Verdict) {
        let has_notes = verdict.gap.is_some() || verdict.cause.is_some();
        self.out.put_u8(if has_notes { letter::VERDICT_WITH_NOTES } else { letter::VERDICT });
        self.spot(verdict.to);
        self.beyond(verdict.beyond);
        if has_notes {
            self.rare(&(verdict.gap, verdict.cause));
        }
    }

    pub fn claim(&mut self, claim: &Claim) {
        self.out.put_u8(letter::CLAIM);
        self.home(claim.fragment);
        self.home(claim.root);
    }

    pub fn delivery(&mut self, Delivery { root, piece }: &Delivery) {
        self.out.put_u8(letter::DELIVERY);
        self.home(*root);
        self.home(piece.home);
        self.rare(&piece.gaps);
        self.out.put_u32_le(piece.nodes.len() as u32);
        for node in &piece.nodes {
            self.span(&node.span);
            self.beyond(node.beyond);
            self.rare::<Option<Inference>>(&node.inference);
        }
    }

    fn span(&mut self, span: &Span) {
        let flags = flags_of(span);
        self.out.put_u16_le(flags);
        self.out.put_u64_le(span.id.0);
        self.out.put_u32_le(self.instances.number(span.instance));
        self.out.put_u32_le(self.names.number(span.method));
        self.out.put_i64_le(span.start_ns);
        self.out.put_u32_le(span.seq);
        self.out.put_u16_le(span.status);
        self.endpoint(span.local, flags);
        self.endpoint(span.peer, flags);
        if let Some(end_ns) = span.end_ns {
            self.time_since(end_ns, span.start_ns);
        }
        if flags & flag::ORDINAL != 0 {
            self.out.put_u64_le(span.ordinal);
        }
        if flags & flag::SIZES != 0 {
            self.out.put_u32_le(span.req_bytes);
            self.out.put_u32_le(span.resp_bytes);
        }
        if flags & flag::THREADS != 0 {
            self.out.put_u32_le(span.thread);
            self.out.put_u32_le(span.end_thread);
        }
    }

    fn endpoint(&mut self, endpoint: Endpoint, flags: u16) {
        if flags & flag::IPV4 != 0 {
            self.out.put_slice(&endpoint.octets[IPV4_PREFIX.len()..]);
        } else {
            self.out.put_slice(&endpoint.octets);
        }
        self.out.put_u16_le(endpoint.port);
    }

    fn time_since(&mut self, time_ns: i64, base_ns: i64) {
        let interval = u32::try_from(time_ns.wrapping_sub(base_ns)).unwrap_or(LONG_INTERVAL);
        self.out.put_u32_le(interval);
        if interval == LONG_INTERVAL {
            self.out.put_i64_le(time_ns);
        }
    }

    fn beyond(&mut self, beyond: Beyond) {
        match beyond {
            Beyond::Callee(home) => {
                self.out.put_u8(beyond::CALLEE);
                self.home(home);
            }
            Beyond::Unobserved => self.out.put_u8(beyond::UNOBSERVED),
            Beyond::Nothing => self.out.put_u8(beyond::NOTHING),
        }
    }

    fn spot(&mut self, spot: Spot) {
        self.home(spot.home);
        self.out.put_u32_le(spot.index);
    }

    fn home(&mut self, home: Home) {
        self.out.put_u64_le(home.key.data().as_ffi());
        self.out.put_u16_le(home.member);
        self.out.put_u16_le(home.shard);
    }

    /// For values that are mostly empty or tiny, where postcard costs next to nothing.
    fn rare<T: Serialize>(&mut self, value: &T) {
        postcard::to_io(value, &mut *self.out).expect("writing to a vector cannot fail");
    }
}

fn flags_of(span: &Span) -> u16 {
    let is_ipv4 = |endpoint: Endpoint| endpoint.octets.starts_with(&IPV4_PREFIX);
    let flag_if = |set: bool, flag: u16| if set { flag } else { 0 };
    flag_if(span.kind == Kind::Client, flag::CLIENT)
        | flag_if(span.end_ns.is_some(), flag::ENDED)
        | flag_if(span.error.is_some(), flag::OUTCOME_SEEN)
        | flag_if(span.failed(), flag::FAILED)
        | flag_if(span.opaque, flag::OPAQUE)
        | flag_if(is_ipv4(span.local) && is_ipv4(span.peer), flag::IPV4)
        | flag_if(span.ordinal != 0, flag::ORDINAL)
        | flag_if(span.req_bytes | span.resp_bytes != 0, flag::SIZES)
        | flag_if(span.thread | span.end_thread != 0, flag::THREADS)
}
