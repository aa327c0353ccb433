//! What all of a replica's tasks share, and the loop that runs its life.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_platform::{Class, NodeId, Platform, Service, StealGauge, tagged};
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::clock::Stamp;
use crate::detour::Detour;
use crate::founding::{Founding, NotFounded};
use crate::messages::{Envelope, RaftRequest, Request, encode};
use crate::proposals::Queues;
use crate::runtime::Seeded;
use crate::serve::Server;
use crate::session::Session;
use crate::state::Kind;
use crate::storage::{self, Log, Machine};
use crate::types::Identity;
use crate::{Config, Unavailable};

/// Between attempts at anything that has to wait for other nodes.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Every start waits a little; only a longer wait is worth a line in the log.
const QUIET_WAIT: Duration = Duration::from_secs(5);

pub(crate) struct Node {
    pub platform: Platform,
    pub config: Config,
    pub started: Instant,
    pub log: Log,
    pub machine: Machine,
    pub queues: Queues,
    /// Raft runs only in a session, and a node that has none refuses Raft's messages.
    pub session: Mutex<Option<Arc<Session>>>,
    pub leader: watch::Sender<Option<NodeId>>,
    pub readiness: watch::Sender<Result<(), String>>,
    /// The disk belonged to a cluster once, so this node may join one but never found one.
    pub has_past: AtomicBool,
    /// Once it has, its id must not change.
    pub has_served: AtomicBool,
    /// Where nodes were last heard from, which overrules the membership when a node has moved.
    pub addresses: Mutex<BTreeMap<NodeId, String>>,
    /// The members that answered the last survey, and how long each took.
    pub round_trips: Mutex<BTreeMap<NodeId, Duration>>,
    /// As members last gave them.
    pub zones: Mutex<BTreeMap<NodeId, String>>,
    pub levels: Mutex<BTreeMap<NodeId, u32>>,
    pub level: u32,
    /// When the last few leaders took over.
    pub successions: Mutex<VecDeque<Instant>>,
    /// With the time of its last reading.
    pub steal: Mutex<(StealGauge, Instant)>,
    pub detour: Mutex<Option<Detour>>,
    /// An order that waits to be carried out, and what the last survey said of one.
    pub founding: Mutex<Option<Founding>>,
    pub founding_check: Mutex<Result<(), NotFounded>>,
    /// Those of its configuration, unless it has founded the cluster with others.
    pub founders: Mutex<Vec<String>>,
    /// An override took this node for dead.
    pub is_abandoned: watch::Sender<bool>,
    /// An override that waits to be carried out.
    pub takeover: watch::Sender<Option<crate::takeover::Takeover>>,
    pub requests_failed: AtomicU64,
    last_warning: Mutex<String>,
}

