//! The probes in the running kernel. Each test watches only a network namespace that it has made.
#![cfg(target_os = "linux")]

use std::collections::BTreeMap;
use std::io::{IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::process::{Command, Stdio};
use std::sync::{Mutex, PoisonError};

use nix::sched::{CloneFlags, unshare};
use reqpath_probe::{Action, Error, Event, Events, Lost, Network, Probes, Runtime, gone};
use socket2::{Domain, SockAddr, Socket, Type};

const HOST: Network = Network { hides_loopback: false, with_unix_sockets: true };
const CONTAINER: Network = Network { hides_loopback: true, ..HOST };

/// Runs in a thread that has a new network namespace, whose inode it is given.
fn in_new_network(work: impl FnOnce(u32) + Send) {
    let enter = || {
        if unshare(CloneFlags::CLONE_NEWNET).is_err() {
            return eprintln!("skipped: making a network namespace needs CAP_SYS_ADMIN");
        }
        bring_up_loopback();
        work(std::fs::metadata("/proc/thread-self/ns/net").unwrap().ino() as u32);
    };
    std::thread::scope(|scope| scope.spawn(enter).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

#[allow(unsafe_code)]
fn bring_up_loopback() {
    use std::os::fd::AsRawFd;

    use nix::libc;
    let (socket, mut request) = (std::net::UdpSocket::bind("0.0.0.0:0").unwrap(), [0; size_of::<libc::ifreq>()]);
    (request[0], request[1], request[libc::IFNAMSIZ]) = (b'l', b'o', libc::IFF_UP as u8);
    // SAFETY: `request` is a `struct ifreq` with a name and flags.
    assert_eq!(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, request.as_ptr()) }, 0);
}

fn watching(network: Network, work: impl FnOnce(&mut Probes, &mut Events) + Send) {
    // An emulated kernel takes long to verify them. And a child that another test has just forked would hold this one's
    // sockets open, so the tests take turns.
    static LOADED: Mutex<Option<(Probes, Events)>> = Mutex::new(None);
    let loaded = &mut *LOADED.lock().unwrap_or_else(PoisonError::into_inner);
    let load = || Probes::load().map(|(probes, events, _)| (probes, events));
    in_new_network(|inode| match loaded.take().map_or_else(load, Ok) {
        Ok((mut probes, mut events)) => {
            call_over_tcp();
            assert_eq!(drain(&mut events), [], "the list starts empty");
            probes.watch(&BTreeMap::from([(inode, network)])).unwrap();
            work(&mut probes, &mut events);
            probes.watch(&BTreeMap::new()).unwrap();
            drain(&mut events);
            [Lost::Event, Lost::Bytes].into_iter().for_each(|kind| _ = events.take_lost(kind).unwrap());
            *loaded = Some((probes, events));
        }
        Err(lack @ Error::Lacks(_)) if !lack.to_string().contains("build") => eprintln!("skipped: this {lack}"),
        Err(refusal) => panic!("{refusal}"),
    });
}

fn drain(events: &mut Events) -> Vec<(Event, Vec<u8>)> {
    let mut all = Vec::new();
    events.drain(|event, payload| {
        all.push((*event, payload.to_vec()));
        true
    });
    all
}

fn exchange(mut client: impl Read + Write, mut server: impl Read + Write) {
    assert_eq!(client.write_vectored(&[IoSlice::new(b"pi"), IoSlice::new(b"ng")]).unwrap(), 4);
    server.read_exact(&mut [0; 4]).unwrap();
    server.write_all(b"pong!").unwrap();
    client.read_exact(&mut [0; 5]).unwrap();
    drop(client);
}

/// Gives the client's port and the server's.
fn call_over_tcp() -> [u16; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let ports = [client.local_addr(), client.peer_addr()].map(|address| address.unwrap().port());
    exchange(client, listener.accept().unwrap().0);
    ports
}

fn unix_connection() -> (UnixStream, UnixStream) {
    let address = SocketAddr::from_abstract_name("app").unwrap();
    let listener = UnixListener::bind_addr(&address).unwrap();
    (UnixStream::connect_addr(&address).unwrap(), listener.accept().unwrap().0)
}

fn assert_one_exchange(events: &[(Event, Vec<u8>)]) {
    let events = Vec::from_iter(events.iter().map(|(event, _)| *event).filter(|it| it.action != Action::Payload));
    let found = Vec::from_iter(events.iter().take(6).map(|event| event.action));
    assert_eq!(found, [Action::Connect, Action::Write, Action::Read, Action::Write, Action::Read, Action::Close]);
    let [connect, ask, take, answer, hear, close, ..] = events[..] else { unreachable!() };
    assert_eq!([ask.seq, take.seq, close.seq.wrapping_sub(4)], [connect.seq.wrapping_add(1); 3]);
    assert_eq!((answer.seq, answer.len, answer.ack), (hear.seq, 5, close.seq));
    assert_eq!([ask.socket, hear.socket, close.socket], [connect.socket; 3]);
    assert_eq!((ask.ports, take.ports), (connect.ports, [connect.ports[1], connect.ports[0]]));
    let actor = (std::process::id(), nix::unistd::gettid().as_raw() as u32);
    assert!(events.iter().all(|event| (event.pid, event.thread) == actor));
}

fn payload(events: &[(Event, Vec<u8>)]) -> Vec<u8> {
    events.iter().flat_map(|(_, payload)| payload.clone()).collect()
}

#[test]
fn a_call_gives_its_thread_ports_and_numbers_but_no_bytes() {
    watching(HOST, |_, events| {
        let ports = call_over_tcp();
        let events = drain(events);
        assert_one_exchange(&events);
        assert_eq!((events[0].0.ports, payload(&events)), (ports, Vec::new()));
    });
}

#[test]
fn a_containers_loopback_and_a_unix_socket_give_their_bytes() {
    watching(CONTAINER, |_, events| {
        call_over_tcp();
        let over_tcp = drain(events);
        let (client, server) = unix_connection();
        exchange(client, server);
        for events in [over_tcp, drain(events)] {
            assert_one_exchange(&events);
            assert_eq!(payload(&events), b"pingpong!");
        }
    });
}

fn actions(events: &mut Events) -> Vec<Action> {
    drain(events).iter().map(|(event, _)| event.action).collect()
}

#[test]
fn a_shutdown_on_a_containers_loopback_is_seen_at_both_ends_with_its_fins_number() {
    watching(CONTAINER, |_, events| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut server = listener.accept().unwrap().0;
        server.write_all(b"pong").unwrap();
        client.read_exact(&mut [0; 4]).unwrap();
        let fin = drain(events).last().unwrap().0.seq.wrapping_add(4);
        server.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(client.read(&mut [0]).unwrap(), 0);
        let found = Vec::from_iter(drain(events).iter().map(|(event, _)| (event.action, event.seq)));
        assert_eq!(found, [(Action::Close, fin), (Action::End, fin)]);
    });
}

