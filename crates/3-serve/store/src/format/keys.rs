//! From the hash of an id or a message to where it is: a segment's rows, or a run's segments.
//!
//! Nearly every key has one place, so a list for each, as the inverted index has, would cost four times as much. A page
//! holds only the leading bits of its keys. The traces have them whole, and are checked.

use std::convert::Infallible;
use std::ops::{Range, RangeInclusive};

use reqpath_records::{Facts, Fingerprint, Form, SpanId, Trace};

use super::Corrupt;
use super::packing::{Codes, Packer};

/// A page takes about 10 µs to read.
const PAGE_ENTRIES: usize = 1024;
const STEP: u32 = 0;
const PLACE: u32 = 1;

/// Six hours of the peak have about one stranger for each.
pub(crate) type Prefix = u32;
pub(crate) type Prefixes = RangeInclusive<Prefix>;

pub(crate) fn prefix_of(key: Fingerprint) -> Prefix {
    (key.bits() >> 16) as Prefix
}

/// Sorted.
pub(crate) fn prefixes_of(keys: &[Fingerprint]) -> Vec<Prefix> {
    super::draft::sorted(keys.iter().copied().map(prefix_of))
}

/// With repeats.
pub(crate) fn keys_of(trace: &Trace) -> impl Iterator<Item = Fingerprint> {
    trace.spans.iter().flat_map(|placed| keys_in(&placed.span.facts))
}

fn keys_in(facts: &Facts) -> impl Iterator<Item = Fingerprint> + use<> {
    facts.ids.iter().chain(facts.message_key)
}

/// Where the keys lie among the numbers of a span that has this form. Their tags are neighbours.
pub(crate) fn places_of_keys(form: &Form) -> Range<usize> {
    let (mut facts, mut places) = (Facts::default(), 0..);
    let Ok(()) = form.fill(&mut facts, SpanId(0), |_| Ok::<_, Infallible>(places.next().unwrap_or_default()));
    let first = keys_in(&facts).map(|place| place.bits() as usize).min().unwrap_or_default();
    first..first + keys_in(&facts).count()
}

/// Whether a page can hold one of these sorted prefixes.
pub(crate) fn may_hold(page: &Prefixes, wanted: &[Prefix]) -> bool {
    wanted.get(wanted.partition_point(|prefix| prefix < page.start())).is_some_and(|prefix| prefix <= page.end())
}

/// Each prefix above its place, so that they sort as numbers.
#[derive(Default)]
pub(crate) struct KeyList(Vec<u64>);

impl KeyList {
    #[inline]
    pub fn add(&mut self, prefix: Prefix, place: u32) {
        let entry = u64::from(prefix) << 32 | u64::from(place);
        // An id that is passed on is in every span of its trace.
        if !self.0.iter().rev().take(4).any(|&recent| recent == entry) {
            self.0.push(entry);
        }
    }

    pub fn encode(mut self) -> Vec<(Prefixes, Vec<u8>)> {
        self.0.sort_unstable();
        self.0.dedup();
        let page = |entries: &[u64]| {
            let (mut packer, first) = (Packer::with_capacity(2 * entries.len()), (entries[0] >> 32) as Prefix);
            let last = entries.iter().fold(first, |previous, &entry| {
                let prefix = (entry >> 32) as Prefix;
                packer.put(STEP, prefix - previous);
                packer.put(PLACE, entry as u32);
                prefix
            });
            packer.mark();
            let packed = packer.finish();
            let head = postcard::to_stdvec(&(first, entries.len(), packed.codes)).expect("codes serialize");
            (first..=last, [head, packed.bytes].concat())
        };
        self.0.chunks(PAGE_ENTRIES).map(page).collect()
    }
}

pub(crate) fn for_each_key(page: &[u8], mut visit: impl FnMut(Prefix, u32)) -> Result<(), Corrupt> {
    let ((mut prefix, count, codes), bytes) =
        postcard::take_from_bytes::<(Prefix, usize, Codes)>(page).map_err(Corrupt::new)?;
    let mut values = codes.unpack(bytes);
    for _ in 0..count.min(PAGE_ENTRIES) {
        prefix = prefix.wrapping_add(values.get(STEP) as Prefix);
        visit(prefix, values.get(PLACE) as u32);
    }
    Ok(())
}

/// The places of these sorted prefixes.
pub(crate) fn find(page: &[u8], wanted: &[Prefix], mut visit: impl FnMut(u32)) -> Result<(), Corrupt> {
    for_each_key(page, |prefix, place| wanted.binary_search(&prefix).into_iter().for_each(|_| visit(place)))
}
