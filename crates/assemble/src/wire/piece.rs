//! A fragment on its way to its root. Its spans are copied as they were encoded at its home.

use reqpath_records::Reason;
use reqpath_records::wire::{Reader, Writer};

use super::span::{read_core, read_details};
use super::{Glossaries, Result, read_beyond, read_rare, read_serial, write_beyond, write_rare, write_serial};
use crate::mail::{Beyond, Delivery, Home};
use crate::tree::{Node, Piece};

const HAS_REQUEST: u64 = 1;
const HAS_GAPS: u64 = 2;
const FLAG_BITS: u32 = 2;

pub(crate) struct PieceParts<'a> {
    pub home: Home,
    /// If not, its head is its only call.
    pub has_request: bool,
    pub gaps: &'a [Reason],
    /// One for each call.
    pub beyonds: &'a [Beyond],
    /// The core and the details of each span.
    pub spans: &'a [u8],
}

impl PieceParts<'_> {
    pub fn span_count(&self) -> usize {
        usize::from(self.has_request) + self.beyonds.len()
    }

    /// Without its home's place, which the recipient knows.
    pub(super) fn write(&self, out: &mut Writer) {
        write_serial(self.home, out);
        let flags = u64::from(self.has_request) * HAS_REQUEST + u64::from(!self.gaps.is_empty()) * HAS_GAPS;
        out.number((self.beyonds.len() as u64) << FLAG_BITS | flags);
        self.beyonds.iter().for_each(|&beyond| write_beyond(beyond, out));
        if !self.gaps.is_empty() {
            write_rare(self.gaps, out);
        }
        out.number(self.spans.len() as u64);
        out.0.extend_from_slice(self.spans);
    }

    /// Adds a root's own piece to those of its tree.
    pub fn add_to(&self, pieces: &mut Writer) {
        pieces.number(self.home.place.into());
        self.write(pieces);
    }
}

/// Adds a delivered piece to those of its tree.
pub(crate) fn add_piece(delivery: &Delivery, pieces: &mut Writer) {
    pieces.number(delivery.from.into());
    pieces.0.extend_from_slice(delivery.piece);
}

/// All of a piece but its calls' verdicts, with its spans still encoded.
struct Outline<'a> {
    home: Home,
    span_count: usize,
    gaps: Vec<Reason>,
    spans: &'a [u8],
}

/// `visit` gets what lies beyond each span in turn.
#[inline]
fn read_outline<'a>(place: u32, input: &mut Reader<'a>, mut visit: impl FnMut(Beyond)) -> Result<Outline<'a>> {
    let (home, header) = (read_serial(place, input)?, input.number()?);
    let (has_request, calls) = (header & HAS_REQUEST != 0, (header >> FLAG_BITS) as usize);
    if has_request {
        visit(Beyond::Nothing);
    }
    for _ in 0..calls {
        visit(read_beyond(input)?);
    }
    let gaps = if header & HAS_GAPS != 0 { read_rare(input)? } else { Vec::new() };
    let length = input.narrow()?;
    Ok(Outline { home, span_count: usize::from(has_request) + calls, gaps, spans: input.take(length)? })
}

#[inline]
pub(super) fn read_delivery<'a>(root: Home, from: u32, input: &mut Reader<'a>) -> Result<Delivery<'a>> {
    let (all, mut claimed) = (input.0, 0u64);
    let add = |beyond: Beyond| claimed = claimed.wrapping_add(beyond.callee().map_or(0, Home::fingerprint));
    let Outline { home, span_count, .. } = read_outline(from, input, add)?;
    let (balance, piece) = (claimed.wrapping_sub(home.fingerprint()), &all[..all.len() - input.0.len()]);
    Ok(Delivery { root, from, balance, span_count, piece })
}

/// Reads one of a tree's pieces, and adds its spans to `nodes` and what lies beyond them to `beyonds`.
pub(crate) fn read_piece(
    input: &mut Reader,
    glossaries: &Glossaries,
    nodes: &mut Vec<Node>,
    beyonds: &mut Vec<Beyond>,
) -> Result<(Home, Piece)> {
    let Outline { home, span_count, gaps, spans } =
        read_outline(input.narrow()?, input, |beyond| beyonds.push(beyond))?;
    let (first, mut spans, mut previous) = (nodes.len(), Reader(spans), None);
    for _ in 0..span_count {
        let (mut span, base) = read_core(&mut spans, glossaries.at(home.place))?;
        let inference = read_details(&mut spans, previous.get_or_insert(base), &mut span)?;
        nodes.push(Node { span, inference });
    }
    Ok((home, Piece { nodes: first..nodes.len(), gaps }))
}
