//! Keeps readers from harming a node: no question ends it, holds up its ingest, or fills its memory.

use std::sync::{Arc, LazyLock};

use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use reqpath_platform::{
    Consumer, LocalMachine, Machine, MemoryBudget, Priority, Reservation, holding, question, reading_priority,
    reading_threads,
};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;

use crate::Problem;
use crate::crowd::{is_long, is_of_present};
use crate::streaming::{self, Streamed};

/// Smaller answers are bounded by the number of connections, and get through when the large ones have no room.
const SMALL_BYTES_MAX: usize = 64 << 10;
/// The routes that hold up to 200,000 spans while they make an answer, and how many do so at once. The others wait.
const BULKY_ROUTES: [&str; 6] =
    [SCRAPED_ROUTE, "/tempo/api/search", "/api/v1/export", "/api/traces", "/api/v3/traces", "/api/v3/trace-summaries"];
const BULKY_AT_ONCE: usize = 16;
/// Alerts depend on it, so unlike the other bulky routes it keeps the usual priority.
const SCRAPED_ROUTE: &str = "/metrics/services";
/// They read every instance of their period.
const FIELDS_ROUTES: [&str; 2] = ["/api/v1/query/fields", "/tempo/api/v2/search/tags"];

/// Not those of queries' tasks, whose deadlines would pass while a large answer is encoded.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| reading_threads("answer", Priority::Usual, LocalMachine.cores()));
/// A [long question](is_long) or a bulky one computes for seconds on end.
static HEAVY_THREADS: LazyLock<Runtime> =
    LazyLock::new(|| reading_threads("heavy-answer", Priority::Low, LocalMachine.cores()));

tokio::task_local! {
    static IS_OF_PRESENT: bool;
}

/// Whether the calling task answers a view of the last few minutes.
pub(crate) fn is_urgent() -> bool {
    IS_OF_PRESENT.try_get().unwrap_or(false)
}

/// For work that all readers wait for, whichever of them begins it.
pub(crate) fn runtime_for_all() -> Handle {
    if reading_priority() == Some(Priority::Low) { THREADS.handle().clone() } else { Handle::current() }
}

/// For seconds of computing in a question that is otherwise light. Work that has begun cannot be ended, so it must own
/// the turns and the memory that it uses. `None` if it panics.
pub(crate) async fn compute_heavily<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let mut computing = JoinSet::new();
    computing.spawn_on(async { work() }, HEAVY_THREADS.handle());
    computing.join_next().await?.ok()
}

#[derive(Clone)]
pub(crate) struct Room {
    turns: Arc<Semaphore>,
    memory: MemoryBudget,
}

impl Room {
    pub fn new(memory: MemoryBudget) -> Self {
        LazyLock::force(&THREADS);
        Room { turns: Arc::new(Semaphore::new(BULKY_AT_ONCE)), memory }
    }
}

pub(crate) async fn isolate(
    State(room): State<Room>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (path, address) = (route.as_str(), request.uri());
    let is_bulky = BULKY_ROUTES.contains(&path);
    let is_heavy = is_bulky && path != SCRAPED_ROUTE || FIELDS_ROUTES.contains(&path) || is_long(&route, address);
    let answer = IS_OF_PRESENT.scope(is_of_present(&route, address), next.run(request));
    let turn = if is_bulky { room.turns.acquire_owned().await.ok() } else { None };
    let ((begin, begun), (pieces, taken)) = (oneshot::channel(), mpsc::channel(1));
    // A body is compressed as it is read, so that is done on the same threads.
    let task = async move {
        let (answer, memory) = question::answer(room.memory.open(Consumer::Readers), answer).await;
        if answer.extensions().get::<Streamed>().is_none() {
            return begin.send(gathered(answer, memory).await).is_ok();
        }
        drop(turn);
        let (head, body) = answer.into_parts();
        begin.send(Ok(Response::from_parts(head, Default::default()))).is_ok() && streaming::pass_on(body, pieces).await
    };
    // Dropping the set ends the task at its next pause. It keeps its turn and its memory until then.
    let mut answering = JoinSet::new();
    answering.spawn_on(task, if is_heavy { &HEAVY_THREADS } else { &THREADS }.handle());
    let answer = begun.await.map_err(|_| fault())??;
    Ok(match answer.extensions().get() {
        Some(Streamed) => streaming::taken_from(answer.into_parts().0, taken, answering),
        None => answer,
    })
}

pub(crate) fn fault() -> Problem {
    let error = "this question met a fault in reqpath, which the node's log describes".into();
    Problem { status: StatusCode::INTERNAL_SERVER_ERROR, error }
}

