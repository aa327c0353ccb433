//! Each incident is told once when it begins and once when it ends, whatever becomes of the leader.

use std::collections::BTreeSet;

use anyhow::Result;
use reqpath_catalog::{AlertingCommand, Charge, Command, Incident, Receiver};
use reqpath_faults::simulated::{Fault, InjectedFault, Rig, SECOND, Scenario};
use reqpath_sim::Workload;
use tokio::time::sleep;

use crate::{prompt, survive_with};

const SHOP: &str = r#"
[[service]]
name = "web"
runtime = "go"
users_per_s = 20
endpoint = [
  { method = "POST /orders", plan = [{ call = ["billing"], timeout_ms = 2000 }] },
  { method = "GET /search", plan = [{ call = ["index"], timeout_ms = 2000 }] },
]

[[service]]
name = "billing"
runtime = "go"
endpoint = [{ method = "POST /charges", plan = [{ wait_ms = [20, 0.4] }] }]

[[service]]
name = "index"
runtime = "go"
endpoint = [{ method = "GET /words", plan = [{ wait_ms = [20, 0.4] }] }]
"#;

const FAILING: &str = r#"{ service = "billing", error_chance = 0.5 }"#;
const SLOW: &str = r#"{ service = "billing", waits = 10 }"#;
const ONCE: [&str; 2] = ["firing billing", "resolved billing"];
const NOTICE_S_MAX: f64 = 30.0;

fn shop(seed: u64, seconds: u64, during_s: [u64; 2], effects: &str, injected_faults: &[InjectedFault]) -> Scenario {
    let text = format!("seconds = {seconds}\n[incident]\nduring_s = {during_s:?}\neffects = [{effects}]\n{SHOP}");
    Scenario {
        workload: Workload::parse(&text, "test".as_ref()).unwrap(),
        oversees: true,
        ..prompt(seed, injected_faults)
    }
}

#[derive(Debug, Default)]
struct Told {
    notices: Vec<String>,
    /// From the start of the traffic.
    times_s: Vec<f64>,
    /// Those that came again with a known key.
    repeats: usize,
}

async fn order(rig: &Rig, command: AlertingCommand) -> Result<()> {
    let server = rig.cluster.any();
    let catalog = server.catalog().unwrap();
    server.host.process().spawn(async move { catalog.propose(Command::Alerting(command)).await }).await??;
    Ok(())
}

fn told_with(scenario: &Scenario, script: impl AsyncFnOnce(&Rig) -> Result<()> + Send) -> Told {
    let (mut told, mut keys) = (Told::default(), BTreeSet::new());
    let mut heard = None;
    survive_with(scenario, async |rig| {
        heard = Some((rig.world.now_ns(), rig.cluster.pager.clone()));
        let receivers = vec![Receiver::Webhook("http://pager".into())];
        order(rig, AlertingCommand::Notify { receivers, link: None }).await?;
        script(rig).await
    });
    let (began_ns, pager) = heard.unwrap();
    for (at_ns, message) in pager.messages.lock().drain(..) {
        if keys.insert(message.idempotency_key.unwrap()) {
            let words = [&message.body["status"], &message.body["incident"]["service"]].map(|it| it.as_str().unwrap());
            told.notices.push(words.join(" "));
            told.times_s.push((at_ns - began_ns) as f64 / 1e9);
        } else {
            told.repeats += 1;
        }
    }
    println!("{scenario}: {told:.1?}");
    told
}

fn told(scenario: &Scenario) -> Told {
    told_with(scenario, async |_| Ok(()))
}

/// In turn, so many runs would outlast all other tests.
fn side_by_side<T: Send>(cases: impl Iterator<Item = T>, run: impl Fn(T) + Sync) {
    let run = &run;
    std::thread::scope(|scope| cases.for_each(|case| drop(scope.spawn(move || run(case)))));
}

/// Roll-ups have steps of 10 s, so the onsets are spread over one.
#[test]
fn failures_and_slowness_alone_are_told_within_half_a_minute() {
    let cases = (30..40).map(|onset_s| (SLOW, onset_s)).chain([(FAILING, 31), (FAILING, 38)]);
    side_by_side(cases, |(effect, onset_s)| {
        let told = told(&shop(onset_s, onset_s + 75, [onset_s, onset_s + 30], effect, &[]));
        assert_eq!((&told.notices[..], told.repeats), (&ONCE.map(String::from)[..], 0));
        assert!((0.0..NOTICE_S_MAX).contains(&(told.times_s[0] - onset_s as f64)), "{told:?}");
    });
}

