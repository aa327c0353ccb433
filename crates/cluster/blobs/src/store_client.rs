//! The HTTP client for the S3-compatible store. It takes a success only from the store itself.
//!
//! A proxy before the store may show a page of its own with status 200. The library would take that for a stored
//! object, or for an empty listing.

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::Method;

#[derive(Clone, Debug)]
pub(crate) struct StoreClient(pub reqwest::Client);

impl HttpConnector for StoreClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for StoreClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let is_change = [Method::PUT, Method::DELETE].contains(request.method());
        let answer = self.0.call(request).await?;
        if !answer.status().is_success() || !(is_listing || is_change) {
            return Ok(answer);
        }
        let (head, body) = answer.into_parts();
        let body = body.bytes().await?;
        let is_from_store = match is_listing {
            true => String::from_utf8_lossy(&body).contains("ListBucketResult"),
            false => body.trim_ascii().is_empty(),
        };
        if !is_from_store {
            let cause = std::io::Error::other("a page came in the place of the store's answer");
            return Err(HttpError::new(HttpErrorKind::Decode, cause));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}
