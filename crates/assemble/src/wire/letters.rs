//! One lane of mail, as a run of letters. Each opens with a number that holds its kind and one small field.

use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{DecodeError, Kind, SpanId};

use super::piece::read_delivery;
use super::span::{begin_at, read_core};
use super::{
    Core, Glossary, PieceParts, Result, read_beyond, read_change, read_rare, read_serial, write_beyond, write_change,
    write_rare, write_serial,
};
use crate::mail::{Claim, Home, Mail, Spot, Stub, Verdict};

const STUB: u64 = 0;
const OPEN_STUB: u64 = 1;
const VERDICT: u64 = 2;
const VERDICT_WITH_NOTES: u64 = 3;
const CLAIM: u64 = 4;
const DELIVERY: u64 = 5;
const KIND_BITS: u32 = 3;
/// A fragment's end only sets a deadline, so it is sent in units of 17 ms.
const FRAGMENT_END_SHIFT: u32 = 24;

/// The lane's latest stub, from which the next differs little.
#[derive(Default)]
struct Latest {
    start_ns: i64,
    serial: i64,
    fragment_end: i64,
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

    fn open_letter(&mut self, kind: u64, field: u32) {
        self.out.number(u64::from(field) << KIND_BITS | kind);
    }

    /// `held` gives its spot and its fragment's end, unless it is open. Only a call's id is ever needed, as a cause.
    pub fn stub(&mut self, Core { span, bytes, mut base }: Core, held: Option<(Spot, i64)>) {
        self.open_letter(if held.is_some() { STUB } else { OPEN_STUB }, held.map_or(0, |(spot, _)| spot.span));
        let Lane { out, latest } = self;
        out.0.extend_from_slice(bytes);
        write_change(span.start_ns, &mut latest.start_ns, out);
        if span.kind == Kind::Client {
            write_change(span.id.0 as i64, &mut base.id, out);
        }
        if let Some((spot, fragment_end_ns)) = held {
            write_change(spot.home.serial.into(), &mut latest.serial, out);
            write_change(fragment_end_ns >> FRAGMENT_END_SHIFT, &mut latest.fragment_end, out);
        }
    }

    pub fn verdict(&mut self, verdict: &Verdict) {
        let has_notes = verdict.gap.is_some() || verdict.cause.is_some();
        self.open_letter(if has_notes { VERDICT_WITH_NOTES } else { VERDICT }, verdict.to.span);
        write_serial(verdict.to.home, &mut self.out);
        write_beyond(verdict.beyond, &mut self.out);
        if has_notes {
            write_rare(&(verdict.gap, verdict.cause), &mut self.out);
        }
    }

    pub fn claim(&mut self, Claim { fragment, root }: Claim) {
        self.open_letter(CLAIM, root.place);
        write_serial(fragment, &mut self.out);
        write_serial(root, &mut self.out);
    }

    pub fn delivery(&mut self, root: Home, piece: &PieceParts) {
        self.open_letter(DELIVERY, 0);
        write_serial(root, &mut self.out);
        piece.write(&mut self.out);
    }
}

/// One lane of one shard's letters, as it is read.
pub(crate) struct Parcel<'a> {
    input: Reader<'a>,
    latest: Latest,
    /// The sender's place and glossary.
    from: u32,
    glossary: &'a Glossary,
}

impl<'a> Parcel<'a> {
    pub fn new(letters: &'a [u8], from: u32, glossary: &'a Glossary) -> Self {
        Parcel { input: Reader(letters), latest: Latest::default(), from, glossary }
    }

    pub fn unread_bytes(&self) -> usize {
        self.input.0.len()
    }

    /// Reads until the parcel is empty or the mail is full. `to` is the reader's place.
    pub fn read(&mut self, to: u32, mail: &mut Mail<'a>) -> Result<()> {
        while self.unread_bytes() > 0 && !mail.is_full() {
            let input = &mut self.input;
            let opening = input.number()?;
            let (kind, field) = (opening & ((1 << KIND_BITS) - 1), (opening >> KIND_BITS) as u32);
            match kind {
                STUB | OPEN_STUB => mail.stubs.push(self.read_stub((kind == STUB).then_some(field))?),
                VERDICT | VERDICT_WITH_NOTES => {
                    let (to, beyond) = (Spot { home: read_serial(to, input)?, span: field }, read_beyond(input)?);
                    let (gap, cause) = if kind == VERDICT { (None, None) } else { read_rare(input)? };
                    mail.verdicts.push(Verdict { to, beyond, gap, cause });
                }
                CLAIM => {
                    mail.claims.push(Claim { fragment: read_serial(to, input)?, root: read_serial(field, input)? })
                }
                DELIVERY => mail.deliveries.push(read_delivery(read_serial(to, input)?, self.from, input)?),
                _ => return Err(DecodeError::Malformed("a letter is of an unknown kind")),
            }
        }
        Ok(())
    }

    #[inline]
    fn read_stub(&mut self, held_as: Option<u32>) -> Result<Stub> {
        let Parcel { input, latest, from, glossary } = self;
        let (mut span, mut base) = read_core(input, glossary)?;
        begin_at(&mut span, read_change(&mut latest.start_ns, input)?);
        if span.kind == Kind::Client {
            span.id = SpanId(read_change(&mut base.id, input)? as u64);
        }
        let Some(number) = held_as else { return Ok(Stub { span, spot: None, fragment_end_ns: 0 }) };
        let home = Home { place: *from, serial: read_change(&mut latest.serial, input)? as u32 };
        let fragment_end_ns = read_change(&mut latest.fragment_end, input)? << FRAGMENT_END_SHIFT;
        Ok(Stub { span, spot: Some(Spot { home, span: number }), fragment_end_ns })
    }
}
