//! One lane of mail, as a run of messages. Each opens with a number that holds its kind and one small field.

use reqpath_records::{Endpoint, Kind, Name, SpanId, WORKERS};

use super::pen::Address;
use super::piece::read_delivery;
use super::span::{ReadCore, Shared, read_endpoint};
use super::{
    Core, Dictionary, Eye, Pen, PieceParts, Sheet, Text, encode_rare, read_beyond, read_rare, read_serial,
    write_beyond, write_serial,
};
use crate::inbox::{Beyond, CalleeNote, Claim, Home, Inbox, LANES, Root, Spot, Standing, Stub, Verdict};
use crate::side::{Pairing, Side};
use crate::warm::{warm, warm_ahead};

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
const PLACE_BITS: u32 = (WORKERS * LANES).ilog2();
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
    out: Sheet,
    latest: Latest,
}

#[inline(always)]
fn open_message(kind: u64, field: u32, pen: &mut Pen) {
    pen.number(u64::from(field) << KIND_BITS | kind);
}

impl Lane {
    #[inline]
    pub fn messages(&self) -> &Sheet {
        &self.out
    }

    pub fn clear(&mut self, bytes_kept: usize) {
        self.out.clear(bytes_kept);
        self.latest = Latest::default();
    }

    /// Only a call's id is ever needed, as a cause.
    #[inline(always)]
    pub fn stub(&mut self, Core { span, pairing, text, length }: Core, standing: Standing) {
        let Lane { out, latest } = self;
        warm_ahead(out.end());
        out.write(
            #[inline(always)]
            |pen| {
                if span.facts.real_peer.is_some() || pairing != Pairing::Usual {
                    open_message(OTHER, FACTS, pen);
                    pen.flags([
                        pairing == Pairing::Connect,
                        pairing == Pairing::OneSided,
                        span.facts.real_peer.is_some(),
                    ]);
                    if let Some(Endpoint { octets, port }) = span.facts.real_peer {
                        pen.address(octets);
                        pen.put(port.to_le_bytes(), 2);
                    }
                }
                match standing {
                    Standing::Held(spot, _) => open_message(STUB, spot.span, pen),
                    Standing::Open => open_message(OTHER, OPEN_STUB, pen),
                    Standing::Sealed => open_message(OTHER, SEALED_STUB, pen),
                }
                pen.copy(text, length);
                pen.change(span.start_ns / START_UNIT_NS, &mut latest.start);
                if span.kind == Kind::Client {
                    pen.change(span.id.0 as i64, &mut latest.call_id);
                }
                if let Standing::Held(spot, fragment_end_ns) = standing {
                    pen.change(spot.home.serial.into(), &mut latest.serial);
                    pen.change(fragment_end_ns >> FRAGMENT_END_SHIFT, &mut latest.fragment_end);
                }
            },
        );
    }

    #[inline(always)]
    pub fn verdict(&mut self, Verdict { to, beyond, is_twin, gap, cause }: Verdict) {
        let has_notes = gap.is_some() || cause.is_some();
        let plain_kind = if is_twin { VERDICT_OF_TWIN } else { VERDICT };
        warm_ahead(self.out.end());
        self.out.write(
            #[inline(always)]
            |pen| {
                open_message(if has_notes { VERDICT_WITH_NOTES } else { plain_kind }, to.span, pen);
                write_serial(to.home, pen);
                match to.span {
                    0 => pen.number(beyond.pack()[0].into()),
                    _ => write_beyond(beyond.pack(), pen),
                }
            },
        );
        if has_notes {
            self.out.extend(&encode_rare(&(gap, cause)));
        }
    }

    #[cold]
    pub fn callee(&mut self, note: CalleeNote) {
        let body = encode_rare(&note);
        self.out.write(|pen| (open_message(OTHER, CALLEE, pen), pen.number(body.len() as u64)));
        self.out.extend(&body);
    }

    #[inline(always)]
    pub fn claim(&mut self, Claim { fragment, caller, round, root, is_twin }: Claim) {
        warm_ahead(self.out.end());
        self.out.write(
            #[inline(always)]
            |pen| {
                open_message(if is_twin { CLAIM_OF_TWIN } else { CLAIM }, root.slot, pen);
                pen.number(u64::from(round) << PLACE_BITS | u64::from(root.place));
                write_serial(fragment, pen);
                pen.change(caller.serial.into(), &mut self.latest.caller_serial);
            },
        );
    }

    #[inline(always)]
    pub fn delivery(&mut self, slot: u32, piece: &PieceParts) {
        warm_ahead(self.out.end());
        self.out.write(|pen| open_message(DELIVERY, slot, pen));
        piece.write(&mut self.out);
    }
}

/// One lane of one shard's messages, as it is read.
pub(crate) struct Parcel<'a> {
    text: Text<'a>,
    /// How many of the text's bytes follow the messages.
    room: usize,
    latest: Latest,
    /// The sender's place and dictionary.
    from: u32,
    dictionary: &'a Dictionary,
    /// The sender's, when it wrote them.
    pub view: u64,
}

#[inline(always)]
fn read_opening(eye: &mut Eye) -> (u64, u32) {
    let opening = eye.number();
    (opening & ((1 << KIND_BITS) - 1), (opening >> KIND_BITS) as u32)
}