#[test]
fn a_read_that_finds_its_connection_reset_is_an_end() {
    watching(HOST, |_, events| {
        let (mut client, server) = unix_connection();
        client.write_all(b"ping").unwrap();
        drop(server);
        drain(events);
        assert_eq!(client.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
        assert_eq!(actions(events), [Action::End]);
    });
}

fn gone_at_closes(events: &mut Events) -> Vec<u64> {
    drain(events).iter().filter(|(event, _)| event.action == Action::Close).map(|(event, _)| event.parent).collect()
}

#[test]
fn a_unix_close_says_which_ends_have_gone() {
    watching(HOST, |_, events| {
        let (client, server) = unix_connection();
        client.shutdown(std::net::Shutdown::Write).unwrap();
        drop((client, server));
        assert_eq!(gone_at_closes(events), [0, gone::OWN, gone::OWN | gone::PEER]);
    });
}

#[test]
fn a_socket_that_was_reset_on_a_containers_loopback_is_seen_to_close() {
    watching(CONTAINER, |_, events| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut server = listener.accept().unwrap().0;
        server.write_all(b"pong").unwrap();
        client.read_exact(&mut [0]).unwrap();
        drop(client);
        assert_eq!(server.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
        drop((server.try_clone(), server));
        assert_eq!(gone_at_closes(events), [0, gone::PEER]);
    });
}

/// As a mesh's sidecar calls its app.
#[test]
fn a_call_from_loopback_to_a_containers_own_address_gives_its_bytes() {
    watching(CONTAINER, |_, events| {
        assert!(Command::new("ip").args(["address", "add", "198.18.0.1/32", "dev", "lo"]).status().unwrap().success());
        let listener = TcpListener::bind("198.18.0.1:0").unwrap();
        let client = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        client.bind(&std::net::SocketAddr::from(([127, 0, 0, 6], 0)).into()).unwrap();
        client.connect(&listener.local_addr().unwrap().into()).unwrap();
        exchange(client, listener.accept().unwrap().0);
        let events = drain(events);
        assert_one_exchange(&events);
        assert_eq!(events.iter().find(|(event, _)| !event.is_hidden), None);
        assert_eq!(payload(&events), b"pingpong!");
    });
}

#[test]
fn spliced_bytes_are_copied_as_they_are_read() {
    const PROXY: &str = "import os, socket
listener = socket.create_server(('127.0.0.1', 0))
client, (out, into) = socket.create_connection(listener.getsockname()), os.pipe()
os.write(into, b'ping')
os.splice(out, client.fileno(), 4)
client.close()
listener.accept()[0].recv(9)";
    watching(CONTAINER, |_, events| {
        assert!(Command::new("python3").args(["-c", PROXY]).status().unwrap().success());
        let events = drain(events);
        let place = |action| events.iter().find(|(it, _)| it.action == action).map(|(it, _)| (it.seq, it.len));
        assert_eq!((place(Action::Received), payload(&events)), (place(Action::Splice), b"ping".to_vec()));
    });
}

#[test]
#[allow(unsafe_code)]
fn each_way_to_move_bytes_is_counted_once_and_a_peek_or_an_empty_read_is_not() {
    use std::os::fd::AsRawFd;

    use nix::libc;
    watching(HOST, |_, events| {
        let (client, mut server) = unix_connection();
        let (client, mut file) = (Socket::from(client), tempfile::tempfile().unwrap());
        file.write_all(b"a file").unwrap();
        drain(events);
        client.send(b"a").and_then(|_| client.send_vectored(&[IoSlice::new(b"bc")])).unwrap();
        let mut parts = [3, 4].map(|iov_len| libc::iovec { iov_base: b"defg".as_ptr().cast_mut().cast(), iov_len });
        // SAFETY: an empty `mmsghdr` is valid, and the buffers outlive the calls.
        unsafe {
            let mut messages: [libc::mmsghdr; 2] = std::mem::zeroed();
            for (message, part) in messages.iter_mut().zip(&mut parts) {
                (message.msg_hdr.msg_iov, message.msg_hdr.msg_iovlen) = (part, 1);
            }
            assert_eq!(libc::sendmmsg(client.as_raw_fd(), messages.as_mut_ptr(), 2, 0), 2);
            assert_eq!(libc::recv(server.as_raw_fd(), [0u8; 4].as_mut_ptr().cast(), 4, libc::MSG_PEEK), 4);
            assert_eq!(libc::read(server.as_raw_fd(), [0u8; 4].as_mut_ptr().cast(), 0), 0);
            assert_eq!(libc::sendfile(client.as_raw_fd(), file.as_raw_fd(), &mut 0, 6), 6);
        }
        assert_eq!(server.read_vectored(&mut [std::io::IoSliceMut::new(&mut [0; 5])]).unwrap(), 5);
        server.read_exact(&mut [0; 11]).unwrap();
        let events = drain(events);
        let bytes = |action| events.iter().filter(|(it, _)| it.action == action).map(|(it, _)| it.len).sum::<u32>();
        assert_eq!([Action::Write, Action::Read].map(bytes), [16, 16]);
        assert!(events.iter().all(|(event, _)| event.action != Action::End));
    });
}

#[test]
fn a_read_keeps_its_socket_though_another_thread_closes_the_descriptor() {
    use std::os::fd::AsRawFd;
    watching(HOST, |_, events| {
        let (mut client, server) = unix_connection();
        let (copy, (tell, told)) = (server.try_clone().unwrap(), std::sync::mpsc::channel());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                tell.send(nix::unistd::gettid()).unwrap();
                (&copy).read_exact(&mut [0; 4]).unwrap();
            });
            let call = format!("/proc/self/task/{}/syscall", told.recv().unwrap());
            let descriptor = format!("{:#x}", copy.as_raw_fd());
            while std::fs::read_to_string(&call).unwrap().split(' ').nth(1) != Some(&descriptor) {
                std::thread::yield_now();
            }
            // SAFETY: both descriptors are open, and stay so.
            #[allow(unsafe_code)]
            unsafe {
                nix::libc::dup2(client.as_raw_fd(), copy.as_raw_fd())
            };
            client.write_all(b"ping").unwrap();
        });
        let events = drain(events);
        let ports = |action| events.iter().find(|(it, _)| it.action == action).unwrap().0.ports;
        let [own, peer] = ports(Action::Write);
        assert_eq!(ports(Action::Read), [peer, own]);
    });
}

