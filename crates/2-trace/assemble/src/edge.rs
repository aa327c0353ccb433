//! Judges a span that has met nobody: is its other side outside the fleet, missing at a named host, or unknown?
//!
//! First it is asked who could hold that side, and then whether all of those vouch for its time. If they do, it does not
//! exist. If one does not, the span waits for that host until its deadline, and then names it.

use std::cell::OnceCell;

use reqpath_records::{ClockAnchor, FINAL_WITHIN_NS, Kind, MILLISECOND_NS, Name, SECOND_NS};

use crate::WAIT_NS;
use crate::addresses::peer_of;
use crate::connections::Connection;
use crate::coverage::{GIVEN_UP_AFTER_NS, Hole, Hosts, Why};
use crate::fleet::{Fleet, MARGIN_NS};
use crate::lost_calls::LostCall;
use crate::proofs::Proof;
use crate::reasons::Gap;
use crate::renumbering::End;
use crate::routes::{Outcome, RouteKey, RouteLesson, Sightings};
use crate::side::{Pairing, Side};

/// What is known of routes and hosts changes, so no wait is much longer than this.
pub(crate) const RECHECK_NS: i64 = 500 * MILLISECOND_NS;
pub(crate) const RECHECK_NS_MAX: i64 = 6 * RECHECK_NS;
/// How long an answered stub stays for a partner that is known to be missing.
pub(crate) const GAP_KEPT_NS: i64 = 120 * SECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Edge {
    /// Worth asking again after about this long.
    Pending(i64),
    /// The peer has no agent. A [note](LoneSpan::note) may say why that is not certain.
    Outside,
    /// Nothing is missing: the other side cannot fit in this trace, or the call never reached one.
    Elsewhere,
    /// The other side is missing, or it is unknown whether there is one.
    Broken(Gap),
}

/// Who could hold the other side.
#[derive(Clone, Copy, PartialEq)]
enum Peer {
    /// Nobody: an operator has declared that its address has no agent.
    Unmonitored,
    /// Only hosts that are new, or were met behind its address, since its connection was last found to lead to no agent.
    Proven(Proof),
    /// Only this host, which answers at the address, or is at the far end of the connection.
    Host(Name),
    /// Any host: the address has led to agents, as a virtual IP or a NAT does.
    Front,
    /// Any host that its own records do not rule out: little is known of the address.
    New,
    /// Only hosts that their own records point to: many connections of the address have led to no agent, and none to one.
    Foreign,
}

pub(crate) struct LoneSpan<'a> {
    span: &'a Side,
    fleet: &'a Fleet,
    key: RouteKey,
    route: Option<&'a Sightings>,
    peer: Peer,
    /// The host that has its peer's address, or that is at the far end of its connection.
    owner: Option<Name>,
    is_connected: bool,
    /// In cluster time, by the anchor that came with it.
    fragment_end_ns: i64,
    /// Nearly every question needs these, by its host's clock: its start and its end at the latest, and their error.
    times_ns: OnceCell<[i64; 3]>,
}

impl<'a> LoneSpan<'a> {
    /// How long to wait, if the host at its peer's address has not reported that far. Most spans that are alone are so
    /// only for that, and nothing that is known of their routes could decide them sooner.
    pub fn wait_for_owner_ns(span: &'a Side, fragment_end_ns: i64, fleet: &'a Fleet) -> Option<i64> {
        let host = fleet.peer_owner(span).filter(|_| fleet.is_repaired)?;
        let lone = LoneSpan { peer: Peer::Host(host), owner: Some(host), ..Self::bare(span, fragment_end_ns, fleet) };
        let (behind_ns, _) = lone.named_behind().next()?;
        let is_plain = !(fleet.routes.is_front(peer_of(span)) || span.is_one_sided() || lone.is_left_out());
        is_plain.then_some(behind_ns.min(RECHECK_NS_MAX))
    }

    /// With nothing looked up, for what only its times decide.
    #[inline]
    pub fn bare(span: &'a Side, fragment_end_ns: i64, fleet: &'a Fleet) -> Self {
        let (key, peer, times_ns) = (RouteKey::of(span), Peer::New, OnceCell::new());
        LoneSpan { span, fleet, key, route: None, peer, owner: None, is_connected: false, fragment_end_ns, times_ns }
    }

    pub fn new(span: &'a Side, fragment_end_ns: i64, fleet: &'a Fleet) -> Self {
        let (key, routes) = (RouteKey::of(span), &fleet.routes);
        let route = routes.get(&key);
        let connected = route.filter(|route| route.translated).and_then(|_| routes.connected.get(span));
        let (owner, is_connected) = (connected.or_else(|| fleet.peer_owner(span)), connected.is_some());
        let lone = LoneSpan {
            span,
            fleet,
            key,
            route,
            peer: Peer::New,
            owner,
            is_connected,
            fragment_end_ns,
            times_ns: OnceCell::new(),
        };
        let joined = route.filter(|route| route.has_joined());
        let is_direct = joined.is_some_and(|it| !(it.translated || it.often_misses() && lone.may_be_forwarded()));
        let peer = match owner {
            Some(host) if is_connected || is_direct => Peer::Host(host),
            None if joined.is_none() && fleet.is_unmonitored(span) => Peer::Unmonitored,
            // A proof of its connection may rest on another late call, whose other side was forgotten too.
            _ if joined.is_some_and(|it| it.translated && !it.often_misses()) && lone.may_be_forgotten() => Peer::Front,
            _ if let Some(proof) = routes.proven.get(span).filter(|it| lone.may_go_by_proof_of(it.latest_ns)) => {
                Peer::Proven(proof)
            }
            _ => lone.peer_by_address(),
        };
        LoneSpan { peer, ..lone }
    }

