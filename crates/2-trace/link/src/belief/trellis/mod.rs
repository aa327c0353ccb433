//! In high ambiguity, weighs nearly every path of the requests that make their calls one at a time.
//!
//! A beam loses the true path of a loop within a few steps. But where the lag tells nothing, a gap's density depends
//! only on its time, and is the same for every request. The `web` holds those densities once. A request's sums, along its
//! method's `chain`, are then a few multiplications for each call, and it can afford them again as prices settle.

mod bridge;
mod chain;
mod crowd;
mod gap;
mod sheet;
mod strand;
mod trace;
mod web;

use std::cmp::Reverse;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use super::Belief;
use super::board::{Board, Reuse};
use super::effort::{Effort, Scope};
use super::lattice::{BID_MAX, Sums};
use super::track::Track;
use crate::model::{Method, Model};
use bridge::Bridge;
use chain::Chain;
use gap::Rows;
use trace::{Traced, Tracer};
use web::Web;

/// Each chain costs a pass over all calls, which pays only for the busiest methods.
const CHAINS_MAX: usize = 8;
const CHAINED_REQUESTS_MIN: usize = 50;
/// The longest chain's layers times the longest strand's calls. Each takes 16 bytes.
const LAYERED_CALLS_MAX: usize = 2_000_000;
/// An older open request needs a path of its own, since its first calls will soon be decided.
const CROWD_AGE_NS_MAX: i64 = 8 * SECOND_NS;
/// Where work is short, a crowd is cut to no less than this age, and reactions to no less than this share of their reach.
const CROWD_AGE_NS_MIN: f32 = 7e8;
const STRETCH_MIN: f32 = 0.45;
/// A request in this much doubt is searched again after this long.
const AGAIN_DOUBT_MIN: f32 = 0.3;
const AGAIN_AFTER_NS: i64 = 375 * MILLISECOND_NS;
/// Such searches stop at this share of the allowance, since the beam and the bidding are still to come.
const AGAIN_ALLOWANCE_SHARE: f32 = 0.7;
/// The faintest arc kept, as a multiple of the search's cutoff.
const BELIEF_MIN_FACTOR: f32 = 2.0;

/// Several megabytes, kept from round to round while high ambiguity lasts.
#[derive(Default)]
pub struct Buffers {
    rows: Rows,
    bridge: Bridge,
    tracer: Tracer,
}

struct Trellis<'a> {
    web: Web<'a>,
    chains: Vec<Chain>,
    bridge: &'a mut Bridge,
    tracer: &'a mut Tracer,
    effort: &'a Effort,
}

impl Belief {
    /// Call it before a round's other searches, which pass over the requests that it takes.
    pub(super) fn search_chains(&mut self) {
        let Belief { model, board, tracks, sums, effort, trellis: buffers, .. } = self;
        if !board.ambiguity.is_thick && !board.has_crowds {
            return;
        }
        tracks.iter_mut().filter(|track| track.closed_searches == 0).for_each(|track| track.chained_ns = None);
        let is_wanted = board.ambiguity.is_thick && model.spells.often_doubts_lag() && !board.clock.is_coarse();
        let reuse = std::mem::take(&mut board.reuse);
        match is_wanted.then(|| Trellis::new(tracks, model, &reuse, board, effort, buffers)).flatten() {
            Some(mut trellis) => trellis.run(tracks, board, sums),
            None => {
                board.bid_for_crowds(&[]);
                *buffers = Buffers::default();
            }
        }
        board.reuse = reuse;
    }
}

impl Board {
    /// Replaces the bids of all crowds, given their belief in each slot.
    fn bid_for_crowds(&mut self, beliefs: &[f32]) {
        self.has_crowds = !beliefs.is_empty();
        for &(_, call) in &self.offers {
            let event = &mut self.events[call as usize];
            let bid = beliefs.get(call as usize).map_or(0.0, |belief| belief * event.rivals(0.0));
            event.set_crowd_bid(bid.min(BID_MAX * self.lanes[usize::from(event.class.0)].rate_per_ns));
        }
        self.work += self.offers.len() as u64 / 2;
    }
}

fn busiest_methods(tracks: &[Track], model: &Model) -> impl Iterator<Item = Method> {
    let mut counts: Vec<(Method, usize)> = (0..).zip(&model.methods.entries).map(|(it, _)| (Method(it), 0)).collect();
    tracks.iter().for_each(|track| counts[usize::from(track.method.0)].1 += 1);
    counts.retain(|&(method, count)| count >= CHAINED_REQUESTS_MIN && !model.is_new(method));
    counts.sort_by_key(|&(_, count)| Reverse(count));
    counts.into_iter().map(|(method, _)| method).take(CHAINS_MAX)
}

impl<'a> Trellis<'a> {
    fn new(
        tracks: &[Track],
        model: &'a Model,
        reuse: &'a Reuse,
        board: &Board,
        effort: &'a Effort,
        Buffers { rows, bridge, tracer }: &'a mut Buffers,
    ) -> Option<Self> {
        let mut web = Web::new(model, reuse, board, rows, effort.scale().powi(2).max(STRETCH_MIN));
        let chain_of = |method| Chain::new(method, &mut web, board);
        let chains: Vec<_> = busiest_methods(tracks, model).filter_map(chain_of).collect();
        let layers = chains.iter().map(|chain| chain.layers.len()).max()?;
        let calls = web.strands.iter().map(|strand| strand.len()).max()?;
        (layers * calls <= LAYERED_CALLS_MAX).then(|| bridge.resize(layers, calls))?;
        Some(Trellis { web, chains, bridge, tracer, effort })
    }

