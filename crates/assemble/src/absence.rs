//! Decides whether the other side of a lone span may still come and, if not, whether that is a gap in the trace.
//!
//! The safe answer is to wait out the deadline. A span is let go sooner only when it is known who could hold the other
//! side, and all of them have reported past it.

use reqpath_records::{Kind, MILLISECOND_NS, Name, SECOND_NS, Span};

use crate::fleet::{Fleet, MARGIN_NS};
use crate::reasons::Gap;
use crate::routes::{Outcome, Route, RouteKey, RouteLesson};

/// A monitored host's agent should see all its traffic. Only after this long without one join is a peer there taken
/// for a process that the agent does not cover.
const PATIENCE_NS: i64 = 30 * SECOND_NS;
const YOUNG_ROUTE_WAIT_NS: i64 = SECOND_NS;
/// What is known of routes and hosts changes, so no wait is much longer than this.
pub(crate) const RECHECK_NS: i64 = 500 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Absence {
    /// Worth asking again after about this long.
    Wait(i64),
    Unobserved,
    /// Nothing is missing: the other side cannot fit in this trace, or the call never reached one.
    Elsewhere,
    Gap(Gap),
}

pub(crate) struct LoneSpan<'a> {
    span: &'a Span,
    fleet: &'a Fleet,
    key: RouteKey,
    route: Option<&'a Route>,
    owner: Option<Name>,
}

impl<'a> LoneSpan<'a> {
    pub fn new(span: &'a Span, fleet: &'a Fleet) -> Self {
        let key = RouteKey::of(span);
        LoneSpan { span, fleet, key, route: fleet.routes.get(&key), owner: fleet.peer_owner(span) }
    }

    pub fn judge(&self, past_deadline: bool) -> Absence {
        // Each end marks what it cannot read at moments of its own.
        if self.span.is_blind_mark() {
            return Absence::Elsewhere;
        }
        if !past_deadline && !self.knows_who_could_answer() {
            let is_learning = self.route.is_none_or(|route| !route.is_mature());
            return Absence::Wait(if is_learning { RECHECK_NS } else { 4 * RECHECK_NS });
        }
        match self.furthest_behind() {
            Some((_, host)) if past_deadline => Absence::Gap(self.fleet.blame(host)),
            Some((behind_ns, _)) => Absence::Wait(behind_ns.min(6 * RECHECK_NS)),
            None if !past_deadline && self.may_be_met_by_unknown_host() => Absence::Wait(RECHECK_NS),
            None if !self.should_have_been_seen() => Absence::Unobserved,
            None if self.span.went_unanswered() => Absence::Elsewhere,
            None if self.span.kind == Kind::Client => Absence::Gap(Gap::CalleeMissing(self.owner)),
            None => Absence::Gap(Gap::CallerMissing(self.owner)),
        }
    }

    /// The host that sent this request and has reported past it, with the cluster time. It may be asked many times.
    pub fn missing_call(&self) -> Option<(Name, i64)> {
        let caller = self.owner.filter(|_| self.span.kind == Kind::Server && !self.span.is_blind_mark())?;
        let time_ns = || self.fleet.clocks.correct(self.span.instance.host(), self.span.start_ns);
        (self.should_have_been_seen() && self.furthest_behind().is_none()).then(|| (caller, time_ns()))
    }

    /// What the route should learn from this span's being let go.
    pub fn lesson(&self, absence: Absence, sampled: bool) -> Option<RouteLesson> {
        let says_nothing = matches!(absence, Absence::Gap(Gap::AgentLate(_) | Gap::AgentSilent(_)))
            || self.span.went_unanswered()
            || self.span.is_blind_mark()
            || self.is_direct();
        let is_news = self.route.map_or(!self.fleet.routes.faces_outside(&self.key), |route| !route.is_mature());
        let outcome = Outcome::Missed { stranger: self.owner.is_none() };
        (!says_nothing && (sampled || is_news)).then_some(RouteLesson { key: self.key, outcome })
    }

    /// Its peer's address belongs to a monitored host, which has answered there before.
    fn is_direct(&self) -> bool {
        self.owner.is_some() && self.route.is_some_and(|route| route.has_joined() && !route.translated)
    }

    fn knows_who_could_answer(&self) -> bool {
        let is_user = || {
            self.owner.is_none()
                && !self.route.is_some_and(Route::has_joined)
                && self.fleet.routes.faces_outside(&self.key)
        };
        self.is_direct() || self.route.is_some_and(|route| route.often_misses() && route.knows_all_hosts()) || is_user()
    }

    /// Of the hosts that could hold the other side, the one that is furthest from having reported it.
    fn furthest_behind(&self) -> Option<(i64, Name)> {
        let (span, clocks) = (self.span, &self.fleet.clocks);
        let behind_route = self.route.filter(|route| route.translated || self.owner.is_none());
        let mut hosts = self.owner.into_iter().chain(behind_route.into_iter().flat_map(Route::hosts)).peekable();
        hosts.peek()?;
        // A caller begins before its callee does, and a callee before its caller ends.
        let began_by_ns = if span.kind == Kind::Client { span.last_ns() } else { span.start_ns };
        let needed_ns = clocks.correct(span.instance.host(), began_by_ns).min(self.fleet.now_ns);
        let needed_ns = needed_ns.saturating_add(clocks.uncertainty_ns(span.instance.host()).saturating_add(MARGIN_NS));
        let behind = hosts.map(|host| (needed_ns.saturating_sub(self.fleet.reported_until_ns(host)), host));
        behind.max_by_key(|&(behind_ns, _)| behind_ns).filter(|&(behind_ns, _)| behind_ns > 0)
    }

    /// A young route may know of peers with no agent before it knows of those with one, so prompt agents get their time.
    fn may_be_met_by_unknown_host(&self) -> bool {
        let ended_ns = self.fleet.clocks.correct(self.span.instance.host(), self.span.last_ns());
        self.route.is_some_and(|route| !route.is_mature() && route.often_misses())
            && self.fleet.horizon_ns < ended_ns.saturating_add(YOUNG_ROUTE_WAIT_NS)
    }

    fn should_have_been_seen(&self) -> bool {
        match self.route {
            Some(route) if route.has_joined() => self.is_direct() || !route.often_misses(),
            route => {
                let first_miss_ns = route.and_then(|route| route.first_miss_ns).unwrap_or(self.fleet.horizon_ns);
                let is_patient = self.fleet.horizon_ns.saturating_sub(first_miss_ns) < PATIENCE_NS;
                is_patient && self.owner.is_some_and(|owner| owner != self.span.instance.host())
            }
        }
    }
}
