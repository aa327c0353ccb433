//! What the link stage hands to the assemble stage.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{Batch, BatchEnd, BlindSpot, ClockAnchor, DoubtCause, IdlePeriod, Name, Rating, Span, SpanId, Uncovered};

/// Batches of one host that no linker has had yet. Their spans can be joined meanwhile, so only the traces that they are
/// part of wait for that linker.
#[derive(Clone, Debug, PartialEq)]
pub struct Announced {
    pub spans: Vec<Span>,
    pub progress: HostProgress,
}

impl Announced {
    /// `None` without a batch.
    pub fn of(before: Option<BatchEnd>, batches: &[Batch]) -> Option<Self> {
        let newest @ &Batch { host, watermark_ns, anchor, last, .. } = batches.last()?;
        let turn = |ns: i64| ns.div_euclid(Linked::ANNOUNCE_EVERY_NS);
        let known_ns =
            before.map(|it| it.watermark_ns).filter(|&ns| ns < watermark_ns && turn(ns) == turn(watermark_ns));
        let open = newest.open.iter().filter(|span| Some(span.start_ns) >= known_ns);
        let progress = HostProgress {
            linked_ns: watermark_ns,
            watermark_ns,
            anchor,
            uncovered: Uncovered::among(before, batches),
            is_declared: newest.coverage.is_some(),
            last,
            ..HostProgress::new(host)
        };
        Some(Announced {
            spans: batches.iter().flat_map(|batch| &batch.spans).chain(open).copied().collect(),
            progress,
        })
    }
}

/// One step's output for one host. Every span of a batch ends in exactly one fragment.
#[derive(Clone, Debug, PartialEq)]
pub struct Linked {
    pub fragments: Vec<Fragment>,
    /// Spans that began before `progress.linked_ns` and are in no fragment yet, because they or their request are
    /// still open. Each is announced once, and comes in a fragment later unless its agent dies.
    pub unfinished: Vec<Span>,
    /// Every [`ANNOUNCE_EVERY_NS`](Self::ANNOUNCE_EVERY_NS), all such spans of earlier steps that may still come.
    /// In between, the requests among those that have just ended.
    pub still_unfinished: Vec<Span>,
    /// Calls that were sealed in an earlier view, and whose callees may be yet to come.
    pub sealed_calls: Vec<Span>,
    /// The failed calls of this step's batches. A request that waited for one may leave before that call does.
    pub failed_calls: Vec<Span>,
    /// The calls that outlived a failed request among the fragments, each after that request. Some are still open.
    pub outliving_calls: Vec<(SpanId, Call)>,
    /// The requests among the fragments whose calls may have left without them, in order.
    pub may_lack_calls: Vec<SpanId>,
    /// The clocks that the host has had before, oldest first, if any may be news. A linker leaves this to its owner.
    pub former_clocks: Vec<FormerClock>,
    /// Nothing tells which clock timed some of the fragments, so they may be any age.
    pub is_undated: bool,
    /// Its agent has fallen silent and these are what was held, so the progress is no sign of life.
    pub is_flush: bool,
    /// Its batches were [`Announced`], so the progress has been told already.
    pub is_announced: bool,
    pub progress: HostProgress,
}

impl Linked {
    /// On the host's clock. A span that is not announced again has vanished, whichever linker knew of it.
    pub const ANNOUNCE_EVERY_NS: i64 = 2 * crate::SECOND_NS;

    /// Of a host that has not been linked at all.
    pub fn empty(host: Name) -> Self {
        Linked::with(HostProgress::new(host))
    }

    /// Of a step that gave nothing else.
    pub fn with(progress: HostProgress) -> Self {
        let (fragments, unfinished, sealed_calls, failed_calls, may_lack_calls, former_clocks) = Default::default();
        let (still_unfinished, outliving_calls) = Default::default();
        Linked {
            fragments,
            unfinished,
            still_unfinished,
            sealed_calls,
            failed_calls,
            outliving_calls,
            may_lack_calls,
            former_clocks,
            is_undated: false,
            is_flush: false,
            is_announced: false,
            progress,
        }
    }
}

/// Times cannot tell which clock a span was timed by, since one that is set back repeats them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerClock {
    /// It timed the spans before this ordinal, back to the clock before it.
    pub until_ordinal: u64,
    pub offset_ns: i64,
}

impl FormerClock {
    /// For each host.
    pub const KEPT_MAX: usize = 16;
}

