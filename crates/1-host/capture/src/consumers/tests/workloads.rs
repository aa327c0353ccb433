//! Consumers with random times, whose calls are scored against the messages that they were made for.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::Endpoint;

use super::*;

const SECONDS: f64 = 30.0;
const MESSAGES_MIN: u64 = 300;

/// Times are means, in milliseconds. A call takes 3 to 13.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub per_second: f64,
    /// The first so many come at a tenth of that rate.
    pub early: u64,
    /// Or all at once.
    pub backlog: u64,
    /// The agent misses what began before this.
    pub seen_from_ms: i64,
    /// How many messages it works on at once, and whether each has a thread.
    pub workers: usize,
    pub has_threads: bool,
    /// Each has a connection, and may write to it at the same moment as another.
    pub has_cores: bool,
    pub methods: &'static [&'static str],
    pub named: Option<usize>,
    pub skips: f64,
    /// Before a message's first call, and before each other.
    pub lead_ms: f64,
    pub gap_ms: f64,
    /// It is stopped for this long, every 8 s.
    pub pause_ms: i64,
    pub acknowledges: bool,
}

pub const SERIAL: Workload = Workload {
    per_second: 30.0,
    early: 0,
    backlog: 0,
    seen_from_ms: 0,
    workers: 1,
    has_threads: false,
    has_cores: false,
    methods: &["GET /items", "GET /prices"],
    named: None,
    skips: 0.0,
    lead_ms: 0.5,
    gap_ms: 0.3,
    pause_ms: 0,
    acknowledges: false,
};
pub const EVENT_LOOP: Workload = Workload { per_second: 80.0, workers: 6, ..SERIAL };
pub const POOL: Workload = Workload { has_threads: true, ..EVENT_LOOP };

/// Shares of all calls.
#[derive(Debug)]
pub struct Score {
    pub right: f64,
    pub sure: f64,
    /// Of the calls that were made with a single message in hand, once the agent has seen 30.
    pub sure_of_singles: f64,
    /// Of those that hold their message's value.
    pub sure_of_named: f64,
    pub surely_wrong: f64,
    /// From 0.9, 0.97 and 0.995 up: how many links are wrong, and how many their chances admit.
    pub bands: [[f64; 2]; 3],
}

impl Score {
    pub fn of(script: &Script) -> Self {
        let spans = script.play(script.0.iter().map(Span::last_ns).max().unwrap() / MS + 2000);
        let calls = Vec::from_iter(spans.iter().filter(|span| span.kind == Kind::Client));
        let share =
            |is_so: &dyn Fn(&Span) -> bool| calls.iter().filter(|it| is_so(it)).count() as f64 / calls.len() as f64;
        let is_right = |call: &Span| call.facts.observed == Some(SpanId(call.req_bytes.into()));
        let is_sure = |call: &Span| call.facts.observed_by == Some(Rule::Message);
        let singles = script.single_calls();
        let is_single = |call: &Span| call.req_bytes > 30 && singles.contains(&call.id);
        let sure_among =
            |is_so: &dyn Fn(&Span) -> bool| share(&|it| is_so(it) && is_sure(it)) / share(is_so).max(f64::MIN_POSITIVE);
        let chance = |call: &Span| call.facts.observed_chance.map_or(0.998, |it| f64::from(it.percent()) / 100.0);
        let band = |least: f64| {
            let within = || calls.iter().filter(|call| is_sure(call) && chance(call) >= least);
            [within().filter(|call| !is_right(call)).count() as f64, within().map(|call| 1.0 - chance(call)).sum()]
        };
        Score {
            bands: [0.9, 0.97, 0.995].map(band),
            sure_of_singles: sure_among(&is_single),
            sure_of_named: sure_among(&|it| it.shares.is_some()),
            right: share(&is_right),
            sure: share(&is_sure),
            surely_wrong: share(&|it| is_sure(it) && !is_right(it)),
        }
    }
}

impl Score {
    /// The calls of a message go wrong together, so chance allows more than for single ones.
    #[track_caller]
    pub fn assert_not_overrated(&self, calls_per_message: f64, case: &str) {
        for [wrong, admitted] in self.bands {
            let limit = admitted + 4.0 * (calls_per_message * admitted).sqrt() + calls_per_message;
            assert!(wrong <= limit, "sure links are wrong in {case}: {self:?}");
        }
    }
}

