//! Which earlier call a consumer's call follows.
//!
//! The calls for one message form a chain. A thread that works on one message at a time goes on with its latest chain. An
//! event loop has several, which are weighed by what usually follows their last calls, and how soon.

use reqpath_records::{Name, SECOND_NS, Span, SpanId};

use super::lag::Lag;
use super::{QUIET_NS, handled_ns};
use crate::recent::Recent;

/// Work that is expected to go on is waited for this long.
pub(super) const PAUSE_NS_MAX: i64 = 30 * SECOND_NS;
/// Of one thread: all its chains, and those with no call out.
const CHAINS_MAX: usize = 1024;
const ANSWERED_MAX: usize = 32;
/// A chain's later calls all count as this one.
const POSITION_MAX: u8 = 8;
const STEPS_KEPT: usize = 512;
const SEQUELS_MAX: usize = 16;
const STEP_CASES: f32 = 256.0;
/// What has never followed a step counts as this many cases.
const UNSEEN_CASES: f32 = 0.1;
/// Work is expected to go on after a step if it has done so this often, and ended there in no more than this share.
const EXPECTED_CASES_MIN: f32 = 12.0;
const ENDED_SHARE_MAX: f32 = 0.02;

/// How far a chain has come.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Step {
    method: Name,
    pub position: u8,
    has_failed: bool,
    is_answered: bool,
}

impl Step {
    pub fn may_be_retried_by(self, call: &Span) -> bool {
        self.has_failed && self.method == call.method
    }
}

pub(super) struct Chain {
    pub message: SpanId,
    pub place: u64,
    /// That its last call is that message's, if the consumer keeps its order.
    pub chance: f32,
    /// That it does, or 1 if nothing rests on that.
    pub in_order: f32,
    /// That the `guessed` calls are all one message's, whichever that is.
    pub is_one: f32,
    /// Another message was in hand at one of its calls, since the last that a value has named.
    pub has_rivals: bool,
    /// Its calls, until one names a message.
    pub guessed: Option<Vec<SpanId>>,
    pub last: LastCall,
}

#[derive(Clone, Copy)]
pub(super) struct LastCall {
    pub id: SpanId,
    pub step: Step,
    written_ns: i64,
    /// The end of time while it is open.
    pub answered_ns: i64,
    /// Of its chain's first calls.
    methods: [Name; POSITION_MAX as usize + 1],
}

impl LastCall {
    pub fn new(call: &Span, before: Option<LastCall>) -> Self {
        let position = before.map_or(0, |it| POSITION_MAX.min(it.step.position + 1));
        let step = Step { method: call.method, position, has_failed: false, is_answered: true };
        let mut methods = before.map_or([call.method; _], |it| it.methods);
        methods[usize::from(position)] = call.method;
        LastCall { id: call.id, step, methods, written_ns: handled_ns(call)[0], answered_ns: i64::MAX }
    }

    /// How many of its chain's first calls are like this one.
    pub fn count_like(&self, call: &Span) -> usize {
        self.methods[..=usize::from(self.step.position)].iter().filter(|method| **method == call.method).count()
    }

    pub fn end(&mut self, call: &Span) -> Step {
        (self.answered_ns, self.step.has_failed) = (handled_ns(call)[1], call.failed());
        self.step
    }

    /// The step as it stood when that call began, and for how long it had.
    pub fn before(&self, call: &Span) -> (Step, i64) {
        match self.answered_ns <= call.start_ns {
            true => (self.step, call.start_ns - self.answered_ns),
            false => (Step { has_failed: false, is_answered: false, ..self.step }, call.start_ns - self.written_ns),
        }
    }
}

/// One thread's chains, by the starts of their last calls.
#[derive(Default)]
pub(super) struct Thread(pub Vec<Chain>);

impl Thread {
    /// Those that are not expected to go on make room first.
    pub fn push(&mut self, chain: Chain, steps: &Steps) {
        let answered = self.0.iter().enumerate().filter(|(_, it)| it.last.answered_ns <= chain.last.written_ns);
        if answered.clone().count() >= ANSWERED_MAX || self.0.len() >= CHAINS_MAX {
            let is_over = |it: &Chain| {
                let pause_ns_max = if steps.goes_on(it.last.step) { PAUSE_NS_MAX } else { QUIET_NS };
                steps.mostly_ends(it.last.step) || chain.last.written_ns - it.last.answered_ns > pause_ns_max
            };
            let over = answered.clone().find(|(_, it)| is_over(it)).map(|(index, _)| index);
            over.or((self.0.len() >= CHAINS_MAX).then_some(0)).into_iter().for_each(|index| _ = self.0.remove(index));
        }
        self.0.push(chain);
    }

