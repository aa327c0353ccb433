//! Drawn scenes in which a host with kept connections through a NAT or a virtual IP gains an agent, and soon loses it.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use reqpath_records::{
    ClockAnchor, Endpoint, Fragment, HostProgress, Instance, Kind, MILLISECOND_NS, SECOND_NS, Span, Trace, Uncovered,
};

use crate::cluster::{Cluster, Input};
use crate::scenes::{
    START_NS, assemble_inputs, behind_nat, call, host_name, is_complete, lone, request, seeds, shipped,
    through_virtual_ip,
};

/// When host 2's agent starts.
const STARTS_MS: i64 = 14_000;
const AFTER_END_MS: i64 = 12_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Killed,
    Stopped,
    /// It is killed, and back after so many milliseconds.
    Restarted(i64),
}

/// What befalls the workers as the first calls are joined.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    Grows,
    LosesOne,
    /// One is away from before that until after the agent's end.
    OneIsAway,
}

#[derive(Debug)]
struct Scene {
    seed: u64,
    /// Host 1's side of the calls. It calls a virtual IP, or is called through a NAT.
    kind: Kind,
    /// Each connection's far end, in the order of their turns. Host 3 has always had an agent, and host 9 has none.
    far_ends: Vec<u8>,
    every_ms: i64,
    /// Host 2's agent misses the calls of this long, and does not notice.
    misses_ms: i64,
    /// It then reports for this long.
    reports_ms: i64,
    /// Meanwhile it goes on missing the calls of all connections but the first, each for longer than the last.
    is_staggered: bool,
    late_ms: i64,
    end: End,
    workers: usize,
    /// Of their messages, at most.
    delay_ms: i64,
    trouble: Trouble,
}

fn at_ns(ms: i64) -> i64 {
    START_NS + ms * MILLISECOND_NS
}

/// As a live agent does.
fn declare(progress: &mut HostProgress) {
    (progress.is_declared, progress.linked_ns) = (true, progress.watermark_ns - 10 * MILLISECOND_NS);
    progress.anchor = Some(ClockAnchor { offset_ns: 0, uncertainty_ns: MILLISECOND_NS });
}

impl Scene {
    fn draw(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut one_of = |choices: &[i64]| *choices.choose(random).unwrap();
        let [own, monitored, unmonitored] = [[1, 5, 20, 50], [0, 0, 1, 10], [0, 0, 1, 10]].map(|it| one_of(&it));
        let far_ends = [(2, own), (3, monitored), (9, unmonitored)].map(|(host, count)| vec![host; count as usize]);
        Scene {
            seed,
            kind: [Kind::Client, Kind::Server][one_of(&[0, 1]) as usize],
            far_ends: far_ends.concat(),
            every_ms: one_of(&[20, 50]),
            misses_ms: one_of(&[0, 0, 1000, 3000, 9000]),
            reports_ms: one_of(&[250, 1000, 1500, 5000, 10_000]),
            is_staggered: one_of(&[0, 0, 1]) == 1,
            late_ms: one_of(&[0, 0, 1000, 3000]),
            end: [End::Killed, End::Stopped, End::Restarted(one_of(&[2000, 9000]))][one_of(&[0, 1, 2]) as usize],
            workers: one_of(&[1, 3, 6]) as usize,
            delay_ms: one_of(&[2, 2, 300]),
            trouble: [Trouble::None, Trouble::Grows, Trouble::LosesOne, Trouble::OneIsAway]
                [one_of(&[0, 0, 1, 2, 3]) as usize],
        }
    }

    fn ends_ms(&self) -> i64 {
        STARTS_MS + self.misses_ms + self.reports_ms
    }

    fn back_ms(&self) -> Option<i64> {
        if let End::Restarted(away_ms) = self.end { Some(self.ends_ms() + away_ms) } else { None }
    }

    fn connection(&self, number: u32) -> usize {
        number as usize % self.far_ends.len()
    }

    fn is_reported(&self, number: u32) -> bool {
        let from_ms = self.every_ms * i64::from(number);
        let own = self.far_ends.iter().filter(|&&host| host == 2).count() as i64;
        let stagger_ms = i64::from(self.is_staggered) * self.reports_ms * self.connection(number) as i64 / own;
        match self.far_ends[self.connection(number)] {
            2 if self.back_ms().is_some_and(|back_ms| from_ms >= back_ms) => true,
            2 => (STARTS_MS + self.misses_ms + stagger_ms..self.ends_ms()).contains(&from_ms),
            host => host == 3,
        }
    }

