//! Finds spans in the parcels. A look-up gives what it could read, and says why if that may not be all.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use reqpath_catalog::Parcel;
use reqpath_otlp::fit::Request;
use reqpath_otlp::sdk::{Found, SdkSpan, SdkSpans};
use reqpath_platform::question;
use reqpath_records::TraceId;
use reqpath_segments::Bounds;
use tokio::time::timeout;

use crate::footprint::Kind;
use crate::parcel::{Entry, Head, Header, PageReader, Table, extents, root_key};
use crate::request::decode_stored;
use crate::{Contents, Receiver, text};

const READS_AT_ONCE: usize = 32;
const READ_WITHIN: Duration = Duration::from_secs(3);
/// Of what one look-up finds, as when a client gives all its requests one id.
const FOUND_BYTES_MAX: usize = 16 << 20;
/// Beyond an entry's value: its place in a list, and a request's when that is decoded.
const ENTRY_BYTES: usize = 256;
/// A span is decoded, placed and shown, each in a copy.
const SHOWN_COPIES: usize = 3;

struct Lookup<'a> {
    table: Table,
    /// In order, and apart.
    keys: Vec<RangeInclusive<u128>>,
    is_wanted: &'a (dyn Fn(&[u8]) -> bool + Sync),
    /// What an entry's value will take beyond its own bytes.
    shown_bytes: fn(&[u8]) -> usize,
    gathered: Mutex<Gathered>,
}

#[derive(Default)]
struct Gathered {
    /// Each with its parcel's place among all.
    entries: Vec<(usize, Entry)>,
    bytes: usize,
    is_full: bool,
    lacks: Option<String>,
}

impl<'a> Lookup<'a> {
    fn new(table: Table, mut keys: Vec<RangeInclusive<u128>>, is_wanted: &'a (dyn Fn(&[u8]) -> bool + Sync)) -> Self {
        keys.sort_by_key(|keys| *keys.start());
        keys.dedup_by(|next, keys| {
            let overlaps = next.start() <= keys.end();
            *keys = *keys.start()..=if overlaps { *keys.end().max(next.end()) } else { *keys.end() };
            overlaps
        });
        Lookup { table, keys, is_wanted, shown_bytes: |_| 0, gathered: Mutex::default() }
    }

    fn is_full(&self) -> bool {
        self.gathered.lock().is_full
    }

    fn scan(&self, mut page: PageReader, place: usize) -> Result<(), String> {
        while let Some(Header { key, bytes, .. }) = page.next_header().map_err(text)?
            && let Some(keys) = self.keys.get(self.keys.partition_point(|keys| *keys.end() < key))
        {
            if !keys.contains(&key) {
                continue;
            }
            let mut gathered = self.gathered.lock();
            if gathered.is_full {
                break;
            } else if gathered.bytes + bytes > FOUND_BYTES_MAX {
                gathered.is_full = true;
                return Err(format!("they take over {} MiB", FOUND_BYTES_MAX >> 20));
            }
            let value = page.value().map_err(text)?;
            if (self.is_wanted)(&value) {
                let charged = question::charge(bytes + ENTRY_BYTES + (self.shown_bytes)(&value));
                charged.inspect_err(|_| gathered.is_full = true).map_err(text)?;
                gathered.bytes += bytes;
                gathered.entries.push((place, Entry { key, value }));
            }
        }
        Ok(())
    }

    fn note(&self, outcome: Result<(), String>) {
        if let Err(cause) = outcome {
            self.gathered.lock().lacks.get_or_insert(cause);
        }
    }

    fn finish<T>(self, decode: impl FnOnce(&[Entry]) -> Result<Vec<T>, String>) -> Found<T> {
        let Gathered { mut entries, lacks, .. } = self.gathered.into_inner();
        entries.sort_by_key(|(place, _)| *place);
        let (all, lacks) = match decode(&Vec::from_iter(entries.into_iter().map(|(_, entry)| entry))) {
            Ok(all) => (all, lacks),
            Err(cause) => (Vec::new(), Some(cause)),
        };
        Found { all, lacks: lacks.map(|cause| format!("spans from SDKs are out of reach: {cause}")) }
    }
}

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

    async fn read(&self, parcel: &Parcel, extent: Range<u64>) -> Result<bytes::Bytes, String> {
        let blobs = self.blobs.with_class(reqpath_platform::Class::Live);
        blobs.read(parcel.blob, extent).await.map_err(text)
    }

    async fn find_in(&self, parcel: Parcel, place: usize, lookup: &Lookup<'_>) -> Result<(), String> {
        let head = self.head(&parcel).await?;
        let mut pages = Vec::from_iter(lookup.keys.iter().flat_map(|keys| extents((lookup.table)(&head), keys)));
        pages.dedup();
        for extent in pages {
            if !lookup.is_full() {
                let page = self.read(&parcel, extent).await?;
                lookup.scan(PageReader::new(&page, head.version).map_err(text)?, place)?;
            }
        }
        Ok(())
    }

    /// In the parcels that have a turn, the lowest first.
    async fn find(&self, lookup: &Lookup<'_>, turn: impl Fn(&Parcel) -> Option<i64> + Sync) {
        let find = async {
            self.catalog.barrier().await.map_err(text)?;
            let mut parcels = self.catalog.read(|state| {
                let all = state.parcels.all().iter().enumerate();
                Vec::from_iter(all.filter_map(|(place, parcel)| Some((turn(parcel)?, place, *parcel))))
            });
            parcels.sort_by_key(|&(turn, ..)| turn);
            let read = async |(_, place, parcel)| lookup.note(self.find_in(parcel, place, lookup).await);
            stream::iter(parcels).for_each_concurrent(READS_AT_ONCE, read).await;
            Ok(())
        };
        if !lookup.keys.is_empty() {
            lookup.note(timeout(READ_WITHIN, find).await.unwrap_or_else(|_| Err("reading them took too long".into())));
        }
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

    async fn of_traces(&self, ids: &[TraceId], near_ns: RangeInclusive<i64>) -> Found<SdkSpan> {
        let lookup = Lookup::new(|head| &head.traces, ids.iter().map(|id| id.0..=id.0).collect(), &|_| true);
        let lookup = Lookup { shown_bytes: |entry| SHOWN_COPIES * Kind::Traces.decoded_bytes(entry), ..lookup };
        let distance_ns =
            |Bounds { min, max }| min.saturating_sub(*near_ns.end()).max(near_ns.start().saturating_sub(max));
        self.find(&lookup, |parcel| Some(distance_ns(parcel.start_ns).max(0))).await;
        lookup.finish(spans_of)
    }

    async fn first_requests(
        &self,
        starts_ns: &[RangeInclusive<i64>],
        is_wanted: &(dyn for<'r> Fn(&'r Request) -> bool + Sync),
    ) -> Found<Request> {
        let keys = starts_ns.iter().map(|times| root_key(*times.start())..=root_key(*times.end()));
        let is_wanted = |value: &[u8]| postcard::from_bytes(value).map_or(true, |request| is_wanted(&request));
        let lookup = Lookup::new(|head| &head.roots, keys.collect(), &is_wanted);
        let overlaps = |parcel: &Parcel, times: &RangeInclusive<i64>| {
            parcel.start_ns.overlaps(Bounds { min: *times.start(), max: *times.end() })
        };
        self.find(&lookup, |parcel| starts_ns.iter().any(|times| overlaps(parcel, times)).then_some(0)).await;
        lookup.finish(|entries| entries.iter().map(|entry| postcard::from_bytes(&entry.value).map_err(text)).collect())
    }
}
