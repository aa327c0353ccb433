//! Simulated fleets, judged against their truth.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{Fragment, Kind, Linked, MILLISECOND_NS, Parentless, SECOND_NS, Trace};
use reqpath_sim::{Options, TrueTrace, Window};
use rustc_hash::FxHashSet;

use crate::cluster::Cluster;
use crate::oracle::Fleet;

fn one_cell(seed: u64, seconds: f64) -> Options {
    Options { seconds: Some(seconds), scale: 0.02, load: 0.1, ..Options::seeded(seed) }
}

fn assemble(fleet: &Fleet, shards: &[usize], seed: u64) -> Cluster {
    let mut cluster = Cluster::new(shards, seed);
    cluster.start(fleet.inputs.clone());
    cluster.finish();
    assert_eq!(fleet.score(&cluster.sealed).faults, Default::default());
    cluster
}

fn assert_mostly<T>(items: impl IntoIterator<Item = T>, percent: usize, holds: impl Fn(T) -> bool) {
    let results: Vec<bool> = items.into_iter().map(holds).collect();
    let hits = results.iter().filter(|&&hit| hit).count();
    assert!(results.len() >= 50 && 100 * hits >= percent * results.len(), "{hits} of {}", results.len());
}

fn is_prompt((truth, trace): &(&TrueTrace, &Trace)) -> bool {
    trace.sealed_ns.unwrap() - truth.root_end_ns < 3 * SECOND_NS
}

#[test]
fn late_agents_and_skewed_clocks_leave_traces_complete_and_in_time() {
    let fleet = Fleet::simulate("marrowgate", &one_cell(1, 20.0));
    assert!(fleet.hosts.iter().any(|host| host.late_ns > 4 * SECOND_NS));
    let cluster = assemble(&fleet, &[1, 2, 4], 1);
    assert!(fleet.score(&cluster.sealed).share("joined links").percent() >= 99.99);
    let whole = fleet.by_root(&cluster.sealed).into_iter().filter(|(truth, _)| !truth.lost_records);
    assert_mostly(whole, 99, |(_, trace)| trace.is_complete());
}

#[test]
fn clocks_agree_to_within_a_millisecond_though_anchors_do_not() {
    let options = one_cell(2, 20.0);
    let fleet = Fleet::simulate("marrowgate", &options);
    let reports = assemble(&fleet, &[2, 2], 2).members[0].assembler.clock_reports();
    let end_ns = options.start_ns + 20 * SECOND_NS;
    assert_eq!(reports.len(), fleet.hosts.len());
    let errors_ns = fleet.hosts.iter().map(|host| {
        let report = reports.iter().find(|report| report.host == host.name).unwrap();
        assert!(!report.far_off && report.stepped_ns.is_none(), "{report:?}");
        report.offset_ns - (host.clock.at(end_ns) - end_ns)
    });
    let (least_ns, most_ns) = (errors_ns.clone().min().unwrap(), errors_ns.max().unwrap());
    assert!(most_ns - least_ns < MILLISECOND_NS && most_ns.abs() < 3 * MILLISECOND_NS, "{least_ns} to {most_ns}");
}

#[test]
fn unmonitored_hosts_and_a_dead_agent_delay_only_the_traces_that_blame_it() {
    let options = Options { prompt_agents: true, unmonitored: 0.3, dead_agents: 1, ..one_cell(3, 30.0) };
    let fleet = Fleet::simulate("marrowgate", &options);
    let cluster = assemble(&fleet, &[1, 1, 1], 3);
    let dead = fleet.hosts.iter().find(|host| host.dies).unwrap().name;
    let warm = fleet.by_root(&cluster.sealed).into_iter();
    let warm = warm.filter(|(truth, _)| truth.root_end_ns > options.start_ns + 15 * SECOND_NS);
    let (blaming, others): (Vec<_>, Vec<_>) =
        warm.partition(|(_, trace)| trace.reasons.iter().any(|reason| reason.subject == Some(dead)));
    assert!(!blaming.is_empty() && blaming.len() < others.len());
    assert_mostly(&others, 99, is_prompt);
    assert_mostly(&others, 98, |(_, trace)| trace.is_complete());
}

#[test]
fn no_request_whose_calls_went_unrecorded_is_complete_on_any_of_many_members() {
    for prompt_agents in [true, false] {
        let options = Options { prompt_agents, ..one_cell(7, 26.0) };
        let outage_ns = options.start_ns + 15 * SECOND_NS..options.start_ns + 23 * SECOND_NS;
        let fleet = Fleet::simulate_recording("marrowgate", &options, |span| {
            span.kind == Kind::Server
                || span.instance.name().as_str() != "booking-api-1"
                || !outage_ns.contains(&span.start_ns)
        });
        let mut cluster = Cluster::new(&[1; 12], 7);
        cluster.start(fleet.inputs.clone());
        cluster.finish();
        let holds = |trace: &&Trace| trace.spans.iter().any(|placed| fleet.lacking_calls.contains(&placed.span.id));
        assert_mostly(cluster.sealed.iter().filter(holds), 100, |trace| !trace.is_complete());
    }
}