#[derive(Clone, Debug, PartialEq)]
pub enum Fragment {
    /// A server span and the calls that it made, in order of start. Each call lies inside the request.
    /// `confidence` is the probability that these are exactly its calls.
    Request { request: Span, calls: Vec<Call>, confidence: Rating },
    /// A call that was given no parent.
    Lone { call: Span, why: Parentless },
    /// A call that `cause` made but cannot hold: it outlived the request, or came after the request had left.
    /// `late` says that its times lie inside the request's.
    Detached { call: Call, cause: SpanId, late: bool },
    /// A request or a call that was in the hands of a matcher when it failed.
    Unmatched { span: Span },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parentless {
    Background,
    /// It is likelier background work, but a request that was open may have made it after a pause.
    Unproven,
    /// Some request probably made it. Nothing says that the request's record is missing.
    NotFound,
    /// Its request was listed as open, and no record of it followed.
    NotRecorded,
}

impl Parentless {
    /// That a call is background work, once its times have shown it to be. Chance can give a request's call such times.
    pub const BACKGROUND_CONFIDENCE: f32 = 0.99;
}

/// The probability that every request of a trace has exactly its calls, from their confidences.
///
/// Processes are matched apart, so those multiply. But a request's doubt is a bound that holds in the worst process, and a
/// slight one comes true about one time in six. So beside the worst, such doubts count for less.
#[derive(Clone, Copy)]
pub struct Exactness {
    least: f32,
    of_others: f32,
}

impl Default for Exactness {
    fn default() -> Self {
        Exactness { least: 1.0, of_others: 1.0 }
    }
}

impl Exactness {
    pub fn add(&mut self, confidence: f32) {
        let doubt = 1.0 - confidence.max(self.least);
        self.of_others *= 1.0 - doubt * (0.15 + 4.0 * doubt * doubt).min(1.0);
        self.least = self.least.min(confidence);
    }

    pub fn probability(self) -> f32 {
        self.least * self.of_others
    }
}

impl Fragment {
    #[inline]
    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        let calls = if let Fragment::Request { calls, .. } = self { &calls[..] } else { &[] };
        [self.head()].into_iter().chain(calls.iter().map(|call| &call.span))
    }

    #[inline]
    pub fn head(&self) -> &Span {
        match self {
            Fragment::Request { request, .. } => request,
            Fragment::Lone { call, .. } => call,
            Fragment::Detached { call, .. } => &call.span,
            Fragment::Unmatched { span } => span,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub span: Span,
    /// The probability that the link is right.
    pub confidence: Rating,
    pub runners_up: Box<[RunnerUp]>,
}

impl Call {
    /// As an engine has linked it.
    pub fn new(span: Span, Inference { confidence, runners_up }: Inference) -> Self {
        let cause = if span.facts.observed.is_some() { DoubtCause::ObservedParent } else { DoubtCause::Timing };
        Call { span, confidence: Rating::new(cause, confidence), runners_up }
    }

    pub fn inference(&self) -> Inference {
        Inference { confidence: self.confidence.get(), runners_up: self.runners_up.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inference {
    /// The probability that the link is right.
    pub confidence: f32,
    /// Other likely parents of an unsure link, best first.
    pub runners_up: Box<[RunnerUp]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunnerUp {
    pub parent: SpanId,
    pub confidence: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostProgress {
    pub host: Name,
    /// On the host's clock. Every span that began before it is in a fragment, or was announced as unfinished.
    pub linked_ns: i64,
    /// The newest batch's watermark, and its addresses and anchor.
    pub watermark_ns: i64,
    pub addresses: Vec<IpAddr>,
    pub anchor: Option<ClockAnchor>,
    /// In this step's batches, and just before them.
    pub uncovered: Vec<Uncovered>,
    /// Its agent declares its coverage.
    pub is_declared: bool,
    /// Only for the node that holds the fragments.
    #[serde(skip)]
    pub idle_periods: Vec<IdlePeriod>,
    /// Likewise. They are of this step's batches.
    #[serde(skip)]
    pub blind_spots: Vec<BlindSpot>,
    /// The agent said that it was stopping.
    pub last: bool,
    /// Of the worker that tells this. Each later owner of the host has a higher one. A linker leaves it to its owner.
    #[serde(skip)]
    pub tenure: u64,
}

impl HostProgress {
    pub fn new(host: Name) -> Self {
        let (linked_ns, watermark_ns, addresses, anchor, uncovered, is_declared, idle_periods, blind_spots, last) =
            Default::default();
        HostProgress {
            host,
            linked_ns,
            watermark_ns,
            addresses,
            anchor,
            uncovered,
            is_declared,
            idle_periods,
            blind_spots,
            last,
            tenure: 0,
        }
    }
}
