//! Decides whether the other side of a lone span may still come and, if not, whether that is a gap in the trace.
//!
//! The safe answer is to wait out the deadline. A span is let go sooner only when it is known who could hold the other
//! side, and all of them have reported past it.

use std::cell::LazyCell;

use reqpath_records::{FINAL_WITHIN_NS, Kind, MILLISECOND_NS, Name, SECOND_NS, Span};

use crate::WAIT_NS;
use crate::connections::{Connection, Peer};
use crate::fleet::{Fleet, MARGIN_NS};
use crate::lost_calls::LostCall;
use crate::proof::Proof;
use crate::reasons::Gap;
use crate::renumbering::End;
use crate::routes::{Outcome, Route, RouteKey, RouteLesson};

/// Between two seats, with a step at each.
const ROUND_TRIP_NS_MAX: i64 = SECOND_NS;
const WATCHED_NS_MIN: i64 = 3 * SECOND_NS;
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
    proof: &'a Proof,
    /// The monitored host that has its peer's address, or that is known to be at the far end of its connection.
    owner: Option<Name>,
    /// No other host can hold the other side.
    is_direct: bool,
    /// Its address has agents behind it, and its connection is proven to lead to none.
    bypasses_agents: bool,
    /// In cluster time, by the anchor that came with it.
    fragment_end_ns: i64,
    /// Its other side may have been given up at its deadline, and forgotten since.
    may_be_forgotten: bool,
    /// And its peer is not as far behind, so that is likely.
    is_too_late: bool,
    /// It is of the backlog that an outage of the cluster left, whose traces are late and not broken.
    is_of_outage: bool,
}

impl<'a> LoneSpan<'a> {
    pub fn new(span: &'a Span, fleet: &'a Fleet) -> Self {
        let key = RouteKey::of(span);
        let route = fleet.routes.get(&key);
        let proof = route.map_or_else(|| fleet.routes.strangers_proof(&key), |route| &route.proof);
        let peer = route.filter(|route| route.translated).and_then(|_| fleet.routes.connections.peer(span));
        let connected = if let Some(Peer::Host(host)) = peer { Some(host) } else { None };
        let owner = connected.or_else(|| fleet.peer_owner(span));
        let has_answered = owner.is_some() && route.is_some_and(|route| route.has_joined() && !route.translated);
        let (is_direct, bypasses_agents) = (connected.is_some() || has_answered, peer == Some(Peer::Unmonitored));
        LoneSpan {
            span,
            fleet,
            key,
            route,
            proof,
            owner,
            is_direct,
            bypasses_agents,
            fragment_end_ns: i64::MAX,
            may_be_forgotten: false,
            is_too_late: false,
            is_of_outage: false,
        }
    }

    /// For one whose fragment ended then, at a seat that keeps a gap's spans that long.
    pub fn after(self, fragment_end_ns: i64, kept_ns: i64) -> Self {
        let (fleet, host) = (self.fleet, self.span.instance.host());
        // The other side of a long request's call has a deadline of its own, which holds if the call is not announced in time.
        let ended_ns = fleet.clocks.correct_at_latest(host, self.span.last_ns(), fleet.now_ns).min(fragment_end_ns);
        let deadline_ns = ended_ns.saturating_add(WAIT_NS);
        // Nothing waits for a host before its first contact, and what is let go as unobserved is soon forgotten.
        let was_unknown = Some(ended_ns.saturating_add(MARGIN_NS)) < fleet.first_contact_ns(host);
        // Its sector may have moved, or it may have been linked again after it had met that side.
        let [view_ns, view_horizon_ns] = fleet.view_began_ns();
        let may_be_forgotten = deadline_ns < view_ns
            || fragment_end_ns.saturating_add(WAIT_NS) < fleet.horizon_ns.saturating_sub(kept_ns)
            || was_unknown && (ended_ns < view_ns || deadline_ns < fleet.horizon_ns);
        // A peer that is as far behind has not had its side given up.
        let is_ahead = |peer| fleet.reported_until_ns(peer) > deadline_ns;
        let is_of_outage = fragment_end_ns.saturating_add(FINAL_WITHIN_NS) < fleet.now_ns
            && (view_horizon_ns..view_ns).contains(&deadline_ns);
        LoneSpan {
            fragment_end_ns,
            may_be_forgotten,
            is_too_late: may_be_forgotten && self.owner.is_none_or(is_ahead),
            is_of_outage,
            ..self
        }
    }

