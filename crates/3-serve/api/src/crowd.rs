//! In an incident everybody opens the same few pages at once. Readers who ask the same question share one answer, and
//! different questions take turns, so that they do not all run out of time together.
//!
//! A reader shares only an answer that was begun after it asked. So none is stale, and each waits for two at most.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::Uri;
use axum::http::header::RETRY_AFTER;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use reqpath_records::SECOND_NS;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::isolation::fault;
use crate::{Length, Moment, Period, Problem, wall_ns};

/// They add up a whole period, and their answers depend on nothing but the address. The first three are views of
/// the present, unless they are asked for more.
const SUMMING_ROUTES: [&str; 8] = [
    "/api/v1/overview",
    "/api/v1/map",
    "/api/v1/services/{service}",
    "/api/v1/services/{service}/route",
    "/api/v1/compare",
    "/api/v1/labels",
    "/api/v1/releases",
    "/api/dependencies",
];
/// At the peak each keeps some cores of every node busy, so more at once would finish no sooner.
const AT_ONCE: usize = 4;
const SHORT_MAX: Length = Length(5 * 60 * SECOND_NS);
/// A turn that came later would leave too little of a client's patience for the answer.
const WAIT_MAX: Duration = Duration::from_secs(8);

pub(crate) struct Crowd {
    /// For short questions, and for long ones.
    turns: [Semaphore; 2],
    questions: parking_lot::Mutex<FxHashMap<Uri, Weak<Question>>>,
}

/// Lives while anyone waits for its answer.
#[derive(Default)]
struct Question {
    answers_begun: AtomicU64,
    /// With how many had been begun before it. Whoever makes an answer holds the lock.
    last_answer: Mutex<Option<(u64, Response<Bytes>)>>,
}

impl Default for Crowd {
    fn default() -> Self {
        Crowd { turns: [AT_ONCE; 2].map(Semaphore::new), questions: Default::default() }
    }
}

impl Crowd {
    fn join(&self, address: &Uri) -> Arc<Question> {
        let mut questions = self.questions.lock();
        questions.retain(|_, question| question.strong_count() > 0);
        let question = questions.get(address).and_then(Weak::upgrade).unwrap_or_default();
        questions.insert(address.clone(), Arc::downgrade(&question));
        question
    }
}

/// Whether a question adds up more than a few minutes, or counts its traces anew. Those take turns and threads of their
/// own, so that they hold up no view of the present.
pub(crate) fn is_long(route: &MatchedPath, address: &Uri) -> bool {
    SUMMING_ROUTES.contains(&route.as_str()) && !is_of_present(route, address)
}

pub(crate) fn is_of_present(route: &MatchedPath, address: &Uri) -> bool {
    #[derive(Deserialize)]
    struct Reach {
        since: Option<Moment>,
        until: Option<Moment>,
        #[serde(default)]
        label: Vec<String>,
    }
    let is_short = |Reach { since, until, label }| {
        let period = Period::asked(since, until, SHORT_MAX, wall_ns());
        label.is_empty() && period.is_ok_and(|it| it.until_ns() - it.since_ns() <= SHORT_MAX.0 + SECOND_NS)
    };
    let is_view = SUMMING_ROUTES[..3].contains(&route.as_str());
    is_view && serde_html_form::from_str(address.query().unwrap_or_default()).is_ok_and(is_short)
}

pub(crate) async fn share(
    State(crowd): State<Arc<Crowd>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    if request.method() != axum::http::Method::GET || !SUMMING_ROUTES.contains(&route.as_str()) {
        return next.run(request).await;
    }
    let (question, deadline) = (crowd.join(request.uri()), Instant::now() + WAIT_MAX);
    let first_fresh = question.answers_begun.load(SeqCst);
    let mut last_answer = question.last_answer.lock().await;
    if let Some((_, answer)) = last_answer.as_ref().filter(|(number, _)| *number >= first_fresh) {
        return answer.clone().map(Body::from);
    }
    let turns = &crowd.turns[usize::from(is_long(&route, request.uri()))];
    let Ok(_turn) = timeout_at(deadline, turns.acquire()).await else {
        let problem = Problem::unavailable("too many readers are asking different questions; try again");
        return ([(RETRY_AFTER, WAIT_MAX.as_secs())], problem).into_response();
    };
    let number = question.answers_begun.fetch_add(1, SeqCst);
    let (head, body) = next.run(request).await.into_parts();
    let Ok(body) = axum::body::to_bytes(body, usize::MAX).await else { return fault().into_response() };
    last_answer.insert((number, Response::from_parts(head, body))).1.clone().map(Body::from)
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::routing::get;
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};
    use tower::ServiceExt;

    use super::*;

    /// An answer takes 900 ms, and tells when it was begun.
    fn routes() -> Router {
        let began = Instant::now();
        let answer = async move || {
            let begun_ms = began.elapsed().as_millis();
            sleep(Duration::from_millis(900)).await;
            begun_ms.to_string()
        };
        let routes = Router::new().route(SUMMING_ROUTES[0], get(answer));
        routes.route_layer(axum::middleware::from_fn_with_state(Arc::<Crowd>::default(), share))
    }

    /// When the answer was begun. `None` if the reader is turned away.
    async fn ask(routes: &Router, at_ms: u64, question: u64) -> Option<u64> {
        sleep(Duration::from_millis(at_ms)).await;
        let request = Request::get(format!("{}?since={question}m", SUMMING_ROUTES[0])).body(Body::empty()).unwrap();
        let answer = routes.clone().oneshot(request).await.unwrap();
        assert_eq!(answer.status() == 503, answer.headers().contains_key(RETRY_AFTER));
        serde_json::from_slice(&axum::body::to_bytes(answer.into_body(), 1000).await.unwrap()).ok()
    }

    #[tokio::test(start_paused = true)]
    async fn fifty_readers_of_one_page_cost_two_answers_and_none_gets_a_stale_one() {
        let routes = routes();
        let answers = join_all((0..50).map(|reader| ask(&routes, 10 * reader, 15))).await;
        assert_eq!(answers, [&[Some(0)][..], &[Some(900); 49]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn different_questions_take_turns_and_the_rest_are_turned_away() {
        let routes = routes();
        let answers = join_all((0..50).map(|reader| ask(&routes, 0, 10 + reader))).await;
        assert_eq!(answers, Vec::from_iter((0..50).map(|reader| Some(reader / 4 * 900).filter(|&ms| ms < 8_000))));
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_minute_does_not_wait_for_questions_about_days() {
        let routes = routes();
        let days = join_all((0..50).map(|reader| ask(&routes, 0, 1_440 + reader)));
        assert_eq!(tokio::join!(days, ask(&routes, 100, 1)).1, Some(100));
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_reader_takes_over_from_one_that_leaves() {
        let routes = routes();
        let (left, stayed) =
            tokio::join!(timeout(Duration::from_millis(300), ask(&routes, 0, 5)), ask(&routes, 100, 5));
        assert_eq!((left.ok(), stayed), (None, Some(300)));
    }
}
