//! Links a process without the graph, for as long as each of its calls names a request or is known background work.
//!
//! Any other call brings the graph back in the round in which it begins, so that every request that could have made it is
//! still in the window. The graph also returns for a small share of the spans, to go on learning and auditing.

use reqpath_records::{Inference, Kind, Parentless, SECOND_NS, Span, SpanId};
use rustc_hash::FxHashMap;

use crate::engine::Round;
use crate::flow::Flow;
use crate::flow::graph::{NEVER_NS, NodeId};
use crate::flow::plans::Class;
use crate::flow::ring::NONE;
use crate::window::{Phase, Slot, Window, clamp_time};

/// So many spans pass for each that the graph is expected to take when it returns, unless that takes longer than this.
const SPANS_PER_SAMPLED: usize = 40;
const SPELL_NS_MAX: i64 = 60 * SECOND_NS;
/// After a call that needed the graph, that stays for so many spans.
const CALM_SPANS_MIN: usize = 200;
/// A rule that errs more often is watched by the graph.
const ERROR_MAX: f32 = 0.02;
/// The graph returns once so many calls have outlived their requests, beyond this many times the usual share.
const OUTLIVED_MAX: f32 = 3.0;
const OUTLIVING_SLACK: f32 = 1.5;

/// The time without a graph.
pub struct Spell {
    /// Those in the window.
    requests: FxHashMap<SpanId, Slot>,
    began_ns: i64,
    rounds: usize,
    spans: usize,
    outlived: f32,
}

impl Spell {
    fn is_over(&self, window: &Window, now_ns: i64) -> bool {
        self.spans > SPANS_PER_SAMPLED * window.len().max(self.spans / self.rounds)
            || self.outlived > OUTLIVED_MAX
            || !(0..SPELL_NS_MAX).contains(&(now_ns - self.began_ns))
    }
}

impl Flow {
    /// Returns whether it has decided the round. If not, the window is as it was.
    pub(in crate::flow) fn link_directly(
        &mut self,
        window: &mut Window,
        Round { changes, horizon, .. }: Round,
    ) -> bool {
        let (began_ns, is_new) = (horizon.watermark_ns, self.spell.is_none());
        let (mut spell, slots) = match self.spell.take() {
            Some(spell) if !spell.is_over(window, began_ns) => (spell, &changes.admitted),
            None if self.unpaid_spans == 0 && self.is_observed() && self.coverage.is_tested() => (
                Spell { requests: FxHashMap::default(), began_ns, rounds: 0, spans: 0, outlived: 0.0 },
                &Vec::from_iter(window.undecided()),
            ),
            _ => return false,
        };
        let Some(calls) = self.read_causes(&mut spell, slots, window) else { return false };
        if is_new {
            self.learn(NodeId::MAX, NEVER_NS);
            self.drop_graph();
        }
        calls.into_iter().for_each(|call| self.place_call(&mut spell, call, window));
        for &slot in slots.iter().chain(&changes.closed) {
            if window.is_undecided(slot) && window.phase(slot) != Phase::Open {
                self.release_request(&mut spell, slot, window);
            }
        }
        self.names.forget_old(slots.len());
        self.spell = Some(Spell { rounds: spell.rounds + 1, spans: spell.spans + changes.admitted.len(), ..spell });
        true
    }

    /// For each call that the graph takes in.
    pub(in crate::flow) fn note_need(&mut self, call: NodeId) {
        let call = &self.graph.nodes[call];
        if call.observed.cause.is_none() && !self.model.classes[call.class].is_only_background() {
            self.unpaid_spans = self.unpaid_spans.max(CALM_SPANS_MIN);
        }
    }

    /// Each call with its class and its request, unless one of these spans needs the graph.
    fn read_causes(&mut self, spell: &mut Spell, slots: &[Slot], window: &Window) -> Option<Vec<PlainCall>> {
        let of_kind = |kind| slots.iter().map(|&slot| (slot, window.span(slot))).filter(move |it| it.1.kind == kind);
        for (slot, request) in of_kind(Kind::Server) {
            if spell.requests.insert(request.id, slot).is_some() || !self.coverage.covers(clamp_time(request.start_ns))
            {
                return None;
            }
        }
        of_kind(Kind::Client).map(|(slot, call)| self.read_cause(spell, slot, call)).collect()
    }

    fn read_cause(&mut self, spell: &Spell, slot: Slot, call: &Span) -> Option<PlainCall> {
        let class = self.model.classes.class_of(call);
        let traits = &self.model.classes[class];
        let cause = match call.facts.observed {
            None if traits.is_only_background() && !self.intake.is_unprobed(call) => None,
            Some(_) if traits.audit.error() > ERROR_MAX => return None,
            Some(request) if spell.requests.contains_key(&request) => Some(request),
            _ => Some(self.names.request_of(call)?),
        };
        Some(PlainCall { slot, class, cause })
    }

    fn place_call(&mut self, spell: &mut Spell, PlainCall { slot, class, cause }: PlainCall, window: &mut Window) {
        let traits = &mut self.model.classes[class];
        if let Some(cause) = cause {
            traits.audit.note_usual_call();
            let inference = Inference { confidence: 1.0 - traits.audit.error(), runners_up: Box::default() };
            self.rater.health.note_link(inference.confidence);
            spell.outlived -= OUTLIVING_SLACK * traits.outliving.leaning_on(0.1, 1.0);
            match spell.requests.get(&cause) {
                Some(&request) => window.link(slot, request, inference),
                None => window.detach(slot, cause, inference),
            }
        } else {
            window.leave_unlinked(slot, Parentless::Background);
        }
        window.forget(slot);
    }

    fn release_request(&mut self, spell: &mut Spell, slot: Slot, window: &mut Window) {
        let (request, links) = (window.span(slot), window.links_of(slot));
        let outlives = |call: &Span| call.end_ns.is_none() || call.end_ns > request.end_ns;
        spell.outlived += links.iter().filter(|link| !request.failed() && outlives(window.span(link.0))).count() as f32;
        spell.requests.remove(&request.id);
        self.names.note_ended(request, NONE);
        self.coverage.note_request();
        window.release(slot, self.coverage.rate_request(window.least_confidence(slot), links.len(), 0.0));
        window.forget(slot);
    }
}

struct PlainCall {
    slot: Slot,
    class: Class,
    /// None for background work.
    cause: Option<SpanId>,
}
