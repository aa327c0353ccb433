//! Gives each of a consumer's calls to a message, and says how sure that is.

use reqpath_records::{MILLISECOND_NS, SECOND_NS, Span, SpanId};

use super::chains::{Chain, LastCall, PAUSE_NS_MAX, Thread};
use super::rounds::Rounds;
use super::runs::Passes;
use super::topics::Topic;
use super::unseen::has_waited;
use super::{
    Claim, Claims, Consumer, EXCEPTION_CASES, HABIT_CASES, Habit, IDLE_NS, QUIET_NS, Scene, handled_ns,
    is_acknowledgement,
};

/// A link with a lower chance is reported as unproven.
pub(super) const SURE: f32 = 0.9;
/// A message with this chance of a call that went to another may lack it.
const RIVAL_CHANCE_MIN: f32 = 0.05;
/// With several messages in hand, about this share of calls goes on with a chain that an earlier mistake has ended.
const MISFIT: f32 = 0.005;
/// In drawn pools, up to this share of the first calls that seem to pass over a message are that message's own.
const OVERTAKES_SKIPPED: f32 = 0.05;
const OVERLAP_MEMORY_NS: i64 = 10 * SECOND_NS;
/// Even a method that has always opened a message may be called again for the same one.
const OPENS_MAX: f32 = 0.999_999;
/// Whether a failed call is tried again is an even chance, which counts as this many cases.
const UNSEEN_RETRIES: f32 = 0.2;
const STRAY_SHARE_MAX: f32 = 0.1;
const GUESSED_MAX: usize = 256;
/// The share of a method's calls that no reply sets off: at first, and at least.
const FIRST_UNPROMPTED: f32 = 0.5;
const UNPROMPTED_MIN: f32 = 0.01;

#[derive(Clone, Copy, Default)]
pub(super) struct Method {
    opens: Habit,
    /// It opens no message: for no known reason, and just after a like call has failed.
    repeats: Habit,
    retries: Habit,
    /// Its `opens` and `repeats`, apart by whether the work in hand has yet to call it. That tells if calls come in any order.
    by_case: [[Habit; 2]; 2],
    rounds: Rounds,
    pub topic: Topic,
    pub passes: Passes,
    /// Where a message has come in a pause before it, it is soon after that message.
    wakes: Habit,
    /// It is called while there is no message to work on.
    strays: Habit,
    /// It is called at even intervals, as by a timer.
    keeps_time: Habit,
    /// It fits no reply of its thread better than a call at a random time would.
    unprompted: Habit,
    called_ns: i64,
    interval_ns: i64,
    mean_interval_ms: Habit,
}

impl Method {
    fn note(&mut self, at_ns: i64, strays: bool) {
        let interval_ns = at_ns - self.called_ns;
        self.keeps_time.add((interval_ns - self.interval_ns).abs() < interval_ns / 50);
        if self.strays.cases > 0.0 {
            self.mean_interval_ms.add(interval_ns.min(PAUSE_NS_MAX) as f32 / MILLISECOND_NS as f32);
        }
        if strays {
            self.unprompted.add(true);
        }
        (self.called_ns, self.interval_ns) = (at_ns, interval_ns);
        self.strays.add(strays);
    }

    fn note_opens(&mut self, opens: bool, case: usize, has_seen_all_messages: bool) {
        let [opens_in_case, repeats_in_case] = &mut self.by_case[case];
        [&mut self.opens, opens_in_case].into_iter().for_each(|habit| habit.add(opens));
        if has_seen_all_messages {
            [&mut self.repeats, repeats_in_case].into_iter().for_each(|habit| habit.add_among(!opens, EXCEPTION_CASES));
        }
    }

    fn in_case(self, case: usize, like_calls: usize) -> Self {
        if let Some(opens) = self.rounds.opens(like_calls) {
            return Method { opens, repeats: Habit { share: 1.0 - opens.share, ..opens }, ..self };
        }
        let [opens, repeats] = self.by_case[case];
        if opens.holds().is_some() { Method { opens, repeats, ..self } } else { self }
    }

