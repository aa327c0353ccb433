//! Seeded scenes in which requests make their own calls or share a worker, a loader, a lock or a buffer.
//!
//! A small scheduler runs each request as a script, on one core or on many, and tells the rules what a probe would.
//! `SCENE_SEEDS=100..400` draws other scenes, and `--no-capture` shows each.

mod bands;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use reqpath_records::Name;

use self::bands::Bands;
use super::*;

const REQUESTS: usize = 4000;
/// The most that the matcher gives to a link of which the agent has no doubt.
const UNDOUBTED: f32 = 0.9998;
const MS: f64 = 1e6;

/// Who makes the calls that a request needs.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Maker {
    /// Its own task, one after another.
    Itself,
    /// A task that it starts for all.
    Helper,
    /// A task that it starts for each, of which so many may call at once.
    Pool(usize),
    /// Up to so many tasks that requests start, which end when the queue is empty.
    Workers(usize),
    /// Whichever request finds the lock free, until nobody waits.
    Lock,
    /// Tasks of the first request to come, which collects calls for so many milliseconds.
    Loader(f64),
    /// A task of its own, after the response.
    LateJob,
    /// The same as a loader, but nobody waits, and the calls go one by one.
    TimedBuffer(f64),
    /// A task of the request that fills it to this size, after the response.
    FullBuffer(usize),
}

#[derive(Clone, Debug)]
struct Scene {
    runtime: Runtime,
    maker: Maker,
    /// Of the requests: those that need calls, and how many.
    share: f64,
    needs: Range<usize>,
    /// It hands them over one by one, and not all at once.
    is_stepwise: bool,
    routes: usize,
    /// Each route calls a method of its own.
    has_methods: bool,
    call_ms: f64,
    /// Before the calls, and after them.
    work_ms: [Range<f64>; 2],
    /// The calls that would be out at once if none had to wait, in the first half and in the second.
    loads: [f64; 2],
    /// Of the only core, in the second half. Zero with cores to spare.
    utilisation: f64,
}

impl Scene {
    /// By a request that needs any, on average.
    fn calls_needed(&self) -> f64 {
        (self.needs.start + self.needs.end - 1) as f64 / 2.0
    }

    /// Nothing tells these from the tasks that send a full buffer, or in a crowd from shared workers.
    fn has_uneven_jobs(&self) -> bool {
        let fewest = if self.share < 1.0 { 0 } else { self.needs.start };
        let is_job = self.maker == Maker::LateJob || (self.maker == Maker::Helper && !self.is_stepwise);
        is_job && self.needs.end > fewest + 2
    }

    fn draw(rng: &mut StdRng, is_shared: bool) -> Self {
        let (call_ms, workers) = (*[1.0, 5.0, 30.0].choose(rng).unwrap(), rng.random_range(1..=6));
        let window_ms = call_ms * rng.random_range(0.3..3.0);
        let shared = [
            Maker::Workers(1),
            Maker::Workers(workers),
            Maker::Lock,
            Maker::Loader(window_ms),
            Maker::TimedBuffer(window_ms),
            Maker::FullBuffer(rng.random_range(2..12)),
        ];
        let own = [Maker::Itself, Maker::Helper, Maker::Pool(rng.random_range(20..60)), Maker::LateJob];
        let maker = *if is_shared { &shared[..] } else { &own }.choose(rng).unwrap();
        let load = match maker {
            Maker::Workers(count) => count as f64 * rng.random_range(0.3..0.9),
            Maker::Lock => rng.random_range(0.3..0.9),
            _ => *[0.3, 1.0, 4.0, 12.0].choose(rng).unwrap(),
        };
        let is_late = matches!(maker, Maker::LateJob | Maker::TimedBuffer(_) | Maker::FullBuffer(_));
        let needs = [1..2, 1..2, 2..3, 1..4, 5..6, 1..21];
        let mut work_ms = || [0.0..0.1, 40.0..42.0, 0.0..20.0].choose(rng).unwrap().clone();
        Scene {
            maker,
            call_ms,
            work_ms: [work_ms(), work_ms()],
            runtime: *[Runtime::Go, Runtime::Unknown].choose(rng).unwrap(),
            share: *[1.0, 1.0, 0.5, 0.2].choose(rng).unwrap(),
            needs: needs[..if is_late { 4 } else { 6 }].choose(rng).unwrap().clone(),
            is_stepwise: rng.random(),
            routes: *[1, 3, 6].choose(rng).unwrap(),
            has_methods: rng.random(),
            loads: [load * *[1.0, 1.0, 0.1].choose(rng).unwrap(), load],
            utilisation: if rng.random_bool(0.25) { rng.random_range(0.3..0.95) } else { 0.0 },
        }
    }
}

