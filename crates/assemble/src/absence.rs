//! Decides whether the other side of a lone span may still come and, if not, whether that is a gap in the trace.
//!
//! The safe answer is to wait out the deadline. A span is let go sooner only when it is known who could hold the other
//! side, and all of them have reported past it.

use reqpath_records::{Kind, MILLISECOND_NS, Name, SECOND_NS, Span};

use crate::fleet::{Fleet, MARGIN_NS};
use crate::reasons::Gap;
use crate::renumbering::End;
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
        if !self.fleet.is_settled && !self.is_user() {
            return Absence::Wait(0);
        }
        if !past_deadline && !self.knows_who_could_answer() {
            let is_learning = self.route.is_none_or(|route| !route.is_mature());
            return Absence::Wait(if is_learning { RECHECK_NS } else { 4 * RECHECK_NS });
        }
        match self.furthest_behind() {
            Some((_, host)) if past_deadline => Absence::Gap(self.fleet.blame(host)),
            Some((behind_ns, _)) => Absence::Wait(behind_ns.min(6 * RECHECK_NS)),
            None if !past_deadline && self.may_be_met_by_unknown_host() => Absence::Wait(RECHECK_NS),
            None if let Some(host) = self.unheard_candidate() => match past_deadline {
                true => Absence::Gap(Gap::PeerUnproven(host)),
                false => Absence::Wait(RECHECK_NS / 5),
            },
            None if let Some(host) = self.paused_candidate() => Absence::Gap(Gap::AgentSilent(host)),
            None if self.could_not_be_joined() => Absence::Gap(Gap::AmbiguousJoin),
            None if let Some(host) = self.renumbered_peer() => Absence::Gap(Gap::Renumbered(host)),
            None if !self.should_have_been_seen() => Absence::Unobserved,
            None if self.span.went_unanswered() => Absence::Elsewhere,
            None if self.span.kind == Kind::Client => Absence::Gap(Gap::CalleeMissing(self.owner)),
            None => Absence::Gap(Gap::CallerMissing(self.owner)),
        }
    }

    /// A host that has not reported far enough to rule it out as the other side, if the peer's address is no host's.
    fn unheard_candidate(&self) -> Option<Name> {
        if self.owner.is_some() || self.is_user() {
            return None;
        }
        let (proof, time_ns) = (self.fleet.routes.proof(&self.key), self.began_by_ns());
        // Some agents are behind this address, so a silent one may well be.
        let is_mixed = self.route.is_some_and(Route::has_joined);
        let silent_ns = if is_mixed { proof.late_until_ns(time_ns) } else { proof.silent_until_ns(time_ns) };
        let needs = [(self.fleet.latest, proof.late_until_ns(time_ns)), (self.fleet.longest_silent, silent_ns)];
        needs
            .into_iter()
            .find_map(|(laggard, needed_ns)| Some(laggard.filter(|it| it.0 < needed_ns.saturating_add(MARGIN_NS))?.1))
    }

    /// A host behind an address that is no host's, whose agent was not running during the span.
    fn paused_candidate(&self) -> Option<Name> {
        let mut hosts = self.route.filter(|_| self.owner.is_none() && !self.span.went_unanswered())?.hosts();
        let time_ns = |ns| self.fleet.clocks.correct(self.span.instance.host(), ns);
        hosts.find(|&host| self.fleet.was_paused(host, time_ns(self.span.start_ns), time_ns(self.span.last_ns())))
    }

    /// The cluster time by which the other side has begun, if there is one. A caller begins before its callee does,
    /// and a callee before its caller ends.
    fn began_by_ns(&self) -> i64 {
        let began_by_ns = if self.span.kind == Kind::Client { self.span.last_ns() } else { self.span.start_ns };
        self.fleet.clocks.correct(self.span.instance.host(), began_by_ns).min(self.fleet.now_ns)
    }

    /// The host that sent this request and has reported past it, with the cluster time. It may be asked many times.
    pub fn missing_call(&self) -> Option<(Name, i64)> {
        let caller = self.owner.filter(|_| self.span.kind == Kind::Server && !self.span.is_blind_mark())?;
        let time_ns = || self.fleet.clocks.correct(self.span.instance.host(), self.span.start_ns);
        (self.should_have_been_seen() && self.furthest_behind().is_none() && self.renumbered_peer().is_none())
            .then(|| (caller, time_ns()))
    }

    /// Its end of the connection, if the peer's agent has reported past it and no such call has ever joined.
    pub fn unjoined_end(&self) -> Option<End> {
        let is_call = !self.span.went_unanswered() && !self.span.is_blind_mark();
        let has_never_joined = self.owner.is_some() && !self.route.is_some_and(Route::has_joined);
        (has_never_joined && is_call && self.furthest_behind().is_none()).then(|| End::of(self.span))
    }

    fn renumbered_peer(&self) -> Option<Name> {
        self.owner.filter(|_| self.unjoined_end().is_some_and(|end| self.fleet.renumbering.explains(end)))
    }

    /// What the route should learn from this span's being let go.
    pub fn lesson(&self, absence: Absence, sampled: bool) -> Option<RouteLesson> {
        if let Absence::Gap(Gap::PeerUnproven(_)) = absence {
            let is_news = self.fleet.routes.proof(&self.key).is_gathering();
            return is_news
                .then(|| RouteLesson { key: self.key, outcome: Outcome::Unproven { time_ns: self.began_by_ns() } });
        }
        let says_nothing = matches!(absence, Absence::Gap(Gap::AgentLate(_) | Gap::AgentSilent(_)))
            || self.span.went_unanswered()
            || self.span.is_blind_mark()
            || self.is_direct();
        let is_learning =
            self.route.is_none_or(|route| !route.is_mature()) || self.fleet.routes.proof(&self.key).is_gathering();
        let is_news = is_learning && (self.route.is_some() || !self.is_user());
        let outcome = Outcome::Missed { stranger: self.owner.is_none(), time_ns: self.began_by_ns() };
        (!says_nothing && (sampled || is_news)).then_some(RouteLesson { key: self.key, outcome })
    }

    /// Its peer's address belongs to a monitored host, which has answered there before.
    fn is_direct(&self) -> bool {
        self.owner.is_some() && self.route.is_some_and(|route| route.has_joined() && !route.translated)
    }

    fn is_user(&self) -> bool {
        let is_stranger = self.owner.is_none() && !self.route.is_some_and(Route::has_joined);
        is_stranger && self.fleet.routes.faces_outside(&self.key) && !self.fleet.routes.is_called(self.span.peer)
    }

    fn knows_who_could_answer(&self) -> bool {
        self.is_direct()
            || self.route.is_some_and(|route| route.often_misses() && route.knows_all_hosts())
            || self.is_user()
    }

    /// Of the hosts that could hold the other side, the one that is furthest from having reported it.
    fn furthest_behind(&self) -> Option<(i64, Name)> {
        let (span, clocks) = (self.span, &self.fleet.clocks);
        let behind_route = self.route.filter(|route| route.translated || self.owner.is_none());
        let mut hosts = self.owner.into_iter().chain(behind_route.into_iter().flat_map(Route::hosts)).peekable();
        hosts.peek()?;
        let needed_ns =
            self.began_by_ns().saturating_add(clocks.uncertainty_ns(span.instance.host()).saturating_add(MARGIN_NS));
        let behind = hosts.map(|host| (needed_ns.saturating_sub(self.fleet.reported_until_ns(host)), host));
        behind.max_by_key(|&(behind_ns, _)| behind_ns).filter(|&(behind_ns, _)| behind_ns > 0)
    }

    /// Behind an address that is no host's, any agent may turn up beside the peers with none, so prompt ones get time.
    fn may_be_met_by_unknown_host(&self) -> bool {
        let ended_ns = self.fleet.clocks.correct(self.span.instance.host(), self.span.last_ns());
        let is_open = match self.route {
            Some(route) if !route.is_mature() => route.often_misses(),
            Some(route) => route.often_misses() && self.owner.is_none() && (route.has_joined() || self.is_from_proxy()),
            None => self.fleet.routes.is_behind_nat(&self.key),
        };
        is_open && self.fleet.horizon_ns < ended_ns.saturating_add(YOUNG_ROUTE_WAIT_NS)
    }

    fn is_from_proxy(&self) -> bool {
        self.span.kind == Kind::Server && self.fleet.routes.is_called(self.span.peer)
    }

    /// Through a NAT only their times tell that two spans are one call, and this one's clock has just jumped.
    fn could_not_be_joined(&self) -> bool {
        self.route.is_some_and(|route| route.translated && route.often_misses())
            && self.fleet.clocks.is_unsettled(self.span.instance.host(), self.fleet.now_ns)
    }

    fn should_have_been_seen(&self) -> bool {
        match self.route {
            Some(route) if route.has_joined() => self.is_direct() || !route.often_misses(),
            route => {
                let first_miss_ns = route.and_then(|route| route.first_miss_ns).unwrap_or(self.fleet.horizon_ns);
                let is_patient = self.fleet.horizon_ns.saturating_sub(first_miss_ns) < PATIENCE_NS;
                let is_expected = |owner| is_patient || self.fleet.has_stalled(owner);
                self.owner.is_some_and(|owner| owner != self.span.instance.host() && is_expected(owner))
            }
        }
    }
}