#[test]
fn a_unix_socket_is_closed_only_with_its_last_descriptor() {
    watching(HOST, |_, events| {
        let (_client, server) = unix_connection();
        drop(server.try_clone());
        assert_eq!(actions(events), [Action::Connect]);
        drop(server);
        assert_eq!(actions(events), [Action::Close]);
    });
}

#[test]
fn a_server_that_has_not_accepted_a_unix_connection_has_not_closed_it() {
    watching(HOST, |_, events| {
        let address = SocketAddr::from_abstract_name("app").unwrap();
        let _listener = UnixListener::bind_addr(&address).unwrap();
        UnixStream::connect_addr(&address).unwrap().shutdown(std::net::Shutdown::Both).unwrap();
        assert_eq!(actions(events), [Action::Connect, Action::Close, Action::Close]);
    });
}

#[test]
fn a_server_is_seen_to_read_and_close_after_its_unix_client_has_left() {
    watching(HOST, |_, events| {
        let (mut client, mut server) = unix_connection();
        client.write_all(b"ping").unwrap();
        drop(client);
        let [own, peer] = drain(events)[0].0.ports;
        server.read_exact(&mut [0; 4]).unwrap();
        drop(server);
        let found = Vec::from_iter(drain(events).iter().map(|(event, _)| (event.action, event.ports)));
        assert_eq!(found, [Action::Read, Action::End, Action::Close].map(|action| (action, [peer, own])));
    });
}

