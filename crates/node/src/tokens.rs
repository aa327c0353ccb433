//! Issues, lists and withdraws named tokens.

use axum::http::{HeaderName, StatusCode};
use futures::future::BoxFuture;
use reqpath_access::{Caller, KeySource, NamedToken, NamedTokens, Role, Token};
use reqpath_catalog::{Catalog, Command, SettingsCommand};
use reqpath_platform::LocalMachine;
use serde::{Deserialize, Serialize};

use crate::http::unavailable;
use crate::operator::{Outcome, Refusal, commit, require_fifth_level};
use crate::withdrawals;

const TOKENS_MAX: usize = 1_000;
const NAME_BYTES_MAX: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenOrder {
    /// The token itself stays with whoever made it.
    Add {
        name: String,
        role: Role,
        identity_header: Option<String>,
        digest: String,
    },
    Withdraw {
        name: String,
    },
    List,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedToken {
    pub name: String,
    pub role: Role,
    pub identity_header: Option<String>,
    /// Otherwise it ended with a rotation of the credentials.
    pub is_valid: bool,
}

pub(crate) struct CatalogTokens(pub Catalog);

impl NamedTokens for CatalogTokens {
    fn find(&self, digest: &str) -> Result<Option<NamedToken>, String> {
        self.0.readiness().and(self.0.staleness().map_or(Ok(()), Err))?;
        let listed = self.0.read(|state| state.settings.tokens.values().find(|token| token.digest == digest).cloned());
        Ok(listed.filter(|token| !withdrawals::recall(&LocalMachine, &self.0).contains(&token.digest)))
    }

    fn catch_up(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async { self.0.barrier().await.map_err(|cause| cause.to_string()) })
    }
}

fn conflict(cause: impl ToString) -> Refusal {
    (StatusCode::CONFLICT, cause.to_string())
}

pub(crate) async fn obey(
    keys: &KeySource,
    catalog: &Catalog,
    caller: Caller,
    order: TokenOrder,
) -> Result<Outcome, Refusal> {
    let KeySource::Credentials(keys) = keys else {
        return Err(conflict("a cluster without credentials has no tokens"));
    };
    require_fifth_level(catalog).await?;
    let known = |name: &str| catalog.read(|state| state.settings.tokens.get(name).cloned());
    match (order, caller.token) {
        (TokenOrder::Add { name, role, identity_header, digest }, Token::Shared(issuer)) => {
            let token = NamedToken { name: name.clone(), role, identity_header, digest, issuer };
            check(&token).map_err(|rule| (StatusCode::BAD_REQUEST, rule.into()))?;
            if catalog.read(|state| state.settings.tokens.len() >= TOKENS_MAX) {
                return Err(conflict(format!("a cluster has at most {TOKENS_MAX} tokens")));
            }
            commit(catalog, Command::Settings(SettingsCommand::AddToken(token.clone()))).await?;
            catalog.barrier().await.map_err(unavailable)?;
            match known(&name) == Some(token) {
                true => Ok(Outcome::Done),
                false => Err(conflict(format!("there is a token named {name} already; withdraw it first"))),
            }
        }
        (TokenOrder::Add { .. }, _) => {
            Err((StatusCode::FORBIDDEN, "only operator.credentials can issue tokens".into()))
        }
        (TokenOrder::Withdraw { name }, _) => {
            commit(catalog, Command::Settings(SettingsCommand::WithdrawToken(name))).await
        }
        (TokenOrder::List, _) => {
            let listed = |token: &NamedToken| ListedToken {
                name: token.name.clone(),
                role: token.role,
                identity_header: token.identity_header.clone(),
                is_valid: keys.accepts(token),
            };
            Ok(Outcome::Tokens { tokens: catalog.read(|state| state.settings.tokens.values().map(listed).collect()) })
        }
    }
}

fn check(NamedToken { name, role, identity_header, .. }: &NamedToken) -> Result<(), &'static str> {
    match () {
        () if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains(char::is_control) => {
            Err("a token's name must be one line of 1 to 128 bytes")
        }
        () if *role == Role::Agent => Err("a named token is a reader's or an operator's"),
        () if identity_header.as_ref().is_some_and(|it| HeaderName::try_from(it).is_err()) => {
            Err("the identity header must be a header's name, such as X-Forwarded-User")
        }
        () => Ok(()),
    }
}
