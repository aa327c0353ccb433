//! Whether a client span and a server span with the same sequence number are one call, and whether one holds the other.

use reqpath_records::{Kind, MILLISECOND_NS, SECOND_NS};

use crate::addresses::peer_of;
use crate::connections::Connection;
use crate::fleet::Fleet;
use crate::retractions::Meeting;
use crate::routes::{ConnectionLesson, Outcome, RouteKey, RouteLesson};
use crate::side::Side;

/// Two clocks' rates differ by less than one part in this many.
const RATE_PARTS: i64 = 2000;
const TIGHT_NS: i64 = 5 * MILLISECOND_NS;
const LOOSE_NS: i64 = SECOND_NS;

#[derive(Clone, Copy)]
pub(crate) struct Pair<'a> {
    pub client: &'a Side,
    pub server: &'a Side,
}

/// The evidence that a pair is one call, with the weightiest first, so that the greater is the likelier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Evidence {
    pub is_certain: bool,
    server_end_agrees: bool,
    times_agree: bool,
    methods_agree: bool,
}

/// An agent that is older, or has no room for another name, gives only the first words, as in `SELECT`.
fn names_agree(client: &Side, server: &Side) -> bool {
    let words = |span: &Side| span.method.as_str().split(' ');
    client.method == server.method || words(client).zip(words(server)).all(|(one, other)| one == other)
}

impl<'a> Pair<'a> {
    /// From its two sides in either order.
    #[inline(always)]
    pub fn of(one: &'a Side, other: &'a Side) -> Self {
        if one.kind == Kind::Client { Pair { client: one, server: other } } else { Pair { client: other, server: one } }
    }

    /// An ephemeral port and a sequence number do not both agree by chance.
    #[inline(always)]
    pub fn is_certain(self) -> bool {
        talks_to(self.server, self.client)
    }

    /// Whether the server span can leave to the client span all that [a twin shares](crate::wire).
    #[inline(always)]
    pub fn is_twin(self) -> bool {
        let Pair { client, server } = self;
        (client.local, client.method, client.seq) == (server.peer, server.method, server.seq)
    }

    /// `None` if the two cannot be one call.
    pub fn evidence(self, fleet: &Fleet) -> Option<Evidence> {
        let apart_ns = self.apart_ns(fleet).saturating_sub(self.uncertainty_ns(fleet));
        let evidence = Evidence {
            is_certain: self.is_certain(),
            server_end_agrees: talks_to(self.client, self.server),
            times_agree: apart_ns <= TIGHT_NS,
            methods_agree: names_agree(self.client, self.server) || self.client.opaque || self.server.opaque,
        };
        // Earlier calls of the connection outweigh the clocks.
        let leads_to = |one, other: &Side| fleet.routes.connected.get(one) == Some(other.instance.host());
        let is_connected = || leads_to(self.client, self.server) || leads_to(self.server, self.client);
        let is_likely = evidence.methods_agree && (apart_ns <= LOOSE_NS || is_connected())
            || evidence.server_end_agrees && evidence.times_agree;
        (evidence.is_certain || is_likely).then_some(evidence)
    }

    /// Whether there is no need to wait for a better partner: each end that differs is known to be translated.
    pub fn is_convincing(self, evidence: Evidence, fleet: &Fleet) -> bool {
        let is_translated = |span| fleet.routes.get(&RouteKey::of(span)).is_some_and(|route| route.translated);
        evidence.times_agree
            && evidence.methods_agree
            && is_translated(self.server)
            && (evidence.server_end_agrees || is_translated(self.client))
    }

    /// Whether every host has reported past all that could be a better partner.
    pub fn has_no_rival_to_come(self, fleet: &Fleet) -> bool {
        let ended_ns = fleet.clocks.correct(self.client.instance.host(), self.client.last_ns());
        ended_ns.saturating_add(LOOSE_NS) < fleet.all_reported_ns()
    }

    /// How far outside the client span the server span begins, by corrected time.
    pub fn apart_ns(self, fleet: &Fleet) -> i64 {
        self.outside_ns(self.on_client_clock(self.server.start_ns, fleet))
    }

    fn outside_ns(self, begins_ns: i64) -> i64 {
        let client_end_ns = self.client.end_ns.map_or(i64::MAX, |_| self.client.last_ns());
        self.client.start_ns.saturating_sub(begins_ns).max(begins_ns.saturating_sub(client_end_ns)).max(0)
    }

    /// Whether the server span can be drawn inside the client span without bending either.
    #[inline]
    pub fn fits(self, fleet: &Fleet) -> bool {
        if self.client.end_ns.is_none() {
            return true;
        }
        if !has_room_for(duration_ns(self.client), duration_ns(self.server)) {
            return false;
        }
        // An answer proves the order of events. A caller that gave up may have done so before the callee even began.
        let saw_answer = !self.client.failed() || self.client.status != 0 && self.client.status == self.server.status;
        let overrun_ns = || self.on_client_clock(self.server.last_ns(), fleet).saturating_sub(self.client.last_ns());
        saw_answer || overrun_ns() <= self.uncertainty_ns(fleet)
    }

