//! What a live capture misses without probes. Each test captures only in a network namespace that it has made.
//! Without root and `ip` they fail for want of one.
#![cfg(target_os = "linux")]

use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use nix::sched::{CloneFlags, unshare};
use reqpath_capture::Options;
use reqpath_capture::live::{Capture, Scope, SteadyClock, Tap};
use reqpath_records::{Batch, Blindness, Kind, Unproven};

/// The services of the calls that a Python program gives, which is named `shop` and ends before its packets are read.
fn callers(program: &str) -> Vec<String> {
    let mut callers = Vec::new();
    if unshare(CloneFlags::CLONE_NEWNET).is_err()
        || Command::new("ip").args(["link", "set", "lo", "up"]).status().is_err()
    {
        return callers;
    }
    let (scope, clock) = (Scope { without_probes: true, ..Scope::default() }, SteadyClock::start());
    let capture =
        Capture::open(&Options::new("host".into()), &scope, Tap::open(&scope, clock).unwrap(), clock).unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", program]).env("OTEL_SERVICE_NAME", "shop").stdin(Stdio::null());
    assert!(python.status().unwrap().success());
    let sink = |report: reqpath_capture::Report| {
        let calls = report.batch.spans.iter().filter(|span| span.kind == Kind::Client);
        callers.extend(calls.map(|call| call.instance.service().to_string()));
        Ok(())
    };
    capture.run([&AtomicBool::new(true), &AtomicBool::new(false)], drop, || true, || None, sink).unwrap();
    callers
}

/// Of a capture that runs beside a Python program named `shop`. Its function `serve` starts another, under a name.
fn batches_beside(program: &str) -> Vec<Batch> {
    const PRELUDE: &str = r"import os, subprocess, sys, time
from socket import *
def serve(name, code, *sockets):
    environment, code = dict(os.environ, OTEL_SERVICE_NAME=name), 'from socket import *\n' + code
    return subprocess.Popen([sys.executable, '-c', code], env=environment, pass_fds=[it.fileno() for it in sockets])
def call():
    with create_server(('127.0.0.1', 0)) as web, create_connection(web.getsockname()) as user, web.accept()[0] as served:
        for _ in range(8):
            user.send(b'GET / HTTP/1.1\r\n\r\n'), served.recv(99), time.sleep(0.2)
            served.send(b'HTTP/1.1 204 No Content\r\n\r\n'), user.recv(99)
";
    unshare(CloneFlags::CLONE_NEWNET).expect("this needs root");
    Command::new("ip").args(["link", "set", "lo", "up"]).status().expect("this needs `ip`");
    let (scope, clock) = (Scope { without_probes: true, ..Scope::default() }, SteadyClock::start());
    let capture =
        Capture::open(&Options::new("host".into()), &scope, Tap::open(&scope, clock).unwrap(), clock).unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", &[PRELUDE, program].concat()]).env("OTEL_SERVICE_NAME", "shop").stdin(Stdio::null());
    let (mut python, stop, mut batches) = (python.spawn().unwrap(), AtomicBool::new(false), Vec::new());
    let sink = |report: reqpath_capture::Report| {
        batches.push(report.batch);
        stop.store(python.try_wait()?.is_some(), Ordering::Relaxed);
        Ok(())
    };
    capture.run([&stop, &AtomicBool::new(false)], drop, || true, || None, sink).unwrap();
    assert!(python.wait().unwrap().success());
    batches
}

fn is_blind(kind: Blindness, batches: &[Batch]) -> bool {
    let mut spots = batches.iter().flat_map(|batch| &batch.coverage).flat_map(|coverage| &coverage.blind_spots);
    spots.any(|spot| spot.kind == kind && spot.instance.is_none_or(|it| it.service().as_str() == "shop"))
}

#[test]
fn a_client_of_a_unix_socket_is_a_blind_spot_unless_that_only_takes_logs() {
    for (name, one_way, expected) in
        [("cache", "", true), ("app-log", "", false), ("sink", "client.shutdown(SHUT_RD)", false)]
    {
        let program = format!(
            r"server, client = socket(AF_UNIX), socket(AF_UNIX)
server.bind('\0{name}'), server.listen()
peer = serve('peer', f'socket(fileno={{server.fileno()}}).accept()[0].recv(1)', server)
server.close(), client.connect('\0{name}')
{one_way}
call(), client.close(), peer.wait()"
        );
        assert_eq!(is_blind(Blindness::UnixPeer, &batches_beside(&program)), expected, "{name}");
    }
}

#[test]
fn so_is_one_whose_udp_is_answered() {
    for (answer, expected) in [("server.sendto(*server.recvfrom(999))", true), ("", false)] {
        let program = format!(
            r"server, client = socket(type=SOCK_DGRAM), socket(type=SOCK_DGRAM)
server.bind(('127.0.0.1', 4433)), client.sendto(bytes(900), ('127.0.0.1', 4433))
{answer}
call()"
        );
        assert_eq!(is_blind(Blindness::UdpExchange, &batches_beside(&program)), expected);
    }
}