    fn sides(&self, number: u32) -> impl Iterator<Item = Fragment> {
        let (host, port) = (self.far_ends[self.connection(number)], 1 + self.connection(number) as u16);
        let from_ms = self.every_ms * i64::from(number);
        let far = |span| Span { instance: Instance::new(host_name(host), "far".into(), "main".into()), ..span };
        let (own, other) = if self.kind == Kind::Client {
            let [client, server] = call(number, 1, host, from_ms, from_ms + 5);
            let (local, peer) = (Endpoint { port, ..client.local }, behind_nat([client, server])[0].peer);
            (lone(Span { local, peer, ..client }), request(far(Span { peer: local, ..server }), &[]))
        } else {
            let [client, server] = behind_nat(call(number, host, 1, from_ms, from_ms + 5));
            let (local, peer) = (Endpoint { port, ..client.local }, Endpoint { port, ..server.peer });
            (request(Span { peer, ..server }, &[]), lone(far(Span { local, ..client })))
        };
        [own].into_iter().chain(self.is_reported(number).then_some(other))
    }

    /// Returns whether the batch is shipped.
    fn edit(&self, progress: &mut HostProgress) -> bool {
        let (cut_ns, ends_ns) = (progress.watermark_ns, at_ns(self.ends_ms()));
        if self.back_ms().map(at_ns) == Some(cut_ns) {
            progress.uncovered.push(Uncovered::declared(ends_ns, cut_ns).as_pause());
        }
        if self.end == End::Stopped && cut_ns == ends_ns {
            (progress.last, progress.linked_ns) = (true, cut_ns);
        }
        (at_ns(STARTS_MS)..=ends_ns).contains(&cut_ns) || self.back_ms().is_some_and(|ms| cut_ns >= at_ns(ms))
    }

    fn inputs(&self) -> Vec<Input> {
        let numbers = 1..((self.ends_ms() + AFTER_END_MS) / self.every_ms) as u32;
        let fragments = numbers.flat_map(|number| self.sides(number)).collect();
        let mut inputs = shipped(fragments, |it| {
            declare(it);
            it.host != host_name(2) || self.edit(it)
        });
        let of_new_agent = inputs.iter_mut().filter(|it| it.1.progress.host == host_name(2));
        of_new_agent.skip(1).for_each(|it| it.0 += self.late_ms * MILLISECOND_NS);
        inputs.sort_by_key(|input| input.0);
        inputs
    }

    fn trouble_ms(&self, first_ms: i64) -> i64 {
        first_ms + if self.trouble == Trouble::OneIsAway { 0 } else { self.late_ms + self.seed as i64 % 30 * 100 }
    }

    fn assemble(&self, first_ms: i64) -> Vec<Trace> {
        let (mut cluster, victim) =
            (Cluster::new(&vec![1; self.workers], self.seed), self.seed as usize % self.workers);
        cluster.message_delay_ns_max = self.delay_ms * MILLISECOND_NS;
        cluster.start(self.inputs());
        cluster.run_until(at_ns(self.trouble_ms(first_ms)));
        match self.trouble {
            Trouble::Grows => cluster.grow(),
            Trouble::LosesOne | Trouble::OneIsAway if self.workers > 1 => _ = cluster.lose(victim, 0, |_| {}),
            _ => {}
        }
        if self.trouble == Trouble::OneIsAway && self.workers > 1 {
            cluster.run_until(at_ns(self.ends_ms() + 6000));
            cluster.bring_back();
        }
        cluster.finish();
        cluster.sealed
    }

