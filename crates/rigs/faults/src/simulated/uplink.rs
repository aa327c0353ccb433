//! What lies between the whole fleet and the nodes, as a balancer does. It can fail, and repeat what it carried.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use reqpath_agent::Transport;
use reqpath_records::{Ack, Name, Shipment};

use super::Server;
use super::door::Wire;

const SHIPMENTS_KEPT: usize = 200;

/// With the machine that sends through it, if its shipments may name another.
#[derive(Clone)]
pub struct Uplink(Arc<Shared>, Option<Name>);

struct Shared {
    wire: Wire,
    is_cut: AtomicBool,
    delay: Mutex<Duration>,
    cut_hosts: Mutex<BTreeSet<Name>>,
    /// By host and node's URL.
    cut_paths: Mutex<BTreeSet<(Name, String)>>,
    latest: Mutex<VecDeque<(String, Shipment)>>,
}

impl Uplink {
    pub(super) fn new(wire: Wire) -> Self {
        Uplink(
            Arc::new(Shared {
                wire,
                is_cut: false.into(),
                delay: Mutex::default(),
                cut_hosts: Mutex::default(),
                cut_paths: Mutex::default(),
                latest: Mutex::default(),
            }),
            None,
        )
    }

    pub(super) fn of_machine(&self, machine: Name) -> Self {
        Uplink(self.0.clone(), Some(machine))
    }

    /// Nodes still reach each other, and readers reach them.
    pub fn set_cut(&self, is_cut: bool) {
        self.0.is_cut.store(is_cut, Relaxed);
    }

    /// Each shipment then takes this long to reach its node.
    pub fn set_delay(&self, delay: Duration) {
        *self.0.delay.lock() = delay;
    }

    pub fn set_host_cut(&self, host: Name, is_cut: bool) {
        let mut hosts = self.0.cut_hosts.lock();
        _ = if is_cut { hosts.insert(host) } else { hosts.remove(&host) };
    }

    /// The host's agent still reaches the other nodes.
    pub fn set_path_cut(&self, host: Name, node: &Server, is_cut: bool) {
        let (mut paths, path) = (self.0.cut_paths.lock(), (host, node.config.url.clone()));
        _ = if is_cut { paths.insert(path) } else { paths.remove(&path) };
    }

    /// Whether any of the latest shipments went ahead of a backlog.
    pub fn has_carried_a_present(&self) -> bool {
        self.0.latest.lock().iter().any(|(_, shipment)| shipment.position.is_some_and(|it| it.overtaken.is_some()))
    }

    /// Delivers the latest shipments again, in order, even during a cut. Returns how many were answered.
    pub async fn repeat_latest(&self) -> usize {
        self.repeat_latest_if(|_| true).await
    }

    pub async fn repeat_latest_if(&self, mut is_chosen: impl FnMut(&Shipment) -> bool) -> usize {
        let (latest, mut answered) = (self.0.latest.lock().clone(), 0);
        for (url, shipment) in latest.into_iter().filter(|(_, shipment)| is_chosen(shipment)) {
            answered += usize::from(self.0.wire.send(&url, &shipment).await.is_ok());
        }
        answered
    }
}

#[async_trait]
impl Transport for Uplink {
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String> {
        if self.0.is_cut.load(Relaxed) || self.0.cut_hosts.lock().contains(&self.1.unwrap_or(shipment.host)) {
            return Err("the agent is cut off".into());
        }
        if self.0.cut_paths.lock().contains(&(shipment.host, url.to_owned())) {
            return Err("the agent is cut off from this node".into());
        }
        {
            let mut latest = self.0.latest.lock();
            if latest.len() == SHIPMENTS_KEPT {
                latest.pop_front();
            }
            latest.push_back((url.to_owned(), shipment.clone()));
        }
        let delay = *self.0.delay.lock();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        self.0.wire.send(url, shipment).await
    }
}
