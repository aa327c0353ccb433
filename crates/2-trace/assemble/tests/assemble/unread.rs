//! Calls of which only one end could be read.

use reqpath_records::{Span, Trace};

use crate::scenes::{assemble, call, lone, request};

fn unread(span: Span) -> Span {
    Span { method: "TLS".into(), opaque: true, status: 0, error: None, resp_bytes: 90, ..span }
}

fn broken(span: Span) -> Span {
    Span { method: "GET /broken".into(), status: 503, error: Some(true), resp_bytes: 68, ..span }
}

fn join(client: Span, server: Span) -> Trace {
    let [trace] = assemble(vec![lone(client), request(server, &[])]).try_into().unwrap();
    trace
}

fn readings(trace: &Trace) -> Vec<(&str, u16, Option<bool>)> {
    trace.spans.iter().map(|placed| (placed.span.method.as_str(), placed.span.status, placed.span.error)).collect()
}

#[test]
fn either_end_takes_the_name_and_outcome_of_the_other() {
    let [client, server] = call(1, 1, 2, 0, 10);
    for trace in [join(unread(client), broken(server)), join(broken(client), unread(server))] {
        assert_eq!(readings(&trace), [("GET /broken", 503, Some(true)); 2]);
        assert_eq!(trace.first_failure.map(|failure| failure.span), Some(1));
    }
}

#[test]
fn an_end_that_saw_no_response_takes_only_the_name() {
    let [client, server] = call(1, 1, 2, 0, 10);
    let trace = join(Span { resp_bytes: 0, ..unread(client) }, broken(server));
    assert_eq!(readings(&trace)[0], ("GET /broken", 0, None));
    let trace = join(Span { status: 0, resp_bytes: 0, ..broken(client) }, unread(server));
    assert_eq!(readings(&trace)[1], ("GET /broken", 0, None));
}