    /// For an address that is no host's own, and a connection that tells nothing.
    fn peer_by_address(&self) -> Peer {
        let routes = &self.fleet.routes;
        match self.route.is_some_and(Sightings::has_joined) {
            true => Peer::Front,
            false if routes.is_proven(&self.key) && !routes.is_proxy(&self.key) => Peer::Foreign,
            false => Peer::New,
        }
    }

    /// `None` while the workers have yet to settle in a new view.
    pub fn judge(&self, past_deadline: bool) -> Option<Edge> {
        if self.span.is_one_sided() {
            return Some(Edge::Elsewhere);
        }
        if self.is_left_out() {
            return Some(Edge::Broken(Gap::SealedApart));
        }
        if self.is_split() {
            return Some(self.without_waiting());
        }
        let can_wait = !past_deadline || self.awaits_backlog();
        let survey = &self.fleet.coverage.survey;
        let unnamed_reported_ns = match self.peer {
            Peer::Unmonitored => return Some(Edge::Outside),
            Peer::Proven(proof) => survey.newcomers.reported_ns(proof.latest_ns),
            Peer::Host(_) => None,
            Peer::Front | Peer::New | Peer::Foreign => Some(survey.all_reported_ns),
        };
        let is_proven = matches!(self.peer, Peer::Proven(_)) && self.owner.is_none();
        let is_outside = is_proven && !self.is_retracted();
        if !is_outside && !self.fleet.is_repaired {
            return None;
        }
        if let Some(reported_ns) = unnamed_reported_ns.filter(|_| can_wait)
            && let behind_ns @ 1.. = self.needed_ns().saturating_sub(reported_ns)
        {
            // An earlier span may prove its connection meanwhile.
            let is_learning = self.peer != Peer::Front || reported_ns == i64::MIN;
            return Some(Edge::Pending(behind_ns.min(if is_learning { RECHECK_NS } else { RECHECK_NS_MAX })));
        }
        if is_outside {
            return Some(Edge::Outside);
        }
        let covered = || if is_proven { Edge::Outside } else { self.covered(can_wait) };
        let edge = match self.uncovered(can_wait).unwrap_or_else(covered) {
            Edge::Broken(Gap::AgentSilent(host))
                if self.span.kind == Kind::Server && !self.fleet.is_silent_caller(host, self.span) =>
            {
                Edge::Broken(Gap::PeerUnproven(Some(host)))
            }
            edge => edge,
        };
        let is_premature = match edge {
            Edge::Outside if self.owner.is_none() => self.peer == Peer::Front && self.fleet.has_stale_anchors(),
            Edge::Outside | Edge::Broken(_) => self.fleet.may_have_stale_anchors(),
            Edge::Pending(_) | Edge::Elsewhere => false,
        };
        Some(if is_premature { Edge::Pending(RECHECK_NS) } else { edge })
    }

    /// Its other side may have been forgotten, or be yet to come. So it goes by what was known of its peer before.
    fn without_waiting(&self) -> Edge {
        match self.peer {
            Peer::Unmonitored => Edge::Outside,
            Peer::Proven(_) if self.owner.is_none() && !self.renews_proof() => Edge::Outside,
            Peer::Host(_) => Edge::Broken(Gap::apart(self.span.kind)),
            Peer::Front if self.expects_agent() => Edge::Broken(Gap::apart(self.span.kind)),
            _ => Edge::Broken(Gap::PeerUnproven(None)),
        }
    }

    #[inline]
    pub fn is_split(&self) -> bool {
        self.fleet.splits.are_near(self.fragment_end_ns) && self.fleet.splits.touch(self.period_ns())
    }

    /// Whether its other side [is split](Self::is_split) too, if there is one.
    #[inline]
    pub fn can_be_forgotten(&self) -> bool {
        self.fleet.splits.are_near(self.fragment_end_ns) && self.fleet.splits.contain(self.period_ns())
    }

    /// How far all hosts must report however well its clock gets known, if a span that is pending waits for nothing but that or a proof of its connection.
    pub fn awaits_all_ns(&self) -> Option<i64> {
        let is_unknown = matches!(self.peer, Peer::New | Peer::Foreign) && self.owner.is_none();
        is_unknown.then(|| self.needed_ns().saturating_sub(self.uncertainty_ns()))
    }

    /// How long such a span still has to wait before its deadline, without a look at its route or its clock.
    #[inline]
    pub fn wait_for_all_ns(span: &Side, awaits_all_ns: i64, fleet: &Fleet) -> Option<i64> {
        let is_same = awaits_all_ns > fleet.all_reported_ns()
            && fleet.is_repaired
            && fleet.routes.proven.get(span).is_none()
            && !fleet.may_be_monitored(span);
        is_same.then(|| awaits_all_ns.saturating_sub(fleet.all_reported_ns()).min(RECHECK_NS))
    }

