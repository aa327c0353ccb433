//! One process: its spans in custody, and the matcher that decides them.

use reqpath_records::{Instance, Kind, Span, Stuck};

use crate::abandoned::Abandoned;
use crate::blind::Blind;
use crate::containment::{contain, unmatch};
use crate::greedy::Greedy;
use crate::horizon::Horizon;
use crate::late_calls::LateCalls;
use crate::model::Model;
use crate::orphans::Orphans;
use crate::report::describe_plans;
use crate::tiers::Tiers;
use crate::window::{Changes, Window};
use crate::{InstanceReport, Library, Matcher};

/// Past this many spans in custody, all are decided at once. Only a stalled watermark gets here.
const HELD_SPANS_MAX: usize = 1 << 20;
/// The share of links that is promised to be right.
const ACCURACY_FLOOR: f32 = 0.9;
/// An instance is flagged as perhaps below that floor under this expected accuracy, which is often a few points off.
pub const FLAGGED_BELOW: f32 = 0.93;

enum Engine {
    Belief(Box<Tiers>),
    Greedy(Greedy),
}

impl Engine {
    fn advance(&mut self, window: &mut Window, changes: &Changes, spans: [&[&Span]; 2], horizon: Horizon) {
        match self {
            Engine::Belief(tiers) => tiers.advance(window, changes, spans, horizon),
            Engine::Greedy(greedy) => greedy.advance(window, changes, horizon),
        }
    }

    /// Forgets every span, and unless `keeps_model` all that was learned.
    fn restart(&mut self, keeps_model: bool) {
        match self {
            Engine::Belief(tiers) if keeps_model => tiers.forget_spans(),
            Engine::Belief(tiers) => **tiers = Tiers::new(Model::default()),
            Engine::Greedy(greedy) => *greedy = Greedy::default(),
        }
    }
}

pub struct InstanceLinker {
    pub instance: Instance,
    pub window: Window,
    engine: Engine,
    late_calls: LateCalls,
    abandoned: Abandoned,
    blind: Blind,
    orphans: Orphans,
    concurrency: f32,
    stuck: Vec<Stuck>,
    overflowed: bool,
    /// How far the watermark has moved since it last had a span.
    pub idle_ns: i64,
    failures: u64,
    /// The watermark when its matcher last panicked.
    failed_ns: Option<i64>,
}

impl InstanceLinker {
    pub fn new(instance: Instance, matcher: Matcher, model: Model) -> Self {
        let engine = match matcher {
            Matcher::Belief => Engine::Belief(Box::new(Tiers::new(model))),
            Matcher::Greedy => Engine::Greedy(Greedy::default()),
        };
        let (window, concurrency, stuck, overflowed, idle_ns, failures, failed_ns) = Default::default();
        let (late_calls, abandoned, blind, orphans) = Default::default();
        InstanceLinker {
            instance,
            window,
            engine,
            late_calls,
            abandoned,
            blind,
            orphans,
            concurrency,
            stuck,
            overflowed,
            idle_ns,
            failures,
            failed_ns,
        }
    }

    /// Takes the service's model if it is much better informed, and no span in custody depends on the present one.
    pub fn consult(&mut self, library: &Library) {
        if let Engine::Belief(tiers) = &mut self.engine
            && self.window.len() == 0
            && let Some(model) = library.better_model(self.instance.service(), &tiers.belief.model)
        {
            **tiers = Tiers::new(model.clone());
        }
    }

    pub fn advance(&mut self, finished: &[&Span], open: &[&Span], horizon: Horizon) {
        self.advance_by(Engine::advance, finished, open, horizon);
    }

    fn advance_by(
        &mut self,
        advance: impl FnOnce(&mut Engine, &mut Window, &Changes, [&[&Span]; 2], Horizon),
        finished: &[&Span],
        open: &[&Span],
        mut horizon: Horizon,
    ) {
        let (mut changes, earlier_fragments) = (Changes::default(), self.window.fragments.len());
        self.window.admit(finished, open, &mut changes);
        let open_requests = open.iter().filter(|span| span.kind == Kind::Server).count();
        self.concurrency += 0.2 * (open_requests as f32 - self.concurrency);
        self.stuck = Stuck::among(open, horizon.watermark_ns);
        self.overflowed = self.window.len() > HELD_SPANS_MAX;
        let starts_again = matches!(&self.engine, Engine::Belief(it) if it.belief.has_started_falsely());
        horizon.is_final |= self.overflowed || starts_again;
        let let_go = if horizon.is_final { self.window.open_requests() } else { Vec::new() };
        let has_survived = contain(|| advance(&mut self.engine, &mut self.window, &changes, [finished, open], horizon));
        if !has_survived {
            (self.failures, self.failed_ns) = (self.failures + 1, Some(horizon.watermark_ns));
        }
        if horizon.is_final || !has_survived {
            self.window.clear();
            self.window.note_robbed(&let_go, earlier_fragments);
            self.engine.restart(has_survived);
        }
        if let (true, Engine::Belief(tiers)) = (starts_again, &mut self.engine) {
            tiers.start_again();
            self.window.tally.forget_doubt();
        }
        if let Engine::Belief(tiers) = &self.engine {
            let (fragments, tally) = (&mut self.window.fragments[earlier_fragments..], &mut self.window.tally);
            self.late_calls.follow([finished, open], fragments, tally, horizon.watermark_ns);
            self.abandoned.follow(finished, fragments);
            self.blind.follow([finished, open], fragments, horizon.watermark_ns);
            let reach_ns = || tiers.belief.model.shapes.reaction.quantile_ns(0.99) as i64;
            self.orphans.follow(fragments, horizon.watermark_ns, reach_ns, &mut self.window.robbed);
        }
        // A request that was open then has lost its earlier calls.
        if let Some(failed_ns) = self.failed_ns.filter(|&failed_ns| failed_ns <= horizon.watermark_ns) {
            unmatch(&mut self.window.fragments, earlier_fragments, failed_ns);
        }
    }

