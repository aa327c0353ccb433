//! When the engine that does not lead runs beside the other, when it takes the lead, and when it stops.

use std::ops::Range;

use reqpath_records::{Kind, SECOND_NS};

use super::Contest;
use super::score::Score;
use crate::engine::{Engine, Round};
use crate::window::{Changes, Window};

/// With this many spans open, a slowdown blurs a process beyond the flow. With as many calls out, the search learns it beforehand.
const CROWD_MIN: usize = 200;
/// A flow that expects this much is left alone: in a crowd, elsewhere, while its host is short of time, and from its first calls.
const CROWDED_CONTENT_MIN: f32 = 0.97;
const CONTENT_MIN: f32 = 0.9;
const HURRIED_CONTENT_MIN: f32 = 0.8;
const POOR_MAX: f32 = 0.7;
/// The same for its outlook in a crowd, and for that while the search is already running.
const OUTLOOK_MIN: f32 = 0.8;
const CLEAR_OUTLOOK_MIN: f32 = 0.9;
/// The search adds little once this share of the calls share a value.
const NAMED_SHARE_MAX: f32 = 0.1;
/// With more spans for each request, the search does worse than the flow even in a haze.
const SHORT_SPANS_MAX: usize = 8;
/// Fewer calls say nothing of an engine. Outside a crowd, fewer requests say little of the search.
const CALLS_MIN: u64 = 100;
const SEARCHED_REQUESTS_MIN: f32 = 300.0;
/// A flow that is only as good as the search takes over once it has seen so many.
const REQUESTS_PER_METHOD_MIN: usize = 10;
/// A challenge lasts this long after the challenger was last ahead, and for this many calls.
const CHALLENGE_NS: i64 = 4 * SECOND_NS;
const CHALLENGE_CALLS: u64 = 1500;
/// The search takes longer to find a queue or a changed plan.
const SEARCH_CHALLENGE_NS: i64 = 15 * SECOND_NS;
const CHALLENGE_NS_MAX: i64 = 120 * SECOND_NS;
/// By how much a challenger may expect less than the leader does.
const SHORTFALL_MAX: f32 = 0.12;
/// The rest after a challenge is twice as long as that, and doubles with each a few times. It ends at once if the leader's
/// accuracy falls by this much.
const DOUBLINGS_MAX: u32 = 6;
const FALL_MIN: f32 = 0.08;

pub struct Challenge {
    began_ns: i64,
    /// When the challenger was last ahead.
    ahead_ns: i64,
    /// The lead has changed.
    has_turned: bool,
    began_in_crowd: bool,
    score: Score,
    /// The challenger's own, from its first round on.
    window: Option<Window>,
}

impl Challenge {
    pub fn new(round: Round) -> Self {
        let began_ns = round.horizon.watermark_ns;
        Challenge {
            began_ns,
            ahead_ns: began_ns,
            has_turned: false,
            began_in_crowd: is_crowded(round),
            score: Score::default(),
            window: None,
        }
    }
}

/// Keeps challenges to an ever smaller share of the time.
#[derive(Default)]
pub struct Budget {
    challenges: u32,
    /// The time after the last, and the most that the leader has expected since.
    rest_ns: Range<i64>,
    best_accuracy: f32,
    was_queued: bool,
}

fn is_crowded(round: Round) -> bool {
    round.open.len() > CROWD_MIN
}

fn has_many_calls_out(round: Round) -> bool {
    is_crowded(round) && round.open.iter().filter(|span| span.kind == Kind::Client).nth(CROWD_MIN).is_some()
}

fn has_named_calls(round: Round) -> bool {
    let calls = round.finished.iter().chain(round.open).filter(|span| span.kind == Kind::Client);
    calls.clone().filter(|call| call.shares.is_some()).count() as f32 > NAMED_SHARE_MAX * calls.count() as f32
}

fn has_long_requests(round: Round) -> bool {
    round.finished.len() > SHORT_SPANS_MAX * round.finished.iter().filter(|span| span.kind == Kind::Server).count()
}