    /// For a span that passes as outside: a host that was not heard, and that is too unlikely a peer to mark it for.
    pub fn note(&self) -> Option<Gap> {
        let Fleet { addresses, coverage, .. } = self.fleet;
        if !coverage.survey.has_absent_hosts && !addresses.has_greetings()
            || self.peer == Peer::Unmonitored
            || !self.has_other_side()
        {
            return None;
        }
        if let Some(former) = self.fleet.peer_claimant(self.span).filter(|_| self.owner.is_none()) {
            return Some(Gap::UnheardAgent(former));
        }
        // A host that reported past the connection's first span was not at its far end.
        let began_by_ns = if let Peer::Proven(proof) = self.peer { proof.first_ns } else { self.began_by_ns() };
        let (from_ns, peer) = (self.period_ns().0, self.peer_by_address());
        let find = |hosts, why| coverage.survey.holes.find(hosts, why, from_ns, began_by_ns);
        let suspect = self.find_suspect(peer, Why::Behind, |hosts| find(hosts, Why::GivenUp));
        let greeted = || addresses.greeted_within(from_ns.saturating_sub(GIVEN_UP_AFTER_NS), began_by_ns).min();
        let silent = || find(Hosts::All, Why::Behind).or_else(|| find(Hosts::All, Why::GivenUp));
        let unheard = suspect.map(|hole| hole.host).or_else(greeted);
        unheard.map(Gap::UnheardAgent).or_else(|| Some(Gap::SilentAgent(silent()?.host)))
    }

    /// If some host that could hold the other side does not vouch for its time.
    fn uncovered(&self, can_wait: bool) -> Option<Edge> {
        let coverage = &self.fleet.coverage;
        if can_wait && let Some((behind_ns, _)) = self.named_behind().max() {
            return Some(Edge::Pending(behind_ns.min(RECHECK_NS_MAX)));
        }
        // One that has left or died since is not at fault. Nor is one that is behind only if a former clock timed this span.
        let has_passed = |host| coverage.reported_ns(host) > self.ended_at_earliest_ns().saturating_add(SECOND_NS);
        let is_at_fault = |host| !has_passed(host) && !coverage.has_gone_after(host, self.began_by_ns());
        if let Some((_, host)) = self.named_behind().filter(|&(_, host)| is_at_fault(host)).max() {
            return Some(Edge::Broken(coverage.blame(host)));
        }
        let recheck = Edge::Pending(RECHECK_NS / 2);
        let unless_it_comes = |gap| Some(if can_wait { recheck } else { Edge::Broken(gap) });
        let (from_ns, until_ns) = self.period_ns();
        // A leap of cluster time moves this span's time, but not that of a host which has not been heard since.
        let began_by_ns = self.began_by_ns().min(self.fragment_end_ns.saturating_add(MARGIN_NS));
        let has_stopped = |&host: &Name| coverage.stopped_ns(host).is_some_and(|ns| ns < began_by_ns);
        let is_silent = |host: &Name| has_stopped(host) || self.misses_clashing_agent(*host);
        if let Some(host) = self.owner.filter(is_silent).filter(|_| !self.needs_no_callee()) {
            return unless_it_comes(Gap::AgentSilent(host));
        }
        if can_wait && self.awaits_greeted_agent() {
            return Some(recheck);
        }
        if !self.is_indirect() && !self.is_retracted() {
            return None;
        }
        if self.may_be_at_a_clashing_agent() {
            return if self.needs_no_callee() {
                Some(Edge::Elsewhere)
            } else {
                unless_it_comes(Gap::PeerUnproven(None))
            };
        }
        let behind = |peer, why| self.find_hole(peer, why, from_ns, began_by_ns.saturating_add(MARGIN_NS));
        if let Some(hole) = behind(self.peer, Why::Behind).or_else(|| behind(self.peer, Why::GivenUp)) {
            let had_passed = coverage.reached_ns(hole.host) > began_by_ns.saturating_add(WAIT_NS);
            let is_at_fault = !has_passed(hole.host)
                && !had_passed
                && !matches!(coverage.blame(hole.host), Gap::OutOfReach(_) | Gap::Queued(_));
            return unless_it_comes(Gap::PeerUnproven(is_at_fault.then_some(hole.host)));
        }
        // Waiting is cheaper than a mark, so it takes less of a reason.
        if can_wait && behind(Peer::New, Why::Quiet).or_else(|| behind(Peer::Front, Why::Awaited)).is_some() {
            return Some(recheck);
        }
        if self.needs_no_callee() {
            return None;
        }
        let of_named = self.named().flat_map(|host| coverage.holes_of(host, &self.fleet.clocks));
        let of_named = of_named.filter(|hole| hole.overlaps(from_ns, until_ns));
        let of_others = |why| self.find_hole(self.peer, why, from_ns, until_ns);
        let hole = of_named
            .max_by_key(|hole| (hole.until_ns.min(until_ns).saturating_sub(hole.from_ns.max(from_ns)), hole.host))
            .or_else(|| {
                [Why::Paused, Why::Lost, Why::Missing, Why::ClashingAgent, Why::Stopped].into_iter().find_map(of_others)
            })?;
        // Otherwise the trace would say that this host made the request, which may well be a user's.
        let is_a_guess = self.span.kind == Kind::Server && self.peer == Peer::New;
        let absent = if is_a_guess { Gap::PeerUnproven(None) } else { Gap::AgentSilent(hole.host) };
        match hole.why {
            Why::Lost => Some(Edge::Broken(Gap::AgentDropped(hole.host))),
            Why::Missing | Why::ClashingAgent => Some(Edge::Broken(Gap::PeerUnproven(None))),
            Why::Paused => Some(Edge::Broken(absent)),
            _ => unless_it_comes(absent),
        }
    }

