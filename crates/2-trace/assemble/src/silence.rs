//! What a silent host still has to do with a span that met nobody.
//!
//! Nothing tells a machine that has gone from one whose agent alone is cut off, and the addresses of the first pass to
//! others within moments. So the claim on an address weakens with the silence, and sooner where the host's own records
//! do not point to it. But a host whose own services still answer at its address has only lost its agent.

use reqpath_records::{GONE_AFTER_NS, Kind, Name, SECOND_NS};

use crate::addresses::peer_of;
use crate::coverage::GIVEN_UP_AFTER_NS;
use crate::fleet::Fleet;
use crate::routes::RouteKey;
use crate::side::{Pairing, Side};

/// For this long a silent host's usual calls are still taken for its own. Requests that are put down to it count as no
/// user's, so a longer time could hide the start of an incident.
const CALLER_NAMED_NS: i64 = 30 * SECOND_NS;

impl Fleet {
    /// How long the host had been silent when the span began. It is negative if the host was heard later.
    fn silence_before_ns(&self, span: &Side, host: Name) -> i64 {
        let began_ns = self.clocks.correct(span.instance.host(), span.start_ns);
        self.coverage.silent_ns(host).saturating_sub(self.now_ns.saturating_sub(began_ns).max(0))
    }

    /// Such a host counts as one without an agent, until it is heard again.
    #[inline]
    pub fn has_gone(&self, host: Name, span: &Side) -> bool {
        self.coverage.silent_ns(host) >= GONE_AFTER_NS
            && self.silence_before_ns(span, host) >= GIVEN_UP_AFTER_NS
            && !self.served_ns.contains_key(&host)
            && !self.was_served_by(host, span)
    }

    /// Whether it is a call that was answered at the host's own address, as the host's services used to answer it.
    pub fn was_served_by(&self, host: Name, span: &Side) -> bool {
        span.kind == Kind::Client
            && span.end_ns.is_some()
            && !span.went_unanswered()
            && span.pairing == Pairing::Usual
            && self.addresses.is_claimed_by(host, peer_of(span))
            && if span.opaque { self.was_met_at_peer(host, span) } else { self.does_such_work(host, span) }
    }

    fn was_met_at_peer(&self, host: Name, span: &Side) -> bool {
        self.routes.get(&RouteKey::of(span)).is_some_and(|route| route.has_met(host))
    }

    /// One of its services has had the other side of that method.
    fn does_such_work(&self, host: Name, span: &Side) -> bool {
        self.roles.services(host).iter().any(|service| self.roles.counterparts(span).contains(service))
    }

    /// Whether the address of a host that is probably dead is used for work that the host never did.
    #[inline]
    pub fn has_passed_on_address(&self, host: Name, span: &Side) -> bool {
        self.coverage.silent_ns(host) >= GIVEN_UP_AFTER_NS
            && self.silence_before_ns(span, host) >= GIVEN_UP_AFTER_NS
            && !span.opaque
            && !span.went_unanswered()
            && self.coverage.is_familiar(host, &self.roles)
            && !self.does_such_work(host, span)
            // The two sides may name a call differently.
            && !self.was_met_at_peer(host, span)
    }

    /// Whether a request is known to come from a silent host, and so is no user's.
    pub fn is_silent_caller(&self, host: Name, request: &Side) -> bool {
        let has_other_callers = || self.routes.get(&RouteKey::of(request)).is_some_and(|it| it.often_misses());
        let is_usual = || {
            self.roles.services(host).is_empty()
                || self.does_such_work(host, request)
                || request.opaque && self.was_met_at_peer(host, request)
        };
        match self.silence_before_ns(request, host) {
            ..SECOND_NS => true,
            silence_ns => silence_ns < CALLER_NAMED_NS && is_usual() && !has_other_callers(),
        }
    }
}
