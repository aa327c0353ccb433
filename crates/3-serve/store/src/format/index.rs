//! An inverted index: for each term, the numbers of the rows that have it.
//!
//! Terms are hashes. Those made from a row's summary only narrow a search, which then checks the row. Those made from
//! spans are trusted: each name has 48 bits, so a segment with 10,000 names misleads one search in 28 billion.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use reqpath_records::SpanId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Corrupt;
use super::bits::{BitReader, BitWriter};
use super::draft::sorted;
use super::packing::{Numbering, grouped};
use crate::TraceSummary;

const PAGE_BYTES: usize = 16 << 10;
/// A list whose mean gap is below this is a bitmap, which is hardly larger and needs no decoding.
const BITMAP_GAP: usize = 8;
const BITMAP_FORM: u64 = 0;
const HASH_BITS: u32 = 48;
const HASH_MAX: u64 = (1 << HASH_BITS) - 1;
/// Enough to make few false hits among a segment's clients, of which there may be one for each trace.
const CLIENT_HASH_BITS: u32 = 28;

#[derive(Clone, Copy)]
pub(crate) enum Field {
    Service,
    /// Qualified by the span's service.
    Method,
    Instance,
    EntryService,
    EntryMethod,
    FailureService,
    FailureMethod,
    Failed,
    Complete,
    Duration,
    Cause,
    Client,
    /// The instance that a call names as its callee.
    Callee,
    /// A service in which a span failed, qualified by that span's duration.
    Error,
    /// A span's status code, unless that is a [usual](Term::USUAL_CODE) one or zero.
    Code,
    Unindexed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Term(u128);

pub(crate) type Terms = RangeInclusive<Term>;

/// Eight to each doubling, in order.
fn duration_class(duration_ns: i64) -> u64 {
    ((duration_ns.max(0) as f32).to_bits() >> 20).into()
}

impl Term {
    /// Nearly every trace has it.
    pub const USUAL_CODE: u16 = 200;

    pub fn new(field: Field, value: u64) -> Self {
        Self::qualified(field, 0, value)
    }

    pub fn qualified(field: Field, value: u64, qualifier: u64) -> Self {
        let (value, qualifier) = (u128::from(value & HASH_MAX), u128::from(qualifier & HASH_MAX));
        Term(((field as u128) << HASH_BITS | value) << HASH_BITS | qualifier)
    }

    pub fn however_qualified(field: Field, value: u64) -> Terms {
        Self::qualified(field, value, 0)..=Self::qualified(field, value, HASH_MAX)
    }

    pub fn cause(span: SpanId) -> Self {
        Self::new(Field::Cause, xxh3_64(&span.0.to_le_bytes()))
    }

    pub fn client(address: IpAddr) -> Self {
        let octets = reqpath_records::Endpoint::new(address, 0).octets;
        Self::new(Field::Client, xxh3_64(&octets) >> (u64::BITS - CLIENT_HASH_BITS))
    }

    /// In no index. It stands for the rows of calls that release 0.1.0 wrote, whose clients only their bodies have.
    pub fn unknown_client() -> Self {
        Self::new(Field::Client, HASH_MAX)
    }

    /// In no index. It stands for all rows of a segment that [lacks](super::head::Head::indexes_outcomes) the next two.
    pub fn unindexed_outcome() -> Self {
        Self::new(Field::Unindexed, 0)
    }

    /// In order of duration, with a span that has no end first.
    pub fn error(service_hash: u64, duration_ns: Option<i64>) -> Self {
        Self::qualified(Field::Error, service_hash, duration_ns.map_or(0, |ns| duration_class(ns) + 1))
    }

    pub fn code(status: u16) -> Self {
        Self::new(Field::Code, status.into())
    }

    /// The next qualifier's.
    pub fn next(self) -> Self {
        Term(self.0 + 1)
    }

    /// A trace that passes through the instance of this name has one of them.
    pub fn through(instance: &str) -> [Self; 2] {
        [Field::Instance, Field::Callee].map(|field| Self::new(field, hash_text(instance)))
    }

    pub fn duration(duration_ns: i64) -> Self {
        Self::new(Field::Duration, duration_class(duration_ns))
    }

    pub fn alone(self) -> Terms {
        self..=self
    }

    pub fn is_of(self, field: Field) -> bool {
        self.0 >> (2 * HASH_BITS) == field as u128
    }

    pub fn unqualified(self) -> Self {
        Term(self.0 & !u128::from(HASH_MAX))
    }

