//! A shard's outgoing mail: plain values for its own member, bytes for the others.

use reqpath_records::Span;
use slotmap::DefaultKey;

use crate::mail::{Claim, Home, Mail, SeqHash, Spot, Stub, Verdict};
use crate::wire::{Encoder, PieceParts, Section, letters};

pub(crate) struct Post {
    member: u16,
    shard: u16,
    /// By shard.
    pub local: Vec<Mail>,
    /// By member.
    remote: Vec<Vec<u8>>,
    pub encoder: Encoder,
}

enum Way<'a> {
    Local(&'a mut Mail),
    Remote(&'a mut Vec<u8>),
}

impl Post {
    pub fn new(member: usize, members: usize, shard: usize, shards: usize) -> Self {
        let (local, remote) = ((0..shards).map(|_| Mail::default()).collect(), vec![Vec::new(); members]);
        Post { member: member as u16, shard: shard as u16, local, remote, encoder: Encoder::new(members) }
    }

    pub fn home(&self, block: DefaultKey, index: u16) -> Home {
        Home { block, index, member: self.member, shard: self.shard }
    }

    /// `core` is the span as this shard's encoder wrote it.
    pub fn stub(&mut self, span: &Span, core: &[u8], spot: Spot, fragment_end_ns: i64) {
        match self.way_to_join(span) {
            Way::Local(mail) => mail.stubs.push(Stub { span: *span, spot: Some(spot), fragment_end_ns }),
            Way::Remote(out) => letters::write_stub(core, Some((spot, fragment_end_ns)), out),
        }
    }

    pub fn open_stub(&mut self, span: &Span) {
        let mut core = Vec::new();
        self.encoder.write_core(span, &mut core);
        match self.way_to_join(span) {
            Way::Local(mail) => mail.stubs.push(Stub { span: *span, spot: None, fragment_end_ns: 0 }),
            Way::Remote(out) => letters::write_stub(&core, None, out),
        }
    }

    pub fn verdict(&mut self, verdict: Verdict) {
        match self.way_home(verdict.to.home) {
            Way::Local(mail) => mail.verdicts.push(verdict),
            Way::Remote(out) => letters::write_verdict(&verdict, out),
        }
    }

    pub fn claim(&mut self, claim: Claim) {
        match self.way_home(claim.fragment) {
            Way::Local(mail) => mail.claims.push(claim),
            Way::Remote(out) => letters::write_claim(claim, out),
        }
    }

    pub fn deliver(&mut self, root: Home, balance: u64, piece: &PieceParts) {
        match self.way_home(root) {
            Way::Local(mail) => mail.add_delivery(root, balance, |out| piece.write(out)),
            Way::Remote(out) => letters::write_delivery(root, balance, piece, out),
        }
    }

    fn way_to_join(&mut self, span: &Span) -> Way<'_> {
        let hash = SeqHash::of(span.seq);
        self.way(hash.member(self.remote.len()), hash.shard(self.local.len()))
    }

    fn way_home(&mut self, home: Home) -> Way<'_> {
        self.way(home.member.into(), home.shard.into())
    }

    fn way(&mut self, member: usize, shard: usize) -> Way<'_> {
        if member == usize::from(self.member) {
            Way::Local(&mut self.local[shard])
        } else {
            Way::Remote(&mut self.remote[member])
        }
    }

    pub fn has_letters(&self, member: usize) -> bool {
        !self.remote[member].is_empty()
    }

    pub fn section(&mut self, member: usize) -> Section<'_> {
        Section { news: self.encoder.news_for(member), letters: &self.remote[member] }
    }

    pub fn clear_letters(&mut self, member: usize) {
        self.remote[member].clear();
    }
}
