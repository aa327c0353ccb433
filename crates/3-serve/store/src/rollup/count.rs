//! Counts one trace into the cells. A span that went well costs one look-up, and an entry's two.

use std::cmp::Reverse;
use std::sync::LazyLock;

use crate::figures::{Answer, Beyond, Listener, Site, StatusClass, always_waits, size_class};
use reqpath_records::{Endpoint, Exchange, Kind, Name, PlacedSpan, Reason, Span, Trace, Trouble};
use rustc_hash::{FxHashMap, FxHashSet};

use super::tally::microseconds;
use super::{Cells, Detail, Fact, Group, Origin};
use crate::TraceSummary;
use crate::critical_path::Walker;
use crate::format::doubt_per_mille;

/// A crawler calls endless addresses, so a segment keeps only this many of each service's.
const ADDRESSES_MAX: usize = 32;
/// Who listens where, and which requests call whom, is learned from a segment's first traces, and then from one in 16.
const FIRST_TRACES: u64 = 32;
const SAMPLE_BITS: u32 = 4;
/// A less sure link may show a call that such requests never make.
const SAMPLED_CONFIDENCE_MIN: f32 = 0.9;
const LISTENERS_MAX: usize = 192;

static ANY_METHOD: LazyLock<Name> = LazyLock::new(|| Name::new(""));

#[derive(Clone, Default)]
pub(super) struct Scratch {
    pub sites: Vec<Site>,
    walker: Walker,
    addresses: FxHashMap<Name, FxHashSet<Endpoint>>,
    traces: u64,
    pub omits_statuses: bool,
    pub versions: super::members::Versions,
}

impl Scratch {
    /// Steps of the golden ratio keep time with no round of requests.
    fn is_sampled(&self) -> bool {
        self.traces <= FIRST_TRACES || self.traces.wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros() >= SAMPLE_BITS
    }
}

impl Origin {
    fn of(trace: &Trace, sites: &[Site]) -> Self {
        match (trace.root().span.kind, trace.caused_by) {
            (Kind::Server, Some(cause)) => Origin::AbandonedBy(cause.instance.service()),
            (Kind::Server, None) if is_message(&trace.root().span) => Origin::Loose,
            (Kind::Server, None) if !lacks_caller(trace, sites) => Origin::Request,
            _ => Origin::Loose,
        }
    }
}

/// It lasts until there is work, which says nothing of its callee's speed. One without facts has only its name.
fn is_wait(PlacedSpan { span, .. }: &PlacedSpan) -> bool {
    match span.facts.exchange {
        Some(exchange) => exchange == Exchange::Wait,
        None => span.facts.is_empty() && always_waits(span.method),
    }
}

fn timed_ns(placed: &PlacedSpan) -> Option<i64> {
    placed.end_ns.filter(|_| !is_wait(placed)).map(|end_ns| end_ns.saturating_sub(placed.start_ns))
}

/// Until an upgrade is finished, agents leave out all facts. A consumer's work then has only its name.
fn is_message(root: &Span) -> bool {
    let is_named = || root.method.as_str().split(' ').next() == Some(Exchange::Process.word());
    match root.facts.exchange {
        Some(exchange) => exchange == Exchange::Process,
        None => root.facts.is_empty() && is_named(),
    }
}

/// Whether a monitored host called the root. Some reasons fit a gap on either side, and a missing callee explains them.
fn lacks_caller(trace: &Trace, sites: &[Site]) -> bool {
    trace.reasons.iter().any(|reason| match reason.code.as_str() {
        "caller_missing" | "caller_apart" | "never_claimed" => true,
        "agent_late" | "agent_silent" | "out_of_reach" | "ambiguous_join" => {
            !sites.iter().any(|it| matches!(it.beyond, Beyond::MissingAt(_)))
        }
        _ => false,
    })
}

/// A file cannot show that an agent was silent, only that a host's spans are missing.
fn is_unreported(reason: &Reason) -> bool {
    reason.subject.is_some() && matches!(reason.code.as_str(), "agent_silent" | "callee_missing" | "caller_missing")
}

