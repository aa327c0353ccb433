//! Reads the pages of segments, and keeps the decoded ones that were used last.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use reqpath_blobs::BlobId;
use reqpath_records::{Fingerprint, Name, Trace};
use reqpath_traceql::Detail;

use super::cache::Cache;
use super::digest::DigestLocks;
use super::plan::{Clause, Plan};
use super::skip_index::SkipIndexes;
use crate::format::body::{Dictionary, Skimmer, WantedMember};
use crate::format::draft::sorted;
use crate::format::head::{Extent, Head, Part, slice};
use crate::format::index::{Field, Term, Terms, for_each_list};
use crate::format::keys;
use crate::format::rows::{ROWS_PER_PAGE, Row, Selection, Sort, decode_rows};
use crate::format::{Corrupt, read_page};
use crate::{Segment, TraceSummary};

/// Bodies that lie closer together than this are fetched in one read.
const READ_GAP_BYTES: u32 = 64 << 10;
/// How much larger a compressed page is in memory, on the safe side.
const DECODED_BYTES_PER_BYTE: usize = 16;

#[async_trait]
pub trait Source: Send + Sync + 'static {
    /// The bytes must have been checked against a checksum.
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String>;

    /// What [`Reader::warm`] gave to be saved for the run of this number.
    async fn read_digests(&self, _run: u64) -> Option<Bytes> {
        None
    }

    /// Likewise, a part of what [`Reader::make_locator`] gave.
    async fn read_locator(&self, _run: u64, _range: Range<u64>) -> Option<Bytes> {
        None
    }

    /// A part of what [`Engine::make_block_digest`](super::Engine::make_block_digest) gave for the block of this number.
    async fn read_block_digest(&self, _block: u64, _range: Range<u64>) -> Option<Bytes> {
        None
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("{0}")]
    Unreachable(String),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
}

pub struct Reader {
    pub(super) source: Arc<dyn Source>,
    pages: Cache,
    /// Apart from the pages, since look-ups churn through them in a second.
    dictionaries: Cache,
    pub(super) digests: Cache,
    pub(super) digest_locks: DigestLocks,
    /// Their directories, of about 24 KB at the peak.
    pub(super) locators: Cache,
    pub(super) skip_indexes: Mutex<SkipIndexes>,
}

impl Reader {
    pub fn new(source: Arc<dyn Source>, cache_bytes_max: usize) -> Self {
        let eighths = |count: usize| cache_bytes_max / 8 * count;
        let [pages, dictionaries, digests, locators] =
            [eighths(3) / 2, eighths(1), eighths(2), eighths(1) / 2].map(Cache::new);
        Reader {
            source,
            pages,
            dictionaries,
            digests,
            digest_locks: DigestLocks::default(),
            locators,
            skip_indexes: Mutex::new(SkipIndexes::new(eighths(3))),
        }
    }

    pub fn cached_bytes(&self) -> usize {
        let caches = [&self.pages, &self.dictionaries, &self.digests, &self.locators];
        caches.into_iter().map(Cache::bytes).sum::<usize>() + self.skip_indexes.lock().bytes()
    }

    /// A segment's spans by host.
    pub async fn hosts(&self, segment: &Segment) -> Result<Vec<(Name, u64)>, ReadError> {
        let open = self.open(segment).await?;
        Ok(read_page(&open.read(&open.head.hosts).await?)?.0)
    }

    pub(crate) async fn open<'a>(&'a self, segment: &'a Segment) -> Result<OpenSegment<'a>, ReadError> {
        let head = self
            .cached(&self.pages, segment.blob, &segment.summary.head(), DECODED_BYTES_PER_BYTE, Head::decode)
            .await?;
        Ok(OpenSegment { reader: self, segment, head })
    }

    async fn read(&self, blob: BlobId, extent: &Extent) -> Result<Bytes, ReadError> {
        if extent.is_empty() {
            return Ok(Bytes::new());
        }
        self.source.read(blob, extent.clone()).await.map_err(ReadError::Unreachable)
    }

    async fn cached<T: Send + Sync + 'static>(
        &self,
        cache: &Cache,
        blob: BlobId,
        extent: &Extent,
        bytes_per_byte: usize,
        decode: impl FnOnce(&[u8]) -> Result<T, Corrupt>,
    ) -> Result<Arc<T>, ReadError> {
        let key = (blob, extent.start);
        if let Some(page) = cache.get(key) {
            return Ok(page);
        }
        let bytes = self.read(blob, extent).await?;
        Ok(cache.put(key, decode(&bytes)?, bytes.len() * bytes_per_byte))
    }
}