    pub fn free_ns(&self, at_ns: i64) -> i64 {
        self.0.iter().map(|chain| chain.last.answered_ns).filter(|ns| *ns <= at_ns).max().unwrap_or(i64::MIN)
    }
}

struct Sequel {
    method: Name,
    cases: f32,
    lag: Lag,
}

/// What has come of one step.
#[derive(Default)]
struct Outcomes {
    /// The commonest first.
    sequels: Vec<Sequel>,
    followed: f32,
    ended: f32,
    /// Of those that followed: the calls that nothing seems to have set off, or that came once the work seemed over.
    unprompted: f32,
}

impl Outcomes {
    fn fade(&mut self) {
        let kept = (STEP_CASES / (self.followed + self.ended)).min(1.0);
        self.sequels.iter_mut().for_each(|sequel| sequel.cases *= kept);
        [&mut self.followed, &mut self.ended, &mut self.unprompted].into_iter().for_each(|cases| *cases *= kept);
    }
}

#[derive(Default)]
pub(super) struct Steps(Recent<Step, Outcomes, STEPS_KEPT>);

impl Steps {
    pub fn note_end(&mut self, step: Step) {
        let outcomes = self.0.get_or_insert_with(step, Outcomes::default);
        outcomes.ended += 1.0;
        outcomes.fade();
    }

    /// One that `is_late` takes back the end that was noted for its chain.
    pub fn note_sequel(&mut self, last: &LastCall, call: &Span, is_late: bool) {
        let (step, lag_ns) = last.before(call);
        let outcomes = self.0.get_or_insert_with(step, Outcomes::default);
        let sequels = &mut outcomes.sequels;
        let index = sequels.iter().position(|it| it.method == call.method).unwrap_or_else(|| {
            sequels.truncate(SEQUELS_MAX - 1);
            sequels.push(Sequel { method: call.method, cases: 0.0, lag: Lag::default() });
            sequels.len() - 1
        });
        sequels[index].cases += 1.0;
        sequels[index].lag.add(lag_ns);
        sequels.sort_by(|a, b| b.cases.total_cmp(&a.cases));
        (outcomes.followed, outcomes.ended) = (outcomes.followed + 1.0, (outcomes.ended - f32::from(is_late)).max(0.0));
        outcomes.unprompted += f32::from(is_late);
        outcomes.fade();
    }

    pub fn note_unprompted(&mut self, step: Step, chance: f32) {
        self.0.get_or_insert_with(step, Outcomes::default).unprompted += chance;
    }

    /// That work which seems to end there goes on after a pause. With nothing seen yet, it is even.
    pub fn chance_of_unseen_sequel(&self, step: Step) -> f32 {
        let (unprompted, all) = self.0.get(step).map_or((0.0, 0.0), |it| (it.unprompted, it.followed + it.ended));
        ((unprompted + 1.0) / (all + 2.0)).min(1.0)
    }

    /// How well the call fits as the next of that chain.
    pub fn weigh(&self, last: &LastCall, call: &Span) -> f32 {
        let (step, lag_ns) = last.before(call);
        let all = self.0.get(step).map_or(0.0, |it| it.followed + it.ended);
        // A call that is out has no outcome of its own unless another follows meanwhile.
        let answered = self.0.get(last.step).filter(|_| !step.is_answered).map_or(0.0, |it| it.followed + it.ended);
        let (cases, lag) = self.sequel(step, call).map_or((UNSEEN_CASES, Lag::default()), |it| (it.cases, it.lag));
        cases.max(UNSEEN_CASES) / (all + answered + 1.0) * lag.density(lag_ns)
    }

    fn sequel(&self, step: Step, call: &Span) -> Option<&Sequel> {
        self.0.get(step)?.sequels.iter().find(|sequel| sequel.method == call.method)
    }

    pub fn mostly_ends(&self, step: Step) -> bool {
        self.0.get(step).is_none_or(|it| it.ended > it.followed)
    }

    pub fn goes_on(&self, step: Step) -> bool {
        self.0
            .get(step)
            .is_some_and(|it| it.followed >= EXPECTED_CASES_MIN && it.ended <= ENDED_SHARE_MAX * it.followed)
    }

    pub fn expects(&self, last: &LastCall, call: &Span) -> bool {
        let (step, lag_ns) = last.before(call);
        lag_ns <= PAUSE_NS_MAX && self.goes_on(step) && self.sequel(step, call).is_some()
    }

    /// Whether a pause after it is no sign that the work is over.
    pub fn is_slow(&self, step: Step) -> bool {
        self.0.get(step).and_then(|it| it.sequels.first()).is_some_and(|sequel| sequel.lag.typical_ns() > QUIET_NS / 4)
    }
}
