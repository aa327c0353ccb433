use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{Fragment, Kind, MILLISECOND_NS, SECOND_NS, Span, SpanId};

use crate::engine::{Engine, Round};
use crate::flow::Flow;
use crate::holders::Holders;
use crate::horizon::Horizon;
use crate::testing::span;
use crate::window::{Changes, Window};
use crate::workers::Workers;

const ROUND_NS: i64 = 500 * MILLISECOND_NS;
const REQUESTS: i64 = 3000;
const INTERVAL_NS: i64 = 20 * MILLISECOND_NS;

/// Each request makes one call, and never meets another.
fn requests() -> Vec<[Span; 2]> {
    let mut random = SmallRng::seed_from_u64(1);
    Vec::from_iter((0..REQUESTS).map(|number| {
        let at_ns = SECOND_NS + number * INTERVAL_NS + random.random_range(0..4 * MILLISECOND_NS);
        let sent_ns = at_ns + random.random_range(150_000..300_000);
        let replied_ns = sent_ns + random.random_range(4 * MILLISECOND_NS..8 * MILLISECOND_NS);
        let end_ns = replied_ns + random.random_range(150_000..300_000);
        [span(Kind::Server, at_ns, end_ns), span(Kind::Client, sent_ns, replied_ns)]
    }))
}

/// Gives each request's calls with its confidence, in order of start, and the number of nodes that the graph has had.
fn link(spans: &[Span]) -> (Vec<(Vec<SpanId>, f32)>, usize) {
    let (mut flow, mut window, holders, workers) = <(Flow, Window, Holders, Workers)>::default();
    let rounds = spans.iter().map(Span::last_ns).max().unwrap() / ROUND_NS + 1;
    for number in 1..=rounds {
        let horizon = Horizon { watermark_ns: number * ROUND_NS, is_final: number == rounds, effort: 1.0 };
        let finished = Vec::from_iter(spans.iter().filter(|span| span.last_ns() / ROUND_NS == number - 1));
        let mut changes = Changes::default();
        window.admit(&finished, &[], &mut changes);
        let (finished, changes, holders, workers) = (&finished[..], &changes, &holders, &workers);
        flow.advance(&mut window, Round { finished, open: &[], changes, horizon, holders, workers });
    }
    window.fragments.sort_by_key(|fragment| fragment.head().start_ns);
    let requests = window.fragments.iter().filter_map(|fragment| match fragment {
        Fragment::Request { calls, confidence, .. } => {
            Some((calls.iter().map(|call| call.span.id).collect(), confidence.get()))
        }
        _ => None,
    });
    (requests.collect(), flow.graph.nodes.next_id() as usize)
}

#[test]
fn most_requests_skip_the_graph_whatever_ties_their_calls_to_them() {
    let ties: [fn(&mut Span, &mut Span); 4] = [
        |_, _| {},
        |request, call| call.shares = Some(request.id),
        |request, call| request.facts.observed = Some(call.id),
        |request, call| call.facts.observed = Some(request.id),
    ];
    for tie in ties {
        let mut requests = requests();
        requests.iter_mut().for_each(|[request, call]| tie(request, call));
        let (linked, nodes) = link(requests.as_flattened());
        assert!(linked.iter().map(|it| &it.0[..]).eq(requests.iter().map(|[_, call]| std::slice::from_ref(&call.id))));
        assert!(linked[REQUESTS as usize / 2..].iter().all(|it| it.1 > 0.97));
        assert!(nodes < REQUESTS as usize, "the graph has had {nodes} nodes");
    }
}

#[test]
fn a_timer_that_begins_later_is_not_given_to_the_requests_that_it_falls_into() {
    let requests = requests();
    let ticks_ns = (0..100).map(|tick| 40 * SECOND_NS + tick * 203 * MILLISECOND_NS);
    let ticks = ticks_ns.map(|at_ns| span(Kind::Client, at_ns, at_ns + MILLISECOND_NS));
    let (linked, _) = link(&Vec::from_iter(requests.as_flattened().iter().copied().chain(ticks)));
    let wrong = linked.iter().zip(&requests).filter(|((calls, _), [_, own])| calls != &[own.id]).count();
    assert!(wrong <= 3, "{wrong} requests have other calls, of about 25 that hold a tick");
}
