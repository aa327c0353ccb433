//! What a live capture misses without probes. Each test captures only in a network namespace that it has made.
//! Without root and `ip` they fail for want of one.
#![cfg(target_os = "linux")]

use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;

use nix::sched::{CloneFlags, unshare};
use reqpath_capture::Options;
use reqpath_capture::live::{Capture, Scope, SteadyClock, Tap};
use reqpath_records::Kind;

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
    capture.run([&AtomicBool::new(true), &AtomicBool::new(false)], drop, || true, sink).unwrap();
    callers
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
