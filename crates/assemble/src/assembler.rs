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
use crate::wire::{Envelope, Glossaries, MalformedMessage, Recipient, read_letters};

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
    /// By member.
    horizons_ns: Vec<i64>,
    glossaries: Glossaries,
    /// From other members: by the number of the sending shard, then by the shard that it is for.
    received: Vec<Vec<Mail>>,
    /// Not yet known to the fleet: from this member's linkers, and from other members'.
    own_progress: Vec<HostProgress>,
    other_progress: Vec<HostProgress>,
}

struct Shard {
    joiner: Joiner,
    gatherer: Gatherer,
    post: Post,
    /// One for each of this member's shards, then one for each entry of `received`.
    inbox: Vec<Mail>,
    sealed: Vec<Trace>,
}

impl Assembler {
    /// Starts as the only member of a view. `tag` goes into its traces' ids.
    pub fn new(shards: usize, tag: u16) -> Self {
        let (horizons_ns, glossaries, received, own_progress, other_progress) = Default::default();
        let shards = (0..shards.clamp(1, u16::MAX.into())).map(|_| Shard::new(Post::new(0, 1, 0, 0))).collect();
        let mut assembler = Assembler {
            tag,
            me: 0,
            fleet: Fleet::new(),
            shards,
            horizons_ns,
            glossaries,
            received,
            own_progress,
            other_progress,
        };
        assembler.enter_view(0, 1);
        assembler
    }

    /// Drops all fragments and progress, and keeps what was learned of clocks, addresses and routes.
    pub fn enter_view(&mut self, me: usize, members: usize) {
        let count = self.shards.len();
        self.shards = (0..count).map(|shard| Shard::new(Post::new(me, members, shard, count))).collect();
        (self.me, self.horizons_ns, self.glossaries) = (me, vec![i64::MIN; members], Glossaries::new(members));
        (self.received, self.own_progress, self.other_progress) = Default::default();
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
        for (glossary, shard) in self.glossaries.of_member(self.me, self.shards.len()).iter_mut().zip(&mut self.shards)
        {
            glossary.extend(shard.post.encoder.news_for(self.me));
        }
    }

    /// Each member's messages must arrive once and in order. After an error only a new view can go on.
    pub fn receive(&mut self, from: usize, message: Bytes) -> Result<(), MalformedMessage> {
        if from == self.me || from >= self.horizons_ns.len() {
            return Err(MalformedMessage("its sender is not another member"));
        }
        let recipient = Recipient { member: self.me, shards: self.shards.len() };
        let envelope = Envelope::open(&message)?;
        let glossaries = self.glossaries.of_member(from, envelope.sections.len());
        // Sections of different members share their mail, whose buffers are then few and stay warm.
        let lanes = self.received.len().max(envelope.sections.len());
        self.received.resize_with(lanes, || (0..recipient.shards).map(|_| Mail::default()).collect());
        let sections = glossaries.iter_mut().zip(envelope.sections).zip(&mut self.received).collect();
        let read = for_each(sections, message.len() / LETTER_BYTES_TYPICAL, |((glossary, section), mail)| {
            glossary.extend(section.news);
            read_letters(section.letters, glossary, recipient, mail)
        });
        read.into_iter().collect::<Result<(), _>>()?;
        self.horizons_ns[from] = self.horizons_ns[from].max(envelope.horizon_ns);
        self.other_progress.extend(envelope.progress);
        Ok(())
    }

    /// `horizon_ns` says that every batch that this member's hosts shipped up to then has been given to `accept`.
    /// Deadlines follow the least horizon of all members, so a backlog delays traces but does not cut them short.
    pub fn step(&mut self, now_ns: i64, horizon_ns: i64) -> Step {
        let own = &mut self.horizons_ns[self.me];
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
        let senders = self.shards.len() + self.received.len();
        for to in 0..self.shards.len() {
            let mut inbox = std::mem::take(&mut self.shards[to].inbox);
            inbox.resize_with(senders, Mail::default);
            let outboxes = self.shards.iter_mut().map(|shard| &mut shard.post.local).chain(&mut self.received);
            let full = inbox.iter_mut().zip(outboxes).filter(|(_, outbox)| outbox[to].len() > 0);
            full.for_each(|(read, outbox)| std::mem::swap(read, &mut outbox[to]));
            self.shards[to].inbox = inbox;
        }
        let (fleet, glossaries, tag) = (&self.fleet, &self.glossaries, self.tag);
        let work = self.shards.iter().map(|shard| shard.work(fleet)).sum();
        for_each(self.shards.iter_mut().collect(), work, |shard| shard.pass(fleet, glossaries, tag));
        self.shards.iter().flat_map(|shard| &shard.post.local).any(|mail| mail.len() > 0)
    }

    fn messages(&mut self, progress: &[HostProgress], horizon_moved: bool) -> Vec<(usize, Bytes)> {
        let horizon_ns = self.horizons_ns[self.me];
        let mut messages = Vec::new();
        for member in (0..self.horizons_ns.len()).filter(|&member| member != self.me) {
            if horizon_moved || !progress.is_empty() || self.shards.iter().any(|shard| shard.post.has_letters(member)) {
                let sections = self.shards.iter_mut().map(|shard| shard.post.section(member)).collect();
                messages.push((member, Envelope { horizon_ns, progress, sections }.close()));
                self.shards.iter_mut().for_each(|shard| shard.post.clear_letters(member));
            }
        }
        messages
    }

    /// `i64::MIN` until every member of the view has been heard.
    pub fn least_horizon_ns(&self) -> i64 {
        self.horizons_ns.iter().copied().min().unwrap_or(i64::MIN)
    }

    /// Accepted here or delivered to here, and not yet sealed or passed on.
    pub fn held_spans(&self) -> usize {
        self.shards.iter().map(|shard| shard.gatherer.spans).sum()
    }

    /// Sides of calls that wait here for their other side, or are kept in case it comes late.
    pub fn waiting_stubs(&self) -> usize {
        self.shards.iter().map(|shard| shard.joiner.stubs()).sum()
    }

    pub fn clock_reports(&self) -> Vec<ClockReport> {
        self.fleet.clocks.reports()
    }
}

impl Shard {
    fn new(post: Post) -> Self {
        let (joiner, gatherer, inbox, sealed) = Default::default();
        Shard { joiner, gatherer, post, inbox, sealed }
    }

    fn work(&self, fleet: &Fleet) -> usize {
        self.inbox.iter().map(Mail::len).sum::<usize>() + self.joiner.due_count(fleet.horizon_ns)
    }

    fn pass(&mut self, fleet: &Fleet, glossaries: &Glossaries, tag: u16) {
        let Shard { joiner, gatherer, post, inbox, sealed } = self;
        Joining { joiner, fleet, post }.take_all(inbox.iter().map(|mail| &mail.stubs[..]));
        for mail in inbox {
            gatherer.take_mail(mail, post);
            mail.clear();
        }
        gatherer.sweep(fleet.horizon_ns, post);
        gatherer.gathered.drain(..).for_each(|tree| seal(tree.unpack(glossaries), fleet, tag, sealed));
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
