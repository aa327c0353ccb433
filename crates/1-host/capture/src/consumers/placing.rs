//! Gives each of a consumer's calls to a message, and says how sure that is.

use reqpath_records::{MILLISECOND_NS, Rule, SECOND_NS, Span, SpanId};

use super::chains::{Chain, LastCall, PAUSE_NS_MAX, Thread};
use super::{Claim, Claims, Consumer, Habit, QUIET_NS, Scene, handled_ns};

/// A link with a lower chance is reported as unproven.
const SURE: f32 = 0.9;
/// A message with this chance of a call that went to another may lack it.
const RIVAL_CHANCE_MIN: f32 = 0.05;
/// A delivery that comes this long after a thread's last call found it idle.
const IDLE_NS: i64 = 2 * MILLISECOND_NS;
/// Messages that are worked on together for this long before their first calls may overtake each other.
const OVERTAKING_NS_MIN: i64 = 5 * MILLISECOND_NS;
const OVERLAP_MEMORY_NS: i64 = 10 * SECOND_NS;
/// Even a method that has always opened a message may be called again for the same one.
const OPENS_MAX: f32 = 0.999_999;
const STRAY_SHARE_MAX: f32 = 0.1;
const GUESSED_MAX: usize = 256;

#[derive(Clone, Copy, Default)]
pub(super) struct Method {
    opens: Habit,
    /// It is called while there is no message to work on.
    strays: Habit,
    /// It is called at even intervals, as by a timer.
    keeps_time: Habit,
    called_ns: i64,
    interval_ns: i64,
}

impl Method {
    fn note(&mut self, at_ns: i64, opens: Option<bool>, strays: bool) {
        let interval_ns = at_ns - self.called_ns;
        self.keeps_time.add((interval_ns - self.interval_ns).abs() < interval_ns / 50);
        (self.called_ns, self.interval_ns) = (at_ns, interval_ns);
        self.strays.add(strays);
        opens.into_iter().for_each(|opens| self.opens.add(opens));
    }
}

/// One of its thread's chains that a call may go on with.
#[derive(Clone, Copy)]
struct Candidate {
    index: usize,
    place: u64,
    last: LastCall,
    is_named: bool,
    chance: f32,
}

fn rule_for(chance: f32) -> Option<Rule> {
    Some(if chance >= SURE { Rule::Message } else { Rule::Unproven })
}

impl Consumer {
    pub(super) fn place(&mut self, call: &Span, scene: &Scene, claims: &mut Claims) {
        let named = call.shares.and_then(|id| {
            let is_known = self.places.contains_key(&id) || scene.messages.contains(&id);
            is_known.then_some(id).or_else(|| claims.get(id).filter(|it| it.is_sure()).map(|claim| claim.message))
        });
        let candidates = self.candidates(call);
        let current = candidates.first();
        if named.is_none() && (call.facts.observed.is_some() || scene.has_request(call, current.is_some())) {
            return;
        }
        let is_unacknowledged = scene.unacknowledged.contains(call.start_ns);
        self.acknowledges_last.add(is_unacknowledged);
        let was_acknowledged = self.messages.last_key_value().is_some_and(|(_, it)| it.span.resp_bytes > 0);
        if named.is_none() && is_unacknowledged && was_acknowledged && self.works_first() {
            return;
        }
        let (frontier, chance) = self.order.frontier();
        let next = self.messages.range(frontier + 1..).next();
        let next_ns = next.map(|(_, message)| message.ready_ns).filter(|ready_ns| *ready_ns <= call.start_ns);
        // Whether it opens the next message, if the times leave no doubt.
        let opens = match (current, next_ns) {
            (Some(current), Some(ready_ns)) => {
                let idle_ns = ready_ns.saturating_sub(self.worked_until_ns(current.place, &current.last));
                (idle_ns > IDLE_NS.max(call.start_ns - ready_ns)).then_some(true)
            }
            (Some(_), None) => {
                let has_next = self.order.delivery(frontier + 1).is_some_and(|(_, ready_ns)| ready_ns <= call.start_ns);
                (chance >= SURE && !has_next).then_some(false)
            }
            (None, next_ns) => next_ns.map(|_| true),
        };
        let method = self.methods.get_or_insert_with((call.method, named.is_some()), Method::default);
        let (known, is_idle) = (*method, current.is_none() && next_ns.is_none());
        let is_expected = current.is_some_and(|it| self.steps.expects(&it.last, call));
        let strays = known.strays.share > 0.5 && !is_expected;
        method.note(call.start_ns, opens.filter(|_| !strays), is_idle && named.is_none());
        // A value names no message if two hold it, as after a redelivery.
        let when_named = self.methods.get((call.method, true)).and_then(|method| method.opens.holds());
        let is_new = known.opens.cases < 3.0;
        let habit = known.opens.holds().or(when_named.filter(|_| is_new && opens.is_none()));
        if let Some(message) = named {
            return self.name(message, call, current.filter(|_| habit != Some(true)), claims);
        }
        if (is_idle || (strays && current.is_none())) && known.keeps_time.share < 0.5 {
            self.note_late_call(call);
        }
        if strays {
            return;
        }
        // What is often called with no message in hand may have nothing to do with one that is.
        let belongs = if is_expected || known.strays.share < STRAY_SHARE_MAX { 1.0 } else { 0.5 };
        let habit = habit.or(opens.filter(|_| is_new || current.is_none_or(|it| it.is_named)));
        let opens = match (habit, current) {
            _ if known.strays.share > 0.5 => return self.go_on(call, &candidates, Some(belongs), claims),
            (Some(true), _) if is_new => OPENS_MAX,
            (Some(true), _) => known.opens.share.clamp(SURE, OPENS_MAX),
            (_, None) => return,
            (Some(false), _) => return self.go_on(call, &candidates, Some(belongs), claims),
            (None, Some(current)) if current.is_named || known.opens.cases == 0.0 => {
                return self.go_on(call, &candidates, None, claims);
            }
            (None, Some(_)) => known.opens.share.clamp(1.0 - OPENS_MAX, OPENS_MAX),
        };
        let free_ns = self.threads.get(call.thread).map_or(i64::MIN, |thread| thread.free_ns(call.start_ns));
        match self.order.advance(call.start_ns, free_ns, opens) {
            opens if opens > 0.5 => self.begin(call, belongs * opens, claims),
            opens => self.go_on(call, &candidates, habit.is_none().then_some(belongs * (1.0 - opens)), claims),
        }
    }