impl Cells {
    pub fn add(&mut self, trace: &Trace, summary: &TraceSummary) {
        self.add_listeners(trace, summary);
        Site::load(&trace.spans, &mut self.scratch.sites);
        let root = &trace.root().span;
        if root.is_blind_mark() {
            return self.add_spans(trace, Group::for_all(Detail::Operations, summary));
        }
        if !summary.complete {
            self.add_incomplete(summary);
            for &reason in trace.reasons.iter().filter(|reason| is_unreported(reason)) {
                self.count_for_all(Detail::Requests, summary, Fact::Gap(reason));
            }
        }
        let is_everywhere = |check: &_| trace.spans.iter().all(|it| it.span.facts.key_check == Some(*check));
        if let Some(check) = root.facts.key_check.filter(is_everywhere) {
            self.count_for_all(Detail::Requests, summary, Fact::KeyCheck(check));
        }
        self.add_members(trace, summary);
        let origin = Origin::of(trace, &self.scratch.sites);
        self.add_spans(trace, Group::new(Detail::Operations, summary, origin));
        self.add_callees(trace, summary);
        if self.scratch.is_sampled() {
            self.add_reaches(trace, summary);
        }

        let facts = self.groups.entry(Group::new(Detail::Requests, summary, origin)).or_default();
        facts.entry(Fact::Traces).or_default().count_one(summary.failure.is_some(), summary.duration_ns);
        if let Some(failure) = trace.first_failure {
            let tally =
                facts.entry(Fact::Failure(self.scratch.sites[failure.span as usize], failure.reason)).or_default();
            let doubt = doubt_per_mille(failure.confidence);
            tally.count += 1;
            tally.amount += u64::from(1000 - doubt);
            tally.add_examples(&[(doubt, Reverse(trace.id))]);
        }
        if root.is_hidden() {
            let tally = facts.entry(Fact::HiddenRequests).or_default();
            tally.count += 1;
            tally.amount += u64::from(trace.spans.iter().all(|it| it.span.error.is_none() || !it.span.is_web()));
        }
    }

    fn add_spans(&mut self, trace: &Trace, group: Group) {
        let Scratch { sites, walker, addresses, omits_statuses, .. } = &mut self.scratch;
        let facts = self.groups.entry(group).or_default();
        for ((placed, site), &own_ns) in trace.spans.iter().zip(sites).zip(walker.own_ns(trace)) {
            let (span, duration_ns, own_ns) =
                (&placed.span, timed_ns(placed), if is_wait(placed) { 0 } else { own_ns });
            let tally = match facts.get_mut(&Fact::Spans(*site)) {
                Some(tally) => tally,
                None => {
                    limit_addresses(site, addresses);
                    facts.entry(Fact::Spans(*site)).or_default()
                }
            };
            tally.count_one(span.failed(), duration_ns);
            tally.amount = tally.amount.saturating_add(microseconds(own_ns));
            if let Some(answer) = Answer::to_user(placed, &trace.spans) {
                facts.entry(Fact::Answers(*site)).or_default().latency.add_to(answer as u8);
            }
            if StatusClass::of(span.status).is_some() && span.is_web() && !*omits_statuses {
                facts.entry(Fact::Status(*site, span.status)).or_default().count += 1;
            }
            if let Some(trouble) = Trouble::proven(span) {
                let tally = facts.entry(Fact::Trouble(*site, trouble)).or_default();
                let request = placed.parent.map(|parent| &trace.spans[parent as usize].span);
                tally.count_one(false, duration_ns);
                tally.amount +=
                    u64::from(request.is_some_and(|it| it.error == Some(false) && Trouble::of(it).is_none()));
            } else if span.is_hidden() && (span.kind == Kind::Client || placed.parent.is_none()) {
                facts.entry(Fact::Hidden(*site)).or_default().latency.add_to(size_class(span.resp_bytes));
            }
        }
    }

