//! Measures calls between two nodes on loopback, with and without TLS.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use reqpath_access::{Authority, Keys};
use reqpath_platform::{Handler, Network, Service, TcpNetwork};

const RUN_FOR: Duration = Duration::from_secs(2);

struct Sink;

#[async_trait::async_trait]
impl Handler for Sink {
    async fn handle(&self, _: Bytes) -> Result<Bytes, String> {
        Ok(Bytes::new())
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?.into_temp_path();
    Authority::new()?.issue_node("127.0.0.1")?.save(&file)?;
    let keys = Keys::follow(&file, "127.0.0.1")?;
    for (name, tls) in [("plain", None), ("TLS", Some(keys.peers()))] {
        let network = TcpNetwork::bind_with("127.0.0.1:0", tls).await?;
        network.serve(Service::Blobs, Arc::new(Sink));
        let address = network.local_address().to_string();
        for bytes in [100, 1 << 20, 256 << 20] {
            let (message, began, mut calls) = (Bytes::from(vec![1; bytes]), Instant::now(), 0.0);
            while began.elapsed() < RUN_FOR {
                network.call(&address, Service::Blobs, vec![message.clone()], 10 * RUN_FOR).await?;
                calls += 1.0;
            }
            let per_second = calls / began.elapsed().as_secs_f64();
            println!("{name}, {bytes} bytes: {per_second:.0} calls/s, {:.0} MB/s", per_second * bytes as f64 / 1e6);
        }
    }
    Ok(())
}