impl Node {
    pub fn open(platform: Platform, config: Config, kind: Kind) -> Arc<Self> {
        let node = Arc::new(Self {
            machine: Machine::new(platform.clone(), kind),
            steal: Mutex::new((StealGauge::new(platform.machine.processor_time()), Instant::now())),
            platform,
            founders: config.founders.clone().into(),
            config,
            started: Instant::now(),
            log: Log::default(),
            queues: Queues::default(),
            session: Mutex::default(),
            leader: Default::default(),
            readiness: watch::Sender::new(Err("it is reading its disk".into())),
            has_past: AtomicBool::new(false),
            has_served: AtomicBool::new(false),
            addresses: Mutex::default(),
            round_trips: Mutex::default(),
            zones: Mutex::default(),
            levels: Mutex::default(),
            level: kind.level,
            successions: Mutex::default(),
            detour: Mutex::default(),
            founding: Mutex::default(),
            founding_check: Mutex::new(Err(NotFounded::NotYet("it is still looking for a cluster".into()))),
            is_abandoned: Default::default(),
            takeover: Default::default(),
            requests_failed: AtomicU64::new(0),
            last_warning: Mutex::default(),
        });
        node.spawn(node.log.clone().keep_writing(node.platform.clone()));
        node.spawn(node.clone().live());
        node.spawn(node.clone().watch_for_lapses());
        node.start_queues(kind.entry_spacing);
        node
    }

    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        let machine = &self.platform.machine;
        machine.urgent_runtime().spawn(reqpath_platform::owned(Seeded::scope(machine.random(), task)))
    }

    async fn live(self: Arc<Self>) {
        let mut loss = self.load().await;
        let last_seen = self.read_last_seen().await;
        self.spawn(self.clone().keep_noting_time());
        self.platform.network.serve(Service::Consensus, Arc::new(Server(self.clone())));
        loop {
            let identity = match self.identity() {
                Some(identity) => identity,
                None => self.join(loss.take()).await,
            };
            let end = tokio::select! {
                biased;
                takeover = self.takeover_ordered() => Ok(takeover),
                end = self.recover_and_serve(identity, last_seen) => Err(end),
            };
            self.end_session().await;
            match end {
                Ok(takeover) => self.take_over(identity, takeover).await,
                Err(end @ (End::Removed | End::Abandoned | End::Diverged)) if !self.has_served.load(Relaxed) => {
                    self.has_past.store(true, Relaxed);
                    self.log.replace(Default::default());
                    loss = Some(match end {
                        End::Diverged => format!("node {} holds a history that the cluster has given up", identity.id),
                        _ => format!("node {} was removed from the cluster", identity.id),
                    });
                }
                Err(End::Abandoned) => {
                    self.is_abandoned.send_replace(true);
                    return self.wait_because("an override has left it out, so it starts again as a new node");
                }
                Err(End::Removed | End::Diverged) => {
                    return self.wait_because("it was removed; a restart makes it join as a new node");
                }
                Err(End::Failed(cause)) => return self.wait_because(format!("Raft has stopped: {cause}")),
            }
        }
    }

    /// Says what is wrong with the disk's contents, if they count as lost.
    async fn load(&self) -> Option<String> {
        loop {
            match storage::load(&*self.platform.disk, &self.log, &self.machine).await {
                Ok(()) => return None,
                Err(cause) if cause.kind() == ErrorKind::InvalidData => {
                    self.has_past.store(true, Relaxed);
                    return Some(cause.to_string());
                }
                Err(cause) if cause.kind() == ErrorKind::Unsupported => {
                    sleep(QUIET_WAIT).await;
                    self.wait_because(cause.to_string());
                    return std::future::pending().await;
                }
                Err(cause) => self.wait_because(format!("its disk cannot be read: {cause}")),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub fn wait_because(&self, reason: impl Into<String>) {
        let (reason, mut last_warning) = (reason.into(), self.last_warning.lock());
        if self.started.elapsed() > QUIET_WAIT && *last_warning != reason {
            tracing::warn!("this node cannot serve: {reason}");
            last_warning.clone_from(&reason);
        }
        self.readiness.send_modify(|readiness| *readiness = Err(reason));
    }

    pub fn identity(&self) -> Option<Identity> {
        self.log.read(|log| log.identity)
    }

    pub fn session(&self) -> Result<Arc<Session>, Unavailable> {
        self.session.lock().clone().ok_or_else(|| Unavailable::because("the node is still recovering"))
    }

    pub fn now(&self) -> Stamp {
        self.machine.clock().now(|| self.platform.machine.wall_ns())
    }

    pub fn now_ns(&self) -> i64 {
        self.now().time_ns
    }

    pub fn envelope(&self, to: Option<NodeId>, request: Request) -> Envelope {
        Envelope { from: self.identity(), from_address: self.config.address.clone(), to, request }
    }

    pub async fn ask<Answer: DeserializeOwned>(
        self: &Arc<Self>,
        address: &str,
        to: Option<NodeId>,
        request: Request,
        limit: Duration,
    ) -> Result<Answer, Unavailable> {
        // Heartbeats must not wait behind a snapshot.
        let class =
            if matches!(request, Request::Raft(RaftRequest::Snapshot(_))) { Class::Live } else { Class::Control };
        // Surveys keep trying the direct path.
        let is_survey = matches!(request, Request::Standing { .. } | Request::Probe(_));
        let detour = self.detour.lock().clone().filter(|detour| detour.leader == address && !is_survey);
        let (address, envelope) = match (&detour, self.envelope(to, request)) {
            (Some(Detour { via, .. }), envelope) => (via.as_str(), self.envelope(None, envelope.forwarded(limit))),
            (None, envelope) => (address, envelope),
        };
        let answer = if address == self.config.address {
            let answer = timeout(limit, self.spawn(self.clone().answer(envelope))).await;
            answer
                .map_err(|_| Unavailable::because("the cluster did not answer in time"))?
                .map_err(Unavailable::because)??
        } else {
            let call =
                self.platform.network.call_as(class, address, Service::Consensus, vec![encode(&envelope)], limit);
            call.await.map_err(Unavailable::because)?
        };
        tagged::decode(&answer).map_err(Unavailable::because)
    }

    /// Gives up as soon as another node leads.
    pub async fn ask_leader<Answer: DeserializeOwned>(
        self: &Arc<Self>,
        request: Request,
        limit: Duration,
    ) -> Result<Answer, Unavailable> {
        let mut leaders = self.leader.subscribe();
        let leader = *leaders.borrow_and_update();
        let address = leader.and_then(|id| self.addresses.lock().get(&id).cloned());
        let address = address.ok_or_else(|| Unavailable::because("no leader is known"))?;
        tokio::select! {
            biased;
            answer = self.ask(&address, leader, request, limit) => answer,
            _ = leaders.wait_for(|now| now.is_some() && *now != leader) => Err(Unavailable::because("the leader changed")),
        }
    }
}

/// Why a node stops taking part under its id.
pub(crate) enum End {
    Removed,
    /// It was removed by an override, and not by name.
    Abandoned,
    /// Its disk holds a history that a restore gave up.
    Diverged,
    Failed(String),
}
