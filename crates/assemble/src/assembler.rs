//! One member's share of assembling, in shards that run side by side.

use bytes::Bytes;
use rayon::prelude::*;
use reqpath_records::{HostProgress, Linked, Trace};

use crate::ClockReport;
use crate::fleet::Fleet;
use crate::mail::{LANES, place};
use crate::post::{Outbox, Post};
use crate::shard::{Shard, letters_in};
use crate::wire::letters::Parcel;
use crate::wire::{Envelope, Glossaries, MalformedMessage, Section};

/// Less work than this, in letters, is done sooner than other threads wake.
const PARALLEL_WORK_MIN: usize = 4096;
/// More letters to its own shards than this wait for a member's next step, as those to other members must.
const EXTRA_PASS_WORK_MAX: usize = 512;

#[derive(Default)]
pub struct Step {
    /// At most one message for each other member.
    pub outgoing: Vec<(usize, Bytes)>,
    pub sealed: Vec<Trace>,
}

pub struct Assembler {
    tag: u16,
    fleet: Fleet,
    shards: Vec<Shard>,
    view: View,
}

/// What lasts only as long as one view, besides the shards.
struct View {
    me: usize,
    /// By member.
    horizons_ns: Vec<i64>,
    glossaries: Glossaries,
    /// In order of arrival.
    received: Vec<Received>,
    /// Each shard's letters to its own member, while they are read.
    own_letters: Vec<Outbox>,
    /// Not yet known to the fleet: from this member's linkers, and from other members'.
    own_progress: Vec<HostProgress>,
    other_progress: Vec<HostProgress>,
}

struct Received {
    from: u32,
    lane: usize,
    letters: Bytes,
}

impl View {
    fn new(me: usize, members: usize, shards: usize) -> Self {
        let (horizons_ns, own_letters) = (vec![i64::MIN; members], (0..shards).map(|_| Outbox::default()).collect());
        let (received, own_progress, other_progress) = Default::default();
        View {
            me,
            horizons_ns,
            glossaries: Glossaries::new(members),
            received,
            own_letters,
            own_progress,
            other_progress,
        }
    }

    /// By the shard that reads them.
    fn parcels(&self) -> Vec<Vec<Parcel<'_>>> {
        let shards = self.own_letters.len();
        let own = self.own_letters.iter().enumerate().flat_map(|(shard, outbox)| {
            outbox.0.iter().enumerate().map(move |(lane, letters)| (place(self.me, shard), lane, letters.bytes()))
        });
        let received = self.received.iter().map(|it| (it.from, it.lane, &it.letters[..]));
        let mut parcels = Vec::from_iter((0..shards).map(|_| Vec::new()));
        for (from, lane, letters) in own.chain(received).filter(|(.., letters)| !letters.is_empty()) {
            parcels[lane % shards].push(Parcel::new(letters, from, self.glossaries.at(from)));
        }
        parcels
    }
}

impl Assembler {
    /// Starts as the only member of a view, with at most 16 shards. `tag` goes into its traces' ids.
    pub fn new(shards: usize, tag: u16) -> Self {
        let shards: Vec<_> =
            (0..shards.clamp(1, LANES)).map(|shard| Shard::new(Post::new(place(0, shard), 1))).collect();
        Assembler { tag, fleet: Fleet::new(), view: View::new(0, 1, shards.len()), shards }
    }

    /// Drops all fragments and progress, and keeps what was learned of clocks, addresses and routes.
    pub fn enter_view(&mut self, me: usize, members: usize) {
        let work = self.held_spans();
        for_each(self.shards.iter_mut().enumerate().collect(), work, |(number, shard)| {
            let old = std::mem::replace(shard, Shard::new(Post::new(place(me, number), members)));
            (shard.gatherer.habits, shard.gatherer.losses) = (old.gatherer.habits, old.gatherer.losses);
        });
        self.view = View::new(me, members, self.shards.len());
        self.fleet.forget_progress();
    }

    /// Takes the output of this member's linkers, each host's in order.
    pub fn accept(&mut self, linked: &[&Linked]) {
        let mut by_shard = vec![Vec::new(); self.shards.len()];
        for &linked in linked {
            by_shard[(linked.progress.host.stable_hash() >> 32) as usize % self.shards.len()].push(linked);
            self.view.own_progress.push(linked.progress.clone());
        }
        let work = linked.iter().map(|linked| 2 * linked.fragments.len() + linked.unfinished.len()).sum();
        for_each(self.shards.iter_mut().zip(by_shard).collect(), work, |(shard, linked)| {
            linked.iter().for_each(|linked| shard.gatherer.accept(linked, &self.fleet, &mut shard.post));
        });
        let View { me, glossaries, .. } = &mut self.view;
        for (glossary, shard) in glossaries.of_member(*me, self.shards.len()).iter_mut().zip(&mut self.shards) {
            glossary.extend(shard.post.encoder.news_for(*me));
        }
    }