pub(crate) struct OpenSegment<'a> {
    pub(super) reader: &'a Reader,
    pub segment: &'a Segment,
    pub head: Arc<Head>,
}

/// A bit for each row of a segment.
pub(crate) struct RowSet(Vec<u8>);

/// With no early exit, it compiles to vector instructions.
fn has_any(bitmap: &[u8]) -> bool {
    bitmap.iter().fold(0, |any, byte| any | byte) != 0
}

impl RowSet {
    fn add(&mut self, row: u32) {
        self.0.get_mut(row as usize / 8).into_iter().for_each(|byte| *byte |= 1 << (row % 8));
    }

    pub fn remove(&mut self, row: u32) {
        self.0.get_mut(row as usize / 8).into_iter().for_each(|byte| *byte &= !(1 << (row % 8)));
    }

    fn keep(&mut self, bitmap: &[u8]) {
        self.0.iter_mut().zip(bitmap).for_each(|(byte, kept)| *byte &= kept);
    }

    fn add_all(&mut self, other: RowSet) {
        self.0.iter_mut().zip(other.0).for_each(|(byte, more)| *byte |= more);
    }

    /// Takes out the rows that the other has too, and returns those.
    pub fn split_off(&mut self, mut other: RowSet) -> RowSet {
        other.keep(&self.0);
        self.0.iter_mut().zip(&other.0).for_each(|(byte, taken)| *byte &= !taken);
        other
    }

    /// `None` if it has no row of the page.
    pub fn in_page(&self, page: usize) -> Option<Selection<'_>> {
        let places = &self.0[page * ROWS_PER_PAGE / 8..][..ROWS_PER_PAGE / 8];
        has_any(places).then_some(Selection { places: Some(places), ..Selection::default() })
    }
}

