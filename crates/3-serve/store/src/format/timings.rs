//! A part's spans, added up by their sort and by the second in which they began. Most metrics need nothing else.
//!
//! Bodies are packed by trace, so a scan passes over every field of every span. A commit of the peak has about 25
//! spans for each of its timings. Those lie service by service, so that one service's are read alone.

use std::ops::Range;

use reqpath_records::{Exchange, Instance, Kind, Name, PlacedSpan, Protocol, SECOND_NS, Trace, TraceId};
use reqpath_segments::{SpanClass, SpanRow, run};
use reqpath_traceql::Timing;
use serde::{Deserialize, Serialize};

use super::body::{blank, blank_trace, stand_in};
use super::names::Names;
use super::numbered::Numbered;
use super::packing::{Codes, Numbering, Packer, Unpacker, grouped};
use super::rows::Row;
use super::{Corrupt, write_page};
use crate::Bounds;

/// A part with fewer spans for each timing has none: they would add over 3 bytes a span, and save little.
const SPANS_PER_TIMING_MIN: usize = 8;
const VALUES_PER_TIMING: usize = 24;

/// What the spans of a sort share besides their names.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Traits {
    kind: Kind,
    status: u16,
    error: Option<bool>,
    opaque: bool,
    has_end: bool,
    is_root: bool,
    /// These two are the words' codes.
    protocol: Option<u8>,
    exchange: Option<u8>,
    /// Only if no protocol is stated, since that is then told by the port.
    server_port: u16,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Directory {
    codes: Codes,
    services: Names,
    methods: Names,
    traits: Vec<Traits>,
    /// Where each service's records end. Every service of a part has spans, and so has some.
    ends: Vec<u32>,
    first_second: i64,
}

/// One sort, with its packed timings.
#[derive(Serialize, Deserialize)]
struct Record<'a> {
    method: u32,
    traits: u32,
    bytes: &'a [u8],
}

#[derive(Clone, Copy)]
enum Field {
    Timings,
    Second,
    Count,
    MinNs,
    Row,
    /// Of the slowest span, within the second.
    StartNs,
    /// The rest have a context for each doubling of the count.
    SpreadNs,
    ExcessNs,
    BucketGap,
    BucketCount,
}

impl Field {
    fn at(self, count: u32) -> u32 {
        self as u32 + count.ilog2() * (Field::BucketCount as u32 - Field::SpreadNs as u32 + 1)
    }
}

pub(crate) struct EncodedTimings<Bytes = Vec<u8>> {
    pub directory: Bytes,
    pub timings: Bytes,
    /// Of the spans.
    pub start_ns: Bounds,
}

/// A timing that is being added up.
struct Sum {
    sort: Sort,
    second: i64,
    count: u32,
    sum_ns: i64,
    min_ns: i64,
    max_ns: i64,
    /// Of the slowest span.
    row: u32,
    start_ns: i64,
}

/// The numbers of an operation and of its traits.
type Sort = (u32, u32);

#[derive(Default)]
struct Adder {
    traits: Numbering<Traits>,
    sums: Vec<Sum>,
    places: Numbering<(Sort, i64)>,
    /// For each span: its bucket and its sum.
    buckets: Vec<(u32, u32)>,
}

/// What a class gives to its spans' sums.
struct OfClass {
    operation: u32,
    traits: Traits,
    /// The last two sums that it went to, each with its second and [`OfClass::variant`]. Most commits touch two seconds.
    recent: [(i64, u32, u32); 2],
}

impl OfClass {
    fn new((class, &operation): (&SpanClass, &u32)) -> Self {
        let (facts, &SpanClass { kind, status, error, opaque, has_end, .. }) = (class.form.repeating_facts(), class);
        let (protocol, exchange) = (facts.protocol.map(|it| it as u8), facts.exchange.map(|it| it as u8));
        let (is_root, server_port) = (false, 0);
        let traits = Traits { kind, status, error, opaque, has_end, is_root, protocol, exchange, server_port };
        OfClass { operation, traits, recent: [(0, u32::MAX, 0); 2] }
    }

    /// The traits that differ within a class: the server's port, above a bit for a root.
    #[inline]
    fn variant(&self, span: &SpanRow) -> u32 {
        let port = if self.traits.kind == Kind::Server { span.local_port } else { span.peer.port };
        u32::from(if self.traits.protocol.is_none() { port } else { 0 }) << 1 | u32::from(span.parent().is_none())
    }
}