    /// Returns how many damaged traces it has judged.
    fn check(&self) -> usize {
        let is_of_new_agent = |number| self.far_ends[self.connection(number)] == 2;
        let before_end = 1..(self.ends_ms() / self.every_ms) as u32;
        let reported = Vec::from_iter(before_end.filter(|&it| is_of_new_agent(it) && self.is_reported(it)));
        // With no join at all, its host is behind an address that it was never met at.
        let Some(first_ms) = reported.first().map(|&it| self.every_ms * i64::from(it)) else { return 0 };
        let news_ms = self.late_ms + 1000 + 3 * self.delay_ms;
        // A new view can make the workers forget a side that passed as outside, before the other comes.
        let may_be_parted = |ms: i64| {
            self.trouble != Trouble::None && (ms + 1..ms + news_ms + 300).contains(&self.trouble_ms(first_ms))
        };
        // A call that it misses proves its connection, and nothing says otherwise until a later call is reported.
        let known_ms = |number| {
            let shown_by = |it: &&u32| !self.is_staggered || self.connection(**it) == self.connection(number);
            let mut starts_ms = reported.iter().filter(shown_by).map(|&it| self.every_ms * i64::from(it));
            let shown_ms = starts_ms.find(|&ms| !may_be_parted(ms));
            if self.misses_ms > 0 || self.is_staggered { Some(shown_ms? + news_ms) } else { Some(STARTS_MS) }
        };
        let mut damaged = 0;
        for trace in self.assemble(first_ms).iter().filter(|trace| trace.spans.len() == 1) {
            let Span { seq: number, start_ns, .. } = trace.root().span;
            if is_of_new_agent(number) && known_ms(number).is_some_and(|ms| start_ns >= at_ns(ms)) {
                assert!(!trace.is_complete(), "the damaged trace of call {number} is complete: {self:?}");
                damaged += 1;
            } else if self.far_ends[self.connection(number)] == 9 && self.is_calm(start_ns) {
                assert!(trace.is_complete(), "call {number} is whole, and has {:?}: {self:?}", trace.reasons);
            }
        }
        damaged
    }

    /// Whether all agents that are known to run vouch for that time, once the address has been learned.
    fn is_calm(&self, time_ns: i64) -> bool {
        let is_back = self.back_ms().is_some_and(|ms| time_ns > at_ns(ms) + SECOND_NS);
        // A new worker has yet to learn it.
        self.trouble != Trouble::Grows
            && ((at_ns(5000)..at_ns(self.ends_ms()) - SECOND_NS).contains(&time_ns) || is_back)
    }
}

#[test]
fn no_drawn_new_agent_behind_a_front_is_lost_unmarked() {
    // In seed 307 the news of an agent's stop outruns that of its only join.
    let damaged: usize = seeds(60).chain([307]).map(|seed| Scene::draw(seed).check()).sum();
    assert!(damaged > 5000, "{damaged}");
}

/// Of host 1's calls to a virtual IP, host 2 gets these on one connection, and `others` on connections of their own. Its
/// agent is killed in second 25. Host 3 is 3 s late, which delays each first proof.
fn assert_missed_after_its_death(missed: &[u32], reported: &[u32], others: &[u32]) {
    let later = 1500..1520;
    let way = |number: u32| match number {
        _ if missed.contains(&number) || later.contains(&number) => (100, None),
        _ if reported.contains(&number) => (100, Some(2)),
        _ if others.contains(&number) => (number as u16, Some(2)),
        _ => (1 + number as u16 % 5, None),
    };
    let mut inputs = shipped(through_virtual_ip(31, way), |it| {
        declare(it);
        it.host != host_name(2) || it.watermark_ns <= at_ns(25_000)
    });
    inputs.iter_mut().filter(|it| it.1.progress.host == host_name(3)).skip(1).for_each(|it| it.0 += 3 * SECOND_NS);
    inputs.sort_by_key(|input| input.0);
    let traces = assemble_inputs(inputs);
    assert!(!later.clone().any(|number| is_complete(&traces, number)), "a damaged trace is complete");
    if reported.is_empty() {
        assert!((1300..1500).all(|number| is_complete(&traces, number)), "proofs from after the join do not hold");
    }
}

#[test]
fn a_hosts_first_join_behind_an_address_takes_back_the_proofs_of_its_other_connections() {
    assert_missed_after_its_death(&[600], &[], &[1000]);
}

#[test]
fn a_proof_that_comes_after_a_join_on_its_connection_is_taken_back() {
    for missed in 1200..1206 {
        assert_missed_after_its_death(&[missed], &[1210], &[500]);
    }
}

#[test]
fn so_is_one_that_was_taken_back_before() {
    for missed in 1000..1006 {
        assert_missed_after_its_death(&[300, missed], &[600], &[]);
    }
}
