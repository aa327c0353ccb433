//! Attempts to connect, and requests, whose packets never left their host.

use reqpath_records::{Breakdown, MILLISECOND_NS, SECOND_NS};

use super::{RING_LAG_NS, Tracker};
use crate::closed::Numbers;
use crate::connection::{Connection, Ends, ends_and_sender};
use crate::identity::Identity;
use crate::packet::Segment;
use crate::unsent::Attempt;

/// A new socket that waits for a neighbour is seen sooner.
const FOUND_WITHIN_NS: i64 = 450 * MILLISECOND_NS;
/// How far a look at a socket's timer can misdate its attempt.
const DATING_ERROR_NS: i64 = 30 * MILLISECOND_NS;
/// The kernel gives up on a neighbour after 3 s, on a timer that may be late by an eighth.
const NEIGHBOUR_WAIT_NS: i64 = 3 * SECOND_NS / 8 * 9;

#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
impl<I: Identity> Tracker<I> {
    pub fn see_unsent(&mut self, attempt: &Attempt, now_ns: i64) {
        let syn = Segment { time_ns: attempt.since_ns.max(self.cutter.watermark_ns()), ..attempt.syn() };
        let (ends, _) = ends_and_sender(&syn);
        // A socket that passed over its ICMP error goes on trying, and has had its span.
        let has_ended = now_ns - attempt.since_ns > FOUND_WITHIN_NS && self.closed.knows(ends);
        let is_new = self.is_wanted(&syn) && self.place_of(&syn).is_none() && self.unsent.add(ends, &syn);
        if is_new && !has_ended && !self.has_left_translated(attempt) {
            self.open(&syn);
            self.update(ends, |connection, identity, _| connection.await_syn(identity));
        }
    }

    /// Whether its SYN left under another source just before its neighbour was lost.
    fn has_left_translated(&self, attempt: &Attempt) -> bool {
        let mut attempts = self.first_packets.values().filter_map(|seen| self.connections.get(&seen.place.ends));
        attempts.any(|other| {
            other.connecting_since_ns().is_some_and(|since_ns| (attempt.since_ns - since_ns).abs() < DATING_ERROR_NS)
                && other.unsent_to().is_none()
                && other.pair().server == attempt.server
                && other.pair().client.ip() != attempt.client.ip()
        })
    }

    pub fn see_stranded(&mut self, attempt: &Attempt) {
        if self.is_wanted(&attempt.syn()) {
            self.stranded.add(attempt, self.place_of(&attempt.syn()).is_some());
        }
    }

    /// Gives an attempt that was known only from its socket its true number. Its SYN waits for the neighbour even if
    /// the client has given up, and whatever becomes of it then is no second attempt.
    pub(super) fn claim_unsent(&mut self, syn: &Segment) {
        let (ends, client) = ends_and_sender(syn);
        self.stranded.see_syn(syn.source);
        if !self.unsent.remove(ends) {
            return;
        }
        if let Some(connection) = self.connections.get_mut(&ends) {
            connection.take_number(syn.seq);
            if connection.abandoned_ns(syn).is_none_or(|abandoned_ns| syn.time_ns - abandoned_ns < RING_LAG_NS) {
                return;
            }
            self.remove(ends);
        }
        self.closed.add(ends, Numbers::after_syn(syn, client));
    }

    pub(super) fn has_ended_attempt(&self, syn: &Segment) -> bool {
        let (ends, client) = ends_and_sender(syn);
        let is_recent = |left_ns: &i64| syn.time_ns - left_ns < 2 * NEIGHBOUR_WAIT_NS;
        self.rejected.holds(ends, syn, client) || self.abandoned.get(syn.seq).is_some_and(is_recent)
    }

    /// For a client that was seen to leave.
    pub(super) fn abandon(&mut self, ends: Ends, time_ns: i64) {
        let syn_seq = self.connections.get(&ends).and_then(|connection| connection.numbers().syn_seq);
        self.update(ends, |connection, _, harvest| connection.abandon(time_ns, harvest));
        if let Some(syn_seq) = syn_seq.filter(|_| !self.connections.contains_key(&ends)) {
            self.abandoned.insert(syn_seq, time_ns);
        }
    }

    /// A SYN that its own host rejects, or cannot deliver, is seen nowhere but in the rejection.
    pub(super) fn reject(&mut self, syn: &Segment, breakdown: Breakdown) {
        self.claim_unsent(syn);
        // That nobody was found may be told seconds after the client has given up.
        let is_abandoned = self.connection_of(syn).is_some_and(|it| it.abandoned_ns(syn).is_some());
        if self.is_wanted(syn) && !(is_abandoned && breakdown == Breakdown::TimedOut) {
            match breakdown {
                Breakdown::TimedOut => self.handle_undelivered(syn),
                _ => self.handle_segment(syn),
            }
            if self.connection_of(syn).is_some_and(|connection| !connection.has_opened()) {
                let (source, destination, icmp_error) = (syn.destination, syn.source, Some(breakdown));
                self.handle_segment(&Segment { source, destination, syn: false, reset: true, icmp_error, ..*syn });
            }
        }
        let (ends, client) = ends_and_sender(syn);
        self.rejected.add(ends, Numbers::after_syn(syn, client));
    }

    /// For a segment that an ICMP error quotes after its wait for a neighbour. If it is new its span is dated late, and
    /// the request that it was made for may lack it.
    pub(super) fn handle_undelivered(&mut self, quoted: &Segment) {
        let begun = |tracker: &Self| Some(tracker.connection_of(quoted)?.conversation.open_calls().len());
        let before = begun(self);
        self.handle_segment(quoted);
        let is_new = match quoted.opens() {
            true => self.connection_of(quoted).and_then(Connection::connecting_since_ns) == Some(quoted.time_ns),
            false => begun(self).unwrap_or(0) > before.unwrap_or(0),
        };
        if let Some(place) = self.place_of(quoted).filter(|_| is_new) {
            let mut owner = None;
            self.update(place.ends, |connection, identity, _| owner = connection.owners(identity).client);
            self.doubts.add(owner, quoted.time_ns - NEIGHBOUR_WAIT_NS, quoted.time_ns);
        }
    }

    fn connection_of(&self, segment: &Segment) -> Option<&Connection> {
        self.connections.get(&self.place_of(segment)?.ends).map(Box::as_ref)
    }
}
