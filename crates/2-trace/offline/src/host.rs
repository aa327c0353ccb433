//! What a recording holds of one host.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use reqpath_records::{Batch, ClockAnchor, KnownHost, MILLISECOND_NS, Name, Record, SECOND_NS, Span, TIME_NS_MAX};

use crate::repeats::{Strays, Unsorted};
use crate::spill::{Extent, Spill, SpillWriter};

/// Records that began this long before most of their page get a page of their own, or all of it would be loaded early.
const EARLY_NS: i64 = 2 * SECOND_NS;
const ADDRESSES_MAX: usize = 1024;
const ANCHOR_UNCERTAINTY_NS: i64 = 50 * MILLISECOND_NS;
/// An agent that seems to ship everything later than this has a clock that is behind.
const LATENESS_NS_MAX: i64 = 120 * SECOND_NS;
/// An address is the host's for this long around its records, which covers the clocks' errors.
const ADDRESS_MARGIN_NS: i64 = SECOND_NS / 2;

/// One era of a host: a time in which its clock did not jump. Times are on that clock, except for those of shipping.
pub(crate) struct Host {
    pub name: Name,
    /// Host time minus the file's timeline.
    pub offset_ns: i64,
    pub spans: u64,
    pub pages: Vec<Page>,
    /// When each address was in use.
    pub addresses: BTreeMap<u128, Period>,
    pub active: Period,
    pub last_shipped_ns: Option<i64>,
    /// When its agent lost data.
    pub losses: Vec<Period>,
    /// The least time from a record's end to its shipping.
    pub least_delay_ns: Option<i64>,
    pub unsorted: Unsorted,
}

/// Records in order of start.
pub(crate) struct Page {
    pub first_start_ns: i64,
    extent: Extent,
    /// Its records that began at other times are another era's.
    starts: Period,
    strays: Option<Arc<Strays>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Period {
    pub from_ns: i64,
    pub until_ns: i64,
}

impl Period {
    const NEVER: Period = Period { from_ns: i64::MAX, until_ns: i64::MIN };
    pub const ALWAYS: Period = Period { from_ns: i64::MIN, until_ns: i64::MAX };

    pub fn contains(self, time_ns: i64) -> bool {
        (self.from_ns..self.until_ns).contains(&time_ns)
    }

    pub fn overlaps(self, span: &Span) -> bool {
        self.from_ns <= span.last_ns() && span.start_ns <= self.until_ns
    }

    fn cover(&mut self, record: &Record) {
        self.from_ns = self.from_ns.min(record.span.start_ns);
        self.until_ns = self.until_ns.max(record.span.last_ns());
    }
}

/// Depends neither on the order of the lines nor, short of a tie in all else, on ids.
pub(crate) fn by_start(one: &Record, other: &Record) -> Ordering {
    let tie = |Record { span, .. }: &Record| (span.kind, span.seq, span.id);
    one.span.start_ns.cmp(&other.span.start_ns).then_with(|| tie(one).cmp(&tie(other)))
}

impl Host {
    pub fn new(name: Name) -> Self {
        let (offset_ns, spans, pages, addresses, last_shipped_ns, losses, least_delay_ns) = Default::default();
        Host {
            name,
            offset_ns,
            spans,
            pages,
            addresses,
            active: Period::NEVER,
            last_shipped_ns,
            losses,
            least_delay_ns,
            unsorted: Unsorted::default(),
        }
    }

    /// Of its records that began in this period.
    pub fn era(&self, starts: Period, strays: &Arc<Strays>, spill: &Spill) -> Result<Host> {
        let mut era = Host { losses: self.losses.clone(), ..Host::new(self.name) };
        for page in &self.pages {
            let page = Page { starts, strays: Some(strays.clone()), ..*page };
            let records = Vec::from_iter(page.load(spill)?);
            records.iter().for_each(|record| era.note(record));
            era.pages.extend(records.first().map(|first| Page { first_start_ns: first.span.start_ns, ..page }));
        }
        era.pages.sort_unstable_by_key(|page| page.first_start_ns);
        Ok(era)
    }

    /// A clock that is far off for a while and then right again has one offset before and after another's era.
    pub fn parts_around(&self, eras: &[Host], starts: Period) -> Vec<Period> {
        let times_ns = |era: &Host| [era.active.from_ns, era.active.until_ns].map(|ns| era.to_timeline(ns));
        let [first_ns, last_ns] = times_ns(self);
        let inside =
            eras.iter().filter(|era| era.spans > 0).map(times_ns).filter(|it| first_ns < it[0] && it[1] < last_ns);
        let partings_ns = inside.map(|it| it[0].midpoint(it[1]).saturating_add(self.offset_ns));
        let mut bounds_ns =
            Vec::from_iter(partings_ns.filter(|&ns| starts.contains(ns)).chain([starts.from_ns, starts.until_ns]));
        bounds_ns.sort_unstable();
        bounds_ns.windows(2).map(|pair| Period { from_ns: pair[0], until_ns: pair[1] }).collect()
    }