#[derive(Clone, Copy)]
enum Step {
    Read,
    Sleep(f64),
    /// For this request.
    Call(usize),
    Reply(usize),
    /// Has so many calls made.
    Ask(usize),
    /// Until none is left to make for it.
    Wait,
    /// Takes the next call from the queue, or ends that work.
    Drain,
    Dispatch,
    Respond,
}

struct Task {
    /// The request that it stems from, and the thread that runs it.
    request: usize,
    thread: u32,
    is_helper: bool,
    steps: VecDeque<Step>,
    call: SpanId,
}

#[derive(Default)]
struct Request {
    route: usize,
    task: usize,
    left: usize,
    is_waiting: bool,
}

struct World<'a> {
    scene: &'a Scene,
    rng: StdRng,
    parents: Parents,
    now_ns: i64,
    core_free_ns: i64,
    ready: BinaryHeap<Reverse<(i64, usize)>>,
    tasks: Vec<Task>,
    requests: Vec<Request>,
    /// The requests for which calls wait, the workers that are at them, and the tasks that wait for a pool.
    queue: VecDeque<usize>,
    busy: usize,
    pooled: VecDeque<usize>,
    /// By call: its request.
    truth: BTreeMap<SpanId, usize>,
    links: BTreeMap<SpanId, Link>,
}