    fn run(&mut self, tracks: &mut [Track], board: &mut Board, sums: &mut Sums) {
        let now_ns = board.watermark_ns;
        for track in tracks.iter_mut() {
            let request = &board[track.request];
            if request.is_open() && now_ns - request.start_ns < CROWD_AGE_NS_MAX && self.chain_of(track).is_some() {
                track.lattice.withdraw(board);
                (track.chained_ns, track.searched_ns) = (Some(now_ns), None);
            }
        }
        self.web.reprice_all(board);
        self.follow_crowds(tracks, board);
        for track in tracks.iter_mut().filter(|track| track.closed_searches == 0) {
            if !board[track.request].is_open() && !self.effort.is_exhausted(board.work) {
                self.search(track, board, sums);
            }
        }
        self.search_again(tracks, board, sums);
    }

    /// Those that will soon leave go first, unless they were searched lately.
    fn search_again(&mut self, tracks: &mut [Track], board: &mut Board, sums: &mut Sums) {
        let stale_ns = |track: &Track| track.chained_ns.map_or(0, |chained_ns| board.watermark_ns - chained_ns);
        let is_doubtful = |track: &Track| track.lattice.doubt > AGAIN_DOUBT_MIN || track.lattice.is_lost();
        let mut due: Vec<_> =
            tracks.iter_mut().filter(|track| stale_ns(track) > AGAIN_AFTER_NS && is_doubtful(track)).collect();
        let waited_ns = |track: &Track| board.watermark_ns - board[track.request].end_ns;
        due.sort_by_key(|track| Reverse(i128::from(waited_ns(track)) * i128::from(stale_ns(track))));
        let needed_work = board.work;
        for track in due {
            if self.effort.has_spare((board.work as f32 / AGAIN_ALLOWANCE_SHARE) as u64) {
                self.search(track, board, sums);
            }
        }
        board.spare_work += board.work - needed_work;
    }

    fn chain_of(&self, track: &Track) -> Option<usize> {
        self.chains.iter().position(|chain| chain.method == track.method).filter(|_| track.root.is_at_start())
    }

    /// A request for which its chain has no path is left to the beam.
    fn search(&mut self, track: &mut Track, board: &mut Board, sums: &mut Sums) {
        let Some(chain) = self.chain_of(track).map(|place| &self.chains[place]) else { return };
        let held: Vec<_> = track.lattice.call_claims().iter().map(|claim| claim.call).collect();
        track.lattice.withdraw(board);
        held.into_iter().for_each(|call| self.web.reprice(call, board));
        let cutoff = self.effort.breadth(Scope::Ambiguous, board.work).cutoff as f32;
        self.bridge.build(&board[track.request], chain, &mut self.web, cutoff);
        let (request, bridge, belief_min) = (track.request, &*self.bridge, BELIEF_MIN_FACTOR * cutoff);
        let traced = Traced { request, has_failed: board[request].failed, chain, bridge, belief_min };
        let has_path = self.tracer.trace(traced, &mut self.web, &mut track.lattice, board);
        board.work += self.web.take_work();
        if !has_path {
            track.lattice.leave(board);
            (track.chained_ns, track.closed_searches) = (None, 0);
            return;
        }
        track.lattice.begin_bidding(board, sums, request, self.web.model);
        track.lattice.call_claims().iter().for_each(|claim| self.web.reprice(claim.call, board));
        if track.closed_searches == 0 {
            track.note_search(true, board.watermark_ns);
        }
        (track.chained_ns, track.is_truncated) = (Some(board.watermark_ns), false);
    }

    /// The requests of a crowd that cannot bid count as lost, so that the reserves allow for their calls.
    fn follow_crowds(&mut self, tracks: &mut [Track], board: &mut Board) {
        // A crowd costs in proportion to the age of its oldest, so those are the first to go where work is short.
        let age_ns = (CROWD_AGE_NS_MAX as f32 * self.effort.scale().powi(3)).max(CROWD_AGE_NS_MIN);
        let (from_ns, mut beliefs) = (board.watermark_ns - age_ns as i64, vec![0.0; board.events.len()]);
        for chain in &self.chains {
            let is_member = |track: &&mut Track| {
                track.method == chain.method && track.chained_ns.is_some() && board[track.request].is_open()
            };
            let members: Vec<_> = tracks.iter_mut().filter(is_member).collect();
            let arrivals_ns = members.iter().map(|track| board[track.request].start_ns);
            let arrivals_ns: Vec<i64> = arrivals_ns.filter(|&start_ns| start_ns > from_ns).collect();
            let has_bid = self.effort.can_afford(board.work)
                && self.bridge.follow_crowd(&arrivals_ns, board.watermark_ns, chain, &mut self.web, &mut beliefs);
            members.into_iter().for_each(|track| track.lattice.lost = f32::from(!has_bid));
            board.work += self.web.take_work();
        }
        board.bid_for_crowds(&beliefs);
        self.web.reprice_all(board);
    }
}