#[test]
fn so_is_a_host_whose_neighbour_is_silent_though_no_look_finds_the_attempt() {
    for (attempt, expected) in [("hasty.connect_ex(('198.18.0.2', 80))", true), ("pass", false)] {
        let program = format!(
            r"os.system('ip link add near type veth peer name far; ip link set near up; ip link set far up')
os.system('ip address add 198.18.0.1/24 dev near')
with socket(type=SOCK_STREAM | SOCK_NONBLOCK) as hasty: {attempt}
call()"
        );
        assert_eq!(is_blind(Blindness::SilentNeighbour, &batches_beside(&program)), expected);
    }
}

#[test]
fn no_request_is_surely_of_the_process_that_only_handed_its_socket_over() {
    let program = r#"listener = create_server(('127.0.0.1', 8080))
user = serve('user', r'''import time
for _ in range(12):
    time.sleep(0.3)
    with create_connection(('127.0.0.1', 8080)) as it: it.send(b'GET / HTTP/1.1\r\n\r\n'), it.recv(99)''')
for _ in range(12):
    with listener.accept()[0] as taken:
        answer = 'read line; read line; printf "HTTP/1.1 204 No Content\\r\\n\\r\\n"'
        subprocess.run(['sh', '-c', answer], stdin=taken, stdout=taken, env={'OTEL_SERVICE_NAME': 'handler'})
user.wait()"#;
    let spans = batches_beside(program).into_iter().flat_map(|batch| batch.spans);
    let requests = Vec::from_iter(spans.filter(|span| span.kind == Kind::Server));
    assert_eq!(requests.len(), 12);
    for request in requests {
        let is_right = request.instance.service().as_str() == "handler";
        assert!(is_right || request.facts.unproven.intersects(Unproven::OWNER), "{request:?}");
    }
}

#[test]
fn no_call_of_a_launcher_is_surely_that_of_the_service_that_it_became() {
    const CALL: &str = r"import os, sys
from socket import *
def call(web, path):
    user = create_connection(web.getsockname())
    served = web.accept()[0]
    user.send(b'GET %s HTTP/1.1\r\n\r\n' % path), served.recv(99)
    served.send(b'HTTP/1.1 204 No Content\r\n\r\n'), user.recv(99)
    return user, served
";
    const LAUNCHER: &str = "web = create_server(('127.0.0.1', 8080))
ends = call(web, b'/config')
for it in [web, *ends[:int(sys.argv[1])]]: it.set_inheritable(True)
os.execve(sys.executable, ['python3', '-c', sys.argv[2], str(web.fileno())], {'OTEL_SERVICE_NAME': 'shop'})";
    const SERVICE: &str = "web = socket(fileno=int(sys.argv[1]))
pool = create_connection(web.getsockname()), web.accept()
print(flush=True), input()
ends = call(web, b'/orders')
print(flush=True), input()";
    // The service inherits the launcher's connection, or else is the only one that is known to call that server.
    for inherited_sockets in ["2", "0"] {
        unshare(CloneFlags::CLONE_NEWNET).expect("this needs root");
        Command::new("ip").args(["link", "set", "lo", "up"]).status().expect("this needs `ip`");
        let (scope, clock) = (Scope { without_probes: true, ..Scope::default() }, SteadyClock::start());
        let (tap, mut python) = (Tap::open(&scope, clock).unwrap(), Command::new("python3"));
        python.args(["-c", &[CALL, LAUNCHER].concat(), inherited_sockets, &[CALL, SERVICE].concat()]);
        python.env("OTEL_SERVICE_NAME", "launcher").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut python = python.spawn().unwrap();
        python.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let capture = Capture::open(&Options::new("host".into()), &scope, tap, clock).unwrap();
        python.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        python.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let mut calls = Vec::new();
        let sink = |report: reqpath_capture::Report| {
            let spans = report.batch.spans.iter().filter(|span| span.kind == Kind::Client);
            calls.extend(spans.map(|it| (it.method.as_str(), it.instance.service().as_str(), it.facts.unproven)));
            Ok(())
        };
        capture.run([&AtomicBool::new(true), &AtomicBool::new(false)], drop, || true, || None, sink).unwrap();
        python.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        assert!(python.wait().unwrap().success());
        assert_eq!(calls, [("GET /config", "shop", Unproven::OWNER), ("GET /orders", "shop", Unproven::NONE)]);
    }
}

/// So the calls that its server makes in turn have no request, and count as requests of their own.
#[test]
#[should_panic(expected = "the call is unseen")]
fn known_issue_a_call_on_a_unix_socket_has_no_span() {
    let program = r"from socket import *
server, client = socket(AF_UNIX), socket(AF_UNIX)
server.bind('\0app'), server.listen(), client.connect('\0app'), client.send(b'GET / HTTP/1.1\r\n\r\n')";
    assert_eq!(callers(program), ["shop"], "the call is unseen");
}

#[test]
#[should_panic(expected = "its process is unknown")]
fn known_issue_a_quick_dns_query_has_no_process() {
    let program = r"from socket import *
socket(AF_INET, SOCK_DGRAM).sendto(b'\0\1\1\0\0\1' + bytes(6) + b'\4cart\0\0\1\0\1', ('127.0.0.1', 53))";
    assert_eq!(callers(program), ["shop"], "its process is unknown");
}