impl Adder {
    #[inline]
    fn place(&mut self, class: &mut OfClass, span: &SpanRow) -> u32 {
        let (second, variant) = (span.start_ns.div_euclid(SECOND_NS), class.variant(span));
        match class.recent[second as usize % 2] {
            (known_second, known_variant, place) if (known_second, known_variant) == (second, variant) => place,
            _ => self.find(class, second, variant),
        }
    }

    fn find(&mut self, class: &mut OfClass, second: i64, variant: u32) -> u32 {
        let traits = Traits { is_root: variant & 1 == 1, server_port: (variant >> 1) as u16, ..class.traits };
        let sort = (class.operation, self.traits.number(traits));
        let place = self.places.number((sort, second));
        if place as usize == self.sums.len() {
            self.sums.push(Sum {
                sort,
                second,
                count: 0,
                sum_ns: 0,
                min_ns: i64::MAX,
                max_ns: -1,
                row: 0,
                start_ns: 0,
            });
        }
        class.recent[second as usize % 2] = (second, variant, place);
        place
    }

    /// `None` if a span ends before it begins, or the durations overflow.
    fn of(part: &Numbered, rows: &[Row]) -> Option<Self> {
        let mut classes = Vec::from_iter(part.table.classes().iter().zip(&part.operation_of_class).map(OfClass::new));
        let mut adder = Adder { buckets: Vec::with_capacity(part.table.rows().len()), ..Adder::default() };
        for (row, trace) in part.in_turn() {
            for span in part.table.rows_of(trace) {
                let duration_ns = span.last_ns.checked_sub(span.start_ns).filter(|&ns| ns >= 0)?;
                let place = adder.place(&mut classes[span.class as usize], span);
                adder.buckets.push((Timing::bucket_of(duration_ns).into(), place));
                let sum = &mut adder.sums[place as usize];
                (sum.count, sum.min_ns) = (sum.count + 1, sum.min_ns.min(duration_ns));
                sum.sum_ns = sum.sum_ns.checked_add(duration_ns)?;
                // Ties go as they do in a scan, so both name the same example.
                let rank = |ns, row: usize, start_ns| (ns, rows[row].summary.id, start_ns);
                if duration_ns >= sum.max_ns
                    && rank(duration_ns, row, span.start_ns) > rank(sum.max_ns, sum.row as usize, sum.start_ns)
                {
                    (sum.max_ns, sum.row, sum.start_ns) = (duration_ns, row as u32, span.start_ns);
                }
            }
        }
        Some(adder)
    }
}

impl Sum {
    /// Its spans' buckets are sorted. Those of the quickest and the slowest follow from their durations.
    fn put(&self, packer: &mut Packer, first_second: i64, buckets: &[u16]) {
        let &Sum { second, count, sum_ns, min_ns, max_ns, row, start_ns, .. } = self;
        packer.put(Field::Second as u32, second - first_second);
        packer.put(Field::Count as u32, count);
        packer.put(Field::MinNs as u32, min_ns);
        packer.put(Field::Row as u32, row);
        packer.put(Field::StartNs as u32, start_ns.rem_euclid(SECOND_NS));
        packer.put(Field::SpreadNs.at(count), max_ns - min_ns);
        let [first, inner @ .., _] = buckets else { return };
        if !inner.is_empty() {
            packer.put(Field::ExcessNs.at(count), sum_ns - max_ns - min_ns * i64::from(count - 1));
        }
        let mut previous = *first;
        for same in inner.chunk_by(|bucket, next| bucket == next) {
            packer.put(Field::BucketGap.at(count), same[0] - std::mem::replace(&mut previous, same[0]));
            packer.put(Field::BucketCount.at(count), same.len() as u32);
        }
    }
}