#[test]
fn a_unix_client_with_a_name_of_its_own_is_seen_as_any_other() {
    watching(HOST, |_, events| {
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name("app").unwrap()).unwrap();
        let client = Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
        client.bind(&SockAddr::unix("\0client").unwrap()).unwrap();
        client.connect(&SockAddr::unix("\0app").unwrap()).unwrap();
        let server = { listener }.accept().unwrap().0;
        exchange(client, server);
        assert_one_exchange(&drain(events));
    });
}

#[test]
fn containers_with_one_socket_name_have_different_ports() {
    watching(CONTAINER, |probes, events| {
        unix_connection();
        let port = drain(events)[0].0.ports[1];
        in_new_network(|inode| {
            probes.watch(&BTreeMap::from([(inode, CONTAINER)])).unwrap();
            unix_connection();
            assert_ne!(drain(events)[0].0.ports[1], port);
        });
    });
}

#[test]
fn a_full_queue_refuses_only_a_client_that_gives_up_and_only_once() {
    watching(HOST, |_, events| {
        let [listener, first, patient, hasty] =
            [(); 4].map(|()| Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None).unwrap());
        let address = SockAddr::unix("\0app").unwrap();
        listener.bind(&address).and_then(|()| listener.listen(0)).and_then(|()| first.connect(&address)).unwrap();
        drain(events);
        [&patient, &hasty].repeat(3).into_iter().for_each(|client| _ = client.connect(&address).unwrap_err());
        drop(hasty);
        assert_eq!(actions(events), [Action::Connect, Action::Abandon]);
        let _accepted = listener.accept().unwrap();
        { patient }.connect(&address).unwrap();
        assert!(!actions(events).contains(&Action::Abandon));
    });
}

#[test]
fn a_unix_client_that_shuts_its_socket_down_has_ended_it_first() {
    watching(HOST, |_, events| {
        let (mut client, _server) = unix_connection();
        client.shutdown(std::net::Shutdown::Both).unwrap();
        assert_eq!(client.read(&mut [0]).unwrap(), 0);
        assert_eq!(actions(events), [Action::Connect, Action::Close, Action::End]);
    });
}

