//! All the fragments of one trace, as the bytes that were delivered to its root.

use bytes::Buf;
use reqpath_records::{Callee, Cause, Seats, SpanId};
use rustc_hash::FxHashMap;

use crate::Clocks;
use crate::mail::{Delivery, Home, seat_at};
use crate::warm::{warm, warm_in_depth, warm_room};
use crate::wire::{Glossaries, Piece, partners_in};

const TREE_BYTES_TYPICAL: usize = 2 << 10;

/// Where a sealed trace came from. It may be committed only while none of its sources is lost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Origin {
    pub(crate) root: Home,
    /// Which of its root's trees it was.
    pub(crate) round: u8,
    /// The seats that linked its spans.
    pub sources: Seats,
}

pub(crate) struct PackedTree {
    pub root: Home,
    pub round: u8,
    /// It keeps its slot while fragments may still be sent to it, and takes none of them.
    pub is_abandoned: bool,
    pub cause: Option<Cause>,
    /// Of the calls that stay apart from theirs.
    pub callees: Vec<(SpanId, Callee)>,
    pub spans: usize,
    /// Each after its home and its length. The root's is first, and the rest are in any order.
    pieces: Vec<u8>,
    /// The fingerprints of the homes claimed, less those delivered. A count would not do, since a callee can overtake
    /// its caller and make up for it.
    awaited: u64,
}

/// The pieces of some whole trees. Their spans stay encoded until they are read.
pub(crate) struct Pieces<'a> {
    /// By tree and home: indexes into `all`, until they are taken.
    places: FxHashMap<(u32, u64), Option<u32>>,
    pub all: Vec<Piece<'a>>,
}

impl PackedTree {
    pub fn new(root: Home, round: u8, cause: Option<Cause>, empty_buffer: Vec<u8>) -> Self {
        let awaited = root.fingerprint();
        PackedTree {
            root,
            round,
            is_abandoned: false,
            cause,
            callees: Vec::new(),
            spans: 0,
            pieces: empty_buffer,
            awaited,
        }
    }

    /// A large one is not kept, since a small tree might hold it for long.
    pub fn into_spare_buffer(mut self) -> Option<Vec<u8>> {
        self.pieces.clear();
        Some(self.pieces).filter(|buffer| buffer.capacity() <= TREE_BYTES_TYPICAL)
    }

    pub fn abandon(&mut self) {
        (self.is_abandoned, self.spans, self.pieces) = (true, 0, Vec::new());
    }

    pub fn origin(&self) -> Origin {
        let sources = self.pieces().map(|(home, ..)| seat_at((home >> 32) as u32)).collect();
        Origin { root: self.root, round: self.round, sources }
    }

    /// Every piece but the root's was claimed by another, so this covers those that have come and those that have not.
    pub fn claims_any(&self, is_lost: impl Fn(Home) -> bool) -> bool {
        let callees = |(_, piece, _)| partners_in(piece).expect("its message's checksum was right");
        self.pieces().flat_map(callees).any(is_lost)
    }

    /// Each piece's home, its bytes, and those together with all that follow.
    fn pieces(&self) -> impl Iterator<Item = (u64, &[u8], &[u8])> {
        let mut rest = &self.pieces[..];
        std::iter::from_fn(move || {
            let (home, length) = (rest.try_get_u64_le().ok()?, rest.get_u32_le() as usize);
            let all = rest;
            Some((home, rest.split_off(..length)?, all))
        })
    }

    /// Where the next piece will go.
    pub fn warm_end(&self) {
        warm_room(&self.pieces);
    }

    #[inline]
    pub fn add(&mut self, delivery: &Delivery) {
        self.awaited = self.awaited.wrapping_add(delivery.balance);
        self.spans += delivery.span_count;
        if self.pieces.is_empty() && !self.is_whole() {
            self.pieces.reserve(TREE_BYTES_TYPICAL);
        }
        self.pieces.extend_from_slice(&delivery.home.number().to_le_bytes());
        self.pieces.extend_from_slice(&(delivery.piece.len() as u32).to_le_bytes());
        self.pieces.extend_from_slice(delivery.piece);
    }

    pub fn warm(&self) {
        warm(&self.pieces[..]);
    }

    pub fn is_whole(&self) -> bool {
        self.awaited == 0
    }
}

impl<'a> Pieces<'a> {
    /// Also warms their sites and their hosts' clocks, which laying out would wait for one at a time.
    pub fn open(trees: &'a [PackedTree], glossaries: &'a Glossaries, clocks: &Clocks) -> Self {
        let capacity = trees.iter().map(|tree| tree.spans / 2 + 2).sum();
        let mut places = FxHashMap::with_capacity_and_hasher(capacity, Default::default());
        let mut all = Vec::with_capacity(capacity);
        for (number, tree) in (0..).zip(trees) {
            for (home, _, onward) in tree.pieces() {
                let index = Some(all.len() as u32);
                let piece =
                    Piece::open(onward, glossaries.at((home >> 32) as u32)).expect("its message's checksum was right");
                // A fragment that is claimed twice answers once with an empty piece, which may come first or second.
                let place = places.entry((number, home)).or_insert(index);
                if !all.push_mut(piece).is_empty() {
                    *place = index;
                }
            }
        }
        warm_in_depth!([0, 1], all.iter().filter_map(Piece::host), |host, depth| clocks.warm_offset(host, depth));
        Pieces { places, all }
    }

    /// Gives each piece's index at most once.
    #[inline]
    pub fn take(&mut self, tree: u32, home: Home) -> Option<usize> {
        self.places.get_mut(&(tree, home.number()))?.take().map(|index| index as usize)
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::wire::{Reader, Writer};
    use reqpath_records::{Instance, Kind, Span};

    use super::*;
    use crate::shelf::Marks;
    use crate::wire::{Encoder, PieceParts, read_delivery};

    #[test]
    fn a_fragment_that_is_claimed_twice_gives_its_spans_whichever_answer_comes_first() {
        let (home, mut glossaries) = (Home { place: 0, serial: 1 }, Glossaries::default());
        let (mut encoder, mut core) = (Encoder::default(), Writer::default());
        encoder.write_core(
            &Span::new(SpanId(1), Instance::named("a", "a", "a"), Kind::Server, "GET".into(), 0),
            &mut core,
        );
        glossaries.of_seat(seat_at(0), 1)[0].extend(encoder.news_for(seat_at(0)), &mut Default::default());
        for answers in [[Marks::empty(), Marks::HAS_REQUEST], [Marks::HAS_REQUEST, Marks::empty()]] {
            let mut tree = PackedTree::new(Home { place: 0, serial: 0 }, 0, None, Vec::new());
            for marks in answers {
                let spans = if marks.is_empty() { &[][..] } else { &core.0 };
                let mut out = Writer::default();
                PieceParts { home, marks, gaps: &[], answers: &[], spans }.write(&mut out);
                tree.add(&read_delivery(0, &mut Reader(&out.0)).unwrap());
            }
            let trees = [tree];
            let mut pieces = Pieces::open(&trees, &glossaries, &Clocks::default());
            let index = pieces.take(0, home).unwrap();
            assert!(!pieces.all[index].is_empty());
        }
    }
}
