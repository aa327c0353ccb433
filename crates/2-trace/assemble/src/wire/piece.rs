//! A fragment on its way to its root. Its spans are copied as they were encoded at its home.

use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{DoubtCause, Name, PlacedSpan, Reason, Span};

use super::glossary::Site;
use super::span::{Base, peek_site, read_core, read_details};
use super::{Glossary, Result, read_beyond, read_rare, read_serial, write_beyond, write_rare, write_serial};
use crate::mail::{Beyond, Delivery, Home};
use crate::shelf::{Answer, Marks};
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
    #[inline]
    pub fn write(&self, out: &mut Writer) {
        write_serial(self.home, out);
        let flags = u64::from(self.marks.contains(Marks::HAS_REQUEST)) * HAS_REQUEST
            + u64::from(!self.gaps.is_empty()) * HAS_GAPS
            + u64::from(self.marks.contains(Marks::TWIN)) * IS_TWIN;
        out.number((self.answers.len() as u64) << FLAG_BITS | flags);
        if !self.gaps.is_empty() {
            write_rare(self.gaps, out);
        }
        out.number(self.spans.len() as u64);
        out.0.extend_from_slice(self.spans);
        self.answers.iter().for_each(|answer| write_beyond(Beyond::unpack(answer.beyond), out));
    }
}

/// All of a piece before its calls' verdicts.
struct Outline<'a> {
    flags: u64,
    calls: usize,
    gaps: Vec<Reason>,
    /// The input from the first span on.
    spans: &'a [u8],
}

impl<'a> Outline<'a> {
    #[inline(always)]
    fn read(input: &mut Reader<'a>) -> Result<Self> {
        let flags = input.number()?;
        let gaps = if flags & HAS_GAPS != 0 { read_rare(input)? } else { Vec::new() };
        let (length, spans) = (input.narrow()?, input.0);
        input.take(length)?;
        Ok(Outline { flags, calls: (flags >> FLAG_BITS) as usize, gaps, spans })
    }
}

/// `from` is the place of the piece's home.
#[inline(always)]
pub(crate) fn read_delivery<'a>(from: u32, input: &mut Reader<'a>) -> Result<Delivery<'a>> {
    let home = read_serial(from, input)?;
    let all = input.0;
    let Outline { flags, calls, .. } = Outline::read(input)?;
    let mut balance = home.fingerprint().wrapping_neg();
    for _ in 0..calls {
        balance = balance.wrapping_add(read_beyond(input)?.partner().map_or(0, Home::fingerprint));
    }
    let (span_count, piece) = (usize::from(flags & HAS_REQUEST != 0) + calls, &all[..all.len() - input.0.len()]);
    Ok(Delivery { home, balance, span_count, piece })
}

/// Where the callees are that a delivered piece has claimed.
pub(crate) fn partners_in(piece: &[u8]) -> Result<Vec<Home>> {
    let input = &mut Reader(piece);
    let beyonds = (0..Outline::read(input)?.calls).map(|_| read_beyond(input));
    beyonds.filter_map(|beyond| beyond.map(Beyond::partner).transpose()).collect()
}

/// A delivered piece, which gives up its spans one at a time: the head, then its calls.
pub(crate) struct Piece<'a> {
    pub gaps: Vec<Reason>,
    /// Why the span that was read last is in doubt, if it is the head.
    pub doubt: DoubtCause,
    /// Those that describe the next span.
    flags: u64,
    unread_spans: usize,
    /// Runs on past the piece, since the last few bytes of a slice are slow to read.
    spans: Reader<'a>,
    beyonds: Reader<'a>,
    glossary: &'a Glossary,
    previous: Option<Base>,
    head_site: Option<&'a (Name, Site)>,
}

impl<'a> Piece<'a> {
    #[inline(always)]
    pub fn open(bytes: &'a [u8], glossary: &'a Glossary) -> Result<Self> {
        let mut input = Reader(bytes);
        let Outline { flags, calls, gaps, spans } = Outline::read(&mut input)?;
        let unread_spans = usize::from(flags & HAS_REQUEST != 0) + calls;
        let head_site =
            (unread_spans > 0).then(|| peek_site(Reader(spans), glossary, flags & IS_TWIN != 0)).transpose()?;
        // The site of its calls was mostly numbered next.
        head_site.into_iter().for_each(|site| warm_from(site, 2 * size_of_val(site)));
        let spans = Reader(spans);
        let doubt = DoubtCause::Timing;
        Ok(Piece { gaps, doubt, flags, unread_spans, spans, beyonds: input, glossary, previous: None, head_site })
    }

    /// The answer to a claim that came too late is empty from the start.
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
        Piece { gaps: Vec::new(), unread_spans: 0, spans: Reader(&[]), beyonds: Reader(&[]), ..*self }
    }

    /// Appends the next span with no times, and returns what lies beyond it. A twin's `parent` is its caller.
    pub fn read_into(&mut self, trace: &mut Vec<PlacedSpan>, parent: Option<usize>) -> Result<Beyond> {
        let (flags, mut input) = (std::mem::take(&mut self.flags), Reader(self.spans.0));
        let twin: Option<&Span> = parent.filter(|_| flags & IS_TWIN != 0).map(|caller| &trace[caller].span);
        let core = read_core(&mut input, self.glossary, twin)?;
        let beyond = if flags & HAS_REQUEST != 0 { Beyond::Nothing } else { read_beyond(&mut self.beyonds)? };
        let (parent, unobserved_beyond) = (parent.map(|parent| parent as u32), beyond == Beyond::Unobserved);
        // Unlike `push`, this makes room first, so the span is built where it stays.
        trace.extend(std::iter::once_with(|| PlacedSpan {
            span: core.span(),
            parent,
            start_ns: 0,
            end_ns: None,
            inference: None,
            unobserved_beyond,
            callee: None,
        }));
        let placed = trace.last_mut().expect("it was just added");
        (placed.inference, self.doubt) = read_details(
            &mut input,
            self.glossary,
            self.previous.get_or_insert(core.site.usual.base),
            &mut placed.span,
        )?;
        (self.spans, self.unread_spans) = (input, self.unread_spans - 1);
        Ok(beyond)
    }
}
