//! Several assemblers in one thread, with delayed messages, commits and views, and horizons that lag unevenly.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cpu_time::ProcessTime;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use reqpath_assemble::{Assembler, Origin};
use reqpath_records::{
    Fragment, JOIN_PARTITIONS, KnownHost, Linked, MILLISECOND_NS, Name, SECOND_NS, SpanId, Trace, View, WorkerId,
};
use rustc_hash::{FxHashMap, FxHashSet};

const STEP_NS: i64 = 20 * MILLISECOND_NS;
const COMMIT_EVERY_NS: i64 = 340 * MILLISECOND_NS;

/// A linker's output, with the time at which its batch was shipped.
pub type Input = (i64, Linked);

pub struct Cluster {
    pub members: Vec<Member>,
    pub now_ns: i64,
    pub message_delay_ns_max: i64,
    pub sealed: Vec<Trace>,
    pub cpu: Duration,
    pub messages: usize,
    pub message_bytes: usize,
    /// Stubs and fragments.
    pub resent: u64,
    view: Arc<View>,
    known: Vec<KnownHost>,
    /// By sender and recipient, each with its time of arrival.
    links: BTreeMap<(WorkerId, WorkerId), VecDeque<(i64, Bytes)>>,
    stalls_ns: BTreeMap<(WorkerId, WorkerId), i64>,
    random: SmallRng,
    /// Of the member that was lost last.
    lost: Option<Assembler>,
}

pub struct Member {
    pub assembler: Assembler,
    /// How long a batch takes from its agent to this assembler.
    pub lag_ns: i64,
    worker_id: WorkerId,
    view: u64,
    /// When it notices the latest view.
    notices_ns: i64,
    horizon_ns: i64,
    inputs: VecDeque<Input>,
    /// What it has accepted, for whoever takes over from it.
    accepted: Vec<Input>,
    uncommitted: Vec<(Trace, Origin)>,
    /// Those from before the latest view, and from after it.
    receipts: [Vec<(Name, Vec<u64>)>; 2],
}

impl Cluster {
    /// One member for each entry of `shards`.
    pub fn new(shards: &[usize], seed: u64) -> Self {
        let (members, sealed, cpu, message_bytes, resent, known, links) = Default::default();
        let (view, random) = (Arc::new(View::alone(WorkerId(0))), SmallRng::seed_from_u64(seed));
        let message_delay_ns_max = 2 * MILLISECOND_NS;
        let now_ns = i64::MIN;
        let mut cluster = Cluster {
            members,
            now_ns,
            message_delay_ns_max,
            sealed,
            cpu,
            messages: 0,
            message_bytes,
            resent,
            view,
            known,
            links,
            stalls_ns: BTreeMap::new(),
            random,
            lost: None,
        };
        shards.iter().for_each(|&shards| cluster.admit(|tag| Assembler::new(shards, tag)));
        cluster.open_view(|_, _| true);
        cluster
    }

    fn admit(&mut self, assembler_of: impl FnOnce(u16) -> Assembler) {
        let worker_id = WorkerId(
            self.members.iter().map(|member| member.worker_id.0).chain([self.view.number as u16 * 16]).max().unwrap()
                + 1,
        );
        let mut assembler = assembler_of(worker_id.0);
        assembler.take_lease(worker_id);
        self.known.iter().for_each(|host| assembler.know(host.clone()));
        self.members
            .first()
            .into_iter()
            .for_each(|other| assembler.take_assembler_checkpoint(&other.assembler.assembler_checkpoint()));
        let (inputs, accepted, uncommitted, receipts) = Default::default();
        let (lag_ns, horizon_ns) = (self.random.random_range(300..800) * MILLISECOND_NS, i64::MIN);
        let (view, notices_ns) = (0, i64::MIN);
        self.members.push(Member {
            assembler,
            lag_ns,
            worker_id,
            view,
            notices_ns,
            horizon_ns,
            inputs,
            accepted,
            uncommitted,
            receipts,
        });
    }

    /// The join partitions that `moves` picks go to random members, each of which notices in its own time.
    fn open_view(&mut self, moves: impl Fn(usize, WorkerId) -> bool) {
        let workers = self.members.iter().map(|member| member.worker_id).collect::<reqpath_records::WorkerIds>();
        let moved =
            (0..JOIN_PARTITIONS).filter(|&join_partition| moves(join_partition, self.view.joiners[join_partition]));
        self.view =
            self.view.next(workers, moved.map(|it| (it, workers.iter().choose(&mut self.random).unwrap()))).into();
        for member in &mut self.members {
            member.notices_ns = self.now_ns.saturating_add(self.random.random_range(0..=self.message_delay_ns_max));
            let later = std::mem::take(&mut member.receipts[1]);
            member.receipts[0].extend(later);
        }
    }