impl World<'_> {
    fn run(scene: &Scene, rng: StdRng) -> World<'_> {
        let (parents, ready, tasks, requests, queue, pooled, truth, links) = Default::default();
        let mut world = World {
            scene,
            rng,
            parents,
            now_ns: 0,
            core_free_ns: 0,
            ready,
            tasks,
            requests,
            queue,
            busy: 0,
            pooled,
            truth,
            links,
        };
        let calls_each = scene.share * scene.calls_needed();
        // A request takes about four steps, and each of its calls as many.
        let step_ms = scene.utilisation * calls_each * scene.call_ms / scene.loads[1] / (4.0 + 4.0 * calls_each);
        for request in 0..REQUESTS {
            let interval_ms = calls_each * scene.call_ms / scene.loads[2 * request / REQUESTS];
            world.now_ns += 1 - (MS * interval_ms * world.rng.random::<f64>().ln()) as i64;
            let steps = world.script();
            let route = world.rng.random_range(0..scene.routes);
            world.requests.push(Request { route, task: world.tasks.len(), ..Request::default() });
            world.start(request, false, steps);
        }
        while let Some(Reverse((at_ns, task))) = world.ready.pop() {
            world.now_ns = at_ns.max(world.core_free_ns);
            world.core_free_ns = world.now_ns + 1 + (MS * step_ms * world.rng.random_range(0.0..2.0)) as i64;
            world.step(task);
        }
        world
    }

    fn script(&mut self) -> Vec<Step> {
        let Scene { share, ref needs, ref work_ms, is_stepwise, maker, .. } = *self.scene;
        let needed = if self.rng.random_bool(share) { self.rng.random_range(needs.clone()) } else { 0 };
        let [before, after] = work_ms.clone().map(|range| Step::Sleep(self.rng.random_range(range)));
        let mut steps = vec![Step::Read, before];
        if matches!(maker, Maker::LateJob | Maker::TimedBuffer(_) | Maker::FullBuffer(_)) {
            steps.extend([after].into_iter().chain((needed > 0).then_some(Step::Ask(needed))));
        } else {
            let (times, each) = if is_stepwise { (needed, 1) } else { (needed.min(1), needed) };
            steps.extend([Step::Ask(each), Step::Wait].repeat(times).into_iter().chain([after]));
        }
        steps.push(Step::Respond);
        steps
    }

    fn start(&mut self, request: usize, is_helper: bool, steps: Vec<Step>) -> usize {
        let thread = 2 + self.tasks.len() as u32;
        self.tasks.push(Task { request, thread, is_helper, steps: steps.into(), call: SpanId(0) });
        self.wake(self.tasks.len() - 1, 0.0);
        self.tasks.len() - 1
    }

    fn spawn(&mut self, parent: usize, steps: Vec<Step>) {
        let task = self.start(self.tasks[parent].request, true, steps);
        let event = self.event(parent, Action::Spawn);
        self.tell(Event { parent: event.task, task: 1 + task as u64, ..event }, Act::Other, None);
    }

    fn wake(&mut self, task: usize, after_ms: f64) {
        self.ready.push(Reverse((self.now_ns + (MS * after_ms) as i64, task)));
    }

    fn event(&self, task: usize, action: Action) -> Event {
        let (Task { thread, is_helper, .. }, runtime) = (&self.tasks[task], self.scene.runtime);
        let task = if *is_helper || runtime == Runtime::Go { 1 + task as u64 } else { 0 };
        Event { pid: 1, thread: *thread, task, runtime, action, time_ns: self.now_ns, ..Event::default() }
    }

    fn tell(&mut self, event: Event, act: Act, span: Option<(SpanId, &str)>) {
        let message = span.map(|(id, method)| Message::named(id, Name::new(method)).passed_by(&event));
        self.parents
            .handle(&event, act, message.as_slice(), &mut |span, link| _ = self.links.entry(span).or_insert(link));
    }

    fn route(&self, request: usize) -> &'static str {
        ["/a", "/b", "/c", "/d", "/e", "/f"][self.requests[request].route]
    }

    fn method(&self, owner: usize) -> &'static str {
        if self.scene.has_methods { self.route(owner) } else { "query" }
    }

    fn step(&mut self, task: usize) {
        let Some(step) = self.tasks[task].steps.pop_front() else { return };
        let (request, mut pause_ms) = (self.tasks[task].request, 0.01);
        let own = Some((SpanId(request as u64), self.route(request)));
        match step {
            Step::Read => self.tell(self.event(task, Action::Read), Act::TakeRequests, own),
            Step::Respond => self.tell(self.event(task, Action::Write), Act::Respond, own),
            Step::Sleep(ms) => pause_ms = ms,
            Step::Call(_) if matches!(self.scene.maker, Maker::Pool(size) if self.busy >= size) => {
                self.tasks[task].steps.push_front(step);
                return self.pooled.push_back(task);
            }
            Step::Call(owner) => {
                let call = SpanId((REQUESTS + self.truth.len()) as u64);
                self.truth.insert(call, owner);
                self.busy += usize::from(matches!(self.scene.maker, Maker::Pool(_)));
                self.tell(self.event(task, Action::Write), Act::Call, Some((call, self.method(owner))));
                self.tasks[task].call = call;
                self.tasks[task].steps.push_front(Step::Reply(owner));
                pause_ms = self.scene.call_ms * self.rng.random_range(0.6..1.4);
            }
            Step::Reply(owner) => self.reply(task, owner),
            Step::Ask(calls) => self.ask(task, calls),
            Step::Wait if self.requests[request].left > 0 => return self.requests[request].is_waiting = true,
            Step::Wait => {}
            Step::Drain => match self.queue.pop_front() {
                Some(owner) => {
                    [step, Step::Call(owner)].into_iter().for_each(|it| self.tasks[task].steps.push_front(it))
                }
                None => self.busy -= 1,
            },
            Step::Dispatch => {
                let mut owners = Vec::from(std::mem::take(&mut self.queue));
                if matches!(self.scene.maker, Maker::Loader(_)) {
                    owners.shuffle(&mut self.rng);
                    owners.into_iter().for_each(|owner| self.spawn(task, vec![Step::Call(owner)]));
                } else {
                    self.tasks[task].steps.extend(owners.into_iter().map(Step::Call));
                }
            }
        }
        self.wake(task, pause_ms);
    }

    fn reply(&mut self, task: usize, owner: usize) {
        let reply = Some((self.tasks[task].call, self.method(owner)));
        self.tell(self.event(task, Action::Read), Act::TakeReplies { are_whole: true }, reply);
        if matches!(self.scene.maker, Maker::Pool(_)) {
            self.busy -= 1;
            self.pooled.pop_front().into_iter().for_each(|next| self.wake(next, 0.0));
        }
        let it = &mut self.requests[owner];
        it.left -= 1;
        if it.left == 0 && std::mem::take(&mut it.is_waiting) {
            self.wake(self.requests[owner].task, 0.01);
        }
    }

    fn ask(&mut self, task: usize, calls: usize) {
        let (request, is_first) = (self.tasks[task].request, self.queue.is_empty());
        let own = vec![Step::Call(request); calls];
        self.requests[request].left += calls;
        if !matches!(self.scene.maker, Maker::Itself | Maker::Helper | Maker::Pool(_) | Maker::LateJob) {
            self.queue.extend([request].repeat(calls));
        }
        match self.scene.maker {
            Maker::Itself => own.into_iter().for_each(|call| self.tasks[task].steps.push_front(call)),
            Maker::Helper => self.spawn(task, own),
            Maker::Pool(_) => own.into_iter().for_each(|call| self.spawn(task, vec![call])),
            Maker::LateJob => self.spawn(task, [vec![Step::Sleep(2.0)], own].concat()),
            Maker::Workers(count) if self.busy < count => {
                self.busy += 1;
                self.spawn(task, vec![Step::Drain]);
            }
            Maker::Lock if self.busy == 0 => {
                self.busy += 1;
                self.tasks[task].steps.push_front(Step::Drain);
            }
            Maker::Loader(ms) | Maker::TimedBuffer(ms) if is_first => {
                self.spawn(task, vec![Step::Sleep(ms), Step::Dispatch])
            }
            Maker::FullBuffer(size) if self.queue.len() >= size => {
                let calls = self.queue.drain(..).map(Step::Call);
                let steps = [Step::Sleep(2.0)].into_iter().chain(calls).collect();
                self.spawn(task, steps);
            }
            _ => {}
        }
    }

    fn rating(&self, span: SpanId) -> f32 {
        self.links.get(&span).and_then(|it| it.chance).map_or(UNDOUBTED, Chance::probability)
    }

    fn parent(&self, call: SpanId) -> Option<usize> {
        self.links.get(&call).map(|it| it.first.0 as usize).filter(|&first| first < REQUESTS)
    }

    /// Of the requests from this one on.
    fn score(&self, first: usize) -> Score {
        let mut score = Score::default();
        // Each one's rating, which no link's is under, and whether it has just its own calls.
        let mut requests = Vec::from_iter((0..REQUESTS).map(|it| (self.rating(SpanId(it as u64)), true)));
        for (&call, &owner) in &self.truth {
            let (parent, rating) = (self.parent(call), self.rating(call));
            let is_late = self.links.get(&call).is_some_and(|it| it.kin.is_some());
            if owner >= first {
                score.calls += 1;
                score.right += usize::from(parent == Some(owner));
                parent.into_iter().for_each(|it| score.links.add(rating, it == owner));
            }
            // The matcher itself doubts the requests that may lack a call with no parent, or a late one.
            if let Some(parent) = parent.filter(|_| !is_late) {
                requests[parent].0 = requests[parent].0.min(rating);
                [parent, owner].into_iter().for_each(|request| requests[request].1 &= parent == owner);
            }
        }
        requests.into_iter().skip(first).for_each(|(rating, is_exact)| score.requests.add(rating, is_exact));
        score
    }
}

