//! Mail as a run of tagged letters.

use bytes::{Buf, BufMut};

use super::span::read_core;
use super::{
    Glossary, HOME_BYTES, MalformedMessage, PieceParts, Result, get_home, put, put_home, read_beyond, read_rare, take,
    take_slice, write_beyond, write_rare,
};
use crate::mail::{Claim, Delivery, Home, Mail, Spot, Stub, Verdict};

const STUB: u8 = 0;
const OPEN_STUB: u8 = 1;
const VERDICT: u8 = 2;
const VERDICT_WITH_NOTES: u8 = 3;
const CLAIM: u8 = 4;
const DELIVERY: u8 = 5;

const SPOT_BYTES: usize = HOME_BYTES + 4;
const STUB_BYTES: usize = SPOT_BYTES + 8;
const CLAIM_BYTES: usize = 2 * HOME_BYTES;
const DELIVERY_BYTES: usize = HOME_BYTES + 8 + 4;

fn put_spot(fields: &mut &mut [u8], spot: Spot) {
    put_home(fields, spot.home);
    fields.put_u32_le(spot.call);
}

fn get_spot(fields: &mut &[u8]) -> Spot {
    Spot { home: get_home(fields), call: fields.get_u32_le() }
}

/// `held` gives its spot and its fragment's end, unless it is open.
pub(crate) fn write_stub(core: &[u8], held: Option<(Spot, i64)>, out: &mut Vec<u8>) {
    out.push(if held.is_some() { STUB } else { OPEN_STUB });
    out.extend_from_slice(core);
    if let Some((spot, fragment_end_ns)) = held {
        put::<STUB_BYTES>(out, |fields| {
            put_spot(fields, spot);
            fields.put_i64_le(fragment_end_ns);
        });
    }
}

pub(crate) fn write_verdict(verdict: &Verdict, out: &mut Vec<u8>) {
    let has_notes = verdict.gap.is_some() || verdict.cause.is_some();
    out.push(if has_notes { VERDICT_WITH_NOTES } else { VERDICT });
    put::<SPOT_BYTES>(out, |fields| put_spot(fields, verdict.to));
    write_beyond(verdict.beyond, out);
    if has_notes {
        write_rare(&(verdict.gap, verdict.cause), out);
    }
}

pub(crate) fn write_claim(claim: Claim, out: &mut Vec<u8>) {
    out.push(CLAIM);
    put::<CLAIM_BYTES>(out, |fields| {
        put_home(fields, claim.fragment);
        put_home(fields, claim.root);
    });
}

pub(crate) fn write_delivery(root: Home, balance: u64, piece: &PieceParts, out: &mut Vec<u8>) {
    out.push(DELIVERY);
    put::<DELIVERY_BYTES>(out, |fields| {
        put_home(fields, root);
        fields.put_u64_le(balance);
    });
    let start = out.len();
    piece.write(out);
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Reads from the front of `rest` until that is empty or the mail is full.
pub(crate) fn read_letters<'a>(rest: &mut &'a [u8], glossary: &Glossary, mail: &mut Mail<'a>) -> Result<()> {
    while !mail.is_full()
        && let Some(&tag) = rest.split_off_first()
    {
        match tag {
            STUB | OPEN_STUB => {
                let mut stub = Stub { span: read_core(rest, glossary)?, spot: None, fragment_end_ns: 0 };
                if tag == STUB {
                    let mut fields = take::<STUB_BYTES>(rest)?;
                    (stub.spot, stub.fragment_end_ns) = (Some(get_spot(&mut fields)), fields.get_i64_le());
                }
                mail.stubs.push(stub);
            }
            VERDICT | VERDICT_WITH_NOTES => {
                let (to, beyond) = (get_spot(&mut take::<SPOT_BYTES>(rest)?), read_beyond(rest)?);
                let (gap, cause) = if tag == VERDICT { (None, None) } else { read_rare(rest)? };
                mail.verdicts.push(Verdict { to, beyond, gap, cause });
            }
            CLAIM => {
                let mut fields = take::<CLAIM_BYTES>(rest)?;
                let claim = Claim { fragment: get_home(&mut fields), root: get_home(&mut fields) };
                mail.claims.push(claim);
            }
            DELIVERY => {
                let mut fields = take::<DELIVERY_BYTES>(rest)?;
                let (root, balance) = (get_home(&mut fields), fields.get_u64_le());
                let piece = take_slice(rest, fields.get_u32_le() as usize)?;
                mail.deliveries.push(Delivery { root, balance, piece });
            }
            _ => return Err(MalformedMessage("a letter is of an unknown kind")),
        }
    }
    Ok(())
}
