//! Finds spans in the parcels.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use reqpath_catalog::Parcel;
use reqpath_otlp::sdk::{Request, SdkSpan, SdkSpans};
use reqpath_records::TraceId;
use reqpath_segments::Bounds;
use tokio::time::timeout;

use crate::parcel::{Entry, Head, Page, decode_page, extents, root_key};
use crate::request::decode_stored;
use crate::{Contents, Receiver};

const READS_AT_ONCE: usize = 32;
const READ_WITHIN: Duration = Duration::from_secs(3);
/// Of what one look-up finds, as when a client gives all its requests one id.
const FOUND_BYTES_MAX: usize = 16 << 20;

type Table = fn(&Head) -> &[Page];

impl Receiver {
    async fn head(&self, parcel: &Parcel) -> Result<Arc<Head>, String> {
        if let Some(head) = self.heads.lock().get(&parcel.blob) {
            return Ok(head.clone());
        }
        let bytes = self.read(parcel, parcel.bytes.saturating_sub(parcel.head_bytes.into())..parcel.bytes).await?;
        let head = Arc::new(Head::decode(&bytes).map_err(|cause| cause.to_string())?);
        self.heads.lock().insert(parcel.blob, head.clone());
        Ok(head)
    }

    async fn read(&self, parcel: &Parcel, extent: std::ops::Range<u64>) -> Result<bytes::Bytes, String> {
        let blobs = self.blobs.with_class(reqpath_platform::Class::Live);
        blobs.read(parcel.blob, extent).await.map_err(|cause| cause.to_string())
    }

    async fn find_in(&self, parcel: Parcel, table: Table, keys: &RangeInclusive<u128>) -> Result<Vec<Entry>, String> {
        let (head, mut found) = (self.head(&parcel).await?, Vec::new());
        for extent in Vec::from_iter(extents(table(&head), keys)) {
            let page = decode_page(&self.read(&parcel, extent).await?).map_err(|cause| cause.to_string())?;
            found = joined(found, page.into_iter().filter(|entry| keys.contains(&entry.key)))?;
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
            self.catalog.barrier().await.map_err(|cause| cause.to_string())?;
            let start_ns = Bounds { min: *start_ns.start(), max: *start_ns.end() };
            let overlaps = |parcel: &&Parcel| parcel.start_ns.overlaps(start_ns);
            let parcels =
                self.catalog.read(|state| Vec::from_iter(state.parcels.all().iter().filter(overlaps).copied()));
            let reads = stream::iter(parcels).map(|parcel| self.find_in(parcel, table, &keys)).buffered(READS_AT_ONCE);
            reads.try_fold(Vec::new(), |all, more| std::future::ready(joined(all, more))).await
        };
        timeout(READ_WITHIN, find).await.map_err(|_| "reading them took too long")?
    }
}

fn joined(mut all: Vec<Entry>, more: impl IntoIterator<Item = Entry>) -> Result<Vec<Entry>, String> {
    all.extend(more);
    let bytes: usize = all.iter().map(|entry| entry.value.len()).sum();
    if bytes > FOUND_BYTES_MAX { Err(format!("they take over {FOUND_BYTES_MAX} bytes")) } else { Ok(all) }
}

fn spans_of(entries: &[Entry]) -> Result<Vec<SdkSpan>, String> {
    let decoded = entries.iter().map(|entry| decode_stored(&entry.value).map_err(|cause| cause.to_string()));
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
        entries.iter().map(|entry| postcard::from_bytes(&entry.value).map_err(|cause| cause.to_string())).collect()
    }
}