/// Of the question's memory only the body's is kept, until its last byte is written or the connection ends.
async fn gathered(answer: Response, mut memory: Reservation) -> Result<Response, Problem> {
    let (head, body) = answer.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.map_err(|_| fault())?;
    memory.try_resize(if body.len() > SMALL_BYTES_MAX { body.len() } else { 0 })?;
    Ok(Response::from_parts(head, holding(body, memory).into()))
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::body::Body;
    use axum::routing::get;
    use futures::StreamExt;
    use reqpath_platform::Memory;
    use tower::ServiceExt;

    use super::*;

    fn room() -> Room {
        Room::new(MemoryBudget::new(|| Memory { used_bytes: 0, limit_bytes: 512 << 20 }))
    }

    fn isolated(routes: Router) -> Router {
        routes.route_layer(axum::middleware::from_fn_with_state(room(), isolate))
    }

    async fn ask(routes: &Router, path: &str) -> Response {
        routes.clone().oneshot(Request::get(path).body(Body::empty()).unwrap()).await.unwrap()
    }

    #[tokio::test]
    async fn a_panic_fails_only_its_question() {
        let panics = async || assert!(reading_priority().is_none(), "planted");
        let routes = isolated(Router::new().route("/panics", get(panics)).route("/works", get(())));
        assert_eq!(ask(&routes, "/panics").await.status(), StatusCode::INTERNAL_SERVER_ERROR);
        assert_eq!(ask(&routes, "/works").await.status(), StatusCode::OK);
    }

    /// This test's runtime has one thread, which a route that never yields would keep to itself.
    #[tokio::test]
    async fn a_route_that_computes_leaves_the_nodes_threads_free() {
        let (began, go_on) = (Arc::new(Semaphore::new(0)), Arc::new(std::sync::Barrier::new(2)));
        let (began_there, go_on_there) = (began.clone(), go_on.clone());
        let computes = async move || {
            assert!(reading_priority().is_some());
            began_there.add_permits(1);
            go_on_there.wait();
        };
        let routes = isolated(Router::new().route("/", get(computes)));
        let meanwhile = async {
            drop(began.acquire().await);
            go_on.wait();
        };
        let (answer, ()) = tokio::join!(ask(&routes, "/"), meanwhile);
        assert_eq!(answer.status(), StatusCode::OK);
    }

    #[tokio::test]
    async fn heavy_questions_are_answered_and_encoded_at_a_low_priority_and_only_the_present_is_urgent() {
        let answer = async || {
            let is_urgent = is_urgent();
            let shared = runtime_for_all().spawn(async { reading_priority() }).await.unwrap();
            assert_eq!(shared, Some(Priority::Usual));
            let encode = async move { Ok::<_, String>(format!("{:?} {is_urgent}", reading_priority().unwrap())) };
            Body::from_stream(futures::stream::once(encode))
        };
        for (address, expected) in [
            ("/api/v1/overview?since=1m", "Usual true"),
            ("/api/v1/overview", "Usual true"),
            ("/api/v1/traces", "Usual false"),
            ("/metrics/services", "Usual false"),
            ("/api/v1/overview?since=1d", "Low false"),
            ("/api/v1/labels", "Low false"),
            ("/api/v1/export", "Low false"),
            ("/api/v1/query/fields", "Low false"),
        ] {
            let routes = isolated(Router::new().route(address.split('?').next().unwrap(), get(answer)));
            let body = axum::body::to_bytes(ask(&routes, address).await.into_body(), 100).await.unwrap();
            assert_eq!(body, expected, "{address}");
        }
    }

    #[tokio::test]
    async fn a_search_for_summaries_takes_a_turn() {
        let (room, path) = (room(), "/api/v3/trace-summaries");
        let turns = room.turns.clone();
        let routes = Router::new().route(path, get(async move || assert!(turns.available_permits() < BULKY_AT_ONCE)));
        let routes = routes.route_layer(axum::middleware::from_fn_with_state(room, isolate));
        assert_eq!(ask(&routes, path).await.status(), StatusCode::OK);
    }

    #[tokio::test]
    async fn a_question_keeps_its_turn_and_its_memory_while_it_computes_for_a_reader_who_has_left() {
        let (room, path) = (room(), "/api/v1/export");
        let (began, go_on) = (Arc::new(Semaphore::new(0)), Arc::new(std::sync::Barrier::new(2)));
        let (began_there, go_on_there) = (began.clone(), go_on.clone());
        let computes = async move || {
            question::charge(1000).unwrap();
            began_there.add_permits(1);
            go_on_there.wait();
            std::future::pending::<()>().await
        };
        let routes = Router::new().route(path, get(computes));
        let routes = routes.route_layer(axum::middleware::from_fn_with_state(room.clone(), isolate));
        tokio::select! {
            _ = ask(&routes, path) => unreachable!(),
            _ = began.acquire() => {}
        }
        let held = || (BULKY_AT_ONCE - room.turns.available_permits(), room.memory.reserved_bytes(Consumer::Readers));
        let meanwhile = held();
        go_on.wait();
        assert_eq!(meanwhile, (1, 1000));
        while held() != (0, 0) {
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn a_streamed_answer_that_meets_a_fault_does_not_end_as_if_it_were_whole() {
        let item = |number: u32| Some("0".repeat(1000)).filter(|_| number < 500).expect("planted");
        let breaks = async move || streaming::json_list("[".into(), (0..).map(item), "]");
        let answer = ask(&isolated(Router::new().route("/", get(breaks))), "/").await;
        let pieces: Vec<_> = answer.into_body().into_data_stream().map(|piece| piece.is_ok()).collect().await;
        assert_eq!(pieces, [&[true; 7][..], &[false]].concat());
    }

    #[tokio::test]
    async fn answers_that_nobody_reads_are_bounded() {
        let large = async || vec![0u8; 50 << 20];
        let routes = isolated(Router::new().route("/large", get(large)).route("/small", get("small")));
        let unread = [ask(&routes, "/large").await, ask(&routes, "/large").await];
        assert!(unread.iter().all(|answer| answer.status() == StatusCode::OK));
        assert_eq!(ask(&routes, "/large").await.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(ask(&routes, "/small").await.status(), StatusCode::OK);
        drop(unread);
        assert_eq!(ask(&routes, "/large").await.status(), StatusCode::OK);
    }
}