    pub fn judge(&self, past_deadline: bool) -> Absence {
        // Each end marks what it cannot read at moments of its own.
        if self.span.is_blind_mark() {
            return Absence::Elsewhere;
        }
        if !self.fleet.is_settled && !self.is_user() {
            return Absence::Wait(0);
        }
        if !past_deadline && self.may_be_sent_again() {
            return Absence::Wait(RECHECK_NS / 2);
        }
        let wait = |behind_ns: i64| Absence::Wait(behind_ns.min(6 * RECHECK_NS));
        if !past_deadline
            && self.may_be_met_by_any_host()
            && let behind_ns @ 1.. = self.needed_ns().saturating_sub(self.fleet.all_reported_ns)
        {
            // What is being learned may end the wait sooner.
            let is_learning =
                self.route.is_none_or(|route| !route.has_joined()) || self.fleet.all_reported_ns == i64::MIN;
            return wait(if is_learning { behind_ns.min(RECHECK_NS) } else { behind_ns });
        }
        // An agent may just have been installed behind an address that had none, or on a host that passed for a user.
        if !past_deadline
            && let Some(reported_ns) = self.fleet.recruits_reported_ns(self.proof.proven_ns)
            && (self.is_proven() || self.is_user())
            && let behind_ns @ 1.. = self.needed_ns().saturating_sub(reported_ns)
        {
            return wait(behind_ns.min(RECHECK_NS));
        }
        if !past_deadline && self.awaits_silent_host() {
            return wait(RECHECK_NS / 2);
        }
        let apart = if self.span.kind == Kind::Client { Gap::SealedApart } else { Gap::CallerApart };
        match self.furthest_behind() {
            Some(_) if past_deadline => Absence::Gap(self.culprit().map_or(apart, |host| self.fleet.blame(host))),
            Some((behind_ns, _)) => wait(behind_ns),
            None if let Some(host) = self.unheard_candidate() => match past_deadline {
                true => Absence::Gap(Gap::PeerUnproven(host)),
                false => Absence::Wait(RECHECK_NS / 2),
            },
            None if let Some(gap) = self.blind_candidate() => Absence::Gap(gap),
            None if self.could_not_be_joined() => Absence::Gap(Gap::AmbiguousJoin),
            None if let Some(host) = self.renumbered_peer() => Absence::Gap(Gap::Renumbered(host)),
            None if self.is_too_late && !self.is_of_outage && self.may_have_led_to_agent() => Absence::Gap(apart),
            None if !self.should_have_been_seen() => Absence::Unobserved,
            None if self.needs_no_callee() => Absence::Elsewhere,
            None if let Some(host) = self.fleet.lagging_claimant(self.span, self.needed_ns()) => match past_deadline {
                true => Absence::Gap(self.fleet.blame(host)),
                false => Absence::Wait(RECHECK_NS / 2),
            },
            None if self.may_be_forgotten => Absence::Gap(apart),
            None if self.span.kind == Kind::Client => Absence::Gap(Gap::CalleeMissing(self.owner)),
            None => Absence::Gap(Gap::CallerMissing(self.owner)),
        }
    }

    /// A side that was joined to a lost seat's just before the view is sent again only once its home has heard of that.
    fn may_be_sent_again(&self) -> bool {
        let [view_ns, _] = self.fleet.view_began_ns();
        self.fleet.now_ns < view_ns.saturating_add(ROUND_TRIP_NS_MAX)
            && self.fleet.may_be_monitored(self.span.peer)
            && self.began_by_ns() < view_ns
    }

    /// Its caller gave up, or it is only a connection's opening, which the server's program never sees.
    fn needs_no_callee(&self) -> bool {
        self.span.went_unanswered() || self.span.kind == Kind::Client && self.span.method.as_str() == "connect"
    }

    /// Its peer's address is, or may be, a front for other hosts.
    fn is_indirect(&self) -> bool {
        !self.is_direct && (self.owner.is_none() || self.route.is_some_and(|route| route.translated))
    }

    /// Agents have been met behind its peer's address, or the fleet calls that too, so it may be a proxy's.
    fn is_at_front(&self) -> bool {
        self.route.is_some_and(Route::has_joined) || self.is_from_proxy()
    }

    fn is_from_proxy(&self) -> bool {
        self.owner.is_none() && self.span.kind == Kind::Server && self.fleet.routes.is_called(self.span.peer)
    }