    pub fn fingerprint(self) -> u32 {
        xxh3_64(&self.0.to_le_bytes()) as u32
    }
}

/// The same as `Name::stable_hash`, for text that need not be a name.
pub(crate) fn hash_text(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

#[derive(Default)]
pub(crate) struct Postings {
    terms: Numbering<Term>,
    /// For each term, the row that was added last.
    last_rows: Vec<u32>,
    /// Each a term's number and a row.
    entries: Vec<(u32, u32)>,
}

impl Postings {
    /// Every term that is given a number must be given a row.
    #[inline]
    pub fn number(&mut self, term: Term) -> u32 {
        let number = self.terms.number(term);
        self.last_rows.resize(self.terms.list.len(), u32::MAX);
        number
    }

    /// Rows may come in any order, and more than once.
    #[inline]
    pub fn add_numbered(&mut self, term: u32, row: u32) {
        let is_repeat = std::mem::replace(&mut self.last_rows[term as usize], row) == row;
        // Cheaper than a branch that cannot be predicted.
        self.entries.push((term, row));
        self.entries.truncate(self.entries.len() - usize::from(is_repeat));
    }

    #[inline]
    pub fn add(&mut self, term: Term, row: u32) {
        let term = self.number(term);
        self.add_numbered(term, row);
    }

    pub fn add_summary(&mut self, summary: &TraceSummary, row: u32) {
        let mut add = |term| self.add(term, row);
        add(Term::new(Field::EntryService, summary.entry.service.stable_hash()));
        add(Term::new(Field::EntryMethod, summary.entry.method.stable_hash()));
        add(Term::new(Field::Failed, summary.failure.is_some().into()));
        add(Term::new(Field::Complete, summary.complete.into()));
        summary.duration_ns.map(Term::duration).into_iter().for_each(&mut add);
        summary.client.map(Term::client).into_iter().for_each(&mut add);
        if let Some(failure) = summary.failure {
            add(Term::new(Field::FailureService, failure.operation.service.stable_hash()));
            add(Term::new(Field::FailureMethod, failure.operation.method.stable_hash()));
        }
    }

    /// Adds another index's page, whose rows are numbered from `first_row` here.
    pub fn add_page(&mut self, page: &[u8], first_row: u32) -> Result<(), Corrupt> {
        for_each_list(page, |term, list| {
            let term = self.number(term);
            list.for_each_row(|row| self.add_numbered(term, first_row + row));
        })
    }

    /// The pages, each with its first and last term.
    pub fn encode(self) -> Vec<(Terms, Vec<u8>)> {
        let mut lists = grouped(self.terms.list.len(), self.entries.iter().copied());
        let (mut pages, mut gaps): (Vec<(Terms, Vec<u8>)>, _) = Default::default();
        for (term, number) in sorted(self.terms.list.into_iter().zip(0..)) {
            let rows = distinct(lists.of_mut(number));
            match pages.last_mut().filter(|(_, page)| page.len() < PAGE_BYTES) {
                Some((terms, page)) => {
                    write_list(page, term.0 - terms.end().0, rows, &mut gaps);
                    *terms = *terms.start()..=term;
                }
                None => {
                    let mut page = Vec::new();
                    write_list(&mut page, term.0, rows, &mut gaps);
                    pages.push((term.alone(), page));
                }
            }
        }
        pages
    }
}

/// Sorts them, and moves the repeats out of the way.
fn distinct(rows: &mut [u32]) -> &[u32] {
    if rows.is_sorted_by(|row, next| row < next) {
        return rows;
    }
    let mut kept = sorted(rows.iter().copied());
    kept.dedup();
    rows[..kept.len()].copy_from_slice(&kept);
    &rows[..kept.len()]
}

/// The step from the previous term, the list's form and size, and then the list: a bitmap, or the gaps between rows.
fn write_list(page: &mut Vec<u8>, term_step: u128, rows: &[u32], gaps: &mut BitWriter) {
    let last = rows[rows.len() - 1] as usize;
    let mean_gap = last / rows.len();
    let mut begin = |form: u64, bytes: usize| {
        let head = postcard::to_slice(&(term_step, form, bytes), &mut [0; 40]).map(|head| page.extend_from_slice(head));
        head.expect("three numbers fit");
    };
    if mean_gap < BITMAP_GAP {
        begin(BITMAP_FORM, last / 8 + 1);
        let start = page.len();
        page.resize(start + last / 8 + 1, 0);
        rows.iter().for_each(|&row| page[start + row as usize / 8] |= 1 << (row % 8));
    } else {
        let (mut next, gap_bits) = (0, mean_gap.ilog2());
        gaps.make_room(rows.len());
        rows.iter().for_each(|&row| gaps.write((row - std::mem::replace(&mut next, row + 1)).into(), gap_bits, true));
        let list = gaps.drain();
        begin((rows.len() as u64) << 5 | u64::from(gap_bits), list.len());
        page.extend_from_slice(list);
    }
}

pub(crate) fn for_each_list(mut page: &[u8], mut visit: impl FnMut(Term, List)) -> Result<(), Corrupt> {
    let mut term = 0_u128;
    while !page.is_empty() {
        let ((step, form, length), rest) =
            postcard::take_from_bytes::<(u128, u64, usize)>(page).map_err(Corrupt::new)?;
        let (bytes, rest) = rest.split_at_checked(length).ok_or(Corrupt::BAD_REFERENCE)?;
        (term, page) = (term.wrapping_add(step), rest);
        visit(Term(term), List { form, bytes });
    }
    Ok(())
}

/// A term's rows, still encoded.
pub(crate) struct List<'a> {
    /// [`BITMAP_FORM`], or the number of gaps above the five bits that give their code.
    form: u64,
    bytes: &'a [u8],
}

impl List<'_> {
    pub fn for_each_row(&self, mut visit: impl FnMut(u32)) {
        if self.form == BITMAP_FORM {
            for (first, mut byte) in (0..).step_by(8).zip(self.bytes.iter().copied()) {
                while byte != 0 {
                    visit(first + byte.trailing_zeros());
                    byte &= byte - 1;
                }
            }
        } else {
            let (mut gaps, mut row) = (BitReader::at(self.bytes, 0), u32::MAX);
            for _ in 0..(self.form >> 5) as u32 {
                row = row.wrapping_add(1).wrapping_add(gaps.open(self.form as u32 % 32) as u32);
                visit(row);
            }
        }
    }

    pub fn add_to(&self, bitmap: &mut [u8]) {
        if self.form == BITMAP_FORM {
            bitmap.iter_mut().zip(self.bytes).for_each(|(byte, more)| *byte |= more);
        } else {
            self.for_each_row(|row| {
                bitmap.get_mut(row as usize / 8).into_iter().for_each(|byte| *byte |= 1 << (row % 8))
            });
        }
    }
}
