//! A shard's outgoing mail: plain values for its own member, bytes for the others.

use slotmap::DefaultKey;

use crate::mail::{Claim, Delivery, Home, Mail, SeqHash, Stub, Verdict};
use crate::wire::Encoder;

pub(crate) struct Post {
    member: u16,
    shard: u16,
    members: usize,
    /// By shard.
    pub local: Vec<Mail>,
    pub remote: Encoder,
}

impl Post {
    pub fn new(member: usize, members: usize, shard: usize, shards: usize) -> Self {
        let local = (0..shards).map(|_| Mail::default()).collect();
        Post { member: member as u16, shard: shard as u16, members, local, remote: Encoder::new(members) }
    }

    pub fn home(&self, key: DefaultKey) -> Home {
        Home { key, member: self.member, shard: self.shard }
    }

    pub fn stub(&mut self, stub: Stub) {
        let hash = SeqHash::of(stub.span.seq);
        let (member, shard) = (hash.member(self.members), hash.shard(self.local.len()));
        if member == usize::from(self.member) {
            self.local[shard].stubs.push(stub);
        } else {
            self.remote.to(member).stub(&stub);
        }
    }

    pub fn verdict(&mut self, verdict: Verdict) {
        match self.local_mail(verdict.to.home) {
            Some(mail) => mail.verdicts.push(verdict),
            None => self.remote.to(verdict.to.home.member.into()).verdict(&verdict),
        }
    }

    pub fn claim(&mut self, claim: Claim) {
        match self.local_mail(claim.fragment) {
            Some(mail) => mail.claims.push(claim),
            None => self.remote.to(claim.fragment.member.into()).claim(&claim),
        }
    }

    pub fn deliver(&mut self, delivery: Delivery) {
        match self.local_mail(delivery.root) {
            Some(mail) => mail.deliveries.push(delivery),
            None => self.remote.to(delivery.root.member.into()).delivery(&delivery),
        }
    }

    fn local_mail(&mut self, to: Home) -> Option<&mut Mail> {
        (to.member == self.member).then(|| &mut self.local[usize::from(to.shard)])
    }
}