    /// Its address has agents behind it or is called by them, and nothing says that its connection leads past them.
    fn may_have_led_to_agent(&self) -> bool {
        let has_agents = self.route.is_some_and(|route| route.translated && route.has_joined());
        (has_agents || self.is_from_proxy()) && !self.bypasses_agents && !self.needs_no_callee()
    }

    fn is_proven(&self) -> bool {
        self.proof.covers(self.span) && !self.is_at_front()
    }

    /// Only other connections say that its peer has no agent. A host may have been put behind the address since.
    fn goes_by_others(&self) -> bool {
        self.proof.is_whole && !self.is_at_front() || self.is_user()
    }

    fn is_untried(&self) -> bool {
        self.fleet.routes.tried.peer(self.span).is_none() && self.goes_by_others()
    }

    /// A host that has just fallen silent may only be late. Nothing marks such a span, so it waits for one that could be its peer.
    fn awaits_silent_host(&self) -> bool {
        let (fleet, reach_ns) = (self.fleet, self.fleet.horizon_ns.saturating_sub(WAIT_NS));
        let mut in_reach = fleet.stragglers.iter().rev().take_while(|it| it.reached_ns >= reach_ns);
        in_reach.any(|it| it.reached_ns < self.needed_ns() && !fleet.roles.rule_out(it.host, self.span))
            && !self.is_direct
            && self.is_untried()
    }

    /// Behind an address that has agents, or that is not proven to have none, any host may turn up.
    fn may_be_met_by_any_host(&self) -> bool {
        match self.route {
            _ if self.is_direct => false,
            None if self.is_user() => self.fleet.routes.is_behind_nat(&self.key) || self.is_untried(),
            Some(route) if route.often_misses() => !self.is_user() && !self.is_proven() || self.is_untried(),
            _ => true,
        }
    }

    /// A host that has not reported far enough to rule it out as the other side.
    fn unheard_candidate(&self) -> Option<Name> {
        if !self.is_indirect() || self.is_user() || self.is_proven() || self.bypasses_agents {
            return None;
        }
        let (fleet, time_ns) = (self.fleet, self.began_by_ns());
        let first_ns = self.proof.first_ns.map_or(time_ns, |first_ns| first_ns.min(time_ns));
        // Any host may be put behind a virtual IP that has agents, or make its first call through a NAT that others use.
        let can_excuse = !self.route.is_some_and(Route::has_joined);
        let mut behind = fleet.stragglers.iter().take_while(|it| it.reached_ns < time_ns.saturating_add(MARGIN_NS));
        let candidate = behind.find(|it| {
            // A silent host may never report again, so it is enough that it saw the address in use and did no such work.
            let has_watched = it.is_silent && it.reached_ns.saturating_sub(first_ns) > WATCHED_NS_MIN;
            let has_other_work =
                has_watched && !fleet.roles.has_other_side(it.host, self.span) || fleet.rules_out(it.host, self.span);
            !(can_excuse && has_other_work)
        });
        candidate.map(|it| it.host)
    }

    /// How long until it shows that no agent is at its connection's end. `None` if it never will, or need not.
    pub fn proof_due_ns(&self) -> Option<i64> {
        let is_call = !self.needs_no_callee() && !self.span.is_blind_mark();
        let has_agents = self.route.is_some_and(|route| route.translated);
        if !is_call || self.is_direct || self.is_at_front() && !has_agents {
            return None;
        }
        let is_excused = |host| !has_agents && self.fleet.rules_out(host, self.span);
        let (fleet, needed_ns) = (self.fleet, self.needed_ns());
        let from_ns = fleet.clocks.correct(self.span.instance.host(), self.span.start_ns).saturating_sub(MARGIN_NS);
        if let due_ns @ 1.. = needed_ns.saturating_sub(fleet.all_reported_ns) {
            return Some(due_ns);
        }
        let mut behind = fleet.stragglers.iter().take_while(|it| it.reached_ns < needed_ns);
        if let Some(it) = behind.find(|it| !is_excused(it.host)) {
            return (!it.is_silent).then(|| needed_ns.saturating_sub(it.reached_ns));
        }
        let mut blind = fleet.blind.iter().filter(|(_, it)| it.from_ns <= needed_ns && from_ns <= it.until_ns);
        blind.all(|&(host, _)| fleet.rules_out(host, self.span)).then_some(0)
    }

