//! One lane of mail, as a run of letters. Each opens with a number that holds its kind and one small field.

use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{DecodeError, Endpoint, Kind, SEATS, SpanId};

use super::piece::read_delivery;
use super::span::{ReadCore, read_core};
use super::{
    Core, Glossary, PieceParts, Result, read_beyond, read_change, read_rare, read_serial, skip_unknown, write_beyond,
    write_change, write_rare, write_serial,
};
use crate::mail::{Beyond, CalleeNote, Claim, Home, LANES, Mail, Root, Spot, Standing, Stub, Verdict};
use crate::side::{Pairing, Side};
use crate::warm::{warm, warm_room};

const STUB: u64 = 0;
/// Its field says which it is. A later build's is followed by its length.
const OTHER: u64 = 1;
const OPEN_STUB: u32 = 0;
const SEALED_STUB: u32 = 1;
/// Those facts of the next stub that bear on its join.
const FACTS: u32 = 2;
/// With its length. No build knows the number before it, which tests use.
const CALLEE: u32 = 4;
const VERDICT: u64 = 2;
const VERDICT_WITH_NOTES: u64 = 3;
const CLAIM: u64 = 4;
const DELIVERY: u64 = 5;
const VERDICT_OF_TWIN: u64 = 6;
const CLAIM_OF_TWIN: u64 = 7;
const KIND_BITS: u32 = 3;
const PLACE_BITS: u32 = (SEATS * LANES).ilog2();
/// A fragment's end only sets a deadline, so it is sent in units of 17 ms.
const FRAGMENT_END_SHIFT: u32 = 24;
/// A stub's start only places clocks, so it is sent in microseconds.
const START_UNIT_NS: i64 = 1000;

/// The lane's latest stub and claim, from which the next differ little.
#[derive(Default)]
struct Latest {
    start: i64,
    call_id: i64,
    serial: i64,
    fragment_end: i64,
    caller_serial: i64,
}

#[derive(Default)]
pub(crate) struct Lane {
    out: Writer,
    latest: Latest,
}

impl Lane {
    pub fn bytes(&self) -> &[u8] {
        &self.out.0
    }

    pub fn clear(&mut self, bytes_kept: usize) {
        self.out.0.clear();
        self.out.0.shrink_to(bytes_kept);
        self.latest = Latest::default();
    }

    #[inline]
    fn open_letter(&mut self, kind: u64, field: u32) {
        warm_room(&self.out.0);
        self.out.number(u64::from(field) << KIND_BITS | kind);
    }

    /// Only a call's id is ever needed, as a cause.
    #[inline]
    pub fn stub(&mut self, Core { span, pairing, bytes }: Core, standing: Standing) {
        let (kind, field) = match standing {
            Standing::Held(spot, _) => (STUB, spot.span),
            Standing::Open => (OTHER, OPEN_STUB),
            Standing::Sealed => (OTHER, SEALED_STUB),
        };
        if span.facts.real_peer.is_some() || pairing != Pairing::Usual {
            self.open_letter(OTHER, FACTS);
            self.out.flags([pairing == Pairing::Connect, pairing == Pairing::OneSided, span.facts.real_peer.is_some()]);
            span.facts.real_peer.into_iter().for_each(|peer| self.out.endpoint(peer));
        }
        self.open_letter(kind, field);
        let Lane { out, latest } = self;
        out.0.extend_from_slice(bytes);
        write_change(span.start_ns / START_UNIT_NS, &mut latest.start, out);
        if span.kind == Kind::Client {
            write_change(span.id.0 as i64, &mut latest.call_id, out);
        }
        if let Standing::Held(spot, fragment_end_ns) = standing {
            write_change(spot.home.serial.into(), &mut latest.serial, out);
            write_change(fragment_end_ns >> FRAGMENT_END_SHIFT, &mut latest.fragment_end, out);
        }
    }

    #[inline]
    pub fn verdict(&mut self, verdict: &Verdict) {
        let has_notes = verdict.gap.is_some() || verdict.cause.is_some();
        let plain_kind = if verdict.is_twin { VERDICT_OF_TWIN } else { VERDICT };
        self.open_letter(if has_notes { VERDICT_WITH_NOTES } else { plain_kind }, verdict.to.span);
        write_serial(verdict.to.home, &mut self.out);
        match verdict.to.span {
            0 => self.out.number(verdict.beyond.pack()[0].into()),
            _ => write_beyond(verdict.beyond, &mut self.out),
        }
        if has_notes {
            write_rare(&(verdict.gap, verdict.cause), &mut self.out);
        }
    }

    #[cold]
    pub fn callee(&mut self, note: CalleeNote) {
        let mut body = Writer::default();
        write_rare(&note, &mut body);
        self.open_letter(OTHER, CALLEE);
        self.out.number(body.0.len() as u64);
        self.out.0.append(&mut body.0);
    }

    #[inline]
    pub fn claim(&mut self, Claim { fragment, caller, round, root, is_twin }: Claim) {
        self.open_letter(if is_twin { CLAIM_OF_TWIN } else { CLAIM }, root.slot);
        self.out.number(u64::from(round) << PLACE_BITS | u64::from(root.place));
        write_serial(fragment, &mut self.out);
        write_change(caller.serial.into(), &mut self.latest.caller_serial, &mut self.out);
    }

    #[inline]
    pub fn delivery(&mut self, slot: u32, piece: &PieceParts) {
        self.open_letter(DELIVERY, slot);
        piece.write(&mut self.out);
    }
}

/// One lane of one shard's letters, as it is read.
pub(crate) struct Parcel<'a> {
    input: Reader<'a>,
    latest: Latest,
    /// For the next stub.
    facts: JoinFacts,
    /// The sender's place and glossary.
    from: u32,
    glossary: &'a Glossary,
    /// The sender's, when it wrote them.
    pub view: u64,
}