#[test]
fn a_slowdown_of_five_seconds_wakes_nobody() {
    for onset_s in (30..40).step_by(2) {
        assert_eq!(told(&shop(onset_s, 75, [onset_s, onset_s + 5], SLOW, &[])).notices, [""; 0]);
    }
}

const OF_LEADERS: [Fault; 7] = {
    use Fault::*;
    [Kill, Pause, Partition, Deaf, Mute, Lost, RestartAll]
};

/// Before the incident is declared, while it goes on, and before its end is told.
#[test]
fn an_incident_is_told_once_whatever_becomes_of_the_leader() {
    let cases = OF_LEADERS.into_iter().flat_map(|it| [21, 32, 70].map(|at_s| (it, at_s)));
    side_by_side((1..).zip(cases), |(seed, (fault, at_s))| {
        let told =
            told(&shop(seed, 140, [20, 65], FAILING, &[InjectedFault::at_worst(fault, at_s * SECOND, 25 * SECOND)]));
        assert_eq!(told.notices, ONCE);
        assert!(told.repeats == 0 && told.times_s[1] > 65.0, "{told:?}");
        assert!(fault == Fault::RestartAll || told.times_s[0] < 20.0 + NOTICE_S_MAX, "{told:?}");
    });
}

#[test]
fn a_leader_that_is_struck_as_it_sends_leaves_at_most_a_repeat_with_the_same_key() {
    for (seed, fault) in (1..).zip([Fault::Kill, Fault::Pause, Fault::Partition]) {
        let told = told_with(&shop(seed, 120, [20, 55], FAILING, &[]), async |rig| {
            for status in ["firing", "resolved"] {
                while rig.cluster.pager.messages.lock().iter().all(|(_, message)| message.body["status"] != status) {
                    sleep(SECOND / 50).await;
                }
                rig.inflict_on(rig.cluster.leader().unwrap(), fault, 15 * SECOND).await?;
            }
            Ok(())
        });
        assert_eq!(told.notices, ONCE);
        assert!(told.repeats <= 2, "{told:?}");
    }
}

#[test]
fn the_clusters_own_faults_are_no_incident() {
    for (seed, fault) in (1..).zip(OF_LEADERS.into_iter().chain([Fault::FleetCut, Fault::AgentCrash, Fault::Overload]))
    {
        let injected_fault = InjectedFault::at_worst(fault, 33 * SECOND, 30 * SECOND);
        assert_eq!(told(&shop(seed, 105, [0, 1], "", &[injected_fault])).notices, [""; 0]);
    }
}

