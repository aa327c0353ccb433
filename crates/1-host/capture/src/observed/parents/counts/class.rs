//! What is known of one class of calls, and how much doubt that leaves in a call or a request.

use reqpath_records::{Name, SpanId};

use super::balance::Balance;
use super::batches::Batches;
use super::spread::Spread;
use super::tally::Count;
use super::workers::Workers;
use super::{PAIRS_MAX, UNPROVEN, Work};

/// A route is taken to have had so many requests with any number of calls.
const UNSEEN_REQUESTS: f32 = 0.01;
const MEMORY_JOBS: f32 = 32.0;
/// From this mean on, more than a few requests with several calls make them in several rounds.
const SEVERAL_ROUNDS: f32 = 1.1;
const MEMORY_ALONE: f32 = 64.0;
const MEMORY_LACKING: f32 = 64.0;
/// Of calls that a route does not always make, and of strays.
const MEMORY_CALLS: f32 = 1024.0;
/// A route may have batches, or workers, if one in so many of its requests with several calls looks like it.
const SUSPECT_FACTOR: f32 = 10.0;
/// The requests that may lack a call, for each surplus one. This makes up for `UNPROVEN`, and for the starters' first calls.
const LACKING_FACTOR: f32 = 3.0;
/// While a load rises, batches hold up to so many times the calls that their intervals have yet shown.
const BATCHES_FACTOR: f32 = 2.0;
/// Where the numbers vary, a sharing that moves this share of the calls leaves no trace that a test could find in time.
const UNSEEN_SHARE: f32 = 0.015;

/// How a call comes in its work.
#[derive(Clone, Copy, Default)]
pub(super) struct Occasion {
    pub nth: u16,
    /// No other request can be waiting for it.
    pub is_alone: bool,
    pub is_in_crowd: bool,
    /// A task that another has made goes on to it from a reply.
    pub task_goes_on: bool,
    /// Its work has another out.
    pub is_beside: bool,
}

/// One route's calls of one class. Those after the response are counted apart, together with the earlier ones.
pub(super) struct Habit {
    route: Name,
    is_late: bool,
    pub spread: Spread,
    pub balance: Balance,
    /// Moving means over its requests with several calls: those with two out at once, their rounds of calls,
    /// and those in which a helper went from call to call, or the task that responded did.
    parallel: f32,
    rounds: f32,
    by_helpers: f32,
    by_responders: f32,
}

impl Habit {
    /// How far its helpers look like shared workers, before any test.
    fn suspicion_of_workers(&self, occasion: Occasion) -> f32 {
        // Workers that are seldom all busy seldom go on, so such a call is suspect by itself.
        let of_this_call = if occasion.task_goes_on { 1.0 - SUSPECT_FACTOR * self.by_responders } else { 0.0 };
        (SUSPECT_FACTOR * self.by_helpers).max(of_this_call).min(1.0)
    }

    pub fn add(&mut self, count: Option<&Count>, responder: Option<i64>, crowd: f32, had_time: bool, missed: u32) {
        let calls = count.map_or(0, |it| it.calls);
        self.spread.add(calls, had_time, missed);
        if !self.spread.is_constant() {
            self.balance.add(calls, crowd, &self.spread);
        }
        if let Some(count) = count.filter(|it| it.calls > 1) {
            let weight = 1.0 / self.spread.reaching(2).clamp(1.0, MEMORY_JOBS);
            self.parallel += weight * (f32::from(count.rounds < count.calls) - self.parallel);
            self.rounds += weight * (f32::from(count.rounds) - self.rounds);
            self.by_helpers +=
                weight * (f32::from(count.runner.is_some_and(|it| Some(it) != responder)) - self.by_helpers);
            self.by_responders +=
                weight * (f32::from(count.runner.is_some() && count.runner == responder) - self.by_responders);
        }
    }
}

#[derive(Default)]
pub(super) struct Class {
    pub habits: Vec<Habit>,
    /// All its calls, less those that the rule has given to a request.
    pub missed: u32,
    pub workers: Workers,
    pub batches: Batches,
    /// The process's responses when the last request to begin such calls did so, or was answered if that came first.
    pub responses: u32,
    /// When the last reply was read.
    pub replied_ns: i64,
    /// The newest calls that have had one, of two works: when each was sent, and the first span of its work.
    answered: [Option<(i64, SpanId)>; 2],
    pub latency_ns: f32,
    /// A moving share of the first calls: those for which nobody else could be waiting. All sharing is among the rest.
    alone: f32,
    /// Its calls for which somebody could. Only those have put it to any test.
    in_company: f32,
    /// Its calls for no request by a thread that serves, and those that went to a route which does not always make one.
    strays: f32,
    optional: f32,
    /// Its calls that another request may lack, and the requests that may: those with few, which lasted for another's.
    pub surplus: f32,
    lacking: f32,
}

impl Class {
    pub fn place(&self, route: Name, is_late: bool) -> Option<usize> {
        self.habits.iter().position(|it| (it.route, it.is_late) == (route, is_late))
    }

