use reqpath_blobs::{BlobCommand, BlobId, NewBlob};
use reqpath_catalog::*;
use reqpath_consensus::{Applied, State as _};
use reqpath_platform::NodeId;
use reqpath_records::{MILLISECOND_NS, SECOND_NS, WorkerId};

/// A catalog with its controller, and nodes that do as they are told at once.
pub struct Rig {
    pub state: State,
    pub at: Applied,
    /// What the checkpoints say of these hosts' host partitions.
    pub costs: Vec<(&'static str, Cost)>,
    /// The holders of new blobs.
    pub copies: Vec<NodeId>,
    pub controller: Controller,
    blobs: u32,
}

impl Rig {
    pub fn with_nodes(count: u64) -> Self {
        let at = Applied { time_ns: 1000 * SECOND_NS, ..Applied::default() };
        let mut rig = Rig {
            state: State::default(),
            at,
            costs: Vec::new(),
            copies: vec![NodeId(1)],
            controller: Controller::default(),
            blobs: 0,
        };
        rig.apply(Command::Blobs(BlobCommand::OpenGeneration { writer: NodeId(1), generation: 1 })).unwrap();
        (1..=count).for_each(|node| rig.join(node, 0));
        rig.decide();
        rig
    }

    pub fn apply(&mut self, command: Command) -> Result<Reply, Rejection> {
        self.at.index += 1;
        self.state.apply(self.at, command)
    }

    pub fn join(&mut self, node: u64, incarnation: u64) {
        self.join_at_level(node, incarnation, reqpath_catalog::LEVEL);
    }

    pub fn join_at_level(&mut self, node: u64, incarnation: u64, level: u32) {
        let join =
            Join { node: NodeId(node), incarnation, address: node.to_string(), url: node.to_string(), cores: 1, level };
        self.apply(Command::Join(join)).unwrap();
    }

    pub fn decide(&mut self) -> Option<Decision> {
        let decision = self.controller.decide(&self.state)?;
        self.apply(Command::Decide(decision.clone())).unwrap();
        Some(decision)
    }

    /// Each node heartbeats every 200 ms, as `adjust` leaves its heartbeat, and saves a checkpoint every second.
    pub fn run(&mut self, milliseconds: i64, nodes: &[u64], adjust: impl Fn(&mut Heartbeat)) {
        for _ in 0..milliseconds / 200 {
            self.at.time_ns += 200 * MILLISECOND_NS;
            for &node in nodes {
                let Applied { index: applied_index, time_ns, .. } = self.at;
                let work = self.worker_id(node).map(|worker_id| Standing {
                    worker_id,
                    linked_ns: time_ns,
                    view: self.view(),
                    ..Standing::default()
                });
                let (node, applied_ns, cannot_reach) = (NodeId(node), time_ns, Vec::new());
                let mut heartbeat = Heartbeat {
                    node,
                    incarnation: 0,
                    applied_index,
                    applied_ns,
                    cannot_reach,
                    refuses_copies: false,
                    work,
                };
                adjust(&mut heartbeat);
                self.apply(Command::Heartbeat(heartbeat)).unwrap();
                if time_ns % SECOND_NS == 0 && self.worker_id(node.0).is_some() {
                    self.checkpoint(node.0, Vec::new());
                }
            }
            self.decide();
        }
    }

    pub fn view(&self) -> u64 {
        self.state.roster.view().number
    }

    pub fn workers(&self) -> Vec<u64> {
        let mut nodes = Vec::from_iter(self.state.roster.workers().map(|(_, worker)| worker.node.0));
        nodes.sort_unstable();
        nodes
    }

    pub fn worker_id(&self, node: u64) -> Option<WorkerId> {
        self.state.roster.workers().find(|(_, worker)| worker.node.0 == node).map(|(worker_id, _)| worker_id)
    }

    pub fn owner(&self, host: &str) -> Option<u64> {
        Some(self.state.roster.worker(self.state.host_partitions.of_host(host.into()).owner)?.node.0)
    }

    /// Names of hosts that the node owns, each in a host partition of its own.
    pub fn hosts_of<const COUNT: usize>(&self, node: u64) -> [&'static str; COUNT] {
        let mut names = (0..).map(|number| &*format!("h{number}").leak()).filter(|host| self.owner(host) == Some(node));
        [(); COUNT].map(|()| names.next().unwrap())
    }

    pub fn blob(&mut self) -> NewBlob {
        self.blobs += 1;
        let id = BlobId { writer: NodeId(1), generation: 1, number: self.blobs };
        NewBlob { id, bytes: 1, copies: self.copies.clone() }
    }

    pub fn log_object(&mut self, news: Vec<(&str, HostNews)>) -> Command {
        let (epoch, news) =
            (self.state.host_partitions.epoch(), news.into_iter().map(|(host, it)| (host.into(), it)).collect());
        Command::LogObject { epoch, blob: self.blob(), head: 0..1, readers: Vec::new(), news }
    }

    pub fn seal(&mut self, worker_id: WorkerId, epoch: u64, number: u64) -> Result<Reply, Rejection> {
        let (segments, receipt) = (Vec::new(), self.blob());
        self.apply(Command::Seal(Seal { worker_id, epoch, number, segments, spans: 5, receipt, head: 0..1 }))
    }

    /// Hands over all that has an heir. Returns the blob.
    pub fn checkpoint(&mut self, node: u64, keeps: Vec<HostPartition>) -> BlobId {
        self.checkpoint_with(node, keeps, |_| {})
    }

    pub fn checkpoint_with(&mut self, node: u64, keeps: Vec<HostPartition>, adjust: impl Fn(&mut Progress)) -> BlobId {
        let (worker_id, end, blob) = (self.worker_id(node).unwrap(), self.state.ingest_log.end(), self.blob());
        let owned = Vec::from_iter(self.state.host_partitions.iter().filter(|(_, holding)| holding.owner == worker_id));
        let cost = |host_partition| {
            self.costs.iter().find(|&&(host, _)| HostPartition::of(host.into()) == host_partition).map(|it| it.1)
        };
        let mut progress = Progress {
            log_objects_position: end,
            receipts_position: end,
            oldest_position: end,
            host_partitions: owned
                .iter()
                .map(|&(host_partition, it)| (host_partition, it.tenure, cost(host_partition).unwrap_or_default()))
                .collect(),
            handed_over: owned.iter().filter(|(_, holding)| holding.heir.is_some()).map(|it| it.0).collect(),
            ..Progress::default()
        };
        adjust(&mut progress);
        self.apply(Command::Checkpoint { worker_id, number: self.at.index, blob: blob.clone(), progress, keeps })
            .unwrap();
        blob.id
    }
}
