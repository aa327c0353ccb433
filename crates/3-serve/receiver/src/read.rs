//! Finds spans in the parcels.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use reqpath_catalog::Parcel;
use reqpath_otlp::sdk::{Request, SdkSpan, SdkSpans};
use reqpath_records::TraceId;
use reqpath_segments::Bounds;
use tokio::time::timeout;

use crate::parcel::{Entry, Head, Header, PageReader, Table, extents, root_key};
use crate::request::decode_stored;
use crate::{Contents, Receiver, text};

const READS_AT_ONCE: usize = 32;
const READ_WITHIN: Duration = Duration::from_secs(3);
/// Of what one look-up finds, as when a client gives all its requests one id.
const FOUND_BYTES_MAX: usize = 16 << 20;

impl Receiver {
    async fn head(&self, parcel: &Parcel) -> Result<Arc<Head>, String> {
        if let Some(head) = self.heads.lock().get(&parcel.blob) {
            return Ok(head.clone());
        }
        let bytes = self.read(parcel, parcel.bytes.saturating_sub(parcel.head_bytes.into())..parcel.bytes).await?;
        let head = Arc::new(Head::decode(&bytes).map_err(text)?);
        self.heads.lock().insert(parcel.blob, head.clone());
        Ok(head)
    }

    async fn read(&self, parcel: &Parcel, extent: std::ops::Range<u64>) -> Result<bytes::Bytes, String> {
        let blobs = self.blobs.with_class(reqpath_platform::Class::Live);
        blobs.read(parcel.blob, extent).await.map_err(text)
    }

    /// `found_bytes` is shared by all reads of one look-up.
    async fn find_in(
        &self,
        parcel: Parcel,
        table: Table,
        keys: &RangeInclusive<u128>,
        found_bytes: &AtomicUsize,
    ) -> Result<Vec<Entry>, String> {
        let (head, mut found) = (self.head(&parcel).await?, Vec::new());
        for extent in Vec::from_iter(extents(table(&head), keys)) {
            let page = self.read(&parcel, extent).await?;
            let mut reader = PageReader::new(&page, head.version).map_err(text)?;
            while let Some(Header { key, bytes, .. }) =
                reader.next_header().map_err(text)?.filter(|it| it.key <= *keys.end())
            {
                if key >= *keys.start() {
                    if found_bytes.fetch_add(bytes, Relaxed) + bytes > FOUND_BYTES_MAX {
                        return Err(format!("they take over {FOUND_BYTES_MAX} bytes"));
                    }
                    found.push(Entry { key, value: reader.value().map_err(text)? });
                }
            }
        }
        Ok(found)
    }

    /// In the parcels that have spans which began in these times.
    async fn find(
        &self,
        table: Table,
        keys: RangeInclusive<u128>,
        start_ns: RangeInclusive<i64>,
    ) -> Result<Vec<Entry>, String> {
        let find = async {
            self.catalog.barrier().await.map_err(text)?;
            let start_ns = Bounds { min: *start_ns.start(), max: *start_ns.end() };
            let overlaps = |parcel: &&Parcel| parcel.start_ns.overlaps(start_ns);
            let parcels =
                self.catalog.read(|state| Vec::from_iter(state.parcels.all().iter().filter(overlaps).copied()));
            let found_bytes = AtomicUsize::new(0);
            let reads = stream::iter(parcels)
                .map(|parcel| self.find_in(parcel, table, &keys, &found_bytes))
                .buffered(READS_AT_ONCE);
            reads.try_concat().await
        };
        timeout(READ_WITHIN, find).await.map_err(|_| "reading them took too long")?
    }
}

fn spans_of(entries: &[Entry]) -> Result<Vec<SdkSpan>, String> {
    let decoded = entries.iter().map(|entry| decode_stored(&entry.value).map_err(text));
    Ok(SdkSpan::all_of(decoded.collect::<Result<Vec<_>, _>>()?))
}

impl Contents {
    /// The spans that were taken, as a look-up would read them.
    pub fn read_back(&self) -> Result<Vec<SdkSpan>, String> {
        spans_of(&self.traces)
    }
}

#[async_trait]
impl SdkSpans for Receiver {
    fn has_any(&self) -> bool {
        self.catalog.read(|state| state.parcels.received > 0)
    }

    async fn of_trace(&self, id: TraceId, start_ns: RangeInclusive<i64>) -> Result<Vec<SdkSpan>, String> {
        spans_of(&self.find(|head| &head.traces, id.0..=id.0, start_ns).await?)
    }

    async fn first_requests(&self, start_ns: RangeInclusive<i64>) -> Result<Vec<Request>, String> {
        let entries =
            self.find(|head| &head.roots, root_key(*start_ns.start())..=root_key(*start_ns.end()), start_ns).await?;
        entries.iter().map(|entry| postcard::from_bytes(&entry.value).map_err(text)).collect()
    }
}
