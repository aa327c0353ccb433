//! The keys under which an id is looked for. They reach the routes with each request, and no answer holds them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::{Extension, Router};
use reqpath_records::{Fingerprint, HashKey};

use crate::{Problem, pasted};

/// Several, since credentials from before there was a key imply one for each token.
#[derive(Clone, Default)]
pub struct HashKeys(Arc<[HashKey]>);

impl HashKeys {
    pub fn new(keys: impl IntoIterator<Item = HashKey>) -> Self {
        HashKeys(keys.into_iter().collect())
    }

    pub fn give_to(self, routes: Router) -> Router {
        routes.layer(Extension(self))
    }

    pub(crate) fn all(&self) -> &[HashKey] {
        &self.0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn have(&self, check: NonZeroU32) -> bool {
        self.0.iter().any(|key| key.check() == check)
    }

    pub(crate) fn of_id(&self, id: &str) -> Result<Vec<Fingerprint>, Problem> {
        if id.trim().is_empty() {
            return Err(Problem::invalid("`id` is empty"));
        } else if self.is_empty() {
            return Err(Problem::invalid("this server has no key, so it cannot search by id"));
        }
        Ok(self.of_spellings(&pasted::spellings(id)))
    }

    pub(crate) fn of_spellings(&self, spellings: &[String]) -> Vec<Fingerprint> {
        let hashes = self.0.iter().flat_map(|key| spellings.iter().map(|id| key.of_id(id.as_bytes())));
        BTreeSet::from_iter(hashes).into_iter().collect()
    }
}

impl<S: Sync> FromRequestParts<S> for HashKeys {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.get().cloned().unwrap_or_default())
    }
}