    /// For one that usually opens a message.
    fn chance_of_opening(&self, may_be_retry: bool) -> f32 {
        let Habit { cases, share } = self.retries;
        match may_be_retry {
            true => 1.0 - (cases * share + 0.5 * UNSEEN_RETRIES) / (cases + UNSEEN_RETRIES),
            false if self.opens.cases < 3.0 => OPENS_MAX,
            false => self.opens.share.min(1.0 - self.repeats.share).clamp(SURE, OPENS_MAX),
        }
    }

    /// The chance that none of the chains, which a call fits this well in all, has set it off.
    fn weigh_unprompted(&mut self, fit: f32) -> f32 {
        if self.mean_interval_ms.share <= 0.0 {
            return 0.0;
        }
        let share = if self.unprompted.cases > 0.0 { self.unprompted.share } else { FIRST_UNPROMPTED };
        let at_random = share.max(UNPROMPTED_MIN) / self.mean_interval_ms.share;
        let chance = at_random / (at_random + fit);
        self.unprompted.add(chance);
        chance
    }
}

/// One of its thread's chains that a call may go on with.
#[derive(Clone, Copy)]
struct Candidate {
    index: usize,
    place: u64,
    last: LastCall,
    is_named: bool,
    fit: f32,
    chance: f32,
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
        if self.acknowledges_aside(call, scene) {
            return;
        }
        let free_ns = self.threads.get(call.thread).map_or(i64::MIN, |thread| thread.free_ns(call.start_ns));
        if named.is_none() && !is_acknowledgement(call) {
            self.fan_outs.note(call, free_ns);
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
        let has_next = self.order.delivery(frontier + 1).is_some_and(|(_, ready_ns)| ready_ns <= call.start_ns);
        // A consumer that keeps no order may yet turn to a message that the order has passed over.
        let mut reached = self.messages.range(..=frontier).rev().take(GUESSED_MAX);
        let may_go_back = self.audit.is_refuted() && reached.any(|(_, it)| !it.is_named && it.is_contested);
        // Whether it opens the next message, if the times leave no doubt.
        let opens = match (current, next_ns) {
            (Some(current), Some(ready_ns)) => {
                has_waited(self.worked_until_ns(current.place, &current.last), ready_ns, call.start_ns).then_some(true)
            }
            (Some(_), None) => (chance >= SURE && !has_next && !may_go_back).then_some(false),
            (None, next_ns) => next_ns.map(|_| true),
        };
        let waking = current.and_then(|current| {
            let free_ns = self.worked_until_ns(current.place, &current.last);
            let ready_ns = self.order.next_delivery_ns(free_ns).filter(|ready_ns| *ready_ns <= call.start_ns)?;
            (call.start_ns - free_ns > 2 * IDLE_NS).then(|| has_waited(free_ns, ready_ns, call.start_ns))
        });
        let latest = self.threads.get(call.thread).and_then(|thread| thread.0.last()).map(|chain| chain.last);
        let like_calls = current.map(|it| it.last).or(latest).map_or(0, |last| last.count_like(call));
        let method = self.methods.get_or_insert_with((call.method, named.is_some()), Method::default);
        // The count may have been lost, and then the next message tells nothing.
        let opens = opens.or(waking.and_then(|wakes| {
            method.wakes.add(wakes);
            (wakes && method.wakes.is_settled()).then_some(true)
        }));
        // Its message may have been given up, as it took so long.
        let is_late = has_next && method.opens.holds() == Some(true);
        let (known, is_idle) = (*method, current.is_none() && next_ns.is_none() && !is_late);
        let is_expected = current.is_some_and(|it| self.steps.expects(&it.last, call));
        let strays = known.strays.share > 0.5 && !is_expected;
        let may_be_retry = current.is_some_and(|it| it.last.before(call).0.may_be_retried_by(call));
        let case = usize::from(current.is_some_and(|it| it.last.count_like(call) == 0));
        match opens.filter(|_| !strays) {
            Some(opens) if may_be_retry => method.retries.add(!opens),
            Some(opens) => {
                method.note_opens(opens, case, self.unseen.is_ruled_out());
                method.rounds.note(like_calls, opens);
            }
            None => {}
        }
        let known = known.in_case(case, like_calls);
        method.note(call.start_ns, is_idle && named.is_none());
        // A value names no message if two hold it, as after a redelivery.
        let when_named = self.methods.get((call.method, true)).and_then(|method| method.opens.holds());
        let is_new = known.opens.cases < 3.0;
        let habit = known.opens.holds().or(when_named.filter(|_| is_new && opens.is_none()));
        if let Some(message) = named {
            self.name(message, call, current.filter(|_| habit != Some(true)), claims);
            // A value from an earlier call's answer proves no more than that call's own link.
            if call.shares.and_then(|id| claims.get(id)).is_some_and(|it| it.has_rivals) {
                claims.get_mut(call.id).into_iter().for_each(|claim| claim.has_rivals = true);
            }
            return;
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
        if let Some(current) = current.filter(|_| may_go_back && habit != Some(false)) {
            let in_order = self.audit.chance();
            let chain = &mut self.chains(call)[current.index];
            chain.in_order = chain.in_order.min(in_order);
        }
        let opens = match (habit, current) {
            _ if known.strays.share > 0.5 => return self.go_on(call, &candidates, Some(belongs), claims),
            (Some(true), _) => known.chance_of_opening(may_be_retry),
            (_, None) => return,
            (Some(false), _) if self.place_in_pass(call, candidates[0].place, claims) => return,
            (Some(false), _) => return self.go_on(call, &candidates, Some(belongs), claims),
            (None, Some(current)) if current.is_named || known.opens.cases == 0.0 => {
                return self.go_on(call, &candidates, None, claims);
            }
            (None, Some(_)) => known.opens.share.clamp(1.0 - OPENS_MAX, OPENS_MAX),
        };
        if opens > 0.5 {
            self.line_up(call);
        }
        match self.order.advance(call.start_ns, free_ns, opens) {
            opens if opens > 0.5 => self.begin(call, free_ns, belongs * opens, claims),
            opens => self.go_on(
                call,
                &candidates,
                (habit.is_none() || may_be_retry).then_some(belongs * (1.0 - opens)),
                claims,
            ),
        }
    }

    /// One that hands its messages to other threads and acknowledges them at once races their first calls, and opens none.
    fn acknowledges_aside(&mut self, call: &Span, scene: &Scene) -> bool {
        if !is_acknowledgement(call) {
            return false;
        }
        self.acknowledges_meanwhile.add(scene.work.contains(call.last_ns()));
        let methods = [false, true].map(|is_named| self.methods.get((call.method, is_named)));
        let comes_first = methods.into_iter().flatten().any(|it| it.opens.share > 1.0 - SURE);
        comes_first && self.acknowledges_meanwhile.share > 1.0 - SURE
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
            fit: self.steps.weigh(&chain.last, call),
            chance: 0.0,
        }));
        let total: f32 = candidates.iter().map(|it| it.fit).sum();
        let is_among = if candidates.len() > 1 { 1.0 - MISFIT } else { 1.0 };
        candidates.iter_mut().for_each(|it| it.chance = is_among * it.fit / total);
        candidates.sort_by(|a, b| b.chance.total_cmp(&a.chance));
        candidates
    }

    pub(super) fn chains(&mut self, call: &Span) -> &mut Vec<Chain> {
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
    fn begin(&mut self, call: &Span, free_ns: i64, opens: f32, claims: &mut Claims) {
        let (place, chance) = self.order.frontier();
        let Some((message, ready_ns)) = self.order.delivery(place) else { return };
        self.note_overlap(call, place);
        let rivals = Vec::from_iter(self.order.rivals().filter(|_| chance * opens < SURE));
        rivals.into_iter().for_each(|(rival, chance)| self.doubt(rival, chance));
        // Among several workers, a message that seems skipped may only be slow to begin.
        let is_begun = self.messages.get(&(place - 1)).is_none_or(|before| before.begun_ns.is_some());
        let may_overtake = (!is_begun || self.order.skips()) && call.start_ns < self.parallel_until_ns;
        let alone = if may_overtake { 1.0 - OVERTAKES_SKIPPED } else { 1.0 };
        let is_chosen = self.contest(place, call.start_ns) || (may_overtake && self.audit.is_refuted());
        let in_order = if is_chosen { self.audit.chance() } else { alone };
        let run = self.run_of(place);
        self.messages.entry(place).and_modify(|it| (it.is_in_doubt, it.run) = (false, run));
        if chance < SURE && self.order.skips() && !has_waited(free_ns, ready_ns, call.start_ns) {
            self.unseen.suspect();
        }
        let chance = chance * opens * self.unseen.weigh(free_ns, ready_ns, call.start_ns);
        if chance >= SURE && !self.messages.contains_key(&place) {
            self.calls = Habit { cases: HABIT_CASES, share: 1.0 };
        }
        let chain = Chain {
            message,
            place,
            chance,
            in_order,
            is_one: opens,
            has_rivals: false,
            guessed: Some(Vec::new()),
            last: LastCall::new(call, None),
        };
        self.extend_by_time(chain, call, true, claims);
    }

    /// A thread with several messages in hand may be going on with one whose work has paused for too long to be followed.
    fn chance_of_prompt(&mut self, call: &Span, candidates: &[Candidate]) -> f32 {
        let is_expected = candidates.iter().any(|it| self.steps.expects(&it.last, call));
        let fit = if is_expected { f32::INFINITY } else { candidates.iter().map(|it| it.fit).sum() };
        let method = self.methods.get_mut((call.method, false)).filter(|_| call.start_ns < self.overlaps_until_ns);
        let unprompted = method.map_or(0.0, |method| method.weigh_unprompted(fit));
        if self.methods.get((call.method, false)).is_some_and(|method| method.keeps_time.share < 0.5) {
            self.steps.note_unprompted(candidates[0].last.step, unprompted);
        }
        1.0 - unprompted
    }

    /// Takes the chance that the call opens no message. If nothing is known of that, the link is left to the matcher.
    fn go_on(&mut self, call: &Span, candidates: &[Candidate], chance: Option<f32>, claims: &mut Claims) {
        let [best, rivals @ ..] = candidates else { return };
        for rival in rivals.iter().take_while(|rival| rival.chance >= RIVAL_CHANCE_MIN) {
            self.chains(call)[rival.index].chance *= 1.0 - rival.chance;
            self.doubt(rival.place, if best.chance < SURE { rival.chance } else { 0.0 });
        }
        let follows = best.chance * self.chance_of_prompt(call, candidates);
        let mut chain = self.chains(call).remove(best.index);
        chain.chance *= follows * chance.unwrap_or(1.0);
        chain.guessed.iter_mut().filter(|_| follows < SURE).for_each(Vec::clear);
        chain.is_one = if follows < SURE { 1.0 } else { chain.is_one * follows * chance.unwrap_or(1.0) };
        self.follow(&mut chain, call);
        let is_claimed = chance.is_some() || chain.chance.min(chain.in_order) < SURE;
        // If it has opened a later message after all, the calls that follow it are that one's too.
        if chance.is_none() && self.order.newest_at(call.start_ns) > chain.place {
            chain.in_order = chain.in_order.min(0.5);
        }
        self.extend_by_time(chain, call, is_claimed, claims);
    }

    /// The calls that order gave to the `current` chain's message were the first of this one, unless one has named that.
    fn name(&mut self, id: SpanId, call: &Span, current: Option<&Candidate>, claims: &mut Claims) {
        claims.insert(call.id, Claim::sure(id));
        let guess = current.filter(|it| !it.is_named && it.chance >= SURE && it.last.answered_ns <= call.start_ns);
        // One that was given up as it waited has its place still, and the calls after this one are its own.
        let named = self.places.get(&id).copied().or_else(|| self.order.place_of_reported(id));
        // A call for a whole batch may hold one message's value. It then follows work on others that no value has named.
        let before =
            guess.and_then(|it| Some((self.messages.get(&it.place)?.run, self.messages.get(&(it.place - 1))?)));
        let may_serve_all = before.is_some_and(|(run, before)| before.run == run && !before.is_named);
        if let Some(place) = named.filter(|place| self.messages.get(place).is_some_and(|it| !it.is_named)) {
            self.audit_order(place, guess.map(|it| it.place), call);
        }
        if guess.zip(named).is_some_and(|(guess, named)| named + 1 < guess.place) {
            if may_serve_all {
                return;
            }
            self.unseen.confirm();
        }
        let follows = guess.map_or(1.0, |it| it.chance) * if may_serve_all { self.audit.chance() } else { 1.0 };
        let chains = self.chains(call);
        let index = guess.map(|it| it.index).or_else(|| chains.iter().rposition(|chain| chain.message == id));
        let (mut chain, mut begun_ns) = (index.map(|index| chains.remove(index)), None);
        if let Some(chain) = &mut chain {
            let guessed = chain.guessed.take().filter(|_| guess.is_some());
            let has_rivals = chain.has_rivals || chain.message != id;
            let claim = Claim { message: id, chance: Some(follows * chain.is_one), has_rivals };
            guessed.into_iter().flatten().for_each(|call| claims.insert(call, claim));
            if let Some(other) = self.messages.get_mut(&chain.place).filter(|it| it.span.id != id && !it.is_named) {
                (begun_ns, other.sure_ns, other.step) = (other.begun_ns.take(), other.ready_ns, None);
            }
            self.follow(chain, call);
        }
        let Some(place) = named else {
            self.acknowledges_first &= claims.get(id).is_some();
            return;
        };
        self.note_overlap(call, place);
        let run = self.run_of(place);
        let (frontier, is_alone) = (self.order.frontier().0, call.start_ns >= self.parallel_until_ns);
        if place >= frontier || (is_alone && chain.as_ref().is_some_and(|chain| chain.place == frontier)) {
            self.order.settle(place);
        }
        let last = chain.map_or_else(|| LastCall::new(call, None), |chain| chain.last);
        self.extend(
            Chain {
                message: id,
                place,
                chance: 1.0,
                in_order: 1.0,
                is_one: 1.0,
                has_rivals: false,
                guessed: None,
                last,
            },
            call,
            true,
            claims,
        );
        let Some(message) = self.messages.get_mut(&place) else { return };
        message.run = if message.run == 0 { run } else { message.run };
        message.is_in_doubt &= std::mem::replace(&mut message.is_named, true);
        message.begun_ns = begun_ns.into_iter().chain(message.begun_ns).min();
        if message.span.resp_bytes > 0 {
            self.acknowledges_first = call.start_ns >= message.ready_ns;
        }
    }

    /// For the first call that names the message at `named`. The order has given it the chain at `guessed`, or would open the next.
    /// A call for a whole batch may hold the value of its first or last message, so only those between bear the order out.
    fn audit_order(&mut self, named: u64, guessed: Option<u64>, call: &Span) {
        let place = guessed.unwrap_or(self.order.frontier().0 + 1);
        let has_successor = guessed.map_or(self.order.newest_at(call.start_ns) > place, |it| self.had_successor(it));
        if place != named || (has_successor && self.run_of(place) != place) {
            self.audit.note(place == named);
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

    pub(super) fn follow(&mut self, chain: &mut Chain, call: &Span) {
        self.steps.note_sequel(&chain.last, call, !self.messages.contains_key(&chain.place));
        chain.last = LastCall::new(call, Some(chain.last));
    }

    /// For a call that no value names.
    pub(super) fn extend_by_time(&mut self, mut chain: Chain, call: &Span, is_claimed: bool, claims: &mut Claims) {
        chain.has_rivals |= self.mark_rivals(chain.place, call);
        self.extend(chain, call, is_claimed, claims);
    }

    /// A call that is not claimed is left to the matcher.
    fn extend(&mut self, mut chain: Chain, call: &Span, is_claimed: bool, claims: &mut Claims) {
        let chance = is_claimed.then(|| chain.chance.min(chain.in_order));
        claims.insert(call.id, Claim { message: chain.message, chance, has_rivals: chain.has_rivals });
        chain.guessed.iter_mut().filter(|it| it.len() < GUESSED_MAX).for_each(|guessed| guessed.push(call.id));
        if let Some(message) = self.messages.get_mut(&chain.place).filter(|message| message.begun_ns.is_none()) {
            (message.begun_ns, message.sure_ns, message.last_ns) =
                (Some(handled_ns(call)[0]), call.start_ns, call.start_ns);
        }
        self.threads.get_or_insert_with(call.thread, Thread::default).push(chain, &self.steps);
    }
}