impl Script {
    /// Those of single messages, until another waits or shares their thread.
    fn single_calls(&self) -> HashSet<SpanId> {
        let (singles, mut works) = (self.single_messages(), BTreeMap::<u64, Vec<&Span>>::new());
        let calls = self.0.iter().filter(|it| it.kind == Kind::Client);
        calls.for_each(|call| works.entry(call.req_bytes.into()).or_default().push(call));
        let messages = Vec::from_iter(self.0.iter().filter(|it| is_message(it)));
        let has_company = |number: u64, call: &Span| {
            let newest = messages[..messages.partition_point(|it| it.start_ns <= call.start_ns)].last();
            let is_waiting = |it: &&&Span| works.get(&it.id.0).is_none_or(|calls| calls[0].start_ns > call.start_ns);
            let is_under_way = |calls: &[&Span]| {
                let (first, last) = (calls[0], calls[calls.len() - 1]);
                first.thread == call.thread && first.start_ns < call.start_ns && call.start_ns < last.start_ns
            };
            let mut others = works.range(number.saturating_sub(100)..number + 100).filter(|it| *it.0 != number);
            newest.filter(|it| it.id.0 > number).filter(is_waiting).is_some() || others.any(|it| is_under_way(it.1))
        };
        let single_works = works.iter().filter(|(number, _)| singles.contains(number));
        let calls =
            single_works.flat_map(|(&number, calls)| calls.iter().take_while(move |it| !has_company(number, it)));
        calls.map(|call| call.id).collect()
    }

    /// A message waits from its delivery to its first call, or with none until the next message's.
    fn single_messages(&self) -> HashSet<u64> {
        let mut opened_ns = HashMap::default();
        self.0.iter().filter(|it| it.kind == Kind::Client).for_each(|call| {
            opened_ns
                .entry(u64::from(call.req_bytes))
                .and_modify(|it| *it = call.start_ns.min(*it))
                .or_insert(call.start_ns);
        });
        let messages = Vec::from_iter(self.0.iter().filter(|it| is_message(it)));
        let mut waited_until_ns = i64::MIN;
        let is_single = |(index, message): &(usize, &&Span)| {
            let next_ns = messages.get(index + 1).map_or(i64::MAX, |next| next.start_ns);
            let busy_ns = || {
                self.0
                    .iter()
                    .filter(|it| it.kind == Kind::Client && u64::from(it.req_bytes) < message.id.0)
                    .map(Span::last_ns)
                    .max()
            };
            let opened_ns = opened_ns.get(&message.id.0).copied().or_else(busy_ns).unwrap_or(0).max(message.start_ns);
            let before_ns = waited_until_ns;
            waited_until_ns = before_ns.max(opened_ns);
            before_ns < message.start_ns && opened_ns < next_ns
        };
        messages.iter().enumerate().filter(is_single).map(|(_, message)| message.id.0).collect()
    }
}

impl Workload {
    /// Each call has its message's number as its size.
    fn script(&self, seed: u64) -> Script {
        let (mut script, mut random) = (Script::default(), SmallRng::seed_from_u64(seed));
        let (mut free_ns, mut ready_ns) = (vec![0; self.workers], 0);
        let resumed = |at_ns: i64| at_ns + (self.pause_ms * MS - (at_ns + 4000 * MS) % (8000 * MS)).max(0);
        for number in 1..=MESSAGES_MIN.max((self.per_second * SECONDS) as u64) {
            let per_second = self.per_second / if number <= self.early { 10.0 } else { 1.0 };
            ready_ns += (-random.random::<f64>().ln() * 1e9 / per_second) as i64 * i64::from(number > self.backlog);
            let worker = (0..self.workers).min_by_key(|worker| free_ns[*worker]).unwrap();
            let mut at_ns = ready_ns.max(free_ns[worker]) + TURN_NS;
            let methods = if random.random_bool(self.skips) { &[] } else { self.methods };
            for (index, method) in methods.iter().enumerate() {
                let think_ms = if index == 0 { self.lead_ms } else { self.gap_ms };
                let call = script.add(1_000_000 + script.0.len() as u64, Kind::Client, method, [0; 2]);
                call.start_ns = resumed(at_ns + (think_ms * random.random_range(0.5e6..1.5e6)) as i64);
                at_ns = call.start_ns + random.random_range(3 * MS..13 * MS);
                (call.end_ns, call.req_bytes) = (Some(at_ns), number as _);
                call.thread = if self.has_threads { worker as u32 } else { 0 };
                call.local = Endpoint::new([10, 0, 0, 1].into(), if self.has_cores { worker as u16 } else { 0 });
                call.shares = (self.named == Some(index)).then_some(SpanId(number));
            }
            free_ns[worker] = at_ns;
            script.deliver(number, [0, self.acknowledges.into()]);
            let message = script.0.last_mut().unwrap();
            (message.start_ns, message.end_ns) = (ready_ns, Some(if self.acknowledges { at_ns } else { ready_ns }));
        }
        script.0.retain(|span| span.start_ns >= self.seen_from_ms * MS);
        script
    }