    pub fn note(&mut self, strays: f32, optional: f32) {
        let kept = if self.strays + self.optional > MEMORY_CALLS { 0.5 } else { 1.0 };
        (self.strays, self.optional) = ((kept * self.strays + strays).max(0.0), kept * self.optional + optional);
    }

    /// Has a route's requests counted from now on, as far as there is room. So many have been answered.
    pub fn enrol(&mut self, route: Name, is_late: bool, responses: u32) {
        if self.place(route, is_late).is_none() && self.habits.len() < PAIRS_MAX {
            // The late calls of earlier requests may be yet to come.
            let spread =
                if is_late { Spread::after_none(0, self.missed) } else { Spread::after_none(responses, self.missed) };
            let (balance, parallel, rounds, by_helpers, by_responders) = Default::default();
            self.habits.push(Habit { route, is_late, spread, balance, parallel, rounds, by_helpers, by_responders });
        }
    }

    pub fn note_company(&mut self, Occasion { nth, is_alone, .. }: Occasion) {
        self.in_company += f32::from(!is_alone);
        if nth == 1 {
            self.alone += (f32::from(is_alone) - self.alone) / MEMORY_ALONE;
        }
    }

    /// For the reply to a call that this work has sent then.
    pub fn reply(&mut self, first: SpanId, sent_ns: i64, now_ns: i64) {
        self.workers.reply();
        let same = self.answered.iter().position(|it| it.is_some_and(|(_, work)| work == first));
        let place = same.unwrap_or(usize::from(self.answered[1] < self.answered[0]));
        self.answered[place] = self.answered[place].max(Some((sent_ns, first)));
        let weight = if self.latency_ns == 0.0 { 1.0 } else { 1.0 / MEMORY_JOBS };
        self.latency_ns += weight * ((now_ns - sent_ns) as f32 - self.latency_ns);
    }

    /// Whether a call of another work than these has been sent since then, and had its reply.
    pub fn has_served_others(&self, works: [SpanId; 2], since_ns: i64) -> bool {
        self.answered.iter().flatten().any(|(sent_ns, work)| *sent_ns >= since_ns && !works.contains(work))
    }

    /// Whether every request of this route makes an `nth` call. With no route: of all that ever do.
    pub fn is_required(&self, route: Option<Name>, nth: u16) -> bool {
        let fits = |it: &&Habit| !it.is_late && route.map_or(it.spread.reaching(nth) > 0.0, |route| route == it.route);
        let mut spreads = self.habits.iter().filter(fits).map(|it| &it.spread).peekable();
        spreads.peek().is_some() && spreads.all(|it| !it.is_young() && nth <= it.fewest())
    }

    /// For an `nth` call that a rule gives to this route. Gives the share of such calls that may be strays.
    pub fn weigh_strays(&mut self, route: Name, nth: u16, prior: f32) -> f32 {
        if !self.place(route, false).is_some_and(|place| self.habits[place].spread.is_optional(nth)) {
            return 0.0;
        }
        self.note(0.0, 1.0);
        (self.strays + prior) / (self.strays + prior + self.optional)
    }

    /// Whether one helper at a time works off a queue of these calls. The matcher follows such a queue by its
    /// times, and rates that itself. Naming the helper's starter would only keep it from that.
    pub fn is_queue(&self) -> bool {
        // One route's numbers swing with each long job, so all are taken together.
        let spreads = |is_late| self.habits.iter().filter(move |it| it.is_late == is_late).map(|it| &it.spread);
        let is_served =
            |it: &Habit| !it.is_late && it.by_helpers > 0.5 && it.spread.has_extras() && it.spread.is_exposed();
        self.workers.is_single()
            && self.habits.iter().any(is_served)
            && [false, true].into_iter().any(|is_late| Spread::have_call_for_each(spreads(is_late)))
    }

    /// For a work whose route only its response will tell.
    pub fn doubt_of_chain(&self, occasion: Occasion) -> f32 {
        self.doubt(|habit| !habit.is_late, occasion)
    }

    /// The share of a route's calls that may be others', if they vary at all. Nobody waits for one that `is_alone`.
    fn foreign_share(&self, habit: &Habit, occasion: Occasion) -> f32 {
        let Occasion { is_alone, is_beside, .. } = occasion;
        if is_alone {
            return habit.balance.foreign_share();
        }
        if habit.spread.has_few_callers() {
            return UNPROVEN;
        }
        // A request that joins a batch in each round may yet have calls, so the number with none is no bound.
        let of_batches = match SUSPECT_FACTOR * habit.parallel > 1.0 && habit.rounds > SEVERAL_ROUNDS {
            true => habit.rounds * self.batches.foreign_share(),
            false => habit.spread.rider_share().min(self.batches.foreign_share()),
        };
        // A request that sends a batch itself, call by call, is like a lock's holder.
        let of_batches = match habit.is_late {
            // A buffer that is sent when full has no window, so no interval rules it out.
            true => of_batches.max(habit.spread.rider_share()),
            // Among single calls, the few that go together are where batches are.
            false if is_beside && habit.rounds > SEVERAL_ROUNDS => {
                habit.rounds * self.batches.foreign_share() / habit.parallel.max(1.0 / MEMORY_JOBS)
            }
            false => of_batches * (SUSPECT_FACTOR * habit.parallel.max(habit.by_helpers)).min(1.0),
        };
        let of_workers = self.workers.probability(habit.suspicion_of_workers(occasion));
        (BATCHES_FACTOR * of_batches).max(UNPROVEN * of_workers).max(habit.balance.foreign_share())
    }

