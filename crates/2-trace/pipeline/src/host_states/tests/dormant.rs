use super::*;

const LATER_NS: i64 = 100 * START_NS;

/// What is stored, as a next owner would read it.
#[derive(Default)]
struct Disk {
    dormant: Option<Saved>,
    written_bytes: usize,
}

impl Disk {
    fn checkpoint(&mut self, host_states: &mut HostStates) -> HostStates {
        host_states.hosts.values_mut().for_each(|host_state| host_state.forget_sealed(LATER_NS));
        let (dormant, checkpoint) = (
            host_states.encode_dormant(LATER_NS).map(|it| it.finish(Vec::new())),
            host_states.encode().finish(Vec::new()),
        );
        self.written_bytes += dormant.iter().chain([&checkpoint]).map(|saved| bytes_of(saved).len()).sum::<usize>();
        self.dormant = dormant.or(self
            .dormant
            .take()
            .filter(|_| host_states.dormant.current.len() + host_states.dormant.outdated.len() > 0));
        let mut loaded = HostStates::of_all();
        self.dormant.iter().chain([&checkpoint]).for_each(|saved| loaded.read(saved));
        loaded
    }
}

fn live_and_leave(host_states: &mut HostStates, host: &str, numbers: Range<u64>) {
    host_states.ship(arrival(host, 1, numbers.clone()));
    host_states.host_state(host).sealed.insert_all(10 * numbers.start..10 * numbers.end);
    host_states.host_state(host).unlinked.clear();
}

fn ledgers(host_states: &HostStates) -> BTreeMap<Name, Ledger> {
    host_states.hosts.iter().map(|(&host, host_state)| (host, host_state.ledger())).collect()
}

#[test]
fn the_state_of_hosts_that_have_left_are_not_written_with_each_checkpoint() {
    let (mut host_states, mut disk) = (HostStates::of_all(), Disk::default());
    (0..200).for_each(|host| live_and_leave(&mut host_states, &format!("h{host}"), 0..4));
    let whole_bytes = bytes_of(&host_states.encode().finish(Vec::new())).len();
    for _ in 0..50 {
        assert_eq!(ledgers(&disk.checkpoint(&mut host_states)), ledgers(&host_states));
    }
    assert!(disk.written_bytes < 3 * whole_bytes, "{} bytes, of host states of {whole_bytes}", disk.written_bytes);
}

#[test]
fn a_dormant_host_state_that_has_changed_or_gone_does_not_come_back() {
    let (mut host_states, mut disk) = (HostStates::of_all(), Disk::default());
    (0..20).for_each(|host| live_and_leave(&mut host_states, &format!("h{host}"), 0..4));
    for turn in 0..60 {
        let host = format!("h{}", turn * 7 % 25);
        match turn % 4 {
            0 if !host_states.hosts.contains_key(&Name::new(&host)) => live_and_leave(&mut host_states, &host, 0..4),
            1 => host_states.ship(arrival(&host, 2 + turn, 0..1)),
            2 => host_states.forget(Name::new(&host), Moment { time_ns: LATER_NS, uptime_ns: 2 * FORGOTTEN_AFTER_NS }),
            _ => {}
        }
        assert_eq!(ledgers(&disk.checkpoint(&mut host_states)), ledgers(&host_states), "in turn {turn}");
        assert!(turn == 0 || disk.dormant.is_some());
    }
}