    /// Among the hosts that could be behind an address of that sort.
    fn find_hole(&self, peer: Peer, why: Why, from_ns: i64, until_ns: i64) -> Option<Hole> {
        self.find_suspect(peer, why, |hosts| self.fleet.coverage.survey.holes.find(hosts, why, from_ns, until_ns))
    }

    /// The same, for holes that `find` gives and that weigh like those of that kind.
    fn find_suspect(&self, peer: Peer, why: Why, find: impl Fn(Hosts) -> Option<Hole>) -> Option<Hole> {
        let of_any_host = find(Hosts::All)?;
        let running = |&service: &Name| find(Hosts::Running(service));
        let as_callee = |hosts| find(hosts).filter(|_| self.span.kind == Kind::Client);
        let mut counterparts = self.fleet.roles.counterparts(self.span).iter();
        match (peer, why) {
            (Peer::Front, Why::Behind | Why::Awaited | Why::ClashingAgent) => Some(of_any_host),
            // A new process judges these before it has heard of any address or service.
            (Peer::New, Why::ClashingAgent) if self.ended_ns() < self.fleet.view_began_ns()[0] => Some(of_any_host),
            (Peer::Front, _) => {
                let replicas = self.route.into_iter().flat_map(|route| &route.services);
                replicas.filter_map(running).next().or_else(|| find(Hosts::Unfamiliar))
            }
            (Peer::New, Why::Behind | Why::Quiet) => counterparts
                .find_map(running)
                .or_else(|| find(Hosts::Unfamiliar))
                .or_else(|| as_callee(Hosts::NotServing)),
            (Peer::New, Why::Paused | Why::Lost | Why::Missing | Why::ClashingAgent) => {
                counterparts.filter(|it| self.is_likely(**it)).find_map(running)
            }
            (Peer::Foreign, Why::Behind) => {
                counterparts.filter(|it| self.is_likely(**it)).find_map(running).or_else(|| as_callee(Hosts::Idle))
            }
            _ => None,
        }
    }

    /// Of a service that has had the other side of this method. A proxy in front has, without ever being the peer.
    fn is_likely(&self, service: Name) -> bool {
        let (own, fleet) = (self.span.instance.service(), self.fleet);
        match self.span.kind {
            Kind::Client => !self.span.opaque && service != own && !fleet.services.callees(service).contains(&own),
            Kind::Server => {
                // A late agent's calls may have come too late to show its NAT.
                let has_never_joined =
                    || !fleet.services.callees(service).iter().any(|it| fleet.roles.doers(self.span).contains(it));
                fleet.routes.strangers(&self.key).is_some_and(|it| it.behind_nat.contains(&service))
                    || !self.span.opaque && service != own && has_never_joined()
            }
        }
    }

    /// Every host that could hold the other side has reported past it.
    fn covered(&self, can_wait: bool) -> Edge {
        let is_call = self.span.kind == Kind::Client;
        let apart = || self.lossy_peer().map_or(Gap::apart(self.span.kind), Gap::AgentDropped);
        let gap = match self.owner {
            _ if self.could_not_be_joined() => Gap::AmbiguousJoin,
            _ if let Some(host) = self.renumbered_peer() => Gap::Renumbered(host),
            _ if self.may_have_led_to_agent() && self.would_be_alone_anyway() => apart(),
            _ if self.may_be_a_new_front() && self.would_be_alone_anyway() => Gap::PeerUnproven(None),
            _ if !self.expects_agent() && self.may_be_of_a_forgotten_call() => Gap::PeerUnproven(None),
            _ if !self.expects_agent() => return Edge::Outside,
            _ if self.needs_no_callee() => return Edge::Elsewhere,
            _ if self.absent_claimant().is_some() && can_wait => return Edge::Pending(RECHECK_NS / 2),
            _ if let Some(host) = self.absent_claimant() => self.fleet.coverage.blame(host),
            _ if self.may_be_forgotten() || self.may_have_outlived_its_call() || !self.is_due() => apart(),
            _ if self.may_have_passed_for_outside() || self.other_claimant_behind().is_some() => apart(),
            _ if self.may_be_older_than_it_seems() => apart(),
            Some(owner) if !is_call && self.may_send_again(owner) => apart(),
            None if !self.is_contested() => Gap::PeerUnproven(None),
            owner if is_call => Gap::CalleeMissing(owner),
            owner => Gap::CallerMissing(owner),
        };
        Edge::Broken(gap)
    }

