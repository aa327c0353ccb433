//! Each request and each answer is delayed or lost by itself, so messages overtake each other more than TCP allows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::capacity::{Flow, Links};
use super::{Process, Streams};
use crate::network::{check_size, dispatch};
use crate::{Class, Handler, NetError, Network, Service};

const USUAL_DELAY: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_millis(2);

pub struct SimNetwork {
    streams: Streams,
    /// Runs messages in flight, which arrive even if their sender dies.
    wires: Process,
    endpoints: Mutex<BTreeMap<String, Arc<Endpoint>>>,
    faults: Mutex<Faults>,
    pub(super) links: Links,
}

#[derive(Default)]
struct Faults {
    delay: Option<RangeInclusive<Duration>>,
    loss: f64,
    slow: BTreeMap<String, Duration>,
    /// The size from which requests to an address are lost.
    closed: BTreeMap<String, usize>,
    /// By caller and callee.
    closed_to: BTreeSet<(String, String)>,
    /// By sender and receiver.
    cuts: BTreeMap<(String, String), Cut>,
    /// By caller and callee.
    refusing: BTreeSet<(String, String)>,
}

impl Faults {
    fn is_cut(&self, from: &str, to: &str) -> bool {
        let cut = self.cuts.get(&(from.to_owned(), to.to_owned()));
        cut.is_some_and(|cut| (cut.since.elapsed().as_nanos() / cut.flap.as_nanos()).is_multiple_of(2))
    }

    fn refuses(&self, caller: &str, callee: &str) -> bool {
        self.refusing.contains(&(caller.to_owned(), callee.to_owned())) && self.is_cut(caller, callee)
    }
}

struct Cut {
    since: Instant,
    /// The link is down for this long, then up for as long, and so on.
    flap: Duration,
}

struct Endpoint {
    network: Arc<SimNetwork>,
    address: String,
    process: Process,
    handlers: Mutex<BTreeMap<Service, Arc<dyn Handler>>>,
}

impl SimNetwork {
    pub(super) fn new(streams: Streams) -> Self {
        let (wires, endpoints, faults, links) = Default::default();
        Self { streams, wires, endpoints, faults, links }
    }

    /// The one-way delay of every message; up to 2 ms until set.
    pub fn set_delay(&self, delay: RangeInclusive<Duration>) {
        self.faults.lock().delay = Some(delay);
    }

    /// The share of messages that are lost.
    pub fn set_loss(&self, probability: f64) {
        self.faults.lock().loss = probability;
    }

    /// Adds to the delay of all that a host sends or receives.
    pub fn slow_down(&self, address: &str, extra: Duration) {
        self.faults.lock().slow.insert(address.to_owned(), extra);
    }

    /// Loses what `from` sends to `to`, answers included.
    pub fn cut_one_way(&self, from: &str, to: &str) {
        self.flap_one_way(from, to, Duration::MAX);
    }

    pub fn cut(&self, one: &str, other: &str) {
        self.flap(one, other, Duration::MAX);
    }

    /// Cuts and restores a link both ways, each for `period`, until healed.
    pub fn flap(&self, one: &str, other: &str, period: Duration) {
        self.flap_one_way(one, other, period);
        self.flap_one_way(other, one, period);
    }

    fn flap_one_way(&self, from: &str, to: &str, flap: Duration) {
        self.faults.lock().cuts.insert((from.to_owned(), to.to_owned()), Cut { since: Instant::now(), flap });
    }

    /// Calls over this link then fail at once, as behind a firewall that resets connections.
    pub fn refuse_while_cut(&self, one: &str, other: &str) {
        let both_ways = [(one, other), (other, one)].map(|(caller, callee)| (caller.to_owned(), callee.to_owned()));
        self.faults.lock().refusing.extend(both_ways);
    }

    /// No call reaches this address, while its own calls are still answered.
    pub fn close_port(&self, address: &str) {
        self.lose_requests_from_size(address, 0);
    }

    /// The same for one caller.
    pub fn close_port_to(&self, caller: &str, address: &str) {
        self.faults.lock().closed_to.insert((caller.to_owned(), address.to_owned()));
    }

    pub fn lose_requests_from_size(&self, address: &str, bytes: usize) {
        self.faults.lock().closed.insert(address.to_owned(), bytes);
    }

    /// Ends every fault of the network.
    pub fn heal(&self) {
        *self.faults.lock() = Faults::default();
    }