    /// Whether a server span that is in no fragment yet is already too long to fit.
    pub fn server_has_outlived_client(self, fleet: &Fleet) -> bool {
        // The link stage may hold a request for a while after its end.
        let open_until_ns = fleet.coverage.own_reported_ns(self.server.instance.host()).saturating_sub(SECOND_NS);
        let so_far = Side { end_ns: self.server.end_ns.or(Some(open_until_ns)), ..*self.server };
        !Pair { server: &so_far, ..self }.fits(fleet)
    }

    /// Either side may have been timed before its clock leapt, so it goes by the offsets that bring the two closest.
    fn on_client_clock(self, server_ns: i64, fleet: &Fleet) -> i64 {
        let offsets_ns = |span: &Side, time_ns| {
            let (host, clocks) = (span.instance.host(), &fleet.clocks);
            [clocks.offset_ns(host, time_ns)].into_iter().chain(clocks.offsets_before_leaps_ns(host, span.start_ns))
        };
        let of_client = offsets_ns(self.client, self.client.start_ns);
        let gaps_ns = offsets_ns(self.server, server_ns)
            .flat_map(|server_ns| of_client.clone().map(move |client_ns| server_ns.saturating_sub(client_ns)));
        let gap_ns = gaps_ns.min_by_key(|&gap_ns| self.outside_ns(self.server.start_ns.saturating_sub(gap_ns)));
        server_ns.saturating_sub(gap_ns.expect("each clock has an offset"))
    }

    fn uncertainty_ns(self, fleet: &Fleet) -> i64 {
        let [client_ns, server_ns] =
            [self.client, self.server].map(|span| fleet.clocks.uncertainty_ns(span.instance.host()));
        client_ns.saturating_add(server_ns)
    }
}

/// Each duration is by its own host's clock.
#[inline]
fn has_room_for(call_ns: i64, request_ns: i64) -> bool {
    request_ns <= call_ns.saturating_add(call_ns / RATE_PARTS)
}

#[inline(always)]
fn talks_to(span: &Side, other: &Side) -> bool {
    span.peer == other.local || span.real_peer == Some(other.local)
}

#[inline(always)]
fn duration_ns(span: &Side) -> i64 {
    span.last_ns().saturating_sub(span.start_ns)
}

/// What the route of `span` should learn from its joining `other`. Untranslated routes learn from a sample alone,
/// since the address book already says who is behind them.
pub(crate) fn route_lesson(
    span: &Side,
    other: &Side,
    mistaken: bool,
    sampled: bool,
    fleet: &Fleet,
) -> Option<RouteLesson> {
    if !(sampled || mistaken || is_translated(span, other)) {
        return None;
    }
    let meeting @ Meeting { key, .. } = meeting(span, other);
    let is_news = || fleet.routes.get(&key).is_none_or(|route| route.would_learn_from(other.instance.host()));
    let outcome = Outcome::Joined(meeting);
    (sampled || mistaken || is_news()).then(|| RouteLesson { key, connection: Connection::of(span), outcome })
}

/// Behind a front, only a join can tell that the far end of a connection has gained an agent. Its proof may be yet to come.
pub(crate) fn connection_lesson(span: &Side, other: &Side, mistaken: bool, fleet: &Fleet) -> Option<ConnectionLesson> {
    let routes = &fleet.routes;
    let may_be_proven = || {
        routes.proven.get(span).is_some()
            || routes.has_proofs(&RouteKey::of(span)) && routes.connected.fresh(Connection::of(span)).is_none()
    };
    (mistaken || is_translated(span, other) && may_be_proven()).then(|| ConnectionLesson {
        connection: Connection::of(span),
        meeting: meeting(span, other),
        is_mistaken: mistaken,
    })
}

/// A first join through a front waits for all hosts, and so for seconds if the other side's agent has just died. No proof may
/// be gone by meanwhile.
pub(crate) fn suspected_meeting(span: &Side, other: &Side, fleet: &Fleet) -> Option<Meeting> {
    let (routes, meeting @ Meeting { key, .. }) = (&fleet.routes, meeting(span, other));
    let proof = routes.proven.get(span);
    let mut retracted = routes.retractions.hosts_since(&key, proof.map_or(i64::MIN, |proof| proof.latest_ns));
    let is_news = (proof.is_some() || routes.has_proofs(&key)) && !retracted.any(|host| host == other.instance.host());
    is_news.then_some(meeting)
}

#[inline(always)]
fn is_translated(span: &Side, other: &Side) -> bool {
    peer_of(span) != other.local
}

fn meeting(span: &Side, other: &Side) -> Meeting {
    let hidden = span.local.octets != peer_of(other).octets;
    Meeting { key: RouteKey::of(span), other: other.instance, translated: is_translated(span, other), hidden }
}
