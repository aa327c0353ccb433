//! On a machine whose work of low priority never gets a core, heavy queries wait and nothing else does.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use reqpath_platform::{Consumer, Machine, Memory, MemoryBudget, Priority, Shortage, Uptime};
use reqpath_records::SECOND_NS;
use reqpath_traceql::{Steps, parse};
use tokio::runtime::{Builder, Handle};

use super::*;

#[derive(Default)]
struct Conditions {
    /// What each stretch of a task's work seems to take.
    work_ms: AtomicU64,
    /// Zero for none.
    limit_bytes: AtomicU64,
}

impl Conditions {
    fn memory(&self) -> Memory {
        Memory { used_bytes: 0, limit_bytes: self.limit_bytes.load(Relaxed).wrapping_sub(1) }
    }
}

struct Strained {
    machine: Arc<dyn Machine>,
    conditions: Arc<Conditions>,
    computed_ms: AtomicU64,
    low: Handle,
    budget: MemoryBudget,
}

impl Machine for Strained {
    fn wall_ns(&self) -> i64 {
        self.machine.wall_ns()
    }

    fn uptime(&self) -> Option<Uptime> {
        self.machine.uptime()
    }

    fn random(&self) -> u64 {
        self.machine.random()
    }

    fn cores(&self) -> usize {
        1
    }

    fn spawn_compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.machine.spawn_compute(work);
    }

    fn memory(&self) -> Memory {
        self.conditions.memory()
    }

    fn memory_budget(&self) -> MemoryBudget {
        self.budget.clone()
    }

    fn thread_time(&self) -> Duration {
        Duration::from_millis(self.computed_ms.fetch_add(self.conditions.work_ms.load(Relaxed), Relaxed))
    }

    fn query_runtime(&self, priority: Priority) -> Handle {
        if priority == Priority::Low { self.low.clone() } else { Handle::current() }
    }
}

/// Each node has four commits of its own to read.
async fn start(world: reqpath_platform::simulation::World, low: Handle) -> (Cluster, Arc<Conditions>, Vec<Trace>) {
    let (mut cluster, conditions) = (Cluster::start(world, Retention::default()).await, Arc::<Conditions>::default());
    let shared = conditions.clone();
    cluster.around_machine = Some(Box::new(move |machine| {
        let conditions = shared.clone();
        let budget = MemoryBudget::new(move || conditions.memory());
        Arc::new(Strained { machine, conditions: shared.clone(), computed_ms: 0.into(), low: low.clone(), budget })
    }));
    cluster.hosts.iter().for_each(|host| host.process().kill());
    cluster.nodes = futures::future::join_all((0..NODES).map(|index| cluster.boot(index))).await;
    sleep(10 * SECOND).await;
    cluster.padding_bytes = 300 << 10;
    let sealed = seal_many(&mut cluster, 4 * NODES).await;
    (cluster, conditions, sealed)
}

fn last(cluster: &Cluster, seconds: i64) -> RollupQuery {
    let until_ns = cluster.world.now_ns() / (10 * SECOND_NS) * (10 * SECOND_NS) + 10 * SECOND_NS;
    RollupQuery { from_ns: until_ns - seconds * SECOND_NS, until_ns, ..RollupQuery::default() }
}

/// `None` if no whole answer comes.
async fn count(cluster: &Cluster, query: RollupQuery) -> Option<usize> {
    let rollup = cluster.on(0, |node| async move { node.traces.rollup(&query).await }).await?.ok()?;
    rollup.partial.is_none().then(|| rollup.steps[0].traces as usize)
}

async fn search(cluster: &Cluster, text: &str) -> Option<usize> {
    let filter = Filter { query: Some(parse(text, &[]).unwrap().query.spans), ..Filter::default() };
    let search = Search { filter, limit: 2_000, after: None };
    let found = cluster.on(0, |node| async move { node.traces.search(&search).await }).await?.ok()?;
    found.partial.is_none().then_some(found.traces.len())
}

#[test]
fn heavy_queries_that_never_get_a_core_hold_up_no_commit_search_or_view_of_the_present() {
    let never_run = Builder::new_current_thread().build().unwrap();
    let low = never_run.handle().clone();
    run(1, |world| async move {
        let (mut cluster, conditions, mut sealed) = start(world, low).await;
        let (day, metric) = (last(&cluster, 86_400), parse("{} | rate()", &[]).unwrap().query);
        let steps = Steps { from_ns: day.from_ns, until_ns: day.until_ns, step_ns: 3_600 * SECOND_NS };
        let ask_heavily = |number: usize| {
            let (traces, day, metric) = (cluster.nodes[0].traces.clone(), day.clone(), metric.clone());
            cluster.hosts[0].process().spawn(async move {
                match number % 2 {
                    0 => drop(traces.rollup(&day).await),
                    _ => drop(traces.measure(&metric, steps).await),
                }
            })
        };
        let heavy = Vec::from_iter((0..8).map(ask_heavily));
        sealed.extend(seal_many(&mut cluster, NODES).await);
        let (all, id) = (Some(sealed.len()), sealed[0].id);
        assert_eq!(count(&cluster, last(&cluster, 60)).await, all);
        assert_eq!(count(&cluster, RollupQuery { is_urgent: true, ..last(&cluster, 900) }).await, all);
        assert_eq!(search(&cluster, "{ kind = client }").await, all);
        assert!(cluster.on(0, |node| async move { node.traces.trace(id).await }).await.unwrap().unwrap().is_some());
        assert!(heavy.iter().all(|query| !query.is_finished()));

        assert_eq!(count(&cluster, last(&cluster, 900)).await, None);
        conditions.work_ms.store(1_000, Relaxed);
        assert_eq!(search(&cluster, "{ kind = client }").await, None);
        assert_eq!(count(&cluster, last(&cluster, 120)).await, all);
    });
}

