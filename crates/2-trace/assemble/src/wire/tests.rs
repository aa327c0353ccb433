//! Workers of different builds.

use bytes::Bytes;
use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{DoubtCause, JOIN_PARTITIONS, Linked, Rating, SECOND_NS, Span, Trace, View, WorkerId};

use super::envelope::{Envelope, MESSAGES, NEWS, Part};
use super::span::{Base, read_details};
use super::{Dictionary, Encoder, Eye, Sheet};
use crate::Assembler;

const RECORDED: &[u8] = include_bytes!("format-3.bin");
const NOW_NS: i64 = 1_800_000_000 * SECOND_NS;

/// The client's and the server's side of a call between hosts `a` and `b`.
fn call(number: u32) -> [Span; 2] {
    let ends = [format!("10.0.0.1:{}", 40_000 + number), "10.0.0.2:80".into()];
    [(0, "a", "client"), (1, "b", "server")].map(|(side, host, kind)| {
        let (id, start_ns) = (2 * number as usize + side, NOW_NS + i64::from(number) * 1_234_567 + side as i64);
        let record = serde_json::json!({
            "id": format!("{id:016x}"), "host": host, "service": host, "instance": "main", "kind": kind,
            "method": "GET /", "start_ns": start_ns, "end_ns": start_ns + 9000 - 2000 * side as i64,
            "local": ends[side], "peer": ends[1 - side], "seq": number, "status": 200, "error": false, "req_bytes": 7,
        });
        Span { ordinal: number.into(), ..serde_json::from_value::<reqpath_records::Record>(record).unwrap().span }
    })
}

/// Worker 0 has the callers and worker 1 the callees. `carry` gives what worker 0 gets in place of each of worker 1's
/// messages.
fn assemble(mut carry: impl FnMut(Bytes) -> Bytes) -> Vec<Trace> {
    use reqpath_records::Fragment::{Lone, Request};
    let join_partitions =
        (0..JOIN_PARTITIONS).map(|join_partition| (join_partition, WorkerId(join_partition as u16 % 2)));
    let view = std::sync::Arc::new(
        View::alone(WorkerId(0)).next([WorkerId(0), WorkerId(1)].into_iter().collect(), join_partitions),
    );
    let mut workers = [0, 1].map(|side| {
        let mut assembler = Assembler::new(2, 0);
        assembler.take_lease(WorkerId(side));
        assembler.enter_view(view.clone());
        let fragment = |span| match side {
            0 => Lone { call: span, why: reqpath_records::Parentless::Background },
            _ => Request { request: span, calls: Vec::new(), confidence: Rating::new(DoubtCause::Timing, 0.75) },
        };
        let mut linked = Linked::empty(["a", "b"][usize::from(side)].into());
        linked.fragments.extend((0..8).map(|number| fragment(call(number)[usize::from(side)])));
        assembler.accept(&[&linked]);
        assembler
    });
    let mut sealed = Vec::new();
    for side in (0..2).cycle().take(12) {
        let step = workers[side].step(NOW_NS, NOW_NS);
        sealed.extend(step.sealed);
        for (_, message) in step.outgoing {
            workers[1 - side].receive(WorkerId(side as u16), if side == 1 { carry(message) } else { message }).unwrap();
        }
    }
    sealed.sort_by_key(|trace| trace.root().span.id);
    sealed
}

fn assert_whole(traces: &[Trace]) {
    let spans = traces.iter().map(|trace| Vec::from_iter(trace.spans.iter().map(|placed| placed.span)));
    assert_eq!(Vec::from_iter(spans), Vec::from_iter((0..8).map(call)));
    assert!(traces.iter().all(|trace| trace.is_complete() && trace.confidence == Some(0.75)));
}

/// If this fails, nodes can no longer be upgraded one at a time. [`super::envelope`] says what may change.
#[test]
fn recorded_messages_of_this_format_are_still_read() {
    let mut recorded = Reader(RECORDED);
    let mut next = || recorded.narrow().and_then(|length| recorded.take(length)).map(Bytes::from_static);
    assert_whole(&assemble(|_| next().unwrap()));
}

