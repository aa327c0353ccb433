use reqpath_records::{Inference, Kind, MILLISECOND_NS};

use super::*;
use crate::testing::span;
use crate::window::{Changes, Slot};

/// A request of 8.1 ms has been decided without the call that ran from 1.0 to 2.9 ms, beside a rival that is open.
struct Scene {
    claims: Claims,
    window: Window,
    request: Span,
    call: Slot,
}

impl Scene {
    fn new() -> Self {
        let at = |us: i64| SECOND_NS + us * 1000;
        let (request, call) = (span(Kind::Server, at(0), at(8100)), span(Kind::Client, at(1000), at(2900)));
        let rival = Span { end_ns: None, ..span(Kind::Server, at(-2000), 0) };
        let (mut window, mut changes) = (Window::default(), Changes::default());
        window.admit(&[&request, &call], &[&rival], &mut changes);
        window.release(changes.admitted[0], 0.994);
        window.note_wanted(changes.admitted[1], 1.0);
        let mut scene = Scene { claims: Claims::default(), window, request, call: changes.admitted[1] };
        assert_eq!(scene.confidence_at(1250, false), None, "it did not stay");
        scene
    }

    fn confidence_at(&mut self, ms: i64, is_final: bool) -> Option<f32> {
        self.claims.follow(
            &mut self.window,
            0,
            Horizon { watermark_ns: ms * MILLISECOND_NS, is_final, effort: 1.0 },
            0,
        );
        self.window.fragments.drain(..).find_map(|fragment| match fragment {
            Fragment::Request { confidence, .. } => Some(confidence.get()),
            _ => None,
        })
    }
}

#[test]
fn a_request_is_not_sure_once_the_call_that_it_stayed_for_is_given_up() {
    let mut scene = Scene::new();
    assert_eq!(scene.confidence_at(1750, false), None);
    scene.window.leave_unlinked(scene.call, Parentless::NotFound);
    assert!(scene.confidence_at(2000, false).unwrap() < 0.5);
}

#[test]
fn it_is_as_sure_as_before_if_the_call_proves_to_be_anothers_or_background_work() {
    let [mut taken, mut background] = [Scene::new(), Scene::new()];
    taken.window.detach(taken.call, SpanId(1), Inference { confidence: 0.999, runners_up: Box::default() });
    background.window.leave_unlinked(background.call, Parentless::Background);
    assert_eq!([taken, background].map(|mut it| it.confidence_at(1500, false)), [Some(0.994); 2]);
}

#[test]
fn it_leaves_with_its_share_at_its_deadline_or_the_end_of_input() {
    for (ms, is_final) in [(2250, false), (1500, true)] {
        let confidence = Scene::new().confidence_at(ms, is_final).unwrap();
        assert!((0.5..SURE_MIN).contains(&confidence), "{confidence}");
    }
}

#[test]
fn it_holds_progress_back_until_it_is_announced_once() {
    let (Scene { mut claims, request, .. }, mut unfinished) = (Scene::new(), Vec::new());
    assert_eq!(claims.announce(request.start_ns, &mut unfinished), request.start_ns);
    assert_eq!(claims.announced().count(), 0);
    assert_eq!([1, 2].map(|ns| claims.announce(request.start_ns + ns, &mut unfinished)), [i64::MAX; 2]);
    assert_eq!([unfinished, claims.announced().copied().collect()], [[request]; 2]);
}

/// Its one call began after 20 ms. Ten like ones that nobody wants began from `strays_from_ms` on, and ended far from any message of its own.
fn confidence_when_held_up(open_requests: i64, strays_from_ms: i64) -> f32 {
    let at = |ms: i64| SECOND_NS + ms * MILLISECOND_NS;
    let own = [span(Kind::Server, at(0), at(200) + 100_000), span(Kind::Client, at(20), at(200))];
    let strays = (0..10).map(|ms| span(Kind::Client, at(strays_from_ms + ms) + 1, at(100)));
    let open = Vec::from_iter((1..=open_requests).map(|ns| Span { end_ns: None, ..span(Kind::Server, ns, 0) }));
    let (mut window, mut changes, mut claims) = (Window::default(), Changes::default(), Claims::default());
    let finished = Vec::from_iter(own.into_iter().chain(strays));
    window.admit(&Vec::from_iter(&finished), &Vec::from_iter(&open), &mut changes);
    changes.admitted[2..12].iter().for_each(|&stray| window.note_wanted(stray, 0.0));
    window.link(changes.admitted[1], changes.admitted[0], Inference { confidence: 0.999, runners_up: Box::default() });
    window.release(changes.admitted[0], 0.998);
    // The crowd's other requests have claimed them already.
    for stray in &finished[2..] {
        let [claimed_ns, sent_ns] = [at(0); 2];
        let claimed =
            Claimed { sent_ns, claimed_ns, claims: 1e6, rival: 0.0, no_request: 0.0, wanted: 0.0, misplaced: None };
        claims.calls.insert(stray.id, claimed);
    }
    claims.follow(&mut window, 0, Horizon { watermark_ns: at(1500), is_final: false, effort: 1.0 }, 100_000);
    let Some(Fragment::Request { confidence, .. }) = window.fragments.pop() else { panic!("it stayed") };
    confidence.get()
}

#[test]
fn a_held_up_request_in_a_crowd_is_doubted_for_the_unwanted_calls_that_could_replace_its_own() {
    assert!((0.9..0.96).contains(&confidence_when_held_up(40, 15)));
    assert_eq!([confidence_when_held_up(40, 50), confidence_when_held_up(3, 15)], [0.998; 2]);
}
