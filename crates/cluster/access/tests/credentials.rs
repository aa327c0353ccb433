//! Credentials over real TLS on loopback.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqpath_access::{Authority, ClientCredentials, Keys, Role, Rotation, Server};
use reqpath_agent::{http_client, http_client_with};
use reqpath_platform::{Handler, Network, Service, TcpNetwork};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

/// Holds the runtime's clock meanwhile. A handshake has 1.5 s, and a test that is kept from its core for that long would
/// take the timeout for a refusal.
async fn untimed<T>(work: impl Future<Output = T>) -> T {
    let (_release, released) = std::sync::mpsc::channel::<()>();
    tokio::time::pause();
    // A paused clock leaps to the next timer unless a blocking task runs.
    let held = tokio::task::spawn_blocking(move || released.recv_timeout(PATIENCE));
    let result = tokio::select! {
        biased;
        _ = held => panic!("a call hangs"),
        result = work => result,
    };
    tokio::time::resume();
    result
}

struct Echo;

#[async_trait::async_trait]
impl Handler for Echo {
    async fn handle(&self, request: Bytes) -> Result<Bytes, String> {
        Ok(request)
    }
}

struct Node {
    file: PathBuf,
    keys: Arc<Keys>,
    network: TcpNetwork,
    url: String,
    _folder: TempDir,
}

impl Node {
    async fn start(authority: &Authority, host: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("node.credentials");
        authority.issue_node(host).unwrap().save(&file).unwrap();
        let keys = Keys::follow(&file, "127.0.0.1:0").unwrap();
        let network = TcpNetwork::bind_with("127.0.0.1:0", Some(keys.peers())).await.unwrap();
        network.serve(Service::Blobs, Arc::new(Echo));
        let server = Server::bind("127.0.0.1:0", Some(keys.clone())).await.unwrap();
        let address = server.address().unwrap();
        tokio::spawn(server.serve(axum::Router::new().fallback(async || "secret")));
        Self { file, keys, network, url: format!("https://{address}"), _folder: folder }
    }

    fn renew(&self, authority: &Authority) {
        authority.issue_node("127.0.0.1").unwrap().save(&self.file).unwrap();
        self.keys.reload().unwrap();
    }

    fn trust(&self, authority: &Authority) {
        let mut file: toml::Table = std::fs::read_to_string(&self.file).unwrap().parse().unwrap();
        file["authorities"] = authority.certificates().into();
        std::fs::write(&self.file, file.to_string()).unwrap();
        self.keys.reload().unwrap();
    }

    async fn echoes(&self, caller: &TcpNetwork, bytes: usize) -> bool {
        let (address, message) = (self.network.local_address().to_string(), Bytes::from(vec![7; bytes]));
        let answer = untimed(caller.call(&address, Service::Blobs, vec![message.clone()], PATIENCE)).await;
        answer.inspect_err(|cause| eprintln!("{cause}")).is_ok_and(|answer| answer == message)
    }

    /// The first call may still find a connection that a change of credentials is closing. The message fits a socket's
    /// buffer, since the kernel closes a connection that stays full for 2 s.
    async fn answers(&self, caller: &TcpNetwork) -> bool {
        let _closing = self.echoes(caller, 1).await;
        self.echoes(caller, 20 << 10).await
    }

    async fn status(&self, credentials: &ClientCredentials, method: &str, path: &str) -> Option<u16> {
        let request =
            http_client_with(credentials).unwrap().request(method.parse().unwrap(), format!("{}{path}", self.url));
        untimed(request.send()).await.ok().map(|answer| answer.status().as_u16())
    }
}