    /// Spreads `inputs`, which are in order of time, over the members by host. Each host is known from its first.
    pub fn start(&mut self, inputs: Vec<Input>) {
        let (mut inputs, mut hosts, mut ordinals) = (inputs, FxHashMap::<Name, KnownHost>::default(), 0..);
        for fragment in inputs.iter_mut().flat_map(|(_, linked)| &mut linked.fragments) {
            let (head, calls) = match fragment {
                Fragment::Request { request, calls, .. } => (request, &mut calls[..]),
                Fragment::Lone { call: span, .. } | Fragment::Unmatched { span } => (span, &mut [][..]),
                Fragment::Detached { call, .. } => (&mut call.span, &mut [][..]),
            };
            let spans = [head].into_iter().chain(calls.iter_mut().map(|call| &mut call.span));
            spans.zip(&mut ordinals).for_each(|(span, ordinal)| span.ordinal = ordinal);
        }
        for (since_ns, Linked { progress, .. }) in &inputs {
            let new = KnownHost { name: progress.host, since_ns: *since_ns, gone_ns: None, addresses: Vec::new() };
            let known = &mut hosts.entry(progress.host).or_insert(new).addresses;
            let tenures = progress.addresses.iter().map(|&address| (address, i64::MIN, i64::MAX));
            known.extend(Vec::from_iter(tenures.filter(|tenure| !known.contains(tenure))));
        }
        self.known = hosts.into_values().collect();
        for member in &mut self.members {
            self.known.iter().for_each(|host| member.assembler.know(host.clone()));
        }
        self.now_ns = self.now_ns.max(inputs.first().map_or(0, |input| input.0));
        self.spread(inputs);
    }

    fn spread(&mut self, inputs: Vec<Input>) {
        let count = self.members.len();
        for input in inputs {
            self.members[input.1.progress.host.stable_hash() as usize % count].inputs.push_back(input);
        }
        self.members.iter_mut().for_each(|member| member.inputs.make_contiguous().sort_by_key(|input| input.0));
    }

    /// The member stops, and loses its lease after `silence_ns`. The others get what it had not sealed, as `relink`
    /// leaves that. Returns how many of those spans had been shipped.
    pub fn lose(&mut self, index: usize, silence_ns: i64, mut relink: impl FnMut(&mut Linked)) -> usize {
        let mut lost = self.members.remove(index);
        // What it had sent is cut off at any point.
        for (_, link) in self.links.iter_mut().filter(|((from, _), _)| *from == lost.worker_id) {
            link.truncate(self.random.random_range(0..=link.len()));
        }
        self.run_until(self.now_ns + silence_ns);
        self.open_view(|_, joiner| joiner == lost.worker_id);
        let sealed: FxHashSet<SpanId> =
            self.sealed.iter().flat_map(|trace| &trace.spans).map(|it| it.span.id).collect();
        lost.accepted.extend(lost.inputs);
        for (_, linked) in &mut lost.accepted {
            linked.fragments.retain(|fragment| !sealed.contains(&fragment.head().id));
            linked.unfinished.retain(|span| !sealed.contains(&span.id));
            linked.still_unfinished.retain(|span| !sealed.contains(&span.id));
            relink(linked);
        }
        let shipped = lost.accepted.iter().filter(|(shipped_ns, _)| *shipped_ns <= self.now_ns);
        let spans = shipped.flat_map(|(_, linked)| &linked.fragments).flat_map(Fragment::spans).count();
        self.spread(lost.accepted);
        self.lost = Some(lost.assembler);
        spans
    }

    /// What one member has sent to another, and sends meanwhile, arrives only after this long.
    pub fn stall(&mut self, from: usize, to: usize, lasting_ns: i64) {
        self.stalls_ns.insert((self.members[from].worker_id, self.members[to].worker_id), self.now_ns + lasting_ns);
    }

    /// A new member takes some of the join partitions, and others move too.
    pub fn grow(&mut self) {
        self.admit(|tag| Assembler::new(2, tag));
        self.share_join_partitions();
    }

    /// The same for the one that was lost last, with all that it had learned.
    pub fn bring_back(&mut self) {
        let lost = self.lost.take().unwrap();
        self.admit(|_| lost);
        self.share_join_partitions();
    }

    fn share_join_partitions(&mut self) {
        let (one_in, view) = (self.members.len(), self.view.number as usize);
        self.open_view(|join_partition, _| (join_partition + view).is_multiple_of(one_in));
    }

    pub fn run_until(&mut self, until_ns: i64) {
        while self.now_ns < until_ns {
            self.step(STEP_NS);
        }
    }