    pub fn score(&self, seed: u64) -> Score {
        Score::of(&self.script(seed))
    }

    #[track_caller]
    fn check(&self, right_min: f64, sure_min: f64) {
        for score in (1..=3).map(|seed| self.score(seed)) {
            assert!(score.surely_wrong <= 0.03, "sure links are wrong: {score:?}");
            assert!(score.right >= right_min && score.sure_of_singles >= sure_min, "{score:?}");
            assert!(self.named.is_none() || score.sure_of_named == 1.0, "shared values leave too few sure: {score:?}");
        }
    }
}

#[test]
fn a_pause_shifts_no_calls() {
    Workload { pause_ms: 600, ..SERIAL }.check(0.99, 0.99);
    Workload { pause_ms: 600, ..POOL }.check(0.9, 0.85);
}

#[test]
fn messages_that_get_no_call_shift_none_for_long_and_none_surely() {
    for workload in [SERIAL, EVENT_LOOP, POOL] {
        [0.02, 0.3, 0.9].into_iter().for_each(|skips| Workload { skips, ..workload }.check(0.9, 0.75));
    }
}

#[test]
fn an_event_loops_later_calls_follow_their_own_replies() {
    [None, Some(0), Some(1)].into_iter().for_each(|named| Workload { named, ..EVENT_LOOP }.check(0.95, 0.95));
}

#[test]
fn a_consumer_that_is_slow_to_begin_or_never_catches_up_stays_right() {
    Workload { lead_ms: 15.0, ..SERIAL }.check(0.98, 0.98);
    Workload { per_second: 80.0, early: 200, ..SERIAL }.check(0.98, 0.98);
}

#[test]
fn an_order_that_no_idle_moment_has_tested_is_not_sure() {
    Workload { per_second: 120.0, skips: 0.3, ..SERIAL }.check(0.0, 0.0);
}

#[test]
fn messages_that_may_overtake_each_other_before_their_first_calls_are_not_sure() {
    Workload { lead_ms: 15.0, ..POOL }.check(0.6, 0.0);
}

#[test]
fn a_message_that_is_acknowledged_with_no_call_takes_none_of_those_that_await_theirs() {
    Workload { acknowledges: true, skips: 0.3, ..SERIAL }.check(0.0, 0.0);
}

#[test]
fn an_event_loop_that_always_pauses_for_long_keeps_its_messages_apart() {
    Workload { gap_ms: 600.0, per_second: 6.0, ..EVENT_LOOP }.check(0.48, 0.42);
}

#[test]
fn so_does_a_busier_one_that_pauses_for_seconds_after_naming_its_message() {
    let workload = Workload { gap_ms: 2000.0, per_second: 15.0, workers: 100, named: Some(0), ..EVENT_LOOP };
    assert!((4..=6).all(|seed| workload.score(seed).surely_wrong < 0.015));
    let messages = Vec::from_iter(workload.script(4).play(40_000).into_iter().filter(is_message));
    let sure = messages.iter().filter(|message| message.facts.observed_by.is_none()).count();
    assert!(sure < messages.len() / 10, "{sure} of {} are sure without their later calls", messages.len());
}

#[test]
fn threads_that_overtake_each_other_are_sure_only_where_they_could_not() {
    let score = Workload { lead_ms: 3.0, ..POOL }.score(1);
    assert!(score.surely_wrong == 0.0 && score.right >= 0.91 && score.sure_of_singles >= 0.95, "{score:?}");
}

#[test]
fn a_busy_pool_that_no_probe_names_is_sure_only_of_single_messages() {
    for has_cores in [true, false] {
        let pool = Workload { has_cores, lead_ms: 3.0, per_second: 250.0, ..EVENT_LOOP };
        assert!(pool.score(1).surely_wrong <= 0.002);
        pool.check(0.75, 0.9);
    }
}