    fn add_callees(&mut self, trace: &Trace, summary: &TraceSummary) {
        let (sites, group) = (&self.scratch.sites, Group::for_all(Detail::Operations, summary));
        for (served, site) in trace.spans.iter().zip(sites) {
            let call = served.parent.map(|parent| sites[parent as usize]);
            if let Some(call) = call.filter(|call| call.kind == Kind::Client && !site.is_mark()) {
                let fact = Fact::Answers(Site { method: *ANY_METHOD, ..call });
                self.groups.entry(group).or_default().entry(fact).or_default().count_one(false, timed_ns(served));
            }
        }
    }

    fn add_reaches(&mut self, trace: &Trace, summary: &TraceSummary) {
        let (sites, group) = (&self.scratch.sites, Group::for_all(Detail::Operations, summary));
        for (placed, call) in trace.spans.iter().zip(sites).filter(|(_, site)| site.kind == Kind::Client) {
            if let (Some(parent), Some(link)) = (placed.parent, &placed.inference)
                && link.confidence >= SAMPLED_CONFIDENCE_MIN
            {
                let fact = Fact::Reaches(Site { beyond: call.beyond, ..sites[parent as usize] });
                self.groups.entry(group).or_default().entry(fact).or_default().count += 1;
            }
        }
    }

    fn add_listeners(&mut self, trace: &Trace, summary: &TraceSummary) {
        self.scratch.traces += 1;
        let root = &trace.root().span;
        let is_sampled = self.scratch.is_sampled();
        // These roots may be all that tells who is behind a call.
        let has_failed = Site::alone(trace.root()).is_failed_connection();
        let is_mark = has_failed || root.is_blind_mark();
        let is_telling = trace.caused_by.is_some() || is_mark || root.went_unanswered();
        if !is_sampled && !is_telling {
            return;
        }
        // Nothing need listen where a connection fails, so those addresses are kept apart.
        let origin = if has_failed { Origin::Loose } else { Origin::Probe };
        let facts = self.groups.entry(Group { origin, ..Group::for_all(Detail::Operations, summary) });
        let facts = facts.or_default();
        let requests = trace.spans.iter().take(if is_sampled { usize::MAX } else { 1 });
        for PlacedSpan { span, parent, .. } in requests.filter(|placed| placed.span.kind == Kind::Server) {
            let call = parent.map(|parent| &trace.spans[parent as usize].span);
            let (address, seen_by) = call.map_or((span.local, span.instance), |call| (call.peer, call.instance));
            let fact =
                Fact::Listens(Listener { address, service: span.instance.service(), seen_by: seen_by.service() });
            if facts.len() < LISTENERS_MAX || is_mark || facts.contains_key(&fact) {
                facts.entry(fact).or_default().count += 1;
            }
        }
    }

    pub(super) fn count_for_all(&mut self, detail: Detail, summary: &TraceSummary, fact: Fact) {
        self.groups.entry(Group::for_all(detail, summary)).or_default().entry(fact).or_default().count += 1;
    }

    /// Also for a trace that its stamp made late. Whatever its origin, it is counted with its entry's requests.
    pub fn add_incomplete(&mut self, summary: &TraceSummary) {
        let facts = self.groups.entry(Group::new(Detail::Requests, summary, Origin::Request)).or_default();
        facts.entry(Fact::Incomplete).or_default().count += 1;
    }
}

impl Group {
    /// For facts that hold whatever the entry.
    pub(super) fn for_all(detail: Detail, summary: &TraceSummary) -> Self {
        Group { entry: None, ..Group::new(detail, summary, Origin::Loose) }
    }
}

fn limit_addresses(site: &mut Site, addresses: &mut FxHashMap<Name, FxHashSet<Endpoint>>) {
    let Some(address) = site.address() else { return };
    let known = addresses.entry(site.service).or_default();
    if known.len() < ADDRESSES_MAX {
        known.insert(address);
    } else if !known.contains(&address) {
        site.beyond = if site.beyond == Beyond::MissingAt(address) { Beyond::Missing } else { Beyond::Nothing };
    }
}