    /// Whether it is odd that no agent has the other side.
    fn expects_agent(&self) -> bool {
        let is_patient = self.route.is_none_or(|route| route.is_patient(self.fleet.horizon_ns));
        match (self.peer, self.route.filter(|route| route.has_joined()), self.owner) {
            (Peer::Host(_), ..) => true,
            (_, Some(route), _) => {
                !route.translated && self.is_contested() || !route.often_misses() || route.always_joined && is_patient
            }
            (_, None, Some(owner)) if self.misses_clashing_agent(owner) => true,
            (_, None, Some(owner)) if owner == self.span.instance.host() || self.may_be_forwarded() => false,
            (_, None, Some(owner)) => is_patient || self.fleet.coverage.has_stalled(owner),
            (_, None, None) => is_patient && self.is_contested(),
        }
    }

    /// A host that vouches for all its calls of then, and made no such one, has only lent the caller its address.
    fn may_be_forwarded(&self) -> bool {
        let Fleet { coverage, clocks, now_ns, .. } = self.fleet;
        // After a jump it is not known just when a hole was.
        let is_dated =
            |host| !clocks.is_unsettled(host, *now_ns) && !coverage.lapses.has_any_before_a_jump(host, clocks);
        let vouches = |host| coverage.declares(host, self.period_ns().0) && !self.has_hole(host) && is_dated(host);
        // A write-off begins a view, and the spans that it gives up leave no hole.
        let is_sure =
            || self.period_ns().0 > self.fleet.view_began_ns()[0] || self.route.is_some_and(Sightings::often_misses);
        let is_possible = self.span.kind == Kind::Server && !self.is_connected && self.owner.is_some_and(vouches);
        is_possible && is_sure() && !self.may_be_forgotten()
    }

    /// A proof of that time may rest on a call whose other side was let go because nobody knew of this host yet.
    /// Or on one whose other side is with a newcomer that nothing waits for.
    fn may_go_by_proof_of(&self, proven_ns: i64) -> bool {
        let coverage = &self.fleet.coverage;
        let predates_contact = || Some(self.ended_ns()) < coverage.first_contact_ns(self.span.instance.host());
        proven_ns >= coverage.survey.proofs_void_until_ns && !(self.ended_ns() < proven_ns && predates_contact())
    }

    fn is_left_out(&self) -> bool {
        let left_out_ns = &self.fleet.left_out_ns;
        let overlaps = |(from_ns, until_ns)| left_out_ns.iter().any(|it| it.start <= until_ns && from_ns < it.end);
        !left_out_ns.is_empty() && overlaps(self.period_ns())
    }

    fn lossy_peer(&self) -> Option<Name> {
        let (from_ns, until_ns) = self.period_ns();
        let is_loss = |hole: Hole| hole.why == Why::Lost && hole.overlaps(from_ns, until_ns);
        self.owner.filter(|&host| self.fleet.coverage.holes_of(host, &self.fleet.clocks).any(is_loss))
    }

    fn is_near(&self, hole: Hole) -> bool {
        let (from_ns, until_ns) = self.period_ns();
        hole.overlaps(from_ns.saturating_sub(MARGIN_NS), until_ns.saturating_add(MARGIN_NS))
    }

    fn has_hole(&self, host: Name) -> bool {
        self.fleet.coverage.holes_of(host, &self.fleet.clocks).any(|hole| self.is_near(hole))
    }

    /// One of several agents under that name was silent about then, by the clock of another.
    fn misses_clashing_agent(&self, host: Name) -> bool {
        let mut holes = self.fleet.coverage.holes_of(host, &self.fleet.clocks);
        holes.any(|hole| hole.why == Why::ClashingAgent && self.is_near(hole))
    }

    /// Its batches of then have not come, though later ones have. A repeat or a backlog may yet bring them.
    fn may_send_again(&self, host: Name) -> bool {
        let (mut holes, (from_ns, until_ns)) =
            (self.fleet.coverage.holes_of(host, &self.fleet.clocks), self.period_ns());
        holes.any(|hole| hole.why == Why::Missing && hole.overlaps(from_ns, until_ns))
    }

    /// An agent that has only greeted loses its address with the next batch of another under its name.
    fn may_be_at_a_clashing_agent(&self) -> bool {
        let (from_ns, until_ns) = self.period_ns();
        let from_ns = from_ns.saturating_sub(GIVEN_UP_AFTER_NS);
        self.owner.is_none() && self.fleet.addresses.was_only_glimpsed(peer_of(self.span), from_ns, until_ns)
    }

    /// Until such an agent's first batch, the others under its name seem to report for it. One that is late by less than
    /// a deadline has sent that batch by the time of any later span.
    fn awaits_greeted_agent(&self) -> bool {
        let (addresses, (from_ns, until_ns)) = (&self.fleet.addresses, self.period_ns());
        let may_be_peer = |host| self.is_indirect() || self.owner == Some(host);
        addresses.has_greetings()
            && addresses
                .greeted_within(from_ns.saturating_sub(WAIT_NS), until_ns.saturating_add(MARGIN_NS))
                .any(may_be_peer)
    }

    /// Another host that claims the address, and may yet report the other side.
    fn other_claimant_behind(&self) -> Option<Name> {
        let needed_ns = self.needed_ns();
        let mut claimants = self.fleet.addresses.holders(peer_of(self.span), needed_ns);
        claimants.find(|&host| {
            Some(host) != self.owner
                && self.fleet.coverage.may_yet_report(host, needed_ns)
                && !self.fleet.has_passed_on_address(host, self.span)
        })
    }

