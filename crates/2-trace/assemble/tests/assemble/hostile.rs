//! Input that no honest fleet produces. Whatever it is, each span must leave once, in a well-formed trace.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqpath_assemble::Assembler;
use reqpath_records::{
    ClockAnchor, Endpoint, Fragment, JOIN_PARTITIONS, Lapse, MILLISECOND_NS, Parentless, Rating, RunnerUp, SECOND_NS,
    Span, SpanId, Trace, Uncovered, View, WorkerId,
};

use crate::cluster::{Cluster, Input};
use crate::scenes::{START_NS, batch, call, inferred};

struct Generator {
    random: SmallRng,
    /// By ordinal.
    spans: Vec<Span>,
    /// The ordinals of each fragment.
    fragments: Vec<std::ops::Range<usize>>,
    seqs: u32,
}

impl Generator {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let seqs = *[1, 20, 300].choose(&mut random).unwrap();
        Generator { random, spans: Vec::new(), fragments: Vec::new(), seqs }
    }

    fn time_ns(&mut self) -> i64 {
        match self.random.random_range(0..20) {
            0 => *[i64::MIN, i64::MIN + 1, -1, 0, i64::MAX - 1, i64::MAX].choose(&mut self.random).unwrap(),
            1 => self.random.random(),
            2..10 => START_NS + self.random.random_range(0..4) * SECOND_NS + self.random.random_range(0..2) * 400_000,
            _ => START_NS + self.random.random_range(0..10 * SECOND_NS),
        }
    }

    fn span(&mut self, host: u8, side: usize) -> Span {
        let (number, other) = (self.random.random_range(0..self.seqs), self.random.random_range(1..=4));
        let [caller, callee] = if side == 0 { [host, other] } else { [other, host] };
        let span = call(number, caller, callee, 0, 0)[side];
        let far = Endpoint { octets: self.random.random(), port: 1 };
        Span {
            ordinal: self.spans.len() as u64,
            start_ns: self.time_ns(),
            end_ns: Some(self.time_ns()).filter(|_| self.random.random_ratio(9, 10)),
            peer: if self.random.random_ratio(1, 5) { far } else { span.peer },
            status: *[0, 200, 500].choose(&mut self.random).unwrap(),
            error: *[None, Some(false), Some(true)].choose(&mut self.random).unwrap(),
            opaque: self.random.random(),
            req_bytes: self.random.random_range(0..2),
            end_thread: self.random.random_range(0..2),
            shares: None,
            facts: Default::default(),
            ..span
        }
    }

    fn counted(&mut self, host: u8, side: usize) -> Span {
        let span = self.span(host, side);
        self.spans.push(span);
        span
    }

    fn fragment(&mut self, host: u8) -> Fragment {
        let first = self.spans.len();
        let fragment = match self.random.random_range(0..6) {
            0 => Fragment::Lone {
                call: self.counted(host, 0),
                why: if self.random.random() { Parentless::NotFound } else { Parentless::Background },
            },
            1 => {
                Fragment::Detached { call: inferred(self.counted(host, 0)), cause: self.span(host, 1).id, late: false }
            }
            _ => {
                let request = self.counted(host, 1);
                let mut calls: Vec<_> =
                    (0..self.random.random_range(0..4)).map(|_| inferred(self.counted(host, 0))).collect();
                if let Some(call) = calls.first_mut() {
                    call.runners_up = [RunnerUp { parent: SpanId(9), confidence: 0.25 }].into();
                    (call.span.start_ns, call.span.end_ns) = (request.start_ns, request.end_ns);
                    self.spans[first + 1] = call.span;
                }
                Fragment::Request { request, calls, confidence: Rating::CERTAIN }
            }
        };
        self.fragments.push(first..self.spans.len());
        fragment
    }

    fn input(&mut self, now_ns: i64) -> Input {
        let host = self.random.random_range(1..=4);
        let (_, mut linked) =
            batch(host, now_ns, (0..self.random.random_range(0..6)).map(|_| self.fragment(host)).collect());
        linked.unfinished = (0..self.random.random_range(0..3)).map(|side| self.span(host, side)).collect();
        if self.random.random_ratio(1, 4) {
            let [linked_ns, watermark_ns, offset_ns, uncertainty_ns] = [(); 4].map(|()| self.time_ns());
            let progress = &mut linked.progress;
            (progress.linked_ns, progress.watermark_ns) = (linked_ns, watermark_ns);
            progress.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns }).filter(|_| self.random.random());
            let lapse = [Lapse::Paused, Lapse::Missing, Lapse::Dropped][self.random.random_range(0..3)];
            let is_declared = self.random.random();
            let period =
                Uncovered { lapse, is_declared, anchor: progress.anchor, ..Uncovered::within(linked_ns, watermark_ns) };
            progress.uncovered.extend(self.random.random::<bool>().then_some(period));
            progress.last = self.random.random();
            progress.addresses.push([10, 0, 0, self.random.random_range(1..=4)].into());
        }
        (now_ns, linked)
    }
}

