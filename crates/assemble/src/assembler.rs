//! One member's share of assembling, in shards that run side by side.

use bytes::Bytes;
use rayon::prelude::*;
use reqpath_records::{HostProgress, Linked, Trace};

use crate::ClockReport;
use crate::fleet::Fleet;
use crate::gather::Gatherer;
use crate::join::{Joiner, Joining};
use crate::mail::Mail;
use crate::post::Post;
use crate::seal::seal;
use crate::wire::{Decoder, Envelope, MalformedMessage, ReceivedEnvelope, Recipient};

/// Less work than this, in letters, is done sooner than other threads wake.
const PARALLEL_WORK_MIN: usize = 8192;
const LETTER_BYTES_TYPICAL: usize = 64;

#[derive(Default)]
pub struct Step {
    /// At most one message for each other member.
    pub outgoing: Vec<(usize, Bytes)>,
    pub sealed: Vec<Trace>,
}

pub struct Assembler {
    tag: u16,
    me: usize,
    fleet: Fleet,
    shards: Vec<Shard>,
    members: Vec<Member>,
    /// Not yet known to the fleet: from this member's linkers, and from other members'.
    own_progress: Vec<HostProgress>,
    other_progress: Vec<HostProgress>,
}

struct Member {
    horizon_ns: i64,
    /// One for each of its shards.
    decoders: Vec<Decoder>,
}

struct Shard {
    joiner: Joiner,
    gatherer: Gatherer,
    post: Post,
    /// From other members, in order of arrival.
    received: Vec<Mail>,
    /// From this member's shards.
    inbox: Vec<Mail>,
    sealed: Vec<Trace>,
}

impl Assembler {
    /// Starts as the only member of a view. `tag` goes into its traces' ids.
    pub fn new(shards: usize, tag: u16) -> Self {
        let count = shards.clamp(1, u16::MAX.into());
        let shards = (0..count).map(|shard| Shard::new(Post::new(0, 1, shard, count))).collect();
        let (own_progress, other_progress) = Default::default();
        Assembler {
            tag,
            me: 0,
            fleet: Fleet::new(),
            shards,
            members: vec![Member::new()],
            own_progress,
            other_progress,
        }
    }

    /// Drops all fragments and progress, and keeps what was learned of clocks, addresses and routes.
    pub fn enter_view(&mut self, me: usize, members: usize) {
        let count = self.shards.len();
        self.shards = (0..count).map(|shard| Shard::new(Post::new(me, members, shard, count))).collect();
        (self.me, self.members) = (me, (0..members).map(|_| Member::new()).collect());
        (self.own_progress, self.other_progress) = Default::default();
        self.fleet.forget_progress();
    }

    /// Takes the output of this member's linkers, each host's in order.
    pub fn accept(&mut self, linked: &[&Linked]) {
        let mut by_shard = vec![Vec::new(); self.shards.len()];
        for &linked in linked {
            by_shard[(linked.progress.host.stable_hash() >> 32) as usize % self.shards.len()].push(linked);
            self.own_progress.push(linked.progress.clone());
        }
        let work = linked.iter().map(|linked| 2 * linked.fragments.len() + linked.unfinished.len()).sum();
        for_each(self.shards.iter_mut().zip(by_shard).collect(), work, |(shard, linked)| {
            linked.iter().for_each(|linked| shard.gatherer.accept(linked, &self.fleet.clocks, &mut shard.post));
        });
    }

    /// Each member's messages must arrive once and in order. After an error only a new view can go on.
    pub fn receive(&mut self, from: usize, message: Bytes) -> Result<(), MalformedMessage> {
        let recipient = Recipient { member: self.me, members: self.members.len(), shards: self.shards.len() };
        let sender = self.members.get_mut(from).filter(|_| from != self.me);
        let sender = sender.ok_or(MalformedMessage("its sender is not another member"))?;
        let envelope: ReceivedEnvelope = postcard::from_bytes(&message)?;
        sender.decoders.resize_with(envelope.sections.len(), Decoder::default);
        let sections = sender.decoders.iter_mut().zip(envelope.sections).collect();
        let read = for_each(sections, message.len() / LETTER_BYTES_TYPICAL, |(decoder, section)| {
            let mut mail: Vec<Mail> = (0..recipient.shards).map(|_| Mail::default()).collect();
            decoder.read(section, recipient, &mut mail).map(|()| mail)
        });
        for mail in read {
            let for_shards = self.shards.iter_mut().zip(mail?).filter(|(_, mail)| mail.len() > 0);
            for_shards.for_each(|(shard, mail)| shard.received.push(mail));
        }
        sender.horizon_ns = sender.horizon_ns.max(envelope.horizon_ns);
        self.other_progress.extend(envelope.progress);
        Ok(())
    }

