use reqpath_catalog::Cause;
use reqpath_link::Library;
use reqpath_records::{Announced, Batch, BatchEnd, ClockAnchor, Coverage, Fragment, Kind, Span, Uncovered, WorkerIds};

use super::tests::{at, call, grant, link, with_backlog};
use super::*;
use crate::library::SharedLibrary;
use crate::linking::job::Output;

const NOW_NS: i64 = 2000 * SECOND_NS;

fn after(seconds: f64, now: Moment) -> Moment {
    let later = at(now.time_ns + (seconds * 1e9) as i64);
    Moment {
        instant: now.instant + Duration::from_secs_f64(seconds),
        time_ns: later.time_ns,
        read_at: later.read_at,
        ..now
    }
}

fn shipped_through(time_ns: i64, mut host_state: Host) -> Host {
    (host_state.heard, host_state.shipped_through_ns) = (at(NOW_NS).read_at, time_ns);
    host_state
}

/// The first host that is due takes each turn, for as long as any is, and nothing is sealed. Returns how many seconds
/// each has linked.
fn link_backlogs(
    host_states: &mut HostStates,
    credit: &mut Credit,
    other_fronts_ns: &[i64],
    now: Moment,
) -> Vec<usize> {
    loop {
        let counts = Vec::from_iter(host_states.hosts.values().map(|host_state| host_state.linked.len()));
        assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 2, "{counts:?}");
        let pacing = backlog::survey(host_states, &[], None, now);
        let fronts_ns = fronts_ns(&pacing).chain(other_fronts_ns.iter().copied()).collect();
        let grant = credit.grant(1000 * counts.iter().sum::<usize>() as u64, 40_000.0, fronts_ns, now);
        let Some(host_state) =
            host_states.hosts.values_mut().find(|host_state| host_state.is_due(&grant, &WorkerIds::default(), false))
        else {
            return counts;
        };
        let batches = host_state.begin("a".into(), &grant, &[], &WorkerIds::default(), false).batches.len();
        host_state.finish(
            Done { host: "a".into(), linker: None, output: Some(Output { batches, ..Output::default() }) },
            now,
        );
    }
}

#[test]
fn a_backlog_is_linked_in_order_of_time_and_within_its_credit() {
    let (mut host_states, mut credit, now) = (HostStates::default(), Credit::default(), at(NOW_NS));
    host_states.hosts.extend(["a", "b", "c"].map(|host| (Name::new(host), shipped_through(NOW_NS, with_backlog()))));
    assert_eq!(
        link_backlogs(&mut host_states, &mut credit, &[110 * SECOND_NS], now),
        [12; 3],
        "another worker is behind"
    );
    let mut linked = |seconds| {
        link_backlogs(&mut host_states, &mut credit, &[10 * SECOND_NS], after(seconds, now)).iter().sum::<usize>()
    };
    assert_eq!([0.0, 0.5, 1.0].map(&mut linked), [61, 61, 122], "only a pause that frees nothing gives more");
    host_states.hosts.values_mut().for_each(|host_state| host_state.follow_joining(0, now));
    assert!(
        host_states.hosts.values().all(|host_state| host_state.unjoined_since_ns().is_none()),
        "the horizon cannot move"
    );
}

#[test]
fn an_agent_whose_shipment_waits_for_a_node_holds_the_horizon_and_is_not_given_up() {
    for is_delayed in [true, false] {
        let (mut host_states, host) = (HostStates::default(), Name::new("a"));
        host_states.hosts.insert(host, shipped_through(NOW_NS, Host::default()));
        let states = Vec::from_iter((1..=30).map(|second| {
            let now = after(second.into(), at(NOW_NS));
            host_states
                .hosts
                .values_mut()
                .filter(|_| is_delayed)
                .for_each(|host_state| host_state.note_delay(now.read_at));
            let pacing = backlog::survey(&mut host_states, &[], Some(now.time_ns), at(now.time_ns));
            (host_states.hosts[&host].refused_since_ns(now), pacing.backlogs.iter().any(|it| it.is_awaited))
        }));
        assert_eq!(states[29], (is_delayed.then_some(NOW_NS), is_delayed));
    }
}

#[test]
fn an_agent_that_has_caught_up_is_not_blamed_while_its_backlog_is_linked() {
    let mut host_state = shipped_through(NOW_NS, with_backlog());
    let cause = |host_state: &Host, seconds| host_state.backlog(after(seconds, at(NOW_NS))).unwrap().cause;
    assert_eq!(cause(&host_state, 5.0), Cause::Lateness);
    host_state.host_state.unlinked.push_back(Stored {
        due_ns: NOW_NS,
        cut_ns: NOW_NS,
        ..host_state.host_state.unlinked[0].clone()
    });
    assert_eq!([cause(&host_state, 1.0), cause(&host_state, 5.0)], [Cause::Lateness, Cause::FormerLateness]);
}

