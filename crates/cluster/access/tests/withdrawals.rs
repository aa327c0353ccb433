//! Credentials that end while a request is under way, over real TLS on loopback.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use reqpath_access::{Authority, Caller, ClientCredentials, Keys, NamedToken, NamedTokens, Role, Server, Token};
use reqpath_agent::http_client_with;
use reqpath_rollout::RULES_ORDER_PATH;
use tokio::sync::Notify;

#[derive(Default)]
struct Listed {
    /// As this node has it, and as the cluster has.
    known: Mutex<Option<NamedToken>>,
    current: Mutex<Option<NamedToken>>,
    was_asked: Notify,
}

struct Tokens(Arc<Listed>);

impl NamedTokens for Tokens {
    fn find(&self, digest: &str) -> Result<Option<NamedToken>, String> {
        let found = self.0.known.lock().clone().filter(|token| token.digest == digest);
        self.0.was_asked.notify_one();
        Ok(found)
    }

    fn catch_up(&self) -> BoxFuture<'_, Result<(), String>> {
        *self.0.known.lock() = self.0.current.lock().clone();
        Box::pin(async { Ok(()) })
    }
}

/// A node, and a named operator's credentials.
async fn start(listed: &Arc<Listed>) -> (String, ClientCredentials) {
    let (authority, folder) = (Authority::new().unwrap(), tempfile::tempdir().unwrap());
    let file = folder.path().join("node.credentials");
    authority.issue_node("127.0.0.1").unwrap().save(&file).unwrap();
    let mut server = Server::bind("127.0.0.1:0", Some(Keys::follow(&file, "127.0.0.1:0").unwrap())).await.unwrap();
    server.tokens = Some(Box::new(Tokens(listed.clone())));
    let url = format!("https://{}{RULES_ORDER_PATH}", server.address().unwrap());
    let tell_digest = async |axum::Extension(caller): axum::Extension<Caller>| match caller.token {
        Token::Shared(digest) => digest,
        _ => String::new(),
    };
    tokio::spawn(async move {
        let _folder = folder;
        server.serve(axum::Router::new().fallback(tell_digest)).await
    });
    let operator = authority.issue_client(Role::Operator).unwrap();
    let issuer = http_client_with(&operator).unwrap().post(&url).send().await.unwrap().text().await.unwrap();
    let (named, digest) = operator.with_new_token();
    let token = NamedToken { name: "leaver".into(), role: Role::Operator, identity_header: None, digest, issuer };
    (*listed.known.lock(), *listed.current.lock()) = (Some(token.clone()), Some(token));
    (url, named)
}

/// Sends the rest of the order, if any, once the node has checked the head and `change` has run.
async fn order_around(change: fn(&Listed), has_end: bool) -> u16 {
    let listed = Arc::<Listed>::default();
    let (url, named) = start(&listed).await;
    let rest = async move {
        listed.was_asked.notified().await;
        change(&listed);
        if !has_end {
            std::future::pending::<()>().await;
        }
        "order"
    };
    let body = stream::iter([" "]).chain(stream::once(rest)).map(|part| io::Result::Ok(Bytes::from(part)));
    let request = http_client_with(&named).unwrap().post(url).header("content-length", 6);
    request.body(reqwest::Body::wrap_stream(body)).send().await.unwrap().status().as_u16()
}

fn withdraw_elsewhere(listed: &Listed) {
    *listed.current.lock() = None;
}

fn withdraw(listed: &Listed) {
    withdraw_elsewhere(listed);
    *listed.known.lock() = None;
}

#[tokio::test]
async fn an_order_needs_a_token_that_holds_once_the_order_is_whole() {
    assert_eq!(order_around(|_| {}, true).await, 200);
    assert_eq!(order_around(withdraw, true).await, 401);
    assert_eq!(order_around(withdraw_elsewhere, true).await, 401);
}

#[tokio::test]
async fn a_body_is_not_waited_for_once_its_token_has_ended() {
    assert_eq!(order_around(withdraw, false).await, 401);
}
