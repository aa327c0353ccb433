//! How long urgent calls take on a link that bulk calls fill. Run it where loopback is limited:
//!
//! ```sh
//! unshare -rn sh -c 'ip link set lo up mtu 1500 && tc qdisc add dev lo root tbf rate 200mbit burst 64k latency 400ms &&
//!     target/release/examples/wire_classes'
//! ```

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use reqpath_platform::{Class, Handler, Network, Service, TcpNetwork};

const PEERS: usize = 5;
const RUN: Duration = Duration::from_secs(8);

struct Sink;

#[async_trait::async_trait]
impl Handler for Sink {
    async fn handle(&self, _: Bytes) -> Result<Bytes, String> {
        Ok(Bytes::new())
    }
}

/// Each class with its service, the bytes of a call, how many peers get them at once, and the time between calls.
const LOADS: [(Class, Service, usize, usize, u64); 4] = [
    (Class::Control, Service::Consensus, 200, 1, 20),
    (Class::Acknowledgement, Service::Blobs, 400_000, 2, 80),
    (Class::Live, Service::Assemble, 500_000, PEERS, 0),
    (Class::Bulk, Service::Query, 500_000, PEERS, 0),
];

#[tokio::main]
async fn main() -> std::io::Result<()> {
    let mut peers = Vec::new();
    for _ in 0..PEERS {
        let peer = TcpNetwork::bind("127.0.0.1:0").await?;
        LOADS.iter().for_each(|load| peer.serve(load.1, Arc::new(Sink)));
        peers.push(peer);
    }
    // Control is never held back, so sending everything as that shows plain TCP.
    for (title, only) in [("plain TCP", Some(Class::Control)), ("classes", None)] {
        let network = TcpNetwork::bind("127.0.0.1:0").await?;
        let run = async |(class, service, bytes, count, pause_ms): (Class, Service, usize, usize, u64)| {
            let calls = |peer| keep_calling(&network, peer, (only.unwrap_or(class), service), bytes, pause_ms);
            let mut times = join_all(peers[..count].iter().map(calls)).await.concat();
            times.sort_unstable();
            let rate = (times.len() * bytes) as f64 / 1e6 / RUN.as_secs_f64();
            let at = |percent: usize| times.get(times.len() * percent / 100).copied().unwrap_or_default();
            format!("  {class:?}: p50 {:.0?}, p99 {:.0?}, {rate:.1} MB/s", at(50), at(99))
        };
        println!("{title}\n{}", join_all(LOADS.map(run)).await.join("\n"));
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    Ok(())
}

async fn keep_calling(
    network: &TcpNetwork,
    peer: &TcpNetwork,
    (class, service): (Class, Service),
    bytes: usize,
    pause_ms: u64,
) -> Vec<Duration> {
    let (address, body, end) = (peer.local_address().to_string(), Bytes::from(vec![0; bytes]), Instant::now() + RUN);
    let mut times = Vec::new();
    while let Some(left) = end.checked_duration_since(Instant::now()) {
        let began = Instant::now();
        let answer = network.call_as(class, &address, service, vec![body.clone()], left).await;
        times.extend(answer.ok().map(|_| began.elapsed()));
        if let Some(rest) = Duration::from_millis(pause_ms).checked_sub(began.elapsed()) {
            tokio::time::sleep(rest).await;
        }
    }
    times
}
