//! The usual course of a call: both sides come within moments, and agree on the client's end. It ends here as it would
//! by the general rules, without a look at either side's site, route or clock. Anything else is unpacked for those rules.

use reqpath_records::Endpoint;
use rustc_hash::FxHashSet;

use super::table::{PlainWaiting, Row, Slot};
use super::{FIRST_CHECK_NS, Joiner, Joining, deadline_and_grace_ns, introduce};
use crate::edge::LoneSpan;
use crate::fleet::Fleet;
use crate::mail::Stub;
use crate::pairing::{has_room_for, route_lesson};
use crate::wire::{Ends, Glossaries, PlainStub};

fn peer(ends: Ends) -> Endpoint {
    Endpoint { octets: ends.peer, port: 0 }
}

/// The servers behind virtual addresses of which routes have nothing more to learn, until they next forget any.
#[derive(Default)]
pub(super) struct KnownBackends {
    /// The hash of the address that was called, and the server's site.
    pairs: FxHashSet<[u64; 2]>,
    until_ns: i64,
}

impl KnownBackends {
    #[inline]
    fn knows(&mut self, called: u64, sides: [&PlainStub; 2], glossaries: &Glossaries, fleet: &Fleet) -> bool {
        if std::mem::replace(&mut self.until_ns, fleet.tidy_ns) != fleet.tidy_ns {
            self.pairs.clear();
        }
        let pair = [called, sides[1].site_number()];
        self.pairs.contains(&pair) || teaches_nothing(sides, glossaries, fleet) && self.pairs.insert(pair)
    }
}

#[cold]
fn teaches_nothing(sides: [&PlainStub; 2], glossaries: &Glossaries, fleet: &Fleet) -> bool {
    let [client, server] = sides.map(|side| side.unpack(glossaries).span);
    route_lesson(&client, &server, false, false, fleet).is_none()
}

impl Joiner {
    /// Their buckets must be warm.
    pub(super) fn find_ends(&mut self, stubs: &[PlainStub], glossaries: &Glossaries, fleet: &Fleet) {
        self.ends.clear();
        self.ends.extend(stubs.iter().map(|stub| {
            let ends = stub.ends(glossaries);
            self.table.warm_newest(stub.core.seq);
            fleet.addresses.warm(peer(ends), 0);
            ends
        }));
    }
}

impl Joining<'_> {
    /// Their ends must have been found.
    pub(super) fn take_plain_stubs(&mut self, stubs: &[PlainStub]) {
        let mut unusual = Vec::new();
        for (index, stub) in stubs.iter().enumerate() {
            let (ends, other) = (self.joiner.ends[index], self.joiner.table.slots_with(stub.core.seq).next());
            let is_taken = match other {
                None => self.keep_plain(stub, ends),
                Some(other) => self.join_plain(stub, ends, other),
            };
            if !is_taken {
                stub.warm_site(self.glossaries);
                other.into_iter().for_each(|other| self.warm_details(other));
                unusual.push(stub);
            }
        }
        for stub in unusual {
            let undecided = self.take(&stub.unpack(self.glossaries));
            self.joiner.to_examine.extend(undecided);
        }
    }

    /// The slot must be warm.
    #[inline]
    pub(super) fn warm_details(&self, slot: Slot) {
        match self.joiner.table.row(slot) {
            Row::Plain(plain) => plain.stub.warm_site(self.glossaries),
            _ => self.joiner.table.warm_full(slot),
        }
    }

    #[inline(always)]
    fn keep_plain(&mut self, stub: &PlainStub, ends: Ends) -> bool {
        let (fleet, [deadline_ns, grace_ns]) = (self.fleet, deadline_and_grace_ns(stub.fragment_end_ns, self.fleet));
        let is_kept =
            grace_ns == i64::MIN && (fleet.addresses.may_be_known(peer(ends)) || fleet.routes.is_front(peer(ends)));
        if is_kept {
            let row = Row::Plain(PlainWaiting { stub: *stub, end_hashes: ends.hashes, deadline_ns });
            let slot = self.joiner.table.insert_row(stub.core.seq, row);
            self.wait_within(slot, FIRST_CHECK_NS, [deadline_ns, grace_ns], Some(stub.fragment_end_ns));
        }
        is_kept
    }

    #[inline(always)]
    fn join_plain(&mut self, stub: &PlainStub, ends: Ends, slot: Slot) -> bool {
        let Row::Plain(PlainWaiting { stub: other, end_hashes, .. }) = self.joiner.table.row(slot) else {
            return false;
        };
        let [client, server] = if stub.is_call() { [stub, other] } else { [other, stub] };
        let called = if stub.is_call() { ends.hashes[1] } else { end_hashes[1] };
        let is_joined = end_hashes[0] == ends.hashes[0]
            && stub.is_call() != other.is_call()
            && has_room_for(client.core.duration_ns.max(0), server.core.duration_ns)
            && self.fleet.was_settled
            && !self.joiner.is_sampled(stub.core.seq)
            && (end_hashes[1] == ends.hashes[1]
                || self.joiner.backends.knows(called, [client, server], self.glossaries, self.fleet));
        if is_joined {
            introduce(client.spot, server.spot, client.method == server.method, self.post);
            self.joiner.table.remove(slot);
        }
        is_joined
    }

    /// A plain stub stays so while it merely waits for its peer's agent.
    pub(super) fn examine_plain(&mut self, slot: Slot, stub: &Stub) {
        if let &Row::Plain(PlainWaiting { deadline_ns, .. }) = self.joiner.table.row(slot)
            && !self.fleet.has_passed(deadline_ns)
            && let Some(wait_ns) = LoneSpan::wait_for_owner_ns(&stub.span, stub.fragment_end_ns, self.fleet)
        {
            return self.wait_within(slot, wait_ns, [deadline_ns, i64::MIN], Some(stub.fragment_end_ns));
        }
        self.joiner.table.unpack(slot, |_| *stub);
        self.examine(slot);
    }
}
