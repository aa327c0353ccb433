//! How sure a link can be when its request arrived together with others of its method.
//!
//! Only their order tells which of such arrivals set off which first call, so a path is held mostly by its response.
//! Wherever two of the requests then have like calls return together, they may trade all that came before. Bidding cannot
//! see this rival, since it prices the calls one by one. Its odds depend on how well the process keeps its inputs in order.

use crate::belief::board::Board;
use crate::belief::lattice::Lattice;
use crate::model::Model;
use crate::model::plans::Trigger;
use crate::share::Share;
use crate::window::Slot;

/// The odds of a trade with one rival, for each unit of the share of such returns that are answered out of turn. It was
/// set on real Go, Node.js and Python services.
const ODDS_PER_DISORDER: f32 = 0.4;
/// Two requests meet by chance in any traffic, and the formula was fitted to that.
const TWINS_MIN: f32 = 2.0;
/// What parallel calls add to the odds against a link, as a multiple of those. It was set on real Go, Node.js and Python services.
const MINGLING_ODDS: f32 = 1.5;
const MEMORY_PAIRS: f32 = 2000.0;
/// The share taken at first, and how many pairs that counts as.
const DISORDER_PRIOR: (f32, f32) = (0.1, 10.0);
/// The matcher prefers links that keep the order, so its own understate the disorder of returns.
const RETURNS_DISORDER_MIN: f32 = 0.15;
const ARRIVALS_DISORDER: (f32, f32) = (0.01, 0.5);

#[derive(Default)]
pub struct Trades {
    /// The moments at which one request may have traded its earlier calls, each with the odds of that.
    moments: Vec<(i64, f32)>,
    /// The others of its burst, if it was in one.
    pub twins: f32,
    /// If it makes parallel calls: their share of the requests that are open with it.
    mingling: f32,
}

impl Trades {
    /// The formula takes a link's rivals to be few and unrelated. But twins' parallel calls mingle, and most set nothing off.
    pub fn discount(&self, confidence: f32) -> f32 {
        confidence / (confidence + (1.0 - confidence) * (1.0 + MINGLING_ODDS * self.mingling))
    }

    /// That no trade has touched the call which began at this time.
    pub fn limit(&self, start_ns: i64) -> f32 {
        self.moments.iter().filter(|(at_ns, _)| *at_ns > start_ns).map(|(_, odds)| (1.0 + odds).recip()).product()
    }
}

/// Of the pairs of like inputs that waited together: those answered out of turn.
#[derive(Default)]
pub struct Bursts {
    arrivals: Share,
    returns: Share,
}

fn disorder(pairs: Share) -> f32 {
    pairs.leaning_on(DISORDER_PRIOR.0, DISORDER_PRIOR.1)
}

impl Bursts {
    /// `others` is the number of requests that are open with this one by chance.
    pub fn trades(&mut self, request: Slot, lattice: &Lattice, board: &Board, model: &Model, others: f32) -> Trades {
        let rivals_of = |slot: Slot| board[slot].input.map(|input| board.inputs.rivals(input)).unwrap_or_default();
        let (twins, mut trades) = (rivals_of(request), Trades::default());
        let taken = lattice.arcs.iter().filter(|arc| arc.belief > 0.5).map(|arc| arc.taken);
        let mut first = taken.clone().filter(|it| it.source == request);
        if twins.all < TWINS_MIN || first.any(|it| model.exact_hints(it.state, it.step).is_some()) {
            return trades;
        }
        trades.twins = twins.all;
        if taken.clone().any(|it| it.step.trigger == Trigger::Sibling) {
            trades.mingling = twins.all / (twins.all + others);
        }
        self.arrivals.add_fading(twins.all, twins.part, MEMORY_PAIRS);
        // A trade with a twin reverses the order in which the two were taken up, or restores it.
        let reversed = disorder(self.arrivals).clamp(ARRIVALS_DISORDER.0, ARRIVALS_DISORDER.1);
        let reversed = reversed / (1.0 - reversed);
        let of_twins = ((twins.all - twins.part) * reversed + twins.part / reversed) / (twins.all + others);
        let odds = ODDS_PER_DISORDER * disorder(self.returns).max(RETURNS_DISORDER_MIN) * of_twins;
        for source in taken.filter(|it| it.step.trigger.is_input() && it.source != request).map(|it| it.source) {
            let rivals = rivals_of(source);
            self.returns.add_fading(rivals.all, rivals.part, MEMORY_PAIRS);
            trades.moments.extend((rivals.all > 0.0).then_some((board[source].end_ns, odds * rivals.all)));
        }
        trades
    }
}