    /// It is at fault, unless the owner admits to a hole. Either could then have had the other side.
    fn absent_claimant(&self) -> Option<Name> {
        self.other_claimant_behind().filter(|_| !self.owner.is_some_and(|owner| self.has_hole(owner)))
    }

    /// The hosts that are known by name to be able to hold the other side.
    fn named(&self) -> impl Iterator<Item = Name> {
        let behind_address = self.route.filter(|_| self.is_indirect());
        let met = behind_address.into_iter().flat_map(Sightings::hosts).chain(self.met_since_proof());
        self.owner.into_iter().chain(met.filter(|&host| !self.fleet.has_gone(host, self.span)))
    }

    /// With no proof, those that its route may not know yet.
    fn met_since_proof(&self) -> impl Iterator<Item = Name> {
        let proven_ns = match self.peer {
            Peer::Proven(proof) => Some(proof.latest_ns),
            Peer::New | Peer::Foreign => Some(i64::MIN),
            Peer::Unmonitored | Peer::Host(_) | Peer::Front => None,
        };
        proven_ns.into_iter().flat_map(|proven_ns| self.fleet.routes.retractions.hosts_since(&self.key, proven_ns))
    }

    fn is_retracted(&self) -> bool {
        self.met_since_proof().next().is_some()
    }

    /// Those that have not reported far enough, after how far behind they are.
    fn named_behind(&self) -> impl Iterator<Item = (i64, Name)> {
        let needed_ns = self.needed_ns();
        let all = self.named().map(move |host| (needed_ns.saturating_sub(self.fleet.coverage.reported_ns(host)), host));
        all.filter(|&(behind_ns, _)| behind_ns > 0)
    }

    fn awaits_backlog(&self) -> bool {
        let (coverage, ended_ns, needed_ns) = (&self.fleet.coverage, self.ended_ns(), self.needed_ns());
        match self.peer {
            Peer::Host(host) => coverage.is_awaited(host, ended_ns) && coverage.reported_ns(host) < needed_ns,
            _ => coverage.survey.holes.find(Hosts::All, Why::Awaited, ended_ns, needed_ns).is_some(),
        }
    }

    /// Its caller gave up, or it is only a connection's opening, which the server's program never sees.
    fn needs_no_callee(&self) -> bool {
        self.span.went_unanswered() || self.span.kind == Kind::Client && self.span.pairing == Pairing::Connect
    }

    fn has_other_side(&self) -> bool {
        !self.needs_no_callee() && !self.span.is_one_sided()
    }

    /// Its peer's address is, or may be, a front for other hosts.
    fn is_indirect(&self) -> bool {
        matches!(self.peer, Peer::Front | Peer::New | Peer::Foreign)
            && (self.owner.is_none() || self.route.is_some_and(|route| route.translated))
    }

    /// Its address has agents behind it or is called by them.
    fn may_have_led_to_agent(&self) -> bool {
        let has_agents = self.peer == Peer::Front && self.route.is_some_and(|route| route.translated);
        (has_agents || self.owner.is_none() && self.fleet.routes.is_proxy(&self.key)) && !self.needs_no_callee()
    }

    /// This worker knows little of its address, and monitored services do such work.
    fn may_be_a_new_front(&self) -> bool {
        let could_be_peer = |&service: &Name| self.span.kind == Kind::Server || self.is_likely(service);
        (self.peer, self.owner) == (Peer::New, None)
            && !self.needs_no_callee()
            && self.fleet.roles.counterparts(self.span).iter().any(could_be_peer)
    }

    /// Several monitored hosts claim its peer's address.
    fn is_contested(&self) -> bool {
        self.owner.is_none() && self.fleet.is_peer_contested(self.span)
    }

    /// Through a NAT only their times tell that two spans are one call, and this one's clock has just jumped.
    fn could_not_be_joined(&self) -> bool {
        self.route.is_some_and(|route| route.translated && route.often_misses())
            && self.fleet.clocks.is_unsettled(self.span.instance.host(), self.fleet.now_ns)
    }

    #[inline]
    fn times_ns(&self) -> [i64; 3] {
        *self.times_ns.get_or_init(|| {
            let (Fleet { clocks, now_ns, .. }, host) = (self.fleet, self.span.instance.host());
            let at_latest_ns = |host_ns| clocks.correct_at_latest(host, host_ns, *now_ns);
            [at_latest_ns(self.span.start_ns), at_latest_ns(self.span.last_ns()), clocks.dating_error_ns(host)]
        })
    }

    fn uncertainty_ns(&self) -> i64 {
        self.times_ns()[2]
    }

    /// The cluster times between which its other side was open, if there is one.
    fn period_ns(&self) -> (i64, i64) {
        let error_ns = self.uncertainty_ns().saturating_add(ClockAnchor::STEP_NS_MIN);
        let [from_ns, until_ns, _] = self.times_ns();
        // Its start may fit a former clock too, though its end does not.
        let from_ns = from_ns.min(until_ns.saturating_sub(self.span.last_ns().saturating_sub(self.span.start_ns)));
        (from_ns.saturating_sub(error_ns), until_ns.saturating_add(error_ns))
    }

