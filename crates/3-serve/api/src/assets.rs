//! The web UI's files, which are part of the binary.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, ETAG, IF_NONE_MATCH, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use rust_embed::Embed;

/// Nothing is loaded from elsewhere, and no string can become markup or script.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";

#[derive(Embed)]
#[folder = "ui/public"]
struct Assets;

pub(crate) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    Assets::iter().fold(Router::new(), |router, name| {
        let path = format!("/{}", name.strip_suffix("index.html").unwrap_or(&name));
        router.route(&path, get(move |request: HeaderMap| async move { file(&name, &request) }))
    })
}

fn file(name: &str, request: &HeaderMap) -> Response {
    let file = Assets::get(name).expect("routes are made from the files");
    let version =
        format!("W/\"{:x}\"", u128::from_be_bytes(*file.metadata.sha256_hash().first_chunk().expect("32 bytes")));
    let headers = [
        (CONTENT_TYPE, format!("{}; charset=utf-8", file.metadata.mimetype())),
        (CONTENT_SECURITY_POLICY, POLICY.into()),
        (X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
        (CACHE_CONTROL, "no-cache".into()),
        (ETAG, version.clone()),
    ];
    if request.get(IF_NONE_MATCH).is_some_and(|held| *held == *version) {
        return (StatusCode::NOT_MODIFIED, headers).into_response();
    }
    (headers, file.data).into_response()
}
