use std::net::IpAddr;

use reqpath_catalog::{Command, Progress, State};
use reqpath_consensus::State as _;
use reqpath_platform::tagged;
use reqpath_records::SECOND_NS;

use crate::rig::Rig;

fn address(last: u8) -> IpAddr {
    [10, 0, 0, last].into()
}

impl Rig {
    /// A batch from that many seconds ago. Returns whether it was news.
    fn sight(&mut self, host: &str, ago_s: i64, addresses: &[u8], is_last: bool) -> bool {
        let (now_ns, addresses) = (self.at.time_ns, Vec::from_iter(addresses.iter().copied().map(address)));
        let news = self.state.hosts.news(host.into(), now_ns - ago_s * SECOND_NS, &addresses, is_last, now_ns);
        let log_object = self.log_object(news.iter().map(|news| (host, news.clone())).collect());
        self.apply(log_object).unwrap();
        news.is_some()
    }

    fn has_had(&self, last: u8, ago_s: i64) -> bool {
        let (known, time_ns) = (self.state.hosts.changed_since(&mut None), self.at.time_ns - ago_s * SECOND_NS);
        known.iter().flat_map(|host| &host.addresses).any(|it| it.0 == address(last) && (it.1..it.2).contains(&time_ns))
    }
}

#[test]
fn addresses_are_logged_only_when_they_change_and_outlast_a_silence_and_a_snapshot() {
    let mut rig = Rig::with_nodes(1);
    let sightings: [(i64, &[u8]); 5] = [(30, &[1, 2]), (25, &[1, 2]), (20, &[1, 3]), (25, &[1, 2]), (15, &[1, 3])];
    assert_eq!(sightings.map(|(ago_s, has)| rig.sight("h", ago_s, has, false)), [true, false, true, false, false]);
    assert_eq!(
        [(2, 99), (2, 21), (2, 19), (3, 21), (3, 19)].map(|(it, ago_s)| rig.has_had(it, ago_s)),
        [true, true, false, false, true]
    );
    rig.at.time_ns += 86_400 * SECOND_NS;
    rig.state = tagged::decode::<State>(&tagged::encode(&rig.state)).unwrap();
    assert!(rig.has_had(1, 0));
    rig.apply(Command::RetireHost("h".into())).unwrap();
    assert!(rig.has_had(1, 1) && !rig.has_had(1, 0));
}

#[test]
fn a_backlog_that_follows_a_greeting_fills_in_the_past() {
    let mut rig = Rig::with_nodes(1);
    let sightings: [(i64, &[u8]); 4] = [(0, &[2]), (30, &[1]), (10, &[2]), (0, &[2])];
    sightings.into_iter().for_each(|(ago_s, has)| _ = rig.sight("h", ago_s, has, false));
    assert_eq!(
        [(1, 20), (1, 5), (2, 20), (2, 0)].map(|(it, ago_s)| rig.has_had(it, ago_s)),
        [true, false, false, true]
    );
}

#[test]
fn a_silent_machine_keeps_its_address_while_others_ship_under_its_name() {
    let mut rig = Rig::with_nodes(1);
    let mut ship_for = |seconds: i64, machines: &[u8]| {
        let mut news = 0;
        for &machine in machines.iter().cycle().take(12 * seconds as usize) {
            rig.at.time_ns += SECOND_NS / 12;
            news += usize::from(rig.sight("h", 0, &[machine, 9], false));
        }
        (news, [1, 2, 3].map(|it| (0..seconds).all(|ago_s| rig.has_had(it, ago_s))), rig.has_had(3, 0))
    };
    ship_for(2, &[1, 2, 3]);
    let (news, has_had, _) = ship_for(200, &[1, 2, 3]);
    assert!(news <= 21 && has_had == [true; 3], "{news} {has_had:?}");
    assert_eq!(ship_for(110, &[1, 2]).1, [true; 3]);
    let (_, has_had, has_third) = ship_for(50, &[1, 2]);
    assert_eq!((has_had, has_third), ([true, true, false], false));
}

#[test]
fn an_agent_that_stops_is_expected_back_for_an_hour() {
    let mut rig = Rig::with_nodes(1);
    rig.sight("h", 9, &[1], false);
    rig.sight("h", 5, &[], true);
    assert!(rig.has_had(1, -3000) && !rig.has_had(1, -4000));
    assert!(rig.sight("h", 0, &[1], false) && rig.has_had(1, -4000));
}

#[test]
fn only_an_agent_in_doubt_may_move_the_time_and_only_by_a_day() {
    let mut rig = Rig::with_nodes(3);
    let may_vouch =
        |rig: &Rig, host: &str, ahead_s| rig.state.hosts.may_vouch(host.into(), rig.at.time_ns + ahead_s * SECOND_NS);
    rig.sight("a", 0, &[1], false);
    assert!(!may_vouch(&rig, "a", 1));
    rig.state.after_unmeasured_outage(rig.at);
    assert_eq!(rig.workers(), [0; 0]);
    rig.sight("new", 0, &[2], false);
    assert!(may_vouch(&rig, "a", 3600) && !may_vouch(&rig, "a", 90_000) && !may_vouch(&rig, "new", 1));
    rig.decide();
    let (worker_id, blob, progress) =
        (rig.worker_id(1).unwrap(), rig.blob(), Progress { trusted: vec!["a".into()], ..Progress::default() });
    rig.apply(Command::Checkpoint { worker_id, number: 1, blob, progress, keeps: Vec::new() }).unwrap();
    assert!(!may_vouch(&rig, "a", 1));
}