    /// Whether it is worth looking at again after its verdict, to prove its connection.
    pub fn awaits_proof(&self) -> bool {
        let is_known = self.is_user() || self.is_proven() || self.bypasses_agents;
        !is_known && self.proof_due_ns().is_some_and(|due_ns| due_ns > 0)
    }

    /// For a span that is let go as unobserved.
    pub fn connection_lesson(&self) -> Option<RouteLesson> {
        let is_proven = self.is_at_front() && (self.bypasses_agents || self.proof_due_ns() == Some(0));
        let (key, connection) = (self.key, Connection::of(self.span));
        if self.goes_by_others() && !self.fleet.routes.tried.is_fresh(self.span) {
            return Some(RouteLesson { key, connection, outcome: Outcome::Tried });
        }
        is_proven.then_some(RouteLesson { key, connection, outcome: Outcome::Unmonitored })
    }

    /// From a host that is or may be behind the address, and whose agent may have missed the other side.
    fn blind_candidate(&self) -> Option<Gap> {
        let route = self.route.filter(|_| self.is_indirect() && !self.needs_no_callee())?;
        // A replica can get its first connection at any time.
        let roles = &self.fleet.roles;
        let may_be_replica =
            |&host: &Name| roles.is_idle(host) || route.services.iter().any(|&of| roles.runs(host, of));
        let newcomers = self.fleet.blind.iter().map(|it| it.0).filter(|_| route.has_joined() && !self.bypasses_agents);
        let mut hosts = route.hosts().chain(newcomers.filter(may_be_replica));
        let time_ns = |ns| self.fleet.clocks.correct(self.span.instance.host(), ns);
        let (from_ns, until_ns) = (time_ns(self.span.start_ns), time_ns(self.span.last_ns()));
        hosts.find_map(|host| self.fleet.blindness(host, from_ns, until_ns))
    }

    /// The cluster time by which the other side has begun, if there is one. A caller begins before its callee does,
    /// and a callee before its caller ends.
    fn began_by_ns(&self) -> i64 {
        let began_by_ns = if self.span.kind == Kind::Client { self.span.last_ns() } else { self.span.start_ns };
        self.fleet.clocks.correct_at_latest(self.span.instance.host(), began_by_ns, self.fleet.now_ns)
    }

    /// How far a host must have reported to be ruled out.
    fn needed_ns(&self) -> i64 {
        let uncertainty_ns = self.fleet.clocks.uncertainty_ns(self.span.instance.host());
        self.began_by_ns().saturating_add(uncertainty_ns.saturating_add(MARGIN_NS))
    }

    /// Its other side would be here by now. In a new view, stubs are sent again or withdrawn until every seat is heard.
    fn would_have_met(&self) -> bool {
        self.fleet.is_settled && !self.is_too_late && self.furthest_behind().is_none()
    }

    /// The host that sent this request and has reported past it. It may be asked many times.
    pub fn missing_call(&self) -> Option<(Name, LostCall)> {
        let caller = self.owner.filter(|_| self.span.kind == Kind::Server && !self.span.is_blind_mark())?;
        let is_missing = self.should_have_been_seen() && self.would_have_met() && self.renumbered_peer().is_none();
        is_missing.then(|| {
            let (time_ns, error_ns) = (self.began_by_ns(), self.fleet.clocks.uncertainty_ns(self.span.instance.host()));
            let (from_ns, until_ns) = (time_ns.saturating_sub(error_ns), time_ns.saturating_add(error_ns));
            (caller, LostCall { address: self.span.peer.octets, from_ns, until_ns })
        })
    }

    /// Its end of the connection, if the peer's agent has reported past it and no such call has ever joined.
    pub fn unjoined_end(&self) -> Option<End> {
        let is_call = !self.needs_no_callee() && !self.span.is_blind_mark();
        let has_never_joined = self.owner.is_some() && !self.route.is_some_and(Route::has_joined);
        (has_never_joined && is_call && self.would_have_met()).then(|| End::of(self.span))
    }

    fn renumbered_peer(&self) -> Option<Name> {
        self.owner.filter(|_| self.unjoined_end().is_some_and(|end| self.fleet.renumbering.explains(end)))
    }

