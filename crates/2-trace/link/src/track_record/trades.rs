//! Requests of several calls that could have traded a run of them.
//!
//! Two requests *cross* where each has its input before either acts, so that each may have acted on the other's. A wrong choice
//! there shows at their responses, unless they cross again. The engines rate such links as their like, which are nearly all right.

use reqpath_records::{Call, DoubtCause, Fragment, Name, Span};

use super::{DOUBT_MAX, is_guessed};
use crate::share::Share;

/// By how much the logarithm of a gap may differ in the other reading, as a standard deviation.
const GAP_SIGMA: f32 = 1.4;
const GAP_NS_MIN: f32 = 1e4;
/// The odds against a crossing whose gaps fit either way, if this reading breaks the order of the inputs.
const OUT_OF_ORDER_ODDS: f32 = 1.5;
/// If it keeps that order, they go by the share of the process's crossings that break it, up to a limit.
const ODDS_PER_BROKEN: f32 = 3.0;
const IN_ORDER_ODDS_MAX: f32 = 0.5;
const PRIOR_CROSSINGS: f32 = 10.0;
const MEMORY_CROSSINGS: f32 = 300.0;
/// A second crossing is sought within so many calls.
const RUN_MAX: usize = 16;
/// Crossing calls begin at nearly the same time, so only this many later ones are tried.
const NEIGHBOURS: usize = 2;

/// From a request's latest input to one of its calls, or to its response.
#[derive(Clone, Copy)]
struct Turn {
    input_ns: i64,
    output_ns: i64,
    /// The methods of the request and the call, unless that is the response, or more than timing ties it.
    methods: Option<[Name; 2]>,
    /// The thread of both, or zero.
    thread: u32,
    /// Among the round's fragments and that one's calls, unless it left in the round before.
    place: Option<[u32; 2]>,
}

impl Turn {
    /// How well the gaps fit if each acted on the other's input, from zero to one.
    fn fit_if_crossed(&self, other: &Turn) -> f32 {
        if self.input_ns.max(other.input_ns) > self.output_ns.min(other.output_ns) {
            return 0.0;
        }
        let misfit = |turn: &Turn, rival: &Turn| {
            let gap_ns = |input_ns: i64| turn.output_ns.abs_diff(input_ns) as f32 + GAP_NS_MIN;
            ((gap_ns(rival.input_ns) / gap_ns(turn.input_ns)).ln() / GAP_SIGMA).powi(2) / 2.0
        };
        (-misfit(self, other) - misfit(other, self)).exp()
    }

    fn keeps_order_with(&self, other: &Turn) -> bool {
        (self.input_ns < other.input_ns) == (self.output_ns < other.output_ns)
    }

    fn may_trade_with(&self, other: &Turn) -> bool {
        self.methods.is_some()
            && self.methods == other.methods
            && (self.thread == other.thread || self.thread.min(other.thread) == 0)
    }
}

#[derive(Default)]
pub struct Trades {
    /// Each request's, in order. Those of the round before stay, since their rivals may leave in this one.
    turns: Vec<Turn>,
    /// Of the crossings: those that were read as out of order. An event loop has many crossings, and hardly any of these.
    broken: Share,
}

impl Trades {
    pub fn doubt(&mut self, fragments: &mut [Fragment]) {
        for (fragment, place) in fragments.iter().zip(0..) {
            if let Fragment::Request { request, calls, .. } = fragment
                && calls.len() > 1
                && calls.iter().any(|call| is_guessed(&call.span))
            {
                self.note(request, calls, place);
            }
        }
        let turns = &self.turns;
        let calls = turns.iter().enumerate().filter(|(_, turn)| turn.input_ns <= turn.output_ns);
        let key = |(place, turn): (usize, &Turn)| Some((turn.methods?.map(Name::stable_hash), turn.output_ns, place));
        let mut calls = Vec::from_iter(calls.filter_map(key));
        calls.sort_unstable();
        for (rank, &(.., first)) in calls.iter().enumerate() {
            for &(.., second) in calls[rank + 1..].iter().take(NEIGHBOURS) {
                doubt_run([&turns[first..], &turns[second..]], &mut self.broken, fragments);
            }
        }
        self.turns.retain_mut(|turn| turn.place.take().is_some());
    }

    fn note(&mut self, request: &Span, calls: &[Call], fragment: u32) {
        let mut input_ns = request.start_ns;
        for (Call { span: call, .. }, place) in calls.iter().zip(0..) {
            self.turns.push(Turn {
                input_ns,
                output_ns: call.start_ns,
                methods: is_guessed(call).then_some([request.method, call.method]),
                thread: if call.thread == request.thread { call.thread } else { 0 },
                place: Some([fragment, place]),
            });
            input_ns = input_ns.max(call.last_ns());
        }
        let output_ns = request.last_ns();
        self.turns.push(Turn { input_ns, output_ns, methods: None, thread: 0, place: Some([fragment, 0]) });
    }
}

/// For the calls from the first turns of two requests to each later crossing.
fn doubt_run([ours, theirs]: [&[Turn]; 2], broken: &mut Share, fragments: &mut [Fragment]) {
    let fit = if ours[0].may_trade_with(&theirs[0]) { ours[0].fit_if_crossed(&theirs[0]) } else { 0.0 };
    if fit == 0.0 {
        return;
    }
    broken.add_fading(fit, if ours[0].keeps_order_with(&theirs[0]) { 0.0 } else { fit }, MEMORY_CROSSINGS);
    let in_order = (ODDS_PER_BROKEN * broken.leaning_on(0.5, PRIOR_CROSSINGS)).min(IN_ORDER_ODDS_MAX);
    let by_order = |ours: &Turn, theirs| if ours.keeps_order_with(theirs) { in_order } else { OUT_OF_ORDER_ODDS };
    let first_odds = fit * by_order(&ours[0], &theirs[0]);
    // They may trade like calls, or all the rest of theirs.
    let like = ours.iter().zip(theirs).take(RUN_MAX).take_while(|(ours, theirs)| ours.may_trade_with(theirs)).count();
    let rest = [ours, theirs].map(|turns| turns.iter().take(RUN_MAX).take_while(|it| it.methods.is_some()).count());
    for [our_length, their_length] in (1..=like).map(|length| [length; 2]).chain([rest]) {
        let (our_end, their_end) = (&ours[our_length], &theirs[their_length]);
        // The links of a run go wrong together, so each bears the doubt of all.
        let odds = our_length as f32 * first_odds * our_end.fit_if_crossed(their_end) * by_order(our_end, their_end);
        let places = ours[..our_length].iter().chain(&theirs[..their_length]).filter_map(|turn| turn.place);
        for [fragment, call] in places.take_while(|_| odds > 0.0) {
            if let Fragment::Request { calls, confidence, .. } = &mut fragments[fragment as usize] {
                let most = (1.0 + odds).recip().max(1.0 - DOUBT_MAX);
                calls[call as usize].confidence.cap(DoubtCause::Timing, most);
                confidence.cap(DoubtCause::Timing, most);
            }
        }
    }
}