impl<'a> Parcel<'a> {
    /// The messages are the text's first `length` bytes.
    pub fn new((text, length): (Text<'a>, usize), from: u32, dictionary: &'a Dictionary, view: u64) -> Self {
        Parcel { text, room: text.0.len() - length, latest: Latest::default(), from, dictionary, view }
    }

    pub fn unread_bytes(&self) -> usize {
        self.text.0.len() - self.room
    }

    /// Reads until the parcel is empty or the mail is full. `to` is the reader's place.
    pub fn read(&mut self, to: u32, inbox: &mut Inbox<'a>) {
        let (mut text, from) = (self.text, self.from);
        while text.0.len() > self.room && !inbox.is_full() {
            warm_ahead(text.0.as_ptr());
            inbox.messages += 1;
            let (kind, field) = text.read(read_opening);
            match kind {
                STUB => inbox.raw_stubs.push(self.read_stub(&mut text, Some(field))),
                VERDICT | VERDICT_OF_TWIN | VERDICT_WITH_NOTES => {
                    let (to, beyond) = text.read(
                        #[inline(always)]
                        |eye| {
                            let to = Spot { home: read_serial(to, eye), span: field };
                            (to, if field == 0 { Beyond::unpack([eye.number() as u32, 0]) } else { read_beyond(eye) })
                        },
                    );
                    let is_twin = kind == VERDICT_OF_TWIN;
                    let verdict = inbox.verdicts.push_mut(Verdict { to, beyond, is_twin, gap: None, cause: None });
                    if kind == VERDICT_WITH_NOTES {
                        (verdict.gap, verdict.cause) = read_rare(&mut text);
                    }
                }
                CLAIM | CLAIM_OF_TWIN => inbox.claims.push(text.read(
                    #[inline(always)]
                    |eye| {
                        let (round_and_place, fragment) = (eye.number() as u32, read_serial(to, eye));
                        let root = Root { place: round_and_place % (1 << PLACE_BITS), slot: field };
                        let caller = Home { place: from, serial: eye.change(&mut self.latest.caller_serial) as u32 };
                        let round = (round_and_place >> PLACE_BITS) as u8;
                        Claim { fragment, caller, round, root, is_twin: kind == CLAIM_OF_TWIN }
                    },
                )),
                DELIVERY => inbox.deliveries.push((field, read_delivery(from, &mut text))),
                _ => text = self.read_other(text, field, inbox),
            }
        }
        self.text = text;
    }

    /// The text is passed on by value, so that the caller can keep it in registers.
    #[inline(never)]
    fn read_other(&mut self, mut text: Text<'a>, mut field: u32, inbox: &mut Inbox<'a>) -> Text<'a> {
        if field > FACTS {
            let length = text.read(Eye::number) as usize;
            let mut body = Text(text.take(length));
            inbox.callees.extend((field == CALLEE).then(|| read_rare::<CalleeNote>(&mut body)));
            return text;
        }
        let (mut kind, mut pairing, mut real_peer) = (OTHER, Pairing::Usual, None);
        if field == FACTS {
            (kind, field) = text.read(|eye| {
                let [is_connect, is_one_sided, has_real_peer] = eye.flags();
                pairing = if is_one_sided {
                    Pairing::OneSided
                } else if is_connect {
                    Pairing::Connect
                } else {
                    pairing
                };
                real_peer = has_real_peer.then(|| read_endpoint(eye));
                read_opening(eye)
            });
        }
        let stub = RawStub { pairing, real_peer, ..self.read_stub(&mut text, (kind == STUB).then_some(field)) };
        match (kind, field) {
            (OTHER, SEALED_STUB) => inbox.sealed_calls.push(stub.unpack()),
            _ => inbox.raw_stubs.push(stub),
        }
        text
    }

    #[inline(always)]
    fn read_stub(&mut self, text: &mut Text<'a>, held_as: Option<u32>) -> RawStub<'a> {
        let Parcel { latest, from, dictionary, .. } = self;
        text.read(
            #[inline(always)]
            |eye| {
                let (method, core) =
                    (dictionary.method(eye.number()), ReadCore::read(Shared::read(eye), eye, dictionary));
                _ = (warm(method), warm(core.site));
                let start_ns = eye.change(&mut latest.start).wrapping_mul(START_UNIT_NS);
                let id = SpanId(if core.is_call() { eye.change(&mut latest.call_id) as u64 } else { 0 });
                let (mut spot, mut fragment_end_ns) = (None, 0);
                if let Some(span) = held_as {
                    spot =
                        Some(Spot { home: Home { place: *from, serial: eye.change(&mut latest.serial) as u32 }, span });
                    fragment_end_ns = eye.change(&mut latest.fragment_end) << FRAGMENT_END_SHIFT;
                }
                RawStub { core, method, pairing: Pairing::Usual, real_peer: None, start_ns, id, spot, fragment_end_ns }
            },
        )
    }
}

/// A stub that has been read, without a look at its site or its method.
pub(crate) struct RawStub<'a> {
    core: ReadCore<'a>,
    method: &'a Name,
    pairing: Pairing,
    real_peer: Option<Address<'a>>,
    start_ns: i64,
    id: SpanId,
    spot: Option<Spot>,
    fragment_end_ns: i64,
}

impl RawStub<'_> {
    #[inline(always)]
    pub fn seq(&self) -> u32 {
        self.core.shared.seq
    }

    #[inline(always)]
    pub fn unpack(&self) -> Stub {
        let &RawStub { method, pairing, real_peer, start_ns, id, spot, fragment_end_ns, .. } = self;
        let real_peer = real_peer.map(|it| Endpoint { octets: it.octets(), port: it.port() });
        Stub { span: Side { id, pairing, real_peer, ..self.core.side(*method, start_ns) }, spot, fragment_end_ns }
    }
}