/// `None` if they are not worth their bytes. `rows` are the part's.
pub(crate) fn encode_timings(part: &Numbered, rows: &[Row]) -> Option<EncodedTimings> {
    let timings_max = part.table.rows().len() / SPANS_PER_TIMING_MIN;
    (part.operations.len() <= timings_max).then_some(())?;
    let Adder { traits, sums, buckets, .. } = Adder::of(part, rows).filter(|it| it.sums.len() <= timings_max)?;
    // Two counting sorts leave each sum's buckets in order.
    let by_bucket = grouped(Timing::BUCKETS, buckets.iter().copied());
    let in_order =
        (0..Timing::BUCKETS).flat_map(|bucket| by_bucket.of(bucket).iter().map(move |&it| (it, bucket as u16)));
    let buckets = grouped(sums.len(), in_order);
    let service_of = |sum: &Sum| part.operations[sum.sort.0 as usize].1;
    let mut by_service = grouped(part.services.len(), sums.iter().map(service_of).zip(0_u32..));
    let seconds = sums.iter().fold(Bounds::default(), |all, sum| all.union(Bounds::at(sum.second)));
    let (mut packer, mut methods) = (Packer::with_capacity(sums.len() * VALUES_PER_TIMING), Numbering::default());
    let mut sorts = Vec::new();
    for service in 0..part.services.len() {
        let (places, sort_of) = (by_service.of_mut(service), |place: &u32| sums[*place as usize].sort);
        places.sort_unstable_by_key(|place| (sort_of(place), *place));
        for places in places.chunk_by(|place, next| sort_of(place) == sort_of(next)) {
            let (operation, traits) = sort_of(&places[0]);
            sorts.push((service, methods.number(part.operations[operation as usize].0.method), traits));
            packer.put(Field::Timings as u32, places.len() as u32);
            places.iter().for_each(|&it| sums[it as usize].put(&mut packer, seconds.min, buckets.of(it as usize)));
            packer.mark();
        }
    }
    let (packed, mut timings, mut ends) = (packer.finish(), Vec::new(), vec![0; part.services.len()]);
    for (number, (service, method, traits)) in sorts.into_iter().enumerate() {
        let bytes = &packed.bytes[run(&packed.ends, number)];
        timings = postcard::to_extend(&Record { method, traits, bytes }, timings).expect("a record serializes");
        ends[service] = timings.len() as u32;
    }
    let [services, methods] = [&part.services, &methods.list].map(|names| Names::of(names));
    let (codes, first_second) = (packed.codes, seconds.min);
    let directory = write_page(&Directory { codes, services, methods, traits: traits.list, ends, first_second }, &[]);
    let start_ns = Bounds { min: seconds.min.saturating_mul(SECOND_NS), max: seconds.max.saturating_mul(SECOND_NS) };
    Some(EncodedTimings { directory, timings, start_ns })
}

/// A timing as it is read. Its slowest span's trace is known only by its row.
pub(crate) struct StoredTiming {
    pub count: u32,
    pub sum_ns: i64,
    pub min_ns: i64,
    pub max_ns: i64,
    /// Within the part.
    pub row: u32,
    pub start_ns: i64,
    /// Its places in a list of buckets.
    pub buckets: Range<usize>,
}

/// A sort as it is read.
#[derive(Clone, Copy)]
pub(crate) struct StoredSort {
    instance: Instance,
    method: Name,
    traits: Traits,
}

/// A made-up trace, in which one span stands for a sort.
pub(crate) struct StandIn(Trace);

impl StandIn {
    pub fn new() -> Self {
        let root = blank(stand_in("".into()), Kind::Server, "".into());
        StandIn(blank_trace(TraceId(0), vec![root.clone(), PlacedSpan { parent: Some(0), ..root }]))
    }

    /// With the index of the span that has every field [of the sort](reqpath_traceql::Field::is_of_sort).
    pub fn of(&mut self, &StoredSort { instance, method, traits }: &StoredSort) -> (&Trace, usize) {
        let index = usize::from(!traits.is_root);
        let PlacedSpan { span, end_ns, .. } = &mut self.0.spans[index];
        (span.instance, span.method, span.kind, *end_ns) = (instance, method, traits.kind, traits.has_end.then_some(0));
        (span.status, span.error, span.opaque) = (traits.status, traits.error, traits.opaque);
        (span.facts.protocol, span.facts.exchange) =
            (traits.protocol.map(Protocol::from), traits.exchange.map(Exchange::from));
        (span.local.port, span.peer.port) = (traits.server_port, traits.server_port);
        (&self.0, index)
    }
}