    pub fn note(&mut self, record: &Record) {
        self.spans += 1;
        self.active.cover(record);
        self.losses.extend(record.lossy_ns.map(|(from_ns, until_ns)| Period { from_ns, until_ns }));
        self.addresses.entry(u128::from_be_bytes(record.span.local.octets)).or_insert(Period::NEVER).cover(record);
        // Which are kept must not depend on the order of the records.
        if self.addresses.len() > ADDRESSES_MAX {
            self.addresses.pop_last();
        }
        if let Some(shipped_ns) = record.shipped_ns {
            let delay_ns = shipped_ns - record.span.last_ns();
            self.least_delay_ns = Some(self.least_delay_ns.map_or(delay_ns, |least_ns| least_ns.min(delay_ns)));
            self.last_shipped_ns = self.last_shipped_ns.max(Some(shipped_ns));
        }
    }

    /// From the shipping times alone, which show only a clock that is far off.
    pub fn guess_clock(&self) -> ClockAnchor {
        let impossible_ns = self.least_delay_ns.filter(|delay_ns| !(-SECOND_NS..LATENESS_NS_MAX).contains(delay_ns));
        ClockAnchor { offset_ns: -impossible_ns.unwrap_or(0), uncertainty_ns: ANCHOR_UNCERTAINTY_NS }
    }

    pub fn anchor(&self) -> ClockAnchor {
        ClockAnchor { offset_ns: self.offset_ns, uncertainty_ns: ANCHOR_UNCERTAINTY_NS }
    }

    pub fn to_timeline(&self, host_ns: i64) -> i64 {
        host_ns.saturating_sub(self.offset_ns).clamp(-TIME_NS_MAX, TIME_NS_MAX)
    }

    /// When its agent is first heard, on the timeline: a late agent is not known until its first batch arrives.
    pub fn first_heard_ns(&self) -> i64 {
        let lateness_ns = self.least_delay_ns.map_or(0, |delay_ns| delay_ns.saturating_add(self.offset_ns));
        self.to_timeline(self.active.from_ns) + lateness_ns.clamp(0, LATENESS_NS_MAX)
    }

    pub fn known(&self) -> KnownHost {
        let time_ns = |ns: i64| ns.saturating_sub(self.offset_ns);
        let tenure = |(&address, used): (&u128, &Period)| {
            (
                Ipv6Addr::from(address).to_canonical(),
                time_ns(used.from_ns).saturating_sub(ADDRESS_MARGIN_NS),
                time_ns(used.until_ns).saturating_add(ADDRESS_MARGIN_NS),
            )
        };
        KnownHost {
            name: self.name,
            since_ns: self.to_timeline(self.active.from_ns),
            gone_ns: None,
            addresses: self.addresses.iter().map(tenure).collect(),
        }
    }

    pub fn addresses_during(&self, period: Period) -> Vec<IpAddr> {
        let used = self
            .addresses
            .iter()
            .filter(|(_, used)| used.from_ns <= period.until_ns && period.from_ns <= used.until_ns);
        used.map(|(&address, _)| Ipv6Addr::from(address).to_canonical()).collect()
    }
}

impl Page {
    /// For some records of one host.
    pub fn store(records: &[Record], spill: &SpillWriter) -> Result<Vec<Page>> {
        let mut order: Vec<(i64, &Record)> = records.iter().map(|record| (record.span.start_ns, record)).collect();
        order.sort_unstable_by_key(|&(start_ns, _)| start_ns);
        let Some(&(median_ns, _)) = order.get(order.len() / 2) else { return Ok(Vec::new()) };
        let (early, rest) = order.split_at(order.partition_point(|&(start_ns, _)| start_ns < median_ns - EARLY_NS));
        let store = |page: &[(i64, &Record)]| {
            let (first_start_ns, host) = (page[0].0, page[0].1.span.instance.host());
            let batch = Batch { spans: page.iter().map(|(_, record)| record.span).collect(), ..Batch::empty(host, 0) };
            let shipped: Vec<_> = page.iter().map(|(start_ns, record)| Some(record.shipped_ns? - start_ns)).collect();
            Ok(Page {
                first_start_ns,
                extent: spill.put(&(batch.encode(), shipped))?,
                starts: Period::ALWAYS,
                strays: None,
            })
        };
        [early, rest].into_iter().filter(|page| !page.is_empty()).map(store).collect()
    }

    pub fn load(&self, spill: &Spill) -> Result<impl Iterator<Item = Record> + use<>> {
        let (batch, shipped): (Bytes, Vec<Option<i64>>) = spill.get(self.extent)?;
        let spans = Batch::decode_stored(&batch)?.spans.into_iter();
        let record = |(span, since_ns): (Span, Option<i64>)| Record {
            shipped_ns: since_ns.map(|ns| span.start_ns + ns),
            ..Record::of(span)
        };
        let (starts, strays) = (self.starts, self.strays.clone());
        let era_ns =
            move |span: &Span| strays.as_ref().and_then(|it| it.get(&span.id)).copied().unwrap_or(span.start_ns);
        Ok(spans.zip(shipped).map(record).filter(move |record| starts.contains(era_ns(&record.span))))
    }
}