    pub fn doubt_of_route(&mut self, work: &Work, is_late: bool, occasion: Occasion) -> f32 {
        let (route, Occasion { nth, is_alone, .. }) = (work.method, occasion);
        let Some(place) = self.place(route, is_late) else { return if is_alone { 0.0 } else { UNPROVEN } };
        self.habits[place].spread.see(nth);
        self.surplus += f32::from(self.habits[place].spread.is_surplus(nth));
        let of_phase = |is_late| self.doubt(|habit| (habit.route, habit.is_late) == (route, is_late), occasion);
        // A helper that goes on after the response may have begun before it.
        let goes_on = !is_late
            && work.task.is_some()
            && self.place(route, true).is_some_and(|late| self.habits[late].spread.has_extras());
        // A buffer's first call may be all that has been seen of it.
        let is_new_to_route =
            self.habits[place].spread.has_few_callers() && !is_alone && (is_late || self.surplus > 0.0);
        of_phase(is_late).max(if goes_on { of_phase(true) } else { 0.0 }).max(if is_new_to_route {
            UNPROVEN
        } else {
            0.0
        })
    }

    /// For a work's `nth` call. Its route is any that fits.
    fn doubt(&self, fits: impl Fn(&Habit) -> bool, occasion @ Occasion { nth, is_alone, .. }: Occasion) -> f32 {
        let (mut reached, mut doubt, mut is_new) = (0.0, 0.0, nth > 1 && !is_alone);
        for habit in self.habits.iter().filter(|it| fits(it)) {
            let requests = habit.spread.reaching(nth).max(if nth == 1 { 1.0 } else { UNSEEN_REQUESTS });
            (reached, is_new) = (reached + requests, is_new && habit.spread.is_new(nth));
            let mut share = 0.0;
            if habit.spread.has_extras() || nth > habit.spread.usual() {
                share = self.foreign_share(habit, occasion) * habit.spread.concentration(nth);
                share = share.min(habit.spread.suspect_share(nth));
                share /= if is_alone { 1.0 } else { 1.0 - self.alone };
                // A crowd gets no credit from calm times, and shared workers pass the test of queues too often in one.
                if occasion.is_in_crowd {
                    let of_batches = self.batches.foreign_share() * (SUSPECT_FACTOR * habit.parallel).min(1.0);
                    share = share.max(of_batches).max(UNPROVEN * habit.suspicion_of_workers(occasion));
                }
            }
            // Calls that the rule has missed may explain a lack, but so may a buffer that is sent when full.
            if habit.is_late && !is_alone && habit.spread.is_uneven() {
                share = share.max(UNPROVEN);
            }
            let may_be_unseen = !is_alone && !habit.spread.is_constant() && self.surplus > 0.0;
            doubt += requests * share.max(if may_be_unseen { UNSEEN_SHARE } else { 0.0 });
        }
        // By the rule of succession. Two requests can trade calls and keep their numbers, but not every time.
        let untested = if is_alone { 0.0 } else { 1.0 / (1.0 + self.in_company) };
        if is_new { UNPROVEN } else { UNPROVEN.min(untested.max(doubt / reached.max(f32::MIN_POSITIVE))) }
    }

    /// For a request with so many calls, which `had_time` if another's call lay within it.
    pub fn doubt_of_request(&mut self, place: usize, calls: u16, crowd: f32, had_time: bool) -> f32 {
        let habit = &self.habits[place];
        let is_short = calls < habit.spread.usual();
        let kept = if is_short && had_time { 1.0 - 1.0 / (MEMORY_LACKING + 2.0 * crowd) } else { 1.0 };
        (self.surplus, self.lacking) = (kept * self.surplus, kept * self.lacking + f32::from(is_short && had_time));
        // One call may serve all who wait, and then nobody has an extra one.
        let of_waits = if is_short && !habit.spread.is_lack_missed() && habit.balance.have_fewer_waited() {
            self.foreign_share(habit, Occasion { is_alone: true, ..Occasion::default() })
        } else {
            0.0
        };
        let lacking_share =
            if had_time { (LACKING_FACTOR * self.surplus / self.lacking.max(1.0)).min(1.0) } else { 0.0 };
        let is_suspect = lacking_share > 0.0 && (is_short || habit.spread.has_extras());
        let concentration = habit.spread.concentration(habit.spread.usual().saturating_add(1));
        let share = if is_suspect { self.foreign_share(habit, Occasion::default()) * concentration } else { 0.0 };
        UNPROVEN.min(of_waits.max(share.min(UNPROVEN) * lacking_share))
    }
}
