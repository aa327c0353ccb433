//! Reads the pages of segments, and keeps the decoded ones that were used last.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use reqpath_blobs::BlobId;
use reqpath_records::{Name, Trace};

use super::cache::Cache;
use super::sieve::Sieves;
use crate::Segment;
use crate::format::body::Dictionary;
use crate::format::head::{Extent, Head, slice};
use crate::format::index::{Terms, for_each_list};
use crate::format::rows::{ROWS_PER_PAGE, Row, Selection, Sort, decode_rows};
use crate::format::{Corrupt, read_page};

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
    pub(super) sieves: Mutex<Sieves>,
}

impl Reader {
    pub fn new(source: Arc<dyn Source>, cache_bytes_max: usize) -> Self {
        let eighths = |count: usize| cache_bytes_max / 8 * count;
        let [pages, dictionaries, digests] = [2, 1, 2].map(eighths).map(Cache::new);
        Reader { source, pages, dictionaries, digests, sieves: Mutex::new(Sieves::new(eighths(3))) }
    }

    pub fn cached_bytes(&self) -> usize {
        self.pages.bytes() + self.dictionaries.bytes() + self.digests.bytes() + self.sieves.lock().bytes()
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
    reader: &'a Reader,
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

    pub async fn unstamped_rows(&self, page: usize, selection: Selection<'_>) -> Result<Vec<Row>, ReadError> {
        let decode = |page: &[u8]| Ok(read_page::<Vec<Sort>>(page)?.0);
        let sorts =
            self.reader.cached(&self.reader.pages, self.segment.blob, &self.head.sorts, DECODED_BYTES_PER_BYTE, decode);
        let (sorts, page) = try_join(sorts, self.page(&self.head.rows[page].extent)).await?;
        Ok(decode_rows(&page, &sorts, selection)?)
    }

    pub async fn rows(&self, page: usize, selection: Selection<'_>) -> Result<Vec<Row>, ReadError> {
        let mut rows = self.unstamped_rows(page, selection).await?;
        rows.iter_mut().for_each(|row| _ = row.stamp(self.segment));
        Ok(rows)
    }

    /// A page that is kept as it is stored, since it is quick to decode.
    async fn page(&self, extent: &Extent) -> Result<Arc<Vec<u8>>, ReadError> {
        self.reader.cached(&self.reader.pages, self.segment.blob, extent, 1, |page| Ok(page.to_vec())).await
    }

    /// They lie side by side, and are read at once.
    pub async fn index_pages(&self) -> Result<Vec<Bytes>, ReadError> {
        let Some(((_, first), (_, last))) = self.head.index.first().zip(self.head.index.last()) else {
            return Ok(Vec::new());
        };
        let all = self.read(&(first.start..last.end)).await?;
        let page = |(_, extent): &(_, Extent)| {
            Ok(all.slice_ref(slice(
                &all,
                &(extent.start.wrapping_sub(first.start)..extent.end.wrapping_sub(first.start)),
            )?))
        };
        self.head.index.iter().map(page).collect()
    }

    /// The rows that meet all conditions. A row meets a condition by having a term in any of its sorted ranges.
    pub async fn matching(&self, conditions: &[Vec<Terms>]) -> Result<RowSet, ReadError> {
        let bytes = self.head.rows.len() * ROWS_PER_PAGE / 8;
        let mut matching = vec![u8::MAX; bytes];
        for ranges in conditions {
            let wanted = |terms: &Terms| {
                let first = ranges.get(ranges.partition_point(|range| range.end() < terms.start()));
                first.is_some_and(|range| range.start() <= terms.end())
            };
            let mut met = vec![0; bytes];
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
            matching.iter_mut().zip(met).for_each(|(byte, met)| *byte &= met);
            if !has_any(&matching) {
                break;
            }
        }
        Ok(RowSet(matching))
    }

    /// The published traces of these rows, which are in the segment's order.
    /// In one read, so there must be rows, and each [near](are_near) the next.
    pub async fn traces(&self, rows: &[Row]) -> Result<Vec<Trace>, ReadError> {
        let (blob, part) = (self.segment.blob, self.head.part(rows[0].part)?);
        let dictionary = self.reader.cached(
            &self.reader.dictionaries,
            blob,
            &part.dictionary,
            DECODED_BYTES_PER_BYTE,
            Dictionary::decode,
        );
        let (start, end) = (u64::from(rows[0].body.start), u64::from(rows[rows.len() - 1].body.end));
        let extent = part.bodies.start + start..part.bodies.start + end;
        let (dictionary, bodies) = try_join(dictionary, self.read(&extent)).await?;
        let trace = |row: &Row| {
            let body = slice(&bodies, &(u64::from(row.body.start) - start..u64::from(row.body.end) - start))?;
            let mut trace = dictionary.trace(row.summary.id, row.summary.spans, body)?;
            row.sealed_ns.into_iter().for_each(|sealed_ns| trace.publish(sealed_ns));
            Ok(trace)
        };
        rows.iter().map(trace).collect()
    }
}

/// Whether one read should fetch both bodies.
pub(crate) fn are_near(row: &Row, next: &Row) -> bool {
    row.part == next.part && next.body.start.wrapping_sub(row.body.end) < READ_GAP_BYTES
}
