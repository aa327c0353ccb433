//! A server on rustls, or a client that makes the requests of each line of its input at once. See `checks/tls/peer.py`.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};

use axum::http::{StatusCode, Uri};
use reqwest::Client;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::{TlsAcceptor, rustls};

type Outcome = Result<(), Box<dyn std::error::Error>>;

static SECRET: LazyLock<String> = LazyLock::new(|| std::env::var("SECRET").expect("the check sets it"));

struct Listener(TcpListener, TlsAcceptor);

impl axum::serve::Listener for Listener {
    type Io = tokio_rustls::server::TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            if let Ok((stream, address)) = self.0.accept().await
                && stream.set_nodelay(true).is_ok()
                && let Ok(stream) = self.1.accept(stream).await
            {
                return (stream, address);
            }
        }
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

async fn serve(port: u16) -> Outcome {
    let (chain, key) = (vec![PemObject::from_pem_file("server.crt")?], PemObject::from_pem_file("server.key")?);
    #[expect(deprecated, reason = "it takes the provider that the client needs anyway")]
    let keys = rustls::ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key)?;
    let answer = async |target: Uri, _body: String| match target.path() {
        "/broken" => (StatusCode::SERVICE_UNAVAILABLE, SECRET.clone()),
        "/export" => (StatusCode::OK, SECRET.repeat(10_000)),
        _ => (StatusCode::OK, SECRET.clone()),
    };
    let listener = Listener(TcpListener::bind(("0.0.0.0", port)).await?, Arc::new(keys).into());
    Ok(axum::serve(listener, axum::Router::new().fallback(answer)).await?)
}

async fn ask(server: &str) -> Outcome {
    let mut clients = Vec::<Client>::new();
    for line in std::io::stdin().lines() {
        let mut calls = JoinSet::new();
        for path in line?.split_whitespace() {
            let url = format!("https://{server}{path}");
            let request = match (path, clients.last()) {
                ("connect", _) | (_, None) => {
                    clients.push(Client::builder().tls_danger_accept_invalid_certs(true).build()?);
                    continue;
                }
                ("/upload", Some(client)) => client.post(url).body(SECRET.repeat(10_000)),
                (_, Some(client)) => client.get(url).query(&[("token", &*SECRET)]),
            };
            calls.spawn(async { request.bearer_auth(&*SECRET).send().await?.bytes().await });
        }
        calls.join_all().await.into_iter().try_for_each(|body| body.map(drop))?;
        println!("done");
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Outcome {
    #[expect(deprecated, reason = "this provider is built anyway")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    match &Vec::from_iter(std::env::args())[..] {
        [_, mode, port] if mode == "serve" => serve(port.parse()?).await,
        [_, _, server] => ask(server).await,
        _ => Err("give `serve PORT` or `ask HOST:PORT`".into()),
    }
}
