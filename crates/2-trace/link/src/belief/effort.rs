//! Keeps the work bounded, by searching less widely when an instance has spent its allowance.
//!
//! Even the narrowest searches can cost several cores, so there is also a ceiling, at which all searching and bidding stop.

use crate::horizon::Horizon;
use crate::share::Share;

/// How widely to search.
#[derive(Clone, Copy)]
pub struct Breadth {
    pub beam: usize,
    /// Paths lighter than this share of the best at their depth are dropped.
    pub cutoff: f64,
    /// Fainter arcs are left out of the lattice.
    pub belief_min: f64,
    /// How far to look for a step's call, as a multiple of its longest usual gap.
    pub stretch: f32,
    /// The same for a step that waits, whose candidates are many.
    pub wait_stretch: f32,
    /// How many calls to try for a step: in general, and where the process is known to have stalled.
    pub near_max: usize,
    pub offers_max: usize,
    /// How many strays to try for an unusual step, and how many other calls.
    pub strays_max: usize,
    pub novel_max: usize,
    /// The least probability of a step never seen before.
    pub novelty: f32,
    pub seeks_asides: bool,
    /// The least likelihood of a move, as a share of a typical one's.
    pub likelihood_share_min: f32,
}

impl Breadth {
    /// Drops paths this many times heavier.
    pub fn coarser(self, factor: f64) -> Self {
        let coarse = |share: f64| (share * factor).min(SHARE_DROPPED_MAX).max(share);
        Breadth { cutoff: coarse(self.cutoff), belief_min: coarse(self.belief_min), ..self }
    }
}

/// The searches that a request gets, each for a request that the one before left unexplained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Usual steps, taken promptly. It stands only if it finds such a path; if not, it does not count as a search.
    Quick,
    /// Usual steps at usual times.
    Narrow,
    /// The same, trying more calls and keeping more paths, where few requests get a second search.
    Ambiguous,
    /// The same, wider still, once its rivals have bid.
    Review,
    /// Also calls that are not awaited, of classes that nothing explains yet.
    Asides,
    /// Also long stalls, and rare steps to calls that nobody else explains.
    Wide,
    /// The same, keeping many more paths.
    Deep,
    /// Those two in a quick process whose plans are known: looking as far as a pause may last.
    Far,
    FarAndDeep,
    /// Also steps never seen, to any call: for a request that is explained but lies beside a stray, and for others.
    NearStrays,
    Exploring,
}

// Work is counted in calls tried and arcs weighed, which take about 15 ns each.
/// An instance may spend this much for each span, and more the more requests it holds.
const BASE_PER_SPAN: f32 = 500.0;
const PER_SPAN_AND_OPEN_REQUEST: f32 = 12.0;
const PER_SPAN_MAX: f32 = 8000.0;
/// Beyond the base, it may not spend more than this for each nanosecond of its input, since it has one thread.
const PER_NS_MAX: f32 = 0.025;
/// The ceiling on all work, for each nanosecond of input, or for each span if time stands still or spans are very many.
const CEILING_PER_NS: f32 = 0.03;
const CEILING_PER_SPAN: f32 = 100.0;
/// Work that reaches the ceiling buys few links, and its scattered paths make each unit slow. It gets this share.
const EXHAUSTED_SHARE: f32 = 0.6;
/// Searches then narrow as if the allowance had covered this share of the work.
const EXHAUSTED_ROOM_MAX: f32 = 0.5;
/// What may be spent beside the ceiling on looking for a queue.
const LOOKOUT_PER_NS: f32 = 0.0025;
/// How much unused time counts toward the ceiling, for a cold start or a burst.
const CEILING_SAVED_NS: f32 = 1e9;
/// What a span costs in each round that it is held, whether or not anything is searched.
const HOLDING_WORK: f32 = 20.0;
/// Holding never takes more than this share of a round's ceiling, or a large backlog would stop all searches.
const HOLDING_SHARE_MAX: f32 = 0.5;
/// The allowance stays this far under the ceiling, so that searches narrow before any is left out.
const ALLOWED_SHARE_MAX: f32 = 0.9;
/// The allowance that may be saved up, in rounds.
const SAVED_ROUNDS_MAX: f32 = 3.0;
const SHARE_DROPPED_MAX: f64 = 0.03;
const COST_MEMORY_SPANS: f32 = 2000.0;
const SCALE_MIN: f32 = 0.1;
/// The probability given to a step never seen before, by the scopes that look for one.
const EXPLORING_NOVELTY: f32 = 0.03;
/// Rare pauses do not show in a step's usual gaps, and an input may wait one out while its neighbours are served at once.
const FAR_STRETCH: f32 = 50.0;