    /// The cluster time by which the other side has begun, if there is one. A caller begins before its callee does,
    /// and a callee before its caller ends.
    fn began_by_ns(&self) -> i64 {
        self.times_ns()[usize::from(self.span.kind == Kind::Client)]
    }

    /// How far a host must have reported to be ruled out.
    fn needed_ns(&self) -> i64 {
        self.began_by_ns().saturating_add(self.uncertainty_ns().saturating_add(MARGIN_NS))
    }

    fn ended_ns(&self) -> i64 {
        self.times_ns()[1].min(self.fragment_end_ns)
    }

    /// A span of a backlog may be from before a leap, which hosts that have died since know nothing of.
    fn ended_at_earliest_ns(&self) -> i64 {
        let last_ns = self.span.last_ns();
        let former_ns = self.fleet.clocks.offsets_before_leaps_ns(self.span.instance.host(), last_ns).max();
        let former_ns = former_ns.filter(|_| self.may_be_forgotten());
        self.fragment_end_ns.min(former_ns.map_or(i64::MAX, |offset_ns| last_ns.saturating_sub(offset_ns)))
    }

    /// The other side of a long request's call has a deadline of its own, which holds if the call is not announced in time.
    fn others_deadline_ns(&self) -> i64 {
        self.ended_ns().saturating_add(WAIT_NS)
    }

    /// Its other side may have been given up at its deadline, and forgotten since.
    pub fn may_be_forgotten(&self) -> bool {
        let (fleet, ended_ns, deadline_ns) = (self.fleet, self.ended_ns(), self.others_deadline_ns());
        // Its join partition may have moved, or it may have been linked again after it had met that side.
        let [view_ns, _] = fleet.view_began_ns();
        // A long request that comes late was never announced, so its other sides were given up soon after they began.
        let is_late = self.fragment_end_ns.saturating_add(2 * WAIT_NS) < fleet.horizon_ns;
        let given_up_ns = self.period_ns().0.min(self.fragment_end_ns).saturating_add(WAIT_NS);
        deadline_ns < view_ns
            // Nothing waits for a silent clashing agent.
            || ended_ns < view_ns && self.misses_clashing_agent(self.span.instance.host())
            || is_late && given_up_ns < fleet.horizon_ns.saturating_sub(GAP_KEPT_NS)
            || self.was_unknown() && (ended_ns < view_ns || deadline_ns < fleet.horizon_ns)
    }

    /// Cluster time may have leapt in the outage before this view. A span from before the leap can be dated after it, while
    /// its other side keeps the earlier date, and is forgotten as the horizon catches up.
    fn may_be_older_than_it_seems(&self) -> bool {
        let [view_ns, view_horizon_ns] = self.fleet.view_began_ns();
        self.ended_ns() < view_ns && view_horizon_ns.saturating_add(GAP_KEPT_NS) < view_ns
    }

    /// Nothing waits for a host before its first contact, and what is let go as outside is soon forgotten.
    fn was_unknown(&self) -> bool {
        let contact_ns = self.fleet.coverage.first_contact_ns(self.span.instance.host());
        Some(self.ended_ns().saturating_add(MARGIN_NS)) < contact_ns
    }

    /// A call to an address that has led to no agent is let go at once, and is forgotten by its deadline.
    fn may_have_passed_for_outside(&self) -> bool {
        self.span.kind == Kind::Server
            && self.fragment_end_ns.saturating_add(2 * WAIT_NS) < self.fleet.horizon_ns
            && !self.owner.is_some_and(|owner| self.has_hole(owner))
    }

    /// A long request's caller may have given up before the present view, whose workers are told only some such calls.
    pub fn may_have_outlived_its_call(&self) -> bool {
        let began_ns = self.period_ns().0;
        self.span.kind == Kind::Server
            && began_ns < self.fleet.view_began_ns()[0].min(self.ended_ns().saturating_sub(SECOND_NS))
    }

    /// The two sides may name a call differently, so behind an address that has led to agents any method will do.
    fn may_be_of_a_forgotten_call(&self) -> bool {
        let (calls, method) =
            (&self.fleet.forgotten_calls, || Some(self.span.method).filter(|_| !self.may_have_led_to_agent()));
        !calls.is_empty()
            && self.may_have_outlived_its_call()
            && calls.may_have(method(), self.period_ns().0.saturating_sub(MARGIN_NS))
    }

    /// Its other side is probably forgotten. A peer that is as far behind has not had its side given up.
    fn is_too_late(&self) -> bool {
        let is_ahead = |peer| self.fleet.coverage.reported_ns(peer) > self.others_deadline_ns();
        self.may_be_forgotten() && self.owner.is_none_or(is_ahead)
    }

    /// That it met nobody says nothing of its peer.
    fn would_be_alone_anyway(&self) -> bool {
        self.is_too_late() && (self.was_unknown() || !self.is_of_outage())
    }

    /// It is of the backlog that an outage of the cluster left, whose traces are late and not broken.
    fn is_of_outage(&self) -> bool {
        let [view_ns, view_horizon_ns] = self.fleet.view_began_ns();
        self.fragment_end_ns.saturating_add(FINAL_WITHIN_NS) < self.fleet.now_ns
            && (view_horizon_ns..view_ns).contains(&self.others_deadline_ns())
    }

