//! Keeps readers from harming a node: no question ends it, holds up its ingest, or fills its memory.

use std::sync::{Arc, LazyLock};

use axum::body::{Body, Bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use reqpath_platform::{LocalMachine, Machine, Priority, reading_priority, reading_threads};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

use crate::Problem;
use crate::crowd::{is_long, is_of_present};

/// Of all large answers that their readers have yet to take.
const UNSENT_BYTES_MAX: usize = 512 << 20;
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
pub static THREADS: LazyLock<Runtime> =
    LazyLock::new(|| reading_threads("answer", Priority::Usual, LocalMachine.cores()));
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

#[derive(Clone)]
pub(crate) struct Room {
    turns: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
}

impl Default for Room {
    fn default() -> Self {
        LazyLock::force(&THREADS);
        Room { turns: Arc::new(Semaphore::new(BULKY_AT_ONCE)), bytes: Arc::new(Semaphore::new(UNSENT_BYTES_MAX)) }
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
    // A body is compressed as it is read, so that is done on the same threads.
    let answer = IS_OF_PRESENT.scope(is_of_present(&route, address), async {
        let (head, body) = next.run(request).await.into_parts();
        axum::body::to_bytes(body, usize::MAX).await.ok().map(|body| (head, body))
    });
    let _turn = if is_bulky { room.turns.acquire().await.ok() } else { None };
    // Dropping the set ends the task, so a reader that leaves costs nothing more.
    let mut answering = JoinSet::new();
    answering.spawn_on(answer, if is_heavy { &HEAVY_THREADS } else { &THREADS }.handle());
    let (head, body) = answering.join_next().await.and_then(Result::ok).flatten().ok_or_else(fault)?;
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
