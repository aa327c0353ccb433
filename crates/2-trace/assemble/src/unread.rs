//! An end that could not read a call, as with Java's TLS, takes what the other end has read of it.

use reqpath_records::{Exchange, Facts, Kind, PlacedSpan, Span};

pub(crate) fn name_unread_ends(spans: &mut [PlacedSpan]) {
    for callee in 1..spans.len() {
        let (earlier, [PlacedSpan { span: server, parent, .. }, ..]) = spans.split_at_mut(callee) else { return };
        let Some(caller) = parent.filter(|_| server.kind == Kind::Server) else { continue };
        let client = &mut earlier[caller as usize].span;
        match (client.opaque, server.opaque) {
            (true, false) => take_reading(client, server),
            (false, true) => take_reading(server, client),
            _ => {}
        }
    }
}

/// The outcome is shared only if both ends saw the response. An end that gave up, or was cut off, has its own.
fn take_reading(unread: &mut Span, read: &Span) {
    if unread.exchange() != Exchange::Call || read.exchange() == Exchange::Connect {
        return;
    }
    let Facts { protocol, exchange, statement, outcome, .. } = read.facts;
    (unread.method, unread.facts) = (read.method, Facts { protocol, statement, ..unread.facts });
    // A long poll is no slow call at either end. A message has one sender.
    unread.facts.exchange = exchange.filter(|exchange| *exchange == Exchange::Wait);
    let has_response = |span: &Span| span.end_ns.is_some() && span.resp_bytes > 0 && !span.lacks_answer();
    if unread.error.is_none() && has_response(unread) && has_response(read) {
        (unread.status, unread.error, unread.facts.outcome, unread.opaque) = (read.status, read.error, outcome, false);
    }
}