fn assert_well_formed(trace: &Trace) {
    assert!(trace.caused_by.is_none_or(|cause| trace.spans.iter().all(|placed| placed.span.id != cause.span)));
    for (index, placed) in trace.spans.iter().enumerate() {
        let raw_ns = placed.span.last_ns().abs_diff(placed.span.start_ns);
        assert!(placed.last_ns().abs_diff(placed.start_ns).abs_diff(raw_ns) <= 1000 + raw_ns / 1000);
        assert_eq!(placed.parent.is_none(), index == 0);
        if let Some(parent) = placed.parent.map(|parent| &trace.spans[..index][parent as usize]) {
            assert!(parent.start_ns <= placed.start_ns && placed.last_ns() <= parent.end_ns.unwrap_or(i64::MAX));
        }
    }
}

#[test]
fn every_span_leaves_once_and_unchanged_with_its_fragment() {
    for seed in 0..150 {
        let mut generator = Generator::new(seed);
        let inputs = (0..100).map(|tick| generator.input(START_NS + tick * 150 * MILLISECOND_NS)).collect();
        let mut cluster = Cluster::new(&[2, 1, 3, 1][..1 + seed as usize % 4], seed);
        cluster.message_delay_ns_max = generator.random.random_range(1..300) * MILLISECOND_NS;
        cluster.start(inputs);
        cluster.finish();

        let later_ns = cluster.now_ns + 3600 * SECOND_NS;
        while cluster.now_ns < later_ns {
            cluster.step(100 * SECOND_NS);
        }
        assert!(cluster.members.iter().all(|member| member.assembler.waiting_stubs() == 0), "seed {seed}");

        let mut sealed_by = vec![None; generator.spans.len()];
        for trace in &cluster.sealed {
            assert_well_formed(trace);
            for span in trace.spans.iter().map(|placed| placed.span) {
                assert_eq!(span, generator.spans[span.ordinal as usize], "seed {seed}");
                let step = (trace.sealed_ns, trace.id.assembler());
                assert_eq!(sealed_by[span.ordinal as usize].replace(step), None, "seed {seed}");
            }
        }
        for steps in generator.fragments.into_iter().map(|ordinals| &sealed_by[ordinals]) {
            assert!(steps[0].is_some() && steps.iter().all(|step| *step == steps[0]), "seed {seed}");
        }
    }
}

fn working(me: u16, workers: u16) -> Assembler {
    let mut assembler = Assembler::new(2, 0);
    let join_partitions =
        (0..JOIN_PARTITIONS).map(|join_partition| (join_partition, WorkerId(join_partition as u16 % workers)));
    assembler.take_lease(WorkerId(me));
    assembler.enter_view(View::alone(WorkerId(0)).next((0..workers).map(WorkerId).collect(), join_partitions).into());
    assembler
}

#[test]
fn a_damaged_message_is_refused() {
    let (mut generator, mut sender) = (Generator::new(1), working(0, 2));
    (0..20).for_each(|_| sender.accept(&[&generator.input(START_NS).1]));
    let (_, message) = sender.step(START_NS, START_NS).outgoing.remove(0);
    let mut recipient = working(1, 2);
    assert!(recipient.receive(WorkerId(0), message.clone()).is_ok());
    assert!((0..message.len()).all(|length| recipient.receive(WorkerId(0), message.slice(..length)).is_err()));
    for at in 0..message.len() {
        let mut damaged = message.to_vec();
        damaged[at] ^= 1 << generator.random.random_range(0..8);
        assert!(recipient.receive(WorkerId(0), Bytes::from(damaged)).is_err());
    }
}

#[test]
fn an_idle_worker_sends_nothing() {
    let mut assembler = working(0, 3);
    assert_eq!(assembler.step(START_NS, START_NS).outgoing.len(), 2);
    assert_eq!(assembler.step(START_NS + 1, START_NS).outgoing.len(), 0);
}
