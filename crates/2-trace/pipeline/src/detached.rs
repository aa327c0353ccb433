//! A call that outlives or follows its request is a trace of its own, so the two can fall to different pipelines or
//! owners. A matcher cannot find a request that is sealed, so what was found of such calls goes with the host's state.
//! The owner's next receipt has it too, for whoever takes over before the next checkpoint.

use reqpath_link::{HostLinker, LateClass};
use reqpath_records::{Call, Fragment, Inference, Instance, Name, Parentless, REQUEST_NS_MAX, Span, SpanId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::ordinals::Ordinals;
use crate::packed;

/// By process and method.
pub(crate) type LateClasses = FxHashMap<(Instance, Name), LateClass>;

/// Times are the host's.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Detached {
    /// Of the unsealed calls.
    #[serde(with = "packed")]
    causes: FxHashMap<SpanId, Cause>,
    pub(crate) late_classes: LateClasses,
    /// When each process last began such a call of each method.
    #[serde(with = "packed")]
    classes: FxHashMap<(Instance, Name), i64>,
    /// What no receipt has yet.
    #[serde(skip)]
    news: Vec<Finding>,
}

/// A call's cause, as a receipt holds it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Finding {
    call: SpanId,
    class: (Instance, Name),
    cause: Cause,
}

#[derive(Clone, Serialize, Deserialize)]
struct Cause {
    request: SpanId,
    inference: Inference,
    start_ns: i64,
    /// `None` while the call is open.
    ordinal: Option<u64>,
    /// The backlog pipeline's matcher has found it, and may yet think again.
    #[serde(skip)]
    is_own: bool,
}

impl Cause {
    fn differs_from(&self, known: Option<&Cause>) -> bool {
        known.is_none_or(|known| (known.request, known.ordinal) != (self.request, self.ordinal))
    }
}

/// The detached calls that a matcher holds or has just let go, each after its request.
pub(crate) fn found_by(matcher: &HostLinker, fragments: &[Fragment]) -> impl Iterator<Item = (SpanId, Call)> {
    let ended = fragments.iter().filter_map(|fragment| match fragment {
        Fragment::Detached { call, cause, late: false } => Some((*cause, call.clone())),
        _ => None,
    });
    matcher.open_detached_calls().chain(ended)
}

impl Detached {
    pub fn is_empty(&self) -> bool {
        self.classes.is_empty() && self.late_classes.is_empty()
    }

    /// For the worker's next receipt.
    pub fn take_news(&mut self) -> Vec<Finding> {
        std::mem::take(&mut self.news)
    }

    /// Takes an earlier owner's receipt. A later finding replaces an earlier one.
    pub fn recall(&mut self, findings: &[Finding]) {
        for Finding { call, class, cause } in findings {
            self.causes.insert(*call, Cause { is_own: false, ..cause.clone() });
            self.classes.insert(*class, cause.start_ns);
        }
    }

    /// For the same host in a live pipeline.
    pub fn for_live(&self) -> Self {
        Detached { late_classes: self.late_classes.clone(), ..Detached::default() }
    }

    /// Takes the causes that a live pipeline has found.
    pub fn take_causes(&mut self, live_pipeline: &mut Detached) {
        self.news.extend(live_pipeline.news.drain(..).filter(|it| it.cause.differs_from(self.causes.get(&it.call))));
        self.causes.extend(live_pipeline.causes.drain());
        self.classes.extend(live_pipeline.classes.drain());
    }

    /// For all that a matcher has found by the end of a step. An earlier finding stays, since its matcher saw the request.
    pub(crate) fn note(&mut self, found: Vec<(SpanId, Call)>, is_own: bool) {
        let open = FxHashMap::from_iter(self.causes.extract_if(|_, cause| cause.is_own && cause.ordinal.is_none()));
        for (request, call) in found {
            let (span, inference) = (call.span, call.inference());
            let (start_ns, ordinal) = (span.start_ns, span.end_ns.map(|_| span.ordinal));
            let (earlier, class) = (self.causes.remove(&span.id), (span.instance, span.method));
            let cause = earlier.clone().unwrap_or(Cause { request, inference, start_ns, ordinal, is_own });
            let cause = Cause { ordinal, ..cause };
            if cause.differs_from(earlier.as_ref().or(open.get(&span.id))) {
                self.news.push(Finding { call: span.id, class, cause: cause.clone() });
            }
            self.causes.insert(span.id, cause);
            self.classes.insert(class, start_ns);
        }
    }

    /// Gives calls the causes that were found elsewhere, wherever this pipeline's matcher has put them.
    pub(crate) fn restore(&mut self, fragments: &mut Vec<Fragment>) {
        if self.causes.values().all(|cause| cause.is_own) {
            return;
        }
        let mut restored = Vec::new();
        let mut stays = |&span: &Span| {
            let is_its = |cause: &&mut Cause| !cause.is_own && cause.start_ns == span.start_ns;
            let Some(cause) = self.causes.get_mut(&span.id).filter(is_its) else { return true };
            cause.ordinal = Some(span.ordinal);
            restored.push(Fragment::Detached {
                call: Call::new(span, cause.inference.clone()),
                cause: cause.request,
                late: false,
            });
            false
        };
        fragments.retain_mut(|fragment| {
            let Fragment::Request { calls, .. } = fragment else { return stays(fragment.head()) };
            calls.retain(|call| stays(&call.span));
            true
        });
        fragments.append(&mut restored);
    }

    /// For the fragments of a matcher that began at this time. It has missed the responses before that, and needs seconds to
    /// learn the late classes again. Meanwhile their calls must not pass as background work.
    pub(crate) fn doubt_lone(&mut self, fragments: &mut [Fragment], began_ns: i64, watermark_ns: i64) {
        for fragment in fragments {
            if let Fragment::Lone { call, why: why @ (Parentless::Background | Parentless::Unproven) } = fragment
                && self
                    .late_classes
                    .get(&(call.instance, call.method))
                    .is_some_and(|it| it.reaches(began_ns, call.start_ns))
            {
                *why = Parentless::NotFound;
            }
        }
        self.late_classes.retain(|_, class| class.reaches(began_ns, watermark_ns));
    }

    /// For the fragments of a matcher that may have missed requests up to this time.
    pub(crate) fn doubt_outliving(&self, fragments: &mut [Fragment], blind_until_ns: i64) {
        for fragment in fragments {
            if let Fragment::Lone { call, why: why @ (Parentless::Background | Parentless::Unproven) } = fragment
                && call.start_ns <= blind_until_ns
                && self.classes.contains_key(&(call.instance, call.method))
            {
                *why = Parentless::NotFound;
            }
        }
    }

    /// A call that was open may never come.
    pub(crate) fn forget(&mut self, sealed: &Ordinals, watermark_ns: i64) {
        let is_recent = |start_ns: i64| watermark_ns.abs_diff(start_ns) < 2 * REQUEST_NS_MAX as u64;
        self.causes.retain(|_, cause| cause.ordinal.map_or(is_recent(cause.start_ns), |it| !sealed.contains(it)));
        self.classes.retain(|_, start_ns| is_recent(*start_ns));
    }
}
