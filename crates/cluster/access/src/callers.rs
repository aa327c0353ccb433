//! Who is behind a request: a role's shared token, a token with a name, or a person for whom a proxy speaks.

use axum::http::HeaderMap;
use futures::future::BoxFuture;
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt};
use serde::{Deserialize, Serialize};

use crate::files::digest;
use crate::refusal::Refusal;
use crate::{ClientCredentials, Keys, Role};

const PREFIX: &str = "reqpath_named_";

/// A token that the catalog lists, so that it can be withdrawn alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedToken {
    pub name: String,
    pub role: Role,
    /// Its holder is a proxy, which names the person in this header.
    pub identity_header: Option<String>,
    pub digest: String,
    /// The digest of the operator's token that issued it. It ends with that, or a thief could outlast a rotation.
    pub issuer: String,
}

/// A node's list of them. An error says that the node cannot know whether a token has been withdrawn.
pub trait NamedTokens: Send + Sync {
    /// By its digest. The list may be a few seconds old.
    fn find(&self, digest: &str) -> Result<Option<NamedToken>, String>;

    /// Afterwards the list has every withdrawal that came before the call.
    fn catch_up(&self) -> BoxFuture<'_, Result<(), String>>;
}

/// A request that needs the operator's role has it as an extension.
#[derive(Clone, Debug)]
pub struct Caller {
    pub role: Role,
    pub token: Token,
    pub person: Option<String>,
}

#[derive(Clone, Debug)]
pub enum Token {
    /// The node has no credentials.
    None,
    /// Of the node's file, with its digest.
    Shared(String),
    Named(String),
}

impl ClientCredentials {
    /// A new token for the same cluster, and its digest.
    pub fn with_new_token(&self) -> (ClientCredentials, String) {
        let token = format!("{PREFIX}{}", hex::encode(rand::random::<[u8; 32]>()));
        let digest = digest(&token);
        (ClientCredentials { token, authorities: self.authorities.clone(), hash_key: None }, digest)
    }
}

impl Caller {
    pub(crate) fn of(
        headers: &HeaderMap,
        keys: Option<&Keys>,
        tokens: Option<&dyn NamedTokens>,
    ) -> Result<Caller, Refusal> {
        let Some(keys) = keys else { return Ok(Caller { role: Role::Operator, token: Token::None, person: None }) };
        let bearer = headers.typed_get::<Authorization<Bearer>>().map(|bearer| bearer.token().to_owned());
        let basic = || Some(headers.typed_get::<Authorization<Basic>>()?.password().trim().to_owned());
        let token = bearer.or_else(basic).ok_or(Refusal::NoCredential)?;
        let digest = digest(&token);
        if let Some(role) = keys.role_of(&digest) {
            return Ok(Caller { role, token: Token::Shared(digest), person: None });
        }
        let tokens = tokens.filter(|_| token.starts_with(PREFIX)).ok_or(Refusal::NoCredential)?;
        let named = tokens.find(&digest).map_err(|_| Refusal::CutOff)?.filter(|named| keys.accepts(named));
        let NamedToken { name, role, identity_header, .. } = named.ok_or(Refusal::NoCredential)?;
        let person = identity_header.map(|header| match &Vec::from_iter(headers.get_all(header))[..] {
            // With two, a proxy may have added its own to one that the caller made up.
            [only] if !only.is_empty() => Ok(String::from_utf8_lossy(only.as_bytes()).into_owned()),
            _ => Err(Refusal::NoIdentity),
        });
        Ok(Caller { role, token: Token::Named(name), person: person.transpose()? })
    }

    /// Only shared tokens come with the key that spans' ids are hashed under.
    pub(crate) fn may_act_as(&self, needed: Role) -> bool {
        let ships_with_no_key = needed == Role::Agent && matches!(self.token, Token::Named(_));
        (self.role == needed || self.role == Role::Operator) && !ships_with_no_key
    }
}

impl Keys {
    pub fn accepts(&self, token: &NamedToken) -> bool {
        self.role_of(&token.issuer) == Some(Role::Operator)
    }
}
