//! Where a pool's thread begins its next request, among its calls after a response.
//!
//! The first of them may be left over from the request that was answered, as from a hook on close. While requests queue,
//! the next has always been read by then, so no response can refute a wrong guess. Each class of call in each place
//! therefore needs passes that the other reading would have failed.

use reqpath_records::{MILLISECOND_NS, Name, Turns};

use super::budget::Recent;
use super::ledger::Work;
use super::proof::Credit;

const NAMES_KEPT: usize = 1024;
/// A response leaves at most so many calls behind.
const PLACES: usize = 4;
/// Where routes tell nothing of a call, either foretells it this often in a row once in 65,000 tries.
const STREAK_MIN: u8 = 16;
/// A thread that is silent for longer has probably waited for work.
const PROMPT_NS_MAX: i64 = 50 * MILLISECOND_NS;
/// A call that follows the thread's last message more closely may be part of the same work.
const UNPROMPTED_NS_MIN: i64 = 5 * MILLISECOND_NS;

pub(super) enum Opening {
    /// The call is for the request that the thread will answer next.
    Own,
    LeftOver(Work),
    Unproven,
}

#[derive(Clone, Copy)]
struct Call {
    class: Name,
    /// When the thread's response or latest reply came, and when it made the call.
    free_ns: i64,
    sent_ns: i64,
}

/// What a thread has done since its last response.
#[derive(Default)]
pub(super) struct Turn {
    pub answered: Option<Work>,
    began_ns: i64,
    free_ns: i64,
    first_calls: Vec<Call>,
    pub calls: usize,
    has_opened: bool,
}

impl Turn {
    pub fn after(answered: Work, time_ns: i64) -> Self {
        Turn { answered: Some(answered), began_ns: time_ns, free_ns: time_ns, ..Turn::default() }
    }

    pub fn call(&mut self, class: Name, sent_ns: i64) {
        self.first_calls.extend((self.calls < PLACES).then_some(Call { class, free_ns: self.free_ns, sent_ns }));
        (self.calls, self.free_ns) = (self.calls + 1, sent_ns);
    }

    pub fn began_promptly(&self) -> bool {
        self.first_calls.first().is_some_and(|call| call.sent_ns - call.free_ns <= PROMPT_NS_MAX)
    }

    pub fn goes_on(&self, now_ns: i64) -> bool {
        now_ns - self.free_ns <= PROMPT_NS_MAX
    }

    pub fn is_unprompted(&self, now_ns: i64) -> bool {
        self.answered.is_some() && now_ns - self.free_ns >= UNPROMPTED_NS_MIN
    }

    pub fn began_before(&self, time_ns: i64) -> bool {
        self.answered.is_some() && self.began_ns < time_ns
    }

    pub fn reply(&mut self, time_ns: i64) {
        self.free_ns = time_ns;
    }
}

/// Foretells a call by the last in its place.
#[derive(Default)]
struct Forecast {
    class: Option<Name>,
    /// How often it alone has been right since it last missed.
    streak: u8,
}

/// For one class in one place.
#[derive(Clone, Copy, Default)]
struct Credits {
    own: Credit,
    left_over: Credit,
}

#[derive(Default)]
pub(super) struct Openings {
    pub turns: Turns,
    credits: Recent<(Name, usize), Credits, NAMES_KEPT>,
    /// The route, first call and number of calls of turns that followed no response.
    clean: Recent<(Name, Name, usize), (), NAMES_KEPT>,
    /// By a turn's own route and a place, and the same by the route before it.
    forecasts: [Recent<(Name, usize), Forecast, NAMES_KEPT>; 2],
}

impl Openings {
    /// For the call that a thread is about to make.
    pub fn judge(&self, turn: &mut Turn, class: Name, now_ns: i64) -> Opening {
        let Some(answered) = turn.answered.filter(|_| !turn.has_opened && turn.calls < PLACES) else {
            return Opening::Own;
        };
        let Credits { own, left_over } = self.credits.get((class, turn.calls)).copied().unwrap_or_default();
        let forecast = self.forecasts[1].get((answered.method, turn.calls));
        if left_over.holds() || forecast.is_some_and(|it| it.streak >= STREAK_MIN && it.class == Some(class)) {
            return Opening::LeftOver(answered);
        }
        turn.has_opened = own.holds_for_kind() || own >= Credit::default() && !turn.goes_on(now_ns);
        if turn.has_opened { Opening::Own } else { Opening::Unproven }
    }

    /// For a turn that ends in the response to a request of this route, which was read then.
    pub fn record(&mut self, turn: &Turn, route: Name, read_ns: i64) {
        for (place, &Call { class, free_ns, sent_ns }) in turn.first_calls.iter().enumerate() {
            let (shape, is_early) = ((route, class, turn.calls - place), sent_ns < read_ns);
            let Some(answered) = turn.answered else {
                if !is_early {
                    self.clean.insert(shape, ());
                }
                return;
            };
            let [follows_own, follows_last] = self.foretell(class, place, [route, answered.method]);
            let was_idle = read_ns - free_ns > sent_ns - read_ns;
            let is_own = !is_early && !follows_last;
            if !is_own || was_idle || follows_own || self.clean.get(shape).is_some() {
                let credits = self.credits.get_or_insert_with((class, place), Credits::default);
                credits.own.record_for_kind(is_own);
                credits.left_over.record_for_kind(!is_own && sent_ns - free_ns <= PROMPT_NS_MAX);
                if is_own {
                    return;
                }
            }
        }
    }

    /// For each of the two routes: whether the calls in this place go by it, and not by the other.
    fn foretell(&mut self, class: Name, place: usize, routes: [Name; 2]) -> [bool; 2] {
        let hits = [0, 1]
            .map(|side| self.forecasts[side].get((routes[side], place)).is_some_and(|it| it.class == Some(class)));
        [0, 1].map(|side| {
            let it = self.forecasts[side].get_or_insert_with((routes[side], place), Forecast::default);
            it.streak = if hits[side] { it.streak.saturating_add((!hits[1 - side]).into()) } else { 0 };
            it.class = Some(class);
            it.streak >= STREAK_MIN
        })
    }
}