impl Contest {
    pub(super) fn is_challenge_due(&mut self, window: &Window, round: Round) -> bool {
        let (accuracy, is_hurried) = (self.expected_accuracy(), round.horizon.is_hurried());
        let is_tried = window.tally.linked_calls + window.tally.lone_calls >= CALLS_MIN;
        let outlook = if is_crowded(round) { self.flow.outlook() } else { 1.0 };
        let is_in_doubt = if is_hurried {
            is_tried && accuracy < HURRIED_CONTENT_MIN && (is_crowded(round) || !self.flow_leads)
        } else if !self.flow_leads {
            is_tried
        } else if is_crowded(round) {
            is_tried && accuracy < CROWDED_CONTENT_MIN || outlook < OUTLOOK_MIN
        } else {
            accuracy < (if is_tried { CONTENT_MIN } else { POOR_MAX }) && self.flow.named_share() < NAMED_SHARE_MAX
        };
        let has_full_pool = self.leading_search().is_some_and(|search| search.belief.has_full_pool());
        let (budget, accuracy) = (&mut self.budget, accuracy.min(outlook / OUTLOOK_MIN));
        budget.best_accuracy = budget.best_accuracy.max(accuracy);
        let is_resting =
            budget.rest_ns.contains(&round.horizon.watermark_ns) && accuracy >= budget.best_accuracy - FALL_MIN;
        let is_queued = has_full_pool || self.flow_leads && self.flow.is_saturated() && is_crowded(round);
        let starts_queue = !std::mem::replace(&mut budget.was_queued, is_queued) && is_queued;
        let starts_busy =
            || !is_tried && round.finished.iter().filter(|it| it.kind == Kind::Client).count() as u64 > CALLS_MIN;
        let is_unready = self.search.is_none() && (has_many_calls_out(round) || is_crowded(round) && starts_busy());
        let has_pool = self.flow.has_queue() && !self.flow.is_saturated();
        let is_named =
            self.flow.named_share() >= NAMED_SHARE_MAX || !is_tried && is_crowded(round) && has_named_calls(round);
        let suits_flow =
            has_pool || self.flow.is_pipelining() || is_named && self.flow_leads && !self.flow.is_saturated();
        let is_wanted = !is_hurried && (is_unready || starts_queue) || is_in_doubt && !is_resting;
        is_wanted && !suits_flow || is_tried && self.flow_leads && self.is_flow_poor() && !is_resting
    }

    /// Call it after a round that the flow had to itself. The search must meet a slowdown at once, or it takes the new gaps for new plans.
    pub(super) fn meet_slowdown(&mut self, window: &Window, round: Round) -> Option<Challenge> {
        let is_due = self.flow.has_just_blurred()
            && !round.horizon.is_hurried()
            && has_many_calls_out(round)
            && !self.needs_flow();
        let (search, mut copy) = (self.search.as_mut().filter(|_| is_due)?, window.clone());
        search.advance(&mut copy, Round { changes: &Changes::default(), ..round });
        Some(Challenge { window: Some(copy), ..Challenge::new(round) })
    }

    /// Runs both engines. If the lead changes, the old leader's round is taken back. Returns the challenge if it goes on.
    pub(super) fn compete(&mut self, mut it: Challenge, window: &mut Window, round: Round) -> Option<Challenge> {
        let (before, flow_led, now_ns) = (window.clone(), self.flow_leads, round.horizon.watermark_ns);
        let mut changes = Changes::default();
        it.window.iter_mut().for_each(|copy| copy.admit(round.finished, round.open, &mut changes));
        let mut copy = it.window.take().unwrap_or_else(|| window.clone());
        copy.keep_output_for(window);
        let earlier_fragments = copy.fragments.len();
        self.engine(!flow_led).advance(&mut copy, Round { changes: &changes, ..round });
        self.engine(flow_led).advance(window, round);
        it.score.begin_round(self.engine(false).expected_accuracy(), is_crowded(round));
        it.score.note(&copy.fragments[earlier_fragments..], self.engine(!flow_led).trusts(), !flow_led);
        it.score.note(&window.fragments[before.fragments.len()..], self.engine(flow_led).trusts(), flow_led);
        if it.score.lead_of(!flow_led) > 0.0 {
            it.ahead_ns = now_ns;
        }
        if if flow_led { self.search_wins(&it, round) } else { self.flow_wins(&it, round) } {
            std::mem::swap(window, &mut copy);
            window.succeed(before);
            (self.flow_leads, it.has_turned, it.ahead_ns) = (!flow_led, true, now_ns);
        }
        if !self.ends(&it, round) {
            return Some(Challenge { window: Some(copy), ..it });
        }
        self.dismiss_challenger();
        None
    }

    /// Behind a full pool the search stays sure after its count has slipped. Nor can it learn a call that lies in a buffer until the turn ends.
    fn needs_flow(&self) -> bool {
        (self.flow.has_proven_queue() || self.flow.is_pipelining()) && !self.is_flow_poor()
    }

    /// Then nothing spares it a challenge, since what it believes of its process may be wrong too.
    fn is_flow_poor(&self) -> bool {
        self.flow.expected_accuracy() < POOR_MAX
    }

