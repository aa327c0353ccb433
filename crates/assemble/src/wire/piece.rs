//! A fragment on its way to its root. Its spans are copied as they were encoded at its home.

use bytes::{Buf, BufMut};
use reqpath_records::Reason;

use super::span::{read_core, read_details};
use super::{
    Glossaries, HOME_BYTES, Result, get_home, put, put_home, read_beyond, read_rare, take, write_beyond, write_rare,
};
use crate::mail::{Beyond, Home};
use crate::tree::{Node, Piece};

const HEADER_BYTES: usize = 4 + HOME_BYTES + 2;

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

    pub fn write(&self, out: &mut Vec<u8>) {
        put::<HEADER_BYTES>(out, |fields| {
            fields.put_u32_le(self.span_count() as u32);
            put_home(fields, self.home);
            fields.put_u8(self.has_request.into());
            fields.put_u8((!self.gaps.is_empty()).into());
        });
        if !self.gaps.is_empty() {
            write_rare(self.gaps, out);
        }
        out.extend_from_slice(self.spans);
        self.beyonds.iter().for_each(|&beyond| write_beyond(beyond, out));
    }
}

pub(crate) fn spans_in_piece(mut piece: &[u8]) -> usize {
    piece.get_u32_le() as usize
}

/// Adds the piece's spans to `nodes`.
pub(crate) fn read_piece(rest: &mut &[u8], glossaries: &Glossaries, nodes: &mut Vec<Node>) -> Result<(Home, Piece)> {
    let mut fields = take::<HEADER_BYTES>(rest)?;
    let (count, home) = (fields.get_u32_le(), get_home(&mut fields));
    let (has_request, has_gaps) = (fields.get_u8() != 0, fields.get_u8() != 0);
    let gaps = if has_gaps { read_rare(rest)? } else { Vec::new() };
    let first = nodes.len();
    for _ in 0..count {
        let mut span = read_core(rest, glossaries.of_shard(home.member.into(), home.shard.into()))?;
        let inference = read_details(rest, &mut span)?;
        nodes.push(Node { span, inference, beyond: Beyond::Nothing });
    }
    for call in nodes[first..].iter_mut().skip(has_request.into()) {
        call.beyond = read_beyond(rest)?;
    }
    Ok((home, Piece { nodes: first..nodes.len(), gaps }))
}