#[test]
fn the_first_failure_is_named_during_an_incident() {
    let incident = Some(Window { from_s: 5.0, until_s: 50.0 });
    let fleet = Fleet::simulate("tiny", &Options { seconds: Some(60.0), incident, ..Options::seeded(4) });
    let share = fleet.score(&assemble(&fleet, &[2, 1], 4).sealed).share("first failure: call");
    assert!(share.of > 100 && share.percent() >= 99.0, "{share:?}");
}

#[test]
fn a_backlog_on_one_member_makes_traces_late_but_keeps_them_whole() {
    let fleet = Fleet::simulate("tiny", &Options { seconds: Some(30.0), ..Options::seeded(5) });
    let mut cluster = Cluster::new(&[1, 1, 1], 5);
    cluster.start(fleet.inputs.clone());
    cluster.run_until(cluster.now_ns + 12 * SECOND_NS);
    let prompt_ns = std::mem::replace(&mut cluster.members[1].lag_ns, 60 * SECOND_NS);
    cluster.run_until(cluster.now_ns + 40 * SECOND_NS);
    cluster.members[1].lag_ns = prompt_ns;
    cluster.finish();
    let report = fleet.score(&cluster.sealed);
    assert_eq!((report.share("whole traces").percent(), report.faults), (100.0, Default::default()));
    let reasons: FxHashSet<_> = cluster.sealed.iter().flat_map(|trace| &trace.reasons).map(|it| it.code).collect();
    assert_eq!(reasons, FxHashSet::from_iter(["late".into()]));
}

#[test]
fn workers_come_and_go_and_each_trace_is_still_sealed_once_and_whole() {
    for seed in 0..60 {
        let fleet = Fleet::simulate("tiny", &Options { seconds: Some(20.0), ..Options::seeded(seed) });
        let (mut cluster, random) = (Cluster::new(&[1, 2, 3, 1, 2], seed), &mut SmallRng::seed_from_u64(seed));
        cluster.message_delay_ns_max = [2, 60, 400][seed as usize % 3] * MILLISECOND_NS;
        cluster.start(fleet.inputs.clone());
        cluster.run_until(cluster.now_ns + random.random_range(3..14) * SECOND_NS);
        for _ in 0..3 {
            match random.random_range(0..3) {
                0 => cluster.grow(),
                _ => {
                    _ = cluster.lose(
                        random.random_range(0..3),
                        [0, 100, 1500][random.random_range(0..3)] * MILLISECOND_NS,
                        |_| {},
                    )
                }
            }
            cluster.run_until(cluster.now_ns + [0, 40, 300, 2000][random.random_range(0..4)] * MILLISECOND_NS);
        }
        cluster.finish();
        let report = fleet.score(&cluster.sealed);
        assert_eq!(report.faults, Default::default(), "seed {seed}");
        assert_eq!(report.share("joined links").percent(), 100.0, "seed {seed}");
    }
}

/// The next owner gives calls to other requests, so the trees that the lost worker's fragments were in are wrong.
#[test]
fn a_lost_worker_is_linked_differently_and_each_span_is_still_sealed_once() {
    let relink = |linked: &mut Linked| {
        let mut taken = Vec::new();
        for fragment in &mut linked.fragments {
            let Fragment::Request { calls, .. } = fragment else { continue };
            taken.extend(calls.pop().map(|call| Fragment::Lone { call: call.span, why: Parentless::NotFound }));
        }
        linked.fragments.extend(taken);
    };
    for seed in 100..130 {
        let fleet = Fleet::simulate("tiny", &Options { seconds: Some(14.0), ..Options::seeded(seed) });
        let mut cluster = Cluster::new(&[1, 2, 3, 1], seed);
        cluster.message_delay_ns_max = [2, 60, 400][seed as usize % 3] * MILLISECOND_NS;
        cluster.start(fleet.inputs.clone());
        cluster.run_until(cluster.now_ns + 10 * SECOND_NS);
        (0..2).for_each(|index| _ = cluster.lose(index, seed as i64 % 5 * 100 * MILLISECOND_NS, relink));
        cluster.finish();
        assert_eq!(fleet.score(&cluster.sealed).faults, Default::default(), "seed {seed}");
    }
}

#[test]
fn a_loss_makes_the_others_send_again_in_proportion_to_what_it_held() {
    let fleet = Fleet::simulate("marrowgate", &Options { prompt_agents: true, ..one_cell(8, 12.0) });
    let (mut resent, mut lost_spans) = (0, 0);
    for lost in 0..4 {
        let mut cluster = Cluster::new(&[1; 24], 8);
        cluster.start(fleet.inputs.clone());
        cluster.run_until(cluster.now_ns + 10 * SECOND_NS);
        lost_spans += cluster.lose(lost, 1500 * MILLISECOND_NS, |_| {});
        cluster.run_until(cluster.now_ns + SECOND_NS);
        resent += cluster.resent as usize;
    }
    assert!((1..5 * lost_spans).contains(&resent), "{resent} messages for {lost_spans} spans");
}

#[test]
fn the_same_input_gives_the_same_traces_on_any_number_of_threads() {
    let options = Options { load: 1.0, ..one_cell(6, 3.0) };
    let mut fleet = Fleet::simulate("marrowgate", &options);
    // All at once, so that steps are large enough to be spread over threads.
    fleet.inputs.iter_mut().for_each(|input| input.0 = options.start_ns + 9 * SECOND_NS);
    let [one, many] = [1, 4].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| assemble(&fleet, &[4, 4], 6).sealed)
    });
    assert!(one == many);
}