#[tokio::test]
async fn each_role_can_do_only_its_own_job() {
    let authority = Authority::new().unwrap();
    let node = Node::start(&authority, "127.0.0.1").await;
    let [agent, reader, operator] = Role::ALL.map(|role| authority.issue_client(role).unwrap());
    let stranger = ClientCredentials { token: "guess".into(), authorities: authority.certificates(), hash_key: None };
    for (credentials, expected) in
        [(&agent, [200, 403, 403]), (&reader, [403, 200, 403]), (&operator, [200; 3]), (&stranger, [401; 3])]
    {
        for ((method, path), expected) in
            [("POST", "/api/ingest"), ("GET", "/traces"), ("POST", "/order")].into_iter().zip(expected)
        {
            assert_eq!(node.status(credentials, method, path).await, Some(expected), "{method} {path}");
        }
    }
    assert!(!std::fs::read_to_string(&node.file).unwrap().contains(&reader.token));
    assert_eq!(node.file.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let browser = http_client_with(&stranger).unwrap();
    let challenge = browser.get(&node.url).send().await.unwrap();
    assert!(challenge.headers()["www-authenticate"].to_str().unwrap().starts_with("Basic"));
    let login = || browser.get(&node.url).basic_auth("anyone", Some(&reader.token));
    assert_eq!(login().send().await.unwrap().text().await.unwrap(), "secret");
    assert_eq!(login().header("origin", "https://other.example").send().await.unwrap().status(), 403);
    let probe = browser.get(format!("{}/ready", node.url)).send().await.unwrap();
    assert_eq!((probe.status().as_u16(), probe.text().await.unwrap().as_str()), (200, ""));
}

#[tokio::test]
async fn a_token_goes_only_to_a_node_of_its_own_cluster_and_only_over_tls() {
    let authority = Authority::new().unwrap();
    let reader = authority.issue_client(Role::Reader).unwrap();
    for impostor in [Node::start(&Authority::new().unwrap(), "127.0.0.1").await, Node::start(&authority, "other").await]
    {
        assert_eq!(impostor.status(&reader, "GET", "/").await, None);
    }
    let plain = Node::start(&authority, "127.0.0.1").await.url.replace("https", "http");
    assert!(http_client_with(&reader).unwrap().get(&plain).send().await.unwrap_err().is_builder());
    assert!(http_client().unwrap().get(&plain).send().await.unwrap().text().await.unwrap().contains("only https"));
}

#[tokio::test]
async fn only_nodes_of_the_same_cluster_can_call_each_other() {
    let authority = Authority::new().unwrap();
    let (node, peer) = (Node::start(&authority, "127.0.0.1").await, Node::start(&authority, "127.0.0.1").await);
    assert!(node.answers(&peer.network).await && node.echoes(&peer.network, 1 << 20).await);
    assert!(!node.answers(&TcpNetwork::bind("127.0.0.1:0").await.unwrap()).await);

    // It trusts the cluster's certificate, which is public, but has none from it.
    let outsider = Node::start(&Authority::new().unwrap(), "127.0.0.1").await;
    outsider.trust(&authority);
    assert!(!node.answers(&outsider.network).await && !outsider.answers(&node.network).await);
}

#[tokio::test]
async fn credentials_change_one_node_at_a_time_and_the_old_ones_stop_working() {
    let mut authority = Authority::new().unwrap();
    let nodes = [Node::start(&authority, "127.0.0.1").await, Node::start(&authority, "127.0.0.1").await];
    let stolen = Node::start(&authority, "127.0.0.1").await;
    let mut reader = authority.issue_client(Role::Reader).unwrap();
    let old_token = reader.token.clone();
    for step in [Rotation::Introduced, Rotation::Switched, Rotation::Retired] {
        assert_eq!(authority.rotate().unwrap(), step);
        for renewed in &nodes {
            renewed.renew(&authority);
            for (node, other) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
                assert!(node.answers(&other.network).await, "{step:?}");
                assert_eq!(node.status(&reader, "GET", "/").await, Some(200), "{step:?}");
            }
        }
        reader = authority.issue_client(Role::Reader).unwrap();
        if step == Rotation::Introduced {
            stolen.trust(&authority);
        }
        assert_eq!(nodes[0].answers(&stolen.network).await, step != Rotation::Retired);
    }
    assert_eq!(nodes[0].status(&ClientCredentials { token: old_token, ..reader }, "GET", "/").await, Some(401));
}

#[tokio::test]
async fn a_broken_file_changes_nothing_and_its_error_shows_no_secret() {
    let authority = Authority::new().unwrap();
    let node = Node::start(&authority, "127.0.0.1").await;
    std::fs::write(&node.file, "\nkey = hunter2").unwrap();
    let error = format!("{:#}", node.keys.reload().unwrap_err());
    assert!(error.contains("node.credentials:2") && !error.contains("hunter2"), "{error}");

    let reader = authority.issue_client(Role::Reader).unwrap();
    reader.save(&node.file).unwrap();
    let saved_on_windows = format!("\u{feff}{}", std::fs::read_to_string(&node.file).unwrap().replace('\n', "\r\n"));
    std::fs::write(&node.file, saved_on_windows).unwrap();
    assert_eq!(node.status(&ClientCredentials::load(&node.file).unwrap(), "GET", "/").await, Some(200));
}

#[tokio::test]
async fn a_large_refused_upload_gets_its_reason() {
    let authority = Authority::new().unwrap();
    let node = Node::start(&authority, "127.0.0.1").await;
    let agent = http_client_with(&authority.issue_client(Role::Agent).unwrap()).unwrap();
    let upload = agent.post(format!("{}/api/ingest", node.url)).header("expect", "100-continue");
    let answer = upload
        .header("content-length", 9 << 20)
        .body(reqwest::Body::wrap_stream(futures::stream::pending::<std::io::Result<Bytes>>()));
    assert!(answer.send().await.unwrap().text().await.unwrap().contains("limit of 8388608 bytes"));
}

#[tokio::test]
async fn nothing_listens_off_loopback_without_credentials() {
    let refusals = [Server::bind("0.0.0.0:0", None).await.err(), TcpNetwork::bind("[::]:0").await.err()];
    assert!(refusals.iter().all(|refusal| refusal.as_ref().unwrap().to_string().contains("reqpath init")));
}

#[tokio::test]
async fn another_nodes_file_is_not_taken_up() {
    let authority = Authority::new().unwrap();
    let (node, caller) = (Node::start(&authority, "127.0.0.1").await, Node::start(&authority, "127.0.0.1").await);
    authority.issue_node("127.0.0.2").unwrap().save(&node.file).unwrap();
    assert!(node.keys.reload().unwrap_err().to_string().contains("not for 127.0.0.1"));
    assert!(node.answers(&caller.network).await);
}