#[test]
fn a_refused_unix_connection_is_an_attempt_on_its_servers_port() {
    watching(HOST, |_, events| {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("app.sock");
        let listener = UnixListener::bind(&path).unwrap();
        let _client = UnixStream::connect(&path).unwrap();
        let port = drain(events)[0].0.ports[1];
        drop(listener);
        UnixStream::connect(&path).unwrap_err();
        std::fs::remove_file(&path).unwrap();
        UnixStream::connect(&path).unwrap_err();
        UnixStream::connect("/var/run/nscd/absent").unwrap_err();
        let found = Vec::from_iter(drain(events).iter().map(|(event, _)| (event.action, event.ports[1])));
        assert_eq!(found, [(Action::Connect, port), (Action::Abandon, port)].repeat(2));
    });
}

#[test]
fn a_write_to_a_peer_that_has_gone_is_reported_with_its_socket() {
    watching(HOST, |_, events| {
        let (mut client, server) = unix_connection();
        drop(server);
        let socket = drain(events)[0].0.socket;
        client.write_all(b"ping").unwrap_err();
        let found = Vec::from_iter(drain(events).iter().map(|(event, _)| (event.action, event.socket)));
        assert_eq!(found, [(Action::Fail, socket)]);
    });
}

#[test]
fn a_long_write_of_many_buffers_gives_all_of_its_bytes() {
    watching(HOST, |_, events| {
        let (mut client, _server) = unix_connection();
        assert_eq!(client.write_vectored(&[IoSlice::new(&[7; 1000]); 100]).unwrap(), 100_000);
        assert_eq!(payload(&drain(events)).len(), 100_000);
        assert_eq!(client.write_vectored(&[IoSlice::new(&[7; 10]); 1024]).unwrap(), 10_240);
        assert_eq!(payload(&drain(events)).len(), 10_240);
    });
}

#[test]
fn writes_that_lose_their_bytes_to_a_nearly_full_ring_are_counted() {
    watching(HOST, |_, events| {
        let (mut client, mut server) = unix_connection();
        for _ in 0..4000 {
            client.write_all(&[7; 4000]).unwrap();
            server.read_exact(&mut [0; 4000]).unwrap();
        }
        let bare = 4000 - payload(&drain(events)).len() as u64 / 4000;
        assert!(bare > 0);
        assert_eq!([Lost::Event, Lost::Bytes].map(|kind| events.take_lost(kind).unwrap()), [0, bare]);
    });
}

#[test]
fn a_pair_of_sockets_and_a_log_give_no_bytes() {
    watching(HOST, |_, events| {
        let (one, other) = UnixStream::pair().unwrap();
        exchange(one, other);
        let (mut log, _journal) = unix_connection();
        log.shutdown(std::net::Shutdown::Read).unwrap();
        log.write_all(b"a line\n").unwrap();
        assert_eq!(payload(&drain(events)), b"");
    });
}

#[test]
fn a_process_outside_the_watched_namespace_gives_no_event_and_gets_no_uprobe() {
    const CALLER: &str = "import socket, sys
server = socket.create_server(('127.0.0.1', 0))
socket.create_connection(server.getsockname()).send(b'ping')
print(flush=True)
sys.stdin.read()";
    let follow_caller = |probes: &mut Probes| {
        let mut python = Command::new("python3");
        let mut python = python.args(["-c", CALLER]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        python.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let (runtime, plan) =
            Runtime::of(python.id(), reqpath_probe::Traits { has_event_loop: true, ..Default::default() }).unwrap();
        assert_eq!(runtime, Runtime::Python);
        let outcome = probes.follow(&plan.unwrap());
        python.wait().unwrap();
        outcome.map_err(|cause| cause.to_string())
    };
    watching(CONTAINER, |probes, events| {
        in_new_network(|_| {
            call_over_tcp();
            assert_eq!(follow_caller(probes), Err("needs a process that is watched".into()));
        });
        assert_eq!(drain(events), []);
        assert_eq!(follow_caller(probes), Ok(()));
        assert_eq!(payload(&drain(events)), b"ping");
        probes.watch(&BTreeMap::new()).unwrap();
        call_over_tcp();
        assert_eq!(drain(events), []);
    });
}

#[test]
fn events_that_find_the_ring_full_are_counted() {
    watching(HOST, |_, events| {
        let (mut client, mut server) = unix_connection();
        drain(events);
        for _ in 0..20_000 {
            client.write_all(&[7; 4000]).unwrap();
            server.read_exact(&mut [0; 4000]).unwrap();
        }
        let (kept, lost) = (drain(events).len() as u64, events.take_lost(Lost::Event).unwrap());
        assert!(lost > 0);
        assert_eq!(kept + lost, 3 * 20_000);
    });
}