    fn search_wins(&self, Challenge { score, has_turned, .. }: &Challenge, round: Round) -> bool {
        let (Some(search), accuracy) = (&self.search, self.flow.expected_accuracy()) else { return false };
        // One that adopts background work can be ahead and still be worse.
        if self.needs_flow() || search.expected_accuracy() < accuracy - SHORTFALL_MAX {
            return false;
        }
        // In a haze or behind a queue the search decides late, and the flow's wrong links would have left by then.
        let is_late =
            is_crowded(round) && (search.belief.is_hazy() && !has_long_requests(round) || search.belief.is_queued());
        if is_late
            && !has_turned
            && accuracy.min(self.flow.outlook())
                < if search.belief.is_queued() { CROWDED_CONTENT_MIN } else { CONTENT_MIN }
        {
            return true;
        }
        let is_proven = search.belief.model.evidence.seen >= SEARCHED_REQUESTS_MIN || accuracy < HURRIED_CONTENT_MIN;
        let is_ahead = match has_many_calls_out(round) || accuracy < POOR_MAX {
            true => score.lead_of(false) > 0.0,
            false => score.lead_of(false) > score.noise() && (is_proven || is_crowded(round)),
        };
        // A search that finds no plan takes every call for background work.
        is_ahead && score.compared >= CALLS_MIN && score.search_links >= score.compared / 2
    }

    fn flow_wins(&self, Challenge { score, began_ns, .. }: &Challenge, round: Round) -> bool {
        // Timers and rare steps take a while to show.
        let has_caught_up = |model: &crate::model::Model| {
            self.flow.requests() as usize >= REQUESTS_PER_METHOD_MIN * model.methods.entries.len()
        };
        let is_proven = score.is_flow_better()
            || round.horizon.watermark_ns - began_ns >= CHALLENGE_NS / 2
                && self.leading_model().is_some_and(has_caught_up)
                && !(is_crowded(round) && self.is_blurring());
        let accuracy = self.expected_accuracy();
        // The search is slower to find a crowd's hedges, and then gets more of them.
        let least = if is_crowded(round) && self.flow.has_hedges() {
            accuracy.min(CROWDED_CONTENT_MIN)
        } else {
            accuracy - SHORTFALL_MAX
        };
        let is_ahead = score.lead_of(true) > score.noise() && score.compared >= CALLS_MIN;
        self.needs_flow() || is_ahead && is_proven && self.flow.expected_accuracy() > least
    }

    /// If it does, it is charged to the budget, unless the flow's doubt has merely passed.
    fn ends(&mut self, Challenge { score, began_ns, ahead_ns, began_in_crowd, .. }: &Challenge, round: Round) -> bool {
        let (now_ns, lead) = (round.horizon.watermark_ns, score.lead_of(!self.flow_leads));
        let lasted_ns = now_ns - began_ns;
        let model = self.search.as_ref().map(|search| &search.belief.model).filter(|_| *began_in_crowd);
        let is_learning = model.is_some_and(|model| model.is_cold() || model.is_young() && lasted_ns < CHALLENGE_NS);
        if self.flow_leads
            && !is_learning
            && lead < 0.0
            && score.compared >= CALLS_MIN
            && self.is_search_needless(round)
        {
            return true;
        }
        // A flow that has begun with a wrong plan keeps it, and a new one may do better.
        let is_far_behind = !self.flow_leads && lead < -SHORTFALL_MAX;
        let patience_ns = if self.flow_leads { SEARCH_CHALLENGE_NS } else { CHALLENGE_NS };
        let has_had_its_time = (is_far_behind || now_ns >= ahead_ns + patience_ns) && score.compared >= CHALLENGE_CALLS;
        let ends = has_had_its_time || self.needs_flow() || !(0..CHALLENGE_NS_MAX).contains(&lasted_ns);
        if ends {
            let challenges = DOUBLINGS_MAX.min(self.budget.challenges + 1);
            let rest_ns = lasted_ns.clamp(if is_far_behind { 0 } else { CHALLENGE_NS }, CHALLENGE_NS_MAX) << challenges;
            self.budget = Budget { challenges, rest_ns: now_ns..now_ns + rest_ns, best_accuracy: 0.0, ..self.budget };
        }
        ends
    }

    fn is_search_needless(&self, round: Round) -> bool {
        if !is_crowded(round) {
            return self.flow.expected_accuracy() > CONTENT_MIN.midpoint(CROWDED_CONTENT_MIN);
        }
        self.flow.expected_accuracy() > CROWDED_CONTENT_MIN && !self.is_blurring()
    }

    /// A crowd's requests may last for seconds, and until they end the score knows nothing of a slowdown.
    fn is_blurring(&self) -> bool {
        self.flow.has_just_blurred() || self.flow.outlook() < CLEAR_OUTLOOK_MIN
    }
}