    /// Whether the hosts that could hold its other side by name have reported past it, and sent again what a view lost.
    pub fn is_due(&self) -> bool {
        self.fleet.is_repaired && self.named_behind().next().is_none()
    }

    fn would_have_met(&self) -> bool {
        self.has_other_side() && !self.is_left_out() && !self.is_split() && self.is_due() && !self.is_too_late()
    }

    /// The host that sent this request and has reported past it. It may be asked many times.
    pub fn missing_call(&self) -> Option<(Name, LostCall)> {
        let caller = self.owner.filter(|_| self.span.kind == Kind::Server)?;
        let is_explained = || self.renumbered_peer().or_else(|| self.absent_claimant()).is_some();
        (self.would_have_met() && self.expects_agent() && !is_explained()).then(|| {
            let (time_ns, error_ns) = (self.began_by_ns(), self.uncertainty_ns());
            let (from_ns, until_ns) = (time_ns.saturating_sub(error_ns), time_ns.saturating_add(error_ns));
            (caller, LostCall { address: peer_of(self.span).octets, from_ns, until_ns })
        })
    }

    /// Its end of the connection, if the peer's agent has reported past it and no such call has ever joined.
    pub fn unjoined_end(&self) -> Option<End> {
        let has_never_joined = self.owner.is_some() && !self.route.is_some_and(Sightings::has_joined);
        (has_never_joined && self.would_have_met()).then(|| End::of(self.span))
    }

    fn renumbered_peer(&self) -> Option<Name> {
        self.owner.filter(|_| self.unjoined_end().is_some_and(|end| self.fleet.renumbering.explains(end)))
    }

    /// Whether its address may yet turn out to be partly monitored, if other calls meet nobody there too.
    pub fn is_first_miss(&self, edge: Edge) -> bool {
        let may_learn = || self.route.is_some_and(|route| !route.always_joined) && !self.is_split();
        edge == Edge::Broken(Gap::PeerUnproven(None)) && may_learn()
    }

    /// What its route should learn. A miss says nothing of an address while some host does not vouch for its time.
    pub fn lesson(&self, edge: Edge, sampled: bool) -> Option<RouteLesson> {
        let proven_ns = match edge {
            _ if !self.has_other_side() || self.peer == Peer::Unmonitored => return None,
            _ if matches!(self.peer, Peer::Host(_)) && !self.may_be_forwarded() => return None,
            _ if self.would_be_alone_anyway() || edge != Edge::Outside && self.is_split() => return None,
            Edge::Broken(_) if self.may_be_at_a_clashing_agent() => return None,
            Edge::Outside => (self.is_proof_news() && !self.may_have_been_lost()).then(|| self.proven_ns()),
            // Or a route with both kinds of peer would learn from its joins alone for as long as any host is late.
            Edge::Broken(Gap::PeerUnproven(Some(_))) if self.peer == Peer::Front && !self.expects_agent() => None,
            Edge::Broken(Gap::PeerUnproven(None) | Gap::CalleeMissing(_) | Gap::CallerMissing(_)) => None,
            _ => return None,
        };
        let is_claimed = self.owner.is_some() || self.is_contested();
        let is_counted = sampled || self.route.map_or(is_claimed || proven_ns.is_some(), |route| !route.is_mature());
        let outcome = Outcome::Missed { is_counted, is_claimed, proven_ns, has_newcomers: self.has_newcomers() };
        let lesson = RouteLesson { key: self.key, connection: Connection::of(self.span), outcome };
        (is_counted || proven_ns.is_some()).then_some(lesson)
    }

    /// It takes less doubt to withhold a proof than to mark a trace, since all later calls of the connection go by it.
    fn may_have_been_lost(&self) -> bool {
        let (holes, (from_ns, until_ns)) = (&self.fleet.coverage.survey.holes, self.period_ns());
        let has_hole = |hosts| {
            [Why::Paused, Why::Missing, Why::ClashingAgent, Why::Lost]
                .into_iter()
                .any(|why| holes.find(hosts, why, from_ns, until_ns).is_some())
        };
        let mut candidates = self.fleet.roles.counterparts(self.span).iter().copied().map(Hosts::Running);
        !matches!(self.peer, Peer::Proven(_))
            && has_hole(Hosts::All)
            && (has_hole(Hosts::Unfamiliar) || candidates.any(has_hole))
    }

    fn is_proof_news(&self) -> bool {
        !matches!(self.peer, Peer::Proven(_)) || self.renews_proof() || !self.fleet.routes.proven.is_settled(self.span)
    }

    fn renews_proof(&self) -> bool {
        self.has_newcomers() || self.is_retracted()
    }

    /// A span that waited for nobody only keeps its connection's proof from being forgotten.
    fn proven_ns(&self) -> i64 {
        match self.peer {
            Peer::Proven(proof) if !self.renews_proof() => proof.latest_ns,
            _ => self.period_ns().0.min(self.fleet.now_ns),
        }
    }

    fn has_newcomers(&self) -> bool {
        let newcomers = &self.fleet.coverage.survey.newcomers;
        matches!(self.peer, Peer::Proven(proof) if newcomers.reported_ns(proof.latest_ns).is_some())
    }
}
