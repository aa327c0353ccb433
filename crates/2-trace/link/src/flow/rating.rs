//! Says how sure each link is, and how sure a request is to have exactly its calls.
//!
//! Beliefs weigh the rivals that have edges, under a model that may be wrong. What they cannot see leaves `signs`, which one
//! formula weighs. Its `weights` are fitted by `scripts/fit_ratings.py` to recordings whose truth is known.

use rustc_hash::FxHashMap;

use super::decide::Link;
use super::graph::RequestId;
use super::measure::Signs;
use super::pace::Pace;
use super::plans::{Class, Method};
use super::signs::{LinkSigns, ProcessSigns, RequestSigns, WholeSigns};
use super::{Flow, weights};
use crate::health::{Health, kept_over};
use crate::rating::stake::Stake;
use crate::rating::{log_count, log_odds_against, log_share};
use crate::window::Window;

/// Records remember about a second, or this many requests and links if that is longer.
const MEMORY_COUNT: f32 = 100.0;
/// In requests: a method, and a process, gets no surer with more.
const EXPERIENCE_MAX: (u64, u64) = (1000, 5000);
const MEMORY_OUTPUTS: f32 = 1000.0;
const COUNT_FORGOTTEN: f32 = 3e-3;
const BREAKS_MAX: f32 = 0.2;
const NEW_METHOD_REQUESTS: u64 = 20;

/// Fading sums over the requests and calls that have left.
#[derive(Clone, Copy, Default)]
pub struct Record {
    pub requests: f32,
    pub links: f32,
    pub doubt: f32,
    pub breaks: f32,
    pub weakness: f32,
    pub ambiguity: f32,
    pub lost_calls: f32,
    pub missed_calls: f32,
}

impl Record {
    pub fn flawless(links: usize) -> Self {
        Record { requests: 1.0, links: links as f32, ..Record::default() }
    }

    fn sums(&mut self) -> [&mut f32; 8] {
        let Record { requests, links, doubt, breaks, weakness, ambiguity, lost_calls, missed_calls } = self;
        [requests, links, doubt, breaks, weakness, ambiguity, lost_calls, missed_calls]
    }

    fn add(&mut self, mut other: Record) {
        self.sums().into_iter().zip(other.sums()).for_each(|(sum, more)| *sum += *more);
    }

    fn fade(&mut self, kept: f32) {
        let kept = kept.max(MEMORY_COUNT / (self.requests + self.links + self.lost_calls)).min(1.0);
        self.sums().into_iter().for_each(|sum| *sum = if sum.abs() > 1e-6 { *sum * kept } else { 0.0 });
    }

    fn per_call(&self, sum: f32) -> f32 {
        log_share(sum / (self.links + self.lost_calls + 1.0))
    }

    fn per_joint(&self, sum: f32) -> f32 {
        sum / (self.links + self.requests + 1.0)
    }
}

#[derive(Default)]
pub struct Rater {
    pub health: Health,
    /// Each with all the requests that there have been.
    process: (Record, u64),
    methods: FxHashMap<Method, (Record, u64)>,
    classes: FxHashMap<Class, Record>,
    /// A moving average of the open requests, less the open calls.
    pub backlog: f32,
    /// And of the nodes that are awake.
    crowding: f32,
    counts: FxHashMap<Method, Vec<Count>>,
}

/// Of a method's calls of one class: for each request, and in the one in hand.
struct Count {
    class: Class,
    mean: f32,
    own: f32,
}

pub struct Ratings {
    pub links: Vec<f32>,
    pub whole: f32,
}

impl Rater {
    /// Call it once a round.
    pub fn pass(&mut self, elapsed_ns: f32, backlog: i64) {
        let kept = kept_over(elapsed_ns);
        self.health.pass(elapsed_ns);
        self.backlog += (1.0 - kept) * (backlog.max(0) as f32 + 1e-3 - self.backlog);
        let methods = self.methods.values_mut().chain([&mut self.process]).map(|it| &mut it.0);
        methods.chain(self.classes.values_mut()).for_each(|record| record.fade(kept));
    }

    pub fn note_request(&mut self, method: Method, record: Record) {
        for (known, count) in [&mut self.process, self.methods.entry(method).or_default()] {
            known.add(record);
            *count += 1;
        }
    }

    pub fn note_output(&mut self, awake: usize) {
        self.crowding += (awake as f32 + 1e-3 - self.crowding) / MEMORY_OUTPUTS;
    }

    /// Learns from a request's calls. Returns how many it has fewer than usual, each weighed by the doubt in its class.
    fn shortfall(&mut self, method: Method, classes: impl Iterator<Item = Class>) -> f32 {
        let (counts, mut shortfall) = (self.counts.entry(method).or_default(), 0.0);
        for class in classes {
            match counts.iter_mut().find(|it| it.class == class) {
                Some(it) => it.own += 1.0,
                None => counts.push(Count { class, mean: 0.0, own: 1.0 }),
            }
        }
        let requests = (self.methods[&method].1 as f32).min(MEMORY_COUNT);
        counts.retain_mut(|Count { class, mean, own }| {
            if *mean > *own {
                let it = self.classes[class];
                shortfall += (*mean - *own).min(1.0) * (it.doubt + it.lost_calls) / (it.links + it.lost_calls + 1.0);
            }
            *mean += (std::mem::take(own) - *mean) / requests;
            *mean > COUNT_FORGOTTEN
        });
        shortfall
    }