    /// Whether long rounds would cost it accuracy: in a haze, behind a queue, or below the floor.
    pub fn needs_short_rounds(&self) -> bool {
        let Engine::Belief(tiers) = &self.engine else { return false };
        let is_in_doubt = self.window.tally.doubt().is_some_and(|doubt| doubt > 1.0 - ACCURACY_FLOOR);
        tiers.belief.is_hazy() || tiers.belief.is_queued() || is_in_doubt && !tiers.is_routine()
    }

    pub fn is_routine(&self) -> bool {
        matches!(&self.engine, Engine::Belief(tiers) if tiers.is_routine())
    }

    pub fn model(&self) -> Option<&Model> {
        match &self.engine {
            Engine::Belief(tiers) => Some(&tiers.belief.model),
            Engine::Greedy(_) => None,
        }
    }

    pub fn report(&self, with_plans: bool) -> InstanceReport {
        let tally = &self.window.tally;
        let expected_accuracy = match &self.engine {
            Engine::Belief(tiers) => Some(tiers.expected_accuracy() * self.late_calls.accuracy_factor())
                .filter(|&it| tally.linked_calls > 0 || it < 1.0),
            Engine::Greedy(_) => (tally.linked_calls > 0).then_some(tally.confidence),
        };
        InstanceReport {
            instance: self.instance,
            expected_accuracy,
            below_floor: expected_accuracy.is_some_and(|accuracy| accuracy < FLAGGED_BELOW),
            concurrency: self.concurrency,
            stuck: self.stuck.clone(),
            cut_short: self.overflowed || matches!(&self.engine, Engine::Belief(it) if it.belief.is_cut_short()),
            linked_calls: tally.linked_calls,
            lone_calls: tally.lone_calls,
            matcher_failures: self.failures,
            plans: self.model().filter(|_| with_plans).map_or_else(Vec::new, describe_plans),
        }
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Fragment, MILLISECOND_NS, SpanId};

    use super::*;
    use crate::testing::span;

    #[test]
    fn a_panic_leaves_the_spans_in_hand_unmatched_and_later_ones_are_linked() {
        const ROUND_NS: i64 = 250 * MILLISECOND_NS;
        let request = |number: i64| {
            let at_ns = number * 100 * MILLISECOND_NS;
            [span(Kind::Server, at_ns, at_ns + 80_400_000), span(Kind::Client, at_ns + 200_000, at_ns + 80_200_000)]
        };
        let spans: Vec<Span> = (0..100).flat_map(request).collect();
        let mut linker = InstanceLinker::new(spans[0].instance, Matcher::Belief, Model::default());
        for round in 1..=44 {
            let horizon = Horizon { watermark_ns: round * ROUND_NS, is_final: round == 44, effort: 1.0 };
            let finished: Vec<&Span> = spans.iter().filter(|span| span.last_ns() / ROUND_NS == round - 1).collect();
            let is_open = |span: &&Span| (span.start_ns..=span.last_ns()).contains(&horizon.watermark_ns);
            let open: Vec<Span> = spans.iter().filter(is_open).map(|span| Span { end_ns: None, ..*span }).collect();
            let advance =
                |engine: &mut Engine, window: &mut Window, changes: &Changes, spans: [&[&Span]; 2], horizon| {
                    assert!(round != 21, "a broken invariant");
                    engine.advance(window, changes, spans, horizon);
                };
            linker.advance_by(advance, &finished, &Vec::from_iter(&open), horizon);
        }
        let (mut left, mut unmatched) = (Vec::<SpanId>::new(), Vec::new());
        for fragment in &linker.window.fragments {
            left.push(fragment.head().id);
            match fragment {
                Fragment::Request { calls, .. } => left.push(calls[0].span.id),
                Fragment::Unmatched { span } => unmatched.push(span.start_ns / (100 * MILLISECOND_NS)),
                other => panic!("{other:?}"),
            }
        }
        left.sort_unstable();
        assert_eq!(left, Vec::from_iter(spans.iter().map(|span| span.id)));
        assert!(unmatched.iter().all(|number| (45..=52).contains(number)) && unmatched.contains(&52), "{unmatched:?}");
        assert_eq!(linker.report(false).matcher_failures, 1);
    }
}
