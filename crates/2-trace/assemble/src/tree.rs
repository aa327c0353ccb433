//! All the fragments of one trace, as the bytes that were delivered to its root.

use reqpath_records::{Callee, Cause, SpanId, WorkerIds};

use crate::Clocks;
use crate::inbox::{Delivery, Home, worker_at};
use crate::warm::{warm, warm_in_depth, warm_room};
use crate::wire::{Dictionaries, Piece, ROOM, Text, partners_in};

const TREE_BYTES_TYPICAL: usize = 4 << 10;
const HEADER_BYTES: usize = 12;
const TAKEN: u32 = u32::MAX;

/// Where a sealed trace came from. It may be committed only while none of its sources is lost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Origin {
    pub(crate) root: Home,
    /// Which of its root's trees it was.
    pub(crate) round: u8,
    /// The workers that linked its spans.
    pub sources: WorkerIds,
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
    /// Each after its home and its length. The root's is first, and the rest are in any order. Once all have come there
    /// is room after them.
    pieces: Vec<u8>,
    piece_count: usize,
    /// The fingerprints of the homes claimed, less those delivered. A count would not do, since a callee can overtake
    /// its caller and make up for it.
    awaited: u64,
}

/// The pieces of some whole trees. Their spans stay encoded until they are read.
pub(crate) struct Pieces<'a> {
    /// Probed linearly. Each has a home, its tree's number plus one, and an index into `all` until that is taken.
    places: Vec<(Home, u32, u32)>,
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
            piece_count: 0,
            awaited,
        }
    }

    /// A large one is not kept, since a small tree might hold it for long.
    pub fn into_spare_buffer(mut self) -> Option<Vec<u8>> {
        self.pieces.clear();
        Some(self.pieces).filter(|buffer| buffer.capacity() <= TREE_BYTES_TYPICAL)
    }

    pub fn abandon(&mut self) {
        (self.is_abandoned, self.spans, self.piece_count, self.pieces) = (true, 0, 0, Vec::new());
    }

    pub fn origin(&self) -> Origin {
        let sources = self.pieces().map(|(home, ..)| worker_at(home.place)).collect();
        Origin { root: self.root, round: self.round, sources }
    }

    /// Every piece but the root's was claimed by another, so this covers those that have come and those that have not.
    pub fn claims_any(&self, is_lost: impl Fn(Home) -> bool) -> bool {
        self.pieces().flat_map(|(_, piece, _)| partners_in(piece)).any(is_lost)
    }

    /// Each piece's home, its bytes, and those together with all that follow.
    #[inline(always)]
    fn pieces(&self) -> impl Iterator<Item = (Home, &[u8], Text<'_>)> {
        let mut rest = &self.pieces[..];
        (0..self.piece_count).map(
            #[inline(always)]
            move |_| {
                let (header, onward) = rest.split_first_chunk::<HEADER_BYTES>().expect("it was written here");
                let [place, serial, length]: [u32; 3] = bytemuck::cast(*header);
                let piece;
                (piece, rest) = onward.split_at(length as usize);
                (Home { place, serial }, piece, Text(onward))
            },
        )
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
        let header = [delivery.home.place, delivery.home.serial, delivery.piece.len() as u32];
        self.pieces.extend_from_slice(&bytemuck::cast::<_, [u8; HEADER_BYTES]>(header));
        self.pieces.extend_from_slice(delivery.piece);
        self.piece_count += 1;
        if self.is_whole() {
            self.pieces.resize(self.pieces.len() + ROOM, 0);
        }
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
    pub fn open(trees: &'a [PackedTree], dictionaries: &'a Dictionaries, clocks: &Clocks) -> Self {
        let count: usize = trees.iter().map(|tree| tree.piece_count).sum();
        let mut places = vec![(Home { place: 0, serial: 0 }, 0, TAKEN); (2 * count).next_power_of_two()];
        let mut all = Vec::with_capacity(count + 1);
        for (number, tree) in (1..).zip(trees) {
            for (home, _, text) in tree.pieces() {
                let (index, place) = (all.len() as u32, Self::place(&mut places, number, home));
                // A fragment that is claimed twice answers once with an empty piece, which may come first or second.
                if !all.push_mut(Piece::open(text, dictionaries.at(home.place))).is_empty() || place.1 == 0 {
                    *place = (home, number, index);
                }
            }
        }
        warm_in_depth!([0, 1], all.iter().filter_map(Piece::host), |host, depth| clocks.warm_offset(host, depth));
        Pieces { places, all }
    }

    /// That of the piece, or else a free one.
    #[inline(always)]
    fn place(places: &mut [(Home, u32, u32)], number: u32, home: Home) -> &mut (Home, u32, u32) {
        let (mask, mut at) = (places.len() - 1, home.fingerprint() as usize);
        while places[at & mask].1 != 0 && (places[at & mask].0, places[at & mask].1) != (home, number) {
            at = at.wrapping_add(1);
        }
        &mut places[at & mask]
    }

    /// Gives each piece's index at most once.
    #[inline(always)]
    pub fn take(&mut self, tree: u32, home: Home) -> Option<usize> {
        let index = std::mem::replace(&mut Self::place(&mut self.places, tree + 1, home).2, TAKEN);
        (index != TAKEN).then_some(index as usize)
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Instance, Kind, Span};

    use super::*;
    use crate::arena::Marks;
    use crate::wire::{Encoder, PieceParts, Sheet, read_delivery};

    #[test]
    fn a_fragment_that_is_claimed_twice_gives_its_spans_whichever_answer_comes_first() {
        let (home, mut dictionaries) = (Home { place: 0, serial: 1 }, Dictionaries::default());
        let (mut encoder, mut core) = (Encoder::default(), Sheet::default());
        encoder.write_core(
            &Span::new(SpanId(1), Instance::named("a", "a", "a"), Kind::Server, "GET".into(), 0),
            &mut core,
        );
        dictionaries.of_worker(worker_at(0), 1)[0].extend(encoder.news_for(worker_at(0)), &mut Default::default());
        for answers in [[Marks::empty(), Marks::HAS_REQUEST], [Marks::HAS_REQUEST, Marks::empty()]] {
            let mut tree = PackedTree::new(Home { place: 0, serial: 0 }, 0, None, Vec::new());
            for marks in answers {
                let spans = if marks.is_empty() { &[][..] } else { core.content() };
                let mut out = Sheet::default();
                PieceParts { home, marks, gaps: &[], answers: &[], spans }.write(&mut out);
                tree.add(&read_delivery(0, &mut out.text(0)));
            }
            tree.pieces.extend([0; ROOM]);
            let trees = [tree];
            let mut pieces = Pieces::open(&trees, &dictionaries, &Clocks::default());
            let index = pieces.take(0, home).unwrap();
            assert!(!pieces.all[index].is_empty());
        }
    }
}