    pub fn note_link(&mut self, class: Class, belief: f32) {
        self.classes.entry(class).or_default().add(Record { links: 1.0, doubt: 1.0 - belief, ..Record::default() });
    }

    pub fn note_lost_call(&mut self, class: Class) {
        self.health.note_lost_call();
        self.process.0.lost_calls += 1.0;
        self.classes.entry(class).or_default().lost_calls += 1.0;
    }

    /// Whether the requests that have left had whole chains and sure links.
    pub fn is_understood(&self) -> bool {
        let (record, _) = self.process;
        record.per_joint(record.breaks) < BREAKS_MAX && self.health.is_well_explained()
    }

    fn process_signs(&self, pace: &Pace) -> ProcessSigns {
        let (record, count) = self.process;
        ProcessSigns {
            youth: -log_count(count.min(EXPERIENCE_MAX.1) as f32),
            backlog: log_count(self.backlog),
            process_doubt: record.per_call(record.doubt),
            process_breaks: log_share(record.per_joint(record.breaks)),
            process_weakness: record.per_joint(record.weakness),
            process_ambiguity: record.per_call(record.ambiguity),
            process_lost_calls: record.per_call(record.lost_calls),
            crowding: log_count(self.crowding),
            pipelining: log_share(pace.pipelined_share()),
        }
    }
}

impl Flow {
    pub(super) fn rate(&mut self, id: RequestId, links: &[Link], signs: Signs, window: &Window) -> Ratings {
        let (graph, rater, request) = (&self.graph, &mut self.rater, &self.graph.requests[id]);
        let (process, (method, count)) = (rater.process.0, rater.methods[&request.method]);
        let lost_calls = process.lost_calls / (process.requests + 1.0);
        let calls = || links.iter().map(|link| &graph.nodes[link.call]);
        let by_audit = |class: Class| 1.0 - self.model.classes[class].audit.error();
        if signs.is_observed {
            let links = Vec::from_iter(calls().map(|call| by_audit(call.class)));
            links.iter().for_each(|&confidence| rater.health.note_link(confidence));
            let least = links.iter().copied().fold(1.0, f32::min);
            return Ratings { whole: self.coverage.rate_request(least, links.len(), signs.missed_calls), links };
        }
        let of_process = rater.process_signs(&self.model.plans.pace).values();
        let of_request = RequestSigns {
            lost_calls: log_share(lost_calls),
            method_youth: -log_count(count.min(EXPERIENCE_MAX.0) as f32),
            method_doubt: method.per_call(method.doubt),
            method_breaks: log_share(method.per_joint(method.breaks)),
            method_weakness: method.per_joint(method.weakness),
            ..signs.request
        }
        .values();
        let shared =
            weights::LINK_BASE.plus(of_process, &weights::LINK_BY_PROCESS).plus(of_request, &weights::LINK_BY_REQUEST);
        let (accuracy, mut least, mut errors) = (rater.health.expected_accuracy(), 1.0_f32, 0.0);
        let by_backlog = self.queued.backlog.confidence_max(request.ticket.slot, window);
        let stake = Stake::of(links.len(), count < NEW_METHOD_REQUESTS, accuracy);
        let links = Vec::from_iter(calls().zip(signs.links).map(|(call, signs)| {
            let class = rater.classes[&call.class];
            let signs = LinkSigns {
                class_doubt: class.per_call(class.doubt),
                class_lost_calls: class.per_call(class.lost_calls),
                ..signs
            };
            #[cfg(feature = "signs")]
            crate::rating::trail::note(!call.is_anchor, call.ticket.id, &signs.values());
            let by_queue = if self.pools.had_queue(call.at_ns) { self.pools.confidence_max() } else { 1.0 };
            let by_queue = by_queue.min(by_backlog);
            let by_signs = || shared.plus(signs.values(), &weights::LINK_BY_LINK).probability();
            let by_family = if call.owner().0 == id { 1.0 } else { self.families.confidence_max(call) };
            let confidence =
                if call.is_anchor { by_audit(call.class) } else { by_signs().min(by_queue).min(by_family) };
            rater.health.note_link(confidence);
            (least, errors) = (least.min(confidence), errors + 1.0 - confidence);
            if call.is_anchor { confidence } else { stake.limit(confidence) }
        }));
        let strays = (1.0 - accuracy) * process.links / (process.requests + 1.0);
        let whole = WholeSigns {
            least_link: log_odds_against(least),
            strays: log_share(strays),
            unfelt_strays: log_share(strays - (method.doubt + 2.0 * method.missed_calls) / (method.requests + 1.0)),
            shortfall: log_share(rater.shortfall(request.method, calls().map(|call| call.class))),
            all_links: log_share(errors),
            method_missed_calls: log_share(method.missed_calls / (method.requests + 1.0)),
            ..signs.whole
        }
        .values();
        #[cfg(feature = "signs")]
        crate::rating::trail::note(true, request.ticket.id, &[&of_process[..], &of_request, &whole].concat());
        let odds = weights::WHOLE_BASE
            .plus(of_process, &weights::WHOLE_BY_PROCESS)
            .plus(of_request, &weights::WHOLE_BY_REQUEST);
        let whole = odds.plus(whole, &weights::WHOLE_BY_WHOLE).probability().min(least);
        Ratings { whole: Stake::of_whole(links.len(), accuracy).limit(whole), links }
    }
}