#[test]
fn a_search_that_becomes_heavy_finds_the_same() {
    run(1, |world| async move {
        let (cluster, conditions, sealed) = start(world, Handle::current()).await;
        let lowered = || cluster.nodes[0].traces.backend().counters().contains_key("query_lanes_lowered");
        assert_eq!((search(&cluster, "{ kind = client }").await, lowered()), (Some(sealed.len()), false));
        conditions.work_ms.store(1_000, Relaxed);
        assert_eq!((search(&cluster, "{ kind = client }").await, lowered()), (Some(sealed.len()), true));
    });
}

#[test]
fn a_sum_of_more_instances_than_fit_in_memory_is_empty_and_says_so() {
    run(1, |world| async move {
        let (mut cluster, conditions, _) = start(world, Handle::current()).await;
        for commit in 0..NODES {
            let mut traces = Vec::new();
            for pod in 0..20 {
                traces.push(rig::one_call(cluster.world.rng.random(), commit as u16, cluster.world.now_ns()));
                let instance = reqpath_records::Instance::named("host", "shop", &format!("shop-{commit}-{pod}"));
                traces[pod].spans.iter_mut().for_each(|it| it.span.instance = instance);
            }
            assert!(cluster.commit(commit, &traces).await);
        }
        sleep(SECOND).await;
        // The second is too small for the whole, and the third for each node's share too.
        for (members_max, members) in [(101, 101), (100, 0), (10, 0)] {
            conditions.limit_bytes.store((members_max << 14) + 1, Relaxed);
            let query = RollupQuery { about: About::Members, ..last(&cluster, 3_600) };
            let rollup = cluster.on(0, |node| async move { node.traces.rollup(&query).await }).await.unwrap().unwrap();
            assert_eq!((rollup.members.len(), rollup.partial.is_some()), (members, members == 0));
            assert_eq!(rollup.passed_members_max, (members == 0).then_some(members_max as usize));
        }
    });
}

#[test]
fn metrics_and_look_ups_keep_to_the_memory_of_every_node_that_they_reach() {
    run(1, |world| async move {
        let (mut cluster, conditions, _) = start(world, Handle::current()).await;
        let (now_ns, mut ids) = (cluster.world.now_ns(), Vec::new());
        for commit in 0..NODES {
            let traces =
                Vec::from_iter((0..400).map(|_| rig::one_call(cluster.world.rng.random(), commit as u16, now_ns)));
            ids.extend(traces.iter().map(|trace| trace.id));
            assert!(cluster.commit(commit, &traces).await);
        }
        sleep(SECOND).await;
        let steps = Steps { from_ns: now_ns - 9 * SECOND_NS, until_ns: now_ns + SECOND_NS, step_ns: SECOND_NS };
        let measure = async |by: &str| {
            let query = parse(&format!("{{}} | count_over_time() by ({by})"), &[]).unwrap().query;
            let ask = move |node: Arc<rig::Node>| async move { node.traces.measure(&query, steps).await };
            cluster.on(0, ask).await.unwrap().map(|it| assert!(it.tallies.spans() >= 2_000 && it.partial.is_none()))
        };
        let look_up = async |count: usize| {
            let ids = ids[..count].to_vec();
            cluster.on(0, |node| async move { node.traces.traces(&ids).await }).await.unwrap().map(|it| it.len())
        };
        assert_eq!((measure("trace:id").await, look_up(2_000).await), (Ok(()), Ok(2_000)));
        // Each node's share fits in the first, and all of them do not. No share fits in the second.
        for limit_bytes in [4 << 20, 512 << 10] {
            conditions.limit_bytes.store(limit_bytes + 1, Relaxed);
            let refusal = measure("trace:id").await.unwrap_err().to_string();
            assert!(refusal.contains("too many series"), "{refusal}");
            assert!(matches!(look_up(2_000).await, Err(QueryError::Memory(Shortage::TooLarge { .. }))));
            assert_eq!((measure("name").await, look_up(10).await), (Ok(()), Ok(10)));
        }
        conditions.limit_bytes.store((16 << 20) + 1, Relaxed);
        let budgets = Vec::from_iter(cluster.nodes.iter().map(|node| node.traces.memory_budget()));
        let mut others = [(); 2].map(|()| budgets[1].open(Consumer::Readers));
        others.iter_mut().for_each(|other| other.try_grow(7 << 18).unwrap());
        let mut small = budgets[1].open(Consumer::Readers);
        small.try_grow(1 << 19).unwrap();
        assert_eq!(measure("trace:id").await, Err(Shortage::Busy.into()));
        drop((others, small));
        assert_eq!(measure("trace:id").await, Ok(()));
        assert!(budgets.iter().all(|budget| budget.reserved_bytes(Consumer::Readers) == 0));
    });
}
