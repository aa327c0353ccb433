//! A host that translates addresses shows a connection several times.

use pcap_file::DataLink;
use reqpath_capture::Options;
use reqpath_records::Kind;

use crate::recording::{CLIENT, Connection, Flag, Found, OK, Recording, SERVER, get, header};

const DIALLED: [&str; 2] = ["198.18.0.1:40000", "198.18.9.9:80"];
const HALFWAY: [&str; 2] = ["198.18.0.1:40000", "198.18.0.2:8080"];
const MASQUERADED: [&str; 2] = ["198.18.0.254:40000", "198.18.0.2:8080"];
const IN: u8 = 0;
const OUT: u8 = 4;

/// The addresses, the interface and the direction with which a packet is seen.
type Stop = ([&'static str; 2], u8, u8);

/// Follows the packets of one connection through a host.
struct Host {
    recording: Recording,
    stops: Vec<Stop>,
    /// By sender.
    paths: [Vec<Stop>; 2],
}

impl Host {
    fn new(there: &[Stop], back: &[Stop]) -> Self {
        let recording = Recording { step_ns: 1000, ..Recording::midway() };
        Host { recording, stops: Vec::new(), paths: [there.to_vec(), back.to_vec()] }
    }

    fn send(&mut self, from: usize, flag: Flag, payload: &str) -> &mut Self {
        let next = self.recording.on.next;
        for stop @ ([client, server], ..) in self.paths[from].clone() {
            self.recording.on = Connection { next, ..Connection::new(client, server) };
            self.recording.send(from, flag, payload.as_bytes());
            self.stops.push(stop);
        }
        self
    }

    fn connect(&mut self) -> &mut Self {
        self.send(CLIENT, Flag::Syn, "").send(SERVER, Flag::SynAck, "").send(CLIENT, Flag::Ack, "")
    }

    fn call(&mut self) -> &mut Self {
        self.recording.wait_ms(3000);
        self.send(CLIENT, Flag::Ack, &get("/a")).send(SERVER, Flag::Ack, OK)
    }

    fn read(&self) -> Found {
        let cooked = |index: usize| {
            let (_, interface, direction) = self.stops[index];
            [[8, 0, 0, 0, 0, 0, 0, interface, 0, 0, direction].as_slice(), &[0; 9]].concat()
        };
        let pcap = self.recording.pcap(header(DataLink::LINUX_SLL2), cooked);
        Found::in_file(&pcap, &Options::new("host".into())).unwrap()
    }

    fn assert_calls(&self, calls: usize) {
        let found = self.read();
        assert_eq!(found.unseen("missed_bytes") + found.unseen("stray_responses"), 0);
        for (kind, own) in [(Kind::Client, DIALLED[CLIENT]), (Kind::Server, MASQUERADED[SERVER])] {
            let spans = Vec::from_iter(found.spans(kind).iter().map(|span| (span.local.to_string(), span.status)));
            assert_eq!(spans, vec![(own.to_owned(), 200); calls], "the spans of one end");
        }
    }
}

/// As with Docker's published ports: requests are bridged, and replies are routed.
fn bridge() -> Host {
    Host::new(&[(DIALLED, 1, IN), (MASQUERADED, 2, OUT)], &[(MASQUERADED, 2, IN), (HALFWAY, 3, OUT), (DIALLED, 1, OUT)])
}

#[test]
fn a_copy_that_shows_only_the_replies_has_missed_nothing() {
    bridge().connect().call().call().assert_calls(2);
    bridge().call().call().assert_calls(2);
}

#[test]
fn each_end_names_its_peer_beyond_the_translation() {
    let found = bridge().connect().call().read();
    let peers = [Kind::Client, Kind::Server].map(|kind| found.spans(kind)[0]);
    let peers = peers.map(|span| [span.peer, span.facts.real_peer.unwrap()].map(|peer| peer.to_string()));
    assert_eq!(peers, [[DIALLED[SERVER], MASQUERADED[SERVER]], [MASQUERADED[CLIENT], DIALLED[CLIENT]]]);
}

#[test]
fn a_container_that_calls_itself_through_its_host_has_one_span_for_each_end() {
    let mut host = Host::new(&[(DIALLED, 1, IN), (MASQUERADED, 1, OUT)], &[(MASQUERADED, 1, IN), (DIALLED, 1, OUT)]);
    host.connect().call().assert_calls(1);
}

#[test]
fn a_copy_that_is_forgotten_after_one_ends_close_speaks_for_nobody_when_it_returns() {
    let there = [(DIALLED, 1, IN), (HALFWAY, 3, OUT), (MASQUERADED, 2, OUT)];
    let mut host = Host::new(&there, &[(MASQUERADED, 2, IN), (HALFWAY, 3, OUT), (DIALLED, 1, OUT)]);
    host.connect().send(CLIENT, Flag::Ack, &get("/a")).send(CLIENT, Flag::Fin, "");
    host.recording.wait_ms(3000);
    host.send(SERVER, Flag::Ack, OK).assert_calls(1);

    let mut host = Host::new(&there, &host.paths[SERVER]);
    host.connect().call().send(SERVER, Flag::Fin, "").recording.wait_ms(3000);
    let found = host.send(CLIENT, Flag::Ack, &get("/b")).send(SERVER, Flag::BareReset, "").read();
    assert_eq!([Kind::Client, Kind::Server].map(|kind| found.spans(kind).len()), [2, 1]);
}

/// A promiscuous bridge may send a second copy of each packet on, half translated, which the server resets.
#[test]
fn a_stray_copy_that_is_reset_leaves_the_servers_spans_alone() {
    let mut host = bridge();
    host.paths[CLIENT].push((HALFWAY, 3, IN));
    host.connect();
    let back = std::mem::replace(&mut host.paths[SERVER], vec![(HALFWAY, 2, IN)]);
    host.send(SERVER, Flag::BareReset, "").paths[SERVER] = back;
    host.send(CLIENT, Flag::Ack, &get("/a")).send(SERVER, Flag::Ack, OK).assert_calls(1);
}

/// A container calls its own host through a virtual IP, and the bridge shows the real address on requests only.
#[test]
fn a_server_whose_address_shows_on_requests_only_has_its_answers() {
    let mut host = Host::new(&[(DIALLED, 2, IN), (HALFWAY, 3, IN)], &[(DIALLED, 3, OUT), (DIALLED, 2, OUT)]);
    let found = host.connect().call().read();
    let statuses = Vec::from_iter(found.spans(Kind::Server).iter().map(|span| (span.local.to_string(), span.status)));
    assert_eq!(statuses, [(HALFWAY[SERVER].to_owned(), 200)]);
}

/// On loopback its two directions have no address in common.
#[test]
fn an_old_connection_that_is_translated_within_its_host_has_its_answers() {
    let found = Host::new(&[(HALFWAY, 1, IN)], &[(DIALLED, 1, IN)]).call().call().read();
    assert_eq!(found.calls(), ["GET /a 200 ok"; 2]);
}
