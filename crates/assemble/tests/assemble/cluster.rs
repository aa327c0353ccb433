//! Several assemblers in one thread, with delayed messages and horizons that lag unevenly.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cpu_time::ProcessTime;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_assemble::Assembler;
use reqpath_records::{Linked, MILLISECOND_NS, SECOND_NS, Trace};

const STEP_NS: i64 = 20 * MILLISECOND_NS;

/// A linker's output, with the time at which its batch was shipped.
pub type Input = (i64, Linked);

pub struct Cluster {
    pub members: Vec<Member>,
    pub now_ns: i64,
    pub message_delay_ns_max: i64,
    pub sealed: Vec<Trace>,
    pub cpu: Duration,
    pub message_bytes: usize,
    /// By sender and recipient, each with its time of arrival.
    links: BTreeMap<(usize, usize), VecDeque<(i64, Bytes)>>,
    random: SmallRng,
}

pub struct Member {
    pub assembler: Assembler,
    /// How long a batch takes from its agent to this assembler.
    pub lag_ns: i64,
    horizon_ns: i64,
    inputs: VecDeque<Input>,
}

impl Cluster {
    /// One member for each entry of `shards`.
    pub fn new(shards: &[usize], seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let member = |(tag, &shards)| Member {
            assembler: Assembler::new(shards, tag),
            lag_ns: random.random_range(300..800) * MILLISECOND_NS,
            horizon_ns: i64::MIN,
            inputs: VecDeque::new(),
        };
        let members = (0..).zip(shards).map(member).collect();
        let (sealed, cpu, message_bytes, links) = Default::default();
        let message_delay_ns_max = 2 * MILLISECOND_NS;
        Cluster { members, now_ns: i64::MIN, message_delay_ns_max, sealed, cpu, message_bytes, links, random }
    }

    /// Starts a view in which `inputs`, in order of time, are spread over the members by host.
    pub fn enter_view(&mut self, inputs: Vec<Input>) {
        let count = self.members.len();
        self.links.clear();
        self.now_ns = self.now_ns.max(inputs.first().map_or(0, |input| input.0));
        for (me, member) in self.members.iter_mut().enumerate() {
            member.assembler.enter_view(me, count);
            member.inputs.clear();
        }
        for input in inputs {
            self.members[input.1.progress.host.stable_hash() as usize % count].inputs.push_back(input);
        }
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
            let is_quiet = self.members.iter().all(|member| member.assembler.held_spans() == 0);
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
        for (me, member) in self.members.iter_mut().enumerate() {
            member.horizon_ns = member.horizon_ns.max(now_ns - member.lag_ns);
            let due = member.inputs.partition_point(|input| input.0 <= member.horizon_ns);
            let inputs: Vec<Input> = member.inputs.drain(..due).collect();
            let began = ProcessTime::now();
            for (&(from, _), link) in self.links.iter_mut().filter(|((_, to), _)| *to == me) {
                while let Some((_, message)) = link.pop_front_if(|(arrives_ns, _)| *arrives_ns <= now_ns) {
                    member.assembler.receive(from, message).unwrap();
                }
            }
            member.assembler.accept(&inputs.iter().map(|input| &input.1).collect::<Vec<_>>());
            let step = member.assembler.step(now_ns, member.horizon_ns);
            self.cpu += began.elapsed();
            for (to, message) in step.outgoing {
                self.message_bytes += message.len();
                let arrives_ns = now_ns + self.random.random_range(1..=self.message_delay_ns_max);
                self.links.entry((me, to)).or_default().push_back((arrives_ns, message));
            }
            // Copied, so that the assembler reuses its memory as it does when a store consumes its traces.
            for trace in &step.sealed {
                self.sealed.push(trace.clone());
                self.sealed.last_mut().unwrap().publish(now_ns + 700 * MILLISECOND_NS);
            }
        }
    }
}