impl<'a> Parcel<'a> {
    pub fn new(letters: &'a [u8], from: u32, glossary: &'a Glossary, view: u64) -> Self {
        Parcel { input: Reader(letters), latest: Latest::default(), facts: JoinFacts::default(), from, glossary, view }
    }

    pub fn unread_bytes(&self) -> usize {
        self.input.0.len()
    }

    /// Reads until the parcel is empty or the mail is full. `to` is the reader's place.
    pub fn read(&mut self, to: u32, mail: &mut Mail<'a>) -> Result<()> {
        let input = &mut Reader(self.input.0);
        while !input.0.is_empty() && !mail.is_full() {
            let opening = input.number()?;
            let (kind, field) = (opening & ((1 << KIND_BITS) - 1), (opening >> KIND_BITS) as u32);
            match kind {
                OTHER if field == CALLEE => {
                    let length = input.narrow()?;
                    mail.callees.push(read_rare(&mut Reader(input.take(length)?))?);
                }
                OTHER if field > FACTS => skip_unknown(input)?,
                OTHER if field == FACTS => self.facts = JoinFacts::read(input)?,
                OTHER if field == SEALED_STUB => mail.sealed_calls.push(self.read_stub(input, None)?.unpack()),
                STUB | OTHER => mail.raw_stubs.push(self.read_stub(input, (kind == STUB).then_some(field))?),
                VERDICT | VERDICT_OF_TWIN | VERDICT_WITH_NOTES => {
                    let to = Spot { home: read_serial(to, input)?, span: field };
                    let beyond = if field == 0 { Beyond::unpack([input.narrow()?, 0]) } else { read_beyond(input)? };
                    let (gap, cause) = if kind == VERDICT_WITH_NOTES { read_rare(input)? } else { (None, None) };
                    mail.verdicts.push(Verdict { to, beyond, is_twin: kind == VERDICT_OF_TWIN, gap, cause });
                }
                CLAIM | CLAIM_OF_TWIN => {
                    let (round, place) =
                        input.narrow().map(|it: u32| ((it >> PLACE_BITS) as u8, it % (1 << PLACE_BITS)))?;
                    let root = Root { place, slot: field };
                    let fragment = read_serial(to, input)?;
                    let caller =
                        Home { place: self.from, serial: read_change(&mut self.latest.caller_serial, input)? as u32 };
                    mail.claims.push(Claim { fragment, caller, round, root, is_twin: kind == CLAIM_OF_TWIN });
                }
                DELIVERY => mail.deliveries.push((field, read_delivery(self.from, input)?)),
                _ => return Err(DecodeError::Malformed("a letter is of an unknown kind")),
            }
        }
        self.input.0 = input.0;
        Ok(())
    }

    #[inline(always)]
    fn read_stub(&mut self, input: &mut Reader, held_as: Option<u32>) -> Result<RawStub<'a>> {
        let core = read_core(input, self.glossary, None)?;
        warm(core.site);
        let (start_ns, id) = self.latest.read_start_and_id(input, core.is_call())?;
        let (spot, fragment_end_ns) = match held_as {
            Some(number) => self.latest.read_standing(input, self.from, number).map(|(spot, ns)| (Some(spot), ns))?,
            None => (None, 0),
        };
        Ok(RawStub { core, facts: std::mem::take(&mut self.facts), start_ns, id, spot, fragment_end_ns })
    }
}

/// Those facts of a span that bear on its join.
#[derive(Clone, Copy, Default)]
struct JoinFacts {
    pairing: Pairing,
    real_peer: Option<Endpoint>,
}

impl JoinFacts {
    #[inline(always)]
    fn read(input: &mut Reader) -> Result<Self> {
        let [is_connect, is_one_sided, has_real_peer] = input.flags()?;
        let pairing = if is_one_sided {
            Pairing::OneSided
        } else if is_connect {
            Pairing::Connect
        } else {
            Pairing::Usual
        };
        let real_peer = if has_real_peer {
            Some(Endpoint { octets: input.address()?, port: input.fixed(2)? as u16 })
        } else {
            None
        };
        Ok(JoinFacts { pairing, real_peer })
    }
}

/// A stub that has been read, without a look at its site.
pub(crate) struct RawStub<'a> {
    core: ReadCore<'a>,
    facts: JoinFacts,
    start_ns: i64,
    id: SpanId,
    spot: Option<Spot>,
    fragment_end_ns: i64,
}

impl RawStub<'_> {
    #[inline(always)]
    pub fn seq(&self) -> u32 {
        self.core.seq()
    }

    #[inline(always)]
    pub fn unpack(&self) -> Stub {
        let &RawStub { facts: JoinFacts { pairing, real_peer }, start_ns, id, spot, fragment_end_ns, .. } = self;
        Stub { span: Side { id, pairing, real_peer, ..self.core.side(start_ns) }, spot, fragment_end_ns }
    }
}

impl Latest {
    #[inline(always)]
    fn read_start_and_id(&mut self, input: &mut Reader, is_call: bool) -> Result<(i64, SpanId)> {
        let start_ns = read_change(&mut self.start, input)?.wrapping_mul(START_UNIT_NS);
        Ok((start_ns, SpanId(if is_call { read_change(&mut self.call_id, input)? as u64 } else { 0 })))
    }

    #[inline(always)]
    fn read_standing(&mut self, input: &mut Reader, place: u32, span: u32) -> Result<(Spot, i64)> {
        let home = Home { place, serial: read_change(&mut self.serial, input)? as u32 };
        Ok((Spot { home, span }, read_change(&mut self.fragment_end, input)? << FRAGMENT_END_SHIFT))
    }
}