#[test]
fn a_second_incident_is_told_while_the_first_goes_on_whether_it_is_graver_or_not() {
    let seconds = ["error_chance = 0.15", "error_chance = 0.5", "error_chance = 1", "waits = 10"];
    let cases = [FAILING, SLOW].into_iter().flat_map(|it| seconds.map(|second| (it, second)));
    side_by_side((1..).zip(cases), |(seed, (first, second))| {
        let effects = format!(r#"{first}, {{ service = "index", after_s = 40, {second} }}"#);
        let injected_faults =
            Vec::from_iter((seed % 3 == 0).then(|| InjectedFault::at_worst(Fault::Kill, 60 * SECOND, 5 * SECOND)));
        let mut told = told(&shop(seed, 185, [22, 135], &effects, &injected_faults));
        told.notices[2..].sort();
        assert_eq!(told.notices, ["firing billing", "firing index", "resolved billing", "resolved index"]);
        assert!(told.times_s[1] < 62.0 + NOTICE_S_MAX && told.times_s[2] > 135.0, "{told:?}");
    });
}

#[test]
fn a_closed_slowdown_is_not_told_again_and_hides_no_other_incident() {
    let effects = format!(r#"{SLOW}, {{ service = "index", after_s = 110, error_chance = 0.5 }}"#);
    let injected_fault = InjectedFault::at_worst(Fault::Kill, 70 * SECOND, 5 * SECOND);
    let told = told_with(&shop(1, 165, [30, 165], &effects, &[injected_fault]), async |rig| {
        sleep(58 * SECOND).await;
        let id = rig.cluster.pager.messages.lock()[0].1.body["incident"]["id"].as_i64().unwrap();
        order(rig, AlertingCommand::Close { id, until_ms: rig.world.now_ns() / 1_000_000 }).await
    });
    assert_eq!(told.notices[..3], ["firing billing", "resolved billing", "firing index"]);
    assert!(told.times_s[1] < 62.0 && (140.0..155.0).contains(&told.times_s[2]), "{told:?}");
}

/// The bodies of all messages to one receiver.
fn sent_to(
    receiver: Receiver,
    scenario: &Scenario,
    script: impl AsyncFnOnce(&Rig) -> Result<()> + Send,
) -> Vec<String> {
    let mut pager = None;
    survive_with(scenario, async |rig| {
        pager = Some(rig.cluster.pager.clone());
        order(rig, AlertingCommand::Notify { receivers: vec![receiver], link: None }).await?;
        script(rig).await
    });
    pager.unwrap().messages.lock().iter().map(|(_, message)| message.body.to_string()).collect()
}

#[test]
fn each_of_two_incidents_is_repeated_to_alertmanager() {
    let effects = format!(r#"{FAILING}, {{ service = "index", after_s = 25, error_chance = 0.5 }}"#);
    let alerts =
        sent_to(Receiver::Alertmanager("http://pager".into()), &shop(1, 135, [22, 135], &effects, &[]), async |_| {
            Ok(())
        });
    for service in ["billing", "index"] {
        let label = format!(r#""service":"{service}""#);
        assert!(alerts.iter().filter(|it| it.contains(&label)).count() >= 3, "{alerts:?}");
    }
}

#[test]
fn a_refused_notice_holds_up_no_other_incidents() {
    let effects = format!(r#"{FAILING}, {{ service = "index", after_s = 40, error_chance = 0.5 }}"#);
    let receiver = Receiver::Webhook("http://pager/refuses-resolved".into());
    let notices = sent_to(receiver, &shop(1, 100, [22, 100], &effects, &[]), async |rig| {
        sleep(45 * SECOND).await;
        let id = rig.cluster.pager.messages.lock()[0].1.body["incident"]["id"].as_i64().unwrap();
        order(rig, AlertingCommand::Close { id, until_ms: rig.world.now_ns() / 1_000_000 }).await
    });
    assert!(notices.iter().any(|it| it.contains(r#""service":"index""#)), "{notices:?}");
}

/// The leader is killed every 25 s. A workload has one effect for each service, so the failures are ordered.
#[test]
fn a_slowdown_that_becomes_an_outage_is_told_as_critical_however_often_leaders_change() {
    let worsen = async |rig: &Rig| {
        sleep(65 * SECOND).await;
        let Incident { id, charge, slow, .. } =
            rig.cluster.any().catalog().unwrap().read(|it| it.alerting.incidents[0].clone());
        let charge = Box::new(Charge { is_failing: true, ..charge });
        order(rig, AlertingCommand::Revise { id, charge, slow, end: None, is_news: true }).await
    };
    let kills = [50, 75, 100].map(|at_s| InjectedFault::at_worst(Fault::Kill, at_s * SECOND, 3 * SECOND));
    let receivers = [Receiver::Alertmanager, Receiver::Webhook].map(|kind| kind("http://pager".into()));
    side_by_side(receivers.into_iter(), |receiver| {
        let notices = sent_to(receiver, &shop(1, 110, [22, 110], SLOW, &kills), worsen);
        let first_critical = notices.iter().position(|it| it.contains(r#""severity":"critical""#));
        assert!(first_critical.is_some_and(|at| at > 0), "{notices:?}");
    });
}

#[test]
fn an_outage_is_told_though_it_began_and_ended_while_no_node_ran_or_no_agent_was_heard() {
    side_by_side((1..).zip([Fault::RestartAll, Fault::FleetCut]), |(seed, fault)| {
        let injected_fault = InjectedFault::at_worst(fault, 30 * SECOND, 190 * SECOND);
        assert_eq!(told(&shop(seed, 290, [40, 60], FAILING, &[injected_fault])).notices, ONCE, "{fault:?}");
    });
}
