//! Ties a round's new calls to its new requests, and finds the requests that no call leaves in doubt.

use std::hash::BuildHasher;
use std::ops::Range;

use reqpath_records::{Exchange, Kind, Span, SpanId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::LONE_NS;
use super::shapes::Shape;
use crate::engine::Round;
use crate::flow::Flow;
use crate::flow::plans::Class;
use crate::horizon::TRAILING_NS;
use crate::window::{Phase, Slot, Window};

/// Requests with more calls than this are told apart only by their classes.
const COUNTED_CALLS_MAX: u32 = 8;
const NOBODY: usize = usize::MAX;

/// What ties a call to its request, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Hash)]
pub enum Tie {
    /// No other request was open.
    Sole,
    Value,
    /// The response names it, or the first call of its chain.
    Claimed,
    Observed,
}

/// One of the round's new requests.
pub struct Host {
    pub slot: Slot,
    pub start_ns: i64,
    end_ns: i64,
    /// So far, and for good if it `is_whole`: no more of its calls can come.
    pub is_plain: bool,
    pub is_whole: bool,
    /// A hash of its method, and a bit for each class of its calls with its tie.
    method: u64,
    classes: u64,
    weakest: Tie,
    pub calls: u32,
    pub id_sum: u64,
    /// Of a link and of the whole, if it skips the graph.
    pub ratings: Option<[f32; 2]>,
}

impl Host {
    /// A probe's word is as good for any method.
    pub fn shape(&self) -> Shape {
        if self.calls > 0 && self.weakest == Tie::Observed {
            return 0;
        }
        FxBuildHasher.hash_one((self.method, self.classes, self.calls.min(COUNTED_CALLS_MAX)))
    }

    fn tie(&mut self, call: &Span, class: Class, tie: Tie) {
        self.is_plain &=
            self.start_ns <= call.start_ns && call.end_ns.unwrap_or(i64::MAX) <= self.end_ns && is_ordinary(call);
        self.classes |= 1 << (FxBuildHasher.hash_one((class, tie)) % 64);
        self.weakest = if tie < self.weakest { tie } else { self.weakest };
        (self.calls, self.id_sum) = (self.calls + 1, self.id_sum.wrapping_add(call.id.0));
    }

    /// The places of the calls that begin in it or just after, among these starts.
    fn reach(&self, starts_ns: &[(i64, usize)]) -> Range<usize> {
        let until_ns = self.end_ns.saturating_add(TRAILING_NS);
        let first = starts_ns.partition_point(|it| it.0 < self.start_ns);
        first..first + starts_ns[first..].partition_point(|it| it.0 <= until_ns)
    }
}

/// Failures, messages and calls after a response all have rules of their own.
fn is_ordinary(span: &Span) -> bool {
    span.error == span.end_ns.and(Some(false))
        && span.facts.exchange.is_none_or(|it| it == Exchange::Call)
        && span.facts.observed_as.is_none()
}

/// It is open, or has finished with an end.
fn is_in_sight(slot: Slot, window: &Window) -> bool {
    window.phase(slot) == if window.span(slot).end_ns.is_some() { Phase::Finished } else { Phase::Open }
}

pub struct NewCall {
    pub slot: Slot,
    pub class: Class,
    /// Its place among the hosts, or beyond them.
    pub host: usize,
    pub tie: Tie,
}

#[derive(Default)]
pub struct Sorting {
    pub hosts: Vec<Host>,
    pub calls: Vec<NewCall>,
    /// By the id of a request, or of a call that is tied to one: the host, and what a probe's word for that span comes to.
    by_id: FxHashMap<SpanId, (usize, Tie)>,
    /// The start and the place of each call that names no request, and of each that names one by a value.
    unnamed: Vec<(i64, usize)>,
    valued: Vec<(i64, usize)>,
    /// For each of the former: the requests that it lies in.
    holders: Vec<i32>,
}

impl Sorting {
    /// A value that several requests hold names the newest. If that one looks odd, any other may lack the call.
    pub fn doubt_beside_odd_values(&mut self) {
        let Sorting { hosts, calls, valued, .. } = self;
        valued.retain(|&(_, call)| {
            let host = &hosts[calls[call].host];
            host.is_plain && host.is_whole && host.ratings.is_none()
        });
        valued.sort_unstable();
        for host in hosts.iter_mut().filter(|_| !valued.is_empty()) {
            host.ratings = host.ratings.filter(|_| host.reach(valued).is_empty());
        }
    }

    fn count_holders(&mut self) {
        let Sorting { hosts, unnamed, holders, .. } = self;
        unnamed.sort_unstable();
        holders.clear();
        holders.resize(unnamed.len() + 1, 0);
        for reach in hosts.iter().map(|host| host.reach(unnamed)) {
            holders[reach.start] += 1;
            holders[reach.end] -= 1;
        }
        (1..holders.len()).for_each(|place| holders[place] += holders[place - 1]);
    }
}

impl Flow {
    /// A plain request lies well within `round_ns`.
    pub(super) fn sort(&mut self, sorting: &mut Sorting, window: &Window, round: Round, round_ns: Range<i64>) {
        let Sorting { hosts, calls, by_id, unnamed, valued, .. } = sorting;
        hosts.clear();
        calls.clear();
        by_id.clear();
        unnamed.clear();
        valued.clear();
        let mut names_calls = false;
        for &slot in &round.changes.admitted {
            let span = window.span(slot);
            if span.kind == Kind::Client {
                names_calls |= self.is_blind || span.facts.observed.is_none();
                calls.push(NewCall { slot, class: self.model.classes.class_of(span), host: NOBODY, tie: Tie::Sole });
                continue;
            }
            let (start_ns, end_ns) = (span.start_ns, span.end_ns.unwrap_or(i64::MAX));
            let is_new = round_ns.start.saturating_add(TRAILING_NS) < start_ns && start_ns <= round_ns.end;
            let is_plain = is_new && is_ordinary(span) && is_in_sight(slot, window);
            let is_whole = end_ns < round_ns.end - TRAILING_NS;
            by_id.insert(span.id, (hosts.len(), Tie::Observed));
            by_id
                .extend(span.facts.observed.filter(|_| !self.is_blind).map(|call| (call, (hosts.len(), Tie::Claimed))));
            let (method, weakest) = (FxBuildHasher.hash_one(span.method), Tie::Observed);
            let (classes, calls, id_sum, ratings) = Default::default();
            hosts.push(Host {
                slot,
                start_ns,
                end_ns,
                is_plain,
                is_whole,
                method,
                classes,
                weakest,
                calls,
                id_sum,
                ratings,
            });
        }
        for (place, call) in calls.iter_mut().enumerate() {
            let span = window.span(call.slot);
            let observed = span.facts.observed.filter(|_| !self.is_blind);
            let by_value = || by_id.get(&span.shares?).map(|&(host, _)| (host, Tie::Value));
            let tied = match observed {
                Some(other) => by_id.get(&other).copied(),
                None => by_id.get(&span.id).copied().or_else(by_value),
            };
            let Some((host, tie)) = tied else {
                let is_older_requests = observed.is_some() && self.names.request_of(span).is_some();
                unnamed.extend((!is_older_requests).then_some((span.start_ns, place)));
                continue;
            };
            (call.host, call.tie) = (host, tie);
            hosts[host].tie(span, call.class, tie);
            hosts[host].is_plain &= is_in_sight(call.slot, window);
            valued.extend((tie == Tie::Value).then_some((span.start_ns, place)));
            by_id.extend(names_calls.then_some((span.id, (host, tie))));
        }
        if !unnamed.is_empty() {
            self.tie_sole_calls(sorting, window, round, round_ns.start);
        }
    }

    fn tie_sole_calls(&self, sorting: &mut Sorting, window: &Window, round: Round, from_ns: i64) {
        sorting.count_holders();
        let Sorting { hosts, calls, unnamed, holders, .. } = sorting;
        let closed = round.changes.closed.iter().map(|&slot| window.span(slot)).filter(|it| it.kind == Kind::Server);
        let older_until_ns = match round.open.iter().any(|it| it.kind == Kind::Server && it.start_ns <= from_ns) {
            true => i64::MAX,
            false => closed.map(|it| it.end_ns.unwrap_or(i64::MAX).saturating_add(TRAILING_NS)).fold(0, i64::max),
        };
        for (place, host) in hosts.iter_mut().enumerate().filter(|it| it.1.is_plain) {
            for rank in host.reach(unnamed) {
                let (start_ns, call) = (unnamed[rank].0, &mut calls[unnamed[rank].1]);
                let span = window.span(call.slot);
                let may_be_lone =
                    self.model.classes[call.class].lone_ns.is_some_and(|ns| ns.abs_diff(start_ns) < LONE_NS);
                let is_named = span.facts.observed.is_some() && !self.is_blind;
                if holders[rank] > 1
                    || start_ns <= older_until_ns
                    || may_be_lone
                    || is_named
                    || !is_in_sight(call.slot, window)
                {
                    host.is_plain = false;
                    break;
                }
                host.tie(span, call.class, Tie::Sole);
                call.host = place;
            }
        }
    }
}