    /// A chain's last call need not be the last of its message's to end.
    fn worked_until_ns(&self, place: u64, last: &LastCall) -> i64 {
        let others_ns = self.messages.get(&place).map(|it| if it.is_busy { i64::MAX } else { it.sure_ns });
        last.answered_ns.max(others_ns.unwrap_or(i64::MIN))
    }

    /// The likeliest first.
    fn candidates(&self, call: &Span) -> Vec<Candidate> {
        let chains = self.threads.get(call.thread).map_or(&[][..], |thread| &thread.0);
        let in_hand = if call.start_ns < self.overlaps_until_ns { chains.len() } else { 1 };
        let is_live = |chain: &Chain| {
            call.start_ns - QUIET_NS <= self.worked_until_ns(chain.place, &chain.last)
                || self.steps.expects(&chain.last, call)
        };
        let live = chains.iter().enumerate().rev().take(in_hand).filter(|(_, chain)| is_live(chain));
        let mut candidates = Vec::from_iter(live.map(|(index, chain)| Candidate {
            index,
            place: chain.place,
            last: chain.last,
            is_named: chain.guessed.is_none(),
            chance: self.steps.weigh(&chain.last, call),
        }));
        let total: f32 = candidates.iter().map(|it| it.chance).sum();
        candidates.iter_mut().for_each(|it| it.chance /= total);
        candidates.sort_by(|a, b| b.chance.total_cmp(&a.chance));
        candidates
    }

    fn chains(&mut self, call: &Span) -> &mut Vec<Chain> {
        &mut self.threads.get_or_insert_with(call.thread, Thread::default).0
    }

    /// The first call after work that seemed over. If the like of it always comes, that work had only paused.
    fn note_late_call(&mut self, call: &Span) {
        let chains = &mut self.threads.get_or_insert_with(call.thread, Thread::default).0;
        let latest = chains.extract_if(.., |chain| !self.steps.goes_on(chain.last.step)).last();
        let latest = latest.filter(|chain| chain.last.before(call).1 <= PAUSE_NS_MAX);
        let is_prompted = self.prompted.get_or_insert_with(call.method, Habit::default);
        is_prompted.add(latest.is_some());
        if let Some(chain) = latest.filter(|_| is_prompted.share > SURE) {
            self.steps.note_sequel(&chain.last, call, !self.messages.contains_key(&chain.place));
            self.messages.entry(chain.place).and_modify(|message| message.step = None);
        }
    }

    /// Begins a chain for the message at the frontier.
    fn begin(&mut self, call: &Span, opens: f32, claims: &mut Claims) {
        let (place, chance) = self.order.frontier();
        let Some((message, ready_ns)) = self.order.delivery(place) else { return };
        self.note_overlap(call, place);
        let (mut chance, mut rivals) = (chance * opens, Vec::from_iter(self.order.rivals()));
        let lead_ns = self.order.lead_ns();
        if lead_ns >= OVERTAKING_NS_MIN && call.start_ns < self.parallel_until_ns {
            let is_close =
                |other: &u64| self.order.delivery(*other).is_some_and(|it| (it.1 - ready_ns).abs() < lead_ns);
            let close = Vec::from_iter([place - 1, place + 1].into_iter().filter(is_close));
            chance /= (1 + close.len()) as f32;
            rivals.extend(close.into_iter().map(|other| (other, chance)));
        }
        self.messages.entry(place).and_modify(|it| it.is_in_doubt = false);
        rivals.into_iter().filter(|_| chance < SURE).for_each(|(rival, chance)| self.doubt(rival, chance));
        let chain = Chain { message, place, chance, guessed: Some(Vec::new()), last: LastCall::new(call, None) };
        self.extend(chain, call, rule_for(chance), claims);
    }

