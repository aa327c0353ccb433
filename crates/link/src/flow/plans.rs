//! What a request does next, and after how long.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

use super::progress::{JOB, Moment, Progress, Trigger};
use super::time::Time;
use crate::model::gaps::{self, BINS, Gaps, Masses, log_uniform};
use crate::model::{Class, Method, sharpen};
use crate::x;

pub type ContextId = u32;
type ShapeId = u32;

const CONTEXTS_MAX: usize = 30_000;
const STEPS_MAX: usize = 64;
const REACTION: ShapeId = 0;
const SIBLING: ShapeId = 1;
const WIDE: ShapeId = 2;
const BACKOFF: ShapeId = 3;
const TRIGGERS: [Trigger; 6] =
    [Trigger::Arrived, Trigger::Sent, Trigger::Returned, Trigger::Joined, Trigger::JoinedAfterFailure, Trigger::Failed];

static PRIORS: LazyLock<[Masses; 4]> = LazyLock::new(|| {
    [
        log_uniform(&[(0.75, 1e4, 3e6), (0.2, 3e6, 6e7), (0.05, 0.0, 1e11)]),
        log_uniform(&[(0.85, 2e3, 4e5), (0.12, 4e5, 2e7), (0.03, 0.0, 1e11)]),
        log_uniform(&[(0.98, 2e4, 1e9), (0.02, 0.0, 1e11)]),
        log_uniform(&[(0.4, 1e4, 2e6), (0.58, 2e6, 1e9), (0.02, 0.0, 1e11)]),
    ]
});

/// A distribution of gaps.
#[derive(Clone)]
pub struct Shape {
    pub gaps: Gaps,
    masses: Masses,
    /// The probability of a gap in this bin or a later one.
    pub tail: Masses,
    pub median_ns: f32,
}

impl Shape {
    fn new() -> Self {
        Shape { gaps: Gaps::default(), masses: [0.0; BINS], tail: [0.0; BINS], median_ns: 0.0 }
    }

