//! Which processes go to the flow without a contest: those that it links as well as the search does, for a third of the work.

use reqpath_records::{Kind, MILLISECOND_NS, Span};

use crate::engine::{Engine, Round};
use crate::share::Share;
use crate::tiers::Tiers;

/// This share of the calls have a value, or probes watch their process. Fewer are rare in a storm, and still keep the flow.
const VALUED_SHARE_MIN: f32 = 0.1;
const VALUED_SHARE_KEPT_MIN: f32 = 0.05;
/// It must also have had so many calls in about two rounds, among its first so many. A quieter one costs little in either engine, and the flow takes
/// its timers' first ticks for lost calls.
const BRISK_CALLS_MIN: f32 = 16.0;
const FIRST_CALLS: u64 = 300;
/// Three requests within this time are a burst, which a caller's fan-out has sent.
const BURST_NS: u64 = MILLISECOND_NS as u64;
const BUNCHED_SHARE_MIN: f32 = 1.0 / 3.0;
/// Of like requests with one call each, the flow would give some two and others none.
const CALLS_EACH_MIN: f32 = 1.5;
/// More requests in a round bunch by chance, and more open spans are a crowd, in which the search keeps more candidates.
const SPANS_MAX: usize = 100;
/// Among bursts the search can take this much work for a span, about three times the flow's, and still expect this little.
const DEAR_WORK_MIN: f32 = 700.0;
pub const HOPELESS_MAX: f32 = 0.85;

#[derive(Default)]
pub struct Start {
    /// Of the calls of about two rounds.
    valued: Share,
    /// The search has been dear, and of little use, among bursts of requests.
    pub has_hard_bursts: bool,
}

fn come_in_bursts(spans: &[&Span]) -> bool {
    let mut starts_ns = Vec::from_iter(spans.iter().filter(|it| it.kind == Kind::Server).map(|it| it.start_ns));
    starts_ns.sort_unstable();
    let bunched = starts_ns.windows(3).filter(|three| three[2].abs_diff(three[0]) < BURST_NS).count();
    let (requests, calls) = (starts_ns.len() as f32, (spans.len() - starts_ns.len()) as f32);
    starts_ns.len() < SPANS_MAX && bunched as f32 > BUNCHED_SHARE_MIN * requests && calls > CALLS_EACH_MIN * requests
}

impl Start {
    /// Call it once a round. `search` is given until the flow has led.
    pub fn suits_flow(&mut self, Round { finished, open, .. }: Round, search: Option<&Tiers>, links: u64) -> bool {
        let is_probed = finished.iter().any(|span| span.facts.start_lag_us.or(span.facts.end_lag_us).is_some());
        self.valued.fade(0.5);
        for call in finished.iter().filter(|span| span.kind == Kind::Client) {
            self.valued.add(1.0, (is_probed || call.shares.is_some()).into());
        }
        let Some(search) = search.filter(|_| self.valued.all >= BRISK_CALLS_MIN) else { return false };
        self.has_hard_bursts = search.belief.work_per_span() > DEAR_WORK_MIN
            && search.expected_accuracy() < HOPELESS_MAX
            && open.len() < SPANS_MAX
            && come_in_bursts(finished);
        let is_cold = search.belief.model.is_cold() && links < FIRST_CALLS;
        self.has_hard_bursts || is_cold && self.valued.leaning_on(0.0, 1.0) > VALUED_SHARE_MIN
    }

    pub fn has_evidence(&self) -> bool {
        self.valued.all >= BRISK_CALLS_MIN && self.valued.leaning_on(0.0, 1.0) > VALUED_SHARE_KEPT_MIN
    }
}