impl OpenSegment<'_> {
    pub async fn read(&self, extent: &Extent) -> Result<Bytes, ReadError> {
        self.reader.read(self.segment.blob, extent).await
    }

    async fn sorts(&self) -> Result<Arc<Vec<Sort>>, ReadError> {
        let (reader, decode) = (self.reader, |page: &[u8]| Ok(read_page::<Vec<Sort>>(page)?.0));
        reader.cached(&reader.pages, self.segment.blob, &self.head.sorts, DECODED_BYTES_PER_BYTE, decode).await
    }

    pub async fn unstamped_rows(&self, page: usize, selection: Selection<'_>) -> Result<Vec<Row>, ReadError> {
        let (sorts, page) = try_join(self.sorts(), self.page(&self.head.rows[page].extent)).await?;
        Ok(decode_rows(&page, &sorts, selection)?)
    }

    pub async fn rows(&self, page: usize, selection: Selection<'_>) -> Result<Vec<Row>, ReadError> {
        let mut rows = self.unstamped_rows(page, selection).await?;
        rows.iter_mut().for_each(|row| _ = row.stamp(self.segment));
        Ok(rows)
    }

    /// With all that the plan needs to check them.
    pub async fn rows_for(&self, plan: &Plan, page: usize, selection: Selection<'_>) -> Result<Vec<Row>, ReadError> {
        let mut rows = self.rows(page, selection).await?;
        if plan.row.reads_client() {
            self.find_clients(&mut rows).await?;
        }
        Ok(rows)
    }

    /// Gives the rows that have [no client](Term::unknown_client) the one in their bodies.
    async fn find_clients(&self, rows: &mut [Row]) -> Result<(), ReadError> {
        let lacks = |row: &Row| row.summary.client.is_none();
        let (lacking, mut clients) = (Vec::from_iter(rows.iter().filter(|row| lacks(row)).cloned()), Vec::new());
        for near in lacking.chunk_by(are_near) {
            clients.extend(self.traces(near).await?.iter().map(|trace| TraceSummary::of(trace).client));
        }
        rows.iter_mut().filter(|row| lacks(row)).zip(clients).for_each(|(row, client)| row.summary.client = client);
        Ok(())
    }

    async fn add_rows(&self, bitmap: &mut [u8], is_wanted: impl Fn(&Row) -> bool) -> Result<(), ReadError> {
        for page in 0..self.head.rows.len() {
            for (number, row) in (page * ROWS_PER_PAGE..).zip(self.unstamped_rows(page, Selection::default()).await?) {
                bitmap[number / 8] |= u8::from(is_wanted(&row)) << (number % 8);
            }
        }
        Ok(())
    }

    /// A page that is kept as it is stored, since it is quick to decode.
    pub(super) async fn page(&self, extent: &Extent) -> Result<Arc<Vec<u8>>, ReadError> {
        self.reader.cached(&self.reader.pages, self.segment.blob, extent, 1, |page| Ok(page.to_vec())).await
    }

    pub async fn index_pages(&self) -> Result<Vec<Bytes>, ReadError> {
        self.neighbours(&self.head.index).await
    }

    pub async fn key_pages(&self) -> Result<Vec<Bytes>, ReadError> {
        self.neighbours(&self.head.keys).await
    }

    /// They lie side by side, and are read at once.
    async fn neighbours<T>(&self, pages: &[(T, Extent)]) -> Result<Vec<Bytes>, ReadError> {
        let Some(((_, first), (_, last))) = pages.first().zip(pages.last()) else {
            return Ok(Vec::new());
        };
        let all = self.read(&(first.start..last.end)).await?;
        let page = |(_, extent): &(_, Extent)| {
            Ok(all.slice_ref(slice(
                &all,
                &(extent.start.wrapping_sub(first.start)..extent.end.wrapping_sub(first.start)),
            )?))
        };
        pages.iter().map(page).collect()
    }

    pub fn no_rows(&self) -> RowSet {
        RowSet(vec![0; self.head.rows.len() * ROWS_PER_PAGE / 8])
    }

    /// The rows that may have one of the keys.
    pub async fn holding(&self, wanted: &[Fingerprint]) -> Result<RowSet, ReadError> {
        let (wanted, mut rows) = (keys::prefixes_of(wanted), self.no_rows());
        for (prefixes, extent) in &self.head.keys {
            if keys::may_hold(prefixes, &wanted) {
                keys::find(&self.read(extent).await?, &wanted, |row| rows.add(row))?;
            }
        }
        Ok(rows)
    }

    /// The rows that meet all of the plan's clauses.
    pub async fn passing(&self, plan: &Plan) -> Result<RowSet, ReadError> {
        self.meeting_all(&plan.clauses).await
    }

    pub(super) async fn meeting_all(&self, clauses: &[Clause]) -> Result<RowSet, ReadError> {
        let (mut rows, incomplete) = (self.matching(&[]).await?, Term::new(Field::Complete, 0));
        // The index of such a segment was made before the stamp that made its traces late.
        let misleads =
            |it: &Clause| self.segment.hides_lateness() && it.terms.iter().any(|it| it.contains(&incomplete));
        for clause in clauses.iter().filter(|clause| !misleads(clause)) {
            rows.keep(&self.meeting(clause).await?.0);
            if !has_any(&rows.0) {
                break;
            }
        }
        Ok(rows)
    }

    async fn meeting(
        &self,
        Clause { terms, members, keys, traces, slow_spans, .. }: &Clause,
    ) -> Result<RowSet, ReadError> {
        let mut rows = self.matching(std::slice::from_ref(terms)).await?;
        if !members.is_empty() {
            rows.add_all(self.passing_through(members).await?);
        }
        if !keys.is_empty() {
            rows.add_all(self.holding(keys).await?);
        }
        for slow_span in slow_spans {
            rows.add_all(self.may_take(slow_span).await?);
        }
        if !traces.is_empty() {
            self.add_rows(&mut rows.0, |row| traces.binary_search(&row.summary.id).is_ok()).await?;
        }
        Ok(rows)
    }

    async fn passing_through(&self, wanted: &[WantedMember]) -> Result<RowSet, ReadError> {
        let mut terms = Vec::new();
        for part in &self.head.parts {
            self.dictionary(part).await?.for_each_member(|member| {
                if wanted.iter().any(|wanted| member.meets(wanted)) {
                    terms.extend(Term::through(&member.name));
                }
            })?;
        }
        self.matching(&[sorted(terms).into_iter().map(Term::alone).collect()]).await
    }

    async fn dictionary(&self, part: &Part) -> Result<Arc<Dictionary>, ReadError> {
        let (reader, blob) = (self.reader, self.segment.blob);
        reader.cached(&reader.dictionaries, blob, &part.dictionary, DECODED_BYTES_PER_BYTE, Dictionary::decode).await
    }

    /// The rows that meet all conditions. A row meets a condition by having a term in any of its sorted ranges.
    pub async fn matching(&self, conditions: &[Vec<Terms>]) -> Result<RowSet, ReadError> {
        let bytes = self.head.rows.len() * ROWS_PER_PAGE / 8;
        let mut matching = RowSet(vec![u8::MAX; bytes]);
        for ranges in conditions {
            let wanted = |terms: &Terms| {
                let first = ranges.get(ranges.partition_point(|range| range.end() < terms.start()));
                first.is_some_and(|range| range.start() <= terms.end())
            };
            if !self.head.indexes_outcomes && wanted(&Term::unindexed_outcome().alone()) {
                continue;
            }
            let mut met = vec![0; bytes];
            if wanted(&Term::unknown_client().alone()) && self.sorts().await?.iter().any(Sort::lacks_client) {
                self.add_rows(&mut met, |row| row.summary.client.is_none()).await?;
            }
            for (terms, extent) in &self.head.index {
                if wanted(terms) {
                    let page = self.page(extent).await?;
                    for_each_list(&page, |term, list| {
                        if wanted(&term.alone()) {
                            list.add_to(&mut met);
                        }
                    })?;
                }
            }
            matching.keep(&met);
            if !has_any(&matching.0) {
                break;
            }
        }
        Ok(matching)
    }

    /// The published traces of these rows, which are in the segment's order.
    /// In one read, so there must be rows, and each [near](are_near) the next.
    pub async fn traces(&self, rows: &[Row]) -> Result<Vec<Trace>, ReadError> {
        let bodies = self.bodies(rows).await?;
        rows.iter().map(|row| Ok(bodies.trace(row)?)).collect()
    }

    /// Gives each row with at least so much of its published trace, in no fixed order. The rows are in the segment's.
    pub async fn visit(
        &self,
        rows: &[Row],
        detail: Detail,
        mut visit: impl FnMut(&Row, &Trace),
    ) -> Result<(), ReadError> {
        let (mut skimmer, mut rest) = (Skimmer::default(), Vec::new());
        for row in rows {
            match row.detail_for(detail) {
                Detail::Root => visit(row, skimmer.root(&row.summary)),
                _ => rest.push(row.clone()),
            }
        }
        for near in rest.chunk_by(are_near) {
            let bodies = self.bodies(near).await?;
            for row in near {
                let skimmed = match detail {
                    Detail::Whole => None,
                    _ => skimmer.outline(&bodies.dictionary, row, bodies.of(row)?)?,
                };
                match skimmed {
                    Some(trace) => visit(row, trace),
                    None => visit(row, &bodies.trace(row)?),
                }
            }
        }
        Ok(())
    }

    async fn bodies(&self, rows: &[Row]) -> Result<Bodies, ReadError> {
        let part = self.head.part(rows[0].part)?;
        let (start, end) = (u64::from(rows[0].body.start), u64::from(rows[rows.len() - 1].body.end));
        let extent = part.bodies.start + start..part.bodies.start + end;
        let (dictionary, bytes) = try_join(self.dictionary(part), self.read(&extent)).await?;
        Ok(Bodies { dictionary, bytes, start })
    }
}

/// Some of a part's.
struct Bodies {
    dictionary: Arc<Dictionary>,
    bytes: Bytes,
    /// Where they begin in the part.
    start: u64,
}

impl Bodies {
    fn of(&self, row: &Row) -> Result<&[u8], Corrupt> {
        slice(&self.bytes, &(u64::from(row.body.start) - self.start..u64::from(row.body.end) - self.start))
    }

    fn trace(&self, row: &Row) -> Result<Trace, Corrupt> {
        let mut trace = self.dictionary.trace(row.summary.id, row.summary.spans, self.of(row)?)?;
        row.sealed_ns.into_iter().for_each(|sealed_ns| trace.publish(sealed_ns));
        Ok(trace)
    }
}

impl Row {
    /// A row tells that its root did not fail only if no span did.
    pub(super) fn detail_for(&self, wanted: Detail) -> Detail {
        if self.summary.error_spans > 0 { wanted.max(Detail::Outline) } else { wanted }
    }
}

/// Whether one read should fetch both bodies.
pub(crate) fn are_near(row: &Row, next: &Row) -> bool {
    row.part == next.part && next.body.start.wrapping_sub(row.body.end) < READ_GAP_BYTES
}