    /// Runs until every span is sealed, in longer steps once only the slowest deadlines are left.
    pub fn finish(&mut self) {
        while self.members.iter().any(|member| !member.inputs.is_empty()) {
            self.step(STEP_NS);
        }
        let mut quiet_steps = 0;
        for step in 0.. {
            self.step(if step < 1000 { STEP_NS } else { SECOND_NS });
            let is_idle = |member: &Member| member.assembler.held_spans() == 0 && member.uncommitted.is_empty();
            let is_quiet = self.members.iter().all(is_idle);
            quiet_steps = if is_quiet { quiet_steps + 1 } else { 0 };
            if quiet_steps * STEP_NS > self.message_delay_ns_max + STEP_NS {
                return;
            }
            assert!(step < 10_000, "some spans are never sealed");
        }
    }

    pub fn step(&mut self, step_ns: i64) {
        self.now_ns += step_ns;
        let now_ns = self.now_ns;
        for member in &mut self.members {
            let began = ProcessTime::now();
            if member.view < self.view.number && member.notices_ns <= now_ns {
                member.enter(&self.view);
            }
            let mut inputs = Vec::new();
            if member.view == self.view.number {
                member.horizon_ns = member.horizon_ns.max(now_ns - member.lag_ns);
                inputs.extend(member.inputs.drain(..member.inputs.partition_point(|it| it.0 <= member.horizon_ns)));
            }
            let flows =
                |ends: &(WorkerId, WorkerId)| ends.1 == member.worker_id && self.stalls_ns.get(ends) < Some(&now_ns);
            for (&(from, _), link) in self.links.iter_mut().filter(|(ends, _)| flows(ends)) {
                while let Some((_, message)) = link.pop_front_if(|(arrives_ns, _)| *arrives_ns <= now_ns) {
                    member.assembler.receive(from, message).unwrap();
                }
            }
            member.assembler.accept(&inputs.iter().map(|input| &input.1).collect::<Vec<_>>());
            let step = member.assembler.step(now_ns, member.horizon_ns);
            self.cpu += began.elapsed();
            self.resent += step.resent;
            member.accepted.append(&mut inputs);
            for (to, message) in step.outgoing {
                self.messages += 1;
                self.message_bytes += message.len();
                let arrives_ns = now_ns + self.random.random_range(1..=self.message_delay_ns_max);
                self.links.entry((member.worker_id, to)).or_default().push_back((arrives_ns, message));
            }
            // Copied, so that the assembler reuses its memory as it does when a store consumes its traces.
            member.uncommitted.extend(step.sealed.iter().cloned().zip(step.origins));
        }
        if now_ns.rem_euclid(COMMIT_EVERY_NS) < step_ns {
            self.commit();
        }
    }

    fn commit(&mut self) {
        let mut receipt = FxHashMap::<Name, Vec<u64>>::default();
        for member in &mut self.members {
            let (whole, broken): (Vec<_>, Vec<_>) =
                member.uncommitted.drain(..).partition(|(_, origin)| origin.sources.is_within(&self.view.workers));
            member.assembler.gather_again(&Vec::from_iter(broken.into_iter().map(|(_, origin)| origin)));
            for (mut trace, _) in whole {
                trace
                    .spans
                    .iter()
                    .for_each(|it| receipt.entry(it.span.instance.host()).or_default().push(it.span.ordinal));
                trace.publish(self.now_ns + 500 * MILLISECOND_NS);
                self.sealed.push(trace);
            }
        }
        receipt.values_mut().for_each(|ordinals| ordinals.sort_unstable());
        for member in &mut self.members {
            member.receipts[1].extend(receipt.clone());
            if member.view == self.view.number {
                let (sealed, began) = (std::mem::take(&mut member.receipts[1]), ProcessTime::now());
                member.assembler.release(sealed);
                self.cpu += began.elapsed();
            }
        }
    }
}

impl Member {
    fn enter(&mut self, view: &Arc<View>) {
        self.assembler.release(std::mem::take(&mut self.receipts[0]));
        self.assembler.enter_view(view.clone());
        let (mut open, mut progress) = (BTreeMap::new(), BTreeMap::new());
        for (_, linked) in &self.accepted {
            open.extend(linked.unfinished.iter().map(|span| (span.id, *span)));
            linked.fragments.iter().flat_map(Fragment::spans).for_each(|span| _ = open.remove(&span.id));
            progress.insert(linked.progress.host, linked);
        }
        open.into_values().for_each(|span| self.assembler.announce_again(self.view, &[span], &[]));
        for linked in progress.into_values() {
            let (fragments, unfinished, still_unfinished) = Default::default();
            self.assembler.accept(&[&Linked { fragments, unfinished, still_unfinished, ..linked.clone() }]);
        }
        self.view = view.number;
    }
}