#[derive(Debug, Default)]
struct Score {
    calls: usize,
    right: usize,
    links: Bands,
    requests: Bands,
}

fn seeds() -> Range<u64> {
    let seeds = std::env::var("SCENE_SEEDS").unwrap_or("0..120".into());
    let (from, until) = seeds.split_once("..").expect("a range");
    from.parse().unwrap()..until.parse().unwrap()
}

fn scores(seeds: impl IntoIterator<Item = u64>, is_shared: bool, first_request: usize) -> Vec<(Scene, Score)> {
    let score = |seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let scene = Scene::draw(&mut rng, is_shared);
        let score = World::run(&scene, rng).score(first_request);
        println!("{seed}: {score:?} in {scene:.2?}");
        (scene, score)
    };
    seeds.into_iter().map(score).collect()
}

/// Two requests that trade calls make two errors at once, and a request's calls go astray together.
fn is_over_rated((scene, score): &(Scene, Score)) -> bool {
    score.links.is_over_rated(2.0 * scene.calls_needed()) || score.requests.is_over_rated(2.0)
}

#[test]
fn a_loaders_requests_are_not_over_rated_as_a_crowd_gathers_or_leaves() {
    assert!(!scores([10320, 11843, 103887], true, 0).iter().any(is_over_rated));
}

#[test]
fn workers_and_buffers_that_pass_the_tests_by_luck_are_not_over_rated() {
    assert!(
        !scores([100662, 101276, 101349, 102959, 103068, 105222, 105536, 202371], true, 0).iter().any(is_over_rated)
    );
}

#[test]
fn no_band_is_over_rated_where_requests_call_for_each_other() {
    let scores = scores(seeds(), true, 0);
    let sum = |of: fn(&Score) -> usize| scores.iter().map(|(_, it)| of(it)).sum::<usize>();
    assert!(20 * sum(|it| it.links.wrong()) < sum(|it| it.links.sure()));
    assert!(50 * sum(|it| it.requests.wrong()) < sum(|it| it.requests.sure()));
    let faults = Vec::from_iter(scores.into_iter().filter(is_over_rated));
    assert!(faults.is_empty(), "{faults:#.2?}");
}

#[test]
fn requests_keep_their_own_calls_and_come_to_be_sure_of_them() {
    let scores = scores(seeds(), false, 3 * REQUESTS / 4);
    let mean = |shares: Vec<f32>| shares.iter().sum::<f32>() / shares.len() as f32;
    let right = mean(scores.iter().map(|(_, it)| it.right as f32 / it.calls as f32).collect());
    let provable = scores.iter().filter(|(scene, _)| !scene.has_uneven_jobs());
    let sure = mean(provable.map(|(_, it)| it.links.sure() as f32 / it.calls as f32).collect());
    assert!(right > 0.999 && sure > 0.9, "{right} of the calls are right, and {sure} sure");
}