#[test]
fn an_agent_that_trails_the_fleet_is_waited_for_while_it_gains() {
    let awaited_for_s = |speed: f64, fleet_speed: f64| {
        let (mut host_states, host, from_ns) = (HostStates::default(), Name::new("host"), NOW_NS / 2);
        host_states.hosts.insert(host, shipped_through(from_ns, Host::default()));
        let is_awaited = |&second: &i32| {
            let (now, host_state) = (after(second.into(), at(NOW_NS)), host_states.hosts.get_mut(&host).unwrap());
            let shipped_ns = |speed: f64| from_ns + (speed * f64::from(second) * 1e9) as i64;
            if speed > 0.0 {
                (host_state.heard, host_state.shipped_through_ns) = (now.read_at, shipped_ns(speed));
            }
            fronts_ns(&backlog::survey(&mut host_states, &[], Some(shipped_ns(fleet_speed)), now)).count() == 1
        };
        (0..60).take_while(is_awaited).count()
    };
    assert_eq!([0.0, 0.2, 1.0, 1.5].map(|speed| awaited_for_s(speed, 10.0)), [8, 10, 40, 60]);
    assert_eq!(awaited_for_s(0.2, 0.2), 60, "the cluster is what is slow");
}

#[test]
fn a_hot_host_holds_no_deadline_while_its_step_lasts() {
    let (mut host_state, now) = (shipped_through(NOW_NS, with_backlog()), at(NOW_NS));
    host_state.unlinked.truncate(3);
    for (batch, age_s) in host_state.unlinked.iter_mut().zip([3, 2, 1]) {
        (batch.cut_ns, batch.due_ns) = (NOW_NS - age_s * SECOND_NS, NOW_NS - age_s * SECOND_NS);
    }
    let _job = host_state.begin("host".into(), &grant(now), &[], &WorkerIds::default(), false);
    assert_eq!(host_state.unjoined_since_ns(), Some(NOW_NS - 3 * SECOND_NS));
    assert!(
        host_state.announce("host".into(), NOW_NS - 3 * SECOND_NS, &mut 1_000_000, now).is_none(),
        "all are as far behind"
    );
    let (mut announcement, batch) =
        (host_state.announce("host".into(), NOW_NS, &mut 1_000_000, now).unwrap(), [Batch::empty("host".into(), 0)]);
    announcement.made = vec![(Announced::of(None, &batch).unwrap(), BatchEnd::of(&batch[0])); 3];
    assert_eq!((host_state.finish_announcing(announcement, now).len(), host_state.unjoined_since_ns()), (3, None));
}

#[test]
fn a_next_owner_takes_short_steps_and_gives_no_call_to_a_request_that_is_sealed_in_a_later_one() {
    let (mut host_state, time_ns) = (with_backlog(), call(0).start_ns);
    let request =
        Span { kind: Kind::Server, start_ns: time_ns - 1000, end_ns: Some(time_ns + 5 * SECOND_NS), ..call(5000) };
    host_state.sealed.insert(5000);
    let job = host_state.begin("host".into(), &grant(at(NOW_NS)), &[], &WorkerIds::default(), false);
    assert_eq!((job.batches.len(), job.ahead.len(), job.ahead[0].ordinals.start), (1, 1, 5000));
    let (open, empty) = (vec![Span { end_ns: None, ..request }], Batch::empty("host".into(), time_ns + SECOND_NS));
    let batches = [Batch { open, ..empty.clone() }, Batch { spans: vec![request], ..empty }];
    let bodies = Vec::from_iter(batches.iter().map(|batch| Some(batch.encode()))).into_iter();
    let done = job.run(bodies, &Default::default(), &Library::default(), &SharedLibrary::default());
    assert_eq!(host_state.finish(done, at(NOW_NS)).0.unwrap().unfinished, []);
    assert_eq!(link(&mut host_state, &batches[..1], |_| unreachable!()).unfinished, []);
    assert_ne!(link(&mut with_backlog(), &batches[..1], |_| unreachable!()).unfinished, []);
}

#[test]
fn a_live_linker_tells_of_the_pause_of_an_agent_that_returns_within_its_live_window() {
    let (anchor, stored) = (Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 1 }), with_backlog().host_state.unlinked);
    let run = |began_ns: i64| {
        let coverage = Some(Coverage { began_ns, from_ns: began_ns, ..Coverage::default() });
        [Batch { anchor, coverage, ..Batch::empty("host".into(), began_ns + SECOND_NS) }]
    };
    let mut main = Host::default();
    main.unlinked.push_back(stored[0].clone());
    link(&mut main, &run(99 * SECOND_NS), |_| unreachable!());
    main.unlinked.push_back(stored[30].clone());
    let mut live_pipeline = main.for_live();
    live_pipeline.borrow(&mut main, 120 * SECOND_NS, 0);
    let uncovered = link(&mut live_pipeline, &run(129 * SECOND_NS), |_| unreachable!()).progress.uncovered;
    assert_eq!(uncovered, [Uncovered { anchor, ..Uncovered::declared(100 * SECOND_NS, 129 * SECOND_NS).as_pause() }]);
}

