//! Reads a part of a checkpoint of feature level 2: books by position, and then what was added by name.

use std::iter::repeat;
use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use reqpath_blobs::BlobId;
use reqpath_catalog::{Account, Moment, StreamMemo};
use reqpath_link::{InstanceReport, Robbed};
use reqpath_platform::tagged;
use reqpath_records::status::Ledger;
use reqpath_records::{Name, Span, StreamId};
use serde::Deserialize;

use crate::books::doubt::Doubt;
use crate::books::former_clocks::FormerClocks;
use crate::books::given_up::GivenUp;
use crate::books::losses::Losses;
use crate::books::{Book, Loan, Stored, Suspects};
use crate::ordinals::Ordinals;

type Part = (Ledger, Vec<(Name, Counts, Pending)>);
type Batches = Vec<(u64, BlobId, Range<u32>, Range<u64>, i64)>;
type Counts = (Account, Moment, i64, i64, u64, Ordinals, Doubt);
type Pending = (Batches, Batches, Vec<Span>, Vec<Loan>, GivenUp, Option<(i64, i64)>, Bytes);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Appendix {
    streams: StreamMemo,
    robbed: Robbed,
    /// How long before it was due each batch was cut.
    overdue_ns: Vec<i64>,
    /// Of each batch, unless all are of one.
    batch_streams: Vec<StreamId>,
    losses: Losses,
    first_heard_ns: Option<i64>,
    overrun_between_ns: Option<(i64, i64)>,
    unexplained_ns: Option<(i64, i64)>,
    suspects: Option<Suspects>,
    former_clocks: FormerClocks,
    /// A next owner answers with these until its first step.
    reports: Option<Vec<InstanceReport>>,
    horizon_ns: Option<i64>,
}

impl Appendix {
    fn add_to(self, book: &mut Book) {
        (book.account.memo, book.robbed) = (self.streams, self.robbed);
        (book.losses, book.reports) = (self.losses, self.reports);
        (book.first_heard_ns, book.former_clocks) = (self.first_heard_ns, self.former_clocks);
        book.former_horizon_ns = self.horizon_ns;
        book.overrun_ns = self.overrun_between_ns;
        match self.suspects {
            Some(suspects) => book.suspects = suspects,
            None => self.unexplained_ns.into_iter().for_each(|it| book.suspects.note_unexplained(it.1, it)),
        }
        for (batch, overdue_ns) in book.unlinked.iter_mut().zip(self.overdue_ns.into_iter().chain(repeat(0))) {
            batch.cut_ns = batch.due_ns.saturating_sub(overdue_ns);
        }
        book.unlinked.iter_mut().zip(self.batch_streams).for_each(|(batch, stream)| batch.stream = stream);
    }
}

pub(in crate::books) fn decode(part: &[u8]) -> Result<(Ledger, Vec<(Name, Book)>)> {
    let ((forgotten, hosts), rest): (Part, _) = postcard::take_from_bytes(part)?;
    let mut appendices = if rest.is_empty() { Vec::new() } else { tagged::decode::<Vec<Appendix>>(rest)? }.into_iter();
    let migrate = |(host, counts, pending)| {
        let mut book = book_of(counts, pending);
        appendices.next().unwrap_or_default().add_to(&mut book);
        (host, book)
    };
    Ok((forgotten, hosts.into_iter().map(migrate).collect()))
}

fn book_of(counts: Counts, (linked, unlinked, survivors, loans, given_up, _, models): Pending) -> Book {
    let (account, heard, watermark_ns, shipped_through_ns, next_ordinal, sealed, doubt) = counts;
    let stored = |(position, blob, bytes, ordinals, due_ns)| {
        let (stream, late_ns, sent_after_ns, marks) = Default::default();
        Stored { position, blob, bytes, ordinals, due_ns, cut_ns: due_ns, stream, late_ns, sent_after_ns, marks }
    };
    let unlinked = linked.into_iter().chain(unlinked).map(stored).collect();
    let pending = Book { unlinked, survivors, loans, given_up, models, ..Book::default() };
    Book { account, heard, watermark_ns, shipped_through_ns, next_ordinal, sealed, doubt, ..pending }
}
