//! A fragment on its way to its root. Its spans are copied as they were encoded at its home.

use reqpath_records::{DoubtCause, Name, PlacedSpan, Reason};

use super::dictionary::Site;
use super::span::{Base, ReadCore, Shared, peek_site, read_details};
use super::{
    Dictionary, Eye, Sheet, Text, encode_rare, read_beyond, read_rare, read_serial, write_beyond, write_serial,
};
use crate::arena::{Answer, Marks};
use crate::inbox::{Beyond, Delivery, Home};
use crate::warm::warm_from;

const HAS_REQUEST: u64 = 1;
const HAS_GAPS: u64 = 2;
const IS_TWIN: u64 = 4;
const FLAG_BITS: u32 = 3;

pub(crate) struct PieceParts<'a> {
    pub home: Home,
    pub marks: Marks,
    pub gaps: &'a [Reason],
    /// One for each call.
    pub answers: &'a [Answer],
    /// The core and the details of each span. A twin's first core lacks what it shares.
    pub spans: &'a [u8],
}

impl PieceParts<'_> {
    pub fn span_count(&self) -> usize {
        usize::from(self.marks.contains(Marks::HAS_REQUEST)) + self.answers.len()
    }

    /// Without its home's place, which the recipient knows.
    #[inline(always)]
    pub fn write(&self, out: &mut Sheet) {
        let flags = u64::from(self.marks.contains(Marks::HAS_REQUEST)) * HAS_REQUEST
            + u64::from(!self.gaps.is_empty()) * HAS_GAPS
            + u64::from(self.marks.contains(Marks::TWIN)) * IS_TWIN;
        out.write(|pen| (write_serial(self.home, pen), pen.number((self.answers.len() as u64) << FLAG_BITS | flags)));
        if !self.gaps.is_empty() {
            out.extend(&encode_rare(self.gaps));
        }
        out.write(|pen| pen.number(self.spans.len() as u64));
        out.extend(self.spans);
        for answer in self.answers {
            out.write(|pen| write_beyond(answer.beyond, pen));
        }
    }
}

/// All of a piece before its calls' verdicts.
struct Outline<'a> {
    flags: u64,
    calls: usize,
    gaps: Vec<Reason>,
    /// From the first span on.
    spans: Text<'a>,
}

impl<'a> Outline<'a> {
    #[inline(always)]
    fn read(text: &mut Text<'a>) -> Self {
        let flags = text.read(Eye::number);
        let gaps = if flags & HAS_GAPS != 0 { read_rare(text) } else { Vec::new() };
        let (length, spans) = (text.read(Eye::number), *text);
        text.take(length as usize);
        Outline { flags, calls: (flags >> FLAG_BITS) as usize, gaps, spans }
    }
}

/// `from` is the place of the piece's home.
#[inline(always)]
pub(crate) fn read_delivery<'a>(from: u32, text: &mut Text<'a>) -> Delivery<'a> {
    let home = text.read(|eye| read_serial(from, eye));
    let all = text.0;
    let Outline { flags, calls, .. } = Outline::read(text);
    let mut balance = home.fingerprint().wrapping_neg();
    for _ in 0..calls {
        balance = balance.wrapping_add(text.read(read_beyond).partner().map_or(0, Home::fingerprint));
    }
    let (span_count, piece) = (usize::from(flags & HAS_REQUEST != 0) + calls, &all[..all.len() - text.0.len()]);
    Delivery { home, balance, span_count, piece }
}

/// Where the callees are that a delivered piece has claimed.
pub(crate) fn partners_in(piece: &[u8]) -> Vec<Home> {
    let padded = Text::pad(piece);
    let text = &mut Text(&padded);
    (0..Outline::read(text).calls).filter_map(|_| text.read(read_beyond).partner()).collect()
}

/// A delivered piece, which gives up its spans one at a time: the head, then its calls.
pub(crate) struct Piece<'a> {
    pub gaps: Vec<Reason>,
    /// Why the span that was read last is in doubt, if it is the head.
    pub doubt: DoubtCause,
    /// Those that describe the next span.
    flags: u8,
    unread_spans: u32,
    spans: Text<'a>,
    beyonds: Text<'a>,
    dictionary: &'a Dictionary,
    previous: Option<Base>,
    head_site: Option<&'a (Name, Site)>,
}

impl<'a> Piece<'a> {
    #[inline(always)]
    pub fn open(mut text: Text<'a>, dictionary: &'a Dictionary) -> Self {
        let Outline { flags, calls, gaps, spans } = Outline::read(&mut text);
        let unread_spans = u32::from(flags & HAS_REQUEST != 0) + calls as u32;
        let head_site = if unread_spans > 0 { Some(peek_site(spans, dictionary, flags & IS_TWIN != 0)) } else { None };
        if let Some(site) = head_site {
            // The site of its calls was mostly numbered next.
            warm_from(site, 2 * size_of_val(site));
        }
        let (doubt, flags) = (DoubtCause::Timing, flags as u8);
        Piece { gaps, doubt, flags, unread_spans, spans, beyonds: text, dictionary, previous: None, head_site }
    }

    /// The answer to a claim that came too late is empty from the start.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.unread_spans == 0
    }

    /// `None` if it came empty.
    #[inline]
    pub fn host(&self) -> Option<Name> {
        self.head_site.map(|&(host, _)| host)
    }

    /// One with no spans.
    pub fn emptied(&self) -> Self {
        Piece { gaps: Vec::new(), unread_spans: 0, ..*self }
    }

    /// Appends the next span with no times, and returns what lies beyond it. A twin's `parent` is its caller.
    pub fn read_into(&mut self, trace: &mut Vec<PlacedSpan>, parent: Option<usize>) -> Beyond {
        let (flags, mut text, dictionary) = (u64::from(std::mem::take(&mut self.flags)), self.spans, self.dictionary);
        let caller = parent.filter(|_| flags & IS_TWIN != 0);
        let (method, core) = text.read(
            #[inline(always)]
            |eye| {
                let (method, shared) = match caller {
                    Some(caller) => (trace[caller].span.method, Shared::of_twin(&trace[caller].span)),
                    None => (*dictionary.method(eye.number()), Shared::read(eye)),
                };
                (method, ReadCore::read(shared, eye, dictionary))
            },
        );
        let beyond = if flags & HAS_REQUEST != 0 { Beyond::Nothing } else { self.beyonds.read(read_beyond) };
        let (parent, unobserved_beyond) = (parent.map(|parent| parent as u32), matches!(beyond, Beyond::Unobserved));
        // Unlike `push`, this makes room first, so the span is built where it stays.
        trace.extend(std::iter::once_with(
            #[inline(always)]
            || PlacedSpan {
                span: core.span(method),
                parent,
                start_ns: 0,
                end_ns: None,
                inference: None,
                unobserved_beyond,
                callee: None,
            },
        ));
        let (placed, earlier) = trace.split_last_mut().expect("it was just added");
        if let Some(caller) = caller {
            placed.span.peer.octets = earlier[caller].span.local.octets;
        }
        let previous = self.previous.get_or_insert(core.site.usual.base);
        (placed.inference, self.doubt) = read_details(&mut text, dictionary, previous, &mut placed.span);
        (self.spans, self.unread_spans) = (text, self.unread_spans - 1);
        beyond
    }
}