    /// Takes the chance that the call opens no message. If nothing is known of that, the link is left to the matcher.
    fn go_on(&mut self, call: &Span, candidates: &[Candidate], chance: Option<f32>, claims: &mut Claims) {
        let [best, rivals @ ..] = candidates else { return };
        for rival in rivals.iter().take_while(|rival| rival.chance >= RIVAL_CHANCE_MIN) {
            self.chains(call)[rival.index].chance *= 1.0 - rival.chance;
            self.doubt(rival.place, if best.chance < SURE { rival.chance } else { 0.0 });
        }
        let mut chain = self.chains(call).remove(best.index);
        chain.chance *= best.chance * chance.unwrap_or(1.0);
        chain.guessed.iter_mut().filter(|_| best.chance < SURE).for_each(Vec::clear);
        self.follow(&mut chain, call);
        let rule = rule_for(chain.chance).filter(|_| chance.is_some() || chain.chance < SURE);
        self.extend(chain, call, rule, claims);
    }

    /// The calls that order gave to the `current` chain's message were the first of this one, unless one has named that.
    fn name(&mut self, id: SpanId, call: &Span, current: Option<&Candidate>, claims: &mut Claims) {
        let claim = Claim { message: id, rule: Some(Rule::Message) };
        claims.insert(call.id, claim);
        let guess = current.filter(|it| !it.is_named && it.chance >= SURE && it.last.answered_ns <= call.start_ns);
        let chains = self.chains(call);
        let index = guess.map(|it| it.index).or_else(|| chains.iter().rposition(|chain| chain.message == id));
        let (mut chain, mut begun_ns) = (index.map(|index| chains.remove(index)), None);
        if let Some(chain) = &mut chain {
            let guessed = chain.guessed.take().filter(|_| guess.is_some());
            guessed.into_iter().flatten().for_each(|call| claims.insert(call, claim));
            if let Some(other) = self.messages.get_mut(&chain.place).filter(|it| it.span.id != id && !it.is_named) {
                (begun_ns, other.sure_ns, other.step) = (other.begun_ns.take(), other.ready_ns, None);
            }
            self.follow(chain, call);
        }
        let Some(&place) = self.places.get(&id) else {
            self.acknowledges_first &= claims.get(id).is_some();
            return;
        };
        self.note_overlap(call, place);
        let (frontier, is_alone) = (self.order.frontier().0, call.start_ns >= self.parallel_until_ns);
        if place >= frontier || (is_alone && chain.as_ref().is_some_and(|chain| chain.place == frontier)) {
            self.order.settle(place);
        }
        let last = chain.map_or_else(|| LastCall::new(call, None), |chain| chain.last);
        self.extend(Chain { message: id, place, chance: 1.0, guessed: None, last }, call, claim.rule, claims);
        let message = self.messages.get_mut(&place).expect("it is held");
        message.is_in_doubt &= std::mem::replace(&mut message.is_named, true);
        message.begun_ns = begun_ns.into_iter().chain(message.begun_ns).min();
        if message.span.resp_bytes > 0 {
            self.acknowledges_first = call.start_ns >= message.ready_ns;
        }
    }

    /// For a call for this message: whether its thread, or any, has work on another in hand.
    fn note_overlap(&mut self, call: &Span, place: u64) {
        let latest = self.threads.get(call.thread).and_then(|thread| thread.0.last()).filter(|it| it.place != place);
        let overlaps = latest.is_some_and(|it| it.last.answered_ns > call.start_ns || self.steps.goes_on(it.last.step));
        if overlaps {
            self.overlaps_until_ns = call.start_ns + OVERLAP_MEMORY_NS;
        }
        let before = self.messages.get(&(place - 1)).filter(|message| message.begun_ns.is_some());
        if overlaps || before.is_some_and(|message| message.is_busy || message.sure_ns > call.start_ns) {
            self.parallel_until_ns = call.start_ns + OVERLAP_MEMORY_NS;
        }
    }

    fn doubt(&mut self, place: u64, chance: f32) {
        self.messages.entry(place).and_modify(|message| message.is_in_doubt |= chance >= RIVAL_CHANCE_MIN);
    }

    fn follow(&mut self, chain: &mut Chain, call: &Span) {
        self.steps.note_sequel(&chain.last, call, !self.messages.contains_key(&chain.place));
        chain.last = LastCall::new(call, Some(chain.last));
    }

    fn extend(&mut self, mut chain: Chain, call: &Span, rule: Option<Rule>, claims: &mut Claims) {
        claims.insert(call.id, Claim { message: chain.message, rule });
        chain.guessed.iter_mut().filter(|it| it.len() < GUESSED_MAX).for_each(|guessed| guessed.push(call.id));
        if let Some(message) = self.messages.get_mut(&chain.place).filter(|message| message.begun_ns.is_none()) {
            (message.begun_ns, message.sure_ns, message.last_ns) =
                (Some(handled_ns(call)[0]), call.start_ns, call.start_ns);
        }
        self.threads.get_or_insert_with(call.thread, Thread::default).push(chain, &self.steps);
    }
}