pub struct Effort {
    /// Work left to spend; negative after an overrun.
    balance: f32,
    /// For one round. It falls slowly, since a burst's requests are decided in the rounds after it.
    full_allowance: f32,
    /// The part of it that the node has time for.
    allowance: f32,
    /// Work left under the ceiling. An overrun is paid back.
    headroom: f32,
    /// The last round reached the ceiling, so this one keeps its work for the requests that have closed.
    pub was_exhausted: bool,
    /// All the work counted so far.
    pub spent: u64,
    /// Of its recent spans: the work for them.
    pub cost: Share,
    /// The share of the full breadth in use.
    scale: f32,
    /// The node is falling behind, so whatever buys the least accuracy for its cost is left out.
    pub is_hurried: bool,
}

impl Default for Effort {
    fn default() -> Self {
        Effort {
            balance: 0.0,
            full_allowance: 0.0,
            allowance: 0.0,
            headroom: 0.0,
            was_exhausted: false,
            spent: 0,
            cost: Share::default(),
            scale: 1.0,
            is_hurried: false,
        }
    }
}

/// What a round has to deal with.
pub struct Load {
    pub new_spans: usize,
    pub held_spans: usize,
    pub open_requests: usize,
    pub elapsed_ns: f32,
    /// Its queue is being followed, so there is signal to be had.
    pub is_queued: bool,
}

impl Effort {
    pub fn begin_round(&mut self, load: Load, horizon: Horizon) {
        let Load { new_spans, held_spans, open_requests, elapsed_ns, is_queued } = load;
        self.is_hurried = horizon.is_hurried();
        self.cost.fade_down_to(0.5, COST_MEMORY_SPANS);
        self.cost.add(new_spans as f32, 0.0);
        // An idle instance still has its open requests to follow.
        let spans = new_spans as f32 + 10.0;
        let ceiling = (CEILING_PER_NS * elapsed_ns.min(CEILING_SAVED_NS)).max(CEILING_PER_SPAN * spans);
        let ceiling = ceiling * if self.was_exhausted && !is_queued { EXHAUSTED_SHARE } else { 1.0 };
        let ceiling = ceiling - (HOLDING_WORK * held_spans as f32).min(HOLDING_SHARE_MAX * ceiling);
        self.headroom = (self.headroom + ceiling).min(ceiling.max(CEILING_PER_NS * CEILING_SAVED_NS));
        let per_span = (BASE_PER_SPAN + PER_SPAN_AND_OPEN_REQUEST * open_requests as f32).min(PER_SPAN_MAX);
        let earned = (PER_NS_MAX * elapsed_ns).clamp(BASE_PER_SPAN * spans, per_span * spans);
        let earned = earned.min(ALLOWED_SHARE_MAX * ceiling);
        self.full_allowance = earned.max(0.9 * self.full_allowance + 0.1 * earned);
        self.allowance = horizon.effort * self.full_allowance;
        self.balance = (self.balance + self.allowance).clamp(0.0, SAVED_ROUNDS_MAX * self.allowance);
    }

    pub fn end_round(&mut self, work: u64) {
        self.was_exhausted = self.is_exhausted(work);
        self.charge_ceiling(work);
        self.balance -= work as f32;
        let room = (self.allowance + 0.25 * self.balance).max(0.0) / (work as f32 + 1.0);
        // The ceiling cut this round's work short, so it says nothing of how much was wanted.
        let room = if self.was_exhausted { room.min(EXHAUSTED_ROOM_MAX) } else { room };
        self.scale = (self.scale * room.sqrt().clamp(0.5, 1.2)).clamp(SCALE_MIN, 1.0);
    }