    /// `horizon_ns` says that every batch that this member's hosts shipped up to then has been given to `accept`.
    /// Deadlines follow the least horizon of all members, so a backlog delays traces but does not cut them short.
    pub fn step(&mut self, now_ns: i64, horizon_ns: i64) -> Step {
        let own = &mut self.members[self.me].horizon_ns;
        let horizon_moved = horizon_ns > std::mem::replace(own, horizon_ns.max(*own));
        let progress = std::mem::take(&mut self.own_progress);
        (self.fleet.now_ns, self.fleet.horizon_ns) = (now_ns, self.least_horizon_ns());
        self.other_progress.drain(..).chain(progress.iter().cloned()).for_each(|progress| self.fleet.hear(progress));
        self.shards.iter_mut().for_each(|shard| shard.joiner.begin_step());
        while self.pass() {}
        self.shards.iter_mut().for_each(|shard| self.fleet.learn(&mut shard.joiner.lessons));
        self.fleet.clocks.solve(now_ns);
        self.fleet.tidy();
        let sealed: Vec<Trace> = self.shards.iter_mut().flat_map(|shard| shard.sealed.drain(..)).collect();
        self.fleet.learn_habits(&sealed);
        Step { outgoing: self.messages(&progress, horizon_moved), sealed }
    }

    /// Hands out the mail between shards and has it read. Returns whether that made more.
    fn pass(&mut self) -> bool {
        for from in 0..self.shards.len() {
            for to in 0..self.shards.len() {
                let read = std::mem::take(&mut self.shards[to].inbox[from]);
                self.shards[to].inbox[from] = std::mem::replace(&mut self.shards[from].post.local[to], read);
            }
        }
        let (fleet, tag) = (&self.fleet, self.tag);
        let work = self.shards.iter().map(|shard| shard.work(fleet)).sum();
        for_each(self.shards.iter_mut().collect(), work, |shard| shard.pass(fleet, tag));
        self.shards.iter().flat_map(|shard| &shard.post.local).any(|mail| mail.len() > 0)
    }

    fn messages(&mut self, progress: &[HostProgress], horizon_moved: bool) -> Vec<(usize, Bytes)> {
        let horizon_ns = self.members[self.me].horizon_ns;
        let mut messages = Vec::new();
        for member in (0..self.members.len()).filter(|&member| member != self.me) {
            if horizon_moved
                || !progress.is_empty()
                || self.shards.iter().any(|shard| shard.post.remote.has_letters(member))
            {
                let sections: Vec<_> =
                    self.shards.iter_mut().map(|shard| shard.post.remote.take_section(member)).collect();
                let bytes =
                    sections.iter().map(|section| section.letters.len() + 16).sum::<usize>() + 64 * progress.len();
                let message =
                    postcard::to_io(&Envelope { horizon_ns, progress, sections }, Vec::with_capacity(bytes + 16));
                messages.push((member, message.expect("writing to a vector cannot fail").into()));
            }
        }
        messages
    }

    /// `i64::MIN` until every member of the view has been heard.
    pub fn least_horizon_ns(&self) -> i64 {
        self.members.iter().map(|member| member.horizon_ns).min().unwrap_or(i64::MIN)
    }

    /// Accepted here or delivered to here, and not yet sealed or passed on.
    pub fn held_spans(&self) -> usize {
        self.shards.iter().map(|shard| shard.gatherer.spans).sum()
    }

    pub fn clock_reports(&self) -> Vec<ClockReport> {
        self.fleet.clocks.reports()
    }
}

impl Member {
    fn new() -> Self {
        Member { horizon_ns: i64::MIN, decoders: Vec::new() }
    }
}

impl Shard {
    fn new(post: Post) -> Self {
        let inbox = post.local.iter().map(|_| Mail::default()).collect();
        let (joiner, gatherer, received, sealed) = Default::default();
        Shard { joiner, gatherer, post, received, inbox, sealed }
    }

    fn work(&self, fleet: &Fleet) -> usize {
        self.inbox.iter().chain(&self.received).map(Mail::len).sum::<usize>() + self.joiner.due_count(fleet.horizon_ns)
    }

    fn pass(&mut self, fleet: &Fleet, tag: u16) {
        let Shard { joiner, gatherer, post, received, inbox, sealed } = self;
        let stubs = inbox.iter().chain(received.iter()).map(|mail| &mail.stubs[..]);
        Joining { joiner, fleet, post }.take_all(stubs);
        for mail in inbox.iter_mut().chain(received.iter_mut()) {
            gatherer.take_mail(mail, post);
            mail.clear();
        }
        received.clear();
        gatherer.sweep(fleet.horizon_ns, post);
        gatherer.gathered.drain(..).for_each(|tree| seal(tree, fleet, tag, sealed));
    }
}

/// Results come in the order of `items`, however the work was spread.
fn for_each<T: Send, R: Send>(items: Vec<T>, work: usize, run: impl Fn(T) -> R + Send + Sync) -> Vec<R> {
    if items.len() > 1 && work >= PARALLEL_WORK_MIN {
        items.into_par_iter().map(run).collect()
    } else {
        items.into_iter().map(run).collect()
    }
}
