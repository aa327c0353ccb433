//! In a cluster a fragment stays at its home until a receipt covers it. Receipts name spans by host and ordinal.

use reqpath_records::{ClockAnchor, FormerClock, Linked, Name, Span};
use smallvec::SmallVec;

use crate::clocks::offset_by;
use crate::dense_map::DenseMap;
use crate::warm::{CHUNK, Depth, warm, warm_in_depth};

const PAGE_ORDINALS: u64 = u64::BITS as u64;

#[derive(Default)]
pub(crate) struct Kept(DenseMap<Name, OfHost>);

#[derive(Default)]
struct OfHost {
    /// In order. A host's ordinals lie close together, but for those of a few long requests.
    pages: Vec<Page>,
    /// Fragments whose heads have the ordinal of an earlier one that is kept, as where spans are not numbered.
    twins: Vec<(u64, u32)>,
    /// The offsets that dated them. The host's present clock may differ, after a step or a leap of cluster time.
    clocks: SmallVec<[FormerClock; 1]>,
}

/// The serial numbers of the fragments whose heads have some neighbouring ordinals.
struct Page {
    number: u64,
    /// A bit for each that has one.
    heads: u64,
    serials: Box<[u32; PAGE_ORDINALS as usize]>,
}

impl Kept {
    /// For [`add`](Self::add), at depths 0 to 2.
    #[inline(always)]
    pub fn warm(&self, host: Name, depth: Depth) {
        self.0.warm_through(host, depth).and_then(|it| it.pages.last()).into_iter().for_each(warm);
    }

    /// With the head's ordinal and the serial number of each of the step's fragments.
    pub fn add(&mut self, linked: &Linked, serials: &[(u64, u32)], offset_ns: i64) {
        let Some(until_ordinal) = serials.iter().map(|it| it.0).max().map(|last| last.saturating_add(1)) else {
            return;
        };
        let OfHost { pages, twins, clocks } = self.0.get_or_default(linked.progress.host);
        let mut place = pages.len();
        for &(ordinal, serial) in serials {
            let (number, bit) = (ordinal / PAGE_ORDINALS, ordinal % PAGE_ORDINALS);
            if pages.get(place).is_none_or(|page| page.number != number) {
                place = pages.binary_search_by_key(&number, |page| page.number).unwrap_or_else(|place| {
                    pages.insert(place, Page { number, heads: 0, serials: Box::new([0; _]) });
                    place
                });
            }
            match &mut pages[place] {
                page if page.heads >> bit & 1 == 1 => twins.push((ordinal, serial)),
                page => (page.heads, page.serials[bit as usize]) = (page.heads | 1 << bit, serial),
            }
        }
        match clocks.last_mut().filter(|last| last.offset_ns.abs_diff(offset_ns) < ClockAnchor::STEP_NS_MIN as u64) {
            Some(last) => *last = FormerClock { until_ordinal: last.until_ordinal.max(until_ordinal), offset_ns },
            None => {
                clocks.drain(..clocks.len().saturating_sub(FormerClock::KEPT_MAX));
                clocks.push(FormerClock { until_ordinal, offset_ns });
            }
        }
    }

    /// Takes out the serial numbers of the fragments whose heads have these ordinals. A host may be named many times.
    pub fn take(&mut self, sealed: &[&(Name, Vec<u64>)]) -> Vec<u32> {
        let mut by_place = Vec::with_capacity(sealed.len());
        for chunk in sealed.chunks(CHUNK) {
            warm_in_depth!([0, 1], chunk, |(host, _), depth| self.0.warm(*host, depth));
            by_place.extend(chunk.iter().filter_map(|(host, ordinals)| Some((self.0.place_of(*host)?, &ordinals[..]))));
        }
        by_place.sort_by_key(|&(place, _)| place);
        let (mut serials, mut taken) = (Vec::new(), Vec::new());
        for lists in by_place.chunk_by(|one, next| one.0 == next.0) {
            self.0.at(lists[0].0).take(lists.iter().map(|&(_, ordinals)| ordinals), &mut taken, &mut serials);
        }
        serials
    }

    /// Those that have any fragment.
    pub fn hosts(&self) -> impl Iterator<Item = Name> {
        self.0.iter().filter(|(_, it)| !it.pages.is_empty()).map(|(host, _)| host)
    }

    pub fn serials(&self) -> impl Iterator<Item = u32> {
        self.0.values().flat_map(|it| {
            it.pages.iter().flat_map(|page| page.serials_of(page.heads)).chain(it.twins.iter().map(|twin| twin.1))
        })
    }

    /// That of the step which had the fragment with this head.
    pub fn offset_ns(&self, head: &Span) -> Option<i64> {
        offset_by(&self.0.get(head.instance.host())?.clocks, head)
    }

    /// Gives back the room of hosts that have gone, or that had a backlog.
    pub fn sweep(&mut self) {
        self.0.retain(|_, OfHost { pages, .. }| {
            pages.shrink_to(4 * pages.len());
            !pages.is_empty()
        });
    }
}

impl Page {
    #[inline(always)]
    fn serials_of(&self, mut heads: u64) -> impl Iterator<Item = u32> {
        std::iter::from_fn(move || {
            let bit = std::num::NonZeroU64::new(heads)?.trailing_zeros();
            heads &= heads - 1;
            Some(self.serials[bit as usize])
        })
    }
}

impl OfHost {
    /// `taken` is room for a word for each page.
    fn take<'a>(&mut self, sealed: impl Iterator<Item = &'a [u64]>, taken: &mut Vec<u64>, serials: &mut Vec<u32>) {
        let OfHost { pages, twins, clocks } = self;
        let find = |number| pages.binary_search_by_key(&number, |page| page.number).ok();
        taken.clear();
        taken.resize(pages.len(), 0);
        for run in
            sealed.flat_map(|ordinals| ordinals.chunk_by(|one, next| one / PAGE_ORDINALS == next / PAGE_ORDINALS))
        {
            if let Some(place) = find(run[0] / PAGE_ORDINALS) {
                warm(&*pages[place].serials);
                taken[place] |= run.iter().fold(0, |bits, ordinal| bits | 1 << (ordinal % PAGE_ORDINALS));
            }
        }
        let is_taken = |ordinal: u64| {
            find(ordinal / PAGE_ORDINALS).is_some_and(|place| taken[place] >> (ordinal % PAGE_ORDINALS) & 1 == 1)
        };
        serials.extend(twins.extract_if(.., |twin| is_taken(twin.0)).map(|twin| twin.1));
        for (page, &bits) in pages.iter_mut().zip(&*taken) {
            serials.extend(page.serials_of(page.heads & bits));
            page.heads &= !bits;
        }
        pages.retain(|page| page.heads != 0);
        if pages.is_empty() {
            clocks.clear();
        }
    }
}