    /// Counts a look for a queue that was not there. A small one takes nothing from the searches.
    pub fn charge_lookout(&mut self, work: u64, elapsed_ns: f32) {
        self.charge_ceiling(work);
        self.headroom += (work as f32).min(LOOKOUT_PER_NS * elapsed_ns.clamp(0.0, CEILING_SAVED_NS));
    }

    /// Counts work toward the ceiling alone.
    pub fn charge_ceiling(&mut self, work: u64) {
        self.spent += work;
        self.cost.add(0.0, work as f32);
        self.headroom -= work as f32;
    }

    /// Whether a round that has done this much must stop searching and bidding.
    pub fn is_exhausted(&self, work: u64) -> bool {
        work as f32 >= self.headroom
    }

    /// Whether a round that has done this much may do anything optional.
    pub fn can_afford(&self, work: u64) -> bool {
        (work as f32) < self.balance + self.allowance && !self.is_exhausted(work)
    }

    /// Whether a round that has done this much is still within its own allowance, savings aside.
    pub fn has_spare(&self, work: u64) -> bool {
        (work as f32) < self.allowance && !self.is_exhausted(work)
    }

    /// The share of the full breadth in use.
    pub fn scale(&self) -> f32 {
        self.scale
    }

    pub fn is_cut_short(&self) -> bool {
        self.scale < 0.7 || self.was_exhausted
    }

    /// The breadth for a search in a round that has done this much.
    pub fn breadth(&self, scope: Scope, work: u64) -> Breadth {
        let scale = if self.can_afford(work) { self.scale } else { SCALE_MIN };
        let scaled = |count: f32| (count * scale).max(2.0) as usize;
        let wide = Breadth {
            beam: scaled(40.0).max(4),
            cutoff: f64::from(1e-4 / (scale * scale)),
            belief_min: f64::from(3e-4 / scale),
            stretch: 4.0,
            wait_stretch: 4.0,
            near_max: scaled(96.0),
            offers_max: scaled(160.0).max(32),
            strays_max: scaled(4.0),
            novel_max: 0,
            novelty: 0.0,
            seeks_asides: false,
            likelihood_share_min: 0.0,
        };
        let (beam, cutoff) = (scaled(24.0).max(4), f64::from(3e-4 / scale));
        let narrow = Breadth { beam, cutoff, stretch: 3.0, wait_stretch: 3.0, near_max: 5, strays_max: 0, ..wide };
        let ambiguous = Breadth { offers_max: 160, near_max: 48, wait_stretch: 1.4, ..narrow };
        let deep = Breadth { beam: scaled(200.0), near_max: wide.offers_max, ..wide };
        match scope {
            Scope::Quick => Breadth { cutoff: 0.01, likelihood_share_min: 5e-4, ..narrow },
            Scope::Narrow => narrow,
            Scope::Ambiguous => Breadth { beam: scaled(40.0), cutoff: f64::from(1e-3 / scale), ..ambiguous },
            Scope::Review => Breadth { beam: 100, cutoff: 7e-4, belief_min: 3e-4, ..ambiguous },
            Scope::Asides => Breadth { strays_max: 3, novelty: EXPLORING_NOVELTY, seeks_asides: true, ..narrow },
            Scope::Wide | Scope::Far if self.is_hurried => Breadth { cutoff: 15.0 * wide.cutoff, near_max: 16, ..wide },
            Scope::Wide => Breadth { cutoff: 2.0 * wide.cutoff, ..wide },
            Scope::Deep => deep,
            Scope::Far => Breadth { stretch: FAR_STRETCH, cutoff: 4.0 * wide.cutoff, ..wide },
            Scope::FarAndDeep => Breadth { stretch: FAR_STRETCH, ..deep },
            Scope::NearStrays | Scope::Exploring => Breadth {
                beam: scaled(20.0).max(4),
                novel_max: 2,
                novelty: EXPLORING_NOVELTY,
                seeks_asides: true,
                ..wide
            },
        }
    }
}