#[test]
fn a_live_linker_tells_of_a_brief_restart_at_the_start_of_its_live_window() {
    let (anchor, began_ns) = (Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 1 }), 100 * SECOND_NS);
    let coverage = Some(Coverage { began_ns, from_ns: began_ns, ..Coverage::default() });
    let bodies = vec![Some(Batch { anchor, coverage, ..Batch::empty("host".into(), began_ns + 1) }.encode())];
    let (mut host_state, now) = (with_backlog(), Moment { is_live_pipeline: true, ..at(NOW_NS) });
    let job = host_state.begin("host".into(), &grant(now), &[], &WorkerIds::default(), false);
    let done = job.run(bodies.into_iter(), &Default::default(), &Library::default(), &SharedLibrary::default());
    let pause = Uncovered { anchor, ..Uncovered::declared(began_ns - SECOND_NS, began_ns).as_pause() };
    assert_eq!(host_state.finish(done, now).0.unwrap().progress.uncovered, [pause]);
}

#[test]
fn a_live_linker_disowns_what_began_before_its_live_window_or_is_the_backlog_pipelines() {
    let (mut host_state, time_ns) = (with_backlog(), call(0).start_ns);
    host_state.unlinked[1].marks.is_foreign = true;
    let mut is_disowned = |watermark_s: i64, start_ms: i64| {
        let start_ns = time_ns + start_ms * 1_000_000;
        let spans =
            vec![Span { start_ns, end_ns: Some(time_ns + watermark_s * SECOND_NS - 1), ..call(start_ms as u64) }];
        let body = Batch { spans, ..Batch::empty("host".into(), time_ns + watermark_s * SECOND_NS) }.encode();
        let job = host_state.begin(
            "host".into(),
            &grant(Moment { is_live_pipeline: true, ..at(NOW_NS) }),
            &[],
            &WorkerIds::default(),
            false,
        );
        let (job, bodies) = (Job { flushes: true, ..job }, vec![Some(body)].into_iter());
        let done = job.run(bodies, &Default::default(), &Library::default(), &SharedLibrary::default());
        matches!(host_state.finish(done, at(NOW_NS)).0.unwrap().fragments[..], [Fragment::Unmatched { .. }])
    };
    let batches = [(1, 500), (2, 1500), (3, 1900), (4, 2100)];
    assert_eq!(batches.map(|(watermark_s, start_ms)| is_disowned(watermark_s, start_ms)), [true, true, true, false]);
}

#[test]
fn a_next_owner_that_announces_before_its_first_step_knows_where_the_host_left_off() {
    let (mut host_state, now) = (shipped_through(NOW_NS, with_backlog()), at(NOW_NS));
    let anchor = Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 1 });
    let last = Batch { anchor, ..Batch::empty("host".into(), 50 * SECOND_NS) };
    host_state
        .host_state
        .former_clocks
        .follow(crate::host_states::Dated::of(&host_state.host_state.unlinked.pop_front().unwrap(), &last).unwrap());
    let announcement = host_state.announce("host".into(), NOW_NS, &mut 1_000_000, now).unwrap();
    assert_eq!(announcement.before.map(|end| end.watermark_ns), Some(last.watermark_ns));
}

#[test]
fn a_capture_that_is_far_behind_is_overdue_from_its_spans_time_and_not_from_their_cut() {
    let mut host_state = with_backlog();
    host_state.watermark_ns = host_state.unlinked.back().unwrap().cut_ns - 30 * SECOND_NS;
    assert_eq!(host_state.overdue(NOW_NS).map(|period| period.from_ns), Some(70 * SECOND_NS));
}

#[test]
fn only_so_many_spans_that_wait_are_copied_into_checkpoints() {
    let copied = |now: Moment| {
        let mut hosts = [(); 3].map(|()| with_backlog());
        for index in 0..hosts.len() {
            let (mut room, host) = (survivors::room(hosts.iter(), now), &mut hosts[index]);
            host.linked = std::mem::take(&mut host.unlinked);
            let mut job = host.begin("a".into(), &grant(now), &[], &WorkerIds::default(), false);
            host.fit_survivors(&mut job.old_batches, &mut room);
            host.linked.drain(..job.old_batches.len());
        }
        hosts.map(|host| 1000 * (300 - host.linked.len()))
    };
    assert_eq!(copied(at(NOW_NS)), [200_000, 0, 0]);
    assert_eq!(copied(Moment { is_short_of_room: true, ..at(NOW_NS) }), [300_000; 3], "or the disks would stay full");
}