/// What was read of a part's timings.
#[derive(Default)]
pub(crate) struct Found {
    /// Each with its places in `timings`.
    pub sorts: Vec<(StoredSort, Range<usize>)>,
    pub timings: Vec<StoredTiming>,
    pub buckets: Vec<(u16, u32)>,
}

impl Directory {
    /// The services' numbers, or the number of this one if the part has it.
    pub fn services(&self, only: Option<&str>) -> Range<usize> {
        let count = self.services.count().min(self.ends.len());
        let is = |name, number: usize| self.services.text(number as u32).is_ok_and(|text| text == name);
        only.map_or(0..count, |name| (0..count).find(|&it| is(name, it)).map_or(0..0, |it| it..it + 1))
    }

    /// Where the timings of these services lie among those of all.
    pub fn extent(&self, services: &Range<usize>) -> Range<usize> {
        if services.is_empty() {
            0..0
        } else {
            run(&self.ends, services.start).start..self.ends[services.end - 1] as usize
        }
    }

    /// `bytes` are those of the services' [extent](Self::extent).
    pub fn read(
        &self,
        services: Range<usize>,
        bytes: &[u8],
        only_roots: bool,
        mut is_wanted: impl FnMut(&StoredSort) -> bool,
    ) -> Result<Found, Corrupt> {
        let (mut found, first) = (Found::default(), self.extent(&services).start);
        for service in services {
            let Range { start, end } = run(&self.ends, service);
            let mut rest =
                bytes.get(start.wrapping_sub(first)..end.wrapping_sub(first)).ok_or(Corrupt::BAD_REFERENCE)?;
            let mut instance = None;
            while !rest.is_empty() {
                let record: Record;
                (record, rest) = postcard::take_from_bytes(rest).map_err(Corrupt::new)?;
                let traits = *self.traits.get(record.traits as usize).ok_or(Corrupt::BAD_REFERENCE)?;
                if only_roots && !traits.is_root {
                    continue;
                }
                let name = self.services.get(service as u32)?;
                let (instance, method) =
                    (*instance.get_or_insert_with(|| stand_in(name)), self.methods.get(record.method)?);
                let sort = StoredSort { instance, method, traits };
                if is_wanted(&sort) {
                    let (mut values, first) = (self.codes.unpack(record.bytes), found.timings.len());
                    for _ in 0..values.get(Field::Timings as u32) {
                        found.timings.push(self.timing(&mut values, &mut found.buckets)?);
                    }
                    found.sorts.push((sort, first..found.timings.len()));
                }
            }
        }
        Ok(found)
    }

    #[inline]
    fn timing(&self, values: &mut Unpacker, buckets: &mut Vec<(u16, u32)>) -> Result<StoredTiming, Corrupt> {
        let second = self.first_second.wrapping_add(values.get(Field::Second as u32));
        let count = Some(values.get(Field::Count as u32) as u32).filter(|&it| it > 0).ok_or(Corrupt::BAD_REFERENCE)?;
        let (min_ns, row) = (values.get(Field::MinNs as u32), values.get(Field::Row as u32) as u32);
        let start_ns = second.wrapping_mul(SECOND_NS).wrapping_add(values.get(Field::StartNs as u32));
        let max_ns = min_ns.wrapping_add(values.get(Field::SpreadNs.at(count)));
        let excess_ns = if count > 2 { values.get(Field::ExcessNs.at(count)) } else { 0 };
        let sum_ns = min_ns.wrapping_mul(i64::from(count - 1)).wrapping_add(max_ns).wrapping_add(excess_ns);
        let (first, mut bucket, mut inner) = (buckets.len(), Timing::bucket_of(min_ns), count.saturating_sub(2));
        buckets.extend([(bucket, 1), (Timing::bucket_of(max_ns), u32::from(count > 1))]);
        let (gaps, counts) = (Field::BucketGap.at(count), Field::BucketCount.at(count));
        while inner > 0 {
            bucket = bucket.wrapping_add(values.get(gaps) as u16);
            let spans = (values.get(counts) as u32).clamp(1, inner);
            buckets.push((bucket, spans));
            inner -= spans;
        }
        Ok(StoredTiming { count, sum_ns, min_ns, max_ns, row, start_ns, buckets: first..buckets.len() })
    }
}