    /// Each member's messages must arrive once and in order. After an error only a new view can go on.
    pub fn receive(&mut self, from: usize, message: Bytes) -> Result<(), MalformedMessage> {
        let view = &mut self.view;
        if from == view.me || from >= view.horizons_ns.len() {
            return Err(MalformedMessage("its sender is not another member"));
        }
        let Envelope { horizon_ns, progress, missing_calls, sections } = Envelope::open(&message)?;
        let glossaries = view.glossaries.of_member(from, sections.len());
        for (shard, (glossary, section)) in glossaries.iter_mut().zip(sections).enumerate() {
            glossary.extend(section.news);
            for (lane, letters) in section.lanes.into_iter().enumerate().filter(|(_, letters)| !letters.is_empty()) {
                view.received.push(Received { from: place(from, shard), lane, letters: message.slice_ref(letters) });
            }
        }
        view.horizons_ns[from] = view.horizons_ns[from].max(horizon_ns);
        view.other_progress.extend(progress);
        missing_calls.into_iter().for_each(|(host, time_ns)| self.fleet.unreported.note_missing_call(host, time_ns));
        Ok(())
    }

    /// `horizon_ns` says that every batch that this member's hosts shipped up to then has been given to `accept`.
    /// Deadlines follow the least horizon of all members, so a backlog delays traces but does not cut them short.
    pub fn step(&mut self, now_ns: i64, horizon_ns: i64) -> Step {
        let own = &mut self.view.horizons_ns[self.view.me];
        let horizon_moved = horizon_ns > std::mem::replace(own, horizon_ns.max(*own));
        (self.fleet.now_ns, self.fleet.horizon_ns) = (now_ns, self.least_horizon_ns());
        let progress = std::mem::take(&mut self.view.own_progress);
        self.view.other_progress.drain(..).chain(progress.iter().cloned()).for_each(|it| self.fleet.hear(it));
        if self.shards.iter().any(|shard| shard.gatherer.hushes.is_holding()) {
            self.fleet.find_all_reported();
        }
        self.pass();
        while self.is_worth_another_pass() {
            self.pass();
        }
        self.shards.iter_mut().for_each(|shard| self.fleet.learn(&mut shard.joiner.lessons));
        self.fleet.clocks.solve(now_ns);
        self.fleet.tidy();
        let sealed = self.shards.iter_mut().flat_map(|shard| std::mem::take(&mut shard.sealed)).collect();
        Step { outgoing: self.messages(&progress, horizon_moved), sealed }
    }

    fn bytes_for(&self, member: usize) -> usize {
        self.shards.iter().map(|shard| shard.post.outboxes[member].bytes()).sum()
    }

    fn is_worth_another_pass(&self) -> bool {
        let bytes = self.bytes_for(self.view.me);
        bytes > 0 && (self.view.horizons_ns.len() == 1 || letters_in(bytes) < EXTRA_PASS_WORK_MAX)
    }

    /// Has each shard read its letters and ring its alarms.
    fn pass(&mut self) {
        let Assembler { tag, fleet, shards, view } = self;
        for (shard, letters) in shards.iter_mut().zip(&mut view.own_letters) {
            std::mem::swap(&mut shard.post.outboxes[view.me], letters);
        }
        let tasks: Vec<_> = shards.iter_mut().zip(view.parcels()).collect();
        let work = tasks.iter().map(|(shard, parcels)| shard.work(parcels, fleet)).sum();
        for_each(tasks, work, |(shard, parcels)| shard.pass(parcels, fleet, &view.glossaries, *tag));
        view.received.clear();
        view.own_letters.iter_mut().for_each(Outbox::clear);
    }

    fn messages(&mut self, progress: &[HostProgress], horizon_moved: bool) -> Vec<(usize, Bytes)> {
        let (me, horizon_ns) = (self.view.me, self.view.horizons_ns[self.view.me]);
        let missing_calls = self.fleet.unreported.take_news();
        let has_news = |&member: &usize| {
            horizon_moved || !progress.is_empty() || !missing_calls.is_empty() || self.bytes_for(member) > 0
        };
        let peers: Vec<usize> =
            (0..self.view.horizons_ns.len()).filter(|&member| member != me).filter(has_news).collect();
        // Copying a letter costs far less than handling one.
        let work = letters_in(peers.iter().map(|&peer| self.bytes_for(peer)).sum()) / 16;
        let mut news_for = |peer| self.shards.iter_mut().map(|shard| shard.post.encoder.news_for(peer)).collect();
        let tasks: Vec<(usize, Vec<_>)> = peers.iter().map(|&peer| (peer, news_for(peer))).collect();
        let messages = for_each(tasks, work, |(peer, news)| {
            let lanes =
                self.shards.iter().map(|shard| shard.post.outboxes[peer].0.each_ref().map(|lane| lane.bytes().into()));
            let sections = news.into_iter().zip(lanes).map(|(news, lanes)| Section { news, lanes }).collect();
            (peer, Envelope { horizon_ns, progress, missing_calls: missing_calls.clone(), sections }.close())
        });
        for shard in &mut self.shards {
            peers.iter().for_each(|&peer| shard.post.outboxes[peer].clear());
        }
        messages
    }

    /// `i64::MIN` until every member of the view has been heard.
    pub fn least_horizon_ns(&self) -> i64 {
        self.view.horizons_ns.iter().copied().min().unwrap_or(i64::MIN)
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

/// Results come in the order of `items`, however the work was spread.
fn for_each<T: Send, R: Send>(items: Vec<T>, work: usize, run: impl Fn(T) -> R + Send + Sync) -> Vec<R> {
    if items.len() > 1 && work >= PARALLEL_WORK_MIN {
        items.into_par_iter().map(run).collect()
    } else {
        items.into_iter().map(run).collect()
    }
}