#[test]
#[ignore = "for a format that no release has yet"]
fn record_messages() {
    let mut out = Writer::default();
    assemble(|message| {
        out.number(message.len() as u64);
        out.0.extend_from_slice(&message);
        message
    });
    std::fs::write(concat!(env!("CARGO_MANIFEST_DIR"), "/src/wire/format-3.bin"), out.0).unwrap();
}

#[test]
fn parts_and_messages_that_a_later_build_adds_are_passed_over() {
    let mut later_message = Writer::default();
    [3 << 3 | 1, 3, 9, 9, 9].into_iter().for_each(|number| later_message.number(number));
    assert_whole(&assemble(|message| {
        let envelope = Envelope::open(&message).unwrap();
        let longer = Vec::from_iter(envelope.parts.iter().map(|part| match part.kind {
            MESSAGES => [&later_message.0, part.bytes, &later_message.0].concat(),
            NEWS => [part.bytes, b"a new list"].concat(),
            _ => part.bytes.to_vec(),
        }));
        let known = envelope.parts.iter().zip(&longer).map(|(part, bytes)| Part { bytes, ..*part });
        Envelope { parts: [Part::of(99, b"a new part")].into_iter().chain(known).collect(), ..envelope }.close()
    }));
}

#[test]
fn so_is_a_field_that_it_adds_to_a_span() {
    let (span, mut encoder, mut out) = (call(5)[0], Encoder::default(), Sheet::default());
    let core = encoder.write_core(&span, &mut Sheet::default());
    encoder.write_details((&span, &core), None, None, &mut Base::default(), &mut out);
    // The fifth flag, above the bit that gives their length.
    out.content_mut()[0] |= 1 << 5;
    let mut more = Writer::default();
    more.text("a new field");
    more.number(42);
    out.extend(&more.0);
    let (text, mut read) = (&mut out.text(0), Span { start_ns: 0, end_ns: Some(9000), req_bytes: 0, ..call(0)[0] });
    read_details(text, &Dictionary::default(), &mut Base::default(), &mut read);
    assert_eq!((read.id, read.end_ns, read.req_bytes, text.read(Eye::number)), (span.id, span.end_ns, 7, 42));
}

#[test]
fn a_new_worker_is_not_told_the_names_of_long_gone_processes() {
    let accept = |assembler: &mut Assembler, numbers: std::ops::Range<u32>| {
        let (mut linked, why) = (Linked::empty("a".into()), reqpath_records::Parentless::Background);
        linked.fragments.extend(numbers.map(|number| {
            let instance = reqpath_records::Instance::named("a", "a", &format!("pod-{number}"));
            reqpath_records::Fragment::Lone { call: Span { instance, ..call(number)[0] }, why }
        }));
        assembler.accept(&[&linked]);
    };
    let (mut assembler, later_ns) = (Assembler::new(1, 0), NOW_NS + 24 * 3600 * SECOND_NS);
    accept(&mut assembler, 0..1000);
    (NOW_NS..=later_ns).step_by(600 * SECOND_NS as usize).for_each(|now_ns| drop(assembler.step(now_ns, now_ns)));
    let (workers, join_partitions) = (
        [WorkerId(0), WorkerId(1)].into_iter().collect(),
        (0..JOIN_PARTITIONS).map(|join_partition| (join_partition, WorkerId(1))),
    );
    assembler.enter_view(View::alone(WorkerId(0)).next(workers, join_partitions).into());
    accept(&mut assembler, 1000..1001);
    let messages = assembler.step(later_ns, later_ns).outgoing;
    let parts = messages.iter().flat_map(|(_, message)| Envelope::open(message).unwrap().parts);
    let bytes: usize = parts.filter(|part| part.kind == NEWS).map(|part| part.bytes.len()).sum();
    assert!(bytes < 1000, "{bytes} bytes name processes that ended a day ago");
}