    fn fit(&mut self, prior: &Masses, prior_weight: f32, kept: f32) {
        let total = self.gaps.counts.total();
        self.masses = self.gaps.fit(prior, prior_weight.max(x!("PF", 0.01) * total));
        let mut beyond = 0.0;
        for bin in (0..BINS).rev() {
            beyond += self.masses[bin];
            self.tail[bin] = beyond;
        }
        self.median_ns = self.gaps.quantile_ns(0.5);
        if total > 5.0 && self.median_ns > 1e6 {
            self.gaps.fit_peak();
        }
        self.gaps.fade(kept);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Scope {
    Prior,
    Process,
    Method(Method),
    History(u32),
}

#[derive(Clone)]
pub struct Step {
    pub class: Class,
    pub count: f32,
    pub shape: ShapeId,
}

#[derive(Clone, Copy)]
pub struct Choice {
    pub class: Class,
    pub probability: f32,
    pub shape: ShapeId,
}

#[derive(Clone)]
pub struct Context {
    pub choices: Vec<Choice>,
    /// Any call at all, by its share of the calls.
    pub novel: Choice,
    /// By the bin of the time waited: that nothing has been sent yet, and that a call is still to be.
    pub silence: Vec<[f32; 3]>,
    pub is_wall: bool,
    pub scope: Scope,
    pub moment: Moment,
    parent: ContextId,
    pub steps: Vec<Step>,
    pub visits: f32,
    fresh: f32,
    seen: f32,
}

#[derive(Clone)]
pub struct Plans {
    pub contexts: Vec<Context>,
    pub shapes: Vec<Shape>,
    ids: FxHashMap<(Scope, Moment), ContextId>,
    due: Vec<ContextId>,
    fresh: f32,
    seen: f32,
}

fn prior(trigger: Trigger, is_job: bool) -> Context {
    let (call, retry, success, failure) = match trigger {
        _ if is_job && trigger == Trigger::Joined => (x!("JP", 0.1), 0.0, 0.0, 0.0),
        _ if is_job => (0.003, 0.0, 0.0, 0.0),
        Trigger::Arrived => (x!("AC", 0.97), 0.0, 0.99 - x!("AC", 0.97), 0.01),
        Trigger::Sent => (0.2, 0.0, 0.01, 0.001),
        Trigger::Returned => (0.05, 0.0, 0.03, 0.001),
        Trigger::Joined => (0.6, 0.0, 0.38, 0.02),
        Trigger::JoinedAfterFailure => (0.3, 0.0, 0.2, 0.5),
        Trigger::Failed => (0.15, 0.3, 0.1, 0.35),
    };
    let prompt = if trigger == Trigger::Sent { SIBLING } else { REACTION };
    let responding = if trigger == Trigger::Arrived { WIDE } else { prompt };
    let choice = |class, probability, shape| Choice { class, probability, shape };
    let waited = x!("WAIT", 0.02);
    let mut choices = vec![
        choice(Class::SUCCESS, (1.0 - waited) * success, responding),
        choice(Class::FAILURE, (1.0 - waited) * failure, responding),
        choice(Class::SUCCESS, waited * success, WIDE),
        choice(Class::FAILURE, waited * failure, WIDE),
        choice(Class::START, retry, BACKOFF),
    ];
    choices.retain(|choice| choice.probability > 0.0);
    let moment = Moment { trigger, class: Class::START, count: 0 };
    Context { choices, novel: choice(Class::START, call, prompt), ..Context::new(Scope::Prior, moment, 0) }
}

impl Context {
    fn new(scope: Scope, moment: Moment, parent: ContextId) -> Self {
        let (choices, silence, steps, visits, fresh, seen) = Default::default();
        let novel = Choice { class: Class::START, probability: 0.0, shape: REACTION };
        Context { is_wall: false, choices, novel, silence, scope, moment, parent, steps, visits, fresh, seen }
    }

    fn tabulate(&mut self, shapes: &[Shape]) {
        let all = || self.choices.iter().chain([&self.novel]);
        let never = (1.0 - all().map(|choice| choice.probability).sum::<f32>()).max(1e-6);
        self.silence.clear();
        self.silence.resize(BINS, [never, 0.0, 0.0]);
        for choice in all() {
            let is_prompt = f32::from(
                self.moment.trigger != Trigger::Sent
                    && shapes[choice.shape as usize].median_ns
                        < x!("PROMPT", 10.0) * shapes[REACTION as usize].median_ns
                    && choice.shape != WIDE,
            );
            let is_call = f32::from(!choice.class.is_response());
            for ([silent, calling, prompt], tail) in self.silence.iter_mut().zip(&shapes[choice.shape as usize].tail) {
                *silent += choice.probability * tail;
                *prompt += is_prompt * choice.probability * tail;
                *calling += is_call * choice.probability * tail;
            }
        }
    }

    pub fn gap_ns(&self, since: Time, now: Time) -> i64 {
        if self.is_wall { now.wall_ns - since.wall_ns } else { now.served_ns - since.served_ns }.max(0)
    }

    pub fn silent(&self, gap_ns: f32) -> f32 {
        self.silence[gaps::bin(gap_ns)][0]
    }
}

impl Default for Plans {
    fn default() -> Self {
        let contexts = [false, true].iter().flat_map(|&is_job| TRIGGERS.map(|it| prior(it, is_job))).collect();
        let (ids, due, fresh, seen) = Default::default();
        let mut plans = Plans { contexts, shapes: vec![Shape::new(); PRIORS.len()], ids, due, fresh, seen };
        plans.fit_priors(1.0);
        plans
    }
}

impl Plans {
    pub fn typical_ns(&self) -> f32 {
        self.shapes[REACTION as usize].median_ns
    }

    pub fn reactions(&self) -> &Masses {
        &self.shapes[REACTION as usize].masses
    }

    fn prior_id(method: Method, moment: Moment) -> ContextId {
        moment.trigger as u32 + if method == JOB { TRIGGERS.len() as u32 } else { 0 }
    }

    /// From the most general to the most specific.
    fn scopes(method: Method, progress: &Progress) -> [Option<Scope>; 3] {
        let history = Some(Scope::History(progress.history)).filter(|_| progress.history != 0);
        let has_history = progress.moment.trigger != Trigger::Arrived;
        [(method != JOB).then_some(Scope::Process), Some(Scope::Method(method)), history.filter(|_| has_history)]
    }

    #[inline]
    pub fn find(&self, method: Method, progress: &Progress) -> ContextId {
        let known = Self::scopes(method, progress).into_iter().rev().flatten();
        let mut ids = known.filter_map(|scope| self.ids.get(&(scope, progress.moment)).copied());
        ids.find(|&id| !self.contexts[id as usize].silence.is_empty())
            .unwrap_or(Self::prior_id(method, progress.moment))
    }

    /// The density of sending a message of this class after this gap, and the probability of sending it no sooner.
    /// `share` is the class's share of all calls.
    #[inline]
    pub fn odds(&self, context: &Context, class: Class, share: f32, gap_ns: f32) -> [f32; 2] {
        let (bin, novel) = (gaps::bin(gap_ns), &self.shapes[context.novel.shape as usize]);
        let probability = context.novel.probability * share;
        let mut odds = [probability * novel.gaps.density(bin), probability * novel.tail[bin]];
        let wanted = if context.scope == Scope::Prior && class == context.moment.class { Class::START } else { class };
        for choice in context.choices.iter().filter(|choice| choice.class == wanted) {
            let shape = &self.shapes[choice.shape as usize];
            odds[0] += choice.probability * shape.gaps.density_at(gap_ns);
            odds[1] += choice.probability * shape.tail[bin];
        }
        odds
    }

    fn find_or_add(&mut self, scope: Scope, moment: Moment, parent: ContextId) -> Option<ContextId> {
        if let Some(&id) = self.ids.get(&(scope, moment)) {
            return Some(id);
        }
        let is_rare = matches!(scope, Scope::History(_)) && self.contexts[parent as usize].seen < x!("HMIN", 5.0);
        if is_rare || self.contexts.len() >= CONTEXTS_MAX {
            return None;
        }
        self.ids.insert((scope, moment), self.contexts.len() as u32);
        self.contexts.push(Context::new(scope, moment, parent));
        Some(self.contexts.len() as u32 - 1)
    }

    /// A request sent this message after this gap, or had sent none by then.
    pub fn observe(&mut self, method: Method, progress: &Progress, sent: Option<Class>, gap_ns: f32, weight: f32) {
        let mut parent = Self::prior_id(method, progress.moment);
        if let Some(class) = sent.filter(|_| method != JOB) {
            let prior = &self.contexts[parent as usize];
            let is_leaf = progress.moment.trigger == Trigger::Arrived && class.is_response();
            let shape = prior.novel.shape as usize;
            let known = &self.contexts[self.find(method, progress) as usize];
            let own = known
                .choices
                .iter()
                .find(|it| it.class == class)
                .map_or(0.0, |it| self.shapes[it.shape as usize].median_ns);
            let is_slow = own > 20.0 * self.shapes[shape].gaps.quantile_ns(0.2);
            if !is_leaf && progress.moment.trigger != Trigger::Failed {
                self.shapes[shape].gaps.observe(gap_ns, if is_slow { 0.02 * weight } else { weight });
                self.fresh += weight;
            }
        }
        for scope in Self::scopes(method, progress).into_iter().flatten() {
            let Some(id) = self.find_or_add(scope, progress.moment, parent) else { return };
            let Plans { contexts, shapes, due, .. } = self;
            let context = &mut contexts[id as usize];
            let fresh_min = x!("FRESH", 0.1) * context.visits;
            if context.fresh <= fresh_min && context.fresh + weight > fresh_min {
                due.push(id);
            }
            if method != JOB || sent.is_none() {
                (context.fresh, context.seen) = (context.fresh + weight, context.seen + weight);
            }
            match sent {
                Some(class) => {
                    if context.steps.len() < STEPS_MAX && context.steps.iter().all(|step| step.class != class) {
                        let has_gaps = !matches!(scope, Scope::History(_));
                        shapes.extend(has_gaps.then(Shape::new));
                        let shape = if has_gaps { shapes.len() as u32 - 1 } else { u32::MAX };
                        context.steps.push(Step { class, count: 0.0, shape });
                    }
                    if let Some(step) = context.steps.iter_mut().find(|step| step.class == class) {
                        step.count += weight;
                        shapes.get_mut(step.shape as usize).into_iter().for_each(|it| it.gaps.observe(gap_ns, weight));
                    }
                }
                // It may have been about to take any step that is slower.
                None if !context.silence.is_empty() && gap_ns < 1e10 => {
                    let (bin, scale) = (gaps::bin(gap_ns), weight / context.silent(gap_ns));
                    for step in &mut context.steps {
                        let choice = context.choices.iter().find(|choice| choice.class == step.class);
                        step.count +=
                            choice.map_or(0.0, |it| scale * it.probability * shapes[it.shape as usize].tail[bin]);
                    }
                }
                None => {}
            }
            parent = id;
        }
    }

    fn fit_priors(&mut self, kept: f32) {
        for (shape, prior) in self.shapes.iter_mut().zip(&*PRIORS) {
            shape.fit(prior, 10.0, kept);
        }
        self.contexts[..2 * TRIGGERS.len()].iter_mut().for_each(|context| context.tabulate(&self.shapes));
    }

    /// Refits whatever has enough new evidence.
    pub fn fit(&mut self) {
        let memory = (0.25 * self.seen).clamp(30.0, 20_000.0);
        if self.fresh > 0.1 * memory {
            self.seen += self.fresh;
            let kept = memory / (memory + std::mem::take(&mut self.fresh));
            self.fit_priors(kept);
        }
        // A parent precedes its children.
        self.due.sort_unstable();
        self.due.dedup();
        for id in std::mem::take(&mut self.due) {
            self.fit_context(id as usize);
        }
    }

    fn fit_context(&mut self, id: usize) {
        let (earlier, later) = self.contexts.split_at_mut(id);
        let context = &mut later[0];
        let parent = &earlier[context.parent as usize];
        let mut root = parent;
        while root.scope != Scope::Prior {
            root = &earlier[root.parent as usize];
        }
        // Early evidence was read through a poor model, so memory starts short and grows.
        let memory = (x!("MG", 0.25) * context.seen).clamp(x!("MMIN", 30.0), x!("MEM", 1000.0));
        context.visits += std::mem::take(&mut context.fresh);
        let kept = (memory / context.visits).min(1.0);
        let leaning = (x!("AL", 2.0) / (context.visits + x!("AL", 2.0))).max(x!("LEAN", 0.01));
        let class_of = |choice: &Choice| if choice.class == Class::START { context.moment.class } else { choice.class };
        context.choices.clear();
        let all_steps = context.steps.iter().map(|step| step.count).sum::<f32>().max(1e-6);
        for step in &mut context.steps {
            let inherited =
                parent.choices.iter().find(|choice| class_of(choice) == step.class).unwrap_or(&parent.novel);
            if step.shape != u32::MAX {
                let prior = self.shapes[inherited.shape as usize].masses;
                self.shapes[step.shape as usize].fit(&prior, x!("SW", 20.0), kept);
            }
            let probability = (1.0 - leaning) * sharpen(step.count / context.visits.max(all_steps), x!("KNEE", 0.02));
            let shape = if step.shape == u32::MAX { inherited.shape } else { step.shape };
            if probability > 1e-4 {
                context.choices.push(Choice { class: step.class, probability, shape });
            }
            step.count *= kept;
        }
        context.visits *= kept;
        let floor = x!("NOVEL", 0.003);
        context.novel = Choice {
            probability: (leaning * parent.novel.probability).max(floor * root.novel.probability),
            ..root.novel
        };
        let inherited = parent.choices.iter().filter(|it| it.shape > BACKOFF).map(|it| (it, leaning));
        let from_root = root.choices.iter().map(|it| (it, context.novel.probability / root.novel.probability));
        for (choice, share) in inherited.chain(from_root) {
            let (class, probability) = (class_of(choice), share * choice.probability);
            match context
                .choices
                .iter_mut()
                .find(|own| own.class == class && (choice.shape != WIDE || own.shape == WIDE))
            {
                Some(own) => own.probability += probability,
                None if probability > 1e-4 || class.is_response() => {
                    context.choices.push(Choice { class, probability, ..*choice })
                }
                None => {}
            }
        }
        context.tabulate(&self.shapes);
    }
}
