//! The keys under which an id is looked for. They reach the routes with each request, and no answer holds them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::{Extension, Router};
use reqpath_records::{Fingerprint, HashKey, Name};

use crate::{Problem, pasted};

/// Several, since credentials from before there was a key imply one for each token.
#[derive(Clone, Default)]
pub struct HashKeys {
    keys: Arc<[HashKey]>,
    pub(crate) since_ns: Option<i64>,
}

impl HashKeys {
    pub fn new(keys: impl IntoIterator<Item = HashKey>) -> Self {
        HashKeys { keys: keys.into_iter().collect(), since_ns: None }
    }

    /// The ids of earlier traces may be under other keys.
    pub fn since(self, since_ns: Option<i64>) -> Self {
        HashKeys { since_ns, ..self }
    }

    pub fn give_to(self, routes: Router) -> Router {
        routes.layer(Extension(self))
    }

    /// Whether an instance's evidence names a key that is none of these.
    pub(crate) fn lack(&self, evidence: &[(Name, Name)]) -> bool {
        let differs = |(kind, own): (Name, Name)| evidence.iter().any(|said| said.0 == kind && said.1 != own);
        self.keys.iter().map(HashKey::evidence).all(differs)
    }

    pub(crate) fn of_id(&self, id: &str) -> Result<Vec<Fingerprint>, Problem> {
        if id.trim().is_empty() {
            return Err(Problem::invalid("`id` is empty"));
        } else if self.keys.is_empty() {
            return Err(Problem::invalid("this server has no key, so it cannot search by id"));
        }
        let spellings = pasted::spellings(id);
        let hashes = self.keys.iter().flat_map(|key| spellings.iter().map(|id| key.of_id(id.as_bytes())));
        Ok(BTreeSet::from_iter(hashes).into_iter().collect())
    }
}

impl<S: Sync> FromRequestParts<S> for HashKeys {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.get().cloned().unwrap_or_default())
    }
}
