//! A call that outlives or follows its request is a trace of its own, so the two can fall to different lanes.

use reqpath_link::LateClass;
use reqpath_records::{Call, Fragment, Instance, Name, REQUEST_NS_MAX, Span, SpanId};
use rustc_hash::FxHashMap;

use crate::ordinals::Ordinals;

/// The causes that an express lane has found. The main lane cannot find one again that is sealed.
#[derive(Default)]
pub(crate) struct Causes(FxHashMap<SpanId, (SpanId, Call)>);

impl FromIterator<(SpanId, Call)> for Causes {
    fn from_iter<I: IntoIterator<Item = (SpanId, Call)>>(found: I) -> Self {
        Causes(found.into_iter().map(|it| (it.1.span.id, it)).collect())
    }
}

impl Causes {
    pub fn append(&mut self, later: &mut Causes) {
        self.0.extend(std::mem::take(&mut later.0));
    }

    /// Gives these calls their causes, wherever the main lane's matcher has put them.
    pub(super) fn restore(&mut self, fragments: &mut Vec<Fragment>) {
        if self.0.is_empty() {
            return;
        }
        let mut restored = Vec::new();
        let mut stays = |span: &Span| {
            let Some((cause, call)) = self.0.remove(&span.id) else { return true };
            restored.push(Fragment::Detached { call: Call { span: *span, ..call }, cause, late: false });
            false
        };
        fragments.retain_mut(|fragment| {
            let Fragment::Request { calls, .. } = fragment else { return stays(fragment.head()) };
            calls.retain(|call| stays(&call.span));
            true
        });
        fragments.append(&mut restored);
    }

    /// A call that was open may never come. The time is the host's.
    pub(super) fn forget(&mut self, sealed: &Ordinals, linked_ns: i64) {
        self.0.retain(|_, (_, Call { span, .. })| match span.end_ns {
            Some(_) => !sealed.contains(span.ordinal),
            None => linked_ns.saturating_sub(span.start_ns) < 2 * REQUEST_NS_MAX,
        });
    }
}

/// By process and method.
pub(super) type LateClasses = FxHashMap<(Instance, Name), LateClass>;