fn assert_drawn_not_overrated(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        let random = &mut SmallRng::seed_from_u64(seed);
        let workers = [1, 1, 3, 6][random.random_range(0..4)];
        let methods = &["GET /items", "GET /prices", "GET /stock"][..random.random_range(1..=3)];
        let (lead_ms, gap_ms) = (random.random_range(0.1..6.0), random.random_range(0.1..1.0));
        let capacity = 1000.0 * workers as f64 / (lead_ms + 8.5 * methods.len() as f64);
        let workload = Workload {
            per_second: (capacity * random.random_range(0.1..1.1)).min(150.0),
            backlog: [0, 0, 100][random.random_range(0..3)],
            has_threads: random.random(),
            has_cores: random.random(),
            named: Some(random.random_range(0..8)).filter(|index| *index < methods.len()),
            skips: [0.0, 0.0, 0.02, 0.3][random.random_range(0..4)],
            pause_ms: [0, 0, 600][random.random_range(0..3)],
            workers,
            methods,
            lead_ms,
            gap_ms,
            ..SERIAL
        };
        let score = workload.score(seed);
        println!("{seed}: {score:.4?}");
        score.assert_not_overrated(methods.len() as f64, &format!("seed {seed}, {workload:?}"));
    }
}

/// `FIRST_SEED` draws others, and `--no-capture` shows each.
#[test]
fn drawn_consumers_are_overrated_in_no_band() {
    let first = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    assert_drawn_not_overrated(first..first + 60);
}

#[test]
fn an_event_loop_that_is_named_at_its_last_call_is_not_overrated() {
    assert_drawn_not_overrated([316, 439, 491, 1363]);
}

#[test]
fn a_call_that_may_open_a_message_leaves_those_after_it_unsure() {
    assert_drawn_not_overrated([4774]);
}

#[test]
fn an_order_that_values_show_to_be_ahead_is_not_sure() {
    assert_drawn_not_overrated([8556]);
}

/// Each message's first call follows the last one of the message before as steadily as if it were that one's own.
#[test]
fn a_consumer_that_is_never_idle_and_named_at_its_last_call_is_not_surely_shifted() {
    assert_drawn_not_overrated([8813, 10390]);
}

#[test]
fn a_consumer_that_skips_messages_near_its_capacity_is_never_surely_shifted() {
    assert_drawn_not_overrated([503, 541, 847]);
}

#[test]
fn a_consumer_that_is_behind_with_messages_from_before_the_agent_is_not_sure_until_it_has_caught_up() {
    for (workload, capacity) in [(SERIAL, 59.0), (EVENT_LOOP, 357.0)] {
        let behind = Workload { backlog: 300, seen_from_ms: 100, ..workload };
        for (seed, skips) in (1..=6).zip([0.0, 0.3].into_iter().cycle()) {
            let score = Workload { per_second: 1.1 * capacity / (1.0 - skips), skips, ..behind }.score(seed);
            assert!(score.surely_wrong < 0.005, "{score:?}");
        }
        Workload { per_second: 0.5 * capacity, backlog: 100, ..behind }.check(0.6, 0.6);
    }
}

#[test]
fn a_busy_event_loop_that_is_never_idle_is_sure_because_it_keeps_up() {
    let busy = Workload { per_second: 2000.0, workers: 100, lead_ms: 0.02, methods: &["set"], ..EVENT_LOOP };
    Workload { seen_from_ms: 28_000, ..busy }.check(0.95, 0.95);
}

/// Its calls then come soon after deliveries by chance, so that it seems for a moment to pass over its backlog.
#[test]
fn messages_wait_for_a_consumer_that_slows_to_about_the_pace_of_its_polls() {
    for seed in 0..24 {
        let (mut script, mut random, mut free_ms) = (Script::default(), SmallRng::seed_from_u64(seed), 0);
        let (poll_ms, mut sent_ms) = ([105, 60][seed as usize % 2], 0);
        for number in 1..=600 {
            sent_ms += random.random_range(0..poll_ms * 4 / 5);
            let ready_ms = (sent_ms / poll_ms + 1) * poll_ms;
            script.deliver(number, [ready_ms; 2]);
            let lead_ms = if number > 300 { poll_ms - random.random_range(0..8) } else { 1 };
            script.call("GET /stock", ready_ms.max(free_ms) + lead_ms, None);
            free_ms = ready_ms.max(free_ms) + lead_ms + 4;
        }
        let spans = script.play(free_ms + 2000);
        let unworked = spans.iter().filter(|it| is_message(it) && it.facts.start_lag_us.is_none()).count();
        assert!(unworked < 75, "{unworked} messages end with no work, at seed {seed}");
    }
}
