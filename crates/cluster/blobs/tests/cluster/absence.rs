//! A real node, and a store of the test's own that loses an object and gets it back.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_blobs::{BUCKET, BlobCommand, BlobId, Blobs, BlobsConfig, NewBlob, Peer};
use reqpath_platform::simulation::run;
use reqpath_platform::{LocalDisk, LocalMachine, NodeId, Platform, TcpNetwork};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::catalog::{Catalog, Replica};

const ID: BlobId = BlobId { writer: NodeId(9), generation: 1, number: 20 };
const DATA: BlobId = BlobId { number: 21, ..ID };
/// Only so that a failing test ends.
const HANG: Duration = Duration::from_secs(300);

/// The blob is empty, so any other contents are damage.
const SOUND: Option<&str> = Some("");
const NO_BUCKET: Option<&str> = Some("every request gets 404");

async fn serve(listener: TcpListener, stored: Arc<Mutex<Option<&'static str>>>) {
    loop {
        let (mut socket, mut head) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
        while socket.read_line(&mut head).await.unwrap() > 2 {}
        let (status, body) = match (head.contains("list-type"), *stored.lock()) {
            (_, NO_BUCKET) => ("404 Not Found", String::new()),
            (false, Some(contents)) if head.contains(&format!("{ID}.v1")) => ("200 OK", contents.to_owned()),
            (false, _) => ("404 Not Found", String::new()),
            (true, Some(contents)) => {
                let (size, time) = (contents.len(), "<LastModified>2020-01-01T00:00:00Z</LastModified>");
                let object = format!("<Contents><Key>f/{ID}.v1</Key><Size>{size}</Size>{time}</Contents>");
                ("200 OK", format!("<ListBucketResult>{object}</ListBucketResult>"))
            }
            (true, None) => ("200 OK", "<ListBucketResult></ListBucketResult>".into()),
        };
        let answer = format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{body}", body.len());
        socket.write_all(answer.as_bytes()).await.unwrap();
    }
}

#[test]
fn an_absent_object_is_lost_until_the_store_has_it_again() {
    let rng = run(1, |world| async move { world.rng });
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (listener, stored) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Mutex::new(None)));
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, stored.clone()));
        let mut catalog = Catalog::default();
        catalog.peers.push(Peer { id: NodeId(0), address: String::new(), zone: None, up: true, draining: false });
        catalog.table.apply(BlobCommand::OpenGeneration { writer: ID.writer, generation: ID.generation });
        catalog.table.apply(BlobCommand::NameCluster { name: 1 });
        for number in 0..20 {
            // Older ones, which a lifecycle rule has taken.
            catalog.table.admit(&NewBlob { id: BlobId { number, ..ID }, bytes: 0, copies: vec![BUCKET] }).unwrap();
        }
        catalog.table.admit(&NewBlob { id: DATA, bytes: 1, copies: vec![BUCKET] }).unwrap();
        catalog.table.admit(&NewBlob { id: ID, bytes: 0, copies: vec![BUCKET] }).unwrap();
        let (catalog, folder) = (Arc::new(Mutex::new(catalog)), tempfile::tempdir().unwrap());

        let network = Arc::new(TcpNetwork::bind("127.0.0.1:0").await.unwrap());
        let disk = Arc::new(LocalDisk::open(folder.path()).unwrap());
        let platform = Platform { machine: Arc::new(LocalMachine), network, disk };
        let text = format!("endpoint = 'http://{address}'\nbucket = 'b'\naccess_key_id = 'a'\nsecret_access_key = 's'");
        let config = BlobsConfig { s3: Some(toml::from_str(&text).unwrap()), ..BlobsConfig::default() };
        let registry = Arc::new(Replica::new(NodeId(0), catalog.clone(), rng));
        for is_there in [true, false] {
            *stored.lock() = SOUND.filter(|_| is_there);
            reqpath_blobs::Registry::barrier(&*registry).await.unwrap();
            assert_eq!(config.s3.as_ref().unwrap().check_holds_blobs(&*registry).await.is_ok(), is_there);
        }
        *stored.lock() = NO_BUCKET;
        let blobs = Blobs::start(platform, registry, config).await.unwrap();
        assert!(blobs.read(DATA, 0..1).await.is_err());
        sleep(Duration::from_secs(3)).await;
        assert!(!catalog.lock().table.has_lost_any(), "a bucket that is away has not lost its objects");
        // Nothing reads the blob, so only the listing can show its wrong size.
        for contents in [None, SOUND, Some("cut")] {
            *stored.lock() = contents;
            let noticed = async {
                while catalog.lock().table.is_lost(ID) == (contents == SOUND) {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            timeout(HANG, noticed).await.expect("the table follows the store");
        }
    });
}
