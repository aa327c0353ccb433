//! Long answers in JSON, which are encoded only as fast as their readers take them.
//!
//! A reader can tell when such an answer breaks off, since its brackets stay open. An export's lines could not.

use std::convert::Infallible;
use std::io;

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, http};
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, yield_now};

const PIECE_BYTES: usize = 64 << 10;

/// Marks an answer whose body is not to be gathered.
#[derive(Clone, Copy)]
pub(crate) struct Streamed;

pub(crate) fn encoded(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("answers serialize")
}

/// The items with commas between them, inside the other two.
pub(crate) fn json_list(
    opening: String,
    items: impl Iterator<Item = String> + Send + 'static,
    closing: &'static str,
) -> Response {
    let listed = items.enumerate().flat_map(|(index, item)| [if index > 0 { "," } else { "" }.into(), item]);
    let mut texts = [opening].into_iter().chain(listed).chain([closing.into()]);
    let mut pieces = std::iter::from_fn(move || {
        let mut piece = texts.next()?;
        while piece.len() < PIECE_BYTES
            && let Some(text) = texts.next()
        {
            piece += &text;
        }
        Some(piece)
    });
    let (kind, first) = ([(CONTENT_TYPE, "application/json")], pieces.next().unwrap_or_default());
    if first.len() < PIECE_BYTES {
        return (kind, first).into_response();
    }
    let pieces = stream::iter([first].into_iter().chain(pieces).map(Ok::<_, Infallible>));
    (kind, Extension(Streamed), Body::from_stream(pieces)).into_response()
}

/// Makes the body on the calling task's threads, one piece ahead of the reader. Says whether all of it was passed on.
pub(crate) async fn pass_on(body: Body, pieces: mpsc::Sender<Bytes>) -> bool {
    let mut body = body.into_data_stream();
    while let Some(piece) = body.next().await {
        if !matches!(piece, Ok(piece) if pieces.send(piece.clone()).await.is_ok()) {
            return false;
        }
        yield_now().await;
    }
    true
}

/// What a task [passes on](pass_on). Dropping it ends the task.
pub(crate) fn taken_from(
    head: http::response::Parts,
    mut pieces: mpsc::Receiver<Bytes>,
    mut task: JoinSet<bool>,
) -> Response {
    let end = stream::once(async move { task.join_next().await }).filter_map(async |ended| {
        (!matches!(ended, Some(Ok(true)))).then(|| Err(io::Error::other("the answer broke off")))
    });
    let pieces = stream::poll_fn(move |context| pieces.poll_recv(context));
    Response::from_parts(head, Body::from_stream(pieces.map(Ok).chain(end)))
}
