//! Keeps readers from harming a node: no question ends it, holds up its ingest, or fills its memory.

use std::sync::{Arc, LazyLock};

use axum::body::{Body, Bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use reqpath_platform::reading_threads;
use tokio::runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

use crate::Problem;
use crate::crowd::is_long;

/// Of all large answers that their readers have yet to take.
const UNSENT_BYTES_MAX: usize = 512 << 20;
/// Smaller answers are bounded by the number of connections, and get through when the large ones have no room.
const SMALL_BYTES_MAX: usize = 64 << 10;
/// The routes that hold up to 200,000 spans while they make an answer, and how many do so at once. The others wait.
const BULKY_ROUTES: [&str; 6] = [
    "/metrics/services",
    "/tempo/api/search",
    "/api/v1/export",
    "/api/traces",
    "/api/v3/traces",
    "/api/v3/trace-summaries",
];
const BULKY_AT_ONCE: usize = 16;

/// Not those of queries' tasks, whose deadlines would pass while a large answer is encoded.
pub static THREADS: LazyLock<Runtime> = LazyLock::new(|| reading_threads("answer"));
/// A [long question](is_long) computes for seconds on end.
static LONG_THREADS: LazyLock<Runtime> = LazyLock::new(|| reading_threads("long-answer"));

#[derive(Clone)]
pub(crate) struct Room {
    turns: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
}

impl Default for Room {
    fn default() -> Self {
        Room { turns: Arc::new(Semaphore::new(BULKY_AT_ONCE)), bytes: Arc::new(Semaphore::new(UNSENT_BYTES_MAX)) }
    }
}

pub(crate) async fn isolate(
    State(room): State<Room>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let _turn = if BULKY_ROUTES.contains(&route.as_str()) { room.turns.acquire().await.ok() } else { None };
    // Dropping the set ends the task, so a reader that leaves costs nothing more.
    let mut answering = JoinSet::new();
    let threads = if is_long(&route, request.uri()) { &LONG_THREADS } else { &THREADS };
    answering.spawn_on(next.run(request), threads.handle());
    let (head, body) = answering.join_next().await.and_then(Result::ok).ok_or_else(fault)?.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.map_err(|_| fault())?;
    Ok(Response::from_parts(head, room.charge(body)?))
}

pub(crate) fn fault() -> Problem {
    let error = "this question met a fault in reqpath, which the node's log describes".into();
    Problem { status: StatusCode::INTERNAL_SERVER_ERROR, error }
}

impl Room {
    fn charge(&self, body: Bytes) -> Result<Body, Problem> {
        let bytes = if body.len() > SMALL_BYTES_MAX { body.len().min(UNSENT_BYTES_MAX) } else { 0 };
        let full = |_| Problem::unavailable("too many large answers are waiting for their readers");
        let _charge = self.bytes.clone().try_acquire_many_owned(bytes as u32).map_err(full)?;
        Ok(Bytes::from_owner(Charged { body, _charge }).into())
    }
}

/// Lives until the last byte is written, or the connection ends.
struct Charged {
    body: Bytes,
    _charge: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::routing::get;
    use reqpath_platform::is_reading_thread;
    use tower::ServiceExt;

    use super::*;

    fn isolated(routes: Router) -> Router {
        routes.route_layer(axum::middleware::from_fn_with_state(Room::default(), isolate))
    }

    async fn ask(routes: &Router, path: &str) -> Response {
        routes.clone().oneshot(Request::get(path).body(Body::empty()).unwrap()).await.unwrap()
    }

    #[tokio::test]
    async fn a_panic_fails_only_its_question() {
        let panics = async || assert!(!is_reading_thread(), "planted");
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
            assert!(is_reading_thread());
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
    async fn a_search_for_summaries_takes_a_turn() {
        let (room, path) = (Room::default(), "/api/v3/trace-summaries");
        let turns = room.turns.clone();
        let routes = Router::new().route(path, get(async move || assert!(turns.available_permits() < BULKY_AT_ONCE)));
        let routes = routes.route_layer(axum::middleware::from_fn_with_state(room, isolate));
        assert_eq!(ask(&routes, path).await.status(), StatusCode::OK);
    }

    #[tokio::test]
    async fn answers_that_nobody_reads_are_bounded() {
        let large = async || vec![0u8; UNSENT_BYTES_MAX / 2];
        let routes = isolated(Router::new().route("/large", get(large)).route("/small", get("small")));
        let unread = [ask(&routes, "/large").await, ask(&routes, "/large").await];
        assert!(unread.iter().all(|answer| answer.status() == StatusCode::OK));
        assert_eq!(ask(&routes, "/large").await.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(ask(&routes, "/small").await.status(), StatusCode::OK);
        drop(unread);
        assert_eq!(ask(&routes, "/large").await.status(), StatusCode::OK);
    }
}
