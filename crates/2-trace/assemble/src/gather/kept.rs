//! In a cluster a fragment stays at its home until a receipt covers it. Receipts name spans by host and ordinal.

use reqpath_records::{ClockAnchor, FormerClock, Linked, Name, Span};
use smallvec::SmallVec;

use crate::dense_map::DenseMap;
use crate::warm::{CHUNK, Depth, warm, warm_first, warm_in_depth};

const ORDINALS_PER_KEPT: u64 = 64;
/// The processor fetches the rest of a longer list by itself.
const WARMED_ITEMS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Kept(DenseMap<Name, OfHost>);

#[derive(Default)]
struct OfHost {
    /// Their heads' ordinals, and their serial numbers.
    fragments: Vec<(u64, u32)>,
    /// The offsets that dated them. The host's present clock may differ, after a step or a leap of cluster time.
    clocks: SmallVec<[FormerClock; 1]>,
}

impl Kept {
    /// For [`add`](Self::add), at depths 0 to 2.
    #[inline(always)]
    pub fn warm(&self, host: Name, depth: Depth) {
        self.0.warm_through(host, depth).and_then(|it| it.fragments.last()).into_iter().for_each(warm);
    }

    /// With a serial number for each of the step's fragments.
    pub fn add(&mut self, linked: &Linked, serials: &[u32], offset_ns: i64) {
        let ordinals = || linked.fragments.iter().map(|fragment| fragment.head().ordinal);
        let Some(until_ordinal) = ordinals().max().map(|last| last.saturating_add(1)) else { return };
        let OfHost { fragments, clocks } = self.0.get_or_default(linked.progress.host);
        fragments.extend(ordinals().zip(serials.iter().copied()));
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
        by_place.sort_unstable_by_key(|&(place, _)| place);
        let (mut serials, mut set) = (Vec::new(), OrdinalSet::default());
        for chunk in Vec::from_iter(by_place.chunk_by(|one, next| one.0 == next.0)).chunks(CHUNK) {
            for &(place, ordinals) in chunk.iter().copied().flatten() {
                warm_first(&self.0.at(place).fragments, WARMED_ITEMS_MAX);
                warm_first(ordinals, WARMED_ITEMS_MAX);
            }
            for lists in chunk {
                let of_host = self.0.at(lists[0].0);
                set.fill(&of_host.fragments, lists.iter().flat_map(|&(_, ordinals)| ordinals).copied());
                of_host.take(&set, &mut serials);
            }
        }
        serials
    }

    /// Those that have any fragment.
    pub fn hosts(&self) -> impl Iterator<Item = Name> {
        self.0.iter().filter(|(_, it)| !it.fragments.is_empty()).map(|(host, _)| host)
    }

    pub fn serials(&self) -> impl Iterator<Item = u32> {
        self.0.values().flat_map(|it| &it.fragments).map(|&(_, serial)| serial)
    }

    /// The one that dated the fragment with this head.
    pub fn offset_ns(&self, head: &Span) -> Option<i64> {
        let mut clocks = self.0.get(head.instance.host())?.clocks.iter();
        clocks.find(|clock| head.ordinal < clock.until_ordinal).map(|clock| clock.offset_ns)
    }

    /// Gives back the room of hosts that have gone, or that had a backlog.
    pub fn sweep(&mut self) {
        self.0.retain(|_, OfHost { fragments, .. }| {
            fragments.shrink_to(4 * fragments.len());
            !fragments.is_empty()
        });
    }
}

impl OfHost {
    fn take(&mut self, sealed: &OrdinalSet, serials: &mut Vec<u32>) {
        let (kept, mut counts) = (&mut self.fragments, [0, serials.len()]);
        serials.resize(serials.len() + kept.len(), 0);
        // Which are sealed cannot be predicted, so each is written to both lists, and one of them grows.
        for index in 0..kept.len() {
            let (ordinal, serial) = kept[index];
            let is_sealed = sealed.contains(ordinal);
            (kept[counts[0]], serials[counts[1]]) = ((ordinal, serial), serial);
            counts = [counts[0] + usize::from(!is_sealed), counts[1] + usize::from(is_sealed)];
        }
        kept.truncate(counts[0]);
        serials.truncate(counts[1]);
        if kept.is_empty() {
            self.clocks.clear();
        }
    }
}

/// Ordinals lie close together, but for those of a few long requests.
#[derive(Default)]
struct OrdinalSet {
    first: u64,
    /// A bit for each from `first` on.
    near: Vec<u64>,
    far: Vec<u64>,
}

impl OrdinalSet {
    /// It can then be asked about the ordinals of these fragments.
    fn fill(&mut self, kept: &[(u64, u32)], ordinals: impl Iterator<Item = u64>) {
        let (OrdinalSet { first, near, far }, reach) = (self, ORDINALS_PER_KEPT * kept.len() as u64);
        *first = kept.iter().map(|it| it.0).max().unwrap_or(0).saturating_sub(reach);
        near.clear();
        near.resize(reach as usize / 64 + 1, 0);
        far.clear();
        for ordinal in ordinals {
            match ordinal.checked_sub(*first).and_then(|at| Some((near.get_mut((at / 64) as usize)?, at % 64))) {
                Some((word, bit)) => *word |= 1 << bit,
                None => far.push(ordinal),
            }
        }
        far.sort_unstable();
    }

    #[inline]
    fn contains(&self, ordinal: u64) -> bool {
        match ordinal.checked_sub(self.first) {
            Some(at) => self.near[(at / 64) as usize] >> (at % 64) & 1 == 1,
            None => self.far.binary_search(&ordinal).is_ok(),
        }
    }
}