    /// What the route should learn from this span's being let go.
    pub fn lesson(&self, absence: Absence, sampled: bool) -> Option<RouteLesson> {
        let lesson = |outcome| RouteLesson { key: self.key, connection: Connection::of(self.span), outcome };
        let is_unproven = || !self.proof.covers(self.span) && !self.is_at_front();
        match absence {
            // Or a route with both kinds of peer would learn from its joins alone for as long as any host is late.
            Absence::Gap(Gap::PeerUnproven(_)) if self.route.is_some_and(Route::has_both_kinds_of_peer) => {
                sampled.then(|| lesson(Outcome::Missed { stranger: false, proven: false, time_ns: self.began_by_ns() }))
            }
            Absence::Gap(Gap::PeerUnproven(_)) => {
                self.proof.first_ns.is_none().then(|| lesson(Outcome::Unproven { time_ns: self.began_by_ns() }))
            }
            Absence::Gap(Gap::AgentLate(_) | Gap::AgentSilent(_) | Gap::AgentDropped(_) | Gap::OutOfReach(_)) => None,
            Absence::Gap(Gap::SealedApart | Gap::CallerApart) => None,
            _ if self.needs_no_callee() || self.span.is_blind_mark() || self.is_direct => None,
            _ => {
                let is_news = || self.route.map_or_else(|| !self.is_user(), |it| !it.is_mature() || is_unproven());
                (sampled || is_news()).then(|| {
                    let (stranger, proven) = (self.owner.is_none(), self.proof_due_ns() == Some(0));
                    lesson(Outcome::Missed { stranger, proven, time_ns: self.began_by_ns() })
                })
            }
        }
    }

    /// Several monitored hosts claim its peer's address.
    fn is_contested(&self) -> bool {
        self.owner.is_none() && self.fleet.is_peer_contested(self.span)
    }

    fn is_user(&self) -> bool {
        let is_stranger = self.owner.is_none() && !self.is_contested() && !self.route.is_some_and(Route::has_joined);
        is_stranger && self.fleet.routes.faces_outside(&self.key) && !self.fleet.routes.is_called(self.span.peer)
    }

    /// The hosts that are known to be able to hold the other side and have not reported it, each with how far behind it is.
    fn hosts_behind(&self) -> impl Iterator<Item = (i64, Name)> {
        let behind_route = self.route.filter(|_| self.is_indirect());
        let hosts = self.owner.into_iter().chain(behind_route.into_iter().flat_map(Route::hosts));
        let needed_ns = LazyCell::new(|| self.needed_ns());
        let behind = hosts.map(move |host| (needed_ns.saturating_sub(self.fleet.reported_until_ns(host)), host));
        behind.filter(|&(behind_ns, _)| behind_ns > 0)
    }

    fn furthest_behind(&self) -> Option<(i64, Name)> {
        self.hosts_behind().max_by_key(|&(behind_ns, _)| behind_ns)
    }

    /// One that has left or died since is not at fault. Nor is one that is behind only if this span was timed by a former clock.
    fn culprit(&self) -> Option<Name> {
        let has_passed = |host| self.fleet.reported_until_ns(host) > self.fragment_end_ns.saturating_add(SECOND_NS);
        let is_excused = |host| has_passed(host) || self.fleet.has_gone_after(host, self.began_by_ns());
        let at_fault = self.hosts_behind().filter(|&(_, host)| !is_excused(host));
        at_fault.max_by_key(|&(behind_ns, _)| behind_ns).map(|(_, host)| host)
    }

    /// Through a NAT only their times tell that two spans are one call, and this one's clock has just jumped.
    fn could_not_be_joined(&self) -> bool {
        self.route.is_some_and(|route| route.translated && route.often_misses())
            && self.fleet.clocks.is_unsettled(self.span.instance.host(), self.fleet.now_ns)
    }

    fn should_have_been_seen(&self) -> bool {
        let is_patient = self.route.is_none_or(|route| route.is_patient(self.fleet.horizon_ns));
        match self.route {
            Some(route) if route.has_joined() && !route.translated && self.is_contested() => true,
            route if !route.is_some_and(Route::has_joined) && self.is_contested() => is_patient,
            Some(route) if route.has_joined() => {
                self.is_direct || !route.often_misses() || route.always_joined && is_patient
            }
            _ => {
                let is_expected = |owner| is_patient || self.fleet.has_stalled(owner);
                self.owner.is_some_and(|owner| owner != self.span.instance.host() && is_expected(owner))
            }
        }
    }
}