    /// Waits for a request from a client that is not a node to pass the node's link, and charges the node for it.
    pub async fn upload(&self, client: &str, to: &str, bytes: usize, spans: u64) {
        let flow = Flow { from: client.to_owned(), to: to.to_owned(), service: None, is_answer: false };
        self.links.carry(flow, bytes, || true).await;
        self.links.of(to).was_sent(spans);
    }

    pub(super) fn attach(self: &Arc<Self>, address: &str, process: Process) -> Arc<dyn Network> {
        self.detach(address);
        let address = address.to_owned();
        let endpoint = Arc::new(Endpoint { network: self.clone(), address, process, handlers: Mutex::default() });
        self.endpoints.lock().insert(endpoint.address.clone(), endpoint.clone());
        endpoint
    }

    pub(super) fn detach(&self, address: &str) {
        let endpoint = self.endpoints.lock().remove(address);
        drop(endpoint.map(|endpoint| std::mem::take(&mut *endpoint.handlers.lock())));
    }

    pub(super) fn close(&self) {
        let addresses: Vec<_> = self.endpoints.lock().keys().cloned().collect();
        addresses.iter().for_each(|address| self.detach(address));
    }

    /// How long a message sent now takes, unless it is lost.
    fn transit(&self, from: &str, to: &str, service: Service) -> Option<Duration> {
        let rng = self.streams.named(format!("link {from} {to} {service:?}"));
        let faults = self.faults.lock();
        let extra: Duration = [from, to].iter().filter_map(|address| faults.slow.get(*address)).sum();
        let delay = rng.duration(faults.delay.clone().unwrap_or(USUAL_DELAY));
        (!faults.is_cut(from, to) && !rng.chance(faults.loss)).then_some(delay + extra)
    }

    async fn round_trip(
        &self,
        from: &str,
        to: &str,
        (service, class): (Service, Class),
        request: Bytes,
        caller: Weak<()>,
    ) -> Option<Result<Bytes, NetError>> {
        let flow = |from: &str, to: &str, is_answer| Flow {
            from: from.to_owned(),
            to: to.to_owned(),
            service: Some((service, class)),
            is_answer,
        };
        if self.faults.lock().refuses(from, to) {
            sleep(*USUAL_DELAY.end()).await;
            return Some(Err(NetError::NoAnswer(format!("the connection to {to} was reset"))));
        }
        let there = self
            .transit(from, to, service)
            .filter(|_| self.faults.lock().closed.get(to).is_none_or(|&bytes| request.len() < bytes))
            .filter(|_| !self.faults.lock().closed_to.contains(&(from.to_owned(), to.to_owned())))?;
        self.links.carry(flow(from, to, false), request.len(), || caller.strong_count() > 0).await?;
        sleep(there).await;
        let endpoint = self.endpoints.lock().get(to).cloned()?;
        self.links.of(to).was_sent(0);
        let handler = endpoint.handlers.lock().get(&service).cloned();
        let (done, handled) = oneshot::channel();
        endpoint.process.spawn(async move { drop(done.send(dispatch(handler, request).await)) });
        let answer = match handled.await {
            Ok(answer) => answer.map_err(NetError::Refused),
            Err(_) if self.endpoints.lock().contains_key(to) => Err(NetError::NoAnswer(format!("{to} is not running"))),
            Err(_) => return None,
        };
        let (back, bytes) = (self.transit(to, from, service)?, answer.as_ref().map_or(0, Bytes::len));
        self.links.carry(flow(to, from, true), bytes, || caller.strong_count() > 0).await?;
        sleep(back).await;
        self.links.of(from).fetched();
        Some(answer)
    }
}

#[async_trait]
impl Network for Endpoint {
    async fn call_as(
        &self,
        class: Class,
        address: &str,
        service: Service,
        request: Vec<Bytes>,
        limit: Duration,
    ) -> Result<Bytes, NetError> {
        check_size(&request).map_err(NetError::Refused)?;
        let (network, from, to) = (self.network.clone(), self.address.clone(), address.to_owned());
        let waiting = Arc::new(());
        let caller = Arc::downgrade(&waiting);
        let trip =
            async move { network.round_trip(&from, &to, (service, class), request.concat().into(), caller).await };
        let trip = self.process.is_alive().then(|| self.network.wires.spawn(trip));
        let answer = async {
            match async { trip?.await.ok()? }.await {
                Some(answer) => answer,
                None => std::future::pending().await,
            }
        };
        timeout(limit, answer).await.map_err(|_| NetError::timed_out(address, limit))?
    }

    fn serve(&self, service: Service, handler: Arc<dyn Handler>) {
        self.handlers.lock().insert(service, handler);
    }
}
